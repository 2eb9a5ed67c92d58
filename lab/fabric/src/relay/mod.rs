//! The relay: the switch model, run on real packets.
//!
//! ```text
//! UDP ─► inlets ──┐              ┌─► transmitters ─► UDP
//!                 ├─► the hub ───┤
//! TCP ─► proxies ─┘  (the model) └─► proxies ─► TCP
//! ```
//!
//! Copying is what costs, and any number of threads do that. There is only one model, because
//! congestion is the sum of all that meets at a port.

mod control;
mod drops;
mod file;
mod hub;
mod inlet;
mod keeper;
mod metrics;
mod proxy;
mod roster;
mod stream;
mod transmitter;

use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fmt, io, panic};

use chunkcast_wire::Addr;
use socket2::{Domain, Socket, Type};

pub use self::control::Controller;
pub use self::file::RelayFile;
use self::hub::Hub;
use self::keeper::Keeper;
use self::transmitter::Transmitter;

/// Every node connects at once when a cluster starts or a voter dies.
const ACCEPT_BACKLOG: usize = 4096;
const CONTROLLERS_MAX: usize = 64;
const OPEN_FILES: u64 = 1 << 16;
/// The pause after an error in accepting, such as having no file descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A running relay. Dropping it stops it.
pub struct Relay {
    addr: Addr,
    control_addr: Option<Addr>,
    hub: Arc<Hub>,
    /// Shutting these down wakes the threads that wait on them.
    sockets: Vec<Socket>,
    threads: Vec<JoinHandle<()>>,
    failures: (mpsc::Sender<io::Error>, mpsc::Receiver<io::Error>),
}

impl Relay {
    /// Serves until the process ends, or one of the relay's threads fails.
    pub fn run(file: &RelayFile) -> io::Result<()> {
        let relay = Relay::start(file)?;
        if let Some(addr) = file.metrics {
            let listener = TcpListener::bind(addr).map_err(|error| cannot_listen(addr, error))?;
            let hub = relay.hub.clone();
            thread::Builder::new()
                .name("metrics".into())
                .spawn(move || metrics::serve(&hub, listener))?;
        }
        tracing::info!(addr = %relay.addr, "the relay is up");
        relay.failures.1.recv().map_or(Ok(()), Err)
    }

    /// Returns once nodes can plug in.
    pub fn start(file: &RelayFile) -> io::Result<Relay> {
        file.validate().map_err(io::Error::other)?;
        chunkcast_sys::allow_open_files(OPEN_FILES);
        let lanes = match file.threads {
            0 => thread::available_parallelism().map_or(1, |cores| (cores.get() / 4).clamp(1, 16)),
            threads => threads,
        };
        let polls: Vec<_> = (0..lanes).map(|_| mio::Poll::new()).collect::<io::Result<_>>()?;
        let wakers = polls.iter().map(|poll| mio::Waker::new(poll.registry(), proxy::WAKER));
        let (listener, addr, inlets) = take_port(file.listen, lanes)?;
        let transmitters = inlets.iter().map(|socket| socket.try_clone().map(Transmitter::new));
        let transmitters = transmitters.collect::<io::Result<_>>()?;
        let hub = Arc::new(Hub::new(file, transmitters, wakers.collect::<io::Result<_>>()?));
        let (sockets, threads, failures) = (Vec::new(), Vec::new(), mpsc::channel());
        let mut relay = Relay { addr, control_addr: None, hub, sockets, threads, failures };
        relay.start_datagrams(inlets)?;
        relay.start_streams(listener, polls)?;
        relay.start_keeper(file.control)?;
        relay.spawn("clock", |hub| {
            hub.run_clock();
            Ok(())
        })?;
        Ok(relay)
    }

    pub fn addr(&self) -> Addr {
        self.addr
    }

    pub fn control_addr(&self) -> Option<Addr> {
        self.control_addr
    }

    fn start_datagrams(&mut self, sockets: Vec<UdpSocket>) -> io::Result<()> {
        for (lane, socket) in sockets.into_iter().enumerate() {
            self.sockets.push(socket.try_clone()?.into());
            self.spawn("receive", move |hub| inlet::receive(hub, &socket))?;
            self.spawn("send", move |hub| {
                hub.transmitters[lane].run();
                Ok(())
            })?;
        }
        Ok(())
    }

