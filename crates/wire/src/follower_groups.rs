//! What the workers of a group of followers and the log say to each other.
//!
//! The log deals [positions](FeedPosition), and knows nothing of frames. Every worker finds the same
//! frames at the same positions, from the order of commits.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Founding, Run};

/// A commit's place in the feed, times [`POSITIONS_PER_COMMIT`], plus a place within the commit.
pub type FeedPosition = u128;

/// So that each frame of a pack has its own.
pub const POSITIONS_PER_COMMIT: FeedPosition = 1024;
pub const MAX_GROUP_NAME_BYTES: usize = 64;
pub const MAX_GROUP_WORKERS: usize = 1024;
/// The most separate spans that one worker holds.
pub const MAX_HELD_SPANS: usize = 256;
pub const MAX_CUTS: usize = 64;
/// The most [silences](Silence) in a turn.
pub const MAX_SILENCES: usize = 16;
pub const GROUP_HEARTBEAT: Duration = Duration::from_secs(1);
pub const MAX_GROUP_PATIENCE: Duration = Duration::from_secs(86_400);

/// The positions of the commit with this cursor. [Unordered](crate::Commit::unordered) ones come first.
pub fn positions_of(cursor: u64) -> Range<FeedPosition> {
    let start = FeedPosition::from(cursor ^ 1 << 62) * POSITIONS_PER_COMMIT;
    start..start + POSITIONS_PER_COMMIT
}

