//! A whole run on this machine: cluster, load, faults, healing, read-back, audit and report.

mod clients;
mod cold_readers;
mod conductor;
mod device;
mod meter;
mod peaks;
mod space;

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chunkcast_check::{Audit, Call, History};
use chunkcast_client::Client;
use chunkcast_wire::ServerId;
use chunkcast_workload::{FaultKind, Report, Step, Workload};
use serde::Serialize;

use self::clients::Clients;
pub(crate) use self::clients::run_client;
use self::cold_readers::{ColdReaders, FillerFiles};
use self::conductor::Conductor;
use self::meter::Meter;
use crate::scratch::Scratch;
use crate::{
    Clock, Cluster, FabricKind, Plan, Slot, TransportKind, aftermath, filler, interrupt, parallel,
};

const READ_BACK_CLIENTS: usize = 4;

pub struct Settings {
    pub fabric: FabricKind,
    pub transport: TransportKind,
    /// The cluster lives in a new folder inside this one.
    pub parent: PathBuf,
    /// See [`Plan::drives`].
    pub drives: Option<PathBuf>,
    /// See [`Plan::server_binary`].
    pub server_binary: Option<PathBuf>,
    /// Leaves that folder, with its logs and data.
    pub keep: bool,
    pub history: Option<PathBuf>,
    /// How many records the log holds before the load.
    pub records: u64,
    /// How many more clients look up those records flat out, while they are kept out of the cache.
    pub cold_readers: u16,
    /// Ends the load at the first lost frame. What was written until then is checked as usual.
    pub stop_at_loss: bool,
}

/// What a run is doing.
pub enum Progress<'a> {
    Phase(&'a str),
    /// How far the load has come, and how much the log has committed.
    Load {
        at: Duration,
        chunks: u64,
        bytes: u64,
    },
    Fault {
        at: Duration,
        step: &'a Step,
    },
    Incident(&'a str),
}

#[derive(Serialize)]
pub struct Outcome {
    /// What went wrong that a history cannot show: a crash, a panic, healing that never ended.
    pub incidents: Vec<String>,
    #[serde(flatten)]
    pub report: Report,
}

impl Outcome {
    pub fn passed(&self) -> bool {
        self.report.violations == 0 && self.incidents.is_empty()
    }
}

/// Passes progress on, and keeps the incidents.
struct Journal<'a> {
    tell: &'a dyn Fn(Progress<'_>),
    incidents: Vec<String>,
}

impl Journal<'_> {
    fn phase(&self, phase: &str) {
        (self.tell)(Progress::Phase(phase));
    }

    fn incident(&mut self, incident: String) {
        (self.tell)(Progress::Incident(&incident));
        self.incidents.push(incident);
    }

    fn casualties(&mut self, slots: &[Slot]) {
        slots.iter().filter_map(Slot::take_casualty).for_each(|it| self.incident(it));
    }

    /// A step that fails after the load must not cost the report, which says most about why.
    fn survive<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        interrupt::check()?;
        Ok(outcome.map_err(|error| self.incident(format!("{error:#}"))).ok())
    }
}

