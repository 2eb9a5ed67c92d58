//! What the log of a voter that does not run has beyond its checkpoint.

use std::io;

use bytes::Bytes;
use chunkcast_disk::{Disk, is_unreadable};

use crate::folder::{ABANDONED_SEAT_FILE, SEAT_FILE, SeatFile};
use crate::{Committed, OpenError, Position, segments};

#[derive(Debug, Default)]
pub struct LogEnd {
    /// The entries after the checkpoint that the voter knew to be committed.
    pub committed: Vec<Committed>,
    /// That of the last of them.
    pub position: Position,
    /// The commands of the entries after those. A majority may have had any of them.
    pub unsettled: Vec<Bytes>,
}

impl LogEnd {
    /// Changes nothing on the disk. Whatever is intact beyond a damaged record is unsettled.
    pub fn read(disk: &dyn Disk, checkpoint: Option<Position>) -> io::Result<LogEnd> {
        let (file, is_abandoned) = match SeatFile::read(disk, SEAT_FILE) {
            Err(OpenError::NoSeat) => (SeatFile::read(disk, ABANDONED_SEAT_FILE), true),
            file => (file, false),
        };
        let (salt, origin, is_seated) = match file {
            Ok(file) => (Some(file.salt()), file.origin, !is_abandoned),
            Err(OpenError::Io(error)) if !is_unreadable(&error) => return Err(error),
            // Nothing then counts as committed, so a false record could only add a doubt.
            Err(_) => (None, Position::default(), false),
        };
        let (state, log, beyond_damage) = segments::read_intact(disk, salt)?;
        let mut end = LogEnd { position: checkpoint.unwrap_or(origin), ..LogEnd::default() };
        // The table beside an abandoned or lost seat may be a successor's already.
        let follows = log.reaches(end.position.mark());
        let commit = if follows && is_seated { state.commit } else { 0 };
        let covered = end.position.index;
        let after = if follows { covered } else { log.base().index };
        for (index, entry) in (after + 1..).zip(log.entries_after(after)) {
            match index <= commit {
                true => end.committed.push(end.position.advance(entry)),
                false => end.unsettled.push(entry.command.clone()),
            }
        }
        for record in beyond_damage.into_iter().filter(|it| it.last().index > covered) {
            end.unsettled.extend(record.entries.into_iter().map(|entry| entry.command));
        }
        Ok(end)
    }
}
