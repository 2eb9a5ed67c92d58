//! Members and orders: what they mean, and when they are firm.

use crate::Omit;
use crate::random::Random;
use crate::world::{Disks, Epoch, PER_RUN, Server, World, bit, each, say};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum What {
    /// With the disks that are left, if `--lost` has made up the majority.
    Recovered(Option<Disks>),
    Join(u8),
    StrikeOff(u8),
    /// The disk is drained, and has no vote.
    Relieve(u8),
    /// The run's seal counts no longer.
    Uncount(usize),
    /// Before a decision: missing disks keep no old mark of the run waiting.
    GiveUpRivals(usize),
    Seal(usize, usize),
    Evict(usize, [u8; PER_RUN]),
    Retire(usize),
    /// `--adopt`, or `--reopen` if true. Both keep these IDs and give up the others.
    Decide(usize, [bool; PER_RUN], bool),
}
use What::*;

impl What {
    pub fn run(self) -> Option<usize> {
        match self {
            Seal(r, _) | Evict(r, _) | Retire(r) | Decide(r, ..) => Some(r),
            Uncount(r) | GiveUpRivals(r) => Some(r),
            Recovered(_) | Join(_) | StrikeOff(_) | Relieve(_) => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Entry {
    pub uid: u32,
    pub epoch: Epoch,
    pub what: What,
}

/// What a catalogue says of one run.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// The ID of an older mark may have been given other bytes.
    pub freed_in: Epoch,
    /// The seal's count, and the log that made it.
    pub count: Option<(usize, Epoch)>,
    pub is_sealed: bool,
    pub is_closed: bool,
    /// The newest log has given up the rivals of old marks.
    pub has_no_rivals: bool,
    /// A decision that is younger than the seal has given up what its count lacks.
    pub may_be_short: bool,
    pub archive: Option<[u8; PER_RUN]>,
    pub is_retired: bool,
    /// The newest log has decided it.
    pub is_decided: bool,
}

impl World {
    pub fn run(&self, catalogue: &[Entry], r: usize) -> Run {
        let mut run = Run::default();
        for it in catalogue.iter().filter(|it| it.what.run().is_none_or(|own| own == r)) {
            match it.what {
                Recovered(_) => (run.is_decided, run.has_no_rivals) = (false, false),
                Seal(_, count) => {
                    (run.count, run.is_sealed) = (Some((count, it.epoch)), true);
                    run.may_be_short = false;
                }
                Uncount(_) => run.count = None,
                GiveUpRivals(_) => {
                    run.has_no_rivals = true;
                    if !self.omits(Omit::RivalsAreGivenUpFirmly) {
                        run.freed_in = it.epoch;
                    }
                }
                Evict(_, archive) => run.archive = Some(archive),
                Retire(_) => run.is_retired = true,
                Decide(_, _, reopen) => {
                    (run.freed_in, run.is_closed) = (it.epoch, !reopen);
                    (run.is_decided, run.may_be_short) = (true, true);
                }
                Join(_) | StrikeOff(_) | Relieve(_) => {}
            }
        }
        run
    }

    pub fn append(&mut self, l: usize, what: What) {
        self.stamp(l);
        let entry = Entry { uid: self.counter, epoch: self.logs[l].epoch, what };
        self.logs[l].catalogue.push(entry);
        if self.omits(Omit::WaitForFirmOrders) && matches!(what, Seal(..) | Evict(..) | Retire(_)) {
            self.told.orders.push(entry);
        }
    }

    /// The listed disks, which may hold copies, and those that vote: each server's newest.
    pub fn disks(&self, catalogue: &[Entry]) -> (Disks, Disks) {
        let (mut listed, mut electors) = (0, 0);
        for it in catalogue {
            match it.what {
                Join(disk) => {
                    let owner = self.owners[disk as usize];
                    let older = each(electors).filter(|&it| self.owners[it as usize] == owner);
                    electors = older.fold(electors, |all, it| all & !bit(it)) | bit(disk);
                    listed |= bit(disk);
                }
                StrikeOff(disk) => listed &= !bit(disk),
                Relieve(disk) => electors &= !bit(disk),
                Recovered(Some(left)) => electors = left,
                _ => {}
            }
        }
        (listed, electors)
    }

    /// A majority of the electors at the firm length, and after each later entry.
    pub fn is_majority(&self, catalogue: &[Entry], firm: usize, disks: Disks) -> bool {
        let forced = catalogue.iter().rposition(|it| matches!(it.what, Recovered(Some(_))));
        let from = firm.max(forced.map_or(0, |it| it + 1));
        let from = if self.omits(Omit::BothElectorates) { catalogue.len() } else { from };
        (from..=catalogue.len()).all(|n| {
            let electors = self.disks(&catalogue[..n]).1;
            2 * (electors & disks).count_ones() > electors.count_ones()
        })
    }

    /// A recovery with no majority parts the disks that answered from all others, for ever.
    pub fn is_foreign(&self, server: &Server, catalogue: &[Entry]) -> bool {
        let own = &server.catalogue;
        let left_it_out = |it: &Entry| {
            matches!(it.what, Recovered(Some(left)) if left & bit(server.disk) == 0)
                && !own.contains(it)
        };
        let took_it = |it: &Entry| matches!(it.what, Recovered(Some(_))) && !catalogue.contains(it);
        !self.omits(Omit::LostIsForEver)
            && !own.is_empty()
            && (catalogue.iter().any(left_it_out) || own[..server.firm].iter().any(took_it))
    }

    /// The server overwrites its catalogue with the log's, and carries out the firm orders.
    pub fn save(&mut self, l: usize, s: usize) -> bool {
        if !self.hear(l, s) {
            return false;
        }
        let log = &self.logs[l];
        let obeyed = if self.omits(Omit::DeleteOnlyWhenFirm) { usize::MAX } else { log.firm };
        let obeyed = &log.catalogue[..obeyed.min(log.catalogue.len())];
        let mut copies = std::mem::take(&mut self.servers[s].copies);
        copies.retain(|copy| {
            let run = self.run(obeyed, copy.id / PER_RUN);
            !run.is_retired && run.archive.is_none_or(|it| it[copy.id % PER_RUN] != copy.bytes)
        });
        let (log, server) = (&mut self.logs[l], &mut self.servers[s]);
        (server.copies, server.firm, server.is_behind) = (copies, log.firm, false);
        server.catalogue = log.catalogue.clone();
        log.saved.insert(server.disk, log.catalogue.len());
        self.advance(l);
        true
    }

    fn advance(&mut self, l: usize) {
        let log = &self.logs[l];
        let saved =
            |n| log.saved.iter().filter(|it| *it.1 >= n).fold(0, |all, it| all | bit(*it.0));
        let mut lengths = ((log.firm + 1).max(log.opens_at)..=log.catalogue.len()).rev();
        let is_firm = |&n: &usize| self.is_majority(&log.catalogue[..n], log.firm, saved(n));
        let Some(firm) = lengths.find(is_firm) else { return };
        log.catalogue[log.firm..firm].iter().for_each(|&entry| self.told.on_firm(entry));
        self.logs[l].firm = firm;
    }

    pub fn spread(&mut self, l: usize, x: &mut Random) {
        let servers = x.most(self.in_reach(l));
        say!(self, "servers {servers:?} save the catalogue of log {l}");
        for s in servers {
            let (log, disk) = (&self.logs[l], self.servers[s].disk);
            let is_listed = log.catalogue.iter().any(|it| it.what == Join(disk));
            if self.is_open(l) && self.obeys(s, l) && !is_listed {
                self.append(l, Join(disk));
                // A disk that joins empty has no copy that this log does not know.
                self.logs[l].reported |= bit(disk) * Disks::from(self.servers[s].copies.is_empty());
            }
            self.save(l, s);
        }
    }

    /// A drained server loses its vote while it runs, and keeps its copies for now.
    pub fn drain(&mut self, l: usize, x: &mut Random) {
        let electors = Vec::from_iter(each(self.disks(&self.logs[l].catalogue).1));
        if electors.len() > 3 {
            let disk = electors[x.below(electors.len())];
            say!(self, "log {l} ends the vote of disk {disk}");
            self.append(l, Relieve(disk));
        }
    }

    /// Strikes off a replaced or drained disk, once nothing is short, withheld or in doubt.
    pub fn strike_off(&mut self, l: usize, x: &mut Random) {
        let log = &self.logs[l];
        let (listed, electors) = self.disks(&log.catalogue);
        let Some(disk) = x.some(each(listed & !electors).collect(), 1).pop() else { return };
        let is_whole = |&(_, disks): &(u8, Disks)| (disks & listed & !bit(disk)).count_ones() >= 3;
        if log.records.iter().flatten().all(is_whole) && self.knows_every_id(l)
            || self.omits(Omit::StrikeOffOnlyWhenWhole)
        {
            say!(self, "log {l} strikes off disk {disk}");
            self.logs[l].pending.retain(|it| it.2 & bit(disk) == 0);
            self.append(l, StrikeOff(disk));
        }
    }
}