    fn start_streams(&mut self, listener: TcpListener, polls: Vec<mio::Poll>) -> io::Result<()> {
        let mut proxies = Vec::new();
        for (lane, poll) in polls.into_iter().enumerate() {
            let (hand_over, accepted) = mpsc::sync_channel(ACCEPT_BACKLOG);
            proxies.push(hand_over);
            self.spawn("proxy", move |hub| proxy::run(hub, lane, poll, &accepted))?;
        }
        let mut lane = 0;
        self.accept(listener, move |hub, stream| {
            lane = (lane + 1) % proxies.len();
            stream.set_nonblocking(true)?;
            proxies[lane]
                .try_send(mio::net::TcpStream::from_std(stream))
                .map_err(io::Error::other)?;
            hub.proxies[lane].waker.wake()
        })
    }

    fn start_keeper(&mut self, control: Option<Addr>) -> io::Result<()> {
        let keeper = Arc::new(Keeper::new(self.hub.clone(), self.addr));
        let rounds = keeper.clone();
        self.spawn("keeper", move |_| {
            rounds.make_rounds();
            Ok(())
        })?;
        let Some((listener, addr)) = control.map(listen).transpose()? else { return Ok(()) };
        self.control_addr = Some(addr);
        self.accept(listener, move |_, controller| {
            // Held weakly, so that a controller who lingers keeps no stopped relay's port open.
            if Arc::weak_count(&keeper) < CONTROLLERS_MAX {
                let keeper = Arc::downgrade(&keeper);
                thread::Builder::new().spawn(move || Keeper::obey(&keeper, controller))?;
            }
            Ok(())
        })
    }

    fn accept(
        &mut self,
        listener: TcpListener,
        mut take: impl FnMut(&Hub, TcpStream) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.sockets.push(listener.try_clone()?.into());
        self.spawn("accept", move |hub| {
            for stream in listener.incoming().take_while(|_| !hub.is_stopping()) {
                if let Err(error) = stream.and_then(|stream| take(hub, stream)) {
                    tracing::warn!(%error, "cannot take a stream; raise ulimit -n or add relays");
                    thread::park_timeout(ACCEPT_PAUSE);
                }
            }
            Ok(())
        })
    }

    /// A relay that has lost a thread would pass for a faulty network, so that ends it.
    fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&Hub) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (hub, failures) = (self.hub.clone(), self.failures.0.clone());
        let thread = thread::Builder::new().name(format!("relay-{name}")).spawn(move || {
            // A switch does not compete with its hosts for a processor, so neither should its model.
            chunkcast_sys::raise_thread_priority();
            let result = panic::catch_unwind(panic::AssertUnwindSafe(|| work(&hub)));
            if let Err(error) = result.unwrap_or_else(|_| Err(io::Error::other("it panicked"))) {
                let error = context(error, format_args!("the relay's {name} thread failed"));
                tracing::error!("{error}");
                let _ = failures.send(error);
            }
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.hub.stop();
        // A UDP socket answers that it is not connected, but wakes its readers all the same.
        self.sockets.iter().for_each(|socket| drop(socket.shutdown(Shutdown::Read)));
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

/// For TCP and UDP both. A port that the kernel picks for one may be in use for the other.
fn take_port(wanted: Addr, lanes: usize) -> io::Result<(TcpListener, Addr, Vec<UdpSocket>)> {
    // Held, so that none is picked twice.
    let mut unfit = Vec::new();
    loop {
        // TCP goes first: the UDP sockets would gladly share their port with another relay.
        let (listener, addr) = listen(wanted)?;
        match (0..lanes).map(|_| inlet::bind(addr)).collect::<io::Result<_>>() {
            Ok(inlets) => return Ok((listener, addr, inlets)),
            Err(error) if wanted.port() == 0 && error.kind() == io::ErrorKind::AddrInUse => {
                unfit.push(listener);
            }
            Err(error) => return Err(cannot_listen(addr, error)),
        }
    }
}

fn listen(addr: Addr) -> io::Result<(TcpListener, Addr)> {
    let listen = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&addr.into())?;
        socket.listen(ACCEPT_BACKLOG as i32)?;
        let bound = socket.local_addr()?.as_socket_ipv4().unwrap_or(addr);
        Ok((socket.into(), bound))
    };
    listen().map_err(|error| cannot_listen(addr, error))
}

fn cannot_listen(addr: Addr, error: io::Error) -> io::Error {
    context(error, format_args!("cannot listen on {addr}; choose a free port of this machine"))
}

fn context(error: io::Error, what: impl fmt::Display) -> io::Error {
    io::Error::new(error.kind(), format!("{what}: {error}"))
}

/// Goes on after another thread's panic, so that the relay can still stop and report it.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
