//! The rule that deals positions to the workers of groups of followers.
//!
//! A group is a frontier, and the spans below it that are not done. A position leaves those only by the
//! word of the worker that holds it, and has one holder at a time. Clocks decide only when a worker asks
//! to have silent ones expelled.
//!
//! All groups are in memory. A checkpoint writes one row for each that has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use chunkcast_disk::{Changes, View, prefix_range};
use chunkcast_wire::{
    Fact, FeedPosition, Founding, GroupFounding, GroupName, GroupProgress, GroupReply,
    GroupRequest, GroupSummary, KeyFingerprint, Lease, MAX_GROUP_WORKERS, MAX_HELD_SPANS,
    MAX_SILENCES, Run, Silence, Spans, WorkerPatience, WorkerTurn, codec, positions_of,
};
use serde::{Deserialize, Serialize};

use crate::rows::damaged;

const KEYS: &[u8] = b"\0group";
const FORGOTTEN_KEY: &[u8] = b"\0forgotten";
const MAX_PAGE_GROUPS: usize = 128;
/// Of all groups together. A span weighs 1 and takes 32 bytes, so this is about 128 MiB.
const MAX_WEIGHT: usize = 1 << 22;
/// Of the groups that one key has founded. That is 32,768 with no workers.
const MAX_WEIGHT_PER_KEY: usize = MAX_WEIGHT / 8;
const GROUP_WEIGHT: usize = 16;
/// With its first span, so that a worker that holds nothing can always take.
const WORKER_WEIGHT: usize = 6;

/// The entry that is being applied.
#[derive(Clone, Copy)]
pub struct LogMoment {
    pub founding: Option<Founding>,
    pub index: u64,
    /// The cursor of the newest commit.
    pub newest: u64,
    /// That of the newest one which an earlier log may have dealt.
    pub newest_inherited: Option<u64>,
}

#[derive(Clone, Default)]
pub struct FollowerGroups {
    groups: BTreeMap<GroupName, Arc<Group>>,
    /// By founding key.
    weights: BTreeMap<u64, usize>,
    weight: usize,
    unsaved: BTreeSet<GroupName>,
    /// How many groups were forgotten since the first `Join`. Counting earlier ones would depend on how
    /// much of the log this voter had applied before its upgrade.
    forgotten: Option<u64>,
}

