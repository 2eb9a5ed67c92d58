//! The names that a successor cannot vouch for, and what ends that.
//!
//! A successor frees no name unasked. Wherever it finds a trace of an earlier log, an ID with no record may
//! belong to a chunk that lies only on a missing disk. Such an ID is *doubtful* until all listed disks have
//! reported, a seal's count is reached, or an operator decides.

mod scopes;

use std::io;
use std::sync::Arc;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Chunk, ChunkId, Decision, Digest, Doubt, Fact, Reach, RecoveryStage, Retirable, Run, RunStage,
    Scope, ServerId, SignedDecision, Version,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) use self::scopes::ScopeMap;
use super::StateMachine;
use super::opening::Edition;
use crate::pending::Key;
use crate::store::last_id_in;
use crate::totals::runs_of;
use crate::{Notice, Records};

/// With more, roots are merged into the folders around them. So many take about 150 MB of each voter's memory.
const MAX_ROOTS: usize = 1 << 21;
const MAX_ROOTS_OF_VERSION_1: usize = 1 << 17;
/// With more of either, only decisions end the doubt about roots.
pub(super) const MAX_SHORT_RUNS: usize = 1 << 17;
pub(super) const MAX_WITHHELD_IDS: usize = 1 << 16;
pub(super) const MAX_COPIES_PER_WITHHELD_ID: usize = 32;
/// A further decision is refused, unless it replaces one.
pub(super) const MAX_DECISIONS: usize = 1 << 18;
/// A kept table is searched for roots in pages of so many records.
const RECORDS_PER_SEARCH: usize = 256;

/// A server, and the digest and size of its copy.
pub(super) type UnmarkedCopy = (ServerId, (Digest, u32));

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Lists {
    run_depth: u8,
    roots: ScopeMap<()>,
    short_runs: ScopeMap<Shortfall>,
    withheld: ScopeMap<Vec<UnmarkedCopy>>,
    /// Whether a short run or a withheld ID is missing from its list.
    has_overflowed: bool,
    /// A decision replaces those within it.
    decisions: ScopeMap<Decided>,
    /// The length of the catalogue with the last of them.
    decided_through: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Shortfall {
    /// 0 if the count is void.
    chunks: u64,
    /// An operator has given those chunks up, or the count is void, so that it casts no doubt.
    is_given_up: bool,
}

/// Later decisions are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Decided {
    /// In the catalogue.
    number: u64,
    /// Of the log that first took it.
    pub recoveries: u16,
    pub closes: bool,
}

/// Cheap to clone. All is empty in a log that `init` made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Doubts(Arc<Lists>);

impl Serialize for Doubts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Doubts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Doubts, D::Error> {
        Lists::deserialize(deserializer).map(|lists| Doubts(Arc::new(lists)))
    }
}

/// The root of the prefix. A run with fewer folders than a root stands for all the roots within it.
fn root_around(ids: Scope<&str>, depth: u8) -> Scope<&str> {
    let root = Scope::root_of(ids.prefix, depth);
    if root.prefix == ids.prefix && ids.contains(root) { ids } else { root }
}

/// The folder that this ID describes. Zarr reads an absent chunk as the fill value, so no depth may cut it up.
fn zarr_folder_of(id: Scope<&str>) -> Option<Scope<&str>> {
    let (folder, name) = id.prefix.split_at(id.prefix.rfind('/').filter(|&it| it > 0)? + 1);
    (id.reach == Reach::One && ["zarr.json", ".zarray", ".zgroup"].contains(&name))
        .then(|| Scope::under(folder))
}

