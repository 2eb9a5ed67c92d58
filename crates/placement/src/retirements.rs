//! The retirements, as rows of the voters' table.
//!
//! A facility may retire a run every second for years, so the set is never held in memory, sent or
//! saved whole. Each retirement adds two rows, which checkpoints and snapshots carry like any other:
//! one under the retired name, for the rule, and one under its number in the catalogue, for the
//! servers that read that in order. The catalogue's other entries have only the second. Each signer's certificate is stored once.
//!
//! Sealing, archiving and evicting a run use the same row under its name, so a write reads no more
//! for them. An archive has a further row, and those of evicted runs lie together for listings.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_disk::{Changes, View, prefix_range};
use chunkcast_wire::{
    Archived, CatalogueEntry, Digest, Fact, Retirable, RetiredPage, Retirement, Run, RunStage,
    codec,
};

use serde::{Deserialize, Serialize};

use crate::totals::runs_of;

/// The rule asks about the same few runs for every claim. When the cache is full it starts afresh.
const MAX_CACHED_NAMES: usize = 16_384;
/// So many enclosing runs of an ID are looked up one by one. An ID may have 255.
pub(crate) const SHALLOW_NAMES: usize = 8;
/// A read of the table takes about as long as finding this many names in the cache.
const CACHED_NAMES_PER_READ: usize = 8;

const ARCHIVED_KEYS: &[u8] = b"\0archived";
const EVICTED_KEYS: &[u8] = b"\0evicted";
/// Runs to which chunks may have returned, by number. Nothing reads the `\0unordered` rows of 0.2.0.
const ANNOUNCED_KEYS: &[u8] = b"\0announced";

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// The furthest order that the log has for one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Milestone {
    pub stage: RunStage,
    /// That of the order's archive, or 0.
    serial: u32,
    /// Tells archives of one serial apart.
    archive: [u8; 8],
    /// Tells the signatures for one order apart.
    signature: [u8; 8],
    /// While the run is sealed or archived. A seal of an earlier release has none.
    pub seal: Option<Seal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seal {
    /// The count of recoveries of the log that sealed the run.
    pub recoveries: u16,
    /// What the run's totals should count, evicted chunks included.
    pub chunks: u64,
}

impl Milestone {
    pub fn of(Retirement { target, signature, .. }: &Retirement) -> Milestone {
        let short = |bytes: &[u8]| *Digest::of(bytes).0.first_chunk().expect("it has 32 bytes");
        Milestone {
            stage: target.stage(),
            serial: target.archive().map_or(0, |it| it.serial),
            archive: target.archive().map_or([0; 8], |it| short(&codec::encode(it))),
            signature: short(signature),
            seal: None,
        }
    }

    pub(crate) fn with_seal(self, seal: Option<Seal>) -> Milestone {
        Milestone { seal, ..self }
    }

    /// Orders may reach a log in any sequence, and the highest in this counts.
    pub fn rank(self) -> (RunStage, u32) {
        (self.stage, self.serial)
    }

    /// Whether this has another archive than `order`, and one that is no older.
    pub fn supersedes(self, order: Milestone) -> bool {
        (1..=self.serial).contains(&order.serial) && self.archive != order.archive
    }

    /// That of a retired name is its signature alone.
    fn row(self) -> Vec<u8> {
        let mut row = self.signature.to_vec();
        if self.stage != RunStage::Retired {
            codec::encode_into(&(self.rank(), self.archive), &mut row);
            self.seal.iter().for_each(|seal| codec::encode_into(seal, &mut row));
        }
        row
    }

    fn from_row(row: &[u8]) -> Option<Milestone> {
        let (&signature, rest) = row.split_first_chunk()?;
        let (((stage, serial), archive), rest) = match rest {
            [] => (((RunStage::Retired, 0), [0; 8]), rest),
            _ => postcard::take_from_bytes(rest).ok()?,
        };
        let seal = if rest.is_empty() { None } else { Some(codec::decode(rest).ok()?) };
        Some(Milestone { stage, serial, archive, signature, seal })
    }
}

