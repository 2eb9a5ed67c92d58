//! The judgements of `status`: one word for the cluster's health, and what it waits for.

pub mod custody;
pub mod draining;
pub mod pace;
mod probed;
pub mod progress;
mod report;
pub mod space;

use chunkcast_wire::{CatalogueStatus, ClusterStatus, Healing, REPLICAS, ServerId, ServerStatus};

use self::custody::unfinished_recovery;
pub use self::probed::{FailedDisks, Probed};
pub use self::report::{summary, to_json};
use self::space::ClusterSpace;
use crate::words::list;

pub fn state(status: &ClusterStatus, server: &ServerStatus) -> &'static str {
    match (server.up, server.member.fenced, server.member.draining) {
        _ if status.is_unknown(server) => "unknown",
        (_, true, _) => "fenced",
        (false, _, _) => "down",
        (true, _, true) => "draining",
        (true, _, false) => "up",
    }
}

pub fn role(status: &ClusterStatus, server: ServerId) -> &'static str {
    match status.seats.iter().find(|seat| seat.server == server) {
        _ if status.leader == Some(server) => "leader",
        Some(seat) if seat.joining.is_some() => "joining the voters",
        Some(_) if status.absent_voters.contains(&server) => "absent voter",
        Some(_) => "voter",
        None => "",
    }
}

pub fn health(status: &ClusterStatus, probed: &Probed) -> &'static str {
    let Healing { surveyed, short, to_move, .. } = status.healing;
    let catalogue = &status.custody.catalogue;
    let could_vote = status.servers.iter().filter(|it| it.member.could_vote());
    match short {
        _ if status.leader.is_none() && !status.custody.history.went_back => "no-majority",
        _ if status.custody.history.needs_recovery() => "log-went-back",
        _ if !status.custody.history.awaited.is_empty() => "awaiting-servers",
        _ if unfinished_recovery(&status.custody).is_some() => "recovering",
        _ if !status.custody.foreign.is_empty() => "foreign-servers",
        _ if !status.custody.unheard.is_empty() => "founding",
        [none, _, _] if none > 0 => "chunks-unavailable",
        _ if custody::doubts(&status.custody) > 0 => "doubtful",
        _ if ClusterSpace::of(status).is_full() => "full",
        _ if status.log_is_full => "voters-full",
        _ if undrained(status).count() < REPLICAS => "degraded",
        _ if !surveyed || short != [0; 3] || to_move > 0 => "healing",
        // Nothing is left to move, so a drained server is not missed.
        _ if status.servers.iter().any(|it| !it.up && !it.member.draining) => "degraded",
        _ if !probed.network_faults.is_empty() || probed.failed_disks.total() > 0 => "degraded",
        _ if probed.has_a_stalled_disk() => "degraded",
        _ if !status.absent_voters.is_empty() => "degraded",
        _ if status.seats.iter().any(|seat| seat.joining.is_some()) => "degraded",
        _ if status.seats.len() < could_vote.take(status.wanted_seats).count() => "degraded",
        _ if status.needs_every_voter => "degraded",
        _ if !catalogue.has_firm_members || !catalogue.joining.is_empty() => "degraded",
        _ if !status.damaged_archives.is_empty() => "archive-damaged",
        _ if !status.custody.unexplained.is_empty() => "unexplained-copies",
        _ if !status.healing.balance.survives_a_rack() => "healing",
        _ => "healthy",
    }
}

fn undrained(status: &ClusterStatus) -> impl Iterator<Item = &ServerStatus> {
    status.servers.iter().filter(|it| !it.member.draining)
}

/// Why the cluster needs another server.
fn lack_of_servers(status: &ClusterStatus) -> Option<&'static str> {
    if status.leader.is_some() && undrained(status).count() < REPLICAS {
        Some(
            "a third server that is not drained, which every write needs; undo a drain, or add a server",
        )
    } else if status.needs_every_voter {
        Some(
            "a fourth voter, without which the log needs all three; add a server before you replace a disk",
        )
    } else {
        None
    }
}

/// Why a majority that runs has no leader, or the log takes no order, and what ends that.
fn waiting(status: &ClusterStatus) -> Option<String> {
    lack_of_voters(status).or_else(|| lack_of_electors(status))
}

fn lack_of_electors(status: &ClusterStatus) -> Option<String> {
    let CatalogueStatus { unsynced, electors, .. } = &status.custody.catalogue;
    let is_away = |&&server: &&ServerId| {
        let is_up = status.servers.iter().any(|it| it.member.location.server == server && it.up);
        !is_up || status.custody.catalogue.missing_disks.iter().any(|it| it.0 == server)
    };
    let away = Vec::from_iter(unsynced.iter().filter(is_away).copied());
    (status.leader.is_some() && !away.is_empty() && 2 * away.len() >= electors.len()).then(|| {
        format!(
            "for {}: orders and new disks count only once most servers have them. Start those servers \
             with their disks, or if the disks are gone for good, name them in `chunkcast recover --lost`",
            list(&away)
        )
    })
}

