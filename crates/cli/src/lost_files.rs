//! Files that are listed, but cannot be read whole because one of their chunks is lost.
//!
//! A listing shows a file as long as its manifest has a record. After `recover`, a part may have no
//! record at all, and then nothing else counts it as missing.

use std::collections::BTreeSet;

use chunkcast_client::{ChunkId, Client, Error, Located, Record};
use chunkcast_files::{Files, is_internal, resume_after};
use chunkcast_wire::{Holder, Member, Placement, ServerMap, Wait};
use tokio::task::JoinSet;

use crate::connection::run_tasks;
use crate::output;

const LOOKUPS_IN_FLIGHT: usize = 32;

#[derive(Default)]
pub struct Found {
    /// These need a chunk that has no record, or no good copy.
    pub lost: Vec<ChunkId>,
    /// The manifests or part lists of these are out of reach.
    pub unchecked: Vec<ChunkId>,
    /// These can be read, but only their run's archive has some of their chunks.
    pub archived: Vec<ChunkId>,
}

/// Goes through the files whose IDs start with `prefix`. It reads no part, only its record.
pub fn find(client: &Client, prefix: &str) -> Result<Found, Error> {
    run_tasks(async {
        let mut search = Search {
            files: Files::new(client.clone()),
            members: ServerMap::new(),
            rotten: BTreeSet::new(),
        };
        search.find_rotten(prefix).await?;
        let (mut found, mut after) = (Found::default(), None);
        loop {
            let page = client.list_known(prefix, after).await?;
            after = page.records.last().map(|record| resume_after(&record.chunk.id));
            for record in page.records.into_iter().filter(|it| !is_internal(&it.chunk.id)) {
                let id = record.chunk.id.clone();
                match search.first_lack(record).await {
                    Ok(None) | Err(Error::Retired) => {}
                    Ok(Some(Lack::Copy)) => found.lost.push(id),
                    Ok(Some(Lack::AllButArchive)) => found.archived.push(id),
                    Err(Error::Unavailable | Error::Waiting(_)) => found.unchecked.push(id),
                    Err(error) => return Err(error),
                }
            }
            if !page.more {
                return Ok(found);
            }
        }
    })
}

impl Found {
    /// For `recover`, which has just printed the lost ones.
    pub fn explain(&self) {
        if !self.lost.is_empty() {
            let count = self.lost.len();
            output::note(format_args!(
                "Not recovered: the last {count} IDs listed are files that have lost a part."
            ));
        }
        if !self.archived.is_empty() {
            output::note(format_args!(
                "These files have lost parts, which are read from their archives. Keep those, and \
                 evict the runs: {}.",
                output::list(&self.archived)
            ));
        }
        if !self.unchecked.is_empty() {
            output::note(format_args!(
                "These files may have lost a part, for their lists of parts are out of reach: {}.",
                output::list(&self.unchecked)
            ));
        }
    }
}

/// What one of a file's chunks has lost.
enum Lack {
    Copy,
    AllButArchive,
}

struct Search {
    files: Files,
    members: ServerMap<Member>,
    /// The chunks of which every copy that is left is known to be damaged.
    rotten: BTreeSet<ChunkId>,
}

impl Search {
    async fn find_rotten(&mut self, prefix: &str) -> Result<(), Error> {
        let mut after = None;
        loop {
            let page = self.files.client().damaged(prefix, after).await?;
            after = page.records.last().map(|it| it.chunk.id.clone());
            for record in page.records {
                if !self.has_copy(&record).await? {
                    self.rotten.insert(record.chunk.id);
                }
            }
            if !page.more {
                return Ok(());
            }
        }
    }

    async fn first_lack(&mut self, record: Record) -> Result<Option<Lack>, Error> {
        if !self.has_copy(&record).await? {
            return Ok(Some(Lack::Copy));
        }
        let file = self.files.describe(Located { record, confirmed: true }).await?;
        match self.first_lack_among(file.part_list_id()).await? {
            None | Some(Lack::AllButArchive) => {
                self.first_lack_among(self.files.internal_ids(&file).await?).await
            }
            lack => Ok(lack),
        }
    }

    async fn first_lack_among(
        &mut self,
        ids: impl IntoIterator<Item = ChunkId>,
    ) -> Result<Option<Lack>, Error> {
        let (mut ids, mut lookups, mut mildest) = (ids.into_iter(), JoinSet::new(), None);
        loop {
            for id in ids.by_ref().take(LOOKUPS_IN_FLIGHT - lookups.len()) {
                let client = self.files.client().clone();
                lookups.spawn(async move { client.locate(id).await });
            }
            let Some(located) = lookups.join_next().await else { return Ok(mildest) };
            match located.map_err(|_| Error::Stopped)? {
                Ok(Located { record, .. }) if record.placement == Placement::EVICTED => {
                    mildest = Some(Lack::AllButArchive)
                }
                Ok(Located { record, .. }) if self.has_copy(&record).await? => {}
                Ok(_) => return Ok(Some(Lack::Copy)),
                Err(Error::NotFound | Error::Retired | Error::Waiting(Wait::Doubt)) => {
                    return Ok(Some(Lack::Copy));
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether the disk of some holder is still in the cluster, be its server up or down.
    async fn has_copy(&mut self, record: &Record) -> Result<bool, Error> {
        if !self.knows_a_holder(record) {
            // The record may be newer than what is known of the servers.
            let servers = self.files.client().status().await?.servers.into_iter();
            self.members = servers.map(|it| (it.member.location.server, it.member)).collect();
        }
        Ok(self.knows_a_holder(record) && !self.rotten.contains(&record.chunk.id))
    }

    fn knows_a_holder(&self, record: &Record) -> bool {
        record.placement.holders.iter().any(|Holder { server, incarnation }| {
            self.members.get(server).is_some_and(|it| it.incarnations.contains(*incarnation))
        })
    }
}
