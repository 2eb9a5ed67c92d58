//! `put` and `get` of whole folders: in parallel, with a progress bar, and resumable.
//!
//! A file's path within the folder follows the run in its ID. The same command again resumes: `get`
//! leaves the files that it has already, and `put` comes to those that the cluster has last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_client::{ChunkId, Client, Error, Options, Run};
use chunkcast_console::block_on;
use chunkcast_files::{Entry, FileInfo, Files, Reader, Writer, Written};
use chunkcast_wire::{MAX_CHUNK_BYTES, ServerId, Wait};
use futures_util::future::join_all;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use walkdir::WalkDir;

use crate::connection::run_tasks;
use crate::exit::bad_input;
use crate::listing::{no_such_run, note_retired, pages, unreadable};
use crate::local_files::{self, Look, Stamp};
use crate::output;
use crate::output_folder::{Clash, OutputFolder};

const BAR: &str =
    "{wide_bar} {decimal_bytes}/{decimal_total_bytes}, {decimal_bytes_per_sec}, {eta}";
const USUAL_JOBS: u64 = 16;
/// Each job waits for its file's acknowledgement, so a fast link needs about this many.
const MOST_PUT_JOBS: u64 = 64;
/// What `ulimit` must allow for each job beyond the usual ones, so that the client has its part too.
/// The C library reserves 64 MiB of addresses for each thread.
const ROOM_FOR_A_JOB: [(Resource, u64); 2] = [(Resource::Nofile, 4), (Resource::As, 256 << 20)];

/// Small files need far more in flight than there are jobs, so a job copies a group of them at once.
const MAX_GROUP_FILES: usize = 32;
const MAX_GROUP_BYTES: u64 = 512 << 10;

#[derive(clap::Args)]
pub struct Parallel {
    /// For a folder: how many files at once [default: 16, for put up to 64; 32 times as many small ones]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: Option<u16>,
}

#[derive(PartialEq)]
struct LocalFile {
    id: ChunkId,
    path: PathBuf,
    stamp: Stamp,
}

/// Also finds every name that cannot be an ID, before anything is written.
fn files_in(folder: &Path, run: &Run) -> Result<Vec<LocalFile>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(folder).follow_links(true).sort_by_file_name() {
        let entry = entry.map_err(bad_input)?;
        if chunkcast_sys::Draft::may_have_name(entry.file_name()) {
            let path = entry.path().display();
            return Err(bad_input(format_args!(
                "{path} is from a `get` or an export that has not finished; delete it"
            )));
        } else if entry.file_type().is_file() {
            let stamp = Stamp::of(&entry.metadata().map_err(bad_input)?);
            let id = id_of(run, entry.path().strip_prefix(folder)?)?;
            files.push(LocalFile { id, path: entry.into_path(), stamp });
        } else if !entry.file_type().is_dir() {
            let path = entry.path().display();
            return Err(bad_input(format_args!("{path} is not a plain file; move it away")));
        }
    }
    Ok(files)
}

