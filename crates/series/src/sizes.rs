//! How large frames are, from the indexes of their packs.

use std::collections::BTreeMap;
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::core::{Block, Slots};
use crate::reader::BLOCKS_AT_ONCE;
use crate::{Error, Series};

impl Series {
    /// The stored bytes of one module's part of each frame, without reading any. `None` is a frame
    /// that is [missing](Self::missing).
    pub async fn sizes(&self, module: u16, numbers: Range<u64>) -> Result<Vec<Option<u32>>, Error> {
        let mut wanted = BTreeMap::<Block, Slots>::new();
        for number in numbers.clone() {
            let (block, slot) = self.layout.place(module, number)?;
            wanted.entry(block).or_default().insert(slot);
        }
        let finds = stream::iter(wanted).map(|(block, slots)| async move {
            self.find(block, slots, None).await.map(|found| (block, found.extents))
        });
        let mut finds = finds.buffer_unordered(BLOCKS_AT_ONCE);
        let mut sizes = vec![None; numbers.clone().count()];
        while let Some((block, extents)) = finds.try_next().await? {
            for (slot, bytes) in extents.into_iter().flat_map(|it| it.frames) {
                let place = self.layout.number(block, slot) - numbers.start;
                sizes[place as usize] = Some(bytes.len() as u32);
            }
        }
        Ok(sizes)
    }
}
