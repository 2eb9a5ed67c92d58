//! What operators and their other programs do to a cluster between its disasters.

use std::time::Duration;

use chunkcast_admin::status::draining::{confirm_drained, left_to_drain};
use chunkcast_client::core::{Answer, Call};
use chunkcast_wire::{Reply, Request, ServerId, Version};
use chunkcast_workload::Host;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::calls::TIMEOUT;
use super::events::MAX_SERVERS;
use super::operator::Orders;
use super::{NEAR, Story, one_of};

/// Earlier seeds tell the stories that they told before there was any upkeep.
pub const FIRST_SEED_WITH_UPKEEP: u64 = 1_000_000;
const DRAIN_LOOKS: usize = 40;

#[derive(Clone, Copy, Debug)]
pub enum Upkeep {
    /// New servers are added, and as many are drained and taken away.
    ReplaceServers,
    /// Some disks are full during a recovery, and their servers restart once they have room.
    RecoverBesideFullDisks,
    RebuildIndex,
    /// A server's disks are away during a recovery, and return in other places.
    MoveDisks,
    /// A lost ID is reopened and takes other bytes. Those are away at the next recovery, and the first are back.
    SwapRivals,
    FinishUpgrade,
}

impl Upkeep {
    pub const ALL: [Upkeep; 6] = [
        Upkeep::ReplaceServers,
        Upkeep::RecoverBesideFullDisks,
        Upkeep::RebuildIndex,
        Upkeep::MoveDisks,
        Upkeep::SwapRivals,
        Upkeep::FinishUpgrade,
    ];
}

impl Story {
    pub(super) fn keep_up(&mut self, upkeep: Upkeep) {
        match upkeep {
            Upkeep::FinishUpgrade => self.finish_upgrade(),
            // Version 1 is known not to survive the others.
            _ if self.is_upgrading => self.finish_upgrade(),
            Upkeep::ReplaceServers => self.replace_servers(),
            Upkeep::RecoverBesideFullDisks => self.recover_beside_full_disks(),
            Upkeep::RebuildIndex => self.rebuild_index(),
            Upkeep::MoveDisks => self.move_disks(),
            Upkeep::SwapRivals => self.swap_rivals(),
        }
    }

    fn ask_voter(&mut self, request: Request) -> Option<Reply> {
        let token = self.world.start_inspection(Host::Conductor, Call::AskVoter(request), TIMEOUT);
        for _ in 0..50 {
            self.wait(TIMEOUT / 40);
            if let Some((_, result)) = self.world.client(Host::Conductor).answers.remove(&token) {
                return if let Ok(Answer::Reply(reply)) = result { Some(reply) } else { None };
            }
        }
        None
    }

    pub(super) fn finish_upgrade(&mut self) {
        if self.is_upgrading {
            for server in self.servers() {
                if !self.world.machine(server).has_new_build {
                    self.with_stopped(server, |_| {});
                    self.wait(Duration::from_millis(300));
                }
            }
            self.wait(Duration::from_secs(1));
            let reply = self.ask_voter(Request::Activate(Version::SECOND));
            self.is_upgrading = reply != Some(Reply::Done);
        }
    }

    fn replace_servers(&mut self) {
        self.abandon_attempt();
        self.mend();
        self.wait(Duration::from_secs(3));
        // New clients find the cluster through the first server.
        let present = self.servers().skip(1).filter(|it| !self.taken_away.contains(it));
        let present = Vec::from_iter(present);
        let room = MAX_SERVERS - self.world.machines.len();
        let count = one_of(&mut self.dice, &[1, 3, present.len()]).min(room);
        if count == 0 || self.is_restoring || !self.takes_writes_and_orders() {
            return;
        }
        self.backup = None;
        (0..count).for_each(|_| self.world.add_machine());
        self.wait(Duration::from_secs(2));
        let old = present.into_iter().choose_multiple(&mut self.dice, count);
        let drained = Vec::from_iter(old.into_iter().filter(|&it| self.drain(ServerId(it))));
        self.say(format_args!("{drained:?} are drained, and taken away"));
        for &server in &drained {
            self.stop(&[server].into());
            self.empty(server, |_| true);
        }
        self.taken_away.extend(&drained);
        self.lists_added_servers = true;
        self.wait(Duration::from_secs(2));
        if !self.takes_writes_and_orders() {
            self.record.failures.push(format!("no order works without the drained {drained:?}"));
        }
    }