/// Whether a sealed run around the name has all the chunks that it had when it was sealed, or a run
/// around it is freed.
pub(super) fn lies_in_whole_run(name: &str, records: &impl Records) -> io::Result<bool> {
    for run in runs_of(name) {
        if records.is_freed(run)? || shortfall(run, records)? == Some(0) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// How many chunks the run lacks, if its seal has a count.
fn shortfall(run: &str, records: &impl Records) -> io::Result<Option<u64>> {
    let seal = records.milestone(run)?.and_then(|it| it.seal);
    let Some((sealed, run)) = seal.map(|it| it.chunks).zip(Retirable::from_name(run)) else {
        return Ok(None);
    };
    let held = records.totals(&run)?;
    Ok(Some(sealed.saturating_sub(held.chunks.wrapping_add(held.evicted_chunks))))
}

impl Doubts {
    pub(super) fn with_run_depth(run_depth: u8) -> Doubts {
        Doubts(Arc::new(Lists { run_depth, ..Lists::default() }))
    }

    /// For the successor with so many recoveries, which starts with these records. It keeps the decisions,
    /// what is known of seals, and the roots that its records would not show.
    pub(super) fn for_successor(
        self,
        (log, run_depth): (u16, u8),
        version: Version,
        records: &impl Records,
    ) -> io::Result<Doubts> {
        let mut lists = Lists { run_depth, withheld: ScopeMap::default(), ..(*self.0).clone() };
        let roots = std::mem::take(&mut lists.roots);
        let (mut doubts, mut after) = (Doubts(Arc::new(lists)), None);
        for (root, ()) in roots.iter() {
            // A root with records is found again below, at the new depth.
            if self.has_overflowed() || records.list(root.prefix, None, 1)?.0.is_empty() {
                doubts.add_root(root, version);
            }
        }
        while let (page, _) = records.list("", after.as_ref(), RECORDS_PER_SEARCH)?
            && let Some(last) = page.last().map(|it| &it.chunk.id)
        {
            for record in &page {
                doubts.note_old(Scope::one(record.chunk.id.as_str()), (log, version), records)?;
            }
            let root = Some(doubts.root_of(last.as_str())).filter(|it| it.reach == Reach::Deep);
            after = match root.map(|it| Run::new(it.prefix)) {
                Some(Ok(run)) => Some(last_id_in(&run)),
                Some(Err(_)) => break,
                None => Some(last.clone()),
            };
        }
        Ok(doubts)
    }

    fn note_old(
        &mut self,
        ids: Scope<&str>,
        (log, version): (u16, Version),
        records: &impl Records,
    ) -> io::Result<()> {
        let root = root_around(zarr_folder_of(ids).unwrap_or(ids), self.0.run_depth);
        if self.0.roots.get(root).is_none() && !self.is_settled(root, log, records)? {
            self.add_root(root, version);
        }
        Ok(())
    }

    fn change(&mut self) -> &mut Lists {
        Arc::make_mut(&mut self.0)
    }

    pub fn run_depth(&self) -> u8 {
        self.0.run_depth
    }

    pub(super) fn root_of<'a>(&self, name: &'a str) -> Scope<&'a str> {
        Scope::root_of(name, self.0.run_depth)
    }

    pub(super) fn has_root_of(&self, name: &str) -> bool {
        self.0.roots.get(self.root_of(name)).is_some()
    }

    pub(super) fn add_root(&mut self, root: Scope<&str>, version: Version) {
        if self.0.roots.get(root).is_some() {
            return;
        }
        let lists = self.change();
        lists.roots.insert(root, ());
        let most = if version >= Version::SECOND { MAX_ROOTS } else { MAX_ROOTS_OF_VERSION_1 };
        while lists.roots.len() > most {
            lists.run_depth -= 1;
            for (root, ()) in std::mem::take(&mut lists.roots).iter() {
                lists.roots.insert(root_around(root, lists.run_depth), ());
            }
        }
    }

    pub(super) fn has_overflowed(&self) -> bool {
        self.0.has_overflowed
    }

    #[inline]
    pub(super) fn unmarked_copies(&self, id: &ChunkId) -> Option<&[UnmarkedCopy]> {
        self.0.withheld.get(Scope::one(id.as_str())).map(Vec::as_slice)
    }

    pub(super) fn withhold(&mut self, id: &ChunkId, copy: UnmarkedCopy) {
        let known = self.unmarked_copies(id).unwrap_or_default();
        if known.contains(&copy) {
            return;
        }
        let is_full = match known.len() {
            0 => self.0.withheld.len() >= MAX_WITHHELD_IDS,
            copies => copies >= MAX_COPIES_PER_WITHHELD_ID,
        };
        if !is_full {
            let copies = [known, &[copy]].concat();
            self.change().withheld.insert(Scope::one(id.as_str()), copies);
        } else if !self.0.has_overflowed {
            self.change().has_overflowed = true;
        }
    }

    pub(super) fn withheld_within<'a>(
        &'a self,
        ids: Scope<&'a str>,
    ) -> impl Iterator<Item = (Scope<&'a str>, UnmarkedCopy)> {
        self.0.withheld.within(ids).flat_map(|(id, copies)| copies.iter().map(move |&it| (id, it)))
    }

    /// The run's count is void. It stays listed, since its archive may have chunks that were given up.
    pub(super) fn forget_shortfall(&mut self, run: Scope<&str>) {
        if self.0.short_runs.len() < MAX_SHORT_RUNS || self.0.short_runs.get(run).is_some() {
            self.change().short_runs.insert(run, Shortfall { chunks: 0, is_given_up: true });
        }
    }

    /// The newest decision that covers all these IDs.
    pub(super) fn decision_on(&self, ids: Scope<&str>) -> Option<Decided> {
        self.0.decisions.around(ids).map(|(_, decided)| *decided).max()
    }

    #[inline]
    pub fn closes(&self, id: &ChunkId) -> bool {
        self.0.decisions.len() > 0
            && self.decision_on(Scope::one(id.as_str())).is_some_and(|it| it.closes)
    }

    /// Whether the log with so many recoveries has every chunk among these IDs, whatever disks are missing.
    pub(super) fn is_settled(
        &self,
        ids: Scope<&str>,
        log: u16,
        records: &impl Records,
    ) -> io::Result<bool> {
        Ok(self.is_decided(ids, log) || lies_in_whole_run(ids.prefix, records)?)
    }

    /// The doubts that touch these IDs, in order, unless [`Self::is_settled`] holds for the IDs.
    fn touching<'a>(&'a self, ids: Scope<&'a str>) -> impl Iterator<Item = Doubt> {
        let Lists { roots, short_runs, withheld, .. } = &*self.0;
        let short = short_runs.touching(ids).filter(|(_, it)| !it.is_given_up);
        let short = short.filter_map(|(run, it)| {
            Some(Doubt::ShortRun { run: Run::new(run.prefix).ok()?, missing: it.chunks })
        });
        let withheld = withheld.touching(ids).filter_map(|(id, _)| ChunkId::new(id.prefix).ok());
        let roots = roots.touching(ids).map(|(root, ())| Doubt::Root(root.owned()));
        roots.chain(short).chain(withheld.map(Doubt::Withheld))
    }

    /// Whether the log with so many recoveries may lack a chunk among these IDs.
    #[inline]
    pub fn cover(&self, ids: Scope<&str>, log: u16, records: &impl Records) -> io::Result<bool> {
        // Every claim asks, and a search costs as much as all else that the rule does for one.
        let has_any = self.0.roots.len() + self.0.short_runs.len() + self.0.withheld.len() > 0;
        Ok(has_any
            && self.touching(ids).next().is_some()
            && (!self.is_settled(ids, log, records)?
                || self.0.roots.touching(ids).any(|(root, ())| self.is_decided(root, log))))
    }

    /// A root within a decision of this log is younger than that: a series in which a late pack has shown a gap.
    pub(super) fn is_decided(&self, ids: Scope<&str>, log: u16) -> bool {
        self.decision_on(ids).is_some_and(|it| it.recoveries == log)
    }

    pub(super) fn remove_root(&mut self, root: Scope<&str>) {
        self.change().roots.remove(root);
    }

    /// Whether a decision on any of these IDs is not among the first `firm` entries of the catalogue.
    #[inline]
    pub fn await_firmness(&self, ids: Scope<&str>, firm: u64) -> bool {
        self.0.decided_through > firm
            && self.0.decisions.touching(ids).any(|(_, decided)| decided.number >= firm)
    }

    /// The holder has just been answered, and need not claim again.
    pub(super) fn forget_copy(&mut self, id: &ChunkId, copy: UnmarkedCopy) {
        if let Some(copies) = self.unmarked_copies(id) {
            let others = copies.iter().copied().filter(|it| *it != copy).collect();
            self.change().withheld.insert(Scope::one(id.as_str()), others);
        }
    }

    /// The first `limit` doubts after this one that make [`Self::cover`] true.
    pub fn page(
        &self,
        (ids, log): (Scope<&str>, u16),
        after: Option<&Doubt>,
        limit: usize,
        records: &impl Records,
    ) -> io::Result<Vec<Doubt>> {
        if !self.cover(ids, log, records)? {
            return Ok(Vec::new());
        }
        let mut page = Vec::from_iter(self.touching(ids).filter(|it| Some(it) > after));
        page.sort();
        page.truncate(limit);
        Ok(page)
    }

    fn may_lack_chunks(&self, (run, shortfall): (Scope<&str>, &Shortfall)) -> bool {
        shortfall.chunks > 0 || self.0.decisions.touching(run).next().is_some()
    }

    /// Whether a sealed run around these IDs may lack chunks, even if an operator has given those up.
    pub fn is_short_around(&self, ids: Scope<&str>) -> bool {
        self.0.short_runs.around(ids).any(|it| self.may_lack_chunks(it))
    }

    /// Whether such a run can have had no chunk but those that its seal counts.
    pub fn is_counted_around(&self, ids: Scope<&str>) -> bool {
        self.0.short_runs.around(ids).any(|(_, it)| !it.is_given_up)
    }

    /// The runs that may lack chunks and touch these IDs, in order.
    pub fn short_runs<'a>(&'a self, ids: Scope<&'a str>) -> impl Iterator<Item = &'a str> {
        let short = self.0.short_runs.touching(ids).filter(|&it| self.may_lack_chunks(it));
        short.map(|(run, _)| run.prefix)
    }

    /// Whether a decision has given up what was missing here, and no chunk has been written since.
    pub(super) fn is_given_up_for_good(&self, id: &ChunkId) -> bool {
        let mut short = self.0.short_runs.around(Scope::one(id.as_str()));
        self.closes(id) || short.any(|(_, it)| it.is_given_up && it.chunks > 0)
    }

    /// Whether a sealed run around this withheld ID lacks as many chunks as it has such IDs. Once every disk
    /// has reported, each chunk that it lacks is among those, so none of them is a refused write's.
    pub(super) fn is_counted_by_a_seal(&self, id: &ChunkId) -> bool {
        let Lists { short_runs, withheld, decisions, .. } = &*self.0;
        short_runs.around(Scope::one(id.as_str())).any(|(run, short)| {
            decisions.touching(run).next().is_none()
                && withheld.within(run).count() as u64 == short.chunks
        })
    }

    pub fn withheld_ids(&self) -> u64 {
        self.0.withheld.len() as u64
    }

    pub fn count(&self) -> u64 {
        let short = self.0.short_runs.iter().filter(|(_, it)| !it.is_given_up).count();
        (self.0.roots.len() + short) as u64 + self.withheld_ids()
    }
}

