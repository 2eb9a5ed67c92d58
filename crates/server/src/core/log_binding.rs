//! Binding the server's disks to one log, and recording on each how far it has followed that log.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_store::{CataloguePart, CatalogueState, Job, LogBinding, Recovered};
use chunkcast_wire::{
    CatalogueEntry, CatalogueNews, Digest, DiskName, DiskNumber, Founding, Time, Version, codec,
};

use super::jobs::{Jobs, Purpose};
use super::saved_map::saved_map;

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A restart goes through at most so many entries again, if no other has come since.
const MAX_UNSAVED_SWEPT: u64 = 64;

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
    saving: BTreeMap<DiskNumber, LogBinding>,
    news: Option<CatalogueNews>,
    /// Entries to save, and the number of the first.
    page: Option<(u64, Vec<CatalogueEntry>)>,
    retry_at: Time,
    /// The names of new disks are drawn from this.
    seed: u64,
}

#[derive(Clone, Copy)]
struct Saved {
    log_binding: LogBinding,
    catalogue: CatalogueState,
}

impl LogBindings {
    /// The disks are all of one lineage. One may have missed a recovery, or be new.
    pub fn new(disks: &[Option<Recovered>], seed: u64) -> LogBindings {
        let opened = (0..).zip(disks).filter_map(|(number, it)| Some((number, it.as_ref()?)));
        let log_binding =
            |disk: &Recovered| LogBinding { founding: founding_of(disk), ..disk.log_binding };
        let saved = |(number, disk): (DiskNumber, &Recovered)| {
            // A copied folder has its original's name, and either would hide the loss of the other.
            let is_twin = opened.clone().any(|(other_number, other)| {
                other.catalogue.name == disk.catalogue.name
                    && (other.mark, number) > (disk.mark, other_number)
            });
            let name = if is_twin { 0 } else { disk.catalogue.name };
            let catalogue = CatalogueState { name, ..disk.catalogue };
            (number, Saved { log_binding: log_binding(disk), catalogue })
        };
        let saved = opened.clone().map(saved).collect();
        let bound = || disks.iter().flatten().map(log_binding).filter(|it| it.founding.is_some());
        let founding = bound().filter_map(|it| it.founding).max();
        let reported =
            founding.is_some() && bound().all(|it| it.founding == founding && it.reported);
        // A disk that has never had a copy has none to free.
        let used =
            disks.iter().flatten().filter(|it| founding_of(it).is_some() || it.mark.writes > 0);
        let swept = |disk: LogBinding| if disk.founding == founding { disk.swept } else { 0 };
        let swept = used.map(log_binding).map(swept).min().unwrap_or(0);
        let version = disks.iter().flatten().map(|it| it.log_binding.version).max();
        let wanted = LogBinding { founding, reported, swept, version: version.unwrap_or_default() };
        let (saving, retry_at) = (BTreeMap::new(), Time::ZERO);
        LogBindings { wanted, saved, saving, news: None, page: None, retry_at, seed }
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

    pub fn set_reported(&mut self, reported: bool) {
        self.wanted.reported = reported;
    }

    pub fn bind(&mut self, founding: Founding) {
        assert!(founding.continues(self.founding()), "a disk never changes its lineage");
        self.wanted =
            LogBinding { founding: Some(founding), reported: false, swept: 0, ..self.wanted };
        (self.news, self.page) = (None, None);
    }

    /// All the orders below `swept` are carried out.
    pub fn set_swept(&mut self, swept: u64) {
        self.wanted.swept = swept;
    }

    pub fn raise_version(&mut self, version: Version) {
        self.wanted.version = self.wanted.version.max(version);
    }

    /// The version that every disk durably allows. The server writes no later one.
    pub fn saved_version(&self) -> Version {
        self.saved.values().map(|it| it.log_binding.version).min().unwrap_or_default()
    }

    pub fn on_news(&mut self, news: CatalogueNews) {
        self.news = Some(news);
    }

    pub fn on_page(&mut self, first: u64, page: Vec<CatalogueEntry>) {
        self.page = Some((first, page));
    }

    pub fn is_saving(&self) -> bool {
        self.page.is_some() || !self.saving.is_empty()
    }

    pub fn catalogues(&self) -> impl Iterator<Item = (DiskNumber, CatalogueState)> {
        self.saved.iter().map(|(&disk, it)| (disk, it.catalogue))
    }

    /// By number, up to the last working disk.
    pub fn names(&self) -> impl Iterator<Item = DiskName> {
        let numbers = self.saved.last_key_value().into_iter().flat_map(|(&last, _)| 0..=last);
        numbers.map(|disk| self.saved.get(&disk).map_or(0, |it| it.catalogue.name))
    }

    /// How many entries of this log's catalogue every disk has.
    pub fn synced_length(&self) -> u64 {
        let length = |it: &Saved| it.catalogue.length_in(self.founding()?);
        self.saved.values().map(length).min().flatten().unwrap_or(0)
    }

    /// The first entry that some disk lacks, if a page could be saved now.
    pub fn next_to_fetch(&self, now: Time) -> Option<u64> {
        let epoch = self.founding().filter(|_| !self.is_saving() && now >= self.retry_at)?;
        self.saved.values().map(|it| it.catalogue.next_in(epoch)).min()
    }

    pub fn on_catalogue_damaged(&mut self, disk: DiskNumber) {
        self.saved.entry(disk).and_modify(|it| it.catalogue.is_damaged = true);
    }

    pub fn poll(&mut self, now: Time, jobs: &mut Jobs) {
        if !self.saving.is_empty() || self.page.is_none() && now < self.retry_at {
            return;
        }
        let (log_binding, page) = (self.wanted, self.page.take());
        for (&disk, Saved { log_binding: saved, catalogue }) in &self.saved {
            let lags = (saved.founding, saved.reported)
                != (log_binding.founding, log_binding.reported)
                || saved.version < log_binding.version
                || saved.swept + MAX_UNSAVED_SWEPT <= log_binding.swept;
            let news = self.news.filter(|news| {
                let length = catalogue.length_in(news.position.epoch).unwrap_or(0);
                page.is_some()
                    || catalogue.name == 0 && length > 0
                    || catalogue.firm < news.firm_members.min(news.firm).min(length)
            });
            let part = news.map(|CatalogueNews { begun, firm, .. }| {
                let (first, entries) = page.clone().unwrap_or_default();
                let (name, renames) = (draw_name(self.seed, disk), catalogue.name == 0);
                CataloguePart { name, renames, first, entries, begun, firm }
            });
            if lags || part.is_some() {
                self.saving.insert(disk, log_binding);
                jobs.submit_to(
                    Some(disk),
                    Job::SaveLogBinding { log_binding, part },
                    Purpose::LogBinding(disk),
                );
            }
        }
    }

    /// `catalogue` is `None` if the job has failed.
    pub fn on_saved(&mut self, now: Time, disk: DiskNumber, catalogue: Option<CatalogueState>) {
        match (self.saving.remove(&disk), self.saved.get_mut(&disk), catalogue) {
            (Some(log_binding), Some(saved), Some(mut catalogue)) => {
                // A twin shows its old name until a job has renamed it.
                if saved.catalogue.name == 0 && catalogue.name != draw_name(self.seed, disk) {
                    catalogue.name = 0;
                }
                *saved = Saved { log_binding, catalogue }
            }
            (Some(_), Some(_), None) => self.retry_at = now + RETRY_AFTER,
            _ => {}
        }
    }

    pub fn on_disk_dropped(&mut self, disk: DiskNumber) {
        self.saved.remove(&disk);
    }
}

fn draw_name(seed: u64, disk: DiskNumber) -> DiskName {
    let Digest(hash) = Digest::of(&codec::encode(&(seed, disk)));
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes")).max(1)
}
