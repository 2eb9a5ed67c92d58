//! A bounded folder of messages that the cluster has not acknowledged yet.
//!
//! Each message is one file: its ID, a newline, and its bytes. The file's name is the time of its
//! writing and a hash of its content. Receivers may share a spool's root. Each locks a numbered
//! folder in it, and when it starts, takes over the messages in every folder that is not locked.
//!
//! Beside the messages is a note for each series that has had no last verdict, with its name.

use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::SystemTime;

use chunkcast_client::{Bytes, ChunkId};
use chunkcast_wire::Digest;

use crate::message::short_hash;

const EXTENSION: &str = "message";
/// A message has this extension until all of it is written.
const DRAFT_EXTENSION: &str = "draft";
const NOTE_EXTENSION: &str = "series";
/// Begins the name of a message whose run was retired.
const RETIRED_MARK: &str = "retired-";
/// Frames need a key in the cluster, so here they are for the receiver's user alone.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
/// A file takes whole blocks. Counting them also bounds the number of tiny messages.
const BLOCK_BYTES: u64 = 4096;

pub struct Spool {
    folder: PathBuf,
    /// The open folder, which holds the lock.
    handle: File,
    capacity_bytes: u64,
    /// Those that earlier receivers left.
    notes: Vec<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    usage: Usage,
    unsynced: Vec<Entry>,
    /// Messages that can never be sent, oldest first. They count in `usage`.
    retired: VecDeque<Entry>,
    retired_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub messages: u64,
    pub bytes: u64,
}

/// A message in the spool. It stays there until it is given to [`Spool::remove`].
#[derive(Clone, Debug)]
pub struct Entry {
    pub path: PathBuf,
    pub bytes: u64,
    is_synced: Arc<OnceLock<bool>>,
}

impl Entry {
    fn new(path: PathBuf, bytes: u64) -> Entry {
        Entry { path, bytes, is_synced: Arc::default() }
    }

    /// Whether its first sync succeeded, if that has ended. A later one would not repeat an error.
    pub fn sync_outcome(&self) -> Option<bool> {
        self.is_synced.get().copied()
    }
}

impl Spool {
    /// Also returns the messages that earlier receivers left to be sent, oldest first.
    pub fn open(root: &Path, capacity_bytes: u64) -> io::Result<(Spool, Vec<Entry>)> {
        let mut number = 0;
        let (folder, handle) = loop {
            let folder = root.join(number.to_string());
            create_folder(&folder)?;
            match try_lock(&folder)? {
                Some(handle) => break (folder, handle),
                None => number += 1,
            }
        };
        // An older version may have made the folder.
        if let Err(error) = handle.set_permissions(Permissions::from_mode(FOLDER_MODE)) {
            tracing::warn!("cannot keep other users out of {}: {error}", folder.display());
        }
        // A file that cannot be moved holds up no other.
        let mut unmoved = Vec::new();
        for other in fs::read_dir(root)? {
            let other = other?.path();
            if other.is_dir()
                && let Some(_lock) = try_lock(&other)?
            {
                for path in files_in(&other, &[EXTENSION, DRAFT_EXTENSION, NOTE_EXTENSION])? {
                    let moved =
                        fs::rename(&path, folder.join(path.file_name().unwrap_or_default()));
                    unmoved.extend(moved.err().map(|error| (path, error)));
                }
            }
        }
        for draft in files_in(&folder, &[DRAFT_EXTENSION])? {
            unmoved.extend(settle_draft(&draft).err().map(|error| (draft, error)));
        }
        let mut files = files_in(&folder, &[EXTENSION, NOTE_EXTENSION])?;
        for (path, error) in unmoved {
            tracing::error!("cannot move {}, so it is read where it is: {error}", path.display());
            files.push(path);
        }
        // A receiver that was killed may not have synced them.
        let unsynced = files.iter().map(|path| Entry::new(path.clone(), 0)).collect();
        let (notes, messages): (Vec<_>, _) =
            files.into_iter().partition(|it| it.extension() == Some(NOTE_EXTENSION.as_ref()));
        let mut state = State { unsynced, ..State::default() };
        let mut entries = Vec::new();
        for path in messages {
            // If this fails, so does reading it, and that is reported.
            let bytes = fs::metadata(&path).map_or(1, |it| it.len()).next_multiple_of(BLOCK_BYTES);
            state.usage.messages += 1;
            state.usage.bytes += bytes;
            if name_of(&path).starts_with(RETIRED_MARK) {
                state.retired_bytes += bytes;
                state.retired.push_back(Entry::new(path, bytes));
            } else {
                entries.push(Entry::new(path, bytes));
            }
        }
        Ok((Spool { folder, handle, capacity_bytes, notes, state: Mutex::new(state) }, entries))
    }

