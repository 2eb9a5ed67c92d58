//! The format of one record of the log.

use bytes::Bytes;
use chunkcast_wire::codec;
use serde::{Deserialize, Serialize};

use crate::Seats;
use crate::log::{Entry, LogId, Mark, NO_DIGEST};

const MAGIC: [u8; 4] = *b"ccl1";
/// Magic, number, the body's length and checksum, and the checksum of these.
pub(crate) const HEADER_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// Replaces all that follows `after`. If the log does not hold `after`, it starts again there.
#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub state: HardState,
    pub after: Mark,
    pub entries: Vec<Entry>,
}

/// A record on disk, but for its digests. Those follow, unless it is from before there were any.
pub(super) type Stored = (HardState, LogId, Vec<(u64, Bytes, Option<Box<Seats>>)>);

impl Record {
    pub fn last(&self) -> LogId {
        let term = self.entries.last().map_or(self.after.id.term, |entry| entry.term);
        LogId { term, index: self.after.id.index + self.entries.len() as u64 }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let entries = self.entries.iter().map(|it| (it.term, it.command.clone(), it.seats.clone()));
        let stored: Stored = (self.state, self.after.id, entries.collect());
        let digests = self.entries.iter().map(|entry| entry.digest);
        codec::encode(&(stored, Vec::from_iter([self.after.digest].into_iter().chain(digests))))
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Record> {
        let old = || codec::decode(bytes).map(|stored| (stored, Vec::new()));
        let ((state, id, entries), digests): (Stored, Vec<u32>) =
            codec::decode(bytes).or_else(|_| old()).ok()?;
        let mut digests = digests.into_iter().chain(std::iter::repeat(NO_DIGEST));
        let after = Mark { id, digest: digests.next()? };
        let entry = |((term, command, seats), digest)| Entry { term, command, seats, digest };
        Some(Record {
            state,
            after,
            entries: entries.into_iter().zip(digests).map(entry).collect(),
        })
    }
}

pub(super) fn header(number: u64, body: &[u8], salt: u32) -> [u8; HEADER_BYTES] {
    let len = u32::try_from(body.len()).expect("the backlog is bounded");
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&MAGIC);
    header[4..12].copy_from_slice(&number.to_le_bytes());
    header[12..16].copy_from_slice(&len.to_le_bytes());
    header[16..20].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
    let sum = crc32c::crc32c_append(salt, &header[..20]);
    header[20..].copy_from_slice(&sum.to_le_bytes());
    header
}

/// The number and body of the intact record at the start of `bytes`, if there is one. With no salt, only its
/// body is checked.
pub(super) fn intact(bytes: &[u8], salt: Option<u32>) -> Option<(u64, &[u8])> {
    let (found, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let fails = |salt| found[20..] != crc32c::crc32c_append(salt, &found[..20]).to_le_bytes();
    if found[..4] != MAGIC || salt.is_some_and(fails) {
        return None;
    }
    let number = u64::from_le_bytes(found[4..12].try_into().ok()?);
    let body = rest.get(..u32::from_le_bytes(found[12..16].try_into().ok()?) as usize)?;
    (found[16..20] == crc32c::crc32c(body).to_le_bytes()).then_some((number, body))
}
