//! A catalogue as a server's disk has it, as `recover` reads it, and as a successor inherits it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CatalogueEntry, CataloguePosition, Fact, ListedDisk, Roster, fill_page};
use crate::{Founding, Retirable, RunStage, ServerId};

/// What one working disk has durably saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCatalogue {
    pub disk: ListedDisk,
    /// `None` on a disk that is new, or that only earlier releases have used.
    pub position: Option<CataloguePosition>,
    /// At least so many entries are firm.
    pub firm: u64,
}

/// One record of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedEntry {
    pub number: u64,
    pub entry: CatalogueEntry,
    /// The order's certificate is left out, since it is that of the order before.
    pub has_same_signer: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPage {
    pub epoch: Founding,
    pub records: Vec<SavedEntry>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<u64>,
}

/// The entries of one disk, read page by page from the offset 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedCatalogue {
    pub epoch: Founding,
    /// At least so many entries are firm. Any server's word for the same epoch will do.
    pub firm: u64,
    /// By number. Compaction leaves gaps.
    pub entries: BTreeMap<u64, CatalogueEntry>,
    last_certificate: Bytes,
}

/// Consecutive entries of a catalogue, for its successor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InheritedPage {
    pub epoch: Founding,
    pub firm: u64,
    /// The page has all the entries whose numbers lie from `first` to before `end`.
    pub first: u64,
    pub end: u64,
    pub entries: Vec<(u64, CatalogueEntry)>,
}

impl SavedCatalogue {
    pub fn new(epoch: Founding, firm: u64) -> SavedCatalogue {
        SavedCatalogue { epoch, firm, entries: BTreeMap::new(), last_certificate: Bytes::new() }
    }

    /// Returns false if the disk has replaced its catalogue meanwhile.
    pub fn add_page(&mut self, page: SavedPage) -> bool {
        if page.epoch != self.epoch {
            return false;
        }
        for SavedEntry { number, mut entry, has_same_signer } in page.records {
            if let Fact::Order { order, .. } = &mut entry.fact {
                if has_same_signer {
                    order.certificate = self.last_certificate.clone();
                }
                self.last_certificate = order.certificate.clone();
            }
            self.entries.insert(number, entry);
        }
        true
    }

    /// The members after the last entry.
    pub fn roster(&self) -> Roster {
        let mut roster = Roster::default();
        self.entries.values().filter_map(|it| it.fact.listing()).for_each(|it| roster.list(it));
        roster
    }

    /// Whether `test` holds for the members as of the last firm entry, and after each later change.
    pub fn every_electorate(&self, mut test: impl FnMut(&Roster) -> bool) -> bool {
        let number_of = |(&number, _): (&u64, _)| number;
        let first = self.entries.iter().find(|(_, it)| matches!(it.fact, Fact::Begun { .. }));
        let shrunk = self.entries.iter().rfind(|(_, it)| it.fact == Fact::Shrunk);
        let from = first.map(number_of).max(shrunk.map(number_of)).unwrap_or(0).max(self.firm);
        let mut roster = Roster::default();
        for (&number, entry) in &self.entries {
            if let Some(listing) = entry.fact.listing() {
                if number >= from && !test(&roster) {
                    return false;
                }
                roster.list(listing);
            }
        }
        test(&roster)
    }

    /// Whether these servers, each with its working disks, are a majority of every electorate.
    pub fn is_majority(&self, promises: &BTreeMap<ServerId, Vec<ListedDisk>>) -> bool {
        self.every_electorate(|roster| {
            roster.has_majority(|it| {
                promises.get(&it.location.server).is_some_and(|disks| it.is_whole_with(disks))
            })
        })
    }

    /// Drops the entries that later firm ones supersede or cover. Replaying the rest gives the same state.
    pub fn compact(&mut self) {
        let (mut listed, mut groups, mut retired) =
            <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
        let mut spent = Vec::new();
        for (&number, CatalogueEntry { fact, .. }) in self.entries.range(..self.firm).rev() {
            let is_spent = match fact {
                Fact::Listing(it) | Fact::Relieved(it) => !listed.insert(it.location.server),
                Fact::Group(name, _) => {
                    !groups.insert(name) || is_covered(name.run.prefix(), &retired)
                }
                Fact::Uncounted(run) | Fact::EvictedWhole { run, .. } => {
                    is_covered(run.prefix(), &retired)
                }
                // A count may be owed to a seal around the run that covers it.
                Fact::Order { order, chunks: Some(_) } if order.target.stage().is_freed() => false,
                Fact::Order { order, .. } => {
                    let (name, stage) = (order.target.name(), order.target.stage());
                    let is_spent = is_covered(name, &retired);
                    // Only a signed order deletes copies, so an unsigned one stands for no other.
                    if stage == RunStage::Retired && !order.signature.is_empty() {
                        retired.insert(name);
                    }
                    is_spent
                }
                _ => false,
            };
            spent.extend(is_spent.then_some(number));
        }
        spent.iter().for_each(|number| drop(self.entries.remove(number)));
    }

    /// What a successor is sent, in this order, as [`RecoveryStep::Inherit`](crate::RecoveryStep::Inherit).
    pub fn into_pages(mut self) -> Vec<InheritedPage> {
        self.compact();
        let SavedCatalogue { epoch, firm, entries, .. } = self;
        let (mut rest, mut pages, mut first) = (entries.into_iter(), Vec::new(), 0);
        loop {
            let Ok(entries) = fill_page(rest.by_ref().map(Ok::<_, Infallible>));
            let Some(end) = entries.last().map(|(number, _)| number.saturating_add(1)) else {
                return pages;
            };
            pages.push(InheritedPage { epoch, firm, first, end, entries });
            first = end;
        }
    }
}

fn is_covered(name: &str, retired: &BTreeSet<&str>) -> bool {
    Retirable::names_covering(name).any(|it| retired.contains(it))
}
