//! An ordered table: a log-structured merge (LSM) tree made for checkpoints.
//!
//! Its users have a log or a journal of their own and gather changes in memory, so it has neither.
//! A commit writes one sorted file, and a manifest says which *slices* of which files are in use.
//! Two properties follow, and `journal/decisions/clearing-ranges.md` says why a library did not give them:
//!
//! - **Clearing a range of keys edits the manifest.** It writes no tombstones, costs in proportion
//!   to files rather than rows, and leaves nothing that a later read has to walk over.
//! - **A reader never waits for a writer.** It takes the current version by copying a pointer.
//!   Syncing, compacting and removing files happen under no lock that readers need.

mod block;
mod compaction;
mod file;
mod filter;
mod manifest;
mod merge;
mod read_only;
#[cfg(test)]
mod tests;
mod tree;
mod upgrade;
mod version;

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fmt, io};

use rustix::fs::{Advice, OFlags};
use serde::{Deserialize, Serialize};

pub use self::file::limit_files_of_each_table;
pub(crate) use self::read_only::open_read_only;
use self::tree::Tree;
use crate::{Changes, Disk, KeyRange, OpenFolder, Table, View, Visitor, replace};

/// Names the format of a table's folder. The first format has a file of this name too, with other
/// contents, so a release that knows only that format refuses this one.
const VERSION_FILE: &str = "version";
const VERSION: &[u8] = b"chunkcast table 2\n";
/// The folder, within the table's own, that holds the manifest and the files of rows.
const FILES_FOLDER: &str = "tables";

const FILE_BYTES: u64 = 32 << 20;
/// Every lookup asks every tier, so commits wait when compaction has fallen this far behind.
const MAX_TIERS: usize = 64;
/// How often an idle table looks for files that readers have let go of, or retries what failed.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// A table's own folder.
pub(crate) struct TableFolder {
    pub open: OpenFolder,
    /// Gives sole access to a folder's files.
    pub lock: fn(OpenFolder) -> io::Result<Arc<dyn Disk>>,
}

pub(crate) struct LsmTable {
    folder: OpenFolder,
    shared: Arc<Shared>,
    compactor: Option<JoinHandle<()>>,
    changes_committed: AtomicU64,
}

struct Shared {
    tree: Tree,
    compactor: Mutex<CompactorState>,
    changed: Condvar,
}

#[derive(Default)]
struct CompactorState {
    /// There was a commit since the compactor last looked for work.
    has_news: bool,
    /// Its last round found no work, or failed.
    is_idle: bool,
    stopping: bool,
    /// Why the last round of compaction failed, if it did.
    failure: Option<(io::ErrorKind, String)>,
}

impl LsmTable {
    /// Makes an empty table in a folder that is empty.
    pub fn create(folder: &TableFolder) -> io::Result<()> {
        create_tree(folder)?;
        write_version_file(folder)
    }

    pub fn open(folder: &TableFolder, memory_bytes: u64) -> io::Result<Arc<LsmTable>> {
        if needs_upgrade(&folder.open)? {
            upgrade::convert(folder)?;
        }
        upgrade::remove_first_format(&folder.open)?;
        let tree = open_tree(folder, memory_bytes)?;
        let folder = folder.open.subfolder(".")?;
        let shared =
            Arc::new(Shared { tree, compactor: Mutex::default(), changed: Condvar::new() });
        let compactor = std::thread::Builder::new().name("compactor".into()).spawn({
            let shared = shared.clone();
            move || shared.run_compactor()
        })?;
        Ok(Arc::new(LsmTable {
            folder,
            shared,
            compactor: Some(compactor),
            changes_committed: 0.into(),
        }))
    }
}

/// Whether the table has the first format. It is an error if it has neither that nor the current.
fn needs_upgrade(folder: &OpenFolder) -> io::Result<bool> {
    let mut version = Vec::new();
    let file = folder.open_file(VERSION_FILE, OFlags::RDONLY);
    match file.and_then(|mut file| file.read_to_end(&mut version)) {
        Ok(_) if version == VERSION => Ok(false),
        Ok(_) if upgrade::is_first_format(&version) => Ok(true),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Err(damaged("its format is unknown, unless a newer chunkcast wrote it")),
    }
}

fn create_tree(folder: &TableFolder) -> io::Result<()> {
    Tree::create(&*(folder.lock)(folder.open.create_subfolder(FILES_FOLDER)?)?)?;
    folder.open.sync()
}

