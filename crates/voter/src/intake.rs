//! Commands on their way into the log.
//!
//! A follower forwards what one turn gathered. The leader proposes at once unless several entries are
//! already on their way, the batch can decide nothing (see [`Deferral`]), or the log works in
//! cycles (see [`Cadence`]). So entries are as large as the log is busy. A fast log's backlog waits in a [`Pool`].

use std::borrow::Cow;
use std::collections::VecDeque;

use bytes::Bytes;
use chunkcast_placement::{Command, Pool, join};
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Claims, Time, Version};

use crate::cadence::{Cadence, MAX_ENTRY_SCALE};
use crate::deferral::Deferral;

/// Beyond this, commands are dropped. The servers' windows keep the queue well below it.
const MAX_QUEUED_BYTES: usize = 48 << 20;
/// A batch this large gains nothing by waiting.
const FULL_BATCH_BYTES: usize = 48 << 10;
/// With IDs of the greatest length, this many claims take about 39 kB.
const MAX_CLAIMS_PER_COMMAND: usize = 128;
/// No voter makes a larger batch, as a heartbeat can overtake no entry, on a link or in a turn. The
/// [scale](Cadence::scale) of a fast log multiplies this and the size of a full batch.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// Enough to keep the leader's disk, the network and the followers' disks all busy.
const MAX_SMALL_ENTRIES_IN_FLIGHT: u64 = 4;
/// The same for a fast log. More would only wait in the streams, where no claims meet, and the turn that
/// sent them all would outlast the followers' patience.
const MAX_FULL_ENTRIES_IN_FLIGHT: u64 = 6;
/// About 40 decisions, which bear the cost of an entry as well as a cycle's do at ordinary rates.
const WORTHWHILE_BATCH_BYTES: usize = 8 << 10;

/// What becomes of a command while the log lives on its reserve.
pub(crate) enum Ration {
    Propose,
    Keep,
    /// Its sender repeats it until it takes effect, so copies would pile up.
    Drop,
}

/// What the leader has proposed, and is not done with.
#[derive(Clone, Copy, Default)]
pub(crate) struct InFlight {
    /// Those that are not committed.
    pub entries: u64,
    /// Of those, and of the ones that it has yet to apply.
    pub bytes: u64,
}

/// First in, first out, which keeps each server's claims in order.
#[derive(Default)]
pub(crate) struct Intake {
    /// At the leader of a fast log these precede the batches: an entry's commands that have yet to be
    /// proposed, and those from which the next are chosen.
    chosen: Vec<u8>,
    pool: Pool,
    batches: VecDeque<Vec<u8>>,
    /// These follow the batches.
    last_claims: Option<Claims>,
    /// Empty, with room to encode a command.
    scratch: Vec<u8>,
    /// Of the batches.
    bytes: usize,
    losses: u32,
    deferral: Deferral,
    /// Since the queue was last empty: when the leader first looked at it, and the most that it held.
    waits_since: Option<Time>,
    peak_bytes: usize,
    /// The cadence's, which the owner sets on every turn.
    pub scale: usize,
    /// The active one, likewise.
    pub version: Version,
}

impl Intake {
    pub fn bytes(&self) -> usize {
        self.chosen.len() + self.pool.bytes() + self.bytes
    }

    /// Counts the times that commands were lost. Servers hear of each, and send theirs again.
    pub fn losses(&self) -> u32 {
        self.losses
    }

    /// Commands that have left the queue, or their outcomes, may never arrive.
    pub fn report_loss(&mut self) {
        self.losses = self.losses.wrapping_add(1);
    }

    pub fn drop_all(&mut self) {
        if self.pop().is_some() {
            while self.pop().is_some() {}
            self.report_loss();
        }
    }

    /// Drops a command whose version is not active yet.
    pub fn push(&mut self, command: &Command) {
        if command.since() > self.version {
            return;
        }
        let mut batch = std::mem::take(&mut self.scratch);
        command.append_to(&mut batch);
        // Every voter would stop at it. Claims are many, and have just been decoded.
        if !matches!(command, Command::Claims(_))
            && Command::read_batch(&batch).any(|it| it.is_err())
        {
            tracing::error!(?command, "dropped a command that cannot be decoded");
        } else if !self.push_batch(&batch) {
            self.report_loss();
        }
        batch.clear();
        self.scratch = batch;
    }

    /// Those that follow each other from one disk become one command, which is cheaper to apply.
    pub fn push_claims(&mut self, mut new: Claims) {
        let source = |it: &Claims| (it.server, it.session, it.disk);
        match &mut self.last_claims {
            Some(last) if source(last) == source(&new) => {
                last.mark = last.mark.max(new.mark);
                last.claims.append(&mut new.claims);
            }
            _ => {
                self.encode_last_claims();
                self.last_claims = Some(new);
            }
        }
        if self.last_claims.as_ref().is_some_and(|it| it.claims.len() >= MAX_CLAIMS_PER_COMMAND) {
            self.encode_last_claims();
        }
    }

