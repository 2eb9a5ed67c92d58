//! One TCP connection, its TLS state and its frames.

use std::io::{self, BufRead, Read, Write};

use chunkcast_wire::relay::Preamble;
use chunkcast_wire::timeouts::{STREAM_DEAD, STREAM_KEEPALIVE};
use chunkcast_wire::{
    Addr, Build, Grant, KeyFingerprint, Message, OtherRelease, Rekeying, Release, Reply, Role,
    StreamEvent, Version, codec,
};
use mio::event::Event;
use mio::net::TcpStream;
use rustls::{AlertDescription as Alert, CertificateError, ClientConnection, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

use super::framing::{Allowance, Deframer, FrameError, QUEUED_MESSAGE_BYTES_MAX, SendQueue};
use super::protocols;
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
    #[error("{peer} runs {release}")]
    OtherRelease { peer: String, release: OtherRelease },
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
    /// Messages that wait for the handshake to agree on their version, and their size.
    early: (Vec<(Message, Version)>, usize),
    has_named_release: bool,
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
            connection.send(Message::Rekeying(claim), Version::FIRST)?;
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
        let Build { oldest, newest, .. } = Build::own();
        let own = Allowance { role: credential.role(), accepted, oldest, newest };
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
            early: Default::default(),
            has_named_release: false,
            encrypted_bytes: 0,
            readable,
            writable,
            has_ended: false,
        })
    }

    pub fn is_up(&self) -> bool {
        self.deframer.is_some()
    }

    pub fn send(&mut self, message: Message, active: Version) -> Result<(), FrameError> {
        if self.is_up() {
            return self.queue.push(message, active);
        }
        self.early.1 += codec::encoded_len(&message);
        self.early.0.push((message, active));
        if self.early.1 > QUEUED_MESSAGE_BYTES_MAX { Err(FrameError::Overflow) } else { Ok(()) }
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
                return Err(match error {
                    // Every release that has versions offers one name in common.
                    rustls::Error::NoApplicationProtocol
                    | rustls::Error::AlertReceived(Alert::NoApplicationProtocol) => {
                        self.other_release(None)
                    }
                    error => error.into(),
                });
            }
            if !self.is_up() && !self.tls.is_handshaking() {
                self.come_up(spares, emit)?;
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

    fn come_up(
        &mut self,
        spares: &Spares,
        emit: &mut impl FnMut(StreamEvent),
    ) -> Result<(), Break> {
        let (role, key, grant) = self.holder().ok_or(Break::NoRole)?;
        self.key = Some((role, key));
        self.check_peer()?;
        let agreed = self.tls.alpn_protocol().and_then(|it| protocols::agreed(Build::own(), it));
        let Some((oldest, newest)) = agreed.map(|it| it.into_inner()) else {
            return self.exchange_releases();
        };
        let own = Allowance { oldest, newest, ..self.queue.own() };
        self.queue = SendQueue::new(own);
        for (message, active) in std::mem::take(&mut self.early).0 {
            self.queue.push(message, active)?;
        }
        let peer = Allowance { role, accepted: !own.accepted, ..own };
        self.deframer = Some(Deframer::new(peer, spares.clone()));
        emit(StreamEvent::Up { peer: role, key, grant: grant.map(Box::new) });
        Ok(())
    }

    /// Fails once the peer has named its own.
    fn exchange_releases(&mut self) -> Result<(), Break> {
        if !std::mem::replace(&mut self.has_named_release, true) {
            self.tls.writer().write_all(&codec::encode(&Build::own().release))?;
            // The socket of a new stream has room for this.
            self.tls.write_tls(&mut self.socket)?;
        }
        let release = match self.tls.reader().fill_buf() {
            Ok(record @ [_, ..]) => codec::decode(record).map_err(FrameError::from)?,
            _ => return Ok(()),
        };
        Err(self.other_release(Some(release)))
    }

    fn other_release(&self, release: Option<Release>) -> Break {
        let peer = self.socket.peer_addr().map_or("a peer".into(), |it| it.ip().to_string());
        Break::OtherRelease { peer, release: OtherRelease(release) }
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
