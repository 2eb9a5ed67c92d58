//! Who is slow. `status`, its page, `top` and the alerts all show this one judgement.
//!
//! A writer is judged by its own waits. A server, a disk or a port is judged against the others, so what
//! slows them all blames none. One look is enough, since each figure covers the last few seconds.

mod readers;
mod servers;
mod words;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{
    Amount, KeyFingerprint, Queued, ReportedWriter, ReportedWriters, ServerId, ServerStatus, Vitals,
};

pub use self::readers::Reader;
pub use self::words::{millis, speed};

/// A fast detector's buffer lasts half a second. A writer is behind once a write has waited that long, or
/// its writes wait half of that on average.
const BEHIND_AFTER: Duration = Duration::from_millis(500);

/// What one look at the cluster has found.
#[derive(Default)]
pub struct Look {
    pub servers: Vec<ServerStatus>,
    pub vitals: BTreeMap<ServerId, Vitals>,
    /// The answer of each voter that runs.
    pub writers: BTreeMap<ServerId, Option<ReportedWriters>>,
    /// The keys whose names are known here.
    pub key_names: BTreeMap<KeyFingerprint, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Writer,
    Server,
    Disk,
    Port,
    Reader,
}

/// One that is slow, or greedy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub kind: Kind,
    pub name: String,
    /// Where it is, if it is a part of a server.
    pub server: Option<ServerId>,
    /// A sentence, less its subject.
    pub why: String,
}

#[derive(Clone, Debug)]
pub struct Writer {
    pub name: String,
    pub key_name: String,
    pub reported: ReportedWriter,
    /// It may lose frames.
    pub is_behind: bool,
}

#[derive(Default)]
pub struct Pace {
    pub findings: Vec<Finding>,
    /// Those that are behind come first.
    pub writers: Vec<Writer>,
    pub unlisted_writers: u64,
    /// The voters that run and did not answer. Their writers are missing.
    pub unheard_voters: Vec<ServerId>,
    /// The keys that read most come first.
    pub readers: Vec<Reader>,
}

impl Look {
    /// For a page with no login. Writers and keys keep numbers that tell them apart.
    pub fn without_names(mut self) -> Look {
        self.key_names.clear();
        for writer in self.writers.values_mut().flatten().flat_map(|it| &mut it.listed) {
            let report = &mut writer.report;
            (report.host, report.run) = (format!("#{:04x}", report.id as u16), None);
        }
        self
    }

    fn key_name(&self, key: KeyFingerprint) -> String {
        self.key_names.get(&key).cloned().unwrap_or_else(|| format!("{:016x}", key.0))
    }
}

impl Writer {
    /// All that it has been given and that is not acknowledged.
    pub fn backlog(&self) -> Amount {
        let (open, queued) =
            (self.reported.report.unacknowledged, self.reported.report.queued.amount);
        let chunks = open.chunks.saturating_add(queued.chunks);
        Amount { chunks, bytes: open.bytes.saturating_add(queued.bytes) }
    }

    /// The frames of a silent writer have waited for as long as its silence.
    pub fn longest_wait(&self) -> Duration {
        let reported = Duration::from_micros(self.reported.report.longest_wait_us);
        if self.reported.is_silent() { reported.max(self.reported.age) } else { reported }
    }
}

impl Pace {
    pub fn judge(look: &Look) -> Pace {
        let mut writers = judge_writers(look);
        let are_most_well = 2 * writers.iter().filter(|it| it.is_behind).count() < writers.len();
        // A writer behind a slow link of its own hears late from the log too, and blames that.
        for writer in writers.iter_mut().filter(|_| are_most_well) {
            writer.reported.report.held_by.take_if(|it| it == "log");
        }
        let behind = Vec::from_iter(writers.iter().filter(|it| it.is_behind));
        let of_writer = |it: &&Writer| {
            let (name, why) = (it.name.clone(), it.why_behind(are_most_well));
            Finding { kind: Kind::Writer, name, server: None, why }
        };
        let mut findings = Vec::from_iter(behind.iter().map(of_writer));
        findings.extend(servers::judge(look, !behind.is_empty()));
        let readers = readers::list(look);
        findings.extend(readers::greedy(look, &readers, !findings.is_empty()));
        let unheard = look.writers.iter().filter(|(_, answer)| answer.is_none());
        Pace {
            findings,
            writers,
            unlisted_writers: look.writers.values().flatten().map(|it| it.unlisted).sum(),
            unheard_voters: unheard.map(|(&voter, _)| voter).collect(),
            readers,
        }
    }

    pub fn writers_behind(&self) -> usize {
        self.writers.iter().filter(|it| it.is_behind).count()
    }

    /// Of any writer's, in the last few seconds.
    pub fn longest_wait(&self) -> Option<Duration> {
        self.writers.iter().map(Writer::longest_wait).max()
    }

    pub fn word(&self) -> &'static str {
        match () {
            _ if self.writers_behind() > 0 => "behind",
            _ if !self.findings.is_empty() => "slow",
            _ if !self.unheard_voters.is_empty() => "unknown",
            _ => "well",
        }
    }
}

fn judge_writers(look: &Look) -> Vec<Writer> {
    // A writer that has moved may be known to two voters. The key keeps one writer from hiding another.
    let mut newest = BTreeMap::<_, &ReportedWriter>::new();
    for writer in look.writers.values().flatten().flat_map(|it| &it.listed) {
        let known = newest.entry((writer.key, writer.report.id)).or_insert(writer);
        if writer.age < known.age {
            *known = writer;
        }
    }
    // A write to a hard disk waits for the present cycle and its own.
    let class = look.vitals.values().map(|it| it.recent.disk_class).max().unwrap_or_default();
    let judge = |reported: &ReportedWriter| Writer {
        name: words::writer_name(reported),
        key_name: look.key_name(reported.key),
        is_behind: is_behind(reported, 2 * class.cycle()),
        reported: reported.clone(),
    };
    let mut writers = Vec::from_iter(newest.into_values().map(judge));
    writers.sort_by_key(|it| Reverse((it.is_behind, it.reported.urgency())));
    writers
}

fn is_behind(writer: &ReportedWriter, by_design: Duration) -> bool {
    let report = &writer.report;
    writer.is_silent()
        || report.failed > 0
        || report.queued != Queued::default()
        || Duration::from_micros(report.longest_wait_us) >= by_design + BEHIND_AFTER
        || Duration::from_micros(report.mean_wait_us) >= by_design + BEHIND_AFTER / 2
}

#[cfg(test)]
pub(super) mod tests;
