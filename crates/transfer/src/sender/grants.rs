//! How much each transfer may still be given in one poll, so that several share a fast writer's lanes.

use chunkcast_wire::TransferId;
use chunkcast_wire::send_lanes::{Backlog, GRANT_BYTES, LANES_FOR_LONG_BURSTS, MIN_HANDED_BYTES};

pub struct Grants {
    /// Few transfers send at once, so a list will do.
    left: Vec<(TransferId, usize)>,
    /// For a transfer that no lane holds.
    whole: usize,
    /// A last burst may exceed a grant, and by no more than this.
    pub long_burst_bytes: usize,
}

impl Grants {
    /// A rate bound lets all lanes together hold only `room` bytes. If the oldest transfers took all of
    /// that, too few lanes would work. So the busy lanes and one more have equal parts of one half.
    /// The other half is for the tokens that gather until the next poll.
    pub fn new(backlog: &Backlog, room: f64) -> Grants {
        let part = ((room / 2.0) as usize / (backlog.busy_lanes + 1)).max(MIN_HANDED_BYTES);
        let grant = |held: usize| match held < GRANT_BYTES {
            true => part.saturating_sub(held).min(GRANT_BYTES),
            false => 0,
        };
        let left = backlog.transfers.iter().map(|&(transfer, held)| (transfer, grant(held)));
        let long_burst_bytes =
            if backlog.busy_lanes >= LANES_FOR_LONG_BURSTS { grant(0) / 2 } else { 0 };
        Grants { left: left.collect(), whole: grant(0), long_burst_bytes }
    }

    pub fn add(&mut self, transfer: TransferId, wire_bytes: usize) {
        match self.left.iter_mut().rfind(|(known, _)| *known == transfer) {
            Some((_, left)) => *left = left.saturating_sub(wire_bytes),
            None => self.left.push((transfer, self.whole.saturating_sub(wire_bytes))),
        }
    }

    pub fn is_full(&self, transfer: TransferId) -> bool {
        self.left.contains(&(transfer, 0))
    }
}
