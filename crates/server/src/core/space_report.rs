//! Telling the server's voter how much room the server has.

use std::time::Duration;

use chunkcast_wire::{Space, Time};

/// Becoming full, or ceasing to be, is reported at once. Other changes are reported this often.
const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SpaceReport {
    last: Option<(Time, Space)>,
}

impl SpaceReport {
    pub fn on_route_changed(&mut self) {
        self.last = None;
    }

    /// Whether to report `space` now.
    pub fn take_due(&mut self, now: Time, space: Space) -> bool {
        let due = self.last.is_none_or(|(at, last)| {
            last.is_full() != space.is_full() || last != space && now - at >= REPORT_EVERY
        });
        if due {
            self.last = Some((now, space));
        }
        due
    }
}