pub fn put(
    store: &Files,
    options: &Options,
    run: &Run,
    folder: &Path,
    how: &Parallel,
    json: bool,
) -> Result<()> {
    let files = files_in(folder, run)?;
    if files.is_empty() {
        return Err(bad_input(format_args!("{} holds no file; check the path", folder.display())));
    }
    // A source may stall, and a folder may have its first file long before its last.
    let runs = BTreeSet::from_iter(files.iter().filter_map(|file| Run::around(&file.id)));
    let _holds = Vec::from_iter(runs.into_iter().map(|run| store.client().hold(run)));
    let sizes = || files.iter().map(|file| file.stamp.size);
    let held_by_a_job = sizes().max().unwrap_or(0).clamp(1, MAX_CHUNK_BYTES as u64);
    let allowed =
        ROOM_FOR_A_JOB.iter().filter_map(|&(of, each)| Some(getrlimit(of).current? / each));
    let jobs = allowed.fold(options.memory_bytes as u64 / held_by_a_job, u64::min);
    let mut copying = Copying::new(sizes().sum(), how, jobs.clamp(USUAL_JOBS, MOST_PUT_JOBS))?;
    let summary = &copying.summary;
    let looks = Mutex::new(BTreeMap::new());
    for_each(files.iter().map(Ok), &mut copying.jobs, |file| {
        if let Some(look) = Look::ahead(&file.path) {
            lock(&looks).insert(file.id.clone(), look);
        }
        Ok(())
    })?;
    let at_once = AtomicUsize::new(MAX_GROUP_FILES);
    let upload = Upload { store, options, looks: &lock(&looks), summary, at_once };
    let most = if how.jobs.is_some() { 1 } else { MAX_GROUP_FILES.min(files.len() / copying.jobs) };
    let mut turns = BTreeMap::<_, Vec<_>>::new();
    for file in &files {
        turns.entry(turn_of(&file.id)).or_default().push(file);
    }
    let outcome = turns.into_values().try_for_each(|turn| {
        let recorded = Mutex::new(Vec::new());
        let untried = groups(turn.into_iter(), most, |it| it.stamp.size).map(|it| Ok((it, false)));
        for_each(untried, &mut copying.jobs, |(group, is_new)| {
            if !std::mem::replace(is_new, true) {
                let lookups = group.iter().map(|file| store.client().locate(file.id.clone()));
                let mut located = block_on(join_all(lookups)).into_iter();
                let is_recorded = |_: &mut _| located.next().is_some_and(|it| it.is_ok());
                lock(&recorded).extend(group.extract_if(.., is_recorded));
            }
            upload.write(group, true)
        })?;
        // A record does not show that its holders are alive, and the user may delete the folder next.
        // Only a write has three holders confirm their copies.
        let recorded = std::mem::take(&mut *lock(&recorded));
        let groups = groups(recorded.into_iter(), most, |it| it.stamp.size).map(Ok);
        for_each(groups, &mut copying.jobs, |group| upload.write(group, false))
    });
    let outcome = outcome.and_then(|()| match files_in(folder, run)? == files {
        true => Ok(()),
        false => Err(bad_input(format_args!(
            "{} changed while it was read, so not all that it now holds may be stored",
            folder.display()
        ))),
    });
    copying.report(outcome, json)
}

/// Zarr takes an absent chunk for one of fill values, so what names chunks goes last, deepest first.
fn turn_of(id: &ChunkId) -> Option<Reverse<usize>> {
    let (folder, name) = id.as_str().rsplit_once('/')?;
    matches!(name, "zarr.json" | ".zarray" | ".zgroup" | ".zmetadata")
        .then(|| Reverse(folder.matches('/').count()))
}

/// Each has one file at least.
fn groups<T>(
    files: impl Iterator<Item = T>,
    most: usize,
    size: impl Fn(&T) -> u64,
) -> impl Iterator<Item = Vec<T>> {
    let mut files = files.peekable();
    std::iter::from_fn(move || {
        let mut group = vec![files.next()?];
        let mut bytes = size(&group[0]);
        while group.len() < most
            && let Some(file) = files.next_if(|it| bytes + size(it) <= MAX_GROUP_BYTES)
        {
            bytes += size(&file);
            group.push(file);
        }
        Some(group)
    })
}

struct Upload<'a> {
    store: &'a Files,
    options: &'a Options,
    looks: &'a BTreeMap<ChunkId, Look>,
    summary: &'a Summary,
    /// Of one group's files. It falls to 1 for good when a group runs out of time.
    at_once: AtomicUsize,
}

/// Marks the failure of a file that shared the link with others of its group.
#[derive(Debug)]
struct InGroup;

impl std::fmt::Display for InGroup {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a group of small files")
    }
}

impl Upload<'_> {
    /// Leaves in `group` the files that are not written.
    fn write(&self, group: &mut Vec<&LocalFile>, is_new: bool) -> Result<()> {
        while !group.is_empty() {
            let at_once = self.at_once.load(Relaxed).min(group.len());
            let (mut outcomes, mut failure) =
                (self.write_at_once(&group[..at_once])?.into_iter(), None);
            group.retain(|file| match outcomes.next() {
                Some(Ok(written)) => {
                    self.summary.count(written.size, is_new);
                    false
                }
                Some(Err(error)) => {
                    failure.get_or_insert((error, file.path.display().to_string()));
                    true
                }
                None => true,
            });
            match failure {
                Some((error @ (Error::Busy | Error::Unavailable), _)) if at_once > 1 => {
                    self.at_once.store(1, Relaxed);
                    return Err(error).context(InGroup);
                }
                Some((error, path)) => return Err(error).context(path),
                None => {}
            }
        }
        Ok(())
    }

    fn write_at_once(&self, files: &[&LocalFile]) -> Result<Vec<Result<Written, Error>>> {
        let timeout = timeout_for(files.iter().map(|it| it.stamp.size).sum(), self.options);
        let store = Files::new(self.store.client().with_timeout(timeout));
        let read = |LocalFile { id, path, .. }: &&LocalFile| {
            let seen = self.looks.get(id).copied();
            let writer = local_files::open(path)
                .and_then(|input| local_files::read_in(&store, id.clone(), input, seen));
            writer.map(Writer::finish).with_context(|| path.display().to_string())
        };
        Ok(run_tasks(join_all(files.iter().map(read).collect::<Result<Vec<_>>>()?)))
    }
}

