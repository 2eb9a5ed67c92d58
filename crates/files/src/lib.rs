//! Files of any size, on top of the client's public calls.
//!
//! A file of up to 64 MiB is one ordinary chunk. A larger one is stored as *parts*, a list of those
//! parts, and a small *manifest* under the file's own ID. The manifest is written last, so a reader
//! finds the whole file or nothing, and the log's rule of one content for each ID covers files too.
//! Parts are named by their digests and lie in the file's folder, so they are retired with it.
//! `docs/reference/files.md` has the format.
//!
//! Every call must run inside a Tokio runtime, because parts travel in tasks of their own.
//!
//! ```no_run
//! # async fn example(client: chunkcast_client::Client) -> Result<(), chunkcast_client::Error> {
//! let files = chunkcast_files::Files::new(client);
//! let mut writer = files.writer("run42/movie.h5".parse()?)?;
//! writer.write(b"as many bytes as there are, in as many calls as suits").await?;
//! writer.finish().await?;
//!
//! let file = files.locate("run42/movie.h5".parse()?).await?;
//! let mut reader = files.read(&file, 3..7).await?;
//! while let Some(bytes) = reader.next().await? {
//!     println!("{bytes:?}");
//! }
//! # Ok(()) }
//! ```

mod confirming;
pub mod folding;
mod follower;
mod format;
mod in_parts;
mod listing;
mod mending;
mod pins;
mod ranges;
mod reader;
pub mod saving;
mod writer;

use std::collections::BTreeSet;

use chunkcast_client::{Bytes, ChunkId, Client, Error, Hashed, Located, Placement, Record};
use chunkcast_wire::{Backoff, BadChunk, Chunk, Digest, MAX_CHUNK_BYTES, timeouts};

pub use chunkcast_wire::INTERNAL_PREFIX;
use tokio::time::Instant;

pub use self::follower::Follower;
use self::format::{MANIFEST_BYTES, Manifest, Naming};
pub use self::format::{PART_BYTES, Part, folder_of, internal_id, is_internal};
pub use self::in_parts::InParts;
pub use self::listing::{Entry, Page, is_undecided};
use self::mending::Source;
pub use self::pins::Pin;
pub use self::ranges::Ranges;
pub use self::reader::{READ_MEMORY_BYTES, Reader};
pub use self::writer::{PartWriter, WRITE_MEMORY_BYTES, Writer, Written};

/// A client's view of its cluster in which an ID names a file of any size.
#[derive(Clone)]
pub struct Files {
    client: Client,
}

/// A file that is stored.
#[derive(Clone, Debug)]
pub struct FileInfo {
    pub size: u64,
    /// The BLAKE3 hash of all its bytes, however they are stored.
    pub digest: Digest,
    /// The record of the chunk under the file's ID, which is the file itself or its manifest.
    pub record: Record,
    /// See [`Located::confirmed`].
    pub confirmed: bool,
    /// If the file has parts.
    manifest: Option<Manifest>,
}

impl FileInfo {
    fn new(Located { record, confirmed }: Located, manifest: Option<Manifest>) -> FileInfo {
        let (size, digest) = match &manifest {
            Some(manifest) => (manifest.size, manifest.digest),
            None => (record.chunk.size.into(), record.chunk.digest),
        };
        FileInfo { size, digest, record, confirmed, manifest }
    }

    /// The file that a listed record stands for, unless that takes a read to tell.
    pub fn of_listed(record: Record) -> Option<FileInfo> {
        let is_plain = record.chunk.size as usize != MANIFEST_BYTES && !is_undecided(&record);
        is_plain.then(|| FileInfo::new(Located { record, confirmed: true }, None))
    }

    pub fn id(&self) -> &ChunkId {
        &self.record.chunk.id
    }

    pub fn has_parts(&self) -> bool {
        self.manifest.is_some()
    }

    /// Its record, with the size and digest of the file in place of a manifest's.
    pub fn record_of_content(&self) -> Result<Record, BadChunk> {
        let size = u32::try_from(self.size).ok().filter(|&it| it as usize <= MAX_CHUNK_BYTES);
        let size = size.ok_or(BadChunk::TooLarge)?;
        let chunk = Chunk { id: self.id().clone(), digest: self.digest, size };
        Ok(Record { chunk, ..self.record.clone() })
    }

