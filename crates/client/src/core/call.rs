//! What a client's core is asked, and what it answers.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::SenderCounters;
use chunkcast_wire::{
    Addr, Chunk, ChunkId, Founding, Placement, Record, Reply, Request, Run, ServerId, Slice,
};

use crate::Error;

/// A call about a chunk of an evicted run ends in [`Reply::Evicted`].
#[derive(Debug)]
pub enum Call {
    /// Ends in [`Answer::Placed`].
    Put { chunk: Chunk, bytes: Bytes },
    /// The last step of a put alone, for a stored chunk. Ends in [`Answer::Placed`], or as
    /// `unavailable` where a put would send the bytes again.
    Confirm(Box<Record>),
    /// Ends in [`Answer::Fetched`].
    Get(ChunkId),
    /// The same, with a say in what is fetched.
    GetPart(ChunkId, Wanted),
    /// Asks a voter only if these holders cannot serve it. So it may miss that the run was just retired.
    GetListed(Box<Record>, Wanted),
    /// Ends in [`Answer::Located`].
    Locate(ChunkId),
    /// The same, but in a minority it ends as a write does, and does not search the servers first.
    LocateByMajority(ChunkId),
    /// Ends in [`Answer::Reply`].
    AskVoter(Request),
    /// The same after a pause, which the core times because the caller's runtime may have no timer.
    AskVoterLater(Duration, Request),
    /// Ends in [`Answer::Reply`].
    AskServer(ServerId, Request),
    /// Asks whoever listens at this address, be it a server that no map lists or a voter with no
    /// leader. Ends in [`Answer::Reply`], even if that is a refusal.
    AskAt(Addr, Request),
    /// The same, if the one who listens there has this server's key.
    AskServerAt(ServerId, Addr, Request),
}

/// What a read fetches.
#[derive(Clone, Debug)]
pub struct Wanted {
    /// It is cut at the chunk's end.
    pub range: Range<u64>,
    /// Holders that have given wrong bytes, and are asked last.
    pub distrusted: Vec<ServerId>,
}

impl Wanted {
    pub const ALL: Wanted = Wanted { range: 0..u64::MAX, distrusted: Vec::new() };
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every command is a `Start`")]
pub enum Command {
    /// A token is never used twice. The call has `waited` for its turn already, and `timeout` is what
    /// it has left.
    Start {
        token: u64,
        call: Call,
        waited: Duration,
        timeout: Duration,
    },
    /// The call ends with no answer. A write may still take effect.
    Cancel {
        token: u64,
    },
    /// A call is waiting for its turn. Unless this is cancelled first, it ends as busy after `timeout`.
    Wait {
        token: u64,
        /// Its size, if it is a write.
        write_bytes: Option<u32>,
        timeout: Duration,
    },
    /// The client holds this run until as many `Release` have come.
    Hold(Run),
    Release(Run),
    /// A write of this ID has failed, and its caller may try again.
    Refused(ChunkId),
    /// For the client's reports: what the program holds back.
    Queued(chunkcast_wire::Queued),
}

#[derive(Debug)]
pub struct Finished {
    pub token: u64,
    pub result: Result<Answer, Error>,
    /// What the transport has done so far, for all calls together.
    pub counters: SenderCounters,
    /// The log that the client follows by now.
    pub founding: Option<Founding>,
}

#[derive(Debug)]
pub enum Answer {
    Placed(Placement),
    Fetched(Unverified),
    Located(Located),
    Reply(Reply),
}

/// Where a chunk is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    pub record: Record,
    /// False if this is one holder's word, given with no majority in reach. The chunk is committed
    /// all the same, but its placement may have a later generation. After a `recover`, the generation
    /// is then given as 0.
    pub confirmed: bool,
}

impl Located {
    pub(crate) fn unconfirmed(record: Record) -> Located {
        let placement = record.placement.unconfirmed();
        Located { record: Record { placement, ..record }, confirmed: false }
    }
}

/// Bytes from a holder. Hashing is left to the caller's thread, so that it delays no packet.
#[derive(Debug)]
pub struct Unverified {
    pub chunk: Chunk,
    pub holder: ServerId,
    pub(super) range: Range<u64>,
    /// The slice that covers the range.
    pub(super) bytes: Bytes,
}

impl Unverified {
    pub fn verify(self) -> Result<Bytes, Error> {
        let slice = Slice::covering(&self.chunk, &self.range);
        if !slice.matches(self.chunk.digest, &self.bytes) {
            return Err(Error::Unavailable);
        }
        let Range { start, end } = slice.bytes();
        let place = |at: u64| at.clamp(start as u64, end as u64) as usize - start;
        Ok(self.bytes.slice(place(self.range.start.min(self.range.end))..place(self.range.end)))
    }

    /// For a simulation that stands in for the bytes.
    pub fn unchecked(self) -> Bytes {
        self.bytes
    }
}
