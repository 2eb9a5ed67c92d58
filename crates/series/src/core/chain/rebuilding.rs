//! Making a stored pack anew from frames that are put again, when it cannot be read.
//!
//! Only its exact bytes can mend a pack. Bytes that have its record's digest are as good as a read.

use std::collections::BTreeMap;

use chunkcast_client::Error as ClusterError;
use chunkcast_wire::{Chunk, Digest};

use super::{Call, Chain, Context, Effect, LISTING_PATIENCE, Reply};
use crate::format::{Index, Pack, Slots};

/// What the log says of the links whose reads are slow or have failed.
#[derive(Default)]
pub(super) struct Records {
    chunks: BTreeMap<u32, Chunk>,
    /// The token of the open listing, and the link that it asks about.
    listing: Option<(u64, u32)>,
}

impl Records {
    /// Whether the reply was to its own call.
    pub fn take(&mut self, token: u64, reply: &Result<Reply, ClusterError>, cx: &Context) -> bool {
        let Some((_, link)) = self.listing.take_if(|it| it.0 == token) else { return false };
        if let Ok(Reply::Listed(records)) = reply {
            let id = cx.layout.pack_id(cx.block, link);
            let found = records.iter().find(|record| record.chunk.id == id);
            self.chunks.extend(found.map(|record| (link, record.chunk.clone())));
        }
        true
    }

    pub fn forget(&mut self, cx: &mut Context) {
        if let Some((token, _)) = std::mem::take(self).listing {
            cx.calls.give_up(token);
        }
    }

    fn get_or_ask(&mut self, link: u32, cx: &mut Context) -> Option<Chunk> {
        if !self.chunks.contains_key(&link) && self.listing.is_none() {
            let (token, (prefix, after)) =
                (cx.calls.new_token(), cx.layout.listing(cx.block, link));
            self.listing = Some((token, link));
            cx.calls.blocks.insert(token, cx.block);
            let (call, timeout) = (Call::List { prefix, after }, LISTING_PATIENCE);
            cx.out.push(Effect::Call { token, call, waited: Default::default(), timeout });
        }
        self.chunks.get(&link).cloned()
    }
}

impl Chain {
    /// Does without the read of this link, and says so, if the frames that wait for it make up its pack.
    pub(super) fn rebuild(&mut self, link: u32, cx: &mut Context) -> bool {
        let chunk = self.records.get_or_ask(link, cx);
        let Some(pack) = chunk.and_then(|chunk| self.pack_like(&chunk, link, cx)) else {
            return false;
        };
        for parcel in &mut self.parcels {
            if let Some(call) = parcel.call.take_if(|call| !call.is_put && call.link == link) {
                cx.calls.give_up(call.token);
            }
        }
        let known = self.compare(link, &pack, cx);
        self.links.insert(link, known);
        true
    }

    /// The first time, the frames must have been put in the same order as now, or in that of their numbers.
    fn pack_like(&self, chunk: &Chunk, link: u32, cx: &Context) -> Option<Pack> {
        let mut wanted = Slots::within(0..cx.layout.last_slot(chunk.size) + 1);
        let mut there = Vec::from_iter(self.parcels.iter().filter(|it| it.reached == link));
        there.sort_by_key(|it| it.life.start);
        let (mut shares, mut bytes) = (Vec::new(), 0);
        for parcel in there {
            let slots = parcel.slots & wanted;
            wanted = wanted - slots;
            let frames = parcel.pack.index.frames().filter(|(slot, _)| slots.contains(*slot));
            bytes += frames.map(|(_, range)| range.len()).sum::<usize>();
            shares.extend((!slots.is_empty()).then_some((&parcel.pack, slots)));
        }
        let sizes = bytes..=bytes + Index::max_trailer_bytes(cx.layout);
        let fits = !shares.is_empty() && sizes.contains(&(chunk.size as usize));
        let in_slot_order = || {
            let singly =
                shares.iter().flat_map(|&(pack, slots)| slots.iter().map(move |it| (pack, it)));
            let sorted = BTreeMap::from_iter(singly.map(|(pack, slot)| (slot, pack)));
            Vec::from_iter(sorted.into_iter().map(|(slot, pack)| (pack, Slots::from_iter([slot]))))
        };
        let join = |shares: &[_]| {
            let pack = Pack::joining(shares, cx.layout, cx.block);
            (Digest::of(&pack.bytes) == chunk.digest).then_some(pack)
        };
        fits.then(|| join(&shares).or_else(|| join(&in_slot_order())))?
    }
}
