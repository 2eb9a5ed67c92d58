//! The state machine as format 4 saved it, when the map had no voter certificates.
//!
//! The encoding has no field tags, so these definitions must never change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_wire::{
    Addr, Chunk, ChunkId, Founding, Group, GroupId, Member, Seat, SeatId, ServerId, Suspicion,
};
use serde::Deserialize;

use crate::Counters;
use crate::account::Account;
use crate::map_history::Change;
use crate::pending::Pending;
use crate::state_machine::Custody;

pub(crate) const VERSION: u8 = 4;

#[derive(Deserialize)]
pub(crate) struct StateMachine {
    pub index: u64,
    pub term: u64,
    pub map_history: MapHistory,
    pub accounts: BTreeMap<ServerId, Account>,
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
    pub members: BTreeMap<ServerId, Member>,
    pub groups: BTreeMap<GroupId, Group>,
    pub seats: Vec<Seat>,
    pub founding: Option<Founding>,
    pub changes: VecDeque<(u64, Change)>,
    pub remembered_since: u64,
    pub next_group: u16,
    pub last_seat: SeatId,
}
