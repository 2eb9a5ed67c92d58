//! `salvage`: the chunks of a disk that may not rejoin the cluster, as files, and their way back.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chunkcast_client::{Bytes, ChunkId, Client, Error, Placement};
use chunkcast_console::block_on;
use chunkcast_disk::RealDisk;
use chunkcast_server::CHUNKS_FOLDER;
use chunkcast_store::StoppedStore;
use chunkcast_wire::Digest;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::exit::bad_input;
use crate::output_folder::{Clash, OutputFolder};
use crate::{folders, output};

/// Has a line for each copy. It is written last, so a folder without it is unfinished.
const LIST_FILE: &str = "chunks.jsonl";
const PUTS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "\
A copy that was marked committed becomes the file DIR/committed/ID, or DIR/given-up/ID if a recovery
has gone on without it since. One that was never marked becomes DIR/unmarked/ID: it may be the last
copy of a chunk, or the bytes of a write that was refused.
DIR/chunks.jsonl lists all copies. It exits 4 if any is damaged, after it has saved the others.

`put` stores the files again one by one. `salvage DIR --put-back` stores all that were committed or
given up, with the hidden chunks of large files and series. An ID that has other bytes keeps them.")]
pub struct Salvage {
    /// A stopped server's `data`, or one of its `more_data`. Nothing in it is changed
    folder: PathBuf,
    /// A folder that is new or empty
    #[arg(short, long, value_name = "DIR", required_unless_present = "put_back")]
    output: Option<PathBuf>,
    /// FOLDER is the output of an earlier `salvage`: write its committed chunks to the cluster
    #[arg(long, conflicts_with = "output")]
    put_back: bool,
    /// Put back only the IDs that begin like this
    #[arg(long, requires = "put_back")]
    prefix: Option<String>,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    id: ChunkId,
    size: u32,
    digest: String,
    committed: bool,
    /// It was committed, and its server has heard since that the log goes on without it.
    given_up: bool,
    /// Within the output. A damaged copy has none.
    file: Option<PathBuf>,
}

impl Listed {
    fn folder(&self) -> &'static Path {
        Path::new(match (self.committed, self.given_up) {
            (false, _) => "unmarked",
            (true, false) => "committed",
            (true, true) => "given-up",
        })
    }
}

impl Salvage {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        match &self.output {
            Some(output) => read_out(&self.folder, output, json),
            None => {
                let client = connection.connect(self.patience.timeout)?;
                put_back(&client, &self.folder, self.prefix.as_deref().unwrap_or(""), json)
            }
        }
    }
}

fn open(folder: &Path) -> Result<StoppedStore> {
    let no_store = || bad_input(format_args!("{} is no server's data folder", folder.display()));
    let path = [folder.join(CHUNKS_FOLDER), folder.into()].into_iter().find(|it| it.is_dir());
    let disk = RealDisk::open(path.ok_or_else(no_store)?).map_err(bad_input)?;
    StoppedStore::open(Arc::new(disk))?.ok_or_else(no_store)
}

fn read_out(folder: &Path, to: &Path, json: bool) -> Result<()> {
    let mut store = open(folder)?;
    let absolute = std::path::absolute(to)?;
    let existing = absolute.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    if existing.starts_with(folder.canonicalize()?) {
        return Err(bad_input("the output must lie outside the folder that is read"));
    }
    if to.exists() && !fs::read_dir(to).is_ok_and(|mut names| names.next().is_none()) {
        return Err(bad_input(format_args!("{} is no empty folder", to.display())));
    }
    let files = OutputFolder::new(to)?;
    fs::create_dir_all(to).with_context(|| format!("cannot create {}", to.display()))?;
    let mut list = BufWriter::new(tempfile::NamedTempFile::new_in(to)?);
    let (mut committed, mut unmarked, mut damaged) = (0_u64, Vec::new(), Vec::new());
    while let Some((copy, bytes)) = store.next_copy()? {
        let mut listed = Listed {
            id: copy.chunk.id,
            size: copy.chunk.size,
            digest: copy.chunk.digest.to_string(),
            committed: copy.noted.is_some(),
            given_up: copy.noted == Some(Placement::SUPERSEDED),
            file: None,
        };
        listed.file = bytes.map(|bytes| save(&files, &listed, &bytes)).transpose()?;
        serde_json::to_writer(&mut list, &listed)?;
        writeln!(list)?;
        match (&listed.file, listed.committed) {
            (None, _) => damaged.push(listed.id),
            (_, false) => unmarked.push(listed.id),
            (_, true) => committed += 1,
        }
    }
    files.sync()?;
    let list = list.into_inner()?;
    list.as_file().sync_all()?;
    list.persist(to.join(LIST_FILE))?;
    File::open(to)?.sync_all()?;

    let server = store.server().to_string();
    if json {
        output::json(
            &json!({ "server": server, "committed": committed, "unmarked": unmarked, "damaged": damaged }),
        )?;
    } else {
        unmarked.iter().try_for_each(|id| output::line(format_args!("unmarked {id}")))?;
        damaged.iter().try_for_each(|id| output::line(format_args!("damaged {id}")))?;
    }
    output::note(format_args!(
        "Saved {} of {server}, and {} that were never marked committed.",
        output::count(committed, "committed chunk"),
        unmarked.len()
    ));
    let incomplete = |why: String| Err(anyhow!(Error::Unavailable).context(why));
    match damaged.len() {
        _ if store.is_partial => {
            incomplete("the index is damaged, and the disk has too many copies to find all".into())
        }
        0 => Ok(()),
        count => incomplete(format!("{count} copies are damaged, and were not saved")),
    }
}

