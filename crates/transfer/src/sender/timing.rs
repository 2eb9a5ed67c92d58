//! How long things usually take, from which every timer of a writer follows.

use std::time::Duration;

use chunkcast_wire::timeouts::{MEMBER_SILENCE_MIN, TRANSFER_RETRY};
use chunkcast_wire::{CANDIDATES, REPLICAS, ServerId, Time, TimeoutEstimator};

use super::peers::MEMORY_SAMPLES;
use crate::FIRST_ROUND_TRIP;

/// Longer than any network that a cluster is built on.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(20);
/// An answer that took this many times the patience is no scheduling noise. It counts only if no
/// other has counted since its question was asked, so at most once in each of its round trips.
const STALE_ANSWER_PATIENCES: u32 = 4;
/// A server that takes this many times as long as others to answer is slow by itself.
const LAGGING_FACTOR: u32 = 8;
/// A host that stalls does so again within a second or two, or not for long.
const PEAK_HALF_LIFE_SECONDS: f64 = 0.5;
/// A member is asked until loss alone would leave it unheard only with this chance, within bounds.
const CHANCE_OF_SILENCE: f64 = 1e-4;
/// Those bounds. Two tries can fall into one short outage.
pub const TRIES_FOR_SILENCE: (u32, u32) = (3, 12);

/// The time that servers take to answer, scheduling noise included.
pub struct Timing {
    estimator: TimeoutEstimator,
    /// The slowest recent answer. Noise has a long tail that the estimator's deviation does not show.
    peak: Duration,
    peak_at: Option<Time>,
    /// Of the recent questions that were answered in the end: the tries in vain, and all tries.
    tries: (f64, f64),
    /// The last [`CANDIDATES`] servers to answer, and the time that each took. Newest first.
    latest: Vec<(ServerId, Duration)>,
}

impl Timing {
    pub fn new() -> Timing {
        let estimator = TimeoutEstimator::new(TRANSFER_RETRY);
        let peak = TRANSFER_RETRY.initial;
        Timing { estimator, peak, peak_at: None, tries: (0.2, 1.0), latest: Vec::new() }
    }

    /// Takes the answer to a question that was asked `tries` times.
    pub fn on_tries(&mut self, tries: u32) {
        // A server that wakes from a freeze says no more than its first tries do.
        let (tries, kept) = (f64::from(tries.min(TRIES_FOR_SILENCE.0)), 1.0 - 1.0 / MEMORY_SAMPLES);
        self.tries = (kept * self.tries.0 + tries - 1.0, kept * self.tries.1 + tries);
    }

    /// Whether a member that was asked so often in vain may be taken for silent.
    pub fn is_enough(&self, tries: u32) -> bool {
        let (least, most) = TRIES_FOR_SILENCE;
        tries >= most
            || (tries >= least
                && (self.tries.0 / self.tries.1).powi(tries as i32) < CHANCE_OF_SILENCE)
    }

    /// A long wait for one server counts only towards the patience with that one, which its `Peer` keeps,
    /// while enough others to take a write answer far sooner.
    pub fn on_answer_of(&mut self, now: Time, server: ServerId, took: Duration) {
        self.latest.retain(|&(other, _)| other != server);
        self.latest.truncate(CANDIDATES - 1);
        let quick = self.latest.iter().filter(|&&(_, other)| LAGGING_FACTOR * other < took).count();
        self.latest.insert(0, (server, took));
        if took <= LONG_ROUND_TRIP || quick < REPLICAS {
            self.on_answer(now, took);
        }
    }

    fn on_answer(&mut self, now: Time, took: Duration) {
        // A server that wakes from a freeze answers many old questions at once. Each would raise
        // the bound for the next, and a writer of small chunks takes too few samples to undo that.
        let is_overtaken = self.peak_at.is_some_and(|sampled_at| now - sampled_at < took);
        if is_overtaken && took > STALE_ANSWER_PATIENCES * self.patience() {
            return;
        }
        // Clipped, so that one server that wakes from a freeze does not slow every timer.
        let (took, outlier) = (took.min(4 * self.retry()), took.min(self.patience()));
        let usual = self.round_trip();
        if usual > LONG_ROUND_TRIP && took < usual / 8 {
            // Many answers that woke from a freeze together have built the estimate up, clipped or
            // not. Every NACK waits several round trips, so it has to come down at once.
            self.estimator = TimeoutEstimator::new(TRANSFER_RETRY);
            self.estimator.on_sample(usual / 4);
            self.peak /= 4;
        } else {
            self.estimator.on_sample(took);
        }
        if let Some(at) = self.peak_at.replace(now) {
            let half_lives = (now - at).as_secs_f64() / PEAK_HALF_LIFE_SECONDS;
            self.peak = self.peak.mul_f64((-half_lives.min(0.5)).exp2());
        }
        self.peak = self.peak.max(outlier).min(TRANSFER_RETRY.max);
    }

    pub fn round_trip(&self) -> Duration {
        self.estimator.smoothed().unwrap_or(FIRST_ROUND_TRIP)
    }

    /// How long to wait for an answer before asking again.
    pub fn retry(&self) -> Duration {
        self.estimator.timeout().max(2 * self.round_trip()).min(TRANSFER_RETRY.max)
    }

