//! Watches how much space the servers' folders take.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// With many servers a walk is slow. The pauses then grow, so that the walks never take more than
/// a twentieth of one core from the cluster that is being measured.
const PAUSE_PER_WALK: u32 = 20;

/// A thread that walks some folders again and again.
pub struct SpaceMeter {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<u64>,
}

impl SpaceMeter {
    /// The folders need not exist yet.
    pub fn start(folders: Vec<PathBuf>) -> SpaceMeter {
        let (stop, stopped) = mpsc::channel();
        let walk = move || folders.iter().map(|folder| allocated_bytes(folder)).sum::<u64>();
        let thread = std::thread::spawn(move || {
            let mut most = 0;
            loop {
                let began = Instant::now();
                most = walk().max(most);
                let pause = SHORTEST_PAUSE.max(began.elapsed() * PAUSE_PER_WALK);
                if stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                    return walk().max(most);
                }
            }
        });
        SpaceMeter { stop, thread }
    }

    /// The most bytes that any walk found.
    pub fn stop(self) -> Option<u64> {
        drop(self.stop);
        self.thread.join().ok()
    }
}

/// Counts blocks, so preallocated space is included and holes are not. Files may vanish meanwhile.
fn allocated_bytes(folder: &Path) -> u64 {
    let of_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => allocated_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(of_entry).sum()
}
