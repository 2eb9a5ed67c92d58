//! Oldest first: on a path that a crowd overflows, only a server's oldest transfers get a window.
//!
//! A crowd that shares a port evenly finishes late and together, each with so few packets under way that
//! one loss stalls it. Transfers that take turns finish one by one, and those that wait cost nothing.
//!
//! A transfer needs its turn at three servers, which have other rivals for it. So the turns multiply while the
//! path has room, and no circle of waiting, nor any dead writer, can keep a port idle. Where nothing
//! is lost they would only cost goodput (`journal/decisions/one-judge.md`).
//!
//! A crowd that would cut the socket's credit into tiny windows takes turns too.

use std::collections::{BTreeMap, BTreeSet};

use super::inbound::{Key, Place};

/// So many transfers keep a port full, although some wait for other ports.
const TURNS: f64 = 6.0;

/// The open transfers bound both maps.
#[derive(Default)]
pub struct Turns {
    running: BTreeSet<Place>,
    waiting: BTreeMap<Place, Key>,
}

impl Turns {
    /// Whether the transfer may have a window, on a path with this `pressure`. If not, it joins the line.
    pub fn take(&mut self, place: Place, key: Key, pressure: impl FnOnce() -> f64) -> bool {
        if self.running.contains(&place) {
            return true;
        }
        let older = self.running.range(..place).count() + self.waiting.range(..place).count();
        let runs = has_room(older, pressure());
        if runs {
            self.waiting.remove(&place);
            self.running.insert(place);
        } else {
            self.waiting.insert(place, key);
        }
        runs
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn leave(&mut self, place: Place) {
        self.running.remove(&place);
        self.waiting.remove(&place);
    }

    /// The transfer whose turn has come, which has yet to be told.
    pub fn next(&mut self, pressure: impl FnOnce() -> f64) -> Option<Key> {
        let first = self.waiting.first_entry()?;
        let (place, key) = has_room(self.running.range(..*first.key()).count(), pressure())
            .then(|| first.remove_entry())?;
        self.running.insert(place);
        Some(key)
    }
}

/// The pressure under which so many transfers run.
pub fn pressure_for(running: usize) -> f64 {
    TURNS / running as f64
}

fn has_room(older: usize, pressure: f64) -> bool {
    older as f64 * pressure < TURNS
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{KeyId, Source, Time, TransferId};

    use super::*;

    #[test]
    fn the_oldest_run_and_the_rest_follow_in_order_as_they_end_or_the_path_gains_room() {
        let writer = Source { addr: "10.0.0.1:1".parse().unwrap(), key: KeyId::default() };
        let (mut turns, key) = (Turns::default(), |number| (writer, TransferId(number)));
        let running = (0..20).filter(|&number| turns.take((Time(number), 0), key(number), || 1.0));
        assert!(running.eq(0..6));
        assert_eq!(turns.next(|| 1.0), None);
        turns.leave((Time(3), 0));
        assert!(std::iter::from_fn(|| turns.next(|| 1.0)).eq([key(6)]));
        assert!(std::iter::from_fn(|| turns.next(|| 0.0)).eq((7..20).map(key)));
    }
}
