//! What is the same for all the IDs of one folder, worked out once.
//!
//! The runs around an ID decide whether it may be written, and which rows the rule needs for it. Those
//! runs are the same for every chunk of a batch, and for thousands of batches after it.

use chunkcast_wire::RunStage;
use hashbrown::HashTable;

use crate::fingerprint::fingerprint_of;

/// When there are more, all are forgotten.
const MAX_FOLDERS: usize = 1 << 13;

/// An ID up to its last slash, which names its innermost run. It is empty if the ID has no run.
#[derive(Clone, Copy)]
pub(crate) struct Folder<'a> {
    name: &'a [u8],
    pub print: u64,
}

impl<'a> Folder<'a> {
    #[inline]
    pub fn of(id: &'a (impl AsRef<[u8]> + ?Sized)) -> Folder<'a> {
        let id = id.as_ref();
        let slash = id.iter().rposition(|&byte| byte == b'/').filter(|&at| at > 0);
        let name = &id[..slash.map_or(0, |at| at + 1)];
        Folder { name, print: fingerprint_of(name) }
    }
}

/// The folders whose runs have all their rows in memory, each with the furthest stage of those runs.
#[derive(Default)]
pub(super) struct Folders(HashTable<(Box<[u8]>, RunStage)>);

impl Folders {
    #[inline]
    pub fn stage(&self, folder: Folder<'_>) -> Option<RunStage> {
        self.0.find(folder.print, |(name, _)| **name == *folder.name).map(|it| it.1)
    }

    /// An ID with no run is retired by itself, so such IDs share nothing.
    pub fn add(&mut self, folder: Folder<'_>, stage: RunStage) {
        if self.0.len() == MAX_FOLDERS {
            self.forget_all();
        }
        if !folder.name.is_empty() {
            self.0.insert_unique(folder.print, (folder.name.into(), stage), |it| {
                fingerprint_of(&it.0)
            });
        }
    }

    /// Call when a row leaves memory, or a stage changes.
    pub fn forget_all(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Retirable;

    use super::*;

    #[test]
    fn an_id_lies_in_the_runs_of_its_folder_and_in_no_other() {
        for number in 0..1_u32 << 7 {
            for length in 1..=7 {
                let id = String::from_iter(
                    (0..length).map(|at| ['a', '/'][(number >> at & 1) as usize]),
                );
                let folder = str::from_utf8(Folder::of(&id).name).unwrap();
                let own = Vec::from_iter(Retirable::names_covering(&id));
                match folder {
                    "" => assert_eq!(own, [&id]),
                    _ => assert_eq!(own, Vec::from_iter(Retirable::names_covering(folder))),
                }
            }
        }
    }
}
