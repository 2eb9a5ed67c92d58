//! A run over time, in ticks of 100 ms.

use chunkcast_check::Fault;
use serde::Serialize;

use super::writes::Frame;
use super::{Percentiles, bytes};
use crate::{FaultKind, Host, MILLISECOND, Nanos, Workload, seconds};

pub const TICK_NS: Nanos = 100 * MILLISECOND;

/// The fabric's counters at one moment, as totals since the load began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    pub at_ns: Nanos,
    pub nack_packets: u64,
    pub injected_drops: u64,
    pub overflow_drops: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Tick {
    /// When the tick starts.
    pub at_s: f64,
    pub goodput_mb_s: f64,
    /// Of the frames acknowledged in this tick.
    pub ack_p99_ms: Option<f64>,
    pub nack_packets: Option<u64>,
    pub injected_drops: Option<u64>,
    pub overflow_drops: Option<u64>,
    /// Those that began in this tick.
    pub faults: Vec<FaultMark>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultMark {
    pub kind: FaultKind,
    pub targets: Vec<Host>,
    pub at_s: f64,
    pub until_s: Option<f64>,
    pub one_way: bool,
}

pub(super) fn of(
    workload: &Workload,
    frames: &[Frame],
    faults: &[Fault],
    samples: &[Sample],
) -> Vec<Tick> {
    let ends = frames.iter().map(|frame| frame.end).chain(faults.iter().map(|at| at.start_ns));
    let end = ends.max().unwrap_or(0).min(workload.drain_end_ns());
    let mut acked = vec![Vec::new(); (end / TICK_NS + 1) as usize];
    for frame in frames.iter().filter(|frame| frame.acked) {
        acked[(frame.end.min(end) / TICK_NS) as usize].push(frame);
    }
    // Samples come a little late, so each counts for the tick boundary that it is nearest to.
    let total_at = |at: Nanos| {
        let taken = samples.partition_point(|sample| sample.at_ns < at + TICK_NS / 2);
        samples[..taken].last().copied().unwrap_or_default()
    };
    let tick = |(number, frames): (u64, Vec<&Frame>)| {
        let span = number * TICK_NS..(number + 1) * TICK_NS;
        let (before, after) = (total_at(span.start), total_at(span.end));
        let rise = |counter: fn(Sample) -> u64| {
            (!samples.is_empty()).then(|| counter(after).saturating_sub(counter(before)))
        };
        Tick {
            at_s: seconds(span.start),
            goodput_mb_s: bytes(frames.iter().copied()) as f64 / 1e6 / seconds(TICK_NS),
            ack_p99_ms: Percentiles::of(frames.iter().map(|frame| frame.wait())).map(|ms| ms.p99),
            nack_packets: rise(|sample| sample.nack_packets),
            injected_drops: rise(|sample| sample.injected_drops),
            overflow_drops: rise(|sample| sample.overflow_drops),
            faults: faults.iter().filter(|at| span.contains(&at.start_ns)).map(mark).collect(),
        }
    };
    (0..).zip(acked).map(tick).collect()
}

fn mark(fault: &Fault) -> FaultMark {
    let (at_s, until_s) = (seconds(fault.start_ns), fault.end_ns.map(seconds));
    FaultMark {
        kind: fault.kind,
        targets: fault.targets.clone(),
        at_s,
        until_s,
        one_way: fault.one_way,
    }
}
