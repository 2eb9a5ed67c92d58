//! Which keys there are. A key's file is meant to leave the keys folder, so the authority also notes
//! each one's public half. By that a key is listed and revoked, and `recover` learns of a server.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use chunkcast_wire::{Grant, KeyFingerprint, KeyId, Restriction, Role, ServerId};

use super::{Credential, KeyError};

/// A line for each key: its name, then its ID and its certificate in hexadecimal. A server's ID is 0.
const FILE: &str = "issued.txt";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IssuedKey {
    pub name: String,
    pub role: Role,
    pub grant: Option<Grant>,
    id: KeyId,
    pub fingerprint: KeyFingerprint,
    certificate: Vec<u8>,
}

impl IssuedKey {
    fn new(name: &str, id: KeyId, certificate: &[u8]) -> Option<IssuedKey> {
        let (role, fingerprint, grant) = super::holder_of(&certificate.into())?;
        Some(IssuedKey {
            name: name.into(),
            role,
            grant,
            id,
            fingerprint,
            certificate: certificate.into(),
        })
    }

    pub fn load(path: &Path) -> Result<IssuedKey, KeyError> {
        let (key, name) = (Credential::load(path)?, path.file_stem().unwrap_or_default());
        let issued = IssuedKey::new(&name.to_string_lossy(), key.key_id(), &key.signer.certificate);
        Ok(issued.expect("the credential has been read from that certificate"))
    }

    fn parse(line: &str) -> Option<IssuedKey> {
        let [name, id, certificate] = Vec::from_iter(line.split(' '))[..] else { return None };
        let id = KeyId(u64::from_str_radix(id, 16).ok()?);
        IssuedKey::new(name, id, &hex::decode(certificate).ok()?)
    }

    /// Whether one authority has issued this key and `other`, so that they work in the same cluster.
    pub fn has_authority_of(&self, other: &Credential) -> bool {
        other.admin_check.has_issued(&self.certificate)
    }

    pub fn is_revoked_by(&self, restriction: &Restriction) -> bool {
        match restriction {
            Restriction::Withdrawal(withdrawal, _) => withdrawal.keys.contains(&self.fingerprint),
            other => *other == self.revocation(),
        }
    }

    pub fn revocation(&self) -> Restriction {
        Restriction::Revocation(self.id, self.fingerprint)
    }
}

/// The keys that were issued in `folder` or lie there, by name. Several have one name if a
/// file was moved away and the name used again.
pub fn issued(folder: &Path) -> Result<Vec<IssuedKey>, KeyError> {
    let files =
        fs::read_dir(folder).map_err(|error| KeyError::Read { path: folder.into(), error })?;
    let files =
        files.flatten().map(|it| it.path()).filter(|it| it.extension() == Some("key".as_ref()));
    let (present, notes) = (files.filter_map(|path| IssuedKey::load(&path).ok()), notes(folder)?);
    let keys = present.chain(notes.lines().filter_map(IssuedKey::parse));
    let keys =
        BTreeMap::from_iter(keys.map(|key| ((key.name.clone(), key.id, key.fingerprint), key)));
    Ok(keys.into_values().collect())
}

/// The servers whose keys were issued in `folder` or lie there. None if there is no such folder.
pub fn issued_servers(folder: &Path) -> Result<BTreeSet<ServerId>, KeyError> {
    let keys = if folder.exists() { issued(folder)? } else { Vec::new() };
    let server = |key: IssuedKey| if let Role::Server(it) = key.role { Some(it) } else { None };
    Ok(keys.into_iter().filter_map(server).collect())
}

pub(super) fn is_taken(folder: &Path, id: KeyId) -> Result<bool, KeyError> {
    Ok(notes(folder)?.contains(&format!(" {:016x} ", id.0)))
}

pub(super) fn note(
    folder: &Path,
    name: &str,
    id: KeyId,
    certificate: &[u8],
) -> Result<(), KeyError> {
    let path = folder.join(FILE);
    // The newline comes first, so that a line which a power cut has torn spoils no other.
    let line = format!("\n{name} {:016x} {}", id.0, hex::encode(certificate));
    let file = fs::File::options().append(true).create(true).mode(0o600).open(&path);
    file.and_then(|mut file| file.write_all(line.as_bytes()).and_then(|()| file.sync_data()))
        .and_then(|()| fs::File::open(folder)?.sync_all())
        .map_err(|error| KeyError::Write { path, error })
}

fn notes(folder: &Path) -> Result<String, KeyError> {
    let path = folder.join(FILE);
    match fs::read(&path) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        Err(error) => Err(KeyError::Read { path, error }),
    }
}
