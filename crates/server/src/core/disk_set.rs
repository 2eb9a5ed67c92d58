//! Making a server's disks look like one store.

mod forecast;
mod ranking;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::{
    Chunk, ChunkId, DiskClass, DiskNumber, MAX_DISKS, Mark, Retirable, SerialMap, Space, Time,
};
use smallvec::SmallVec;

use self::forecast::Forecast;
use self::ranking::Ranking;
use super::health::DiskHealth;
use super::jobs::Disks;

type Outcome = Result<Done, Failure>;

/// The server's own tags start at 1.
const NO_SERVER_JOB: u64 = 0;
/// Many times what a walk has listed and not yet dealt with.
const MAX_DUPLICATES: usize = 16_384;
/// A few seconds of small chunks.
const HINTS: usize = 1 << 16;
/// Besides the disk that has it now, so many of a chunk's first disks are told to free an earlier write of it.
const LIKELY_DISKS: usize = 3;
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);
const MAX_RETIRED_NAMES: usize = 1 << 16;

/// Each disk is a store of its own, and knows nothing of the others.
///
/// A chunk [ranks](Ranking) the disks. It is written to the first that has room and has not stalled, or
/// to the second if the first is far behind. It is looked for in the same order, so no table says where
/// it is and the first try mostly finds it.
///
/// A broken disk is dropped until the next start, unless it is the last. If it only refuses writes,
/// reads still fall back on it, because it may have the last copy of a chunk.
pub struct DiskSet {
    disks: BTreeMap<DiskNumber, DiskHealth>,
    /// The dropped disks that still answer.
    read_only: BTreeMap<DiskNumber, DiskHealth>,
    /// The names of what is retired, and may still lie on those.
    retired: BTreeSet<String>,
    /// By the disk's number.
    forecasts: Vec<Forecast>,
    /// By the hash of an ID, the disk that was last given such a chunk. An ID alone ranks no disks, and
    /// writers ask by ID about their latest chunks. A wrong hint costs only time.
    hints: Vec<DiskNumber>,
    now: Time,
    /// By the tag of the server's job.
    pending_jobs: SerialMap<PendingJob>,
    /// The jobs that disks have, by their own tags: the disk, and the server's tag.
    open: SerialMap<(DiskNumber, u64)>,
    /// Likewise, the jobs that met a shortage of descriptors or memory. They run again at the
    /// next tick, so to the server the disk is only slow.
    postponed: Vec<(DiskNumber, u64)>,
    complain_at: Time,
    /// Chunks that were written again, or that the walk has met on several disks, with the disks that are known
    /// to need a look. Once the log has named one disk as a holder, and that disk has noted it, the others free theirs.
    duplicates: BTreeMap<Chunk, Disks>,
    /// The writes that a stalled disk still has although another took them over, by their own tags.
    /// It gets no more until it answers.
    overtaken: BTreeMap<u64, Chunk>,
    /// Likewise the duplicates that a stalled disk has yet to free, and that no note waits for any more.
    /// Until it answers it gets no other job on them, so no claim can come to rest on such a copy.
    abandoned: BTreeMap<u64, (DiskNumber, Chunk)>,
    last_tag: u64,
    /// For the shell.
    pub to_run: Vec<(u64, DiskNumber, Job)>,
    /// For the server, with the disk that gave the outcome.
    pub finished: Vec<(u64, DiskNumber, Outcome)>,
    pub dropped: Vec<DiskNumber>,
    /// What such a disk has stored after all. A claim gets the copy noted or freed.
    pub late_copies: Vec<(DiskNumber, Chunk)>,
    pub lacks_catalogue: Vec<DiskNumber>,
    /// The copies that a disk has found damaged, if no finished job says so.
    pub damaged: Vec<Chunk>,
    /// Likewise, if the job that found it goes on to another disk, which may hang.
    pub damaged_on_the_way: Vec<Chunk>,
    /// The marks that disks have reached by freeing copies.
    pub freed_marks: Vec<(DiskNumber, Mark)>,
}

struct PendingJob {
    job: Job,
    /// The disks left to ask, last first, one at a time until one gives a final answer.
    untried: SmallVec<[DiskNumber; 8]>,
    awaited: usize,
    best: Option<(DiskNumber, Outcome)>,
    /// It was a note, whose outcome stands while the duplicates are freed.
    is_decided: bool,
}

