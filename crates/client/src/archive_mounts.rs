//! The mount points that have ever taken an archive. Each `archive` asks, so the catalogue is read once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use chunkcast_wire::{Founding, Reply, Request};

use crate::core::Call;
use crate::{Client, Error};

#[derive(Default)]
pub(crate) struct ArchiveMounts {
    /// So many entries of this log's catalogue have been read.
    read: (Option<Founding>, u64),
    places: BTreeMap<PathBuf, BTreeSet<PathBuf>>,
}

impl Client {
    /// Each with the places of those archives. Needs the key of an admin of all runs.
    pub async fn archives_by_mount(&self) -> Result<BTreeMap<PathBuf, BTreeSet<PathBuf>>, Error> {
        let mut known = self.archive_mounts().lock().await;
        loop {
            let request = Request::Catalogue { from: known.read.1 };
            let Reply::Catalogue { epoch, page, .. } =
                self.reply_to(Call::AskVoter(request)).await?
            else {
                return Err(Error::Unavailable);
            };
            if std::mem::replace(&mut known.read.0, epoch) != epoch && known.read.1 > 0 {
                known.read.1 = 0;
                continue;
            }
            if page.is_empty() {
                return Ok(known.places.clone());
            }
            known.read.1 += page.len() as u64;
            for archived in page.iter().filter_map(|it| it.fact.order()?.target.archive()) {
                if let Some(point) = &archived.mount {
                    known
                        .places
                        .entry(point.into())
                        .or_default()
                        .insert(archived.place.clone().into());
                }
            }
        }
    }
}
