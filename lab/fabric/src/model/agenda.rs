use std::cmp::Reverse;
use std::collections::BinaryHeap;

use chunkcast_wire::Time;

/// Events by time, and in the order of scheduling within one time.
///
/// The heap holds only keys, which keeps it in cache when events are large.
pub struct Agenda<E> {
    heap: BinaryHeap<Reverse<(u128, usize)>>,
    events: Vec<Option<E>>,
    vacant: Vec<usize>,
    scheduled: u64,
}

impl<E> Agenda<E> {
    pub fn new() -> Agenda<E> {
        Agenda { heap: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), scheduled: 0 }
    }

    pub fn schedule(&mut self, at: Time, event: E) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some(event);
        self.scheduled += 1;
        self.heap.push(Reverse((u128::from(at.0) << 64 | u128::from(self.scheduled), slot)));
    }

    /// Gives each event a new time. Those that come to share one keep the order that they had.
    pub fn reschedule(&mut self, new_time: impl Fn(Time, &E) -> Time) {
        let all: Vec<_> = std::iter::from_fn(|| self.pop_due(Time::NEVER)).collect();
        all.into_iter().for_each(|(at, event)| self.schedule(new_time(at, &event), event));
    }

    pub fn next_at(&self) -> Time {
        self.heap.peek().map_or(Time::NEVER, |Reverse((key, _))| Time((key >> 64) as u64))
    }

    pub fn pop_due(&mut self, now: Time) -> Option<(Time, E)> {
        let at = self.next_at();
        if at > now {
            return None;
        }
        let Reverse((_, slot)) = self.heap.pop()?;
        self.vacant.push(slot);
        Some((at, self.events[slot].take()?))
    }
}
