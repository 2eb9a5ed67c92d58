//! A Raft log of opaque commands that tolerates old disks.
//!
//! raft-rs decides who leads and what is committed. Around it, [`Replica`] keeps the timers, the
//! wire format, reads, and the rules for a voter that may have forgotten its promises. It does no
//! I/O once open: [`LogWriter`] does the writing, on whatever thread suits the caller.
//! `docs/internals/consensus.md` gives the reasoning.

mod api;
mod ballot;
mod folder;
mod log;
mod log_end;
mod message;
mod note;
mod paged_queue;
mod proof;
mod reads;
mod recovery_round;
mod replica;
mod seats;
mod segments;
mod timing;
mod writes;

pub use api::*;
pub use folder::{SEAT_FILE, abandon, found, join, seat_on};
pub use log::LogId;
pub use log_end::LogEnd;
pub use message::PeerMessage;
pub use note::{BLANK_NOTE, BootNote, MemoryNote, NOTED_COUNTS_BYTES, NoteBytes};
pub use recovery_round::Basis;
pub use replica::Replica;
pub use seats::Seats;
pub use segments::{LogWriter, Work, Worked};
