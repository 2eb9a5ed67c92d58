//! Joins the runs of each transfer that have come between other transfers' runs.
//!
//! A fast node has many transfers at once, so their runs seldom lie side by side in its socket. The gate
//! and the core work for each run, on one thread, and what they save is what lanes cannot take from them.

use chunkcast_wire::frame::{Kind, SealerId};
use chunkcast_wire::receiving_lanes::JOINABLE_RUNS_MAX;

use super::resequencer::TimedRun;

/// Keeps each transfer's runs in order. Nothing stays here from one delivery to the next.
#[derive(Default)]
pub struct Joiner {
    runs: Vec<TimedRun>,
}

impl Joiner {
    /// Takes a run whose order has been restored.
    pub fn add(&mut self, (at, mut run): TimedRun) {
        run.first.kind = Kind::of_data(run.first.kind == Kind::Repair);
        let name = (run.first.transfer, run.first.sealer);
        let last =
            self.runs.iter_mut().rfind(|(_, it)| (it.first.transfer, it.first.sealer) == name);
        if !last.is_some_and(|(_, last)| last.absorb(&run)) {
            self.runs.push((at, run));
        }
    }

    pub fn is_full(&self) -> bool {
        self.runs.len() >= JOINABLE_RUNS_MAX
    }

    /// Gives up the runs of one sender, or of all.
    pub fn take(&mut self, sender: Option<SealerId>) -> impl Iterator<Item = TimedRun> {
        self.runs.extract_if(.., move |(_, run)| sender.is_none_or(|it| it == run.first.sealer))
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use chunkcast_wire::frame::Header;
    use chunkcast_wire::frame::Kind::{Data, EarlyData, Repair};
    use chunkcast_wire::{Addr, DestinationId, TransferId};

    use super::super::arrival::{Payload, Run};
    use super::*;

    /// Each run is one piece, and is given by its sender, transfer, kind and index.
    fn joiner_of(runs: &[(u8, u64, Kind, u32)]) -> Joiner {
        let (mut joiner, addr) = (Joiner::default(), Addr::new([10, 0, 0, 1].into(), 1));
        for &(sender, transfer, kind, index) in runs {
            let payload = Payload::Placed(DestinationId(transfer));
            let (sealer, transfer) = (SealerId([sender; 8]), TransferId(transfer));
            let count = index.into();
            let first = Header { sealer, transfer, index, count, ..Header::new(kind, addr, addr) };
            let run =
                Run { first, pieces: 1, piece_bytes: 1000, bytes: 1000, payload, unread_us: 0 };
            joiner.add((SystemTime::UNIX_EPOCH, run));
        }
        joiner
    }

    fn taken(joiner: &mut Joiner, sender: Option<u8>) -> Vec<(u64, u32, usize)> {
        let runs = joiner.take(sender.map(|it| SealerId([it; 8])));
        runs.map(|(_, run)| (run.first.transfer.0, run.first.index, run.pieces)).collect()
    }

    #[test]
    fn runs_join_across_other_transfers_but_not_across_a_gap_or_a_repair() {
        let first = [(1, 1, Data, 0), (1, 2, Data, 0), (1, 1, EarlyData, 1), (1, 2, Data, 2)];
        let then = [(1, 1, Repair, 0), (1, 1, Data, 2), (1, 2, Data, 3)];
        let runs = taken(&mut joiner_of(&[&first[..], &then].concat()), None);
        assert_eq!(runs, [(1, 0, 2), (2, 0, 1), (2, 2, 2), (1, 0, 1), (1, 2, 1)]);
    }

    #[test]
    fn senders_stay_apart() {
        let joiner = &mut joiner_of(&[(1, 1, Data, 0), (2, 1, Data, 1), (1, 1, Data, 1)]);
        assert_eq!(taken(joiner, Some(2)), [(1, 1, 1)]);
        assert_eq!(taken(joiner, None), [(1, 0, 2)]);
    }
}
