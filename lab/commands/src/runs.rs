//! A benchmark in pieces, for a cluster of many machines: `load` on each client machine, then
//! `read-back` on one, `audit` on each server, and `check` of all that they recorded.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use chunkcast_check::{History, Judgement};
use chunkcast_client::Options;
use chunkcast_console::bad_input;
use chunkcast_console::connection::Connection;
use chunkcast_console::node::Config;
use chunkcast_console::output;
use chunkcast_server::ServerFile;
use chunkcast_testbed::load::Runner;
use chunkcast_testbed::{Clock, TransportKind, aftermath, block_on};
use chunkcast_wire::relay::Place;
use chunkcast_workload::{Host, MILLISECOND, Measured, Report, Workload};
use serde_json::json;

use crate::bench::WorkloadArguments;

#[derive(clap::Args)]
pub struct Recording {
    /// Where to record this part of the history
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
}

impl Recording {
    /// Opens the file now, so that a bad path does not cost a whole run.
    fn open(&self) -> Result<impl FnOnce(History) -> Result<()>> {
        let name = self.history.display();
        let file = File::create(&self.history)
            .map_err(|error| bad_input(format_args!("cannot write {name}: {error}")))?;
        Ok(move |part: History| part.write(file).with_context(|| format!("cannot write {name}")))
    }
}

fn unix_time(text: &str) -> Result<SystemTime, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..4e9).contains(seconds));
    let seconds = seconds.ok_or("give seconds since 1970, as `date +%s` prints them")?;
    Ok(SystemTime::UNIX_EPOCH + Duration::from_secs_f64(seconds))
}

#[derive(clap::Args)]
#[command(after_help = "\
The workload's faults and network are not applied here. A whole run:
  chunkcast load W.toml --hosts writer:0,reader:0 --start-at T --history a   # on each client machine
  chunkcast read-back a b --start-at T --history back    # once every fault is undone
  chunkcast audit server-0.toml --history disk-0         # on each server, after stopping it
  chunkcast check a b back disk-* --workload W.toml
The checker excuses `unavailable` and stalls only where a history has a `fault` line that explains
them; `bench --history` shows the form.")]
pub struct Load {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Which of the workload's hosts run here, like writer:0,reader:1. The host `conductor`
    /// retires the old runs of [runs], and needs the admin's key [default: all]
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<Host>,
    /// When the load begins, the same on every machine, as Unix time
    #[arg(long, value_name = "SECONDS", value_parser = unix_time)]
    start_at: SystemTime,
    /// How far this machine's clock may be from that of the one that reads back
    #[arg(long, value_name = "MS", default_value_t = 10)]
    clock_error: u32,
    /// [default: multicast, or forward where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    #[command(flatten)]
    recording: Recording,
}

impl Load {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let (workload, file) = (self.workload.load()?, connection.file()?);
        if workload.disk.discard || workload.readers.one_server {
            return Err(bad_input("only bench can honour disk.discard and readers.one_server"));
        }
        let mut hosts: Vec<Host> = workload.hosts().collect();
        if let Some(stranger) = self.hosts.iter().find(|host| !hosts.contains(host)) {
            return Err(bad_input(format_args!("the workload has no {stranger}; raise its count")));
        }
        hosts.retain(|host| self.hosts.is_empty() || self.hosts.contains(host));
        let (options, record) =
            (connection.options(&file, self.transport)?, self.recording.open()?);
        let clock = Clock::starting_at(self.start_at);
        let run = |host: Host| {
            let place = match host {
                Host::Conductor => Place::Anonymous,
                _ => host.to_string().parse().map_err(bad_input)?,
            };
            crate::enter(&file, place)?;
            let runner = Runner::attach(&file, &workload, host, options.clone())?;
            if clock.now() > 0 {
                output::note(format_args!("{host} starts late; give --start-at more time"));
            }
            anyhow::Ok(runner.run(clock)?.0.finish(clock.now()))
        };
        let mut history = History { header: workload.history_header(), ..History::default() };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                hosts.iter().map(|&it| (it, scope.spawn(move || run(it)))).collect();
            for (host, thread) in threads {
                history.ops.extend(thread.join().map_err(|_| anyhow!("{host} panicked"))??);
                history.clock_error_ns.insert(host, u64::from(self.clock_error) * MILLISECOND);
            }
            anyhow::Ok(())
        })?;
        record(history)
    }
}

