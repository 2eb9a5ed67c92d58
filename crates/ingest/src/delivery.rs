//! Getting each message into the cluster, by way of the spool if need be.
//!
//! A message gives up its place in memory only when it is acknowledged or synced in the spool, and
//! leaves the spool only when it is acknowledged. If both are full the receiver stops reading, which
//! leaves the detector's own buffer as the last reserve. The one exception is a message whose run was
//! retired. It can never be stored, so it is kept only while the spool has room that no other needs.
//!
//! Nothing that a message needs on its way from the detector to the cluster waits for the disk.

use std::future::ready;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_files::Files;
use chunkcast_wire::BackoffPolicy;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::counters::Counters;
use crate::disk::{Disk, Job};
use crate::message::short_hash;
use crate::note::Note;
use crate::series::{CONFLICT_MARK, Pending, Source, Tracker};
use crate::spool::{Entry, Spool};

/// For messages on their way from the detector, and for those on their way from the spool.
pub const LIVE_MEMORY_BYTES: u32 = 512 << 20;
pub const RESEND_MEMORY_BYTES: u32 = 128 << 20;
/// Each message counts as this much at least, which bounds how many are under way.
const LEAST_MESSAGE_BYTES: u64 = 128 << 10;
/// A message that is not acknowledged after this long is spooled as well, while its write goes on.
/// That leaves half of the promised 100 ms for writing and syncing it.
const SPOOL_AFTER: Duration = Duration::from_millis(50);
/// A busy cluster takes longer than that too. Only a message that waits this long, or whose write
/// fails, counts as having needed the spool.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// A disk that takes longer than this to answer is not relied on.
const DISK_PATIENCE: Duration = Duration::from_secs(1);
const RETRY: BackoffPolicy = BackoffPolicy::new(Duration::from_millis(100), Duration::from_secs(2));
/// How often a receiver that has no room at all looks whether the spool has some again.
const FULL_POLL: Duration = Duration::from_millis(20);
const FAILED_POLL: Duration = Duration::from_secs(1);
const SYNC_EVERY: Duration = Duration::from_millis(10);

pub struct Delivery {
    pub(crate) files: Files,
    pub disk: Disk,
    pub counters: Counters,
    pub tracker: Tracker,
    /// Where messages are hashed and written. The tasks that spool them run elsewhere, because they
    /// would be late behind that work.
    writers: Handle,
    live_memory: Arc<Semaphore>,
    /// A message was spooled, and none has been acknowledged since. New ones are then spooled at
    /// once, which leaves all of the 100 ms to a host that is busy.
    is_cluster_silent: AtomicBool,
    /// Bounded by the spool, since each item is one of its files.
    resend: mpsc::UnboundedSender<Spooled>,
    /// Each [`Unsent`] holds a clone.
    unsent: Arc<()>,
    /// Each [`Unsent`] whose last read failed holds a clone.
    unreadable: Arc<()>,
    /// Each task that has yet to remove or rename a file holds a clone. Files bound these too.
    tidying: Arc<()>,
}

/// A message in the spool that the cluster may still lack.
struct Unsent {
    entry: Entry,
    _count: Arc<()>,
    unreadable: Option<Arc<()>>,
}

struct Spooled {
    file: Unsent,
    /// Unknown for a message that an earlier receiver left, until it has been read.
    pending: Option<Pending>,
    failures: u32,
}

/// A message that is in memory.
struct Live {
    id: ChunkId,
    message: Bytes,
    pending: Pending,
    /// When it is next offered to the spool.
    spool_at: Instant,
    /// A write to the spool that has begun, and so cannot be called off.
    adding: Option<JoinHandle<Option<Entry>>>,
}

