//! The restarts of an upgrade: rack by rack to the new build, back, and to the new one again.

use chunkcast_workload::{FaultKind, FaultSpec, Target, Targets, Workload, mix, nanos};

use super::Dice;
use crate::Upgrade;

/// Each of the three passes gets this share of the load's time.
const PASS: f64 = 0.25;

pub(super) fn plan(seed: u64) -> Upgrade {
    let pass = nanos(super::draw(seed).duration_s * PASS);
    // An admin who finishes early races with one who goes back.
    let finish_from = pass * (mix(&[seed, 51]) % 4);
    Upgrade { back_from: pass, back_until: 2 * pass, finish_from }
}

impl Dice {
    pub(super) fn add_rolling_restarts(&mut self, workload: &mut Workload) {
        // Voters restart here, so at most one may lose its disk, and of three voters none.
        let unlucky =
            workload.faults.iter().find(|it| it.kind.destroys()).map(|it| it.target.clone());
        let unlucky = unlucky.filter(|it| it.0.len() == 1 && workload.cluster.servers > 3);
        workload.faults.retain(|it| !it.kind.destroys() || Some(&it.target) == unlucky.as_ref());
        let racks = workload.cluster.racks.min(workload.cluster.servers);
        let step_s = workload.duration_s * PASS / f64::from(racks);
        for step in 0..3 * racks {
            let fault =
                self.fault(FaultKind::Kill, Targets(vec![Target::Rack(step % racks)]), workload);
            let (at_s, for_s) = (step_s * f64::from(step), Some(step_s * self.one_of(&[0.1, 0.5])));
            workload.faults.push(FaultSpec { at_s, for_s, every_s: 0.0, ..fault });
        }
    }
}