    fn encode_last_claims(&mut self) {
        let Some(mut all) = self.last_claims.take() else { return };
        let most = if unbatched() { 1 } else { MAX_CLAIMS_PER_COMMAND };
        if all.claims.len() <= most {
            // With no claim, it carries only the disk's mark.
            return self.push(&Command::Claims(all));
        }
        let mut claims = std::mem::take(&mut all.claims).into_iter().peekable();
        while claims.peek().is_some() {
            let claims = claims.by_ref().take(most).collect();
            self.push(&Command::Claims(Claims { claims, ..all }));
        }
    }

    /// Returns whether there was room.
    #[must_use]
    pub fn push_batch(&mut self, batch: &[u8]) -> bool {
        self.encode_last_claims();
        if batch.len() > MAX_BATCH_BYTES * MAX_ENTRY_SCALE
            || (self.bytes() >= MAX_QUEUED_BYTES && !unbatched())
        {
            return false;
        }
        self.append(batch);
        true
    }

    fn append(&mut self, batch: &[u8]) {
        self.bytes += batch.len();
        self.peak_bytes = self.peak_bytes.max(self.bytes);
        let most = MAX_BATCH_BYTES * self.scale.max(1);
        match self.batches.back_mut() {
            Some(last) if last.len() + batch.len() <= most && !unbatched() => {
                last.extend_from_slice(batch);
            }
            _ => self.batches.push_back(batch.to_vec()),
        }
    }

    /// The next entry's commands, joined, if they should be proposed now. They stay until [`Self::on_proposed`].
    pub fn due(
        &mut self,
        now: Time,
        in_flight: InFlight,
        cadence: &Cadence,
    ) -> Option<Cow<'_, [u8]>> {
        self.encode_last_claims();
        if self.bytes() == 0 {
            return None;
        }
        self.waits_since.get_or_insert(now);
        let (most, full_bytes) =
            (MAX_BATCH_BYTES * cadence.scale(), FULL_BATCH_BYTES * cadence.scale());
        let window = if unbatched() { 1 } else { MAX_SMALL_ENTRIES_IN_FLIGHT };
        let full = self.bytes() >= full_bytes && !unbatched();
        let has_turn = full || (in_flight.entries < window && self.turn_at(cadence) <= Some(now));
        let is_fast = cadence.scale() > 1;
        if !has_turn || (is_fast && in_flight.bytes >= most as u64 * MAX_FULL_ENTRIES_IN_FLIGHT) {
            return None;
        }
        if self.chosen.is_empty() {
            // Choosing costs the leader about as much as joining, so a short queue is left alone.
            let is_behind = is_fast && self.bytes() >= 2 * most;
            while (is_behind || self.pool.bytes() > 0)
                && let Some(batch) = self.batches.pop_front_if(|it| self.pool.add(now, it))
            {
                self.on_batch_left(&batch);
            }
            if self.pool.bytes() > 0 {
                self.chosen = self.pool.next_batch(most, self.pool.bytes() >= full_bytes);
            }
        }
        if !self.chosen.is_empty() {
            return Some(Cow::from(&self.chosen));
        }
        let batch = self.batches.front()?;
        let is_due = self.deferral.propose_at(now, batch) <= now || self.batches.len() > 1;
        is_due.then(|| join(batch).map_or(Cow::from(batch), Cow::from))
    }

    pub fn on_proposed(&mut self) {
        if std::mem::take(&mut self.chosen).is_empty() {
            self.pop_batch();
        }
    }

    fn turn_at(&self, cadence: &Cadence) -> Option<Time> {
        let is_worth_an_entry = self.peak_bytes >= WORTHWHILE_BATCH_BYTES;
        self.waits_since.map(|since| cadence.propose_at(since, is_worth_an_entry))
    }

    /// When a batch that waits becomes due.
    pub fn wake_at(&self, now: Time, cadence: &Cadence) -> Time {
        let due_at = self.deferral.deadline().max(self.turn_at(cadence));
        due_at.filter(|&at| at > now).unwrap_or(Time::NEVER)
    }

    /// A batch of the commands to propose. Those that are kept stay in order.
    pub fn ration(&mut self, judge: impl Fn(&Command) -> Ration) -> Vec<u8> {
        let mut taken = Vec::new();
        for batch in Vec::from_iter(std::iter::from_fn(|| self.pop())) {
            for command in Command::read_batch(&batch).flatten() {
                match judge(&command) {
                    Ration::Propose if taken.len() < FULL_BATCH_BYTES => {
                        command.append_to(&mut taken)
                    }
                    Ration::Propose | Ration::Keep => self.push(&command),
                    Ration::Drop => {}
                }
            }
        }
        taken
    }

    /// For a voter that does not propose them as usual.
    pub fn pop(&mut self) -> Option<Bytes> {
        self.encode_last_claims();
        if self.pool.bytes() > 0 {
            let newer = std::mem::take(&mut self.batches);
            std::mem::take(&mut self.pool).into_commands().for_each(|it| self.append(&it));
            self.batches.extend(newer);
        }
        let chosen = std::mem::take(&mut self.chosen);
        if chosen.is_empty() { self.pop_batch() } else { Some(chosen.into()) }
    }

    fn pop_batch(&mut self) -> Option<Bytes> {
        let batch = self.batches.pop_front()?;
        self.on_batch_left(&batch);
        Some(batch.into())
    }

    fn on_batch_left(&mut self, batch: &[u8]) {
        self.bytes -= batch.len();
        if self.batches.is_empty() {
            (self.waits_since, self.peak_bytes) = (None, 0);
        }
        self.deferral.start_next_batch();
    }
}

