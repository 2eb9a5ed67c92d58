//! The checker. It knows what the detector sent, and holds the cluster and the verdicts against that.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_client::Bytes;

use super::store::Store;
use crate::cluster::is_hidden;
use crate::names::{last_part, parent};
use crate::verdict::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    /// A message is nowhere, and no stated limit excuses that.
    Loss,
    /// A kill has lost a message that was older than the receiver's lag said.
    Lag,
    Mixture,
    FalseVerdict,
    NoVerdict,
    /// With no fault left, the receivers did not reconnect, drain, agree or stop.
    Stuck,
}

#[derive(Default)]
pub struct Ledger {
    /// The series of each `start` and image. No two have the same bytes.
    series_of: BTreeMap<Bytes, usize>,
    images_of: Vec<u64>,
    excused: BTreeSet<Bytes>,
    /// What befell a message that was not excused, for the report if it is lost.
    pub mishaps: BTreeMap<Bytes, String>,
    /// The names that have had a verdict, and whether one was `complete`.
    judged: BTreeMap<String, bool>,
    complete: BTreeSet<usize>,
    /// The detector itself gives two series one name, so they cannot be kept apart.
    pub names_repeat: bool,
    pub broken: Vec<(Broken, String)>,
}

impl Ledger {
    pub fn begin_series(&mut self, images: u64) -> usize {
        self.images_of.push(images);
        self.images_of.len() - 1
    }

    pub fn enter(&mut self, message: Bytes, series: usize) {
        assert!(self.series_of.insert(message, series).is_none());
    }

    pub fn is_tracked(&self, message: &Bytes) -> bool {
        self.series_of.contains_key(message)
    }

    pub fn excuse(&mut self, message: &Bytes) {
        self.excused.insert(message.clone());
    }

    pub fn is_called_complete(&self, series: usize) -> bool {
        self.complete.contains(&series)
    }

    pub fn report(&mut self, kind: Broken, what: String) {
        self.broken.push((kind, what));
    }

    pub fn check_verdict(&mut self, verdict: &Verdict, store: &Store) {
        *self.judged.entry(verdict.series.clone()).or_default() |= verdict.complete;
        let held = self.contents(store).remove(&*verdict.series).unwrap_or_default();
        let images = held.iter().filter(|(name, _)| name.parse::<u64>().is_ok()).count() as u64;
        let whole = self.whole(&held);
        let is_short = verdict.images + verdict.extra > images;
        if is_short || (verdict.complete && whole.is_none() && !self.names_repeat) {
            self.report(Broken::FalseVerdict, format!("{verdict}, but it holds {held:?}"));
        }
        self.complete.extend(whole.filter(|_| verdict.complete));
    }

    /// Call this when all receivers have stopped, with empty spools. Returns how many messages are stored.
    pub fn check_end(&mut self, store: &Store) -> usize {
        let stored = BTreeSet::from_iter(store.chunks.values());
        let is_lost = |it: &&Bytes| !stored.contains(it) && !self.excused.contains(*it);
        if let Some(lost) = self.series_of.keys().find(is_lost) {
            self.report(Broken::Loss, format!("{:?}: {lost:?}", self.mishaps.get(lost)));
        }
        for (name, held) in self.contents(store) {
            if held.iter().any(|it| it.1 != held[0].1) && !self.names_repeat {
                self.report(Broken::Mixture, format!("{name} holds {held:?}"));
            }
            // A sealed series may have been sent more than it took.
            let is_whole = self.whole(&held).is_some() && !store.sealed.contains(name);
            if self
                .judged
                .get(name)
                .is_none_or(|&is_complete| is_whole && !is_complete && !self.names_repeat)
            {
                self.report(Broken::NoVerdict, format!("{name} holds {held:?}"));
            }
        }
        self.series_of.keys().filter(|it| stored.contains(it)).count()
    }

    /// For each stored series, the names of its `start` and its images, and the series that each is from.
    fn contents<'a>(&self, store: &'a Store) -> BTreeMap<&'a str, Vec<(&'a str, usize)>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (id, bytes) in
            store.chunks.iter().filter(|(id, _)| !is_hidden(id) && !id.contains("/late-"))
        {
            if let Some(&series) = self.series_of.get(bytes) {
                all.entry(parent(id)).or_default().push((last_part(id), series));
            }
        }
        all
    }

    fn whole(&self, held: &[(&str, usize)]) -> Option<usize> {
        let series = held.first()?.1;
        let is_whole = held.len() as u64 == 1 + self.images_of[series];
        (is_whole && held.iter().all(|it| it.1 == series)).then_some(series)
    }
}
