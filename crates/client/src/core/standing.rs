//! What the client knows of its own key's limits. It only spares a caller the wait for a refusal:
//! servers and voters do not rely on it.

use std::collections::BTreeSet;

use bytes::Bytes;
use chunkcast_wire::{ChunkId, ClusterMap, Control, Grant, Lapse, NetOut, ServerId, Source};

#[derive(Default)]
pub struct Standing {
    /// A limited key's, with the certificate that states it.
    pub grant: Option<(Grant, Bytes)>,
    has_lapsed: bool,
    /// The voters by whose clocks the key has expired.
    expired_at: BTreeSet<ServerId>,
}

impl Standing {
    pub fn denies(&self, id: Option<&ChunkId>) -> bool {
        let limits = self.grant.as_ref().zip(id);
        self.has_lapsed || limits.is_some_and(|((grant, _), id)| !grant.covers(id.as_str()))
    }

    /// One voter with a wrong clock must not stop a writer, so it takes most of them to expire a key.
    pub fn on_lapse(&mut self, voter: ServerId, lapse: Lapse, map: &ClusterMap) {
        self.expired_at.insert(voter);
        let why = match lapse {
            Lapse::Revoked => "been revoked",
            Lapse::Expired if self.expired_at.len() > map.seats.len() / 2 => "expired",
            Lapse::Expired => return,
        };
        if !std::mem::replace(&mut self.has_lapsed, true) {
            tracing::error!("this key has {why}; ask the cluster's admin for another");
        }
    }

    pub fn show_certificate(&self, to: Source, net: &mut NetOut) {
        if let Some((_, certificate)) = &self.grant {
            net.control(to.addr, to.key, Control::Certificate(certificate.clone()));
        }
    }
}