fn lack_of_voters(status: &ClusterStatus) -> Option<String> {
    let awaited = Some(&status.awaited_voters).filter(|it| !it.is_empty()).map(list)?;
    Some(format!(
        "for {awaited}: after `init`, a power cut or a restore more voters must answer. To \
         vouch for the others' disks, run `chunkcast resume`, or start them with `--trust-disk`"
    ))
}

/// So many servers that follow another log could hold a chunk of any ID.
const FOREIGN_SERVERS_THAT_BAR: usize = 3;

/// Each state that refuses writes, by its word in `status`, and whether the cluster is in it.
pub fn bars_to_writes(status: &ClusterStatus) -> [(&'static str, bool); 7] {
    let custody = &status.custody;
    [
        ("log-went-back", custody.history.needs_recovery()),
        ("awaiting-servers", !custody.history.awaited.is_empty()),
        ("recovering", unfinished_recovery(custody).is_some()),
        ("foreign-servers", custody.foreign.len() >= FOREIGN_SERVERS_THAT_BAR),
        ("founding", !custody.unheard.is_empty()),
        ("full", ClusterSpace::of(status).is_full()),
        ("voters-full", status.log_is_full),
    ]
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Balance, ClusterMap, DiskClass, Incarnations, Location, Member};

    use super::draining::is_needed_for_writes;
    use super::*;

    fn status(wanted_seats: usize) -> ClusterStatus {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let servers =
            Vec::from_iter((0..8).map(|rack| Location { server: ServerId(rack), rack, addr }));
        let up = |&at| ServerStatus {
            member: Member { incarnations: Incarnations([1; _]), ..Member::unregistered(at) },
            up: true,
            session: 1,
            space: None,
        };
        let balance = Balance { counted: true, ..Balance::default() };
        let catalogue = CatalogueStatus { has_firm_members: true, ..Default::default() };
        ClusterStatus {
            custody: chunkcast_wire::CustodyStatus { catalogue, ..Default::default() },
            leader: Some(ServerId(0)),
            seats: ClusterMap::seed(addr, &servers, &[0, 1, 2, 3, 4].map(ServerId)).seats,
            wanted_seats,
            servers: servers.iter().map(up).collect(),
            healing: Healing { surveyed: true, balance, ..Healing::default() },
            ..ClusterStatus::default()
        }
    }

    #[test]
    fn copies_are_not_called_complete_beside_a_server_that_is_down() {
        let mut status = status(5);
        let is_complete = |it: &_| summary(it, &Probed::default()).contains("no chunk is short");
        assert!(is_complete(&status));
        status.servers[7].up = false;
        assert!(!is_complete(&status));
    }

    #[test]
    fn five_voters_are_healthy_only_where_no_more_are_wanted() {
        assert_eq!(
            [5, 7].map(|it| health(&status(it), &Probed::default())),
            ["healthy", "degraded"]
        );
    }

    #[test]
    fn servers_that_write_to_hard_disks_are_named() {
        let mut vitals = [0, 1].map(|server| (ServerId(server), pace::tests::blank()));
        assert!(!summary(&status(5), &Probed::of(&vitals.into())).contains("hard"));
        vitals[1].1.recent.disk_class = DiskClass::Hard;
        let probed = Probed::of(&vitals.into());
        assert!(
            summary(&status(5), &probed).contains("\nIngest   goes to hard disks on server:1\n")
        );
        let servers = &to_json(&status(5), &probed)["servers"];
        let is_hard = [0, 1, 2].map(|at| servers[at]["writes_to_hard_disks"].as_bool());
        assert_eq!(is_hard, [Some(false), Some(true), None]);
    }

    #[test]
    fn a_log_that_needs_every_voter_is_not_healthy() {
        let status = ClusterStatus { needs_every_voter: true, ..status(5) };
        assert_eq!(health(&status, &Probed::default()), "degraded");
    }

    #[test]
    fn a_dead_server_is_not_one_of_the_three_that_must_stay() {
        let mut status = status(5);
        status.servers.truncate(4);
        status.servers[3].up = false;
        assert_eq!([2, 3].map(|it| is_needed_for_writes(&status, ServerId(it))), [true, false]);
    }

    #[test]
    fn three_servers_must_stay_undrained() {
        let mut status = status(5);
        let mut drain = |server: u16| {
            let is_refused = is_needed_for_writes(&status, ServerId(server));
            status.servers[usize::from(server)].member.draining = true;
            (is_refused, health(&status, &Probed::default()))
        };
        assert!((0..5).all(|server| drain(server) == (false, "healthy")));
        assert_eq!(drain(5), (true, "degraded"));
    }
}
