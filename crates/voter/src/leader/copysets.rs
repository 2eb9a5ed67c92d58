//! When the leader has the log renew its copysets.

use std::time::Duration;

use chunkcast_placement::{Command, StateMachine};
use chunkcast_wire::Time;

/// Copysets that no placement has needed for one such span are given up at its end.
const NARROW_EVERY: Duration = Duration::from_secs(5);
/// Servers that work save a position well within this time.
const WAIVE_QUORUM_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct CopysetRenewal {
    /// Whether roll calls go by the copysets without an operator's word.
    are_relied_on: bool,
    /// The change that waits for servers, and since when.
    waiting: Option<(u64, Time)>,
    map_version: Option<u64>,
    narrow_at: Time,
    /// Whether it has proposed to forget the former copysets that the log still has.
    is_forgetting: bool,
}

impl CopysetRenewal {
    pub fn new(now: Time, are_relied_on: bool) -> CopysetRenewal {
        CopysetRenewal {
            are_relied_on,
            waiting: None,
            map_version: None,
            narrow_at: now + NARROW_EVERY,
            is_forgetting: false,
        }
    }

    /// Until a log has its first copysets, a power cut has it wait for any three servers. So once all
    /// have registered, neither step towards those waits for a tick.
    pub fn is_urgent(&self, state_machine: &StateMachine) -> bool {
        let map = state_machine.map();
        let has_step = self.map_version != Some(map.version)
            || state_machine.has_former_copysets() && !self.is_forgetting;
        has_step
            && state_machine.lacks_copysets()
            && map.members.keys().all(|&server| state_machine.session(server).1)
    }

    pub fn due(
        &mut self,
        now: Time,
        state_machine: &StateMachine,
        may_renew: bool,
    ) -> [Option<Command>; 2] {
        self.is_forgetting = state_machine.has_former_copysets();
        let forget = Command::ForgetCopysets { through: state_machine.index() };
        let renewal = if may_renew { self.renewal(now, state_machine) } else { None };
        [renewal, self.is_forgetting.then_some(forget)]
    }

    fn renewal(&mut self, now: Time, state_machine: &StateMachine) -> Option<Command> {
        let version = state_machine.keeps_copysets().then(|| state_machine.map().version);
        let is_stale = std::mem::replace(&mut self.map_version, version) != Some(version?);
        let is_time = now >= self.narrow_at;
        if is_time {
            self.narrow_at = now + NARROW_EVERY;
        }
        let narrow = is_time && state_machine.has_wide_copysets();
        (is_stale || narrow).then_some(Command::RenewCopysets { narrow })
    }

    pub fn waiver(&mut self, now: Time, state_machine: &StateMachine) -> Option<Command> {
        let index = state_machine.index_to_save().filter(|_| !self.are_relied_on)?;
        self.waiting.take_if(|(waiting, _)| *waiting != index);
        let (_, since) = *self.waiting.get_or_insert((index, now));
        (now - since >= WAIVE_QUORUM_AFTER && state_machine.can_waive_copyset_quorum())
            .then_some(Command::WaiveCopysetQuorum)
    }

    pub fn on_refused(&mut self) {
        self.map_version = None;
    }
}
