//! When to stand, and whom to vote for.

use std::time::Duration;

use chunkcast_wire::{SeatId, ServerId, Time};
use raft::StateRole;
use raft::eraftpb::MessageType;

use super::Replica;
use super::Sender;
use super::engine::{Echo, raft_message};
use super::recovery::RecoveryState;
use crate::ballot::Ballot;
use crate::log::LogId;
use crate::message::{Body, VoteKind};

#[derive(Default)]
pub(super) struct Election {
    stand_at: Time,
    /// The leader is punctual, and this voter has yet to find its lease run out.
    owes_last_chance: bool,
    /// Until then the leader is taken to be alive, and candidates are ignored.
    lease_until: Time,
    /// Until when, and in which term, a leader has said that it hears this voter.
    pub in_touch_until: Time,
    pub in_touch_term: u64,
    /// The last term whose leader has said that it resigned.
    pub resigned_in: u64,
    /// The date of that leader's proof, in real time.
    pub proven_at: Option<Time>,
    /// Elections in a row that this voter has voted in since it last heard a leader.
    fruitless: u32,
    /// The term of the last of them, when it began, and until when it was given.
    voted_in: u64,
    voted_at: Time,
    awaited_until: Time,
    ballot: Ballot,
    /// See [`Replica::doubt_leader`]: the term, and whether this voter is quicker.
    doubt: Option<(u64, bool)>,
}

impl Replica {
    /// The stream from `server` was reset. If it led, the others need not wait out its silence.
    /// A false alarm is harmless: they still hear the leader, and ignore the pre-vote.
    pub fn on_peer_lost(&mut self, now: Time, server: ServerId) {
        self.clock.advance(now);
        match self.leader_seat() {
            Some(leader) if leader == self.me => self.on_follower_lost(server),
            Some(leader) if self.leader() == Some(server) => self.on_leader_gone(leader),
            _ => {}
        }
    }

    pub(super) fn on_leader_gone(&mut self, leader: SeatId) {
        (self.election.lease_until, self.election.owes_last_chance) = (Time::ZERO, false);
        if self.election.doubt != Some((self.raft.term, false)) {
            self.stand_in_turn(leader);
        }
    }

    /// `true` if this voter is one of a majority that has proved far quicker than the leader. Those elect
    /// one of themselves, so that nothing need pass the slow leader. With `false`, others find the leader
    /// slow and this voter is no better, so it is the last to stand.
    pub fn doubt_leader(&mut self, is_quicker: Option<bool>) {
        self.election.doubt = is_quicker.map(|it| (self.raft.term, it));
    }

    pub fn stand_if_quicker(&mut self, now: Time) {
        self.clock.advance(now);
        if self.is_quicker_than_leader() {
            self.stand();
        }
    }

    fn is_quicker_than_leader(&self) -> bool {
        self.election.doubt == Some((self.raft.term, true))
    }

    /// Stands soon, in the order of the seats, so that the vote is not split.
    pub(super) fn stand_in_turn(&mut self, absent: SeatId) {
        let ahead = self.seats.voters.range(..self.me).filter(|(seat, _)| **seat != absent);
        let wait = self.timing.stagger * ahead.count() as u32 + self.timing.stagger / 4;
        self.election.stand_at = self.election.stand_at.min(self.now() + wait);
    }

    pub(super) fn on_leader_heard(&mut self, from: Sender) {
        if from.term != self.raft.term {
            return;
        }
        let now = self.now();
        self.note_heartbeat(now);
        self.election.fruitless = 0;
        let due = self.punctuality.on_leader_heard(from.seat, now);
        let timing = due.map_or(self.timing, |due| self.timing.for_punctual_leader(due));
        self.election.owes_last_chance = due.is_some();
        self.election.lease_until = now + timing.lease;
        self.election.stand_at = now + timing.election.pause(0, &mut self.rng);
        self.postpone_second_recovery_round();
    }

    pub(super) fn on_proof(&mut self, from: Sender, dated: Option<Time>) {
        if from.term == self.raft.term {
            self.election.in_touch_until = self.now() + self.timing.touch;
            (self.election.in_touch_term, self.election.proven_at) = (from.term, dated);
        }
    }

