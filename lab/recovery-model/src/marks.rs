//! Marks from before the last log. Their age ranks rival bytes, and voids nothing.
//!
//! Such a copy is kept, and its disk reports again once no younger mark can turn up.

use std::collections::BTreeSet;

use crate::Omit;
use crate::catalogue::What;
use crate::world::{Disks, Epoch, PER_RUN, World, bit, ids, say};

#[derive(Clone, Default)]
pub struct OldMarks {
    /// The ages and disks of the marks that await only their turn, and of those that await missing disks.
    due: BTreeSet<(Epoch, u8)>,
    blocked: BTreeSet<(Epoch, u8)>,
    /// The age whose turn it is, and whether every disk had reported when that began.
    turn: Option<(Epoch, bool)>,
}

impl OldMarks {
    pub fn are_under_way(&self) -> bool {
        self.turn.is_some() || !self.due.is_empty()
    }

    pub fn are_settled(&self) -> bool {
        !self.are_under_way() && self.blocked.is_empty()
    }

    pub fn keeps(&self, disk: u8) -> bool {
        self.due.iter().chain(&self.blocked).any(|it| it.1 == disk)
    }
}

pub enum Verdict {
    Adopt,
    Keep,
    /// The report cannot end before an entry is firm.
    Wait,
}

impl World {
    /// For a marked copy whose ID has no record.
    pub fn judge_mark(&mut self, l: usize, id: usize, mark: Epoch, disk: u8) -> Verdict {
        let (log, r) = (&self.logs[l], id / PER_RUN);
        let run = self.run(&log.catalogue, r);
        let sealed_in = run.count.map_or(0, |it| it.1);
        if self.omits(Omit::OldMarksAreKept) && mark < run.freed_in.max(sealed_in) {
            return Verdict::Keep;
        } else if log.catalogue[log.firm..].iter().any(|it| it.what.run() == Some(r)) {
            return Verdict::Wait;
        }
        if mark < log.follows {
            let turn = log.old_marks.turn;
            let has_no_hidden_rival = mark >= run.freed_in.max(sealed_in)
                || run.has_no_rivals
                || run.is_decided
                || self.is_whole(l, r)
                || turn.is_some_and(|it| it.1)
                || self.omits(Omit::OldMarksAwaitMissingDisks);
            let is_its_turn =
                turn.is_some_and(|it| it.0 <= mark) || self.omits(Omit::OldMarksTakeTurns);
            if !has_no_hidden_rival || !is_its_turn {
                let OldMarks { due, blocked, .. } = &mut self.logs[l].old_marks;
                if has_no_hidden_rival { due } else { blocked }.insert((mark, disk));
                return Verdict::Keep;
            }
        }
        if mark < sealed_in && !self.omits(Omit::OldMarksVoidCounts) {
            say!(self, "log {l} voids the count of run {r}");
            self.append(l, What::Uncount(r));
            return Verdict::Wait;
        }
        Verdict::Adopt
    }

    /// Once no report is awaited, the disks with the youngest of the old marks report again.
    pub fn review_old_marks(&mut self, l: usize) {
        let unheard = self.disks(&self.logs[l].catalogue).0 & !self.logs[l].reported;
        let log = &mut self.logs[l];
        if unheard & !log.lost != 0 {
            return;
        }
        let OldMarks { due, blocked, turn } = &mut log.old_marks;
        if unheard == 0 {
            due.append(blocked);
        }
        *turn = due.last().map(|it| (it.0, unheard == 0));
        let Some((age, _)) = *turn else { return };
        let disks: Disks = due.split_off(&(age, 0)).iter().fold(0, |all, it| all | bit(it.1));
        log.reported &= !disks;
    }

    pub fn give_up_rivals(&mut self, l: usize, r: usize) {
        say!(self, "log {l} gives up the rivals in run {r}");
        self.append(l, What::GiveUpRivals(r));
        let lacking = Vec::from_iter(ids(r).filter(|&id| self.logs[l].records[id].is_none()));
        self.told.on_giving_up(self.counter, lacking);
        let OldMarks { due, blocked, .. } = &mut self.logs[l].old_marks;
        due.append(blocked);
        self.review_old_marks(l);
    }
}
