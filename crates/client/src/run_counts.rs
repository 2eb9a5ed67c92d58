//! Listing runs with their sizes.
//!
//! If an earlier release or an earlier log evicted a run, the log knows it only as a whole, and its totals
//! may include inner runs that are retired. So such a run is counted from its archive's index.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::{Reply, Request, Run, RunPage, RunStage, RunState, RunSummary, Wait};
use tokio::time::Instant;

use crate::core::Call;
use crate::{Client, Error};

/// A count begins again if more of the run was evicted or retired meanwhile.
const MAX_COUNTS: usize = 8;

impl Client {
    /// Lists the runs directly within a run, or the outermost ones. It takes no longer for large runs,
    /// but reads the index of each evicted run in which another is retired. If that is out of reach,
    /// the evicted chunks may include retired ones.
    pub async fn runs(&self, within: Option<Run>, after: Option<Run>) -> Result<RunPage, Error> {
        let (page, uncounted) = self.runs_and_uncounted(within, after).await?;
        for run in uncounted {
            tracing::warn!("the count of {run} may include retired runs");
        }
        Ok(page)
    }

    /// The same, with the runs whose evicted chunks and bytes are only upper bounds.
    pub async fn runs_and_uncounted(
        &self,
        within: Option<Run>,
        after: Option<Run>,
    ) -> Result<(RunPage, Vec<Run>), Error> {
        let (mut page, mut uncounted) = (self.runs_as_logged(within, after).await?, Vec::new());
        // Many archives may hang, and each would cost a timeout.
        let mut wasted = Duration::ZERO;
        for at in self.overcounted(&page.runs).await? {
            let (summary, began) = (&mut page.runs[at], Instant::now());
            if wasted < self.timeout() {
                match Box::pin(self.count_run(&summary.run)).await {
                    Err(Error::Waiting(Wait::Archive)) => wasted += began.elapsed(),
                    counted => {
                        *summary = counted?;
                        continue;
                    }
                }
            }
            uncounted.push(summary.run.clone());
        }
        page.runs.retain(|it| it.chunks > 0 || it.evicted_chunks > 0);
        Ok((page, uncounted))
    }

    /// The same with no archive, so any evicted chunks may include retired ones.
    pub async fn runs_as_logged(
        &self,
        within: Option<Run>,
        after: Option<Run>,
    ) -> Result<RunPage, Error> {
        if let Some(own) = self.own_prefixes(within.as_ref().map_or("", Run::prefix)) {
            return self.own_runs(&own, after).await;
        }
        let request = Request::Runs { within: within.clone(), after: after.clone() };
        match self.reply_to(Call::AskVoter(request)).await? {
            Reply::Runs(page) => Ok(page),
            Reply::Evicted(_) if let Some(outer) = within => {
                Box::pin(self.evicted_runs(&outer, after)).await
            }
            Reply::Retired => Err(Error::Retired),
            _ => Err(Error::Unavailable),
        }
    }

    /// The positions of those runs of a page that have both evicted chunks and a retired run.
    async fn overcounted(&self, page: &[RunSummary]) -> Result<Vec<usize>, Error> {
        let (mut found, mut from) = (Vec::new(), Some(String::new()));
        let mut retired = Vec::<Run>::new();
        for (at, it) in page.iter().enumerate().filter(|(_, it)| it.evicted_chunks > 0) {
            let (prefix, past, mut scope) = (it.run.prefix(), it.run.past(), "");
            // One answer serves many runs, unless the key is limited.
            if self.own_prefixes("").is_some() {
                (scope, from) = (prefix, Some(String::new()));
            }
            let has_any = |all: &[Run]| all.iter().any(|it| it.prefix().starts_with(prefix));
            while !has_any(&retired)
                && let Some(start) = from.as_deref().filter(|&it| it < past.as_str())
            {
                let next = self.retired_runs_of_prefix(scope, start.max(prefix)).await?;
                (retired, from) = (next.runs, next.next);
            }
            found.extend(has_any(&retired).then_some(at));
        }
        Ok(found)
    }

    /// What a listing of the run would add up to.
    pub async fn count_run(&self, run: &Run) -> Result<RunSummary, Error> {
        let mut state = self.run_state(run.clone()).await?;
        for _ in 0..MAX_COUNTS {
            let RunState { summary, archive } = state;
            if summary.stage == RunStage::Evicted && archive.is_some_and(|it| it.run != *run) {
                return self.count_evicted(run).await;
            }
            if summary.evicted_chunks == 0 {
                return Ok(summary);
            }
            let counted = self.less_retired(&summary).await;
            state = self.run_state(run.clone()).await?;
            let evicted = |it: &RunSummary| (it.evicted_chunks, it.evicted_bytes);
            if evicted(&state.summary) == evicted(&summary) {
                return counted;
            }
        }
        Err(Error::Busy)
    }

    async fn less_retired(&self, logged: &RunSummary) -> Result<RunSummary, Error> {
        let mut it = logged.clone();
        for RunSummary { run, evicted_chunks: chunks, evicted_bytes: bytes, .. } in
            self.evicted_around_retired(&it.run).await?
        {
            let left = self.count_evicted(&run).await?;
            it.evicted_chunks =
                (it.evicted_chunks.wrapping_sub(chunks)).wrapping_add(left.evicted_chunks);
            it.evicted_bytes =
                (it.evicted_bytes.wrapping_sub(bytes)).wrapping_add(left.evicted_bytes);
        }
        Ok(it)
    }

    /// The evicted runs, of this one and those within it, in which another is retired.
    async fn evicted_around_retired(&self, run: &Run) -> Result<Vec<RunSummary>, Error> {
        let (mut found, mut asked) = (Vec::<RunSummary>::new(), BTreeSet::new());
        let mut from = Some(String::new());
        while let Some(start) = from {
            let page = self.retired_runs_of_prefix(run.prefix(), &start).await?;
            for retired in page.runs.iter().filter(|it| *it != run) {
                let slash = retired.stem().rfind('/').ok_or(Error::Unavailable)?;
                let around = Run::new(&retired.prefix()[..=slash])?;
                let is_found = |it: &RunSummary| around.prefix().starts_with(it.run.prefix());
                if !found.last().is_some_and(is_found) && asked.insert(around.clone()) {
                    let RunState { summary, archive } = self.run_state(around).await?;
                    if let Some(it) = archive.filter(|_| summary.stage == RunStage::Evicted) {
                        found.push(self.run_state(it.run).await?.summary);
                    }
                }
            }
            from = page.next;
        }
        Ok(found)
    }
}
