//! The log's identity, and what it knows of data that it cannot account for.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{CustodyStatus, Founding, Retirable, Retirement, Run, Scope, ServerId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::recovery::Recovery;
use crate::Records;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// How many of the catalogue's entries are orders.
    pub retirements: u64,
    /// Runs that were retired before logs had identities. Voters are upgraded at different log
    /// indexes, so these get their numbers only from the `Found` entry, at which all voters agree.
    pub unnumbered: BTreeSet<Run>,
    /// Servers that have shown a disk of another founding, and have not registered since.
    pub foreign: BTreeSet<ServerId>,
    /// Each server's last report, unless that was 0.
    pub unexplained: BTreeMap<ServerId, u64>,
    /// For a log that `recover` made.
    pub recovery: Option<Recovery>,
}

pub(crate) fn unsigned(run: Run) -> Retirement {
    Retirement::unsigned(Retirable::Run(run))
}

impl StateMachine {
    /// `None` until the first leader's `Found` is applied. Until then the log serves nobody.
    pub fn founding(&self) -> Option<Founding> {
        self.map().founding
    }

    /// Whether an ID with no record here may be called `not-found`.
    pub fn knows_every_chunk(&self) -> bool {
        self.takes_new_ids() && !self.is_contradicted()
    }

    /// A server of another founding is evidence that the cluster has acknowledged chunks of which this
    /// log knows nothing. So is one that has seen entries which it lacks.
    pub(super) fn is_contradicted(&self) -> bool {
        !self.custody.foreign.is_empty() || self.history.is_disputed()
    }

    pub fn is_foreign(&self, server: ServerId) -> bool {
        self.custody.foreign.contains(&server)
    }

    pub fn unexplained_copies(&self, server: ServerId) -> u64 {
        self.custody.unexplained.get(&server).copied().unwrap_or(0)
    }

    pub fn custody_status(&self) -> CustodyStatus {
        let withholding = self.doubts.withheld_within(Scope::under(""));
        let withholding = BTreeSet::from_iter(withholding.map(|(_, (server, _))| server));
        let is_unaccounted = |&server: &ServerId| {
            self.session(server).0 == 0
                || self.owes_report(server)
                || withholding.contains(&server)
                || self.doubts.has_overflowed() && self.has_doubtful_runs()
                || self.version2.old_marks.lie_on(server)
                || self.history.has_yet_to_answer(server)
        };
        CustodyStatus {
            unaccounted: self.map().members.keys().copied().filter(is_unaccounted).collect(),
            founding: self.founding(),
            catalogue: self.catalogue_status(),
            history: self.history.status(),
            retirements: self.custody.retirements,
            recovery: self.recovery_status(),
            unheard: self.awaited_at_founding(),
            foreign: self.custody.foreign.iter().copied().collect(),
            unexplained: self.custody.unexplained.iter().map(|(&at, &count)| (at, count)).collect(),
        }
    }

    /// Only the first identity counts. A log that has registered servers without one is older than
    /// identities, and takes the one that those servers' disks assume.
    pub(super) fn set_founding(&mut self, proposed: Founding, records: &mut impl Records) {
        if self.founding().is_some() {
            return;
        }
        let founding = if self.accounts.is_empty() { proposed } else { Founding::LEGACY };
        self.map_history.set_founding(founding);
        for run in std::mem::take(&mut self.custody.unnumbered) {
            self.number_order(&unsigned(run), (founding.recoveries, None), records);
        }
    }

    pub(super) fn set_unexplained(&mut self, server: ServerId, copies: u64) {
        match copies {
            0 => self.custody.unexplained.remove(&server),
            _ => self.custody.unexplained.insert(server, copies),
        };
    }
}
