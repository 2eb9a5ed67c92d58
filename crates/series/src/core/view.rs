//! What a reader knows of one chain. All of it stays true until `recover` replaces the log, except that
//! a lost link may come back.

use std::ops::Range;
use std::sync::Arc;

use chunkcast_wire::{ChunkId, Record, WITHHELD_DIGEST};

use crate::Error;
use crate::format::{Block, Index, Layout, Slots};

/// Call [`find`](Self::find), supply what it needs, and call it again.
#[derive(Clone, Debug)]
pub struct ChainView {
    layout: Arc<Layout>,
    block: Block,
    /// From link 0, with no gap.
    links: Vec<(Record, Option<Box<Index>>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Need {
    /// The records from this link on. If a current majority says that it has none, the frames that
    /// were not found are absent.
    Records(u32),
    /// The [tails](Index::tail) of these links.
    Indexes(Vec<(u32, Record)>),
}

/// Frames that one pack has decided: the slot of each, and where it lies, in the order of the bytes.
#[derive(Clone, Debug)]
pub struct Extent {
    pub record: Record,
    pub frames: Vec<(u16, Range<usize>)>,
}

impl ChainView {
    pub fn new(layout: Arc<Layout>, block: Block) -> ChainView {
        ChainView { layout, block, links: Vec::new() }
    }

    pub fn id_of(&self, link: u32) -> ChunkId {
        self.layout.pack_id(self.block, link)
    }

    /// The wanted frames that are known to be decided, and what is needed to tell about the others.
    pub fn find(&self, mut wanted: Slots) -> (Vec<Extent>, Option<Need>) {
        let (mut found, mut unread) = (Vec::new(), Vec::new());
        for (link, (record, index)) in (0..).zip(&self.links) {
            let last = self.layout.last_slot(record.chunk.size);
            if wanted.is_empty() {
                break;
            } else if Some(last) < wanted.first() {
                continue;
            }
            match index {
                None => {
                    unread.push((link, record.clone()));
                    // If the frames were put in order, it has them. If not, the next call goes on.
                    wanted = wanted - wanted.iter().take_while(|&slot| slot <= last).collect();
                }
                Some(index) if unread.is_empty() && !(wanted & *index.slots()).is_empty() => {
                    let frames = index.frames().filter(|(slot, _)| wanted.contains(*slot));
                    found.push(Extent { record: record.clone(), frames: frames.collect() });
                    wanted = wanted - *index.slots();
                }
                Some(index) => wanted = wanted - *index.slots(),
            }
        }
        let need = match unread.is_empty() {
            true => (!wanted.is_empty()).then_some(Need::Records(self.links.len() as u32)),
            false => Some(Need::Indexes(unread)),
        };
        (found, need)
    }

    /// Takes those that continue the chain, from records in order of ID. Returns its known length.
    ///
    /// A pack that `recover` withholds is listed with no size, so nothing beyond it can be known.
    /// An empty chunk, which it leaves in the place of a lost pack, has no frames.
    pub fn add_records(&mut self, records: impl IntoIterator<Item = Record>) -> u32 {
        for record in records {
            let is_next = record.chunk.id == self.id_of(self.links.len() as u32);
            if is_next && record.chunk.digest != WITHHELD_DIGEST {
                let index = (record.chunk.size == 0).then(Box::default);
                self.links.push((record, index));
            }
        }
        self.links.len() as u32
    }

    /// Whether `recover` has given up one of its packs. That may have had any frame that is not found.
    pub fn has_lost_link(&self) -> bool {
        self.links.iter().any(|(record, _)| record.chunk.size == 0)
    }

    /// For a link that [`Need::Indexes`] has named.
    pub fn add_index(&mut self, link: u32, tail: &[u8]) -> Result<(), Error> {
        let (record, index) = &mut self.links[link as usize];
        let decoded = Index::decode(&self.layout, (self.block, link), record.chunk.size, tail)?;
        *index = Some(Box::new(decoded));
        Ok(())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let beyond = self.links.iter().map(|(record, index)| {
            record.chunk.id.as_str().len() + index.as_ref().map_or(0, |it| it.memory_bytes())
        });
        size_of::<ChainView>() + size_of_val(&*self.links) + beyond.sum::<usize>()
    }
}
