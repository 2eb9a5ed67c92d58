//! What befalls the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_admin::recovery::Loss;
use chunkcast_disk::sim::Snapshot;
use chunkcast_fabric::{Fault, FaultId};
use chunkcast_wire::{ServerId, Time};
use chunkcast_workload::{FaultKind, Host};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::calls::Asked;
use super::judge::Order;
use super::upkeep::Upkeep;
use super::{FAR, NEAR, Story, one_of};
use crate::chunk_disk::ChunkSnapshot;

const CUT: FaultId = FaultId(0);
pub const MAX_SERVERS: usize = 14;
/// With no disk left there is nothing to recover.
const MIN_WHOLE_SERVERS: usize = 2;
/// Three stores that go back together can take every trace of a chunk with them.
const MAX_STORES_GONE_BACK: usize = 2;
/// A running server has saved the log's position by then.
const POSITION_IS_SAVED_AFTER: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Work,
    Order,
    /// An order, and at once a disaster for those that may have heard of it.
    OrderInFlight,
    Stop,
    StartAll,
    Cut,
    Mend,
    LoseDisks,
    LoseVoters,
    /// Most voters' servers stop for good, or so the operator thinks.
    LoseMajority,
    /// The log is lost with all three holders of a chunk, which return after its run is sealed.
    LoseHolders,
    AddServer,
    BackUp,
    Restore,
    Recover,
    /// `recover` is killed, or more goes wrong while it runs.
    StartRecovering,
    Decide,
    NewClients,
    Calm,
    KeepUp(Upkeep),
}

pub struct Backup {
    taken: Time,
    /// Of every server: its stores, and its voter's folder.
    folders: Vec<(Vec<ChunkSnapshot>, Snapshot)>,
}

impl Event {
    /// Each seed has some kinds often and others never, which finds far more than one mix does.
    pub fn draw_mix(dice: &mut SmallRng, has_upkeep: bool) -> Vec<Event> {
        use Event::*;
        let rare = [
            Order,
            OrderInFlight,
            Stop,
            StartAll,
            Cut,
            Mend,
            LoseDisks,
            LoseVoters,
            LoseMajority,
            LoseHolders,
            AddServer,
            BackUp,
            Restore,
            StartRecovering,
            Decide,
            NewClients,
            Calm,
        ];
        let mut mix = vec![Work, Work, Work, Work, Work, Work, Order, Recover, Recover, Mend];
        let upkeep = Upkeep::ALL.map(KeepUp).into_iter().filter(|_| has_upkeep);
        rare.into_iter()
            .chain(upkeep)
            .for_each(|it| mix.extend(vec![it; one_of(dice, &[0, 0, 1, 2])]));
        mix
    }
}

impl Story {
    pub(super) fn carry_out(&mut self, event: Event) {
        self.say(format_args!("{event:?}"));
        match event {
            Event::Work if self.dice.random() => self.work(),
            Event::Work => self.start_work(),
            Event::Order => self.start_order(),
            Event::OrderInFlight => self.order_in_flight(),
            Event::Stop => {
                let victims = self.victims(3);
                self.stop(&victims);
            }
            Event::StartAll => self.start_all(),
            Event::Cut => {
                let victims = self.victims(self.world.machines.len() - 1);
                self.set_cut(victims);
            }
            Event::Mend => self.mend(),
            Event::LoseDisks => self.victims(3).into_iter().for_each(|it| self.lose_disks(it)),
            Event::LoseVoters => {
                let kept = self.victims(2);
                let spares_some = self.dice.random::<bool>();
                let lost = self.servers().filter(|it| !spares_some || !kept.contains(it));
                lost.for_each(|it| self.lose_voter(it));
                self.recover_soon();
            }
            Event::LoseMajority => {
                let voters = self.world.voters().map(|(number, _)| number);
                let victims = BTreeSet::from_iter(voters.choose_multiple(&mut self.dice, 3));
                self.strike(victims);
            }
            Event::LoseHolders => self.lose_holders(),
            Event::AddServer if self.world.machines.len() < MAX_SERVERS && self.cut.is_empty() => {
                self.world.add_machine();
            }
            Event::AddServer => {}
            Event::BackUp => self.back_up(),
            Event::Restore => self.restore(),
            Event::Recover => _ = self.recover(),
            Event::StartRecovering => self.start_recovering(),
            Event::Decide => {
                let prefix =
                    if self.dice.random_bool(0.7) { self.some_run() } else { String::new() };
                self.decide(prefix);
            }
            Event::NewClients => [NEAR, FAR].into_iter().for_each(|it| self.restart_client(it)),
            Event::KeepUp(upkeep) => self.keep_up(upkeep),
            Event::Calm => self.wait(Duration::from_secs(5)),
        }
    }

