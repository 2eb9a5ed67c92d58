//! A folder of messages that the cluster has not acknowledged yet.
//!
//! Each message is one file: its ID, a newline, and its bytes. The file's name is the time of its
//! writing and a hash of its content.
//!
//! Beside the messages is a note for each series that has had no last verdict: a line with its name.
//! Earlier releases wrote a second line, which is not read. The root has a file for each run, which names the series that ended last.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::SystemTime;

use chunkcast_client::{Bytes, ChunkId, Run};
use chunkcast_wire::Digest;

use crate::cores::{self, BLOCK_BYTES, Inheritance, file_bytes};
use crate::folder::{
    DRAFT, Folder, Left, MESSAGE, NOTE, first_line, has_extension, open_for_writing, remove_file,
    write_whole,
};
use crate::message::short_hash;
use crate::note::is_a_series;
use crate::{lock, mounts};

/// A message that has failed its checksum, and has been reported.
const DAMAGED: &str = "damaged";
/// Syncs that wait at the same time share one commit of the file system, and one flush of the disk.
const MAX_SYNC_THREADS: usize = 128;

#[derive(Clone)]
pub struct Place {
    /// An absolute path.
    pub root: PathBuf,
    /// Where the root's mount point is recorded.
    pub state: Option<PathBuf>,
    pub run: Run,
}

impl Place {
    fn claim(&self) -> io::Result<(Folder, Left)> {
        mounts::check(&self.root, self.state.as_deref())?;
        Folder::claim(&self.root, &self.run)
    }
}

pub struct Spool {
    place: Place,
    state: Mutex<State>,
}

struct State {
    folder: Arc<Folder>,
    /// Earlier folders, one for each mount that has come since the start. Files only move onwards.
    covered: Vec<Arc<Folder>>,
    /// The files that have been adopted where they lie, since they cannot be moved.
    unmoved: BTreeSet<PathBuf>,
}

/// A message in the spool. It stays there until it is given to [`Spool::remove`].
type Entry = cores::File;

impl Spool {
    pub fn open(place: &Place) -> io::Result<(Spool, Left)> {
        let (folder, left) = place.claim()?;
        let (covered, unmoved) = Default::default();
        let state = Mutex::new(State { folder: Arc::new(folder), covered, unmoved });
        Ok((Spool { place: place.clone(), state }, left))
    }

    /// If the spool's path leads elsewhere by now, as after a mount, the spool goes on there. Returns
    /// what was left in that place.
    pub fn follow_path(&self) -> io::Result<Option<Left>> {
        if self.folder().is_at_its_path() {
            return Ok(None);
        }
        let (folder, left) = self.place.claim()?;
        tracing::warn!("the spool's folder is hidden, so it moves to {}", folder.path.display());
        let mut state = self.state();
        let covered = std::mem::replace(&mut state.folder, Arc::new(folder));
        state.covered.push(covered);
        Ok(Some(left))
    }

    /// What has been left since the spool was opened, and all that other runs have left.
    pub fn sweep(&self) -> io::Result<Left> {
        let (folder, Place { root, run, .. }) = (self.folder(), &self.place);
        match folder.is_at_its_path() {
            true => folder.sweep(root, run, |it| self.state().unmoved.contains(it)),
            false => Ok(Left::default()),
        }
    }

    /// Moves what a mount has covered to where the next receiver will look.
    pub fn uncover(&self) -> io::Result<()> {
        let covered = self.state().covered.clone();
        covered.iter().try_for_each(|it| it.move_files_to(&self.folder()))
    }

    /// Reads the notes that were left, and finds the messages.
    pub fn adopt(&self, left: &Left) -> Inheritance {
        self.state().unmoved.extend(left.own.iter().filter(|it| it.is_absolute()).cloned());
        let names = left.own.iter().filter(|it| !has_extension(it, NOTE));
        let adopt = |name: PathBuf| {
            // If this fails, so does reading it, and that is reported.
            let length = self.at(&name, |it| fs::metadata(it)).map_or(1, |it| it.len());
            Entry { name, bytes: length.next_multiple_of(BLOCK_BYTES) }
        };
        Inheritance {
            files: names.filter_map(|name| self.settle(name)).map(adopt).collect(),
            noted_series: self.noted_series(left),
            last_ended: first_line(&self.last_ended_file()).filter(|it| is_a_series(it)),
        }
    }

