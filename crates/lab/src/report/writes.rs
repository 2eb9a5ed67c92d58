//! Gathers a history's attempts into writes, and its writes into frames.

use chunkcast_check::{Call, History, Op, Outcome};

use crate::{Host, Nanos, Workload, nanos};

pub(super) struct Frame {
    pub host: Host,
    pub size: u32,
    pub due: Nanos,
    pub acked: bool,
    /// When it was first acknowledged, or else given up.
    pub end: Nanos,
}

impl Frame {
    pub fn wait(&self) -> Nanos {
        self.end.saturating_sub(self.due)
    }
}

pub(super) struct Writes {
    pub frames: Vec<Frame>,
    /// Payload offered, with the workload's own retries and conflicts.
    pub bytes: u64,
    pub unsettled: u64,
    pub longest_stall: Nanos,
}

impl Writes {
    pub fn of(history: &History) -> Writes {
        let size = |op: &Op| if let Call::Put(content) = op.call { content.size } else { 0 };
        let acked = |op: &&&Op| matches!(op.outcome, Outcome::Acked(_));
        let is_load = |op: &&Op| matches!(op.call, Call::Put(_)) && op.host != Host::Conductor;
        let mut puts: Vec<&Op> = history.ops.iter().filter(is_load).collect();
        puts.sort_by_key(|op| (&op.id, op.due_ns, op.host));
        let run_end = puts.iter().map(|op| op.return_ns).max().unwrap_or(0);

        let mut writes = Writes { frames: Vec::new(), bytes: 0, unsettled: 0, longest_stall: 0 };
        let mut changes = Vec::new();
        for of_id in puts.chunk_by(|a, b| a.id == b.id) {
            let ack = of_id.iter().filter(acked).min_by_key(|op| op.return_ns);
            let (winner, end) = ack.map_or((of_id[0], run_end), |ack| (ack, ack.return_ns));
            let (host, due) = (winner.host, of_id[0].due_ns);
            writes.frames.push(Frame { host, size: size(winner), due, acked: ack.is_some(), end });

            for attempts in of_id.chunk_by(|a, b| (a.due_ns, a.host) == (b.due_ns, b.host)) {
                let last = attempts.iter().find(|op| op.outcome.settles());
                writes.bytes += u64::from(size(attempts[0]));
                writes.unsettled += u64::from(last.is_none());
                changes.push((attempts[0].due_ns, Change::Due));
                changes.push(match last {
                    Some(last) if acked(&last) => (last.return_ns, Change::Acked),
                    _ => (last.map_or(run_end, |last| last.return_ns), Change::Ended),
                });
            }
        }
        writes.longest_stall = longest_stall(changes);
        writes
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
