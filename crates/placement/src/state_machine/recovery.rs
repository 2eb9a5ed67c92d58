//! The rule of a successor log, while it learns from the servers what the lost log had committed.
//!
//! Disks are lost already, so any one server, or any one of its disks, may have the last copy of a
//! chunk. Until each has reported or an admin has declared it lost, an ID with no record is not
//! called `not-found`, and no other bytes may take it, unless it is in a [new root](super::new_runs).
//! After that, the same holds for the IDs that are [doubtful](super::doubts).
//!
//! The same rule keeps two logs from being open. A server that has reported never hears an earlier
//! log again, and stops that log's voter if it has one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use chunkcast_wire::{
    ChunkId, ClaimKind, ClusterMap, Digest, DiskNumber, DiskState, FEW_DISKS, Founding, Holder,
    Location, MAX_DISKS, Member, Outcome, Placement, REPLICAS, RecoveryStage, RecoveryStatus,
    RecoveryStep, Registration, ServerId, Session, VOTERS,
};
use serde::{Deserialize, Serialize};

use super::legacy::Adoptions;
use super::opening::{Edition, Opening};
use super::{Counters, StateMachine, tell};
use crate::account::Account;
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::{Entry, Notice, Records};

/// With so many voters, no one or two servers that are cut off are a majority.
pub const VOTERS_TO_OPEN: usize = VOTERS - 1;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Recovery {
    stage: RecoveryStage,
    /// The servers that have not finished reporting.
    owing: BTreeMap<ServerId, Owes>,
    /// Those of them that are in touch, and have something left that they can report.
    awaited: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Owes {
    UnmarkedCopies,
    AllCopies,
}

impl Recovery {
    fn servers_owing(&self, at_least: Owes) -> impl Iterator<Item = &ServerId> {
        self.owing.iter().filter(move |(_, owes)| **owes >= at_least).map(|(server, _)| server)
    }

    fn awaits(&self, at_least: Owes) -> bool {
        self.servers_owing(at_least).any(|server| self.awaited.contains(server))
    }

    fn has_heard_enough_of(&self, at_least: Owes, opening: Option<&Opening>) -> bool {
        let mut owing = self.servers_owing(at_least);
        match opening {
            Some(it) => owing.all(|server| it.lost.contains(server)),
            None => !self.awaits(at_least) && owing.count() < REPLICAS,
        }
    }

    /// Before the servers in touch have reported, every chunk looks short of copies.
    fn allows_healing(&self) -> bool {
        match self.stage {
            RecoveryStage::InheritingRetirements => false,
            RecoveryStage::AdoptingCommitted => !self.awaits(Owes::AllCopies),
            RecoveryStage::AdoptingUnmarked => !self.awaits(Owes::UnmarkedCopies),
            RecoveryStage::Complete => true,
        }
    }
}

impl StateMachine {
    /// The state before the first entry of the successor whose first map is `seed`. It keeps this
    /// state machine's records, retirements and quotas, and of what it says about the servers trusts only
    /// where their stores lay.
    pub fn into_successor(
        mut self,
        seed: ClusterMap,
        run_depth: u8,
        records: &mut impl Records,
    ) -> io::Result<StateMachine> {
        let founding = seed.founding.expect("a successor's map names it");
        let epoch = self.founding().filter(|&it| it != founding);
        // A voter that was upgraded, and never had a leader since, has retirements to number.
        self.set_founding(founding, records);
        let owing = seed.members.keys().map(|&server| (server, Owes::AllCopies)).collect();
        let stage = RecoveryStage::InheritingRetirements;
        let recovery = Some(Recovery { stage, owing, awaited: BTreeSet::new() });
        let opening = Opening {
            first_generation: founding.first_generation(),
            first_cursor: founding.first_cursor(),
            ..Opening::default()
        };
        let (retirements, version) = (self.retirements(), self.active_version());
        // Each field is named, so that a new one cannot be dropped by omission.
        let StateMachine {
            counters: Counters { chunks, bytes, .. },
            sites,
            quotas,
            catalogue,
            doubts,
            versions,
            version2,
            // The seed has the servers and their drains.
            map_history: _,
            // Every server registers anew, and reports each copy and what it cannot explain.
            accounts: _,
            custody: _,
            pending: _,
            replaced: _,
            silences: _,
            // No unmarked copy is adopted under a quota.
            withdrawals: _,
            // Writers and the healer ask again.
            cleared: _,
            suspected: _,
            moves: _,
            spread: _,
            upheavals: _,
            ever_flagged: _,
            // These describe one log's own entries and rules.
            index: _,
            term: _,
            last_placing_index: _,
            history: _,
            copysets: _,
            edition: _,
            opening: _,
            new_runs: _,
            unmarked_bytes: _,
            adoptions: _,
            reports: _,
        } = self;
        let mut successor = StateMachine {
            counters: Counters {
                commits: opening.first_cursor,
                chunks,
                bytes,
                ..Counters::default()
            },
            ever_flagged: true,
            adoptions: Adoptions { newest: opening.first_cursor, ..Adoptions::default() },
            opening: Some(opening),
            edition: Edition::FreesNoName,
            doubts: doubts.for_successor((founding.recoveries, run_depth), version, records)?,
            sites,
            quotas,
            versions: versions.for_successor(),
            version2: version2.for_successor(),
            catalogue: catalogue.into_inherited(epoch),
            ..StateMachine::found(seed)
        };
        (successor.custody.retirements, successor.custody.recovery) = (retirements, recovery);
        // Servers have the seed as version 1, and the groups may just have been planned anew.
        successor.map_history.set_founding(founding);
        Ok(successor)
    }

    /// A log that `init` made has nothing to recover.
    pub fn recovery_stage(&self) -> RecoveryStage {
        self.custody.recovery.as_ref().map_or(RecoveryStage::Complete, |recovery| recovery.stage)
    }

    /// Whether this is a shut successor that no majority of the servers has joined. Another log may then
    /// have one. A server that is declared lost counts as joined.
    pub fn is_in_minority(&self) -> bool {
        let Some(Opening { lost, .. }) = &self.opening else { return false };
        self.recovery_stage() != RecoveryStage::Complete
            && 2 * (self.accounts.len() + lost.len()) <= self.map().members.len()
    }

    pub fn allows_healing(&self) -> bool {
        !self.is_in_doubt() && self.custody.recovery.as_ref().is_none_or(Recovery::allows_healing)
    }

    pub(super) fn awaits_witnesses(&self) -> bool {
        crate::entry::awaits_witnesses(self.recovery_stage())
    }

    pub(super) fn recovery_status(&self) -> Option<RecoveryStatus> {
        let (recovery, none) = (self.custody.recovery.as_ref()?, Opening::default());
        let Opening { lost, lost_disks, missing_disks, .. } =
            self.opening.as_ref().unwrap_or(&none);
        let owing = recovery.owing.keys().filter(|server| !lost.contains(server));
        let (mut reporting, mut unheard): (Vec<_>, Vec<_>) =
            owing.partition(|server| recovery.awaited.contains(server));
        let is_held_up = recovery.stage == RecoveryStage::AdoptingCommitted;
        reporting.retain(|server| !is_held_up || recovery.owing[server] == Owes::AllCopies);
        reporting.retain(|&server| {
            let mut later = self.servers_with_marks_after(self.oldest_mark(server));
            later.all(|other| recovery.awaited.contains(&other))
        });
        // One that has only been refused for an empty disk has no session.
        let has_left = |server| matches!(self.session(server), (1.., false));
        unheard.retain(|&server| !self.lacks_a_disk(server) || has_left(server));
        let missing_disks = missing_disks.iter().filter(|(server, _)| !lost.contains(server));
        Some(RecoveryStatus {
            stage: recovery.stage,
            reporting,
            unheard,
            missing_disks: missing_disks.copied().collect(),
            lost: lost.iter().copied().collect(),
            lost_disks: lost_disks.iter().copied().collect(),
            run_depth: self.doubts.run_depth(),
            doubts: self.doubts.count(),
            withheld: self.doubts.withheld_ids(),
            adopted: self.reports.adopted,
        })
    }

    /// Whether this successor would open if it had enough voters.
    pub fn lacks_only_voters(&self) -> bool {
        self.recovery_status().is_some_and(|it| it.lacks_only_voters())
    }

    pub fn owes_report(&self, server: ServerId) -> bool {
        self.custody.recovery.as_ref().is_some_and(|it| it.owing.contains_key(&server))
    }

    /// Whether [`Command::Report`](crate::Command::Report) would tell the log anything.
    pub fn lacks_report(&self, server: ServerId, complete: bool) -> bool {
        self.custody.recovery.as_ref().is_some_and(|recovery| match recovery.owing.get(&server) {
            Some(_) if self.lacks_a_disk(server) => recovery.awaited.contains(&server),
            owes => owes.is_some_and(|&owes| complete || owes == Owes::AllCopies),
        })
    }

    /// If nothing else keeps this successor shut, the servers that owe reports: those that are declared
    /// lost, and the others.
    pub(super) fn lacks_only_reports(&self) -> Option<(BTreeSet<ServerId>, BTreeSet<ServerId>)> {
        let (recovery, opening) = (self.custody.recovery.as_ref()?, self.opening.as_ref()?);
        (!self.map().count_is_in_doubt && self.has_enough_voters() && !self.is_in_doubt())
            .then(|| recovery.owing.keys().partition(|it| opening.lost.contains(it)))
    }

    pub(super) fn lacks_a_disk(&self, server: ServerId) -> bool {
        let disks = (server, 0)..=(server, u8::MAX);
        self.opening.as_ref().is_some_and(|it| it.missing_disks.range(disks).next().is_some())
    }

    pub fn has_taken_step(&self, step: &RecoveryStep) -> bool {
        let is_over = self.recovery_stage() == RecoveryStage::Complete;
        match (step, &self.opening) {
            (RecoveryStep::Adopt { .. }, _) => {
                self.recovery_stage() > RecoveryStage::InheritingRetirements
            }
            (RecoveryStep::DeclareLost(servers), opening) => servers.iter().all(|&server| {
                let is_lost = |it: &Opening| {
                    it.lost.contains(&server) || !self.map().members.contains_key(&server)
                };
                !self.is_foreign(server)
                    && !self.history.awaits(server)
                    && opening.as_ref().map_or(!self.owes_report(server), is_lost)
            }),
            (RecoveryStep::DeclareDisksLost(disks), Some(opening)) => {
                disks.iter().all(|disk| opening.lost_disks.contains(disk))
            }
            (RecoveryStep::RecallSites(page), _) => {
                is_over || page.iter().all(|it| self.sites_with(it).is_none())
            }
            (RecoveryStep::Excuse { roll_call, servers }, _) => {
                *roll_call != self.history.called_at()
                    || !servers.iter().any(|&it| self.history.awaits(it))
            }
            (RecoveryStep::Inherit(page), _) => self.has_inherited(page),
            (RecoveryStep::Shrink { servers, disks }, _) => self.has_shrunk(servers, disks),
            (RecoveryStep::GiveUpRivals(ids), _) => self.has_given_up_rivals(ids.borrowed()),
            // Only the records can tell.
            (RecoveryStep::AdoptWithheld(_) | RecoveryStep::FillGaps(_), _) => false,
            // No voter proposes the steps that only old logs have.
            _ => true,
        }
    }

    /// The placement of an inherited record, as this log gives it out. The old log may have given
    /// out later generations than the one that was inherited, and all of those are below this one.
    pub fn current_placement(&self, placement: Placement) -> Placement {
        crate::knowledge::raised_to(placement, self.first_generation())
    }

    pub(crate) fn first_generation(&self) -> u32 {
        self.opening.as_ref().map_or(self.counter_base(), |opening| opening.first_generation)
    }

    /// The numbers of this log's own commits. Those that it has inherited are lower.
    pub fn commit_numbers(&self) -> Range<u64> {
        let first = self.opening.as_ref().map_or(0, |opening| opening.first_cursor);
        first.max(Founding::cursor_base_of(self.counters.commits))..self.counters.commits
    }

    pub(super) fn counter_base(&self) -> u32 {
        self.founding().map_or(0, Founding::counter_base)
    }

    /// The account of a server that has yet to register. Two successors of one log count from the
    /// same base, so a server that comes from the other goes on from where it was there.
    pub(super) fn first_account(&self, request: &Registration) -> Account {
        let base = self.counter_base();
        let mut account = Account { session: base, last_incarnation: base, ..Account::default() };
        if let Some(founding) = self.founding().filter(|_| self.opening.is_some() && base > 0) {
            let of_sibling = |&counter: &u32| founding.could_have_counted_to(counter);
            let incarnations = request.disks.iter().flatten().map(|disk| disk.incarnation);
            account.session = Some(request.replaces).filter(of_sibling).unwrap_or(base);
            // A disk that is away or disowned does not name its own, and a store that is given that
            // again takes it for the same log. Each session gave out one for each disk at most.
            let is_nameless = |disk: &Option<DiskState>| disk.is_none_or(|it| it.incarnation == 0);
            // Logs from when servers had few disks must replay as they ran.
            let has_few = self.edition < Edition::FreesNoName && request.disks.len() <= FEW_DISKS;
            let each = if has_few { FEW_DISKS } else { MAX_DISKS };
            let most = base.saturating_add((account.session - base) * each as u32);
            let unnamed = request.disks.iter().any(is_nameless).then_some(most);
            account.last_incarnation =
                incarnations.chain(unnamed).filter(of_sibling).fold(base, u32::max);
        }
        account
    }

    /// An empty disk may be the folder beneath one that is not mounted, so a shut successor admits
    /// its server only once it is declared lost. With no session it stays empty, so a later
    /// successor asks about it too. Returns the first such disk.
    pub(super) fn refuse_empty_disks(&mut self, request: &Registration) -> Option<DiskNumber> {
        let server = request.location.server;
        let is_awaited = self.recovery_stage() != RecoveryStage::Complete
            && (self.owes_report(server) || !self.map().members.contains_key(&server));
        let opening = self.opening.as_mut().filter(|_| self.edition >= Edition::PresumesNothing)?;
        let disks = (0..).map(|number| (server, number)).zip(request.disks.iter().take(MAX_DISKS));
        let lacking = disks.filter(|(_, state)| state.is_none_or(|it| it.mark.session == 0));
        if opening.lost.contains(&server) {
            opening.lost_disks.extend(lacking.filter_map(|(disk, state)| state.and(Some(disk))));
            return None;
        }
        let missing = Vec::from_iter(lacking.filter(|(it, _)| !opening.lost_disks.contains(it)));
        let &((_, empty), _) = missing.iter().find(|(_, state)| is_awaited && state.is_some())?;
        opening.missing_disks.retain(|&(owner, _)| owner != server);
        opening.missing_disks.extend(missing.into_iter().map(|(disk, _)| disk));
        self.introduce(vec![request.location]);
        self.set_in_touch(server, false);
        Some(empty)
    }

    pub(super) fn on_registered(
        &mut self,
        server: ServerId,
        is_new: bool,
        disks: &[Option<DiskState>],
    ) {
        let earlier_sessions = 1..=self.counter_base();
        let missing = self.catalogue.roster().get(server).map_or(&[][..], |it| &it.missing);
        if let Some(opening) = &mut self.opening {
            let is_back = |(number, disk): (DiskNumber, &Option<DiskState>)| {
                (opening.lost_disks.contains(&(server, number))
                    || missing.iter().any(|it| it.number == number))
                    && disk.is_some_and(|it| earlier_sessions.contains(&it.mark.session))
            };
            let has_a_disk_back = self.edition >= Edition::WithholdsDoubts
                && (0..).zip(disks).take(MAX_DISKS).any(is_back);
            opening.unheard.remove(&server);
            // A server that was installed again may have a file that lacks some of its disks.
            // Those are awaited, or stay lost if the server was.
            let was_lost = opening.lost.remove(&server);
            let recalled = match self.sites.get(&server) {
                Some(sites) if self.edition >= Edition::WithholdsDoubts => sites.len(),
                _ => 0,
            };
            if was_lost {
                let numbers = (0..).take(recalled).skip(disks.len());
                opening.lost_disks.extend(numbers.map(|number| (server, number)));
            }
            let omitted = std::iter::repeat_n(&None, recalled.saturating_sub(disks.len()));
            opening.missing_disks.retain(|&(owner, _)| owner != server);
            if let Some(recovery) = &mut self.custody.recovery {
                recovery
                    .owing
                    .extend((is_new || has_a_disk_back).then_some((server, Owes::AllCopies)));
                let owed = if recovery.owing.contains_key(&server) { MAX_DISKS } else { 0 };
                let failed = (0..)
                    .zip(disks.iter().chain(omitted))
                    .take(owed)
                    .filter(|(_, disk)| disk.is_none());
                let failed = failed.map(|(number, _)| (server, number));
                opening.missing_disks.extend(failed.filter(|it| !opening.lost_disks.contains(it)));
            }
        }
        self.note_outlived_disks(server, disks);
        self.new_runs.on_registered(server);
        self.set_in_touch(server, true);
    }

    pub(super) fn take_step(&mut self, step: RecoveryStep) {
        let is_over = self.recovery_stage() == RecoveryStage::Complete;
        match (step, &mut self.opening) {
            (RecoveryStep::Adopt { heard }, _) => self.change_recovery(|recovery| {
                recovery.stage = recovery.stage.max(RecoveryStage::AdoptingCommitted);
                recovery.awaited.extend(heard);
            }),
            (RecoveryStep::Excuse { roll_call, servers }, _)
                if roll_call == self.history.called_at() =>
            {
                self.history.stop_awaiting(&servers)
            }
            (RecoveryStep::DeclareLost(servers), _) => self.declare_lost(&servers),
            (RecoveryStep::DeclareDisksLost(disks), Some(opening)) => {
                opening.lost_disks.extend(&disks);
                let missed = disks.into_iter().filter(|disk| opening.missing_disks.remove(disk));
                for (server, _) in Vec::from_iter(missed) {
                    self.set_in_touch(server, self.session(server).1);
                }
                self.record_losses(is_over);
            }
            (RecoveryStep::DoubtCount(doubt), Some(_)) if !is_over => {
                self.map_history.set_count_in_doubt(doubt);
                self.review_recovery();
            }
            (RecoveryStep::Introduce(servers), _) if !is_over => self.introduce(servers),
            (RecoveryStep::FormerVoters(voters), Some(opening)) if !is_over => {
                opening.former_voters.extend(voters);
            }
            (RecoveryStep::RecallSites(page), _) if !is_over => {
                for recalled in page {
                    let sites = self.sites_with(&recalled);
                    self.sites.extend(sites.map(|it| (recalled.server, it)));
                }
            }
            _ => {}
        }
    }

    fn declare_lost(&mut self, servers: &[ServerId]) {
        self.history.stop_awaiting(servers);
        let members = &self.map_history.map().members;
        for server in servers {
            self.custody.foreign.remove(server);
            if let Some(opening) = self.opening.as_mut().filter(|_| members.contains_key(server)) {
                opening.unheard.remove(server);
                opening.lost.insert(*server);
            }
        }
        let forgets = self.opening.is_none();
        self.change_recovery(|recovery| {
            for server in servers {
                recovery.awaited.remove(server);
                if forgets {
                    recovery.owing.remove(server);
                }
            }
        });
    }

    fn introduce(&mut self, servers: Vec<Location>) {
        for location in servers {
            if !self.map().members.contains_key(&location.server) {
                self.set_member(Member::unregistered(location));
                self.change_recovery(|it| _ = it.owing.insert(location.server, Owes::AllCopies));
            }
        }
    }

    /// Of a server that has just registered.
    pub(super) fn demand_report(&mut self, server: ServerId) {
        self.change_recovery(|recovery| {
            recovery.owing.insert(server, Owes::AllCopies);
            recovery.awaited.insert(server);
        });
    }

    /// Ending its session tells the new report from one that is on its way.
    pub(super) fn demand_new_report(&mut self, server: ServerId, notices: &mut Vec<Notice>) {
        let is_fenced = self.map().members.get(&server).is_none_or(|it| it.fenced);
        let is_away = is_fenced || self.is_declared_lost(server);
        self.change_recovery(|recovery| {
            recovery.owing.insert(server, Owes::AllCopies);
            recovery.awaited.extend((!is_away).then_some(server));
        });
        self.expiry(server, notices);
    }

    /// The session in which the server must be told that the log lacks its marked copies.
    pub fn session_that_owes_marks(&self, server: ServerId) -> Option<Session> {
        let (session, is_open) = self.session(server);
        (is_open && self.runs_version_2() && self.owes_marks(server)).then_some(session)
    }

    /// A report that leaves out a disk does not count. The server makes another when it is back.
    pub(super) fn on_reported(&mut self, server: ServerId, complete: bool) {
        if self.lacks_a_disk(server) {
            return self.set_in_touch(server, false);
        }
        if complete {
            self.map_history.set_outlived(server, false);
        }
        self.change_recovery(|recovery| match recovery.owing.get_mut(&server) {
            Some(owes) if !complete => *owes = Owes::UnmarkedCopies,
            _ => drop(recovery.owing.remove(&server)),
        });
    }

    /// Whether the seats are as many as the log needs to open, or as its servers allow.
    fn has_enough_voters(&self) -> bool {
        let Some(Opening { lost, .. }) = &self.opening else { return true };
        let members = self.map().members.iter();
        let could_vote = members.filter(|(server, it)| it.could_vote() && !lost.contains(server));
        let voters = self.map().seats.iter().filter(|seat| seat.joining.is_none()).count();
        voters >= could_vote.take(VOTERS_TO_OPEN).count()
    }

    pub(super) fn review_recovery(&mut self) {
        self.change_recovery(|_| {});
    }

    /// A server is waited for from its registration until it is fenced.
    pub(super) fn set_in_touch(&mut self, server: ServerId, in_touch: bool) {
        self.change_recovery(|recovery| match in_touch {
            true => drop(recovery.awaited.insert(server)),
            false => drop(recovery.awaited.remove(&server)),
        });
    }

    fn change_recovery(&mut self, change: impl FnOnce(&mut Recovery)) {
        use RecoveryStage::{AdoptingCommitted, AdoptingUnmarked, Complete};
        let Some(mut recovery) = self.custody.recovery.take() else { return };
        let allowed_healing = recovery.allows_healing();
        change(&mut recovery);
        recovery.awaited.retain(|server| recovery.owing.contains_key(server));
        let opening = self.opening.as_ref();
        if recovery.stage == AdoptingCommitted
            && !self.map().count_is_in_doubt
            && recovery.has_heard_enough_of(Owes::AllCopies, opening)
        {
            recovery.stage = AdoptingUnmarked;
        }
        if recovery.stage == AdoptingUnmarked
            && !self.map().count_is_in_doubt
            && recovery.has_heard_enough_of(Owes::UnmarkedCopies, opening)
            && self.has_enough_voters()
        {
            recovery.stage = Complete;
            let frees_names = self.opening.is_some() && !self.frees_no_name();
            for &server in recovery.owing.keys().filter(|_| frees_names) {
                self.map_history.set_outlived(server, true);
            }
        }
        if recovery.stage == Complete && recovery.awaited.is_empty() {
            self.adoptions.unmarked.clear();
        }
        self.upheavals += u64::from(recovery.allows_healing() != allowed_healing);
        self.custody.recovery = Some(recovery);
        self.open_new_runs();
        self.record_losses(self.recovery_stage() == Complete || self.takes_new_runs());
    }

    /// Whether marked copies may yet be reported by those that the log waits for, or by this latecomer.
    pub(super) fn awaits_marks_of(&self, server: ServerId) -> bool {
        self.custody.recovery.as_ref().is_some_and(|it| {
            it.stage < RecoveryStage::AdoptingUnmarked
                || it.owing.get(&server) == Some(&Owes::AllCopies)
        })
    }

    pub(super) fn owes_marks(&self, server: ServerId) -> bool {
        self.custody
            .recovery
            .as_ref()
            .is_some_and(|it| it.owing.get(&server) == Some(&Owes::AllCopies))
    }

    /// Those that have yet to report their marked copies.
    pub(super) fn servers_owing_marks(&self) -> impl Iterator<Item = ServerId> {
        self.custody.recovery.iter().flat_map(|it| it.servers_owing(Owes::AllCopies)).copied()
    }

    pub(super) fn is_declared_lost(&self, server: ServerId) -> bool {
        self.opening.as_ref().is_some_and(|it| it.lost.contains(&server))
    }

    /// Whether a server that is in touch has yet to report its marked copies.
    pub(super) fn awaits_marks(&self) -> bool {
        self.custody.recovery.as_ref().is_some_and(|it| it.awaits(Owes::AllCopies))
    }

    /// Whether a server that is in touch has yet to finish its report.
    pub(super) fn awaits_a_report(&self) -> bool {
        self.custody.recovery.as_ref().is_some_and(|it| !it.awaited.is_empty())
    }

    /// Nobody knows when the lost log committed it.
    pub(super) fn insert_reported(
        &mut self,
        id: ChunkId,
        entry: Entry,
        records: &mut impl Records,
    ) -> io::Result<()> {
        if self.edition < Edition::RemembersLosses {
            return self.insert(id, entry, records);
        }
        self.count_commit(&id, &entry, records);
        records.insert_undated(id, entry)
    }

    /// Only a server that returns late can meet the claims of a new write. That is repeated.
    pub(super) fn expire_overtaken_claims(&mut self, id: &ChunkId, notices: &mut Vec<Notice>) {
        let overtaken = self.pending.take_id(id);
        notices.extend(overtaken.iter().map(|claim| tell(claim, Outcome::Expired)));
    }

    pub(super) fn reported_entry(
        &self,
        claim: PendingClaim,
        kind: ClaimKind,
        evidence: Evidence,
    ) -> Option<Entry> {
        let marked = if let ClaimKind::Inherited { marked, .. } = kind { marked } else { None };
        let likely = [claim.holder.server].into_iter().chain(marked.into_iter().flatten());
        self.first_entry(claim.content, likely, evidence)
    }

    /// A record always names three servers. With no incarnation a place counts as lost, and goes to
    /// its own server when that reports, or else to a rebuilt copy.
    pub(super) fn first_entry(
        &self,
        (digest, size): (Digest, u32),
        likely: impl IntoIterator<Item = ServerId>,
        evidence: Evidence,
    ) -> Option<Entry> {
        let mut holders: Vec<Holder> = Vec::new();
        for server in likely.into_iter().chain(self.map().members.keys().copied()) {
            if holders.len() == REPLICAS {
                break;
            } else if holders.iter().all(|holder| holder.server != server) {
                holders.push(Holder { server, incarnation: 0 });
            }
        }
        let (generation, holders) = (self.first_generation(), holders.try_into().ok()?);
        let placement = Placement { generation, holders };
        let entry = Entry::new(digest, size, placement).with_evidence(evidence);
        let counts = !entry.is_withheld() || self.edition < Edition::RemembersLosses;
        Some(if counts { entry } else { entry.uncounted() })
    }
}

#[cfg(test)]
mod tests;
