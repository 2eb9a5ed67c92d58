//! Whom a read asks when no voter has a majority's word.
//!
//! A few hundred reads that each asked 600 servers would flood a cluster just when it has to elect
//! a leader. So a read asks the servers that a write of its ID would have gone to, and takes turns
//! with the client's other reads at asking all the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::{ServerId, Time};

pub const ROUND_EVERY: Duration = Duration::from_millis(100);
/// A read gives up after asking the likely servers this often, and the rest the second number.
const ROUNDS: u8 = 6;
const SWEEPS: u8 = 2;
/// In a cluster of up to this many servers, all count as likely.
const FEW_SERVERS: usize = 32;
/// The time that each question of a sweep takes from a client's [`Sweeps`].
const SWEEP_TIME_PER_SERVER: Duration = Duration::from_micros(200);

/// When any of a client's reads may next sweep the cluster.
#[derive(Default)]
pub struct Sweeps {
    next_at: Time,
}

#[derive(Default)]
pub struct Canvass {
    rounds: u8,
    sweeps: u8,
    /// Servers that have said that they have no copy.
    empty_handed: BTreeSet<ServerId>,
}

impl Canvass {
    pub fn rule_out(&mut self, server: ServerId) {
        self.empty_handed.insert(server);
    }

    pub fn is_exhausted(&self) -> bool {
        self.rounds >= ROUNDS && self.sweeps >= SWEEPS
    }

    /// The servers to ask in the next round.
    pub fn round(
        &mut self,
        now: Time,
        likely: impl Iterator<Item = ServerId>,
        all: impl ExactSizeIterator<Item = ServerId>,
        sweeps: &mut Sweeps,
    ) -> BTreeSet<ServerId> {
        self.rounds = self.rounds.saturating_add(1);
        if all.len() <= FEW_SERVERS {
            self.sweeps = SWEEPS;
            return all.collect();
        }
        let unsure = |server: &ServerId| !self.empty_handed.contains(server);
        if self.rounds > 1 && self.sweeps < SWEEPS && now >= sweeps.next_at {
            let servers: BTreeSet<_> = all.filter(unsure).collect();
            self.sweeps += 1;
            sweeps.next_at = now + SWEEP_TIME_PER_SERVER * servers.len() as u32;
            servers
        } else if self.rounds <= ROUNDS {
            likely.filter(unsure).collect()
        } else {
            BTreeSet::new()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_read_asks_every_server_in_the_end_but_not_all_at_once() {
        let mut reads: Vec<_> = (0..20).map(|_| (Canvass::default(), BTreeSet::new())).collect();
        let (mut now, mut sweeps) = (Time::ZERO, Sweeps::default());
        while reads.iter().any(|(read, _)| !read.is_exhausted()) {
            let mut questions = 0;
            for (read, asked) in &mut reads {
                let (likely, all) = ((0..24).map(ServerId), (0..600).map(ServerId));
                let servers = read.round(now, likely, all, &mut sweeps);
                questions += servers.len();
                asked.extend(servers);
            }
            assert!(questions <= 600 + 20 * 24);
            now += ROUND_EVERY;
        }
        assert!(reads.iter().all(|(_, asked)| asked.len() == 600));
    }
}
