//! Standard error, for a command that cannot wait for it.
//!
//! It may be a file on a disk that hangs, a pipe that nobody reads, or a terminal that is paused.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

/// Further lines are left out and counted.
const MAX_QUEUED_LINES: usize = 4096;
/// A process that is ending gives its last lines up once standard error has taken none for this long.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(1);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static LEFT_OUT: AtomicU64 = AtomicU64::new(0);
static QUEUED: AtomicU64 = AtomicU64::new(0);
static WRITTEN: AtomicU64 = AtomicU64::new(0);

/// Each write must be whole lines.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            None => io::stderr().write_all(line)?,
            Some(queue) => {
                let count = if queue.try_send(line.into()).is_ok() { &QUEUED } else { &LEFT_OUT };
                count.fetch_add(1, Relaxed);
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// From now on only a thread of its own waits for standard error.
pub fn write_in_background() -> io::Result<()> {
    let (queue, lines) = sync_channel::<Vec<u8>>(MAX_QUEUED_LINES);
    thread::Builder::new().name("log".into()).spawn(move || {
        for line in lines {
            let left_out = LEFT_OUT.swap(0, Relaxed);
            if left_out > 0 {
                let _ = writeln!(io::stderr(), "The log was behind, and lacks {left_out} lines.");
            }
            let _ = io::stderr().write_all(&line);
            WRITTEN.fetch_add(1, Relaxed);
        }
    })?;
    QUEUE.get_or_init(|| queue);
    // The usual report would wait for standard error, and so keep a server from its abort.
    std::panic::set_hook(Box::new(|panic| {
        let mut report = format!("thread '{}' {panic}\n", thread::current().name().unwrap_or(""));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            report += &backtrace.to_string();
        }
        let _ = Log.write_all(report.as_bytes());
        drain();
    }));
    Ok(())
}

/// Returns when every line so far is written, or standard error has stalled.
pub fn drain() {
    let (goal, mut last, mut waited) = (QUEUED.load(Relaxed), 0, Duration::ZERO);
    while waited < PATIENCE {
        let written = WRITTEN.load(Relaxed);
        if written >= goal {
            return;
        }
        thread::sleep(LOOK_EVERY);
        waited = if written == last { waited + LOOK_EVERY } else { Duration::ZERO };
        last = written;
    }
}
