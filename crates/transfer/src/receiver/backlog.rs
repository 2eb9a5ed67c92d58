use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{Source, Time};

use super::Ticket;

/// The chunks that wait for the disk, and how long that takes.
#[derive(Default)]
pub struct Backlog {
    /// Tickets rise with time, so the first is the oldest.
    waiting: BTreeMap<Ticket, (Time, Source, usize)>,
    bytes: usize,
    /// Has an entry for each writer with bytes waiting.
    bytes_by_writer: BTreeMap<Source, usize>,
    smoothed: Duration,
    measured_at: Time,
}

impl Backlog {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, now: Time, ticket: Ticket, writer: Source, bytes: usize) {
        self.waiting.insert(ticket, (now, writer, bytes));
        *self.bytes_by_writer.entry(writer).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        if let Some((since, writer, bytes)) = self.waiting.remove(&ticket) {
            let of_writer = self.bytes_by_writer.entry(writer).or_default();
            *of_writer -= bytes;
            if *of_writer == 0 {
                self.bytes_by_writer.remove(&writer);
            }
            self.bytes -= bytes;
            self.smoothed = (self.remembered(now) * 3 + (now - since)) / 4;
            self.measured_at = now;
        }
    }

    /// Whether `writer` has more waiting than it would if one more writer came and all had equal parts.
    pub fn is_over_share(&self, writer: Source) -> bool {
        let share = self.bytes / (self.bytes_by_writer.len() + 1);
        self.bytes_by_writer.get(&writer).is_some_and(|&bytes| bytes > share)
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        self.waiting.first_key_value().map_or(Duration::ZERO, |(_, (since, ..))| now - *since)
    }

    pub fn expected_wait(&self, now: Time) -> Duration {
        self.remembered(now).max(self.longest_wait(now))
    }

    /// Halves every idle second, or a disk that writers avoid could never show that it has recovered.
    fn remembered(&self, now: Time) -> Duration {
        self.smoothed / (1 << (now - self.measured_at).as_secs().min(31))
    }
}