    /// How long to wait for a server before doing without it.
    pub fn patience(&self) -> Duration {
        (3 * self.retry() + self.peak).max(MEMBER_SILENCE_MIN)
    }
}

/// Extra copies that may be written because a keeper is late, for each write: a thirtieth more disk
/// bytes at most, however the timers are fooled.
const HEDGES_PER_WRITE: f32 = 0.1;
/// Enough for all the open writes that one stalled server holds up.
const MOST_HEDGES_SAVED: f32 = 6.0;

/// What is learnt from chunks within a factor of 16 in size.
#[derive(Clone, Copy)]
pub struct SizeClass {
    /// From the last piece sent to the verdict.
    settling: Option<Duration>,
    hedges: f32,
}

impl Default for SizeClass {
    fn default() -> SizeClass {
        SizeClass { settling: None, hedges: MOST_HEDGES_SAVED }
    }
}

impl SizeClass {
    /// As many as cover every size.
    pub const COUNT: usize = 8;

    pub fn of(size: u32) -> usize {
        size.max(1).ilog2() as usize / 4
    }

    pub fn settling(&self) -> Duration {
        self.settling.unwrap_or(Duration::from_millis(20))
    }

    /// A quiet transfer is `polled` only after more than the usual time. If a packet was lost, `took`
    /// is mostly that wait, and counting it in full would lengthen the next wait without end.
    pub fn on_settled(&mut self, took: Duration, polled: bool) {
        let usual = self.settling();
        let most = if polled { usual + usual / 8 } else { 4 * usual + Duration::from_millis(1) };
        let clipped = took.min(most);
        self.settling = Some(self.settling.map_or(clipped, |usual| (usual * 7 + clipped) / 8));
        self.hedges = (self.hedges + HEDGES_PER_WRITE).min(MOST_HEDGES_SAVED);
    }

    pub fn may_hedge(&self) -> bool {
        self.hedges >= 1.0
    }

    pub fn has_hedged_little(&self) -> bool {
        self.hedges >= MOST_HEDGES_SAVED / 2.0
    }

    pub fn on_hedge(&mut self) {
        self.hedges = (self.hedges - 1.0).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_out_lost_packets_does_not_feed_on_itself() {
        let mut class = SizeClass::default();
        for write in 0..1000 {
            let polled = write % 4 != 0;
            let wait = if polled { class.settling() * 3 / 2 } else { Duration::ZERO };
            class.on_settled(wait + Duration::from_millis(2), polled);
        }
        assert!(class.settling() < Duration::from_millis(4), "{:?}", class.settling());
    }

    #[test]
    fn a_server_that_wakes_from_a_freeze_slows_no_timer() {
        let (mut timing, ms) = (Timing::new(), Duration::from_millis);
        (0..5000).for_each(|n| timing.on_answer(Time::ZERO + ms(n), ms(1)));
        let before = timing.patience();
        (0..3).for_each(|_| timing.on_answer(Time::ZERO + ms(5000), ms(700)));
        assert_eq!(timing.patience(), before);
    }

    /// The patience after a second in which `slow` of eight servers took ever longer, up to 300 ms.
    fn patience_beside(slow: u16) -> Duration {
        let (mut timing, ms) = (Timing::new(), Duration::from_millis);
        for round in 0..200 {
            for server in (0..8).rev() {
                let took = if server < slow { 3 * u64::saturating_sub(round, 100) } else { 0 };
                timing.on_answer_of(Time::ZERO + ms(10 * round), ServerId(server), ms(1 + took));
            }
        }
        timing.patience()
    }

    #[test]
    fn two_slow_servers_do_not_raise_the_patience_with_all_but_a_slow_cluster_does() {
        assert!(patience_beside(2) < Duration::from_millis(20), "{:?}", patience_beside(2));
        assert!(patience_beside(8) > Duration::from_millis(600), "{:?}", patience_beside(8));
    }

    #[test]
    fn a_round_trip_that_jumps_for_good_is_learnt() {
        let (mut timing, ms) = (Timing::new(), Duration::from_millis);
        (0..5000).for_each(|n| timing.on_answer(Time::ZERO + ms(n), ms(1)));
        (5100..5400).for_each(|n| timing.on_answer(Time::ZERO + ms(n), ms(100)));
        assert!(timing.retry() > ms(100), "{:?}", timing.retry());
    }

    #[test]
    fn a_few_prompt_answers_undo_a_flood_of_stale_ones() {
        let mut timing = Timing::new();
        (0..500).for_each(|_| timing.on_answer(Time::ZERO, Duration::from_secs(20)));
        (0..4).for_each(|_| timing.on_answer(Time::ZERO, Duration::from_millis(1)));
        assert!(timing.round_trip() <= LONG_ROUND_TRIP, "{:?}", timing.round_trip());
    }

    #[test]
    fn a_few_prompt_answers_undo_a_long_run_of_slow_ones() {
        let mut timing = Timing::new();
        let at = |n: u64| Time::ZERO + Duration::from_secs(20 * n);
        (0..500).for_each(|n| timing.on_answer(at(n), Duration::from_secs(20)));
        assert!(timing.round_trip() > LONG_ROUND_TRIP);
        (0..4).for_each(|_| timing.on_answer(at(500), Duration::from_millis(1)));
        assert!(timing.round_trip() <= LONG_ROUND_TRIP, "{:?}", timing.round_trip());
    }
}
