//! Whether a log that has a leader takes new chunks.

use chunkcast_admin::status::bars_to_writes;
use chunkcast_client::ClusterStatus;

use super::Finding;

pub(super) fn examine(status: &ClusterStatus) -> Option<Finding> {
    status.leader?;
    let (state, _) = bars_to_writes(status).into_iter().find(|&(_, holds)| holds)?;
    let remedy = "Run `chunkcast status`, and follow that state's runbook.";
    Some(Finding::failed("writes", format!("the cluster refuses new chunks: {state}"), remedy))
}
