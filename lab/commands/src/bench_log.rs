//! `bench-log`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use chunkcast_console::output;
use chunkcast_testbed::bench_log::{self, LogReport, Offering, Settings};
use clap::value_parser;

#[derive(clap::Args)]
#[command(after_help = "It exits 1, after its report, if the log gave a wrong outcome or none.")]
pub struct BenchLog {
    /// How long the load lasts
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Offer this many chunks a second, whatever the log can take [default: as many as it takes]
    #[arg(long, value_parser = value_parser!(u64).range(1..=10_000_000))]
    rate: Option<u64>,
    /// Without --rate, keep this many chunks undecided
    #[arg(long, default_value_t = 4096, conflicts_with = "rate",
        value_parser = value_parser!(u64).range(1..))]
    in_flight: u64,
    /// How many servers claim, each over a stream of its own
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u16).range(3..=1000))]
    servers: u16,
    /// Use IDs in no order, instead of 64 writers' sequences
    #[arg(long)]
    random_ids: bool,
    /// Give each voter this many records first, at about 50 bytes each, and afterwards time the
    /// search for one server's chunks
    #[arg(long, default_value_t = 0)]
    records: u64,
    /// Keep the voters in a new folder inside this one, whose disk is thus measured [default: the
    /// folder for temporary files]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl BenchLog {
    pub fn run(self, json: bool) -> Result<()> {
        let BenchLog { seconds, rate, in_flight, servers, random_ids, records, dir } = self;
        let offering = Offering { seconds, rate, in_flight, shuffled: random_ids };
        let parent = dir.unwrap_or_else(std::env::temp_dir);
        let settings = Settings { offering, claimants: servers, records, parent };
        let report = bench_log::run(&settings, &|phase| output::note(phase))?;
        let printed = if json { output::json(&report) } else { output::line(summary(&report)) };
        ensure!(report.violations == 0, "{} outcomes were wrong or missing", report.violations);
        printed
    }
}

fn summary(report: &LogReport) -> String {
    let LogReport { decisions_per_s, decisions_per_batch, refused_busy, elections, .. } = report;
    let LogReport { voter_cores_max, voter_rss_mib_max, violations, .. } = report;
    let waits = report.decision_ms.map_or("none".into(), |waits| waits.to_string());
    let survey = report.survey_s.map(|seconds| format!("\n  survey       {seconds:.1} s"));
    let survey = survey.unwrap_or_default();
    format!(
        "{decisions_per_s:.0} decisions a second, {decisions_per_batch:.0} in a batch\n  \
         waits        {waits}\n  \
         trouble      {violations} violations, {refused_busy} busy, {elections} elections\n  \
         each voter   at most {voter_cores_max:.1} cores and {voter_rss_mib_max:.0} MiB{survey}"
    )
}
