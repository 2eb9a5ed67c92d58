//! Advises servers to fetch the chunks that the [survey](crate::survey) has found.
//!
//! Advice decides nothing. A server that follows it claims its copy like any other, and the rule
//! says whether the copy counts. So advice may be lost, repeated or stale at no risk.

mod balancer;
mod budget;
mod repair_tasks;
mod revival;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use balancer::Balancer;
pub(crate) use balancer::{Servers, SweepSlice, Swept};
use chunkcast_placement::{Command, Condition, Entry};
use chunkcast_wire::{
    AdvanceMeter, Advances, ChunkId, ClusterMap, Healing, Record, RecoveryStage, Retirable,
    ServerId, Time,
};
use repair_tasks::{Choice, RepairTasks};
use revival::Revival;

use crate::Out;
use crate::applier::Applier;
use crate::survey::{Backlog, Survey};

/// A full round is followed in half of this time.
const ROUND_EVERY: Duration = Duration::from_millis(4);
/// That is 256,000 a second. The records of twice as many are fetched ahead.
const MAX_CHUNKS_PER_ROUND: usize = 512;
/// A round ends after this many chunks for which no server was free.
const MAX_MISSES_PER_ROUND: usize = 16;
/// Each costs a voter a few checks of signatures, on the thread that commits.
const MAX_RECEIPTS_PER_ROUND: usize = 8;

#[derive(Default)]
pub(crate) struct Advice {
    pub rebuild: BTreeMap<ServerId, Vec<Record>>,
    /// Chunks that may be made up, and are not copied before their holder has proved otherwise.
    pub show_receipts: BTreeMap<ServerId, Vec<ChunkId>>,
    /// These must be in the log before the claims that `rebuild` leads to.
    pub commands: Vec<Command>,
}

pub(crate) struct Healer {
    balancer: Balancer,
    repair_tasks: RepairTasks,
    revival: Revival,
    next_round: Time,
    /// How many of the queue's first records have been asked for. It only spares asking again.
    fetched_ahead: usize,
    /// In the order of the fields of [`Advances`].
    meters: [AdvanceMeter; 4],
}

impl Healer {
    pub fn new(term: u64) -> Healer {
        Healer {
            balancer: Balancer::new(term),
            repair_tasks: RepairTasks::default(),
            revival: Revival::default(),
            next_round: Time::ZERO,
            fetched_ahead: 0,
            meters: Default::default(),
        }
    }

    pub fn report(&self, survey: &Survey, applier: &Applier) -> Healing {
        let balance = self.balancer.report(applier.state_machine.map());
        let [rebuilding, draining, spreading, levelling] = self.meters.map(|it| it.read());
        let advances = Advances { rebuilding, draining, spreading, levelling };
        Healing { balance, advances, ..survey.report(applier) }
    }

    pub fn measure(&mut self, now: Time, survey: &Survey, applier: &Applier) {
        let Healing { surveyed, short: [_, one, two], to_move, balance, .. } =
            self.report(survey, applier);
        let left = [
            surveyed.then_some(2 * one + two),
            surveyed.then_some(to_move),
            balance.counted.then_some(2 * balance.in_one_rack + balance.in_two_racks),
            Some(balance.bytes_to_level),
        ];
        for (meter, left) in self.meters.iter_mut().zip(left) {
            left.into_iter().for_each(|left| meter.observe(now, left));
        }
    }

    pub fn on_changed(&mut self, now: Time, id: &ChunkId, entry: &Entry, map: &ClusterMap) {
        self.balancer.on_changed(now, id, entry, map);
        self.repair_tasks.finish(now, id);
        self.revival.on_changed(now, id);
    }

    pub fn on_log_queue(&mut self, now: Time, voter: ServerId, delay: Duration) {
        self.repair_tasks.budget.on_log_queue(now, voter, delay);
    }

    pub fn on_retired(&mut self, target: &Retirable, index: u64) {
        self.balancer.on_retired(target, index);
        self.repair_tasks.cancel(target);
    }

    pub fn on_swept(&mut self, now: Time, swept: Swept, applier: &Applier) {
        self.balancer.on_swept(now, swept, applier);
    }

    /// Adds moves of whole chunks to `advice`, unless there is healing or draining to be done first.
    pub fn balance(
        &mut self,
        now: Time,
        applier: &mut Applier,
        survey: &Survey,
        servers: &Servers<'_>,
        advice: &mut Advice,
        out: &mut Out,
    ) {
        if applier.state_machine.recovery_stage() != RecoveryStage::Complete
            || !survey.is_complete(&applier.state_machine)
            || survey.backlog.next_due() == Some(Time::ZERO)
        {
            return self.balancer.give_way(now);
        }
        self.balancer.survey(now, applier, out);
        self.balancer.advise(now, applier, servers, &mut self.repair_tasks, advice);
    }

