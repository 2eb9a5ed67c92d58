//! Getting each message into the cluster, by way of the spool if need be.
//!
//! A message gives up its place in memory only when it is acknowledged or synced in the spool, and
//! leaves the spool only when it is acknowledged. If both are full the receiver stops reading, which
//! leaves the detector's own buffer as the last reserve.
//!
//! Nothing that a message needs on its way from the detector to the cluster waits for the disk.

mod upkeep;

use std::future::ready;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, RunStage};
use chunkcast_files::Files;
use chunkcast_wire::BackoffPolicy;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::counters::Counters;
use crate::disk::{Disk, Job};
use crate::foreign::ForeignSeries;
use crate::message::short_hash;
use crate::naming::{late, parent};
use crate::note::{Mark, Note, is_closed};
use crate::resumed::{Marker, stored_id};
use crate::series::{Pending, Tracker, Unread};
use crate::spool::{Entry, Spool};
use crate::verdict::CONFLICT_MARK;

/// For messages on their way from the detector, and for those on their way from the spool.
pub const LIVE_MEMORY_BYTES: u32 = 512 << 20;
pub const RESEND_MEMORY_BYTES: u32 = 128 << 20;
/// For messages that found the first of those full, from their writing to the spool until its sync.
const OVERFLOW_MEMORY_BYTES: u32 = 256 << 20;
/// Each message counts as this much at least, which bounds how many are under way.
const LEAST_MESSAGE_BYTES: u64 = 128 << 10;
/// A message that is not acknowledged after this long is spooled as well, while its write goes on.
/// That leaves half of the promised 100 ms for writing and syncing it.
const SPOOL_AFTER: Duration = Duration::from_millis(50);
/// A busy cluster takes longer than that too. Only a message that waits this long, or whose write
/// fails, counts as having needed the spool.
const LATE_AFTER: Duration = Duration::from_secs(1);
const RETRY: BackoffPolicy = BackoffPolicy::new(Duration::from_millis(100), Duration::from_secs(2));
/// How often a receiver that has no room at all looks whether the spool has some again.
const FULL_POLL: Duration = Duration::from_millis(20);
const STALLED_AFTER: Duration = Duration::from_millis(20);
const FAILED_POLL: Duration = Duration::from_secs(1);
const SYNC_EVERY: Duration = Duration::from_millis(10);

pub struct Delivery {
    pub(crate) files: Files,
    pub disk: Disk,
    pub counters: Counters,
    pub tracker: Tracker,
    marker: Marker,
    /// Where messages are hashed and written. The tasks that spool them run elsewhere, because they
    /// would be late behind that work.
    writers: Handle,
    live_memory: Arc<Semaphore>,
    overflow_memory: Arc<Semaphore>,
    /// The bound of the spool.
    pub spool_bytes: AtomicU64,
    started_at: Instant,
    has_spools_notes: AtomicBool,
    has_clusters_notes: AtomicBool,
    /// The cluster has answered since the start.
    has_met_cluster: AtomicBool,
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
    /// The task that sends the messages of other runs holds a clone.
    forwarding: Arc<()>,
    /// Their series, until each is complete. Their notes bound them.
    pub foreign_series: Mutex<Vec<ForeignSeries>>,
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
    /// Held until the first attempt to read such a message.
    unread: Option<Unread>,
    failures: u32,
}

impl Spooled {
    fn new(file: Unsent, pending: Option<Pending>, failures: u32) -> Spooled {
        Spooled { file, pending, unread: None, failures }
    }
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
    pub fn start(
        files: Files,
        disk: Disk,
        spool_bytes: u64,
        tracker: Tracker,
        writers: Handle,
    ) -> Arc<Delivery> {
        let (resend, queue) = mpsc::unbounded_channel();
        let delivery = Arc::new(Delivery {
            files,
            disk,
            counters: Counters::default(),
            tracker,
            marker: Marker::default(),
            writers,
            live_memory: Arc::new(Semaphore::new(LIVE_MEMORY_BYTES as usize)),
            overflow_memory: Arc::new(Semaphore::new(OVERFLOW_MEMORY_BYTES as usize)),
            spool_bytes: spool_bytes.into(),
            started_at: Instant::now(),
            has_spools_notes: AtomicBool::new(false),
            has_clusters_notes: AtomicBool::new(false),
            has_met_cluster: AtomicBool::new(false),
            is_cluster_silent: AtomicBool::new(false),
            resend,
            unsent: Arc::default(),
            unreadable: Arc::default(),
            tidying: Arc::default(),
            forwarding: Arc::default(),
            foreign_series: Mutex::default(),
        });
        delivery.writers.spawn(delivery.clone().resend_all(queue));
        delivery.start_upkeep();
        delivery
    }

