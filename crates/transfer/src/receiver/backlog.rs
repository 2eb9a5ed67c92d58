use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::Time;

use super::Ticket;

/// The chunks that wait for the disk, and how long that takes.
#[derive(Default)]
pub struct Backlog {
    /// Tickets rise with time, so the first is the oldest.
    waiting: BTreeMap<Ticket, (Time, usize)>,
    bytes: usize,
    smoothed: Duration,
    measured_at: Time,
}

impl Backlog {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, now: Time, ticket: Ticket, bytes: usize) {
        self.waiting.insert(ticket, (now, bytes));
        self.bytes += bytes;
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        if let Some((since, bytes)) = self.waiting.remove(&ticket) {
            self.bytes -= bytes;
            self.smoothed = (self.remembered(now) * 3 + (now - since)) / 4;
            self.measured_at = now;
        }
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        self.waiting.first_key_value().map_or(Duration::ZERO, |(_, (since, _))| now - *since)
    }

    pub fn expected_wait(&self, now: Time) -> Duration {
        self.remembered(now).max(self.longest_wait(now))
    }

    /// Halves every idle second, or a disk that writers avoid could never show that it has recovered.
    fn remembered(&self, now: Time) -> Duration {
        self.smoothed / (1 << (now - self.measured_at).as_secs().min(31))
    }
}
