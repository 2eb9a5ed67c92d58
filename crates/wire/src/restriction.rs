//! An admin's standing orders: revoked keys, and quotas.
//!
//! Each is signed, and every server keeps them all. Two sets merge to the same result in any order,
//! so they spread from server to server with no log, and outlive any log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Digest, Founding, KeyFingerprint, KeyId, KeySecret, RetirementVerifier, Role, Run,
    VoterCertificateSigner, Withdrawal, codec,
};

/// A server with this many quotas in force takes no order for a further one. Revocations and removed
/// quotas do not count. Like retirements, they are kept for ever, and take about 100 bytes each on disk.
pub const MAX_QUOTAS: usize = 16_384;
/// The most in one message. Their signatures take about 5 ms to check.
pub const MAX_PAGE_RESTRICTIONS: usize = 32;
/// The most that one [`RestrictionGossip::Has`] names.
const MAX_PAGE_PLACES: usize = 1024;

/// It is stored and signed, so its encoding must not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restriction {
    /// A client's key, by its names in datagrams and on streams.
    Revocation(KeyId, KeyFingerprint),
    Quota(Run, Quota),
    Dismissal(Dismissal),
    /// The secret goes only to servers.
    Withdrawal(Withdrawal, KeySecret),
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

    /// As a client may see it.
    pub fn without_secret(&self) -> Restriction {
        match self {
            Restriction::Withdrawal(it, _) => {
                Restriction::Withdrawal(it.clone(), KeySecret::default())
            }
            other => other.clone(),
        }
    }

    pub fn hash(&self) -> u64 {
        let digest = Digest::of(&codec::encode(self));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Its place in the order in which servers exchange them. Dismissals come first, since a void quota
    /// keeps out a good one, and no revocation waits behind quotas.
    fn place(&self) -> u64 {
        let rank = match self {
            Restriction::Dismissal(_) | Restriction::Withdrawal(..) => 0,
            Restriction::Revocation(..) => 1,
            Restriction::Quota(..) => 2,
        };
        rank << 62 | self.hash() >> 2
    }
}

impl SignedRestriction {
    /// For a dismissal or a withdrawal, that is whoever has the authority's key.
    pub fn is_by_an_admin(&self, verifier: &RetirementVerifier) -> bool {
        let statement = self.restriction.statement(verifier.cluster());
        match self.restriction {
            Restriction::Dismissal(_) | Restriction::Withdrawal(..) => {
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
    /// The sender has these, and no others, in this range of places.
    Has(RangeInclusive<u64>, BTreeSet<u64>),
    /// Some of those that it lacks there, and the place from which it should go on, if any.
    Missing(Vec<SignedRestriction>, Option<u64>),
}

/// Restrictions whose signatures have been checked.
#[derive(Clone, Debug, Default)]
pub struct Restrictions {
    by_place: BTreeMap<u64, SignedRestriction>,
    summary: u64,
    revoked_keys: BTreeSet<KeyId>,
    revoked_fingerprints: BTreeSet<KeyFingerprint>,
    quotas: BTreeMap<Run, Quota>,
    dismissals: BTreeMap<u64, Dismissal>,
    withdrawals: BTreeMap<Withdrawal, KeySecret>,
}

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
        self.dismissals.keys().map(|place| &self.by_place[place])
    }

    /// Call after adding a dismissal.
    pub fn drop_void(&mut self, verifier: &RetirementVerifier) {
        let all = std::mem::take(self);
        all.iter().filter(|it| !all.voids(it, verifier)).for_each(|it| self.add(it.clone()));
    }

    pub(crate) fn dismissals_of(
        &self,
        key: Option<KeyFingerprint>,
    ) -> impl Iterator<Item = &Dismissal> {
        self.dismissals.values().filter(move |it| Some(it.key) == key)
    }

    /// Whether an admin's new order may be added. What a peer has is always added, so that sets merge.
    pub fn has_room_for(&self, restriction: &Restriction) -> bool {
        let Restriction::Quota(run, Quota { bytes: Some(_), .. }) = restriction else {
            return true;
        };
        let others = self.quotas.iter().filter(|(it, quota)| quota.bytes.is_some() && *it != run);
        others.count() < MAX_QUOTAS || self.quotas.get(run).is_some_and(|it| it.bytes.is_some())
    }

    /// Whether adding it would change anything.
    pub fn lacks(&self, restriction: &Restriction) -> bool {
        match restriction {
            Restriction::Quota(run, new) => self.quotas.get(run) < Some(new),
            _ => !self.by_place.contains_key(&restriction.place()),
        }
    }

    pub fn add(&mut self, signed: SignedRestriction) {
        if !self.lacks(&signed.restriction) {
            return;
        }
        let place = signed.restriction.place();
        match &signed.restriction {
            Restriction::Dismissal(it) => _ = self.dismissals.insert(place, it.clone()),
            Restriction::Withdrawal(it, secret) => {
                _ = self.withdrawals.insert(it.clone(), secret.clone())
            }
            &Restriction::Revocation(key, fingerprint) => {
                self.revoked_keys.insert(key);
                self.revoked_fingerprints.insert(fingerprint);
            }
            Restriction::Quota(run, quota) => {
                if let Some(old) = self.quotas.insert(run.clone(), *quota) {
                    let replaced = Restriction::Quota(run.clone(), old).place();
                    self.by_place.remove(&replaced);
                    self.summary ^= replaced;
                }
            }
        }
        self.by_place.insert(place, signed);
        self.summary ^= place;
    }

    pub fn revokes_key(&self, key: KeyId) -> bool {
        self.revoked_keys.contains(&key)
    }

    pub fn revokes_fingerprint(&self, key: KeyFingerprint) -> bool {
        self.revoked_fingerprints.contains(&key)
    }

    pub fn withdrawals(&self) -> &BTreeMap<Withdrawal, KeySecret> {
        &self.withdrawals
    }

    pub fn quotas(&self) -> &BTreeMap<Run, Quota> {
        &self.quotas
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedRestriction> {
        self.by_place.values()
    }

    /// The same for equal sets, and zero for an empty one.
    pub fn summary(&self) -> u64 {
        self.summary
    }

    /// Asks a peer for what this set lacks, from a place on.
    pub fn ask_from(&self, from: u64) -> RestrictionGossip {
        let mut places = self.by_place.range(from..).map(|(&place, _)| place);
        let has = BTreeSet::from_iter(places.by_ref().take(MAX_PAGE_PLACES));
        let through = places.next().map_or(u64::MAX, |next| next - 1);
        RestrictionGossip::Has(from..=through, has)
    }

    /// Answers that.
    pub fn missing_from(
        &self,
        range: &RangeInclusive<u64>,
        has: &BTreeSet<u64>,
    ) -> RestrictionGossip {
        let within = self.by_place.range(range.start()..).take_while(|(it, _)| range.contains(it));
        let mut missing = within.filter(|(place, _)| !has.contains(place));
        let page = missing.by_ref().take(MAX_PAGE_RESTRICTIONS).map(|(_, it)| it.clone()).collect();
        let next = missing.next().map(|(&place, _)| place).or(range.end().checked_add(1));
        RestrictionGossip::Missing(page, next)
    }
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
            all.iter().chain(&all).for_each(|it| set.add(it.clone().signed_by(&ADMIN)));
            assert!(set.quotas().values().eq(&[Quota { serial: 2, bytes: Some(5) }]));
            outcomes.insert((set.summary(), set.iter().count()));
        }
        assert_eq!(Vec::from_iter(outcomes.iter().map(|&(_, count)| count)), [2]);
    }