/// The user's own limit must not make a file time out. It may be sent to each holder by itself.
pub fn timeout_for(size: u64, options: &Options) -> Duration {
    let bits = 3 * 8 * size.min(MAX_CHUNK_BYTES as u64);
    let to_send =
        Duration::from_millis(options.rate_limit_bits.map_or(0, |rate| 1000 * bits / rate));
    options.timeout.saturating_add(to_send)
}

pub fn get(store: &Files, run: &Run, folder: &Path, how: &Parallel, json: bool) -> Result<()> {
    let listed = || {
        pages(|after| store.list(run.prefix(), after)).flat_map(|page| match page {
            Ok(files) => files.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    };
    let (mut count, mut total_bytes) = (0, 0);
    for entry in listed() {
        count += 1;
        total_bytes += entry?.file().map_or(0, |file| file.size);
    }
    if count == 0 {
        return Err(no_such_run(store, run));
    }
    // An unreadable file, or an ID that cannot be a file's name, fails the command, but only after
    // the others are copied.
    let unfit = Mutex::new(None);
    let leave_out = |error: anyhow::Error| {
        output::note(format_args!("Left out: {error}"));
        *lock(&unfit) = Some(error);
    };
    let output = OutputFolder::new(folder)?;
    let mut copying = Copying::new(total_bytes, how, USUAL_JOBS)?;
    let read = |file: &FileInfo, fetched: Option<Reader>, name: &Path| -> Result<()> {
        let download = |path: &Path| {
            let reader = fetched.map_or_else(|| run_tasks(store.open_listed(&file.record)), Ok);
            local_files::download(&mut reader?, path)
        };
        let was_copied = output.save(
            name,
            |path| local_files::is_saved((file.size, file.digest), path),
            download,
        )?;
        copying.summary.count(file.size, was_copied);
        Ok(())
    };
    let outage = Outage {
        client: store.client(),
        down: Mutex::default(),
        archive_failing_since: Mutex::default(),
    };
    let copy = |entry: &Entry, fetched| -> Result<()> {
        let Some(file) = entry.file().filter(|it| !(outage.hid(it) && outage.hides(it))) else {
            leave_out(unreadable(entry.id()));
            return Ok(());
        };
        match path_of(run, file.id()) {
            Ok(name) => match read(file, fetched, &name) {
                Err(clash) if clash.is::<Clash>() => {
                    leave_out(bad_input(format_args!("{} {clash}; get it by itself", file.id())));
                }
                Err(error) if is_unavailable(&error) && outage.hides(file) => {
                    leave_out(unreadable(file.id()))
                }
                Err(error) if outage.may_be_one_archived_file(&error) => {
                    leave_out(error.context(format!("{} is unreadable in the archive", file.id())));
                }
                Err(error) => {
                    return Err(error.context(output.path_of(&name).display().to_string()));
                }
                Ok(()) => *lock(&outage.archive_failing_since) = None,
            },
            Err(_) if is_folder_marker(file) => {}
            Err(error) => leave_out(error),
        }
        Ok(())
    };
    // A file that fails here is tried again by itself, like all after it.
    let is_crowded = AtomicBool::new(false);
    let fetch = async |entry: &Entry| {
        path_of(run, entry.id()).ok().filter(|name| !output.path_of(name).exists())?;
        store
            .open_listed(&entry.file()?.record)
            .await
            .inspect_err(|_| is_crowded.store(true, Relaxed))
            .ok()
    };
    let most = if how.jobs.is_some() { 1 } else { MAX_GROUP_FILES.min(count / copying.jobs) };
    let size = |entry: &Result<Entry>| entry.iter().flat_map(Entry::file).map(|it| it.size).sum();
    let copy_group = |group: &mut VecDeque<Entry>| {
        let together = group.iter().filter(|_| group.len() > 1 && !is_crowded.load(Relaxed));
        let mut fetched = run_tasks(join_all(together.map(&fetch))).into_iter();
        while let Some(entry) = group.front() {
            copy(entry, fetched.next().flatten())?;
            group.pop_front();
        }
        Ok(())
    };
    let has_links = AtomicBool::new(false);
    let passes_a_link = |entry: &Entry| {
        let passes = path_of(run, entry.id()).is_ok_and(|name| output.passes_a_link(&name));
        has_links.fetch_or(passes, Relaxed);
        passes
    };
    let mut copy_all = |linked: bool| {
        let wanted = listed().filter(|it| it.iter().all(|entry| passes_a_link(entry) == linked));
        let groups = groups(wanted, most, size).map(Result::<VecDeque<_>>::from_iter);
        for_each_or_skip(groups, &mut copying.jobs, copy_group, |group, error| {
            let entry = group.pop_front_if(|_| is_unavailable(error) && outage.ask());
            entry.map(|it| leave_out(unreadable(it.id()))).is_some()
        })
    };
    let outcome = copy_all(false)
        .and_then(|()| if has_links.load(Relaxed) { copy_all(true) } else { Ok(()) })
        .and_then(|()| output.sync());
    copying.report(outcome, json)?;
    note_retired(store.client(), run.prefix())?;
    lock(&unfit).take().map_or(Ok(()), Err)
}

fn is_unavailable(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&Error::Unavailable)
}

/// Spares each file whose holders are all down the wait for its timeout.
struct Outage<'a> {
    client: &'a Client,
    down: Mutex<BTreeSet<ServerId>>,
    /// When an archive first failed after the last file that was saved.
    archive_failing_since: Mutex<Option<Instant>>,
}

