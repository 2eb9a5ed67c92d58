//! Which block a frame belongs to, and what the block's packs are called.

use std::ops::Range;

use chunkcast_wire::{ChunkId, Digest, MAX_ID_BYTES, Run};

use super::{Description, FRAME_LIMIT, LINK_LIMIT, MAX_FRAME_BYTES, Slots};
use crate::Error;
use crate::error::require;

const PREFIX: &str = "series.";
const PACK_NAME_BYTES: usize = "series.pack.000000000000000.000.000000".len();

/// Consecutive frames of one host and one module. Only they can share a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block {
    /// The number of the frame in slot 0.
    pub first: u64,
    pub module: u16,
}

/// All that follows from a series' name and stored description.
#[derive(Debug)]
pub struct Layout {
    run: Run,
    description: Description,
    pub(super) digest: Digest,
}

impl Layout {
    pub fn description_id(run: &Run) -> Result<ChunkId, Error> {
        let room = MAX_ID_BYTES - PACK_NAME_BYTES;
        require(run.prefix().len() <= room, || {
            format!("the name of a series has at most {} bytes; shorten it", room - 1)
        })?;
        Ok(ChunkId::new(&format!("{}{PREFIX}json", run.prefix()))?)
    }

    /// From the bytes that are stored under [`Self::description_id`].
    pub fn decode(run: Run, bytes: &[u8]) -> Result<Layout, Error> {
        let description = Description::decode(&Self::description_id(&run)?, bytes)?;
        Ok(Layout { run, description, digest: Digest::of(bytes) })
    }

    pub fn run(&self) -> &Run {
        &self.run
    }

    pub fn description(&self) -> &Description {
        &self.description
    }

    pub(crate) fn check_module(&self, module: u16) -> Result<(), Error> {
        let last = self.description.modules - 1;
        require(module <= last, || format!("{} has modules 0 to {last}, not {module}", self.run))
    }

    pub(crate) fn check_size(&self, bytes: usize) -> Result<(), Error> {
        match self.description.frame_bytes() {
            Some(size) => require(bytes as u64 == size, || {
                format!("the frame has {bytes} bytes, but those of {} have {size}", self.run)
            }),
            None => require(bytes <= MAX_FRAME_BYTES, || {
                format!("the frame has over {MAX_FRAME_BYTES} bytes; split it into modules")
            }),
        }
    }

    /// A frame's block, and its slot there.
    pub fn place(&self, module: u16, number: u64) -> Result<(Block, u16), Error> {
        self.check_module(module)?;
        require(number < FRAME_LIMIT, || format!("frames are numbered below {FRAME_LIMIT}"))?;
        let (host, position) = self.position(number);
        let slot = position % u64::from(self.description.block_frames);
        Ok((Block { first: self.number_at(host, position - slot), module }, slot as u16))
    }

    pub fn number(&self, block: Block, slot: u16) -> u64 {
        let (host, position) = self.position(block.first);
        self.number_at(host, position + u64::from(slot))
    }

    /// Whose turn a frame is, and how many frames that host has had before it.
    pub(crate) fn position(&self, number: u64) -> (u64, u64) {
        let (hosts, turn) = self.turns();
        (number / turn % hosts, number / turn / hosts * turn + number % turn)
    }

    /// How many of a host's frames are numbered below this.
    pub(crate) fn frames_below(&self, host: u64, number: u64) -> u64 {
        let (hosts, turn) = self.turns();
        let round = hosts * turn;
        number / round * turn + (number % round).saturating_sub(host * turn).min(turn)
    }

    pub(crate) fn number_at(&self, host: u64, position: u64) -> u64 {
        let (hosts, turn) = self.turns();
        (position / turn * hosts + host) * turn + position % turn
    }

    fn turns(&self) -> (u64, u64) {
        (self.description.hosts.into(), self.description.turn_frames.into())
    }

    /// Every frame lies less than this beyond the first of its block.
    pub(crate) fn block_span(&self) -> u64 {
        let (hosts, turn) = self.turns();
        let frames = u64::from(self.description.block_frames);
        frames + (frames - 1).div_ceil(turn) * (hosts - 1) * turn
    }

    /// The slots of a block whose frames have these numbers.
    pub(crate) fn slots_within(&self, block: Block, numbers: &Range<u64>) -> Slots {
        let all = 0..self.description.block_frames as u16;
        all.filter(|&slot| numbers.contains(&self.number(block, slot))).collect()
    }

    /// A pack of this size has no frame in a later slot.
    pub(crate) fn last_slot(&self, pack_bytes: u32) -> u16 {
        (pack_bytes % self.description.block_frames) as u16
    }

