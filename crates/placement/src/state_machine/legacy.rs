//! The rules of the successors that earlier releases founded. They only replay those logs' entries as they
//! ran, so they must never change. [`StateMachine::end_legacy_rules`] ends them.
//!
//! Such a successor freed every name that it did not know, as soon as each server had reported or was
//! declared lost.

mod adoption;
mod gaps;
mod losses;
mod marks;
mod orders;
mod refused;
mod withheld;

use chunkcast_wire::{DEFAULT_RUN_DEPTH, Decision, RecoveryStage, Scope};

pub(crate) use self::refused::UnmarkedBytes;
pub(crate) use self::withheld::Adoptions;
pub(super) use self::withheld::withhold;
use super::StateMachine;
use super::doubts::Doubts;
use super::opening::Edition;

impl StateMachine {
    /// A successor that is open has given up all that it lacks. One that is still shut has not noted its
    /// roots, so all IDs share one.
    pub(super) fn end_legacy_rules(&mut self) {
        if self.custody.recovery.is_none() || self.frees_no_name() {
            return;
        }
        self.edition = Edition::FreesNoName;
        self.adoptions.unmarked.clear();
        let all = Scope::under("");
        if self.recovery_stage() == RecoveryStage::Complete {
            self.doubts = Doubts::with_run_depth(DEFAULT_RUN_DEPTH);
            let decision = Decision { scope: all.owned(), closes: false };
            self.on_decision(&decision, (0, self.recoveries()), &mut Vec::new());
        } else {
            self.doubts = Doubts::with_run_depth(0);
            self.doubts.add_root(all, self.active_version());
        }
    }
}
