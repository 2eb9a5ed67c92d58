//! One writer's, reader's or operator's part of a workload, made through the public client.
//!
//! The host's own thread only keeps time and notes answers. Making, hashing and checking bytes
//! happen on worker threads, so that no call is late because another was large.

mod buffers;
pub(crate) mod series;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use chunkcast_check::{Content, Outcome, frame_of};
use chunkcast_client::{Client, ClusterFile, Error, Options, SenderCounters};
use chunkcast_wire::{ChunkId, Run};
use chunkcast_workload::{self as lab, Action, Host, Load, Payload, Request, Workload};
use rustix::process::Signal;
use signal_hook::iterator::Signals;
use tokio::runtime::Runtime;

use self::buffers::Buffers;
use crate::{Clock, block_on, parallel};

/// Kills a host's client, as a fault would. The process lives on, as it has the host's history.
pub(crate) const CRASH: Signal = Signal::USR1;
/// Gives such a host a new client.
pub(crate) const REVIVE: Signal = Signal::USR2;

/// More workers than this only wake each other, unless each has [`BYTES_PER_WORKER`] in flight.
const USUAL_WORKERS: usize = 4;
const BYTES_PER_WORKER: f64 = 8e6;
/// Each makes or checks, and hashes, about 4 GB/s.
const WORKERS_MAX: usize = 12;
/// Waking three threads for each call costs more than the call itself. So a writer with at least
/// this many writes a second starts them in rounds, [`ROUND`] apart. Waits still count from when
/// each write was due.
const ROUNDS_FROM_PER_S: f64 = 4000.0;
const ROUND: Duration = Duration::from_micros(500);
const LOOK_FOR_LOSS_EVERY: lab::Nanos = 200 * lab::MILLISECOND;
const ATTACH_PATIENCE: Duration = Duration::from_secs(60);

enum Event {
    Answer { token: u64, at: lab::Nanos, outcome: Outcome },
    Answers { frames: Vec<chunkcast_series::Ticket>, at: lab::Nanos, outcome: Outcome },
    Crash,
    Revive,
}

/// A client and the tasks that use it. Dropping it ends them all without a word to anybody.
struct Life {
    workers: Runtime,
    writers: Option<series::Writers>,
    readers: series::Readers,
    client: Client,
}

/// A host that is attached to the cluster and waits for the start.
pub struct Runner {
    cluster: ClusterFile,
    options: Options,
    load: Load,
    drain_end: lab::Nanos,
    workers: usize,
    works_in_rounds: bool,
    /// How many writers take turns in a run, if runs are series.
    series_hosts: Option<u32>,
    loss_file: Option<PathBuf>,
    life: Option<Life>,
    buffers: Buffers,
    events: (Sender<Event>, Receiver<Event>),
}

impl Runner {
    /// The host's place and rate bound are filled into `options`.
    pub fn attach(
        cluster: &ClusterFile,
        workload: &Workload,
        host: Host,
        options: Options,
    ) -> Result<Runner> {
        let writes = matches!(host, Host::Writer(_));
        let rate_limit_bits = workload.writer_bound_bits().filter(|_| writes);
        let place = (host != Host::Conductor).then(|| host.to_string());
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let sharers =
            if writes { workload.writers.count.into() } else { workload.clients().count() };
        let load = Load::new(workload, host).holding_its_buffer(options.memory_bytes as u64);
        let mut runner = Runner {
            cluster: cluster.clone(),
            options: Options {
                place,
                rate_limit_bits,
                share_transfers: workload.writers.share_transfers,
                ..options
            },
            load,
            drain_end: workload.drain_end_ns(),
            workers: ((cores + sharers / 2) / sharers).clamp(1, workers_wanted(workload, host)),
            works_in_rounds: writes
                && workload.writers.chunks_per_s
                    >= ROUNDS_FROM_PER_S * f64::from(workload.writers.count),
            series_hosts: workload.writers.series.then(|| workload.writers_per_run().into()),
            loss_file: None,
            life: None,
            buffers: Buffers::default(),
            events: mpsc::channel(),
        };
        let life = runner.be_born()?;
        // Any answer from the log shows that the client has found a voter and has the map.
        let probe = ChunkId::new("attach/probe")?;
        let began = Instant::now();
        loop {
            match block_on(life.client.with_timeout(ATTACH_PATIENCE).locate(probe.clone())) {
                Ok(_) | Err(Error::NotFound) => break,
                Err(error) if error.is_transient() && began.elapsed() < ATTACH_PATIENCE => {}
                Err(error) => return Err(error.into()),
            }
        }
        runner.life = Some(life);
        Ok(runner)
    }

    fn be_born(&self) -> Result<Life> {
        let workers =
            tokio::runtime::Builder::new_multi_thread().worker_threads(self.workers).build()?;
        let client = Client::connect(&self.cluster, self.options.clone())?;
        let writers = (self.series_hosts)
            .map(|hosts| series::Writers::new(client.clone(), hosts, self.events.0.clone()));
        Ok(Life { workers, writers, readers: Default::default(), client })
    }

    /// Lets faults reach this host by signal. It must be the only host of its process.
    pub(crate) fn accept_faults(&self) -> Result<()> {
        let mut signals = Signals::new([CRASH.as_raw(), REVIVE.as_raw()])?;
        let events = self.events.0.clone();
        let event = |signal| if signal == CRASH.as_raw() { Event::Crash } else { Event::Revive };
        std::thread::spawn(move || signals.forever().try_for_each(|it| events.send(event(it))));
        Ok(())
    }

    /// Ends the load of all the hosts that share `file`, once any of them has lost a frame.
    pub(crate) fn stop_at_loss(&mut self, file: PathBuf) {
        self.loss_file = Some(file);
    }

