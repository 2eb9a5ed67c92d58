//! The files that hold chunks' bytes.
//!
//! A segment is written by one lane, front to back, and never again after a restart or an error.
//! Every write starts on a fresh block, so a torn one cannot touch what was synced before it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use chunkcast_disk::{Access, Disk, File};
use chunkcast_wire::Chunk;
use chunkcast_wire::plant::{Flaw, planted};

use crate::buffer::Buffers;
use crate::record::{Extent, Layout};
use crate::{BLOCK, Meter, StoreConfig, lock};

const MAX_OPEN_FILES: usize = 64;
/// A segment grows by half its size within these bounds, so that a small store stays small.
const MIN_GROWTH_BYTES: u64 = 256 << 10;
const MAX_GROWTH_BYTES: u64 = 64 << 20;
/// Under [`Flaw::ClaimBeforeFsync`], about a second's worth of writes share one late sync.
const WRITES_PER_LATE_SYNC: u64 = 64;

pub(crate) fn file_name(segment: u32) -> String {
    format!("segment-{segment:010}")
}

pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<u32>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix("segment-")?.parse().ok()).collect())
}

/// A record's payload, unchecked.
pub(crate) fn read(file: &dyn File, extent: Extent, buffers: &Buffers) -> io::Result<Bytes> {
    let payload = extent.payload();
    let start = payload.start / BLOCK * BLOCK;
    let mut blocks = buffers.take((payload.end.next_multiple_of(BLOCK) - start) as usize);
    file.read_at(start, &mut blocks)?;
    let skip = (payload.start - start) as usize;
    Ok(Bytes::from_owner(blocks).slice(skip..skip + extent.size as usize))
}

/// Keeps a segment from being removed while it has records that the index does not know yet.
pub(crate) type Pin = Arc<()>;

pub(crate) struct Segments {
    disk: Arc<dyn Disk>,
    config: StoreConfig,
    meter: Meter,
    buffers: Buffers,
    files: Mutex<Files>,
    /// The one used last is on top, so a store with little to do fills one segment.
    idle_lanes: Mutex<Vec<Lane>>,
}

struct Files {
    present: BTreeMap<u32, Weak<()>>,
    /// For reads and holes. Lanes have handles of their own.
    open: VecDeque<(u32, Arc<dyn File>)>,
    next: u32,
}

/// The end of a segment that is being written. As only its holder syncs the file, no other thread
/// can be told of a failure in its place.
struct Lane {
    segment: u32,
    file: Arc<dyn File>,
    pin: Pin,
    end: u64,
    allocated: u64,
    writes: u64,
}

impl Segments {
    /// New segments are numbered from `unused` at the least.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        meter: Meter,
        unused: u32,
    ) -> io::Result<Segments> {
        let present: BTreeMap<_, _> = list(&*disk)?.into_iter().map(|n| (n, Weak::new())).collect();
        let next = present.keys().fold(unused, |next, number| next.max(number.saturating_add(1)));
        let files = Mutex::new(Files { present, open: VecDeque::new(), next });
        let (buffers, idle_lanes) = Default::default();
        Ok(Segments { disk, config, meter, buffers, files, idle_lanes })
    }

    /// Writes and syncs `chunks`, and says where each is.
    pub fn append(&self, chunks: &[&(Chunk, Bytes)]) -> io::Result<(Vec<Extent>, Pin)> {
        let bytes: u64 = chunks.iter().map(|(chunk, _)| u64::from(chunk.size)).sum();
        let voter = &self.config.voter_space;
        let reserve = self.config.reserve_bytes + voter.reserve_bytes();
        let mut spare = self.disk.free_bytes()?.saturating_sub(reserve);
        if let Some(capacity) = self.config.capacity_bytes {
            let capacity = capacity.saturating_sub(voter.used_bytes() + voter.reserve_bytes());
            let used = self.numbers().into_iter().map(|number| match self.file(number) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
                file => file?.used_bytes(),
            });
            spare = spare.min(capacity.saturating_sub(used.sum::<io::Result<u64>>()?));
        }
        if spare <= bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let idle = lock(&self.idle_lanes).pop();
        let mut lane = idle.map_or_else(|| self.start_lane(), Ok)?;
        let layout = Layout::new(lane.segment, lane.end, chunks, &self.buffers);
        let limit = u64::from(self.config.segment_bytes);
        if layout.end > lane.allocated {
            let growth = (lane.allocated / 2).clamp(MIN_GROWTH_BYTES, MAX_GROWTH_BYTES).min(spare);
            lane.allocated = ((lane.allocated + growth).min(limit) / BLOCK * BLOCK).max(layout.end);
            lane.file.allocate(lane.allocated)?;
        }
        lane.file.write_at(lane.end, &layout.parts())?;
        self.meter.add(layout.end - lane.end);
        lane.end = layout.end;
        lane.writes += 1;
        if !planted(Flaw::ClaimBeforeFsync) || lane.writes.is_multiple_of(WRITES_PER_LATE_SYNC) {
            lane.file.sync()?;
        }
        let pin = lane.pin.clone();
        if lane.end < limit {
            lock(&self.idle_lanes).push(lane);
        }
        Ok((layout.extents, pin))
    }

    fn start_lane(&self) -> io::Result<Lane> {
        let pin = Pin::default();
        let mut files = lock(&self.files);
        let segment = files.next;
        files.next += 1;
        let file = self.disk.open(&file_name(segment), Access::Direct)?;
        files.present.insert(segment, Arc::downgrade(&pin));
        drop(files);
        self.disk.sync_names()?;
        Ok(Lane { segment, file, pin, end: 0, allocated: 0, writes: 0 })
    }

    fn file(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        let mut files = lock(&self.files);
        if !files.present.contains_key(&segment) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if let Some((_, file)) = files.open.iter().find(|(open, _)| *open == segment) {
            return Ok(file.clone());
        }
        let file = self.disk.open_read_only(&file_name(segment), Access::Direct)?;
        files.open.truncate(MAX_OPEN_FILES - 1);
        files.open.push_front((segment, file.clone()));
        Ok(file)
    }

    fn writable(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        self.file(segment)?;
        self.disk.open(&file_name(segment), Access::Direct)
    }

    pub fn read(&self, extent: Extent) -> io::Result<Bytes> {
        read(&*self.file(extent.segment)?, extent, &self.buffers)
    }

    /// Gives back the blocks that lie wholly within a dead record.
    pub fn punch(&self, extent: Extent) -> io::Result<()> {
        match extent.own_blocks() {
            blocks if blocks.is_empty() => Ok(()),
            blocks => self.writable(extent.segment)?.punch(blocks.start, blocks.end - blocks.start),
        }
    }

    /// Gives back what an earlier process allocated or wrote past the last record that counts.
    pub fn trim(&self, segment: u32, end: u64) -> io::Result<()> {
        let (file, end) = (self.writable(segment)?, end.next_multiple_of(BLOCK));
        match file.size()?.saturating_sub(end) {
            0 => Ok(()),
            len => file.punch(end, len),
        }
    }

    pub fn numbers(&self) -> Vec<u32> {
        lock(&self.files).present.keys().copied().collect()
    }

    /// Whether the index has heard of every record that it ever will in this segment.
    pub fn is_finished(&self, segment: u32) -> bool {
        lock(&self.files).present.get(&segment).is_some_and(|pin| pin.upgrade().is_none())
    }

    pub fn remove(&self, segment: u32) -> io::Result<()> {
        let mut files = lock(&self.files);
        files.present.remove(&segment);
        files.open.retain(|(open, _)| *open != segment);
        drop(files);
        self.disk.remove(&file_name(segment))
    }
}
