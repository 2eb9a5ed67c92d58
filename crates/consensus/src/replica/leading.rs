//! What only the leader does.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use chunkcast_wire::{SeatId, ServerId, Time};
use raft::eraftpb::{self, MessageType};
use raft::{Progress, StateRole};

use super::Replica;
use super::Sender;
use super::engine::{Echo, MAX_APPEND_BYTES, MAX_APPENDS_IN_FLIGHT, raft_message};
use crate::log::{Entry, LogId, NO_DIGEST};
use crate::message::Body;
use crate::proof::{Answered, MajorityProof};
use crate::reads::Rounds;
use crate::{MAX_COMMAND_BYTES, Output, PeerStatus, Refused, SeatChange, Seats};

/// A follower that is far behind gets full appends, so it gets few at a time: about 8 MiB.
const CATCH_UP_APPENDS: usize = 128;
const CATCH_UP_BYTES: u64 = CATCH_UP_APPENDS as u64 * MAX_APPEND_BYTES;

/// Lives for one term.
pub(super) struct Leading {
    term: u64,
    pub rounds: Rounds,
    pub proof: MajorityProof,
    followers: BTreeMap<SeatId, Follower>,
    beat_at: Time,
    /// Until then writers would wait for this leader, so its followers should miss it soon.
    busy_until: Time,
    /// When its proof of a majority was last fresh, or else when it was elected.
    in_touch_at: Time,
    pub proposals: Proposals,
    /// Who is to lead next, until the proposals are in the log and raft-rs can be told.
    heir: Option<SeatId>,
    abandon_hand_over_at: Time,
    joint: Option<Joint>,
}

/// Entries that have their indexes, and wait for a majority to answer a later round of heartbeats.
///
/// A leader that is resumed from a snapshot of its memory gives new entries the terms and indexes of
/// others that it has forgotten, and Raft would take them for the same. A voter that knows does not
/// answer it, so they reach no disk and no follower. They count towards `max_backlog_bytes`.
#[derive(Default)]
pub(super) struct Proposals {
    /// Each with the first round that began after it.
    waiting: VecDeque<(u64, Entry)>,
    pub bytes: u64,
}

impl Proposals {
    fn push(&mut self, round: u64, entry: Entry) {
        self.bytes += entry.bytes();
        self.waiting.push_back((round, entry));
    }

    fn next_confirmed(&mut self, confirmed: u64) -> Option<Entry> {
        let (_, entry) = self.waiting.pop_front_if(|(round, _)| *round <= confirmed)?;
        self.bytes -= entry.bytes();
        Some(entry)
    }

    /// Whether to begin a round now. One is out at a time, and the next serves all that gathered.
    fn want_round(&self, current: u64, confirmed: u64) -> bool {
        confirmed >= current && self.waiting.back().is_some_and(|(round, _)| *round > current)
    }

    fn change_voters(&self, from: &Seats) -> bool {
        let seats = self.waiting.back().and_then(|(_, entry)| entry.seats.as_ref());
        seats.is_some_and(|seats| seats.voters != from.voters)
    }
}

/// A change of voters that is not committed yet. The log does not grow meanwhile.
///
/// raft-rs would commit with a majority of the present voters alone. So acknowledgements of the last
/// entry are kept from it until they make a majority of the incoming voters too.
struct Joint {
    incoming: Seats,
    held: BTreeMap<SeatId, eraftpb::Message>,
}

impl Joint {
    fn new(incoming: Seats) -> Joint {
        Joint { incoming, held: BTreeMap::new() }
    }
}

#[derive(Default)]
struct Follower {
    /// At first, when this leader began to wait for it.
    heard: Time,
    answered: Option<Answered>,
    /// Its matched index when it last had all that was committed or had gained, and when that was.
    kept_up: (u64, Time),
    round: u64,
    whole: bool,
    /// When its next heartbeat reply may make raft-rs probe it. Reads cause many more replies.
    probe_at: Time,
    /// When it last acknowledged an append.
    appended_at: Time,
    /// When it may next be found to need a snapshot: never, while one is being sent.
    snapshot_at: Time,
    /// The least index that its snapshot can have.
    snapshot_index: u64,
    /// The index up to which it last acknowledged the log, to this leader or to an earlier one.
    stored: u64,
}

