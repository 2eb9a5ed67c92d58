//! Copying one file of any size between this machine and the cluster, in bounded memory.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_files::saving::{self, SaveError, Source};
use chunkcast_files::{Files, Reader, Writer, Written};
use chunkcast_wire::Digest;
use xxhash_rust::xxh3::Xxh3Default;

use crate::connection::run_tasks;
use crate::exit::bad_input;

const READ_BYTES: usize = 1 << 20;
/// Some files have more bytes than their size says, as those under `/proc` do.
const MAX_UNSTATED_BYTES: u64 = 64 << 20;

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
/// refused, and its ID stays free. `timeout` goes by how many bytes are to be sent.
pub fn upload(
    files: &Files,
    id: ChunkId,
    input: File,
    timeout: impl Fn(u64) -> Duration,
) -> Result<Written> {
    let in_parts = Files::new(files.client().with_timeout(timeout(u64::MAX)));
    Ok(run_tasks(
        read_in(&in_parts, id, input, None)?.with_timeout_for_one_chunk(timeout).finish(),
    )?)
}

/// All of [`upload`] but finishing the writer. Files that were all `seen` earlier share one wait for
/// unseen writers.
pub fn read_in(files: &Files, id: ChunkId, mut input: File, seen: Option<Look>) -> Result<Writer> {
    let mut watch = Watch::begin(&mut input).map_err(unreadable)?;
    let mut writer = files.writer(id)?;
    writer.reserve(watch.as_ref().map_or(0, |it| it.stamp.size.saturating_sub(it.start)));
    loop {
        let bytes = match &mut watch {
            Some(watch) => watch.read_next(&input),
            None => read_stream(&input),
        };
        match bytes.map_err(unreadable)? {
            bytes if bytes.is_empty() => break,
            bytes => run_tasks(writer.write(&bytes))?,
        }
    }
    watch.map_or(Ok(()), |watch| watch.check_is_finished(&input, seen))?;
    Ok(writer)
}

pub fn unreadable(error: io::Error) -> anyhow::Error {
    bad_input(format_args!("cannot read the input: {error}"))
}

/// A plain file that has passed the checks of [`upload`], for a caller that stores it bit by bit.
pub struct FinishedFile {
    file: File,
    size: u64,
    watch: Watch,
    /// The hash of all that had been read, after each read of the check.
    hashes: std::vec::IntoIter<u128>,
}

impl FinishedFile {
    pub fn check(mut file: File) -> Result<FinishedFile> {
        let watch = Watch::begin(&mut file).map_err(unreadable)?;
        let mut watch = watch.ok_or_else(|| bad_input("the input is not a plain file"))?;
        let (again, mut hashes) = (watch.restarted(), Vec::new());
        // A file that grows may have no end.
        while watch.position <= watch.stamp.size.max(MAX_UNSTATED_BYTES)
            && !watch.read_next(&file).map_err(unreadable)?.is_empty()
        {
            hashes.push(watch.read.digest128());
        }
        let size = watch.position - watch.start;
        watch.check_is_finished(&file, None)?;
        Ok(FinishedFile { file, size, watch: again, hashes: hashes.into_iter() })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Gives only bytes that the check has seen, and none at their end.
    pub fn read_next(&mut self) -> Result<Bytes> {
        let Some(expected) = self.hashes.next() else { return Ok(Bytes::new()) };
        let bytes = self.watch.read_next(&self.file).map_err(unreadable)?;
        match self.watch.read.digest128() == expected {
            true => Ok(bytes),
            false => Err(bad_input("the file changed while it was read")),
        }
    }
}

fn read_stream(input: &File) -> io::Result<Bytes> {
    let mut buffer = Vec::new();
    input.take(READ_BYTES as u64).read_to_end(&mut buffer)?;
    Ok(buffer.into())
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
    hash: u128,
    at: Instant,
}

impl Look {
    /// Reads the file if its writers cannot be seen. Errors are left for its upload to report.
    pub fn ahead(path: &Path) -> Option<Look> {
        let mut file = File::open(path).ok()?;
        let needs_watching = chunkcast_sys::needs_watching(&file, Instant::now());
        let mut watch = Watch::begin(&mut file).ok()?.filter(|_| needs_watching)?;
        watch.read_past(&file, watch.stamp.size).ok()?;
        Some(watch.look())
    }
}

/// Watches a plain file while it is read.
struct Watch {
    start: u64,
    position: u64,
    stamp: Stamp,
    /// It need not resist forgery: whoever can change the file chooses its bytes anyway.
    read: Xxh3Default,
}

impl Watch {
    fn begin(file: &mut File) -> io::Result<Option<Watch>> {
        let metadata = file.metadata()?;
        let start = metadata.is_file().then(|| file.stream_position()).transpose()?;
        let (stamp, read) = (Stamp::of(&metadata), Xxh3Default::new());
        Ok(start.map(|start| Watch { start, position: start, stamp, read }))
    }

