//! An admin's standing orders: revoked keys, and quotas.
//!
//! Each is signed, and every server keeps them all. Two sets merge to the same result in any order,
//! so they spread from server to server with no log, and outlive any log.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Digest, Founding, KeyFingerprint, KeyId, RetirementVerifier, Role, Run,
    VoterCertificateSigner, codec,
};

/// The most that a server keeps. They take about 600 bytes each.
pub const MAX_RESTRICTIONS: usize = 16_384;
/// The most in one message. Their signatures take about 5 ms to check.
pub const MAX_PAGE_RESTRICTIONS: usize = 32;

/// It is stored and signed, so its encoding must not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restriction {
    /// A client's key, by its names in datagrams and on streams.
    Revocation(KeyId, KeyFingerprint),
    Quota(Run, Quota),
    Dismissal(Dismissal),
}

/// Voids all that a revoked admin's key has signed or will sign, but for what is listed here.
///
/// An order has no date, and a server that missed the revocation passes on new ones. Only the authority
/// can sign this, or the revoked key could answer with one of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismissal {
    pub key: KeyFingerprint,
    /// The key has founded no later log.
    pub log: Founding,
    /// The [hashes](Restriction::hash) of the restrictions that were in force.
    pub upheld: BTreeSet<u64>,
}

/// Of two for one run, the greater holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Quota {
    /// One more than that of the quota which it replaces.
    pub serial: u64,
    /// `None` removes the quota.
    pub bytes: Option<u64>,
}

/// A quota as the log has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUse {
    pub run: Run,
    pub quota: Quota,
    /// Of the run's chunks in the cluster, counting one copy of each.
    pub used_bytes: u64,
    /// If not, as during `recover`, the run may have more.
    pub is_use_known: bool,
}

