//! Asking the servers themselves, before `status` says that the next disk may be pulled.
//!
//! The leader knows only who was heard lately, and only on the streams to the voters. It cannot know
//! of a machine that has just lost power, or of a port that is closed to writers or readers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chunkcast_admin::status::Probed;
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_net::{ClusterFile, Fabric};
use chunkcast_wire::{BounceTo, Location, Subgroup};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tokio::task::JoinSet;

use super::network::{self, BRISK};
use super::{Finding, Grade, some_of};
use crate::connection::run_tasks;
use crate::examiner::{Examiner, Path, Persistence, Target};

const PATIENT: Persistence = Persistence { tries: 40, wait: Duration::from_millis(50) };
pub(super) const STREAM_WITHIN: Duration = Duration::from_secs(3);
/// What a probe gets although the caller's time is up, so that haste raises no alarm.
const LEAST_TIME: Duration = Duration::from_secs(1);
/// With three, each server hears from a sound one although one of them cannot send.
const HELPERS: usize = 3;
/// Each takes a handshake, so `status` opens streams to no more servers, and `doctor` to no more at once.
pub(super) const MAX_STREAMS: usize = 32;

/// For a cluster that is not healthy anyway, so that nothing needs confirming.
pub fn ask_for_failed_disks(examiner: &mut Examiner, status: &ClusterStatus) -> Probed {
    let up = status.servers.iter().filter(|it| it.up);
    let targets = Vec::from_iter(up.map(|it| Target::server(it.member.location)));
    Probed::of(&examiner.ask(&targets, 0, BRISK).vitals)
}

/// Takes a server for down unless it answers now, in the session that the log has registered. If all
/// do, it tries packets of the full size. It stops at the first fault, and soon after `deadline`.
pub fn confirm_servers(
    (examiner, client): (&mut Examiner, &Client),
    file: &ClusterFile,
    status: &mut ClusterStatus,
    deadline: Instant,
) -> Probed {
    examiner.deadline = Some(deadline.max(Instant::now() + LEAST_TIME));
    let mut needed =
        Vec::from_iter(status.servers.iter_mut().filter(|it| it.up && !it.member.draining));
    let places = Vec::from_iter(needed.iter().map(|it| it.member.location));
    let direct =
        examiner.ask(&Vec::from_iter(places.iter().copied().map(Target::server)), 0, PATIENT);
    let answering = Vec::from_iter(direct.vitals.keys().copied());
    let some = Vec::from_iter(answering.choose_multiple(&mut rand::rng(), MAX_STREAMS).copied());
    let left = deadline.saturating_duration_since(Instant::now());
    let (reads, closed) = reads(client, &some, left.clamp(LEAST_TIME, STREAM_WITHIN));
    for server in &mut needed {
        let name = server.member.location.server;
        let session = direct.vitals.get(&name).and_then(|vitals| vitals.session);
        server.up = session == Some(server.session) && !closed.contains(&name);
    }
    examiner.deadline = Some(deadline.max(Instant::now() + LEAST_TIME));
    let are_all_up = needed.iter().all(|it| it.up);
    let fault = are_all_up.then(|| large_packets(examiner, file, &places)).flatten();
    examiner.deadline = None;
    let findings = [network::servers(&direct), reads].into_iter().chain(fault.clone());
    Probed {
        network_faults: fault.into_iter().map(|it| it.found).collect(),
        notes: findings.filter(|it| it.grade == Grade::Failed).map(|it| it.to_string()).collect(),
        ..Probed::of(&direct.vitals)
    }
}

/// Writes need them to reach each server, and reads need them to come back.
fn large_packets(
    examiner: &mut Examiner,
    file: &ClusterFile,
    servers: &[Location],
) -> Option<Finding> {
    // That this machine's own port is small is no fault of the cluster.
    let bytes = file.narrow_route().map_or(file.mtu.into(), |(_, least)| least as usize);
    let there_and_back = |&at| Target { path: Path::Back, ..Target::server(at) };
    let targets = Vec::from_iter(servers.iter().map(there_and_back));
    if let Some(names) = some_of(examiner.ask(&targets, bytes, PATIENT).silent_servers()) {
        let found =
            format!("packets of {bytes} bytes do not pass between this machine and {names}");
        return Some(Finding::failed(
            "mtu",
            found,
            "Check the MTU and errors of every port on the way.",
        ));
    }
    if matches!(file.fabric, Fabric::Unicast {}) {
        return None;
    }
    let names = some_of(deaf_to_groups(examiner, servers, bytes))?;
    let found = format!("multicast of {bytes} bytes does not reach {names}");
    Some(Finding::failed("multicast", found, "Run `chunkcast doctor` on a writer's machine."))
}