    /// The message outlasts this process at once, and outlasts a power cut after [`Spool::sync`].
    pub fn add(&self, id: &ChunkId, message: &[u8]) -> io::Result<Entry> {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let name = format!("{:020}-{}.{MESSAGE}", now.as_nanos(), checksum(id, message));
        let line = format!("{id}\n");
        self.folder().within(|it| write_whole(&it.join(&name), &[line.as_bytes(), message]))?;
        Ok(Entry { name: name.into(), bytes: file_bytes(id, message) })
    }

    /// Fails with `InvalidData` if the file is not what was written, as after a power cut.
    pub fn read(&self, entry: &Entry) -> io::Result<(ChunkId, Bytes)> {
        self.at(&entry.name, read_message)
    }

    /// For a message that the cluster has acknowledged.
    pub fn remove(&self, entry: &Entry) -> io::Result<()> {
        self.remove_named(&entry.name)
    }

    /// Keeps a damaged message for a person to look at, where no later receiver tries it again.
    pub fn mark_damaged(&self, entry: &Entry) -> io::Result<()> {
        self.at(&entry.name, |path| fs::rename(path, path.with_extension(DAMAGED)))
    }

    /// Notes that a series needs a verdict, for the next receiver if this one gives none.
    pub fn note_series(&self, series: &str) -> io::Result<()> {
        let folder = self.folder();
        let mut file = folder.within(|it| open_for_writing(&it.join(note_of(series))))?;
        file.write_all(format!("{series}\n").as_bytes())?;
        // Only a sync shows that the disk works.
        file.sync_data().and_then(|()| folder.handle.sync_all())
    }

    pub fn forget_series(&self, series: &str) -> io::Result<()> {
        self.remove_named(&note_of(series))
    }

    /// A note that cannot be read stays for the next receiver, and holds nothing up.
    fn noted_series(&self, left: &Left) -> Vec<String> {
        let mut all = Vec::new();
        for name in left.own.iter().filter(|it| has_extension(it, NOTE)) {
            let shown = self.folder().path.join(name).display().to_string();
            match self.at(name, |it| fs::read(it)) {
                Ok(text) => {
                    let text = String::from_utf8_lossy(&text);
                    let series = text.split('\n').next().unwrap_or_default();
                    if name.ends_with(note_of(series)) {
                        all.push(series.into());
                    } else {
                        tracing::warn!("{shown} is torn, so a series may get no verdict");
                        drop(self.remove_named(name));
                    }
                }
                Err(error) => {
                    tracing::error!("cannot read {shown}, so a series may get no verdict: {error}");
                }
            }
        }
        all
    }

    /// Records the series of this run that ended last.
    pub fn set_last_ended(&self, series: Option<&str>) -> io::Result<()> {
        let line = format!("{}\n", series.unwrap_or_default());
        open_for_writing(&self.last_ended_file())?.write_all(line.as_bytes())
    }

