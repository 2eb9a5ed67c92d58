//! What keys and the driver cost, on loopback.
//!
//! ```text
//! cargo run --release -p chunkcast-net --example costs
//! ```
//!
//! With the argument `multicast`, datagrams go to six receivers by real multicast on `lo`.

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{error::Error, fs, hint, thread};

use aegis::aegis128x4::Aegis128X4;
use bytes::Bytes;
use chunkcast_net::{ClusterFile, Driver, Endpoint, EndpointConfig, Fabric, Handle, keys, now};
use chunkcast_wire::*;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const SPELL: Duration = Duration::from_secs(1);

fn main() -> Result<()> {
    let multicast = std::env::args().nth(1).is_some_and(|word| word == "multicast");
    let fabric = match multicast {
        true => Fabric::Multicast { interface: Some("lo".into()), ttl: 1 },
        false => Fabric::Unicast {},
    };
    let addr = |n: u16| Addr::new([127, 0, 0, 1].into(), 2 + 2 * n);
    let at = |n| Location { server: ServerId(n), rack: n, addr: addr(n) };
    let mut cluster = ClusterFile::new((0..3).map(at).collect(), fabric);
    let folder = tempfile::tempdir()?;
    cluster.keys = folder.path().into();

    let (authority, start) = (keys::create(&cluster.keys, cluster.id)?, Instant::now());
    (0..1000).try_for_each(|n| authority.issue(Role::Server(ServerId(n))).map(drop))?;
    println!("issuing 1,000 credentials: {:.2?}", start.elapsed());
    for mtu in [1500, 9000] {
        seal_alone(mtu);
        datagrams(&cluster, mtu, multicast)?;
    }
    streams(&cluster)?;
    timers(&cluster)
}

fn seal_alone(mtu: usize) {
    let (mut datagram, start) =
        (vec![0; mtu - frame::IP_UDP_BYTES - frame::SEAL_BYTES], Instant::now());
    for _ in 0..200_000 {
        let cipher = Aegis128X4::<{ frame::SEAL_BYTES }>::new(&[1; 16], &[0; 16]);
        hint::black_box(cipher.encrypt_in_place(&mut datagram, &[]));
    }
    let each = start.elapsed() / 200_000;
    let per_gb = each.as_secs_f64() * 1e9 / (mtu - DATA_OVERHEAD_BYTES) as f64;
    println!("mtu {mtu}: one seal {each:?}, {per_gb:.3} CPU s/GB");
}

/// One writer sends as fast as it can, unpaced, so receivers that fall behind lose data.
fn datagrams(cluster: &ClusterFile, mtu: usize, multicast: bool) -> Result<()> {
    let joins = multicast.then(|| vec![cluster.multicast]);
    let start = |n| Node::start(cluster, Role::Server(ServerId(n)), Job::Serve(joins.clone()));
    let servers = (0..if multicast { 6 } else { 1 }).map(start).collect::<Result<Vec<_>>>()?;
    let to = if multicast { cluster.multicast } else { servers[0].addr };
    let piece = mtu - DATA_OVERHEAD_BYTES;
    let burst = Burst {
        transfer: TransferId(0),
        first_index: 0,
        repair: false,
        stamp: Stamp::default(),
        piece_bytes: piece as u16,
        payload: vec![7; (256 << 10) / piece * piece].into(),
        hops: Hops::NONE,
    };
    let writer = Node::start(cluster, Role::Writer, Job::Flood(to, burst))?;
    thread::sleep(SPELL);
    println!("mtu {mtu}: sent {}", writer.finish());
    servers.into_iter().for_each(|server| println!("    received {}", server.finish()));
    Ok(())
}

fn streams(cluster: &ClusterFile) -> Result<()> {
    for bytes in [4 << 20, 0] {
        let server = Node::start(cluster, Role::Server(ServerId(0)), Job::Reply(bytes))?;
        let job = if bytes > 0 { Job::Read(server.addr) } else { Job::Connect(server.addr) };
        let reader = Node::start(cluster, Role::Reader, job)?;
        thread::sleep(SPELL);
        let (reader, server) = (reader.finish(), server.finish());
        if bytes > 0 {
            println!("TLS, 4 MiB replies: read {reader}\n    served {server}");
        } else {
            let each = |summary: Summary| summary.cpu / summary.streams;
            println!("TLS handshake: {:.0?} to open, {:.0?} to accept", each(reader), each(server));
        }
    }
    Ok(())
}

