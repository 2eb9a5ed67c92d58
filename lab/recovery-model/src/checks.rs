//! What users have been told, and whether every log still agrees with it.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalogue::{Entry, What::*};
use crate::service::Answer;
use crate::world::{Disks, Epoch, IDS, PER_RUN, RUNS, Server, Stored, World, bit, ids, say};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    TwoContents,
    NotFound,
    OrderUndone,
    /// A log acknowledges a write in a run after a later log has.
    TwoWriters,
    /// An ID has no bytes although a marked copy was reported, and nothing is left to wait for.
    Unreadable,
    /// Any of those, where wipes and restores have left no mark, order or lost position on any disk.
    Traceless,
    /// Any of those, in a run whose every copy and record lay on disks that were declared lost.
    WhollyLost,
    /// Any of those, after a recovery with no majority has lost an order, or while the lost run on.
    LostMajority,
    /// A replaced log that is cut off says `not-found` for a chunk of its successor.
    StaleLog,
}

impl Breach {
    pub fn is_a_stated_limit(self) -> bool {
        self >= Breach::Traceless
    }
}

#[derive(Default)]
pub struct Told {
    contents: [Option<u8>; IDS],
    pub orders: Vec<Entry>,
    /// The disks that were declared lost, and have not reported since.
    pub lost: Disks,
    pub was_restored: bool,
    last_writer: [Epoch; RUNS],
    decided_by: [Epoch; RUNS],
    newest_open: Epoch,
    /// A log has taken the run for new. Its marks may then pass for those of later bytes on a missing disk.
    has_looked_new: [bool; RUNS],
    /// Under which log and when each ID was first stored with each content.
    pub first_stored: BTreeMap<(usize, u8), (Epoch, u32)>,
    /// The limit that has overtaken each run, for its chunks and for its orders.
    limits: [[Option<Breach>; 2]; RUNS],
    /// The chunks and entries of which a wipe or a restore has left nothing on any server.
    erased_chunks: Vec<(usize, u8)>,
    erased_entries: Vec<u32>,
    /// The IDs that each of these entries gives up once it is firm.
    giving_up: BTreeMap<u32, Vec<usize>>,
    pub breaches: BTreeSet<Breach>,
    pub successors: u64,
    pub writes_in_new_runs: u64,
    pub writes_in_old_runs: u64,
}

impl Told {
    pub fn on_firm(&mut self, entry: Entry) {
        if !self.orders.contains(&entry) {
            self.orders.push(entry);
            self.successors += u64::from(matches!(entry.what, Recovered(_)));
            if let Decide(r, kept, _) = entry.what {
                ids(r).filter(|id| !kept[id % PER_RUN]).for_each(|id| self.contents[id] = None);
                self.decided_by[r] = self.decided_by[r].max(entry.epoch);
            }
            for id in self.giving_up.remove(&entry.uid).into_iter().flatten() {
                self.contents[id] = None;
                self.decided_by[id / PER_RUN] = self.decided_by[id / PER_RUN].max(entry.epoch);
            }
        }
    }

    pub fn on_giving_up(&mut self, uid: u32, ids: Vec<usize>) {
        self.giving_up.insert(uid, ids);
    }
}

impl World {
    /// A put or a get has returned these bytes.
    pub fn tell(&mut self, l: usize, id: usize, bytes: u8) {
        let r = id / PER_RUN;
        if self.is_of_a_lost_majority(l) {
            self.told.limits[r][0] = Some(Breach::LostMajority);
        }
        if self.logs[l].epoch >= self.told.decided_by[r]
            && let Some(other) = self.told.contents[id].replace(bytes).filter(|&it| it != bytes)
        {
            self.breach(Breach::TwoContents, l, r, self.has_trace(id, other));
        }
    }

    pub fn acknowledge(&mut self, l: usize, id: usize, bytes: u8) {
        let (r, own) = (id / PER_RUN, self.logs[l].epoch);
        self.tell(l, id, bytes);
        if self.told.last_writer[r] > own && own >= self.told.decided_by[r] {
            let has_trace =
                self.servers.iter().flat_map(|it| &it.catalogue).any(|it| it.epoch > own);
            self.breach(Breach::TwoWriters, l, r, has_trace);
        }
        self.told.last_writer[r] = self.told.last_writer[r].max(own);
        match self.logs[l].found[r] {
            true => self.told.writes_in_old_runs += 1,
            false => self.told.writes_in_new_runs += u64::from(own > 0),
        }
    }

