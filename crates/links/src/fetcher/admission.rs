//! When a fetch begins, and when it is shed.
//!
//! Large fetches wait their turn while holders that are not silent owe a window of bytes. More would
//! only share the same link, until each took so long that it was given up.
//!
//! If two holders lag at once, the reader's own link is taken to be full. The window is then *narrow*:
//! it is what arrives in a second. Each class of sizes then has its own, the small fetches too.
//!
//! In a queue as long as the timeout, every fetch would begin just before its deadline, and the link
//! would carry only replies that come too late. So one with less time left than fetches take is shed.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::timeouts::{HOLDER_SLOW, READ_WINDOW_DELAY, REPLY_PACE};
use chunkcast_wire::{ClusterMap, NetOut, Time};

use super::rate::Rate;
use super::{Failure, Fetcher, TELLING_REPLY_BYTES};

/// The least size of each queue's replies. Streams share the link, so a reply ends long before a far
/// larger one, whose time says nothing about its own.
const LEAST_BYTES: [u32; 4] = [0, TELLING_REPLY_BYTES, 2 << 20, 16 << 20];

#[derive(Default)]
pub(super) struct Admission {
    queues: [Queue; LEAST_BYTES.len()],
    narrow_until: Time,
}

#[derive(Default)]
struct Queue {
    /// The fetches that have not begun, oldest first.
    tokens: VecDeque<u64>,
    arrived: Rate<{ READ_WINDOW_DELAY.as_millis() as u64 }>,
    arrived_at: Option<Time>,
    /// When bytes came again after a pause or an outage, whose length says nothing about the link.
    arriving_since: Time,
    began_at: Time,
    /// When the last reply came, and how long after its request.
    last_reply: (Time, Duration),
}

/// The replies of one queue that are on their way.
#[derive(Default)]
struct Load {
    bytes: u64,
    longest_wait: Duration,
}

fn class_of(size: u32) -> usize {
    LEAST_BYTES.partition_point(|&least| least <= size) - 1
}

impl Admission {
    fn queue_for(&mut self, size: u32) -> &mut Queue {
        &mut self.queues[class_of(size)]
    }

    pub fn push(&mut self, token: u64, size: u32) {
        self.queue_for(size).tokens.push_back(token);
    }

    pub fn remove(&mut self, token: u64, size: u32) {
        self.queue_for(size).tokens.retain(|&queued| queued != token);
    }

    pub fn contains(&self, token: u64) -> bool {
        self.queues.iter().any(|queue| queue.tokens.contains(&token))
    }

    /// So many `bytes` have come of a reply of `size`.
    pub fn on_arrived(&mut self, now: Time, size: u32, bytes: u32) {
        let queue = self.queue_for(size);
        if !queue.is_arriving(now) {
            queue.arriving_since = now;
        }
        queue.arrived.count(now, bytes);
        queue.arrived_at = Some(now);
    }

    pub fn on_reply(&mut self, now: Time, size: u32, asked_at: Time) {
        let queue = self.queue_for(size);
        queue.last_reply = (now, now - asked_at.max(queue.arriving_since));
    }
}

impl Queue {
    fn is_arriving(&self, now: Time) -> bool {
        self.arrived_at.is_some_and(|at| now - at < READ_WINDOW_DELAY)
    }

    fn fits_narrow_window(&self, now: Time, load: &Load) -> bool {
        // A link on which nothing comes is not full, whatever the holders' disks owe.
        load.bytes < (self.arrived.recent_bytes(now) as u64).max(TELLING_REPLY_BYTES.into())
            || now - self.began_at.max(self.arrived_at.unwrap_or(Time::ZERO)) >= REPLY_PACE
    }

    /// The time that a fetch needs, with a margin. The rate overstates it if the link had room to spare,
    /// and others' waits do if the queue was longer then, so the lesser counts.
    fn time_needed(&self, now: Time, load: &Load, size: u32) -> Duration {
        if !self.is_arriving(now) {
            return Duration::ZERO;
        }
        let spans = (load.bytes + u64::from(size)) as f64 / self.arrived.recent_bytes(now).max(1.0);
        let (replied_at, took) = self.last_reply;
        let took = if now - replied_at < 2 * took { took } else { Duration::ZERO };
        let by_others = load.longest_wait.max(took).min(now - self.arriving_since);
        let expected = READ_WINDOW_DELAY.mul_f64(spans).min(by_others);
        expected + expected.min(READ_WINDOW_DELAY).max(expected / 3)
    }
}

impl Fetcher {
    /// Whether replies fill the reader's own link, behind which sound servers may seem silent.
    pub fn is_link_full(&self, now: Time) -> bool {
        let Admission { queues, narrow_until } = &self.admission;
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
        let mut load = self.load(now, class_of(size), is_narrow);
        while let Some(&token) = self.admission.queue_for(size).tokens.front() {
            let has_room = !is_large || self.bytes_on_their_way() < self.rate.window_bytes(now);
            let queue = self.admission.queue_for(size);
            let Some(fetch) = self.fetches.get(&token) else {
                queue.tokens.pop_front();
                continue;
            };
            let is_alone = load.bytes == 0 && queue.tokens.len() == 1;
            if !is_alone
                && fetch.deadline - now < queue.time_needed(now, &load, fetch.reply_bytes())
            {
                queue.tokens.pop_front();
                self.fail(token, Failure::Shed);
            } else if is_narrow && !queue.fits_narrow_window(now, &load) {
                self.admission.narrow_until = now + HOLDER_SLOW;
                return;
            } else if has_room {
                queue.tokens.pop_front();
                queue.began_at = now;
                load.bytes += u64::from(fetch.reply_bytes());
                self.ask_next(now, token, map, net);
            } else {
                return;
            }
        }
    }

    fn load(&self, now: Time, class: usize, is_narrow: bool) -> Load {
        let lines = self.lines.values();
        let coming = lines
            .filter(|it| !it.silent || is_narrow && it.has_moved_within(now, READ_WINDOW_DELAY));
        let mut load = Load::default();
        for (owed, bytes) in coming.flat_map(|line| line.missing()) {
            if class_of(owed.size) == class {
                load.bytes += bytes;
                load.longest_wait = load.longest_wait.max(now - owed.asked_at);
            }
        }
        load
    }
}
