//! When a fetch begins, and when it is shed.
//!
//! Large fetches wait their turn while holders that are not silent owe a window of bytes. More would
//! only share the same link, until each took so long that it was given up.
//!
//! If two holders lag at once, the reader's own link is taken to be full. The window is then *narrow*:
//! it is what arrives in a second. Each class of sizes then has its own, the small fetches too.
//!
//! Beyond that, a fetch begins only if it [can end in time](Forecast).

use std::collections::BTreeMap;

use chunkcast_wire::timeouts::{HOLDER_SLOW, READ_WINDOW_DELAY, REPLY_PACE};
use chunkcast_wire::{Backlog, Begun, ClusterMap, Forecast, NetOut, NextUp, Time, Waiting};

use super::rate::Rate;
use super::{Failure, Fetch, Fetcher, TELLING_REPLY_BYTES};

/// The least size of each queue's replies. Streams share the link, so a reply ends long before a far
/// larger one, whose time says nothing about its own.
const LEAST_BYTES: [u32; 4] = [0, TELLING_REPLY_BYTES, 2 << 20, 16 << 20];

#[derive(Default)]
pub(super) struct Admission {
    queues: [Queue; LEAST_BYTES.len()],
    narrow_until: Time,
    forecast: Forecast,
    last_place: u64,
    /// The places up to this one have their time.
    last_dated: u64,
}

/// How far a fetch has come.
pub(super) enum Stage {
    /// At this place in its queue.
    Queued(u64),
    Begun(Begun),
}

#[derive(Default)]
struct Queue {
    /// The fetches that have not begun, by their places, with when each was first polled.
    tokens: BTreeMap<u64, (u64, Time)>,
    backlog: Backlog,
    arrived: Rate<{ READ_WINDOW_DELAY.as_millis() as u64 }>,
    arrived_at: Option<Time>,
    began_at: Time,
}

fn class_of(size: u32) -> usize {
    LEAST_BYTES.partition_point(|&least| least <= size) - 1
}

impl Admission {
    fn queue_for(&mut self, size: u32) -> &mut Queue {
        &mut self.queues[class_of(size)]
    }

    pub fn push(&mut self, token: u64, size: u32) -> Stage {
        self.last_place += 1;
        let place = self.last_place;
        let queue = self.queue_for(size);
        queue.tokens.insert(place, (token, Time::NEVER));
        queue.backlog.add(size as usize);
        Stage::Queued(place)
    }

    /// The fetch has ended. If that says something about the rate, `done` is when, and the part that had come.
    pub fn remove(&mut self, stage: Stage, size: u32, done: Option<(Time, f64)>) {
        match (stage, done) {
            (Stage::Queued(place), _) => self.queue_for(size).remove(place, size),
            (Stage::Begun(begun), Some((now, part))) => self.forecast.end(now, begun, part),
            (Stage::Begun(begun), None) => self.forecast.abandon(begun),
        }
    }

    /// So many `bytes` have come of a reply of `size`.
    pub fn on_arrived(&mut self, now: Time, size: u32, bytes: u32) {
        let queue = self.queue_for(size);
        queue.arrived.count(now, bytes);
        queue.arrived_at = Some(now);
    }
}

impl Queue {
    fn remove(&mut self, place: u64, size: u32) {
        self.tokens.remove(&place);
        self.backlog.remove(size as usize);
    }

    fn is_arriving(&self, now: Time) -> bool {
        self.arrived_at.is_some_and(|at| now - at < READ_WINDOW_DELAY)
    }

    fn fits_narrow_window(&self, now: Time, open_bytes: u64) -> bool {
        // A link on which nothing comes is not full, whatever the holders' disks owe.
        open_bytes < (self.arrived.recent_bytes(now) as u64).max(TELLING_REPLY_BYTES.into())
            || now - self.began_at.max(self.arrived_at.unwrap_or(Time::ZERO)) >= REPLY_PACE
    }
}

impl Fetcher {
    /// Whether replies fill the reader's own link, behind which sound servers may seem silent.
    pub fn is_link_full(&self, now: Time) -> bool {
        let Admission { queues, narrow_until, .. } = &self.admission;
        now < *narrow_until && queues.iter().any(|queue| queue.is_arriving(now))
    }

