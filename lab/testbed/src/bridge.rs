//! Real multicast on one machine: a network namespace for each place, all cabled to a bridge that
//! snoops IGMP.
//!
//! The bridge has a namespace of its own with no way out, so nothing can reach a real network. The
//! namespaces have no names and no mounts. One process holds them open, and others reach them
//! through its `/proc` folder, so when the processes end nothing is left to clean up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chunkcast_wire::relay::Place;

use crate::namespace::{self, ip};
use crate::process::Slot;
use crate::{json_file, parallel};

/// The most ports that Linux gives a bridge.
const PORTS_MAX: usize = 1023;
const SNOOPING_PATIENCE: Duration = Duration::from_secs(15);
const PROBE_BYTES: usize = 500;
const PROBE_GROUP: (Ipv4Addr, u16) = (Ipv4Addr::new(239, 255, 255, 1), 9);

/// A place's address, in the block that RFC 2544 sets aside for benchmarks.
pub fn address(place: Place) -> Ipv4Addr {
    let (block, number) = match place {
        Place::Server { server, .. } => (0, server.0),
        Place::Writer(number) => (1, number),
        Place::Reader(number) => (2, number),
        Place::Anonymous => (3, 0),
    };
    let first = Ipv4Addr::new(198, 18, block * 16, 1);
    Ipv4Addr::from_bits(first.to_bits() + u32::from(number))
}

/// Call within a place's namespace. From then on its connections to `others` fail at once.
pub fn prohibit(others: impl Iterator<Item = Place>) -> Result<()> {
    ip(&String::from_iter(others.map(|place| format!("route add prohibit {}\n", address(place)))))
}

/// The name of a place's port on the bridge.
fn port(place: Place) -> String {
    place.to_string().replace(':', "-")
}

/// A bridge floods until its querier has waited one response interval: 10 s, unless the interval is
/// shortened (here to 0.1 s) *before* the querier starts.
fn new_bridge(name: &str) -> String {
    format!(
        "link add {name} type bridge mcast_snooping 1 mcast_query_response_interval 10 \
         mcast_hash_max 65536\n\
         link set {name} up\n\
         link set {name} type bridge mcast_querier 1\n"
    )
}

fn handles_file(slot: &Slot) -> PathBuf {
    slot.dir.join("namespaces.json")
}

/// The main function of the process that holds the namespaces. `places` has `Anonymous` in it.
pub fn hold(slot: &Slot, places: &[Place], mtu: usize) -> Result<()> {
    ensure!(places.len() <= PORTS_MAX, "a bridge has {PORTS_MAX} ports; use --fabric relay");
    let _own = namespace::create()?;
    // A firewall has nothing to do here but cost time. A kernel may lack it.
    let _ = fs::write("/proc/sys/net/bridge/bridge-nf-call-iptables", "0");
    let handles = parallel::map(places, |_| namespace::create())?;
    let bridge = Bridge {
        pid: std::process::id(),
        handles: places.iter().copied().zip(handles.iter().map(AsRawFd::as_raw_fd)).collect(),
    };

    let mut script = new_bridge("side");
    for &place in places {
        let (port, peer) = (port(place), bridge.namespace(place)?);
        let peer = format!("eth0 mtu {mtu} netns {}", peer.display());
        writeln!(script, "link add {port} mtu {mtu} type veth peer name {peer}")?;
        writeln!(script, "link set {port} master side up")?;
    }
    ip(&script)?;
    parallel::map(places, |&place| {
        namespace::enter(&bridge.namespace(place)?)?;
        let address = address(place);
        ip(&format!(
            "link set lo up\nlink set eth0 up\naddress add {address}/16 dev eth0\n\
             route add 224.0.0.0/4 dev eth0"
        ))
    })?;
    bridge.await_snooping(places[0])?;

    json_file::save(&handles_file(slot), &Vec::from_iter(bridge.handles))?;
    loop {
        std::thread::park();
    }
}

/// Bytes and packets through one port, as the bridge saw them. A GSO run has one header here.
#[derive(Clone, Copy, Debug, Default)]
pub struct PortCounters {
    pub from_host_bytes: u64,
    pub to_host_bytes: u64,
    pub drops: u64,
}

/// A running bridge.
pub struct Bridge {
    pid: u32,
    /// The file descriptor by which the holder has each place's namespace open.
    handles: BTreeMap<Place, i32>,
}

impl Bridge {
    /// `None` unless the holder runs and is ready.
    pub fn find(slot: &Slot) -> Option<Bridge> {
        let pid = slot.running()?.pid;
        let handles: Vec<(Place, i32)> = json_file::load(&handles_file(slot)).ok()?;
        Some(Bridge { pid, handles: handles.into_iter().collect() })
    }

