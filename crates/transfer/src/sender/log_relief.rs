//! Keeping chunks away from the voters' machines while the log is what writes wait for.
//!
//! Every write passes through the voters, but its bytes can go anywhere. A voter shares processors
//! and a port with the storage servers of its machine, so each chunk that is sent there slows all the
//! cluster's writes. That matters only when the log is the bottleneck, which small chunks can make it.
//! At other times those servers take their part, so that the disks fill evenly.
//!
//! An outage leaves the log with a backlog, and the servers beside the voters are the first to hear
//! that it is back. They would get the whole first window of every writer, and starve the voters.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::timeouts::{REPORT_LIFE, WRITE_WINDOW_DELAY};
use chunkcast_wire::{ClusterMap, ServerId, Time};

/// Relief begins when writes wait for the log for the first of these parts of [`WRITE_WINDOW_DELAY`],
/// and is whole at the second. In a saturated cluster a write takes that whole delay or more.
const SLOW_LOG: (f64, f64) = (0.4, 0.6);
/// Nothing is spared if more than one server in so many is on a voter's machine. The others then
/// never take over a quarter more than their part.
const MIN_SERVERS_PER_SPARED: usize = 5;

#[derive(Default)]
pub struct LogRelief {
    /// The servers on the voters' machines, or none if they are too large a part of the cluster.
    spared: BTreeSet<ServerId>,
    /// How long writes have lately waited for the log, and until when that counts.
    wait: Duration,
    expires_at: Time,
}

impl LogRelief {
    pub fn set_map(&mut self, map: &ClusterMap) {
        let voters = map.seats.iter().filter_map(|seat| map.location(seat.server));
        let machines: BTreeSet<_> = voters.map(|at| *at.addr.ip()).collect();
        let servers = map.members.values().map(|member| member.location);
        let beside_voters = servers.filter(|at| machines.contains(at.addr.ip()));
        self.spared = beside_voters.map(|at| at.server).collect();
        if self.spared.len() * MIN_SERVERS_PER_SPARED > map.members.len() {
            self.spared.clear();
        }
    }

    /// A batch of small chunks was decided, and `waited` so long besides the wait for its disks.
    pub fn on_decided(&mut self, now: Time, waited: Duration) {
        // Clipped, so that the few writes that outlast a fault do not count for many.
        self.wait = (self.wait * 15 + waited.min(2 * WRITE_WINDOW_DELAY)) / 16;
        self.expires_at = now + REPORT_LIFE;
    }

    /// Only the word of a server beside a voter counts. Any other may be cut off by itself.
    pub fn on_no_majority(&mut self, now: Time, server: ServerId) {
        if self.spared.contains(&server) {
            (self.wait, self.expires_at) = (2 * WRITE_WINDOW_DELAY, now + REPORT_LIFE);
        }
    }

    /// How much `server` should be avoided for the log's sake, from 0 to 1.
    pub fn urgency(&self, now: Time, server: ServerId) -> f64 {
        let (low, high) = SLOW_LOG;
        let slowness = (self.wait.div_duration_f64(WRITE_WINDOW_DELAY) - low) / (high - low);
        let applies = slowness > 0.0 && now < self.expires_at;
        if applies && self.spared.contains(&server) { slowness.min(1.0) } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, Location};

    use super::*;

    /// Two servers on each machine, of which servers 0 to 4 vote, and a log that takes `wait_ms`.
    fn relief(machines: u16, wait_ms: u64) -> LogRelief {
        let location = |number: u16| {
            let rack = number % machines;
            let addr = Addr::new([10, 0, 0, rack as u8].into(), 7000 + 2 * (number / machines));
            Location { server: ServerId(number), rack, addr }
        };
        let servers: Vec<_> = (0..2 * machines).map(location).collect();
        let voters = [0, 1, 2, 3, 4].map(ServerId);
        let mut relief = LogRelief::default();
        relief.set_map(&ClusterMap::seed(servers[0].addr, &servers, &voters));
        (0..100).for_each(|_| relief.on_decided(Time::ZERO, Duration::from_millis(wait_ms)));
        relief
    }

    #[test]
    fn a_slow_log_spares_every_server_of_a_voters_machine_and_no_other() {
        let relief = relief(40, 50);
        let urgency = |server| relief.urgency(Time::ZERO, ServerId(server));
        assert_eq!([0, 44, 5, 45].map(urgency), [1.0, 1.0, 0.0, 0.0]);
        let after = |ms| relief.urgency(Time::ZERO + Duration::from_millis(ms), ServerId(0));
        assert_eq!([1999, 2000].map(after), [1.0, 0.0]);
    }

    #[test]
    fn an_outage_counts_as_a_slow_log_for_a_while() {
        let mut relief = relief(40, 10);
        relief.on_no_majority(Time::ZERO, ServerId(5));
        assert_eq!(relief.urgency(Time::ZERO, ServerId(0)), 0.0);
        relief.on_no_majority(Time::ZERO, ServerId(44));
        assert_eq!(relief.urgency(Time::ZERO, ServerId(0)), 1.0);
        let after = |ms| relief.urgency(Time::ZERO + Duration::from_millis(ms), ServerId(0));
        assert_eq!([1999, 2000].map(after), [1.0, 0.0]);
    }

    #[test]
    fn a_quick_log_or_a_small_cluster_spares_nobody() {
        assert_eq!(relief(40, 10).urgency(Time::ZERO, ServerId(0)), 0.0);
        assert_eq!(relief(12, 50).urgency(Time::ZERO, ServerId(0)), 0.0);
    }
}
