//! `put`, `get`, `locate` and `ls`.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};

use anyhow::Result;
use chunkcast_client::{ChunkId, Client, Error, Options, Placement, Run};
use chunkcast_console::{TransportKind, block_on};
use chunkcast_files::{FileInfo, Files, Written};
use chunkcast_wire::Digest;
use serde::Serialize;

use crate::connection::{Connection, Patience, run_tasks};
use crate::exit::bad_input;
use crate::folders::{self, Parallel};
use crate::gaps::{self, Expectation};
use crate::{local_files, output};

/// How `put`, `locate` and `ls` describe a file. If it has parts, the holders are its manifest's.
#[derive(Serialize)]
struct Description {
    id: String,
    size: u64,
    digest: String,
    generation: u32,
    holders: Vec<String>,
    confirmed: bool,
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    description: Description,
    committed_at: Option<String>,
}

impl Description {
    fn new(id: &ChunkId, size: u64, digest: Digest, placement: Placement) -> Description {
        Description {
            id: id.to_string(),
            size,
            digest: digest.to_string(),
            generation: placement.generation,
            holders: placement.servers().map(|server| server.to_string()).into(),
            confirmed: true,
        }
    }

    fn of(file: &FileInfo) -> Description {
        let description =
            Description::new(file.id(), file.size, file.digest, file.record.placement);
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
        let input = (!self.file.is_dir()).then(|| local_files::open(&self.file)).transpose()?;
        let options = Options {
            timeout: self.patience.timeout,
            rate_limit_bits: self.rate_limit.map(|mbit| u64::from(mbit) * 1_000_000),
            ..connection.options(&file, self.transport)?
        };
        let files = Files::new(connection.connect_with(&file, options.clone())?);
        let Some(input) = input else {
            let run = Run::new(self.id.as_str())?;
            return folders::put(&files, &options, &run, &self.file, &self.parallel, json);
        };
        let written =
            local_files::upload(&files, self.id.clone(), input, None).inspect_err(|error| {
                if error.downcast_ref().is_some_and(Error::is_transient) {
                    output::note("The write may still take effect. The same put again settles it.");
                }
            });
        let Written { size, digest, placement } = written?;
        if json {
            return output::json(&Description::new(&self.id, size, digest, placement));
        }
        let holders = output::list(placement.servers());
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
    #[command(flatten)]
    parallel: Parallel,
    #[command(flatten)]
    patience: Patience,
}

impl Get {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let files = Files::new(connection.connect(self.patience.timeout)?);
        if let Some(folder) = self.output.as_ref().filter(|_| self.recursive) {
            let run = Run::new(self.id.as_str())?;
            return folders::get(&files, &run, folder, &self.parallel, json);
        }
        let mut reader = run_tasks(files.open(self.id))?;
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
        let Description { id, size, digest, generation, holders, confirmed } = description;
        let holders = holders.join(", ");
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
    /// Show each chunk's size, holders and time of commit too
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
        let files = Files::new(connection.connect(self.patience.timeout)?);
        if self.missing {
            return gaps::report(&files, &Run::new(&self.prefix)?, &self.expectation, json);
        }
        let mut separator = "";
        let mut text = String::from(if json { "[" } else { "" });
        for page in pages(&files, &self.prefix) {
            for file in &page? {
                let (id, size, record) = (file.id(), file.size, &file.record);
                let committed_at = record.committed_at.map(output::time);
                if json {
                    text += std::mem::replace(&mut separator, ",\n");
                    text += &serde_json::to_string(&Listed {
                        description: Description::of(file),
                        committed_at,
                    })?;
                } else if self.long {
                    let holders = output::list(record.placement.servers());
                    let time = committed_at.as_deref().unwrap_or("-");
                    writeln!(text, "{id}\t{size}\t{holders}\t{time}")?;
                } else {
                    writeln!(text, "{id}")?;
                }
            }
            output::write(std::mem::take(&mut text))?;
        }
        note_retired(files.client(), &self.prefix)?;
        output::write(if json { "]\n" } else { "" })
    }
}

/// The error for a run that lists no chunk.
pub fn no_such_run(files: &Files, run: &Run) -> anyhow::Error {
    let (why, what) = match block_on(files.client().first_retired_run(run.prefix())) {
        Ok(Some(_)) => (Error::Retired, format!("{run} has only retired runs")),
        found => {
            (found.err().unwrap_or(Error::NotFound), format!("no ID starts with {}", run.prefix()))
        }
    };
    anyhow::Error::new(why).context(what)
}

/// Says so if a listing of `prefix` has passed over retired runs. Call it after the last page.
pub fn note_retired(client: &Client, prefix: &str) -> Result<()> {
    if let Some(run) = block_on(client.first_retired_run(prefix))? {
        output::note(format_args!("This leaves out what is retired, such as the run {run}."));
    }
    Ok(())
}

/// At least one page. An error is the last item.
pub fn pages(files: &Files, prefix: &str) -> impl Iterator<Item = Result<Vec<FileInfo>>> {
    let (mut after, mut has_ended) = (None, false);
    std::iter::from_fn(move || {
        if has_ended {
            return None;
        }
        let page = block_on(files.list(prefix, after.take()));
        after = page.as_ref().ok().and_then(|page| page.next.clone());
        has_ended = after.is_none();
        Some(page.map(|page| page.files).map_err(Into::into))
    })
}
