//! Turns the delays and losses of arriving packets into one [`CongestionSignal`] for each interval.
//!
//! **Delay** is one-way, and is compared with the path's base delay, as in LEDBAT (RFC 6817). Two
//! statistics of it are used, and neither is moved by a process that stalls now and then:
//!
//! - The least delay of an interval shows a *standing queue*, as in CoDel (RFC 8289).
//! - The fraction of packets that waited at all shows how busy the bottleneck is, as the fraction of
//!   marked packets does in DCTCP (RFC 8257).
//!
//! **Loss** is needed too, because a shallow buffer that many paced writers share overflows long
//! before a queue stands in it. But a bad cable also loses packets, and slowing down does not cure
//! that. So the loss that happens while most packets meet no queue is taken to be the path's own
//! (Cen, Cosman and Voelker, "End-to-End Differentiation of Congestion and Wireless Losses", 2003),
//! and only loss well above it is reported. Delay can mislead either way, so that presumption has
//! three checks:
//!
//! - Offers overtake the data. If their delay varies about as much as the data's, that is jitter, and
//!   only delay beyond it is a queue.
//! - Overflow spares the offers. So the loss that they suffer too is the path's own whatever the
//!   delay, and little more than that is presumed to be.
//! - Loss that slowing down does not lessen is the path's own, whatever the delay: see [`LossTrial`].
//!
//! A **shallow** buffer, of a few packets, overflows long before its link is full, and its delay is
//! lost in the noise. Heavy loss that lasts shows it. Delay then counts for nothing, so that all the
//! ports behind it tolerate the same loss. If they did not, the most tolerant would starve the others.

use std::time::Duration;

use chunkcast_wire::Time;

use super::trial::{LossBounds, LossTrial, MOST_WEIGHT_PACKETS, Sample};
use crate::LEAST_BURST_BYTES;
use crate::receiver::congestion::controller::Usage;

/// An interval ends once it has this many packets and has lasted long enough.
const INTERVAL_PACKETS: u32 = 12;
/// The bounds on what is long enough. See [`PathMonitor::least_duration`].
const INTERVAL_BOUNDS: (Duration, Duration) =
    (Duration::from_micros(300), Duration::from_millis(100));
/// On a quiet port, an interval ends after this long however few packets it has.
const QUIET_INTERVAL: Duration = Duration::from_millis(200);

/// A packet that is later than this waited in its writer's own host, or for a frozen process. Other
/// writers must not pay for that, and credit holds its own writer back.
const LONGEST_SWITCH_DELAY_SECONDS: f64 = 0.1;
/// The longest standing queue that is allowed is this many bytes, plus this much time. A switch with
/// 512 KiB for eight busy ports starts to drop at about twice that.
const TARGET_QUEUE_BYTES: f64 = 20_000.0;
const TARGET_QUEUE_SECONDS: f64 = 200e-6;
/// The base delay moves this part of the way to a lower measurement. It takes about a second to
/// follow a higher one, which is more likely to be a queue.
const BASE_DELAY_GAIN: f64 = 0.1;
const BASE_DELAY_RISE_SECONDS: f64 = 1.0;
const PEAK_DELAY_HALF_LIFE: Duration = Duration::from_millis(200);

