//! Handing retirements to the servers, which ask for them by number.

use std::collections::BTreeMap;

use chunkcast_wire::{Request, StreamId};

use crate::queries::{Asker, Queries};

/// Requests that are answered as soon as there is a retirement that their sender lacks. No majority
/// is asked: the list only grows, so a voter that lags is late and never wrong.
#[derive(Default)]
pub(crate) struct RetirementWatchers {
    /// At most one for each open stream, with the first number that it wants.
    waiting: BTreeMap<StreamId, (Asker, u64)>,
    /// No request can be answered while the log has at most this many retirements.
    idle_through: u64,
}

impl RetirementWatchers {
    pub fn watch(&mut self, asker: Asker, from: u64) {
        self.waiting.insert(asker.from.stream, (asker, from));
        self.idle_through = self.idle_through.min(from);
    }

    pub fn on_closed(&mut self, stream: StreamId) {
        self.waiting.remove(&stream);
    }

    /// Passes on the requests that a log with `count` retirements can answer.
    pub fn wake(&mut self, count: u64, queries: &mut Queries) {
        if count <= self.idle_through {
            return;
        }
        self.idle_through = count;
        self.waiting.retain(|_, &mut (asker, from)| {
            let is_due = from < count && queries.has_room(asker);
            match is_due {
                true => queries.skip_majority(asker, Request::Retirements { from }),
                false => self.idle_through = self.idle_through.min(from),
            }
            !is_due
        });
    }
}
