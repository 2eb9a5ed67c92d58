//! The seam with raft-rs.
//!
//! It drives `Raft` itself rather than `RawNode`, whose `Ready` holds every message of a follower
//! behind its fsync and every committed entry behind the leader's. `Raft` is never ticked: the
//! timers are ours, so its unseeded election timeout is never consulted.

use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{Raft, RaftState, StateRole};

use chunkcast_wire::SeatId;

use super::Replica;
use crate::log::{Entry, Log, LogId, RaftStore};
use crate::message::{Body, PeerMessage, VoteKind};
use crate::segments::HardState;
use crate::{Output, Position, Seats};

/// A follower hears nothing of its leader while one append is on its way.
pub(super) const MAX_APPEND_BYTES: u64 = 64 << 10;
/// Enough small appends to keep a follower with a slow fsync fed.
pub(super) const MAX_APPENDS_IN_FLIGHT: usize = 1024;

/// What an answer from raft-rs must echo of the message that caused it.
#[derive(Clone, Copy, Default)]
pub(super) struct Echo {
    pub epoch: u64,
    pub round: u64,
}

pub(super) fn start(me: SeatId, state: HardState, log: Log, from: &Position) -> Raft<RaftStore> {
    let config = raft::Config {
        id: me.0,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: MAX_APPEND_BYTES,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        ..raft::Config::default()
    };
    let HardState { term, vote, commit } = state;
    let hard_state = eraftpb::HardState { term, vote, commit, ..Default::default() };
    let conf_state = eraftpb::ConfState {
        voters: from
            .seats
            .voters
            .keys()
            .copied()
            .chain(from.seats.vacant())
            .map(|it| it.0)
            .collect(),
        learners: from.seats.learners.keys().map(|seat| seat.0).collect(),
        ..Default::default()
    };
    let store = RaftStore { log, initial: RaftState { hard_state, conf_state } };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, store, &logger).expect("the seats came from the log");
    raft.raft_log.applied = from.index;
    raft
}

pub(super) fn raft_message(msg_type: MessageType, from: SeatId, term: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type, from: from.0, term, ..Default::default() }
}

impl Replica {
    pub(super) fn step(&mut self, message: eraftpb::Message, echo: Echo) {
        // It fails only for proposals, and those do not come this way.
        let _ = self.raft.step(message);
        self.settle_with(echo);
    }

    /// Takes up whatever raft-rs has done. Follows every call that can change it.
    pub(super) fn settle(&mut self) {
        self.settle_with(Echo::default());
    }

    fn settle_with(&mut self, echo: Echo) {
        self.store_new_entries();
        self.follow_role();
        self.send_raft_messages(echo);
        while self.raft.raft_log.applied < self.commit_index() && !self.stopped {
            self.raft.raft_log.applied += 1;
            let entry = self.log().get(self.raft.raft_log.applied);
            if let Some(seats) = entry.and_then(|entry| entry.seats.as_deref().cloned()) {
                self.adopt_seats(seats);
                self.send_raft_messages(echo);
            }
        }
        if self.seats.was_removed(self.me) {
            self.stop(Output::Unseated);
        }
        self.check_floor();
    }

    fn store_new_entries(&mut self) {
        let new = self.raft.raft_log.unstable_entries();
        let (Some(first), Some(last)) = (new.first(), new.last()) else { return };
        let (after, index, term) = (first.index - 1, last.index, last.term);
        let mut entries: Vec<Entry> = new.iter().map(Entry::from_raft).collect();
        if self.raft.state == StateRole::Leader {
            let before = self.log().mark(after).unwrap_or_default().digest;
            entries.iter_mut().fold(before, |before, entry| entry.chain_to(before));
        }
        self.raft.mut_store().log.splice(after, entries);
        self.raft.raft_log.stable_entries(index, term);
        self.writes.log_changed_after(after);
    }