impl StateMachine {
    /// Whether this is a successor that follows these rules, and not those of an earlier release.
    pub(crate) fn frees_no_name(&self) -> bool {
        self.edition >= Edition::FreesNoName
    }

    pub(crate) fn recoveries(&self) -> u16 {
        self.founding().map_or(0, |it| it.recoveries)
    }

    /// Whether a recovery may have left this log without a chunk among these IDs.
    pub fn doubts(&self, ids: Scope<&str>, records: &impl Records) -> io::Result<bool> {
        self.doubts.cover(ids, self.recoveries(), records)
    }

    /// The count of recoveries of the log that has sealed a run around the name, if that has its count.
    pub(super) fn whole_since(
        &self,
        name: &str,
        records: &impl Records,
    ) -> io::Result<Option<u16>> {
        for run in runs_of(name) {
            if shortfall(run, records)? == Some(0) {
                return Ok(records.milestone(run)?.and_then(|it| it.seal).map(|it| it.recoveries));
            }
        }
        Ok(None)
    }

    /// Whether this order seals, archives or evicts a run that may lack a chunk.
    pub fn is_too_doubtful(&self, target: &Retirable, records: &impl Records) -> io::Result<bool> {
        Ok(target.stage() != RunStage::Retired && self.doubts(target.scope(), records)?)
    }