fn open_tree(folder: &TableFolder, memory_bytes: u64) -> io::Result<Tree> {
    let files = folder.open.subfolder(FILES_FOLDER).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => damaged("its files are missing"),
        _ => error,
    })?;
    Tree::open((folder.lock)(files)?, memory_bytes, FILE_BYTES)
}

fn write_version_file(folder: &TableFolder) -> io::Result<()> {
    let disk = (folder.lock)(folder.open.subfolder(".")?)?;
    replace(&*disk, VERSION_FILE, "version.next", &[VERSION])
}

impl Shared {
    fn run_compactor(&self) {
        loop {
            let round = self.tree.remove_unused_files().and_then(|removed| {
                Ok(if self.tree.compact()? || removed { Duration::ZERO } else { IDLE_PAUSE })
            });
            let mut state = lock(&self.compactor);
            state.failure =
                round.as_ref().err().map(|error| (crate::kind_of(error), error.to_string()));
            let pause = *round.as_ref().unwrap_or(&IDLE_PAUSE);
            state.is_idle = !pause.is_zero();
            self.changed.notify_all();
            let rests = |state: &mut CompactorState| !state.stopping && !state.has_news;
            let waited = self.changed.wait_timeout_while(state, pause, rests);
            let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
            (state.has_news, state.is_idle) = (false, false);
            if state.stopping {
                return;
            }
        }
    }

    /// Waits until the table can take another tier. Damage that compaction has met fails commits at
    /// once, so that the table's owner learns of it. Other failures may pass, and are retried.
    fn wait_for_compaction(&self) -> io::Result<()> {
        let mut state = lock(&self.compactor);
        loop {
            let is_behind = self.tree.tier_count() >= MAX_TIERS;
            match &state.failure {
                Some((kind, text)) if is_behind || *kind == io::ErrorKind::InvalidData => {
                    return Err(io::Error::new(*kind, text.clone()));
                }
                _ if !is_behind => return Ok(()),
                _ => state = self.changed.wait(state).unwrap_or_else(PoisonError::into_inner),
            }
        }
    }
}

impl Drop for LsmTable {
    fn drop(&mut self) {
        lock(&self.shared.compactor).stopping = true;
        self.shared.changed.notify_all();
        // A panic on that thread has been reported there.
        let _ = self.compactor.take().map(JoinHandle::join);
    }
}

impl View for LsmTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.shared.tree.snapshot().get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        self.shared.tree.snapshot().scan_range(from, until, visit)
    }
}

impl Table for LsmTable {
    fn clear_and_commit(&self, cleared: &[KeyRange], changes: Changes) -> io::Result<()> {
        self.shared.wait_for_compaction()?;
        self.changes_committed.fetch_add(changes.len() as u64, Relaxed);
        self.shared.tree.commit(cleared, changes)?;
        lock(&self.shared.compactor).has_news = true;
        self.shared.changed.notify_all();
        Ok(())
    }

    fn snapshot(&self) -> io::Result<Arc<dyn View>> {
        Ok(Arc::new(self.shared.tree.snapshot()))
    }

    fn check_files(&self) -> io::Result<()> {
        self.folder.check_in_place()?;
        needs_upgrade(&self.folder)?;
        self.shared.tree.check_files()
    }

    fn verify(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        self.check_files()?;
        let version = self.folder.open_file(VERSION_FILE, OFlags::RDONLY)?;
        rustix::fs::fadvise(version, 0, None, Advice::DontNeed)?;
        needs_upgrade(&self.folder)?;
        self.shared.tree.verify(on_progress)
    }

    fn split_keys(&self) -> Vec<Vec<u8>> {
        let version = self.shared.tree.version();
        let starts = BTreeSet::from_iter(version.slices().map(|slice| &slice.keys.start));
        starts.into_iter().cloned().collect()
    }

    fn used_bytes(&self) -> u64 {
        self.shared.tree.used_bytes()
    }

    fn changes_committed(&self) -> u64 {
        self.changes_committed.load(Relaxed)
    }

    fn settle(&self) {
        let is_busy = |state: &mut CompactorState| state.has_news || !state.is_idle;
        drop(self.shared.changed.wait_while(lock(&self.shared.compactor), is_busy));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every type that a table saves can be encoded")
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(damaged)
}

fn damaged(problem: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the table is damaged: {problem}"))
}
