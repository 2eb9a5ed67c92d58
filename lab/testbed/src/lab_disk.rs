//! The disk of a local server, and the two files through which other processes reach it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use chunkcast_disk::faulty::{FaultyDisk, Knobs};
use chunkcast_disk::{Disk, RealDisk};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use signal_hook::iterator::Signals;

use crate::discarding_disk::DiscardingDisk;
use crate::process::Slot;
use crate::{Plan, json_file};

/// Tells a server to read its [`Condition`] again. One that is still starting ignores this signal,
/// where SIGUSR1 would end it.
const REREAD: Signal = Signal::URG;
/// How far [`bytes_written`] may lag, and so how much a killed server may have left uncounted.
pub const METER_LAG: Duration = Duration::from_millis(100);

/// What ails a disk. It outlasts the server's restarts, as a real ailment would.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    /// The share of normal speed.
    pub slow: Option<f64>,
    pub full: bool,
}

impl Condition {
    fn path(slot: &Slot) -> PathBuf {
        slot.dir.join("disk.json")
    }

    fn of(slot: &Slot) -> Condition {
        json_file::load(&Condition::path(slot)).unwrap_or_default()
    }

    pub fn change(slot: &Slot, change: impl FnOnce(&mut Condition)) -> Result<()> {
        let before = Condition::of(slot);
        let mut after = before;
        change(&mut after);
        if after != before {
            json_file::save(&Condition::path(slot), &after)?;
            slot.running().inspect(|server| server.signal(REREAD));
        }
        Ok(())
    }
}

fn meter_path(slot: &Slot) -> PathBuf {
    slot.dir.join("disk.meter")
}

/// To chunk files, in all of the server's lives together.
pub fn bytes_written(slot: &Slot) -> u64 {
    let bytes = std::fs::read(meter_path(slot)).unwrap_or_default();
    bytes.try_into().map_or(0, u64::from_le_bytes)
}

/// The server's own side.
pub struct LabDisk {
    chunks: Arc<Knobs>,
    /// Apart, so that the log's bytes are not counted as chunks'.
    others: Arc<Knobs>,
    discard: bool,
}

impl LabDisk {
    pub fn attach(slot: &Slot, plan: &Plan) -> Result<LabDisk> {
        let Plan { volatile_disks: volatile, discard, .. } = *plan;
        let disk = LabDisk { chunks: Arc::default(), others: Arc::default(), discard };
        let (all, home) = ([disk.chunks.clone(), disk.others.clone()], slot.clone());
        let obey = move || {
            let condition = Condition::of(&home);
            for knobs in &all {
                knobs.set_volatile(volatile);
                knobs.set_slow(condition.slow.unwrap_or(1.0));
                knobs.set_full(condition.full);
            }
        };
        let mut signals = Signals::new([REREAD.as_raw()])?;
        obey();
        std::thread::spawn(move || signals.forever().for_each(|_| obey()));

        let (knobs, earlier) = (disk.chunks.clone(), bytes_written(slot));
        let meter =
            File::options().create(true).write(true).truncate(false).open(meter_path(slot))?;
        std::thread::spawn(move || publish(&knobs, earlier, &meter));
        Ok(disk)
    }

    pub fn open(&self, path: &Path) -> io::Result<Arc<dyn Disk>> {
        let knobs = if path.ends_with(chunkcast_server::CHUNKS_FOLDER) {
            &self.chunks
        } else {
            &self.others
        };
        let disk = FaultyDisk::new(RealDisk::open(path)?, knobs.clone())?;
        Ok(if self.discard { Arc::new(DiscardingDisk::new(disk)) } else { Arc::new(disk) })
    }
}

fn publish(knobs: &Knobs, earlier: u64, meter: &File) {
    let mut published = 0;
    loop {
        std::thread::sleep(METER_LAG);
        let written = knobs.bytes_written();
        if written != published && meter.write_all_at(&(earlier + written).to_le_bytes(), 0).is_ok()
        {
            published = written;
        }
    }
}
