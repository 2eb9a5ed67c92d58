//! Random faults, then healing and a demand for progress.
//!
//! `CONSENSUS_SEEDS=5000` runs more seeds, and `CONSENSUS_SEEDS=17..18` just one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use chunkcast_consensus::{Replica, SeatChange, Seats, join};
use chunkcast_disk::sim::Snapshot;
use chunkcast_wire::SeatId;
use chunkcast_wire::plant::{Flaw, plant};
use rand::Rng;

use crate::world::{CLUSTER, Counts, MACHINES, World, ms, server};

const STEPS: usize = 1200;

struct Chaos {
    world: World,
    /// Earlier copies of each machine's disk, since it last took a seat.
    copies: Vec<Vec<(SeatId, Snapshot)>>,
    /// The machines on old disks, until all of them have recovered durably.
    old: BTreeMap<usize, Option<u64>>,
    /// How many those may be.
    old_disks: usize,
    /// The newest seat that each machine has started. It never starts one twice.
    joined: [u64; MACHINES],
    seats: Seats,
    /// Each seed draws its own mix, so that no kind of fault always hides another.
    weights: [u32; 13],
    rollbacks: u64,
}

impl Chaos {
    fn new(seed: u64, old_disks: usize) -> Chaos {
        // Three voters survive only one old disk.
        let voters = [5, 5, if old_disks == 1 { 3 } else { 5 }, 4][seed as usize % 4];
        let mut world = World::new(seed, voters);
        world.noise = [0.0, 0.005, 0.05][world.rng.random_range(0..3)];
        let weights = [(); 13].map(|()| [0, 1, 1, 4][world.rng.random_range(0..4)]);
        let seats = world.replica(0).unwrap().seats().clone();
        let joined = std::array::from_fn(|node| if node < voters { node as u64 + 1 } else { 0 });
        let copies = (0..MACHINES).map(|_| Vec::new()).collect();
        Chaos {
            world,
            copies,
            old: BTreeMap::new(),
            old_disks,
            joined,
            seats,
            weights,
            rollbacks: 0,
        }
    }

    fn step(&mut self) {
        for node in 0..MACHINES {
            if self.world.rng.random_bool(0.5) {
                self.world.propose(node);
            }
            if self.world.rng.random_bool(0.1) {
                self.world.read(node);
            }
            if self.world.nodes[node].process.is_none() && self.world.rng.random_bool(0.1) {
                self.restart(node);
            }
        }
        let mut draw = self.world.rng.random_range(0..250);
        let fault = self.weights.iter().position(|weight| {
            let hit = draw < *weight;
            draw = draw.saturating_sub(*weight);
            hit
        });
        if let Some(fault) = fault {
            self.inflict(fault);
        }
        if self.world.rng.random_bool(0.02) {
            self.world.cuts.clear();
        }
        if self.world.rng.random_bool(0.05) {
            self.copy_a_disk();
        }
        let span = ms(self.world.rng.random_range(0..50));
        self.world.run(span);
        self.observe();
    }

    fn inflict(&mut self, fault: usize) {
        let (any, other) = (self.pick(), self.pick());
        let world = &mut self.world;
        let node = world.leader().filter(|_| world.rng.random_bool(0.3)).unwrap_or(any);
        let until = world.now + ms(world.rng.random_range(0..3000));
        match fault {
            0 => world.kill(node),
            1 => world.nodes[node].disk.lose_power_after(world.rng.random_range(0..6)),
            2 if world.rng.random_bool(0.3) => (0..MACHINES).for_each(|node| world.cut_power(node)),
            3 => world.nodes[node].paused_until = until,
            4 => world.isolate(&[node, other]),
            5 => world.cuts.extend((0..MACHINES).map(|to| (node, to)).take(other + 2)),
            6 => world.cuts.extend((0..MACHINES).map(|from| (from, node)).skip(other / 2)),
            7 => {
                for peer in 0..MACHINES {
                    let link = if world.rng.random() { (node, peer) } else { (peer, other) };
                    world.stalls.entry(link).and_modify(|at| *at = until.max(*at));
                }
            }
            8 => {
                let micros = [200, 1000, 20_000, 400_000][world.rng.random_range(0..4)];
                world.nodes[node].fsync_micros = micros;
            }
            9 => drop(world.call(node, Replica::hand_over)),
            10 => self.change_seats(),
            11 | 12 => self.roll_back(node),
            _ => {}
        }
    }

