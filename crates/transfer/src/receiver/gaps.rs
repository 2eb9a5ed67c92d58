//! Which pieces are missing, and when to ask for them.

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
    due: Time,
    below: u32,
}

/// There is no retry timer here: a piece is asked for again only after a new offer, so a receiver
/// never sends more NACKs than it has heard packets, and none to a dead writer.
pub struct Gaps {
    pieces: u32,
    have: Bitmap,
    /// Asked for by us or by another member, and not yet known to be lost again.
    asked: Bitmap,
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
}

impl Gaps {
    pub fn new(pieces: u32, offered: Stamp) -> Gaps {
        Gaps {
            pieces,
            have: Bitmap::default(),
            asked: Bitmap::default(),
            frontier: 0,
            settled: Stamp(offered.0.wrapping_sub(1)),
            marker: None,

            round: None,
            unechoed: None,
            round_trip: Duration::ZERO,
            askers: 0,
        }
    }

    pub fn have(&self) -> u32 {
        self.have.count()
    }

    pub fn frontier(&self) -> u32 {
        self.frontier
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
        if sent > 0 && !repeat {
            let quiet = 2 * (self.round_trip + queueing);
            let (stamp, believed_at) = (offer.data_stamp, now + quiet);
            self.marker = Some(Marker { sent, stamp, repaired, quiet, believed_at });
        }
    }

    /// Returns whether the piece is new. `index` is within the chunk.
    pub fn on_piece(&mut self, now: Time, index: u32, stamp: Stamp, rng: &mut SmallRng) -> bool {
        let new = self.have.insert(index);

        // Other pieces with this very stamp may still follow.
        self.settle(Stamp(stamp.0.wrapping_sub(1)));
        let skipped = index > self.frontier;
        self.frontier = self.frontier.max(index + 1);
        match &mut self.marker {
            Some(marker) if stamp.since(marker.stamp) > 0 => self.believe_marker(now, rng),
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

    pub fn wake_at(&self) -> Time {
        let marker = self.marker.as_ref().map_or(Time::NEVER, |marker| marker.believed_at);
        marker.min(self.round.as_ref().map_or(Time::NEVER, |round| round.due))
    }

    /// What to ask for now: `most` pieces at most, as repairs need no further credit.
    pub fn poll(&mut self, now: Time, most: u32, rng: &mut SmallRng) -> Option<(Stamp, PieceSet)> {
        if self.marker.as_ref().is_some_and(|marker| marker.believed_at <= now) {
            self.believe_marker(now, rng);
        }
        let below = self.round.take_if(|round| round.due <= now)?.below;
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

        self.frontier = self.frontier.max(marker.sent);
        if marker.repaired {
            self.asked.clear();
        }
        if self.have.count() < self.frontier {
            self.begin_round(now, rng);
        }
    }

    fn begin_round(&mut self, now: Time, rng: &mut SmallRng) {
        if self.round.is_none() && self.askers > 0 {
            let round_trips = if self.expects_more() { MIDWAY_BACKOFF } else { FINAL_BACKOFF };
            let longest = self.round_trip * round_trips;
            let delay = self.round_trip / 2 + backoff(longest, self.askers, rng.random());
            let due = if planted(Flaw::NoNackSuppression) { now } else { now + delay };
            self.round = Some(Round { due, below: self.frontier });
        }
    }
}

/// The truncated exponential wait of RFC 5401: the more members may ask, the fewer draw a short one.
fn backoff(longest: Duration, askers: usize, uniform: f64) -> Duration {
    if askers == 1 {
        return Duration::ZERO;
    }
    let lambda = (askers as f64).ln() + 1.0;
    longest.mul_f64((uniform * lambda.exp_m1()).ln_1p() / lambda)
}
