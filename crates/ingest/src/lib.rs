//! Stores a DECTRIS detector's Stream V1 or V2 as it comes, on top of the client's public calls.
//!
//! Each message becomes the file `RUN/SERIES/start`, `RUN/SERIES/000017` or `RUN/SERIES/end`.
//! `docs/guide/detector.md` is the guide.
//!
//! `cores` makes the decisions, with no I/O and no clock. `storing`, `seating`, `note`,
//! `judging` and `verdict` are the steps that need the cluster, written against `cluster`. `simulation` runs all of those.
//! `driver`, `dialling`, `stream`, `witness` and `spool` are the shell.

mod cluster;
mod cores;
mod dialling;
mod disk;
mod driver;
mod folder;
mod foreign;
mod header;
mod join;
mod judging;
mod message;
mod metrics;
mod mounts;
mod names;
mod note;
mod seating;
#[cfg(test)]
mod simulation;
mod socket;
mod spool;
mod storing;
mod stream;
mod stream_v1;
mod taking;
mod tally;
mod verdict;
mod witness;
mod zmtp;

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, thread};

use chunkcast_client::{Client, Run, RunHold};
use chunkcast_files::Files;
use chunkcast_wire::{MAX_ID_BYTES, Time};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use self::cores::{Cores, Limits, Settings};
use self::disk::Disk;
use self::driver::Driver;
pub use self::header::{Header, Kind};
pub use self::join::{JoinError, join};
use self::message::MAX_SERIES_NAME_BYTES;
pub use self::metrics::{MetricsPort, Progress};
pub use self::names::{CONFLICT_MARK, RESUMED_MARK, number_of};
use self::spool::Place;
pub use self::stream::{Sender, Stream};
pub use self::verdict::Verdict;
pub use self::witness::serve as serve_as_witness;

/// What the client must be allowed to hold, so that no message waits inside it for memory.
pub const CLIENT_MEMORY_BYTES: usize =
    (Limits::USUAL.live_bytes + Limits::USUAL.resend_bytes) as usize;
/// This leaves room for a series' name and the longest name within a series.
const MAX_RUN_BYTES: usize = MAX_ID_BYTES - MAX_SERIES_NAME_BYTES - 65;
/// They hash messages. The client and ZeroMQ each have a thread of their own.
const WORKER_THREADS: usize = 4;
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A receiver that is stopping waits for no pause of the stream once its spool is this far past its bound.
const MAX_SPOOL_EXCESS_BYTES: u64 = 2 << 30;
/// A stop that takes longer than this says what it waits for.
const EXPLAIN_LEAVING_AFTER: Duration = Duration::from_secs(1);
const EXPLAIN_WAITING_AFTER: Duration = Duration::from_secs(30);
/// The detector may be sending already, so a receiver waits only this long for its spool to open.
const OPEN_PATIENCE: Duration = Duration::from_secs(1);
/// How long a receiver that is stopping waits for the disk when no message depends on it.
const TIDY_PATIENCE: Duration = Duration::from_secs(5);
/// How long it waits for messages to move onto a disk that has been mounted over them.
const MOVE_PATIENCE: Duration = Duration::from_secs(240);

#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    #[error("the run's name is too long for a series' IDs; shorten it to {MAX_RUN_BYTES} bytes")]
    LongRun,
    #[error("cannot use the spool {}: {error}; choose another with --spool", .folder.display())]
    Spool { folder: PathBuf, error: io::Error },
    #[error("cannot read from the detector at {0}; give its address like tcp://HOST:31001")]
    Address(String),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] io::Error),
}

pub struct Config {
    pub run: Run,
    /// Other receivers read the same detector, which matters only for Stream V1.
    pub is_shared: bool,
    /// It is to take so many series, and counts those that went wholly to other such receivers.
    pub counts_series: bool,
    pub spool: PathBuf,
    pub spool_bytes: u64,
    /// A folder on the system's disk, in which the spool's mount point is recorded.
    pub state: Option<PathBuf>,
    pub metrics: Option<MetricsPort>,
}

/// Reads one detector's stream on a thread of its own, until it is stopped.
pub struct Receiver {
    runtime: Threads,
    _writers: Threads,
    started_at: Instant,
    run: Run,
    _hold: RunHold,
    driver: Arc<Driver>,
    reader: Option<thread::JoinHandle<()>>,
}

/// A runtime that is dropped without waiting for its threads, which a hung disk may hold for ever.
struct Threads(Option<Runtime>);

