//! How receivers that share a Stream V1 detector agree on the name of a series.
//!
//! A detector that restarts ends its connections, and counts its series from 1 again. So two
//! connections mean one series by one number if both stood at some one moment. No clock shows that.
//! Each connection is announced in the cluster. One that lists the announcements, and then gets an
//! answer from the detector, has *outlived the beginning* of all that it listed. Two connections
//! that have each outlived the other's beginning stood at one moment. A connection lists only those
//! that lead to the same detector.
//!
//! The first connection that has a message of series 7 claims the name `7-v1`, and says in the claim
//! which beginnings it has outlived. Another connection shares the name if both halves of the proof
//! hold, and otherwise tries `7-v1-2`, and so on. Its choice is its *seat*. Announcements, claims and
//! seats are hidden chunks, which cannot change, so every receiver finds the same seat for a spool.
//! A connection that has a second series 7 tries only the names after the seat of its first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_wire::plant::{Flaw, planted};

use crate::cluster::{Cluster, unless_closed};
use crate::lock;
use crate::names::{
    detector_of, hidden, last_part, parent, split_unseated, split_use, unseated, with_use,
};
use crate::note::is_a_series;

/// A claim names the latest connections only. An older one that still stands is seated apart.
const MAX_PEERS: usize = 1024;
/// Of how many of its own connections a receiver remembers the proofs.
const MAX_OWN_CONNECTIONS: usize = 16;
/// How many earlier series of one number and connection a seat waits for.
const MAX_UNSETTLED_USES: u64 = 1024;

pub(crate) trait Detector {
    /// Whether the detector still has this receiver's connection `token`, at some time after the call.
    async fn answers_on(&self, token: &str) -> bool;
}

#[derive(Default)]
pub struct Seating {
    /// For each of this receiver's connections, those whose beginning it has outlived.
    outlived: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

/// Call this once the detector has greeted, and if possible before it deals the connection a message.
pub async fn announce(cluster: &impl Cluster, run: &str, token: &str) -> Result<(), Error> {
    cluster.put(ChunkId::new(&(hidden(run, "connection") + token))?, Bytes::new()).await
}

impl Seating {
    /// The name under which a series is stored. A run that is closed gives no seat, and takes no
    /// message under any name.
    pub async fn seat(
        &self,
        cluster: &impl Cluster,
        detector: &impl Detector,
        series: &str,
    ) -> Result<String, Error> {
        let Some((stated, token)) = split_unseated(series) else { return Ok(series.into()) };
        let (token, uses) = split_use(token);
        // This finds the latest seat that is settled, and settles the later ones in their order.
        let mut first = uses;
        while first > 1 && uses - first < MAX_UNSETTLED_USES {
            let earlier = seat_id(&unseated(stated, &with_use(token, first)))?;
            if unless_closed(cluster.exists(earlier).await)? != Some(false) {
                break;
            }
            first -= 1;
        }
        let mut seat = Bytes::new();
        for count in first..=uses {
            let id = seat_id(&unseated(stated, &with_use(token, count)))?;
            let taken = turn_of(stated, &seat).unwrap_or(count.saturating_sub(1));
            let choose =
                async { Ok(self.choose(cluster, detector, stated, token, taken).await?.into()) };
            seat = unless_closed(settle(cluster, id, choose).await)?.unwrap_or_default();
        }
        // Any writer can store any bytes under a seat's name.
        let is_valid =
            |it: &&str| parent(it) == parent(series) && is_a_series(it) && it.len() <= series.len();
        Ok(str::from_utf8(&seat).ok().filter(is_valid).unwrap_or(series).into())
    }

    async fn choose(
        &self,
        cluster: &impl Cluster,
        detector: &impl Detector,
        stated: &str,
        token: &str,
        taken: u64,
    ) -> Result<String, Error> {
        let run = parent(stated);
        for turn in taken.saturating_add(1).. {
            let name = if turn == 1 { stated.into() } else { format!("{stated}-{turn}") };
            let id = ChunkId::new(&(hidden(run, "claim") + last_part(&name)))?;
            // A claim comes before its series' messages, so messages without one are an earlier release's.
            let page = unless_closed(cluster.list_page(&format!("{name}/"), None).await)?;
            if page.is_none_or(|it| !it.ids.is_empty()) && !cluster.exists(id.clone()).await? {
                continue;
            }
            let own_claim = async {
                let peers = self.prove(cluster, detector, run, token).await?;
                Ok(peers.iter().fold(token.to_owned(), |text, peer| text + "\n" + peer).into())
            };
            let claim = settle(cluster, id, own_claim).await?;
            let claim = String::from_utf8_lossy(&claim);
            let (owner, peers) = claim.split_once('\n').unwrap_or((&claim, ""));
            let is_outlived =
                peers.lines().any(|it| it == token) || planted(Flaw::SeatNeedsNoProof);
            if owner == token
                || (is_outlived && self.prove(cluster, detector, run, token).await?.contains(owner))
            {
                if turn > taken + 1 {
                    tracing::warn!(
                        "{stated} may be another detector's, or from before this one's restart, so \
                         this series is stored as {name}; see `chunkcast ingest join` and --detector"
                    );
                }
                return Ok(name);
            }
        }
        unreachable!("the numbers do not end")
    }

    /// The connections whose beginning `token` has outlived, as far as that can be shown now.
    pub async fn prove(
        &self,
        cluster: &impl Cluster,
        detector: &impl Detector,
        run: &str,
        token: &str,
    ) -> Result<BTreeSet<String>, Error> {
        let prefix = hidden(run, "connection");
        let ids = cluster.list(&prefix).await?;
        let tokens = ids.iter().rev().filter_map(|it| it.as_str().strip_prefix(&prefix));
        let may_be_peer = |it: &&str| {
            detector_of(it).zip(detector_of(token)).is_none_or(|(theirs, own)| theirs == own)
        };
        let tokens = tokens.filter(may_be_peer);
        let mut listed = BTreeSet::from_iter(tokens.take(MAX_PEERS).map(String::from));
        listed.remove(token);
        let known = lock(&self.outlived).get(token).cloned().unwrap_or_default();
        if listed.is_subset(&known) || !detector.answers_on(token).await {
            return Ok(known);
        }
        let mut outlived = lock(&self.outlived);
        outlived.insert(token.into(), listed.clone());
        if outlived.len() > MAX_OWN_CONNECTIONS {
            outlived.pop_first();
        }
        Ok(listed)
    }
}

fn seat_id(series: &str) -> Result<ChunkId, Error> {
    Ok(ChunkId::new(&(hidden(parent(series), "seat") + last_part(series)))?)
}

/// Which of the names for `stated` a seat is, counted from 1.
fn turn_of(stated: &str, seat: &[u8]) -> Option<u64> {
    match str::from_utf8(seat).ok()?.strip_prefix(stated)? {
        "" => Some(1),
        rest => rest.strip_prefix('-')?.parse::<u32>().ok().map(u64::from),
    }
}

/// What the ID holds. If it holds nothing, `propose` gives the bytes, and the first to be stored stand.
async fn settle(
    cluster: &impl Cluster,
    id: ChunkId,
    propose: impl Future<Output = Result<Bytes, Error>>,
) -> Result<Bytes, Error> {
    if let Some(bytes) = cluster.get(id.clone()).await? {
        return Ok(bytes);
    }
    let bytes = propose.await?;
    match cluster.put(id.clone(), bytes.clone()).await {
        Err(Error::Conflict) => cluster.get(id).await?.ok_or(Error::Unavailable),
        outcome => outcome.map(|()| bytes),
    }
}