    fn pick(&mut self) -> usize {
        let seated: Vec<_> = self.seats.all().collect();
        seated[self.world.rng.random_range(0..seated.len())].1.0.into()
    }

    fn restart(&mut self, node: usize) {
        self.world.nodes[node].disk.revive();
        self.world.start(node);
    }

    fn copy_a_disk(&mut self) {
        let node = self.pick();
        if let Some(seat) = self.world.replica(node).map(Replica::seat) {
            self.copies[node].push((seat, self.world.nodes[node].disk.snapshot()));
        }
    }

    fn roll_back(&mut self, node: usize) {
        self.copies[node].retain(|(seat, _)| seat.0 == self.joined[node]);
        let others = self.old.keys().filter(|old| **old != node).count();
        if others == self.old_disks || self.copies[node].is_empty() {
            return;
        }
        let copy = self.world.rng.random_range(0..self.copies[node].len());
        // The note outlasts some rollbacks, and must not vouch for the old disk.
        match self.old_disks > 1 && self.rollbacks.is_multiple_of(2) {
            true => self.world.kill(node),
            false => self.world.cut_power(node),
        }
        self.world.nodes[node].disk.restore(&self.copies[node][copy].1);
        self.old.insert(node, None);
        self.rollbacks += 1;
        self.restart(node);
    }

    fn change_seats(&mut self) {
        let Some(leader) = self.world.leader() else { return };
        let seats = self.world.replica(leader).unwrap().seats().clone();
        let machine = server(self.world.rng.random_range(0..MACHINES));
        let seat = seats.all().find(|(_, other)| *other == machine).map(|(seat, _)| seat);
        let change = match (seat, seats.learners.keys().next()) {
            (_, Some(learner)) if self.world.rng.random_bool(0.7) => SeatChange::Promote(*learner),
            (Some(seat), _) if seats.voters.len() > (2 + self.old_disks).min(3) => {
                SeatChange::Remove(seat)
            }
            _ => SeatChange::AddLearner(SeatId(seats.issued + 1), machine),
        };
        self.world.call(leader, |replica, _| replica.change_seats(change, "seats".into()));
    }

    /// Does what servers do: starts the seats that the log has given them.
    fn observe(&mut self) {
        let known = (0..MACHINES).filter_map(|node| self.world.replica(node)).map(Replica::seats);
        self.seats = known.chain([&self.seats]).max_by_key(|seats| seats.version).unwrap().clone();
        for (seat, machine) in self.seats.learners.clone() {
            let node = usize::from(machine.0);
            if seat.0 > self.joined[node] {
                self.joined[node] = seat.0;
                self.world.kill(node);
                self.world.nodes[node].disk.wipe();
                self.restart(node);
                join(&*self.world.nodes[node].disk.shared(), CLUSTER, seat).unwrap();
            }
        }
        // Recovered durably: it has since checkpointed an entry that was made after it recovered.
        let mut all_recovered = true;
        for (node, recovered_at) in &mut self.old {
            let last = (0..MACHINES).filter_map(|n| self.world.replica(n)).map(Replica::last_index);
            match &self.world.nodes[*node].process {
                _ if self.seats.was_removed(SeatId(self.joined[*node])) => continue,
                Some(process) if recovered_at.is_some_and(|at| process.checkpoint > at) => continue,
                Some(process) if !process.replica.is_recovering() => {
                    *recovered_at = recovered_at.or(last.max());
                }
                _ => {}
            }
            all_recovered = false;
        }
        if all_recovered {
            self.old.clear();
        }
    }

    /// Whether two or more voters have yet to recover, and all of them say that they wait for `dead`.
    fn waits_for(&self, dead: usize) -> bool {
        let replicas = (0..MACHINES).filter_map(|node| self.world.replica(node));
        let recovering = Vec::from_iter(replicas.filter(|it| it.is_recovering()));
        recovering.len() >= 2 && recovering.iter().all(|it| it.awaited() == [server(dead)])
    }

