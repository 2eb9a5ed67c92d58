//! Bringing back the lost chunks of a file from a new write of its bytes, however either was cut.
//!
//! The log keeps the digest of every chunk, so it would refuse a wrong guess.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use chunkcast_client::{Bytes, ChunkId, Error, Placement};
use chunkcast_wire::{Chunk, Digest, INTERNAL_PREFIX};
use tokio::time::Instant;

use crate::format::{MANIFEST_BYTES, Manifest, Naming, PART_BYTES, Part, folder_of, internal_id};
use crate::{Content, Files};

/// S3's bounds on a multipart upload.
const MAX_UPLOADED_PARTS: u64 = 10_000;
const MAX_UPLOADED_PART_BYTES: u64 = 5 << 30;
/// Of a folder's hidden chunks, when a file's list of parts is lost.
const MAX_LISTED_CHUNKS: usize = 1 << 20;
/// Each takes a pass over the whole file.
const MAX_CUTS_TRIED: usize = 16;
/// The steps of a search for uneven parts.
const MAX_PARTS_TRIED: usize = 1 << 18;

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

/// The hidden chunks that the log has in the file's folder, lost or not.
#[derive(Default)]
struct Hidden {
    ids: HashSet<ChunkId>,
    sizes: BTreeSet<usize>,
    /// Those of [`Files::note_token`] for this file.
    tokens: Vec<u128>,
}

/// The bytes of the chunk whose name has the token of this file's manifest.
fn token_note(id: &ChunkId) -> Bytes {
    Bytes::copy_from_slice(&Digest::of(format!("token of {id}").as_bytes()).0)
}

impl Files {
    /// Call it once a conditional write has won. No search could find the token in its manifest, so
    /// this leaves it in the name of a hidden chunk, which the log keeps if every copy is lost.
    pub async fn note_token(&self, id: &ChunkId, token: u128) -> Result<(), Error> {
        let mut name = Digest([0; 32]);
        name.0[..size_of::<u128>()].copy_from_slice(&token.to_be_bytes());
        let put = self.client.put(internal_id(id, name)?, token_note(id));
        put.await.map(drop).map_err(|failed| failed.error)
    }

    /// Settles a write to an ID that holds another chunk. The write's timeout runs from `began`.
    pub(crate) async fn settle_or_mend(
        &self,
        began: Instant,
        id: &ChunkId,
        source: Source<'_>,
    ) -> Result<Placement, Error> {
        let located = self.with_time_left(began).client.locate(id.clone()).await?;
        let chunk = located.record.chunk.clone();
        let file = self.with_time_left(began).describe(located).await;
        let (size, digest) = match source {
            Source::Memory(bytes, digest) => (bytes.len() as u64, digest),
            Source::Parts(content) => (content.size(), content.digest),
        };
        let manifest = file.as_ref().ok().and_then(|it| it.manifest);
        let outcome = async { self.settle_conflict(&file?, digest).await }.await;
        let mending = Mending { files: self, id, source, size, digest, manifest };
        if outcome != Err(Error::Unavailable) || !Box::pin(mending.run(chunk)).await? {
            return outcome;
        }
        self.settle_conflict(&self.locate(id.clone()).await?, digest).await
    }
}

