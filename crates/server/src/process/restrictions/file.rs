//! The file `restrictions` in a data folder.
//!
//! Format 2 is its number, the signers' certificates, the restrictions, and a CRC-32C of all that.
//! Format 1 has a certificate in each restriction, and no checksum.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use chunkcast_wire::{Restriction, RetirementVerifier, SignedRestriction, codec};
use rustix::fs::{FallocateFlags, fallocate};

const FILE: &str = "restrictions";
/// Between two saves it holds the room for the next, so that a full disk takes a revocation too.
const DRAFT: &str = "restrictions.new";
const FORMAT: u8 = 2;
/// For some 150 further orders.
const SPARE_BYTES: u64 = 16 << 10;

/// The certificates, and each restriction with the number of its certificate and its signature.
type Body = (Vec<Bytes>, Vec<(Restriction, usize, Bytes)>);

/// Releases before 0.3.0 read only the first. They may still have to recover a disk that has no catalogue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    First,
    Present,
}

#[derive(Default, PartialEq)]
pub struct Saved {
    all: Vec<SignedRestriction>,
    has_checksum: bool,
}

impl Saved {
    /// Those that an admin under the present authority has signed, and the others.
    ///
    /// The server has checked each signature before saving it. So if a checksum shows that none has
    /// changed, one check for each certificate tells whether that key still counts.
    pub fn sort_out(
        self,
        verifier: &RetirementVerifier,
    ) -> (Vec<SignedRestriction>, Vec<SignedRestriction>) {
        let mut signers = BTreeMap::new();
        self.all.into_iter().partition(|signed| {
            let check = || signed.is_by_an_admin(verifier);
            match self.has_checksum && !signed.certificate.is_empty() {
                true => *signers.entry(signed.certificate.clone()).or_insert_with(check),
                false => check(),
            }
        })
    }
}

pub fn path(folder: &Path) -> PathBuf {
    folder.join(FILE)
}

pub fn read(folder: &Path) -> io::Result<Saved> {
    match fs::read(path(folder)) {
        Ok(bytes) => decode(&bytes).ok_or(io::Error::other("it is damaged, or of another release")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Saved::default()),
        Err(error) => Err(error),
    }
}

fn decode(bytes: &[u8]) -> Option<Saved> {
    if let [1, all @ ..] = bytes {
        return Some(Saved { all: codec::decode(all).ok()?, has_checksum: false });
    }
    let (checked @ [FORMAT, body @ ..], checksum) = bytes.split_last_chunk()? else { return None };
    (crc32c::crc32c(checked) == u32::from_le_bytes(*checksum)).then_some(())?;
    let (certificates, entries): Body = codec::decode(body).ok()?;
    let all = entries.into_iter().map(|(restriction, signer, signature)| {
        let certificate = certificates.get(signer)?.clone();
        Some(SignedRestriction { restriction, certificate, signature })
    });
    Some(Saved { all: all.collect::<Option<_>>()?, has_checksum: true })
}

fn encode(format: Format, all: impl Iterator<Item = SignedRestriction>) -> Vec<u8> {
    if format == Format::First {
        return codec::encode(&(1_u8, Vec::from_iter(all)));
    }
    let (mut body, mut signers) = (Body::default(), BTreeMap::new());
    for SignedRestriction { restriction, certificate, signature } in all {
        let signer = *signers.entry(certificate).or_insert_with_key(|certificate| {
            body.0.push(certificate.clone());
            body.0.len() - 1
        });
        body.1.push((restriction, signer, signature));
    }
    let mut bytes = codec::encode(&(FORMAT, body));
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

pub fn write(
    folder: &Path,
    format: Format,
    all: impl Iterator<Item = SignedRestriction>,
) -> io::Result<()> {
    let (bytes, mut draft) = (encode(format, all), open_draft(folder)?);
    draft.write_all(&bytes)?;
    draft.set_len(bytes.len() as u64)?;
    draft.sync_all()?;
    fs::rename(folder.join(DRAFT), path(folder))?;
    reserve_room(folder);
    File::open(folder)?.sync_all()
}

/// Where that fails, the next save takes its chance with the disk's free space.
pub fn reserve_room(folder: &Path) {
    let saved_bytes = fs::metadata(path(folder)).map_or(0, |it| it.len());
    let Ok(draft) = open_draft(folder) else { return };
    // On a full disk, the room that the last file has left may be all that there is.
    for bytes in [saved_bytes + 1, saved_bytes + SPARE_BYTES] {
        _ = fallocate(&draft, FallocateFlags::empty(), 0, bytes);
    }
}

fn open_draft(folder: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(folder.join(DRAFT))
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterId, Quota, Role, SimulatedAdmin, SimulatedKey};

    use super::*;

    #[test]
    fn both_formats_give_the_same_and_no_flipped_bit_is_believed() {
        let quota = |(run, role): (&str, Role)| {
            Restriction::Quota(run.parse().unwrap(), Quota { serial: 1, bytes: Some(5) })
                .signed_by(&SimulatedKey(ClusterId(1), role))
        };
        let all = [("a", Role::Admin), ("b", Role::Admin), ("c", Role::Writer)].map(quota).to_vec();
        let verifier = SimulatedAdmin.verifier(ClusterId(1));
        for bytes in [Format::First, Format::Present].map(|it| encode(it, all.iter().cloned())) {
            let (genuine, others) = decode(&bytes).unwrap().sort_out(&verifier);
            assert_eq!((&genuine[..], &others[..]), all.split_at(2));
            for at in 0..bytes.len() {
                let mut rotten = bytes.clone();
                rotten[at] ^= 4;
                let (believed, _) = decode(&rotten).unwrap_or_default().sort_out(&verifier);
                assert!(believed.iter().all(|it| genuine.contains(it)), "byte {at}");
            }
        }
    }
}
