//! Workers' books against the log's rule, on virtual time, with turns that are lost, late and repeated.
//!
//! `SEEDS=100000` runs more of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_groups::member::{Caller, Member};
use chunkcast_placement::{FollowerGroups, LogMoment};
use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const STEP: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(3);
const TROUBLED_STEPS: u64 = 1500;

struct Worker {
    member: Member,
    /// Each delivery's ticket and position.
    open: Vec<(u64, FeedPosition)>,
    /// Since the last flush.
    acknowledged: Vec<FeedPosition>,
    paused_until: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// The log is out of reach for longer than anyone's patience.
    Outages,
    /// Workers are killed and paused, and leave.
    Workers,
}

struct World {
    rng: SmallRng,
    now: Time,
    log: FollowerGroups,
    at: LogMoment,
    log_is_back_at: Time,
    /// Copies of turns, which may reach the log at any later time.
    strays: Vec<GroupRequest>,
    /// How often each frame was delivered.
    frames: BTreeMap<FeedPosition, u32>,
    acknowledged: BTreeSet<FeedPosition>,
    flushed: BTreeSet<FeedPosition>,
    delivered_as_new: BTreeSet<FeedPosition>,
}

impl World {
    fn worker(&mut self) -> Worker {
        let member = Member::new(name(), self.rng.random(), false, PATIENCE);
        Worker { member, open: Vec::new(), acknowledged: Vec::new(), paused_until: Time::ZERO }
    }

    fn apply(&mut self, request: &GroupRequest) -> GroupReply {
        assert!(request.is_valid());
        self.at.index += 1;
        let reply = self.log.apply(KeyFingerprint(0), request, self.at);
        if let GroupReply::Lease(lease) = &reply {
            assert!(lease.granted.iter().all(|span| self.flushed.range(span).next().is_none()));
        }
        reply
    }

    fn commit(&mut self) {
        self.at.newest += self.rng.random_range(1..4);
        let (start, count) = (positions_of(self.at.newest).start, self.rng.random_range(0..5));
        self.frames.extend((0..count).map(|place| (start + place * 1024 / count, 0)));
    }

    fn progress(&self) -> Option<GroupProgress> {
        let GroupReply::Groups { groups, .. } = self.log.read(&GroupRequest::Peek(name())) else {
            panic!()
        };
        groups.first().map(|it| it.progress)
    }

    fn talk(&mut self, member: &mut Member) {
        let Ok(request) = member.turn(self.now) else { return };
        match self.rng.random_range(0..10) {
            _ if self.now < self.log_is_back_at => {}
            0 => self.strays.push(request),
            1 => drop(self.apply(&request)),
            _ => member.on_reply(self.now, self.apply(&request)),
        }
    }

    fn work(&mut self, Worker { member, open, acknowledged, .. }: &mut Worker) {
        match member.unread() {
            _ if !member.is_settled() || member.is_leaving() || self.rng.random() => {}
            Some((span, is_redelivery)) => {
                let stop = self.frames.range(span.clone()).nth(self.rng.random_range(1..9));
                let span = span.start..stop.map_or(span.end, |it| *it.0);
                let positions = Vec::from_iter(self.frames.range(span.clone()).map(|it| *it.0));
                for (position, count) in self.frames.range_mut(span.clone()) {
                    assert!(is_redelivery || self.delivered_as_new.insert(*position));
                    *count += 1;
                }
                open.extend(member.on_read(span, &positions).zip(positions));
            }
            None if open.len() < 20 => {
                let frontier = self.progress().unwrap().frontier.max(positions_of(0).start);
                let step = self.rng.random_range(1..20_000);
                member.take(vec![frontier + step, frontier + 2 * step]);
            }
            None => {}
        }
        while !open.is_empty() && self.rng.random() {
            let (ticket, position) = open.swap_remove(self.rng.random_range(0..open.len()));
            member.ack(self.now, Caller::current(), [ticket]);
            self.acknowledged.insert(position);
            acknowledged.push(position);
        }
        if self.rng.random_ratio(1, 10) && !member.is_leaving() && member.flush(&member.done()) {
            if !member.take_loss(Caller::current()) {
                self.flushed.extend(&*acknowledged);
            }
            acknowledged.clear();
        }
    }
}

fn name() -> GroupName {
    GroupName { run: "run".parse().unwrap(), name: "spots".into(), of_series: true }
}

fn world(seed: u64) -> World {
    World {
        rng: SmallRng::seed_from_u64(seed),
        now: Time::ZERO,
        log: FollowerGroups::default(),
        at: LogMoment { founding: None, index: 0, newest: 0, newest_inherited: None },
        log_is_back_at: Time::ZERO,
        strays: Vec::new(),
        frames: BTreeMap::new(),
        acknowledged: BTreeSet::new(),
        flushed: BTreeSet::new(),
        delivered_as_new: BTreeSet::new(),
    }
}

