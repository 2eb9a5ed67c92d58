//! The names that the kernel knows, and lookups that use them before they ask the cluster.
//!
//! The kernel sends one lookup of a new name at a time, and no signal reaches the callers behind it. So a
//! lookup that is slow gives [`Node::Undecided`], and each caller then waits by itself in `stat` or `open`.
//! Once the name is decided those say `ESTALE`, for which the kernel walks the path once more.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use tokio::time::timeout;

use crate::inodes::{Inodes, Place, ROOT, low_half_for_file};
use crate::lock;
use crate::names::{Answer, Meaning, meaning};
use crate::node::{Node, identity_of_folder, identity_of_unreadable};
use crate::tree::{RUN_TRUSTED_FOR, Tree};
use crate::waiting::Complaints;

const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
/// A folder's `stat` waits no longer for its time.
const TIME_PATIENCE: Duration = Duration::from_secs(1);
/// A file's name and size never change, so for this long only its run is asked about.
const FILE_KNOWN_FOR: Duration = Duration::from_secs(10);
/// A frame shows in its series' shape within twice this time.
const SHAPE_TRUSTED_FOR: Duration = Duration::from_millis(250);
/// The walk after an `ESTALE` is the last, so for this long a name is not left undecided again.
const WALK_DUE_FOR: Duration = Duration::from_secs(60);
const MAX_DECIDED_NAMES: usize = 4096;
const MAX_THREADS: usize = 1024;

/// What a thread has last done with the file of a growing series.
#[derive(Clone)]
enum Use {
    /// `cp` refuses a file that is another at `open` than it was at `stat`, so the thread finds it again.
    Found { id: String, node: Arc<Node>, at: Instant },
    /// HDF5 looks its name up again, which must not hold back the next opening.
    Opened,
}

pub struct Lookups {
    pub tree: Tree,
    pub inodes: Mutex<Inodes<Node>>,
    complaints: Arc<Complaints>,
    /// By folder and name, for the walk after an `ESTALE`.
    decided: Cache<String, (Instant, Arc<Node>)>,
    uses: Cache<u32, Use>,
}

impl Lookups {
    pub fn new(tree: Tree, complaints: Arc<Complaints>, prefix: String) -> Lookups {
        Lookups {
            tree,
            inodes: Mutex::new(Inodes::new(Node::folder(prefix))),
            complaints,
            decided: Cache::new(MAX_DECIDED_NAMES),
            uses: Cache::new(MAX_THREADS),
        }
    }

    pub fn node(&self, number: u64) -> Option<Arc<Node>> {
        lock(&self.inodes).get(number)
    }

    /// Counts a reference of the kernel's. Whatever is found is a sign of all the folders above it.
    pub fn remember(&self, parent: u64, name: &str, node: &Arc<Node>) -> u64 {
        let mut inodes = lock(&self.inodes);
        let place = Place { parent, name: name.into(), is_folder: node.prefix().is_some() };
        // It may have been found, or its time, since this node was made.
        let known = inodes.find(node.identity(), parent, name);
        let kept = known.filter(|it| matches!(**it, Node::Folder { .. }));
        if !matches!(**node, Node::Undecided { .. }) {
            confirm(&mut inodes, parent);
        }
        inodes.remember(node.identity(), kept.unwrap_or_else(|| node.clone()), place)
    }

    /// How long the kernel may take a name to stand for this node.
    pub fn trusted_for(&self, node: &Node) -> Duration {
        match node {
            Node::Folder { .. } | Node::Unreadable { .. } => RUN_TRUSTED_FOR,
            Node::File { file, asked_at } => self.tree.trust_left(file.id(), *asked_at),
            Node::Frames(it) | Node::Master { of: it, .. } if it.is_whole => SHAPE_TRUSTED_FOR,
            Node::Frames(_) | Node::Master { .. } | Node::Undecided { .. } => Duration::ZERO,
        }
    }

