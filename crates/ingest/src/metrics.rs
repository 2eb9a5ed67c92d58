//! A receiver's state, for people and for Prometheus.

use chunkcast_client::Hold;
use chunkcast_watch::{Response, Sheet};

use crate::driver::Driver;
use crate::now;

/// A receiver's state at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub received: u64,
    /// By the cluster. A message in the spool is not among them.
    pub acknowledged: u64,
    pub acknowledged_bytes: u64,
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
        let mut cores = self.cores();
        let (in_spool, counts) = (cores.only_in_spool(), cores.counts());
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
