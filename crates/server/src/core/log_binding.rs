//! Binding the server's disks to one log, and recording on each how far it has followed that log.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_store::{Job, LogBinding, Recovered};
use chunkcast_wire::{DiskNumber, Founding, Retirement, Time};

use super::jobs::{Jobs, Purpose};
use super::saved_map::saved_map;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The log that a disk belongs to, if it has ever registered with one.
pub fn founding_of(disk: &Recovered) -> Option<Founding> {
    let fallback = || saved_map(disk).and_then(|map| map.founding).unwrap_or(Founding::LEGACY);
    disk.log_binding.founding.or_else(|| (disk.identity.session > 0).then(fallback))
}

/// The binding that every working disk should have, and the saving of it.
///
/// The server registers with a log only once every disk durably names that log. From then on the
/// disk is never offered to any other, except a successor.
pub struct LogBindings {
    wanted: LogBinding,
    saved: BTreeMap<DiskNumber, Saved>,
    saving: BTreeMap<DiskNumber, Saved>,
    /// Retirements to archive, and the number of the first.
    page: Option<(u64, Vec<Retirement>)>,
    retry_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
struct Saved {
    log_binding: LogBinding,
    /// How many retirements of the log in `log_binding` the disk has archived.
    archived: u64,
}

impl Saved {
    fn archived_of(&self, founding: Option<Founding>) -> u64 {
        if self.log_binding.founding == founding { self.archived } else { 0 }
    }
}

impl LogBindings {
    /// The disks are all of one lineage. One may have missed a recovery, or be new.
    pub fn new(disks: &[Option<Recovered>]) -> LogBindings {
        let opened = (0..).zip(disks).filter_map(|(number, it)| Some((number, it.as_ref()?)));
        let log_binding =
            |disk: &Recovered| LogBinding { founding: founding_of(disk), ..disk.log_binding };
        let saved =
            |disk: &Recovered| Saved { log_binding: log_binding(disk), archived: disk.archived };
        let saved = opened.map(|(number, it)| (number, saved(it))).collect();
        let bound = || disks.iter().flatten().map(log_binding).filter(|it| it.founding.is_some());
        let founding = bound().filter_map(|it| it.founding).max();
        let reported =
            founding.is_some() && bound().all(|it| it.founding == founding && it.reported);
        // A disk that has never had a copy has none to free.
        let used =
            disks.iter().flatten().filter(|it| founding_of(it).is_some() || it.mark.writes > 0);
        let swept = |disk: LogBinding| if disk.founding == founding { disk.swept } else { 0 };
        let swept = used.map(log_binding).map(swept).min().unwrap_or(0);
        let wanted = LogBinding { founding, reported, swept };
        let (saving, retry_at) = (BTreeMap::new(), Time::ZERO);
        LogBindings { wanted, saved, saving, page: None, retry_at }
    }

    pub fn founding(&self) -> Option<Founding> {
        self.wanted.founding
    }

    pub fn swept(&self) -> u64 {
        self.wanted.swept
    }

    /// Whether every disk durably names the log.
    pub fn is_bound(&self) -> bool {
        self.founding().is_some()
            && self.saved.values().all(|it| it.log_binding.founding == self.founding())
    }

    pub fn disks(&self) -> Vec<DiskNumber> {
        self.saved.keys().copied().collect()
    }

    /// Whether the log is a successor that has not been told of every copy.
    pub fn owes_report(&self) -> bool {
        self.founding().is_some_and(|founding| founding.recoveries > 0) && !self.wanted.reported
    }

    pub fn set_reported(&mut self) {
        self.wanted.reported = true;
    }

    pub fn bind(&mut self, founding: Founding) {
        assert!(founding.continues(self.founding()), "a disk never changes its lineage");
        self.wanted = LogBinding { founding: Some(founding), reported: false, swept: 0 };
        self.page = None;
    }

    /// Archives a page of retirements, and records that all below `swept` are carried out.
    pub fn archive(&mut self, swept: u64, first: u64, page: Vec<Retirement>) {
        self.wanted.swept = swept;
        self.page = Some((first, page));
    }

    pub fn is_saving(&self) -> bool {
        self.page.is_some() || !self.saving.is_empty()
    }

    /// The first retirement that some disk's archive lacks, if a page could be archived now.
    pub fn first_unarchived(&self, now: Time) -> Option<u64> {
        let first = self.saved.values().map(|it| it.archived_of(self.founding())).min();
        first.filter(|_| !self.is_saving() && now >= self.retry_at)
    }

    /// Some archive was cleared. A disk passes over the retirements that it has already.
    pub fn on_archive_cleared(&mut self) {
        self.saved.values_mut().chain(self.saving.values_mut()).for_each(|it| it.archived = 0);
    }

    pub fn poll(&mut self, now: Time, jobs: &mut Jobs) {
        let log_binding = self.wanted;
        let lags = |Saved { log_binding: it, .. }: &Saved| {
            (it.founding, it.reported) != (log_binding.founding, log_binding.reported)
        };
        let due = self.page.is_some() || (now >= self.retry_at && self.saved.values().any(lags));
        if !due || !self.saving.is_empty() {
            return;
        }
        let (first, retirements) = self.page.take().unwrap_or_default();
        for (&disk, saved) in &self.saved {
            let (had, end) =
                (saved.archived_of(log_binding.founding), first + retirements.len() as u64);
            let next =
                Saved { log_binding, archived: if first <= had { had.max(end) } else { had } };
            if next != *saved {
                self.saving.insert(disk, next);
                let job =
                    Job::SaveLogBinding { log_binding, first, retirements: retirements.clone() };
                jobs.submit_to(Some(disk), job, Purpose::LogBinding(disk));
            }
        }
    }

    pub fn on_saved(&mut self, now: Time, disk: DiskNumber, ok: bool) {
        match (self.saving.remove(&disk), self.saved.get_mut(&disk)) {
            (Some(next), Some(saved)) if ok => *saved = next,
            (Some(_), Some(_)) => self.retry_at = now + RETRY_AFTER,
            _ => {}
        }
    }

    pub fn on_disk_dropped(&mut self, disk: DiskNumber) {
        self.saved.remove(&disk);
    }
}
