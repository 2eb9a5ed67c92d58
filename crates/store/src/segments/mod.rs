//! The files that hold chunks' bytes.
//!
//! A *segment* is one filling of a file, from front to back. Once all its records are dead, the
//! file is overwritten in place by a segment of the next *generation*, so that in the steady state
//! the file system allocates, zeroes and frees nothing.
//!
//! Nothing is appended to a segment after a restart or an error. Every write starts on a fresh
//! block, so a torn one cannot touch what was synced before it.

mod allocator;
mod appending;
mod budget;
mod reservation;
mod scan;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use chunkcast_disk::{Access, Aligned, BLOCK_BYTES, Disk, File};
use chunkcast_wire::{Chunk, DiskClass, Subtrees};

pub(crate) use self::allocator::FileState;
use self::allocator::{Allocator, Grant, OpenSegment};
pub(crate) use self::appending::{Appended, SEEK_BYTES};
pub(crate) use self::budget::Budget;
use self::budget::Taken;
pub(crate) use self::reservation::Reservation;
pub(crate) use self::scan::{Scanned, TRIES_OF_A_SECTOR, scan};
use crate::buffer::{Buffer, Buffers};
use crate::record::{Extent, Layout, SUBTREES_OFFSET, SegmentId, decode_header};
use crate::{BLOCK, Meter, StoreConfig, check_length, lock};

/// A file is idle once the store has been measured so often since its last use, which takes 2 s.
const IDLE_TICKS: u32 = 8;

/// Starts the name of every file that holds chunks' bytes, and of no other.
pub const SEGMENT_PREFIX: &str = "segment-";

pub(crate) fn file_name(file: u32) -> String {
    format!("{SEGMENT_PREFIX}{file:010}")
}

pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<u32>> {
    let number = |name: &String| {
        name.strip_prefix(SEGMENT_PREFIX)?.parse().ok().filter(|&file| file_name(file) == *name)
    };
    Ok(disk.list()?.iter().filter_map(number).collect())
}

/// The whole blocks that `extents`, which are in order, lie in.
fn blocks_of(extents: &[Extent]) -> Range<u64> {
    let (Some(first), Some(last)) = (extents.first(), extents.last()) else { return 0..0 };
    first.payload().start / BLOCK * BLOCK..last.payload().end.next_multiple_of(BLOCK)
}

/// The blocks that hold nothing but a record's payload.
fn own_blocks(extent: Extent) -> Range<u64> {
    extent.payload().start.next_multiple_of(BLOCK)..extent.payload().end / BLOCK * BLOCK
}

/// The payloads of records that lie close together, unchecked, with one read.
fn read_all(file: &dyn File, extents: &[Extent], buffers: &Buffers) -> io::Result<Vec<Bytes>> {
    let range = blocks_of(extents);
    let mut blocks = buffers.take((range.end - range.start) as usize);
    file.read_at(range.start, &mut blocks)?;
    let blocks = Bytes::from_owner(blocks);
    let payload = |extent: &Extent| {
        let skip = (extent.payload().start - range.start) as usize;
        blocks.slice(skip..skip + extent.size as usize)
    };
    Ok(extents.iter().map(payload).collect())
}

/// A record's payload, unchecked. That of an empty chunk counts only behind a sound header.
pub(crate) fn read(file: &dyn File, extent: Extent, buffers: &Buffers) -> io::Result<Bytes> {
    if extent.size == 0 {
        return read_record(file, extent, buffers).map(|(payload, _)| payload);
    }
    Ok(read_all(file, &[extent], buffers)?.remove(0))
}

/// The same, and whether the record's header is sound.
fn read_record(file: &dyn File, extent: Extent, buffers: &Buffers) -> io::Result<(Bytes, bool)> {
    let size = extent.size + u32::from(extent.header_bytes);
    let mut header =
        read_all(file, &[Extent { header_bytes: 0, size, ..extent }], buffers)?.remove(0);
    let payload = header.split_off(extent.header_bytes.into());
    let found = decode_header(extent.segment.file, extent.start, &header);
    let has_header = found.is_some_and(|(_, found)| found == extent);
    // An empty payload matches its digest anywhere, so only the header shows the record.
    if payload.is_empty() && !has_header {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "its record is gone"));
    }
    Ok((payload, has_header))
}

