//! A cluster as a read-only file system, on FUSE. `docs/guide/mount.md` says what it promises.
//!
//! `names`, `inodes`, `read_ahead`, `neighbours`, `hdf5`, `form` and `message` decide, and do no I/O.
//! `tree`, `listing`, `series` and `reading` ask the cluster, and `kernel` alone speaks FUSE.

mod cache;
mod error;
mod form;
mod hdf5;
mod inodes;
mod kernel;
mod listing;
mod masters;
mod message;
mod metrics;
mod names;
mod neighbours;
mod read_ahead;
mod reading;
mod rope;
mod series;
mod tree;
mod views;

use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{Client, Run};
use chunkcast_files::Files;
use chunkcast_watch::Response;
use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use tokio::runtime::Runtime;

use self::cache::Cache;
use self::kernel::{Kernel, State};
pub use self::masters::Exporter;
use self::metrics::Counters;
use self::reading::Reader;
use self::tree::Tree;

/// So many threads copy bytes to the kernel, and as many verify them, if there are so many cores.
const MAX_THREADS: usize = 8;
const TRIM_EVERY: Duration = Duration::from_millis(100);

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

/// Takes the mount away from its folder at once, even if it is in use.
pub struct Unmounter(SessionUnmounter);

impl Unmounter {
    pub fn unmount(mut self) -> io::Result<()> {
        self.0.unmount()
    }
}

impl Mount {
    /// Every request has the client's timeout.
    pub fn new(client: Client, folder: &Path, options: &Options) -> io::Result<Mount> {
        let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        let (cache, counters) = (Cache::new(options.cache_bytes), Arc::<Counters>::default());
        let files = Files::new(client);
        let reader = Reader::new(cache, counters.clone(), files.clone(), options.wait);
        let prefix = options.prefix.as_ref().map_or("", Run::prefix).into();
        let tree = Tree::new(files, options);
        let state = Arc::new(State::new(tree, reader, counters, prefix));

        let mut config = Config::default();
        let name = || "chunkcast".to_owned();
        // It is not unmounted after a crash, since a mirror would take the empty folder for the truth.
        config.mount_options =
            vec![MountOption::RO, MountOption::FSName(name()), MountOption::Subtype(name())];
        config.acl = if options.allows_others { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(threads);
        let kernel = Kernel { state: state.clone(), runtime: runtime.handle().clone() };
        Ok(Mount { session: Session::new(kernel, folder, &config)?, state, runtime })
    }

    pub fn unmounter(&mut self) -> Unmounter {
        Unmounter(self.session.unmount_callable())
    }

    /// Serves `/metrics` and `/live` until the process ends.
    pub fn serve_metrics(&self, listener: TcpListener) -> io::Result<()> {
        let state = self.state.clone();
        let respond = move |path: &str| match path {
            "/metrics" => {
                let mut sheet = state.counters.sheet();
                sheet.gauge("mount_cache_bytes", "Bytes in the cache", state.reader.cache.bytes());
                sheet.gauge("mount_nodes", "Names that the kernel knows", state.nodes() as u64);
                sheet.gauge("mount_open_files", "Open files", state.open_files() as u64);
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
