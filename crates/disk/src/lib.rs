//! Files and ordered tables, behind traits so that the same code runs on a real disk and on a
//! simulated one that loses and tears what was not synced.

mod aligned;
#[cfg(any(test, feature = "faults"))]
pub mod faulty;
mod folder;
mod mappings;
mod real;
mod reclaim;
#[cfg(any(test, feature = "sim"))]
pub mod sim;
mod spindle;
mod table;

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use rustix::io::Errno;

pub use aligned::{Aligned, is_aligned};
pub use folder::OpenFolder;
pub use real::{RealDisk, create_folder};
pub use spindle::HeldArm;
pub use table::limit_files_of_each_table;

/// A flat folder of files and tables. Creating, renaming and removing are durable only after
/// [`Disk::sync_names`].
pub trait Disk: Send + Sync {
    /// Opens the file, creating it empty if there is none.
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// Opens a file that exists, only for reading. This works on a file system that has turned
    /// read-only, where [`Disk::open`] fails.
    fn open_read_only(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// The files' names, sorted. Tables are not listed.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Replaces `to` atomically.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// The file must not be read any more, even through a handle that is open. The space of a large
    /// one may come back a moment later.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
    /// Fails if the folder is no longer where a restart would look for it. Writers ask often, and so
    /// stop confirming what would then be lost.
    fn free_bytes(&self) -> io::Result<u64>;
    /// Whether the files are in memory, so that a write is a copy which the calling thread makes.
    fn is_in_memory(&self) -> bool {
        false
    }
    /// Whether the files are on a hard disk, where each sync and each jump costs milliseconds.
    fn is_hard(&self) -> bool {
        false
    }
    /// On a hard disk, makes the process's other threads put their syncs off while the result lives.
    fn hold_arm(&self) -> Option<HeldArm> {
        None
    }
    /// Whether this is the laboratory's disk that drops chunks' bytes.
    #[cfg(feature = "faults")]
    fn discards(&self) -> bool {
        false
    }
    /// Opens the table, creating it empty if there is none. It caches about `memory_bytes`.
    fn table(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>>;
    /// Opens a table for reading without writing to this disk, which may be read-only.
    fn table_read_only(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        self.table(name, memory_bytes)
    }
    /// Removes a table that nobody has open. It is no error if there is none.
    fn remove_table(&self, name: &str) -> io::Result<()>;
}

/// Replaces a file durably, by way of the file `draft`. A crash leaves the old content or the new.
pub fn replace(disk: &dyn Disk, name: &str, draft: &str, parts: &[&[u8]]) -> io::Result<()> {
    write_draft(disk, draft, parts)?;
    commit_draft(disk, name, draft)
}

/// The first half of [`replace`]. A failure here leaves the old content in force.
fn write_draft(disk: &dyn Disk, draft: &str, parts: &[&[u8]]) -> io::Result<()> {
    match disk.remove(draft) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let file = disk.open(draft, Access::Buffered)?;
    file.write_at(0, parts)?;
    file.sync()
}

/// The second half of [`replace`]. After a failure here, a restart may find either content.
fn commit_draft(disk: &dyn Disk, name: &str, draft: &str) -> io::Result<()> {
    disk.rename(draft, name)?;
    disk.sync_names()
}

/// Whether the process or the machine is out of descriptors or memory. That says nothing about the
/// disk, and passes.
pub fn is_shortage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// Whether the file system, or the quota, has no room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether a read has failed because the bytes are wrong, or the device cannot give them.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        || is_unreadable(error)
}

/// Whether the device has failed a request, or the file system has found its own records corrupt.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// The kind for an error that is made of this one's text, such that [`is_shortage`] holds of both.
fn kind_of(error: &io::Error) -> io::ErrorKind {
    if is_shortage(error) { io::ErrorKind::OutOfMemory } else { error.kind() }
}

/// What direct I/O asks of offsets, lengths and memory. It is also the unit in which writes tear.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Buffered,
    /// Reads go past the page cache, and so do writes where the file system allows.
    /// Offsets, lengths and memory are then
    /// multiples of [`BLOCK_BYTES`]. On a disk that [is in memory](Disk::is_in_memory), a write's parts
    /// may be anywhere and of any length.
    Direct,
}

