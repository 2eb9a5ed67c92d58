//! How a successor from before [`Edition::WithholdsDoubts`] judges unmarked copies, so that its entries
//! replay as they ran.
//!
//! It releases those that a seal or a quota bars, once every disk has reported its marked copies.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use chunkcast_wire::{Bar, ChunkId, Outcome, REPLICAS, RecoveryStage, Run, RunStage};
use serde::{Deserialize, Serialize};

use crate::Records;
use crate::StateMachine;
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::state_machine::opening::Edition;

/// For each run with a quota, the bytes that were adopted with no mark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct UnmarkedBytes(BTreeMap<Run, u64>);

enum Room {
    Enough,
    /// Other unmarked copies have taken it, and this one may be the one that a reader has seen.
    Contested,
    None(Bar),
}

impl StateMachine {
    /// The evidence for a new record, or else the outcome of a claim that makes none.
    pub(crate) fn weigh_unmarked_by_earlier_rules(
        &self,
        (id, is_gap): (&ChunkId, bool),
        claim: &PendingClaim,
        records: &mut impl Records,
    ) -> io::Result<Result<Evidence, Outcome>> {
        if self.recovery_stage() < RecoveryStage::AdoptingUnmarked {
            return Ok(Err(Outcome::Pending));
        }
        let room = if is_gap {
            Room::Enough
        } else {
            self.room_for_unmarked(id, claim.content.1, records)?
        };
        Ok(match room {
            Room::None(_) if self.awaits_marks_of(claim.holder.server) => Err(Outcome::Pending),
            Room::None(bar) if self.has_every_mark() => Err(Outcome::Barred(bar)),
            Room::None(_) | Room::Contested => Ok(Evidence::Unmarked),
            _ if self.edition == Edition::First => Ok(Evidence::Enough),
            _ if self.may_have_lost_whole_chunks() => Ok(Evidence::Unmarked),
            _ => Ok(Evidence::Lone),
        })
    }

    /// Whether enough is declared lost to have held every copy of a chunk.
    fn may_have_lost_whole_chunks(&self) -> bool {
        let opening = self.opening.iter().filter(|_| self.edition >= Edition::PresumesNothing);
        let bereft =
            opening.flat_map(|it| it.lost.iter().chain(it.lost_disks.iter().map(|it| &it.0)));
        BTreeSet::from_iter(bereft).len() >= REPLICAS
    }

    fn room_for_unmarked(
        &self,
        id: &ChunkId,
        size: u32,
        records: &mut impl Records,
    ) -> io::Result<Room> {
        if records.stage(id.as_str())? != RunStage::Open {
            return Ok(Room::None(Bar::Sealed));
        }
        let mut room = Room::Enough;
        for (run, limit) in self.quotas.limits_on(id) {
            let excess = (records.bytes_of_live_run(run)? + u64::from(size)).saturating_sub(limit);
            if excess > self.unmarked_bytes.0.get(run).copied().unwrap_or(0) {
                return Ok(Room::None(Bar::OverQuota));
            } else if excess > 0 {
                room = Room::Contested;
            }
        }
        Ok(room)
    }

    pub(crate) fn count_unmarked(&mut self, id: &ChunkId, size: u32) {
        for (run, _) in self.quotas.limits_on(id) {
            *self.unmarked_bytes.0.entry(run.clone()).or_default() += u64::from(size);
        }
    }
}
