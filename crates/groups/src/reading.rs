//! From a span of positions to what is delivered. Every worker must find the same.
//!
//! A chunk lies at its commit's first position. The frames that a commit completes lie evenly spaced
//! over its positions, in order of number.

use std::ops::Range;
use std::time::Duration;

use chunkcast_client::ChunkId;
use chunkcast_series::{Arrivals, Frame};
use chunkcast_wire::{FeedPosition, POSITIONS_PER_COMMIT};
use futures_util::future::join_all;

use crate::Error;
use crate::feed::{Feed, order_at};
use crate::pace::{BATCH_BYTES, MAX_BATCH_FRAMES, Pace};

const MAX_BATCH_PACKS: usize = 64;
/// A pack that cannot be read must hold up only the worker that takes it.
const COUNTING_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// A chunk or a file, which may be too large to fetch unasked.
    Chunk(ChunkId),
    /// With all its modules.
    Frame(Frame),
}

/// What lies in the first part of a span.
#[derive(Default)]
pub(crate) struct Batch {
    /// Of that part.
    pub end: FeedPosition,
    pub positions: Vec<FeedPosition>,
    pub items: Vec<Item>,
    pub bytes: usize,
    /// The part is one pack that can never be read.
    pub malformed: Option<Error>,
}

pub(crate) async fn read(
    feed: &mut Feed,
    span: &Range<FeedPosition>,
    pace: &mut Pace,
) -> Result<Batch, Error> {
    let most = if feed.arrivals.is_some() { MAX_BATCH_PACKS } else { MAX_BATCH_FRAMES };
    let end = feed.cover(span, most).await?;
    let end = feed.commits().nth(most).map_or(end, |next| next.0.min(end));
    // A batch has files or frames, and ends where the other kind begins.
    let arrivals_of = |(at, id): &(FeedPosition, ChunkId)| {
        feed.arrivals.as_ref().filter(|it| !it.is_earlier_file(id, order_at(*at)))
    };
    let arrivals = feed.commits().next().and_then(arrivals_of);
    let other =
        feed.commits().take(most).find(|it| arrivals_of(it).is_some() != arrivals.is_some());
    let end = other.map_or(end, |it| it.0.min(end));
    let commits = Vec::from_iter(feed.commits().take_while(|it| it.0 < end));
    if let Some(arrivals) = arrivals {
        return read_frames(arrivals, &commits, span.start..end, pace).await;
    }
    let within = commits.into_iter().filter(|it| it.0 >= span.start);
    let (positions, items) = within.map(|(at, id)| (*at, Item::Chunk(id.clone()))).unzip();
    Ok(Batch { end, positions, items, ..Batch::default() })
}

/// How many frames the feed's first packs before `end` complete, where that is quickly known.
pub(crate) async fn count_frames(feed: &Feed, end: FeedPosition) -> Vec<Option<usize>> {
    let Some(arrivals) = &feed.arrivals else { return Vec::new() };
    let packs = feed.commits().take_while(|it| it.0 < end).take(MAX_BATCH_PACKS);
    let lookups = Vec::from_iter(packs.map(|it| {
        tokio::time::timeout(COUNTING_PATIENCE, arrivals.completed_by(&it.1, order_at(it.0)))
    }));
    join_all(lookups).await.into_iter().map(|it| Some(it.ok()?.ok()?.len())).collect()
}

async fn read_frames(
    arrivals: &Arrivals,
    commits: &[&(FeedPosition, ChunkId)],
    span: Range<FeedPosition>,
    pace: &mut Pace,
) -> Result<Batch, Error> {
    let lookups =
        Vec::from_iter(commits.iter().map(|it| arrivals.completed_by(&it.1, order_at(it.0))));
    let packs = join_all(lookups).await;
    pace.on_commits(packs.iter().flatten().count(), packs.iter().flatten().map(Vec::len).sum());
    let (mut batch, mut numbers) = (Batch { end: span.end, ..Batch::default() }, Vec::new());
    'packs: for (commit, pack) in commits.iter().zip(packs) {
        let frames = match pack {
            Ok(frames) => frames,
            Err(_) if !numbers.is_empty() => {
                batch.end = commit.0;
                break;
            }
            Err(error @ Error::Malformed { .. }) => {
                let end = span.end.min(commit.0 + POSITIONS_PER_COMMIT);
                return Ok(Batch { end, malformed: Some(error), ..batch });
            }
            Err(error) => return Err(error),
        };
        for (place, &(number, bytes)) in (0..).zip(&frames) {
            let position = commit.0 + place * POSITIONS_PER_COMMIT / frames.len() as FeedPosition;
            if !span.contains(&position) {
                continue;
            }
            if batch.bytes >= BATCH_BYTES {
                batch.end = position;
                break 'packs;
            }
            batch.positions.push(position);
            batch.bytes += bytes;
            numbers.push(number);
        }
    }
    batch.items = arrivals.read(&numbers).await?.into_iter().map(Item::Frame).collect();
    Ok(batch)
}
