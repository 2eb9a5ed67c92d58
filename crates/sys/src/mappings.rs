//! Which files the running programs have mapped for writing, as far as `/proc` shows.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;
use std::{fs, process, ptr, thread};

/// A look into a program is given up after this many waits. They are counted, so that a pause of our
/// own uses up only one.
const MAX_WAITS: usize = 100;
const WAIT: Duration = Duration::from_millis(20);

/// Whether a program that we may look into has this file mapped so that it can write to it.
pub fn is_mapped_for_writing(file: RawFd) -> bool {
    let searches = Searches::of_this_process();
    let too_early = searches.begun.load(SeqCst);
    let Some((own, identity)) = own_mapping(file) else { return false };
    let mut latest = searches.latest.lock().unwrap_or_else(PoisonError::into_inner);
    // It must have begun after this call did. Threads that wait for one search share the next.
    if latest.number <= too_early {
        latest.number = searches.begun.fetch_add(1, SeqCst) + 1;
        let processes = numbers_in("/proc").map(|process| (process, process)).collect();
        latest.shared = latest.look_into(processes, shared_mappings).concat();
    }
    let alike = latest.shared.iter().filter(|it| it.file == own.file);
    let alike = alike.filter(|it| !it.is_of_another_file(file, &own));
    let alike = alike.filter(|it| !it.is_of_another_deleted_file(identity));
    let alike = alike.map(|it| (it.task, it.clone())).collect();
    latest.has_writer(alike)
}

/// One line of `/proc/PID/maps`.
#[derive(Clone)]
struct Mapping {
    task: u32,
    start: usize,
    end: usize,
    is_writable: bool,
    is_shared: bool,
    /// A device and an inode.
    file: (String, u64),
    path: String,
}

impl Mapping {
    fn parse(task: u32, line: &str) -> Option<Mapping> {
        let mut fields = line.splitn(6, ' ');
        let ((start, end), access) = (fields.next()?.split_once('-')?, fields.next()?);
        Some(Mapping {
            task,
            start: usize::from_str_radix(start, 16).ok()?,
            end: usize::from_str_radix(end, 16).ok()?,
            is_writable: access.contains('w'),
            is_shared: access.ends_with('s'),
            file: (fields.nth(1)?.to_owned(), fields.next()?.parse().ok()?),
            path: fields.next().unwrap_or("").trim_start().to_owned(),
        })
    }

    /// Two files on overlayfs can have the same numbers in a map: those of two layers, or two hard
    /// links of which one was copied up. `stat` tells them apart, if the path leads us to the file.
    fn is_of_another_file(&self, file: RawFd, own: &Mapping) -> bool {
        let mounts = |task: &str| fs::read_link(format!("/proc/{task}/ns/mnt")).ok();
        let identity = |path: &str| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let both = || identity(&self.path).zip(identity(&format!("/proc/self/fd/{file}")));
        self.path != own.path
            && mounts(&self.task.to_string()) == mounts("self")
            && both().is_some_and(|(theirs, ours)| theirs != ours)
    }

    fn is_of_another_deleted_file(&self, own: Option<(u64, u64)>) -> bool {
        self.path.ends_with(" (deleted)")
            && own.is_some_and(|own| self.identity().is_some_and(|it| it != own))
    }

    /// What `stat` says of the file, even if it has no name. Only root is told.
    fn identity(&self) -> Option<(u64, u64)> {
        let Mapping { task, start, end, .. } = self;
        let file = fs::metadata(format!("/proc/{task}/map_files/{start:x}-{end:x}")).ok()?;
        Some((file.dev(), file.ino()))
    }

    /// A writer may protect its mapping between writes. It then still has the flag "may write".
    fn may_write(&self) -> bool {
        let has_flag = || {
            let details = fs::read(format!("/proc/{}/smaps", self.task)).ok()?;
            let details = String::from_utf8_lossy(&details);
            let is_own =
                |line| Mapping::parse(self.task, line).is_some_and(|it| it.start == self.start);
            let mut lines = details.lines().skip_while(|line| !is_own(line));
            Some(lines.find(|line| line.starts_with("VmFlags:"))?.contains(" mw"))
        };
        self.is_writable || has_flag().unwrap_or(false)
    }
}

