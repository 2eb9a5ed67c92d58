//! Retiring over real record stores, in which removed records linger for different times.

mod run_life;

use std::ops::ControlFlow;

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Checkpoint, Command, MemoryRecords, RecordStore, Records, StateMachine};

/// Some nest, and some are only spelt alike.
const RUNS: [&str; 7] = ["a", "a/b", "a/b/c", "a/bb", "a0", "a.", "b"];

struct Voter {
    state_machine: StateMachine,
    records: RecordStore,
    open: Option<Checkpoint>,
}

impl Voter {
    fn new() -> Voter {
        let state_machine = StateMachine::found(ClusterMap::seed(location(0).addr, &[], &[]));
        let records = RecordStore::new(SimDisk::new(1).shared().table("t", 0).unwrap());
        Voter { state_machine, records, open: None }
    }

    fn catch_up(&mut self, log: &[Command]) {
        for command in &log[self.state_machine.index() as usize..] {
            self.state_machine.begin_entry(self.state_machine.index() + 1, 1);
            self.state_machine.apply(command.clone(), &mut self.records, &mut Vec::new()).unwrap();
        }
    }

    /// Begins a checkpoint, writes it (perhaps again), ends it, or restarts from the table.
    fn fidget(&mut self, rng: &mut SmallRng) {
        match (&self.open, rng.random_range(0..6)) {
            (None, 0 | 1) => self.open = self.records.begin_checkpoint(&self.state_machine),
            (Some(open), step @ (0 | 1)) => {
                open.write(Vec::new()).unwrap();
                if step == 1 {
                    self.open = None;
                    self.records.end_checkpoint();
                }
            }
            (_, 2) => {
                let Some(state_machine) = self.records.saved_state_machine().unwrap() else {
                    return;
                };
                let records = RecordStore::new(self.records.table().clone());
                *self = Voter { state_machine, records, open: None };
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

/// Two voters that save and restart at different times are held against records in memory.
fn run(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut voters = [Voter::new(), Voter::new()];
    let mut log = Vec::from_iter((0..3).map(register));
    let (mut model, mut model_records) = (Voter::new().state_machine, MemoryRecords::default());
    let mut committed = Vec::new();
    let targets = RUNS.map(|run| Retirable::Run(Run::new(run).unwrap()));
    for step in 0..60 {
        let target = &targets[rng.random_range(0..RUNS.len())];
        let loose = |step: u64| ChunkId::new(&format!("a{step}")).unwrap();
        let retire = |target| Command::Retire(SimulatedAdmin.retire(ClusterId(1), target));
        match rng.random_range(0..8) {
            0 if step > 10 => log.push(retire(target.clone())),
            1 => log.push(retire(Retirable::Chunk(loose(rng.random_range(0..=step))))),
            _ => {
                let ids = (0..300).map(|n| format!("{}{n}.{step}", target.name()).parse().unwrap());
                let ids = Vec::from_iter(ids.chain([loose(step)]));
                log.extend((0..3).map(|server| claim_all(server, step * 1000, &ids)));
                let is_open = |id: &ChunkId| !model_records.is_retired(id.as_str()).unwrap();
                committed.extend(ids.into_iter().filter(is_open));
            }
        }
        for command in &log[model.index() as usize..] {
            model.begin_entry(model.index() + 1, 1);
            model.apply(command.clone(), &mut model_records, &mut Vec::new()).unwrap();
        }
        for voter in &mut voters {
            voter.fidget(rng);
            voter.catch_up(&log);
            assert!(voter.state_machine == model, "seed {seed}, step {step}");
            for target in &targets {
                let totals = voter.records.totals(target).unwrap();
                assert_eq!(totals, model_records.totals(target).unwrap(), "seed {seed}");
            }
            let prefix = ["", "a", target.name()][rng.random_range(0..3)];
            let after = committed.get(rng.random_range(0..=committed.len() * 2));
            let limit = rng.random_range(0..2000);
            let page = voter.records.list(prefix, after, limit).unwrap();
            assert!(page == model_records.list(prefix, after, limit).unwrap(), "seed {seed}");
        }
    }
    for Voter { state_machine, records, .. } in &voters {
        for prefix in ["", "a"].into_iter().chain(targets.iter().map(Retirable::name)) {
            let from = rng.random_range(0..=committed.len()) * rng.random_range(0..2);
            let (mut fed, mut next, mut more) = (Vec::new(), from as u64, true);
            while more {
                let page = records.follow(
                    state_machine.commit_numbers(),
                    prefix,
                    (Cursor::At(next), None),
                    &mut 0,
                );
                let page = page.unwrap().unwrap();
                fed.extend(page.commits.into_iter().map(|commit| (commit.cursor, commit.id)));
                (next, more) = (page.next, page.more);
            }
            let mut expected = Vec::from_iter((1..).zip(committed.clone()).skip(from));
            expected.retain(|(_, id)| {
                id.as_str().starts_with(prefix) && model_records.contains_key(id)
            });
            assert!(fed == expected, "seed {seed}, {prefix} from {from}");
        }
    }
}

#[test]
fn voters_that_save_and_restart_at_different_times_count_list_and_feed_alike() {
    (0..12).for_each(run);
}

#[test]
fn retiring_writes_no_more_for_a_large_run_and_leaves_none_of_its_rows() {
    let mut voter = Voter::new();
    let mut log = Vec::from_iter((0..3).map(register));
    let mut save = |log: &[Command]| {
        voter.catch_up(log);
        let checkpoint = voter.records.begin_checkpoint(&voter.state_machine).unwrap();
        let edit = checkpoint.edit(Vec::new()).unwrap();
        let size = edit.cleared.len() + edit.changes.len();
        checkpoint.commit(edit).unwrap();
        voter.records.end_checkpoint();
        size
    };
    let ids = Vec::from_iter((0..9000).map(|n| format!("beam/7/{}/{n}", n % 90).parse().unwrap()));
    log.extend((0..3).map(|server| claim_all(server, 0, &ids)));
    save(&log);
    let run = Retirable::Run(Run::new("beam/7").unwrap());
    log.push(Command::Retire(SimulatedAdmin.retire(ClusterId(1), run)));
    assert!(save(&log) < 10);
    assert_eq!(voter.state_machine.counters().chunks, 0);
    let mut visit = |key: &[u8], _: &[u8]| {
        assert!(key[0] == 0 && !key.starts_with(b"\0totals"), "{key:?}");
        assert!(!key.starts_with(b"\0orderbeam/7/"), "{key:?}");
        ControlFlow::Continue(())
    };
    voter.records.table().scan(&[], &mut visit).unwrap();
}
