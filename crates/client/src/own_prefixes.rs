//! Listings that are wider than a limited key. A voter answers for one of the key's prefixes at a time,
//! so the client goes through them in order.

use chunkcast_wire::{ChunkId, RetiredPage, Run, RunPage, RunStage, RunState, RunSummary, Wait};

use crate::evicted::FromArchives;
use crate::{Client, Error, Page};

/// Whether every ID of the run sorts before `name`.
fn ends_before(run: &Run, name: &str) -> bool {
    run.prefix() < name && !name.starts_with(run.prefix())
}

impl Client {
    /// `None` unless some of the key's prefixes lie within this one.
    pub(crate) fn own_prefixes(&self, prefix: &str) -> Option<Vec<&Run>> {
        Some(self.grant()?.prefixes_within(prefix)).filter(|own| !own.is_empty())
    }

    pub(crate) async fn list_own(
        &self,
        own: &[&Run],
        after: Option<ChunkId>,
        taken: FromArchives<'_>,
    ) -> Result<Page, Error> {
        for (number, run) in (1..).zip(own) {
            if after.as_ref().is_some_and(|after| ends_before(run, after.as_str())) {
                continue;
            }
            match self.list_prefix(run.prefix(), after.clone(), taken).await {
                Ok(page) if page.records.is_empty() => {}
                Ok(page) => return Ok(Page { more: page.more || number < own.len(), ..page }),
                Err(Error::Retired) if own.len() > 1 => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Page { records: Vec::new(), more: false })
    }

    /// The prefixes themselves stand for the runs around them.
    pub(crate) async fn own_runs(
        &self,
        own: &[&Run],
        after: Option<Run>,
    ) -> Result<RunPage, Error> {
        let mut runs = Vec::new();
        for &run in own {
            if Some(run) > after.as_ref() {
                match self.own_summary(run).await {
                    Ok(summary) => runs.push(summary),
                    Err(Error::Retired | Error::NotFound) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        runs.retain(|it| it.chunks + it.evicted_chunks > 0);
        Ok(RunPage { runs, next: None })
    }

    async fn own_summary(&self, run: &Run) -> Result<RunSummary, Error> {
        let RunState { summary, archive } = self.run_state(run.clone()).await?;
        if summary.stage == RunStage::Evicted && archive.is_some_and(|it| it.run != *run) {
            return Box::pin(self.count_evicted(run)).await;
        }
        Ok(summary)
    }

    pub(crate) async fn own_retired_runs(
        &self,
        own: &[&Run],
        from: &str,
    ) -> Result<RetiredPage, Error> {
        let [run, later @ ..] = &own[own.partition_point(|run| ends_before(run, from))..] else {
            return Ok(RetiredPage::default());
        };
        // It may have been retired with a run around it, which the key may not ask about.
        let mut page = self.retired_runs_of_prefix(run.prefix(), from).await?;
        match self.locate(run.first_id()).await {
            Err(Error::Retired) => page = RetiredPage { runs: vec![(*run).clone()], next: None },
            Ok(_) | Err(Error::NotFound | Error::Waiting(Wait::Archive)) => {}
            Err(error) => return Err(error),
        }
        Ok(RetiredPage { next: page.next.or(later.first().map(|it| it.prefix().into())), ..page })
    }
}
