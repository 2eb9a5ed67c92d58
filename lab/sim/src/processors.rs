//! The cores of the simulated machines, and the threads that wait for them.
//!
//! Each process is one thread that works in turns, as the real event loop does. A turn reads what has
//! arrived, polls the protocol core, and then holds a processor core for as long as that work costs.
//! What it sends leaves at its end, and what arrives meanwhile waits in its [`Inbox`]. Work that real
//! nodes give to other threads, such as hashing and writing, competes for the same cores.
//!
//! [`Inbox`]: crate::inbox::Inbox

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use chunkcast_wire::receiving_lanes::bytes_per_turn;
use chunkcast_wire::{Message, StreamEvent, StreamOp, Time};
use chunkcast_workload::{self as lab, Host};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::costs::{Bill, Cost, Costs, Ledger, NO_WORK, Node, bytes_for_stream_lane};
use crate::inbox::Batch;
use crate::network::Incoming;
use crate::process::{Due, Pid, ThreadState};
use crate::world::World;

/// How long a sleeping thread takes to wake. Events within this make one batch.
const WAKE_LATENCY: Duration = Duration::from_micros(10);
/// Long work is done in slices of this length, so that nobody waits behind all of it.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// As in the real event loop, a thread that has not looked at its sockets for this long reads up to
/// `CATCH_UP_BUDGETS` turns' worth before it runs any timer.
const HICCUP: Duration = Duration::from_millis(5);
const CATCH_UP_BUDGETS: usize = 32;
/// Smaller machines are modelled without a voter's second thread, which is harsher on them.
const RELIEF_CORES_MIN: usize = 16;

pub struct Processors {
    settings: lab::Processors,
    /// Decides when machines stall.
    seed: u64,
    /// Each machine's place in `machines`, by its first host.
    numbers: BTreeMap<Host, usize>,
    machines: Vec<Cores>,
    costs: Rc<Costs>,
    /// The processor time of the servers and the writers so far.
    pub used: Duration,
    /// Kept only for fitting the costs.
    pub ledger: Option<Ledger>,
    /// Reused by every turn.
    batch: Batch,
}

/// One machine's cores, and who waits for one, in order.
struct Cores {
    idle: usize,
    waiting: VecDeque<(Pid, Runnable)>,
}

enum Runnable {
    Turn,
    /// Work on other threads. `then` is as for [`World::start_worker`].
    Worker {
        left: Duration,
        then: Option<(Duration, Due)>,
    },
}

impl Processors {
    pub fn new(settings: lab::Processors, costs: Costs, seed: u64) -> Processors {
        Processors {
            settings,
            seed,
            numbers: BTreeMap::new(),
            machines: Vec::new(),
            costs: costs.into(),
            used: Duration::ZERO,
            ledger: None,
            batch: Batch::default(),
        }
    }

    /// Of each machine.
    pub fn cores(&self) -> usize {
        self.settings.cores.into()
    }

    pub fn socket_bytes(&self) -> usize {
        self.settings.socket_kib as usize * 1024
    }

    pub fn have_fixed_costs(&self) -> bool {
        *self.costs == Costs::fixed()
    }

    pub fn are_free(&self) -> bool {
        self.settings.cores == 0
    }

    /// The number of the machine that `host` runs on. The conductor has one to itself.
    pub fn machine_of(&mut self, host: Host) -> usize {
        let first = |number: u16| number - number % self.settings.nodes_per_machine;
        let first_host = match host {
            Host::Conductor => host,
            _ if self.settings.nodes_per_machine == 0 => Host::Server(0),
            Host::Server(number) => Host::Server(first(number)),
            Host::Writer(number) => Host::Writer(first(number)),
            Host::Reader(number) => Host::Reader(first(number)),
        };
        let idle = if self.are_free() { usize::MAX } else { self.settings.cores.into() };
        *self.numbers.entry(first_host).or_insert_with(|| {
            self.machines.push(Cores { idle, waiting: VecDeque::new() });
            self.machines.len() - 1
        })
    }

    /// What is left of the machine's stall, if it is in one. Time is cut into equal periods, and each
    /// has one stall at a random place.
    fn stall_left(&self, machine: usize, now: Time) -> Option<Duration> {
        let lab::Processors { stalled_share, stall_ms, .. } = self.settings;
        if stalled_share == 0.0 {
            return None;
        }
        let stall_ns = (stall_ms * 1e6) as u64;
        let period_ns = (stall_ms * 1e6 / stalled_share) as u64;
        let (period, offset_ns) = (now.0 / period_ns, now.0 % period_ns);
        let seed = self.seed.rotate_right(16) ^ (machine as u64) << 32 ^ period;
        let begins = SmallRng::seed_from_u64(seed).random_range(0..=period_ns - stall_ns);
        let stall = begins..begins + stall_ns;
        stall.contains(&offset_ns).then(|| Duration::from_nanos(stall.end - offset_ns))
    }

