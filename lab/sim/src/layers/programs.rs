//! The programs that users would write: each tries again after an error that is transient.

use std::cell::RefCell;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use chunkcast_client::{Client, Cursor, Error as ClusterError, RunStage};
use chunkcast_files::{Files, IfPresent};
use chunkcast_groups::{Item, Options, Worker};
use chunkcast_series::{Description, Error, Series, WriterOptions};
use chunkcast_tier::{Policy, Tier};
use chunkcast_wire::ChunkId;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::TICK;
use super::judge::{Judge, Kind, RunPlan, Wrong};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The longest is longer than `tier` lets an idle run stay open.
const WRITERS_PAUSES_MS: [u64; 6] = [0, 0, 30, 400, 2000, 9000];
/// Those of a writer that holds nothing are all shorter.
const STEADY_PAUSES_MS: [u64; 2] = [400, 900];
const WORKERS_PAUSES_MS: [u64; 4] = [0, 0, 200, 1500];

#[derive(Clone, Copy)]
pub struct TierPlan {
    pub places: &'static [&'static str],
    pub archive_after_s: u32,
    pub evicts: bool,
    pub calendar: Duration,
}

#[derive(Clone)]
pub enum Program {
    Write(RunPlan),
    Follow(RunPlan),
    Work(RunPlan),
    /// With its host's calendar at the start of the trial, since 1970.
    Tier(Policy, Duration),
    /// Reads each run once it has come to its stage.
    Audit(Vec<(RunPlan, RunStage)>),
}

impl Program {
    /// `root` stands for `/`.
    pub fn tier(root: &Path, plan: TierPlan) -> Program {
        let TierPlan { places, archive_after_s, evicts, calendar } = plan;
        let eviction = format!("evict_after_s = {}", archive_after_s + 1);
        let places = Vec::from_iter(places.iter().map(|it| format!("/{it}")));
        let policy = format!(
            "every_s = 1\n[[rule]]\nruns = '*'\narchive = {places:?}\nsystem_disk = true\n\
             scrub_every_s = 0\narchive_after_s = {archive_after_s}\n{}",
            if evicts { &eviction } else { "" }
        );
        let path = root.join("policy.toml");
        std::fs::write(&path, policy).expect("the folder is ours");
        Program::Tier(Policy::load(&path).expect("the policy is valid"), calendar)
    }

    pub async fn run(&self, client: Client, judge: &RefCell<Judge>) {
        let files = Files::new(client.clone());
        let user = |plan| User { client: &client, files: &files, plan, judge };
        let (name, ended) = match self {
            Program::Write(plan) => ("a writer", user(plan).write().await),
            Program::Follow(plan) => ("a follower", user(plan).follow().await),
            Program::Work(plan) => ("a worker", user(plan).work().await),
            Program::Tier(policy, calendar) => {
                let (at_start, began) =
                    (*calendar + Duration::from_nanos(judge.borrow().now), Instant::now());
                let tier = Tier::new(client.clone(), policy.clone(), Arc::default());
                let tier = tier.with_calendar(move || UNIX_EPOCH + at_start + began.elapsed());
                ("tier", Err(tier.run().await.into()))
            }
            Program::Audit(runs) => {
                for (plan, stage) in runs {
                    user(plan).audit(*stage).await;
                }
                return judge.borrow_mut().on_audit_waiting(None);
            }
        };
        if let Err(error) = ended {
            judge.borrow_mut().breach(Wrong::Refused(format!("{name} was told {error}")));
        }
    }
}

async fn retry<T, E: Into<Error>>(mut call: impl AsyncFnMut() -> Result<T, E>) -> Result<T, Error> {
    loop {
        match call().await.map_err(Into::into) {
            Err(error) if error.is_transient() => {
                tracing::debug!("tries again after {error}");
                sleep(RETRY_PAUSE).await;
            }
            ended => return ended,
        }
    }
}

