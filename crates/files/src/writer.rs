//! Writing a file whose bytes come bit by bit, in bounded memory.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_client::{ChunkId, Error, Hashed, Placement, Run, RunHold};
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES};
use tokio_util::task::AbortOnDropHandle;

use crate::format::Naming;
use crate::{Content, Files, IfPresent, PART_BYTES, Part};

const MAX_PARTS_IN_FLIGHT: usize = 4;
/// The most that a [`PartWriter`] holds: the parts in flight, and the one that is being filled.
pub const WRITE_MEMORY_BYTES: usize = (MAX_PARTS_IN_FLIGHT + 1) * PART_BYTES;

/// Writes one file. It holds the first 64 MiB back, until it knows whether they need parts.
///
/// After a `write` that failed or was dropped, `finish` fails. Parts that were stored stay until
/// their run is retired, and writing the same file again uses them.
pub struct Writer {
    files: Files,
    /// `None` once the file is too large for one chunk.
    held: Option<Vec<u8>>,
    parts: PartWriter,
}

impl Writer {
    pub(crate) fn new(files: Files, parts: PartWriter) -> Writer {
        Writer { files, held: Some(Vec::new()), parts }
    }

    /// Says how many more bytes are likely to come, which spares copying those that are held.
    pub fn reserve(&mut self, bytes: u64) {
        if let Some(held) = &mut self.held {
            held.reserve_exact(bytes.min((MAX_CHUNK_BYTES - held.len()) as u64) as usize);
        }
    }

    /// If what has been written fits one chunk, sets the timeout by its size.
    pub fn with_timeout_for_one_chunk(mut self, timeout: impl FnOnce(u64) -> Duration) -> Writer {
        if let Some(held) = &self.held {
            self.files = Files::new(self.files.client.with_timeout(timeout(held.len() as u64)));
        }
        self
    }

    pub async fn write(&mut self, bytes: &[u8]) -> Result<(), Error> {
        if let Some(held) = self.held.take_if(|held| held.len() + bytes.len() > MAX_CHUNK_BYTES) {
            self.parts.write(&held).await?;
        }
        match &mut self.held {
            Some(held) => held.extend_from_slice(bytes),
            None => self.parts.write(bytes).await?,
        }
        Ok(())
    }

    /// Returns once the whole file is acknowledged. Only then can anyone read it.
    pub async fn finish(self) -> Result<Written, Error> {
        let id = self.parts.file.clone();
        if let Some(bytes) = self.held {
            let (size, hashed) = (bytes.len() as u64, Hashed::new(bytes));
            let digest = hashed.digest();
            return Ok(Written {
                size,
                digest,
                placement: self.files.put_hashed(id, hashed).await?,
            });
        }
        let content = self.parts.finish().await?;
        let placement = self.files.commit(id, &content, IfPresent::Succeed).await?;
        Ok(Written { size: content.size(), digest: content.digest, placement })
    }
}

/// A file that is acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub size: u64,
    pub digest: Digest,
    /// Of the chunk under the file's ID.
    pub placement: Placement,
}

/// Cuts bytes into parts, and stores several at once.
pub struct PartWriter {
    files: Files,
    file: ChunkId,
    filling: Vec<u8>,
    in_flight: VecDeque<AbortOnDropHandle<Result<Sent, Error>>>,
    stored: Vec<Part>,
    is_barred: bool,
    hasher: blake3::Hasher,
    _hold: Option<RunHold>,
}

struct Sent {
    part: Part,
    is_stored: bool,
}

impl PartWriter {
    pub(crate) fn new(files: Files, file: ChunkId) -> PartWriter {
        PartWriter {
            _hold: Run::around(&file).map(|run| files.client.hold(run)),
            files,
            file,
            filling: Vec::new(),
            in_flight: VecDeque::new(),
            stored: Vec::new(),
            is_barred: false,
            hasher: blake3::Hasher::new(),
        }
    }

    pub async fn write(&mut self, mut bytes: &[u8]) -> Result<(), Error> {
        while !bytes.is_empty() {
            let (head, rest) = bytes.split_at(bytes.len().min(PART_BYTES - self.filling.len()));
            self.filling.extend_from_slice(head);
            bytes = rest;
            if self.filling.len() == PART_BYTES {
                self.send().await?;
                self.filling.reserve_exact(PART_BYTES);
            }
        }
        Ok(())
    }

    /// Returns once every part is acknowledged.
    pub async fn finish(mut self) -> Result<Content, Error> {
        if !self.filling.is_empty() {
            self.send().await?;
        }
        self.wait_until_in_flight(0).await?;
        let content = Content {
            parts: self.stored,
            digest: Digest(self.hasher.finalize().into()),
            is_barred: self.is_barred,
        };
        // They differ after a `write` that failed or was dropped, and a file can't be written again.
        if content.size() != self.hasher.count() {
            return Err(Error::Unavailable);
        }
        Ok(content)
    }

    async fn send(&mut self) -> Result<(), Error> {
        self.hasher.update(&self.filling);
        self.wait_until_in_flight(MAX_PARTS_IN_FLIGHT - 1).await?;
        let (files, file) = (self.files.clone(), self.file.clone());
        let bytes = std::mem::take(&mut self.filling);
        self.in_flight.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            let (size, hashed) = (bytes.len() as u32, Hashed::new(bytes));
            let part = Part { digest: hashed.digest(), size };
            let id = Naming::for_new(&file).id(&file, part.digest)?;
            Ok(Sent { part, is_stored: files.put_for(&file, id, hashed).await? })
        })));
        Ok(())
    }

    async fn wait_until_in_flight(&mut self, most: usize) -> Result<(), Error> {
        while self.in_flight.len() > most
            && let Some(oldest) = self.in_flight.pop_front()
        {
            let Sent { part, is_stored } = oldest.await.map_err(|_| Error::Stopped)??;
            self.stored.push(part);
            self.is_barred |= !is_stored;
        }
        Ok(())
    }
}
