//! Remembering why each job was given to the store.

use chunkcast_store::Job;
use chunkcast_transfer::ArrivalId;
use chunkcast_wire::{
    Chunk, ChunkId, DiskNumber, Holding, MAX_DISKS, Requester, Run, SerialMap, Slice, Source,
    StreamId,
};

/// A reader's request for a chunk's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    pub from: Requester,
    pub number: u64,
    pub chunk: Chunk,
    pub slice: Slice,
    /// The reader has shown the chunk's receipt, or may read any copy.
    pub committed: bool,
}

pub enum Purpose {
    /// A step in the life of a copy.
    Copy(Chunk),
    WriteAhead(ArrivalId),
    Read(Read),
    /// One of the IDs in a reader's `Lookup`.
    Lookup(Requester),
    /// To answer an `Ask`. `otherwise` is the answer if no copy is noted.
    Answer {
        to: Source,
        id: ChunkId,
        otherwise: Holding,
    },
    /// To answer a writer's `Verify`.
    Verify {
        to: Source,
        chunk: Chunk,
    },
    /// The second step of that: whether the good copy is noted.
    VerifyNote {
        to: Source,
        chunk: Chunk,
    },
    Scrubber,
    /// To see whether this copy has a valid receipt.
    Renewal(Chunk),
    ScrubCursor,
    Served,
    Purge(Run),
    Retirement,
    /// To answer an admin.
    Admin {
        stream: StreamId,
        number: u64,
    },
    RunSearch,
    /// To show a successor log a receipt.
    Proof,
    LogBinding(DiskNumber),
    Identity(DiskNumber),
    Map,
    Position,
}

/// Some of a server's disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Disks(u64);

const _: () = assert!(MAX_DISKS <= u64::BITS as usize);

impl Disks {
    pub const NONE: Disks = Disks(0);
    pub const ALL: Disks = Disks(u64::MAX);

    pub fn one(disk: DiskNumber) -> Disks {
        Disks(1 << disk)
    }

    pub fn add(&mut self, more: Disks) {
        self.0 |= more.0;
    }

    pub fn contains(self, disk: DiskNumber) -> bool {
        self.covers(Disks::one(disk))
    }

    pub fn covers(self, others: Disks) -> bool {
        self.0 & others.0 == others.0
    }

    /// The disk, if there is just one.
    pub fn only(self) -> Option<DiskNumber> {
        self.0.is_power_of_two().then(|| self.0.ilog2() as DiskNumber)
    }
}

impl From<Option<DiskNumber>> for Disks {
    fn from(only: Option<DiskNumber>) -> Disks {
        only.map_or(Disks::ALL, Disks::one)
    }
}

/// Each purpose bounds its own jobs.
#[derive(Default)]
pub struct Jobs {
    /// With the bytes that each has to write.
    open: SerialMap<(Purpose, usize)>,
    unwritten_bytes: usize,
    new: Vec<(u64, Disks, Job)>,
    last_tag: u64,
}

impl Jobs {
    /// For whichever disks it concerns.
    pub fn submit(&mut self, job: Job, purpose: Purpose) {
        self.submit_to(None, job, purpose);
    }

    pub fn submit_to(&mut self, disks: impl Into<Disks>, job: Job, purpose: Purpose) {
        self.last_tag += 1;
        self.unwritten_bytes += job.new_bytes();
        self.open.insert(self.last_tag, (purpose, job.new_bytes()));
        self.new.push((self.last_tag, disks.into(), job));
    }

    pub fn drain_new(&mut self) -> impl Iterator<Item = (u64, Disks, Job)> {
        self.new.drain(..)
    }

    pub fn finish(&mut self, tag: u64) -> Option<Purpose> {
        let (purpose, bytes) = self.open.remove(tag)?;
        self.unwritten_bytes -= bytes;
        Some(purpose)
    }

    /// The bytes of chunks that the open jobs have to write.
    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }
}
