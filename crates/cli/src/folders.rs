//! `put` and `get` of whole folders: in parallel, with a progress bar, and resumable.
//!
//! A file's path within the folder follows the run in its ID. Whatever is at the
//! other end already, with the same digest, is left as it is, so the same command again resumes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use chunkcast_client::{ChunkId, Run};
use chunkcast_files::{FileInfo, Files};
use chunkcast_testbed::block_on;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use serde_json::json;
use walkdir::WalkDir;

use crate::chunks::{no_such_run, pages};
use crate::connection::run_tasks;
use crate::exit::bad_input;
use crate::{local_files, output};

const BAR: &str =
    "{wide_bar} {decimal_bytes}/{decimal_total_bytes}, {decimal_bytes_per_sec}, {eta}";

#[derive(clap::Args)]
pub struct Parallel {
    /// For a folder: how many files at once
    #[arg(long, default_value = "16", value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
}

pub fn put(store: &Files, run: &Run, folder: &Path, how: &Parallel, json: bool) -> Result<()> {
    let files = || {
        let entries = WalkDir::new(folder).follow_links(true).sort_by_file_name().into_iter();
        entries.filter(|entry| entry.as_ref().map_or(true, |it| !it.file_type().is_dir())).map(
            |entry| {
                let entry = entry.map_err(bad_input)?;
                if !entry.file_type().is_file() {
                    let path = entry.path().display();
                    return Err(bad_input(format_args!(
                        "{path} is not a plain file; move it away"
                    )));
                }
                let size = entry.metadata().map_err(bad_input)?.len();
                Ok((size, (id_of(run, entry.path().strip_prefix(folder)?)?, entry.into_path())))
            },
        )
    };
    // Also finds every name that cannot be an ID before anything is written.
    let total = files().map(|file: Result<_>| Ok(file?.0)).sum::<Result<u64>>()?;
    if files().next().is_none() {
        return Err(bad_input(format_args!("{} holds no file; check the path", folder.display())));
    }
    copy_all(files(), total, how, json, |(id, path)| {
        let write = || -> Result<bool> {
            let input = local_files::open(&path)?;
            let is_new = block_on(store.client().locate(id.clone())).is_err();
            // A record does not show that its holders are alive, and the user may delete the folder
            // next. Only a write has three holders confirm their copies.
            local_files::upload(store, id, input)?;
            Ok(is_new)
        };
        write().with_context(|| path.display().to_string())
    })
}

pub fn get(store: &Files, run: &Run, folder: &Path, how: &Parallel, json: bool) -> Result<()> {
    let listed = || {
        pages(store, run.prefix()).flat_map(|page| match page {
            Ok(files) => files.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    };
    let (mut count, mut total_bytes) = (0, 0);
    for file in listed() {
        count += 1;
        total_bytes += file?.size;
    }
    if count == 0 {
        return Err(no_such_run(store, run));
    }
    // An ID that cannot be a file's name fails the command, but only after the others are copied.
    let mut unfit = None;
    let files =
        listed().filter_map(|file| match file.map(|file| (path_of(run, file.id()), file)) {
            Ok((Ok(path), file)) => Some(Ok((file.size, (folder.join(path), file)))),
            Ok((_, file)) if is_folder_marker(&file) => None,
            Ok((Err(error), _)) => {
                output::note(format_args!("Left out: {error}"));
                unfit = Some(error);
                None
            }
            Err(error) => Some(Err(error)),
        });
    let outcome = copy_all(files, total_bytes, how, json, |(path, file)| {
        let read = || -> Result<bool> {
            if local_files::is_saved(&file, &path)? {
                return Ok(false);
            }
            let mut reader = run_tasks(store.open(file.id().clone()))?;
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            local_files::download(&mut reader, &path).map(|()| true)
        };
        read().with_context(|| path.display().to_string())
    });
    unfit.map_or(outcome, Err)
}

/// S3 tools mark a folder with an empty object whose name ends with a slash.
fn is_folder_marker(file: &FileInfo) -> bool {
    file.size == 0 && file.id().as_str().ends_with('/')
}

/// Runs `copy`, which says whether it had to copy, on each sized item. Stops at the first failure.
fn copy_all<T>(
    items: impl Iterator<Item = Result<(u64, T)>> + Send,
    total_bytes: u64,
    how: &Parallel,
    json: bool,
    copy: impl Fn(T) -> Result<bool> + Sync,
) -> Result<()> {
    let bar = ProgressBar::new(total_bytes).with_style(ProgressStyle::with_template(BAR)?);
    let items = Mutex::new(Some(items));
    let items = || items.lock().unwrap_or_else(PoisonError::into_inner);
    let (copied, skipped) = (AtomicU64::new(0), AtomicU64::new(0));
    let work = || -> Result<()> {
        let next = || items().as_mut()?.next();
        while let Some((size, item)) = next().transpose()? {
            (if copy(item)? { &copied } else { &skipped }).fetch_add(1, Relaxed);
            bar.inc(size);
        }
        Ok(())
    };
    let outcome = std::thread::scope(|scope| {
        let worker = |_| scope.spawn(|| work().inspect_err(|_| *items() = None));
        let workers: Vec<_> = (0..how.jobs).map(worker).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    });
    bar.finish_and_clear();
    let (copied, skipped) = (copied.into_inner(), skipped.into_inner());
    if outcome.is_err() {
        output::note(format_args!("Stopped after {copied} files. The same command again resumes."));
        return outcome;
    }
    if json {
        return output::json(
            &json!({ "copied": copied, "skipped": skipped, "bytes": total_bytes }),
        );
    }
    let size = DecimalBytes(total_bytes);
    output::line(format_args!("{copied} files copied, {skipped} were there already; {size} in all"))
}

pub fn id_of(run: &Run, path: &Path) -> Result<ChunkId> {
    let wrong = |why: &str| bad_input(format_args!("{}: {why}", path.display()));
    let name = path.to_str().ok_or_else(|| wrong("the name is not UTF-8; rename the file"))?;
    ChunkId::new(&format!("{}{name}", run.prefix())).map_err(|why| wrong(&why.to_string()))
}

/// Any writer chooses IDs, so one must never lead out of the folder.
fn path_of(run: &Run, id: &ChunkId) -> Result<PathBuf> {
    let name = id.as_str().strip_prefix(run.prefix()).unwrap_or_default();
    if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
        return Err(bad_input(format_args!("{id} cannot be a file's name; get it by itself")));
    }
    Ok(name.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_id_leads_out_of_the_folder() {
        let path = |id: &str| path_of(&Run::new("run").unwrap(), &id.parse().unwrap()).ok();
        assert_eq!(path("run/a/..b"), Some("a/..b".into()));
        assert_eq!(["run/../x", "run//etc/x", "run/", "run/a/"].map(path), [const { None }; 4]);
    }
}