/// The servers that hear one of their groups neither from this machine, which may be unable to send
/// multicast, nor from a few of the others.
fn deaf_to_groups(
    examiner: &mut Examiner,
    servers: &[Location],
    bytes: usize,
) -> BTreeSet<ServerId> {
    let Ok(map) = examiner.map(LEAST_TIME) else { return BTreeSet::new() };
    let mut groups = Vec::from_iter(&map.groups);
    groups.shuffle(&mut rand::rng());
    let mut unheard = BTreeMap::new();
    for (&id, group) in groups {
        let members = servers.iter().filter(|at| group.members.contains(&at.server));
        members.for_each(|at| _ = unheard.entry(at.server).or_insert((id, at.addr)));
    }
    for helper in [None].into_iter().chain(helpers(servers).into_iter().map(Some)) {
        let mut targets = BTreeMap::new();
        for (&server, &(id, addr)) in &unheard {
            let (to, path) = match helper {
                // A machine hears itself whatever the network does.
                Some(helper) if helper.addr.ip() == addr.ip() => continue,
                Some(helper) => (helper.addr, Path::OnTo(BounceTo::Group(id))),
                None => (map.group_addr(id, Subgroup::All), Path::Direct),
            };
            let target = targets.entry(id).or_insert(Target { to, members: BTreeSet::new(), path });
            target.members.insert(server);
        }
        let heard = examiner.ask(&Vec::from_iter(targets.into_values()), bytes, BRISK).vitals;
        unheard.retain(|server, _| !heard.contains_key(server));
    }
    unheard.into_keys().collect()
}

/// A few servers, each on a machine of its own.
fn helpers(servers: &[Location]) -> Vec<Location> {
    let machines = BTreeMap::from_iter(servers.iter().map(|&at| (*at.addr.ip(), at)));
    machines.into_values().choose_multiple(&mut rand::rng(), HELPERS)
}

/// Opens a stream to each server, as a reader does. Also returns those that did not answer.
pub(super) fn reads(
    client: &Client,
    servers: &[ServerId],
    within: Duration,
) -> (Finding, BTreeSet<ServerId>) {
    let closed = BTreeSet::from_iter(refusals(client, servers, within).into_keys());
    let remedy = "Let TCP pass from this machine to each server's own port.";
    let finding = match some_of(&closed) {
        None => Finding::ok("reads", format!("{} take streams from readers", servers.len())),
        Some(names) => Finding::failed("reads", format!("no stream opens to {names}"), remedy),
    };
    (finding, closed)
}

/// Why each of these servers gave no answer on a stream, if it gave none.
pub(super) fn refusals(
    client: &Client,
    servers: &[ServerId],
    within: Duration,
) -> BTreeMap<ServerId, Error> {
    let ask = |some: &[ServerId]| {
        let asks = some.iter().map(|&server| {
            let client = client.with_timeout(within);
            async move { Some((server, client.vitals(server).await.err()?)) }
        });
        run_tasks(async { asks.collect::<JoinSet<_>>().join_all().await })
    };
    servers.chunks(MAX_STREAMS).flat_map(ask).flatten().collect()
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Addr;

    use super::*;

    #[test]
    fn servers_that_share_machines_are_each_probed_from_another() {
        let addr = |n: u16| Addr::new([10, 0, 0, (n / 4) as u8].into(), 7000 + n);
        let at = |n| Location { server: ServerId(n), rack: 0, addr: addr(n) };
        let servers = Vec::from_iter((0..12).map(at));
        for _ in 0..100 {
            let machines = BTreeSet::from_iter(helpers(&servers).iter().map(|at| *at.addr.ip()));
            assert_eq!(machines.len(), HELPERS);
        }
    }
}
