//! The holders that writers have named as suspects.
//!
//! A claim names its suspects too, but any server's key could make those up, and so have a healthy
//! holder free its copy. A writer's word comes on a stream, where no server can pose as one.

use std::collections::BTreeMap;

use chunkcast_wire::{ChunkId, Digest, ServerId, codec};
use serde::{Deserialize, Serialize};

/// With more, all are forgotten. Writers name their suspects again until they are replaced, so that
/// costs only time, whereas refusing further ones would let one key shut the others out.
const MAX_SUSPECTED: usize = 65_536;

/// The index at which each was last named. The key is a hash, since IDs may be long.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Suspected(BTreeMap<Digest, u64>);

impl Suspected {
    pub fn add(&mut self, id: &ChunkId, server: ServerId, index: u64) {
        if self.0.len() == MAX_SUSPECTED {
            self.0.clear();
        }
        self.0.insert(key(id, server), index);
    }

    pub fn has(&self, id: &ChunkId, server: ServerId) -> bool {
        self.0.contains_key(&key(id, server))
    }

    pub fn has_through(&self, index: u64) -> bool {
        self.0.values().any(|&named_at| named_at <= index)
    }

    pub fn expire(&mut self, through: u64) {
        self.0.retain(|_, named_at| *named_at > through);
    }
}

fn key(id: &ChunkId, server: ServerId) -> Digest {
    Digest::of(&codec::encode(&(id, server)))
}
