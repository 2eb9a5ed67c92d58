//! Servers and logs, who hears whom, and the steps of a history.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::catalogue::{Entry, What};
use crate::checks::Told;
use crate::marks::OldMarks;
use crate::random::Random;
use crate::{Case, Omit, Step};

pub const RUNS: usize = 3;
pub const PER_RUN: usize = 2;
pub const IDS: usize = RUNS * PER_RUN;
pub const VOTERS: usize = 5;

/// The count of recoveries.
pub type Epoch = u8;
/// A set of disks. A server that is wiped gets a new disk.
pub type Disks = u128;

pub fn bit(disk: u8) -> Disks {
    1 << disk
}

pub fn each(disks: Disks) -> impl Iterator<Item = u8> {
    (0..128 - disks.leading_zeros() as u8).filter(move |&it| disks & bit(it) != 0)
}

pub fn ids(r: usize) -> Range<usize> {
    r * PER_RUN..(r + 1) * PER_RUN
}

#[derive(Clone, Copy)]
pub struct Stored {
    pub id: usize,
    pub bytes: u8,
    /// The log under which it was first stored.
    pub stored_in: Epoch,
    /// The last log that has told its holder that it is committed.
    pub mark: Option<Epoch>,
}

#[derive(Clone, Default)]
pub struct Server {
    pub up: bool,
    pub side: bool,
    /// It has no room for the marks of a successor.
    pub is_full: bool,
    pub disk: u8,
    /// What its disk was called before its index was rebuilt.
    pub former_disks: Disks,
    pub promised: Epoch,
    pub catalogue: Vec<Entry>,
    pub firm: usize,
    /// A log, and its newest entry that this server has saved.
    pub position: Option<(Epoch, u32)>,
    pub copies: Vec<Stored>,
    /// Its store has gone back since its last report. Only the checks read this.
    pub went_back: bool,
    /// Its store has gone back since it last saved a catalogue. Only the bound on restores reads this.
    pub is_behind: bool,
}

impl Server {
    pub fn has(&self, id: usize, bytes: u8) -> bool {
        self.copies.iter().any(|it| (it.id, it.bytes) == (id, bytes))
    }
}

#[derive(Clone, Default)]
pub struct Log {
    pub epoch: Epoch,
    /// A server, and whether it still has the voter's folder.
    pub voters: Vec<(usize, bool)>,
    pub catalogue: Vec<Entry>,
    pub firm: usize,
    /// The length that the catalogue must have firm before the log acts.
    pub opens_at: usize,
    pub saved: BTreeMap<u8, usize>,
    pub records: [Option<(u8, Disks)>; IDS],
    /// For each ID, the set of contents of its unmarked copies.
    pub unmarked: [u8; IDS],
    pub pending: Vec<(usize, u8, Disks)>,
    /// The epoch of the catalogue that it has inherited.
    pub follows: Epoch,
    pub old_marks: OldMarks,
    pub reported: Disks,
    pub lost: Disks,
    /// The runs of which recovery has found a copy, a record or an order.
    pub found: [bool; RUNS],
    /// The disks that have said that they have nothing of a run.
    pub lacking: [Disks; RUNS],
    pub history: Vec<u32>,
    pub is_calling: bool,
    pub is_closed: bool,
}

#[derive(Default)]
pub struct World {
    pub case: Case,
    pub servers: Vec<Server>,
    /// The server of each disk.
    pub owners: Vec<usize>,
    pub logs: Vec<Log>,
    /// Each backup so far, with the servers' stores at that moment.
    pub backups: Vec<(usize, Log, Vec<Server>)>,
    /// A recovery that has gathered these promises.
    pub election: Option<(Epoch, Vec<Server>)>,
    pub counter: u32,
    pub recoveries: Epoch,
    pub told: Told,
    pub trace: Option<Vec<String>>,
}

macro_rules! say {
    ($world:expr, $($text:tt)*) => {
        if let Some(trace) = &mut $world.trace {
            trace.push(format!($($text)*));
        }
    };
}
pub(crate) use say;

impl World {
    pub fn new(case: Case, size: usize) -> World {
        let mut w = World { case, owners: (0..size).collect(), ..World::default() };
        let voters = (0..VOTERS).map(|it| (it, true)).collect();
        w.logs.push(Log { voters, firm: size, reported: Disks::MAX, ..Log::default() });
        (0..size).for_each(|it| w.append(0, What::Join(it as u8)));
        let catalogue = w.logs[0].catalogue.clone();
        let all = Server { up: true, catalogue, firm: size, ..Server::default() };
        w.servers = (0..size).map(|it| Server { disk: it as u8, ..all.clone() }).collect();
        w
    }

    pub fn omits(&self, rule: Omit) -> bool {
        self.case.omit == Some(rule)
    }

