//! The old-disk rule, from both sides: asking after a restart, and answering.

use chunkcast_wire::{ServerId, Time};
use rand::Rng;

use super::{Replica, Sender};
use crate::log::LogId;
use crate::message::{Body, Report};
use crate::recovery_round::{Basis, Finding, RecoveryRound, TERMS_SKIPPED};

pub(super) enum RecoveryState {
    /// Takes no part, but answers the recovery rounds of others.
    Asking(RecoveryRound),
    /// Follows, and votes only for logs that reach `floor`. If no leader is heard by `doubt_at`,
    /// it measures the floor again. That recovery round waits for slow voters itself, so it starts early.
    Below {
        floor: LogId,
        doubt_at: Time,
        again: Option<RecoveryRound>,
    },
    Whole,
}

impl RecoveryState {
    fn recovery_round(&mut self) -> Option<&mut RecoveryRound> {
        match self {
            RecoveryState::Asking(recovery_round) => Some(recovery_round),
            RecoveryState::Below { again, .. } => again.as_mut(),
            RecoveryState::Whole => None,
        }
    }
}

impl Replica {
    /// After a restart, this voter votes only for logs that reach this entry, even before its own
    /// does. There is none until it has learnt it, and it votes for nobody until then.
    pub fn floor(&self) -> Option<LogId> {
        match self.recovery_state {
            RecoveryState::Asking(_) => None,
            RecoveryState::Below { floor, .. } => Some(floor),
            RecoveryState::Whole => Some(LogId::default()),
        }
    }

    /// Whether this start went on by an operator's word, or by that of voters which had not recovered.
    pub fn rests_on_trust(&self) -> bool {
        self.basis > Basis::Proof
    }

    /// The weakest that this start has gone on by.
    pub fn basis(&self) -> Basis {
        self.basis
    }

    /// Whether it went on with no cover, although its own folder is known to be a copy.
    pub fn is_uncovered_copy(&self) -> bool {
        self.is_copy && self.basis == Basis::NoCover
    }

    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    /// For a voter that starts on an operator's word. It moves to a random term, as a recovery round does that
    /// rests on trust.
    pub fn skip_forgotten_terms(&mut self) {
        let term = self.raft.term + self.rng.random_range(TERMS_SKIPPED);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.settle();
    }

    /// While the note is withheld, a restart counts as one after a power cut.
    pub fn withhold_note(&mut self, withhold: bool) {
        self.is_copy &= withhold;
        let changed = std::mem::replace(&mut self.note_is_withheld, withhold) != withhold;
        if changed && !self.is_recovering() {
            self.writes.log_changed_after(self.last_index());
        }
    }

    pub fn last_entry(&self) -> LogId {
        self.log().last()
    }

    /// The voters whose silence keeps this one from recovering, although a majority is in reach.
    /// Only their return ends that, or an operator's word.
    pub fn awaited(&self) -> Vec<ServerId> {
        match &self.recovery_state {
            RecoveryState::Asking(recovery_round)
            | RecoveryState::Below { again: Some(recovery_round), .. } => {
                recovery_round.awaited(self.now(), &self.report(), &self.timing)
            }
            _ => Vec::new(),
        }
    }

    /// No voter is [awaited](Self::awaited) before it has been silent for this long.
    pub fn least_awaited_silence(&self) -> std::time::Duration {
        self.timing.grace
    }

    /// `server` says that its folder holds no seat, or a damaged one.
    pub fn on_empty_folder(&mut self, server: ServerId) {
        if self.is_recovering() {
            let own = self.report();
            self.recovery_state
                .recovery_round()
                .into_iter()
                .for_each(|it| it.on_empty_folder(server, &own));
        }
    }

    /// An operator vouches for the running voters' disks, so this start need not wait for `silent`.
    /// It still needs a majority, and takes its floor from all who answer.
    pub fn excuse(&mut self, silent: &[ServerId]) {
        let own = self.report();
        if let Some(recovery_round) = self.recovery_state.recovery_round() {
            tracing::warn!(seat = self.me.0, "an operator has vouched for the voters' disks");
            recovery_round.excuse(silent, &own);
        }
    }

    pub(super) fn report(&self) -> Report {
        Report {
            term: self.raft.term,
            last: self.log().last(),
            commit: self.log().id(self.commit_index()).unwrap_or_default(),
            leading: self.is_leader(),
            led: self.leader_in_touch().is_some(),
            whole: !self.is_recovering(),
            is_copy: self.is_copy,
            seats: self.seats.clone(),
            pending: self.pending_seats().cloned().collect(),
        }
    }

