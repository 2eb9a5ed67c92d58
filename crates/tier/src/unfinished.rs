//! Telling a detector's series that is held up from a run that has ended.

use std::time::Duration;

use chunkcast_client::{Client, Error, Run, RunStage};
use chunkcast_files::Files;
#[cfg(feature = "ingest")]
use chunkcast_ingest::is_unfinished;

/// For each call, so that a chunk that is out of reach holds up no survey for long.
const PATIENCE: Duration = Duration::from_secs(5);

/// Only the receiver's code can read a series' `start`.
#[cfg(not(feature = "ingest"))]
async fn is_unfinished(_: &Files, _: &Run) -> Result<bool, Error> {
    Ok(false)
}

/// Whether this run, or one within it, is a series of which a receiver may have more to store.
pub async fn lacks_messages(client: &Client, run: &Run) -> Result<bool, Error> {
    let client = client.with_timeout(client.timeout().min(PATIENCE));
    let (files, mut unseen) = (Files::new(client.clone()), vec![run.clone()]);
    while let Some(run) = unseen.pop() {
        if is_unfinished(&files, &run).await? {
            return Ok(true);
        }
        let mut after = None;
        loop {
            let page = client.runs_as_logged(Some(run.clone()), after).await?;
            let open = page.runs.into_iter().filter(|it| it.stage == RunStage::Open);
            unseen.extend(open.map(|it| it.run));
            after = page.next;
            if after.is_none() {
                break;
            }
        }
    }
    Ok(false)
}
