//! How much of a server's memory each writer holds, so that none can crowd out the others.
//!
//! Memory is handed out first come, first served while there is enough. When it runs short, shares
//! are equal, first among beamlines or unlimited keys, and then among the addresses of each.

use std::collections::BTreeMap;

use chunkcast_wire::{Beamline, Source};

pub struct MemoryShares {
    memory_bytes: usize,
    /// What a transfer counts for beyond its bytes, so that empty ones are not free.
    transfer_charge: usize,
    reserved_bytes: usize,
    /// Has an entry for each writer with an open transfer.
    charges: BTreeMap<Source, usize>,
}

impl MemoryShares {
    pub fn new(memory_bytes: usize, max_transfers: usize) -> MemoryShares {
        let transfer_charge = memory_bytes.div_ceil(max_transfers).max(1);
        MemoryShares { memory_bytes, transfer_charge, reserved_bytes: 0, charges: BTreeMap::new() }
    }

    /// The memory of the transfers that are arriving, or are held as spares.
    pub fn reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    pub fn open(&mut self, writer: Source, size: usize) {
        self.reserved_bytes += size;
        *self.charges.entry(writer).or_default() += self.transfer_charge + size;
    }

    /// A transfer's bytes have gone to the disk, or have been dropped.
    pub fn unreserve(&mut self, writer: Source, size: usize) {
        self.reserved_bytes -= size;
        *self.charges.get_mut(&writer).expect("the transfer is open") -= size;
    }

    pub fn close(&mut self, writer: Source) {
        let charge = self.charges.get_mut(&writer).expect("the transfer is open");
        *charge -= self.transfer_charge;
        if *charge == 0 {
            self.charges.remove(&writer);
        }
    }

    /// The writer that should give way so that `wanting` can have `size` more bytes. It holds more
    /// than an equal share, and more than `wanting` then would, so the two never take turns.
    pub fn hog(&self, wanting: Source, size: usize) -> Option<Source> {
        let wanted = size + self.transfer_charge;
        let mut by_beamline = BTreeMap::from([(wanting.key.beamline(), wanted)]);
        let mut of_own = BTreeMap::from([(wanting, wanted)]);
        for (&writer, &charge) in &self.charges {
            *by_beamline.entry(writer.key.beamline()).or_default() += charge;
            if writer.key.beamline() == wanting.key.beamline() {
                *of_own.entry(writer).or_default() += charge;
            }
        }
        match over_share(&by_beamline, wanting.key.beamline(), self.memory_bytes) {
            Some(beamline) => self.largest_of(beamline),
            None => over_share(&of_own, wanting, self.memory_bytes / by_beamline.len()),
        }
    }

    fn largest_of(&self, beamline: Beamline) -> Option<Source> {
        let writers = self.charges.iter().filter(|(writer, _)| writer.key.beamline() == beamline);
        writers.max_by_key(|(_, charge)| **charge).map(|(writer, _)| *writer)
    }
}

/// The largest holder, if it has more than both an equal part of `bytes` and `wanting`.
fn over_share<K: Ord + Copy>(charges: &BTreeMap<K, usize>, wanting: K, bytes: usize) -> Option<K> {
    let (&largest, &charge) = charges.iter().max_by_key(|(_, charge)| **charge)?;
    (charge > charges[&wanting].max(bytes / charges.len())).then_some(largest)
}
