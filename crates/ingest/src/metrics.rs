//! A receiver's state, for people and for Prometheus.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use chunkcast_client::Hold;
use chunkcast_watch::{Response, Sheet};

use crate::driver::Driver;
use crate::{lock, now};

const LISTEN_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The thread that serves the metrics. No image waits for its port.
pub struct MetricsPort {
    /// Where it listens, or why it does not yet.
    pub first_try: io::Result<SocketAddr>,
    pub(crate) driver: SyncSender<Arc<Driver>>,
}

impl MetricsPort {
    /// Starts the thread in the network of the calling one. It fails only if waiting cannot help.
    pub fn open(address: SocketAddr) -> io::Result<MetricsPort> {
        let ((tried, first_try), (driver, drivers)) = (sync_channel(1), sync_channel(1));
        thread::Builder::new().name("metrics".into()).spawn(move || {
            // A thread that waits for a hung disk outlasts the process, and must not keep the port.
            drop(chunkcast_sys::copy_descriptor_table());
            let mut listener = TcpListener::bind(address);
            let copy = |it: &io::Error| io::Error::new(it.kind(), it.to_string());
            drop(tried.send(listener.as_ref().map_err(copy).and_then(TcpListener::local_addr)));
            let Ok::<Arc<Driver>, _>(driver) = drivers.recv() else { return };
            loop {
                if let Ok(listener) = listener {
                    chunkcast_watch::serve(listener, |path| driver.respond(path));
                }
                thread::sleep(LISTEN_AGAIN_AFTER);
                listener = TcpListener::bind(address);
            }
        })?;
        match first_try.recv().expect("the thread answers") {
            Err(it) if !matches!(it.kind(), ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable) => {
                Err(it)
            }
            first_try => Ok(MetricsPort { first_try, driver }),
        }
    }
}

/// A receiver's state at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub received: u64,
    /// By the cluster. A message in the spool is not among them.
    pub acknowledged: u64,
    pub acknowledged_bytes: u64,
    /// Those of other runs are among them.
    pub in_spool: u64,
    pub malformed: u64,
    /// Writes that were refused because their runs were retired.
    pub retired: u64,
    /// Writes that were refused because their runs were sealed.
    pub sealed: u64,
    /// Messages in the middle of which the connection ended, or the power was cut.
    pub dropped: u64,
}

impl Driver {
    pub fn progress(&self) -> Progress {
        let foreign = lock(&self.foreign).messages();
        let mut cores = self.cores();
        let (in_spool, counts) = (cores.only_in_spool() + foreign, cores.counts());
        Progress {
            received: counts.received,
            acknowledged: counts.acknowledged,
            acknowledged_bytes: counts.acknowledged_bytes,
            in_spool,
            malformed: counts.malformed,
            retired: counts.retired,
            sealed: counts.sealed,
            dropped: counts.dropped,
        }
    }

    pub fn respond(&self, path: &str) -> Response {
        match path {
            "/metrics" => self.sheet().finish(),
            "/live" => Response::verdict(None),
            _ => Response::not_found("/metrics or /live"),
        }
    }

    fn sheet(&self) -> Sheet {
        let (mut sheet, mut cores, now) = (Sheet::default(), self.cores(), now());
        let (spool, memory_bytes, lag) =
            (cores.spool_usage(), cores.memory_bytes(), cores.lag(now));
        let all = cores.counts().clone();
        drop(cores);
        for (name, help, counter) in [
            ("ingest_received", "Messages from the detector", all.received),
            ("ingest_acknowledged", "Messages that the cluster has acknowledged", all.acknowledged),
            ("ingest_acknowledged_bytes", "Bytes of those messages", all.acknowledged_bytes),
            ("ingest_spooled", "Messages that had to wait in the spool", all.spooled),
            ("ingest_spool_errors", "Failures of the spool's disk", all.spool_errors),
            ("ingest_set_aside", "Spooled messages that can never be sent", all.set_aside),
            ("ingest_retired", "Writes that came after their runs were retired", all.retired),
            ("ingest_dropped", "Messages cut short, on the way or in the spool", all.dropped),
            ("ingest_foreign", "Spooled messages of other runs that were refused", all.foreign),
            ("ingest_sealed", "Writes that came after their runs were sealed", all.sealed),
            ("ingest_over_quota", "Writes that a quota has refused", all.over_quota),
            ("ingest_denied", "Writes that the key did not allow", all.denied),
            ("ingest_malformed", "Messages that were not understood", all.malformed),
            ("ingest_conflicts", "Messages whose IDs held other bytes", all.conflicts),
            ("ingest_stalls", "Times that the detector was made to wait", all.stalls),
            ("ingest_complete_series", "Verdicts that a series is complete", all.complete_series),
            ("ingest_incomplete_series", "Verdicts that it is not", all.incomplete_series),
        ] {
            sheet.counter(name, help, counter);
        }
        let sent = self.client().counters();
        let held = Hold::NAMED.map(|(hold, name)| (name, sent.held_by(hold)));
        sheet.durations(
            "ingest_held_seconds",
            "Time that the next write has waited",
            "reason",
            held,
        );
        sheet.gauge("ingest_spool_messages", "Messages in the spool", spool.messages);
        sheet.gauge("ingest_spool_bytes", "Space that they take", spool.bytes);
        sheet.gauge("ingest_memory_bytes", "Memory of unacknowledged messages", memory_bytes);
        sheet.gauge("ingest_connected", "1 if the detector is", all.is_connected);
        sheet.gauge("ingest_stalled", "1 while no message is taken", all.is_stalled);
        let help = "1 for an hour after an incomplete series or a lost message";
        sheet.gauge("ingest_lost_recently", help, all.has_lost_recently(now));
        let help = "The longest that a recent message was neither acknowledged nor synced";
        sheet.gauge("ingest_lag_milliseconds", help, lag.as_millis() as u64);
        sheet
    }
}
