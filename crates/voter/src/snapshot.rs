//! Copies one voter's table to another while the log goes on.
//!
//! A table of several shifts takes longer to copy than any log that could be kept for the receiver
//! to catch up from. So the copy is not of one moment. The leader reads its live table in order of
//! key, a page at a time, and between the pages it also sends the changes of each checkpoint that it
//! writes. Reads and checkpoints run on one worker and are sent in the order in which they ran, so
//! after the last page the receiver has exactly the leader's newest checkpoint. It then needs only
//! the last few seconds of the log, however long the copy took.
//!
//! The receiver fills its spare table and switches to it only when it is complete, so a crash or a
//! broken stream leaves the old state untouched. A transfer that stalls is dropped, and Raft asks
//! for another.
//!
//! That one goes on where the last stopped, even under another leader. While a seat is joining, every
//! voter keeps the changes of its recent checkpoints. A row is replaced whole, so sending those again,
//! from any point before the receiver's, makes its rows those of the new sender.

mod page;
mod receive;
mod send;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use page::pages_of;
pub(crate) use receive::{Inbound, Progress, Step, Stepped};
pub(crate) use send::{Outbound, PageRead, ReadRows};

/// Pages share a stream with heartbeats, which wait behind at most this many.
const MAX_PAGES_IN_FLIGHT: u64 = 4;

/// Part of a snapshot: rows of the sender's table, or changes to it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    transfer: u64,
    number: u64,
    rows: Bytes,
    /// Of the receiver's rows, once it has stored this page.
    age: Age,
    /// Whether the transfer builds on what the receiver has [`Copied`].
    resumes: bool,
    last: bool,
}

/// Each row of an unfinished copy is as some table had it between two points of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Age {
    oldest: u64,
    /// An encoded [`Position`](chunkcast_consensus::Position), which also tells histories apart.
    newest: Vec<u8>,
    /// The sender's [`lineage`](chunkcast_placement::RecordStore::lineage).
    lineage: Range<u64>,
}

/// An unfinished copy.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Copied {
    /// It has the rows before this key.
    until: Vec<u8>,
    age: Age,
}

/// How long either end waits for the next page, after this many. Starting over costs more the more
/// has been sent, so a long transfer rides out a longer pause.
fn stall_limit(pages: u64) -> Duration {
    Duration::from_secs(5) + Duration::from_millis(2 * pages).min(Duration::from_secs(55))
}
