//! Table files: rows in order of key, written once and never changed.
//!
//! A file is a series of *partitions* and then a top-level index of them. A partition is up to 64
//! blocks of rows, followed by an index of those blocks and a Bloom filter of their keys. A lookup
//! that finds nothing cached therefore reads a few kilobytes, however large the file is. Blocks of
//! rows are left to the operating system's cache.
//!
//! Every piece ends in a CRC-32C that also covers the file's number and the piece's offset, so a
//! misplaced write is caught like a flipped bit.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::block::{BlockBuilder, BlockReader};
use super::filter::{BloomFilter, KeyHash};
use super::{damaged, decode, encode};
use crate::{Access, Disk, File};

const BLOCK_BYTES: usize = 4096;
const BLOCKS_PER_PARTITION: usize = 64;
/// About what a full partition's index and filter take in memory.
const PARTITION_MEMORY_BYTES: u64 = 8 << 10;
const WRITE_BYTES: usize = 1 << 20;
static MAX_OPEN_FILES: AtomicUsize = AtomicUsize::new(128);

/// The tables that the process opens from now on keep at most `files` open between reads.
pub fn limit_files_of_each_table(files: usize) {
    MAX_OPEN_FILES.store(files.max(1), Relaxed);
}
const CHECKSUM_BYTES: usize = 4;

/// Where a piece lies in its file, with its checksum.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    pub offset: u64,
    pub len: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

/// The last key of each of a series of pieces, and where they lie.
#[derive(Default, Serialize, Deserialize)]
struct Index {
    keys: Vec<u8>,
    entries: Vec<IndexEntry>,
}

#[derive(Serialize, Deserialize)]
struct IndexEntry {
    key_start: u32,
    key_end: u32,
    extent: Extent,
}

impl Index {
    fn push(&mut self, last_key: &[u8], extent: Extent) {
        let key_start = self.keys.len() as u32;
        self.keys.extend_from_slice(last_key);
        self.entries.push(IndexEntry { key_start, key_end: self.keys.len() as u32, extent });
    }

    /// The number of the only piece that can hold `key`, which is past the end if none can.
    fn find(&self, key: &[u8]) -> usize {
        let last_key = |it: &IndexEntry| self.keys.get(it.key_start as usize..it.key_end as usize);
        self.entries.partition_point(|entry| last_key(entry) < Some(key))
    }

    fn extent(&self, number: usize) -> Option<Extent> {
        self.entries.get(number).map(|entry| entry.extent)
    }
}

#[derive(Serialize, Deserialize)]
struct Partition {
    blocks: Index,
    filter: BloomFilter,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(u64, usize), Arc<Partition>> for ByMemory {
    fn weight(&self, _: &(u64, usize), partition: &Arc<Partition>) -> u64 {
        let Partition { blocks, filter } = &**partition;
        let index = blocks.keys.len() + size_of_val(&blocks.entries[..]);
        (size_of::<Partition>() + index + filter.memory_bytes()) as u64
    }
}

/// A table's folder, with bounded caches of open files and of partitions' indexes and filters.
pub(super) struct Folder {
    pub disk: Arc<dyn Disk>,
    handles: Cache<u64, Arc<dyn File>>,
    partitions: Cache<(u64, usize), Arc<Partition>, ByMemory>,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, memory_bytes: u64) -> Folder {
        let memory_bytes = memory_bytes.max(1 << 20);
        let items = (memory_bytes / PARTITION_MEMORY_BYTES) as usize;
        let partitions = Cache::with_weighter(items, memory_bytes, ByMemory);
        Folder { disk, handles: Cache::new(MAX_OPEN_FILES.load(Relaxed)), partitions }
    }