    fn look_for_loss(&mut self, now: lab::Nanos) -> Result<()> {
        let Some(file) = &self.loss_file else { return Ok(()) };
        if self.load.has_lost_frame() {
            std::fs::File::create(file)?;
        }
        if file.exists() {
            self.load.stop_at(now);
        }
        Ok(())
    }

    /// Makes each call when it is due, until the load has drained. [`Load::finish`] gives the record.
    pub fn run(mut self, clock: Clock) -> Result<(Load, SenderCounters)> {
        std::thread::sleep(clock.until(0));
        let mut look_at = 0;
        while !self.load.is_done(clock.now()) {
            if clock.now() >= look_at {
                self.look_for_loss(clock.now())?;
                look_at = clock.now() + LOOK_FOR_LOSS_EVERY;
            }
            let wake = match &mut self.life {
                Some(life) => {
                    while let Some(request) = self.load.next(clock.now()) {
                        if let (Some(writers), Action::Put(payload)) =
                            (&mut life.writers, request.action)
                        {
                            if let Some(refusal) = writers.put(&request, payload, clock)? {
                                self.load.answer(clock.now(), request.token, refusal);
                            }
                            continue;
                        }
                        let (client, buffers) = (life.client.clone(), self.buffers.clone());
                        life.workers.spawn(answer(
                            client,
                            buffers,
                            life.readers.clone(),
                            request,
                            clock,
                            self.events.0.clone(),
                        ));
                    }
                    self.load.wake_at()
                }
                None => self.drain_end,
            };
            let wait = if self.works_in_rounds {
                std::thread::sleep(ROUND);
                Duration::ZERO
            } else {
                clock.until(wake.min(look_at))
            };
            let mut next = self.events.1.recv_timeout(wait).ok();
            while let Some(event) = next {
                match event {
                    Event::Answer { token, at, outcome } => self.load.answer(at, token, outcome),
                    Event::Answers { frames, at, outcome } => {
                        let outcome = Arc::new(outcome);
                        frames.iter().for_each(|it| self.load.answer(at, it.tag, outcome.clone()));
                    }
                    Event::Crash => {
                        self.life = None;
                        self.load.abandon(clock.now());
                    }
                    Event::Revive if self.life.is_none() => self.life = Some(self.be_born()?),
                    Event::Revive => {}
                }
                next = self.events.1.try_recv().ok();
            }
        }
        self.load.abandon(clock.now());
        Ok((self.load, self.life.map(|life| life.client.counters()).unwrap_or_default()))
    }
}

fn workers_wanted(workload: &Workload, host: Host) -> usize {
    let Workload { writers, readers, .. } = workload;
    let in_flight = match host {
        Host::Writer(_) if writers.chunks_per_s == 0.0 => writers.in_flight,
        Host::Reader(_) => readers.in_flight,
        _ => 0,
    };
    let largest = writers.sizes.iter().map(|&(size, _)| size).max().unwrap_or(0);
    let bytes = f64::from(in_flight) * f64::from(largest);
    ((bytes / BYTES_PER_WORKER) as usize).clamp(USUAL_WORKERS, WORKERS_MAX)
}

/// Makes and hashes the payloads again, on many threads: a load may have had a hundred gigabytes.
pub(crate) fn contents(payloads: &[Payload]) -> Result<HashMap<Payload, Content>> {
    let buffers = Buffers::default();
    let shares = Vec::from_iter(payloads.chunks(payloads.len().div_ceil(WORKERS_MAX).max(1)));
    let hash = |&payload: &Payload| (payload, lab::content_of(&buffers.fill(payload)));
    let hashed = parallel::map(&shares, |share| Ok(Vec::from_iter(share.iter().map(hash))))?;
    Ok(hashed.into_iter().flatten().collect())
}

async fn answer(
    client: Client,
    buffers: Buffers,
    readers: series::Readers,
    request: Request,
    clock: Clock,
    events: Sender<Event>,
) {
    let Request { token, id, action, timeout } = request;
    let client = client.with_timeout(timeout);
    let outcome = match action {
        Action::Put(payload) => match client.put(id, buffers.fill(payload)).await {
            Ok(placement) => lab::acked(&placement),
            Err(failed) => refusal(failed.error),
        },
        Action::Get => match frame_of(id.as_str()) {
            Some((run, number)) => readers.read(&client, run, vec![number]).await.remove(0),
            None => get(&client, id).await,
        },
        Action::Locate => client
            .locate(id)
            .await
            .map_or_else(refusal, |it| lab::located(&it.record, it.confirmed)),
        Action::Retire => {
            let run = Run::new(id.as_str()).expect("a load names only valid runs");
            client.retire(run).await.map_or_else(refusal, |()| Outcome::Retired)
        }
    };
    // The host has stopped listening if its drain has ended.
    let _ = events.send(Event::Answer { token, at: clock.now(), outcome });
}

/// Reads a chunk and hashes it anew, trusting nothing of the client's own check.
pub(crate) async fn get(client: &Client, id: ChunkId) -> Outcome {
    client.get(id).await.map_or_else(refusal, |bytes| Outcome::Read(lab::content_of(&bytes)))
}

fn refusal(error: Error) -> Outcome {
    match error {
        Error::NotFound => Outcome::NotFound,
        Error::Unavailable | Error::Waiting(_) => Outcome::Unavailable,
        Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority => {
            Outcome::NoMajority
        }
        Error::Busy | Error::TooManyClients | Error::NoSpace => Outcome::Busy,
        Error::Conflict => Outcome::Conflict,
        Error::Retired => Outcome::Retired,
        other => Outcome::Failed(other.to_string()),
    }
}
