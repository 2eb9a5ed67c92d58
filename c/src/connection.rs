//! `chunkcast_client`.

use std::cell::Cell;
use std::ffi::{OsStr, OsString};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::panic::resume_unwind;
use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_client::{Client, ClusterFile, ConnectError, Transport};
use chunkcast_files::Files;
use tokio::runtime::{Builder, Runtime};

use crate::boundary::{Outcome, Status, Text, bad_input, given, guarded};
use crate::callbacks::Callbacks;
use crate::process::{Process, SignalsBlocked};

/// Each hashes 3 to 10 GB/s.
const MAX_DEFAULT_HASH_THREADS: usize = 8;
const MAX_HASH_THREADS: u32 = 256;

thread_local! {
    pub static IN_WRITERS_CALLBACK: Cell<bool> = const { Cell::new(false) };
}

/// `chunkcast_options`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Options {
    cluster: Text,
    key: Text,
    host: Text,
    timeout_ms: u32,
    rate_limit_mbit: u32,
    hash_threads: u32,
    fanout: u32,
    reserved: [u64; 8],
}

pub struct Connection {
    link: Arc<Link>,
    callback_thread: JoinHandle<()>,
}

/// What a client shares with the handles that are made from it.
pub struct Link {
    pub runtime: Runtime,
    pub files: Files,
    pub callbacks: Arc<Callbacks>,
    pub timeout: Duration,
    process: Process,
}

/// What is made from a client, and may outlive it.
pub struct Handle<T> {
    pub value: T,
    pub link: Arc<Link>,
}

impl<T> Handle<T> {
    pub fn new(link: &Arc<Link>, value: T) -> Box<Handle<T>> {
        Box::new(Handle { value, link: link.clone() })
    }

    pub fn usable<H: Deref<Target = Handle<T>>>(handle: Option<H>, name: &str) -> Outcome<H> {
        let handle = given(handle, name)?;
        handle.link.check_caller().map(|()| handle)
    }

    pub fn free(handle: Option<Box<Handle<T>>>) {
        let Some(handle) = handle.map(ManuallyDrop::new) else { return };
        guarded(|| handle.link.check_caller().map(|()| drop(ManuallyDrop::into_inner(handle))));
    }
}

impl Link {
    /// A call would never end in a forked child, which has none of the threads, or on a thread that it
    /// waits for.
    fn check_caller(&self) -> Outcome {
        if self.process != Process::current() {
            return Err(bad_input("a client does not survive fork; connect in each process"));
        }
        if IN_WRITERS_CALLBACK.get() {
            return Err(bad_input(
                "a writer's callback cannot call the library; use another thread",
            ));
        }
        Ok(())
    }

    /// The one way in which a call waits for a future. It runs on the client's own threads: the
    /// caller's may have lost its thread-locals, as in `atexit`, and would pass its signal mask on
    /// to any thread that the future starts.
    pub fn wait<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        type Task<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;
        let (mut output, (ended, has_ended)) = (None, mpsc::channel());
        let task: Task<'_> = Box::pin(async { output = Some(future.await) });
        // SAFETY: what the task borrows outlasts it. Its handle is ready only once it has been
        // dropped, and this call waits for that. The runtime cannot stop while `self` is borrowed.
        let task =
            self.runtime.spawn(unsafe { std::mem::transmute::<Task<'_>, Task<'static>>(task) });
        self.runtime.spawn(async move { ended.send(task.await) });
        if let Err(error) = has_ended.recv().expect("the runtime outlasts the call") {
            resume_unwind(error.into_panic());
        }
        output.expect("the task has ended")
    }

    pub fn of(client: Option<&Connection>) -> Outcome<&Arc<Link>> {
        let link = &given(client, "client")?.link;
        link.check_caller().map(|()| link)
    }
}

