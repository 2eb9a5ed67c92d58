//! What must be done for a series before a message of it goes to the cluster.
//!
//! A series is noted until its last verdict has been given, so the next receiver inherits those that
//! this one leaves without a verdict. A note belongs in the spool. If the spool's disk is late or
//! fails, the note goes to the cluster too. A shared Stream V1 series needs its seat as well.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_client::{ChunkId, Error, Run};
use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};
use rand::Rng;

use super::{FAILED_POLL, Job, Outbox, Write};
use crate::names::{id_in, last_part, split_unseated};
use crate::note;

/// How long the first messages of a series wait for the spool to take its note.
const SPOOL_PATIENCE: Duration = Duration::from_millis(50);

/// The bound of the watched series is the bound of each collection here.
pub struct Notes {
    run: Run,
    all: BTreeMap<String, Note>,
    /// The series for which writes wait, or whose notes the cluster must get.
    unready: BTreeSet<String>,
    in_spool: BTreeSet<String>,
    to_write: BTreeSet<String>,
    to_forget: BTreeSet<String>,
    last_ended: Option<String>,
    is_last_ended_due: bool,
    /// The spool gets one job at a time, so no removal overtakes the writing of the same note.
    is_disk_busy: bool,
    disk_at: Time,
}

struct Note {
    /// The ID is random, because a series may go on after a receiver's last verdict on it.
    id: ChunkId,
    /// The notes that earlier receivers left in the cluster.
    inherited: Vec<ChunkId>,
    /// When the cluster may be asked to take the note.
    cluster_at: Time,
    in_cluster: Option<Sending>,
    is_spool_doubted: bool,
    /// The name under which the series is stored, once that is known.
    stored_as: Option<String>,
    is_seating: bool,
    waiting: Vec<Write>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sending {
    Running,
    Failed,
    Done,
}

impl Notes {
    pub fn new(run: Run) -> Notes {
        let (all, unready, in_spool, to_write, to_forget, last_ended) = Default::default();
        let (is_last_ended_due, is_disk_busy, disk_at) = Default::default();
        Notes {
            run,
            all,
            unready,
            in_spool,
            to_write,
            to_forget,
            last_ended,
            is_last_ended_due,
            is_disk_busy,
            disk_at,
        }
    }

    pub fn open(&mut self, now: Time, series: &str, out: &mut Outbox) {
        if self.all.contains_key(series) {
            return;
        }
        let note = Note {
            id: note::id(&self.run, out.rng.random()),
            inherited: Vec::new(),
            cluster_at: now + SPOOL_PATIENCE,
            in_cluster: None,
            is_spool_doubted: false,
            stored_as: split_unseated(series).is_none().then(|| series.into()),
            is_seating: false,
            waiting: Vec::new(),
        };
        self.all.insert(series.into(), note);
        if !self.to_forget.remove(series) {
            self.to_write.insert(series.into());
        }
    }

    pub fn found_in_spool(&mut self, series: &str) {
        self.to_write.remove(series);
        self.in_spool.insert(series.into());
    }

    pub fn found_in_cluster(&mut self, series: &str, id: ChunkId) {
        if let Some(note) = self.all.get_mut(series).filter(|it| !it.inherited.contains(&id)) {
            note.inherited.push(id);
        }
    }

    /// Gives the IDs under which the cluster may have notes of the series, which are to be withdrawn.
    pub fn close(&mut self, series: &str) -> Vec<ChunkId> {
        let Some(mut note) = self.all.remove(series) else { return Vec::new() };
        assert!(note.waiting.is_empty(), "a series is watched while a message of it is pending");
        self.unready.remove(series);
        self.to_write.remove(series);
        if self.in_spool.contains(series) {
            self.to_forget.insert(series.into());
        }
        note.inherited.extend(note.in_cluster.map(|_| note.id));
        note.inherited
    }

    pub fn set_last_ended(&mut self, series: Option<&String>) {
        if self.last_ended.as_ref() != series {
            (self.last_ended, self.is_last_ended_due) = (series.cloned(), true);
        }
    }

    pub fn stored_as(&self, series: &str) -> Option<&String> {
        self.all.get(series)?.stored_as.as_ref()
    }

    /// A disk that has taken a note may never give it back, so the cluster gets them all too.
    pub fn doubt_spool(&mut self) {
        for (series, note) in &mut self.all {
            if note.in_cluster != Some(Sending::Done) {
                note.is_spool_doubted = true;
                self.unready.insert(series.clone());
            }
        }
    }

    /// Lets a write go to the cluster as soon as its series is ready.
    pub fn admit(&mut self, now: Time, write: Write, out: &mut Outbox) {
        let Some(series) = write.series.clone() else { return out.jobs.push(Job::Write(write)) };
        let note = self.all.get_mut(&series).expect("a series is noted while a message is pending");
        // Each write that finds no note brings its own attempt, after its own pause.
        if note.in_cluster == Some(Sending::Failed) {
            note.cluster_at = now;
        }
        note.waiting.push(write);
        self.unready.insert(series);
    }

