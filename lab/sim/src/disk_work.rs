//! The time that a machine's disk takes.
//!
//! Work takes effect when its time is over. A crash before then runs a random part of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_server::JobDone;
use chunkcast_store::{
    Failure, Job, LIGHT_SHARE, MAX_WRITE_BYTES, jobs_passed, read_lanes_for, write_lanes_for,
};
use chunkcast_voter::{VoterInput, WORKERS, Work};
use chunkcast_wire::{Chunk, Core, DiskClass, DiskNumber, Time};
use chunkcast_workload::{Host, mix};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::costs::Cost;
use crate::hard_disk::{FIRST_ARM, HardDisks};
use crate::machine::Machine;
use crate::process::{Due, Pid, Program};
use crate::world::World;

/// As in the store's own workers, so that a note or a lookup never stands behind megabytes. Each
/// worker has the disk's whole speed, which its threads share.
const KEEPS: usize = 0;
pub const CHANGES: usize = 1;
pub const READS: usize = 2;
const LOOKUPS: usize = 3;
/// A [`Due::Disk`] numbers the first threads of all workers, then their second threads, and so on.
const JOB_WORKERS: usize = 4;
/// By worker. A chunk is synced in its segment, and then in the journal.
const SYNCS: [u32; JOB_WORKERS] = [2, 1, 0, 0];

const MAX_BATCH_BYTES: u64 = MAX_WRITE_BYTES as u64;
/// Of smaller batches a worker has only one under way, as in the store.
const LIGHT_BYTES: u64 = MAX_BATCH_BYTES / LIGHT_SHARE as u64;
const ACCESS_TIME: Duration = Duration::from_micros(30);
/// A lookup in a voter's table takes up to this long, as if little of it were cached.
const MAX_SEEK_TIME: Duration = Duration::from_micros(100);
/// One batch of lookups in so many waits for up to this long more, so that others overtake it, and
/// commits and checkpoints happen meanwhile.
const SLOW_LOOKUPS: (u32, Duration) = (256, Duration::from_millis(20));

#[derive(Default)]
pub struct Queues {
    jobs: [JobWorker; JOB_WORKERS],
    pub hard_disks: HardDisks,
    /// In each of the voter's workers, the first is under way.
    pub work: [VecDeque<Work>; WORKERS],
}

pub struct Task {
    pub tag: u64,
    pub disk: DiskNumber,
    pub job: Job,
}

impl Task {
    /// The whole copy that the job reads or writes, with the task's tag.
    fn checked_copy(&self) -> Option<(u64, Chunk)> {
        match &self.job {
            Job::Keep { chunk, .. } | Job::Verify(chunk) | Job::Read(chunk) => {
                Some((self.tag, chunk.clone()))
            }
            _ => None,
        }
    }
}

/// A machine's disks share each worker.
#[derive(Default)]
struct JobWorker {
    waiting: VecDeque<Task>,
    /// The batch of each thread that has started.
    under_way: Vec<Vec<Task>>,
    /// When the disk will have moved their bytes.
    moved_at: Time,
}

fn bytes_of<'a>(tasks: impl IntoIterator<Item = &'a Task>) -> impl Iterator<Item = u64> {
    tasks.into_iter().map(|task| worker_and_bytes(&task.job).1)
}

impl JobWorker {
    /// Gives an idle thread the next batch. Returns that thread's number.
    fn start_batch(&mut self, threads: usize) -> Option<usize> {
        let mut left = MAX_BATCH_BYTES;
        self.under_way.resize_with(threads, Vec::new);
        let thread = self.under_way.iter().position(Vec::is_empty)?;
        let sizes = bytes_of(&self.waiting)
            .map_while(|bytes| (left > 0).then(|| left = left.saturating_sub(bytes)));
        let jobs = sizes.count();
        let is_light =
            |batch: &Vec<Task>| !batch.is_empty() && bytes_of(batch).sum::<u64>() < LIGHT_BYTES;
        if jobs == 0 || MAX_BATCH_BYTES - left < LIGHT_BYTES && self.under_way.iter().any(is_light)
        {
            return None;
        }
        self.under_way[thread].extend(self.waiting.drain(..jobs));
        Some(thread)
    }
}

pub fn worker_and_bytes(job: &Job) -> (usize, u64) {
    match job {
        Job::Keep { .. } | Job::WriteAhead { .. } => (KEEPS, job.new_bytes() as u64),
        Job::Note(_)
        | Job::NoteAt(..)
        | Job::SavePosition(_)
        | Job::Free(_)
        | Job::Retire(_)
        | Job::SaveIdentity(_)
        | Job::SaveMap(_)
        | Job::SaveScrubCursor(_)
        | Job::SaveServed(_)
        | Job::SaveLogBinding { .. } => (CHANGES, 0),
        Job::Verify(chunk) | Job::Read(chunk) => (READS, chunk.size.into()),
        Job::ReadSlice(_, slice) => (READS, slice.whole_subtrees().len() as u64),
        Job::Lookup(_)
        | Job::CheckMark(_)
        | Job::ReadCatalogue { .. }
        | Job::List { .. }
        | Job::Walk { .. }
        | Job::Measure => (LOOKUPS, 0),
    }
}

