//! Sending what receivers of other runs have left in the spool's root, as after a change of `--run`.
//!
//! The files stay where they are, so their own receiver can take them at any time. Each is stored under
//! its own ID or not at all, and goes only once it is acknowledged.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use chunkcast_client::Error;
use tokio::task::JoinSet;

use crate::delivery::{Delivery, pause};
use crate::disk::Job;
use crate::folder::{MESSAGE, NOTE, first_line, has_extension, remove_file};
use crate::lock;
use crate::naming::parent;
use crate::note::is_closed;
use crate::spool::{Spool, read_message};

/// Each holds one message in memory.
const SENDERS: usize = 8;

impl Delivery {
    pub async fn send_foreign(self: Arc<Self>, paths: Vec<PathBuf>) {
        let shared = Arc::new((Mutex::new(paths.into_iter()), Mutex::default()));
        let send_some = || {
            let (delivery, shared) = (self.clone(), shared.clone());
            async move {
                let (paths, refused) = &*shared;
                for path in std::iter::from_fn(|| lock(paths).next()) {
                    delivery.send_foreign_file(&path, refused).await;
                }
            }
        };
        JoinSet::from_iter(std::iter::repeat_with(send_some).take(SENDERS)).join_all().await;
    }

    async fn send_foreign_file(&self, path: &Path, refused: &Mutex<BTreeSet<String>>) {
        let Some(line) = self.on_disk(path, first_line).await else { return };
        if has_extension(path, NOTE) {
            tracing::warn!(
                "{line} awaits its verdict from a receiver with --run {}",
                parent(&line)
            );
            return;
        }
        let series = parent(&line);
        if !lock(refused).contains(series) {
            let Some(Err(error)) = self.store_unchanged(path).await else { return };
            if lock(refused).insert(series.into()) {
                let folder = path.parent().unwrap_or(path).display();
                tracing::error!("messages of {series}, of another run, stay in {folder}: {error}");
            }
        }
        self.counters.foreign.fetch_add(has_extension(path, MESSAGE).into(), Relaxed);
    }

    /// `None` if the file is gone or damaged, which is for its own receiver to report.
    async fn store_unchanged(&self, path: &Path) -> Option<Result<(), Error>> {
        let (id, message) = self.on_disk(path, |it| read_message(it).ok()).await?;
        for failures in 0.. {
            match self.files.put(id.clone(), message.clone()).await {
                Ok(_) => break,
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                Err(error) => return Some(Err(error)),
            }
        }
        self.on_disk(path, |it| remove_file(it).ok()).await.map(Ok)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        path: &Path,
        work: fn(&Path) -> Option<T>,
    ) -> Option<T> {
        let path = path.to_owned();
        self.disk.begin(Job::Read, move |_: &Spool| work(&path)).await?.await.ok()?
    }
}
