//! The voter's part in noticing that the log, or a server, has gone back.
//!
//! A voter that takes part on trust has a *doubt*. It adds that to everything that it says about the
//! log, and so does each voter that hears it, until the log has begun a roll call for it. So whoever
//! leads or reads with the help of such a voter knows of the doubt first.
//!
//! A doubt is *grave*, and the roll call must hear from every server, unless its voter had a good cover and
//! the copysets are on, or an operator has vouched for its disk. With no cover, servers may have joined that
//! no disk recalls, so it also waits for an admin's word.

use std::collections::BTreeSet;

use chunkcast_consensus::{Basis, PeerMessage};
use chunkcast_placement::{Command, StateMachine, Summons};
use chunkcast_wire::{
    Digest, LogPosition, Message, NetOut, Outcome, Role, ServerId, ServerProgress, Session,
    StreamId, Time, codec,
};

use super::{TICK, VoterCore};
use crate::voter_message::VoterMessage;

/// More than all the seats have at once. One is enough to keep the log in doubt.
const MAX_DOUBTS: usize = 16;

#[derive(Default)]
pub(super) struct Doubts {
    /// Those for which the state machine has no roll call yet.
    open: BTreeSet<u64>,
    /// Those of them that are grave, or came together with one that is.
    grave: BTreeSet<u64>,
    /// Those that have connected since this voter opened, or that a cluster file or a summons names.
    servers: BTreeSet<ServerId>,
    /// For the [`Summons`] of the grave doubts.
    copies: BTreeSet<ServerId>,
    /// The weakest basis of its own that this voter has raised a doubt for.
    raised_for: Basis,
    /// The term in which this voter last began an epoch, and the doubts that it named.
    begun: Option<(u64, BTreeSet<u64>)>,
    /// The term in which it last proposed to close the log.
    closed_in: Option<u64>,
    log_was_in_doubt: bool,
    /// Where this voter first saw that the log went back. One of another history may not have come as
    /// far as a later position, and would share it once it had taken this log's entries for its own.
    closed_at: Option<LogPosition>,
    /// A voter whose log is closed may have confirmed the reads up to this token.
    closed_for_reads: u64,
    /// The index that the attached servers were last asked to save, and when.
    demanded: (u64, Time),
    widenings: u64,
}

impl Doubts {
    pub fn any(&self) -> bool {
        !self.open.is_empty()
    }

    /// They are grave if they come with a summons.
    pub fn add(&mut self, (doubts, summons): (Vec<u64>, Option<Summons>)) {
        let are_grave = summons.is_some();
        for doubt in doubts {
            if self.open.len() < MAX_DOUBTS || are_grave && self.grave.is_empty() {
                self.open.insert(doubt);
                self.grave.extend(are_grave.then_some(doubt));
            }
        }
        let Summons { strangers, copies } = summons.unwrap_or_default();
        self.servers.extend(strangers);
        self.copies.extend(copies);
    }

    pub fn on_peer(&mut self, peer: Role) {
        if let Role::Server(server) = peer {
            self.servers.insert(server);
        }
    }

    /// The open doubts, as messages and the log have them.
    fn list(&self, state_machine: &StateMachine) -> (Vec<u64>, Option<Summons>) {
        let strangers = self.servers.iter().copied().filter(|&it| state_machine.session(it).0 == 0);
        let summons = || Summons { strangers: strangers.collect(), copies: self.copies.clone() };
        (self.open.iter().copied().collect(), (!self.grave.is_empty()).then(summons))
    }

    pub fn on_closed_log_heard(&mut self, last_read: u64) {
        self.closed_for_reads = last_read;
    }

    /// Whether this state machine may have skipped the closing, which it cannot tell before it has applied
    /// that far. The message that brings it there can also confirm a read.
    pub fn may_have_missed_the_closing(&self, read: u64, state_machine: &StateMachine) -> bool {
        read <= self.closed_for_reads && !state_machine.went_back()
    }

    pub fn wrap(&self, message: PeerMessage, state_machine: &StateMachine) -> VoterMessage {
        let position =
            self.closed_at.or(state_machine.position()).filter(|_| state_machine.is_in_doubt());
        let position = position.map(|at| (at, state_machine.went_back()));
        match self.any() || position.is_some() {
            true => VoterMessage::RaftInDoubt(self.list(state_machine), position, message),
            false => VoterMessage::Raft(message),
        }
    }
}

impl VoterCore {
    /// Call before the replica is polled, and again before its outputs are carried out.
    pub(super) fn review_doubts(&mut self) {
        let (doubts, state_machine) = (&mut self.doubts, &self.applier.state_machine);
        let basis = self.replica.basis();
        if std::mem::replace(&mut doubts.raised_for, basis) < basis {
            // The operator's word is not enough for a folder that is plainly a copy.
            let is_vouched_for = self.config.trust_disk && !self.replica.is_copy();
            let is_grave = basis > Basis::Trust || !(self.config.copysets || is_vouched_for);
            let needs_admin = self.replica.is_uncovered_copy()
                || basis == Basis::NoCover && !self.config.copysets;
            let doubt = random_name(self.config.seed, 0, basis as u64 - Basis::Trust as u64);
            doubts.servers.extend(self.config.configured.members.keys());
            doubts.copies.extend(needs_admin.then_some(self.config.me));
            doubts.open.insert(doubt);
            doubts.grave.extend(is_grave.then_some(doubt));
        }
        doubts.open.retain(|&doubt| !state_machine.has_doubt(doubt));
        doubts.grave.retain(|doubt| doubts.open.contains(doubt));
        if doubts.grave.is_empty() {
            doubts.copies.clear();
        }
        // Doubts live in memory, so a restart must raise them anew. Recovering may end in one.
        self.replica.withhold_note(doubts.any() || self.replica.is_recovering());
        doubts.closed_at =
            doubts.closed_at.or(state_machine.position()).filter(|_| state_machine.went_back());
        let in_doubt = state_machine.is_in_doubt();
        if std::mem::replace(&mut doubts.log_was_in_doubt, in_doubt) && !in_doubt {
            // The claims that were left pending meanwhile were not counted.
            self.intake.report_loss();
        }
    }

