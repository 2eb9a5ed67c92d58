//! The signed links of the chain by which a node [trusts](crate::Trust) a voter.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Founding, Role, ServerId, codec};

/// The word of `by` that `server` is a voter of one log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterCertificate {
    pub server: ServerId,
    pub by: Role,
    pub certificate: Bytes,
    pub signature: Bytes,
}

impl VoterCertificate {
    /// What is signed. Neither a TLS handshake nor a retirement signs anything that begins this way.
    pub fn statement(cluster: ClusterId, founding: Founding, server: ServerId) -> Vec<u8> {
        let mut statement = format!("chunkcast 1 warrant\ncluster {cluster}\n").into_bytes();
        codec::encode_into(&(founding, server), &mut statement);
        statement
    }
}

/// Signs with one node's key. The same voter certificate always gets the same signature.
pub trait VoterCertificateSigner: fmt::Debug + Send + Sync {
    fn cluster(&self) -> ClusterId;
    fn role(&self) -> Role;
    fn certificate(&self) -> Bytes;
    fn sign(&self, statement: &[u8]) -> Bytes;

    fn voter_certificate(&self, founding: Founding, server: ServerId) -> VoterCertificate {
        let signature = self.sign(&VoterCertificate::statement(self.cluster(), founding, server));
        VoterCertificate { server, by: self.role(), certificate: self.certificate(), signature }
    }
}
