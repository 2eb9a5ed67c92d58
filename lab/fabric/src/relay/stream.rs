//! One proxied stream: two sockets, joined by two of the model's pipes.
//!
//! Opening and closing travel through the pipes like bytes, so they too wait out a cut. A stream
//! that ends one way ends both, as nodes never half-close.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Read, Write};

use chunkcast_wire::Addr;
use chunkcast_wire::relay::Preamble;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::hub::Hub;
use crate::PipeId;

/// What one direction may have read and not yet written. Beyond it, the sender's TCP fills up.
const UNDER_WAY_BYTES: usize = 1 << 20;
/// Charged for every piece, so that tiny ones are bounded too.
const PIECE_OVERHEAD_BYTES: usize = 64;
const PIECES_PER_WRITE: usize = 64;

const CALLER: usize = 0;
const CALLEE: usize = 1;

/// Names one socket of one stream in a proxy thread.
#[derive(Clone, Copy)]
pub struct End {
    pub stream: usize,
    side: usize,
}

impl End {
    pub fn of(token: Token) -> End {
        End { stream: token.0 / 2, side: token.0 % 2 }
    }

    fn token(self) -> Token {
        Token(self.stream * 2 + self.side)
    }
}

/// What travels through a pipe.
pub struct Parcel {
    pub lane: usize,
    pub to: End,
    content: Content,
}

enum Content {
    Open(Addr),
    Bytes(Box<[u8]>),
    Close,
}

/// What a stream needs of its thread.
pub struct Context<'a> {
    pub hub: &'a Hub,
    pub registry: &'a Registry,
    pub lane: usize,
    pub scratch: &'a mut [u8],
}

#[derive(Default)]
struct Side {
    socket: Option<TcpStream>,
    /// Carries what is read here. Set once the preamble is in.
    pipe: Option<PipeId>,
    /// Of what was read here, that which the other side has not written.
    under_way: usize,
    readable: bool,
    /// Nothing more will be read here.
    ended: bool,
    to_write: VecDeque<Box<[u8]>>,
    /// Of the first piece.
    written: usize,
    /// The other side's close has arrived, behind all its bytes.
    closing: bool,
}

pub struct Stream {
    number: usize,
    preamble: Vec<u8>,
    sides: [Side; 2],
}

impl Stream {
    pub fn accept(number: usize, socket: TcpStream, cx: &Context<'_>) -> Stream {
        let mut stream = Stream { number, preamble: Vec::new(), sides: Default::default() };
        stream.attach(CALLER, Ok(socket), cx);
        stream
    }

    fn attach(&mut self, side: usize, socket: std::io::Result<TcpStream>, cx: &Context<'_>) {
        let token = End { stream: self.number, side }.token();
        let registered = socket.and_then(|mut socket| {
            socket.set_nodelay(true)?;
            cx.registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
            Ok(socket)
        });
        match registered {
            Ok(socket) => self.sides[side].socket = Some(socket),
            Err(_) => self.end(side, cx),
        }
    }

    pub fn on_readable(&mut self, end: End) {
        self.sides[end.side].readable = true;
    }

    pub fn on_parcel(&mut self, parcel: Parcel, cx: &Context<'_>) {
        match parcel.content {
            Content::Open(addr) => self.attach(CALLEE, TcpStream::connect(addr.into()), cx),
            Content::Bytes(piece) => self.sides[parcel.to.side].to_write.push_back(piece),
            Content::Close => self.sides[parcel.to.side].closing = true,
        }
    }

    /// Moves all that can move. Returns whether the stream is over.
    pub fn pump(&mut self, cx: &mut Context<'_>) -> bool {
        for side in [CALLER, CALLEE] {
            self.sides[1 - side].under_way -= self.sides[side].flush();
        }
        for side in [CALLER, CALLEE] {
            self.read(side, cx);
        }
        let [caller, callee] = &self.sides;
        // A caller that gives up before its open arrives leaves no trace, as with a lost SYN.
        let abandoned = caller.ended && (callee.ended || callee.socket.is_none());
        let over = abandoned || self.sides.iter().any(|s| s.closing && s.to_write.is_empty());
        if over {
            let pipes = self.sides.iter().filter_map(|side| side.pipe);
            cx.hub.with(|state, _| pipes.for_each(|pipe| state.fabric.close_pipe(pipe)));
        }
        over
    }

