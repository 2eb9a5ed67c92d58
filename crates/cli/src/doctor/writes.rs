//! Whether a log that has a leader takes new chunks.

use chunkcast_client::ClusterStatus;

use super::Finding;
use crate::status::custody::unfinished_recovery;
use crate::status::space::ClusterSpace;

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

pub(super) fn examine(status: &ClusterStatus) -> Option<Finding> {
    status.leader?;
    let (state, _) = bars_to_writes(status).into_iter().find(|&(_, holds)| holds)?;
    let remedy = "Run `chunkcast status`, and follow that state's runbook.";
    Some(Finding::failed("writes", format!("the cluster refuses new chunks: {state}"), remedy))
}
