//! Real servers on loopback, against a program that has one of their keys and says what it likes.

mod chains;
mod false_record;
mod false_slice;
mod false_successor;
mod forged_acknowledgement;
mod inheritance;
mod limited_keys;
mod repeated_wrong_chunk;
mod roles;
#[path = "../saved/mod.rs"]
mod saved;
mod seatless_voter;
mod vouching;
mod withdrawn_servers;

use std::path::Path;
use std::process::{Child, Command, Output};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use chunkcast_net::{ClusterFile, Credential, Driver, Endpoint, EndpointConfig, Handle};
use chunkcast_store::{Done, Job, Store, StoreConfig};
use chunkcast_wire::*;

type Order = Box<dyn FnOnce(&mut NetOut) + Send>;

/// A core that sends what the test says, and passes on what it hears.
struct Puppet(mpsc::Sender<(StreamId, Message)>, mpsc::Sender<Control>);

impl Core for Puppet {
    type Input = Order;
    type Effect = ();

    fn on_input(&mut self, _: Time, order: Order, out: &mut Outbox<()>) {
        order(&mut out.net);
    }

    fn on_stream(&mut self, _: Time, stream: StreamId, event: StreamEvent, _: &mut Outbox<()>) {
        if let StreamEvent::Message(message) = event {
            let _ = self.0.send((stream, message));
        }
    }

    fn on_control(&mut self, _: Time, _: Source, control: Control, _: &mut NetOut) {
        let _ = self.1.send(control);
    }

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

/// A program of our own that has one of the cluster's keys.
struct Peer {
    handle: Handle<Order>,
    heard: mpsc::Receiver<(StreamId, Message)>,
    controls: mpsc::Receiver<Control>,
}

impl Peer {
    fn start(file: &ClusterFile, key: &Credential, config: EndpointConfig) -> Peer {
        let driver = Driver::new(Endpoint::bind(file, key, config).unwrap());
        let (handle, (tell, heard)) = (driver.handle(), mpsc::channel());
        let (pass_on, controls) = mpsc::channel();
        thread::spawn(move || driver.run(Puppet(tell, pass_on), |()| {}).map(drop));
        Peer { handle, heard, controls }
    }

    fn order(&self, act: impl FnOnce(&mut NetOut) + Send + 'static) {
        self.handle.send(Box::new(act));
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.handle.stop();
    }
}

/// Real servers on loopback addresses of their own, which are stopped when this is dropped.
struct Cluster {
    room: tempfile::TempDir,
    file: ClusterFile,
    servers: Vec<Child>,
    /// Of a saved cluster's addresses.
    lease: Option<std::net::TcpListener>,
}

fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_chunkcast"));
    command.args(line.split_whitespace()).current_dir(dir);
    command.env("CHUNKCAST_CLUSTER", "cluster.toml").env_remove("CHUNKCAST_KEY");
    command
}

impl Cluster {
    fn configure(size: u16) -> Cluster {
        let room = tempfile::tempdir().unwrap();
        let network = format!("127.{}.{}", rand::random_range(64..255), rand::random::<u8>());
        // Dozens of clusters draw their networks at once. The scripts in scripts/repro use port 27000.
        let port = 2 * rand::random_range(14_000..16_000);
        let addresses = Vec::from_iter((1..=size).map(|n| format!("{network}.{n}:{port}")));
        let line = format!("configure . {} --unicast --mtu 9000", addresses.join(" "));
        assert!(command(room.path(), &line).output().unwrap().status.success());
        let file = ClusterFile::load(room.path().join("cluster.toml")).unwrap();
        Cluster { room, file, servers: Vec::new(), lease: None }
    }

    fn found(size: u16) -> Cluster {
        let mut cluster = Cluster::configure(size);
        (0..size)
            .for_each(|n| assert!(cluster.run(&format!("init server-{n}.toml")).status.success()));
        cluster.start(size);
        let is_healthy = || cluster.health() == "healthy";
        assert!(within(60, is_healthy), "the new cluster did not become healthy");
        cluster
    }

