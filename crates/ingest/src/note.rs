//! The receivers' notes in the cluster, each of which says that a series awaits its verdict.
//!
//! A note is a hidden chunk in the receiver's run. A chunk cannot be removed, so a second one
//! withdraws it. A series that is sealed cannot record that more messages came for it. So that is a
//! [`Mark`], which is a hidden chunk in the receiver's run too.

use std::collections::BTreeSet;

use chunkcast_client::{ChunkId, Error, Run};

use crate::cluster::{Cluster, unless_closed};
use crate::message::short_hash;
use crate::names::{hidden, parent};

const WITHDRAWN_MARK: &str = ".withdrawn";

/// Says that a message came for a series that took no more.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    /// A `start` or an image came, so what the series holds is not all of it, or is of another series.
    Diverted,
    Ended,
}

impl Mark {
    pub fn id(self, series: &str) -> Result<ChunkId, Error> {
        let prefix =
            hidden(parent(series), if self == Mark::Diverted { "diverted" } else { "ended" });
        Ok(ChunkId::new(&(prefix + &short_hash(series.as_bytes())))?)
    }
}

pub fn id(run: &Run, random: u128) -> ChunkId {
    let id = format!("{}{random:032x}", hidden(run.stem(), "note"));
    ChunkId::new(&id).expect("the run's name leaves room for it")
}

/// No receiver starts on a sealed or retired run, so a note that such a run refuses is not missed.
pub async fn put(cluster: &impl Cluster, id: ChunkId, series: &str) -> Result<(), Error> {
    unless_closed(cluster.put(id, series.to_owned().into()).await).map(drop)
}

pub async fn withdraw(cluster: &impl Cluster, note: &ChunkId, series: &str) -> Result<(), Error> {
    put(cluster, ChunkId::new(&format!("{note}{WITHDRAWN_MARK}"))?, series).await
}

/// Gives `inherit` each note of the run that is not withdrawn. One that cannot be read holds up no other.
pub async fn read_all(
    cluster: &impl Cluster,
    run: &Run,
    mut inherit: impl FnMut(&str, ChunkId),
) -> Result<(), Error> {
    let mut notes = BTreeSet::new();
    for id in cluster.list(&hidden(run.stem(), "note")).await? {
        // A note sorts before its withdrawal.
        match id.as_str().strip_suffix(WITHDRAWN_MARK) {
            Some(note) => notes.remove(&ChunkId::new(note)?),
            None => notes.insert(id),
        };
    }
    let mut outcome = Ok(());
    for id in notes {
        match cluster.get(id.clone()).await {
            // Any writer can store any bytes under a note's name.
            Ok(bytes) => match str::from_utf8(&bytes.unwrap_or_default()) {
                Ok(series) if is_a_series(series) => inherit(series, id),
                _ => tracing::warn!("{id} names no series"),
            },
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

pub fn is_a_series(name: &str) -> bool {
    ChunkId::new(&format!("{name}/start")).is_ok()
}
