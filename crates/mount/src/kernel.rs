//! The kernel's requests. Each is answered on its own thread if it needs no wait, and else by a task.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use chunkcast_client::ErrorKind;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Notifier, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};
use futures_util::FutureExt;
use tokio::runtime::Handle;

use crate::error::{Error, Result, persist};
use crate::inodes::{Inodes, Place, identity, usual_number};
use crate::listing::{Entry, OpenFolder};
use crate::masters;
use crate::metrics::Counters;
use crate::reading::{Content, OpenFile, Reader};
use crate::tree::{Node, Tree};

/// A node's attributes never change.
const ATTRIBUTES_HOLD_FOR: Duration = Duration::from_secs(3600);
/// Beyond so many nodes, of about 400 bytes each, listings add none and the kernel is asked to drop some.
const MAX_NODES: usize = 200_000;
const MAX_BACKGROUND_READS: u16 = 256;
/// Programs size their reads by this.
const BLOCK_BYTES: u32 = 128 << 10;
/// With larger frames, the kernel's read-ahead would fetch the next frame for a reader that jumps.
const MAX_CACHED_FRAME_BYTES: u64 = 64 << 10;
const LOG_ERRORS_EVERY: Duration = Duration::from_millis(100);
const LOG_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// The offsets of `.` and `..`.
const DOTS: u64 = 2;

