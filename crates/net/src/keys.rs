//! A cluster's keys: one [`Authority`], and the [`Credential`]s that it issues, a file each.
//!
//! `docs/operate/security.md` says what they protect.

mod authority;
mod credential;
mod issued;
mod renewal;
mod signing;
mod unconfirmed;

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use aws_lc_rs::hmac;
use base64_simd::URL_SAFE_NO_PAD;
use chunkcast_wire::{ClusterId, Grant, KeyFingerprint, KeyId, Role, ServerId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use authority::{Authority, Limits};
pub use credential::Credential;
pub use issued::{IssuedKey, issued, issued_servers};
pub(crate) use renewal::DatagramKeys;
pub use unconfirmed::Unconfirmed;

use crate::ClusterFile;

const VERSION: u32 = 1;
/// A name in every server's certificate, and in no client's. Whoever opens a stream demands it.
pub(crate) const ANY_SERVER: &str = "servers.chunkcast.invalid";
const GRANT_URI: &str = "urn:chunkcast:grant:1:";

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read the key {}: {error}; copy it there, or have one issued", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write the key {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{} exists, and keys are never overwritten; choose another name", .0.display())]
    Exists(PathBuf),
    #[error("{} is not a good key ({problem}); copy it again, or issue a new one", path.display())]
    Malformed { path: PathBuf, problem: String },
    #[error("{0:?} cannot name a key; use letters, digits, - and _")]
    Name(String),
    #[error("only a client's key can be limited")]
    NotLimitable,
    #[error("the key's name and prefixes do not fit in a packet; shorten them, or issue two keys")]
    TooLarge,
    #[error("{0:?} cannot name a beamline; name one in up to 64 letters, digits, ., - and _")]
    Beamline(String),
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

/// Makes a cluster's keys in `folder`: its authority, and a writer's, a reader's and an admin's
/// credential. Servers get theirs from [`Authority::issue`].
pub fn create(folder: impl AsRef<Path>, cluster: ClusterId) -> Result<Authority, KeyError> {
    with_usual_clients(Authority::create(folder.as_ref(), cluster, None)?)
}

/// The same for a cluster whose ID has just been drawn. It can have no copy without a receipt, and
/// its keys say so.
pub fn create_first(file: &ClusterFile) -> Result<Authority, KeyError> {
    with_usual_clients(Authority::create(&file.keys, file.id, Some(file.voters.clone()))?)
}

fn with_usual_clients(authority: Authority) -> Result<Authority, KeyError> {
    for role in [Role::Writer, Role::Reader, Role::Admin] {
        authority.issue(role)?;
    }
    Ok(authority)
}

/// Issues the role's usual credential with the authority in `folder`, and returns its path.
pub fn issue(folder: impl AsRef<Path>, role: Role) -> Result<PathBuf, KeyError> {
    Authority::load(folder)?.issue(role)
}

/// Where the role's usual credential is: `writer.key`, `server-3.key`.
pub fn path(folder: impl AsRef<Path>, role: Role) -> PathBuf {
    folder.as_ref().join(format!("{}.key", label(role)))
}

impl ClusterFile {
    /// Loads the role's usual credential from the keys folder.
    pub fn credential(&self, role: Role) -> Result<Credential, KeyError> {
        Credential::load(path(&self.keys, role))
    }
}

fn label(role: Role) -> String {
    match role {
        Role::Server(server) => format!("server-{}", server.0),
        Role::Writer => "writer".into(),
        Role::Reader => "reader".into(),
        Role::Admin => "admin".into(),
    }
}

/// The name by which a certificate states its role. A limited key's is one that releases without
/// limits do not know, so they refuse it.
fn certified_name(role: Role, is_limited: bool) -> String {
    format!("{}{}.role.chunkcast.invalid", if is_limited { "limited-" } else { "" }, label(role))
}

/// The URI by which a certificate states its limits.
fn certified_grant(grant: &Grant) -> String {
    format!("{GRANT_URI}{}", URL_SAFE_NO_PAD.encode_to_string(codec::encode(grant)))
}

/// What a certificate states of its key. Whether to believe it is for the handshake to decide.
pub(crate) fn holder_of(
    certificate: &rustls::pki_types::CertificateDer<'_>,
) -> Option<(Role, KeyFingerprint, Option<Grant>)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let limited = |role| {
        let text = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(GRANT_URI))?;
        let grant: Grant = codec::decode(&URL_SAFE_NO_PAD.decode_to_vec(text).ok()?).ok()?;
        Some((role, grant.key.into(), Some(grant)))
    };
    let mut names = certificate.valid_dns_names();
    let role = match names.find_map(|name| name.strip_suffix(".role.chunkcast.invalid"))? {
        "limited-writer" => return limited(Role::Writer),
        "limited-reader" => return limited(Role::Reader),
        "limited-admin" => return limited(Role::Admin),
        "writer" => Role::Writer,
        "reader" => Role::Reader,
        "admin" => Role::Admin,
        label => Role::Server(ServerId(label.strip_prefix("server-")?.parse().ok()?)),
    };
    Some((role, KeyFingerprint::of(&certificate.subject_public_key_info()), None))
}

