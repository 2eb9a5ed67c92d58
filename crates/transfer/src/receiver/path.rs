//! How long one writer's packets queue on their way here.
//!
//! The two clocks differ by an unknown amount, so a packet's queueing is how much later it came, by its
//! stamp, than the quickest one of its kind. Control packets and data are measured apart: data takes
//! longer to cross each link, and switches may let control packets pass it.

use std::time::Duration;

use chunkcast_wire::{Pieces, REPLICAS, Stamp, Time};

use super::reordering::Reordering;
use super::skew::{MARK_GAP, Mark, WriterClock};
use super::spikes::Spikes;
use crate::fading::{Fading, blend};

/// Two clocks may differ in speed by this part beyond the skew that has shown.
const MOST_DRIFT: f64 = 100e-6;
/// Control packets that keep coming late show a clock that has moved, once this is how late they are and how
/// long that has lasted together. Until then they may be in a queue, which its writers will soon have drained.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// It takes about so many packets to find the floor of a busy path.
const FLOOR_PACKETS: f64 = 16.0;
/// Queueing counts as standing once it has lasted for about so many bursts.
const STANDING_BURSTS: f64 = 256.0;
/// The time to cross the links falls within the first of these many bytes, and rises within the second.
const CROSSING_BYTES: (f64, f64) = (256e3, 8e6);
/// A path has about so many links that count. This bound keeps a standing queue from passing for them.
const MOST_LINKS: f64 = 3.0;
/// A writer that has sent only shorter packets for this long is measured against those.
const PACKET_SIZE_LIFE: Duration = Duration::from_secs(1);

/// The difference of the clocks for a packet that meets no queue.
#[derive(Clone, Copy, Default)]
struct Floor(Option<Mark>);

impl Floor {
    /// How many microseconds `mark` is above the floor, which falls to it if it is below.
    fn measure(&mut self, mark: Mark, skew: f64) -> i32 {
        let floor = self.0.get_or_insert(mark);
        let late_us = mark.later_than(*floor, skew + MOST_DRIFT).max(0);
        // It is dated anew as often as the skew is estimated, which must not apply to the past.
        if late_us == 0 || mark.at - floor.at > MARK_GAP.1 {
            *floor = mark.earlier_by(late_us);
        }
        late_us
    }
}

#[derive(Default)]
pub struct Path {
    clock: WriterClock,
    control: Floor,
    latest_control: Option<Mark>,
    /// Since when control packets have been later than the writer's round trip explains.
    overdue_since: Option<Time>,
    /// By the number of servers that have passed the data on, as each adds a link to its way. With how many
    /// packets each floor is the least of.
    data: [(Floor, usize); REPLICAS],
    /// The size of the pieces that the data's floor holds for, and when the last of them came.
    longest_piece: (usize, Time),
    /// The latest burst, and how many microseconds its quickest packet queued.
    burst: Option<(Stamp, i32)>,
    /// The bytes of its first run, less one piece.
    company_bytes: usize,
    /// The seconds for which even the luckiest of the recent bursts queued.
    standing: f64,
    /// Of control packets, as the writer has measured it. Only offers tell it.
    round_trip_us: Option<i32>,
    /// The wire bytes a second that come from this writer.
    pub rate: Fading,
    pub spikes: Spikes,
    pub reordering: Reordering,
}

/// What one run shows of its path, in seconds.
pub struct Delays {
    /// Of the quickest packet of its burst. Packets also wait for each other, which is no congestion.
    pub queueing: f64,
    /// The bytes that came together with that packet, and so delayed it on each link.
    company_bytes: usize,
    /// The part of that which all recent bursts had. An error in the floor ends up here.
    pub standing: f64,
    /// How much later than a control packet it may have come.
    pub behind_control: f64,
    /// A control packet's usual round trip, plus what data takes longer when nothing queues.
    pub round_trip: Option<f64>,
    /// From 1 down to 0: how likely it is that no packet has yet found the queues empty.
    pub doubt: f64,
}

/// The seconds by which each further byte delays a run that meets no queue.
///
/// A run is timed when all of it has come, and the floor is that of a single packet. Behind a shallow
/// buffer the difference is as long as the whole queue.
#[derive(Default)]
pub struct Crossing(f64);

impl Crossing {
    /// The run's queueing without that delay, at a port that gets `rate` bytes a second.
    pub fn take_off(&mut self, delays: &Delays, rate: f64) -> f64 {
        let bytes = delays.company_bytes as f64;
        if bytes > 0.0 {
            let sample = (delays.queueing / bytes).min(MOST_LINKS / rate);
            let memory = if sample < self.0 { CROSSING_BYTES.0 } else { CROSSING_BYTES.1 };
            blend(&mut self.0, sample, bytes / memory);
        }
        (delays.queueing - self.0 * bytes).max(0.0)
    }
}

/// The run's time in the writer's host and in our socket, which is no queueing in the network.
pub fn in_hosts_us(run: &Pieces<'_>) -> u32 {
    run.held.by_writer_us.saturating_add(run.held.in_socket_us)
}

fn seconds(micros: i32) -> f64 {
    f64::from(micros) * 1e-6
}

impl Path {
    /// The part by which our clock is faster than the writer's.
    pub fn skew(&self) -> f64 {
        self.clock.skew
    }

    /// The stamp of the latest data, and when that came.
    pub fn latest_data(&self) -> Option<(Stamp, Time)> {
        self.burst.map(|(stamp, _)| (stamp, self.rate.changed_at))
    }

