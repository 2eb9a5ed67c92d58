//! What a [`Replica`](crate::Replica) is told, and what it says.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{ClusterId, SeatId, ServerId, codec};
use serde::{Deserialize, Serialize};

use crate::log::{LogId, Mark, NO_DIGEST};
use crate::{BootNote, PeerMessage, Seats, Work};

/// The largest command. An append carries at most twice this.
pub const MAX_COMMAND_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: ClusterId,
    /// Draws the timeouts and names this boot, so it **must differ at every opening**.
    pub seed: u64,
    /// An operator's word that this disk is not an old copy: take part without asking the others.
    /// For when too few voters are left to ask. If the word is wrong, commits can be lost.
    pub trust_disk: bool,
    /// Without one, every restart is taken for one on an old disk.
    pub note: Option<Arc<dyn BootNote>>,
    /// Every other timer is a multiple of this.
    pub heartbeat: Duration,
    /// Log kept behind the checkpoint, so that a short absence costs no snapshot.
    pub retain_bytes: u64,
    /// The most log that is kept for a live peer which lags or is being sent a snapshot.
    pub max_retain_bytes: u64,
    /// The most of that which is kept for a seat that is away, so that its return costs no snapshot.
    pub absent_retain_bytes: u64,
    /// The bound on commands not yet committed, and on those not yet written.
    pub max_backlog_bytes: u64,
    pub segment_bytes: u64,
}

impl Config {
    pub fn new(cluster: ClusterId, seed: u64) -> Config {
        Config {
            cluster,
            seed,
            trust_disk: false,
            note: None,
            heartbeat: chunkcast_wire::timeouts::RAFT_HEARTBEAT,
            retain_bytes: 64 << 20,
            max_retain_bytes: 1 << 30,
            absent_retain_bytes: 1 << 30,
            max_backlog_bytes: 32 << 20,
            segment_bytes: 16 << 20,
        }
    }
}

/// A committed point in the log. Every checkpoint and snapshot carries the one that it reflects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    pub term: u64,
    pub seats: Seats,
    /// Of the log up to here. Only [`Position::encode`] keeps it, since a log's origin has none.
    #[serde(skip)]
    pub(crate) digest: u32,
}

impl Position {
    /// Moves on to the entry that follows.
    pub(crate) fn advance(&mut self, entry: &crate::log::Entry) -> Committed {
        (self.index, self.term, self.digest) = (self.index + 1, entry.term, entry.digest);
        let seats = entry.seats.as_deref().cloned();
        if let Some(seats) = &seats {
            self.seats = seats.clone();
        }
        Committed { index: self.index, term: entry.term, command: entry.command.clone(), seats }
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(self, self.digest))
    }

    /// Also reads one from before there were digests.
    pub fn decode(bytes: &[u8]) -> Option<Position> {
        let old = || codec::decode(bytes).map(|position| (position, NO_DIGEST));
        let (position, digest) = codec::decode(bytes).or_else(|_| old()).ok()?;
        Some(Position { digest, ..position })
    }

    pub(crate) fn mark(&self) -> Mark {
        Mark { id: LogId { term: self.term, index: self.index }, digest: self.digest }
    }
}

/// The next entry to apply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    pub index: u64,
    pub term: u64,
    /// Empty in the entry with which each leader opens its term.
    pub command: Bytes,
    /// The new seats, if this entry changed them.
    pub seats: Option<Seats>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeatChange {
    /// The ID is above [`Seats::issued`], and the server has no other seat.
    AddLearner(SeatId, ServerId),
    Promote(SeatId),
    Remove(SeatId),
}

#[derive(Debug)]
pub enum Output {
    /// Messages may be lost, repeated or reordered, though order is faster.
    Send { to: ServerId, message: PeerMessage },
    /// For [`LogWriter::run`](crate::LogWriter::run). Only one is out at a time.
    Work(Work),
    /// The entries taken so far include all that was committed when this read was asked for.
    ReadReady(u64),
    /// No majority vouched for this read in time.
    ReadFailed(u64),
    /// The log no longer reaches back to this peer. Stream it a state no older than the last
    /// checkpoint, then call [`Replica::snapshot_ended`](crate::Replica::snapshot_ended).
    SnapshotNeeded { to: ServerId },
    /// This seat was removed. The last output: the folder can go.
    Unseated,
    /// The log could not be written. The last output.
    Failed(String),
}

/// Why a proposal was not taken. One that was taken can still be lost if the leader changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this voter does not lead, or is handing over; ask the leader")]
    NotLeader,
    #[error("the log is behind, or the seats are changing; try again soon")]
    Busy,
    #[error("the learner has not caught up; try again soon")]
    NotCaughtUp,
    #[error("{0}")]
    Invalid(&'static str),
}

/// How the leader sees another seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub seat: SeatId,
    pub server: ServerId,
    /// Since it last answered a heartbeat, or since this leader was elected.
    pub silent_for: Duration,
    /// It answers, and lately had all that was committed.
    pub caught_up: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the voter's folder cannot be used: {0}")]
    Io(#[from] io::Error),
    #[error("this folder holds no voter; found a cluster, or let the cluster give it a seat")]
    NoSeat,
    #[error("this folder already holds a voter; use an empty one")]
    Occupied,
    #[error("this folder belongs to cluster {0}; use an empty one, or that cluster's file")]
    OtherCluster(ClusterId),
    #[error("the voter's log has format {0}; run the release that wrote it")]
    Version(u8),
    #[error("the voter's log is damaged ({0}); the other voters will replace its seat")]
    Damaged(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_keeps_its_digest_and_an_old_one_has_none() {
        let seats = Seats::founding(&[(SeatId(1), ServerId(1))]);
        let position = Position { index: 9, term: 2, seats, digest: 5 };
        assert_eq!(Position::decode(&position.encode()).as_ref(), Some(&position));
        let old = codec::encode(&(9u64, 2u64, &position.seats));
        assert_eq!(Position::decode(&old), Some(Position { digest: NO_DIGEST, ..position }));
    }
}