/// Reads retirements from a table, and holds those that no checkpoint has written yet.
#[derive(Default)]
pub(crate) struct RetirementRows {
    unsaved: Arc<Rows>,
    saving: Arc<Rows>,
    cache: RefCell<HashMap<Box<str>, Option<Milestone>>>,
    /// In names found in the cache.
    work: Cell<usize>,
}

/// The rows that one checkpoint writes.
pub(crate) struct RetirementChanges(Arc<Rows>);

impl RetirementChanges {
    pub fn to_changes(&self) -> Changes {
        self.0.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect()
    }
}

/// Whether the table has any retired name that starts with `prefix`.
pub(crate) fn has_saved_retired_within(table: &dyn View, prefix: &str) -> io::Result<bool> {
    const NAMES_AT_ONCE: usize = 1024;
    let mut from = Some(String::new());
    while let Some(name) = from {
        let page = RetirementRows::default().runs(table, prefix, &name, NAMES_AT_ONCE)?;
        if !page.runs.is_empty() {
            return Ok(true);
        }
        from = page.next;
    }
    Ok(false)
}

impl RetirementRows {
    pub(crate) fn add(&mut self, retirement: &Retirement) {
        let target = &retirement.target;
        self.set_milestone(target.name(), Milestone::of(retirement));
        if let Some(archive) = target.archive() {
            let key = archive_key(target.name(), target.stage());
            Arc::make_mut(&mut self.unsaved).insert(key, codec::encode(archive));
        }
    }

    pub(crate) fn set_milestone(&mut self, name: &str, milestone: Milestone) {
        Arc::make_mut(&mut self.unsaved).insert(name_key(name), milestone.row());
        self.cache.get_mut().remove(name);
    }

    /// In the row, an order has the digest of its certificate in place of that.
    pub(crate) fn add_entry(&mut self, number: u64, entry: &CatalogueEntry) {
        let (unsaved, mut entry) = (Arc::make_mut(&mut self.unsaved), entry.clone());
        if let Fact::Order { order, .. } = &mut entry.fact {
            let signer = Digest::of(&order.certificate);
            unsaved.insert(signer_key(signer), codec::encode(&order.certificate));
            order.certificate = Bytes::copy_from_slice(&signer.0);
        }
        unsaved.insert(entry_key(number), codec::encode(&entry));
    }

    /// The same rows, for another thread.
    pub fn share(&self) -> RetirementRows {
        let (unsaved, saving) = (self.unsaved.clone(), self.saving.clone());
        RetirementRows { unsaved, saving, ..RetirementRows::default() }
    }

    /// The milestone of exactly this name, if it is so new that the table may lack it.
    pub fn recent_milestone(&self, name: &str) -> Option<Milestone> {
        if self.unsaved.is_empty() && self.saving.is_empty() {
            return None;
        }
        Milestone::from_row(self.recent_row(&name_key(name))?)
    }

    /// Whether this entry, and so each later one, is in memory.
    pub fn is_recent(&self, number: u64) -> bool {
        self.recent_row(&entry_key(number)).is_some()
    }

    /// Counts a name that was looked for in memory.
    pub fn count_name(&self) {
        self.work.update(|work| work + 1);
    }

    /// That of exactly this name.
    pub fn milestone(&self, table: &dyn View, name: &str) -> io::Result<Option<Milestone>> {
        if let Some(&known) = self.cache.borrow().get(name) {
            self.count_name();
            return Ok(known);
        }
        self.count_read();
        let hash = match self.recent_milestone(name) {
            None => saved_milestone(table, name)?,
            recent => recent,
        };
        let mut cache = self.cache.borrow_mut();
        if cache.len() >= MAX_CACHED_NAMES {
            cache.clear();
        }
        cache.insert(name.into(), hash);
        Ok(hash)
    }