impl QuotaUse {
    /// From four fifths on, it is time to warn.
    pub fn is_nearly_full(&self) -> bool {
        self.quota.bytes.is_some_and(|bytes| self.used_bytes >= bytes - bytes / 5)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRestriction {
    pub restriction: Restriction,
    pub certificate: Bytes,
    pub signature: Bytes,
}

impl Restriction {
    /// Any key can sign, but only an admin's signature is accepted.
    pub fn signed_by(self, key: &impl VoterCertificateSigner) -> SignedRestriction {
        let signature = key.sign(&self.statement(key.cluster()));
        SignedRestriction { restriction: self, certificate: key.certificate(), signature }
    }

    pub fn statement(&self, cluster: ClusterId) -> Vec<u8> {
        let mut statement = format!("chunkcast 1 restriction\ncluster {cluster}\n").into_bytes();
        codec::encode_into(self, &mut statement);
        statement
    }

    pub fn hash(&self) -> u64 {
        let digest = Digest::of(&codec::encode(self));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl SignedRestriction {
    /// For a dismissal, that is whoever has the authority's key.
    pub fn is_by_an_admin(&self, verifier: &RetirementVerifier) -> bool {
        let statement = self.restriction.statement(verifier.cluster());
        match self.restriction {
            Restriction::Dismissal(_) => {
                self.certificate.is_empty() && verifier.is_by_authority(&statement, &self.signature)
            }
            _ => verifier.is_by(Role::Admin, &statement, &self.certificate, &self.signature),
        }
    }
}

/// How two servers bring their restrictions level. Each of these answers the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestrictionGossip {
    /// Sent on a new stream and after each change, unless the sender has none.
    Summary(u64),
    Has(BTreeSet<u64>),
    Missing(Vec<SignedRestriction>),
}

/// Restrictions whose signatures have been checked.
#[derive(Clone, Debug, Default)]
pub struct Restrictions {
    by_hash: BTreeMap<u64, SignedRestriction>,
    summary: u64,
    revoked_keys: BTreeSet<KeyId>,
    revoked_fingerprints: BTreeSet<KeyFingerprint>,
    quotas: BTreeMap<Run, Quota>,
    dismissals: BTreeMap<u64, Dismissal>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct TooManyRestrictions;

impl Restrictions {
    /// Whether a dismissal has voided it.
    pub fn voids(&self, signed: &SignedRestriction, verifier: &RetirementVerifier) -> bool {
        let mut of_signer = self.dismissals_of(verifier.fingerprint_in(&signed.certificate));
        of_signer.any(|it| !it.upheld.contains(&signed.restriction.hash()))
    }

    /// Whether the authority has dismissed the key of this certificate.
    pub fn dismisses(&self, certificate: &[u8], verifier: &RetirementVerifier) -> bool {
        !self.dismissals.is_empty()
            && self.dismissals_of(verifier.fingerprint_in(certificate)).next().is_some()
    }

    /// Whether the key of this certificate is revoked.
    pub fn revokes(&self, certificate: &[u8], verifier: &RetirementVerifier) -> bool {
        verifier.fingerprint_in(certificate).is_some_and(|key| self.revokes_fingerprint(key))
    }

    pub fn dismissals(&self) -> impl Iterator<Item = &SignedRestriction> {
        self.dismissals.keys().map(|hash| &self.by_hash[hash])
    }

    /// Call after adding a dismissal.
    pub fn drop_void(&mut self, verifier: &RetirementVerifier) {
        let all = std::mem::take(self);
        all.iter().filter(|it| !all.voids(it, verifier)).for_each(|it| _ = self.add(it.clone()));
    }

    pub(crate) fn dismissals_of(
        &self,
        key: Option<KeyFingerprint>,
    ) -> impl Iterator<Item = &Dismissal> {
        self.dismissals.values().filter(move |it| Some(it.key) == key)
    }

    /// Returns whether it changed anything.
    pub fn add(&mut self, signed: SignedRestriction) -> Result<bool, TooManyRestrictions> {
        let hash = signed.restriction.hash();
        if let Restriction::Quota(run, new) = &signed.restriction
            && let Some(&old) = self.quotas.get(run)
        {
            if old >= *new {
                return Ok(false);
            }
            let replaced = Restriction::Quota(run.clone(), old).hash();
            self.by_hash.remove(&replaced);
            self.summary ^= replaced;
        }
        if self.by_hash.contains_key(&hash) {
            return Ok(false);
        }
        match &signed.restriction {
            // The dismissed key may have filled the set.
            Restriction::Dismissal(it) => _ = self.dismissals.insert(hash, it.clone()),
            _ if self.by_hash.len() >= MAX_RESTRICTIONS => return Err(TooManyRestrictions),
            &Restriction::Revocation(key, fingerprint) => {
                self.revoked_keys.insert(key);
                self.revoked_fingerprints.insert(fingerprint);
            }
            Restriction::Quota(run, quota) => _ = self.quotas.insert(run.clone(), *quota),
        }
        self.by_hash.insert(hash, signed);
        self.summary ^= hash;
        Ok(true)
    }

    pub fn revokes_key(&self, key: KeyId) -> bool {
        self.revoked_keys.contains(&key)
    }

    pub fn revokes_fingerprint(&self, key: KeyFingerprint) -> bool {
        self.revoked_fingerprints.contains(&key)
    }

    pub fn quotas(&self) -> &BTreeMap<Run, Quota> {
        &self.quotas
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedRestriction> {
        self.by_hash.values()
    }

    /// The same for equal sets, and zero for an empty one.
    pub fn summary(&self) -> u64 {
        self.summary
    }

    pub fn hashes(&self) -> BTreeSet<u64> {
        self.by_hash.keys().copied().collect()
    }

    /// A page of those that a peer lacks. Dismissals come first, since a void quota keeps out a good one.
    pub fn missing_from(&self, has: &BTreeSet<u64>) -> Vec<SignedRestriction> {
        let others = self.by_hash.keys().filter(|hash| !self.dismissals.contains_key(hash));
        let missing = self.dismissals.keys().chain(others).filter(|hash| !has.contains(hash));
        missing.map(|hash| self.by_hash[hash].clone()).take(MAX_PAGE_RESTRICTIONS).collect()
    }
}

/// What a peer has sent and the set has not taken, so that it is not asked for again.
pub fn hashes_of(page: &[SignedRestriction]) -> impl Iterator<Item = u64> {
    page.iter().map(|signed| signed.restriction.hash())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SimulatedAdmin, SimulatedKey};

    const ADMIN: SimulatedKey = SimulatedKey(ClusterId(1), Role::Admin);

    fn quota(serial: u64, bytes: Option<u64>) -> Restriction {
        Restriction::Quota("mx".parse().unwrap(), Quota { serial, bytes })
    }

    #[test]
    fn sets_merge_to_the_same_in_any_order() {
        let revocation = Restriction::Revocation(KeyId(1), KeyFingerprint(2));
        let mut all = [quota(1, Some(9)), quota(2, None), quota(2, Some(5)), revocation];
        let mut outcomes = BTreeSet::new();
        for _ in 0..all.len() {
            all.rotate_left(1);
            let mut set = Restrictions::default();
            all.iter().chain(&all).for_each(|it| _ = set.add(it.clone().signed_by(&ADMIN)));
            assert!(set.quotas().values().eq(&[Quota { serial: 2, bytes: Some(5) }]));
            outcomes.insert((set.summary(), set.hashes()));
        }
        assert_eq!(Vec::from_iter(outcomes.iter().map(|(_, hashes)| hashes.len())), [2]);
    }

    #[test]
    fn only_this_clusters_admin_can_sign_and_only_for_what_it_signed() {
        let verifier = SimulatedAdmin.verifier(ClusterId(1));
        let signed = quota(1, Some(9)).signed_by(&ADMIN);
        assert!(signed.is_by_an_admin(&verifier));
        for forgery in [
            SignedRestriction { restriction: quota(1, None), ..signed },
            quota(1, None).signed_by(&SimulatedKey(ClusterId(1), Role::Writer)),
            quota(1, None).signed_by(&SimulatedKey(ClusterId(2), Role::Admin)),
        ] {
            assert!(!forgery.is_by_an_admin(&verifier), "{forgery:?}");
        }
    }
}
