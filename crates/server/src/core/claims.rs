//! Getting claims to the log, and matching its outcomes to them.
//!
//! A claim is sent once. The stream to the voter is reliable, and a voter announces it whenever it
//! may have lost something, so no timer repeats a claim that the log has yet to answer. However slow
//! the log is, a waiting claim costs only its memory.

use std::time::Duration;

use ahash::HashMap;
use chunkcast_links::ClaimWindow;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Chunk, Claim, ClaimKind, DiskNumber, LogQueue, Outcome, SerialMap, Time, timeouts,
};

use super::claim_numbers::{ClaimNumbers, serial_of};

/// With many claims open, a damaged copy waits this long for each of them before it is claimed
/// again, so that a ruined disk cannot flood the log.
const DAMAGED_CLAIM_GAP: Duration = Duration::from_millis(1);

/// The claims that have no final outcome yet, at most one for each chunk.
///
/// A repeat is a new claim with a new number, and only the newest number's outcome is heard. So a
/// release never frees a copy that a later claim rests on.
#[derive(Default)]
pub struct OpenClaims {
    /// The number of each chunk's claim. It is never iterated, so its order cannot change a run.
    numbers: HashMap<Chunk, u64>,
    /// Each claim is in one of these three, by number. They are sent in the order of their numbers.
    unsent: SerialMap<Open>,
    /// With the time at which each was sent.
    unanswered: SerialMap<(Open, Time)>,
    /// Those that the log has counted, with the time at which to ask about each again.
    pending: SerialMap<(Open, Time)>,
    pub window: ClaimWindow,
    pub log_queue: LogQueue,
    last_number: u64,
    /// What the log knows them by.
    sent: ClaimNumbers,
}

struct Open {
    chunk: Chunk,
    kind: ClaimKind,
    disk: DiskNumber,
}

impl OpenClaims {
    /// Replaces any open claim for the chunk.
    pub fn open(&mut self, chunk: Chunk, kind: ClaimKind, disk: DiskNumber) {
        self.last_number += 1;
        if let Some(replaced) = self.numbers.insert(chunk.clone(), self.last_number) {
            self.forget(replaced);
        }
        self.unsent.insert(self.last_number, Open { chunk, kind, disk });
    }

    /// Stops listening for the claim's outcome.
    pub fn close(&mut self, chunk: &Chunk) {
        if let Some(number) = self.numbers.remove(chunk) {
            self.forget(number);
        }
    }

    fn forget(&mut self, number: u64) {
        self.unsent.remove(number);
        self.unanswered.remove(number);
        self.pending.remove(number);
    }

    /// The highest number that the log can have seen.
    pub fn last_sent(&self) -> u64 {
        self.sent.last()
    }

    /// Whether an outcome with this number shows that the server has forgotten claims.
    pub fn is_unknown(&self, number: u64) -> bool {
        self.sent.is_unknown(number)
    }

    /// Whether the log owes an answer.
    pub fn waiting(&self) -> bool {
        !self.unanswered.is_empty() || !self.unsent.is_empty()
    }

    /// Whether it owes more answers than it is likely to give soon.
    pub fn is_backed_up(&self, now: Time) -> bool {
        self.is_backed_up_by(now, 1)
    }

    /// Whether it owes twice that many.
    pub fn is_far_backed_up(&self, now: Time) -> bool {
        self.is_backed_up_by(now, 2)
    }

    fn is_backed_up_by(&self, now: Time, times: usize) -> bool {
        let oldest_sent_at = self.unanswered.first().map(|(_, &(_, at))| at);
        let waiting = self.unanswered.len() + self.unsent.len();
        self.window.is_backed_up(now, waiting / times, oldest_sent_at) && !planted(Flaw::NoBatching)
    }

    /// The chunk that the outcome is about, unless a later claim has replaced this one.
    pub fn on_outcome(&mut self, now: Time, number: u64, outcome: Outcome) -> Option<Chunk> {
        self.sent.settle_through(number);
        let number = serial_of(number);
        let first_answer = self.unanswered.remove(number);
        if let Some((_, sent_at)) = &first_answer {
            self.window.on_answer(now);
            self.log_queue.on_answer(now, now - *sent_at);
        }
        let (open, _) = first_answer.or_else(|| self.pending.remove(number))?;
        if outcome != Outcome::Pending {
            self.numbers.remove(&open.chunk);
            return Some(open.chunk);
        }
        let pause = match open.kind {
            ClaimKind::Holds | ClaimKind::Leftover | ClaimKind::Replaces(_) => {
                timeouts::PENDING_CLAIM
            }
            // The log sends no later outcome for these.
            ClaimKind::Damaged
            | ClaimKind::Absent
            | ClaimKind::Inherited { .. }
            | ClaimKind::Marked { .. }
            | ClaimKind::Superseded => {
                timeouts::DAMAGED_CLAIM.max(DAMAGED_CLAIM_GAP * self.numbers.len() as u32)
            }
        };
        let chunk = open.chunk.clone();
        self.pending.insert(number, (open, now + pause));
        Some(chunk)
    }