impl Machine {
    /// Each disk's share is one batch.
    fn run_tasks(&mut self, mut tasks: Vec<Task>) -> Vec<JobDone> {
        let mut done = Vec::new();
        for (number, disk) in (0..).zip(&mut self.chunks) {
            let own = tasks.extract_if(.., |task| task.disk == number);
            let (tags, jobs): (Vec<u64>, Vec<Job>) = own.map(|task| (task.tag, task.job)).unzip();
            if !jobs.is_empty() {
                let results = tags.into_iter().zip(disk.run(jobs));
                done.extend(results.map(|(tag, result)| JobDone { tag, result }));
            }
        }
        done
    }

    /// Runs the work that is under way, on folders that have been told to fail in the middle of it.
    pub fn run_work_under_way(&mut self) {
        let jobs = self.queues.jobs.iter_mut().flat_map(|worker| worker.under_way.drain(..));
        let arms = self.queues.hard_disks.values_mut().flat_map(|disk| disk.under_way.drain(..));
        let tasks = jobs.flatten().chain(arms).collect();
        self.run_tasks(tasks);
        if let Some((_, disk)) = &self.voter {
            for work in self.queues.work.iter_mut().filter_map(VecDeque::pop_front) {
                disk.run(work);
            }
        }
    }
}

impl World {
    pub fn submit_job(&mut self, number: u16, pid: Pid, task: Task) {
        let Some(task) = self.submit_to_arm(number, pid, task) else { return };
        let (worker, _) = worker_and_bytes(&task.job);
        let waiting = &mut self.machine(number).queues.jobs[worker].waiting;
        let passed = jobs_passed(waiting.iter().map(|it| it.job.turn()), task.job.turn());
        waiting.insert(waiting.len() - passed, task);
        self.start_jobs(number, pid, worker);
    }

    pub fn submit_work(&mut self, number: u16, pid: Pid, work: Work) {
        let worker = work.worker();
        let queue = &mut self.machine(number).queues.work[worker];
        queue.push_back(work);
        if queue.len() == 1 {
            self.start_work(number, pid, worker);
        }
    }

    fn start_work(&mut self, number: u16, pid: Pid, worker: usize) {
        let Some(work) = self.machine(number).queues.work[worker].front() else { return };
        let (seeks, mut bill) = (work.seeks(), self.processors.new_bill());
        let Some(seeks) = seeks else {
            bill.add(Cost::LogWrite, 1);
            let takes = match self.machine(number).chunks[0].class {
                DiskClass::Flash => self.device_time(number, 0, 1),
                DiskClass::Hard => self.arm_time(number, 0, 1, 0),
            };
            return self.start_worker(pid, &bill, Some((takes, Due::Disk(worker))));
        };
        // These dice are apart, so that one lookup more does not change every later draw of the run.
        let place = [self.workload.seed, self.now.0, number.into(), worker as u64];
        let mut dice = SmallRng::seed_from_u64(mix(&place));
        let (one_in, wait) = SLOW_LOOKUPS;
        let longest = MAX_SEEK_TIME * seeks as u32 + wait * dice.random_ratio(1, one_in).into();
        let takes = longest.mul_f64(dice.random::<f64>() / self.machine(number).disk_speed);
        bill.add(Cost::DiskBatch, 1);
        self.start_worker(pid, &bill, Some((ACCESS_TIME + takes, Due::Disk(worker))));
    }

    fn start_jobs(&mut self, number: u16, pid: Pid, worker: usize) {
        let threads = match worker {
            KEEPS => write_lanes_for(self.processors.cores()),
            READS => read_lanes_for(self.processors.cores()),
            _ => 1,
        };
        while let Some(thread) = self.machine(number).queues.jobs[worker].start_batch(threads) {
            self.occupy(number, pid, worker, thread);
        }
    }

