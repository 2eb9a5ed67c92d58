//! Passing on to the log what clients say about runs: which they hold, and which archives are damaged.

use std::collections::BTreeSet;

use chunkcast_placement::{Command, RunNote, RunNotes};
use chunkcast_wire::{ArchiveAt, ServerId, StreamId, Time, timeouts};

use super::VoterCore;
use crate::holds::{HoldKeeper, Usage};

pub(super) struct OwnNotes {
    pub holds: HoldKeeper,
    /// The log of version 1 takes no finding, so each voter keeps them in memory.
    pub findings: RunNotes,
    /// The term and the count of losses at the last tick.
    route: (u64, u32),
}

impl OwnNotes {
    pub fn new(me: ServerId, seed: u64) -> OwnNotes {
        OwnNotes { holds: HoldKeeper::new(me, seed), findings: RunNotes::default(), route: (0, 0) }
    }
}

impl VoterCore {
    /// Returns whether there is one.
    pub(super) fn pass_on_hold(&mut self, note: Option<RunNote>) -> bool {
        note.map(|it| self.intake.push(&Command::RunNote(it))).is_some()
    }

    /// The stream has just closed.
    pub(super) fn release_holds(&mut self, now: Time, stream: StreamId) {
        if let Some(heard_at) = self.connections.heard_at(stream) {
            let notes = self.run_notes.holds.on_closed(now, stream, heard_at);
            notes.into_iter().for_each(|it| self.intake.push(&Command::RunNote(it)));
        }
    }

    pub(super) fn keep_run_notes(&mut self, now: Time) {
        let (notes, state_machine) = (&mut self.run_notes, &self.applier.state_machine);
        let route = (self.replica.term(), self.intake.losses());
        if std::mem::replace(&mut notes.route, route) != route {
            notes.holds.on_loss();
        }
        let usage = |stream| match self.connections.is_active(stream) {
            Some(true) => Usage::InUse,
            Some(false) => Usage::Standby,
            None => Usage::Closed,
        };
        let is_heard = |voter| {
            self.peers.able_to_vote_at(voter).is_some_and(|at| now - at < timeouts::PEER_STUCK.max)
        };
        let log =
            (self.replica.leader_in_touch().and(self.replica.leader()), state_machine.run_notes());
        let mut due = notes.holds.tick(now, log, usage, is_heard);
        if state_machine.runs_version_2() {
            let findings = std::mem::take(&mut notes.findings).damaged_archives().clone();
            due.extend(
                findings.into_iter().map(|archive| RunNote::Archive { archive, is_damaged: true }),
            );
            due.into_iter().for_each(|it| self.intake.push(&Command::RunNote(it)));
        }
    }

    pub(super) fn damaged_archives(&self) -> Vec<ArchiveAt> {
        let both = [&self.run_notes.findings, self.applier.state_machine.run_notes()];
        Vec::from_iter(BTreeSet::from_iter(
            both.into_iter().flat_map(RunNotes::damaged_archives).cloned(),
        ))
    }
}
