//! The commits that a worker knows of, by position.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use chunkcast_client::{ChunkId, Client, Commit, Cursor, Follower};
use chunkcast_series::Arrivals;
use chunkcast_wire::{FeedPosition, POSITIONS_PER_COMMIT, cursor_at, positions_of};

use crate::Error;

/// Unordered chunks come in order of ID, and are all needed to put them in order of position.
const MAX_UNORDERED_COMMITS: usize = 1 << 24;

pub(crate) struct Feed {
    client: Client,
    prefix: String,
    follower: Follower,
    /// Those between these positions that may have something to deliver, each by its first position.
    commits: VecDeque<(FeedPosition, ChunkId)>,
    known: Range<FeedPosition>,
    unordered: Vec<Commit>,
    /// For a series. It must be told of every commit, and has been up to this position.
    pub arrivals: Option<Arrivals>,
    noted: FeedPosition,
    /// Whether files are dealt. Of a series, those are the ones from before it.
    pub has_files: bool,
    /// How many pages have reached the newest commit.
    pub catch_ups: u64,
}

impl Feed {
    pub fn new(client: &Client, prefix: &str, arrivals: Option<Arrivals>, has_files: bool) -> Feed {
        let prefix =
            arrivals.as_ref().filter(|_| !has_files).map_or(prefix.into(), Arrivals::prefix);
        Feed {
            client: client.clone(),
            follower: follow(client, &prefix, arrivals.as_ref(), Cursor::Oldest),
            prefix,
            commits: VecDeque::new(),
            known: 0..0,
            unordered: Vec::new(),
            arrivals,
            noted: 0,
            has_files,
            catch_ups: 0,
        }
    }

    /// From now on, it has the commits from this position on.
    pub fn seek(&mut self, position: FeedPosition) {
        let start = position - position % POSITIONS_PER_COMMIT;
        let from = if self.arrivals.is_some() { start.min(self.noted) } else { start };
        let cursor = Some(cursor_at(from)).filter(|&it| !Commit::is_unordered_cursor(it));
        if start < self.known.start || from > self.known.end && cursor.is_some() {
            let cursor = cursor.map_or(Cursor::Oldest, |it| Cursor::At(it.saturating_sub(1)));
            (self.follower, self.known.end) =
                (follow(&self.client, &self.prefix, self.arrivals.as_ref(), cursor), from);
            self.commits.clear();
            self.unordered.clear();
        }
        self.known.start = start;
        self.commits.drain(..self.commits.partition_point(|it| it.0 < start));
    }

    /// Reads a page, which may take one short wait. Returns whether it had any commit. Once a series
    /// has ended, only its own count.
    pub async fn hear(&mut self) -> Result<bool, Error> {
        let mut page = self.follower.next_batch().await?;
        let ended = self.arrivals.as_ref().filter(|it| it.has_end());
        let own = ended.map(Arrivals::prefix).unwrap_or_default();
        let mut has_news = page.iter().any(|it| it.id.as_str().starts_with(&own));
        self.catch_ups += u64::from(self.is_caught_up());
        for commit in page.iter_mut().filter(|it| it.cursor == 0) {
            *commit = Commit::unordered(commit.id.clone());
        }
        self.unordered.extend(page.extract_if(.., |it| Commit::is_unordered_cursor(it.cursor)));
        if self.unordered.len() > MAX_UNORDERED_COMMITS {
            self.follower =
                follow(&self.client, &self.prefix, self.arrivals.as_ref(), Cursor::Oldest);
            self.unordered = Vec::new();
            return Err(Error::Invalid(format!(
                "the order of over {MAX_UNORDERED_COMMITS} chunks here is lost; follow a narrower prefix"
            )));
        }
        if page.is_empty() && !self.follower.is_caught_up() {
            return Ok(has_news);
        }
        self.unordered.sort_by_key(|it| it.cursor);
        let from = self.known.end;
        for Commit { id, cursor } in std::mem::take(&mut self.unordered).into_iter().chain(page) {
            let Range { start, end } = positions_of(cursor);
            if start < from {
                continue;
            }
            let (order, is_file) =
                (order_at(start), self.has_files && !chunkcast_files::is_internal(&id));
            let may_deliver = match &mut self.arrivals {
                Some(it) => it.note(&id, order) || is_file && it.is_earlier_file(&id, order),
                None => is_file,
            };
            if may_deliver && start >= self.known.start {
                self.commits.push_back((start, id));
                has_news = true;
            }
            (self.known.end, self.noted) = (end, self.noted.max(end));
        }
        Ok(has_news)
    }

    /// Reads until it has `enough` commits of a span that the log has dealt, or all. Returns how far
    /// into the span it has then come.
    pub async fn cover(
        &mut self,
        span: &Range<FeedPosition>,
        enough: usize,
    ) -> Result<FeedPosition, Error> {
        self.seek(span.start);
        while self.known.end < span.end {
            if self.commits.len() >= enough {
                return Ok(self.known.end);
            }
            self.hear().await?;
            // The log deals nothing beyond its newest commit.
            if self.is_caught_up() {
                break;
            }
        }
        Ok(span.end)
    }

    pub fn commits(&self) -> impl Iterator<Item = &(FeedPosition, ChunkId)> {
        self.commits.iter()
    }

    pub async fn has_been_quiet_for(&mut self, patience: Duration) -> Result<bool, Error> {
        Ok(self.follower.has_been_quiet_for(patience).await?)
    }

    pub fn is_caught_up(&self) -> bool {
        self.follower.is_caught_up()
    }
}

/// The wait for a series' missing frames runs whatever else is written in its run.
fn follow(client: &Client, prefix: &str, arrivals: Option<&Arrivals>, from: Cursor) -> Follower {
    let own = arrivals.map(Arrivals::prefix).unwrap_or_default();
    client.follow(prefix, from).with_lost_runs_first().with_news_under(own)
}

/// Rises from each commit to the next.
pub(crate) fn order_at(position: FeedPosition) -> u64 {
    (position / POSITIONS_PER_COMMIT) as u64
}
