//! The LSM tree itself: commits, compaction steps and the removal of files. It has no thread of its
//! own and reaches its files through [`Disk`], so tests can cut the power at any point.

use std::collections::BTreeMap;
use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use super::compaction::{Planner, Step};
use super::file::{FileInfo, FileWriter, Folder, TableFile, file_name, file_number};
use super::merge::MergedRows;
use super::version::{Slice, Tier, TierNumber, Version};
use super::{lock, manifest};
use crate::{Changes, Disk, KeyRange, View, Visitor};

/// The table leaves this much of its disk to its neighbours, a log or a journal, which need it more.
const MIN_FREE_BYTES: u64 = 16 << 20;
/// Bounds a compaction step that finds mostly tombstones, and so never fills its file.
const MAX_ROWS_PER_STEP: usize = 1 << 21;

pub(super) struct Tree {
    folder: Arc<Folder>,
    file_bytes: u64,
    /// It is locked only to copy or swap the pointer, so a reader never waits for the disk here.
    current: Mutex<Arc<Version>>,
    writer: Mutex<Writer>,
    next_file: AtomicU64,
    used_bytes: AtomicU64,
}

/// Whoever makes a new version holds this.
#[derive(Default)]
struct Writer {
    /// Every file on the disk. One whose handles are all gone can be removed.
    files: BTreeMap<u64, (FileInfo, Weak<TableFile>)>,
    /// A restart may find another manifest than the current version's, so every file must stay.
    manifest_in_doubt: bool,
    next_tier: TierNumber,
    planner: Planner,
    compacting: Option<Compacting>,
}

/// A compaction step whose file is being written.
struct Compacting {
    tiers: RangeInclusive<TierNumber>,
    /// Commits have cleared these since the step began, so its file must not bring them back.
    cleared: Vec<KeyRange>,
}

/// The table at one moment.
#[derive(Clone)]
pub(super) struct Snapshot {
    folder: Arc<Folder>,
    version: Arc<Version>,
}

impl View for Snapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.version.get(&self.folder, key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        let mut rows = MergedRows::new(&self.folder, self.version.tiers.iter(), from, until)?;
        while let Some((key, value)) = rows.row() {
            if value.is_some_and(|value| visit(key, value).is_break()) {
                break;
            }
            rows.advance()?;
        }
        Ok(())
    }
}

/// Takes the rows of a new file, in order of key, and says when the file is full.
type RowSink<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> io::Result<ControlFlow<()>> + 'a;

impl Tree {
    /// Makes an empty tree in an empty folder.
    pub fn create(disk: &dyn Disk) -> io::Result<()> {
        manifest::prepare(disk, &Version::default())?;
        manifest::switch(disk)
    }

