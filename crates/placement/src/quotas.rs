//! Bounds on the bytes that runs may hold.
//!
//! The rule has every run's [totals](crate::Totals) at hand when it commits a chunk, so a quota is
//! exact, and needs no count of its own. It is looked at only for new IDs, and so never touches a stored chunk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use chunkcast_wire::{ChunkId, Quota, QuotaUse, Retirable, Run};
use serde::{Deserialize, Serialize};

use crate::Records;
use crate::totals::runs_of;

/// Removed ones stay, so that a late copy of an older order cannot bring them back. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Run, Quota>", into = "BTreeMap<Run, Quota>")]
pub struct Quotas(Arc<BTreeMap<Run, Quota>>);

impl From<BTreeMap<Run, Quota>> for Quotas {
    fn from(saved: BTreeMap<Run, Quota>) -> Quotas {
        Quotas(Arc::new(saved))
    }
}

impl From<Quotas> for BTreeMap<Run, Quota> {
    fn from(quotas: Quotas) -> Self {
        Arc::unwrap_or_clone(quotas.0)
    }
}

impl Quotas {
    pub fn is_news(&self, run: &Run, quota: Quota) -> bool {
        self.0.get(run) < Some(&quota)
    }

    pub(crate) fn set(&mut self, run: Run, quota: Quota) {
        if self.is_news(&run, quota) {
            Arc::make_mut(&mut self.0).insert(run, quota);
        }
    }

    /// Whether a new chunk would take one of its runs beyond its quota. None of them may be freed.
    #[inline]
    pub fn bar(&self, id: &ChunkId, size: u32, records: &impl Records) -> io::Result<bool> {
        if self.0.is_empty() {
            return Ok(false);
        }
        for (run, limit) in self.limits_on(id) {
            if records.bytes_of_live_run(run)? + u64::from(size) > limit {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those that bound any ID with this prefix, in order.
    pub fn uses(
        &self,
        prefix: &str,
        is_use_known: impl Fn(&Run) -> io::Result<bool>,
        records: &impl Records,
    ) -> io::Result<Vec<QuotaUse>> {
        let later = self.0.range::<str, _>((Bound::Excluded(prefix), Bound::Unbounded));
        let within = later.take_while(|(run, _)| run.prefix().starts_with(prefix));
        let with_use = |(run, &quota): (&Run, &Quota)| {
            let used_bytes = records.totals(&Retirable::Run(run.clone()))?.bytes;
            Ok(QuotaUse { run: run.clone(), quota, used_bytes, is_use_known: is_use_known(run)? })
        };
        self.around(prefix).chain(within).map(with_use).collect()
    }

    /// Whether a run around this ID has a quota, or has had one.
    pub(crate) fn have_ever_bound(&self, id: &ChunkId) -> bool {
        self.around(id.as_str()).next().is_some()
    }

    pub(crate) fn limits_on(&self, id: &ChunkId) -> impl Iterator<Item = (&Run, u64)> {
        self.around(id.as_str()).filter_map(|(run, quota)| Some((run, quota.bytes?)))
    }

    fn around(&self, name: &str) -> impl Iterator<Item = (&Run, &Quota)> {
        runs_of(name).filter_map(|run| self.0.get_key_value(run))
    }
}
