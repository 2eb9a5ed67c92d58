//! Which ID a reader asks for next.

use chunkcast_check::Outcome;
use chunkcast_wire::ChunkId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Action;
use crate::plan::Plan;
use crate::{MILLISECOND, Nanos, Pick, Readers, Workload, mix, nanos};

const MAX_OPEN_READS: usize = 1024;
/// How long after an open loop's frame is due a reader expects to find it.
const WRITTEN_AFTER: Nanos = 200 * MILLISECOND;
/// This share of the reads is followed by a `locate`, which gives the checker placements. A frame
/// of a series has no record to locate.
const LOCATE_SHARE: f64 = 0.25;
/// This share of a closed loop's reads looks ahead, to learn how far a writer has come.
const PROBE_SHARE: f64 = 0.125;
/// Where runs are retired, this share of the reads of absent IDs goes to the run that was last due.
const RETIRED_SHARE: f64 = 0.5;
/// No writer reaches these frames.
const NEVER_WRITTEN: std::ops::Range<u64> = 1 << 50..1 << 51;

#[derive(Clone, Debug)]
pub(super) struct Read {
    pub id: ChunkId,
    pub action: Action,
    pub due: Nanos,
    writer: u16,
    frame: u64,
    is_probe: bool,
}

/// How far a closed loop's writer is known to have come, and how far ahead to look next.
#[derive(Clone, Copy, Debug, Default)]
struct Frontier {
    frames: u64,
    stride: u64,
}

#[derive(Debug)]
pub(super) struct Reader {
    plan: Plan,
    readers: Readers,
    pub load_end: Nanos,
    /// The latest time seen, which is when a closed loop's next read is due.
    now: Nanos,
    rng: SmallRng,
    phase: f64,
    reads: u64,
    open: usize,
    locate: Option<Read>,
    frontiers: Vec<Frontier>,
}

impl Reader {
    pub fn new(workload: &Workload, me: u16) -> Reader {
        Reader {
            plan: Plan::new(workload),
            readers: workload.readers.clone(),
            load_end: workload.load_end_ns(),
            now: 0,
            rng: SmallRng::seed_from_u64(mix(&[workload.seed, me.into()])),
            phase: f64::from(me) + 0.5,
            reads: 0,
            open: 0,
            locate: None,
            frontiers: vec![Frontier::default(); workload.writers.count.into()],
        }
    }

    pub fn next_due(&self) -> Option<Nanos> {
        if let Some(locate) = &self.locate {
            let in_flight = self.readers.in_flight as usize;
            return (in_flight == 0 || self.open < in_flight).then_some(locate.due);
        }
        let turn = (self.reads * u64::from(self.readers.count)) as f64 + self.phase;
        let (due, max_open) = match self.readers.in_flight {
            0 => (nanos(turn / self.readers.reads_per_s), MAX_OPEN_READS),
            in_flight => (self.now, in_flight as usize),
        };
        (due < self.load_end && self.open < max_open).then_some(due)
    }

    pub fn next(&mut self, now: Nanos) -> Option<Read> {
        self.now = now;
        let due = self.next_due().filter(|&due| due <= now)?;
        self.open += 1;
        if let Some(locate) = self.locate.take() {
            return Some(locate);
        }
        self.reads += 1;
        let writer = self.plan.writer_at(self.rng.random());
        let (frame, is_probe) = self.pick(writer, due);
        let id = self.plan.id(writer, frame);
        let read = Read { id, action: Action::Get, due, writer, frame, is_probe };
        if self.rng.random_bool(LOCATE_SHARE) && !self.plan.writers.series {
            self.locate = Some(Read { action: Action::Locate, is_probe: false, ..read.clone() });
        }
        Some(read)
    }

    pub fn answered(&mut self, read: &Read, outcome: &Outcome) {
        self.open -= 1;
        let frontier = &mut self.frontiers[usize::from(read.writer)];
        match outcome {
            Outcome::Read(_) if read.is_probe && read.frame >= frontier.frames => {
                *frontier = Frontier { frames: read.frame + 1, stride: frontier.stride * 2 + 1 };
            }
            Outcome::NotFound if read.is_probe => frontier.stride /= 2,
            _ => {}
        }
    }

    /// A frame of `writer`, and whether the read is a probe.
    fn pick(&mut self, writer: u16, now: Nanos) -> (u64, bool) {
        // Of a closed loop, a reader knows only how far the present run has come.
        let oldest_run = match self.plan.is_open_loop() {
            true => self.plan.oldest_kept_run(now),
            false => self.plan.run_at(now),
        };
        let oldest = self.plan.first_frame(writer, oldest_run);
        let frontier = &mut self.frontiers[usize::from(writer)];
        if frontier.frames < oldest {
            *frontier = Frontier { frames: oldest, stride: 0 };
        }
        let Frontier { frames, stride } = *frontier;
        let (written, started) = match self.plan.is_open_loop() {
            true => (
                self.plan.due_by(writer, now.saturating_sub(WRITTEN_AFTER)),
                self.plan.due_by(writer, now),
            ),
            false => (frames, frames + stride + 1),
        };
        if self.rng.random_bool(self.readers.absent_share) {
            if oldest_run > 0 && self.plan.runs.keep > 0 && self.rng.random_bool(RETIRED_SHARE) {
                let run = self.plan.oldest_kept_run(now).saturating_sub(1);
                return (self.plan.first_frame(writer, run) + self.rng.random_range(0..4), false);
            }
            // The newest frames race with their own commits, where a wrong answer is likeliest.
            let newest = started.saturating_sub(self.rng.random_range(1..=2));
            let never = self.rng.random_range(NEVER_WRITTEN);
            return (if self.rng.random_bool(0.75) { newest } else { never }, false);
        }
        if written <= oldest || !self.plan.is_open_loop() && self.rng.random_bool(PROBE_SHARE) {
            return (written + stride, !self.plan.is_open_loop());
        }
        let frame = match self.readers.pick {
            Pick::Latest => written - 1,
            Pick::Uniform => self.rng.random_range(oldest..written),
            Pick::Zipf => oldest + zipf(written - oldest, self.readers.zipf, self.rng.random()),
        };
        (frame, false)
    }
}

/// A rank below `count`, by inverting the continuous power law at `point`. The oldest frames are
/// the hot ones, so that they stay hot.
fn zipf(count: u64, exponent: f64, point: f64) -> u64 {
    let (top, power) = ((count + 1) as f64, 1.0 - exponent);
    let rank = match power.abs() < 1e-9 {
        true => top.powf(point),
        false => (1.0 + point * (top.powf(power) - 1.0)).powf(1.0 / power),
    };
    (rank as u64).clamp(1, count) - 1
}
