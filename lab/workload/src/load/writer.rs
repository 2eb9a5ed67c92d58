//! Which write a writer makes next.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_check::Outcome;
use chunkcast_wire::ChunkId;

use crate::plan::Plan;
use crate::{MILLISECOND, Nanos, Payload, Workload};

/// What an open loop hands its client at once. Further frames wait here, where they take no
/// memory, and their waits still run from when they were due.
const MAX_HELD_BYTES: u64 = 256 << 20;
const MAX_HELD_WRITES: usize = 4096;
const MAX_HELD_FRAMES: usize = 65_536;

const FIRST_BACKOFF: Nanos = 10 * MILLISECOND;
const MAX_BACKOFF: Nanos = 200 * MILLISECOND;

#[derive(Clone, Debug)]
pub(super) struct Write {
    pub id: ChunkId,
    pub payload: Payload,
    pub due: Nanos,
    backoff: Nanos,
    /// Is written under the same ID once this write has settled.
    sequel: Option<Payload>,
}

#[derive(Debug)]
pub(super) struct Writer {
    plan: Plan,
    me: u16,
    /// The writer whose frames this one races.
    neighbour: u16,
    pub load_end: Nanos,
    /// The latest time seen, which is when a closed loop's next frame is due.
    now: Nanos,
    next_frame: u64,
    /// The neighbour's next frame that has a racing twin, if the load has one.
    next_race: Option<(u64, Payload)>,
    bytes_left: u64,
    /// Writes that have started and not settled.
    held: usize,
    held_bytes: u64,
    max_held: usize,
    max_held_bytes: u64,
    /// Held writes that are not with the client, by when they go to it.
    waiting: BTreeMap<Nanos, VecDeque<Write>>,
}

impl Writer {
    pub fn new(workload: &Workload, me: u16) -> Writer {
        let plan = Plan::new(workload);
        let (share, writers) = (plan.share(me), &workload.writers);
        let in_flight = f64::from(writers.in_flight) * f64::from(writers.count) * share;
        let quota = (writers.stop_after_gb * 1e9 * share).ceil() as u64;
        let mut writer = Writer {
            me,
            neighbour: me.checked_sub(1).unwrap_or(writers.count - 1),
            load_end: workload.load_end_ns(),
            now: 0,
            next_frame: 0,
            next_race: None,
            bytes_left: if quota == 0 { u64::MAX } else { quota },
            held: 0,
            held_bytes: 0,
            max_held: match plan.is_open_loop() {
                true if writers.series => MAX_HELD_FRAMES,
                true => MAX_HELD_WRITES,
                false => (in_flight.round() as usize).max(1),
            },
            max_held_bytes: MAX_HELD_BYTES,
            waiting: BTreeMap::new(),
            plan,
        };
        writer.find_race(0);
        writer
    }

    pub fn hold_frames_of(&mut self, span: Nanos, most_bytes: u64) {
        let writers = &self.plan.writers;
        let largest = writers.sizes.iter().map(|&(size, _)| size).max().unwrap_or(0);
        let frames = self.plan.due_by(self.me, span);
        let bytes = frames.saturating_mul(largest.into());
        self.max_held_bytes = bytes.min(most_bytes).max(MAX_HELD_BYTES);
    }

    pub fn next(&mut self, now: Nanos) -> Option<Write> {
        self.now = now;
        if let Some(mut first) = self.waiting.first_entry().filter(|first| *first.key() <= now) {
            let write = first.get_mut().pop_front();
            if first.get().is_empty() {
                first.remove();
            }
            return write;
        }
        if !self.has_room() {
            return None;
        }
        let write = self.take_new(now)?;
        self.hold(&write);
        Some(write)
    }

    pub fn next_due(&self) -> Option<Nanos> {
        let new = self.upcoming().filter(|_| self.has_room()).map(|(due, _)| due);
        new.into_iter().chain(self.waiting.keys().next().copied()).min()
    }

