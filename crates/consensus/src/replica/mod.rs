//! One voter's part in the log.

mod election;
mod engine;
mod inbox;
mod leading;
mod recovery;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_disk::Disk;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{SeatId, ServerId, Time};
use raft::{Raft, StateRole};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::election::Election;
use self::leading::Leading;
use self::recovery::RecoveryState;
use crate::folder::SeatFile;
use crate::log::{Log, LogId, RaftStore};
use crate::message::{Body, Boot, PeerMessage};
use crate::reads::{Question, Reads};
use crate::recovery_round::{Basis, RecoveryRound};
use crate::segments::HardState;
use crate::timing::{AwakeClock, HeartbeatGaps, Punctuality, Timing};
use crate::writes::Writes;
use crate::{Committed, Config, LogWriter, OpenError, Output, Position, Seats, Worked};

/// Who sent a message, and in which term.
#[derive(Clone, Copy)]
struct Sender {
    seat: SeatId,
    boot: Boot,
    term: u64,
}

/// A voter or learner.
///
/// Hand over any number of events and proposals, then call [`poll`](Replica::poll), take entries
/// from [`next_committed`](Replica::next_committed), and empty
/// [`next_output`](Replica::next_output). Poll again no later than the time that `poll` returned.
pub struct Replica {
    config: Config,
    timing: Timing,
    gaps: HeartbeatGaps,
    punctuality: Punctuality,
    clock: AwakeClock,
    rng: SmallRng,
    me: SeatId,
    boot: Boot,
    raft: Raft<RaftStore>,
    /// As of the commit index, however far the caller has applied.
    seats: Seats,
    contacts: BTreeMap<SeatId, Contact>,
    epochs: u64,
    recovery_state: RecoveryState,
    basis: Basis,
    note_is_withheld: bool,
    is_copy: bool,
    election: Election,
    leading: Option<Leading>,
    reads: Reads,
    writes: Writes,
    /// The last entry that the caller took.
    taken: Position,
    checkpoint: u64,
    kept: Option<Kept>,
    has_room: bool,
    outputs: VecDeque<Output>,
    stopped: bool,
}

/// The log that some seat still needs. Any voter may lead next, so each keeps it.
#[derive(Clone, Copy)]
struct Kept {
    after: u64,
    /// How long heartbeats have come with no request to keep it. Time out of touch does not count.
    unasked_for: Duration,
    counted_at: Time,
}

impl Kept {
    fn new(now: Time, after: u64) -> Kept {
        Kept { after, unasked_for: Duration::ZERO, counted_at: now }
    }

    /// Returns whether the leader has stopped asking for it.
    fn on_heartbeat(&mut self, now: Time, timing: &Timing) -> bool {
        self.unasked_for += (now - self.counted_at).min(timing.heartbeat);
        self.counted_at = now;
        self.unasked_for >= timing.patience
    }
}

/// A seat that has been heard from, whether or not it is among the seats known here.
struct Contact {
    server: ServerId,
    boot: Boot,
    /// Drawn anew whenever `boot` changes. A boot that has ended cannot have seen it.
    epoch: u64,
    /// See [`Body::Diverged`].
    has_diverged: bool,
    /// The term in which this voter led, and lacked an entry that the seat had committed.
    had_lost_commit_in: Option<u64>,
}

