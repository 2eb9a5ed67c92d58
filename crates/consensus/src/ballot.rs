//! Counting votes so that none can be forgotten.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::SeatId;

use crate::Seats;
use crate::message::Boot;

/// A candidate's votes in one term, each counted only once the voter has confirmed it.
///
/// A voter could vote, come back on an old disk, ask voters that have not yet heard of the term,
/// and so break its word while the vote is still on its way. So the candidate first gathers a
/// majority's votes, and then asks the same boots to confirm. A vote that counts was thus given
/// when a whole majority had the term on disk, and every later recovery round meets one of them.
#[derive(Default)]
pub(crate) struct Ballot {
    term: u64,
    /// Seats that may have been committed. It takes a majority of them too.
    incoming: Option<Seats>,
    granted: BTreeMap<SeatId, Boot>,
    /// How many had granted when confirmations were last asked for. It names that round.
    round: u64,
    confirmed: BTreeSet<SeatId>,
}

impl Ballot {
    pub fn new(term: u64, incoming: Option<Seats>) -> Ballot {
        Ballot { term, incoming, ..Ballot::default() }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn grant(&mut self, (from, boot): (SeatId, Boot), seats: &Seats) {
        if self.incoming.iter().chain([seats]).any(|seats| seats.votes(from)) {
            self.granted.entry(from).or_insert(boot);
        }
    }

    fn is_majority(&self, seats: &Seats, counts: impl Fn(SeatId) -> bool) -> bool {
        self.incoming.iter().chain([seats]).all(|seats| seats.is_majority(&counts))
    }

    /// Starts a round, if a majority has granted and some of them have not been asked. Call it
    /// only when the candidate's own vote is durable.
    pub fn next_round(&mut self, me: SeatId, seats: &Seats) -> Option<(u64, Vec<SeatId>)> {
        let round = self.granted.len() as u64;
        let majority =
            self.is_majority(seats, |seat| seat == me || self.granted.contains_key(&seat));
        if round == self.round || !majority {
            return None;
        }
        self.round = round;
        self.confirmed.clear();
        Some((round, self.granted.keys().copied().collect()))
    }

    /// Returns the votes that count, once they make a majority.
    pub fn confirm(
        &mut self,
        (from, boot): (SeatId, Boot),
        round: u64,
        me: SeatId,
        seats: &Seats,
    ) -> Option<Vec<SeatId>> {
        if round == 0 || round != self.round || self.granted.get(&from) != Some(&boot) {
            return None;
        }
        self.confirmed.insert(from);
        let won = self.is_majority(seats, |seat| seat == me || self.confirmed.contains(&seat));
        won.then(|| self.confirmed.iter().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ServerId;

    use super::*;

    #[test]
    fn a_vote_counts_only_if_the_same_boot_confirms_it() {
        let seats = Seats::founding(&[1, 2, 3, 4, 5].map(|n| (SeatId(n), ServerId(n as u16))));
        let [me, a, b] = [1, 2, 3].map(SeatId);
        let mut ballot = Ballot::new(2, None);
        ballot.grant((a, 10), &seats);
        assert_eq!(ballot.next_round(me, &seats), None);
        ballot.grant((b, 20), &seats);
        assert_eq!(ballot.next_round(me, &seats), Some((2, vec![a, b])));
        assert_eq!(ballot.confirm((a, 10), 2, me, &seats), None);
        assert_eq!(ballot.confirm((b, 21), 2, me, &seats), None);
        assert_eq!(ballot.confirm((b, 20), 2, me, &seats), Some(vec![a, b]));
    }
}
