//! Bringing back the lost chunks of a file from a new write of its bytes, however either was cut.
//!
//! The log keeps the digest of every chunk, so it would refuse a wrong guess.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use chunkcast_client::{Bytes, ChunkId, Error, Placement};
use chunkcast_wire::{Digest, INTERNAL_PREFIX};

use crate::format::{MANIFEST_BYTES, Manifest, Naming, PART_BYTES, Part, folder_of};
use crate::{Content, FileInfo, Files};

/// S3's bounds on a multipart upload.
const MAX_UPLOADED_PARTS: u64 = 10_000;
const MAX_UPLOADED_PART_BYTES: u64 = 5 << 30;
/// Of a folder's hidden chunks, when a file's list of parts is lost.
const MAX_LISTED_CHUNKS: usize = 1 << 20;
/// Each takes a pass over the whole file.
const MAX_CUTS_TRIED: usize = 16;

/// The bytes of the new write.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Memory(&'a Bytes, Digest),
    Parts(&'a Content),
}

struct Mending<'a> {
    files: &'a Files,
    id: &'a ChunkId,
    source: Source<'a>,
    size: u64,
    digest: Digest,
    /// The stored one, if it can be read.
    manifest: Option<Manifest>,
}

impl Files {
    /// Settles a write to an ID that holds another chunk. `file` is what locating that gave.
    pub(crate) async fn settle_or_mend(
        &self,
        id: &ChunkId,
        file: Result<FileInfo, Error>,
        source: Source<'_>,
    ) -> Result<Placement, Error> {
        let (size, digest) = match source {
            Source::Memory(bytes, digest) => (bytes.len() as u64, digest),
            Source::Parts(content) => (content.size(), content.digest),
        };
        let manifest = file.as_ref().ok().and_then(|it| it.manifest);
        let outcome = async { self.settle_conflict(&file?, digest).await }.await;
        let mending = Mending { files: self, id, source, size, digest, manifest };
        if outcome != Err(Error::Unavailable) || !Box::pin(mending.run()).await? {
            return outcome;
        }
        self.settle_conflict(&self.locate(id.clone()).await?, digest).await
    }
}

impl Mending<'_> {
    /// Returns whether the file has these bytes, and all its chunks were written again.
    async fn run(&self) -> Result<bool, Error> {
        let chunk = self.files.client.locate(self.id.clone()).await?.record.chunk;
        if chunk.digest == self.digest {
            return self.put(self.id.clone(), self.read(0..self.size).await?).await.map(|()| true);
        }
        if chunk.size as usize != MANIFEST_BYTES {
            return Ok(false);
        }
        let layout = match self.guessed_layout(chunk.digest).await? {
            None => self.stored_layout().await?,
            guessed => guessed,
        };
        let Some((manifest, parts)) = layout else { return Ok(false) };
        let (name, mut start) = (|digest| manifest.naming.id(self.id, digest), 0);
        for part in &parts {
            let bytes = self.read(start..start + u64::from(part.size)).await?;
            start += bytes.len() as u64;
            if Digest::of(&bytes) != part.digest {
                return Ok(false);
            }
            self.put(name(part.digest)?, bytes).await?;
        }
        self.put(name(manifest.part_list)?, Part::encode_list(&parts).into()).await?;
        self.put(self.id.clone(), manifest.encode(self.id).into()).await.map(|()| true)
    }

    async fn stored_layout(&self) -> Result<Option<(Manifest, Vec<Part>)>, Error> {
        let manifest = self.manifest.filter(|it| it.digest == self.digest && it.size == self.size);
        let Some(manifest) = manifest else { return Ok(None) };
        Ok(Some((manifest, self.files.parts(self.id, &manifest).await?)))
    }

    /// The manifest and the list may be lost too. Tools upload parts of one size, so this looks for
    /// the size that gives the `wanted` manifest.
    async fn guessed_layout(&self, wanted: Digest) -> Result<Option<(Manifest, Vec<Part>)>, Error> {
        let Mending { size, digest, .. } = *self;
        let (naming, nonce) =
            self.manifest.map_or((Naming::for_new(self.id), 0), |it| (it.naming, it.nonce));
        for step in self.likely_steps(naming).await? {
            let parts = self.cut(step).await?;
            let part_list = Digest::of(&Part::encode_list(&parts));
            let manifest = Manifest { naming, size, digest, part_list, nonce };
            if Digest::of(&manifest.encode(self.id)) == wanted {
                return Ok(Some((manifest, parts)));
            }
        }
        Ok(None)
    }

    /// The places where the first uploaded part may have ended, since the log has a chunk that ends
    /// there. Most tools cut at a whole MiB, so those come first.
    async fn likely_steps(&self, naming: Naming) -> Result<Vec<u64>, Error> {
        let prefix = format!("{}{INTERNAL_PREFIX}", folder_of(self.id));
        let (mut ids, mut sizes, mut after) = (HashSet::new(), BTreeSet::new(), None);
        while ids.len() < MAX_LISTED_CHUNKS {
            let page = self.files.client.list(&prefix, after).await?;
            after = page.records.last().map(|it| it.chunk.id.clone());
            sizes.extend(page.records.iter().map(|it| it.chunk.size as usize));
            ids.extend(page.records.into_iter().map(|it| it.chunk.id));
            if !page.more {
                break;
            }
        }
        let mut steps = vec![PART_BYTES as u64];
        for block in blocks(0..self.size.min(MAX_UPLOADED_PART_BYTES), PART_BYTES as u64) {
            let (bytes, mut hasher) = (self.read(block.clone()).await?, blake3::Hasher::new());
            for &end in sizes.range(1..bytes.len()) {
                hasher.update(&bytes[hasher.count() as usize..end]);
                if ids.contains(&naming.id(self.id, Digest(hasher.finalize().into()))?) {
                    steps.push(block.start + end as u64);
                }
            }
        }
        steps.retain(|&step| step == PART_BYTES as u64 || self.size / step <= MAX_UPLOADED_PARTS);
        steps.sort_by_key(|step| step % (1 << 20) != 0);
        steps.truncate(MAX_CUTS_TRIED);
        Ok(steps)
    }

    /// The parts that an upload in pieces of `step` bytes has.
    async fn cut(&self, step: u64) -> Result<Vec<Part>, Error> {
        let mut parts = Vec::new();
        for piece in blocks(0..self.size, step) {
            for block in blocks(piece, PART_BYTES as u64) {
                let bytes = self.read(block).await?;
                parts.push(Part { digest: Digest::of(&bytes), size: bytes.len() as u32 });
            }
        }
        Ok(parts)
    }

    async fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        match self.source {
            Source::Memory(bytes, _) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Source::Parts(content) => {
                let mut reader = self.files.read_parts(self.id.clone(), &content.parts, range);
                let mut all = Vec::new();
                while let Some(bytes) = reader.next().await? {
                    all.extend_from_slice(&bytes);
                }
                Ok(all.into())
            }
        }
    }

    async fn put(&self, id: ChunkId, bytes: Bytes) -> Result<(), Error> {
        self.files.client.put(id, bytes).await.map(drop).map_err(|failed| failed.error)
    }
}

fn blocks(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(step as usize).map(move |start| start..range.end.min(start + step))
}
