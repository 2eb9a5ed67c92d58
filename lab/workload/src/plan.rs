//! Every frame of a run as a pure function of the workload. Hosts may be separate processes, and
//! this is how a reader knows what to read, and a writer what its neighbour is sending.

use chunkcast_check::frame_id;
use chunkcast_wire::ChunkId;

use crate::{Nanos, Payload, Runs, Workload, Writers, mix, nanos, seconds};

/// What a seeded choice is for, so that no two choices share their randomness.
#[derive(Clone, Copy)]
enum Choice {
    Bytes,
    RivalBytes,
    Size,
    Twin,
    TwinSender,
    Phase,
    RunName,
}

/// A closed loop has no timetable from which to tell a frame's run, so the run's number is kept in
/// the frame's number, above this many bits.
const CLOSED_LOOP_INDEX_BITS: u32 = 32;
/// No writer has so many turns in one run. Higher numbers are folded, so that a series can hold them.
const TURN_LIMIT: u64 = 1 << 36;

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    seed: u64,
    pub writers: Writers,
    pub runs: Runs,
    /// Each writer's share of the load.
    shares: Vec<f64>,
    writers_per_run: u64,
}

/// A second write of a frame's ID: a retry if the payload is the same, or else a conflict.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Twin {
    pub payload: Payload,
    /// The next writer sends it at the same moment. Otherwise its own writer does, afterwards.
    pub races: bool,
}

impl Plan {
    pub fn new(workload: &Workload) -> Plan {
        let writers = workload.writers.clone();
        let weights = (1..=writers.count).map(|rank| f64::from(rank).powf(-writers.skew));
        let total: f64 = weights.clone().sum();
        let shares = weights.map(|weight| weight / total).collect();
        let writers_per_run = workload.writers_per_run().into();
        Plan { seed: workload.seed, writers, runs: workload.runs.clone(), shares, writers_per_run }
    }

    pub fn is_open_loop(&self) -> bool {
        self.writers.chunks_per_s > 0.0
    }

    pub fn share(&self, writer: u16) -> f64 {
        self.shares[usize::from(writer)]
    }

    /// The writer at `point`, from 0 to 1, when each is as wide as its share.
    pub fn writer_at(&self, point: f64) -> u16 {
        weighted(self.shares.iter().copied(), point) as u16
    }

    pub fn id(&self, writer: u16, frame: u64) -> ChunkId {
        let run = match self.is_open_loop() {
            true => self.run_at(self.due(writer, frame)),
            false if self.runs.length_s > 0.0 => frame >> CLOSED_LOOP_INDEX_BITS,
            false => 0,
        };
        let prefix = self.run_prefix(self.series_of(writer), run);
        let id = match self.writers.series {
            true => {
                let turn = frame.min(TURN_LIMIT + frame % TURN_LIMIT);
                frame_id(&prefix, turn * self.writers_per_run + u64::from(writer / self.runs.count))
            }
            false => format!("{prefix}{writer}-{frame:07}"),
        };
        ChunkId::new(&id).expect("a short, plain ID")
    }

    /// The series of runs that a writer contributes to.
    pub fn series_of(&self, writer: u16) -> u16 {
        writer % self.runs.count
    }

    /// The name of a series' run, with its closing slash. It starts with a hash, so that a new run
    /// sorts anywhere among the old ones.
    pub fn run_prefix(&self, series: u16, run: u64) -> String {
        if self.runs.count == 1 && self.runs.length_s == 0.0 {
            return format!("run{}/", self.seed);
        }
        let hash = self.bits(Choice::RunName, series, run) as u32;
        format!("run{hash:08x}-{series}-{run}/")
    }

    /// The number of the run that each series writes at `now`.
    pub fn run_at(&self, now: Nanos) -> u64 {
        now.checked_div(nanos(self.runs.length_s)).unwrap_or(0)
    }

    pub fn run_start(&self, run: u64) -> Nanos {
        run.saturating_mul(nanos(self.runs.length_s))
    }

    pub fn first_frame(&self, writer: u16, run: u64) -> u64 {
        match self.is_open_loop() {
            true => self.due_by(writer, self.run_start(run)),
            false => run << CLOSED_LOOP_INDEX_BITS,
        }
    }

