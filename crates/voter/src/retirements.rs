//! Handing retirements to the servers, which ask for them by number.

use std::collections::BTreeMap;

use chunkcast_placement::StateMachine;
use chunkcast_wire::{NetOut, Request, StreamId};

use crate::connections::Connections;
use crate::queries::{Asker, Queries};

/// Requests that are answered as soon as there is a retirement that their sender lacks. No majority
/// is asked: the list only grows, so a voter that lags is late and never wrong.
#[derive(Default)]
pub(crate) struct RetirementWatchers {
    /// At most one for each open stream, with the first number that it wants.
    waiting: BTreeMap<StreamId, (Asker, u64)>,
    /// No request can be answered while the log has at most this many retirements.
    idle_through: u64,
    /// How many the log had at the last look.
    count: u64,
}

impl RetirementWatchers {
    pub fn watch(&mut self, asker: Asker, from: u64) {
        self.waiting.insert(asker.from.stream, (asker, from));
        self.idle_through = self.idle_through.min(from);
    }

    pub fn on_closed(&mut self, stream: StreamId) {
        self.waiting.remove(&stream);
    }

    /// Passes on the requests that the log can answer. Each server first gets the position, which it
    /// saves before it acts.
    pub fn wake(
        &mut self,
        state_machine: &StateMachine,
        connections: &mut Connections,
        queries: &mut Queries,
        net: &mut NetOut,
    ) {
        let count = state_machine.retirements();
        if std::mem::replace(&mut self.count, count) != count {
            for server in connections.attached_servers() {
                connections.update_position(server, state_machine);
                connections.send_outcomes(server, net);
            }
        }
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