/// On overlayfs, the numbers in a map need not be those that `stat` gives. They depend on the
/// layers and on the kernel, so this maps the file and looks how that is listed.
fn own_mapping(file: RawFd) -> Option<(Mapping, Option<(u64, u64)>)> {
    // SAFETY: the kernel chooses a free address, and nothing touches the memory.
    let start =
        unsafe { libc::mmap(ptr::null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, file, 0) };
    if start == libc::MAP_FAILED {
        return None;
    }
    let maps = fs::read("/proc/self/maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let mut mappings = maps.lines().filter_map(|line| Mapping::parse(process::id(), line));
    let own = mappings.find(|it| it.start == start as usize).map(|it| (it.clone(), it.identity()));
    // SAFETY: it was mapped just above, and nothing refers to it.
    unsafe { libc::munmap(start, 1) };
    own
}

#[derive(Default)]
struct Searches {
    process: u32,
    begun: AtomicU64,
    latest: Mutex<Search>,
}

#[derive(Default)]
struct Search {
    number: u64,
    shared: Vec<Mapping>,
    /// The tasks in which a look has stuck, for as long as it does. So each costs one wait and one thread.
    hung: Vec<(u32, Weak<()>)>,
}

impl Searches {
    /// A forked child starts anew, since it may inherit a lock from a thread that it does not have.
    fn of_this_process() -> &'static Searches {
        static CURRENT: AtomicPtr<Searches> = AtomicPtr::new(ptr::null_mut());
        // SAFETY: it is null, or points to a value that is never freed or moved.
        let current = unsafe { CURRENT.load(SeqCst).as_ref() };
        current.filter(|it| it.process == process::id()).unwrap_or_else(|| {
            let new = &*Box::leak(Box::new(Searches { process: process::id(), ..<_>::default() }));
            CURRENT.store(ptr::from_ref(new).cast_mut(), SeqCst);
            new
        })
    }
}

impl Search {
    /// These are known to map the file. One that cannot be looked into in time counts as a writer: the
    /// details of a program with much memory take seconds to read.
    fn has_writer(&mut self, mappings: VecDeque<(u32, Mapping)>) -> bool {
        let count = mappings.len();
        let verdicts = self.look_into(mappings, Mapping::may_write);
        verdicts.len() < count || verdicts.contains(&true)
    }

    /// Looks at each task's item in another thread. A task that hangs with its map locked, as on a dead
    /// file server, blocks whoever reads that. It is left out, like one that is hidden.
    fn look_into<T: Clone + Send + 'static, R: Send + 'static>(
        &mut self,
        mut items: VecDeque<(u32, T)>,
        look: fn(&T) -> R,
    ) -> Vec<R> {
        self.hung.retain(|(_, thread)| thread.strong_count() > 0);
        let mut results = Vec::new();
        loop {
            items.retain(|(task, _)| self.hung.iter().all(|(hung, _)| hung != task));
            if items.is_empty() {
                return results;
            }
            let ((sender, receiver), runs, own) = (mpsc::channel(), Arc::new(()), items.clone());
            let thread = Arc::downgrade(&runs);
            let work = move || {
                let _runs = runs;
                own.iter().all(|(_, item)| sender.send(look(item)).is_ok())
            };
            if thread::Builder::new().spawn(work).is_err() {
                results.extend(items.iter().map(|(_, item)| look(item)));
                return results;
            }
            while let Some((task, _)) = items.pop_front() {
                let mut waits = (0..MAX_WAITS).map(|_| receiver.recv_timeout(WAIT));
                let Some(Ok(result)) =
                    waits.find(|it| !matches!(it, Err(RecvTimeoutError::Timeout)))
                else {
                    self.hung.push((task, thread));
                    break;
                };
                results.push(result);
            }
        }
    }
}

fn shared_mappings(&process: &u32) -> Vec<Mapping> {
    let read = |task| Some((task, fs::read(format!("/proc/{task}/maps")).ok()?));
    // The map of a thread that has ended is empty, even if it was the first and others run on.
    let threads = || numbers_in(&format!("/proc/{process}/task")).filter(|&it| it != process);
    let maps = match read(process) {
        Some((_, maps)) if maps.is_empty() => {
            threads().filter_map(read).find(|it| !it.1.is_empty())
        }
        maps => maps,
    };
    let (task, maps) = maps.unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    maps.lines().filter_map(|it| Mapping::parse(task, it)).filter(|it| it.is_shared).collect()
}

fn numbers_in(folder: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_known_mapping_counts_as_a_writer_if_a_look_into_its_program_has_stuck() {
        let task = process::id();
        let mapping = |access| {
            let line = format!("1000-2000 {access} 00000000 00:2a 7 /frames");
            VecDeque::from([(task, Mapping::parse(task, &line).unwrap())])
        };
        assert!(!Search::default().has_writer(mapping("r--s")));
        let look = Arc::new(());
        let mut search = Search { hung: vec![(task, Arc::downgrade(&look))], ..Search::default() };
        assert!(search.has_writer(mapping("rw-s")));
        assert!(search.has_writer(mapping("r--s")));
        assert!(!search.has_writer(VecDeque::new()));
    }
}