/// The cursor of the commit that has this position.
pub fn cursor_at(position: FeedPosition) -> u64 {
    (position / POSITIONS_PER_COMMIT) as u64 ^ 1 << 62
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupName {
    pub run: Run,
    pub name: String,
    /// Whether it deals the frames of a series, rather than chunks. A group of chunks becomes one of frames
    /// when one of its workers calls it so.
    pub of_series: bool,
}

impl GroupName {
    pub fn is_valid(&self) -> bool {
        ChunkId::new(&self.name).is_ok() && self.name.len() <= MAX_GROUP_NAME_BYTES
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// Goes through the log. It may be repeated, and is answered with [`GroupReply::Lease`].
    Turn(GroupName, Box<WorkerTurn>),
    /// The voter's own word on one group, which may be old. It is answered like `List`.
    Peek(GroupName),
    /// With a majority's word: the groups of a run and of those within it, or all.
    List { within: Option<Run>, after: Option<GroupName> },
    /// Drops a group and its progress, if it has this [`GroupSummary::born`].
    Forget(GroupName, u64),
    /// What the voter has seen, and a worker that is about to join has not.
    Outlook { group: GroupName, patience_beats: u32 },
    /// A `Turn` by a worker that has a patience of its own. Logs of earlier releases have only the other.
    PatientTurn(GroupName, Box<WorkerTurn>, Box<WorkerPatience>),
    /// Turn 0, with the number of groups that the worker knows to have been forgotten. It founds a group
    /// only if that is all of them, so a late copy cannot undo a `Forget`.
    Join(GroupName, Box<WorkerTurn>, Box<WorkerPatience>, u64),
}

impl GroupRequest {
    pub fn turn(&self) -> Option<(&GroupName, &WorkerTurn)> {
        match self {
            Self::Turn(group, turn)
            | Self::PatientTurn(group, turn, _)
            | Self::Join(group, turn, ..) => Some((group, turn)),
            _ => None,
        }
    }

    /// `None` for a list of groups.
    pub fn group(&self) -> Option<&GroupName> {
        match self {
            Self::Turn(group, _)
            | Self::PatientTurn(group, ..)
            | Self::Join(group, ..)
            | Self::Peek(group)
            | Self::Forget(group, _)
            | Self::Outlook { group, .. } => Some(group),
            Self::List { .. } => None,
        }
    }

    /// A key needs the right to read all IDs that start with this.
    pub fn prefix(&self) -> &str {
        let run = match self {
            Self::List { within, .. } => within.as_ref(),
            _ => self.group().map(|it| &it.run),
        };
        run.map_or("", Run::prefix)
    }

    /// If it may found a group, that group's run.
    pub fn run_to_join(&self) -> Option<&Run> {
        let (group, turn) = self.turn()?;
        Some(&group.run).filter(|_| turn.number == 0)
    }

    pub fn is_valid(&self) -> bool {
        match self {
            Self::Turn(group, turn) => group.is_valid() && turn.is_valid(),
            Self::PatientTurn(group, turn, patience) | Self::Join(group, turn, patience, _) => {
                group.is_valid() && turn.is_valid() && patience.is_valid()
            }
            Self::Peek(group) | Self::Forget(group, _) | Self::Outlook { group, .. } => {
                group.is_valid()
            }
            Self::List { after, .. } => after.iter().all(GroupName::is_valid),
        }
    }
}

/// All that a worker has to say. It is also its sign of life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerTurn {
    /// Drawn at random.
    pub worker: u64,
    /// Turn 0 joins the group. Any other counts only right after the one before it.
    pub number: u64,
    /// If this turn founds the group: whether to pass over all that is committed.
    pub only_new: bool,
    /// The log's index as long ago as this worker's patience. Workers that have had no turn since lose
    /// what they hold, unless their own patience is longer.
    pub expel_through: u64,
    /// In turn 0, the positions that the group is known not to need. With `only_new`, no more are passed
    /// over. Without, a successor log passes over them if its group began there too.
    pub done: Vec<Range<FeedPosition>>,
    /// Asks for what others have lost or left.
    pub takes_back: bool,
    /// Failing that, for the positions from the frontier to the first of these beyond it. Each is given
    /// as its distance from the one before.
    pub cuts: Vec<FeedPosition>,
    pub leaves: bool,
}

impl WorkerTurn {
    fn is_valid(&self) -> bool {
        self.done.len() <= MAX_HELD_SPANS && self.cuts.len() <= MAX_CUTS
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerPatience {
    /// For so many heartbeats the worker may be silent.
    pub beats: u32,
    /// For the workers that have another patience.
    pub silences: Vec<Silence>,
}

impl WorkerPatience {
    fn is_valid(&self) -> bool {
        GROUP_HEARTBEAT * self.beats <= MAX_GROUP_PATIENCE && self.silences.len() <= MAX_SILENCES
    }
}

/// A worker with no turn after this log index has been silent for so many heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub index: u64,
    pub beats: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupReply {
    Lease(Box<Lease>),
    /// The worker has left or was expelled, or its group was forgotten.
    NoMember,
    /// No worker can join. One that may expel others through this index can try again.
    Full {
        index: u64,
    },
    Groups {
        groups: Vec<GroupSummary>,
        more: bool,
    },
    Outlook {
        /// The log's index so many heartbeats ago, if it has taken turns ever since. Otherwise 0.
        expel_through: u64,
        /// The same for the other patiences in the group.
        silences: Vec<Silence>,
    },
    /// The `Join` has done nothing, and is to be repeated with this number.
    Outdated {
        forgotten: u64,
    },
}

/// A worker's standing after its turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// Positions of another log may stand for other frames.
    pub founding: Option<Founding>,
    pub index: u64,
    pub held: Spans,
    /// What this turn has added.
    pub granted: Spans,
    /// Whether another worker has held that before, or may have in an earlier log.
    pub is_redelivery: bool,
    /// The patiences in the group that differ from the worker's own, in heartbeats.
    pub other_patiences: Vec<u32>,
    pub progress: GroupProgress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupProgress {
    /// All below it is done, unless it is held or returned.
    pub frontier: FeedPosition,
    /// All below it was passed over.
    pub start: FeedPosition,
    pub workers: u32,
    /// How many of them hold anything.
    pub busy_workers: u32,
    /// Whether former workers have left positions that nobody holds.
    pub has_returned: bool,
    /// Whether it was a group of chunks until its run became a series. It still deals the earlier files.
    pub has_awaited_series: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    pub group: GroupName,
    /// The index of the log entry that founded it.
    pub born: u64,
    pub progress: GroupProgress,
}

/// A set of positions. Its spans are in order, and none is empty or touches the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<Range<FeedPosition>>);

impl FromIterator<Range<FeedPosition>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<FeedPosition>>>(spans: I) -> Spans {
        let mut spans = Vec::from_iter(spans.into_iter().filter(|span| !span.is_empty()));
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        Spans(spans)
    }
}

impl Spans {
    pub fn iter(&self) -> impl Iterator<Item = Range<FeedPosition>> {
        self.0.iter().cloned()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn with(&self, other: &Spans) -> Spans {
        self.iter().chain(other.iter()).collect()
    }

    pub fn without(&self, other: &Spans) -> Spans {
        let mut left = Vec::new();
        for Range { mut start, end } in self.iter() {
            let holes = &other.0[other.0.partition_point(|hole| hole.end <= start)..];
            for hole in holes.iter().take_while(|hole| hole.start < end) {
                left.push(start..hole.start);
                start = hole.end;
            }
            left.push(start..end);
        }
        left.retain(|span| !span.is_empty());
        Spans(left)
    }

    /// Whether taking `span` out would cut one of these in two.
    pub fn surrounds(&self, span: &Range<FeedPosition>) -> bool {
        let before = &self.0[..self.0.partition_point(|it| it.start < span.start)];
        before.last().is_some_and(|it| span.end < it.end)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Commit;

    #[test]
    fn fuzz_spans_act_as_sets() {
        bolero::check!().with_type::<[Vec<(u8, u8)>; 2]>().for_each(|ends| {
            let span = |&(start, length): &(u8, u8)| {
                u128::from(start)..u128::from(start) + u128::from(length % 16)
            };
            let [a, b] = ends.each_ref().map(|it| Spans::from_iter(it.iter().map(span)));
            let [x, y] = ends.each_ref().map(|it| BTreeSet::from_iter(it.iter().flat_map(span)));
            let spans = |set: BTreeSet<u128>| Spans::from_iter(set.into_iter().map(|n| n..n + 1));
            assert_eq!((a.with(&b), a.without(&b)), (spans(&x | &y), spans(&x - &y)));
        });
    }

    #[test]
    fn unordered_chunks_lie_before_the_first_commit() {
        let unordered = Commit::unordered("run/0".parse().unwrap()).cursor;
        assert!(positions_of(unordered).end <= positions_of(0).start);
        for cursor in [0, 7, unordered] {
            assert_eq!(cursor_at(positions_of(cursor).end - 1), cursor);
        }
    }
}
