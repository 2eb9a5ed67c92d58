//! Knowing which chunks are short of copies, or must move.
//!
//! Every voter keeps this up for itself, from its own table and the entries that it applies. So a new
//! leader goes on healing where the old one stopped, and an election starts no scan.

mod backlog;
mod table_scan;

use std::io;
use std::time::Duration;

use chunkcast_placement::{Notice, StateMachine};
use chunkcast_wire::{Healing, Time};

use self::backlog::CLASSES;
pub(crate) use self::backlog::{Backlog, History};
use self::table_scan::TableScan;
pub(crate) use self::table_scan::{Scanned, Slice};
use crate::Out;
use crate::applier::Applier;

const MIN_GAP_BETWEEN_PASSES: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Survey {
    pub backlog: Backlog,
    table_scan: TableScan,
    /// The state machine's count of upheavals when the table scan last started.
    upheavals: Option<u64>,
    next_pass: Time,
    /// Part of the table could not be read.
    has_failed: bool,
}

impl Survey {
    pub fn report(&self, Applier { state_machine, .. }: &Applier) -> Healing {
        let (tracked, counted) = (self.backlog.counts(), self.table_scan.counted());
        let [none, one, two, to_move] =
            std::array::from_fn(|class| tracked[class] + counted[class]);
        Healing {
            surveyed: self.is_complete(state_machine),
            short: [none, one, two],
            to_move: to_move + state_machine.draining_claims() as u64,
            rebuilt: state_machine.counters().rebuilt,
            ..Healing::default()
        }
    }

    pub fn is_complete(&self, state_machine: &StateMachine) -> bool {
        self.upheavals == Some(state_machine.upheavals()) && self.table_scan.is_done()
    }

    /// Call for each notice of each entry that is applied.
    pub fn on_notice(&mut self, notice: &Notice) {
        match notice {
            Notice::Changed { id, condition, .. } => self.backlog.set(id.clone(), *condition),
            // Only these chunks are forgotten. A new table scan for each retirement would never end
            // in a cluster that retires as fast as it writes.
            Notice::Retired(target) => self.backlog.forget(target),
            _ => {}
        }
    }

    /// A snapshot has skipped entries, and their notices.
    pub fn on_new_table(&mut self) {
        self.abandon();
        self.has_failed = false;
    }

    fn abandon(&mut self) {
        self.table_scan.stop();
        (self.upheavals, self.backlog) = (None, Backlog::default());
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_reading(&self) -> bool {
        self.table_scan.is_reading()
    }

    pub fn on_scanned(&mut self, scanned: Scanned, applier: &Applier) -> io::Result<()> {
        let unsettled = self.table_scan.on_scanned(scanned).inspect_err(|_| {
            self.abandon();
            self.has_failed = true;
        })?;
        for (id, condition) in unsettled {
            // What the log changed since the table was read has been reported, and is newer.
            let (recent, map) = (applier.records.recent(&id), applier.state_machine.map());
            self.backlog.add_if_new(id, recent.map_or(condition, |entry| entry.condition(map)));
        }
        Ok(())
    }

    /// Lets chunks that are only counted take the places of those that keep failing.
    pub fn rotate(&mut self) {
        let counted = self.table_scan.counted();
        for class in (0..CLASSES).filter(|&class| counted[class] > 0) {
            if !self.backlog.has_room(class) {
                self.backlog.set_aside_stubborn(class);
            }
        }
    }

    pub fn poll(&mut self, now: Time, applier: &mut Applier, out: &mut Out) {
        let (upheavals, counted) = (applier.state_machine.upheavals(), self.table_scan.counted());
        let needs_pass =
            |class: usize| counted[class] == 0 && self.backlog.needs_another_pass(class);
        if !self.table_scan.is_done() {
            self.next_pass = now + MIN_GAP_BETWEEN_PASSES;
        }
        if self.upheavals != Some(upheavals)
            || now >= self.next_pass && (0..CLASSES).any(needs_pass)
        {
            self.abandon();
            self.upheavals = Some(upheavals);
            if !applier.state_machine.never_troubled() {
                self.table_scan.start(applier);
            }
        }
        let has_room = std::array::from_fn(|class| self.backlog.has_room(class));
        self.table_scan.poll(applier, has_room, out);
    }
}