    /// Whether a claim on this ID must stay uncounted, because a decision on it is not firm.
    pub(super) fn defer_for_decision(&mut self, id: &ChunkId) -> bool {
        let must_wait = self.doubts.await_firmness(Scope::one(id.as_str()), self.catalogue.firm());
        self.catalogue.has_deferred_claims |= must_wait;
        must_wait
    }

    /// Whether a missing disk may still bring something that the log lacks.
    pub fn has_doubtful_runs(&self) -> bool {
        self.recovery_stage() != RecoveryStage::Complete || self.doubts.count() > 0
    }

    /// An earlier log has had a copy or an order among these IDs.
    pub(super) fn note_old(&mut self, ids: Scope<&str>, records: &impl Records) -> io::Result<()> {
        if !self.frees_no_name() {
            return Ok(());
        }
        // Version 1 takes an ID that ends with a slash for a run.
        let ids = if self.runs_version_2() { ids } else { Scope::under(ids.prefix) };
        self.doubts.note_old(ids, (self.recoveries(), self.active_version()), records)
    }

    /// Whether the ID's root has taken chunks and is not doubtful, so that it can lack none of an earlier log.
    pub(super) fn lies_in_new_run(&self, id: &ChunkId, records: &impl Records) -> io::Result<bool> {
        let root = self.doubts.root_of(id.as_str());
        let has_chunks = match Run::new(root.prefix).ok().filter(|_| root.reach == Reach::Deep) {
            Some(run) => records.totals(&Retirable::Run(run))?.chunks > 0,
            None => false,
        };
        Ok((has_chunks || self.new_runs.cover(id.as_str()) || self.pending.has(Key::of(id)))
            && !self.doubts(Scope::one(id.as_str()), records)?)
    }

