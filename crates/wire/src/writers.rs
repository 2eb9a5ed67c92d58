//! What writers say of their own waits. No protocol depends on any of it.
//!
//! A writer reports to the voter that it uses, which keeps the last report in memory and forgets it with
//! the stream. So nothing enters the log, and whoever wants to know asks each voter.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Grant, KeyFingerprint, Run};

/// A writer reports this often while it has work, and once more when it has none.
pub const REPORT_WRITES_EVERY: Duration = Duration::from_secs(1);
/// The most writers that one voter lists.
pub const MAX_LISTED_WRITERS: usize = 256;
/// The most bytes of a name in a report.
pub const MAX_REPORTED_NAME_BYTES: usize = 64;

/// Waits count from when the program handed the chunk to its client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterReport {
    /// Drawn by the client, so that it is known as one writer at two voters.
    pub id: u64,
    pub host: String,
    pub pid: u32,
    /// Of one of its latest writes.
    pub run: Option<Run>,
    /// Acknowledged since the last report.
    pub bytes_s: u64,
    pub chunks_s: u64,
    pub mean_wait_us: u64,
    /// Of the last few seconds, with the writes that are still open.
    pub longest_wait_us: u64,
    /// The writes of those seconds that were refused or given up.
    pub failed: u64,
    /// The writes that the client has, and that are not acknowledged.
    pub unacknowledged: Amount,
    pub queued: Queued,
    /// What its writes mostly waited for before they could start, such as `disks`.
    pub held_by: Option<String>,
    /// No report follows until it writes again, so the voter forgets it.
    pub is_idle: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub chunks: u64,
    pub bytes: u64,
}

/// What a program holds back from its client, because the cluster did not take it in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    pub amount: Amount,
    /// The program can hold no more, so the source of its frames must wait or drop them.
    pub is_full: bool,
}

impl WriterReport {
    /// Whether a client may say this. Operators' terminals show the names.
    pub fn is_valid(&self) -> bool {
        [&self.host].into_iter().chain(&self.held_by).all(|name| {
            name.len() <= MAX_REPORTED_NAME_BYTES && name.bytes().all(|it| it.is_ascii_graphic())
        })
    }
}

/// A report, with what the voter knows of its sender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedWriter {
    pub key: KeyFingerprint,
    pub beamline: Option<String>,
    /// How long ago the report came.
    pub age: Duration,
    pub report: WriterReport,
}

impl ReportedWriter {
    /// So many reports in a row do not get lost by chance.
    const SILENT_AFTER: Duration = REPORT_WRITES_EVERY.saturating_mul(3);

    /// Whether it had work, and has stopped reporting although its stream is open.
    pub fn is_silent(&self) -> bool {
        self.age >= Self::SILENT_AFTER
    }

    /// Orders writers by how near they seem to losing frames.
    pub fn urgency(&self) -> impl Ord + use<> {
        let WriterReport { failed, queued, longest_wait_us, .. } = self.report;
        let is_in_trouble = failed > 0 || queued != Queued::default() || self.is_silent();
        (is_in_trouble, longest_wait_us)
    }

    /// Whether the holder of a limited key may know of this writer.
    pub fn is_shown_to(&self, grant: &Grant) -> bool {
        let is_covered = self.report.run.as_ref().is_some_and(|it| grant.covers(it.prefix()));
        grant.may_know_of(self.key)
            || (self.beamline.as_ref() == Some(&grant.beamline) && is_covered)
    }
}

/// One voter's answer to [`Request::Writers`](crate::Request::Writers).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedWriters {
    /// The most urgent first.
    pub listed: Vec<ReportedWriter>,
    /// How many more have work.
    pub unlisted: u64,
}