pub(crate) fn unbatched() -> bool {
    planted(Flaw::NoBatching)
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, ChunkId, Claim, ClaimKind, MAX_ID_BYTES, Mark, ServerId};

    use super::*;

    fn claims(count: u64) -> Claims {
        let chunk = Chunk::of(ChunkId::new(&"x".repeat(MAX_ID_BYTES)).unwrap(), b"").unwrap();
        let claim = |number| Claim { number, chunk: chunk.clone(), kind: ClaimKind::Holds };
        let claims = (0..count).map(claim).collect();
        Claims { server: ServerId(0), session: 1, disk: 0, mark: Mark::default(), claims }
    }

    fn entries(entries: u64) -> InFlight {
        InFlight { entries, bytes: 0 }
    }

    #[test]
    fn a_small_batch_waits_only_for_a_busy_log() {
        let (mut intake, calm) = (Intake::default(), &Cadence::default());
        // The third claim on a chunk may decide it, so it is not deferred.
        intake.push_claims(claims(3));
        assert!(intake.due(Time::ZERO, entries(0), calm).is_some());
        assert!(intake.due(Time::ZERO, entries(MAX_SMALL_ENTRIES_IN_FLIGHT), calm).is_none());
        intake.push_claims(claims(1000));
        assert!(intake.due(Time::ZERO, entries(MAX_SMALL_ENTRIES_IN_FLIGHT), calm).is_some());
    }

    #[test]
    fn small_entries_are_spaced_only_while_decisions_come_fast() {
        for (decisions_per_s, wait_ns) in [(900, 0), (2750, 1_125_000), (10_000, 4_500_000)] {
            let (mut intake, now) = (Intake::default(), Time(1_000_000_000));
            let cadence = &mut crate::cadence::tests::after(decisions_per_s);
            cadence.follow_log(now, 1, 1);
            intake.push_claims(claims(3));
            let is_due = intake.due(now, entries(0), cadence).is_some();
            let due_at = if is_due { now } else { intake.wake_at(now, cadence) };
            assert!(
                due_at.0 == now.0 + wait_ns && intake.due(due_at, entries(0), cadence).is_some()
            );
            intake.push_claims(claims(1000));
            assert!(intake.due(now, entries(0), cadence).is_some());
        }
    }

    /// As after an election, when every server repeats its claims.
    #[test]
    fn a_fast_log_proposes_little_of_a_backlog_at_once_and_loses_none_with_the_lead() {
        let (mut intake, cadence) = (Intake::default(), &crate::cadence::tests::after(100_000));
        (0..8).for_each(|server| {
            let mut all = Claims { server: ServerId(server), ..claims(10_000) };
            all.claims
                .iter_mut()
                .for_each(|it| it.chunk.size = it.number as u32 * 8 + u32::from(server));
            intake.push_claims(all);
            intake.push(&Command::Suspect(ChunkId::new("a").unwrap(), ServerId(server)));
        });
        intake.push(&Command::Expire { through: 1 });
        let (mut in_flight, mut commands) = (InFlight::default(), Vec::new());
        while let Some(batch) = intake.due(Time::ZERO, in_flight, cadence) {
            in_flight.bytes += batch.len() as u64;
            commands.extend(Command::read_batch(&batch).map(Result::unwrap));
            intake.on_proposed();
        }
        assert!((1 << 20..2 << 20).contains(&in_flight.bytes), "{}", in_flight.bytes);
        while let Some(batch) = intake.pop() {
            assert!(batch.len() <= MAX_BATCH_BYTES);
            commands.extend(Command::read_batch(&batch).map(Result::unwrap));
        }
        let mut ids = 0;
        commands.iter().for_each(|command| command.for_each_id(|_| ids += 1));
        assert_eq!(ids, 80_000);
        assert_eq!((commands.last(), intake.bytes()), (Some(&Command::Expire { through: 1 }), 0));
    }

    #[test]
    fn a_flood_is_cut_into_entries_in_order_and_bounded() {
        let mut intake = Intake::default();
        intake.push_claims(claims(200_000));
        assert!(intake.losses() > 0);
        assert!(intake.bytes() < MAX_QUEUED_BYTES + MAX_BATCH_BYTES);
        let mut numbers = Vec::new();
        while let Some(batch) = intake.pop() {
            assert!(batch.len() < chunkcast_consensus::MAX_COMMAND_BYTES);
            for command in Command::read_batch(&batch) {
                let Ok(Command::Claims(some)) = command else { panic!("not claims") };
                numbers.extend(some.claims.iter().map(|claim| claim.number));
            }
        }
        assert!(numbers.len() > 50_000 && numbers.iter().copied().eq(0..numbers.len() as u64));
    }
}
