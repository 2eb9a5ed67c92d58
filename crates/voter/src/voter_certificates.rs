//! Whom this voter hears as a voter, and the voter certificates that it signs for others.

use std::collections::BTreeSet;
use std::sync::Arc;

use chunkcast_wire::{
    ClusterMap, Founding, ServerId, Trust, VoterCertificate, VoterCertificateSigner,
};

pub(crate) struct VoterCertificates {
    trust: Trust,
    signer: Arc<dyn VoterCertificateSigner>,
    /// Voters that are newer than this one's map, and have shown their voter certificates.
    shown: BTreeSet<ServerId>,
    /// The voters that any node can be shown to be.
    provable: BTreeSet<ServerId>,
    /// The voter certificates from which those were found.
    checked: Option<Vec<VoterCertificate>>,
}

impl VoterCertificates {
    pub fn new(trust: Trust, signer: Arc<dyn VoterCertificateSigner>) -> VoterCertificates {
        VoterCertificates {
            trust,
            signer,
            shown: BTreeSet::new(),
            provable: BTreeSet::new(),
            checked: None,
        }
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub fn is_voter(&self, map: &ClusterMap, server: ServerId) -> bool {
        self.shown.contains(&server) || self.trust.knows_as_voter(map, server)
    }

    pub fn on_shown(
        &mut self,
        map: &ClusterMap,
        founding: Founding,
        voter_certificates: &[VoterCertificate],
    ) {
        self.shown.extend(self.trust.voters(map, Some(founding), voter_certificates));
    }

    /// This voter's voter certificate for `server`, unless the log has it, or has another that will do.
    pub fn owed(&mut self, map: &ClusterMap, server: ServerId) -> Option<VoterCertificate> {
        let founding = map.founding?;
        if self.checked.as_ref() != Some(&map.voter_certificates) {
            self.provable = self.trust.provable_voters(map);
            self.checked = Some(map.voter_certificates.clone());
        }
        let voter_certificate = (!self.provable.contains(&server))
            .then(|| self.signer.voter_certificate(founding, server));
        voter_certificate
            .filter(|voter_certificate| !map.voter_certificates.contains(voter_certificate))
    }
}
