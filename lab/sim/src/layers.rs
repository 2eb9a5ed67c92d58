//! Draws files, series, followers, groups and `tier` together under faults, all on the real `Client`.

mod judge;
mod process;
mod programs;

use std::cell::RefCell;
use std::panic::catch_unwind;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use chunkcast_archive::Simulation;
use chunkcast_wire::RunStage;
use chunkcast_workload::{Cluster, FaultKind, Host, Readers, Step, Workload, Writers, mix};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::judge::{Judge, Kind, RunPlan};
pub use self::judge::{Layers, Wrong};
use self::process::ClientProcess;
use self::programs::Program;
use crate::seeds::crash_of;
use crate::world::World;
use crate::{Costs, Crash, Hazards, transport_of};

/// Programs and the cluster take turns, for this long each.
const TICK: Duration = Duration::from_millis(10);
const EVENTS: usize = 10;
const PAUSES_MS: [u64; 5] = [200, 1000, 2500, 5000, 12_000];
const KINDS: [FaultKind; 4] =
    [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Pause, FaultKind::Partition];
/// For each stage of the ending.
const PATIENCE: Duration = Duration::from_secs(180);
const WORKERS_PER_RUN: u16 = 2;
const TIER: Host = Host::Conductor;
const AUDITOR: Host = Host::Reader(0);

/// A panic in the code under test is a result like any other.
pub fn try_layers(seed: u64) -> Result<Layers, Crash> {
    let folder = tempfile::tempdir().map_err(|why| format!("no folder for the archive: {why}"))?;
    catch_unwind(|| play(seed, folder.path())).map_err(|panic| crash_of(&panic))
}

struct Stage {
    world: World,
    processes: Vec<ClientProcess>,
    judge: Rc<RefCell<Judge>>,
    dice: SmallRng,
}

fn play(seed: u64, folder: &Path) -> Layers {
    let mut dice = SmallRng::seed_from_u64(mix(&[seed, 43]));
    let _simulation = Simulation::begin(folder, Duration::from_millis(dice.random_range(1..40)));
    let runs = dice.random_range(2..=3);
    let plans = Vec::from_iter((0..runs).map(|number| RunPlan::draw(number, &mut dice)));
    let workload = Workload {
        seed,
        cluster: Cluster { servers: dice.random_range(3..=6), ..Cluster::default() },
        writers: Writers { count: runs, ..Writers::default() },
        readers: Readers { count: 1 + runs * (1 + WORKERS_PER_RUN), ..Readers::default() },
        ..Workload::default()
    };
    let fabric = crate::trial::fabric_config(&workload).expect("the workload is plain");
    let (transport, hazards) = (transport_of(seed), Hazards::default());
    let mut world = World::new(&workload, fabric, transport, hazards, Costs::fixed(), false);
    world.boot().expect("a cluster with no faults starts");
    world.origin = world.now;

    let archive = folder.join("archive");
    std::fs::create_dir(&archive).expect("the folder is ours");
    let evicts_early = dice.random_bool(0.6);
    let tier = Program::tier(&archive, dice.random_range(2..6), evicts_early);
    let mut processes = vec![ClientProcess::new(TIER, tier)];
    let mut readers = (1..).map(Host::Reader);
    for plan in &plans {
        processes.push(ClientProcess::new(plan.writer(), Program::Write(plan.clone())));
        let workers = (0..WORKERS_PER_RUN).map(|_| Program::Work(plan.clone()));
        let programs = workers.chain([Program::Follow(plan.clone())]);
        processes.extend(programs.zip(&mut readers).map(|it| ClientProcess::new(it.1, it.0)));
    }
    let judge = Rc::new(RefCell::new(Judge::new(&plans)));
    let mut stage = Stage { world, processes, judge, dice };
    stage.draw_faults();
    stage.end(&plans, &archive, evicts_early);
    let mut layers = stage.judge.borrow().outcome();
    layers.fingerprint = mix(&[layers.fingerprint, stage.world.now.0, stage.world.rng.random()]);
    layers
}

impl Stage {
    fn tick(&mut self) {
        let now = self.world.now + TICK;
        self.judge.borrow_mut().now = self.world.elapsed();
        self.processes.iter_mut().for_each(|it| it.turn(&mut self.world, &self.judge));
        self.world.run_to(now);
    }