/// After a power cut, each block written since the last [`File::sync`] may be old or new.
pub trait File: Send + Sync {
    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes `parts` one after another, or fails.
    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()>;
    /// After a failure, what was written since the last success is unknown for good.
    fn sync(&self) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    /// The size that a restart would find, which is 0 once the file has been deleted.
    fn linked_size(&self) -> io::Result<u64> {
        self.size()
    }
    /// Makes the next reads of what has been synced go to the device.
    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }
    /// The space that the file takes, which holes do not.
    fn used_bytes(&self) -> io::Result<u64>;
    /// Reserves space up to `size`, where the file system allows. New space reads as zeros.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Gives back the space beyond `size`, if there is any. A power cut before the next sync may undo it.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Gives back the space of these whole blocks, where the file system allows. They may then read as zeros.
    fn punch_hole(&self, _bytes: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

/// Keys to set, or with `None` to remove. No key is empty.
pub type Changes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// The keys from `start` on that sort before `end`.
pub type KeyRange = Range<Vec<u8>>;

/// All the keys that start with `prefix`, which must have a byte other than 0xff.
pub fn prefix_range(prefix: &[u8]) -> KeyRange {
    let last = prefix.iter().rposition(|&byte| byte != 0xff).expect("the prefix has a successor");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    prefix.to_vec()..end
}

/// Is shown keys and values in order, until it breaks.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Reads of an ordered map from bytes to bytes.
pub trait View: Send + Sync {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the keys from `from` on that sort before `until`. The bound also ends the walk over
    /// keys that were removed one by one, which a visitor never sees and so cannot break off.
    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()>;
    /// Visits the keys from `from` on.
    fn scan(&self, from: &[u8], visit: &mut Visitor<'_>) -> io::Result<()> {
        self.scan_range(from, None, visit)
    }
}

/// An ordered map on disk, made for checkpoints: few, large, atomic writes. Reads never wait for
/// writes. Damage shows as [`io::ErrorKind::InvalidData`].
pub trait Table: View {
    /// Applies all of `changes` or none, even across a power cut. Durable when it returns.
    fn commit(&self, changes: Changes) -> io::Result<()> {
        self.clear_and_commit(&[], changes)
    }
    /// The same, but first removes every key in the `cleared` ranges, in the same atomic write.
    /// That costs in proportion to files, not keys, and slows no later read. The space comes back
    /// in the background.
    fn clear_and_commit(&self, cleared: &[KeyRange], changes: Changes) -> io::Result<()>;
    /// The table as it is now, whatever is committed later. Taking it reads nothing.
    fn snapshot(&self) -> io::Result<Arc<dyn View>>;
    /// Fails if a file that a restart needs is missing or cut short. It reads no rows.
    fn check_files(&self) -> io::Result<()> {
        Ok(())
    }
    /// Reads all that a restart could need, past every cache. Calls `on_progress` as it goes.
    fn verify(&self, _on_progress: &dyn Fn()) -> io::Result<()> {
        Ok(())
    }
    /// Keys in rising order that cut the table into parts, each worth one thread's scan. Finding them
    /// reads nothing.
    fn split_keys(&self) -> Vec<Vec<u8>> {
        Vec::new()
    }
    /// The space that the table's files take.
    fn used_bytes(&self) -> u64;
    /// Rises with every key that a commit sets or removes. A restart may reset it.
    fn changes_committed(&self) -> u64 {
        0
    }
    /// Waits until no file is being written in the background, so that a test can harm them.
    fn settle(&self) {}
}