    pub fn answered(&mut self, now: Nanos, write: &Write, outcome: &Outcome) {
        self.now = now;
        let gives_up = self.plan.writers.timeout_s > 0.0 || matches!(outcome, Outcome::Failed(_));
        if !outcome.settles() && !gives_up {
            let again = Write { backoff: (write.backoff * 2).min(MAX_BACKOFF), ..write.clone() };
            self.waiting.entry(now + write.backoff).or_default().push_back(again);
            return;
        }
        self.held -= 1;
        self.held_bytes -= u64::from(write.payload.size);
        let due = now + (self.plan.writers.resend_after_ms * MILLISECOND as f64) as Nanos;
        if let Some(payload) = write.sequel.filter(|_| due < self.load_end) {
            let id = write.id.clone();
            let sequel = Write { id, payload, due, backoff: FIRST_BACKOFF, sequel: None };
            self.hold(&sequel);
            self.waiting.entry(due).or_default().push_back(sequel);
        }
    }

    /// The frames of an open loop that were due by `now` and never started.
    pub fn into_unsent(mut self, now: Nanos) -> Vec<Write> {
        std::iter::from_fn(|| self.plan.is_open_loop().then(|| self.take_new(now))?).collect()
    }

    /// Whether some frames are written twice. One late write of such a frame does not lose it.
    pub fn has_twins(&self) -> bool {
        self.plan.writers.retry_share + self.plan.writers.conflict_share > 0.0
    }

    fn has_room(&self) -> bool {
        self.held < self.max_held
            && (self.held_bytes < self.max_held_bytes || !self.plan.is_open_loop())
    }

    fn hold(&mut self, write: &Write) {
        self.held += 1;
        self.held_bytes += u64::from(write.payload.size);
    }

    /// When the next new write is due, and whether it is a race with the neighbour.
    fn upcoming(&self) -> Option<(Nanos, bool)> {
        let race = self.next_race.map(|(frame, _)| frame);
        let (due, races) = if self.plan.is_open_loop() {
            let own = (self.plan.due(self.me, self.next_frame), false);
            race.map_or(own, |frame| own.min((self.plan.due(self.neighbour, frame), true)))
        } else {
            // A closed loop has no timetable, but neighbours keep roughly the same pace.
            (self.plan.next_active(self.now), race.is_some_and(|frame| frame < self.next_frame))
        };
        (due < self.load_end && self.bytes_left > 0).then_some((due, races))
    }

    fn take_new(&mut self, now: Nanos) -> Option<Write> {
        if !self.plan.is_open_loop() {
            self.skip_to(self.plan.first_frame(self.me, self.plan.run_at(now)));
        }
        let (due, races) = self.upcoming().filter(|&(due, _)| due <= now)?;
        if let Some((frame, payload)) = self.next_race.filter(|_| races) {
            self.find_race(frame + 1);
            let id = self.plan.id(self.neighbour, frame);
            return Some(Write { id, payload, due, backoff: FIRST_BACKOFF, sequel: None });
        }
        let frame = self.next_frame;
        self.next_frame += 1;
        let (id, payload) = (self.plan.id(self.me, frame), self.plan.payload(self.me, frame));
        self.bytes_left = self.bytes_left.saturating_sub(payload.size.into());
        let sequel = self.plan.twin(self.me, frame).filter(|twin| !twin.races);
        let sequel = sequel.map(|twin| twin.payload);
        Some(Write { id, payload, due, backoff: FIRST_BACKOFF, sequel })
    }

    /// Moves a closed loop on to a new run, unless it is there already.
    fn skip_to(&mut self, first_frame: u64) {
        if self.next_frame < first_frame {
            self.next_frame = first_frame;
            self.find_race(first_frame);
        }
    }

    fn find_race(&mut self, from: u64) {
        /// Twins rarer than one in so many frames are taken to have ended.
        const MAX_SEARCH: u64 = 1 << 24;
        let has_twins = self.has_twins();
        self.next_race = (from..from + MAX_SEARCH).take_while(|_| has_twins).find_map(|frame| {
            let twin = self.plan.twin(self.neighbour, frame)?;
            twin.races.then_some((frame, twin.payload))
        });
    }
}
