//! Open files and tables of a simulated disk.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use rand::Rng;

use super::SimDisk;
use super::state::Rows;
use crate::{Access, BLOCK_BYTES, Changes, File, KeyRange, Table, View, Visitor, is_aligned};

pub(super) struct SimFile {
    pub disk: SimDisk,
    pub process: u64,
    pub inode: u64,
    pub access: Access,
}

impl SimFile {
    fn check_alignment(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let aligned =
            offset.is_multiple_of(BLOCK_BYTES as u64) && parts.iter().all(|part| is_aligned(part));
        match aligned || self.access == Access::Buffered {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidInput, "unaligned direct I/O")),
        }
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_alignment(offset, &[buffer])?;
        let mut state = self.disk.state();
        state.check(self.process)?;
        state.maybe_fail()?;
        let wanted = offset..offset.saturating_add(buffer.len() as u64);
        if state.bad_sector.is_some_and(|(inode, at)| inode == self.inode && wanted.contains(&at)) {
            return Err(rustix::io::Errno::IO.into());
        }
        state.counters.bytes_read += buffer.len() as u64;
        let inode = &state.contents.inodes[&self.inode];
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > inode.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        inode.read(offset, buffer);
        Ok(())
    }

    fn write_at(&self, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.check_alignment(offset, parts)?;
        let mut state = self.disk.state();
        state.begin_change(self.process)?;
        let len: usize = parts.iter().map(|part| part.len()).sum();
        let growth = (offset + len as u64).saturating_sub(state.inode(self.inode).size());
        let refilled = state.inode(self.inode).punched_bytes(offset..offset + len as u64);
        state.need(growth + refilled)?;
        let result = state.maybe_fail();
        let mut left = match result {
            Ok(()) => len,
            Err(_) => state.rng.random_range(0..=len) / BLOCK_BYTES * BLOCK_BYTES,
        };
        state.counters.bytes_written += left as u64;
        for part in parts {
            let part = &part[..part.len().min(left)];
            if !part.is_empty() {
                state.inode(self.inode).write(offset, part);
            }
            offset += part.len() as u64;
            left -= part.len();
        }
        result
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        state.begin_change(self.process)?;
        let result = state.begin_sync();
        match (&result, self.access) {
            (Ok(()), _) => state.inode(self.inode).sync(),
            (Err(_), Access::Buffered) => state.inode(self.inode).abandon_unsynced(),
            (Err(_), Access::Direct) => {
                let mut rng = rand::SeedableRng::from_rng(&mut state.rng);
                state.inode(self.inode).tear(0.5, &mut rng);
            }
        }
        result
    }

    fn size(&self) -> io::Result<u64> {
        let state = self.disk.state();
        state.check(self.process)?;
        Ok(state.contents.inodes[&self.inode].size())
    }

    fn linked_size(&self) -> io::Result<u64> {
        let has_name = self.disk.state().contents.names.values().any(|it| *it == self.inode);
        self.size().map(|size| if has_name { size } else { 0 })
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let state = self.disk.state();
        state.check(self.process)?;
        Ok(state.contents.inodes[&self.inode].used_bytes())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.begin_change(self.process)?;
        state.inode(self.inode).truncate(size);
        Ok(())
    }

    fn punch_hole(&self, bytes: std::ops::Range<u64>) -> io::Result<()> {
        let mut state = self.disk.state();
        state.begin_change(self.process)?;
        if state.punches_holes {
            state.inode(self.inode).punch_hole(bytes);
        }
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.begin_change(self.process)?;
        let growth = size.saturating_sub(state.inode(self.inode).size());
        state.need(growth)?;
        state.inode(self.inode).grow(size);
        Ok(())
    }
}

impl Drop for SimFile {
    fn drop(&mut self) {
        let mut state = self.disk.state();
        if state.process != self.process {
            return;
        }
        match state.handles.get_mut(&self.inode) {
            Some(count) if *count > 1 => *count -= 1,
            _ => {
                state.handles.remove(&self.inode);
                state.drop_orphans();
            }
        }
    }
}

pub(super) struct SimTable {
    pub disk: SimDisk,
    pub process: u64,
    pub name: String,
}

struct SimSnapshot(Arc<Rows>);

impl SimTable {
    fn rows(&self) -> io::Result<SimSnapshot> {
        let state = self.disk.state();
        state.check(self.process)?;
        let rows = state.contents.tables.get(&self.name).ok_or(io::ErrorKind::NotFound)?;
        Ok(SimSnapshot(rows.clone()))
    }
}

impl View for SimTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.rows()?.get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        self.rows()?.scan_range(from, until, visit)
    }
}

impl View for SimSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        let rows = self.0.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let mut rows = rows.take_while(|(key, _)| until.is_none_or(|until| &key[..] < until));
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

impl Table for SimTable {
    fn clear_and_commit(&self, cleared: &[KeyRange], changes: Changes) -> io::Result<()> {
        let mut state = self.disk.state();
        state.check(self.process)?;
        state.need(1)?;
        let result = state.begin_change(self.process).and_then(|()| state.begin_sync());
        if result.is_ok() || state.rng.random() {
            let state = &mut *state;
            let rows = state.contents.tables.get_mut(&self.name).ok_or(io::ErrorKind::NotFound)?;
            let rows = Arc::make_mut(rows);
            for range in cleared.iter().filter(|range| !range.is_empty()) {
                rows.extract_if(range.clone(), |_, _| true).for_each(drop);
            }
            for (key, value) in changes {
                let bytes = key.len() + value.as_ref().map_or(0, Vec::len);
                state.counters.bytes_written += bytes as u64;
                state.counters.table_changes += 1;
                match value {
                    Some(value) => rows.insert(key, value),
                    None => rows.remove(&key),
                };
            }
        }
        result
    }

    fn snapshot(&self) -> io::Result<Arc<dyn View>> {
        Ok(Arc::new(self.rows()?))
    }

    /// Even a small table has several parts.
    fn split_keys(&self) -> Vec<Vec<u8>> {
        let Ok(SimSnapshot(rows)) = self.rows() else { return Vec::new() };
        rows.keys().step_by(50 + rows.len() / 16).cloned().collect()
    }

    /// A simulated table takes none of its disk's capacity.
    fn used_bytes(&self) -> u64 {
        0
    }

    fn changes_committed(&self) -> u64 {
        self.disk.state().counters.table_changes
    }
}