    /// Starts the servers below `count`.
    fn start(&mut self, count: u16) {
        (0..count).for_each(|n| self.start_one(n));
    }

    fn start_one(&mut self, n: u16) {
        let log = self.room.path().join(format!("server-{n}.log"));
        let log = fs::File::options().create(true).append(true).open(log).unwrap();
        let mut server = command(self.room.path(), &format!("server server-{n}.toml"));
        self.servers.push(server.stderr(log).spawn().unwrap());
    }

    /// Stops the servers from `first` on.
    fn stop(&mut self, first: usize) {
        for mut server in self.servers.drain(first..) {
            let _ = server.kill();
            server.wait().unwrap();
        }
    }

    /// Gives a stopped server a marked, made-up copy under each ID, in place of any true one.
    fn forge_copies(&self, server: u16, ids: &[String]) {
        let folder = self.room.path().join(format!("data/server-{server}/chunks"));
        let disk = Arc::new(chunkcast_disk::RealDisk::open(folder).unwrap());
        let (store, _) =
            Store::open(disk, StoreConfig::new(self.file.id, ServerId(server))).unwrap();
        let run = |job| store.run(vec![job]).remove(0).unwrap();
        let holders = [server, 0, 1].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        for id in ids {
            let chunk = Chunk::of(id.parse().unwrap(), b"false").unwrap();
            let mut record = Record::new(chunk.clone(), Placement { generation: 1, holders });
            if let Done::Found(Some(genuine)) = run(Job::Lookup(chunk.id.clone())) {
                record.receipt = genuine.receipt;
                run(Job::Free(genuine.chunk));
            }
            run(Job::keep(chunk, "false".into()));
            run(Job::Note(record));
        }
    }

    /// Writes until these servers hold a chunk, and returns its ID. Each chunk's bytes are its ID.
    fn chunk_held_by(&self, run: &str, servers: &[u16]) -> String {
        let is_held = |id: &String| {
            assert!(within(60, || self.put(id, id.as_bytes()).is_ok()));
            let located = self.locate(id);
            servers.iter().all(|server| located.contains(&format!("\"server:{server}\"")))
        };
        (0..1000).map(|n| format!("{run}/{n}")).find(is_held).unwrap()
    }

    fn locate(&self, id: &str) -> String {
        let mut located = Err(String::new());
        within(60, || {
            located = outcome(self.run(&format!("locate {id} --json")));
            located.is_ok()
        });
        String::from_utf8(located.unwrap()).unwrap()
    }

    fn run(&self, line: &str) -> Output {
        command(self.room.path(), line).output().unwrap()
    }

    fn health(&self) -> String {
        let status = serde_json::from_slice(&self.run("status --json --timeout 2").stdout);
        let status: serde_json::Value = status.unwrap_or_default();
        status["health"].as_str().unwrap_or("no answer").into()
    }

    fn put(&self, id: &str, bytes: &[u8]) -> Result<(), String> {
        fs::write(self.room.path().join("input"), bytes).unwrap();
        outcome(self.run(&format!("put {id} input --timeout 5 --key keys/writer.key"))).map(drop)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop(0);
    }
}

/// What a command printed, or else its exit code and last words.
fn outcome(output: Output) -> Result<Vec<u8>, String> {
    let words = String::from_utf8_lossy(&output.stderr);
    match output.status.success() {
        true => Ok(output.stdout),
        false => Err(format!("{}: {}", output.status, words.lines().last().unwrap_or_default())),
    }
}

fn within(seconds: u64, mut holds: impl FnMut() -> bool) -> bool {
    let end = Instant::now() + Duration::from_secs(seconds);
    while !holds() {
        if Instant::now() > end {
            return false;
        }
        thread::sleep(Duration::from_millis(200));
    }
    true
}
