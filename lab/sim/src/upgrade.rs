//! An upgrade under load: machines change their builds as they restart, and an admin finishes it.
//!
//! Cores exchange values here, so the two versions differ only in their numbers: on datagrams, in the labels of
//! folders, and in the log. `scripts/upgrade` runs two real builds.

use std::time::Duration;

use ahash::HashMap;
use chunkcast_client::core::Call;
use chunkcast_wire::{
    Addr, Body, Build, DatagramVersions, Pose, Release, Request, ServerId, Source, Version,
};
use chunkcast_workload::{FaultKind, Host, Nanos};

use crate::hazards::ORDER_TIMEOUT;
use crate::network::Sent;
use crate::process::Pid;
use crate::world::World;

const OLD: Build = Build { release: Release([1, 0, 0]), oldest: Version(1), newest: Version(1) };
const NEW: Build = Build { release: Release([2, 0, 0]), oldest: Version(1), newest: Version(2) };
const FINISH_WITHIN: Duration = Duration::from_secs(30);

/// Times of the history. A server that starts during the load gets the new build, unless the admin is going back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upgrade {
    pub back_from: Nanos,
    pub back_until: Nanos,
    /// From then on the admin repeats `upgrade finish`, whether or not the servers are ready.
    pub finish_from: Nanos,
}

impl Upgrade {
    /// The simulator itself reads the folders of both builds.
    pub(crate) fn pose(self) -> Pose {
        NEW.pose()
    }
}

/// What each process's driver would know. It is empty unless builds are mixed.
#[derive(Default)]
pub struct Speakers(HashMap<Addr, (Build, DatagramVersions)>);

impl Speakers {
    pub fn add(&mut self, addr: Addr, is_server: bool) {
        let build = Build::own();
        self.0.insert(addr, (build, DatagramVersions::new(build, is_server)));
    }

    pub fn set_active(&mut self, addr: Addr, active: Version) {
        self.0.get_mut(&addr).into_iter().for_each(|(_, it)| it.set_active(active));
    }

    /// Whether the process at `to` can read it. Its version is that which its sender would write now.
    pub fn admit(&mut self, Sent { from, transmit, .. }: &Sent, to: Addr) -> bool {
        let Some((_, sender)) = self.0.get(from) else { return true };
        let version = sender.toward(Source { addr: transmit.to, key: transmit.key });
        let Some((build, versions)) = self.0.get_mut(&to) else { return true };
        if build.supports(version) && matches!(transmit.body, Body::Control(_)) {
            versions.on_heard(Source { addr: *from, key: transmit.key }, version);
        }
        build.supports(version)
    }
}

impl World {
    /// Call around all that the host's own code does. Every other writer and reader stays old for good.
    pub fn pose_as(&self, host: Host) -> Option<Pose> {
        self.hazards.upgrade?;
        let is_new = match host {
            Host::Server(number) => self.machines[usize::from(number)].has_new_build,
            Host::Writer(number) | Host::Reader(number) => number % 2 == 1,
            Host::Conductor => true,
        };
        Some(if is_new { NEW } else { OLD }.pose())
    }

    pub fn pose_as_process(&self, pid: Pid) -> Option<Pose> {
        self.hazards.upgrade.and(self.pose_as(self.process(pid)?.host))
    }

    /// Call before a server starts. An admin who knows that the upgrade is finished goes back no more.
    pub fn install_build(&mut self, number: u16) {
        let Some(Upgrade { back_from, back_until, .. }) = self.hazards.upgrade else { return };
        let goes_back = (back_from..back_until).contains(&self.elapsed()) && !self.is_finished;
        self.machine(number).has_new_build = self.origin.0 > 0 && !goes_back;
    }

    /// Whether the machine has good reason to stop. The admin then installs the new build.
    pub fn lacks_active_version(&mut self, number: u16) -> bool {
        self.note_activation();
        self.is_finished = self.is_activated;
        self.is_activated && !self.machine(number).has_new_build
    }

    pub fn restart(&mut self, number: u16) {
        self.stop(Host::Server(number), FaultKind::Kill);
        self.machine(number).up = true;
        self.start_processes(number);
    }

    /// Call before a voter ends, too.
    pub fn note_activation(&mut self) {
        if self.hazards.upgrade.is_none() {
            return;
        }
        let status = self.voters().map(|(_, it)| it.state_machine().version_status());
        let Some(status) = status.into_iter().find(|it| it.active == NEW.newest) else { return };
        if !std::mem::replace(&mut self.is_activated, true) {
            for server in status.lacking(status.active) {
                self.complain(&server.to_string(), "lacks the version that was activated".into());
            }
        }
    }

    /// Called twice a second.
    pub fn pursue_upgrade(&mut self) {
        let Some(Upgrade { finish_from, .. }) = self.hazards.upgrade else { return };
        self.note_activation();
        self.is_finished = self.is_activated;
        if !self.is_finished && self.origin.0 > 0 && self.elapsed() >= finish_from {
            let order = Call::AskVoter(Request::Activate(NEW.newest));
            self.start_inspection(Host::Conductor, order, ORDER_TIMEOUT);
        }
    }

    /// Upgrades the servers that faults have kept from it, and checks that the old build then starts on none.
    pub fn finish_upgrade(&mut self) {
        if self.hazards.upgrade.is_none() {
            return;
        }
        let numbers = 0..self.machines.len() as u16;
        for number in numbers.clone() {
            if !self.machine(number).has_new_build {
                self.restart(number);
                self.run_to(self.now + ORDER_TIMEOUT);
            }
        }
        let has_saved = |world: &mut World, number| {
            world.machine(number).chunks.iter().all(|disk| disk.refuses(OLD))
        };
        self.run_until(ORDER_TIMEOUT, FINISH_WITHIN, |world| {
            numbers.clone().all(|it| has_saved(world, it))
        });
        for number in numbers {
            if !has_saved(self, number) {
                self.complain(
                    &ServerId(number).to_string(),
                    "has not saved the new version".into(),
                );
            }
        }
    }
}
