//! Holding a writer back while the proofs of a majority come late.
//!
//! Writers' packets share links and processors with the voters. When those are overloaded, the log
//! slows down, writes are repeated and rerouted, and that slows it further, until it has no leader and
//! the majority looks lost. No bound for each writer prevents that, as there may be any number of
//! writers. But each sees how old the proofs are when they come, and they have waited in the same queues.
//! So that delay is a congestion signal, as in LEDBAT (RFC 6817):
//!
//! - A late proof halves a *ceiling* on the window of writes, and prompt ones raise it again. Under one
//!   write, the ceiling spaces the writes out, as in Swift (Kumar and others, SIGCOMM 2020).
//! - While a proof is overdue, the writer *pauses* and sends nothing, so that the queues drain. Without a
//!   majority none of its writes could end anyway. After repeated pauses it waits a random time more, or
//!   all writers would start again together.
//!
//! The delay may not be the writers' doing, so neither rule ever stops a writer for good.

use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::timeouts::{
    LONGEST_WRITER_PAUSE, PROOF_QUEUE_DELAY, WRITER_RESUME, WRITER_TURN,
};
use rand::Rng;

/// The weight of one small write in the window of writes. Weights are integers, so sums are exact.
pub const WEIGHT_UNITS: usize = 32;
/// The lowest ceiling, and the gap between writes at a ceiling of half a write.
const LEAST_CEILING: usize = WEIGHT_UNITS / 8;
const SPACING: Duration = Duration::from_millis(250);
/// The ceiling rises this often: at first by one of so many parts, and by one part more each time.
const RAISE_EVERY: Duration = Duration::from_millis(300);
const RAISE_PARTS: usize = 32;
/// The usual age of a proof is the least that was seen. It rises by this part of the time that passes,
/// in case the path has become longer. Any faster, and it would follow the queue that it is to measure.
const USUAL_AGE_DRIFT: u32 = 64;
/// Pauses count as repeated if they end this close together, and up to this many count.
const REPEATED_WITHIN: Duration = Duration::from_secs(3);
const MAX_REPEATS: u32 = 3;

pub struct WriterBackoff {
    /// The date of the newest proof, and when that came.
    proof: Option<(Time, Time)>,
    usual_age: Duration,
    /// In the window's weights.
    ceiling: usize,
    adjusted_at: Time,
    /// How often it has been raised since it was last lowered.
    raises: usize,
    /// When the last write was opened, and its weight.
    opened: (Time, usize),
    /// Most of the writes that were open then were large.
    pub is_among_large: bool,
    is_overdue: bool,
    /// When a proof last ended a pause, and how many pauses led up to that one.
    relieved: Option<(Time, u32)>,
    resumes_at: Time,
    /// The present or next pause begins then, and the writer has its next turn then.
    pauses_at: Time,
    turn_at: Time,
}

impl WriterBackoff {
    pub fn new() -> WriterBackoff {
        WriterBackoff {
            proof: None,
            usual_age: Duration::ZERO,
            ceiling: usize::MAX,
            adjusted_at: Time::ZERO,
            raises: 0,
            opened: (Time::ZERO, 0),
            is_among_large: false,
            is_overdue: false,
            relieved: None,
            resumes_at: Time::ZERO,
            pauses_at: Time::NEVER,
            turn_at: Time::NEVER,
        }
    }

    /// Takes the date of the newest proof, and the writer's own stall since then, which shows no queue.
    /// `open_weight` is `None` if the writer has nothing to write.
    pub fn on_proof(
        &mut self,
        now: Time,
        dated: Time,
        stalled: Duration,
        open_weight: Option<usize>,
    ) {
        let age = now - dated;
        self.usual_age = match self.proof {
            Some((known, _)) if known >= dated => return,
            Some((_, came_at)) => age.min(self.usual_age + (now - came_at) / USUAL_AGE_DRIFT),
            None => age,
        };
        self.proof = Some((dated, now));
        // An older proof cannot show what the last change did.
        if dated <= self.adjusted_at {
            return;
        }
        if age > self.usual_age + stalled + PROOF_QUEUE_DELAY {
            let Some(open_weight) = open_weight.filter(|_| self.writes_small()) else { return };
            self.ceiling = match self.ceiling > WEIGHT_UNITS {
                true => (self.ceiling.min(open_weight) / 2).max(WEIGHT_UNITS),
                false => (self.ceiling / 2).max(LEAST_CEILING),
            };
            (self.adjusted_at, self.raises) = (now, 0);
        } else if now - self.adjusted_at > RAISE_EVERY {
            (self.adjusted_at, self.raises) = (now, RAISE_PARTS.min(self.raises + 1));
            self.raise(self.ceiling.div_ceil(RAISE_PARTS).saturating_mul(self.raises));
        }
    }

