//! Memory in which a chunk is put together, by a core or by the threads that receive for it.

use std::sync::Weak;

use bytes::Bytes;

/// Memory in which a chunk is put together. The shell supplies it, so that a server can receive
/// straight into buffers fit for direct I/O, and the simulator can do without the bytes.
pub trait Assembly: Send {
    /// `offset + bytes.len()` is within the size that the assembly was made for.
    fn put(&mut self, offset: usize, bytes: &[u8]);

    /// The first `len` bytes, all of which have been put. None of them is put again.
    fn prefix(&mut self, len: usize) -> Bytes;
    fn finish(self: Box<Self>) -> Bytes;

    /// A way for other threads to put pieces, for as long as the assembly lives.
    fn shared(&self) -> Option<Weak<dyn SharedAssembly>> {
        None
    }
}

/// The part of an [`Assembly`] that several threads may use at once.
pub trait SharedAssembly: Send + Sync {
    /// Puts `pieces` end to end from `offset`. Bytes that have been put before stay as they are.
    fn put_run(&self, offset: usize, pieces: &[&[u8]]);
}

/// Where a driver may copy the pieces of one transfer, so that its core need not touch their bytes.
#[derive(Clone)]
pub struct Destination {
    pub id: DestinationId,
    pub size: usize,
    /// The size of every piece but the last.
    pub piece_bytes: usize,
    pub memory: Weak<dyn SharedAssembly>,
}

/// A transfer that expires and is taken up again gets new memory, with a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DestinationId(pub u64);

impl Destination {
    /// Puts consecutive pieces. Returns false if they do not fit the offer, or the memory is gone.
    pub fn put(&self, first_index: u32, pieces: &[&[u8]]) -> bool {
        let start = first_index as usize * self.piece_bytes;
        let fits = |(offset, piece): (usize, &&[u8])| {
            offset < self.size && piece.len() == self.piece_bytes.min(self.size - offset)
        };
        (start..).step_by(self.piece_bytes).zip(pieces).all(fits)
            && self.memory.upgrade().map(|memory| memory.put_run(start, pieces)).is_some()
    }
}

/// Makes an [`Assembly`] for a chunk of the given size.
pub type Assembler = Box<dyn FnMut(usize) -> Box<dyn Assembly> + Send>;

impl Assembly for Vec<u8> {
    fn put(&mut self, offset: usize, bytes: &[u8]) {
        self[offset..offset + bytes.len()].copy_from_slice(bytes);
    }

    fn prefix(&mut self, len: usize) -> Bytes {
        Bytes::copy_from_slice(&self[..len])
    }

    fn finish(self: Box<Self>) -> Bytes {
        Bytes::from(*self)
    }
}
