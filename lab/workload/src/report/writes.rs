//! Gathers a history's attempts into writes, and its writes into frames.

use std::collections::HashSet;

use chunkcast_check::{Call, Fault, History, Op, Outcome};

use crate::{Host, MILLISECOND, Nanos, Workload, nanos};

/// A write that is still open this long after it was due is part of a backlog.
const BACKLOG_AFTER: Nanos = 500 * MILLISECOND;

pub(super) struct Frame {
    pub host: Host,
    pub size: u32,
    pub due: Nanos,
    pub acked: bool,
    /// Whether its run was retired.
    pub retired: bool,
    /// When it was first acknowledged, or else given up.
    pub end: Nanos,
}

impl Frame {
    pub fn wait(&self) -> Nanos {
        self.end.saturating_sub(self.due)
    }
}

#[derive(Default)]
pub(super) struct Writes {
    pub frames: Vec<Frame>,
    /// Payload offered, with the workload's own retries and conflicts.
    pub bytes: u64,
    pub unsettled: u64,
    /// Those of the workload's own retries included.
    pub acknowledgements: u64,
    pub longest_stall: Nanos,
    /// When the last write that had been part of a backlog settled.
    backlog_end: Nanos,
    /// Whether a write was part of a backlog and never settled.
    backlog_remained: bool,
    /// When the last write was answered or given up.
    run_end: Nanos,
}

impl Writes {
    pub fn of(history: &History) -> Writes {
        let size = |op: &Op| if let Call::Put(content) = op.call { content.size } else { 0 };
        let acked = |op: &&&Op| matches!(op.outcome, Outcome::Acked(_));
        let is_load = |op: &&Op| matches!(op.call, Call::Put(_)) && op.host != Host::Conductor;
        let mut puts: Vec<&Op> = history.ops.iter().filter(is_load).collect();
        puts.sort_by_key(|op| (&op.id, op.due_ns, op.host));
        let run_end = puts.iter().map(|op| op.return_ns).max().unwrap_or(0);

        let retires = |op: &&Op| op.call == Call::Retire && op.outcome == Outcome::Retired;
        let retired_runs: HashSet<&str> =
            history.ops.iter().filter(retires).map(|op| &*op.id).collect();
        let is_retired =
            |id: &str| id.match_indices('/').any(|(slash, _)| retired_runs.contains(&id[..=slash]));

        let mut writes = Writes { run_end, ..Writes::default() };
        let mut changes = Vec::new();
        for of_id in puts.chunk_by(|a, b| a.id == b.id) {
            let ack = of_id.iter().filter(acked).min_by_key(|op| op.return_ns);
            let retired = of_id.iter().filter(|op| op.outcome == Outcome::Retired);
            let given_up = retired.map(|op| op.return_ns).min().unwrap_or(run_end);
            let (winner, end) = ack.map_or((of_id[0], given_up), |ack| (ack, ack.return_ns));
            writes.frames.push(Frame {
                host: winner.host,
                size: size(winner),
                due: of_id[0].due_ns,
                acked: ack.is_some(),
                retired: is_retired(&winner.id),
                end,
            });

            for attempts in of_id.chunk_by(|a, b| (a.due_ns, a.host) == (b.due_ns, b.host)) {
                let last = attempts.iter().find(|op| op.outcome.settles());
                writes.bytes += u64::from(size(attempts[0]));
                writes.unsettled += u64::from(last.is_none());
                writes.acknowledgements += u64::from(last.as_ref().is_some_and(acked));
                let ended = last.map_or(run_end, |last| last.return_ns);
                if ended.saturating_sub(attempts[0].due_ns) > BACKLOG_AFTER {
                    writes.backlog_end = writes.backlog_end.max(ended);
                    writes.backlog_remained |= last.is_none();
                }
                changes.push((attempts[0].due_ns, Change::Due));
                changes.push(match last {
                    Some(last) if acked(&last) => (last.return_ns, Change::Acked),
                    _ => (ended, Change::Ended),
                });
            }
        }
        writes.longest_stall = longest_stall(changes);
        writes
    }

    /// How long a backlog outlasted the last fault. A fault that was still in force when the writes
    /// ended, such as a server that stays dead, counts from its start.
    pub fn catch_up(&self, faults: &[Fault]) -> Option<Nanos> {
        let end = |fault: &Fault| {
            fault.end_ns.filter(|&end| end < self.run_end).unwrap_or(fault.start_ns)
        };
        let last_fault_end = faults.iter().map(end).max().unwrap_or(0);
        (!self.backlog_remained).then(|| self.backlog_end.saturating_sub(last_fault_end))
    }

    /// When the load ended: on time, or with the last frame of `stop_after_gb`.
    pub fn load_end(&self, workload: &Workload) -> Nanos {
        let quota = workload.writers.stop_after_gb * 1e9;
        let last_due = self.frames.iter().map(|frame| frame.due).max().unwrap_or(0);
        let stopped_early = quota > 0.0 && super::bytes(self.frames.iter()) as f64 >= quota;
        match stopped_early {
            true if last_due > nanos(workload.warmup_s) => last_due,
            // It was all due at once, so only the acknowledgements give it a length.
            true => self.frames.iter().map(|frame| frame.end).max().unwrap_or(0),
            false => workload.load_end_ns(),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Due,
    Acked,
    Ended,
}

/// The longest time with a write waiting and none acknowledged.
fn longest_stall(mut changes: Vec<(Nanos, Change)>) -> Nanos {
    changes.sort_unstable();
    let (mut waiting, mut since, mut longest) = (0i64, 0, 0);
    for (at, change) in changes {
        if waiting > 0 {
            longest = longest.max(at - since);
        }
        if waiting <= 0 || change == Change::Acked {
            since = at;
        }
        waiting += if change == Change::Due { 1 } else { -1 };
    }
    longest
}
