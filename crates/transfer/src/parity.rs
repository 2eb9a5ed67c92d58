//! Reed-Solomon parity as repair: one packet mends a different gap at each member.
//!
//! A chunk's pieces form blocks. Each block has a fixed stock of parity pieces, numbered after the
//! chunk's own. A request that the stock cannot meet is met by sending the pieces again.

use std::ops::Range;

use bytes::Bytes;
use chunkcast_wire::Assembly;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

const BLOCK_PIECES: u32 = 256;
const PARITY_PIECES: u32 = 16;

#[derive(Clone, Copy, Default)]
pub struct Layout {
    pub pieces: u32,
    size: usize,
    /// Even, as the code works on 16-bit symbols.
    piece_bytes: usize,
    block_pieces: u32,
    stock: u32,
}

impl Layout {
    pub fn new(size: u32, piece_bytes: u16) -> Layout {
        let pieces = size.div_ceil(piece_bytes.into());
        let block_pieces = BLOCK_PIECES;
        let stock = (PARITY_PIECES).min(pieces / 2);
        let stock = if piece_bytes.is_multiple_of(2) { stock } else { 0 };
        Layout { pieces, size: size as usize, piece_bytes: piece_bytes.into(), block_pieces, stock }
    }

    /// The block of a piece or of a parity piece.
    pub fn block_of(&self, index: u32) -> Option<u32> {
        let block = match index.checked_sub(self.pieces) {
            None => index / self.block_pieces,
            Some(parity) => parity.checked_div(self.stock)?,
        };
        (block < self.pieces.div_ceil(self.block_pieces)).then_some(block)
    }

    pub fn originals(&self, block: u32) -> Range<u32> {
        block * self.block_pieces..self.pieces.min((block + 1) * self.block_pieces)
    }

    pub fn parity(&self, block: u32) -> Range<u32> {
        self.pieces + block * self.stock..self.pieces + (block + 1) * self.stock
    }

    fn bytes_of(&self, piece: u32) -> Range<usize> {
        let start = piece as usize * self.piece_bytes;
        start..self.size.min(start + self.piece_bytes)
    }

    /// Calls `take` with a piece at the full length that the code needs.
    fn padded<T>(&self, piece: &[u8], take: impl FnOnce(&[u8]) -> T) -> T {
        if piece.len() == self.piece_bytes {
            return take(piece);
        }
        let mut whole = piece.to_vec();
        whole.resize(self.piece_bytes, 0);
        take(&whole)
    }
}

/// Keeps its working memory, as mapping it afresh for each block costs more than the arithmetic.
#[derive(Default)]
pub struct Coder {
    encoder: Option<ReedSolomonEncoder>,
    decoder: Option<ReedSolomonDecoder>,
}

impl Coder {
    /// All of a block's parity, end to end.
    pub fn encode(&mut self, layout: &Layout, block: u32, chunk: &[u8]) -> Bytes {
        const FITS: &str = "a layout is within the code's limits";
        let originals = layout.originals(block);
        let (count, stock, bytes) = (originals.len(), layout.stock as usize, layout.piece_bytes);
        let new = || ReedSolomonEncoder::new(count, stock, bytes).expect(FITS);
        let encoder = self.encoder.get_or_insert_with(new);
        encoder.reset(count, stock, bytes).expect(FITS);
        for piece in originals.map(|piece| &chunk[layout.bytes_of(piece)]) {
            layout.padded(piece, |piece| encoder.add_original_shard(piece)).expect(FITS);
        }
        Vec::from_iter(encoder.encode().expect(FITS).recovery_iter()).concat().into()
    }

    /// Fills in a block's `erased` pieces. If it cannot, the chunk's digest will not verify.
    pub fn decode<'a>(
        &mut self,
        (layout, block): (&Layout, u32),
        erased: impl Fn(u32) -> bool,
        parity: impl Iterator<Item = (&'a u32, &'a Vec<u8>)>,
        assembly: &mut dyn Assembly,
    ) -> Result<(), reed_solomon_simd::Error> {
        let originals = layout.originals(block);
        let (count, stock, bytes) = (originals.len(), layout.stock as usize, layout.piece_bytes);
        let decoder = match &mut self.decoder {
            Some(decoder) => decoder,
            none => none.insert(ReedSolomonDecoder::new(count, stock, bytes)?),
        };
        decoder.reset(count, stock, bytes)?;
        for (at, piece) in originals.clone().enumerate().filter(|&(_, piece)| !erased(piece)) {
            let piece = assembly.get(layout.bytes_of(piece));
            layout.padded(piece, |piece| decoder.add_original_shard(at, piece))?;
        }
        for (index, piece) in parity {
            decoder.add_recovery_shard((index - layout.parity(block).start) as usize, piece)?;
        }
        for (at, piece) in decoder.decode()?.restored_original_iter() {
            let bytes = layout.bytes_of(originals.start + at as u32);
            assembly.put(bytes.start, &piece[..bytes.len()]);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Instant;

    use super::*;

    /// With `--nocapture` it prints the processor time that a 4 MB chunk costs each end.
    #[test]
    fn any_parity_piece_mends_any_gap() {
        let chunk: Vec<u8> = (0..4_000_000u32).map(|at| (at % 251) as u8).collect();
        let (layout, mut coder) = (Layout::new(4_000_000, 8900), Coder::default());
        let erased = |piece: u32| piece % 100 == 49;
        let round = |_| {
            let (mut copy, mut took) = (chunk.clone(), [0.0; 2]);
            let gaps = (0..layout.pieces).filter(|&piece| erased(piece));
            gaps.for_each(|piece| copy[layout.bytes_of(piece)].fill(0));
            for block in 0..=layout.block_of(layout.pieces - 1).unwrap() {
                let began = Instant::now();
                let parity = coder.encode(&layout, block, &chunk);
                took[0] += began.elapsed().as_secs_f64() * 1e3;
                let parity = parity.chunks(8900).map(<[u8]>::to_vec);
                let parity = BTreeMap::from_iter(layout.parity(block).zip(parity).skip(1).take(5));
                let began = Instant::now();
                coder.decode((&layout, block), erased, parity.iter(), &mut copy).unwrap();
                took[1] += began.elapsed().as_secs_f64() * 1e3;
            }
            assert!(copy == chunk);
            took
        };
        let least = (0..20).map(round).reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1])]);
        println!("milliseconds to encode and to decode, at best: {least:.2?}");
    }
}
