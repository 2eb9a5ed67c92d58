//! Multipart uploads. Their parts stay in memory until they are written as one chunk, because a
//! part that was stored as a chunk could never be deleted.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_wire::{BadChunk, Digest, MAX_CHUNK_BYTES};
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::errors::to_s3;

const MAX_UPLOADS: usize = 1024;
const MAX_PARTS: i32 = 10_000;
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Uploads(HashMap<String, Upload>);

struct Upload {
    id: ChunkId,
    parts: BTreeMap<i32, (Digest, Bytes)>,
    touched_at: Instant,
}

impl Uploads {
    pub fn begin(&mut self, id: ChunkId) -> S3Result<String> {
        self.forget_abandoned();
        if self.0.len() >= MAX_UPLOADS {
            return Err(to_s3(Error::Busy));
        }
        let name = format!("{:032x}", rand::random::<u128>());
        self.0.insert(
            name.clone(),
            Upload { id, parts: BTreeMap::new(), touched_at: Instant::now() },
        );
        Ok(name)
    }

    pub fn add(
        &mut self,
        name: &str,
        id: &ChunkId,
        number: i32,
        part: (Digest, Bytes),
    ) -> S3Result<()> {
        if !(1..=MAX_PARTS).contains(&number) {
            return Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {MAX_PARTS}"));
        }
        let parts = &mut self.find(name, id)?.parts;
        let others = parts.iter().filter(|&(&other, _)| other != number);
        if others.map(|(_, (_, bytes))| bytes.len()).sum::<usize>() + part.1.len() > MAX_CHUNK_BYTES
        {
            return Err(to_s3(BadChunk::TooLarge.into()));
        }
        parts.insert(number, part);
        Ok(())
    }

    /// The parts named, in order. The upload stays, so that a write that fails can be tried again.
    pub fn gather(
        &mut self,
        name: &str,
        id: &ChunkId,
        named: &[CompletedPart],
    ) -> S3Result<Vec<Bytes>> {
        if named.is_empty() || !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let parts = &self.find(name, id)?.parts;
        let find = |named: &CompletedPart| {
            let (digest, bytes) = parts.get(&named.part_number?)?;
            (named.e_tag.as_ref()?.value() == digest.to_string()).then(|| bytes.clone())
        };
        named.iter().map(find).collect::<Option<_>>().ok_or_else(|| s3_error!(InvalidPart))
    }

    pub fn end(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn forget_abandoned(&mut self) {
        self.0.retain(|_, upload| upload.touched_at.elapsed() < ABANDONED_AFTER);
    }

    fn find(&mut self, name: &str, id: &ChunkId) -> S3Result<&mut Upload> {
        let upload = self.0.get_mut(name).filter(|upload| upload.id == *id);
        let upload = upload.ok_or_else(|| s3_error!(NoSuchUpload))?;
        upload.touched_at = Instant::now();
        Ok(upload)
    }
}