    pub fn tick(&mut self, now: Time, servers_up: BTreeSet<ServerId>, backlog: &mut Backlog) {
        self.revival.tick(now, servers_up, backlog);
        for (id, server) in self.repair_tasks.take_overdue(now) {
            backlog.retry(now, &id, Some(server));
        }
    }

    /// This voter no longer leads, but may again.
    pub fn give_back(self, now: Time, backlog: &mut Backlog) {
        self.repair_tasks.ids().for_each(|id| backlog.requeue(now, id));
    }

    pub fn next_round(&self, backlog: &Backlog) -> Time {
        self.next_repairs(backlog).min(self.balancer.next_round())
    }

    fn next_repairs(&self, backlog: &Backlog) -> Time {
        backlog.next_due().map_or(Time::NEVER, |due| due.max(self.next_round))
    }

    /// One round of advice, if it is due.
    pub fn advise(
        &mut self,
        now: Time,
        applier: &mut Applier,
        backlog: &mut Backlog,
        is_up: impl Fn(ServerId) -> bool,
        can_rebuild: impl Fn(ServerId) -> bool,
    ) -> Advice {
        let mut advice = Advice::default();
        self.repair_tasks.budget.review(now, applier.state_machine.counters().commits);
        if now < self.next_repairs(backlog) {
            return advice;
        }
        self.next_round = now + ROUND_EVERY;
        // Other chunks may have come before them, or a checkpoint may have dropped them.
        if backlog.upcoming().next().and_then(|id| applier.records.held_in_memory(id)).is_none() {
            self.fetched_ahead = 0;
        }
        let asked = std::mem::replace(&mut self.fetched_ahead, 2 * MAX_CHUNKS_PER_ROUND);
        applier.records.fetch_first(backlog.upcoming().take(self.fetched_ahead).skip(asked));
        let (state_machine, map) = (&applier.state_machine, applier.state_machine.map());
        let usable = map.members.iter().filter(|(server, member)| {
            member.takes_writes() && state_machine.session(**server).1 && can_rebuild(**server)
        });
        let targets: Vec<_> = usable.map(|(_, member)| member.location).collect();
        let (mut misses, mut receipts) = (0, 0);
        for _ in 0..MAX_CHUNKS_PER_ROUND {
            let next = backlog.upcoming().next();
            let Some(entry) = next.and_then(|id| applier.records.held_in_memory(id)) else { break };
            let is_last_copy = entry.is_some_and(|it| it.condition(map) == Condition::Short(1));
            if !self.repair_tasks.has_room(is_last_copy) {
                break;
            }
            let Some((id, history)) = backlog.pop(now) else { break };
            self.fetched_ahead -= 1;
            // The end of its repair task puts it back in the queue.
            if self.repair_tasks.has(&id) {
                continue;
            }
            let Some(entry) = entry.filter(|entry| entry.condition(map) != Condition::Settled)
            else {
                backlog.set(id, Condition::Settled);
                continue;
            };
            if let Some(witness) = state_machine.lone_witness(&entry) {
                backlog.postpone(now, &id);
                advice.show_receipts.entry(witness).or_default().push(id);
                receipts += 1;
                if receipts == MAX_RECEIPTS_PER_ROUND {
                    break;
                }
                continue;
            }
            // A silent holder may still serve, but must not keep the rebuilders from other chunks.
            let copies = entry.placement.servers().into_iter().zip(entry.standings(map));
            let mut sound = copies.filter(|(_, standing)| standing.is_sound()).peekable();
            if !history.is_stubborn() && sound.peek().is_some() && !sound.any(|(it, _)| is_up(it)) {
                backlog.postpone(now, &id);
                continue;
            }
            match self.repair_tasks.choose(now, &entry, history, &targets, map) {
                Choice::Server(server) => {
                    self.repair_tasks.start(now, id.clone(), server, entry.size, is_last_copy);
                    advice.rebuild.entry(server).or_default().push(entry.record(id));
                    continue;
                }
                Choice::AllBusy => backlog.requeue(now, &id),
                Choice::Nobody => backlog.retry(now, &id, None),
            }
            misses += 1;
            if misses == MAX_MISSES_PER_ROUND {
                break;
            }
        }
        if advice.rebuild.values().map(Vec::len).sum::<usize>() == MAX_CHUNKS_PER_ROUND {
            self.next_round = now + ROUND_EVERY / 2;
        }
        advice
    }
}
