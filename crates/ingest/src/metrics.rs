//! A receiver's state, for people and for Prometheus.

use std::sync::atomic::Ordering::Relaxed;

use chunkcast_client::Hold;
use chunkcast_watch::{Response, Sheet};

use crate::delivery::Delivery;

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

impl Delivery {
    pub fn progress(&self) -> Progress {
        Progress {
            received: self.counters.received.load(Relaxed),
            acknowledged: self.counters.acknowledged.load(Relaxed),
            acknowledged_bytes: self.counters.acknowledged_bytes.load(Relaxed),
            in_spool: self.only_in_spool(),
            malformed: self.counters.malformed.load(Relaxed),
            retired: self.counters.retired.load(Relaxed),
            sealed: self.counters.sealed.load(Relaxed),
            dropped: self.counters.dropped.load(Relaxed),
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
        let (mut sheet, all) = (Sheet::default(), &self.counters);
        for (name, help, counter) in [
            ("ingest_received", "Messages from the detector", &all.received),
            (
                "ingest_acknowledged",
                "Messages that the cluster has acknowledged",
                &all.acknowledged,
            ),
            ("ingest_acknowledged_bytes", "Bytes of those messages", &all.acknowledged_bytes),
            ("ingest_spooled", "Messages that had to wait in the spool", &all.spooled),
            ("ingest_spool_errors", "Failures of the spool's disk", &all.spool_errors),
            ("ingest_set_aside", "Spooled messages that can never be sent", &all.set_aside),
            ("ingest_retired", "Writes that came after their runs were retired", &all.retired),
            ("ingest_dropped", "Messages cut short, on the way or in the spool", &all.dropped),
            ("ingest_foreign", "Spooled messages of other runs that were refused", &all.foreign),
            ("ingest_sealed", "Writes that came after their runs were sealed", &all.sealed),
            ("ingest_over_quota", "Writes that a quota has refused", &all.over_quota),
            ("ingest_denied", "Writes that the key did not allow", &all.denied),
            ("ingest_malformed", "Messages that were not understood", &all.malformed),
            ("ingest_conflicts", "Messages whose IDs held other bytes", &all.conflicts),
            ("ingest_stalls", "Times that the detector was made to wait", &all.stalls),
            ("ingest_complete_series", "Verdicts that a series is complete", &all.complete_series),
            ("ingest_incomplete_series", "Verdicts that it is not", &all.incomplete_series),
        ] {
            sheet.counter(name, help, counter.load(Relaxed));
        }
        let sent = self.files.client().counters();
        let held = Hold::NAMED.map(|(hold, name)| (name, sent.held_by(hold)));
        sheet.durations(
            "ingest_held_seconds",
            "Time that the next write has waited",
            "reason",
            held,
        );
        let spool = self.disk.spool.get().map(|spool| spool.usage()).unwrap_or_default();
        sheet.gauge("ingest_spool_messages", "Messages in the spool", spool.messages);
        sheet.gauge("ingest_spool_bytes", "Space that they take", spool.bytes);
        sheet.gauge("ingest_memory_bytes", "Memory of unacknowledged messages", self.live_bytes());
        sheet.gauge("ingest_connected", "1 if the detector is", all.is_connected.load(Relaxed));
        sheet.gauge("ingest_stalled", "1 while no message is taken", all.is_stalled.load(Relaxed));
        let help = "1 for an hour after an incomplete series or a lost message";
        sheet.gauge("ingest_lost_recently", help, all.has_lost_recently());
        sheet
    }
}
