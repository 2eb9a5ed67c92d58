//! The report as a person reads it. Figures that the fabric could not know are left out.

use std::fmt::{self, Display, Formatter};

use super::{CoresBusy, FaultMark, Percentiles, Report};

const CHART_COLUMNS: usize = 60;
const MAX_FAULTS_SHOWN: usize = 16;
const MAX_TARGETS_SHOWN: usize = 4;

/// A label and its figures.
type Row = (&'static str, String);

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.setting())?;
        for (label, text) in self.rows(self.chart()) {
            writeln!(f, "  {label:<12} {text}")?;
        }
        if self.violations == 0 && !self.durable {
            return write!(f, "\nNOT DURABLE: 0 violations, but no byte was kept or read back.");
        }
        if self.violations == 0 {
            return write!(f, "\nEvery promise held: 0 violations.");
        }
        write!(f, "\nPROMISES BROKEN: {} violations.", self.violations)?;
        self.first_violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

impl Report {
    pub(super) fn setting(&self) -> String {
        let Report { load_s, fabric, transport, seed, .. } = self;
        let mark = if self.durable { "" } else { "NOT DURABLE (disk.discard): " };
        format!("{mark}{load_s:.1} s of load; fabric {fabric}, transport {transport}, seed {seed}")
    }

    pub(super) fn faults(&self) -> impl Iterator<Item = &FaultMark> {
        self.timeline.iter().flat_map(|tick| &tick.faults)
    }

    /// `bars` go under the goodput.
    pub(super) fn rows(&self, bars: Option<String>) -> Vec<Row> {
        let mut rows = Vec::new();
        self.add_outcome(&mut rows, bars);
        self.add_costs(&mut rows);
        for (number, fault) in self.faults().take(MAX_FAULTS_SHOWN).enumerate() {
            rows.push((if number == 0 { "Faults" } else { "" }, fault.to_string()));
        }
        let more = self.faults().skip(MAX_FAULTS_SHOWN).count();
        rows.extend((more > 0).then(|| ("", format!("and {more} more"))));
        let excuses = self.excuses.iter().take(MAX_FAULTS_SHOWN);
        rows.extend(excuses.map(|excuse| ("Excused", excuse.to_string())));
        rows.extend(self.notes.iter().map(|note| ("Note", note.clone())));
        rows
    }

    fn add_outcome(&self, rows: &mut Vec<Row>, bars: Option<String>) {
        let any = |count: u64, what: &str| (count > 0).then(|| format!("{count} {what}"));
        let Report { offered, acked, frames_lost, goodput_mb_s, acked_per_s, .. } = self;
        let frames = format!("{offered} offered, {acked} acknowledged, {frames_lost} lost");
        row(rows, "Frames", [Some(frames), any(self.unsettled, "writes never settled")]);
        let goodput = format!("{goodput_mb_s:.1} MB/s, {acked_per_s:.1} chunks/s");
        let fairness = self.writer_fairness.map(|index| format!("fairness {index:.3}"));
        row(rows, "Goodput", [Some(goodput), fairness]);
        row(rows, "", [bars]);
        let stall = format!("longest stall {:.1} ms", self.longest_stall_ms);
        row(rows, "Write waits", [self.ack_ms.map(|waits| waits.to_string()), Some(stall)]);
        for it in &self.beamlines {
            let goodput =
                format!("{}: {:.1} MB/s, {} lost", it.name, it.goodput_mb_s, it.frames_lost);
            row(rows, "Beamline", [Some(goodput), it.ack_ms.map(|waits| waits.to_string())]);
        }
        let catch_up = match self.catch_up_s {
            Some(span) => (span > 0.0).then(|| format!("gone for good after {span:.2} s")),
            None => Some("never cleared".into()),
        };
        row(rows, "Backlog", [catch_up]);
        let refusals = [
            any(self.refused_busy, "busy"),
            any(self.refused_no_majority, "no-majority"),
            any(self.conflicts, "conflict"),
        ];
        row(rows, "Refusals", refusals);
        let reads = [
            any(self.reads, "made"),
            self.read_mb_s.map(|speed| format!("{speed:.1} MB/s")),
            any(self.reads_not_found, "not found"),
            any(self.reads_refused, "refused"),
        ];
        row(rows, "Reads", reads);
        row(rows, "Read waits", [self.read_ms.map(|waits| waits.to_string())]);
        row(rows, "Read-back", [self.readback_mb_s.map(|speed| format!("{speed:.1} MB/s"))]);
    }