    pub fn spool_answered(&mut self, now: Time, noted: Option<(String, bool)>) {
        self.is_disk_busy = false;
        match noted {
            Some((series, true)) => {
                if !self.all.contains_key(&series) {
                    self.to_forget.insert(series.clone());
                }
                self.found_in_spool(&series);
            }
            Some((_, false)) => self.disk_at = now + FAILED_POLL,
            None => {}
        }
    }

    /// Gives the writes that have failed with the note.
    pub fn cluster_answered(
        &mut self,
        now: Time,
        series: &str,
        id: &ChunkId,
        is_ok: bool,
    ) -> Vec<Write> {
        let Some(note) = self.all.get_mut(series).filter(|it| it.id == *id) else {
            return Vec::new();
        };
        note.in_cluster = Some(if is_ok { Sending::Done } else { Sending::Failed });
        note.cluster_at = now + FAILED_POLL;
        if is_ok {
            tracing::info!("{series} is noted in the cluster, as the spool's disk is late");
        }
        let has_failed = !is_ok && !self.in_spool.contains(series);
        if has_failed { std::mem::take(&mut note.waiting) } else { Vec::new() }
    }

    /// Gives the writes that have failed for want of the seat.
    pub fn seated(&mut self, series: &str, seat: &Result<String, Error>) -> Vec<Write> {
        let Some(note) = self.all.get_mut(series) else { return Vec::new() };
        note.is_seating = false;
        match seat {
            Ok(name) => note.stored_as = Some(name.clone()),
            Err(_) => return std::mem::take(&mut note.waiting),
        }
        Vec::new()
    }

    pub fn advance(&mut self, now: Time, is_spool_open: bool, out: &mut Outbox) {
        self.unready.retain(|series| {
            let note = self.all.get_mut(series).expect("a note that is closed is not unready");
            note.advance(now, series, self.in_spool.contains(series), out)
        });
        if self.disk_job_at(is_spool_open).is_none_or(|it| it > now) {
            return;
        }
        self.is_disk_busy = true;
        out.jobs.push(if let Some(series) = self.to_write.first() {
            Job::NoteInSpool(series.clone())
        } else if std::mem::take(&mut self.is_last_ended_due) {
            Job::SetLastEnded(self.last_ended.clone())
        } else {
            // If the removal fails, the next receiver only repeats a verdict.
            let series = self.to_forget.pop_first().expect("the disk has work");
            self.in_spool.remove(&series);
            Job::ForgetInSpool(series)
        });
    }

    pub fn next_deadline(&self, is_spool_open: bool) -> Option<Time> {
        let sending_at = |it: &String| self.all[it].sending_at(self.in_spool.contains(it));
        self.unready.iter().filter_map(sending_at).chain(self.disk_job_at(is_spool_open)).min()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether the spool's notes are as they should be.
    pub fn is_tidy(&self) -> bool {
        !self.is_disk_busy && self.disk_job_at(true).is_none()
    }

    fn disk_job_at(&self, is_spool_open: bool) -> Option<Time> {
        let has_work =
            !self.to_write.is_empty() || !self.to_forget.is_empty() || self.is_last_ended_due;
        (has_work && is_spool_open && !self.is_disk_busy).then_some(self.disk_at)
    }
}

impl Note {
    fn sending_at(&self, is_in_spool: bool) -> Option<Time> {
        let is_needed = self.is_spool_doubted || (!is_in_spool && !self.waiting.is_empty());
        let is_idle = matches!(self.in_cluster, None | Some(Sending::Failed));
        (is_needed && is_idle).then_some(self.cluster_at)
    }

    /// Returns whether something is left to do.
    fn advance(&mut self, now: Time, series: &str, is_in_spool: bool, out: &mut Outbox) -> bool {
        if self.sending_at(is_in_spool).is_some_and(|it| it <= now) {
            self.in_cluster = Some(Sending::Running);
            out.jobs.push(Job::NoteInCluster { series: series.into(), id: self.id.clone() });
        }
        let is_in_cluster = self.in_cluster == Some(Sending::Done);
        let is_noted = is_in_spool || is_in_cluster || planted(Flaw::SeriesIsWrittenUnnoted);
        match &self.stored_as {
            Some(stored_as) if is_noted => {
                for mut write in self.waiting.drain(..) {
                    if stored_as != series {
                        write.id = id_in(stored_as, last_part(write.id.as_str()));
                    }
                    out.jobs.push(Job::Write(write));
                }
            }
            None if !self.waiting.is_empty() && !self.is_seating => {
                self.is_seating = true;
                out.jobs.push(Job::Seat(series.into()));
            }
            _ => {}
        }
        !self.waiting.is_empty() || (self.is_spool_doubted && !is_in_cluster)
    }
}
