//! What the fabric saw. All bytes are whole IP packets, headers included.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::AddAssign;
use std::time::Duration;

use chunkcast_wire::{Time, TransferId};
use serde::{Deserialize, Serialize};

use crate::FaultId;

/// The step of the timeline, and the window of a writer's peak.
pub const TICK: Duration = Duration::from_millis(100);
/// An hour. Later traffic still counts in the total.
const TICKS_MAX: usize = 36_000;
/// How many of the latest lossy transfers are remembered, at least, so as to count each once.
const LOSSY_REMEMBERED: usize = 1 << 15;
/// Sends closer together than this share an entry, which bounds a window at 10,000 entries.
const PEAK_GRAIN: Duration = Duration::from_micros(10);

macro_rules! tally {
    ($($(#[$doc:meta])* $field:ident,)*) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Tally {
            $($(#[$doc])* pub $field: u64,)*
        }

        impl AddAssign for Tally {
            fn add_assign(&mut self, other: Tally) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

tally! {
    /// Sent from `writer:N` places, in datagrams and streams.
    writer_bytes,
    /// In datagrams, once for each receiver.
    delivered_bytes,
    /// As sent, once however many hear them.
    nack_packets,
    repair_bytes,
    /// Transfers that lost data at any member: once for each fault that hit them, and once for
    /// all other causes together.
    lossy_transfers,
    /// Their distinct packets lost, counted in the same way.
    lost_bytes,
    /// Packets lost or corrupted on purpose, by chance or by a fault.
    injected_drops,
    /// Packets that found a switch's buffer, or their own host's send queue, full.
    overflow_drops,
    /// Packets over the MTU.
    oversize_drops,
    /// Packets that the machine under a relay lost. The model itself has none.
    host_drops,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterTally {
    pub bytes: u64,
    /// The most handed to the network in any [`TICK`], wherever it starts.
    pub peak_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub total: Tally,
    /// By the N of `writer:N`.
    pub writers: BTreeMap<u16, WriterTally>,
    /// One entry for each [`TICK`] since the last reset, up to the last with any traffic.
    pub timeline: Vec<Tally>,
}

impl Counters {
    /// Adds another relay's. Peaks stay exact, as all that a writer sends crosses one relay.
    pub fn merge(&mut self, other: &Counters) {
        self.total += other.total;
        for (&writer, theirs) in &other.writers {
            let ours = self.writers.entry(writer).or_default();
            ours.bytes += theirs.bytes;
            ours.peak_bytes = ours.peak_bytes.max(theirs.peak_bytes);
        }
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Tally::default());
        for (ours, &theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            *ours += theirs;
        }
    }
}

/// A transfer, and the fault that hit it if one did.
type Mishap = (TransferId, Option<FaultId>);

/// Keeps [`Counters`], and the memory that peaks and distinct losses need.
#[derive(Default)]
pub(crate) struct Meter {
    pub counters: Counters,
    origin: Time,
    /// Datagrams, then streams. A relay may count a datagram long after it was sent, and in one
    /// window it would be lumped in with stream bytes of a later time.
    windows: BTreeMap<u16, [Window; 2]>,
    /// Lost indices, in two generations: the older is forgotten when the newer is full.
    lossy: [HashMap<Mishap, BTreeSet<u32>>; 2],
}

impl Meter {
    pub fn starting(origin: Time) -> Meter {
        Meter { origin, ..Meter::default() }
    }

    pub fn count(&mut self, at: Time, add: impl Fn(&mut Tally)) {
        add(&mut self.counters.total);
        let tick = (at.0.saturating_sub(self.origin.0) / TICK.as_nanos() as u64) as usize;
        if tick < TICKS_MAX {
            let timeline = &mut self.counters.timeline;
            timeline.resize(timeline.len().max(tick + 1), Tally::default());
            add(&mut timeline[tick]);
        }
    }

    pub fn writer_sent(&mut self, at: Time, writer: u16, bytes: u64) {
        let [datagrams, streams] = self.windows.entry(writer).or_default();
        let recent = datagrams.add(at, bytes) + streams.bytes_at(at);
        self.count_writer(at, writer, bytes, recent);
    }

    pub fn writer_streamed(&mut self, at: Time, writer: u16, bytes: u64) {
        let [datagrams, streams] = self.windows.entry(writer).or_default();
        let recent = streams.add(at, bytes) + datagrams.bytes_at(at);
        self.count_writer(at, writer, bytes, recent);
    }

    fn count_writer(&mut self, at: Time, writer: u16, bytes: u64, recent: u64) {
        self.count(at, |tally| tally.writer_bytes += bytes);
        let tally = self.counters.writers.entry(writer).or_default();
        tally.bytes += bytes;
        tally.peak_bytes = tally.peak_bytes.max(recent);
    }

    pub fn data_lost(
        &mut self,
        at: Time,
        transfer: TransferId,
        cause: Option<FaultId>,
        packets: impl Iterator<Item = (u32, u64)>,
    ) {
        if self.lossy[0].len() >= LOSSY_REMEMBERED {
            self.lossy[1] = std::mem::take(&mut self.lossy[0]);
        }
        let [newer, older] = &mut self.lossy;
        let key = (transfer, cause);
        let lost = newer.entry(key).or_insert_with(|| older.remove(&key).unwrap_or_default());
        let first = lost.is_empty();
        let bytes: u64 = packets.filter(|(index, _)| lost.insert(*index)).map(|(_, n)| n).sum();
        self.count(at, |tally| {
            tally.lossy_transfers += u64::from(first);
            tally.lost_bytes += bytes;
        });
    }
}

/// What one writer sent in the last [`TICK`].
#[derive(Default)]
struct Window {
    sends: VecDeque<(Time, u64)>,
    bytes: u64,
}

impl Window {
    fn bytes_at(&self, at: Time) -> u64 {
        let old = self.sends.iter().take_while(|(then, _)| at - *then >= TICK);
        self.bytes - old.map(|(_, bytes)| bytes).sum::<u64>()
    }

    fn add(&mut self, at: Time, bytes: u64) -> u64 {
        while let Some((_, old)) = self.sends.pop_front_if(|(then, _)| at - *then >= TICK) {
            self.bytes -= old;
        }
        match self.sends.back_mut() {
            Some((then, sum)) if at - *then < PEAK_GRAIN => *sum += bytes,
            _ => self.sends.push_back((at, bytes)),
        }
        self.bytes += bytes;
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Time {
        Time(ms * 1_000_000)
    }

    #[test]
    fn a_peak_that_straddles_two_ticks_is_seen() {
        let mut meter = Meter::default();
        for at in [0, 90, 110, 250] {
            meter.writer_sent(ms(at), 3, 1000 + at);
        }
        assert_eq!(meter.counters.writers[&3], WriterTally { bytes: 4450, peak_bytes: 2200 });
        let ticks: Vec<_> = meter.counters.timeline.iter().map(|t| t.writer_bytes).collect();
        assert_eq!(ticks, [2090, 1110, 1250]);
    }

    #[test]
    fn datagrams_that_are_counted_late_make_no_false_peak() {
        let mut meter = Meter::default();
        for at in 0..400 {
            if at == 200 {
                meter.writer_streamed(ms(250), 0, 7);
            }
            meter.writer_sent(ms(at), 0, 1000);
        }
        assert_eq!(meter.counters.writers[&0].peak_bytes, 100_007);
    }

    #[test]
    fn a_real_burst_shows_in_full_however_late_it_is_counted() {
        let mut meter = Meter::default();
        meter.writer_streamed(ms(900), 0, 7);
        (0..50).for_each(|at| meter.writer_sent(ms(at), 0, 10_000));
        meter.writer_sent(ms(10), 1, 3000);
        meter.writer_streamed(ms(60), 1, 4000);
        assert_eq!([0, 1].map(|it| meter.counters.writers[&it].peak_bytes), [500_007, 7000]);
    }

    #[test]
    fn merging_adds_counts_and_keeps_the_higher_peak() {
        let (mut a, mut b) = (Meter::default(), Meter::default());
        a.writer_sent(ms(0), 0, 10);
        b.writer_sent(ms(150), 0, 30);
        a.counters.merge(&b.counters);
        assert_eq!(a.counters.writers[&0], WriterTally { bytes: 40, peak_bytes: 30 });
        assert_eq!((a.counters.total.writer_bytes, a.counters.timeline.len()), (40, 2));
    }
}