    fn draw_faults(&mut self) {
        let mut faults = Vec::<Step>::new();
        for number in 0..EVENTS {
            let pause = Duration::from_millis(*PAUSES_MS.choose(&mut self.dice).expect("some"));
            (0..pause.div_duration_f64(TICK) as u32).for_each(|_| self.tick());
            if faults.len() > self.dice.random_range(0..2) {
                let ended = faults.swap_remove(self.dice.random_range(0..faults.len()));
                self.world.carry_out(&Step { apply: false, ..ended });
            } else {
                let fault = self.draw_fault(&faults, number);
                self.judge.borrow_mut().on_fault(&fault);
                self.world.carry_out(&fault);
                faults.push(fault);
            }
        }
        faults.into_iter().for_each(|it| self.world.carry_out(&Step { apply: false, ..it }));
    }

    /// It strikes servers, clients or both, of those that no other fault holds.
    fn draw_fault(&mut self, others: &[Step], number: usize) -> Step {
        let dice = &mut self.dice;
        let kind = *KINDS.choose(dice).expect("there are some");
        let is_free = |it: &Host| !others.iter().any(|other| other.targets.contains(it));
        let servers = (0..self.world.machines.len() as u16).map(Host::Server);
        let count = *[0, 0, 1, 1, 2, 6].choose(dice).expect("there are some");
        let mut targets = servers.filter(is_free).choose_multiple(dice, count);
        if count == 0 || dice.random_bool(0.3) {
            let clients = self.processes.iter().map(|it| it.host).filter(is_free);
            targets.extend(clients.filter(|_| dice.random_bool(0.3)));
        }
        let one_way = dice.random_bool(0.3);
        Step { number, apply: true, kind, targets, for_ns: None, factor: 1.0, one_way }
    }

    fn end(&mut self, plans: &[RunPlan], archive: &Path, evicts_early: bool) {
        self.wait_for(Judge::unfinished_writer);
        self.audit(plans, |_| RunStage::Archived);
        let mut damaged = None;
        if !evicts_early {
            // No eviction is under way, so the next one must find this.
            damaged = plans.iter().find(|plan| plan.kind == Kind::Files && damage(archive, plan));
            self.processes[0] = ClientProcess::new(TIER, Program::tier(archive, 2, true));
        }
        let is_damaged = |plan: &RunPlan| damaged.is_some_and(|it| it.number == plan.number);
        self.wait_for(Judge::unfinished_reader);
        // By then `tier` has had its chance to evict that run too.
        (0..1000).for_each(|_| self.tick());
        self.audit(plans, |it| if is_damaged(it) { RunStage::Archived } else { RunStage::Evicted });
    }

    /// A new client waits until each run has come so far, and then reads all of it.
    fn audit(&mut self, plans: &[RunPlan], stage: impl Fn(&RunPlan) -> RunStage) {
        let runs = plans.iter().map(|plan| (plan.clone(), stage(plan))).collect();
        self.judge.borrow_mut().begin_audit();
        self.processes.push(ClientProcess::new(AUDITOR, Program::Audit(runs)));
        self.wait_for(Judge::unfinished_audit);
        self.processes.pop();
    }

    fn wait_for(&mut self, unfinished: fn(&Judge) -> Option<Wrong>) {
        let deadline = self.world.now + PATIENCE;
        loop {
            let Some(wrong) = unfinished(&self.judge.borrow()) else { return };
            if self.world.now >= deadline {
                return self.judge.borrow_mut().breach(wrong);
            }
            self.tick();
        }
    }
}

/// Changes a byte of a file in the run's archive, and returns whether there was one.
fn damage(archive: &Path, plan: &RunPlan) -> bool {
    let mut paths = (0..plan.items).map(|number| archive.join(plan.file_id(number).as_str()));
    let Some((path, mut bytes)) = paths.find_map(|path| {
        let bytes = std::fs::read(&path).ok().filter(|it| !it.is_empty())?;
        Some((path, bytes))
    }) else {
        return false;
    };
    bytes[0] ^= 1;
    std::fs::remove_file(&path).and_then(|()| std::fs::write(&path, bytes)).expect("it is ours");
    true
}
