//! A busy voter's second thread, as in `crates/net/src/driver/relief.rs`: one serves the streams, and
//! the other runs the core.

use std::time::Duration;

use chunkcast_wire::Time;

use crate::costs::{Bill, Cost};

const PERIOD: Duration = Duration::from_millis(100);
/// A voter takes the second thread above the first of these loads, and gives it up below the second.
const LOADS: (f64, f64) = (0.85, 0.8);

/// Queues join the two threads, so the core goes on while the other sends an entry. Messages leave at the
/// end of the core's turn here, which is up to this much too early.
const MAX_LAG: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Relief {
    is_on: bool,
    period_began: Time,
    busy: Duration,
    /// For how much longer than the core the streams' thread has work.
    lag: Duration,
}

impl Relief {
    /// Takes out of a turn's bill the work of the thread for which the next turn need not wait.
    pub fn take_from(&mut self, now: Time, bill: &mut Bill, slowdown: f64) -> Option<Bill> {
        if now - self.period_began >= PERIOD {
            let load = std::mem::take(&mut self.busy).div_duration_f64(now - self.period_began);
            self.is_on = load > if self.is_on { LOADS.1 } else { LOADS.0 };
            self.period_began = now;
        }
        self.busy += bill.time(slowdown);
        let streams = [
            Cost::StreamRead,
            Cost::VoterStreamWrite,
            Cost::Message,
            Cost::LogByteIn,
            Cost::LogByteOut,
        ];
        let mut other = self.is_on.then(|| bill.split_off(&streams))?;
        other.add(Cost::WakeUp, 1);
        other.add(Cost::Turn, 1);
        self.lag = (self.lag + other.time(slowdown)).saturating_sub(bill.time(slowdown));
        if self.lag > MAX_LAG {
            self.lag -= other.time(slowdown).saturating_sub(bill.time(slowdown));
            std::mem::swap(bill, &mut other);
        }
        Some(other)
    }
}