    fn quota_of(run: usize, serial: u64, bytes: Option<u64>) -> Restriction {
        Restriction::Quota(format!("run{run}").parse().unwrap(), Quota { serial, bytes })
    }

    fn with_quotas(runs: std::ops::Range<usize>, serial: u64) -> Restrictions {
        let mut set = Restrictions::default();
        runs.for_each(|run| set.add(quota_of(run, serial, Some(1)).signed_by(&ADMIN)));
        set
    }

    #[test]
    fn only_a_further_quota_in_force_can_find_no_room() {
        let (mut set, further) = (with_quotas(0..MAX_QUOTAS, 1), quota_of(MAX_QUOTAS, 1, Some(1)));
        assert!(!set.has_room_for(&further));
        let revocation = Restriction::Revocation(KeyId(1), KeyFingerprint(2));
        for order in [revocation, quota_of(0, 2, Some(2)), quota_of(0, 3, None)] {
            assert!(set.has_room_for(&order), "{order:?}");
            set.add(order.signed_by(&ADMIN));
        }
        assert!(set.has_room_for(&further) && set.revokes_key(KeyId(1)));
        assert!(!set.lacks(&quota_of(0, 2, Some(2))), "a late order brings no removed quota back");
    }

    #[test]
    fn one_pass_brings_all_that_a_peer_has_and_its_revocations_first() {
        let (mut ours, mut theirs) = (with_quotas(0..3000, 2), with_quotas(2900..3100, 1));
        theirs.add(Restriction::Revocation(KeyId(1), KeyFingerprint(2)).signed_by(&ADMIN));
        let pull = |into: &mut Restrictions, from: &Restrictions| {
            let mut next = Some(0);
            while let Some(place) = next {
                let RestrictionGossip::Has(range, has) = into.ask_from(place) else { panic!() };
                let RestrictionGossip::Missing(page, then) = from.missing_from(&range, &has) else {
                    panic!()
                };
                page.into_iter().for_each(|it| into.add(it));
                assert!(into.revokes_key(KeyId(1)));
                next = then;
            }
        };
        pull(&mut ours, &theirs);
        pull(&mut theirs, &ours);
        assert_eq!((ours.summary(), ours.iter().count()), (theirs.summary(), 3101));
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
