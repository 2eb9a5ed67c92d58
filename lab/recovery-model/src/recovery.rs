//! Electing a successor, and what it learns from the servers.

use crate::catalogue::{Entry, What};
use crate::marks::Verdict;
use crate::random::Random;
use crate::world::{Disks, IDS, Log, PER_RUN, RUNS, Server, Stored, VOTERS, World, bit, each, say};
use crate::{Lost, Omit};

impl World {
    pub fn gather_promises(&mut self, x: &mut Random) {
        let (epoch, mut promises) = match self.election.take() {
            Some(election) if x.chance(40) => election,
            _ => {
                self.recoveries += 1;
                (self.recoveries, Vec::new())
            }
        };
        let side = x.chance(25);
        let can = |&s: &usize| {
            self.servers[s].up && self.servers[s].side == side && self.servers[s].promised < epoch
        };
        let servers = x.most((0..self.servers.len()).filter(can).collect());
        say!(self, "servers {servers:?} promise epoch {epoch}");
        for s in servers {
            self.servers[s].promised = epoch;
            promises.push(self.servers[s].clone());
        }
        self.election = Some((epoch, promises));
        if x.chance(80) {
            self.found(x);
        }
    }

    /// Whether these disks meet every majority even if the voters' servers have gone back.
    fn is_wide(&self, catalogue: &[Entry], firm: usize, disks: Disks) -> bool {
        self.servers.iter().all(|it| disks & bit(it.disk) != 0)
            || (firm..=catalogue.len()).all(|n| {
                let electors = self.disks(&catalogue[..n]).1;
                2 * (electors & disks).count_ones() >= electors.count_ones() + 2 * VOTERS as u32
            })
    }

    pub fn found(&mut self, x: &mut Random) {
        let Some((epoch, promises)) = self.election.clone().filter(|it| it.1.len() >= 3) else {
            return;
        };
        let newest = |it: &Server| it.catalogue.last().map(|it| it.epoch);
        let best = promises.iter().max_by_key(|it| (newest(it), it.catalogue.len(), it.firm));
        let Some((best, best_epoch)) = best.and_then(|it| Some((it, newest(it)?))) else { return };
        let own = promises.iter().filter(|it| !self.is_foreign(it, &best.catalogue));
        let disks = own.fold(0, |all, it| all | bit(it.disk));
        // After a recovery with no majority, nobody recovers the disks that it left out as a second cluster.
        let is_forced = |it: &&Entry| matches!(it.what, What::Recovered(Some(_)));
        if self.told.orders.iter().filter(is_forced).any(|it| !best.catalogue.contains(it)) {
            return;
        }
        // An election that is not wide takes the operator's word that no store has gone back.
        let is_wide = self.is_wide(&best.catalogue, best.firm, disks);
        if self.case.images && !is_wide && !self.omits(Omit::WideElection) {
            return;
        }
        let has_majority = self.is_majority(&best.catalogue, best.firm, disks);
        if !has_majority && (self.case.lost < Lost::Majority || x.chance(50)) {
            return;
        }
        let servers = Vec::from_iter(each(disks).map(|it| self.owners[it as usize]));
        let survives = |it: &&Log| it.voters.iter().any(|&(s, has)| has && servers.contains(&s));
        let table = self.logs.iter().filter(survives).rfind(|it| it.epoch == best_epoch);
        let table = table.filter(|_| x.chance(50)).cloned();
        let (mut catalogue, l) = (best.catalogue.clone(), self.logs.len());
        let later = table.iter().flat_map(|it| &it.catalogue).filter(|it| it.what.run().is_some());
        catalogue.extend(later.filter(|it| !best.catalogue.contains(it)));
        let has_table = table.is_some();
        say!(self, "epoch {epoch} founds log {l} (majority: {has_majority}, table: {has_table})");
        let has_order = |r| catalogue.iter().any(|it| it.what.run() == Some(r));
        self.logs.push(Log {
            epoch,
            follows: best_epoch,
            voters: x.some(servers, VOTERS).into_iter().map(|it| (it, true)).collect(),
            firm: best.firm,
            opens_at: catalogue.len() + 1,
            found: std::array::from_fn(|r| has_order(r) && !self.omits(Omit::OrdersCastDoubt)),
            catalogue,
            ..Log::default()
        });
        self.election = None;
        self.append(l, What::Recovered((!has_majority).then_some(disks)));
        if !has_majority {
            self.lose(l, !disks);
        }
        for id in 0..IDS {
            if let Some((bytes, _)) = table.as_ref().and_then(|it| it.records[id]) {
                self.adopt(l, id, bytes, 0);
            }
        }
        if x.chance(80) {
            self.spread(l, x);
        }
        if self.is_open(l) && x.chance(50) {
            self.declare_lost(l);
        }
        if self.is_open(l) && x.chance(70) {
            self.report(l, x);
        }
    }

