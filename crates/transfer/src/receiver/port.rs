//! How fast the path into this server may be driven, and each writer's share of that.

use std::time::Duration;

use chunkcast_wire::Time;

/// A sample closes once it has this many packets and has lasted this long...
const SAMPLE_PACKETS: u32 = 12;
const SAMPLE_SPAN: Duration = Duration::from_micros(300);
/// ...or, on a quiet port, after this long.
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);
/// A queue is too long if even the luckiest packet of a sample waited for this many bytes, plus
/// this much time. A switch with 512 KiB for eight busy ports starts to drop at about twice that.
const QUEUE_BYTES: f64 = 32_000.0;
const QUEUE_SECONDS: f64 = 200e-6;
/// The part of the capacity to aim for. The rest drains queues.
const TARGET_LOAD: f64 = 0.96;
const BOOKING_RANGE: (f64, f64) = (1.0 / 16.0, 2.0);
const LEAST_SHARE: f64 = 64e3;
/// Loss alone, with no delay, is not taken for congestion below this rate: on a bad cable, slowing
/// down cures nothing.
const LEAST_RATE_CUT_BY_LOSS: f64 = 2e6;
/// A capacity that nothing confirms grows e-fold in this many seconds.
const FORGET_SECONDS: f64 = 4.0;
const LOAD_SECONDS: f64 = 0.2;

struct Sample {
    began: Time,
    packets: u32,
    bytes: usize,
    lost: u32,
    least_delay_us: u32,
    most_delay_us: u32,
    fewest_writers: usize,
}

impl Sample {
    fn new(began: Time, fewest_writers: usize) -> Sample {
        let (least_delay_us, most_delay_us) = (u32::MAX, 0);
        Sample {
            began,
            packets: 0,
            bytes: 0,
            lost: 0,
            least_delay_us,
            most_delay_us,
            fewest_writers,
        }
    }
}

/// Every writer's share is `capacity × booking ÷ writers`.
///
/// While a queue stands anywhere upstream, what arrives is all that the path carries: that is the
/// *capacity*. The *booking* falls to drain a queue, and rises above 1 when writers are held back
/// elsewhere and leave their shares unused. Rates are in wire bytes a second.
pub struct Port {
    link: f64,
    capacity: f64,
    booking: f64,
    writers: usize,
    share: f64,
    load: f64,
    queueing_us: u32,
    sample: Sample,
    /// The rate and the delay of the last sample, if it was congested.
    congested: Option<(f64, f64)>,
    lossy_samples: u32,
    /// Full samples in a row that showed no queue.
    calm_samples: i32,
}

impl Port {
    pub fn new(link_bits: Option<u64>) -> Port {
        let link = link_bits.map_or(f64::INFINITY, |bits| (bits as f64 / 8.0).max(LEAST_SHARE));
        Port {
            link,
            capacity: link,
            booking: 1.0,
            writers: 0,
            share: link,
            load: 0.0,
            queueing_us: 0,
            sample: Sample::new(Time::ZERO, 0),
            congested: None,
            lossy_samples: 0,
            calm_samples: 0,
        }
    }

    pub fn share(&self) -> f64 {
        self.share
    }

    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    pub fn load(&self) -> f64 {
        self.load
    }

    /// The longest that data has lately queued.
    pub fn queueing(&self) -> Duration {
        Duration::from_micros(self.queueing_us.max(self.sample.most_delay_us).min(250_000).into())
    }

    pub fn set_writers(&mut self, writers: usize) {
        self.writers = writers;
        self.sample.fewest_writers = self.sample.fewest_writers.min(writers);
        self.divide();
    }

    /// `lost` counts the pieces that this one skipped. `delay_us` is unknown for a stray.
    pub fn on_packet(&mut self, now: Time, wire_bytes: usize, delay_us: Option<u32>, lost: u32) {
        let sample = &mut self.sample;
        sample.packets += 1;
        sample.bytes += wire_bytes;
        sample.lost = sample.lost.saturating_add(lost);
        if let Some(delay_us) = delay_us {
            sample.least_delay_us = sample.least_delay_us.min(delay_us);
            sample.most_delay_us = sample.most_delay_us.max(delay_us);
        }
        if sample.packets >= SAMPLE_PACKETS && now >= sample.began + SAMPLE_SPAN {
            self.close_sample(now);
        }
    }

    /// Lets time pass on a port that hears little.
    pub fn age(&mut self, now: Time) {
        if now - self.sample.began > LONGEST_SAMPLE {
            self.close_sample(now);
        }
    }

