//! Noticing that a segment file is missing or cut short, without waiting for a read or the scrub.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_wire::Chunk;

use super::Store;
use crate::BLOCK;
use crate::index::Slot;
use crate::segments::file_name;

/// Each `Measure` looks at so many files, and the next goes on from there.
const FILES_PER_LOOK: usize = 16;

impl Store {
    /// Whether the index names a copy that lay outside the files when the store was opened.
    pub(super) fn lacks_copies(&self) -> io::Result<bool> {
        let files = self.segments.survey();
        let short = self.index.occupancies().into_iter().filter_map(|(file, occupancy)| {
            let size = files.get(&file).map_or(0, |&(size, _)| size / BLOCK * BLOCK);
            (!occupancy.is_dead && size < occupancy.end).then_some((file, size))
        });
        let short = BTreeMap::from_iter(short);
        if short.is_empty() {
            return Ok(false);
        }
        // What is gone may have been freed since.
        let is_gone = |_: &Chunk, Slot { extent, .. }: &Slot| {
            self.config.pulse.beat();
            short.get(&extent.segment.file).is_some_and(|&size| size < extent.end())
        };
        let Some((_, slot)) = self.index.list_where(None, 1, is_gone)?.pop() else {
            return Ok(false);
        };
        let name = file_name(slot.extent.segment.file);
        tracing::error!(name, "a file is missing or cut short; all copies will be claimed anew");
        Ok(true)
    }

    /// Fails if one of the next few files has lost copies since the store was opened.
    pub(super) fn check_some_files(&self) -> io::Result<()> {
        if !self.history_confirmed.load(Relaxed) {
            return Ok(());
        }
        let files = self.segments.sizes_from(self.next_file_to_check.load(Relaxed), FILES_PER_LOOK);
        let next = files.get(FILES_PER_LOOK - 1).map_or(0, |&(last, _)| last.saturating_add(1));
        self.next_file_to_check.store(next, Relaxed);
        for (file, known_size) in files {
            let in_use = || self.index.occupancy(file).filter(|it| !it.is_dead);
            let Some(before) = in_use() else { continue };
            // The store itself may have deleted it meanwhile, on a full disk even with its copies.
            if self.segments.real_size(file).is_ok_and(|size| size < before.end.min(known_size))
                && in_use().is_some_and(|after| after.segment == before.segment)
                && self.segments.survey().contains_key(&file)
            {
                let text = format!("{} was removed or cut short", file_name(file));
                return Err(io::Error::other(text));
            }
        }
        Ok(())
    }
}
