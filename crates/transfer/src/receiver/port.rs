//! How fast the path into this server may be driven, and each writer's share of that.

use std::time::Duration;

use chunkcast_wire::Time;

/// A sample closes once it has this many packets and has lasted this long...
const SAMPLE_PACKETS: u32 = 12;
const SAMPLE_SPAN: Duration = Duration::from_micros(300);
const QUEUEING_HALF_LIFE: Duration = Duration::from_millis(200);
/// ...or, on a quiet port, after this long.
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);
/// A queue is too long if even the luckiest packet of a sample waited for this many bytes, plus
/// this much time. A switch with 512 KiB for eight busy ports starts to drop at about twice that.
const QUEUE_BYTES: f64 = 20_000.0;
const QUEUE_SECONDS: f64 = 200e-6;
/// A packet that is later than this waited in its writer's own host, or for a frozen process.
/// Other writers must not pay for that, and credit holds its own writer back.
const LONGEST_SWITCH_DELAY_US: u32 = 100_000;
/// The part of the capacity to aim for. The rest drains queues.
const TARGET_LOAD: f64 = 0.96;
const MOST_BOOKING: f64 = 8.0;
/// What a port of unknown rate is taken to carry until it has carried more.
const FIRST_RATE: f64 = 12.5e6;
const LEAST_SHARE: f64 = 64e3;
/// Loss is smoothed over this many packets, and is overflow if queues add this much to it.
const LOSS_PACKETS: f64 = 512.0;
const EXCESS_LOSS: f64 = 0.006;
/// The most that one sample counts for, so that an outage does not pass for lasting loss.
const MOST_LOSS: f64 = 0.25;
/// A capacity that nothing confirms grows e-fold in this many seconds.
const FORGET_SECONDS: f64 = 4.0;
const BASELINE_SECONDS: f64 = 1.0;
const LOAD_SECONDS: f64 = 0.2;

/// What one transfer has brought in the present sample.
#[derive(Default)]
pub struct Usage {
    sample: Time,
    bytes: usize,
}

#[derive(Default)]
struct Sample {
    began: Time,
    last: Time,
    packets: u32,
    bytes: usize,
    most_bytes_of_one: usize,
    lost: u32,
    /// How many packets have a known delay.
    timed: u32,
    total_delay_us: u64,
    least_delay_us: u32,
    most_delay_us: u32,
}

impl Sample {
    fn new(began: Time) -> Sample {
        Sample { began, last: began, least_delay_us: u32::MAX, ..Sample::default() }
    }
}

/// What a sample says of the path.
struct Signs {
    /// Its standing queue, as a part of the longest allowed.
    fullness: f64,
    /// It lost packets to some buffer that is too short for a standing queue to show.
    overflowing: bool,
}

/// Tells queues from the path's own delay, and overflow from the path's own loss.
#[derive(Default)]
struct Baseline {
    /// Such as the time that a packet takes on each link.
    delay: f64,
    /// Loss in samples that met no queue. Slowing down would not cure it.
    loss: f64,
    unqueued_packets: f64,
    queued_loss: f64,
    heavy_samples: u32,
}

