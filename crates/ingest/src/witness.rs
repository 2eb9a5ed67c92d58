//! How a Stream V1 series passes from a receiver that stops to the next one on its host.
//!
//! A detector that restarts ends its connections, and counts its series from 1 again. So a series may
//! go on over a new connection only if some connection stood at every moment in between. A receiver
//! that stops in mid-series leaves a process behind, the *witness*, which keeps one.
//!
//! The witness's connection is a [`Tether`], which ZeroMQ deals no message since 4.3.3. An earlier one
//! would, and so gets no witness. The detector drops a tether after 30 s, so the witness opens a new one before that, and then tests the old one.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::geteuid;

use crate::cores::Handover;
use crate::dialling::try_each;
use crate::message::short_hash;
use crate::zmtp;

/// How long a witness waits for the next receiver.
const WAIT_FOR: Duration = Duration::from_secs(300);
pub const RENEW_EVERY: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(2);
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
const MAX_HANDOVER_BYTES: u64 = 4096;

/// A connection that has got no further than the start of the detector's greeting.
pub struct Tether(TcpStream);

impl Tether {
    pub fn open(address: impl ToSocketAddrs) -> io::Result<Tether> {
        let mut stream = try_each(address, |it| TcpStream::connect_timeout(&it, PATIENCE))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        zmtp::await_signature(&mut stream).map(|()| Tether(stream))
    }

    /// Succeeds if the detector itself still has the connection, whatever forwarder is before it.
    fn test(mut self) -> io::Result<()> {
        // A byte that came unasked would prove nothing.
        if poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default()))? > 0 {
            return Err(ErrorKind::ConnectionReset.into());
        }
        zmtp::draw_version(&mut self.0)
    }

    /// Starts `witness`, which must call [`serve`]. The caller knows that the series' own connection
    /// still stood when this one had been opened.
    pub fn leave(self, mut witness: Command, address: &str, series: &Handover) -> io::Result<()> {
        let listener = UnixListener::bind_addr(&meeting_place(address)?)?;
        witness.arg(address).arg(serde_json::to_string(series)?).current_dir("/");
        witness.stdin(OwnedFd::from(self.0)).stdout(OwnedFd::from(listener)).stderr(Stdio::null());
        witness.spawn().map(drop)
    }
}

/// The witness's whole life. Its standard input is its connection, and its output awaits the next receiver.
pub fn serve(address: &str, handover: &str) -> io::Result<()> {
    let mut tether = Tether(io::stdin().as_fd().try_clone_to_owned()?.into());
    let listener = UnixListener::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (began, mut renew_at) = (Instant::now(), Instant::now());
    while began.elapsed() < WAIT_FOR {
        let wait = Timespec::try_from(renew_at.saturating_duration_since(Instant::now()));
        let mut events =
            [PollFd::new(&tether.0, PollFlags::IN), PollFd::new(&listener, PollFlags::IN)];
        poll(&mut events, Some(&wait.expect("it is short")))?;
        match events.map(|it| !it.revents().is_empty()) {
            [true, _] => return Err(ErrorKind::ConnectionReset.into()),
            [_, true] => {
                let (mut receiver, _) = listener.accept()?;
                if is_own_users(&receiver)? {
                    return tether.test().and_then(|()| receiver.write_all(handover.as_bytes()));
                }
            }
            _ => {
                std::mem::replace(&mut tether, Tether::open(address)?).test()?;
                renew_at = Instant::now() + RENEW_EVERY;
            }
        }
    }
    Ok(())
}

/// Call this after the detector has greeted, and before it may deal a message. A connection that
/// gets one afterwards is to the same detector that the witness has heard in between.
pub fn ask(address: &str) -> io::Result<Handover> {
    use socket2::{Domain, SockAddr, Socket, Type};
    // A witness that is frozen must not keep a receiver from its detector.
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_write_timeout(Some(ANSWER_PATIENCE))?;
    socket.set_read_timeout(Some(ANSWER_PATIENCE))?;
    socket.connect(&SockAddr::unix(format!("\0{}", name_for(address)))?)?;
    let witness = UnixStream::from(OwnedFd::from(socket));
    if !is_own_users(&witness)? {
        return Err(ErrorKind::PermissionDenied.into());
    }
    let mut handover = Vec::new();
    witness.take(MAX_HANDOVER_BYTES).read_to_end(&mut handover)?;
    Ok(serde_json::from_slice(&handover)?)
}

/// It is no file, since the spool's disk may be slow or dead.
fn meeting_place(address: &str) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(name_for(address))
}

fn name_for(address: &str) -> String {
    format!("chunkcast-witness-{}-{}", geteuid().as_raw(), short_hash(address.as_bytes()))
}

fn is_own_users(peer: &UnixStream) -> io::Result<bool> {
    Ok(rustix::net::sockopt::socket_peercred(peer)?.uid == geteuid())
}
