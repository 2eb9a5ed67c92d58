//! Measuring how this server has fared in the last few seconds. Nothing that it does depends on that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_wire::{
    Body, Control, DiskClass, DiskNumber, DiskTime, Ingest, KeyFingerprint, Recent, Time, Transmit,
};

const WINDOW: Duration = Duration::from_secs(4);
/// A disk's time is the median of its last writes in this time. They are at least the second apart, or a
/// busy disk would be judged by its last few milliseconds.
const DISK_WINDOW: Duration = Duration::from_secs(3);
const DISK_SAMPLE_GAP: Duration = Duration::from_millis(200);
const MAX_DISK_SAMPLES: usize = 15;
/// The port is judged by so many of the last ticks at which writers used it. They soon avoid a slow one.
const PORT_SAMPLES: usize = 8;
/// A median of fewer samples could be one hiccup.
const FEWEST_SAMPLES: usize = 3;
/// A write that has taken so long is no hiccup, whatever the earlier ones took.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// Between two ticks, the reads of further keys are not counted by key.
const MAX_READERS: usize = 64;

/// The server's counts at a tick, and what it saw since the tick before.
#[derive(Default)]
struct Sample {
    at: Time,
    late: Duration,
    kept_chunks: u64,
    served_bytes: u64,
    ingest: Ingest,
    port_kb_s: Option<u32>,
    readers: BTreeMap<KeyFingerprint, u64>,
}

/// One write at a time is timed.
#[derive(Default)]
struct DiskSamples {
    class: DiskClass,
    open: Option<(u64, Time)>,
    done: VecDeque<(Time, Duration)>,
}

#[derive(Default)]
pub struct Gauges {
    /// The ticks of the window, and the one before.
    samples: VecDeque<Sample>,
    next: Sample,
    port_kb_s: VecDeque<(Time, u32)>,
    /// By the disk's number.
    disks: Vec<DiskSamples>,
}

fn median<T: Ord>(samples: impl Iterator<Item = T>) -> Option<T> {
    let mut samples = Vec::from_iter(samples);
    samples.sort_unstable();
    (samples.len() >= FEWEST_SAMPLES).then(|| samples.swap_remove((samples.len() - 1) / 2))
}

fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

impl DiskSamples {
    fn time(&self, now: Time, disk: DiskNumber) -> Option<DiskTime> {
        let done = self.done.iter().filter(|(at, _)| now - *at <= DISK_WINDOW).map(|it| it.1);
        let stuck = self.open.map(|(_, since)| now - since).filter(|&it| it >= STUCK_AFTER);
        // A disk that had many writes until its last one may have been shunned for that.
        let is_in_use = self.open.is_some() || now - self.done.back()?.0 < STUCK_AFTER;
        let usual = median(done).filter(|_| is_in_use).max(stuck);
        let write_us = micros(usual.or(self.done.back().map(|it| it.1))?);
        Some(DiskTime { disk, class: self.class, write_us, is_last_only: usual.is_none() })
    }
}

impl Gauges {
    pub fn new(classes: impl Iterator<Item = DiskClass>) -> Gauges {
        let disks = classes.map(|class| DiskSamples { class, ..DiskSamples::default() }).collect();
        Gauges { disks, ..Gauges::default() }
    }

    pub fn on_chunk_kept(&mut self) {
        self.next.kept_chunks += 1;
    }

    pub fn on_write_begun(&mut self, now: Time, disk: DiskNumber, tag: u64) {
        self.disks[usize::from(disk)].open.get_or_insert((tag, now));
    }

    /// For any job, though only the timed writes count.
    pub fn on_job_done(&mut self, now: Time, tag: u64) {
        for disk in &mut self.disks {
            let Some((_, since)) = disk.open.take_if(|it| it.0 == tag) else { continue };
            match disk.done.back_mut() {
                Some((at, took)) if now - *at < DISK_SAMPLE_GAP => *took = now - since,
                _ => disk.done.push_back((now, now - since)),
            }
            if disk.done.len() > MAX_DISK_SAMPLES {
                disk.done.pop_front();
            }
        }
    }

    pub fn on_read(&mut self, key: KeyFingerprint, bytes: usize) {
        if self.next.readers.len() < MAX_READERS || self.next.readers.contains_key(&key) {
            *self.next.readers.entry(key).or_default() += bytes as u64;
        }
    }

    /// Takes the port's capacity from what writers are told.
    pub fn on_sent(&mut self, transmits: &[Transmit]) {
        if let Some(Transmit { body: Body::Control(Control::Status(it)), .. }) = transmits.last() {
            let told = it.report.capacity_kb_s;
            self.next.port_kb_s = Some(self.next.port_kb_s.map_or(told, |least| least.min(told)));
        }
    }

