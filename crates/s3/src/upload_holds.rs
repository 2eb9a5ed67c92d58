//! Holding the runs of multipart uploads, so that `tier` does not seal one while its client pauses.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use chunkcast_client::{ChunkId, Client, Run, RunHold};
use tokio::time::{Instant, sleep};

/// Further uploads hold their runs only while a part is on its way.
const MAX_HELD_UPLOADS: usize = 4096;
/// A client that has died aborts nothing, and must not keep its run from the archive for ever.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
/// Any gateway may end the upload, so the cluster is asked.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// By the chunk that records an upload's outcome: its hold, and the time of its last request.
#[derive(Clone, Default)]
pub struct UploadHolds(Arc<Mutex<BTreeMap<ChunkId, (RunHold, Instant)>>>);

impl UploadHolds {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<ChunkId, (RunHold, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn renew(&self, client: &Client, object: &ChunkId, outcome: ChunkId) {
        let mut holds = self.lock();
        if let Some((_, used_at)) = holds.get_mut(&outcome) {
            *used_at = Instant::now();
        } else if let Some(run) = Run::around(object).filter(|_| holds.len() < MAX_HELD_UPLOADS) {
            holds.insert(outcome.clone(), (client.hold(run), Instant::now()));
            tokio::spawn(self.clone().release_once_over(client.clone(), outcome));
        }
    }

    /// A full run may take no outcome.
    pub fn release(&self, outcome: &ChunkId) {
        self.lock().remove(outcome);
    }

    async fn release_once_over(self, client: Client, outcome: ChunkId) {
        loop {
            sleep(LOOK_EVERY).await;
            let is_open =
                self.lock().get(&outcome).is_some_and(|it| it.1.elapsed() < ABANDONED_AFTER);
            if !is_open
                || client.exists(outcome.clone()).await.unwrap_or_else(|it| !it.is_transient())
            {
                return self.release(&outcome);
            }
        }
    }
}
