use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_wire::{
    Build, ClusterId, Digest, Grant, KeyFingerprint, KeyId, Retirable, Retirement,
    RetirementVerifier, Role, ServerId, VoterCertificateSigner, Withdrawal, codec,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use super::renewal::Shared;
use super::signing::{AdminCheck, Signer};
use super::{DatagramKeys, KeyError, Secret};
use crate::ClusterFile;
use crate::stream::protocols;

/// One node's proof of its role. Cheap to clone.
#[derive(Clone)]
pub struct Credential {
    cluster: ClusterId,
    role: Role,
    grant: Option<Arc<Grant>>,
    pub(super) fingerprint: KeyFingerprint,
    pub(crate) datagrams: DatagramKeys,
    pub(super) withdrawals: Arc<Shared<BTreeSet<Withdrawal>>>,
    pub(crate) opening: Arc<ClientConfig>,
    pub(crate) accepting: Arc<ServerConfig>,
    pub(super) signer: Arc<Signer>,
    pub(super) admin_check: Arc<AdminCheck>,
    verifier: RetirementVerifier,
    /// Of its certificate.
    authority: Digest,
}

/// Certificates and the private key are DER.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CredentialFile {
    pub version: u32,
    #[serde(with = "crate::cluster_id_text")]
    pub cluster: ClusterId,
    /// Names `secret`. A server has none, and its `secret` is the master. A limited key has its whole
    /// ID in its certificate.
    pub key_id: Option<u32>,
    pub secret: Secret,
    #[serde(with = "hex")]
    pub private_key: Vec<u8>,
    #[serde(with = "hex")]
    pub certificate: Vec<u8>,
    #[serde(with = "hex")]
    pub authority: Vec<u8>,
    /// The cluster's first voters, if the keys are as old as the cluster and its receipts.
    pub founders: Option<Vec<ServerId>>,
}

impl Credential {
    pub fn load(path: impl AsRef<Path>) -> Result<Credential, KeyError> {
        super::read_private(path.as_ref(), Credential::parse)
    }

    pub(super) fn parse(text: &str) -> Result<Credential, String> {
        let file: CredentialFile = super::parse_private(text)?;
        let holder = super::holder_of(&file.certificate[..].into());
        let (role, fingerprint, grant) = holder.ok_or("its certificate states no role")?;
        let grant = grant.map(Arc::new);
        let datagrams = match (role, file.key_id) {
            (Role::Server(_), None) => DatagramKeys::master(file.secret.clone()),
            (Role::Server(_), Some(_)) | (_, None) => return Err("its parts do not match".into()),
            (_, Some(id)) => {
                let id = grant.as_ref().map_or(KeyId(id.into()), |grant| grant.key);
                DatagramKeys::client(id, file.secret.clone())
            }
        };
        let (opening, accepting) = tls_configs(&file).map_err(|error| error.to_string())?;
        let (opening, accepting) = (Arc::new(opening), Arc::new(accepting));
        let (cluster, signer) =
            (file.cluster, Arc::new(Signer::new(&file.private_key, &file.certificate)?));
        let admin_check = AdminCheck::new(&file.authority)?;
        let mut verifier = RetirementVerifier::new(cluster, admin_check.clone());
        if let Some(founders) = &file.founders {
            verifier = verifier.with_first_founders(founders);
        }
        let authority = Digest::of(&file.authority);
        Ok(Credential {
            cluster,
            role,
            grant,
            fingerprint,
            datagrams,
            withdrawals: Arc::default(),
            opening,
            accepting,
            signer,
            admin_check: Arc::new(admin_check),
            verifier,
            authority,
        })
    }

    /// Any key can sign, but only an admin's signature is accepted.
    pub fn sign(&self, target: Retirable) -> Retirement {
        self.signer.sign(self.cluster, target)
    }

    pub fn verifier(&self) -> RetirementVerifier {
        self.verifier.clone()
    }

    /// The same, which knows that every copy has a receipt if the cluster file has the stamp for that.
    pub fn stamped_verifier(&self, file: &ClusterFile) -> RetirementVerifier {
        match file.receipts == Some(self.receipts_stamp(file)) {
            true => self.verifier().with_first_founders(&file.voters),
            false => self.verifier(),
        }
    }

    /// Names the authority and the founders, on which a receipt's validity rests. It is no secret.
    pub fn receipts_stamp(&self, file: &ClusterFile) -> String {
        let founders = BTreeSet::from_iter(&file.voters);
        hex::encode(&Digest::of(&codec::encode(&(self.authority, founders))).0[..8])
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Only a limited key has one.
    pub fn grant(&self) -> Option<&Grant> {
        self.grant.as_deref()
    }

    /// Names a client's own datagram key. A server has none, and gets the default.
    pub fn key_id(&self) -> KeyId {
        self.datagrams.own.unwrap_or_default()
    }
}

impl VoterCertificateSigner for Credential {
    fn cluster(&self) -> ClusterId {
        Credential::cluster(self)
    }

    fn role(&self) -> Role {
        Credential::role(self)
    }

    fn certificate(&self) -> Bytes {
        self.signer.certificate.clone()
    }

    fn sign(&self, statement: &[u8]) -> Bytes {
        self.signer.signature(statement)
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential({:?} of {})", self.role, self.cluster)
    }
}

/// TLS 1.3 with one suite, certificates on both sides, and no resumption: streams live long.
fn tls_configs(
    file: &CredentialFile,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let crypto = Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![provider::kx_group::X25519],
        ..provider::default_provider()
    });
    let mut roots = RootCertStore::empty();
    roots.add(file.authority[..].into())?;
    let roots = Arc::new(roots);
    let chain = vec![CertificateDer::from(file.certificate.clone())];
    let key = PrivatePkcs8KeyDer::from(file.private_key.clone()).into();
    let identity = Arc::new(SingleCertAndKey::from(CertifiedKey::from_der(chain, key, &crypto)?));

    let mut opening = ClientConfig::builder_with_provider(crypto.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_cert_resolver(identity.clone());
    opening.alpn_protocols = protocols::offered(Build::own());
    opening.resumption = rustls::client::Resumption::disabled();

    let verifier = WebPkiClientVerifier::builder_with_provider(roots, crypto.clone()).build()?;
    let mut accepting = ServerConfig::builder_with_provider(crypto)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(identity);
    accepting.alpn_protocols = protocols::offered(Build::own());
    accepting.session_storage = Arc::new(NoServerSessionStorage {});
    accepting.send_tls13_tickets = 0;
    Ok((opening, accepting))
}
