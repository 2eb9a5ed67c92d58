//! The state machine as format 3 saved it, when retired runs were in the map and logs had no identity.
//!
//! The encoding has no field tags, so these definitions must never change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_wire::{
    Addr, ChunkId, ClusterMap, Group, GroupId, Member, Run, Seat, SeatId, ServerId, ServerMap,
};
use serde::Deserialize;

use super::Counters;
use super::custody::Custody;
use crate::account::Account;
use crate::pending::Pending;

pub(crate) const VERSION: u8 = 3;

#[derive(Deserialize)]
pub(crate) struct StateMachine {
    pub index: u64,
    pub term: u64,
    pub map_history: MapHistory,
    pub accounts: ServerMap<Account>,
    pub pending: Pending,
    pub to_purge: VecDeque<(Run, Option<ChunkId>)>,
    pub counters: Counters,
    pub last_placing_index: u64,
    pub upheavals: u64,
    pub ever_flagged: bool,
}

#[derive(Deserialize)]
pub(crate) struct MapHistory {
    pub version: u64,
    pub multicast: Addr,
    pub members: ServerMap<Member>,
    pub groups: BTreeMap<GroupId, Group>,
    pub seats: Vec<Seat>,
    pub retired: BTreeSet<Run>,
    _changes: Vec<(u64, Change)>,
    _remembered_since: u64,
    pub next_group: u16,
    pub last_seat: SeatId,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is decoded only to get past it")]
enum Change {
    Member(ServerId),
    Group(GroupId),
    Retired(Run),
}

impl super::StateMachine {
    pub(crate) fn from_format3(old: StateMachine) -> Self {
        let saved = old.map_history;
        let map = ClusterMap {
            version: saved.version,
            members: saved.members,
            groups: saved.groups,
            seats: saved.seats,
            founding: None,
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
            custody: Custody { unnumbered: saved.retired, ..Custody::default() },
            ..Self::with(map_history)
        }
    }
}