    pub(super) fn on_elected(&mut self) {
        self.election = Election::default();
    }

    pub(super) fn restart_election_timer(&mut self) {
        self.election.stand_at = self.now() + self.timing.election.pause(0, &mut self.rng);
    }

    /// Gives the election of this term time to end, and more of it for each that has failed. Only
    /// this wait grows: a pre-vote disturbs nobody, so it is repeated at the usual pace.
    fn await_election(&mut self) {
        let failed = self.election.fruitless.saturating_sub(1);
        // Each voter has up to two writes to wait for.
        let disks = (self.writes.latency() * 2).min(self.timing.long_grace);
        self.election.stand_at =
            self.now() + self.timing.election.pause(failed, &mut self.rng) + disks;
        self.election.awaited_until = self.election.stand_at;
    }

    /// The term has been raised with no candidate, so an earlier election is not worth waiting for.
    pub(super) fn on_election_void(&mut self) {
        let before = self.election.stand_at;
        self.restart_election_timer();
        self.election.stand_at = self.election.stand_at.min(before);
    }

    /// The time that an election is given runs from when this voter's part in it is durable.
    pub(super) fn on_vote_written(&mut self) {
        if self.election.fruitless > 0 && self.election.voted_in == self.raft.term {
            self.await_election();
        }
    }

    pub(super) fn poll_election(&mut self) -> Time {
        let now = self.now();
        let Election { owes_last_chance, lease_until, .. } = self.election;
        // Whatever stalled this voter may have stalled the leader too, and has only just ended.
        if owes_last_chance && now >= lease_until {
            self.election.owes_last_chance = false;
            self.give_way(self.timing.last_chance);
        }
        if self.leading.is_none() && now >= self.election.stand_at {
            self.restart_election_timer();
            self.stand();
        }
        self.ask_for_confirmations();
        match self.election.in_touch_until {
            _ if self.leading.is_some() => Time::NEVER,
            _ if self.election.owes_last_chance => lease_until.min(self.election.stand_at),
            until if until > now => until.min(self.election.stand_at),
            _ => self.election.stand_at,
        }
    }

    fn stand(&mut self) {
        if self.may_stand() {
            let voting = self.election.fruitless > 0;
            if !voting || self.writes.vote_is_durable(self.hard_state()) {
                self.step_as_candidate(raft_message(MessageType::MsgHup, self.me, 0));
            }
            return;
        }
        self.raft.leader_id = raft::INVALID_ID;
        if !self.is_recovering() {
            // A learner that hears no leader may have been removed. Any message finds out.
            for seat in self.seats.voters.clone().into_keys() {
                self.send(seat, Body::RecoveryRound { nonce: 0, promise: 0 });
            }
        }
    }

    fn may_stand(&self) -> bool {
        // A sole voter wins at once, and raft-rs insists that a new leader's log is durable.
        let ready = self.seats.voters.len() > 1 || self.log_is_durable();
        ready && !self.is_recovering() && self.seats.votes(self.me)
    }

    pub(super) fn log_is_durable(&self) -> bool {
        self.raft.raft_log.persisted == self.last_index()
    }

    /// Steps a message that may start a real election.
    fn step_as_candidate(&mut self, message: raft::eraftpb::Message) {
        let is_hand_over = message.msg_type == MessageType::MsgTimeoutNow;
        self.step(message, Echo::default());
        if self.raft.state == StateRole::Candidate && self.election.ballot.term() != self.raft.term
        {
            let incoming = self.incoming_seats();
            // raft-rs has asked only the present voters.
            let promoted = incoming.iter().flat_map(|seats| seats.voters.keys().copied());
            for seat in promoted.filter(|seat| !self.seats.votes(*seat)).collect::<Vec<_>>() {
                let kind = if is_hand_over { VoteKind::HandOver } else { VoteKind::Real };
                let commit = self.log().id(self.commit_index()).unwrap_or_default();
                self.send(seat, Body::AskVote { kind, last: self.log().last(), commit });
            }
            self.election.ballot = Ballot::new(self.raft.term, incoming);
            self.on_vote_cast();
        }
    }

