//! What a program needs to archive or evict a run by itself.

use chunkcast_client::{Archived, Client};
use tokio::runtime::{Builder, Runtime};

use crate::Risks;

/// They hash what is fetched, and what is read back.
const MAX_HASHING_THREADS: usize = 16;

/// A runtime for work with archives. Dropping it waits for no thread that hangs in a file system.
pub struct Threads(Option<Runtime>);

impl Threads {
    pub fn new() -> std::io::Result<Threads> {
        let threads = std::thread::available_parallelism()?.get().min(MAX_HASHING_THREADS);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).max_blocking_threads(chunkcast_archive::BLOCKING_THREADS);
        Ok(Threads(Some(builder.enable_all().build()?)))
    }

    pub fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("it goes only in the drop")
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        let kept = self.0.take().into_iter().flat_map(chunkcast_sys::drop_aside);
        kept.for_each(Runtime::shutdown_background);
    }
}

/// The run no longer depends on any other place, and this one may be mended. A `tier` that demands
/// another place reports it again.
pub async fn withdraw_findings(client: &Client, archived: &Archived) {
    let Ok(status) = client.status().await else { return };
    for finding in status.damaged_archives {
        let is_mended = async || {
            let places = std::slice::from_ref(&finding.place);
            crate::scrub(client, &finding, places, Risks::default()).await.is_ok()
        };
        if finding.run.prefix().starts_with(archived.run.prefix())
            && (finding.place != archived.place || is_mended().await)
            && let Err(error) = client.note_archive(finding, false).await
        {
            return tracing::warn!("`status` may still name an earlier archive: {error}");
        }
    }
}