    /// Makes these messages durable. Returns for each whether it is, and the first error.
    pub fn sync(&self, entries: &[Entry]) -> (Vec<bool>, io::Result<()>) {
        let (queue, failure) = (Mutex::new(entries.iter().enumerate()), OnceLock::new());
        let are_synced = Mutex::new(vec![false; entries.len()]);
        let sync_files = || {
            for (index, entry) in std::iter::from_fn(|| lock(&queue).next()) {
                match self.at(&entry.name, |it| File::open(it)).and_then(|file| file.sync_data()) {
                    Ok(()) => lock(&are_synced)[index] = true,
                    // The message was acknowledged, or else it has to be written again.
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    Err(error) => drop(failure.set(error)),
                }
            }
        };
        thread::scope(|scope| {
            // If the system has no thread to spare, the others do its share.
            let start =
                |_| thread::Builder::new().name("sync".into()).spawn_scoped(scope, sync_files);
            let others = Vec::from_iter((1..entries.len().min(MAX_SYNC_THREADS)).flat_map(start));
            sync_files();
            // The scope alone would detach them, which is not safe: see `chunkcast_sys::drop_aside`.
            others.into_iter().for_each(|it| it.join().expect("syncing does not panic"));
        });
        let named = self.folders().iter().try_for_each(|it| it.handle.sync_all());
        let are_synced = lock(&are_synced).iter().map(|&it| it && named.is_ok()).collect();
        (are_synced, failure.into_inner().map_or(named, Err))
    }

