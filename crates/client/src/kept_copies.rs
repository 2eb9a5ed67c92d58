//! Asking servers about their copies, whatever the log says of their IDs.

use chunkcast_wire::{
    Chunk, ChunkId, Digest, Location, Placement, RecoveryReply, RecoveryRequest, Reply, Request,
};

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// A server's copies whose IDs start with any of these sorted prefixes, each with its mark. That is
    /// the server's word alone, and takes an admin's key.
    pub async fn kept_copies(
        &self,
        at: Location,
        mut prefixes: &[ChunkId],
    ) -> Result<Vec<(Chunk, Option<Placement>)>, Error> {
        let (mut kept, mut last) = (Vec::new(), None);
        while let Some(first) = prefixes.first() {
            // No bytes have this digest, so it sorts before every copy with the ID.
            let start = Chunk { id: first.clone(), digest: Digest([0; 32]), size: 0 };
            let after = last.take().into_iter().fold(start, Chunk::max);
            let list = Request::Recovery(RecoveryRequest::ListCopies { after: after.clone() });
            let reply = self.reply_to(Call::AskServerAt(at.server, at.addr, list)).await?;
            let Reply::Recovery(RecoveryReply::Copies(page)) = reply else {
                return Err(Error::Unavailable);
            };
            last = page.last().map(|(chunk, _)| chunk.clone());
            if last <= Some(after) {
                break;
            }
            for (chunk, mark) in page {
                let covers = |prefix: &ChunkId| chunk.id.as_str().starts_with(prefix.as_str());
                let passed = prefixes.iter().take_while(|it| **it < chunk.id && !covers(it));
                prefixes = &prefixes[passed.count()..];
                if prefixes.first().is_some_and(covers) {
                    kept.push((chunk, mark));
                }
            }
        }
        Ok(kept)
    }
}
