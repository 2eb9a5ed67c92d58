//! Handing retirements to the servers, which ask for them by number.

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::{MAX_PAGE_RETIREMENTS, NetOut, Reply, StreamId};

use crate::applier::Applier;
use crate::queries::Asker;

/// Bounds the time that one turn gives to servers that are catching up.
const MAX_RETIREMENTS_PER_TURN: usize = 1024;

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

    /// Returns whether work is left for another turn at once.
    pub fn answer(&mut self, applier: &Applier, net: &mut NetOut) -> io::Result<bool> {
        let (count, mut sent) = (applier.state_machine.retirements(), 0);
        if count <= self.idle_through {
            return Ok(false);
        }
        for (_, (asker, first)) in self.waiting.extract_if(.., |_, (_, from)| *from < count) {
            let numbers = (first..count).take(MAX_PAGE_RETIREMENTS);
            let page: Vec<_> = numbers
                .map(|number| applier.records.retirement(number))
                .collect::<Result<_, _>>()?;
            sent += page.len();
            asker.reply(Reply::Retirements { first, page }, net);
            if sent >= MAX_RETIREMENTS_PER_TURN {
                return Ok(true);
            }
        }
        self.idle_through = count;
        Ok(false)
    }
}
