//! A cluster of real processes that lives in one folder.
//!
//! ```text
//! cluster.toml  keys/  testbed.json  relay.toml
//! server-N/     server.toml  data/  log
//! fabric/       log
//! notes/N/
//! ```

use std::cell::Cell;
use std::fs;
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use chunkcast_client::{Client, Options};
use chunkcast_fabric::{Controller, RelayFile};
use chunkcast_net::{ClusterFile, Fabric, keys};
use chunkcast_server::ServerFile;
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, ClusterStatus, Location, Role, ServerId};
use chunkcast_workload::{Host, Membership};
use rustix::process::Signal;

use crate::bridge::{self, Bridge};
use crate::child::Child;
use crate::plan::{FabricKind, Plan};
use crate::process::{self, Process, Slot};
use crate::{BadInput, folder, interrupt, json_file, namespace, parallel};

/// All below the kernel's ephemeral range, where a stranger's connection could sit on one.
const RELAY_PORT: u16 = 22_290;
const RELAY_CONTROL_PORT: u16 = 22_291;
const FIRST_METRICS_PORT: u16 = 17_300;
/// Each server takes two.
pub(crate) const FIRST_SERVER_PORT: u16 = 22_300;
const START_PATIENCE: Duration = Duration::from_secs(120);
/// A server may be cut off on purpose, so not being counted as up is no failure.
const REJOIN_PATIENCE: Duration = Duration::from_secs(3);
const REJOIN_POLL: Duration = Duration::from_millis(300);
const STOP_GRACE: Duration = Duration::from_secs(10);
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Cluster {
    pub dir: PathBuf,
    pub plan: Plan,
    pub file: ClusterFile,
}

impl Cluster {
    /// Founds a cluster in `dir`, with keys, and starts nothing.
    pub fn create(dir: &Path, plan: Plan) -> Result<Cluster> {
        if plan.fabric == FabricKind::Multicast {
            namespace::check_allowed()?;
        }
        let name = dir.display();
        fs::create_dir_all(dir).with_context(|| format!("cannot make {name}; choose another"))?;
        if ["cluster.toml", "keys", "server-0"].iter().any(|ours| dir.join(ours).exists()) {
            bail!(BadInput(format!("{name} holds other cluster files; choose an empty folder")));
        }
        let dir = dir.canonicalize()?;
        let ip = private_loopback();
        let fabric = match plan.fabric {
            FabricKind::Relay => Fabric::Relay { addresses: vec![Addr::new(ip, RELAY_PORT)] },
            FabricKind::Multicast if !plan.links.multicast => Fabric::Unicast {},
            FabricKind::Multicast => Fabric::Multicast { interface: Some("eth0".into()), ttl: 1 },
        };
        let servers = (0..plan.servers).map(|number| location(&plan, ip, number)).collect();
        let file = ClusterFile {
            keys: dir.join("keys"),
            mtu: plan.links.mtu as u16,
            repair_after_s: plan.repair_after_s,
            copysets: plan.copysets,
            ..ClusterFile::with_seats(servers, fabric, plan.seats)
        };
        let cluster = Cluster { dir, plan, file };
        cluster.file.save(cluster.file_path())?;
        keys::create_first(&cluster.file)?;
        if cluster.plan.fabric == FabricKind::Relay {
            cluster.configure_relay()?;
        }
        parallel::map(&cluster.servers(), |&number| cluster.configure_server(number))?;
        parallel::map(&cluster.file.voters, |voter| {
            Ok(chunkcast_server::init(&ServerFile::load(cluster.server_file(voter.0))?)?)
        })?;
        // Last, as it marks the folder as a whole cluster.
        json_file::save(&plan_path(&cluster.dir), &cluster.plan)?;
        Ok(cluster)
    }

    pub fn exists(dir: &Path) -> bool {
        plan_path(dir).exists()
    }

    pub fn open(dir: &Path) -> Result<Cluster> {
        if !Cluster::exists(dir) {
            let dir = dir.display();
            bail!(BadInput(format!("{dir} holds no cluster; run `chunkcast dev up {dir}`")));
        }
        let dir = dir.canonicalize()?;
        let file = ClusterFile::load(dir.join("cluster.toml"))?;
        Ok(Cluster { plan: json_file::load(&plan_path(&dir))?, file, dir })
    }

    /// The local cluster that `file` describes, if it is one. A copy of its file counts too.
    pub fn behind(file: &ClusterFile) -> Option<Cluster> {
        Cluster::open(file.keys.parent()?).ok().filter(|cluster| cluster.file.id == file.id)
    }