    /// Judges by what is on the disks and in the catalogue, and not by what the log has concluded.
    fn note_limits(&mut self, l: usize, r: usize, has_two_writers: bool) {
        let log = &self.logs[l];
        let is_earlier = |it: &Stored| it.id / PER_RUN == r && it.stored_in < log.epoch;
        let lacks = |id: usize| {
            self.told.contents[id].is_some_and(|it| self.answer(l, id) != Answer::Bytes(it))
        };
        let lost = log.lost | self.told.lost;
        let is_struck_off = |disk| log.catalogue.iter().any(|it| it.what == StrikeOff(disk));
        let is_kept =
            |it: &&Server| lost & (bit(it.disk) | it.former_disks) == 0 && !is_struck_off(it.disk);
        let mut kept = self.servers.iter().filter(is_kept);
        let mut copies = self.servers.iter().flat_map(|it| &it.copies);
        let is_noticed = has_two_writers || ids(r).any(lacks);
        let is_wholly_lost = (log.lost | self.told.lost) != 0
            && !log.found[r]
            && !log.catalogue.iter().any(|it| it.what.run() == Some(r) && it.epoch < log.epoch)
            && !kept.any(|it| it.copies.iter().any(is_earlier))
            && (is_noticed || copies.any(|it| is_earlier(it) && it.mark.is_some()));
        let is_forced = log.catalogue.iter().any(|it| matches!(it.what, Recovered(Some(_))));
        let is_lost = |it: &&Entry| is_forced && !log.catalogue.contains(it);
        for entry in self.told.orders.iter().filter(is_lost) {
            let limits = &mut self.told.limits[r];
            match entry.what {
                Decide(of, ..) | Evict(of, _) | Retire(of) if of == r => {
                    *limits = [Some(Breach::LostMajority); 2]
                }
                Seal(of, _) if of == r => limits[1] = Some(Breach::LostMajority),
                Join(_) if !log.found[r] => limits[0] = limits[0].or(Some(Breach::LostMajority)),
                _ => {}
            }
        }
        self.told.has_looked_new[r] |= is_wholly_lost;
        if is_wholly_lost && is_noticed {
            self.told.limits[r][0].get_or_insert(Breach::WhollyLost);
        }
    }

    fn has_marked_copy(&self, id: usize, bytes: u8) -> bool {
        let mut copies = self.servers.iter().flat_map(|it| &it.copies);
        let counts = |mark: Epoch| mark >= self.told.decided_by[id / PER_RUN];
        copies.any(|it| (it.id, it.bytes) == (id, bytes) && it.mark.is_some_and(counts))
    }

    pub fn note_erasures(&mut self) {
        let told = (0..IDS).filter_map(|id| Some((id, self.told.contents[id]?)));
        self.told.erased_chunks = told.filter(|it| !self.has_marked_copy(it.0, it.1)).collect();
        let is_gone = |it: &&Entry| self.servers.iter().all(|s| !s.catalogue.contains(it));
        self.told.erased_entries =
            self.told.orders.iter().filter(is_gone).map(|it| it.uid).collect();
    }

    fn has_trace(&self, id: usize, bytes: u8) -> bool {
        !self.told.erased_chunks.contains(&(id, bytes)) || self.has_marked_copy(id, bytes)
    }

    fn breach(&mut self, kind: Breach, l: usize, r: usize, has_trace: bool) {
        let newest = self.logs.iter().rposition(|it| it.epoch == self.told.newest_open);
        self.note_limits(newest.unwrap_or(l), r, kind == Breach::TwoWriters);
        let has_trace = has_trace || (0..self.servers.len()).any(|s| self.is_ahead(s, l));
        if self.told.was_restored && !has_trace && kind != Breach::StaleLog {
            self.told.limits[r].iter_mut().for_each(|it| _ = it.get_or_insert(Breach::Traceless));
        }
        if self.is_of_a_lost_majority(l) && kind != Breach::StaleLog {
            self.told.limits[r] = [Some(Breach::LostMajority); 2];
        }
        let lacks_a_disk = self.logs[l].lost & !self.logs[l].reported != 0;
        if kind == Breach::TwoContents && self.told.has_looked_new[r] && lacks_a_disk {
            self.told.limits[r][0].get_or_insert(Breach::WhollyLost);
        }
        let limit = self.told.limits[r][usize::from(kind == Breach::OrderUndone)];
        let kind = limit.filter(|_| kind != Breach::StaleLog).unwrap_or(kind);
        if self.told.breaches.insert(kind) {
            say!(self, "!! {kind:?} in run {r}, by log {l}");
        }
    }

