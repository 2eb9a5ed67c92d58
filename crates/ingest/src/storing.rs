//! One attempt to put a message into the cluster, wherever that can take it.

use std::sync::Mutex;

use chunkcast_client::{Bytes, ChunkId, Error, Run};
use chunkcast_wire::plant::{Flaw, planted};

use crate::cluster::{Cluster, is_closed, unless_closed};
use crate::lock;
use crate::message::short_hash;
use crate::names::{CONFLICT_MARK, RESUMED_MARK, RESUMED_SUFFIX, last_part, late, parent};
use crate::note::Mark;

const RESUMED_TEXT: &str =
    "The detector may have restarted between two receivers of this series.\n";

#[derive(Debug, Default)]
pub struct Written {
    /// `None` if the cluster has acknowledged the message, under whatever ID.
    pub error: Option<Error>,
    /// The message's ID held other bytes, so it is kept beside them.
    pub is_conflict: bool,
    /// Why the message's series takes no more.
    pub refusal: Option<Error>,
    /// Where the message is kept after that refusal.
    pub late: Option<ChunkId>,
}

impl Written {
    pub fn failed(error: Error) -> Written {
        Written { error: Some(error), ..Written::default() }
    }
}

pub struct Keeper<C> {
    pub cluster: C,
    run: Run,
    /// The mark that was stored last, which the next message most likely needs too.
    last_mark: Mutex<Option<ChunkId>>,
}

impl<C: Cluster> Keeper<C> {
    pub fn new(cluster: C, run: Run) -> Keeper<C> {
        Keeper { cluster, run, last_mark: Mutex::default() }
    }

    pub async fn store(&self, id: &ChunkId, message: &Bytes, unix_seconds: u64) -> Written {
        match self.put_in_series(id, message).await {
            Ok(is_conflict) => Written { is_conflict, ..Written::default() },
            Err(refusal) if is_closed(&refusal) => {
                let diverted = Box::pin(self.divert(&bare(id), message, unix_seconds)).await;
                let (error, late) = (diverted.clone().err(), diverted.ok());
                Written { error, is_conflict: false, refusal: Some(refusal), late }
            }
            Err(error) => Written::failed(error),
        }
    }

    /// If the ID holds other bytes, the message is kept beside them, which marks its series. Returns
    /// whether that was so.
    pub async fn put_in_series(&self, id: &ChunkId, message: &Bytes) -> Result<bool, Error> {
        if id.as_str().ends_with(RESUMED_SUFFIX) {
            let mark = ChunkId::new(&format!("{}/{RESUMED_MARK}", parent(id.as_str())))?;
            self.put_mark(mark, RESUMED_TEXT).await?;
        }
        let id = bare(id);
        match self.cluster.put(id.clone(), message.clone()).await {
            Err(Error::Conflict) if planted(Flaw::ConflictCountsAsStored) => Ok(false),
            Err(Error::Conflict) => {
                let beside = ChunkId::new(&format!("{id}{CONFLICT_MARK}{}", short_hash(message)))?;
                self.cluster.put(beside.clone(), message.clone()).await?;
                tracing::warn!(
                    "{id} holds other bytes already, so this message is kept as {beside}"
                );
                Ok(true)
            }
            outcome => outcome.map(|()| false),
        }
    }

    /// Keeps a message whose series takes no more under `late-`. The series is marked first, so that
    /// no receiver calls it complete. This fails for good only if the whole run takes no more.
    async fn divert(&self, id: &ChunkId, message: &Bytes, seconds: u64) -> Result<ChunkId, Error> {
        let late = late(&self.run, id, message, seconds).ok_or(Error::Sealed)?;
        let series = parent(id.as_str());
        let mark = if last_part(id.as_str()) == "end" { Mark::Ended } else { Mark::Diverted };
        self.put_mark(mark.id(series)?, series).await?;
        match self.cluster.put(late.clone(), message.clone()).await {
            Err(error) if is_closed(&error) => {
                // If only this minute's run is closed, the next minute's will take the message.
                let is_open = self.cluster.is_open(self.run.clone()).await?;
                Err(if is_open { Error::Busy } else { Error::Sealed })
            }
            outcome => outcome.map(|()| late),
        }
    }

    /// A run that refuses the mark takes no new message either.
    async fn put_mark(&self, id: ChunkId, text: &str) -> Result<(), Error> {
        if lock(&self.last_mark).as_ref() == Some(&id) {
            return Ok(());
        }
        match unless_closed(self.cluster.put(id.clone(), text.to_owned().into()).await) {
            Ok(_) | Err(Error::Conflict) => *lock(&self.last_mark) = Some(id),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// The ID under which a spooled message is stored.
fn bare(id: &ChunkId) -> ChunkId {
    let bare = id.as_str().strip_suffix(RESUMED_SUFFIX).and_then(|it| ChunkId::new(it).ok());
    bare.unwrap_or_else(|| id.clone())
}