    /// An earlier log may have committed chunks among these IDs.
    pub fn note_old_scopes(&mut self, scopes: &[Scope], records: &impl Records) -> io::Result<()> {
        let log = (self.recoveries(), self.active_version());
        scopes.iter().try_for_each(|ids| self.doubts.note_old(ids.borrowed(), log, records))
    }

    /// Follows each order for this name, and each chunk that is adopted under it.
    pub(super) fn review_runs_around(
        &mut self,
        name: &str,
        records: &impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if !self.frees_no_name() {
            return Ok(());
        }
        for run in runs_of(name) {
            let (ids, is_freed) = (Scope::under(run), records.is_freed(run)?);
            match if is_freed { Some(0) } else { shortfall(run, records)? } {
                None => {}
                Some(0) => {
                    self.end_doubts(ids, notices);
                    if self.doubts.0.short_runs.within(ids).next().is_some() {
                        self.doubts.change().short_runs.take_within(ids);
                    }
                    // In an evicted run, a decision still keeps the unmarked copies that the archive may lack.
                    let is_over =
                        is_freed && (!self.runs_version_2() || records.is_retired(run)?);
                    if is_over && self.doubts.0.decisions.within(ids).next().is_some() {
                        self.doubts.change().decisions.take_within(ids);
                    }
                    break;
                }
                Some(chunks) => {
                    let seal = records.milestone(run)?.and_then(|it| it.seal);
                    let decided_in = self.doubts.decision_on(ids).map(|it| it.recoveries);
                    let is_given_up = decided_in > seal.map(|it| it.recoveries);
                    let lists = self.doubts.change();
                    if lists.short_runs.len() < MAX_SHORT_RUNS
                        || lists.short_runs.get(ids).is_some()
                    {
                        lists.short_runs.insert(ids, Shortfall { chunks, is_given_up });
                    } else {
                        lists.has_overflowed = true;
                        self.doubts.add_root(ids, self.active_version());
                    }
                }
            }
        }
        if records.is_freed(name)? {
            self.end_doubts(Scope::one(name), notices);
        }
        Ok(())
    }

    /// Voids the counts around an ID that is to take a filler, and returns whether that is firm. A run that is
    /// short stays doubtful until the decision.
    pub(super) fn void_counts_for_filler(
        &mut self,
        id: &ChunkId,
        records: &mut impl Records,
    ) -> io::Result<bool> {
        let short = self.doubts.0.short_runs.around(Scope::one(id.as_str()));
        let short = Vec::from_iter(short.map(|(run, &shortfall)| (run.owned(), shortfall)));
        let is_firm = self.void_counts_around(id.as_str(), |_| true, records)?;
        for (run, shortfall) in short {
            self.doubts.change().short_runs.insert(run.borrowed(), shortfall);
        }
        Ok(is_firm)
    }

    /// Forgets the roots and withheld IDs in the scope. The holders of those IDs claim their copies again.
    pub(super) fn end_doubts(&mut self, ids: Scope<&str>, notices: &mut Vec<Notice>) {
        self.version2.gaps.take_within(ids);
        if self.doubts.0.roots.within(ids).next().is_some() {
            self.doubts.change().roots.take_within(ids);
        }
        if self.doubts.0.withheld.within(ids).next().is_some() {
            let withheld = self.doubts.change().withheld.take_within(ids);
            self.demand_unmarked_copies(&withheld, notices);
        }
    }

    fn demand_unmarked_copies(
        &mut self,
        withheld: &ScopeMap<Vec<UnmarkedCopy>>,
        notices: &mut Vec<Notice>,
    ) {
        for (id, copies) in withheld.iter() {
            let id = ChunkId::new(id.prefix).expect("only IDs are withheld");
            for &(server, (digest, size)) in copies {
                self.demand_claim(server, Chunk { id: id.clone(), digest, size }, notices);
            }
        }
    }

    /// Whether every marked copy is judged, so that no disk can hide a chunk.
    pub(super) fn has_heard_every_disk(&self) -> bool {
        !self.doubts.has_overflowed()
            && self.version2.old_marks.are_settled()
            && self.has_every_disk_reported()
    }

