//! Which files the running programs have mapped for writing, as far as `/proc` shows.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};
use std::{fs, process, ptr};

/// Whether a program that we may look into has this file mapped so that it can write to it.
pub fn is_mapped_for_writing(file: RawFd) -> bool {
    let shared = shared_mappings();
    let Some(file) = name_in_maps(file) else { return false };
    shared.iter().any(|it| it.file == file && it.may_write())
}

/// One line of `/proc/PID/maps`.
#[derive(Clone, PartialEq)]
struct Mapping {
    task: u32,
    start: usize,
    is_writable: bool,
    is_shared: bool,
    /// A device and an inode.
    file: (String, u64),
}

impl Mapping {
    fn parse(task: u32, line: &str) -> Option<Mapping> {
        let mut fields = line.split(' ');
        let ((start, _), access) = (fields.next()?.split_once('-')?, fields.next()?);
        Some(Mapping {
            task,
            start: usize::from_str_radix(start, 16).ok()?,
            is_writable: access.contains('w'),
            is_shared: access.ends_with('s'),
            file: (fields.nth(1)?.to_owned(), fields.next()?.parse().ok()?),
        })
    }

    /// A writer may protect its mapping between writes. It then still has the flag "may write".
    fn may_write(&self) -> bool {
        let has_flag = || {
            let details = fs::read(format!("/proc/{}/smaps", self.task)).ok()?;
            let details = String::from_utf8_lossy(&details);
            let is_own = |line| Mapping::parse(self.task, line).is_some_and(|it| it == *self);
            let mut lines = details.lines().skip_while(|line| !is_own(line));
            Some(lines.find(|line| line.starts_with("VmFlags:"))?.contains(" mw"))
        };
        self.is_writable || has_flag().unwrap_or(false)
    }
}

/// On overlayfs, the numbers in a map need not be those that `stat` gives. They depend on the
/// layers and on the kernel, so this maps the file and looks how that is listed.
fn name_in_maps(file: RawFd) -> Option<(String, u64)> {
    // SAFETY: the kernel chooses a free address, and nothing touches the memory.
    let start =
        unsafe { libc::mmap(ptr::null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, file, 0) };
    if start == libc::MAP_FAILED {
        return None;
    }
    let maps = fs::read("/proc/self/maps");
    // SAFETY: it was mapped just above, and nothing refers to it.
    unsafe { libc::munmap(start, 1) };
    let maps = String::from_utf8_lossy(maps.as_ref().ok()?);
    let mut mappings = maps.lines().filter_map(|line| Mapping::parse(0, line));
    Some(mappings.find(|it| it.start == start as usize)?.file)
}

/// The result of a search that began after this call did. Threads that wait for one share the next.
fn shared_mappings() -> Vec<Mapping> {
    static SEARCHES_BEGUN: AtomicU64 = AtomicU64::new(0);
    static LATEST: Mutex<(u64, Vec<Mapping>)> = Mutex::new((0, Vec::new()));
    static OWNER: AtomicU32 = AtomicU32::new(0);
    // A forked child may have inherited the lock from a thread that will never release it.
    if OWNER.compare_exchange(0, process::id(), SeqCst, SeqCst).is_err_and(|it| it != process::id())
    {
        return search();
    }
    let too_early = SEARCHES_BEGUN.load(SeqCst);
    let mut latest = LATEST.lock().unwrap_or_else(PoisonError::into_inner);
    if latest.0 <= too_early {
        *latest = (SEARCHES_BEGUN.fetch_add(1, SeqCst) + 1, search());
    }
    latest.1.clone()
}

fn search() -> Vec<Mapping> {
    let read = |task| Some((task, fs::read(format!("/proc/{task}/maps")).ok()?));
    let mut found = Vec::new();
    for process in numbers_in("/proc") {
        // The map of a thread that has ended is empty, even if it was the first and others run on.
        let threads = || numbers_in(&format!("/proc/{process}/task")).filter(|&it| it != process);
        let maps = match read(process) {
            Some((_, maps)) if maps.is_empty() => {
                threads().filter_map(read).find(|it| !it.1.is_empty())
            }
            maps => maps,
        };
        let Some((task, maps)) = maps else { continue };
        let maps = String::from_utf8_lossy(&maps);
        found.extend(
            maps.lines().filter_map(|it| Mapping::parse(task, it)).filter(|it| it.is_shared),
        );
    }
    found
}

fn numbers_in(folder: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