    pub fn on_tick(&mut self, now: Time, due: Time, ingest: Ingest, served_bytes: u64) {
        let next = Sample { kept_chunks: self.next.kept_chunks, ..Sample::default() };
        let ended = std::mem::replace(&mut self.next, next);
        self.port_kb_s.extend(ended.port_kb_s.map(|it| (now, it)));
        if self.port_kb_s.len() > PORT_SAMPLES {
            self.port_kb_s.pop_front();
        }
        self.samples.push_back(Sample { at: now, late: now - due, ingest, served_bytes, ..ended });
        while self.samples.len() > FEWEST_SAMPLES + 1 && now - self.samples[1].at >= WINDOW {
            self.samples.pop_front();
        }
    }

    /// The second lowest of the last few, since one may be a hiccup. But writers may have turned away for one.
    fn port_kb_s(&self, now: Time) -> Option<u32> {
        let is_shunned = now - self.port_kb_s.back()?.0 >= STUCK_AFTER;
        let mut capacities = Vec::from_iter(self.port_kb_s.iter().map(|it| it.1));
        let last =
            capacities.iter().rev().take(FEWEST_SAMPLES).copied().min().filter(|_| is_shunned);
        capacities.sort_unstable();
        capacities.get(1).copied().into_iter().chain(last).min()
    }

    pub fn recent(
        &self,
        now: Time,
        disk_class: DiskClass,
        is_working: impl Fn(DiskNumber) -> bool,
    ) -> Recent {
        let Some((first, last)) = self.samples.front().zip(self.samples.back()) else {
            return Recent::default();
        };
        let window = || self.samples.iter().skip(1);
        let mut by_key = BTreeMap::<_, u64>::new();
        for (&key, bytes) in window().flat_map(|it| &it.readers) {
            *by_key.entry(key).or_default() += bytes;
        }
        let mut readers = Vec::from_iter(by_key);
        readers.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let working = (0..).zip(&self.disks).filter(|it| is_working(it.0));
        let times = working.filter_map(|(disk, it)| it.time(now, disk));
        let beyond_cycle = |it: &DiskTime| it.write_us.saturating_sub(micros(it.class.cycle()));
        let port_kb_s = self.port_kb_s(now);
        Recent {
            span_ms: micros(last.at - first.at) / 1000,
            kept_chunks: last.kept_chunks - first.kept_chunks,
            kept_bytes: last.ingest.kept_bytes - first.ingest.kept_bytes,
            served_bytes: last.served_bytes - first.served_bytes,
            pieces: last.ingest.pieces - first.ingest.pieces,
            nacks: last.ingest.nacks - first.ingest.nacks,
            late_us: median(window().map(|it| it.late)).map_or(0, micros),
            port_bytes_s: port_kb_s.filter(|&it| it < u32::MAX).map(|it| 1000 * u64::from(it)),
            disk_class,
            slowest_disk: times.clone().max_by_key(beyond_cycle),
            quickest_disk: times.min_by_key(|it| it.write_us),
            readers: std::array::from_fn(|rank| readers.get(rank).copied()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// Every 250 ms it ticks, and each of two disks begins a write. Their times are in milliseconds.
    fn run(gauges: &mut Gauges, ticks: std::ops::Range<u64>, late: u64, disks: [u64; 2]) -> Recent {
        for tick in ticks.clone() {
            let now = 250 * tick;
            gauges.on_read(KeyFingerprint(tick % 2), 1 + tick as usize % 2);
            gauges.on_tick(at(now + late), at(now), Ingest::default(), 0);
            for (disk, took) in (0..).zip(disks) {
                gauges.on_write_begun(at(now), disk, disk.into());
                gauges.on_job_done(at(now + took), disk.into());
            }
        }
        gauges.recent(at(250 * ticks.end), DiskClass::Flash, |_| true)
    }

    fn figures(recent: Recent) -> (u32, DiskNumber, u32) {
        let slowest = recent.slowest_disk.unwrap();
        (recent.late_us / 1000, slowest.disk, slowest.write_us / 1000)
    }

    #[test]
    fn one_hiccup_does_not_show_and_a_lasting_slowness_does_until_it_ends() {
        let gauges = &mut Gauges::new([DiskClass::Flash; 2].into_iter());
        assert_eq!(figures(run(gauges, 0..40, 0, [2, 1])), (0, 0, 2));
        assert_eq!(figures(run(gauges, 40..41, 200, [2, 20])), (0, 0, 2));
        assert_eq!(figures(run(gauges, 41..55, 100, [2, 200])), (100, 1, 200));
        let recent = run(gauges, 55..75, 0, [2, 1]);
        assert_eq!(figures(recent), (0, 0, 2));
        assert_eq!(
            recent.readers,
            [Some((KeyFingerprint(1), 16)), Some((KeyFingerprint(0), 8)), None]
        );
    }

    #[test]
    fn a_disk_that_never_answers_shows_although_it_has_finished_nothing_slowly() {
        let gauges = &mut Gauges::new([DiskClass::Flash; 2].into_iter());
        run(gauges, 0..8, 0, [2, 1]);
        gauges.on_write_begun(at(2000), 1, 99);
        assert_eq!(figures(run(gauges, 8..16, 0, [2, 1])), (0, 1, 2000));
    }
}
