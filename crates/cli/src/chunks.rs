//! `put`, `get`, `locate` and `ls`.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chunkcast_client::{Bytes, ChunkId, Client, Error, Options, Record, Run};
use chunkcast_testbed::{TransportKind, block_on};
use chunkcast_wire::{BadChunk, Chunk, MAX_CHUNK_BYTES};
use serde::Serialize;

use crate::connection::{Connection, Patience};
use crate::exit::bad_input;
use crate::folders::{self, Parallel};
use crate::gaps::{self, Expectation};
use crate::output;

/// How `put`, `locate` and `ls` describe a chunk.
#[derive(Serialize)]
struct Description {
    id: String,
    size: u32,
    digest: String,
    generation: u32,
    holders: Vec<String>,
    confirmed: bool,
}

impl Description {
    fn new(Record { chunk, placement }: &Record, confirmed: bool) -> Description {
        Description {
            id: chunk.id.to_string(),
            size: chunk.size,
            digest: chunk.digest.to_string(),
            generation: placement.generation,
            holders: placement.servers().map(|server| server.to_string()).into(),
            confirmed,
        }
    }
}

#[derive(clap::Args)]
pub struct Put {
    /// Up to 256 bytes, by convention run/index. It keeps its bytes for ever. If it ends with a
    /// slash, the file's name is added
    id: ChunkId,
    /// Up to 64 MiB; - is standard input. Each file of a folder is written as ID/its/path
    file: PathBuf,
    #[command(flatten)]
    parallel: Parallel,
    #[command(flatten)]
    patience: Patience,
    /// [default: multicast, or fanout where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    /// Send no faster than this, repairs included
    #[arg(long, value_name = "MBIT_PER_S", value_parser = clap::value_parser!(u32).range(1..))]
    rate_limit: Option<u32>,
}

impl Put {
    pub fn run(mut self, connection: &Connection, json: bool) -> Result<()> {
        let file = connection.file()?;
        if self.id.as_str().ends_with('/') && !self.file.is_dir() {
            let name = self.file.file_name().filter(|_| self.file != Path::new("-"));
            let name = name.ok_or_else(|| bad_input("add a name after the ID's last slash"))?;
            self.id = folders::id_of(&Run::new(self.id.as_str())?, name.as_ref())?;
        }
        let bytes = (!self.file.is_dir()).then(|| read_chunk(&self.file)).transpose()?;
        let options = Options {
            timeout: self.patience.timeout,
            rate_limit_bits: self.rate_limit.map(|mbit| u64::from(mbit) * 1_000_000),
            ..connection.options(&file, self.transport)?
        };
        let client = connection.connect_with(&file, options)?;
        let Some(bytes) = bytes else {
            let run = Run::new(self.id.as_str())?;
            return folders::put(&client, &run, &self.file, &self.parallel, json);
        };
        let placement = block_on(client.put(self.id.clone(), bytes.clone())).map_err(|failed| {
            if failed.error.is_transient() {
                output::note("The write may still take effect. The same put again settles it.");
            }
            failed.error
        })?;
        if json {
            let chunk = Chunk::of(self.id, &bytes)?;
            return output::json(&Description::new(&Record { chunk, placement }, true));
        }
        let holders = output::list(placement.servers());
        output::line(format_args!("{}: {} bytes on {holders}", self.id, bytes.len()))
    }
}