impl Baseline {
    fn judge(&mut self, seconds: f64, rate: f64, sample: &Sample) -> Signs {
        if sample.timed < 2 {
            return Signs { fullness: 0.0, overflowing: false };
        }
        let longest = QUEUE_BYTES / rate + QUEUE_SECONDS;
        let least = f64::from(sample.least_delay_us) * 1e-6;
        let step = if least < self.delay { 0.1 } else { (seconds / BASELINE_SECONDS).min(0.1) };
        self.delay = (self.delay + step * (least - self.delay)).min(longest);
        let mean = sample.total_delay_us as f64 * 1e-6 / f64::from(sample.timed);
        let queued = mean > 1.15 * self.delay + QUEUE_SECONDS;

        let packets = f64::from(sample.packets);
        let loss = f64::from(sample.lost) / packets;
        let packets = packets.min(LOSS_PACKETS / 10.0);
        if queued {
            self.queued_loss += (loss.min(MOST_LOSS) - self.queued_loss) * packets / LOSS_PACKETS;
        } else {
            // A plain mean at first: a bad cable should be known before it has cost many cuts.
            self.unqueued_packets = (self.unqueued_packets + packets).min(LOSS_PACKETS);
            self.loss +=
                (loss.min(MOST_LOSS) - self.loss) * packets / self.unqueued_packets.max(64.0);
        }
        // An outage shows in one sample. This is for a queue that the delays do not show.
        let heavy = loss > 0.125 + 2.0 * self.loss;
        self.heavy_samples = if heavy { self.heavy_samples.saturating_add(1) } else { 0 };

        let fullness = (least - self.delay).max(0.0) / longest;
        Signs {
            fullness: if self.heavy_samples >= 3 { fullness.max(2.0) } else { fullness },
            overflowing: queued && loss > 0.0 && self.queued_loss > 2.0 * self.loss + EXCESS_LOSS,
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
    /// Drains a queue, in proportion to its length.
    brake: f64,
    /// Falls while the brake is not enough, as when many writers each send one small chunk at a time.
    hold: f64,
    writers: usize,
    share: f64,
    load: f64,
    queueing_us: u32,
    queueing_faded_at: Time,
    baseline: Baseline,
    sample: Sample,
    last_rate: f64,
    /// Until a queue shows the capacity, four times this stands in for it.
    most_seen: f64,
    congested_samples: u32,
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
            brake: 1.0,
            hold: 1.0,
            writers: 0,
            share: if link.is_finite() { link } else { FIRST_RATE },
            load: 0.0,
            queueing_us: 0,
            queueing_faded_at: Time::ZERO,
            baseline: Baseline::default(),
            sample: Sample::new(Time::ZERO),
            last_rate: 0.0,
            most_seen: FIRST_RATE / 4.0,
            congested_samples: 0,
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
        Duration::from_micros(self.queueing_us.max(self.sample.most_delay_us).min(1_000_000).into())
    }

    pub fn set_writers(&mut self, writers: usize) {
        self.writers = writers;

        self.divide();
    }

    /// `lost` counts the pieces that this one skipped. `delay_us` is unknown for a stray.
    pub fn on_packet(&mut self, now: Time, wire_bytes: usize, delay_us: Option<u32>, lost: u32) {
        self.fade_queueing(now);
        // Packets that come in one batch stay in one sample, or its rate would be off by a batch.
        let Sample { began, last, packets, .. } = self.sample;
        if now > last && packets >= SAMPLE_PACKETS && last >= began + SAMPLE_SPAN {
            self.close_sample(last);
        }
        let sample = &mut self.sample;
        sample.last = now;
        sample.packets += 1;
        sample.bytes += wire_bytes;
        sample.lost = sample.lost.saturating_add(lost);
        if let Some(delay_us) = delay_us.filter(|&delay_us| delay_us < LONGEST_SWITCH_DELAY_US) {
            sample.timed += 1;
            sample.total_delay_us += u64::from(delay_us);
            sample.least_delay_us = sample.least_delay_us.min(delay_us);
        }
        sample.most_delay_us = sample.most_delay_us.max(delay_us.unwrap_or(0));
    }

    /// Credits the last packet to its transfer.
    pub fn attribute(&mut self, usage: &mut Usage, wire_bytes: usize) {
        if usage.sample != self.sample.began {
            *usage = Usage { sample: self.sample.began, bytes: 0 };
        }
        usage.bytes += wire_bytes;
        self.sample.most_bytes_of_one = self.sample.most_bytes_of_one.max(usage.bytes);
    }

    /// Lets time pass on a port that hears little.
    pub fn age(&mut self, now: Time) {
        if now - self.sample.began > LONGEST_SAMPLE {
            self.close_sample(now);
        }
    }

    /// Fades with time as well as with samples, of which a quiet server has few. The delays of
    /// packets that waited out a freeze would otherwise hold back its NACKs long afterwards.
    fn fade_queueing(&mut self, now: Time) {
        let idle = now - self.queueing_faded_at;
        if idle >= QUEUEING_HALF_LIFE {
            let halvings = idle.div_duration_f64(QUEUEING_HALF_LIFE).min(31.0) as u32;
            self.queueing_us >>= halvings;
            self.sample.most_delay_us >>= halvings;
            self.queueing_faded_at = now;
        }
    }

    fn close_sample(&mut self, now: Time) {
        let sample = std::mem::replace(&mut self.sample, Sample::new(now));
        let seconds = (now - sample.began).as_secs_f64();
        let rate = sample.bytes as f64 / seconds;
        let Signs { fullness, overflowing } = self.baseline.judge(seconds, rate, &sample);
        self.learn_capacity(seconds, rate, fullness);
        self.book(rate, sample.most_bytes_of_one as f64 / seconds);
        if overflowing {
            self.capacity = (0.875 * self.capacity).min(2.0 * rate).max(LEAST_SHARE);
            self.calm_samples = 0;
        }
        if fullness > 1.0 || overflowing {
            self.booking = (0.9 * self.booking).max(TARGET_LOAD);
        }
        self.brake = (1.0 - 0.12 * (fullness - 0.5)).clamp(0.5, 1.0).min(self.brake + 0.1);
        let lasting = self.congested_samples > 8;
        self.hold = (self.hold * if lasting { 0.95 } else { 1.2 }).clamp(0.125, 1.0);
        self.load += (rate / self.capacity - self.load) * (seconds / LOAD_SECONDS).min(1.0);
        self.queueing_us = sample.most_delay_us.max(self.queueing_us - self.queueing_us / 8);
        self.divide();
    }

    fn learn_capacity(&mut self, seconds: f64, rate: f64, fullness: f64) {
        if fullness > 1.0 {
            self.calm_samples = 0;
            self.congested_samples = self.congested_samples.saturating_add(1);
            // One late sample may be a process that did not run, so it takes two.
            if self.congested_samples > 1 {
                let seen = rate.max(self.last_rate);
                let near = (0.7..1.0).contains(&(seen / self.capacity));
                self.capacity = if near { (self.capacity + seen) / 2.0 } else { seen };
            }
        } else {
            self.congested_samples = 0;
            self.capacity *= 1.0 + seconds / FORGET_SECONDS;
            if rate > 0.85 * self.capacity && fullness < 0.6 {
                let weight = 1 + (seconds / 0.05).min(4.0) as i32;
                self.calm_samples = (self.calm_samples + weight).min(16);
                let overrun = if rate > 1.5 * self.capacity { 0.1 } else { 0.0 };
                self.capacity *= 1.0 + overrun + 0.002 * 1.35f64.powi(self.calm_samples);
            }
        }
        (self.last_rate, self.most_seen) = (rate, self.most_seen.max(rate));
        self.capacity = self.capacity.clamp(LEAST_SHARE, self.link);
    }

    /// Only the fastest transfers are held back by us, so the share that would fill the port is
    /// their rate, scaled by how far the port is from full. Starting from what they really send,
    /// not from the last share, keeps the booking from running away while nobody uses it.
    fn book(&mut self, rate: f64, fastest: f64) {
        let writers = self.writers.max(1) as f64;
        let in_use = (1.1 * fastest * writers / self.capacity).min(self.booking);
        let wanted = in_use * TARGET_LOAD * self.capacity / rate;
        if wanted.is_finite() {
            let step = if wanted < self.booking { 0.5 } else { 0.25 };
            let booking = self.booking + step * (wanted.min(2.0 * self.booking) - self.booking);
            self.booking = booking.clamp(TARGET_LOAD, writers.min(MOST_BOOKING));
        }
    }

    fn divide(&mut self) {
        let part = (self.booking / self.writers.max(1) as f64).min(1.0);
        let ceiling = if self.capacity.is_finite() { self.capacity } else { 4.0 * self.most_seen };
        self.share = (ceiling * part * self.brake * self.hold).max(LEAST_SHARE);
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
        feed(&mut port, 25, |_| (5000, 0));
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
        assert_eq!(port.capacity(), f64::INFINITY);
    }

    #[test]
    fn lasting_heavy_loss_cuts_the_share_until_it_ends() {
        let mut port = Port::new(Some(1_000_000_000));
        feed(&mut port, 60, |n| (0, u32::from(n % 2 == 0)));
        assert!(port.share() < 12.5e6);
        (1..30).for_each(|second| port.age(Time(second * 1_000_000_000)));
        assert!(port.share() >= TARGET_LOAD * 125e6);
    }
}
