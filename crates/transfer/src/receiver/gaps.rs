//! Which pieces are missing, and when to ask for them.

use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Offer, PieceSet, Stamp, Time};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::bitmap::Bitmap;

/// The longest random wait, in round trips. RFC 5401 gives six where NACKs are unicast and echoed.
const FINAL_BACKOFF: u32 = 6;
/// While new data still flows, a longer wait delays nothing and suppresses more.
const MIDWAY_BACKOFF: u32 = 24;

/// A writer's word that it has sent everything below `sent`. Control packets overtake data, so
/// this proves no loss until later data has come, or none has for a while.
struct Marker {
    sent: u32,
    stamp: Stamp,
    /// No repair that we know was asked for is still to be sent.
    repaired: bool,
    quiet: Duration,
    believed_at: Time,
}

/// A NACK that waits out its random delay. It covers only the gaps known when the wait began, so
/// that a piece that is merely overtaken has time to arrive.
struct Round {
    began: Time,
    /// A part of the longest wait. That is not fixed as a time, since the round trip may be one that a
    /// freeze has stretched, and the new data may end meanwhile.
    backoff: f64,
    below: u32,
}

/// There is no retry timer here: a piece is asked for again only after a new offer, so a receiver
/// never sends more NACKs than it has heard packets, and none to a dead writer.
pub struct Gaps {
    pieces: u32,
    have: Bitmap,
    /// Asked for by us or by another member, and not yet known to be lost again.
    asked: Bitmap,
    /// Every piece below this has arrived.
    first_missing: u32,
    /// Every piece below this has arrived or is lost.
    frontier: u32,
    settled: Stamp,
    marker: Option<Marker>,

    round: Option<Round>,
    /// When our last NACK left, until the writer echoes one.
    unechoed: Option<Time>,
    round_trip: Duration,
    /// How many members ask, this one included; 0 if this one is a spare and does not.
    askers: usize,
    /// The losses that markers have shown since [`Gaps::take_lost`].
    lost: u32,
}

impl Gaps {
    pub fn new(pieces: u32, offered: Stamp) -> Gaps {
        Gaps {
            pieces,
            have: Bitmap::default(),
            asked: Bitmap::default(),
            first_missing: 0,
            frontier: 0,
            settled: Stamp(offered.0.wrapping_sub(1)),
            marker: None,

            round: None,
            unechoed: None,
            round_trip: Duration::ZERO,
            askers: 0,
            lost: 0,
        }
    }

    pub fn have(&self) -> u32 {
        self.have.count()
    }

