//! Merges the members' requests, so that a lost piece is sent again once however many ask.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use chunkcast_wire::{Nack, PieceSet, Stamp};

use crate::bitmap::Bitmap;
use crate::parity::{Coder, Layout};

#[derive(Default)]
pub struct Repairs {
    layout: Layout,
    /// By block, made when first needed.
    parity: BTreeMap<u32, Bytes>,
    /// Bounded by the chunk: no piece is in it twice.
    queue: VecDeque<u32>,
    queued: Bitmap,
    resent_at: BTreeMap<u32, Stamp>,
}

impl Repairs {
    pub fn new(layout: Layout) -> Repairs {
        Repairs { layout, ..Repairs::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues what `nack` needs beyond the repairs that may still be on their way to the asker.
    /// Returns the pieces that it added, and all queued parity of the blocks that it added to.
    pub fn on_nack(&mut self, nack: &Nack, sent: u32) -> PieceSet {
        let (layout, mut echo) = (self.layout, Vec::new());
        let wanted = Vec::from_iter(nack.pieces.iter().take_while(|&piece| piece < sent));
        for wanted in wanted.chunk_by(|&a, &b| layout.block_of(a) == layout.block_of(b)) {
            let Some(block) = layout.block_of(wanted[0]) else { continue };
            let coming = |piece: &u32| {
                self.queued.contains(*piece)
                    || self.resent_at.get(piece).is_some_and(|at| at.since(nack.settled) > 0)
            };
            let gaps = Vec::from_iter(wanted.iter().copied().filter(|piece| !coming(piece)));
            let short = gaps.len().saturating_sub(layout.parity(block).filter(coming).count());
            let fresh =
                layout.parity(block).filter(|it| !coming(it) && !self.resent_at.contains_key(it));
            let fresh = Vec::from_iter(fresh.take(short));
            let added = if fresh.len() == short { &fresh[..] } else { &gaps[..short] };
            for &piece in added {
                self.queued.insert(piece);
                self.queue.push_back(piece);
            }
            if short > 0 {
                echo.extend(added.iter().filter(|&&piece| piece < layout.pieces));
                echo.extend(layout.parity(block).filter(|&piece| self.queued.contains(piece)));
            }
        }
        echo.sort_unstable();
        PieceSet::of(echo)
    }

    /// Queues parity for the last block unasked, whose gaps would cost the write a round of NACKs.
    pub fn add_tail_parity(&mut self, count: usize) {
        let Some(block) = self.layout.block_of(self.layout.pieces - 1) else { return };
        let fresh = self.layout.parity(block).filter(|piece| !self.resent_at.contains_key(piece));
        self.queue.extend(fresh.filter(|&piece| self.queued.insert(piece)).take(count));
    }

    /// The bytes of a run of parity pieces, or `None` for a run of the chunk's own.
    pub fn parity_of(
        &mut self,
        run: &Range<u32>,
        chunk: &[u8],
        coder: &mut Coder,
    ) -> Option<Bytes> {
        let layout = &self.layout;
        let block = layout.block_of(run.start).filter(|_| run.start >= layout.pieces)?;
        let all = self.parity.entry(block).or_insert_with(|| coder.encode(layout, block, chunk));
        let stock = layout.parity(block);
        let offset = |piece: u32| (piece - stock.start) as usize * all.len() / stock.len();
        Some(all.slice(offset(run.start)..offset(run.end)))
    }

    /// The next run of consecutive pieces, `most` at most.
    pub fn next_run(&mut self, most: u32, stamp: Stamp) -> Option<Range<u32>> {
        let first = *self.queue.front()?;
        let mut end = first;
        let last = match self.layout.block_of(first) {
            Some(block) if first >= self.layout.pieces => self.layout.parity(block).end,
            _ => self.layout.pieces,
        };
        while end < last.min(first + most)
            && self.queue.pop_front_if(|piece| *piece == end).is_some()
        {
            self.queued.remove(end);
            self.resent_at.insert(end, stamp);
            end += 1;
        }
        Some(first..end)
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::TransferId;

    use super::*;

    fn added(repairs: &mut Repairs, settled: u32, pieces: &[u32]) -> Vec<u32> {
        let pieces = PieceSet::of(pieces.iter().copied());
        let nack = Nack { transfer: TransferId(1), settled: Stamp(settled), pieces };
        repairs.on_nack(&nack, 10).iter().collect()
    }

    #[test]
    fn a_piece_is_resent_only_when_its_last_repair_is_known_lost() {
        // An odd piece size has no parity.
        let mut repairs = Repairs::new(Layout::new(10_010, 1001));
        assert_eq!(added(&mut repairs, 5, &[1, 2, 10]), [1, 2]);
        assert_eq!(added(&mut repairs, 5, &[2, 3]), [3]);
        assert_eq!(repairs.next_run(8, Stamp(20)), Some(1..4));
        assert!(added(&mut repairs, 19, &[2]).is_empty());
        assert_eq!(added(&mut repairs, 20, &[2]), [2]);
    }
}
