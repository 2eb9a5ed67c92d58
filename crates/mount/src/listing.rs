//! An open folder, which holds one page of its names at a time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use chunkcast_client::Run;
use chunkcast_files::FileInfo;
use chunkcast_files::folding::{Listing, list_records};
use chunkcast_wire::MAX_PAGE_RECORDS;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::error::{Result, persist};
use crate::names::{self, Beside, Kind, Namer};
use crate::node::Node;
use crate::series::kind_of;
use crate::tree::Tree;

/// A page has so many names, unless the last had nearly only files. Each folder may cost a request.
const FEW_NAMES: usize = 128;
const FOLDERS_AT_ONCE: usize = 64;

pub struct Entry {
    pub name: String,
    /// `None` is a file that only a lookup can describe.
    pub node: Option<Arc<Node>>,
}

pub struct OpenFolder {
    pub prefix: String,
    /// How many lookups the mount had refused when it was opened.
    pub refusals_before: u64,
    /// The entries from the offset `first` on.
    entries: VecDeque<Entry>,
    first: u64,
    /// Where the next page begins, if there is one.
    after: Option<String>,
    limit: usize,
    namer: Namer,
}

impl OpenFolder {
    pub fn new(prefix: String, refusals_before: u64) -> OpenFolder {
        let (entries, namer) = Default::default();
        OpenFolder {
            prefix,
            refusals_before,
            entries,
            first: 0,
            after: Some(String::new()),
            limit: FEW_NAMES,
            namer,
        }
    }

    pub fn entries(&self) -> &VecDeque<Entry> {
        &self.entries
    }

    /// Makes the entries begin at this offset. There are none only at the folder's end.
    pub async fn go_to(&mut self, tree: &Tree, offset: u64) -> Result<()> {
        if offset < self.first {
            *self = OpenFolder::new(self.prefix.clone(), self.refusals_before);
        }
        loop {
            let passed = (offset - self.first).min(self.entries.len() as u64);
            self.entries.drain(..passed as usize);
            self.first += passed;
            match self.after.clone() {
                Some(after) if self.entries.is_empty() => self.read_page(tree, &after).await?,
                _ => return Ok(()),
            }
        }
    }

    async fn read_page(&mut self, tree: &Tree, after: &str) -> Result<()> {
        let (patience, asked_at) = (tree.client().timeout(), Instant::now());
        let list = || async {
            Ok(list_records(&tree.files, (&self.prefix, "/"), after, self.limit).await?)
        };
        let Listing { files, folders, resume_after } = persist(patience, list).await?;
        let probes = stream::iter(folders.clone()).map(|it| probe(tree, it));
        let beside: Vec<_> = probes.buffered(FOLDERS_AT_ONCE).try_collect().await?;
        let mut all_folders = BTreeSet::from_iter(folders.iter().cloned());
        if let Some(last) = &resume_after {
            let ids = files.iter().map(|it| it.chunk.id.as_str());
            for id in Vec::from_iter(ids.filter(|it| names::may_have_later_folder(it, last))) {
                let folder = format!("{id}/");
                if persist(patience, || tree.has_folder(&folder)).await? {
                    all_folders.insert(folder);
                }
            }
        }
        self.after = resume_after;
        self.limit = if folders.len() < 4 { MAX_PAGE_RECORDS as usize } else { FEW_NAMES };

        let (mut files, skipped) = (files.into_iter().peekable(), self.prefix.len());
        for next in folders.into_iter().zip(beside).map(Some).chain([None]) {
            let is_before = |id: &str| next.as_ref().is_none_or(|(folder, _)| id < folder.as_str());
            while let Some(record) = files.next_if(|it| is_before(it.chunk.id.as_str())) {
                let id = record.chunk.id.as_str();
                let name = self.namer.file(&id[skipped..], all_folders.contains(&format!("{id}/")));
                let node = FileInfo::of_listed(record).map(|file| Node::File { file, asked_at });
                self.entries.push_back(Entry { name, node: node.map(Arc::new) });
            }
            let Some((folder, beside)) = next else { break };
            let names = self.namer.folder(&folder[skipped..folder.len() - 1]);
            let node = Some(Arc::new(Node::folder(folder)));
            self.entries.push_back(Entry { name: names.own, node });
            let master = names.master.filter(|_| tree.masters.can_be_made());
            let (derived, error) = match beside {
                Beside::Nothing => ([None, None], None),
                Beside::FilesOf(Kind::Packed) => ([names.frames, None], None),
                Beside::FilesOf(Kind::Detector) => ([names.frames, master], None),
                Beside::Unreadable(error) => ([names.frames, master], Some(error)),
            };
            for name in derived.into_iter().flatten() {
                let id = format!("{}{name}", self.prefix);
                let node = error.clone().map(|error| Arc::new(Node::Unreadable { id, error }));
                self.entries.push_back(Entry { name, node });
            }
        }
        Ok(())
    }
}

async fn probe(tree: &Tree, folder: String) -> Result<Beside> {
    match Run::new(&folder) {
        Ok(run) if tree.shows_series => names::beside(kind_of(&tree.files, &run).await),
        _ => Ok(Beside::Nothing),
    }
}
