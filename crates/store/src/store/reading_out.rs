//! Reading all copies of a stopped server's store, for `chunkcast salvage`. It writes nothing.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_disk::Disk;
use chunkcast_wire::{Chunk, ServerId};

use super::{SoloJob, Store};
use crate::label::Label;
use crate::{Copy, Done, Failure, OpenError, StoreConfig};

const PAGE_COPIES: usize = 1024;

/// Yields each copy in the order of IDs.
pub struct StoppedStore {
    store: Store,
    page: std::vec::IntoIter<Copy>,
    last: Option<Chunk>,
    /// The index was damaged, and memory could not hold all copies that a search has found.
    pub is_partial: bool,
}

impl StoppedStore {
    /// `None` if no store was ever founded on the disk.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Option<StoppedStore>, OpenError> {
        let Some(label) = Label::load(&*disk)? else { return Ok(None) };
        let config = StoreConfig::new(label.cluster, label.server);
        let (store, is_whole) = Store::load_read_only(disk, config)?;
        // A journal that has lost its end looks whole, and here no log can tell otherwise.
        let trusted = store.index.occupancies();
        let is_whole = is_whole && store.reindex_in_memory(&trusted).map_err(io::Error::other)?;
        drop(store.failure.set(Failure::Failed("it is only being read".into())));
        let page = Vec::new().into_iter();
        Ok(Some(StoppedStore { store, page, last: None, is_partial: !is_whole }))
    }

    pub fn server(&self) -> ServerId {
        self.store.config.server
    }

    /// The next copy, with its verified bytes unless it is damaged.
    pub fn next_copy(&mut self) -> io::Result<Option<(Copy, Option<Bytes>)>> {
        loop {
            let Some(copy) = self.page.next() else {
                let list = SoloJob::List { after: self.last.take(), limit: PAGE_COPIES };
                match self.store.perform(list).map_err(io::Error::other)? {
                    Done::Listed(page) if !page.is_empty() => self.page = page.into_iter(),
                    _ => return Ok(None),
                }
                continue;
            };
            self.last = Some(copy.chunk.clone());
            match self.store.perform(SoloJob::Read(copy.chunk.clone())) {
                Ok(Done::Read { bytes, .. }) => return Ok(Some((copy, Some(bytes)))),
                Err(Failure::Shortage) => return Err(io::Error::other(Failure::Shortage)),
                // The server had begun to free it.
                Err(Failure::Missing) => {}
                _ => return Ok(Some((copy, None))),
            }
        }
    }
}
