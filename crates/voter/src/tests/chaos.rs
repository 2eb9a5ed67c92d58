//! Faults drawn from a seed strike the voters while claims flow.

use std::time::Duration;

use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::SECOND;
use super::cluster::{Cluster, chunk};

const SERVERS: u16 = 9;

struct Run {
    cluster: Cluster,
    rng: SmallRng,
    written: usize,
}

impl Run {
    fn load(&mut self) {
        for _ in 0..self.rng.random_range(1..120) {
            for server in rand::seq::index::sample(&mut self.rng, SERVERS.into(), 4) {
                self.cluster.connection(server as u16).claim(chunk(self.written), ClaimKind::Holds);
            }
            self.written += 1;
            self.cluster.run(Duration::from_millis(50));
        }
    }

    fn strike(&mut self) {
        let mut victim = self.cluster.leader();
        if self.rng.random() {
            let voters = &self.cluster.voters;
            victim = *voters.keys().nth(self.rng.random_range(0..voters.len())).unwrap();
        }
        match self.rng.random_range(0..5) {
            0 => self.cluster.cut.extend([victim, self.rng.random_range(0..SERVERS)]),
            1 => self.cluster.paused.extend([victim]),
            2 => self.cluster.hand_over(victim),
            3 => self.cluster.stop_voter(victim),
            _ => {
                let old = self.cluster.disks[&victim].snapshot();
                self.load();
                self.cluster.stop_voter(victim);
                self.cluster.disks[&victim].restore(&old);
            }
        }
        self.load();
        self.cluster.cut.clear();
        self.cluster.paused.clear();
        if !self.cluster.voters.contains_key(&victim)
            && crate::seat_on(&*self.cluster.disks[&victim].shared()).is_ok_and(|it| it.is_some())
        {
            self.cluster.open_voter(victim);
        }
        self.load();
    }
}

/// `CHUNKCAST_SEEDS` asks for more.
#[test]
fn whatever_a_server_was_told_stays_true_on_every_voter() {
    for seed in 0..std::env::var("CHUNKCAST_SEEDS").map_or(8, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (cluster, rng) = (Cluster::start(SERVERS, seed), SmallRng::seed_from_u64(seed));
        let mut run = Run { cluster, rng, written: 0 };
        (0..8).for_each(|_| run.strike());
        let Run { mut cluster, written, .. } = run;
        cluster.until("all outcomes", |c| {
            c.connections.values().all(|connection| connection.open_claims.is_empty())
        });
        cluster.until_status("calm", |status| {
            let seated =
                status.seats.len() == 5 && status.seats.iter().all(|s| s.joining.is_none());
            let healed = status.healing.surveyed && status.healing.short == [0; 3];
            seated && healed && status.servers.iter().all(|server| server.up)
        });
        cluster.run(SECOND * 5);
        // A copy that moves between two listings makes them differ.
        cluster.until_status("all is spread", |status| {
            let Balance { counted, in_one_rack, in_two_racks, .. } = status.healing.balance;
            counted && in_one_rack + in_two_racks == 0
        });

        let seats = cluster.status().seats;
        let records = cluster.list(seats[0].server.0);
        assert_eq!(records.len(), written);
        assert!(seats.iter().all(|seat| cluster.list(seat.server.0) == records));
        let mut generations = std::collections::BTreeMap::new();
        generations
            .extend(records.iter().map(|r| ((&r.chunk.id, r.placement.generation), r.placement)));
        for (id, outcome) in
            cluster.connections.values().flat_map(|connection| &connection.outcomes)
        {
            if let Outcome::Holder { placement, .. } | Outcome::Surplus { placement } = *outcome {
                let last = &records[records.binary_search_by_key(&id, |r| &r.chunk.id).unwrap()];
                assert!(placement.generation <= last.placement.generation);
                assert_eq!(
                    *generations.entry((id, placement.generation)).or_insert(placement),
                    placement
                );
            }
        }
    }
}
