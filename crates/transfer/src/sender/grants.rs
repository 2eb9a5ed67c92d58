//! How much each transfer has been given in one poll, so that several share a fast writer's lanes.

use chunkcast_wire::TransferId;
use chunkcast_wire::send_lanes::{Backlog, GRANT_BYTES};

/// Few transfers send at once, so a list will do.
pub struct Grants(Vec<(TransferId, usize)>);

impl Grants {
    pub fn new(backlog: &Backlog) -> Grants {
        Grants(backlog.transfers.iter().map(|&transfer| (transfer, GRANT_BYTES)).collect())
    }

    pub fn add(&mut self, transfer: TransferId, wire_bytes: usize) {
        match self.0.iter_mut().rfind(|(known, _)| *known == transfer) {
            Some((_, granted)) => *granted += wire_bytes,
            None => self.0.push((transfer, wire_bytes)),
        }
    }

    pub fn is_full(&self, transfer: TransferId) -> bool {
        self.0.iter().any(|&(known, granted)| known == transfer && granted >= GRANT_BYTES)
    }
}
