//! The state machine as format 4 saved it, when the map had no voter certificates.
//!
//! The encoding has no field tags, so these definitions must never change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_wire::{
    Addr, Chunk, ChunkId, ClusterMap, Founding, Group, GroupId, Member, Seat, SeatId, ServerId,
    ServerMap, Suspicion,
};
use serde::Deserialize;

use super::Counters;
use super::custody::Custody;
use crate::account::Account;
use crate::map_history::Change;
use crate::pending::Pending;

pub(crate) const VERSION: u8 = 4;

#[derive(Deserialize)]
pub(crate) struct StateMachine {
    pub index: u64,
    pub term: u64,
    pub map_history: MapHistory,
    pub accounts: ServerMap<Account>,
    pub pending: Pending,
    pub counters: Counters,
    pub last_placing_index: u64,
    pub upheavals: u64,
    pub ever_flagged: bool,
    pub custody: Custody,
    pub silences: BTreeMap<ServerId, u64>,
    pub replaced: BTreeMap<ServerId, BTreeSet<Chunk>>,
    pub cleared: BTreeMap<(ChunkId, ServerId, Suspicion), u64>,
}

#[derive(Deserialize)]
pub(crate) struct MapHistory {
    pub version: u64,
    pub multicast: Addr,
    pub members: ServerMap<Member>,
    pub groups: BTreeMap<GroupId, Group>,
    pub seats: Vec<Seat>,
    pub founding: Option<Founding>,
    _changes: VecDeque<(u64, Change)>,
    _remembered_since: u64,
    pub next_group: u16,
    pub last_seat: SeatId,
}

impl super::StateMachine {
    pub(crate) fn from_format4(old: StateMachine) -> Self {
        let saved = old.map_history;
        let map = ClusterMap {
            version: saved.version,
            members: saved.members,
            groups: saved.groups,
            seats: saved.seats,
            founding: saved.founding,
            ..ClusterMap::seed(saved.multicast, &[], &[])
        };
        let map_history = crate::MapHistory::restore(map, saved.next_group, saved.last_seat);
        Self {
            index: old.index,
            term: old.term,
            accounts: old.accounts,
            pending: old.pending,
            counters: old.counters,
            last_placing_index: old.last_placing_index,
            upheavals: old.upheavals,
            ever_flagged: old.ever_flagged,
            custody: old.custody,
            silences: old.silences,
            replaced: old.replaced,
            cleared: old.cleared,
            ..Self::with(map_history)
        }
    }
}
