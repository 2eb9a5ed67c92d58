//! Runs that are sealed, archived, evicted and retired in any order, while they are written.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{Holds, Version};

use super::*;
use crate::{LoggedPage, Notice, RunNote};

fn order(target: Retirable) -> Command {
    Command::Retire(SimulatedAdmin.retire(ClusterId(1), target))
}

fn step(step: RunStep) -> Command {
    order(Retirable::Step(Box::new(step)))
}

fn archived(run: &Run, chunks: usize, serial: u32) -> Archived {
    let (run, place, chunks) = (run.clone(), format!("/tape/{serial}"), chunks as u64);
    Archived {
        run,
        place,
        mount: None,
        other_places: Vec::new(),
        manifest: Digest([7; 32]),
        chunks,
        bytes: 9 * chunks,
        serial,
    }
}

fn followed(voter: &Voter) -> Vec<ChunkId> {
    let (mut ids, mut next, own) = (Vec::new(), 0, voter.state_machine.commit_numbers());
    while next < own.end {
        let page = voter.records.follow(own.clone(), "", (Cursor::At(next), None), &mut 0);
        let page = page.unwrap().unwrap();
        ids.extend(page.commits.into_iter().map(|it| it.id));
        next = page.next;
    }
    ids
}

/// Written without the rule.
#[derive(Default)]
struct Expected {
    stages: BTreeMap<String, RunStage>,
    committed: Vec<ChunkId>,
}

impl Expected {
    fn stage(&self, id: &str) -> RunStage {
        let around = self.stages.iter().filter(|(run, _)| id.starts_with(*run));
        around.map(|(_, stage)| *stage).max().unwrap_or_default()
    }

    fn ids(&self, prefix: &str, most: RunStage) -> Vec<ChunkId> {
        let is_kept = |id: &str| id.starts_with(prefix) && self.stage(id) <= most;
        self.committed.iter().filter(|id| is_kept(id.as_str())).cloned().collect()
    }

    fn check(&self, records: &RecordStore) {
        let listed = records.list("", None, usize::MAX / 2).unwrap().0;
        let held = BTreeSet::from_iter(self.ids("", RunStage::Archived));
        assert!(listed.iter().map(|it| &it.chunk.id).eq(&held));
        let evicted = records.evicted_runs("", "", 99).unwrap();
        for run in RUNS.map(|it| Run::new(it).unwrap()) {
            let (name, summary) = (run.prefix(), records.run_summary(run.clone()).unwrap());
            let held = self.ids(name, RunStage::Archived).len() as u64;
            assert_eq!((summary.stage, summary.chunks), (self.stage(name), held), "{run}");
            let around = evicted.iter().filter(|it| name.starts_with(it.run.prefix()));
            let own = records.archive_around(name).unwrap();
            assert_eq!(
                own.is_some(),
                matches!(summary.stage, RunStage::Archived | RunStage::Evicted)
            );
            let own = own.filter(|_| summary.stage == RunStage::Evicted);
            assert!(around.eq(&own) || summary.stage == RunStage::Retired, "{run}");
            if let Some(own) = own {
                // A successor with no table has only the order's count.
                let left = self.ids(name, RunStage::Evicted).len() as u64;
                let count = if self.committed.is_empty() { own.chunks } else { left };
                assert!(own.run != run || count == summary.evicted_chunks, "{run}");
                assert_eq!(records.evicted_runs(name, &format!("{name}5"), 99).unwrap(), [own]);
            }
        }
    }
}

