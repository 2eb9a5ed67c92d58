//! Tells the path's own loss from overflow by what slowing down does to it.
//!
//! Loss that is taken for overflow brings the rate down, which is a trial of that belief. Every port
//! behind a full link sees the same loss and slows down with us, so overflow ends. Loss that is the
//! same at a much lower rate is the path's own. That verdict is withdrawn if the loss then rises.

/// A sample ends once it has this many losses, and has lasted this long.
const SAMPLE_LOSSES: f64 = 12.0;
const SAMPLE_SECONDS: f64 = 0.2;
/// Samples that small differ by up to this factor by chance.
const SAME_LOSS_WITHIN: f64 = 2.5;
/// The rate must fall to this part of the fastest sample's. Ports behind one uplink take bandwidth from
/// each other, so a smaller fall happens without any relief to the link.
const DEEP_FALL: f64 = 0.45;
/// This fall is enough if the mean delay is about as low as it has ever been, as no queue is left.
const SLIGHT_FALL: f64 = 0.9;
const DRAINED_WITHIN_SECONDS: f64 = 200e-6;
/// Overflow spares the offers, and so does a cable that only large packets fail to cross. If they lose
/// under this part of what the data does, the rate must fall to the second part.
const OFFERS_SPARED_UNDER: f64 = 0.25;
const DEEPEST_FALL: f64 = 0.2;
/// The least mean delay is that of this many packets in a row.
const DELAY_BLOCK_PACKETS: f64 = 128.0;
/// It takes this long to follow a higher one, and does so only while we hold no writer back.
const LEAST_DELAY_RISE_SECONDS: f64 = 10.0;

/// No interval weighs more than this many packets in an estimate of loss.
pub const MOST_WEIGHT_PACKETS: f64 = 50.0;
const RECENT_PACKETS: f64 = 1024.0;
/// The verdict may differ from the recent loss by this factor, plus a little if it is the lower.
const VERDICT_MARGIN: (f64, f64) = (1.5, 0.004);
/// A port with a wrong verdict takes more than its part of a shared link, so each must be won again.
const VERDICT_SECONDS: f64 = 30.0;

/// Sums over some intervals.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub seconds: f64,
    pub bytes: f64,
    /// The packets that could have shown a loss.
    pub packets: f64,
    pub losses: f64,
    /// The packets whose delay is known, and the sum of those delays.
    pub timed_packets: f64,
    pub delays: f64,
}

impl Sample {
    fn add(&mut self, other: &Sample) {
        self.seconds += other.seconds;
        self.bytes += other.bytes;
        self.packets += other.packets;
        self.losses += other.losses;
        self.timed_packets += other.timed_packets;
        self.delays += other.delays;
    }

    fn rate(&self) -> f64 {
        self.bytes / self.seconds
    }

    pub fn loss(&self) -> f64 {
        (self.losses / self.packets.max(1.0)).min(1.0)
    }

    fn delay(&self) -> f64 {
        self.delays / self.timed_packets
    }
}

/// What the data's loss is compared with.
pub struct LossBounds {
    /// Loss up to this slows nothing down, and so needs no trial.
    pub tolerated: f64,
    /// Loss over this needs a deep fall, since it may come from a buffer too shallow to show any delay.
    pub presumable: f64,
    pub of_offers: f64,
}

#[derive(Default)]
pub struct LossTrial {
    /// Whether the rate limit is what holds the writers back.
    pub is_limited: bool,
    sample: Sample,
    /// The samples since the loss last changed, and the highest of their rates.
    run: Sample,
    fastest_rate: f64,
    block: Sample,
    least_delay: f64,
    recent_loss: f64,
    own_loss: f64,
    verdict_seconds: f64,
    cleared_rate: f64,
}

impl LossTrial {
    /// `least_delay` is that of a packet that meets no queue, or infinity if that is not known.
    pub fn new(least_delay: f64) -> LossTrial {
        LossTrial { least_delay, ..LossTrial::default() }
    }

    /// The fraction of packets that has lately been lost, for whatever reason.
    pub fn recent_loss(&self) -> f64 {
        self.recent_loss
    }

    /// The fraction that has been shown to be the path's own.
    pub fn own_loss(&self) -> f64 {
        self.own_loss
    }

    /// The rate from which a trial has just shown that we fell for nothing, or 0.
    pub fn take_cleared_rate(&mut self) -> f64 {
        std::mem::take(&mut self.cleared_rate)
    }

    /// A standing queue explains both a fall of the rate and any loss, so the trial starts again.
    pub fn restart(&mut self) {
        (self.sample, self.run, self.fastest_rate) = Default::default();
    }

    pub fn on_interval(&mut self, interval: &Sample, bounds: &LossBounds) {
        self.review_verdict(interval);
        self.update_least_delay(interval);
        self.sample.add(interval);
        if self.sample.losses >= SAMPLE_LOSSES && self.sample.seconds >= SAMPLE_SECONDS {
            let sample = std::mem::take(&mut self.sample);
            self.on_sample(&sample, bounds);
        }
    }