    /// Of every chunk of the series.
    pub(crate) fn prefix(&self) -> String {
        format!("{}{PREFIX}", self.run.prefix())
    }

    pub(crate) fn end_id(&self) -> ChunkId {
        id(format!("{}end", self.prefix()))
    }

    pub(crate) fn is_end_of(run: &Run, id: &ChunkId) -> bool {
        id.as_str().strip_prefix(run.prefix()).and_then(|it| it.strip_prefix(PREFIX)) == Some("end")
    }

    pub(crate) fn packs_prefix(&self) -> String {
        Layout::packs_prefix_of(&self.run)
    }

    pub(crate) fn packs_prefix_of(run: &Run) -> String {
        format!("{}{PREFIX}pack.", run.prefix())
    }

    /// Whether it is named like a pack of this run, whatever the description.
    pub(crate) fn may_be_pack_of(run: &Run, id: &ChunkId) -> bool {
        let shape = |it: u8| if it.is_ascii_digit() { b'0' } else { it };
        let numbers = id.as_str().strip_prefix(&Layout::packs_prefix_of(run));
        numbers.is_some_and(|it| it.bytes().map(shape).eq(*b"000000000000000.000.000000"))
    }

    /// Sorts just before the packs of the blocks that begin with this frame.
    pub(crate) fn before_packs(&self, first: u64) -> ChunkId {
        id(format!("{}{:015}", self.packs_prefix(), first.min(FRAME_LIMIT - 1)))
    }

    /// The prefix and `after` of a listing of a block's packs, from this link on.
    pub fn listing(&self, block: Block, link: u32) -> (String, Option<ChunkId>) {
        (self.chain_prefix(block), link.checked_sub(1).map(|before| self.pack_id(block, before)))
    }

    fn chain_prefix(&self, Block { first, module }: Block) -> String {
        format!("{}{first:015}.{module:03}.", self.packs_prefix())
    }

    /// `recover` [knows names of this shape](chunkcast_wire::links_before), so that it leaves no gap in a chain.
    pub fn pack_id(&self, block: Block, link: u32) -> ChunkId {
        id(format!("{}{:06}", self.chain_prefix(block), link.min(LINK_LIMIT - 1)))
    }

    /// The block and link that an ID names. Any other ID is no part of the series.
    pub fn parse(&self, id: &ChunkId) -> Option<(Block, u32)> {
        let mut fields = id.as_str().rsplit('.');
        let link = fields.next()?.parse().ok()?;
        let module = fields.next()?.parse().ok()?;
        let (block, _) = self.place(module, fields.next()?.parse().ok()?).ok()?;
        (self.pack_id(block, link) == *id).then_some((block, link))
    }
}

fn id(name: String) -> ChunkId {
    ChunkId::new(&name).expect("the run's name leaves room for a pack's")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(hosts: u32, turn_frames: u32, block_frames: u32) -> Layout {
        let description = Description { hosts, turn_frames, block_frames, ..Default::default() };
        Layout::decode("a/run".parse().unwrap(), &description.encode().unwrap()).unwrap()
    }

    #[test]
    fn every_frame_has_one_place_in_a_block_of_its_own_host() {
        let shapes =
            [(1, 1, 1), (1, 7, 5), (3, 1, 4), (3, 5, 4), (4, 3, 10), (4096, 1 << 24, 1024)];
        for (hosts, turn, block_frames) in shapes {
            let layout = layout(hosts, turn, block_frames);
            let host = |number: u64| number / u64::from(turn) % u64::from(hosts);
            for number in (0..500).chain(FRAME_LIMIT - 500..FRAME_LIMIT) {
                let (block, slot) = layout.place(0, number).unwrap();
                assert_eq!(layout.number(block, slot), number);
                assert_eq!(host(block.first), host(number));
                assert!(number - block.first < layout.block_span());
                assert_eq!(layout.parse(&layout.pack_id(block, 7)), Some((block, 7)));
            }
        }
    }

    #[test]
    fn only_a_packs_exact_name_is_one() {
        let layout = layout(1, 1, 10);
        let parse = |name: &str| layout.parse(&format!("a/run/series.{name}").parse().unwrap());
        assert!(parse("pack.000000000000020.000.000003").is_some());
        for name in [
            "pack.000000000000021.000.000003",
            "pack.000000000000020.001.000003",
            "pack.000000000000020.000.3",
            "pack.000000000000020.000.1000000",
            "pack.20.0.3",
            "end",
        ] {
            assert_eq!(parse(name), None, "{name}");
        }
    }
}
