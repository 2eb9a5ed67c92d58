//! Reading a file, or a range of it, in order and in bounded memory.

use std::collections::VecDeque;
use std::ops::Range;

use chunkcast_client::{Bytes, ChunkId, Client, Error};
use chunkcast_wire::Digest;
use tokio_util::task::AbortOnDropHandle;

use crate::format::{Manifest, Naming};
use crate::{FileInfo, Files, PART_BYTES, Part};

const MAX_PARTS_IN_FLIGHT: usize = 4;
/// The most that reading a file with parts takes: those in flight, and one in the caller's hands.
pub const READ_MEMORY_BYTES: usize = (MAX_PARTS_IN_FLIGHT + 1) * PART_BYTES;

/// Gives verified bytes in order. After an error, drop it.
pub struct Reader {
    client: Client,
    file: ChunkId,
    naming: Naming,
    size: u64,
    /// All the bytes, if the file is one chunk.
    ready: Option<Bytes>,
    /// The parts that are not yet asked for, each with the range of it that is wanted.
    waiting: VecDeque<(Part, Range<usize>)>,
    in_flight: VecDeque<AbortOnDropHandle<Result<Bytes, Error>>>,
    /// When a whole file with parts is read: its digest, and the hash of the bytes so far.
    whole: Option<(Digest, blake3::Hasher)>,
}

impl Files {
    /// Reads a whole file into memory.
    pub async fn get(&self, id: ChunkId) -> Result<Bytes, Error> {
        let mut reader = self.open(id).await?;
        if let Some(bytes) = reader.ready.take() {
            return Ok(bytes);
        }
        let mut all = Vec::new();
        while let Some(bytes) = reader.next().await? {
            all.extend_from_slice(&bytes);
        }
        Ok(all.into())
    }

    /// Begins to read a whole file. For a file of one chunk, this costs one `get` and no more.
    pub async fn open(&self, id: ChunkId) -> Result<Reader, Error> {
        let bytes = self.client.get(id.clone()).await?;
        let Some(manifest) = Manifest::decode(&id, &bytes) else {
            return Ok(Reader::of_chunk(self, id, bytes));
        };
        self.read_by_manifest(id, &manifest, 0..manifest.size).await
    }

    /// Begins to read as much of `range` as lies in the file. Only the parts in it are fetched.
    pub async fn read(&self, file: &FileInfo, range: Range<u64>) -> Result<Reader, Error> {
        let (id, end) = (file.id().clone(), range.end.min(file.size));
        let range = range.start.min(end)..end;
        let Some(manifest) = &file.manifest else {
            // Only a whole chunk can be verified, so a range is cut from one.
            let whole = get_existing(&self.client, id.clone()).await?;
            return Ok(Reader::of_chunk(self, id, whole.slice(range.start as usize..end as usize)));
        };
        self.read_by_manifest(id, manifest, range).await
    }

    async fn read_by_manifest(
        &self,
        id: ChunkId,
        manifest: &Manifest,
        range: Range<u64>,
    ) -> Result<Reader, Error> {
        let parts = self.parts(&id, manifest).await?;
        let is_whole = range == (0..manifest.size);
        let reader = Reader { naming: manifest.naming, ..self.read_parts(id, &parts, range) };
        Ok(if is_whole { reader.expecting(manifest.digest) } else { reader })
    }

    /// Reads a range of the bytes that `parts` hold, whether or not they are a file yet.
    pub fn read_parts(&self, file: ChunkId, parts: &[Part], range: Range<u64>) -> Reader {
        let waiting = slices(parts, range);
        Reader {
            client: self.client.clone(),
            naming: Naming::for_new(&file),
            file,
            size: waiting.iter().map(|(_, range)| range.len() as u64).sum(),
            ready: None,
            waiting,
            in_flight: VecDeque::new(),
            whole: None,
        }
    }

    pub(crate) async fn parts(
        &self,
        file: &ChunkId,
        manifest: &Manifest,
    ) -> Result<Vec<Part>, Error> {
        let Manifest { naming, size, part_list, .. } = *manifest;
        let bytes = get_existing(&self.client, naming.id(file, part_list)?).await?;
        let adds_up =
            |parts: &Vec<Part>| parts.iter().map(|it| u64::from(it.size)).sum::<u64>() == size;
        Part::decode_list(&bytes).filter(adds_up).ok_or(Error::Unavailable)
    }
}

impl Reader {
    fn of_chunk(files: &Files, id: ChunkId, bytes: Bytes) -> Reader {
        Reader { size: bytes.len() as u64, ready: Some(bytes), ..files.read_parts(id, &[], 0..0) }
    }

    fn expecting(self, digest: Digest) -> Reader {
        Reader { whole: Some((digest, blake3::Hasher::new())), ..self }
    }

    /// How many bytes it gives in all.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The next bytes, or `None` at the end. The last bytes of a whole file are given only if all
    /// of it matches the digest in its manifest.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        if let Some(bytes) = self.ready.take() {
            return Ok(Some(bytes));
        }
        while self.in_flight.len() < MAX_PARTS_IN_FLIGHT
            && let Some((part, range)) = self.waiting.pop_front()
        {
            let (client, id) = (self.client.clone(), self.naming.id(&self.file, part.digest)?);
            self.in_flight.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let bytes = get_existing(&client, id).await?;
                let fits = bytes.len() == part.size as usize;
                if fits { Ok(bytes.slice(range)) } else { Err(Error::Unavailable) }
            })));
        }
        let Some(oldest) = self.in_flight.pop_front() else { return Ok(None) };
        let bytes = oldest.await.map_err(|_| Error::Stopped)??;
        if let Some((digest, hasher)) = &mut self.whole {
            hasher.update(&bytes);
            let is_last = self.in_flight.is_empty() && self.waiting.is_empty();
            if is_last && hasher.finalize() != digest.0 {
                return Err(Error::Unavailable);
            }
        }
        Ok(Some(bytes))
    }
}

/// Gets a chunk of a file that is known to exist, for which `not-found` would be a false answer.
pub(crate) async fn get_existing(client: &Client, id: ChunkId) -> Result<Bytes, Error> {
    client.get(id).await.map_err(|it| if it == Error::NotFound { Error::Unavailable } else { it })
}

/// The parts that overlap `range`, each with the overlap as a range within the part.
fn slices(parts: &[Part], range: Range<u64>) -> VecDeque<(Part, Range<usize>)> {
    let mut slices = VecDeque::new();
    let mut start = 0;
    for &part in parts {
        let end = start + u64::from(part.size);
        let (from, to) = (range.start.max(start), range.end.min(end));
        if from < to {
            slices.push_back((part, (from - start) as usize..(to - start) as usize));
        }
        start = end;
    }
    slices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_reads_only_its_own_parts() {
        let parts = [0, 1, 2, 3].map(|n| Part { digest: Digest([n; 32]), size: 10 });
        assert_eq!(slices(&parts, 19..30), [(parts[1], 9..10), (parts[2], 0..10)]);
        assert_eq!(slices(&parts, 20..20), []);
    }
}
