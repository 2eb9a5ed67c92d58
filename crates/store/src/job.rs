//! What a server asks of its store, as data, so that threads or a simulator can carry it out.

use bytes::Bytes;
use chunkcast_wire::{
    Chunk, ChunkId, DiskClass, Incarnation, LogPosition, Mark, Placement, Record, Run, SavedPage,
    Session, Slice, Space,
};
use serde::{Deserialize, Serialize};

use crate::{CataloguePart, CatalogueState, LogBinding, PartialRecord};

/// Jobs may finish in any order. The server never has two jobs open that change one chunk, nor two
/// that save the same thing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Job {
    /// Checks `bytes` against `chunk` and makes them durable. A good copy that is there already is
    /// verified and kept, with its note; a damaged one is replaced. Ends in [`Done::Kept`].
    /// With `partial`, it continues where the `WriteAhead` jobs for the same bytes have come to.
    /// It passes the waiting keeps that have a higher `turn`.
    Keep { chunk: Chunk, bytes: Bytes, partial: Option<PartialRecord>, turn: Option<u64> },
    /// Starts on a chunk that is still arriving; see [`PartialRecord::write_ahead`]. It changes no
    /// copy, and may be open together with the chunk's `Keep`. Ends in [`Done::Saved`].
    WriteAhead { chunk: Chunk, prefix: Bytes, partial: PartialRecord },
    /// Reads the copy from the disk and checks it. Ends in [`Done::Kept`].
    Verify(Chunk),
    /// Durably notes that the copy is committed. Ends in [`Done::Saved`].
    Note(Record),
    /// A `Note` and a `SavePosition`, of which the note is never durable alone.
    NoteAt(Record, LogPosition),
    /// Durably replaces the newest entry of the log that this disk knows of. These and `NoteAt` jobs
    /// take effect in the order in which they are given. Ends in [`Done::Saved`].
    SavePosition(LogPosition),
    /// Durably forgets the copy, and gives its space back. Ends in [`Done::Freed`].
    Free(Chunk),
    /// Durably resolves to free every copy of the run, and ends in [`Done::Saved`]. The space comes
    /// back in the background. A copy that is stored later may be freed too, or may stay, but
    /// never one that is stored under a later incarnation. If it fails for want of room, copies may
    /// have been destroyed to make some, so it must be repeated.
    Retire(Run),
    /// Ends in [`Done::Measured`], or in [`Done::FoundDamaged`], [`Done::Advancing`] or [`Done::LacksCatalogue`].
    Measure,
    /// Ends in [`Done::Read`], with verified bytes.
    Read(Chunk),
    /// The same for an encoded slice that is not the whole chunk.
    ReadSlice(Chunk, Slice),
    /// Ends in [`Done::Found`], from the index alone.
    Lookup(ChunkId),
    /// Copies that sort after `after`. Ends in [`Done::Listed`]; an empty list is the end.
    List { after: Option<Chunk>, limit: usize },
    /// The same, but only the copies that were there when the last job that `begins` a walk ran.
    Walk { after: Option<Chunk>, limit: usize, begins: bool },
    /// Durably replaces the identity. Ends in [`Done::Saved`], [`Done::Salvaged`] or [`Done::Disowned`].
    ///
    /// It is the first change that a server makes, and tells the store what the log thinks of its
    /// history. Until a first change, the store frees and overwrites nothing.
    SaveIdentity(Identity),
    /// Ends in [`Done::Disowned`] if another history of this disk gave that mark, and else in [`Done::Saved`].
    CheckMark(Mark),
    /// Durably replaces the server's encoded map. Ends in [`Done::Saved`].
    SaveMap(Bytes),
    /// Durably records the last copy that the server has verified. Ends in [`Done::Saved`].
    SaveScrubCursor(Chunk),
    /// Durably replaces the list of copies that were served with no note. Ends in [`Done::Saved`].
    SaveServed(Vec<Chunk>),
    /// Durably replaces the log binding, and saves a part of that log's catalogue. Ends in [`Done::Bound`].
    SaveLogBinding { log_binding: LogBinding, part: Option<CataloguePart> },
    /// Reads the catalogue from this offset on. Ends in [`Done::CataloguePage`].
    ReadCatalogue { offset: u64 },
}

