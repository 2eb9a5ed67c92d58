//! Which threads and tasks have acknowledged deliveries that were then dealt again. Each must hear of that
//! from its own flush, whichever of them flushes first.

use std::collections::{HashMap, HashSet};
use std::thread::ThreadId;

use crate::member::MAX_OPEN_TICKETS;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Caller {
    Thread(ThreadId),
    Task(tokio::task::Id),
}

impl Caller {
    pub fn current() -> Caller {
        tokio::task::try_id()
            .map_or_else(|| Caller::Thread(std::thread::current().id()), Caller::Task)
    }
}

#[derive(Default)]
pub(crate) struct Callers {
    /// Each with the number of turns that had been answered at its last acknowledgement.
    unlogged: HashMap<Caller, u64>,
    to_tell: HashSet<Caller>,
}

impl Callers {
    pub fn on_ack(&mut self, caller: Caller, turns: u64) {
        self.unlogged.insert(caller, turns);
    }

    /// The turn that was under way at an acknowledgement lacked it, and the next had it.
    pub fn on_logged(&mut self, turns: u64) {
        self.unlogged.retain(|_, at| *at + 2 > turns);
    }

    pub fn on_expelled(&mut self) {
        // Only callers that never flush can pile up.
        if self.to_tell.len() > MAX_OPEN_TICKETS {
            self.to_tell.clear();
        }
        self.to_tell.extend(self.unlogged.drain().map(|it| it.0));
    }

    pub fn on_stale_ack(&mut self, caller: Caller) {
        self.to_tell.insert(caller);
    }

    pub fn take_loss(&mut self, caller: Caller) -> bool {
        self.to_tell.remove(&caller)
    }
}
