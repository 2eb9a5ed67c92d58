//! Chooses what to compact next. Every step writes one file at most, so neither its time nor the
//! space that it needs grows with the table.
//!
//! Compaction is size-tiered: when the tiers newer than some tier are together three times its
//! size, all of them are merged into it. A row is thus rewritten about once each time the table
//! grows fourfold. A merge moves rows into its oldest tier range by range, and the table is
//! complete after every step, so a crash loses nothing but the plan.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::version::{Slice, TierNumber, Version};

const MERGE_RATIO: u64 = 3;
/// A file is rewritten when less than this share of it is still in use, which bounds the space
/// that cleared ranges hold on to.
const MIN_LIVE_PERCENT: u64 = 75;
/// It is also rewritten when it is cut into more pieces than this, which bounds the manifest.
const MAX_SLICES_PER_FILE: usize = 64;

/// Rewrites the rows of these tiers from a key on, into the oldest of them.
pub(super) struct Step {
    pub tiers: RangeInclusive<TierNumber>,
    pub from: Vec<u8>,
    pub until: Option<Vec<u8>>,
    /// No more than this is read.
    pub input_bytes: u64,
}

#[derive(Default)]
pub(super) struct Planner {
    /// The merges that have begun, the newest last. A large one pauses while the tiers that were
    /// committed since it began are merged among themselves.
    merges: Vec<RangeInclusive<TierNumber>>,
}

impl Planner {
    pub fn next_step(&mut self, version: &Version) -> Option<Step> {
        loop {
            let first_idle = self.merges.last().map_or(0, |merge| merge.end() + 1);
            self.merges.extend(due_merge(version, first_idle));
            let Some(merge) = self.merges.last() else { return rewrite_step(version) };
            if let Some(step) = merge_step(version, merge) {
                return Some(step);
            }
            self.merges.pop();
        }
    }
}

/// The largest merge that is due among the tiers from `first` on.
fn due_merge(version: &Version, first: TierNumber) -> Option<RangeInclusive<TierNumber>> {
    let newest = *version.tiers.last_key_value()?.0;
    let mut newer_bytes = 0;
    let mut due = None;
    for (&number, tier) in version.tiers.range(first..).rev() {
        let bytes = tier.bytes();
        if number < newest && newer_bytes >= bytes * MERGE_RATIO {
            due = Some(number..=newest);
        }
        newer_bytes += bytes;
    }
    due
}

/// `None` once the merge has emptied all its tiers but the oldest.
fn merge_step(version: &Version, merge: &RangeInclusive<TierNumber>) -> Option<Step> {
    let inputs = version.tiers.range(merge.clone());
    let sources = inputs.clone().filter(|(number, _)| *number != merge.start());
    let lowest = sources.map(|(_, tier)| &tier.slices[0].keys.start).min()?;
    // Starting in the middle of one of the oldest tier's files would leave it partly in use.
    let around = version.tiers.get(merge.start()).and_then(|oldest| oldest.slice_at(lowest));
    Some(Step {
        tiers: merge.clone(),
        from: around.map_or(lowest, |slice| &slice.keys.start).clone(),
        until: None,
        input_bytes: inputs.map(|(_, tier)| tier.bytes()).sum(),
    })
}

/// Rewrites what is left of the file that wastes most.
fn rewrite_step(version: &Version) -> Option<Step> {
    let mut files: BTreeMap<(TierNumber, u64), Vec<&Slice>> = BTreeMap::new();
    for (&number, tier) in &version.tiers {
        for slice in &tier.slices {
            files.entry((number, slice.file.info.number)).or_default().push(slice);
        }
    }
    let wasteful = files.into_iter().filter_map(|((tier, _), slices)| {
        let size = slices[0].file.info.bytes();
        let live: u64 = slices.iter().map(|slice| slice.bytes()).sum();
        let due = live * 100 < size * MIN_LIVE_PERCENT || slices.len() > MAX_SLICES_PER_FILE;
        due.then(|| (size.saturating_sub(live), live, tier, slices))
    });
    let (_, input_bytes, tier, slices) = wasteful.max_by_key(|&(wasted, ..)| wasted)?;
    let from = slices.first()?.keys.start.clone();
    let until = Some(slices.last()?.keys.end.clone());
    Some(Step { tiers: tier..=tier, from, until, input_bytes })
}