    /// Removes a file that nobody reads any more. It is no error if it is gone already.
    pub fn remove(&self, file: FileInfo) -> io::Result<()> {
        // The last close of a removed file frees its space, which must not fall to a reader.
        self.handles.remove(&file.number);
        for partition in 0..file.partitions {
            self.partitions.remove(&(file.number, partition));
        }
        match self.disk.remove(&file_name(file.number)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Opens the file that has the name now, if that is as long as it should be.
    pub fn open_whole(&self, name: &str, bytes: u64) -> io::Result<Arc<dyn File>> {
        match self.disk.open_read_only(name, Access::Buffered) {
            Ok(file) if file.size()? < bytes => Err(damaged(format!("{name} is cut short"))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(damaged(format!("its file {name} is missing")))
            }
            result => result,
        }
    }

    /// Reads every piece of the file from the device.
    pub fn verify(&self, info: FileInfo, on_progress: &dyn Fn()) -> io::Result<()> {
        self.open_whole(&file_name(info.number), info.bytes())?.drop_cache()?;
        let (uncached, file) = (Folder::new(self.disk.clone(), 0), TableFile::new(info));
        for number in 0..info.partitions {
            let partition = file.partition(&uncached, number)?;
            for block in partition.iter().flat_map(|it| &it.blocks.entries) {
                uncached.read(info.number, block.extent)?;
            }
            on_progress();
        }
        Ok(())
    }

    fn read(&self, file: u64, extent: Extent) -> io::Result<Vec<u8>> {
        let open = || self.disk.open_read_only(&file_name(file), Access::Buffered);
        let handle = self.handles.get_or_insert_with(&file, open)?;
        let fault = |what| damaged(format!("{} {what} at byte {}", file_name(file), extent.offset));
        let mut bytes = vec![0; extent.len as usize];
        match handle.read_at(extent.offset, &mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(fault("is cut short"))
            }
            result => result,
        }?;
        match bytes.split_last_chunk() {
            Some((piece, saved)) if *saved == checksum(file, extent.offset, piece) => {
                bytes.truncate(piece.len());
                Ok(bytes)
            }
            _ => Err(fault("has a wrong checksum")),
        }
    }
}

fn checksum(file: u64, offset: u64, piece: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let place = crc32c::crc32c([file, offset].map(u64::to_le_bytes).as_flattened());
    crc32c::crc32c_append(place, piece).to_le_bytes()
}

pub(super) fn file_name(number: u64) -> String {
    format!("{number:010}.rows")
}

pub(super) fn file_number(name: &str) -> Option<u64> {
    name.strip_suffix(".rows")?.parse().ok()
}

/// What the manifest says of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FileInfo {
    pub number: u64,
    partitions: usize,
    top_index: Extent,
}

impl FileInfo {
    /// For a file that was never finished, or that no manifest names.
    pub fn unknown(number: u64) -> FileInfo {
        FileInfo { number, partitions: 0, top_index: Extent { offset: 0, len: 0 } }
    }

    pub fn bytes(&self) -> u64 {
        self.top_index.end()
    }
}

/// A finished file. It stays on the disk for as long as anybody holds this.
pub(super) struct TableFile {
    pub info: FileInfo,
    top_index: OnceLock<Index>,
}

impl TableFile {
    pub fn new(info: FileInfo) -> Arc<TableFile> {
        Arc::new(TableFile { info, top_index: OnceLock::new() })
    }

    /// The block that can hold `key`, unless the filter rules the key out.
    pub fn block_for(
        &self,
        folder: &Folder,
        key: &[u8],
        hash: KeyHash,
    ) -> io::Result<Option<Extent>> {
        let partition = self.partition(folder, self.top_index(folder)?.find(key))?;
        let partition = partition.filter(|partition| partition.filter.may_contain(hash));
        Ok(partition.and_then(|partition| partition.blocks.extent(partition.blocks.find(key))))
    }

    pub fn read_block(&self, folder: &Folder, extent: Extent) -> io::Result<BlockReader> {
        folder.read(self.info.number, extent).map(BlockReader::new)
    }

    fn top_index(&self, folder: &Folder) -> io::Result<&Index> {
        if let Some(index) = self.top_index.get() {
            return Ok(index);
        }
        let index = decode(&folder.read(self.info.number, self.info.top_index)?)?;
        Ok(self.top_index.get_or_init(|| index))
    }

    fn partition(&self, folder: &Folder, number: usize) -> io::Result<Option<Arc<Partition>>> {
        let Some(extent) = self.top_index(folder)?.extent(number) else { return Ok(None) };
        let read = || decode(&folder.read(self.info.number, extent)?).map(Arc::new);
        folder.partitions.get_or_insert_with(&(self.info.number, number), read).map(Some)
    }
}

/// Stands on one row of a file.
pub(super) struct FileCursor<'a> {
    folder: &'a Folder,
    file: &'a TableFile,
    partition: Arc<Partition>,
    partition_number: usize,
    block_number: usize,
    pub block: Extent,
    pub row: BlockReader,
}

