//! One server's part in one transfer, as the writer sees it.

use std::time::Duration;

use chunkcast_wire::{Progress, Refusal, Report, ServerId, Time, TransferStatus, Verdict};

use super::flight::Flight;
use super::timing::TRIES_FOR_SILENCE;

/// A member's progress without its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Receiving,
    Writing,
    Stored,
    Counted,
    Ended,
}

impl Step {
    fn of(progress: Progress) -> Step {
        match progress {
            Progress::Unknown | Progress::Receiving { .. } => Step::Receiving,
            Progress::Writing => Step::Writing,
            Progress::Stored => Step::Stored,
            Progress::Counted => Step::Counted,
            Progress::Decided | Progress::Failed(_) => Step::Ended,
        }
    }
}

/// A request for a status that has not been met.
#[derive(Clone, Copy)]
pub struct Question {
    pub since: Time,
    pub serial: u32,
    pub tries: u32,
    pub asked_at: Time,
}

pub struct Member {
    pub server: ServerId,
    pub keep: bool,
    pub silent: bool,
    /// When it was found slow or late. That holds until it finishes a step, or is promoted.
    pub slow_at: Option<Time>,
    /// Since when its port has been far slower than that of a member which is no further behind.
    pub straggles_since: Option<Time>,
    /// Since when it has lacked data, as a keeper, while a member whose port has room was far ahead.
    pub trails_since: Option<Time>,
    /// How often it has been promoted nonetheless, for want of a better.
    pub pardons: u32,
    /// It says that it cannot reach a majority of the voters.
    pub cut_off: bool,
    pub question: Option<Question>,
    pub step: Step,
    pub step_since: Time,
    /// How long it took over each step that it has finished.
    pub took: [Duration; Step::Ended as usize],
    pub have: u32,
    /// When `have` last rose.
    pub gained_at: Time,
    pub flight: Flight,
    /// Its verdict, if the transfer carries a single chunk.
    pub verdict: Option<Verdict>,
    /// When it last told of this transfer.
    pub heard_at: Option<Time>,
    /// It has said that it does not know the transfer, so only an offer can bring it further.
    pub needs_offer: bool,
    /// The newest offer that it has answered.
    pub serial: u32,
}

impl Member {
    pub fn new(now: Time, server: ServerId, keep: bool, window: Option<usize>) -> Member {
        Member {
            server,
            keep,
            silent: false,
            slow_at: None,
            straggles_since: None,
            trails_since: None,
            pardons: 0,
            cut_off: false,
            question: None,
            step: Step::Receiving,
            step_since: now,
            took: Default::default(),
            have: 0,
            gained_at: now,
            flight: Flight::new(window),
            verdict: None,
            heard_at: None,
            needs_offer: false,
            serial: 0,
        }
    }

    /// Whether we rely on it for one of the three copies.
    pub fn counts(&self) -> bool {
        self.keep && !self.silent && self.slow_at.is_none() && !self.cut_off
    }

    /// Whether it is in the pace set. A slow keeper is, until it has been replaced.
    pub fn is_paced(&self) -> bool {
        !self.silent && (self.keep || self.slow_at.is_none())
    }

    /// The factor on its time limits, so that members which are all slow do not take turns for ever.
    pub fn leniency(&self) -> u32 {
        1 << (2 * self.pardons).min(8)
    }

    /// Whether its window is full, and holds the data back.
    pub fn blocks(&self) -> bool {
        self.is_paced() && self.room() == 0
    }

    /// The wire bytes that it still lets go.
    pub fn room(&self) -> usize {
        if self.step == Step::Receiving { self.flight.room() } else { usize::MAX }
    }

    pub fn waits_its_turn(&self) -> bool {
        self.step == Step::Receiving && self.flight.waits_its_turn()
    }

    /// Whether a keeper has more to tell. A chunk that is short of copies may yet become whole.
    pub fn is_awaited(&self) -> bool {
        self.keep && (self.step != Step::Ended || matches!(self.verdict, Some(Verdict::Short(_))))
    }

    /// Whether it answers, can reach the log, and has not lost the transfer.
    pub fn is_in_touch(&self) -> bool {
        let answers = self.question.is_none_or(|question| question.tries < TRIES_FOR_SILENCE.0);
        let lacks_data =
            self.needs_offer || (self.step == Step::Receiving && self.heard_at.is_some());
        answers && !lacks_data && !self.silent && !self.cut_off
    }

    /// Whether the writer is waiting to hear from it.
    pub fn is_polled(&self) -> bool {
        !self.silent && (self.is_awaited() || self.question.is_some())
    }

    /// Notes that it has been sent a request for its status, with or after the offer `serial`.
    pub fn on_asked(&mut self, now: Time, serial: u32) {
        let first = Question { since: now, serial, tries: 0, asked_at: now };
        let question = self.question.get_or_insert(first);
        question.tries += 1;
        question.asked_at = now;
    }

    /// Returns whether the member has come further.
    pub fn on_status(
        &mut self,
        now: Time,
        status: &TransferStatus,
        report: &Report,
        own_queue: Duration,
    ) -> bool {
        self.silent = false;
        self.cut_off = report.refusal == Some(Refusal::NoMajority);
        self.needs_offer = status.progress == Progress::Unknown;
        if self.needs_offer {
            return false;
        }
        self.heard_at = Some(now);
        let step = Step::of(status.progress);
        // A member that has all the data has no use for the offers that it may have missed.
        self.question
            .take_if(|question| status.serial >= question.serial || step > Step::Receiving);
        // Going back is believed only in answer to a newer offer: then the server has restarted.
        if step != Step::Ended && (status.serial, step) < (self.serial, self.step) {
            return false;
        }
        self.serial = self.serial.max(status.serial);
        let before = (self.step, self.have);
        if step != self.step {
            if let Some(took) = self.took.get_mut(self.step as usize) {
                *took = now - self.step_since;
            }
            self.slow_at.take_if(|_| step > self.step);
            (self.step, self.step_since, self.have, self.verdict) = (step, now, 0, None);
        }
        match status.progress {
            Progress::Receiving { have, seen, window } => {
                if have > self.have {
                    (self.have, self.gained_at) = (have, now);
                }
                if window == 0 || self.flight.waits_its_turn() {
                    self.step_since = now;
                }
                self.flight.on_status(now, seen, window, report.echo, own_queue);
            }
            // It may have finished just before we named another in its place.
            _ => self.keep = true,
        }
        (self.step, self.have) > before || self.waits_its_turn()
    }
}
