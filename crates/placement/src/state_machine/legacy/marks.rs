//! Version 1 refuses a mark that is older than a seal, a decision or the first catalogue.

use std::io;

use chunkcast_wire::{ChunkId, Outcome, ServerId};

use crate::{Records, StateMachine};

impl StateMachine {
    /// The outcome of a reported copy whose mark must not count, or not yet. The ID has no record of its bytes.
    pub(crate) fn refuse_mark(
        &mut self,
        (id, server): (&ChunkId, ServerId),
        marked_in: u16,
        records: &impl Records,
    ) -> io::Result<Option<Outcome>> {
        if marked_in < self.oldest_mark(server) {
            self.reports.oldest_marks.insert(server, marked_in);
        }
        Ok(if marked_in < self.given_up_in(id) {
            Some(if self.defer_for_decision(id) { Outcome::Pending } else { Outcome::Superseded })
        } else if marked_in < self.sealed_in(id, records)? {
            // Its server keeps a marked copy that is released like this.
            Some(Outcome::Expired)
        } else {
            // An ID may have two marked contents, of which the later was written while the earlier was away.
            self.servers_with_marks_after(marked_in).next().map(|_| Outcome::Pending)
        })
    }

    /// Until it reports an older one, a server is taken to have marks of the last log.
    pub(crate) fn oldest_mark(&self, server: ServerId) -> u16 {
        self.reports.oldest_marks.get(&server).copied().unwrap_or(self.last_log())
    }

    /// The servers that are not declared lost, and may yet report marks of a log with more recoveries.
    pub(crate) fn servers_with_marks_after(
        &self,
        recoveries: u16,
    ) -> impl Iterator<Item = ServerId> {
        let owing = self.servers_owing_marks().take_while(move |_| recoveries < self.last_log());
        owing.filter(move |&it| self.oldest_mark(it) > recoveries && !self.is_declared_lost(it))
    }
}
