//! Records on disk: an ordered table, under an overlay of what changed since the last checkpoint.
//!
//! A record's key is its ID. The ledger's key is one zero byte, which sorts before every ID. So the
//! table alone is a whole snapshot, and one atomic write moves it from one log index to the next.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use chunkcast_disk::{Changes, KeyRange, Table, View};
use chunkcast_wire::{Chunk, ChunkId, Record, Retirement, codec};

use crate::feed::{self, Stretch};
use crate::fingerprint::fingerprint;
use crate::retirements::{RetirementChanges, RetirementRows};
use crate::vacancies::Vacancies;
use crate::{Entry, Ledger, Records, SignatureHash, format3};

const LEDGER_KEY: &[u8] = &[0];
/// Of the ledger and of every entry in its table.
const FORMAT_VERSION: u8 = 4;

/// Inherited records go to the table this many at a time.
const RECORDS_PER_COMMIT: usize = 1 << 19;

type Layer = BTreeMap<ChunkId, Entry>;

pub struct RecordStore {
    table: Arc<dyn Table>,
    /// Changed since the last checkpoint began.
    fresh: Layer,
    removed: Vec<ChunkId>,
    news: Stretch,
    /// On its way into the table.
    saving: Option<Arc<Layer>>,
    /// Of the IDs in `fresh` and in `saving`, so that a new ID is looked for in neither.
    fingerprints: [HashSet<u64>; 2],
    saving_news: Arc<Stretch>,
    /// True of the table without `saving`, which is asked first.
    vacancies: Vacancies,
    retirements: RetirementRows,
}

/// The state as of one log index, to be written on any thread.
pub struct Checkpoint {
    table: Arc<dyn Table>,
    ledger: Ledger,
    records: Arc<Layer>,
    removed: Vec<ChunkId>,
    news: Arc<Stretch>,
    retirements: RetirementChanges,
}

/// What a checkpoint does to its table: it clears these ranges, and then makes these changes.
pub struct TableEdit {
    pub cleared: Vec<KeyRange>,
    pub changes: Changes,
}

impl RecordStore {
    pub fn new(table: Arc<dyn Table>) -> RecordStore {
        let (fresh, removed, news, saving, saving_news, fingerprints, vacancies) =
            Default::default();
        let retirements = RetirementRows::default();
        RecordStore {
            table,
            fresh,
            removed,
            news,
            saving,
            saving_news,
            fingerprints,
            vacancies,
            retirements,
        }
    }

    /// The ledger of the last checkpoint, if there was one.
    pub fn saved_ledger(&self) -> io::Result<Option<Ledger>> {
        self.table.get(LEDGER_KEY)?.as_deref().map(decode_ledger).transpose()
    }

    /// Holds the last checkpoint.
    pub fn table(&self) -> &Arc<dyn Table> {
        &self.table
    }

    /// How many records no checkpoint has taken yet.
    pub fn unsaved(&self) -> usize {
        self.fresh.len() + self.removed.len()
    }

    /// The entry, if it changed so lately that the table may lack it.
    pub fn recent(&self, id: &ChunkId) -> Option<Entry> {
        let print = fingerprint(id);
        let layers = self.layers().zip(&self.fingerprints);
        let mut likely = layers.filter(|(_, prints)| prints.contains(&print));
        likely.find_map(|(layer, _)| layer.get(id)).copied()
    }

    /// For readers. The rule uses [`Records::get`], which is quicker for IDs that are new.
    pub fn find(&self, id: &ChunkId) -> io::Result<Option<Entry>> {
        self.recent(id).map_or_else(|| self.saved(id), |entry| Ok(Some(entry)))
    }

    fn saved(&self, id: &ChunkId) -> io::Result<Option<Entry>> {
        self.table.get(id.as_str().as_bytes())?.as_deref().map(decode_entry).transpose()
    }

