//! Signing the commits that this voter tells its servers of, once for all that leave together.

use std::sync::Arc;

use bytes::Bytes;
use chunkcast_wire::{
    Branch, Chunk, ClusterMap, Founding, ServerId, VoterCertificateSigner, Voucher, codec,
};

pub(crate) struct Receipts {
    me: ServerId,
    signer: Arc<dyn VoterCertificateSigner>,
    /// The log and the version of the map from which the voucher was made.
    made_from: Option<(Founding, u64)>,
    voucher: Bytes,
}

impl Receipts {
    pub fn new(me: ServerId, signer: Arc<dyn VoterCertificateSigner>) -> Receipts {
        Receipts { me, signer, made_from: None, voucher: Bytes::new() }
    }

    /// Call for each commit that will be signed.
    pub fn follow(&mut self, map: &ClusterMap) {
        let Some(founding) = map.founding else { return };
        if self.made_from.replace((founding, map.version)) != Some((founding, map.version)) {
            let voucher = Voucher::new(founding, self.me, &*self.signer, &map.voter_certificates);
            self.voucher = codec::encode(&voucher).into();
        }
    }

    pub fn voucher(&self) -> &Bytes {
        &self.voucher
    }

    /// A branch for each server's list of claims, all under one signature.
    pub fn sign(&self, lists: &[&[(u64, Chunk)]]) -> Vec<Branch> {
        match self.made_from.filter(|_| !lists.is_empty()) {
            Some((founding, _)) => Branch::sign(lists.iter().copied(), founding, &*self.signer),
            None => Vec::new(),
        }
    }
}
