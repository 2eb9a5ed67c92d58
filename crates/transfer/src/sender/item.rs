//! One chunk that the caller has started, alone in its write or sharing it with others.

use bytes::Bytes;
use chunkcast_wire::{Chunk, Forecast, REPLICAS, Refusal, ServerId, Time, Verdict, Waiting};
use smallvec::SmallVec;

use super::api::{Notices, SenderEvent};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Undecided,
    /// Only its holders' verdicts are still of interest.
    Decided,
    /// The caller has finished it, or it has moved to a write of its own.
    Gone,
}

#[derive(Clone)]
pub struct Item {
    pub token: u64,
    pub chunk: Chunk,
    pub bytes: Bytes,
    pub fate: Fate,
    pub started_at: Time,
    /// It has left a write, and joins no batch again.
    pub goes_alone: bool,
    pub deadline: Time,
    verdicts: SmallVec<[(ServerId, Verdict); REPLICAS]>,
    refusal: Option<Refusal>,
    told_busy: bool,
}

impl Item {
    pub fn new(now: Time, token: u64, chunk: Chunk, bytes: Bytes, deadline: Time) -> Item {
        assert_eq!(chunk.size as usize, bytes.len(), "a chunk describes its own bytes");
        Item {
            token,
            chunk,
            bytes,
            fate: Fate::Undecided,
            started_at: now,
            goes_alone: false,
            deadline,
            verdicts: SmallVec::new(),
            refusal: None,
            told_busy: false,
        }
    }

    pub fn to_go_alone(&self) -> Item {
        Item { goes_alone: true, ..self.clone() }
    }

    pub fn is_too_late(&self, now: Time, forecast: &Forecast) -> bool {
        let work = Waiting { bytes: self.bytes.len(), deadline: self.deadline };
        forecast.is_hopeless(now, work, now - self.started_at)
    }

    pub fn on_refusal(&mut self, refusal: Refusal, notices: &mut Notices) {
        if self.fate == Fate::Undecided && self.refusal.replace(refusal) != Some(refusal) {
            if refusal == Refusal::Busy && !std::mem::replace(&mut self.told_busy, true) {
                notices.counters.told_busy += 1;
            }
            notices.events.push_back(SenderEvent::Refused { token: self.token, refusal });
        }
    }

    /// Passes the verdict on to the caller, unless that has heard it from this server already.
    pub fn on_verdict(&mut self, by: ServerId, verdict: Verdict, notices: &mut Notices) {
        if self.fate == Fate::Gone || self.verdicts.contains(&(by, verdict)) {
            return;
        }
        self.verdicts.retain(|(server, _)| *server != by);
        self.verdicts.push((by, verdict));
        notices.events.push_back(SenderEvent::Decided { token: self.token, by, verdict });
        if !matches!(verdict, Verdict::Short(_)) {
            self.fate = Fate::Decided;
        }
    }

    pub fn awaits_verdict_of(&self, server: ServerId) -> bool {
        self.fate != Fate::Gone && self.verdicts.iter().all(|&(by, _)| by != server)
    }

    /// Whether all that the log has said is that the chunk is committed but short of copies.
    pub fn is_short(&self) -> bool {
        self.fate == Fate::Undecided && !self.verdicts.is_empty()
    }
}
