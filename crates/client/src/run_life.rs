//! Moving a run through its life, and asking how far it has come.

use chunkcast_wire::{
    ArchiveAt, CatalogueEntry, EvictedRun, Reply, Request, Retirable, Run, RunState, RunStep,
};
use tokio::time::Instant;

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// Closes a run, and every run within it, to new IDs for ever. A write that races with this is
    /// either in the run or gets [`Error::Sealed`]. Needs an admin's key.
    ///
    /// If the run has no chunk, the answer is [`Error::NotFound`] and it stays open.
    pub async fn seal(&self, run: Run) -> Result<(), Error> {
        let began = Instant::now();
        self.take_step(RunStep::Seal(run.clone())).await?;
        Box::pin(self.with_time_left(began).check_name_in_archive(&run)).await
    }

    /// With a majority's word. A run that has no chunks is open.
    pub async fn run_state(&self, run: Run) -> Result<RunState, Error> {
        match self.reply_to(Call::AskVoter(Request::RunState(run))).await? {
            Reply::RunState(state) => Ok(*state),
            _ => Err(Error::Unavailable),
        }
    }

    /// The next run within this one that was ever archived by itself. Begin with `within` as `after`.
    pub async fn archived_run(&self, within: Run, after: Run) -> Result<Option<Run>, Error> {
        match self.reply_to(Call::AskVoter(Request::ArchivedRun { within, after })).await? {
            Reply::ArchivedRun(run) => Ok(run),
            _ => Err(Error::Unavailable),
        }
    }

    /// The next evicted run that may have IDs which start with `prefix`.
    pub async fn evicted_run(
        &self,
        prefix: &str,
        after: Option<Run>,
    ) -> Result<Option<EvictedRun>, Error> {
        let request = Request::EvictedRun { prefix: prefix.into(), after };
        match self.reply_to(Call::AskVoter(request)).await? {
            Reply::EvictedRun(next) => Ok(next),
            _ => Err(Error::Unavailable),
        }
    }

    /// One page of the catalogue, from this number on. The page after the last is empty. Needs the key of
    /// an admin of all runs.
    pub async fn catalogue(&self, from: u64) -> Result<Vec<CatalogueEntry>, Error> {
        match self.reply_to(Call::AskVoter(Request::Catalogue { from })).await? {
            Reply::Catalogue { page, .. } => Ok(page),
            _ => Err(Error::Unavailable),
        }
    }

    /// Has `status` name an archive as damaged, or no longer. Needs the key of an admin of all runs.
    pub async fn note_archive(&self, archive: ArchiveAt, is_damaged: bool) -> Result<(), Error> {
        let request = Request::NoteArchive { archive, is_damaged };
        match self.logs_run_notes().await? {
            true => _ = self.reply_to(Call::AskVoter(request)).await?,
            false => _ = self.ask_each_voter(&self.status().await?, request).await,
        }
        Ok(())
    }

    /// Returns when the run has come at least this far, or has changed so that the step is void.
    /// Needs an admin's key.
    ///
    /// The log cannot see an archive, so the caller vouches for it. An eviction deletes every copy.
    pub async fn take_step(&self, step: RunStep) -> Result<(), Error> {
        self.sign_and_retire(Retirable::Step(Box::new(step)), Request::Retire).await
    }
}