impl Delivery {
    /// Must be called inside a runtime other than that of the `writers`.
    pub fn start(files: Files, disk: Disk, tracker: Tracker, writers: Handle) -> Arc<Delivery> {
        let (resend, queue) = mpsc::unbounded_channel();
        let delivery = Arc::new(Delivery {
            files,
            disk,
            counters: Counters::default(),
            tracker,
            writers,
            live_memory: Arc::new(Semaphore::new(LIVE_MEMORY_BYTES as usize)),
            is_cluster_silent: AtomicBool::new(false),
            resend,
            unsent: Arc::default(),
            unreadable: Arc::default(),
            tidying: Arc::default(),
        });
        delivery.writers.spawn(delivery.clone().resend_all(queue));
        tokio::spawn(delivery.clone().keep_spool_synced());
        tokio::spawn(delivery.clone().keep_notes());
        tokio::spawn(delivery.clone().watch_disk());
        tokio::spawn(delivery.clone().inherit_from_cluster());
        delivery
    }

    /// Opens the spool, and starts to send what was left in it. It tries for as long as the disk
    /// fails, and gives up only if the folder is a wrong choice.
    pub async fn open_spool(self: Arc<Self>, capacity_bytes: u64) -> io::Result<()> {
        loop {
            let delivery = self.clone();
            let open = move || {
                let (spool, left) = Spool::open(&delivery.disk.root, capacity_bytes)?;
                delivery.tracker.inherit_from_spool(&spool);
                io::Result::Ok((spool, left))
            };
            match spawn_blocking(open).await? {
                Ok((spool, left)) => {
                    if !left.is_empty() {
                        let count = left.len();
                        tracing::info!("sending {count} messages that were left in the spool");
                    }
                    // Counted first, so that the spool never looks open and empty.
                    let left = Vec::from_iter(left.into_iter().map(|entry| self.unsent(entry)));
                    self.disk.spool.get_or_init(|| Arc::new(spool));
                    self.tracker.notes_changed.notify_one();
                    for file in left {
                        self.enqueue(Spooled { file, pending: None, failures: 0 });
                    }
                    return Ok(());
                }
                Err(error) if is_wrong_folder(&error) => return Err(error),
                Err(error) => self.report_spool_error("open the spool", &error),
            }
            sleep(FAILED_POLL).await;
        }
    }

    /// Takes charge of a message. It waits only until memory or the spool takes it.
    pub async fn accept(self: &Arc<Self>, id: ChunkId, message: Bytes) {
        let now = Instant::now();
        let pending = self.tracker.begin(&id, Source::Detector);
        let need = weight(message.len() as u64, LIVE_MEMORY_BYTES);
        let mut live = Live { id, message, pending, spool_at: now, adding: None };
        let room = async {
            let mut room = std::pin::pin!(self.live_memory.clone().acquire_many_owned(need));
            if let Ok(room) = timeout(FULL_POLL, &mut room).await {
                return room;
            }
            self.counters.set_stalled(true);
            room.await
        };
        let taken = match self.live_memory.clone().try_acquire_many_owned(need) {
            Ok(room) => Ok(Some(room)),
            Err(_) => tokio::select! {
                room = room => Ok(room.ok()),
                file = self.spool(&mut live, FULL_POLL) => Err(file),
            },
        };
        self.counters.set_stalled(false);
        match taken {
            Ok(room) => {
                if !self.is_cluster_silent.load(Relaxed) {
                    live.spool_at = now + SPOOL_AFTER;
                }
                tokio::spawn(self.clone().send_live(live, room));
            }
            Err(file) => {
                self.counters.spooled.fetch_add(1, Relaxed);
                self.enqueue(Spooled { file, pending: Some(live.pending), failures: 0 });
            }
        }
    }

    /// The bytes of messages that are in memory and not yet acknowledged.
    pub fn live_bytes(&self) -> u64 {
        (LIVE_MEMORY_BYTES as usize - self.live_memory.available_permits()) as u64
    }

    /// Whether some message in the spool has yet to be sent. Those that were set aside have not, and
    /// those that cannot be read may never be.
    pub fn is_resending(&self) -> bool {
        Arc::strong_count(&self.unsent) > Arc::strong_count(&self.unreadable)
    }

    /// How many messages the spool holds, apart from those that were acknowledged.
    pub fn only_in_spool(&self) -> u64 {
        let unsent = Arc::strong_count(&self.unsent) as u64 - 1;
        let retired = self.disk.spool.get().map_or(0, |spool| spool.retired_count());
        unsent + retired + self.counters.set_aside.load(Relaxed)
    }

