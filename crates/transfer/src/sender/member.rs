//! One server's part in one transfer, as the writer sees it.

use std::time::Duration;

use chunkcast_wire::{Progress, Refusal, ServerId, Stage, Status, Time, Verdict};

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
            Progress::Receiving { .. } => Step::Receiving,
            Progress::Writing => Step::Writing,
            Progress::Reached(Stage::Stored) => Step::Stored,
            Progress::Reached(Stage::Counted) => Step::Counted,
            Progress::Reached(Stage::Decided(_) | Stage::Failed(_)) => Step::Ended,
        }
    }
}

/// A request for a status that has not been met.
#[derive(Clone, Copy)]
pub struct Question {
    pub since: Time,
    pub serial: u32,
    pub tries: u32,
}

pub struct Member {
    pub server: ServerId,
    pub keep: bool,
    /// Out of the pace set: data is sent without regard to its credit.
    pub lagging: bool,
    /// Promoted for want of a better, so it stays in the pace set however slow it is.
    pub needed: bool,
    pub silent: bool,
    /// When it last starved as a keeper. The later that was, the later it is promoted again.
    pub starved_at: Option<Time>,
    /// Much slower at its present step than the other keepers were.
    pub late: bool,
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
    pub limit: u32,
    pub verdict: Option<Verdict>,
    serial: u32,
}

impl Member {
    pub fn new(now: Time, server: ServerId, keep: bool, prefix: u32) -> Member {
        Member {
            server,
            keep,
            lagging: false,
            needed: false,
            silent: false,
            starved_at: None,
            late: false,
            cut_off: false,
            question: None,
            step: Step::Receiving,
            step_since: now,
            took: Default::default(),
            have: 0,
            gained_at: now,
            limit: prefix,
            verdict: None,
            serial: 0,
        }
    }

    /// Whether we rely on it for one of the three copies.
    pub fn counts(&self) -> bool {
        self.keep && !self.silent && !self.late && !self.cut_off
    }

    pub fn is_paced(&self) -> bool {
        !self.lagging && !self.silent
    }

    /// Whether a keeper has more to tell. A chunk that is short of copies may yet become whole.
    pub fn is_awaited(&self) -> bool {
        self.keep && matches!(self.verdict, None | Some(Verdict::Short(_)))
    }

    /// Returns whether the member has come further.
    pub fn on_status(&mut self, now: Time, status: &Status) -> bool {
        self.silent = false;
        self.cut_off = status.report.refusal == Some(Refusal::NoMajority);
        self.question.take_if(|question| status.serial >= question.serial);
        let step = Step::of(status.progress);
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
            self.late &= step < self.step;
            (self.step, self.step_since, self.have, self.verdict) = (step, now, 0, None);
        }
        match status.progress {
            Progress::Receiving { have, limit } => {
                self.gained_at = if have > self.have { now } else { self.gained_at };
                (self.have, self.limit) = (self.have.max(have), self.limit.max(limit));
            }
            progress => {
                // It may have finished just before we named another in its place.
                (self.keep, self.limit) = (true, u32::MAX);
                if let Progress::Reached(Stage::Decided(verdict)) = progress {
                    self.verdict = Some(verdict);
                }
            }
        }
        (self.step, self.have) > before
    }
}