/// What a checkpoint writes.
pub(crate) struct GroupChanges {
    /// `None` removes a group.
    groups: Vec<(GroupName, Option<Arc<Group>>)>,
    forgotten: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Group {
    founder: u64,
    born: u64,
    frontier: FeedPosition,
    workers: BTreeMap<u64, Worker>,
    /// What each former worker has left. It counts as a worker until it is all taken.
    returned: Vec<Spans>,
    /// The positions below this were passed over, since the group began with only new commits.
    #[serde(skip)]
    start: FeedPosition,
    #[serde(skip)]
    has_awaited_series: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Worker {
    /// The number and log index of its last turn.
    turn: u64,
    heard_at: u64,
    held: Spans,
    /// These two answer a repeat of that turn.
    granted: Spans,
    is_redelivery: bool,
    /// A worker of an earlier release has none, and is judged by that of each other worker.
    #[serde(skip)]
    patience_beats: Option<u32>,
}

impl Worker {
    /// Whether another worker's turn shows that it has been silent for all of its patience.
    fn is_overdue(&self, turn: &WorkerTurn, witness: Option<&WorkerPatience>) -> bool {
        let Some((own, witness)) = self.patience_beats.zip(witness) else {
            return self.heard_at <= turn.expel_through;
        };
        let first = Silence { index: turn.expel_through, beats: witness.beats };
        witness
            .silences
            .iter()
            .chain([&first])
            .any(|it| self.heard_at <= it.index && own <= it.beats)
    }
}

impl FollowerGroups {
    pub(crate) fn load(table: &dyn View) -> io::Result<FollowerGroups> {
        let mut rows = Vec::new();
        table.scan_range(KEYS, Some(&prefix_range(KEYS).end), &mut |key, row| {
            rows.push((codec::decode(&key[KEYS.len()..]), Group::from_row(row)));
            ControlFlow::Continue(())
        })?;
        let mut all = FollowerGroups::default();
        for (name, group) in rows {
            all.insert(name.map_err(damaged)?, Arc::new(group.map_err(damaged)?));
        }
        all.unsaved.clear();
        all.forgotten = table
            .get(FORGOTTEN_KEY)?
            .map(|row| codec::decode(&row))
            .transpose()
            .map_err(damaged)?;
        Ok(all)
    }

    pub(crate) fn begin_checkpoint(&mut self) -> GroupChanges {
        let change = |name| {
            let group = self.groups.get(&name).cloned();
            (name, group)
        };
        let groups = std::mem::take(&mut self.unsaved).into_iter().map(change).collect();
        GroupChanges { groups, forgotten: self.forgotten }
    }

    /// For a request that is in the log.
    pub fn apply(
        &mut self,
        key: KeyFingerprint,
        request: &GroupRequest,
        at: LogMoment,
    ) -> GroupReply {
        match request {
            GroupRequest::Turn(name, turn) => self.take_turn(key.0, name, turn, None, at),
            GroupRequest::PatientTurn(name, turn, patience) => {
                self.take_turn(key.0, name, turn, Some(patience), at)
            }
            GroupRequest::Join(name, turn, patience, known) => {
                let forgotten = *self.forgotten.get_or_insert(0);
                if *known != forgotten && !self.groups.contains_key(name) {
                    return GroupReply::Outdated { forgotten };
                }
                self.take_turn(key.0, name, turn, Some(patience), at)
            }
            GroupRequest::Forget(name, born) => {
                if self.groups.get(name).is_some_and(|group| group.born == *born) {
                    self.remove(name);
                    self.forgotten = self.forgotten.map(|count| count + 1);
                }
                GroupReply::NoMember
            }
            request => self.read(request),
        }
    }

    /// For one that changes nothing.
    pub fn read(&self, request: &GroupRequest) -> GroupReply {
        let summary = |(name, group): (&GroupName, &Arc<Group>)| GroupSummary {
            group: name.clone(),
            born: group.born,
            progress: group.progress(),
        };
        let groups: Vec<_> = match request {
            GroupRequest::List { within, after } => self
                .under(within.as_ref(), after.as_ref())
                .take(MAX_PAGE_GROUPS)
                .map(summary)
                .collect(),
            GroupRequest::Turn(name, _)
            | GroupRequest::PatientTurn(name, ..)
            | GroupRequest::Join(name, ..)
            | GroupRequest::Peek(name)
            | GroupRequest::Outlook { group: name, .. }
            | GroupRequest::Forget(name, _) => {
                let renamed = || {
                    self.groups.get_key_value(&twin_of(name)).filter(|it| it.1.has_awaited_series)
                };
                self.groups.get_key_value(name).or_else(renamed).map(summary).into_iter().collect()
            }
        };
        GroupReply::Groups { more: groups.len() == MAX_PAGE_GROUPS, groups }
    }

    /// What [`Lease::other_patiences`] would be for a worker that has yet to join.
    pub fn other_patiences(&self, name: &GroupName, own: u32) -> Vec<u32> {
        self.groups.get(name).map(|it| it.other_patiences(Some(own))).unwrap_or_default()
    }

    /// The catalogue's entries for all groups.
    pub(crate) fn foundings(&self) -> impl Iterator<Item = Fact> {
        self.groups.iter().map(|(name, group)| Fact::Group(name.clone(), Some(group.founding())))
    }

    /// The catalogue's entries for the two groups that a request for this one may found, rename or forget.
    pub fn foundings_near(&self, name: &GroupName) -> [Fact; 2] {
        [name.clone(), twin_of(name)].map(|name| {
            let founding = self.groups.get(&name).map(|it| it.founding());
            Fact::Group(name, founding)
        })
    }

    /// A group of an earlier log was born before this log's first entry.
    pub(crate) fn inherit(&mut self, name: &GroupName, founding: Option<GroupFounding>) {
        self.remove(name);
        if let Some(founding) = founding {
            self.insert(name.clone(), Arc::new(Group::new(founding, 0)));
        }
    }

    /// Every group begins again where it first began, since positions may stand for other chunks now.
    pub(crate) fn end_log(&mut self) {
        for (name, group) in self.groups.clone() {
            self.inherit(&name, Some(group.founding()));
        }
    }

    /// The run's eviction may have brought chunks back. They lie among the unordered ones, and a pack can
    /// complete frames at any position. All workers join again, and so read the feed anew.
    pub(crate) fn deal_again(&mut self, run: &Run) {
        let deals_it = |name: &&GroupName| {
            name.run.prefix().starts_with(run.prefix())
                || !name.of_series && run.prefix().starts_with(name.run.prefix())
        };
        for name in Vec::from_iter(self.groups.keys().filter(deals_it).cloned()) {
            let mut group = Arc::unwrap_or_clone(self.remove(&name).expect("it was just listed"));
            let end = if name.of_series { group.frontier } else { positions_of(0).start };
            let again = Spans::from_iter(std::iter::once(0..end.min(group.frontier)));
            group.dismiss(|_, _| true);
            group.start = 0;
            let others = group.returned.iter().map(|it| it.without(&again));
            group.returned = others.chain([again.clone()]).filter(|it| !it.is_empty()).collect();
            self.insert(name, Arc::new(group));
        }
    }

    /// The run is retired.
    pub(crate) fn drop_under(&mut self, run: &Run) {
        for name in Vec::from_iter(self.under(Some(run), None).map(|(name, _)| name.clone())) {
            self.remove(&name);
        }
    }

    fn under(
        &self,
        within: Option<&Run>,
        after: Option<&GroupName>,
    ) -> impl Iterator<Item = (&GroupName, &Arc<Group>)> {
        let (first, prefix) = (within.cloned(), within.map_or("", Run::prefix));
        let before_all = first.map(|run| GroupName { run, name: String::new(), of_series: false });
        let from = before_all.max(after.cloned()).map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.groups.range((from, Bound::Unbounded));
        later.take_while(move |(name, _)| name.run.prefix().starts_with(prefix))
    }

    fn take_turn(
        &mut self,
        key: u64,
        name: &GroupName,
        turn: &WorkerTurn,
        patience: Option<&WorkerPatience>,
        at: LogMoment,
    ) -> GroupReply {
        let name = &self.group_for(name, turn);
        let mut group = match self.remove(name) {
            Some(group) => group,
            None if turn.number > 0 => return GroupReply::NoMember,
            None if self.room_for(key) < GROUP_WEIGHT + WORKER_WEIGHT => {
                return GroupReply::Full { index: at.index };
            }
            None => {
                let start = match turn.only_new && !self.has_awaited_its_series(name) {
                    true => turn
                        .done
                        .iter()
                        .map(|it| it.end)
                        .fold(positions_of(at.newest).end, u128::min),
                    false => 0,
                };
                let founding = GroupFounding { founder: key, start, has_awaited_series: false };
                Arc::new(Group::new(founding, at.index))
            }
        };
        let max_weight = self.room_for(group.founder);
        let reply = Arc::make_mut(&mut group).take_turn(turn, patience, at, max_weight);
        self.insert(name.clone(), group);
        reply
    }

    /// The group that a turn is for. The first worker of a group of chunks that calls it one of frames
    /// renames it, and all keep what they hold. If there is such a group already, that one alone stays.
    fn group_for(&mut self, name: &GroupName, turn: &WorkerTurn) -> GroupName {
        let twin = twin_of(name);
        if !self.groups.get(&twin).is_some_and(|it| it.workers.contains_key(&turn.worker)) {
            return name.clone();
        }
        if twin.of_series {
            return twin;
        }
        let group = Arc::unwrap_or_clone(self.remove(&twin).expect("it was just seen"));
        if !self.groups.contains_key(name) {
            self.insert(name.clone(), Arc::new(Group { has_awaited_series: true, ..group }));
        }
        name.clone()
    }

    /// Whether the group was founded before its run became a series. Every frame is then new to it.
    fn has_awaited_its_series(&self, name: &GroupName) -> bool {
        self.groups.contains_key(&GroupName { of_series: false, ..name.clone() })
    }

    fn room_for(&self, founder: u64) -> usize {
        let own = MAX_WEIGHT_PER_KEY.saturating_sub(*self.weights.get(&founder).unwrap_or(&0));
        own.min(MAX_WEIGHT.saturating_sub(self.weight))
    }

    fn insert(&mut self, name: GroupName, group: Arc<Group>) {
        let weight = group.weight();
        *self.weights.entry(group.founder).or_default() += weight;
        self.weight += weight;
        self.unsaved.insert(name.clone());
        self.groups.insert(name, group);
    }

    fn remove(&mut self, name: &GroupName) -> Option<Arc<Group>> {
        let (name, group) = self.groups.remove_entry(name)?;
        let weight = group.weight();
        if let Some(left @ 1..) = self.weights.remove(&group.founder).map(|all| all - weight) {
            self.weights.insert(group.founder, left);
        }
        self.weight -= weight;
        self.unsaved.insert(name);
        Some(group)
    }
}

fn twin_of(name: &GroupName) -> GroupName {
    GroupName { of_series: !name.of_series, ..name.clone() }
}

impl GroupChanges {
    pub fn to_changes(&self) -> Changes {
        let row = |(name, group): &(GroupName, Option<Arc<Group>>)| {
            ([KEYS, &codec::encode(name)].concat(), group.as_deref().map(Group::to_row))
        };
        let count = self.forgotten.map(|it| (FORGOTTEN_KEY.to_vec(), Some(codec::encode(&it))));
        self.groups.iter().map(row).chain(count).collect()
    }
}

impl Group {
    fn new(
        GroupFounding { founder, start, has_awaited_series }: GroupFounding,
        born: u64,
    ) -> Group {
        let (workers, returned) = Default::default();
        Group { founder, born, frontier: start, workers, returned, start, has_awaited_series }
    }

    fn founding(&self) -> GroupFounding {
        let Group { founder, start, has_awaited_series, .. } = *self;
        GroupFounding { founder, start, has_awaited_series }
    }

    /// A row ends with `start`, `has_awaited_series` and the workers' patiences, as far as they are set.
    fn to_row(&self) -> Vec<u8> {
        let patiences = Vec::from_iter(self.workers.values().map(|it| it.patience_beats));
        match (self.start, self.has_awaited_series) {
            tail if patiences.iter().any(Option::is_some) => {
                codec::encode(&(self, tail, patiences))
            }
            (0, false) => codec::encode(self),
            (start, false) => codec::encode(&(self, start)),
            (start, true) => codec::encode(&(self, start, true)),
        }
    }

    fn from_row(row: &[u8]) -> Result<Group, codec::DecodeError> {
        let ((mut group, start, has_awaited_series), patiences): ((Group, _, _), Vec<_>) =
            (codec::decode(row).map(|it| (it, 0, false)))
                .or_else(|_| codec::decode(row).map(|(group, start)| (group, start, false)))
                .or_else(|_| codec::decode(row))
                .map(|head| (head, Vec::new()))
                .or_else(|_| codec::decode(row))?;
        for (worker, beats) in group.workers.values_mut().zip(patiences) {
            worker.patience_beats = beats;
        }
        Ok(Group { start, has_awaited_series, ..group })
    }

    fn weight(&self) -> usize {
        let all = self.workers.values().map(|it| &it.held).chain(&self.returned);
        GROUP_WEIGHT + all.map(|it| WORKER_WEIGHT + it.len().saturating_sub(1)).sum::<usize>()
    }

    fn progress(&self) -> GroupProgress {
        GroupProgress {
            frontier: self.frontier,
            start: self.start,
            workers: self.workers.len() as u32,
            busy_workers: self.workers.values().filter(|it| !it.held.is_empty()).count() as u32,
            has_returned: !self.returned.is_empty(),
            has_awaited_series: self.has_awaited_series,
        }
    }

    /// If there are too many, the longest stands for those that are left out.
    fn other_patiences(&self, own: Option<u32>) -> Vec<u32> {
        let all = self.workers.values().map(|it| it.patience_beats).filter(|&it| it != own);
        let mut distinct = BTreeSet::from_iter(all.flatten());
        let longest = distinct.pop_last();
        distinct.into_iter().take(MAX_SILENCES - 1).chain(longest).collect()
    }

    fn take_turn(
        &mut self,
        turn: &WorkerTurn,
        patience: Option<&WorkerPatience>,
        at: LogMoment,
        max_weight: usize,
    ) -> GroupReply {
        let patience_beats = patience.map(|it| it.beats);
        let last = self.workers.get(&turn.worker).map(|it| it.turn);
        if last == turn.number.checked_sub(1) {
            // A successor of an earlier release left the frontier at 0, and let the first worker decide.
            match self.frontier < self.start {
                true if turn.only_new || turn.done.contains(&(0..self.start)) => {
                    self.frontier = self.start
                }
                true => self.start = 0,
                false => {}
            }
            self.dismiss(|id, it| id != turn.worker && it.is_overdue(turn, patience));
            let room = max_weight.saturating_sub(self.weight());
            let worker = match self.workers.remove(&turn.worker) {
                Some(worker) => Some(self.advance(worker.held, turn, at, room)),
                None => self.admit(room),
            };
            let Some(worker) = worker else { return GroupReply::Full { index: at.index } };
            self.workers.insert(
                turn.worker,
                Worker { turn: turn.number, heard_at: at.index, patience_beats, ..worker },
            );
            self.dismiss(|id, _| id == turn.worker && turn.leaves);
        }
        let Some(worker) = self.workers.get(&turn.worker).filter(|it| it.turn == turn.number)
        else {
            return GroupReply::NoMember;
        };
        let Worker { held, granted, is_redelivery, .. } = worker.clone();
        let (LogMoment { founding, index, .. }, progress) = (at, self.progress());
        GroupReply::Lease(Box::new(Lease {
            founding,
            index,
            held,
            granted,
            is_redelivery,
            other_patiences: self.other_patiences(patience_beats),
            progress,
        }))
    }

    fn dismiss(&mut self, goes: impl Fn(u64, &Worker) -> bool) {
        let gone = self.workers.extract_if(.., |id, worker| goes(*id, worker));
        self.returned.extend(gone.map(|(_, it)| it.held).filter(|it| !it.is_empty()));
    }

    /// A late copy of a first turn admits a worker that has left, so it gets nothing, unless it can only
    /// join in the place of a former one.
    fn admit(&mut self, room: usize) -> Option<Worker> {
        if self.workers.len() + self.returned.len() < MAX_GROUP_WORKERS && room >= WORKER_WEIGHT {
            return Some(Worker::default());
        }
        let held = self.returned.pop()?;
        Some(Worker { granted: held.clone(), held, is_redelivery: true, ..Worker::default() })
    }

    fn advance(&mut self, held: Spans, turn: &WorkerTurn, at: LogMoment, room: usize) -> Worker {
        let max_spans = MAX_HELD_SPANS.min(held.len().max(1) + room);
        // What would need more spans stays held, and the worker says it again.
        let mut splits = held.len()..max_spans;
        let done = Spans::from_iter(turn.done.iter().cloned());
        let fits = done.iter().filter(|span| !held.surrounds(span) || splits.next().is_some());
        let held = held.without(&fits.collect());
        let takes_back = turn.takes_back && !self.returned.is_empty();
        let inherited_end = at.newest_inherited.map(|it| positions_of(it).end);
        let inherited_end = inherited_end.filter(|&end| self.frontier < end);
        let granted = match takes_back {
            _ if held.len() >= max_spans => Spans::default(),
            true => self.take_returned(),
            false => {
                self.take_new(&turn.cuts, inherited_end.unwrap_or(positions_of(at.newest).end))
            }
        };
        let is_redelivery = takes_back || inherited_end.is_some();
        Worker { held: held.with(&granted), granted, is_redelivery, ..Worker::default() }
    }

    fn take_returned(&mut self) -> Spans {
        let first = self.returned[0].iter().take(1).collect();
        self.returned[0] = self.returned[0].without(&first);
        self.returned.retain(|it| !it.is_empty());
        first
    }

    fn take_new(&mut self, cuts: &[FeedPosition], limit: FeedPosition) -> Spans {
        let (start, mut cut) = (self.frontier, 0_u128);
        for &distance in cuts {
            cut = cut.saturating_add(distance).min(limit);
            if cut > start {
                self.frontier = cut;
                break;
            }
        }
        std::iter::once(start..self.frontier).collect()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    const AT: LogMoment =
        LogMoment { founding: None, index: 5, newest: 1000, newest_inherited: None };

    fn name(name: impl ToString) -> GroupName {
        GroupName { run: "run".parse().unwrap(), name: name.to_string(), of_series: false }
    }

    fn turn(groups: &mut FollowerGroups, turn: WorkerTurn) -> Option<Lease> {
        match groups.apply(KeyFingerprint(1), &GroupRequest::Turn(name("g"), turn.into()), AT) {
            GroupReply::Lease(lease) => Some(*lease),
            _ => None,
        }
    }

    fn by(worker: u64, number: u64) -> WorkerTurn {
        WorkerTurn { worker, number, ..WorkerTurn::default() }
    }

    #[test]
    fn one_key_cannot_take_the_room_of_another() {
        let mut groups = FollowerGroups::default();
        let mut founds = |key, number| {
            let request = GroupRequest::Turn(name(number), by(1, 0).into());
            matches!(groups.apply(KeyFingerprint(key), &request, AT), GroupReply::Lease(_))
        };
        let founded = (0..MAX_WEIGHT).take_while(|&number| founds(1, number)).count();
        assert_eq!(founded, MAX_WEIGHT_PER_KEY / (GROUP_WEIGHT + WORKER_WEIGHT));
        assert!(founds(2, founded));
        groups.drop_under(&name("g").run);
        assert_eq!((groups.weight, groups.weights.len()), (0, 0));
    }

    #[test]
    fn a_group_that_is_full_of_dead_workers_can_be_joined() {
        let groups = &mut FollowerGroups::default();
        for worker in 1..=MAX_GROUP_WORKERS as u64 {
            turn(groups, by(worker, 0)).unwrap();
            turn(groups, WorkerTurn { cuts: vec![worker.into()], ..by(worker, 1) }).unwrap();
        }
        assert_eq!(turn(groups, by(0, 0)), None);
        let lease = turn(groups, WorkerTurn { expel_through: AT.index, ..by(0, 0) }).unwrap();
        assert!(lease.granted.len() == 1 && lease.is_redelivery && lease.progress.workers == 1);
    }

    #[test]
    fn a_successor_deals_everything_again_and_marks_what_it_has_inherited() {
        let (groups, first) = (&mut FollowerGroups::default(), positions_of(0).start);
        turn(groups, by(1, 0));
        turn(groups, WorkerTurn { cuts: vec![first + 30], ..by(1, 1) });
        turn(groups, WorkerTurn { done: vec![0..5, 9..first + 20], ..by(1, 2) });
        // A founding that is interrupted does it again.
        (0..2).for_each(|_| groups.end_log());
        assert_eq!(turn(groups, by(1, 3)), None);
        turn(groups, WorkerTurn { only_new: true, ..by(2, 0) });
        let at = LogMoment { newest_inherited: Some(7), ..AT };
        let dealt = [1, 2].map(|number| {
            let turn = WorkerTurn { takes_back: true, cuts: vec![u128::MAX], ..by(2, number) };
            match groups.apply(KeyFingerprint(1), &GroupRequest::Turn(name("g"), turn.into()), at) {
                GroupReply::Lease(it) => (it.granted.iter().next(), it.is_redelivery),
                other => panic!("{other:?}"),
            }
        });
        let [inherited, all] = [7, AT.newest].map(|it| positions_of(it).end);
        assert_eq!(dealt, [(Some(0..inherited), true), (Some(inherited..all), false)]);
    }

    #[test]
    fn a_successor_passes_over_what_its_group_did_whatever_the_first_worker_wants() {
        for (only_new, keeps_table) in [(true, true), (true, false), (false, true), (false, false)]
        {
            let mut groups = FollowerGroups::default();
            turn(&mut groups, WorkerTurn { only_new: true, ..by(1, 0) });
            groups.end_log();
            if !keeps_table {
                let Some(Fact::Group(name, founding)) = groups.foundings().next() else { panic!() };
                groups = FollowerGroups::default();
                groups.inherit(&name, founding);
            }
            let mut group = Group::from_row(&groups.groups[&name("g")].to_row()).unwrap();
            let at = LogMoment { newest: 2000, newest_inherited: Some(2000), ..AT };
            group.take_turn(&WorkerTurn { only_new, ..by(2, 0) }, None, at, MAX_WEIGHT);
            let all = WorkerTurn { cuts: vec![u128::MAX], ..by(2, 1) };
            group.take_turn(&all, None, at, MAX_WEIGHT);
            let held = Vec::from_iter(group.workers[&2].held.iter().map(|it| (it.start, it.end)));
            assert_eq!(held, [(positions_of(AT.newest).end, positions_of(2000).end)]);
        }
    }

    #[test]
    fn an_earlier_releases_successor_goes_on_from_its_start_only_for_a_worker_that_knew_it() {
        let start = positions_of(AT.newest).end;
        for (known, frontier) in [(start, start), (start - 1024, 0)] {
            let groups = &mut FollowerGroups::default();
            let founding = GroupFounding { founder: 1, start, has_awaited_series: false };
            groups.insert(name("g"), Arc::new(Group { frontier: 0, ..Group::new(founding, 1) }));
            let lease =
                turn(groups, WorkerTurn { done: std::iter::once(0..known).collect(), ..by(2, 0) });
            assert_eq!(lease.unwrap().progress.frontier, frontier);
        }
    }

    #[test]
    fn a_row_without_a_start_loads_and_is_saved_unchanged() {
        let row = [1, 5, 30, 0, 0];
        let group = Group::from_row(&row).unwrap();
        assert_eq!((group.born, group.frontier, group.start), (5, 30, 0));
        assert_eq!(group.to_row(), row);
    }

    #[test]
    fn a_table_keeps_the_count_of_forgotten_groups() {
        let (mut groups, key) = (FollowerGroups::default(), KeyFingerprint(0));
        let patience = WorkerPatience { beats: 2, silences: Vec::new() };
        let join = GroupRequest::Join(name("g"), by(1, 0).into(), patience.into(), 0);
        // The first is a request of an earlier release, and its group is not counted.
        for first_turn in [&GroupRequest::Turn(name("g"), by(1, 0).into()), &join] {
            groups.apply(key, first_turn, AT);
            groups.apply(key, &GroupRequest::Forget(name("g"), AT.index), AT);
        }
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        table.commit(groups.begin_checkpoint().to_changes()).unwrap();
        let reply = FollowerGroups::load(&*table).unwrap().apply(key, &join, AT);
        assert_eq!(reply, GroupReply::Outdated { forgotten: 1 });
    }

    #[test]
    fn a_row_keeps_the_patience_of_each_worker() {
        let mut group = Group::from_row(&[1, 5, 30, 0, 0]).unwrap();
        let patiences = [Some(60), None, Some(2)];
        for (worker, beats) in (0..).zip(patiences) {
            let patience = beats.map(|beats| WorkerPatience { beats, silences: Vec::new() });
            group.take_turn(&by(worker, 0), patience.as_ref(), AT, MAX_WEIGHT);
        }
        let loaded = Group::from_row(&group.to_row()).unwrap();
        assert_eq!(Vec::from_iter(loaded.workers.values().map(|it| it.patience_beats)), patiences);
    }

    #[test]
    fn a_worker_gets_nothing_uncommitted_and_holds_a_bounded_number_of_spans() {
        let groups = &mut FollowerGroups::default();
        turn(groups, by(1, 0));
        let lease = turn(groups, WorkerTurn { cuts: vec![u128::MAX; 2], ..by(1, 1) }).unwrap();
        assert_eq!(lease.progress.frontier, positions_of(AT.newest).end);
        let done = (0..MAX_HELD_SPANS as u128).map(|n| 2 * n + 1..2 * n + 2).collect();
        let held = turn(groups, WorkerTurn { done, ..by(1, 2) }).unwrap().held;
        assert!(held.len() == MAX_HELD_SPANS && held.surrounds(&(511..512)));
    }
}
