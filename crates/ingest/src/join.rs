//! Copying the parts of a Stream V1 series into one, on the word of a person.

use std::collections::BTreeMap;

use chunkcast_client::{ChunkId, Client, Error, Run};
use chunkcast_files::Files;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::cluster::Cluster;
use crate::names::{CONFLICT_MARK, after_v1, number_of};
use crate::verdict::{Announced, Verdict, look};

/// Each holds one message in memory.
const COPIES_AT_ONCE: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("{0}")]
    NoPart(String),
    #[error("{0}")]
    NotOneSeries(String),
    #[error(transparent)]
    Cluster(#[from] Error),
}

/// Nothing is stored if the parts cannot be one series. A join that has failed can be repeated.
pub async fn join(client: Client, parts: &[Run], into: &Run) -> Result<Verdict, JoinError> {
    let (_hold, files) = (client.hold(into.clone()), Files::new(client));
    let sources = plan(&files, parts, into).await?;
    let target =
        |name: &str| ChunkId::new(&format!("{}{name}", into.prefix())).map_err(Error::from);
    for id in Cluster::list(&files, into.prefix()).await? {
        let source = sources.get(&id.as_str()[into.prefix().len()..]);
        let is_copy = match source {
            Some(source) => files.get(source.clone()).await? == files.get(id.clone()).await?,
            None => false,
        };
        if !is_copy {
            return Err(JoinError::NotOneSeries(format!("{id} is from none of the parts")));
        }
    }
    let copy = async |(name, source): (&String, &ChunkId)| {
        files.put(target(name)?, files.get(source.clone()).await?).await.map(drop)
    };
    stream::iter(&sources).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
    let found = look(&files, into.stem(), &Announced::new(), false).await?;
    Ok(found.expect("no end is awaited").verdict)
}

/// The ID from which each message of the whole series is copied.
async fn plan(
    files: &Files,
    parts: &[Run],
    into: &Run,
) -> Result<BTreeMap<String, ChunkId>, JoinError> {
    let mut sources = BTreeMap::new();
    for part in parts {
        let ids = Cluster::list(files, part.prefix()).await?;
        if after_v1(part.stem()).is_none() || ids.is_empty() {
            return Err(JoinError::NoPart(format!("{part} is no part of a Stream V1 series")));
        }
        if into.prefix().starts_with(part.prefix()) {
            return Err(JoinError::NoPart(format!("give --into a new run, outside {part}")));
        }
        let refuse = |why| Err(JoinError::NotOneSeries(why));
        if number_of(part.stem()) != number_of(parts[0].stem()) {
            return refuse(format!("{} and {part} have different series numbers", parts[0]));
        }
        for id in ids {
            let name = id.as_str()[part.prefix().len()..].to_owned();
            if name.contains(CONFLICT_MARK) {
                return refuse(format!("{part} is a mixture of two series; see {id}"));
            }
            // A detector sends no image twice. Only the `end` may come again.
            if let Some(other) = sources.insert(name.clone(), id.clone()).filter(|_| name != "end")
            {
                return refuse(format!("{other} and {id} cannot both be of one series"));
            }
        }
    }
    Ok(sources)
}
