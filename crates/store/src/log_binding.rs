//! Which log this disk belongs to, and how far it has followed that log.
//!
//! `standing` is a small file that is replaced whole.

use std::io;

use chunkcast_disk::{Disk, is_damage};
use chunkcast_wire::{Digest, Founding, Version, codec};
use serde::{Deserialize, Serialize};

use crate::catalogue::CatalogueFile;
use crate::segments::TRIES_OF_A_SECTOR;
use crate::store::tolerate;
use crate::{CataloguePart, Identity, label};

const LOG_BINDING_FILE: &str = "standing";
/// Earlier releases kept their orders here. Their `recover` can read it until the disk has a catalogue.
const OLD_ARCHIVE_FILE: &str = "retirements";
const VERSION: u8 = 4;
/// It ends before the catalogue. A disk that has none still writes this version.
const VERSION_3: u8 = 3;
/// It also lacks the two fields before: the length of the journal, and the identity.
const FIRST_VERSION: u8 = 1;

/// How a disk stands with the log. The default is that of a disk that has never registered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBinding {
    pub founding: Option<Founding>,
    /// Whether that log has been told of every copy. Only one that `recover` made needs telling.
    pub reported: bool,
    /// The disk has no copy left under any of that log's orders below this number.
    pub swept: u64,
    /// The folder may be written in it, and no release that lacks it opens the folder. The label holds it.
    #[serde(skip)]
    pub version: Version,
}

/// The content of the `standing` file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedLogBinding {
    pub log_binding: LogBinding,
    /// What earlier releases said of their file of orders.
    old_archive: (u64, u64, u32, Option<Digest>),
    /// The retirements below `log_binding.swept` are carried out by so many pages of the journal.
    pub journal_pages: u64,
    /// One for which the journal had no page, since this file needs no room. It overrules the journal's.
    pub identity: Option<Identity>,
    #[serde(skip)]
    pub catalogue: CatalogueFile,
    /// The file could not be made out, and has not been replaced since.
    #[serde(skip)]
    is_damaged: bool,
}

impl SavedLogBinding {
    pub fn load(disk: &dyn Disk) -> io::Result<SavedLogBinding> {
        let read = || label::read(disk, LOG_BINDING_FILE);
        let file = match (1..TRIES_OF_A_SECTOR).fold(read(), |it, _| it.or_else(|_| read())) {
            Ok(None) => return Ok(Default::default()),
            Err(error) if is_damage(&error) => Vec::new(),
            file => file?.unwrap_or_default(),
        };
        let saved = match label::unseal(&file) {
            Some([VERSION, content @ ..]) => codec::decode(content)
                .ok()
                .map(|(head, catalogue)| SavedLogBinding { catalogue, ..head }),
            Some([VERSION_3, content @ ..]) => codec::decode(content).ok(),
            Some([FIRST_VERSION, content @ ..]) => {
                codec::decode(&[content, &codec::encode(&(0_u64, None::<Identity>))].concat()).ok()
            }
            _ => None,
        };
        Ok(saved.unwrap_or_else(|| {
            // The server falls back on the founding in its saved map, and fetches the rest again.
            tracing::error!("the file `{LOG_BINDING_FILE}` is damaged, and will be written anew");
            SavedLogBinding { is_damaged: true, ..Default::default() }
        }))
    }

    /// The identity that counts, given the journal's. A damaged file may have overruled that, so the
    /// disk gives up its incarnation, and the next save says so.
    pub fn overrule(&mut self, journaled: Identity) -> Identity {
        if self.is_damaged {
            self.identity = Some(Identity { incarnation: 0, ..journaled });
        }
        self.identity.unwrap_or(journaled)
    }

    /// Saves `log_binding`, and what is new in a part of that log's catalogue. If it fails, nothing that
    /// counts has changed.
    pub fn save(
        &mut self,
        disk: &dyn Disk,
        log_binding: LogBinding,
        part: Option<&CataloguePart>,
    ) -> io::Result<()> {
        let mut next = SavedLogBinding { log_binding, is_damaged: false, ..*self };
        if let Some((epoch, part)) = log_binding.founding.zip(part) {
            next.catalogue = self.catalogue.with(disk, epoch, part)?;
        }
        let content = match next.has_catalogue() {
            true => {
                next.old_archive = Default::default();
                codec::encode(&(VERSION, next, next.catalogue))
            }
            false => codec::encode(&(VERSION_3, next)),
        };
        label::replace(disk, LOG_BINDING_FILE, &content)?;
        let old = std::mem::replace(self, next);
        tolerate(self.catalogue.free(disk, &old.catalogue));
        if old.old_archive.1 > next.old_archive.1 {
            tolerate(disk.remove(OLD_ARCHIVE_FILE));
        }
        Ok(())
    }

    pub fn has_catalogue(&self) -> bool {
        self.catalogue.state.position.is_some()
    }

    /// If it fails, nothing has changed.
    pub fn set_identity(&mut self, disk: &dyn Disk, identity: Option<Identity>) -> io::Result<()> {
        if identity != self.identity || self.is_damaged {
            let mut next = SavedLogBinding { identity, ..*self };
            next.save(disk, self.log_binding, None)?;
            *self = next;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    #[test]
    fn a_file_of_the_first_version_is_read() {
        let disk = SimDisk::new(1).shared();
        let log_binding = LogBinding {
            founding: Some(Founding::first(1)),
            reported: true,
            swept: 3,
            ..LogBinding::default()
        };
        let content = (FIRST_VERSION, log_binding, 3_u64, 900_u64, 7_u32, None::<Digest>);
        label::replace(&*disk, LOG_BINDING_FILE, &codec::encode(&content)).unwrap();
        let saved = SavedLogBinding::load(&*disk).unwrap();
        assert_eq!(
            (saved.log_binding, saved.old_archive.1, saved.journal_pages),
            (log_binding, 900, 0)
        );
    }
}
