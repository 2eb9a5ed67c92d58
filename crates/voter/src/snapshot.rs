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

mod page;
mod receive;
mod send;

use std::time::Duration;

pub(crate) use page::pages_of;
pub(crate) use receive::{Inbound, Progress, Step, Stepped};
pub(crate) use send::{Outbound, Page, PageRead};

/// Pages share a stream with heartbeats, which wait behind at most this many.
const MAX_PAGES_IN_FLIGHT: u64 = 4;

/// How long either end waits for the next page, after this many. Starting over costs more the more
/// has been sent, so a long transfer rides out a longer pause.
fn stall_limit(pages: u64) -> Duration {
    Duration::from_secs(5) + Duration::from_millis(2 * pages).min(Duration::from_secs(55))
}
