//! Writing one large record in parts.

use std::io;
use std::sync::{Arc, Mutex};

use chunkcast_wire::{Chunk, Subtrees};

use super::allocator::{Allocator, OpenSegment};
use super::{Pin, Segments, Writer};
use crate::lock;
use crate::record::{Extent, Layout, directory_of};

/// A reservation may wait long for its bytes, and keeps its segment from other writes meanwhile. It
/// is made only while this many more segments are spare, so that it costs no chunk its place.
const MIN_SPARE_SEGMENTS: u64 = 3;

/// The sole use of a segment's end, for one record.
///
/// The segment's end moves only when the record is complete. If the reservation is dropped before
/// that, the next record overwrites what was written, so the segment never has a gap.
pub(crate) struct Reservation {
    chunk: Chunk,
    /// `None` once it has been given back.
    segment: Option<OpenSegment>,
    written_bytes: usize,
    allocator: Arc<Mutex<Allocator>>,
}

impl Reservation {
    pub fn chunk(&self) -> &Chunk {
        &self.chunk
    }

    fn take_segment(&mut self) -> OpenSegment {
        self.segment.take().expect("a reservation has its segment until it ends")
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(segment) = self.segment.take() {
            lock(&self.allocator).put_back(segment);
        }
    }
}

impl Segments {
    /// Returns `None` if space is short.
    pub fn reserve(&self, chunk: &Chunk) -> io::Result<Option<Reservation>> {
        let granted = self.grant(directory_of(chunk), &[chunk], Writer::Ingest, MIN_SPARE_SEGMENTS);
        let Some(mut grant) = granted? else { return Ok(None) };
        if let Err(error) = self.prepare(&mut grant) {
            return Err(self.abandon_unprepared(grant, error));
        }
        Ok(Some(Reservation {
            chunk: chunk.clone(),
            segment: Some(grant.segment),
            written_bytes: 0,
            allocator: self.allocator.clone(),
        }))
    }

    /// Writes the chunk's next bytes, which are whole blocks, and does not sync them.
    pub fn write_part(&self, mut reservation: Reservation, part: &[u8]) -> io::Result<Reservation> {
        self.write_next(&mut reservation, part)?;
        Ok(reservation)
    }

    /// Writes the chunk's last bytes and its subtrees, and syncs the record.
    pub fn complete(
        &self,
        mut reservation: Reservation,
        rest: &[u8],
        subtrees: &Subtrees,
    ) -> io::Result<(Extent, Pin)> {
        self.write_next(&mut reservation, rest)?;
        let mut segment = reservation.take_segment();
        let header =
            Layout::of_header(segment.id, segment.end, &reservation.chunk, subtrees, &self.buffers);
        let extent = header.extents[0];
        assert_eq!(reservation.written_bytes, extent.size as usize);
        let written = self.write_layout(&segment, &header);
        if let Err(error) = written.and_then(|()| segment.sync_up_to(extent.end())) {
            return Err(self.abandon(segment, error));
        }
        let pin = segment.pin.clone();
        lock(&self.allocator).put_back(segment);
        Ok((extent, pin))
    }

    fn write_next(&self, reservation: &mut Reservation, part: &[u8]) -> io::Result<()> {
        let segment = reservation.take_segment();
        let (chunk, offset) = (&reservation.chunk, reservation.written_bytes);
        let layout = Layout::of_part(segment.id, segment.end, chunk, offset, part, &self.buffers);
        let intact = segment.check_length(if offset == 0 { segment.end } else { layout.start });
        if let Err(error) = intact.and_then(|()| self.write_layout(&segment, &layout)) {
            return Err(self.abandon(segment, error));
        }
        reservation.segment = Some(segment);
        reservation.written_bytes += part.len();
        Ok(())
    }
}