struct User<'a> {
    client: &'a Client,
    files: &'a Files,
    plan: &'a RunPlan,
    judge: &'a RefCell<Judge>,
}

impl User<'_> {
    async fn pause(&self, choices_ms: &[u64]) {
        let pause = self.client.draw(|dice| *choices_ms.choose(dice).expect("there are some"));
        sleep(Duration::from_millis(pause)).await;
    }

    /// After a restart, it writes again whatever has no acknowledgement.
    async fn write(&self) -> Result<(), Error> {
        if self.judge.borrow_mut().is_written(self.plan) {
            return Ok(());
        }
        let written = match self.plan.kind {
            Kind::Files => self.write_files().await,
            Kind::Series { block_frames } => self.write_series(block_frames).await,
        };
        self.judge.borrow_mut().on_written(self.plan);
        match written {
            Err(Error::Cluster(ClusterError::Sealed)) => {
                self.judge.borrow_mut().on_sealed(self.plan);
                Ok(())
            }
            written => written,
        }
    }

    fn unwritten(&self) -> Vec<(u64, u16)> {
        let done = self.judge.borrow_mut().acknowledged(self.plan);
        let all = (0..self.plan.items).flat_map(|it| (0..self.plan.modules).map(move |m| (it, m)));
        all.filter(|part| !done.contains(part)).collect()
    }

    async fn write_files(&self) -> Result<(), Error> {
        let _hold = self.plan.is_held.then(|| self.client.hold(self.plan.run()));
        for (item, _) in self.unwritten() {
            let (id, bytes) = (self.plan.file_id(item), self.plan.bytes(item, 0));
            match item % 3 {
                2 if self.plan.is_held => {
                    retry(async || self.put_in_parts(&id, &bytes).await).await?
                }
                _ => {
                    retry(async || self.files.put(id.clone(), bytes.clone()).await.map(drop))
                        .await?
                }
            }
            self.judge.borrow_mut().on_acknowledged(self.plan, item, 0);
            self.pause(if self.plan.is_held { &WRITERS_PAUSES_MS } else { &STEADY_PAUSES_MS })
                .await;
        }
        Ok(())
    }

    /// It stores a part, a list and a manifest, as for a file that is larger than a chunk.
    async fn put_in_parts(&self, id: &ChunkId, bytes: &[u8]) -> Result<(), ClusterError> {
        let mut parts = self.files.part_writer(id.clone())?;
        parts.write(bytes).await?;
        self.files.commit(id.clone(), &parts.finish().await?, IfPresent::Succeed).await.map(drop)
    }

    async fn write_series(&self, block_frames: u32) -> Result<(), Error> {
        let (plan, hold) = (self.plan, self.client.hold(self.plan.run()));
        let description = Description { modules: plan.modules, block_frames, ..Default::default() };
        let create = async || Series::create(self.client, plan.run(), description.clone()).await;
        let (series, (sender, answered)) = (retry(create).await?, mpsc::channel());
        let on_answers = move |answers| _ = sender.send(answers);
        let writer = series.writer_on(Handle::current(), WriterOptions::default(), on_answers);
        // The writer has a hold of its own.
        drop(hold);
        while let mut burst = self.unwritten()
            && !burst.is_empty()
        {
            burst.truncate(self.client.draw(|dice| dice.random_range(1..12)));
            for &(item, module) in &burst {
                writer.put(module, item, &plan.bytes(item, module), 0)?;
            }
            let (mut open, mut refusal) = (burst.len(), None);
            while open > 0 {
                sleep(TICK).await;
                writer.turn();
                for answers in answered.try_iter() {
                    open -= answers.frames.len();
                    let (mut judge, module) = (self.judge.borrow_mut(), answers.module);
                    let frames = answers.frames.iter();
                    match answers.result {
                        Ok(_) => {
                            frames.for_each(|it| judge.on_acknowledged(plan, it.number, module))
                        }
                        Err(error) if error.is_transient() => {}
                        Err(error) => refusal = Some(error),
                    }
                }
            }
            refusal.map_or(Ok(()), Err)?;
            self.pause(&WRITERS_PAUSES_MS).await;
        }
        retry(async || series.end(plan.items).await).await
    }

    fn compare(&self, item: u64, parts: &[Bytes]) {
        self.judge.borrow_mut().on_read(self.plan, item, parts == self.plan.parts(item));
    }

    async fn read_file(&self, id: &ChunkId) -> Result<u64, Error> {
        let bytes = retry(async || self.files.get(id.clone()).await).await?;
        let item = self.plan.item_of(id).unwrap_or(u64::MAX);
        self.compare(item, &[bytes]);
        Ok(item)
    }

    async fn follow(&self) -> Result<(), Error> {
        let run = self.plan.run();
        self.judge.borrow_mut().on_new_follower(self.plan);
        if self.plan.kind == Kind::Files {
            let start = async || self.files.follow(run.prefix(), Cursor::Oldest).await;
            let mut follower = retry(start).await?;
            while let Some(commit) = follower.next(None).await? {
                let item = self.read_file(&commit.id).await?;
                self.judge.borrow_mut().on_followed(self.plan, item, follower.may_repeat());
            }
            return Ok(());
        }
        let mut follower = loop {
            match retry(async || Series::of_run(self.client, &run).await).await? {
                Some(series) => break series.follow(0),
                None => sleep(RETRY_PAUSE).await,
            }
        };
        while let Some(frame) = retry(async || follower.next().await).await? {
            self.compare(frame.number, &frame.modules);
            self.judge.borrow_mut().on_followed(self.plan, frame.number, false);
        }
        Ok(())
    }

    async fn work(&self) -> Result<(), Error> {
        let run = self.plan.run();
        let patience = Duration::from_secs(self.client.draw(|dice| dice.random_range(2..=10)));
        let options = Options { patience, ..Options::default() };
        let join = async || Worker::join(self.client, &run, "group", options).await;
        let mut worker = retry(join).await?;
        while let Some(delivery) = retry(async || worker.next(None).await).await? {
            let item = match &delivery.item {
                Item::Chunk(id) => self.read_file(id).await?,
                Item::Frame(frame) => {
                    self.compare(frame.number, &frame.modules);
                    frame.number
                }
            };
            self.judge.borrow_mut().on_dealt(self.plan, item, delivery.is_redelivery);
            self.pause(&WORKERS_PAUSES_MS).await;
            self.judge.borrow_mut().on_worked(self.plan, item);
            worker.acks().ack([delivery.ticket]);
        }
        Ok(())
    }

    async fn audit(&self, stage: RunStage) {
        let (run, parts) = (self.plan.run(), self.judge.borrow_mut().acknowledged(self.plan));
        if parts.is_empty() {
            return;
        }
        let waits = |wrong| self.judge.borrow_mut().on_audit_waiting(Some(wrong));
        waits(Wrong::Stuck(format!("tier has not brought {run} to the stage {stage:?}")));
        let has_come = |now: RunStage| now >= stage;
        while !self.client.run_state(run.clone()).await.is_ok_and(|it| has_come(it.summary.stage)) {
            sleep(RETRY_PAUSE).await;
        }
        for (item, module) in parts {
            let wrong = |why| Wrong::Unreadable(format!("item {item} of {run} {why}"));
            waits(wrong("stays unavailable".into()));
            let read = async || match self.plan.kind {
                Kind::Files => Ok(self.files.get(self.plan.file_id(item)).await?),
                _ => Series::open(self.client, run.clone()).await?.get(module, item).await,
            };
            let read = retry(read).await;
            let mut judge = self.judge.borrow_mut();
            match read {
                Ok(bytes) => judge.on_read(self.plan, item, bytes == self.plan.bytes(item, module)),
                Err(error) => judge.breach(wrong(format!("is denied: {error}"))),
            }
        }
    }
}