impl Leading {
    /// A seat that is new to this leader is taken to have the log up to `stored`.
    pub fn track(&mut self, seats: &Seats, me: SeatId, now: Time, stored: u64) {
        self.joint.take_if(|joint| joint.incoming.version <= seats.version);
        self.followers.retain(|seat, _| seats.server(*seat).is_some());
        for (seat, _) in seats.all().filter(|(seat, _)| *seat != me) {
            self.followers.entry(seat).or_insert(Follower {
                heard: now,
                kept_up: (0, now),
                stored,
                ..Follower::default()
            });
        }
    }

    /// The highest value that a majority has reached, given that the leader has reached `own`.
    fn reached_by_majority<T: Ord + Copy>(
        &self,
        seats: &Seats,
        own: T,
        value: impl Fn(&Follower) -> T,
    ) -> T {
        let values = seats.voters.keys().map(|seat| self.followers.get(seat).map_or(own, &value));
        let mut values: Vec<T> = values.collect();
        values.sort();
        values[values.len() - seats.majority()]
    }
}

impl Replica {
    /// Takes a command, and returns its index. It is logged once a majority has answered a heartbeat.
    pub fn propose(&mut self, command: Bytes) -> Result<u64, Refused> {
        if command.is_empty() {
            return Err(Refused::Invalid("a command cannot be empty"));
        }
        self.append(command, None)
    }

    /// Proposes one change of the seats, with a command that is applied at the same index.
    pub fn change_seats(&mut self, change: SeatChange, command: Bytes) -> Result<u64, Refused> {
        let is_ready = !matches!(change, SeatChange::Promote(seat) if !self.is_caught_up(seat));
        self.propose_seats(change, command, is_ready)
    }

    /// Promotes a learner that has not caught up. That is as safe as a voter that is down, and makes
    /// the majority larger, so all the other voters must have caught up.
    pub fn promote_absent(&mut self, learner: SeatId, command: Bytes) -> Result<u64, Refused> {
        let is_ready = self.seats.voters.keys().all(|&it| it == self.me || self.is_caught_up(it));
        self.propose_seats(SeatChange::Promote(learner), command, is_ready)
    }

    fn propose_seats(
        &mut self,
        change: SeatChange,
        command: Bytes,
        is_ready: bool,
    ) -> Result<u64, Refused> {
        if !self.is_leader() {
            return Err(Refused::NotLeader);
        }
        if self.raft.has_pending_conf() || !self.raft.commit_to_current_term() {
            return Err(Refused::Busy);
        }
        let seats = self.seats.after(change)?;
        match change {
            _ if !is_ready => Err(Refused::NotCaughtUp),
            SeatChange::Remove(seat) if seat == self.me => {
                Err(Refused::Invalid("the leader cannot remove itself; hand over first"))
            }
            // The log cannot grow while a change is open, so those who answer must be able to commit it.
            SeatChange::Remove(seat)
                if self.seats.votes(seat)
                    && !seats.is_majority(|it| it == self.me || self.is_caught_up(it)) =>
            {
                Err(Refused::NotCaughtUp)
            }
            _ => {
                self.raft.pending_conf_index = self.append(command, Some(seats))?;
                Ok(self.raft.pending_conf_index)
            }
        }
    }

