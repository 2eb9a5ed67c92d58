//! Founding a store, and finding it again after any kind of stop.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use chunkcast_disk::{Disk, Table, is_damage, is_full, is_shortage};
use chunkcast_wire::DiskClass;

use super::{Change, LongJob, Store, reindex};
use crate::index::{self, EmptyTable, Index, Occupancy};
use crate::journal::{self, Journal, Tail};
use crate::label::{self, Label, MAP_FILE, SCRUB_CURSOR_FILE, SERVED_FILE};
use crate::log_binding::SavedLogBinding;
use crate::segments::{self, Segments};
use crate::{Failure, Identity, Meter, OpenError, Recovered, StoreConfig};

struct Loaded {
    store: Store,
    tail: Tail,
    /// The segments as of the checkpoint, before the journal was replayed.
    checkpointed: BTreeMap<u32, Occupancy>,
}

impl Store {
    /// Opens the store in a folder, founding it if there is none. A full disk can be opened, and so
    /// can a read-only one. One that lacks the room to mend itself is taken for read-only.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<(Store, Recovered), OpenError> {
        let _job = LongJob(&config.pulse);
        match Store::open_writable(disk.clone(), config.clone()) {
            Err(OpenError::Io(error))
                if error.kind() == io::ErrorKind::ReadOnlyFilesystem || is_full(&error) =>
            {
                Store::open_read_only(disk, config.clone(), error)
            }
            Ok(store) => store.report(),
            Err(error) => Err(error),
        }
    }

    fn open_writable(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Store, OpenError> {
        // A process that was killed leaves names that a power cut could still take back.
        disk.sync_names()?;
        let label = Label::of(&config);
        match Label::load(&*disk)? {
            Some(found) => {
                found.check(&config)?;
                if found.is_outdated {
                    label.save(&*disk)?;
                }
            }
            None if !segments::list(&*disk)?.is_empty() => {
                return Err(OpenError::Damaged("it has chunks but no label"));
            }
            None => {
                journal::found(&*disk)?;
                label.save(&*disk)?;
            }
        }
        let table = || disk.table(index::TABLE, config.index_memory_bytes);
        let Some(Loaded { store, tail, checkpointed }) =
            Store::load_if_sound(&disk, &config, table)?
        else {
            reindex::begin(&*disk)?;
            let Loaded { store, tail, .. } = Store::load(disk.clone(), config.clone(), table()?)?;
            store.forget_lost_retirements(&tail)?;
            store.reindex().map_err(to_io)?;
            return Ok(store);
        };
        crate::lock(&store.journal).make_durable(&tail)?;
        store.forget_lost_retirements(&tail)?;
        if !tail.lost.is_empty() {
            store.disown_history(&tail.lost, &checkpointed)?;
        }
        Ok(store)
    }

    /// Reads the whole index, so that no restart hides its damage. `None` if it must be rebuilt.
    fn load_if_sound(
        disk: &Arc<dyn Disk>,
        config: &StoreConfig,
        open_table: impl Fn() -> io::Result<Arc<dyn Table>>,
    ) -> Result<Option<Loaded>, OpenError> {
        let damaged = |cause: &dyn Display| {
            tracing::error!(%cause, "rebuilding the index; all copies will be claimed anew");
            Ok(None)
        };
        if reindex::is_unfinished(&**disk)? {
            return damaged(&"the last attempt was cut short");
        }
        let table = match open_table() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return damaged(&error),
            table => table?,
        };
        match table.verify(&|| config.pulse.beat()) {
            Err(error) if is_damage(&error) => return damaged(&error),
            result => result?,
        }
        match Store::load(disk.clone(), config.clone(), table) {
            Err(OpenError::Damaged(cause)) => damaged(&cause),
            loaded => loaded.map(Some),
        }
    }

    /// The end of the journal may not be durable, but it is safe to read from: every read is
    /// verified, and a copy is marked committed only after the log has said so.
    fn open_read_only(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        error: io::Error,
    ) -> Result<(Store, Recovered), OpenError> {
        let Some(label) = Label::load(&*disk)? else { return Err(error.into()) };
        label.check(&config)?;
        let (store, _) = Store::load_read_only(disk, config)?;
        store.fail(error);
        let (store, recovered) = store.report()?;
        Ok((store, Recovered { read_only: true, ..recovered }))
    }

    /// Also returns whether it knows every copy that is left.
    pub(super) fn load_read_only(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
    ) -> Result<(Store, bool), OpenError> {
        let table = || disk.table_read_only(index::TABLE, config.index_memory_bytes);
        let store = match Store::load_if_sound(&disk, &config, table) {
            Ok(Some(loaded)) if loaded.tail.lost.is_empty() => return Ok((loaded.store, true)),
            Ok(Some(loaded)) => loaded.store,
            Err(OpenError::Io(error)) if is_shortage(&error) => return Err(error.into()),
            Ok(None) | Err(_) => {
                let index = Index::open(Arc::new(EmptyTable))?;
                Store::assemble(disk, config, index, Tail::default())?.store
            }
        };
        // The segments alone say where the other copies are.
        let is_whole = store.reindex_in_memory(&BTreeMap::new()).map_err(to_io)?;
        Ok((store, is_whole))
    }

    /// Reads the checkpoint and the journal after it, and writes nothing.
    fn load(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        table: Arc<dyn Table>,
    ) -> Result<Loaded, OpenError> {
        let index = Index::open(table)?;
        let tail = Tail::read(&*disk, index.head().next_page)?;
        Store::assemble(disk, config, index, tail)
    }

    fn assemble(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        index: Index,
        tail: Tail,
    ) -> Result<Loaded, OpenError> {
        let meter = Meter::default();
        let is_hard = config.class_of(&*disk) == DiskClass::Hard;
        let journal = Mutex::new(Journal::after(disk.clone(), meter.clone(), &tail, is_hard));
        let checkpointed = index.occupancies();
        index.replay(&tail)?;
        let mut log_binding = SavedLogBinding::load(&*disk)?;
        index.set_identity(log_binding.overrule(index.head().identity));
        index.outdate_retirements();
        let unused_file = index.head().unused_file;
        let segments = Segments::open(disk.clone(), config.clone(), meter.clone(), unused_file)?;
        segments.set_index_bytes(index.table_bytes());
        let files = segments.survey();
        for file in index.occupancies().into_keys().filter(|file| !files.contains_key(file)) {
            index.forget_file(file);
        }
        let label = Label::load(&*disk)?.unwrap_or(Label::of(&config));
        let store = Store {
            log_binding: Mutex::new(log_binding),
            label: Mutex::new(label),
            metadata_checked_in: 0.into(),
            disk,
            config,
            meter,
            index,
            journal,
            segments,
            failure: OnceLock::new(),
            history_confirmed: AtomicBool::new(false),
            has_lost_copies: AtomicBool::new(false),
            last_page: Default::default(),
            maintenance_requested: AtomicBool::new(false),
            copies_changed: AtomicBool::new(false),
            lacks_catalogue: false.into(),
            found_damaged: Default::default(),
            next_file_to_check: 0.into(),
            compactor: Mutex::default(),
            stuck: Mutex::default(),
            refused: Mutex::default(),
            salvaged: Mutex::default(),
            checkpointing: Mutex::default(),
            made_subtrees: Default::default(),
            owner_token: Arc::default(),
        };
        Ok(Loaded { store, tail, checkpointed })
    }

    fn report(self) -> Result<(Store, Recovered), OpenError> {
        let store = self;
        let read_hint = |name| match label::read(&*store.disk, name) {
            Err(error) if !is_shortage(&error) => {
                tracing::warn!(%error, "going on without the file `{name}`, which cannot be read");
                Ok(None)
            }
            result => result,
        };
        let map = read_hint(MAP_FILE)?.and_then(|file| {
            let map = label::unseal(&file).map(Bytes::copy_from_slice);
            if map.is_none() {
                tracing::warn!("the saved map is damaged; the voters will send a new one");
            }
            map
        });
        // If this file is damaged, the scrub starts from the first ID.
        let scrub_cursor = read_hint(SCRUB_CURSOR_FILE)?
            .and_then(|file| chunkcast_wire::codec::decode(label::unseal(&file)?).ok());
        let mut served: Vec<_> = read_hint(SERVED_FILE)?
            .and_then(|file| chunkcast_wire::codec::decode(label::unseal(&file)?).ok())
            .unwrap_or_default();
        let undecided = store.index.undecided()?;
        served.retain(|chunk| undecided.binary_search(chunk).is_ok());
        let mut identity = store.index.head().identity;
        if store.lacks_copies()? {
            identity.incarnation = 0;
        }
        let SavedLogBinding { log_binding, catalogue, .. } = *crate::lock(&store.log_binding);
        let recovered = Recovered {
            identity,
            mark: store.mark(),
            map,
            scrub_cursor,
            log_binding: crate::LogBinding {
                version: crate::lock(&store.label).version(),
                ..log_binding
            },
            catalogue: catalogue.state,
            position: store.index.position(),
            undecided,
            served,
            read_only: false,
            class: store.class(),
        };
        Ok((store, recovered))
    }

    /// Lost pages may have carried out retirements, so the server must go through them all again.
    fn forget_lost_retirements(&self, tail: &Tail) -> io::Result<()> {
        let saved = &mut *crate::lock(&self.log_binding);
        let first_lost = tail.lost.first().copied().unwrap_or(tail.next_page);
        if first_lost >= saved.journal_pages || saved.log_binding.swept == 0 {
            return Ok(());
        }
        saved.log_binding.swept = 0;
        match saved.save(&*self.disk, saved.log_binding, None) {
            // The server saves it with the next entry of the catalogue.
            Err(error) if is_full(&error) => Ok(()),
            result => result,
        }
    }

    /// The log may count on copies that only the lost pages named. With no identity this disk
    /// registers as a new incarnation, which holds nothing until it claims it again.
    fn disown_history(
        &self,
        lost: &[u64],
        checkpointed: &BTreeMap<u32, Occupancy>,
    ) -> io::Result<()> {
        tracing::error!(
            ?lost,
            "pages of the journal are destroyed; all copies will be claimed anew"
        );
        self.commit_all(vec![Change::Identity(Identity::default())]).map_err(to_io)?;
        self.salvage(checkpointed, false).map_err(to_io)?;
        // The server hears of them as undecided copies.
        crate::lock(&self.salvaged).clear();
        crate::lock(&self.journal).write_off(lost)
    }
}

fn to_io(failure: Failure) -> io::Error {
    match failure {
        Failure::Shortage => io::Error::new(io::ErrorKind::OutOfMemory, failure),
        Failure::Full => io::Error::new(io::ErrorKind::StorageFull, failure),
        _ => io::Error::other(failure),
    }
}
