//! The control packets of one transfer. `docs/transfer.md` says when each is sent.

use serde::{Deserialize, Serialize};

use crate::{Refusal, TransferId, Verdict};

/// How far a keeper has come with a chunk that it has in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Verified and fsynced; the claim is sent.
    Stored,
    /// The log has the claim.
    Counted,
    Decided(Verdict),
    Failed(Refusal),
}

/// Asks for pieces again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nack {
    pub transfer: TransferId,
}