    pub(super) fn has_every_disk_reported(&self) -> bool {
        self.recovery_stage() >= RecoveryStage::AdoptingUnmarked
            && self.catalogue().begun().is_some()
            && self.catalogue().roster().listings().all(|it| {
                it.is_struck_off() || it.missing.is_empty() && !self.owes_marks(it.location.server)
            })
    }

    /// Follows the commands that can make [`Self::has_heard_every_disk`] true.
    pub(super) fn review_roots(&mut self, notices: &mut Vec<Notice>) {
        let has_heard_enough = |log: &StateMachine| {
            log.has_heard_every_disk() || planted(Flaw::LostDisksEndDoubt) && log.takes_new_ids()
        };
        let (roots, gaps) = (&self.doubts.0.roots, &self.version2.gaps);
        let is_due = roots.len() != gaps.len() || roots.iter().any(|it| gaps.get(it.0).is_none());
        if is_due && has_heard_enough(self) {
            let mut with_gaps = ScopeMap::default();
            gaps.iter().for_each(|(run, _)| with_gaps.insert(run, ()));
            self.doubts.change().roots = with_gaps;
            let doubts = self.doubts.clone();
            self.demand_unmarked_copies(&doubts.0.withheld, notices);
        }
    }

    /// Whether no server that is in touch could still bring a chunk among these IDs.
    pub fn may_give_up(&self, ids: Scope<&str>) -> bool {
        self.frees_no_name()
            && self.takes_new_ids()
            && self.takes_entries()
            && !self.awaits_a_report()
            && self.has_judged_old_marks(ids)
    }

    /// Whether the log would take a decision whose operator has seen so many adopted chunks.
    pub fn takes_decision(&self, decision: &Decision, adopted: u64) -> bool {
        let decisions = &self.doubts.0.decisions;
        self.may_give_up(decision.scope.borrowed())
            && self.reports.adopted == adopted
            && (decisions.len() < MAX_DECISIONS
                || decisions.within(decision.scope.borrowed()).next().is_some())
    }

    pub(super) fn decide(
        &mut self,
        signed: SignedDecision,
        adopted: u64,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) {
        let decision = signed.decision.clone();
        if self.takes_decision(&decision, adopted) && !self.has_decided(&decision) {
            let number = self.append(Fact::Decision(signed), records);
            self.keep_withheld_copies(decision.scope.borrowed());
            self.on_decision(&decision, (number, self.recoveries()), notices);
            self.deal_short_runs_again(&decision, records);
        }
    }

    /// What only the archives of these runs have is in no order, and so lies before every group's start.
    pub(super) fn deal_short_runs_again(&self, decision: &Decision, records: &mut impl Records) {
        let short = self.doubts.short_runs(decision.scope.borrowed());
        let short = short.take_while(|_| self.runs_version_2());
        short.filter_map(|it| Run::new(it).ok()).for_each(|run| records.deal_again(&run));
    }

    /// Whether this is the newest decision on its scope, and was taken in this log.
    pub fn has_decided(&self, Decision { scope, closes }: &Decision) -> bool {
        let (ids, decisions) = (scope.borrowed(), &self.doubts.0.decisions);
        let newest = decisions.touching(ids).map(|(_, decided)| decided).max();
        decisions.get(ids) == newest
            && self.version2.gaps.within(ids).next().is_none()
            && newest.is_some_and(|it| (it.recoveries, it.closes) == (self.recoveries(), *closes))
    }

    /// The decision has entered the catalogue with this number. The log that first took it had so many recoveries.
    pub(super) fn on_decision(
        &mut self,
        Decision { scope, closes }: &Decision,
        (number, recoveries): (u64, u16),
        notices: &mut Vec<Notice>,
    ) {
        let (ids, lists) = (scope.borrowed(), self.doubts.change());
        lists.decisions.take_within(ids);
        lists.decided_through = number + 1;
        lists.decisions.insert(ids, Decided { number, recoveries, closes: *closes });
        for (run, &shortfall) in lists.short_runs.take_within(ids).iter() {
            lists.short_runs.insert(run, Shortfall { is_given_up: true, ..shortfall });
        }
        if recoveries == self.recoveries() {
            self.end_doubts(ids, notices);
        } else if let root = self.doubts.root_of(ids.prefix)
            && root.contains(ids)
        {
            self.doubts.add_root(root, self.active_version());
        }
    }
}

#[cfg(test)]
mod tests;