    /// Returns when the spool holds nothing that the next receiver would only do again.
    pub async fn tidy(self: &Arc<Self>) {
        self.update_notes().await;
        while Arc::strong_count(&self.tidying) > 1 {
            sleep(SYNC_EVERY).await;
        }
    }

    async fn send_live(self: Arc<Self>, mut live: Live, _room: Option<OwnedSemaphorePermit>) {
        let late_at = Instant::now() + LATE_AFTER;
        let (mut unsynced, mut is_counted) = (None, false);
        // A file whose sync failed may still outlast a kill, so it stays until it is replaced.
        let mut doubtful: Option<Entry> = None;
        let forget = |entry: Option<Entry>| {
            entry.into_iter().for_each(|entry| self.remove(ready(Some(entry))));
        };
        for failures in 0.. {
            let mut write = self.writers.spawn({
                let (delivery, note) = (self.clone(), live.pending.note.clone());
                let (id, message) = (live.id.clone(), live.message.clone());
                async move {
                    if let Some(earlier) = u32::checked_sub(failures, 1) {
                        pause(earlier).await;
                    }
                    delivery.write(&id, &message, note.as_deref()).await
                }
            });
            let (outcome, file) = tokio::select! {
                biased;
                outcome = &mut write => (outcome, unsynced.take()),
                file = self.spool(&mut live, SPOOL_AFTER), if unsynced.is_none() => {
                    forget(doubtful.take());
                    self.is_cluster_silent.store(true, Relaxed);
                    let early = timeout_at(late_at, &mut write).await.ok();
                    if !matches!(early, Some(Ok(Ok(()) | Err(Error::Retired)))) {
                        let is_new = !std::mem::replace(&mut is_counted, true);
                        self.counters.spooled.fetch_add(is_new.into(), Relaxed);
                    }
                    (if let Some(outcome) = early { outcome } else { write.await }, Some(file))
                }
            };
            match (outcome.unwrap_or(Err(Error::Stopped)), file) {
                (Ok(()), Some(file)) => return self.remove(ready(Some(file.entry))),
                (Ok(()), None) => {
                    forget(doubtful);
                    return self.call_off(live);
                }
                (Err(Error::Retired), Some(file)) => {
                    return self.keep_retired(&live.id, Some(file));
                }
                (Err(Error::Retired), None) => {
                    let file = timeout(DISK_PATIENCE, self.offer(&mut live, false)).await;
                    let file = file.ok().flatten().or_else(|| Some(self.unsent(doubtful.take()?)));
                    self.keep_retired(&live.id, file);
                    forget(doubtful);
                    return self.call_off(live);
                }
                (Err(_), Some(file)) => match file.entry.sync_outcome() {
                    Some(true) => {
                        let pending = Some(live.pending);
                        return self.enqueue(Spooled { file, pending, failures });
                    }
                    // The kernel never writes those pages again, so it takes a new file.
                    Some(false) => doubtful = Some(file.entry),
                    None => unsynced = Some(file),
                },
                (Err(_), None) => {}
            }
        }
    }

    /// Offers the message to the spool until that takes it. The wait may be given up and resumed.
    async fn spool(self: &Arc<Self>, live: &mut Live, full_poll: Duration) -> Unsent {
        loop {
            if live.adding.is_none() && Instant::now() < live.spool_at {
                sleep_until(live.spool_at).await;
            }
            if let Some(file) = self.offer(live, true).await {
                return file;
            }
            // A disk that fails is not asked as often, since each try hashes the message.
            live.spool_at = Instant::now() + if self.fits(live) { FAILED_POLL } else { full_poll };
        }
    }

    fn fits(&self, live: &Live) -> bool {
        self.disk.spool.get().is_some_and(|spool| spool.could_take(&live.id, &live.message))
    }