    fn add_costs(&self, rows: &mut Vec<Row>) {
        let count = |count: Option<u64>, what: &str| count.map(|count| format!("{count} {what}"));
        let real = |value: Option<f64>, what: &str| value.map(|value| format!("{value:.2} {what}"));
        let mb = |bytes: Option<u64>| bytes.map(|bytes| bytes as f64 / 1e6);
        let per_byte = [
            real(self.writer_bytes_per_byte, "sent by writers"),
            real(self.disk_bytes_per_byte, "written to disks"),
        ];
        row(rows, "Per byte", per_byte);
        let sending = [
            real(self.rate_over_bound, "of the rate bound at most"),
            real(self.narrowed_share.map(|share| share * 100.0), "% of transfers narrowed"),
        ];
        row(rows, "Sending", sending);
        let drops = [
            count(self.injected_drops, "injected"),
            count(self.overflow_drops, "by full switch buffers"),
            count(self.host_drops, "by this machine"),
        ];
        row(rows, "Drops", drops);
        let repair = [
            count(self.lossy_transfers, "lossy transfers"),
            count(self.nack_packets, "NACKs"),
            real(mb(self.lost_bytes), "MB lost"),
            real(mb(self.repair_bytes), "MB sent again"),
        ];
        row(rows, "Repair", repair);
        let batches = real(self.decisions_per_batch, "decisions a batch");
        let messages = real(self.messages_per_decision, "messages a decision");
        row(rows, "Log", [batches, messages, count(self.elections, "elections")]);
        row(
            rows,
            "Healing",
            [
                real(self.rebuild_mb_s, "MB/s rebuilt"),
                real(self.last_copies_per_s, "last copies doubled a second"),
            ],
        );
        let memory =
            self.server_rss_mib_max.map(|mib| format!("{mib:.0} MiB in the largest server"));
        let per_write = real(self.cpu_us_per_write, "µs per write");
        row(rows, "Machine", [real(self.cpu_s_per_gb, "CPU seconds per GB"), per_write, memory]);
        let cores = self.cores_busy.map(|CoresBusy { all, server, writer, reader }| {
            format!("{all:.1} in all; the busiest server {server:.1}, writer {writer:.1}, reader {reader:.1}")
        });
        row(rows, "Cores busy", [cores]);
        let retired = (self.retired_gb > 0.0).then(|| {
            let Report { retired_gb, checked_before_retiring, .. } = self;
            format!(
                "{retired_gb:.2} GB retired, after {checked_before_retiring} chunks were read back"
            )
        });
        row(rows, "Space", [real(self.disk_used_gb_max, "GB on the disks at most"), retired]);
    }

    /// Goodput over time, as one line of bars.
    fn chart(&self) -> Option<String> {
        const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
        let columns = self.timeline.chunks(self.timeline.len().div_ceil(CHART_COLUMNS).max(1));
        let heights: Vec<f64> =
            columns.map(|ticks| ticks.iter().map(|tick| tick.goodput_mb_s).sum()).collect();
        let top = heights.iter().copied().reduce(f64::max).filter(|&top| top > 0.0)?;
        Some(heights.iter().map(|height| BARS[(height / top * 8.0).ceil() as usize]).collect())
    }
}

fn row(rows: &mut Vec<Row>, label: &'static str, parts: impl IntoIterator<Item = Option<String>>) {
    let parts: Vec<String> = parts.into_iter().flatten().collect();
    rows.extend((!parts.is_empty()).then(|| (label, parts.join(", "))));
}

impl Display for Percentiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Percentiles { p50, p99, p999, max } = self;
        write!(f, "p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms")
    }
}

impl Display for FaultMark {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let way = if self.one_way { "one-way " } else { "" };
        write!(f, "at {:.2} s, {way}{}", self.at_s, self.kind)?;
        match self.targets.len() {
            count if count > MAX_TARGETS_SHOWN => write!(f, " {count} hosts")?,
            _ => self.targets.iter().try_for_each(|host| write!(f, " {host}"))?,
        }
        match self.until_s.map(|until_s| until_s - self.at_s) {
            Some(span) if span >= 1.0 => write!(f, " for {span:.1} s"),
            Some(span) if span > 0.0 => write!(f, " for {:.0} ms", span * 1e3),
            _ => Ok(()),
        }
    }
}
