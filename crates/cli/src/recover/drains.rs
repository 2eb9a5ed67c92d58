//! Keeping the drains that a successor's first map lacks.
//!
//! The old log may take one until its voters have left it, and one server may be the last to know of one.

use std::collections::BTreeMap;

use anyhow::Result;
use chunkcast_client::{Client, ClusterStatus, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{Drains, RecoveryReply, Reply};

use super::census::{Census, ask_each};
use crate::output;

/// Call once the servers have changed to the successor. One server's word may be a lie, and is only told.
pub fn carry_over(client: &Client, census: &Census, status: &ClusterStatus) -> Result<()> {
    let answers = ask_each(census.servers.values().map(|it| it.location), |at| {
        let client = client.clone();
        async move {
            match client.describe(at.server, at.addr).await {
                Ok(Reply::Recovery(RecoveryReply::Server { former_drains, .. })) => former_drains,
                _ => Drains::default(),
            }
        }
    });
    let witnesses = count_witnesses(answers);
    for member in status.servers.iter().map(|it| it.member).filter(|it| !it.draining) {
        let server = member.location.server;
        match witnesses.get(&server) {
            None => {}
            Some(1) => output::note(format_args!(
                "Not recovered: only one server knows of a drain of {server}. If that was ordered, \
                 repeat it with `chunkcast drain {server}`."
            )),
            Some(_) => block_on(client.drain(server, true))?,
        }
    }
    Ok(())
}

/// For each drain in the newest map, how many of the newest maps have it.
fn count_witnesses(mut answers: Vec<Drains>) -> BTreeMap<ServerId, usize> {
    answers.sort_by_key(|it| std::cmp::Reverse((it.log, it.map_version)));
    let count = |server| answers.iter().take_while(|it| it.servers.contains(&server)).count();
    answers.iter().take(1).flat_map(|it| &it.servers).map(|&it| (it, count(it))).collect()
}