fn timers(cluster: &ClusterFile) -> Result<()> {
    for (nodes, period) in [(1, Duration::from_micros(100)), (600, Duration::from_millis(250))] {
        let start = |n| Node::start(cluster, Role::Server(ServerId(n)), Job::Tick(period, now()));
        let (began, servers) = (now(), (0..nodes).map(start).collect::<Result<Vec<_>>>()?);
        thread::sleep(3 * SPELL);
        let tallies: Vec<Summary> = servers.into_iter().map(Node::finish).collect();
        let cpu: Duration = tallies.iter().map(|summary| summary.cpu).sum();
        let late: Duration = tallies.iter().map(|summary| summary.late / summary.ticks).sum();
        let (cores, late) = (cpu.div_duration_f64(now() - began), late / u32::from(nodes));
        println!("{nodes} woken every {period:?}: {late:.0?} late on average, {cores:.3} cores");
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Summary {
    bytes: usize,
    streams: u32,
    ticks: u32,
    late: Duration,
    cpu: Duration,
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let gb = self.bytes as f64 / 1e9;
        let (rate, cost) = (gb / SPELL.as_secs_f64(), self.cpu.as_secs_f64() / gb);
        write!(f, "{rate:.2} GB/s, {cost:.2} CPU s/GB")
    }
}

enum Job {
    Serve(Option<Vec<Addr>>),
    Flood(Addr, Burst),
    Reply(usize),
    Read(Addr),
    Connect(Addr),
    /// A period, and when it next ends.
    Tick(Duration, Time),
}

struct Worker {
    job: Job,
    reply: Bytes,
    stream: Option<StreamId>,
    summary: Summary,
}

impl Core for Worker {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, stream: StreamId, event: StreamEvent, out: &mut Outbox<()>) {
        match event {
            StreamEvent::Up { .. } => {
                self.summary.streams += 1;
                if let Job::Read(_) | Job::Connect(_) = self.job {
                    (0..2).for_each(|_| out.net.send(stream, Message::Ping));
                }
            }
            StreamEvent::Message(Message::Reply { reply: Reply::Bytes(bytes), .. }) => {
                self.summary.bytes += bytes.len();
                out.net.send(stream, Message::Ping);
                if let Job::Connect(_) = self.job {
                    out.net.close(stream);
                    self.stream = None;
                }
            }
            StreamEvent::Message(_) => {
                let reply = Reply::Bytes(self.reply.clone());
                out.net.send(stream, Message::Reply { number: 0, reply });
            }
            StreamEvent::BytesSent(bytes) => self.summary.bytes += bytes,
            StreamEvent::Closed { .. } => {}
        }
    }

    fn on_data(&mut self, _: Time, _: Source, pieces: &Pieces<'_>) {
        self.summary.bytes += pieces.bytes();
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<()>) -> Time {
        match &mut self.job {
            Job::Serve(joins) => out.net.joins = joins.take(),
            Job::Flood(to, burst) => {
                self.summary.bytes += burst.payload.len();
                out.net.burst(*to, burst.clone());
                return now;
            }
            Job::Read(to) | Job::Connect(to) => {
                self.stream.get_or_insert_with(|| out.net.open(*to));
            }
            Job::Tick(period, due) => {
                if now >= *due {
                    self.summary.ticks += 1;
                    self.summary.late += now - *due;
                    *due = now + *period;
                }
                return *due;
            }
            Job::Reply(_) => {}
        }
        Time::NEVER
    }
}

struct Node {
    addr: Addr,
    handle: Handle<()>,
    summary: mpsc::Receiver<Summary>,
}

impl Node {
    fn start(cluster: &ClusterFile, role: Role, job: Job) -> Result<Node> {
        let listen = matches!(role, Role::Server(_)).then(|| Addr::new([127, 0, 0, 1].into(), 0));
        let config = EndpointConfig { listen, datagrams: true, ..Default::default() };
        let endpoint = Endpoint::bind(cluster, &cluster.credential(role)?, config)?;
        let addr = endpoint.addr().ok_or("the endpoint has no address")?;
        let (driver, (report, summary)) = (Driver::new(endpoint), mpsc::channel());
        let handle = driver.handle();
        let reply = vec![7; if let Job::Reply(bytes) = job { bytes } else { 0 }].into();
        let worker = Worker { job, reply, stream: None, summary: Summary::default() };
        thread::spawn(move || {
            let summary = driver.run(worker, |()| {}).expect("the driver runs").summary;
            report.send(Summary { cpu: thread_cpu().unwrap_or_default(), ..summary })
        });
        Ok(Node { addr, handle, summary })
    }

    fn finish(self) -> Summary {
        self.handle.stop();
        self.summary.recv().expect("the driver reports")
    }
}

fn thread_cpu() -> Option<Duration> {
    let figures = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(figures.split(' ').next()?.parse().ok()?))
}