impl Threads {
    fn start(name: &str, count: usize) -> io::Result<Threads> {
        let mut builder = Builder::new_multi_thread();
        Ok(Threads(Some(builder.thread_name(name).worker_threads(count).enable_time().build()?)))
    }
}

impl Deref for Threads {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        self.0.as_ref().expect("it is there until the drop")
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        let left = self.0.take().and_then(chunkcast_sys::drop_aside);
        left.into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Receiver {
    pub fn start(stream: Stream, client: Client, config: Config) -> Result<Receiver, IngestError> {
        let Config { run, is_shared, counts_series, spool: folder, spool_bytes, state, metrics } =
            config;
        if run.prefix().len() > MAX_RUN_BYTES + 1 {
            return Err(IngestError::LongRun);
        }
        let runtime = Threads::start("spool", 1)?;
        let writers = Threads::start("hash", WORKER_THREADS)?;
        let unusable = |error| IngestError::Spool { folder: folder.clone(), error };
        let root = std::path::absolute(&folder).map_err(unusable)?;
        let disk = Disk::new(Place { root, state, run: run.clone() });
        let (limits, seed, hold) = (Limits::USUAL, rand::random(), client.hold(run.clone()));
        let cores =
            Cores::new(now(), Settings { run: run.clone(), is_shared, limits, spool_bytes, seed });
        let handles = [&runtime, &writers].map(|it| it.handle().clone());
        let driver = Driver::start(cores, Files::new(client), disk, stream.wishes.clone(), handles);
        let opening = runtime.spawn(driver.clone().open_spool(true));
        runtime.block_on(await_spool(opening, driver.clone())).map_err(unusable)?;
        metrics.into_iter().for_each(|it| drop(it.driver.send(driver.clone())));
        let reader = thread::Builder::new().name("detector".into()).spawn({
            let (handle, driver) = (runtime.handle().clone(), driver.clone());
            move || handle.block_on(taking::take_all(stream, is_shared, counts_series, &driver))
        })?;
        let (reader, started_at) = (Some(reader), Instant::now());
        Ok(Receiver { runtime, _writers: writers, started_at, run, _hold: hold, driver, reader })
    }

    pub fn progress(&self) -> Progress {
        self.driver.progress()
    }

    /// Whether it has stopped reading, which before [`Receiver::stop`] only an error makes it do.
    pub fn has_stopped(&self) -> bool {
        self.reader.as_ref().is_none_or(|reader| reader.is_finished())
    }

    /// Asks whether the run that holds every series was retired, so that nothing can be stored.
    pub fn is_retired(&self) -> bool {
        let located = self.runtime.block_on(self.driver.client().locate(self.run.first_id()));
        matches!(located, Err(chunkcast_client::Error::Retired))
    }

    /// Asks whether that run was sealed.
    pub fn is_sealed(&self) -> bool {
        let state = self.runtime.block_on(self.driver.client().run_state(self.run.clone()));
        state.is_ok_and(|it| it.summary.stage != chunkcast_client::RunStage::Open)
    }

    /// Whether some message in the spool has yet to be sent, or may be in one that is slow to open.
    pub fn is_resending(&self) -> bool {
        let is_opening = self.driver.disk.spool.get().is_none();
        (is_opening && self.started_at.elapsed() < TIDY_PATIENCE)
            || self.driver.cores().is_resending()
            || lock(&self.driver.foreign).is_sending()
    }

    /// Whether the series that the detector sent last may go on.
    pub fn awaits_an_end(&self) -> bool {
        self.driver.cores().awaits_an_end()
    }

    /// Reports the verdicts that are new. A series that was incomplete gets another when it has
    /// grown. After [`Receiver::stop`], this gives the last verdict on every series that is left,
    /// unless the spool is still sending. It does not wait for that.
    pub fn verdicts(&self, mut report: impl FnMut(Verdict)) -> Result<(), chunkcast_client::Error> {
        let is_stopping = self.reader.is_none();
        loop {
            self.runtime.block_on(self.driver.check(is_stopping, &mut report))?;
            let cores = self.driver.cores();
            if !is_stopping || cores.has_judged_all() || cores.is_resending() {
                return Ok(());
            }
        }
    }

    /// The series that the detector has sent since this receiver connected, and that another has judged.
    pub fn judged_by_others(&self) -> Vec<String> {
        std::mem::take(&mut lock(&self.driver.tally).told).into_iter().collect()
    }

    /// Lets [`Receiver::stop`] take a short gap between two series for a pause.
    pub fn want_no_more_series(&self) {
        self.driver.wishes.has_enough.store(true, Relaxed);
    }

    /// Leaves the detector, and returns when every message is acknowledged or synced in the spool,
    /// whose bound no longer holds.
    ///
    /// A detector drops what it has queued for a receiver that leaves. So this reads on until the stream
    /// pauses, unless its `patience` runs out or it `is_hurried`.
    pub fn stop(
        &mut self,
        patience: Duration,
        is_hurried: impl Fn() -> bool,
        mut report: impl FnMut(Verdict),
    ) {
        let (driver, began) = (&self.driver, Instant::now());
        let bound = driver.change(|cores, _| cores.lift_spools_bound());
        let most_bytes = bound.saturating_add(MAX_SPOOL_EXCESS_BYTES);
        let follow_series =
            || driver.wishes.awaits_an_end.store(driver.cores().awaits_an_end(), Relaxed);
        follow_series();
        driver.wishes.leave_within(patience);
        let mut explain_after = Some(EXPLAIN_LEAVING_AFTER);
        while !self.has_stopped() {
            if is_hurried() || driver.cores().spool_usage().bytes > most_bytes {
                driver.wishes.leave_within(Duration::ZERO);
            }
            // Another receiver may have been dealt the `end`. An outage must not hold up a second signal.
            if driver.wishes.awaits_an_end.load(Relaxed) {
                let check = driver.check(false, &mut report);
                drop(self.runtime.block_on(async { timeout(OPEN_PATIENCE, check).await }));
            }
            follow_series();
            if explain_after.take_if(|it| began.elapsed() > *it).is_some() {
                tracing::info!(
                    "reading on until the stream pauses, for {patience:?} at most; a second \
                     SIGTERM or Ctrl-C makes it leave now, which may lose images"
                );
            }
            thread::sleep(POLL_EVERY);
        }
        self.reader.take().into_iter().for_each(|it| it.join().expect("the reader never panics"));
        let (left_at, mut explain_after) = (Instant::now(), Some(EXPLAIN_WAITING_AFTER));
        while driver.cores().memory_bytes() > 0 {
            if explain_after.take_if(|it| left_at.elapsed() > *it).is_some() {
                tracing::error!("waiting for the cluster or the spool to take what is in memory");
            }
            thread::sleep(POLL_EVERY);
        }
        // Another receiver of the spool may have ended just now. A disk that hangs shows elsewhere.
        drop(self.runtime.block_on(async { timeout(OPEN_PATIENCE, driver.sweep()).await }));
        let swept_at = Instant::now();
        while lock(&driver.foreign).is_sending() && swept_at.elapsed() < OPEN_PATIENCE {
            thread::sleep(POLL_EVERY);
        }
    }

    /// Follows the last verdicts. It fails if the spool was never opened, or if messages lie where the
    /// next receiver will not look.
    pub fn close_spool(&self) -> Result<(), IngestError> {
        let (driver, disk) = (&self.driver, &self.driver.disk);
        let began = Instant::now();
        while !driver.cores().is_tidy() {
            if began.elapsed() > TIDY_PATIENCE {
                tracing::warn!("the spool's disk is behind, so the next receiver may repeat work");
                break;
            }
            thread::sleep(POLL_EVERY / 5);
        }
        if disk.spool.get().is_some() && driver.cores().only_in_spool() == 0 {
            return Ok(());
        }
        let moved =
            self.runtime.block_on(async { timeout(MOVE_PATIENCE, driver.follow_mount()).await? });
        moved.map_err(|error| IngestError::Spool { folder: disk.place.root.clone(), error })
    }
}

/// A wrong folder is refused before any frame is taken. A disk in trouble is not waited for.
async fn await_spool(
    mut opening: JoinHandle<io::Result<()>>,
    driver: Arc<Driver>,
) -> io::Result<()> {
    if let Ok(opened) = timeout(OPEN_PATIENCE, &mut opening).await {
        return opened?;
    }
    tracing::error!("the spool is not open yet, so until then messages wait only in memory");
    tokio::spawn(async move {
        // A disk that is mounted late may lack the folder until a person has made it.
        if let Ok(Err(_)) = opening.await {
            drop(driver.open_spool(false).await);
        }
    });
    Ok(())
}

/// The shell's clock.
fn now() -> Time {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    Time::ZERO + ORIGIN.elapsed()
}

/// The wall clock only gives names an order that people expect.
fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
