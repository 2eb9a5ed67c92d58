//! The rule's part in the [`Catalogue`]: what enters it, and what waits for it.

use std::collections::BTreeSet;
use std::io;

use chunkcast_wire::{
    CatalogueEntry, CatalogueNews, CataloguePosition, CatalogueStatus, CatalogueSynced, DiskName,
    DiskNumber, DiskState, Fact, GroupFounding, Incarnations, InheritedPage, ListedDisk, Listing,
    Member, RecoveryStage, RecoveryStep, Registration, ServerId, Version,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::catalogue::Synced;
use crate::{Catalogue, Notice, Records, Subject};

/// With more missing disks than this, a listing keeps only their numbers.
const MAX_MISSING_DISKS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogueCommand {
    /// The leader writes the first catalogue of a new log, or of one that an earlier release founded.
    Begin,
    Synced(ServerId, CatalogueSynced),
    /// The leader has found no chunk short of copies, after so many upheavals and entries.
    StrikeOff {
        upheavals: u64,
        length: u64,
    },
    /// A server recalls a mount that this lost disk may lack, so an old store may have its name.
    Distrust(ServerId, DiskNumber),
    /// `Begin` for the first catalogue, which starts in this version unless a server is known to lack it.
    BeginIn(Version),
    /// The leader ends the vote of this draining server.
    Relieve(ServerId),
}

/// A missing disk that cannot return, since it is the earlier state of one that went back.
fn shadow_of(disk: &ListedDisk) -> ListedDisk {
    ListedDisk { number: disk.number, ..ListedDisk::default() }
}

impl StateMachine {
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// A log that may have gone back would give a number out twice, so its catalogue stands still.
    pub fn takes_entries(&self) -> bool {
        self.catalogue.begun().is_some() && !self.is_in_doubt() && self.catalogue.has_room()
    }

    /// How many entries must be firm before anybody is told about `subject` under `prefix`.
    pub fn entries_needed_for(&self, prefix: &str, subject: Subject) -> u64 {
        let inherited = self.catalogue.begun().filter(|_| self.catalogue.inherited.is_some());
        self.catalogue.needed_for(prefix, subject).max(inherited.unwrap_or(0))
    }

    /// `None` until the log has its own first entry.
    pub fn catalogue_news(&self, server: ServerId) -> Option<CatalogueNews> {
        let (catalogue, (session, is_open)) = (&self.catalogue, self.session(server));
        let member = self.map().members.get(&server).filter(|_| is_open);
        let is_listed = member.is_some_and(|it| catalogue.lists_firmly(server, it.incarnations));
        Some(CatalogueNews {
            position: CataloguePosition { epoch: self.founding()?, length: catalogue.length() },
            begun: catalogue.begun()?,
            firm: catalogue.firm(),
            firm_members: catalogue.firm_members(),
            listed_in: is_listed.then_some(session),
        })
    }

    pub(super) fn catalogue_status(&self) -> CatalogueStatus {
        let active = self
            .map()
            .members
            .iter()
            .filter(|(server, it)| self.session(**server).1 && !it.draining);
        let active = active.map(|(&it, member)| (it, member.incarnations));
        self.catalogue.status(active, self.counter_base())
    }

    /// Whether a claim on this ID must stay uncounted, because the order that would release it is not firm.
    pub(super) fn defer_for_order(&mut self, id: &str, subject: Subject) -> bool {
        let must_wait = self.catalogue.needed_for(id, subject) > 0;
        self.catalogue.has_deferred_claims |= must_wait;
        must_wait
    }

    /// Returns the entry's number.
    pub fn append(&mut self, fact: Fact, records: &mut impl Records) -> u64 {
        let recoveries = self.founding().map_or(0, |it| it.recoveries);
        self.append_entry(&CatalogueEntry { recoveries, fact }, records)
    }

    pub(super) fn append_entry(
        &mut self,
        entry: &CatalogueEntry,
        records: &mut impl Records,
    ) -> u64 {
        let number = self.catalogue.add(&entry.fact, self.active_version());
        records.add_entry(number, entry);
        number
    }

    /// A table of an earlier release has numbered its orders alone.
    pub(crate) fn with_catalogue_of_orders(mut self) -> StateMachine {
        self.catalogue.length = self.catalogue.length.max(self.custody.retirements);
        self
    }

    pub(super) fn apply_to_catalogue(
        &mut self,
        command: CatalogueCommand,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) {
        match command {
            CatalogueCommand::Begin if self.is_due_to_begin() => self.begin_catalogue(records),
            CatalogueCommand::BeginIn(it) if self.is_due_to_begin() => self.begin_in(it, records),
            CatalogueCommand::Begin | CatalogueCommand::BeginIn(_) => {}
            CatalogueCommand::Synced(server, synced) => {
                if let Some(listing) = self.listing_that_bars(server, &synced) {
                    if listing.disks.is_empty() {
                        self.take_step(RecoveryStep::DeclareLost(vec![server]));
                    }
                    self.append(listing.into(), records);
                    self.expiry(server, notices);
                } else if let Some((synced, listing)) = self.judge_synced(server, &synced) {
                    if let Some(listing) = listing {
                        if self.has_unheard_disk_back(&listing) {
                            self.demand_report(server);
                        }
                        self.version2.unnamed_disks.remove(&server);
                        self.append(listing.into(), records);
                    }
                    self.catalogue.disowned.remove(&server);
                    self.catalogue.on_synced(server, synced, self.counter_base());
                }
            }
            CatalogueCommand::Relieve(server) => self.relieve(server, records),
            CatalogueCommand::Distrust(server, disk) => {
                if let Some(listing) = self.listing_that_distrusts(server, disk) {
                    self.append(listing.into(), records);
                }
            }
            CatalogueCommand::StrikeOff { upheavals, length } => {
                if (upheavals, length) == (self.upheavals, self.catalogue.length()) {
                    for listing in Vec::from_iter(self.listings_after_striking_off()) {
                        self.append(listing.into(), records);
                    }
                }
            }
        }
    }

    /// What the leader should propose. `is_whole` says that no chunk is short of copies.
    pub fn catalogue_upkeep(&self, is_whole: bool) -> Option<CatalogueCommand> {
        if self.is_due_to_begin() {
            return Some(self.command_to_begin());
        }
        if let Some(server) = self.server_to_relieve() {
            return Some(CatalogueCommand::Relieve(server));
        }
        let (upheavals, length) = (self.upheavals, self.catalogue.length());
        (is_whole && self.listings_after_striking_off().next().is_some())
            .then_some(CatalogueCommand::StrikeOff { upheavals, length })
    }

    fn is_due_to_begin(&self) -> bool {
        self.catalogue.begun().is_none()
            && self.founding().is_some()
            && !self.accounts.is_empty()
            && !self.may_not_be_first()
            && !self.is_in_doubt()
    }

    /// Writes the log's own first entry. The first catalogue of all lists the members and groups before it.
    pub(super) fn begin_catalogue(&mut self, records: &mut impl Records) {
        self.end_legacy_rules();
        let mut upgraded_in = self.catalogue.upgraded_in();
        if self.catalogue.is_first() {
            // A successor that is still shut has yet to hear of the marks of the log before it.
            let open = self.founding().filter(|_| self.recovery_stage() == RecoveryStage::Complete);
            upgraded_in = open.map_or(0, |it| it.recoveries);
            let listings = self.map().members.values().filter_map(|it| self.first_listing(it));
            let mut listings = Vec::from_iter(listings);
            self.relieve_at_first(&mut listings);
            let listings = listings.into_iter().map(Fact::from);
            let facts = Vec::from_iter(listings.chain(records.group_foundings()));
            facts.into_iter().for_each(|fact| _ = self.append(fact, records));
        }
        self.append(Fact::Begun { upgraded_in }, records);
        self.catalogue.begin();
    }

    fn first_listing(&self, member: &Member) -> Option<Listing> {
        let server = member.location.server;
        let synced = self.catalogue.synced(server).map_or(&[][..], |it| &it.disks);
        let mut disks = disks_of(member, &[]);
        for disk in &mut disks {
            let named = synced.iter().find(|it| it.incarnation == disk.incarnation);
            disk.name = named.map_or(0, |it| it.name);
        }
        let is_unheard = disks.is_empty() && self.owes_report(server);
        // An earlier release's log had no catalogue, so only its successor can tell of the disks that are gone.
        let shut = self.opening.iter().filter(|_| self.recovery_stage() != RecoveryStage::Complete);
        let gone = shut.flat_map(|it| it.lost_disks.union(&it.missing_disks));
        let gone = gone.filter(|it| it.0 == server).map(|it| it.1);
        let numbers = BTreeSet::from_iter(gone.chain(is_unheard.then_some(0)));
        let missing = Vec::from_iter(
            numbers.into_iter().map(|number| ListedDisk { number, ..ListedDisk::default() }),
        );
        let listing = Listing {
            draining: member.draining,
            disks,
            missing,
            ..Listing::empty(member.location)
        };
        Some(listing).filter(|it| !it.is_struck_off())
    }

    /// Whether [`CatalogueCommand::Synced`] would tell the log anything.
    pub fn needs_synced(&self, server: ServerId, synced: &CatalogueSynced) -> bool {
        self.listing_that_bars(server, synced).is_some()
            || self.judge_synced(server, synced).is_some_and(|(synced, listing)| {
                listing.is_some() || self.catalogue.is_news(server, &synced)
            })
    }

    /// A registration shows only incarnations, and a barred disk may have one that the catalogue never had.
    /// Its name gives it away, and this listing has it refused from then on.
    fn listing_that_bars(&self, server: ServerId, synced: &CatalogueSynced) -> Option<Listing> {
        let old = self.catalogue.roster().get(server)?;
        let mut found = disks_of(self.map().members.get(&server)?, &synced.names);
        found.retain(|disk| old.barred.iter().any(|it| it.is(disk)) && !old.barred.contains(disk));
        (!found.is_empty()
            && self.session(server) == (synced.session, true)
            && self.takes_entries())
        .then(|| Listing { barred: [&old.barred[..], &found].concat(), ..old.clone() })
    }

    /// The listing by which no report of this disk ends any doubt, unless it is so already.
    pub(super) fn listing_that_distrusts(
        &self,
        server: ServerId,
        number: DiskNumber,
    ) -> Option<Listing> {
        let old = self.catalogue.roster().get(server).filter(|it| !it.is_struck_off())?;
        let shadow = ListedDisk { number, ..ListedDisk::default() };
        (!old.missing.contains(&shadow) && self.takes_entries())
            .then(|| Listing { missing: [&old.missing[..], &[shadow]].concat(), ..old.clone() })
    }

    /// The server's word if it counts, and its new listing if it needs one.
    fn judge_synced(
        &self,
        server: ServerId,
        CatalogueSynced { session, names, length }: &CatalogueSynced,
    ) -> Option<(Synced, Option<Listing>)> {
        let member = self.map().members.get(&server)?;
        let (disks, empty) = (disks_of(member, names), Listing::empty(member.location));
        let old = self.catalogue.roster().get(server).unwrap_or(&empty);
        if self.session(server) != (*session, true)
            || *length > self.catalogue.length()
            || self.is_in_doubt()
            || self.history.is_ahead(server)
            || old.barred.iter().any(|barred| disks.iter().any(|it| barred.is(it)))
        {
            return None;
        }
        let listing = self.catalogue.begun().map(|_| self.listing_with(old, member, &disks));
        Some((Synced { disks, length: *length }, listing.filter(|it| it != old)))
    }

    fn listing_with(&self, old: &Listing, member: &Member, disks: &[ListedDisk]) -> Listing {
        let is_disowned = self.catalogue.disowned.contains(&member.location.server);
        let unnamed = self.version2.unnamed_disks.get(&member.location.server);
        let is_same = |listed: &ListedDisk, disk: &ListedDisk| {
            let pair = (listed.incarnation, disk.incarnation);
            listed.is(disk) || listed.name == 0 && unnamed.is_some_and(|it| it.contains(&pair))
        };
        let mut missing = old.missing.clone();
        missing.retain(|listed| !disks.iter().any(|it| is_same(listed, it)));
        for listed in &old.disks {
            // A successor gives every disk a new incarnation. Any other new one means that copies are gone.
            let has_lost_copies = is_disowned || listed.incarnation > self.counter_base();
            let gone = match disks.iter().find(|it| is_same(listed, it)) {
                None => Some(*listed),
                Some(it) if it.incarnation != listed.incarnation && has_lost_copies => {
                    Some(shadow_of(it))
                }
                Some(_) => None,
            };
            missing.extend(gone.filter(|it| !missing.contains(it)));
        }
        if missing.len() > MAX_MISSING_DISKS {
            missing = missing.iter().map(shadow_of).collect();
            missing.sort_by_key(|it| it.number);
            missing.dedup();
        }
        let Member { location, draining, .. } = *member;
        let (barred, is_relieved) = (old.barred.clone(), old.is_relieved && draining);
        Listing { location, draining, disks: disks.into(), missing, barred, is_relieved }
    }

    /// Whether a disk leaves the missing ones by this listing, and may have chunks that the log lacks. Its
    /// number does not matter.
    fn has_unheard_disk_back(&self, new: &Listing) -> bool {
        let old = self.catalogue.roster().get(new.location.server);
        let mut back = old.iter().flat_map(|it| &it.missing).filter(|it| !new.missing.contains(it));
        self.runs_version_2()
            && back.any(|it| it.incarnation <= self.counter_base() || self.has_doubtful_runs())
    }

    /// A disk that is listed with no name goes by its incarnation, which this registration may replace.
    pub(super) fn note_unnamed_disks(&mut self, request: &Registration, new: Incarnations) {
        let server = request.location.server;
        let Some(listing) = self.catalogue.roster().get(server) else { return };
        let is_unnamed = |old| {
            let mut listed = listing.disks.iter().chain(&listing.missing);
            (1..=self.counter_base()).contains(&old)
                && listed.any(|it| (it.name, it.incarnation) == (0, old))
        };
        let pairs = request.disks.iter().zip(new.0);
        let pairs = pairs.filter_map(|(disk, new)| Some((disk.as_ref()?.incarnation, new)));
        let pairs = Vec::from_iter(pairs.filter(|it| is_unnamed(it.0)));
        if !pairs.is_empty() && self.runs_version_2() {
            let known = self.version2.unnamed_disks.entry(server).or_default();
            known.retain(|it| new.contains(it.1));
            known.extend(pairs);
        }
    }

    /// The first of the request's disks that is lost for ever.
    pub(super) fn barred_disk(&self, request: &Registration) -> Option<DiskNumber> {
        let barred = &self.catalogue.roster().get(request.location.server)?.barred;
        let is_barred = |it: DiskState| {
            it.incarnation != 0 && barred.iter().any(|disk| disk.incarnation == it.incarnation)
        };
        (0..=DiskNumber::MAX)
            .zip(&request.disks)
            .find(|it| it.1.is_some_and(is_barred))
            .map(|it| it.0)
    }

    pub(super) fn note_disowned_disks(&mut self, request: &Registration) {
        let is_disowned = |it: &DiskState| it.incarnation == 0 && it.mark.session > 0;
        if self.catalogue.begun().is_some() && request.disks.iter().flatten().any(is_disowned) {
            self.catalogue.disowned.insert(request.location.server);
        }
    }

    /// Lists the drains that have changed, once the catalogue takes entries.
    pub(super) fn list_drains(&mut self, records: &mut impl Records) {
        if self.catalogue.redrained.is_empty() || self.is_in_doubt() {
            return;
        }
        for server in std::mem::take(&mut self.catalogue.redrained) {
            let draining = self.map().members[&server].draining;
            if let Some(old) =
                self.catalogue.roster().get(server).filter(|it| it.draining != draining)
            {
                self.append(
                    Listing { draining, is_relieved: false, ..old.clone() }.into(),
                    records,
                );
            }
        }
    }

    /// A server that is only fenced keeps its vote. If it lost that, it could not take copies on its return
    /// while others are away.
    fn listings_after_striking_off(&self) -> impl Iterator<Item = Listing> {
        let is_due = self.takes_entries()
            && self.catalogue.firm() == self.catalogue.length()
            && self.knows_every_chunk()
            && !self.has_doubtful_runs();
        self.catalogue.roster().listings().take_while(move |_| is_due).filter_map(|old| {
            let server = old.location.server;
            let is_lost = self.opening.as_ref().is_some_and(|it| it.lost.contains(&server));
            let member = self.map().members.get(&server);
            let is_gone = member.is_none_or(|it| it.fenced && (it.draining || is_lost));
            (!old.missing.is_empty() || is_gone && !old.disks.is_empty()).then(|| {
                let disks = if is_gone { Vec::new() } else { old.disks.clone() };
                Listing { disks, missing: Vec::new(), ..old.clone() }
            })
        })
    }

    /// The listings that change if these servers and disks are lost for ever.
    fn listings_without(
        &self,
        servers: &[ServerId],
        disks: &[(ServerId, DiskName)],
    ) -> Vec<Listing> {
        let without = |old: &Listing| {
            let (server, mut new) = (old.location.server, old.clone());
            let is_lost = |it: &ListedDisk| {
                let name = if self.runs_version_2() { it.name_or_incarnation() } else { it.name };
                servers.contains(&server) || disks.contains(&(server, name))
            };
            new.missing.extend(new.disks.extract_if(.., |it| is_lost(it)));
            let named = new
                .missing
                .iter()
                .filter(|it| is_lost(it) && it.incarnation != 0 && !old.barred.contains(it));
            new.barred.extend(named);
            Some(new).filter(|it| it != old)
        };
        self.catalogue.roster().listings().filter_map(without).collect()
    }

    pub(super) fn has_shrunk(&self, servers: &[ServerId], disks: &[(ServerId, DiskName)]) -> bool {
        self.listings_without(servers, disks).is_empty() && self.catalogue.has_one_electorate()
    }

    pub(super) fn shrink(
        &mut self,
        (servers, disks): (&[ServerId], &[(ServerId, DiskName)]),
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) {
        if self.catalogue.is_first() || self.is_in_doubt() || self.has_shrunk(servers, disks) {
            return;
        }
        for listing in self.listings_without(servers, disks) {
            let server = listing.location.server;
            let has_lost_a_disk =
                self.catalogue.roster().get(server).is_some_and(|it| it.disks != listing.disks);
            self.append(listing.into(), records);
            if has_lost_a_disk {
                self.expiry(server, notices);
            }
        }
        self.append(Fact::Shrunk, records);
    }

    pub(super) fn has_inherited(&self, page: &InheritedPage) -> bool {
        self.catalogue
            .inherited
            .is_some_and(|(epoch, next)| epoch == page.epoch && next >= page.end)
    }

    /// A table that was kept has the first entries already, under the same numbers.
    pub(super) fn inherit(
        &mut self,
        page: InheritedPage,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let resumed = self.catalogue.unfinished.filter(|it| it.0 == page.epoch);
        let (epoch, next) = resumed.or(self.catalogue.inherited).unwrap_or((page.epoch, 0));
        if self.recovery_stage() != RecoveryStage::InheritingRetirements
            || epoch != page.epoch
            || page.first > next
        {
            return Ok(());
        }
        if next == self.catalogue.length() {
            self.catalogue.settle(page.firm.min(next));
        }
        for (number, entry) in page.entries {
            // A table that went back unnoticed has other entries under the same numbers.
            let lacks_order = match entry.fact.order() {
                Some(order) if self.runs_version_2() => !records.has_reached(order)?,
                _ => false,
            };
            if number < next && !lacks_order {
                continue;
            }
            self.inherit_entry(entry, records, notices)?;
            if number < page.firm {
                self.catalogue.settle(self.catalogue.length());
            }
        }
        self.catalogue.inherited = Some((epoch, next.max(page.end)));
        self.catalogue.unfinished = None;
        Ok(())
    }

    fn inherit_entry(
        &mut self,
        entry: CatalogueEntry,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        match &entry.fact {
            Fact::Order { order, chunks } => {
                // What only the archive has is in no order, and so lies before every group's start.
                if let Some(archive) =
                    order.target.archive().filter(|_| order.target.stage().is_freed())
                    && let held = records.totals(&order.target)?
                    && held.chunks.wrapping_add(held.evicted_chunks) != archive.chunks
                {
                    records.deal_again(&archive.run);
                }
                return self.take_order(order, (entry.recoveries, *chunks), records, notices);
            }
            Fact::Group(name, founding) => {
                // Such a group is older than its entry, and may lack the chunks of an earlier eviction.
                let is_older =
                    |it: GroupFounding| self.catalogue.is_first() || it.has_awaited_series;
                let safe = |it| if is_older(it) { GroupFounding { start: 0, ..it } } else { it };
                records.inherit_group(name, founding.map(safe))
            }
            Fact::Decision(it) => {
                self.on_decision(
                    &it.decision,
                    (self.catalogue.length(), entry.recoveries),
                    notices,
                );
                self.deal_short_runs_again(&it.decision, records)
            }
            Fact::Activated(version) => self.versions.raise_to(*version),
            // A first catalogue has these before its activation, and only version 2 saves them.
            Fact::Relieved(_) => self.versions.raise_to(Version::SECOND),
            Fact::Uncounted(run) => self.on_uncounted(run, records)?,
            Fact::RivalsGivenUp(ids) => self.on_rivals_given_up(ids.borrowed(), entry.recoveries),
            Fact::EvictedWhole { .. } | Fact::Listing(_) | Fact::Shrunk | Fact::Begun { .. } => {}
        }
        self.append_entry(&entry, records);
        Ok(())
    }

    /// A successor of an earlier release has inherited no catalogue, and gets its first from its leader.
    pub(super) fn end_inheritance(&mut self, records: &mut impl Records) {
        if self.catalogue.begun().is_none() && !self.catalogue.is_first() {
            self.begin_catalogue(records);
        }
    }
}

fn disks_of(member: &Member, names: &[DiskName]) -> Vec<ListedDisk> {
    let disks = (0..).zip(member.incarnations.0).filter(|&(_, incarnation)| incarnation != 0);
    let name = |number: DiskNumber| names.get(usize::from(number)).copied().unwrap_or(0);
    disks
        .map(|(number, incarnation)| ListedDisk { number, name: name(number), incarnation })
        .collect()
}

#[cfg(test)]
mod tests;
