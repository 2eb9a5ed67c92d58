//! Stand-ins for chunks' bytes, for runs that write more than memory could hold.
//!
//! Every packet still goes through the real protocol. Only payloads are not made, copied or hashed.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::LazyLock;

use bytes::Bytes;
use chunkcast_store::{CatalogueState, Copy, Done, Failure, Identity, Job, LogBinding, Recovered};
use chunkcast_wire::{
    Assembler, Assembly, Chunk, ChunkId, Digest, LogPosition, MAX_CHUNK_BYTES, Mark, Placement,
    Receipt, Record, Space,
};
use chunkcast_workload::{Payload, mix};

/// What the real store rounds a record up to, header included.
const RECORD_BYTES: u64 = chunkcast_disk::BLOCK_BYTES as u64;

fn record_bytes(chunk: &Chunk) -> u64 {
    (u64::from(chunk.size) + 1).next_multiple_of(RECORD_BYTES)
}
/// The real store calls itself full when less than about a segment is left.
const UNUSABLE_BYTES: u64 = 16 << 20;

static ZEROS: LazyLock<&[u8]> = LazyLock::new(|| vec![0; MAX_CHUNK_BYTES].leak());

pub fn bytes(size: usize) -> Bytes {
    Bytes::from_static(&ZEROS[..size])
}

pub fn digest(payload: &Payload) -> Digest {
    let word = |at: usize| mix(&[payload.key, payload.size.into(), at as u64]).to_le_bytes();
    Digest(std::array::from_fn(|at| word(at / 8)[at % 8]))
}

struct Nothing {
    size: usize,
    /// Only a batch that ends in its list of chunks has bytes other than zeros.
    kept: Option<Vec<u8>>,
}

impl Assembly for Nothing {
    fn put(&mut self, offset: usize, piece: &[u8]) {
        let may_be_list = offset + piece.len() + usize::from(u16::MAX) > self.size;
        if may_be_list
            && !ZEROS.as_ptr_range().contains(&piece.as_ptr())
            && !ZEROS.starts_with(piece)
        {
            self.kept.get_or_insert_with(|| vec![0; self.size]).put(offset, piece);
        }
    }

    fn prefix(&mut self, len: usize) -> Bytes {
        bytes(len)
    }

    fn finish(self: Box<Self>) -> Bytes {
        self.kept.map_or_else(|| bytes(self.size), Bytes::from)
    }
}

pub fn assembler() -> Assembler {
    Box::new(|size| Box::new(Nothing { size, kept: None }))
}

#[derive(Clone, Copy, Default)]
pub struct Held {
    pub noted: Option<Placement>,
    pub rotten: bool,
    /// The store's count of writes when it came.
    stored_at: u64,
}

/// A store that is only an index. Each job is durable as soon as it is run.
#[derive(Clone, Default)]
pub struct HollowStore {
    pub copies: BTreeMap<Chunk, Held>,
    receipts: BTreeMap<Chunk, Box<Receipt>>,
    pub used_bytes: u64,
    identity: Identity,
    writes: u64,
    walk_began_at: u64,
    map: Option<Bytes>,
    log_binding: LogBinding,
    /// The entries are not kept, so no recovery can read them.
    catalogue: CatalogueState,
    position: Option<LogPosition>,
}

impl HollowStore {
    pub fn recovered(&self) -> Recovered {
        let undecided =
            self.copies.iter().filter(|(_, held)| held.noted.is_none_or(Placement::is_provisional));
        let undecided = undecided.map(|(chunk, _)| chunk.clone()).collect();
        let (identity, map) = (self.identity, self.map.clone());
        Recovered {
            served: Vec::new(),
            scrub_cursor: None,
            identity,
            mark: self.mark(),
            map,
            log_binding: self.log_binding,
            catalogue: self.catalogue,
            position: self.position,
            undecided,
            read_only: false,
            class: Default::default(),
        }
    }

