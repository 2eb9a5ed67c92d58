//! The figures of one run. Waits and counts come from the history; traffic from the fabric.

mod axis;
mod chart;
mod page;
mod rebuilds;
mod summary;
mod timeline;
mod writes;

use std::collections::BTreeMap;

use chunkcast_check::{Call, Excuse, History, Judgement, Op, Outcome, Peak, Violation, judge};
use serde::Serialize;

pub use self::chart::Chart;
pub use self::page::Page;
pub use self::rebuilds::Rebuilds;
pub use self::timeline::{FaultMark, Sample, TICK_NS, Tick};
use self::writes::{Frame, Writes};
use crate::{Host, MILLISECOND, Nanos, Workload, nanos, seconds};

/// How many violations a report spells out. `chunkcast check` lists them all.
const MAX_VIOLATIONS_SHOWN: usize = 20;

/// What a history cannot tell. `None` is a figure that the fabric cannot know.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measured {
    pub fabric: String,
    pub transport: String,
    /// Sent by all writers.
    pub writer_bytes: Option<u64>,
    /// Written to chunk files by all servers.
    pub disk_bytes: Option<u64>,
    pub lossy_transfers: Option<u64>,
    pub lost_bytes: Option<u64>,
    pub nack_packets: Option<u64>,
    pub repair_bytes: Option<u64>,
    pub injected_drops: Option<u64>,
    pub overflow_drops: Option<u64>,
    pub host_drops: Option<u64>,
    pub narrowed_share: Option<f64>,
    /// Writes that were told `busy`. A history lacks those that the client then tried again.
    pub told_busy: u64,
    pub decisions_per_batch: Option<f64>,
    /// Control datagrams and stream messages that any node sent, for each chunk placed. A multicast
    /// counts once.
    pub messages_per_decision: Option<f64>,
    pub elections: Option<u64>,
    pub rebuilds: Rebuilds,
    /// Used by writers and servers during the load.
    pub cpu_s: Option<f64>,
    pub cores_busy: Option<CoresBusy>,
    pub server_rss_mib_max: Option<f64>,
    /// The most that all servers' folders took at once during the load.
    pub disk_used_bytes_max: Option<u64>,
    /// The fabric's counters about every [`TICK_NS`], in order.
    pub samples: Vec<Sample>,
    /// What a reader of the figures should know, such as that the real disk was used.
    pub notes: Vec<String>,
}

/// The mean number of cores in use during the load: by all clients and servers together, and by the
/// busiest process of each kind. It shows whether the machine limited a figure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CoresBusy {
    pub all: f64,
    pub server: f64,
    pub writer: f64,
    pub reader: f64,
}

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The figures of one beamline's frames.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BeamlineReport {
    pub name: String,
    pub frames_lost: u64,
    pub goodput_mb_s: f64,
    pub ack_ms: Option<Percentiles>,
}

/// A frame is one ID. It is acknowledged when any write of that ID is, and it waits from when the
/// first was due, across refusals; one that is never acknowledged waits until it is refused as
/// retired, or else until the run ends.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub fabric: String,
    pub transport: String,
    pub seed: u64,
    /// False with `disk.discard`, whose figures say nothing of durability.
    pub durable: bool,
    /// How long the load lasted, warm-up included.
    pub load_s: f64,
    pub violations: u64,
    pub first_violations: Vec<Violation>,
    /// The refusals and stalls that the checker allowed, by their causes.
    pub excuses: Vec<Excuse>,
    pub offered: u64,
    pub acked: u64,
    pub frames_lost: u64,
    /// How many the log had at the end.
    pub records: Option<u64>,
    /// Writes, the workload's own retries and conflicts too, that never had a final answer.
    pub unsettled: u64,
    pub conflicts: u64,
    pub refused_busy: u64,
    pub refused_no_majority: u64,
    pub goodput_mb_s: f64,
    pub acked_per_s: f64,
    pub ack_ms: Option<Percentiles>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub beamlines: Vec<BeamlineReport>,
    pub reads: u64,
    pub reads_not_found: u64,
    pub reads_refused: u64,
    pub read_ms: Option<Percentiles>,
    /// What all readers got and checked between the warm-up and the end of the load.
    pub read_mb_s: Option<f64>,
    pub longest_stall_ms: f64,
    /// From the end of the last fault, or the start of a load that had none, until no open write
    /// was ever again more than 500 ms overdue. `None` if the run ended with such a write open.
    pub catch_up_s: Option<f64>,
    /// Jain's index of the writers' goodput: 1 if all are equal, 1/n if one has it all.
    pub writer_fairness: Option<f64>,
    pub writer_bytes_per_byte: Option<f64>,
    pub disk_bytes_per_byte: Option<f64>,
    pub lossy_transfers: Option<u64>,
    pub lost_bytes: Option<u64>,
    pub nack_packets: Option<u64>,
    pub repair_bytes: Option<u64>,
    pub injected_drops: Option<u64>,
    pub overflow_drops: Option<u64>,
    pub host_drops: Option<u64>,
    pub rate_over_bound: Option<f64>,
    pub narrowed_share: Option<f64>,
    pub decisions_per_batch: Option<f64>,
    pub messages_per_decision: Option<f64>,
    pub elections: Option<u64>,
    /// While lost copies were being rebuilt during the load, taking each to be of the mean size.
    pub rebuild_mb_s: Option<f64>,
    /// The most chunks that had one copy left, and how many of them a second got another.
    pub last_copies_max: Option<u64>,
    pub last_copies_per_s: Option<f64>,
    pub cpu_s_per_gb: Option<f64>,
    /// Used by writers and servers, for each acknowledgement.
    pub cpu_us_per_write: Option<f64>,
    pub cores_busy: Option<CoresBusy>,
    pub server_rss_mib_max: Option<f64>,
    /// The acknowledged payload of the runs that were retired.
    pub retired_gb: f64,
    /// The chunks that the operator read back before it retired their runs.
    pub checked_before_retiring: u64,
    pub disk_used_gb_max: Option<f64>,
    pub readback_mb_s: Option<f64>,
    pub notes: Vec<String>,
    pub timeline: Vec<Tick>,
}

