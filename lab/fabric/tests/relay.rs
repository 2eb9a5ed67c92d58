//! The relay over real sockets. Nothing here depends on how fast it is.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use chunkcast_fabric::{Controller, FabricConfig, Fault, FaultId, Relay, RelayFile};
use chunkcast_sys::Outgoing;
use chunkcast_wire::frame::{Header, Kind};
use chunkcast_wire::relay::{Notice, Place, Preamble};
use chunkcast_wire::{Addr, ServerId};

const ANY_PORT: Addr = Addr::new(std::net::Ipv4Addr::LOCALHOST, 0);
const GROUP: Addr = Addr::new(std::net::Ipv4Addr::new(239, 0, 0, 1), 7000);
const PATIENCE: Duration = Duration::from_secs(30);
/// How long to listen for what must not come.
const SILENCE: Duration = Duration::from_millis(200);

fn start(fabric: FabricConfig) -> (Relay, Controller) {
    let file = RelayFile { listen: ANY_PORT, control: Some(ANY_PORT), ..RelayFile::default() };
    let relay = Relay::start(&RelayFile { threads: 2, fabric, ..file }).unwrap();
    let controller = Controller::connect(&[relay.control_addr().unwrap()]).unwrap();
    (relay, controller)
}

fn server(number: u16) -> Place {
    Place::Server { server: ServerId(number), rack: number % 2 }
}

fn cut(place: Place) -> Fault {
    Fault::Partition { targets: vec![place], one_way: false }
}

struct Node {
    socket: UdpSocket,
    addr: Addr,
}

impl Node {
    fn new(relay: &Relay, socket: UdpSocket) -> Node {
        let SocketAddr::V4(addr) = socket.local_addr().unwrap() else { unreachable!() };
        socket.connect(relay.addr()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Node { socket, addr }
    }

    fn stranger(relay: &Relay) -> Node {
        Node::new(relay, UdpSocket::bind(ANY_PORT).unwrap())
    }

    fn hello(self, place: Place, joins: &[Addr]) -> Node {
        let hello = Notice::Hello { place, revision: 5, joins: joins.into() };
        self.socket.send(&hello.encode()).unwrap();
        assert_eq!(Notice::decode(&self.receive()), Ok(Notice::Welcome { revision: 5 }));
        self
    }

    /// A server, with a listener on the same port.
    fn server(relay: &Relay, number: u16) -> (Node, TcpListener) {
        loop {
            let listener = TcpListener::bind(ANY_PORT).unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()) {
                return (Node::new(relay, socket).hello(server(number), &[GROUP]), listener);
            }
        }
    }

    fn datagram(&self, to: Addr, index: u32) -> Vec<u8> {
        let header = Header { index, ..Header::new(Kind::Data, to, self.addr) };
        let mut datagram = header.encode().to_vec();
        datagram.resize(972, index as u8);
        datagram
    }

    fn send(&self, to: Addr, index: u32) {
        self.socket.send(&self.datagram(to, index)).unwrap();
    }

    fn receive(&self) -> Vec<u8> {
        let mut datagram = vec![0; 2000];
        let bytes = self.socket.recv(&mut datagram).unwrap();
        datagram[..bytes].into()
    }

    fn hears_nothing(&self) -> bool {
        self.socket.set_read_timeout(Some(SILENCE)).unwrap();
        let silent = self.socket.recv(&mut [0]).is_err();
        self.socket.set_read_timeout(Some(PATIENCE)).unwrap();
        silent
    }
}

