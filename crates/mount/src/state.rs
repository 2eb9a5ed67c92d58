//! What the mount keeps for the kernel: attributes, open files and open folders.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use chunkcast_client::{Client, ErrorKind, Run};
use chunkcast_files::Files;
use chunkcast_files::folding::list_records;
use fuser::{Errno, FileAttr, FileType, Generation, INodeNo, Notifier, ReplyDirectoryPlus};

use crate::cache::Cache;
use crate::error::{Error, Result};
use crate::inodes::{Surplus, identity, usual_number};
use crate::listing::{Entry, OpenFolder};
use crate::lookups::Lookups;
use crate::metrics::Counters;
use crate::node::Node;
use crate::reading::{Content, OpenFile, Reader};
use crate::tree::Tree;
use crate::waiting::{Complaints, Waiters};
use crate::{Options, lock};

/// A file's attributes never change.
const ATTRIBUTES_HOLD_FOR: Duration = Duration::from_secs(3600);
/// Beyond so many nodes, of about 400 bytes each, listings add none and the kernel is asked to drop some.
const MAX_NODES: usize = 200_000;
const NODES_PER_PRUNE: usize = 4096;
/// Programs size their reads by this.
const BLOCK_BYTES: u32 = 128 << 10;

pub struct Handle {
    pub file: Arc<OpenFile>,
    /// The thread that has opened it, if it is of a growing series.
    pub growing_for: Option<u32>,
}

pub struct State {
    pub lookups: Lookups,
    pub reader: Arc<Reader>,
    pub counters: Arc<Counters>,
    pub waiters: Waiters,
    complaints: Arc<Complaints>,
    pub files: Mutex<HashMap<u64, Handle>>,
    pub folders: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<OpenFolder>>>>,
    last_handle: AtomicU64,
    /// Counts the calls that met a retired run or a revoked key.
    pub refusals: AtomicU64,
    pub has_served_zarr: AtomicBool,
    /// Whatever has no time of a commit has this.
    mounted_at: SystemTime,
    owner: (u32, u32),
}

/// For a node that a lookup or a listing gives. A folder's `stat` asks for its time.
pub fn attributes_hold_for(node: &Node) -> Duration {
    if node.prefix().is_some() { Duration::ZERO } else { ATTRIBUTES_HOLD_FOR }
}

impl State {
    pub fn new(client: Client, options: &Options) -> State {
        let (counters, complaints) = (Arc::<Counters>::default(), Arc::<Complaints>::default());
        let (cache, files) = (Cache::new(options.cache_bytes), Files::new(client));
        let reader =
            Reader::new(cache, counters.clone(), complaints.clone(), files.clone(), options.wait);
        let prefix = options.prefix.as_ref().map_or("", Run::prefix).into();
        State {
            lookups: Lookups::new(Tree::new(files, options), complaints.clone(), prefix),
            reader: Arc::new(reader),
            counters,
            waiters: Waiters::default(),
            complaints,
            files: Mutex::default(),
            folders: Mutex::default(),
            last_handle: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
            has_served_zarr: AtomicBool::new(false),
            mounted_at: SystemTime::now(),
            owner: (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw()),
        }
    }

    pub fn nodes(&self) -> usize {
        lock(&self.lookups.inodes).count()
    }

    pub fn next_handle(&self) -> u64 {
        self.last_handle.fetch_add(1, Relaxed)
    }

    /// Has the kernel drop names, if it knows too many. This waits for the requests in their folders.
    pub fn trim(&self, kernel: &Notifier) {
        self.reader.cache.drop_old_bookmarks();
        if self.nodes() < MAX_NODES {
            return;
        }
        let surplus = lock(&self.lookups.inodes).surplus(MAX_NODES / 2);
        for some in surplus.chunks(NODES_PER_PRUNE) {
            // Since Linux 6.18 the kernel can spare what is in use.
            if kernel.prune(&Vec::from_iter(some.iter().map(|it| INodeNo(it.number)))).is_err() {
                for Surplus { place, .. } in some.iter().filter(|it| !it.was_entered) {
                    // The kernel may have dropped the name meanwhile.
                    let _ = kernel.inval_entry(INodeNo(place.parent), OsStr::new(&*place.name));
                }
            }
        }
    }

