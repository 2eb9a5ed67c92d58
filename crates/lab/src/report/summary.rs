//! The report as a person reads it. Figures that the fabric could not know are left out.

use std::fmt::{self, Display, Formatter};

use super::{FaultMark, Percentiles, Report};

const CHART_COLUMNS: usize = 60;
const MAX_FAULTS_SHOWN: usize = 16;
const MAX_TARGETS_SHOWN: usize = 4;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { load_s, fabric, transport, seed, .. } = self;
        writeln!(
            f,
            "{load_s:.1} s of load; fabric {fabric}, transport {transport}, seed {seed}\n"
        )?;
        self.write_outcome(f)?;
        self.write_costs(f)?;
        let faults: Vec<&FaultMark> = self.timeline.iter().flat_map(|tick| &tick.faults).collect();
        for (number, fault) in faults.iter().take(MAX_FAULTS_SHOWN).enumerate() {
            row(f, if number == 0 { "Faults" } else { "" }, [Some(fault.to_string())])?;
        }
        let more = faults.len().checked_sub(MAX_FAULTS_SHOWN).filter(|&more| more > 0);
        row(f, "", [more.map(|more| format!("and {more} more"))])?;
        self.notes.iter().try_for_each(|note| row(f, "Note", [Some(note.clone())]))?;
        if self.violations == 0 {
            return write!(f, "\nEvery promise held: 0 violations.");
        }
        write!(f, "\nPROMISES BROKEN: {} violations.", self.violations)?;
        self.first_violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

impl Report {
    fn write_outcome(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let any = |count: u64, what: &str| (count > 0).then(|| format!("{count} {what}"));
        let Report { offered, acked, frames_lost, goodput_mb_s, acked_per_s, .. } = self;
        let frames = format!("{offered} offered, {acked} acknowledged, {frames_lost} lost");
        row(f, "Frames", [Some(frames), any(self.unsettled, "writes never settled")])?;
        let goodput = format!("{goodput_mb_s:.1} MB/s, {acked_per_s:.1} chunks/s");
        let fairness = self.writer_fairness.map(|index| format!("fairness {index:.3}"));
        row(f, "Goodput", [Some(goodput), fairness])?;
        row(f, "", [self.chart()])?;
        let stall = format!("longest stall {:.1} ms", self.longest_stall_ms);
        row(f, "Write waits", [self.ack_ms.map(|waits| waits.to_string()), Some(stall)])?;
        let refusals = [
            any(self.refused_busy, "busy"),
            any(self.refused_no_majority, "no-majority"),
            any(self.conflicts, "conflict"),
        ];
        row(f, "Refusals", refusals)?;
        let reads = [
            any(self.reads, "made"),
            any(self.reads_not_found, "not found"),
            any(self.reads_refused, "refused"),
        ];
        row(f, "Reads", reads)?;
        row(f, "Read waits", [self.read_ms.map(|waits| waits.to_string())])?;
        row(f, "Read-back", [self.readback_mb_s.map(|speed| format!("{speed:.1} MB/s"))])
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let count = |count: Option<u64>, what: &str| count.map(|count| format!("{count} {what}"));
        let real = |value: Option<f64>, what: &str| value.map(|value| format!("{value:.2} {what}"));
        let mb = |bytes: Option<u64>| bytes.map(|bytes| bytes as f64 / 1e6);
        let per_byte = [
            real(self.writer_bytes_per_byte, "sent by writers"),
            real(self.disk_bytes_per_byte, "written to disks"),
        ];
        row(f, "Per byte", per_byte)?;
        let sending = [
            real(self.rate_over_bound, "of the rate bound at most"),
            real(self.narrowed_share.map(|share| share * 100.0), "% of transfers narrowed"),
        ];
        row(f, "Sending", sending)?;
        let drops = [
            count(self.injected_drops, "injected"),
            count(self.overflow_drops, "by full switch buffers"),
            count(self.host_drops, "by this machine"),
        ];
        row(f, "Drops", drops)?;
        let repair = [
            count(self.lossy_transfers, "lossy transfers"),
            count(self.nack_packets, "NACKs"),
            real(mb(self.lost_bytes), "MB lost"),
            real(mb(self.repair_bytes), "MB sent again"),
        ];
        row(f, "Repair", repair)?;
        let batches = real(self.decisions_per_batch, "decisions a batch");
        row(f, "Log", [batches, count(self.elections, "elections")])?;
        let memory =
            self.server_rss_mib_max.map(|mib| format!("{mib:.0} MiB in the largest server"));
        row(f, "Machine", [real(self.cpu_s_per_gb, "CPU seconds per GB"), memory])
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

fn row(
    f: &mut Formatter<'_>,
    label: &str,
    parts: impl IntoIterator<Item = Option<String>>,
) -> fmt::Result {
    let parts: Vec<String> = parts.into_iter().flatten().collect();
    if parts.is_empty() { Ok(()) } else { writeln!(f, "  {label:<12} {}", parts.join(", ")) }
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
