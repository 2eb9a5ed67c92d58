use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use chunkcast_wire::{
    ClusterId, DATA_OVERHEAD_BYTES, Dismissal, Grant, KeyFingerprint, KeyId, KeySecret,
    MAX_SIGNATURE_BYTES, Restriction, Role, Run, ServerId, SignedRestriction, Withdrawal,
};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519, SanType,
};
use serde::{Deserialize, Serialize};

use super::credential::CredentialFile;
use super::signing::Signer;
use super::{ANY_SERVER, KeyError, Secret, VERSION, issued};
use crate::random::random;

const FILE: &str = "authority.key";
/// A limited key's certificate travels in one datagram of the usual MTU, after a tag and a length.
const MAX_CERTIFICATE_BYTES: usize = 1500 - DATA_OVERHEAD_BYTES - 3;
/// An admin's also goes with each of its signatures.
const MAX_ADMIN_CERTIFICATE_BYTES: usize = MAX_SIGNATURE_BYTES - 64;
const MAX_BEAMLINE_BYTES: usize = 64;

/// The default is no limit at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// With none, the key works everywhere.
    pub prefixes: Vec<Run>,
    /// Seconds since 1970.
    pub expires: Option<u64>,
    /// By default the first prefix up to its first slash, or else the key's name.
    pub beamline: Option<String>,
}

/// Issues a cluster's credentials. No running node needs it, so its file can be kept offline.
pub struct Authority {
    folder: PathBuf,
    file: AuthorityFile,
    issuer: Issuer<'static, KeyPair>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AuthorityFile {
    version: u32,
    #[serde(with = "crate::cluster_id_text")]
    cluster: ClusterId,
    master: Secret,
    #[serde(with = "hex")]
    private_key: Vec<u8>,
    #[serde(with = "hex")]
    certificate: Vec<u8>,
    founders: Option<Vec<ServerId>>,
}

impl AuthorityFile {
    pub(super) fn parse(text: &str) -> Result<(AuthorityFile, KeyPair), String> {
        let file: AuthorityFile = super::parse_private(text)?;
        let key = KeyPair::try_from(&file.private_key[..]).map_err(|error| error.to_string())?;
        Ok((file, key))
    }
}

impl Authority {
    pub(super) fn create(
        folder: &Path,
        cluster: ClusterId,
        founders: Option<Vec<ServerId>>,
    ) -> Result<Authority, KeyError> {
        let made = chunkcast_sys::create_folder(folder, 0o700);
        made.map_err(|error| KeyError::Write { path: folder.into(), error })?;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let file = AuthorityFile {
            version: VERSION,
            cluster,
            master: Secret(random()),
            private_key: key.serialize_der(),
            certificate: authority_params(cluster).self_signed(&key)?.der().to_vec(),
            founders,
        };
        super::write_private(&folder.join(FILE), &file)?;
        Ok(Authority::new(folder, file, key))
    }

    pub fn load(folder: impl AsRef<Path>) -> Result<Authority, KeyError> {
        let (file, key) = super::read_private(&folder.as_ref().join(FILE), AuthorityFile::parse)?;
        Ok(Authority::new(folder.as_ref(), file, key))
    }

    fn new(folder: &Path, file: AuthorityFile, key: KeyPair) -> Authority {
        let issuer = Issuer::new(authority_params(file.cluster), key);
        Authority { folder: folder.into(), file, issuer }
    }

    pub fn cluster(&self) -> ClusterId {
        self.file.cluster
    }

    /// Signs a statement in the authority's own name.
    pub fn signer(&self) -> Result<impl Fn(&[u8]) -> Bytes + use<>, KeyError> {
        let malformed = |problem| KeyError::Malformed { path: self.folder.join(FILE), problem };
        let signer = Signer::new(&self.file.private_key, &[]).map_err(malformed)?;
        Ok(move |statement: &[u8]| signer.signature(statement))
    }

    pub fn sign(&self, dismissal: Dismissal) -> Result<SignedRestriction, KeyError> {
        self.order(Restriction::Dismissal(dismissal))
    }

    /// Makes the order that withdraws these keys of servers, with a new secret for the datagrams.
    pub fn withdraw(&self, keys: BTreeSet<KeyFingerprint>) -> Result<SignedRestriction, KeyError> {
        let number = u64::from_be_bytes(random());
        let signature = self.signer()?(&Withdrawal::statement(self.cluster(), &keys, number));
        self.order(Restriction::Withdrawal(
            Withdrawal { keys, number, signature },
            KeySecret(random()),
        ))
    }

