//! Signers that anyone could forge, for tests and the simulator alone.

use bytes::Bytes;

use crate::{
    ClusterId, Grant, Retirable, Retirement, RetirementVerifier, Role, SignatureCheck,
    VoterCertificateSigner, codec,
};

/// The admin of a simulated cluster. Simulations have no certificates, since those are random and
/// a run must follow from its seed, so this signs with a plain hash that anyone could compute.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedAdmin;

impl SimulatedAdmin {
    pub fn retire(self, cluster: ClusterId, target: Retirable) -> Retirement {
        let signature = blake3::hash(&target.statement(cluster)).as_bytes().to_vec().into();
        Retirement { target, certificate: SimulatedKey::certificate(Role::Admin), signature }
    }

    pub fn sign_as_authority(self, statement: &[u8]) -> Bytes {
        blake3::derive_key("authority", statement).to_vec().into()
    }

    pub fn verifier(self, cluster: ClusterId) -> RetirementVerifier {
        RetirementVerifier::new(cluster, self)
    }
}

impl SignatureCheck for SimulatedAdmin {
    fn is_by(&self, role: Role, statement: &[u8], certificate: &[u8], signature: &[u8]) -> bool {
        certificate == SimulatedKey::certificate(role)
            && signature == blake3::hash(statement).as_bytes()
    }

    fn is_by_authority(&self, statement: &[u8], signature: &[u8]) -> bool {
        signature == self.sign_as_authority(statement)
    }

    fn grant_in(&self, certificate: &[u8]) -> Option<Grant> {
        codec::decode(certificate).ok()
    }
}

/// A key of a simulated cluster. Like [`SimulatedAdmin`], it only hashes.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedKey(pub ClusterId, pub Role);

impl SimulatedKey {
    fn certificate(role: Role) -> Bytes {
        match role {
            Role::Admin => Bytes::from_static(b"admin"),
            role => codec::encode(&role).into(),
        }
    }
}

impl VoterCertificateSigner for SimulatedKey {
    fn cluster(&self) -> ClusterId {
        self.0
    }

    fn role(&self) -> Role {
        self.1
    }

    fn certificate(&self) -> Bytes {
        SimulatedKey::certificate(self.1)
    }

    fn sign(&self, statement: &[u8]) -> Bytes {
        blake3::hash(statement).as_bytes().to_vec().into()
    }
}
