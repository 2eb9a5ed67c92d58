//! Whether a server takes another transfer: room in its memory and in its disk's queue, and who gives way.

use std::time::Duration;

use chunkcast_wire::{MAX_CHUNK_BYTES, Offer, Progress, Refusal, Source, Time, TransferId};

use super::inbound::{Inbound, Key};
use super::{Host, MAX_TRANSFERS, Receiver};
use crate::{CROWDED_LOAD, MIN_PIECE_BYTES};

/// The most transfers of one writer that may expect data at once. Each takes a part of the socket's
/// buffer from the other writers. Our own writers stay far below this.
const MAX_FLOWING_PER_WRITER: usize = 128;
/// A transfer that will be whole this soon is not dropped to make room for another writer.
const NEARLY_WHOLE: Duration = Duration::from_secs(1);
/// A disk that is this far behind, besides the two cycles that a chunk may wait, takes no more.
const MAX_DISK_WAIT: Duration = Duration::from_millis(750);
/// A large memory is meant for a fast disk. So a queue grows beyond this only while it is expected to
/// be written within [`MAX_DISK_WAIT`].
const DEEP_BACKLOG_BYTES: usize = 192 << 20;

impl Receiver {
    /// Whether ingest uses most of the port, the memory or the disk, so that healing should yield.
    pub fn is_busy(&self) -> bool {
        let host = &self.host;
        host.held_bytes() > host.config.memory_bytes / 2
            || host.backlog.bytes() > host.config.memory_bytes.min(DEEP_BACKLOG_BYTES) / 8
            || (host.crowd.transfers() > 0 && host.port.last_load() > CROWDED_LOAD)
    }

    pub(super) fn refusal_of(
        &mut self,
        now: Time,
        from: Source,
        offer: &Offer,
        keep: bool,
    ) -> Option<Refusal> {
        if offer.size() > MAX_CHUNK_BYTES as u64
            || !offer.has_possible_chunks()
            || usize::from(offer.piece_bytes) < MIN_PIECE_BYTES
        {
            return Some(Refusal::Denied);
        }
        let size = offer.size() as usize;
        let refusal = self.host.refusal_for(now, from);
        let flowing = self.host.crowd.transfers_of(from);
        if refusal.is_some() || flowing >= MAX_FLOWING_PER_WRITER {
            return refusal.or(Some(Refusal::Busy));
        }
        if !keep {
            // Spares are a luxury, and must not crowd out keepers.
            let fits = self.has_room(size, self.host.config.memory_bytes / 2);
            return (!fits).then_some(Refusal::Busy);
        }
        let fits = self.make_room(now, from, size);
        // Other writers wait for this chunk's turn only if the disk will free the memory. Memory that
        // open offers hold might never come free.
        let memory_bytes = self.host.config.memory_bytes;
        let waits_for_disk = self.host.memory.reserved_bytes() + size <= memory_bytes / 4 * 3;
        self.host.wanted_bytes = if !fits && waits_for_disk { size } else { 0 };
        if self.host.wanted_bytes > 0 {
            self.host.contended_until = now + MAX_DISK_WAIT;
        }
        (!fits).then_some(Refusal::Busy)
    }

    fn has_room(&self, size: usize, memory_bytes: usize) -> bool {
        let held = self.host.held_bytes();
        self.transfers.len() < MAX_TRANSFERS && (held == 0 || held + size <= memory_bytes)
    }

    /// An offer reserves memory before any of its bytes have come, so offers that are never followed
    /// by data could fill the server at no cost to their sender. When memory is short, the writer
    /// that holds more than its share therefore loses its newest transfers. Returns whether `size`
    /// more bytes now fit.
    fn make_room(&mut self, now: Time, wanting: Source, size: usize) -> bool {
        while !self.has_room(size, self.host.config.memory_bytes) {
            let Some(hog) = self.host.memory.hog(wanting, size) else { return false };
            let short_of_transfers = self.transfers.len() >= MAX_TRANSFERS;
            let gives_way = |(&key, inbound): (&Key, &mut Box<Inbound>)| {
                (short_of_transfers || !inbound.reprieve(now, NEARLY_WHOLE)).then_some(key)
            };
            let of_hog = (hog, TransferId(0))..=(hog, TransferId(u64::MAX));
            let mut victim = self.transfers.range_mut(of_hog).rev().find_map(gives_way);
            // One address with nothing to give must not shield the others of its beamline.
            if victim.is_none() && hog.key.beamline() != wanting.key.beamline() {
                let others = self
                    .transfers
                    .iter_mut()
                    .filter(|((from, _), _)| from.key.beamline() == hog.key.beamline());
                victim = others.rev().find_map(gives_way);
            }
            let Some(key) = victim else { return false };
            self.end(key, Some(Refusal::Busy));
            self.host.replies.progress(key, Progress::Failed(Refusal::Busy));
        }
        true
    }
}

impl Host {
    pub(super) fn refusal_for(&self, now: Time, writer: Source) -> Option<Refusal> {
        if !writer.key.may_write() {
            return Some(Refusal::Denied);
        }
        if self.backlog.is_mostly_of_others(writer) {
            return self.refusal;
        }
        let held = self.held_bytes();
        let full = self.wanted_bytes > 0
            && held > 0
            && held + self.wanted_bytes > self.config.memory_bytes;
        let most = MAX_DISK_WAIT + 2 * self.backlog.disk_class.cycle();
        // A beamline's part of a shared disk can be a long queue. Room in it would go to whoever asks first, and
        // some of its writers would get none for seconds. So those that have nothing here may join a longer one.
        let is_left_out = self.crowd.is_mixed() && !self.backlog.has_chunks_of(writer);
        let most = if is_left_out { 2 * most } else { most };
        let behind = self.backlog.longest_wait(now) > most
            || (self.backlog.bytes() > DEEP_BACKLOG_BYTES
                && self.backlog.expected_wait(now) > most);
        // Room that comes free would go to whoever asks first, and that is mostly a writer that hears
        // from us because it has chunks here already. Half of the memory keeps the disk busy anyway.
        let must_yield = self.backlog.bytes() > self.config.memory_bytes / 2
            && (self.crowd.is_mixed()
                || (now < self.contended_until && self.backlog.is_over_share(writer)));
        self.refusal.or((full || behind || must_yield).then_some(Refusal::Busy))
    }
}
