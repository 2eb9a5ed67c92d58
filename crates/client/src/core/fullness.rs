//! Whether the cluster as a whole has no room, by the voters' word.

use chunkcast_wire::{ClusterMap, REPLICAS, ServerId, Time, timeouts};

#[derive(Default)]
pub struct Fullness {
    full_servers: Vec<ServerId>,
    voters_are_full: bool,
    has_changed: bool,
    /// Since when the cluster has been wholly full without a break.
    since: Option<Time>,
}

impl Fullness {
    pub fn set_full_servers(&mut self, servers: Vec<ServerId>) {
        self.full_servers = servers;
        self.has_changed = true;
    }

    pub fn set_voters_are_full(&mut self, full: bool) {
        self.has_changed |= std::mem::replace(&mut self.voters_are_full, full) != full;
    }

    /// The servers that refuse writes for want of space, if that has changed. All of them do while
    /// the voters have no room.
    pub fn take_news(&mut self, map: &ClusterMap) -> Option<Vec<ServerId>> {
        std::mem::take(&mut self.has_changed).then(|| match self.voters_are_full {
            true => map.members.keys().copied().collect(),
            false => self.full_servers.clone(),
        })
    }

    /// It is wholly full if the voters have no room, or if full disks leave too few servers for a
    /// chunk's copies.
    pub fn review(&mut self, now: Time, map: &ClusterMap) {
        let takes_writes = |server| map.members.get(server).is_some_and(|it| it.takes_writes());
        let full = self.full_servers.iter().filter(|server| takes_writes(server)).count();
        let writable = || map.members.values().filter(|it| it.takes_writes()).count();
        let is_full = self.voters_are_full || full > 0 && writable() < full + REPLICAS;
        self.since = is_full.then(|| self.since.unwrap_or(now));
    }

    /// Whether a write that began at `started_at` has waited for room for long enough.
    pub fn has_outlasted(&self, started_at: Time, now: Time) -> bool {
        self.since.is_some_and(|since| now - since.max(started_at) >= timeouts::FULL_CLUSTER)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn each_write_waits_for_two_unbroken_seconds_of_fullness() {
        let map = ClusterMap::seed("239.192.0.0:7399".parse().unwrap(), &[], &[]);
        let mut fullness = Fullness::default();
        for (at, is_full) in [(0, true), (1900, false), (2000, true), (3000, true)] {
            fullness.set_voters_are_full(is_full);
            fullness.review(ms(at), &map);
        }
        assert!(!fullness.has_outlasted(ms(0), ms(3900)));
        assert!(fullness.has_outlasted(ms(0), ms(4000)));
        assert!(!fullness.has_outlasted(ms(8000), ms(9900)));
    }
}