/// A packet has waited if it is this much later than the base delay. Less may be the hosts' jitter.
const WAIT_THRESHOLD_SECONDS: f64 = 200e-6;
/// The bottleneck is busy if more than this fraction of the recent bursts have waited. It is
/// under a half because a loaded host reads offers late, which makes its data seem early. Erring the
/// other way takes overflow for the path's own loss, and that feeds on itself.
const BUSY_FRACTION: f64 = 0.35;
const WAITED_MEMORY_BURSTS: f64 = 64.0;
/// Bursts also lose their weight with time. A port that is held far down takes most of a second for
/// 64 of them, and would go on blaming its own loss on a queue that has long gone.
const WAITED_WEIGHT_SECONDS: f64 = 0.1;
/// A quiet port has no bursts to outweigh the old ones, so there the fraction itself fades.
const WAITED_MEMORY_SECONDS: f64 = 0.5;
/// Waits are put down to jitter if the offers' delay varies by over this part of the data's mean delay.
/// An offer waits for the packet that is on each wire, which alone comes to about a fifth.
const MOST_JITTER_PART: f64 = 0.25;
/// A packet has then waited only if it is later by this multiple of the jitter too.
const JITTER_MARGIN: f64 = 2.0;
const DELAY_MEMORY_PACKETS: f64 = 128.0;
/// The means over offers start as if this many had come unharmed.
const PRIOR_OFFERS: f64 = 2.0;
const JITTER_MEMORY_OFFERS: f64 = 32.0;
const LOSS_MEMORY_OFFERS: f64 = 256.0;
/// No offer counts as later than this, so that one stall does not pass for jitter.
const MOST_JITTER_SECONDS: f64 = 0.02;
/// Smaller packets cross each link sooner, so only those of at least this part of the largest recent
/// size are compared with the base delay.
const FULL_SIZE: f64 = 0.875;
const LARGEST_SIZE_MEMORY_PACKETS: f64 = 256.0;

/// One gap counts as this many losses at most, so that an outage does not pass for lasting loss.
const MOST_LOSSES_IN_A_GAP: u32 = 3;
/// The loss that is tolerated on top of the path's own while the bottleneck is busy. A chunk is
/// repaired for the losses of three keepers, so repairs come to about three times this.
const TOLERATED_LOSS_IF_BUSY: f64 = 0.009;
/// The same while no queue shows. Loss this heavy comes from a policer, or a very shallow buffer.
const TOLERATED_LOSS_IF_IDLE: f64 = 0.08;
/// The same behind a shallow buffer. With room for three packets, this fills nine tenths of a link.
const TOLERATED_LOSS_IF_SHALLOW: f64 = 0.1;
/// Lasting loss is presumed to be the path's own up to this, plus a multiple of the offers' loss, of
/// which there are few. Beyond that it is heavy. Overflow that is taken for the path's own loss raises
/// the tolerance, and would feed on itself without a bound.
const LASTING_LOSS: f64 = 0.04;
const OFFER_LOSS_MARGIN: f64 = 2.0;
/// Slowing down ends heavy loss sooner than this, unless other ports take what we give up.
const HEAVY_LOSS_SECONDS: f64 = 0.7;
const LOSS_MEMORY_PACKETS: f64 = 64.0;
/// No more than this multiple of heavy loss is remembered, or one burst would seem to last.
const MOST_REMEMBERED_LOSS: f64 = 1.5;
/// The path's own loss is tolerated with this margin, since it is only an estimate.
const RANDOM_LOSS_MARGIN: f64 = 1.5;
const RANDOM_LOSS_MEMORY_PACKETS: f64 = 2048.0;
/// The estimate starts as if this many packets had come without loss.
const RANDOM_LOSS_PRIOR_PACKETS: f64 = 128.0;
/// Tolerance that goes unused is saved for this many packets, because losses come unevenly.
const LOSS_BUDGET_PACKETS: f64 = 64.0;

/// What one measurement interval says about the path. Rates are in wire bytes a second.
pub struct CongestionSignal {
    pub seconds: f64,
    /// How many of its packets could have shown a loss.
    pub packets: f64,
    pub rate: f64,
    /// The rate of the fastest single transfer.
    pub fastest_rate: f64,
    /// The queue that even the luckiest packet met, as a multiple of the longest allowed.
    pub standing_queue: f64,
    /// Whether many packets have lately had to wait in some queue, and that is not a shallow one.
    pub busy: bool,
    /// Whether the bottleneck's buffer seems to hold only a few packets.
    pub shallow: bool,
    /// The packets lost beyond what is tolerated. It is negative if fewer were lost.
    pub excess_losses: f64,
    /// The fraction of packets that the path loses whatever the rate.
    pub random_loss: f64,
}

