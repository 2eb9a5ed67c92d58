//! The queue in front of a server's disk, and the forecast of its wait that writers choose keepers by.
//!
//! The forecast is the length of the queue now, times the disk's recent time for each byte. The waits
//! of chunks that have just left the queue would describe the queue as it was a whole wait ago.
//! Writers that went by those kept filling a disk that was behind already, and kept avoiding one that
//! had run empty.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{DiskClass, MAX_CHUNK_BYTES, SerialMap, Source, Time};

use super::crowd::{Tenant, tenant_of};
use super::keep::Ticket;

/// What a chunk costs the disk besides its bytes, chiefly in syncs, as a number of bytes.
pub const CHUNK_OVERHEAD_BYTES: usize = 256 << 10;
/// The weight of the newest step in the disk's usual step.
const SMOOTHING: f64 = 0.25;

/// The chunks that wait for the disk, and how long that takes.
#[derive(Default)]
pub struct Backlog {
    pub disk_class: DiskClass,
    /// Tickets rise with time, so the first is the oldest.
    waiting: SerialMap<(Time, Source, usize, u64)>,
    bytes: usize,
    /// Has an entry for each writer with bytes waiting.
    bytes_by_writer: BTreeMap<Source, usize>,
    /// For each beamline that writes: the cost of its waiting chunks, and the turn of its last one.
    tenants: BTreeMap<Tenant, (usize, u64)>,
    /// The highest turn that has been served.
    served_turn: u64,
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

    /// Returns the chunk's turn, which is where it would end under fair queueing. So of two beamlines that are
    /// both under their shares, the one with the smaller chunks goes first.
    pub fn add(&mut self, now: Time, ticket: Ticket, writer: Source, bytes: usize) -> u64 {
        if self.waiting.is_empty() {
            self.step_seconds = self.step_after_idling(now);
            self.step_began_at = now;
        }
        let least = self.least_turn();
        let (cost, last_turn) = self.tenants.entry(tenant_of(writer.key)).or_default();
        *cost += bytes + CHUNK_OVERHEAD_BYTES;
        let turn = least.max(*last_turn) + bytes.max(crate::LEAST_BURST_BYTES as usize) as u64;
        *last_turn = turn;
        self.waiting.insert(ticket.0, (now, writer, bytes, turn));
        *self.bytes_by_writer.entry(writer).or_default() += bytes;
        self.bytes += bytes;
        turn
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        if let Some((_, writer, bytes, turn)) = self.waiting.remove(ticket.0) {
            self.served_turn = self.served_turn.max(turn);
            let (cost, _) = self.tenants.entry(tenant_of(writer.key)).or_default();
            *cost -= bytes + CHUNK_OVERHEAD_BYTES;
            let least = self.least_turn();
            self.tenants.retain(|_, &mut (cost, last_turn)| cost > 0 || last_turn > least);
            let of_writer = self.bytes_by_writer.entry(writer).or_default();
            *of_writer -= bytes;
            if *of_writer == 0 {
                self.bytes_by_writer.remove(&writer);
            }
            self.bytes -= bytes;
            // The news of one cycle of a hard disk takes a few turns to come.
            if now > self.step_began_at + self.disk_class.cycle() / 16 {
                self.step_seconds = self.step_if_finished_at(now);
                self.step_cost *= 1.0 - SMOOTHING;
                self.step_began_at = now;
            }
            self.step_cost += SMOOTHING * (bytes + CHUNK_OVERHEAD_BYTES) as f64;
        }
    }

    pub fn has_chunks_of(&self, writer: Source) -> bool {
        self.bytes_by_writer.contains_key(&writer)
    }

    /// Whether `writer` has more waiting than it would if one more writer came and all had equal parts.
    pub fn is_over_share(&self, writer: Source) -> bool {
        let share = self.bytes / (self.bytes_by_writer.len() + 1);
        self.bytes_by_writer.get(&writer).is_some_and(|&bytes| bytes > share)
    }

    /// Whether the writer's beamline is under its share in that sense. Its chunks pass most of the queue.
    pub fn is_mostly_of_others(&self, writer: Source) -> bool {
        let own = self.tenants.get(&tenant_of(writer.key)).map_or(0, |&(cost, _)| cost);
        own * (self.tenants.len() + 1) < self.cost()
    }

    /// A beamline that uses less than its share falls behind the others, and so passes them. It can save
    /// up for one chunk of the largest size.
    fn least_turn(&self) -> u64 {
        self.served_turn.saturating_sub(MAX_CHUNK_BYTES as u64)
    }

    fn cost(&self) -> usize {
        self.bytes + CHUNK_OVERHEAD_BYTES * self.waiting.len()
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
        let steps = if self.step_cost > 0.0 { self.cost() as f64 / self.step_cost } else { 0.0 };
        Duration::from_secs_f64(step_seconds * (steps + 1.0)).max(self.longest_wait(now))
    }

    /// The same for a chunk of this writer, which passes the chunks of other beamlines that have later turns.
    pub fn expected_wait_of(&self, now: Time, writer: Source) -> Duration {
        let (all, own) = (self.expected_wait(now), self.tenants.get(&tenant_of(writer.key)));
        let turn = self.least_turn().max(own.map_or(0, |&(_, last_turn)| last_turn));
        let passed = self.tenants.values().map(|&(cost, last_turn)| {
            cost.min(last_turn.saturating_sub(turn).try_into().unwrap_or(usize::MAX))
        });
        let passed = passed.sum::<usize>() as f64 / (self.cost() as f64 + self.step_cost).max(1.0);
        all - all.mul_f64(passed.min(1.0))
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
        tickets.for_each(|ticket| _ = backlog.add(now, Ticket(ticket), writer, CHUNK_BYTES));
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
    fn a_modest_beamline_passes_the_queue_and_one_beamline_keeps_its_order() {
        let (mut backlog, addr) = (Backlog::default(), "10.0.0.1:1".parse().unwrap());
        let of = |beamline, number| Source { addr, key: KeyId::limited(beamline, number, true) };
        let greedy =
            |number| backlog.add(at(0), Ticket(number), of("a", number as u32), CHUNK_BYTES);
        let turns = Vec::from_iter((0..40).map(greedy));
        assert!(turns.is_sorted());
        (0..20).for_each(|ticket| backlog.done(at(1), Ticket(ticket)));
        assert!(
            backlog.is_mostly_of_others(of("b", 1)) && !backlog.is_mostly_of_others(of("a", 99))
        );
        assert!(backlog.add(at(1), Ticket(40), of("b", 1), CHUNK_BYTES) < turns[20]);
    }

    #[test]
    fn the_forecast_for_a_modest_beamline_leaves_out_what_it_passes() {
        let (mut backlog, addr) = (after_a_long_queue(), "10.0.0.1:1".parse().unwrap());
        let of = |beamline| Source { addr, key: KeyId::limited(beamline, 1, true) };
        (20..29).for_each(|ticket| _ = backlog.add(at(800), Ticket(ticket), of("a"), CHUNK_BYTES));
        let all = backlog.expected_wait(at(800));
        assert_eq!(backlog.expected_wait_of(at(800), of("a")), all);
        assert!(backlog.expected_wait_of(at(800), of("b")) < all / 4);
    }

    #[test]
    fn a_disk_that_stalls_shows_it_before_it_finishes_anything() {
        let mut backlog = after_a_long_queue();
        add(&mut backlog, at(800), 20..24);
        assert!(backlog.expected_wait(at(1200)) > 3 * backlog.expected_wait(at(800)));
    }
}