    fn look(&self) -> Look {
        Look { stamp: self.stamp, hash: self.read.digest128(), at: Instant::now() }
    }

    /// Gives no bytes at the file's end. Like a plain read, it moves the file's position.
    fn read_next(&mut self, mut file: &File) -> io::Result<Bytes> {
        let bytes = chunkcast_sys::read_fresh(file, self.position)?;
        self.read.update(&bytes);
        self.position += bytes.len() as u64;
        file.seek(io::SeekFrom::Start(self.position))?;
        Ok(bytes)
    }

    /// Stops soon after `end`, since a file that grows may have no end.
    fn read_past(&mut self, file: &File, end: u64) -> io::Result<()> {
        while self.position <= end && !self.read_next(file)?.is_empty() {}
        Ok(())
    }

    fn restarted(&self) -> Watch {
        Watch { position: self.start, read: Xxh3Default::new(), ..*self }
    }

    /// Call at the file's end.
    fn check_is_finished(self, file: &File, seen: Option<Look>) -> Result<()> {
        let look = self.look();
        let first =
            seen.filter(|it| (it.stamp, it.hash) == (look.stamp, look.hash)).unwrap_or(look);
        // First, or a writer could add its end and close the file between the two checks.
        let is_open = chunkcast_sys::is_still_written(file, first.at);
        let has_changed = self.saw_change(file).map_err(unreadable)?;
        if has_changed || is_open {
            let why = if has_changed { "changed while it was read" } else { "is open for writing" };
            return Err(bad_input(format_args!(
                "the file {why}, and was not stored; put it when it is finished and closed"
            )));
        }
        Ok(())
    }

    /// It reads the file again, because a write through a memory map need not change its time.
    fn saw_change(self, file: &File) -> io::Result<bool> {
        let mut again = self.restarted();
        again.read_past(file, self.position)?;
        Ok(again.read.digest128() != self.read.digest128()
            || Stamp::of(&file.metadata()?) != self.stamp)
    }
}

struct Download<'a>(&'a mut Reader);

impl Source for Download<'_> {
    type Error = Error;

    fn next(&mut self) -> Result<Option<Bytes>, Error> {
        run_tasks(self.0.next())
    }
}

/// Writes all that `reader` gives to `path` and syncs it, or leaves `path` alone.
pub fn download(reader: &mut Reader, path: &Path) -> Result<()> {
    save(&mut Download(reader), path)
}

pub fn save(source: &mut impl Source<Error: Into<anyhow::Error>>, path: &Path) -> Result<()> {
    let saved = saving::save(source, path);
    saved.map_err(|error| explain(error, format!("cannot write {}", path.display())))
}

/// The stream gets the whole verified file or nothing.
pub fn download_to_stream(reader: &mut Reader, stream: &mut impl Write) -> Result<()> {
    pour(&mut Download(reader), stream)
}

pub fn pour(
    source: &mut impl Source<Error: Into<anyhow::Error>>,
    stream: &mut impl Write,
) -> Result<()> {
    let poured = saving::pour(source, stream);
    poured.map_err(|error| explain(error, "the output did not take the whole file".into()))
}

fn explain(error: SaveError<impl Into<anyhow::Error>>, output_failed: String) -> anyhow::Error {
    match error {
        SaveError::Source(error) => error.into(),
        SaveError::Gathering(error) => anyhow::Error::new(error)
            .context("cannot gather the file in a temporary folder; use -o FILE, or set TMPDIR"),
        SaveError::Output(error) => anyhow::Error::new(error).context(output_failed),
    }
}

/// Whether `path` has this content already. If so, it is synced like one that was just written.
pub fn is_saved((size, digest): (u64, Digest), path: &Path) -> io::Result<bool> {
    if !fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == size) {
        return Ok(false);
    }
    let local = File::open(path)?;
    if blake3::Hasher::new().update_reader(&local)?.finalize() != digest.0 {
        return Ok(false);
    }
    local.sync_all().map(|()| true)
}
