//! A cluster as a read-only file system, on FUSE. `docs/guide/mount.md` says what it promises.
//!
//! `names`, `inodes`, `read_ahead`, `neighbours`, `hdf5`, `form` and `message` decide, and do no I/O.
//! `tree`, `listing`, `series` and `reading` ask the cluster, and `kernel` and `state` speak FUSE.

mod cache;
mod error;
mod flights;
mod form;
mod hdf5;
mod inodes;
mod kernel;
mod listing;
mod lookups;
mod masters;
mod message;
mod metrics;
mod mount_point;
mod names;
mod neighbours;
mod node;
mod read_ahead;
mod reading;
mod rope;
mod series;
mod state;
mod tree;
mod views;
mod waiting;

use std::io;
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use chunkcast_client::{Client, Run};
use chunkcast_watch::Response;
use fuser::{Config, MountOption, Session, SessionACL};
use tokio::runtime::{Handle, Runtime};

use self::kernel::Kernel;
pub use self::masters::Exporter;
use self::mount_point::FILE_SYSTEM;
pub use self::mount_point::MountPoint;
use self::state::State;

/// So many threads copy bytes to the kernel, and as many verify them, if there are so many cores.
const MAX_THREADS: usize = 8;
const TRIM_EVERY: Duration = Duration::from_millis(100);
const LOOK_FOR_OPEN_FILES_EVERY: Duration = Duration::from_millis(100);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct Options {
    /// The run that the mount's root shows, if it does not show all.
    pub prefix: Option<Run>,
    /// Lends the client's key to every user of the machine.
    pub allows_others: bool,
    /// Whether a series also has an HDF5 file.
    pub shows_series: bool,
    /// Which of a detector's channels those files have, if it sent several.
    pub channel: Option<String>,
    /// Without it, no series has a master.
    pub exporter: Option<Exporter>,
    /// How long a read waits for a frame that has not come yet.
    pub wait: Duration,
    pub cache_bytes: u64,
}

/// A mounted folder. Programs that use it wait until [`Mount::run`] is called.
pub struct Mount {
    session: Session<Kernel>,
    state: Arc<State>,
    runtime: Runtime,
}

/// Ends a mount from another thread.
pub struct Stopper {
    point: MountPoint,
    state: Arc<State>,
    runtime: Handle,
}

impl Stopper {
    /// Waits while a stored HDF5 file is open, and tells `on_wait` of each. Without the mount, HDF5 would
    /// give zeros for the sources of its virtual datasets.
    pub fn wait_for_hdf5(&self, on_wait: impl Fn(&str)) {
        let mut next = 0;
        loop {
            let files = lock(&self.state.files);
            let unseen = files.iter().filter(|it| *it.0 >= next).min_by_key(|it| it.0);
            let Some((handle, file)) = unseen.map(|(at, it)| (*at, it.file.clone())) else {
                return;
            };
            drop(files);
            if self.runtime.block_on(self.state.reader.may_be_hdf5(&file)) {
                on_wait(file.name());
                while lock(&self.state.files).contains_key(&handle) {
                    std::thread::sleep(LOOK_FOR_OPEN_FILES_EVERY);
                }
            }
            next = handle + 1;
        }
    }

    /// Unmounts the folder, even if it is in use, unless Zarr may have read it. Returns whether it has.
    pub fn unmount(self) -> io::Result<bool> {
        let stays = self.state.has_served_zarr.load(Relaxed);
        if stays { Ok(false) } else { self.point.unmount().map(|()| true) }
    }
}

impl Mount {
    pub fn new(
        client: Client,
        point: MountPoint,
        options: &Options,
    ) -> io::Result<(Mount, Stopper)> {
        let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        let state = Arc::new(State::new(client, options));
        // Zarr may have opened an array in the dead mount, and reads its metadata only once.
        state.has_served_zarr.store(point.has_dead_mount, Relaxed);

        let mut config = Config::default();
        let name = || FILE_SYSTEM.to_owned();
        // It is not unmounted after a crash, since a mirror would take the empty folder for the truth.
        config.mount_options =
            vec![MountOption::RO, MountOption::FSName(name()), MountOption::Subtype(name())];
        config.acl = if options.allows_others { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(threads);
        let kernel = || Kernel { state: state.clone(), runtime: runtime.handle().clone() };
        let session = point.mount(|folder| Session::new(kernel(), folder, &config))?;
        let stopper = Stopper { point, state: state.clone(), runtime: runtime.handle().clone() };
        Ok((Mount { session, state, runtime }, stopper))
    }

    /// Serves `/metrics` and `/live` until the process ends.
    pub fn serve_metrics(&self, listener: TcpListener) -> io::Result<()> {
        let state = self.state.clone();
        let respond = move |path: &str| match path {
            "/metrics" => {
                let mut sheet = state.counters.sheet();
                sheet.gauge("mount_cache_bytes", "Bytes in the cache", state.reader.cache.bytes());
                sheet.gauge("mount_nodes", "Names that the kernel knows", state.nodes() as u64);
                sheet.gauge("mount_open_files", "Open files", lock(&state.files).len() as u64);
                sheet.finish()
            }
            "/live" => Response::verdict(None),
            _ => Response::not_found("/metrics or /live"),
        };
        let serve = || chunkcast_watch::serve(listener, respond);
        std::thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
    }

    /// Answers the kernel until the folder is unmounted and its last file is closed.
    pub fn run(self) -> io::Result<()> {
        let (state, kernel) = (Arc::downgrade(&self.state), self.session.notifier());
        std::thread::Builder::new().name("trim".into()).spawn(move || {
            while state.upgrade().map(|it| it.trim(&kernel)).is_some() {
                std::thread::sleep(TRIM_EVERY);
            }
        })?;
        let ended = self.session.run();
        self.runtime.shutdown_background();
        ended
    }
}
