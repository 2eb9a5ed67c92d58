//! Telling the server's voter how much room the server has.

use chunkcast_wire::timeouts::SPACE_REPORT;
use chunkcast_wire::{Space, Time};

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
            last.is_full() != space.is_full() || last != space && now - at >= SPACE_REPORT
        });
        if due {
            self.last = Some((now, space));
        }
        due
    }
}