    /// By how much our clock is now ahead of the stamp of data that meets no queue, by way of so many `forwarders`.
    pub fn floor_us(&self, now: Time, forwarders: u8) -> Option<i32> {
        let floor = self.data[usize::from(forwarders)].0.0?;
        Some(Mark { at: now, offset_us: 0 }.later_than(floor, self.skew()).wrapping_neg())
    }

    /// Takes an offer or a poll, and returns for how many seconds it queued. The first shows nothing.
    pub fn on_control(
        &mut self,
        now: Time,
        stamp: Stamp,
        round_trip_us: Option<u32>,
    ) -> Option<f64> {
        let mark = Mark::new(now, stamp);
        self.clock.note(mark);
        self.round_trip_us = round_trip_us.and_then(|it| it.try_into().ok()).or(self.round_trip_us);
        let late_us = self.control.measure(mark, self.skew());
        // The round trip takes only one clock to measure, so it bounds how long a control packet can have queued.
        // But it is the writer's usual one, and knows nothing of a queue that has just grown at this port alone.
        let most_us = self.round_trip_us.unwrap_or(i32::MAX);
        self.overdue_since = (late_us > most_us).then(|| self.overdue_since.unwrap_or(now));
        let late = Duration::from_micros(late_us as u64);
        if self.overdue_since.take_if(|since| now - *since + late > LONGEST_QUEUE).is_some() {
            self.control = Floor(Some(mark.earlier_by(most_us)));
        }
        let early_us = self.latest_control.replace(mark)?.later_than(mark, self.skew());
        // One that sets a new floor shows how long the one before it had queued.
        Some(seconds(if late_us == 0 { early_us } else { late_us }.clamp(0, most_us)))
    }

    pub fn on_data(&mut self, now: Time, run: &Pieces<'_>) -> Delays {
        let mark = Mark::new(now, run.stamp).earlier_by(in_hosts_us(run) as i32);
        self.clock.note_wait(now, in_hosts_us(run));
        let (piece_bytes, skew) = (run.piece_bytes.min(run.bytes()), self.skew());
        let (longest, longest_at) = self.longest_piece;
        if piece_bytes > longest || (piece_bytes < longest && now - longest_at > PACKET_SIZE_LIFE) {
            (self.data, self.longest_piece.0) = (Default::default(), piece_bytes);
        }
        let way = usize::from(run.held.forwarders);
        let (mut floor, packets) = self.data[way];
        let mut late_us = floor.measure(mark, skew);
        // The same bound holds for the data, beyond what it is later than a control packet.
        if let (Some(latest), Some(round_trip_us)) = (self.latest_control, self.round_trip_us)
            && self.overdue_since.is_none()
        {
            let most_us = mark.later_than(latest, skew).max(0).saturating_add(round_trip_us);
            if late_us > most_us {
                (late_us, floor) = (most_us, Floor(Some(mark.earlier_by(most_us))));
            }
        }
        if piece_bytes == self.longest_piece.0 {
            (self.data[way], self.longest_piece.1) = ((floor, packets + run.indexes.len()), now);
        }
        self.burst.take_if(|(stamp, _)| *stamp != run.stamp);
        if self.burst.is_none() {
            self.company_bytes = run.bytes() - piece_bytes;
        }
        if self.burst.is_none() && piece_bytes == self.longest_piece.0 {
            let weight = if seconds(late_us) < self.standing { 1.0 } else { 1.0 / STANDING_BURSTS };
            blend(&mut self.standing, seconds(late_us), weight);
        }
        // Megabytes may share a stamp, and one late packet must not be held against them all.
        let least_us = self.burst.map_or(late_us, |(_, least_us)| least_us.min(late_us));
        self.burst = Some((run.stamp, least_us));
        let behind_us = self.control.0.map_or(0, |floor| mark.later_than(floor, skew).max(0));
        let crossing = seconds((behind_us - late_us).max(0));
        Delays {
            queueing: seconds(least_us),
            company_bytes: self.company_bytes,
            standing: self.standing,
            doubt: (-(self.data[way].1 as f64) / FLOOR_PACKETS).exp(),
            behind_control: seconds(behind_us),
            round_trip: self.round_trip_us.map(|it| seconds(it) + crossing),
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Data, Held, TransferId};

    use super::*;

    /// The milliseconds of queueing that data shows, after it and the offers have come `late_ms` late for so long.
    fn shown(late_ms: u64, for_ms: u64) -> u64 {
        let (mut path, at) = (Path::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        let mut deliver = |sent_ms: u64, late_ms: u64| {
            let (now, stamp) = (at(sent_ms + late_ms), Stamp::of(at(sent_ms)));
            path.on_control(now, stamp, Some(1000));
            let (transfer, held, payload) = (TransferId(1), Held::default(), &[0; 1000][..]);
            let data = Data { transfer, index: 0, repair: false, stamp, held, payload };
            (path.on_data(now, &data.into()).queueing * 1e3).round() as u64
        };
        (0..100).for_each(|ms| _ = deliver(ms, 0));
        (100..100 + for_ms).for_each(|ms| _ = deliver(ms, late_ms));
        deliver(100 + for_ms, late_ms)
    }

    #[test]
    fn a_queue_in_which_offers_wait_too_is_seen_and_a_clock_that_has_moved_is_followed() {
        assert_eq!([shown(80, 0), shown(80, 300)], [80, 80]);
        assert!(shown(80, 1000) <= 1 && shown(5000, 0) <= 1);
    }
}
