//! Claims on IDs that are not committed yet.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{ChunkId, Digest, Holder, REPLICAS, Retirable, ServerId, Session};
use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

/// The most IDs with pending claims. A claim on one more expires at once. Voters report overload
/// long before, so only servers that ignore them get this far.
pub const MAX_PENDING_CHUNKS: usize = 1 << 18;
/// The map is not shrunk while it has room for no more than this many.
const MIN_CAPACITY: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PendingClaim {
    pub holder: Holder,
    pub session: Session,
    pub number: u64,
    pub content: (Digest, u32),
    /// Where in the log it came: the rule's only notion of age.
    pub index: u64,
}

pub(crate) type IdClaims = SmallVec<[PendingClaim; REPLICAS]>;

/// Each ID's claims are in the log's order, and from open sessions only.
///
/// Every claim looks its ID up here, so this is a hash map, and one whose entries lie side by side. Its
/// order differs between voters, so whatever leaves it is sorted first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<ChunkId, Vec<PendingClaim>>")]
pub(crate) struct Pending(IndexMap<ChunkId, IdClaims, ahash::RandomState>);

impl From<BTreeMap<ChunkId, Vec<PendingClaim>>> for Pending {
    fn from(saved: BTreeMap<ChunkId, Vec<PendingClaim>>) -> Pending {
        Pending(saved.into_iter().map(|(id, claims)| (id, claims.into())).collect())
    }
}

impl Serialize for Pending {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.sorted().serialize(serializer)
    }
}

impl Hash for Pending {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sorted().hash(state);
    }
}

impl Pending {
    fn sorted(&self) -> BTreeMap<&ChunkId, &[PendingClaim]> {
        self.0.iter().map(|(id, claims)| (id, &claims[..])).collect()
    }

    pub fn chunks(&self) -> usize {
        self.0.len()
    }

    /// In no order.
    pub fn claims(&self) -> impl Iterator<Item = &PendingClaim> {
        self.0.values().flatten()
    }

    pub fn has(&self, id: &ChunkId) -> bool {
        self.0.contains_key(id)
    }

    /// Counts a claim. If it is the third for its content, returns all the ID's claims, unless
    /// `admit` refuses the three servers. It is then not counted.
    pub fn add(
        &mut self,
        id: &ChunkId,
        claim: PendingClaim,
        admit: impl FnOnce([ServerId; REPLICAS]) -> bool,
    ) -> Option<IdClaims> {
        let mut place = match self.0.entry(id.clone()) {
            Entry::Occupied(place) => place,
            Entry::Vacant(place) => place.insert_entry(IdClaims::new()),
        };
        let claims = place.get_mut();
        if !planted(Flaw::DuplicateClaimCounts) {
            claims.retain(|old| !old.is(claim.holder.server, claim.content));
        }
        let mut agreeing = claims.iter().filter(|other| other.content == claim.content);
        let others = agreeing.next().zip(agreeing.next());
        let holders = others.map(|(a, b)| [a, b, &claim].map(|it| it.holder.server));
        if !holders.is_none_or(admit) {
            return None;
        }
        claims.push(claim);
        let decided = holders.map(|_| place.swap_remove());
        // Checkpoints copy the whole map, so it must not stay as large as its worst backlog.
        if self.0.capacity() > MIN_CAPACITY.max(8 * self.0.len()) {
            self.0.shrink_to(2 * self.0.len());
        }
        decided
    }

    pub fn withdraw(&mut self, id: &ChunkId, server: ServerId, content: (Digest, u32)) {
        if let Entry::Occupied(mut place) = self.0.entry(id.clone()) {
            place.get_mut().retain(|claim| !claim.is(server, content));
            if place.get().is_empty() {
                place.swap_remove();
            }
        }
    }

    pub fn take_id(&mut self, id: &ChunkId) -> IdClaims {
        self.0.swap_remove(id).unwrap_or_default()
    }

    pub fn take_under(&mut self, target: &Retirable) -> Vec<PendingClaim> {
        let taken = self.0.extract_if(.., |id, _| target.covers(id.as_str()));
        in_log_order(taken.flat_map(|(_, claims)| claims).collect())
    }

    /// Removes and returns the claims that `doomed` picks.
    pub fn take(&mut self, doomed: impl Fn(&PendingClaim) -> bool) -> Vec<PendingClaim> {
        let mut taken = Vec::new();
        self.0.retain(|_, claims| {
            taken.extend(claims.iter().copied().filter(&doomed));
            claims.retain(|claim| !doomed(claim));
            !claims.is_empty()
        });
        in_log_order(taken)
    }
}

fn in_log_order(mut claims: Vec<PendingClaim>) -> Vec<PendingClaim> {
    claims.sort_by_key(|claim| (claim.index, claim.holder.server, claim.number));
    claims
}

impl PendingClaim {
    /// A server may hold rival contents of one ID. Each is a copy, and a claim, of its own.
    fn is(&self, server: ServerId, content: (Digest, u32)) -> bool {
        self.holder.server == server && self.content == content
    }
}
