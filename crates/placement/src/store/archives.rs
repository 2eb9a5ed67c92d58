//! Answering for runs that are sealed, archived or evicted.

use std::io;

use chunkcast_wire::{Archived, Retirable, Run, RunStage, RunSummary};

use super::RecordStore;
use crate::totals::runs_of;
use crate::{Records, Totals};

impl RecordStore {
    pub fn run_summary(&self, run: Run) -> io::Result<RunSummary> {
        let stage = self.stage(run.prefix())?;
        let totals = self.totals(&Retirable::Run(run.clone()))?;
        let Totals { chunks, bytes, first_commit, last_commit, .. } = totals;
        Ok(RunSummary {
            run,
            chunks,
            bytes,
            first_commit,
            last_commit,
            stage,
            evicted_chunks: totals.evicted_chunks.saturating_sub(totals.retired_chunks),
            evicted_bytes: totals.evicted_bytes.saturating_sub(totals.retired_bytes),
        })
    }

    /// The archive that has this ID: that of the outermost evicted run around it, or else of the
    /// innermost archived one.
    pub fn archive_around(&self, id: &str) -> io::Result<Option<Archived>> {
        let mut found = None;
        for run in runs_of(id) {
            match self.milestone(run)?.map(|it| it.stage) {
                Some(RunStage::Retired) => return Ok(None),
                _ if matches!(found, Some((_, RunStage::Evicted))) => {}
                Some(stage @ (RunStage::Archived | RunStage::Evicted)) => {
                    found = Some((run, stage))
                }
                _ => {}
            }
        }
        found.map(|(run, stage)| self.retirements.archive(&*self.rows, run, stage)).transpose()
    }

    /// The next run within this one that was ever archived by itself, even if it has no chunk now.
    pub fn archived_run(&self, within: &Run, after: &Run) -> io::Result<Option<Run>> {
        let found =
            self.retirements.archived_after(&*self.rows, after.prefix().max(within.prefix()))?;
        Ok(found.filter(|it| it.starts_with(within.prefix())).and_then(|it| Run::new(&it).ok()))
    }

    /// The archives of the first `limit` evicted runs that may have IDs which start with `prefix`,
    /// from `from` on. None lies within another.
    pub fn evicted_runs(
        &self,
        prefix: &str,
        from: &str,
        limit: usize,
    ) -> io::Result<Vec<Archived>> {
        let (mut found, mut from) = (Vec::new(), from.max(prefix).to_owned());
        while found.len() < limit && from.starts_with(prefix) {
            let mut freed = None;
            for run in runs_of(&from) {
                if let Some(milestone) = self.milestone(run)?.filter(|it| it.stage.is_freed()) {
                    freed = Some((run, milestone.stage));
                    break;
                }
            }
            from = match freed {
                Some((run, stage)) => {
                    if stage == RunStage::Evicted {
                        found.push(self.retirements.archive(&*self.rows, run, stage)?);
                    }
                    // The digit 0 is the character after the slash.
                    format!("{}0", &run[..run.len() - 1])
                }
                None => match self.retirements.evicted_after(&*self.rows, &from)? {
                    Some(run) => run,
                    None => break,
                },
            };
        }
        Ok(found)
    }
}
