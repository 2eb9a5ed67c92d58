//! Following commits as they happen.

mod evicted_runs;
mod quiet;
mod trail;

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use chunkcast_wire::{
    ChunkId, Commit, Cursor, FollowPage, Founding, GroupReply, GroupRequest, Reply, Request,
};

use self::evicted_runs::{Detour, RunSearch};
use self::quiet::Quiet;
use self::trail::Trail;
use crate::core::Call;
use crate::{Client, Error};

type Question = Pin<Box<dyn Future<Output = Result<Reply, Error>> + Send + Sync>>;

/// Gives each chunk under a prefix once, in the order in which the log committed them.
///
/// Every voter numbers commits alike, so a follower goes on across any change of leader, and a new
/// one can resume from [`Commit::cursor`], however old that is. It holds one page at a time.
/// [Unordered](Commit::unordered) chunks come first.
pub struct Follower {
    client: Client,
    prefix: String,
    place: Place,
    /// The question that turns [`Cursor::Newest`] into a number. It outlives a cancelled call.
    opening: Option<Question>,
    ready: VecDeque<Commit>,
    caught_up: bool,
    quiet: Quiet,
    /// Only commits whose IDs start with this end the quiet.
    news_prefix: String,
    first_asked: Option<u64>,
    detour: Option<Box<Detour>>,
    /// The log's newest cursor when the follower last began to search every evicted run.
    searched_at: u64,
    has_lost_runs_first: bool,
    has_passed_return: bool,
}

impl Client {
    /// Follows the chunks whose IDs start with `prefix`. Nothing is asked until the first call.
    ///
    /// [`Cursor::Newest`] is the moment at which the cluster answers that call, even if it is cancelled.
    /// If it fails, no such moment is known. The follower then goes on from the oldest chunk, and
    /// [says so](Follower::may_repeat). Make a new one to begin at a later moment.
    pub fn follow(&self, prefix: &str, from: Cursor) -> Follower {
        let (client, prefix, ready) = (self.clone(), prefix.into(), VecDeque::new());
        let place = Place::new(from);
        Follower {
            client,
            prefix,
            place,
            opening: None,
            ready,
            caught_up: false,
            quiet: Quiet::default(),
            news_prefix: String::new(),
            first_asked: None,
            detour: None,
            searched_at: 0,
            has_lost_runs_first: false,
            has_passed_return: false,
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
            self.ready = self.next_batch_within(Duration::MAX).await?.into();
        }
    }

    /// The commits that are known now, after at most one short wait. There may be none.
    pub async fn next_batch(&mut self) -> Result<Vec<Commit>, Error> {
        self.next_batch_within(Duration::ZERO).await
    }

    /// The same for a caller that can wait up to `longest`. An idle follower then asks the voters far
    /// less often, and hears of a commit just as soon. It may still return early with none.
    pub async fn next_batch_within(&mut self, longest: Duration) -> Result<Vec<Commit>, Error> {
        if !self.ready.is_empty() {
            return Ok(std::mem::take(&mut self.ready).into());
        }
        if let Some(commits) = Box::pin(self.go_on_with_detour()).await? {
            return Ok(commits);
        }
        let prefix = self.prefix.clone();
        let request = match self.place.cursor {
            Cursor::At(from) if self.caught_up => {
                let hold = self.quiet.hold().min(longest).min(self.client.timeout() / 4);
                Request::FollowWhenNew { prefix, from, hold }
            }
            from => Request::Follow { prefix, from, after: self.place.after.clone() },
        };
        let reply = self.ask(request).await;
        match reply.inspect_err(|_| self.quiet = Quiet::default())? {
            Reply::Followed(mut page) => {
                if self.first_asked.is_none()
                    && page.commits.is_empty()
                    && Box::pin(self.client.is_retired_within_archive(&self.prefix)).await
                {
                    return Err(Error::Retired);
                }
                self.first_asked.get_or_insert(page.from);
                if let Some(cursor) = self.search_before(&page) {
                    let sought = self.first_asked.filter(|&it| Commit::is_unordered_cursor(it));
                    let trail =
                        (cursor == 0 && !self.has_lost_runs_first).then(|| Trail::new(sought));
                    self.detour = Some(Box::new(Detour::AllRuns { cursor, search: None, trail }));
                    self.has_passed_return = true;
                    (self.searched_at, self.caught_up) = (page.newest, false);
                    return Box::pin(self.next_batch()).await;
                }
                self.has_passed_return |= page.ends_at_return;
                self.detour = self.detour_after(&mut page).map(Box::new);
                self.place.advance(&mut page);
                self.caught_up = !page.more && self.detour.is_none();
                let is_news = |it: &Commit| it.id.as_str().starts_with(&self.news_prefix);
                self.quiet.on_answer(tokio::time::Instant::now(), page.commits.iter().any(is_news));
                Ok(page.commits)
            }
            Reply::Retired => Err(Error::Retired),
            Reply::CursorInFuture { newest } => Err(Error::CursorInFuture { newest }),
            _ => Err(Error::Unavailable),
        }
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let client = self.client.clone();
        let question = async move { client.reply_to(Call::AskVoter(request)).await };
        if self.place.cursor != Cursor::Newest {
            return question.await;
        }
        let reply = self.opening.get_or_insert_with(|| Box::pin(question)).await;
        self.opening = None;
        self.place = match &reply {
            Ok(Reply::Followed(page)) => Place::new(Cursor::At(page.from)),
            _ => Place::starting_over(),
        };
        reply
    }

