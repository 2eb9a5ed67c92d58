//! An open folder, which holds one page of its names at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use chunkcast_client::{ErrorKind, Run};
use chunkcast_files::FileInfo;
use chunkcast_files::folding::{Listing, list_records};
use chunkcast_wire::MAX_PAGE_RECORDS;
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use crate::error::{Result, persist};
use crate::names::Namer;
use crate::series::{Origin, origin};
use crate::tree::{Node, Tree};

/// A page has so many names, unless the last had nearly only files. Each folder may cost a request.
const FEW_NAMES: usize = 128;
const FOLDERS_AT_ONCE: usize = 64;

pub struct Entry {
    pub name: String,
    /// `None` is a file that only a lookup can describe.
    pub node: Option<Arc<Node>>,
    /// A folder that is retired or out of reach. Its series' files may be missing from the listing, so
    /// the kernel must ask about it again, and a mirror then meets the error before it deletes those.
    pub is_in_doubt: bool,
}

pub struct OpenFolder {
    prefix: String,
    /// The entries from the offset `first` on.
    entries: VecDeque<Entry>,
    first: u64,
    /// Where the next page begins, if there is one.
    after: Option<String>,
    limit: usize,
    namer: Namer,
}

impl OpenFolder {
    pub fn new(prefix: String) -> OpenFolder {
        let (entries, namer) = Default::default();
        OpenFolder {
            prefix,
            entries,
            first: 0,
            after: Some(String::new()),
            limit: FEW_NAMES,
            namer,
        }
    }

    /// Some entries from this offset on. There are none only at the folder's end.
    pub async fn from(&mut self, tree: &Tree, offset: u64) -> Result<&VecDeque<Entry>> {
        if offset < self.first {
            *self = OpenFolder::new(self.prefix.clone());
        }
        loop {
            let passed = (offset - self.first).min(self.entries.len() as u64);
            self.entries.drain(..passed as usize);
            self.first += passed;
            match self.after.clone() {
                Some(after) if self.entries.is_empty() => self.read_page(tree, &after).await?,
                _ => return Ok(&self.entries),
            }
        }
    }

    async fn read_page(&mut self, tree: &Tree, after: &str) -> Result<()> {
        let read = || async {
            let page = list_records(&tree.files, (&self.prefix, "/"), after, self.limit).await?;
            // A folder that is out of reach must leave the time to list the others.
            let deadline = Instant::now() + tree.timeout() / 2;
            let probes = stream::iter(page.folders.clone()).map(|it| probe(tree, it, deadline));
            Ok((probes.buffered(FOLDERS_AT_ONCE).collect::<Vec<_>>().await, page))
        };
        let (origins, Listing { files, folders, resume_after }) =
            persist(tree.timeout(), read).await?;
        self.after = resume_after;
        self.limit = if folders.len() < 4 { MAX_PAGE_RECORDS as usize } else { FEW_NAMES };

        let (mut files, skipped) = (files.into_iter().peekable(), self.prefix.len());
        for next in folders.into_iter().zip(origins).map(Some).chain([None]) {
            let is_before = |id: &str| next.as_ref().is_none_or(|(folder, _)| id < folder.as_str());
            while let Some(record) = files.next_if(|it| is_before(it.chunk.id.as_str())) {
                let name = self.namer.file(&record.chunk.id.as_str()[skipped..]);
                let node = FileInfo::of_listed(record).map(|it| Arc::new(Node::File(it)));
                self.entries.push_back(Entry { name, node, is_in_doubt: false });
            }
            let Some((folder, origin)) = next else { break };
            let names = self.namer.folder(&folder[skipped..folder.len() - 1]);
            let node = Some(Arc::new(Node::Folder(folder)));
            self.entries.push_back(Entry { name: names.own, node, is_in_doubt: origin.is_err() });
            let derived = match origin {
                Ok(Some(Origin::Detector)) if tree.masters.can_be_made() => {
                    [names.frames, names.master]
                }
                Ok(Some(_)) => [names.frames, None],
                // A mirror must not miss these names, and their lookups give the true answer.
                Err(error) if !matches!(error.kind, ErrorKind::Retired | ErrorKind::Denied) => {
                    [names.frames, names.master.filter(|_| tree.masters.can_be_made())]
                }
                _ => [None, None],
            };
            let lazy = |name| Entry { name, node: None, is_in_doubt: false };
            self.entries.extend(derived.into_iter().flatten().map(lazy));
        }
        Ok(())
    }
}

async fn probe(tree: &Tree, folder: String, deadline: Instant) -> Result<Option<Origin>> {
    match Run::new(&folder) {
        Ok(run) if tree.shows_series => {
            persist(deadline - Instant::now(), || origin(&tree.files, &run)).await
        }
        _ => Ok(None),
    }
}