    fn threads_per_core(&self, machine: usize) -> f64 {
        let Cores { idle, waiting } = &self.machines[machine];
        (self.cores().saturating_sub(*idle) + waiting.len()) as f64 / self.cores().max(1) as f64
    }

    fn slowdown(&self) -> f64 {
        if self.are_free() { 0.0 } else { self.settings.slowdown }
    }

    pub fn new_bill(&self) -> Bill {
        Bill::new(self.costs.clone())
    }

    /// For encrypting or decrypting a chunk that is too large for the event loop.
    pub fn bill_of_stream_lane(&self, message: &Message) -> Option<Bill> {
        let (bytes, mut bill) = (bytes_for_stream_lane(message)?, self.new_bill());
        bill.add(Cost::ChunkByte, bytes);
        Some(bill)
    }

    fn charge(&mut self, node: Node, bill: &Bill) -> Duration {
        let time = bill.time(self.slowdown());
        if node != Node::Reader {
            self.used += time;
        }
        if let Some(ledger) = &mut self.ledger {
            bill.add_to(ledger.entry(node).or_insert(NO_WORK));
        }
        time
    }
}

impl World {
    /// Gives the process a turn soon.
    pub fn stir(&mut self, pid: Pid) {
        let now = self.now;
        let Some(process) = self.process_mut(pid) else { return };
        process.has_news = true;
        if process.state == ThreadState::Asleep && process.frozen.is_none() {
            process.state = ThreadState::Waking;
            let delay = WAKE_LATENCY.max(process.nap_until - now);
            self.schedule(delay, pid, Due::Wake);
        }
    }

    /// Wakes the process now, unless it is awake already.
    pub fn wake(&mut self, pid: Pid) {
        let Some(process) = self.process_mut(pid) else { return };
        process.has_news = true;
        if matches!(process.state, ThreadState::Asleep | ThreadState::Waking) {
            process.bill.add(Cost::WakeUp, 1);
            self.queue_turn(pid);
        }
    }

    fn queue_turn(&mut self, pid: Pid) {
        let Some(process) = self.process_mut(pid) else { return };
        process.state = ThreadState::Awake;
        let machine = process.machine;
        self.processors.machines[machine].waiting.push_back((pid, Runnable::Turn));
        self.dispatch(machine);
    }

    /// Has a worker thread of the process do some work. If that is for a device, `then` is due once
    /// both the worker and the device have taken their time.
    pub fn start_worker(&mut self, pid: Pid, bill: &Bill, then: Option<(Duration, Due)>) {
        let Some(process) = self.process(pid) else { return };
        let (node, machine) = (process.node(), process.machine);
        let node = if matches!(then, Some((_, Due::Sent { .. }))) { Node::SendLanes } else { node };
        let left = self.processors.charge(node, bill);
        self.processors.machines[machine].waiting.push_back((pid, Runnable::Worker { left, then }));
        self.dispatch(machine);
    }

    /// Gives the machine's idle cores to those that wait.
    fn dispatch(&mut self, machine: usize) {
        if let Some(left) = self.processors.stall_left(machine, self.now) {
            // The stall takes a core, whose release will bring us here again.
            let Cores { idle, waiting } = &mut self.processors.machines[machine];
            if let Some(&(pid, _)) = waiting.front().filter(|_| *idle > 0) {
                *idle -= 1;
                self.schedule(left, pid, Due::SliceEnd { machine });
            }
            return;
        }
        loop {
            let Cores { idle, waiting } = &mut self.processors.machines[machine];
            let Some((pid, runnable)) = waiting.pop_front_if(|_| *idle > 0) else { return };
            let Some(process) = self.process_mut(pid) else { continue };
            if matches!(runnable, Runnable::Turn)
                && process.frozen.is_some()
                && process.turn_left.is_zero()
            {
                process.state = ThreadState::Asleep;
                continue;
            }
            // Before the turn, which may itself start a worker.
            self.processors.machines[machine].idle -= 1;
            let (time, due) = match runnable {
                Runnable::Turn => (self.run_slice_of_turn(pid), Due::TurnEnd { machine }),
                Runnable::Worker { left, then } if left > TIME_SLICE => {
                    let rest = Runnable::Worker { left: left - TIME_SLICE, then };
                    self.processors.machines[machine].waiting.push_back((pid, rest));
                    (TIME_SLICE, Due::SliceEnd { machine })
                }
                // Most work is a burst's, and saves an event.
                Runnable::Worker {
                    left,
                    then: Some((_, due @ (Due::Sent { .. } | Due::Read { .. }))),
                } => (left, due),
                Runnable::Worker { left, then } => {
                    if let Some((device_time, due)) = then {
                        self.schedule(left.max(device_time), pid, due);
                    }
                    (left, Due::SliceEnd { machine })
                }
            };
            self.schedule(time, pid, due);
        }
    }

    pub fn release_core(&mut self, machine: usize) {
        self.processors.machines[machine].idle += 1;
        self.dispatch(machine);
    }

