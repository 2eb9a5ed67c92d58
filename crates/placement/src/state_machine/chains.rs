//! Gaps in the chains of series.
//!
//! The first free name ends a chain. So a reported pack behind one shows that another is lost, even if every
//! disk has reported, as when its holders have gone back unnoticed. Its run stays doubtful until a decision
//! fills the gap. Packs are reported in any order, so the gaps are only counted.

use std::io;

use chunkcast_wire::{ChunkId, Run, RunStage, Scope, links_beside};

use super::StateMachine;
use super::doubts::{MAX_SHORT_RUNS, lies_in_whole_run};
use crate::Records;

impl StateMachine {
    /// Call before a reported copy makes a record of this ID, or withholds it.
    pub(super) fn count_gaps_beside(
        &mut self,
        id: &ChunkId,
        records: &mut impl Records,
    ) -> io::Result<()> {
        let [before, Some(after)] = links_beside(id) else { return Ok(()) };
        if !self.runs_version_2() || self.doubts.unmarked_copies(id).is_some() {
            return Ok(());
        }
        // Until a decision a seal's count tells more, and the gaps of an earlier release's writer are no loss.
        let was_decided = self.doubts.decision_on(Scope::one(id.as_str())).is_some();
        let last_stage = if was_decided { RunStage::Sealed } else { RunStage::Open };
        if records.stage(id.as_str())? > last_stage || lies_in_whole_run(id.as_str(), records)? {
            return Ok(());
        }
        let mut is_known = |link: &ChunkId| -> io::Result<bool> {
            Ok(self.doubts.unmarked_copies(link).is_some() || records.get(link)?.is_some())
        };
        let opens_one = !before.as_ref().map_or(Ok(true), &mut is_known)?;
        let change = i32::from(opens_one) - i32::from(is_known(&after)?);
        let Some(run) = Run::around(id).filter(|_| change != 0) else { return Ok(()) };
        let (run, gaps) = (Scope::under(run.prefix()), &mut self.version2.gaps);
        match gaps.get(run).copied().unwrap_or(0).saturating_add_signed(change) {
            0 => gaps.remove(run),
            count if gaps.len() < MAX_SHORT_RUNS || gaps.get(run).is_some() => {
                gaps.insert(run, count)
            }
            _ => {}
        }
        // The decision has filled only the gaps before the packs that were known then.
        if self.doubts.is_decided(run, self.recoveries()) {
            match self.version2.gaps.get(run) {
                Some(_) => self.doubts.add_root(run, self.active_version()),
                None => self.doubts.remove_root(run),
            }
        }
        Ok(())
    }
}
