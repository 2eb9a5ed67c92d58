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
/// The gap that bears the cost of an entry. It falls from the first to the second over these decisions a
/// second, since a shorter one then gathers as many.
const GAP_FOR_ENTRIES: (Duration, Duration) =
    (Duration::from_millis(2), Duration::from_micros(500));
const RATES_FOR_SHORT_GAPS: Range<f64> = 110_000.0..200_000.0;
/// A longer gap pays only for many busy streams, each of which costs a read and a write.
const GAP_PER_STREAM: Duration = Duration::from_micros(50);

/// Decisions a second, over which the [scale](Cadence::scale) grows to its greatest. An entry then holds
/// up to 10 ms of claims, so even a leader that is behind finds a chunk's three in one.
const RATES_FOR_LARGE_ENTRIES: Range<f64> = 30_000.0..360_000.0;
pub(crate) const MAX_ENTRY_SCALE: usize = 12;
/// Small entries are dear, and hold the rate down that would earn larger ones. So the scale follows the
/// commits of so short a time.
const SCALE_PERIOD: Duration = Duration::from_millis(20);
/// The scale outlasts an election, after which it is needed most.
const SCALE_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Cadence {
    decisions: Coalescing,
    flood: Coalescing,
    /// The commits that have not counted for the scale yet, and since when they came.
    latest: (u64, Time),
    /// With when it was last earned.
    scale: (usize, Time),
    /// The last index of the log, that of the proposals, and when either last changed.
    indexes: (u64, u64),
    grew_at: Time,
    stream_count: u32,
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
            flood: Coalescing::new(RATES_FOR_SHORT_GAPS),
            latest: (0, Time::ZERO),
            scale: (1, Time::ZERO),
            indexes: (0, 0),
            grew_at: Time::ZERO,
            stream_count: 0,
            servers: Reading::default(),
            clients: Reading::default(),
        }
    }
}

impl Cadence {
    /// Call on every turn, with what it has committed.
    pub fn on_committed(&mut self, now: Time, chunks: u64) {
        self.decisions.count(now, chunks);
        self.flood.count(now, chunks);
        self.latest.0 += chunks;
        let span = now - self.latest.1;
        if span < SCALE_PERIOD {
            return;
        }
        let rate = std::mem::replace(&mut self.latest, (0, now)).0 as f64 / span.as_secs_f64();
        let Range { start, end } = RATES_FOR_LARGE_ENTRIES;
        let level = ((rate - start) / (end - start)).clamp(0.0, 1.0);
        let scale = 1 + (level * (MAX_ENTRY_SCALE - 1) as f64).ceil() as usize;
        if scale >= self.scale.0 || now - self.scale.1 >= SCALE_LIFE {
            self.scale = (scale, now);
        }
    }

    /// The factor on the bounds of an entry, which are meant as spans of time. Only fast links and
    /// processors can earn one above 1.
    pub fn scale(&self) -> usize {
        self.scale.0
    }

    /// Call whenever the log or the proposals may have grown.
    pub fn follow_log(&mut self, now: Time, last_index: u64, last_proposed: u64) {
        if std::mem::replace(&mut self.indexes, (last_index, last_proposed)) != self.indexes {
            self.grew_at = now;
        }
    }

    /// How many servers and busy writers use this voter.
    pub fn set_streams(&mut self, count: usize) {
        self.stream_count = count as u32;
    }

    pub fn on_heard(&mut self, crowd: Crowd) {
        match crowd {
            Crowd::Servers => self.servers.is_in_this_turn = true,
            Crowd::Clients => self.clients.is_in_this_turn = true,
        }
    }

    pub fn gap(&self) -> Duration {
        let (long, short) = GAP_FOR_ENTRIES;
        let for_entries = long - (long - short).mul_f64(self.flood.level());
        let worthwhile = for_entries.max(GAP_PER_STREAM * self.stream_count);
        worthwhile.min(GATHERINGS_PER_GAP * self.decisions.gathering())
    }

    /// When the cycle ends that was under way at `since`. Entries that keep coming put it off by
    /// one more gap at most, which is enough to bring any two voters into step.
    fn cycle_end(&self, since: Time) -> Time {
        (self.grew_at + self.gap()).clamp(since, since + 2 * self.gap())
    }

    /// When to propose a batch whose first command came at `since`. One that is worth an entry of its
    /// own need not wait for the cycle's end.
    pub fn propose_at(&self, since: Time, is_worth_an_entry: bool) -> Time {
        match self.scale() {
            1 if is_worth_an_entry => since + self.gap() / 8,
            1 => self.cycle_end(since) + self.gap() / 8,
            // Each claim that misses the entry of its chunk's others costs as much as the chunk.
            _ => self.cycle_end(since) + self.gap() / 2,
        }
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

    /// As of one second, with these commits behind it, and enough servers for the longest gap.
    pub fn after(chunks: u64) -> Cadence {
        let mut cadence = Cadence::default();
        cadence.on_committed(START, chunks);
        cadence.set_streams(86);
        cadence
    }

    #[test]
    fn only_many_servers_earn_the_longest_gap() {
        let mut cadence = after(10_000);
        let gaps = [2, 60, 900].map(|servers| {
            cadence.set_streams(servers);
            cadence.gap().as_millis()
        });
        assert_eq!(gaps, [2, 3, 4]);
    }

    #[test]
    fn a_flood_from_few_streams_has_short_cycles() {
        let gaps = [(100_000, 6), (300_000, 6), (300_000, 60)].map(|(rate, streams)| {
            let mut cadence = after(rate);
            cadence.set_streams(streams);
            cadence.gap().as_micros()
        });
        assert_eq!(gaps, [2000, 500, 3000]);
    }

    #[test]
    fn entries_grow_soon_after_a_flood_begins() {
        let mut cadence = after(0);
        cadence.on_committed(START + Duration::from_millis(25), 10_000);
        assert_eq!(cadence.scale(), MAX_ENTRY_SCALE);
    }

    #[test]
    fn entries_grow_with_the_rate_and_stay_large_through_an_election() {
        assert_eq!([10_000, 100_000, 900_000].map(|it| after(it).scale()), [1, 4, MAX_ENTRY_SCALE]);
        let mut cadence = after(900_000);
        let scales = [1, 2].map(|seconds| {
            cadence.on_committed(START + Duration::from_secs(seconds), 0);
            cadence.scale()
        });
        assert_eq!(scales, [MAX_ENTRY_SCALE, 1]);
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