    /// Has the attached servers save a change of the copysets, and then repeat the claims that waited.
    pub(super) fn follow_copysets(&mut self, now: Time, net: &mut NetOut) {
        let (doubts, state_machine) = (&mut self.doubts, &self.applier.state_machine);
        let widenings = state_machine.widenings();
        if std::mem::replace(&mut doubts.widenings, widenings) != widenings {
            for server in self.connections.attached_servers() {
                self.connections.tell(server, Message::RepeatPendingClaims, net);
            }
        }
        if let Some(index) = state_machine.index_to_save()
            && (index != doubts.demanded.0 || now - doubts.demanded.1 >= TICK)
        {
            doubts.demanded = (index, now);
            for server in self.connections.attached_servers() {
                self.connections.update_position(server, state_machine);
                self.connections.tell(server, Message::SavePosition { index }, net);
            }
        }
    }

    /// Whether this voter leads and may propose commands, which must all follow its `Begin`.
    pub(super) fn has_begun_epoch(&self) -> bool {
        let Doubts { begun, open, .. } = &self.doubts;
        let begun = begun.as_ref().filter(|(term, _)| *term == self.replica.term());
        self.replica.is_leader() && begun.is_some_and(|(_, named)| open.is_subset(named))
    }

    /// Returns whether it proposed anything.
    pub(super) fn begin_epoch(&mut self) -> bool {
        self.review_doubts();
        if !self.replica.is_leader() {
            return false;
        }
        if self.has_begun_epoch() {
            return self.close_if_a_commit_is_lost();
        }
        let term = self.replica.term();
        let epoch = random_name(self.config.seed, term, self.replica.last_proposed());
        let (names, summons) = self.doubts.list(&self.applier.state_machine);
        let begin = std::iter::once(Command::Begin { epoch, doubts: names });
        let proposed = self.propose_own(begin.chain(summons.map(Command::CallEveryServer)));
        if proposed {
            self.doubts.begun = Some((term, self.doubts.open.clone()));
        }
        proposed
    }

    /// This bypasses the intake. If only this leader has gone back, no later one may commit it.
    fn close_if_a_commit_is_lost(&mut self) -> bool {
        let Some(witness) = self.replica.witness_of_lost_commit() else { return false };
        let term = Some(self.replica.term());
        if self.doubts.closed_in == term || self.applier.state_machine.went_back() {
            return false;
        }
        let proposed = self.propose_own([Command::WentBack]);
        if proposed {
            tracing::error!(%witness, "that voter has a commit which this log lacks; run `chunkcast recover`");
            self.doubts.closed_in = term;
        }
        proposed
    }

    pub(super) fn on_progress(
        &mut self,
        now: Time,
        (stream, server): (StreamId, ServerId),
        progress: ServerProgress,
        net: &mut NetOut,
    ) {
        let ServerProgress { number, session, position, .. } = progress;
        let state_machine = &self.applier.state_machine;
        // This is ahead of the server's claims in the intake, so the log judges it before them.
        if state_machine.needs_showing(server, position) {
            self.intake.push(&match session {
                Some(_) => Command::Shown { server, position },
                None => Command::ShownWithoutSession { server, position },
            });
        }
        let went_back = state_machine.has_later_claims(server, &progress);
        if went_back {
            net.send(stream, Message::WentBack { number });
        } else if let Some(session) = session
            && let Some(last) = state_machine.last_claim(server, session)
            && last != progress.last_claim
        {
            // Only the server can tell whether that claim is one that it remembers.
            let outcomes = vec![(last, Outcome::Pending)];
            net.send(stream, Message::Outcomes { session, outcomes });
        }
        let session = session.filter(|_| !went_back);
        self.connections.on_progress(stream, session, position);
        self.connections.update_position(server, state_machine);
        self.report_sessions(now, vec![(server, session)], net);
    }

    /// Tells the leader in which sessions these servers are attached here, or that they no longer are.
    pub(super) fn report_sessions(
        &mut self,
        now: Time,
        sessions: Vec<(ServerId, Option<Session>)>,
        net: &mut NetOut,
    ) {
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.liveness.on_sessions(self.config.me, &sessions);
        } else if let Some(leader) = self.other_leader() {
            self.say(now, leader, &VoterMessage::Sessions(sessions), net);
        }
    }
}

/// The seed differs at every opening, so no other history has this name.
fn random_name(seed: u64, term: u64, index: u64) -> u64 {
    let Digest(hash) = Digest::of(&codec::encode(&(seed, term, index)));
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}
