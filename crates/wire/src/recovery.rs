//! A successor log: where its counters start, the steps that `chunkcast recover` has it take, and its status.

use serde::{Deserialize, Serialize};

use crate::{
    Chunk, ChunkId, ClusterMap, Digest, DiskName, DiskNumber, Founding, Incarnations,
    InheritedPage, Location, Retirable, Seat, SeatId, ServerId, ServerSites,
};

/// Generations, sessions and incarnations are 32 bits wide, and the count of recoveries takes the
/// bits above these.
const COUNTER_BITS: u32 = 20;
/// The same for the 64 bits of a seat's ID and of a follower's cursor.
const WIDE_COUNTER_BITS: u32 = 48;

/// The most servers that one [`RecoveryStep`] names, so that it fits in an entry of the log.
pub const MAX_STEP_SERVERS: usize = 2048;
/// The same for IDs.
pub const MAX_STEP_IDS: usize = 128;
/// What a listing gives as the digest of a [withheld](crate::Outcome::Withheld) chunk.
pub const WITHHELD_DIGEST: Digest = Digest([u8::MAX; 32]);

/// A successor cannot know how far the counters of the log before it had come, because the disks
/// that knew are lost. So each of its counters starts far beyond anything that log could reach.
impl Founding {
    /// `None` after 4,095 recoveries.
    pub fn successor(self, nonce: u16) -> Option<Founding> {
        let recoveries = self.recoveries.checked_add(1)?;
        (u32::from(recoveries) <= u32::MAX >> COUNTER_BITS).then_some(Founding {
            recoveries,
            nonce,
            ..self
        })
    }

    /// Where the generations, sessions and incarnations of logs with so many recoveries start.
    pub fn counter_base(self) -> u32 {
        u32::from(self.recoveries) << COUNTER_BITS
    }

    /// Whether a log that `recover` founded has given out this generation, session or incarnation.
    pub fn is_of_a_successor(counter: u32) -> bool {
        counter >> COUNTER_BITS > 0
    }

    /// The count of recoveries of the log that has given out this generation, session or incarnation.
    pub fn recoveries_of(counter: u32) -> u16 {
        (counter >> COUNTER_BITS) as u16
    }

    /// Whether a session or an incarnation is well within the range that this log counts in.
    pub fn could_have_counted_to(self, counter: u32) -> bool {
        counter.checked_sub(self.counter_base()).is_some_and(|it| it < 1 << (COUNTER_BITS - 1))
    }

    /// Two successors of one log are spread over the first half of their range by their nonces. So
    /// the one that the other yields to starts beyond it, unless the nonces are very close.
    pub fn first_generation(self) -> u32 {
        self.counter_base() + (u32::from(self.nonce) << (COUNTER_BITS - u16::BITS - 1))
    }

    /// The cursor before this log's first commit, spread in the same way.
    pub fn first_cursor(self) -> u64 {
        self.cursor_base() + (u64::from(self.nonce) << (WIDE_COUNTER_BITS - u16::BITS - 1))
    }

    /// The lowest cursor of logs with so many recoveries.
    pub fn cursor_base(self) -> u64 {
        u64::from(self.recoveries) << WIDE_COUNTER_BITS
    }

    /// The seats of logs with fewer recoveries are all below this one.
    pub fn lowest_seat(self) -> SeatId {
        SeatId(self.cursor_base())
    }

    /// The cursor base of the log that has this cursor.
    pub fn cursor_base_of(cursor: u64) -> u64 {
        cursor >> WIDE_COUNTER_BITS << WIDE_COUNTER_BITS
    }
}

impl ClusterMap {
    /// The first map of a successor log. It has one seat, whose ID is above all that earlier logs
    /// gave out, so their voters can neither be heard nor keep their places. No disk has an
    /// incarnation in it: each holds only what it reports. No server follows it until an admin's
    /// voter certificate for the founder is added.
    pub fn for_successor(mut self, founding: Founding, founder: ServerId) -> ClusterMap {
        let id = SeatId((founding.cursor_base() | u64::from(founding.nonce) << 32) + 1);
        for member in self.members.values_mut() {
            member.incarnations = Incarnations::default();
            member.fenced = false;
        }
        let seats = vec![Seat { id, server: founder, joining: None }];
        ClusterMap {
            version: 1,
            founding: Some(founding),
            seats,
            voter_certificates: Vec::new(),
            ..self
        }
    }
}

/// Which successors have done without a server or a disk, by their counts of recoveries. 0 is none.
///
/// Every server saves this with the map, so that a successor with no table knows it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Losses {
    /// The first that was told of a loss. Since then a chunk may have lost every mark.
    pub first_declared_in: u16,
    /// The last that has opened in spite of one. It may have given other bytes to IDs that older disks
    /// and tables have.
    pub last_opened_in: u16,
}

