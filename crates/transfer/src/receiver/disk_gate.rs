//! Keeps a disk's own queue short while beamlines share it.
//!
//! A chunk that the store has begun cannot be passed, and its threads begin tens of megabytes at once. A modest
//! beamline's chunk would wait for all of that, whatever its turn. So whole chunks wait here, in the order of their
//! turns, and the store gets only what keeps it busy. `journal/decisions/worst-cases.md` has the measurements.
//!
//! The gate finds that amount as a delay-based window does. The window grows while chunks take little longer than
//! they do on an empty disk, and shrinks while they take more. A window that has shrunk too far leaves the disk
//! empty, which measures that time anew.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::Time;

use super::backlog::CHUNK_OVERHEAD_BYTES;
use super::keep::{Keep, Ticket};
use crate::fading::blend;

/// A disk that holds less than this counts as empty. Small chunks need that much to share their syncs.
const LEAST_WINDOW_BYTES: f64 = 2e6;
/// A chunk may take this multiple of its time on an empty disk, plus so many seconds.
const TOLERATED: (f64, f64) = (2.0, 0.001);
/// The time on an empty disk is the mean of about so many chunks.
const LONE_SAMPLES: f64 = 8.0;
/// A chunk leaves the window after twice the tolerated time, and this at least. So one disk that hangs does not
/// stop a server's others.
const LEAST_TIME_IN_WINDOW: Duration = Duration::from_millis(50);

/// The server's memory for chunks bounds the chunks here.
#[derive(Default)]
pub struct DiskGate {
    waiting: BTreeMap<(u64, Ticket), Keep>,
    begun: BTreeMap<Ticket, Begun>,
    begun_bytes: usize,
    window_bytes: f64,
    /// The seconds for each byte of cost that a chunk takes on an empty disk, by the logarithm of that cost.
    quickest: BTreeMap<u32, f64>,
}

struct Begun {
    at: Time,
    overdue_at: Time,
    bytes: usize,
    is_lone: bool,
    /// Parts of it may have been written ahead, so a short time says nothing about the disk.
    had_head_start: bool,
}

impl DiskGate {
    pub fn push(&mut self, keep: Keep) {
        self.waiting.insert((keep.turn, keep.ticket), keep);
    }

