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
use self::programs::{Program, TierPlan};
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
const PLACES: [&str; 2] = ["archive", "vault"];
/// Since 1970.
const START_S: u64 = 1_800_000_000;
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
    /// What each server's showed at the start.
    calendars: Vec<Duration>,
    dice: SmallRng,
}

/// Half of the hosts have a wrong one.
fn draw_calendar(dice: &mut SmallRng) -> Duration {
    let error_s = *[0, 0, 0, 0, -86_400, -7200, 120, 7200].choose(dice).expect("there are some");
    Duration::from_secs(START_S.saturating_add_signed(error_s))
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

    let tier = TierPlan {
        places: &PLACES[..dice.random_range(1..=2)],
        archive_after_s: dice.random_range(2..6),
        evicts: dice.random_bool(0.6),
        calendar: draw_calendar(&mut dice),
    };
    tier.places.iter().for_each(|it| std::fs::create_dir(folder.join(it)).expect("it is ours"));
    let calendars = world.machines.iter().map(|_| draw_calendar(&mut dice)).collect();
    let mut processes = vec![ClientProcess::new(TIER, Program::tier(folder, tier))];
    let mut readers = (1..).map(Host::Reader);
    for plan in &plans {
        processes.push(ClientProcess::new(plan.writer(), Program::Write(plan.clone())));
        let workers = (0..WORKERS_PER_RUN).map(|_| Program::Work(plan.clone()));
        let programs = workers.chain([Program::Follow(plan.clone())]);
        processes.extend(programs.zip(&mut readers).map(|it| ClientProcess::new(it.1, it.0)));
    }
    let judge = Rc::new(RefCell::new(Judge::new(&plans)));
    let mut stage = Stage { world, processes, judge, calendars, dice };
    stage.draw_faults();
    stage.end(&plans, folder, tier);
    let mut layers = stage.judge.borrow().outcome();
    layers.fingerprint = mix(&[layers.fingerprint, stage.world.now.0, stage.world.rng.random()]);
    layers
}

impl Stage {
    fn tick(&mut self) {
        let now = self.world.now + TICK;
        self.judge.borrow_mut().now = self.world.elapsed();
        for (number, calendar) in (0..).zip(&self.calendars) {
            self.world
                .show_calendar(number, *calendar + Duration::from_nanos(self.world.elapsed()));
        }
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
                self.end_fault(ended);
            } else {
                let fault = self.draw_fault(&faults, number);
                self.judge.borrow_mut().on_fault(&fault);
                self.carry_out(&fault);
                faults.push(fault);
            }
            if self.dice.random_bool(0.1) {
                let server = self.dice.random_range(0..self.calendars.len());
                self.calendars[server] = draw_calendar(&mut self.dice);
            }
        }
        faults.into_iter().for_each(|it| self.end_fault(it));
    }

    fn end_fault(&mut self, fault: Step) {
        self.judge.borrow_mut().on_fault_ended(&fault);
        self.carry_out(&Step { apply: false, ..fault });
    }

    /// A full spell is one of the whole cluster's chunks, and leaves the voters their room.
    fn carry_out(&mut self, fault: &Step) {
        if fault.kind != FaultKind::DiskFull {
            return self.world.carry_out(fault);
        }
        let disks = self.world.machines.iter_mut().flat_map(|it| &mut it.chunks);
        disks.for_each(|it| it.set_full(fault.apply));
    }

    /// It strikes servers, clients or both, of those that no other fault holds.
    fn draw_fault(&mut self, others: &[Step], number: usize) -> Step {
        let dice = &mut self.dice;
        let kind = *KINDS.choose(dice).expect("there are some");
        if others.is_empty() && dice.random_bool(0.15) {
            let (kind, targets) = (FaultKind::DiskFull, Vec::new());
            return Step {
                number,
                apply: true,
                kind,
                targets,
                for_ns: None,
                factor: 1.0,
                one_way: false,
            };
        }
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

    fn end(&mut self, plans: &[RunPlan], root: &Path, tier: TierPlan) {
        self.wait_for(Judge::unfinished_writer);
        self.audit(plans, RunStage::Archived);
        let mut draw_place = || root.join(tier.places.choose(&mut self.dice).expect("it has some"));
        let (damaged, lost) = (draw_place(), draw_place());
        if !tier.evicts {
            // No eviction is under way, so the next one must find this, and mend it.
            plans.iter().find(|plan| plan.kind == Kind::Files && damage(&damaged, plan));
            let tier = TierPlan { archive_after_s: 2, evicts: true, ..tier };
            self.processes[0] = ClientProcess::new(TIER, Program::tier(root, tier));
        }
        self.wait_for(Judge::unfinished_reader);
        self.audit(plans, RunStage::Evicted);
        if tier.places.len() > 1 {
            std::fs::remove_dir_all(lost).expect("it is ours");
            self.audit(plans, RunStage::Evicted);
        }
    }

    /// A new client waits until each run has come so far, and then reads all of it.
    fn audit(&mut self, plans: &[RunPlan], stage: RunStage) {
        let runs = plans.iter().map(|plan| (plan.clone(), stage)).collect();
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
    // Until a place has the whole run, a file with other bytes is a stranger's, and is left alone.
    if !archive.join(chunkcast_archive::Layout::of(&plan.run()).latest()).exists() {
        return false;
    }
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
