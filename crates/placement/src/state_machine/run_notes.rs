//! What clients have told the log about runs: which they hold, and which archives they have found damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound::{Excluded, Unbounded};

use chunkcast_wire::{
    Activity, ArchiveAt, Holds, MAX_PAGE_RECORDS, Reply, Retirable, Retirement, RunStep, ServerId,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{Records, Totals};

/// A status names no more. `tier` tells the others again once there is room.
pub const MAX_DAMAGED_ARCHIVES: usize = 64;

/// A [page](chunkcast_wire::HoldPage) of a client's holds. One that is empty stays until its client has
/// gone, so that no earlier state of it comes back.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoggedPage {
    pub serial: u64,
    /// It has heard the page, and says when the client has gone.
    pub voter: ServerId,
    pub holds: Holds,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunNote {
    /// It does nothing if the page with this ID has as high a serial.
    Hold(u64, LoggedPage),
    /// The client has gone, unless it has told the page again since.
    Release {
        page: u64,
        serial: u64,
    },
    Archive {
        archive: ArchiveAt,
        is_damaged: bool,
    },
}

impl RunNote {
    /// Whether it can only let a run go.
    pub fn releases(&self) -> bool {
        match self {
            RunNote::Hold(_, page) => page.holds.count() == 0,
            RunNote::Release { .. } => true,
            RunNote::Archive { .. } => false,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunNotes {
    /// The voters' streams bound these, and the pages that each may tell.
    pages: BTreeMap<u64, LoggedPage>,
    damaged: BTreeSet<ArchiveAt>,
}

impl RunNotes {
    pub fn pages(&self) -> &BTreeMap<u64, LoggedPage> {
        &self.pages
    }

    pub fn damaged_archives(&self) -> &BTreeSet<ArchiveAt> {
        &self.damaged
    }

    /// Whether the note would change anything.
    pub fn is_news(&self, note: &RunNote) -> bool {
        let serial_of = |page| self.pages.get(page).map(|it| it.serial);
        match note {
            RunNote::Hold(id, page) => serial_of(id) < Some(page.serial),
            RunNote::Release { page, serial } => serial_of(page) == Some(*serial),
            RunNote::Archive { archive, is_damaged: false } => self.damaged.contains(archive),
            RunNote::Archive { archive, .. } => {
                archive.is_valid()
                    && self.damaged.len() < MAX_DAMAGED_ARCHIVES
                    && !self.damaged.contains(archive)
            }
        }
    }

    pub fn apply(&mut self, note: RunNote) {
        match note {
            _ if !self.is_news(&note) => {}
            RunNote::Hold(id, page) => _ = self.pages.insert(id, page),
            RunNote::Release { page, .. } => _ = self.pages.remove(&page),
            RunNote::Archive { archive, is_damaged: false } => _ = self.damaged.remove(&archive),
            RunNote::Archive { archive, .. } => _ = self.damaged.insert(archive),
        }
    }

    /// Answers [`Request::HeldRuns`](chunkcast_wire::Request::HeldRuns).
    pub fn held_runs(&self, prefix: &str, after: Option<u64>) -> Reply {
        let (mut holds, mut read) = (Holds::default(), 0);
        let pages = self.pages.range((after.map_or(Unbounded, Excluded), Unbounded));
        let mut pages = pages.skip_while(|(_, page)| {
            holds.add(&page.holds);
            read += page.holds.count();
            read < MAX_PAGE_RECORDS as usize
        });
        let next = pages.next().map(|(&id, _)| id);
        holds.narrow(prefix);
        Reply::HeldRuns { holds, next }
    }
}

impl StateMachine {
    pub fn run_notes(&self) -> &RunNotes {
        &self.version2.run_notes
    }

    pub(super) fn note_run(&mut self, note: RunNote) {
        if self.runs_version_2() {
            self.version2.run_notes.apply(note);
        }
    }

    /// Whether this is a seal for an unused run, and the run is held or has changed.
    pub fn is_in_use(&self, records: &impl Records, target: &Retirable) -> io::Result<bool> {
        let Some((run, seen)) = target.if_unused() else { return Ok(false) };
        let Totals { chunks, bytes, last_commit, .. } = records.totals(target)?;
        Ok(!self.runs_version_2()
            || seen != Activity { chunks, bytes, last_commit }
            || self.run_notes().pages.values().any(|it| it.holds.protects(run)))
    }
}

/// The order as the catalogue keeps it, for programs of every release.
pub(super) fn without_condition(order: Retirement) -> Retirement {
    match order.target.if_unused() {
        Some((run, _)) => {
            Retirement { target: Retirable::Step(RunStep::Seal(run.clone()).into()), ..order }
        }
        None => order,
    }
}
