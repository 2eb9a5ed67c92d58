//! Stores a DECTRIS detector's Stream V2 as it comes, on top of the client's public calls.
//!
//! Each message becomes the file `RUN/SERIES/start`, `RUN/SERIES/000017` or `RUN/SERIES/end`.
//! `docs/detector.md` is the guide.

mod delivery;
mod message;
mod metrics;
mod series;
mod spool;
mod stream;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use chunkcast_client::{Bytes, ChunkId, Client, Run};
use chunkcast_files::Files;
use chunkcast_wire::MAX_ID_BYTES;
use tokio::runtime::{Builder, Runtime};

use self::delivery::{Delivery, LIVE_MEMORY_BYTES, RESEND_MEMORY_BYTES};
use self::message::{Header, MAX_SERIES_NAME_BYTES, short_hash};
pub use self::metrics::Progress;
pub use self::series::Verdict;
use self::series::{MALFORMED_FOLDER, Tracker};
use self::spool::Spool;
use self::stream::Arrival;
pub use self::stream::Stream;

/// What the client must be allowed to hold, so that no message waits inside it for memory.
pub const CLIENT_MEMORY_BYTES: usize = (LIVE_MEMORY_BYTES + RESEND_MEMORY_BYTES) as usize;
/// This leaves room for a series' name and the longest name within a series.
const MAX_RUN_BYTES: usize = MAX_ID_BYTES - MAX_SERIES_NAME_BYTES - 65;
/// They hash messages. The client and ZeroMQ each have a thread of their own.
const WORKER_THREADS: usize = 4;
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A receiver that is stopped goes on reading until the stream pauses, but for no longer than this.
const READ_ON_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    #[error("the run's name is too long for a series' IDs; shorten it to {MAX_RUN_BYTES} bytes")]
    LongRun,
    #[error("cannot use the spool {}: {error}; choose another with --spool", .folder.display())]
    Spool { folder: PathBuf, error: io::Error },
    #[error("cannot read from the detector: {0}; give its address like tcp://HOST:31001")]
    Stream(#[from] zmq::Error),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] io::Error),
}

pub struct Config {
    pub run: Run,
    pub spool: PathBuf,
    pub spool_bytes: u64,
    pub metrics: Option<TcpListener>,
}

/// Reads one detector's stream on a thread of its own, until it is stopped.
pub struct Receiver {
    runtime: Runtime,
    files: Files,
    run: Run,
    delivery: Arc<Delivery>,
    is_stopping: Arc<AtomicBool>,
    reader: Option<thread::JoinHandle<zmq::Result<()>>>,
}

