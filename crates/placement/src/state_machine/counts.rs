//! A seal's count proves only the run that was counted.
//!
//! It is voided before the run gains a chunk that it may not have counted, or loses an inner run of which the
//! log may not know every chunk. From then on the run is doubtful like any other.

use std::io;

use chunkcast_wire::{Fact, Run, Scope};

use super::StateMachine;
use crate::totals::runs_of;
use crate::{Records, Seal, Subject};

impl StateMachine {
    /// Voids those counts of the runs around the name that `is_void` picks. Returns whether that is firm.
    pub(super) fn void_counts_around(
        &mut self,
        name: &str,
        is_void: impl Fn(Seal) -> bool,
        records: &mut impl Records,
    ) -> io::Result<bool> {
        for run in runs_of(name) {
            let seal = records.milestone(run)?.and_then(|it| it.seal);
            let Some(run) = Run::new(run).ok().filter(|_| seal.is_some_and(&is_void)) else {
                continue;
            };
            if !self.takes_entries() {
                return Ok(false);
            }
            self.on_uncounted(&run, records)?;
            self.append(Fact::Uncounted(run), records);
        }
        Ok(!self.defer_for_order(name, Subject::Stages))
    }

    pub(super) fn on_uncounted(&mut self, run: &Run, records: &mut impl Records) -> io::Result<()> {
        let Some(milestone) = records.milestone(run.prefix())?.filter(|it| it.seal.is_some())
        else {
            return Ok(());
        };
        records.set_milestone(run.prefix(), milestone.with_seal(None));
        self.doubts.forget_shortfall(Scope::under(run.prefix()));
        self.note_old(Scope::under(run.prefix()), records)
    }
}
