//! What is alive in each segment file, and which runs are being retired.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{Chunk, Run};
use serde::{Deserialize, Serialize};

use crate::record::{Extent, SegmentId, directory_of, shared_directory};

/// The segment that a file holds now. A row of the index counts only while it names this one, so
/// raising the generation frees every copy in the file at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub generation: u32,
    pub copies: u64,
    pub live_bytes: u64,
    /// No record that the journal has named reaches past this byte.
    pub end: u64,
    /// The deepest directory under which all of the segment's chunks lie.
    pub directory: String,
}

/// A [`Usage`] as maintenance needs it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Occupancy {
    pub segment: SegmentId,
    pub copies: u64,
    pub live_bytes: u64,
    pub end: u64,
    /// It holds no copy, or only those of a retired run.
    pub is_dead: bool,
}

/// How far the search for a retired run's copies in mixed segments has come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sweep {
    /// The key at which it goes on; `None` at the start.
    pub next_key: Option<Vec<u8>>,
    /// Rises when a late copy of the run is stored, which makes the sweep start over.
    pub restarts: u64,
}

#[derive(Default)]
pub(super) struct Usages {
    files: BTreeMap<u32, Usage>,
    changed_files: BTreeSet<u32>,
    /// Retired runs that may still have copies.
    pub sweeps: BTreeMap<Run, Sweep>,
    /// Retired runs that have none, and whose rows the next checkpoint clears.
    pub swept: BTreeSet<Run>,
    /// Rows that recycling has hidden since a checkpoint last cleared any.
    pub hidden_rows: u64,
    /// Counts the segments that have ended, so that a reader can tell whether any did meanwhile.
    pub segments_ended: u64,
}

/// The directories that `name` lies under, outermost first.
pub(super) fn ancestors(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(slash, _)| &name[..=slash])
}

impl Usages {
    pub fn load(&mut self, file: u32, usage: Usage) {
        self.files.insert(file, usage);
    }

    pub fn is_current(&self, segment: SegmentId) -> bool {
        self.files.get(&segment.file).is_some_and(|usage| usage.generation == segment.generation)
    }

    pub fn add(&mut self, chunk: &Chunk, extent: Extent) {
        if !self.is_current(extent.segment) {
            self.begin(extent.segment);
        }
        let usage = self.files.get_mut(&extent.segment.file).expect("it is current");
        if usage.copies == 0 {
            usage.directory = directory_of(chunk).into();
        }
        usage.directory.truncate(shared_directory(&usage.directory, directory_of(chunk)).len());
        usage.copies += 1;
        usage.live_bytes += extent.end() - extent.start;
        usage.end = usage.end.max(extent.end());
        self.changed_files.insert(extent.segment.file);

        for directory in ancestors(chunk.id.as_str()) {
            if let Some(run) = self.swept.take(directory) {
                self.sweeps.insert(run, Sweep::default());
            } else if let Some(sweep) = self.sweeps.get_mut(directory) {
                *sweep = Sweep { next_key: None, restarts: sweep.restarts + 1 };
            }
        }
    }

    pub fn remove(&mut self, extent: Extent) {
        let is_current = self.is_current(extent.segment);
        if let Some(usage) = self.files.get_mut(&extent.segment.file).filter(|_| is_current) {
            usage.copies = usage.copies.saturating_sub(1);
            usage.live_bytes = usage.live_bytes.saturating_sub(extent.end() - extent.start);
            self.changed_files.insert(extent.segment.file);
        }
    }

    /// Ends whatever segment the file held, and begins this one.
    pub fn begin(&mut self, segment: SegmentId) {
        let empty = Usage { generation: segment.generation, ..Usage::default() };
        if let Some(old) = self.files.insert(segment.file, empty) {
            self.hidden_rows += old.copies;
            self.segments_ended += 1;
        }
        self.changed_files.insert(segment.file);
    }

    /// Forgets a file that is deleted, unless copies are counted there. Those must go on being
    /// found damaged, so that they are rebuilt.
    pub fn forget(&mut self, file: u32) {
        if self.files.get(&file).is_some_and(|usage| usage.copies == 0) {
            self.files.remove(&file);
            self.changed_files.insert(file);
        }
    }

    pub fn retire(&mut self, run: Run) {
        if !self.swept.contains(&run) {
            self.sweeps.entry(run).or_default();
        }
    }

    /// Whether any segment could hold a copy of the run.
    pub fn may_hold(&self, run: &Run) -> bool {
        self.files.values().filter(|usage| usage.copies > 0).any(|Usage { directory, .. }| {
            run.prefix().starts_with(directory) || directory.starts_with(run.prefix())
        })
    }

    pub fn holds_only(&self, file: u32, run: &Run) -> bool {
        let usage = self.files.get(&file);
        usage.is_some_and(|it| it.copies > 0 && it.directory.starts_with(run.prefix()))
    }

    pub fn occupancy(&self, file: u32) -> Option<Occupancy> {
        self.files.get(&file).map(|usage| self.occupancy_of(file, usage))
    }

    pub fn occupancies(&self) -> BTreeMap<u32, Occupancy> {
        self.files.iter().map(|(&file, usage)| (file, self.occupancy_of(file, usage))).collect()
    }

    fn occupancy_of(&self, file: u32, usage: &Usage) -> Occupancy {
        let Usage { generation, copies, live_bytes, end, .. } = *usage;
        let is_retired = !self.sweeps.is_empty()
            && ancestors(&usage.directory).any(|directory| self.sweeps.contains_key(directory));
        let segment = SegmentId { file, generation };
        Occupancy { segment, copies, live_bytes, end, is_dead: copies == 0 || is_retired }
    }

    /// The files that have changed since the last call.
    pub fn take_changes(&mut self) -> Vec<(u32, Option<Usage>)> {
        let changed = std::mem::take(&mut self.changed_files).into_iter();
        changed.map(|file| (file, self.files.get(&file).cloned())).collect()
    }
}