    /// Up to so many servers, and as often as not those with seats first.
    pub(super) fn victims(&mut self, most: usize) -> BTreeSet<u16> {
        let count = self.dice.random_range(1..=most);
        let voters = Vec::from_iter(self.world.voters().map(|(number, _)| number));
        let prefers_voters = self.dice.random::<bool>() && voters.len() >= count;
        let pool = self.servers().filter(|it| !prefers_voters || voters.contains(it));
        BTreeSet::from_iter(pool.choose_multiple(&mut self.dice, count))
    }

    /// Three voters and a few more servers are left with the order, and then they are gone.
    fn order_in_flight(&mut self) {
        self.mend();
        self.wait(Duration::from_secs(1));
        self.work();
        let voters = self.world.voters().map(|(number, _)| number);
        let mut witnesses = BTreeSet::from_iter(voters.choose_multiple(&mut self.dice, 3));
        witnesses.extend(self.servers().choose(&mut self.dice).filter(|_| self.dice.random()));
        let is_cut = self.dice.random_bool(0.7);
        if is_cut {
            self.set_cut(self.servers().filter(|it| !witnesses.contains(it)).collect());
        }
        if is_cut {
            self.wait(Duration::from_secs(2));
        }
        self.start_order();
        let pause = one_of(&mut self.dice, if is_cut { &[30, 300, 2000] } else { &[1, 3, 20] });
        self.wait(Duration::from_millis(pause));
        self.start_work();
        self.wait(Duration::from_millis(pause / 10));
        self.strike(witnesses);
    }

    fn lose_holders(&mut self) {
        self.work();
        let Some((run, holders)) = self.calls.last_stored.clone() else { return };
        self.stop(&holders);
        self.servers().for_each(|it| self.lose_voter(it));
        self.recover();
        if self.dice.random() {
            self.decide(run.clone());
        }
        self.ask(Host::Conductor, Asked::Order(Order::Seal, run));
        self.work();
        self.look_up_all();
        if self.dice.random() {
            self.start_all();
            self.wait(Duration::from_secs(3));
            self.look_up_all();
        }
    }

    fn strike(&mut self, victims: BTreeSet<u16>) {
        match self.dice.random_range(0..3) {
            0 => self.set_cut(victims),
            1 => {
                self.stop(&victims);
                self.set_cut(BTreeSet::new());
            }
            _ => {
                victims.into_iter().for_each(|it| self.lose_disks(it));
                self.set_cut(BTreeSet::new());
            }
        }
        self.recover_soon();
    }

    fn recover_soon(&mut self) {
        if self.dice.random_bool(0.8) {
            self.recover();
            self.look_up_all();
            self.work();
        }
    }

    pub(super) fn stop(&mut self, servers: &BTreeSet<u16>) {
        let kind = one_of(&mut self.dice, &[FaultKind::Kill, FaultKind::PowerLoss]);
        self.say(format_args!("{kind} of {servers:?}"));
        servers.iter().for_each(|&it| self.halt(it, kind));
    }

    fn halt(&mut self, server: u16, kind: FaultKind) {
        if self.world.machine(server).up {
            self.world.stop(Host::Server(server), kind);
        }
    }

    pub(super) fn start(&mut self, server: u16) {
        if self.taken_away.contains(&server) {
            return;
        }
        let (now, place) = (self.world.now, self.world.place(Host::Server(server)));
        self.world.network.power_on(now, place);
        self.world.machine(server).up = true;
        self.world.start_processes(server);
    }

    fn start_all(&mut self) {
        self.servers().for_each(|it| self.start(it));
    }

    pub(super) fn mend(&mut self) {
        self.set_cut(BTreeSet::new());
        self.start_all();
    }