impl Report {
    /// Checks the history and works out the figures.
    pub fn new(workload: &Workload, history: &History, measured: &Measured) -> Report {
        let Judgement { mut violations, excuses, unchecked } = judge(history);
        let writes = Writes::of(history);
        let (warm, end) = (nanos(workload.warmup_s), writes.load_end(workload));
        let frames = || writes.frames.iter();
        let counted = || frames().filter(|frame| frame.acked && (warm..=end).contains(&frame.end));
        let per_s = |amount: u64| ratio(amount as f64, seconds(end.saturating_sub(warm)));
        let per_byte = |bytes: Option<u64>| ratio(bytes? as f64, writes.bytes as f64);
        let acked_gb = bytes(frames().filter(|frame| frame.acked)) as f64 / 1e9;
        let lost = |frame: &&Frame| !frame.acked || frame.wait() > nanos(workload.buffer_s);
        let puts = history.ops.iter().filter(|op| matches!(op.call, Call::Put(_)));
        let gets =
            history.ops.iter().filter(|op| op.call == Call::Get && op.host != Host::Conductor);
        let read_waits = gets.clone().filter(|op| op.due_ns >= warm);
        let beamlines = workload.beamlines.iter().map(|beamline| {
            let is_own = |frame: &&Frame| workload.beamline_of(frame.host) == Some(beamline);
            let timed = frames().filter(is_own).filter(|frame| frame.due >= warm);
            BeamlineReport {
                name: beamline.name.clone(),
                frames_lost: frames().filter(lost).filter(is_own).count() as u64,
                goodput_mb_s: per_s(bytes(counted().filter(is_own))).unwrap_or(0.0) / 1e6,
                ack_ms: Percentiles::of(timed.map(Frame::wait)),
            }
        });
        Report {
            beamlines: beamlines.collect(),
            fabric: measured.fabric.clone(),
            transport: measured.transport.clone(),
            seed: workload.seed,
            durable: !workload.disk.discard,
            load_s: seconds(end),
            violations: violations.len() as u64,
            first_violations: violations.drain(..).take(MAX_VIOLATIONS_SHOWN).collect(),
            excuses,
            offered: writes.frames.len() as u64,
            acked: frames().filter(|frame| frame.acked).count() as u64,
            frames_lost: frames().filter(lost).count() as u64,
            records: history.audit.as_ref().map(|audit| audit.records.len() as u64),
            unsettled: writes.unsettled,
            conflicts: count(puts.clone(), &[Outcome::Conflict]),
            refused_busy: count(puts.clone(), &[Outcome::Busy]).max(measured.told_busy),
            refused_no_majority: count(puts, &[Outcome::NoMajority]),
            goodput_mb_s: per_s(bytes(counted())).unwrap_or(0.0) / 1e6,
            acked_per_s: per_s(counted().count() as u64).unwrap_or(0.0),
            ack_ms: Percentiles::of(frames().filter(|frame| frame.due >= warm).map(Frame::wait)),
            reads: gets.clone().count() as u64,
            reads_not_found: count(gets.clone(), &[Outcome::NotFound]),
            read_mb_s: read_mb_s(workload, gets.clone()),
            reads_refused: count(gets, &[Outcome::Unavailable, Outcome::NoMajority, Outcome::Busy]),
            read_ms: Percentiles::of(read_waits.map(|op| op.return_ns.saturating_sub(op.due_ns))),
            longest_stall_ms: milliseconds(writes.longest_stall),
            catch_up_s: writes.catch_up(&history.faults).map(seconds),
            writer_fairness: fairness(workload, counted()),
            writer_bytes_per_byte: per_byte(measured.writer_bytes),
            disk_bytes_per_byte: per_byte(measured.disk_bytes),
            lossy_transfers: measured.lossy_transfers,
            lost_bytes: measured.lost_bytes,
            nack_packets: measured.nack_packets,
            repair_bytes: measured.repair_bytes,
            injected_drops: measured.injected_drops,
            overflow_drops: measured.overflow_drops,
            host_drops: measured.host_drops,
            rate_over_bound: history.peaks.iter().map(Peak::over_bound).reduce(f64::max),
            narrowed_share: measured.narrowed_share,
            decisions_per_batch: measured.decisions_per_batch,
            messages_per_decision: measured.messages_per_decision,
            elections: measured.elections,
            last_copies_max: measured.rebuilds.last_copies_max(),
            last_copies_per_s: measured.rebuilds.last_copies_per_s(),
            rebuild_mb_s: (measured.rebuilds.copies_per_s()).and_then(|per_s| {
                ratio(per_s * bytes(frames()) as f64 / 1e6, frames().len() as f64)
            }),
            cpu_s_per_gb: measured.cpu_s.and_then(|cpu_s| ratio(cpu_s, acked_gb)),
            cpu_us_per_write: (measured.cpu_s)
                .and_then(|cpu_s| ratio(cpu_s * 1e6, writes.acknowledgements as f64)),
            cores_busy: measured.cores_busy,
            server_rss_mib_max: measured.server_rss_mib_max,
            retired_gb: bytes(frames().filter(|frame| frame.acked && frame.retired)) as f64 / 1e9,
            checked_before_retiring: checked_before_retiring(history),
            disk_used_gb_max: measured.disk_used_bytes_max.map(|bytes| bytes as f64 / 1e9),
            readback_mb_s: readback_mb_s(history),
            notes: measured.notes.iter().cloned().chain(unchecked).collect(),
            timeline: timeline::of(workload, &writes.frames, &history.faults, &measured.samples),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a report holds only numbers, strings and lists")
    }
}

impl Percentiles {
    pub fn of(waits: impl Iterator<Item = Nanos>) -> Option<Percentiles> {
        let mut waits: Vec<Nanos> = waits.collect();
        waits.sort_unstable();
        let max = milliseconds(*waits.last()?);
        let at =
            |per_mille: usize| milliseconds(waits[(waits.len() * per_mille).div_ceil(1000) - 1]);
        Some(Percentiles { p50: at(500), p99: at(990), p999: at(999), max })
    }
}

fn milliseconds(span: Nanos) -> f64 {
    span as f64 / MILLISECOND as f64
}

fn ratio(above: f64, below: f64) -> Option<f64> {
    (below > 0.0).then(|| above / below)
}

fn bytes<'a>(frames: impl Iterator<Item = &'a Frame>) -> u64 {
    frames.map(|frame| u64::from(frame.size)).sum()
}

