//! Letting `status` know of the files whose parts have lost their records.
//!
//! The log cannot count those, and `status` cannot read every list of parts. So `recover` stores a hidden
//! chunk that names some such files, each with one chunk that it lacks. `status` looks those up again.

use chunkcast_client::{ChunkId, Client, Error};
use chunkcast_console::block_on;
use chunkcast_wire::{Digest, INTERNAL_PREFIX};
use futures_util::future::try_join_all;

use crate::output;

/// Of one `recover`. They are spread evenly over all that it has found.
const MAX_FILES: usize = 256;

/// A file, and a chunk of it that has no record.
pub type Hole = (ChunkId, ChunkId);

fn prefix() -> String {
    format!("{INTERNAL_PREFIX}losses-")
}

pub fn remember(client: &Client, holes: &[Hole]) -> anyhow::Result<()> {
    if holes.is_empty() {
        return Ok(());
    }
    let sample = Vec::from_iter(holes.iter().step_by(holes.len().div_ceil(MAX_FILES)));
    let bytes = serde_json::to_vec(&sample)?;
    let id = ChunkId::new(&format!("{}{}", prefix(), Digest::of(&bytes)))?;
    if let Err(failed) = block_on(client.put(id, bytes)) {
        let why = failed.error;
        output::note(format_args!("`status` will not show the files that have lost a part: {why}"));
    }
    Ok(())
}

/// A remembered file that is still held, and still lacks its chunk.
pub async fn still_incomplete(client: &Client) -> Result<Option<ChunkId>, Error> {
    for note in client.list_held(&prefix(), None).await?.records {
        let holes: Vec<Hole> =
            serde_json::from_slice(&client.get(note.chunk.id).await?).unwrap_or_default();
        let check = async |(file, part): Hole| {
            let is_open = is_held(client, &file).await? && !is_held(client, &part).await?;
            Ok::<_, Error>(is_open.then_some(file))
        };
        let open = try_join_all(holes.into_iter().take(MAX_FILES).map(check)).await?;
        if let Some(file) = open.into_iter().flatten().next() {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// Unlike `locate`, this needs no archive.
async fn is_held(client: &Client, id: &ChunkId) -> Result<bool, Error> {
    match client.list_held(id.as_str(), None).await {
        Err(Error::Retired) => Ok(false),
        page => Ok(page?.records.first().is_some_and(|it| it.chunk.id == *id)),
    }
}