    /// The writer's, as its last offer gave it.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn first_missing(&self) -> u32 {
        self.first_missing
    }

    pub fn frontier(&self) -> u32 {
        self.frontier
    }

    /// Whether this piece has been taken for lost, and has not come since.
    pub fn lacks(&self, index: u32) -> bool {
        index < self.frontier && !self.have.contains(index)
    }

    pub fn is_whole(&self) -> bool {
        self.have.count() == self.pieces
    }

    /// Whether pieces that were never sent are still to come.
    pub fn expects_more(&self) -> bool {
        self.frontier < self.pieces
    }

    /// `queueing` is how long data has lately taken longer than control packets.
    pub fn on_offer(&mut self, now: Time, offer: &Offer, askers: usize, queueing: Duration) {
        self.round_trip = Duration::from_micros(offer.round_trip_us.clamp(50, 500_000).into());
        self.askers = askers;
        let crossed = self.unechoed.is_some_and(|at| now - at < 2 * self.round_trip);
        let (sent, repaired) = (offer.sent.min(self.pieces), offer.repaired && !crossed);
        let repeat = self.marker.as_ref().is_some_and(|m| (m.sent, m.repaired) == (sent, repaired));
        let quiet = self.round_trip.mul_f64(2.0) + 2 * queueing;
        if let Some(marker) = self.marker.as_mut().filter(|_| repeat) {
            marker.quiet = quiet;
            marker.believed_at = marker.believed_at.min(now + quiet);
        } else if sent > 0 {
            let (stamp, believed_at) = (offer.data_stamp, now + quiet);
            self.marker = Some(Marker { sent, stamp, repaired, quiet, believed_at });
        }
    }

    pub fn has(&self, index: u32) -> bool {
        self.have.contains(index)
    }

    /// Takes one or more pieces within the chunk, with their `stamp` unless they may have overtaken older ones.
    /// Returns whether any is new.
    pub fn on_run(
        &mut self,
        now: Time,
        run: Range<u32>,
        stamp: Option<Stamp>,
        rng: &mut SmallRng,
    ) -> bool {
        let new = run.clone().fold(false, |new, index| self.have.insert(index) | new);
        while self.have.contains(self.first_missing) {
            self.first_missing += 1;
        }

        // Other pieces with this very stamp may still follow.
        stamp.inspect(|stamp| self.settle(Stamp(stamp.0.wrapping_sub(1))));
        let skipped = run.start > self.frontier;
        self.frontier = self.frontier.max(run.end);
        match &mut self.marker {
            Some(marker) if stamp.is_some_and(|it| it.since(marker.stamp) > 0) => {
                self.believe_marker(now, rng)
            }
            Some(marker) => marker.believed_at = now + marker.quiet,
            None => {}
        }
        if skipped {
            self.begin_round(now, rng);
        }
        new
    }

    pub fn on_repairing(&mut self, pieces: &PieceSet) {
        self.unechoed = None;
        if !planted(Flaw::NoNackSuppression) {
            self.note_asked(pieces);
        }
    }

    /// Our last NACK asked for repairs to us alone, and so gets no echo.
    pub fn expect_no_echo(&mut self) {
        self.unechoed = None;
    }

    /// How many tail pieces and repairs have been found lost since the last call.
    pub fn take_lost(&mut self) -> u32 {
        std::mem::take(&mut self.lost)
    }

    pub fn wake_at(&self) -> Time {
        let marker = self.marker.as_ref().map_or(Time::NEVER, |marker| marker.believed_at);
        marker.min(self.round_due())
    }

    /// Data with this stamp, of any transfer of the writer's, came only lately. If the marker is
    /// newer, its data is in the same queue, and repairs would only lengthen that.
    pub fn await_data_behind(&mut self, stamp: Stamp, until: Time) {
        if let Some(marker) = self.marker.as_mut().filter(|it| it.stamp.since(stamp) > 0) {
            marker.believed_at = marker.believed_at.max(until);
        }
    }

    fn round_due(&self) -> Time {
        let Some(round) = &self.round else { return Time::NEVER };
        let longest = if self.expects_more() { MIDWAY_BACKOFF } else { FINAL_BACKOFF };
        let wait = 0.5 + f64::from(longest) * round.backoff;
        round.began
            + self.round_trip.mul_f64(if planted(Flaw::NoNackSuppression) { 0.0 } else { wait })
    }

    /// What to ask for now: `most` pieces at most, as repairs need no further credit.
    pub fn poll(&mut self, now: Time, most: u32, rng: &mut SmallRng) -> Option<(Stamp, PieceSet)> {
        if self.marker.as_ref().is_some_and(|marker| marker.believed_at <= now) {
            self.believe_marker(now, rng);
        }
        let due = self.round_due() <= now;
        let below = self.round.take_if(|_| due)?.below;
        let unasked = |below| self.have.absent_from_both(&self.asked, below);
        let pieces = PieceSet::of(unasked(below).take(most as usize));
        if unasked(self.frontier).any(|piece| piece >= below) {
            self.begin_round(now, rng);
        }
        if pieces.bits.is_empty() || self.askers == 0 {
            return None;
        }
        self.note_asked(&pieces);
        self.unechoed = Some(now);
        Some((self.settled, pieces))
    }

    fn settle(&mut self, stamp: Stamp) {
        if stamp.since(self.settled) > 0 {
            self.settled = stamp;
        }
    }

    fn note_asked(&mut self, pieces: &PieceSet) {
        for piece in pieces.iter().take_while(|&piece| piece < self.pieces) {
            self.asked.insert(piece);
        }
        if let Some(marker) = &mut self.marker {
            marker.repaired = false;
        }
    }

    fn believe_marker(&mut self, now: Time, rng: &mut SmallRng) {
        let Some(marker) = self.marker.take() else { return };
        self.settle(marker.stamp);

        self.lost += marker.sent.saturating_sub(self.frontier);
        self.frontier = self.frontier.max(marker.sent);
        if marker.repaired {
            self.lost += self.asked.count_beyond(&self.have);
            self.asked.clear();
        }
        if self.have.count() < self.frontier {
            self.begin_round(now, rng);
        }
    }

    fn begin_round(&mut self, now: Time, rng: &mut SmallRng) {
        if self.round.is_none() && self.askers > 0 {
            let backoff = backoff(self.askers, rng.random());
            self.round = Some(Round { began: now, backoff, below: self.frontier });
        }
    }
}

/// The truncated exponential wait of RFC 5401, as a part of the longest: the more members may ask,
/// the fewer draw a short one.
fn backoff(askers: usize, uniform: f64) -> f64 {
    if askers == 1 {
        return 0.0;
    }
    let lambda = (askers as f64).ln() + 1.0;
    (uniform * lambda.exp_m1()).ln_1p() / lambda
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, ChunkId, TransferId};
    use rand::SeedableRng;

    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn marker(round_trip_us: u32) -> Offer {
        Offer {
            transfer: TransferId(1),
            serial: 1,
            chunks: vec![Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap()],
            piece_bytes: 1000,
            duties: Vec::new(),
            sent: 4,
            repaired: true,
            stamp: Stamp(100),
            data_stamp: Stamp(100),
            round_trip_us,
            oldest_open: 0,
            age_ms: 0,
            usual_kb_s: u32::MAX,
            suspects: None,
            chunk_list: None,
            chained: false,
        }
    }

    #[test]
    fn a_wait_that_began_under_a_stretched_round_trip_shrinks_with_it() {
        let (mut gaps, rng) = (Gaps::new(4, Stamp(0)), &mut SmallRng::seed_from_u64(1));
        gaps.on_offer(at(0), &marker(500_000), 3, Duration::ZERO);
        gaps.on_run(at(0), 2..3, Some(Stamp(1)), rng);
        assert_eq!(gaps.poll(at(100), 8, rng), None);
        gaps.on_offer(at(100), &marker(1000), 3, Duration::ZERO);
        assert!(gaps.poll(at(102), 8, rng).is_some());
    }

    #[test]
    fn nothing_is_asked_for_while_older_data_still_drains_from_a_queue() {
        let mut gaps = Gaps::new(4, Stamp(0));
        gaps.on_offer(at(0), &marker(1000), 1, Duration::ZERO);
        gaps.await_data_behind(Stamp(99), at(300));
        gaps.await_data_behind(Stamp(100), at(900));
        assert_eq!(gaps.wake_at(), at(300));
    }
}
