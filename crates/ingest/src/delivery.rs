//! Getting each message into the cluster, by way of the spool if need be.
//!
//! A message leaves memory only when it is acknowledged or in the spool, and leaves the spool only
//! when it is acknowledged. If both are full the receiver stops reading, which leaves the detector's
//! own buffer as the last reserve. The one exception is a message whose run was retired. It can
//! never be stored, so it is kept only while the spool has room that no other message needs.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_files::Files;
use chunkcast_wire::BackoffPolicy;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::message::short_hash;
use crate::metrics::Counters;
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
/// Each holds a thread and its message until the disk has taken it. The other messages go on without
/// the spool meanwhile, so a disk that is behind does not keep them from the cluster.
const MAX_SPOOL_WRITES: usize = 16;
const RETRY: BackoffPolicy = BackoffPolicy::new(Duration::from_millis(100), Duration::from_secs(2));
/// How often a receiver that has no room at all looks whether the spool has some again.
const FULL_POLL: Duration = Duration::from_millis(20);
const FAILED_POLL: Duration = Duration::from_secs(1);
const SYNC_EVERY: Duration = Duration::from_millis(10);

pub struct Delivery {
    files: Files,
    pub spool: Arc<Spool>,
    pub counters: Counters,
    pub tracker: Tracker,
    live_memory: Arc<Semaphore>,
    spool_turns: Semaphore,
    /// Bounded by the spool, since each item is one of its files.
    resend: mpsc::UnboundedSender<Spooled>,
}

struct Spooled {
    entry: Entry,
    /// Unknown for a message that an earlier receiver left, until it has been read.
    pending: Option<Pending>,
    failures: u32,
}

impl Delivery {
    /// Must be called inside a runtime, on which it starts to send what is `left` in the spool.
    pub fn start(
        files: Files,
        spool: Arc<Spool>,
        tracker: Tracker,
        left: Vec<Entry>,
    ) -> Arc<Delivery> {
        let (resend, queue) = mpsc::unbounded_channel();
        let delivery = Arc::new(Delivery {
            files,
            spool,
            counters: Counters::default(),
            tracker,
            live_memory: Arc::new(Semaphore::new(LIVE_MEMORY_BYTES as usize)),
            spool_turns: Semaphore::new(MAX_SPOOL_WRITES),
            resend,
        });
        for entry in left {
            delivery.enqueue(Spooled { entry, pending: None, failures: 0 });
        }
        tokio::spawn(delivery.clone().resend_all(queue));
        tokio::spawn(delivery.clone().keep_spool_synced());
        delivery
    }

    /// Takes charge of a message. It waits only if memory and the spool are both full.
    pub async fn accept(self: &Arc<Self>, id: ChunkId, message: Bytes) {
        let spool_at = Instant::now() + SPOOL_AFTER;
        let pending = self.tracker.begin(&id, Source::Detector);
        let need = weight(message.len() as u64, LIVE_MEMORY_BYTES);
        let mut room = self.live_memory.clone().try_acquire_many_owned(need).ok();
        while room.is_none() {
            if let Some(entry) = self.try_spool(&id, &message) {
                self.counters.set_stalled(false);
                self.counters.spooled.fetch_add(1, Relaxed);
                return self.enqueue(Spooled { entry, pending: Some(pending), failures: 0 });
            }
            let waited =
                timeout(FULL_POLL, self.live_memory.clone().acquire_many_owned(need)).await;
            room = waited.ok().and_then(Result::ok);
            if room.is_none() {
                self.counters.set_stalled(true);
            }
        }
        self.counters.set_stalled(false);
        tokio::spawn(self.clone().send_live(id, message, spool_at, pending, room));
    }

    /// The bytes of messages that are in memory and not yet acknowledged.
    pub fn live_bytes(&self) -> u64 {
        (LIVE_MEMORY_BYTES as usize - self.live_memory.available_permits()) as u64
    }

    /// Whether some message in the spool has yet to be sent. Those that were set aside have not.
    pub fn is_resending(&self) -> bool {
        self.spool.holds_more_than(self.counters.set_aside.load(Relaxed))
    }

    async fn send_live(
        self: Arc<Self>,
        id: ChunkId,
        message: Bytes,
        mut spool_at: Instant,
        pending: Pending,
        _room: Option<OwnedSemaphorePermit>,
    ) {
        let (late_at, mut is_counted) = (Instant::now() + LATE_AFTER, false);
        for failures in 0.. {
            // A task of its own, so that hashing a large message does not put off spooling it.
            let mut write = tokio::spawn({
                let (delivery, id, message) = (self.clone(), id.clone(), message.clone());
                async move {
                    if let Some(earlier) = u32::checked_sub(failures, 1) {
                        pause(earlier).await;
                    }
                    delivery.write(&id, &message).await
                }
            });
            let mut entry = None;
            let outcome = loop {
                let turn = async {
                    sleep_until(spool_at).await;
                    self.spool_turns.acquire().await
                };
                entry = tokio::select! {
                    biased;
                    outcome = &mut write => break outcome,
                    _turn = turn => self.try_spool(&id, &message),
                };
                if entry.is_some() {
                    if let Ok(outcome) = timeout_at(late_at, &mut write).await {
                        break outcome;
                    }
                    self.counters.spooled.fetch_add(1, Relaxed);
                    is_counted = true;
                    break write.await;
                }
                // A disk that fails is not asked as often, since each try hashes the message.
                let is_full = !self.spool.could_take(&id, &message);
                spool_at = Instant::now() + if is_full { SPOOL_AFTER } else { FAILED_POLL };
            };
            match outcome.unwrap_or(Err(Error::Stopped)) {
                Ok(()) => return entry.into_iter().for_each(|entry| self.remove(entry)),
                Err(Error::Retired) => {
                    let entry = entry.or_else(|| self.add_to_spool(&id, &message).ok()?);
                    return self.keep_retired(&id, entry);
                }
                Err(_) => {
                    let spool_now = || {
                        let _turn = self.spool_turns.try_acquire().ok()?;
                        self.try_spool(&id, &message)
                    };
                    if let Some(entry) = entry.or_else(spool_now) {
                        self.counters.spooled.fetch_add((!is_counted).into(), Relaxed);
                        return self.enqueue(Spooled { entry, pending: Some(pending), failures });
                    }
                }
            }
        }
    }