    /// `None` if it has no more to give.
    async fn go_on_with_detour(&mut self) -> Result<Option<Vec<Commit>>, Error> {
        let Some(detour) = &mut self.detour else { return Ok(None) };
        self.quiet = Quiet::default();
        let Some(mut commits) = detour.step(&self.client, &self.prefix).await? else {
            self.detour = None;
            return Ok(None);
        };
        if matches!(**detour, Detour::InScan(_)) {
            self.place.pass_sought(&mut commits);
        }
        self.place.may_repeat |= detour.may_repeat() && !commits.is_empty();
        Ok(Some(commits))
    }

    /// If every evicted run must be searched before this page, the cursor for what is found. That is so on
    /// the way into each successor's numbers.
    fn search_before(&self, page: &FollowPage) -> Option<u64> {
        let cursor = if Commit::is_unordered_cursor(page.from) { 0 } else { page.from };
        let reached = match (self.has_lost_runs_first, self.place.cursor) {
            // An unordered cursor names no log, so it is no reason to search a second time.
            (false, _) if self.searched_at > 0 && Commit::is_unordered_cursor(page.next) => {
                return None;
            }
            (false, _) => page.next,
            (true, Cursor::Oldest) => page.newest,
            (true, _) => return None,
        };
        let enters_log = cursor.max(self.searched_at) < Founding::cursor_base_of(reached);
        (enters_log && !page.scans_evicted_runs).then_some(cursor)
    }

    fn detour_after(&mut self, page: &mut FollowPage) -> Option<Detour> {
        let Place { after, sought, .. } = &self.place;
        if page.scans_evicted_runs && after.is_none() && sought.is_none() {
            self.searched_at = page.newest;
        }
        let search = RunSearch::new(*page.evicted.take()?, &self.prefix, after.clone());
        if page.scans_evicted_runs {
            return Some(Detour::InScan(search));
        }
        let is_news = page.next > self.searched_at && !self.has_lost_runs_first;
        is_news.then(|| Detour::AtEviction(search, page.next - 1))
    }

    /// For followers that must agree on each chunk's place. The chunks of evicted runs that have lost
    /// theirs then come only from [`Cursor::Oldest`]: as unordered ones, or first and with the cursor 0.
    pub fn with_lost_runs_first(self) -> Follower {
        Follower { has_lost_runs_first: true, ..self }
    }

    /// Whether, since the last call, an ID that was given as an adopted gap may have got its bytes back.
    pub fn take_return(&mut self) -> bool {
        std::mem::take(&mut self.has_passed_return)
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

    fn starting_over() -> Place {
        Place { may_repeat: true, ..Place::new(Cursor::Oldest) }
    }

    /// Moves past the page, and leaves in it only what the follower has not had.
    fn advance(&mut self, page: &mut FollowPage) {
        (self.cursor, self.after) = (Cursor::At(page.next), page.after.take());
        self.may_repeat |= page.may_repeat;
        self.pass_sought(&mut page.commits);
        if self.sought.is_some() && self.after.is_none() {
            // The chunk has been retired, and with it went the only sign of where the follower was.
            *self = Place::starting_over();
            page.more = true;
        }
    }

    /// Drops the unordered chunks up to the one after which the follower resumes.
    fn pass_sought(&mut self, commits: &mut Vec<Commit>) {
        let Some(sought) = self.sought else { return };
        match commits.iter().position(|it| it.cursor == sought) {
            Some(position) => {
                commits.drain(..=position);
                self.sought = None;
            }
            None => commits.clear(),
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
            FollowPage { commits, next: 9, after, more: !is_last, ..FollowPage::default() };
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
