//! Sending what receivers of other runs have left in the spool's root, as after a change of `--run`.
//!
//! The files stay where they are, so their own receiver can take them at any time. Each is stored in
//! its own series or not at all, and goes only once it is acknowledged, and only if that receiver has not come.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use chunkcast_client::{Error, Run, RunHold};
use tokio::task::JoinSet;

use crate::cluster::is_closed;
use crate::disk::Lane;
use crate::driver::{Driver, pause};
use crate::folder::{MESSAGE, NOTE, first_line, has_extension, remove_file, while_unclaimed};
use crate::lock;
use crate::names::{id_in, last_part, parent};
use crate::spool::{Spool, read_message};

/// Each holds one message in memory.
const SENDERS: usize = 8;

/// The series of which a message was refused, and those of which one has left the spool.
#[derive(Default)]
struct Outcomes {
    refused: BTreeSet<String>,
    stored: BTreeSet<String>,
    /// The name under which each series is stored, and what keeps that from being sealed meanwhile.
    seats: BTreeMap<String, (String, Option<RunHold>)>,
}

impl Driver {
    pub async fn send_foreign(self: Arc<Self>, paths: Vec<PathBuf>) {
        let (notes, messages): (Vec<_>, Vec<_>) =
            paths.into_iter().partition(|it| has_extension(it, NOTE));
        let shared = Arc::new((Mutex::new(messages.into_iter()), Mutex::default()));
        let send_some = || {
            let (delivery, shared) = (self.clone(), shared.clone());
            async move {
                let (paths, outcomes) = &*shared;
                for path in std::iter::from_fn(|| lock(paths).next()) {
                    delivery.send_foreign_file(&path, outcomes).await;
                }
            }
        };
        JoinSet::from_iter(std::iter::repeat_with(send_some).take(SENDERS)).join_all().await;
        let Outcomes { refused, stored, seats: _held } = std::mem::take(&mut *lock(&shared.1));
        for note in notes {
            let Some(series) = self.on_file(&note, unclaimed_line).await else { continue };
            if stored.contains(&series) && !refused.contains(&series) {
                // Its own receiver may never come, so a gap is reported here. Its note stays.
                self.change(|cores, now| cores.watch_foreign(now, &series));
            } else {
                let run = parent(&series);
                tracing::warn!("{series} awaits its verdict from a receiver with --run {run}");
            }
        }
    }

    async fn send_foreign_file(&self, path: &Path, outcomes: &Mutex<Outcomes>) {
        let Some(line) = self.on_file(path, unclaimed_line).await else { return };
        let series = parent(&line);
        if !lock(outcomes).refused.contains(series) {
            let error = match self.store_foreign(path, outcomes).await {
                None => return,
                Some(Ok(())) => {
                    lock(outcomes).stored.insert(series.into());
                    return;
                }
                Some(Err(error)) => error,
            };
            if lock(outcomes).refused.insert(series.into()) {
                let folder = path.parent().unwrap_or(path).display();
                tracing::error!("messages of {series}, of another run, stay in {folder}: {error}");
            }
        }
        self.cores().counts().foreign += u64::from(has_extension(path, MESSAGE));
    }

    /// `None` if the file is gone, damaged or taken, which leaves it to its own receiver.
    async fn store_foreign(
        &self,
        path: &Path,
        outcomes: &Mutex<Outcomes>,
    ) -> Option<Result<(), Error>> {
        let (id, message) = self.on_file(path, |it| read_message(it).ok()).await?;
        let series = parent(id.as_str());
        let store = || async {
            let known = lock(outcomes).seats.get(series).map(|it| it.0.clone());
            let seat = if let Some(seat) = known { seat } else { self.seat(series).await? };
            let hold = || (seat.clone(), Run::new(&seat).ok().map(|it| self.client().hold(it)));
            lock(outcomes).seats.entry(series.into()).or_insert_with(hold);
            self.keeper.put_in_series(&id_in(&seat, last_part(id.as_str())), &message).await
        };
        for failures in 0.. {
            match store().await {
                Ok(is_conflict) => {
                    self.cores().counts().conflicts += u64::from(is_conflict);
                    break;
                }
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                Err(error) => return Some(Err(error)),
            }
        }
        self.on_file(path, |it| while_unclaimed(it, remove_file).ok()).await.map(Ok)
    }

    async fn on_file<T: Send + 'static>(
        &self,
        path: &Path,
        work: fn(&Path) -> Option<T>,
    ) -> Option<T> {
        let path = path.to_owned();
        self.disk.run(Lane::Read, move |_: &Spool| Ok(work(&path))).await.ok()?
    }
}

fn unclaimed_line(path: &Path) -> Option<String> {
    while_unclaimed(path, |_| Ok(())).ok().and_then(|()| first_line(path))
}
