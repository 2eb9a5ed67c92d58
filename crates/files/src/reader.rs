//! Reading a file, or a range of it, in order and in bounded memory.

use std::collections::VecDeque;
use std::ops::Range;

use chunkcast_client::{Bytes, ChunkId, Client, Error, Record};
use chunkcast_wire::Digest;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::format::{MANIFEST_BYTES, Manifest, Naming};
use crate::{FileInfo, Files, PART_BYTES, Part};

const MAX_PARTS_IN_FLIGHT: usize = 4;
/// The most that reading a file with parts takes: those in flight, and one in the caller's hands.
pub const READ_MEMORY_BYTES: usize = (MAX_PARTS_IN_FLIGHT + 1) * PART_BYTES;

/// Gives verified bytes in order. After an error, it gives only that error.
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
    /// When a whole file with parts is read.
    whole: Option<WholeHash>,
    failure: Option<Error>,
}

/// The hash of a whole file. Each part's task adds to it and hands it to the next, so that it is
/// made while the caller is busy with the parts before.
struct WholeHash {
    expected: Digest,
    /// Of the parts that have been asked for, unless there are none yet.
    so_far: Option<oneshot::Receiver<blake3::Hasher>>,
}

/// One part's turn at a [`WholeHash`].
struct Turn {
    before: Option<oneshot::Receiver<blake3::Hasher>>,
    after: oneshot::Sender<blake3::Hasher>,
    /// If the part is the last.
    expected: Option<Digest>,
}

impl WholeHash {
    fn next_turn(&mut self, is_last: bool) -> Turn {
        let (after, so_far) = oneshot::channel();
        let expected = is_last.then_some(self.expected);
        Turn { before: self.so_far.replace(so_far), after, expected }
    }
}

impl Turn {
    async fn hash(self, part: &[u8]) -> Result<(), Error> {
        let mut hasher = match self.before {
            // An earlier part has failed then, and the caller meets that error first.
            Some(before) => before.await.map_err(|_| Error::Unavailable)?,
            None => blake3::Hasher::new(),
        };
        hasher.update(part);
        if self.expected.is_some_and(|digest| hasher.finalize() != digest.0) {
            return Err(Error::Unavailable);
        }
        // The reader may have been dropped.
        let _ = self.after.send(hasher);
        Ok(())
    }
}

impl Files {
    /// Reads a whole file into memory.
    pub async fn get(&self, id: ChunkId) -> Result<Bytes, Error> {
        self.open(id).await?.all().await
    }

    /// Begins to read a whole file. For a file of one chunk, this costs one `get` and no more.
    pub async fn open(&self, id: ChunkId) -> Result<Reader, Error> {
        self.open_with(id.clone(), self.client.get(id).await?).await
    }

    /// The same for a file whose record a listing has given. See [`Client::get_listed`].
    pub async fn open_listed(&self, record: &Record) -> Result<Reader, Error> {
        self.open_with(record.chunk.id.clone(), self.client.get_listed(record).await?).await
    }

    /// `bytes` are those of the chunk under the file's ID.
    async fn open_with(&self, id: ChunkId, bytes: Bytes) -> Result<Reader, Error> {
        let Some(manifest) = Manifest::decode(&id, &bytes) else {
            return Ok(Reader::of_chunk(self, id, bytes));
        };
        self.read_by_manifest(id, &manifest, 0..manifest.size).await
    }

    /// Begins to read as much of `range` as lies in the file. Hardly more than that is fetched.
    pub async fn read(&self, file: &FileInfo, range: Range<u64>) -> Result<Reader, Error> {
        let (id, end) = (file.id().clone(), range.end.min(file.size));
        let range = range.start.min(end)..end;
        let Some(manifest) = &file.manifest else {
            let bytes = self.client.get_range(id.clone(), range).await.map_err(of_existing)?;
            return Ok(Reader::of_chunk(self, id, bytes));
        };
        self.read_by_manifest(id, manifest, range).await
    }

    /// The same for a file that the caller has only just located, which spares a lookup.
    pub async fn read_located(&self, file: &FileInfo, range: Range<u64>) -> Result<Reader, Error> {
        if file.has_parts() {
            return self.read(file, range).await;
        }
        let bytes =
            self.client.get_located_range(&file.record, range).await.map_err(of_existing)?;
        Ok(Reader::of_chunk(self, file.id().clone(), bytes))
    }

    /// The same for a file that is not located yet. For one chunk, this costs one `get_range`.
    pub async fn open_range(&self, id: ChunkId, range: Range<u64>) -> Result<Reader, Error> {
        let began = Instant::now();
        let bytes = self.client.get_range(id.clone(), past_a_manifest(&range)).await?;
        self.open_range_with(id, range, bytes, began).await
    }

