//! Many reads at once, and reads into the caller's memory.

use std::ops::Range;

use chunkcast_client::{ChunkId, Error, Record};
use chunkcast_files::{Files, Reader};
use pyo3::prelude::*;
use tokio::task::JoinSet;

use crate::connection::{Listed, chunk_id};
use crate::errors::bad_input;

const MAX_READS_IN_FLIGHT: usize = 256;
/// Sizes are known only afterwards, so this goes by the last file, and a batch begins with few.
const BYTES_IN_FLIGHT: usize = 64 << 20;
const MIN_READS_IN_FLIGHT: usize = 16;
const BYTES_PER_HANDOVER: u64 = 4 << 20;

/// A file, by its ID or as a listing gave it, and the part of it that is wanted.
pub struct Wanted {
    id: ChunkId,
    record: Option<Record>,
    range: Option<Range<u64>>,
}

impl Wanted {
    pub fn new(file: &Bound<'_, PyAny>, range: Option<(u64, u64)>) -> PyResult<Wanted> {
        let record = file.cast::<Listed>().ok().map(|it| it.get().0.clone());
        let id = record
            .as_ref()
            .map_or_else(|| chunk_id(file.extract()?), |it| Ok(it.chunk.id.clone()))?;
        Ok(Wanted { id, record, range: range.map(|(start, end)| start..end) })
    }

    pub async fn open(self, files: Files) -> Result<Reader, Error> {
        match (self.record, self.range) {
            (None, None) => files.open(self.id).await,
            (None, Some(range)) => Box::pin(files.open_range(self.id, range)).await,
            (Some(record), None) => files.open_listed(&record).await,
            (Some(record), Some(range)) => Box::pin(files.open_listed_range(&record, range)).await,
        }
    }
}

/// Opens files on the runtime's threads, which verify them side by side. Dropping it abandons them.
pub struct Batch {
    files: Files,
    waiting: std::iter::Enumerate<std::vec::IntoIter<Wanted>>,
    in_flight: JoinSet<(usize, Result<Reader, Error>)>,
    window: usize,
}

impl Batch {
    pub fn new(files: Files, wanted: Vec<Wanted>) -> Batch {
        let waiting = wanted.into_iter().enumerate();
        Batch { files, waiting, in_flight: JoinSet::new(), window: MIN_READS_IN_FLIGHT }
    }

    /// In any order: a file's place in the batch, and its reader. Those that are `not-found` are left out.
    pub async fn next(&mut self) -> Result<Option<(usize, Reader)>, Error> {
        loop {
            while self.in_flight.len() < self.window
                && let Some((place, wanted)) = self.waiting.next()
            {
                let files = self.files.clone();
                self.in_flight.spawn(async move { (place, wanted.open(files).await) });
            }
            let Some(ended) = self.in_flight.join_next().await else { return Ok(None) };
            match ended.map_err(|_| Error::Stopped)? {
                (place, Ok(reader)) => {
                    let fitting = BYTES_IN_FLIGHT / (reader.size() as usize).max(1);
                    self.window = fitting.clamp(MIN_READS_IN_FLIGHT, MAX_READS_IN_FLIGHT);
                    return Ok(Some((place, reader)));
                }
                (_, Err(Error::NotFound)) => {}
                (_, Err(error)) => return Err(error),
            }
        }
    }

    /// Enough of them to be worth taking the GIL.
    pub async fn next_few(&mut self) -> Result<Vec<(usize, Reader)>, Error> {
        let (mut few, mut bytes) = (Vec::new(), 0);
        while bytes < BYTES_PER_HANDOVER
            && let Some(next) = self.next().await?
        {
            bytes += next.1.size();
            few.push(next);
        }
        Ok(few)
    }
}

/// Copies as much as fits.
pub async fn copy(mut reader: Reader, mut to: &mut [u8]) -> Result<(), Error> {
    while !to.is_empty()
        && let Some(part) = reader.next().await?
    {
        let (filled, rest) = to.split_at_mut(part.len().min(to.len()));
        filled.copy_from_slice(&part[..filled.len()]);
        to = rest;
    }
    Ok(())
}

/// Lends `fill` the memory of a writable, contiguous buffer.
///
/// The stable ABI of Python 3.10 lacks the buffer protocol, so it goes through `ctypes`.
#[allow(unsafe_code)]
pub fn with_memory<T>(
    buffer: &Bound<'_, PyAny>,
    fill: impl FnOnce(&mut [u8]) -> PyResult<T>,
) -> PyResult<T> {
    let export = buffer.py().import("chunkcast._values")?.call_method1("export", (buffer,))?;
    let (_export, address, size): (Bound<'_, PyAny>, usize, usize) = export.extract()?;
    if size == 0 {
        return fill(&mut []);
    }
    // SAFETY: `_export` keeps that memory alive and in its place. As with `readinto`, it is for the caller
    // to keep other threads off it. Any bytes that they leave there are valid, and none is read here.
    fill(unsafe { std::slice::from_raw_parts_mut(address as *mut u8, size) })
}

/// The size of each of `count` equal parts.
pub fn row_bytes(memory: &[u8], count: usize) -> PyResult<usize> {
    let size = memory.len().checked_div(count).unwrap_or(0);
    Some(size).filter(|size| size * count == memory.len()).ok_or_else(|| {
        bad_input(format_args!(
            "a buffer of {} bytes does not divide into {count} frames",
            memory.len()
        ))
    })
}