fn count<'a>(ops: impl Iterator<Item = &'a Op>, outcomes: &[Outcome]) -> u64 {
    ops.filter(|op| outcomes.contains(&op.outcome)).count() as u64
}

fn fairness<'a>(workload: &Workload, frames: impl Iterator<Item = &'a Frame>) -> Option<f64> {
    let mut by_writer = BTreeMap::<Host, f64>::new();
    for frame in frames {
        *by_writer.entry(frame.host).or_default() += f64::from(frame.size);
    }
    let squares: f64 = by_writer.values().map(|bytes| bytes * bytes).sum();
    ratio(by_writer.values().sum::<f64>().powi(2), f64::from(workload.writers.count) * squares)
}

fn checked_before_retiring(history: &History) -> u64 {
    let healed = history.healed_ns.unwrap_or(Nanos::MAX);
    let under_load = |op: &&Op| op.host == Host::Conductor && op.invoke_ns < healed;
    let reads = history.ops.iter().filter(under_load);
    reads.filter(|op| matches!(op.outcome, Outcome::Read(_))).count() as u64
}

/// Readers go on for the whole duration, even if the writers stop early.
fn read_mb_s<'a>(workload: &Workload, gets: impl Iterator<Item = &'a Op>) -> Option<f64> {
    let span = nanos(workload.warmup_s)..=workload.load_end_ns();
    let sizes = gets.filter(|op| span.contains(&op.return_ns)).filter_map(|op| match op.outcome {
        Outcome::Read(content) => Some(f64::from(content.size)),
        _ => None,
    });
    ratio(sizes.reduce(|sum, size| sum + size)? / 1e6, workload.duration_s - workload.warmup_s)
}

fn readback_mb_s(history: &History) -> Option<f64> {
    let healed = history.healed_ns?;
    let is_final = |op: &&Op| op.host == Host::Conductor && op.invoke_ns >= healed;
    let reads = history.ops.iter().filter(is_final).filter_map(|op| {
        let Outcome::Read(content) = op.outcome else { return None };
        Some((op.invoke_ns, op.return_ns, u64::from(content.size)))
    });
    let (start, end, bytes) = reads.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1), a.2 + b.2))?;
    ratio(bytes as f64 / 1e6, seconds(end.saturating_sub(start)))
}