impl DiskSet {
    /// There is at least one disk.
    pub fn new(disks: impl Iterator<Item = DiskNumber>) -> DiskSet {
        DiskSet {
            disks: disks.map(|disk| (disk, DiskHealth::default())).collect(),
            read_only: BTreeMap::new(),
            retired: BTreeSet::new(),
            forecasts: Vec::from_iter((0..MAX_DISKS).map(|_| Forecast::default())),
            hints: vec![0; HINTS],
            now: Time::ZERO,
            pending_jobs: SerialMap::default(),
            open: SerialMap::default(),
            postponed: Vec::new(),
            complain_at: Time::ZERO,
            duplicates: BTreeMap::new(),
            overtaken: BTreeMap::new(),
            abandoned: BTreeMap::new(),
            last_tag: 0,
            to_run: Vec::new(),
            finished: Vec::new(),
            dropped: Vec::new(),
            late_copies: Vec::new(),
            lacks_catalogue: Vec::new(),
            damaged: Vec::new(),
            damaged_on_the_way: Vec::new(),
            freed_marks: Vec::new(),
        }
    }

    pub fn set_class(&mut self, disk: DiskNumber, class: DiskClass) {
        self.forecasts[usize::from(disk)].class = class;
    }

    fn class_of(&self, disk: DiskNumber) -> DiskClass {
        self.forecasts[usize::from(disk)].class
    }

    /// Of the disks that new chunks go to.
    pub fn class_for_ingest(&self) -> DiskClass {
        let classes = self.disks.iter().map(|(&disk, it)| (it.is_full(), self.class_of(disk)));
        classes.min().unwrap_or_default().1
    }

    /// Call before jobs are submitted.
    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// For a disk that was found read-only at the start.
    pub fn on_read_only(&mut self, disk: DiskNumber) {
        if let Some(health) = self.disks.get_mut(&disk) {
            health.on_failure(&Failure::Failed("its file system is read-only".into()));
        }
        self.drop_broken();
    }

    /// A read-only disk cannot free what is retired, so it is no longer asked for that.
    pub fn on_retired(&mut self, target: &Retirable) {
        if !self.read_only.is_empty() {
            self.retired.insert(target.name().into());
        }
        if self.retired.len() > MAX_RETIRED_NAMES {
            tracing::error!("too much has been retired since a disk failed; it is no longer read");
            self.read_only.clear();
            self.retired.clear();
        }
    }

    fn reads_retired(&self, job: &Job) -> bool {
        let (Job::Lookup(id) | Job::Read(Chunk { id, .. }) | Job::ReadSlice(Chunk { id, .. }, _)) =
            job
        else {
            return false;
        };
        Retirable::names_covering(id.as_str()).any(|it| self.retired.contains(it))
    }

    pub fn is_broken(&self) -> bool {
        self.disks.values().all(DiskHealth::is_broken)
    }

    pub fn working(&self) -> usize {
        self.disks.values().filter(|disk| !disk.is_broken()).count()
    }

    pub fn is_working(&self, disk: DiskNumber) -> bool {
        self.disks.get(&disk).is_some_and(|it| !it.is_broken())
    }

    /// Whether a disk has stalled while another could take its writes.
    pub fn is_partly_stalled(&self) -> bool {
        let stalled = self.disks.values().filter(|disk| disk.is_stalled()).count();
        (1..self.disks.len()).contains(&stalled)
    }

    /// How many disks a read asks.
    pub fn readable(&self) -> usize {
        self.disks.len() + self.read_only.len()
    }

    pub fn is_full(&self) -> bool {
        self.disks.values().all(DiskHealth::is_full)
    }

    pub fn is_disk_full(&self, disk: DiskNumber) -> bool {
        self.disks.get(&disk).is_some_and(DiskHealth::is_full)
    }

    /// Of all working disks together, once each has been measured.
    pub fn space(&self) -> Option<Space> {
        self.disks.values().filter(|disk| !disk.is_broken()).map(DiskHealth::space).sum()
    }

    /// A write goes where there is room now, and an earlier one may have gone elsewhere.
    pub fn on_written_again(&mut self, chunk: &Chunk) {
        if self.disks.len() > 1 && self.duplicates.len() < MAX_DUPLICATES {
            self.duplicates.entry(chunk.clone()).or_default();
        }
    }