    fn order(&self, restriction: Restriction) -> Result<SignedRestriction, KeyError> {
        let signature = self.signer()?(&restriction.statement(self.cluster()));
        Ok(SignedRestriction { restriction, certificate: Bytes::new(), signature })
    }

    /// Writes the role's usual credential, and returns its [`path`](super::path).
    pub fn issue(&self, role: Role) -> Result<PathBuf, KeyError> {
        self.issue_named(role, &super::label(role))
    }

    /// Writes a further credential as `NAME.key`, and returns its path.
    pub fn issue_named(&self, role: Role, name: &str) -> Result<PathBuf, KeyError> {
        self.issue_limited(role, name, Limits::default())
    }

    /// The same for a key that has fewer rights than its role gives.
    pub fn issue_limited(
        &self,
        role: Role,
        name: &str,
        limits: Limits,
    ) -> Result<PathBuf, KeyError> {
        if name.is_empty() || !name.chars().all(|c| c.is_alphanumeric() || "-_".contains(c)) {
            return Err(KeyError::Name(name.into()));
        }
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let grant = match role {
            _ if limits == Limits::default() => None,
            Role::Server(_) => return Err(KeyError::NotLimitable),
            _ => Some(self.grant(role, name, limits)?),
        };
        let certificate =
            holder_params(role, name, grant.as_ref())?.signed_by(&key, &self.issuer)?;
        let room =
            if role == Role::Admin { MAX_ADMIN_CERTIFICATE_BYTES } else { MAX_CERTIFICATE_BYTES };
        if certificate.der().len() > room {
            return Err(KeyError::TooLarge);
        }
        let key_id = match (role, grant) {
            (Role::Server(_), _) => None,
            (_, Some(grant)) => Some(grant.key),
            _ => Some(KeyId::new(u32::from_be_bytes(random()), role.may_write())),
        };
        let master = &self.file.master;
        let file = CredentialFile {
            version: VERSION,
            cluster: self.file.cluster,
            key_id: key_id.map(|id| id.0 as u32),
            secret: key_id.map_or_else(|| master.clone(), |id| master.client_key(id)),
            private_key: key.serialize_der(),
            certificate: certificate.der().to_vec(),
            authority: self.file.certificate.clone(),
            founders: self.file.founders.clone(),
        };
        let path = self.folder.join(format!("{name}.key"));
        super::write_private(&path, &file)?;
        issued::note(&self.folder, name, key_id.unwrap_or(KeyId(0)), &file.certificate)?;
        Ok(path)
    }

    fn grant(&self, role: Role, name: &str, limits: Limits) -> Result<Grant, KeyError> {
        let Limits { mut prefixes, expires, beamline } = limits;
        // The name is a label in metrics and on the status page.
        let is_plain = |c: char| c.is_alphanumeric() || ".-_".contains(c);
        let beamline = beamline.unwrap_or_else(|| {
            let mut parts = prefixes.iter().flat_map(|run| run.prefix().split('/'));
            let name = parts.find(|part| !part.is_empty()).unwrap_or(name);
            name[..name.floor_char_boundary(MAX_BEAMLINE_BYTES)].replace(|c| !is_plain(c), "_")
        });
        if !(1..=MAX_BEAMLINE_BYTES).contains(&beamline.len()) || !beamline.chars().all(is_plain) {
            return Err(KeyError::Beamline(beamline));
        }
        prefixes.sort();
        prefixes.dedup_by(|inner, outer| inner.prefix().starts_with(outer.prefix()));
        // Two keys with one ID would have one secret for their datagrams.
        loop {
            let key = KeyId::limited(&beamline, u32::from_be_bytes(random()), role.may_write());
            if !issued::is_taken(&self.folder, key)? {
                return Ok(Grant { key, beamline, prefixes, expires });
            }
        }
    }
}

fn authority_params(cluster: ClusterId) -> CertificateParams {
    let mut params = timeless(CertificateParams::default(), &format!("chunkcast {cluster}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn holder_params(
    role: Role,
    name: &str,
    grant: Option<&Grant>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut names = vec![super::certified_name(role, grant.is_some())];
    let mut usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if let Role::Server(_) = role {
        names.push(ANY_SERVER.into());
        usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    let mut params = timeless(CertificateParams::new(names)?, name);
    params.extended_key_usages = usages;
    if let Some(grant) = grant {
        params.subject_alt_names.push(SanType::URI(super::certified_grant(grant).try_into()?));
    }
    Ok(params)
}

/// Valid at every date, so that neither a wrong clock nor an anniversary stops the cluster.
fn timeless(mut params: CertificateParams, name: &str) -> CertificateParams {
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 12, 31);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params
}