    /// The operator names every listed disk that does not answer now, whether or not it is gone.
    pub fn declare_lost(&mut self, l: usize) {
        if self.case.lost > Lost::Nothing && self.logs[l].epoch > 0 {
            self.lose(l, !self.disks_of(&self.in_reach(l)));
        }
    }

    fn lose(&mut self, l: usize, silent: Disks) {
        let lost = silent & self.disks(&self.logs[l].catalogue).0 & !self.logs[l].reported;
        say!(self, "log {l} is told that disks {:?} are lost", Vec::from_iter(each(lost)));
        self.stamp(l);
        self.logs[l].lost |= lost;
        self.told.lost |= lost;
        self.review_old_marks(l);
    }

    /// Servers that have yet to report look for earlier logs' copies of one run.
    pub fn ask_about_run(&mut self, l: usize, x: &mut Random) {
        let (r, epoch) = (x.below(RUNS), self.logs[l].epoch);
        let counts_unmarked = !self.omits(Omit::UnmarkedCopiesCastDoubt);
        let is_there = |it: &Stored| {
            it.id / PER_RUN == r && it.stored_in < epoch && (counts_unmarked || it.mark.is_some())
        };
        for s in x.most(self.in_reach(l)) {
            if self.hear(l, s) && !self.servers[s].copies.iter().any(is_there) {
                say!(self, "server {s} tells log {l} that it has nothing of run {r}");
                self.stamp(l);
                self.logs[l].lacking[r] |= bit(self.servers[s].disk);
                self.hear(l, s);
            }
        }
    }

    /// A marked copy, or a record of a surviving table. Returns whether the log has those bytes.
    fn adopt(&mut self, l: usize, id: usize, bytes: u8, disk: Disks) -> bool {
        self.logs[l].found[id / PER_RUN] = true;
        if let Some((own, disks)) = &mut self.logs[l].records[id] {
            *disks |= if *own == bytes && disks.count_ones() < 3 { disk } else { 0 };
            return *own == bytes;
        }
        let run = self.run(&self.logs[l].catalogue, id / PER_RUN);
        let adopts = !run.is_retired && run.archive.is_none();
        if adopts {
            self.stamp(l);
            self.logs[l].records[id] = Some((bytes, disk));
        }
        adopts
    }

    pub fn report(&mut self, l: usize, x: &mut Random) {
        for s in x.most(self.in_reach(l)) {
            let disk = bit(self.servers[s].disk);
            if self.logs[l].reported & disk != 0 || !self.save(l, s) {
                continue;
            }
            say!(self, "server {s} reports to log {l}");
            let mut is_whole = true;
            for at in 0..self.servers[s].copies.len() {
                let Stored { id, bytes, mark, .. } = self.servers[s].copies[at];
                let record = self.logs[l].records[id];
                let verdict = match mark.filter(|_| record.is_none()) {
                    Some(mark) => self.judge_mark(l, id, mark, self.servers[s].disk),
                    None => Verdict::Adopt,
                };
                if !matches!(verdict, Verdict::Adopt) {
                    self.logs[l].found[id / PER_RUN] = true;
                    is_whole &= matches!(verdict, Verdict::Keep);
                } else if (mark.is_some() || record.is_some_and(|it| it.0 == bytes))
                    && self.adopt(l, id, bytes, disk)
                {
                    if !self.servers[s].is_full {
                        self.servers[s].copies[at].mark = Some(self.logs[l].epoch);
                    }
                } else {
                    let casts_doubt = !self.omits(Omit::UnmarkedCopiesCastDoubt);
                    self.logs[l].found[id / PER_RUN] |= casts_doubt;
                    self.logs[l].unmarked[id] |= 1 << bytes;
                }
            }
            self.stamp(l);
            if is_whole {
                self.servers[s].went_back = false;
                self.logs[l].reported |= disk;
                self.told.lost &= !disk;
                self.review_old_marks(l);
            }
            self.save(l, s);
        }
    }
}
