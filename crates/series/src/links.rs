//! The links of a chain as they are stored. A writer makes each one chunk, but a copy of a series that
//! came by S3 may have a file in parts for any of them.

use bytes::Bytes;
use chunkcast_client::{ChunkId, Error, Located, Record};
use chunkcast_files::{FileInfo, Files};
use chunkcast_wire::MAX_CHUNK_BYTES;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::Series;
use crate::format::Index;

const MANIFESTS_AT_ONCE: usize = 32;

pub(crate) struct StoredLink {
    /// With the pack's size, which tells its highest slot.
    pub record: Record,
    pub in_parts: Option<FileInfo>,
}

/// Only a chunk of a manifest's exact size costs a read. A file that is too large to be a pack counts
/// as its manifest, which is a malformed one.
pub(crate) async fn describe(
    files: &Files,
    records: Vec<Record>,
) -> Result<Vec<StoredLink>, Error> {
    let describe = |record| async move {
        let file = files.describe(Located { record, confirmed: true }).await;
        let file =
            file.map_err(|it| if it == Error::NotFound { Error::Unavailable } else { it })?;
        Ok(match file.has_parts().then(|| file.record_of_content()) {
            Some(Ok(record)) => StoredLink { record, in_parts: Some(file) },
            _ => StoredLink { record: file.record, in_parts: None },
        })
    };
    stream::iter(records).map(describe).buffered(MANIFESTS_AT_ONCE).try_collect().await
}

/// All the bytes that [`describe`] takes the link to have.
pub(crate) async fn get(files: &Files, id: ChunkId) -> Result<Bytes, Error> {
    match files.open(id.clone()).await? {
        reader if reader.size() > MAX_CHUNK_BYTES as u64 => files.client().get(id).await,
        reader => reader.all().await,
    }
}

impl Series {
    /// Whether these bytes end like a pack, of any series.
    pub fn looks_like_a_pack(bytes: &[u8]) -> bool {
        Index::is_within(bytes)
    }

    /// The module and the numbered frames of a pack that lies outside the cluster, and had this name.
    pub fn frames_of_pack(
        &self,
        id: &ChunkId,
        pack: &Bytes,
    ) -> Result<(u16, Vec<(u64, Bytes)>), crate::Error> {
        let foreign = || {
            crate::Error::Conflict(format!("{} has another description than this pack", self.run()))
        };
        let (block, link) = self.layout.parse(id).ok_or_else(foreign)?;
        let size = u32::try_from(pack.len()).map_err(|_| foreign())?;
        let index =
            Index::decode(&self.layout, (block, link), size, pack).map_err(|_| foreign())?;
        let frame = |(slot, range)| (self.layout.number(block, slot), pack.slice(range));
        Ok((block.module, index.frames().map(frame).collect()))
    }
}
