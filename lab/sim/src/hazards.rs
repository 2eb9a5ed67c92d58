//! Trouble that only the simulator can make, and that no workload file can name.
//!
//! A hazard that the cluster may take time over gives another form to one kind of the workload's
//! faults, so the checker excuses exactly what it would for that fault.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chunkcast_check::Fault;
use chunkcast_client::core::Call;
use chunkcast_voter::VoterCore;
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Request, ServerId};
use chunkcast_workload::{FaultKind, Host, Nanos, Step};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::process::Pid;
use crate::world::World;

pub const ORDER_TIMEOUT: Duration = Duration::from_millis(450);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hazards {
    /// A `kill` or `power_loss` may come only at the fault's end. Until then the server runs on a
    /// disk whose reads, writes and fsyncs fail at random.
    pub disk_errors: bool,
    /// A `slow_disk` may finish nothing at all until it ends.
    pub hung_disks: bool,
    /// A `disk_full` may be an admin's drain instead, which is called off at its end.
    pub drains: bool,
    /// Streams are reset at random while the load lasts, a few a second. This excuses nothing.
    pub stream_resets: bool,
    /// Each process's clock runs fast or slow by up to so many parts in a million.
    pub drift_ppm: i64,
    /// Voters keep so little log, in such small files, that most absences need a snapshot.
    pub short_log: bool,
    /// Nobody asks for a scrub after `bit_rot`.
    pub routine_scrub: bool,
    /// An admin asks for a scrub at the moment of `bit_rot`, so that open writes meet known damage.
    pub prompt_scrub: bool,
    /// Each server has so many more disks. Errors, wipes and rollbacks then strike only some folders.
    pub extra_disks: u8,
    /// Each reader also follows the log's commits.
    pub followers: bool,
    /// Servers are not told the rates of their links, as by default in a deployment.
    pub untold_servers: bool,
    /// Nor are writers, so they have no bound unless the workload gives them a limit.
    pub untold_writers: bool,
    /// Writers are not told that the fabric has no multicast, and must fall back by themselves.
    pub untold_of_no_multicast: bool,
    /// Servers change their builds as they restart, and half the clients stay old.
    pub upgrade: Option<crate::Upgrade>,
}

/// What hazards have done to one machine.
#[derive(Default)]
pub struct Ailments {
    /// The fault that will end its disk errors.
    pub failing: Option<FaultKind>,
    /// The numbers of the faults that disk errors stood in for.
    pub failed_in: Vec<usize>,
    /// The work that a hung disk would have finished by now, by process and lane.
    pub hung: Option<Vec<(Pid, usize)>>,
    /// When the disk was hung, by the history's clock.
    pub hangs: Vec<Range<Nanos>>,
    pub drain_wanted: bool,
    /// The numbers of the faults that a drain stood in for.
    pub drained_in: Vec<usize>,
    /// For each of those faults, the last time at which the order that ends its drain had yet to
    /// take effect.
    pub drained_until: BTreeMap<usize, Nanos>,
}

impl World {
    pub fn writer_bound_bits(&self) -> Option<u64> {
        let is_told = self.workload.writers.rate_limit_mbit > 0.0 || !self.hazards.untold_writers;
        self.workload.writer_bound_bits().filter(|_| is_told)
    }

    /// Begins a hazard in place of the fault, if there is one and chance picks it.
    pub fn begin_hazard(&mut self, number: u16, step: &Step) -> bool {
        let (hazards, picked) = (self.hazards, self.hazard_rng.random_bool(0.7));
        let chance = *[0.002, 0.02, 0.2, 1.0].choose(&mut self.hazard_rng).expect("four to choose");
        let struck = self.folders_to_strike(number);
        let (now, machine) = (self.elapsed(), self.machine(number));
        let name = match step.kind {
            _ if !picked => return false,
            FaultKind::Kill | FaultKind::PowerLoss if hazards.disk_errors && machine.up => {
                machine.ailments.failing = Some(step.kind);
                machine.ailments.failed_in.push(step.number);
                let folders = machine.folders();
                struck.into_iter().for_each(|at| folders[at].set_error_chance(chance));
                "disk errors"
            }
            FaultKind::SlowDisk if hazards.hung_disks => {
                machine.ailments.hung.get_or_insert_default();
                machine.ailments.hangs.push(now..Nanos::MAX);
                "a hung disk"
            }
            FaultKind::DiskFull if hazards.drains => {
                machine.ailments.drained_in.push(step.number);
                machine.ailments.drain_wanted = true;
                "a drain"
            }
            _ => return false,
        };
        tracing::info!("{name} instead: [{}]", ServerId(number));
        true
    }

    /// Places in [`Machine::folders`](crate::machine::Machine::folders).
    pub fn folders_to_strike(&mut self, number: u16) -> Vec<usize> {
        let all = 0..self.machine(number).chunks.len() + 1;
        all.filter(|_| self.hazards.extra_disks == 0 || self.hazard_rng.random()).collect()
    }

