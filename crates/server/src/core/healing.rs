//! Choosing why and how fast the server scrubs its own copies, and rebuilds those of others.

use chunkcast_wire::{NetOut, Time};

use super::ServerCore;
use super::rebuilder::Rebuilder;
use super::renewal::Renewal;
use super::scrubber::{Rates, ScrubReason, Scrubber};

/// While ingest is busy, the rates of healing are divided by this.
const YIELD_TO_INGEST: u64 = 4;

pub struct Healing {
    pub rebuilder: Rebuilder,
    pub scrubber: Scrubber,
    pub renewal: Renewal,
    /// The count of damaged copies for which a scrub has been requested.
    damage_seen: u64,
}

impl Healing {
    pub fn new(rebuilder: Rebuilder, scrubber: Scrubber, renewal: Renewal) -> Healing {
        Healing { rebuilder, scrubber, renewal, damage_seen: 0 }
    }
}

impl ServerCore {
    /// Returns when to call again.
    pub(super) fn heal(&mut self, now: Time, net: &mut NetOut) -> Time {
        if let Some((scrub_reason, walk)) = self.healing.scrubber.take_finished(now, &self.copies) {
            if let ScrubReason::Reclaim { expiries } | ScrubReason::Report { expiries } =
                scrub_reason
            {
                self.session_manager.made_good(expiries);
            }
            self.on_walk_finished(scrub_reason);
            self.healing.renewal.on_walk_finished(scrub_reason, walk);
            self.answer_scrub_requests(scrub_reason, walk, net);
        }
        if let Some(expiries) = self.session_manager.expiries()
            && self.copies.take_forgotten()
        {
            self.healing.scrubber.request(ScrubReason::Reclaim { expiries });
        }
        let under_way = self.healing.scrubber.scrub_reason();
        let reclaim = self
            .session_manager
            .expiries_to_make_good()
            .map(|expiries| ScrubReason::Reclaim { expiries });
        let damage = std::mem::replace(&mut self.healing.damage_seen, self.copies.damage_found);
        let urgent = (damage != self.healing.damage_seen).then_some(ScrubReason::Urgent);
        if let Some(scrub_reason) = self
            .report_scrub_reason()
            .or(reclaim)
            .or(urgent)
            .filter(|&scrub_reason| Some(scrub_reason) > under_way)
        {
            self.healing.scrubber.request(scrub_reason);
        }
        self.renew_receipts(now);

        if self.session_manager.session().is_some() {
            self.carry_out_retirements(now);
        }

        let share = if self.data_path.is_busy() { YIELD_TO_INGEST } else { 1 };
        let rate = self.config.heal_bytes_per_s / share;
        let routine_bytes_per_s = self.config.scrub_bytes_per_s / share;
        let rates = Rates { routine_bytes_per_s, urgent_bytes_per_s: rate };
        let mut wake = self.healing.scrubber.poll(now, rates, &mut self.copies, &mut self.jobs);
        let map = self.attachment.map();
        if self.may_rebuild(now) {
            wake = wake.min(self.healing.rebuilder.start_fetches(now, rate, map, &self.copies));
        }
        wake.min(self.healing.rebuilder.poll(now, map, &mut self.copies, &mut self.jobs, net))
    }
}
