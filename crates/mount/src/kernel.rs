//! The kernel's requests. Each is answered on its own thread if it needs no wait, and else by a task.

use std::ffi::OsStr;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{
    AccessFlags, Errno, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyOpen, Request, RequestId,
};
use futures_util::FutureExt;
use tokio::runtime::Handle as Runtime;

use crate::error::Result;
use crate::listing::OpenFolder;
use crate::lock;
use crate::names::is_of_zarr;
use crate::node::Node;
use crate::reading::{Content, OpenFile};
use crate::state::{Handle, State, attributes_hold_for};
use crate::tree::RUN_TRUSTED_FOR;
use crate::waiting::Caller;

/// With larger frames, the kernel's read-ahead would fetch the next frame for a reader that jumps.
const MAX_CACHED_FRAME_BYTES: u64 = 64 << 10;
/// The offsets of `.` and `..`.
const DOTS: u64 = 2;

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
    pub runtime: Runtime,
}

struct Call {
    state: Arc<State>,
    caller: Caller,
}

type Outcome<T> = std::result::Result<T, Errno>;

impl Call {
    async fn run<T>(&self, name: &str, work: impl Future<Output = Result<T>>) -> Outcome<T> {
        let outcome = self.state.waiters.unless_ended(self.caller, work).await;
        outcome.ok_or(Errno::EINTR)?.map_err(|error| self.state.fail(error, name))
    }

    /// After `ESTALE`, the kernel looks the name up again.
    fn node(&self, number: INodeNo) -> Outcome<Arc<Node>> {
        self.state.lookups.node(number.0).ok_or(Errno::ESTALE)
    }

    /// The same, once the node is known to be what the kernel takes it for.
    async fn decided(&self, number: INodeNo) -> Outcome<Arc<Node>> {
        let node = self.node(number)?;
        let Node::Undecided { prefix } = &*node else { return Ok(node) };
        let name = &prefix[..prefix.len() - 1];
        let node = self.run(name, self.state.lookups.decide(number.0)).await?;
        Some(node.ok_or(Errno::ENOENT)?).filter(|it| it.prefix().is_some()).ok_or(Errno::ESTALE)
    }

    async fn look_up(&self, parent: INodeNo, name: &str) -> Outcome<Arc<Node>> {
        let folder = self.node(parent)?;
        let folder = folder.prefix().ok_or(Errno::ESTALE)?;
        let found = self.state.lookups.look_up(self.caller.thread, (parent.0, folder), name);
        self.run(&format!("{folder}{name}"), found).await?.ok_or(Errno::ENOENT)
    }

    async fn open(&self, number: INodeNo) -> Outcome<(FileHandle, FopenFlags)> {
        let (state, node) = (&self.state, self.node(number)?);
        let content = self.run(node.name(), state.content(&node)).await?.ok_or(Errno::ESTALE)?;
        let (handle, flags) = (state.next_handle(), caching(&content) | FopenFlags::FOPEN_NOFLUSH);
        if is_of_zarr(node.name()) {
            state.has_served_zarr.store(true, Relaxed);
        }
        let growing_for = node.growing().map(|_| self.caller.thread);
        growing_for.inspect(|&thread| state.lookups.on_opened_growing(thread));
        let file = Arc::new(OpenFile::new(node.identity(), content));
        lock(&state.files).insert(handle, Handle { file, growing_for });
        Ok((FileHandle(handle), flags))
    }
}

impl Kernel {
    fn answer<F>(&self, request: &Request, answer: impl FnOnce(Call) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let caller = Caller { request: request.request_id().0, thread: request.pid() };
        let _within = self.runtime.enter();
        let mut answer = Box::pin(answer(Call { state: self.state.clone(), caller }));
        if answer.as_mut().now_or_never().is_none() {
            self.runtime.spawn(answer);
        }
    }

    fn count(&self) -> &Kernel {
        self.state.counters.requests.fetch_add(1, Relaxed);
        self
    }
}

impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let needed = InitFlags::FUSE_DO_READDIRPLUS | InitFlags::FUSE_PARALLEL_DIROPS;
        config.add_capabilities(needed).map_err(|_| io::Error::other("Linux is older than 4.7"))?;
        // Before Linux 6.6, a file that is not cached has no shared maps.
        let _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        // No signal reaches a read that the kernel makes in the background.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_READ | InitFlags::FUSE_ASYNC_DIO);
        config.remove_capabilities(InitFlags::FUSE_READDIRPLUS_AUTO);
        Ok(())
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Outcome<()> {
        self.state.waiters.interrupt(request.0).then_some(()).ok_or(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        // Every ID is UTF-8.
        let Some(name) = name.to_str().map(String::from) else { return reply.error(Errno::ENOENT) };
        self.count().answer(request, |call| async move {
            match call.look_up(parent, &name).await {
                Ok(node) => {
                    let lookups = &call.state.lookups;
                    let number = lookups.remember(parent.0, &name, &node);
                    reply.entry_with_ttls(
                        &attributes_hold_for(&node),
                        &lookups.trusted_for(&node),
                        &call.state.attributes(number, &node),
                        Generation(0),
                    );
                }
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        lock(&self.state.lookups.inodes).forget(number.0, lookups);
    }

    fn getattr(&self, request: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.answer(request, |call| async move {
            let node = match call.decided(number).await {
                Ok(node) => node,
                Err(errno) => return reply.error(errno),
            };
            let (hold_for, node) = match node.prefix() {
                Some(_) => (RUN_TRUSTED_FOR, call.state.lookups.with_time(number.0, node).await),
                None => (attributes_hold_for(&node), node),
            };
            reply.attr(&hold_for, &call.state.attributes(number.0, &node));
        });
    }

    fn access(&self, request: &Request, number: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        self.answer(request, |call| async move {
            // `chdir` asks this.
            if mask == AccessFlags::X_OK {
                lock(&call.state.lookups.inodes).enter(number.0);
            }
            match call.decided(number).await {
                Ok(_) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn open(&self, request: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.count().answer(request, |call| async move {
            match call.open(number).await {
                Ok((handle, flags)) => reply.opened(handle, flags),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let file = lock(&self.state.files).get(&handle.0).map(|it| it.file.clone());
        let Some(file) = file else { return reply.error(Errno::EBADF) };
        self.count().answer(request, |call| async move {
            let range = offset..offset.saturating_add(size.into());
            let read = call.state.reader.read(call.caller.thread, &file, range);
            match call.run(file.name(), read).await {
                Ok(rope) => reply.data_vectored(&rope.slices()),
                Err(errno) => reply.error(errno),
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
        let closed = lock(&self.state.files).remove(&handle.0);
        if let Some(thread) = closed.and_then(|it| it.growing_for) {
            self.state.lookups.on_closed_growing(thread);
        }
        reply.ok();
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.answer(request, |call| async move {
            let node = match call.decided(number).await {
                Ok(node) => node,
                Err(errno) => return reply.error(errno),
            };
            let Some(prefix) = node.prefix() else { return reply.error(Errno::ESTALE) };
            let (state, handle) = (&call.state, call.state.next_handle());
            let folder = OpenFolder::new(prefix.into(), state.refusals.load(Relaxed));
            lock(&state.folders).insert(handle, Arc::new(folder.into()));
            reply.opened(FileHandle(handle), FopenFlags::empty());
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let folder = lock(&self.state.folders).get(&handle.0).cloned();
        let Some(folder) = folder else { return reply.error(Errno::EBADF) };
        self.count().answer(request, |call| async move {
            let (state, mut folder) = (&call.state, folder.lock().await);
            let name = folder.prefix.clone();
            let page = state.go_to(&mut folder, offset.saturating_sub(DOTS));
            if let Err(errno) = call.run(&name, page).await {
                return reply.error(errno);
            }
            let parent = INodeNo(lock(&state.lookups.inodes).parent(number.0));
            for (next, name, it) in [(1, ".", number), (DOTS, "..", parent)] {
                if offset < next {
                    reply.add_without_attr(it, next, FileType::Directory, name);
                }
            }
            let mut entries = (offset.max(DOTS).saturating_add(1)..).zip(folder.entries());
            entries.any(|(next, entry)| state.add(&mut reply, number.0, next, entry));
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