    /// The disk that most likely has a chunk that was written lately, if there is a choice.
    pub fn likeliest_for(&self, id: &ChunkId) -> Option<DiskNumber> {
        let disk = self.hints[place_of_hint(id)];
        (self.disks.len() > 1 && self.disks.get(&disk).is_some_and(|it| !it.is_stalled()))
            .then_some(disk)
    }

    pub fn may_have_twice(&self, chunk: &Chunk) -> bool {
        self.duplicates.contains_key(chunk)
    }

    /// Runs the job on the one disk named, or else wherever it belongs. Only a job that all disks
    /// would get can be confined to several.
    pub fn submit(&mut self, tag: u64, disks: impl Into<Disks>, job: Job) {
        let disks = disks.into();
        let only = disks.only();
        let mut untried: SmallVec<_> = match only {
            Some(disk) => smallvec::smallvec![disk],
            None => self.disks.keys().copied().filter(|&it| disks.contains(it)).collect(),
        };
        let answers = |disk| !self.disks.get(&disk).is_some_and(DiskHealth::is_stalled);
        match &job {
            Job::Keep { chunk, .. } | Job::WriteAhead { chunk, .. } if only.is_none() => {
                untried = self.order_for(chunk, true);
            }
            // A write that is meant for a stalled disk is overtaken too.
            Job::Keep { .. } => {
                untried.insert_many(0, self.disks.keys().copied().filter(|&it| Some(it) != only));
            }
            Job::Lookup(id) if untried.len() > 1 => {
                let likeliest = self.hints[place_of_hint(id)];
                untried.sort_by_key(|&disk| (answers(disk), disk == likeliest));
            }
            Job::Verify(chunk) | Job::Read(chunk) | Job::ReadSlice(chunk, _) if only.is_none() => {
                untried = self.order_for(chunk, false);
            }
            _ => {}
        }
        if let Job::Keep { chunk, .. }
        | Job::WriteAhead { chunk, .. }
        | Job::Verify(chunk)
        | Job::Free(chunk) = &job
        {
            untried
                .retain(|disk| !self.abandoned.values().any(|it| it.0 == *disk && it.1 == *chunk));
        }
        if is_read(&job) && !self.read_only.is_empty() && !self.reads_retired(&job) {
            untried.insert_many(0, self.read_only.keys().copied());
        }
        let at_once = matches!(
            job,
            Job::Free(_)
                | Job::Retire(_)
                | Job::List { .. }
                | Job::Walk { .. }
                | Job::SaveMap(_)
                | Job::SavePosition(_)
                | Job::SaveScrubCursor(_)
                | Job::SaveServed(_)
        );
        let count = if at_once { untried.len() } else { 1 };
        self.pending_jobs
            .insert(tag, PendingJob { job, untried, awaited: 0, best: None, is_decided: false });
        self.go_on(tag, count);
    }

    /// All disks, last first.
    fn order_for(&self, chunk: &Chunk, is_write: bool) -> SmallVec<[DiskNumber; 8]> {
        if self.disks.len() == 1 {
            return self.disks.keys().copied().collect();
        }
        let ranking = Ranking::new(chunk, self.disks.keys().map(|&it| (it, self.class_of(it))));
        let ranked = self.disks.iter().map(|(&disk, health)| {
            let fitness = (!is_write || !health.is_full(), !health.is_stalled());
            (fitness, ranking.of(disk, self.class_of(disk)), disk)
        });
        let mut ranked = SmallVec::<[_; MAX_DISKS]>::from_iter(ranked);
        ranked.sort_unstable();
        let forecast = |disk: DiskNumber| &self.forecasts[usize::from(disk)];
        if let [.., second, first] = &mut ranked[..]
            && is_write
            && (first.0, self.class_of(first.2)) == (second.0, self.class_of(second.2))
            && forecast(first.2).is_far_behind(self.now, forecast(second.2))
        {
            std::mem::swap(first, second);
        }
        ranked.into_iter().map(|(.., disk)| disk).collect()
    }

