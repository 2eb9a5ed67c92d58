//! A FUSE file system whose files are as slow as hard disks. `scripts/hard-disks` puts a loop device
//! and ext4 on each, so that the file system's own journal costs what it would on a real drive.

mod mechanics;

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use clap::Parser;
use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite,
    Request, WriteFlags,
};

use self::mechanics::Mechanics;

const ROOT_INODE: u64 = 1;
const COUNTS_INODE: u64 = 2;
const FIRST_DISK_INODE: u64 = 3;
const ATTRIBUTES_LIFE: Duration = Duration::from_secs(3600);

/// Serves the file N in IMAGES as the file N in MOUNTPOINT, until that is unmounted. The file `counts`
/// there says what each disk has done. Syncing it makes them all fast, for the checks after a load.
#[derive(Parser)]
struct Arguments {
    mountpoint: PathBuf,
    images: PathBuf,
    /// The speed of each disk, from disk 0 on
    #[arg(required = true, value_parser = clap::value_parser!(u32).range(1..))]
    mb_s: Vec<u32>,
    #[arg(long, default_value_t = 8000)]
    seek_us: u64,
}

enum Answer {
    Written(ReplyWrite, u32),
    Flushed(ReplyEmpty),
    Read(ReplyData, Vec<u8>),
}

impl Answer {
    fn send(self) {
        match self {
            Answer::Written(reply, bytes) => reply.written(bytes),
            Answer::Flushed(reply) => reply.ok(),
            Answer::Read(reply, bytes) => reply.data(&bytes),
        }
    }
}

struct Disk {
    image: File,
    size: u64,
    mechanics: Mutex<Mechanics<Answer>>,
    has_work: Condvar,
}

impl Disk {
    fn mechanics(&self) -> MutexGuard<'_, Mechanics<Answer>> {
        self.mechanics.lock().expect("no thread panics")
    }

    fn request(&self, request: impl FnOnce(&mut Mechanics<Answer>) -> Vec<Answer>) {
        let answers = request(&mut self.mechanics());
        self.has_work.notify_one();
        answers.into_iter().for_each(Answer::send);
    }

    /// Strokes that follow each other are timed from the first, so that late wake-ups do not add up.
    fn move_arm(&self) {
        let (mut free_at, mut mechanics) = (Instant::now(), self.mechanics());
        loop {
            let Some(stroke) = mechanics.begin_stroke() else {
                mechanics = self.has_work.wait(mechanics).expect("no thread panics");
                free_at = Instant::now();
                continue;
            };
            drop(mechanics);
            free_at += stroke.takes;
            std::thread::sleep(free_at.saturating_duration_since(Instant::now()));
            mechanics = self.mechanics();
            mechanics.end_stroke(stroke).into_iter().for_each(Answer::send);
        }
    }
}

struct Disks(&'static [Disk]);

impl Disks {
    fn disk(&self, inode: INodeNo) -> Option<&Disk> {
        self.0.get(inode.0.checked_sub(FIRST_DISK_INODE)? as usize)
    }

    fn attributes(&self, ino: INodeNo) -> FileAttr {
        let [atime, mtime, ctime, crtime] = [UNIX_EPOCH; 4];
        FileAttr {
            ino,
            size: self.disk(ino).map_or(0, |disk| disk.size),
            blocks: 0,
            atime,
            mtime,
            ctime,
            crtime,
            kind: if ino.0 == ROOT_INODE { FileType::Directory } else { FileType::RegularFile },
            perm: 0o700,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }

    fn counts(&self) -> Vec<u8> {
        let counts = Vec::from_iter(self.0.iter().map(|disk| disk.mechanics().counts));
        serde_json::to_vec(&counts).expect("counts are plain numbers")
    }
}

impl Filesystem for Disks {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let inode = match name.to_string_lossy().parse::<usize>() {
            Ok(number) if number < self.0.len() => FIRST_DISK_INODE + number as u64,
            _ if name == "counts" => COUNTS_INODE,
            _ => return reply.error(Errno::ENOENT),
        };
        reply.entry(&ATTRIBUTES_LIFE, &self.attributes(INodeNo(inode)), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&ATTRIBUTES_LIFE, &self.attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some(disk) = self.disk(inode) else {
            return reply.data(&if offset == 0 { self.counts() } else { Vec::new() });
        };
        let mut bytes = vec![0; u64::from(size).min(disk.size.saturating_sub(offset)) as usize];
        match disk.image.read_exact_at(&mut bytes, offset) {
            Ok(()) => disk.request(|it| it.read(offset, size.into(), Answer::Read(reply, bytes))),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let Some(disk) = self.disk(inode) else { return reply.error(Errno::EROFS) };
        let size = data.len() as u32;
        match disk.image.write_all_at(data, offset) {
            Ok(()) => {
                disk.request(|it| it.write(offset, size.into(), Answer::Written(reply, size)))
            }
            Err(error) => reply.error(error.into()),
        }
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let Some(disk) = self.disk(inode) else {
            self.0.iter().for_each(|disk| disk.mechanics().hurry());
            return reply.ok();
        };
        disk.request(|it| it.flush(Answer::Flushed(reply)));
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { mountpoint, images, mb_s, seek_us } = Arguments::parse();
    let open = |(number, mb_s): (usize, u32)| {
        let image = File::options().read(true).write(true).open(images.join(number.to_string()))?;
        let mechanics = Mechanics::new(Duration::from_micros(seek_us), f64::from(mb_s) * 1e6);
        let (size, mechanics) = (image.metadata()?.len(), Mutex::new(mechanics));
        Ok(Disk { image, size, mechanics, has_work: Condvar::new() })
    };
    let disks = mb_s.into_iter().enumerate().map(open).collect::<io::Result<Vec<_>>>();
    let disks = &*disks.context("cannot open an image")?.leak();
    for disk in disks {
        std::thread::spawn(|| disk.move_arm());
    }
    let mut config = Config::default();
    config.n_threads = Some(disks.len().min(std::thread::available_parallelism()?.get()));
    config.clone_fd = true;
    fuser::mount(Disks(disks), &mountpoint, &config).context("cannot mount the disks")
}
