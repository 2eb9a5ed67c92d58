//! Every kind of row at once, through snapshots, power cuts and restarts drawn from a seed.

use std::collections::BTreeMap;
use std::sync::Arc;

use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::SECOND;
use super::cluster::{CLIENT, CLUSTER, Cluster};
use crate::folder::Slot;

struct Trial {
    cluster: Cluster,
    rng: SmallRng,
    runs: Vec<Run>,
    restrictions: Restrictions,
    /// The furthest that each run was said to have come.
    stages: BTreeMap<Run, RunStage>,
    serial: u32,
}

impl Trial {
    fn ask_leader(&mut self, request: Request) -> Reply {
        let leader = self.cluster.leader();
        match self.cluster.say(CLIENT, leader, Message::Request { number: 1, request }) {
            StreamEvent::Message(Message::Reply { reply, .. }) => reply,
            _ => Reply::Refused(Refusal::Unavailable),
        }
    }

    fn write(&mut self, run: &Run) {
        for number in 0..self.rng.random_range(1..200) {
            let id = ChunkId::new(&format!("{}{}-{number}", run.prefix(), self.serial)).unwrap();
            for server in 5..8 {
                let chunk = Chunk::of(id.clone(), b"frame").unwrap();
                self.cluster.connection(server).claim(chunk, ClaimKind::Holds);
            }
        }
        self.cluster.run(SECOND / 5);
    }

    fn advance(&mut self, run: Run) {
        let (place, manifest, serial) = ("/tape".into(), Digest([7; 32]), self.serial);
        let archive = Archived {
            run: run.clone(),
            place,
            mount: None,
            other_places: Vec::new(),
            manifest,
            chunks: 600,
            bytes: 3000,
            serial,
        };
        let target = match self.rng.random_range(0..4) {
            0 => Retirable::Step(RunStep::Seal(run.clone()).into()),
            1 => Retirable::Step(RunStep::Archive(archive).into()),
            2 => Retirable::Step(RunStep::Evict(archive).into()),
            _ => Retirable::Run(run.clone()),
        };
        let stage = target.stage();
        if self.ask_leader(Request::Retire(SimulatedAdmin.retire(CLUSTER, target))) == Reply::Done {
            let known = self.stages.entry(run).or_default();
            *known = stage.max(*known);
        }
    }

    fn act(&mut self) {
        self.serial += 1;
        let recent = self.runs.len().saturating_sub(5)..self.runs.len();
        let run = self.runs[self.rng.random_range(recent)].clone();
        match self.rng.random_range(0..10) {
            0 => {
                let around = if self.rng.random_bool(0.3) { run.prefix() } else { "" };
                self.runs.push(Run::new(&format!("{around}{}", self.serial)).unwrap());
            }
            1 => self.advance(run),
            2 => {
                let bytes = self.rng.random_bool(0.7).then(|| self.rng.random_range(0..5000));
                let quota = Restriction::Quota(run, Quota { serial: self.serial.into(), bytes });
                self.restrictions.add(quota.signed_by(&SimulatedKey(CLUSTER, Role::Admin)));
                for voter in self.cluster.voters.values_mut() {
                    voter.core.set_restrictions(Arc::new(self.restrictions.clone()));
                }
            }
            3 | 4 => {
                let group = GroupName { run, name: "spots".into(), of_series: false };
                for number in 0..self.rng.random_range(1..4) {
                    let (worker, cuts, leaves) = (self.serial.into(), vec![4096; 8], number == 2);
                    let turn = WorkerTurn { worker, number, cuts, leaves, ..WorkerTurn::default() };
                    let request = GroupRequest::Turn(group.clone(), turn.into());
                    self.ask_leader(Request::FollowerGroup(request));
                }
            }
            _ => self.write(&run),
        }
    }

    /// A snapshot changes it.
    fn slot(&self, voter: u16) -> Option<Slot> {
        Slot::in_use(&*self.cluster.disks[&voter].shared()).unwrap()
    }

    /// All that this voter says of the runs.
    fn answers(&mut self, voter: u16) -> Vec<Reply> {
        let mut requests = vec![
            Request::Runs { within: None, after: None },
            Request::Quotas { prefix: String::new() },
            Request::RetiredRuns { prefix: String::new(), from: String::new() },
            Request::FollowerGroup(GroupRequest::List { within: None, after: None }),
        ];
        for run in &self.runs {
            requests.extend([
                Request::RunState(run.clone()),
                Request::List { prefix: run.prefix().into(), after: None, limit: u32::MAX },
                Request::Follow { prefix: run.prefix().into(), from: Cursor::At(0), after: None },
            ]);
        }
        let answers = Vec::from_iter(requests.into_iter().map(|it| self.cluster.ask(voter, it)));
        assert_eq!(answers.iter().enumerate().find(|it| matches!(it.1, Reply::Refused(_))), None);
        answers
    }

    fn assert_voters_agree(&mut self) -> Vec<Reply> {
        self.cluster.run(5 * SECOND);
        // A claim whose refusal was lost has no partners any more.
        self.cluster.connections.values_mut().for_each(|it| it.open_claims.clear());
        self.cluster.run(3 * SECOND);
        let answers = self.answers(0);
        for voter in 1..5 {
            assert!(self.answers(voter) == answers, "voter {voter}");
            let [own, first] = [voter, 0].map(|it| self.cluster.voters[&it].core.state_machine());
            assert!(own == first, "voter {voter}");
        }
        for (run, stage) in self.stages.clone() {
            let state = self.ask_leader(Request::RunState(run));
            assert!(
                matches!(&state, Reply::RunState(it) if it.summary.stage >= stage),
                "{state:?}"
            );
        }
        answers
    }
}

/// `CHUNKCAST_SEEDS` asks for more.
#[test]
fn voters_agree_on_stages_quotas_groups_and_feeds_after_snapshots_and_restarts() {
    for seed in 0..std::env::var("CHUNKCAST_SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut trial = Trial {
            cluster: Cluster::start_with(8, seed, 3600 * SECOND),
            rng: SmallRng::seed_from_u64(seed),
            runs: vec![Run::new("first").unwrap()],
            restrictions: Restrictions::default(),
            stages: BTreeMap::new(),
            serial: 0,
        };
        let mut snapshots = 0;
        for _ in 0..6 {
            // With so little room, no log is kept for a voter that is away.
            (0..5).for_each(|voter| trial.cluster.set_quota(voter, 16 << 20));
            let victim = trial.rng.random_range(0..5);
            trial.cluster.disks[&victim].lose_power_after(trial.rng.random_range(0..60));
            (0..trial.rng.random_range(1..60)).for_each(|_| trial.act());
            trial.cluster.disks[&victim].revive();
            trial.cluster.stop_voter(victim);
            let slot = trial.slot(victim);
            trial.cluster.open_voter(victim);
            (0..10).for_each(|_| trial.act());
            if trial.rng.random() {
                (0..5).for_each(|voter| trial.cluster.restart_voter(voter, false));
            }
            trial.assert_voters_agree();
            snapshots += usize::from(trial.slot(victim) != slot);
        }
        let before = trial.assert_voters_agree();
        (0..5).for_each(|voter| trial.cluster.stop_voter(voter));
        (0..5).for_each(|voter| trial.cluster.open_voter(voter));
        assert!(trial.assert_voters_agree() == before);
        assert!(snapshots > 0 && !trial.stages.is_empty());
    }
}
