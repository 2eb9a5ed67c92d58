//! What a client's core is asked, and what it answers.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::SenderCounters;
use chunkcast_wire::{Addr, Chunk, ChunkId, Placement, Record, Reply, Request, ServerId};

use crate::Error;

#[derive(Debug)]
pub enum Call {
    /// Ends in [`Answer::Placed`].
    Put { chunk: Chunk, bytes: Bytes },
    /// Ends in [`Answer::Fetched`].
    Get(ChunkId),
    /// Asks a voter only if these holders cannot serve it. So it may miss that the run was just retired.
    GetListed(Box<Record>),
    /// Ends in [`Answer::Located`].
    Locate(ChunkId),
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

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every command is a `Start`")]
pub enum Command {
    /// A token is never used twice. The call has `waited` for its turn already, and `timeout` is what
    /// it has left.
    Start { token: u64, call: Call, waited: Duration, timeout: Duration },
    /// The call ends with no answer. A write may still take effect.
    Cancel { token: u64 },
    /// A call is waiting for its turn. Unless this is cancelled first, it ends as busy after `timeout`.
    Wait { token: u64, timeout: Duration },
}

#[derive(Debug)]
pub struct Finished {
    pub token: u64,
    pub result: Result<Answer, Error>,
    /// What the transport has done so far, for all calls together.
    pub counters: SenderCounters,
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
    pub(super) bytes: Bytes,
}

impl Unverified {
    pub fn verify(self) -> Result<Bytes, Error> {
        if self.chunk.matches(&self.bytes) { Ok(self.bytes) } else { Err(Error::Unavailable) }
    }

    /// For a simulation that stands in for the bytes.
    pub fn unchecked(self) -> Bytes {
        self.bytes
    }
}
