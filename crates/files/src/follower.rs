//! Following files one at a time, through elections and cuts.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_client::{Client, Commit, Cursor, Error};
use chunkcast_wire::{Backoff, timeouts};
use tokio::time::Instant;

use crate::{Files, is_internal};

/// A [client's follower](chunkcast_client::Follower) that leaves out the parts of files.
pub struct Follower {
    client: Client,
    commits: chunkcast_client::Follower,
    ready: VecDeque<Commit>,
    cursor: u64,
}

impl Files {
    /// Asks at once, so that [`Cursor::Newest`] means the moment of this call.
    pub async fn follow(&self, prefix: &str, from: Cursor) -> Result<Follower, Error> {
        let mut commits = self.client.follow(prefix, from);
        let ready = commits.next_batch().await?.into_iter().filter(is_file).collect();
        let cursor = commits.began_at().unwrap_or(0);
        Ok(Follower { client: self.client.clone(), commits, ready, cursor })
    }
}

impl Follower {
    /// `None` only if the cluster answered, and had nothing more after `timeout`. It may be
    /// cancelled, or called again after an error, with nothing lost.
    pub async fn next(&mut self, timeout: Option<Duration>) -> Result<Option<Commit>, Error> {
        let (began, mut backoff) = (Instant::now(), Backoff::new(timeouts::CALL_RETRY));
        let is_late = || timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        while self.ready.is_empty() {
            let left = timeout.unwrap_or(Duration::MAX).saturating_sub(began.elapsed());
            match self.commits.next_batch_within(left).await {
                Ok(batch) => self.ready.extend(batch.into_iter().filter(is_file)),
                Err(error) if error.is_transient() && !is_late() => {
                    let pause = self.client.draw(|dice| backoff.next_pause(dice));
                    tokio::time::sleep(pause).await;
                    continue;
                }
                Err(error) => return Err(error),
            }
            if self.commits.is_caught_up() && is_late() {
                break;
            }
        }
        Ok(self.ready.pop_front().inspect(|commit| self.cursor = commit.cursor))
    }

    /// Where another follower would go on from.
    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    pub fn may_repeat(&self) -> bool {
        self.commits.may_repeat()
    }
}

fn is_file(commit: &Commit) -> bool {
    !is_internal(&commit.id)
}
