//! Moves copies of whole chunks: into more racks, and from full servers to emptier ones.
//!
//! A move is a repair task, as for a drain, with a [`Move`] in the log to say whose place the new copy
//! takes. It comes to rest because a move either adds a rack, or keeps the racks and uses up a budget
//! of bytes. journal/decisions/moving-whole-chunks.md has the alternatives.

mod levelling;
mod planner;
mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_placement::{Command, Entry};
use chunkcast_wire::{Balance, ChunkId, ClusterMap, Retirable, ServerId, Time};

use self::levelling::Levelling;
pub(crate) use self::planner::Servers;
use self::planner::{Need, Plan, Planner, Racks};
use self::sweep::{SLICE_RECORDS, Sought, Sweep};
pub(crate) use self::sweep::{SweepSlice, Swept};
use super::Advice;
use super::repair_tasks::RepairTasks;
use crate::Out;
use crate::applier::Applier;

const ROUND_EVERY: Duration = Duration::from_millis(20);
const MAX_MOVES_PER_ROUND: usize = 128;
/// Each round allows one more move, and each move that ends this many. A burst would have every server
/// shake hands with its sources at the same moment, which writes on a busy cluster feel.
const MOVES_PER_FINISHED: usize = 2;
/// A round ends after this many chunks whose servers were busy.
const MAX_MISSES_PER_ROUND: usize = 16;
const REVIEW_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Balancer {
    /// `None` until the first poll.
    racks: Option<Arc<Racks>>,
    /// Whether a pass has seen every record since the racks last changed.
    is_counted: bool,
    /// Whether the log knew of no chunk in one rack when that pass began.
    began_spread: bool,
    /// By [`Need`].
    sweeps: [Sweep; Need::ALL.len()],
    levelling: Levelling,
    /// The old holder of each move that is under way, and how many each has.
    open: BTreeMap<ChunkId, ServerId>,
    leaving: BTreeMap<ServerId, usize>,
    /// How many may start now. It is not saved up while there is nothing to move.
    allowance: usize,
    next_round: Time,
    next_review: Time,
}

impl Balancer {
    pub fn new(term: u64) -> Balancer {
        Balancer {
            racks: None,
            is_counted: false,
            began_spread: false,
            sweeps: Need::ALL.map(|need| Sweep::new(term, need)),
            levelling: Levelling::default(),
            open: BTreeMap::new(),
            leaving: BTreeMap::new(),
            allowance: 0,
            next_round: Time::ZERO,
            next_review: Time::ZERO,
        }
    }

    pub fn report(&self, map: &ClusterMap) -> Balance {
        let is_current = self.racks.as_ref().is_some_and(|it| it.are_as_in(map));
        Balance {
            counted: self.is_counted && is_current,
            began_spread: self.began_spread && is_current,
            in_one_rack: self.sweeps[Need::SecondRack as usize].count(),
            in_two_racks: self.sweeps[Need::ThirdRack as usize].count(),
            bytes_to_level: self.levelling.bytes_left(),
        }
    }

    pub fn on_changed(&mut self, now: Time, id: &ChunkId, entry: &Entry, map: &ClusterMap) {
        if let Some(from) = self.open.remove(id) {
            self.allowance += MOVES_PER_FINISHED;
            self.leaving.entry(from).and_modify(|count| *count -= 1);
        }
        self.sweeps.iter_mut().for_each(|sweep| sweep.remove(id));
        if let Some(need) = self.racks.as_ref().and_then(|racks| racks.need_in(map, entry)) {
            self.sweep(need).add(now, id.clone(), *entry);
        }
    }

    pub fn on_retired(&mut self, target: &Retirable, index: u64) {
        self.sweeps.iter_mut().for_each(|sweep| sweep.forget(target, index));
    }

    pub fn on_swept(&mut self, now: Time, swept: Swept, applier: &Applier) {
        let (sought, Some(racks)) = (swept.need(), self.racks.clone()) else { return };
        let Some((found, is_last)) = self.sweep(sought).on_swept(swept) else { return };
        for (id, entry) in found {
            // What the log changed since the table was read is newer.
            let entry = applier.records.recent(&id).unwrap_or(entry);
            let need = if sought == Need::Room { Some(sought) } else { racks.need(&entry) };
            if let Some(need) = need {
                self.sweep(need).on_found(now, id, entry);
            }
        }
        if is_last {
            // A count has moved next to nothing, so the first pass that does follows it at once.
            let records = if self.is_counted { applier.state_machine.counters().chunks } else { 0 };
            self.sweep(sought).end_pass(now, records);
            self.is_counted |= sought == Need::SecondRack;
        }
    }

    /// Keeps the passes over the table going. Call it only when the state machine is current.
    pub fn survey(&mut self, now: Time, applier: &mut Applier, out: &mut Out) {
        let racks = self.follow_map(applier);
        for sweep in &mut self.sweeps {
            let need = sweep.need();
            let has_work = match need {
                Need::Room => sweep.is_idle() && self.levelling.wants_pass(),
                _ => self.is_counted && sweep.has_left_some_behind(),
            };
            if has_work && sweep.is_rested(now) {
                sweep.start_pass(applier.state_machine.index());
                if need == Need::Room {
                    self.levelling.on_pass();
                }
            }
            let is_count = !self.is_counted && need == Need::SecondRack;
            let sought = || match need {
                Need::Room => Sought::HeldBy(self.levelling.givers().collect()),
                _ => Sought::Crowded(racks.clone(), (!is_count).then_some(need)),
            };
            sweep.poll(applier, is_count, sought, out);
        }
    }