    /// No error becomes `ENOENT`, which a mirror takes for leave to delete, and a listing for its end.
    pub fn fail(&self, error: Error, name: &str) -> Errno {
        let Error { kind, why, .. } = error.about(name);
        self.counters.errors.fetch_add(1, Relaxed);
        if matches!(kind, ErrorKind::Retired | ErrorKind::Denied) {
            self.refusals.fetch_add(1, Relaxed);
        }
        self.complaints.log(why);
        if kind == ErrorKind::Denied { Errno::EACCES } else { Errno::EIO }
    }

    pub fn attributes(&self, number: u64, node: &Node) -> FileAttr {
        let time = node.time().map_or(self.mounted_at, Into::into);
        let (kind, perm) = match node.prefix() {
            Some(_) => (FileType::Directory, 0o755),
            None => (FileType::RegularFile, 0o644),
        };
        FileAttr {
            ino: INodeNo(number),
            size: node.size(),
            blocks: node.size().div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm,
            nlink: 1,
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: BLOCK_BYTES,
            flags: 0,
        }
    }

    /// `None` if the node's version can no longer be made.
    pub async fn content(&self, node: &Node) -> Result<Option<Content>> {
        let tree @ Tree { files, views, masters, .. } = &self.lookups.tree;
        if let Node::Unreadable { error, .. } = node {
            return Err(error.clone());
        }
        let once = || async {
            Ok(match node {
                Node::Folder { .. } | Node::Undecided { .. } | Node::Unreadable { .. } => None,
                Node::File { file, asked_at } => {
                    tree.check(file.id(), *asked_at).await?;
                    Some(Content::File(files.ranges(file.clone()).await?.into()))
                }
                Node::Frames(version) => views.of(version).await?.map(Content::Frames),
                Node::Master { of, identity, .. } => {
                    let master = masters.of(of).await?;
                    (master.identity == *identity).then_some(Content::Memory(master.bytes))
                }
            })
        };
        self.complaints.wait_out(node.name(), once).await
    }

    /// Returns whether the reply is full.
    pub fn add(
        &self,
        reply: &mut ReplyDirectoryPlus,
        parent: u64,
        next: u64,
        Entry { name, node }: &Entry,
    ) -> bool {
        match node {
            // Only this node lets a name that is a guess pass `stat`.
            Some(node) if matches!(**node, Node::Unreadable { .. }) || self.nodes() < MAX_NODES => {
                let number = self.lookups.remember(parent, name, node);
                let is_full = reply.add_with_ttls(
                    next,
                    name,
                    &attributes_hold_for(node),
                    &self.lookups.trusted_for(node),
                    &self.attributes(number, node),
                    Generation(0),
                );
                if is_full {
                    lock(&self.lookups.inodes).forget(number, 1);
                }
                is_full
            }
            Some(node) => {
                let FileAttr { ino, kind, .. } =
                    self.attributes(usual_number(node.identity()), node);
                reply.add_without_attr(ino, next, kind, name)
            }
            None => {
                let number = usual_number(identity("name", name, &parent.to_le_bytes()));
                reply.add_without_attr(INodeNo(number), next, FileType::RegularFile, name)
            }
        }
    }

    /// A mirror may take a name whose `stat` fails for one that its filter leaves out. So a listing that
    /// a retirement or a revocation has overtaken fails at its end.
    pub async fn go_to(&self, folder: &mut OpenFolder, offset: u64) -> Result<()> {
        let tree = &self.lookups.tree;
        folder.go_to(tree, offset).await?;
        if folder.entries().is_empty() && self.refusals.load(Relaxed) != folder.refusals_before {
            list_records(&tree.files, (&folder.prefix, "/"), "", 1).await?;
        }
        Ok(())
    }
}
