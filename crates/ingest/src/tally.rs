//! How receivers that are to take so many series learn of those of which they were dealt no message.
//!
//! A receiver that counted another detector's series, or one from before it connected, would leave
//! ahead of its own. So each tells its verdicts, in hidden chunks, only to the connections whose
//! beginning it had outlived when the series came. See [`crate::seating`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{ChunkId, Error};
use chunkcast_wire::Time;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::driver::Driver;
use crate::message::short_hash;
use crate::names::hidden;
use crate::verdict::Verdict;
use crate::{lock, now};

const LOOK_FOR_PEERS_EVERY: Duration = Duration::from_millis(100);
/// How long a receiver with peers takes no message, so that they know of it before the first series.
pub const INTRODUCTION: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(500);

/// The run's announcements bound `peers`. `told` is emptied at each look.
#[derive(Default)]
pub struct Tally {
    /// The connections of other receivers, each with a time by which it had begun.
    peers: BTreeMap<String, Time>,
    /// The series on which another receiver has given a verdict.
    pub told: BTreeSet<String>,
}

impl Driver {
    pub async fn has_peers(&self) -> bool {
        let all =
            Cluster::list(&self.keeper.cluster, &hidden(self.run().stem(), "connection")).await;
        all.is_ok_and(|it| it.len() > 1)
    }

    pub async fn keep_meeting_peers(self: Arc<Self>, token: String) {
        while self.stands(&token) {
            for peer in self.prove(&token).await.unwrap_or_default() {
                lock(&self.tally).peers.entry(peer).or_insert_with(now);
            }
            sleep(LOOK_FOR_PEERS_EVERY).await;
        }
    }

    /// If this fails, a peer that was dealt no message runs on.
    pub async fn tell_peers(&self, verdict: &Verdict) -> Result<(), Error> {
        let Some(came_after) = verdict.came_after else { return Ok(()) };
        let peers = lock(&self.tally).peers.clone();
        let peers =
            Vec::from_iter(peers.into_iter().filter(|it| it.1 <= came_after).map(|it| it.0));
        if peers.is_empty() {
            return Ok(());
        }
        let text = format!("{}\n{}", verdict.series, peers.join("\n"));
        let id = hidden(self.run().stem(), "judged") + &short_hash(text.as_bytes());
        Cluster::put(&self.keeper.cluster, ChunkId::new(&id)?, text.into()).await
    }

    pub async fn keep_listening(self: Arc<Self>, token: String) {
        let (cluster, mut read) = (&self.keeper.cluster, BTreeSet::new());
        while self.stands(&token) {
            sleep(LISTEN_EVERY).await;
            for id in Cluster::list(cluster, &hidden(self.run().stem(), "judged"))
                .await
                .unwrap_or_default()
            {
                if !read.contains(&id)
                    && let Ok(Some(text)) = Cluster::get(cluster, id.clone()).await
                {
                    read.insert(id);
                    let text = String::from_utf8_lossy(&text);
                    let (series, peers) = text.split_once('\n').unwrap_or_default();
                    if peers.lines().any(|it| it == token) {
                        lock(&self.tally).told.insert(series.into());
                    }
                }
            }
        }
    }
}
