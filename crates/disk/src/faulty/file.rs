use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use super::{Knobs, lock};
use crate::{Aligned, File};

/// What all handles on one file share.
pub(super) struct Node {
    pub real_name: Mutex<String>,
    held: Mutex<Vec<Held>>,
}

impl Node {
    pub fn new(real_name: String) -> Arc<Node> {
        Arc::new(Node { real_name: Mutex::new(real_name), held: Mutex::default() })
    }
}

/// A write that the real file has not seen.
struct Held {
    through: Arc<dyn File>,
    offset: u64,
    len: u64,
    bytes: Aligned,
}

impl Held {
    fn release(self) -> io::Result<()> {
        self.through.write_at(self.offset, &[&self.bytes[..self.len as usize]])
    }

    fn show_in(&self, offset: u64, buffer: &mut [u8]) {
        let start = self.offset.max(offset);
        let end = (self.offset + self.len).min(offset + buffer.len() as u64);
        if start >= end {
            return;
        }
        let shown = &mut buffer[(start - offset) as usize..(end - offset) as usize];
        shown.copy_from_slice(&self.bytes[(start - self.offset) as usize..][..shown.len()]);
    }
}

pub(super) struct FaultyFile {
    pub inner: Arc<dyn File>,
    pub node: Arc<Node>,
    pub knobs: Arc<Knobs>,
}

impl FaultyFile {
    fn release(&self) -> io::Result<()> {
        lock(&self.node.held).drain(..).try_for_each(Held::release)
    }

    fn hold(&self, offset: u64, len: u64, bytes: Aligned) {
        lock(&self.node.held).push(Held { through: self.inner.clone(), offset, len, bytes });
    }

    fn size_with(&self, held: &[Held]) -> io::Result<u64> {
        let ends = held.iter().map(|held| held.offset + held.len);
        Ok(ends.fold(self.inner.size()?, u64::max))
    }

    fn check_room(&self, end: u64) -> io::Result<()> {
        match self.knobs.full.load(Relaxed) && end > self.size()? {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

impl File for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.knobs.slowly(|| {
            let held = lock(&self.node.held);
            if held.is_empty() {
                drop(held);
                return self.inner.read_at(offset, buffer);
            }
            if offset + buffer.len() as u64 > self.size_with(&held)? {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let real = buffer.len().min(self.inner.size()?.saturating_sub(offset) as usize);
            self.inner.read_at(offset, &mut buffer[..real])?;
            buffer[real..].fill(0);
            held.iter().for_each(|held| held.show_in(offset, buffer));
            Ok(())
        })
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        self.check_room(offset + len as u64)?;
        self.knobs.bytes_written.fetch_add(len as u64, Relaxed);
        if !self.knobs.volatile.load(Relaxed) {
            self.release()?;
            return self.knobs.slowly(|| self.inner.write_at(offset, parts));
        }
        let mut bytes = Aligned::zeroed(len);
        let mut filled = 0;
        for part in parts {
            bytes[filled..filled + part.len()].copy_from_slice(part);
            filled += part.len();
        }
        self.hold(offset, len as u64, bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.knobs.slowly(|| self.release().and_then(|()| self.inner.sync()))
    }

    fn size(&self) -> io::Result<u64> {
        self.size_with(&lock(&self.node.held))
    }

    fn linked_size(&self) -> io::Result<u64> {
        let held = lock(&self.node.held);
        Ok(held.iter().map(|held| held.offset + held.len).fold(self.inner.linked_size()?, u64::max))
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.inner.drop_cache()
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.inner.used_bytes()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        lock(&self.node.held).retain_mut(|held| {
            held.len = held.len.min(size.saturating_sub(held.offset));
            held.len > 0
        });
        self.inner.truncate(size)
    }

    fn punch_hole(&self, bytes: std::ops::Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(bytes)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.check_room(size)?;
        self.inner.allocate(size)
    }
}
