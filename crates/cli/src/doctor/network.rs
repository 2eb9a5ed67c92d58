//! Each check asks only the servers that passed the one before, so that one fault gives one finding.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use chunkcast_client::{Client, ServerId};
use chunkcast_net::{AMPLE_SOCKET_BYTES, ClusterFile, Fabric, stood_in_for};
use chunkcast_wire::{ClusterMap, Refusal, Subgroup, Vitals};

use super::{Finding, data_path, releases, setup, some_of};
use crate::examiner::{Answers, Examiner, Path, Persistence, Target};

/// A network that loses a tenth of its packets still passes.
const THOROUGH: Persistence = Persistence { tries: 10, wait: Duration::from_millis(250) };
/// For `status`, which people wait for.
pub const BRISK: Persistence = Persistence { tries: 10, wait: Duration::from_millis(50) };
const USUAL_MTUS: [usize; 5] = [9000, 4000, 1500, 1400, 1280];
const SMALL: usize = 0;

pub fn examine(
    (examiner, client): (&mut Examiner, &Client),
    file: &ClusterFile,
    map: &ClusterMap,
) -> (Vec<Finding>, Vec<Vitals>) {
    let mut targets = servers_of(map);
    let direct = examiner.ask(&targets, SMALL, THOROUGH);
    let vitals: Vec<_> = direct.vitals.values().copied().collect();
    // Only a voter's map has a version, so streams pass where no datagram does.
    if vitals.is_empty() && map.version > 0 {
        return (vec![only_streams_pass()], vitals);
    }
    let mut silent = direct.silent_servers();
    let mut findings = releases::examine(client, &mut silent);
    findings.extend(silence(&silent).or((!vitals.is_empty()).then(|| answering(&direct))));
    if vitals.is_empty() {
        return (findings, vitals);
    }
    // A slip in the setup explains a missing majority, and has the better remedy.
    let slips = setup::examine(file, &vitals);
    if slips.is_empty() {
        findings.push(voters(&vitals));
    }
    findings.extend(slips);
    leave_out(&mut targets, &direct);
    let (mut sound, mut of_multicast) = (targets.clone(), None);
    // Groups come with the map, so without a voter there are none to try.
    if !matches!(file.fabric, Fabric::Unicast {}) && map.version > 0 {
        let mut groups = groups(map);
        leave_out(&mut groups, &direct);
        let heard = examiner.ask(&groups, SMALL, THOROUGH);
        let finding = match examiner.is_behind_nat() && heard.vitals.is_empty() {
            true => no_multicast_through_nat(),
            false => multicast(map, &heard),
        };
        findings.push(of_multicast.insert(finding).clone());
        findings.extend(multicast_range(*map.multicast.ip()));
        leave_out(&mut groups, &heard);
        targets.extend(groups);
    }
    let full = examiner.ask(&targets, file.mtu.into(), THOROUGH);
    findings.push(mtu(examiner, file, &full, THOROUGH));
    leave_out(&mut sound, &full);
    if map.version > 0 {
        findings.push(data_path::examine(examiner, file, &sound, of_multicast.as_ref(), THOROUGH));
    }
    findings.push(buffers(&vitals));
    (findings, vitals)
}

/// The few checks that `status` makes: for slips in the setup, and for a wrong MTU.
pub fn examine_briskly(
    (examiner, client): (&mut Examiner, &Client),
    file: &ClusterFile,
) -> Vec<Finding> {
    let mut targets = servers_of(&file.seed_map());
    let direct = examiner.ask(&targets, SMALL, BRISK);
    leave_out(&mut targets, &direct);
    let mut findings = setup::examine(file, &Vec::from_iter(direct.vitals.values().copied()));
    let mut silent = direct.silent_servers();
    findings.extend(releases::examine(client, &mut silent));
    findings.extend(if direct.vitals.is_empty() {
        silence(&silent)
    } else {
        let full = examiner.ask(&targets, file.mtu.into(), BRISK);
        Some(mtu(examiner, file, &full, BRISK))
    });
    findings
}

/// A fenced server is left out: it is known to be gone, and its copies have been rebuilt.
fn servers_of(map: &ClusterMap) -> Vec<Target> {
    let members = map.members.values().filter(|it| !it.fenced).map(|it| it.location);
    members.filter(|it| stood_in_for(it.addr).is_none()).map(Target::server).collect()
}

fn groups(map: &ClusterMap) -> Vec<Target> {
    let lanes = map.groups.iter().flat_map(|(&id, group)| {
        let all = (map.group_addr(id, Subgroup::All), group.members.clone());
        let trios = map.trios(id).into_iter().map(|trio| (trio.addr, trio.members.to_vec()));
        [all].into_iter().chain(trios).map(|(to, members)| {
            let members = members.into_iter().filter(|it| !map.members[it].fenced);
            Target { to, members: members.collect(), path: Path::Direct }
        })
    });
    lanes.collect()
}

fn leave_out(targets: &mut [Target], answers: &Answers) {
    let silent = answers.silent_servers();
    targets.iter_mut().for_each(|target| target.members.retain(|it| !silent.contains(it)));
}

pub fn servers(direct: &Answers) -> Finding {
    silence(&direct.silent_servers()).unwrap_or_else(|| answering(direct))
}

