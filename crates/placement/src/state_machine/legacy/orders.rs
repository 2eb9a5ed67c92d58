//! How those successors took over the orders that servers handed to them.

use std::io;

use chunkcast_wire::{RecoveryStage, Retirable, Retirement};

use crate::{Notice, Records, StateMachine};

impl StateMachine {
    /// Whether it is too late to inherit this retirement, because the log is open and has chunks
    /// under the name that it would delete.
    pub(crate) fn has_overtaken(
        &self,
        records: &impl Records,
        target: &Retirable,
    ) -> io::Result<bool> {
        let is_open = self.recovery_stage() == RecoveryStage::Complete
            || self.new_runs.overlap(target.name());
        Ok(is_open && target.stage().is_freed() && records.totals(target)?.chunks > 0)
    }

    pub(crate) fn recall_orders(
        &mut self,
        targets: Vec<Retirable>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let is_due = self.recovery_stage() == RecoveryStage::InheritingRetirements;
        for target in targets.into_iter().filter(|it| is_due && it.archive().is_none()) {
            self.retire(&Retirement::unsigned(target), records, notices)?;
        }
        Ok(())
    }
}
