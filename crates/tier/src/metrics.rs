//! What `tier` tells Prometheus.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use chunkcast_watch::{Response, Sheet};

use crate::Progress;

#[derive(Default)]
pub struct Metrics {
    pub(crate) progress: Arc<Progress>,
    pub(crate) surveys: AtomicU64,
    pub(crate) archived_runs: AtomicU64,
    pub(crate) evicted_runs: AtomicU64,
    pub(crate) evicted_bytes: AtomicU64,
    pub(crate) failures: AtomicU64,
    pub(crate) failing_runs: AtomicU64,
    pub(crate) held_runs: AtomicU64,
    pub(crate) scrubbed_runs: AtomicU64,
    pub(crate) scrub_failures: AtomicU64,
    pub(crate) damaged_archives: AtomicU64,
    pub(crate) due_bytes: AtomicU64,
    pub(crate) overdue_seconds: AtomicU64,
}

impl Metrics {
    pub fn respond(&self, path: &str) -> Response {
        match path {
            "/metrics" => self.sheet().finish(),
            "/live" => Response::verdict(None),
            _ => Response::not_found("/metrics or /live"),
        }
    }

    fn sheet(&self) -> Sheet {
        let mut sheet = Sheet::default();
        for (name, help, counter) in [
            ("tier_surveys", "Times that the cluster's runs were listed", &self.surveys),
            ("tier_archived_runs", "Runs whose archives were recorded", &self.archived_runs),
            ("tier_copied_bytes", "Bytes copied and read back", &self.progress.copied),
            ("tier_evicted_runs", "Runs that were evicted", &self.evicted_runs),
            ("tier_evicted_bytes", "Bytes of those runs", &self.evicted_bytes),
            ("tier_failures", "Attempts to archive or evict that failed", &self.failures),
            (
                "tier_scrubbed_runs",
                "Evicted runs whose archives were read again",
                &self.scrubbed_runs,
            ),
            ("tier_scrub_failures", "Times that a scrub could not go on", &self.scrub_failures),
        ] {
            sheet.counter(name, help, counter.load(Relaxed));
        }
        for (name, help, gauge) in [
            ("tier_failing_runs", "Runs for which the last attempt failed", &self.failing_runs),
            ("tier_held_runs", "Quiet runs that stay open for a client's hold", &self.held_runs),
            (
                "tier_damaged_archives",
                "Archives that `status` calls damaged",
                &self.damaged_archives,
            ),
            ("tier_due_bytes", "Bytes of the runs that wait for an archive", &self.due_bytes),
            (
                "tier_overdue_seconds",
                "The longest that a step has waited or run",
                &self.overdue_seconds,
            ),
        ] {
            sheet.gauge(name, help, gauge.load(Relaxed));
        }
        sheet
    }
}
