//! A cluster's status in words, and in JSON.

use std::collections::BTreeSet;

use chunkcast_wire::{ClusterStatus, DiskClass, Healing, Release};
use indicatif::{DecimalBytes, HumanCount};
use serde_json::json;

use super::space::{ClusterSpace, space_json};
use super::{Probed, custody, health, lack_of_servers, progress, state, waiting};
use crate::words::{list, some_of};

pub fn summary(status: &ClusterStatus, probed: &Probed) -> String {
    let ClusterStatus { leader, term, servers, groups, chunks, bytes, .. } = status;
    let Healing { surveyed, short: [none, one, two], to_move, rebuilt, balance, .. } =
        status.healing;
    let counted = |counts: &[(u64, &str)]| {
        let nonzero = counts.iter().filter(|&&(count, _)| count > 0);
        list(nonzero.map(|&(count, what)| format!("{} {what}", HumanCount(count))))
    };
    let in_state =
        |name| (servers.iter().filter(|it| state(status, it) == name).count() as u64, name);
    let states = counted(&["up", "draining", "down", "unknown", "fenced"].map(in_state));
    let is_missed =
        |it: &&chunkcast_wire::ServerStatus| !it.member.draining && state(status, it) == "down";
    let down = servers.iter().filter(is_missed).count();
    let short = match counted(&[(none, "with no copy"), (one, "with one"), (two, "with two")]) {
        short if !surveyed => format!("still being counted{}", short_so_far(&short)),
        short if short.is_empty() && down > 0 => {
            format!(
                "not known: the copies on servers that are down ({down}) count until their fence"
            )
        }
        short if short.is_empty() => "no chunk is short of copies".into(),
        short => format!("short of copies: {short}"),
    };
    let crowded = [(balance.in_one_rack, "in one rack"), (balance.in_two_racks, "in two racks")];
    let racks = match counted(&crowded) {
        _ if !balance.counted => "still being counted".into(),
        crowded if crowded.is_empty() => "no chunk is in too few".into(),
        crowded => format!("chunks to spread: {crowded}"),
    };
    let leader = leader.map_or("no leader".into(), |leader| format!("{leader} leads"));
    let voters = list(status.seats.iter().map(|seat| seat.server));
    let voters = match status.seats.len() < status.wanted_seats.min(servers.len()) {
        true => format!("{voters} ({} of {})", status.seats.len(), status.wanted_seats),
        false => voters,
    };
    let cramped = match &status.voters_short_of_space[..] {
        [] => String::new(),
        servers => format!("; short of disk space: {}", list(servers)),
    };
    let waiting = waiting(status).map_or(String::new(), |it| format!("Waiting  {it}\n"));
    let lacking = lack_of_servers(status).map_or(String::new(), |it| format!("Lacking  {it}\n"));
    let disks =
        probed.failed_disks.describe().map_or(String::new(), |it| format!("Disks    {it}\n"));
    let on_hard_disks =
        probed.vitals.keys().filter(|&&it| probed.writes_to(it) == Some(DiskClass::Hard));
    let ingest = some_of(on_hard_disks)
        .map_or(String::new(), |it| format!("Ingest   goes to hard disks on {it}\n"));
    let network =
        String::from_iter(probed.network_faults.iter().map(|it| format!("Network  {it}\n")));
    let archives = String::from_iter(status.damaged_archives.iter().map(|it| {
        format!(
            "Archive  the one of {} at {} is missing, damaged or unreadable\n",
            it.run, it.place
        )
    }));
    let releases = releases(probed);
    let (caveat, slow) = (probed.pace.caveat(), probed.pace.lines());
    format!(
        "Health   {}{caveat}\n\
         {slow}\
         {waiting}\
         {lacking}\
         {network}\
         {disks}\
         {archives}\
         Servers  {states}; {groups} multicast groups\n\
         Version  {releases}\n\
         Voters   {voters}; {leader} in term {term}{cramped}\n\
         Chunks   {}, {}; {} claims pending\n\
         Space    {}\n\
         {ingest}\
         Copies   {short}\n\
         Racks    {racks}\n\
         Healing  {} copies rebuilt so far; {} chunks to move off draining servers{}",
        health(status, probed),
        HumanCount(*chunks),
        DecimalBytes(*bytes),
        status.pending_claims,
        ClusterSpace::of(status),
        HumanCount(rebuilt),
        HumanCount(to_move),
        progress::lines(&progress::jobs(status, probed)),
    )
}

fn releases(probed: &Probed) -> String {
    let (own, theirs) = (Release::own(), BTreeSet::from_iter(probed.releases.values()));
    match theirs.iter().all(|&&it| it == own) {
        true => own.to_string(),
        false => format!("{} on the servers; {own} here", list(theirs)),
    }
}

fn short_so_far(short: &str) -> String {
    if short.is_empty() { String::new() } else { format!("; short so far: {short}") }
}

pub fn to_json(status: &ClusterStatus, probed: &Probed) -> serde_json::Value {
    let Healing { surveyed, short: [none, one, two], to_move, rebuilt, balance, .. } =
        status.healing;
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none());
    let servers = status.servers.iter().map(|server| {
        let at = server.member.location;
        json!({
            "name": at.server.to_string(),
            "rack": at.rack,
            "address": at.addr,
            "state": state(status, server),
            "up": server.up,
            "version": probed.releases.get(&at.server).map(Release::to_string),
            "space": server.space.map(space_json),
            "draining": server.member.draining,
            "disks": server.member.incarnations.0.iter().filter(|&&it| it != 0).count(),
            "failed_disks": probed.failed_disks.of(at.server),
            "writes_to_hard_disks": probed.writes_to(at.server).map(|it| it == DiskClass::Hard),
            "scrub": progress::scrub_json(probed.scrubs.get(&at.server).copied()),
            "voter": voters.clone().any(|seat| seat.server == at.server),
            "leader": status.leader == Some(at.server),
        })
    });
    let archives = status.damaged_archives.iter();
    let archives = archives.map(|it| json!({ "run": it.run.to_string(), "place": it.place }));
    json!({
        "health": health(status, probed),
        "pace": probed.pace.word(),
        "slow": probed.pace.findings_json(),
        "version": Release::own().to_string(),
        "network_faults": probed.network_faults,
        "failed_disks": probed.failed_disks.total(),
        "damaged_archives": Vec::from_iter(archives),
        "leader": status.leader.map(|leader| leader.to_string()),
        "term": status.term,
        "voters": voters.clone().map(|seat| seat.server.to_string()).collect::<Vec<_>>(),
        "wanted_voters": status.wanted_seats,
        "absent_voters": status.absent_voters.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "awaited_voters": status.awaited_voters.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "waiting": waiting(status),
        "voters_short_of_space": status.voters_short_of_space.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "servers": servers.collect::<Vec<_>>(),
        "groups": status.groups,
        "chunks": status.chunks,
        "bytes": status.bytes,
        "space": ClusterSpace::of(status).to_json(),
        "pending_claims": status.pending_claims,
        "custody": custody::to_json(&status.custody),
        "progress": progress::to_json(&progress::jobs(status, probed)),
        "healing": {
            "surveyed": surveyed,
            "short_of_copies": none + one + two,
            "no_copy": none,
            "one_copy": one,
            "two_copies": two,
            "to_move": to_move,
            "rebuilt": rebuilt,
            "racks_counted": balance.counted,
            "in_one_rack": balance.in_one_rack,
            "in_two_racks": balance.in_two_racks,
            "bytes_to_level": balance.bytes_to_level,
        },
    })
}