fn answering(direct: &Answers) -> Finding {
    Finding::ok("servers", format!("{} answer datagrams", direct.vitals.len()))
}

fn silence(silent: &BTreeSet<ServerId>) -> Option<Finding> {
    let names = some_of(silent)?;
    let remedy = "Start them. If they run, let UDP pass both ways between them and this machine.";
    Some(Finding::failed("servers", format!("no answer from {names}"), remedy))
}

fn only_streams_pass() -> Finding {
    let found = "a voter answers over TCP, but no server answers datagrams, so this machine can \
                 read but not write";
    Finding::failed(
        "servers",
        found.into(),
        "Let UDP pass both ways between the servers and this machine.",
    )
}

fn no_multicast_through_nat() -> Finding {
    let remedy = "Write with `--transport forward`, or give the container the host's network.";
    Finding::warning("multicast", "no server hears any group from behind this NAT".into(), remedy)
}

/// These ranges can pass every trial on one switch, and fail on the next.
fn multicast_range(first: Ipv4Addr) -> Option<Finding> {
    let flaw = match first.octets() {
        [232, ..] => "is for source-specific multicast, so routers ignore the servers' joins",
        [_, 0 | 128, 0, _] => "shares its Ethernet address with 224.0.0.x, which switches flood",
        _ => return None,
    };
    let remedy = "Found the next cluster with a range such as 239.192.0.0.";
    Some(Finding::warning("multicast", format!("{first} {flaw}"), remedy))
}

fn voters(vitals: &[Vitals]) -> Finding {
    let cut_off = vitals.iter().filter(|it| it.refusal == Some(Refusal::NoMajority));
    let Some(names) = some_of(cut_off.map(|it| it.server)) else {
        return Finding::ok("voters", "every server is in touch with a majority".into());
    };
    let remedy = "See `chunkcast status`. Servers need TCP to each voter's port plus one.";
    Finding::failed("voters", format!("no majority is in reach of {names}"), remedy)
}

fn multicast(map: &ClusterMap, heard: &Answers) -> Finding {
    let (Some(names), Some(addresses)) = (
        some_of(heard.silent_servers()),
        some_of(heard.silent.iter().map(|target| target.to.ip())),
    ) else {
        let found = format!("{} groups and their trios reach their members", map.groups.len());
        return Finding::ok("multicast", found);
    };
    if heard.vitals.is_empty() {
        let remedy = format!(
            "Check the fabric's interface and ttl, that UDP port {} is open, and that the VLAN has \
             an IGMP querier. Across subnets, multicast must be routed.",
            map.multicast.port()
        );
        return Finding::failed("multicast", "no server hears any group".into(), remedy);
    }
    let remedy = "On their switches, check the IGMP querier and the room in the snooping table. On \
                  the servers, check the firewall, and look for \"cannot join\" in the log.";
    Finding::failed("multicast", format!("{names} did not hear {addresses}"), remedy)
}

/// `full` are the answers to packets of the full size.
fn mtu(examiner: &mut Examiner, file: &ClusterFile, full: &Answers, how: Persistence) -> Finding {
    let mtu = usize::from(file.mtu);
    let (raise, lower) = ("Raise the MTU of every port on the way", "in cluster.toml everywhere");
    // A server may have died since it answered, or this client may have heard of its revocation.
    let mut narrow = full.silent.clone();
    leave_out(&mut narrow, &examiner.ask(&full.silent, SMALL, how));
    if let Some(names) = some_of(BTreeSet::from_iter(narrow.iter().flat_map(|it| &it.members))) {
        let mut smaller = USUAL_MTUS.into_iter().filter(|&usual| usual < mtu);
        let remedy = match smaller.find(|&it| examiner.ask(&narrow, it, how).silent.is_empty()) {
            Some(passes) => format!("{raise}, or set mtu = {passes} {lower}."),
            None => format!("{raise}."),
        };
        return Finding::failed(
            "mtu",
            format!("packets of {mtu} bytes do not reach {names}"),
            remedy,
        );
    }
    match file.narrow_route() {
        Some((to, least)) => Finding::failed(
            "mtu",
            format!("the route to {} takes {least} bytes, not {mtu}", to.ip()),
            format!("{raise}, this machine's too, or set mtu = {least} {lower}."),
        ),
        _ => Finding::ok("mtu", format!("packets of {mtu} bytes arrive")),
    }
}

fn buffers(vitals: &[Vitals]) -> Finding {
    let least = vitals.iter().map(|it| it.socket_bytes >> 10).min().unwrap_or(0);
    let small = vitals.iter().filter(|it| it.socket_bytes < AMPLE_SOCKET_BYTES as u64);
    let Some(names) = some_of(small.map(|it| it.server)) else {
        return Finding::ok("buffers", format!("every server can queue {least} KiB or more"));
    };
    let remedy = "There, run `sysctl net.core.rmem_max=67108864` and restart the server.";
    Finding::warning("buffers", format!("as little as {least} KiB can queue at {names}"), remedy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_that_networks_treat_specially_get_a_warning() {
        let warns = |first: &str| multicast_range(first.parse().unwrap()).is_some();
        assert!(["232.1.0.0", "239.0.0.0", "239.128.0.9"].into_iter().all(warns));
        assert!(!["239.192.0.0", "239.0.1.0"].into_iter().any(warns));
    }
}
