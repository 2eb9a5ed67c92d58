//! Records as rows of the table.

use std::io;
use std::ops::{Bound, ControlFlow};

use chunkcast_disk::{Changes, KeyRange, View};
use chunkcast_wire::{ChunkId, codec};

use crate::Entry;
use crate::entry::IN_FEED_BIT;

/// No ID sorts before this.
pub(crate) const FIRST_RECORD_KEY: &str = "\u{1}";

/// What a checkpoint does to its table: it clears these ranges, and then makes these changes.
#[derive(Default)]
pub struct TableEdit {
    pub cleared: Vec<KeyRange>,
    pub changes: Changes,
}

/// Shows `visit` the records of a checkpoint in order of ID, until it breaks.
pub fn scan_table(
    table: &dyn View,
    start: Bound<&ChunkId>,
    mut visit: impl FnMut(&str, Entry) -> ControlFlow<()>,
) -> io::Result<()> {
    let from = match start {
        Bound::Unbounded => FIRST_RECORD_KEY.into(),
        Bound::Included(id) => id.to_string(),
        Bound::Excluded(id) => format!("{id}\0"),
    };
    scan_records(table, from.as_bytes(), None, |id, entry| Ok(visit(id, entry)))
}

pub(crate) fn scan_records(
    table: &dyn View,
    from: &[u8],
    until: Option<&[u8]>,
    mut visit: impl FnMut(&str, Entry) -> io::Result<ControlFlow<()>>,
) -> io::Result<()> {
    let mut outcome = Ok(());
    table.scan_range(from, until, &mut |key, value| {
        let id = std::str::from_utf8(key).map_err(damaged);
        id.and_then(|id| visit(id, decode_entry(value)?)).unwrap_or_else(|error| {
            outcome = Err(error);
            ControlFlow::Break(())
        })
    })?;
    outcome
}

pub(crate) fn saved_entry(table: &dyn View, id: &ChunkId) -> io::Result<Option<Entry>> {
    table.get(id.as_str().as_bytes())?.as_deref().map(decode_entry).transpose()
}

pub(crate) fn record_row(id: &str, entry: &Entry) -> (Vec<u8>, Option<Vec<u8>>) {
    let mut value = Vec::with_capacity(64);
    let damaged = if entry.is_in_feed { entry.damaged | IN_FEED_BIT } else { entry.damaged };
    codec::encode_into(&Entry { damaged, ..*entry }, &mut value);
    if let Some(time) = &entry.committed_at {
        codec::encode_into(time, &mut value);
    }
    (id.into(), Some(value))
}

pub(crate) fn decode_entry(bytes: &[u8]) -> io::Result<Entry> {
    let (entry, rest): (Entry, _) = postcard::take_from_bytes(bytes).map_err(damaged)?;
    let committed_at =
        (!rest.is_empty()).then(|| codec::decode(rest)).transpose().map_err(damaged)?;
    let is_in_feed = entry.damaged & IN_FEED_BIT != 0;
    Ok(Entry { committed_at, is_in_feed, damaged: entry.damaged & !IN_FEED_BIT, ..entry })
}

pub(crate) fn damaged(error: impl std::fmt::Display) -> io::Error {
    let text = format!(
        "the placement table is damaged ({error}); remove this server's voter folder, and the \
         cluster will replace the seat"
    );
    io::Error::new(io::ErrorKind::InvalidData, text)
}