    /// Adds records that no log decided to the founding checkpoint.
    pub fn inherit(mut self, records: impl Iterator<Item = Record>) -> io::Result<()> {
        let founding = self.saved_ledger()?.filter(|ledger| ledger.index() == 0);
        let mut ledger = founding.ok_or(io::Error::other("only a new log can inherit records"))?;
        let mut rows = records.map(|Record { chunk: Chunk { id, digest, size }, placement }| {
            ledger.count_chunk(size);
            row(&id, &Entry { digest, size, placement, damaged: 0 })
        });
        while let some = Vec::from_iter(rows.by_ref().take(RECORDS_PER_COMMIT))
            && !some.is_empty()
        {
            self.table.commit(some)?;
        }
        self.begin_checkpoint(&ledger).map_or(Ok(()), |checkpoint| checkpoint.write(Vec::new()))
    }

    /// Starts a checkpoint, unless one is open. Call [`Self::end_checkpoint`] once it is written.
    pub fn begin_checkpoint(&mut self, ledger: &Ledger) -> Option<Checkpoint> {
        if self.saving.is_some() {
            return None;
        }
        self.fingerprints.swap(0, 1);
        self.fingerprints[0].clear();
        let records = self.saving.insert(Arc::new(std::mem::take(&mut self.fresh))).clone();
        self.saving_news = Arc::new(std::mem::take(&mut self.news));
        let (removed, news) = (std::mem::take(&mut self.removed), self.saving_news.clone());
        Some(Checkpoint {
            table: self.table.clone(),
            ledger: ledger.clone(),
            records,
            removed,
            news,
            retirements: self.retirements.begin_checkpoint(),
        })
    }

    pub fn end_checkpoint(&mut self) {
        if let Some(saved) = self.saving.take() {
            self.vacancies.on_saved(&saved);
        }
    }

    /// Some of the IDs from the commit numbered `from` on, which must be in the feed.
    pub fn feed(&self, from: u64) -> io::Result<Vec<ChunkId>> {
        let recent = self.news.read(from).or_else(|| self.saving_news.read(from));
        recent.map_or_else(|| feed::read_saved(&*self.table, from), Ok)
    }

    /// The number must be below [`Ledger::retirements`].
    pub fn retirement(&self, number: u64) -> io::Result<Retirement> {
        self.retirements.numbered(&*self.table, number)
    }

    /// Newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.fresh).chain(self.saving.as_deref())
    }
}

impl Records for RecordStore {
    fn add_retirement(&mut self, number: Option<u64>, retirement: &Retirement) {
        self.retirements.add(number, retirement);
    }

    fn signature_of(&self, name: &str) -> io::Result<Option<SignatureHash>> {
        self.retirements.signature_of(&*self.table, name)
    }

    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>> {
        let recent = self.recent(id);
        if recent.is_some() || self.vacancies.covers(id) {
            return Ok(recent);
        }
        let saved = self.saved(id)?;
        if saved.is_none() {
            self.vacancies.on_miss(id, &*self.table)?;
        }
        Ok(saved)
    }

    fn put(&mut self, id: ChunkId, entry: Entry) {
        self.fingerprints[0].insert(fingerprint(&id));
        self.fresh.insert(id, entry);
    }

    fn remove(&mut self, id: ChunkId) {
        self.fresh.remove(&id);
        self.removed.push(id);
    }

    fn announce(&mut self, number: u64, id: ChunkId) {
        self.news.push(number, id);
    }

    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        let start = match (after.filter(|after| after.as_str() >= prefix), ChunkId::new(prefix)) {
            (Some(after), _) => Bound::Excluded(after.clone()),
            (None, Ok(first)) => Bound::Included(first),
            (None, Err(_)) if prefix.is_empty() => Bound::Unbounded,
            (None, Err(_)) => return Ok((Vec::new(), false)),
        };
        // Each source's first `limit + 1` include all that it adds to the first `limit + 1` of all.
        let mut found = Layer::new();
        for layer in self.layers() {
            let range = layer.range((start.as_ref(), Bound::Unbounded));
            for (id, entry) in range.take(limit + 1) {
                found.entry(id.clone()).or_insert(*entry);
            }
        }
        found.retain(|id, _| id.as_str().starts_with(prefix));
        let mut taken = 0;
        scan_table(&*self.table, start.as_ref(), |id, entry| {
            taken += 1;
            match ChunkId::new(id) {
                Ok(id) if taken <= limit + 1 && id.as_str().starts_with(prefix) => {
                    found.entry(id).or_insert(entry);
                    ControlFlow::Continue(())
                }
                _ => ControlFlow::Break(()),
            }
        })?;
        let more = found.len() > limit;
        Ok((found.into_iter().take(limit).map(|(id, entry)| entry.record(id)).collect(), more))
    }
}