    pub fn on_done(&mut self, now: Time, own_tag: u64, outcome: Outcome) {
        let Some((disk, tag)) = self.open.remove(own_tag) else { return };
        self.now = now;
        self.forecasts[usize::from(disk)].on_done(now, own_tag);
        self.abandoned.remove(&own_tag);
        if let Some(chunk) = self.overtaken.remove(&own_tag).filter(|_| outcome.is_ok()) {
            self.on_written_again(&chunk);
            self.duplicates.entry(chunk.clone()).and_modify(|it| it.add(Disks::one(disk)));
            self.late_copies.push((disk, chunk));
        }
        match (self.disks.get_mut(&disk), &outcome) {
            (Some(health), Err(Failure::Shortage)) if tag == NO_SERVER_JOB => {
                health.on_not_measured();
            }
            (_, Err(Failure::Shortage)) => return self.postponed.push((disk, tag)),
            (Some(health), Err(failure)) => health.on_failure(failure),
            (Some(health), Ok(Done::Measured(space))) => health.on_measured(now, *space),
            (Some(health), Ok(Done::Advancing)) => health.on_advancing(),
            (Some(health), Ok(Done::LacksCatalogue)) => {
                health.on_not_measured();
                self.lacks_catalogue.push(disk);
            }
            (Some(health), Ok(Done::FoundDamaged(chunks))) => {
                health.on_not_measured();
                self.damaged.extend_from_slice(chunks);
            }
            (Some(_), Ok(Done::Freed { mark })) => self.freed_marks.push((disk, *mark)),
            _ => {}
        }
        let job = self.pending_jobs.get(tag).map(|pending_job| &pending_job.job);
        let binds = matches!(job, Some(Job::SaveLogBinding { part: None, .. }));
        if binds || matches!(job, Some(Job::SaveIdentity(_))) {
            let blocks_others = outcome == Err(Failure::Full) && self.has_room_beside(disk);
            self.disks.entry(disk).and_modify(|health| health.on_common_job(now, blocks_others));
        }
        self.drop_broken();
        self.take_outcome(tag, disk, outcome);
    }

    fn has_room_beside(&self, disk: DiskNumber) -> bool {
        let has_room = |it: &DiskHealth| it.space().is_some() && !it.is_full() && !it.is_broken();
        self.disks.iter().any(|(&other, health)| other != disk && has_room(health))
    }

    pub fn on_tick(&mut self, now: Time) {
        if !self.postponed.is_empty() && now >= self.complain_at {
            self.complain_at = now + COMPLAINT_PAUSE;
            tracing::warn!("{}", Failure::Shortage);
        }
        for (disk, tag) in self.postponed.drain(..) {
            let Some(pending_job) = self.pending_jobs.get(tag) else { continue };
            self.last_tag += 1;
            self.open.insert(self.last_tag, (disk, tag));
            self.to_run.push((self.last_tag, disk, pending_job.job.clone()));
        }
        self.now = now;
        let mut oldest = [None; MAX_DISKS];
        for (own_tag, &(disk, _)) in self.open.iter() {
            oldest[usize::from(disk)].get_or_insert(own_tag);
        }
        for (&disk, health) in self.disks.iter_mut().chain(&mut self.read_only) {
            health.on_tick(now, oldest[usize::from(disk)]);
            if health.start_measuring() {
                self.last_tag += 1;
                self.open.insert(self.last_tag, (disk, NO_SERVER_JOB));
                self.to_run.push((self.last_tag, disk, Job::Measure));
            }
        }
        for (disk, _) in Vec::from_iter(self.read_only.extract_if(.., |_, it| it.is_hung())) {
            self.give_up_jobs_of(disk);
        }
        self.drop_broken();
        self.overtake_stalled_writes();
    }

    /// A single chunk that waits for long makes the whole server refuse writes.
    fn overtake_stalled_writes(&mut self) {
        let is_stalled = |disk| self.disks.get(&disk).is_some_and(DiskHealth::is_stalled);
        let stalled = self.open.iter().filter(|(_, (disk, _))| is_stalled(*disk));
        for (own_tag, (disk, tag)) in Vec::from_iter(stalled.map(|(own_tag, &it)| (own_tag, it))) {
            let is_ready = |other: &DiskNumber| {
                self.disks.get(other).is_some_and(|it| !it.is_stalled() && !it.is_full())
            };
            if let Some(pending_job) = self.pending_jobs.get_mut(tag)
                && let Job::Keep { chunk, .. } = &pending_job.job
                && let Some(place) = pending_job.untried.iter().rposition(is_ready)
                && let Some(open) = self.open.get_mut(own_tag)
            {
                *open = (disk, NO_SERVER_JOB);
                self.overtaken.insert(own_tag, chunk.clone());
                pending_job.untried[place..].rotate_left(1);
                pending_job.awaited -= 1;
                self.go_on(tag, 1);
            } else if let Some(pending_job) = self.pending_jobs.get_mut(tag)
                && let (Job::Free(chunk), true) = (&pending_job.job, pending_job.is_decided)
                && let Some(open) = self.open.get_mut(own_tag)
            {
                *open = (disk, NO_SERVER_JOB);
                self.abandoned.insert(own_tag, (disk, chunk.clone()));
                pending_job.awaited -= 1;
                self.go_on(tag, 1);
            }
        }
    }

