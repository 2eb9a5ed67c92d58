//! The two steps of a change: its bytes, if it has any, and then its entry in the journal.

use std::collections::BTreeMap;

use bytes::Bytes;
use chunkcast_wire::{Chunk, Record};

use super::{Outcome, Store};
use crate::index::{Slot, Update};
use crate::journal::{AppendError, Entry};
use crate::record::Extent;
use crate::segments::Pin;
use crate::{Done, Failure, Identity, lock};

/// A job that needs only the journal from here on.
pub(crate) enum Change {
    Stored { chunk: Chunk, extent: Extent, _pin: Pin },
    Note(Record),
    Free(Chunk),
    Identity(Identity),
}

/// What is left of a `Keep` after [`Store::stage`].
pub(crate) enum Staged {
    Finished(Outcome),
    Written(Change),
}

impl Store {
    /// Checks chunks, and writes those that have no good copy yet with one sync.
    pub(crate) fn stage(&self, keeps: &[(Chunk, Bytes)]) -> Vec<Staged> {
        self.wait_for_checkpoints();
        let settled: Vec<_> =
            keeps.iter().map(|(chunk, bytes)| self.settle(chunk, bytes)).collect();
        let new: Vec<_> =
            keeps.iter().zip(&settled).filter(|(_, s)| s.is_none()).map(|(keep, _)| keep).collect();
        if new.is_empty() {
            return settled.into_iter().flatten().map(Staged::Finished).collect();
        }
        let written = self.check_writable().and_then(|()| {
            self.segments.append(&new).map_err(|error| self.fail_unless_full(error))
        });
        let mut written = new.iter().enumerate().map(|(place, (chunk, _))| match &written {
            Ok((extents, pin)) => Staged::Written(Change::Stored {
                chunk: chunk.clone(),
                extent: extents[place],
                _pin: pin.clone(),
            }),
            Err(failure) => Staged::Finished(Err(failure.clone())),
        });
        settled
            .into_iter()
            .filter_map(|s| s.map(Staged::Finished).or_else(|| written.next()))
            .collect()
    }

    /// The outcome of a `Keep`, unless it takes a write.
    fn settle(&self, chunk: &Chunk, bytes: &[u8]) -> Option<Outcome> {
        if bytes.len() > chunkcast_wire::MAX_CHUNK_BYTES || !chunk.matches(bytes) {
            return Some(Err(Failure::WrongBytes));
        }
        match self.verify(chunk) {
            Err(Failure::Missing | Failure::Damaged) => None,
            outcome => Some(outcome),
        }
    }

    /// Makes changes durable with one sync, and then visible.
    pub(crate) fn commit(&self, changes: Vec<Change>) -> Vec<Outcome> {
        let mut journal = lock(&self.journal);
        let mut batch = Batch { store: self, updates: Vec::new(), slots: BTreeMap::new() };
        let added: Vec<_> = changes.iter().map(|change| batch.add(change)).collect();
        let updates = batch.updates;
        let mut saved = Ok(());
        if !updates.is_empty() {
            saved = self.check_writable().and_then(|()| {
                let entries = updates.iter().map(|update| update.entry.clone());
                journal.append(entries).map_err(|error| match error {
                    AppendError::Full => Failure::Full,
                    AppendError::Failed(error) => self.fail(error),
                })
            });
        }
        if saved.is_ok() {
            self.index.apply(updates, journal.next_page());
        }
        drop(journal);

        let mark = self.mark();
        let outcome = |(change, added): (Change, Result<(), Failure>)| match (
            change,
            added.and_then(|()| saved.clone()),
        ) {
            (Change::Stored { .. }, Ok(())) => Ok(Done::Kept { mark }),
            (_, Ok(())) => Ok(Done::Saved),
            (Change::Stored { extent, .. }, Err(Failure::Full)) => {
                self.index.release(extent);
                Err(Failure::Full)
            }
            (_, Err(failure)) => Err(failure),
        };
        changes.into_iter().zip(added).map(outcome).collect()
    }
}

/// Turns changes into entries, each seeing those before it.
struct Batch<'a> {
    store: &'a Store,
    updates: Vec<Update>,
    slots: BTreeMap<&'a Chunk, Option<Slot>>,
}

impl<'a> Batch<'a> {
    fn add(&mut self, change: &'a Change) -> Result<(), Failure> {
        match change {
            Change::Stored { chunk, extent, .. } => self.replace(chunk, |old| {
                Ok(Some(Slot { extent: *extent, noted: old.and_then(|old| old.noted) }))
            }),
            Change::Note(Record { chunk, placement }) => self.replace(chunk, |old| {
                let old = old.ok_or(Failure::Missing)?;
                let newer = old.noted.filter(|noted| noted.generation > placement.generation);
                Ok(Some(Slot { noted: newer.or(Some(*placement)), ..old }))
            }),
            Change::Free(chunk) => self.replace(chunk, |_| Ok(None)),
            Change::Identity(identity) => {
                self.updates.push(Update { entry: Entry::Identity(*identity), old: None });
                Ok(())
            }
        }
    }

    fn replace(
        &mut self,
        chunk: &'a Chunk,
        change: impl FnOnce(Option<Slot>) -> Result<Option<Slot>, Failure>,
    ) -> Result<(), Failure> {
        let old = self.slots.get(chunk).map_or_else(|| self.store.slot(chunk), |slot| Ok(*slot))?;
        let new = change(old)?;
        if new != old {
            self.slots.insert(chunk, new);
            self.updates.push(Update { entry: Entry::Copy(chunk.clone(), new), old });
        }
        Ok(())
    }
}
