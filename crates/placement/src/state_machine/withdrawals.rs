//! The chunks whose writers were told `over-quota`.
//!
//! A writer hears of one barred claim while others are on their way, and a quota can gain room before
//! those arrive. So the log first *withdraws* the chunk, and from then on bars every claim for it. Only a
//! writer that offers the same bytes again, and finds room, has it *readmitted*.
//!
//! Withdrawals give way to newer ones, and a claim can be late by any time. So the sessions of silent
//! servers end then, and a copy from an earlier session commits nothing under a quota.

use std::collections::BTreeMap;
use std::sync::Arc;

use chunkcast_wire::{Chunk, ChunkId, Digest, REPLICAS, codec};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::Notice;

/// Each takes about 14 bytes in a checkpoint.
pub(super) const MAX_WITHDRAWALS: usize = 65_536;
const FORGOTTEN_AT_ONCE: usize = MAX_WITHDRAWALS / 8;

/// The index at which each was withdrawn. The key is a hash, since IDs may be long. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "BTreeMap<u64, u64>", into = "BTreeMap<u64, u64>")]
pub(crate) struct Withdrawals(Arc<BTreeMap<u64, u64>>);

impl From<BTreeMap<u64, u64>> for Withdrawals {
    fn from(saved: BTreeMap<u64, u64>) -> Withdrawals {
        Withdrawals(Arc::new(saved))
    }
}

impl From<Withdrawals> for BTreeMap<u64, u64> {
    fn from(withdrawals: Withdrawals) -> Self {
        Arc::unwrap_or_clone(withdrawals.0)
    }
}

fn key(chunk: &Chunk) -> u64 {
    let digest = Digest::of(&codec::encode(chunk));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl StateMachine {
    /// The index of the entry that has withdrawn this chunk, unless it was readmitted since.
    pub fn withdrawn_at(&self, chunk: &Chunk) -> Option<u64> {
        if self.withdrawals.0.is_empty() || !self.quotas.have_ever_bound(&chunk.id) {
            return None;
        }
        self.withdrawals.0.get(&key(chunk)).copied()
    }

    pub(super) fn may_have_forgotten_refusal_of(&self, id: &ChunkId) -> bool {
        !self.withdrawals.0.is_empty() && self.quotas.have_ever_bound(id)
    }

    pub(super) fn withdraw(&mut self, chunk: &Chunk, notices: &mut Vec<Notice>) {
        if self.withdrawals.0.len() >= MAX_WITHDRAWALS {
            let silent = self.silences.keys().copied().filter(|&it| self.session(it).1);
            for server in Vec::from_iter(silent) {
                self.expiry(server, notices);
            }
        }
        self.add_withdrawal(chunk);
    }

    pub(super) fn withdraw_if_room(&mut self, chunk: &Chunk) {
        if self.withdrawals.0.len() < MAX_WITHDRAWALS || self.silences.len() < REPLICAS {
            self.add_withdrawal(chunk);
        }
    }

    fn add_withdrawal(&mut self, chunk: &Chunk) {
        let all = Arc::make_mut(&mut self.withdrawals.0);
        if all.len() >= MAX_WITHDRAWALS {
            let mut ages = Vec::from_iter(all.values().copied());
            let (_, &mut through, _) = ages.select_nth_unstable(FORGOTTEN_AT_ONCE);
            all.retain(|_, withdrawn_at| *withdrawn_at > through);
        }
        all.insert(key(chunk), self.index);
    }

    pub(super) fn readmit(&mut self, chunk: &Chunk, withdrawn_at: u64) {
        if self.withdrawn_at(chunk) == Some(withdrawn_at) {
            Arc::make_mut(&mut self.withdrawals.0).remove(&key(chunk));
        }
    }
}