    async fn offer(self: &Arc<Self>, live: &mut Live, may_evict: bool) -> Option<Unsent> {
        // Thousands of messages may poll a full spool, so that answer costs no thread.
        if live.adding.is_none() && self.fits(live) {
            let (delivery, id, message) = (self.clone(), live.id.clone(), live.message.clone());
            let add = move |spool: &Spool| delivery.add(spool, &id, &message, may_evict);
            live.adding = self.disk.begin(Job::Add, add).await;
        }
        let added = live.adding.as_mut()?.await;
        live.adding = None;
        added.ok().flatten().map(|entry| self.unsent(entry))
    }

    /// For a message that the spool need not keep.
    fn call_off(self: &Arc<Self>, live: Live) {
        if let Some(adding) = live.adding {
            self.remove(async { adding.await.ok()? });
        }
    }

    async fn resend_all(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<Spooled>) {
        let memory = Arc::new(Semaphore::new(RESEND_MEMORY_BYTES as usize));
        while let Some(spooled) = queue.recv().await {
            let need = weight(spooled.file.entry.bytes, RESEND_MEMORY_BYTES);
            let room = memory.clone().acquire_many_owned(need).await;
            let delivery = self.clone();
            tokio::spawn(async move {
                delivery.resend_one(spooled).await;
                drop(room);
            });
        }
    }

    async fn resend_one(self: &Arc<Self>, Spooled { mut file, pending, failures }: Spooled) {
        let entry = file.entry.clone();
        let (id, message) = match self.disk.run(Job::Read, move |spool| spool.read(&entry)).await {
            Ok(read) => read,
            Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => {
                return self.set_aside(&file.entry, &error);
            }
            Err(error) => {
                self.report_spool_error("read a message", &error);
                if file.unreadable.replace(self.unreadable.clone()).is_none() {
                    let path = file.entry.path.display();
                    tracing::error!("{path} cannot be read, and will be tried again: {error}");
                }
                // The disk may never give it back, so its series' verdict does not wait for it.
                drop(pending);
                sleep(FAILED_POLL).await;
                return self.enqueue(Spooled { file, pending: None, failures });
            }
        };
        file.unreadable = None;
        let pending = pending.unwrap_or_else(|| self.tracker.begin(&id, Source::Spool));
        match self.write(&id, &message, pending.note.as_deref()).await {
            Ok(()) => self.remove(ready(Some(file.entry))),
            Err(Error::Retired) => self.keep_retired(&id, Some(file)),
            // An admin can raise a quota, and the next receiver may have a better key.
            Err(error)
                if error.is_transient() || matches!(error, Error::OverQuota | Error::Denied) =>
            {
                // It keeps its room while it pauses, so a failing cluster gets few attempts.
                pause(failures).await;
                self.enqueue(Spooled { file, pending: Some(pending), failures: failures + 1 });
            }
            Err(error) => self.set_aside(&file.entry, &format_args!("{id}: {error}")),
        }
    }

    /// If the ID holds other bytes, the message is kept beside them, and its series is marked by that.
    async fn write(&self, id: &ChunkId, message: &Bytes, note: Option<&Note>) -> Result<(), Error> {
        if let Some(note) = note {
            let kept = note.keep(self.files.client()).await;
            kept.inspect_err(|error| self.counters.count_write(Some(error), 0))?;
        }
        let mut outcome = self.files.put(id.clone(), message.clone()).await;
        if outcome == Err(Error::Conflict) {
            let beside = ChunkId::new(&format!("{id}{CONFLICT_MARK}{}", short_hash(message)))?;
            outcome = self.files.put(beside.clone(), message.clone()).await;
            if outcome.is_ok() {
                tracing::warn!(
                    "{id} holds other bytes already, so this message is kept as {beside}"
                );
                self.counters.conflicts.fetch_add(1, Relaxed);
            }
        }
        if outcome == Err(Error::Sealed) {
            let count = self.counters.sealed.fetch_add(1, Relaxed) + 1;
            let late = crate::naming::late(&self.tracker.run, id, message);
            outcome = self.files.put(late.clone(), message.clone()).await;
            if outcome.is_ok() && count.is_power_of_two() {
                tracing::error!(count, "{id} came after its run was sealed, and is kept as {late}");
            }
        }
        // A retired run says nothing about the cluster.
        if outcome != Err(Error::Retired) {
            self.counters.count_write(outcome.as_ref().err(), message.len());
        }
        self.is_cluster_silent.fetch_and(outcome.is_err(), Relaxed);
        outcome.map(drop)
    }

