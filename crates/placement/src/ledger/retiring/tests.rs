//! Retiring over real record stores, in which removed records linger for different times.

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Checkpoint, Command, Ledger, RecordStore};

/// Some nest, and some are only spelt alike.
const RUNS: [&str; 7] = ["a", "a/b", "a/b/c", "a/bb", "a0", "a.", "b"];

struct Voter {
    ledger: Ledger,
    records: RecordStore,
    open: Option<Checkpoint>,
}

impl Voter {
    fn new() -> Voter {
        let ledger = Ledger::found(ClusterMap::seed(location(0).addr, &[], &[]));
        let records = RecordStore::new(SimDisk::new(1).shared().table("t", 0).unwrap());
        Voter { ledger, records, open: None }
    }

    fn catch_up(&mut self, log: &[Command]) {
        for command in &log[self.ledger.index() as usize..] {
            self.ledger.begin_entry(self.ledger.index() + 1, 1);
            self.ledger.apply(command.clone(), &mut self.records, &mut Vec::new()).unwrap();
        }
    }

    /// Begins a checkpoint, writes it (perhaps again), ends it, or restarts from the table.
    fn fidget(&mut self, rng: &mut SmallRng) {
        match (&self.open, rng.random_range(0..6)) {
            (None, 0 | 1) => self.open = self.records.begin_checkpoint(&self.ledger),
            (Some(open), step @ (0 | 1)) => {
                open.write(Vec::new()).unwrap();
                if step == 1 {
                    self.open = None;
                    self.records.end_checkpoint();
                }
            }
            (_, 2) => {
                let Some(ledger) = self.records.saved_ledger().unwrap() else { return };
                let records = RecordStore::new(self.records.table().clone());
                *self = Voter { ledger, records, open: None };
            }
            _ => {}
        }
    }
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

fn register(server: u16) -> Command {
    let disks = vec![Some(DiskState::default())];
    Command::Register(Registration { location: location(server), nonce: 1, replaces: 0, disks })
}

fn claim_all(server: u16, first_number: u64, ids: &[ChunkId]) -> Command {
    let claim = |(number, id): (u64, &ChunkId)| {
        let chunk = Chunk { id: id.clone(), digest: Digest([1; 32]), size: 9 };
        Claim { number, chunk, kind: ClaimKind::Holds }
    };
    let (server, claims) = (ServerId(server), (first_number..).zip(ids).map(claim).collect());
    Command::Claims(Claims { server, session: 1, disk: 0, mark: Mark::default(), claims })
}

fn run(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut voters, mut log) =
        ([Voter::new(), Voter::new()], Vec::from_iter((0..3).map(register)));
    let (mut committed, mut retired) = (Vec::new(), Vec::new());
    for step in 0..60 {
        let run = Run::new(RUNS[rng.random_range(0..RUNS.len())]).unwrap();
        if step < 14 {
            let ids =
                Vec::from_iter((0..1500).map(|n| format!("{run}/{n}.{step}").parse().unwrap()));
            log.extend((0..3).map(|server| claim_all(server, step * 1500, &ids)));
            committed.extend(ids);
        } else if step < 40 && rng.random_ratio(1, 6) {
            let target = Retirable::Run(run);
            retired.push(target.clone());
            log.push(Command::Retire(SimulatedAdmin.retire(ClusterId(1), target)));
        } else {
            log.push(Command::Purge);
        }
        for voter in &mut voters {
            voter.fidget(rng);
            voter.catch_up(&log);
        }
        assert!(voters[0].ledger == voters[1].ledger, "seed {seed}, step {step}");
    }
    let is_left = |id: &&ChunkId| !retired.iter().any(|run| run.covers(id.as_str()));
    let mut left = Vec::from_iter(committed.iter().filter(is_left));
    left.sort();
    for Voter { ledger, records, .. } in &voters {
        let (listed, _) = ledger.list(records, "", None, committed.len()).unwrap();
        assert!(listed.iter().map(|it| &it.chunk.id).eq(left.iter().copied()), "seed {seed}");
        assert_eq!(ledger.counters().chunks, left.len() as u64, "seed {seed}");
        let mut fed = Vec::new();
        while fed.len() < committed.len() {
            let page = records.feed(fed.len() as u64).unwrap();
            assert!(!page.is_empty(), "seed {seed}");
            fed.extend(page);
        }
        assert!(fed == committed, "seed {seed}");
    }
}

#[test]
fn voters_that_save_and_restart_at_different_times_purge_and_feed_alike() {
    (0..8).for_each(run);
}
