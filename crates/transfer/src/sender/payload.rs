//! What the transfers of one write carry.

use chunkcast_wire::{
    Chunk, ChunkList, MAX_CONTROL_BYTES, Rope, Suspects, Time, codec, places_in_transfer,
};

use super::batcher::BASE_BATCH_BYTES;
use super::item::Item;

/// What an offer has left for naming chunks.
const OFFER_ROOM_BYTES: usize = MAX_CONTROL_BYTES - 107;

/// More would be most of an offer, which each member reads again whenever it is repeated.
const MOST_NAMES_IN_OFFER: usize = 5;

/// An upper bound on what naming a chunk takes.
pub fn naming_bytes(chunk: &Chunk) -> usize {
    37 + chunk.id.as_str().len()
}

pub struct Payload {
    pub chunks: Vec<Chunk>,
    pub chunk_list: Option<ChunkList>,
    /// The chunks' bytes, each at its place, and then any list of them.
    pub bytes: Rope,
    /// Holders that do not count for this write, although the log may think them healthy. Only a
    /// write of a single chunk has any.
    pub suspects: Suspects,
    /// Its place in the servers' lines dates from then, however often it starts afresh.
    pub first_tried_at: Option<Time>,
}

impl Payload {
    pub fn of(items: &[Item], suspects: Suspects) -> Payload {
        assert!(items.len() == 1 || suspects.is_empty(), "a chunk with suspects travels alone");
        let chunks = Vec::from_iter(items.iter().map(|item| item.chunk.clone()));
        let (mut parts, mut bytes) = (Vec::with_capacity(items.len() + 1), 0);
        for (item, place) in items.iter().zip(places_in_transfer(&chunks)) {
            let padding = place.start as usize - std::mem::replace(&mut bytes, place.end as usize);
            parts.extend((padding > 0).then(|| vec![0; padding].into()));
            parts.push(item.bytes.clone());
        }
        // A transfer that asks for credit may take many offers, and under overload any does. A list goes once.
        let fit_offer = items.len() <= MOST_NAMES_IN_OFFER
            && (items.len() == 1 || bytes <= BASE_BATCH_BYTES)
            && chunks.iter().map(naming_bytes).sum::<usize>() <= OFFER_ROOM_BYTES;
        let list = (!fit_offer).then(|| codec::encode(&chunks));
        let chunk_list = list.as_ref().map(|list| ChunkList {
            start: bytes as u32,
            bytes: list.len().try_into().expect("a batch has few chunks, and IDs are short"),
        });
        let parts = parts.into_iter().chain(list.map(Into::into));
        Payload { chunks, chunk_list, bytes: parts.collect(), suspects, first_tried_at: None }
    }

    pub fn chunks_for_offer(&self) -> Vec<Chunk> {
        if self.chunk_list.is_some() { Vec::new() } else { self.chunks.clone() }
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn size(&self) -> u32 {
        self.total_bytes() as u32
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ChunkId, DATA_OVERHEAD_BYTES};

    use super::*;

    #[test]
    fn an_offer_names_no_more_long_ids_than_fit_the_least_mtu() {
        let item = |n: u64| {
            let chunk = Chunk::of(ChunkId::new(&format!("{n:0250}")).unwrap(), &[]).unwrap();
            Item::new(Time::ZERO, n, chunk, Default::default(), Time::NEVER)
        };
        for count in 1..=MOST_NAMES_IN_OFFER as u64 {
            let payload = Payload::of(&Vec::from_iter((0..count).map(item)), Suspects::default());
            let names = codec::encoded_len(&payload.chunks_for_offer());
            assert!(names + MAX_CONTROL_BYTES - OFFER_ROOM_BYTES + DATA_OVERHEAD_BYTES <= 1280);
        }
    }
}
