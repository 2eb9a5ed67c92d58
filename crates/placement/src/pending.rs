//! Claims on IDs that are not committed yet.

use std::collections::BTreeMap;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{ChunkId, Digest, Holder, REPLICAS, ServerId, Session};
use serde::{Deserialize, Serialize};

/// The most IDs with pending claims. A claim on one more expires at once. Voters report overload
/// long before, so only servers that ignore them get this far.
pub const MAX_PENDING_CHUNKS: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PendingClaim {
    pub holder: Holder,
    pub session: Session,
    pub number: u64,
    pub content: (Digest, u32),
    /// Where in the log it came: the rule's only notion of age.
    pub index: u64,
}

/// Each ID's claims are in the log's order, and from open sessions only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Pending(BTreeMap<ChunkId, Vec<PendingClaim>>);

impl Pending {
    pub fn chunks(&self) -> usize {
        self.0.len()
    }

    pub fn claims(&self) -> impl Iterator<Item = &PendingClaim> {
        self.0.values().flatten()
    }

    pub fn has(&self, id: &ChunkId) -> bool {
        self.0.contains_key(id)
    }

    /// Counts a claim. If it is the third for its content, returns all the ID's claims.
    pub fn add(&mut self, id: &ChunkId, claim: PendingClaim) -> Option<Vec<PendingClaim>> {
        let claims = self.0.entry(id.clone()).or_insert_with(|| Vec::with_capacity(REPLICAS));
        if !planted(Flaw::DuplicateClaimCounts) {
            claims.retain(|old| !old.is(claim.holder.server, claim.content));
        }
        claims.push(claim);
        let agreeing = claims.iter().filter(|other| other.content == claim.content).count();
        if agreeing < REPLICAS { None } else { self.0.remove(id) }
    }

    pub fn withdraw(&mut self, id: &ChunkId, server: ServerId, content: (Digest, u32)) {
        if let Some(claims) = self.0.get_mut(id) {
            claims.retain(|claim| !claim.is(server, content));
            if claims.is_empty() {
                self.0.remove(id);
            }
        }
    }

    /// Removes and returns the claims that `doomed` picks.
    pub fn take(&mut self, doomed: impl Fn(&PendingClaim) -> bool) -> Vec<PendingClaim> {
        let mut taken = Vec::new();
        self.0.retain(|_, claims| {
            taken.extend(claims.extract_if(.., |claim| doomed(claim)));
            !claims.is_empty()
        });
        taken
    }
}

impl PendingClaim {
    /// A server may hold rival contents of one ID. Each is a copy, and a claim, of its own.
    fn is(&self, server: ServerId, content: (Digest, u32)) -> bool {
        self.holder.server == server && self.content == content
    }
}
