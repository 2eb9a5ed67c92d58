//! The queue in front of a server's disk, and the forecast of its wait that writers choose keepers by.
//!
//! The forecast is the length of the queue now, times the disk's recent time for each byte. The waits
//! of chunks that have just left the queue would describe the queue as it was a whole wait ago.
//! Writers that went by those kept filling a disk that was behind already, and kept avoiding one that
//! had run empty.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{SerialMap, Source, Time};

use super::keep::Ticket;

/// What a chunk costs the disk besides its bytes, chiefly in syncs, as a number of bytes.
const CHUNK_OVERHEAD_BYTES: usize = 256 << 10;
/// The weight of the newest step in the disk's usual step.
const SMOOTHING: f64 = 0.25;

/// The chunks that wait for the disk, and how long that takes.
#[derive(Default)]
pub struct Backlog {
    /// Tickets rise with time, so the first is the oldest.
    waiting: SerialMap<(Time, Source, usize)>,
    bytes: usize,
    /// Has an entry for each writer with bytes waiting.
    bytes_by_writer: BTreeMap<Source, usize>,
    /// A *step* is the time in which the disk finishes one chunk, or several at the same moment.
    /// These are its usual length in seconds, and the usual cost of what it finishes.
    step_seconds: f64,
    step_cost: f64,
    /// When the disk last finished a chunk, or was given one after being idle.
    step_began_at: Time,
}

impl Backlog {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, now: Time, ticket: Ticket, writer: Source, bytes: usize) {
        if self.waiting.is_empty() {
            self.step_seconds = self.step_after_idling(now);
            self.step_began_at = now;
        }
        self.waiting.insert(ticket.0, (now, writer, bytes));
        *self.bytes_by_writer.entry(writer).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        if let Some((_, writer, bytes)) = self.waiting.remove(ticket.0) {
            let of_writer = self.bytes_by_writer.entry(writer).or_default();
            *of_writer -= bytes;
            if *of_writer == 0 {
                self.bytes_by_writer.remove(&writer);
            }
            self.bytes -= bytes;
            if now > self.step_began_at {
                self.step_seconds = self.step_if_finished_at(now);
                self.step_cost *= 1.0 - SMOOTHING;
                self.step_began_at = now;
            }
            self.step_cost += SMOOTHING * (bytes + CHUNK_OVERHEAD_BYTES) as f64;
        }
    }

    /// Whether `writer` has more waiting than it would if one more writer came and all had equal parts.
    pub fn is_over_share(&self, writer: Source) -> bool {
        let share = self.bytes / (self.bytes_by_writer.len() + 1);
        self.bytes_by_writer.get(&writer).is_some_and(|&bytes| bytes > share)
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        self.waiting.first().map_or(Duration::ZERO, |(_, (since, ..))| now - *since)
    }

    /// How long a usual chunk would take if it were handed to the disk now.
    pub fn expected_wait(&self, now: Time) -> Duration {
        if self.waiting.is_empty() {
            return Duration::from_secs_f64(self.step_after_idling(now));
        }
        // A disk that has slowed down shows it before it finishes anything.
        let step_seconds = self.step_seconds.max(self.step_if_finished_at(now));
        let queued_cost = (self.bytes + CHUNK_OVERHEAD_BYTES * self.waiting.len()) as f64;
        let steps = if self.step_cost > 0.0 { queued_cost / self.step_cost } else { 0.0 };
        Duration::from_secs_f64(step_seconds * (steps + 1.0)).max(self.longest_wait(now))
    }

    fn step_if_finished_at(&self, now: Time) -> f64 {
        (1.0 - SMOOTHING) * self.step_seconds + SMOOTHING * (now - self.step_began_at).as_secs_f64()
    }

    /// Halves every idle second, or a disk that writers avoid could never show that it has recovered.
    fn step_after_idling(&self, now: Time) -> f64 {
        self.step_seconds / f64::from(1u32 << (now - self.step_began_at).as_secs().min(31))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::KeyId;

    use super::*;

    const CHUNK_BYTES: usize = 4_000_000;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn add(backlog: &mut Backlog, now: Time, tickets: std::ops::Range<u64>) {
        let writer = Source { addr: "10.0.0.1:1".parse().unwrap(), key: KeyId::default() };
        tickets.for_each(|ticket| backlog.add(now, Ticket(ticket), writer, CHUNK_BYTES));
    }

    /// A disk that has just worked through 20 chunks, at 40 ms each, by 800 ms.
    fn after_a_long_queue() -> Backlog {
        let mut backlog = Backlog::default();
        add(&mut backlog, at(0), 0..20);
        (0..20).for_each(|ticket| backlog.done(at(40 * (ticket + 1)), Ticket(ticket)));
        backlog
    }

    #[test]
    fn the_forecast_follows_the_queue_at_once() {
        let mut backlog = after_a_long_queue();
        assert!((39..=40).contains(&backlog.expected_wait(at(800)).as_millis()));
        add(&mut backlog, at(800), 20..29);
        assert!((395..=405).contains(&backlog.expected_wait(at(800)).as_millis()));
    }

    #[test]
    fn a_disk_that_stalls_shows_it_before_it_finishes_anything() {
        let mut backlog = after_a_long_queue();
        add(&mut backlog, at(800), 20..24);
        assert!(backlog.expected_wait(at(1200)) > 3 * backlog.expected_wait(at(800)));
    }
}
