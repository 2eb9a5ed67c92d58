//! Advice that is out, and the choice of whom to give more.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_placement::{CopyHealth, Entry};
use chunkcast_wire::timeouts::{
    REBUILD_AGE_MAX, REBUILD_OVERTAKEN, REBUILDER_AVOIDED, REBUILDER_SILENT,
};
use chunkcast_wire::{ChunkId, ClusterMap, Location, REPLICAS, Retirable, ServerId, Time};
use indexmap::IndexMap;

use super::budget::Budget;
use crate::survey::History;

/// As many small chunks as a server takes in one turn between writes.
const MAX_CHUNKS_PER_SERVER: u32 = 512;
/// A server is given this much, or what it has lately finished in `WORK_AHEAD` if that is more.
const MIN_BYTES_PER_SERVER: u64 = 32 << 20;
/// A chunk that is down to its last copy may queue behind this much of a server's work.
const WORK_AHEAD: Duration = Duration::from_millis(250);
const SLOWEST_NANOS_PER_BYTE: u64 = 100;
/// After this many failures, any rack is better than a missing copy.
const MAX_TRIES_FOR_A_RACK: u8 = 2;

pub(super) enum Choice {
    Server(ServerId),
    /// The best servers have enough to do for now.
    AllBusy,
    Nobody,
}

#[derive(Clone, Copy, Default)]
struct Load {
    chunks: u32,
    bytes: u64,
    last_success: Time,
    /// The bytes finished as of `last_success`, which fade over `WORK_AHEAD`.
    recent_bytes: f64,
    /// When the newest repair task that it has finished was given.
    finished_through: Time,
    avoid_until: Time,
}

struct RepairTask {
    server: ServerId,
    size: u32,
    started: Time,
}

#[derive(Default)]
pub(super) struct RepairTasks {
    open: IndexMap<ChunkId, RepairTask, ahash::RandomState>,
    loads: BTreeMap<ServerId, Load>,
    /// Where the next search for a server starts, so that the work is dealt round.
    rotation: usize,
    pub budget: Budget,
}

impl RepairTasks {
    pub fn has(&self, id: &ChunkId) -> bool {
        self.open.contains_key(id)
    }

    pub fn has_room(&self, is_last_copy: bool) -> bool {
        self.budget.allows(is_last_copy)
    }

    pub fn ids(&self) -> impl Iterator<Item = &ChunkId> {
        self.open.keys()
    }

    pub fn choose(
        &mut self,
        now: Time,
        entry: &Entry,
        history: History,
        targets: &[Location],
        map: &ClusterMap,
    ) -> Choice {
        let (holders, standings) = (entry.placement.servers(), entry.standings(map));
        let sound: [_; REPLICAS] = from_fn(|at| standings[at].is_sound().then_some(holders[at]));
        let racks: [_; REPLICAS] = from_fn(|at| {
            let stays = standings[at] == CopyHealth::Settled;
            map.location(holders[at]).filter(|_| stays).map(|it| it.rack)
        });

        let mut best = None;
        for step in 0..targets.len() {
            let at = (self.rotation + step) % targets.len();
            let Location { server, rack, .. } = targets[at];
            if sound.contains(&Some(server)) {
                continue;
            }
            let load = self.loads.get(&server).copied().unwrap_or_default();
            let max_bytes = MIN_BYTES_PER_SERVER.max(load.recent_bytes as u64);
            let busy = load.chunks >= MAX_CHUNKS_PER_SERVER || load.bytes >= max_bytes;
            let crowds = history.failures < MAX_TRIES_FOR_A_RACK && racks.contains(&Some(rack));
            let flaws = [history.last_tried == Some(server), now < load.avoid_until, crowds, busy];
            if best.is_none_or(|(least, _)| flaws < least) {
                best = Some((flaws, at));
            }
            if !flaws.contains(&true) {
                break;
            }
        }
        match best {
            None => Choice::Nobody,
            Some(([.., true], _)) => Choice::AllBusy,
            Some((_, at)) => {
                self.rotation = at + 1;
                Choice::Server(targets[at].server)
            }
        }
    }