    fn close_sample(&mut self, now: Time) {
        let sample = std::mem::replace(&mut self.sample, Sample::new(now, self.writers));
        let seconds = (now - sample.began).as_secs_f64();
        let rate = sample.bytes as f64 / seconds;
        let measured = sample.packets > 1 && sample.least_delay_us != u32::MAX;
        let delay = if measured { f64::from(sample.least_delay_us) * 1e-6 } else { 0.0 };
        let fullness = delay / (QUEUE_BYTES / rate + QUEUE_SECONDS);

        // Random loss is light, and an outage shows in one sample. Overflow is heavy and lasts.
        let heavy = sample.lost > sample.packets / 8 && rate > LEAST_RATE_CUT_BY_LOSS;
        self.lossy_samples = if heavy { self.lossy_samples.saturating_add(1) } else { 0 };
        if fullness > 1.0 || self.lossy_samples >= 3 {
            self.on_congested(rate, delay, fullness);
        } else {
            self.on_clear(rate, fullness, sample.fewest_writers);
            self.capacity *= 1.0 + seconds / FORGET_SECONDS;
        }
        self.capacity = self.capacity.clamp(LEAST_SHARE, self.link);
        self.booking = self.booking.clamp(BOOKING_RANGE.0, BOOKING_RANGE.1);
        self.load += (rate / self.capacity - self.load) * (seconds / LOAD_SECONDS).min(1.0);
        self.queueing_us = sample.most_delay_us.max(self.queueing_us - self.queueing_us / 8);
        self.divide();
    }

    fn on_congested(&mut self, rate: f64, delay: f64, fullness: f64) {
        self.calm_samples = 0;
        let previous = self.congested.replace((rate, delay));
        // One late sample may be a process that did not run, so it takes two to set the capacity.
        if let Some((previous_rate, _)) = previous {
            self.capacity = rate.max(previous_rate);
        }
        let draining = previous.is_some_and(|(_, previous_delay)| delay < 0.9 * previous_delay);
        if !draining {
            self.booking *= (1.0 - 0.1 * fullness).clamp(0.6, 0.9);
        }
    }

    fn on_clear(&mut self, rate: f64, fullness: f64, fewest_writers: usize) {
        self.congested = None;
        let used = rate / self.capacity;
        if used > 0.85 && fullness < 0.75 {
            self.calm_samples = (self.calm_samples + 1).min(16);
            self.capacity *= 1.0 + 0.002 * 1.35f64.powi(self.calm_samples);
        }
        // A lone writer needs no overbooking, and a second would find it in force.
        let (most, step) = match (fewest_writers, self.booking < 1.0) {
            (0 | 1, _) => (1.0, 0.25),
            (_, true) => (BOOKING_RANGE.1, 0.25),
            (_, false) => (BOOKING_RANGE.1, 0.04),
        };
        let error = (TARGET_LOAD / used - 1.0) / 2.0;
        self.booking = (self.booking * (1.0 + error.clamp(-0.05, step))).min(most);
    }

    fn divide(&mut self) {
        let part = (self.booking / self.writers.max(1) as f64).min(1.0);
        self.share = (self.capacity * part).max(LEAST_SHARE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 9,000-byte packets at 12.5 MB/s, each of which `seen` gives a delay and a loss.
    fn feed(port: &mut Port, packets: u64, seen: impl Fn(u64) -> (u32, u32)) {
        for n in 1..=packets {
            let (delay_us, lost) = seen(n);
            port.on_packet(Time(n * 720_000), 9000, Some(delay_us), lost);
        }
    }

    #[test]
    fn a_standing_queue_reveals_the_capacity() {
        let mut port = Port::new(None);
        port.set_writers(4);
        feed(&mut port, 24, |_| (5000, 0));
        assert!((port.capacity() / 12.5e6 - 1.0).abs() < 0.01);
        assert!(port.share() < 12.5e6 / 4.0);
    }

    #[test]
    fn light_loss_an_outage_and_a_stall_cut_nothing() {
        let mut port = Port::new(None);
        feed(&mut port, 1000, |n| match n {
            500 => (0, 280),
            600..615 => (8000, 0),
            _ => (0, u32::from(n % 50 == 0)),
        });
        assert_eq!(port.share(), f64::INFINITY);
    }

    #[test]
    fn lasting_heavy_loss_cuts_the_share_until_it_ends() {
        let mut port = Port::new(Some(1_000_000_000));
        feed(&mut port, 60, |n| (0, u32::from(n % 2 == 0)));
        assert!(port.share() < 12.5e6);
        (1..30).for_each(|second| port.age(Time(second * 1_000_000_000)));
        assert_eq!(port.share(), 125e6);
    }
}
