//! How much all transfers together may have under way, so that the socket does not overflow.
//!
//! Credit that fits the socket survives any stall. But at gigabytes a second it lasts less than a round
//! trip through two hosts' naps and lanes, and little of it is ever in the socket. So a fast server grants
//! more, for as long as its socket stays far from full. A sudden stall then costs repairs.

use std::time::Duration;

use chunkcast_wire::Time;

use crate::fading::Fading;

/// The rest is for prefixes and control packets, which come unasked.
const PART_OF_SOCKET: f64 = 0.75;
/// Data and its status may spend this many seconds in the hosts. The rate is averaged over as long.
const IN_HOSTS: f64 = 0.012;
/// Smaller windows take a status for every few packets, and a loop that is behind would fall further behind.
/// So transfers take turns instead, though at least so many run at once.
const LEAST_WINDOW_BYTES: usize = 300_000;
const FEWEST_RUNNING: usize = 32;
/// A full socket is remembered for about so many seconds.
const MEMORY: f64 = 0.02;

pub struct SocketCredit {
    socket_bytes: f64,
    rate: Fading,
    most_queued: Fading,
}

impl SocketCredit {
    pub fn new(socket_bytes: usize) -> SocketCredit {
        let (rate, most_queued) = Default::default();
        SocketCredit { socket_bytes: socket_bytes as f64, rate, most_queued }
    }

    /// What was read while a run `waited` in the socket had been ahead of it there.
    pub fn on_run(&mut self, now: Time, bytes: usize, waited: Duration) {
        self.rate.add(now, bytes as f64, IN_HOSTS);
        let queued = self.rate.at(now, IN_HOSTS) * waited.as_secs_f64();
        self.most_queued.raise(now, queued, MEMORY);
    }

    /// Whether the present rate needs more credit than fits the socket.
    pub fn is_overcommitted(&self, now: Time) -> bool {
        self.rate.at(now, IN_HOSTS) * IN_HOSTS > self.socket_bytes * PART_OF_SOCKET
    }

    /// The largest window for each of so many transfers.
    pub fn for_each_of(&self, now: Time, transfers: usize) -> usize {
        (self.total(now) / transfers.max(1)).min((self.socket_bytes * PART_OF_SOCKET) as usize / 2)
    }

    /// How many transfers should share the credit at once, if the port would grant each this `window`.
    pub fn most_running(&self, now: Time, window: usize) -> usize {
        (self.total(now) / window.clamp(1, LEAST_WINDOW_BYTES)).max(FEWEST_RUNNING)
    }

    fn total(&self, now: Time) -> usize {
        let safe = self.socket_bytes * PART_OF_SOCKET;
        let empty = (1.0 - self.most_queued.at(now, MEMORY) / self.socket_bytes).max(0.0);
        safe.max(empty * self.rate.at(now, IN_HOSTS) * IN_HOSTS) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOCKET_BYTES: usize = 16 << 20;
    const TRANSFERS: usize = 32;

    /// What all transfers get after 100 ms at this rate, if the last run waited for so long.
    fn granted(mb_s: usize, waited_us: u64) -> usize {
        let (mut credit, mut now) = (SocketCredit::new(SOCKET_BYTES), Time::ZERO);
        for _ in 0..1000 {
            now += Duration::from_micros(100);
            credit.on_run(now, mb_s * 100, Duration::from_micros(100));
        }
        credit.on_run(now, 0, Duration::from_micros(waited_us));
        assert!(2 * credit.for_each_of(now, 1) < SOCKET_BYTES);
        TRANSFERS * credit.for_each_of(now, TRANSFERS)
    }

    #[test]
    fn only_a_fast_server_that_keeps_up_grants_more_than_its_socket_holds() {
        assert!(granted(5000, 100) > 2 * SOCKET_BYTES);
        assert!(granted(5000, 3000) < SOCKET_BYTES);
        assert!(granted(500, 100) < SOCKET_BYTES);
    }
}