/// Stops reading at the limit, as the input may be endless.
pub fn read_chunk(path: &Path) -> Result<Bytes> {
    let read = || {
        let input: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        input.take(MAX_CHUNK_BYTES as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
    };
    let name = path.display();
    match read() {
        Err(error) => Err(bad_input(format_args!("cannot read {name}: {error}; check the path"))),
        Ok(bytes) if bytes.len() > MAX_CHUNK_BYTES => Err(BadChunk::TooLarge.into()),
        Ok(bytes) => Ok(bytes.into()),
    }
}

#[derive(clap::Args)]
pub struct Get {
    id: ChunkId,
    /// Write here instead of to standard output. On any failure the file stays as it was
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// ID names a run, and the output is a folder for all its chunks
    #[arg(short, long, requires = "output")]
    recursive: bool,
    #[command(flatten)]
    parallel: Parallel,
    #[command(flatten)]
    patience: Patience,
}

impl Get {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let client = connection.connect(self.patience.timeout)?;
        if let Some(folder) = self.output.as_ref().filter(|_| self.recursive) {
            let run = Run::new(self.id.as_str())?;
            return folders::get(&client, &run, folder, &self.parallel, json);
        }
        let bytes = block_on(client.get(self.id))?;
        let Some(path) = self.output.filter(|path| path != "-") else {
            let mut stdout = io::stdout().lock();
            let written = stdout.write_all(&bytes).and_then(|()| stdout.flush());
            return written.context("standard output did not take the whole chunk");
        };
        replace(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Writes all of `bytes` to `path` and syncs them, or leaves it alone.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let old = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        old => Some(old?),
    };
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        // A device or a pipe must be written, not replaced.
        return fs::write(path, bytes);
    }
    // Through any symbolic link, which stays one.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let mut draft = tempfile::Builder::new()
        .prefix(".chunkcast-")
        .permissions(old.map_or(fs::Permissions::from_mode(0o666), |old| old.permissions()))
        .tempfile_in(path.parent().unwrap_or(&path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    // The run may be retired next, and until its folder is synced a power cut can undo the rename.
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

#[derive(clap::Args)]
pub struct Locate {
    id: ChunkId,
    #[command(flatten)]
    patience: Patience,
}

impl Locate {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let located = block_on(connection.connect(self.patience.timeout)?.locate(self.id))?;
        let description = Description::new(&located.record, located.confirmed);
        if json {
            return output::json(&description);
        }
        let Description { id, size, digest, generation, holders, confirmed } = description;
        let holders = holders.join(", ");
        let confirmed =
            if confirmed { "yes" } else { "no: without a majority, holders may be old" };
        output::line(format_args!(
            "id          {id}\nsize        {size} bytes\ndigest      {digest}\n\
             generation  {generation}\nholders     {holders}\nconfirmed   {confirmed}"
        ))
    }
}

#[derive(clap::Args)]
pub struct Ls {
    /// Such as run42/ [default: every chunk]
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Show each chunk's size and holders too
    #[arg(short, long)]
    long: bool,
    /// Take PREFIX as a run's name, and show the indices that it lacks. Exits with 3 if it lacks
    /// any, or if there is no such run
    #[arg(long, conflicts_with = "long", requires = "prefix")]
    missing: bool,
    #[command(flatten)]
    expectation: Expectation,
    #[command(flatten)]
    patience: Patience,
}

impl Ls {
    /// Prints page by page: a shift has more IDs than fit in memory.
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        if !self.prefix.is_empty() {
            ChunkId::new(&self.prefix)?;
        }
        let client = connection.connect(self.patience.timeout)?;
        if self.missing {
            return gaps::report(&client, &Run::new(&self.prefix)?, &self.expectation, json);
        }
        let mut separator = "";
        let mut text = String::from(if json { "[" } else { "" });
        for page in pages(&client, &self.prefix) {
            for record in &page? {
                let Chunk { id, size, .. } = &record.chunk;
                if json {
                    text += std::mem::replace(&mut separator, ",\n");
                    text += &serde_json::to_string(&Description::new(record, true))?;
                } else if self.long {
                    writeln!(text, "{id}\t{size}\t{}", output::list(record.placement.servers()))?;
                } else {
                    writeln!(text, "{id}")?;
                }
            }
            output::write(std::mem::take(&mut text))?;
        }
        output::write(if json { "]\n" } else { "" })
    }
}

/// The error for a run that lists no chunk. `locate` tells a retired run from one that never was.
pub fn no_such_run(client: &Client, run: &Run) -> anyhow::Error {
    let why = block_on(client.locate(run.first_id())).err().unwrap_or(Error::NotFound);
    anyhow::Error::new(why).context(format!("no ID starts with {}", run.prefix()))
}

/// At least one page. An error is the last item.
pub fn pages(client: &Client, prefix: &str) -> impl Iterator<Item = Result<Vec<Record>>> {
    let mut next = Some(None);
    std::iter::from_fn(move || {
        let page = block_on(client.list(prefix, next.take()?));
        Some(page.map_err(Into::into).map(|page| {
            next = page.records.last().filter(|_| page.more).map(|it| Some(it.chunk.id.clone()));
            page.records
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_through_its_link_and_no_draft_is_left() {
        let dir = tempfile::tempdir().unwrap();
        let (file, link) = (dir.path().join("file"), dir.path().join("link"));
        replace(&file, b"a longer old content").unwrap();
        std::os::unix::fs::symlink(&file, &link).unwrap();
        replace(&link, b"new").unwrap();
        assert_eq!(fs::read(&file).unwrap(), b"new");
        assert!(link.is_symlink());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }

    #[test]
    fn endless_input_is_refused() {
        assert!(read_chunk("/dev/zero".as_ref()).unwrap_err().is::<BadChunk>());
    }
}
