//! How many bytes each full server should hand over, and how many each emptier one may take.
//!
//! The budgets are drawn up once, and then only spent. Reports of space lag behind the moves, so
//! steering by them would overshoot.

use std::collections::BTreeMap;

use chunkcast_placement::Move;
use chunkcast_wire::timeouts::UNEVEN_SPACE_STEADY;
use chunkcast_wire::{ServerId, Space, Time};

/// A server with this share free takes writes for long enough, and retiring runs levels it at no cost.
const ENOUGH_FREE_SHARE: f64 = 0.2;
/// A cluster that fills up evenly gains nothing by moves. Some server must have so much more free.
const MIN_GAP_IN_FREE_SHARE: f64 = 0.2;

#[derive(Default)]
pub(super) struct Levelling {
    uneven_since: Option<Time>,
    to_give: BTreeMap<ServerId, u64>,
    to_take: BTreeMap<ServerId, u64>,
    /// Whether the budgets are new, or the last pass over the table found something to move.
    is_advancing: bool,
}

impl Levelling {
    pub fn bytes_left(&self) -> u64 {
        let sum = |it: &BTreeMap<_, u64>| it.values().copied().fold(0, u64::saturating_add);
        sum(&self.to_give).min(sum(&self.to_take))
    }

    pub fn givers(&self) -> impl Iterator<Item = ServerId> {
        self.to_give.keys().copied()
    }

    pub fn gives(&self, server: ServerId) -> bool {
        self.to_give.contains_key(&server)
    }

    pub fn takes(&self, server: ServerId) -> bool {
        self.to_take.contains_key(&server)
    }

    /// A pass moves one copy of a chunk at most, so a budget may need three.
    pub fn wants_pass(&self) -> bool {
        self.is_advancing && !self.to_give.is_empty() && !self.to_take.is_empty()
    }

    pub fn on_pass(&mut self) {
        self.is_advancing = false;
    }

    pub fn charge(&mut self, Move { from, to, .. }: Move, size: u32) {
        self.is_advancing = true;
        for (budgets, server) in [(&mut self.to_give, from), (&mut self.to_take, to)] {
            match budgets.get_mut(&server) {
                Some(bytes) if *bytes > size.into() => *bytes -= u64::from(size),
                _ => drop(budgets.remove(&server)),
            }
        }
    }

    /// `is_idle` if no pass is under way, and no chunk waits to be moved.
    pub fn review(&mut self, now: Time, spaces: &[(ServerId, Space)], is_idle: bool) {
        if self.bytes_left() > 0 && (self.is_advancing || !is_idle) {
            return;
        }
        let drawn_up = Levelling::draw_up(spaces);
        let uneven_since = (drawn_up.bytes_left() > 0).then(|| self.uneven_since.unwrap_or(now));
        *self = match uneven_since {
            Some(since) if now - since >= UNEVEN_SPACE_STEADY => drawn_up,
            _ => Levelling { uneven_since, ..Levelling::default() },
        };
    }

    /// The budgets that bring the full servers to the cluster's mean, and no other beyond it.
    fn draw_up(spaces: &[(ServerId, Space)]) -> Levelling {
        let mean = spaces.iter().map(|&(_, space)| space).sum::<Space>().free_share();
        let most = spaces.iter().map(|(_, space)| space.free_share()).fold(0.0, f64::max);
        let too_little = ENOUGH_FREE_SHARE.min(most - MIN_GAP_IN_FREE_SHARE).min(mean / 2.0);
        let mut levelling = Levelling { is_advancing: true, ..Levelling::default() };
        for &(server, space) in spaces {
            let level_bytes = (mean * space.capacity_bytes as f64) as u64;
            if space.free_bytes > level_bytes {
                levelling.to_take.insert(server, space.free_bytes - level_bytes);
            } else if space.free_bytes < level_bytes && space.free_share() < too_little {
                levelling.to_give.insert(server, level_bytes - space.free_bytes);
            }
        }
        levelling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spaces(free: &[u64]) -> Vec<(ServerId, Space)> {
        let space = |&free_bytes| Space { capacity_bytes: 1024, free_bytes, ..Space::default() };
        (0..).map(ServerId).zip(free.iter().map(space)).collect()
    }

    #[test]
    fn only_a_full_server_beside_a_much_emptier_one_gives() {
        for (free, bytes) in [
            (&[][..], 0),
            (&[0, 0, 1024, 1024], 1024),
            (&[0, 0, 0, 0, 0, 0, 0, 1024], 896),
            (&[300, 300, 1024, 1024], 0),
            (&[0, 50, 100, 200], 0),
        ] {
            assert_eq!(Levelling::draw_up(&spaces(free)).bytes_left(), bytes, "{free:?}");
        }
    }

    #[test]
    fn it_waits_for_a_steady_gap_and_ends_when_a_pass_moves_nothing() {
        let (mut levelling, uneven) = (Levelling::default(), spaces(&[0, 1024]));
        let at = |steps| Time::ZERO + UNEVEN_SPACE_STEADY * steps;
        levelling.review(at(0), &uneven, true);
        levelling.review(at(1), &spaces(&[900, 1024]), true);
        levelling.review(at(2), &uneven, true);
        assert!(!levelling.wants_pass());
        levelling.review(at(3), &uneven, true);
        assert!(levelling.wants_pass());
        levelling.on_pass();
        levelling.review(at(4), &uneven, false);
        assert_eq!(levelling.bytes_left(), 512);
        levelling.review(at(5), &uneven, true);
        assert_eq!(levelling.bytes_left(), 0);
    }
}