    /// A kernel would preempt a long turn, such as that of a process that wakes to full sockets.
    fn run_slice_of_turn(&mut self, pid: Pid) -> Duration {
        let left = self.process(pid).map(|process| process.turn_left).filter(|it| !it.is_zero());
        let left = left.unwrap_or_else(|| self.begin_turn(pid));
        let slice = left.min(TIME_SLICE);
        if let Some(process) = self.process_mut(pid) {
            process.turn_left = left - slice;
            process.loop_time += slice;
        }
        slice
    }

    /// Hands the core what has arrived, and polls it. Returns how long that takes.
    fn begin_turn(&mut self, pid: Pid) -> Duration {
        let now = self.now;
        let (_span, _pose) = (self.span(pid), self.pose_as_process(pid));
        let process = self.processes[pid.0].as_mut().expect("only a live process has a turn");
        if process.send_lanes.lag(now) {
            process.has_backlog = true;
            return WAKE_LATENCY;
        }
        let mut batch = std::mem::take(&mut self.processors.batch);
        let host = process.host;
        let catching_up = now - process.last_turn_at > HICCUP;
        let budgets = if catching_up { CATCH_UP_BUDGETS } else { 1 };
        process.inbox.release_gathered(now);
        let lag = process.receiving_lanes.are_busy().then(|| process.inbox.lag_of_lanes(now));
        process.inbox.read(budgets, bytes_per_turn(lag), &mut batch);
        let called = process.receiving_lanes.call(now, &batch, process.inbox.has_left_data(&batch));
        process.has_news = false;
        process.has_backlog = process.inbox.has_backlog(&batch);
        process.last_turn_at = now;
        process.bill.add(Cost::Turn, 1);
        process.bill.add(Cost::VoterTurn, usize::from(process.node() == Node::Voter));
        let other_work = process.bill.take();
        process.on_batch(now, &mut batch);
        let host_load = self.processors.threads_per_core(process.machine);
        process.on_receive_time(now, process.bill.time(self.processors.slowdown()), host_load);
        process.bill.add_bill(&other_work);
        let mut streams_read = BTreeSet::new();
        for event in batch.stream_events.drain(..) {
            match event {
                Incoming::Message(stream, message, bytes) => {
                    streams_read.insert(stream);
                    process.bill.add_message(&message, bytes);
                    process.on_stream(now, stream, StreamEvent::Message(*message));
                }
                Incoming::Stream(stream, event) => process.on_stream(now, stream, *event),
                Incoming::Arriving(stream, bytes) => process.on_arriving(now, stream, bytes),
                Incoming::Leaving(stream) => process.on_leaving(now, stream),
                Incoming::Knock(end) => {
                    if let Some((stream, peer)) = self.network.accept(now, pid, end) {
                        process.on_stream(now, stream, StreamEvent::up_with_usual_key(peer));
                    }
                }
                Incoming::Datagrams(_) => unreachable!("datagrams wait in a queue of their own"),
            }
        }
        process.bill.add(Cost::StreamRead, streams_read.len());
        self.processors.batch = batch;
        if host.server().is_none() {
            self.offer_load(host);
        }
        let process = self.processes[pid.0].as_mut().expect("a load ends no process");
        process.poll(now);
        let mut lane_work =
            Vec::from_iter(process.outgoing.stream_ops.iter().filter_map(|(_, op)| match op {
                StreamOp::Send(message) => self.processors.bill_of_stream_lane(message),
                _ => None,
            }));
        let (node, mut bill) = (process.node(), process.bill.take());
        if node == Node::Voter {
            bill = bill.of_voter();
        }
        if node == Node::Voter && self.processors.cores() >= RELIEF_CORES_MIN {
            lane_work.extend(process.relief.take_from(now, &mut bill, self.processors.slowdown()));
        }
        process.loop_bill.add_bill(&bill);
        lane_work.iter().for_each(|work| self.start_worker(pid, work, None));
        for lane in called {
            self.schedule(WAKE_LATENCY, pid, Due::Napped { lane });
        }
        self.processors.charge(node, &bill)
    }

    /// Sends what the turn has produced, and then goes on, naps or sleeps. If only a slice of the
    /// turn has ended, the thread queues for the rest.
    pub fn end_turn(&mut self, pid: Pid) {
        let now = self.now;
        let _span = self.span(pid);
        let Some(process) = &mut self.processes[pid.0] else { return };
        if !process.turn_left.is_zero() {
            return self.queue_turn(pid);
        }
        let computing = now - process.last_turn_at;
        self.network.flush(now, pid, &mut process.outgoing, computing);
        let wants_at = process.wants_at.min(self.carry_out_effects(pid));
        self.send_forwarded(pid);
        self.start_send_lanes(pid);
        self.set_timer(pid, wants_at.max(now + WAKE_LATENCY));
        let Some(process) = &mut self.processes[pid.0] else { return };
        process.nap_until = now + process.nap(now);
        if process.has_backlog || process.has_news && process.nap_until == now {
            return self.queue_turn(pid);
        }
        process.state = ThreadState::Asleep;
        if process.has_news {
            self.stir(pid);
        }
    }
}
