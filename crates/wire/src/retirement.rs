//! An admin's signed order to delete a run, or to [move it on](RunStep) in its life.
//!
//! The signature travels with the order from the admin through the log to every disk, so that a
//! server deletes on the admin's word and not on that of whoever passed the order on.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Activity, Archived, ChunkId, ClusterId, Comparison, Founding, Grant, KeyFingerprint,
    MAX_PLACE_BYTES, Role, Run, RunStage, RunStep, Scope, ServerId, VoterCertificate,
};

/// A certificate takes about 400 bytes, and a signature 64.
pub const MAX_SIGNATURE_BYTES: usize = 1024;
/// The names of a file's parts begin with this. Listings of files leave such chunks out.
pub const INTERNAL_PREFIX: &str = ".chunkcast-part-";
/// A part's ID with this after it is that of its [pin](Retirable::pin).
pub const PIN_SUFFIX: &str = "-pin";

/// What one retirement deletes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Retirable {
    Run(Run),
    /// One chunk that belongs to no run, and so could not be removed in any other way.
    Chunk(ChunkId),
    /// Only an eviction deletes anything.
    Step(Box<RunStep>),
}

impl Retirable {
    /// No ID that it covers sorts before this one.
    pub fn first_id(&self) -> ChunkId {
        match self {
            Retirable::Run(run) => run.first_id(),
            Retirable::Chunk(id) => id.clone(),
            Retirable::Step(step) => step.run().first_id(),
        }
    }

    /// Where it takes what it covers.
    pub fn stage(&self) -> RunStage {
        if let Retirable::Step(step) = self { step.stage() } else { RunStage::Retired }
    }

    pub fn archive(&self) -> Option<&Archived> {
        if let Retirable::Step(step) = self { step.archive() } else { None }
    }

    pub fn comparison(&self) -> Option<Comparison> {
        match self {
            Retirable::Step(step) if let RunStep::EvictAsCompared(_, it) = **step => Some(it),
            _ => None,
        }
    }

    /// For a seal that counts only while its run is unused, how the run was seen.
    pub fn if_unused(&self) -> Option<(&Run, Activity)> {
        match self {
            Retirable::Step(step) if let RunStep::SealIfUnused(run, seen) = &**step => {
                Some((run, *seen))
            }
            _ => None,
        }
    }

    /// The names under which `id` may have been retired, outermost first: each run that it belongs
    /// to, with the closing slash, or else the ID itself.
    pub fn names_covering(id: &str) -> impl Iterator<Item = &str> {
        // Every voter walks these five times for each chunk, and `match_indices` is slow to start.
        let mut from = 1;
        std::iter::from_fn(move || {
            let slash = (from..id.len()).find(|&at| id.as_bytes()[at] == b'/');
            let end = slash.map(|at| at + 1).or((from == 1).then_some(id.len()))?;
            from = end.max(2);
            Some(&id[..end])
        })
    }

    /// The inverse of [`Self::name`].
    pub fn from_name(name: &str) -> Option<Retirable> {
        match name.len() > 1 && name.ends_with('/') {
            true => Run::new(name).ok().map(Retirable::Run),
            false => ChunkId::new(name).ok().map(Retirable::Chunk),
        }
    }

    /// A run's prefix, or a chunk's ID. It is also the lowest ID that is covered.
    pub fn name(&self) -> &str {
        match self {
            Retirable::Run(run) => run.prefix(),
            Retirable::Chunk(id) => id.as_str(),
            Retirable::Step(step) => step.run().prefix(),
        }
    }

    pub fn scope(&self) -> Scope<&str> {
        match self {
            Retirable::Chunk(id) => Scope::one(id.as_str()),
            _ => Scope::under(self.name()),
        }
    }

    pub fn covers(&self, id: &str) -> bool {
        Retirable::names_covering(id).any(|name| name == self.name())
    }

    /// False for a chunk that belongs to a run: those are only ever retired with their run.
    pub fn is_valid(&self) -> bool {
        match self {
            Retirable::Run(_) => true,
            Retirable::Step(step) => {
                step.archive().is_none_or(|it| it.place_and_mount().len() <= MAX_PLACE_BYTES)
            }
            Retirable::Chunk(id) => !id.as_str().bytes().skip(1).any(|byte| byte == b'/'),
        }
    }

    /// For a part of a file with no run, the ID of its pin. The log refuses to retire the part while
    /// a chunk has that ID, so it decides in one step between an upload and a retirement.
    pub fn pin(&self) -> Option<ChunkId> {
        let Retirable::Chunk(id) = self else { return None };
        let is_part = id.as_str().trim_start_matches('/').starts_with(INTERNAL_PREFIX);
        ChunkId::new(&format!("{id}{PIN_SUFFIX}")).ok().filter(|_| is_part && self.is_valid())
    }

    /// What an admin signs. No TLS handshake signs anything that begins this way.
    pub fn statement(&self, cluster: ClusterId) -> Vec<u8> {
        let order = match self.stage() {
            RunStage::Retired => "retirement".into(),
            stage => stage.to_string(),
        };
        let mut text = format!("chunkcast 1 {order}\ncluster {cluster}\n{}", self.name());
        if let Some(it @ Archived { manifest, chunks, bytes, serial, .. }) = self.archive() {
            let place = it.place_and_mount();
            text += &format!("\n{serial} {chunks} {bytes} {manifest} {place}");
        }
        if let Some(Comparison { log, retirements, chunks, bytes }) = self.comparison() {
            text += &format!("\n{log} {retirements} {chunks} {bytes}");
        }
        text.into_bytes()
    }
}