    fn adopt_seats(&mut self, seats: Seats) {
        let old = std::mem::replace(&mut self.seats, seats.clone());
        if seats.was_removed(self.me) {
            self.resign();
            return self.stop(Output::Unseated);
        }
        let voters = seats.voters.keys().filter(|seat| !old.votes(**seat));
        let learners = seats.learners.keys().filter(|seat| old.server(**seat).is_none());
        let mut changes: Vec<_> = voters.map(|seat| (*seat, ConfChangeType::AddNode)).collect();
        // Additions come first, so that two are at no moment a majority.
        let vacated = seats.vacant().filter(|_| old.vacant().is_none());
        changes.extend(vacated.map(|seat| (seat, ConfChangeType::AddNode)));
        let filled = old.vacant().filter(|_| seats.vacant().is_none());
        changes.extend(filled.map(|seat| (seat, ConfChangeType::RemoveNode)));
        changes.extend(learners.map(|seat| (*seat, ConfChangeType::AddLearnerNode)));
        for (seat, server) in old.all().filter(|(seat, _)| seats.server(*seat).is_none()) {
            changes.push((seat, ConfChangeType::RemoveNode));
            self.contacts.remove(&seat);
            if self.leading.is_some() {
                self.send_to(seat, server, Body::Removed);
            }
        }
        for (seat, change_type) in changes {
            let change = ConfChangeSingle { change_type, node_id: seat.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            if let Err(error) = self.raft.apply_conf_change(&change) {
                let reason =
                    format!("the log holds impossible seats ({error}); replace this voter");
                return self.stop(Output::Failed(reason));
            }
        }
        let now = self.now();
        if let Some(leading) = &mut self.leading {
            // A learner starts from a snapshot.
            leading.track(&seats, self.me, now, self.checkpoint);
        }
        // Save the commit index, so that a restart does not go back to the old seats.
        self.writes.log_changed_after(self.last_index());
        tracing::info!(seat = self.me.0, ?seats, "the seats changed");
    }

    fn send_raft_messages(&mut self, echo: Echo) {
        for sent in std::mem::take(&mut self.raft.msgs) {
            let Some(body) = self.translate(&sent, echo) else { continue };
            let is_promise = matches!(
                body,
                Body::Appended { .. }
                    | Body::AppendRefused { .. }
                    | Body::Vote { pre: false, granted: true, .. }
            );
            let message = PeerMessage { term: sent.term, ..self.message(SeatId(sent.to), body) };
            self.post(message, is_promise);
        }
    }

    fn translate(&self, sent: &eraftpb::Message, Echo { epoch, round }: Echo) -> Option<Body> {
        let contact = self.contacts.get(&SeatId(sent.to));
        let (index, commit) = (sent.index, sent.commit);
        let named = LogId { term: sent.log_term, index };
        let committed = LogId { term: sent.commit_term, index: commit };
        let own_commit = self.log().id(commit).unwrap_or_default();
        let ask = |kind| Body::AskVote { kind, last: named, commit: committed };
        let vote = |pre| Body::Vote { pre, granted: !sent.reject, commit: committed };
        Some(match sent.msg_type {
            MessageType::MsgAppend => Body::Append {
                epoch: contact.map_or(0, |contact| contact.epoch),
                // raft-rs may have copied them before they had their digests.
                after: self.log().mark(index)?,
                entries: self
                    .log()
                    .entries_after(index)
                    .take(sent.entries.len())
                    .cloned()
                    .collect(),
                commit,
            },
            MessageType::MsgAppendResponse if sent.reject => {
                let hint = LogId { term: sent.log_term, index: sent.reject_hint };
                Body::AppendRefused { epoch, index, hint, commit: own_commit }
            }
            MessageType::MsgAppendResponse => Body::Appended { epoch, index, commit: own_commit },
            MessageType::MsgHeartbeat => Body::Heartbeat {
                round: self.leading.as_ref()?.rounds.current(),
                commit,
                to_boot: contact.map(|contact| contact.boot),
                in_touch_ns: self.proof_for(SeatId(sent.to)).map(|at| at.0),
            },
            MessageType::MsgHeartbeatResponse => {
                let (whole, sent_ns) = (!self.is_recovering(), self.clock.real().0);
                Body::HeartbeatReply { round, commit: own_commit, whole, sent_ns }
            }
            MessageType::MsgRequestPreVote => ask(VoteKind::Pre),
            MessageType::MsgRequestVote if sent.context.is_empty() => ask(VoteKind::Real),
            MessageType::MsgRequestVote => ask(VoteKind::HandOver),
            MessageType::MsgRequestPreVoteResponse => vote(true),
            MessageType::MsgRequestVoteResponse => vote(false),
            MessageType::MsgTimeoutNow => Body::StandNow,
            _ => return None,
        })
    }
}
