//! Copying a sealed run, and reading it back.
//!
//! No state is kept but the archive itself. An object that is there already is verified and left
//! alone, which is all that resuming takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use chunkcast_archive::Error::{Damaged, Missing, Unreadable};
use chunkcast_archive::{
    Archive, Content, Entry, Finding, Layout, Manifest, PAGE_CHUNKS, PageRef, Source, Store,
    in_task, inspect,
};
use chunkcast_client::{Bytes, Client, Record, Run};
use chunkcast_wire::{Chunk, Digest};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::Error;
use crate::only_copies::OnlyCopies;
use crate::plan::{Object, Plan};

/// For the chunks that are on their way.
const MEMORY_BYTES: u64 = 256 << 20;
/// An object takes its size of that memory, within these bounds.
const OBJECT_MEMORY_BYTES: (u64, u64) = (4 << 20, 64 << 20);
const MAX_READS_PER_OBJECT: u64 = 128;
/// Smaller chunks are gathered for one write.
const WRITE_BYTES: usize = 1 << 20;

/// In bytes that have been verified in the archive.
#[derive(Default)]
pub struct Progress {
    pub copied: AtomicU64,
    /// These were there already.
    pub found: AtomicU64,
}

pub struct Copier {
    pub client: Client,
    pub store: Store,
    pub layout: Layout,
    /// The recorded archive, if it is here. Only its own objects are written over.
    pub mended: Option<Archive>,
    pub only_copies: Arc<OnlyCopies>,
    pub progress: Arc<Progress>,
}

impl Copier {
    pub async fn copy_run(self: &Arc<Self>, run: &Run) -> Result<Manifest, Error> {
        let has_safe_names = self.store.has_conditional_writes(&self.layout).await?;
        let mut plan = match has_safe_names && !self.only_copies.has_lost_chunks {
            true => Plan::of(&self.client, run, &self.only_copies).await?,
            false => Plan::packed(),
        };
        let records = self.only_copies.records(&self.client, run);
        let mut manifest = Manifest { run: run.clone(), chunks: 0, bytes: 0, pages: Vec::new() };
        let (memory, mut copies) =
            (Arc::new(Semaphore::new(MEMORY_BYTES as usize)), JoinSet::new());
        let mut pages = records.try_chunks(PAGE_CHUNKS);
        while let Some(page) = pages.try_next().await.map_err(|failed| failed.1)? {
            let last_id = page.last().expect("no page is empty").chunk.id.clone();
            manifest.chunks += page.len() as u64;
            manifest.bytes += size_of_all(&page);
            let (objects, entries) = plan.lay_out(&self.layout, page);
            let text = Entry::encode_page(&entries);
            let (size, digest) = (text.len() as u32, Digest::of(&text));
            self.keep_text(&self.layout.index(digest), text, async { true }).await?;
            manifest.pages.push(PageRef { last_id, size, digest });
            for object in objects {
                let need = size_of_all(&object.records)
                    .clamp(OBJECT_MEMORY_BYTES.0, OBJECT_MEMORY_BYTES.1);
                let room = memory.clone().acquire_many_owned(need as u32).await;
                while let Some(ended) = copies.try_join_next() {
                    ended.expect("no copy panics")?;
                }
                let copier = self.clone();
                copies.spawn(async move { (copier.copy(object).await, room).0 });
            }
        }
        while let Some(ended) = copies.join_next().await {
            ended.expect("no copy panics")?;
        }
        match plan.has_laid_out_every_file() {
            true => Ok(manifest),
            false => Err(chunkcast_client::Error::Unavailable.into()),
        }
    }

    /// Copies another archive of the run object for object, so that it keeps its manifest. Objects that
    /// are damaged there are left out, with a warning.
    pub async fn copy_archive(&self, old: &Archive) -> Result<(), Error> {
        self.store.has_conditional_writes(&self.layout).await?;
        let unread = |why| Error::Unchecked { run: old.manifest.run.clone(), why };
        let leave_out = |outcome: Result<(), Error>| match outcome {
            Err(Error::Unchecked {
                why: why @ (Missing(_) | Damaged(_) | Unreadable { .. }),
                ..
            }) => {
                tracing::warn!("it is left out of the copy of {}: {why}", old.manifest.run);
                Ok(())
            }
            Err(Error::Unchecked { why, .. }) => Err(why.into()),
            outcome => outcome,
        };
        let mut objects = BTreeMap::<String, BTreeMap<u64, Entry>>::new();
        for page in &old.manifest.pages {
            let copied = async {
                let entries = old.page(page, Source::Any).await.map_err(unread)?;
                let text = Entry::encode_page(&entries);
                for entry in entries {
                    let (key, offset) = entry.location();
                    // A chunk with no bytes has the offset of the next.
                    let rank = 2 * offset + u64::from(entry.chunk.size > 0);
                    objects.entry(key.into()).or_default().insert(rank, entry);
                }
                self.keep_text(&self.layout.index(page.digest), text, async { true }).await
            };
            leave_out(copied.await)?;
        }
        for (key, entries) in objects {
            // A page that is lost may have named some of its parts.
            let follow =
                |end, it: &Entry| (it.location().1 == end).then(|| end + u64::from(it.chunk.size));
            if entries.values().try_fold(0, follow).is_none() {
                continue;
            }
            let contents = Vec::from_iter(entries.values().map(|it| Content::from(&it.chunk)));
            let pieces = stream::iter(entries.into_values())
                .then(|it| async move { old.read(&it).await.map_err(unread) });
            let is_own = key.starts_with(self.layout.folder());
            leave_out(
                self.keep(&key, &contents, Box::pin(pieces), async { is_own }).await.map(drop),
            )?;
        }
        self.keep_text(&self.layout.manifest(old.digest), old.manifest.encode(), async { true })
            .await?;
        self.store.sync_names().await?;
        let (latest, _) = Archive::find_latest(&self.store, &old.manifest.run).await;
        self.keep_text(&latest, format!("{}\n", old.digest).into(), async { false }).await?;
        Ok(self.store.sync_names().await?)
    }

