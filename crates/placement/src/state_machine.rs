//! The rule itself.

mod catalogue;
mod chains;
mod claims;
mod copysets;
mod counts;
mod custody;
mod doubts;
pub(crate) mod format14;
pub(crate) mod format3;
pub(crate) mod format4;
mod given_up;
mod history;
mod joined;
mod legacy;
mod moves;
mod new_runs;
mod old_marks;
mod opening;
mod recovery;
mod reports;
mod retiring;
mod run_notes;
mod sites;
mod suspected;
mod version2;
mod versions;
mod votes;
mod withdrawals;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use chunkcast_wire::{
    Admission, Chunk, ChunkId, ClusterMap, MAX_DISKS, Member, Outcome, RecoveryStage, RecoveryStep,
    Registration, Seat, ServerId, ServerMap, Session, Site, Suspicion,
};
use serde::{Deserialize, Serialize};

pub use self::catalogue::CatalogueCommand;
pub(crate) use self::copysets::Copysets;
use self::custody::Custody;
pub(crate) use self::doubts::Doubts;
use self::history::History;
pub(crate) use self::legacy::{Adoptions, UnmarkedBytes};
pub use self::moves::Move;
use self::moves::{Moves, Spread};
pub(crate) use self::new_runs::NewRuns;
use self::opening::{Edition, Opening};
pub use self::recovery::VOTERS_TO_OPEN;
pub(crate) use self::reports::Reports;
pub use self::retiring::{is_pinned, is_superseded, outgrew_archive};
use self::run_notes::without_condition;
pub use self::run_notes::{LoggedPage, MAX_DAMAGED_ARCHIVES, RunNote, RunNotes};
use self::suspected::Suspected;
pub(crate) use self::version2::Version2;
pub(crate) use self::versions::Versions;
pub(crate) use self::withdrawals::Withdrawals;
use crate::account::Account;
use crate::pending::{Pending, PendingClaim};
use crate::{
    Catalogue, Command, Confirmed, Knowledge, MapHistory, Notice, Quotas, Records, Totals,
};

/// With more replaced copies than this, a server claims everything on its disks again instead.
const MAX_REPLACED_PER_SERVER: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counters {
    /// The number of the next commit.
    pub commits: u64,
    /// These two lose what is retired.
    pub chunks: u64,
    pub bytes: u64,
    /// Log entries that placed at least one chunk.
    pub batches: u64,
    pub leaders: u64,
    /// Copies rebuilt, mended or moved.
    pub rebuilt: u64,
}

/// All the log's state but the records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateMachine {
    /// The entry being applied, or else the last one.
    index: u64,
    term: u64,
    map_history: MapHistory,
    accounts: ServerMap<Account>,
    pending: Pending,
    counters: Counters,
    last_placing_index: u64,
    upheavals: u64,
    /// Whether a record ever needed work for a reason that `upheavals` does not count.
    ever_flagged: bool,
    custody: Custody,
    /// For how long each silent server that is not yet fenced has been silent, in milliseconds.
    silences: BTreeMap<ServerId, u64>,
    /// The copies that retries and moves have replaced, until their servers have freed them.
    replaced: BTreeMap<ServerId, BTreeSet<Chunk>>,
    /// Suspects that have answered a suspicion with a fresh claim, and the index of that claim.
    /// They expire as pending claims do.
    cleared: BTreeMap<(ChunkId, ServerId, Suspicion), u64>,
    opening: Option<Opening>,
    history: History,
    suspected: Suspected,
    edition: Edition,
    /// Where each server's stores last lay, by disk.
    sites: BTreeMap<ServerId, Vec<Option<Site>>>,
    /// Formats 8 and 9 end before this field.
    moves: Moves,
    spread: Option<Spread>,
    /// Format 10 ends before this field.
    copysets: Copysets,
    new_runs: NewRuns,
    /// Format 11 ends before this field.
    quotas: Quotas,
    /// Format 12 ends before this field.
    unmarked_bytes: UnmarkedBytes,
    /// Format 13 ends before this field.
    withdrawals: Withdrawals,
    adoptions: Adoptions,
    /// Format 15 ends before this field.
    catalogue: Catalogue,
    doubts: Doubts,
    reports: Reports,
    versions: Versions,
    /// Format 16 ends before this field, and is written until version 2 is active.
    #[serde(skip)]
    pub(crate) version2: Version2,
}

impl StateMachine {
    /// The state before the first entry. Every founding voter must be given the same `seed`.
    pub fn found(seed: ClusterMap) -> StateMachine {
        StateMachine::with(MapHistory::found(seed))
    }