/// Returns how many deliveries were repeats.
fn run(seed: u64, trouble: Trouble) -> u32 {
    let mut world = world(seed);
    let mut workers = Vec::from_iter((0..=seed % 5).map(|_| world.worker()));
    for step in 0.. {
        assert!(step < 30 * TROUBLED_STEPS, "seed {seed}: the work never ends");
        world.now += STEP;
        let is_troubled = step < TROUBLED_STEPS;
        if is_troubled && world.rng.random() {
            world.commit();
        }
        if is_troubled && trouble == Trouble::Outages && world.rng.random_ratio(1, 500) {
            world.log_is_back_at = world.now + 2 * PATIENCE;
        }
        if !world.strays.is_empty()
            && world.now >= world.log_is_back_at
            && world.rng.random_ratio(1, 10)
        {
            let stray = world.strays.swap_remove(world.rng.random_range(0..world.strays.len()));
            world.apply(&stray);
        }
        for worker in &mut workers {
            match world.rng.random_range(0..1000) {
                _ if worker.member.has_left() => *worker = world.worker(),
                _ if !is_troubled || trouble != Trouble::Workers => {}
                0..2 => *worker = world.worker(),
                2..4 => worker.member.leave(),
                4..6 => {
                    worker.paused_until = world.now + world.rng.random_range(STEP..3 * PATIENCE)
                }
                _ => {}
            }
            if world.now >= worker.paused_until {
                world.talk(&mut worker.member);
                world.work(worker);
            }
        }
        let is_done = |it: GroupProgress| {
            it.frontier == positions_of(world.at.newest).end
                && it.busy_workers == 0
                && !it.has_returned
        };
        if !is_troubled && world.progress().is_some_and(is_done) {
            break;
        }
    }
    assert!(world.frames.keys().eq(&world.acknowledged), "seed {seed}: a frame was lost");
    assert!(!world.flushed.is_empty());
    world.frames.values().map(|count| count - 1).sum()
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap())
}

#[test]
fn each_frame_is_delivered_exactly_once_if_no_worker_fails() {
    seeds().for_each(|seed| assert_eq!(run(seed, Trouble::Outages), 0, "seed {seed}"));
}

#[test]
fn no_frame_is_lost_and_none_that_was_flushed_is_dealt_again_when_workers_fail() {
    assert!(seeds().map(|seed| run(seed, Trouble::Workers)).max() > Some(0));
}

#[test]
fn a_silent_worker_is_expelled_after_its_own_patience_whatever_the_others_have() {
    for witness_patience in [2, 10, 100] {
        let mut world = world(0);
        let member = |seed, seconds| Member::new(name(), seed, false, Duration::from_secs(seconds));
        for seconds in [3, 10, 60] {
            world.apply(&member(seconds, seconds).turn(Time::ZERO).unwrap());
        }
        let (mut witness, mut expelled_at) = (member(0, witness_patience), Vec::new());
        for second in 0..70 {
            let now = Time::ZERO + Duration::from_secs(second);
            let reply = world.apply(&witness.turn(now).unwrap());
            witness.on_reply(now, reply);
            expelled_at.resize(4 - world.progress().unwrap().workers as usize, second);
        }
        // A silence is reported in the turn after the one that shows it.
        assert_eq!(expelled_at, [4, 11, 61], "beside a patience of {witness_patience}");
    }
}

#[test]
fn a_busy_worker_expels_nobody_early() {
    let (mut world, patience) = (world(0), Duration::from_secs(60));
    let member = |seed| Member::new(name(), seed, false, patience);
    world.apply(&member(1).turn(Time::ZERO).unwrap());
    let (mut witness, mut now) = (member(0), Time::ZERO);
    loop {
        witness.take(Vec::new());
        let reply = world.apply(&witness.turn(now).unwrap());
        witness.on_reply(now, reply);
        if world.progress().unwrap().workers == 1 {
            break;
        }
        now += Duration::from_millis(10);
        assert!(now < Time::ZERO + patience + Duration::from_secs(2), "it is not expelled");
    }
    assert!(now - Time::ZERO >= patience, "it is expelled at {now:?}");
}

#[test]
fn a_late_copy_of_a_join_does_not_revive_a_forgotten_group() {
    let mut world = world(0);
    for round in 0..3 {
        let mut member = Member::new(name(), round, true, PATIENCE);
        while !member.is_settled() {
            let turn = member.turn(Time::ZERO).unwrap();
            member.on_reply(Time::ZERO, world.apply(&turn));
            world.strays.push(turn);
        }
        world.apply(&GroupRequest::Forget(name(), world.at.index));
        for stray in world.strays.clone() {
            world.apply(&stray);
            assert_eq!(world.progress(), None, "in round {round}");
        }
    }
}

#[test]
fn each_thread_whose_acknowledgement_was_lost_hears_of_it() {
    let [early, before, after, bystander] =
        [(); 4].map(|()| std::thread::spawn(Caller::current).join().unwrap());
    let (mut log, mut member) =
        (FollowerGroups::default(), Member::new(name(), 1, false, PATIENCE));
    let mut now = Time::ZERO;
    let mut take_turn = |member: &mut Member| {
        now += PATIENCE;
        let at = LogMoment { founding: None, index: now.0, newest: 9, newest_inherited: None };
        let reply = log.apply(KeyFingerprint(0), &member.turn(now).unwrap(), at);
        member.on_reply(now, reply);
    };
    take_turn(&mut member);
    member.take(vec![3]);
    take_turn(&mut member);
    assert_eq!(member.on_read(0..3, &[0, 1, 2]), 0..3);
    member.ack(Time::ZERO, early, [0]);
    (0..2).for_each(|_| take_turn(&mut member));
    member.ack(Time::ZERO, before, [1]);
    member.turn(Time::ZERO + 100 * PATIENCE).unwrap();
    member.on_reply(Time::ZERO, GroupReply::NoMember);
    member.ack(Time::ZERO, after, [2]);
    let told = [bystander, early, before, after, before].map(|it| member.take_loss(it));
    assert_eq!(told, [true, false, true, true, false]);
}
