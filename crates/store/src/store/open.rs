//! Founding a store, and finding it again after any kind of stop.

use std::io;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use chunkcast_disk::Disk;

use super::{Change, Store};
use crate::index::Index;
use crate::journal::{self, Journal, Tail};
use crate::label::{self, Label, MAP_FILE};
use crate::segments::{self, Segments};
use crate::{Identity, Meter, OpenError, Recovered, StoreConfig};

impl Store {
    /// Opens the store in a folder, founding it if there is none. A full disk can be opened.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<(Store, Recovered), OpenError> {
        // A process that was killed leaves names that a power cut could still take back.
        disk.sync_names()?;
        match Label::load(&*disk)? {
            Some(label) => label.check(&config)?,
            None if !segments::list(&*disk)?.is_empty() => {
                return Err(OpenError::Damaged("it has chunks but no label"));
            }
            None => {
                journal::found(&*disk)?;
                Label { cluster: config.cluster, server: config.server }.save(&*disk)?;
            }
        }

        let meter = Meter::default();
        let index = Index::open(&*disk, config.index_memory_bytes)?;
        let tail = Tail::read(&*disk, index.head().next_page)?;
        let journal = Mutex::new(Journal::resume(disk.clone(), meter.clone(), &tail)?);
        index.replay(&tail)?;
        let unused = index.head().unused_segment;
        let segments = Segments::open(disk.clone(), config.clone(), meter.clone(), unused)?;
        let (failure, tidying) = (OnceLock::new(), Mutex::default());
        let store = Store { disk, config, meter, index, journal, segments, failure, tidying };

        if !tail.lost.is_empty() {
            store.disown_history(&tail.lost)?;
        }
        store.sweep();
        let map = label::read(&*store.disk, MAP_FILE)?;
        let recovered = Recovered {
            identity: store.index.head().identity,
            mark: store.mark(),
            // A map that is past reading is no loss: the voters send a new one.
            map: map.and_then(|file| label::unseal(&file).map(Bytes::copy_from_slice)),
            undecided: store.index.undecided()?,
        };
        Ok((store, recovered))
    }

    /// The log may count on copies that only the lost pages named. With no identity this disk
    /// registers as a new incarnation, which holds nothing until it claims it again.
    fn disown_history(&self, lost: &[u64]) -> io::Result<()> {
        tracing::error!(
            ?lost,
            "pages of the journal are destroyed; all copies will be claimed anew"
        );
        for result in self.commit(vec![Change::Identity(Identity::default())]) {
            result.map_err(io::Error::other)?;
        }
        crate::lock(&self.journal).write_off(lost)
    }
}