impl Replica {
    /// `checkpoint` is where the caller's durable state stands, if it has saved any. It may be
    /// ahead of the log, which then starts again there.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: Config,
        checkpoint: Option<Position>,
        now: Time,
    ) -> Result<(Replica, LogWriter), OpenError> {
        let file = SeatFile::read(&*disk, crate::SEAT_FILE)?;
        if file.cluster != config.cluster {
            return Err(OpenError::OtherCluster(file.cluster));
        }
        let (writer, on_disk, mut log) =
            LogWriter::recover(disk, file.salt(), config.segment_bytes)?;
        let taken = checkpoint.unwrap_or(file.origin);
        if taken.index < log.base().index {
            return Err(OpenError::Damaged("it starts after the checkpoint".into()));
        }
        if taken != Position::default() && !taken.seats.is_sane() {
            return Err(OpenError::Damaged("the checkpoint names impossible seats".into()));
        }
        if !log.reaches(taken.mark()) {
            log = Log::starting_after(taken.mark());
        }
        let me = file.seat;
        let commit = on_disk.commit.clamp(taken.index, log.last().index);
        let state = HardState { commit, ..on_disk }.raised_to(taken.term.max(1), me);
        let timing = Timing::new(config.heartbeat);
        let mut rng = SmallRng::seed_from_u64(config.seed ^ me.0.rotate_left(32) ^ now.0);
        let is_intact =
            writer.take_note(config.note.clone())? && !planted(Flaw::EveryRestartIsSuspect);
        let recovery_state = match is_intact || config.trust_disk || planted(Flaw::WipedVoterVotes)
        {
            true => RecoveryState::Whole,
            false => RecoveryState::Asking(RecoveryRound::new(me, rng.random(), now)),
        };
        let mut replica = Replica {
            timing,
            gaps: HeartbeatGaps::new(timing.heartbeat),
            punctuality: Punctuality::new(timing.heartbeat),
            clock: AwakeClock::new(now, timing.heartbeat),
            me,
            boot: rng.random(),
            raft: engine::start(me, state, log, &taken),
            seats: taken.seats.clone(),
            contacts: BTreeMap::new(),
            epochs: 0,
            recovery_state,
            note_is_withheld: false,
            is_copy: config.note.as_ref().is_some_and(|note| note.folder_is_a_copy()),
            basis: if config.trust_disk && !is_intact { Basis::Trust } else { Basis::Proof },
            election: Election::default(),
            leading: None,
            reads: Reads::default(),
            writes: Writes::new(on_disk),
            checkpoint: taken.index,
            kept: Some(Kept::new(now, 0)),
            has_room: true,
            taken,
            outputs: VecDeque::new(),
            stopped: false,
            rng,
            config,
        };
        if replica.config.trust_disk {
            replica.become_whole();
        }
        replica.restart_election_timer();
        replica.settle();
        Ok((replica, writer))
    }

    pub fn on_worked(&mut self, now: Time, worked: Worked) {
        self.clock.advance(now);
        if let Err(reason) = worked.0 {
            return self.stop(Output::Failed(reason));
        }
        let voting = !self.writes.vote_is_durable(self.hard_state());
        let Some((last, held)) = self.writes.finish(self.now()).filter(|_| !self.stopped) else {
            return;
        };
        self.outputs.extend(held.into_iter().map(|(to, message)| Output::Send { to, message }));
        self.raft.on_persist_entries(last.index, last.term);
        self.settle();
        if voting {
            self.on_vote_written();
        }
    }

    /// Asks for a linearizable read. One output, [`Output::ReadReady`] or [`Output::ReadFailed`],
    /// answers it within twenty heartbeats.
    pub fn read(&mut self, now: Time, token: u64) {
        self.clock.advance(now);
        if !self.stopped && !self.reads.add(token) {
            self.outputs.push_back(Output::ReadFailed(token));
        }
    }

    /// Runs the timers, and sends and writes what has gathered. Returns when to call again.
    pub fn poll(&mut self, now: Time) -> Time {
        self.clock.advance(now);
        if self.stopped {
            return Time::NEVER;
        }
        let wake = self.poll_recovery().min(self.poll_election());
        let wake = wake.min(self.poll_reads()).min(self.poll_leading());
        self.trim();
        let state = self.hard_state();
        if !self.stopped {
            let whole = !self.is_recovering() && !self.note_is_withheld;
            let work = self.writes.start(self.now(), state, &self.raft.store().log, whole);
            self.outputs.extend(work.map(Output::Work));
        }
        self.clock.sleep_until(wake)
    }

    fn poll_reads(&mut self) -> Time {
        let now = self.now();
        self.reads.seal(now + self.timing.patience);
        while let Some(tokens) = self.reads.next_expired(now) {
            self.outputs.extend(tokens.into_iter().map(Output::ReadFailed));
        }
        let leader = self.leader_seat();
        if let Some(leader) = leader
            && let Some(batch) = self.reads.due(now, self.raft.term, &self.timing)
        {
            match &mut self.leading {
                Some(leading) => {
                    leading.rounds.ask(Question { from: self.me, boot: self.boot, batch });
                }
                None => self.send(leader, Body::AskRead { batch }),
            }
        }
        self.reads.wake_at(leader.is_some())
    }

    /// The next committed entry. It may not be on this voter's own disk yet.
    pub fn next_committed(&mut self) -> Option<Committed> {
        let index = self.taken.index + 1;
        let entry = self.log().get(index).filter(|_| index <= self.commit_index())?.clone();
        Some(self.taken.advance(&entry))
    }

    /// The command that the log has at this index now. Unless it is committed, it may yet be replaced.
    pub fn command_at(&self, index: u64) -> Option<&Bytes> {
        self.log().get(index).map(|entry| &entry.command)
    }

    pub fn next_output(&mut self) -> Option<Output> {
        while !self.stopped
            && let Some(tokens) = self.reads.next_ready(&self.taken)
        {
            self.outputs.extend(tokens.into_iter().map(Output::ReadReady));
        }
        self.outputs.pop_front()
    }

    /// That of the last entry taken.
    pub fn taken_index(&self) -> u64 {
        self.taken.index
    }

    /// Whether the log still has the entry at which another voter stood, after the same history.
    pub fn has_entry(&self, position: &Position) -> bool {
        self.log().mark(position.index) == Some(position.mark())
    }

    /// Where the entries taken so far end.
    pub fn position(&self) -> Position {
        self.taken.clone()
    }

    /// The caller's state up to `index` is durable, so the log before it may go.
    pub fn checkpointed(&mut self, index: u64) {
        self.checkpoint = self.checkpoint.max(index.min(self.taken.index));
    }

    /// The caller's state is now a snapshot at `position`, durably, and not behind its last
    /// checkpoint. Entries go on from there.
    ///
    /// Committed state is true whoever sent it, so this needs no leader. A crash before this call
    /// is harmless: `open` is given the same position.
    pub fn installed(&mut self, now: Time, position: Position) {
        self.clock.advance(now);
        assert!(position.index >= self.checkpoint, "a snapshot never undoes a checkpoint");
        if !position.seats.is_sane() {
            let reason = "a snapshot names impossible seats; replace this voter";
            return self.stop(Output::Failed(reason.into()));
        }
        let id = LogId { term: position.term, index: position.index };
        if self.log().reaches(position.mark()) {
            self.raft.raft_log.commit_to(id.index);
        } else {
            let state = HardState { commit: id.index, ..self.hard_state() };
            let state = state.raised_to(id.term, self.me);
            let leader =
                self.leader_seat().filter(|&it| it != self.me && state.term == self.term());
            let log = Log::starting_after(position.mark());
            self.raft = engine::start(self.me, state, log, &position);
            // The leader is still the same, and this voter's clients should not hear that it is gone.
            self.raft.leader_id = leader.map_or(raft::INVALID_ID, |seat| seat.0);
            self.seats = position.seats.clone();
            self.writes.log_changed_after(0);
        }
        self.checkpoint = position.index;
        self.taken = position;
        self.settle();
    }

    /// Whether the disk has room for the log that absent seats will need when they return.
    pub fn set_has_room(&mut self, has_room: bool) {
        self.has_room = has_room;
    }

    fn trim(&mut self) {
        self.kept =
            self.oldest_index_stored().map(|index| Kept::new(self.now(), index)).or(self.kept);
        let kept = self.kept.map_or(u64::MAX, |kept| kept.after);
        let log = self.log();
        let wanted = log.reach_back(self.checkpoint, self.config.retain_bytes);
        let wanted = wanted.min(self.oldest_index_needed());
        let for_absent = if self.has_room { self.config.absent_retain_bytes } else { 0 };
        let wanted = wanted.min(kept.max(log.reach_back(self.checkpoint, for_absent)));
        let forced = log.reach_back(self.checkpoint, self.config.max_retain_bytes);
        let index = wanted.max(forced).min(self.raft.raft_log.persisted);
        self.raft.mut_store().log.trim(index);
    }

    pub fn seat(&self) -> SeatId {
        self.me
    }

    /// The newest seats known to be committed.
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn is_leader(&self) -> bool {
        !self.stopped && self.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<ServerId> {
        self.server_of(self.leader_seat()?)
    }

    /// The term of a leader that is in touch with a majority and, both ways, with this voter.
    pub fn leader_in_touch(&self) -> Option<u64> {
        let Election { in_touch_until, in_touch_term, proven_at, .. } = self.election;
        let heard = self.now() < in_touch_until && in_touch_term == self.raft.term;
        let proven_at = match &self.leading {
            Some(leading) => leading.proof.dated(),
            None => proven_at.filter(|_| heard),
        };
        let touch = proven_at.is_some_and(|at| self.clock.real() - at < self.timing.proof);
        (touch && self.leader_seat().is_some()).then_some(self.raft.term)
    }

    /// While there is such a leader, a time at or after which it was in touch with a majority.
    pub fn leader_proven_at(&self) -> Option<Time> {
        self.leader_in_touch()?;
        self.leading.as_ref().map_or(self.election.proven_at, |leading| leading.proof.dated())
    }

    /// How long ago enough voters answered, if this one is starting and will soon go on by itself.
    pub fn age_of_enough_answers(&self) -> Option<Duration> {
        let RecoveryState::Asking(recovery_round) = &self.recovery_state else { return None };
        Some(self.now() - recovery_round.sufficed_at(self.now(), &self.report(), &self.timing)?)
    }

    pub fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn last_index(&self) -> u64 {
        self.log().last().index
    }

    pub fn uncommitted_bytes(&self) -> u64 {
        let proposed = self.leading.as_ref().map_or(0, |leading| leading.proposals.bytes);
        self.log().bytes_after(self.commit_index()) + proposed
    }

    /// What is committed, and has yet to be taken with `next_committed`.
    pub fn untaken_bytes(&self) -> u64 {
        self.log().bytes_between(self.taken.index, self.commit_index())
    }

    /// Whether this voter has yet to learn, or to reach, how new its log must be.
    pub fn is_recovering(&self) -> bool {
        !matches!(self.recovery_state, RecoveryState::Whole)
    }

    fn now(&self) -> Time {
        self.clock.now()
    }

    /// A follower has heard its leader at this time, or a leader a majority.
    fn note_heartbeat(&mut self, at: Time) {
        self.gaps.on_heard(self.raft.term, at);
        self.timing = Timing::new(self.config.heartbeat).with_slack(self.gaps.slack());
    }

    fn log(&self) -> &Log {
        &self.raft.store().log
    }

    /// The seats in the part of the log that is not known to be committed.
    fn pending_seats(&self) -> impl Iterator<Item = &Seats> {
        self.log().entries_after(self.commit_index()).filter_map(|entry| entry.seats.as_deref())
    }

    /// The seats of a change of voters that is not known to be committed.
    ///
    /// Others may know that it is, and a restarted voter then asks only the new voters. So until the
    /// change takes effect here, an election or a commit needs a majority of both, as in Raft's
    /// joint consensus.
    fn incoming_seats(&self) -> Option<Seats> {
        self.pending_seats().filter(|seats| seats.voters != self.seats.voters).last().cloned()
    }

    fn hard_state(&self) -> HardState {
        HardState { term: self.raft.term, vote: self.raft.vote, commit: self.commit_index() }
    }

    fn leader_seat(&self) -> Option<SeatId> {
        (!self.stopped && self.raft.leader_id != 0).then_some(SeatId(self.raft.leader_id))
    }

    fn server_of(&self, seat: SeatId) -> Option<ServerId> {
        self.seats.server(seat).or_else(|| self.contacts.get(&seat).map(|contact| contact.server))
    }

    /// Whether the disk or the caller's checkpoints are so far behind that the log must not grow.
    fn is_backlogged(&self) -> bool {
        let unsaved = self.log().bytes_between(self.checkpoint, self.commit_index());
        self.log().bytes_after(self.raft.raft_log.persisted) > self.config.max_backlog_bytes
            || unsaved > self.config.max_retain_bytes
    }

    fn message(&self, to: SeatId, body: Body) -> PeerMessage {
        let commit = self.log().mark(self.commit_index()).unwrap_or_default();
        PeerMessage { from: self.me, to, boot: self.boot, term: self.raft.term, body, commit }
    }

    fn send(&mut self, to: SeatId, body: Body) {
        self.post(self.message(to, body), false);
    }

    fn send_to(&mut self, seat: SeatId, to: ServerId, body: Body) {
        if !self.stopped {
            self.outputs.push_back(Output::Send { to, message: self.message(seat, body) });
        }
    }

    /// A promise leaves only when all that it rests on is durable. Nothing else waits for the disk.
    fn post(&mut self, message: PeerMessage, is_promise: bool) {
        let Some(to) = self.server_of(message.to).filter(|_| !self.stopped) else { return };
        let state = self.hard_state();
        let message = if is_promise { self.writes.hold(state, to, message) } else { Some(message) };
        self.outputs.extend(message.map(|message| Output::Send { to, message }));
    }

    fn stop(&mut self, last: Output) {
        if !self.stopped {
            self.outputs.push_back(last);
            self.stopped = true;
            self.leading = None;
        }
    }
}

impl HardState {
    /// A term taken on gossip comes with the vote spent: this seat may have voted in it before.
    fn raised_to(self, term: u64, me: SeatId) -> HardState {
        if term > self.term { HardState { term, vote: me.0, ..self } } else { self }
    }
}