fn live(seed: u64) {
    let (rng, mut voter) = (&mut SmallRng::seed_from_u64(seed), Voter::new());
    let (mut log, mut expected) = (Vec::from_iter((0..3).map(register)), Expected::default());
    for turn in 1..50 {
        let run = Run::new(RUNS[rng.random_range(0..RUNS.len())]).unwrap();
        let archive = archived(&run, expected.ids(run.prefix(), RunStage::Evicted).len(), turn);
        let (command, stage) = match rng.random_range(0..if turn < 10 { 99 } else { 12 }) {
            0 => (step(RunStep::Seal(run.clone())), RunStage::Sealed),
            1 => (step(RunStep::Archive(archive)), RunStage::Archived),
            2 | 3 => (step(RunStep::Evict(archive)), RunStage::Evicted),
            4 => (order(Retirable::Run(run.clone())), RunStage::Retired),
            _ => (Command::Purge, RunStage::Open),
        };
        let known = expected.stages.entry(run.prefix().into()).or_default();
        *known = stage.max(*known);
        // Long enough to fill segments of the feed. The order comes between their claims.
        let ids =
            Vec::from_iter((0..100).map(|n| format!("{run}/{n}.{turn:200}").parse().unwrap()));
        let claims = |server| claim_all(server, u64::from(turn) * 1000, &ids);
        log.extend([claims(0), claims(1), command, claims(2)]);
        if expected.stage(run.prefix()) == RunStage::Open {
            expected.committed.extend(ids);
        }
        voter.fidget(rng);
        voter.catch_up(&log);
        expected.check(&voter.records);
    }
    assert!(followed(&voter) == expected.ids("", RunStage::Evicted), "seed {seed}");

    // A successor with no table hears of the orders from servers, in any sequence.
    let orders = (0..voter.state_machine.retirements()).rev();
    let orders = orders.map(|it| {
        Command::Inherit(voter.records.catalogue_entry(it).unwrap().fact.order().unwrap().clone())
    });
    let mut successor = Voter::new();
    successor.catch_up(&Vec::from_iter(orders));
    Expected { committed: Vec::new(), ..expected }.check(&successor.records);
    let evicted = [voter, successor].map(|it| it.records.evicted_runs("", "", 99).unwrap());
    assert_eq!(evicted[0], evicted[1]);
}

#[test]
fn a_runs_stage_outlasts_checkpoints_restarts_and_the_loss_of_the_log() {
    (0..12).for_each(live);
}

#[test]
fn a_sealed_run_refuses_new_ids_but_takes_retries_and_rebuilt_copies() {
    let (mut voter, run) = (Voter::new(), Run::new("a").unwrap());
    let [old, new] = ["a/old", "a/new"].map(|id| [id.parse().unwrap()]);
    let written = (0..3).map(|server| claim_all(server, 0, &old));
    let after = [step(RunStep::Seal(run.clone())), step(RunStep::Evict(archived(&run, 0, 1)))];
    voter.catch_up(&Vec::from_iter((0..4).map(register).chain(written).chain(after)));
    let mut apply = |command| {
        let mut notices = Vec::new();
        voter.state_machine.apply(command, &mut voter.records, &mut notices).unwrap();
        notices.into_iter().find_map(|it| match it {
            Notice::Outcome { outcome, .. } => Some(outcome),
            _ => None,
        })
    };
    assert_eq!(apply(claim_all(0, 1, &new)), Some(Outcome::Barred(Bar::Sealed)));
    let retry = apply(claim_all(0, 2, &old));
    assert!(matches!(retry, Some(Outcome::Holder { .. })), "its archive lacked a chunk");
    apply(Command::Fence { server: ServerId(1), session: 1 });
    assert!(matches!(apply(claim_all(3, 1, &old)), Some(Outcome::Holder { whole: true, .. })));
}

#[test]
fn a_seal_for_an_unused_run_is_void_if_a_hold_or_a_commit_comes_before_it() {
    let run = Run::new("a").unwrap();
    let [old, new] = ["a/old", "a/new"].map(|id| [id.parse().unwrap()]);
    let holds = Holds { runs: [Run::new("a/within").unwrap()].into(), ..Holds::default() };
    let hold =
        Command::RunNote(RunNote::Hold(7, LoggedPage { serial: 2, voter: ServerId(0), holds }));
    let release = |serial| Command::RunNote(RunNote::Release { page: 7, serial });
    for (between, stage) in [
        (vec![], RunStage::Sealed),
        (vec![hold.clone()], RunStage::Open),
        (vec![hold.clone(), release(1)], RunStage::Open),
        (vec![hold, release(2)], RunStage::Sealed),
        (Vec::from_iter((0..3).map(|server| claim_all(server, 1, &new))), RunStage::Open),
    ] {
        let mut voter = Voter::new();
        voter.state_machine.versions.raise_to(Version::SECOND);
        let mut log =
            Vec::from_iter((0..3).map(register).chain((0..3).map(|it| claim_all(it, 0, &old))));
        voter.catch_up(&log);
        let seen = voter.records.run_summary(run.clone()).unwrap().activity();
        log.extend(between.into_iter().chain([step(RunStep::SealIfUnused(run.clone(), seen))]));
        voter.catch_up(&log);
        assert_eq!(voter.records.run_summary(run.clone()).unwrap().stage, stage);
        if stage == RunStage::Sealed {
            let kept = voter.records.catalogue_entry(0).unwrap().fact.order().cloned();
            assert_eq!(kept.map(Command::Retire), Some(step(RunStep::Seal(run.clone()))));
        }
    }
}
