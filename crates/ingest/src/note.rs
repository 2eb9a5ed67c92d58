//! The note that a series awaits its verdict, which outlasts the receiver that wrote it.
//!
//! A note belongs in the spool. If the spool's disk is late or fails, it goes to the cluster too, as
//! a hidden chunk in the receiver's run. A chunk cannot be removed, so a second one withdraws it.
//!
//! A series that is sealed cannot record that more messages came for it. So that is a [`Mark`], which
//! is a hidden chunk in the receiver's run too.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chunkcast_client::{ChunkId, Client, Error, Run, Wait};
use chunkcast_files::INTERNAL_PREFIX;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep_until};

use crate::message::short_hash;
use crate::naming::parent;

/// How long the first messages of a series wait for the spool to take its note.
const SPOOL_PATIENCE: Duration = Duration::from_millis(50);
const WITHDRAWN_MARK: &str = ".withdrawn";

/// How far the detector has come with a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Its `start` has come, and its image 0 has not.
    Armed,
    Going,
    /// Its `end` has come. For a made-up ID, a later series or a broken connection will do too.
    Ended,
}

impl Stage {
    pub fn word(self) -> &'static str {
        match self {
            Stage::Armed => "armed",
            Stage::Going => "going",
            Stage::Ended => "ended",
        }
    }

    pub fn of_word(word: &str) -> Stage {
        [Stage::Armed, Stage::Ended]
            .into_iter()
            .find(|it| it.word() == word)
            .unwrap_or(Stage::Going)
    }
}

/// Says that a message came for a series that took no more.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    /// A `start` or an image, so what the series holds is not all of it, or is of another series.
    Diverted,
    Ended,
}

impl Mark {
    pub async fn set(self, client: &Client, series: &str) -> Result<(), Error> {
        put(client, self.id(series)?, series).await
    }

    pub async fn is_set(self, client: &Client, series: &str) -> Result<bool, Error> {
        exists(client, self.id(series)?).await
    }

    fn id(self, series: &str) -> Result<ChunkId, Error> {
        let word = if self == Mark::Diverted { "diverted" } else { "ended" };
        let (run, hash) = (parent(series), short_hash(series.as_bytes()));
        Ok(ChunkId::new(&format!("{run}/{INTERNAL_PREFIX}{word}-{hash}"))?)
    }
}

pub async fn exists(client: &Client, id: ChunkId) -> Result<bool, Error> {
    match client.locate(id).await {
        Err(Error::NotFound) => Ok(false),
        located => located.map(|_| true),
    }
}

/// Whether the error shows that the run takes no new ID. Only an evicted run needs its archive.
pub fn is_closed(error: &Error) -> bool {
    matches!(error, Error::Sealed | Error::Retired | Error::Waiting(Wait::Archive))
}

pub struct Note {
    pub series: String,
    /// It is random, because a series may go on after a receiver's last verdict on it.
    id: ChunkId,
    spool_by: Instant,
    is_in_spool: watch::Sender<bool>,
    was_sent: AtomicBool,
    in_cluster: OnceCell<()>,
    /// A message cannot be stored under the series' name. This is known even if no mark can be set.
    pub is_diverted: AtomicBool,
    /// The cluster has the [`Mark::Diverted`].
    pub is_marked: AtomicBool,
}

impl Note {
    pub fn new(run: &Run, series: &str) -> Note {
        let id = format!("{}{:032x}", prefix_in(run), rand::random::<u128>());
        Note {
            series: series.into(),
            id: ChunkId::new(&id).expect("the run's name leaves room for it"),
            spool_by: Instant::now() + SPOOL_PATIENCE,
            is_in_spool: watch::Sender::new(false),
            was_sent: AtomicBool::new(false),
            in_cluster: OnceCell::new(),
            is_diverted: AtomicBool::new(false),
            is_marked: AtomicBool::new(false),
        }
    }

    pub fn set_in_spool(&self) {
        self.is_in_spool.send_replace(true);
    }

    /// Returns when the spool or the cluster has the note.
    pub async fn keep(&self, client: &Client) -> Result<(), Error> {
        let mut is_in_spool = self.is_in_spool.subscribe();
        let in_cluster = async {
            if Instant::now() < self.spool_by {
                sleep_until(self.spool_by).await;
            }
            self.keep_in_cluster(client).await
        };
        tokio::select! {
            biased;
            _ = is_in_spool.wait_for(|&it| it) => Ok(()),
            outcome = in_cluster => outcome,
        }
    }

    pub async fn keep_in_cluster(&self, client: &Client) -> Result<(), Error> {
        let send = || async {
            self.was_sent.store(true, Relaxed);
            put(client, self.id.clone(), &self.series).await?;
            tracing::info!("{} is noted in the cluster, as the spool's disk is late", self.series);
            Ok(())
        };
        self.in_cluster.get_or_try_init(send).await.copied()
    }

    /// The ID under which the cluster may have it.
    pub fn sent_as(&self) -> Option<ChunkId> {
        self.was_sent.load(Relaxed).then(|| self.id.clone())
    }
}

pub async fn withdraw(client: &Client, note: &ChunkId, series: &str) -> Result<(), Error> {
    put(client, ChunkId::new(&format!("{note}{WITHDRAWN_MARK}"))?, series).await
}

/// The IDs of the run's notes that are not withdrawn.
pub async fn list(client: &Client, run: &Run) -> Result<BTreeSet<ChunkId>, Error> {
    let (prefix, mut notes, mut after) = (prefix_in(run), BTreeSet::new(), None);
    loop {
        let page = client.list(&prefix, after).await?;
        after = page.records.last().map(|record| record.chunk.id.clone());
        for id in page.records.into_iter().map(|record| record.chunk.id) {
            // A note sorts before its withdrawal.
            match id.as_str().strip_suffix(WITHDRAWN_MARK) {
                Some(note) => notes.remove(&ChunkId::new(note)?),
                None => notes.insert(id),
            };
        }
        if !page.more {
            return Ok(notes);
        }
    }
}

/// The series that a note is about. Any writer can store any bytes under a note's name.
pub async fn read(client: &Client, note: ChunkId) -> Result<Option<String>, Error> {
    let bytes = client.get(note).await?;
    let series = str::from_utf8(&bytes).ok();
    Ok(series.filter(|it| ChunkId::new(&format!("{it}/start")).is_ok()).map(String::from))
}

fn prefix_in(run: &Run) -> String {
    format!("{}{INTERNAL_PREFIX}note-", run.prefix())
}

async fn put(client: &Client, id: ChunkId, series: &str) -> Result<(), Error> {
    match client.put(id, series.as_bytes().to_vec()).await.map_err(|failed| failed.error) {
        // No receiver starts on a sealed or retired run, so none would look for the note.
        Err(error) if is_closed(&error) => Ok(()),
        outcome => outcome.map(drop),
    }
}
