//! Standard error, for a command that cannot wait for it.
//!
//! It may be a file on a disk that hangs, a pipe that nobody reads, or a terminal that is paused.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

/// Further lines are left out and counted.
const MAX_QUEUED_LINES: usize = 4096;

static QUEUE: OnceLock<SyncSender<Item>> = OnceLock::new();
static LEFT_OUT: AtomicU64 = AtomicU64::new(0);

enum Item {
    Line(Vec<u8>),
    /// Is dropped when all before it is written.
    Mark(SyncSender<()>),
}

/// Each write must be whole lines.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            None => io::stderr().write_all(line)?,
            Some(queue) => {
                let is_full = queue.try_send(Item::Line(line.into())).is_err();
                LEFT_OUT.fetch_add(is_full.into(), Relaxed);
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
    let (queue, items) = sync_channel(MAX_QUEUED_LINES);
    thread::Builder::new().name("log".into()).spawn(move || {
        for item in items {
            let left_out = LEFT_OUT.swap(0, Relaxed);
            if left_out > 0 {
                let _ = writeln!(io::stderr(), "The log was behind, and lacks {left_out} lines.");
            }
            match item {
                Item::Line(line) => drop(io::stderr().write_all(&line)),
                Item::Mark(mark) => drop(mark),
            }
        }
    })?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Returns when every line so far is written.
pub fn drain() {
    if let Some(queue) = QUEUE.get() {
        let (mark, reached) = sync_channel(0);
        let _ = queue.send(Item::Mark(mark));
        let _ = reached.recv();
    }
}