#[derive(clap::Args)]
pub struct ReadBack {
    /// What `load` recorded. The chunks that were acknowledged or read there are read back
    #[arg(value_name = "HISTORY")]
    parts: Vec<PathBuf>,
    /// Only read. Another `read-back` has already waited for healing and listed the log, so that
    /// each client machine can read its own part
    #[arg(long, requires = "parts")]
    only_read: bool,
    /// As given to `load`
    #[arg(long, value_name = "SECONDS", value_parser = unix_time)]
    start_at: SystemTime,
    #[command(flatten)]
    recording: Recording,
}

impl ReadBack {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let (loads, record) = (read_all(&self.parts)?, self.recording.open()?);
        let clock = Clock::starting_at(self.start_at);
        let admin = connection.connect(Options::default().timeout)?;
        let read = || {
            let ids = loads.promised_ids();
            output::note(format_args!("Reading {} chunks back", ids.len()));
            let in_flight = aftermath::reads_in_flight(&loads);
            aftermath::read_back(std::slice::from_ref(&admin), &ids, in_flight, clock)
        };
        if self.only_read {
            return record(History { ops: read()?, ..History::default() });
        }
        let healed_ns = Some(clock.now());
        let up = block_on(admin.status())?.servers.into_iter().filter(|server| server.up);
        let up: Vec<u16> = up.map(|server| server.member.location.server.0).collect();
        output::note(format_args!("Scrubbing {} servers, and waiting for healing", up.len()));
        let healed = aftermath::scrub(&admin, &up).and_then(|()| aftermath::await_healing(&admin));

        let ops = read()?;
        let audit =
            chunkcast_check::Audit { records: aftermath::records(&admin)?, ..Default::default() };
        record(History { ops, healed_ns, audit: Some(audit), ..History::default() })?;
        healed
    }
}

#[derive(clap::Args)]
pub struct Audit {
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    recording: Recording,
}

impl Audit {
    pub fn run(self, json: bool) -> Result<()> {
        let (file, record) = (ServerFile::load(self.config.path())?, self.recording.open()?);
        let mut copies = Vec::new();
        for folder in [&file.data].into_iter().chain(&file.more_data) {
            copies.extend(aftermath::copies(file.id.0, folder)?);
        }
        let damaged = copies.iter().filter(|copy| !copy.good).count();
        output::note(format_args!("{} has {} copies, {damaged} damaged", file.id, copies.len()));
        if json {
            let table = aftermath::table(&file.voter_folder())?;
            let table = table.map(|(index, digest)| json!({ "index": index, "digest": digest }));
            output::json(&json!({ "copies": copies.len(), "damaged": damaged, "table": table }))?;
        }
        let audit =
            chunkcast_check::Audit { servers: vec![file.id.0], records: Vec::new(), copies };
        record(History { audit: Some(audit), ..History::default() })
    }
}

#[derive(clap::Args)]
#[command(after_help = "It exits 1 if a promise was broken.")]
pub struct Check {
    /// One history, or all the parts of one
    #[arg(required = true, value_name = "HISTORY")]
    parts: Vec<PathBuf>,
    /// Print the whole report of the run, which followed this workload
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// As given to the run; repeatable
    #[arg(long, value_name = "KEY=VALUE", requires = "workload")]
    set: Vec<String>,
}

impl Check {
    pub fn run(self, json: bool) -> Result<()> {
        let history = read_all(&self.parts)?;
        let Judgement { violations: found, excuses, unchecked } = chunkcast_check::judge(&history);
        let (calls, violations) = (history.ops.len(), found.len());
        let printed = if let Some(path) = &self.workload {
            let [fabric, transport] = ["unknown"; 2].map(String::from);
            let measured = Measured { fabric, transport, ..Measured::default() };
            let report = Report::new(&Workload::load(path, &self.set)?, &history, &measured);
            if json { output::json(&report) } else { output::line(report) }
        } else if json {
            output::json(&json!({
                "calls": calls,
                "violations": violations,
                "found": found,
                "excuses": excuses,
                "unchecked": unchecked,
            }))
        } else {
            let lines: String = (found.iter().map(|violation| format!("{violation}\n")))
                .chain(excuses.iter().map(|excuse| format!("Excused: {excuse}.\n")))
                .chain(unchecked.iter().map(|gap| format!("{gap}\n")))
                .collect();
            output::line(format_args!("{lines}{calls} calls checked: {violations} violations."))
        };
        ensure!(violations == 0, "{violations} promises were broken");
        printed
    }
}

fn read_all(parts: &[PathBuf]) -> Result<History> {
    let read = |path: &Path| History::read(BufReader::new(File::open(path)?));
    let mut history = History::default();
    for path in parts {
        history.merge(read(path).with_context(|| path.display().to_string())?);
    }
    Ok(history)
}
