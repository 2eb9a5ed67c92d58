//! Which entries of the [catalogue](chunkcast_wire::CatalogueEntry) are firm.
//!
//! The entries themselves are rows of the table. This keeps what counting needs: the members, how far each
//! server has synced, and the names under which orders wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    CatalogueStatus, Fact, Founding, GroupName, Incarnation, Incarnations, ListedDisk, Listing,
    Retirable, Roster, RunStage, ServerId, ServerMap, Version,
};
use serde::{Deserialize, Serialize};

/// While so many names wait, the log takes no further order.
const MAX_WAITING_NAMES: usize = 4096;

/// Which answers an entry changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Chunks,
    Stages,
    Groups,
    /// Whether copies may be freed. An eviction denies nothing else, since its archive is true either way.
    Copies,
}

impl Subject {
    /// Whether answers about this wait for an entry of that kind.
    fn waits_for(self, entry: Subject) -> bool {
        entry == self || entry == Subject::Chunks
    }
}

/// Only its own workers wait for a group. This sorts within its run, and is the name of no run.
pub fn name_of_group(group: &GroupName) -> String {
    format!("{}\0{}\0", group.run.prefix(), group.name)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Catalogue {
    pub(crate) length: u64,
    firm: u64,
    /// The length with this log's own first entry, or 0 before that.
    begun: u64,
    /// A server's word counts only if it has so many entries.
    least_synced: u64,
    upgraded_in: Option<u16>,
    roster: Roster,
    /// The members before the `changes`.
    electorate: Roster,
    /// The listings that are not firm, with their numbers.
    changes: VecDeque<(u64, Listing)>,
    /// The lengths with the last change of members, and with the last firm one.
    members: u64,
    firm_members: u64,
    /// The length with the last listing that gave each server a disk.
    joined: ServerMap<u64>,
    synced: ServerMap<Synced>,
    /// For each name, the length with its last entry that is not firm.
    waiting: BTreeMap<(String, Subject), u64>,
    /// The catalogue that this log inherits, and the number there of the next entry.
    pub(crate) inherited: Option<(Founding, u64)>,
    /// The same of the log whose table this one has taken over, if that log never acted.
    pub(crate) unfinished: Option<(Founding, u64)>,
    /// Whether this log has taken over a table.
    has_kept_table: bool,
    /// Servers that have registered with a disk that lacks copies, and whose listing does not say so yet.
    pub(crate) disowned: BTreeSet<ServerId>,
    /// Servers whose drains have changed since their listings.
    pub(crate) redrained: BTreeSet<ServerId>,
    /// Claims were left uncounted because of an order that was not firm.
    pub(crate) has_deferred_claims: bool,
    /// Rises when those should be made again.
    pub(crate) repeats: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Synced {
    pub disks: Vec<ListedDisk>,
    pub length: u64,
}

impl Catalogue {
    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn firm(&self) -> u64 {
        self.firm
    }

    /// The length with this log's own first entry, once it has that.
    pub fn begun(&self) -> Option<u64> {
        Some(self.begun).filter(|&it| it > 0)
    }

    pub fn firm_members(&self) -> u64 {
        self.firm_members
    }

    /// The members as of the last entry, firm or not.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The count of recoveries of the log that wrote the first catalogue.
    pub fn upgraded_in(&self) -> u16 {
        self.upgraded_in.unwrap_or(0)
    }

    pub fn has_every_drain(&self) -> bool {
        self.redrained.is_empty()
    }

    pub(crate) fn is_first(&self) -> bool {
        self.upgraded_in.is_none()
    }

    pub(crate) fn has_one_electorate(&self) -> bool {
        self.changes.is_empty()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.waiting.len() < MAX_WAITING_NAMES
    }

    /// Whether these disks may take copies.
    pub(crate) fn lists_firmly(&self, server: ServerId, incarnations: Incarnations) -> bool {
        let Some(listing) = self.roster.get(server) else { return false };
        let is_listed = |it| it == 0 || listing.disks.iter().any(|disk| disk.incarnation == it);
        incarnations.0.into_iter().all(is_listed)
            && self.begun().max(self.joined.get(&server).copied()) <= Some(self.firm)
    }

    /// How many entries must be firm before anybody is told about `subject` for the IDs that start with
    /// `prefix`.
    pub fn needed_for(&self, prefix: &str, subject: Subject) -> u64 {
        if self.waiting.is_empty() {
            return 0;
        }
        let from = |name: &str| {
            self.waiting.range((Bound::Included((name.into(), Subject::Chunks)), Bound::Unbounded))
        };
        let around = Retirable::names_covering(prefix)
            .flat_map(|name| from(name).take_while(move |((it, _), _)| it == name));
        let within = from(prefix).take_while(|((name, _), _)| name.starts_with(prefix));
        let entries = around.chain(within).filter(|((_, it), _)| subject.waits_for(*it));
        entries.map(|(_, &length)| length).max().unwrap_or(0)
    }

    /// Counts the next entry, and returns its number.
    pub(crate) fn add(&mut self, fact: &Fact, version: Version) -> u64 {
        let number = self.length;
        self.length += 1;
        match fact {
            Fact::Order { order, .. } => {
                let subject = match order.target.stage() {
                    RunStage::Evicted if version >= Version::SECOND => Subject::Copies,
                    stage if stage.is_freed() => Subject::Chunks,
                    _ => Subject::Stages,
                };
                self.await_firmness(order.target.name(), subject)
            }
            Fact::Group(name, _) if version >= Version::SECOND => {
                self.await_firmness(&name_of_group(name), Subject::Groups)
            }
            Fact::Group(name, _) => self.await_firmness(name.run.prefix(), Subject::Groups),
            Fact::Uncounted(run) => self.await_firmness(run.prefix(), Subject::Stages),
            Fact::Listing(_) | Fact::Relieved(_) => {
                fact.listing().iter().for_each(|it| self.list(number, it))
            }
            Fact::Begun { upgraded_in } if self.is_first() => {
                self.upgraded_in = Some(*upgraded_in);
                self.renew_electorate();
            }
            Fact::Begun { .. }
            | Fact::Decision(_)
            | Fact::Activated(_)
            | Fact::RivalsGivenUp(_)
            | Fact::EvictedWhole { .. } => {}
            Fact::Shrunk => self.renew_electorate(),
        }
        if planted(Flaw::OrdersNeedNoMajority) && self.begun > 0 {
            self.settle(self.length);
        }
        number
    }

    /// A successor says nothing before its own first entry is firm, so inherited ones need no names.
    fn await_firmness(&mut self, name: &str, subject: Subject) {
        if self.begun > 0 {
            self.waiting.insert((name.into(), subject), self.length);
        }
    }

    fn list(&mut self, number: u64, listing: &Listing) {
        let server = listing.location.server;
        let known = self.roster.get(server).map_or(&[][..], |it| &it.disks);
        let is_known =
            |disk: &ListedDisk| known.iter().any(|it| it.incarnation == disk.incarnation);
        if !listing.disks.iter().all(is_known) {
            self.joined.insert(server, self.length);
        }
        self.roster.list(listing.clone());
        self.changes.push_back((number, listing.clone()));
        self.members = self.length;
    }

    fn renew_electorate(&mut self) {
        self.changes.clear();
        self.electorate = self.roster.clone();
        (self.least_synced, self.members) = (self.length, self.length);
    }

    /// The last entry was this log's own first.
    pub(crate) fn begin(&mut self) {
        (self.begun, self.least_synced, self.members) = (self.length, self.length, self.length);
    }

    /// Where a later successor could go on with this log's inheritance. Until its own first entry is firm, a
    /// log adopts nothing and acknowledges nothing, so its records are still those of the table that it kept.
    pub fn resumable(&self) -> Option<(Founding, u64)> {
        let has_acted = self.begun().is_some_and(|it| it <= self.firm);
        self.unfinished.or(self.inherited).filter(|_| self.has_kept_table && !has_acted)
    }

    /// What a successor keeps of its table's catalogue, which was that of `epoch`.
    pub(crate) fn into_inherited(self, epoch: Option<Founding>) -> Catalogue {
        let unfinished = self.resumable();
        let Catalogue { length, firm, upgraded_in, roster, electorate, changes, .. } = self;
        let inherited = epoch.map(|it| (it, length));
        Catalogue {
            length,
            firm,
            upgraded_in,
            roster,
            electorate,
            changes,
            inherited,
            unfinished,
            has_kept_table: inherited.is_some(),
            ..Catalogue::default()
        }
    }

    pub(crate) fn synced(&self, server: ServerId) -> Option<&Synced> {
        self.synced.get(&server)
    }

    /// Whether the elector's word counts, and covers the last change of members.
    pub(crate) fn has_members(&self, elector: &Listing, earlier: Incarnation) -> bool {
        self.vote_of(elector, earlier) >= self.members
    }

    /// Which of its listings are [relieved](Listing::is_relieved), since their encoding does not say.
    pub(crate) fn reliefs(&self) -> Vec<bool> {
        let changes = self.changes.iter().map(|it| &it.1);
        let all = self.roster.listings().chain(self.electorate.listings()).chain(changes);
        all.map(|it| it.is_relieved).collect()
    }

    pub(crate) fn restore_reliefs(&mut self, reliefs: Vec<bool>) {
        let mut reliefs = reliefs.into_iter();
        for roster in [&mut self.roster, &mut self.electorate] {
            for (listing, is_relieved) in roster.clone().listings().zip(&mut reliefs) {
                roster.list(Listing { is_relieved, ..listing.clone() });
            }
        }
        self.changes.iter_mut().zip(reliefs).for_each(|(change, it)| change.1.is_relieved = it);
    }

    /// Whether it matters that the server has synced so much.
    pub(crate) fn is_news(&self, server: ServerId, new: &Synced) -> bool {
        self.synced(server).is_none_or(|old| {
            old.disks != new.disks
                || old.length < new.length && (self.firm < new.length || old.length < self.members)
        })
    }

    /// Disks of earlier logs have incarnations up to `earlier`.
    pub(crate) fn on_synced(&mut self, server: ServerId, synced: Synced, earlier: Incarnation) {
        self.synced.insert(server, synced);
        while self.begun > 0 {
            let most = self.synced_by_most(None, earlier);
            let Some((number, change)) = self.changes.front().filter(|it| it.0 < most) else {
                return self.settle(most);
            };
            let (number, is_firm) = (*number, self.synced_by_most(Some(change), earlier) > *number);
            self.settle(number + u64::from(is_firm));
            if !is_firm {
                return;
            }
        }
    }

    /// How many entries a majority of the electorate has, with one listing changed.
    fn synced_by_most(&self, change: Option<&Listing>, earlier: Incarnation) -> u64 {
        let is_unchanged =
            |it: &&Listing| change.is_none_or(|new| new.location.server != it.location.server);
        let electors = self.electorate.listings().filter(is_unchanged).chain(change);
        let electors = electors.filter(|it| it.is_elector());
        let mut lengths = Vec::from_iter(electors.map(|it| self.vote_of(it, earlier)));
        let middle = lengths.len() / 2;
        match lengths.is_empty() {
            true => 0,
            false => *lengths.select_nth_unstable_by(middle, |a, b| b.cmp(a)).1,
        }
    }

    /// A wiped server may have forgotten a promise to a successor, so it needs one of its listed disks. A
    /// disk that an earlier log listed with no name cannot be told from another.
    fn vote_of(&self, elector: &Listing, earlier: Incarnation) -> u64 {
        let Some(Synced { disks, length }) = self.synced(elector.location.server) else { return 0 };
        let is_there = |listed: &ListedDisk| {
            disks.iter().any(|it| listed.is(it))
                || listed.name == 0 && listed.incarnation <= earlier
        };
        if *length >= self.least_synced && elector.disks.iter().any(is_there) { *length } else { 0 }
    }

    /// So many entries are firm.
    pub(crate) fn settle(&mut self, firm: u64) {
        while let Some((number, listing)) = self.changes.pop_front_if(|it| it.0 < firm) {
            self.electorate.list(listing);
            self.firm_members = self.firm_members.max(number + 1);
        }
        if firm > self.firm {
            self.firm = firm;
            if firm >= self.members {
                self.firm_members = self.members;
            }
            self.waiting.retain(|_, length| *length > firm);
            self.repeats += u64::from(std::mem::take(&mut self.has_deferred_claims));
        }
    }

    /// `active` are the servers that have sessions.
    pub(crate) fn status(
        &self,
        active: impl Iterator<Item = (ServerId, Incarnations)>,
        earlier: Incarnation,
    ) -> CatalogueStatus {
        let lacks_members = |server| {
            self.synced(server)
                .is_none_or(|it| it.length < self.members || it.disks.iter().any(|it| it.name == 0))
        };
        let joining =
            active.filter(|&(it, disks)| lacks_members(it) || !self.lists_firmly(it, disks));
        let barred = self.roster.listings().flat_map(|listing| {
            let is_replaced =
                |disk: &ListedDisk| listing.disks.iter().any(|it| it.number == disk.number);
            listing
                .barred
                .iter()
                .filter(move |it| !is_replaced(it))
                .map(|&it| (listing.location.server, it))
        });
        let lacks_next =
            |it: &&Listing| self.firm < self.length && self.vote_of(it, earlier) <= self.firm;
        CatalogueStatus {
            length: self.length,
            firm: self.firm,
            begun: self.begun(),
            has_firm_members: self.begun > 0 && self.members <= self.firm,
            electors: self.electorate.electors().map(|it| it.location.server).collect(),
            unsynced: self
                .electorate
                .electors()
                .filter(lacks_next)
                .map(|it| it.location.server)
                .collect(),
            joining: joining.map(|(server, _)| server).collect(),
            missing_disks: self.roster.missing_disks().collect(),
            barred: barred.collect(),
        }
    }
}
