//! One run's archive, and checking that it is whole.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{Archived, Chunk, Digest, Run};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Entry, Error, Layout, Manifest, PageRef, Place, Source, Store, in_task};

/// Enough for 20 billion chunks.
const MAX_MANIFEST_BYTES: u64 = 256 << 20;
/// Neighbours in an object are verified with one read, of about this size.
const SPAN_BYTES: u64 = 4 << 20;
const SPANS_IN_FLIGHT: usize = 8;
const USUAL_PATIENCE: Duration = Duration::from_secs(60);

/// What some bytes must be.
#[derive(Clone, Copy, Debug)]
pub struct Content {
    pub size: u32,
    pub digest: Digest,
}

impl From<&Chunk> for Content {
    fn from(chunk: &Chunk) -> Content {
        Content { size: chunk.size, digest: chunk.digest }
    }
}

/// Contents that follow each other in an object.
struct Span {
    key: String,
    start: u64,
    end: u64,
    contents: Vec<Content>,
}

fn spans<'a>(pieces: impl Iterator<Item = ((&'a str, u64), Content)>) -> Vec<Span> {
    let mut spans = Vec::<Span>::new();
    for ((key, start), content) in pieces {
        let goes_on =
            |it: &Span| it.key == key && it.end == start && it.end - it.start < SPAN_BYTES;
        if !spans.last().is_some_and(goes_on) {
            spans.push(Span { key: key.into(), start, end: start, contents: Vec::new() });
        }
        let span = spans.last_mut().expect("there is one now");
        span.end += u64::from(content.size);
        span.contents.push(content);
    }
    spans
}

impl Span {
    /// The verified bytes, and the length of the whole object.
    async fn read(&self, store: &Store, source: Source) -> Result<(Bytes, u64), Error> {
        let (bytes, length) = store.read(&self.key, self.start..self.end, source).await?;
        let mut rest = &bytes[..];
        let is_sound = self.contents.iter().all(|it| {
            rest.split_off(..it.size as usize).is_some_and(|bytes| Digest::of(bytes) == it.digest)
        });
        if is_sound { Ok((bytes, length)) } else { Err(store.damaged(&self.key)) }
    }

