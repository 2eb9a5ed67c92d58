//! Finds the chunks that are short of copies, and advises servers to fetch them.
//!
//! Advice decides nothing. A server that follows it claims its copy like any other, and the rule
//! says whether the copy counts. So advice may be lost, repeated or stale at no risk.

mod backlog;
mod repair_tasks;
mod table_scan;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use backlog::Backlog;
use chunkcast_placement::{Condition, Records};
use chunkcast_wire::{ChunkId, Healing, Record, Retirable, ServerId, Time};
use repair_tasks::{Choice, RepairTasks};
use table_scan::TableScan;
pub(crate) use table_scan::{Findings, Slice};

use crate::Out;
use crate::applier::Applier;

const ROUND_EVERY: Duration = Duration::from_millis(10);
/// The records of twice as many are fetched ahead.
const MAX_CHUNKS_PER_ROUND: usize = 256;
/// A round ends after this many chunks for which no server was free.
const MAX_MISSES_PER_ROUND: usize = 16;
/// Each costs a voter a few checks of signatures, on the thread that commits.
const MAX_RECEIPTS_PER_ROUND: usize = 8;
const MIN_GAP_BETWEEN_REFILLS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Advice {
    pub rebuild: BTreeMap<ServerId, Vec<Record>>,
    /// Chunks that may be made up, and are not copied before their holder has proved otherwise.
    pub show_receipts: BTreeMap<ServerId, Vec<ChunkId>>,
}

pub(crate) struct Healer {
    table_scan: TableScan,
    /// The state machine's count of upheavals when the table scan last started.
    upheavals: Option<u64>,
    backlog: Backlog,
    repair_tasks: RepairTasks,
    next_round: Time,
    next_refill: Time,
}

impl Healer {
    pub fn new(term: u64) -> Healer {
        Healer {
            table_scan: TableScan::new(term),
            upheavals: None,
            backlog: Backlog::default(),
            repair_tasks: RepairTasks::default(),
            next_round: Time::ZERO,
            next_refill: Time::ZERO,
        }
    }

    pub fn report(&self, applier: &Applier) -> Healing {
        let [none, one, two, to_move] = self.backlog.counts();
        Healing {
            surveyed: self.upheavals == Some(applier.state_machine.upheavals())
                && self.table_scan.is_done(),
            short: [none, one, two],
            to_move: to_move + applier.state_machine.draining_claims() as u64,
            rebuilt: applier.state_machine.counters().rebuilt,
        }
    }

    pub fn on_changed(&mut self, now: Time, id: ChunkId, condition: Condition) {
        self.repair_tasks.finish(now, &id);
        self.backlog.set(id, condition);
    }

    /// Only these chunks are forgotten. A new table scan for each retirement would never end in a
    /// cluster that retires as fast as it writes.
    pub fn on_retired(&mut self, target: &Retirable) {
        self.repair_tasks.cancel(target);
        self.backlog.forget(target);
    }

    pub fn on_findings(&mut self, findings: Findings, applier: &Applier) {
        for (id, condition) in self.table_scan.on_findings(findings) {
            // What the log changed since the table was read has been reported, and is newer.
            if !self.backlog.has(&id) {
                let recent = applier.records.recent(&id);
                self.backlog.set(
                    id,
                    recent.map_or(condition, |e| e.condition(applier.state_machine.map())),
                );
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        for (id, server) in self.repair_tasks.take_overdue(now) {
            self.backlog.retry(now, &id, Some(server));
        }
    }

    /// Keeps the table scan going. Call it only when the state machine is current.
    pub fn table_scan(&mut self, now: Time, applier: &mut Applier, out: &mut Out) {
        let upheavals = applier.state_machine.upheavals();
        if self.upheavals.replace(upheavals) != Some(upheavals) {
            self.backlog = Backlog::default();
            if !applier.state_machine.never_troubled() {
                self.table_scan.restart(applier, None);
            }
        } else if !self.table_scan.is_done() {
            self.next_refill = now + MIN_GAP_BETWEEN_REFILLS;
        } else if now >= self.next_refill
            && let Some(from) = self.backlog.wants_refill()
        {
            self.backlog = Backlog::default();
            self.table_scan.restart(applier, Some(from));
        }
        self.table_scan.poll(applier, out);
    }

    pub fn next_round(&self) -> Time {
        self.backlog.next_due().map_or(Time::NEVER, |due| due.max(self.next_round))
    }

    /// One round of advice, if it is due.
    pub fn advise(
        &mut self,
        now: Time,
        applier: &mut Applier,
        can_rebuild: impl Fn(ServerId) -> bool,
    ) -> io::Result<Advice> {
        let mut advice = Advice::default();
        if now < self.next_round() {
            return Ok(advice);
        }
        self.next_round = now + ROUND_EVERY;
        for id in self.backlog.upcoming().take(2 * MAX_CHUNKS_PER_ROUND) {
            if applier.records.has_room_to_fetch() {
                applier.records.fetch(id);
            }
        }
        let (state_machine, map) = (&applier.state_machine, applier.state_machine.map());
        let usable = map.members.iter().filter(|(server, member)| {
            member.takes_writes() && state_machine.session(**server).1 && can_rebuild(**server)
        });
        let targets: Vec<_> = usable.map(|(_, member)| member.location).collect();
        let (mut misses, mut receipts) = (0, 0);
        for _ in 0..MAX_CHUNKS_PER_ROUND {
            if !self.backlog.upcoming().next().is_some_and(|id| applier.records.can_locate(id)) {
                break;
            }
            let Some((id, history)) = self.backlog.pop(now) else { break };
            // The end of its repair task puts it back in the queue.
            if self.repair_tasks.has(&id) {
                continue;
            }
            let retired = applier.records.is_retired(id.as_str())?;
            let entry = if retired { None } else { applier.records.find(&id)? };
            let Some(entry) = entry.filter(|entry| entry.condition(map) != Condition::Settled)
            else {
                self.backlog.set(id, Condition::Settled);
                continue;
            };
            if let Some(witness) = state_machine.lone_witness(&entry) {
                self.backlog.postpone(now, &id);
                advice.show_receipts.entry(witness).or_default().push(id);
                receipts += 1;
                if receipts == MAX_RECEIPTS_PER_ROUND {
                    break;
                }
                continue;
            }
            match self.repair_tasks.choose(now, &entry, history, &targets, map) {
                Choice::Server(server) => {
                    self.repair_tasks.start(now, id.clone(), server, entry.size);
                    advice.rebuild.entry(server).or_default().push(entry.record(id));
                    continue;
                }
                Choice::AllBusy => self.backlog.requeue(now, &id),
                Choice::Nobody => self.backlog.retry(now, &id, None),
            }
            misses += 1;
            if misses == MAX_MISSES_PER_ROUND {
                break;
            }
        }
        Ok(advice)
    }
}