    pub(super) fn on_recovery_round(&mut self, from: Sender, nonce: u64, promise: u64) {
        if promise > self.raft.term {
            self.raft.become_follower(promise, raft::INVALID_ID);
            self.on_election_void();
            self.settle();
        }
        if let Some(recovery_round) = self.recovery_state.recovery_round()
            && let Some(contact) = self.contacts.get(&from.seat)
            && !self.seats.votes(from.seat)
        {
            recovery_round.on_stranger(from.seat, contact.server);
        }
        let report = Body::Report { nonce, report: Box::new(self.report()) };
        let is_promise = !self.writes.vote_is_durable(self.hard_state());
        self.post(self.message(from.seat, report), is_promise);
    }

    pub(super) fn on_report(&mut self, from: Sender, nonce: u64, report: Report) {
        // Their majorities need not overlap.
        if self.seats.are_founded_otherwise(&report.seats) {
            if self.recovery_state.recovery_round().is_some_and(|it| it.on_dissenter(from.seat)) {
                let [own, theirs] = [&self.seats, &report.seats]
                    .map(|it| Vec::from_iter(it.voters.values().map(|it| it.0)));
                tracing::error!(
                    "this server ran `init` with voters = {own:?}, and another with {theirs:?}. Give \
                     all the same cluster file, move the odd ones' data folders aside, and run `init` there again"
                );
            }
            return;
        }
        // The longest log may be that of a learner which has yet to hear that it was promoted. It is
        // then the others' floor, so none of them stands, and nothing else would tell it.
        let has_news = report.seats.version > self.seats.version && self.seats.votes(from.seat);
        let is_shared = self.log().holds(report.commit) && !self.has_diverged(from.seat);
        if has_news && !self.is_leader() && is_shared {
            self.raft.raft_log.commit_to(report.commit.index);
            self.on_commit_learnt(report.term);
            self.settle();
        }
        let now = self.now();
        if let Some(recovery_round) = self.recovery_state.recovery_round() {
            recovery_round.on_report(now, from.seat, nonce, report);
        }
    }

    pub(super) fn poll_recovery(&mut self) -> Time {
        let now = self.now();
        match &mut self.recovery_state {
            RecoveryState::Whole => return Time::NEVER,
            RecoveryState::Below { doubt_at, again: None, .. } if now < *doubt_at => {
                return *doubt_at;
            }
            RecoveryState::Below { again: again @ None, .. } => {
                *again =
                    Some(RecoveryRound::again(self.me, self.rng.random(), now, self.raft.term));
            }
            RecoveryState::Asking(_) | RecoveryState::Below { .. } => {}
        }
        let own = self.report();
        let Some(recovery_round) = self.recovery_state.recovery_round() else { return Time::NEVER };
        if let Some(finding) = recovery_round.conclude(now, &own, &self.timing) {
            self.adopt_finding(finding);
            return now + self.timing.lease;
        }
        let voters = recovery_round.due(now, &own, &self.timing);
        let (question, wake) = (recovery_round.question(), recovery_round.ask_at());
        for (seat, server) in voters {
            self.send_to(seat, server, question.clone());
        }
        wake
    }

    fn adopt_finding(&mut self, Finding { term, mut floor, basis }: Finding) {
        self.basis = self.basis.max(basis);
        match self.recovery_state {
            // Each floor is safe by itself.
            RecoveryState::Below { floor: earlier, .. } if floor >= earlier => floor = earlier,
            RecoveryState::Below { .. } => {
                tracing::info!(seat = self.me.0, ?floor, "lowered the floor");
                // The old floor has held up the election for long enough.
                self.stand_in_turn(self.me);
            }
            _ => {
                tracing::info!(
                    seat = self.me.0,
                    term,
                    ?floor,
                    "learnt how new term and log must be"
                );
                if term > self.raft.term {
                    self.raft.become_follower(term, raft::INVALID_ID);
                }
                // Whatever the disk says, the vote in this term may have gone to another.
                self.raft.vote = self.me.0;
                self.restart_election_timer();
            }
        }
        let doubt_at = self.now() + self.timing.lease;
        self.recovery_state = RecoveryState::Below { floor, doubt_at, again: None };
        self.settle();
    }

    pub(super) fn postpone_second_recovery_round(&mut self) {
        let later = self.now() + self.timing.lease;
        if let RecoveryState::Below { doubt_at, again, .. } = &mut self.recovery_state {
            (*doubt_at, *again) = (later, None);
        }
    }