impl Outage<'_> {
    /// Returns whether the cluster has answered.
    fn ask(&self) -> bool {
        let status = block_on(self.client.status()).ok().filter(|it| it.leader.is_some());
        let down = status.iter().flat_map(|it| &it.servers).filter(|it| !it.up);
        *lock(&self.down) = down.map(|it| it.member.location.server).collect();
        status.is_some()
    }

    /// As of the last question.
    fn hid(&self, file: &FileInfo) -> bool {
        let down = lock(&self.down);
        file.record.placement.servers().iter().all(|it| down.contains(it))
    }

    fn hides(&self, file: &FileInfo) -> bool {
        self.ask() && self.hid(file)
    }

    /// An archive that has only failed for a whole timeout is taken to be out of reach.
    fn may_be_one_archived_file(&self, error: &anyhow::Error) -> bool {
        error.downcast_ref() == Some(&Error::Waiting(Wait::Archive))
            && lock(&self.archive_failing_since).get_or_insert_with(Instant::now).elapsed()
                < self.client.timeout()
    }
}

/// S3 tools mark a folder with an empty object whose name ends with a slash.
fn is_folder_marker(file: &FileInfo) -> bool {
    file.size == 0 && file.id().as_str().ends_with('/')
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs `work` on each item, `jobs` at once, until one fails for good.
///
/// Jobs share a link while each one's timeout runs, so they can make each other fail. Such failures
/// are repeated with fewer jobs, until an item fails although it had the link to itself.
fn for_each<T: Send>(
    items: impl Iterator<Item = Result<T>> + Send,
    jobs: &mut usize,
    work: impl Fn(&mut T) -> Result<()> + Sync,
) -> Result<()> {
    for_each_or_skip(items, jobs, work, |_, _| false)
}

/// The same, but it goes on with all its jobs if `skip` takes out of that item what has failed.
fn for_each_or_skip<T: Send>(
    mut items: impl Iterator<Item = Result<T>> + Send,
    jobs: &mut usize,
    work: impl Fn(&mut T) -> Result<()> + Sync,
    skip: impl Fn(&mut T, &anyhow::Error) -> bool,
) -> Result<()> {
    let all_jobs = *jobs;
    let is_overload = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(Error::Busy | Error::Unavailable))
    };
    // This starts the threads for tasks, before the jobs can take all that are allowed.
    run_tasks(async {});
    let mut again = Vec::new();
    loop {
        let waiting = std::iter::from_fn(|| again.pop().map(Ok).or_else(|| items.next()));
        let (waiting, done) = (Mutex::new(Some(waiting)), AtomicU64::new(0));
        let next = || lock(&waiting).as_mut()?.next();
        let worker = || {
            while let Some(mut item) = next().transpose().map_err(|error| (None, error))? {
                if let Err(error) = work(&mut item) {
                    return Err((Some(item), error));
                }
                done.fetch_add(1, Relaxed);
            }
            Ok(())
        };
        let failures: Vec<_> = std::thread::scope(|scope| {
            let job = || worker().inspect_err(|_| *lock(&waiting) = None).err();
            // This thread has a job too, so the work gets done however few others can start.
            let start = |_| std::thread::Builder::new().spawn_scoped(scope, job).ok();
            let others = Vec::from_iter((1..*jobs).map_while(start)).into_iter();
            job()
                .into_iter()
                .chain(others.filter_map(|it| it.join().expect("a job panicked")))
                .collect()
        });
        let done = done.into_inner();
        let was_alone = done == 0 && matches!(&failures[..], [(_, it)] if !it.is::<InGroup>());
        if failures.is_empty() {
            return Ok(());
        }
        *jobs = if done == 0 { 1 } else { jobs.div_ceil(2) };
        for (item, error) in failures {
            let Some(mut item) = item.filter(|_| is_overload(&error)) else { return Err(error) };
            if was_alone {
                if !skip(&mut item, &error) {
                    return Err(error);
                }
                *jobs = all_jobs;
            }
            again.push(item);
        }
    }
}

