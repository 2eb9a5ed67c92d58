//! The slips of a cluster's first day, which would otherwise look like a broken network.

use chunkcast_net::ClusterFile;
use chunkcast_wire::{Vitals, VoterState};

use super::{Finding, some_of};

/// Other commands go on without a name that does not resolve, so a mistyped one shows only here.
pub fn host_names(file: &ClusterFile) -> Option<Finding> {
    let remedy = "Until it resolves, that server is found only at the address that the log has.";
    file.resolved().err().map(|why| Finding::failed("names", why.to_string(), remedy))
}

/// Nothing, unless a server says that its voter cannot run.
pub fn examine(file: &ClusterFile, vitals: &[Vitals]) -> Vec<Finding> {
    let with = |state| some_of(vitals.iter().filter(|it| it.voter == state).map(|it| it.server));
    let mut findings = Vec::new();
    if let Some(names) = with(VoterState::Forbidden) {
        findings.push(Finding::failed(
            "ownership",
            format!("{names} may not use the voter's folder, as after an `init` by another user"),
            "There, `chown -R` the data folder to the server's user, and restart the server.",
        ));
    }
    if let Some(names) = with(VoterState::InShortage) {
        let found = format!("the voter of {names} cannot run, for want of descriptors or memory");
        findings.push(Finding::failed("voters", found, "Raise that process's limits."));
    }
    if let Some(names) = with(VoterState::Failed) {
        let found = format!("the voter of {names} cannot run");
        findings.push(Finding::failed("voters", found, "That server's log says why."));
    }
    if let Some(names) = with(VoterState::Damaged) {
        let found = format!("the voter's folder of {names} is damaged");
        let remedy = "A majority replaces it by itself. That server's log says what is wrong.";
        findings.push(Finding::failed("voters", found, remedy));
    }
    // If any server has ever met a leader, an empty folder is a lost disk, and `init` would be wrong.
    let is_new = vitals.iter().all(|it| !it.knows_founding);
    let lacks_log =
        |it: &&Vitals| it.voter == VoterState::Absent && file.voters.contains(&it.server);
    if is_new && let Some(names) = some_of(vitals.iter().filter(lacks_log).map(|it| it.server)) {
        findings.push(Finding::failed(
            "init",
            format!("no server that answers has ever met a leader, and {names} never ran `init`"),
            "If this cluster has never stored anything: stop those servers, move their data folders \
             aside, run `chunkcast init` for each, and start them. If it has, do not run `init`; \
             see the runbooks.",
        ));
    }
    findings
}