    /// Asks again about the claims that the log has left pending for long.
    pub fn repeat_due(&mut self, now: Time) {
        for (Open { chunk, kind, disk }, _) in self.pending.remove_where(|(_, at)| *at <= now) {
            self.open(chunk, kind, disk);
        }
    }

    /// Makes every claim anew, oldest first. Call when claims or outcomes may have been lost.
    pub fn repeat_all(&mut self) {
        let sent = [&mut self.pending, &mut self.unanswered].map(|it| it.remove_where(|_| true));
        let sent = sent.into_iter().flatten().map(|(open, _)| open);
        let all = sent.chain(self.unsent.remove_where(|_| true));
        for Open { chunk, kind, disk } in all {
            self.open(chunk, kind, disk);
        }
    }

    /// The same, when a session has begun or ended.
    pub fn repeat_as_leftovers(&mut self) {
        self.repeat_all();
        for Open { chunk, kind, disk } in self.unsent.remove_where(|_| true) {
            self.open(
                chunk,
                if kind == ClaimKind::Holds { ClaimKind::Leftover } else { kind },
                disk,
            );
        }
    }

    /// Takes the claims that the window lets out now, for as long as they are of one disk.
    pub fn take_batch(&mut self, now: Time) -> Option<(DiskNumber, Vec<Claim>)> {
        let disk = self.unsent.first()?.1.disk;
        let limit = self.window.limit(now);
        let mut batch = Vec::new();
        while self.unanswered.len() < limit
            && self.unsent.first().is_some_and(|(_, next)| next.disk == disk)
            && let Some((number, open)) = self.unsent.pop_first()
        {
            batch.push(Claim {
                number: self.sent.next(number, &open.chunk),
                chunk: open.chunk.clone(),
                kind: open.kind,
            });
            self.unanswered.insert(number, (open, now));
        }
        (!batch.is_empty()).then_some((disk, batch))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::core::tests::chunk;

    fn batch(claims: &mut OpenClaims, now: Time) -> Vec<Claim> {
        claims.take_batch(now).unwrap_or_default().1
    }

    #[test]
    fn the_release_of_an_earlier_claim_is_not_heard() {
        let mut claims = OpenClaims::default();
        claims.open(chunk(1), ClaimKind::Holds, 0);
        let first = batch(&mut claims, Time::ZERO)[0].number;
        claims.repeat_all();
        assert_eq!(claims.on_outcome(Time::ZERO, first, Outcome::Expired), None);
        let second = batch(&mut claims, Time::ZERO)[0].number;
        assert!(second > first);
        assert_eq!(claims.on_outcome(Time::ZERO, second, Outcome::Expired), Some(chunk(1)));
        assert!(!claims.waiting());
    }

    #[test]
    fn a_backlog_stays_in_the_server_and_leaves_as_the_log_answers() {
        let mut claims = OpenClaims::default();
        (0..10_000).for_each(|n| claims.open(chunk(n), ClaimKind::Holds, 0));
        let window = ClaimWindow::default().limit(Time::ZERO);
        let sent = batch(&mut claims, Time::ZERO);
        assert_eq!(sent.len(), window);
        assert_eq!(batch(&mut claims, Time::ZERO), []);
        claims.on_outcome(Time::ZERO, sent[0].number, Outcome::Pending);
        assert_eq!(batch(&mut claims, Time::ZERO).len(), 2);
        claims.repeat_all();
        assert_eq!(batch(&mut claims, Time::ZERO)[0].chunk, chunk(0), "the oldest goes first");
    }

    /// Runs `claims` against a log that gives each claim `outcome` after `delay`. Returns how many
    /// claims were sent in a minute.
    fn run(claims: &mut OpenClaims, delay: Duration, outcome: Outcome) -> usize {
        let (mut in_flight, mut sent) = (VecDeque::new(), 0);
        for step in 0..600 {
            let now = Time::ZERO + Duration::from_millis(100) * step;
            while let Some((_, number)) = in_flight.pop_front_if(|(at, _)| *at <= now) {
                claims.on_outcome(now, number, outcome);
            }
            claims.repeat_due(now);
            let batch = batch(claims, now);
            sent += batch.len();
            in_flight.extend(batch.iter().map(|claim| (now + delay, claim.number)));
        }
        sent
    }

    #[test]
    fn a_claim_is_sent_once_however_slow_the_log_is() {
        let mut claims = OpenClaims::default();
        claims.open(chunk(1), ClaimKind::Holds, 0);
        assert_eq!(run(&mut claims, Duration::from_secs(50), Outcome::Conflict), 1);
        assert!(!claims.waiting());
    }

    #[test]
    fn many_damaged_copies_do_not_flood_the_log() {
        let mut claims = OpenClaims::default();
        (0..10_000).for_each(|n| claims.open(chunk(n), ClaimKind::Damaged, 0));
        let sent = run(&mut claims, Duration::ZERO, Outcome::Pending);
        assert!(sent <= 10_000 + 60 * 1000, "{sent}");
    }
}
