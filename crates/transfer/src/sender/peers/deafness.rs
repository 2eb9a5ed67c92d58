//! Servers that get offers but no data, and how they come back into use.
//!
//! Only a large write can show that such a server is mended, and if it is not, that write loses up to a
//! second. So they are tried one at a time, and a write that has met one meets no other. Two in one trio
//! would also pass for a failure of multicast.

use std::time::Duration;

use chunkcast_wire::timeouts::DEAF_SERVER_AVOIDED;
use chunkcast_wire::{ServerId, Time};

use super::{Peer, Peers};

/// After one server has been tried or found deaf, no other is tried for this long.
const TRIAL_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Deafness {
    /// It is avoided until then. Its answers to probes do not end that.
    until: Time,
    /// How often in a row it has been found deaf.
    times: u32,
    /// No large write has reached it since.
    is_unproven: bool,
}

impl Deafness {
    fn is_recent(&self, now: Time) -> bool {
        now - self.until < DEAF_SERVER_AVOIDED.longest
    }

    fn is_in_doubt(&self, now: Time) -> bool {
        self.is_unproven && self.is_recent(now)
    }
}

impl Peer {
    fn avoid_as_deaf(&mut self, now: Time) {
        if now >= self.deafness.until {
            let earlier = if self.deafness.is_recent(now) { self.deafness.times } else { 0 };
            let until = now + DEAF_SERVER_AVOIDED.pause(earlier, &mut self.jitter);
            self.deafness = Deafness { until, times: earlier.saturating_add(1), is_unproven: true };
        }
    }
}

impl Peers {
    pub fn is_deaf(&self, now: Time, server: ServerId) -> bool {
        let own = &self[server].deafness;
        let goes_first = |other: &Peer| {
            other.deafness.is_in_doubt(now)
                && other.deafness.until < own.until
                && other.is_usable(now)
        };
        own.is_in_doubt(now)
            && (now < own.until.max(self.next_deaf_trial) || self.peers.iter().any(goes_first))
    }

    pub fn on_deaf(&mut self, now: Time, server: ServerId) {
        self[server].avoid_as_deaf(now);
        self.next_deaf_trial = now + TRIAL_GAP;
    }

    /// A large write has named this keeper. A spare may replace it before it is found deaf again, so one that
    /// is in doubt counts as deaf until it has had the data.
    pub fn on_tried(&mut self, now: Time, keeper: ServerId) {
        if self[keeper].deafness.is_in_doubt(now) {
            self.on_deaf(now, keeper);
        }
    }

    /// `server` has answered, and yet has had none of a write that it held up.
    pub fn doubt_hearing(&mut self, now: Time, server: ServerId) {
        let deafness = &mut self[server].deafness;
        if !deafness.is_in_doubt(now) {
            *deafness = Deafness { until: now, times: 0, is_unproven: true };
            self.next_deaf_trial = now + TRIAL_GAP;
        }
    }

    /// All of a large write has reached `server`.
    pub fn on_reached(&mut self, now: Time, server: ServerId) {
        let deafness = &mut self[server].deafness;
        if std::mem::take(&mut deafness.is_unproven) {
            deafness.until = deafness.until.min(now);
            self.next_deaf_trial = now;
        }
    }
}
