//! Working in cycles while the log is busy.
//!
//! An entry costs two dozen messages, five fsyncs and five signatures, whatever it holds, and a claim
//! that comes alone wakes two threads. So a busy log has one entry in each cycle:
//!
//! 1. After an entry, every voter leaves its servers' claims in their sockets for a *gap*.
//! 2. All got that entry together, so all read and forward together.
//! 3. The leader waits a little for the last of them, and proposes.
//!
//! A claim thus waits once. Nothing delays what voters say to each other, or a commit. The gap follows
//! the rate of commits, which all voters see alike, and is zero at the rates of lone writes.

use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{Coalescing, Crowd, GatherUntil, Time};

/// Decisions a second, over which the gap grows from nothing to its longest.
const DECISION_RATES: Range<f64> = 1000.0..8000.0;
/// So the longest gap is 4 ms.
const GATHERINGS_PER_GAP: u32 = 4;

pub(crate) struct Cadence {
    decisions: Coalescing,
    /// The last index of the log, that of the proposals, and when either last changed.
    indexes: (u64, u64),
    grew_at: Time,
    servers: Reading,
    clients: Reading,
}

#[derive(Default)]
struct Reading {
    is_in_this_turn: bool,
    /// The last two turns that read from the crowd, the newest first.
    at: [Time; 2],
}

impl Default for Cadence {
    fn default() -> Cadence {
        Cadence {
            decisions: Coalescing::new(DECISION_RATES),
            indexes: (0, 0),
            grew_at: Time::ZERO,
            servers: Reading::default(),
            clients: Reading::default(),
        }
    }
}

impl Cadence {
    /// Call on every turn, with what it has committed.
    pub fn on_committed(&mut self, now: Time, chunks: u64) {
        self.decisions.count(now, chunks);
    }

    /// Call whenever the log or the proposals may have grown.
    pub fn follow_log(&mut self, now: Time, last_index: u64, last_proposed: u64) {
        if std::mem::replace(&mut self.indexes, (last_index, last_proposed)) != self.indexes {
            self.grew_at = now;
        }
    }

    pub fn on_heard(&mut self, crowd: Crowd) {
        match crowd {
            Crowd::Servers => self.servers.is_in_this_turn = true,
            Crowd::Clients => self.clients.is_in_this_turn = true,
        }
    }

    pub fn gap(&self) -> Duration {
        GATHERINGS_PER_GAP * self.decisions.gathering()
    }

    /// When the cycle ends that was under way at `since`. Entries that keep coming put it off by
    /// one more gap at most, which is enough to bring any two voters into step.
    fn cycle_end(&self, since: Time) -> Time {
        (self.grew_at + self.gap()).clamp(since, since + 2 * self.gap())
    }

    /// When to propose a batch whose first command came at `since`. One that is worth an entry of its
    /// own need not wait for the cycle's end.
    pub fn propose_at(&self, since: Time, is_worth_an_entry: bool) -> Time {
        (if is_worth_an_entry { since } else { self.cycle_end(since) }) + self.gap() / 8
    }

    /// Call at the end of every turn.
    pub fn gather_until(&mut self, now: Time) -> GatherUntil {
        for reading in [&mut self.servers, &mut self.clients] {
            if std::mem::take(&mut reading.is_in_this_turn) {
                reading.at = [now, reading.at[0]];
            }
        }
        let ([claimed_at, _], [asked_at, asked_before]) = (self.servers.at, self.clients.at);
        // A client's question is on the path of its write, so only a dense stream of them gathers.
        let pause = Some(self.decisions.gathering()).filter(|&it| asked_at - asked_before < it);
        GatherUntil {
            servers: self.cycle_end(claimed_at).max(claimed_at + self.gap()),
            clients: asked_at + pause.unwrap_or_default(),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const START: Time = Time(1_000_000_000);

    /// As of one second, with these commits behind it.
    pub fn after(chunks: u64) -> Cadence {
        let mut cadence = Cadence::default();
        cadence.on_committed(START, chunks);
        cadence
    }

    #[test]
    fn lone_writes_wait_for_nothing() {
        for mut cadence in [after(900), after(200)] {
            cadence.follow_log(START, 1, 1);
            Crowd::ALL.into_iter().for_each(|crowd| cadence.on_heard(crowd));
            assert_eq!(cadence.gather_until(START).due(START).count(), Crowd::ALL.len());
            assert_eq!(cadence.propose_at(START, false), START);
        }
    }

    /// Each has claims whenever it reads, and those make an entry 0.3 ms later.
    #[test]
    fn voters_fall_into_step_from_any_offset() {
        let step = Duration::from_micros(100);
        for offset in 0..40 {
            let mut voters = [0, offset].map(|first| (after(10_000), first, Vec::new()));
            for tick in 0..400 {
                let now = START + step * tick;
                let reads = voters.iter().flat_map(|(.., reads)| reads);
                let index = reads.filter(|&&read| read + 3 <= tick).count() as u64;
                for (cadence, first, reads) in &mut voters {
                    cadence.follow_log(now, index, index);
                    if tick == *first || tick > *first && cadence.gather_until(now).servers <= now {
                        cadence.on_heard(Crowd::Servers);
                        assert!(cadence.gather_until(now).servers >= now + cadence.gap());
                        reads.push(tick);
                    }
                }
            }
            let [(.., one), (.., other)] = voters;
            assert!(one.len() > 7 && one.last() == other.last(), "{one:?} {other:?}");
        }
    }

    #[test]
    fn a_log_that_never_stops_growing_starves_no_server() {
        let mut cadence = after(10_000);
        cadence.on_heard(Crowd::Servers);
        cadence.gather_until(START);
        let late = START + 2 * cadence.gap();
        cadence.follow_log(late, 9, 9);
        assert!(late > START && cadence.gather_until(late).servers <= late);
    }
}
