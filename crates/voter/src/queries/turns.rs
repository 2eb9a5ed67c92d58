//! Whose request is served next.

use std::collections::BTreeMap;

use chunkcast_wire::{FairQueue, KeyFingerprint, Request};

use super::{Asker, MAX_RECORDS_PER_TURN};

/// Keys take turns by the cost of their requests, not by their number (deficit round robin).
#[derive(Default)]
pub(super) struct Turns {
    queue: FairQueue<(Asker, Request)>,
    /// What each key's requests have cost, less a turn's worth for each round since.
    spent: BTreeMap<KeyFingerprint, usize>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, asker: Asker, request: Request) {
        self.queue.push(asker.from, (asker, request));
    }

    pub fn pop(&mut self) -> Option<(Asker, Request)> {
        while !self.queue.is_empty() {
            let spent = |asker: &Asker| self.spent.get(&asker.from.key).copied().unwrap_or(0);
            let next = self.queue.pop_if(|(asker, _)| spent(asker) < MAX_RECORDS_PER_TURN);
            if next.is_some() {
                return next;
            }
            self.spent.retain(|_, spent| {
                *spent = spent.saturating_sub(MAX_RECORDS_PER_TURN);
                *spent > 0
            });
        }
        None
    }

    pub fn charge(&mut self, asker: Asker, cost: usize) {
        *self.spent.entry(asker.from.key).or_default() += cost;
    }
}
