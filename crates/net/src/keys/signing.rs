//! Signing with a node's own key, and checking such signatures. They are on retirements, voter
//! certificates and receipts.

use std::time::Duration;

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use chunkcast_wire::{
    ClusterId, Grant, KeyFingerprint, Retirable, Retirement, Role, SignatureCheck,
};
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage, aws_lc_rs::ED25519};

pub(super) struct Signer {
    key: Ed25519KeyPair,
    pub certificate: Bytes,
}

impl Signer {
    pub fn new(private_key: &[u8], certificate: &[u8]) -> Result<Signer, String> {
        let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(private_key)
            .map_err(|error| format!("its private key is not Ed25519: {error}"))?;
        Ok(Signer { key, certificate: Bytes::copy_from_slice(certificate) })
    }

    pub fn signature(&self, statement: &[u8]) -> Bytes {
        Bytes::copy_from_slice(self.key.sign(statement).as_ref())
    }

    pub fn sign(&self, cluster: ClusterId, target: Retirable) -> Retirement {
        let signature = self.signature(&target.statement(cluster));
        Retirement { target, certificate: self.certificate.clone(), signature }
    }
}

/// Accepts the signatures of keys that the cluster's authority certified for the role in question.
#[derive(Clone, Debug)]
pub(super) struct AdminCheck(TrustAnchor<'static>, CertificateDer<'static>);

impl AdminCheck {
    pub fn new(authority: &[u8]) -> Result<AdminCheck, String> {
        let authority = CertificateDer::from(authority);
        let anchor = webpki::anchor_from_trusted_cert(&authority).map_err(|it| it.to_string())?;
        Ok(AdminCheck(anchor.to_owned(), authority.clone().into_owned()))
    }

    pub fn has_issued(&self, certificate: &[u8]) -> bool {
        self.issued(&certificate.into()).is_ok()
    }

    /// Fails unless the cluster's authority has issued the certificate.
    fn issued<'a>(
        &self,
        certificate: &'a CertificateDer<'a>,
    ) -> Result<EndEntityCert<'a>, webpki::Error> {
        // Our certificates are valid at every date, so any will do and no clock is read.
        let date = UnixTime::since_unix_epoch(Duration::from_secs(1 << 30));
        let (anchors, usage) = (std::slice::from_ref(&self.0), KeyUsage::client_auth());
        let signer = EndEntityCert::try_from(certificate)?;
        signer.verify_for_usage(&[ED25519], anchors, &[], date, usage, None, None)?;
        Ok(signer)
    }
}

impl SignatureCheck for AdminCheck {
    fn is_by(&self, role: Role, statement: &[u8], certificate: &[u8], signature: &[u8]) -> bool {
        let certificate = CertificateDer::from(certificate);
        let has_signed = |it: EndEntityCert| it.verify_signature(ED25519, statement, signature);
        super::holder_of(&certificate).is_some_and(|(stated, ..)| stated == role)
            && self.issued(&certificate).and_then(has_signed).is_ok()
    }

    fn grant_in(&self, certificate: &[u8]) -> Option<Grant> {
        let certificate = CertificateDer::from(certificate);
        super::holder_of(&certificate)?.2.filter(|_| self.issued(&certificate).is_ok())
    }

    fn fingerprint_in(&self, certificate: &[u8]) -> Option<KeyFingerprint> {
        Some(super::holder_of(&certificate.into())?.1)
    }

