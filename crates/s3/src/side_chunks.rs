//! The small hidden chunks beside an object, which hold its metadata, attributes and tags.
//!
//! They are written before the object, so an object that is acknowledged has them, and an upload whose
//! side chunk is refused stores no object. Their names hold the object's digest, and the token of a
//! conditional write, so an upload that loses its key to another tells nothing about the winner.
//!
//! The first chunk under such a name stays. If an upload finds one there and no object, that is left
//! from an upload which may never end. So it writes an *override* once the object is stored, under a
//! name that holds only the object's ID. Earlier releases kept all metadata and tags under that name.

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_files::{FileInfo, Files, IfPresent, internal_id};
use chunkcast_wire::{BadChunk, Digest};
use futures_util::future::join_all;
use s3s::{S3Result, s3_error};

use crate::errors::to_s3;

#[derive(Clone, Copy)]
pub enum Kind {
    Attributes,
    Metadata,
    Tags,
}

pub struct SideChunk {
    pub kind: Kind,
    pub bytes: Bytes,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Kind::Attributes => "attributes",
            Kind::Metadata => "metadata",
            Kind::Tags => "tags",
        }
    }

    fn id(self, object: &ChunkId, digest: Digest, write: IfPresent) -> Result<ChunkId, BadChunk> {
        let name = match write {
            IfPresent::Succeed => format!("S3 {} {digest} {object}", self.name()),
            IfPresent::Conflict { token } => {
                format!("S3 conditional {} {token:032x} {digest} {object}", self.name())
            }
        };
        internal_id(object, Digest::of(name.as_bytes()))
    }

    fn override_id(self, object: &ChunkId) -> Result<ChunkId, BadChunk> {
        internal_id(object, Digest::of(format!("S3 {} {object}", self.name()).as_bytes()))
    }
}

/// Writes the side chunks of the object `id`, and then runs `commit`, which stores the object.
pub async fn save_with<T>(
    files: &Files,
    (id, digest, write): (&ChunkId, Digest, IfPresent),
    side_chunks: Vec<SideChunk>,
    commit: impl Future<Output = Result<T, Error>>,
) -> S3Result<()> {
    let (client, mut overrides) = (files.client(), Vec::new());
    for SideChunk { kind, bytes } in side_chunks {
        let (Ok(name), Ok(override_name)) = (kind.id(id, digest, write), kind.override_id(id))
        else {
            return Err(s3_error!(
                KeyTooLongError,
                "an object with metadata, tags or a checksum other than CRC-32 needs a bucket and \
                 folder of at most 207 bytes together"
            ));
        };
        let refusal = match client.put(name, bytes.clone()).await.map_err(|it| it.error) {
            Ok(_) => continue,
            Err(refusal @ (Error::Conflict | Error::Sealed | Error::OverQuota)) => refusal,
            Err(error) => return Err(to_s3(error)),
        };
        match client.locate(id.clone()).await {
            // The object keeps what it has, and its bytes alone decide the answer.
            Ok(_) => {}
            Err(Error::NotFound) if refusal == Error::Conflict => {
                overrides.push((override_name, bytes));
            }
            Err(Error::NotFound) => return Err(to_s3(refusal)),
            Err(error) => return Err(to_s3(error)),
        }
    }
    commit.await.map_err(to_s3)?;
    for (name, bytes) in overrides {
        match client.put(name, bytes).await.map_err(|it| it.error) {
            Ok(_) | Err(Error::Conflict) => {}
            // These would say that nothing was stored.
            Err(refusal @ (Error::Sealed | Error::OverQuota)) => {
                return Err(s3_error!(
                    PreconditionFailed,
                    "the object is stored, but with the metadata of an earlier upload of its \
                     bytes, which cannot be replaced ({refusal})"
                ));
            }
            Err(error) => return Err(to_s3(error)),
        }
    }
    Ok(())
}

/// `None` only if a majority says that the object has none.
pub async fn load(files: &Files, file: &FileInfo, kind: Kind) -> S3Result<Option<Bytes>> {
    let of_write = |write| kind.id(file.id(), file.digest, write);
    let names =
        [kind.override_id(file.id()), of_write(file.written_with()), of_write(IfPresent::Succeed)];
    // A folder whose name is too long for side chunks can still hold objects.
    let mut names = Vec::from_iter(names.into_iter().flatten());
    names.dedup();
    let reads = join_all(names.into_iter().map(|name| files.client().get(name))).await;
    reads.into_iter().find(|read| *read != Err(Error::NotFound)).transpose().map_err(to_s3)
}
