//! The order in which a hard disk does its work, with no I/O.
//!
//! A hard disk has one arm, and jobs that share it side by side spend most of its time on seeks. So it
//! works in *cycles*: all the chunks that wait, one sync, and then one write of the journal for those
//! and for every other change. What comes meanwhile makes the next cycle longer, and so more efficient.
//! Between two cycles, reads have a turn of a fixed length. They go in *sweeps*: all that wait, by their
//! places on the disk. journal/decisions/hard-disks.md has the trials.

use std::collections::VecDeque;
use std::time::Duration;

use crate::jobs_passed;

/// A cycle writes at most this much, which takes a little over [`chunkcast_wire::timeouts::HARD_DISK_CYCLE`].
const MAX_CYCLE_BYTES: usize = 112 << 20;
/// Twice the notes and entries of a cycle of 8 kB chunks.
const MAX_CYCLE_CHANGES: usize = 48 << 10;
/// While writes wait, reads have this long after each cycle. That leaves ingest four fifths of a saturated disk.
const READ_TURN: Duration = Duration::from_millis(100);
/// After so much reading, the oldest read goes out of order. The server judges a disk by its oldest job.
const OLDEST_READ_EVERY: Duration = Duration::from_millis(200);

pub enum Stroke<W, R> {
    /// These chunks, which may be none, and then [`Arm::take_changes`].
    Cycle(Vec<W>),
    /// This read, and then [`Arm::on_read`].
    Read(R),
}

/// The writes, changes and reads that wait for one disk. The server bounds each kind.
pub struct Arm<W, C, R> {
    /// With the size and the turn of each.
    writes: VecDeque<(usize, Option<u64>, W)>,
    changes: VecDeque<C>,
    /// With the place of each. These wait for the next sweep, so a reader that keeps ahead of the arm delays no other.
    reads: Vec<(u64, R)>,
    /// With the order in which each came.
    sweep: VecDeque<(usize, R)>,
    /// How long reads have taken since the last cycle.
    read_for: Duration,
    /// The same since a read last went out of order.
    swept_for: Duration,
}

impl<W, C, R> Default for Arm<W, C, R> {
    fn default() -> Self {
        let (writes, changes, reads, sweep, read_for, swept_for) = Default::default();
        Arm { writes, changes, reads, sweep, read_for, swept_for }
    }
}

impl<W, C, R> Arm<W, C, R> {
    /// See [`jobs_passed`] for the `turn`.
    pub fn push_write(&mut self, bytes: usize, turn: Option<u64>, write: W) {
        let passed = jobs_passed(self.writes.iter().map(|it| it.1), turn);
        self.writes.insert(self.writes.len() - passed, (bytes, turn, write));
    }

    pub fn push_change(&mut self, change: C) {
        self.changes.push_back(change);
    }

    pub fn push_read(&mut self, place: u64, read: R) {
        self.reads.push((place, read));
    }

    pub fn next_stroke(&mut self) -> Option<Stroke<W, R>> {
        let has_cycle = !self.writes.is_empty() || !self.changes.is_empty();
        if self.sweep.is_empty() {
            let mut reads = Vec::from_iter(self.reads.drain(..).enumerate());
            reads.sort_by_key(|&(_, (place, _))| place);
            self.sweep.extend(reads.into_iter().map(|(order, (_, read))| (order, read)));
        }
        if !has_cycle || self.read_for < READ_TURN && !self.sweep.is_empty() {
            return self.next_read().map(Stroke::Read);
        }
        self.read_for = Duration::ZERO;
        let (mut writes, mut cycle_bytes) = (Vec::new(), 0);
        while let Some((bytes, _, write)) = self
            .writes
            .pop_front_if(|_| cycle_bytes < MAX_CYCLE_BYTES && writes.len() < MAX_CYCLE_CHANGES / 2)
        {
            cycle_bytes += bytes;
            writes.push(write);
        }
        Some(Stroke::Cycle(writes))
    }

    fn next_read(&mut self) -> Option<R> {
        let mut next = 0;
        if self.swept_for >= OLDEST_READ_EVERY {
            self.swept_for = Duration::ZERO;
            next = (0..self.sweep.len()).min_by_key(|&at| self.sweep[at].0)?;
        }
        self.sweep.remove(next).map(|(_, read)| read)
    }

    /// Those that share the journal's write with the cycle's chunks, in the order in which they came.
    pub fn take_changes(&mut self) -> Vec<C> {
        self.changes.drain(..self.changes.len().min(MAX_CYCLE_CHANGES)).collect()
    }

    pub fn on_read(&mut self, took: Duration) {
        self.read_for += took;
        self.swept_for += took;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Each cycle as its number of writes, and each read as 0. A read takes 30 ms.
    fn strokes(arm: &mut Arm<(), (), ()>) -> Vec<usize> {
        let step = || match arm.next_stroke()? {
            Stroke::Cycle(writes) => Some(writes.len() + arm.take_changes().len()),
            Stroke::Read(()) => {
                arm.on_read(Duration::from_millis(30));
                Some(0)
            }
        };
        std::iter::from_fn(step).collect()
    }

    #[test]
    fn reads_and_cycles_take_turns_and_either_has_the_whole_disk_when_it_is_alone() {
        let mut arm = Arm::default();
        (0..58).for_each(|_| arm.push_write(4 * MIB, None, ()));
        (0..10).for_each(|_| arm.push_read(0, ()));
        assert_eq!(strokes(&mut arm), [0, 0, 0, 0, 28, 0, 0, 0, 0, 28, 0, 0, 2]);
        (0..6).for_each(|_| arm.push_read(0, ()));
        assert_eq!(strokes(&mut arm), [0; 6]);
        arm.push_read(0, ());
        arm.push_change(());
        assert_eq!(strokes(&mut arm), [1, 0], "reads have just had more than their turn");
    }

    #[test]
    fn the_oldest_read_does_not_wait_for_a_long_sweep() {
        let mut arm = Arm::<(), (), u64>::default();
        (0..1000).rev().for_each(|place| arm.push_read(place, place));
        let mut order = Vec::new();
        while let Some(Stroke::Read(place)) = arm.next_stroke() {
            order.push(place);
            arm.on_read(Duration::from_millis(50));
        }
        assert_eq!((&order[..9], order.len()), (&[0, 1, 2, 3, 999, 4, 5, 6, 998][..], 1000));
    }

    #[test]
    fn reads_go_by_their_places_and_none_joins_a_sweep_that_has_begun() {
        let mut arm = Arm::<(), (), u64>::default();
        [30, 10, 20].into_iter().for_each(|place| arm.push_read(place, place));
        let mut order = Vec::new();
        while let Some(Stroke::Read(place)) = arm.next_stroke() {
            order.push(place);
            if place == 10 {
                [11, 5].into_iter().for_each(|place| arm.push_read(place, place));
            }
        }
        assert_eq!(order, [10, 20, 30, 5, 11]);
    }
}
