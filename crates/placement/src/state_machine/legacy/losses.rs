//! What follows from the losses that earlier successors were told of.
//!
//! A log that opens without a disk may give other bytes to the IDs that only that disk has. If the disk
//! returns, one ID has two marked contents, and the later must stand through every further recovery. So
//! a server that has been *outlived* is heard only after all others. Its copy is then
//! [superseded](chunkcast_wire::Outcome::Superseded), which leaves one marked content.

use chunkcast_wire::{DiskState, Founding, Losses, ServerId};

use crate::StateMachine;
use crate::state_machine::opening::Edition;

impl StateMachine {
    fn successor_that_remembers(&self) -> Option<Founding> {
        self.founding().filter(|_| self.edition == Edition::RemembersLosses)
    }

    /// Whether a server or a disk is declared lost in this log.
    pub(crate) fn has_losses(&self) -> bool {
        self.opening.as_ref().is_none_or(|it| !it.lost.is_empty() || !it.lost_disks.is_empty())
    }

    /// Whether an earlier successor was told of a loss.
    pub(crate) fn follows_losses(&self) -> bool {
        let first = self.map().losses.first_declared_in;
        self.successor_that_remembers().is_some_and(|it| (1..it.recoveries).contains(&first))
    }

    /// Puts this log's losses into the map. `is_open` if any ID may take new bytes.
    pub(crate) fn record_losses(&mut self, is_open: bool) {
        if let Some(Founding { recoveries, .. }) = self.successor_that_remembers()
            && self.has_losses()
        {
            let last_opened_in = if is_open { recoveries } else { 0 };
            self.map_history.add_losses(Losses { first_declared_in: recoveries, last_opened_in });
        }
    }

    /// A server is outlived if any one of its disks is.
    pub(crate) fn note_outlived_disks(&mut self, server: ServerId, disks: &[Option<DiskState>]) {
        let Some(own) = self.successor_that_remembers() else { return };
        let opened = Founding { recoveries: self.map().losses.last_opened_in, ..own };
        let has_missed_it = |it: &DiskState| (1..=opened.counter_base()).contains(&it.mark.session);
        if self.awaits_witnesses()
            && self.owes_report(server)
            && disks.iter().flatten().any(has_missed_it)
        {
            self.map_history.set_outlived(server, true);
        }
    }

    pub(crate) fn is_outlived(&self, server: ServerId) -> bool {
        self.edition == Edition::RemembersLosses && self.map().outlived.contains(&server)
    }

    /// Whether others may yet report marks that supersede this server's.
    pub(crate) fn awaits_later_marks_than(&self, server: ServerId) -> bool {
        self.is_outlived(server)
            && self.awaits_witnesses()
            && self
                .servers_owing_marks()
                .any(|other| !self.is_declared_lost(other) && !self.is_outlived(other))
    }
}
