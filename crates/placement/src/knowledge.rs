//! What a log can vouch for, as of one entry.

use std::collections::BTreeSet;
use std::ops::Range;

use chunkcast_wire::{ChunkId, Founding, Placement, Record, RecoveryStage, ServerId};

use crate::{Entry, Quotas};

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
    /// Whether some `recover` may have done without a server or a disk.
    pub follows_a_loss: bool,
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
    /// Whether the log has a record of every chunk whose ID starts like this.
    pub fn knows_every_chunk_under(&self, prefix: &str) -> bool {
        self.knows_every_chunk || open_run_around(&self.open_runs, prefix).is_some()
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
