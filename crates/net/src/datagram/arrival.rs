//! What readers hand to the event loop.

use std::time::SystemTime;

use chunkcast_wire::frame::Header;
use chunkcast_wire::receiving_lanes::RUN_MAX;
use chunkcast_wire::relay::Notice;
use chunkcast_wire::{Addr, DestinationId};

/// What an arrival costs the event loop apart from its bytes, as so many bytes.
pub const ARRIVAL_COST: usize = 1024;

/// What has been read, on its way to the gate and the core.
pub struct Arrival {
    /// When the kernel got it.
    pub at: SystemTime,
    pub item: Item,
}

pub enum Item {
    /// A datagram that is not chunk data, with its payload, and the address that it came from.
    Single(Header, Vec<u8>, Addr),
    Run(Run),
    /// A relay at this address sent this.
    Notice(Addr, Notice),
    Bad,
}

/// Pieces whose headers differ only in their consecutive indexes and counts, and in when they left.
pub struct Run {
    pub first: Header,
    pub pieces: usize,
    /// The size of every piece but the last, and of all together.
    pub piece_bytes: usize,
    pub bytes: usize,
    pub payload: Payload,
    /// How long the first piece lay in the socket.
    pub unread_us: u32,
}

pub enum Payload {
    Placed(DestinationId),
    /// The transfer is small, or its offer has not reached the core.
    Carried(Vec<u8>),
}

impl Run {
    /// See [`Arrival::cost`].
    pub fn cost(&self) -> usize {
        match &self.payload {
            Payload::Placed(_) => ARRIVAL_COST,
            Payload::Carried(bytes) => ARRIVAL_COST + bytes.len(),
        }
    }

    /// Takes in `next` if that was placed right behind it, and its writer's core let both go at once. The
    /// controller goes by the quickest of such pieces, so the first can speak for all.
    pub fn absorb(&mut self, next: &Run) -> bool {
        let left_together =
            Header { stamp: self.first.stamp, late_us: self.first.late_us, ..next.first };
        let fits = matches!((&self.payload, &next.payload), (Payload::Placed(a), Payload::Placed(b)) if a == b)
            && self.pieces + next.pieces <= RUN_MAX
            && follows(&self.first, self.pieces, &left_together);
        if fits {
            (self.pieces, self.bytes) = (self.pieces + next.pieces, self.bytes + next.bytes);
        }
        fits
    }
}

impl Arrival {
    /// Its place in the order of arrival. One sender's counts settle a tie.
    pub fn place(&self) -> (SystemTime, u64) {
        match &self.item {
            Item::Single(header, ..) | Item::Run(Run { first: header, .. }) => {
                (self.at, header.count)
            }
            Item::Notice(..) | Item::Bad => (self.at, 0),
        }
    }

    /// The memory and the work that it stands for, in bytes.
    pub fn cost(&self) -> usize {
        match &self.item {
            Item::Single(_, bytes, _) => ARRIVAL_COST + bytes.len(),
            Item::Run(run) => run.cost(),
            Item::Notice(..) | Item::Bad => ARRIVAL_COST,
        }
    }
}

/// Whether `next` is the piece that comes `n` after `first` in a run.
pub fn follows(first: &Header, n: usize, next: &Header) -> bool {
    *next == Header { index: first.index + n as u32, count: first.count + n as u64, ..*first }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Stamp;
    use chunkcast_wire::frame::Kind;

    use super::*;

    fn run(index: u32, pieces: usize) -> Run {
        let addr = Addr::new([10, 0, 0, 1].into(), 1);
        let (count, late_us) = (index.into(), index as u16);
        let first = Header { index, count, late_us, ..Header::new(Kind::Data, addr, addr) };
        let payload = Payload::Placed(DestinationId(1));
        Run { first, pieces, piece_bytes: 1000, bytes: 1000 * pieces, payload, unread_us: 0 }
    }

    #[test]
    fn a_run_absorbs_only_what_continues_it() {
        let changes: [fn(&mut Run); 7] = [
            |next| next.first.index += 1,
            |next| next.first.count += 1,
            |next| next.first.sent = Stamp(1),
            |next| next.first.kind = Kind::Repair,
            |next| next.pieces = RUN_MAX - 6,
            |next| next.payload = Payload::Placed(DestinationId(2)),
            |next| next.payload = Payload::Carried(Vec::new()),
        ];
        let mut first = run(0, 7);
        for change in changes {
            let mut next = run(7, 7);
            change(&mut next);
            assert!(!first.absorb(&next));
        }
        assert!(first.absorb(&run(7, 7)) && first.absorb(&run(14, 2)));
        assert_eq!((first.pieces, first.bytes), (16, 16_000));
    }
}
