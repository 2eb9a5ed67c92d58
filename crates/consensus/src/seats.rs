//! Who votes.

use std::collections::BTreeMap;

use chunkcast_wire::{SeatId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{Refused, SeatChange};

/// With fewer, the loss of one voter stops the log.
const MIN_VOTERS: usize = 3;

/// Set in the version, for good, by the first change that leaves three of four voters. Three stay a
/// majority, so that the log still survives two old disks. No count of changes comes near it.
const HAS_HAD_FOUR: u64 = 1 << 48;

/// Stands for the missing fourth voter in raft-rs, which knows only plain majorities. It never answers.
const VACANT_SEAT: SeatId = SeatId(u64::MAX);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// Raised by each change. 0 on a joiner that knows of no seats yet.
    pub version: u64,
    /// The highest ID so far. A lower one that is not listed was removed, for good.
    pub issued: u64,
    pub voters: BTreeMap<SeatId, ServerId>,
    pub learners: BTreeMap<SeatId, ServerId>,
}

impl Seats {
    pub(crate) fn founding(voters: &[(SeatId, ServerId)]) -> Seats {
        let issued = voters.iter().map(|(seat, _)| seat.0).max().unwrap_or(0);
        let voters = voters.iter().copied().collect();
        Seats { version: 1, issued, voters, learners: BTreeMap::new() }
    }

    /// Whether both are the first seats of a log, and differ.
    pub(crate) fn are_founded_otherwise(&self, other: &Seats) -> bool {
        (self.version, other.version) == (1, 1) && self != other
    }

    /// Voters, then learners.
    pub fn all(&self) -> impl Iterator<Item = (SeatId, ServerId)> + '_ {
        self.voters.iter().chain(&self.learners).map(|(seat, server)| (*seat, *server))
    }

    pub fn server(&self, seat: SeatId) -> Option<ServerId> {
        self.voters.get(&seat).or_else(|| self.learners.get(&seat)).copied()
    }

    pub fn votes(&self, seat: SeatId) -> bool {
        self.voters.contains_key(&seat)
    }

    pub fn was_removed(&self, seat: SeatId) -> bool {
        seat.0 <= self.issued && self.server(seat).is_none()
    }

    /// Not always just over half: three voters that have been four need all three.
    pub fn majority(&self) -> usize {
        (self.voters.len() + usize::from(self.vacant().is_some())) / 2 + 1
    }

    /// Whether they are three that have been four.
    pub fn are_all_needed(&self) -> bool {
        self.vacant().is_some()
    }

    /// The fourth vote, while nobody has it.
    pub(crate) fn vacant(&self) -> Option<SeatId> {
        (self.version & HAS_HAD_FOUR != 0 && self.voters.len() == MIN_VOTERS).then_some(VACANT_SEAT)
    }

    pub(crate) fn is_majority(&self, counts: impl Fn(SeatId) -> bool) -> bool {
        self.voters.keys().filter(|seat| counts(**seat)).count() >= self.majority()
    }

    /// Whether these could have come from the log. raft-rs panics on others.
    pub(crate) fn is_sane(&self) -> bool {
        !self.voters.is_empty()
            && self.server(VACANT_SEAT).is_none()
            && self.all().all(|(seat, _)| (1..=self.issued).contains(&seat.0))
            && self.learners.keys().all(|seat| !self.votes(*seat))
    }

    pub(crate) fn after(&self, change: SeatChange) -> Result<Seats, Refused> {
        let mut next = Seats { version: self.version + 1, ..self.clone() };
        match change {
            SeatChange::AddLearner(seat, _) if seat.0 <= self.issued => {
                return Err(Refused::Invalid("seat IDs are never reused; take a higher one"));
            }
            SeatChange::AddLearner(_, server) if self.all().any(|(_, other)| other == server) => {
                return Err(Refused::Invalid("the server has a seat; remove that one first"));
            }
            SeatChange::AddLearner(seat, server) => {
                next.issued = seat.0;
                next.learners.insert(seat, server);
            }
            SeatChange::Promote(seat) => {
                let server = next.learners.remove(&seat);
                next.voters.insert(seat, server.ok_or(Refused::Invalid("no such learner"))?);
            }
            SeatChange::Remove(seat)
                if self.votes(seat)
                    && (self.voters.len() < MIN_VOTERS || self.vacant().is_some()) =>
            {
                return Err(Refused::Invalid("too few voters would be left; add one first"));
            }
            SeatChange::Remove(seat) => {
                let server = next.voters.remove(&seat).or_else(|| next.learners.remove(&seat));
                server.ok_or(Refused::Invalid("no such seat"))?;
                if self.votes(seat) && next.voters.len() == MIN_VOTERS {
                    next.version |= HAS_HAD_FOUR;
                }
            }
        }
        Ok(next)
    }
}
