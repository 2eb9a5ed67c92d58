//! A seeded simulation of one detector, its receivers, their spools and a cluster.
//!
//! A seed picks the detector, the number of receivers and 90 s of faults. Then the faults end, one
//! more series must be called complete, and every receiver must stop with an empty spool.
//! `CHUNKCAST_INGEST_SEEDS=0..100000` runs other seeds.

mod connection;
mod detector;
mod disk;
mod ledger;
mod process;
mod store;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, plant};

use self::detector::{Make, ModelDetector, Release};
use self::disk::Fault;
use self::ledger::{Broken, Ledger};
use self::process::{Host, Process};
use self::store::{Dice, ModelCluster};
use crate::cluster::is_hidden;
use crate::cores::BLOCK_BYTES;
use crate::names::parent;

const STEP: Duration = Duration::from_millis(10);
const FAULTS_FOR: Duration = Duration::from_secs(90);
/// This allows for the last fault's end, TCP's longest wait, and the knocks after that.
const PATIENCE: Duration = Duration::from_secs(400);
const SEEDS: Range<u64> = 0..600;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Strike {
    ClusterStalls,
    ClusterRefuses,
    Disk,
    Kill,
    HostLosesPower,
    Stop,
    DetectorLosesPower,
    Cut,
    Seal,
    LargePacketsAreDropped,
    /// The receiver does not run, and its machine may answer no packet meanwhile.
    Pause,
    FirewallForgets,
    SocketIsMadeAnew,
}

const STRIKES: [Strike; 13] = [
    Strike::ClusterStalls,
    Strike::ClusterRefuses,
    Strike::Disk,
    Strike::Kill,
    Strike::HostLosesPower,
    Strike::Stop,
    Strike::DetectorLosesPower,
    Strike::Cut,
    Strike::Seal,
    Strike::LargePacketsAreDropped,
    Strike::Pause,
    Strike::FirewallForgets,
    Strike::SocketIsMadeAnew,
];

struct World {
    dice: Rc<Dice>,
    cluster: ModelCluster,
    ledger: Rc<RefCell<Ledger>>,
    detector: ModelDetector,
    receivers: Vec<Receiver>,
    /// A host whose disk is in trouble is often reset soon after.
    reset: Option<(Time, usize)>,
    outcome: Outcome,
}

struct Receiver {
    host: Host,
    process: Option<Process>,
    /// When a receiver that is not running starts again.
    start_at: Time,
    paused_until: Time,
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    broken: Vec<(Broken, String)>,
    stored: usize,
    kills: u64,
    stalled_steps: u64,
    late: usize,
}

impl World {
    fn new(seed: u64) -> World {
        let dice = Dice::new(seed);
        use Release::{V41, V42, V432, V433};
        let (is_v1, release) = (!dice.one_in(3), dice.pick(&[V41, V42, V432, V433, V433]));
        let make = Make {
            is_v1,
            repeats_ids: !is_v1 && dice.one_in(3),
            release,
            has_heartbeats: release >= V42 && dice.one_in(2),
            // The guide rules a forwarder out for a detector that answers no ping.
            has_forwarder: release >= V432 && dice.one_in(2),
        };
        let cluster = ModelCluster { dice: dice.clone(), store: Rc::default() };
        let ledger = Rc::<RefCell<Ledger>>::default();
        ledger.borrow_mut().names_repeat = make.repeats_ids;
        let count = dice.pick(&[1, 1, 2, 3]);
        let is_shared = count > 1 || dice.one_in(4);
        let receiver = |_| {
            let (spool_bytes, disk) =
                (dice.pick(&[0, 10, 1000, 1000]) * BLOCK_BYTES, Rc::default());
            let host = Host {
                cluster: cluster.clone(),
                disk,
                ledger: ledger.clone(),
                is_shared,
                spool_bytes,
            };
            Receiver { host, process: None, start_at: Time::ZERO, paused_until: Time::ZERO }
        };
        let (receivers, detector) =
            ((0..count).map(receiver).collect(), ModelDetector::new(make, dice.clone()));
        World {
            dice,
            cluster,
            ledger,
            detector,
            receivers,
            reset: None,
            outcome: Outcome::default(),
        }
    }

    fn run(mut self) -> Outcome {
        // Each seed has only some kinds of fault, so that no kind hides another.
        let mut kinds = Vec::from_iter(
            STRIKES.into_iter().filter(|&it| it == Strike::ClusterStalls || self.dice.one_in(2)),
        );
        // Without pings, nothing tells a socket that lingers behind such a path from one that is idle.
        if self.detector.make.release < Release::V432 && kinds.contains(&Strike::SocketIsMadeAnew) {
            kinds.retain(|&it| it != Strike::LargePacketsAreDropped);
        }
        let steps_between = self.dice.pick(&[100, 300, 1000]);
        while self.dice.now() < Time::ZERO + FAULTS_FOR {
            if self.detector.is_idle() {
                self.detector.plan_series(true, &mut self.ledger.borrow_mut());
            }
            if self.dice.one_in(steps_between) {
                self.strike(
                    self.dice.pick(&kinds),
                    self.dice.below(self.receivers.len() as u64) as usize,
                );
            }
            if let Some((_, index)) = self.reset.take_if(|it| it.0 <= self.dice.now()) {
                self.strike(self.dice.pick(&[Strike::Kill, Strike::HostLosesPower]), index);
            }
            self.step();
        }
        if let Err(what) = self.finish() {
            self.ledger.borrow_mut().report(Broken::Stuck, what.into());
        }
        let (mut ledger, store) = (self.ledger.borrow_mut(), self.cluster.store.borrow());
        if ledger.broken.iter().all(|it| it.0 != Broken::Stuck) {
            self.outcome.stored = ledger.check_end(&store);
        }
        let late = store.chunks.keys().filter(|it| it.contains("/late-")).count();
        Outcome { broken: std::mem::take(&mut ledger.broken), late, ..self.outcome }
    }