    fn with(map_history: MapHistory) -> StateMachine {
        StateMachine {
            index: 0,
            term: 0,
            map_history,
            accounts: Default::default(),
            pending: Pending::default(),
            counters: Counters::default(),
            last_placing_index: 0,
            upheavals: 0,
            ever_flagged: false,
            custody: Custody::default(),
            silences: BTreeMap::new(),
            replaced: BTreeMap::new(),
            cleared: BTreeMap::new(),
            opening: None,
            history: History::default(),
            suspected: Suspected::default(),
            edition: Edition::First,
            sites: BTreeMap::new(),
            moves: Moves::default(),
            spread: None,
            copysets: Copysets::default(),
            new_runs: NewRuns::default(),
            quotas: Quotas::default(),
            unmarked_bytes: UnmarkedBytes::default(),
            withdrawals: Withdrawals::default(),
            adoptions: Adoptions::default(),
            catalogue: Catalogue::default(),
            doubts: Doubts::default(),
            reports: Reports::default(),
            versions: Versions::default(),
            version2: Version2::default(),
        }
    }

    pub fn index(&self) -> u64 {
        self.index
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn map_history(&self) -> &MapHistory {
        &self.map_history
    }

    pub fn map(&self) -> &ClusterMap {
        self.map_history.map()
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// For questions about these IDs and prefixes.
    pub fn knowledge<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> Knowledge {
        Knowledge {
            recovery_stage: self.recovery_stage(),
            knows_every_chunk: self.knows_every_chunk(),
            may_lack_commits: self.may_lack_commits(),
            knows_every_commit: !self.may_lack_commits() && self.takes_new_ids(),
            recoveries: self.recoveries(),
            doubts: self.doubts.clone(),
            firm: self.catalogue().firm(),
            commit_numbers: self.commit_numbers(),
            catalogue: (self.founding(), self.catalogue.length()),
            quotas: self.quotas.clone(),
            open_runs: self.known_runs_around(names),
            allows_healing: self.allows_healing(),
            first_generation: self.first_generation(),
        }
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    pub fn pending_chunks(&self) -> usize {
        self.pending.chunks()
    }

    /// The claims that wait for others, and those that servers owe for their replaced copies.
    pub fn pending_claims(&self) -> usize {
        self.pending.claims().count() + self.replaced.values().map(BTreeSet::len).sum::<usize>()
    }

    /// The pending claims of draining servers. Each may yet make its server a holder.
    pub fn draining_claims(&self) -> usize {
        let is_draining = |server| self.map().members.get(&server).is_some_and(|it| it.draining);
        self.pending.claims().filter(|claim| is_draining(claim.holder.server)).count()
    }

    /// Whether [`Command::Expire`] would release anything.
    pub fn has_pending_through(&self, index: u64) -> bool {
        !self.is_in_doubt()
            && (self.pending.claims().any(|claim| claim.index <= index)
                || self.cleared.values().any(|&cleared_at| cleared_at <= index)
                || self.suspected.has_through(index)
                || self.moves.has_through(index))
    }

    /// A server's newest session, and whether it is still open.
    #[inline]
    pub fn session(&self, server: ServerId) -> (Session, bool) {
        self.accounts.get(&server).map_or((0, false), |account| (account.session, account.open))
    }

    /// The sound copies of `server` that were replaced, and that it has yet to report as freed.
    pub fn replaced_copies(&self, server: ServerId) -> impl Iterator<Item = &Chunk> {
        self.replaced.get(&server).into_iter().flatten()
    }

    pub fn replaced_count(&self, server: ServerId) -> usize {
        self.replaced.get(&server).map_or(0, BTreeSet::len)
    }

    /// Whether a fresh copy may take this holder's place, because a writer has lately suspected it.
    /// Entries from before logs had epochs were applied on the claimant's word alone.
    pub fn is_suspected(&self, id: &ChunkId, server: ServerId) -> bool {
        self.suspected.has(id, server) || !self.history.has_begun()
    }

    /// The silences that leaders have recorded with [`Command::Silent`].
    pub fn silences(&self) -> impl Iterator<Item = (ServerId, Duration)> {
        self.silences.iter().map(|(&server, &millis)| (server, Duration::from_millis(millis)))
    }

    /// The recorded silence of one server. It is zero if there is none.
    pub fn silence(&self, server: ServerId) -> Duration {
        Duration::from_millis(self.silences.get(&server).copied().unwrap_or(0))
    }

    /// Counts the events that may change the [`Condition`] of records without touching them.
    pub fn upheavals(&self) -> u64 {
        self.upheavals
    }

    /// Whether every record is known to be settled without looking at any.
    pub fn never_troubled(&self) -> bool {
        self.counters.chunks == 0 || (self.upheavals == 0 && !self.ever_flagged)
    }

    /// Moves on to a log entry. Its commands, if it has any, follow.
    pub fn begin_entry(&mut self, index: u64, term: u64) {
        self.counters.leaders += u64::from(term > self.term);
        (self.index, self.term) = (index, term);
    }

    /// Mirrors a change of the log's membership in the map.
    pub fn set_seats(&mut self, seats: Vec<Seat>) {
        self.map_history.set_seats(seats);
        self.review_recovery();
    }

    /// Fails only if `records` cannot be read. The state machine is then of no further use.
    pub fn apply(
        &mut self,
        command: Command,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if !matches!(command, Command::Begin { .. }) {
            self.history.on_command(self.index);
        }
        let (earlier_notices, earlier_entries) = (notices.len(), self.catalogue.length());
        let ran_version_2 = self.runs_version_2();
        let may_complete_reports =
            matches!(command, Command::Report { .. } | Command::Catalogue(_) | Command::Recover(_));
        match command {
            Command::Begin { epoch, doubts } => self.begin_epoch(epoch, doubts),
            Command::Shown { server, position } => self.on_shown(server, position, true),
            Command::ShownWithoutSession { server, position } => {
                self.on_shown(server, position, !self.copysets.are_kept())
            }
            Command::CallEveryServer(summons) => self.call_every_server(summons),
            Command::Catalogue(it) => self.apply_to_catalogue(it, records, notices),
            Command::WentBack => self.history.close(),
            Command::ForgetCopysets { through } => self.forget_copysets(through),
            Command::RenewCopysets { narrow } => self.renew_copysets(narrow),
            Command::WaiveCopysetQuorum => self.waive_copyset_quorum(),
            Command::Saved { server, position } => self.on_saved(server, position),
            Command::Succeeded(server) => self.on_succeeded(server),
            Command::Suspect(id, server) => self.suspected.add(&id, server, self.index),
            Command::Move(id, planned) => self.moves.add(id, planned, self.index),
            Command::Quota(run, quota) => self.quotas.set(run, quota),
            Command::Withdraw(chunk) => self.withdraw(&chunk, notices),
            Command::WithdrawIfRoom(chunk) => self.withdraw_if_room(&chunk),
            Command::Readmit { chunk, withdrawn_at } => self.readmit(&chunk, withdrawn_at),
            Command::Spread { as_of } => self.on_spread(as_of),
            Command::Proven(chunk) => self.on_proven(chunk, records, notices)?,
            Command::Claims(claims) => self.claims(claims, true, records, notices)?,
            Command::ClaimsEvenIfDraining(it) => self.claims(it, false, records, notices)?,
            Command::Joined(joined) => self.joined_claims(&joined, records, notices)?,
            // The server asks again.
            Command::Register(_) | Command::RegisterAt(..) | Command::RegisterBuild(..)
                if self.recovery_stage() == RecoveryStage::InheritingRetirements => {}
            Command::Register(registration) => {
                let (server, nonce) = (registration.location.server, registration.nonce);
                let admission = self.register(registration);
                notices.push(Notice::Admitted { server, nonce, admission });
            }
            Command::RegisterAt(registration, sites) => {
                let (server, nonce) = (registration.location.server, registration.nonce);
                let admission = self.register_at(registration, &sites);
                notices.push(Notice::Admitted { server, nonce, admission });
            }
            Command::RegisterBuild(registration, sites, build) => {
                let (server, nonce) = (registration.location.server, registration.nonce);
                let admission = self.register_build(registration, &sites, build);
                notices.push(Notice::Admitted { server, nonce, admission });
            }
            Command::Activate(version) => self.activate(version, records),
            Command::Fence { server, session } => {
                if let Some(&member) = self.map().members.get(&server)
                    && !member.fenced
                    && self.session(server).0 == session
                {
                    self.set_member(Member { fenced: true, ..member });
                    self.silences.remove(&server);
                    self.set_in_touch(server, false);
                    self.expiry(server, notices);
                }
            }
            Command::Silent { server, session, millis } => {
                let unfenced = self.map().members.get(&server).is_some_and(|it| !it.fenced);
                if unfenced && self.session(server).0 == session {
                    self.silences.insert(server, millis);
                    self.silences.retain(|_, millis| *millis > 0);
                }
            }
            Command::Expire { .. } if self.is_in_doubt() => {}
            Command::Expire { through } => {
                self.cleared.retain(|_, cleared_at| *cleared_at > through);
                self.suspected.expire(through);
                self.moves.expire(through);
                let expired = self.pending.take(|claim| claim.index <= through);
                notices.extend(expired.iter().map(|claim| tell(claim, Outcome::Expired)));
            }
            Command::Seed { multicast, servers } => self.reseed(multicast, &servers),
            Command::Found(founding) => self.set_founding(founding, records),
            Command::FoundAnew(founding) => self.found_anew(founding, Edition::First, records),
            Command::FoundWithAll(it) => self.found_anew(it, Edition::PresumesNothing, records),
            Command::Inherit(it) if self.has_overtaken(records, &it.target)? => {}
            Command::Inherit(retirement) => self.retire(&retirement, records, notices)?,
            Command::Retire(_) if self.catalogue.begun().is_some() && !self.takes_entries() => {}
            Command::Retire(it) if is_pinned(records, &it.target)? => {}
            Command::Retire(it) if outgrew_archive(records, &it.target)? => {}
            Command::Retire(it) if is_superseded(records, &it)? => {}
            Command::Retire(it) if self.has_changed_since(records, &it.target)? => {}
            Command::Retire(it) if self.is_too_doubtful(&it.target, records)? => {}
            Command::Retire(it) if self.is_in_use(records, &it.target)? => {}
            Command::Retire(it) => self.retire(&without_condition(it), records, notices)?,
            Command::RunNote(note) => self.note_run(note),
            Command::RetireUnsigned(run) => self.retire_unsigned(run, records, notices)?,
            Command::Recover(RecoveryStep::AdoptWithheld(ids)) => {
                self.adopt_withheld(ids, records, notices)?
            }
            Command::Recover(RecoveryStep::ReturnLink(chunk, servers)) => {
                self.return_link(chunk, &servers, records, notices)?
            }
            Command::Recover(RecoveryStep::AddLink(chunk)) => {
                self.add_link(chunk, records, notices)?
            }
            Command::Recover(RecoveryStep::RecallOrders(targets)) => {
                self.recall_orders(targets, records, notices)?
            }
            Command::Recover(RecoveryStep::Inherit(page)) => {
                self.inherit(page, records, notices)?
            }
            Command::Recover(RecoveryStep::Shrink { servers, disks }) => {
                self.shrink((&servers, &disks), records, notices)
            }
            Command::Recover(step @ RecoveryStep::Adopt { .. }) => {
                self.end_inheritance(records);
                self.take_step(step)
            }
            Command::Recover(RecoveryStep::FillGaps(ids)) => {
                ids.into_iter().try_for_each(|id| self.fill_gap(id, records, notices))?
            }
            Command::Recover(RecoveryStep::GiveUpRivals(ids)) => self.give_up_rivals(ids, records),
            Command::Recover(step) => self.take_step(step),
            Command::Decide { decision, adopted } => {
                self.decide(decision, adopted, records, notices)
            }
            Command::Reported { server, complete } => self.on_reported(server, complete),
            Command::Report { server, session, complete } => {
                // A new report may have been demanded as the session was ended.
                let (newest, is_open) = self.session(server);
                if newest == session && (is_open || !self.runs_version_2()) {
                    self.on_reported(server, complete);
                }
            }
            Command::AskAbout(run) => self.ask_about_runs_around(run.prefix()),
            Command::LacksRuns { server, session, runs } => {
                self.on_lacks_runs(server, session, runs)
            }
            Command::Foreign(server) => drop(self.custody.foreign.insert(server)),
            Command::Unexplained { server, copies } => self.set_unexplained(server, copies),
            Command::VoterCertificate(voter_certificate) => {
                self.map_history.add_voter_certificate(voter_certificate)
            }
            Command::Purge | Command::Reserved | Command::FollowerGroup { .. } => {}
            Command::Drain { server, draining } => self.drain(server, draining, notices),
            Command::DrainAsOf { server, draining, map_version } => {
                if map_version == self.map().version {
                    self.drain(server, draining, notices);
                    self.map_history.touch_member(server);
                }
            }
        }
        self.list_drains(records);
        if self.runs_version_2() && !ran_version_2 {
            self.recall_refused_marks(notices);
        }
        if may_complete_reports
            || self.runs_version_2() && self.catalogue.length() != earlier_entries
            || self.version2.old_marks.needs_review()
        {
            self.review_old_marks(notices);
            self.review_roots(notices);
        }
        self.witness_retirements();
        self.watch_racks(&notices[earlier_notices..]);
        Ok(())
    }

    /// Follows a [`Command::Begin`]. If that has begun a roll call, the numbers of commits jump, so that
    /// none is given again which a lost part of the log gave out.
    pub fn jump_at_roll_call(&mut self, random: u64, records: &mut impl Records) {
        let from = self.counters.commits;
        if self.history.called_at() == self.index {
            self.counters.commits = crate::feed::jump_from(from, random);
        }
        records.pass_over(from..self.counters.commits);
    }

    /// For records that did not come through the rule.
    pub(crate) fn set_totals(&mut self, totals: Totals) {
        self.counters.chunks = totals.chunks;
        self.counters.bytes = totals.bytes;
    }

    /// Likewise.
    pub(crate) fn set_commits(&mut self, commits: u64) {
        self.counters.commits = commits;
    }

    fn drain(&mut self, server: ServerId, draining: bool, notices: &mut Vec<Notice>) {
        let Some(&member) = self.map().members.get(&server) else { return };
        self.set_member(Member { draining, ..member });
        self.catalogue.redrained.extend(self.catalogue.begun().and(Some(server)));
        // It was not told of the copies that moved away, and frees them by asking.
        if member.draining && !draining {
            self.expiry(server, notices);
        }
        self.review_recovery();
    }

    fn set_member(&mut self, member: Member) {
        let copy_health = |member: &Member| (member.incarnations, member.fenced, member.draining);
        let old = self.map().members.get(&member.location.server);
        let has_moved = old.is_some_and(|old| old.location.rack != member.location.rack);
        // No record names a server that has never registered.
        let holds = old.is_some_and(|old| !old.incarnations.is_empty());
        self.upheavals += u64::from(holds && old.map(copy_health) != Some(copy_health(&member)));
        if has_moved {
            self.upset_spread();
        }
        self.map_history.set_member(member);
    }

    /// Ends the session, and makes the next one claim everything on the disk again.
    fn expiry(&mut self, server: ServerId, notices: &mut Vec<Notice>) {
        if let Some(account) = self.accounts.get_mut(&server) {
            account.open = false;
            account.expiries += 1;
            notices.push(Notice::SessionEnded { server, session: account.session });
            self.pending.take(|claim| claim.holder.server == server);
            self.replaced.remove(&server);
        }
    }

    fn register(&mut self, request: Registration) -> Admission {
        let server = request.location.server;
        let old = self.map().members.get(&server).copied();
        let mut incarnations = old.map(|member| member.incarnations).unwrap_or_default();
        let first = self.first_account(&request);
        let mut account = self.accounts.get(&server).copied().unwrap_or(first);
        let repeated = account.open
            && account.nonce == request.nonce
            && request.replaces == account.session - 1;
        let has_disk = request.disks.iter().take(MAX_DISKS).any(Option::is_some);
        if request.replaces == account.session && has_disk {
            if let Some(disk) = self.barred_disk(&request) {
                self.set_in_touch(server, false);
                return Admission::Barred { disk };
            }
            if let Some(disk) = self.refuse_empty_disks(&request) {
                return Admission::Empty { disk };
            }
            let session = account.session + 1;
            account =
                Account { session, open: true, nonce: request.nonce, claimed: None, ..account };
            incarnations = account.admit(incarnations, &request.disks);
            self.include_in_roll_call(server);
            self.note_disowned_disks(&request);
            self.note_unnamed_disks(&request, incarnations);
            self.note_lost_disks(server, incarnations);
            self.accounts.insert(server, account);
            self.silences.remove(&server);
            self.custody.foreign.remove(&server);
            self.pending.take(|claim| claim.holder.server == server);
            let (location, draining) = (request.location, old.is_some_and(|old| old.draining));
            self.set_member(Member { location, incarnations, fenced: false, draining });
            self.on_registered(server, old.is_none(), &request.disks);
        } else if !repeated {
            return Admission::Outdated { newest: account.session };
        }
        let Account { session, expiries, .. } = account;
        Admission::Welcome { session, incarnations: incarnations.into(), expiries }
    }
}

fn confirmed(id: &ChunkId, claim: &PendingClaim) -> Confirmed {
    let PendingClaim { holder, session, number, content: (digest, size), .. } = *claim;
    Confirmed {
        server: holder.server,
        session,
        number,
        chunk: Chunk { id: id.clone(), digest, size },
    }
}

#[inline]
fn tell(claim: &PendingClaim, outcome: Outcome) -> Notice {
    let PendingClaim { holder, session, number, .. } = *claim;
    Notice::Outcome { server: holder.server, session, number, outcome }
}

#[cfg(test)]
mod tests;
