//! `bench` and `demo`.

mod search;

use std::cell::Cell;
use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chunkcast_console::output;
use chunkcast_testbed::bench::{Outcome, Progress, Settings};
use chunkcast_testbed::{BadInput, FabricKind, TransportKind};
use chunkcast_workload::{Chart, Page, Step, Workload};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

use self::search::SearchArguments;
use crate::sim;

/// Where there is no terminal to draw a bar on, progress takes a line this often.
const PLAIN_PROGRESS_EVERY: Duration = Duration::from_secs(2);
const TARGETS_SHOWN_MAX: usize = 8;

/// A workload file and the changes to it.
#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// A workload file, such as workloads/first-light.toml
    workload: PathBuf,
    /// Change any key of the workload, like writers.count=8; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl WorkloadArguments {
    pub fn load(&self) -> Result<Workload> {
        Ok(Workload::load(&self.workload, &self.set)?)
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fabric {
    /// Userspace switches that can lose, delay and cut; needs no privileges
    Relay,
    /// Real IP multicast between network namespaces; needs root
    Multicast,
    /// One process with virtual time and disks, at any scale; a seed replays exactly
    Sim,
}

#[derive(clap::Args)]
#[command(
    after_help = "It exits 1, after its report, if a promise was broken or a process crashed."
)]
pub struct Bench {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[arg(long, default_value = "relay")]
    fabric: Fabric,
    #[arg(long, default_value = "multicast")]
    transport: TransportKind,
    /// Keep the cluster in a new folder inside this one, whose disk is thus measured [default: the
    /// folder for temporary files]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Give server N the empty folders N/0, N/1 and so on in this one as its disks, and N/voter for
    /// its log if that exists. Faults that act on a folder take the first
    #[arg(long, value_name = "DIR", conflicts_with_all = ["search", "records"])]
    drives: Option<PathBuf>,
    /// Start servers from this chunkcast binary. If it is replaced meanwhile, each server that a
    /// fault restarts is upgraded [default: this program]
    #[arg(long, value_name = "FILE")]
    server_binary: Option<PathBuf>,
    /// Record every call and fault here, for `chunkcast check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Draw the run as one self-contained page: its figures, and goodput, waits, NACKs and drops
    /// over time, with the faults marked
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Draw that page's chart alone, as an image
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// The heading of the page and the chart [default: the workload's name]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// What work costs the simulator's processors: `fitted` to today's code, `fixed` as in tests
    /// and seeds, or a file of your own [default: fitted]
    #[arg(long, value_name = "NAME|FILE")]
    costs: Option<String>,
    /// Leave the workload's faults out
    #[arg(long)]
    no_faults: bool,
    /// Leave the cluster's folder, with its logs and data
    #[arg(long)]
    keep: bool,
    /// End the load as soon as a frame is lost, and check what was written until then. The
    /// simulator always runs to the end
    #[arg(long)]
    stop_at_loss: bool,
    #[command(flatten)]
    search: SearchArguments,
    /// Give each voter this many records first, at about 50 bytes each. They have no chunks behind
    /// them and name the last three servers, so no fault may fence or wipe those
    #[arg(long, default_value_t = 0)]
    records: u64,
    /// Add this many readers that each keep 256 lookups of those records in flight, while the
    /// records are kept out of the page cache
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=200))]
    cold_readers: u16,
}

impl Bench {
    pub fn simulates(&self) -> bool {
        matches!(self.fabric, Fabric::Sim)
    }