/// An ID that cannot have its own file, like the second content of one ID, is saved by its digest.
fn save(files: &OutputFolder, copy: &Listed, bytes: &Bytes) -> Result<PathBuf> {
    let write = |path: &Path| {
        let mut file = File::create(path)?;
        Ok(file.write_all(bytes).and_then(|()| file.sync_all())?)
    };
    let id = copy.id.as_str();
    if folders::is_file_name(id) && !id.contains('\0') {
        let name = copy.folder().join(id);
        match files.save(&name, |path| Ok(path.exists()), write) {
            Ok(true) => return Ok(name),
            Err(error) if !error.is::<Clash>() => return Err(error),
            _ => {}
        }
    }
    let name = Path::new("by-digest").join(&copy.digest);
    files.save(&name, |path| Ok(path.exists()), write).and(Ok(name))
}

fn put_back(client: &Client, folder: &Path, prefix: &str, json: bool) -> Result<()> {
    let path = folder.join(LIST_FILE);
    let unreadable = |why: &dyn std::fmt::Display| {
        bad_input(format_args!("{} is no list that `salvage` has finished: {why}", path.display()))
    };
    let put = async |line: std::io::Result<String>, given_up: bool| -> Result<_> {
        let listed: Listed = serde_json::from_str(&line?).map_err(|it| unreadable(&it))?;
        let is_wanted = listed.committed
            && listed.given_up == given_up
            && listed.id.as_str().starts_with(prefix);
        let Some(file) = listed.file.filter(|_| is_wanted) else { return Ok(None) };
        let bytes = fs::read(folder.join(&file)).with_context(|| file.display().to_string())?;
        if Digest::of(&bytes).to_string() != listed.digest {
            return Err(bad_input(format_args!("{} has changed since", file.display())));
        }
        Ok(Some((client.put(listed.id.clone(), bytes).await.map_err(|it| it.error), listed.id)))
    };
    // An ID may have been written again after it was given up, so the given-up bytes come last.
    let pass = |given_up: bool| -> Result<_> {
        let lines = BufReader::new(File::open(&path).map_err(|it| unreadable(&it))?).lines();
        let put = &put;
        Ok(stream::iter(lines).map(move |line| put(line, given_up)).buffered(PUTS_AT_ONCE))
    };
    let mut puts = std::pin::pin!(pass(false)?.chain(pass(true)?));
    let (mut stored, mut refused) = (0_u64, Vec::new());
    while let Some(outcome) = block_on(puts.next()) {
        match outcome? {
            None => {}
            Some((Ok(_), _)) => stored += 1,
            Some((Err(error), id)) if error.is_transient() || error == Error::Denied => {
                return Err(error).context(format!("cannot put {id}; this can be repeated"));
            }
            Some((Err(error), id)) => refused.push((id, error)),
        }
    }
    if json {
        let refused = refused.iter().map(|(id, why)| json!({ "id": id, "why": why.to_string() }));
        output::json(&json!({ "stored": stored, "refused": Vec::from_iter(refused) }))?;
    } else {
        refused.iter().try_for_each(|(id, why)| output::line(format_args!("{id}: {why}")))?;
    }
    output::note(format_args!("The cluster has {}.", output::count(stored, "salvaged chunk")));
    // A run that was retired since is meant to be gone.
    match refused.into_iter().find(|(_, why)| *why != Error::Retired) {
        None => Ok(()),
        Some((id, why)) => {
            Err(why).context(format!("the cluster refuses the IDs listed, like {id}"))
        }
    }
}
