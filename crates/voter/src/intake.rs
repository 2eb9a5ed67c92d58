//! Commands on their way into the log.
//!
//! A follower forwards what one turn gathered. The leader proposes at once unless several entries are
//! already on their way, the batch can decide nothing (see [`Deferral`]), or the log works in
//! cycles (see [`Cadence`]). So entries are as large as the log is busy.

use std::collections::VecDeque;

use bytes::Bytes;
use chunkcast_placement::Command;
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
/// About 40 decisions, which bear the cost of an entry as well as a cycle's do at ordinary rates.
const WORTHWHILE_BATCH_BYTES: usize = 8 << 10;

/// What becomes of a command while the log lives on its reserve.
pub(crate) enum Ration {
    Propose,
    Keep,
    /// Its sender repeats it until it takes effect, so copies would pile up.
    Drop,
}

/// First in, first out, which keeps each server's claims in order.
#[derive(Default)]
pub(crate) struct Intake {
    batches: VecDeque<Vec<u8>>,
    /// These follow the batches.
    last_claims: Option<Claims>,
    /// Empty, with room to encode a command.
    scratch: Vec<u8>,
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
        self.bytes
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
        self.encode_last_claims();
        if !self.batches.is_empty() {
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
            || (self.bytes >= MAX_QUEUED_BYTES && !unbatched())
        {
            return false;
        }
        self.bytes += batch.len();
        self.peak_bytes = self.peak_bytes.max(self.bytes);
        let most = MAX_BATCH_BYTES * self.scale.max(1);
        match self.batches.back_mut() {
            Some(last) if last.len() + batch.len() <= most && !unbatched() => {
                last.extend_from_slice(batch);
            }
            _ => self.batches.push_back(batch.to_vec()),
        }
        true
    }

    /// The next batch, if it should be proposed with so many entries not yet committed.
    pub fn due(&mut self, now: Time, in_flight: u64, cadence: &Cadence) -> Option<&[u8]> {
        self.encode_last_claims();
        let window = if unbatched() { 1 } else { MAX_SMALL_ENTRIES_IN_FLIGHT };
        let full = self.bytes >= FULL_BATCH_BYTES * cadence.scale() && !unbatched();
        let batch = self.batches.front()?;
        self.waits_since.get_or_insert(now);
        let has_turn = full || (in_flight < window && self.turn_at(cadence) <= Some(now));
        let is_due =
            has_turn && (self.deferral.propose_at(now, batch) <= now || self.batches.len() > 1);
        is_due.then_some(batch)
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

    pub fn pop(&mut self) -> Option<Bytes> {
        self.encode_last_claims();
        let batch = self.batches.pop_front()?;
        self.bytes -= batch.len();
        if self.batches.is_empty() {
            (self.waits_since, self.peak_bytes) = (None, 0);
        }
        self.deferral.start_next_batch();
        Some(batch.into())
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

    #[test]
    fn a_small_batch_waits_only_for_a_busy_log() {
        let (mut intake, calm) = (Intake::default(), &Cadence::default());
        // The third claim on a chunk may decide it, so it is not deferred.
        intake.push_claims(claims(3));
        assert!(intake.due(Time::ZERO, 0, calm).is_some());
        assert!(intake.due(Time::ZERO, MAX_SMALL_ENTRIES_IN_FLIGHT, calm).is_none());
        intake.push_claims(claims(1000));
        assert!(intake.due(Time::ZERO, MAX_SMALL_ENTRIES_IN_FLIGHT, calm).is_some());
    }

    #[test]
    fn small_entries_are_spaced_only_while_decisions_come_fast() {
        for (decisions_per_s, wait_ns) in [(900, 0), (2750, 1_125_000), (10_000, 4_500_000)] {
            let (mut intake, now) = (Intake::default(), Time(1_000_000_000));
            let cadence = &mut crate::cadence::tests::after(decisions_per_s);
            cadence.follow_log(now, 1, 1);
            intake.push_claims(claims(3));
            let is_due = intake.due(now, 0, cadence).is_some();
            let due_at = if is_due { now } else { intake.wake_at(now, cadence) };
            assert!(due_at.0 == now.0 + wait_ns && intake.due(due_at, 0, cadence).is_some());
            intake.push_claims(claims(1000));
            assert!(intake.due(now, 0, cadence).is_some());
        }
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