#[derive(Default)]
struct Interval {
    began: Time,
    last_packet_at: Time,
    packets: u32,
    bytes: usize,
    most_bytes_of_one_transfer: usize,
    losses: u32,
    /// Packets that could not have shown a loss, as no gap can come before them.
    blind_packets: u32,
    /// Packets whose delay is known.
    timed_packets: u32,
    delays: f64,
    least_delay: Minimum,
    least_full_size_delay: Minimum,
    most_delay_us: u32,
    /// The longest that a packet took, its time in the two hosts included.
    most_lateness_us: u32,
    /// The most that a packet gained on an earlier one.
    bunching_us: u32,
}

#[derive(Default)]
struct Minimum(Option<f64>);

impl Minimum {
    fn add(&mut self, value: f64) {
        self.0 = Some(self.0.map_or(value, |least| least.min(value)));
    }
}

/// A plain weighted mean at first, and an exponential one once it has `memory` of weight.
struct MovingAverage {
    value: f64,
    weight: f64,
    memory: f64,
}

impl MovingAverage {
    /// Starts as if it had been given 0 with this `weight`.
    fn new(weight: f64, memory: f64) -> MovingAverage {
        MovingAverage { value: 0.0, weight, memory }
    }

    fn add(&mut self, value: f64, weight: f64) {
        self.weight = (self.weight + weight).min(self.memory);
        self.value += (value - self.value) * weight / self.weight;
    }
}

/// Measures the path into one server. Delays are in seconds unless their names say otherwise.
pub struct PathMonitor {
    interval: Interval,
    /// The delay of a full-size packet that meets no queue, which is mostly its time on each link.
    base_delay: f64,
    /// The wait that our own port explains. It is no sign of a bottleneck further upstream.
    expected_wait: f64,
    largest_packet_bytes: f64,
    burst_bytes: f64,
    least_delay_of_burst: Minimum,
    /// The fraction of bursts that have waited.
    waited: MovingAverage,
    delay: MovingAverage,
    /// The same with the time in the two hosts.
    lateness: MovingAverage,
    /// How much the offers' delay varies, and the fraction of them that is lost.
    jitter: MovingAverage,
    offer_loss: MovingAverage,
    /// The loss of the last few packets, and the loss while the bottleneck is not busy.
    loss: MovingAverage,
    idle_loss: MovingAverage,
    /// How much longer loss has lately been heavy than it has not.
    heavy_seconds: f64,
    pub trial: LossTrial,
    /// A token bucket of losses that are tolerated.
    loss_budget: f64,
    bunching_us: u32,
    peak_delay_us: u32,
    peak_faded_at: Time,
}

impl PathMonitor {
    /// `link` is the port's rate, or infinity if that is not configured.
    pub fn new(link: f64) -> PathMonitor {
        // A packet crosses its writer's link and ours.
        let base_delay = 2.0 * LEAST_BURST_BYTES / link;
        PathMonitor {
            interval: Interval::default(),
            base_delay,
            expected_wait: 0.0,
            largest_packet_bytes: 0.0,
            burst_bytes: 0.0,
            least_delay_of_burst: Minimum::default(),
            waited: MovingAverage::new(0.0, WAITED_MEMORY_BURSTS),
            delay: MovingAverage::new(0.0, DELAY_MEMORY_PACKETS),
            lateness: MovingAverage::new(0.0, DELAY_MEMORY_PACKETS),
            jitter: MovingAverage::new(PRIOR_OFFERS, JITTER_MEMORY_OFFERS),
            offer_loss: MovingAverage::new(PRIOR_OFFERS, LOSS_MEMORY_OFFERS),
            loss: MovingAverage::new(LOSS_MEMORY_PACKETS, LOSS_MEMORY_PACKETS),
            idle_loss: MovingAverage::new(RANDOM_LOSS_PRIOR_PACKETS, RANDOM_LOSS_MEMORY_PACKETS),
            heavy_seconds: 0.0,
            trial: LossTrial::new(if link.is_finite() { base_delay } else { f64::INFINITY }),
            loss_budget: 0.0,
            bunching_us: 0,
            peak_delay_us: 0,
            peak_faded_at: Time::ZERO,
        }
    }

