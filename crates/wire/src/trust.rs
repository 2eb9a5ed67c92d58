//! Who may be taken for a voter.
//!
//! Any of hundreds of servers can say that it votes, and a node with an old map cannot know better.
//! So a voter shows a chain of voter certificates. The chain starts at a founding voter of the cluster file,
//! or at an admin, who signs for the first voter of a successor log. Each further link is a voter's
//! signature for a server that the log has seated. A voter certificate lasts as long as its log.
//!
//! New keys void the admin's signature, and voters then sign for each other again. The cluster file that
//! comes with those keys names the present voters, so the word of most of them stands in for the admin's.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{
    Chunk, ClusterMap, Founding, Receipt, Restrictions, RetirementVerifier, Role, ServerId,
    VoterCertificate, Voucher,
};

/// So many bad signatures end the search for a chain. An honest list has some after new keys are made.
const MAX_FAILED_CHECKS: usize = 64;

/// What a node believes before it has heard from anybody: the cluster's authority, and its file.
#[derive(Clone, Debug)]
pub struct Trust {
    verifier: RetirementVerifier,
    founders: Vec<ServerId>,
    expects_receipts: bool,
    restrictions: Arc<Restrictions>,
}

impl Trust {
    /// `seed` is the map of the cluster file.
    pub fn new(verifier: RetirementVerifier, seed: &ClusterMap) -> Trust {
        let founders = Vec::from_iter(seed.seats.iter().map(|seat| seat.server));
        let expects_receipts =
            verifier.first_founders() == Some(&founders.iter().copied().collect());
        Trust { verifier, founders, expects_receipts, restrictions: Arc::default() }
    }

    /// From now on, a [dismissed](crate::Dismissal) admin's signature starts no chain in a later log.
    pub fn heed(&mut self, restrictions: Arc<Restrictions>) {
        self.restrictions = restrictions;
    }

    /// Whether an admin founded this map's log after being dismissed.
    pub fn is_usurped(&self, map: &ClusterMap) -> bool {
        let is_void = |it| map.founding.is_some_and(|founding| self.is_void(founding, it));
        map.voter_certificates.iter().any(is_void)
            && map.founding.is_some_and(|it| it.recoveries > 0)
            && !self.is_ordered(map.founding, &map.voter_certificates)
    }

    fn is_void(&self, founding: Founding, signed: &VoterCertificate) -> bool {
        let key = || self.verifier.fingerprint_in(&signed.certificate);
        signed.by == Role::Admin
            && self.restrictions.dismissals_of(key()).any(|it| !it.log.continues(Some(founding)))
    }

    /// Whether the authority has dismissed the admin who has this certificate.
    pub fn dismisses(&self, certificate: &[u8]) -> bool {
        self.restrictions.dismisses(certificate, &self.verifier)
    }

    pub fn verifier(&self) -> &RetirementVerifier {
        &self.verifier
    }

    pub fn founders(&self) -> BTreeSet<ServerId> {
        self.founders.iter().copied().collect()
    }

    /// Whether a node that has this map takes `server` for a voter with no further proof.
    pub fn knows_as_voter(&self, map: &ClusterMap, server: ServerId) -> bool {
        self.known_voters(map).any(|voter| voter == server)
    }

    /// Whom a node that has `map` takes for voters of the log `founding`, once it is shown `voter_certificates`.
    ///
    /// The voters of one log have no say in another. So if `founding` would replace the node's log,
    /// there are none unless it [is ordered](Self::is_ordered).
    pub fn voters(
        &self,
        map: &ClusterMap,
        founding: Option<Founding>,
        voter_certificates: &[VoterCertificate],
    ) -> BTreeSet<ServerId> {
        let known = match map.founding.is_none() || map.founding == founding {
            true => self.known_voters(map).collect(),
            false => self.founders_who_vouch(founding, voter_certificates),
        };
        self.follow_chain(known, founding, voter_certificates)
    }

    /// The voters of this map that even a node with the oldest map of all can be shown to be.
    pub fn provable_voters(&self, map: &ClusterMap) -> BTreeSet<ServerId> {
        let has_admins = map
            .voter_certificates
            .iter()
            .any(|voter_certificate| voter_certificate.by == Role::Admin);
        let founders = self.founders.iter().copied().filter(|_| !has_admins).collect();
        self.follow_chain(founders, map.founding, &map.voter_certificates)
    }

