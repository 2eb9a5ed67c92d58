//! Oldest first: on a path that a crowd overflows, only a server's oldest transfers get a window.
//!
//! A crowd that shares a port evenly finishes late and together, each with so few packets under way that
//! one loss stalls it. Transfers that take turns finish one by one, and those that wait cost nothing.
//!
//! A transfer needs its turn at three servers, whose orders may differ. So the turns multiply while the
//! path has room, and no circle of waiting, nor any dead writer, can keep a port idle. Where nothing
//! is lost they would only cost goodput (`journal/decisions/one-judge.md`).

use std::collections::{BTreeMap, BTreeSet};

use super::inbound::Key;

/// So many transfers keep a port full, although some wait for other ports.
const TURNS: f64 = 6.0;
/// A smaller transfer is over before a turn would have been agreed.
pub const LEAST_BYTES: usize = 64 << 10;

/// Transfers go by the numbers under which they were opened. The open transfers bound both maps.
#[derive(Default)]
pub struct Turns {
    running: BTreeSet<u64>,
    waiting: BTreeMap<u64, Key>,
}

impl Turns {
    /// Whether the transfer may have a window, on a path with this `pressure`. If not, it joins the line.
    pub fn take(&mut self, number: u64, key: Key, pressure: impl FnOnce() -> f64) -> bool {
        if self.running.contains(&number) {
            return true;
        }
        let older = self.running.range(..number).count() + self.waiting.range(..number).count();
        let runs = has_room(older, pressure());
        if runs {
            self.waiting.remove(&number);
            self.running.insert(number);
        } else {
            self.waiting.insert(number, key);
        }
        runs
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn leave(&mut self, number: u64) {
        self.running.remove(&number);
        self.waiting.remove(&number);
    }

    /// The transfer whose turn has come, which has yet to be told.
    pub fn next(&mut self, pressure: impl FnOnce() -> f64) -> Option<Key> {
        let first = self.waiting.first_entry()?;
        let (number, key) = has_room(self.running.range(..*first.key()).count(), pressure())
            .then(|| first.remove_entry())?;
        self.running.insert(number);
        Some(key)
    }
}

fn has_room(older: usize, pressure: f64) -> bool {
    older as f64 * pressure < TURNS
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{KeyId, Source, TransferId};

    use super::*;

    #[test]
    fn the_oldest_run_and_the_rest_follow_in_order_as_they_end_or_the_path_gains_room() {
        let writer = Source { addr: "10.0.0.1:1".parse().unwrap(), key: KeyId::default() };
        let (mut turns, key) = (Turns::default(), |number| (writer, TransferId(number)));
        let running = (0..20).filter(|&number| turns.take(number, key(number), || 1.0));
        assert!(running.eq(0..6));
        assert_eq!(turns.next(|| 1.0), None);
        turns.leave(3);
        assert!(std::iter::from_fn(|| turns.next(|| 1.0)).eq([key(6)]));
        assert!(std::iter::from_fn(|| turns.next(|| 0.0)).eq((7..20).map(key)));
    }
}