    /// The longest that data has lately queued.
    pub fn peak_delay(&self) -> Duration {
        let peak_us = self.peak_delay_us.max(self.interval.most_delay_us);
        Duration::from_micros(peak_us.into()).min(Duration::from_secs(1))
    }

    /// Notes an offer of an open transfer that skipped `lost` others, and whose delay was `jitter_us`
    /// from the transfer's base.
    pub fn on_offer(&mut self, jitter_us: u32, lost: u32) {
        self.jitter.add((f64::from(jitter_us) * 1e-6).min(MOST_JITTER_SECONDS), 1.0);
        self.offer_loss.add(f64::from(lost.min(MOST_LOSSES_IN_A_GAP)), 1.0);
    }

    pub fn expect_wait(&mut self, seconds: f64) {
        self.expected_wait = seconds;
    }

    /// Counts a packet that skipped `lost` others. Returns a signal if it began a new interval.
    pub fn on_packet(
        &mut self,
        now: Time,
        wire_bytes: usize,
        delay_us: Option<u32>,
        lost: u32,
    ) -> Option<CongestionSignal> {
        self.fade_peak_delay(now);
        // Packets that come in one batch stay in one interval, or its rate would be off by a batch.
        let Interval { began, last_packet_at, packets, .. } = self.interval;
        let complete = now > last_packet_at
            && packets >= INTERVAL_PACKETS
            && last_packet_at >= began + self.least_duration();
        let signal = complete.then(|| self.end_interval(last_packet_at));

        self.interval.last_packet_at = now;
        self.interval.packets += 1;
        self.interval.bytes += wire_bytes;
        self.interval.losses += lost.min(MOST_LOSSES_IN_A_GAP);
        self.largest_packet_bytes *= 1.0 - 1.0 / LARGEST_SIZE_MEMORY_PACKETS;
        self.largest_packet_bytes = self.largest_packet_bytes.max(wire_bytes as f64);
        if let Some(delay_us) = delay_us {
            self.interval.most_delay_us = self.interval.most_delay_us.max(delay_us);
            self.on_delay(wire_bytes as f64, f64::from(delay_us) * 1e-6);
        }
        signal
    }

    /// Notes that the last packet was a repair or a whole chunk. Counting these would make a path
    /// seem less lossy when it is idle, and so blame its loss on queues when it is busy.
    pub fn note_blind(&mut self) {
        self.interval.blind_packets += 1;
    }

    /// Notes that the last packet had been counted as lost, and was only overtaken.
    pub fn note_overtaken(&mut self) {
        match self.interval.losses.checked_sub(1) {
            Some(losses) => self.interval.losses = losses,
            None => self.loss_budget += 1.0,
        }
    }

    /// Notes how late the last packet was, for whatever reason.
    pub fn note_lateness(&mut self, lateness_us: u32) {
        self.lateness.add((f64::from(lateness_us) * 1e-6).min(LONGEST_SWITCH_DELAY_SECONDS), 1.0);
        let interval = &mut self.interval;
        interval.most_lateness_us = interval.most_lateness_us.max(lateness_us);
        interval.bunching_us = interval.bunching_us.max(interval.most_lateness_us - lateness_us);
    }

    /// Counts the last packet towards its transfer.
    pub fn attribute(&mut self, usage: &mut Usage, wire_bytes: usize) {
        let interval = &mut self.interval;
        if usage.interval != interval.began {
            *usage = Usage { interval: interval.began, bytes: 0 };
        }
        usage.bytes += wire_bytes;
        interval.most_bytes_of_one_transfer = interval.most_bytes_of_one_transfer.max(usage.bytes);
    }

    /// Lets time pass on a port that hears little.
    pub fn on_time(&mut self, now: Time) -> Option<CongestionSignal> {
        (now - self.interval.began > QUIET_INTERVAL).then(|| self.end_interval(now))
    }