    /// Whether an admin, or most founders, have signed for the log that these voter certificates are of.
    pub fn is_ordered(
        &self,
        founding: Option<Founding>,
        voter_certificates: &[VoterCertificate],
    ) -> bool {
        self.is_signed_by_an_admin(founding, voter_certificates)
            || !self.founders_who_vouch(founding, voter_certificates).is_empty()
    }

    pub fn is_signed_by_an_admin(
        &self,
        founding: Option<Founding>,
        voter_certificates: &[VoterCertificate],
    ) -> bool {
        !self.follow_chain(BTreeSet::new(), founding, voter_certificates).is_empty()
    }

    /// The founders that have signed in this successor, if that is most of them and no dismissed
    /// admin has founded it.
    fn founders_who_vouch(
        &self,
        founding: Option<Founding>,
        voter_certificates: &[VoterCertificate],
    ) -> BTreeSet<ServerId> {
        let Some(founding) = founding.filter(|it| it.recoveries > 0) else {
            return BTreeSet::new();
        };
        let has_signed = |founder: &ServerId| {
            let newest = voter_certificates.iter().rfind(|it| it.by == Role::Server(*founder));
            newest.is_some_and(|it| self.verifier.verify_voter_certificate(founding, it))
        };
        let signers = BTreeSet::from_iter(self.founders.iter().copied().filter(has_signed));
        // One stolen key must not do, however few voters the cluster file names.
        let count = signers.len() > (self.founders.len() / 2).max(1)
            && !voter_certificates.iter().any(|it| self.is_void(founding, it));
        if count { signers } else { BTreeSet::new() }
    }

    /// Whether every copy was noted with a receipt that this node can check. That is so if the cluster
    /// has had receipts, these keys and these founders from its start, or has caught up since.
    pub fn expects_receipts(&self) -> bool {
        self.expects_receipts
    }

    /// Whether a voter has signed for `chunk`, in any log of the lineage that `map` is of.
    pub fn is_committed(&self, map: &ClusterMap, chunk: &Chunk, receipt: &Receipt) -> bool {
        let opened = receipt.open(self.verifier.cluster(), chunk);
        let Some((voucher, statement, signature)) = opened else { return false };
        let Voucher { founding, voter, certificate, voter_certificates } = voucher;
        let founders = self.founders.iter().copied().collect();
        map.founding.is_none_or(|it| it.lineage == founding.lineage)
            && self.verifier.is_by(Role::Server(voter), &statement, &certificate, &signature)
            && self.follow_chain(founders, Some(founding), &voter_certificates).contains(&voter)
    }

    fn known_voters(&self, map: &ClusterMap) -> impl Iterator<Item = ServerId> {
        let is_first_log = map.founding.is_none_or(|founding| founding.recoveries == 0);
        let founders = self.founders.iter().copied().filter(move |_| is_first_log);
        let seated = map.seats.iter().map(|seat| seat.server);
        seated
            .chain(map.voter_certificates.iter().map(|voter_certificate| voter_certificate.server))
            .chain(founders)
    }

    /// Adds those for whom an admin or one of `voters` has signed, and so on. Only signatures that
    /// would add a voter are checked, the newest first.
    fn follow_chain(
        &self,
        mut voters: BTreeSet<ServerId>,
        founding: Option<Founding>,
        voter_certificates: &[VoterCertificate],
    ) -> BTreeSet<ServerId> {
        let Some(founding) = founding else { return voters };
        let mut signers = Vec::from_iter(voters.iter().map(|&voter| Role::Server(voter)));
        signers.push(Role::Admin);
        let mut failures = 0;
        while let Some(signer) = signers.pop() {
            for voter_certificate in voter_certificates
                .iter()
                .rev()
                .filter(|voter_certificate| voter_certificate.by == signer)
            {
                if voters.contains(&voter_certificate.server)
                    || self.is_void(founding, voter_certificate)
                {
                    continue;
                }
                if self.verifier.verify_voter_certificate(founding, voter_certificate) {
                    voters.insert(voter_certificate.server);
                    signers.push(Role::Server(voter_certificate.server));
                } else if failures == MAX_FAILED_CHECKS {
                    return voters;
                } else {
                    failures += 1;
                }
            }
        }
        voters
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, SimulatedAdmin, SimulatedKey, VoterCertificateSigner};