    pub fn start(
        &mut self,
        now: Time,
        id: ChunkId,
        server: ServerId,
        size: u32,
        is_last_copy: bool,
    ) {
        self.budget.on_started(size, is_last_copy);
        let load = self.loads.entry(server).or_default();
        (load.chunks, load.bytes) = (load.chunks + 1, load.bytes + u64::from(size));
        self.open.insert(id, RepairTask { server, size, started: now });
    }

    pub fn finish(&mut self, now: Time, id: &ChunkId) {
        if let Some(repair_task) = self.open.swap_remove(id) {
            self.budget.on_finished(repair_task.size, now - repair_task.started);
            let load = self.unload(&repair_task);
            let fading = (-(now - load.last_success).div_duration_f64(WORK_AHEAD)).exp();
            load.recent_bytes = load.recent_bytes * fading + f64::from(repair_task.size);
            (load.last_success, load.avoid_until) = (now, Time::ZERO);
            load.finished_through = load.finished_through.max(repair_task.started);
        }
    }

    /// Ends the repair tasks for retired chunks. Their servers will never finish them, through no fault.
    pub fn cancel(&mut self, target: &Retirable) {
        let cancelled = self.open.extract_if(.., |id, _| target.covers(id.as_str()));
        for (_, repair_task) in cancelled.collect::<Vec<_>>() {
            self.unload(&repair_task);
        }
    }

    pub fn take_overdue(&mut self, now: Time) -> Vec<(ChunkId, ServerId)> {
        let overdue = self.open.extract_if(.., |_, repair_task| {
            let idle_since = repair_task.started.max(self.loads[&repair_task.server].last_success);
            now - idle_since >= REBUILDER_SILENT || now - repair_task.started >= REBUILD_AGE_MAX
        });
        let overdue: Vec<_> = overdue.collect();
        for (_, repair_task) in &overdue {
            self.unload(repair_task).avoid_until = now + REBUILDER_AVOIDED;
        }
        // These say nothing against their servers, which are getting on with other repair tasks.
        let overtaken = self.open.extract_if(.., |_, repair_task| {
            let fetching =
                Duration::from_nanos(u64::from(repair_task.size) * SLOWEST_NANOS_PER_BYTE);
            self.loads[&repair_task.server].finished_through
                >= repair_task.started + REBUILD_OVERTAKEN + fetching
        });
        let overtaken: Vec<_> = overtaken.collect();
        for (_, repair_task) in &overtaken {
            self.unload(repair_task);
        }
        let all = overdue.into_iter().chain(overtaken);
        let mut all = Vec::from_iter(all.map(|(id, repair_task)| (id, repair_task.server)));
        all.sort();
        all
    }

    fn unload(&mut self, repair_task: &RepairTask) -> &mut Load {
        self.budget.on_ended(repair_task.size);
        let load = self.loads.entry(repair_task.server).or_default();
        (load.chunks, load.bytes) = (load.chunks - 1, load.bytes - u64::from(repair_task.size));
        load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_repair_task_is_given_out_again_once_later_ones_have_finished() {
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        let [lost, large, same_turn, later] =
            ["a", "b", "c", "d"].map(|id| ChunkId::new(id).unwrap());
        let (mut repair_tasks, server) = (RepairTasks::default(), ServerId(1));
        repair_tasks.start(at(0), lost.clone(), server, 4000, false);
        repair_tasks.start(at(0), large, server, 64 << 20, false);
        repair_tasks.start(at(10), same_turn.clone(), server, 4000, false);
        repair_tasks.start(at(400), later.clone(), server, 4000, false);
        repair_tasks.finish(at(500), &same_turn);
        assert_eq!(repair_tasks.take_overdue(at(550)), []);
        repair_tasks.finish(at(600), &later);
        assert_eq!(repair_tasks.take_overdue(at(650)), [(lost, server)]);
    }
}
