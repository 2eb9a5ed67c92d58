//! The event loop, the network, and the invariants that are checked at every step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_consensus::{Config, Output, PeerMessage, Replica, Work, found};
use chunkcast_wire::{ClusterId, SeatId, ServerId, Time, codec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::node::{Node, State};

pub const CLUSTER: ClusterId = ClusterId(1);
pub const MACHINES: usize = 8;
const CHECKPOINT_ENTRIES: u64 = 16;

enum Event {
    Wake,
    Message { from: usize, bytes: Vec<u8> },
    PeerLost(usize),
    Write { process: u64, work: Work },
    Snapshot { from: usize, state: State },
    SnapshotEnded { process: u64, to: ServerId },
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub messages: u64,
    pub reads_ready: u64,
    pub reads_failed: u64,
    pub snapshots: u64,
    pub unseated: u64,
}

pub struct World {
    pub now: Time,
    pub rng: SmallRng,
    pub nodes: Vec<Node>,
    pub config: Config,
    /// What is sent from the first to the second is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// What is sent from the first to the second arrives no sooner, as on a stalled stream.
    pub stalls: BTreeMap<(usize, usize), Time>,
    /// The chance that a message is lost, and that it comes a second time, much later.
    pub noise: f64,
    /// Whether a voter may rightly find that another has other commits.
    pub has_two_histories: bool,
    pub counts: Counts,
    /// The digest at each index, as first applied anywhere.
    pub history: BTreeMap<u64, u64>,
    pub leaders: BTreeMap<u64, SeatId>,
    /// What each open read must reflect, and who was asked.
    pub reads: BTreeMap<u64, (u64, usize)>,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    numbered: u64,
    /// See [`World::log`].
    instant_heartbeats: Vec<usize>,
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn server(node: usize) -> ServerId {
    ServerId(node as u16)
}

impl World {
    /// The first `voters` machines found a cluster.
    pub fn new(seed: u64, voters: usize) -> World {
        let mut rng = SmallRng::seed_from_u64(seed);
        let nodes = (0..MACHINES).map(|_| Node::new(rng.random())).collect();
        let sizes = Config::new(CLUSTER, 0);
        let config =
            Config { retain_bytes: 4000, max_retain_bytes: 60_000, segment_bytes: 8000, ..sizes };
        let mut world = World {
            now: Time::ZERO,
            rng,
            nodes,
            config,
            cuts: BTreeSet::new(),
            stalls: BTreeMap::new(),
            noise: 0.0,
            has_two_histories: false,
            counts: Counts::default(),
            history: BTreeMap::new(),
            leaders: BTreeMap::new(),
            reads: BTreeMap::new(),
            events: BTreeMap::new(),
            numbered: 0,
            instant_heartbeats: Vec::new(),
        };
        let seats: Vec<_> =
            (0..voters).map(|node| (SeatId(node as u64 + 1), server(node))).collect();
        for (node, (seat, _)) in seats.iter().enumerate() {
            found(&*world.nodes[node].disk.shared(), CLUSTER, *seat, &seats).unwrap();
            world.start(node);
        }
        world
    }

    pub fn start(&mut self, node: usize) {
        if self.nodes[node].process.is_none() && self.nodes[node].has_seat() {
            let (number, seed) = (self.number(), self.rng.random());
            self.nodes[node].start(number, Config { seed, ..self.config.clone() }, self.now);
            self.schedule(self.now, node, Event::Wake);
        }
    }

    /// The process dies, and its peers see their streams reset.
    pub fn kill(&mut self, node: usize) {
        self.end_process(node);
        self.nodes[node].disk.kill();
        for peer in (0..MACHINES).filter(|peer| *peer != node) {
            self.transmit(node, peer, Event::PeerLost(node));
        }
    }

    pub fn cut_power(&mut self, node: usize) {
        self.end_process(node);
        self.nodes[node].disk.power_loss();
        self.nodes[node].note.power_loss();
    }

    /// What an operator does who vouches for this disk.
    pub fn vouch_for(&mut self, node: usize) {
        self.kill(node);
        self.nodes[node].disk.revive();
        self.config.trust_disk = true;
        self.start(node);
        self.config.trust_disk = false;
    }

    fn end_process(&mut self, node: usize) {
        self.nodes[node].process = None;
        self.nodes[node].paused_until = Time::ZERO;
        self.reads.retain(|_, (_, asked)| *asked != node);
    }

    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..MACHINES).filter(|other| !side.contains(other)) {
            self.cuts.extend(side.iter().flat_map(|node| [(*node, other), (other, *node)]));
        }
    }

    pub fn replica(&self, node: usize) -> Option<&Replica> {
        self.nodes[node].process.as_ref().map(|process| &process.replica)
    }

    /// The machine that leads the highest term.
    pub fn leader(&self) -> Option<usize> {
        let leaders = (0..MACHINES).filter(|n| self.replica(*n).is_some_and(Replica::is_leader));
        leaders.max_by_key(|node| self.replica(*node).map(Replica::term))
    }

    /// The highest index that anyone has applied.
    pub fn applied(&self) -> u64 {
        self.history.last_key_value().map_or(1, |(index, _)| *index)
    }

    /// Calls into a replica, if it is running.
    pub fn call<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut Replica, Time) -> T,
    ) -> Option<T> {
        let awake = self.nodes[node].paused_until <= self.now;
        let process = self.nodes[node].process.as_mut().filter(|_| awake)?;
        let result = call(&mut process.replica, self.now);
        self.turn(node);
        Some(result)
    }

    pub fn propose(&mut self, node: usize) -> Option<u64> {
        let command = self.number().to_le_bytes().repeat(self.rng.random_range(1..40));
        self.call(node, |replica, _| replica.propose(command.into()))?.ok()
    }

    /// Proposes, and has the round of heartbeats that a proposal waits for pass in no time, as if just
    /// before any cut or stall. The entry itself then meets those.
    pub fn log(&mut self, propose: impl FnOnce(&mut World) -> Option<u64>) -> Option<u64> {
        let (start, index) = (self.now, self.log_among((0..MACHINES).collect(), propose));
        assert!(self.now - start <= ms(2), "it has waited for a round that was lost");
        index
    }

    /// The same, but only heartbeats to these machines pass, and with them the news of commits.
    pub fn log_among(
        &mut self,
        nodes: Vec<usize>,
        propose: impl FnOnce(&mut World) -> Option<u64>,
    ) -> Option<u64> {
        self.instant_heartbeats = nodes;
        let index = propose(self);
        // An earlier round may still be out.
        let deadline = self.now + self.config.heartbeat + ms(2);
        while (0..MACHINES).all(|node| self.replica(node).map(Replica::last_index) < index) {
            assert!(self.now < deadline, "no majority has answered");
            self.run(Duration::from_micros(20));
        }
        self.instant_heartbeats.clear();
        index
    }

    pub fn read(&mut self, node: usize) {
        let token = self.number();
        self.reads.insert(token, (self.applied(), node));
        if self.call(node, |replica, now| replica.read(now, token)).is_none() {
            self.reads.remove(&token);
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let (node, event) = entry.remove();
            match self.nodes[node].paused_until {
                // On waking, a process runs its timers before it reads what has come.
                until if until > self.now => {
                    let late = Duration::from_nanos(u64::from(!matches!(event, Event::Wake)));
                    self.schedule(until + late, node, event);
                }
                _ => self.deliver(node, event),
            }
        }
        self.now = end;
    }

    /// Runs until `done`, and returns how long that took, or `None` after `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&mut World) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            if self.now - start >= limit {
                return None;
            }
            self.run(ms(5));
        }
        Some(self.now - start)
    }

    fn deliver(&mut self, node: usize, event: Event) {
        let now = self.now;
        if let Event::Snapshot { from, state } = event {
            return self.install(from, node, state);
        }
        let Some(process) = &mut self.nodes[node].process else { return };
        match event {
            Event::Wake if process.wake > now => return,
            Event::Message { from, bytes } => {
                let message: PeerMessage = codec::decode(&bytes).unwrap();
                process.replica.on_message(now, server(from), message);
            }
            Event::PeerLost(peer) => process.replica.on_peer_lost(now, server(peer)),
            Event::Write { process: number, work } if number == process.number => {
                process.replica.on_worked(now, process.writer.run(work));
            }
            Event::SnapshotEnded { process: number, to } if number == process.number => {
                process.replica.snapshot_ended(now, to);
            }
            _ => {}
        }
        self.turn(node);
    }

    fn install(&mut self, from: usize, node: usize, state: State) {
        let behind = self.replica(node).is_some_and(|r| r.position().index < state.position.index);
        if !behind || self.cuts.contains(&(from, node)) || !self.nodes[node].disk.is_powered() {
            return;
        }
        self.counts.snapshots += 1;
        if !self.nodes[node].save(&state) || self.rng.random_bool(self.noise) {
            return self.cut_power(node);
        }
        let process = self.nodes[node].process.as_mut().unwrap();
        (process.digest, process.checkpoint) = (state.digest, state.position.index);
        self.call(node, |replica, now| replica.installed(now, state.position));
    }

    fn turn(&mut self, node: usize) {
        let process = self.nodes[node].process.as_mut().unwrap();
        let wake = process.replica.poll(self.now);
        while let Some(entry) = process.replica.next_committed() {
            process.apply(&entry);
            let first = *self.history.entry(entry.index).or_insert(process.digest);
            assert_eq!(first, process.digest, "violation: entry {} changed", entry.index);
        }
        if process.replica.is_leader() {
            let (term, seat) = (process.replica.term(), process.replica.seat());
            let first = *self.leaders.entry(term).or_insert(seat);
            assert_eq!(first, seat, "violation: two leaders in term {term}");
        }
        if !self.has_two_histories {
            let replica = &process.replica;
            let unheard = replica.seats().all().find(|(seat, _)| replica.has_diverged(*seat));
            assert_eq!(unheard, None, "a sound voter is heard no more");
        }
        let (number, state) = (process.number, process.state());
        let outputs: Vec<_> = std::iter::from_fn(|| process.replica.next_output()).collect();
        let save = state.position.index >= process.checkpoint + CHECKPOINT_ENTRIES;
        if wake != Time::NEVER && (wake < process.wake || process.wake <= self.now) {
            process.wake = wake;
            self.schedule(wake, node, Event::Wake);
        }
        if save && self.nodes[node].save(&state) {
            let process = self.nodes[node].process.as_mut().unwrap();
            process.checkpoint = state.position.index;
            process.replica.checkpointed(state.position.index);
        }
        outputs.into_iter().for_each(|output| self.carry_out(node, number, &state, output));
    }

    fn carry_out(&mut self, node: usize, process: u64, state: &State, output: Output) {
        match output {
            Output::Send { to, message } => {
                self.counts.messages += 1;
                let (to, bytes) = (usize::from(to.0), codec::encode(&message));
                if self.instant_heartbeats.contains(&to) && !message.is_append() {
                    return self.deliver(to, Event::Message { from: node, bytes });
                }
                if self.rng.random_bool(self.noise) {
                    let at = self.now + ms(self.rng.random_range(0..4000));
                    self.schedule(at, to, Event::Message { from: node, bytes: bytes.clone() });
                }
                if !self.rng.random_bool(self.noise) {
                    self.transmit(node, to, Event::Message { from: node, bytes });
                }
            }
            Output::Work(work) => {
                let most = self.nodes[node].fsync_micros;
                let at = self.now + Duration::from_micros(self.rng.random_range(most / 2..=most));
                self.schedule(at, node, Event::Write { process, work });
            }
            Output::ReadReady(token) => {
                let (needed, _) = self.reads.remove(&token).expect("one answer for each read");
                assert!(state.position.index >= needed, "violation: a stale read");
                self.counts.reads_ready += 1;
            }
            Output::ReadFailed(token) => {
                self.reads.remove(&token).expect("one answer for each read");
                self.counts.reads_failed += 1;
            }
            Output::SnapshotNeeded { to } => {
                let at = self.now + ms(self.rng.random_range(10..800));
                self.schedule(
                    at,
                    to.0.into(),
                    Event::Snapshot { from: node, state: state.clone() },
                );
                self.schedule(at, node, Event::SnapshotEnded { process, to });
            }
            Output::Unseated => {
                self.counts.unseated += 1;
                self.kill(node);
                self.nodes[node].disk.wipe();
            }
            Output::Failed(_) => {
                if !self.nodes[node].disk.is_powered() {
                    self.nodes[node].note.power_loss();
                }
                self.kill(node);
            }
        }
    }

    fn transmit(&mut self, from: usize, to: usize, event: Event) {
        if !self.cuts.contains(&(from, to)) {
            let arrival = self.now + Duration::from_micros(self.rng.random_range(50..1000));
            let last = self.stalls.entry((from, to)).or_default();
            *last = arrival.max(*last);
            let at = *last;
            self.schedule(at, to, event);
        }
    }

    fn schedule(&mut self, at: Time, node: usize, event: Event) {
        let number = self.number();
        self.events.insert((at, number), (node, event));
    }

    fn number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }
}
