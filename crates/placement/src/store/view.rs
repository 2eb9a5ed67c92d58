//! The records at one moment, for a reader on another thread.
//!
//! A view has a snapshot of the table, and shares the layer that is being saved. Of the newest layer,
//! which goes on changing, it copies only what its reader will look at.

use std::io;
use std::ops::{Deref, Range};

use chunkcast_wire::{ChunkId, Cursor, MAX_PAGE_RECORDS};

use super::RecordStore;
use super::layer::Layer;
use crate::fingerprint::fingerprint;

/// Within the scopes that were [added](RecordStore::widen) to it, it answers as its store did then.
pub struct RecordView(RecordStore);

/// What a view will be asked. Questions about retirements need no scope.
pub enum Scope<'a> {
    Find(&'a [ChunkId]),
    List {
        prefix: &'a str,
        after: Option<&'a ChunkId>,
        limit: usize,
    },
    Follow {
        own: Range<u64>,
        prefix: &'a str,
        from: Cursor,
        after: Option<&'a ChunkId>,
    },
    Runs {
        prefix: &'a str,
    },
    /// The totals of the runs that an ID or a prefix lies in.
    RunsAround(&'a str),
}

impl Deref for RecordView {
    type Target = RecordStore;

    fn deref(&self) -> &RecordStore {
        &self.0
    }
}

impl RecordStore {
    pub fn view(&self) -> io::Result<RecordView> {
        let fresh = Layer { removed: self.fresh.removed.clone(), ..Layer::default() };
        Ok(RecordView(RecordStore {
            rows: self.table.snapshot()?,
            fresh,
            saving: self.saving.clone(),
            retirements: self.retirements.share(),
            origin: self.origin.clone(),
            jumps: self.jumps.clone(),
            ..RecordStore::new(self.table.clone())
        }))
    }

    /// The store must not have changed since it made the view.
    pub fn widen(&self, view: &mut RecordView, scope: Scope<'_>) {
        let copy = &mut view.0.fresh;
        match scope {
            Scope::Find(ids) => {
                for id in ids {
                    if let Some(entry) = self.fresh.get(id, fingerprint(id)) {
                        copy.records.put(id.as_str(), entry);
                    }
                }
            }
            Scope::List { prefix, after, limit } => {
                let ranges = self.ranges_to_list(prefix, after);
                let records = ranges
                    .iter()
                    .flat_map(|(from, until)| self.fresh.records.range(from, until.as_deref()));
                records.take(limit + 1).for_each(|(id, entry)| copy.records.put(id, *entry));
            }
            Scope::Follow { own, prefix, from, after } => {
                if copy.feed.first().is_none() {
                    copy.feed = self.fresh.feed.clone();
                }
                if self.scans_to_follow(&own, (from, after)) {
                    let limit = MAX_PAGE_RECORDS as usize;
                    self.widen(view, Scope::List { prefix, after, limit });
                }
            }
            Scope::RunsAround(name) => {
                let around = crate::totals::runs_of(name)
                    .filter_map(|run| self.fresh.totals.get_key_value(run));
                copy.totals.extend(around.map(|(run, totals)| (run.clone(), *totals)));
            }
            Scope::Runs { prefix } => {
                let within = self.fresh.totals.iter().filter(|(run, _)| run.starts_with(prefix));
                copy.totals.extend(within.map(|(run, totals)| (run.clone(), *totals)));
            }
        }
    }
}
