//! The chunks with one [`Need`]: a bounded queue, and the passes over the table that feed it.
//!
//! Moves may take days, so a pass waits for room in the queue and does not start again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::time::Duration;

use chunkcast_disk::Table;
use chunkcast_placement::{Entry, scan_table};
use chunkcast_wire::timeouts::REST_BEFORE_MOVE;
use chunkcast_wire::{ChunkId, Retirable, ServerId, Time};

use super::planner::{Need, Racks};
use crate::applier::Applier;
use crate::{Out, Submit};

pub(super) const SLICE_RECORDS: usize = if cfg!(test) { 64 } else { 16_384 };
/// More are only counted, and found again by a later pass.
const MAX_QUEUED: usize = 3 * SLICE_RECORDS;
/// A chunk is then left to a later pass, so that those which cannot move hold up no others.
const MAX_TRIES: u8 = 4;
/// The rest between passes keeps them to about a tenth of a thread.
const RECORDS_PER_SECOND_OF_REST: u64 = 500_000;

/// The leader's term, and the count of this sweep's passes.
type PassId = (u64, Need, u64);

pub(super) enum Sought {
    /// Chunks with this need of racks, or with either.
    Crowded(Arc<Racks>, Option<Need>),
    HeldBy(BTreeSet<ServerId>),
}

impl Sought {
    fn includes(&self, entry: &Entry) -> bool {
        match self {
            Sought::Crowded(racks, only) => {
                racks.need(entry).is_some_and(|need| only.is_none_or(|only| only == need))
            }
            // An empty chunk would use up no budget, and could move for ever.
            Sought::HeldBy(servers) => {
                entry.size > 0 && entry.placement.servers().iter().any(|it| servers.contains(it))
            }
        }
    }
}

pub(crate) struct SweepSlice {
    pass: PassId,
    table: Arc<dyn Table>,
    sought: Sought,
    from: Option<ChunkId>,
}

pub(crate) struct Swept {
    pass: PassId,
    found: Vec<(ChunkId, Entry)>,
    /// The first ID that the slice did not reach, unless it reached the table's end.
    next: Option<ChunkId>,
}

impl Swept {
    pub(super) fn need(&self) -> Need {
        self.pass.1
    }
}

impl SweepSlice {
    pub fn run(self) -> io::Result<Swept> {
        let mut swept = Swept { pass: self.pass, found: Vec::new(), next: None };
        let mut seen = 0;
        let start = self.from.as_ref().map_or(Bound::Unbounded, Bound::Included);
        scan_table(&*self.table, start, |id, entry| {
            seen += 1;
            if seen > SLICE_RECORDS {
                swept.next = ChunkId::new(id).ok();
                return ControlFlow::Break(());
            }
            if self.sought.includes(&entry) {
                swept.found.extend(ChunkId::new(id).map(|id| (id, entry)));
            }
            ControlFlow::Continue(())
        })?;
        Ok(swept)
    }
}

struct Pass {
    /// Records that changed before the pass began must be in the table. Later changes are reported.
    needs_saved: u64,
    cursor: Option<ChunkId>,
    slice_out: bool,
    /// The names that were retired since the last checkpoint, by index. The table still has their records.
    retired: BTreeMap<String, u64>,
}

struct Queued {
    entry: Entry,
    tries: u8,
    due: Time,
}

pub(super) struct Sweep {
    id: PassId,
    pass: Option<Pass>,
    rests_until: Time,
    queued: BTreeMap<ChunkId, Queued>,
    turns: BTreeSet<(Time, ChunkId)>,
    /// About how many are not queued: those that this pass has yet to find, and those for the next.
    ahead: u64,
    behind: u64,
}

impl Sweep {
    pub fn new(term: u64, need: Need) -> Sweep {
        Sweep {
            id: (term, need, 0),
            pass: None,
            rests_until: Time::ZERO,
            queued: BTreeMap::new(),
            turns: BTreeSet::new(),
            ahead: 0,
            behind: 0,
        }
    }

    pub fn clear(&mut self) {
        *self = Sweep { id: self.id, ..Sweep::new(self.id.0, self.need()) };
    }

    pub fn need(&self) -> Need {
        self.id.1
    }

    pub fn count(&self) -> u64 {
        self.queued.len() as u64 + self.ahead + self.behind
    }

    pub fn is_idle(&self) -> bool {
        self.pass.is_none() && self.queued.is_empty()
    }

    pub fn is_rested(&self, now: Time) -> bool {
        self.pass.is_none() && now >= self.rests_until
    }

    pub fn has_left_some_behind(&self) -> bool {
        self.behind > 0
    }

