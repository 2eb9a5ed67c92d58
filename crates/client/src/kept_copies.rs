//! Asking a server about its copies, whatever the log says of their IDs.

use chunkcast_wire::{ChunkId, MAX_LOOKUP_IDS, Record, Reply, Request, ServerId};

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// Those of these IDs of which the server has a copy that some log has committed, on its word alone.
    pub async fn kept_copies(
        &self,
        server: ServerId,
        ids: &[ChunkId],
    ) -> Result<Vec<Record>, Error> {
        let mut kept = Vec::new();
        for page in ids.chunks(MAX_LOOKUP_IDS) {
            let lookup = Call::AskServer(server, Request::Lookup(page.into()));
            let Reply::Unconfirmed(records) = self.reply_to(lookup).await? else {
                return Err(Error::Unavailable);
            };
            kept.extend(records.into_iter().filter(|it| page.contains(&it.chunk.id)));
        }
        Ok(kept)
    }
}
