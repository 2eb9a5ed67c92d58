//! Withdrawing a server's keys from a running cluster.
//!
//! Whoever has such a key can derive every client's datagram key. So each withdrawal comes with a
//! secret, which only the remaining servers learn and mix into the master secret. A client then gets its
//! new datagram key over a stream.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, KeyFingerprint, KeyId, RetirementVerifier, codec};

/// The authority's word that these keys of servers no longer count. It is no secret, and it is stored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Withdrawal {
    pub keys: BTreeSet<KeyFingerprint>,
    /// Drawn at random, since each withdrawal of the same keys has another secret.
    pub number: u64,
    pub signature: Bytes,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySecret(pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rekeying {
    /// A client's first message on a stream. The certificate of an unlimited key does not name its
    /// datagram key, so the client proves which one it was issued.
    Claim { key: KeyId, proof: KeySecret },
    /// The answer, once there is a withdrawal and after each further one: all of them, and the key.
    Renewed(Vec<Withdrawal>, KeySecret),
}

impl Withdrawal {
    pub fn statement(cluster: ClusterId, keys: &BTreeSet<KeyFingerprint>, number: u64) -> Vec<u8> {
        let mut statement = format!("chunkcast 1 withdrawal\ncluster {cluster}\n").into_bytes();
        codec::encode_into(&(keys, number), &mut statement);
        statement
    }

    pub fn is_by_the_authority(&self, verifier: &RetirementVerifier) -> bool {
        let statement = Withdrawal::statement(verifier.cluster(), &self.keys, self.number);
        verifier.is_by_authority(&statement, &self.signature)
    }
}

impl fmt::Debug for KeySecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}