    fn append(&mut self, command: Bytes, seats: Option<Seats>) -> Result<u64, Refused> {
        let busy = self.uncommitted_bytes() > self.config.max_backlog_bytes || self.is_backlogged();
        let (last, is_handing_over) = (self.last_proposed(), self.is_handing_over());
        let leading = self.leading.as_mut().filter(|_| !is_handing_over);
        let leading = leading.ok_or(Refused::NotLeader)?;
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Refused::Invalid("a command is at most 1 MiB; split it"));
        }
        if busy || leading.joint.is_some() || leading.proposals.change_voters(&self.seats) {
            return Err(Refused::Busy);
        }
        let entry =
            Entry { term: leading.term, command, seats: seats.map(Box::new), digest: NO_DIGEST };
        leading.proposals.push(leading.rounds.current() + 1, entry);
        Ok(last + 1)
    }

    /// The last index, counting the proposals that are not in the log yet.
    pub fn last_proposed(&self) -> u64 {
        let waiting = self.leading.as_ref().map_or(0, |leading| leading.proposals.waiting.len());
        self.last_index() + waiting as u64
    }

    fn log_proposals(&mut self, confirmed: u64) {
        let Some(leading) = &mut self.leading else { return };
        let ready = std::iter::from_fn(|| leading.proposals.next_confirmed(confirmed));
        // raft-rs fills in the index.
        let mut entries = Vec::from_iter(ready.map(|entry| entry.to_raft(0)));
        let Some(last) = entries.last() else { return };
        let may_change_voters = last.entry_type == eraftpb::EntryType::EntryConfChange;
        let is_logged = self.raft.append_entry(&mut entries);
        assert!(is_logged, "raft-rs is given no bound of its own");
        self.raft.bcast_append();
        self.settle();
        if may_change_voters {
            let joint = self.incoming_seats().map(Joint::new);
            self.leading.as_mut().expect("it has just appended").joint = joint;
        }
    }

    fn is_handing_over(&self) -> bool {
        self.raft.lead_transferee.is_some()
            || self.leading.as_ref().is_some_and(|leading| leading.heir.is_some())
    }

    /// The heir must have all that this leader has taken.
    fn call_heir(&mut self) {
        let leading = self.leading.as_mut().filter(|it| it.proposals.waiting.is_empty());
        if let Some(heir) = leading.and_then(|leading| leading.heir.take()) {
            self.step(raft_message(MessageType::MsgTransferLeader, heir, 0), Echo::default());
        }
    }

    /// Starts to pass the lead to the voter that is furthest along. Returns whether there is one.
    pub fn hand_over(&mut self, now: Time) -> bool {
        self.hand_over_except(now, &[])
    }

    /// The same, but to none of the seats in `unfit`.
    pub fn hand_over_except(&mut self, now: Time, unfit: &[SeatId]) -> bool {
        self.clock.advance(now);
        self.start_hand_over(unfit)
    }

    /// Gives up the lead, and leaves the next election to the others.
    pub fn step_aside(&mut self, now: Time) {
        self.clock.advance(now);
        self.resign();
        self.settle();
        self.give_way(self.timing.long_grace);
    }

    fn start_hand_over(&mut self, unfit: &[SeatId]) -> bool {
        let voters = self.seats.voters.keys().copied();
        let fit = voters.filter(|seat| self.is_caught_up(*seat) && !unfit.contains(seat));
        let heir = fit.max_by_key(|seat| self.matched(*seat));
        let (deadline, has_begun) = (self.now() + self.timing.grace, self.is_handing_over());
        let (Some(heir), Some(leading)) = (heir, &mut self.leading) else { return false };
        if !has_begun {
            (leading.heir, leading.abandon_hand_over_at) = (Some(heir), deadline);
            self.call_heir();
        }
        true
    }

    /// The snapshot that is being sent to `to` will reach at least `index`, so the log up to there
    /// need not be kept for it.
    pub fn snapshot_advanced(&mut self, to: ServerId, index: u64) {
        if let Some(follower) = self.seat_of(to).and_then(|seat| self.follower(seat)) {
            follower.snapshot_index = follower.snapshot_index.max(index);
        }
    }

    /// The snapshot for `to` was sent, or could not be. If it is still needed, it is asked for again.
    pub fn snapshot_ended(&mut self, now: Time, to: ServerId) {
        self.clock.advance(now);
        let again = self.now() + self.timing.patience;
        if let Some(follower) = self.seat_of(to).and_then(|seat| self.follower(seat)) {
            follower.snapshot_at = again;
        }
    }

    /// The other seats, if this one leads.
    pub fn peers(&self) -> Vec<PeerStatus> {
        let status = |(seat, server)| {
            let silent_for = self.now() - self.leading.as_ref()?.followers.get(&seat)?.heard;
            Some(PeerStatus { seat, server, silent_for, caught_up: self.is_caught_up(seat) })
        };
        self.seats.all().filter_map(status).collect()
    }

    /// Keeps `leading` in step with raft-rs.
    pub(super) fn follow_role(&mut self) {
        let term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if self.stopped || term == self.leading.as_ref().map(|leading| leading.term) {
            return;
        }
        let now = self.now();
        self.leading = term.map(|term| Leading {
            term,
            rounds: Rounds::default(),
            proof: MajorityProof::default(),
            followers: BTreeMap::new(),
            beat_at: now,
            busy_until: now,
            in_touch_at: now,
            proposals: Proposals::default(),
            heir: None,
            abandon_hand_over_at: Time::NEVER,
            joint: self.incoming_seats().map(Joint::new),
        });
        tracing::info!(seat = self.me.0, term = self.raft.term, leads = term.is_some(), "new role");
        let stored = self.kept.map_or(0, |kept| kept.after).max(self.log().base().index);
        match &mut self.leading {
            Some(leading) => {
                leading.track(&self.seats, self.me, now, stored);
                self.on_elected();
            }
            None => self.restart_election_timer(),
        }
    }

    fn commit_jointly(&mut self) {
        let is_durable = self.log_is_durable();
        let Some(joint) = self.leading.as_mut().and_then(|it| it.joint.as_mut()) else { return };
        let has_it = |seat| joint.held.contains_key(&seat) || seat == self.me && is_durable;
        if self.seats.is_majority(has_it) && joint.incoming.is_majority(has_it) {
            for reply in std::mem::take(&mut joint.held).into_values() {
                self.step(reply, Echo::default());
            }
        }
    }

    pub(super) fn poll_leading(&mut self) -> Time {
        self.commit_jointly();
        let (now, is_in_touch) = (self.now(), self.leader_in_touch().is_some());
        let Some(leading) = &mut self.leading else { return Time::NEVER };
        if is_in_touch {
            leading.in_touch_at = now;
        }
        let heard = leading.reached_by_majority(&self.seats, now, |follower| follower.heard);
        // Behind a long queue, answers come steadily but too late to prove anything. Nobody can use
        // such a leader, and its heartbeats keep the others from electing a better one.
        let answers_are_stale = now - leading.in_touch_at >= self.timing.out_of_touch;
        if now - heard >= self.timing.quorum || answers_are_stale {
            self.resign();
            self.settle();
            return now;
        }
        if now >= leading.abandon_hand_over_at {
            (leading.heir, leading.abandon_hand_over_at) = (None, Time::NEVER);
            self.raft.abort_leader_transfer();
        }
        let confirmed = |leading: &Leading| {
            leading.reached_by_majority(&self.seats, leading.rounds.current(), |f| f.round)
        };
        // Followers vouch for this leader only once it has proof, so they are told at once.
        let proven = leading.proof.on_confirmed(confirmed(leading));
        if !leading.proposals.waiting.is_empty() {
            leading.busy_until = now + self.timing.patience;
        }
        let sooner_by = self.timing.heartbeat - self.timing.busy_heartbeat;
        let next_beat = |leading: &Leading| match now < leading.busy_until
            && confirmed(leading) == leading.rounds.current()
        {
            true => now + (leading.beat_at - now).saturating_sub(sooner_by),
            false => leading.beat_at,
        };
        let is_wanted = leading.rounds.is_wanted(confirmed(leading))
            || leading.proposals.want_round(leading.rounds.current(), confirmed(leading));
        let beats = now >= next_beat(leading);
        if proven || beats || is_wanted {
            leading.rounds.begin();
            leading.proof.on_round(self.clock.real(), leading.rounds.current());
            leading.beat_at = now + self.timing.heartbeat;
            self.raft.ping();
        }
        let (confirmed, wake) =
            (confirmed(leading), next_beat(leading).min(heard + self.timing.quorum));
        self.settle();
        self.log_proposals(confirmed);
        self.call_heir();
        if beats {
            self.ask_to_keep_log();
        }
        self.note_heartbeat(heard);
        self.answer_reads(confirmed);
        if self.is_backlogged() || self.disk_has_stalled() {
            // Its own disk is what holds the log up, and another's may not.
            self.start_hand_over(&[]);
        }
        wake
    }

    /// Whether this leader's disk is stuck on a write, while a majority of the others have stored
    /// more or are waiting for a snapshot from it. Heartbeats go on, so nothing else would end its term.
    /// But it saves no checkpoint, and healing and snapshots wait for those. If all disks are slow, the
    /// others are not ahead, and the lead stays where it is.
    fn disk_has_stalled(&self) -> bool {
        let Some(leading) = &self.leading else { return false };
        let is_ahead = |seat: SeatId| self.matched(seat) > self.raft.raft_log.persisted;
        let could_go_on = leading.followers.iter().filter(|&(&seat, follower)| {
            self.seats.votes(seat) && (is_ahead(seat) || follower.snapshot_at == Time::NEVER)
        });
        self.writes.waited(self.now()) >= self.timing.stalled_disk
            && could_go_on.count() >= self.seats.majority()
    }

    fn answer_reads(&mut self, confirmed: u64) {
        // Until then, this leader may not know of all that its predecessors committed.
        if !self.raft.commit_to_current_term() {
            return;
        }
        let index = self.commit_index();
        while let Some(asked) =
            self.leading.as_mut().and_then(|l| l.rounds.next_confirmed(confirmed))
        {
            let (to_boot, batch) = (asked.boot, asked.batch);
            match asked.from == self.me {
                true => self.reads.on_index(batch, LogId { term: self.raft.term, index }),
                false => self.send(asked.from, Body::ReadAt { to_boot, batch, index }),
            }
        }
    }

    /// Steps down and says so, in case the others can still hear it.
    pub(super) fn resign(&mut self) {
        if self.is_leader() {
            let others = self.seats.all().map(|(seat, _)| seat).filter(|seat| *seat != self.me);
            for seat in others.collect::<Vec<_>>() {
                self.send(seat, Body::Resigned);
            }
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    pub(super) fn on_follower_reply(&mut self, from: Sender, body: Body) {
        let mut reply = raft_message(MessageType::MsgAppendResponse, from.seat, from.term);
        if from.term > self.raft.term {
            return self.step(reply, Echo::default());
        }
        if from.term < self.raft.term || self.follower(from.seat).is_none() {
            return;
        }
        let expected = self.contacts.get(&from.seat).map(|contact| contact.epoch);
        match body {
            // raft-rs lets a follower acknowledge all that it has committed, without comparing it.
            Body::HeartbeatReply { commit, .. }
            | Body::Appended { commit, .. }
            | Body::AppendRefused { commit, .. }
                if self.lacks(commit) =>
            {
                return self.on_diverged(from.seat);
            }
            Body::HeartbeatReply { round, commit, whole, sent_ns } => {
                self.note_answer(from.seat, Time(sent_ns));
                return self.on_heartbeat_reply(from, round, commit.index, whole);
            }
            Body::Appended { epoch, index, commit } if Some(epoch) == expected => {
                (reply.index, reply.commit) = (index, commit.index);
                let far = self.log().bytes_after(index) > CATCH_UP_BYTES;
                let window = if far { CATCH_UP_APPENDS } else { MAX_APPENDS_IN_FLIGHT };
                self.raft.adjust_max_inflight_msgs(from.seat.0, window);
                let now = self.now();
                if let Some(follower) = self.follower(from.seat) {
                    (follower.appended_at, follower.stored) = (now, index);
                }
            }
            Body::AppendRefused { epoch, index, hint, commit } if Some(epoch) == expected => {
                (reply.index, reply.commit, reply.reject) = (index, commit.index, true);
                (reply.reject_hint, reply.log_term) = (hint.index, hint.term);
            }
            _ => return,
        }
        let last = self.last_index();
        match self.leading.as_mut().and_then(|leading| leading.joint.as_mut()) {
            Some(joint) if reply.index == last && !reply.reject => {
                joint.held.insert(from.seat, reply);
            }
            _ if reply.index <= last => self.step(reply, Echo::default()),
            _ => {}
        }
    }

    pub(super) fn lacks(&self, commit: LogId) -> bool {
        commit.index >= self.log().base().index && !self.log().holds(commit)
    }

    fn note_answer(&mut self, seat: SeatId, sent: Time) {
        let (now, matched, commit) = (self.now(), self.matched(seat), self.commit_index());
        let Some(leading) = &mut self.leading else { return };
        let Some(follower) = leading.followers.get_mut(&seat) else { return };
        if matched >= commit || matched > follower.kept_up.0 {
            follower.kept_up = (matched, now);
        }
        if follower.answered.replace(Answered { sent, came: self.clock.real() }).is_none() {
            // It vouches for this leader only once it knows that it is heard, so tell it at once.
            leading.beat_at = Time::ZERO;
        }
    }

    fn on_heartbeat_reply(&mut self, from: Sender, round: u64, commit: u64, whole: bool) {
        let (now, base, last) = (self.now(), self.log().base().index, self.last_index());
        let follower = self.leading.as_mut().and_then(|l| l.followers.get_mut(&from.seat));
        let progress = self.raft.mut_prs().get_mut(from.seat.0);
        let (Some(follower), Some(progress)) = (follower, progress) else { return };
        (follower.heard, follower.round, follower.whole) = (now, follower.round.max(round), whole);
        if progress.next_idx <= base {
            if commit >= base {
                // It has installed a snapshot, or has more than it acknowledged to this leader.
                progress.become_probe();
                progress.next_idx = commit.min(last) + 1;
            } else if now >= follower.snapshot_at {
                (follower.snapshot_at, follower.snapshot_index) = (Time::NEVER, self.checkpoint);
                let to = self.seats.server(from.seat);
                self.outputs.extend(to.map(|to| Output::SnapshotNeeded { to }));
            }
        }
        // raft-rs takes a heartbeat reply at a full window for a sign of lost appends, and sends one
        // more. But heartbeats overtake appends, so on a slow link that would overfill the window.
        let draining = progress.ins.full() && now - follower.appended_at < self.timing.patience;
        if now >= follower.probe_at && !draining {
            follower.probe_at = now + self.timing.heartbeat / 2;
            let mut reply = raft_message(MessageType::MsgHeartbeatResponse, from.seat, from.term);
            reply.commit = commit;
            self.step(reply, Echo::default());
        }
    }

    /// A new boot may have lost what the last acknowledged.
    pub(super) fn forget_progress(&mut self, seat: SeatId) {
        let next = self.last_index() + 1;
        let Some(follower) = self.follower(seat) else { return };
        (follower.whole, follower.answered) = (false, None);
        if let Some(joint) = self.leading.as_mut().and_then(|leading| leading.joint.as_mut()) {
            joint.held.remove(&seat);
        }
        if let Some(progress) = self.raft.mut_prs().get_mut(seat.0) {
            *progress = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
        }
    }

    /// Stops streaming to a follower until it answers again.
    pub(super) fn on_follower_lost(&mut self, server: ServerId) {
        if let Some(seat) = self.seat_of(server).filter(|seat| *seat != self.me) {
            self.step(raft_message(MessageType::MsgUnreachable, seat, 0), Echo::default());
        }
    }

    /// The index after which some live follower still needs the log.
    pub(super) fn oldest_index_needed(&self) -> u64 {
        let followers = self.leading.iter().flat_map(|leading| &leading.followers);
        followers
            .filter(|(_, follower)| self.now() - follower.heard < self.timing.absence)
            .map(|(seat, follower)| self.matched(*seat).max(follower.snapshot_index))
            .filter(|index| *index >= self.log().base().index)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// The index after which some seat, live or not, may still need the log that this leader has.
    pub(super) fn oldest_index_stored(&self) -> Option<u64> {
        let followers = self.leading.as_ref()?.followers.values();
        let stored = followers.map(|follower| follower.stored.max(follower.snapshot_index));
        let within_reach = stored.filter(|index| *index >= self.log().base().index);
        Some(within_reach.min().unwrap_or(self.commit_index()))
    }

    /// It asks well before the followers would trim what is needed.
    fn ask_to_keep_log(&mut self) {
        let is_far = |index: &u64| self.log().bytes_after(*index) > self.config.retain_bytes / 2;
        let Some(after) = self.oldest_index_stored().filter(is_far) else { return };
        let others = self.seats.voters.keys().copied().filter(|seat| *seat != self.me);
        for seat in others.collect::<Vec<_>>() {
            self.send(seat, Body::Keep { after });
        }
    }

    pub(super) fn proof_for(&self, seat: SeatId) -> Option<Time> {
        let leading = self.leading.as_ref().filter(|_| self.hears(seat))?;
        leading.proof.dated_for(leading.followers.get(&seat)?.answered?)
    }

    fn hears(&self, seat: SeatId) -> bool {
        let follower = self.leading.as_ref().and_then(|leading| leading.followers.get(&seat));
        follower
            .is_some_and(|it| it.answered.is_some() && self.now() - it.heard < self.timing.quorum)
    }

    fn is_caught_up(&self, seat: SeatId) -> bool {
        let follower = self.leading.as_ref().and_then(|leading| leading.followers.get(&seat));
        let matched = self.matched(seat);
        // One whose disk hangs still answers, and a quiet log takes long to leave it far behind.
        follower.is_some_and(|it| it.whole && self.now() - it.kept_up.1 < self.timing.absence)
            && self.hears(seat)
            && matched >= self.log().base().index
            && self.log().bytes_between(matched, self.commit_index()) <= CATCH_UP_BYTES
    }

    fn matched(&self, seat: SeatId) -> u64 {
        self.raft.prs().get(seat.0).map_or(0, |progress| progress.matched)
    }

    fn follower(&mut self, seat: SeatId) -> Option<&mut Follower> {
        self.leading.as_mut()?.followers.get_mut(&seat)
    }

    fn seat_of(&self, server: ServerId) -> Option<SeatId> {
        self.seats.all().find(|(_, other)| *other == server).map(|(seat, _)| seat)
    }
}