fn call(relay: &Relay, to: Addr) -> TcpStream {
    let mut stream = TcpStream::connect(relay.addr()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(&Preamble { from: Place::Reader(0), to }.encode()).unwrap();
    stream
}

fn is_silent(stream: &mut TcpStream) -> bool {
    stream.set_read_timeout(Some(SILENCE)).unwrap();
    let silent = stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    silent
}

fn closes(mut stream: TcpStream) -> bool {
    stream.read(&mut [0]).map_or_else(|e| e.kind() == ErrorKind::ConnectionReset, |n| n == 0)
}

#[test]
fn a_batch_reaches_every_member_unchanged_in_order_and_no_sooner_than_the_links_allow() {
    let fabric = FabricConfig { writer_link_mbit: 8, delay_us: 5000, ..FabricConfig::default() };
    let (relay, mut controller) = start(fabric);
    let members = [0, 1, 2].map(|number| Node::server(&relay, number).0);
    let writer = Node::stranger(&relay).hello(Place::Writer(0), &[]);
    let batch: Vec<u8> = (0..20).flat_map(|index| writer.datagram(GROUP, index)).collect();
    let run = Outgoing { to: relay.addr(), bytes: 0..batch.len(), segment: 972, tos: 0 };
    let sent_at = Instant::now();
    chunkcast_sys::send_batch(&writer.socket, &batch, &[run]).unwrap();
    for member in &members {
        assert_eq!((0..20).flat_map(|_| member.receive()).collect::<Vec<_>>(), batch);
        assert!(sent_at.elapsed() >= Duration::from_millis(25));
    }
    let counters = controller.counters().unwrap();
    assert_eq!((counters.total.writer_bytes, counters.total.delivered_bytes), (20_000, 60_000));
    assert_eq!((counters.writers[&0].peak_bytes, counters.total.host_drops), (20_000, 0));
}

#[test]
fn corruption_flips_one_bit_for_each_receiver() {
    let (relay, _) = start(FabricConfig { corrupt: 1.0, ..FabricConfig::default() });
    let [a, b, c] = [0, 1, 2].map(|number| Node::server(&relay, number).0);
    a.send(GROUP, 1);
    for got in [b.receive(), c.receive()] {
        let flips = got.iter().zip(a.datagram(GROUP, 1)).map(|(x, y)| (x ^ y).count_ones());
        assert_eq!(flips.sum::<u32>(), 1);
    }
}

#[test]
fn strangers_and_rubbish_get_nowhere() {
    let (relay, _) = start(FabricConfig::default());
    let (member, stranger) = (Node::server(&relay, 0).0, Node::stranger(&relay));
    stranger.send(member.addr, 0);
    member.send(stranger.addr, 0);
    for rubbish in [&b""[..], b"\xffRL\x01\x09", &[1; 100]] {
        member.socket.send(rubbish).unwrap();
    }
    assert!(member.hears_nothing() && stranger.hears_nothing());
    let bystander = TcpListener::bind("127.0.0.2:0").unwrap();
    let SocketAddr::V4(addr) = bystander.local_addr().unwrap() else { unreachable!() };
    assert!(closes(call(&relay, addr)));
    member.send(member.addr, 3);
    assert_eq!(member.receive(), member.datagram(member.addr, 3));
}

#[test]
fn a_controller_cuts_and_heals_and_bad_faults_are_refused() {
    let (relay, mut controller) = start(FabricConfig::default());
    let [a, b] = [0, 1].map(|number| Node::server(&relay, number).0);
    let stopped = Fault::SlowLink { targets: vec![server(0)], factor: 0.0 };
    assert!(controller.apply(FaultId(0), stopped, None).is_err());
    controller.apply(FaultId(1), cut(server(0)), None).unwrap();
    a.send(b.addr, 1);
    // A node's datagrams are taken in order, so the welcome shows that the first was.
    let a = a.hello(server(0), &[]);
    controller.undo(FaultId(1)).unwrap();
    a.send(b.addr, 2);
    assert_eq!(b.receive(), a.datagram(b.addr, 2));
    assert_eq!(controller.counters().unwrap().total.injected_drops, 1);
    controller.reset_counters().unwrap();
    assert_eq!(controller.counters().unwrap().total.injected_drops, 0);
}

#[test]
fn a_stream_carries_more_than_any_buffer_and_then_its_close() {
    let (relay, _) = start(FabricConfig { delay_us: 100, loss: 0.5, ..FabricConfig::default() });
    let (node, listener) = Node::server(&relay, 0);
    let bytes: Vec<u8> = (0..6_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut caller = call(&relay, node.addr);
    caller.write_all(b"?").unwrap();
    let mut got = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut callee = listener.accept().unwrap().0;
            callee.read_exact(&mut [0]).unwrap();
            callee.write_all(&bytes).unwrap();
        });
        thread::sleep(SILENCE);
        caller.read_to_end(&mut got).unwrap();
    });
    assert!(got == bytes);
}

#[test]
fn a_cut_holds_back_bytes_closes_and_refusals_until_it_heals() {
    let (relay, mut controller) = start(FabricConfig::default());
    let (node, listener) = Node::server(&relay, 0);
    let mut caller = call(&relay, node.addr);
    let mut callee = listener.accept().unwrap().0;
    controller.apply(FaultId(1), cut(Place::Reader(0)), None).unwrap();
    callee.write_all(b"last words").unwrap();
    drop((callee, listener));
    let mut latecomer = call(&relay, node.addr);
    assert!(is_silent(&mut caller) && is_silent(&mut latecomer));
    controller.heal().unwrap();
    assert_eq!(std::io::read_to_string(caller).unwrap(), "last words");
    assert!(closes(latecomer));
}

#[test]
fn a_cut_stream_pushes_back_on_its_sender() {
    let (relay, mut controller) = start(FabricConfig::default());
    let (node, _listener) = Node::server(&relay, 0);
    controller.apply(FaultId(1), cut(server(0)), None).unwrap();
    let mut caller = call(&relay, node.addr);
    caller.set_write_timeout(Some(SILENCE)).unwrap();
    let megabyte = vec![0; 1 << 20];
    assert!((0..200).any(|_| caller.write_all(&megabyte).is_err()));
}

#[test]
fn a_port_in_use_is_an_error_and_a_file_survives_saving() {
    let (relay, _) = start(FabricConfig::default());
    let file = RelayFile { listen: relay.addr(), ..RelayFile::default() };
    assert!(Relay::start(&file).is_err_and(|error| error.kind() == ErrorKind::AddrInUse));
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("relay.toml");
    file.save(&path).unwrap();
    assert_eq!(RelayFile::load(&path).unwrap(), file);
    std::fs::write(&path, "[fabric]\nloss = 2.0").unwrap();
    assert!(RelayFile::load(&path).unwrap_err().to_string().contains("fabric.loss"));
}
