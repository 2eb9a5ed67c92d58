//! Asking what a recovery has left in doubt.

use chunkcast_wire::{ChunkId, Doubt, Reply, Request};

use crate::core::Call;
use crate::{Client, Error, Page};

impl Client {
    /// The next reasons why IDs with this prefix may answer [`Wait::Doubt`](chunkcast_wire::Wait::Doubt).
    /// An empty page is the end.
    pub async fn doubts(&self, prefix: &str, after: Option<Doubt>) -> Result<Vec<Doubt>, Error> {
        match self
            .reply_to(Call::AskVoter(Request::Doubts { prefix: prefix.into(), after }))
            .await?
        {
            Reply::Doubts(page) => Ok(page),
            _ => Err(Error::Unavailable),
        }
    }

    /// Lists the chunks that the cluster is known to hold, even where it may lack others. So an ID that is
    /// left out may exist. Evicted runs are left out too.
    pub async fn list_known(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error> {
        match self
            .reply_to(Call::AskVoter(Request::ListKnown { prefix: prefix.into(), after }))
            .await?
        {
            Reply::Listed { records, more } => Ok(Page { records, more }),
            _ => Err(Error::Unavailable),
        }
    }
}
