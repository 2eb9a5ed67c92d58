//! Sending what receivers of other runs have left in the spool's root, as after a change of `--run`.
//!
//! The files stay where they are, so their own receiver can take them at any time. Each is stored in
//! its own series or not at all, and goes only once it is acknowledged, and only if that receiver has not come.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use chunkcast_client::Error;
use tokio::task::JoinSet;

use crate::delivery::{Delivery, pause};
use crate::disk::Job;
use crate::folder::{MESSAGE, NOTE, first_line, has_extension, remove_file, while_unclaimed};
use crate::lock;
use crate::naming::parent;
use crate::note::is_closed;
use crate::series::{FIRST_CHECK_AFTER, GRACE, LONGEST_BETWEEN_CHECKS};
use crate::spool::{Spool, read_message};
use crate::verdict::{Announced, Found, Verdict, look};

/// Each holds one message in memory.
const SENDERS: usize = 8;

/// The series of which a message was refused, and those of which one has left the spool.
#[derive(Default)]
struct Outcomes {
    refused: BTreeSet<String>,
    stored: BTreeSet<String>,
}

/// A series whose spooled messages this receiver has stored. Its note stays for its own receiver.
pub struct ForeignSeries {
    found: Verdict,
    announced: Announced,
    changed_at: Instant,
    check_at: Instant,
    reported: Option<Verdict>,
}

impl ForeignSeries {
    fn new(series: String) -> ForeignSeries {
        let (found, now) = (Verdict { series, ..Verdict::default() }, Instant::now());
        ForeignSeries {
            found,
            announced: Announced::new(),
            changed_at: now,
            check_at: now,
            reported: None,
        }
    }

    /// Gives the verdict if it is news: a gap that has lasted, or its closing.
    fn judge(&mut self, found: Verdict, stopping: bool) -> Option<Verdict> {
        let now = Instant::now();
        if std::mem::replace(&mut self.found, found.clone()) != found {
            self.changed_at = now;
        }
        let unchanged_for = now - self.changed_at;
        self.check_at = now + (unchanged_for / 4).clamp(FIRST_CHECK_AFTER, LONGEST_BETWEEN_CHECKS);
        let is_due = match found.complete {
            true => self.reported.is_some(),
            false => stopping || unchanged_for >= GRACE,
        };
        (is_due && self.reported.replace(found.clone()).as_ref() != Some(&found))
            .then_some(Verdict { is_inherited: true, ..found })
    }
}

impl Delivery {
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
        let Outcomes { refused, stored } = std::mem::take(&mut *lock(&shared.1));
        for note in notes {
            let Some(series) = self.on_disk(&note, unclaimed_line).await else { continue };
            if stored.contains(&series) && !refused.contains(&series) {
                lock(&self.foreign_series).push(ForeignSeries::new(series));
            } else {
                let run = parent(&series);
                tracing::warn!("{series} awaits its verdict from a receiver with --run {run}");
            }
        }
    }

    async fn send_foreign_file(&self, path: &Path, outcomes: &Mutex<Outcomes>) {
        let Some(line) = self.on_disk(path, unclaimed_line).await else { return };
        let series = parent(&line);
        if !lock(outcomes).refused.contains(series) {
            let error = match self.store_foreign(path).await {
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
        self.counters.foreign.fetch_add(has_extension(path, MESSAGE).into(), Relaxed);
    }

    /// Their own receiver may never come, so a gap in these series is reported here.
    pub async fn check_foreign(&self, stopping: bool, report: &mut impl FnMut(Verdict)) {
        let (all, mut is_answered) = (std::mem::take(&mut *lock(&self.foreign_series)), true);
        for mut it in all {
            if is_answered && (stopping || Instant::now() >= it.check_at) {
                match look(&self.files, &it.found.series, &it.announced, false).await {
                    Ok(found) => found
                        .and_then(|Found { verdict, .. }| it.judge(verdict, stopping))
                        .into_iter()
                        .for_each(&mut *report),
                    Err(error) => {
                        tracing::warn!("cannot check {}, of another run: {error}", it.found.series);
                        (it.check_at, is_answered) =
                            (Instant::now() + LONGEST_BETWEEN_CHECKS, false);
                    }
                }
            }
            match it.found.complete {
                true => tracing::info!("{}", it.found),
                false => lock(&self.foreign_series).push(it),
            }
        }
    }

    /// `None` if the file is gone, damaged or taken, which leaves it to its own receiver.
    async fn store_foreign(&self, path: &Path) -> Option<Result<(), Error>> {
        let (id, message) = self.on_disk(path, |it| read_message(it).ok()).await?;
        for failures in 0.. {
            match self.put_in_series(&id, &message).await {
                Ok(()) => break,
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                Err(error) => return Some(Err(error)),
            }
        }
        self.on_disk(path, |it| while_unclaimed(it, remove_file).ok()).await.map(Ok)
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

fn unclaimed_line(path: &Path) -> Option<String> {
    while_unclaimed(path, |_| Ok(())).ok().and_then(|()| first_line(path))
}
