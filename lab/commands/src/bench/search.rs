//! `bench --search`. Each probe is a child `bench --json`, so that it leaves nothing behind for the
//! next, and so that an older binary can be measured by the same rule.

use std::ffi::OsString;
use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chunkcast_console::bad_input;
use chunkcast_console::output;
use chunkcast_testbed::interrupt;
use chunkcast_workload::{RateSearch, Workload, backlog_grew};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// Three copies, with room for hedges and for healing.
const DISK_BYTES_PER_BYTE: f64 = 3.5;
/// A probe may fill this much of the free space, which on tmpfs is memory.
const FREE_SPACE_SHARE: f64 = 0.7;
/// The same where the servers' capacities bound it, so that no estimate can be wrong.
const BOUNDED_SHARE: f64 = 0.85;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct SearchArguments {
    /// Find the highest chunks_per_s at which no frame is lost and no backlog grows, starting from
    /// the workload's
    #[arg(long, conflicts_with_all = ["history", "keep", "html", "svg"])]
    pub search: bool,
    /// The most runs that the search makes; it ends sooner when it is within 5%
    #[arg(long, default_value_t = 16, requires = "search", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    probes: u32,
    /// Let the search measure another chunkcast binary, such as an older one
    #[arg(long, requires = "search", value_name = "FILE")]
    binary: Option<PathBuf>,
}

/// What is read of a child's report. Every version that has `bench` prints these fields.
#[derive(Deserialize)]
struct Run {
    #[serde(flatten)]
    figures: Figures,
    load_s: f64,
    timeline: Vec<Tick>,
}

#[derive(Deserialize)]
struct Tick {
    at_s: f64,
    ack_p99_ms: Option<f64>,
}

#[derive(Deserialize, Serialize)]
struct Figures {
    violations: u64,
    incidents: Vec<String>,
    frames_lost: u64,
    goodput_mb_s: f64,
    acked_per_s: f64,
    ack_ms: Option<Waits>,
    longest_stall_ms: f64,
}

#[derive(Deserialize, Serialize)]
struct Waits {
    p50: f64,
    p99: f64,
    max: f64,
}

#[derive(Serialize)]
struct Probe {
    chunks_per_s: f64,
    held: bool,
    backlog_grew: bool,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize)]
struct Findings {
    /// The highest rate that held, and its goodput.
    chunks_per_s: Option<f64>,
    goodput_mb_s: Option<f64>,
    /// The lowest rate that did not. With none, the figure is only a lower bound.
    failed_at_chunks_per_s: Option<f64>,
    /// The highest rate whose chunks would have fitted in the folder.
    room_for_chunks_per_s: Option<f64>,
    probes: Vec<Probe>,
}

impl SearchArguments {
    /// `arguments` make `bench` run `workload`, with its data in `dir` if it has any.
    pub fn run(
        &self,
        workload: &Workload,
        arguments: &[OsString],
        dir: Option<&Path>,
        json: bool,
    ) -> Result<()> {
        let first = workload.writers.chunks_per_s;
        let advice = "a search needs a rate to start from; add --set writers.chunks_per_s=100";
        ensure!(first > 0.0, bad_input(advice));
        let room = dir.map(|dir| room_for_rate(workload, dir)).transpose()?.flatten();
        let mut search = RateSearch::new(first, room.unwrap_or(f64::INFINITY));
        let mut probes: Vec<Probe> = Vec::new();
        interrupt::catch()?;
        while let Some(rate) = search.next_rate()
            && probes.len() < self.probes as usize
            && probes.iter().all(Probe::is_sound)
        {
            let probe = Probe::of(workload, rate, self.bench(arguments, rate)?);
            output::note(probe.describe());
            match probe.held {
                true => search.on_held(rate),
                false => search.on_failed(rate, probe.figures.acked_per_s),
            }
            probes.push(probe);
        }
        let best = probes.iter().rfind(|probe| probe.held);
        let findings = Findings {
            chunks_per_s: search.highest_held(),
            goodput_mb_s: best.map(|probe| probe.figures.goodput_mb_s),
            failed_at_chunks_per_s: search.lowest_failed(),
            room_for_chunks_per_s: room,
            probes,
        };
        let printed =
            if json { output::json(&findings) } else { output::line(findings.describe()) };
        let sound = findings.probes.iter().all(Probe::is_sound);
        ensure!(sound, "the last probe broke a promise or had incidents; run it without --search");
        printed
    }

