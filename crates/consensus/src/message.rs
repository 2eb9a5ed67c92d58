//! What voters say to each other. raft-rs's protobuf never touches the network.

use chunkcast_wire::SeatId;
use serde::{Deserialize, Serialize};

use crate::Seats;
use crate::log::{Entry, LogId, Mark};

/// Names one run of one voter. It is random, as a counter on disk would roll back with the disk.
pub(crate) type Boot = u64;

/// One message between voters. Whatever frames it carries the version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) from: SeatId,
    pub(crate) to: SeatId,
    pub(crate) boot: Boot,
    /// The sender's term or, for a pre-vote and its grant, the term that is sought.
    pub(crate) term: u64,
    pub(crate) body: Body,
    /// The sender's last commit, by which a voter of another history can be told.
    pub(crate) commit: Mark,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The leader draws a new `epoch` whenever the follower's boot changes, and counts only the
    /// replies that echo it.
    Append {
        epoch: u64,
        after: Mark,
        entries: Vec<Entry>,
        commit: u64,
    },
    Appended {
        epoch: u64,
        index: u64,
        commit: LogId,
    },
    AppendRefused {
        epoch: u64,
        index: u64,
        hint: LogId,
        commit: LogId,
    },
    /// `commit` rests on what boot `to_boot` acknowledged, and means nothing to another.
    Heartbeat {
        round: u64,
        commit: u64,
        to_boot: Option<Boot>,
        /// By the receiver's clock, a time since which the leader has heard it and a majority.
        in_touch_ns: Option<u64>,
    },
    HeartbeatReply {
        round: u64,
        commit: LogId,
        whole: bool,
        /// The sender's clock.
        sent_ns: u64,
    },
    /// The leader has stepped down: there is no need to wait for a timeout.
    Resigned,
    /// The leader hands over to the receiver.
    StandNow,

    AskVote {
        kind: VoteKind,
        last: LogId,
        commit: LogId,
    },
    Vote {
        pre: bool,
        granted: bool,
        commit: LogId,
    },
    /// See [`Ballot`](crate::ballot::Ballot).
    Confirm {
        round: u64,
        /// The end of the log with which the candidate would lead.
        last: LogId,
    },
    Confirmed {
        round: u64,
    },

    /// See [`RecoveryRound`](crate::recovery_round::RecoveryRound). The receiver first raises its
    /// term to `promise`.
    RecoveryRound {
        nonce: u64,
        promise: u64,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
    },
    /// The receiver's seat was removed by a committed entry.
    Removed,

    AskRead {
        batch: u64,
    },
    ReadAt {
        to_boot: Boot,
        batch: u64,
        index: u64,
    },

    /// From the leader, with each heartbeat while a seat is far behind: it needs the log after this.
    Keep {
        after: u64,
    },
    /// A leader lacked an entry that its follower had committed, and these two were they, or they have
    /// two entries of one name. That takes more old disks than the rule survives. Neither can follow
    /// the other.
    Diverged {
        to_boot: Boot,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    Pre,
    Real,
    /// At the leader's wish, so that hearing from it is no reason to refuse.
    HandOver,
}

/// What a voter tells one that has restarted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: LogId,
    pub commit: LogId,
    pub leading: bool,
    /// It is in touch with a leader.
    pub led: bool,
    /// Its own log is known to be as new as it must be.
    pub whole: bool,
    /// Its folder is known to be a copy, and the log has yet to hold a roll call for that.
    pub is_copy: bool,
    pub seats: Seats,
    /// Seats in the part of its log that it does not know to be committed.
    pub pending: Vec<Seats>,
}

/// No term or index gets this far, so arithmetic on those that are accepted cannot overflow.
const MAX_NUMBER: u64 = 1 << 62;

impl PeerMessage {
    #[cfg(test)]
    pub(crate) fn new(from: SeatId, to: SeatId, boot: Boot, term: u64, body: Body) -> PeerMessage {
        PeerMessage { from, to, boot, term, body, commit: Mark::default() }
    }

    /// The index of the sender's last commit.
    pub fn commit_index(&self) -> u64 {
        self.commit.id.index
    }

    /// Whether only a leader or a candidate says this.
    pub fn claims_the_lead(&self) -> bool {
        matches!(
            self.body,
            Body::Append { .. }
                | Body::Heartbeat { .. }
                | Body::StandNow
                | Body::AskVote { .. }
                | Body::Confirm { .. }
        )
    }

    /// Whether it belongs to the flow of log entries, which can be large and is fastest in order.
    /// Every other message is small, and should not wait behind that flow.
    pub fn is_append(&self) -> bool {
        matches!(self.body, Body::Append { .. })
    }

    /// The entries of the sender's log that it names. It must be sane.
    pub(crate) fn marks(&self) -> impl Iterator<Item = Mark> {
        let (after, entries) = match &self.body {
            Body::Append { after, entries, .. } => (*after, &entries[..]),
            _ => (Mark::default(), &[][..]),
        };
        let mark = |(entry, index): (&Entry, u64)| Mark {
            id: LogId { term: entry.term, index },
            digest: entry.digest,
        };
        [self.commit, after].into_iter().chain(entries.iter().zip(after.id.index + 1..).map(mark))
    }

    /// Whether a voter could have sent this. raft-rs panics on some that none could.
    pub(crate) fn is_sane(&self) -> bool {
        let body = match &self.body {
            Body::Append { after, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term);
                (1..MAX_NUMBER).contains(&after.id.index)
                    && [1, after.id.term].into_iter().chain(terms).chain([self.term]).is_sorted()
                    && entries.iter().filter_map(|entry| entry.seats.as_deref()).all(Seats::is_sane)
            }
            Body::AppendRefused { hint, .. } => hint.index < MAX_NUMBER,
            Body::RecoveryRound { promise, .. } => *promise < MAX_NUMBER,
            Body::Report { report, .. } => report.term < MAX_NUMBER,
            _ => true,
        };
        body && self.from.0 != 0 && self.from != self.to && (1..MAX_NUMBER).contains(&self.term)
    }
}
