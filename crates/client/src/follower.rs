//! Following commits as they happen.

mod quiet;
mod unordered_runs;

use std::collections::VecDeque;

use chunkcast_wire::{
    ChunkId, Commit, Cursor, FollowPage, GroupReply, GroupRequest, Reply, Request,
};

use self::quiet::Quiet;
use self::unordered_runs::UnorderedRuns;
use crate::core::Call;
use crate::{Client, Error};

/// Gives each chunk under a prefix once, in the order in which the log committed them.
///
/// Every voter numbers commits alike, so a follower goes on across any change of leader, and a new
/// one can resume from [`Commit::cursor`], however old that is. It holds one page at a time.
/// [Unordered](Commit::unordered) chunks come first.
pub struct Follower {
    client: Client,
    prefix: String,
    place: Place,
    ready: VecDeque<Commit>,
    caught_up: bool,
    quiet: Quiet,
    first_asked: Option<u64>,
    unordered_runs: UnorderedRuns,
}

impl Client {
    /// Follows the chunks whose IDs start with `prefix`. Nothing is asked until the first call.
    pub fn follow(&self, prefix: &str, from: Cursor) -> Follower {
        let (client, prefix, ready) = (self.clone(), prefix.into(), VecDeque::new());
        let place = Place::new(from);
        Follower {
            client,
            prefix,
            place,
            ready,
            caught_up: false,
            quiet: Quiet::default(),
            first_asked: None,
            unordered_runs: UnorderedRuns::default(),
        }
    }

    /// One request of `chunkcast-groups`, which is the interface to groups of followers.
    pub async fn ask_about_group(&self, request: GroupRequest) -> Result<GroupReply, Error> {
        match self.reply_to(Call::AskVoter(Request::FollowerGroup(request))).await? {
            Reply::FollowerGroup(reply) => Ok(reply),
            Reply::Retired => Err(Error::Retired),
            _ => Err(Error::Unavailable),
        }
    }
}

impl Follower {
    /// Waits for the next chunk, for as long as it takes. It may be cancelled, or called again
    /// after an error, with nothing lost.
    ///
    /// [`Error::Retired`] means that the prefix lies in a retired run, and
    /// [`Error::CursorInFuture`] that the cursor did not come from this cluster's log.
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
        if let Some(commits) = self.unordered_runs.next_batch(&self.client, &self.prefix).await? {
            self.place.may_repeat = true;
            return Ok(commits);
        }
        let prefix = self.prefix.clone();
        let request = match self.place.cursor {
            Cursor::At(from) if self.caught_up => Request::FollowWhenNew { prefix, from },
            from => Request::Follow { prefix, from, after: self.place.after.clone() },
        };
        let reply = self.client.reply_to(Call::AskVoter(request)).await;
        match reply.inspect_err(|_| self.quiet = Quiet::default())? {
            Reply::Followed(mut page) => {
                if self.first_asked.is_none()
                    && page.commits.is_empty()
                    && Box::pin(self.client.is_retired_within_archive(&self.prefix)).await
                {
                    return Err(Error::Retired);
                }
                self.first_asked.get_or_insert(page.from);
                if self.unordered_runs.come_before(&page) {
                    self.caught_up = false;
                    return Box::pin(self.next_batch()).await;
                }
                self.place.advance(&mut page);
                self.caught_up = !page.more;
                self.quiet.on_answer(chunkcast_net::now(), !page.commits.is_empty());
                Ok(page.commits)
            }
            Reply::Retired => Err(Error::Retired),
            Reply::CursorInFuture { newest } => Err(Error::CursorInFuture { newest }),
            _ => Err(Error::Unavailable),
        }
    }

    /// For followers that must agree on each chunk's place. The chunks of evicted runs that have lost
    /// theirs then come only from [`Cursor::Oldest`], before all others, and with the cursor 0.
    pub fn with_lost_runs_first(self) -> Follower {
        let unordered_runs = match self.place.cursor {
            Cursor::Oldest => UnorderedRuns::Giving { cursor: 0, after_run: None, after_id: None },
            _ => UnorderedRuns::Given,
        };
        Follower { unordered_runs, ..self }
    }

    /// Whether the last batch reached the newest commit.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up && self.ready.is_empty()
    }

    /// The cursor at which it began, once the cluster has answered.
    pub fn began_at(&self) -> Option<u64> {
        self.first_asked
    }

    /// Whether chunks from before its cursor may come again, because the cluster has lost that
    /// cursor's exact place. Only `recover`, or data from an earlier release, brings that about.
    pub fn may_repeat(&self) -> bool {
        self.place.may_repeat
    }
}

/// How far a follower has got.
struct Place {
    cursor: Cursor,
    after: Option<ChunkId>,
    /// The cursor of the unordered chunk after which it resumes, until that chunk has come by.
    sought: Option<u64>,
    may_repeat: bool,
}

impl Place {
    fn new(cursor: Cursor) -> Place {
        let sought = match cursor {
            Cursor::At(number) if Commit::is_unordered_cursor(number) => Some(number),
            _ => None,
        };
        Place { cursor, after: None, sought, may_repeat: false }
    }

    /// Moves past the page, and leaves in it only what the follower has not had.
    fn advance(&mut self, page: &mut FollowPage) {
        (self.cursor, self.after) = (Cursor::At(page.next), page.after.take());
        self.may_repeat |= page.may_repeat;
        let Some(sought) = self.sought else { return };
        if let Some(position) = page.commits.iter().position(|it| it.cursor == sought) {
            page.commits.drain(..=position);
            self.sought = None;
            return;
        }
        page.commits.clear();
        if self.after.is_none() {
            // The chunk has been retired, and with it went the only sign of where the follower was.
            *self = Place { may_repeat: true, ..Place::new(Cursor::Oldest) };
            page.more = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unordered(id: &str) -> Commit {
        Commit::unordered(id.parse().unwrap())
    }

    fn given(place: &mut Place, ids: &[&str], is_last: bool) -> Vec<Commit> {
        let commits = Vec::from_iter(ids.iter().map(|id| unordered(id)));
        let after = commits.last().filter(|_| !is_last).map(|it| it.id.clone());
        let mut page =
            FollowPage { from: 0, commits, next: 9, after, more: !is_last, may_repeat: false };
        place.advance(&mut page);
        page.commits
    }

    #[test]
    fn it_resumes_among_unordered_chunks_with_no_repeat() {
        let mut place = Place::new(Cursor::At(unordered("c").cursor));
        assert_eq!(given(&mut place, &["a", "b"], false), []);
        assert_eq!(given(&mut place, &["c", "d"], false), [unordered("d")]);
        assert_eq!(given(&mut place, &["e"], true), [unordered("e")]);
        assert_eq!((place.cursor, place.may_repeat), (Cursor::At(9), false));
    }

    #[test]
    fn it_starts_over_if_the_unordered_chunk_of_its_cursor_is_gone() {
        let mut place = Place::new(Cursor::At(unordered("c").cursor));
        assert_eq!(given(&mut place, &["a", "d"], true), []);
        assert_eq!((place.cursor, place.may_repeat), (Cursor::Oldest, true));
        assert_eq!(given(&mut place, &["a", "d"], true).len(), 2);
    }
}
