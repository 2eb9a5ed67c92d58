//! This disk's copy of the [catalogue](chunkcast_wire::CatalogueEntry).
//!
//! The file `catalogue` is only appended to, and `standing` says which of its bytes count. Another log's
//! catalogue is written after those as a draft. One write of `standing` then puts it in their place.
//!
//! A record is a CRC-32C, a length (u32), and a [`SavedEntry`].

use std::io;

use bytes::Bytes;
use chunkcast_disk::{Access, Disk, is_damage, is_full};
use chunkcast_wire::{
    CatalogueEntry, CataloguePosition, Digest, DiskName, Fact, Founding, SavedCatalogue,
    SavedEntry, SavedPage, codec,
};
use serde::{Deserialize, Serialize};

use crate::BLOCK;

const FILE: &str = "catalogue";
/// The longest record fits in this.
const PAGE_BYTES: u64 = 128 << 10;
/// At least so much is allocated beyond the last record, so that a full disk still takes the orders that
/// make room on it. That is about 500 of them.
const RESERVE_BYTES: u64 = 64 << 10;
/// A catalogue is compacted each time that it has doubled, between these sizes. Compaction takes about four
/// times the file's size in memory, so a larger one is left to the next `recover`.
const COMPACTED_BYTES: std::ops::Range<u64> = 256 << 10..64 << 20;

/// Entries for a disk to save. They are of the log that the same job binds it to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CataloguePart {
    /// For a disk that has no name yet, or must give up the one that it has.
    pub name: DiskName,
    pub renames: bool,
    pub first: u64,
    pub entries: Vec<CatalogueEntry>,
    /// The disk keeps an earlier log's catalogue until it has so many entries of this one.
    pub begun: u64,
    pub firm: u64,
}

/// How far a disk's catalogue has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogueState {
    pub name: DiskName,
    pub position: Option<CataloguePosition>,
    pub firm: u64,
    /// Until it is replaced, a recovery may need what is left of it.
    pub is_damaged: bool,
    /// A restart drops it.
    #[serde(skip)]
    pub draft: Option<CataloguePosition>,
}

impl CatalogueState {
    /// How many entries of this log count.
    pub fn length_in(&self, epoch: Founding) -> Option<u64> {
        self.position.filter(|it| it.epoch == epoch && !self.is_damaged).map(|it| it.length)
    }

    /// The first entry of this log that the disk lacks.
    pub fn next_in(&self, epoch: Founding) -> u64 {
        let drafted = self.draft.filter(|it| it.epoch == epoch).map_or(0, |it| it.length);
        self.length_in(epoch).unwrap_or(drafted)
    }

    /// The state once `part` is saved. A disk passes over the entries that it has, and never leaves a gap.
    pub fn after(self, epoch: Founding, part: &CataloguePart) -> CatalogueState {
        let (had, end) = (self.next_in(epoch), part.first + part.entries.len() as u64);
        let length = if part.first <= had { had.max(end) } else { had };
        let position = Some(CataloguePosition { epoch, length });
        if length < part.begun.max(1) || position < self.position {
            let draft = position.filter(|_| self.length_in(epoch).is_none());
            return CatalogueState { draft, ..self };
        }
        let known = if self.position.is_some_and(|it| it.epoch == epoch) { self.firm } else { 0 };
        let name = if self.name == 0 || part.renames { part.name } else { self.name };
        let firm = known.max(part.firm).min(length);
        CatalogueState { name, position, firm, is_damaged: false, draft: None }
    }
}

/// A stretch of whole records.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Extent {
    start: u64,
    end: u64,
    checksum: u32,
    /// The start of the digest of the last order's certificate.
    last_signer: Option<[u8; 16]>,
}

/// What `standing` says of the file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogueFile {
    pub state: CatalogueState,
    extent: Extent,
    /// The extent's size after the last compaction.
    compacted_bytes: u64,
    #[serde(skip)]
    draft: Extent,
}

impl Extent {
    fn after(earlier: Extent) -> Extent {
        Extent { start: earlier.end, end: earlier.end, ..Extent::default() }
    }

    fn bytes(&self) -> u64 {
        self.end - self.start
    }

    fn append<'a>(
        mut self,
        disk: &dyn Disk,
        entries: impl Iterator<Item = (u64, &'a CatalogueEntry)>,
    ) -> io::Result<Extent> {
        let mut records = Vec::new();
        entries.for_each(|(number, entry)| self.encode(number, entry.clone(), &mut records));
        if records.is_empty() {
            return Ok(self);
        }
        let (file, end) = (disk.open(FILE, Access::Buffered)?, self.end + records.len() as u64);
        if file.size()? < end + RESERVE_BYTES {
            let reserved = file.allocate((end + 2 * RESERVE_BYTES).next_multiple_of(BLOCK));
            reserved.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        }
        file.write_at(self.end, &[&records])?;
        file.sync()?;
        if self.bytes() == 0 {
            disk.sync_names()?;
        }
        Ok(Extent { end, checksum: crc32c::crc32c_append(self.checksum, &records), ..self })
    }