    /// `None` is a majority's word that nothing has this name.
    pub async fn look_up(
        &self,
        thread: u32,
        (parent, folder): (u64, &str),
        name: &str,
    ) -> Answer<Arc<Node>> {
        let id = format!("{folder}{name}");
        let prefix = match meaning(name) {
            Meaning::Folder(name) => format!("{folder}{name}/"),
            _ => format!("{id}/"),
        };
        let known = |identity| lock(&self.inodes).find(identity, parent, name);
        // A run keeps its name even when it is retired.
        let is_sure = |node: &Arc<Node>| match &**node {
            Node::Folder { .. } => true,
            Node::File { asked_at, .. } => {
                asked_at.elapsed() < FILE_KNOWN_FOR && !self.trusted_for(node).is_zero()
            }
            _ => false,
        };
        let mut candidates = [identity_of_folder(&prefix), low_half_for_file(&id)].into_iter();
        if let Some(node) = candidates.find_map(|it| known(it).filter(is_sure)) {
            return Ok(Some(node));
        }
        let last_use = self.uses.get(&thread);
        if let Some(Use::Found { id: found, node, at }) = &last_use
            && *found == id
            && at.elapsed() < SHAPE_TRUSTED_FOR
        {
            return Ok(Some(node.clone()));
        }
        let node = match self.decided.get(&id).filter(|it| it.0.elapsed() < WALK_DUE_FOR) {
            Some((at, node)) if at.elapsed() < SHAPE_TRUSTED_FOR => Some(node),
            Some(_) => self.wait_for(folder, name).await?,
            None => match timeout(LOOKUP_PATIENCE, self.tree.find(folder, name)).await {
                Ok(Ok(node)) => node.map(Arc::new),
                Ok(Err(error)) if !error.is_transient() => return Err(error),
                // A listing may have guessed at this name. Those who take every name must not hang on it.
                _ => known(identity_of_unreadable(&id))
                    .or_else(|| Some(Node::Undecided { prefix }.into())),
            },
        };
        if let Some(node) = node.clone().filter(|it| it.growing().is_some())
            && !matches!(last_use, Some(Use::Opened))
        {
            self.uses.insert(thread, Use::Found { id, node, at: Instant::now() });
        }
        Ok(node)
    }

    pub fn on_opened_growing(&self, thread: u32) {
        self.uses.insert(thread, Use::Opened);
    }

    pub fn on_closed_growing(&self, thread: u32) {
        self.uses.remove(&thread);
    }

    async fn wait_for(&self, folder: &str, name: &str) -> Answer<Arc<Node>> {
        let id = format!("{folder}{name}");
        Ok(self.complaints.wait_out(&id, || self.tree.find(folder, name)).await?.map(Arc::new))
    }

    /// Waits until the name of an undecided node stands for something, or for nothing.
    pub async fn decide(&self, number: u64) -> Answer<Arc<Node>> {
        let (folder, Place { parent, name, .. }) = {
            let inodes = lock(&self.inodes);
            let Some(place) = inodes.place(number) else { return Ok(None) };
            (inodes.get(place.parent), place.clone())
        };
        let Some(folder) = folder.as_deref().and_then(Node::prefix) else { return Ok(None) };
        let id = format!("{folder}{name}");
        let find = || async {
            // Another caller may have found a file in it.
            match self.node(number).filter(|it| matches!(**it, Node::Folder { .. })) {
                Some(node) => Ok(Some(node)),
                None => Ok(self.tree.find(folder, &name).await?.map(Arc::new)),
            }
        };
        let Some(node) = self.complaints.wait_out(&id, find).await? else { return Ok(None) };
        if node.prefix().is_some() {
            confirm(&mut lock(&self.inodes), number);
        } else {
            confirm(&mut lock(&self.inodes), parent);
            self.decided.insert(id, (Instant::now(), node.clone()));
        }
        Ok(Some(node))
    }

    /// A folder with the time of its last commit, or with the last time that is known.
    pub async fn with_time(&self, number: u64, folder: Arc<Node>) -> Arc<Node> {
        let prefix = folder.name();
        let Ok(Ok(time @ Some(_))) = timeout(TIME_PATIENCE, self.tree.last_commit(prefix)).await
        else {
            return folder;
        };
        let folder = Arc::new(Node::Folder { prefix: prefix.into(), time });
        lock(&self.inodes).replace(number, folder.clone());
        folder
    }
}

/// Makes folders of this node and of those above it.
fn confirm(inodes: &mut Inodes<Node>, mut number: u64) {
    while number != ROOT
        && let Some(Node::Undecided { prefix }) = inodes.get(number).as_deref()
    {
        inodes.replace(number, Node::folder(prefix.clone()).into());
        number = inodes.parent(number);
    }
}
