//! Shows what a stopped server's folder really holds.

use chunkcast_disk::{Access, Disk};
use chunkcast_wire::{Chunk, Placement, ServerId};

use crate::buffer::Buffers;
use crate::index::{self, Index};
use crate::journal::Tail;
use crate::label::Label;
use crate::log_binding::SavedLogBinding;
use crate::{Identity, OpenError, segments};

const INDEX_MEMORY_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// `None` if no store was ever founded here.
    pub server: Option<ServerId>,
    pub identity: Identity,
    /// What a restart would find, in order.
    pub copies: Vec<Audited>,
    /// Taken by segment files, with those that wait to be overwritten.
    pub bytes_on_disk: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audited {
    pub chunk: Chunk,
    pub noted: Option<Placement>,
    /// The bytes were read, and match the digest.
    pub sound: bool,
}

/// Reads and verifies every copy. It repairs nothing.
pub fn audit(disk: &dyn Disk) -> Result<Audit, OpenError> {
    let Some(label) = Label::load(disk)? else { return Ok(Audit::default()) };
    let index = Index::open(disk.table(index::TABLE, INDEX_MEMORY_BYTES)?)?;
    let tail = Tail::read(disk, index.head().next_page)?;
    index.replay(&tail)?;
    let saved = SavedLogBinding::load(disk)?.overrule(index.head().identity);
    let identity = if tail.lost.is_empty() { saved } else { Identity::default() };
    let mut audit = Audit { server: Some(label.server), identity, ..Audit::default() };

    let mut slots = index.list(None, usize::MAX)?;
    slots.sort_by_key(|(_, slot)| (slot.extent.segment.file, slot.extent.start));
    let mut slots = slots.into_iter().peekable();
    let buffers = Buffers::default();
    let mut copies = Vec::new();
    for segment in segments::list(disk)? {
        let file = disk.open_read_only(&segments::file_name(segment), Access::Direct)?;
        audit.bytes_on_disk += file.used_bytes()?;
        while let Some((chunk, slot)) =
            slots.next_if(|(_, slot)| slot.extent.segment.file <= segment)
        {
            let sound = slot.extent.segment.file == segment
                && segments::read(&*file, slot.extent, &buffers).is_ok_and(|b| chunk.matches(&b));
            copies.push(Audited { chunk, noted: slot.noted, sound });
        }
    }
    copies.extend(slots.map(|(chunk, slot)| Audited { chunk, noted: slot.noted, sound: false }));
    copies.sort_by(|a, b| a.chunk.cmp(&b.chunk));
    audit.copies = copies;
    Ok(audit)
}
