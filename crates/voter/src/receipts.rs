//! Signing the commits that this voter tells its servers of, once for all those of a turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_wire::{
    Branch, Chunk, ClusterMap, Founding, Receipt, ServerId, VoterCertificateSigner, Voucher, codec,
};

pub(crate) struct Receipts {
    me: ServerId,
    signer: Arc<dyn VoterCertificateSigner>,
    /// The log and the version of the map from which the voucher was made.
    made_from: Option<(Founding, u64)>,
    voucher: Bytes,
    /// Each with the number of the claim.
    unsigned: BTreeMap<ServerId, Vec<(u64, Chunk)>>,
    signed: BTreeMap<ServerId, Vec<Branch>>,
}

impl Receipts {
    pub fn new(me: ServerId, signer: Arc<dyn VoterCertificateSigner>) -> Receipts {
        let (voucher, unsigned, signed) = Default::default();
        Receipts { me, signer, made_from: None, voucher, unsigned, signed }
    }

    pub fn owe(&mut self, server: ServerId, number: u64, chunk: Chunk, map: &ClusterMap) {
        let Some(founding) = map.founding else { return };
        if self.made_from.replace((founding, map.version)) != Some((founding, map.version)) {
            let voucher = Voucher::new(founding, self.me, &*self.signer, &map.voter_certificates);
            self.voucher = codec::encode(&voucher).into();
        }
        self.unsigned.entry(server).or_default().push((number, chunk));
    }

    /// For a reader, who shows it to a holder that has not heard of the commit.
    pub fn sign(&self, chunk: &Chunk, map: &ClusterMap) -> Option<Receipt> {
        let voucher = Voucher::new(map.founding?, self.me, &*self.signer, &map.voter_certificates);
        Some(Receipt::alone(chunk, &voucher, &*self.signer))
    }

    pub fn voucher(&self) -> &Bytes {
        &self.voucher
    }

    /// What is owed to `server`.
    pub fn take(&mut self, server: ServerId) -> Option<Vec<Branch>> {
        if let Some((founding, _)) = self.made_from.filter(|_| self.unsigned.contains_key(&server))
        {
            let owed = std::mem::take(&mut self.unsigned);
            let branches = Branch::sign(owed.values().map(Vec::as_slice), founding, &*self.signer);
            for (server, branch) in owed.into_keys().zip(branches) {
                self.signed.entry(server).or_default().push(branch);
            }
        }
        self.signed.remove(&server)
    }
}
