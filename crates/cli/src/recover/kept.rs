//! Gathering the copies that the servers have under some names, whatever the log says of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use chunkcast_client::{ChunkId, Client, ServerId};
use chunkcast_wire::{Chunk, Location, Placement};

use super::census::ask_each;

pub struct Kept {
    pub server: ServerId,
    pub chunk: Chunk,
    pub mark: Option<Placement>,
}

/// The copies of each ID that starts with one of `prefixes`.
pub fn under(
    client: &Client,
    servers: impl Iterator<Item = Location>,
    mut prefixes: Vec<ChunkId>,
) -> Result<BTreeMap<ChunkId, Vec<Kept>>> {
    prefixes.sort();
    let (prefixes, mut all) = (Arc::new(prefixes), BTreeMap::<_, Vec<_>>::new());
    let answers = ask_each(servers, |at| {
        let (client, prefixes) = (client.clone(), prefixes.clone());
        async move { (at.server, client.kept_copies(at, &prefixes).await) }
    });
    for (server, copies) in answers {
        for (chunk, mark) in copies.with_context(|| {
            format!("cannot ask {server} for its copies; repeat this, or stop it")
        })? {
            all.entry(chunk.id.clone()).or_default().push(Kept { server, chunk, mark });
        }
    }
    Ok(all)
}