    /// `None` if the spool is full. The message outlasts this process at once, and outlasts a power
    /// cut after the next [`Spool::sync`], which the detector therefore does not wait for.
    pub fn add(&self, id: &ChunkId, message: &[u8]) -> io::Result<Option<Entry>> {
        let line = format!("{id}\n");
        let bytes = room_for(id, message);
        {
            let usage = &mut self.state().usage;
            if usage.bytes + bytes > self.capacity_bytes {
                return Ok(None);
            }
            usage.messages += 1;
            usage.bytes += bytes;
        }
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let name = format!("{:020}-{}.{EXTENSION}", now.as_nanos(), checksum(id, message));
        let entry = Entry::new(self.folder.join(name), bytes);
        let draft = entry.path.with_extension(DRAFT_EXTENSION);
        let written = create_file(&draft).and_then(|mut file| {
            let written = file.write_all(line.as_bytes()).and_then(|()| file.write_all(message));
            let written = written.and_then(|()| fs::rename(&draft, &entry.path));
            // If half a file cannot be removed either, its checksum gives it away at the next start.
            written.inspect_err(|_| drop(fs::remove_file(&draft)))
        });
        written.inspect_err(|_| self.release(&entry))?;
        self.state().unsynced.push(entry.clone());
        Ok(Some(entry))
    }

    /// Whether the message fits, or would without those of retired runs.
    pub fn could_take(&self, id: &ChunkId, message: &[u8]) -> bool {
        let state = self.state();
        state.usage.bytes - state.retired_bytes + room_for(id, message) <= self.capacity_bytes
    }

    /// Fails with `InvalidData` if the file is not what was written, as after a power cut.
    pub fn read(&self, entry: &Entry) -> io::Result<(ChunkId, Bytes)> {
        read_message(&entry.path)
    }

    /// For a message that the cluster has acknowledged.
    pub fn remove(&self, entry: Entry) -> io::Result<()> {
        remove_file(&entry.path)?;
        self.release(&entry);
        Ok(())
    }

    /// Keeps a message whose run was retired, until [`Spool::drop_retired`] takes its room.
    pub fn keep_retired(&self, mut entry: Entry) {
        let marked = self.folder.join(format!("{RETIRED_MARK}{}", name_of(&entry.path)));
        // Without the mark, the next receiver learns it from the cluster.
        if fs::rename(&entry.path, &marked).is_ok() {
            entry.path = marked;
        }
        let mut state = self.state();
        state.unsynced.push(entry.clone());
        state.retired_bytes += entry.bytes;
        state.retired.push_back(entry);
    }

    /// Deletes the oldest message whose run was retired, and says whether there was one.
    pub fn drop_retired(&self) -> io::Result<bool> {
        let entry = {
            let mut state = self.state();
            let Some(entry) = state.retired.pop_front() else { return Ok(false) };
            // In one step, so that the spool never looks as if it had more to send, or less room.
            state.retired_bytes -= entry.bytes;
            state.usage.messages -= 1;
            state.usage.bytes -= entry.bytes;
            entry
        };
        remove_file(&entry.path).map(|()| true)
    }

    /// Notes that a series needs a verdict, for the next receiver if this one gives none.
    pub fn note_series(&self, series: &str) -> io::Result<()> {
        let mut file = create_file(&self.note_of(series))?;
        file.write_all(format!("{series}\n").as_bytes())?;
        // Only a sync shows that the disk works.
        file.sync_data().and_then(|()| self.handle.sync_all())
    }

    pub fn forget_series(&self, series: &str) -> io::Result<()> {
        remove_file(&self.note_of(series))
    }

    /// A note that cannot be read stays for the next receiver, and holds nothing up.
    pub fn noted_series(&self) -> Vec<String> {
        let mut all = Vec::new();
        for path in &self.notes {
            let shown = path.display();
            match fs::read(path).map(|it| String::from_utf8_lossy(&it).trim_end().to_owned()) {
                Ok(series) if name_of(&self.note_of(&series)) == name_of(path) => all.push(series),
                Ok(_) => {
                    tracing::warn!("{shown} is torn, so a series may get no verdict");
                    drop(remove_file(path));
                }
                Err(error) => {
                    tracing::error!("cannot read {shown}, so a series may get no verdict: {error}");
                }
            }
        }
        all
    }

