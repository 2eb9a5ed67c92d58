//! Each check asks only the servers that passed the one before, so that one fault gives one finding.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use chunkcast_net::{AMPLE_SOCKET_BYTES, ClusterFile, Fabric};
use chunkcast_wire::{Addr, ClusterMap, Lane, REPLICAS, Refusal, ServerId, Vitals};

use super::{Finding, some_of};
use crate::examiner::{Answers, Examiner, Persistence, Target};

/// A network that loses a tenth of its packets still passes.
const THOROUGH: Persistence = Persistence { tries: 10, wait: Duration::from_millis(250) };
const USUAL_MTUS: [usize; 5] = [9000, 4000, 1500, 1400, 1280];
const SMALL: usize = 0;

pub fn examine(
    examiner: &mut Examiner,
    file: &ClusterFile,
    map: &ClusterMap,
) -> (Vec<Finding>, Vec<Vitals>) {
    // A fenced server is known to be gone, and its copies have been rebuilt.
    let members = map.members.values().filter(|it| !it.fenced).map(|it| it.location);
    let mut targets: Vec<_> =
        members.map(|at| Target { to: at.addr, members: [at.server].into() }).collect();
    let direct = examiner.ask(&targets, SMALL, THOROUGH);
    let vitals: Vec<_> = direct.vitals.values().copied().collect();
    let mut findings = vec![servers(&direct)];
    if vitals.is_empty() {
        return (findings, vitals);
    }
    findings.push(voters(&vitals));
    if !matches!(file.fabric, Fabric::Unicast {}) {
        let mut groups = groups(map);
        leave_out(&mut groups, &direct);
        let heard = examiner.ask(&groups, SMALL, THOROUGH);
        findings.push(multicast(map, &heard));
        leave_out(&mut groups, &heard);
        targets.extend(groups);
    }
    leave_out(&mut targets, &direct);
    findings.extend([mtu(examiner, file, &targets), buffers(&vitals)]);
    (findings, vitals)
}

fn groups(map: &ClusterMap) -> Vec<Target> {
    let lanes = map.groups.iter().flat_map(|(&id, group)| {
        let (first, second) = group.members.split_at(group.members.len().min(REPLICAS));
        [(Lane::All, &group.members[..]), (Lane::FirstHalf, first), (Lane::SecondHalf, second)].map(
            |(lane, members)| {
                let members = members.iter().filter(|it| !map.members[it].fenced);
                Target { to: map.group_addr(id, lane), members: members.copied().collect() }
            },
        )
    });
    lanes.collect()
}

fn silent(answers: &Answers) -> BTreeSet<ServerId> {
    answers.silent.iter().flat_map(|target| &target.members).copied().collect()
}

fn leave_out(targets: &mut [Target], answers: &Answers) {
    let silent = silent(answers);
    targets.iter_mut().for_each(|target| target.members.retain(|it| !silent.contains(it)));
}

fn servers(direct: &Answers) -> Finding {
    let Some(names) = some_of(silent(direct)) else {
        return Finding::ok("servers", format!("{} answer datagrams", direct.vitals.len()));
    };
    let remedy = "Start them. If they run, let UDP pass both ways between them and this machine.";
    Finding::failed("servers", format!("no answer from {names}"), remedy)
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
    let (Some(names), Some(addresses)) =
        (some_of(silent(heard)), some_of(heard.silent.iter().map(|target| target.to.ip())))
    else {
        let found = format!("{} groups and their halves reach their members", map.groups.len());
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

fn mtu(examiner: &mut Examiner, file: &ClusterFile, targets: &[Target]) -> Finding {
    let mtu = usize::from(file.mtu);
    let full = examiner.ask(targets, mtu, THOROUGH);
    let (raise, lower) = ("Raise the MTU of every port on the way", "in cluster.toml everywhere");
    if let Some(names) = some_of(silent(&full)) {
        let mut smaller = USUAL_MTUS.into_iter().filter(|&usual| usual < mtu);
        let remedy =
            match smaller.find(|&it| examiner.ask(&full.silent, it, THOROUGH).silent.is_empty()) {
                Some(passes) => format!("{raise}, or set mtu = {passes} {lower}."),
                None => format!("{raise}."),
            };
        return Finding::failed(
            "mtu",
            format!("packets of {mtu} bytes do not reach {names}"),
            remedy,
        );
    }
    // The kernel cuts a lone datagram into fragments that arrive, but refuses a writer's batches.
    let hops: Vec<Addr> = match &file.fabric {
        Fabric::Relay { addresses } => addresses.clone(),
        _ => targets.iter().map(|it| it.to).filter(|to| !to.ip().is_multicast()).collect(),
    };
    match hops.into_iter().filter_map(|to| Some((route_mtu(to)?, to))).min() {
        Some((least, to)) if least < mtu => Finding::failed(
            "mtu",
            format!("the route to {} takes {least} bytes, not {mtu}", to.ip()),
            format!("{raise}, this machine's too, or set mtu = {least} {lower}."),
        ),
        _ => Finding::ok("mtu", format!("packets of {mtu} bytes arrive")),
    }
}

/// What the kernel knows, from the device and from routers' complaints. It sends nothing.
fn route_mtu(to: Addr) -> Option<usize> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(to).ok()?;
    Some(rustix::net::sockopt::ip_mtu(&socket).ok()? as usize)
}

fn buffers(vitals: &[Vitals]) -> Finding {
    let least = vitals.iter().map(|it| it.socket_bytes >> 10).min().unwrap_or(0);
    let small = vitals.iter().filter(|it| it.socket_bytes < AMPLE_SOCKET_BYTES as u64);
    let Some(names) = some_of(small.map(|it| it.server)) else {
        return Finding::ok("buffers", format!("every server can queue {least} KiB or more"));
    };
    let remedy = "There, run `sysctl net.core.rmem_max=16777216` and restart the server.";
    Finding::warning("buffers", format!("as little as {least} KiB can queue at {names}"), remedy)
}
