//! Opening the spool, taking over what was left in it, and keeping it and its notes durable.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Delivery, FAILED_POLL, SYNC_EVERY, Spooled, pause};
use crate::disk::Job;
use crate::folder::Left;
use crate::note::is_closed;
use crate::spool::Spool;

/// A disk that takes longer than this to answer is not relied on.
const DISK_PATIENCE: Duration = Duration::from_secs(1);
/// How long after the start the notes of earlier receivers are waited for.
const SPOOLS_NOTES_PATIENCE: Duration = Duration::from_secs(10);
const CLUSTERS_NOTES_PATIENCE: Duration = Duration::from_secs(2);

/// What earlier receivers have left to be sent.
struct Inherited {
    own: Vec<Spooled>,
    foreign: Vec<PathBuf>,
}

impl Delivery {
    pub(super) fn start_upkeep(self: &Arc<Self>) {
        let (delivery, unread) = (self.clone(), self.tracker.unread());
        tokio::spawn(async move {
            while delivery.awaits_spools_notes() {
                sleep(SYNC_EVERY).await;
            }
            drop(unread);
        });
        tokio::spawn(self.clone().keep_spool_synced());
        tokio::spawn(self.clone().keep_notes());
        tokio::spawn(self.clone().watch_disk());
        tokio::spawn(self.clone().meet_cluster());
        tokio::spawn(self.clone().inherit_from_cluster());
    }

    /// Opens the spool, and starts to send what was left in it. It tries for as long as the disk
    /// fails, and gives up only if the folder is a wrong choice.
    pub async fn open_spool(self: Arc<Self>) -> io::Result<()> {
        loop {
            let delivery = self.clone();
            let open = move || {
                let (spool, left) = Spool::open(&delivery.disk.place)?;
                io::Result::Ok((delivery.inherit(&spool, left), spool))
            };
            match spawn_blocking(open).await? {
                // The messages are counted first, so that the spool never looks open and empty.
                Ok((inherited, spool)) => {
                    self.disk.spool.get_or_init(|| Arc::new(spool));
                    self.tracker.notes_changed.notify_one();
                    self.send_inherited(inherited);
                    return Ok(());
                }
                Err(error) if is_wrong_folder(&error) => return Err(error),
                Err(error) => self.report_spool_error("open the spool", &error),
            }
            sleep(FAILED_POLL).await;
        }
    }

    /// Whether a message could go anywhere but into memory.
    pub fn has_a_place(&self) -> bool {
        self.disk.spool.get().is_some() || self.has_met_cluster.load(Relaxed)
    }

    pub fn awaits_spools_notes(&self) -> bool {
        !self.has_spools_notes.load(Relaxed) && self.started_at.elapsed() < SPOOLS_NOTES_PATIENCE
    }

    pub fn awaits_clusters_notes(&self) -> bool {
        !self.has_clusters_notes.load(Relaxed)
            && self.started_at.elapsed() < CLUSTERS_NOTES_PATIENCE
    }

    /// Returns when the spool holds nothing that the next receiver would only do again.
    pub async fn tidy(self: &Arc<Self>) {
        self.update_notes().await;
        while Arc::strong_count(&self.tidying) > 1 {
            sleep(SYNC_EVERY).await;
        }
    }

    /// Returns when every spooled message is durable, and lies where the next receiver will look.
    pub async fn secure_spool(self: &Arc<Self>, patience: Duration) -> io::Result<()> {
        timeout(patience, self.disk.run(Job::Sync, Spool::sync)).await??;
        match self.disk.spool.get().is_some_and(|it| it.was_covered()) {
            true => self.disk.run(Job::Note, Spool::uncover).await,
            false => Ok(()),
        }
    }

    /// This waits for the disk. The notes come first, since the messages may be millions.
    fn inherit(&self, spool: &Spool, left: Left) -> Inherited {
        let unread = Some(self.tracker.unread());
        self.tracker.inherit_from_spool(spool, &left);
        self.has_spools_notes.store(true, Relaxed);
        let files = spool.adopt(&left).into_iter().map(|entry| self.unsent(entry));
        let own =
            files.map(|file| Spooled { unread: unread.clone(), ..Spooled::new(file, None, 0) });
        Inherited { own: own.collect(), foreign: left.foreign }
    }