    pub(super) fn check_floor(&mut self) {
        if matches!(self.recovery_state, RecoveryState::Below { floor, .. } if self.log().last() >= floor)
        {
            self.become_whole();
        }
    }

    pub(super) fn become_whole(&mut self) {
        self.recovery_state = RecoveryState::Whole;
        // The note learns of it with the next record, for which an idle log would wait for ever.
        self.writes.log_changed_after(self.last_index());
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_wire::{ClusterId, SeatId, ServerId};

    use super::*;
    use crate::message::{PeerMessage, VoteKind};
    use crate::{Config, Output, found};

    #[test]
    fn an_old_folder_gives_up_its_seat_when_its_server_is_awaited_in_a_later_one() {
        let (disk, cluster) = (SimDisk::new(1).shared(), ClusterId(1));
        found(&*disk, cluster, SeatId(2), &[1, 2, 3].map(|n| (SeatId(n), ServerId(n as u16))))
            .unwrap();
        let (mut replica, _) =
            Replica::open(disk, Config::new(cluster, 1), None, Time::ZERO).unwrap();
        for (to, leaves) in [(1, false), (5, true)] {
            let question = Body::RecoveryRound { nonce: 1, promise: 0 };
            replica.on_message(
                Time::ZERO,
                ServerId(3),
                PeerMessage::new(SeatId(6), SeatId(to), 1, 1, question),
            );
            let mut outputs = std::iter::from_fn(|| replica.next_output());
            assert_eq!(outputs.any(|it| matches!(it, Output::Unseated)), leaves);
        }
    }

    #[test]
    fn a_restarted_voter_gives_no_vote_in_the_term_that_it_finds() {
        let (disk, cluster, me) = (SimDisk::new(1).shared(), ClusterId(1), SeatId(1));
        found(&*disk, cluster, me, &[1, 2, 3].map(|n| (SeatId(n), ServerId(n as u16)))).unwrap();
        let (mut replica, _) =
            Replica::open(disk, Config::new(cluster, 1), None, Time::ZERO).unwrap();
        let tell = |replica: &mut Replica, from: u16, term, body| {
            let message = PeerMessage::new(SeatId(from.into()), me, 1, term, body);
            replica.on_message(Time::ZERO, ServerId(from), message);
            replica.poll(Time::ZERO);
        };
        replica.poll(Time::ZERO);
        let Some(Output::Send { message, .. }) = replica.next_output() else { panic!("it asks") };
        let Body::RecoveryRound { nonce, .. } = message.body else { panic!("it asks") };
        for from in [2, 3] {
            let report = Report { term: 7, leading: from == 2, whole: true, ..replica.report() };
            tell(&mut replica, from, 7, Body::Report { nonce, report: Box::new(report) });
        }
        let last = replica.log().last();
        for (term, granted) in [(7, false), (8, true)] {
            tell(&mut replica, 3, term, Body::AskVote { kind: VoteKind::Real, last, commit: last });
            assert_eq!(replica.raft.vote == 3, granted);
        }
    }

    #[test]
    fn a_founder_waits_for_one_that_was_given_other_voters() {
        let seats =
            |servers: [u16; 3]| [0, 1, 2].map(|n| (SeatId(n as u64 + 1), ServerId(servers[n])));
        for (third, goes_on) in [(3, true), (4, false)] {
            let (disk, cluster, me) = (SimDisk::new(1).shared(), ClusterId(1), SeatId(1));
            found(&*disk, cluster, me, &seats([1, 2, 3])).unwrap();
            let (mut replica, _) =
                Replica::open(disk, Config::new(cluster, 1), None, Time::ZERO).unwrap();
            for now in (0..100).map(|step| Time(step * 100_000_000)) {
                replica.poll(now);
                while let Some(output) = replica.next_output() {
                    let Output::Send { to, message } = output else { continue };
                    let Body::RecoveryRound { nonce, promise } = message.body else { continue };
                    let theirs = seats([1, 2, if to == ServerId(2) { third } else { 3 }]);
                    let (term, seats) = (promise.max(1), crate::Seats::founding(&theirs));
                    let report = Box::new(Report { term, seats, ..replica.report() });
                    let body = Body::Report { nonce, report };
                    replica.on_message(now, to, PeerMessage::new(message.to, me, 1, term, body));
                }
            }
            assert_eq!(replica.floor().is_some(), goes_on);
        }
    }
}
