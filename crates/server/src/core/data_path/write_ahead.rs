//! Giving the disk the front of a large chunk while the rest of it arrives.
//!
//! This shortens a write's wait only if the disk would otherwise be idle, and every part costs a
//! wake-up and a system call. So prefixes are passed over while the disk has a queue, and a loaded
//! server writes whole chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_store::PartialRecord;
use chunkcast_transfer::{Arrival, ArrivalId};
use chunkcast_wire::timeouts::WRITE_AHEAD_STALL;
use chunkcast_wire::{Chunk, Time};

use crate::core::jobs::{Jobs, Purpose};

/// Each partial record has a segment to itself.
const MAX_PARTIAL_RECORDS: usize = 4;
/// The disk has a queue when it has yet to write what the server keeps in this time, within these
/// bounds. A larger chunk puts up with as much as its own size.
const QUEUE_TIME: Duration = Duration::from_millis(12);
const MAX_UNWRITTEN_BYTES: (usize, usize) = (4 << 20, 16 << 20);
/// All chunks together have a job for each so many bytes of that bound. At low rates the store's other
/// threads thus stay free for whole chunks.
const BYTES_PER_JOB: usize = 2 << 20;
/// One part of a chunk is hashed while the one before it is written. What arrives while both jobs are
/// open makes the next part larger.
const MAX_OPEN_JOBS: usize = 2;
/// Only a chunk's first part may be smaller, so that the disk starts early.
const MIN_PART_BYTES: usize = 512 << 10;
const LARGE_PART_BYTES: usize = 1 << 20;
/// A part also holds what the server keeps in this time, so that a faster server makes no more jobs.
const PART_TIME: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct WriteAhead {
    /// Set while data comes so fast that small parts would save little time for their cost.
    pub wants_large_parts: bool,
    kept_bytes_per_s: f64,
    /// When that was measured, and how much had been kept by then.
    measured: (Time, u64),
    arrivals: BTreeMap<ArrivalId, Progress>,
    /// Transfers that have stalled are not begun again, which could write a slow chunk many times.
    /// The receiver's bound on transfers bounds these.
    stalled: BTreeSet<ArrivalId>,
    open_jobs: usize,
}

#[derive(Default)]
struct Progress {
    partial: PartialRecord,
    grew_at: Time,
    open_jobs: usize,
}

impl WriteAhead {
    pub fn on_arrival(&mut self, now: Time, id: ArrivalId, arrival: Arrival, jobs: &mut Jobs) {
        match arrival {
            Arrival::Prefix { chunk, bytes } => self.on_prefix(now, id, chunk, bytes, jobs),
            Arrival::Abandoned => drop(self.take(id)),
        }
    }

    fn on_prefix(&mut self, now: Time, id: ArrivalId, chunk: Chunk, bytes: Bytes, jobs: &mut Jobs) {
        let part_bytes = if self.wants_large_parts { LARGE_PART_BYTES } else { MIN_PART_BYTES };
        let part_bytes = part_bytes.max((self.kept_bytes_per_s * PART_TIME.as_secs_f64()) as usize);
        let (least, most) = MAX_UNWRITTEN_BYTES;
        let queue_bytes = (self.kept_bytes_per_s * QUEUE_TIME.as_secs_f64()) as usize;
        let queue_bytes = queue_bytes.clamp(least, most).max(chunk.size as usize);
        let disk_keeps_up =
            self.open_jobs < queue_bytes / BYTES_PER_JOB && jobs.unwritten_bytes() < queue_bytes;
        if disk_keeps_up && self.arrivals.len() < MAX_PARTIAL_RECORDS && !self.stalled.contains(&id)
        {
            self.arrivals.entry(id).or_default();
        }
        let Some(progress) = self.arrivals.get_mut(&id) else { return };
        progress.grew_at = now;
        let submitted = progress.partial.submitted_bytes();
        let is_long_enough =
            bytes.len() >= submitted + part_bytes || (submitted == 0 && !self.wants_large_parts);
        if disk_keeps_up && is_long_enough && progress.open_jobs < MAX_OPEN_JOBS {
            progress.open_jobs += 1;
            self.open_jobs += 1;
            jobs.submit(progress.partial.write_ahead(chunk, bytes), Purpose::WriteAhead(id));
        }
    }

    /// Call a few times a second, with all that the server has kept so far.
    pub fn measure_rate(&mut self, now: Time, kept_bytes: u64) {
        let (since, before) = std::mem::replace(&mut self.measured, (now, kept_bytes));
        self.kept_bytes_per_s =
            (kept_bytes - before) as f64 / QUEUE_TIME.max(now - since).as_secs_f64();
    }

    /// A failure needs no handling here, because the chunk's `Keep` meets it too.
    pub fn on_job_done(&mut self, id: ArrivalId) {
        self.arrivals.entry(id).and_modify(|progress| progress.open_jobs -= 1);
        self.open_jobs -= 1;
    }

    /// Ends an arrival. Dropping the result gives its space back.
    pub fn take(&mut self, id: ArrivalId) -> Option<PartialRecord> {
        self.stalled.remove(&id);
        self.arrivals.remove(&id).map(|progress| progress.partial)
    }

