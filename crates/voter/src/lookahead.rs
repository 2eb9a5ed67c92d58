//! The entries that will be applied next, and the rows of the table that they wait for.
//!
//! An entry is decoded when it enters the log. So the disk reads its rows while the voters sync it,
//! and those of many entries at once.

use std::collections::VecDeque;

use bytes::Bytes;
use chunkcast_consensus::{Committed, Replica};
use chunkcast_placement::{Command, RecordStore, StateMachine};
use chunkcast_wire::ChunkId;
use chunkcast_wire::codec::DecodeError;

use crate::entries::commands_of;

/// About 4,000 IDs, which keep all the workers busy.
const MAX_BYTES: usize = 256 << 10;
/// A fast log's entries are larger than that, and several are applied in the time of one read.
const MIN_ENTRIES: usize = 4;
const MAX_ENTRIES: usize = 1024;

pub(crate) type Commands = Vec<Result<Command, DecodeError>>;

struct Upcoming {
    index: u64,
    bytes: Bytes,
    commands: Commands,
    /// The IDs whose rows were not in memory, as of so many of the store's evictions.
    missing: Vec<ChunkId>,
    evictions: Option<u64>,
}

impl Upcoming {
    /// Returns whether all its rows are in memory.
    fn fetch(&mut self, records: &mut RecordStore) -> bool {
        if self.evictions.replace(records.evictions()) == Some(records.evictions()) {
            self.missing.retain(|id| !records.fetch(id));
        } else {
            self.missing.clear();
            for command in self.commands.iter().flatten() {
                records.fetch_each(command, |id| self.missing.push(id.clone()));
            }
        }
        self.missing.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct Lookahead {
    /// Consecutive, from the first that has not been taken.
    entries: VecDeque<Upcoming>,
    bytes: usize,
}

impl Lookahead {
    pub fn extend(&mut self, replica: &Replica, records: &mut RecordStore) {
        self.drop_if_replaced(replica);
        if self.entries.is_empty() {
            records.trim_caches();
        }
        for entry in &mut self.entries {
            if entry.evictions != Some(records.evictions()) && records.has_room_to_fetch() {
                entry.fetch(records);
            }
        }
        while (self.bytes < MAX_BYTES || self.entries.len() < MIN_ENTRIES)
            && self.entries.len() < MAX_ENTRIES
            && records.has_room_to_fetch()
            && let Some(entry) = self.decode_another(replica)
        {
            entry.fetch(records);
        }
    }

    /// The next committed entry, once its rows are in memory.
    pub fn take(
        &mut self,
        replica: &mut Replica,
        records: &mut RecordStore,
        state_machine: &StateMachine,
    ) -> Option<(Committed, Commands)> {
        if replica.taken_index() >= replica.commit_index() {
            return None;
        }
        self.drop_if_replaced(replica);
        if self.entries.is_empty() {
            self.decode_another(replica);
        }
        let next = self.entries.pop_front_if(|next| {
            next.fetch(records)
                && next
                    .commands
                    .iter()
                    .flatten()
                    .all(|it| records.fetch_beside_ids(it, state_machine))
        })?;
        self.bytes -= next.bytes.len();
        Some((replica.next_committed().expect("the log has it"), next.commands))
    }

    /// Another leader may have overwritten what was not committed.
    fn drop_if_replaced(&mut self, replica: &Replica) {
        let index = replica.taken_index() + 1;
        let is_next =
            |it: &Upcoming| it.index == index && replica.command_at(index) == Some(&it.bytes);
        if !self.entries.front().is_none_or(is_next) {
            *self = Lookahead::default();
        }
    }

    fn decode_another(&mut self, replica: &Replica) -> Option<&mut Upcoming> {
        let index = replica.taken_index() + 1 + self.entries.len() as u64;
        let bytes = replica.command_at(index)?.clone();
        self.bytes += bytes.len();
        let (commands, missing) = (commands_of(&bytes), Vec::new());
        self.entries.push_back(Upcoming { index, bytes, commands, missing, evictions: None });
        self.entries.back_mut()
    }
}
