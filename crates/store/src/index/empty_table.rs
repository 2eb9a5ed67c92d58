//! The table under an index that lies wholly in memory.

use std::io;
use std::sync::Arc;

use chunkcast_disk::{Changes, KeyRange, Table, View, Visitor};

pub(crate) struct EmptyTable;

impl View for EmptyTable {
    fn get(&self, _key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }

    fn scan_range(&self, _: &[u8], _: Option<&[u8]>, _: &mut Visitor<'_>) -> io::Result<()> {
        Ok(())
    }
}

impl Table for EmptyTable {
    fn clear_and_commit(&self, _cleared: &[KeyRange], _changes: Changes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn snapshot(&self) -> io::Result<Arc<dyn View>> {
        Ok(Arc::new(EmptyTable))
    }

    fn used_bytes(&self) -> u64 {
        0
    }
}
