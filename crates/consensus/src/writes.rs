//! Group commit: one write is out at a time, and the next takes all that gathered meanwhile.

use std::time::Duration;

use chunkcast_wire::{ServerId, Time};

use crate::log::{Log, LogId};
use crate::message::{Body, PeerMessage};
use crate::segments::{HardState, Record, Work};

/// Beyond this, answers that wait for a write are dropped, as the network might have done.
const MAX_HELD_MESSAGES: usize = 1024;

type Held = Vec<(ServerId, PeerMessage)>;

pub(crate) struct Writes {
    /// The term and vote of the newest write, and of the newest that has finished.
    written: (u64, u64),
    durable: (u64, u64),
    /// The log has changed after this index since the newest write.
    changed_after: Option<u64>,
    held: Held,
    out: Option<OutstandingWrite>,
    /// How long the last two writes took.
    latencies: [Duration; 2],
}

struct OutstandingWrite {
    since: Time,
    last: LogId,
    held: Held,
}

impl Writes {
    pub fn new(on_disk: HardState) -> Writes {
        let durable = (on_disk.term, on_disk.vote);
        let latencies = [Duration::ZERO; 2];
        Writes {
            written: durable,
            durable,
            changed_after: None,
            held: vec![],
            out: None,
            latencies,
        }
    }

    pub fn log_changed_after(&mut self, index: u64) {
        self.changed_after = Some(self.changed_after.map_or(index, |old| old.min(index)));
    }

    pub fn vote_is_durable(&self, state: HardState) -> bool {
        self.durable == (state.term, state.vote)
    }

    /// What the next write is likely to take. One long write is no guide: the disk may have hung.
    pub fn latency(&self) -> Duration {
        self.latencies[0].min(self.latencies[1])
    }

    /// For how long the write that is out has been so.
    pub fn waited(&self, now: Time) -> Duration {
        self.out.as_ref().map_or(Duration::ZERO, |out| now - out.since)
    }

    fn is_due(&self, state: HardState) -> bool {
        self.changed_after.is_some() || self.written != (state.term, state.vote)
    }

    /// Holds a message until `state` and the present log are durable. Returns it if they are.
    pub fn hold(
        &mut self,
        state: HardState,
        to: ServerId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        let held = match (self.is_due(state), &mut self.out) {
            (true, _) => &mut self.held,
            (false, Some(out)) => &mut out.held,
            (false, None) => return Some(message),
        };
        if held.last().is_some_and(|(_, older)| supersedes(&message, older)) {
            held.pop();
        }
        if held.len() < MAX_HELD_MESSAGES {
            held.push((to, message));
        }
        None
    }

    pub fn start(&mut self, now: Time, state: HardState, log: &Log, whole: bool) -> Option<Work> {
        if self.out.is_some() || !self.is_due(state) {
            return None;
        }
        // Below the base only if a snapshot has replaced the log since.
        let index = self.changed_after.take().unwrap_or(log.last().index);
        let after = log.mark(index).or(log.mark(log.base().index)).expect("it has a base");
        let entries = log.entries_after(after.id.index).cloned().collect();
        self.written = (state.term, state.vote);
        let held = std::mem::take(&mut self.held);
        self.out = Some(OutstandingWrite { since: now, last: log.last(), held });
        Some(Work { record: Record { state, after, entries }, trim: log.base().index, whole })
    }

    /// Returns the last entry that the write covered, and the messages that waited for it.
    pub fn finish(&mut self, now: Time) -> Option<(LogId, Held)> {
        let out = self.out.take()?;
        self.durable = self.written;
        self.latencies = [self.latencies[1], now - out.since];
        Some((out.last, out.held))
    }
}

fn supersedes(newer: &PeerMessage, older: &PeerMessage) -> bool {
    let (Body::Appended { epoch, index, .. }, Body::Appended { epoch: was, index: had, .. }) =
        (&newer.body, &older.body)
    else {
        return false;
    };
    (newer.to, newer.term, epoch) == (older.to, older.term, was) && index >= had
}
