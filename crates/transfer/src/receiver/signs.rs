//! What the delays and losses of arriving packets say about the path that they took.

use chunkcast_wire::Time;

use crate::LEAST_BURST_BYTES;

/// A queue is too long if even the luckiest packet of a sample waited for this many bytes, plus
/// this much time. A switch with 512 KiB for eight busy ports starts to drop at about twice that.
const QUEUE_BYTES: f64 = 20_000.0;
const QUEUE_SECONDS: f64 = 200e-6;
/// Loss is smoothed over this many packets, and is overflow if queues add this much to it.
const LOSS_PACKETS: f64 = 512.0;
const EXCESS_LOSS: f64 = 0.006;
/// The path's own loss is smoothed over this many packets, and forgotten over as many while a queue
/// lasts. A port that once took overflow for a bad cable would else never yield its part of an uplink.
const OWN_LOSS_PACKETS: f64 = 2048.0;
/// The most that one sample counts for, so that an outage does not pass for lasting loss.
const MOST_LOSS: f64 = 0.25;
/// Loss among fewer packets is taken to be among this many.
const LEAST_LOSS_PACKETS: f64 = 8.0;
const BASELINE_SECONDS: f64 = 1.0;

#[derive(Default)]
pub struct Sample {
    pub began: Time,
    pub last: Time,
    pub packets: u32,
    pub bytes: usize,
    /// Of any one packet.
    pub largest_bytes: usize,
    pub most_bytes_of_one: usize,
    pub lost: u32,
    /// Packets that could not have shown a loss, as no gap can come before them.
    pub blind: u32,
    /// How many packets have a known delay.
    pub timed: u32,
    pub total_delay_us: u64,
    pub least_delay_us: u32,
    /// The size of the packet that had the least delay.
    pub luckiest_bytes: usize,
    pub most_delay_us: u32,
    /// The longest that a packet took, its time in the two hosts included.
    pub most_lateness_us: u32,
    /// The most that a packet gained on an earlier one.
    pub bunching_us: u32,
}

impl Sample {
    pub fn new(began: Time) -> Sample {
        Sample { began, last: began, least_delay_us: u32::MAX, ..Sample::default() }
    }
}

/// What a sample says of the path.
pub struct Signs {
    /// Its standing queue, as a part of the longest allowed.
    pub fullness: f64,
    /// No delay shows that queue. Only heavy loss suggests it.
    pub guessed: bool,
    /// It lost packets to some buffer that is too short for a standing queue to show.
    pub overflowing: bool,
}

/// Tells queues from the path's own delay, and overflow from the path's own loss.
#[derive(Default)]
pub struct Baseline {
    /// Such as the time that a packet takes on each link.
    delay: f64,
    /// The size of the packets that have that delay.
    packet_bytes: f64,
    /// Loss in samples that met no queue. Slowing down would not cure it.
    loss: f64,
    unqueued_packets: f64,
    queued_loss: f64,
    /// Packets since the last sample that met no queue.
    queued_streak: f64,
    heavy_samples: u32,
    last_peak: f64,
    usual_peak: f64,
}

impl Baseline {
    /// Above `busy_rate`, the port itself is the likely place of any queue. A burst crosses the path
    /// at about `line_rate`.
    pub fn judge(
        &mut self,
        seconds: f64,
        busy_rate: f64,
        line_rate: f64,
        sample: &Sample,
    ) -> Signs {
        let rate = sample.bytes as f64 / seconds;
        let packets = f64::from(sample.packets - sample.blind);
        let loss = f64::from(sample.lost) / packets.max(LEAST_LOSS_PACKETS);
        // An outage shows in one sample. This is for a queue that the delays do not show.
        let heavy = loss > 0.125 + 2.0 * self.loss;
        self.heavy_samples = if heavy { self.heavy_samples.saturating_add(1) } else { 0 };
        let least_fullness = if self.heavy_samples >= 3 { 2.0 } else { 0.0 };
        if sample.timed < 2 {
            return Signs { fullness: least_fullness, guessed: true, overflowing: false };
        }

        let least = f64::from(sample.least_delay_us) * 1e-6;
        let step = if least < self.delay { 0.1 } else { (seconds / BASELINE_SECONDS).min(0.1) };
        let longest = QUEUE_BYTES / rate + QUEUE_SECONDS;
        self.delay = (self.delay + step * (least - self.delay)).min(longest);
        self.packet_bytes += step * (sample.luckiest_bytes as f64 - self.packet_bytes);
        let fullness = (least - self.delay) / longest;

        let queued = self.is_queued(sample, rate > busy_rate, line_rate);
        self.note_loss(loss.min(MOST_LOSS), packets.min(LOSS_PACKETS / 10.0), queued);
        let overflowing = queued && loss > 0.0 && self.queued_loss > 2.0 * self.loss + EXCESS_LOSS;
        Signs { fullness: fullness.max(least_fullness), guessed: fullness <= 1.0, overflowing }
    }

    /// Whether the sample's losses could be overflow. A busy port always has some queue, so there
    /// the ebbs stand in for no queue: a buffer overflows only at its peaks. Upstream that does not
    /// hold, as we see too few of its packets to tell when those are.
    fn is_queued(&mut self, sample: &Sample, port_is_busy: bool, line_rate: f64) -> bool {
        let mean = sample.total_delay_us as f64 * 1e-6 / f64::from(sample.timed);
        let peak = f64::from(sample.most_delay_us) * 1e-6 - self.delay;
        // A loss shows only when its transfer's next packet comes, which may be a sample later.
        let peak = peak.max(std::mem::replace(&mut self.last_peak, peak));
        self.usual_peak += (peak - self.usual_peak) / 16.0;
        let ebb = port_is_busy && peak < 0.9 * self.usual_peak;
        mean > 1.15 * self.delay + QUEUE_SECONDS + self.own_wait_bytes(sample) / line_rate && !ebb
    }

    /// What a packet waits for that no cut would shorten. Were it taken for a queue, no sample would
    /// be without one, and chance loss would cut the rate to the floor.
    fn own_wait_bytes(&self, sample: &Sample) -> f64 {
        let largest = sample.largest_bytes as f64;
        let rest_of_burst = (LEAST_BURST_BYTES - largest).max(0.0);
        // Where small chunks set the path's delay, full packets take longer on each of two links.
        rest_of_burst + 2.0 * (largest - 2.0 * self.packet_bytes).max(0.0)
    }

    fn note_loss(&mut self, loss: f64, packets: f64, queued: bool) {
        if queued {
            self.queued_loss += (loss - self.queued_loss) * packets / LOSS_PACKETS;
            self.queued_streak += packets;
            if self.queued_streak > LOSS_PACKETS / 4.0 {
                self.loss *= 1.0 - packets / OWN_LOSS_PACKETS;
            }
        } else {
            self.queued_streak = 0.0;
            // A plain mean at first: a bad cable should be known before it has cost many cuts.
            self.unqueued_packets = (self.unqueued_packets + packets).min(OWN_LOSS_PACKETS);
            self.loss += (loss - self.loss) * packets / self.unqueued_packets.max(64.0);
        }
    }
}
