//! Asking servers about their copies, whatever the log says of their IDs.

use std::collections::BTreeSet;
use std::time::Instant;

use bytes::Bytes;
use chunkcast_wire::{
    Chunk, ChunkId, ClusterMap, Digest, Location, Placement, RecoveryReply, RecoveryRequest, Reply,
    Request, ServerId,
};
use futures_util::future::join_all;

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

    /// For an ID that its run's archive lacks: the chunk, and who has it, if servers that were declared
    /// lost have brought it back since the eviction. One server's word needs a receipt.
    pub(crate) async fn find_returned(
        &self,
        id: &ChunkId,
    ) -> Result<(Chunk, Vec<ServerId>), Error> {
        if self.founding().is_some_and(|log| log.recoveries == 0) {
            return Err(Error::NotFound);
        }
        let (began, custody) = (Instant::now(), self.status().await?.custody);
        let Some(recovery) = custody.recovery else { return Err(Error::NotFound) };
        let keepers = custody.unexplained.iter().map(|it| it.0).chain(recovery.reporting);
        let keepers = BTreeSet::from_iter(keepers.filter(|it| !recovery.lost.contains(it)));
        let client = &self.with_time_left(began);
        let answers = join_all(keepers.into_iter().map(|server| async move {
            let lookup = Call::AskServer(server, Request::Lookup(vec![id.clone()]));
            (server, client.reply_to(lookup).await)
        }));
        let (mut found, mut otherwise) = (Vec::new(), Error::NotFound);
        for (server, answer) in answers.await {
            match answer {
                Ok(Reply::Unconfirmed(records)) => {
                    let record = records.into_iter().find(|it| it.chunk.id == *id);
                    found.extend(record.map(|it| (server, it)));
                }
                _ => otherwise = Error::Unavailable,
            }
        }
        let chunk = found.first().ok_or(otherwise)?.1.chunk.clone();
        let is_believed = match &found[..] {
            [(_, lone)] => {
                let map = ClusterMap { founding: custody.founding, ..self.seed().clone() };
                lone.receipt
                    .as_ref()
                    .is_some_and(|it| self.trust(self.seed()).is_committed(&map, &chunk, it))
            }
            all => all.iter().all(|(_, it)| it.chunk == chunk),
        };
        let servers = found.into_iter().map(|(server, _)| server).collect();
        is_believed.then_some((chunk, servers)).ok_or(Error::Unavailable)
    }

    /// The verified bytes of a copy, from the first of these servers that can give them.
    pub async fn read_kept_copy(
        &self,
        chunk: &Chunk,
        servers: &[ServerId],
    ) -> Result<Bytes, Error> {
        for &server in servers {
            let read = Call::AskServer(server, Request::ReadCommitted(chunk.clone()));
            if let Ok(Reply::Bytes(bytes)) = self.reply_to(read).await
                && Digest::of(&bytes) == chunk.digest
            {
                return Ok(bytes);
            }
        }
        Err(Error::Unavailable)
    }
}
