//! Conditions that shape a whole run, and that the usual faults are then added to.

use chunkcast_workload::{
    FaultKind, FaultSpec, Host, Processors, Runs, Target, Targets, Workload, mix,
};
use rand::Rng;

use super::Dice;

/// The mean space that a drawn chunk takes, in its three copies.
const STORED_BYTES_PER_CHUNK: f64 = 3.0 * 16_000.0;
/// Each of a server's disks must have room for its journal, and for a few of the largest chunks.
const LEAST_DISK_BYTES: f64 = 3e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Theme {
    Plain,
    /// Run follows run, and the old ones are retired under load.
    Retiring,
    /// The same, on disks that hold only a part of what is written.
    FillingDisks,
    /// Slow processors, and more writes than they can take.
    Overload,
    /// No majority for longer than any timeout of the protocol.
    LongOutage,
    /// If the restart comes before the two are replaced, too few voters are left to vouch for it.
    TwoLostDisksAndARestart,
}

impl Theme {
    pub fn of(seed: u64) -> Theme {
        match mix(&[seed, 20]) % 100 {
            0..18 => Theme::Retiring,
            18..28 => Theme::FillingDisks,
            28..34 => Theme::Overload,
            34..40 => Theme::LongOutage,
            40..45 => Theme::TwoLostDisksAndARestart,
            _ => Theme::Plain,
        }
    }
}

impl Dice {
    pub(super) fn add_theme(&mut self, theme: Theme, workload: &mut Workload) {
        match theme {
            Theme::Plain => {}
            Theme::Retiring => self.add_runs(workload),
            Theme::FillingDisks => self.limit_disks(workload),
            Theme::Overload => self.overload(workload),
            Theme::LongOutage => self.add_long_outage(workload),
            Theme::TwoLostDisksAndARestart => self.lose_two_disks_and_restart(workload),
        }
    }

    fn add_runs(&mut self, workload: &mut Workload) {
        workload.runs = Runs {
            count: self.0.random_range(1..=workload.writers.count),
            length_s: workload.duration_s / self.one_of(&[4.0, 8.0, 20.0]),
            keep: self.one_of(&[1, 1, 3]),
            check_share: self.one_of(&[0.0, 0.2]),
        };
        workload.writers.resend_after_ms = self.one_of(&[0.0, 300.0, 1000.0]);
    }

    /// The load is from half to four times the cluster's space. Some of these runs retire nothing.
    fn limit_disks(&mut self, workload: &mut Workload) {
        if self.0.random_bool(0.7) {
            self.add_runs(workload);
        }
        workload.cluster.disk_gb = LEAST_DISK_BYTES / 1e9;
        let space = LEAST_DISK_BYTES * f64::from(workload.cluster.servers);
        let chunks = space * self.one_of(&[0.5, 1.5, 4.0]) / STORED_BYTES_PER_CHUNK;
        set_chunks(workload, chunks.min(2000.0));
    }

    fn overload(&mut self, workload: &mut Workload) {
        let (cores, nodes_per_machine) = self.one_of(&[(1, 1), (2, 3), (4, 6)]);
        workload.processors =
            Processors { cores, nodes_per_machine, slowdown: 10.0, ..Processors::default() };
        // All writes come in the first seconds, at several times the rate that can be served.
        workload.writers.on_ms = self.one_of(&[200.0, 1000.0]);
        workload.writers.off_ms = workload.duration_s * 1e3;
        workload.writers.chunks_per_s = 2500.0 / (workload.writers.on_ms / 1e3);
    }

    fn add_long_outage(&mut self, workload: &mut Workload) {
        use FaultKind::*;
        // Restarts would need an operator if disks are lost as well.
        let loses_disks = workload.faults.iter().any(|it| matches!(it.kind, Wipe | Rollback));
        let kind = self.one_of(&[Pause, Partition, if loses_disks { BurstLoss } else { Kill }]);
        let target = self.one_of(&[Target::Voters(3), Target::Voters(3), Target::All]);
        let fault = self.fault(kind, Targets(vec![target]), workload);
        let for_s = self.one_of(&[11.0, 20.0, 70.0]);
        workload.drain_s += for_s;
        workload.faults.push(FaultSpec { for_s: Some(for_s), every_s: 0.0, ..fault });
    }

    /// No other disk is lost or old, so the three voters that are left must go on by themselves.
    fn lose_two_disks_and_restart(&mut self, workload: &mut Workload) {
        use FaultKind::*;
        workload.cluster.servers = workload.cluster.servers.max(5);
        workload.faults.retain(|fault| !fault.kind.destroys());
        let first = self.0.random_range(0..5);
        let servers = |offsets: &[u16]| {
            Targets(offsets.iter().map(|it| Target::Host(Host::Server((first + it) % 5))).collect())
        };
        let at_s = workload.duration_s / 4.0;
        let wipe = self.fault(Wipe, servers(&[0, 1]), workload);
        let for_s = Some(self.one_of(&[0.05, 1.0]));
        workload.faults.push(FaultSpec { at_s, for_s, every_s: 0.0, ..wipe });

        let kind = self.one_of(&[Kill, PowerLoss]);
        let others = if self.0.random() { servers(&[2]) } else { servers(&[2, 3, 4]) };
        let restart = self.fault(kind, others, workload);
        let at_s = at_s + workload.duration_s * self.one_of(&[0.0, 0.05, 0.2, 0.7]);
        workload.faults.push(FaultSpec { at_s, for_s: Some(0.3), every_s: 0.0, ..restart });
    }
}

/// Sets the rate at which the whole load is so many chunks.
fn set_chunks(workload: &mut Workload, chunks: f64) {
    let writers = &mut workload.writers;
    let active_share =
        if writers.off_ms > 0.0 { writers.on_ms / (writers.on_ms + writers.off_ms) } else { 1.0 };
    writers.chunks_per_s = chunks / (workload.duration_s * active_share);
}
