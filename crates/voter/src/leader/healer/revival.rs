//! Giving chunks that were put last their rank back, when what kept them from healing may have passed.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::{ChunkId, ServerId, Time};

use crate::survey::Backlog;

/// The leader does not see every obstacle go, so it tries a few chunks now and then.
const PROBE_EVERY: Duration = Duration::from_secs(10);
const PROBES: usize = 4;

#[derive(Default)]
pub(super) struct Revival {
    servers_up: BTreeSet<ServerId>,
    /// The chunks that were put last before this are due for another try.
    hope_since: Option<Time>,
    probes: Vec<ChunkId>,
    probe_at: Time,
}

impl Revival {
    pub fn on_changed(&mut self, now: Time, id: &ChunkId) {
        if self.probes.contains(id) {
            self.probes.clear();
            self.hope_since = Some(now);
        }
    }

    pub fn tick(&mut self, now: Time, servers_up: BTreeSet<ServerId>, backlog: &mut Backlog) {
        if !servers_up.is_subset(&self.servers_up) {
            self.hope_since = Some(now);
        }
        self.servers_up = servers_up;
        // With nothing ahead of them, they are tried anyway.
        if backlog.next_due() != Some(Time::ZERO) {
            return;
        }
        if let Some(since) = self.hope_since {
            self.hope_since.take_if(|_| backlog.revive(now, since, usize::MAX).is_empty());
        } else if now >= self.probe_at {
            (self.probes, self.probe_at) = (backlog.revive(now, now, PROBES), now + PROBE_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_placement::Condition;

    use super::*;

    /// After how many ticks ten last copies, which had failed, are tried beside endless other work.
    fn ticks_to_heal(servers_up: &[u16]) -> u64 {
        let (mut revival, mut backlog) = (Revival::default(), Backlog::default());
        revival.probe_at = Time::ZERO + PROBE_EVERY;
        let other = ChunkId::new("other").unwrap();
        backlog.set(other.clone(), Condition::Short(2));
        for id in (0..10).map(|n| ChunkId::new(&n.to_string()).unwrap()) {
            backlog.set(id.clone(), Condition::Short(1));
            backlog.postpone(Time::ZERO, &id);
        }
        let has_healed = |tick: &u64| {
            let now = Time::ZERO + Duration::from_secs(*tick);
            revival.tick(now, servers_up.iter().copied().map(ServerId).collect(), &mut backlog);
            for id in Vec::from_iter(backlog.upcoming().take_while(|&it| *it != other).cloned()) {
                revival.on_changed(now, &id);
                backlog.set(id, Condition::Settled);
            }
            backlog.counts()[1] == 0
        };
        (1..100).find(has_healed).expect("they stay last")
    }

    #[test]
    fn last_copies_go_first_again_when_a_server_returns_or_one_of_them_heals() {
        assert_eq!([ticks_to_heal(&[7]), ticks_to_heal(&[])], [3, 12]);
    }
}