    fn drop_broken(&mut self) {
        while !self.is_broken()
            && let Some((&disk, _)) = self.disks.iter().find(|(_, health)| health.is_broken())
        {
            tracing::error!(disk, "going on without this disk; its copies will be rebuilt");
            self.read_only.extend(self.disks.remove_entry(&disk).filter(|(_, it)| !it.is_hung()));
            self.dropped.push(disk);
            self.give_up_jobs_of(disk);
        }
    }

    fn give_up_jobs_of(&mut self, disk: DiskNumber) {
        let open = self.open.remove_where(|(on, _)| *on == disk).into_iter();
        self.overtaken.retain(|&own_tag, _| self.open.get(own_tag).is_some());
        self.abandoned.retain(|_, (on, _)| *on != disk);
        let postponed = self.postponed.extract_if(.., |(on, _)| *on == disk);
        for (_, tag) in Vec::from_iter(open.chain(postponed)) {
            self.take_outcome(tag, disk, Err(Failure::Missing));
        }
    }

    fn take_outcome(&mut self, tag: u64, disk: DiskNumber, outcome: Outcome) {
        let Some(pending_job) = self.pending_jobs.get_mut(tag) else { return };
        pending_job.awaited -= 1;
        if let (Job::Walk { .. }, Some((_, Ok(Done::Listed(earlier)))), Ok(Done::Listed(later))) =
            (&pending_job.job, &pending_job.best, &outcome)
        {
            let is_twice =
                |chunk: &&Chunk| earlier.binary_search_by(|it| it.chunk.cmp(chunk)).is_ok();
            if self.duplicates.len() >= MAX_DUPLICATES {
                self.duplicates.clear();
            }
            let twice = later.iter().map(|it| &it.chunk).filter(is_twice);
            self.duplicates.extend(twice.map(|it| (it.clone(), Disks::ALL)));
        }
        if let Job::Verify(chunk) | Job::Read(chunk) | Job::ReadSlice(chunk, _) = &pending_job.job
            && outcome == Err(Failure::Damaged)
            && !pending_job.untried.is_empty()
        {
            self.damaged_on_the_way.push(chunk.clone());
        }
        if let (Job::Note(record), Ok(_)) = (&pending_job.job, &outcome)
            && let Some((chunk, known)) = self.duplicates.remove_entry(&record.chunk)
        {
            let untried = self.disks_to_free(&chunk, known, disk);
            let (job, best, count) = (Job::Free(chunk), Some((disk, outcome)), untried.len());
            // A note goes to one disk, so no other answer is awaited.
            self.pending_jobs
                .insert(tag, PendingJob { job, untried, awaited: 0, best, is_decided: true });
            return self.go_on(tag, count);
        } else if !pending_job.is_decided
            && (self.disks.contains_key(&disk) || is_read(&pending_job.job))
        {
            if worth(&outcome) == Worth::Final {
                pending_job.untried.clear();
            }
            let earlier = pending_job.best.take();
            pending_job.best = Some(combine(&pending_job.job, earlier, (disk, outcome)));
        }
        if pending_job.awaited == 0 {
            self.go_on(tag, 1);
        }
    }

