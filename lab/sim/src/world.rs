//! The event loop: one clock, one agenda, and every process.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use chunkcast_check::{self as check, History, Op, Outcome};
use chunkcast_fabric::FabricConfig;
use chunkcast_transfer::Transport;
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Founding, ServerId, Time};
use chunkcast_workload::{Host, Membership, Nanos, Workload, seconds};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tracing::span::EnteredSpan;

use crate::client::ClientHost;
use crate::machine::Machine;
use crate::network::{Incoming, Network, Socket};
use crate::process::{Clock, Due, Pid, Process, Program, ThreadState};
use crate::processors::Processors;
use crate::{Costs, Hazards};

/// How often machines restart what has failed on them.
const SUPERVISE_EVERY: Duration = Duration::from_millis(500);
/// What even the smallest store cannot give to chunks: its journal, the segment that it keeps for
/// compaction, and a remainder that is too small for a chunk. It matters only on the draws' tiny disks.
const DISK_OVERHEAD_BYTES: u64 = 384 << 10;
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
    /// Whether a voter has been seen to take another for one with other commits.
    has_diverged: bool,
    /// The logs that `recover` has founded. Two may follow the same count of recoveries.
    pub successors: Vec<Founding>,
    /// Voters have been put back from a backup, and so may have other commits.
    pub expects_divergence: bool,
    /// The highest index that any voter has applied, and the servers that had seats then.
    pub seats: (u64, Membership),
    pub audit_ack_at: Time,
    /// Whether some voter has applied the activation of the new version.
    pub is_activated: bool,
    /// Whether the admin has noticed that.
    pub is_finished: bool,
    pub processors: Processors,
    /// Packets that found a socket's buffer full.
    pub socket_drops: u64,
    pub processes: Vec<Option<Process>>,
    agenda: BinaryHeap<Reverse<(Time, Pid, Due)>>,
    supervise_at: Time,
}

