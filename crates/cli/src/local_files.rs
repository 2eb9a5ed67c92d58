//! Copying one file of any size between this machine and the cluster, in bounded memory.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use chunkcast_client::ChunkId;
use chunkcast_files::{FileInfo, Files, Reader, Written};

use crate::connection::run_tasks;
use crate::exit::bad_input;

const READ_BYTES: usize = 1 << 20;

/// `-` is standard input.
pub fn open(path: &Path) -> Result<File> {
    let file = match path == "-" {
        true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(path),
    };
    let name = path.display();
    file.map_err(|error| bad_input(format_args!("cannot read {name}: {error}; check the path")))
}

/// Stores the rest of `input`. A plain file that changes meanwhile or is still open for writing is
/// refused, and its ID stays free. Files that were all `seen` earlier share one wait for unseen writers.
pub fn upload(files: &Files, id: ChunkId, mut input: File, seen: Option<Look>) -> Result<Written> {
    let unreadable = |error| bad_input(format_args!("cannot read the input: {error}"));
    let mut watch = Watch::begin(&mut input).map_err(unreadable)?;
    let mut writer = files.writer(id)?;
    let mut buffer = Vec::new();
    loop {
        buffer.clear();
        if (&input).take(READ_BYTES as u64).read_to_end(&mut buffer).map_err(unreadable)? == 0 {
            break;
        }
        if let Some(watch) = &mut watch {
            watch.read.update(&buffer);
        }
        run_tasks(writer.write(&buffer))?;
    }
    if let Some(watch) = watch {
        let look = watch.look();
        let first =
            seen.filter(|it| (it.stamp, it.hash) == (look.stamp, look.hash)).unwrap_or(look);
        // First, or a writer could add its end and close the file between the two checks.
        let is_open = chunkcast_sys::is_still_written(&input, first.at);
        let has_changed = watch.saw_change(&mut input).map_err(unreadable)?;
        if has_changed || is_open {
            let why = if has_changed { "changed while it was read" } else { "is open for writing" };
            return Err(bad_input(format_args!(
                "the file {why}, and was not stored; put it when it is finished and closed"
            )));
        }
    }
    Ok(run_tasks(writer.finish())?)
}

/// What a file's metadata says of its content.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub size: u64,
    modified: (i64, i64),
}

impl Stamp {
    pub fn of(metadata: &fs::Metadata) -> Stamp {
        Stamp { size: metadata.len(), modified: (metadata.mtime(), metadata.mtime_nsec()) }
    }
}

/// By this time, all of a file had been seen. Its stamp alone would not do, because a write through
/// a memory map need not change that.
#[derive(Clone, Copy)]
pub struct Look {
    stamp: Stamp,
    hash: blake3::Hash,
    at: Instant,
}

impl Look {
    /// Reads the file if its writers cannot be seen. Errors are left for its upload to report.
    pub fn ahead(path: &Path) -> Option<Look> {
        let mut file = File::open(path).ok()?;
        let needs_watching = chunkcast_sys::needs_watching(&file, Instant::now());
        let mut watch = Watch::begin(&mut file).ok()?.filter(|_| needs_watching)?;
        watch.read.update_reader(file.take(watch.stamp.size)).ok()?;
        Some(watch.look())
    }
}

/// Watches a plain file while it is read.
struct Watch {
    start: u64,
    stamp: Stamp,
    read: blake3::Hasher,
}

impl Watch {
    fn begin(file: &mut File) -> io::Result<Option<Watch>> {
        let metadata = file.metadata()?;
        let start = metadata.is_file().then(|| file.stream_position()).transpose()?;
        let (stamp, read) = (Stamp::of(&metadata), blake3::Hasher::new());
        Ok(start.map(|start| Watch { start, stamp, read }))
    }

    fn look(&self) -> Look {
        Look { stamp: self.stamp, hash: self.read.finalize(), at: Instant::now() }
    }

    /// It reads the file again, because a write through a memory map need not change its time.
    fn saw_change(self, file: &mut File) -> io::Result<bool> {
        file.seek(io::SeekFrom::Start(self.start))?;
        let again =
            blake3::Hasher::new().update_reader(file.take(self.read.count() + 1))?.finalize();
        Ok(again != self.read.finalize() || Stamp::of(&file.metadata()?) != self.stamp)
    }
}

/// Writes all that `reader` gives to `path` and syncs it, or leaves `path` alone.
pub fn download(reader: &mut Reader, path: &Path) -> Result<()> {
    let failed = || format!("cannot write {}", path.display());
    if fs::metadata(path).is_ok_and(|old| !old.is_file()) {
        // A device or a pipe must be written, not replaced.
        return download_to_stream(reader, &mut File::create(path).with_context(failed)?);
    }
    replace(path, |draft| copy(reader, draft)).with_context(failed)
}

/// What has gone into a pipe cannot be taken back, so a file with parts is first gathered in a
/// temporary file. The stream then gets the whole verified file or nothing.
pub fn download_to_stream(reader: &mut Reader, stream: &mut impl Write) -> Result<()> {
    let first = run_tasks(reader.next())?.unwrap_or_default();
    let written = if first.len() as u64 == reader.size() {
        stream.write_all(&first)
    } else {
        let no_room = "cannot gather the file in a temporary folder; use -o FILE, or set TMPDIR";
        let mut gathered = tempfile::tempfile().context(no_room)?;
        gathered.write_all(&first).context(no_room)?;
        copy(reader, &mut gathered)
            .map_err(|it| if it.is::<io::Error>() { it.context(no_room) } else { it })?;
        gathered.rewind().and_then(|()| io::copy(&mut gathered, stream)).map(drop)
    };
    written.and_then(|()| stream.flush()).context("the output did not take the whole file")
}

/// Whether `path` holds this file already. If so, it is synced like one that was just written.
pub fn is_saved(file: &FileInfo, path: &Path) -> io::Result<bool> {
    if !fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == file.size) {
        return Ok(false);
    }
    let local = File::open(path)?;
    if blake3::Hasher::new().update_reader(&local)?.finalize() != file.digest.0 {
        return Ok(false);
    }
    local.sync_all().map(|()| true)
}

fn copy(reader: &mut Reader, output: &mut File) -> Result<()> {
    while let Some(bytes) = run_tasks(reader.next())? {
        output.write_all(&bytes)?;
    }
    Ok(())
}

fn replace(path: &Path, fill: impl FnOnce(&mut File) -> Result<()>) -> Result<()> {
    let permissions = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => fs::Permissions::from_mode(0o666),
        old => old?.permissions(),
    };
    // Through any symbolic link, which stays one.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let folder = path.parent().unwrap_or(&path);
    let mut draft = tempfile::Builder::new()
        .prefix(".chunkcast-")
        .permissions(permissions)
        .tempfile_in(folder)?;
    fill(draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    // The run may be retired next, and until its folder is synced a power cut can undo the rename.
    Ok(File::open(folder)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_whole_through_its_link_and_no_draft_is_left() {
        let dir = tempfile::tempdir().unwrap();
        let (file, link) = (dir.path().join("file"), dir.path().join("link"));
        fs::write(&file, b"a longer old content").unwrap();
        std::os::unix::fs::symlink(&file, &link).unwrap();
        replace(&link, |draft| Ok(draft.write_all(b"new")?)).unwrap();
        let breaks_off = |draft: &mut File| Err(bad_input(draft.write(b"half").unwrap()));
        replace(&link, breaks_off).unwrap_err();
        assert_eq!(fs::read(&file).unwrap(), b"new");
        assert!(link.is_symlink());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }
}
