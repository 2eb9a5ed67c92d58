//! What an open log does: answers, writes, reads, healing and orders.

use crate::Omit;
use crate::catalogue::What::*;
use crate::random::Random;
use crate::world::{IDS, PER_RUN, RUNS, Stored, VOTERS, World, bit, each, ids, say};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Answer {
    Bytes(u8),
    NotFound,
    Unavailable,
    Retired,
}

impl World {
    pub fn count(&self, l: usize, r: usize) -> usize {
        ids(r).filter(|&id| self.logs[l].records[id].is_some()).count()
    }

    fn is_in_doubt(&self, l: usize, r: usize) -> bool {
        let log = &self.logs[l];
        let (firm, loose) = log.catalogue.split_at(log.firm);
        // Reports are refused from the moment of a decision, and a closing holds until its undoing is firm.
        let is_deciding = loose.iter().any(|it| matches!(it.what, Decide(of, ..) if of == r));
        if is_deciding && !self.omits(Omit::DoubtUntilDecisionIsFirm) {
            return true;
        }
        let run = self.run(firm, r);
        if log.epoch == 0 || run.is_decided {
            return false;
        }
        let missing = self.disks(&log.catalogue).0 & !log.reported;
        let excused = if self.omits(Omit::DoubtUntilAllReport) { 2 } else { 0 };
        match self.run(&log.catalogue, r).count.and(run.count) {
            Some((count, _)) if self.count(l, r) >= count => false,
            Some(_) if !run.may_be_short => true,
            _ if missing.count_ones() <= excused && log.old_marks.are_settled() => false,
            _ if log.found[r] && !self.omits(Omit::Doubt) => true,
            _ if self.omits(Omit::NewRunsAskEveryDisk) => log.lacking[r] == 0,
            _ => missing & !log.lost & !log.lacking[r] != 0,
        }
    }

    /// Whether the run has all that its seal counts.
    pub fn is_whole(&self, l: usize, r: usize) -> bool {
        self.run(&self.logs[l].catalogue, r).count.is_some_and(|it| self.count(l, r) >= it.0)
    }

    fn is_withheld(&self, l: usize, id: usize) -> bool {
        let log = &self.logs[l];
        let run = self.run(&log.catalogue[..log.firm], id / PER_RUN);
        let is_settled = self.is_whole(l, id / PER_RUN) || run.is_decided;
        let counts = !is_settled && !self.omits(Omit::Withholding);
        counts && log.records[id].is_none() && log.unmarked[id] != 0
    }

    pub fn answer(&self, l: usize, id: usize) -> Answer {
        let (log, r) = (&self.logs[l], id / PER_RUN);
        let run = self.run(&log.catalogue, r);
        match (run.archive.map(|it| it[id % PER_RUN]), log.records[id]) {
            _ if run.is_retired => Answer::Retired,
            (Some(bytes @ 1..), _) | (_, Some((bytes, _))) => Answer::Bytes(bytes),
            (None, _) if self.is_in_doubt(l, r) || self.is_withheld(l, id) => Answer::Unavailable,
            _ => Answer::NotFound,
        }
    }

    pub fn knows_every_id(&self, l: usize) -> bool {
        (0..IDS).all(|id| self.answer(l, id) != Answer::Unavailable)
    }

    pub fn takes(&self, l: usize, id: usize) -> bool {
        let run = self.run(&self.logs[l].catalogue, id / PER_RUN);
        !run.is_sealed && !run.is_closed && self.answer(l, id) == Answer::NotFound
    }

    fn mark(&mut self, l: usize, s: usize, id: usize, bytes: u8) -> bool {
        let (saved, epoch) = (self.hear(l, s), self.logs[l].epoch);
        let copy = self.servers[s].copies.iter_mut().find(|it| (it.id, it.bytes) == (id, bytes));
        copy.filter(|_| saved).map(|it| it.mark = Some(epoch)).is_some()
    }

    fn store(&mut self, l: usize, s: usize, id: usize, bytes: u8) {
        self.told.first_stored.entry((id, bytes)).or_insert((self.logs[l].epoch, self.counter));
        if !self.servers[s].has(id, bytes) {
            let stored_in = self.logs[l].epoch;
            self.servers[s].copies.push(Stored { id, bytes, stored_in, mark: None });
        }
    }

    pub fn put(&mut self, l: usize, x: &mut Random) {
        let (id, bytes) = (x.below(IDS), 1 + x.below(2) as u8);
        let keepers = x.some(self.holders(l), 3);
        if keepers.len() == 3 {
            let r = id / PER_RUN;
            say!(self, "servers {keepers:?} store content {bytes} for ID {id} (run {r})");
            keepers.iter().for_each(|&s| self.store(l, s, id, bytes));
            let disks = self.disks_of(&keepers);
            self.logs[l].pending.push((id, bytes, disks));
            if x.chance(80) {
                self.commit(l, x);
            }
        }
    }