struct Copying {
    jobs: usize,
    total_bytes: u64,
    summary: Summary,
}

struct Summary {
    bar: ProgressBar,
    copied: AtomicU64,
    skipped: AtomicU64,
}

impl Summary {
    fn count(&self, size: u64, was_copied: bool) {
        (if was_copied { &self.copied } else { &self.skipped }).fetch_add(1, Relaxed);
        self.bar.inc(size);
    }
}

impl Copying {
    fn new(total_bytes: u64, how: &Parallel, default_jobs: u64) -> Result<Copying> {
        let bar = ProgressBar::new(total_bytes).with_style(ProgressStyle::with_template(BAR)?);
        let summary = Summary { bar, copied: AtomicU64::new(0), skipped: AtomicU64::new(0) };
        Ok(Copying {
            jobs: how.jobs.map_or(default_jobs as usize, usize::from),
            total_bytes,
            summary,
        })
    }

    fn report(self, outcome: Result<()>, json: bool) -> Result<()> {
        let Copying { total_bytes, summary: Summary { bar, copied, skipped }, .. } = self;
        bar.finish_and_clear();
        let (copied, skipped) = (copied.into_inner(), skipped.into_inner());
        let files = output::count(copied, "file");
        if outcome.is_err() {
            output::note(format_args!("Stopped after {files}. The same command again resumes."));
            return outcome;
        }
        if json {
            return output::json(
                &json!({ "copied": copied, "skipped": skipped, "bytes": total_bytes }),
            );
        }
        let size = DecimalBytes(total_bytes);
        output::line(format_args!("{files} copied, {skipped} there already; {size} in all"))
    }
}

pub fn id_of(run: &Run, path: &Path) -> Result<ChunkId> {
    let wrong = |why: &str| bad_input(format_args!("{}: {why}", path.display()));
    let name = path.to_str().ok_or_else(|| wrong("the name is not UTF-8; rename the file"))?;
    ChunkId::new(&format!("{}{name}", run.prefix())).map_err(|why| wrong(&why.to_string()))
}

/// Any writer chooses IDs, so one must never lead out of the folder.
fn path_of(run: &Run, id: &ChunkId) -> Result<PathBuf> {
    let name = id.as_str().strip_prefix(run.prefix()).unwrap_or_default();
    if !is_file_name(name) {
        return Err(bad_input(format_args!("{id} cannot be a file's name; get it by itself")));
    }
    Ok(name.into())
}

pub fn is_file_name(name: &str) -> bool {
    !name.split('/').any(|part| matches!(part, "" | "." | ".."))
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

    #[test]
    fn items_that_fail_for_overload_are_repeated_with_fewer_jobs() {
        let (all_began, done) = (std::sync::Barrier::new(16), Mutex::new(BTreeSet::new()));
        let (mut jobs, items) = (16, (0..100).map(|n| Ok((n, n < 16))));
        let outcome = for_each(items, &mut jobs, |(n, is_crowded)| {
            if std::mem::take(is_crowded) {
                all_began.wait();
                return Err(Error::Busy.into());
            }
            assert!(lock(&done).insert(*n));
            Ok(())
        });
        assert!(outcome.is_ok() && jobs == 1 && lock(&done).len() == 100);
    }

    #[test]
    fn a_cluster_that_takes_nothing_is_tried_only_once_more() {
        let tries = AtomicU64::new(0);
        let outcome = for_each((0..100).map(Ok), &mut 16, |_| {
            tries.fetch_add(1, Relaxed);
            Err(Error::Busy.into())
        });
        assert!(outcome.is_err() && tries.into_inner() <= 17);
    }
}
