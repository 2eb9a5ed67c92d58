//! The time that a machine's hard disks take.
//!
//! Each works in the order of the store's own [`Arm`], so reads compete with writes. A voter on the first
//! disk waits for whatever is under way there. The seeks are those that ext4 makes on the laboratory's model.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_store::{Arm, Job, Stroke};
use chunkcast_wire::{ChunkId, DiskClass, DiskNumber, Time};
use chunkcast_workload::Disk;
use rand::Rng;

use crate::costs::Cost;
use crate::disk_work::{CHANGES, READS, Task, worker_and_bytes};
use crate::process::{Due, Pid};
use crate::world::World;

/// The worker of a server's hard disk has this number plus the disk's.
pub const FIRST_ARM: usize = 1 << 10;
/// The file system's journal records the new extents, and then commits.
const SEEKS_OF_A_SYNC: usize = 2;

pub type HardDisks = BTreeMap<DiskNumber, HardDisk>;

#[derive(Default)]
pub struct HardDisk {
    arm: Arm<Task, Task, Task>,
    pub under_way: Vec<Task>,
    step: Step,
    free_at: Time,
    /// The copy that the last stroke has verified, if it did.
    verified: Option<ChunkId>,
}

#[derive(Default, PartialEq)]
enum Step {
    #[default]
    Idle,
    Chunks,
    /// The journal's write, or a read.
    Last,
}

/// Of a server's disks, in order. The `extra` ones are like the first.
pub fn classes(disk: &Disk, server: u16, extra: u8) -> Vec<DiskClass> {
    let has_flash = disk.hard_disks == 0 || server < disk.servers_with_flash;
    let flash = vec![DiskClass::Flash; usize::from(has_flash)];
    let mut classes = [flash, vec![DiskClass::Hard; disk.hard_disks.into()]].concat();
    classes.extend(vec![classes[0]; extra.into()]);
    classes
}

impl World {
    fn hard_disk(&mut self, number: u16, disk: DiskNumber) -> &mut HardDisk {
        self.machine(number).queues.hard_disks.entry(disk).or_default()
    }

    /// Gives the task back unless it needs the arm of a hard disk.
    pub fn submit_to_arm(&mut self, number: u16, pid: Pid, task: Task) -> Option<Task> {
        let (disk, (worker, _)) = (task.disk, worker_and_bytes(&task.job));
        let folder = &self.machine(number).chunks[usize::from(disk)];
        match &task.job {
            _ if folder.class != DiskClass::Hard => return Some(task),
            Job::Keep { bytes, turn, .. } => {
                self.hard_disk(number, disk).arm.push_write(bytes.len(), *turn, task)
            }
            Job::Verify(chunk) | Job::Read(chunk) | Job::ReadSlice(chunk, _)
                if folder.has_copy(chunk) =>
            {
                // The model knows no places, so its reads gain nothing from their order.
                self.hard_disk(number, disk).arm.push_read(0, task)
            }
            _ if worker == CHANGES => self.hard_disk(number, disk).arm.push_change(task),
            _ => return Some(task),
        }
        if self.hard_disk(number, disk).step == Step::Idle {
            self.move_arm(number, pid, disk);
        }
        None
    }

    /// Ends the step that is under way, and begins the next. Returns the tasks whose time is over.
    pub fn move_arm(&mut self, number: u16, pid: Pid, disk: DiskNumber) -> Vec<Task> {
        let hard_disk = self.hard_disk(number, disk);
        if hard_disk.step == Step::Chunks {
            hard_disk.under_way.extend(hard_disk.arm.take_changes());
            hard_disk.step = Step::Last;
            self.occupy_arm(number, pid, disk, (1, 0), Cost::DiskByte);
            return Vec::new();
        }
        let finished = std::mem::take(&mut hard_disk.under_way);
        let verified = hard_disk.verified.take();
        match hard_disk.arm.next_stroke() {
            None => hard_disk.step = Step::Idle,
            Some(Stroke::Cycle(keeps)) => {
                let work = seeks_and_bytes(&keeps);
                (hard_disk.under_way, hard_disk.step) = (keeps, Step::Chunks);
                self.occupy_arm(number, pid, disk, work, Cost::DiskByte);
            }
            Some(Stroke::Read(task)) => {
                let (worker, bytes) = worker_and_bytes(&task.job);
                assert_eq!(worker, READS);
                if let Job::Verify(chunk) = &task.job {
                    hard_disk.verified = Some(chunk.id.clone());
                }
                // A scrub goes by ID, which is about the order on the disk.
                let goes_on = verified.is_some() && verified < hard_disk.verified;
                (hard_disk.under_way, hard_disk.step) = (vec![task], Step::Last);
                let took = self.occupy_arm(
                    number,
                    pid,
                    disk,
                    (usize::from(!goes_on), bytes),
                    Cost::DiskByteRead,
                );
                self.hard_disk(number, disk).arm.on_read(took);
            }
        }
        finished
    }

    /// The processors work meanwhile. Returns how long the arm is busy.
    fn occupy_arm(
        &mut self,
        number: u16,
        pid: Pid,
        disk: DiskNumber,
        (seeks, bytes): (usize, u64),
        of_a_byte: Cost,
    ) -> Duration {
        let (mut bill, hard_disk) = (self.processors.new_bill(), self.hard_disk(number, disk));
        let jobs = if hard_disk.step == Step::Last { hard_disk.under_way.len() } else { 0 };
        bill.add(Cost::DiskBatch, 1);
        bill.add(Cost::DiskJob, jobs);
        bill.add(of_a_byte, bytes as usize);
        self.start_worker(pid, &bill, None);
        let takes = self.arm_time(number, disk, seeks, bytes);
        self.schedule(takes, pid, Due::Disk(FIRST_ARM + usize::from(disk)));
        takes
    }

    /// How long it is until the disk has done this too, give or take a tenth.
    pub fn arm_time(
        &mut self,
        number: u16,
        disk: DiskNumber,
        seeks: usize,
        bytes: u64,
    ) -> Duration {
        let Disk { hard_mb_s, seek_us, .. } = self.workload.disk;
        let seconds = seeks as f64 * seek_us as f64 / 1e6 + bytes as f64 / (hard_mb_s * 1e6);
        let seconds = seconds * self.rng.random_range(0.9..1.1) / self.machine(number).disk_speed;
        let (now, hard_disk) = (self.now, self.hard_disk(number, disk));
        hard_disk.free_at = hard_disk.free_at.max(now) + Duration::from_secs_f64(seconds);
        hard_disk.free_at - now
    }
}

/// Each directory's chunks are one stretch.
fn seeks_and_bytes(keeps: &[Task]) -> (usize, u64) {
    let (mut directories, mut bytes) = (BTreeSet::new(), 0);
    for task in keeps {
        if let Job::Keep { chunk, .. } = &task.job {
            directories.insert(chunk.id.as_str().rsplit_once('/').map(|(directory, _)| directory));
            bytes += u64::from(chunk.size);
        }
    }
    (directories.len() + if keeps.is_empty() { 0 } else { SEEKS_OF_A_SYNC }, bytes)
}
