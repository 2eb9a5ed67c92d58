//! Claims on IDs that are not committed yet.

use std::collections::btree_map::{BTreeMap, Entry};

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{ChunkId, Digest, Holder, REPLICAS, Retirable, ServerId, Session};
use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint;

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
pub(crate) struct Pending(BTreeMap<Key, Vec<PendingClaim>>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "ChunkId", into = "ChunkId")]
struct Key(u64, ChunkId);

impl From<ChunkId> for Key {
    fn from(id: ChunkId) -> Key {
        Key(fingerprint(&id), id)
    }
}

impl From<Key> for ChunkId {
    fn from(key: Key) -> ChunkId {
        key.1
    }
}

impl Pending {
    pub fn chunks(&self) -> usize {
        self.0.len()
    }

    pub fn claims(&self) -> impl Iterator<Item = &PendingClaim> {
        self.0.values().flatten()
    }

    pub fn has(&self, id: &ChunkId) -> bool {
        self.0.contains_key(&id.clone().into())
    }

    /// Counts a claim. If it is the third for its content, returns all the ID's claims.
    pub fn add(&mut self, id: &ChunkId, claim: PendingClaim) -> Option<Vec<PendingClaim>> {
        let mut place = match self.0.entry(id.clone().into()) {
            Entry::Occupied(place) => place,
            Entry::Vacant(place) => place.insert_entry(Vec::with_capacity(REPLICAS)),
        };
        let claims = place.get_mut();
        if !planted(Flaw::DuplicateClaimCounts) {
            claims.retain(|old| !old.is(claim.holder.server, claim.content));
        }
        claims.push(claim);
        let agreeing = claims.iter().filter(|other| other.content == claim.content).count();
        (agreeing >= REPLICAS).then(|| place.remove())
    }

    pub fn withdraw(&mut self, id: &ChunkId, server: ServerId, content: (Digest, u32)) {
        if let Entry::Occupied(mut place) = self.0.entry(id.clone().into()) {
            place.get_mut().retain(|claim| !claim.is(server, content));
            if place.get().is_empty() {
                place.remove();
            }
        }
    }

    pub fn take_id(&mut self, id: &ChunkId) -> Vec<PendingClaim> {
        self.0.remove(&id.clone().into()).unwrap_or_default()
    }

    pub fn take_under(&mut self, target: &Retirable) -> Vec<PendingClaim> {
        let taken = self.0.extract_if(.., |key, _| target.covers(key.1.as_str()));
        taken.flat_map(|(_, claims)| claims).collect()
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
