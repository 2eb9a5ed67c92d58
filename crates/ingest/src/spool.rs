//! A bounded folder of messages that the cluster has not acknowledged yet.
//!
//! Each message is one file: its ID, a newline, and its bytes. The file's name is the time of its
//! writing and a hash of its content. Receivers may share a spool's root. Each locks a numbered
//! folder in it, and when it starts, takes over the messages in every folder that is not locked.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use chunkcast_client::{Bytes, ChunkId};
use chunkcast_wire::Digest;

const EXTENSION: &str = "message";
/// A file takes whole blocks. Counting them also bounds the number of tiny messages.
const BLOCK_BYTES: u64 = 4096;

pub struct Spool {
    folder: PathBuf,
    /// The open folder, which holds the lock.
    handle: File,
    capacity_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    usage: Usage,
    unsynced: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub messages: u64,
    pub bytes: u64,
}

/// A message in the spool. It stays there until it is given to [`Spool::remove`].
#[derive(Debug)]
pub struct Entry {
    pub path: PathBuf,
    pub bytes: u64,
}

impl Spool {
    /// Also returns the messages that earlier receivers left, oldest first.
    pub fn open(root: &Path, capacity_bytes: u64) -> io::Result<(Spool, Vec<Entry>)> {
        let mut number = 0;
        let (folder, handle) = loop {
            let folder = root.join(number.to_string());
            fs::create_dir_all(&folder)?;
            match try_lock(&folder)? {
                Some(handle) => break (folder, handle),
                None => number += 1,
            }
        };
        for other in fs::read_dir(root)? {
            let other = other?.path();
            if other.is_dir()
                && let Some(_lock) = try_lock(&other)?
            {
                for path in messages_in(&other)? {
                    fs::rename(&path, folder.join(path.file_name().unwrap_or_default()))?;
                }
            }
        }
        let mut state = State::default();
        let mut entries = Vec::new();
        for path in messages_in(&folder)? {
            let bytes = fs::metadata(&path)?.len().next_multiple_of(BLOCK_BYTES);
            state.usage.messages += 1;
            state.usage.bytes += bytes;
            entries.push(Entry { path, bytes });
        }
        Ok((Spool { folder, handle, capacity_bytes, state: Mutex::new(state) }, entries))
    }

    /// `None` if the spool is full. The message outlasts this process at once, and outlasts a power
    /// cut after the next [`Spool::sync`], which the detector therefore does not wait for.
    pub fn add(&self, id: &ChunkId, message: &[u8]) -> io::Result<Option<Entry>> {
        let line = format!("{id}\n");
        let bytes = ((line.len() + message.len()) as u64).next_multiple_of(BLOCK_BYTES);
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
        let entry = Entry { path: self.folder.join(name), bytes };
        let written = File::create_new(&entry.path).and_then(|mut file| {
            let written = file.write_all(line.as_bytes()).and_then(|()| file.write_all(message));
            // If half a file cannot be removed either, its checksum gives it away at the next start.
            written.inspect_err(|_| drop(fs::remove_file(&entry.path)))
        });
        written.inspect_err(|_| self.release(&entry))?;
        self.state().unsynced.push(entry.path.clone());
        Ok(Some(entry))
    }

    /// Fails with `InvalidData` if the file is not what was written, as after a power cut.
    pub fn read(&self, entry: &Entry) -> io::Result<(ChunkId, Bytes)> {
        let content = Bytes::from(fs::read(&entry.path)?);
        let parse = || {
            let end = content.iter().position(|&byte| byte == b'\n')?;
            let id = ChunkId::new(str::from_utf8(&content[..end]).ok()?).ok()?;
            let message = content.slice(end + 1..);
            let is_intact = entry.path.file_stem()?.to_str()?.ends_with(&checksum(&id, &message));
            is_intact.then_some((id, message))
        };
        parse().ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum"))
    }

    /// For a message that the cluster has acknowledged.
    pub fn remove(&self, entry: Entry) -> io::Result<()> {
        fs::remove_file(&entry.path)?;
        self.release(&entry);
        Ok(())
    }

    /// Makes every message that was added before this call durable.
    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut self.state().unsynced);
        let mut outcome = Ok(());
        for path in &unsynced {
            match File::open(path).and_then(|file| file.sync_data()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => outcome = Err(error),
                _ => {}
            }
        }
        if unsynced.is_empty() { Ok(()) } else { self.handle.sync_all().and(outcome) }
    }

    pub fn usage(&self) -> Usage {
        self.state().usage
    }

    pub fn folder(&self) -> &Path {
        &self.folder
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

fn checksum(id: &ChunkId, message: &[u8]) -> String {
    crate::message::short_hash(&[id.as_str().as_bytes(), &Digest::of(message).0].concat())
}

fn try_lock(folder: &Path) -> io::Result<Option<File>> {
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Ok(()) => Ok(Some(handle)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn messages_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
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
        assert_eq!(messages_in(running.folder()).unwrap().len(), 1);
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
