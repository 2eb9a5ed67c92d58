//! A file whose chunks are at hand outside the cluster, as `salvage` has them.

use chunkcast_client::{Bytes, ChunkId, Error, Hashed};
use chunkcast_wire::Digest;

use crate::format::{Manifest, Naming, Part};
use crate::{Content, Files, IfPresent};

/// What a manifest says of its file.
#[derive(Clone, Debug)]
pub struct InParts {
    id: ChunkId,
    manifest: Manifest,
}

impl InParts {
    /// `None` unless these bytes under this ID are a manifest.
    pub fn decode(id: &ChunkId, bytes: &[u8]) -> Option<InParts> {
        Some(InParts { id: id.clone(), manifest: Manifest::decode(id, bytes)? })
    }

    pub fn size(&self) -> u64 {
        self.manifest.size
    }

    pub fn digest(&self) -> Digest {
        self.manifest.digest
    }

    pub fn list_digest(&self) -> Digest {
        self.manifest.part_list
    }

    /// From the bytes of its list. `None` if that is a false one.
    pub fn parts_in(&self, list: &[u8]) -> Option<Vec<Part>> {
        self.manifest.parts_in(list)
    }

    /// The ID of its part or list with this digest.
    pub fn hidden_id(&self, digest: Digest) -> Result<ChunkId, Error> {
        Ok(self.manifest.naming.id(&self.id, digest)?)
    }
}

impl Files {
    /// Stores one part of the file `id`, which [`Files::commit_like`] then makes.
    pub async fn put_part(&self, id: &ChunkId, bytes: Bytes) -> Result<(), Error> {
        let hashed = Hashed::new(bytes);
        let part = Naming::for_new(id).id(id, hashed.digest())?;
        self.client.put_hashed(part, hashed).await.map(drop).map_err(|failed| failed.error)
    }

    /// Makes the file `id` of the same parts as `file`. Under the same ID, the manifest is the same too.
    pub async fn commit_like(
        &self,
        id: ChunkId,
        file: &InParts,
        parts: Vec<Part>,
    ) -> Result<(), Error> {
        let if_present = match file.manifest.nonce {
            0 => IfPresent::Succeed,
            token => IfPresent::Conflict { token },
        };
        let content = Content { parts, digest: file.digest(), is_barred: false };
        self.commit(id, &content, if_present).await.map(drop)
    }
}
