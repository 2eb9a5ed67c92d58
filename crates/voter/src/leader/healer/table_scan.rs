//! One pass over all records, in slices that run off the voter's thread.
//!
//! The pass is a circle. When more goes wrong during one, it carries on from where it is and ends
//! there, so a server that keeps coming and going cannot hide the end of the table.

use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use chunkcast_disk::Table;
use chunkcast_placement::{Condition, scan_table};
use chunkcast_wire::{ChunkId, ClusterMap};

use crate::Out;
use crate::Submit;
use crate::applier::Applier;

const SLICE_RECORDS: usize = 16_384;

/// The leader's term, and the count of its passes.
type PassId = (u64, u64);

pub(crate) struct Slice {
    pass: PassId,
    table: Arc<dyn Table>,
    map: Arc<ClusterMap>,
    from: Option<ChunkId>,
    until: Option<ChunkId>,
}

pub(crate) struct Findings {
    pass: PassId,
    unsettled: Vec<(ChunkId, Condition)>,
    /// The first ID that the slice did not reach, unless it reached its end.
    next: Option<ChunkId>,
}

impl Slice {
    pub fn run(self) -> io::Result<Findings> {
        let mut findings = Findings { pass: self.pass, unsettled: Vec::new(), next: None };
        let mut seen = 0;
        let start = self.from.as_ref().map_or(Bound::Unbounded, Bound::Included);
        scan_table(&*self.table, start, |id, entry| {
            if self.until.as_ref().is_some_and(|until| id >= until.as_str()) {
                return ControlFlow::Break(());
            }
            seen += 1;
            if seen > SLICE_RECORDS {
                findings.next = ChunkId::new(id).ok();
                return ControlFlow::Break(());
            }
            let condition = entry.condition(&self.map);
            if condition != Condition::Settled {
                findings.unsettled.extend(ChunkId::new(id).map(|id| (id, condition)));
            }
            ControlFlow::Continue(())
        })?;
        Ok(findings)
    }
}

struct Pass {
    /// Records that changed before the pass began must be in the table. Later changes are reported.
    needs_saved: u64,
    map: Arc<ClusterMap>,
    origin: Option<ChunkId>,
    wrapped: bool,
}

pub(super) struct TableScan {
    id: PassId,
    pass: Option<Pass>,
    cursor: Option<ChunkId>,
    slice_out: bool,
}

impl TableScan {
    pub fn new(term: u64) -> TableScan {
        TableScan { id: (term, 0), pass: None, cursor: None, slice_out: false }
    }

    pub fn is_done(&self) -> bool {
        self.pass.is_none()
    }

    pub fn restart(&mut self, applier: &mut Applier, from: Option<ChunkId>) {
        self.id.1 += 1;
        self.cursor = from.or(self.cursor.take());
        let (needs_saved, map) =
            (applier.save_soon(), Arc::new(applier.state_machine.map().clone()));
        self.pass = Some(Pass { needs_saved, map, origin: self.cursor.clone(), wrapped: false });
    }

    pub fn poll(&mut self, applier: &Applier, out: &mut Out) {
        if let Some(pass) = &self.pass
            && !self.slice_out
            && applier.saved >= pass.needs_saved
        {
            self.slice_out = true;
            let (table, map) = (applier.records.table().clone(), pass.map.clone());
            let (from, until) = (self.cursor.clone(), pass.origin.clone().filter(|_| pass.wrapped));
            Slice { pass: self.id, table, map, from, until }.submit(out);
        }
    }

    pub fn on_findings(&mut self, findings: Findings) -> Vec<(ChunkId, Condition)> {
        self.slice_out &= findings.pass.0 != self.id.0;
        let Some(pass) = self.pass.as_mut().filter(|_| findings.pass == self.id) else {
            return Vec::new();
        };
        self.cursor = findings.next;
        if self.cursor.is_none()
            && (std::mem::replace(&mut pass.wrapped, true) || pass.origin.is_none())
        {
            self.pass = None;
        }
        findings.unsettled
    }
}
