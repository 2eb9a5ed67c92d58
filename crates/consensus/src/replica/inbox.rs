//! Who is heard, and what a follower does with the leader's messages.

use chunkcast_wire::{SeatId, ServerId, Time};
use raft::eraftpb::MessageType;

use super::engine::{Echo, raft_message};
use super::recovery::RecoveryState;
use super::{Contact, Kept, Replica, Sender};
use crate::Output;
use crate::log::{LogId, Mark};
use crate::message::{Body, PeerMessage};
use crate::reads::Question;

/// Beyond this, those that have no known seat are forgotten.
const MAX_CONTACTS: usize = 64;

impl Replica {
    /// `from` is the authenticated sender. What no voter could have sent is dropped.
    pub fn on_message(&mut self, now: Time, from: ServerId, message: PeerMessage) {
        self.clock.advance(now);
        let impostor = self.seats.server(message.from).is_some_and(|server| server != from);
        if self.stopped || impostor || !message.is_sane() {
            return;
        }
        if message.to != self.me {
            // A voter awaits this server in a later seat, so this folder is an old one.
            if message.to > self.me
                && self.is_recovering()
                && matches!(message.body, Body::RecoveryRound { .. })
            {
                self.stop(Output::Unseated);
            }
            return;
        }
        if message.body == Body::Removed {
            return self.stop(Output::Unseated);
        }
        if self.seats.was_removed(message.from) {
            return self.send_to(message.from, from, Body::Removed);
        }
        let sender = Sender { seat: message.from, boot: message.boot, term: message.term };
        self.note_contact(sender, from);
        self.punctuality.on_message(sender.seat, self.clock.now());
        if message.marks().any(|mark| self.log().contradicts(mark)) {
            self.on_diverged(sender.seat);
        }
        self.compare_commit(sender, message.commit);
        match (message.body, &self.recovery_state) {
            (Body::RecoveryRound { nonce, promise }, _) => {
                self.on_recovery_round(sender, nonce, promise)
            }
            (Body::Report { nonce, report }, _) => self.on_report(sender, nonce, *report),
            (Body::Diverged { to_boot }, _) if to_boot == self.boot => {
                self.on_diverged(sender.seat)
            }
            (Body::Diverged { .. }, _) => {}
            _ if self.has_diverged(sender.seat) => {
                self.send(sender.seat, Body::Diverged { to_boot: sender.boot });
            }
            // A joiner, or a very old disk, may know of no present voter but this one.
            (
                Body::Heartbeat { .. } | Body::AskVote { .. },
                RecoveryState::Asking(recovery_round),
            ) => {
                self.send(sender.seat, recovery_round.question());
            }
            (_, RecoveryState::Asking(_)) => {}
            // It would answer from its own history, since it has applied more than this leader has.
            (Body::AskRead { .. }, _)
                if self.leading.is_some() && self.lacks(message.commit.id) => {}
            (body, _) => self.dispatch(sender, body),
        }
    }

    fn note_contact(&mut self, sender: Sender, server: ServerId) {
        if self.contacts.get(&sender.seat).is_some_and(|contact| contact.boot == sender.boot) {
            return;
        }
        if self.contacts.len() >= MAX_CONTACTS {
            self.contacts.retain(|seat, _| self.seats.server(*seat).is_some());
        }
        self.epochs += 1;
        let contact = Contact {
            server,
            boot: sender.boot,
            epoch: self.epochs,
            has_diverged: false,
            had_lost_commit_in: None,
        };
        self.contacts.insert(sender.seat, contact);
        self.forget_progress(sender.seat);
    }

    /// Whether the seat has commits that this voter lacks, or the reverse, and so is not heard.
    pub fn has_diverged(&self, seat: SeatId) -> bool {
        self.contacts.get(&seat).is_some_and(|contact| contact.has_diverged)
    }

    /// A leader has every commit of its own term and of earlier ones, unless voters have gone back.
    fn compare_commit(&mut self, from: Sender, commit: Mark) {
        let must_have_it = from.term <= self.raft.term
            || commit.id.index <= self.commit_index()
            || self.has_diverged(from.seat);
        if self.is_leader()
            && must_have_it
            && (self.lacks(commit.id) || self.log().contradicts(commit))
            && let Some(contact) = self.contacts.get_mut(&from.seat)
        {
            contact.had_lost_commit_in = Some(self.raft.term);
        }
    }

    /// A voter that has shown this leader a commit which its log lacks.
    pub fn witness_of_lost_commit(&self) -> Option<ServerId> {
        let mut voters = self.contacts.iter().filter(|(seat, _)| self.seats.votes(**seat));
        voters.find(|(_, it)| it.had_lost_commit_in == Some(self.raft.term)).map(|it| it.1.server)
    }