    pub fn file_path(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    pub fn servers(&self) -> Vec<u16> {
        self.file.servers.iter().map(|at| at.server.0).collect()
    }

    pub fn slot(&self, host: Host) -> Slot {
        Slot { dir: self.dir.join(host.to_string().replace(':', "-")) }
    }

    pub fn server_file(&self, server: u16) -> PathBuf {
        self.slot(Host::Server(server)).dir.join("server.toml")
    }

    pub fn data(&self, server: u16) -> PathBuf {
        self.drive(server, 0).unwrap_or_else(|| self.slot(Host::Server(server)).dir.join("data"))
    }

    /// Those of its further disks.
    pub fn more_data(&self, server: u16) -> Vec<PathBuf> {
        (1..).map_while(|disk| self.drive(server, disk)).collect()
    }

    /// The data folder on one of [`Plan::drives`], if there is such a drive.
    fn drive(&self, server: u16, name: impl std::fmt::Display) -> Option<PathBuf> {
        let mount = self.plan.drives.as_ref()?.join(format!("{server}/{name}"));
        mount.is_dir().then(|| mount.join("data"))
    }

    /// Stands for the memory of a server's machine, in which its voter keeps a note. It is apart from
    /// the server's folder, which gets copied and restored.
    pub(crate) fn note_folder(&self, server: u16) -> PathBuf {
        self.dir.join("notes").join(server.to_string())
    }

    /// Of the process that is the network: the relay, or the one that holds the bridge.
    pub(crate) fn fabric_slot(&self) -> Slot {
        Slot { dir: self.dir.join("fabric") }
    }

    pub(crate) fn relay_file(&self) -> PathBuf {
        self.dir.join("relay.toml")
    }

    pub fn slots_of(&self, servers: &[u16]) -> Vec<Slot> {
        servers.iter().map(|&server| self.slot(Host::Server(server))).collect()
    }

    /// Of the servers and the fabric.
    pub fn slots(&self) -> Vec<Slot> {
        [vec![self.fabric_slot()], self.slots_of(&self.servers())].concat()
    }

    /// Of every process, on the relay fabric.
    fn loopback(&self) -> Ipv4Addr {
        *self.file.servers[0].addr.ip()
    }

    fn configure_relay(&self) -> Result<()> {
        let file = RelayFile {
            listen: Addr::new(self.loopback(), RELAY_PORT),
            control: Some(Addr::new(self.loopback(), RELAY_CONTROL_PORT)),
            seed: self.plan.seed,
            fabric: self.plan.links.clone(),
            ..RelayFile::default()
        };
        Ok(file.save(&self.relay_file())?)
    }

    fn configure_server(&self, number: u16) -> Result<()> {
        let id = ServerId(number);
        keys::issue(&self.file.keys, Role::Server(id))?;
        fs::create_dir_all(self.data(number))?;
        // Relative paths, so that the folder can be moved or copied.
        let mut file = ServerFile::new("../cluster.toml".into(), id, "data".into());
        file.data = self.drive(number, 0).unwrap_or(file.data);
        (file.more_data, file.voter_data) = (self.more_data(number), self.drive(number, "voter"));
        let own = [self.slot(Host::Server(number)).dir];
        own.iter()
            .chain(&file.more_data)
            .chain(&file.voter_data)
            .try_for_each(fs::create_dir_all)?;
        file.system_disk = true;
        file.link_mbit = self.plan.told_link_mbit;
        file.disk_gb = Some(self.plan.disk_gb).filter(|&gb| gb > 0.0);
        file.metrics = Some(self.metrics(number).into());
        Ok(file.save(self.server_file(number))?)
    }

    /// Where a server answers HTTP: on loopback, or inside its own network namespace.
    pub fn metrics(&self, number: u16) -> Addr {
        let at = location(&self.plan, *self.file.servers[0].addr.ip(), number);
        Addr::new(*at.addr.ip(), FIRST_METRICS_PORT + number)
    }

    /// Starts whatever is not running, and returns when every server whose key is valid takes writes.
    /// It returns how many those are.
    pub fn up(&self) -> Result<usize> {
        self.start_fabric()?;
        self.start_servers(&self.servers())?;
        let issued = keys::issued(&self.file.keys)?
            .into_iter()
            .filter(|key| !matches!(key.role, Role::Server(_)));
        let paths = issued.map(|key| self.file.keys.join(format!("{}.key", key.name)));
        for key in paths.filter(|path| path.exists()) {
            let client = self.connect_with(Options { key: Some(key), ..Options::default() })?;
            let (client, is_denied) = (client.with_timeout(STATUS_PATIENCE), Cell::new(false));
            self.wait_on(&self.slots(), "the cluster to take writes", || {
                let status = crate::block_on(client.status());
                is_denied.set(matches!(status, Err(chunkcast_client::Error::Denied)));
                is_denied.get()
                    || status.is_ok_and(|it| {
                        takes_writes(&it, &self.unrevoked_servers(&client)) && lists_all(&it)
                    })
            })?;
            if !is_denied.get() {
                return Ok(self.unrevoked_servers(&client).len());
            }
        }
        bail!(
            "the servers run, but every key is revoked or has expired; see `chunkcast keys issue`"
        )
    }

    fn unrevoked_servers(&self, client: &Client) -> Vec<u16> {
        let revoked = client.credential().shunned();
        let is_revoked = |server| {
            let path = keys::path(&self.file.keys, Role::Server(ServerId(server)));
            keys::IssuedKey::load(&path).is_ok_and(|it| revoked.contains(&it.fingerprint))
        };
        self.servers().into_iter().filter(|&it| revoked.is_empty() || !is_revoked(it)).collect()
    }

    pub fn start_fabric(&self) -> Result<()> {
        let slot = self.fabric_slot();
        if slot.running().is_none() {
            // What the last bridge noted there must not pass for the next one's.
            folder::remove(&slot.dir)?;
            let is_relay = self.plan.fabric == FabricKind::Relay;
            self.launch(&slot, if is_relay { &Child::Relay } else { &Child::Bridge })?;
        }
        self.wait_on(&[slot], "the fabric to start", || match self.plan.fabric {
            FabricKind::Relay => self.relay().is_ok(),
            FabricKind::Multicast => self.bridge().is_ok(),
        })
    }

    /// Starts or wakes one server, and returns once it has opened its folder and its sockets. If
    /// there is a leader, it also gives the server a moment to be counted as up.
    pub fn restart(&self, server: u16) -> Result<()> {
        let slot = self.slot(Host::Server(server));
        slot.running().inspect(|paused| paused.signal(Signal::CONT));
        self.start_fabric()?;
        self.start_servers(&[server])?;
        let (client, began) = (self.connect()?.with_timeout(REJOIN_POLL), Instant::now());
        let (place, addr) =
            (self.plan.place(Host::Server(server)), self.file.servers[usize::from(server)].addr);
        let listens =
            || namespace::aside(|| self.enter(place).is_ok() && TcpStream::connect(addr).is_ok());
        let has_rejoined = || match crate::block_on(client.status()) {
            Ok(status) if status.leader.is_some() => takes_writes(&status, &[server]),
            _ => true,
        };
        self.wait_on(&[slot], "the server to start", || {
            listens() && (began.elapsed() > REJOIN_PATIENCE || has_rejoined())
        })
    }

    /// Starts a server anew, with an operator's word that its voter's disk is no old copy.
    pub fn vouch_for(&self, number: u16) -> Result<()> {
        let slot = self.slot(Host::Server(number));
        process::stop(std::slice::from_ref(&slot), STOP_GRACE)?;
        self.start_fabric()?;
        self.launch(&slot, &Child::Server { number, trust_disk: true }).map(drop)
    }

    /// Starts those of `servers` that are not running, from their folders as they are.
    pub fn start_servers(&self, servers: &[u16]) -> Result<()> {
        for &number in servers {
            let slot = self.slot(Host::Server(number));
            if slot.running().is_none() {
                self.launch(&slot, &Child::Server { number, trust_disk: false })?;
            }
        }
        Ok(())
    }

    pub(crate) fn launch(&self, slot: &Slot, child: &Child) -> Result<Process> {
        let lifetime = self.plan.lifetime;
        let command = match (child, &self.plan.server_binary) {
            (Child::Server { .. }, Some(binary)) => child.command_of(binary, &self.dir, lifetime),
            _ => child.command(&self.dir, lifetime)?,
        };
        slot.start(command, lifetime)
    }

    /// Starts `count` new servers, which join by registering.
    pub fn add_servers(&mut self, count: u16) -> Result<()> {
        let (first, most) = (self.file.servers.len() as u16, self.plan.servers_max);
        if count > most - first {
            bail!(BadInput(format!("this cluster has room for {most} servers; make a larger one")));
        }
        let added: Vec<u16> = (first..first + count).collect();
        let ip = self.loopback();
        self.file.servers.extend(added.iter().map(|&number| location(&self.plan, ip, number)));
        parallel::map(&added, |&number| self.configure_server(number))?;
        self.file.save(self.file_path())?;
        self.start_servers(&added)
    }

    /// Stops the servers gracefully and then the fabric. The data stays.
    pub fn down(&self) -> Result<()> {
        process::stop(&self.slots_of(&self.servers()), STOP_GRACE)?;
        process::stop(&self.slots(), Duration::ZERO)
    }

    /// Polls `done`, and gives up at once if one of the processes `on` ends meanwhile.
    pub(crate) fn wait_on(
        &self,
        on: &[Slot],
        what: &str,
        mut done: impl FnMut() -> bool,
    ) -> Result<()> {
        let start = Instant::now();
        while !done() {
            if let Some(casualty) = on.iter().find_map(Slot::take_casualty) {
                bail!("while waiting for {what}, {casualty}");
            }
            if start.elapsed() > START_PATIENCE {
                bail!("waited in vain for {what}; see the logs in {}", self.dir.display());
            }
            interrupt::sleep(Duration::from_millis(20))?;
        }
        Ok(())
    }

    pub(crate) fn relay(&self) -> Result<Controller> {
        Ok(Controller::connect(&[Addr::new(self.loopback(), RELAY_CONTROL_PORT)])?)
    }

    pub fn bridge(&self) -> Result<Bridge> {
        Bridge::find(&self.fabric_slot()).with_context(|| {
            format!("the cluster is down; run `chunkcast dev up {}`", self.dir.display())
        })
    }

    /// Whether the network is there. Without it no server can be reached.
    pub fn is_up(&self) -> bool {
        self.fabric_slot().running().is_some()
    }

    /// Puts this thread, and those that it starts, at `place` in the network.
    pub fn enter(&self, place: Place) -> Result<()> {
        match self.plan.fabric {
            FabricKind::Relay => Ok(()),
            FabricKind::Multicast => namespace::enter(&self.bridge()?.namespace(place)?),
        }
    }

    /// An admin's client, at a place that no fault can name.
    pub fn connect(&self) -> Result<Client> {
        self.connect_with(Options::default())
    }

    pub fn connect_with(&self, options: Options) -> Result<Client> {
        namespace::aside(|| {
            self.enter(Place::Anonymous)?;
            Ok(Client::connect(&self.file, options)?)
        })
    }
}

/// The cluster's health, if a voter tells it soon.
pub fn status(client: &Client) -> Option<ClusterStatus> {
    crate::block_on(client.with_timeout(STATUS_PATIENCE).status()).ok()
}

/// Whether there is a leader, and it has heard from each of `servers`.
pub fn takes_writes(status: &ClusterStatus, servers: &[u16]) -> bool {
    let up = status.servers.iter().filter(|server| server.up && !server.member.fenced);
    let up = up.filter(|server| servers.contains(&server.member.location.server.0));
    status.leader.is_some() && status.groups > 0 && up.count() == servers.len()
}

/// A server takes no copy before the catalogue lists it firmly. A log that may have gone back lists nobody.
fn lists_all(status: &ClusterStatus) -> bool {
    let (catalogue, history) = (&status.custody.catalogue, &status.custody.history);
    (catalogue.has_firm_members && catalogue.joining.is_empty())
        || history.needs_recovery()
        || !history.awaited.is_empty()
}

pub fn membership(status: &ClusterStatus) -> Membership {
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none());
    Membership {
        leader: status.leader.map(|leader| leader.0),
        voters: voters.map(|seat| seat.server.0).collect(),
        learners: Vec::new(),
    }
}

fn plan_path(dir: &Path) -> PathBuf {
    dir.join("testbed.json")
}

fn location(plan: &Plan, loopback: Ipv4Addr, number: u16) -> Location {
    let addr = match plan.fabric {
        FabricKind::Relay => Addr::new(loopback, FIRST_SERVER_PORT + 2 * number),
        FabricKind::Multicast => {
            Addr::new(bridge::address(plan.place(Host::Server(number))), FIRST_SERVER_PORT)
        }
    };
    Location { server: ServerId(number), rack: plan.rack_of(number), addr }
}

/// One of the 16 million loopback addresses, so that clusters share port numbers and never clash,
/// even one that is down for now.
pub(crate) fn private_loopback() -> Ipv4Addr {
    let octet = || rand::random_range(1..255);
    Ipv4Addr::new(127, octet(), octet(), octet())
}
