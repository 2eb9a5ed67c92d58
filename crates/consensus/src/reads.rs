//! Linearizable reads, without raft-rs's ReadIndex.
//!
//! A voter batches its reads and asks the leader for an index. The leader answers with its commit
//! index once a majority has answered a heartbeat round that began after the question came. Rounds
//! are a counter on the leader, so a repeated question or a late answer confirms nothing.

use std::collections::VecDeque;

use chunkcast_wire::{SeatId, Time};

use crate::Position;
use crate::log::LogId;
use crate::message::Boot;
use crate::timing::Timing;

/// More reads than this fail at once.
const MAX_READS: usize = 1 << 18;
/// More questions than this are dropped, and asked again.
const MAX_QUESTIONS: usize = 1 << 12;

/// One voter's reads, until it has applied enough to answer them.
#[derive(Default)]
pub(crate) struct Reads {
    fresh: Vec<u64>,
    batches: VecDeque<Batch>,
    count: usize,
    numbered: u64,
    /// The newest question: the term it was put in, its batch, and when to repeat it.
    asked: (u64, u64),
    ask_at: Time,
}

struct Batch {
    number: u64,
    tokens: Vec<u64>,
    deadline: Time,
    /// The leader's last commit, which is of its own term.
    index: Option<LogId>,
}

impl Reads {
    /// Returns whether there was room.
    pub fn add(&mut self, token: u64) -> bool {
        let room = self.count < MAX_READS;
        if room {
            self.fresh.push(token);
            self.count += 1;
        }
        room
    }

    pub fn seal(&mut self, deadline: Time) {
        if !self.fresh.is_empty() {
            self.numbered += 1;
            let tokens = std::mem::take(&mut self.fresh);
            self.batches.push_back(Batch { number: self.numbered, tokens, deadline, index: None });
        }
    }

    /// The batch to ask the leader of `term` about now. Its answer serves all earlier ones too.
    pub fn due(&mut self, now: Time, term: u64, timing: &Timing) -> Option<u64> {
        let batch = self.unanswered()?;
        if self.asked == (term, batch) && now < self.ask_at {
            return None;
        }
        (self.asked, self.ask_at) = ((term, batch), now + timing.retry);
        Some(batch)
    }

    fn unanswered(&self) -> Option<u64> {
        self.batches.back().filter(|batch| batch.index.is_none()).map(|batch| batch.number)
    }

    pub fn on_index(&mut self, number: u64, index: LogId) {
        let open = self.batches.iter_mut().rev().take_while(|batch| batch.index.is_none());
        open.filter(|batch| batch.number <= number).for_each(|batch| batch.index = Some(index));
    }

    /// The index alone would not do, since a voter of another history may have applied as much.
    pub fn next_ready(&mut self, applied: &Position) -> Option<Vec<u64>> {
        let is_applied = |id: LogId| id.index <= applied.index && id.term <= applied.term;
        self.pop_if(|batch| batch.index.is_some_and(is_applied))
    }

    pub fn next_expired(&mut self, now: Time) -> Option<Vec<u64>> {
        self.pop_if(|batch| batch.deadline <= now)
    }

    fn pop_if(&mut self, test: impl Fn(&Batch) -> bool) -> Option<Vec<u64>> {
        let batch = self.batches.pop_front_if(|batch| test(batch))?;
        self.count -= batch.tokens.len();
        Some(batch.tokens)
    }

    pub fn wake_at(&self, has_leader: bool) -> Time {
        let deadline = self.batches.front().map_or(Time::NEVER, |batch| batch.deadline);
        if has_leader && self.unanswered().is_some() { deadline.min(self.ask_at) } else { deadline }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub from: SeatId,
    pub boot: Boot,
    pub batch: u64,
}

/// The leader's heartbeat rounds in one term, and the questions that wait for them.
#[derive(Default)]
pub(crate) struct Rounds {
    current: u64,
    waiting: VecDeque<(u64, Question)>,
}

impl Rounds {
    pub fn current(&self) -> u64 {
        self.current
    }

    pub fn begin(&mut self) {
        self.current += 1;
    }

    pub fn ask(&mut self, question: Question) {
        if self.waiting.len() < MAX_QUESTIONS {
            self.waiting.push_back((self.current + 1, question));
        }
    }

    /// Questions that come during a round share the next, which bounds the rounds under load.
    pub fn is_wanted(&self, confirmed: u64) -> bool {
        confirmed >= self.current && self.waiting.back().is_some_and(|(at, _)| *at > self.current)
    }

    pub fn next_confirmed(&mut self, confirmed: u64) -> Option<Question> {
        self.waiting.pop_front_if(|(round, _)| *round <= confirmed).map(|(_, question)| question)
    }
}