    fn on_delay(&mut self, wire_bytes: f64, delay: f64) {
        if delay >= LONGEST_SWITCH_DELAY_SECONDS {
            return;
        }
        self.interval.timed_packets += 1;
        self.interval.delays += delay;
        self.delay.add(delay, 1.0);
        self.interval.least_delay.add(delay);
        if wire_bytes < FULL_SIZE * self.largest_packet_bytes {
            return;
        }
        self.interval.least_full_size_delay.add(delay);

        // The packets of a burst wait for each other however slow the pace is. So at a small MTU,
        // only the luckiest of each burst's worth says whether there was a queue.
        self.least_delay_of_burst.add(delay);
        self.burst_bytes += wire_bytes;
        if self.burst_bytes >= FULL_SIZE * LEAST_BURST_BYTES {
            self.burst_bytes = 0.0;
            let jitter = if self.is_jittery() { JITTER_MARGIN * self.jitter.value } else { 0.0 };
            let threshold = self.base_delay + self.expected_wait + WAIT_THRESHOLD_SECONDS + jitter;
            let waited = self.least_delay_of_burst.0.take().is_some_and(|least| least > threshold);
            self.waited.add(f64::from(u8::from(waited)), 1.0);
        }
    }

    /// Delay that comes and goes, as when some process on the way does not run, bunches packets up.
    /// An interval that outlasts it has a true rate, and a lucky packet unless a queue really stands.
    /// Delay that only grows is a queue, and must not put off the response to it.
    fn least_duration(&self) -> Duration {
        let bunching_us = self.bunching_us.max(self.interval.bunching_us);
        Duration::from_micros(2 * u64::from(bunching_us))
            .clamp(INTERVAL_BOUNDS.0, INTERVAL_BOUNDS.1)
    }

    /// The peak fades with time as well as with intervals, of which a quiet server has few. The
    /// delays of packets that waited out a freeze would otherwise hold back NACKs long afterwards.
    fn fade_peak_delay(&mut self, now: Time) {
        let idle = now - self.peak_faded_at;
        if idle >= PEAK_DELAY_HALF_LIFE {
            let halvings = idle.div_duration_f64(PEAK_DELAY_HALF_LIFE).min(31.0) as u32;
            self.peak_delay_us >>= halvings;
            self.interval.most_delay_us >>= halvings;
            self.peak_faded_at = now;
        }
    }

    fn end_interval(&mut self, now: Time) -> CongestionSignal {
        let next = Interval { began: now, last_packet_at: now, ..Interval::default() };
        let interval = std::mem::replace(&mut self.interval, next);
        let seconds = (now - interval.began).as_secs_f64();
        let rate = interval.bytes as f64 / seconds;

        let bunching_us = interval.bunching_us.min(INTERVAL_BOUNDS.1.as_micros() as u32);
        self.bunching_us = bunching_us.max(self.bunching_us - self.bunching_us / 4);
        self.peak_delay_us =
            interval.most_delay_us.max(self.peak_delay_us - self.peak_delay_us / 8);
        self.waited.weight *= (-seconds / WAITED_WEIGHT_SECONDS).exp();
        if interval.packets < INTERVAL_PACKETS {
            self.waited.value *= (-seconds / WAITED_MEMORY_SECONDS).exp();
        }

        let packets = f64::from(interval.packets - interval.blind_packets);
        let sample = Sample {
            seconds,
            bytes: interval.bytes as f64,
            packets,
            losses: interval.losses.into(),
            timed_packets: interval.timed_packets.into(),
            delays: interval.delays,
        };
        let losses = LossBounds {
            tolerated: RANDOM_LOSS_MARGIN * self.random_loss() + TOLERATED_LOSS_IF_BUSY,
            presumable: RANDOM_LOSS_MARGIN * self.most_presumed_loss(),
            of_offers: self.offer_loss.value,
        };
        self.trial.on_interval(&sample, &losses);
        self.update_heavy_loss(&sample);
        let waited = self.waited.value > BUSY_FRACTION;
        let shallow = self.heavy_seconds > HEAVY_LOSS_SECONDS
            || (!waited && self.trial.recent_loss() > self.heavy_loss());
        let busy = waited && !shallow;
        CongestionSignal {
            seconds,
            packets,
            rate,
            fastest_rate: interval.most_bytes_of_one_transfer as f64 / seconds,
            standing_queue: self.standing_queue(&interval, seconds, rate),
            busy,
            shallow,
            excess_losses: self.excess_losses(&interval, packets, busy, shallow),
            random_loss: self.random_loss(),
        }
    }

