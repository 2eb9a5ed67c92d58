//! A worker's books, and its turns at the log. It does no I/O.
//!
//! A position that the worker holds is unread, or belongs to an open ticket, or else is done. Each turn
//! works the last kind out afresh, so it does not matter which earlier reports the log has taken.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{
    FeedPosition, Founding, GroupName, GroupReply, GroupRequest, Lease, MAX_CUTS, MAX_HELD_SPANS,
    Silence, Spans, Time, WorkerPatience, WorkerTurn,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use crate::callers::Caller;
use crate::callers::Callers;

pub const HEARTBEAT: Duration = chunkcast_wire::GROUP_HEARTBEAT;
/// An acknowledgement waits this long for a turn that is needed anyway.
const ACK_DELAY: Duration = Duration::from_millis(100);
/// The most deliveries that a worker has not acknowledged.
pub const MAX_OPEN_TICKETS: usize = 1 << 20;

pub struct Member {
    group: GroupName,
    rng: SmallRng,
    only_new: bool,
    /// The group is known not to need the positions below this.
    start: Option<FeedPosition>,
    /// The worker is expelled once it is silent for so many of another's heartbeats. While the log is out
    /// of reach there are none, so an outage expels nobody.
    patience_beats: u32,
    /// How many groups the log had forgotten when it last said so.
    forgotten: u64,
    life: Life,
    /// How often it has had to join anew.
    lives: u64,
    next_ticket: u64,
    /// No flush has said so yet.
    has_lost_deliveries: bool,
    /// How many lives have ended with such a loss.
    losses: u64,
    callers: Callers,
    is_leaving: bool,
}

/// From joining to being expelled.
#[derive(Default)]
struct Life {
    worker: u64,
    first_ticket: u64,
    /// How many have been answered.
    turns: u64,
    /// It is repeated unchanged until it is answered.
    sent: Option<WorkerTurn>,
    due_at: Option<Time>,
    founding: Option<Founding>,
    is_refused: bool,
    /// It has joined a group of chunks, and the log has yet to make that one of frames.
    is_renaming: bool,
    has_awaited_series: bool,
    held: Spans,
    unread: Spans,
    is_redelivery: bool,
    open: BTreeMap<u64, Range<FeedPosition>>,
    wish: Option<Vec<FeedPosition>>,
    /// The time and log index of the last heartbeats.
    beats: VecDeque<(Time, u64)>,
    expel_through: u64,
    silences: Vec<Silence>,
}

impl Life {
    /// The log has answered at this index.
    fn count_beat(&mut self, now: Time, index: u64, own_patience: u32, others: &[u32]) {
        // Replies to heartbeats come a little early as often as late.
        if self.beats.back().is_none_or(|last| now >= last.0 + HEARTBEAT * 19 / 20) {
            self.beats.push_back((now, index));
        }
        let longest = others.iter().copied().fold(own_patience, u32::max) as usize;
        self.beats.drain(..self.beats.len().saturating_sub(longest * 20 / 19 + 2));
        // All the beats of a busy worker are early, so the time must have passed too.
        let silence = |beats| {
            let mut earlier = self.beats.iter().rev().skip(beats as usize);
            let &(_, index) = earlier.find(|(at, _)| *at + HEARTBEAT * beats <= now)?;
            Some(Silence { index, beats })
        };
        self.expel_through = silence(own_patience).map_or(self.expel_through, |it| it.index);
        self.silences = others.iter().copied().filter_map(silence).collect();
    }
}

impl Member {
    pub fn new(group: GroupName, seed: u64, only_new: bool, patience: Duration) -> Member {
        let mut rng = SmallRng::seed_from_u64(seed);
        Member {
            group,
            life: Life { worker: rng.random(), ..Life::default() },
            rng,
            only_new,
            start: None,
            patience_beats: patience.div_duration_f64(HEARTBEAT).ceil() as u32,
            forgotten: 0,
            lives: 0,
            next_ticket: 0,
            has_lost_deliveries: false,
            losses: 0,
            callers: Callers::default(),
            is_leaving: false,
        }
    }

