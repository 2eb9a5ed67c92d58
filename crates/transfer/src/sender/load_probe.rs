//! Asks the candidates for their load before a write that will take a long time.
//!
//! A writer usually chooses servers by the reports that its other transfers have brought. On crowded
//! ports a transfer lasts hundreds of round trips, so those reports are few and old. Writers then pile
//! onto a port that was idle a while ago, and offer chunks to a server that has since frozen. Asking
//! first costs one round trip, as probing does in Prequal (Wydrowski and others, "Load is not what you
//! should balance", NSDI 2024).

use std::time::Duration;

use chunkcast_wire::{NetOut, Time};

use super::payload::Payload;
use super::shared::Shared;

/// Under this load of the servers' ports, any choice is about as good as another.
const LEAST_LOAD: f64 = 0.6;
/// The probes of up to 48 servers add under 2% to the bytes of a write of this size.
const LEAST_BYTES: usize = 240 << 10;
/// The transfer must be expected to take this many times as long as the load probe.
const LEAST_DURATION_IN_LOAD_PROBES: u32 = 50;
/// A report is new enough if it is younger than the expected transfer divided by this.
const REPORTS_PER_DURATION: u32 = 16;

#[derive(Clone, Copy)]
pub struct LoadProbe {
    /// Servers that have not been heard since then are left out of the choice.
    pub heard_since: Time,
    pub ends_at: Time,
}

impl LoadProbe {
    /// Probes those members of the payload's groups that have not reported lately. Returns `None`, and sends
    /// nothing, if a write of this size would not gain by it.
    pub fn begin(
        now: Time,
        payload: &Payload,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> Option<LoadProbe> {
        let (bytes, wait) = (payload.total_bytes(), shared.timing.retry());
        let duration = Duration::from_secs_f64(bytes as f64 / shared.peers.usual_share());
        if shared.peers.mean_load < LEAST_LOAD
            || bytes < LEAST_BYTES
            || duration < LEAST_DURATION_IN_LOAD_PROBES * wait
        {
            return None;
        }
        let report_life = duration / REPORTS_PER_DURATION;
        let mut ends_at = now;
        for server in shared.router.group_candidates(&payload.chunks[0].id) {
            let peer = &shared.peers[server];
            if peer.is_usable(now) && peer.report_age(now) > report_life {
                shared.probe(now, server, net);
                ends_at = now + wait;
            }
        }
        let heard_since = Time(now.0.saturating_sub(report_life.as_nanos() as u64));
        Some(LoadProbe { heard_since, ends_at })
    }
}