    pub fn run(self, json: bool) -> Result<()> {
        let workload = self.workload.load()?;
        let workload = if self.no_faults { workload.without_faults() } else { workload };
        if self.search.search {
            let dir = self.dir.clone().unwrap_or_else(std::env::temp_dir);
            let dir = (!matches!(self.fabric, Fabric::Sim)).then_some(&*dir);
            return self.search.run(&workload, &self.arguments_for_probes(), dir, json);
        }
        let Bench { fabric, transport, history, keep, dir, records, stop_at_loss, .. } = self;
        let transport = match (transport, workload.fabric.multicast) {
            (TransportKind::Multicast, false) => TransportKind::Forward,
            (TransportKind::Wide | TransportKind::Narrow, false) => {
                bail!(BadInput("that --transport needs fabric.multicast; leave out one".into()))
            }
            (transport, _) => transport,
        };
        if matches!(fabric, Fabric::Sim) && (keep || dir.is_some() || self.drives.is_some()) {
            bail!(BadInput(
                "the simulator has no folder; leave out --dir, --drives and --keep".into()
            ))
        }
        if matches!(fabric, Fabric::Sim) && self.server_binary.is_some() {
            bail!(BadInput("the simulator starts no program; leave out --server-binary".into()))
        }
        if matches!(fabric, Fabric::Sim) && records > 0 {
            bail!(BadInput("the simulator starts with an empty log; leave out --records".into()))
        }
        if !matches!(fabric, Fabric::Sim) && self.costs.is_some() {
            bail!(BadInput("only the simulator has --costs; add --fabric sim".into()))
        }
        let costs = sim::costs(self.costs.as_deref().unwrap_or("fitted"))?;
        if self.cold_readers > 0 && records == 0 {
            bail!(BadInput("cold readers need records to look up; add --records".into()))
        }
        // A bad path should show now, and not after the run.
        let (html, svg) = (create(self.html)?, create(self.svg)?);
        let parent = dir.unwrap_or_else(std::env::temp_dir);
        let settings = |fabric| Settings {
            fabric,
            transport,
            parent,
            drives: self.drives,
            server_binary: self.server_binary,
            keep,
            history: history.clone(),
            records,
            cold_readers: self.cold_readers,
            stop_at_loss,
        };
        let outcome = match fabric {
            Fabric::Relay => run(&workload, &settings(FabricKind::Relay))?,
            Fabric::Multicast => run(&workload, &settings(FabricKind::Multicast))?,
            Fabric::Sim => {
                sim::simulate(&workload, transport.into(), Default::default(), costs, history)?
            }
        };
        let name = self.workload.workload.file_stem().unwrap_or_default().to_string_lossy();
        let (report, title) = (&outcome.report, self.title.as_deref().unwrap_or(&name));
        let drawn = draw(html, Page { report, title }).and(draw(svg, Chart::new(report, title)));
        conclude(&outcome, json, "").and(drawn)
    }

    fn arguments_for_probes(&self) -> Vec<OsString> {
        let mut arguments = vec![self.workload.workload.clone().into()];
        let mut add = |name: &str, value: OsString| arguments.extend([name.into(), value]);
        self.workload.set.iter().for_each(|setting| add("--set", setting.into()));
        add("--fabric", name_of(&self.fabric));
        add("--transport", name_of(&self.transport));
        self.dir.iter().for_each(|dir| add("--dir", dir.into()));
        self.costs.iter().for_each(|costs| add("--costs", costs.into()));
        if self.records > 0 {
            // Older binaries do not know the option.
            add("--records", self.records.to_string().into());
        }
        if self.cold_readers > 0 {
            add("--cold-readers", self.cold_readers.to_string().into());
        }
        arguments.extend(self.no_faults.then(|| "--no-faults".into()));
        arguments
    }
}

fn name_of(choice: &impl clap::ValueEnum) -> OsString {
    choice.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
}

fn create(path: Option<PathBuf>) -> Result<Option<File>> {
    let create = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))
    };
    path.map(create).transpose()
}

fn draw(file: Option<File>, drawing: impl Display) -> Result<()> {
    let Some(mut file) = file else { return Ok(()) };
    file.write_all(drawing.to_string().as_bytes()).context("cannot write the run's chart")
}

