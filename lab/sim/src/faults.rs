//! Carries out the steps of a fault schedule.

use std::time::Duration;

use chunkcast_check::ROLLBACK_NS;
use chunkcast_client::core::Call;
use chunkcast_fabric::{Fault, FaultId};
use chunkcast_voter::VoterCore;
use chunkcast_wire::{Request, ServerId};
use chunkcast_workload::{FaultKind, Host, Membership, SECOND, Step, seconds};
use rand::Rng;

use crate::hazards::ORDER_TIMEOUT;
use crate::process::{Pid, Program};
use crate::world::World;

/// A crash lets up to so many of the disk operations that are under way happen first.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 5;
const ROLLBACK: Duration = Duration::from_nanos(ROLLBACK_NS);

impl World {
    pub fn carry_out(&mut self, step: &Step) {
        let Step { number, apply, kind, factor, one_way, .. } = *step;
        let verb = if apply { "begins" } else { "ends" };
        tracing::info!("at {:.6}, {kind} {verb}: {:?}", seconds(self.elapsed()), step.targets);
        let targets = step.targets.iter().map(|&host| self.place(host)).collect();
        let on_network = match kind {
            FaultKind::Partition => Fault::Partition { targets, one_way },
            FaultKind::BurstLoss => Fault::BurstLoss { targets },
            FaultKind::LossyLink => Fault::LossyLink { targets, factor, one_way },
            FaultKind::SlowLink => Fault::SlowLink { targets, factor },
            _ => return step.targets.iter().for_each(|&host| self.strike(host, step)),
        };
        let id = FaultId(number as u64);
        match apply {
            true => self.network.fabric.apply(self.now, id, on_network, None),
            false => self.network.fabric.undo(self.now, id),
        }
    }

    fn strike(&mut self, host: Host, step: &Step) {
        let Step { apply, kind, factor, .. } = *step;
        match host.server().filter(|_| kind != FaultKind::AddServers) {
            Some(number) if !apply => self.end_hazard(number, kind),
            Some(number) if self.begin_hazard(number, step) => return,
            _ => {}
        }
        match (kind, host) {
            (FaultKind::AddServers, _) => self.add_machine(),
            (FaultKind::Pause, _) => self.set_paused(host, apply),
            _ if kind.stops() && apply => self.stop(host, kind),
            _ if kind.stops() => {
                self.network.power_on(self.now, self.place(host));
                host.server().into_iter().for_each(|number| self.machine(number).up = true);
                self.resume(host);
            }
            (FaultKind::SlowDisk, Host::Server(number)) => {
                self.machine(number).disk_speed = if apply { factor } else { 1.0 };
            }
            (FaultKind::DiskFull, Host::Server(number)) => {
                let machine = self.machine(number);
                machine.full = apply;
                machine.chunks.iter_mut().for_each(|disk| disk.set_full(apply));
                machine.voter_folder.set_full(apply);
            }
            (FaultKind::BitRot, Host::Server(number)) => {
                let seed = self.rng.random();
                if let Err(why) =
                    self.machine(number).chunks.iter_mut().try_for_each(|disk| disk.rot(seed))
                {
                    tracing::warn!("{host} has no store to rot: {why}");
                }
                if self.hazards.prompt_scrub {
                    let scrub = Call::AskServer(ServerId(number), Request::Scrub);
                    self.start_inspection(Host::Conductor, scrub, ORDER_TIMEOUT);
                }
            }
            _ => unreachable!("a valid workload aims no {kind} at {host}"),
        }
    }

    fn pids(&mut self, host: Host) -> Vec<Pid> {
        match host {
            Host::Server(number) => self.machine(number).pids().collect(),
            _ => self.client(host).pid.into_iter().collect(),
        }
    }

    fn set_paused(&mut self, host: Host, paused: bool) {
        match host {
            Host::Server(number) => self.machine(number).paused = paused,
            _ => self.client(host).paused = paused,
        }
        for pid in self.pids(host) {
            if paused { self.freeze(pid) } else { self.thaw(pid) }
        }
        if let (Host::Server(number), false) = (host, paused) {
            self.start_processes(number);
        }
    }