    /// The seat is heard no more.
    pub(super) fn on_diverged(&mut self, seat: SeatId) {
        let Some(contact) = self.contacts.get_mut(&seat) else { return };
        if !std::mem::replace(&mut contact.has_diverged, true) {
            let server = contact.server;
            tracing::error!(%server, "that voter has other commits; was an old disk trusted?");
        }
    }

    fn dispatch(&mut self, from: Sender, body: Body) {
        let current = from.term == self.raft.term;
        match body {
            // Only a voter that broke its word could lead this term too.
            Body::Append { .. } | Body::Heartbeat { .. } if current && self.is_leader() => {}
            // Entries can trail in for long behind a slow link, and would put off the election.
            Body::Append { .. } if current && from.term == self.election.resigned_in => {}
            Body::Append { epoch, after: Mark { id: after, .. }, entries, commit } => {
                let mut append = raft_message(MessageType::MsgAppend, from.seat, from.term);
                (append.index, append.log_term, append.commit) = (after.index, after.term, commit);
                if current && !entries.is_empty() {
                    self.punctuality.on_entries(self.clock.now());
                }
                // Without its entries it is an empty append, and the leader finds the gap later.
                if !self.is_backlogged() {
                    let entries = entries.iter().zip(after.index + 1..);
                    append.entries = entries.map(|(entry, index)| entry.to_raft(index)).collect();
                }
                self.step(append, Echo { epoch, round: 0 });
                self.on_leader_heard(from);
            }
            Body::Heartbeat { round, commit, to_boot, in_touch_ns } => {
                let now = self.now();
                self.kept.take_if(|kept| kept.on_heartbeat(now, &self.timing));
                let mut beat = raft_message(MessageType::MsgHeartbeat, from.seat, from.term);
                if to_boot == Some(self.boot) && commit <= self.last_index() {
                    beat.commit = commit;
                }
                self.step(beat, Echo { epoch: 0, round });
                self.on_leader_heard(from);
                // Another boot had another clock.
                self.on_proof(from, in_touch_ns.filter(|_| to_boot == Some(self.boot)).map(Time));
            }
            Body::Appended { .. } | Body::AppendRefused { .. } | Body::HeartbeatReply { .. } => {
                self.on_follower_reply(from, body);
            }
            Body::Resigned if current && self.leader_seat() == Some(from.seat) => {
                self.election.resigned_in = from.term;
                self.on_leader_gone(from.seat);
            }
            Body::Keep { after } if current => self.kept = Some(Kept::new(self.now(), after)),
            Body::StandNow if current => self.on_stand_now(from),
            Body::AskVote { kind, last, commit } => self.on_ask_vote(from, kind, last, commit),
            Body::Vote { pre, granted, commit } => self.on_vote(from, pre, granted, commit),
            Body::Confirm { round, last } if current => self.on_confirm(from, round, last),
            Body::Confirmed { round } if current => self.on_confirmed(from, round),
            Body::AskRead { batch } => {
                if let Some(leading) = &mut self.leading {
                    leading.rounds.ask(Question { from: from.seat, boot: from.boot, batch });
                }
            }
            Body::ReadAt { to_boot, batch, index } if to_boot == self.boot => {
                self.reads.on_index(batch, LogId { term: from.term, index });
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_wire::ClusterId;

    use super::*;
    use crate::{Config, found};

    /// It may have trimmed the leader's last commit, and then has nothing to compare that with.
    #[test]
    fn a_leader_confirms_no_read_for_a_seat_that_has_committed_more_than_it_has() {
        let (disk, cluster, me) = (SimDisk::new(1).shared(), ClusterId(1), SeatId(1));
        found(&*disk, cluster, me, &[(me, ServerId(1))]).unwrap();
        let config = Config { trust_disk: true, ..Config::new(cluster, 1) };
        let (mut replica, writer) = Replica::open(disk, config, None, Time::ZERO).unwrap();
        let mut now = Time::ZERO;
        let mut confirms_a_read = |replica: &mut Replica| {
            let mut confirms = false;
            for _ in 0..100 {
                now = replica.poll(now);
                while let Some(output) = replica.next_output() {
                    match output {
                        Output::Work(work) => replica.on_worked(now, writer.run(work)),
                        Output::Send { message, .. } => {
                            confirms |= matches!(message.body, Body::ReadAt { .. });
                        }
                        _ => {}
                    }
                }
            }
            (confirms, now)
        };
        let (_, mut now) = confirms_a_read(&mut replica);
        for ahead in [1, 0] {
            let id = LogId { term: replica.term(), index: replica.last_index() + ahead };
            let ask = PeerMessage::new(SeatId(2), me, 1, id.term, Body::AskRead { batch: 1 });
            let ask = PeerMessage { commit: Mark { id, digest: 0 }, ..ask };
            replica.on_message(now, ServerId(2), ask);
            let confirms;
            (confirms, now) = confirms_a_read(&mut replica);
            assert_eq!(confirms, ahead == 0);
        }
    }
}
