//! `put`, `get`, `locate` and `ls`.

use std::fmt::Write as _;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;
use chunkcast_client::{ChunkId, Error, Options, Placement, Run};
use chunkcast_console::{TransportKind, block_on};
use chunkcast_files::{Entry, FileInfo, Files, Written};
use chunkcast_wire::Digest;
use serde::Serialize;

use crate::connection::{Connection, Patience, run_tasks};
use crate::exit::bad_input;
use crate::folders::{self, Parallel};
use crate::gaps::{self, Expectation};
use crate::listing::{check_prefix, note_retired, pages, unreadable};
use crate::{local_files, output, quota};

/// How `put`, `locate` and `ls` describe a file. If it has parts, the holders are its manifest's.
#[derive(Serialize)]
struct Description {
    id: String,
    /// Like the digest, it is unknown only if `ls` finds the file unreadable.
    size: Option<u64>,
    digest: Option<String>,
    generation: u32,
    holders: Vec<String>,
    confirmed: bool,
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    description: Description,
    committed_at: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unreadable: bool,
}

fn holders_in_words(placement: Placement) -> String {
    if placement == Placement::EVICTED {
        "archive".into()
    } else {
        output::list(placement.servers())
    }
}

impl Description {
    fn new(id: &ChunkId, content: Option<(u64, Digest)>, placement: Placement) -> Description {
        Description {
            id: id.to_string(),
            size: content.map(|(size, _)| size),
            digest: content.map(|(_, digest)| digest.to_string()),
            generation: placement.generation,
            holders: placement.real_servers().iter().map(ToString::to_string).collect(),
            confirmed: true,
        }
    }

    fn of(file: &FileInfo) -> Description {
        let description =
            Description::new(file.id(), Some((file.size, file.digest)), file.record.placement);
        Description { confirmed: file.confirmed, ..description }
    }
}

#[derive(clap::Args)]
pub struct Put {
    /// Up to 256 bytes, by convention run/index. It keeps its bytes for ever. If it ends with a
    /// slash, the file's name is added
    id: ChunkId,
    /// Of any size; - is standard input. Each file of a folder is written as ID/its/path
    file: PathBuf,
    #[command(flatten)]
    parallel: Parallel,
    #[command(flatten)]
    patience: Patience,
    /// [default: multicast, or forward where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    /// Send no faster than this, repairs included
    #[arg(long, value_name = "MBIT_PER_S", value_parser = clap::value_parser!(u32).range(1..))]
    rate_limit: Option<u32>,
}

impl Put {
    pub fn run(mut self, connection: &Connection, json: bool) -> Result<()> {
        let file = connection.file()?;
        let is_folder = self.file.as_os_str() != "-" && self.file.is_dir();
        if self.id.as_str().ends_with('/') && !is_folder {
            let name = self.file.file_name().filter(|_| self.file != Path::new("-"));
            let name = name.ok_or_else(|| bad_input("add a name after the ID's last slash"))?;
            self.id = folders::id_of(&Run::new(self.id.as_str())?, name.as_ref())?;
        }
        let input = (!is_folder).then(|| local_files::open(&self.file)).transpose()?;
        let options = Options {
            timeout: self.patience.timeout,
            rate_limit_bits: self.rate_limit.map(|mbit| u64::from(mbit) * 1_000_000),
            ..connection.options(&file, self.transport)?
        };
        let files = Files::new(connection.connect_with(&file, options.clone())?);
        let Some(input) = input else {
            let run = Run::new(self.id.as_str())?;
            folders::put(&files, &options, &run, &self.file, &self.parallel, json)?;
            quota::warn(files.client(), run.prefix());
            return Ok(());
        };
        let written = local_files::upload(&files, self.id.clone(), input, |size| {
            folders::timeout_for(size, &options)
        })
        .inspect_err(|error| {
            if error.downcast_ref().is_some_and(Error::is_transient) {
                output::note("The write may still take effect. The same put again settles it.");
            }
        });
        let Written { size, digest, placement } = written?;
        quota::warn(files.client(), self.id.as_str());
        if json {
            return output::json(&Description::new(&self.id, Some((size, digest)), placement));
        }
        let holders = holders_in_words(placement);
        output::line(format_args!("{}: {size} bytes on {holders}", self.id))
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
    /// Fetch and verify only these bytes, or as many of them as there are
    #[arg(long, value_name = "OFFSET:LENGTH", value_parser = parse_range, conflicts_with = "recursive")]
    range: Option<Range<u64>>,
    #[command(flatten)]
    parallel: Parallel,
    #[command(flatten)]
    patience: Patience,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let parse = || {
        let (offset, length) = text.split_once(':')?;
        let offset: u64 = offset.parse().ok()?;
        Some(offset..offset.saturating_add(length.parse().ok()?))
    };
    parse().ok_or("give an offset and a length in bytes, such as 0:4096")
}

impl Get {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let files = Files::new(connection.connect(self.patience.timeout)?);
        if let Some(folder) = self.output.as_ref().filter(|_| self.recursive) {
            if folder.as_os_str() == "-" {
                return Err(bad_input("a run cannot go to standard output; give -o a folder"));
            }
            let run = Run::new(self.id.as_str())?;
            return folders::get(&files, &run, folder, &self.parallel, json);
        }
        let mut reader = match self.range {
            Some(range) => run_tasks(files.open_range(self.id, range))?,
            None => run_tasks(files.open(self.id))?,
        };
        match self.output.filter(|path| path != "-") {
            Some(path) => local_files::download(&mut reader, &path),
            None => local_files::download_to_stream(&mut reader, &mut std::io::stdout().lock()),
        }
    }
}

