//! Keeps a writer on unicast while multicast does not work, so that not every write has to find that
//! out for itself. Now and then one write tries a group.

use chunkcast_wire::Time;
use chunkcast_wire::timeouts::{MULTICAST_DATA_TRIAL, MULTICAST_TRIAL};

#[derive(Default)]
pub struct Fallback {
    /// Groups do not get pieces of this size or more. It is 0 if they do not even get offers.
    lost_from: Option<usize>,
    /// When a group last carried a write.
    worked_at: Time,
    next_trial: Time,
    /// How many trials have begun since groups last worked.
    trials: u32,
}

impl Fallback {
    pub fn is_on(&self) -> bool {
        self.lost_from.is_some()
    }

    /// Whether groups do not even get offers, and an earlier trial has shown that it was not just loss.
    pub fn has_no_groups(&self) -> bool {
        self.lost_from == Some(0) && self.trials > 1
    }

    pub fn allows_group(&self, now: Time) -> bool {
        self.lost_from.is_none() || now >= self.next_trial
    }

    fn is_lost(&self, piece_bytes: usize) -> bool {
        self.lost_from.is_some_and(|from| piece_bytes >= from)
    }

    /// A write with smaller pieces than those that were lost is no trial.
    pub fn on_group_tried(&mut self, now: Time, piece_bytes: usize) {
        if self.is_lost(piece_bytes) {
            self.trials = self.trials.saturating_add(1);
            self.put_off_trial(now);
        }
    }

    /// A link that is very slow for a moment also looks like lost data, so the first trials come soon.
    fn put_off_trial(&mut self, now: Time) {
        let most = if self.lost_from == Some(0) { MULTICAST_TRIAL } else { MULTICAST_DATA_TRIAL };
        self.next_trial = now + (MULTICAST_TRIAL * 2u32.saturating_pow(self.trials)).min(most);
    }

    /// A write was decided with no help from unicast.
    pub fn on_group_worked(&mut self, now: Time, piece_bytes: usize) {
        if self.lost_from.take_if(|from| piece_bytes >= *from).is_some() {
            self.trials = 0;
        }
        self.worked_at = now;
    }

    /// Unicast carried a write whose group had fallen silent. That says nothing of multicast if
    /// another group has worked since.
    pub fn on_only_unicast_worked(&mut self, now: Time, silent_at: Time) {
        if self.worked_at < silent_at && self.lost_from.is_none() {
            self.lost_from = Some(0);
            self.put_off_trial(now);
        }
    }

    /// A group got its offers, but its members got few or no pieces of this size.
    pub fn on_data_lost(&mut self, now: Time, piece_bytes: usize) {
        self.lost_from = Some(piece_bytes);
        self.put_off_trial(now);
    }
}
