//! Bodies in memory: bounded in all, and checked against what their sender said of them.

use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{Bytes, Error};
use chunkcast_wire::{BadChunk, MAX_CHUNK_BYTES};
use futures_util::StreamExt;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Request, S3Result, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::errors::to_s3;

/// For all bodies together, coming and going.
const MEMORY_BYTES: usize = 1 << 30;
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(5);
const WAIT_FOR_SENDER: Duration = Duration::from_secs(60);

pub struct Memory(Arc<Semaphore>);

/// A share of the memory, given back when the last of its bytes is dropped.
pub struct Room(OwnedSemaphorePermit);

struct Lodger {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Lodger {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Room {
    pub fn fill(self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Lodger { bytes, _room: self.0 })
    }
}

impl Memory {
    pub fn new() -> Memory {
        Memory(Arc::new(Semaphore::new(MEMORY_BYTES)))
    }

    pub async fn reserve(&self, size: usize) -> S3Result<Room> {
        if size > MAX_CHUNK_BYTES {
            return Err(to_s3(BadChunk::TooLarge.into()));
        }
        let permit = timeout(WAIT_FOR_MEMORY, self.0.clone().acquire_many_owned(size as u32)).await;
        permit.ok().and_then(Result::ok).map(Room).ok_or_else(|| to_s3(Error::Busy))
    }

    /// The whole body, or an error: a part of one must never become an object.
    pub async fn receive(&self, body: Option<StreamingBlob>, size: Option<i64>) -> S3Result<Bytes> {
        let size = size.and_then(|size| usize::try_from(size).ok());
        let size = size.ok_or_else(|| s3_error!(MissingContentLength))?;
        let room = self.reserve(size).await?;
        let mut bytes = Vec::with_capacity(size);
        if let Some(mut body) = body {
            let stalled = |_| s3_error!(RequestTimeout);
            while let Some(piece) = timeout(WAIT_FOR_SENDER, body.next()).await.map_err(stalled)? {
                let piece = piece.map_err(|why| s3_error!(IncompleteBody, "{why}"))?;
                if bytes.len() + piece.len() > size {
                    return Err(s3_error!(
                        InvalidRequest,
                        "the body is longer than it was said to be"
                    ));
                }
                bytes.extend_from_slice(&piece);
            }
        }
        if bytes.len() == size {
            Ok(room.fill(bytes.into()))
        } else {
            Err(s3_error!(IncompleteBody))
        }
    }
}

/// Checks every checksum that the request has, before or after its body.
pub fn verify<T>(request: &S3Request<T>, bytes: &[u8]) -> S3Result<()> {
    let trailers = request.trailing_headers.as_ref().and_then(|it| it.take()).unwrap_or_default();
    let said = |name: &str| request.headers.get(name).or(trailers.get(name));
    let names = ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"];
    let [crc32, crc32c, crc64nvme, sha1, sha256] =
        names.map(|it| said(&format!("x-amz-checksum-{it}")));
    let mut hasher = ChecksumHasher {
        crc32: crc32.map(|_| Checksum::new()),
        crc32c: crc32c.map(|_| Checksum::new()),
        crc64nvme: crc64nvme.map(|_| Checksum::new()),
        sha1: sha1.map(|_| Checksum::new()),
        sha256: sha256.map(|_| Checksum::new()),
    };
    hasher.update(bytes);
    let (sums, md5) = (hasher.finalize(), said("content-md5"));
    let pairs = [
        (crc32, sums.checksum_crc32),
        (crc32c, sums.checksum_crc32c),
        (crc64nvme, sums.checksum_crc64nvme),
        (sha1, sums.checksum_sha1),
        (sha256, sums.checksum_sha256),
        (md5, md5.map(|_| base64_simd::STANDARD.encode_to_string(Md5::checksum(bytes)))),
    ];
    let agree = pairs
        .iter()
        .all(|(said, sum)| said.map(|it| it.as_bytes()) == sum.as_ref().map(String::as_bytes));
    if agree { Ok(()) } else { Err(s3_error!(BadDigest)) }
}
