//! Following commits as they happen.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{Commit, Cursor, Reply, Request};

use crate::core::Call;
use crate::{Client, Error};

/// How long a follower that has seen everything waits before it asks again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// Gives each chunk under a prefix once, in the order in which the log committed them.
///
/// Every voter numbers commits alike, so a follower goes on across any change of leader, and a new
/// one can resume from [`Commit::cursor`].
pub struct Follower {
    client: Client,
    prefix: String,
    cursor: Cursor,
    ready: VecDeque<Commit>,
    caught_up: bool,
    first_asked: Option<u64>,
}

impl Client {
    /// Follows the chunks whose IDs start with `prefix`. Nothing is asked until the first call.
    pub fn follow(&self, prefix: &str, from: Cursor) -> Follower {
        let (client, prefix, ready) = (self.clone(), prefix.into(), VecDeque::new());
        Follower { client, prefix, cursor: from, ready, caught_up: false, first_asked: None }
    }
}

impl Follower {
    /// Waits for the next chunk, for as long as it takes. It may be cancelled, or called again
    /// after an error, with nothing lost.
    ///
    /// [`Error::CursorTooOld`] means that the cluster no longer has the commits that come next,
    /// and [`Error::CursorInFuture`] that the cursor did not come from this cluster's log.
    pub async fn next(&mut self) -> Result<Commit, Error> {
        loop {
            if let Some(commit) = self.ready.pop_front() {
                return Ok(commit);
            }
            self.ready = self.next_batch().await?.into();
        }
    }

    /// The commits that are known now, after at most one short wait. There may be none.
    pub async fn next_batch(&mut self) -> Result<Vec<Commit>, Error> {
        if !self.ready.is_empty() {
            return Ok(std::mem::take(&mut self.ready).into());
        }
        let request = Request::Follow { prefix: self.prefix.clone(), from: self.cursor };
        let delay = if self.caught_up { ASK_AGAIN_AFTER } else { Duration::ZERO };
        match self.client.reply_to(Call::AskVoterLater(delay, request)).await? {
            Reply::Followed { from, commits, next, more } => {
                self.first_asked.get_or_insert(from);
                (self.cursor, self.caught_up) = (Cursor::At(next), !more);
                Ok(commits)
            }
            Reply::CursorTooOld { oldest } => Err(Error::CursorTooOld { oldest }),
            Reply::CursorInFuture { newest } => Err(Error::CursorInFuture { newest }),
            _ => Err(Error::Unavailable),
        }
    }

    /// Whether the last batch reached the newest commit.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up && self.ready.is_empty()
    }

    /// The cursor at which it really began, once it has. From [`Cursor::Oldest`], anything but 0
    /// means that the cluster had forgotten the order of earlier commits; `list` still has them.
    pub fn began_at(&self) -> Option<u64> {
        self.first_asked
    }
}