/// Keeps a segment from being recycled while it has records that the index does not know yet.
pub(crate) type Pin = Arc<()>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Writer {
    Ingest,
    /// May use the last segment's worth of space.
    Compaction,
}

struct Reader {
    number: u32,
    file: Arc<dyn File>,
    idle_ticks: u32,
}

pub(crate) struct Segments {
    disk: Arc<dyn Disk>,
    pub is_in_memory: bool,
    pub class: DiskClass,
    config: StoreConfig,
    meter: Meter,
    buffers: Buffers,
    allocator: Arc<Mutex<Allocator>>,
    readers: Mutex<VecDeque<Reader>>,
    index_bytes: AtomicU64,
    /// The largest chunk that found no room since [`Segments::take_surplus_file`] last looked.
    refused_bytes: AtomicU64,
    /// The same since [`Segments::is_still_refusing`] last found room.
    wanted_bytes: AtomicU64,
    ticks: AtomicU64,
}

impl Segments {
    /// New files are numbered from `unused_file` at the least.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        meter: Meter,
        unused_file: u32,
    ) -> io::Result<Segments> {
        let size = |file| {
            config.pulse.beat();
            Ok((file, disk.open_read_only(&file_name(file), Access::Direct)?.size()?))
        };
        let sizes = list(&*disk)?.into_iter().map(size).collect::<io::Result<_>>()?;
        let mut allocator = Allocator::new(sizes, unused_file, config.open_files / 2);
        allocator.class = config.class_of(&*disk);
        Ok(Segments {
            class: allocator.class,
            allocator: Arc::new(Mutex::new(allocator)),
            is_in_memory: disk.is_in_memory(),
            disk,
            config,
            meter,
            buffers: Buffers::default(),
            readers: Mutex::default(),
            index_bytes: AtomicU64::new(0),
            refused_bytes: AtomicU64::new(0),
            wanted_bytes: AtomicU64::new(0),
            ticks: AtomicU64::new(0),
        })
    }

    /// The index counts against the store's capacity too.
    pub fn set_index_bytes(&self, bytes: u64) {
        self.index_bytes.store(bytes, Relaxed);
    }

    pub fn budget(&self) -> io::Result<Budget> {
        let file_system_free_bytes = self.disk.free_bytes()?;
        Ok(self.budget_of(&lock(&self.allocator), file_system_free_bytes))
    }

    fn budget_of(&self, allocator: &Allocator, file_system_free_bytes: u64) -> Budget {
        let taken = Taken {
            file_bytes: allocator.total_bytes,
            free_file_bytes: allocator.free_bytes,
            index_bytes: self.index_bytes.load(Relaxed),
        };
        Budget::new(&self.config, file_system_free_bytes, taken)
    }

    /// Whether a chunk was refused and there is still no single piece of space that would take it.
    pub fn is_still_refusing(&self, budget: &Budget) -> bool {
        let wanted = self.wanted_bytes.load(Relaxed);
        // One huge chunk must not make a small store full for all others.
        let needed = wanted.min(budget.capacity_bytes / 8) + 2 * BLOCK;
        let is_roomy = |&(_, state): &(u64, FileState)| matches!(state, FileState::Open { room } if room >= needed);
        let has_room = wanted == 0
            || budget.spare_bytes() >= needed as i64
            || budget.spare_bytes() >= 0 && self.survey().values().any(is_roomy);
        if has_room {
            self.wanted_bytes.store(0, Relaxed);
        }
        !has_room
    }

    /// Whether a chunk was refused that would fit if the open segments were packed into fewer files.
    pub fn needs_packing(&self, budget: &Budget) -> bool {
        lock(&self.allocator).packing_makes_room(self.refused_bytes.load(Relaxed), budget)
    }

    /// Finds room for the first of `chunks` at least, if so many segments' worth is spare.
    fn grant(
        &self,
        directory: &str,
        chunks: &[&Chunk],
        writer: Writer,
        min_spare_segments: u64,
    ) -> io::Result<Option<Grant>> {
        let file_system_free_bytes = self.disk.free_bytes()?;
        let mut allocator = lock(&self.allocator);
        let budget = self.budget_of(&allocator, file_system_free_bytes);
        let (budget, allowance) = match writer {
            Writer::Ingest => (budget, budget.spare_bytes()),
            Writer::Compaction => {
                let mut own = budget.for_compaction();
                // The victim is closed by now, so `packing_makes_room` would no longer count it.
                if self.refused_bytes.load(Relaxed) > 0 {
                    // The copies then go to segments that are open already, whatever their directory.
                    own.max_open_segments = 1;
                }
                (own, own.available_bytes())
            }
        };
        if allowance < (min_spare_segments * budget.segment_bytes) as i64 {
            return Ok(None);
        }
        Ok(allocator.grant(directory, writer, chunks, &budget, allowance as u64))
    }

    /// Closes a segment after `error`, which it passes on.
    fn abandon(&self, segment: OpenSegment, error: io::Error) -> io::Error {
        // The first error is the one to report. The size only corrects the accounts.
        let size = segment.file.as_ref().and_then(|file| file.size().ok());
        lock(&self.allocator).abandon(segment, size);
        error
    }

    /// The same after [`Segments::prepare`] has failed. A file that it could not open has not grown.
    fn abandon_unprepared(&self, grant: Grant, error: io::Error) -> io::Error {
        if grant.segment.file.is_some() {
            return self.abandon(grant.segment, error);
        }
        lock(&self.allocator).abandon(grant.segment, Some(grant.size_before));
        error
    }

    /// Opens the granted segment's file, and makes it large enough.
    fn prepare(&self, grant: &mut Grant) -> io::Result<()> {
        let segment = &mut grant.segment;
        let name = || file_name(segment.id.file);
        let file = match &segment.file {
            Some(file) => file,
            None => segment.file.insert(self.disk.open(&name(), Access::Direct)?),
        };
        check_length(&**file, segment.end, name)?;
        if grant.is_new_file {
            if file.size()? > 0 {
                let text = format!("{} has appeared from elsewhere", file_name(segment.id.file));
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, text));
            }
            self.disk.sync_names()?;
        }
        grant.grow_to.map_or(Ok(()), |size| file.allocate(size))
    }

    fn write_layout(&self, segment: &OpenSegment, layout: &Layout<'_>) -> io::Result<()> {
        segment.prepared_file().write_at(layout.start, &layout.parts())?;
        self.meter.add(layout.end - layout.start);
        Ok(())
    }

    fn reader(&self, number: u32) -> io::Result<Arc<dyn File>> {
        let mut readers = lock(&self.readers);
        if let Some(reader) = readers.iter_mut().find(|reader| reader.number == number) {
            reader.idle_ticks = 0;
            return Ok(reader.file.clone());
        }
        if !lock(&self.allocator).contains(number) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let file = self.disk.open_read_only(&file_name(number), Access::Direct)?;
        readers.truncate((self.config.open_files / 8).saturating_sub(1));
        readers.push_front(Reader { number, file: file.clone(), idle_ticks: 0 });
        Ok(file)
    }

    /// Gives back the descriptors that nobody is using. The files are opened again when needed.
    pub fn close_idle_files(&self) {
        lock(&self.readers).clear();
        lock(&self.allocator).close_idle_files();
    }

    /// Closes the files that have become idle, so that descriptors follow the load and not the store's age.
    pub fn on_tick(&self) {
        // A reader has the lock while it opens a file, and no measurement should wait for that.
        if let Ok(mut readers) = self.readers.try_lock() {
            readers.iter_mut().for_each(|reader| reader.idle_ticks += 1);
            readers.retain(|reader| reader.idle_ticks < IDLE_TICKS);
        }
        lock(&self.allocator).on_tick();
        self.ticks.fetch_add(1, Relaxed);
    }

    /// Rises each time that files in use could have become idle.
    pub fn idle_periods(&self) -> u64 {
        self.ticks.load(Relaxed) / u64::from(IDLE_TICKS)
    }

    /// Gives back what follows the open segment in `file`, and says so, if it is idle. It stays open.
    pub fn trim_open(&self, file: u32) -> io::Result<bool> {
        let Some(segment) = lock(&self.allocator).take_idle(file) else { return Ok(false) };
        let trimmed = self.trim(file, segment.end);
        lock(&self.allocator).put_back_idle(segment);
        trimmed.map(|()| true)
    }

    /// Gives back what follows `end`, in a file that nobody may write to.
    pub fn trim(&self, file: u32, end: u64) -> io::Result<()> {
        let size = end.next_multiple_of(BLOCK);
        // Opening a file that has gone missing would make an empty one in its place.
        if self.real_size(file)? > size {
            self.disk.open(&file_name(file), Access::Direct)?.truncate(size)?;
        }
        lock(&self.allocator).set_size(file, size);
        Ok(())
    }

    /// Gives back the blocks that hold only this record's payload. Its header stays, for scans.
    pub fn punch_out(&self, extent: Extent) -> io::Result<()> {
        let (blocks, file) = (own_blocks(extent), extent.segment.file);
        if blocks.is_empty() || self.real_size(file)? < blocks.end {
            return Ok(());
        }
        self.disk.open(&file_name(file), Access::Direct)?.punch_hole(blocks)
    }

    /// Whether the record is as [`Segments::punch_out`] leaves it. One that cannot be read is not.
    pub fn is_punched_out(&self, chunk: &Chunk, extent: Extent) -> bool {
        let blocks = own_blocks(extent);
        let are_zeros = |start: u64, end: u64| {
            let mut bytes = self.buffers.take((end - start) as usize);
            let read =
                self.reader(extent.segment.file).and_then(|it| it.read_at(start, &mut bytes));
            read.is_ok() && bytes.chunks(BLOCK_BYTES).all(|block| block == [0; BLOCK_BYTES])
        };
        // One block tells for nearly all.
        !blocks.is_empty()
            && are_zeros(blocks.start, blocks.start + BLOCK)
            && are_zeros(blocks.start, blocks.end)
            && self.read(extent).is_ok_and(|bytes| !chunk.matches(&bytes))
    }

    pub fn read(&self, extent: Extent) -> io::Result<Bytes> {
        read(&*self.reader(extent.segment.file)?, extent, &self.buffers)
    }

    /// A record's payload, unchecked, and whether its header is sound. Unlike [`Segments::read`],
    /// it fails for a file that has been deleted and is still open.
    pub fn read_record(&self, extent: Extent) -> io::Result<(Bytes, bool)> {
        let file = self.reader(extent.segment.file)?;
        let record = read_record(&*file, extent, &self.buffers)?;
        check_length(&*file, extent.payload().end, || file_name(extent.segment.file))?;
        Ok(record)
    }

    /// Those of a large record, unchecked.
    pub fn read_subtrees(&self, extent: Extent) -> io::Result<Subtrees> {
        let mut block = self.buffers.take(BLOCK as usize);
        self.reader(extent.segment.file)?.read_at(extent.start, &mut block)?;
        Ok(Subtrees::decode(extent.size as usize, &block[SUBTREES_OFFSET..]))
    }

    /// Unchecked bytes of a large record's payload, from the start of a block on. A spare block
    /// follows them.
    pub fn read_part(&self, extent: Extent, part: Range<usize>) -> io::Result<Buffer> {
        let blocks = part.len().next_multiple_of(BLOCK as usize);
        let mut buffer = self.buffers.take(blocks + BLOCK as usize);
        let start = extent.payload().start + part.start as u64;
        self.reader(extent.segment.file)?.read_at(start, &mut buffer[..blocks])?;
        Ok(buffer)
    }

    /// The payloads of records that lie close together in `file`, unchecked.
    pub fn read_all(&self, file: u32, extents: &[Extent]) -> io::Result<Vec<Bytes>> {
        read_all(&*self.reader(file)?, extents, &self.buffers)
    }

    pub fn scan(&self, file: u32, range: Range<u64>) -> io::Result<Scanned> {
        scan(&*self.reader(file)?, file, range)
    }

    /// Whether this store could have written the file's first block, or left it unwritten.
    pub fn begins_as_own(&self, file: u32) -> io::Result<bool> {
        let handle = match self.reader(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
            handle => handle?,
        };
        let size = handle.size()?;
        if size < BLOCK {
            return Ok(size == 0);
        }
        let mut block = Aligned::zeroed(BLOCK as usize);
        handle.read_at(0, &mut block)?;
        Ok(block.iter().all(|&byte| byte == 0) || decode_header(file, 0, &block).is_some())
    }

    /// Takes a closed file out of the accounts, so that it is neither overwritten nor deleted.
    pub fn leave_alone(&self, file: u32) {
        tracing::warn!(name = file_name(file), "keeping a file that the store cannot account for");
        self.forget(file);
    }

    /// Makes records durable that an earlier process wrote. Its sync may have failed, after which
    /// no later one covers those blocks, so they are written again first.
    pub fn make_durable(&self, file: u32, extents: &[Extent]) -> io::Result<()> {
        let range = blocks_of(extents);
        let file = self.disk.open(&file_name(file), Access::Direct)?;
        let mut blocks = self.buffers.take((range.end - range.start) as usize);
        file.read_at(range.start, &mut blocks)?;
        file.write_at(range.start, &[&blocks])?;
        file.sync()
    }

    /// The sizes of at most `count` files, from `first` on, as the accounts have them.
    pub fn sizes_from(&self, first: u32, count: usize) -> Vec<(u32, u64)> {
        lock(&self.allocator).sizes_from(first).take(count).collect()
    }

    /// Of the file that has the name now. 0 if there is none.
    pub fn real_size(&self, file: u32) -> io::Result<u64> {
        match self.disk.open_read_only(&file_name(file), Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            handle => handle?.size(),
        }
    }

    /// Every file's size and state.
    pub fn survey(&self) -> BTreeMap<u32, (u64, FileState)> {
        lock(&self.allocator).survey()
    }

    /// Closes the segment in `file` if it is idle. Returns whether it is now closed and the index
    /// has heard of every record that it ever will there.
    pub fn close(&self, file: u32) -> bool {
        lock(&self.allocator).close(file)
    }

    /// Lets the segment `next` overwrite its file. The journal must have ended the one before it.
    pub fn add_free(&self, next: SegmentId) {
        lock(&self.allocator).add_free(next);
    }

    /// Takes a free file out of use, if its space is better given back to the file system.
    /// Free files of `reusable_bytes` are expected to be written again soon.
    pub fn take_surplus_file(&self, reusable_bytes: u64) -> io::Result<Option<u32>> {
        let budget = self.budget()?;
        let mut allocator = lock(&self.allocator);
        // A chunk that is larger than every free file needs their space in one piece.
        let refused = self.refused_bytes.swap(0, Relaxed);
        let needed = if refused == 0 { 0 } else { (refused + 2 * BLOCK) as i64 };
        let makes_room = budget.growth_bytes < needed && budget.spare_bytes() >= needed;
        if makes_room || allocator.packing_makes_room(refused, &budget) {
            self.refused_bytes.fetch_max(refused, Relaxed);
        }
        // Space that was set aside for the store is its own to keep. Otherwise it keeps what it
        // expects to write again, and a segment for compaction. That is never more than it has in
        // use, so nothing is left once all is retired.
        let used_bytes = allocator.total_bytes - allocator.free_bytes;
        let kept_bytes = reusable_bytes.saturating_add(budget.segment_bytes).min(used_bytes);
        let is_hoarding = self.config.capacity_bytes.is_none() && allocator.free_bytes > kept_bytes;
        let is_surplus = budget.growth_bytes < 0 || makes_room || is_hoarding;
        Ok(if is_surplus { allocator.take_oldest_free() } else { None })
    }

    fn forget(&self, file: u32) {
        let mut readers = lock(&self.readers);
        lock(&self.allocator).forget(file);
        readers.retain(|reader| reader.number != file);
    }

    /// Deletes a closed file that holds no copy.
    pub fn remove(&self, file: u32) -> io::Result<()> {
        self.forget(file);
        match self.disk.remove(&file_name(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}