    /// The condition of the write that stored it.
    pub fn written_with(&self) -> IfPresent {
        match self.manifest.map_or(0, |it| it.nonce) {
            0 => IfPresent::Succeed,
            token => IfPresent::Conflict { token },
        }
    }

    pub fn part_list_id(&self) -> Option<ChunkId> {
        self.manifest.and_then(|it| it.naming.id(self.id(), it.part_list).ok())
    }

    /// Whether other files in its folder may have the same parts.
    pub fn may_share_parts(&self) -> bool {
        self.manifest.is_some_and(|it| it.naming == Naming::Shared)
    }
}

/// Bytes that are stored as parts, but are not yet a file.
#[derive(Clone, Debug)]
pub struct Content {
    pub parts: Vec<Part>,
    pub digest: Digest,
    /// Some parts [are not stored](Files::put_for), so the bytes can only be compared with the file's.
    pub is_barred: bool,
}

impl Content {
    /// The least that [`Files::commit`] adds to a quota's use.
    pub const COMMIT_BYTES: u64 = MANIFEST_BYTES as u64;

    pub fn size(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.size)).sum()
    }
}

/// What a write does if its ID holds the same bytes already. Other bytes are always a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfPresent {
    Succeed,
    /// Of any number of writers that race, at most one succeeds, so the file can serve as a lock.
    /// Each gives a random token other than zero. The winner may repeat its write with its own.
    Conflict {
        token: u128,
    },
}