fn or_variable(text: Text, variable: &str) -> Option<OsString> {
    let given =
        text.bytes().filter(|bytes| !bytes.is_empty()).map(|bytes| OsStr::from_bytes(bytes).into());
    given.or_else(|| std::env::var_os(variable)).filter(|value| !value.is_empty())
}

impl Options {
    fn for_client(&self) -> chunkcast_client::Options {
        let usual = chunkcast_client::Options::default();
        let set = |value: u32| (value > 0).then_some(u64::from(value));
        chunkcast_client::Options {
            key: or_variable(self.key, "CHUNKCAST_KEY").map(Into::into),
            place: or_variable(self.host, "CHUNKCAST_HOST").map(|it| it.to_string_lossy().into()),
            timeout: set(self.timeout_ms).map_or(usual.timeout, Duration::from_millis),
            rate_limit_bits: set(self.rate_limit_mbit).map(|mbit| mbit * 1_000_000),
            transport: if self.fanout > 0 { Transport::Fanout } else { usual.transport },
            ..usual
        }
    }

    fn hash_threads(&self) -> Outcome<usize> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        match self.hash_threads {
            0 => Ok(cores.min(MAX_DEFAULT_HASH_THREADS)),
            threads @ ..=MAX_HASH_THREADS => Ok(threads as usize),
            _ => Err(bad_input(format_args!("set `hash_threads` to {MAX_HASH_THREADS} or less"))),
        }
    }
}

impl Connection {
    fn new(options: Options) -> Outcome<Connection> {
        if options.reserved != [0; 8] {
            return Err(bad_input("`reserved` is not zero; zero the options before setting any"));
        }
        let path = or_variable(options.cluster, "CHUNKCAST_CLUSTER")
            .ok_or_else(|| bad_input("which cluster? Set `cluster` or CHUNKCAST_CLUSTER"))?;
        let (file, threads) =
            (ClusterFile::load(path).map_err(bad_input)?, options.hash_threads()?);
        let options = options.for_client();
        let timeout = options.timeout;

        let _signals = SignalsBlocked::new();
        let files = Files::new(Client::connect(&file, options)?);
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(threads).thread_name("chunkcast").enable_time();
        let runtime = runtime.build().map_err(ConnectError::from)?;
        let callbacks = Arc::new(Callbacks::default());
        let process = Process::current();
        let link =
            Arc::new(Link { runtime, files, callbacks: callbacks.clone(), timeout, process });
        let thread =
            thread::Builder::new().name("callbacks".into()).spawn(move || callbacks.serve());
        Ok(Connection { link, callback_thread: thread.map_err(ConnectError::from)? })
    }

    fn check_may_wait(&self) -> Outcome {
        self.link.check_caller()?;
        match thread::current().id() == self.callback_thread.thread().id() {
            true => Err(bad_input(
                "a callback cannot wait for callbacks; call this from another thread",
            )),
            false => Ok(()),
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_connect(
    options: Option<&Options>,
    client: Option<&mut MaybeUninit<Box<Connection>>>,
) -> Status {
    guarded(|| {
        let options = options.copied().unwrap_or_default();
        given(client, "client")?.write(Box::new(Connection::new(options)?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_wait(client: Option<&Connection>) -> Status {
    guarded(|| {
        let client = given(client, "client")?;
        client.check_may_wait().map(|()| client.link.callbacks.wait())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn chunkcast_close(client: *mut Connection) -> Status {
    guarded(|| {
        // SAFETY: it is NULL or from `chunkcast_connect`. Callbacks may still be using it.
        let Some(shared) = (unsafe { client.as_ref() }) else { return Ok(()) };
        shared.check_may_wait()?;
        shared.link.callbacks.close();
        shared.link.callbacks.wait();
        // SAFETY: the last callback has returned, and the header allows no other user.
        let Connection { link, callback_thread } = *unsafe { Box::from_raw(client) };
        // It runs nothing that can panic.
        let _ = callback_thread.join();
        drop(link);
        Ok(())
    })
}
