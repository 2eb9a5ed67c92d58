//! Decides which segment takes each write. The allocator itself does no I/O.
//!
//! Chunks of one directory (their ID up to its last slash) go to the same *open* segment. Every
//! run is made of whole directories, so retiring it empties whole segments, and their files are
//! then overwritten in place. Flash drives separate their data into streams by expected lifetime
//! for the same reason (Kang et al., "The Multi-streamed Solid-State Drive", HotStorage 2014).
//!
//! An open segment holds space that it has not filled, so their number is bounded. At the bound, a
//! directory continues in a segment that another has left idle. Such a *mixed* segment may have to
//! be compacted later, but no naming of chunks can make the store waste more than the bound.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use chunkcast_disk::File;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Chunk, DiskClass};

use super::{Budget, IDLE_TICKS, Pin, Writer};
use crate::BLOCK;
use crate::record::{Parts, SegmentId, end_after, shared_directory};

/// A file grows by half its size within these bounds, so that a small store stays small.
const MIN_GROWTH_BYTES: u64 = 256 << 10;
const MAX_GROWTH_BYTES: u64 = 64 << 20;
/// Each step may lie elsewhere on the disk and so cost a seek. On a hard disk it holds this many writes.
const WRITES_PER_HARD_GROWTH: u64 = 8;
/// A segment that one chunk does not fit stays open for smaller ones, if this fraction of it is left.
const WORTHWHILE_TAIL: u64 = 4;
/// Under [`Flaw::ClaimBeforeFsync`], about a second's worth of writes share one late sync.
const WRITES_PER_LATE_SYNC: u64 = 64;

/// The end of a segment that takes more records. One thread at a time writes to it and syncs it,
/// so that no other thread can be told of a failed sync in its place.
pub(super) struct OpenSegment {
    pub id: SegmentId,
    /// `None` until its first write, or if descriptors are short.
    pub file: Option<Arc<dyn File>>,
    pub pin: Pin,
    pub end: u64,
    writes: u64,
    /// How often the store has been measured since the last write.
    idle_ticks: u32,
    directory: String,
    /// What compaction has packed stays apart from new writes, whose padding would have it moved again.
    writer: Writer,
}

impl OpenSegment {
    pub fn prepared_file(&self) -> &dyn File {
        self.file.as_deref().expect("a segment's file is opened before it is written")
    }

    /// Makes what has been written up to `end` a durable part of the segment.
    pub fn sync_up_to(&mut self, end: u64) -> io::Result<()> {
        self.end = end;
        self.writes += 1;
        if planted(Flaw::ClaimBeforeFsync) && !self.writes.is_multiple_of(WRITES_PER_LATE_SYNC) {
            return Ok(());
        }
        self.prepared_file().sync()?;
        self.check_length(end)
    }

    pub fn check_length(&self, bytes: u64) -> io::Result<()> {
        crate::check_length(self.prepared_file(), bytes, || super::file_name(self.id.file))
    }
}