    fn set_cut(&mut self, servers: BTreeSet<u16>) {
        let now = self.world.now;
        self.world.network.fabric.undo(now, CUT);
        if !servers.is_empty() {
            self.say(format_args!("{servers:?} are cut off"));
            let hosts = servers.iter().map(|&it| Host::Server(it)).chain([FAR]);
            let targets = hosts.map(|it| self.world.place(it)).collect();
            let fault = Fault::Partition { targets, one_way: false };
            self.world.network.fabric.apply(now, CUT, fault, None);
        }
        self.cut = servers;
    }

    /// Changes a server's folders while it is stopped.
    pub(super) fn with_stopped(
        &mut self,
        server: u16,
        change: impl FnOnce(&mut crate::machine::Machine),
    ) {
        let was_up = self.world.machine(server).up;
        self.halt(server, FaultKind::Kill);
        change(self.world.machine(server));
        if was_up {
            self.start(server);
        }
    }

    pub(super) fn lose_voter(&mut self, server: u16) {
        self.with_stopped(server, |machine| machine.voter_folder.wipe());
    }

    /// While a backup is back, nothing is lost that may be the last to know better.
    pub(super) fn may_lose_disks_of(&mut self, server: u16) -> bool {
        let absent = [self.absent_disks(), self.barred.clone()].concat();
        let is_whole = |&it: &u16| it != server && absent.iter().all(|lost| lost.server.0 != it);
        !self.is_restoring && self.servers().filter(is_whole).count() >= MIN_WHOLE_SERVERS
    }

    /// A server with several disks may keep some.
    fn lose_disks(&mut self, server: u16) {
        if !self.may_lose_disks_of(server) {
            return self.stop(&BTreeSet::from([server]));
        }
        let disks = self.world.machine(server).chunks.len();
        let kept = self.dice.random_range(0..=2 * disks);
        self.empty(server, |disk| disks == 1 || disk != kept);
    }

    pub(super) fn empty(&mut self, server: u16, is_lost: impl Fn(usize) -> bool) {
        let disks =
            Vec::from_iter((0..self.world.machine(server).chunks.len()).filter(|&it| is_lost(it)));
        self.say(format_args!("server {server} loses its disks {disks:?}"));
        self.backup = None;
        self.with_stopped(server, |machine| {
            disks.iter().for_each(|&disk| machine.chunks[disk].wipe());
            if disks.contains(&0) {
                machine.voter_folder.wipe();
            }
        });
    }

    fn back_up(&mut self) {
        let folders = self.world.machines.iter().map(|machine| {
            (
                machine.chunks.iter().map(|it| it.snapshot()).collect(),
                machine.voter_folder.snapshot(),
            )
        });
        self.backup = Some(Backup { taken: self.world.now, folders: folders.collect() });
        self.work();
        self.start_order();
        self.work();
        if self.dice.random() {
            self.wait(POSITION_IS_SAVED_AFTER);
            self.restore();
        }
    }

    /// All power fails. Every voter's folder is put back, and so are a few stores.
    fn restore(&mut self) {
        let Some(Backup { taken, folders }) = self.backup.take() else { return };
        self.abandon_attempt();
        let is_elector = |&it: &u16| {
            let whole = Loss { server: ServerId(it), disk: None };
            self.has_contents(whole)
                && self.barred.iter().all(|barred| barred.server != whole.server)
        };
        let electors = self.servers().filter(is_elector).count();
        self.servers().for_each(|it| self.halt(it, FaultKind::PowerLoss));
        let mut stores = self.victims(MAX_STORES_GONE_BACK);
        // In a smaller cluster they can be the whole majority that has an order.
        if !self.gone_back.is_empty() || self.dice.random() || electors <= 2 * MAX_STORES_GONE_BACK
        {
            stores.clear();
        }
        let age = self.world.now - taken;
        self.say(format_args!("the voters go back by {age:?}, and so do the stores of {stores:?}"));
        for (server, (chunks, voter_folder)) in (0..).zip(folders) {
            let machine = self.world.machine(server);
            machine.voter_folder.restore(&voter_folder);
            if stores.contains(&server) {
                machine.chunks.iter_mut().zip(chunks).for_each(|(disk, old)| disk.restore(old));
                self.gone_back.insert(server);
            }
        }
        self.is_restoring = true;
        self.world.expects_divergence = true;
        let off = if self.dice.random() { self.victims(3) } else { BTreeSet::new() };
        self.servers().filter(|it| !off.contains(it)).for_each(|it| self.start(it));
        self.wait(Duration::from_secs(3));
        self.work();
        self.recover_soon();
    }
}
