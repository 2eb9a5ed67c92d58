//! Moving an object's bytes between a request and the cluster.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_client::{Bytes, ChunkId, Error, Hashed};
use chunkcast_files::{Content, FileInfo, IfPresent, READ_MEMORY_BYTES, WRITE_MEMORY_BYTES};
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use s3s::S3Result;
use s3s::dto::StreamingBlob;

use crate::attributes::Attributes;
use crate::body::Body;
use crate::errors::to_s3;
use crate::gateway::Gateway;
use crate::memory::Reservation;
use crate::side_chunks::{self, SideChunk};

/// An upload that needs more memory than this has its key tried first.
const UNTRIED_BYTES: u64 = 256 << 10;

/// A response's body, whose first chunk has been read.
pub struct Download {
    first: Bytes,
    pub body: StreamingBlob,
}

impl Download {
    pub fn first_bytes(&self) -> &[u8] {
        &self.first
    }
}

impl Gateway {
    /// Stores the whole body as an object with these side chunks, or no object. Returns its digest,
    /// and the checksums that were verified.
    pub async fn store(
        &self,
        id: ChunkId,
        mut body: Body,
        if_present: IfPresent,
        mut beside: Vec<SideChunk>,
    ) -> S3Result<(Digest, HeaderMap)> {
        let size = body.size();
        if size > MAX_CHUNK_BYTES as u64 || if_present != IfPresent::Succeed {
            let (content, checksums) = self.store_parts(id.clone(), body).await?;
            beside.extend(Attributes::of_single_upload(&checksums).to_side_chunk());
            let commit = self.files.commit(id.clone(), &content, if_present);
            side_chunks::save_with(
                &self.files,
                (&id, content.digest, if_present),
                Content::COMMIT_BYTES,
                beside,
                commit,
            )
            .await?;
            return Ok((content.digest, checksums));
        }
        let _reservation = self.reserve_for(&id, size).await?;
        let mut all = Vec::with_capacity(size as usize);
        while let Some(bytes) = body.next().await? {
            all.extend_from_slice(&bytes);
        }
        let checksums = body.verify()?;
        let hashed = Hashed::new(all);
        let digest = hashed.digest();
        let attributes = Attributes::of_single_upload(&checksums);
        if !attributes.are_implied() {
            beside.extend(attributes.to_side_chunk());
        }
        let commit = self.files.put_hashed(id.clone(), hashed);
        side_chunks::save_with(&self.files, (&id, digest, if_present), size, beside, commit)
            .await?;
        self.counters.stored_bytes.fetch_add(size, Relaxed);
        Ok((digest, checksums))
    }

    /// Stores a body as it arrives, as parts for the object `id`, which it does not yet create.
    pub async fn store_parts(&self, id: ChunkId, mut body: Body) -> S3Result<(Content, HeaderMap)> {
        let size = body.size();
        let mut writer = self.files.part_writer(id.clone()).map_err(to_s3)?;
        let _reservation = self.reserve_for(&id, size.min(WRITE_MEMORY_BYTES as u64)).await?;
        while let Some(bytes) = body.next().await? {
            writer.write(&bytes).await.map_err(to_s3)?;
        }
        let checksums = body.verify()?;
        let content = writer.finish().await.map_err(to_s3)?;
        self.counters.stored_bytes.fetch_add(size, Relaxed);
        Ok((content, checksums))
    }

    /// A body may take minutes to arrive, and a key that the cluster denies must hold nothing meanwhile.
    async fn reserve_for(&self, id: &ChunkId, bytes: u64) -> S3Result<Reservation> {
        if bytes > UNTRIED_BYTES
            && let Err(Error::Denied) = self.files.client().exists(id.clone()).await
        {
            return Err(to_s3(Error::Denied));
        }
        self.upload_memory.reserve(bytes).await
    }

    /// The first part is read before the response begins, so that most failures get a status. A
    /// later failure breaks the connection, and the client sees that the body is too short.
    pub async fn fetch(&self, file: &FileInfo, range: Range<u64>) -> S3Result<Download> {
        let size = range.end - range.start;
        let need = if file.has_parts() { size.min(READ_MEMORY_BYTES as u64) } else { size };
        let reservation = self.download_memory.reserve(need).await?;
        let mut reader = self.files.read_located(file, range).await.map_err(to_s3)?;
        let first = reader.next().await.map_err(to_s3)?;
        let rest = stream::try_unfold(reader, async |mut reader| {
            Ok::<_, Error>(reader.next().await?.map(|bytes| (bytes, reader)))
        });
        let counters = self.counters.clone();
        let all = stream::iter(first.clone().map(Ok)).chain(rest).map_ok(move |bytes| {
            counters.served_bytes.fetch_add(bytes.len() as u64, Relaxed);
            reservation.attach_to(bytes)
        });
        Ok(Download { first: first.unwrap_or_default(), body: StreamingBlob::wrap(all) })
    }
}