impl Losses {
    /// For a map that was saved before losses were. Any recovery may have had some.
    pub fn unrecorded(founding: Option<Founding>) -> Losses {
        Losses { first_declared_in: founding.map_or(0, |it| it.recoveries), last_opened_in: 0 }
    }

    pub fn and(self, other: Losses) -> Losses {
        let declared = [self, other].map(|it| it.first_declared_in);
        Losses {
            first_declared_in: declared.into_iter().filter(|&it| it > 0).min().unwrap_or(0),
            last_opened_in: self.last_opened_in.max(other.last_opened_in),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// The retirements are in, so servers may report their copies. These have answered the admin,
    /// and are waited for.
    Adopt {
        heard: Vec<ServerId>,
    },
    /// These servers' disks are gone for good. Do not wait for them.
    DeclareLost(Vec<ServerId>),
    /// The same for single disks of servers that run.
    DeclareDisksLost(Vec<(ServerId, DiskNumber)>),
    /// Only old logs have this and the next two. While the count of servers was in doubt, they did not open.
    DoubtCount(bool),
    Introduce(Vec<Location>),
    FormerVoters(Vec<ServerId>),
    /// The stores of these servers last lay here. It must come before `Adopt`, which admits them.
    RecallSites(Vec<ServerSites>),
    /// The records that an earlier release has withheld under these IDs have the right bytes.
    AdoptWithheld(Vec<ChunkId>),
    /// The log has not gone back, so this one roll call need not wait for these. They are not lost.
    Excuse {
        roll_call: u64,
        servers: Vec<ServerId>,
    },
    /// Only old logs have this and the next two, which put back packs and orders.
    ReturnLink(Chunk, Vec<ServerId>),
    AddLink(Chunk),
    RecallOrders(Vec<Retirable>),
    /// The next page of the catalogue that the successor inherits. All must come before `Adopt`.
    Inherit(InheritedPage),
    /// These servers, these disks and all missing ones are lost for ever. The others are the electorate.
    Shrink {
        servers: Vec<ServerId>,
        disks: Vec<(ServerId, DiskName)>,
    },
    /// These doubtful IDs become empty chunks, so that the later packs of their series stay readable.
    FillGaps(Vec<ChunkId>),
    /// It comes before a decision on these IDs, and needs version 2. See [`Fact::RivalsGivenUp`](crate::Fact).
    GiveUpRivals(crate::Scope),
}

impl RecoveryStep {
    pub fn is_only_in_old_logs(&self) -> bool {
        use RecoveryStep::{
            AddLink, DoubtCount, FormerVoters, Introduce, RecallOrders, ReturnLink,
        };
        matches!(
            self,
            DoubtCount(_)
                | Introduce(_)
                | FormerVoters(_)
                | ReturnLink(..)
                | AddLink(_)
                | RecallOrders(_)
        )
    }
}

/// How far a successor log has come. The stages follow each other in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecoveryStage {
    /// No server is admitted and no chunk is located, so that no retired run is ever seen again.
    InheritingRetirements,
    /// Servers report the copies that they have marked committed.
    AdoptingCommitted,
    /// Copies with no mark are judged, now that every running server has reported its marked ones.
    AdoptingUnmarked,
    /// Unknown IDs are `not-found` and may be written, unless they are [doubtful](crate::Doubt). A server that
    /// returns late still reports.
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    pub stage: RecoveryStage,
    /// Servers that are in touch, have not finished reporting, and are not waiting for others.
    pub reporting: Vec<ServerId>,
    /// Servers that are not in touch, have not reported and are not declared lost.
    pub unheard: Vec<ServerId>,
    /// Configured disks that have failed, did not open or are empty, and are not declared lost.
    pub missing_disks: Vec<(ServerId, DiskNumber)>,
    /// What an admin has declared lost.
    pub lost: Vec<ServerId>,
    pub lost_disks: Vec<(ServerId, DiskNumber)>,
    /// How many folders make a [root](crate::Scope::root_of).
    pub run_depth: u8,
    /// How many [doubts](crate::Doubt) the log has, and how many of them are withheld IDs.
    pub doubts: u64,
    pub withheld: u64,
    /// How many chunks the log knows only from reports.
    pub adopted: u64,
}

impl RecoveryStatus {
    /// Whether every report is in, and the log is still shut because too few servers vote.
    pub fn lacks_only_voters(&self) -> bool {
        self.stage == RecoveryStage::AdoptingUnmarked
            && self.reporting.is_empty()
            && self.unheard.is_empty()
            && self.missing_disks.is_empty()
    }
}
