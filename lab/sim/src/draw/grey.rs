//! Faults that leave a machine running, but badly. Half of them are aimed at the leader.

use chunkcast_workload::{FaultKind, FaultSpec, Host, Target, Targets, Workload};
use rand::Rng;

use super::Dice;

impl Dice {
    pub(super) fn add_grey_faults(&mut self, workload: &mut Workload) {
        use FaultKind::*;
        for _ in 0..self.one_of(&[1, 1, 2, 3]) {
            // A fault that repeats follows the lead from voter to voter, unless it names a server.
            let voter = self.0.random_range(0..workload.cluster.servers.min(5));
            let named = Target::Host(Host::Server(voter));
            let target = self.one_of(&[Target::Leader, Target::Leader, named, Target::Voters(2)]);
            let (kind, for_s, every_s) = self.one_of(&[
                (LossyLink, 3.0, 0.0),
                (LossyLink, 8.0, 0.0),
                // A link that flaps.
                (Partition, 0.1, 0.2),
                (Partition, 0.5, 1.0),
                // A host that stalls.
                (Pause, 0.04, 0.5),
                (Pause, 0.15, 0.2),
                // Cores that run a tenth of the time, as under a quota.
                (Pause, 0.018, 0.02),
            ]);
            let fault = self.fault(kind, Targets(vec![target]), workload);
            workload.faults.push(FaultSpec {
                for_s: Some(for_s),
                every_s,
                factor: self.one_of(&[0.5, 0.7, 0.9]),
                one_way: kind != Pause && self.0.random(),
                ..fault
            });
        }
    }
}