impl Receiver {
    pub fn start(stream: Stream, client: Client, config: Config) -> Result<Receiver, IngestError> {
        let Config { run, spool: folder, spool_bytes, metrics } = config;
        if run.prefix().len() > MAX_RUN_BYTES + 1 {
            return Err(IngestError::LongRun);
        }
        let unusable = |error| IngestError::Spool { folder: folder.clone(), error };
        let (spool, left) = Spool::open(&folder, spool_bytes).map_err(unusable)?;
        let spool = Arc::new(spool);
        let tracker = Tracker::new(spool.clone()).map_err(unusable)?;
        if !left.is_empty() {
            tracing::info!("sending {} messages that were left in the spool", left.len());
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(WORKER_THREADS).enable_time().build()?;
        let files = Files::new(client);
        let delivery =
            runtime.block_on(async { Delivery::start(files.clone(), spool, tracker, left) });
        if let Some(listener) = metrics {
            let delivery = delivery.clone();
            let serve = move || chunkcast_watch::serve(listener, |path| delivery.respond(path));
            thread::Builder::new().name("metrics".into()).spawn(serve)?;
        }
        stream.connect()?;
        let is_stopping = Arc::new(AtomicBool::new(false));
        let reader = thread::Builder::new().name("detector".into()).spawn({
            let (handle, delivery) = (runtime.handle().clone(), delivery.clone());
            let (run, is_stopping) = (run.clone(), is_stopping.clone());
            move || handle.block_on(read(stream, &run, &delivery, &is_stopping))
        })?;
        Ok(Receiver { runtime, files, run, delivery, is_stopping, reader: Some(reader) })
    }

    pub fn progress(&self) -> Progress {
        self.delivery.progress()
    }

    /// Whether it has stopped reading, which before [`Receiver::stop`] only an error makes it do.
    pub fn has_stopped(&self) -> bool {
        self.reader.as_ref().is_none_or(|reader| reader.is_finished())
    }

    /// Asks whether the run that holds every series was retired, so that nothing can be stored.
    pub fn is_retired(&self) -> bool {
        let located = self.runtime.block_on(self.files.client().locate(self.run.first_id()));
        matches!(located, Err(chunkcast_client::Error::Retired))
    }

    /// Whether some message in the spool has yet to be sent.
    pub fn is_resending(&self) -> bool {
        self.delivery.is_resending()
    }

    /// Reports the verdicts that are new. A series that was incomplete gets another when it has
    /// grown. After [`Receiver::stop`], this gives the last verdict on every series that is left.
    pub fn verdicts(&self, mut report: impl FnMut(Verdict)) -> Result<(), chunkcast_client::Error> {
        let (tracker, counters) = (&self.delivery.tracker, &self.delivery.counters);
        let is_stopping = self.reader.is_none();
        let mut report = |verdict: Verdict| {
            let counter = if verdict.complete {
                &counters.complete_series
            } else {
                &counters.incomplete_series
            };
            counter.fetch_add(1, Relaxed);
            report(verdict);
        };
        loop {
            self.runtime.block_on(tracker.check(&self.files, is_stopping, &mut report))?;
            if !is_stopping || tracker.is_empty() {
                return Ok(());
            }
        }
    }

    /// Leaves the detector, and returns when every message is acknowledged or synced in the spool.
    pub fn stop(&mut self) -> Result<(), IngestError> {
        self.is_stopping.store(true, Relaxed);
        let read = self.reader.take().map(|reader| reader.join().expect("the reader never panics"));
        while self.delivery.live_bytes() > 0 {
            thread::sleep(POLL_EVERY);
        }
        let spool = &self.delivery.spool;
        spool
            .sync()
            .map_err(|error| IngestError::Spool { folder: spool.folder().into(), error })?;
        Ok(read.unwrap_or(Ok(()))?)
    }
}

async fn read(
    mut stream: Stream,
    run: &Run,
    delivery: &Arc<Delivery>,
    is_stopping: &AtomicBool,
) -> zmq::Result<()> {
    let counters = &delivery.counters;
    let (mut stop_at, mut protocol_errors) = (None, 0_u64);
    while stop_at.is_none_or(|stop_at| Instant::now() < stop_at) {
        if is_stopping.load(Relaxed) {
            stop_at.get_or_insert_with(|| Instant::now() + READ_ON_FOR);
        }
        match stream.next(POLL_EVERY)? {
            Arrival::Message(message) => {
                counters.received.fetch_add(1, Relaxed);
                delivery.accept(id_of(run, &message, delivery), message).await;
            }
            Arrival::Connected(true) => {
                counters.is_connected.store(true, Relaxed);
                tracing::info!("connected to the detector");
            }
            Arrival::Connected(false) if counters.is_connected.swap(false, Relaxed) => {
                tracing::warn!("lost the detector, and will connect again");
            }
            Arrival::ProtocolError => {
                protocol_errors += 1;
                if protocol_errors.is_power_of_two() {
                    tracing::error!(
                        protocol_errors,
                        "the detector sent a message over 1 GiB, or is no ZeroMQ PUSH socket; \
                         connecting again"
                    );
                }
            }
            Arrival::Nothing if stop_at.is_some() => return Ok(()),
            Arrival::Connected(false) | Arrival::Nothing => {}
        }
    }
    tracing::warn!("stopped in mid-stream, so messages that were on their way here are lost");
    Ok(())
}

fn id_of(run: &Run, message: &Bytes, delivery: &Delivery) -> ChunkId {
    let name = match Header::parse(message) {
        Ok(header) => format!("{}/{}", header.series, header.name()),
        Err(why) => {
            let name = format!("{MALFORMED_FOLDER}/{}", short_hash(message));
            tracing::warn!("a message is malformed, and is kept as {run}/{name}: {why}");
            delivery.counters.malformed.fetch_add(1, Relaxed);
            name
        }
    };
    ChunkId::new(&format!("{run}/{name}")).expect("the run's name leaves room for it")
}
