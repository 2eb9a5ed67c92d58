//! The thread that opens connections to the detector, and starts a reader for each.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, SockFilter, Type};

use crate::cores::lines::Step;
use crate::cores::link::{POLL_EVERY, PROBE_EVERY};
use crate::lock;
use crate::stream::{Event, Reader};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_AFTER: Duration = Duration::from_millis(100);
/// This is for a peer that breaks the protocol, and for a name or a route that is missing.
const RECONNECT_SLOWLY_AFTER: Duration = Duration::from_secs(1);
/// The classic BPF program `ret #0`.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];

impl Reader {
    /// Returns when the receiver has left the detector.
    pub fn keep_connected(&self) {
        let (ended, endings) = channel();
        let (mut addresses, mut due_at) = (Vec::new(), Instant::now());
        thread::scope(|scope| {
            let mut readers = Vec::<thread::ScopedJoinHandle<()>>::new();
            while !self.wishes.is_to_leave() {
                if let Ok(pause) = endings.recv_timeout(due_at - Instant::now()) {
                    due_at = Instant::now() + pause;
                    continue;
                }
                readers.extract_if(.., |it| it.is_finished()).for_each(join);
                let step = lock(&self.lines).next_step();
                let pause = match step {
                    Step::Wait => POLL_EVERY,
                    Step::Knock => {
                        drop(self.look_up(&mut addresses));
                        let is_answered = try_each(&addresses[..], knock).is_ok();
                        lock(&self.lines).knocked(is_answered);
                        Duration::ZERO
                    }
                    Step::Connect => {
                        let started = self.connect(&mut addresses).and_then(|stream| {
                            let (line, ended) = (lock(&self.lines).add(), ended.clone());
                            let read = move || {
                                let cause = self.read_connection(line, stream);
                                let _ = ended.send(pause_after(cause, true));
                                lock(&self.lines).remove(line);
                            };
                            let reader = thread::Builder::new().name("socket".into());
                            let started = reader.spawn_scoped(scope, read);
                            started.inspect_err(|_| lock(&self.lines).remove(line))
                        });
                        match started {
                            Ok(reader) => {
                                readers.push(reader);
                                POLL_EVERY
                            }
                            Err(error) => {
                                let pause = pause_after(error.kind(), false);
                                self.send(0, Event::Broken(error));
                                pause
                            }
                        }
                    }
                };
                due_at = Instant::now() + pause;
            }
            // The scope alone would detach them, which is not safe: see `chunkcast_sys::drop_aside`.
            readers.into_iter().for_each(join);
        });
    }

    fn connect(&self, addresses: &mut Vec<SocketAddr>) -> io::Result<TcpStream> {
        self.look_up(addresses)?;
        try_each(&addresses[..], |it| TcpStream::connect_timeout(&it, CONNECT_TIMEOUT))
    }

    /// While the name server is away, the last addresses stand.
    fn look_up(&self, addresses: &mut Vec<SocketAddr>) -> io::Result<()> {
        match self.address.to_socket_addrs() {
            Ok(found) => *addresses = found.collect(),
            Err(error) if addresses.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(())
    }
}

fn join(reader: thread::ScopedJoinHandle<()>) {
    reader.join().expect("a reader never panics");
}

fn pause_after(cause: ErrorKind, is_reached: bool) -> Duration {
    let is_soon = match cause {
        ErrorKind::ConnectionRefused | ErrorKind::TimedOut => true,
        kind => is_reached && kind != ErrorKind::InvalidData,
    };
    if is_soon { RECONNECT_AFTER } else { RECONNECT_SLOWLY_AFTER }
}

/// Asks whether the detector's host answers, which takes [`PROBE_EVERY`]. The kernel drops the answer
/// and counts it. So TCP's handshake never ends, even if this process is paused, and the detector's
/// program sees no connection to which it could deal a message.
fn knock(address: SocketAddr) -> io::Result<()> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None);
    let socket = socket.and_then(|it| {
        it.attach_filter(&DROP_ALL)?;
        it.set_nonblocking(true)?;
        drop(it.connect(&address.into()));
        Ok(it)
    });
    thread::sleep(PROBE_EVERY);
    match chunkcast_sys::dropped_packets(&socket?)? {
        0 => Err(ErrorKind::TimedOut.into()),
        _ => Ok(()),
    }
}

pub fn try_each<T>(
    addresses: impl ToSocketAddrs,
    connect: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<T> {
    let nowhere = Err(ErrorKind::AddrNotAvailable.into());
    addresses.to_socket_addrs()?.fold(nowhere, |outcome, it| outcome.or_else(|_| connect(it)))
}