    /// Whether this log runs on although a recovery with no majority has declared its servers lost.
    fn is_of_a_lost_majority(&self, l: usize) -> bool {
        let mut entries = self.logs.iter().flat_map(|it| &it.catalogue);
        entries
            .any(|it| matches!(it.what, Recovered(Some(_))) && !self.logs[l].catalogue.contains(it))
    }

    fn has_reported_copy(&self, l: usize, id: usize) -> bool {
        let log = &self.logs[l];
        // A silent server that is ahead made its report before it had the copy.
        (0..self.servers.len())
            .filter(|&s| log.reported & bit(self.servers[s].disk) != 0 && !self.is_ahead(s, l))
            .filter(|&s| !self.servers[s].went_back && !log.old_marks.keeps(self.servers[s].disk))
            .flat_map(|s| &self.servers[s].copies)
            .any(|it| it.id == id && it.mark.is_some())
    }

    fn undone_order(&self, l: usize, id: usize, answer: Answer) -> Option<Entry> {
        let (r, is_read) = (id / PER_RUN, matches!(answer, Answer::Bytes(_)));
        let is_decision = |it: &&Entry| matches!(it.what, Decide(of, ..) if of == r);
        let last_decision = self.logs[l].catalogue.iter().rfind(is_decision);
        let is_younger_than = |order: &Entry| matches!(answer, Answer::Bytes(it) if self.told.first_stored[&(id, it)] >= (order.epoch, order.uid));
        let is_undone = |it: &&Entry| match it.what {
            Retire(of) if of == r => answer != Answer::Retired,
            _ if answer == Answer::Retired => false,
            Evict(of, archive) if of == r => match archive[id % PER_RUN] {
                0 => is_read,
                bytes => answer != Answer::Bytes(bytes),
            },
            Seal(of, _) if of == r => self.takes(l, id) || is_younger_than(it),
            Decide(of, _, false)
                if of == r && last_decision.is_none_or(|last| last.uid <= it.uid) =>
            {
                self.takes(l, id) || is_younger_than(it)
            }
            _ => false,
        };
        self.told.orders.iter().find(is_undone).copied()
    }

    /// Asks every log that can answer about every ID.
    pub fn check(&mut self) {
        let open = Vec::from_iter((0..self.logs.len()).filter(|&l| self.is_open(l)));
        let newest = open.iter().fold(self.told.newest_open, |it, &l| it.max(self.logs[l].epoch));
        self.told.newest_open = newest;
        for l in open {
            let is_replaced = self.logs[l].epoch < newest;
            (0..RUNS).filter(|_| !is_replaced).for_each(|r| self.note_limits(l, r, false));
            for id in 0..IDS {
                let (r, answer) = (id / PER_RUN, self.answer(l, id));
                let told = self.told.contents[id];
                let breach = match (answer, told) {
                    (Answer::NotFound, Some(_)) if is_replaced => Some(Breach::StaleLog),
                    _ if is_replaced => continue,
                    (Answer::NotFound, Some(_)) => Some(Breach::NotFound),
                    (Answer::Bytes(one), Some(other)) if one != other => Some(Breach::TwoContents),
                    (Answer::Unavailable | Answer::NotFound, _)
                        if self.has_reported_copy(l, id)
                            && self.run(&self.logs[l].catalogue, r).archive.is_none() =>
                    {
                        Some(Breach::Unreadable)
                    }
                    _ => None,
                };
                if let Some(breach) = breach {
                    let has_trace = breach == Breach::Unreadable
                        || told.is_none_or(|it| self.has_trace(id, it));
                    self.breach(breach, l, r, has_trace);
                }
                if let Some(order) = self.undone_order(l, id, answer).filter(|_| !is_replaced) {
                    let has_trace = !self.told.erased_entries.contains(&order.uid);
                    self.breach(Breach::OrderUndone, l, r, has_trace);
                }
            }
        }
    }
}