    fn is_by_authority(&self, statement: &[u8], signature: &[u8]) -> bool {
        let authority = EndEntityCert::try_from(&self.1);
        authority.and_then(|it| it.verify_signature(ED25519, statement, signature)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{
        Chunk, ClusterMap, Founding, Receipt, ServerId, Trust, VoterCertificate,
        VoterCertificateSigner, Voucher,
    };

    use super::*;
    use crate::keys::credential::CredentialFile;
    use crate::{Credential, keys};

    #[test]
    fn only_this_clusters_admin_can_sign_and_only_for_the_run_named() {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let server = Role::Server(ServerId(0));
        keys::create(&ours, ClusterId(7)).unwrap().issue(server).unwrap();
        keys::create(&theirs, ClusterId(7)).unwrap();
        let load = |folder, role| Credential::load(keys::path(folder, role)).unwrap();
        let run = |name: &str| Retirable::Run(name.parse().unwrap());
        let (verifier, admin) = (load(&ours, server).verifier(), load(&ours, Role::Admin));

        let signed = admin.sign(run("run1"));
        assert!(verifier.verify(&signed));
        let by_server = load(&ours, server).sign(run("run1"));
        let forgeries = [
            Retirement { target: run("run2"), ..signed.clone() },
            Retirement { target: Retirable::Chunk("run1".parse().unwrap()), ..signed.clone() },
            Retirement { signature: Bytes::new(), ..signed.clone() },
            Retirement { certificate: signed.certificate.clone(), ..by_server.clone() },
            by_server,
            load(&ours, Role::Writer).sign(run("run1")),
            load(&theirs, Role::Admin).sign(run("run1")),
            admin.signer.sign(ClusterId(8), run("run1")),
        ];
        for (number, forgery) in forgeries.iter().enumerate() {
            assert!(!verifier.verify(forgery), "forgery {number}");
        }
    }

    #[test]
    fn a_voter_certificate_counts_only_as_the_word_of_the_key_that_signed_it() {
        let folder = tempfile::tempdir().unwrap();
        let authority = keys::create(&folder, ClusterId(7)).unwrap();
        let [founder, thief] = [0, 1].map(|n| {
            Credential::load(authority.issue(Role::Server(ServerId(n))).unwrap()).unwrap()
        });
        let admin = Credential::load(keys::path(&folder, Role::Admin)).unwrap();
        let seed = ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[ServerId(0)]);
        let (trust, log) = (Trust::new(founder.verifier(), &seed), Founding::first(1));
        let seats_it = |it| trust.voters(&seed, Some(log), &[it]).contains(&ServerId(1));
        let own = thief.voter_certificate(log, ServerId(1));
        for key in [founder, admin] {
            let genuine = key.voter_certificate(log, ServerId(1));
            let certificate = genuine.certificate.clone();
            assert!(!seats_it(VoterCertificate { by: genuine.by, ..own.clone() }));
            assert!(!seats_it(VoterCertificate { by: genuine.by, certificate, ..own.clone() }));
            assert!(seats_it(genuine));
        }
        assert!(!seats_it(own));
    }

    /// The thief signs in the authority's name, and then in its own.
    #[test]
    fn a_servers_key_can_issue_no_certificate() {
        use rcgen::{CertificateParams, DistinguishedName, DnType, Issuer, KeyPair, PKCS_ED25519};

        let folder = tempfile::tempdir().unwrap();
        let authority = keys::create(&folder, ClusterId(7)).unwrap();
        let path = authority.issue(Role::Server(ServerId(0))).unwrap();
        let text = |path| std::fs::read_to_string(path).unwrap();
        let thief: CredentialFile = keys::parse_private(&text(path)).unwrap();
        let admin: CredentialFile =
            keys::parse_private(&text(keys::path(&folder, Role::Admin))).unwrap();
        let check = AdminCheck::new(&thief.authority).unwrap();
        let own = [CertificateDer::from(&thief.certificate[..])];
        let counts = |certificate: &[u8]| {
            let date = UnixTime::since_unix_epoch(Duration::from_secs(1 << 30));
            let (anchors, usage) = (std::slice::from_ref(&check.0), KeyUsage::client_auth());
            let certificate = CertificateDer::from(certificate);
            let certificate = EndEntityCert::try_from(&certificate).unwrap();
            certificate.verify_for_usage(&[ED25519], anchors, &own, date, usage, None, None).is_ok()
        };
        assert!(counts(&admin.certificate));
        for name in [format!("chunkcast {}", ClusterId(7)), "server-0".into()] {
            let mut issuer = CertificateParams::default();
            issuer.distinguished_name = DistinguishedName::new();
            issuer.distinguished_name.push(DnType::CommonName, name);
            let key =
                KeyPair::from_pkcs8_der_and_sign_algo(&thief.private_key[..].into(), &PKCS_ED25519);
            let (issuer, key) =
                (Issuer::new(issuer, key.unwrap()), KeyPair::generate_for(&PKCS_ED25519).unwrap());
            let params =
                CertificateParams::new([keys::certified_name(Role::Admin, false)]).unwrap();
            assert!(!counts(params.signed_by(&key, &issuer).unwrap().der()));
        }
    }

    #[test]
    fn a_receipt_needs_the_very_key_of_the_voter_that_it_names() {
        let folder = tempfile::tempdir().unwrap();
        let authority = keys::create(&folder, ClusterId(7)).unwrap();
        let [founder, thief] = [0, 1].map(|n| {
            Credential::load(authority.issue(Role::Server(ServerId(n))).unwrap()).unwrap()
        });
        let seed = ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[ServerId(0)]);
        let (trust, log) = (Trust::new(founder.verifier(), &seed), Founding::first(1));
        let chunk = Chunk::of("run/1".parse().unwrap(), b"frame").unwrap();
        let counts = |certified: &Credential, signer: &Credential| {
            let voucher = Voucher::new(log, ServerId(0), certified, &[]);
            trust.is_committed(&seed, &chunk, &Receipt::alone(&chunk, &voucher, signer))
        };
        assert!(counts(&founder, &founder) && !counts(&founder, &thief) && !counts(&thief, &thief));
        assert!(!trust.expects_receipts(), "these keys may be younger than their cluster");
    }
}
