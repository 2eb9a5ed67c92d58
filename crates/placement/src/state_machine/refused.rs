//! Unmarked copies that a seal or a quota bars.
//!
//! Most are writes that the lost log refused, or would have. An acknowledged chunk is marked on all its
//! holders, so once every disk has reported its marked copies, such a copy was never acknowledged and
//! is released. Where there is doubt it is [withheld](super::withheld).

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::{Bar, ChunkId, Run, RunStage};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::Records;

/// For each run with a quota, the bytes that were adopted with no mark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct UnmarkedBytes(BTreeMap<Run, u64>);

pub(super) enum Room {
    Enough,
    /// Other unmarked copies have taken it, and this one may be the one that a reader has seen.
    Contested,
    None(Bar),
}

impl StateMachine {
    pub(super) fn room_for_unmarked(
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

    pub(super) fn count_unmarked(&mut self, id: &ChunkId, size: u32) {
        for (run, _) in self.quotas.limits_on(id) {
            *self.unmarked_bytes.0.entry(run.clone()).or_default() += u64::from(size);
        }
    }
}
