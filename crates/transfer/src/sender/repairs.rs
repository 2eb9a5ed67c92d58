//! Merges the members' requests, so that a lost piece is sent again once however many ask.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Nack, PieceSet, Stamp};

use crate::bitmap::Bitmap;

#[derive(Default)]
pub struct Repairs {
    /// Bounded by the chunk: no piece is in it twice.
    queue: VecDeque<u32>,
    queued: Bitmap,
    resent_at: BTreeMap<u32, Stamp>,
}

impl Repairs {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues and returns what `nack` adds. A piece whose last repair may still be on its way to
    /// the asker is left out, which the stamps tell exactly, whatever the delays are.
    pub fn on_nack(&mut self, nack: &Nack, sent: u32) -> PieceSet {
        let before = self.queue.len();
        for piece in nack.pieces.iter().take_while(|&piece| piece < sent) {
            let under_way = self.resent_at.get(&piece).is_some_and(|at| at.since(nack.settled) > 0);
            if (!under_way && self.queued.insert(piece)) || planted(Flaw::NoNackSuppression) {
                self.queue.push_back(piece);
            }
        }
        PieceSet::of(self.queue.range(before..).copied())
    }

    /// The next run of consecutive pieces, `most` at most.
    pub fn next_run(&mut self, most: u32, stamp: Stamp) -> Option<Range<u32>> {
        let first = *self.queue.front()?;
        let mut end = first;
        while end - first < most && self.queue.pop_front_if(|piece| *piece == end).is_some() {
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
        let mut repairs = Repairs::default();
        assert_eq!(added(&mut repairs, 5, &[1, 2, 10]), [1, 2]);
        assert_eq!(added(&mut repairs, 5, &[2, 3]), [3]);
        assert_eq!(repairs.next_run(8, Stamp(20)), Some(1..4));
        assert!(added(&mut repairs, 19, &[2]).is_empty());
        assert_eq!(added(&mut repairs, 20, &[2]), [2]);
    }
}