#[derive(clap::Args)]
pub struct Demo {
    /// Keep the cluster in a new folder inside this one [default: the folder for temporary files]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Demo {
    pub fn run(self, json: bool) -> Result<()> {
        output::note(
            "Two writers each multicast ten 1 MB chunks a second to a cluster of 12 servers, while a\n\
             reader reads. The network loses 1% of all packets. After 4 s two servers are killed,\n\
             the leader among them. Then every chunk is read back and every disk is checked.\n",
        );
        let settings = Settings {
            fabric: FabricKind::Relay,
            transport: TransportKind::Multicast,
            parent: self.dir.unwrap_or_else(std::env::temp_dir),
            drives: None,
            server_binary: None,
            keep: false,
            history: None,
            records: 0,
            cold_readers: 0,
            stop_at_loss: false,
        };
        let outcome = run(&Workload::parse(include_str!("demo.toml"), &[])?, &settings)?;
        conclude(&outcome, json, &story(&outcome))
    }
}

/// The report's chief figures, for somebody who has not seen one before.
fn story(outcome: &Outcome) -> String {
    if !outcome.passed() {
        return String::new();
    }
    let report = &outcome.report;
    format!(
        "\n\nIn short: {} of {} chunks were acknowledged, although two servers died meanwhile,\n\
         and all those came back intact. Writing stood still for {:.0} ms at most. Each chunk is on\n\
         three disks, yet the writers sent only {:.2} bytes for each byte; unicast would send 3.\n\n\
         To try it by hand: chunkcast dev up /tmp/lab",
        report.acked,
        report.offered,
        report.longest_stall_ms,
        report.writer_bytes_per_byte.unwrap_or(f64::NAN),
    )
}

fn run(workload: &Workload, settings: &Settings) -> Result<Outcome> {
    let screen = Screen::new(Duration::from_secs_f64(workload.duration_s));
    let outcome = chunkcast_testbed::bench::run(workload, settings, &|it| screen.show(it));
    screen.bar.finish_and_clear();
    outcome
}

pub fn conclude(outcome: &Outcome, json: bool, epilogue: &str) -> Result<()> {
    let printed = if json {
        output::json(outcome)
    } else {
        output::note("");
        output::line(format_args!("{}{epilogue}", outcome.report))
    };
    let violations = outcome.report.violations;
    ensure!(violations == 0, "{violations} promises were broken");
    ensure!(outcome.passed(), "the run had incidents:\n{}", outcome.incidents.join("\n"));
    printed
}

struct Screen {
    bar: ProgressBar,
    next_line_at: Cell<Duration>,
}

impl Screen {
    fn new(load: Duration) -> Screen {
        let bar = ProgressBar::new(load.as_millis() as u64);
        if let Ok(style) = ProgressStyle::with_template("  {bar:30} {msg}") {
            bar.set_style(style);
        }
        Screen { bar, next_line_at: Cell::new(PLAIN_PROGRESS_EVERY) }
    }

    fn show(&self, progress: Progress<'_>) {
        match progress {
            Progress::Phase(phase) => {
                if self.bar.position() > 0 {
                    self.bar.finish_and_clear();
                }
                output::note(phase);
            }
            Progress::Incident(incident) => self.bar.suspend(|| output::note(incident)),
            Progress::Fault { at, step } => {
                let line = format!("  {:5.1} s  {}", at.as_secs_f64(), describe(step));
                self.bar.suspend(|| output::note(line));
            }
            Progress::Load { at, chunks, bytes } => {
                let (seconds, bytes) = (at.as_secs_f64(), DecimalBytes(bytes));
                let line = format!("{seconds:5.1} s  {chunks} chunks committed, {bytes}");
                if self.bar.is_hidden() && at >= self.next_line_at.get() {
                    self.next_line_at.set(self.next_line_at.get() + PLAIN_PROGRESS_EVERY);
                    output::note(format_args!("  {line}"));
                }
                self.bar.set_position(at.as_millis() as u64);
                self.bar.set_message(line);
            }
        }
    }
}

fn describe(Step { apply, kind, targets, .. }: &Step) -> String {
    let whom = match targets.len() {
        ..=TARGETS_SHOWN_MAX => output::list(targets),
        many => format!("{many} hosts"),
    };
    format!("{}{kind}: {whom}", if *apply { "" } else { "end of " })
}