    /// Offers are not cleared of their time in the hosts, as data is. Either of the two that are
    /// compared may have waited there.
    fn is_jittery(&self) -> bool {
        let in_hosts = (self.lateness.value - self.delay.value).max(0.0);
        self.jitter.value - 2.0 * in_hosts > MOST_JITTER_PART * self.delay.value
    }

    fn most_presumed_loss(&self) -> f64 {
        LASTING_LOSS + OFFER_LOSS_MARGIN * self.offer_loss.value
    }

    /// Loss over this is much more than the offers suffer, or than a trial has shown to be the path's own.
    fn heavy_loss(&self) -> f64 {
        self.most_presumed_loss().max(self.trial.own_loss() + LASTING_LOSS)
    }

    fn update_heavy_loss(&mut self, sample: &Sample) {
        self.loss.add(sample.loss(), sample.packets.min(MOST_WEIGHT_PACKETS));
        self.loss.value = self.loss.value.min(MOST_REMEMBERED_LOSS * self.heavy_loss());
        let is_heavy = sample.packets > 0.0 && self.loss.value > self.heavy_loss();
        self.heavy_seconds += if is_heavy { sample.seconds } else { -sample.seconds };
        self.heavy_seconds = self.heavy_seconds.clamp(0.0, 2.0 * HEAVY_LOSS_SECONDS);
    }

    /// The path's own loss, as far as that is known without the help of delay. Offers are few, so
    /// they are believed only while the data's loss is not far lower.
    fn evident_loss(&self) -> f64 {
        self.offer_loss.value.min(OFFER_LOSS_MARGIN * self.loss.value).max(self.trial.own_loss())
    }

    fn random_loss(&self) -> f64 {
        self.idle_loss.value.min(self.most_presumed_loss()).max(self.evident_loss())
    }

    fn tolerated_loss(&self, busy: bool, shallow: bool) -> f64 {
        if shallow {
            return RANDOM_LOSS_MARGIN * self.evident_loss() + TOLERATED_LOSS_IF_SHALLOW;
        }
        RANDOM_LOSS_MARGIN * self.random_loss()
            + if busy { TOLERATED_LOSS_IF_BUSY } else { TOLERATED_LOSS_IF_IDLE }
    }

    /// Also updates the base delay.
    fn standing_queue(&mut self, interval: &Interval, seconds: f64, rate: f64) -> f64 {
        let Some(least) = interval.least_delay.0.filter(|_| interval.is_timed()) else {
            return 0.0;
        };
        let target = TARGET_QUEUE_BYTES / rate + TARGET_QUEUE_SECONDS;
        if let Some(delay) = interval.least_full_size_delay.0 {
            let rise = (seconds / BASE_DELAY_RISE_SECONDS).min(BASE_DELAY_GAIN);
            let gain = if delay < self.base_delay { BASE_DELAY_GAIN } else { rise };
            // The bound keeps a queue that lasts from becoming the base.
            self.base_delay = (self.base_delay + gain * (delay - self.base_delay)).min(target);
        }
        (least - self.base_delay) / target
    }

    /// Also updates the estimate of the path's own loss.
    fn excess_losses(
        &mut self,
        interval: &Interval,
        packets: f64,
        busy: bool,
        shallow: bool,
    ) -> f64 {
        let losses = f64::from(interval.losses);
        let tolerated = self.tolerated_loss(busy, shallow);
        if !busy && !shallow && interval.is_timed() && packets > 0.0 {
            self.idle_loss.add((losses / packets).min(1.0), packets.min(MOST_WEIGHT_PACKETS));
        }
        let balance = self.loss_budget + tolerated * packets - losses;
        self.loss_budget = balance.clamp(0.0, tolerated * LOSS_BUDGET_PACKETS);
        self.loss_budget - balance
    }
}

impl Interval {
    /// Whether its delays say anything. A single late packet does not.
    fn is_timed(&self) -> bool {
        self.timed_packets > 1
    }
}
