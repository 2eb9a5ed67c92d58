//! Restores the order of a transfer that several threads send at once, so that a gap is still a loss.
//!
//! Only a run that is marked [`Kind::EarlyData`] ever waits, and no timer is needed. The gap before it
//! is shown to the core as soon as one of these proves it:
//!
//! - An unmarked run beyond it, a repair or an offer. Those leave after all earlier data, and a writer
//!   that gets no further always makes an offer.
//! - More data beyond it than any thread can be ahead by.

use std::collections::{HashMap, VecDeque};
use std::time::SystemTime;

use chunkcast_wire::TransferId;
use chunkcast_wire::frame::{Header, Kind};

use super::arrival::Run;
use super::lanes::LEAD_BURSTS;
use super::reader::TransferName;

/// Twice a sender's lead, since its threads may also use different queues of its card.
const LEAD_BYTES: usize = 2 * LEAD_BURSTS * (64 << 10);
/// At either of these, runs go to the core as they are. That costs repairs at worst.
const TRANSFERS_MAX: usize = 512;
const HELD_COST_MAX: usize = 8 << 20;

/// With when the kernel got it.
pub type TimedRun = (SystemTime, Run);

#[derive(Default)]
pub struct Resequencer {
    /// For the core, in order. The caller empties it after each call.
    pub released: VecDeque<TimedRun>,
    transfers: HashMap<TransferName, Sequence>,
    held_cost: usize,
}

#[derive(Default)]
struct Sequence {
    /// The index after the last piece that was released.
    next: u32,
    /// In the order of their indexes.
    held: VecDeque<TimedRun>,
    held_bytes: usize,
}

impl Resequencer {
    pub fn on_run(&mut self, at: SystemTime, run: Run) {
        let Header { key, sealer, transfer, index, kind, .. } = run.first;
        if kind == Kind::Repair {
            self.on_all_sent(&run.first, transfer);
            return self.released.push_back((at, run));
        }
        self.make_room();
        let sequence = self.transfers.entry((key, sealer, transfer)).or_default();
        self.held_cost += run.cost();
        sequence.held_bytes += run.bytes;
        let place = sequence.held.partition_point(|(_, held)| held.first.index <= index);
        sequence.held.insert(place, (at, run));
        let proven = if kind == Kind::EarlyData { 0 } else { index };
        self.held_cost -= sequence.release(proven, &mut self.released);
    }

    /// Takes a datagram that left after all of the transfer's data so far.
    pub fn on_all_sent(&mut self, header: &Header, transfer: TransferId) {
        if let Some(sequence) = self.transfers.get_mut(&(header.key, header.sealer, transfer)) {
            self.held_cost -= sequence.release(u32::MAX, &mut self.released);
        }
    }

    fn make_room(&mut self) {
        if self.transfers.len() < TRANSFERS_MAX && self.held_cost < HELD_COST_MAX {
            return;
        }
        self.transfers.retain(|_, sequence| !sequence.held.is_empty());
        if self.transfers.len() >= TRANSFERS_MAX / 2 || self.held_cost >= HELD_COST_MAX {
            self.released.extend(self.transfers.drain().flat_map(|(_, sequence)| sequence.held));
            self.held_cost = 0;
        }
    }
}

impl Sequence {
    /// Every gap below `proven` is a loss. Returns the cost of what it has released.
    fn release(&mut self, proven: u32, released: &mut VecDeque<TimedRun>) -> usize {
        let mut cost = 0;
        while let Some((at, run)) = self.held.pop_front_if(|(_, run)| {
            run.first.index <= self.next.max(proven) || self.held_bytes > LEAD_BYTES
        }) {
            self.next = self.next.max(run.first.index + run.pieces as u32);
            self.held_bytes -= run.bytes;
            cost += run.cost();
            released.push_back((at, run));
        }
        cost
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::frame::Kind::{Data, EarlyData, Repair};
    use chunkcast_wire::{Addr, DestinationId};

    use super::super::arrival::Payload;
    use super::*;

    const RUN_BYTES: usize = 64 << 10;

    fn header(kind: Kind, transfer: u64, index: u32) -> Header {
        let addr = Addr::new([10, 0, 0, 1].into(), 1);
        Header { transfer: TransferId(transfer), index, ..Header::new(kind, addr, addr) }
    }

    /// Returns the indexes that are released. Each run is one piece.
    fn arrive(to: &mut Resequencer, transfer: u64, runs: &[(Kind, u32)]) -> Vec<u32> {
        for &(kind, index) in runs {
            let (first, payload) =
                (header(kind, transfer, index), Payload::Placed(DestinationId(1)));
            let run = Run {
                first,
                pieces: 1,
                piece_bytes: RUN_BYTES,
                bytes: RUN_BYTES,
                payload,
                unread_us: 0,
            };
            to.on_run(SystemTime::UNIX_EPOCH, run);
        }
        to.released.drain(..).map(|(_, run)| run.first.index).collect()
    }

    #[test]
    fn an_early_run_waits_for_those_of_its_transfer_that_it_overtook() {
        let to = &mut Resequencer::default();
        assert_eq!(arrive(to, 1, &[(EarlyData, 3), (EarlyData, 1)]), []);
        assert_eq!(arrive(to, 2, &[(Data, 5)]), [5]);
        assert_eq!(arrive(to, 1, &[(Data, 0)]), [0, 1]);
        assert_eq!(arrive(to, 1, &[(EarlyData, 2), (EarlyData, 4)]), [2, 3, 4]);
        assert_eq!(to.held_cost, 0);
    }

    #[test]
    fn a_gap_is_shown_once_it_is_proven() {
        let to = &mut Resequencer::default();
        assert_eq!(arrive(to, 1, &[(EarlyData, 1), (EarlyData, 5), (Data, 3)]), [1, 3]);
        assert_eq!(arrive(to, 1, &[(Repair, 0), (EarlyData, 7)]), [5, 0]);
        to.on_all_sent(&header(Kind::Control, 0, 0), TransferId(1));
        assert_eq!(arrive(to, 1, &[]), [7]);
        let beyond = Vec::from_iter((9..).take(LEAD_BYTES / RUN_BYTES).map(|it| (EarlyData, it)));
        assert_eq!(arrive(to, 1, &beyond), []);
        assert_eq!(arrive(to, 1, &[(EarlyData, 99)]).len(), beyond.len());
    }

    #[test]
    fn what_dead_writers_leave_is_bounded_and_nothing_is_dropped() {
        for runs_of_each in [1, 30] {
            let (to, mut released) = (&mut Resequencer::default(), 0);
            for transfer in 0..2000 {
                for index in 1..=runs_of_each {
                    let (first, payload) =
                        (header(EarlyData, transfer, index), Payload::Carried(vec![0; 1000]));
                    let run = Run {
                        first,
                        pieces: 1,
                        piece_bytes: 1000,
                        bytes: 1000,
                        payload,
                        unread_us: 0,
                    };
                    to.on_run(SystemTime::UNIX_EPOCH, run);
                }
                released += to.released.drain(..).count();
                assert!(to.transfers.len() <= TRANSFERS_MAX && to.held_cost < HELD_COST_MAX + 4096);
            }
            let held: usize = to.transfers.values().map(|it| it.held.len()).sum();
            assert_eq!(released + held, 2000 * runs_of_each as usize);
        }
    }
}