    pub fn namespace(&self, place: Place) -> Result<PathBuf> {
        let handle = self.handles.get(&place).with_context(|| {
            format!("this cluster has no port for {place}; choose a lower number")
        })?;
        Ok(format!("/proc/{}/fd/{handle}", self.pid).into())
    }

    /// Runs commands of `ip` on the switch: the bridge is `side`, and a port is like `server-3`.
    pub fn configure(&self, script: &str) -> Result<()> {
        namespace::within(format!("/proc/{}/ns/net", self.pid).as_ref(), || ip(script))
    }

    /// Sends to a group that nobody has joined, until `bystander` no longer hears it.
    fn await_snooping(&self, bystander: Place) -> Result<()> {
        let sender = self.namespace(Place::Anonymous)?;
        let socket = namespace::within(&sender, || Ok(UdpSocket::bind("0.0.0.0:0")?))?;
        let deadline = Instant::now() + SNOOPING_PATIENCE;
        while Instant::now() < deadline {
            let before = self.counters()?;
            socket.send_to(&[0; PROBE_BYTES], PROBE_GROUP)?;
            std::thread::sleep(Duration::from_millis(20));
            let after = self.counters()?;
            let sent =
                |counters: &BTreeMap<_, PortCounters>| counters[&Place::Anonymous].from_host_bytes;
            let heard = after[&bystander].to_host_bytes - before[&bystander].to_host_bytes;
            if sent(&after) - sent(&before) >= PROBE_BYTES as u64 && heard < PROBE_BYTES as u64 {
                return Ok(());
            }
        }
        bail!("the bridge floods multicast; use a kernel with CONFIG_BRIDGE_IGMP_SNOOPING")
    }

    pub fn counters(&self) -> Result<BTreeMap<Place, PortCounters>> {
        let table = fs::read_to_string(format!("/proc/{}/net/dev", self.pid))?;
        let devices = parse_devices(&table);
        let of = |place| devices.get(port(place).as_str()).copied().unwrap_or_default();
        Ok(self.handles.keys().map(|&place| (place, of(place))).collect())
    }

    /// Datagrams that arrived at full sockets, in all places together.
    pub fn socket_drops(&self) -> Result<u64> {
        let drops = parallel::map(&Vec::from_iter(self.handles.keys()), |&&place| {
            namespace::enter(&self.namespace(place)?)?;
            let table = fs::read_to_string("/proc/thread-self/net/snmp")?;
            let mut rows = table.lines().filter(|row| row.starts_with("Udp:"));
            let (names, values) = (rows.next().unwrap_or(""), rows.next().unwrap_or(""));
            let mut columns = names.split(' ').zip(values.split(' '));
            let drops = columns.find(|(name, _)| *name == "RcvbufErrors");
            Ok(drops.context("the kernel does not count drops")?.1.parse::<u64>()?)
        })?;
        Ok(drops.iter().sum())
    }

    /// Recables the ports so that two places meet only if no cut has just one of them.
    ///
    /// Each side gets a bridge of its own, whose querier learns a moved port's groups at once.
    pub fn set_cuts(&self, cuts: &[BTreeSet<Place>]) -> Result<()> {
        let devices = fs::read_to_string(format!("/proc/{}/net/dev", self.pid))?;
        let mut known: BTreeSet<String> =
            parse_devices(&devices).into_keys().map(String::from).collect();
        let mut script = String::new();
        for &place in self.handles.keys() {
            let inside = cuts.iter().enumerate().filter(|(_, cut)| cut.contains(&place));
            let side = inside.fold("side".to_string(), |name, (cut, _)| format!("{name}-{cut}"));
            if known.insert(side.clone()) {
                script += &new_bridge(&side);
            }
            writeln!(script, "link set {} master {side}", port(place))?;
        }
        namespace::within(format!("/proc/{}/ns/net", self.pid).as_ref(), || ip(&script))
    }
}

/// Reads `/proc/net/dev`. A port receives what its host sends.
fn parse_devices(table: &str) -> BTreeMap<&str, PortCounters> {
    fn parse_row(row: &str) -> Option<(&str, PortCounters)> {
        let (name, numbers) = row.split_once(':')?;
        let numbers: Vec<u64> = numbers.split_whitespace().flat_map(str::parse).collect();
        let counters = PortCounters {
            from_host_bytes: *numbers.first()?,
            to_host_bytes: *numbers.get(8)?,
            drops: numbers.get(3)? + numbers.get(11)?,
        };
        Some((name.trim(), counters))
    }
    table.lines().filter_map(parse_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_counters_are_read_from_the_right_columns() {
        let table = "Inter-|   Receive  |  Transmit\n face |bytes packets errs drop\n\
                     writer-0:9000 1 0 2 0 0 0 0 70 1 0 3 0 0 0 0\n";
        let port = parse_devices(table)[port(Place::Writer(0)).as_str()];
        assert_eq!((port.from_host_bytes, port.to_host_bytes, port.drops), (9000, 70, 5));
    }
}
