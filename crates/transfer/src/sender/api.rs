//! What a caller gives a [`Sender`](crate::Sender), and what it gets back.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{Refusal, ServerId, Suspects, Time, Verdict};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// To a group, or to three of its members while the servers' ports are the bottleneck.
    #[default]
    Multicast,
    /// The same, but it starts with three members unless a keeper has lately had to be replaced. Servers then
    /// receive half as much, which saves a quarter of the processor time below the ceiling. It is not the default,
    /// as the first write to meet a late keeper has no spare. Choose it where servers' processors are dear. See
    /// journal/decisions/spares-and-dead-racks.md.
    Narrow,
    /// Always to a whole group.
    Wide,
    /// To one keeper, which passes the bytes on to the next. It needs no multicast, and those above fall
    /// back to it.
    Forward,
    /// Three unicasts, with the same repair and rate control.
    Fanout,
}

impl Transport {
    pub fn uses_multicast(self) -> bool {
        !matches!(self, Transport::Forward | Transport::Fanout)
    }

    /// What stands in for it on a network with no multicast.
    pub fn without_multicast(self) -> Transport {
        if self.uses_multicast() { Transport::Forward } else { self }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SenderConfig {
    pub transport: Transport,
    pub mtu: usize,
    /// Bounds all that is emitted: in any 100 ms, this rate's worth of wire bytes plus 256 KiB.
    pub rate_limit_bits: Option<u64>,
    /// Whether small chunks that are waiting may share a transfer. Turn it off only to let small
    /// chunks stand in for large ones in a test.
    pub share_transfers: bool,
    /// Must differ between runs, as transfer IDs are drawn from it.
    pub seed: u64,
}

/// What a caller may say about a chunk besides its bytes.
#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    /// When the caller will give the chunk up.
    pub deadline: Time,
    /// For a chunk that is committed. The write adds keepers until each of these holders has been
    /// replaced, or has stored the chunk itself.
    pub suspects: Suspects,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    /// Once for each member, and again if its verdict changes.
    Decided { token: u64, by: ServerId, verdict: Verdict },
    /// Some server refused. The write goes on until it is finished.
    Refused { token: u64, refusal: Refusal },
    /// The chunk waited in the queue until it could not meet its deadline, and has been dropped.
    Shed { token: u64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderCounters {
    /// Times that a write was routed: once, unless it had to start afresh.
    pub transfers: u64,
    /// The chunks in those writes. Small chunks share a write when the writer is busy.
    pub chunks: u64,
    /// Of those writes, the ones that went to three members of a group, from the start or later.
    pub narrowed: u64,
    /// Of those writes, the ones that went with no multicast.
    pub unicast: u64,
    /// Of those in turn, the ones that keepers passed on. The others were sent three times.
    pub forwarded: u64,
    /// Keepers named beyond the first three.
    pub hedges: u64,
    /// Writes that were told `busy`, and waited or went elsewhere.
    pub told_busy: u64,
    pub repair_bytes: u64,
    pub(super) held: [Duration; Hold::Batch as usize + 1],
}

impl SenderCounters {
    /// For how long in all the next write has waited for this reason.
    pub fn held_by(&self, hold: Hold) -> Duration {
        self.held[hold as usize]
    }
}

/// What the sender has gathered for its caller.
#[derive(Default)]
pub struct Notices {
    pub events: VecDeque<SenderEvent>,
    pub counters: SenderCounters,
}

/// What keeps a writer from opening its next write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// No chunk is waiting.
    Nothing,
    /// Earlier writes have data that may go, and take all of the writer's bound, link or threads.
    OwnLink,
    /// Earlier writes wait for the servers' windows and shares.
    Network,
    /// Too many large writes are not on three disks yet.
    Disks,
    /// Too many writes are undecided, or the proofs of a majority come late.
    Log,
    /// Fewer than three servers are usable.
    Servers,
    /// Small chunks wait for more to share their transfer.
    Batch,
}

impl Hold {
    /// Every reason to wait, with its name in statistics.
    pub const NAMED: [(Hold, &str); 6] = [
        (Hold::OwnLink, "own_link"),
        (Hold::Network, "network"),
        (Hold::Disks, "disks"),
        (Hold::Log, "log"),
        (Hold::Servers, "servers"),
        (Hold::Batch, "batch"),
    ];
}