    /// Keeps a thread busy for as long as the workload's disk takes, and until the thread has had the
    /// processor time for its batch.
    fn occupy(&mut self, number: u16, pid: Pid, worker: usize, thread: usize) {
        let (now, mut bill) = (self.now, self.processors.new_bill());
        let batch = &self.machine(number).queues.jobs[worker].under_way[thread];
        let bytes = bytes_of(batch).sum();
        let needs_sync = batch.iter().any(|task| !matches!(task.job, Job::WriteAhead { .. }));
        bill.add(Cost::DiskBatch, 1);
        bill.add(Cost::DiskJob, batch.len());
        bill.add(if worker == READS { Cost::DiskByteRead } else { Cost::DiskByte }, bytes as usize);
        let takes = self.device_time(number, bytes, if needs_sync { SYNCS[worker] } else { 0 });
        let moving = self.moving_time(bytes).div_f64(self.machine(number).disk_speed);
        let moved_at = &mut self.machine(number).queues.jobs[worker].moved_at;
        let waits = *moved_at - now;
        *moved_at = now + waits + moving;
        self.start_worker(
            pid,
            &bill,
            Some((waits + takes, Due::Disk(thread * JOB_WORKERS + worker))),
        );
    }

    fn moving_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / (self.workload.disk.write_mb_s * 1e6))
    }

    /// How long the workload's disk takes, give or take a tenth.
    fn device_time(&mut self, number: u16, bytes: u64, syncs: u32) -> Duration {
        let syncing = Duration::from_micros(self.workload.disk.fsync_us) * syncs;
        let normal = ACCESS_TIME + self.moving_time(bytes) + syncing;
        normal.mul_f64(self.rng.random_range(0.9..1.1) / self.machine(number).disk_speed)
    }

    pub fn resume_disk_work(&mut self, pid: Pid, worker: usize) {
        self.schedule(ACCESS_TIME, pid, Due::Disk(worker));
    }

    pub fn finish_disk_work(&mut self, pid: Pid, worker: usize) {
        let Some(Host::Server(number)) = self.process(pid).map(|process| process.host) else {
            return;
        };
        if let Some(hung) = &mut self.machine(number).ailments.hung {
            hung.push((pid, worker));
        } else if self.machine(number).server == Some(pid) {
            self.finish_jobs(number, pid, worker);
        } else {
            self.finish_work(number, pid, worker);
        }
    }

    fn finish_jobs(&mut self, number: u16, pid: Pid, thread: usize) {
        if let Some(disk) = thread.checked_sub(FIRST_ARM) {
            let tasks = self.move_arm(number, pid, disk as DiskNumber);
            return self.finish_tasks(number, pid, tasks);
        }
        let (jobs, worker) = (&mut self.machine(number).queues.jobs, thread % JOB_WORKERS);
        let tasks = std::mem::take(&mut jobs[worker].under_way[thread / JOB_WORKERS]);
        self.finish_tasks(number, pid, tasks);
        self.start_jobs(number, pid, worker);
    }

    fn finish_tasks(&mut self, number: u16, pid: Pid, tasks: Vec<Task>) {
        let (now, machine) = (self.now, self.machine(number));
        tasks.iter().for_each(|task| trace(&task.job));
        let checked = BTreeMap::from_iter(tasks.iter().filter_map(Task::checked_copy));
        let results = machine.run_tasks(tasks);
        for JobDone { tag, result } in &results {
            match (checked.get(tag), result) {
                (Some(chunk), Ok(_)) => _ = machine.known_bad.remove(chunk),
                (Some(chunk), Err(Failure::Damaged)) => {
                    machine.known_bad.entry(chunk.clone()).or_insert(now);
                }
                _ => {}
            }
        }
        let Some(process) = self.process_mut(pid) else { return };
        let (now, Program::Server(server)) = (process.clock.read(now), &mut process.program) else {
            return;
        };
        for done in results {
            if let Err(failure) = &done.result {
                tracing::debug!("a job fails: {failure}");
            }
            server.core.on_input(now, done, &mut server.out);
        }
    }

    fn finish_work(&mut self, number: u16, pid: Pid, worker: usize) {
        let (now, machine) = (self.now, self.machine(number));
        let queue = &mut machine.queues.work[worker];
        let (Some((_, disk)), Some(work)) = (&machine.voter, queue.pop_front()) else { return };
        let worked = disk.run(work);
        machine.met_full_disk |= machine.full;
        self.start_work(number, pid, worker);
        let Some(process) = self.process_mut(pid) else { return };
        if let Program::Voter(voter) = &mut process.program {
            voter.core.on_input(
                process.clock.read(now),
                VoterInput::Worked(worked),
                &mut voter.out,
            );
        }
    }
}

fn trace(job: &Job) {
    match job {
        Job::Keep { chunk, .. } => tracing::debug!("runs Keep({chunk:?})"),
        Job::WriteAhead { chunk, prefix, .. } => {
            tracing::debug!("runs WriteAhead({chunk:?}, {})", prefix.len());
        }
        Job::Measure => {}
        Job::SaveMap(_) => tracing::debug!("runs SaveMap"),
        _ => tracing::debug!("runs {job:?}"),
    }
}
