//! Servers whose release cannot work with this program. To every other check they look like a broken network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_client::{Client, Error, ServerId};
use chunkcast_wire::{OtherRelease, Wait};

use super::{Finding, presence, some_of};

/// Enough for a handshake. `status` waits so long for a machine that is off.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// Opens streams to servers that answer no datagram. Those that a finding names are taken out of `silent`.
pub(super) fn examine(client: &Client, silent: &mut BTreeSet<ServerId>) -> Vec<Finding> {
    let mut others = BTreeMap::<OtherRelease, BTreeSet<ServerId>>::new();
    let servers = Vec::from_iter(silent.iter().copied().take(presence::MAX_STREAMS));
    for (server, error) in presence::refusals(client, &servers, ANSWER_WITHIN) {
        if let Error::Waiting(Wait::OtherRelease(release)) = error {
            others.entry(release).or_default().insert(server);
            silent.remove(&server);
        }
    }
    let remedy = "Upgrade the older side. From 0.3.0 on, a release works beside the one before it.";
    let finding = |(release, servers)| {
        Some(Finding::failed(
            "releases",
            format!("{release}, runs on {}", some_of(&servers)?),
            remedy,
        ))
    };
    others.into_iter().filter_map(finding).collect()
}
