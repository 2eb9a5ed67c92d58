//! Following the chunks of evicted runs that the feed lacks.
//!
//! The log keeps no record of an evicted chunk. So if its commit was lost in a `recover`, or is older than
//! the feed, only the archive names it. The log says which runs may have such chunks, and the follower
//! finds them exactly: they are in the run's listing, and not in its feed. The same goes for an archived run of
//! which an operator has given chunks up.

use std::collections::HashSet;

use chunkcast_wire::{ChunkId, Commit, Cursor, EvictedRun, Reply, Request};

use super::trail::Trail;
use crate::core::Call;
use crate::{Client, Error};

/// Of one run. They take about 300 MB, and any further ones are given twice.
const MAX_IDS_IN_FEED: usize = 1 << 24;

/// The search of one run. Each call makes one request, and may be cancelled.
pub(super) struct RunSearch {
    evicted: EvictedRun,
    prefix: String,
    /// `None` once the feed is read.
    feed_place: Option<(u64, Option<ChunkId>)>,
    /// By the hashes that [`Commit::unordered`] gives.
    in_feed: HashSet<u64>,
    listed_to: Option<ChunkId>,
    pub is_done: bool,
}

impl RunSearch {
    /// For the IDs that start with `prefix` and sort after `after`.
    pub fn new(evicted: EvictedRun, prefix: &str, after: Option<ChunkId>) -> RunSearch {
        RunSearch {
            // One of the two starts with the other.
            prefix: prefix.max(evicted.run.prefix()).into(),
            feed_place: Some((evicted.ordered_from, None)),
            evicted,
            in_feed: HashSet::new(),
            listed_to: after,
            is_done: false,
        }
    }

    /// The next chunks that the feed lacks, in order of ID. There may be none.
    pub async fn step(&mut self, client: &Client) -> Result<Vec<Commit>, Error> {
        let found = match self.feed_place.clone() {
            Some((from, after)) => self.read_feed(client, from, after).await.map(|()| Vec::new()),
            None => self.list(client).await,
        };
        if matches!(found, Err(Error::Retired)) {
            self.is_done = true;
            return Ok(Vec::new());
        }
        found
    }

    pub fn may_repeat(&self) -> bool {
        self.in_feed.len() == MAX_IDS_IN_FEED
    }

    async fn read_feed(
        &mut self,
        client: &Client,
        from: u64,
        after: Option<ChunkId>,
    ) -> Result<(), Error> {
        let request =
            Request::Follow { prefix: self.prefix.clone(), from: Cursor::At(from), after };
        let page = match client.reply_to(Call::AskVoter(request)).await? {
            Reply::Followed(page) => page,
            Reply::Retired => return Err(Error::Retired),
            _ => return Err(Error::Unavailable),
        };
        let hashes = page.commits.into_iter().map(|it| Commit::unordered(it.id).cursor);
        self.in_feed.extend(hashes.take(MAX_IDS_IN_FEED - self.in_feed.len()));
        self.feed_place = page.more.then_some((page.next, page.after));
        // The archive has all of these. If it has no more, it need not be in reach.
        self.is_done = self.in_feed.len() as u64 == self.evicted.chunks;
        Ok(())
    }

    async fn list(&mut self, client: &Client) -> Result<Vec<Commit>, Error> {
        let page = client.list(&self.prefix, self.listed_to.clone()).await?;
        self.listed_to = page.records.last().map(|it| it.chunk.id.clone());
        self.is_done = !page.more;
        let listed = page.records.into_iter().map(|it| Commit::unordered(it.chunk.id));
        Ok(listed.filter(|it| !self.in_feed.contains(&it.cursor)).collect())
    }
}

/// What a follower gives before it asks for its next page.
pub(super) enum Detour {
    /// The run lies among the unordered chunks.
    InScan(RunSearch),
    /// The eviction has a number in the feed, which is the cursor from before it.
    AtEviction(RunSearch, u64),
    /// Every evicted run under the prefix, on the way into a successor's numbers. Each chunk comes with
    /// the `cursor` from before them all, so a follower that resumes among them gets them again. With a
    /// `trail`, each has a cursor of its own.
    AllRuns { cursor: u64, search: Option<RunSearch>, trail: Option<Trail> },
}

impl Detour {
    /// `None` once all is given.
    pub async fn step(
        &mut self,
        client: &Client,
        prefix: &str,
    ) -> Result<Option<Vec<Commit>>, Error> {
        let (search, cursor, trail) = match self {
            Self::InScan(search) | Self::AtEviction(search, _) if search.is_done => {
                return Ok(None);
            }
            Self::InScan(search) => return search.step(client).await.map(Some),
            Self::AtEviction(search, number) => (search, *number, None),
            Self::AllRuns { cursor, search, trail } => {
                if search.as_ref().is_none_or(|it| it.is_done) {
                    let after = search.as_ref().map(|it| it.evicted.run.clone());
                    let Some(next) = client.evicted_run(prefix, after).await? else {
                        if !trail.as_ref().is_some_and(Trail::is_seeking) {
                            return Ok(None);
                        }
                        (*search, *trail) = (None, Some(Trail::default()));
                        return Ok(Some(Vec::new()));
                    };
                    *search = Some(RunSearch::new(next, prefix, None));
                }
                (search.as_mut().expect("it has one now"), *cursor, trail.as_mut())
            }
        };
        let mut found = search.step(client).await?;
        match trail {
            Some(trail) => trail.extend(&mut found),
            None => found.iter_mut().for_each(|it| it.cursor = cursor),
        }
        Ok(Some(found))
    }

    /// Whether the follower may have had what this gives.
    pub fn may_repeat(&self) -> bool {
        !matches!(self, Self::InScan(search) if !search.may_repeat())
    }
}