    /// Adds what the real store would have written to `bytes_written`.
    pub fn run(
        &mut self,
        job: Job,
        capacity: u64,
        bytes_written: &mut u64,
    ) -> Result<Done, Failure> {
        match job {
            Job::Keep { chunk, .. } if self.good(&chunk).is_ok() => {
                Ok(Done::Kept { mark: self.mark() })
            }
            Job::Keep { chunk, .. } if self.used_bytes + record_bytes(&chunk) > capacity => {
                Err(Failure::Full)
            }
            Job::SaveMap(_) if capacity == 0 => Err(Failure::Full),
            // A real store has set room aside with its first entry.
            Job::SaveLogBinding { .. } if capacity == 0 && self.catalogue.position.is_none() => {
                Err(Failure::Full)
            }
            Job::Keep { chunk, .. } => {
                *bytes_written += record_bytes(&chunk);
                if !self.copies.contains_key(&chunk) {
                    self.used_bytes += record_bytes(&chunk);
                }
                self.writes += 1;
                let new = Held { stored_at: self.writes, ..Held::default() };
                self.copies.entry(chunk).or_insert(new).rotten = false;
                Ok(Done::Kept { mark: self.mark() })
            }
            Job::WriteAhead { .. } => Ok(Done::Saved),
            Job::Verify(chunk) => self.good(&chunk).map(|_| Done::Kept { mark: self.mark() }),
            Job::Note(Record { chunk, placement, receipt, .. }) => {
                let noted = &mut self.copies.get_mut(&chunk).ok_or(Failure::Missing)?.noted;
                *noted = noted.filter(|_| placement.is_provisional()).or(Some(placement));
                self.receipts.extend(receipt.map(|receipt| (chunk, receipt)));
                *bytes_written += RECORD_BYTES;
                Ok(Done::Saved)
            }
            Job::NoteAt(record, position) => {
                self.position = Some(position);
                self.run(Job::Note(record), capacity, bytes_written)
            }
            Job::SavePosition(position) => {
                self.position = Some(position);
                Ok(Done::Saved)
            }
            Job::Free(chunk) => {
                self.receipts.remove(&chunk);
                if self.copies.remove(&chunk).is_some() {
                    self.used_bytes -= record_bytes(&chunk);
                    self.writes += 1;
                }
                Ok(Done::Freed { mark: self.mark() })
            }
            Job::Retire(run) => {
                let first = Chunk { id: run.first_id(), digest: Digest([0; 32]), size: 0 };
                let later = self.copies.range(first..).map(|(chunk, _)| chunk.clone());
                let in_run = later.take_while(|chunk| chunk.id.as_str().starts_with(run.prefix()));
                for chunk in in_run.collect::<Vec<_>>() {
                    self.copies.remove(&chunk);
                    self.receipts.remove(&chunk);
                    self.used_bytes -= record_bytes(&chunk);
                }
                Ok(Done::Saved)
            }
            Job::Measure => {
                let unusable = UNUSABLE_BYTES.min(capacity / 16);
                let free_bytes = capacity.saturating_sub(self.used_bytes + unusable);
                let capacity_bytes = capacity.max(self.used_bytes);
                Ok(Done::Measured(Space { capacity_bytes, free_bytes, ..Space::default() }))
            }
            Job::Read(chunk) => {
                let noted = self.good(&chunk)?.noted.is_some();
                Ok(Done::Read { bytes: bytes(chunk.size as usize), noted })
            }
            Job::ReadSlice(chunk, slice) => {
                let noted = self.good(&chunk)?.noted.is_some();
                Ok(Done::Read { bytes: bytes(slice.encoded_bytes()), noted })
            }
            Job::Lookup(id) => Ok(Done::Found(self.lookup(id))),
            Job::List { after, limit } => Ok(self.list(after, limit, self.writes)),
            Job::Walk { after, limit, begins } => {
                if begins {
                    self.walk_began_at = self.writes;
                }
                Ok(self.list(after, limit, self.walk_began_at))
            }
            Job::SaveIdentity(identity) => {
                self.identity = identity;
                Ok(Done::Saved)
            }
            Job::ReadCatalogue { .. } => Err(Failure::Missing),
            Job::SaveLogBinding { log_binding, part } => {
                self.log_binding = log_binding;
                if let Some((epoch, part)) = log_binding.founding.zip(part) {
                    self.catalogue = self.catalogue.after(epoch, &part);
                }
                Ok(Done::Bound(self.catalogue))
            }
            // A hollow store has no bytes to verify, so it need not remember how far that got.
            Job::SaveScrubCursor(_) | Job::SaveServed(_) => Ok(Done::Saved),
            Job::CheckMark(_) => Ok(Done::Saved),
            Job::SaveMap(map) => {
                self.map = Some(map);
                Ok(Done::Saved)
            }
        }
    }

    pub fn good(&self, chunk: &Chunk) -> Result<Held, Failure> {
        match self.copies.get(chunk) {
            Some(held) if held.rotten => Err(Failure::Damaged),
            held => held.copied().ok_or(Failure::Missing),
        }
    }

    fn list(&self, after: Option<Chunk>, limit: usize, as_of: u64) -> Done {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        let copies = self.copies.range((from, Bound::Unbounded));
        let copies = copies.filter(|(_, held)| held.stored_at <= as_of).take(limit);
        let copy =
            |(chunk, held): (&Chunk, &Held)| Copy { chunk: chunk.clone(), noted: held.noted };
        Done::Listed(copies.map(copy).collect())
    }

    fn lookup(&self, id: ChunkId) -> Option<Record> {
        let first = Chunk { id: id.clone(), digest: Digest([0; 32]), size: 0 };
        let mut of_id = self.copies.range(first..).take_while(|(chunk, _)| chunk.id == id);
        let record = of_id.find_map(|(chunk, held)| {
            Some(Record::new(chunk.clone(), held.noted.filter(|it| !it.is_provisional())?))
        })?;
        Some(Record { receipt: self.receipts.get(&record.chunk).cloned(), ..record })
    }

    fn mark(&self) -> Mark {
        Mark { session: self.identity.session, writes: self.writes }
    }
}
