//! Choosing why and how fast the server scrubs its own copies, and rebuilds those of others.

use std::time::Duration;

use chunkcast_wire::{NetOut, Pressure, Time};

use super::ServerCore;
use super::boost::Boost;
use super::rebuilder::Rebuilder;
use super::renewal::Renewal;
use super::scrubber::{Rates, ScrubReason, Scrubber};

/// While ingest is busy, the rates of healing are divided by this.
const YIELD_TO_INGEST: u64 = 4;
/// With this, rebuilding takes a fifth of the link. A server that no writer uses just then cannot tell that
/// an uplink is full, and at that rate all together do not fill one that is oversubscribed four to one.
const MAX_BOOST_ON_THE_NETWORK: f64 = 2.5;
/// In a large cluster a server may go for seconds without a chunk of a busy writer's.
const WRITERS_LAST: Duration = Duration::from_secs(10);
/// How long a routine scrub may take. It ends within a month even if it yields all the time.
const SCRUB_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
/// No disk notices this much, so a server that holds little goes round sooner.
const MIN_SCRUB_BYTES_PER_S: u64 = 8_000_000;

/// A full disk may have punched out retired copies, and forgotten that in the restart. So a new process
/// scrubs only once it has caught up with the log's orders, or after this long.
const WAIT_FOR_ORDERS: Duration = Duration::from_secs(20);

pub struct Healing {
    pub rebuilder: Rebuilder,
    pub scrubber: Scrubber,
    pub renewal: Renewal,
    boost: Boost,
    /// The count of damaged copies for which a scrub has been requested.
    damage_seen: u64,
    awaits_orders_until: Time,
    writers_until: Time,
}

impl Healing {
    pub fn new(now: Time, rebuilder: Rebuilder, scrubber: Scrubber, renewal: Renewal) -> Healing {
        Healing {
            rebuilder,
            scrubber,
            renewal,
            boost: Boost::default(),
            damage_seen: 0,
            awaits_orders_until: now + WAIT_FOR_ORDERS,
            writers_until: Time::ZERO,
        }
    }

    /// A writer's chunk has come to this server.
    pub fn on_ingest(&mut self, now: Time) {
        self.rebuilder.on_ingest(now);
        self.writers_until = now + WRITERS_LAST;
    }
}

impl ServerCore {
    /// Returns when to call again.
    pub(super) fn heal(&mut self, now: Time, net: &mut NetOut) -> Time {
        // No writer uses a draining server, and nobody waits for its walk.
        let has_writers = now < self.healing.writers_until
            || self.healing.scrubber.scrub_reason() == Some(ScrubReason::Release);
        let pressure = Pressure { log_queue: self.copies.claims.log_queue.delay(now), has_writers };
        self.healing.scrubber.set_pressure(pressure, self.attachment.map().members.len());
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
        // The report's walk claims every copy too, and unlike this one it says which are marked.
        let awaits_report = self.owes_marked_copies();
        let reclaim = self
            .session_manager
            .expiries_to_make_good()
            // Until it is listed, the server may yet hear that it owes one.
            .filter(|_| !awaits_report && self.is_listed())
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

        let is_busy = self.data_path.is_busy();
        let share = if is_busy { YIELD_TO_INGEST } else { 1 };
        if self.healing.rebuilder.has_work() || under_way >= Some(ScrubReason::Urgent) {
            self.healing.boost.on_work();
        }
        let is_overloaded = is_busy || self.log_is_behind(now);
        let boost = self.healing.boost.review(now, self.data_path.write_times(), is_overloaded);
        let (rate, most) = (self.config.heal_bytes_per_s / share, self.config.max_heal_bytes_per_s);
        let boosted = |boost: f64| ((rate as f64 * boost) as u64).min(most);
        let chosen = self.config.scrub_bytes_per_s;
        let space = self.disks.space().filter(|_| chosen.is_none()).unwrap_or_default();
        let used_bytes = space.capacity_bytes.saturating_sub(space.free_bytes);
        let rates = Rates {
            routine_bytes_per_s: chosen.unwrap_or(MIN_SCRUB_BYTES_PER_S) / share,
            timely_bytes_per_s: used_bytes / SCRUB_PERIOD.as_secs() / share,
            receipts_bytes_per_s: rate,
            urgent_bytes_per_s: boosted(boost),
        };
        if self.has_met_every_order() || awaits_report {
            self.healing.awaits_orders_until = Time::ZERO;
        }
        let mut wake = self.healing.awaits_orders_until;
        if now >= wake {
            wake = self.healing.scrubber.poll(now, rates, &mut self.copies, &mut self.jobs);
        }
        let map = self.attachment.map();
        if self.may_rebuild(now) {
            let rate = boosted(boost.min(MAX_BOOST_ON_THE_NETWORK));
            self.healing.rebuilder.set_boost(boost);
            wake = wake.min(self.healing.rebuilder.start_fetches(now, rate, map, &self.copies));
        }
        wake.min(self.healing.rebuilder.poll(now, map, &mut self.copies, &mut self.jobs, net))
    }
}