impl fmt::Display for Retirable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Retirable::Run(run) => run.fmt(f),
            Retirable::Chunk(id) => id.fmt(f),
            Retirable::Step(step) => write!(f, "{} ({})", step.run(), step.stage()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retirement {
    pub target: Retirable,
    /// The signer's certificate, which must state the admin's role.
    pub certificate: Bytes,
    /// Empty for a run that was retired before retirements were signed. No server acts on that.
    pub signature: Bytes,
}

impl Retirement {
    pub fn unsigned(target: Retirable) -> Retirement {
        Retirement { target, certificate: Bytes::new(), signature: Bytes::new() }
    }
}

/// Checks that a key of this role has signed. A check takes about 0.1 ms.
pub trait SignatureCheck: fmt::Debug + Send + Sync {
    fn is_by(&self, role: Role, statement: &[u8], certificate: &[u8], signature: &[u8]) -> bool;

    /// The limits that a certificate states, if the cluster's authority has issued it.
    fn grant_in(&self, _certificate: &[u8]) -> Option<Grant> {
        None
    }

    /// The key that a certificate names, whoever has issued it.
    fn fingerprint_in(&self, _certificate: &[u8]) -> Option<KeyFingerprint> {
        None
    }

    fn is_by_authority(&self, _statement: &[u8], _signature: &[u8]) -> bool {
        false
    }
}

/// Decides whether a retirement was signed by an admin of one cluster, and checks its voter certificates.
#[derive(Clone, Debug)]
pub struct RetirementVerifier {
    cluster: ClusterId,
    check: Arc<dyn SignatureCheck>,
    first_founders: Option<BTreeSet<ServerId>>,
}

impl RetirementVerifier {
    pub fn new(cluster: ClusterId, check: impl SignatureCheck + 'static) -> RetirementVerifier {
        RetirementVerifier { cluster, check: Arc::new(check), first_founders: None }
    }

    /// For keys that were made together with their cluster, which had these founders, or under
    /// which every copy has since earned a receipt.
    pub fn with_first_founders(self, founders: &[ServerId]) -> RetirementVerifier {
        RetirementVerifier { first_founders: Some(founders.iter().copied().collect()), ..self }
    }

    pub(crate) fn first_founders(&self) -> Option<&BTreeSet<ServerId>> {
        self.first_founders.as_ref()
    }

    pub(crate) fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn verify(&self, Retirement { target, certificate, signature }: &Retirement) -> bool {
        target.is_valid()
            && self.grant_in(certificate).is_none_or(|grant| grant.may_order(target))
            && self.has_signed(Role::Admin, &target.statement(self.cluster), certificate, signature)
    }

    pub fn grant_in(&self, certificate: &[u8]) -> Option<Grant> {
        self.check.grant_in(certificate)
    }

    pub fn fingerprint_in(&self, certificate: &[u8]) -> Option<KeyFingerprint> {
        self.check.fingerprint_in(certificate)
    }

    pub(crate) fn is_by_authority(&self, statement: &[u8], signature: &[u8]) -> bool {
        self.check.is_by_authority(statement, signature)
    }

    /// Whether it is signed by the key that it names. That key need not have any authority.
    pub(crate) fn verify_voter_certificate(
        &self,
        founding: Founding,
        voter_certificate: &VoterCertificate,
    ) -> bool {
        let statement =
            VoterCertificate::statement(self.cluster, founding, voter_certificate.server);
        self.is_by(
            voter_certificate.by,
            &statement,
            &voter_certificate.certificate,
            &voter_certificate.signature,
        )
    }

    /// For what concerns the whole cluster, and so takes a key that is limited to no prefix.
    pub(crate) fn is_by(
        &self,
        role: Role,
        statement: &[u8],
        certificate: &[u8],
        signature: &[u8],
    ) -> bool {
        self.has_signed(role, statement, certificate, signature)
            && self.grant_in(certificate).is_none_or(|grant| grant.prefixes.is_empty())
    }

    fn has_signed(
        &self,
        role: Role,
        statement: &[u8],
        certificate: &[u8],
        signature: &[u8],
    ) -> bool {
        certificate.len() + signature.len() <= MAX_SIGNATURE_BYTES
            && self.check.is_by(role, statement, certificate, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retirement_covers_whole_names_only() {
        let run = Retirable::Run(Run::new("beam/7").unwrap());
        assert!(run.covers("beam/7/0") && run.covers("beam/7/a/0"));
        assert!(!["beam/70/0", "beam/7", "beam/0"].iter().any(|id| run.covers(id)));
        let chunk = Retirable::Chunk("frame".parse().unwrap());
        assert!(chunk.covers("frame") && !chunk.covers("frame2") && !chunk.covers("frame/0"));
    }

    #[test]
    fn every_id_has_a_name_under_which_it_can_be_retired() {
        for id in ["a", "/", "/a", "//", "a/", "a//b", "/a/b"] {
            let name = Retirable::names_covering(id).next().unwrap();
            let target = Retirable::from_name(name).unwrap();
            assert!(target.is_valid() && target.covers(id) && target.name() == name, "{id}");
        }
        assert!(!Retirable::Chunk("run/1".parse().unwrap()).is_valid());
    }
}