    /// Ends whatever hazard stood in for a fault of this kind.
    pub fn end_hazard(&mut self, number: u16, kind: FaultKind) {
        let (now, ailments) = (self.elapsed(), &mut self.machine(number).ailments);
        match kind {
            FaultKind::DiskFull => ailments.drain_wanted = false,
            FaultKind::SlowDisk => {
                ailments.hangs.iter_mut().for_each(|hang| hang.end = hang.end.min(now));
                for (pid, lane) in ailments.hung.take().unwrap_or_default() {
                    self.resume_disk_work(pid, lane);
                }
            }
            _ if kind.stops() => {
                let Some(crash) = ailments.failing.take() else { return };
                self.machine(number).folders().iter().for_each(|it| it.set_error_chance(0.0));
                self.stop(Host::Server(number), crash);
            }
            _ => {}
        }
    }

    /// Tells the checker of drains and disk errors, as even short ones move copies, and of hung disks,
    /// with which a voter cannot vote.
    pub fn record_hazards(&mut self) {
        self.record_silences();
        for (number, machine) in (0..).zip(&self.machines) {
            // A drain lasts until it is called off, and a cut may keep the admin from doing so.
            for (&fault, &until) in &machine.ailments.drained_until {
                let cut_off = |cut: &Fault| {
                    cut.kind == FaultKind::Partition
                        && (cut.start_ns..=cut.end_ns.unwrap_or(Nanos::MAX)).contains(&until)
                };
                if self.history.faults.iter().any(cut_off) {
                    let end = &mut self.history.faults[fault].end_ns;
                    *end = end.map(|end| end.max(until));
                }
            }
            for &fault in &machine.ailments.failed_in {
                self.history.faults[fault].failing.push(Host::Server(number));
            }
            for &fault in &machine.ailments.drained_in {
                self.history.faults[fault].drained.push(Host::Server(number));
            }
            for fault in self.history.faults.iter_mut().filter(|it| it.kind == FaultKind::SlowDisk)
            {
                let end = fault.end_ns.unwrap_or(Nanos::MAX);
                let overlaps = |hang: &Range<Nanos>| hang.start < end && fault.start_ns < hang.end;
                if fault.targets.contains(&Host::Server(number))
                    && machine.ailments.hangs.iter().any(overlaps)
                {
                    fault.hung.push(Host::Server(number));
                }
            }
        }
    }

    fn record_silences(&mut self) {
        let lossy = self.history.faults.iter_mut().filter(|it| it.kind == FaultKind::LossyLink);
        for fault in lossy {
            for silence in self.network.fabric.silences() {
                let [from, to] = [silence.during.start, silence.during.end]
                    .map(|it| it.0.saturating_sub(self.origin.0));
                for end in silence.ends {
                    if let Place::Server { server: ServerId(server), .. } = end
                        && fault.targets.contains(&Host::Server(server))
                        && (fault.start_ns..=fault.end_ns.unwrap_or(Nanos::MAX)).contains(&from)
                    {
                        fault.silences.push((server, from, to));
                    }
                }
            }
        }
    }

    /// Called twice a second.
    pub fn pursue_hazards(&mut self) {
        self.keep_following();
        self.pursue_upgrade();
        // An order can be lost or late, so the admin repeats it until the map agrees.
        let map_version = self.newest_voter().map_or(0, |it| it.state_machine().map().version);
        for (server, draining) in self.drains_amiss() {
            let (now, ailments) = (self.elapsed(), &mut self.machine(server.0).ailments);
            if let Some(&fault) = ailments.drained_in.last().filter(|_| !draining) {
                ailments.drained_until.insert(fault, now);
            }
            let order = Call::AskVoter(Request::DrainAsOf { server, draining, map_version });
            self.start_inspection(Host::Conductor, order, ORDER_TIMEOUT);
        }
        let loading = self.clients.values().any(|client| client.load.is_some());
        if self.hazards.stream_resets && loading && self.elapsed() < self.workload.load_end_ns() {
            for _ in 0..self.hazard_rng.random_range(0..6) {
                self.network.reset_a_stream(&mut self.hazard_rng);
            }
        }
    }

    fn newest_voter(&self) -> Option<&VoterCore> {
        self.voters().map(|(_, core)| core).max_by_key(|it| it.state_machine().index())
    }

    /// The servers that should be draining and are not, or the reverse, and which they should be.
    pub fn drains_amiss(&self) -> Vec<(ServerId, bool)> {
        let members =
            self.newest_voter().into_iter().flat_map(|it| &it.state_machine().map().members);
        let wanted = |server: ServerId| self.machines[usize::from(server.0)].ailments.drain_wanted;
        let amiss = members.filter(|(server, member)| member.draining != wanted(**server));
        amiss.map(|(&server, member)| (server, !member.draining)).collect()
    }
}
