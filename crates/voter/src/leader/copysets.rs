//! When the leader has the log renew its copysets.

use std::time::Duration;

use chunkcast_placement::{Command, StateMachine};
use chunkcast_wire::Time;

/// Copysets that no placement has needed for one such span are given up at its end.
const NARROW_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct CopysetRenewal {
    map_version: Option<u64>,
    narrow_at: Time,
}

impl CopysetRenewal {
    pub fn new(now: Time) -> CopysetRenewal {
        CopysetRenewal { map_version: None, narrow_at: now + NARROW_EVERY }
    }

    pub fn due(&mut self, now: Time, state_machine: &StateMachine) -> Option<Command> {
        let version = state_machine.keeps_copysets().then(|| state_machine.map().version);
        let is_stale = std::mem::replace(&mut self.map_version, version) != Some(version?);
        let is_time = now >= self.narrow_at;
        if is_time {
            self.narrow_at = now + NARROW_EVERY;
        }
        let narrow = is_time && state_machine.has_wide_copysets();
        (is_stale || narrow).then_some(Command::RenewCopysets { narrow })
    }

    pub fn on_refused(&mut self) {
        self.map_version = None;
    }
}