pub fn run(
    workload: &Workload,
    settings: &Settings,
    tell: &dyn Fn(Progress<'_>),
) -> Result<Outcome> {
    let drives = settings.drives.as_deref().map(std::fs::canonicalize).transpose();
    let drives = drives.context("cannot find the folder of the drives")?;
    let server_binary = settings.server_binary.as_deref().map(std::path::absolute).transpose()?;
    let plan = Plan { drives, server_binary, ..Plan::bench(workload, settings.fabric)? };
    let create = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot write {}", path.display()))
    };
    let history_file = settings.history.as_ref().map(create).transpose()?;
    let mut journal = Journal { tell, incidents: Vec::new() };
    interrupt::catch()?;
    let scratch = Scratch::new(&settings.parent, settings.keep)?;

    journal.phase(&format!("Starting {} servers in {}", plan.servers, scratch.dir.display()));
    let mut cluster = Cluster::create(&scratch.dir, plan)?;
    parallel::map(&cluster.file.voters, |voter| {
        let folder = cluster.data(voter.0).join(chunkcast_server::VOTER_FOLDER);
        filler::fill(&folder, &cluster.file, settings.records)
    })?;
    let fillers = (settings.cold_readers > 0).then(|| FillerFiles::open(&cluster)).transpose()?;
    cluster.up()?;
    let admin = cluster.connect()?;
    let clients = Clients::start(&cluster, workload, settings)?;

    journal.phase("Running the load");
    let start =
        |files| ColdReaders::start(&cluster, files, settings.cold_readers, settings.records);
    let cold_readers = fillers.map(start).transpose()?;
    let clock = clients.go(&cluster)?;
    let mut meter = Meter::start(&cluster, workload, &admin, clock)?;
    let mut conductor = Conductor::new(workload, &admin, clock);
    conductor.conduct(&mut cluster, &clients, &mut meter, &mut journal)?;
    meter.stop(&cluster, workload)?;
    let lookups = journal.survive(cold_readers.map(ColdReaders::stop).transpose())?.flatten();

    journal.phase("Undoing faults, and waiting for healing to end");
    let faults = conductor.heal(&cluster)?;
    let durable = !workload.disk.discard;
    let healed_ns = durable.then(|| clock.now());
    let mut history = History { faults, healed_ns, ..History::default() };
    history.header = workload.history_header();
    let efforts = clients.collect(&cluster, &mut history)?;
    if durable {
        // Settling starts every server that is down.
        journal.casualties(&cluster.slots());
        journal.survive(settle(&cluster, &admin, &history))?;
    }
    let mut measured = meter.finish(&admin, &efforts, settings, &mut history);
    measured.notes.extend(lookups);
    let mut workload = workload.clone();
    if clients::stopped_at_loss(&cluster) {
        let writes = history.ops.iter().filter(|op| matches!(op.call, Call::Put(_)));
        let last_due = writes.map(|op| op.due_ns).max().unwrap_or(0);
        workload.duration_s = Duration::from_nanos(last_due).as_secs_f64();
        measured.notes.push("The load was ended early, because a frame was lost.".into());
    }
    if workload.readers.one_server {
        measured.notes.extend(journal.survive(meter::who_served(&cluster, &admin))?);
    }
    if durable {
        examine(&cluster, admin, clock, &mut history, &mut journal)?;
    } else {
        examine_log(&cluster, &admin, &mut history, &mut journal)?;
    }

    journal.phase("Checking the history");
    history_file.map(|file| history.write(file)).transpose().context("cannot write the history")?;
    let slots = cluster.slots().into_iter().chain(workload.hosts().map(|it| cluster.slot(it)));
    let panics =
        slots.filter_map(|it| Some(format!("{} panicked:{}", it.name(), it.first_panic()?)));
    panics.for_each(|panic| journal.incident(panic));
    Ok(Outcome {
        report: Report::new(&workload, &history, &measured),
        incidents: journal.incidents,
    })
}

/// Waits until every server is back and has made good what the faults did to it.
fn settle(cluster: &Cluster, admin: &Client, history: &History) -> Result<()> {
    cluster.up()?;
    let mild = [FaultKind::SlowLink, FaultKind::SlowDisk, FaultKind::AddServers];
    if history.faults.iter().any(|fault| !mild.contains(&fault.kind)) {
        aftermath::scrub(admin, &cluster.servers())?;
    }
    aftermath::await_healing(admin)
}

/// Reads everything back, then stops the cluster and audits its disks.
fn examine(
    cluster: &Cluster,
    admin: Client,
    clock: Clock,
    history: &mut History,
    journal: &mut Journal<'_>,
) -> Result<()> {
    let ids = history.promised_ids();
    journal.phase(&format!("Reading {} chunks back", ids.len()));
    let readers = (0..READ_BACK_CLIENTS).map(|_| cluster.connect()).collect::<Result<Vec<_>>>()?;
    let reads = aftermath::read_back(&readers, &ids, aftermath::reads_in_flight(history), clock)?;
    history.ops.extend(reads);
    let records = journal.survive(aftermath::records(&admin))?;

    journal.phase("Auditing the disks");
    journal.survive(aftermath::await_releases(&admin, &cluster.servers()))?;
    journal.casualties(&cluster.slots());
    // A client that outlives its network logs an error.
    drop((admin, readers));
    cluster.down()?;
    let servers = cluster.servers();
    let copies = parallel::map(&servers, |&server| {
        interrupt::check()?;
        let folders = [vec![cluster.data(server)], cluster.more_data(server)].concat();
        Ok(parallel::map(&folders, |folder| aftermath::copies(server, folder))?.concat())
    });
    if let Some((records, copies)) = records.zip(journal.survive(copies)?) {
        history.audit = Some(Audit { servers, records, copies: copies.concat() });
    }
    Ok(())
}

/// With no bytes to read back or audit, all that can be checked is that the log has every record.
fn examine_log(
    cluster: &Cluster,
    admin: &Client,
    history: &mut History,
    journal: &mut Journal<'_>,
) -> Result<()> {
    let records = journal.survive(aftermath::records(admin))?;
    history.audit = records.map(|records| Audit { servers: vec![], records, copies: vec![] });
    journal.survive(check_no_sink_was_read(cluster, admin))?;
    journal.casualties(&cluster.slots());
    cluster.down()
}

/// A server that is asked for bytes which it has dropped finds damage, and sets about a healing that no
/// real disk would have caused.
fn check_no_sink_was_read(cluster: &Cluster, admin: &Client) -> Result<()> {
    for server in cluster.servers() {
        let vitals = chunkcast_console::block_on(admin.vitals(ServerId(server)))?;
        ensure!(
            vitals.damage_found == 0,
            "server:{server} had to read bytes that it had discarded, so the figures are void; \
             lower the load, or do without disk.discard"
        );
    }
    Ok(())
}
