//! The event loop: one clock, one agenda, and every process.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use chunkcast_check::{self as check, History, Op, Outcome};
use chunkcast_fabric::FabricConfig;
use chunkcast_lab::{Host, Nanos, Workload, seconds};
use chunkcast_transfer::Transport;
use chunkcast_wire::relay::Place;
use chunkcast_wire::{ServerId, StreamEvent, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Hazards;
use crate::client::ClientHost;
use crate::machine::Machine;
use crate::network::{Incoming, Network, Socket};
use crate::process::{Clock, Due, Event, Pid, Process, Program};

/// How long a driver takes to get round to its core. Events within this make one batch.
const TURN: Duration = Duration::from_micros(10);
/// How often machines restart what has failed on them.
const SUPERVISE_EVERY: Duration = Duration::from_millis(500);
const MAX_CLOCK_OFFSET_NS: u64 = 10_000_000_000_000;

pub struct World {
    pub workload: Workload,
    pub transport: Transport,
    pub hazards: Hazards,
    /// Apart from `rng`, so that a run without hazards draws as if there were no such thing.
    pub hazard_rng: SmallRng,
    /// Whether chunks' bytes, their hashing and the store are stood in for.
    pub hollow: bool,
    pub now: Time,
    /// When the load began, from which the history counts.
    pub origin: Time,
    pub rng: SmallRng,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub clients: BTreeMap<Host, ClientHost>,
    pub history: History,
    /// The highest index that any voter has applied, and the servers that had seats then.
    pub seats: (u64, Vec<u16>),
    pub audit_ack_at: Time,
    processes: Vec<Option<Process>>,
    agenda: BinaryHeap<Reverse<(Time, Pid, Due)>>,
    supervise_at: Time,
}

impl World {
    pub fn new(
        workload: &Workload,
        fabric: FabricConfig,
        transport: Transport,
        hazards: Hazards,
        hollow: bool,
    ) -> World {
        let mut rng = SmallRng::seed_from_u64(workload.seed);
        World {
            workload: workload.clone(),
            transport,
            hazards,
            hazard_rng: SmallRng::seed_from_u64(!workload.seed),
            hollow,
            now: Time::ZERO,
            origin: Time::ZERO,
            network: Network::new(fabric, rng.random()),
            rng,
            machines: Vec::new(),
            clients: BTreeMap::new(),
            history: History { header: workload.history_header(), ..History::default() },
            seats: (0, Vec::new()),
            audit_ack_at: Time::ZERO,
            processes: Vec::new(),
            agenda: BinaryHeap::new(),
            supervise_at: Time::ZERO,
        }
    }

    /// The time as the history has it.
    pub fn elapsed(&self) -> Nanos {
        self.now.0 - self.origin.0
    }

    pub fn place(&self, host: Host) -> Place {
        match host {
            Host::Server(at) => {
                Place::Server { server: ServerId(at), rack: self.workload.rack_of(at) }
            }
            Host::Writer(number) => Place::Writer(number),
            Host::Reader(number) => Place::Reader(number),
            Host::Conductor => Place::Anonymous,
        }
    }

    /// Records a failure that no client saw. The checker counts it as a violation.
    pub fn complain(&mut self, subject: &str, why: String) {
        tracing::warn!("{subject}: {why}");
        let (call, outcome) = (check::Call::Locate, Outcome::Failed(why));
        self.record(Host::Conductor, subject, call, self.now..self.now, outcome);
    }

    /// Records a call that was not part of a load.
    pub fn record(
        &mut self,
        host: Host,
        id: &str,
        call: check::Call,
        span: Range<Time>,
        outcome: Outcome,
    ) {
        let (invoke_ns, return_ns) = (span.start.0 - self.origin.0, span.end.0 - self.origin.0);
        let (id, due_ns) = (id.into(), invoke_ns);
        self.history.ops.push(Op { host, id, call, due_ns, invoke_ns, return_ns, outcome });
    }

    pub fn new_clock(&mut self) -> Clock {
        let most = self.hazards.drift_ppm;
        let drift_ppm = self.hazard_rng.random_range(-most..=most);
        Clock { offset_ns: self.rng.random_range(0..MAX_CLOCK_OFFSET_NS), drift_ppm }
    }

    pub fn spawn(&mut self, host: Host, program: Program, clock: Clock, socket: Socket) -> Pid {
        let pid = Pid(self.processes.len());
        self.processes.push(Some(Process::new(host, program, clock)));
        self.network.bind(pid, socket);
        self.stir(pid);
        pid
    }

    pub fn end_process(&mut self, pid: Pid) {
        self.processes[pid.0] = None;
        self.network.unbind(self.now, pid);
    }

    pub fn process(&self, pid: Pid) -> Option<&Process> {
        self.processes[pid.0].as_ref()
    }

    pub fn process_mut(&mut self, pid: Pid) -> Option<&mut Process> {
        self.processes[pid.0].as_mut()
    }

    pub fn freeze(&mut self, pid: Pid) {
        if let Some(process) = self.process_mut(pid) {
            process.frozen.get_or_insert_default();
        }
    }

    pub fn thaw(&mut self, pid: Pid) {
        let frozen = self.process_mut(pid).and_then(|process| process.frozen.take());
        for event in frozen.unwrap_or_default().events {
            self.deliver(pid, event);
        }
    }

    pub fn schedule(&mut self, after: Duration, pid: Pid, due: Due) {
        self.agenda.push(Reverse((self.now + after, pid, due)));
    }

    /// Gives the process a turn soon.
    pub fn stir(&mut self, pid: Pid) {
        let Some(process) = self.process_mut(pid) else { return };
        if !std::mem::replace(&mut process.turn_is_due, true) {
            self.schedule(TURN, pid, Due::Turn);
        }
    }

    /// Runs until `done`, which is asked every `every`, or for `limit`. Returns whether it is done.
    pub fn run_until(
        &mut self,
        every: Duration,
        limit: Duration,
        mut done: impl FnMut(&mut World) -> bool,
    ) -> bool {
        let deadline = self.now + limit;
        while !done(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_to(deadline.min(self.now + every));
        }
        true
    }

    pub fn run_to(&mut self, until: Time) {
        loop {
            let agenda_at = self.agenda.peek().map_or(Time::NEVER, |next| next.0.0);
            let network_at = self.network.next_at(self.now);
            let next = agenda_at.min(network_at).min(self.supervise_at);
            self.now = self.now.max(next.min(until));
            if next > until {
                return;
            } else if next == network_at {
                while let Some((pid, incoming)) = self.network.poll(self.now) {
                    self.deliver(pid, Event::Incoming(incoming));
                }
            } else if next == self.supervise_at {
                self.supervise_at = self.now + SUPERVISE_EVERY;
                self.supervise();
            } else if let Some(Reverse((_, pid, due))) = self.agenda.pop() {
                self.deliver(pid, Event::Due(due));
            }
        }
    }

    fn deliver(&mut self, pid: Pid, event: Event) {
        let (now, at) = (self.now, seconds(self.elapsed()));
        let Some(process) = &mut self.processes[pid.0] else { return };
        if let Some(frozen) = &mut process.frozen {
            frozen.hold(event);
            return;
        }
        let voter = matches!(process.program, Program::Voter(_)).then_some(true);
        let _span = tracing::info_span!("sim", at, host = %process.host, voter).entered();
        match event {
            Event::Due(Due::Turn) => {
                process.turn_is_due = false;
                return self.take_turn(pid);
            }
            Event::Due(Due::Timer) if process.timer_at > now => return,
            Event::Due(Due::Timer) => {
                process.timer_at = Time::NEVER;
                let wants_at = process.wants_at;
                return if wants_at <= now {
                    self.take_turn(pid)
                } else {
                    self.set_timer(pid, wants_at)
                };
            }
            Event::Due(Due::Disk(lane)) => self.finish_disk_work(pid, lane),
            Event::Incoming(Incoming::Datagrams(delivery)) => process.on_datagrams(now, &delivery),
            Event::Incoming(Incoming::Stream(stream, event)) => {
                process.on_stream(now, stream, event)
            }
            Event::Incoming(Incoming::Knock(end)) => {
                if let Some((stream, peer)) = self.network.accept(now, pid, end) {
                    process.on_stream(now, stream, StreamEvent::up_with_usual_key(peer));
                }
            }
        }
        self.stir(pid);
    }

    fn take_turn(&mut self, pid: Pid) {
        let now = self.now;
        let Some(host) = self.process(pid).map(|process| process.host) else { return };
        if host.server().is_none() {
            self.offer_load(host);
        }
        let Some(process) = &mut self.processes[pid.0] else { return };
        let mut wake = process.poll(now);
        self.network.flush(now, pid, process.net());
        match (host, &mut process.program) {
            (Host::Server(number), Program::Server(server)) => {
                for effect in std::mem::take(&mut server.out.effects) {
                    self.on_server_effect(number, pid, effect);
                }
            }
            (Host::Server(number), Program::Voter(voter)) => {
                for effect in std::mem::take(&mut voter.out.effects) {
                    self.on_voter_effect(number, pid, effect);
                }
                self.machine(number).met_full_disk = false;
            }
            (_, Program::Client(client)) => {
                for finished in std::mem::take(&mut client.out.effects) {
                    self.on_finished(host, finished);
                }
                wake = wake.min(self.load_wakes_at(host));
            }
            _ => unreachable!("servers and voters run on servers"),
        }
        self.set_timer(pid, wake.max(now + TURN));
    }

    /// Most timers are put off before they are due, so only an earlier one goes on the agenda.
    fn set_timer(&mut self, pid: Pid, at: Time) {
        let Some(process) = &mut self.processes[pid.0] else { return };
        process.wants_at = at;
        if at < process.timer_at {
            process.timer_at = at;
            self.agenda.push(Reverse((at, pid, Due::Timer)));
        }
    }
}
