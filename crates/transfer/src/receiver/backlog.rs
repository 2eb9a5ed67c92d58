use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::Time;

use super::Ticket;

/// A trial of a slow disk costs some writer a slow write. Rarer trials leave a mended disk idle.
const HALF_LIFE_SECONDS: u64 = 2;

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
            let (took, remembered) = (now - since, self.remembered(now));
            if took > remembered * 2 {
                // Believed at once: each further proof would be another writer's slow write.
                self.smoothed = (remembered + took * 3) / 4;
            } else {
                self.smoothed = (remembered * 3 + took) / 4;
            }
            self.measured_at = now;
        }
    }

    pub fn longest_wait(&self, now: Time) -> Duration {
        self.waiting.first_key_value().map_or(Duration::ZERO, |(_, (since, _))| now - *since)
    }

    pub fn expected_wait(&self, now: Time) -> Duration {
        self.remembered(now).max(self.longest_wait(now))
    }

    /// Fades while idle, or a disk that writers avoid could never show that it has recovered.
    fn remembered(&self, now: Time) -> Duration {
        let half_lives = (now - self.measured_at).as_secs() / HALF_LIFE_SECONDS;
        self.smoothed / (1 << half_lives.min(31))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_stays_slow_is_tried_once_in_each_half_life() {
        let (mut backlog, mut now, mut trials) = (Backlog::default(), Time::ZERO, 0);
        while now < Time::ZERO + Duration::from_secs(60) {
            if backlog.expected_wait(now) < Duration::from_millis(25) {
                trials += 1;
                backlog.add(now, Ticket(trials), 1);
                backlog.done(now + Duration::from_millis(60), Ticket(trials));
            }
            now += Duration::from_millis(100);
        }
        assert!((20..=30).contains(&trials), "{trials}");
    }
}
