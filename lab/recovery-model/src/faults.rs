//! What goes wrong: wipes, stops, cuts, power cuts and backups that are put back.

use crate::random::Random;
use crate::world::{Server, VOTERS, World, bit, each, say};

/// [`Disks`](crate::world::Disks) has room for these, and for those that one step adds.
const MAX_DISKS: usize = 110;
const MAX_GROWN_SERVERS: usize = 12;
const MAX_STAGED_RECOVERIES: u8 = 12;

impl World {
    /// A few servers at random, or just those that know the most.
    fn victims(&self, count: usize, x: &mut Random) -> Vec<usize> {
        let all = Vec::from_iter(0..self.servers.len());
        let by_catalogue = x.chance(50);
        let news = |&s: &usize| match by_catalogue {
            true => self.servers[s].catalogue.last().map(|it| it.uid),
            false => self.servers[s].position.map(|it| it.1),
        };
        let newest = all.iter().map(news).max();
        let knowing = Vec::from_iter(all.iter().copied().filter(|it| Some(news(it)) == newest));
        if x.chance(60) && 2 * knowing.len() <= all.len() { knowing } else { x.some(all, count) }
    }

    fn empty_server(&mut self, s: usize, side: bool) -> Server {
        self.owners.push(s);
        Server { up: true, side, disk: self.owners.len() as u8 - 1, ..Server::default() }
    }

    fn lose_folder(&mut self, s: usize) {
        self.logs.iter_mut().flat_map(|it| &mut it.voters).for_each(|it| it.1 &= it.0 != s);
    }

    pub fn wipe(&mut self, x: &mut Random) {
        if self.owners.len() < MAX_DISKS {
            for s in self.victims(1 + x.below(3), x) {
                say!(self, "server {s} loses its disk");
                self.servers[s] = self.empty_server(s, self.servers[s].side);
                self.lose_folder(s);
            }
            self.note_erasures();
        }
    }

    /// Something else fills some disks, and leaves the others.
    pub fn fill_disks(&mut self, x: &mut Random) {
        let servers = self.victims(x.below(self.servers.len() + 1), x);
        say!(self, "the disks of servers {servers:?} are full");
        (0..self.servers.len()).for_each(|s| self.servers[s].is_full = servers.contains(&s));
    }

    /// The copies stay and their marks go. The disk counts as lost, and joins again as another.
    pub fn rebuild_index(&mut self, x: &mut Random) {
        if self.owners.len() < MAX_DISKS {
            let s = x.below(self.servers.len());
            say!(self, "server {s} rebuilds its index");
            let mut copies = std::mem::take(&mut self.servers[s].copies);
            copies.iter_mut().for_each(|it| it.mark = None);
            let Server { side, disk, former_disks, .. } = self.servers[s];
            let former_disks = former_disks | bit(disk);
            self.servers[s] = Server { copies, former_disks, ..self.empty_server(s, side) };
            self.note_erasures();
        }
    }

    /// The log is lost while all holders of a chunk are off, and work goes on after the recovery. Single
    /// steps seldom do that several times over.
    pub fn lose_holders(&mut self, l: usize, x: &mut Random) {
        (0..x.below(12)).for_each(|_| self.rebuild(l, x));
        let held = Vec::from_iter(self.logs[l].records.iter().flatten().map(|it| it.1));
        let off = x.some(held, 1).pop().filter(|_| self.recoveries < MAX_STAGED_RECOVERIES);
        let Some(off) = off else { return self.put(l, x) };
        self.heal_all();
        say!(self, "disks {:?} are off", Vec::from_iter(each(off)));
        self.servers.iter_mut().for_each(|it| it.up = off & bit(it.disk) == 0);
        self.lose_voters();
        for kind in [21, 28, 28, 44, 49, 49, 49, 72, 49, 72, 28, 72, 28, 80, 80, 72, 28, 80, 65] {
            self.step((kind, x.next()));
        }
        if x.chance(50) {
            self.heal_all();
            [28, 49, 28, 49, 65, 65].into_iter().for_each(|it| self.step((it, x.next())));
        }
    }

    pub fn lose_voters(&mut self) {
        say!(self, "all voters lose their folders");
        (0..self.servers.len()).for_each(|s| self.lose_folder(s));
    }