    const CLUSTER: ClusterId = ClusterId(1);

    /// The only founder is server 0.
    fn node(founding: Option<Founding>) -> (Trust, ClusterMap) {
        let seed = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &[ServerId(0)]);
        (Trust::new(SimulatedAdmin.verifier(CLUSTER), &seed), ClusterMap { founding, ..seed })
    }

    fn voters(
        own: Option<Founding>,
        founding: Founding,
        voter_certificates: &[VoterCertificate],
    ) -> Vec<u16> {
        let (trust, map) = node(own);
        trust.voters(&map, Some(founding), voter_certificates).into_iter().map(|it| it.0).collect()
    }

    fn voter_certificate(founding: Founding, by: u16, server: u16) -> VoterCertificate {
        SimulatedKey(CLUSTER, Role::Server(ServerId(by)))
            .voter_certificate(founding, ServerId(server))
    }

    #[test]
    fn only_an_unbroken_chain_from_a_founder_makes_a_voter() {
        let log = Founding::first(1);
        let voter_certificates = [
            voter_certificate(log, 1, 2),
            voter_certificate(log, 0, 1),
            voter_certificate(log, 3, 3),
            voter_certificate(log, 3, 4),
            voter_certificate(Founding::first(2), 0, 5),
            VoterCertificate { server: ServerId(6), ..voter_certificate(log, 0, 1) },
            VoterCertificate { by: Role::Admin, ..voter_certificate(log, 7, 7) },
            SimulatedKey(CLUSTER, Role::Writer).voter_certificate(log, ServerId(8)),
            SimulatedKey(ClusterId(2), Role::Admin).voter_certificate(log, ServerId(9)),
        ];
        assert_eq!(voters(None, log, &voter_certificates), [0, 1, 2]);
        assert_eq!(voters(Some(log), log, &voter_certificates), [0, 1, 2]);
    }

    #[test]
    fn a_successor_has_voters_only_by_an_admins_signature() {
        let first = Founding::first(1);
        let next = first.successor(1).unwrap();
        let mut voter_certificates =
            vec![voter_certificate(next, 0, 1), voter_certificate(next, 2, 3)];
        assert!(voters(Some(first), next, &voter_certificates).is_empty());
        voter_certificates
            .push(SimulatedKey(CLUSTER, Role::Admin).voter_certificate(next, ServerId(2)));
        assert_eq!(voters(Some(first), next, &voter_certificates), [2, 3]);
        assert!(
            voters(Some(first), Founding { recoveries: 4095, ..next }, &voter_certificates)
                .is_empty()
        );
    }

    #[test]
    fn most_founders_stand_in_for_an_admins_signature_that_new_keys_have_voided() {
        let (first, founders) = (Founding::first(1), [0, 1, 2, 3, 4].map(ServerId));
        let next = first.successor(1).unwrap();
        let seed = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &founders);
        let trust = Trust::new(SimulatedAdmin.verifier(CLUSTER), &seed);
        let map = ClusterMap { founding: Some(first), ..seed };
        let void = |role| SimulatedKey(ClusterId(2), role).voter_certificate(next, ServerId(0));
        let mut shown = vec![void(Role::Admin), void(Role::Server(ServerId(2)))];
        shown.extend(
            [(0, 1), (0, 2), (1, 7), (7, 0)].map(|(by, it)| voter_certificate(next, by, it)),
        );
        shown.push(voter_certificate(first, 3, 0));
        assert!(trust.voters(&map, Some(next), &shown).is_empty());
        assert!(!trust.is_ordered(Some(next), &shown));
        shown.push(voter_certificate(next, 2, 0));
        assert!(trust.voters(&map, Some(next), &shown).contains(&ServerId(7)));
        assert!(trust.is_ordered(Some(next), &shown));
    }

    #[test]
    fn fuzz_voter_certificates() {
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Ok((voter_certificates, _)) =
                postcard::take_from_bytes::<Vec<VoterCertificate>>(bytes)
            {
                assert_eq!(voters(None, Founding::first(1), &voter_certificates), [0]);
            }
        });
    }
}
