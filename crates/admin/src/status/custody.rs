//! The part of `status` about data that the log cannot account for.

use std::collections::BTreeSet;

use chunkcast_wire::{
    ClusterStatus, CustodyStatus, Doubt, HistoryStatus, RecoveryStage, RecoveryStatus, ServerId,
};
use indicatif::HumanCount;
use serde_json::json;

use crate::words::{list, names, some_of};

pub fn unfinished_recovery(status: &CustodyStatus) -> Option<&RecoveryStatus> {
    status.recovery.as_ref().filter(|recovery| recovery.stage != RecoveryStage::Complete)
}

/// How many runs and single IDs a recovery has left in doubt.
pub fn doubts(status: &CustodyStatus) -> u64 {
    status.recovery.as_ref().map_or(0, |it| it.doubts)
}

/// Names the first of them, with the remedies. `first` may be empty, as for a limited key.
pub fn doubt_line(status: &CustodyStatus, first: &[Doubt]) -> String {
    let count = match doubts(status) {
        0 => return String::new(),
        count => HumanCount(count),
    };
    let named = some_of(first).map_or(String::new(), |it| format!(" ({it})"));
    let missing = status.catalogue.missing_disks.iter();
    let missing = missing.map(|(server, disk)| format!("{server}/disk:{disk}"));
    let silent = status.recovery.iter().flat_map(|it| it.lost.iter().chain(&it.unheard));
    let awaited = some_of(missing.chain(silent.map(ToString::to_string)));
    let remedy = awaited.map_or("Give".into(), |it| format!("Bring back {it}, or give"));
    format!(
        "Doubt    {count} runs or IDs may have lost chunks, and take no new ID{named}. {remedy} them \
         up with `chunkcast recover --adopt PREFIX` or `--reopen PREFIX`\n"
    )
}

/// Healing moves only the copies that the log has records of.
pub fn may_hold_unknown_chunks(status: &CustodyStatus, server: ServerId) -> bool {
    let owes_report = |it: &RecoveryStatus| {
        it.unheard.contains(&server)
            || it.missing_disks.iter().any(|(owner, _)| *owner == server)
            // The log withholds some of its copies.
            || it.doubts > 0 && status.unaccounted.contains(&server)
    };
    unfinished_recovery(status).is_some()
        || status.recovery.as_ref().is_some_and(owes_report)
        || status.history.went_back
        || status.unexplained.iter().any(|(owner, _)| *owner == server)
        || [&status.history.ahead, &status.history.awaited, &status.foreign, &status.unheard]
            .iter()
            .any(|servers| servers.contains(&server))
}

pub fn missing_disks(status: &CustodyStatus) -> Vec<String> {
    let disks = status.recovery.iter().flat_map(|recovery| &recovery.missing_disks);
    disks.map(|(server, disk)| format!("{server}/disk:{disk}")).collect()
}

/// The disks that are lost for ever, of the servers for which `is_wanted` holds.
fn barred_disks(status: &CustodyStatus, is_wanted: impl Fn(&ServerId) -> bool) -> Vec<String> {
    let disks = status.catalogue.barred.iter().filter(|it| is_wanted(&it.0));
    let disks = BTreeSet::from_iter(disks.map(|(server, disk)| (server, disk.number)));
    disks.into_iter().map(|(server, disk)| format!("{server}/disk:{disk}")).collect()
}

fn barred_line(disks: Vec<String>) -> Option<String> {
    Some(format!(
        "lost for ever: {}. A server that has such a disk is refused. Stop it, `chunkcast salvage` the \
         disk, and empty its folder",
        some_of(disks)?
    ))
}

/// What a new log waits for before it takes unknown IDs, and the remedy.
pub fn awaited(cluster: &ClusterStatus) -> Option<String> {
    const REMEDY: &str = "or name what is gone for good with `chunkcast recover --lost`";
    let status = &cluster.custody;
    if !status.unheard.is_empty() {
        return Some(format!(
            "a new log cannot know that it is the first while it has not heard from {}. Start \
             them, {REMEDY}",
            names(&status.unheard)
        ));
    }
    let recovery = unfinished_recovery(status)?;
    let is_awaited = |it: &_| recovery.unheard.contains(it) || recovery.reporting.contains(it);
    let mut reasons = Vec::from_iter(barred_line(barred_disks(status, is_awaited)));
    if !recovery.reporting.is_empty() {
        reasons.push(format!(
            "{} have not finished reporting; `chunkcast recover` follows them",
            names(&recovery.reporting)
        ));
    }
    if !recovery.unheard.is_empty() {
        reasons.push(format!(
            "unheard, and may have a chunk's last copy: {}. Start them, {REMEDY}",
            names(&recovery.unheard)
        ));
    }
    if !recovery.missing_disks.is_empty() {
        reasons.push(format!(
            "empty, failed or did not open, and may stand for a chunk's last copy: {}. Mount or \
             mend them, or list them in `more_data` again, and restart their servers, {REMEDY}",
            list(missing_disks(status))
        ));
    }
    if recovery.stage == RecoveryStage::InheritingRetirements {
        reasons = vec!["`chunkcast recover` is at work, or must be run again".into()];
    } else if recovery.lacks_only_voters() {
        reasons.push(format!(
            "too few servers vote so far. Start any that are down, make room on any that are \
             full, {REMEDY}"
        ));
    }
    Some(reasons.join("; "))
}

