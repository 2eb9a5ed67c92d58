//! The shell around [`Cores`]: it carries out their jobs, and tells them the time and what came of each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use chunkcast_client::{Client, Error, Run, RunHold, RunStage};
use chunkcast_files::Files;
use chunkcast_wire::{REPORT_WRITES_EVERY, Time};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, is_closed};
use crate::cores::{Cores, Done, FAILED_POLL, File, Job, RETRY, ReadError, Write};
use crate::disk::{Disk, Lane};
use crate::folder::Left;
use crate::foreign::Foreign;
use crate::judging::Round;
use crate::names::{id_in, number_of};
use crate::seating::{self, Seating};
use crate::socket::Wishes;
use crate::spool::Spool;
use crate::storing::Keeper;
use crate::tally::Tally;
use crate::verdict::Verdict;
use crate::{lock, note, now, unix_seconds};

const UPDATE_HOLDS_EVERY: Duration = Duration::from_millis(100);
const LOOK_FOR_PEERS_EVERY: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Duration = Duration::from_secs(2);
/// Only a detector's latest series can be armed, and few detectors share a run.
const MAX_ARMED_SERIES: usize = 8;
/// Waking a thread costs more than removing a small file, so a further one starts only for a long queue.
const MAX_REMOVERS: usize = 4;
const REMOVALS_PER_REMOVER: usize = 64;

/// The spool's bound is the bound of the queue.
#[derive(Default)]
struct Removals {
    queue: VecDeque<File>,
    removers: usize,
}

pub struct Driver {
    cores: Mutex<Cores>,
    pub keeper: Keeper<Files>,
    seating: Seating,
    pub disk: Disk,
    pub wishes: Arc<Wishes>,
    /// Where the disk's jobs are begun. They would be late behind the work of the `writers`.
    spooler: Handle,
    /// Where messages are hashed and written.
    writers: Handle,
    removals: Mutex<Removals>,
    /// When the timer next wakes by itself.
    alarm_at: AtomicU64,
    alarm: Notify,
    /// Says that there may be room for a message now.
    pub progress_made: Notify,
    /// The cluster has answered since the start.
    has_met_cluster: AtomicBool,
    pub foreign: Mutex<Foreign>,
    pub tally: Mutex<Tally>,
}

impl Driver {
    pub fn start(
        cores: Cores,
        files: Files,
        disk: Disk,
        wishes: Arc<Wishes>,
        [spooler, writers]: [Handle; 2],
    ) -> Arc<Driver> {
        let driver = Arc::new(Driver {
            cores: Mutex::new(cores),
            keeper: Keeper::new(files, disk.place.run.clone()),
            seating: Seating::default(),
            disk,
            wishes,
            spooler,
            writers,
            removals: Mutex::default(),
            alarm_at: AtomicU64::new(0),
            alarm: Notify::new(),
            progress_made: Notify::new(),
            has_met_cluster: AtomicBool::new(false),
            foreign: Mutex::default(),
            tally: Mutex::default(),
        });
        driver.spooler.spawn(driver.clone().keep_time());
        driver.spooler.spawn(driver.clone().keep_holds());
        driver.spooler.spawn(driver.clone().hold_armed_series());
        driver.spooler.spawn(driver.clone().keep_reporting());
        driver.spooler.spawn(driver.clone().keep_following_mount());
        driver.spooler.spawn(driver.clone().keep_sweeping());
        driver.writers.spawn(driver.clone().keep_sending_foreign());
        driver.spooler.spawn(driver.clone().meet_cluster());
        driver.spooler.spawn(driver.clone().inherit_from_cluster());
        driver
    }

    pub fn client(&self) -> &Client {
        self.keeper.cluster.client()
    }