    /// Changes nothing on the disk, which may be read-only. Compaction makes files of `file_bytes`.
    pub fn open(disk: Arc<dyn Disk>, memory_bytes: u64, file_bytes: u64) -> io::Result<Tree> {
        // The last process may have died between renaming a manifest and syncing its name.
        let manifest_in_doubt = disk.sync_names().is_err();
        let names = disk.list()?;
        let version = manifest::load(&*disk, &names)?;
        let numbers = names.iter().filter_map(|name| file_number(name));
        let mut files: BTreeMap<_, _> =
            numbers.map(|number| (number, (FileInfo::unknown(number), Weak::new()))).collect();
        for Slice { file, .. } in version.slices() {
            files.insert(file.info.number, (file.info, Arc::downgrade(file)));
        }
        let next_tier = version.tiers.len() as TierNumber;
        Ok(Tree {
            folder: Arc::new(Folder::new(disk, memory_bytes)),
            file_bytes,
            current: Mutex::new(Arc::new(version)),
            next_file: AtomicU64::new(files.last_key_value().map_or(0, |(last, _)| last + 1)),
            used_bytes: AtomicU64::new(files.values().map(|(info, _)| info.bytes()).sum()),
            writer: Mutex::new(Writer { files, manifest_in_doubt, next_tier, ..Writer::default() }),
        })
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { folder: self.folder.clone(), version: self.version() }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn tier_count(&self) -> usize {
        self.version().tiers.len()
    }

    pub(super) fn version(&self) -> Arc<Version> {
        lock(&self.current).clone()
    }

    pub fn check_files(&self) -> io::Result<()> {
        self.folder.open_whole(manifest::NAME, 1)?;
        // The files stay for as long as their version is held.
        let version = self.version();
        for info in version.files() {
            self.folder.open_whole(&file_name(info.number), info.bytes())?;
        }
        Ok(())
    }

    pub fn verify(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        let writer = lock(&self.writer);
        manifest::load(&*self.folder.disk, &self.folder.disk.list()?)?;
        let version = self.version();
        drop(writer);
        version.files().try_for_each(|info| self.folder.verify(info, on_progress))
    }

    pub fn commit(&self, cleared: &[KeyRange], mut changes: Changes) -> io::Result<()> {
        let size = |(key, value): &(Vec<u8>, Option<Vec<u8>>)| {
            (key.len() + value.as_ref().map_or(0, Vec::len)) as u64
        };
        self.check_room(changes.iter().map(size).sum())?;
        // The sort is stable, so of two changes to one key the later still comes last, and counts.
        changes.sort_by(|(a, _), (b, _)| a.cmp(b));
        let written = self.write_file(|push| {
            for same_key in changes.chunk_by(|(a, _), (b, _)| a == b) {
                let (key, value) = &same_key[same_key.len() - 1];
                // A commit is one file, however large.
                let _ = push(key, value.as_deref())?;
            }
            Ok(())
        })?;

        let mut writer = lock(&self.writer);
        let mut version = Version::clone(&self.version());
        for keys in cleared {
            version.cut(&self.folder, .., keys)?;
        }
        if let Some(slice) = written {
            let tier = self.tier_for(&mut writer, &version, &slice);
            version.tiers.entry(tier).or_default().insert(Arc::new(slice));
        }
        self.install(&mut writer, version)?;
        if let Some(compacting) = &mut writer.compacting {
            compacting.cleared.extend_from_slice(cleared);
        }
        Ok(())
    }

    /// A commit normally starts a tier. But a large one sinks through the tiers that it does not
    /// overlap, so that rows which arrive in order of key, as a snapshot's do, are written once.
    fn tier_for(&self, writer: &mut Writer, version: &Version, slice: &Slice) -> TierNumber {
        let newest_first = version.tiers.iter().rev();
        let apart = newest_first.take_while(|(_, tier)| tier.overlapping(&slice.keys).is_empty());
        let is_busy = |tier| writer.compacting.as_ref().is_some_and(|it| it.tiers.contains(tier));
        match apart.map(|(number, _)| number).filter(|number| !is_busy(*number)).last() {
            Some(&oldest) if slice.bytes() >= self.file_bytes / 8 => oldest,
            _ => {
                writer.next_tier += 1;
                writer.next_tier - 1
            }
        }
    }

    /// Runs one step of compaction, and returns whether one was due. One thread at a time may.
    pub fn compact(&self) -> io::Result<bool> {
        let Some(begun) = self.begin_step() else { return Ok(false) };
        self.finish_step(begun).map(|()| true)
    }

    pub(super) fn begin_step(&self) -> Option<(Step, Arc<Version>)> {
        let mut writer = lock(&self.writer);
        let version = self.version();
        let step = writer.planner.next_step(&version)?;
        writer.compacting = Some(Compacting { tiers: step.tiers.clone(), cleared: Vec::new() });
        Some((step, version))
    }

    pub(super) fn finish_step(&self, (step, inputs): (Step, Arc<Version>)) -> io::Result<()> {
        let merged = self.merge(&step, &inputs);
        let mut writer = lock(&self.writer);
        let compacting = writer.compacting.take().expect("the step has begun");
        let (written, keys) = merged?;
        let mut output = Tier { slices: written.into_iter().map(Arc::new).collect() };
        for cleared in &compacting.cleared {
            output.cut(&self.folder, cleared)?;
        }
        let mut version = Version::clone(&self.version());
        version.cut(&self.folder, step.tiers.clone(), &keys)?;
        for slice in output.slices {
            version.tiers.entry(*step.tiers.start()).or_default().insert(slice);
        }
        self.install(&mut writer, version)
    }

    /// Writes the step's file. Also returns the range of keys in which it replaces the inputs.
    fn merge(&self, step: &Step, inputs: &Version) -> io::Result<(Option<Slice>, KeyRange)> {
        self.check_room(step.input_bytes.min(self.file_bytes))?;
        let tiers = inputs.tiers.range(step.tiers.clone());
        let mut rows = MergedRows::new(&self.folder, tiers, &step.from, step.until.as_deref())?;
        let mut last_key = Vec::new();
        let written = self.write_file(|push| {
            for _ in 0..MAX_ROWS_PER_STEP {
                let Some((key, value)) = rows.row() else { break };
                key.clone_into(&mut last_key);
                // A tombstone is dropped as soon as nothing is left for it to hide.
                let needed = value.is_some()
                    || inputs.may_hold_before(&self.folder, *step.tiers.start(), key)?;
                if needed && push(key, value)?.is_break() {
                    break;
                }
                rows.advance()?;
            }
            Ok(())
        })?;
        Ok((written, step.from.clone()..successor(&last_key)))
    }

    /// Writes and syncs a file with the rows that `fill` gives, if it gives any.
    fn write_file(
        &self,
        fill: impl FnOnce(&mut RowSink<'_>) -> io::Result<()>,
    ) -> io::Result<Option<Slice>> {
        let number = self.next_file.fetch_add(1, Relaxed);
        let write = || {
            let mut open = None;
            fill(&mut |key, value| {
                let (file, _) = match &mut open {
                    Some(open) => open,
                    None => open.insert((FileWriter::create(&self.folder, number)?, key.to_vec())),
                };
                file.push(key, value)?;
                let is_full = file.bytes() >= self.file_bytes;
                Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            let Some((file, first_key)) = open else { return Ok(None) };
            let keys = first_key..successor(file.last_key());
            let info = file.finish()?;
            Ok(Some(Slice { file: TableFile::new(info), keys, offsets: 0..info.bytes() }))
        };
        let written = write();
        let (info, handle) = match &written {
            Ok(None) => return written,
            Ok(Some(Slice { file, .. })) => (file.info, Arc::downgrade(file)),
            Err(_) => (FileInfo::unknown(number), Weak::new()),
        };
        lock(&self.writer).files.insert(number, (info, handle));
        self.used_bytes.fetch_add(info.bytes(), Relaxed);
        written
    }

    fn install(&self, writer: &mut Writer, version: Version) -> io::Result<()> {
        manifest::prepare(&*self.folder.disk, &version)?;
        writer.manifest_in_doubt = true;
        manifest::switch(&*self.folder.disk)?;
        writer.manifest_in_doubt = false;
        let old = std::mem::replace(&mut *lock(&self.current), Arc::new(version));
        // Only now, with the lock released.
        drop(old);
        Ok(())
    }

    /// Removes about one full file's worth of the files that no version uses any more. Returns
    /// whether there were any.
    pub fn remove_unused_files(&self) -> io::Result<bool> {
        let mut unused = Vec::new();
        let mut bytes = 0;
        let writer = lock(&self.writer);
        for (info, handle) in writer.files.values().filter(|_| !writer.manifest_in_doubt) {
            if handle.strong_count() == 0 && bytes < self.file_bytes {
                bytes += info.bytes();
                unused.push(*info);
            }
        }
        drop(writer);
        for &file in &unused {
            self.folder.remove(file)?;
            lock(&self.writer).files.remove(&file.number);
            self.used_bytes.fetch_sub(file.bytes(), Relaxed);
        }
        Ok(!unused.is_empty())
    }

    fn check_room(&self, bytes: u64) -> io::Result<()> {
        match self.folder.disk.free_bytes()? >= MIN_FREE_BYTES + bytes {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }
}

/// The lowest key that sorts after `key`.
fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