    async fn resend_all(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<Spooled>) {
        let memory = Arc::new(Semaphore::new(RESEND_MEMORY_BYTES as usize));
        while let Some(spooled) = queue.recv().await {
            let need = weight(spooled.entry.bytes, RESEND_MEMORY_BYTES);
            let room = memory.clone().acquire_many_owned(need).await;
            let delivery = self.clone();
            tokio::spawn(async move {
                delivery.resend_one(spooled).await;
                drop(room);
            });
        }
    }

    async fn resend_one(&self, Spooled { entry, pending, failures }: Spooled) {
        let (id, message) = match block_in_place(|| self.spool.read(&entry)) {
            Ok(read) => read,
            Err(error) => return self.set_aside(&entry, &error),
        };
        let pending = pending.unwrap_or_else(|| self.tracker.begin(&id, Source::Spool));
        match self.write(&id, &message).await {
            Ok(()) => self.remove(entry),
            Err(Error::Retired) => self.keep_retired(&id, Some(entry)),
            Err(error) if error.is_transient() => {
                // It keeps its room while it pauses, so a failing cluster gets few attempts.
                pause(failures).await;
                self.enqueue(Spooled { entry, pending: Some(pending), failures: failures + 1 });
            }
            Err(error) => self.set_aside(&entry, &format_args!("{id}: {error}")),
        }
    }

    /// If the ID holds other bytes, the message is kept beside them, and its series is marked by that.
    async fn write(&self, id: &ChunkId, message: &Bytes) -> Result<(), Error> {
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
        // A retired run says nothing about the cluster.
        if outcome != Err(Error::Retired) {
            self.counters.count_write(outcome.as_ref().err(), message.len());
        }
        outcome.map(drop)
    }

    /// If there is no room, it takes that of messages whose runs were retired.
    fn try_spool(&self, id: &ChunkId, message: &[u8]) -> Option<Entry> {
        // Thousands of messages may poll a full spool, so this answer costs no thread.
        while self.spool.could_take(id, message) {
            match self.add_to_spool(id, message) {
                Ok(Some(entry)) => return Some(entry),
                Ok(None) | Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {}
                Err(_) => return None,
            }
            match block_in_place(|| self.spool.drop_retired()) {
                Ok(true) => self.counters.count_dropped(),
                Ok(false) => return None,
                Err(error) => self.report_spool_error("remove", &error),
            }
        }
        None
    }

    fn add_to_spool(&self, id: &ChunkId, message: &[u8]) -> Result<Option<Entry>, ErrorKind> {
        block_in_place(|| self.spool.add(id, message)).map_err(|error| {
            self.report_spool_error("write", &error);
            error.kind()
        })
    }

    /// With no `entry`, the spool had no room for the message.
    fn keep_retired(&self, id: &ChunkId, entry: Option<Entry>) {
        match entry {
            Some(entry) => block_in_place(|| self.spool.keep_retired(entry)),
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

    fn remove(&self, entry: Entry) {
        if let Err(error) = block_in_place(|| self.spool.remove(entry)) {
            self.counters.set_aside.fetch_add(1, Relaxed);
            self.report_spool_error("remove", &error);
        }
    }

    /// Trying again cannot help, so the file stays for a person to look at.
    fn set_aside(&self, entry: &Entry, why: &dyn std::fmt::Display) {
        tracing::error!("{} cannot be sent, and stays in the spool: {why}", entry.path.display());
        self.counters.set_aside.fetch_add(1, Relaxed);
    }

    async fn keep_spool_synced(self: Arc<Self>) {
        loop {
            sleep(SYNC_EVERY).await;
            if self.spool.is_synced() {
                continue;
            }
            let delivery = self.clone();
            if let Ok(Err(error)) = spawn_blocking(move || delivery.spool.sync()).await {
                self.report_spool_error("sync", &error);
            }
        }
    }

    /// A full disk fails every message, so the log gets the 1st, 2nd, 4th, 8th error and so on.
    fn report_spool_error(&self, action: &str, error: &io::Error) {
        let count = self.counters.spool_errors.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            let folder = self.spool.folder().display();
            tracing::error!(count, "cannot {action} a message in {folder}: {error}");
        }
    }
}

/// A message that is larger than a whole pool takes all of it.
fn weight(bytes: u64, pool_bytes: u32) -> u32 {
    bytes.clamp(LEAST_MESSAGE_BYTES, pool_bytes.into()) as u32
}

async fn pause(failures: u32) {
    let pause = RETRY.pause(failures, &mut rand::rng());
    sleep(pause).await;
}