    /// Gives the key, and by how much the object goes on after this.
    async fn verify(self, store: Store) -> Result<(String, u64), Error> {
        let (_, length) = self.read(&store, Source::Medium).await?;
        Ok((self.key, length.saturating_sub(self.end)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Sound,
    Missing,
    Different,
}

/// Reads an object from its medium, to see whether it is exactly these contents. There is at least one.
pub async fn inspect(store: &Store, key: &str, contents: &[Content]) -> Result<Finding, Error> {
    let mut end = 0;
    let mut spans = spans(contents.iter().map(|&content| {
        let start = end;
        end += u64::from(content.size);
        ((key, start), content)
    }));
    let last = spans.pop().expect("an object has contents");
    let verified = async {
        let (_, beyond) = last.verify(store.clone()).await?;
        let others = stream::iter(spans).map(|span| in_task(span.verify(store.clone())));
        others.buffer_unordered(SPANS_IN_FLIGHT).map_ok(drop).try_collect::<()>().await?;
        Ok(beyond)
    };
    match verified.await {
        Ok(0) => Ok(Finding::Sound),
        Ok(_) | Err(Error::Damaged(_)) => Ok(Finding::Different),
        Err(Error::Missing(_)) => Ok(Finding::Missing),
        Err(error) => Err(error),
    }
}

async fn read_digest(store: &Store, key: &str, source: Source) -> Result<Digest, Error> {
    let (digits, _) = store.read(key, 0..64, source).await?;
    hex::FromHex::from_hex(digits).map(Digest).map_err(|_| store.damaged(key))
}

async fn read_manifest(store: &Store, layout: &Layout, digest: Digest) -> Result<Manifest, Error> {
    let key = layout.manifest(digest);
    let (bytes, _) = store.read(&key, 0..MAX_MANIFEST_BYTES, Source::Any).await?;
    let manifest = (Digest::of(&bytes) == digest).then(|| Manifest::decode(&bytes)).flatten();
    manifest.ok_or_else(|| store.damaged(&key))
}

pub struct Archive {
    store: Store,
    layout: Layout,
    pub manifest: Manifest,
    /// The manifest's.
    pub digest: Digest,
}

impl Archive {
    /// The one that the log has recorded.
    pub async fn recorded(archived: &Archived) -> Result<Archive, Error> {
        Archive::recorded_within(archived, USUAL_PATIENCE).await
    }

    pub async fn recorded_within(
        archived: &Archived,
        patience: Duration,
    ) -> Result<Archive, Error> {
        let store = Store::open(Place::parse(&archived.place)?, patience)?;
        Archive::open(store, &archived.run, archived.manifest).await
    }

    /// The run's newest in this store, for a reader with no cluster.
    pub async fn latest(store: Store, run: &Run) -> Result<Archive, Error> {
        let (_, digest) = Archive::find_latest(&store, run).await;
        Archive::open(store, run, digest?).await
    }

    /// The key of the object that names the run's newest manifest, and what it names.
    pub async fn find_latest(store: &Store, run: &Run) -> (String, Result<Digest, Error>) {
        let layout = Layout::of(run);
        let digest = read_digest(store, &layout.latest(), Source::Any).await;
        if let Ok(digest) = digest {
            match read_manifest(store, &layout, digest).await {
                Ok(other) if other.run != *run => {
                    let digest = read_digest(store, &layout.second_latest(), Source::Any).await;
                    return (layout.second_latest(), digest);
                }
                Err(error @ Error::Store { .. }) => return (layout.latest(), Err(error)),
                _ => {}
            }
        }
        (layout.latest(), digest)
    }

    pub async fn open(store: Store, run: &Run, digest: Digest) -> Result<Archive, Error> {
        let layout = Layout::of(run);
        let manifest = read_manifest(&store, &layout, digest).await?;
        if manifest.run != *run {
            return Err(store.damaged(&layout.manifest(digest)));
        }
        Ok(Archive { store, layout, manifest, digest })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn place(&self) -> &Place {
        self.store.place()
    }

    /// The pages of the index, from the one that would have this ID.
    pub fn pages_from(&self, id: &str) -> &[PageRef] {
        let pages = &self.manifest.pages;
        &pages[pages.partition_point(|page| page.last_id.as_str() < id)..]
    }

    pub async fn page(&self, page: &PageRef, source: Source) -> Result<Vec<Entry>, Error> {
        let (key, content) =
            (self.layout.index(page.digest), Content { size: page.size, digest: page.digest });
        let entries = Entry::decode_page(&self.read_object(&key, content, source).await?);
        let stays_within = |entry: &Entry| self.layout.allows(entry.location().0);
        entries.filter(|it| it.iter().all(stays_within)).ok_or_else(|| self.store.damaged(&key))
    }

    /// Whether its index has this very chunk in this object.
    pub async fn has_in(&self, key: &str, chunk: &Chunk) -> Result<bool, Error> {
        let Some(page) = self.pages_from(chunk.id.as_str()).first() else { return Ok(false) };
        let entries = self.page(page, Source::Any).await?;
        Ok(entries.iter().any(|it| it.chunk == *chunk && it.location().0 == key))
    }

    /// A chunk's verified bytes.
    pub async fn read(&self, entry: &Entry) -> Result<Bytes, Error> {
        let span = spans([(entry.location(), (&entry.chunk).into())].into_iter()).remove(0);
        Ok(span.read(&self.store, Source::Any).await?.0)
    }

    /// The same from the first of a chunk's entries that is sound. There is at least one.
    pub async fn read_any(&self, entries: &[Entry]) -> Result<Bytes, Error> {
        let first = self.read(&entries[0]).await;
        let mut tried = HashSet::from([entries[0].location()]);
        if first.as_ref().is_err_and(|it| !matches!(it, Error::Store { timed_out: true, .. })) {
            for entry in entries.iter().filter(|it| tried.insert(it.location())) {
                if let Ok(bytes) = self.read(entry).await {
                    return Ok(bytes);
                }
            }
        }
        first
    }

    /// Whether the place gives anything now, so that a failure has been one object's own.
    pub async fn is_in_reach(&self) -> bool {
        self.store.read(&self.layout.manifest(self.digest), 0..1, Source::Medium).await.is_ok()
    }

    async fn read_object(
        &self,
        key: &str,
        content: Content,
        source: Source,
    ) -> Result<Bytes, Error> {
        let span = spans([((key, 0), content)].into_iter()).remove(0);
        let (bytes, length) = span.read(&self.store, source).await?;
        if length == span.end { Ok(bytes) } else { Err(self.store.damaged(key)) }
    }

    /// Reads every byte from the medium, and fails at the first that is not as the manifest says.
    /// It must be the run's latest, or no reader without a cluster would find it.
    pub async fn verify(&self) -> Result<(), Error> {
        let (latest, _) = Archive::find_latest(&self.store, &self.manifest.run).await;
        if read_digest(&self.store, &latest, Source::Medium).await? != self.digest {
            return Err(self.store.damaged(&latest));
        }
        let content = Content { size: self.manifest.encode().len() as u32, digest: self.digest };
        self.read_object(&self.layout.manifest(self.digest), content, Source::Medium).await?;
        // For each object that takes several reads, whether one has reached its end.
        let mut has_ended = HashMap::new();
        for page in &self.manifest.pages {
            let mut entries = self.page(page, Source::Medium).await?;
            entries.sort_by(|one, other| one.location().cmp(&other.location()));
            let spans = spans(entries.iter().map(|it| (it.location(), (&it.chunk).into())));
            let verify = |span: Span| {
                let (is_first, verified) = (span.start == 0, span.verify(self.store.clone()));
                in_task(async move { verified.await.map(|it| (is_first, it)) })
            };
            let mut verified =
                stream::iter(spans).map(verify).buffer_unordered(2 * SPANS_IN_FLIGHT);
            while let Some((is_first, (key, beyond))) = verified.try_next().await? {
                if !is_first || beyond > 0 {
                    *has_ended.entry(key).or_default() |= beyond == 0;
                }
            }
        }
        match has_ended.into_iter().find(|(_, has_ended): &(_, bool)| !has_ended) {
            Some((key, _)) => Err(self.store.damaged(&key)),
            None => self.store.sync_names().await,
        }
    }
}