#[derive(clap::Args)]
pub struct Locate {
    id: ChunkId,
    #[command(flatten)]
    patience: Patience,
}

impl Locate {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let files = Files::new(connection.connect(self.patience.timeout)?);
        let file = block_on(files.locate(self.id))?;
        let description = Description::of(&file);
        if json {
            return output::json(&description);
        }
        let Description { id, generation, confirmed, .. } = description;
        let FileInfo { size, digest, .. } = file;
        let holders = holders_in_words(file.record.placement);
        let time = file.record.committed_at.map_or("unknown".into(), output::time);
        let confirmed =
            if confirmed { "yes" } else { "no: without a majority, holders may be old" };
        output::line(format_args!(
            "id          {id}\nsize        {size} bytes\ndigest      {digest}\n\
             generation  {generation}\nholders     {holders}\nconfirmed   {confirmed}\n\
             committed   {time}"
        ))
    }
}

#[derive(clap::Args)]
pub struct Ls {
    /// Such as run42/ [default: every chunk]
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Show each chunk's size, holders and time of commit too. Exits with 4, after the whole
    /// listing, if a file is unreadable and so of unknown size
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
        check_prefix(&self.prefix)?;
        let files = Files::new(connection.connect(self.patience.timeout)?);
        if self.missing {
            return gaps::report(&files, &Run::new(&self.prefix)?, &self.expectation, json);
        }
        let mut separator = "";
        let mut text = String::from(if json { "[" } else { "" });
        let mut first_unreadable = None;
        for page in pages(|after| files.list(&self.prefix, after)) {
            for entry in &page? {
                let (id, record, file) = (entry.id(), entry.record(), entry.file());
                if let Entry::Unreadable(_) = entry {
                    output::note(format_args!("{}.", unreadable(id)));
                    // A list of IDs alone lacks nothing.
                    if json || self.long {
                        first_unreadable.get_or_insert_with(|| unreadable(id));
                    }
                }
                let committed_at = record.committed_at.map(output::time);
                if json {
                    text += std::mem::replace(&mut separator, ",\n");
                    let content = file.map(|file| (file.size, file.digest));
                    text += &serde_json::to_string(&Listed {
                        description: Description::new(id, content, record.placement),
                        unreadable: file.is_none(),
                        committed_at,
                    })?;
                } else if self.long {
                    let holders = holders_in_words(record.placement);
                    let size = file.map_or("unreadable".into(), |file| file.size.to_string());
                    let time = committed_at.as_deref().unwrap_or("-");
                    writeln!(text, "{id}\t{size}\t{holders}\t{time}")?;
                } else {
                    writeln!(text, "{id}")?;
                }
            }
            if let Err(error) = output::stream(std::mem::take(&mut text)) {
                return Err(first_unreadable.unwrap_or(error));
            }
        }
        note_retired(files.client(), &self.prefix)?;
        output::write(if json { "]\n" } else { "" })?;
        first_unreadable.map_or(Ok(()), Err)
    }
}
