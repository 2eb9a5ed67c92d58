//! Merges the members' requests, so that a lost piece is sent again once however many ask.
//!
//! A repair that goes to the whole group costs every member's port, and mostly only one needs it. That
//! is nothing while repairs are rare, and it answers an outage that struck all members with one NACK.
//! But under lasting loss each port would carry three times the repairs that unicast costs it. So
//! those repairs go only to the member that asked, unless another asks before they have left.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Nack, PieceSet, ServerId, Stamp};

/// Repairs are rare while they are under this part of so many of a writer's last bytes. A new writer has to
/// send about 40 MB to earn that.
const RARE_REPAIRS: f64 = 0.001;
const MANY_BYTES: f64 = 32e6;

/// The part of a writer's bytes that were repairs.
pub struct RepairRate(f64);

impl Default for RepairRate {
    fn default() -> RepairRate {
        RepairRate(4.0 * RARE_REPAIRS)
    }
}

impl RepairRate {
    pub fn on_burst(&mut self, bytes: usize, repair: bool) {
        self.0 += (f64::from(u8::from(repair)) - self.0) * bytes as f64 / MANY_BYTES;
    }

    pub fn is_negligible(&self) -> bool {
        self.0 < RARE_REPAIRS
    }
}

/// A piece, and the one member that it goes to. With none, it goes where the transfer goes.
type Repair = (u32, Option<ServerId>);

#[derive(Default)]
pub struct Repairs {
    /// Bounded by the chunk and its members: no repair is in it twice.
    queue: VecDeque<Repair>,
    queued: BTreeSet<Repair>,
    resent_at: BTreeMap<Repair, Stamp>,
    /// Set while two members' repairs cost less than one to all, which would cross a third uplink.
    pub stay_apart: bool,
}

impl Repairs {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues and returns what `nack` adds. A piece whose last repair may still be on its way to
    /// the asker is left out, which the stamps tell exactly, whatever the delays are.
    pub fn on_nack(&mut self, nack: &Nack, sent: u32, only_to: Option<ServerId>) -> PieceSet {
        let mut added = Vec::new();
        for piece in nack.pieces.iter().take_while(|&piece| piece < sent) {
            let is_under_way = |to| self.is_under_way((piece, to), nack);
            if !(is_under_way(None) || is_under_way(only_to)) || planted(Flaw::NoNackSuppression) {
                self.add(piece, only_to);
                added.push(piece);
            }
        }
        PieceSet::of(added)
    }

    /// The same for the member of a `chain` at `asker`. A repair goes on down the chain, since those behind a
    /// member lack whatever it lacks. So it stands in for theirs.
    pub fn on_nack_in_chain(
        &mut self,
        nack: &Nack,
        sent: u32,
        chain: &[ServerId],
        asker: usize,
    ) -> PieceSet {
        let (mut added, (feeders, behind)) = (Vec::new(), chain.split_at(asker + 1));
        for piece in nack.pieces.iter().take_while(|&piece| piece < sent) {
            if !feeders.iter().any(|&to| self.is_under_way((piece, Some(to)), nack)) {
                behind.iter().for_each(|&to| _ = self.queued.remove(&(piece, Some(to))));
                self.queued.insert((piece, Some(chain[asker])));
                self.queue.push_back((piece, Some(chain[asker])));
                added.push(piece);
            }
        }
        self.queue.retain(|repair| self.queued.contains(repair));
        PieceSet::of(added)
    }

    fn is_under_way(&self, repair: Repair, nack: &Nack) -> bool {
        self.queued.contains(&repair)
            || self.resent_at.get(&repair).is_some_and(|at| at.since(nack.settled) > 0)
    }

    /// A piece that is still waiting to go to another member goes to all in its place.
    fn add(&mut self, piece: u32, only_to: Option<ServerId>) {
        let others = (piece, Some(ServerId(0)))..(piece + 1, None);
        if let Some(&other) = self.queued.range(others).next().filter(|_| !self.stay_apart)
            && let Some(place) = self.queue.iter_mut().rfind(|queued| **queued == other)
        {
            *place = (piece, None);
            self.queued.remove(&other);
            self.queued.insert(*place);
        } else {
            self.queued.insert((piece, only_to));
            self.queue.push_back((piece, only_to));
        }
    }

    /// The one member that the next run goes to, if it does not go where the transfer goes.
    pub fn next_only_to(&self) -> Option<ServerId> {
        self.queue.front()?.1
    }

    /// The next run of consecutive pieces, `most` at most.
    pub fn next_run(&mut self, most: u32, stamp: Stamp) -> Option<Range<u32>> {
        let (first, to) = *self.queue.front()?;
        let mut end = first;
        while end - first < most && self.queue.pop_front_if(|next| *next == (end, to)).is_some() {
            self.queued.remove(&(end, to));
            self.resent_at.insert((end, to), stamp);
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
        let nack = Nack { transfer: TransferId(1), settled: Stamp(settled), pieces, alone: false };
        repairs.on_nack(&nack, 10, None).iter().collect()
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

    #[test]
    fn a_repair_to_one_member_answers_no_other_but_one_to_all_does() {
        let mut repairs = Repairs::default();
        added(&mut repairs, 5, &[1]);
        let pieces = PieceSet::of([1, 2]);
        let nack = Nack { transfer: TransferId(1), settled: Stamp(5), pieces, alone: false };
        assert_eq!(runs(&mut repairs, &nack, &[7, 7]), [(None, 1..2), (Some(ServerId(7)), 2..3)]);
        assert_eq!(runs(&mut repairs, &nack, &[8, 7]), [(Some(ServerId(8)), 2..3)]);
    }

    #[test]
    fn a_piece_that_two_members_ask_for_in_time_goes_once_to_all() {
        let nack = Nack {
            transfer: TransferId(1),
            settled: Stamp(5),
            pieces: PieceSet::of([2]),
            alone: true,
        };
        assert_eq!(runs(&mut Repairs::default(), &nack, &[7, 8, 9]), [(None, 2..3)]);
    }

    /// What is sent after each of `askers` has sent `nack`.
    fn runs(
        repairs: &mut Repairs,
        nack: &Nack,
        askers: &[u16],
    ) -> Vec<(Option<ServerId>, Range<u32>)> {
        for &member in askers {
            repairs.on_nack(nack, 10, Some(ServerId(member)));
        }
        let next = || Some((repairs.next_only_to(), repairs.next_run(8, Stamp(20))?));
        std::iter::from_fn(next).collect()
    }
}