    /// The furthest of the ID itself and the runs that it belongs to. However deep the ID
    /// is, the table is read only for as long as some name in it goes the same way.
    pub fn stage(&self, table: &dyn View, id: &str) -> io::Result<RunStage> {
        let mut stage = RunStage::Open;
        for (depth, name) in Retirable::names_covering(id).enumerate() {
            if depth >= SHALLOW_NAMES
                && !self.cache.borrow().contains_key(name)
                && !self.has_any_within(table, name)?
            {
                break;
            }
            stage = self.milestone(table, name)?.map_or(stage, |it| it.stage.max(stage));
            if stage == RunStage::Retired {
                break;
            }
        }
        Ok(stage)
    }

    /// The retired runs that start with `prefix`, and hold `from` or sort after it. It looks at
    /// `limit` names, of which some may be those of single chunks, or of runs that are not retired.
    pub fn runs(
        &self,
        table: &dyn View,
        prefix: &str,
        from: &str,
        limit: usize,
    ) -> io::Result<RetiredPage> {
        let keys = name_key(from.max(prefix))..prefix_range(&name_key(prefix)).end;
        if keys.is_empty() {
            return Ok(RetiredPage::default());
        }
        let mut found = BTreeSet::new();
        table.scan_range(&keys.start, Some(&keys.end), &mut |key, _| {
            found.insert(key.to_vec());
            if found.len() > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        for rows in [&self.unsaved, &self.saving] {
            found.extend(rows.range(keys.clone()).take(limit + 1).map(|(key, _)| key.clone()));
        }
        let name_of = |mut key: Vec<u8>| String::from_utf8(key.split_off(name_key("").len()));
        let names: Result<Vec<_>, _> = found.into_iter().take(limit + 1).map(name_of).collect();
        let mut names = names.map_err(|_| damaged())?;
        let next = (names.len() > limit).then(|| names.remove(limit));
        let is_retired =
            |name: &str| self.milestone(table, name).map(|it| it.is_some_and(is_retirement));
        let kept = names.into_iter().map(|name| Ok(is_retired(&name)?.then_some(name)));
        let mut names = kept.filter_map(Result::transpose).collect::<io::Result<Vec<_>>>()?;
        for enclosing in runs_of(from).filter(|run| run.starts_with(prefix) && *run != from) {
            if is_retired(enclosing)? {
                names.insert(0, enclosing.into());
                break;
            }
        }
        let runs =
            names.iter().filter(|name| name.ends_with('/')).filter_map(|it| Run::new(it).ok());
        Ok(RetiredPage { runs: runs.collect(), next })
    }

    /// The caller knows that the run is at this stage, which has an archive.
    pub fn archive(&self, table: &dyn View, run: &str, stage: RunStage) -> io::Result<Archived> {
        self.count_read();
        let row = self.row(table, &archive_key(run, stage))?.ok_or_else(damaged)?;
        codec::decode(&row).map_err(|_| damaged())
    }

    /// The first run after `name` that was ever evicted.
    pub fn evicted_after(&self, table: &dyn View, name: &str) -> io::Result<Option<String>> {
        self.first_name(table, EVICTED_KEYS, &format!("{name}\0"))
    }

    /// The same, of those that were archived.
    pub fn archived_after(&self, table: &dyn View, name: &str) -> io::Result<Option<String>> {
        self.first_name(table, ARCHIVED_KEYS, &format!("{name}\0"))
    }

    pub fn announce_return(&mut self, number: u64, run: &str) {
        let key = [ANNOUNCED_KEYS, format!("{number:020} {run}").as_bytes()].concat();
        Arc::make_mut(&mut self.unsaved).insert(key, vec![1]);
    }

    /// The first such return from this number on, and its run.
    pub fn announced_from(&self, table: &dyn View, from: u64) -> io::Result<Option<(u64, String)>> {
        let Some(name) = self.first_name(table, ANNOUNCED_KEYS, &format!("{from:020}"))? else {
            return Ok(None);
        };
        let (number, run) = name.split_once(' ').ok_or_else(damaged)?;
        Ok(Some((number.parse().map_err(|_| damaged())?, run.into())))
    }

    /// Among the rows whose keys start with `all`.
    fn first_name(&self, table: &dyn View, all: &[u8], from: &str) -> io::Result<Option<String>> {
        self.count_read();
        let keys = [all, from.as_bytes()].concat()..prefix_range(all).end;
        let mut saved = None;
        table.scan_range(&keys.start, Some(&keys.end), &mut |key, _| {
            saved = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
        let recent = [&self.unsaved, &self.saving].map(|rows| rows.range(keys.clone()).next());
        let first = recent.into_iter().flatten().map(|(key, _)| key).chain(&saved).min();
        let name = first.map(|key| String::from_utf8(key[all.len()..].to_vec()));
        name.transpose().map_err(|_| damaged())
    }

    /// The work of all questions so far, as a number of reads of the table.
    pub fn reads(&self) -> usize {
        self.work.get() / CACHED_NAMES_PER_READ
    }

    fn count_read(&self) {
        self.work.update(|work| work + CACHED_NAMES_PER_READ);
    }

    /// Whether any retired name starts with `prefix`.
    fn has_any_within(&self, table: &dyn View, prefix: &str) -> io::Result<bool> {
        self.count_read();
        Ok(self.has_recent_within(prefix) || has_saved_within(table, prefix)?)
    }

    /// The same, of those that the table may lack.
    pub fn has_recent_within(&self, prefix: &str) -> bool {
        let keys = prefix_range(&name_key(prefix));
        [&self.unsaved, &self.saving].iter().any(|rows| rows.range(keys.clone()).next().is_some())
    }

    pub fn has_lately_retired_within(&self, prefix: &str) -> bool {
        let keys = prefix_range(&name_key(prefix));
        let rows = [&self.unsaved, &self.saving].into_iter().flat_map(|it| it.range(keys.clone()));
        let mut names = rows.filter_map(|(key, _)| str::from_utf8(&key[name_key("").len()..]).ok());
        names.any(|name| self.recent_milestone(name).is_some_and(is_retirement))
    }

    /// The caller knows that the catalogue has an entry of this number.
    pub(crate) fn numbered(&self, table: &dyn View, number: u64) -> io::Result<CatalogueEntry> {
        let mut entry = match self.row(table, &entry_key(number))? {
            Some(row) => codec::decode(&row).map_err(|_| damaged())?,
            None => {
                let row = table.get(&old_entry_key(number))?.ok_or_else(damaged)?;
                let (target, Digest(signer), signature) =
                    codec::decode(&row).map_err(|_| damaged())?;
                let order =
                    Retirement { target, certificate: Bytes::copy_from_slice(&signer), signature };
                CatalogueEntry { recoveries: 0, fact: Fact::Order { order, chunks: None } }
            }
        };
        if let Fact::Order { order, .. } = &mut entry.fact {
            let signer = Digest(order.certificate[..].try_into().map_err(|_| damaged())?);
            let row = self.row(table, &signer_key(signer))?.ok_or_else(damaged)?;
            order.certificate = codec::decode(&row).map_err(|_| damaged())?;
        }
        Ok(entry)
    }

    /// The previous checkpoint must have been written.
    pub(crate) fn begin_checkpoint(&mut self) -> RetirementChanges {
        self.saving = std::mem::take(&mut self.unsaved);
        RetirementChanges(self.saving.clone())
    }

    fn recent_row(&self, key: &[u8]) -> Option<&Vec<u8>> {
        self.unsaved.get(key).or_else(|| self.saving.get(key))
    }

    fn row(&self, table: &dyn View, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match self.recent_row(key) {
            Some(row) => Ok(Some(row.clone())),
            None => table.get(key),
        }
    }
}

/// That of the table's retirement of exactly this name, if it has one.
pub(crate) fn saved_milestone(table: &dyn View, name: &str) -> io::Result<Option<Milestone>> {
    let row = table.get(&name_key(name))?;
    row.map(|row| Milestone::from_row(&row).ok_or_else(damaged)).transpose()
}

pub(crate) fn has_saved_within(table: &dyn View, prefix: &str) -> io::Result<bool> {
    let (keys, mut found) = (prefix_range(&name_key(prefix)), false);
    table.scan_range(&keys.start, Some(&keys.end), &mut |_, _| {
        found = true;
        ControlFlow::Break(())
    })?;
    Ok(found)
}

fn name_key(name: &str) -> Vec<u8> {
    [b"\0retired", name.as_bytes()].concat()
}

pub(crate) fn is_retirement(milestone: Milestone) -> bool {
    milestone.stage == RunStage::Retired
}

fn archive_key(run: &str, stage: RunStage) -> Vec<u8> {
    let kind: &[u8] = if stage == RunStage::Evicted { EVICTED_KEYS } else { ARCHIVED_KEYS };
    [kind, run.as_bytes()].concat()
}

fn entry_key(number: u64) -> Vec<u8> {
    [&b"\0catalogue"[..], &number.to_be_bytes()].concat()
}

/// Earlier releases numbered only orders, as their target, signer and signature.
fn old_entry_key(number: u64) -> Vec<u8> {
    [&b"\0retirement"[..], &number.to_be_bytes()].concat()
}

fn signer_key(signer: Digest) -> Vec<u8> {
    [&b"\0signer"[..], &signer.0].concat()
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the placement table has a damaged retirement")
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_wire::{ClusterId, ClusterMap, Founding, Run, SimulatedAdmin};

    use super::*;
    use crate::{Command, RecordStore, Records, StateMachine};

    #[test]
    fn a_deep_id_takes_few_reads_and_is_still_retired_with_a_deep_run() {
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        let (mut rows, slashes) = (RetirementRows::default(), |count| "/".repeat(count));
        let run = Retirable::from_name(&format!("old{}", slashes(200))).unwrap();
        rows.add(&SimulatedAdmin.retire(ClusterId(1), run));
        for is_saved in [false, true] {
            if is_saved {
                table.commit(rows.begin_checkpoint().to_changes()).unwrap();
                rows = RetirementRows::default();
            }
            let is_retired = |id: String| rows.stage(&*table, &id).unwrap() == RunStage::Retired;
            assert!(!is_retired(format!("new{}", slashes(250))));
            assert!(rows.reads() <= SHALLOW_NAMES + 1, "{} reads", rows.reads());
            assert!(!is_retired(format!("old{}x{}", slashes(199), slashes(50))));
            assert!(is_retired(format!("old{}x", slashes(250))));
        }
    }

    /// The names take 10 MB, and once 4 MiB were all that could be retired.
    #[test]
    fn any_number_of_runs_can_be_retired_and_the_state_machine_does_not_grow() {
        const RUNS: u64 = 50_000;
        let retirement = |number| {
            let run = Run::new(&format!("{number:0>200}")).unwrap();
            SimulatedAdmin.retire(ClusterId(1), Retirable::Run(run))
        };
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        let mut records = RecordStore::new(table.clone());
        let mut state_machine =
            StateMachine::found(ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[]));
        state_machine
            .apply(Command::Found(Founding::first(1)), &mut records, &mut Vec::new())
            .unwrap();
        let map = state_machine.map().clone();
        for number in 0..RUNS {
            state_machine
                .apply(Command::Retire(retirement(number)), &mut records, &mut Vec::new())
                .unwrap();
            if number % 5000 == 4999 {
                records.begin_checkpoint(&state_machine).unwrap().write(Vec::new()).unwrap();
                records.end_checkpoint();
            }
        }
        assert_eq!((state_machine.map(), state_machine.retirements()), (&map, RUNS));
        assert!(codec::encode(&state_machine).len() < 200);

        let records = RecordStore::new(table);
        for number in [0, 777, RUNS - 1] {
            assert_eq!(
                records.catalogue_entry(number).unwrap().fact.order(),
                Some(&retirement(number))
            );
            assert!(records.is_retired(&format!("{number:0>200}/frame")).unwrap());
        }
        assert!(!records.is_retired(&format!("{RUNS:0>200}/frame")).unwrap());
    }
}
