//! Reading the log's files, and telling a torn tail from damage.

use std::io;
use std::ops::Range;

use chunkcast_disk::{Access, BLOCK_BYTES, Disk, is_unreadable};

use super::first_number;
use super::record::{HEADER_BYTES, HardState, Record, intact};
use crate::NoteBytes;
use crate::log::Log;

/// The log as far as its first damaged record, and the intact records beyond that. It writes nothing.
/// If the salt is lost with the seat, a command that imitates a record can pass for one of the latter.
pub(crate) fn read_intact(
    disk: &dyn Disk,
    salt: Option<u32>,
) -> io::Result<(HardState, Log, Vec<Record>)> {
    let (mut replay, mut beyond, mut is_damaged) = (Replay::default(), Vec::new(), false);
    for name in disk.list()? {
        let Some(first) = first_number(&name) else { continue };
        let bytes = read_around_bad_sectors(disk, &name)?;
        is_damaged = is_damaged || replay.segment(first, &bytes, salt).is_err();
        if is_damaged {
            let found = (0..bytes.len()).filter_map(|offset| intact(&bytes[offset..], salt));
            let unplayed = found.filter(|(number, _)| Some(*number) >= replay.next_number);
            beyond.extend(unplayed.filter_map(|(_, body)| Record::decode(body)));
        }
    }
    Ok((replay.state, replay.log, beyond))
}

/// A block that the device cannot read comes as zeros.
fn read_around_bad_sectors(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_read_only(name, Access::Buffered)?;
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
        match file.read_at(offset, block) {
            Err(error) if is_unreadable(&error) => block.fill(0),
            read => read?,
        }
    }
    Ok(bytes)
}

pub(super) fn verify_segment(
    disk: &dyn Disk,
    name: &str,
    numbers: Range<u64>,
    salt: u32,
) -> io::Result<()> {
    let file = disk.open_read_only(name, Access::Buffered)?;
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let mut rest = &bytes[..];
    for number in numbers {
        let Some((_, body)) = intact(rest, Some(salt)).filter(|(found, _)| *found == number) else {
            let text = format!("record {number} of {name} is damaged");
            return Err(io::Error::new(io::ErrorKind::InvalidData, text));
        };
        rest = &rest[HEADER_BYTES + body.len()..];
    }
    Ok(())
}

/// Leaves out the zeros at the end, but for less than a block of them.
pub(super) fn without_reserve(bytes: &[u8]) -> &[u8] {
    let zeros = bytes.rchunks(BLOCK_BYTES).take_while(|it| **it == [0; BLOCK_BYTES][..it.len()]);
    &bytes[..bytes.len() - zeros.map(<[u8]>::len).sum::<usize>()]
}

#[derive(Default)]
pub(super) struct Replay {
    pub next_number: Option<u64>,
    pub state: HardState,
    pub log: Log,
    pub newest: [NoteBytes; 2],
}

/// Where a file's last intact record is.
pub(super) struct SegmentEnd {
    pub offset: usize,
    pub len: usize,
    pub highest_index: u64,
}

impl Replay {
    pub fn segment(
        &mut self,
        first: u64,
        bytes: &[u8],
        salt: Option<u32>,
    ) -> Result<Option<SegmentEnd>, &'static str> {
        if *self.next_number.get_or_insert(first) != first {
            return Err("records before it are missing");
        }
        let (mut offset, mut end) = (0, None::<SegmentEnd>);
        while let Some((number, body)) = intact(&bytes[offset..], salt) {
            let record = Record::decode(body).ok_or("a record cannot be decoded")?;
            if Some(number) != self.next_number || record.after.id.index > u64::MAX / 2 {
                return Err("a record is out of place");
            }
            let highest_index = record.last().index.max(end.map_or(0, |end| end.highest_index));
            let len = HEADER_BYTES + body.len();
            end = Some(SegmentEnd { offset, len, highest_index });
            self.newest = [*bytes[offset..].first_chunk().expect("it is intact"), self.newest[0]];
            offset += len;
            self.next_number = number.checked_add(1);
            self.state = record.state;
            if !self.log.reaches(record.after) {
                self.log = Log::starting_after(record.after);
            }
            self.log.splice(record.after.id.index, record.entries);
        }
        let written = offset..offset + without_reserve(&bytes[offset..]).len();
        if written.into_iter().any(|later| intact(&bytes[later..], salt).is_some()) {
            return Err("a record fails its checksum, and is not the last");
        }
        Ok(end)
    }
}
