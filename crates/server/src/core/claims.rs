//! Getting claims to the log, and matching its outcomes to them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_links::Allowance;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Chunk, Claim, ClaimKind, DiskNumber, Outcome, Time};

/// The most claims on their way at once, so that a slow log is not buried in repeats.
const MAX_UNANSWERED: usize = 1024;
/// A change of voter or leader repeats claims at once. This timer is for the rarer drop.
const REPEAT_UNANSWERED_AFTER: Duration = Duration::from_millis(700);
const MAX_PATIENCE: Duration = Duration::from_secs(8);
/// The log sends no later outcome for a damaged copy, so the server asks again.
const REPEAT_DAMAGED_AFTER: Duration = Duration::from_secs(1);
/// With many claims open, it waits this long for each, so that a ruined disk cannot flood the log.
const REPEAT_DAMAGED_GAP: Duration = Duration::from_millis(1);
/// Longer than a claim takes to expire. It covers an outcome that a voter skipped by snapshot.
const REPEAT_COUNTED_AFTER: Duration = Duration::from_secs(20);

/// The claims that have no final outcome yet, at most one for each chunk.
///
/// A repeat is a new claim with a new number, and only the newest number's outcome is heard. So a
/// release never frees a copy that a later claim rests on.
#[derive(Default)]
pub struct OpenClaims {
    claims: BTreeMap<Chunk, Open>,
    by_number: BTreeMap<u64, Chunk>,
    unsent: VecDeque<Chunk>,
    unanswered: usize,
    allowance: Allowance,
    last_number: u64,
    /// How long an answer is waited for, if that is more than usual. A repeat makes the server deaf
    /// to the earlier outcome, so with a fixed wait it would never hear a log that is slower.
    patience: Duration,
}

struct Open {
    kind: ClaimKind,
    disk: DiskNumber,
    sent: Option<Sent>,
}

struct Sent {
    number: u64,
    at: Time,
    repeat_at: Time,
    counted: bool,
}

impl OpenClaims {
    /// Replaces any open claim for the chunk.
    pub fn open(&mut self, chunk: Chunk, kind: ClaimKind, disk: DiskNumber) {
        self.close(&chunk);
        self.claims.insert(chunk.clone(), Open { kind, disk, sent: None });
        self.unsent.push_back(chunk);
    }

    /// Stops listening for the claim's outcome.
    pub fn close(&mut self, chunk: &Chunk) {
        if let Some(sent) = self.claims.remove(chunk).and_then(|open| open.sent) {
            self.by_number.remove(&sent.number);
            self.unanswered -= usize::from(!sent.counted);
        }
    }

    /// Whether the log owes an answer.
    pub fn waiting(&self) -> bool {
        self.unanswered > 0 || !self.unsent.is_empty()
    }

    /// Whether it owes more answers than it is likely to give soon.
    pub fn is_backed_up(&self, now: Time) -> bool {
        self.allowance.is_spent(now, self.unanswered + self.unsent.len())
            && !planted(Flaw::NoBatching)
    }

    /// The chunk that the outcome is about, unless a later claim has replaced this one.
    pub fn on_outcome(&mut self, now: Time, number: u64, outcome: Outcome) -> Option<Chunk> {
        let chunk = self.by_number.get(&number)?.clone();
        let spread = REPEAT_DAMAGED_GAP * self.claims.len() as u32;
        let open = self.claims.get_mut(&chunk)?;
        let sent = open.sent.as_mut()?;
        if !std::mem::replace(&mut sent.counted, true) {
            self.unanswered -= 1;
            self.allowance.on_answer(now);
            self.patience = (now - sent.at) * 2;
        }
        sent.repeat_at = now
            + match open.kind {
                ClaimKind::Holds => REPEAT_COUNTED_AFTER,
                ClaimKind::Damaged => REPEAT_DAMAGED_AFTER.max(spread),
            };
        if outcome != Outcome::Pending {
            self.close(&chunk);
        }
        Some(chunk)
    }

    /// Repeats the claims that are due by `deadline`; with [`Time::NEVER`], all, for a new route.
    pub fn repeat_due(&mut self, deadline: Time) {
        let due = self.by_number.values().filter_map(|chunk| {
            let open = &self.claims[chunk];
            let sent = open.sent.as_ref().filter(|sent| sent.repeat_at <= deadline)?;
            if !sent.counted {
                self.patience = self.patience.max((sent.repeat_at - sent.at) * 2);
            }
            Some((chunk.clone(), open.kind, open.disk))
        });
        for (chunk, kind, disk) in due.collect::<Vec<_>>() {
            self.open(chunk, kind, disk);
        }
        if deadline == Time::NEVER {
            self.patience = Duration::ZERO;
        }
    }

    /// Numbers the claims that may be sent now, for as long as they are of one disk.
    pub fn take_batch(&mut self, now: Time) -> Option<(DiskNumber, Vec<Claim>)> {
        let (mut disk, mut batch) = (None, Vec::new());
        while self.unanswered < MAX_UNANSWERED
            && let Some(chunk) = self.unsent.pop_front()
        {
            let Some(open @ Open { sent: None, .. }) = self.claims.get_mut(&chunk) else {
                continue;
            };
            if *disk.get_or_insert(open.disk) != open.disk {
                self.unsent.push_front(chunk);
                break;
            }
            self.last_number += 1;
            self.unanswered += 1;
            let number = self.last_number;
            let repeat_at = now + self.patience.clamp(REPEAT_UNANSWERED_AFTER, MAX_PATIENCE);
            open.sent = Some(Sent { number, at: now, repeat_at, counted: false });
            self.by_number.insert(number, chunk.clone());
            batch.push(Claim { number, chunk, kind: open.kind });
        }
        Some((disk?, batch))
    }
}

#[cfg(test)]
mod tests {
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
        claims.repeat_due(Time::NEVER);
        assert_eq!(claims.on_outcome(Time::ZERO, first, Outcome::Expired), None);
        let second = batch(&mut claims, Time::ZERO)[0].number;
        assert!(second > first);
        assert_eq!(claims.on_outcome(Time::ZERO, second, Outcome::Expired), Some(chunk(1)));
        assert!(!claims.waiting());
    }

    #[test]
    fn only_so_many_claims_are_unanswered_at_once() {
        let mut claims = OpenClaims::default();
        (0..=MAX_UNANSWERED).for_each(|n| claims.open(chunk(n), ClaimKind::Holds, 0));
        assert_eq!(batch(&mut claims, Time::ZERO).len(), MAX_UNANSWERED);
        assert_eq!(batch(&mut claims, Time::ZERO), []);
        claims.on_outcome(Time::ZERO, 1, Outcome::Pending);
        assert_eq!(batch(&mut claims, Time::ZERO).len(), 1);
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
    fn a_log_that_is_slower_than_the_repeats_is_still_heard() {
        let mut claims = OpenClaims::default();
        claims.open(chunk(1), ClaimKind::Holds, 0);
        run(&mut claims, Duration::from_secs(2), Outcome::Conflict);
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