    pub fn stop(&mut self, x: &mut Random) {
        let servers = self.victims(1 + x.below(3), x);
        say!(self, "servers {servers:?} stop");
        servers.into_iter().for_each(|s| self.servers[s].up = false);
    }

    pub fn cut(&mut self, x: &mut Random) {
        let servers = self.victims(1 + x.below(self.servers.len() - 1), x);
        say!(self, "servers {servers:?} are cut off");
        (0..self.servers.len()).for_each(|s| self.servers[s].side = servers.contains(&s));
    }

    pub fn heal_all(&mut self) {
        say!(self, "all servers run, and the cut heals");
        self.servers.iter_mut().for_each(|it| (it.up, it.side) = (true, false));
    }

    pub fn add_servers(&mut self, x: &mut Random) {
        if self.owners.len() < MAX_DISKS && self.servers.len() < MAX_GROWN_SERVERS {
            for s in (self.servers.len()..).take(1 + x.below(3)) {
                say!(self, "server {s} is added");
                let server = self.empty_server(s, x.chance(30));
                self.servers.push(server);
            }
        }
    }

    /// A backup is made, and work follows that it lacks.
    pub fn back_up(&mut self, l: usize, x: &mut Random) {
        say!(self, "backup {} is made of the voters of log {l}", self.backups.len());
        self.backups.push((l, self.logs[l].clone(), self.servers.clone()));
        while self.is_open(l) && x.chance(75) {
            let (put, get) = (Self::put, Self::get);
            [put, put, get, get, Self::rebuild, Self::order, Self::spread][x.below(7)](self, l, x);
        }
        if x.chance(40) {
            self.cut_power(x);
        }
    }

    /// Puts back any backup. Returns the servers that know of what is lost.
    fn restore(&mut self, x: &mut Random) -> Vec<usize> {
        let at = if x.chance(70) { self.backups.len() - 1 } else { x.below(self.backups.len()) };
        let (l, backup, stores) = self.backups[at].clone();
        say!(self, "the voters of log {l} are put back from backup {at}");
        if self.case.images {
            // At most five stores are behind at once, and no abandoned history comes back.
            let mut servers = x.most(backup.voters.iter().map(|it| it.0).collect());
            self.backups.truncate(at + 1);
            let mut behind = self.servers.iter().filter(|it| it.is_behind).count();
            servers.retain(|&s| {
                behind += usize::from(!self.servers[s].is_behind);
                self.servers[s].is_behind || behind <= VOTERS
            });
            // The power cut has ended any `recover` that was gathering promises.
            self.election = None;
            say!(self, "so are the stores of servers {servers:?}");
            for s in servers {
                let Server { side, .. } = self.servers[s];
                self.servers[s] =
                    Server { side, went_back: true, is_behind: true, ..stores[s].clone() };
                self.lose_folder(s);
            }
        }
        (self.logs[l], self.told.was_restored) = (backup, true);
        self.note_erasures();
        (0..self.servers.len()).filter(|&s| self.knows_better(s, l)).collect()
    }

    fn knows_better(&self, s: usize, l: usize) -> bool {
        self.is_ahead(s, l) || self.servers[s].promised > self.logs[l].epoch
    }

    pub fn cut_power(&mut self, x: &mut Random) {
        let mut off = self.victims(x.below(4), x);
        if !self.backups.is_empty() && x.chance(60) {
            let knowing = self.restore(x);
            if x.chance(70) && 2 * knowing.len() <= self.servers.len() {
                off = knowing;
            }
        }
        say!(self, "all power fails, and servers {off:?} stay off");
        self.logs.iter_mut().for_each(|it| (it.is_calling, it.pending) = (true, Vec::new()));
        (0..self.servers.len()).for_each(|s| self.servers[s].up = !off.contains(&s));
    }

    pub fn call_roll(&mut self, l: usize) {
        let servers = self.in_reach(l);
        if servers.iter().any(|&s| self.knows_better(s, l)) {
            say!(self, "the roll call closes log {l}");
            self.logs[l].is_closed = true;
        } else if servers.len() == self.servers.len() {
            say!(self, "every server answers log {l}, which goes on");
            self.logs[l].is_calling = false;
        }
    }
}
