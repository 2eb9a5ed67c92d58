//! A core that does what the test says and reports all that it hears.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_net::keys::{self, Authority};
use chunkcast_net::{ClusterFile, Driver, Endpoint, EndpointConfig, Fabric, Handle, NetError};
use chunkcast_wire::*;
use tempfile::TempDir;

/// Reached only when a test has failed.
pub const PATIENCE: Duration = Duration::from_secs(60);

type Order = Box<dyn FnOnce(&mut NetOut) + Send>;

#[derive(Debug, PartialEq)]
pub enum Heard {
    Control(Source, Control),
    Data { index: u32, stamp: Stamp, payload: Vec<u8> },
    Stream(StreamId, StreamEvent),
    OtherRelease(OtherRelease),
}

pub struct Puppet(mpsc::Sender<Heard>);

impl Core for Puppet {
    type Input = Order;
    type Effect = ();

    fn on_input(&mut self, _: Time, order: Order, out: &mut Outbox<()>) {
        order(&mut out.net);
    }

    fn on_stream(&mut self, _: Time, stream: StreamId, event: StreamEvent, _: &mut Outbox<()>) {
        // A server's guard keeps a client's claim from the core.
        if !matches!(event, StreamEvent::Message(Message::Rekeying(Rekeying::Claim { .. }))) {
            let _ = self.0.send(Heard::Stream(stream, event));
        }
    }

    fn on_other_release(&mut self, _: StreamId, release: OtherRelease) {
        let _ = self.0.send(Heard::OtherRelease(release));
    }

    fn on_control(&mut self, _: Time, from: Source, control: Control, _: &mut NetOut) {
        let _ = self.0.send(Heard::Control(from, control));
    }

    fn on_data(&mut self, _: Time, _: Source, pieces: &Pieces<'_>) {
        for Data { index, stamp, payload, .. } in pieces.carried() {
            let _ = self.0.send(Heard::Data { index, stamp, payload: payload.into() });
        }
    }

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

pub struct Cluster {
    pub file: ClusterFile,
    authority: Authority,
    _keys: TempDir,
}

impl Cluster {
    pub fn new(fabric: Fabric) -> Cluster {
        let addr = |n: u16| Addr::new([127, 0, 0, 1].into(), 2 + 2 * n);
        let at = |n| Location { server: ServerId(n), rack: n, addr: addr(n) };
        let mut file = ClusterFile::new((0..3).map(at).collect(), fabric);
        let folder = tempfile::tempdir().unwrap();
        file.keys = folder.path().into();
        Cluster { authority: keys::create(&file.keys, file.id).unwrap(), file, _keys: folder }
    }

    pub fn server(&self, n: u16) -> Node {
        Node::start(self.server_endpoint(n))
    }

    pub fn server_at(&self, n: u16, listen: &str) -> Node {
        Node::start(self.endpoint_at(n, listen))
    }

    pub fn server_endpoint(&self, n: u16) -> Endpoint {
        self.endpoint_at(n, "127.0.0.1:0")
    }

    /// Listens on the same free port for streams and for datagrams.
    fn endpoint_at(&self, n: u16, listen: &str) -> Endpoint {
        let role = Role::Server(ServerId(n));
        self.authority.issue(role).unwrap();
        loop {
            match self.bind(role, Some(listen.parse().unwrap())) {
                Err(NetError::InUse(_)) => {}
                endpoint => return endpoint.unwrap(),
            }
        }
    }

    pub fn client(&self, role: Role) -> Node {
        Node::start(self.bind(role, None).unwrap())
    }

    pub fn bind(&self, role: Role, listen: Option<Addr>) -> Result<Endpoint, NetError> {
        let config = EndpointConfig { listen, datagrams: true, ..Default::default() };
        Endpoint::bind(&self.file, &self.file.credential(role).unwrap(), config)
    }
}

pub struct Node {
    pub addr: Addr,
    pub key: KeyId,
    pub handle: Handle<Order>,
    pub thread: Option<JoinHandle<Result<Puppet, NetError>>>,
    heard: mpsc::Receiver<Heard>,
}

impl Node {
    pub fn start(endpoint: Endpoint) -> Node {
        let (addr, key) = (endpoint.addr().unwrap(), endpoint.key_id());
        let (driver, (tell, heard)) = (Driver::new(endpoint), mpsc::channel());
        let handle = driver.handle();
        let thread = Some(thread::spawn(move || driver.run(Puppet(tell), |()| {})));
        Node { addr, key, handle, thread, heard }
    }

    /// Returns once the driver has carried the order out, or has ended.
    pub fn order<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut NetOut) -> T + Send + 'static,
    ) -> T {
        let (tell, result) = mpsc::channel();
        self.handle.send(Box::new(move |net| tell.send(act(net)).unwrap()));
        let result = result.recv_timeout(PATIENCE).unwrap();
        // The turn that takes an order may take the next too. Only its end publishes counters, so
        // a datagram to nobody marks it.
        let (sent, nobody) = (self.handle.counters().datagrams_sent, Addr::new(*self.addr.ip(), 1));
        self.handle.send(Box::new(move |net| net.control(nobody, KeyId::default(), ask("mark"))));
        let ended = || self.thread.as_ref().is_none_or(JoinHandle::is_finished);
        eventually(|| self.handle.counters().datagrams_sent > sent || ended());
        result
    }

    pub fn hear(&self) -> Heard {
        self.heard.recv_timeout(PATIENCE).unwrap()
    }

    pub fn hear_within(&self, span: Duration) -> Option<Heard> {
        self.heard.recv_timeout(span).ok()
    }

    pub fn hear_stream(&self) -> (StreamId, StreamEvent) {
        match self.hear() {
            Heard::Stream(stream, event) => (stream, event),
            other => panic!("heard {other:?}"),
        }
    }

    pub fn hear_burst(&self, burst: &Burst) {
        for Data { index, stamp, payload, .. } in burst.pieces() {
            assert_eq!(self.hear(), Heard::Data { index, stamp, payload: payload.into() });
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.stop();
        drop(self.thread.take().map(JoinHandle::join));
    }
}

pub fn eventually(condition: impl Fn() -> bool) {
    let deadline = chunkcast_net::now() + PATIENCE;
    while !condition() {
        assert!(chunkcast_net::now() < deadline);
        thread::sleep(Duration::from_micros(200));
    }
}

pub fn ask(id: &str) -> Control {
    Control::Ask(id.parse().unwrap())
}

pub fn pattern(len: usize) -> Bytes {
    (0..len).map(|n| (n % 251) as u8).collect()
}

/// More than one run, with a short last piece, yet within the smallest default socket buffer.
pub fn burst() -> Burst {
    let (transfer, stamp, payload) = (TransferId(1), Stamp(77), pattern(100_001).into());
    Burst {
        transfer,
        first_index: 5,
        repair: false,
        stamp,
        piece_bytes: 1396,
        payload,
        hops: Hops::NONE,
    }
}