    /// Returns whether `drain --wait` would let the server go. If not, the drain is called off.
    fn drain(&mut self, server: ServerId) -> bool {
        self.order_drain(server, true);
        for _ in 0..DRAIN_LOOKS {
            self.wait(Duration::from_millis(200));
            if let Some(Reply::Status(status)) = self.ask_voter(Request::Status)
                && left_to_drain(&status, server).is_none()
                && confirm_drained(&status, server).is_ok()
            {
                return true;
            }
        }
        self.order_drain(server, false);
        false
    }

    /// The world's admin repeats the order until the map agrees.
    fn order_drain(&mut self, server: ServerId, draining: bool) {
        self.world.machine(server.0).ailments.drain_wanted = draining;
    }

    fn recover_beside_full_disks(&mut self) {
        self.work();
        let full = self.calls.last_stored.clone().map_or_else(|| self.victims(3), |it| it.1);
        self.servers().for_each(|it| self.lose_voter(it));
        let set_full = |story: &mut Story, is_full| {
            for &server in &full {
                let machine = story.world.machine(server);
                machine.full = is_full;
                machine.chunks.iter_mut().for_each(|it| it.set_full(is_full));
            }
        };
        self.say(format_args!("the disks of {full:?} are full"));
        set_full(self, true);
        self.recover();
        let running = Vec::from_iter(full.iter().filter(|&&it| self.world.machine(it).up));
        self.stop(&full);
        set_full(self, false);
        running.into_iter().for_each(|&it| self.start(it));
        self.wait(Duration::from_secs(2));
        self.start_order();
    }

    fn rebuild_index(&mut self) {
        let server = self.victims(1).pop_first().expect("there is one");
        if self.may_lose_disks_of(server) {
            self.say(format_args!("server {server} loses its journal"));
            self.backup = None;
            self.with_stopped(server, |machine| machine.chunks[0].lose_journal());
        }
    }

    fn swap_rivals(&mut self) {
        self.mend();
        self.wait(Duration::from_secs(1));
        let run = self.some_run();
        let id = format!("{run}1");
        for variant in [3, 4] {
            self.put(NEAR, format!("{run}0"), 0);
            self.await_answers();
            self.calls.last_stored = None;
            self.put(NEAR, id.clone(), variant);
            self.await_answers();
            let Some((_, holders)) = self.calls.last_stored.clone() else { return };
            self.stop(&holders);
            self.servers().for_each(|it| self.lose_voter(it));
            self.servers().filter(|it| !holders.contains(it)).for_each(|it| self.start(it));
            self.recover();
            if variant == 3 || self.dice.random_bool(0.3) {
                let (lost, reopen) = (self.absent_disks(), vec![run.clone()]);
                self.look_up_all();
                self.run_recover(Orders { lost, reopen, ..Orders::default() });
            }
        }
        self.look_up_all();
    }

    /// The new folders keep the first places, since they hold chunks by then.
    fn move_disks(&mut self) {
        self.empty_barred_servers();
        self.work();
        let Some((_, holders)) = self.calls.last_stored.clone() else { return };
        let has_room = |it: &u16| self.world.machines[usize::from(*it)].chunks.len() < 3;
        let moved = Vec::from_iter(holders.into_iter().filter(has_room));
        let mut away = Vec::new();
        for server in moved {
            if self.may_lose_disks_of(server) && self.dice.random_bool(0.9) {
                let old = self.world.machine(server).chunks[0].snapshot();
                self.empty(server, |disk| disk == 0);
                away.push((server, old));
            }
        }
        self.servers().for_each(|it| self.lose_voter(it));
        let forced = self.record.forced.clone();
        self.recover();
        self.work();
        // With no majority they are lost for ever.
        away.retain(|_| self.record.forced == forced);
        for (server, old) in away {
            self.say(format_args!("the old disk of server {server} returns as its last"));
            self.with_stopped(server, |it| it.chunks.push(it.chunks[0].sibling(old)));
            self.look_up_all();
        }
    }
}