    fn encode(&mut self, number: u64, mut entry: CatalogueEntry, records: &mut Vec<u8>) {
        let mut has_same_signer = false;
        if let Fact::Order { order, .. } = &mut entry.fact {
            let signer = Digest::of(&order.certificate).0.first_chunk().copied();
            has_same_signer = std::mem::replace(&mut self.last_signer, signer) == signer;
            if has_same_signer {
                order.certificate = Bytes::new();
            }
        }
        let body = codec::encode(&SavedEntry { number, entry, has_same_signer });
        records.extend(crc32c::crc32c_append(1, &body).to_le_bytes());
        records.extend((body.len() as u32).to_le_bytes());
        records.extend(body);
    }
}

impl CatalogueFile {
    /// Writes what is new in `part`. The result counts once `standing` has it.
    pub fn with(
        self,
        disk: &dyn Disk,
        epoch: Founding,
        part: &CataloguePart,
    ) -> io::Result<CatalogueFile> {
        let (had, state) = (self.state.next_in(epoch), self.state.after(epoch, part));
        let is_own = self.state.length_in(epoch).is_some();
        let extent = match had {
            _ if is_own => self.extent,
            0 => Extent::after(self.extent),
            _ => self.draft,
        };
        let new = (part.first..)
            .zip(&part.entries)
            .filter(|it| (had..state.next_in(epoch)).contains(&it.0));
        let extent = extent.append(disk, new)?;
        if state.draft.is_some() {
            return Ok(CatalogueFile { state, draft: extent, ..self });
        }
        let compacted_bytes = if is_own { self.compacted_bytes } else { 0 };
        let whole = CatalogueFile { state, extent, compacted_bytes, ..self };
        if !COMPACTED_BYTES.contains(&extent.bytes()) || extent.bytes() < 2 * compacted_bytes {
            return Ok(whole);
        }
        match whole.compacted(disk, epoch) {
            Err(error) if !is_full(&error) && !is_damage(&error) => Err(error),
            result => {
                Ok(result.unwrap_or(CatalogueFile { compacted_bytes: extent.bytes(), ..whole }))
            }
        }
    }

    fn compacted(self, disk: &dyn Disk, epoch: Founding) -> io::Result<CatalogueFile> {
        let (mut all, mut next) = (SavedCatalogue::new(epoch, self.state.firm), Some(0));
        while let Some(offset) = next {
            let page = self.read(disk, offset)?.ok_or(io::ErrorKind::InvalidData)?;
            next = page.next;
            all.add_page(page);
        }
        let count = all.entries.len();
        all.compact();
        let entries = all.entries.iter().map(|(&number, entry)| (number, entry));
        let extent = match all.entries.len() < count {
            true => Extent::after(self.extent).append(disk, entries)?,
            false => self.extent,
        };
        Ok(CatalogueFile { extent, compacted_bytes: extent.bytes(), ..self })
    }

    /// Gives back the space of `old`, if this has replaced it.
    pub fn free(&self, disk: &dyn Disk, old: &CatalogueFile) -> io::Result<()> {
        match self.extent.start / BLOCK * BLOCK {
            end if end > old.extent.start => disk.open(FILE, Access::Buffered)?.punch_hole(0..end),
            _ => Ok(()),
        }
    }

    /// The records from `offset` on, which is 0 or the end of an earlier page. `None` if the first of them
    /// is damaged, or has been replaced.
    pub fn read(&self, disk: &dyn Disk, offset: u64) -> io::Result<Option<SavedPage>> {
        let Extent { start, end, .. } = self.extent;
        let offset = if offset == 0 { start } else { offset };
        let Some(position) = self.state.position.filter(|_| (start..end).contains(&offset)) else {
            return Ok(None);
        };
        let mut bytes = vec![0; (end - offset).min(PAGE_BYTES) as usize];
        disk.open_read_only(FILE, Access::Buffered)?.read_at(offset, &mut bytes)?;
        let (mut records, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((record, after)) = decode_record(rest) {
            records.push(record);
            rest = after;
        }
        let next = Some(offset + (bytes.len() - rest.len()) as u64).filter(|&it| it < end);
        Ok(Some(SavedPage { epoch: position.epoch, records, next })
            .filter(|it| !it.records.is_empty()))
    }

    /// Reads all of it from the device.
    pub fn has_rotted(&self, disk: &dyn Disk) -> io::Result<bool> {
        let Extent { start, end, checksum, .. } = self.extent;
        if start == end || self.state.is_damaged {
            return Ok(false);
        }
        let read = disk.open_read_only(FILE, Access::Buffered).and_then(|file| {
            file.drop_cache()?;
            (start..end).step_by(PAGE_BYTES as usize).try_fold(0, |sum, offset| {
                let mut bytes = vec![0; (end - offset).min(PAGE_BYTES) as usize];
                file.read_at(offset, &mut bytes).map(|()| crc32c::crc32c_append(sum, &bytes))
            })
        });
        match read {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => Ok(true),
            read => Ok(read? != checksum),
        }
    }
}

fn decode_record(bytes: &[u8]) -> Option<(SavedEntry, &[u8])> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (crc32c::crc32c_append(1, body) == u32::from_le_bytes(*checksum)).then_some(())?;
    Some((codec::decode(body).ok()?, rest))
}

#[cfg(test)]
mod tests;
