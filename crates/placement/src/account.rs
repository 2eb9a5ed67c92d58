//! What the log remembers of each server, beyond what the map shows.

use chunkcast_wire::{Mark, Session};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The newest session; 0 before the first.
    pub session: Session,
    /// Whether claims in `session` count.
    pub open: bool,
    /// Of the registration that opened `session`.
    pub nonce: u64,
    /// The highest claim number seen in `session`.
    pub claimed: Option<u64>,
    /// The highest mark on which a claim of the present incarnation rests.
    pub mark: Mark,
    pub lapses: u32,
}

impl Account {
    /// Whether a claim with this number is new. It is so only once.
    pub fn accept(&mut self, number: u64) -> bool {
        let new = Some(number) > self.claimed;
        self.claimed = self.claimed.max(Some(number));
        new
    }

    /// Notes how far the disk has come. A server saves its session before it claims, so a disk
    /// that lacks the session is old whatever mark the claims carried.
    pub fn witness(&mut self, mark: Mark) {
        self.mark = self.mark.max(mark).max(Mark { session: self.session, writes: 0 });
    }
}