    /// The oldest run that is not yet due to be retired at `now`.
    pub fn oldest_kept_run(&self, now: Nanos) -> u64 {
        match self.runs.keep {
            0 => 0,
            keep => self.run_at(now).saturating_sub(keep.into()),
        }
    }

    pub fn payload(&self, writer: u16, frame: u64) -> Payload {
        let sizes = &self.writers.sizes;
        let point = self.fraction(Choice::Size, writer, frame);
        let (size, _) = sizes[weighted(sizes.iter().map(|&(_, weight)| weight), point)];
        Payload { key: self.bits(Choice::Bytes, writer, frame), size }
    }

    pub fn twin(&self, writer: u16, frame: u64) -> Option<Twin> {
        let point = self.fraction(Choice::Twin, writer, frame);
        if point >= self.writers.retry_share + self.writers.conflict_share {
            return None;
        }
        let mut payload = self.payload(writer, frame);
        if point >= self.writers.retry_share {
            let key = self.bits(Choice::RivalBytes, writer, frame);
            payload = Payload { key, size: payload.size.max(1) };
        }
        Some(Twin { payload, races: self.fraction(Choice::TwinSender, writer, frame) < 0.5 })
    }

    /// When a frame of an open loop is due. Frames are evenly spaced, as a detector's are.
    pub fn due(&self, writer: u16, frame: u64) -> Nanos {
        let load_s = (frame as f64 + self.phase(writer)) / self.rate(writer);
        let active = nanos(self.time_to_offer(load_s));
        match self.bursts() {
            Some((on, cycle)) => (active / on).saturating_mul(cycle).saturating_add(active % on),
            None => active,
        }
    }

    /// How many of a writer's frames an open loop has made due by `now`.
    pub fn due_by(&self, writer: u16, now: Nanos) -> u64 {
        let active =
            self.bursts().map_or(now, |(on, cycle)| now / cycle * on + on.min(now % cycle));
        (self.offered_within(seconds(active)) * self.rate(writer) - self.phase(writer)).ceil()
            as u64
    }

    /// The load that the stages offer in their first `time_s`, in seconds of `chunks_per_s`.
    fn offered_within(&self, mut time_s: f64) -> f64 {
        let mut load_s = 0.0;
        for &(length_s, multiple) in &self.writers.stages {
            let spent_s = time_s.min(length_s);
            load_s += spent_s * multiple;
            time_s -= spent_s;
        }
        load_s + time_s
    }

    /// The inverse of [`Plan::offered_within`].
    fn time_to_offer(&self, mut load_s: f64) -> f64 {
        let mut time_s = 0.0;
        for &(length_s, multiple) in &self.writers.stages {
            let offered_s = load_s.min(length_s * multiple);
            time_s += offered_s / multiple;
            load_s -= offered_s;
        }
        time_s + load_s
    }

    /// `now`, or if that is between bursts, the start of the next.
    pub fn next_active(&self, now: Nanos) -> Nanos {
        match self.bursts() {
            Some((on, cycle)) if now % cycle >= on => now.next_multiple_of(cycle),
            _ => now,
        }
    }

    /// How long a burst lasts, and how often one starts.
    fn bursts(&self) -> Option<(Nanos, Nanos)> {
        let (on, off) = (nanos(self.writers.on_ms / 1e3), nanos(self.writers.off_ms / 1e3));
        (off > 0).then_some((on, on + off))
    }

    fn rate(&self, writer: u16) -> f64 {
        self.writers.chunks_per_s * self.share(writer)
    }

    fn phase(&self, writer: u16) -> f64 {
        self.fraction(Choice::Phase, writer, 0)
    }

    fn bits(&self, choice: Choice, writer: u16, frame: u64) -> u64 {
        mix(&[self.seed, choice as u64, writer.into(), frame])
    }

    fn fraction(&self, choice: Choice, writer: u16, frame: u64) -> f64 {
        (self.bits(choice, writer, frame) >> 11) as f64 / (1u64 << 53) as f64
    }
}

fn weighted(weights: impl Iterator<Item = f64> + Clone, point: f64) -> usize {
    let mut left = point * weights.clone().sum::<f64>();
    let mut chosen = 0;
    for (index, weight) in weights.enumerate().filter(|&(_, weight)| weight > 0.0) {
        chosen = index;
        left -= weight;
        if left < 0.0 {
            break;
        }
    }
    chosen
}