/// How many jobs one with this `turn` passes, of a queue whose jobs have `turns`. One with no turn
/// passes none, and none passes it. So no keep gets ahead of the parts that were written ahead for it.
pub fn jobs_passed(
    turns: impl DoubleEndedIterator<Item = Option<u64>>,
    turn: Option<u64>,
) -> usize {
    turns.rev().take_while(|&other| turn.is_some() && other > turn).count()
}

impl Job {
    /// Keeps a chunk of which nothing has been written ahead.
    pub fn keep(chunk: Chunk, bytes: Bytes) -> Job {
        Job::Keep { chunk, bytes, partial: None, turn: None }
    }

    pub fn turn(&self) -> Option<u64> {
        if let Job::Keep { turn, .. } = self { *turn } else { None }
    }

    pub fn read(chunk: Chunk, slice: Slice) -> Job {
        if slice.is_whole() { Job::Read(chunk) } else { Job::ReadSlice(chunk, slice) }
    }

    /// How many of a chunk's bytes this job brings that no earlier one did.
    pub fn new_bytes(&self) -> usize {
        let (bytes, partial) = match self {
            Job::Keep { bytes, partial, .. } => (bytes, partial.as_ref()),
            Job::WriteAhead { prefix, partial, .. } => (prefix, Some(partial)),
            _ => return 0,
        };
        bytes.len().saturating_sub(partial.map_or(0, PartialRecord::submitted_bytes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Done {
    /// The copy is verified and durable, and so is `mark`, which covers it.
    Kept {
        mark: Mark,
    },
    /// The copy is durably gone, and `mark` covers that.
    Freed {
        mark: Mark,
    },
    Saved,
    /// The identity is saved. The store first looked for records that its journal does not name,
    /// and found these. They are copies now, which must be claimed.
    Salvaged(Vec<Chunk>),
    Measured(Space),
    Read {
        bytes: Bytes,
        noted: bool,
    },
    /// The copy under this ID that is noted as committed, if any.
    Found(Option<Record>),
    Listed(Vec<Copy>),
    Bound(CatalogueState),
    CataloguePage(SavedPage),
    /// A job whose length grows with the disk is under way, and has advanced since the last `Measure`.
    Advancing,
    /// A scrub has found the catalogue damaged. The disk takes its entries anew, from the first.
    LacksCatalogue,
    /// A `Keep` or a compaction has found these copies damaged, and they are not replaced yet.
    FoundDamaged(Vec<Chunk>),
    /// The identity is not saved, because the disk lacks copies that the log counts under it. The
    /// disk must register again, with no incarnation.
    Disowned,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the bytes do not match their digest")]
    WrongBytes,
    #[error("there is no such copy")]
    Missing,
    #[error("the copy on the disk is damaged or unreadable")]
    Damaged,
    /// Passes when space comes back. Notes, frees and identities draw on a reserve.
    #[error("the disk is full; retire runs, add servers or free space on it")]
    Full,
    /// Lasts until the store is opened again. Reads go on.
    #[error("the disk failed ({0}) and takes no more writes; check it and restart the server")]
    Failed(String),
    /// Says nothing about the disk or the copy. The same job may be run again.
    #[error("the process is out of file descriptors or memory; raise its limits")]
    Shortage,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copy {
    pub chunk: Chunk,
    pub noted: Option<Placement>,
}

/// What the log has told this disk about itself. All zero on an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub incarnation: Incarnation,
    /// Becomes the `session` of the store's [`Mark`].
    pub session: Session,
    /// The count of session expiries after which the server last finished claiming all its copies again.
    pub expiries_made_good: u32,
}

/// What a store found when it was opened. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// With no incarnation if copies are known to be gone, so that the log stops counting on them.
    pub identity: Identity,
    /// At least every mark that a job ever returned from this history of the disk.
    pub mark: Mark,
    pub map: Option<Bytes>,
    pub scrub_cursor: Option<Chunk>,
    pub log_binding: LogBinding,
    pub catalogue: CatalogueState,
    pub position: Option<LogPosition>,
    /// Copies with no note. They are not verified yet.
    pub undecided: Vec<Chunk>,
    /// Those of them that were served to a reader.
    pub served: Vec<Chunk>,
    /// The file system is read-only, or too full for a start. The store serves its copies, and every change fails.
    pub read_only: bool,
    pub class: DiskClass,
}
