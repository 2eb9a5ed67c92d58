//! How fast the path into this server may be driven, and each writer's share of that.

use std::time::Duration;

use chunkcast_wire::Time;

use super::signs::{Baseline, Sample, Signs};

/// A sample closes once it has this many packets and has lasted a span within these bounds...
const SAMPLE_PACKETS: u32 = 12;
const SAMPLE_SPANS: (Duration, Duration) = (Duration::from_micros(300), Duration::from_millis(100));
/// ...or, on a quiet port, after this long.
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);
const QUEUEING_HALF_LIFE: Duration = Duration::from_millis(200);
/// A packet that is later than this waited in its writer's own host, or for a frozen process.
/// Other writers must not pay for that, and credit holds its own writer back.
const LONGEST_SWITCH_DELAY_US: u32 = 100_000;
/// The part of the capacity to aim for. The rest drains queues.
const TARGET_LOAD: f64 = 0.96;
const MOST_BOOKING: f64 = 8.0;
/// Shares start at this part, as the path may be narrower than a port of known rate.
const FIRST_HOLD: f64 = 0.25;
/// What a port of unknown rate is taken to carry until it has carried more.
const FIRST_RATE: f64 = 12.5e6;
const LEAST_SHARE: f64 = 64e3;
/// A capacity that nothing confirms grows e-fold in this many seconds, and ever faster after
/// a second without any sign of a limit, until it is back at the most that the port has carried.
const FORGET_SECONDS: f64 = 4.0;
/// A rate far above the capacity that lasts this long with no queue is believed: a slow link has been
/// mended, and its backlog comes at once. A smaller excess may be taken from others on an uplink.
const PROOF_SECONDS: f64 = 0.05;
const LOAD_SECONDS: f64 = 0.2;

/// What one transfer has brought in the present sample.
#[derive(Default)]
pub struct Usage {
    sample: Time,
    bytes: usize,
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
    bunching_us: u32,
    queueing_faded_at: Time,
    baseline: Baseline,
    sample: Sample,
    last_rate: f64,
    /// Until a queue shows the capacity, four times this stands in for it.
    most_seen: f64,
    congested_samples: u32,
    /// Full samples in a row that showed no queue.
    calm_samples: i32,
    /// Since the last queue or overflow.
    calm_seconds: f64,
}

