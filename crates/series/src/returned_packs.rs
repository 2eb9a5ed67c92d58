//! The frames of a pack that has turned up after `recover --adopt` gave its link to an empty chunk.

use bytes::Bytes;
use chunkcast_client::{ChunkId, Run};

use crate::format::{Index, Layout};
use crate::{Error, Series};

pub struct PackContents {
    pub module: u16,
    /// Each with its number.
    pub frames: Vec<(u64, Bytes)>,
}

impl Series {
    /// The run of an ID that is named like a pack.
    pub fn run_of_pack(id: &ChunkId) -> Option<Run> {
        let run = Run::new(&id.as_str()[..=id.as_str().rfind('/')?]).ok()?;
        Layout::may_be_pack_of(&run, id).then_some(run)
    }

    /// Fails unless these bytes are a pack of this series, and of the block that `id` belongs to.
    pub fn unpack(&self, id: &ChunkId, pack: &Bytes) -> Result<PackContents, Error> {
        let (block, link) =
            self.layout.parse(id).ok_or_else(|| Error::malformed(id, "it names no block"))?;
        let index = Index::decode(&self.layout, (block, link), pack.len() as u32, pack)?;
        let frames =
            index.frames().map(|(slot, at)| (self.layout.number(block, slot), pack.slice(at)));
        Ok(PackContents { module: block.module, frames: frames.collect() })
    }
}