    pub fn on_tick(&mut self, now: Time) {
        let stalled = self.arrivals.extract_if(.., |_, it| now - it.grew_at >= WRITE_AHEAD_STALL);
        self.stalled.extend(stalled.map(|(id, _)| id));
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_store::Job;

    use super::*;
    use crate::core::tests::chunk;

    const KIB: usize = 1 << 10;

    #[derive(Default)]
    struct Rig {
        write_ahead: WriteAhead,
        jobs: Jobs,
        now: Time,
    }

    impl Rig {
        fn keep_for_a_second(&mut self, mb: u64) {
            self.now += Duration::from_secs(1);
            self.write_ahead.measure_rate(self.now, self.write_ahead.measured.1 + mb * 1_000_000);
        }

        /// Returns the size of the part that the prefix leads to, and finishes its job.
        fn prefix(&mut self, id: u64, len: usize) -> Option<usize> {
            let prefix = Arrival::Prefix { chunk: chunk(1), bytes: vec![0; len].into() };
            self.write_ahead.on_arrival(self.now, ArrivalId(id), prefix, &mut self.jobs);
            let (tag, _, job) = self.jobs.drain_new().next()?;
            self.jobs.finish(tag);
            self.write_ahead.on_job_done(ArrivalId(id));
            Some(job.new_bytes())
        }
    }

    #[test]
    fn only_the_first_part_is_small() {
        let mut rig = Rig::default();
        let parts = (1..7).filter_map(|step| rig.prefix(1, step * 256 * KIB));
        assert_eq!(Vec::from_iter(parts), [256, 512, 512].map(|it| it * KIB));
    }

    #[test]
    fn a_fast_flow_is_written_in_large_parts() {
        let mut rig = Rig::default();
        rig.write_ahead.wants_large_parts = true;
        let parts = (1..20).filter_map(|step| rig.prefix(1, step * 256 * KIB));
        assert_eq!(Vec::from_iter(parts), [LARGE_PART_BYTES; 4]);
    }

    #[test]
    fn a_faster_server_cuts_a_chunk_into_fewer_parts() {
        let parts = [2000, 4000, 8000].map(|mb| {
            let mut rig = Rig::default();
            rig.write_ahead.wants_large_parts = true;
            rig.keep_for_a_second(mb);
            (1..16).filter_map(|step| rig.prefix(1, step * 256 * KIB)).count()
        });
        assert_eq!(parts, [3, 1, 0]);
    }

    #[test]
    fn what_arrives_while_the_disk_works_makes_a_larger_part() {
        let mut rig = Rig::default();
        for len in [512 * KIB, 1024 * KIB, 1536 * KIB] {
            let prefix = Arrival::Prefix { chunk: chunk(1), bytes: vec![0; len].into() };
            rig.write_ahead.on_arrival(rig.now, ArrivalId(1), prefix, &mut rig.jobs);
        }
        assert_eq!(rig.jobs.drain_new().count(), MAX_OPEN_JOBS);
        rig.write_ahead.on_job_done(ArrivalId(1));
        assert_eq!(rig.prefix(1, 2048 * KIB), Some(1024 * KIB));
    }

    #[test]
    fn very_large_chunks_have_two_jobs_each_and_others_two_in_all() {
        let jobs = [4 << 20, 32 << 20].map(|size| {
            let mut rig = Rig::default();
            for (id, parts) in (1..=3).flat_map(|parts| [(1, parts), (2, parts), (3, parts)]) {
                let bytes = vec![0; parts * 1024 * KIB].into();
                let prefix = Arrival::Prefix { chunk: Chunk { size, ..chunk(1) }, bytes };
                rig.write_ahead.on_arrival(rig.now, ArrivalId(id), prefix, &mut rig.jobs);
            }
            rig.jobs.drain_new().count()
        });
        assert_eq!(jobs, [2, 6]);
    }

    #[test]
    fn nothing_is_written_ahead_while_the_disk_has_a_queue() {
        let mut rig = Rig::default();
        rig.jobs.submit(Job::keep(chunk(2), vec![0; MAX_UNWRITTEN_BYTES.0].into()), Purpose::Map);
        let (tag, ..) = rig.jobs.drain_new().next().unwrap();
        assert_eq!(rig.prefix(1, 256 * KIB), None);
        rig.jobs.finish(tag);
        assert_eq!(rig.prefix(1, 512 * KIB), Some(512 * KIB));
    }

    #[test]
    fn a_queue_counts_only_while_it_is_long_for_the_servers_rate() {
        let mut rig = Rig::default();
        rig.jobs.submit(Job::keep(chunk(2), vec![0; 8 << 20].into()), Purpose::Map);
        rig.jobs.drain_new().for_each(drop);
        let writes_ahead = [(1, 500), (2, 1000), (3, 500)].map(|(id, mb)| {
            rig.keep_for_a_second(mb);
            rig.prefix(id, 1024 * KIB).is_some()
        });
        assert_eq!(writes_ahead, [false, true, false]);
    }

    #[test]
    fn abandoned_and_stalled_transfers_make_room_for_others() {
        let (mut rig, full) = (Rig::default(), MAX_PARTIAL_RECORDS as u64);
        assert_eq!((0..=full).filter_map(|id| rig.prefix(id, 256 * KIB)).count() as u64, full);
        rig.write_ahead.on_arrival(rig.now, ArrivalId(0), Arrival::Abandoned, &mut rig.jobs);
        assert!(rig.prefix(full, 512 * KIB).is_some());

        rig.now += WRITE_AHEAD_STALL;
        rig.write_ahead.on_tick(rig.now);
        assert_eq!(rig.prefix(1, 512 * KIB), None, "a stalled transfer is not begun again");
        assert!(rig.prefix(full + 1, 256 * KIB).is_some());
        assert_eq!(rig.write_ahead.take(ArrivalId(1)), None);
    }
}