    /// To be asked before the first turn.
    pub fn outlook(&self) -> GroupRequest {
        GroupRequest::Outlook { group: self.group.clone(), patience_beats: self.patience_beats }
    }

    /// Its first turn expels those whose silence a voter has seen.
    pub fn prepare(&mut self, expel_through: u64, silences: Vec<Silence>) {
        (self.life.expel_through, self.life.silences) = (expel_through, silences);
    }

    /// The turn to send, or else when the next is due.
    pub fn turn(&mut self, now: Time) -> Result<GroupRequest, Time> {
        if let Some(due_at) = self.life.due_at.filter(|&at| now < at && self.life.sent.is_none()) {
            return Err(due_at);
        }
        let (done, life) = (self.done(), &mut self.life);
        let turn = life.sent.get_or_insert_with(|| {
            life.due_at = Some(now + HEARTBEAT);
            let mut last = 0;
            let distance = |cut| cut - std::mem::replace(&mut last, cut);
            WorkerTurn {
                worker: life.worker,
                number: life.turns,
                // A group that has lost its progress must not pass over anything.
                only_new: self.only_new && self.lives == 0,
                expel_through: life.expel_through,
                done: match life.turns {
                    0 => self.start.iter().map(|&start| 0..start).collect(),
                    _ => done.iter().take(MAX_HELD_SPANS).collect(),
                },
                takes_back: life.wish.is_some(),
                cuts: life.wish.take().into_iter().flatten().take(MAX_CUTS).map(distance).collect(),
                leaves: self.is_leaving,
            }
        });
        let patience =
            WorkerPatience { beats: self.patience_beats, silences: life.silences.clone() };
        let (group, turn) = (self.group.clone(), Box::new(turn.clone()));
        Ok(match turn.number {
            0 => GroupRequest::Join(group, turn, patience.into(), self.forgotten),
            _ => GroupRequest::PatientTurn(group, turn, patience.into()),
        })
    }

    /// To the last turn.
    pub fn on_reply(&mut self, now: Time, reply: GroupReply) {
        let life = &mut self.life;
        let Some(turn) = life.sent.take() else { return };
        let (index, other_patiences) = match reply {
            GroupReply::Lease(lease) if life.turns == 0 || lease.founding == life.founding => {
                let Lease {
                    founding,
                    index,
                    held,
                    granted,
                    is_redelivery,
                    other_patiences,
                    progress,
                } = *lease;
                self.start = Some(progress.start);
                life.has_awaited_series = progress.has_awaited_series;
                life.is_renaming &= !life.has_awaited_series;
                life.due_at.take_if(|_| life.is_renaming);
                if !granted.is_empty() {
                    (life.unread, life.is_redelivery) = (life.unread.with(&granted), is_redelivery);
                }
                (life.turns, life.founding, life.held) = (turn.number + 1, founding, held);
                if turn.done.len() < MAX_HELD_SPANS {
                    self.callers.on_logged(life.turns);
                }
                (index, other_patiences)
            }
            GroupReply::Full { index } => (index, Vec::new()),
            GroupReply::Outdated { forgotten } => {
                (self.forgotten, life.sent) = (forgotten, Some(turn));
                return;
            }
            _ => {
                if !turn.leaves && life.held != life.unread {
                    (self.has_lost_deliveries, self.losses) = (true, self.losses + 1);
                    self.callers.on_expelled();
                }
                self.callers.on_logged(u64::MAX);
                let (worker, first_ticket) = (self.rng.random(), self.next_ticket);
                self.life = Life { worker, first_ticket, ..Life::default() };
                self.lives += 1;
                return;
            }
        };
        life.is_refused = life.turns == 0;
        life.count_beat(now, index, self.patience_beats, &other_patiences);
    }

    /// Asks for returned positions, or else for those up to the first of these rising cuts that is free.
    pub fn take(&mut self, cuts: Vec<FeedPosition>) {
        (self.life.wish, self.life.due_at) = (Some(cuts), None);
    }

