//! The identity of a placement log.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one placement log, from its first entry on.
///
/// A cluster's ID is in its files, so it stays the same if `init` is run again on emptied voters.
/// That makes a log that knows nothing of the chunks on the other servers. Each log therefore draws
/// an identity of its own, and a disk takes orders only from the log that it first registered with,
/// or from a successor that `recover` made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Founding {
    /// Drawn at random by the first leader after `init`, and inherited by every successor.
    pub lineage: u64,
    /// How many recoveries lie between `init` and this log.
    pub recoveries: u16,
    /// Drawn by `recover`. Of two successors of the same log, the one with the lower yields.
    pub nonce: u16,
}

impl Founding {
    /// Of every log and every registered disk from before logs had identities.
    pub const LEGACY: Founding = Founding { lineage: 0, recoveries: 0, nonce: 0 };

    /// The identity of a log that `init` made.
    pub fn first(random: u64) -> Founding {
        Founding { lineage: random.max(1), recoveries: 0, nonce: 0 }
    }

    /// Whether this log replaces `other`. Of any two logs of one lineage, one replaces the other.
    pub fn succeeds(self, other: Founding) -> bool {
        self.lineage == other.lineage && self > other
    }

    /// Whether a node that has followed `earlier` so far may follow this log.
    pub fn continues(self, earlier: Option<Founding>) -> bool {
        earlier.is_none_or(|earlier| self == earlier || self.succeeds(earlier))
    }
}

impl fmt::Display for Founding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}.{}.{:04x}", self.lineage, self.recoveries, self.nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_log_of_the_same_lineage_continues_a_log() {
        let first = Founding::first(7);
        let successor = Founding { recoveries: 1, nonce: 1, ..first };
        assert!(first.continues(None) && first.continues(Some(first)));
        assert!(successor.continues(Some(first)));
        assert!(!first.continues(Some(successor)));
        let sibling = Founding { nonce: 2, ..successor };
        assert!(!successor.continues(Some(sibling)) && sibling.continues(Some(successor)));
        assert!(!successor.continues(Some(Founding::first(8))));
        assert!(!Founding::first(0).continues(Some(Founding::LEGACY)));
    }
}