    fn resume(&mut self, host: Host) {
        if let Host::Server(number) = host {
            return self.start_processes(number);
        }
        if self.client(host).pid.is_none() {
            self.start_client(host);
            let paused = self.client(host).paused;
            self.set_paused(host, paused);
        }
    }

    pub fn stop(&mut self, host: Host, kind: FaultKind) {
        if kind == FaultKind::PowerLoss {
            self.network.power_off(self.place(host));
        }
        let Host::Server(number) = host else { return self.end_client(host) };
        let folders = self.machine(number).folders();
        let mut draw = |_| self.rng.random_range(0..=MAX_OPERATIONS_BEFORE_CRASH);
        let operations: Vec<u64> = folders.iter().map(&mut draw).collect();
        let machine = self.machine(number);
        machine.up = false;
        for (folder, operations) in folders.iter().zip(operations) {
            match kind {
                FaultKind::PowerLoss => folder.lose_power_after(operations),
                _ => folder.kill_after(operations),
            }
        }
        machine.run_work_under_way();
        for folder in &folders {
            if kind == FaultKind::PowerLoss {
                folder.power_loss()
            } else {
                folder.kill()
            }
            folder.revive();
        }
        if kind == FaultKind::PowerLoss {
            machine.note.power_loss();
        }
        self.end_processes(number);
        if kind.destroys() {
            self.lose_folders(number, kind);
        }
    }

    fn lose_folders(&mut self, number: u16, kind: FaultKind) {
        let struck = self.folders_to_strike(number);
        let (now, machine) = (self.now, self.machine(number));
        let old_enough = machine.backups.iter().rfind(|&&(taken, ..)| now - taken >= ROLLBACK);
        let backup = old_enough.or(machine.backups.front()).filter(|_| kind == FaultKind::Rollback);
        for at in struck {
            match (machine.chunks.get_mut(at), backup) {
                (Some(disk), Some((_, chunks, _))) => disk.restore(chunks[at].clone()),
                (Some(disk), None) => disk.wipe(),
                (None, Some((.., voter_folder))) => machine.voter_folder.restore(voter_folder),
                (None, None) => machine.voter_folder.wipe(),
            }
        }
    }

    /// Keeps copies of every disk while a rollback is near, as its target is not known yet.
    pub fn take_backups(&mut self) {
        let now = self.elapsed();
        let near = now.saturating_sub(ROLLBACK_NS)..now + ROLLBACK_NS + SECOND;
        let rollbacks = self.workload.faults.iter().filter(|it| it.kind == FaultKind::Rollback);
        if !rollbacks.flat_map(|it| self.workload.firing_times(it)).any(|at| near.contains(&at)) {
            return;
        }
        for machine in &mut self.machines {
            let backups = &mut machine.backups;
            backups.push_back((
                self.now,
                machine.chunks.iter().map(|disk| disk.snapshot()).collect(),
                machine.voter_folder.snapshot(),
            ));
            while backups.get(1).is_some_and(|&(taken, ..)| self.now - taken >= ROLLBACK) {
                backups.pop_front();
            }
        }
    }

    pub fn voters(&self) -> impl Iterator<Item = (u16, &VoterCore)> {
        (0..).zip(&self.machines).filter_map(|(number, machine)| {
            match &self.process(machine.voter.as_ref()?.0)?.program {
                Program::Voter(voter) => Some((number, &voter.core)),
                _ => None,
            }
        })
    }

    /// The leader of the newest term, and the newest seats that any voter has known.
    pub fn membership(&mut self) -> Membership {
        let leaders = self.voters().filter(|(_, core)| core.is_leader());
        let leader =
            leaders.max_by_key(|(_, core)| core.state_machine().term()).map(|(number, _)| number);
        let newest = self
            .voters()
            .map(|(_, core)| core.state_machine())
            .max_by_key(|state_machine| state_machine.index());
        if let Some(state_machine) =
            newest.filter(|state_machine| state_machine.index() >= self.seats.0)
        {
            let seats = state_machine.map().seats.iter();
            let voters = seats.clone().map(|seat| seat.server.0).collect();
            let learners =
                seats.filter(|seat| seat.joining.is_some()).map(|seat| seat.server.0).collect();
            self.seats = (state_machine.index(), Membership { leader: None, voters, learners });
        }
        Membership { leader, ..self.seats.1.clone() }
    }
}