    /// This waits for the disk. If there is no room, it may take that of messages whose runs were
    /// retired.
    fn add(&self, spool: &Spool, id: &ChunkId, message: &[u8], may_evict: bool) -> Option<Entry> {
        while spool.could_take(id, message) {
            let added = spool.add(id, message).map_err(|error| {
                self.report_spool_error("write a message", &error);
                error.kind()
            });
            match added {
                Ok(Some(entry)) => return Some(entry),
                Ok(None) | Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) if may_evict => {}
                _ => return None,
            }
            match spool.drop_retired() {
                Ok(true) => self.counters.count_dropped(),
                Ok(false) => return None,
                Err(error) => self.report_spool_error("remove a message", &error),
            }
        }
        None
    }

    fn unsent(&self, entry: Entry) -> Unsent {
        Unsent { entry, _count: self.unsent.clone(), unreadable: None }
    }

    /// With no `file`, the spool did not take the message.
    fn keep_retired(self: &Arc<Self>, id: &ChunkId, file: Option<Unsent>) {
        match file {
            Some(file) => {
                let (delivery, tidying) = (self.clone(), self.tidying.clone());
                tokio::spawn(async move {
                    let mark = move |spool: &Spool| {
                        let (Unsent { entry, _count, .. }, _tidying) = (file, tidying);
                        spool.keep_retired(entry);
                    };
                    delivery.disk.begin(Job::Remove, mark).await;
                });
            }
            None => self.counters.count_dropped(),
        }
        let count = self.counters.retired.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::error!(
                count,
                "{id} cannot be stored, because its run was retired; such messages stay in the \
                 spool while it has room"
            );
        }
    }

    fn enqueue(&self, spooled: Spooled) {
        // The queue closes only when the receiver ends, and the next one finds the file.
        drop(self.resend.send(spooled));
    }

    /// Does not wait for it. A file that stays is only sent again by the next receiver.
    fn remove(self: &Arc<Self>, entry: impl Future<Output = Option<Entry>> + Send + 'static) {
        let (delivery, tidying) = (self.clone(), self.tidying.clone());
        tokio::spawn(async move {
            if let Some(entry) = entry.await
                && let Err(error) = delivery.disk.run(Job::Remove, |it| it.remove(entry)).await
            {
                delivery.report_spool_error("remove a message", &error);
            }
            drop(tidying);
        });
    }

    /// Trying again cannot help, so the file stays for a person to look at.
    fn set_aside(&self, entry: &Entry, why: &dyn std::fmt::Display) {
        tracing::error!("{} cannot be sent, and stays in the spool: {why}", entry.path.display());
        self.counters.set_aside.fetch_add(1, Relaxed);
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
        let update = move |spool: &Spool| delivery.tracker.update_notes(spool);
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
            let probe = self.disk.run(Job::Sync, |spool| spool.sync().and(spool.probe()));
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

    async fn inherit_from_cluster(self: Arc<Self>) {
        for failures in 0.. {
            match self.tracker.inherit_from_cluster(self.files.client()).await {
                Err(error) if error.is_transient() => pause(failures).await,
                _ => return,
            }
        }
    }

    /// A full disk fails every message, so the log gets the 1st, 2nd, 4th, 8th error and so on.
    pub fn report_spool_error(&self, action: &str, error: &io::Error) {
        let count = self.counters.spool_errors.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::error!(count, "cannot {action} in {}: {error}", self.disk.root.display());
        }
    }
}

/// Whether the error comes from the choice of the folder, and not from the state of its disk.
fn is_wrong_folder(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied};
    [AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied]
        .contains(&error.kind())
}

/// A message that is larger than a whole pool takes all of it.
fn weight(bytes: u64, pool_bytes: u32) -> u32 {
    bytes.clamp(LEAST_MESSAGE_BYTES, pool_bytes.into()) as u32
}

async fn pause(failures: u32) {
    let pause = RETRY.pause(failures, &mut rand::rng());
    sleep(pause).await;
}