    /// Elections get more time only when one has run out of it and the next follows. Requests that
    /// queued up during a pause come all at once, and a long time with no election at all shows that
    /// a majority was missing. Neither says that elections are slow.
    fn on_vote_cast(&mut self) {
        let now = self.now();
        let Election { fruitless, voted_at, awaited_until, .. } = self.election;
        self.election.fruitless = if now - awaited_until >= self.timing.patience {
            1
        } else if now - voted_at < self.timing.retry {
            fruitless.max(1)
        } else {
            fruitless + 1
        };
        self.election.voted_at = now;
        self.election.voted_in = self.raft.term;
        self.await_election();
    }

    pub(super) fn on_stand_now(&mut self, from: Sender) {
        if self.may_stand() {
            self.step_as_candidate(raft_message(MessageType::MsgTimeoutNow, from.seat, from.term));
        }
    }

    pub(super) fn on_ask_vote(&mut self, from: Sender, kind: VoteKind, last: LogId, commit: LogId) {
        if self.has_floor_above(last) {
            return;
        }
        let mut ask = raft_message(MessageType::MsgRequestVote, from.seat, from.term);
        match kind {
            VoteKind::Pre => ask.msg_type = MessageType::MsgRequestPreVote,
            VoteKind::Real => {}
            VoteKind::HandOver => ask.context = raft::CAMPAIGN_TRANSFER.into(),
        }
        (ask.index, ask.log_term) = (last.index, last.term);
        (ask.commit, ask.commit_term) = (commit.index, commit.term);
        let leased = self.leading.is_some()
            || self.now() < self.election.lease_until && !self.is_quicker_than_leader();
        self.raft.election_elapsed = if leased { 0 } else { self.raft.election_timeout() };
        let (before, committed) = ((self.raft.term, self.raft.vote), self.commit_index());
        self.step(ask, Echo::default());
        if kind == VoteKind::Pre && self.commit_index() > committed {
            self.on_commit_learnt(from.term.saturating_sub(1));
        }
        if self.raft.vote == from.seat.0 && before != (self.raft.term, self.raft.vote) {
            self.on_vote_cast();
        } else if kind == VoteKind::Pre && from.term > self.raft.term && last >= self.log().last() {
            // Let it finish. Not for a whole timeout: it may be one that can send but not hear.
            self.give_way(self.timing.retry);
            self.withdraw_for(from.seat, last);
        } else if kind == VoteKind::Pre && self.is_quicker_than_leader() {
            self.stand();
        }
    }

    /// A voter that does not lead has told of a commit, which was made in its term or earlier. The leader
    /// of an earlier term may lack that entry, and would take this voter for one of another history.
    pub(super) fn on_commit_learnt(&mut self, tellers_term: u64) {
        if tellers_term > self.raft.term {
            self.raft.become_follower(tellers_term, raft::INVALID_ID);
            self.settle();
        }
    }

    /// Two voters that ask for pre-votes at once would both get them, and then split the real vote,
    /// which costs a whole timeout. So the one with the older log, or else the higher seat, withdraws.
    fn withdraw_for(&mut self, rival: SeatId, rivals_last: LogId) {
        let rival_is_better = rivals_last > self.log().last() || rival < self.me;
        if self.raft.state == StateRole::PreCandidate && rival_is_better {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            self.settle();
            self.election.stand_at = self.now() + self.timing.retry;
        }
    }

    fn has_floor_above(&self, last: LogId) -> bool {
        matches!(self.recovery_state, RecoveryState::Below { floor, .. } if last < floor)
    }

    pub(super) fn give_way(&mut self, span: Duration) {
        self.election.stand_at = self.election.stand_at.max(self.now() + span);
    }

