//! The threads that one folder may block.
//!
//! A call that hangs keeps its thread after its caller has given up, and the next try opens the folder
//! anew. So the bound belongs to the folder's path, for the whole process.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use tokio::sync::Semaphore;

pub const THREADS_PER_FOLDER: usize = 64;

#[derive(Clone)]
pub struct Threads(Arc<Semaphore>);

impl Threads {
    pub fn of(folder: &Path) -> Threads {
        /// By process too, since the threads that hold permits do not follow a fork.
        static ALL: Mutex<BTreeMap<(u32, PathBuf), Threads>> = Mutex::new(BTreeMap::new());
        let mut all = ALL.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, it| Arc::strong_count(&it.0) > 1);
        let new = || Threads(Arc::new(Semaphore::new(THREADS_PER_FOLDER)));
        all.entry((std::process::id(), folder.into())).or_insert_with(new).clone()
    }

    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if let Some(call_time) = crate::Simulation::call_time() {
            tokio::time::sleep(call_time).await;
            return work();
        }
        let permit = self.0.acquire_owned().await;
        tokio::task::spawn_blocking(move || (work(), permit).0).await?
    }
}