    pub(super) fn judge_link(&mut self, now: Time) {
        let mut lagging = self.lines.iter().filter(|(_, line)| line.lags(now)).map(|(id, _)| id.0);
        if lagging.next().is_some_and(|first| lagging.any(|other| other != first)) {
            self.admission.narrow_until = now + HOLDER_SLOW;
        }
    }

    /// Begins or sheds what it can. The queues take turns at being first for the window.
    pub(super) fn admit(&mut self, now: Time, map: &ClusterMap, net: &mut NetOut) {
        let Admission { queues, last_place, last_dated, .. } = &mut self.admission;
        let new = std::mem::replace(last_dated, *last_place) + 1..;
        for (_, (_, since)) in queues.iter_mut().flat_map(|it| it.tokens.range_mut(new.clone())) {
            *since = now;
        }
        let mut sizes = LEAST_BYTES;
        sizes.sort_by_key(|&size| self.admission.queue_for(size).began_at);
        sizes.into_iter().for_each(|size| self.admit_class(now, size, map, net));
    }

    fn admit_class(&mut self, now: Time, size: u32, map: &ClusterMap, net: &mut NetOut) {
        if self.admission.queue_for(size).tokens.is_empty() {
            return;
        }
        let (is_large, is_narrow) =
            (size >= TELLING_REPLY_BYTES, now < self.admission.narrow_until);
        let mut open_bytes = if is_narrow { self.open_bytes(now, class_of(size)) } else { 0 };
        self.shed_hopeless(now, size);
        while let Some((next, token)) = self.next_turn(now, size) {
            let has_room = !is_large || self.bytes_on_their_way() < self.rate.window_bytes(now);
            let (admission, fetch) = (&mut self.admission, self.fetches.get_mut(&token));
            let fetch = fetch.expect("a fetch leaves its queue when it ends");
            if is_narrow && !admission.queue_for(size).fits_narrow_window(now, open_bytes) {
                admission.narrow_until = now + HOLDER_SLOW;
                return;
            } else if !has_room || !admission.forecast.admits(now, next) {
                return;
            }
            fetch.stage = Stage::Begun(admission.forecast.begin(now, next.work.bytes));
            let queue = admission.queue_for(size);
            queue.remove(next.place, fetch.reply_bytes());
            queue.began_at = now;
            open_bytes += u64::from(fetch.reply_bytes());
            self.ask_next(now, token, map, net);
        }
    }

    fn shed_hopeless(&mut self, now: Time, size: u32) {
        // While nothing arrives, the owner must judge whether that is load.
        while self.admission.queue_for(size).is_arriving(now)
            && let Some(&(token, since)) = self.admission.queue_for(size).tokens.values().next()
            && self.admission.forecast.is_hopeless(now, self.fetches[&token].waiting(), now - since)
        {
            self.fail(token, Failure::Shed);
        }
    }

    /// With its token.
    fn next_turn(&self, now: Time, size: u32) -> Option<(NextUp, u64)> {
        let Queue { tokens, backlog, .. } = &self.admission.queues[class_of(size)];
        let ends = (*tokens.keys().next()?, *tokens.keys().next_back()?);
        let next = self.admission.forecast.choose(now, ends, *backlog, |place| {
            let (&place, (token, _)) = tokens.range(place..).next().expect("it is in the queue");
            (place, self.fetches[token].waiting())
        });
        Some((next, tokens[&next.place].0))
    }

    /// Of the replies of one class that are on their way.
    fn open_bytes(&self, now: Time, class: usize) -> u64 {
        let lines = self.lines.values();
        let coming = lines.filter(|it| !it.silent || it.has_moved_within(now, READ_WINDOW_DELAY));
        let missing = coming.flat_map(|line| line.missing());
        missing.filter(|(owed, _)| class_of(owed.size) == class).map(|(_, bytes)| bytes).sum()
    }
}

impl Fetch {
    fn waiting(&self) -> Waiting {
        Waiting { bytes: self.reply_bytes() as usize, deadline: self.deadline }
    }
}