    /// Takes charge of a message. It waits until there is a place for it in memory.
    pub async fn accept(self: &Arc<Self>, id: ChunkId, message: Bytes, pending: Pending) {
        let (now, bytes) = (Instant::now(), message.len() as u64);
        let mut live = Live { id, message, pending, spool_at: now, adding: None };
        let (room, file) = {
            let mut place = std::pin::pin!(async {
                let file = tokio::select! {
                    biased;
                    room = self.live_room(bytes) => return (room, None),
                    file = self.spool(&mut live, FULL_POLL) => file,
                };
                (take(&self.overflow_memory, bytes, OVERFLOW_MEMORY_BYTES).await, Some(file))
            });
            match timeout(STALLED_AFTER, &mut place).await {
                Ok(place) => place,
                Err(_) => {
                    self.counters.set_stalled(true);
                    place.await
                }
            }
        };
        self.counters.set_stalled(false);
        if !self.is_cluster_silent.load(Relaxed) {
            live.spool_at = now + SPOOL_AFTER;
        }
        match file {
            None => tokio::spawn(self.clone().send_live(room, live, None)),
            Some(file) => tokio::spawn(self.clone().hold_until_synced(room, live, file)),
        };
    }

    async fn live_room(&self, bytes: u64) -> OwnedSemaphorePermit {
        take(&self.live_memory, bytes, LIVE_MEMORY_BYTES).await
    }

    /// For a message that went straight to the spool. If its sync fails or hangs, it goes the usual way
    /// as soon as there is room.
    async fn hold_until_synced(
        self: Arc<Self>,
        _room: OwnedSemaphorePermit,
        mut live: Live,
        mut file: Unsent,
    ) {
        let bytes = live.message.len() as u64;
        let synced = async {
            loop {
                match file.entry.sync_outcome() {
                    Some(true) => return,
                    Some(false) => {
                        live.spool_at = Instant::now() + FAILED_POLL;
                        let new = self.spool(&mut live, FAILED_POLL).await;
                        self.remove(ready(Some(std::mem::replace(&mut file, new).entry)));
                    }
                    None => sleep(SYNC_EVERY).await,
                }
            }
        };
        tokio::select! {
            biased;
            () = synced => {
                self.counters.spooled.fetch_add(1, Relaxed);
                self.enqueue(Spooled::new(file, Some(live.pending), 0));
            }
            room = self.live_room(bytes) => {
                tokio::spawn(self.clone().send_live(room, live, Some(file)));
            }
        }
    }

    /// The bytes of messages that are in memory and not yet acknowledged.
    pub fn live_bytes(&self) -> u64 {
        // A message moves only from the overflow to the other pool, so this order misses none.
        let overflow = OVERFLOW_MEMORY_BYTES as usize - self.overflow_memory.available_permits();
        (overflow + LIVE_MEMORY_BYTES as usize - self.live_memory.available_permits()) as u64
    }

    pub fn is_forwarding(&self) -> bool {
        Arc::strong_count(&self.forwarding) > 1
    }

    /// Whether some message in the spool has yet to be sent. Those that were set aside have not, and
    /// those that cannot be read may never be.
    pub fn is_resending(&self) -> bool {
        Arc::strong_count(&self.unsent) > Arc::strong_count(&self.unreadable)
    }

    /// How many messages the spool holds, apart from those that were acknowledged.
    pub fn only_in_spool(&self) -> u64 {
        let unsent = Arc::strong_count(&self.unsent) as u64 - 1;
        unsent + self.counters.set_aside.load(Relaxed)
    }