    pub(super) fn on_vote(&mut self, from: Sender, pre: bool, granted: bool, commit: LogId) {
        if granted && !pre {
            if from.term == self.election.ballot.term() {
                self.election.ballot.grant((from.seat, from.boot), &self.seats);
            }
            return;
        }
        let kind = match pre {
            true => MessageType::MsgRequestPreVoteResponse,
            false => MessageType::MsgRequestVoteResponse,
        };
        let mut vote = raft_message(kind, from.seat, from.term);
        (vote.reject, vote.commit, vote.commit_term) = (!granted, commit.index, commit.term);
        self.step_as_candidate(vote);
    }

    fn is_counting_votes(&self) -> bool {
        self.raft.state == StateRole::Candidate
            && self.election.ballot.term() == self.raft.term
            && self.writes.vote_is_durable(self.hard_state())
            && self.log_is_durable()
    }

    fn ask_for_confirmations(&mut self) {
        if self.is_counting_votes()
            && let Some((round, voters)) = self.election.ballot.next_round(self.me, &self.seats)
        {
            let last = self.log().last();
            voters.into_iter().for_each(|seat| self.send(seat, Body::Confirm { round, last }));
        }
    }

    /// The vote may have been given to a delayed request from an earlier boot of the candidate, whose
    /// log was longer. If that boot's disk was rolled back, the new one can stand in the same term.
    /// So the log is compared again.
    pub(super) fn on_confirm(&mut self, from: Sender, round: u64, last: LogId) {
        let is_up_to_date = last >= self.log().last() && !self.has_floor_above(last);
        if self.raft.vote == from.seat.0 && is_up_to_date {
            self.send(from.seat, Body::Confirmed { round });
        }
    }

