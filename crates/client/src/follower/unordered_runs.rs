//! Following evicted runs whose order of commits was lost with the log.
//!
//! A successor learns of chunks from the servers' copies, and an evicted run has none. So a follower
//! that passes into a successor's numbers is first given those runs' IDs from their archives. Each comes
//! with the cursor from before them all, so one that resumes among them gets them again.

use chunkcast_wire::{ChunkId, Commit, FollowPage, Founding, Reply, Request, Run};

use crate::core::Call;
use crate::{Client, Error};

#[derive(Default)]
pub enum UnorderedRuns {
    #[default]
    NotDue,
    Giving {
        cursor: u64,
        after_run: Option<Run>,
        after_id: Option<ChunkId>,
    },
    Given,
}

impl UnorderedRuns {
    /// If so, the page must be asked for again afterwards.
    pub fn come_before(&mut self, page: &FollowPage) -> bool {
        let cursor = if Commit::is_unordered_cursor(page.from) { 0 } else { page.from };
        let are_due = matches!(self, Self::NotDue) && cursor < Founding::cursor_base_of(page.next);
        if are_due {
            *self = Self::Giving { cursor, after_run: None, after_id: None };
        }
        are_due
    }

    /// `None` if there is nothing to give.
    pub async fn next_batch(
        &mut self,
        client: &Client,
        prefix: &str,
    ) -> Result<Option<Vec<Commit>>, Error> {
        let Self::Giving { cursor, after_run, after_id } = self else { return Ok(None) };
        let request = Request::UnorderedRun { prefix: prefix.into(), after: after_run.clone() };
        let run = match client.reply_to(Call::AskVoter(request)).await? {
            Reply::UnorderedRun(Some(run)) => run,
            Reply::UnorderedRun(None) => {
                *self = Self::Given;
                return Ok(None);
            }
            _ => return Err(Error::Unavailable),
        };
        // One of the two starts with the other.
        let (records, more) = match client.list(prefix.max(run.prefix()), after_id.clone()).await {
            Err(Error::Retired) => (Vec::new(), false),
            page => page.map(|it| (it.records, it.more))?,
        };
        *after_id = records.last().filter(|_| more).map(|it| it.chunk.id.clone());
        if !more {
            *after_run = Some(run);
        }
        Ok(Some(
            records.into_iter().map(|it| Commit { id: it.chunk.id, cursor: *cursor }).collect(),
        ))
    }
}
