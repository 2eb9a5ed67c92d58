//! The runs in which a successor takes writes before every copy has been verified and reported.
//!
//! An ID with no record is refused because some server may have yet to report a copy of it. That takes
//! as long as reading every disk, but one seek tells a server that it has no copy in a whole run. So a
//! refused claim, or a writer's lookup, makes the log ask about the root of its ID. That *opens* when the log itself would,
//! if those who have nothing in it had finished their reports. It is still closed if it turns out to be doubtful.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{ChunkId, MAX_ASKED_RUNS, RecoveryStage, Run, Scope, ServerId, Session};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::opening::Edition;
use crate::knowledge::{open_run_around, prefixes};

/// Further runs wait for the end of the recovery.
pub(super) const MAX_OPEN_RUNS: usize = 16_384;
/// Analysis with a writer's key looks for any number of absent names, so the rest is kept for writes.
const MAX_OPEN_RUNS_FOR_LOOKUPS: usize = MAX_OPEN_RUNS / 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NewRuns {
    asked: BTreeMap<Run, Inquiry>,
    /// By their prefixes.
    open: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Inquiry {
    began_at: u64,
    lacked_by: BTreeSet<ServerId>,
}

impl NewRuns {
    pub(super) fn cover(&self, name: &str) -> bool {
        open_run_around(&self.open, name).is_some()
    }

    /// Whether a run or an ID of this name may have chunks that were written to the successor.
    pub(super) fn overlap(&self, name: &str) -> bool {
        let within = self.open.range(name.to_owned()..).next();
        self.cover(name) || name.ends_with('/') && within.is_some_and(|it| it.starts_with(name))
    }

    /// It may have other disks now.
    pub(super) fn on_registered(&mut self, server: ServerId) {
        self.asked.values_mut().for_each(|it| _ = it.lacked_by.remove(&server));
    }
}

impl StateMachine {
    /// Whether this is a shut successor that has opened a run. No other log can then be live.
    pub fn takes_new_runs(&self) -> bool {
        !self.new_runs.open.is_empty() && !self.is_in_doubt() && !self.may_not_be_first()
    }

    /// The open runs around these names, if an ID with no record there may be called `not-found`.
    pub(super) fn known_runs_around<'a>(
        &self,
        names: impl IntoIterator<Item = &'a str>,
    ) -> BTreeSet<String> {
        if !self.takes_new_runs() || self.is_contradicted() {
            return BTreeSet::new();
        }
        let runs = names.into_iter().filter_map(|it| open_run_around(&self.new_runs.open, it));
        runs.map(String::from).collect()
    }

    /// The runs of which `server` has yet to say that it has no copy, if the question arose after this index.
    pub fn runs_to_ask(&self, server: ServerId, after: u64) -> impl Iterator<Item = &Run> {
        let asked = self.new_runs.asked.iter().take_while(move |_| self.owes_report(server));
        asked
            .filter(move |(_, it)| it.began_at > after && !it.lacked_by.contains(&server))
            .map(|(run, _)| run)
    }

    pub fn has_asked_about_runs_after(&self, index: u64) -> bool {
        self.index > index && self.new_runs.asked.values().any(|it| it.began_at > index)
    }

    /// Whether a log that is shut takes this ID, which has no record. If not, it may start to ask.
    pub(super) fn admit_to_new_run(&mut self, id: &ChunkId) -> bool {
        if self.new_runs.cover(id.as_str()) || self.recovery_stage() == RecoveryStage::Complete {
            // A quota's use is known only if no copy under it is left to report.
            let mut quotas = self.quotas.limits_on(id);
            let knows_use = self.edition < Edition::WithholdsDoubts
                || quotas.all(|(run, _)| self.new_runs.cover(run.prefix()));
            return self.takes_new_runs() && knows_use;
        }
        self.ask_about_runs_around(id.as_str());
        false
    }

    /// What a writer's lookup of this name should make the log ask about.
    pub fn run_to_open_for_lookup(&self, name: &str) -> Option<Run> {
        self.unasked_run_around(name)
            .filter(|_| self.new_runs.open.len() < MAX_OPEN_RUNS_FOR_LOOKUPS)
    }

    /// The innermost run around this name that the log could open, and is not asking about.
    fn unasked_run_around(&self, name: &str) -> Option<Run> {
        if self.recovery_stage() == RecoveryStage::Complete || self.new_runs.cover(name) {
            return None;
        }
        self.runs_to_ask_around(name)
            .into_iter()
            .rfind(|run| !self.new_runs.asked.contains_key(run))
    }

    /// The name's root, if that is a run and may be new. Earlier releases asked about every run around it.
    fn runs_to_ask_around(&self, name: &str) -> Vec<Run> {
        let root = Some(self.doubts.root_of(name)).filter(|_| !self.doubts.has_root_of(name));
        let is_asked = |it: &&str| !self.frees_no_name() || root == Some(Scope::under(it));
        prefixes(name).filter(is_asked).filter_map(|prefix| Run::new(prefix).ok()).collect()
    }

    pub(super) fn ask_about_runs_around(&mut self, name: &str) {
        if self.unasked_run_around(name).is_none() {
            return;
        }
        for run in self.runs_to_ask_around(name) {
            let asked = &mut self.new_runs.asked;
            asked
                .entry(run)
                .or_insert(Inquiry { began_at: self.index, lacked_by: BTreeSet::new() });
            if asked.len() > MAX_ASKED_RUNS
                && let Some((oldest, _)) = asked.iter().min_by_key(|(_, it)| it.began_at)
            {
                asked.remove(&oldest.clone());
            }
        }
    }

    pub(super) fn on_lacks_runs(&mut self, server: ServerId, session: Session, runs: Vec<Run>) {
        if self.session(server) == (session, true) && !self.lacks_a_disk(server) {
            for run in runs {
                self.new_runs.asked.entry(run).and_modify(|it| _ = it.lacked_by.insert(server));
            }
            self.review_recovery();
        }
    }

    pub(super) fn open_new_runs(&mut self) {
        if self.recovery_stage() == RecoveryStage::Complete {
            self.new_runs = NewRuns::default();
        }
        if self.new_runs.asked.is_empty() {
            return;
        }
        let Some((lost, reporting)) = self.lacks_only_reports() else { return };
        let NewRuns { asked, open } = &mut self.new_runs;
        let before = open.len();
        let new = asked.extract_if(.., |_, it| it.lacked_by.is_superset(&reporting));
        open.extend(new.take(MAX_OPEN_RUNS - before).map(|(run, _)| run.prefix().into()));
        // An earlier release would have inherited the retirements that only these servers had.
        let outlives = open.len() > before && !self.frees_no_name();
        for server in lost.into_iter().filter(|_| outlives) {
            self.map_history.set_outlived(server, true);
        }
    }
}
