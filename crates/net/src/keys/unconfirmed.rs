//! Withdrawals that most servers may lack, kept in the keys folder until a command has seen them saved.
//!
//! The few servers that have one may tell their clients and then be lost. Those clients take no datagram key
//! that lacks its secret, which only this copy then has.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use chunkcast_wire::{Digest, KeyFingerprint, Restriction, SignedRestriction, codec};
use serde::{Deserialize, Serialize};

use super::{KeyError, VERSION};

const EXTENSION: &str = "unconfirmed";

/// Those of this folder.
pub struct Unconfirmed<'a>(pub &'a Path);

#[derive(Serialize, Deserialize)]
struct OrderFile {
    version: u32,
    #[serde(with = "hex")]
    order: Vec<u8>,
}

impl Unconfirmed<'_> {
    /// Call before any server is told.
    pub fn add(&self, order: &SignedRestriction) -> Result<(), KeyError> {
        let content = OrderFile { version: VERSION, order: codec::encode(order) };
        super::write_private(&self.path(order), &content)
    }

    /// A file that stays is only passed on again.
    pub fn remove(&self, order: &SignedRestriction) {
        _ = fs::remove_file(self.path(order));
    }

    /// Those that withdraw none but these keys. A file that cannot be read must not stop a revocation.
    pub fn among(&self, keys: &BTreeSet<KeyFingerprint>) -> Vec<SignedRestriction> {
        let paths = fs::read_dir(self.0).into_iter().flatten().flatten().map(|it| it.path());
        let read = |path: PathBuf| {
            let file: OrderFile = super::read_private(&path, super::parse_private).ok()?;
            let order: SignedRestriction = codec::decode(&file.order).ok()?;
            let Restriction::Withdrawal(withdrawal, _) = &order.restriction else { return None };
            (withdrawal.keys.is_subset(keys) && self.path(&order) == path).then_some(order)
        };
        paths.filter(|it| it.extension() == Some(EXTENSION.as_ref())).filter_map(read).collect()
    }

    /// The name is also the file's checksum.
    fn path(&self, order: &SignedRestriction) -> PathBuf {
        let name = hex::encode(&Digest::of(&codec::encode(order)).0[..8]);
        self.0.join(format!("revocation-{name}.{EXTENSION}"))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ClusterId;

    use super::*;

    #[test]
    fn only_an_intact_and_unconfirmed_withdrawal_of_the_keys_named_is_passed_on_again() {
        let folder = tempfile::tempdir().unwrap();
        let authority = crate::keys::create(&folder, ClusterId(7)).unwrap();
        let (unconfirmed, keys) = (Unconfirmed(folder.path()), |n| [KeyFingerprint(n)].into());
        let [failed, confirmed, damaged, _of_another] = [1, 1, 1, 2].map(|key| {
            let order = authority.withdraw(keys(key)).unwrap();
            unconfirmed.add(&order).map(|()| order).unwrap()
        });
        fs::copy(unconfirmed.path(&confirmed), unconfirmed.path(&damaged)).unwrap();
        unconfirmed.remove(&confirmed);
        assert_eq!(unconfirmed.among(&keys(1)), [failed]);
    }
}