    /// Counts anew if other racks are wanted, or a server has changed its own.
    fn follow_map(&mut self, applier: &mut Applier) -> Arc<Racks> {
        let map = applier.state_machine.map();
        if let Some(racks) = self.racks.as_ref().filter(|it| it.map_version() == map.version) {
            return racks.clone();
        }
        let racks = Arc::new(Racks::of(map));
        if !self.racks.replace(racks.clone()).is_some_and(|old| old.are_as_in(map)) {
            self.sweep(Need::SecondRack).clear();
            self.sweep(Need::ThirdRack).clear();
            self.is_counted = !racks.are_several() || applier.state_machine.counters().chunks == 0;
            self.began_spread = applier.state_machine.is_spread();
            if !self.is_counted {
                self.sweep(Need::SecondRack).start_pass(applier.save_soon());
            }
        }
        racks
    }

    pub fn next_round(&self) -> Time {
        let due = self.sweeps.iter().map(Sweep::next_due).min().unwrap_or(Time::NEVER);
        due.max(self.next_round)
    }

    /// Leaves this round to healing.
    pub fn give_way(&mut self, now: Time) {
        self.next_round = now + ROUND_EVERY;
    }

    /// One round of moves, if it is due.
    pub fn advise(
        &mut self,
        now: Time,
        applier: &Applier,
        servers: &Servers<'_>,
        repair_tasks: &mut RepairTasks,
        advice: &mut Advice,
    ) {
        if now < self.next_round().min(self.next_review) {
            return;
        }
        let is_under_way = !self.open.is_empty() || now < self.next_round + ROUND_EVERY;
        self.next_round = now + ROUND_EVERY;
        let state_machine = &applier.state_machine;
        let planner = Planner::new(state_machine, servers);
        if now >= self.next_review {
            self.review(now, &planner, repair_tasks);
            let is_spread = self.is_counted
                && self.sweep(Need::SecondRack).count() == 0
                && self.racks.as_ref().is_some_and(|racks| racks.are_several());
            // The next leader reads a smaller table at once.
            if is_spread
                && !state_machine.is_spread()
                && state_machine.counters().chunks > SLICE_RECORDS as u64
            {
                advice.commands.push(Command::Spread { as_of: state_machine.index() });
            }
        }
        let mut misses = 0;
        self.allowance = MAX_MOVES_PER_ROUND.min(1 + self.allowance * usize::from(is_under_way));
        for _ in 0..MAX_MOVES_PER_ROUND {
            if self.allowance == 0 || !repair_tasks.has_room(false) {
                break;
            }
            let Some(sweep) = self.sweeps.iter_mut().find(|it| it.next_due() <= now) else { break };
            let (need, (id, entry)) = (sweep.need(), sweep.first());
            if repair_tasks.has(&id) || self.open.contains_key(&id) {
                sweep.put_off(now + REVIEW_EVERY, &id);
                continue;
            }
            if sweep.gives_up(&id) {
                continue;
            }
            let leaving =
                |it| state_machine.replaced_count(it) + self.leaving.get(&it).unwrap_or(&0);
            match planner.plan(now, need, &entry, &self.levelling, &leaving, repair_tasks) {
                Plan::Move(planned) => {
                    self.allowance -= 1;
                    if need == Need::Room {
                        self.levelling.charge(planned, entry.size);
                    }
                    repair_tasks.start(now, id.clone(), planned.to, entry.size, false);
                    self.open.insert(id.clone(), planned.from);
                    *self.leaving.entry(planned.from).or_default() += 1;
                    sweep.on_tried(now, &id);
                    advice.rebuild.entry(planned.to).or_default().push(entry.record(id.clone()));
                    advice.commands.push(Command::Move(id, planned));
                }
                // Any other chunk of that server will do.
                Plan::Impossible if need == Need::Room => sweep.remove(&id),
                Plan::Impossible => sweep.on_tried(now, &id),
                Plan::Later => {
                    sweep.put_off(self.next_round, &id);
                    misses += 1;
                    if misses == MAX_MISSES_PER_ROUND {
                        break;
                    }
                }
            }
        }
    }

    fn review(&mut self, now: Time, planner: &Planner<'_>, repair_tasks: &RepairTasks) {
        self.next_review = now + REVIEW_EVERY;
        for (_, from) in self.open.extract_if(.., |id, _| !repair_tasks.has(id)) {
            self.leaving.entry(from).and_modify(|count| *count -= 1);
        }
        let is_idle = self.sweep(Need::Room).is_idle();
        self.levelling.review(now, &planner.spaces(), is_idle);
        if !is_idle && self.levelling.bytes_left() == 0 {
            self.sweep(Need::Room).clear();
        }
    }

    fn sweep(&mut self, need: Need) -> &mut Sweep {
        &mut self.sweeps[need as usize]
    }
}