impl Port {
    pub fn new(link_bits: Option<u64>) -> Port {
        let link = link_bits.map_or(f64::INFINITY, |bits| (bits as f64 / 8.0).max(LEAST_SHARE));
        Port {
            link,
            capacity: link,
            booking: 1.0,
            brake: 1.0,
            hold: if link.is_finite() { FIRST_HOLD } else { 1.0 },
            writers: 0,
            share: if link.is_finite() { link } else { FIRST_RATE },
            load: 0.0,
            queueing_us: 0,
            bunching_us: 0,
            queueing_faded_at: Time::ZERO,
            baseline: Baseline::default(),
            sample: Sample::new(Time::ZERO),
            last_rate: 0.0,
            most_seen: FIRST_RATE / 4.0,
            congested_samples: 0,
            calm_samples: 0,
            calm_seconds: 0.0,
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
        if now > last && packets >= SAMPLE_PACKETS && last >= began + self.sample_span() {
            self.close_sample(last);
        }
        let sample = &mut self.sample;
        sample.last = now;
        sample.packets += 1;
        sample.bytes += wire_bytes;
        sample.largest_bytes = sample.largest_bytes.max(wire_bytes);
        sample.lost = sample.lost.saturating_add(lost);
        if let Some(delay_us) = delay_us.filter(|&delay_us| delay_us < LONGEST_SWITCH_DELAY_US) {
            sample.timed += 1;
            sample.total_delay_us += u64::from(delay_us);
            if delay_us < sample.least_delay_us {
                (sample.least_delay_us, sample.luckiest_bytes) = (delay_us, wire_bytes);
            }
        }
        sample.most_delay_us = sample.most_delay_us.max(delay_us.unwrap_or(0));
    }

    /// Notes that the last packet was a repair or a whole chunk. Counting these would make a path
    /// seem less lossy when it is idle, and so blame its loss on queues when it is busy.
    pub fn note_blind(&mut self) {
        self.sample.blind += 1;
    }

    /// Notes how late the last packet was, for whatever reason.
    pub fn note_lateness(&mut self, lateness_us: u32) {
        let sample = &mut self.sample;
        sample.most_lateness_us = sample.most_lateness_us.max(lateness_us);
        sample.bunching_us = sample.bunching_us.max(sample.most_lateness_us - lateness_us);
    }

    /// Delay that comes and goes, as when some process on the way does not run, bunches packets up.
    /// A sample that outlasts it has a true rate, and a lucky packet unless a queue really stands.
    /// Delay that only grows is a queue, and must not put off the answer to it.
    fn sample_span(&self) -> Duration {
        let bunching_us = self.bunching_us.max(self.sample.bunching_us);
        Duration::from_micros(2 * u64::from(bunching_us)).clamp(SAMPLE_SPANS.0, SAMPLE_SPANS.1)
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
        let busy_rate = if self.link.is_finite() { 0.65 * self.link } else { 0.5 * self.most_seen };
        let line_rate = self.most_seen.max(FIRST_RATE).min(self.link);
        let Signs { fullness, guessed, overflowing } =
            self.baseline.judge(seconds, busy_rate, line_rate, &sample);
        self.learn_capacity(seconds, rate, fullness, guessed);
        self.book(rate, sample.most_bytes_of_one as f64 / seconds);
        if overflowing {
            // A sample may have been mostly idle, so its rate alone cuts by no more than half.
            let used = (2.0 * rate).max(self.capacity.min(self.most_seen) / 2.0);
            self.capacity = (0.875 * self.capacity).min(used).max(LEAST_SHARE);
            self.calm_samples = 0;
        }
        self.calm_seconds += seconds;
        if fullness > 1.0 || overflowing {
            self.calm_seconds = 0.0;
            self.booking = (0.9 * self.booking).max(TARGET_LOAD);
        }
        // A port that is held far down has few samples, so each of them lets go further.
        let release = 0.1 + 2.0 * seconds.min(0.25);
        self.brake = (1.0 - 0.12 * (fullness - 0.5)).clamp(0.5, 1.0).min(self.brake + release);
        let lasting = self.congested_samples > 8;
        self.hold = (self.hold * if lasting { 0.95 } else { 1.1 + release }).clamp(0.125, 1.0);
        let bunching_us = sample.bunching_us.min(SAMPLE_SPANS.1.as_micros() as u32);
        self.bunching_us = bunching_us.max(self.bunching_us - self.bunching_us / 4);
        self.load += (rate / self.capacity - self.load) * (seconds / LOAD_SECONDS).min(1.0);
        self.queueing_us = sample.most_delay_us.max(self.queueing_us - self.queueing_us / 8);
        self.divide();
    }

    /// A queue that is only `guessed` from loss may be chance on an idle port, so it cuts by halves.
    fn learn_capacity(&mut self, seconds: f64, rate: f64, fullness: f64, guessed: bool) {
        if fullness > 1.0 {
            self.calm_samples = 0;
            self.congested_samples = self.congested_samples.saturating_add(1);
            // One late sample may be a process that did not run, so it takes two.
            if self.congested_samples > 1 {
                let seen = rate.max(self.last_rate);
                let near = (0.7..1.0).contains(&(seen / self.capacity));
                let least = if guessed { self.capacity.min(self.most_seen) / 2.0 } else { 0.0 };
                self.capacity = if near { (self.capacity + seen) / 2.0 } else { seen.max(least) };
            }
        } else {
            self.congested_samples = 0;
            let regaining = self.capacity < self.most_seen;
            let haste = if regaining { self.calm_seconds.clamp(1.0, 4.0).powi(2) } else { 1.0 };
            self.capacity *= 1.0 + haste * seconds / FORGET_SECONDS;
            if seconds >= PROOF_SECONDS && rate > 3.0 * self.capacity {
                self.capacity = rate;
            }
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
    fn packets_bunched_by_a_process_that_stalls_cut_nothing() {
        let mut port = Port::new(Some(1_000_000_000));
        port.set_writers(1);
        // 50 MB/s, of which something on the way holds back 15 ms in every 20.
        for n in 1..20_000u64 {
            let sent_us = n * 180;
            let at_us = sent_us.max(sent_us / 20_000 * 20_000 + 15_000 + sent_us % 20_000 / 10);
            let delay_us = (at_us - sent_us) as u32;
            port.on_packet(Time(at_us * 1000), 9000, Some(delay_us), 0);
            port.note_lateness(delay_us);
            assert!(n < 2000 || port.share() > 100e6, "{} at {n}", port.share());
        }
    }

    #[test]
    fn chance_loss_in_bursts_that_queue_behind_themselves_is_no_overflow() {
        let mut port = Port::new(Some(100_000_000));
        port.set_writers(1);
        // Six small packets every 20 ms. One in 17 is lost.
        for n in (0..3000u64).filter(|n| n % 17 != 0) {
            let delay_us = 400 + n % 6 * 120;
            let at = Time((n / 6 * 20_000 + delay_us) * 1000);
            port.on_packet(at, 1500, Some(delay_us as u32), u32::from(n % 17 == 1));
            assert!(port.share() > 3e6, "{} at {n}", port.share());
        }
    }

    #[test]
    fn chance_loss_among_packets_of_mixed_sizes_is_no_overflow() {
        let mut port = Port::new(Some(100_000_000));
        port.set_writers(1);
        for n in (0..3000u64).filter(|n| n % 17 != 0) {
            let (bytes, delay_us) = if n % 3 == 0 { (1000, 160) } else { (9000, 1440) };
            port.on_packet(Time(n * 5_000_000), bytes, Some(delay_us), u32::from(n % 17 == 1));
            assert!(port.share() > 3e6, "{} at {n}", port.share());
        }
    }

    #[test]
    fn a_share_that_fell_to_the_floor_is_back_in_five_seconds() {
        let mut port = Port::new(Some(100_000_000));
        (port.capacity, port.hold, port.brake, port.most_seen) = (LEAST_SHARE, 0.125, 0.5, 12.5e6);
        (1..=24).for_each(|n| port.age(Time(n * 205_000_000)));
        assert!(port.share() > 10e6, "{}", port.share());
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
