//! Claims on IDs that are not committed yet.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{ChunkId, Digest, Holder, REPLICAS, Retirable, ServerId, Session};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

use crate::fingerprint::fingerprint;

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

pub(crate) type IdClaims = SmallVec<[PendingClaim; REPLICAS - 1]>;

/// Each ID's claims are in the log's order, and from open sessions only.
///
/// Every claim looks its ID up here, so this is a hash table. Its order differs between voters, so
/// whatever leaves it is sorted first.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "BTreeMap<ChunkId, Vec<PendingClaim>>")]
pub(crate) struct Pending(HashTable<Box<Contest>>);

/// It is boxed, so that it is never moved, and the next one gets memory that is still in the cache.
#[derive(Clone, Debug)]
pub(crate) struct Contest {
    print: u64,
    id: ChunkId,
    pub claims: IdClaims,
}

/// An ID with its fingerprint.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a>(&'a ChunkId, u64);

impl Key<'_> {
    #[inline]
    pub fn of(id: &ChunkId) -> Key<'_> {
        Key(id, fingerprint(id))
    }

    #[inline]
    fn is_for(self, contest: &Contest) -> bool {
        contest.print == self.1 && contest.id == *self.0
    }
}

impl From<BTreeMap<ChunkId, Vec<PendingClaim>>> for Pending {
    fn from(saved: BTreeMap<ChunkId, Vec<PendingClaim>>) -> Pending {
        let mut table = HashTable::<Box<Contest>>::new();
        for (id, claims) in saved {
            let contest = Contest { print: fingerprint(&id), id, claims: claims.into() };
            table.insert_unique(contest.print, Box::new(contest), |it| it.print);
        }
        Pending(table)
    }
}

impl PartialEq for Pending {
    fn eq(&self, other: &Pending) -> bool {
        self.sorted() == other.sorted()
    }
}

impl Eq for Pending {}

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
        self.0.iter().map(|it| (&it.id, &it.claims[..])).collect()
    }

    pub fn chunks(&self) -> usize {
        self.0.len()
    }

    /// In no order.
    pub fn claims(&self) -> impl Iterator<Item = &PendingClaim> {
        self.0.iter().flat_map(|it| &it.claims)
    }

    #[inline]
    pub fn has(&self, key: Key<'_>) -> bool {
        self.0.find(key.1, |it| key.is_for(it)).is_some()
    }

    /// Counts a claim. If it is the third for its content, returns the ID's earlier ones, unless
    /// `admit` refuses the three servers. It is then not counted.
    #[inline]
    pub fn add(
        &mut self,
        key: Key<'_>,
        claim: &PendingClaim,
        admit: impl FnOnce([ServerId; REPLICAS]) -> bool,
    ) -> Option<Box<Contest>> {
        let mut place = match self.0.entry(key.1, |it| key.is_for(it), |it| it.print) {
            Entry::Occupied(place) => place,
            Entry::Vacant(place) => {
                let contest = Contest { print: key.1, id: key.0.clone(), claims: IdClaims::new() };
                place.insert(Box::new(contest)).into_mut().claims.push(*claim);
                return None;
            }
        };
        let claims = &mut place.get_mut().claims;
        if let Some(old) = claims.iter().position(|it| it.is(claim.holder.server, claim.content))
            && !planted(Flaw::DuplicateClaimCounts)
        {
            claims.remove(old);
        }
        let mut agreeing = claims.iter().filter(|other| other.content == claim.content);
        let others = agreeing.next().zip(agreeing.next());
        let holders = others.map(|(a, b)| [a, b, claim].map(|it| it.holder.server));
        let Some(holders) = holders else {
            claims.push(*claim);
            return None;
        };
        admit(holders).then_some(())?;
        let decided = place.remove().0;
        // Checkpoints copy the whole table, so it must not stay as large as its worst backlog.
        if self.0.capacity() > MIN_CAPACITY.max(8 * self.0.len()) {
            self.0.shrink_to(2 * self.0.len(), |it| it.print);
        }
        Some(decided)
    }

    pub fn withdraw(&mut self, key: Key<'_>, server: ServerId, content: (Digest, u32)) {
        if let Ok(mut place) = self.0.find_entry(key.1, |it| key.is_for(it)) {
            place.get_mut().claims.retain(|claim| !claim.is(server, content));
            if place.get().claims.is_empty() {
                place.remove();
            }
        }
    }

    pub fn take_id(&mut self, id: &ChunkId) -> IdClaims {
        let key = Key::of(id);
        let place = self.0.find_entry(key.1, |it| key.is_for(it));
        place.map(|it| it.remove().0.claims).unwrap_or_default()
    }

    pub fn take_under(&mut self, target: &Retirable) -> Vec<PendingClaim> {
        let taken = self.0.extract_if(|it| target.covers(it.id.as_str()));
        in_log_order(taken.flat_map(|it| it.claims).collect())
    }

    /// Removes and returns the claims that `doomed` picks.
    pub fn take(&mut self, doomed: impl Fn(&PendingClaim) -> bool) -> Vec<PendingClaim> {
        let mut taken = Vec::new();
        self.0.retain(|contest| {
            let claims = &mut contest.claims;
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
    #[inline]
    fn is(&self, server: ServerId, content: (Digest, u32)) -> bool {
        self.holder.server == server && self.content == content
    }
}