impl Checkpoint {
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Atomic, and durable when it returns. `extra` goes into the same write; its keys must be a
    /// zero byte followed by at least one more.
    pub fn write(&self, extra: Changes) -> io::Result<()> {
        self.commit(self.edit(extra)?)
    }

    /// The second half of [`Self::write`].
    pub fn commit(&self, edit: TableEdit) -> io::Result<()> {
        self.table.clear_and_commit(&edit.cleared, edit.changes)
    }

    /// The first half of [`Self::write`], for a caller that wants to see what is written.
    pub fn edit(&self, extra: Changes) -> io::Result<TableEdit> {
        let mut ledger = vec![FORMAT_VERSION];
        codec::encode_into(&self.ledger, &mut ledger);
        let mut changes = vec![(LEDGER_KEY.to_vec(), Some(ledger))];
        changes.extend(extra);
        changes.extend(self.retirements.to_changes());
        changes.extend(self.news.pages(&*self.table)?);
        changes.extend(self.removed.iter().map(|id| (id.as_str().as_bytes().to_vec(), None)));
        changes.extend(self.records.iter().map(|(id, entry)| row(id, entry)));
        Ok(TableEdit { cleared: Vec::new(), changes })
    }
}

/// Shows `visit` the records of a checkpoint in order of ID, until it breaks.
pub fn scan_table(
    table: &dyn View,
    start: Bound<&ChunkId>,
    mut visit: impl FnMut(&str, Entry) -> ControlFlow<()>,
) -> io::Result<()> {
    let from = match start {
        Bound::Unbounded => vec![1],
        Bound::Included(id) => id.as_str().as_bytes().to_vec(),
        Bound::Excluded(id) => [id.as_str().as_bytes(), &[0]].concat(),
    };
    let mut failure = None;
    table.scan(&from, &mut |key, value| match std::str::from_utf8(key)
        .map_err(damaged)
        .and_then(|id| Ok((id, decode_entry(value)?)))
    {
        Ok((id, entry)) => visit(id, entry),
        Err(error) => {
            failure = Some(error);
            ControlFlow::Break(())
        }
    })?;
    failure.map_or(Ok(()), Err)
}

fn row(id: &ChunkId, entry: &Entry) -> (Vec<u8>, Option<Vec<u8>>) {
    let mut value = Vec::with_capacity(64);
    codec::encode_into(entry, &mut value);
    (id.as_str().as_bytes().to_vec(), Some(value))
}

fn decode_entry(bytes: &[u8]) -> io::Result<Entry> {
    codec::decode(bytes).map_err(damaged)
}

fn decode_ledger(bytes: &[u8]) -> io::Result<Ledger> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, ledger)) => codec::decode(ledger).map_err(damaged),
        Some((&format3::VERSION, old)) => codec::decode(old).map(Ledger::upgrade).map_err(damaged),
        _ => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "the placement table was written by another version of chunkcast; run that version",
        )),
    }
}

fn damaged(error: impl std::fmt::Display) -> io::Error {
    let text = format!(
        "the placement table is damaged ({error}); remove this server's voter folder, and the \
         cluster will replace the seat"
    );
    io::Error::new(io::ErrorKind::InvalidData, text)
}

#[cfg(test)]
mod tests;