/// The master secret, or a key derived from it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl Secret {
    /// HMAC-SHA256 as a key derivation. Each purpose has contexts of one length.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> Secret {
        let mut mac = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        mac.update(purpose.as_bytes());
        mac.update(context);
        Secret(mac.sign().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub fn client_key(&self, id: KeyId) -> Secret {
        match u32::try_from(id.0) {
            Ok(short) => self.derive("chunkcast 1 client key", &short.to_be_bytes()),
            Err(_) => self.derive("chunkcast 1 limited key", &id.0.to_be_bytes()),
        }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}

/// Durably writes a new file that only its owner can read.
fn write_private(path: &Path, content: &impl Serialize) -> Result<(), KeyError> {
    let text = toml::to_string(content).expect("key files hold only strings and small numbers");
    let write = || {
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("# Secret.\n{text}").as_bytes())?;
        file.sync_all()?;
        fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write().map_err(|error: io::Error| match error.kind() {
        io::ErrorKind::AlreadyExists => KeyError::Exists(path.into()),
        _ => KeyError::Write { path: path.into(), error },
    })
}

fn read_private<T>(path: &Path, parse: fn(&str) -> Result<T, String>) -> Result<T, KeyError> {
    let text =
        fs::read_to_string(path).map_err(|error| KeyError::Read { path: path.into(), error })?;
    parse(&text).map_err(|problem| KeyError::Malformed { path: path.into(), problem })
}

fn parse_private<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    // The full error would quote a line of the file, which may be the secret.
    let terse = |error: toml::de::Error| error.message().to_owned();
    match toml::from_str::<Versioned>(text).map_err(terse)?.version {
        VERSION => toml::from_str(text).map_err(terse),
        version => Err(format!("it has version {version}, not {VERSION}")),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn credentials_are_private_and_state_their_role() {
        let folder = tempfile::tempdir().unwrap();
        create(&folder, ClusterId(7)).unwrap();
        let server = Role::Server(ServerId(300));
        issue(&folder, server).unwrap();
        for role in [Role::Writer, Role::Reader, Role::Admin, server] {
            let credential = Credential::load(path(&folder, role)).unwrap();
            assert_eq!((credential.cluster(), credential.role()), (ClusterId(7), role));
            assert_eq!(credential.key_id().may_write(), role.may_write());
        }
        for file in fs::read_dir(&folder).unwrap() {
            assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }

    #[test]
    fn keys_are_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let authority = create(&folder, ClusterId(7)).unwrap();
        assert!(matches!(create(&folder, ClusterId(8)), Err(KeyError::Exists(_))));
        assert!(matches!(authority.issue(Role::Writer), Err(KeyError::Exists(_))));
        assert!(matches!(authority.issue_named(Role::Writer, "../x"), Err(KeyError::Name(_))));
    }

    #[test]
    fn a_server_derives_every_client_key_and_a_client_only_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let authority = create(&folder, ClusterId(7)).unwrap();
        let load = |path| Credential::load(path).unwrap();
        let server = load(authority.issue(Role::Server(ServerId(0))).unwrap());
        let first = load(path(&folder, Role::Writer));
        let second = load(authority.issue_named(Role::Writer, "detector-2").unwrap());
        let key = |holder: &Credential| holder.datagrams.client_key(first.key_id()).map(|k| k.0);
        assert!(key(&first).is_some());
        assert_eq!(key(&server), key(&first));
        assert_eq!(key(&second), None);
    }

    #[test]
    fn a_limited_key_has_no_secret_but_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let authority = create(&folder, ClusterId(7)).unwrap();
        let limits = Limits { prefixes: vec!["mx".parse().unwrap()], ..Limits::default() };
        let issue = |role, name| authority.issue_limited(role, name, limits.clone());
        let [own, other] =
            ["own", "other"].map(|it| Credential::load(issue(Role::Writer, it).unwrap()).unwrap());
        assert_eq!(own.key_id().beamline(), other.key_id().beamline());
        assert!(matches!(issue(Role::Server(ServerId(1)), "node"), Err(KeyError::NotLimitable)));

        let server = Credential::load(authority.issue(Role::Server(ServerId(0))).unwrap()).unwrap();
        let secret = |holder: &Credential, id| holder.datagrams.client_key(id).unwrap().0;
        let without_limits = KeyId(own.key_id().0 & u64::from(u32::MAX));
        let fits = [own.key_id(), other.key_id(), without_limits]
            .map(|id| secret(&server, id) == secret(&own, own.key_id()));
        assert_eq!(fits, [true, false, false]);
    }

    #[test]
    fn fuzz_key_files() {
        let folder = tempfile::tempdir().unwrap();
        create(&folder, ClusterId(7)).unwrap();
        let read = |name| fs::read(folder.path().join(name)).unwrap();
        let files = [read("writer.key"), read("authority.key")];
        bolero::check!().with_type::<(bool, [(usize, u8); 2])>().for_each(|(which, edits)| {
            let mut bytes = files[usize::from(*which)].clone();
            for (at, byte) in edits {
                let at = at % bytes.len();
                bytes[at] = b"0123456789abcdef\"\n= "[usize::from(*byte) % 20];
            }
            let text = String::from_utf8_lossy(&bytes);
            let _ = (Credential::parse(&text), authority::AuthorityFile::parse(&text));
        });
    }
}