    /// For a call that gives the cores no new work.
    pub fn cores(&self) -> MutexGuard<'_, Cores> {
        lock(&self.cores)
    }

    /// Makes a call of the cores, and begins the jobs that follow from it.
    pub fn change<T>(self: &Arc<Self>, call: impl FnOnce(&mut Cores, Time) -> T) -> T {
        let (outcome, jobs) = self.decide(call);
        jobs.into_iter().for_each(|job| self.begin(job));
        outcome
    }

    fn decide<T>(&self, call: impl FnOnce(&mut Cores, Time) -> T) -> (T, Vec<Job>) {
        let (mut cores, now) = (self.cores(), now());
        let outcome = call(&mut cores, now);
        let (jobs, deadline) = (cores.advance(now), cores.next_deadline());
        if deadline.0 < self.alarm_at.fetch_min(deadline.0, Relaxed) {
            self.alarm.notify_one();
        }
        (outcome, jobs)
    }

    /// The jobs that most messages need each have a way that wakes few threads and copies little.
    fn begin(self: &Arc<Self>, job: Job) {
        let driver = self.clone();
        match job {
            Job::Write(write) => drop(self.writers.spawn(driver.write(write))),
            Job::Add { .. } => drop(self.spooler.spawn_blocking(move || driver.add_all(job))),
            Job::Remove(file) => {
                let mut removals = lock(&self.removals);
                removals.queue.push_back(file);
                let wanted = removals.queue.len().div_ceil(REMOVALS_PER_REMOVER);
                if removals.removers < wanted.min(MAX_REMOVERS) {
                    removals.removers += 1;
                    drop(removals);
                    self.spooler.spawn_blocking(move || driver.remove_all());
                }
            }
            _ => {
                drop(self.spooler.spawn(async move { driver.finish(driver.carry_out(job).await) }))
            }
        }
    }

    async fn write(self: Arc<Self>, write: Write) {
        let written = self.keeper.store(&write.id, &write.message, unix_seconds()).await;
        self.finish(Done::Written(write, written));
    }

    /// This waits for the disk, and goes on with the next message for as long as one waits. The cores
    /// bound how many such threads there are.
    fn add_all(self: Arc<Self>, first: Job) {
        let mut next = Some(first);
        while let Some(Job::Add { key, id, message }) = next.take() {
            let file = self.spool().add(&id, &message);
            let file = file.inspect_err(|it| self.report_spool_error("write a message", it)).ok();
            let ((), jobs) = self.decide(|cores, now| cores.finish(now, Done::Added { key, file }));
            for job in jobs {
                match job {
                    Job::Add { .. } if next.is_none() => next = Some(job),
                    _ => self.begin(job),
                }
            }
        }
        self.progress_made.notify_one();
    }

    /// This waits for the disk.
    fn remove_all(self: Arc<Self>) {
        let next = || {
            let mut removals = lock(&self.removals);
            let file = removals.queue.pop_front();
            removals.removers -= usize::from(file.is_none());
            file
        };
        while let Some(file) = next() {
            let removed = self.spool().remove(&file);
            let removed = removed.inspect_err(|it| self.report_spool_error("remove a message", it));
            self.finish(Done::Removed { file, is_gone: removed.is_ok() });
        }
    }

    fn spool(&self) -> &Spool {
        self.disk.spool.get().expect("the cores give it no job until it is open")
    }

    /// Whether a message could go anywhere but into memory.
    pub fn has_a_place(&self) -> bool {
        self.disk.spool.get().is_some() || self.has_met_cluster.load(Relaxed)
    }

    pub async fn seat(&self, series: &str) -> Result<String, Error> {
        self.seating.seat(&self.keeper.cluster, &*self.wishes, series).await
    }

    pub async fn announce(self: Arc<Self>, token: String) {
        for failures in 0.. {
            match seating::announce(&self.keeper.cluster, self.run().stem(), &token).await {
                Err(error) if !is_closed(&error) && self.stands(&token) => pause(failures).await,
                _ => return,
            }
        }
    }

    /// A receiver that is behind gets no proof, so it asks for one as soon as another has connected.
    pub async fn keep_proving(self: Arc<Self>, token: String) {
        while self.stands(&token) {
            drop(self.prove(&token).await);
            sleep(LOOK_FOR_PEERS_EVERY).await;
        }
    }

    pub async fn prove(&self, token: &str) -> Result<BTreeSet<String>, Error> {
        self.seating.prove(&self.keeper.cluster, &*self.wishes, self.run().stem(), token).await
    }

    pub fn stands(&self, token: &str) -> bool {
        self.wishes.proofs.borrow().contains_key(token)
    }

    /// Looks at the series that are due, and reports the verdicts that are new.
    pub async fn check(
        self: &Arc<Self>,
        is_stopping: bool,
        report: &mut impl FnMut(Verdict),
    ) -> Result<(), Error> {
        let (cores, cluster, seating) = (&self.cores, &self.keeper.cluster, &self.seating);
        let round = Round { cores, cluster, seating, detector: &*self.wishes, is_stopping };
        let mut given = Vec::new();
        let report = |verdict: Verdict| {
            given.push(verdict.clone());
            report(verdict);
        };
        let outcome = round.run(now, report).await;
        for verdict in given {
            drop(self.tell_peers(&verdict).await);
        }
        self.change(|_, _| outcome)
    }

    /// Opens the spool, and starts to send what was left in it. This tries for as long as the disk
    /// fails. If it `may_give_up`, it does so when the folder is a wrong choice.
    pub async fn open_spool(self: Arc<Self>, may_give_up: bool) -> io::Result<()> {
        loop {
            let driver = self.clone();
            let open = move || {
                let (spool, left) = Spool::open(&driver.disk.place)?;
                driver.inherit(&Arc::new(spool), left);
                Ok(())
            };
            match spawn_blocking(open).await? {
                Err(error) if !may_give_up || !is_wrong_folder(&error) => {
                    self.report_spool_error("open the spool", &error);
                }
                outcome => return outcome,
            }
            sleep(FAILED_POLL).await;
        }
    }

    /// If a disk has been mounted over the spool, moves the spool onto it.
    pub async fn follow_mount(self: &Arc<Self>) -> io::Result<()> {
        let driver = self.clone();
        let follow = move |spool: &Spool| {
            if let Some(left) = spool.follow_path()? {
                driver.inherit(driver.disk.spool.get().expect("it is open"), left);
            }
            spool.uncover()
        };
        self.disk.run(Lane::Note, follow).await
    }

    /// Takes over what the receivers of this spool have left that ended after this one began.
    pub async fn sweep(self: &Arc<Self>) -> io::Result<()> {
        let driver = self.clone();
        let sweep = move |spool: &Spool| {
            match spool.sweep()? {
                left if left.own.is_empty() => driver.follow_foreign(left.foreign),
                left => driver.inherit(driver.disk.spool.get().expect("it is open"), left),
            }
            Ok(())
        };
        self.disk.run(Lane::Sweep, sweep).await
    }

    pub fn run(&self) -> &Run {
        &self.disk.place.run
    }

    /// This waits for the disk.
    fn inherit(self: &Arc<Self>, spool: &Arc<Spool>, left: Left) {
        let inheritance = spool.adopt(&left);
        let count = inheritance.files.len();
        self.follow_foreign(left.foreign);
        // Both happen at once, so that the spool never looks open and empty.
        self.change(|cores, now| {
            self.disk.spool.get_or_init(|| spool.clone());
            cores.inherit_spool(now, inheritance);
        });
        self.progress_made.notify_one();
        if count > 0 {
            tracing::info!("sending {count} messages that were left in the spool");
            let driver = self.clone();
            self.spooler.spawn(async move {
                driver.on_disk(Lane::Probe, "sync", Spool::sync_adopted).await;
            });
        }
    }

    fn finish(self: &Arc<Self>, done: Done) {
        self.change(|cores, now| cores.finish(now, done));
        self.progress_made.notify_one();
    }

    async fn carry_out(&self, job: Job) -> Done {
        match job {
            Job::Write(_) | Job::Add { .. } | Job::Remove(_) => unreachable!("see `begin`"),
            Job::Seat(series) => Done::Seated { seat: self.seat(&series).await, series },
            Job::NoteInCluster { series, id } => {
                let outcome = note::put(&self.keeper.cluster, id.clone(), &series).await;
                Done::NotedInCluster { series, id, outcome }
            }
            Job::Sync(all) => {
                let (keys, files): (Vec<_>, Vec<_>) = all.into_iter().unzip();
                let synced = self.disk.run(Lane::Sync, move |it| Ok(it.sync(&files))).await;
                let (are_synced, outcome) =
                    synced.unwrap_or_else(|it| (vec![false; keys.len()], Err(it)));
                outcome.unwrap_or_else(|error| self.report_spool_error("sync", &error));
                Done::Synced(keys.into_iter().zip(are_synced).collect())
            }
            Job::Read { key, file } => {
                let read = self.disk.run(Lane::Read, move |spool| spool.read(&file)).await;
                let classify = |error: io::Error| match error.kind() {
                    ErrorKind::InvalidData | ErrorKind::NotFound => {
                        ReadError::Damaged(error.to_string())
                    }
                    _ => {
                        self.report_spool_error("read a message", &error);
                        ReadError::Failed(error.to_string())
                    }
                };
                Done::Read { key, outcome: read.map_err(classify) }
            }
            Job::MarkDamaged(file) => {
                // If this fails, the next receiver reports the file again.
                let copy = file.clone();
                let marked = self.disk.run(Lane::Rename, move |spool| spool.mark_damaged(&copy));
                Done::Removed { file, is_gone: marked.await.is_ok() }
            }
            Job::NoteInSpool(series) => {
                let copy = series.clone();
                let noted =
                    self.on_disk(Lane::Note, "write a note", move |it| it.note_series(&copy));
                Done::NotedInSpool { series, is_kept: noted.await.is_some() }
            }
            Job::ForgetInSpool(series) => {
                self.on_disk(Lane::Note, "remove a note", move |it| it.forget_series(&series))
                    .await;
                Done::Tidied
            }
            Job::SetLastEnded(series) => {
                let set = move |spool: &Spool| spool.set_last_ended(series.as_deref());
                self.on_disk(Lane::Note, "write a note", set).await;
                Done::Tidied
            }
            Job::Probe => {
                self.on_disk(Lane::Probe, "sync", Spool::probe).await;
                Done::Probed
            }
        }
    }

    /// `None` if the work has failed, which is reported.
    async fn on_disk<T: Send + 'static>(
        &self,
        lane: Lane,
        action: &str,
        work: impl FnOnce(&Spool) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        self.disk.run(lane, work).await.inspect_err(|it| self.report_spool_error(action, it)).ok()
    }

    /// A full disk fails every message, so the log gets the 1st, 2nd, 4th, 8th error and so on.
    fn report_spool_error(&self, action: &str, error: &io::Error) {
        let (count, root) = (self.cores().spool_failed(), self.disk.place.root.display());
        if count.is_power_of_two() {
            tracing::error!(count, "cannot {action} in {root}: {error}");
        }
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            self.change(|_, _| self.alarm_at.store(u64::MAX, Relaxed));
            self.progress_made.notify_one();
            // The change has left a permit, which this takes.
            self.alarm.notified().await;
            let wait = Time(self.alarm_at.load(Relaxed)) - now();
            let _ = timeout(wait, self.alarm.notified()).await;
        }
    }

    /// Keeps `tier` from sealing a series that may get more messages.
    async fn keep_holds(self: Arc<Self>) {
        let mut holds = BTreeMap::<String, Option<RunHold>>::new();
        loop {
            let in_use = self.cores().in_use(now());
            holds.retain(|series, _| in_use.contains(series));
            for series in in_use {
                let hold = |it: &String| Run::new(it).ok().map(|run| self.client().hold(run));
                holds.entry(series).or_insert_with_key(hold);
            }
            sleep(UPDATE_HOLDS_EVERY).await;
        }
    }

    /// A series may have been armed before this receiver started. The first message shows whether it was.
    async fn hold_armed_series(self: Arc<Self>) {
        let mut holds = Vec::new();
        for failures in 0.. {
            match self.hold_unended(&mut holds).await {
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                _ => break,
            }
        }
        while self.cores().counts().received == 0 {
            sleep(FAILED_POLL).await;
        }
        sleep(2 * UPDATE_HOLDS_EVERY).await;
    }

    async fn hold_unended(&self, holds: &mut Vec<RunHold>) -> Result<(), Error> {
        let (mut latest, mut after) = (Vec::new(), None);
        loop {
            let page = self.client().runs_as_logged(Some(self.run().clone()), after).await?;
            latest.extend(page.runs.into_iter().filter(|it| number_of(it.run.stem()).is_some()));
            latest.sort_by_key(|it| std::cmp::Reverse(it.first_commit));
            latest.truncate(MAX_ARMED_SERIES);
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        holds.clear();
        for series in latest.into_iter().filter(|it| it.stage == RunStage::Open) {
            if !Cluster::exists(&self.keeper.cluster, id_in(series.run.stem(), "end")).await? {
                holds.push(self.client().hold(series.run));
            }
        }
        Ok(())
    }

    /// Messages in the spool are late, however quickly each is written once its turn has come.
    async fn keep_reporting(self: Arc<Self>) {
        loop {
            let queued = self.cores().queued();
            self.client().report_queue(queued);
            sleep(REPORT_WRITES_EVERY / 2).await;
        }
    }

    async fn keep_following_mount(self: Arc<Self>) {
        loop {
            sleep(FAILED_POLL).await;
            if self.disk.spool.get().is_some()
                && let Err(error) = self.follow_mount().await
            {
                self.report_spool_error("move the spool to where its path leads", &error);
            }
        }
    }

    async fn keep_sweeping(self: Arc<Self>) {
        loop {
            sleep(SWEEP_EVERY).await;
            if self.disk.spool.get().is_some()
                && let Err(error) = self.sweep().await
            {
                self.report_spool_error("look for other receivers' messages", &error);
            }
        }
    }

    async fn meet_cluster(self: Arc<Self>) {
        for failures in 0.. {
            match self.client().locate(self.run().first_id()).await {
                Err(error) if error.is_transient() => pause(failures).await,
                _ => return self.has_met_cluster.store(true, Relaxed),
            }
        }
    }

    async fn inherit_from_cluster(self: Arc<Self>) {
        let inherit =
            |series: &str, id| self.change(|it, now| it.inherit_from_cluster(now, series, id));
        for failures in 0.. {
            match note::read_all(&self.keeper.cluster, self.run(), inherit).await {
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                _ => return,
            }
        }
    }
}

pub async fn pause(failures: u32) {
    let pause = RETRY.pause(failures, &mut rand::rng());
    sleep(pause).await;
}

/// Whether the error comes from the choice of the folder, and not from the state of its disk.
fn is_wrong_folder(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied};
    [AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied]
        .contains(&error.kind())
}
