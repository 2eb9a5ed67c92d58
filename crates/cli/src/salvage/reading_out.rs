//! `salvage -o`: a stopped server's copies as files.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chunkcast_client::{Bytes, ChunkId, Error, Placement};
use chunkcast_disk::RealDisk;
use chunkcast_files::{InParts, is_internal};
use chunkcast_server::CHUNKS_FOLDER;
use chunkcast_store::StoppedStore;
use serde_json::json;

use super::saved::{self, LIST_FILE, Listed, Mark};
use crate::exit::bad_input;
use crate::output_folder::{Clash, OutputFolder};
use crate::{folders, output};

fn open(folder: &Path) -> Result<StoppedStore> {
    let no_store = || bad_input(format_args!("{} is no server's data folder", folder.display()));
    let path = [folder.join(CHUNKS_FOLDER), folder.into()].into_iter().find(|it| it.is_dir());
    let disk = RealDisk::open(path.ok_or_else(no_store)?).map_err(bad_input)?;
    StoppedStore::open(Arc::new(disk))?.ok_or_else(no_store)
}

pub fn read_out(folder: &Path, to: &Path, json: bool) -> Result<()> {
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
    let mut large_files = Vec::new();
    while let Some((copy, bytes)) = store.next_copy()? {
        let mut listed = Listed {
            id: copy.chunk.id,
            size: copy.chunk.size,
            digest: copy.chunk.digest.to_string(),
            committed: copy.noted.is_some(),
            given_up: copy.noted == Some(Placement::SUPERSEDED),
            file: None,
        };
        let large = bytes.as_ref().and_then(|bytes| InParts::decode(&listed.id, bytes));
        let is_file = large.is_none() && !is_internal(&listed.id);
        listed.file = bytes.map(|bytes| save(&files, &listed, &bytes, is_file)).transpose()?;
        large_files.extend(large.map(|file| (listed.mark(), listed.id.clone(), file)));
        serde_json::to_writer(&mut list, &listed)?;
        writeln!(list)?;
        match (&listed.file, listed.committed) {
            (None, _) => damaged.push(listed.id),
            (_, false) => unmarked.push(listed.id),
            (_, true) => committed += 1,
        }
    }
    let mut in_parts = Vec::new();
    for (mark, id, file) in large_files {
        if !join(&files, to, mark, &id, &file)? {
            in_parts.push(id);
        }
    }
    files.sync()?;
    let list = list.into_inner()?;
    list.as_file().sync_all()?;
    list.persist(to.join(LIST_FILE))?;
    File::open(to)?.sync_all()?;

    let server = store.server().to_string();
    if json {
        output::json(&json!({
            "server": server,
            "committed": committed,
            "unmarked": unmarked,
            "damaged": damaged,
            "in_parts": in_parts,
        }))?;
    } else {
        unmarked.iter().try_for_each(|id| output::line(format_args!("unmarked {id}")))?;
        damaged.iter().try_for_each(|id| output::line(format_args!("damaged {id}")))?;
        in_parts.iter().try_for_each(|id| output::line(format_args!("in-parts {id}")))?;
    }
    output::note(format_args!(
        "Saved {} of {server}, and {} that were never marked committed.",
        output::count(committed, "committed chunk"),
        unmarked.len()
    ));
    if !in_parts.is_empty() {
        output::note(format_args!(
            "{} could not be joined. --put-back takes parts from other disks' outputs and from the \
             cluster too.",
            output::count(in_parts.len() as u64, "large file")
        ));
    }
    let incomplete = |why: String| Err(anyhow!(Error::Unavailable).context(why));
    match damaged.len() {
        _ if store.is_partial => {
            incomplete("the index is damaged, and the disk has too many copies to find all".into())
        }
        0 => Ok(()),
        count => incomplete(format!("{count} copies are damaged, and were not saved")),
    }
}

/// What is no file by itself is saved by its digest, and so is an ID that cannot have its own file.
fn save(files: &OutputFolder, copy: &Listed, bytes: &Bytes, is_file: bool) -> Result<PathBuf> {
    let write = |path: &Path| {
        let mut file = File::create(path)?;
        Ok(file.write_all(bytes).and_then(|()| file.sync_all())?)
    };
    if is_file && let Some(name) = save_by_id(files, copy.mark(), &copy.id, write)? {
        return Ok(name);
    }
    let name = saved::by_digest(&copy.digest);
    files.save(&name, |path| Ok(path.exists()), write).and(Ok(name))
}

/// `None` if the ID cannot have its own file, like the second content of one ID.
fn save_by_id(
    files: &OutputFolder,
    mark: Mark,
    id: &ChunkId,
    write: impl FnOnce(&Path) -> Result<()>,
) -> Result<Option<PathBuf>> {
    if !folders::is_file_name(id.as_str()) || id.as_str().contains('\0') {
        return Ok(None);
    }
    let name = mark.folder().join(id.as_str());
    match files.save(&name, |path| Ok(path.exists()), write) {
        Err(error) if !error.is::<Clash>() => Err(error),
        saved => Ok(saved.is_ok_and(|it| it).then_some(name)),
    }
}

/// Makes a file of its saved parts. Returns whether all were there.
fn join(files: &OutputFolder, to: &Path, mark: Mark, id: &ChunkId, file: &InParts) -> Result<bool> {
    let read = |digest| saved::read_hidden(to, &file.hidden_id(digest)?, digest);
    let parts = read(file.list_digest())?.and_then(|list| file.parts_in(&list));
    let is_saved = |digest| files.path_of(&saved::by_digest(digest)).exists();
    let Some(parts) = parts.filter(|all| all.iter().all(|it| is_saved(it.digest))) else {
        return Ok(false);
    };
    let write = |path: &Path| {
        let mut joined = tempfile::NamedTempFile::new_in(to)?;
        for part in &parts {
            joined.write_all(&read(part.digest)?.context("a saved part has changed")?)?;
        }
        joined.as_file().sync_all()?;
        Ok(joined.persist(path).map(drop).map_err(|it| it.error)?)
    };
    Ok(save_by_id(files, mark, id, write)?.is_some())
}
