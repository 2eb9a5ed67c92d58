//! One TCP connection, its TLS state and its frames.

use std::io::{self, BufRead, Read, Write};

use chunkcast_wire::relay::Preamble;
use chunkcast_wire::timeouts::{STREAM_DEAD, STREAM_KEEPALIVE};
use chunkcast_wire::{Addr, Grant, KeyFingerprint, Message, Rekeying, Reply, Role, StreamEvent};
use mio::event::Event;
use mio::net::TcpStream;
use rustls::{AlertDescription as Alert, CertificateError, ClientConnection, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

use super::framing::{Allowance, Deframer, FrameError, SendQueue};
use super::spares::Spares;
use crate::keys::{self, Credential};

/// The most that one stream reads, or encrypts, before the next has its turn.
pub const SLICE_BYTES: usize = 256 << 10;

/// Why a stream ended.
#[derive(Debug, thiserror::Error)]
pub enum Break {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer's certificate states no role")]
    NoRole,
    #[error("the peer's key has too many streams, or too much waiting in them")]
    OverBudget,
    #[error("the key of {0:?} is revoked")]
    Withdrawn(Role),
}

impl Break {
    /// An authority is named after its cluster, so another cluster's is an unknown issuer instead.
    pub fn shows_other_keys(&self) -> bool {
        matches!(
            self,
            Break::Tls(rustls::Error::InvalidCertificate(CertificateError::BadSignature))
        )
    }

    /// Whether either side refused the other's key.
    pub fn is_denial(&self) -> bool {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
        matches!(
            self,
            Break::NoRole
                | Break::Tls(InvalidCertificate(_) | NoCertificatesPresented)
                | Break::Tls(AlertReceived(
                    Alert::UnknownCA
                        | Alert::BadCertificate
                        | Alert::UnsupportedCertificate
                        | Alert::CertificateUnknown
                        | Alert::CertificateRequired
                        | Alert::DecryptError
                        | Alert::AccessDenied
                ))
        )
    }
}

pub struct Connection {
    pub socket: TcpStream,
    tls: rustls::Connection,
    credential: Credential,
    /// How often the process's withdrawals had changed when the peer was last compared with them.
    withdrawals_seen: u64,
    key: Option<(Role, KeyFingerprint)>,
    /// What a relay must get before the handshake.
    preamble: Vec<u8>,
    /// Made when the handshake has told who the peer is.
    deframer: Option<Deframer>,
    pub queue: SendQueue,
    /// What TLS has taken from the queue and the socket has not taken from TLS.
    encrypted_bytes: usize,
    /// Epoll reports only changes, so these are set until the socket would block.
    pub readable: bool,
    pub writable: bool,
    /// Until then, a read that leaves room in its buffer has emptied the socket.
    has_ended: bool,
}

impl Connection {
    pub fn open(
        credential: &Credential,
        hop: Addr,
        preamble: Option<Preamble>,
    ) -> Result<Connection, Break> {
        let name = keys::ANY_SERVER.try_into().expect("it is a well-formed name");
        let tls = ClientConnection::new(credential.opening.clone(), name)?;
        let mut connection =
            Connection::new(TcpStream::connect(hop.into())?, tls.into(), credential)?;
        if let Some(claim) = credential.key_claim() {
            connection.queue.push(Message::Rekeying(claim))?;
        }
        connection.preamble.extend(preamble.iter().flat_map(Preamble::encode));
        Ok(connection)
    }

    pub fn accept(credential: &Credential, socket: TcpStream) -> Result<Connection, Break> {
        let tls = ServerConnection::new(credential.accepting.clone())?;
        Connection::new(socket, tls.into(), credential)
    }

    fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        credential: &Credential,
    ) -> Result<Connection, Break> {
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(STREAM_KEEPALIVE);
        options.set_tcp_keepalive(&keepalive.with_interval(STREAM_KEEPALIVE / 3))?;
        options.set_tcp_user_timeout(Some(STREAM_DEAD))?;
        tls.set_buffer_limit(Some(SLICE_BYTES));
        let accepted = matches!(tls, rustls::Connection::Server(_));
        let own = Allowance { role: credential.role(), accepted };
        let (preamble, queue) = (Vec::new(), SendQueue::new(own));
        let (readable, writable) = (false, false);
        Ok(Connection {
            socket,
            tls,
            credential: credential.clone(),
            withdrawals_seen: 0,
            key: None,
            preamble,
            deframer: None,
            queue,
            encrypted_bytes: 0,
            readable,
            writable,
            has_ended: false,
        })
    }

    pub fn is_up(&self) -> bool {
        self.deframer.is_some()
    }

    pub fn on_ready(&mut self, event: &Event) {
        self.has_ended |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.has_ended;
        self.writable |= event.is_writable();
    }

    /// The bytes of bulk replies that are queued, or that have been announced and are yet to come.
    pub fn bulk_ahead(&self) -> usize {
        self.queue.bulk_bytes() + self.bulk_missing()
    }

    pub fn bulk_missing(&self) -> usize {
        self.deframer.as_ref().map_or(0, Deframer::bulk_missing)
    }

    pub fn can_write(&self) -> bool {
        self.writable && (self.tls.wants_write() || self.is_up() && !self.queue.is_empty())
    }

    /// Reads once, and returns how many bytes.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        spares: &Spares,
        emit: &mut impl FnMut(StreamEvent),
    ) -> Result<usize, Break> {
        // Left to itself, rustls would make a system call for every 4 KiB.
        let len = match self.socket.read(scratch) {
            Ok(0) => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
            Ok(len) => len,
            Err(error) => return retry_later(error, &mut self.readable),
        };
        self.readable = len == scratch.len() || self.has_ended;
        self.check_peer()?;
        let mut input = &scratch[..len];
        while !input.is_empty() {
            if self.tls.read_tls(&mut input)? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the peer why, if the socket has room for it.
                let _ = self.tls.write_tls(&mut self.socket);
                return Err(error.into());
            }
            if !self.is_up() && !self.tls.is_handshaking() {
                let (role, key, grant) = self.holder().ok_or(Break::NoRole)?;
                self.key = Some((role, key));
                self.check_peer()?;
                let accepted = matches!(self.tls, rustls::Connection::Client(_));
                self.deframer = Some(Deframer::new(Allowance { role, accepted }, spares.clone()));
                emit(StreamEvent::Up { peer: role, key, grant: grant.map(Box::new) });
            }
            let Some(deframer) = &mut self.deframer else { continue };
            let mut reader = self.tls.reader();
            while let Ok(mut plain @ [_, ..]) = reader.fill_buf() {
                let plain_len = plain.len();
                while let Some(message) = deframer.next(&mut plain)? {
                    match (message, self.key) {
                        (Message::Rekeying(Rekeying::Renewed(told, key)), Some((_, from))) => {
                            self.credential.take_key(from, told, key)
                        }
                        (message, _) => emit(StreamEvent::Message(message)),
                    }
                }
                reader.consume(plain_len);
            }
        }
        Ok(len)
    }

    /// Who is at the other end, once the handshake has told.
    pub fn peer(&self) -> Option<(Role, KeyFingerprint)> {
        self.key
    }

    fn check_peer(&mut self) -> Result<(), Break> {
        match self.key {
            Some((role, key))
                if self.credential.has_come_to_shun(key, &mut self.withdrawals_seen) =>
            {
                Err(Break::Withdrawn(role))
            }
            _ => Ok(()),
        }
    }

    fn holder(&self) -> Option<(Role, KeyFingerprint, Option<Grant>)> {
        keys::holder_of(self.tls.peer_certificates()?.first()?)
    }

    /// About what this stream holds in memory, apart from the chunks that the core accounts for.
    pub fn buffered_bytes(&self) -> usize {
        let unfinished_frame = self.deframer.as_ref().map_or(0, Deframer::buffered_bytes);
        // While the core counts a reply, that covers as much ciphertext.
        let encrypted = self.encrypted_bytes.saturating_sub(self.queue.bulk_bytes());
        self.queue.message_bytes() + encrypted + unfinished_frame
    }

    /// Encrypts up to a slice, writes once, and returns how many bytes.
    pub fn write(&mut self, emit: &mut impl FnMut(StreamEvent)) -> Result<usize, Break> {
        self.check_peer()?;
        while self.is_up()
            && let Some(front) = self.queue.front()
        {
            let (len, taken) = (front.len(), self.tls.writer().write(front)?);
            self.encrypted_bytes += taken;
            if let Some(size) = self.queue.advance(taken) {
                emit(StreamEvent::BytesSent(size));
            }
            if taken < len {
                break;
            }
        }
        let written = if self.preamble.is_empty() {
            self.tls.write_tls(&mut self.socket)
        } else {
            self.socket.write(&self.preamble).inspect(|&len| drop(self.preamble.drain(..len)))
        };
        let written = written.or_else(|error| retry_later(error, &mut self.writable))?;
        self.encrypted_bytes = self.encrypted_bytes.saturating_sub(written);
        Ok(written)
    }
}

/// The size of the bulk reply that the event tells of, or else 0.
pub fn bulk_bytes_of(event: &StreamEvent) -> usize {
    match event {
        StreamEvent::BytesSent(size) => *size,
        StreamEvent::Message(Message::Reply { reply: Reply::Bytes(bytes), .. }) => bytes.len(),
        _ => 0,
    }
}

fn retry_later(error: io::Error, ready: &mut bool) -> Result<usize, Break> {
    match error.kind() {
        io::ErrorKind::WouldBlock => *ready = false,
        io::ErrorKind::Interrupted => {}
        _ => return Err(error.into()),
    }
    Ok(0)
}