    /// Whether the front of a chunk may be written ahead. It would pass the gate.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.is_disk_empty()
    }

    fn is_disk_empty(&self) -> bool {
        (self.begun_bytes as f64) < LEAST_WINDOW_BYTES
    }

    fn has_room(&self) -> bool {
        self.is_disk_empty() || (self.begun_bytes as f64) < self.window_bytes
    }

    /// The next chunk that the store should get. Unless the disk `is_shared`, that is any that is whole.
    pub fn pop(&mut self, now: Time, is_shared: bool) -> Option<Keep> {
        if !is_shared {
            return self.waiting.pop_first().map(|(_, keep)| keep);
        }
        if !self.has_room() {
            return None;
        }
        let is_lone = self.is_disk_empty();
        let (_, keep) = self.waiting.pop_first()?;
        let (bytes, had_head_start) = (keep.bytes.len(), keep.arrival.is_some());
        let overdue_at =
            now + LEAST_TIME_IN_WINDOW.max(Duration::from_secs_f64(2.0 * self.tolerated(bytes)));
        self.begun
            .insert(keep.ticket, Begun { at: now, overdue_at, bytes, is_lone, had_head_start });
        self.begun_bytes += bytes;
        Some(keep)
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        let Some(Begun { at, bytes, is_lone, had_head_start, .. }) = self.begun.remove(&ticket)
        else {
            return;
        };
        let (took, cost) = ((now - at).as_secs_f64(), bytes + CHUNK_OVERHEAD_BYTES);
        let sample = took / cost as f64;
        if !had_head_start {
            let quickest = self.quickest.entry(cost.ilog2()).or_insert(sample);
            if is_lone {
                blend(quickest, sample, 1.0 / LONE_SAMPLES);
            }
            // A chunk that the disk had already takes no time.
            *quickest = sample.clamp(*quickest / 2.0, *quickest);
            let most = if self.waiting.is_empty() { 0.0 } else { 1.0 };
            let step = bytes as f64 * (1.0 - took / self.tolerated(bytes)).clamp(-0.5, most);
            self.window_bytes = (self.window_bytes + step).max(LEAST_WINDOW_BYTES);
        }
        self.begun_bytes -= bytes;
    }

    /// The seconds that a chunk of this size may take.
    fn tolerated(&self, bytes: usize) -> f64 {
        let cost = bytes + CHUNK_OVERHEAD_BYTES;
        let quickest = self.quickest.get(&cost.ilog2()).copied().unwrap_or_default();
        TOLERATED.0 * quickest * cost as f64 + TOLERATED.1
    }

    /// Takes overdue chunks out of the window. Returns when to call again.
    pub fn poll(&mut self, now: Time) -> Time {
        let overdue = self.begun.extract_if(.., |_, it| it.overdue_at <= now);
        self.begun_bytes -= overdue.map(|(_, it)| it.bytes).sum::<usize>();
        if self.waiting.is_empty() {
            return Time::NEVER;
        }
        let overdue_at = self.begun.values().map(|it| it.overdue_at).min();
        overdue_at.filter(|_| !self.has_room()).unwrap_or(now)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use bytes::Bytes;
    use chunkcast_wire::{Chunk, ChunkId, Digest, KeyId};

    use super::*;

    const CHUNK_BYTES: usize = 4_000_000;

    /// A long queue of chunks, whose turns follow their tickets from 1000 on.
    fn full_gate() -> DiskGate {
        let (mut gate, bytes) = (DiskGate::default(), Bytes::from(vec![0; CHUNK_BYTES]));
        (0..5000).for_each(|number| gate.push(keep(number, 1000 + number, &bytes)));
        gate
    }

    fn keep(ticket: u64, turn: u64, bytes: &Bytes) -> Keep {
        let (id, size) = (ChunkId::new("run/0").unwrap(), bytes.len() as u32);
        Keep {
            ticket: Ticket(ticket),
            key: KeyId::default(),
            chunk: Chunk { id, digest: Digest([0; 32]), size },
            bytes: bytes.clone(),
            offered_at: Time::ZERO,
            suspects: None,
            arrival: None,
            turn,
        }
    }

    /// Runs a second on a disk that finishes a chunk in each `step_ms`, and takes `lone_ms` for one alone. It
    /// never finishes those that `hangs` picks. Returns how many it finished, and the most that it held at the end.
    fn run(step_ms: u64, lone_ms: u64, hangs: fn(Ticket) -> bool) -> (u64, usize) {
        let (mut gate, mut disk) = (full_gate(), VecDeque::<(u64, Ticket)>::new());
        let (mut finished, mut most) = (0, 0);
        for ms in 0..1000 {
            let now = Time::ZERO + Duration::from_millis(ms);
            while let Some((_, ticket)) = disk.pop_front_if(|(at, _)| *at <= ms) {
                gate.done(now, ticket);
                finished += 1;
            }
            gate.poll(now);
            while let Some(Keep { ticket, .. }) = gate.pop(now, true) {
                let at = (ms + lone_ms).max(disk.back().map_or(0, |(at, _)| at + step_ms));
                disk.extend((!hangs(ticket)).then_some((at, ticket)));
            }
            most = if ms > 500 { most.max(disk.len()) } else { 0 };
        }
        (finished, most)
    }

    #[test]
    fn the_store_gets_what_keeps_its_disks_busy_and_little_more() {
        let (finished, most) = run(4, 5, |_| false);
        assert!(finished >= 245 && most <= 4, "{finished} {most}");
        // Twenty chunks at once keep these busy.
        let (finished, most) = run(1, 20, |_| false);
        assert!(finished >= 800 && most <= 50, "{finished} {most}");
    }

    #[test]
    fn chunks_that_hang_do_not_stop_the_others() {
        let (finished, _) = run(4, 5, |ticket| ticket.0 % 4 == 0);
        assert!(finished >= 200, "{finished}");
    }

    #[test]
    fn the_earliest_turn_goes_first_and_a_disk_that_is_not_shared_gets_all() {
        let mut gate = full_gate();
        let first = gate.pop(Time::ZERO, true).unwrap();
        gate.push(keep(9999, 1, &first.bytes));
        assert!(gate.pop(Time::ZERO, true).is_none() && !gate.is_idle());
        gate.done(Time::ZERO, first.ticket);
        assert_eq!(gate.pop(Time::ZERO, true).unwrap().ticket, Ticket(9999));
        assert_eq!(std::iter::from_fn(|| gate.pop(Time::ZERO, false)).count(), 4999);
    }
}