    /// The same for a file whose record a listing has given.
    pub async fn open_listed_range(
        &self,
        record: &Record,
        range: Range<u64>,
    ) -> Result<Reader, Error> {
        let began = Instant::now();
        let bytes = self.client.get_listed_range(record, past_a_manifest(&range)).await?;
        self.open_range_with(record.chunk.id.clone(), range, bytes, began).await
    }

    async fn open_range_with(
        &self,
        id: ChunkId,
        range: Range<u64>,
        mut bytes: Bytes,
        began: Instant,
    ) -> Result<Reader, Error> {
        if bytes.is_empty() || range.start as usize + bytes.len() <= MANIFEST_BYTES {
            let file = self.with_time_left(began).locate(id.clone()).await.map_err(of_existing)?;
            if file.has_parts() {
                let reader = self.with_time_left(began).read(&file, range).await?;
                // Each part has a timeout of its own.
                return Ok(Reader { client: self.client.clone(), ..reader });
            }
        }
        bytes.truncate(range.end.saturating_sub(range.start) as usize);
        Ok(Reader::of_chunk(self, id, bytes))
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
            failure: None,
        }
    }

    pub(crate) async fn parts(
        &self,
        file: &ChunkId,
        manifest: &Manifest,
    ) -> Result<Vec<Part>, Error> {
        let Manifest { naming, part_list, .. } = *manifest;
        let bytes = get_existing(&self.client, naming.id(file, part_list)?).await?;
        manifest.parts_in(&bytes).ok_or(Error::Unavailable)
    }
}

impl Reader {
    fn of_chunk(files: &Files, id: ChunkId, bytes: Bytes) -> Reader {
        Reader { size: bytes.len() as u64, ready: Some(bytes), ..files.read_parts(id, &[], 0..0) }
    }

    fn expecting(self, digest: Digest) -> Reader {
        Reader { whole: Some(WholeHash { expected: digest, so_far: None }), ..self }
    }

    /// How many bytes it gives in all.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// All the bytes at once, if they are one chunk and so are here already.
    pub fn take_if_whole(&mut self) -> Option<Bytes> {
        self.ready.take()
    }

    /// Reads the rest into memory.
    pub async fn all(mut self) -> Result<Bytes, Error> {
        if let Some(bytes) = self.take_if_whole() {
            return Ok(bytes);
        }
        let mut all = Vec::new();
        while let Some(bytes) = self.next().await? {
            all.extend_from_slice(&bytes);
        }
        Ok(all.into())
    }

    /// The next bytes, or `None` at the end. The last bytes of a whole file are given only if all
    /// of it matches the digest in its manifest. A call that is dropped loses nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        self.next_part().await.inspect_err(|error| self.failure = Some(error.clone()))
    }

    async fn next_part(&mut self) -> Result<Option<Bytes>, Error> {
        if let Some(bytes) = self.ready.take() {
            return Ok(Some(bytes));
        }
        while self.in_flight.len() < MAX_PARTS_IN_FLIGHT
            && let Some((part, range)) = self.waiting.pop_front()
        {
            let (client, id) = (self.client.clone(), self.naming.id(&self.file, part.digest)?);
            let turn = self.whole.as_mut().map(|it| it.next_turn(self.waiting.is_empty()));
            self.in_flight.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let bytes = read_part(&client, id, part, range).await?;
                if let Some(turn) = turn {
                    turn.hash(&bytes).await?;
                }
                Ok(bytes)
            })));
        }
        let Some(oldest) = self.in_flight.front_mut() else { return Ok(None) };
        let outcome = oldest.await;
        self.in_flight.pop_front();
        outcome.map_err(|_| Error::Stopped)?.map(Some)
    }
}

pub(crate) async fn read_part(
    client: &Client,
    id: ChunkId,
    part: Part,
    range: Range<usize>,
) -> Result<Bytes, Error> {
    // A chunk that is longer than its list says is as wrong as one that is shorter.
    let end = if range.end == part.size as usize { u64::MAX } else { range.end as u64 };
    let bytes = client.get_range(id, range.start as u64..end).await.map_err(of_existing)?;
    if bytes.len() != range.len() {
        return Err(Error::Unavailable);
    }
    Ok(bytes)
}

pub(crate) async fn get_existing(client: &Client, id: ChunkId) -> Result<Bytes, Error> {
    client.get(id).await.map_err(of_existing)
}

/// For a chunk of a file that is known to exist, `not-found` would be a false answer.
pub(crate) fn of_existing(error: Error) -> Error {
    if error == Error::NotFound { Error::Unavailable } else { error }
}

/// A chunk that has a byte beyond a manifest's size is the file itself.
fn past_a_manifest(range: &Range<u64>) -> Range<u64> {
    range.start..range.end.max(MANIFEST_BYTES as u64 + 1)
}

/// The parts that overlap `range`, each with the overlap as a range within the part.
pub(crate) fn slices(parts: &[Part], range: Range<u64>) -> VecDeque<(Part, Range<usize>)> {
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
