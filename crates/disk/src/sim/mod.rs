//! A disk in memory that fails as real ones do. One seed and one order of calls give one outcome.
//!
//! # Fault model
//!
//! - **Power loss.** Each block written since its file's last sync is left with any one
//!   of the contents that it has had since, whatever becomes of its neighbours. A file that grew
//!   has any size from the synced one on. Any subset of the unsynced name changes happens, each
//!   atomically. Syncing a file does not sync its name. Direct writes are no safer than others.
//! - **Process death.** Nothing is lost, and nothing becomes durable: the next process reads
//!   writes that a later power loss may still take. Open handles fail from then on.
//! - **A failed write** leaves some first blocks of itself.
//! - **A failed sync** of a direct file tears it at once, as a power loss would. That of a buffered
//!   file acts as Linux does: the blocks still read as new, but no later sync covers them unless
//!   they are written again.
//! - **A table's commit** is atomic. One that fails, or meets the power loss, may have happened.
//! - **A full disk** refuses to grow a file or commit to a table. Allocated space stays writable.
//! - **A read-only disk** refuses every change, and opens files and tables only for reading.
//! - **Rot** flips a bit of a file. Tables do not rot.
//!
//! Not modelled: tears within a block, misdirected writes, and syncs that lie.

mod handles;
mod inode;
mod state;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use self::handles::{SimFile, SimTable};
use self::state::{Contents, NameChange, State};
use crate::{Access, Disk, File, Table};

/// A handle on one simulated folder. Clones are the same folder.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

/// A folder's contents at one moment, with what was unsynced still unsynced.
#[derive(Clone)]
pub struct Snapshot(Contents);

/// Totals since the disk was made, from which a simulator can charge time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub bytes_written: u64,
    pub bytes_read: u64,
    /// Of files, of names, and one for each commit to a table.
    pub syncs: u64,
    /// Calls that change the disk: those that [`SimDisk::lose_power_after`] counts.
    pub operations: u64,
    /// Keys set or removed, in all tables.
    pub table_changes: u64,
}