impl<'a> FileCursor<'a> {
    /// Stands on the first row whose key is at least `key`, if there is one.
    pub fn seek(folder: &'a Folder, file: &'a TableFile, key: &[u8]) -> io::Result<Option<Self>> {
        let partition_number = file.top_index(folder)?.find(key);
        let Some(partition) = file.partition(folder, partition_number)? else { return Ok(None) };
        let block_number = partition.blocks.find(key);
        let mismatch = || damaged("an index does not match its rows");
        let block = partition.blocks.extent(block_number).ok_or_else(mismatch)?;
        let mut row = file.read_block(folder, block)?;
        if !row.seek(key)? {
            return Err(mismatch());
        }
        Ok(Some(FileCursor { folder, file, partition, partition_number, block_number, block, row }))
    }

    /// Moves to the next row. Returns whether there is one.
    pub fn advance(&mut self) -> io::Result<bool> {
        while !self.row.advance()? {
            self.block_number += 1;
            let block = loop {
                if let Some(block) = self.partition.blocks.extent(self.block_number) {
                    break block;
                }
                self.partition_number += 1;
                self.block_number = 0;
                match self.file.partition(self.folder, self.partition_number)? {
                    Some(partition) => self.partition = partition,
                    None => return Ok(false),
                }
            };
            self.row = self.file.read_block(self.folder, block)?;
            self.block = block;
        }
        Ok(true)
    }
}

pub(super) struct FileWriter {
    number: u64,
    handle: Arc<dyn File>,
    written: u64,
    unwritten: Vec<u8>,
    block: BlockBuilder,
    /// The finished blocks of the open partition, and the hashes of all its keys.
    blocks: Index,
    hashes: Vec<KeyHash>,
    partitions: Index,
}

impl FileWriter {
    /// No file may have this number yet.
    pub fn create(folder: &Folder, number: u64) -> io::Result<FileWriter> {
        Ok(FileWriter {
            number,
            handle: folder.disk.open(&file_name(number), Access::Buffered)?,
            written: 0,
            unwritten: Vec::new(),
            block: BlockBuilder::default(),
            blocks: Index::default(),
            hashes: Vec::new(),
            partitions: Index::default(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    pub fn last_key(&self) -> &[u8] {
        &self.block.last_key
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        assert!(key > self.last_key(), "keys are not empty, and come in rising order");
        // A large row thus has a block of its own, which lookups of its neighbours never read.
        if self.block.bytes.len() + value.map_or(0, <[u8]>::len) >= BLOCK_BYTES {
            self.end_block();
            if self.blocks.entries.len() == BLOCKS_PER_PARTITION {
                self.end_partition();
            }
            if self.unwritten.len() >= WRITE_BYTES {
                self.write_out()?;
            }
        }
        self.block.push(key, value);
        self.hashes.push(KeyHash::of(key));
        Ok(())
    }

    /// The contents are durable when it returns, but the file's name is not yet.
    pub fn finish(mut self) -> io::Result<FileInfo> {
        self.end_block();
        self.end_partition();
        let top_index = self.append(&encode(&self.partitions));
        self.write_out()?;
        self.handle.sync()?;
        Ok(FileInfo { number: self.number, partitions: self.partitions.entries.len(), top_index })
    }

    fn end_block(&mut self) {
        let mut bytes = std::mem::take(&mut self.block.bytes);
        if !bytes.is_empty() {
            let extent = self.append(&bytes);
            self.blocks.push(&self.block.last_key, extent);
        }
        bytes.clear();
        self.block.bytes = bytes;
    }

    fn end_partition(&mut self) {
        let filter = BloomFilter::new(&self.hashes);
        let partition = Partition { blocks: std::mem::take(&mut self.blocks), filter };
        let extent = self.append(&encode(&partition));
        self.partitions.push(&self.block.last_key, extent);
        self.hashes.clear();
    }

    fn append(&mut self, piece: &[u8]) -> Extent {
        let offset = self.bytes();
        self.unwritten.extend_from_slice(piece);
        self.unwritten.extend_from_slice(&checksum(self.number, offset, piece));
        let len = u32::try_from(piece.len() + CHECKSUM_BYTES).expect("no row has 4 GiB");
        Extent { offset, len }
    }

    fn write_out(&mut self) -> io::Result<()> {
        self.handle.write_at(self.written, &[&self.unwritten])?;
        self.written = self.bytes();
        self.unwritten.clear();
        Ok(())
    }
}
