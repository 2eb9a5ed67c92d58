//! Writing a batch of whole chunks, each directory's as one stretch.
//!
//! On flash each stretch is synced by itself. A hard disk gets several before the first sync, which
//! then commits the file system's journal and empties the drive's cache for all of them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_wire::DiskClass;

use super::allocator::{Grant, OpenSegment};
use super::{Pin, Segments, Writer};
use crate::buffer::LARGE_BYTES;
use crate::lock;
use crate::record::{Content, Extent, Layout, Parts, directory_of, shared_directory};

/// Each directory in a batch costs a sync or a seek of its own. Small chunks of more directories than
/// this are written together instead, and give up being freed without compaction.
const MAX_SMALL_STREAMS: usize = 8;
/// A hard disk writes this much in the time of one seek, so a shorter stretch is small there.
pub(crate) const SEEK_BYTES: usize = 2 << 20;
/// Each stretch that waits for its sync holds a segment, and its descriptor.
const MAX_UNSYNCED_STRETCHES: usize = 32;

pub(crate) struct Appended {
    /// For each chunk, where it is durable. `None` if there was no room, or after `error`.
    pub places: Vec<Option<(Extent, Pin)>>,
    pub error: Option<io::Error>,
}

/// Records that are written and not yet synced.
struct Stretch {
    segment: OpenSegment,
    end: u64,
    /// With the place of each one's chunk in the batch.
    extents: Vec<(usize, Extent)>,
}

struct Appending<'a> {
    segments: &'a Segments,
    chunks: &'a [&'a Content],
    writer: Writer,
    unsynced: Vec<Stretch>,
    appended: Appended,
}

impl Segments {
    /// Writes and syncs `chunks`, each directory's together.
    pub fn append(&self, chunks: &[&Content], writer: Writer) -> Appended {
        let appended = Appended { places: vec![None; chunks.len()], error: None };
        let mut batch =
            Appending { segments: self, chunks, writer, unsynced: Vec::new(), appended };
        let held_arm = if writer == Writer::Ingest { self.disk.hold_arm() } else { None };
        for (directory, members) in streams(chunks, self.class) {
            if let Err(error) = batch.write_stream(directory, &members) {
                batch.on_error(error);
                break;
            }
        }
        drop(held_arm);
        batch.sync();
        batch.appended
    }

    fn write_stretch(
        &self,
        mut grant: Grant,
        chunks: &[&Content],
        members: &[usize],
    ) -> io::Result<Stretch> {
        if let Err(error) = self.prepare(&mut grant) {
            return Err(self.abandon_unprepared(grant, error));
        }
        let (segment, mut parts) = (grant.segment, Parts::default());
        let (mut end, mut extents) = (segment.end, Vec::new());
        for part in members[..grant.chunks].split_inclusive(|&it| parts.ends_with(&chunks[it].0)) {
            let contents = Vec::from_iter(part.iter().map(|&member| chunks[member]));
            let layout = Layout::new(segment.id, end, &contents, &self.buffers, self.is_in_memory);
            if let Err(error) = self.write_layout(&segment, &layout) {
                return Err(self.abandon(segment, error));
            }
            end = layout.end;
            extents.extend(part.iter().copied().zip(layout.extents));
        }
        Ok(Stretch { segment, end, extents })
    }
}

impl Appending<'_> {
    fn write_stream(&mut self, directory: &str, mut members: &[usize]) -> io::Result<()> {
        let segments = self.segments;
        while !members.is_empty() && self.appended.error.is_none() {
            let left = Vec::from_iter(members.iter().map(|&member| &self.chunks[member].0));
            let Some(grant) = segments.grant(directory, &left, self.writer, 0)? else {
                if self.unsynced.is_empty() {
                    segments.refused_bytes.fetch_max(left[0].size.into(), Relaxed);
                    segments.wanted_bytes.fetch_max(left[0].size.into(), Relaxed);
                    break;
                }
                // The segments that the batch holds may have room.
                self.sync();
                continue;
            };
            let may_wait = segments.class == DiskClass::Hard && grant.leaves_others;
            let stretch = segments.write_stretch(grant, self.chunks, members)?;
            members = &members[stretch.extents.len()..];
            self.unsynced.push(stretch);
            if !may_wait || self.unsynced.len() >= MAX_UNSYNCED_STRETCHES {
                self.sync();
            }
        }
        Ok(())
    }

    fn sync(&mut self) {
        for Stretch { mut segment, end, extents } in std::mem::take(&mut self.unsynced) {
            if let Err(error) = segment.sync_up_to(end) {
                self.on_error(self.segments.abandon(segment, error));
                continue;
            }
            for (member, extent) in extents {
                self.appended.places[member] = Some((extent, segment.pin.clone()));
            }
            lock(&self.segments.allocator).put_back(segment);
        }
    }

    /// Want of room or memory passes, and must not hide an error that leaves the disk in doubt.
    fn on_error(&mut self, error: io::Error) {
        let passes =
            |it: &io::Error| chunkcast_disk::is_full(it) || chunkcast_disk::is_shortage(it);
        if self.appended.error.as_ref().is_none_or(passes) {
            self.appended.error = Some(error);
        }
    }
}

/// Splits a batch into the parts that are written together: each with its directory, and the places
/// of its chunks in the batch.
fn streams<'a>(chunks: &[&'a Content], class: DiskClass) -> Vec<(&'a str, Vec<usize>)> {
    let mut directories: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
    for (place, (chunk, ..)) in chunks.iter().enumerate() {
        directories.entry(directory_of(chunk)).or_default().push(place);
    }
    let least_bytes = if class == DiskClass::Hard { SEEK_BYTES } else { LARGE_BYTES };
    let is_small = |(_, members): &(&str, Vec<usize>)| {
        members.iter().map(|&member| chunks[member].1.len()).sum::<usize>() < least_bytes
    };
    let (mut small, large): (Vec<_>, Vec<_>) = directories.into_iter().partition(is_small);
    if small.len() > MAX_SMALL_STREAMS {
        let directory = shared_directory(small[0].0, small[small.len() - 1].0);
        small = vec![(directory, small.into_iter().flat_map(|(_, members)| members).collect())];
    }
    small.into_iter().chain(large).collect()
}