impl SimDisk {
    pub fn new(seed: u64) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(State::new(seed))))
    }

    /// This folder, as stores and voters take it.
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Cuts the power and brings it back: unsynced changes are dropped, torn or kept by chance.
    pub fn power_loss(&self) {
        self.state().cut_power(None);
        self.revive();
    }

    /// The power loss in which nothing unsynced survives.
    pub fn drop_unsynced(&self) {
        self.state().cut_power(Some(0.0));
        self.revive();
    }

    /// The process dies. Its unsynced writes stay visible, and unsynced.
    pub fn kill(&self) {
        self.state().end_process();
    }

    /// Lets so many more changes succeed and cuts the power at the next. Every call then fails
    /// until [`SimDisk::revive`].
    pub fn lose_power_after(&self, operations: u64) {
        let mut state = self.state();
        (state.operations_left, state.power_stays) = (Some(operations), false);
    }

    /// Likewise, but only the process dies, and its unsynced writes stay as they are.
    pub fn kill_after(&self, operations: u64) {
        let mut state = self.state();
        (state.operations_left, state.power_stays) = (Some(operations), true);
    }

    /// Makes the disk pass for a hard disk. It fails in the same ways.
    pub fn set_hard(&self, is_hard: bool) {
        self.state().is_hard = is_hard;
    }

    pub fn is_powered(&self) -> bool {
        self.state().powered
    }

    /// Brings the power back, and calls off a power loss that has not come yet.
    pub fn revive(&self) {
        let mut state = self.state();
        state.powered = true;
        state.operations_left = None;
    }

    /// Shares memory with the folder, so it costs little.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.state().contents.clone())
    }

    /// Ends the process and puts an old copy of the folder in place.
    pub fn restore(&self, snapshot: &Snapshot) {
        let mut state = self.state();
        state.end_process();
        state.contents = snapshot.0.clone();
        let unused = state.contents.inodes.keys().next_back().map_or(0, |last| last + 1);
        state.next_inode = state.next_inode.max(unused);
    }

    /// Ends the process and empties the folder.
    pub fn wipe(&self) {
        self.restore(&Snapshot(Contents::default()));
    }

    /// Each read that covers this byte fails with `EIO`.
    pub fn set_bad_sector(&self, name: &str, offset: u64) {
        let mut state = self.state();
        state.bad_sector = Some((state.contents.names[name], offset));
    }

    /// Not every file system can.
    pub fn set_punches_holes(&self, punches_holes: bool) {
        self.state().punches_holes = punches_holes;
    }

    pub fn set_capacity(&self, bytes: u64) {
        self.state().capacity_bytes = bytes;
    }

    /// Something else takes all the space that is free now, or gives it back.
    pub fn set_full(&self, full: bool) {
        let bytes = if full { self.used_bytes() } else { State::new(0).capacity_bytes };
        self.set_capacity(bytes);
    }

    /// The file system turns read-only, as ext4 does after errors, or is repaired.
    pub fn set_read_only(&self, read_only: bool) {
        self.state().read_only = read_only;
    }

    /// The chance, from 0 to 1, that each read or write of a file, sync or commit fails.
    pub fn set_error_chance(&self, chance: f64) {
        self.state().error_chance = chance;
    }

    /// The next sync or commit fails.
    pub fn fail_next_sync(&self) {
        self.state().fail_next_sync = true;
    }

    /// Flips bit `bit` (0 to 7) of a byte. False if the file has no such byte.
    pub fn flip_bit(&self, name: &str, offset: u64, bit: u8) -> bool {
        let mut state = self.state();
        let Some(&number) = state.contents.names.get(name) else { return false };
        let inode = state.inode(number);
        let there = offset < inode.size();
        if there {
            inode.flip(offset, bit);
        }
        there
    }

    pub fn is_open(&self, name: &str) -> bool {
        let state = self.state();
        state.contents.names.get(name).is_some_and(|inode| state.handles.contains_key(inode))
    }

    pub fn counters(&self) -> Counters {
        self.state().counters
    }

    /// The space that files take.
    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    fn powered(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state();
        state.check(state.process)?;
        Ok(state)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        let process = state.process;
        state.begin_change(process)?;
        Ok(state)
    }

    fn move_name(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let mut state = self.changing()?;
        let inode = *state.contents.names.get(from).ok_or(io::ErrorKind::NotFound)?;
        state.change_name(NameChange { inode, from: Some(from.into()), to: to.map(Into::into) });
        Ok(())
    }
}

impl Disk for SimDisk {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut state = self.powered()?;
        state.check_writable()?;
        let process = state.process;
        if !state.contents.names.contains_key(name) {
            state.begin_change(process)?;
            let inode = state.next_inode;
            state.next_inode += 1;
            state.contents.inodes.insert(inode, Arc::default());
            state.change_name(NameChange { inode, from: None, to: Some(name.into()) });
        }
        drop(state);
        self.open_read_only(name, access)
    }

    fn open_read_only(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut state = self.powered()?;
        let process = state.process;
        let inode = *state.contents.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        *state.handles.entry(inode).or_default() += 1;
        Ok(Arc::new(SimFile { disk: self.clone(), process, inode, access }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.powered()?.contents.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.move_name(from, Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.move_name(name, None)
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.changing()?;
        state.begin_sync()?;
        state.sync_names();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.powered()?.free_bytes())
    }

    fn is_hard(&self) -> bool {
        self.state().is_hard
    }

    fn table(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        self.state().check_writable()?;
        self.table_read_only(name, memory_bytes)
    }

    fn table_read_only(&self, name: &str, _memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        let mut state = self.powered()?;
        state.contents.tables.entry(name.into()).or_default();
        Ok(Arc::new(SimTable { disk: self.clone(), process: state.process, name: name.into() }))
    }

    fn remove_table(&self, name: &str) -> io::Result<()> {
        self.changing()?.contents.tables.remove(name);
        Ok(())
    }
}
