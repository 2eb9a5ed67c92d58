//! The part of `status` about data that the log cannot account for.

use chunkcast_wire::{CustodyStatus, RecoveryStage, RecoveryStatus};
use indicatif::HumanCount;
use serde_json::json;

use crate::output;

pub fn unfinished_recovery(status: &CustodyStatus) -> Option<&RecoveryStatus> {
    status.recovery.as_ref().filter(|recovery| recovery.stage != RecoveryStage::Complete)
}

/// One line for each kind of trouble, with its remedy.
pub fn lines(status: &CustodyStatus) -> String {
    let mut lines = Vec::new();
    if let Some(RecoveryStatus { reporting, unheard, .. }) = unfinished_recovery(status) {
        lines.push(format!(
            "Recovery unknown IDs are refused while {} servers report and {} are unheard. \
             `chunkcast recover` carries on, and names them",
            reporting.len(),
            unheard.len()
        ));
    }
    if !status.foreign.is_empty() {
        lines.push(format!(
            "Foreign  {} hold chunks of another founding, so nothing is listed or called not-found. \
             Was `init` run twice? See docs/runbooks.md",
            output::list(&status.foreign)
        ));
    }
    if !status.unexplained.is_empty() {
        let count = |&(server, copies)| format!("{} or more on {server}", HumanCount(copies));
        lines.push(format!(
            "Kept     copies that the log cannot explain: {}. `chunkcast discard` deletes them",
            output::list(status.unexplained.iter().map(count))
        ));
    }
    lines.into_iter().map(|line| line + "\n").collect()
}

pub fn to_json(status: &CustodyStatus) -> serde_json::Value {
    let unexplained = status.unexplained.iter().map(|(at, count)| (at.to_string(), json!(count)));
    let unheard = status.recovery.iter().flat_map(|recovery| &recovery.unheard);
    json!({
        "recovering": unfinished_recovery(status).is_some(),
        "unheard_servers": unheard.map(ToString::to_string).collect::<Vec<_>>(),
        "founding": status.founding.map(|founding| founding.to_string()),
        "retirements": status.retirements,
        "foreign_servers": status.foreign.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "unexplained_copies": unexplained.collect::<serde_json::Map<_, _>>(),
    })
}