    /// `_room` is dropped after `live`, so a receiver whose memory is empty has nothing pending there.
    async fn send_live(
        self: Arc<Self>,
        _room: OwnedSemaphorePermit,
        mut live: Live,
        mut unsynced: Option<Unsent>,
    ) {
        let late_at = Instant::now() + LATE_AFTER;
        let mut is_counted = false;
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
                    if !matches!(early, Some(Ok(Ok(())))) {
                        let is_new = !std::mem::replace(&mut is_counted, true);
                        self.counters.spooled.fetch_add(is_new.into(), Relaxed);
                    }
                    (if let Some(outcome) = early { outcome } else { write.await }, Some(file))
                }
            };
            match (outcome.unwrap_or(Err(Error::Stopped)), file) {
                (Ok(()), file) => {
                    forget(file.map(|it| it.entry));
                    forget(doubtful);
                    return self.call_off(live);
                }
                (Err(_), Some(file)) => match file.entry.sync_outcome() {
                    Some(true) => {
                        return self.enqueue(Spooled::new(file, Some(live.pending), failures));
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
            if let Some(file) = self.offer(live).await {
                return file;
            }
            // A disk that fails is not asked as often, since each try hashes the message.
            live.spool_at = Instant::now() + if self.fits(live) { FAILED_POLL } else { full_poll };
        }
    }

    fn fits(&self, live: &Live) -> bool {
        let bound = self.spool_bytes.load(Relaxed);
        self.disk.spool.get().is_some_and(|spool| spool.could_take(&live.id, &live.message, bound))
    }

    async fn offer(self: &Arc<Self>, live: &mut Live) -> Option<Unsent> {
        // Thousands of messages may poll a full spool, so that answer costs no thread.
        if live.adding.is_none() && self.fits(live) {
            let (delivery, id, message) = (self.clone(), live.id.clone(), live.message.clone());
            let add = move |spool: &Spool| {
                let added = spool.add(&id, &message, delivery.spool_bytes.load(Relaxed));
                added.inspect_err(|it| delivery.report_spool_error("write a message", it)).ok()?
            };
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
            let room = take(&memory, spooled.file.entry.bytes, RESEND_MEMORY_BYTES).await;
            let delivery = self.clone();
            tokio::spawn(async move {
                delivery.resend_one(spooled).await;
                drop(room);
            });
        }
    }

    async fn resend_one(self: &Arc<Self>, spooled: Spooled) {
        let Spooled { mut file, pending, unread, failures } = spooled;
        let entry = file.entry.clone();
        let (id, message) = match self.disk.run(Job::Read, move |spool| spool.read(&entry)).await {
            Ok(read) => read,
            Err(_) if file.entry.bytes == 0 => {
                tracing::error!("{} is empty, as after a power cut", self.path_of(&file.entry));
                self.counters.count_loss(&self.counters.dropped);
                return self.remove(ready(Some(file.entry)));
            }
            Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => {
                self.set_aside(&file.entry, &error);
                // If this fails, the next receiver reports the file again.
                let entry = file.entry.clone();
                return drop(self.disk.run(Job::Remove, move |it| it.mark_damaged(&entry)).await);
            }
            Err(error) => {
                self.report_spool_error("read a message", &error);
                if file.unreadable.replace(self.unreadable.clone()).is_none() {
                    let path = self.path_of(&file.entry);
                    tracing::error!("{path} cannot be read, and will be tried again: {error}");
                }
                // The disk may never give it back, so its series' verdict does not wait for it.
                drop((pending, unread));
                sleep(FAILED_POLL).await;
                return self.enqueue(Spooled::new(file, None, failures));
            }
        };
        file.unreadable = None;
        let pending = pending.unwrap_or_else(|| self.tracker.resume(&id));
        drop(unread);
        match self.write(&id, &message, pending.note.as_deref()).await {
            Ok(()) => self.remove(ready(Some(file.entry))),
            // An admin can raise a quota, and the next receiver may have a better key.
            Err(error)
                if error.is_transient()
                    || matches!(error, Error::OverQuota | Error::Denied | Error::KeyLapsed) =>
            {
                // It keeps its room while it pauses, so a failing cluster gets few attempts.
                pause(failures).await;
                self.enqueue(Spooled::new(file, Some(pending), failures + 1));
            }
            Err(error) => self.set_aside(&file.entry, &format_args!("{id}: {error}")),
        }
    }

    /// If the ID holds other bytes, the message is kept beside them, and its series is marked by that.
    pub async fn put_in_series(&self, id: &ChunkId, message: &Bytes) -> Result<(), Error> {
        self.marker.precede(&self.files, id).await?;
        let id = stored_id(id);
        let mut outcome = self.files.put(id.clone(), message.clone()).await.map(drop);
        if outcome == Err(Error::Conflict) {
            let beside = ChunkId::new(&format!("{id}{CONFLICT_MARK}{}", short_hash(message)))?;
            outcome = self.files.put(beside.clone(), message.clone()).await.map(drop);
            if outcome.is_ok() {
                tracing::warn!(
                    "{id} holds other bytes already, so this message is kept as {beside}"
                );
                self.counters.conflicts.fetch_add(1, Relaxed);
            }
        }
        outcome
    }

    async fn write(&self, id: &ChunkId, message: &Bytes, note: Option<&Note>) -> Result<(), Error> {
        if let Some(note) = note {
            let kept = note.keep(self.files.client()).await;
            kept.inspect_err(|error| self.counters.count_write(Some(error), 0))?;
        }
        let mut outcome = self.put_in_series(id, message).await;
        if let Some(refusal) = outcome.clone().err().filter(is_closed) {
            let id = &stored_id(id);
            let diverted = self.divert(id, message, note).await;
            if diverted.as_ref().err().is_none_or(is_closed) {
                self.count_late(id, &refusal, diverted.as_ref().ok());
            }
            outcome = diverted.map(drop);
        }
        self.counters.count_write(outcome.as_ref().err(), message.len());
        self.is_cluster_silent.fetch_and(outcome.is_err(), Relaxed);
        outcome
    }

    /// Keeps a message whose series takes no more under `late-`. The series is marked first, so that
    /// no receiver calls it complete. It fails for good only if the whole run takes no more.
    async fn divert(
        &self,
        id: &ChunkId,
        message: &Bytes,
        note: Option<&Note>,
    ) -> Result<ChunkId, Error> {
        let (client, run, series) = (self.files.client(), &self.tracker.run, parent(id.as_str()));
        let late = late(run, id, message).ok_or(Error::Sealed)?;
        if id.as_str().ends_with("/end") {
            Mark::Ended.set(client, series).await?;
        } else if let Some(note) = note {
            note.is_diverted.store(true, Relaxed);
            // They do not wait for each other's attempts, each of which may take a whole timeout.
            if !note.is_marked.load(Relaxed) {
                Mark::Diverted.set(client, series).await?;
                note.is_marked.store(true, Relaxed);
            }
        }
        match self.files.put(late.clone(), message.clone()).await {
            Err(error) if is_closed(&error) => {
                let is_open = client.run_state(run.clone()).await?.summary.stage == RunStage::Open;
                // If only this minute's run is closed, the next minute's will take the message.
                Err(if is_open { Error::Busy } else { Error::Sealed })
            }
            outcome => outcome.map(|_| late),
        }
    }

    /// Once for a message, however many attempts it took.
    fn count_late(&self, id: &ChunkId, refusal: &Error, kept_as: Option<&ChunkId>) {
        let (counter, stage) = match refusal {
            Error::Retired => (&self.counters.retired, "retired"),
            _ => (&self.counters.sealed, "sealed"),
        };
        let count = counter.fetch_add(1, Relaxed) + 1;
        if let Some(late) = kept_as.filter(|_| count.is_power_of_two()) {
            tracing::error!(count, "{id} came after its run was {stage}, and is kept as {late}");
        }
    }

    fn unsent(&self, entry: Entry) -> Unsent {
        Unsent { entry, _count: self.unsent.clone(), unreadable: None }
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
        tracing::error!("{} cannot be sent, and stays in the spool: {why}", self.path_of(entry));
        self.counters.count_loss(&self.counters.set_aside);
    }

    fn path_of(&self, entry: &Entry) -> String {
        self.disk.spool.get().map(|it| it.path_of(entry)).unwrap_or_default().display().to_string()
    }

    /// A full disk fails every message, so the log gets the 1st, 2nd, 4th, 8th error and so on.
    pub fn report_spool_error(&self, action: &str, error: &io::Error) {
        let count = self.counters.spool_errors.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::error!(
                count,
                "cannot {action} in {}: {error}",
                self.disk.place.root.display()
            );
        }
    }
}

/// A message that is larger than a whole pool takes all of it.
async fn take(pool: &Arc<Semaphore>, bytes: u64, pool_bytes: u32) -> OwnedSemaphorePermit {
    let weight = bytes.clamp(LEAST_MESSAGE_BYTES, pool_bytes.into()) as u32;
    // Tokio would now and then make a task yield here, which would look like a pool that is full.
    let taken = tokio::task::unconstrained(pool.clone().acquire_many_owned(weight)).await;
    taken.expect("no pool is ever closed")
}

pub async fn pause(failures: u32) {
    let pause = RETRY.pause(failures, &mut rand::rng());
    sleep(pause).await;
}
