//! After the story the operator must get the cluster back: it takes writes and orders, has an answer for
//! every ID, and gives back each chunk of which a marked copy has survived.

use std::collections::BTreeSet;
use std::time::Duration;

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
        let mut works = self.takes_writes_and_orders(0);
        for (step, (force, has_authority)) in (1..).zip(ladder) {
            if !works {
                self.empty_barred_servers();
                let lost = self.absent_disks();
                self.run_recover(Orders { lost, force, has_authority, ..Orders::default() });
                works = self.takes_writes_and_orders(step);
                self.lists_added_servers |= !works;
            }
        }
        if !works {
            let why = format!("no `recover` brings the cluster back: {:?}", self.last_attempt);
            return self.record.failures.push(why);
        }
        self.wait(SETTLES_WITHIN);
        self.read_survivors();
        let lost = self.absent_disks();
        self.look_up_all();
        if !self.unanswered(Asked::Locate).is_empty() {
            self.run_recover(Orders { lost, reopen: vec![String::new()], ..Orders::default() });
        }
        for id in self.unanswered(Asked::Locate) {
            self.record.failures.push(format!("{id} has no answer after `--reopen`"));
        }
    }

    fn has_answered(&self, from: usize, name: &str) -> impl Iterator<Item = Fact> {
        self.record.told[from..].iter().filter(move |it| it.name == name).map(|it| it.fact)
    }

    fn await_answers(&mut self) {
        self.wait_until(2 * TIMEOUT, |story| story.calls.are_answered());
    }

    fn takes_writes_and_orders(&mut self, step: usize) -> bool {
        [NEAR, Host::Conductor].into_iter().for_each(|it| self.restart_client(it));
        let run = format!("{step}-{LAST_RUN}");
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

    /// A mark may be too old only if the run was decided, or wholly lost.
    fn read_survivors(&mut self) {
        let disks = self.world.machines.iter().flat_map(|machine| &machine.chunks);
        let marked =
            disks.flat_map(|disk| disk.copies()).filter(|it| it.noted.is_some() && it.sound);
        let marked = BTreeSet::from_iter(marked.map(|it| it.chunk.id.to_string()));
        for id in self.unanswered(Asked::Get) {
            let is_current = self.record.excuses_of(&id).all(|it| it.cause == Cause::LostOrders);
            if marked.contains(&id) && is_current {
                self.record.failures.push(format!("{id} cannot be read, though a disk has it"));
            }
        }
    }
}
