//! The time that a machine's disk takes.
//!
//! Work takes effect when its time is over. A crash before then runs a random part of it.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_lab::Host;
use chunkcast_server::JobDone;
use chunkcast_store::Job;
use chunkcast_voter::{LANES, VoterInput, Work};
use chunkcast_wire::Core;
use rand::Rng;

use crate::machine::Machine;
use crate::process::{Due, Pid, Program};
use crate::world::World;

/// As in the store's own workers, so that a note or a lookup never stands behind megabytes. Each
/// lane has the disk's whole speed.
const KEEPS: usize = 0;
const CHANGES: usize = 1;
const READS: usize = 2;
const LOOKUPS: usize = 3;
/// By lane. A chunk is synced in its segment, and then in the journal.
const SYNCS: [u32; 4] = [2, 1, 0, 0];

const MAX_BATCH_BYTES: u64 = 4 << 20;
const ACCESS_TIME: Duration = Duration::from_micros(30);

#[derive(Default)]
pub struct Queues {
    jobs: [JobLane; 4],
    /// In each of the voter's lanes, the first is under way.
    pub work: [VecDeque<Work>; LANES],
}

#[derive(Default)]
struct JobLane {
    waiting: VecDeque<(u64, Job)>,
    under_way: Vec<(u64, Job)>,
}

fn lane_and_bytes(job: &Job) -> (usize, u64) {
    match job {
        Job::Keep { chunk, .. } => (KEEPS, chunk.size.into()),
        Job::Note(_) | Job::Free(_) | Job::SaveIdentity(_) | Job::SaveMap(_) => (CHANGES, 0),
        Job::Verify(chunk) | Job::Read(chunk) => (READS, chunk.size.into()),
        Job::Lookup(_) | Job::List { .. } => (LOOKUPS, 0),
    }
}

impl Machine {
    /// Runs the work that is under way, on folders that have been told to fail in the middle of it.
    pub fn run_work_under_way(&mut self) {
        let jobs = self.queues.jobs.iter_mut().flat_map(|lane| lane.under_way.drain(..));
        let jobs: Vec<Job> = jobs.map(|(_, job)| job).collect();
        if !jobs.is_empty() {
            self.chunks.run(jobs);
        }
        if let Some((_, disk)) = &self.voter {
            for work in self.queues.work.iter_mut().filter_map(VecDeque::pop_front) {
                disk.run(work);
            }
        }
    }
}

impl World {
    pub fn submit_job(&mut self, number: u16, pid: Pid, tag: u64, job: Job) {
        let (lane, _) = lane_and_bytes(&job);
        self.machine(number).queues.jobs[lane].waiting.push_back((tag, job));
        self.start_jobs(number, pid, lane);
    }

    pub fn submit_work(&mut self, number: u16, pid: Pid, work: Work) {
        let lane = work.lane();
        let queue = &mut self.machine(number).queues.work[lane];
        queue.push_back(work);
        if queue.len() == 1 {
            self.occupy(number, pid, lane, 0, 1);
        }
    }

    fn start_jobs(&mut self, number: u16, pid: Pid, lane: usize) {
        let JobLane { waiting, under_way } = &mut self.machine(number).queues.jobs[lane];
        if !under_way.is_empty() || waiting.is_empty() {
            return;
        }
        let mut bytes = 0;
        while let Some((tag, job)) = waiting.pop_front_if(|_| bytes < MAX_BATCH_BYTES) {
            bytes += lane_and_bytes(&job).1;
            under_way.push((tag, job));
        }
        self.occupy(number, pid, lane, bytes, SYNCS[lane]);
    }

    /// Keeps a lane busy for as long as the workload's disk takes, give or take a tenth.
    fn occupy(&mut self, number: u16, pid: Pid, lane: usize, bytes: u64, syncs: u32) {
        let disk = &self.workload.disk;
        let moving = Duration::from_secs_f64(bytes as f64 / (disk.write_mb_s * 1e6));
        let normal = ACCESS_TIME + moving + Duration::from_micros(disk.fsync_us) * syncs;
        let takes =
            normal.mul_f64(self.rng.random_range(0.9..1.1) / self.machine(number).disk_speed);
        self.schedule(takes, pid, Due::Disk(lane));
    }

    pub fn resume_disk_work(&mut self, pid: Pid, lane: usize) {
        self.schedule(ACCESS_TIME, pid, Due::Disk(lane));
    }

    pub fn finish_disk_work(&mut self, pid: Pid, lane: usize) {
        let Some(Host::Server(number)) = self.process(pid).map(|process| process.host) else {
            return;
        };
        if let Some(hung) = &mut self.machine(number).ailments.hung {
            hung.push((pid, lane));
        } else if self.machine(number).server == Some(pid) {
            self.finish_jobs(number, pid, lane);
        } else {
            self.finish_work(number, pid, lane);
        }
    }

    fn finish_jobs(&mut self, number: u16, pid: Pid, lane: usize) {
        let (now, machine) = (self.now, self.machine(number));
        let (tags, jobs): (Vec<u64>, Vec<Job>) =
            machine.queues.jobs[lane].under_way.drain(..).unzip();
        jobs.iter().for_each(trace);
        let results = machine.chunks.run(jobs);
        let Some(process) = self.process_mut(pid) else { return };
        let (now, Program::Server(server)) = (process.clock.read(now), &mut process.program) else {
            return;
        };
        for (tag, result) in tags.into_iter().zip(results) {
            result
                .as_ref()
                .err()
                .into_iter()
                .for_each(|failure| tracing::debug!("a job fails: {failure}"));
            server.core.on_input(now, JobDone { tag, result }, &mut server.out);
        }
        self.start_jobs(number, pid, lane);
    }

    fn finish_work(&mut self, number: u16, pid: Pid, lane: usize) {
        let (now, machine) = (self.now, self.machine(number));
        let queue = &mut machine.queues.work[lane];
        let (Some((_, disk)), Some(work)) = (&machine.voter, queue.pop_front()) else { return };
        let worked = disk.run(work);
        machine.met_full_disk |= machine.full;
        if !queue.is_empty() {
            self.occupy(number, pid, lane, 0, 1);
        }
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
        Job::SaveMap(_) => tracing::debug!("runs SaveMap"),
        _ => tracing::debug!("runs {job:?}"),
    }
}
