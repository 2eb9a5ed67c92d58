//! Places in the order of commits, and what a follower is given.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Digest, Run};

/// The two highest bits of the cursor of an [unordered](Commit::unordered) chunk are 0 and 1. No
/// count of commits gets that far, and it still fits a signed integer.
const UNORDERED_SHIFT: u32 = 62;

/// A place in the order of all commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    /// Before every chunk.
    Oldest,
    /// After all that is committed now.
    Newest,
    /// After the chunk that came with this [`Commit::cursor`]. It never expires.
    At(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub id: ChunkId,
    /// From [`Cursor::At`] this number, a follower goes on with the chunk after this one.
    pub cursor: u64,
}

impl Commit {
    /// A chunk whose place in the order an earlier release has forgotten. Such chunks come first,
    /// in order of ID, and the cursor of each is a hash of its ID.
    pub fn unordered(id: ChunkId) -> Commit {
        Commit { cursor: Commit::unordered_cursor(id.as_str().as_bytes()), id }
    }

    /// A cursor that lies before every commit, and is a hash of these bytes.
    pub fn unordered_cursor(bytes: &[u8]) -> u64 {
        let hash = Digest::of(bytes).0;
        let hash = u64::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes"));
        1 << UNORDERED_SHIFT | hash >> (u64::BITS - UNORDERED_SHIFT)
    }

    pub fn is_unordered_cursor(cursor: u64) -> bool {
        cursor >> UNORDERED_SHIFT == 1
    }
}

/// Answers [`Request::Follow`](crate::Request::Follow). It may be empty although more follow.
///
/// From the cursor of an unordered chunk, the pages begin with the first such chunk, and the
/// follower passes over those that it has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowPage {
    /// The cursor that was asked for, as a number.
    pub from: u64,
    pub commits: Vec<Commit>,
    /// These two go into the next request. `after` is set while unordered chunks may follow.
    pub next: u64,
    pub after: Option<ChunkId>,
    pub more: bool,
    /// The cursor's exact place is lost, so chunks from before it may come again.
    pub may_repeat: bool,
    /// The cursor of the log's newest commit.
    pub newest: u64,
    /// The page is one of unordered chunks, and such pages name every evicted run in its turn.
    pub scans_evicted_runs: bool,
    /// Its last number is no commit, but says that lost chunks under the prefix may be back.
    pub ends_at_return: bool,
    /// Those of its chunks that the feed lacks come after `commits`.
    pub evicted: Option<Box<EvictedRun>>,
}

/// An evicted run that may have chunks which are not in the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictedRun {
    pub run: Run,
    /// How many its archive has.
    pub chunks: u64,
    /// The cursor at which the feed begins.
    pub ordered_from: u64,
}
