//! An ordered table on fjall, an LSM tree, sized so that hundreds fit on one machine.

use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot};

use crate::{Changes, KeyRange, Table, View, Visitor};

const MAX_OPEN_FILES: usize = 128;
/// fjall takes no more writes once it has run out of space, so commits stop this far short.
const MIN_FREE_BYTES: u64 = 16 << 20;

pub(crate) struct LsmTable {
    rows: Keyspace,
    database: Database,
    path: PathBuf,
    /// Keeps a freeze from falling in the middle of a commit.
    committing: Mutex<()>,
    this: Weak<LsmTable>,
}

fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) => error,
        other => io::Error::other(other),
    }
}

impl LsmTable {
    pub fn open(path: &Path, memory_bytes: u64) -> io::Result<Arc<LsmTable>> {
        let database = Database::builder(path)
            .cache_size((memory_bytes / 2).max(1 << 20))
            .worker_threads(if memory_bytes < 64 << 20 { 1 } else { 3 })
            .max_cached_files(Some(MAX_OPEN_FILES))
            .open()
            .map_err(to_io)?;
        // Filters and block indexes come through the cache in pieces, so that they neither grow
        // with the table nor have to be read whole after a miss.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size((memory_bytes / 4).clamp(1 << 20, 64 << 20))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, false]))
        };
        let rows = database.keyspace("rows", options).map_err(to_io)?;
        Ok(Arc::new_cyclic(|this| LsmTable {
            rows,
            database,
            path: path.into(),
            committing: Mutex::default(),
            this: this.clone(),
        }))
    }

    fn check_room(&self, bytes: u64) -> io::Result<()> {
        let room = crate::real::free_bytes(&self.path)? >= MIN_FREE_BYTES + 4 * bytes;
        if room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

fn bounds<'a>(from: &'a [u8], until: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    let start = if from.is_empty() { Bound::Unbounded } else { Bound::Included(from) };
    (start, until.map_or(Bound::Unbounded, |until| Bound::Excluded(until.max(from))))
}

fn visit_all(rows: fjall::Iter, visit: &mut Visitor<'_>) -> io::Result<()> {
    for row in rows {
        let (key, value) = row.into_inner().map_err(to_io)?;
        if visit(&key, &value).is_break() {
            break;
        }
    }
    Ok(())
}

impl View for LsmTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.get(key).map_err(to_io)?.map(|value| value.to_vec()))
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        visit_all(self.rows.range::<&[u8], _>(bounds(from, until)), visit)
    }
}

impl Table for LsmTable {
    fn clear_and_commit(&self, cleared: &[KeyRange], changes: Changes) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        let mut bytes = 0;
        let mut removals = Changes::new();
        for range in cleared {
            self.scan_range(&range.start, Some(&range.end), &mut |key, _| {
                removals.push((key.to_vec(), None));
                std::ops::ControlFlow::Continue(())
            })?;
        }
        // A batch has one sequence number, so of two changes to a key only the last may go in.
        let changes: std::collections::BTreeMap<_, _> =
            removals.into_iter().chain(changes).collect();
        for (key, value) in changes {
            bytes += (key.len() + value.as_ref().map_or(0, Vec::len)) as u64;
            match value {
                Some(value) => batch.insert(&self.rows, key, value),
                None => batch.remove(&self.rows, key),
            }
        }
        self.check_room(bytes)?;
        let _committing = self.committing.lock().unwrap_or_else(PoisonError::into_inner);
        batch.commit().map_err(to_io)
    }

    /// Writes a finished file, with no journal and no sorting.
    fn load(&self, changes: Changes) -> io::Result<()> {
        if !changes.is_sorted_by(|(a, _), (b, _)| a < b) {
            return self.commit(changes);
        }
        let sizes =
            changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        self.check_room(sizes.sum::<usize>() as u64)?;
        let _committing = self.committing.lock().unwrap_or_else(PoisonError::into_inner);
        let mut file = self.rows.start_ingestion().map_err(to_io)?;
        for (key, value) in changes {
            match value {
                Some(value) => file.write(key, value).map_err(to_io)?,
                None => file.write_tombstone(key).map_err(to_io)?,
            }
        }
        file.finish().map_err(to_io)
    }

    fn freeze(&self) -> Arc<dyn View> {
        let _committing = self.committing.lock().unwrap_or_else(PoisonError::into_inner);
        let table = self.this.upgrade().expect("tables are only made inside an Arc");
        Arc::new(Frozen { snapshot: self.database.snapshot(), table })
    }

    fn used_bytes(&self) -> u64 {
        self.rows.disk_space()
    }
}

struct Frozen {
    snapshot: Snapshot,
    table: Arc<LsmTable>,
}

impl View for Frozen {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.snapshot.get(&self.table.rows, key).map_err(to_io)?.map(|value| value.to_vec()))
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        visit_all(self.snapshot.range::<&[u8], _>(&self.table.rows, bounds(from, until)), visit)
    }
}
