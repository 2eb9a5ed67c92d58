//! `archived`: reading an archive with no cluster.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_archive::Error::{self as ArchiveError, Damaged, Missing};
use chunkcast_archive::{Archive, Entry, PageRef, Place, Source, Store, is_plain};
use chunkcast_client::{ChunkId, Error, Run};
use chunkcast_files::{Part, is_internal, list_of_manifest};
use chunkcast_wire::Digest;
use serde_json::json;

use super::size_in_words;
use crate::connection::{run_tasks, seconds};
use crate::exit::bad_input;
use crate::output_folder::{Clash, OutputFolder};
use crate::{local_files, output};

#[derive(clap::Args)]
pub struct Which {
    /// As it was named when it was archived
    run: Run,
    /// The folder or s3:// URL that it was archived to
    dest: String,
    /// How long to wait for an archive that does not answer
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Read every byte, and check it against the manifest. Exits 4 if any is damaged or missing
    Verify(Which),
    /// List the files
    Ls(Which),
    /// Write one file, verified, to standard output
    Get {
        #[command(flatten)]
        which: Which,
        id: ChunkId,
    },
    /// Write every file, verified, to FOLDER/REST-OF-ID
    Unpack {
        #[command(flatten)]
        which: Which,
        folder: PathBuf,
    },
}

impl Command {
    pub fn run(self, json: bool) -> Result<()> {
        match self {
            Command::Verify(which) => verify(&which.open()?.archive, json),
            Command::Ls(which) => {
                let mut reader = which.open()?;
                reader.for_each_file(|_, entry| match json {
                    true => output::json(&json!({ "id": entry.chunk.id })),
                    false => output::line(&entry.chunk.id),
                })?;
                reader.check_pages()
            }
            Command::Get { which, id } => {
                let mut reader = which.open()?;
                let entry = reader.find(&id)?.pop().ok_or(Error::NotFound)?;
                // A pipe cannot take back the first parts of a file whose last is damaged.
                reader.copy_file(&entry, &mut io::sink())?;
                reader.copy_file(&entry, &mut io::stdout().lock())
            }
            Command::Unpack { which, folder } => unpack(which, folder),
        }
    }
}

fn verify(archive: &Archive, json: bool) -> Result<()> {
    run_tasks(archive.verify())?;
    let (it, manifest) = (&archive.manifest, archive.digest.to_string());
    if json {
        let run = it.run.to_string();
        return output::json(
            &json!({ "verified": run, "chunks": it.chunks, "bytes": it.bytes, "manifest": manifest }),
        );
    }
    let size = size_in_words(it.chunks, it.bytes);
    output::line(format_args!("{} is whole, with {size}; its manifest is {manifest}", it.run))
}

fn unpack(which: Which, folder: PathBuf) -> Result<()> {
    let (start, mut left_out, mut damaged) = (which.run.prefix().len(), 0_u64, 0_u64);
    let (output, mut has_links) = (OutputFolder::new(&folder)?, false);
    let mut reader = which.open()?;
    for linked in [false, true] {
        reader.for_each_file(|reader, entry| {
            let id = &entry.chunk.id;
            let name = id.as_str().get(start..).unwrap_or_default();
            if linked != (is_plain(name) && output.passes_a_link(Path::new(name))) {
                has_links = true;
                return Ok(());
            }
            let is_folder = reader.is_folder(id)?;
            let why = match is_folder || !is_plain(name) {
                true => "cannot be a file's name".to_owned(),
                false => match reader.unpack_file(entry, Path::new(name), &output) {
                    Err(clash) if clash.is::<Clash>() => clash.to_string(),
                    Err(error) if reader.is_damage(&error) => {
                        output::note(format_args!("{id:?} cannot be read: {error:#}"));
                        damaged += 1;
                        return Ok(());
                    }
                    other => return other.with_context(|| folder.join(name).display().to_string()),
                },
            };
            output::note(format_args!("{id:?} {why}."));
            left_out += 1;
            Ok(())
        })?;
        if !has_links {
            break;
        }
    }
    output.sync()?;
    reader.check_pages()?;
    match (damaged, left_out) {
        (0, 0) => Ok(()),
        (0, _) => {
            Err(bad_input(format!("{left_out} files are left out; read them with `archived get`")))
        }
        _ => Err(Error::Unavailable).context(format!("{} files are left out", damaged + left_out)),
    }
}

impl Which {
    fn open(self) -> Result<Reader> {
        let store = Store::open(Place::from_user(&self.dest)?, self.timeout)?;
        let archive = run_tasks(Archive::latest(store, &self.run))?;
        Ok(Reader { archive, page: Vec::new(), bad_pages: BTreeSet::new() })
    }
}

struct Reader {
    archive: Archive,
    /// The page of the index that was searched last.
    page: Vec<Entry>,
    /// The pages that a walk has passed over, by their last IDs.
    bad_pages: BTreeSet<ChunkId>,
}