    /// Everything comes back but, of five voters, one. If two of the others may be on old disks, they
    /// must say that they wait for it. An operator then vouches for the disks, or brings it back if
    /// some really are old.
    fn heal_and_demand_progress(&mut self) {
        self.world.cuts.clear();
        self.world.noise = 0.0;
        let spare = self.seats.voters.len() >= 5 && self.weights[10] == 0;
        let mut dead = spare.then(|| self.pick());
        for node in 0..MACHINES {
            if Some(node) == dead || !self.world.nodes[node].disk.is_powered() {
                self.world.cut_power(node);
            }
        }
        let goal = self.world.applied() + 10;
        for step in 0..400 {
            self.observe();
            if step >= 200
                && let Some(absent) = dead.filter(|&it| self.waits_for(it))
            {
                match self.old.is_empty() {
                    true => {
                        (0..5).filter(|it| *it != absent).for_each(|it| self.world.vouch_for(it))
                    }
                    false => dead = None,
                }
            }
            let living = || (0..MACHINES).filter(|node| Some(*node) != dead);
            living().for_each(|node| self.restart(node));
            // A server says so if it has no seat, as when it alone has heard of its removal.
            let empty = Vec::from_iter(living().filter(|it| !self.world.nodes[*it].has_seat()));
            for (node, empty) in living().flat_map(|node| empty.iter().map(move |it| (node, *it))) {
                self.world.call(node, |replica, _| replica.on_empty_folder(server(empty)));
            }
            living().for_each(|node| _ = self.world.propose(node));
            self.world.run(ms(50));
            let done = |node: usize| match self.world.replica(node) {
                Some(replica) => replica.position().index >= goal && !replica.is_recovering(),
                None => !self.seats.all().any(|(_, machine)| machine == server(node)),
            };
            // A removed seat may never learn of it, if all whom it knows have gone too.
            let seated = |node: &usize| !self.seats.was_removed(SeatId(self.joined[*node]));
            if living().filter(seated).all(done) && self.world.applied() >= goal {
                self.world.run(ms(4100));
                assert!(self.world.reads.is_empty(), "a read was never answered");
                return;
            }
        }
        panic!("no progress after healing, with {dead:?} dead:\n{}", self.describe());
    }

    fn describe(&self) -> String {
        let describe = |node| {
            let r = self.world.replica(node)?;
            let (term, commit, last) = (r.term(), r.commit_index(), r.last_index());
            let (seat, leader, recovering, seats) =
                (r.seat(), r.leader(), r.is_recovering(), r.seats());
            Some(format!(
                "{node} {seat:?} t{term} {commit}/{last} {leader:?} {recovering} {seats:?}\n"
            ))
        };
        (0..MACHINES).filter_map(describe).collect()
    }
}

fn run(seed: u64) -> Chaos {
    run_with(seed, 1)
}

fn run_with(seed: u64, old_disks: usize) -> Chaos {
    let mut chaos = Chaos::new(seed, old_disks);
    (0..STEPS).for_each(|_| chaos.step());
    chaos.heal_and_demand_progress();
    chaos
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("CONSENSUS_SEEDS").unwrap_or("300".into());
    let (from, to) = seeds.split_once("..").unwrap_or(("0", &seeds));
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn no_commit_is_lost_no_read_is_stale_and_the_log_goes_on() {
    try_seeds(1);
}

#[test]
fn the_same_holds_with_two_old_disks_at_once() {
    try_seeds(2);
}

fn try_seeds(old_disks: usize) {
    let (mut failed, mut totals) = (Vec::new(), [0; 6]);
    for seed in seeds() {
        let Ok(Chaos { world, rollbacks, .. }) = catch_unwind(|| run_with(seed, old_disks)) else {
            failed.push(seed);
            continue;
        };
        let Counts { reads_ready, snapshots, unseated, .. } = world.counts;
        let leaders = world.leaders.len() as u64;
        let counts = [world.applied(), reads_ready, leaders, rollbacks, snapshots, unseated];
        totals = std::array::from_fn(|at| totals[at] + counts[at]);
    }
    println!("entries, reads, leaders, rollbacks, snapshots, removals: {totals:?}");
    assert_eq!(failed, [0; 0], "these seeds failed");
    assert!(seeds().count() < 100 || totals.iter().all(|total| *total > 0));
}

#[test]
fn a_seed_replays_exactly() {
    let (first, second) = (run(1).world, run(1).world);
    assert_eq!((first.history, first.counts), (second.history, second.counts));
}

#[test]
fn random_faults_catch_a_voter_that_trusts_its_old_disk() {
    plant(Some(Flaw::WipedVoterVotes));
    let is_violation = |panic: Box<dyn std::any::Any + Send>| {
        panic.downcast_ref::<String>().is_some_and(|text| text.contains("violation"))
    };
    let caught = (0..1000).find(|seed| catch_unwind(|| run(*seed)).is_err_and(is_violation));
    println!("caught by seed {:?}", caught.expect("some seed loses a commit"));
}