pub struct State {
    pub tree: Tree,
    pub reader: Arc<Reader>,
    pub counters: Arc<Counters>,
    inodes: Mutex<Inodes<Node>>,
    files: Mutex<HashMap<u64, Arc<OpenFile>>>,
    folders: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<OpenFolder>>>>,
    last_handle: AtomicU64,
    logged: Mutex<Option<(Instant, String)>>,
    /// Folders have this time, and so have files from before commits had one.
    mounted_at: SystemTime,
    owner: (u32, u32),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl State {
    pub fn new(tree: Tree, reader: Reader, counters: Arc<Counters>, prefix: String) -> State {
        State {
            tree,
            reader: Arc::new(reader),
            counters,
            inodes: Mutex::new(Inodes::new(Node::Folder(prefix))),
            files: Mutex::default(),
            folders: Mutex::default(),
            last_handle: AtomicU64::new(0),
            logged: Mutex::default(),
            mounted_at: SystemTime::now(),
            owner: (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw()),
        }
    }

    pub fn nodes(&self) -> usize {
        lock(&self.inodes).count()
    }

    pub fn open_files(&self) -> usize {
        lock(&self.files).len()
    }

    /// Has the kernel drop names, if it knows too many. This waits for the requests in their folders.
    pub fn trim(&self, kernel: &Notifier) {
        if self.nodes() >= MAX_NODES {
            let surplus = lock(&self.inodes).surplus(MAX_NODES / 2);
            for Place { parent, name, .. } in surplus {
                // The kernel may have dropped the name meanwhile.
                let _ = kernel.inval_entry(INodeNo(parent), OsStr::new(&*name));
            }
        }
    }

    /// No error becomes `ENOENT`, which a mirror takes for leave to delete, and a listing for its end.
    fn fail(&self, Error { kind, why }: Error) -> Errno {
        self.counters.errors.fetch_add(1, Relaxed);
        let mut logged = lock(&self.logged);
        let pause = |last: &str| if last == why { LOG_AGAIN_AFTER } else { LOG_ERRORS_EVERY };
        if logged.as_ref().is_none_or(|(at, last)| at.elapsed() > pause(last)) {
            tracing::warn!("{why}");
            *logged = Some((Instant::now(), why));
        }
        if kind == ErrorKind::Denied { Errno::EACCES } else { Errno::EIO }
    }

    fn node(&self, number: INodeNo) -> Option<Arc<Node>> {
        lock(&self.inodes).get(number.0)
    }

    fn remember(&self, parent: INodeNo, name: &str, node: &Arc<Node>) -> FileAttr {
        let is_folder = matches!(**node, Node::Folder(_));
        let place = Place { parent: parent.0, name: name.into(), is_folder };
        let number = lock(&self.inodes).remember(node.identity(), node.clone(), place);
        self.attributes(number, node)
    }

    fn attributes(&self, number: u64, node: &Node) -> FileAttr {
        let time = node.time().map_or(self.mounted_at, Into::into);
        let (kind, perm) = match node {
            Node::Folder(_) => (FileType::Directory, 0o755),
            _ => (FileType::RegularFile, 0o644),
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
    async fn content(&self, node: &Node) -> Result<Option<Content>> {
        let Tree { files, views, masters, .. } = &self.tree;
        Ok(match node {
            Node::Folder(_) => None,
            Node::File(file) => {
                self.tree.check(file.id()).await?;
                let ranges = || async { Ok(files.ranges(file.clone()).await?) };
                Some(Content::File(persist(self.tree.timeout(), ranges).await?.into()))
            }
            Node::Frames(version) => {
                persist(self.tree.timeout(), || views.of(version)).await?.map(Content::Frames)
            }
            Node::Master { of, identity, .. } => {
                let master = persist(masters::PATIENCE, || masters.of(of)).await?;
                (master.identity == *identity).then_some(Content::Memory(master.bytes))
            }
        })
    }

    /// Returns whether the reply is full.
    fn add(
        &self,
        reply: &mut ReplyDirectoryPlus,
        parent: INodeNo,
        next: u64,
        entry: &Entry,
    ) -> bool {
        let Entry { name, node, is_in_doubt } = entry;
        match node {
            Some(node) if *is_in_doubt || self.nodes() < MAX_NODES => {
                let attributes = self.remember(parent, name, node);
                let trust = if *is_in_doubt { Duration::ZERO } else { node.trusted_for() };
                let is_full = reply.add_with_ttls(
                    next,
                    name,
                    &ATTRIBUTES_HOLD_FOR,
                    &trust,
                    &attributes,
                    Generation(0),
                );
                if is_full {
                    lock(&self.inodes).forget(attributes.ino.0, 1);
                }
                is_full
            }
            Some(node) => {
                let FileAttr { ino, kind, .. } =
                    self.attributes(usual_number(node.identity()), node);
                reply.add_without_attr(ino, next, kind, name)
            }
            None => {
                let number = usual_number(identity("name", name, &parent.0.to_le_bytes()));
                reply.add_without_attr(INodeNo(number), next, FileType::RegularFile, name)
            }
        }
    }
}

/// In the page cache, a frame that is missing would fail its neighbours, and one to come would delay them.
fn caching(content: &Content) -> FopenFlags {
    match content {
        Content::Frames(view)
            if !view.version.is_whole
                || view.version.size > view.layout.chunks() * MAX_CACHED_FRAME_BYTES =>
        {
            FopenFlags::FOPEN_DIRECT_IO
        }
        _ => FopenFlags::FOPEN_KEEP_CACHE,
    }
}

pub struct Kernel {
    pub state: Arc<State>,
    pub runtime: Handle,
}

impl Kernel {
    fn answer<F: Future<Output = ()> + Send + 'static>(
        &self,
        answer: impl FnOnce(Arc<State>) -> F,
    ) {
        self.state.counters.requests.fetch_add(1, Relaxed);
        let _within = self.runtime.enter();
        let mut answer = Box::pin(answer(self.state.clone()));
        if answer.as_mut().now_or_never().is_none() {
            self.runtime.spawn(answer);
        }
    }
}

impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let needed = InitFlags::FUSE_DO_READDIRPLUS | InitFlags::FUSE_PARALLEL_DIROPS;
        config.add_capabilities(needed).map_err(|_| io::Error::other("Linux is older than 4.7"))?;
        config.remove_capabilities(InitFlags::FUSE_READDIRPLUS_AUTO);
        config.set_max_background(MAX_BACKGROUND_READS).expect("it is not 0");
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        // Every ID is UTF-8.
        let Some(name) = name.to_str().map(String::from) else { return reply.error(Errno::ENOENT) };
        self.answer(|state| async move {
            let folder = state.node(parent);
            let Some(Node::Folder(prefix)) = folder.as_deref() else {
                return reply.error(Errno::ESTALE);
            };
            match state.tree.find(prefix, &name).await {
                Ok(Some(node)) => {
                    let (attributes, trust) =
                        (state.remember(parent, &name, &node), node.trusted_for());
                    reply.entry_with_ttls(&ATTRIBUTES_HOLD_FOR, &trust, &attributes, Generation(0));
                }
                Ok(None) => reply.error(Errno::ENOENT),
                Err(error) => reply.error(state.fail(error.about(format_args!("{prefix}{name}")))),
            }
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        lock(&self.state.inodes).forget(number.0, lookups);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.state.node(number) {
            Some(node) => reply.attr(&ATTRIBUTES_HOLD_FOR, &self.state.attributes(number.0, &node)),
            None => reply.error(Errno::ESTALE),
        }
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let Some(node) = self.state.node(number) else { return reply.error(Errno::ESTALE) };
        self.answer(|state| async move {
            match state.content(&node).await {
                Ok(Some(content)) => {
                    let flags = caching(&content) | FopenFlags::FOPEN_NOFLUSH;
                    let handle = state.last_handle.fetch_add(1, Relaxed);
                    let file = Arc::new(OpenFile::new(node.identity(), content));
                    lock(&state.files).insert(handle, file);
                    reply.opened(FileHandle(handle), flags);
                }
                // The kernel then looks the name up again.
                Ok(None) => reply.error(Errno::ESTALE),
                Err(error) => reply.error(state.fail(error.about(node.name()))),
            }
        });
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let file = lock(&self.state.files).get(&handle.0).cloned();
        let Some(file) = file else { return reply.error(Errno::EBADF) };
        self.answer(|state| async move {
            match state.reader.read(&file, offset..offset.saturating_add(size.into())).await {
                Ok(rope) => reply.data_vectored(&rope.slices()),
                Err(error) => {
                    let node = state.node(number);
                    reply.error(state.fail(error.about(node.as_deref().map_or("", Node::name))));
                }
            }
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        lock(&self.state.files).remove(&handle.0);
        reply.ok();
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let node = self.state.node(number);
        let Some(Node::Folder(prefix)) = node.as_deref() else { return reply.error(Errno::ESTALE) };
        let handle = self.state.last_handle.fetch_add(1, Relaxed);
        lock(&self.state.folders).insert(handle, Arc::new(OpenFolder::new(prefix.clone()).into()));
        reply.opened(FileHandle(handle), FopenFlags::empty());
    }

    fn readdirplus(
        &self,
        _: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let folder = lock(&self.state.folders).get(&handle.0).cloned();
        let Some(folder) = folder else { return reply.error(Errno::EBADF) };
        self.answer(|state| async move {
            let mut folder = folder.lock().await;
            let entries = match folder.from(&state.tree, offset.saturating_sub(DOTS)).await {
                Ok(entries) => entries,
                Err(error) => {
                    let node = state.node(number);
                    let error = error.about(node.as_deref().map_or("", Node::name));
                    return reply.error(state.fail(error));
                }
            };
            let parent = INodeNo(lock(&state.inodes).parent(number.0));
            for (next, name, it) in [(1, ".", number), (DOTS, "..", parent)] {
                if offset < next {
                    reply.add_without_attr(it, next, FileType::Directory, name);
                }
            }
            let mut entries = (offset.max(DOTS).saturating_add(1)..).zip(entries);
            entries.any(|(next, entry)| state.add(&mut reply, number, next, entry));
            reply.ok();
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        lock(&self.state.folders).remove(&handle.0);
        reply.ok();
    }
}