    /// Only small writes hold a writer back. Large ones are few, and the servers' credit paces them.
    fn writes_small(&self) -> bool {
        self.opened.1 == WEIGHT_UNITS && !self.is_among_large
    }

    /// A write that was decided at once has met no queue, so its weight may be added.
    pub fn raise(&mut self, weight: usize) {
        self.ceiling = self.ceiling.saturating_add(weight);
    }

    /// Begins or ends a pause. The next proof is due at `due_at`, if it comes with no delay.
    pub fn review(&mut self, now: Time, due_at: Time, rng: &mut impl Rng) {
        let is_overdue = now > due_at + self.usual_age && self.writes_small();
        if std::mem::replace(&mut self.is_overdue, is_overdue) && !is_overdue {
            let recent = self.relieved.filter(|(at, _)| now - *at < REPEATED_WITHIN);
            let repeats = recent.map_or(0, |(_, repeats)| MAX_REPEATS.min(repeats + 1));
            self.relieved = Some((now, repeats));
            self.resumes_at = now + (WRITER_RESUME * ((1 << repeats) - 1)).mul_f64(rng.random());
        }
        if !is_overdue && now >= self.resumes_at {
            (self.pauses_at, self.turn_at) = (Time::NEVER, Time::NEVER);
        } else if now >= self.turn_at {
            // From when it is noticed, or a starved writer would miss its turn.
            self.pauses_at = now + WRITER_TURN;
            self.turn_at = self.pauses_at + LONGEST_WRITER_PAUSE;
        } else if self.pauses_at == Time::NEVER {
            (self.pauses_at, self.turn_at) = (now, now + LONGEST_WRITER_PAUSE);
        }
    }

    /// When the present pause ends at the latest, if there is one.
    pub fn paused_until(&self, now: Time) -> Option<Time> {
        let until = if self.is_overdue { self.turn_at } else { self.turn_at.min(self.resumes_at) };
        (self.pauses_at..until).contains(&now).then_some(until)
    }

    pub fn ceiling(&self) -> usize {
        self.ceiling
    }

    pub fn on_opened(&mut self, now: Time, weight: usize) {
        self.opened = (now, weight.min(WEIGHT_UNITS));
    }

    /// No write may be opened before this.
    pub fn next_opening(&self) -> Time {
        let (at, weight) = self.opened;
        at + SPACING.mul_f64((weight as f64 / self.ceiling as f64 - 1.0).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// Gives it a proof of this age every 100 ms. Returns for how many milliseconds it paused.
    fn run(backoff: &mut WriterBackoff, span: std::ops::Range<u64>, age: u64) -> usize {
        let rng = &mut SmallRng::seed_from_u64(1);
        let is_paused = |&now: &u64| {
            let dated = at(now / 100 * 100 - age);
            backoff.on_proof(at(now), dated, Duration::ZERO, Some(8 * WEIGHT_UNITS));
            backoff.review(at(now), dated + Duration::from_millis(300), rng);
            backoff.paused_until(at(now)).is_some()
        };
        span.filter(is_paused).count()
    }

    #[test]
    fn late_proofs_slow_a_writer_without_stopping_it_and_prompt_ones_release_it() {
        let mut backoff = WriterBackoff::new();
        backoff.on_opened(at(1000), WEIGHT_UNITS);
        assert_eq!(run(&mut backoff, 1000..2000, 10), 0);
        assert!((9000..9500).contains(&run(&mut backoff, 2000..12_000, 900)));
        backoff.on_opened(at(12_000), WEIGHT_UNITS);
        assert_eq!(backoff.next_opening(), at(13_750));
        assert_eq!(run(&mut backoff, 12_000..18_000, 10), 0);
        assert!(backoff.ceiling() > 8 * WEIGHT_UNITS);
    }

    #[test]
    fn a_path_that_was_always_long_holds_nothing_back() {
        let mut backoff = WriterBackoff::new();
        backoff.on_opened(at(1000), WEIGHT_UNITS);
        assert_eq!(run(&mut backoff, 1000..9000, 600), 0);
        assert_eq!(backoff.ceiling(), usize::MAX);
    }
}
