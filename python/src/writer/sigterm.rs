//! `multiprocessing` ends its children with SIGTERM, even when a `Pool` block ends well. A child
//! that has no handler of its own first sends its writers' frames and its workers' acknowledgements,
//! and then dies of the signal.
//!
//! A handler in Python would not do: only the main thread can set one, and it never runs while that
//! thread is stuck in compiled code, so `terminate` could hang.
#![allow(unsafe_code)]

use std::io::{self, PipeReader, Read, Write};
use std::os::fd::IntoRawFd;
use std::sync::atomic::{AtomicI32, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{mem, process, ptr, thread};

use pyo3::Python;

use super::Shared;
use crate::link::{PerProcess, lock};
use crate::worker::Membership;

const CHECK_WRITERS_EVERY: Duration = Duration::from_millis(5);

type Writers = Mutex<Vec<Weak<Shared>>>;
type Workers = Mutex<Vec<Weak<Membership>>>;

static WRITERS: PerProcess<Writers> = PerProcess::new();
static WORKERS: PerProcess<Workers> = PerProcess::new();
/// The process whose thread reads from [`PIPE`]. A forked child inherits only the handler.
static WATCHED_PROCESS: AtomicU32 = AtomicU32::new(0);
static PIPE: AtomicI32 = AtomicI32::new(-1);

pub(super) fn watch(py: Python<'_>, writer: &Arc<Shared>) -> io::Result<()> {
    let writers = WRITERS.get(py);
    lock(&writers).retain(|writer| writer.strong_count() > 0);
    lock(&writers).push(Arc::downgrade(writer));
    install(py)
}

pub fn watch_worker(py: Python<'_>, worker: &Arc<Membership>) -> io::Result<()> {
    let workers = WORKERS.get(py);
    lock(&workers).retain(|worker| worker.strong_count() > 0);
    lock(&workers).push(Arc::downgrade(worker));
    install(py)
}

fn install(py: Python<'_>) -> io::Result<()> {
    let (writers, workers) = (WRITERS.get(py), WORKERS.get(py));
    let handler = on_sigterm as extern "C" fn(i32) as libc::sighandler_t;
    // SAFETY: zeros are a valid action, and the call only fills it in.
    let mut action = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGTERM, ptr::null(), &mut action);
        action
    };
    let is_the_programs = ![libc::SIG_DFL, handler].contains(&action.sa_sigaction);
    if is_the_programs || WATCHED_PROCESS.load(SeqCst) == process::id() {
        return Ok(());
    }
    let (signals, pipe) = io::pipe()?;
    thread::Builder::new()
        .name("sigterm".into())
        .spawn(move || finish(signals, &writers, &workers))?;
    PIPE.store(pipe.into_raw_fd(), SeqCst);
    WATCHED_PROCESS.store(process::id(), SeqCst);
    action.sa_sigaction = handler;
    // The handler runs once, so the next SIGTERM kills.
    action.sa_flags = libc::SA_RESETHAND | libc::SA_RESTART;
    // SAFETY: the handler makes only calls that are safe in one.
    unsafe { libc::sigaction(libc::SIGTERM, &action, ptr::null_mut()) };
    Ok(())
}

extern "C" fn on_sigterm(_: i32) {
    let is_watched = WATCHED_PROCESS.load(SeqCst) == process::id();
    // SAFETY: it writes one byte of a constant.
    if !is_watched || unsafe { libc::write(PIPE.load(SeqCst), c"".as_ptr().cast(), 1) } != 1 {
        die();
    }
}

fn die() {
    // SAFETY: neither call touches memory.
    unsafe { libc::kill(libc::getpid(), libc::SIGTERM) };
}

fn finish(mut signals: PipeReader, writers: &Writers, workers: &Workers) {
    if signals.read_exact(&mut [0]).is_err() {
        return;
    }
    // The list stays locked, so that no new writer takes a frame.
    let list = lock(writers);
    let writers = Vec::from_iter(list.iter().filter_map(Weak::upgrade).map(|writer| {
        let mut buffer = writer.lock();
        buffer.is_terminating = true;
        let handed_back = buffer.failures() - buffer.failed.len() as u64;
        drop(buffer);
        (writer, handed_back)
    }));
    for (writer, handed_back) in writers {
        while writer.lock().pending > 0 {
            thread::sleep(CHECK_WRITERS_EVERY);
        }
        // A frame that was handed back meanwhile counts too, since its thread is cut short.
        let lost = writer.lock().failures() - handed_back;
        if lost > 0 {
            let words =
                format!("chunkcast: a terminated writer DROPPED {lost} unacknowledged frames\n");
            // There is nobody else to tell.
            let _ = io::stderr().write_all(words.as_bytes());
        }
    }
    lock(workers).iter().filter_map(Weak::upgrade).for_each(|worker| worker.end());
    die();
}