    pub fn commit(&mut self, l: usize, x: &mut Random) {
        let Some((id, bytes, disks)) = self.logs[l].pending.pop() else { return };
        let r = id / PER_RUN;
        let run = self.run(&self.logs[l].catalogue, r);
        // A writer's retry settles a withheld ID, if no copy can be missing and all agree.
        let settles = self.is_withheld(l, id)
            && !self.is_in_doubt(l, r)
            && self.logs[l].unmarked[id] == 1 << bytes
            && !run.is_sealed
            && !run.is_closed
            && !run.is_retired
            && !run.is_decided;
        if !self.takes(l, id) && !settles {
            return;
        }
        self.stamp(l);
        self.logs[l].records[id] = Some((bytes, disks));
        let mut holders = self.in_reach(l);
        holders.retain(|&s| disks & bit(self.servers[s].disk) != 0);
        let marks = x.most(holders).into_iter().filter(|&s| self.mark(l, s, id, bytes)).count();
        say!(self, "log {l} commits content {bytes} for ID {id}, and {marks} holders mark it");
        if marks == 3 {
            self.acknowledge(l, id, bytes);
        }
    }

    pub fn get(&mut self, l: usize, x: &mut Random) {
        let id = x.below(IDS);
        let Answer::Bytes(bytes) = self.answer(l, id) else { return };
        if x.some(self.holders(l), 9).into_iter().any(|s| self.mark(l, s, id, bytes)) {
            say!(self, "a reader gets content {bytes} for ID {id} through log {l}");
            self.tell(l, id, bytes);
        }
    }

    /// Rebuilds or moves one copy. The new one is not yet marked when the old one is freed.
    pub fn rebuild(&mut self, l: usize, x: &mut Random) {
        let (id, all) = (x.below(IDS), self.holders(l));
        let Some((bytes, mut disks)) = self.logs[l].records[id] else { return };
        let (own, others): (Vec<usize>, Vec<usize>) =
            all.iter().partition(|&&s| disks & bit(self.servers[s].disk) != 0);
        let has_a_source = own.iter().any(|&s| self.servers[s].has(id, bytes));
        let (true, Some(to)) = (has_a_source, x.some(others, 1).pop()) else { return };
        let is_away = |&it: &u8| own.iter().all(|&s| self.servers[s].disk != it);
        let from = each(disks).find(is_away).unwrap_or(self.servers[own[x.below(own.len())]].disk);
        say!(self, "log {l} copies ID {id} to server {to}");
        self.store(l, to, id, bytes);
        self.stamp(l);
        if disks.count_ones() >= 3 {
            disks &= !bit(from);
            if let Some(&s) = own.iter().find(|&&s| self.servers[s].disk == from)
                && self.save(l, s)
            {
                self.servers[s].copies.retain(|it| (it.id, it.bytes) != (id, bytes));
            }
        }
        self.logs[l].records[id] = Some((bytes, disks | bit(self.servers[to].disk)));
        if x.chance(80) {
            self.mark(l, to, id, bytes);
        }
    }

    pub fn order(&mut self, l: usize, x: &mut Random) {
        let (r, log) = (x.below(RUNS), &self.logs[l]);
        let (run, firm) = (self.run(&log.catalogue, r), self.run(&log.catalogue[..log.firm], r));
        let is_unsure = self.is_in_doubt(l, r) || ids(r).any(|id| self.is_withheld(l, id));
        let contents = std::array::from_fn(|it| log.records[r * PER_RUN + it].map_or(0, |it| it.0));
        let what = match x.below(10) {
            _ if run.is_retired => return,
            0..=1 if self.count(l, r) > 0 || log.found[r] => Retire(r),
            _ if run.archive.is_some() => return,
            2..=6 if is_unsure && !run.is_decided || run.is_closed && x.chance(50) => {
                if !run.has_no_rivals && !log.old_marks.are_settled() {
                    return self.give_up_rivals(l, r);
                } else if log.old_marks.are_under_way() {
                    return;
                }
                Decide(r, contents.map(|it| it != 0), !run.is_sealed && x.chance(50))
            }
            _ if is_unsure || self.count(l, r) == 0 => return,
            2..=5 if !run.is_sealed => Seal(r, self.count(l, r)),
            2.. if firm.is_sealed => Evict(r, contents),
            _ => return,
        };
        say!(self, "log {l} takes the order {what:?}");
        self.append(l, what);
        let disks = ids(r).flat_map(|id| self.logs[l].records[id]).fold(0, |all, it| all | it.1);
        if matches!(what, Evict(..) | Retire(_)) {
            ids(r).for_each(|id| self.logs[l].records[id] = None);
        }
        if x.chance(30) {
            let mut holders = self.in_reach(l);
            holders.retain(|&s| disks & bit(self.servers[s].disk) != 0);
            let first = x.most(holders);
            say!(self, "its holders {first:?} save that first");
            first.into_iter().for_each(|s| _ = self.save(l, s));
        }
    }

    pub fn move_seats(&mut self, l: usize, x: &mut Random) {
        let servers = x.some(self.holders(l), VOTERS);
        if servers.len() == VOTERS {
            say!(self, "the seats of log {l} move to servers {servers:?}");
            self.stamp(l);
            self.logs[l].voters = servers.into_iter().map(|it| (it, true)).collect();
        }
    }
}
