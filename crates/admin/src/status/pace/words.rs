//! The judgement in words, and in JSON.

use std::fmt;

use chunkcast_wire::{ReportedWriter, WriterReport};
use indicatif::{DecimalBytes, HumanCount};
use serde_json::{Value, json};

use super::{Finding, Kind, Pace, Writer};
use crate::words::list;

/// A summary names no more of one kind, so that a hundred writers do not hide the port that slows them.
const FINDINGS_SHOWN_MAX: usize = 5;

pub fn millis(micros: f64) -> String {
    match micros / 1e3 {
        ms @ ..10.0 => format!("{ms:.1} ms"),
        ms @ ..1e3 => format!("{ms:.0} ms"),
        ms => format!("{:.1} s", ms / 1e3),
    }
}

pub fn speed(bytes_s: f64) -> String {
    format!("{}/s", DecimalBytes(bytes_s as u64))
}

pub(super) fn writer_name(writer: &ReportedWriter) -> String {
    let WriterReport { host, pid, .. } = &writer.report;
    let beamline = writer.beamline.as_ref().map_or(String::new(), |it| format!(" of {it}"));
    format!("{host} pid {pid}{beamline}")
}

impl Kind {
    pub const ALL: [Kind; 5] = [Kind::Writer, Kind::Server, Kind::Disk, Kind::Port, Kind::Reader];

    pub fn word(self) -> &'static str {
        match self {
            Kind::Writer => "writer",
            Kind::Server => "server",
            Kind::Disk => "disk",
            Kind::Port => "port",
            Kind::Reader => "reader",
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Finding { kind, name, why, .. } = self;
        match kind {
            Kind::Writer => write!(f, "Behind   {name} {why}"),
            Kind::Server | Kind::Disk => write!(f, "Slow     {name} {why}"),
            Kind::Port => write!(f, "Slow     the port of {name} {why}"),
            Kind::Reader => write!(f, "Greedy   {name} {why}"),
        }
    }
}

impl Pace {
    /// What must be said in the same breath as the cluster's health.
    pub fn caveat(&self) -> String {
        match self.writers_behind() {
            0 => String::new(),
            1 => ", but a writer is behind".into(),
            count => format!(", but {count} writers are behind"),
        }
    }

    /// A line for each finding, within a bound.
    pub fn lines(&self) -> String {
        let mut lines = String::new();
        for kind in Kind::ALL {
            let mut alike = self.findings.iter().filter(|it| it.kind == kind);
            lines.extend(alike.by_ref().take(FINDINGS_SHOWN_MAX).map(|it| format!("{it}\n")));
            if let more @ 1.. = alike.count() {
                lines += &format!("         and {more} more, which --json lists\n");
            }
        }
        if !self.unheard_voters.is_empty() {
            let voters = list(&self.unheard_voters);
            lines += &format!("Unknown  the writers that use {voters}, which did not answer\n");
        }
        lines
    }

    pub fn findings_json(&self) -> Value {
        let describe = |it: &Finding| json!({ "kind": it.kind.word(), "name": it.name, "server": it.server.map(|it| it.to_string()), "why": it.why });
        self.findings.iter().map(describe).collect()
    }

    /// It names no run, since anybody may see the page.
    pub fn to_json(&self) -> Value {
        let readers = self.readers.iter();
        let readers =
            readers.map(|it| json!({ "key": it.key_name, "bytes_s": it.bytes_s.round() }));
        json!({
            "pace": self.word(),
            "slow": self.findings_json(),
            "writers": Vec::from_iter(self.writers.iter().map(Writer::to_json)),
            "unlisted_writers": self.unlisted_writers,
            "unheard_voters": Vec::from_iter(self.unheard_voters.iter().map(ToString::to_string)),
            "readers": Vec::from_iter(readers),
        })
    }
}

impl Writer {
    pub(super) fn why_behind(&self, are_most_well: bool) -> String {
        let writer = &self.reported;
        let WriterReport { failed, queued, held_by, .. } = &writer.report;
        if writer.is_silent() {
            return format!("was writing, and has been silent for {} s", writer.age.as_secs());
        }
        let wait = millis(writer.report.longest_wait_us as f64);
        let backlog = DecimalBytes(self.backlog().bytes);
        let parts = [
            Some(format!("waits up to {wait}, with a backlog of {backlog}")),
            held_by.as_ref().map(|it| format!("held by {}", it.replace('_', " "))),
            (*failed > 0).then(|| format!("{} failed", HumanCount(*failed))),
            queued.is_full.then(|| "its buffer is full".into()),
            are_most_well.then(|| "most other writers are well".into()),
        ];
        Vec::from_iter(parts.into_iter().flatten()).join("; ")
    }

    fn to_json(&self) -> Value {
        let (report, backlog) = (&self.reported.report, self.backlog());
        json!({
            "name": self.name,
            "host": report.host,
            "pid": report.pid,
            "key": self.key_name,
            "beamline": self.reported.beamline,
            "behind": self.is_behind,
            "bytes_s": report.bytes_s,
            "chunks_s": report.chunks_s,
            "mean_wait_ms": report.mean_wait_us as f64 / 1e3,
            "longest_wait_ms": self.longest_wait().as_secs_f64() * 1e3,
            "backlog_chunks": backlog.chunks,
            "backlog_bytes": backlog.bytes,
            "failed": report.failed,
            "held_by": report.held_by,
            "age_s": self.reported.age.as_secs_f64(),
        })
    }
}
