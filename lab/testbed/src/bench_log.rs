//! The placement log alone: real voters, fed claims by servers that store nothing.
//!
//! The voters are ordinary server processes on loopback, with keys and fsyncs. Each [`Claimant`]
//! has a server's key and a stream of its own. The [`Dealer`] makes up chunks, gives each to three
//! claimants, and checks what the log tells all three.

mod claimant;
mod couriers;
mod dealer;
mod troupe;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chunkcast_client::{Client, Options};
use chunkcast_disk::{Disk, RealDisk};
use chunkcast_net::{ClusterFile, Driver, Endpoint, EndpointConfig, Fabric, Handle, keys};
use chunkcast_server::{ServerFile, VOTER_FOLDER};
use chunkcast_wire::{Addr, ClusterStatus, Location, Role, ServerId, VOTERS, seats_for};
use chunkcast_workload::Percentiles;
use serde::Serialize;

use self::claimant::{Claimant, Hand, News};
use self::dealer::Dealer;
pub use self::dealer::Offering;
use self::troupe::TROUPES;
use crate::child::Child;
use crate::cluster::{FIRST_SERVER_PORT, private_loopback};
use crate::process::Lifetime;
use crate::scratch::Scratch;
use crate::{Slot, block_on, filler, interrupt, parallel, status, takes_writes};

const RACKS: u16 = 30;
const START_PATIENCE: Duration = Duration::from_secs(120);
const SURVEY_PATIENCE: Duration = Duration::from_secs(1200);
/// So many decided chunks are looked up afterwards, evenly spread over the run.
const LOOKUPS: u64 = 200;

pub struct Settings {
    pub offering: Offering,
    pub claimants: u16,
    /// What each voter holds before the load.
    pub records: u64,
    /// The voters live in a new folder inside this one.
    pub parent: PathBuf,
}

#[derive(Serialize)]
pub struct LogReport {
    /// Wrong outcomes, chunks that were never decided, and records that differ from the outcomes.
    pub violations: u64,
    pub decisions: u64,
    pub decisions_per_s: f64,
    /// From when a chunk was due until all three of its servers had heard the verdict.
    pub decision_ms: Option<Percentiles>,
    /// Chunks that were due while one of their servers would have said `busy`.
    pub refused_busy: u64,
    pub decisions_per_batch: f64,
    pub elections: u64,
    pub voter_cores_max: f64,
    pub voter_rss_mib_max: f64,
    /// With `records`: how long the voters then took to find one server's chunks among them all.
    pub survey_s: Option<f64>,
    /// Decisions in each second.
    pub timeline: Vec<u64>,
}

pub fn run(settings: &Settings, tell: &dyn Fn(&str)) -> Result<LogReport> {
    interrupt::catch()?;
    let scratch = Scratch::new(&settings.parent, false)?;
    tell(&format!("Starting the voters in {}", scratch.dir.display()));
    let file = found(&scratch.dir, settings)?;
    let slots: Vec<_> = file.voters.iter().map(|voter| slot(&scratch.dir, voter.0)).collect();
    for (voter, slot) in file.voters.iter().zip(&slots) {
        let command = Child::Voter { number: voter.0 }.command(&scratch.dir, Lifetime::Tied)?;
        slot.start(command, Lifetime::Tied)?;
    }
    let (news, inbox) = mpsc::channel();
    let claimants = start_claimants(&file, &news)?;
    let admin = Client::connect(&file, Options::default())?;
    let before = await_all_up(&admin, &file, &slots)?;

    tell("Running the load");
    let usages = || slots.iter().map(|slot| slot.running()?.usage()).collect::<Option<Vec<_>>>();
    let (used_before, began) = (usages().context("a voter has ended")?, Instant::now());
    let mut dealer = Dealer::new(settings.offering, &claimants.0, inbox);
    dealer.run()?;
    let (used, seconds) = (usages(), began.elapsed().as_secs_f64());
    if let Some(casualty) = slots.iter().find_map(Slot::take_casualty) {
        bail!("during the load, {casualty}");
    }

    tell("Checking the records");
    let (used, after) = used.zip(status(&admin)).context("the voters no longer answer")?;
    let tally = &dealer.tally;
    let mut violations = tally.wrong + (after.chunks - before.chunks).abs_diff(tally.decided);
    for number in (0..tally.decided).step_by(tally.decided.div_ceil(LOOKUPS).max(1) as usize) {
        let located = block_on(admin.locate(dealer.chunk(number).id));
        violations += u64::from(!located.is_ok_and(|it| dealer.is_right(number, &it.record)));
    }
    let cpu = used.iter().zip(used_before).map(|(after, before)| after.cpu - before.cpu).max();
    let rss_bytes = used.iter().map(|usage| usage.peak_rss_bytes).max();
    let survey = (settings.records > 0).then(|| time_a_survey(&admin, claimants.0[0].0, tell));
    Ok(LogReport {
        survey_s: survey.transpose()?.map(|took| took.as_secs_f64()),
        violations,
        decisions: tally.decided,
        decisions_per_s: tally.by_second.iter().sum::<u64>() as f64 / tally.by_second.len() as f64,
        decision_ms: Percentiles::of(tally.waits.iter().copied()),
        refused_busy: tally.refused,
        decisions_per_batch: tally.decided as f64 / (after.batches - before.batches).max(1) as f64,
        elections: after.leaders - before.leaders,
        voter_cores_max: cpu.unwrap_or_default().as_secs_f64() / seconds,
        voter_rss_mib_max: rss_bytes.unwrap_or(0) as f64 / f64::from(1 << 20),
        timeline: tally.by_second.clone(),
    })
}