    /// The log commits an entry.
    pub fn stamp(&mut self, l: usize) {
        self.counter += 1;
        self.logs[l].history.push(self.counter);
    }

    pub fn disks_of(&self, servers: &[usize]) -> Disks {
        servers.iter().fold(0, |all, &s| all | bit(self.servers[s].disk))
    }

    pub fn obeys(&self, s: usize, l: usize) -> bool {
        let (server, log) = (&self.servers[s], &self.logs[l]);
        (server.promised <= log.epoch || self.omits(Omit::Promise))
            && !self.is_foreign(server, &log.catalogue)
    }

    /// The side on which the log has most of its voters.
    fn side(&self, l: usize) -> Option<bool> {
        let log = &self.logs[l];
        [false, true].into_iter().find(|&side| {
            let runs = |&&(s, has): &&(usize, bool)| {
                has && self.servers[s].up && self.servers[s].side == side && self.obeys(s, l)
            };
            !log.is_closed && 2 * log.voters.iter().filter(runs).count() > log.voters.len()
        })
    }

    pub fn is_open(&self, l: usize) -> bool {
        let log = &self.logs[l];
        !log.is_calling && log.firm >= log.opens_at && self.side(l).is_some()
    }

    pub fn in_reach(&self, l: usize) -> Vec<usize> {
        let side = self.side(l);
        let is_there = |&s: &usize| self.servers[s].up && Some(self.servers[s].side) == side;
        (0..self.servers.len()).filter(is_there).collect()
    }

    pub fn is_ahead(&self, s: usize, l: usize) -> bool {
        let log = &self.logs[l];
        let is_lost = |(of, at): (Epoch, u32)| of == log.epoch && !log.history.contains(&at);
        self.servers[s].position.is_some_and(is_lost)
    }

    /// The servers that may take copies now.
    pub fn holders(&self, l: usize) -> Vec<usize> {
        let log = &self.logs[l];
        let known = if self.omits(Omit::WaitForFirmDisks) { log.catalogue.len() } else { log.firm };
        let disks =
            self.disks(&log.catalogue[..known]).0 & self.disks(&log.catalogue).0 & log.reported;
        let is_fit = |&s: &usize| {
            self.obeys(s, l) && !self.is_ahead(s, l) && disks & bit(self.servers[s].disk) != 0
        };
        self.in_reach(l).into_iter().filter(is_fit).collect()
    }

    /// The server saves the log's position, unless it does not follow that log.
    pub fn hear(&mut self, l: usize, s: usize) -> bool {
        if !self.obeys(s, l) || self.logs[l].is_closed {
            return false;
        }
        if self.is_ahead(s, l) {
            say!(self, "server {s} knows of a lost commit, and the log closes");
            self.logs[l].is_closed = true;
            return false;
        }
        let (log, server) = (&self.logs[l], &mut self.servers[s]);
        server.promised = server.promised.max(log.epoch);
        server.position = log.history.last().map(|&it| (log.epoch, it));
        true
    }

    pub fn step(&mut self, (kind, seed): Step) {
        let x = &mut Random(seed);
        let alive = Vec::from_iter((0..self.logs.len()).filter(|&l| self.side(l).is_some()));
        let log = Random(x.next()).some(alive, 1).pop();
        match (kind, log) {
            (0..=2, _) => self.wipe(x),
            (3, _) => self.lose_voters(),
            (4..=6, _) => self.stop(x),
            (7..=10, _) => self.cut(x),
            (11..=17, _) => self.heal_all(),
            (18, _) => self.add_servers(x),
            (19..=20, _) => self.cut_power(x),
            (21..=24, _) | (26..=44, None) => self.gather_promises(x),
            (25, _) => self.found(x),
            (100..=102, _) => self.fill_disks(x),
            (106, _) => self.rebuild_index(x),
            (_, None) => {}
            (26..=27, Some(l)) => self.back_up(l, x),
            (_, Some(l)) if self.logs[l].is_calling => self.call_roll(l),
            (28..=41, Some(l)) => self.spread(l, x),
            (_, Some(l)) if !self.is_open(l) => self.spread(l, x),
            (42..=43, Some(l)) => self.ask_about_run(l, x),
            (44..=45, Some(l)) => self.declare_lost(l),
            (46..=48, Some(l)) => self.move_seats(l, x),
            (49..=54, Some(l)) => self.report(l, x),
            (55..=57, Some(l)) => self.strike_off(l, x),
            (58..=64, Some(l)) => self.rebuild(l, x),
            (65..=68, Some(l)) => self.get(l, x),
            (69..=71, Some(l)) => self.commit(l, x),
            (72..=79, Some(l)) => self.order(l, x),
            (103..=105, Some(l)) => self.drain(l, x),
            (107..=110, Some(l)) => self.lose_holders(l, x),
            (_, Some(l)) => self.put(l, x),
        }
        self.check();
    }
}
