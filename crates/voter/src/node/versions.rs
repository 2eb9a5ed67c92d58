//! The voter's part in upgrades: keeping the log to the active version, and telling others of that.

use bytes::Bytes;
use chunkcast_placement::Command;
use chunkcast_wire::{Build, NetOut, ServerId};

use super::VoterCore;

impl VoterCore {
    /// Call after entries have been applied.
    pub(super) fn follow_version(&mut self, net: &mut NetOut) {
        let state_machine = &self.applier.state_machine;
        self.intake.version = state_machine.active_version();
        net.version = net.version.max(state_machine.firm_version().unwrap_or_default());
    }

    /// A voter stops at a command that it does not know, so one bad batch in the log would stop them all.
    pub(super) fn may_propose(&self, from: ServerId, batch: &Bytes) -> bool {
        let (build, active) = (Build::own(), self.applier.state_machine.active_version());
        let is_fit =
            Command::read_batch(batch).all(|it| it.is_ok_and(|it| it.suits(build, active)));
        if !is_fit {
            tracing::error!(%from, "a voter forwarded a command that version {active} does not have");
        }
        is_fit
    }
}