    /// For the files of a receiver that was killed, which may be millions, of which any may be unsynced.
    pub fn sync_adopted(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.folder().handle)?)
    }

    /// Asks the disk for something, to learn whether it still answers.
    pub fn probe(&self) -> io::Result<()> {
        self.folder().within(|it| File::open(it))?.sync_all()
    }

    /// Does something to a file, in whichever folder has it.
    fn at<T>(&self, name: &Path, work: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let mut outcome = Err(ErrorKind::NotFound.into());
        for folder in self.folders() {
            outcome = folder.within(|it| work(&it.join(name)));
            if !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                break;
            }
        }
        outcome
    }

    fn remove_named(&self, name: &Path) -> io::Result<()> {
        self.folders().iter().try_for_each(|folder| folder.within(|it| remove_file(&it.join(name))))
    }

    /// The name that a message has from now on. A draft's receiver was killed while it wrote it.
    fn settle(&self, name: &Path) -> Option<PathBuf> {
        if !has_extension(name, DRAFT) {
            return Some(name.into());
        }
        if self.at(name, read_message).is_err_and(|it| it.kind() == ErrorKind::InvalidData) {
            tracing::warn!("a receiver ended with half a message spooled; see its series' verdict");
            return self.remove_named(name).err().map(|_| name.into());
        }
        let renamed = self.at(name, |draft| fs::rename(draft, draft.with_extension(MESSAGE)));
        Some(renamed.map_or(name.into(), |()| name.with_extension(MESSAGE)))
    }

    fn last_ended_file(&self) -> PathBuf {
        self.place.root.join(format!("{}.ended", short_hash(self.place.run.prefix().as_bytes())))
    }

    fn folder(&self) -> Arc<Folder> {
        self.state().folder.clone()
    }

    fn folders(&self) -> Vec<Arc<Folder>> {
        let state = self.state();
        state.covered.iter().chain([&state.folder]).cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

fn note_of(series: &str) -> PathBuf {
    format!("{}.{NOTE}", short_hash(series.as_bytes())).into()
}

fn checksum(id: &ChunkId, message: &[u8]) -> String {
    short_hash(&[id.as_str().as_bytes(), &Digest::of(message).0].concat())
}

pub fn read_message(path: &Path) -> io::Result<(ChunkId, Bytes)> {
    let content = Bytes::from(fs::read(path)?);
    let parse = || {
        let end = content.iter().position(|&byte| byte == b'\n')?;
        let id = ChunkId::new(str::from_utf8(&content[..end]).ok()?).ok()?;
        let message = content.slice(end + 1..);
        let is_intact = path.file_stem()?.to_str()?.ends_with(&checksum(&id, &message));
        is_intact.then_some((id, message))
    };
    parse().ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it fails its checksum"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(root: &Path, run: &str) -> (Spool, Vec<String>) {
        let place = Place { root: root.into(), state: None, run: run.parse().unwrap() };
        let (spool, left) = Spool::open(&place).unwrap();
        let id_of = |entry: &Entry| spool.read(entry).unwrap().0.to_string();
        let ids = spool.adopt(&left).files.iter().map(id_of).collect();
        (spool, ids)
    }

    fn add(spool: &Spool, id: &str) -> Entry {
        spool.add(&id.parse().unwrap(), b"frame").unwrap()
    }

    impl Spool {
        fn path_of(&self, entry: &Entry) -> PathBuf {
            self.folder().path.join(&entry.name)
        }
    }

    #[test]
    fn the_notes_of_all_releases_are_read() {
        let root = tempfile::tempdir().unwrap();
        drop(open(root.path(), "run"));
        for (series, rest) in [("run/1", ""), ("run/2", "\n"), ("run/3", "\narmed\n")] {
            fs::write(root.path().join("0").join(note_of(series)), [series, rest].concat())
                .unwrap();
        }
        let place = Place { root: root.path().into(), state: None, run: "run".parse().unwrap() };
        let (spool, left) = Spool::open(&place).unwrap();
        let mut noted = spool.adopt(&left).noted_series;
        noted.sort();
        assert_eq!(noted, ["run/1", "run/2", "run/3"]);
    }

    #[test]
    fn a_receiver_takes_over_from_all_that_have_ended_and_from_none_that_runs() {
        let root = tempfile::tempdir().unwrap();
        let [first, running, third] = [(); 3].map(|()| open(root.path(), "run").0);
        add(&first, "run/s/0");
        let kept = add(&running, "run/s/1");
        add(&third, "run/s/2");
        drop((first, third));
        assert_eq!(open(root.path(), "run").1, ["run/s/0", "run/s/2"]);
        assert!(running.read(&kept).is_ok());
    }

    #[test]
    fn each_run_gets_its_own_files_from_a_folder_that_an_earlier_release_has_mixed() {
        let root = tempfile::tempdir().unwrap();
        let (mixed, _) = open(root.path(), "a");
        add(&mixed, "a/s/0");
        add(&mixed, "a/inner/s/0");
        drop(mixed);
        fs::remove_file(root.path().join("0/run")).unwrap();
        let (_running, ids) = open(root.path(), "a");
        assert_eq!(ids, ["a/s/0"]);
        assert_eq!(open(root.path(), "a/inner").1, ["a/inner/s/0"]);
    }

    #[test]
    fn a_kill_in_mid_write_leaves_a_whole_message_or_none() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = open(root.path(), "run");
        let contents = [("run/s/0", &b"run/s/0\nfra"[..]), ("run/s/1", b"run/s/1\nframe")];
        let drafts = contents.map(|(id, written)| {
            let path = spool.path_of(&add(&spool, id));
            fs::write(path.with_extension(DRAFT), written).unwrap();
            fs::remove_file(&path).unwrap();
            path.with_extension(DRAFT)
        });
        drop(spool);
        assert_eq!(open(root.path(), "run").1, ["run/s/1"]);
        assert!(!drafts.iter().any(|it| it.exists()));
    }

    #[test]
    fn a_message_that_an_earlier_release_has_marked_as_retired_is_sent() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = open(root.path(), "run");
        let entry = add(&spool, "run/s/0");
        let path = spool.path_of(&entry);
        fs::rename(&path, path.with_file_name(format!("retired-{}", entry.name.display())))
            .unwrap();
        drop(spool);
        assert_eq!(open(root.path(), "run").1, ["run/s/0"]);
    }

    #[test]
    fn a_torn_message_is_never_sent_and_troubles_one_receiver_only() {
        let root = tempfile::tempdir().unwrap();
        let (spool, _) = open(root.path(), "run");
        let entry = add(&spool, "run/s/0");
        let path = spool.path_of(&entry);
        fs::write(&path, b"run/s/0\nfra").unwrap();
        assert_eq!(spool.read(&entry).unwrap_err().kind(), ErrorKind::InvalidData);
        spool.mark_damaged(&entry).unwrap();
        drop(spool);
        assert!(open(root.path(), "run").1.is_empty() && path.with_extension(DAMAGED).exists());
    }
}
