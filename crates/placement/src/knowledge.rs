//! What a log can vouch for, as of one entry.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use chunkcast_wire::{
    ChunkId, Doubt, Founding, MAX_ID_BYTES, MAX_PAGE_DOUBTS, Placement, Record, RecoveryStage,
    Refusal, Scope, ServerId,
};

use crate::state_machine::Doubts;
use crate::{Entry, Quotas, Records};

/// Of the runs around an ID, a successor asks about so many, from the outermost on.
const MAX_DEPTH: usize = 8;

/// All that readers of records need of the [`StateMachine`](crate::StateMachine). It goes to
/// another thread with a [`RecordView`](crate::RecordView) of the same moment.
#[derive(Clone)]
pub struct Knowledge {
    pub recovery_stage: RecoveryStage,
    pub knows_every_chunk: bool,
    /// If not, the feed would end early, and its cursors may have been given to other chunks.
    pub knows_every_commit: bool,
    pub may_lack_commits: bool,
    pub recoveries: u16,
    pub(crate) doubts: Doubts,
    /// How many entries of the catalogue are firm.
    pub(crate) firm: u64,
    pub commit_numbers: Range<u64>,
    /// The catalogue's epoch and length.
    pub catalogue: (Option<Founding>, u64),
    pub quotas: Quotas,
    /// The prefixes of the runs that a shut successor has opened, as far as they are asked about.
    pub(crate) open_runs: BTreeSet<String>,
    pub(crate) allows_healing: bool,
    pub(crate) first_generation: u32,
}

impl Knowledge {
    /// Whether the log waits for no report about the IDs that start like this.
    pub fn is_open_under(&self, prefix: &str) -> bool {
        self.knows_every_chunk || open_run_around(&self.open_runs, prefix).is_some()
    }

    /// Whether an operator has closed the ID.
    pub fn is_closed(&self, id: &ChunkId) -> bool {
        self.doubts.closes(id)
    }

    /// Why the log cannot say that it has a record of every chunk among these IDs, if it cannot.
    pub fn refusal(&self, ids: Scope<&str>, records: &impl Records) -> io::Result<Option<Refusal>> {
        let is_open = self.is_open_under(ids.prefix);
        Ok(
            if ids.prefix.len() <= MAX_ID_BYTES
                && self.doubts.cover(ids, self.recoveries, records)?
            {
                // Until then the doubt may end by itself, and a client goes on asking.
                Some(if self.knows_every_chunk { Refusal::Doubtful } else { Refusal::Unavailable })
            } else {
                (!is_open || self.doubts.await_firmness(ids, self.firm))
                    .then_some(Refusal::Unavailable)
            },
        )
    }

    /// A page of the doubts that touch IDs with this prefix.
    pub fn doubts(
        &self,
        prefix: &str,
        after: Option<&Doubt>,
        records: &impl Records,
    ) -> io::Result<Vec<Doubt>> {
        let ids = Scope::under(&prefix[..prefix.floor_char_boundary(MAX_ID_BYTES)]);
        self.doubts.page((ids, self.recoveries), after, MAX_PAGE_DOUBTS, records)
    }

    /// Whether a sealed run around the ID lacks chunks, even if an operator has given those up.
    pub fn lies_in_short_run(&self, id: &str) -> bool {
        self.doubts.is_short_around(Scope::one(id))
    }

    /// Whether such a run can have had no chunk but those that its seal counts.
    pub fn lies_in_counted_run(&self, id: &str) -> bool {
        self.doubts.is_counted_around(Scope::one(id))
    }

    /// The prefixes of such runs that may have IDs with this prefix.
    pub fn short_runs<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        self.doubts.short_runs(Scope::under(prefix))
    }

    /// The record as this log gives it out, unless no client may see it yet.
    pub fn settled_record(&self, id: ChunkId, entry: &Entry) -> Option<Record> {
        (!entry.is_unsettled(self.recovery_stage)).then(|| self.current(entry.record(id)))
    }

    /// With its [current placement](crate::StateMachine::current_placement).
    pub fn current(&self, record: Record) -> Record {
        Record { placement: raised_to(record.placement, self.first_generation), ..record }
    }

    /// The server whose receipt would let a successor log locate this chunk.
    pub fn awaited_witness(&self, entry: &Entry) -> Option<ServerId> {
        let may_ask =
            self.recovery_stage == RecoveryStage::AdoptingCommitted && self.allows_healing;
        entry.lone_witness(self.recovery_stage).filter(|_| may_ask)
    }
}

pub(crate) fn prefixes(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').take(MAX_DEPTH).map(|(slash, _)| &name[..=slash])
}

pub(crate) fn open_run_around<'a>(open: &BTreeSet<String>, name: &'a str) -> Option<&'a str> {
    prefixes(name).find(|&prefix| open.contains(prefix))
}

pub(crate) fn raised_to(placement: Placement, generation: u32) -> Placement {
    Placement { generation: placement.generation.max(generation), ..placement }
}