    fn review_verdict(&mut self, interval: &Sample) {
        let weight = interval.packets.min(MOST_WEIGHT_PACKETS) / RECENT_PACKETS;
        self.recent_loss += weight * (interval.loss() - self.recent_loss);
        self.verdict_seconds += interval.seconds;
        let (factor, slack) = VERDICT_MARGIN;
        let stands = self.verdict_seconds < VERDICT_SECONDS
            && self.recent_loss <= factor * self.own_loss + slack;
        self.own_loss = if stands { self.own_loss.min(factor * self.recent_loss) } else { 0.0 };
    }

    fn update_least_delay(&mut self, interval: &Sample) {
        self.block.add(interval);
        if self.block.timed_packets >= DELAY_BLOCK_PACKETS {
            let block = std::mem::take(&mut self.block);
            self.least_delay = self.least_delay.min(block.delay());
            if !self.is_limited {
                let gain = (block.seconds / LEAST_DELAY_RISE_SECONDS).min(1.0);
                self.least_delay += gain * (block.delay() - self.least_delay);
            }
        }
    }

    fn on_sample(&mut self, sample: &Sample, bounds: &LossBounds) {
        let same = self.run.loss() / SAME_LOSS_WITHIN..self.run.loss() * SAME_LOSS_WITHIN;
        if !same.contains(&sample.loss()) {
            self.restart();
        }
        self.run.add(sample);
        self.fastest_rate = self.fastest_rate.max(sample.rate());
        let loss = self.run.loss();
        let is_drained = sample.delay() < self.least_delay + DRAINED_WITHIN_SECONDS;
        let fall = if bounds.of_offers < OFFERS_SPARED_UNDER * loss {
            DEEPEST_FALL
        } else if is_drained && loss < bounds.presumable {
            SLIGHT_FALL
        } else {
            DEEP_FALL
        };
        if self.is_limited && loss > bounds.tolerated && sample.rate() <= fall * self.fastest_rate {
            (self.own_loss, self.recent_loss, self.verdict_seconds) = (loss, loss, 0.0);
            self.cleared_rate = self.fastest_rate;
            self.restart();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for `packets` at this rate in MB/s, with one loss in `period` and this delay.
    fn run(trial: &mut LossTrial, packets: u32, rate: f64, period: u32, delay: f64) {
        run_with(trial, packets, rate, period, delay, 1.0 / f64::from(period));
    }

    fn run_with(
        trial: &mut LossTrial,
        packets: u32,
        rate: f64,
        period: u32,
        delay: f64,
        of_offers: f64,
    ) {
        trial.is_limited = true;
        for n in 1..=packets {
            let (bytes, losses) = (9000.0, f64::from(u8::from(n % period == 0)));
            let seconds = bytes / (rate * 1e6);
            let packet =
                Sample { seconds, bytes, packets: 1.0, losses, timed_packets: 1.0, delays: delay };
            trial.on_interval(
                &packet,
                &LossBounds { tolerated: 0.009, presumable: 0.06, of_offers },
            );
        }
    }

    /// A trial that began at 10 MB/s and 4% loss, with a queue of 1 ms.
    fn after_fall_to(rate: f64, period: u32, delay: f64) -> LossTrial {
        let mut trial = LossTrial::new(0.001);
        run(&mut trial, 300, 10.0, 25, 0.002);
        run(&mut trial, 12 * period, rate, period, delay);
        trial
    }

    #[test]
    fn loss_is_the_paths_own_if_it_outlasts_a_deep_fall_or_the_queue() {
        for (rate, delay) in [(4.0, 0.002), (8.0, 0.001)] {
            let mut trial = after_fall_to(rate, 25, delay);
            assert_eq!((trial.own_loss(), trial.take_cleared_rate().round()), (0.04, 10e6));
        }
        assert_eq!(after_fall_to(8.0, 25, 0.002).own_loss(), 0.0);
    }

    #[test]
    fn loss_that_falls_with_the_rate_is_not() {
        assert_eq!(after_fall_to(4.0, 80, 0.001).own_loss(), 0.0);
    }

    #[test]
    fn loss_that_spares_the_offers_must_outlast_the_deepest_fall() {
        for (rate, own_loss) in [(4.0, 0.0), (1.5, 0.04)] {
            let mut trial = LossTrial::new(0.001);
            run_with(&mut trial, 300, 10.0, 25, 0.002, 0.0);
            run_with(&mut trial, 300, rate, 25, 0.001, 0.0);
            assert_eq!(trial.own_loss(), own_loss);
        }
    }

    #[test]
    fn a_verdict_ends_when_the_loss_rises_or_stops_and_when_it_is_old() {
        for (packets, period, stands) in
            [(3000, 25, true), (3000, 10, false), (6000, 9999, false), (40_000, 25, false)]
        {
            let mut trial = after_fall_to(4.0, 25, 0.002);
            run(&mut trial, packets, 10.0, period, 0.002);
            assert_eq!(trial.own_loss() > 0.001, stands, "one in {period} of {packets}");
        }
    }
}
