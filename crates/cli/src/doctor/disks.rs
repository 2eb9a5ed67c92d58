//! The servers' space and failed disks, and how long an fsync takes: in a folder of this machine, and on the servers.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use chunkcast_admin::status::FailedDisks;
use chunkcast_admin::status::space::ClusterSpace;
use chunkcast_wire::Vitals;

use super::{Finding, some_of};

/// A write waits for three fsyncs in a row: the chunk's, the log's and the note's. Above this they
/// take most of 100 ms.
const SLOW_FSYNC_MS: f64 = 25.0;
/// This includes the wait behind other chunks.
const SLOW_STORE_MS: f64 = 100.0;
const WRITES_MAX: usize = 32;
const TIME_MAX: Duration = Duration::from_secs(2);
const TMPFS_MAGIC: u32 = 0x0102_1994;
const REMEDY: &str = "Use an SSD with power-loss protection, and let nothing else write to it.";

/// Space is short below this fraction of the capacity.
const LOW_SPACE_SHARE: u64 = 10;

/// Nothing, if no server has answered.
pub fn space(vitals: &[Vitals]) -> Option<Finding> {
    let working = vitals.iter().filter(|it| it.working_disks > 0);
    let mut spaces = working.filter_map(|it| Some((it.server, it.space?))).peekable();
    spaces.peek()?;
    let space = ClusterSpace::new(spaces);
    let is_low = space.total.free_bytes < space.total.capacity_bytes / LOW_SPACE_SHARE;
    let remedy = "Retire runs that are no longer needed, or add servers or disks.";
    let found = match some_of(&space.full).filter(|_| space.full.len() > 1) {
        Some(names) => format!("{space}; full: {names}"),
        None => space.to_string(),
    };
    Some(if space.is_full() {
        Finding::failed("space", found, remedy)
    } else if is_low || !space.full.is_empty() {
        Finding::warning("space", found, remedy)
    } else {
        Finding::ok("space", found)
    })
}

/// Nothing, while every disk is in use.
pub fn failed(vitals: &[Vitals]) -> Option<Finding> {
    let remedy = "That server's log names the disk. See \"A disk is dead\" in the runbooks.";
    Some(Finding::failed("disks", FailedDisks::new(vitals).describe()?, remedy))
}

/// Nothing, until the servers have stored something.
pub fn of_servers(vitals: &[Vitals]) -> Option<Finding> {
    let medians =
        vitals.iter().filter_map(|it| Some((it, it.ingest.until_stored.quantile_ms(0.5)?)));
    let worst = medians.clone().map(|(_, ms)| ms).reduce(f64::max)?;
    let found = format!("the slowest server's median time to store a chunk is {worst:.0} ms");
    Some(match some_of(medians.filter(|&(_, ms)| ms > SLOW_STORE_MS).map(|(it, _)| it.server)) {
        Some(names) => Finding::warning("disks", format!("{found}; slow: {names}"), REMEDY),
        None => Finding::ok("disks", found),
    })
}

pub fn of_folder(folder: &Path) -> Finding {
    let name = folder.display();
    if rustix::fs::statfs(folder).is_ok_and(|it| it.f_type as u32 == TMPFS_MAGIC) {
        let found = format!("{name} is in memory, where fsync keeps nothing");
        return Finding::warning("fsync", found, "Keep real data on a disk.");
    }
    let times = median_ms(folder, 4096).and_then(|it| Ok((it, median_ms(folder, 1_000_000)?)));
    let (small, large) = match times {
        Ok(times) => times,
        Err(error) => {
            let remedy = "Check the path, the free space, and that this user may write there.";
            return Finding::failed("fsync", format!("cannot write in {name}: {error}"), remedy);
        }
    };
    let found = format!("{name} takes {small:.1} ms for 4 kB, and {large:.1} ms for 1 MB");
    match small.max(large) > SLOW_FSYNC_MS {
        true => Finding::warning("fsync", found, REMEDY),
        false => Finding::ok("fsync", found),
    }
}

fn median_ms(folder: &Path, size: usize) -> io::Result<f64> {
    let (mut file, mut bytes) = (tempfile::tempfile_in(folder)?, vec![0; size]);
    rand::fill(&mut bytes[..]);
    let mut times = Vec::new();
    while times.len() < WRITES_MAX && times.iter().sum::<Duration>() < TIME_MAX {
        let start = Instant::now();
        file.write_all(&bytes).and_then(|()| file.sync_data())?;
        times.push(start.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2].as_secs_f64() * 1e3)
}