    /// Whether it is in the group, and has its answer to [`Self::take`].
    pub fn is_settled(&self) -> bool {
        let Life { turns, wish, sent, is_renaming, .. } = &self.life;
        *turns > 0
            && !is_renaming
            && wish.is_none()
            && !sent.as_ref().is_some_and(|it| it.takes_back)
    }

    pub fn is_refused(&self) -> bool {
        self.life.is_refused
    }

    /// When this rises, all that was held is lost, and positions may stand for other frames.
    pub fn lives(&self) -> u64 {
        self.lives
    }

    /// The next span to read, and whether another worker has held it.
    pub fn unread(&self) -> Option<(Range<FeedPosition>, bool)> {
        self.life.unread.iter().next().map(|span| (span, self.life.is_redelivery))
    }

    /// An unread span has frames at these positions, in order. Returns their tickets.
    pub fn on_read(&mut self, span: Range<FeedPosition>, frames: &[FeedPosition]) -> Range<u64> {
        self.life.unread = self.life.unread.without(&Spans::from_iter([span.clone()]));
        let first = self.next_ticket;
        // Each takes the empty positions after it too, so that neighbours stay one span.
        for (&start, &end) in frames.iter().zip(frames.iter().skip(1).chain([&span.end])) {
            self.life.open.insert(self.next_ticket, start..end.max(start + 1));
            self.next_ticket += 1;
        }
        first..self.next_ticket
    }

    /// A ticket that is not open is ignored.
    pub fn ack(&mut self, now: Time, caller: Caller, tickets: impl IntoIterator<Item = u64>) {
        self.callers.on_ack(caller, self.life.turns);
        for ticket in tickets {
            self.life.open.remove(&ticket);
            if ticket < self.life.first_ticket {
                self.has_lost_deliveries = true;
                self.callers.on_stale_ack(caller);
            }
        }
        self.life.due_at = self.life.due_at.min(Some(now + ACK_DELAY));
    }

    pub fn due_at(&self) -> Option<Time> {
        self.life.due_at
    }

    pub fn open_tickets(&self) -> usize {
        self.life.open.len()
    }

    /// Whether it can take no more until something is acknowledged.
    pub fn is_full(&self) -> bool {
        self.open_tickets() >= MAX_OPEN_TICKETS
            || self.life.held.len() >= MAX_HELD_SPANS && self.unfinished().len() >= MAX_HELD_SPANS
    }

    /// Whether the log has heard of these, which were [done](Self::done), or never will. If not, a turn
    /// is due at once.
    pub fn flush(&mut self, done: &Spans) -> bool {
        let is_flushed = self.has_lost_deliveries || self.life.held.without(done) == self.life.held;
        self.life.due_at.take_if(|_| !is_flushed && self.life.sent.is_none());
        is_flushed
    }

    /// Whether anything that it delivered has gone to others since the last call, or anything that this caller
    /// has acknowledged since its own.
    pub fn take_loss(&mut self, caller: Caller) -> bool {
        std::mem::take(&mut self.has_lost_deliveries) | self.callers.take_loss(caller)
    }

    /// When this rises, deliveries have gone to others.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    /// The run has become a series. The member keeps what it holds.
    pub fn turn_to_frames(&mut self) {
        self.group.of_series = true;
        (self.life.is_renaming, self.life.due_at) = (self.life.turns > 0, None);
    }

    /// Whether its group dealt chunks, and now deals frames.
    pub fn has_awaited_series(&self) -> bool {
        self.life.has_awaited_series
    }

    pub fn leave(&mut self) {
        (self.is_leaving, self.life.wish, self.life.due_at) = (true, None, None);
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    pub fn has_left(&self) -> bool {
        self.is_leaving && self.life.turns == 0
    }

    fn unfinished(&self) -> Spans {
        self.life.open.values().cloned().chain(self.life.unread.iter()).collect()
    }

    /// What the log has yet to hear of.
    pub fn done(&self) -> Spans {
        self.life.held.without(&self.unfinished())
    }
}