    /// Makes every message that was added before this call durable.
    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut self.state().unsynced);
        let mut outcome = Ok(());
        for entry in &unsynced {
            match File::open(&entry.path).and_then(|file| file.sync_data()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => outcome = Err(error),
                _ => {}
            }
        }
        if !unsynced.is_empty() {
            outcome = self.handle.sync_all().and(outcome);
        }
        for entry in unsynced {
            entry.is_synced.get_or_init(|| outcome.is_ok());
        }
        outcome
    }

    pub fn is_synced(&self) -> bool {
        self.state().unsynced.is_empty()
    }

    pub fn usage(&self) -> Usage {
        self.state().usage
    }

    pub fn retired_count(&self) -> u64 {
        self.state().retired.len() as u64
    }

    /// Asks the disk for something, to learn whether it still answers.
    pub fn probe(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }

    fn note_of(&self, series: &str) -> PathBuf {
        self.folder.join(format!("{}.{NOTE_EXTENSION}", short_hash(series.as_bytes())))
    }

    fn release(&self, entry: &Entry) {
        let usage = &mut self.state().usage;
        usage.messages -= 1;
        usage.bytes -= entry.bytes;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn room_for(id: &ChunkId, message: &[u8]) -> u64 {
    ((id.as_str().len() + 1 + message.len()) as u64).next_multiple_of(BLOCK_BYTES)
}

fn checksum(id: &ChunkId, message: &[u8]) -> String {
    short_hash(&[id.as_str().as_bytes(), &Digest::of(message).0].concat())
}

fn read_message(path: &Path) -> io::Result<(ChunkId, Bytes)> {
    let content = Bytes::from(fs::read(path)?);
    let parse = || {
        let end = content.iter().position(|&byte| byte == b'\n')?;
        let id = ChunkId::new(str::from_utf8(&content[..end]).ok()?).ok()?;
        let message = content.slice(end + 1..);
        let is_intact = path.file_stem()?.to_str()?.ends_with(&checksum(&id, &message));
        is_intact.then_some((id, message))
    };
    parse().ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum"))
}

/// A receiver was killed while it wrote this message.
fn settle_draft(draft: &Path) -> io::Result<()> {
    match read_message(draft) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!("a receiver ended with half a message spooled; see its series' verdict");
            remove_file(draft)
        }
        _ => fs::rename(draft, draft.with_extension(EXTENSION)),
    }
}

/// Makes the folder and those above it, so that they outlast a power cut.
fn create_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|it| File::open(it)?.sync_all())
}

fn create_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(true).mode(FILE_MODE).open(path)
}

/// A person may have removed it already.
fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn name_of(path: &Path) -> &str {
    path.file_name().and_then(|it| it.to_str()).unwrap_or_default()
}

fn try_lock(folder: &Path) -> io::Result<Option<File>> {
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Ok(()) => Ok(Some(handle)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn files_in(folder: &Path, extensions: &[&str]) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| extensions.iter().any(|one| it == *one)));
    paths.sort();
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(text: &str) -> ChunkId {
        text.parse().unwrap()
    }

    #[test]
    fn it_is_bounded_and_room_comes_back() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(root.path(), BLOCK_BYTES).unwrap();
        let entry = spool.add(&id("run/0"), b"frame").unwrap().unwrap();
        assert!(spool.add(&id("run/1"), b"frame").unwrap().is_none());
        spool.remove(entry).unwrap();
        spool.sync().unwrap();
        assert_eq!(spool.usage(), Usage::default());
    }

    #[test]
    fn a_receiver_takes_over_from_all_that_have_ended_and_from_none_that_runs() {
        let root = tempfile::tempdir().unwrap();
        let [first, running, third] = [0, 1, 2].map(|n| {
            let (spool, left) = Spool::open(root.path(), u64::MAX).unwrap();
            assert!(left.is_empty());
            spool.add(&id(&format!("run/{n}")), b"frame").unwrap();
            spool
        });
        drop((first, third));
        let (spool, left) = Spool::open(root.path(), 0).unwrap();
        let ids: Vec<_> = left.iter().map(|entry| spool.read(entry).unwrap().0).collect();
        assert_eq!(ids, [id("run/0"), id("run/2")]);
        assert_eq!(files_in(&running.folder, &[EXTENSION]).unwrap().len(), 1);
    }

    #[test]
    fn a_kill_in_mid_write_leaves_a_whole_message_or_none() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(root.path(), u64::MAX).unwrap();
        for (name, written) in [("run/0", &b"run/0\nfra"[..]), ("run/1", b"run/1\nframe")] {
            let entry = spool.add(&id(name), b"frame").unwrap().unwrap();
            fs::write(entry.path.with_extension(DRAFT_EXTENSION), written).unwrap();
            fs::remove_file(entry.path).unwrap();
        }
        drop(spool);
        let (spool, left) = Spool::open(root.path(), u64::MAX).unwrap();
        let ids: Vec<_> = left.iter().map(|entry| spool.read(entry).unwrap().0).collect();
        assert_eq!(ids, [id("run/1")]);
        assert_eq!(fs::read_dir(&spool.folder).unwrap().count(), 1);
    }

    #[test]
    fn the_next_receiver_knows_which_messages_were_retired() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(root.path(), BLOCK_BYTES).unwrap();
        spool.keep_retired(spool.add(&id("run/0"), b"frame").unwrap().unwrap());
        drop(spool);
        let (spool, left) = Spool::open(root.path(), BLOCK_BYTES).unwrap();
        assert!(left.is_empty() && spool.usage().messages == 1 && spool.retired_count() == 1);
        assert!(spool.add(&id("next/0"), b"frame").unwrap().is_none());
        assert!(spool.drop_retired().unwrap());
        assert!(spool.add(&id("next/0"), b"frame").unwrap().is_some());
        assert!(!spool.drop_retired().unwrap());
    }

    #[test]
    fn a_torn_message_is_never_sent() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = Spool::open(root.path(), u64::MAX).unwrap();
        let entry = spool.add(&id("run/0"), b"frame").unwrap().unwrap();
        fs::write(&entry.path, b"run/0\nfra").unwrap();
        assert_eq!(spool.read(&entry).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