impl Files {
    pub fn new(client: Client) -> Files {
        Files { client }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Writes a file that is in memory. `Ok` means what it does for a chunk, for every part.
    /// The placement is that of the chunk under `id`.
    pub async fn put(&self, id: ChunkId, bytes: Bytes) -> Result<Placement, Error> {
        match bytes.len() > MAX_CHUNK_BYTES {
            true => Box::pin(self.put_in_parts(id, &bytes)).await,
            false => self.put_hashed(id, Hashed::new(bytes)).await,
        }
    }

    /// The same for bytes whose digest the caller needs too.
    // A writer may have tens of thousands of these futures, so their rare and large steps are boxed.
    pub async fn put_hashed(&self, id: ChunkId, hashed: Hashed) -> Result<Placement, Error> {
        check_name(&id)?;
        let (bytes, digest) = (hashed.bytes(), hashed.digest());
        // Bytes that would be taken for a manifest are stored as a part, which nothing interprets.
        if bytes.len() > MAX_CHUNK_BYTES || Manifest::decode(&id, bytes).is_some() {
            return Box::pin(self.put_in_parts(id, bytes)).await;
        }
        let (began, bytes) = (Instant::now(), bytes.clone());
        match self.client.put_hashed(id.clone(), hashed).await {
            Err(failed) if failed.error == Error::Conflict => {
                Box::pin(self.settle_or_mend(began, &id, Source::Memory(&bytes, digest))).await
            }
            outcome => outcome.map_err(|failed| failed.error),
        }
    }

    /// One `put` gives up early when the majority is lost. This rides that out, as a detector's buffer
    /// is there to do.
    pub async fn put_until(
        &self,
        id: ChunkId,
        bytes: Bytes,
        deadline: impl Into<Instant>,
    ) -> Result<Placement, Error> {
        let deadline = deadline.into();
        let left = || deadline.saturating_duration_since(Instant::now());
        let mut backoff = Backoff::new(timeouts::CALL_RETRY);
        loop {
            let pause = self.client.draw(|dice| backoff.next_pause(dice));
            match Files::new(self.client.with_timeout(left())).put(id.clone(), bytes.clone()).await
            {
                Err(error) if error.is_transient() && left() > 2 * pause => {
                    tokio::time::sleep(pause).await;
                    // The sleep may have outlasted the time, and a try with none can only say `busy`.
                    if left() < pause / 2 {
                        return Err(error);
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn put_in_parts(&self, id: ChunkId, bytes: &[u8]) -> Result<Placement, Error> {
        let mut parts = self.part_writer(id.clone())?;
        parts.write(bytes).await?;
        self.commit(id, &parts.finish().await?, IfPresent::Succeed).await
    }

    /// Begins a file whose bytes come bit by bit. Nothing is visible until the writer finishes.
    pub fn writer(&self, id: ChunkId) -> Result<Writer, Error> {
        Ok(Writer::new(self.clone(), self.part_writer(id)?))
    }

    /// Stores bytes as parts for the file `id`, however few they are. [`Files::commit`] follows.
    pub fn part_writer(&self, id: ChunkId) -> Result<PartWriter, Error> {
        check_name(&id)?;
        Ok(PartWriter::new(self.clone(), id))
    }

    /// Makes a file of parts that are all acknowledged, however long ago. `Ok` means that each has
    /// three live holders.
    pub async fn commit(
        &self,
        id: ChunkId,
        content: &Content,
        if_present: IfPresent,
    ) -> Result<Placement, Error> {
        check_name(&id)?;
        let list = Part::encode_list(&content.parts);
        let manifest = Manifest {
            naming: Naming::for_new(&id),
            size: content.size(),
            digest: content.digest,
            part_list: Digest::of(&list),
            // Rivals' manifests differ in this, so the log lets only one of them commit.
            nonce: match if_present {
                IfPresent::Succeed => 0,
                IfPresent::Conflict { token } => token,
            },
        };
        let list_id = manifest.naming.id(&id, manifest.part_list)?;
        if content.is_barred || !self.put_for(&id, list_id, Hashed::new(list)).await? {
            let file = self.locate(id).await?;
            return match if_present == IfPresent::Succeed || if_present == file.written_with() {
                true => self.settle_conflict(&file, content.digest).await,
                false => Err(Error::Conflict),
            };
        }
        let digests = content.parts.iter().map(|part| part.digest).chain([manifest.part_list]);
        let parts = digests.map(|it| manifest.naming.id(&id, it)).collect::<Result<_, _>>()?;
        if manifest.naming == Naming::Own {
            self.pin(&id, &parts).await?;
        }
        let write = || async {
            self.client.put(id.clone(), manifest.encode(&id)).await.map_err(|it| it.error)
        };
        match self.with_confirmed_parts(&parts, write).await {
            Err(Error::Conflict) if if_present == IfPresent::Succeed => {
                self.settle_or_mend(Instant::now(), &id, Source::Parts(content)).await
            }
            outcome => outcome,
        }
    }

    /// Writes a hidden chunk for an upload of `file`, and returns whether it is stored. A seal or a
    /// quota refuses no retry, so if the file exists, its bytes must decide the upload's answer.
    pub async fn put_for(&self, file: &ChunkId, id: ChunkId, bytes: Hashed) -> Result<bool, Error> {
        match self.client.put_hashed(id, bytes).await.map_err(|failed| failed.error) {
            Err(bar @ (Error::Sealed | Error::OverQuota)) => {
                match self.client.locate(file.clone()).await {
                    Err(Error::NotFound) => Err(bar),
                    located => located.map(|_| false),
                }
            }
            placed => placed.map(|_| true),
        }
    }

    /// The ID holds another chunk, but that may stand for the same bytes, cut into other parts. If
    /// so, that file is acknowledged like a new one.
    async fn settle_conflict(&self, file: &FileInfo, digest: Digest) -> Result<Placement, Error> {
        if file.digest != digest {
            return Err(Error::Conflict);
        }
        let parts = self.internal_ids(file).await?;
        self.with_confirmed_parts(&parts, || self.rewrite(file.id().clone())).await
    }

    /// The calls about one chunk share one timeout.
    fn with_time_left(&self, began: Instant) -> Files {
        Files::new(self.client.with_time_left(began))
    }

    pub async fn locate(&self, id: ChunkId) -> Result<FileInfo, Error> {
        let began = Instant::now();
        let located = self.client.locate(id).await?;
        self.with_time_left(began).describe(located).await
    }

    /// Says which file a record stands for. Only a chunk of a manifest's exact size must be read.
    pub async fn describe(&self, located: Located) -> Result<FileInfo, Error> {
        let Chunk { id, size, .. } = &located.record.chunk;
        let manifest = match *size as usize {
            MANIFEST_BYTES => Manifest::decode(id, &self.client.get(id.clone()).await?),
            _ => None,
        };
        Ok(FileInfo::new(located, manifest))
    }

    /// The IDs of the chunks that hold the file's bytes and list its parts. There are none if the
    /// file is a single chunk.
    pub async fn internal_ids(&self, file: &FileInfo) -> Result<BTreeSet<ChunkId>, Error> {
        let Some(manifest) = &file.manifest else { return Ok(BTreeSet::new()) };
        let parts = self.parts(file.id(), manifest).await?;
        let digests = parts.iter().map(|part| part.digest).chain([manifest.part_list]);
        Ok(digests.map(|it| manifest.naming.id(file.id(), it)).collect::<Result<_, _>>()?)
    }

    /// The file's parts in order, with their IDs. `None` if it has no list of them, or a false one.
    pub async fn listed_parts(
        &self,
        file: &FileInfo,
    ) -> Result<Option<Vec<(ChunkId, Part)>>, Error> {
        let Some((manifest, list)) = file.manifest.zip(file.part_list_id()) else {
            return Ok(None);
        };
        let parts = match self.client.get(list).await {
            Err(Error::NotFound) => None,
            list => manifest.parts_in(&list?),
        };
        let with_id = |part: Part| Some((manifest.naming.id(file.id(), part.digest).ok()?, part));
        Ok(parts.and_then(|parts| parts.into_iter().map(with_id).collect()))
    }

    /// Goes through the files in the folder of `beside`, other than that one, and gives each that
    /// needs any of `parts`, with those that it needs.
    pub async fn users_of(
        &self,
        parts: &BTreeSet<ChunkId>,
        beside: &ChunkId,
    ) -> Result<Vec<(ChunkId, Vec<ChunkId>)>, Error> {
        let folder = format::folder_of(beside);
        let (mut users, mut after) = (Vec::new(), None);
        loop {
            // A file with no run is in no archive.
            let page = match folder {
                "" | "/" => self.client.list_held(folder, after.take()).await?,
                _ => self.client.list(folder, after.take()).await?,
            };
            for record in page.records {
                let id = record.chunk.id.clone();
                // An inner folder has parts of its own, and may hold millions.
                if let Some((inner, _)) = id.as_str()[folder.len()..].split_once('/') {
                    after =
                        ChunkId::new(&format!("{folder}{inner}/{}", char::MAX)).ok().max(Some(id));
                    continue;
                }
                after = Some(resume_after(&id));
                if id == *beside || is_internal(&id) {
                    continue;
                }
                let file = self.describe(Located { record, confirmed: true });
                let needed = match async { self.internal_ids(&file.await?).await }.await {
                    Err(Error::Retired) => continue,
                    own => Vec::from_iter(own?.intersection(parts).cloned()),
                };
                users.extend((!needed.is_empty()).then_some((id, needed)));
            }
            if !page.more {
                return Ok(users);
            }
        }
    }
}

/// The digest of the list of parts, if these bytes under this ID are a manifest.
pub fn list_of_manifest(id: &ChunkId, bytes: &[u8]) -> Option<Digest> {
    Manifest::decode(id, bytes).map(|it| it.part_list)
}

/// Where a listing goes on after `id`. The parts in a folder sort together, so all are skipped.
pub fn resume_after(id: &ChunkId) -> ChunkId {
    let past_parts = is_internal(id).then(|| internal_id(id, Digest([0xff; 32])).ok());
    past_parts.flatten().filter(|past| past > id).unwrap_or_else(|| id.clone())
}

/// A file under a part's name would be missing from every listing.
pub fn check_name(id: &ChunkId) -> Result<(), BadChunk> {
    if is_internal(id) { Err(BadChunk::ReservedId) } else { Ok(()) }
}