    fn bench(&self, arguments: &[OsString], rate: f64) -> Result<Run> {
        let binary = self.binary.clone().unwrap_or_else(|| "/proc/self/exe".into());
        let (mut stdout, mut stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
        let mut command = Command::new(&binary);
        command.arg("bench").args(arguments).arg("--json");
        command.arg(format!("--set=writers.chunks_per_s={rate}"));
        command.args(Some("--stop-at-loss").filter(|option| has_option(&binary, option)));
        command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
        let status = run_to_end(&mut command).with_context(|| binary.display().to_string())?;
        let [mut report, mut words] = [String::new(), String::new()];
        for (file, text) in [(&mut stdout, &mut report), (&mut stderr, &mut words)] {
            file.rewind()?;
            file.read_to_string(text)?;
        }
        serde_json::from_str(&report).map_err(|_| {
            let problem = format!("the probe at {rate} chunks a second gave no report:\n{words}");
            if status.code() == Some(2) { bad_input(problem) } else { anyhow::anyhow!(problem) }
        })
    }
}

fn has_option(binary: &Path, option: &str) -> bool {
    let help = Command::new(binary).args(["bench", "--help"]).output();
    help.is_ok_and(|help| String::from_utf8_lossy(&help.stdout).contains(option))
}

/// A signal reaches the child once, through us: a second would end it before it has cleaned up.
fn run_to_end(command: &mut Command) -> Result<ExitStatus> {
    let mut child = command.process_group(0).spawn().map_err(bad_input)?;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        if let Err(interrupted) = interrupt::sleep(LOOK_EVERY) {
            kill_process(Pid::from_child(&child), Signal::TERM)?;
            child.wait()?;
            return Err(interrupted);
        }
    }
}

/// The highest rate whose chunks fit in `dir`, unless all do.
fn room_for_rate(workload: &Workload, dir: &Path) -> Result<Option<f64>> {
    let nearest = dir.ancestors().find(|dir| dir.exists()).unwrap_or(Path::new("."));
    let free = free_bytes(nearest)? as f64;
    let allowed = workload.disk_bytes().map(|each| each * u64::from(workload.servers_at_end()));
    if allowed.is_some_and(|allowed| allowed as f64 <= free * BOUNDED_SHARE) {
        return Ok(None);
    }
    let room = free * FREE_SPACE_SHARE / DISK_BYTES_PER_BYTE;
    // Beside the runs that are kept, one is being written and one is being freed.
    let kept_s = match workload.runs.keep {
        0 => workload.duration_s,
        keep => workload.duration_s.min(workload.runs.length_s * (f64::from(keep) + 2.0)),
    };
    let (sizes, quota) = (&workload.writers.sizes, workload.writers.stop_after_gb * 1e9);
    let weights: f64 = sizes.iter().map(|&(_, weight)| weight).sum();
    let mean: f64 = sizes.iter().map(|&(size, weight)| f64::from(size) * weight / weights).sum();
    let bounded = mean == 0.0 || (quota > 0.0 && quota <= room);
    Ok((!bounded).then(|| (room / mean / kept_s).floor()))
}

/// A tmpfs may offer more than the machine has memory left for.
fn free_bytes(dir: &Path) -> Result<u64> {
    let space = rustix::fs::statvfs(dir)?;
    let free = space.f_bavail * space.f_frsize;
    if rustix::fs::statfs(dir)?.f_type != TMPFS_MAGIC {
        return Ok(free);
    }
    let memory = std::fs::read_to_string("/proc/meminfo")?;
    let available = memory.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let kib = available.and_then(|text| text.split_whitespace().next()?.parse::<u64>().ok());
    Ok(kib.map_or(free, |kib| free.min(kib << 10)))
}

impl Probe {
    fn of(workload: &Workload, chunks_per_s: f64, run: Run) -> Probe {
        let waits = run.timeline.iter().filter_map(|tick| Some((tick.at_s, tick.ack_p99_ms?)));
        let backlog_grew = backlog_grew(workload, run.load_s, &Vec::from_iter(waits));
        let mut probe = Probe { chunks_per_s, held: false, backlog_grew, figures: run.figures };
        probe.held = probe.is_sound() && probe.figures.frames_lost == 0 && !backlog_grew;
        probe
    }

    fn is_sound(&self) -> bool {
        self.figures.violations == 0 && self.figures.incidents.is_empty()
    }

    fn describe(&self) -> String {
        let Figures { frames_lost, goodput_mb_s, ack_ms, .. } = &self.figures;
        let verdict = match (self.held, frames_lost) {
            (true, _) => "held".into(),
            _ if !self.is_sound() => "went wrong".into(),
            (_, 0) => "a backlog grew".into(),
            (_, lost) => format!("{lost} frames lost"),
        };
        let (p99, max) = ack_ms.as_ref().map_or((0.0, 0.0), |waits| (waits.p99, waits.max));
        format!(
            "{:7} chunks a second: {verdict}; {goodput_mb_s:.0} MB/s, p99 {p99:.0} ms, longest \
             {max:.0} ms",
            self.chunks_per_s
        )
    }
}

impl Findings {
    fn describe(&self) -> String {
        let Some((rate, goodput)) = self.chunks_per_s.zip(self.goodput_mb_s) else {
            return "No rate held. Start lower, with --set writers.chunks_per_s, or free space."
                .into();
        };
        let limit = match self.failed_at_chunks_per_s {
            Some(failed) => format!("{failed} did not hold."),
            None if self.room_for_chunks_per_s == Some(rate) => {
                "More would not fit in the folder; name a larger one with --dir.".into()
            }
            None => "More may hold; raise --probes.".into(),
        };
        format!("{rate} chunks a second ({goodput:.0} MB/s) with no frame lost. {limit}")
    }
}
