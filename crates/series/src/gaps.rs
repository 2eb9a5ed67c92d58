//! Mending chains after `recover`.
//!
//! A pack that has lost its copies and its record leaves a free name, where its chain seems to end.
//! A copy of a neighbouring link joins the chain again, and decides no frame otherwise than that does.

use chunkcast_client::{ChunkId, Client, Error};

use crate::format::{Layout, Pack};

/// No loss leaves a gap of more links than this before a pack that survives.
const MAX_GAP_LINKS: u32 = 1024;

/// The first free name of each gap.
#[derive(Clone, Debug, Default)]
pub struct Gaps {
    pub closed: Vec<ChunkId>,
    /// The frames behind these still read as `not-found`.
    pub open: Vec<ChunkId>,
}

/// Closes the gaps in the chains of all series. It is harmless while they are written, and if repeated.
pub async fn close_gaps(client: &Client) -> Result<Gaps, Error> {
    let (mut gaps, mut previous) = (Gaps::default(), None::<ChunkId>);
    loop {
        let page = client.list("", previous.clone()).await?;
        for id in page.records.into_iter().map(|record| record.chunk.id) {
            let previous = previous.replace(id.clone());
            let Some((chain, link)) = Layout::chain_of(&id) else { continue };
            let before = previous.as_ref().and_then(Layout::chain_of).filter(|it| it.0 == chain);
            let free = before.map_or(0, |(_, link)| link + 1);
            if free < link && link - free <= MAX_GAP_LINKS {
                match close(client, chain, free, link).await {
                    Ok(true) => gaps.closed.push(Layout::link_id(chain, free)),
                    Ok(false) | Err(Error::Retired) => {}
                    Err(_) => gaps.open.push(Layout::link_id(chain, free)),
                }
            }
        }
        if !page.more {
            return Ok(gaps);
        }
    }
}

/// Fills the links from `free` up to `next`. Returns false if the chunks only have the names of packs.
async fn close(client: &Client, chain: &str, free: u32, next: u32) -> Result<bool, Error> {
    let get = |link| client.get(Layout::link_id(chain, link));
    let pack = match get(next).await {
        Err(_) if free > 0 => get(free - 1).await?,
        read => read?,
    };
    if !Pack::has_footer(&pack) {
        return Ok(false);
    }
    for link in free..next {
        match client.put(Layout::link_id(chain, link), pack.clone()).await.map_err(|it| it.error) {
            Ok(_) | Err(Error::Conflict) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}