    fn send_inherited(self: &Arc<Self>, Inherited { own, foreign }: Inherited) {
        let (delivery, forwarding) = (self.clone(), self.forwarding.clone());
        self.writers.spawn(async move {
            delivery.send_foreign(foreign).await;
            drop(forwarding);
        });
        if own.is_empty() {
            return;
        }
        tracing::info!("sending {} messages that were left in the spool", own.len());
        own.into_iter().for_each(|it| self.enqueue(it));
        let delivery = self.clone();
        tokio::spawn(async move {
            if let Err(error) = delivery.disk.run(Job::Probe, Spool::sync_adopted).await {
                delivery.report_spool_error("sync", &error);
            }
        });
    }

    /// This waits for the disk.
    fn follow_mount(self: &Arc<Self>, spool: &Spool) -> io::Result<()> {
        if let Some(left) = spool.follow_path()? {
            self.send_inherited(self.inherit(spool, left));
        }
        spool.uncover()
    }

    async fn keep_spool_synced(self: Arc<Self>) {
        loop {
            sleep(SYNC_EVERY).await;
            if self.disk.spool.get().is_some_and(|spool| !spool.is_synced())
                && let Err(error) = self.disk.run(Job::Sync, Spool::sync).await
            {
                self.report_spool_error("sync", &error);
            }
        }
    }

    async fn keep_notes(self: Arc<Self>) {
        loop {
            // Without a change it tries again what has failed.
            let _ = timeout(FAILED_POLL, self.tracker.notes_changed.notified()).await;
            self.update_notes().await;
        }
    }

    async fn update_notes(self: &Arc<Self>) {
        let delivery = self.clone();
        let update = move |spool: &Spool| {
            if let Err(error) = delivery.follow_mount(spool) {
                delivery.report_spool_error("move the spool to where its path leads", &error);
            }
            delivery.tracker.update_notes(spool)
        };
        if let Some(begun) = self.disk.begin(Job::Note, update).await
            && let Ok(Err(error)) = begun.await
        {
            self.report_spool_error("write or remove a note", &error);
        }
    }

    /// A disk that has taken a note may never give it back. So once it fails or stops answering, the
    /// cluster gets the notes too.
    async fn watch_disk(self: Arc<Self>) {
        let mut errors = 0;
        loop {
            sleep(DISK_PATIENCE).await;
            if self.tracker.is_empty() {
                continue;
            }
            let probe = async {
                self.disk.run(Job::Sync, Spool::sync).await?;
                self.disk.run(Job::Probe, Spool::probe).await
            };
            let probed = timeout(DISK_PATIENCE, probe).await;
            if let Err(error) = probed.unwrap_or(Err(ErrorKind::TimedOut.into())) {
                self.report_spool_error("sync", &error);
            }
            if std::mem::replace(&mut errors, self.counters.spool_errors.load(Relaxed)) < errors {
                for note in self.tracker.notes() {
                    if note.keep_in_cluster(self.files.client()).await.is_err() {
                        errors = 0;
                        break;
                    }
                }
            }
        }
    }

    async fn meet_cluster(self: Arc<Self>) {
        for failures in 0.. {
            match self.files.client().locate(self.tracker.run.first_id()).await {
                Err(error) if error.is_transient() => pause(failures).await,
                _ => return self.has_met_cluster.store(true, Relaxed),
            }
        }
    }

    async fn inherit_from_cluster(self: Arc<Self>) {
        for failures in 0.. {
            match self.tracker.inherit_from_cluster(self.files.client()).await {
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                _ => return self.has_clusters_notes.store(true, Relaxed),
            }
        }
    }
}

/// Whether the error comes from the choice of the folder, and not from the state of its disk.
fn is_wrong_folder(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied};
    [AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied]
        .contains(&error.kind())
}