impl World {
    pub fn new(
        workload: &Workload,
        fabric: FabricConfig,
        transport: Transport,
        hazards: Hazards,
        costs: Costs,
        hollow: bool,
    ) -> World {
        let mut rng = SmallRng::seed_from_u64(workload.seed);
        let mut header = workload.history_header();
        let overhead =
            DISK_OVERHEAD_BYTES * (1 + u64::from(hazards.extra_disks + workload.disk.hard_disks));
        header.disk_bytes = header.disk_bytes.map(|bytes| bytes.saturating_sub(overhead));
        World {
            workload: workload.clone(),
            transport: match workload.fabric.multicast || hazards.untold_of_no_multicast {
                true => transport,
                false => transport.without_multicast(),
            },
            hazards,
            hazard_rng: SmallRng::seed_from_u64(!workload.seed),
            hollow,
            now: Time::ZERO,
            origin: Time::ZERO,
            network: Network::new(fabric, rng.random()),
            rng,
            machines: Vec::new(),
            clients: BTreeMap::new(),
            has_diverged: false,
            successors: Vec::new(),
            expects_divergence: false,
            history: History { header, ..History::default() },
            seats: (0, Membership::default()),
            audit_ack_at: Time::ZERO,
            is_activated: false,
            is_finished: false,
            processors: Processors::new(workload.processors.clone(), costs, workload.seed),
            socket_drops: 0,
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
        let machine = self.processors.machine_of(host);
        self.processes.push(Some(Process::new(
            host,
            machine,
            self.processors.cores(),
            program,
            clock,
            self.processors.new_bill(),
        )));
        self.network.bind(pid, socket);
        if let Some(_pose) = self.pose_as(host) {
            self.network.speakers.add(socket.addr, host.server().is_some());
        }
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
        for lane in frozen.unwrap_or_default() {
            self.on_due(pid, Due::Disk(lane));
        }
        self.start_send_lanes(pid);
        self.stir(pid);
    }

    pub fn schedule(&mut self, after: Duration, pid: Pid, due: Due) {
        self.agenda.push(Reverse((self.now + after, pid, due)));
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
                    self.deliver(pid, incoming);
                }
            } else if next == self.supervise_at {
                self.supervise_at = self.now + SUPERVISE_EVERY;
                self.supervise();
            } else if let Some(Reverse((_, pid, due))) = self.agenda.pop() {
                self.on_due(pid, due);
            }
        }
    }

    pub fn deliver(&mut self, pid: Pid, incoming: Incoming) {
        if let Some(incoming) = self.offer_to_lane(pid, incoming) {
            self.put_in_inbox(pid, incoming);
        }
    }

    pub fn put_in_inbox(&mut self, pid: Pid, incoming: Incoming) {
        let Some(process) = &mut self.processes[pid.0] else { return };
        let Some(incoming) = process.inbox.gather(self.now, incoming) else {
            let due_at = process.wants_at.min(process.inbox.gathered_due_at());
            return self.set_timer(pid, due_at.max(self.now));
        };
        self.socket_drops +=
            process.inbox.push(self.now, incoming, self.processors.socket_bytes()) as u64;
        self.stir(pid);
    }

    fn on_due(&mut self, pid: Pid, due: Due) {
        let now = self.now;
        match (due, &mut self.processes[pid.0]) {
            (Due::TurnEnd { machine }, _) => {
                self.end_turn(pid);
                self.release_core(machine);
            }
            (Due::SliceEnd { machine }, _) => self.release_core(machine),
            (Due::Wake, Some(process)) if process.state == ThreadState::Waking => self.wake(pid),
            (Due::Timer, Some(process)) if process.timer_at <= now => {
                process.timer_at = Time::NEVER;
                match process.wants_at {
                    // The end of the turn sets the timer anew.
                    _ if process.state == ThreadState::Awake => {}
                    wants_at if wants_at <= now => self.wake(pid),
                    wants_at => self.set_timer(pid, wants_at),
                }
            }
            (Due::Disk(lane), Some(Process { frozen: Some(finished), .. })) => finished.push(lane),
            (Due::Disk(lane), Some(_)) => {
                let (_span, _pose) = (self.span(pid), self.pose_as_process(pid));
                self.finish_disk_work(pid, lane);
                self.stir(pid);
            }
            (Due::Sent { lane, machine }, _) => {
                self.finish_sending(pid, lane);
                self.release_core(machine);
            }
            (Due::Read { lane, machine }, _) => {
                self.send_forwarded(pid);
                self.run_receiving_lane(pid, lane);
                self.release_core(machine);
            }
            (Due::Napped { lane }, _) => self.run_receiving_lane(pid, lane),
            (Due::Decrypted(stream), _) => self.finish_decrypting(pid, stream),
            (Due::Wake | Due::Timer | Due::Disk(_), _) => {}
        }
    }

    /// Makes log lines name the process and the time.
    pub fn span(&self, pid: Pid) -> Option<EnteredSpan> {
        let (process, at) = (self.process(pid)?, seconds(self.elapsed()));
        let voter = matches!(process.program, Program::Voter(_)).then_some(true);
        Some(tracing::info_span!("sim", at, host = %process.host, voter).entered())
    }

    /// Does what the core has asked of its own process. Returns when its load next has a call due.
    pub fn carry_out_effects(&mut self, pid: Pid) -> Time {
        let Some(process) = &mut self.processes[pid.0] else { return Time::NEVER };
        let host = process.host;
        match (host, &mut process.program) {
            (Host::Server(number), Program::Server(server)) => {
                for effect in std::mem::take(&mut server.out.effects) {
                    self.on_server_effect(number, pid, effect);
                }
            }
            (Host::Server(number), Program::Voter(voter)) => {
                let diverged_from = voter.core.diverged_from();
                for effect in std::mem::take(&mut voter.out.effects) {
                    self.on_voter_effect(number, pid, effect);
                }
                // The cluster would replace one of them, and nothing else would show it.
                if let Some(other) = diverged_from
                    && !self.expects_divergence
                    && !std::mem::replace(&mut self.has_diverged, true)
                {
                    let why = format!("takes {other} for a voter with other commits");
                    self.complain(&ServerId(number).to_string(), why);
                }
                // Work that finished during the turn may make the voter fail in its next one.
                if self.process(pid).is_none_or(|process| !process.has_news) {
                    self.machine(number).met_full_disk = false;
                }
            }
            (_, Program::Client(client)) => {
                for finished in std::mem::take(&mut client.out.effects) {
                    self.on_finished(host, finished);
                }
                return self.load_wakes_at(host);
            }
            _ => unreachable!("servers and voters run on servers"),
        }
        Time::NEVER
    }

    /// Most timers are put off before they are due, so only an earlier one goes on the agenda.
    pub fn set_timer(&mut self, pid: Pid, at: Time) {
        let Some(process) = &mut self.processes[pid.0] else { return };
        process.wants_at = at;
        if at < process.timer_at {
            process.timer_at = at;
            self.agenda.push(Reverse((at, pid, Due::Timer)));
        }
    }
}