    /// Retries come in floods, so only [`LIKELY_DISKS`] get a job for each, and no note on flash waits for a hard disk
    /// on a mere suspicion. A later walk finds what lies elsewhere, or on a stalled disk.
    fn disks_to_free(
        &self,
        chunk: &Chunk,
        known: Disks,
        noted_on: DiskNumber,
    ) -> SmallVec<[DiskNumber; 8]> {
        let mut disks = self.order_for(chunk, false);
        disks.retain(|disk| *disk != noted_on && !self.disks[disk].is_stalled());
        if known == Disks::NONE {
            disks.retain(|&mut disk| self.class_of(disk) <= self.class_of(noted_on));
        }
        let mut wanted = known;
        disks.iter().rev().take(LIKELY_DISKS).for_each(|&disk| wanted.add(Disks::one(disk)));
        disks.retain(|&mut disk| wanted.contains(disk));
        disks.sort_unstable();
        disks
    }

    /// Asks `count` more disks, or finishes if there are none.
    fn go_on(&mut self, tag: u64, count: usize) {
        let Some(pending_job) = self.pending_jobs.get_mut(tag) else { return };
        let is_read = is_read(&pending_job.job);
        let usable = |disk: &DiskNumber| {
            self.disks.contains_key(disk) || is_read && self.read_only.contains_key(disk)
        };
        while pending_job.awaited < count
            && let Some(disk) = pending_job.untried.pop()
        {
            if usable(&disk) {
                pending_job.awaited += 1;
                self.last_tag += 1;
                self.open.insert(self.last_tag, (disk, tag));
                if let (Job::Keep { chunk, .. }, 2..) = (&pending_job.job, self.disks.len()) {
                    let forecast = &mut self.forecasts[usize::from(disk)];
                    forecast.on_write(self.now, self.last_tag, chunk.size.into());
                    self.hints[place_of_hint(&chunk.id)] = disk;
                }
                self.to_run.push((self.last_tag, disk, pending_job.job.clone()));
            }
        }
        if pending_job.awaited == 0 {
            let best = pending_job.best.take().filter(|(disk, _)| usable(disk));
            let nowhere =
                || (self.disks.keys().next().copied().unwrap_or(0), Err(Failure::Missing));
            let (disk, outcome) = best.unwrap_or_else(nowhere);
            self.pending_jobs.remove(tag);
            self.finished.push((tag, disk, outcome));
        }
    }
}

fn place_of_hint(id: &ChunkId) -> usize {
    xxhash_rust::xxh3::xxh3_64(id.as_str().as_bytes()) as usize % HINTS
}

/// Whether the job only serves a reader, so that no claim can come to rest on its outcome.
fn is_read(job: &Job) -> bool {
    matches!(job, Job::Read(_) | Job::ReadSlice(..) | Job::Lookup(_))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Absent,
    Trouble,
    /// Good bytes, but another disk may have the copy that is noted.
    Unnoted,
    Final,
}

fn worth(outcome: &Outcome) -> Worth {
    match outcome {
        Err(Failure::Missing) | Ok(Done::Found(None)) => Worth::Absent,
        Err(Failure::Damaged | Failure::Full | Failure::Failed(_) | Failure::Shortage) => {
            Worth::Trouble
        }
        Ok(Done::Read { noted: false, .. }) => Worth::Unnoted,
        Ok(_) | Err(Failure::WrongBytes) => Worth::Final,
    }
}

fn combine(
    job: &Job,
    earlier: Option<(DiskNumber, Outcome)>,
    later: (DiskNumber, Outcome),
) -> (DiskNumber, Outcome) {
    let Some(earlier) = earlier else { return later };
    match (job, earlier, later) {
        (
            &(Job::List { limit, .. } | Job::Walk { limit, .. }),
            (_, Ok(Done::Listed(mut all))),
            (disk, Ok(Done::Listed(more))),
        ) => {
            all.extend(more);
            all.sort_by(|a, b| (&a.chunk, a.noted.is_none()).cmp(&(&b.chunk, b.noted.is_none())));
            all.dedup_by(|a, b| a.chunk == b.chunk);
            all.truncate(limit);
            (disk, Ok(Done::Listed(all)))
        }
        // The disks that lack the copy succeed too, so only a failure tells anything.
        (Job::Free(_) | Job::Retire(_), (_, Ok(_)), later) => later,
        (Job::Free(_) | Job::Retire(_), earlier, _) => earlier,
        // A disk that was dropped before it answered may have the copy.
        (Job::Lookup(_), (_, Ok(Done::Found(None))), later) => later,
        (_, earlier, later) if worth(&later.1) > worth(&earlier.1) => later,
        (_, earlier, _) => earlier,
    }
}

#[cfg(test)]
mod tests;