/// One line for each kind of trouble, with its remedy.
pub fn lines(cluster: &ClusterStatus) -> String {
    let (status, mut lines) = (&cluster.custody, Vec::new());
    lines.extend(awaited(cluster).map(|it| format!("Waiting  unknown IDs are refused: {it}")));
    let is_down =
        |id: &_| !cluster.servers.iter().any(|it| it.up && it.member.location.server == *id);
    lines.extend(barred_line(barred_disks(status, is_down)).map(|it| format!("Barred   {it}")));
    let HistoryStatus { went_back, ahead, awaited, .. } = &status.history;
    if *went_back {
        lines.push(
            "Log      has lost commits that servers know of, so it takes no writes and calls nothing \
             not-found. Were voters' folders put back? Run `chunkcast recover`"
                .into(),
        );
    } else if !ahead.is_empty() {
        lines.push(format!(
            "Log      lacks commits that {} claim to know of, so it calls nothing not-found. Run \
             `chunkcast recover`",
            names(ahead)
        ));
    }
    if !awaited.is_empty() {
        lines.push(format!(
            "Log      restarted on disks that could be old, and waits for {} to confirm it. Start any \
             that is off; one that runs has a voter's folder that nobody can vouch for. If no voter's \
             folder is old, `chunkcast resume` goes on without them",
            names(awaited)
        ));
    }
    if !status.foreign.is_empty() {
        lines.push(format!(
            "Foreign  {} hold chunks of another founding, so nothing is listed or called not-found. \
             Was `init` run twice? See docs/operate/runbooks.md, or give their chunks up: stop them, \
             and name them in `chunkcast recover --lost`",
            list(&status.foreign)
        ));
    }
    if !status.unexplained.is_empty() {
        let count = |&(server, copies)| format!("{} or more on {server}", HumanCount(copies));
        lines.push(format!(
            "Kept     copies that the log cannot explain: {}. `chunkcast salvage` copies them from a stopped \
             server, and `chunkcast discard` deletes them",
            list(status.unexplained.iter().map(count))
        ));
    }
    lines.into_iter().map(|line| line + "\n").collect()
}

pub fn to_json(status: &CustodyStatus) -> serde_json::Value {
    let unexplained = status.unexplained.iter().map(|(at, count)| (at.to_string(), json!(count)));
    let unheard = status.recovery.iter().flat_map(|recovery| &recovery.unheard);
    let unheard = unheard.chain(&status.unheard);
    json!({
        "recovering": unfinished_recovery(status).is_some(),
        "unheard_servers": unheard.map(ToString::to_string).collect::<Vec<_>>(),
        "missing_disks": missing_disks(status),
        "barred_disks": barred_disks(status, |_| true),
        "doubts": doubts(status),
        "withheld": status.recovery.as_ref().map_or(0, |it| it.withheld),
        "log_went_back": status.history.went_back,
        "servers_ahead_of_log": status.history.ahead.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "awaited_servers": status.history.awaited.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "founding": status.founding.map(|founding| founding.to_string()),
        "retirements": status.retirements,
        "catalogue": { "length": status.catalogue.length, "firm": status.catalogue.firm, "electors": status.catalogue.electors.len() },
        "foreign_servers": status.foreign.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "unexplained_copies": unexplained.collect::<serde_json::Map<_, _>>(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_is_ahead_or_owes_a_disks_report_may_hold_unknown_chunks() {
        let mut ahead = CustodyStatus::default();
        ahead.history.ahead.push(ServerId(1));
        let recovery = RecoveryStatus {
            stage: RecoveryStage::Complete,
            reporting: Vec::new(),
            unheard: Vec::new(),
            missing_disks: vec![(ServerId(1), 1)],
            lost: Vec::new(),
            lost_disks: Vec::new(),
            run_depth: 1,
            doubts: 0,
            withheld: 0,
            adopted: 0,
        };
        for status in [ahead, CustodyStatus { recovery: Some(recovery), ..Default::default() }] {
            assert!(may_hold_unknown_chunks(&status, ServerId(1)));
            assert!(!may_hold_unknown_chunks(&status, ServerId(2)));
        }
    }
}