/// Draining a server sets off the same search as its death, and at a known moment.
fn time_a_survey(admin: &Client, server: ServerId, tell: &dyn Fn(&str)) -> Result<Duration> {
    tell("Finding one server's chunks");
    let began = Instant::now();
    block_on(admin.drain(server, true))?;
    let is_draining = |status: &ClusterStatus| status.servers.iter().any(|it| it.member.draining);
    while !status(admin).is_some_and(|it| is_draining(&it) && it.healing.surveyed) {
        ensure!(began.elapsed() < SURVEY_PATIENCE, "waited in vain for the survey to end");
        interrupt::sleep(Duration::from_millis(20))?;
    }
    Ok(began.elapsed())
}

fn slot(dir: &Path, number: u16) -> Slot {
    Slot { dir: dir.join(format!("server-{number}")) }
}

/// The first servers vote, and the others are claimants.
fn found(dir: &Path, settings: &Settings) -> Result<ClusterFile> {
    let ip: Ipv4Addr = private_loopback();
    let seats = seats_for(VOTERS + usize::from(settings.claimants), 0..RACKS);
    let servers = (0..seats as u16 + settings.claimants).map(|number| Location {
        server: ServerId(number),
        rack: number % RACKS,
        addr: Addr::new(ip, FIRST_SERVER_PORT + 2 * number),
    });
    let file = ClusterFile::new(servers.collect(), Fabric::Unicast {});
    let file = ClusterFile { keys: dir.join("keys"), ..file };
    file.save(dir.join("cluster.toml"))?;
    keys::create(&file.keys, file.id)?;
    parallel::map(&file.servers, |at| Ok(keys::issue(&file.keys, Role::Server(at.server))?))?;
    parallel::map(&file.voters, |&voter| {
        let home = slot(dir, voter.0).dir;
        std::fs::create_dir_all(&home)?;
        let server = ServerFile::new(dir.join("cluster.toml"), voter, home.join("data"));
        server.save(home.join("server.toml"))?;
        chunkcast_server::init(&server)?;
        filler::fill(&server.data.join(VOTER_FOLDER), &file, settings.records)
    })?;
    Ok(file)
}

/// A voter's main function. Unlike a server of a [`Cluster`](crate::Cluster), it has no faults.
pub(crate) fn run_voter(dir: &Path, number: u16, stop: mpsc::Receiver<()>) -> Result<()> {
    let file = ServerFile::load(slot(dir, number).dir.join("server.toml"))?;
    let open = |path: &Path| Ok(Arc::new(RealDisk::open(path)?) as Arc<dyn Disk>);
    Ok(chunkcast_server::run(&file, open, stop)?)
}

/// Their threads end with this.
struct Claimants(Vec<(ServerId, Handle<Hand>)>);

impl Drop for Claimants {
    fn drop(&mut self) {
        self.0.iter().for_each(|(_, handle)| handle.stop());
    }
}

fn start_claimants(file: &ClusterFile, news: &mpsc::Sender<News>) -> Result<Claimants> {
    let (mut claimants, map) = (Claimants(Vec::new()), file.seed_map());
    let locations = &file.servers[file.voters.len()..];
    for locations in locations.chunks(locations.len().div_ceil(TROUPES)) {
        let (mut troupe, news) = (Vec::new(), news.clone());
        for &location in locations {
            let credential = file.credential(Role::Server(location.server))?;
            let driver = Driver::new(Endpoint::bind(file, &credential, EndpointConfig::default())?);
            claimants.0.push((location.server, driver.handle()));
            troupe.push((driver, Claimant::new(location, map.clone(), chunkcast_net::now())));
        }
        // Claimants whose driver fails leave their chunks undecided, which the report counts.
        let run = move || drop(troupe::run(troupe, &news));
        std::thread::Builder::new().name("claimants".into()).spawn(run)?;
    }
    Ok(claimants)
}

fn await_all_up(admin: &Client, file: &ClusterFile, voters: &[Slot]) -> Result<ClusterStatus> {
    let servers: Vec<_> = file.servers.iter().map(|at| at.server.0).collect();
    let began = Instant::now();
    loop {
        if let Some(status) = status(admin).filter(|status| takes_writes(status, &servers)) {
            return Ok(status);
        }
        if let Some(casualty) = voters.iter().find_map(Slot::take_casualty) {
            bail!("while waiting for the log to start, {casualty}");
        }
        ensure!(began.elapsed() < START_PATIENCE, "waited in vain for the log to start");
        interrupt::sleep(Duration::from_millis(20))?;
    }
}
