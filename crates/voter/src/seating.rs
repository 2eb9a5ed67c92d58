//! The leader's plan for keeping five healthy voters in five racks.
//!
//! One step at a time: add a learner, promote it once it has caught up, then remove the seat that
//! it replaces. Each step follows from the committed seats alone, so a new leader carries on.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_consensus::{PeerStatus, SeatChange};
use chunkcast_placement::Ledger;
use chunkcast_wire::{Incarnation, Seat, SeatId, ServerId, Time, VOTERS};

/// A seat this silent, on a server with a new disk, is not coming back.
const WIPED_AFTER: Duration = Duration::from_secs(1);
/// A learner has to hear of its seat and make a folder before it can answer.
const MIN_LEARNER_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Change(SeatChange, Option<Incarnation>),
    /// The leader's own seat has to go.
    HandOver,
}

/// From the first to remove to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Gone,
    Draining,
    Fit,
}

pub(crate) struct Seating {
    me: SeatId,
    repair_after: Duration,
    /// When this leader first saw each seat, and its server's incarnation when it last answered.
    known: BTreeMap<SeatId, (Time, Incarnation)>,
    /// How often each server failed to take a seat, so that others are tried first.
    failures: BTreeMap<ServerId, u32>,
}

impl Seating {
    pub fn new(me: SeatId, repair_after: Duration) -> Seating {
        Seating { me, repair_after, known: BTreeMap::new(), failures: BTreeMap::new() }
    }

    pub fn next_move(
        &mut self,
        now: Time,
        ledger: &Ledger,
        peers: &[PeerStatus],
        is_up: impl Fn(ServerId) -> bool,
    ) -> Option<Move> {
        let map = ledger.map();
        self.known.retain(|id, _| map.seats.iter().any(|seat| seat.id == *id));
        let peer = |seat: Seat| peers.iter().find(|peer| peer.seat == seat.id);
        let seats: Vec<_> = map
            .seats
            .iter()
            .map(|&seat| (self.judge(now, ledger, seat, peer(seat)), seat))
            .collect();
        let remove = |seat: Seat| Move::Change(SeatChange::Remove(seat.id), None);

        if let Some(&(fitness, learner)) = seats.iter().find(|(_, seat)| seat.joining.is_some()) {
            if fitness != Fitness::Fit {
                *self.failures.entry(learner.server).or_default() += 1;
                return Some(remove(learner));
            }
            let ready = peer(learner).is_some_and(|peer| peer.caught_up);
            return ready.then_some(Move::Change(SeatChange::Promote(learner.id), None));
        }

        let fit = || seats.iter().filter(|(fitness, _)| *fitness == Fitness::Fit);
        let rack = |server| map.location(server).map(|location| location.rack);
        let rack_mates =
            |server| fit().filter(|(_, seat)| rack(seat.server) == rack(server)).count();
        if seats.len() > VOTERS {
            let &(_, worst) = seats.iter().min_by_key(|&&(fitness, seat)| {
                let lags = peer(seat).is_some_and(|peer| !peer.caught_up);
                (fitness, !lags, seat.id == self.me, std::cmp::Reverse(rack_mates(seat.server)))
            })?;
            return Some(if worst.id == self.me { Move::HandOver } else { remove(worst) });
        }
        if fit().count() == VOTERS {
            return None;
        }
        let healthy = map.members.values().filter(|member| {
            let server = member.location.server;
            member.takes_writes() && ledger.session(server).1 && is_up(server)
        });
        let seat_of = |server| seats.iter().find(|(_, seat)| seat.server == server);
        let free = healthy.clone().filter(|member| seat_of(member.location.server).is_none());
        if let Some(member) = free.min_by_key(|member| {
            let server = member.location.server;
            (self.failures.get(&server).copied().unwrap_or(0), rack_mates(server))
        }) {
            let change =
                SeatChange::AddLearner(ledger.atlas().unused_seat(), member.location.server);
            return Some(Move::Change(change, Some(member.incarnation)));
        }
        // With no server to spare, one that lost its voter gives up its seat to be given a new one.
        let mut seated = healthy.filter_map(|member| seat_of(member.location.server));
        seated.find(|(fitness, _)| *fitness == Fitness::Gone).map(|&(_, seat)| remove(seat))
    }

    fn judge(
        &mut self,
        now: Time,
        ledger: &Ledger,
        seat: Seat,
        peer: Option<&PeerStatus>,
    ) -> Fitness {
        let Some(member) = ledger.map().members.get(&seat.server) else { return Fitness::Gone };
        let (since, incarnation) = self.known.entry(seat.id).or_insert((now, member.incarnation));
        let silence = peer.map_or(Duration::ZERO, |peer| peer.silent_for);
        // A rolled back disk changes the incarnation too, but its voter answers again.
        if *incarnation == 0 || silence < WIPED_AFTER / 4 {
            *incarnation = member.incarnation;
        }
        let silence = silence.min(now - *since);
        let patience = match seat.joining {
            Some(chosen) if chosen != member.incarnation || member.fenced => return Fitness::Gone,
            Some(_) => self.repair_after.max(MIN_LEARNER_PATIENCE),
            None if *incarnation != member.incarnation => WIPED_AFTER,
            None => self.repair_after,
        };
        match member.draining {
            _ if silence >= patience => Fitness::Gone,
            true => Fitness::Draining,
            false => Fitness::Fit,
        }
    }
}