    pub(super) fn on_confirmed(&mut self, from: Sender, round: u64) {
        if !self.is_counting_votes() {
            return;
        }
        let ballot = &mut self.election.ballot;
        let voters = ballot.confirm((from.seat, from.boot), round, self.me, &self.seats);
        for seat in voters.unwrap_or_default() {
            let vote = raft_message(MessageType::MsgRequestVoteResponse, seat, from.term);
            self.step(vote, Echo::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_wire::ClusterId;

    use super::*;
    use crate::log::Entry;
    use crate::message::{PeerMessage, Report};
    use crate::{Config, LogWriter, Output, found};

    #[test]
    fn requests_for_votes_that_queued_up_during_a_pause_do_not_lengthen_the_next_wait() {
        let (disk, cluster, me) = (SimDisk::new(1).shared(), ClusterId(1), SeatId(1));
        found(&*disk, cluster, me, &[1, 2, 3].map(|n| (SeatId(n), ServerId(n as u16)))).unwrap();
        let config = Config { trust_disk: true, ..Config::new(cluster, 1) };
        let (mut replica, _) = Replica::open(disk, config, None, Time::ZERO).unwrap();
        let last = replica.log().last();
        for term in 2..9 {
            let body = Body::AskVote { kind: VoteKind::Real, last, commit: last };
            let message = PeerMessage::new(SeatId(2), me, 1, term, body);
            replica.on_message(Time::ZERO, ServerId(2), message);
        }
        assert_eq!((replica.term(), replica.raft.vote), (8, 2));
        assert!(replica.election.stand_at - Time::ZERO <= replica.timing.election.first_max);
    }

    /// Found by `tests/old_disk_model.rs`.
    #[test]
    fn a_vote_for_an_earlier_boots_log_is_not_confirmed_for_a_shorter_one() {
        let (disk, cluster, me) = (SimDisk::new(1).shared(), ClusterId(1), SeatId(1));
        found(&*disk, cluster, me, &[1, 2, 3].map(|n| (SeatId(n), ServerId(n as u16)))).unwrap();
        let config = Config { trust_disk: true, ..Config::new(cluster, 1) };
        let (mut replica, writer) = Replica::open(disk, config, None, Time::ZERO).unwrap();
        let own = replica.log().last();
        let mut is_confirmed_after = |boot, body| {
            let message = PeerMessage::new(SeatId(2), me, boot, 2, body);
            replica.on_message(Time::ZERO, ServerId(2), message);
            replica.poll(Time::ZERO);
            let mut confirmed = false;
            while let Some(output) = replica.next_output() {
                match output {
                    Output::Work(work) => replica.on_worked(Time::ZERO, writer.run(work)),
                    Output::Send { message, .. } => {
                        confirmed |= matches!(message.body, Body::Confirmed { .. });
                    }
                    _ => {}
                }
            }
            confirmed
        };
        is_confirmed_after(1, Body::AskVote { kind: VoteKind::Real, last: own, commit: own });
        assert!(!is_confirmed_after(2, Body::Confirm { round: 1, last: LogId::default() }));
        assert!(is_confirmed_after(2, Body::Confirm { round: 1, last: own }));
    }

    /// Figure 8 of the Raft paper. Seat 3 led term 2 and gave seat 2 two entries. Seat 1 led term 3
    /// without them. Then seat 3 led term 4 and committed them, of which seat 4 tells seat 2.
    fn deposed_leader_hears_of_a_later_commit(news: impl Fn(&Replica, LogId) -> (u64, Body)) {
        let [mut deposed, mut follower] = [1, 2].map(|me| {
            let (disk, cluster) = (SimDisk::new(1).shared(), ClusterId(1));
            let seats = [1, 2, 3, 4, 5].map(|n| (SeatId(n), ServerId(n as u16)));
            found(&*disk, cluster, SeatId(me), &seats).unwrap();
            let config = Config { trust_disk: true, ..Config::new(cluster, me) };
            Replica::open(disk, config, None, Time::ZERO).unwrap()
        });
        let exchange = |(replica, writer): &mut (Replica, LogWriter), now, told: &[PeerMessage]| {
            for message in told {
                replica.on_message(now, ServerId(message.from.0 as u16), message.clone());
            }
            replica.poll(now);
            let mut sent = Vec::new();
            while let Some(output) = replica.next_output() {
                match output {
                    Output::Work(work) => replica.on_worked(now, writer.run(work)),
                    Output::Send { message, .. } => sent.push(message),
                    _ => {}
                }
            }
            sent
        };
        let from = |seat, term, body| PeerMessage::new(SeatId(seat), SeatId(2), 1, term, body);

        let after = follower.0.log().last();
        let entry = Entry::from_raft(&raft::eraftpb::Entry { term: 2, ..Default::default() });
        let (mark, entries) = (follower.0.log().mark(after.index).unwrap(), vec![entry; 2]);
        let append = Body::Append { epoch: 0, after: mark, entries, commit: after.index };
        exchange(&mut follower, Time::ZERO, &[from(3, 2, append)]);

        deposed.0.raft.become_follower(2, raft::INVALID_ID);
        deposed.0.raft.become_candidate();
        deposed.0.raft.become_leader();
        deposed.0.settle();
        let beat = Body::Heartbeat { round: 0, commit: 0, to_boot: None, in_touch_ns: None };
        let beat = [PeerMessage { boot: deposed.0.boot, ..from(1, 3, beat) }];
        exchange(&mut follower, Time::ZERO, &beat);

        let commit = LogId { term: 2, index: after.index + 1 };
        let (later, (term, body)) = (follower.0.election.lease_until, news(&follower.0, commit));
        exchange(&mut follower, later, &[from(4, term, body)]);
        assert_eq!(follower.0.commit_index(), commit.index);

        let answers = exchange(&mut follower, later, &beat);
        assert!(deposed.0.is_leader());
        exchange(&mut deposed, Time::ZERO, &answers);
        assert!(!deposed.0.has_diverged(SeatId(2)), "a sound follower is heard no more");
        assert_eq!(deposed.0.term(), 4);
    }

    #[test]
    fn a_commit_that_is_learnt_from_a_pre_vote_does_not_pass_for_another_history() {
        deposed_leader_hears_of_a_later_commit(|_, commit| {
            (5, Body::AskVote { kind: VoteKind::Pre, last: commit, commit })
        });
    }

    #[test]
    fn a_commit_that_is_learnt_from_a_report_does_not_pass_for_another_history() {
        deposed_leader_hears_of_a_later_commit(|follower, commit| {
            let mut report = Report { term: 4, last: commit, commit, ..follower.report() };
            report.seats.version += 1;
            (4, Body::Report { nonce: 0, report: Box::new(report) })
        });
    }
}