impl Mending<'_> {
    /// Returns whether the file has these bytes, and all its chunks were written again.
    async fn run(&self, chunk: Chunk) -> Result<bool, Error> {
        if chunk.digest == self.digest {
            return self.put(self.id.clone(), self.read(0..self.size).await?).await.map(|()| true);
        }
        if chunk.size as usize != MANIFEST_BYTES {
            return Ok(false);
        }
        let hidden = self.hidden_chunks().await?;
        let layout = match self.even_layout(&hidden, chunk.digest).await? {
            None if self.manifest.is_none() => self.uneven_layout(&hidden, chunk.digest).await?,
            None => match self.stored_layout().await {
                Err(Error::Unavailable) => Some(
                    self.uneven_layout(&hidden, chunk.digest).await?.ok_or(Error::Unavailable)?,
                ),
                stored => stored?,
            },
            even => even,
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
    async fn even_layout(
        &self,
        hidden: &Hidden,
        wanted: Digest,
    ) -> Result<Option<(Manifest, Vec<Part>)>, Error> {
        for step in self.likely_steps(hidden).await? {
            let parts = self.cut(step).await?;
            if let Some(manifest) = self.manifest_if(hidden, wanted, &parts) {
                return Ok(Some((manifest, parts)));
            }
        }
        Ok(None)
    }

    /// For parts of several sizes, it goes through the file from each part's end to the next.
    async fn uneven_layout(
        &self,
        hidden: &Hidden,
        wanted: Digest,
    ) -> Result<Option<(Manifest, Vec<Part>)>, Error> {
        let parts_at = |start: u64| async move {
            let bytes = self.read(start..self.size.min(start + PART_BYTES as u64)).await?;
            self.parts_that_begin(&bytes, hidden)
        };
        let parts =
            find_cut(self.size, parts_at, |it| self.manifest_if(hidden, wanted, it).is_some())
                .await?;
        Ok(parts.and_then(|parts| Some((self.manifest_if(hidden, wanted, &parts)?, parts))))
    }

    fn naming(&self) -> Naming {
        self.manifest.map_or(Naming::for_new(self.id), |it| it.naming)
    }

    /// That of these parts, if it has the `wanted` digest.
    fn manifest_if(&self, hidden: &Hidden, wanted: Digest, parts: &[Part]) -> Option<Manifest> {
        let Mending { size, digest, .. } = *self;
        let part_list = Digest::of(&Part::encode_list(parts));
        let known = self.manifest.map_or(0, |it| it.nonce);
        let nonces = std::iter::once(known).chain(hidden.tokens.iter().copied());
        nonces
            .map(|nonce| Manifest { naming: self.naming(), size, digest, part_list, nonce })
            .find(|it| Digest::of(&it.encode(self.id)) == wanted)
    }

    async fn hidden_chunks(&self) -> Result<Hidden, Error> {
        let prefix = format!("{}{INTERNAL_PREFIX}", folder_of(self.id));
        let (mut hidden, mut after) = (Hidden::default(), None);
        let note = Digest::of(&token_note(self.id));
        while hidden.ids.len() < MAX_LISTED_CHUNKS {
            let page = self.files.client.list(&prefix, after).await?;
            after = page.records.last().map(|it| it.chunk.id.clone());
            hidden.sizes.extend(page.records.iter().map(|it| it.chunk.size as usize));
            let notes = page.records.iter().filter(|it| it.chunk.digest == note);
            let names = notes.filter_map(|it| it.chunk.id.as_str().strip_prefix(&prefix));
            hidden.tokens.extend(names.filter_map(|it| u128::from_str_radix(it, 16).ok()));
            hidden.ids.extend(page.records.into_iter().map(|it| it.chunk.id));
            if !page.more {
                break;
            }
        }
        Ok(hidden)
    }

    /// The hidden chunks with which these bytes begin, shortest first.
    fn parts_that_begin(&self, bytes: &[u8], hidden: &Hidden) -> Result<Vec<Part>, Error> {
        let (mut parts, mut hasher) = (Vec::new(), blake3::Hasher::new());
        for &end in hidden.sizes.range(1..).take_while(|&&end| end <= bytes.len()) {
            hasher.update(&bytes[hasher.count() as usize..end]);
            let digest = Digest(hasher.finalize().into());
            if hidden.ids.contains(&self.naming().id(self.id, digest)?) {
                parts.push(Part { digest, size: end as u32 });
            }
        }
        Ok(parts)
    }

    /// The places where the first uploaded part may have ended, since the log has a chunk that ends
    /// there. Most tools cut at a whole MiB, so those come first.
    async fn likely_steps(&self, hidden: &Hidden) -> Result<Vec<u64>, Error> {
        let mut steps = vec![PART_BYTES as u64];
        for block in blocks(0..self.size.min(MAX_UPLOADED_PART_BYTES), PART_BYTES as u64) {
            let parts = self.parts_that_begin(&self.read(block.clone()).await?, hidden)?;
            let ends = parts.iter().map(|it| block.start + u64::from(it.size));
            steps.extend(ends.filter(|&end| end < block.end));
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

/// Searches depth first, and longest part first, for parts that add up to `size` and are wanted.
/// Bytes that repeat can be cut in countless ways, so it gives up after [`MAX_CUTS_TRIED`] passes.
async fn find_cut<F: Future<Output = Result<Vec<Part>, Error>>>(
    size: u64,
    parts_at: impl Fn(u64) -> F,
    is_wanted: impl Fn(&[Part]) -> bool,
) -> Result<Option<Vec<Part>>, Error> {
    let mut readable_bytes = MAX_CUTS_TRIED as u64 * size.max(PART_BYTES as u64);
    let (mut known, mut cut, mut end) = (HashMap::<u64, Vec<Part>>::new(), Vec::new(), 0);
    // For each part of the cut and the next, those that were not yet tried in its place.
    let mut untried = Vec::<Vec<Part>>::new();
    let mut hashable_parts = MAX_PARTS_TRIED * MAX_CUTS_TRIED;
    for _ in 0..MAX_PARTS_TRIED {
        if end == size {
            if is_wanted(&cut) {
                return Ok(Some(cut));
            }
            let Some(left) = hashable_parts.checked_sub(cut.len()) else { break };
            hashable_parts = left;
        } else if let Entry::Vacant(new) = known.entry(end) {
            let read = (size - end).min(PART_BYTES as u64);
            let Some(left) = readable_bytes.checked_sub(read) else { break };
            readable_bytes = left;
            new.insert(parts_at(end).await?);
        }
        untried.push(known.get(&end).cloned().unwrap_or_default());
        while untried.pop_if(|it| it.is_empty()).is_some() {
            end -= cut.pop().map_or(0, |it| u64::from(it.size));
        }
        let Some(part) = untried.last_mut().and_then(Vec::pop) else { break };
        end += u64::from(part.size);
        cut.push(part);
    }
    Ok(None)
}

fn blocks(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(step as usize).map(move |start| start..range.end.min(start + step))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Parts of each of the `sizes` begin everywhere.
    fn search(size: u64, sizes: &[u32], wanted: &[u32]) -> bool {
        let parts_at = |start| async move {
            let fitting = sizes.iter().filter(|&&it| start + u64::from(it) <= size);
            Ok(fitting.map(|&size| Part { digest: Digest([0; 32]), size }).collect())
        };
        let is_wanted = |cut: &[Part]| cut.iter().map(|it| &it.size).eq(wanted);
        find_cut(size, parts_at, is_wanted).now_or_never().unwrap().unwrap().is_some()
    }

    #[test]
    fn uneven_parts_are_found_among_others_and_the_search_ends() {
        assert!(search(17, &[3, 4, 7, 17], &[3, 7, 4, 3]));
        assert!(!search(17, &[3, 4, 7, 17], &[2, 15]));
        assert!(!search(1000, &[1, 2], &[]) && !search(1 << 30, &[1, 2], &[]));
    }
}