impl Reader {
    fn for_each_file(
        &mut self,
        mut visit: impl FnMut(&mut Reader, &Entry) -> Result<()>,
    ) -> Result<()> {
        for page in self.archive.manifest.pages.clone() {
            let entries = match run_tasks(self.archive.page(&page, Source::Any)).map_err(Into::into)
            {
                Err(error) if self.is_damage(&error) => {
                    let last = page.last_id;
                    if self.bad_pages.insert(last.clone()) {
                        output::note(format_args!(
                            "The index up to {last:?} cannot be read: {error:#}"
                        ));
                    }
                    continue;
                }
                entries => entries?,
            };
            let mut files = entries.iter().filter(|it| !is_internal(&it.chunk.id));
            files.try_for_each(|entry| visit(self, entry))?;
        }
        Ok(())
    }

    fn check_pages(&self) -> Result<()> {
        let pages = output::count(self.bad_pages.len(), "page");
        match self.bad_pages.is_empty() {
            true => Ok(()),
            false => Err(Error::Unavailable).context(format!("the files of {pages} are left out")),
        }
    }

    /// Whether a page that can be read has an ID beneath this one.
    fn is_folder(&mut self, id: &ChunkId) -> Result<bool> {
        let folder = format!("{id}/");
        for page in self.archive.pages_from(&folder).to_vec() {
            let page_of = (!self.bad_pages.contains(&page.last_id)).then(|| self.turn_to(&page));
            match page_of {
                Some(Ok(())) => {
                    let at = self.page.partition_point(|it| *it.chunk.id.as_str() < *folder);
                    return Ok(self
                        .page
                        .get(at)
                        .is_some_and(|it| it.chunk.id.as_str().starts_with(&folder)));
                }
                Some(Err(error)) if !self.is_damage(&error) => return Err(error),
                _ if page.last_id.as_str().starts_with(&folder) => {}
                _ => break,
            }
        }
        Ok(false)
    }

    fn unpack_file(&mut self, file: &Entry, name: &Path, output: &OutputFolder) -> Result<()> {
        if file.within.is_none() && self.is_own_file(&file.chunk.id, &output.path_of(name)) {
            return self.copy_file(file, &mut io::sink());
        }
        // Any other file is simply replaced.
        let mut hasher = output.passes_a_link(name).then(blake3::Hasher::new);
        hasher.iter_mut().try_for_each(|hasher| self.copy_file(file, hasher))?;
        let content = hasher.map(|it| (it.count(), Digest(it.finalize().into())));
        let is_saved =
            |path: &Path| content.map_or(Ok(false), |it| local_files::is_saved(it, path));
        let write = |path: &Path| {
            let mut draft = chunkcast_sys::Draft::unnamed(path, 0o666)?;
            self.copy_file(file, draft.file())?;
            Ok(draft.commit()?)
        };
        output.save(name, is_saved, write).map(drop)
    }

    /// Of one file, so that the others may still be read. A place that hangs, or that no longer gives
    /// the manifest either, would fail slowly for each of them.
    fn is_damage(&self, error: &anyhow::Error) -> bool {
        match error.downcast_ref() {
            Some(Missing(_) | Damaged(_)) => true,
            Some(
                ArchiveError::Unreadable { .. } | ArchiveError::Store { timed_out: false, .. },
            ) => run_tasks(self.archive.is_in_reach()),
            _ => error.downcast_ref() == Some(&Error::Unavailable),
        }
    }

    /// Unpacking in place must not write over an only copy.
    fn is_own_file(&self, id: &ChunkId, path: &Path) -> bool {
        let Place::Folder(root) = self.archive.place() else { return false };
        let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        inode(path).is_some_and(|it| inode(&root.join(id.as_str())) == Some(it))
    }

    fn turn_to(&mut self, page: &PageRef) -> Result<()> {
        if self.page.last().is_none_or(|it| it.chunk.id != page.last_id) {
            self.page = run_tasks(self.archive.page(page, Source::Any))?;
        }
        Ok(())
    }

    /// A part of several files has an entry for each.
    fn find(&mut self, id: &ChunkId) -> Result<Vec<Entry>> {
        let Some(page) = self.archive.pages_from(id.as_str()).first().cloned() else {
            return Ok(Vec::new());
        };
        self.turn_to(&page)?;
        Ok(Entry::all_of(&self.page, id).to_vec())
    }

    fn copy_file(&mut self, file: &Entry, out: &mut impl Write) -> Result<()> {
        let (id, bytes) = (&file.chunk.id, run_tasks(self.archive.read(file))?);
        let Some(list) = list_of_manifest(id, &bytes) else {
            return Ok(out.write_all(&bytes).and_then(|()| out.flush())?);
        };
        let lost = || anyhow::Error::new(Error::Unavailable).context(format!("{id} lacks a part"));
        let mut read = |digest| {
            let entries = self.find(&chunkcast_files::internal_id(id, digest)?)?;
            entries.first().filter(|it| it.chunk.digest == digest).ok_or_else(lost)?;
            anyhow::Ok(run_tasks(self.archive.read_any(&entries))?)
        };
        for part in Part::decode_list(&read(list)?).ok_or_else(lost)? {
            out.write_all(&read(part.digest)?)?;
        }
        Ok(out.flush()?)
    }
}
