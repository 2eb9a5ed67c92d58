//! The spans of files that have been fetched or are on their way, for all readers, in bounded memory.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};

use crate::error::{Error, Result};
use crate::inodes::Identity;
use crate::rope::Rope;

/// What a span costs beside its bytes.
const SPAN_BYTES: u64 = 1024;
/// So many threads can each keep the span that they are in the middle of, for so long between two reads.
const MAX_BOOKMARKS: usize = 256;
const BOOKMARK_KEPT_FOR: Duration = Duration::from_secs(2);

pub type Fetch = Shared<BoxFuture<'static, Result<Arc<Rope>>>>;
type Key = (Identity, u64);

struct Span {
    end: u64,
    fetch: Fetch,
    turn: u64,
    weight: u64,
    is_unread: bool,
}

#[derive(Default)]
struct Spans {
    /// The spans of one file never overlap.
    by_place: BTreeMap<Key, Span>,
    by_turn: BTreeMap<u64, Key>,
    turns: u64,
    weight: u64,
    unread_weight: u64,
    /// By thread. The kernel hands a frame's read over in pieces, each of which would fetch all of it
    /// again if other readers had pushed it out.
    bookmarks: HashMap<u32, (Identity, Cover, Instant)>,
}

impl Spans {
    fn insert(&mut self, key: Key, span: Span) {
        self.weight += span.weight;
        self.unread_weight += if span.is_unread { span.weight } else { 0 };
        self.by_turn.insert(span.turn, key);
        self.by_place.insert(key, span);
    }

    fn remove(&mut self, key: Key) -> Span {
        let span = self.by_place.remove(&key).expect("the caller has just seen it");
        self.weight -= span.weight;
        self.unread_weight -= if span.is_unread { span.weight } else { 0 };
        self.by_turn.remove(&span.turn);
        span
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Read,
    /// Nobody waits for it yet.
    Ahead,
}

/// One of the spans that cover a range.
#[derive(Clone)]
pub struct Cover {
    pub range: Range<u64>,
    pub fetch: Fetch,
}

#[derive(Clone)]
pub struct Cache {
    spans: Arc<Mutex<Spans>>,
    max_bytes: u64,
}

impl Cache {
    pub fn new(max_bytes: u64) -> Cache {
        Cache { spans: Arc::default(), max_bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.lock().weight
    }

    /// Unread spans fill at most half of the cache, so that they are seldom dropped before their turn.
    pub fn has_room_ahead(&self) -> bool {
        self.lock().unread_weight < self.max_bytes / 2
    }

    fn lock(&self) -> MutexGuard<'_, Spans> {
        crate::lock(&self.spans)
    }

    /// Notes the span that a thread has not read to its end, or that it has none.
    pub fn set_bookmark(&self, thread: u32, file: Identity, span: Option<Cover>) {
        let bookmarks = &mut self.lock().bookmarks;
        bookmarks.remove(&thread);
        if let Some(span) = span.filter(|_| bookmarks.len() < MAX_BOOKMARKS) {
            bookmarks.insert(thread, (file, span, Instant::now()));
        }
    }

    /// The thread's span, if this offset lies in it.
    pub fn bookmark(&self, thread: u32, file: Identity, at: u64) -> Option<Cover> {
        let spans = self.lock();
        let (of, span, _) = spans.bookmarks.get(&thread)?;
        (*of == file && span.range.contains(&at)).then(|| span.clone())
    }

    pub fn drop_old_bookmarks(&self) {
        self.lock().bookmarks.retain(|_, it| it.2.elapsed() < BOOKMARK_KEPT_FOR);
    }

    /// The spans that cover `range`, in order. `fetch` is run in a task for each part that none covers.
    pub fn cover<F>(
        &self,
        file: Identity,
        range: Range<u64>,
        purpose: Purpose,
        fetch: impl Fn(Range<u64>) -> F,
    ) -> Vec<Cover>
    where
        F: Future<Output = Result<Rope>> + Send + 'static,
    {
        let (mut spans, mut covers, mut at) = (self.lock(), Vec::new(), range.start);
        while at < range.end {
            let before = spans.by_place.range((file, 0)..=(file, at)).next_back();
            let known = before.filter(|(_, span)| span.end > at).map(|(&key, _)| key);
            let (key, mut span) = match known {
                Some(key) => (key, spans.remove(key)),
                None => {
                    let next = spans.by_place.range((file, at)..(file, range.end)).next();
                    let end = next.map_or(range.end, |(key, _)| key.1);
                    spans.turns += 1;
                    let (key, turn) = ((file, at), spans.turns);
                    let fetch = self.start(key, turn, fetch(at..end));
                    (key, Span { end, fetch, turn, weight: end - at + SPAN_BYTES, is_unread: true })
                }
            };
            span.is_unread &= purpose == Purpose::Ahead;
            at = span.end;
            let fetch = span.fetch.clone();
            covers.push(Cover { range: key.1..at, fetch });
            spans.insert(key, span);
        }
        // The newest span stays even if it is larger than the cache, since it takes many reads.
        while spans.weight > self.max_bytes && spans.by_turn.len() > 1 {
            let oldest = *spans.by_turn.first_key_value().expect("there are two").1;
            spans.remove(oldest);
        }
        covers
    }

    /// A fetch that fails leaves the cache before its readers hear of it.
    fn start(
        &self,
        key: Key,
        turn: u64,
        fetch: impl Future<Output = Result<Rope>> + Send + 'static,
    ) -> Fetch {
        let cache = self.clone();
        let task = tokio::spawn(async move {
            let fetched = fetch.await;
            let mut spans = cache.lock();
            if spans.by_turn.contains_key(&turn) {
                let span = spans.remove(key);
                if let Ok(rope) = &fetched {
                    spans.insert(key, Span { weight: rope.memory_bytes() + SPAN_BYTES, ..span });
                }
            }
            fetched.map(Arc::new)
        });
        task.map(|joined| joined.unwrap_or_else(|it| Err(Error::other(it)))).boxed().shared()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn fetch(range: Range<u64>) -> Result<Rope> {
        match range.start {
            666 => Err(Error::other("lost")),
            _ => Ok(Rope::from_iter([vec![0; (range.end - range.start) as usize].into()])),
        }
    }

    async fn read(cache: &Cache, range: Range<u64>) -> Vec<Range<u64>> {
        let covers = cache.cover(7, range, Purpose::Read, fetch);
        futures_util::future::join_all(covers.iter().map(|it| it.fetch.clone())).await;
        covers.into_iter().map(|it| it.range).collect()
    }

    #[tokio::test]
    async fn no_byte_is_fetched_twice_and_no_failure_is_kept() {
        let cache = Cache::new(1 << 20);
        read(&cache, 10..20).await;
        assert_eq!(read(&cache, 5..30).await, [5..10, 10..20, 20..30]);
        read(&cache, 666..700).await;
        assert_eq!(read(&cache, 666..670).await[0], 666..670);
    }

    #[tokio::test]
    async fn the_oldest_spans_make_room() {
        let cache = Cache::new(100_000);
        for number in 0..100 {
            read(&cache, number * 10_000..(number + 1) * 10_000).await;
        }
        assert!((80_000..101_000).contains(&cache.bytes()));
        assert_eq!(read(&cache, 990_000..990_001).await[0], 990_000..1_000_000);
    }
}