    fn strike(&mut self, kind: Strike, index: usize) {
        let (dice, mut store) = (&self.dice, self.cluster.store.borrow_mut());
        let until = dice.within(dice.pick(&[300, 4000, 12_000]));
        let receiver = &mut self.receivers[index];
        match kind {
            Strike::ClusterStalls => store.stalled_until = store.stalled_until.max(until),
            Strike::ClusterRefuses => store.refuses_until = until,
            Strike::Disk => {
                let mut disk = receiver.host.disk.borrow_mut();
                disk.fault = dice.pick(&[
                    Fault::Slow,
                    Fault::Hung,
                    Fault::Full,
                    Fault::SyncsFail,
                    Fault::Dead,
                ]);
                disk.faulty_until = until;
                self.reset = dice.one_in(3).then(|| (dice.within(3000), index));
            }
            Strike::Kill | Strike::HostLosesPower => {
                if kind == Strike::HostLosesPower {
                    receiver.host.disk.borrow_mut().lose_power();
                }
                if let Some(process) = receiver.process.take() {
                    self.outcome.kills += 1;
                    self.outcome.stalled_steps += process.stalled_steps;
                    process.kill();
                    receiver.start_at = dice.within(2000);
                }
            }
            Strike::Stop => receiver.process.iter_mut().for_each(Process::stop),
            Strike::DetectorLosesPower => {
                self.detector.lose_power(until, &mut self.ledger.borrow_mut())
            }
            Strike::Cut => self.detector.cut_until = dice.within(dice.pick(&[2000, 40_000])),
            Strike::LargePacketsAreDropped => {
                self.detector.drops_large_packets_until = dice.within(dice.pick(&[2000, 60_000]));
            }
            Strike::Pause => {
                receiver.paused_until = dice.within(dice.pick(&[2000, 60_000]));
                if dice.one_in(2) {
                    self.detector.cut_until = self.detector.cut_until.max(receiver.paused_until);
                }
            }
            Strike::FirewallForgets => {
                self.detector.wall_off_connections(&mut self.ledger.borrow_mut());
            }
            Strike::SocketIsMadeAnew => {
                self.detector.make_socket_anew(&mut self.ledger.borrow_mut());
            }
            Strike::Seal => {
                let ids = store.chunks.keys().filter(|id| !is_hidden(id) && !id.contains("/late-"));
                let all = Vec::from_iter(ids.map(|id| parent(id).to_owned()));
                let open = all.iter().find(|it| {
                    !store.chunks.contains_key(&format!("{it}/end")) && !store.sealed.contains(*it)
                });
                store.sealed.extend(open.cloned());
            }
        }
    }