    async fn copy(&self, Object { key, records }: Object) -> Result<(), Error> {
        let (size, contents) =
            (size_of_all(&records), Vec::from_iter(records.iter().map(content_of)));
        let largest = contents.iter().map(|it| u64::from(it.size)).fold(1, u64::max);
        let reads = (OBJECT_MEMORY_BYTES.1 / largest).clamp(1, MAX_READS_PER_OBJECT) as usize;
        let (client, first) = (self.client.clone(), records[0].chunk.clone());
        let only_copies = self.only_copies.clone();
        let pieces = stream::iter(records).map(move |record| {
            let (client, only_copies) = (client.clone(), only_copies.clone());
            in_task(async move {
                if let Some(read) = only_copies.read(&record.chunk.id).await {
                    return read;
                }
                Ok(client.get_located_range(&record, 0..u64::MAX).await?)
            })
        });
        let is_own = async || match &self.mended {
            _ if key.starts_with(self.layout.folder()) => true,
            Some(archive) => archive.has_in(&key, &first).await == Ok(true),
            None => false,
        };
        let before = self.keep(&key, &contents, pieces.buffered(reads), is_own()).await?;
        if before == Finding::Sound
            && self.store.is_linked_in(&self.layout, &key).await?
            && !is_own().await
            && !self.is_of_inner_archive(&key, &first).await?
        {
            return Err(Error::Linked(self.store.place().name_of(&key)));
        }
        let counter = match before {
            Finding::Sound => &self.progress.found,
            _ => &self.progress.copied,
        };
        counter.fetch_add(size, Relaxed);
        Ok(())
    }

    /// Whether the recorded archive of a run around the chunk has it in this very object.
    async fn is_of_inner_archive(&self, key: &str, chunk: &Chunk) -> Result<bool, Error> {
        let folder = chunk.id.as_str().rsplit_once('/').map(|it| Run::new(&format!("{}/", it.0)));
        let Some(Ok(run)) = folder else { return Ok(false) };
        let recorded = self.client.run_state(run).await?.archive;
        let Some(it) = recorded.filter(|it| it.place == self.store.place().to_string()) else {
            return Ok(false);
        };
        Ok(Archive::open(self.store.clone(), &it.run, it.manifest)
            .await?
            .has_in(key, chunk)
            .await?)
    }

    pub async fn keep_text(
        &self,
        key: &str,
        text: Vec<u8>,
        may_replace: impl Future<Output = bool>,
    ) -> Result<(), Error> {
        let content = Content { size: text.len() as u32, digest: Digest::of(&text) };
        self.keep(key, &[content], stream::iter([Ok(text.into())]), may_replace).await.map(drop)
    }

    /// Returns, once the object has been read back, what was there before.
    async fn keep(
        &self,
        key: &str,
        contents: &[Content],
        pieces: impl Stream<Item = Result<Bytes, Error>> + Unpin,
        may_replace: impl Future<Output = bool>,
    ) -> Result<Finding, Error> {
        let in_the_way = || Error::InTheWay(self.store.place().name_of(key));
        let (before, refusal) = match inspect(&self.store, key, contents).await {
            Err(error @ Unreadable { .. }) => (Finding::Different, Some(error.into())),
            found => (found?, None),
        };
        if before == Finding::Sound {
            return Ok(before);
        }
        if before == Finding::Different && !may_replace.await {
            return Err(refusal.unwrap_or_else(in_the_way));
        }
        let size = contents.iter().map(|it| u64::from(it.size)).sum();
        let written = self.write(key, size, pieces, before == Finding::Different).await;
        // A write also fails if another archiver has got there first. Nothing is removed for a bad
        // read, since that archiver may have evicted the run by now.
        match (inspect(&self.store, key, contents).await, written) {
            (Ok(Finding::Sound), _) => Ok(before),
            (Ok(Finding::Different), Err(_)) if before == Finding::Missing => Err(in_the_way()),
            (_, Err(error)) => Err(error),
            (Err(error), _) => Err(error.into()),
            (Ok(_), Ok(())) => Err(self.store.damaged(key).into()),
        }
    }

    async fn write(
        &self,
        key: &str,
        size: u64,
        mut pieces: impl Stream<Item = Result<Bytes, Error>> + Unpin,
        replace: bool,
    ) -> Result<(), Error> {
        let mut draft = self.store.create(&self.layout, key, size, replace).await?;
        let (mut gathered, mut gathered_bytes) = (Vec::new(), 0);
        while let Some(piece) = pieces.try_next().await? {
            gathered_bytes += piece.len();
            gathered.push(piece);
            if gathered_bytes >= WRITE_BYTES {
                (draft, gathered_bytes) = (draft.append(std::mem::take(&mut gathered)).await?, 0);
            }
        }
        if !gathered.is_empty() {
            draft = draft.append(gathered).await?;
        }
        Ok(draft.commit().await?)
    }
}

fn content_of(record: &Record) -> Content {
    (&record.chunk).into()
}

fn size_of_all(records: &[Record]) -> u64 {
    records.iter().map(|it| u64::from(it.chunk.size)).sum()
}
