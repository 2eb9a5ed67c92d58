//! After the story the operator must get the cluster back: it takes writes and orders, has an answer for
//! every ID, and gives back each chunk of which a marked copy has survived.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::Chunk;
use chunkcast_workload::Host;

use super::calls::{Asked, TIMEOUT};
use super::judge::{Cause, Fact, Order};
use super::operator::Orders;
use super::{NEAR, Story};

const SETTLES_WITHIN: Duration = Duration::from_secs(5);
const LAST_RUN: &str = "last/";

impl Story {
    pub(super) fn end(&mut self) {
        self.empty_barred_servers();
        self.mend();
        self.wait(SETTLES_WITHIN);
        let ladder = [(false, false), (false, true), (true, true)];
        let mut works = self.takes_writes_and_orders();
        for (force, has_authority) in ladder {
            if !works {
                self.empty_barred_servers();
                let lost = self.absent_disks();
                self.run_recover(Orders { lost, force, has_authority, ..Orders::default() });
                works = self.takes_writes_and_orders();
                self.lists_added_servers |= !works;
            }
        }
        if !works {
            let why = format!("no `recover` brings the cluster back: {:?}", self.last_attempt);
            return self.record.failures.push(why);
        }
        (0..3).for_each(|_| self.finish_upgrade());
        if self.is_upgrading {
            return self.record.failures.push("the upgrade cannot be finished".into());
        }
        self.wait(SETTLES_WITHIN);
        self.read_survivors(false);
        let lost = self.absent_disks();
        self.look_up_all();
        if !self.unanswered(Asked::Locate).is_empty() {
            self.run_recover(Orders { lost, reopen: vec![String::new()], ..Orders::default() });
        }
        for id in self.unanswered(Asked::Locate) {
            self.record.failures.push(format!("{id} has no answer after `--reopen`"));
        }
        self.read_survivors(true);
    }

    fn has_answered(&self, from: usize, name: &str) -> impl Iterator<Item = Fact> {
        self.record.told[from..].iter().filter(move |it| it.name == name).map(|it| it.fact)
    }

    pub(super) fn await_answers(&mut self) {
        self.wait_until(2 * TIMEOUT, |story| story.calls.are_answered());
    }

    pub(super) fn takes_writes_and_orders(&mut self) -> bool {
        [NEAR, Host::Conductor].into_iter().for_each(|it| self.restart_client(it));
        let run = format!("{}-{LAST_RUN}", self.trial_runs);
        self.trial_runs += 1;
        (0..5).any(|_| {
            let from = self.record.told.len();
            self.put(NEAR, format!("{run}0"), 0);
            self.await_answers();
            self.ask(Host::Conductor, Asked::Order(Order::Seal, run.clone()));
            self.await_answers();
            self.has_answered(from, &run).any(|it| it == Fact::Done(Order::Seal))
        })
    }

    fn unanswered(&mut self, call: fn(String) -> Asked) -> Vec<String> {
        let from = self.record.told.len();
        self.calls.ids().for_each(|id| self.ask(NEAR, call(id)));
        self.await_answers();
        self.calls.ids().filter(|id| self.has_answered(from, id).next().is_none()).collect()
    }

    /// Until `is_decided`, the mark of an ID that was freed may wait for a missing disk.
    fn read_survivors(&mut self, is_decided: bool) {
        self.look_up_all();
        let disks = self.world.machines.iter().flat_map(|machine| &machine.chunks);
        let marked =
            disks.flat_map(|disk| disk.copies()).filter(|it| it.noted.is_some() && it.sound);
        let has_rival = |chunk: &Chunk| {
            let mut told = self.record.told.iter().rev().filter(|it| it.name == chunk.id.as_str());
            let recorded = told.find(|it| matches!(it.fact, Fact::Recorded(_) | Fact::Absent));
            recorded.is_some_and(|it| matches!(it.fact, Fact::Recorded(own) if own != chunk.digest))
        };
        let marked = marked.filter(|it| !has_rival(&it.chunk));
        let marked = BTreeSet::from_iter(marked.map(|it| it.chunk.id.to_string()));
        let from = self.record.told.len();
        let unanswered = self.unanswered(Asked::Get);
        for id in self.calls.ids().filter(|id| marked.contains(id)) {
            let was_freed = self.record.excuses_of(&id).any(|it| it.cause != Cause::LostOrders);
            let may_wait = !is_decided && was_freed && self.lacks_a_disk();
            if self.has_answered(from, &id).any(|it| it == Fact::Absent)
                || unanswered.contains(&id) && !may_wait
            {
                self.record.failures.push(format!("{id} cannot be read, though a disk has it"));
            }
        }
    }

    fn lacks_a_disk(&self) -> bool {
        let mut logs = self.world.voters().map(|(_, it)| it.state_machine().custody_status());
        logs.any(|it| {
            !it.catalogue.missing_disks.is_empty()
                || it.recovery.is_some_and(|it| !it.lost.is_empty())
        })
    }
}