    fn finish(&mut self) -> Result<(), &'static str> {
        self.wait_until(World::is_at_rest, "the receivers do not reconnect and drain")?;
        // Only a restart gives a note in the cluster, or a file that could not be removed, to a receiver.
        self.stop_all()?;
        self.receivers.iter_mut().for_each(|it| it.start_at = self.dice.within(500));
        self.wait_until(World::is_at_rest, "the receivers do not start again")?;
        let last = self.detector.plan_series(false, &mut self.ledger.borrow_mut());
        let is_judged = |world: &World| {
            let ledger = world.ledger.borrow();
            world.is_at_rest() && (ledger.is_called_complete(last) || ledger.names_repeat)
        };
        self.wait_until(is_judged, "a series without faults is not called complete")?;
        self.stop_all()?;
        let are_empty = self.receivers.iter().all(|it| it.host.disk.borrow().is_empty());
        if are_empty { Ok(()) } else { Err("a spool is not empty") }
    }

    fn is_at_rest(&self) -> bool {
        let (now, store) = (self.dice.now(), self.cluster.store.borrow());
        let is_well = |it: &Receiver| {
            it.process.as_ref().is_some_and(Process::is_at_rest)
                && now >= it.paused_until
                && it.host.disk.borrow().fault_at(now).is_none()
        };
        self.detector.is_idle()
            && self.detector.is_in_reach()
            && now >= self.detector.drops_large_packets_until
            && now >= store.stalled_until.max(store.refuses_until)
            && self.receivers.iter().all(is_well)
    }

    fn stop_all(&mut self) -> Result<(), &'static str> {
        for receiver in &mut self.receivers {
            receiver.process.iter_mut().for_each(Process::stop);
            receiver.start_at = Time::NEVER;
        }
        self.wait_until(
            |it| it.receivers.iter().all(|it| it.process.is_none()),
            "a receiver does not stop",
        )
    }

    fn wait_until(
        &mut self,
        is_done: impl Fn(&World) -> bool,
        what: &'static str,
    ) -> Result<(), &'static str> {
        let deadline = self.dice.now() + PATIENCE;
        while !is_done(self) {
            if self.dice.now() >= deadline {
                return Err(what);
            }
            self.step();
        }
        Ok(())
    }

    fn step(&mut self) {
        self.dice.now.set(self.dice.now() + STEP);
        self.detector.step(&mut self.ledger.borrow_mut());
        for Receiver { host, process, start_at, paused_until } in &mut self.receivers {
            if self.dice.now() < *paused_until {
                process.iter_mut().for_each(Process::sleep);
                continue;
            }
            if process.is_none() && self.dice.now() >= *start_at {
                *process = Some(Process::start(host));
            }
            process.iter_mut().for_each(|it| it.step(&mut self.detector));
            if let Some(ended) = process.take_if(|it| it.has_ended()) {
                self.outcome.stalled_steps += ended.stalled_steps;
                *start_at = (*start_at).max(self.dice.within(2000));
            }
        }
    }
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CHUNKCAST_INGEST_SEEDS") else { return SEEDS };
    let (first, end) = text.split_once("..").expect("the seeds are FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_seed_breaks_a_promise() {
    let (mut total, mut failures) = (Outcome::default(), Vec::new());
    for seed in seeds() {
        let world = World::new(seed);
        let (make, receivers) = (world.detector.make, world.receivers.len());
        let outcome = world.run();
        failures.extend(
            outcome
                .broken
                .first()
                .map(|it| format!("seed {seed}, {receivers} of {make:?}: {it:?}")),
        );
        total.stored += outcome.stored;
        total.kills += outcome.kills;
        total.stalled_steps += outcome.stalled_steps;
        total.late += outcome.late;
    }
    println!("{total:?}");
    assert!(failures.is_empty(), "{} seeds fail:\n{}", failures.len(), failures.join("\n"));
    let is_reached = total.kills > 0 && total.stalled_steps > 0 && total.late > 0;
    assert!(is_reached || seeds() != SEEDS, "the faults are not reached");
}

#[test]
fn a_seed_repeats_its_run() {
    assert_eq!(World::new(7).run(), World::new(7).run());
}

#[test]
fn the_checker_catches_each_planted_flaw() {
    let mut missed = BTreeSet::new();
    let shows = |seed, kind| World::new(seed).run().broken.iter().any(|it| it.0 == kind);
    for (flaw, expected) in [
        (Flaw::MessageLeavesMemoryUnsynced, Broken::Loss),
        (Flaw::FailedSyncCounts, Broken::Loss),
        (Flaw::FailedResendLeavesTheSpool, Broken::Loss),
        (Flaw::ConflictCountsAsStored, Broken::Loss),
        (Flaw::SeriesIsWrittenUnnoted, Broken::NoVerdict),
        (Flaw::VerdictIgnoresPending, Broken::FalseVerdict),
        (Flaw::SeriesOutlastsItsConnection, Broken::Mixture),
        (Flaw::SeatNeedsNoProof, Broken::Mixture),
        (Flaw::StalledReceiverIsSilent, Broken::Loss),
        (Flaw::ReceiverTrustsTcpProbes, Broken::Stuck),
        (Flaw::ReceiverHangsUp, Broken::Loss),
        (Flaw::ReceiverLeavesAtOnce, Broken::Loss),
    ] {
        plant(Some(flaw));
        let seed = SEEDS.clone().find(|&seed| shows(seed, expected));
        plant(None);
        match seed.filter(|&seed| !shows(seed, expected)) {
            Some(seed) => println!("{flaw:?} shows as {expected:?} at seed {seed}"),
            None => drop(missed.insert(format!("{flaw:?}"))),
        }
    }
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn an_image_from_the_spool_of_an_earlier_release_brings_its_mark_with_it() {
    let cluster = ModelCluster { dice: Dice::new(0), store: Rc::default() };
    let keeper = crate::storing::Keeper::new(cluster.clone(), "run".parse().unwrap());
    let (id, image) = ("run/1-v1/000002.resumed".parse().unwrap(), "image".into());
    let mut storing = std::pin::pin!(keeper.store(&id, &image, 0));
    let ids = || Vec::from_iter(cluster.store.borrow().chunks.keys().cloned());
    while storing
        .as_mut()
        .poll(&mut std::task::Context::from_waker(std::task::Waker::noop()))
        .is_pending()
    {
        assert_ne!(ids(), ["run/1-v1/000002"]);
        cluster.dice.now.set(cluster.dice.now() + Duration::from_millis(1));
    }
    assert_eq!(ids(), ["run/1-v1/000002", "run/1-v1/resumed"]);
}
