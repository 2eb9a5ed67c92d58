//! The rule that turns claims into placements.
//!
//! Every voter feeds the same [`Command`]s, in the log's order, to its own [`StateMachine`], and so
//! reaches the same decisions. Nothing here reads a clock or draws a random number.
//!
//! The state machine is the small part of the state and lives in memory. The large part, one [`Entry`] for
//! each committed chunk, is behind [`Records`]; a voter uses [`RecordStore`], which saves both parts
//! together in a [`Checkpoint`].

mod account;
mod catalogue;
mod command;
mod entry;
mod feed;
mod fingerprint;
mod follower_groups;
mod groups;
mod joined;
mod knowledge;
mod map_history;
mod memtable;
mod pending;
mod quotas;
mod records;
mod retirements;
mod rows;
mod state_machine;
mod store;
mod totals;
mod unsettled;
mod vacancies;

pub use catalogue::{Catalogue, Subject, name_of_group};
pub use command::{Command, Notice, Summons};
pub use entry::{Condition, CopyHealth, Entry, count_distinct};
pub use follower_groups::{FollowerGroups, LogMoment};
pub use joined::{Joined, Pool, join};
pub use knowledge::Knowledge;
pub use map_history::MapHistory;
pub use pending::MAX_PENDING_CHUNKS;
pub use quotas::Quotas;
pub use records::{Confirmed, MemoryRecords, Records};
pub use retirements::{Milestone, Seal};
pub use rows::{TableEdit, scan_table};
pub use state_machine::{
    CatalogueCommand, Counters, Move, StateMachine, VOTERS_TO_OPEN, is_pinned, is_superseded,
    outgrew_archive,
};
pub use state_machine::{LoggedPage, MAX_DAMAGED_ARCHIVES, RunNote, RunNotes};
pub use store::{Checkpoint, Fetch, Fetched, RecordStore, RecordView, Scope};
pub use totals::Totals;
pub use unsettled::Sieve;

#[cfg(test)]
mod formats;