/// The right to append the first `chunks` of a write to `segment`.
pub(super) struct Grant {
    pub segment: OpenSegment,
    pub chunks: usize,
    pub is_new_file: bool,
    pub size_before: u64,
    /// Whether another write can have a segment meanwhile, within the bound on open ones.
    pub leaves_others: bool,
    /// The size to which the file must first grow, which is accounted for already.
    pub grow_to: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileState {
    /// It is being written, or has records that the index does not know yet.
    Busy,
    /// It would take `room` more bytes without growing.
    Open {
        room: u64,
    },
    Closed,
    /// It holds nothing, and waits to be overwritten.
    Free,
}

struct FileInfo {
    size: u64,
    pin: Weak<()>,
}

#[derive(Default)]
pub(super) struct Allocator {
    files: BTreeMap<u32, FileInfo>,
    /// The open segments that nobody is writing to, the least recently used first.
    idle: Vec<OpenSegment>,
    /// So many of the most recently used keep their files open.
    max_idle_files: usize,
    busy: usize,
    free: Vec<SegmentId>,
    next_file: u32,
    pub class: DiskClass,
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Allocator {
    /// New files are numbered from `unused_file` at the least.
    pub fn new(sizes: Vec<(u32, u64)>, unused_file: u32, max_idle_files: usize) -> Allocator {
        let mut allocator =
            Allocator { next_file: unused_file, max_idle_files, ..Allocator::default() };
        for (file, size) in sizes {
            allocator.files.insert(file, FileInfo { size, pin: Weak::new() });
            allocator.total_bytes += size;
            allocator.next_file = allocator.next_file.max(file.saturating_add(1));
        }
        allocator
    }

    /// Finds room for at least the first of `chunks`. The write may take `allowance` bytes, in a
    /// free file or by growth.
    pub fn grant(
        &mut self,
        directory: &str,
        writer: Writer,
        chunks: &[&Chunk],
        budget: &Budget,
        allowance: u64,
    ) -> Option<Grant> {
        let growth = allowance.min(budget.growth_bytes.max(0) as u64) / BLOCK * BLOCK;
        // How far a file of this size may be filled. An empty one takes a record of any length.
        let limit = |size: u64, end: u64| {
            let first = end_after(0, chunks[0]).next_multiple_of(BLOCK);
            let target =
                if end == 0 { first.max(budget.segment_bytes) } else { budget.segment_bytes };
            target.clamp(size, size + growth) / BLOCK * BLOCK
        };
        let fits = |size: u64, end: u64| end_after(end, chunks[0]) <= limit(size, end);

        let files_before = self.files.len();
        let segment = self.choose(directory, writer, budget.max_open_segments, allowance, &fits)?;
        let segment = OpenSegment { directory: directory.into(), writer, idle_ticks: 0, ..segment };
        self.busy += 1;

        let size = self.size(segment.id.file);
        let limit = limit(size, segment.end);
        let ends = chunks.iter().scan((segment.end, Parts::default()), |(end, parts), chunk| {
            let unit = if parts.ends_with(chunk) { BLOCK } else { 1 };
            *end = end_after(*end, chunk).next_multiple_of(unit);
            Some(*end)
        });
        let (place, end) =
            ends.take_while(|end| *end <= limit).enumerate().last().expect("the first one fits");
        let grow_to = (end > size).then(|| {
            let step = (size / 2).clamp(MIN_GROWTH_BYTES, MAX_GROWTH_BYTES);
            let writes = if self.class == DiskClass::Hard { WRITES_PER_HARD_GROWTH } else { 0 };
            let step = step.max(writes * (end - segment.end));
            (size + step).max(end).next_multiple_of(BLOCK).min(limit)
        });
        self.set_size(segment.id.file, grow_to.unwrap_or(size));
        let is_new_file = self.files.len() > files_before;
        let (chunks, leaves_others) = (place + 1, self.busy < budget.max_open_segments);
        Some(Grant { segment, chunks, is_new_file, size_before: size, leaves_others, grow_to })
    }

    /// `fits` says whether a file of some size, filled to some end, takes the first chunk.
    fn choose(
        &mut self,
        directory: &str,
        writer: Writer,
        max_open: usize,
        allowance: u64,
        fits: &dyn Fn(u64, u64) -> bool,
    ) -> Option<OpenSegment> {
        // The most recently used comes first, so that a store with little to do fills one segment.
        let is_own = |open: &OpenSegment| open.directory == directory && open.writer == writer;
        let mut untried = self.idle.len();
        while let Some(place) = self.idle[..untried].iter().rposition(is_own) {
            let (size, end) = (self.size(self.idle[place].id.file), self.idle[place].end);
            if fits(size, end) {
                return Some(self.idle.remove(place));
            }
            if size.saturating_sub(end) < size / WORTHWHILE_TAIL {
                self.idle.remove(place);
            }
            untried = place;
        }
        if self.idle.len() + self.busy < max_open {
            return self.start(allowance, fits).or_else(|| self.take_over(directory, fits));
        }
        self.take_over(directory, fits).or_else(|| {
            let started = self.start(allowance, fits)?;
            if !self.idle.is_empty() {
                self.idle.remove(0);
            }
            Some(started)
        })
    }

    /// Starts a segment in a free file, or failing that in a new one.
    fn start(&mut self, allowance: u64, fits: &dyn Fn(u64, u64) -> bool) -> Option<OpenSegment> {
        let usable =
            |id: &SegmentId| self.size(id.file) <= allowance && fits(self.size(id.file), 0);
        let id = match self.free.iter().rposition(usable) {
            Some(place) => {
                self.free_bytes -= self.size(self.free[place].file);
                self.free.remove(place)
            }
            None if fits(0, 0) => {
                self.next_file += 1;
                SegmentId::first_in(self.next_file - 1)
            }
            None => return None,
        };
        let pin = Pin::default();
        let info = self.files.entry(id.file).or_insert(FileInfo { size: 0, pin: Weak::new() });
        info.pin = Arc::downgrade(&pin);
        Some(OpenSegment {
            id,
            file: None,
            pin,
            end: 0,
            writes: 0,
            idle_ticks: 0,
            directory: String::new(),
            writer: Writer::Ingest,
        })
    }

    /// Continues another directory's segment. Those used recently are left to their owners. Of the
    /// rest, the closest relative is the likeliest to be retired together with `directory`.
    fn take_over(
        &mut self,
        directory: &str,
        fits: &dyn Fn(u64, u64) -> bool,
    ) -> Option<OpenSegment> {
        let has_room = |(_, open): &(usize, &OpenSegment)| fits(self.size(open.id.file), open.end);
        let roomy = Vec::from_iter(self.idle.iter().enumerate().filter(has_room));
        let older_half = &roomy[..roomy.len().div_ceil(2)];
        let kinship = |open: &OpenSegment| shared_directory(directory, &open.directory).len();
        let &(place, _) = older_half.iter().rev().max_by_key(|(_, open)| kinship(open))?;
        Some(self.idle.remove(place))
    }

    /// Ends a grant whose write succeeded.
    pub fn put_back(&mut self, segment: OpenSegment) {
        self.busy -= 1;
        self.idle.push(segment);
        if let Some(stale) = self.idle.iter_mut().nth_back(self.max_idle_files) {
            stale.file = None;
        }
    }

    pub fn close_idle_files(&mut self) {
        self.idle.iter_mut().for_each(|open| open.file = None);
    }

    pub fn on_tick(&mut self) {
        for open in &mut self.idle {
            open.idle_ticks = open.idle_ticks.saturating_add(1);
            open.file.take_if(|_| open.idle_ticks >= IDLE_TICKS);
        }
    }

    /// Keeps writers from the open segment in `file`, if it has had none for a while.
    pub fn take_idle(&mut self, file: u32) -> Option<OpenSegment> {
        let is_it = |open: &OpenSegment| open.id.file == file && open.idle_ticks >= IDLE_TICKS;
        let place = self.idle.iter().position(is_it)?;
        self.busy += 1;
        Some(self.idle.remove(place))
    }

    /// Undoes [`Allocator::take_idle`].
    pub fn put_back_idle(&mut self, segment: OpenSegment) {
        self.busy -= 1;
        let place = self.idle.partition_point(|open| open.idle_ticks > segment.idle_ticks);
        self.idle.insert(place, segment);
    }

    /// Ends a grant whose write failed. Nothing is appended after a failed write.
    pub fn abandon(&mut self, segment: OpenSegment, real_size: Option<u64>) {
        self.busy -= 1;
        self.set_size(segment.id.file, real_size.unwrap_or(0));
    }

    /// Closes the segment in `file` if it is idle. Returns whether it is now closed and the index
    /// has heard of every record that it ever will there.
    pub fn close(&mut self, file: u32) -> bool {
        self.idle.retain(|open| open.id.file != file || Arc::strong_count(&open.pin) > 1);
        let is_free = self.free.iter().any(|id| id.file == file);
        !is_free && self.files.get(&file).is_some_and(|info| info.pin.upgrade().is_none())
    }

    /// Whether a chunk of this size, for which too little is spare, would fit if the open segments
    /// that are mostly empty were merged. One of them would remain.
    pub fn packing_makes_room(&self, chunk_bytes: u64, budget: &Budget) -> bool {
        let missing = (chunk_bytes + 2 * BLOCK) as i64 - budget.spare_bytes();
        let sizes_and_ends = self.idle.iter().map(|open| (self.size(open.id.file), open.end));
        let mostly_empty = sizes_and_ends.filter(|&(size, end)| size - end > size / 2);
        let room = mostly_empty.map(|(size, end)| size - end);
        chunk_bytes > 0 && missing > 0 && room.sum::<u64>() >= missing as u64 + budget.segment_bytes
    }

    /// Takes a closed file whose records are all dead, for the segment `next`.
    pub fn add_free(&mut self, next: SegmentId) {
        self.free_bytes += self.size(next.file);
        self.free.push(next);
    }

    /// Takes the file that has been free for the longest out of use, in order to delete it.
    pub fn take_oldest_free(&mut self) -> Option<u32> {
        let file = self.free.first()?.file;
        self.free.remove(0);
        self.free_bytes -= self.size(file);
        Some(file)
    }

    pub fn forget(&mut self, file: u32) {
        self.total_bytes -= self.files.remove(&file).map_or(0, |info| info.size);
    }

    pub fn sizes_from(&self, first: u32) -> impl Iterator<Item = (u32, u64)> {
        self.files.range(first..).map(|(&file, info)| (file, info.size))
    }

    pub fn contains(&self, file: u32) -> bool {
        self.files.contains_key(&file)
    }

    /// Every file's size and state.
    pub fn survey(&self) -> BTreeMap<u32, (u64, FileState)> {
        let mut survey = BTreeMap::from_iter(self.files.iter().map(|(&file, info)| {
            let is_pinned = info.pin.strong_count() > 0;
            (file, (info.size, if is_pinned { FileState::Busy } else { FileState::Closed }))
        }));
        for open in self.idle.iter().filter(|open| Arc::strong_count(&open.pin) == 1) {
            let size = self.size(open.id.file);
            survey.insert(open.id.file, (size, FileState::Open { room: size - open.end }));
        }
        survey.extend(self.free.iter().map(|id| (id.file, (self.size(id.file), FileState::Free))));
        survey
    }

    fn size(&self, file: u32) -> u64 {
        self.files.get(&file).map_or(0, |info| info.size)
    }

    pub fn set_size(&mut self, file: u32, size: u64) {
        let info = self.files.get_mut(&file).expect("a granted file is not deleted");
        self.total_bytes = self.total_bytes - info.size + size;
        info.size = size;
    }
}