    pub fn add(&mut self, now: Time, id: ChunkId, entry: Entry) {
        if self.queued.len() == MAX_QUEUED {
            self.behind += 1;
            return;
        }
        let due = now + REST_BEFORE_MOVE;
        self.turns.insert((due, id.clone()));
        assert!(self.queued.insert(id, Queued { entry, tries: 0, due }).is_none(), "queued twice");
    }

    pub fn on_found(&mut self, now: Time, id: ChunkId, entry: Entry) {
        if !self.queued.contains_key(&id) {
            // Only the end of the pass shows that there are no more.
            self.ahead -= u64::from(self.ahead > 1);
            self.add(now, id, entry);
        }
    }

    pub fn remove(&mut self, id: &ChunkId) {
        if let Some((id, queued)) = self.queued.remove_entry(id) {
            self.turns.remove(&(queued.due, id));
        }
    }

    /// Drops the chunks that are retired. Those that were only counted go with the next pass.
    pub fn forget(&mut self, target: &Retirable, index: u64) {
        if let Some(pass) = &mut self.pass {
            pass.retired.insert(target.name().into(), index);
        }
        let ids = self.queued.range(target.first_id()..).map(|(id, _)| id);
        let retired = Vec::from_iter(ids.take_while(|id| target.covers(id.as_str())).cloned());
        retired.iter().for_each(|id| self.remove(id));
    }

    pub fn next_due(&self) -> Time {
        self.turns.first().map_or(Time::NEVER, |(due, _)| *due)
    }

    /// The chunk that is due next. It stays queued until the log changes its record.
    pub fn first(&self) -> (ChunkId, Entry) {
        let (_, id) = self.turns.first().expect("one is due");
        (id.clone(), self.queued[id].entry)
    }

    pub fn put_off(&mut self, until: Time, id: &ChunkId) {
        let Some(queued) = self.queued.get_mut(id) else { return };
        self.turns.remove(&(std::mem::replace(&mut queued.due, until), id.clone()));
        self.turns.insert((until, id.clone()));
    }

    pub fn on_tried(&mut self, now: Time, id: &ChunkId) {
        let Some(queued) = self.queued.get_mut(id) else { return };
        queued.tries = queued.tries.saturating_add(1);
        self.put_off(now + REST_BEFORE_MOVE, id);
    }

    /// Leaves the chunk to a later pass if it has had all its tries, and says so.
    pub fn gives_up(&mut self, id: &ChunkId) -> bool {
        let is_spent = self.queued[id].tries >= MAX_TRIES;
        if is_spent {
            self.remove(id);
            self.behind += 1;
        }
        is_spent
    }

    pub fn start_pass(&mut self, needs_saved: u64) {
        self.id.2 += 1;
        self.ahead = std::mem::take(&mut self.behind);
        self.pass =
            Some(Pass { needs_saved, cursor: None, slice_out: false, retired: BTreeMap::new() });
    }

    /// Has the next slice read. A pass that is only a count waits for no move.
    pub fn poll(
        &mut self,
        applier: &Applier,
        is_count: bool,
        sought: impl FnOnce() -> Sought,
        out: &mut Out,
    ) {
        let Some(pass) = self.pass.as_mut().filter(|pass| !pass.slice_out) else { return };
        if applier.saved > pass.needs_saved {
            pass.needs_saved = applier.saved;
            pass.retired.retain(|_, index| *index > applier.saved);
        }
        if applier.saved >= pass.needs_saved
            && (is_count || self.queued.len() + SLICE_RECORDS <= MAX_QUEUED)
        {
            pass.slice_out = true;
            let (table, from) = (applier.records.table().clone(), pass.cursor.clone());
            SweepSlice { pass: self.id, table, sought: sought(), from }.submit(out);
        }
    }

    /// What the slice found, and whether it was the last. `None` if its pass was called off.
    pub fn on_swept(&mut self, mut swept: Swept) -> Option<(Vec<(ChunkId, Entry)>, bool)> {
        let pass = self.pass.as_mut().filter(|_| swept.pass == self.id)?;
        (pass.cursor, pass.slice_out) = (swept.next, false);
        let is_retired = |name: &str| pass.retired.contains_key(name);
        swept.found.retain(|(id, _)| !Retirable::names_covering(id.as_str()).any(is_retired));
        Some((swept.found, pass.cursor.is_none()))
    }

    pub fn end_pass(&mut self, now: Time, records: u64) {
        (self.pass, self.ahead) = (None, 0);
        self.rests_until = now + Duration::from_secs(records / RECORDS_PER_SECOND_OF_REST);
    }
}