    fn read(&mut self, side: usize, cx: &mut Context<'_>) {
        loop {
            let this = &mut self.sides[side];
            let wanted = this.readable && !this.ended && this.under_way < UNDER_WAY_BYTES;
            let Some(socket) = this.socket.as_mut().filter(|_| wanted) else { return };
            let room = match this.pipe {
                Some(_) => cx.scratch.len(),
                None => Preamble::BYTES - self.preamble.len(),
            };
            match socket.read(&mut cx.scratch[..room]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => this.readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Ok(0) | Err(_) => self.end(side, cx),
                Ok(bytes) if this.pipe.is_some() => {
                    this.under_way += bytes + PIECE_OVERHEAD_BYTES;
                    self.post(side, Content::Bytes(cx.scratch[..bytes].into()), cx);
                }
                Ok(bytes) => {
                    self.preamble.extend_from_slice(&cx.scratch[..bytes]);
                    if let Some(&preamble) = self.preamble.first_chunk() {
                        self.open(&preamble, cx);
                    }
                }
            }
        }
    }

    fn open(&mut self, preamble: &[u8; Preamble::BYTES], cx: &Context<'_>) {
        let Preamble { from, to } = match Preamble::decode(preamble) {
            Ok(preamble) => preamble,
            Err(error) => {
                tracing::debug!("refused a stream: {error}");
                return self.end(CALLER, cx);
            }
        };
        let pipes = cx.hub.with(|state, _| {
            let (callee, class) = state.roster.stream_end(to)?;
            Some([(from, callee), (callee, from)].map(|(a, b)| state.fabric.open_pipe(a, b, class)))
        });
        let Some([out, back]) = pipes else { return self.end(CALLER, cx) };
        (self.sides[CALLER].pipe, self.sides[CALLEE].pipe) = (Some(out), Some(back));
        self.post(CALLER, Content::Open(to), cx);
    }

    fn end(&mut self, side: usize, cx: &Context<'_>) {
        self.sides[side].ended = true;
        self.post(side, Content::Close, cx);
    }

    fn post(&self, from: usize, content: Content, cx: &Context<'_>) {
        let Some(pipe) = self.sides[from].pipe else { return };
        let bytes = if let Content::Bytes(piece) = &content { piece.len() } else { 0 };
        let to = End { stream: self.number, side: 1 - from };
        let parcel = Parcel { lane: cx.lane, to, content };
        cx.hub.with(|state, now| state.fabric.write(now, pipe, bytes, parcel));
    }
}

impl Side {
    /// Writes what the socket takes, and returns how much that frees.
    fn flush(&mut self) -> usize {
        let mut freed = 0;
        while !self.to_write.is_empty() {
            let pieces = self.to_write.iter().take(PIECES_PER_WRITE);
            let mut slices: Vec<_> = pieces.map(|piece| IoSlice::new(piece)).collect();
            slices[0].advance(self.written);
            self.written += match self.socket.as_mut().map(|to| to.write_vectored(&slices)) {
                Some(Ok(bytes)) => bytes,
                Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => break,
                Some(Err(error)) if error.kind() == ErrorKind::Interrupted => 0,
                // The peer is gone. Reading finds that out, after the last that it said.
                _ => slices.iter().map(|slice| slice.len()).sum(),
            };
            while let Some(piece) = self.to_write.pop_front_if(|piece| piece.len() <= self.written)
            {
                self.written -= piece.len();
                freed += piece.len() + PIECE_OVERHEAD_BYTES;
            }
        }
        freed
    }
}
