//! The process around the core: its folder, sockets and threads.
//!
//! One thread runs the core, a few run the store's jobs, and one starts and stops the voter as seats
//! come and go. The calling thread touches no disk, so it can always stop.

mod address;
mod cookies;
mod file;
mod generation;
mod guard;
mod locks;
mod monitor;
mod mounts;
mod note;
mod opening;
mod private_file;
mod restrictions;
mod seat;
mod stamp;

use std::collections::BTreeSet;
use std::io;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use chunkcast_disk::{Disk, OpenFolder, RealDisk};
use chunkcast_net::{
    ClusterFile, ClusterFileError, Credential, Driver, Endpoint, EndpointConfig, Handle, NetError,
    STREAMS_MAX, keys,
};
use chunkcast_store::{
    Failure, Job, Neighbours, OpenError, Recovered, Store, StoreConfig, VoterSpace, Workers,
};
use chunkcast_voter::Genesis;
use chunkcast_wire::{
    Addr, ClusterId, ClusterMap, DiskClass, Doubting, Founding, Role, SeatId, ServerId, Site,
    VoterState,
};

pub use self::file::ServerFile;
use self::guard::{Guard, Port};
use self::monitor::Monitored;
use self::mounts::Mounts;
use self::note::NotePlace;
use self::restrictions::{Format, SharedRestrictions};
use self::seat::{SeatHost, SharedVoterState};
use crate::core::{HUNG_AFTER, founding_of};
use crate::{JobDone, ServerConfig, ServerCore, ServerEffect};

/// Within the data folder.
pub const CHUNKS_FOLDER: &str = "chunks";
pub const VOTER_FOLDER: &str = "voter";

/// A store keeps up to 256 segments open for writing, 64 for reading and 128 files of its index. A
/// voter has up to two tables.
const FILES_PER_FOLDER: usize = 512;

/// A voter whose disk was full or failing is opened again this often.
const RETRY_VOTER_EVERY: Duration = Duration::from_secs(1);
/// A server that starts or stops waits this long for its voter, and then goes on without it.
const WAIT_FOR_VOTER: Duration = Duration::from_secs(3);
/// A server that stops waits this long for its disks. To leave sooner is as safe as to be killed.
const WAIT_FOR_DISKS_AT_STOP: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("the server file {}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("the cluster file does not list {0}; to add it, set `listen` and `rack` in its file")]
    Unlisted(ServerId),
    #[error("others cannot reach {0}; set `listen` to an address of this machine and a fixed port")]
    Unreachable(Addr),
    #[error("the key is for {key:?}, not for {server}; use that server's own key")]
    WrongKey { server: ServerId, key: Role },
    #[error("{} has been used; `init` is only for a new cluster, so just start the server", .0.display())]
    NotNew(PathBuf),
    #[error("{} and {} belong to different foundings of the cluster; take one of them out", .0.display(), .1.display())]
    MixedFoundings(PathBuf, PathBuf),
    #[error("cannot use the folder {}: {error}", path.display())]
    Folder { path: PathBuf, error: io::Error },
    #[error("the log remembers a disk at {}, and none seems to be mounted there; mount it", folder.display())]
    NotMounted {
        folder: PathBuf,
        /// The next start would wait for the mount, and not end in the same way.
        is_noted: bool,
    },
    #[error("{} is on the root file system; mount its disk, or set `system_disk = true` in the server's file if it has none", .0.display())]
    OnSystemDisk(PathBuf),
    #[error("cannot serve metrics on {0}: {1}; set `metrics` to a free port of this machine")]
    Metrics(std::net::SocketAddr, io::Error),
    #[error("cannot start a thread: {0}; raise the limit on processes")]
    Thread(io::Error),
    #[error(transparent)]
    Unsupported(#[from] chunkcast_wire::UnsupportedVersion),
    #[error(transparent)]
    Cluster(#[from] ClusterFileError),
    #[error(transparent)]
    UnknownHost(#[from] chunkcast_net::UnknownHost),
    #[error(transparent)]
    Key(#[from] keys::KeyError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("the voter's log is still in {}; move that folder to {}, or unset voter_data", from.display(), to.display())]
    VoterNotMoved { from: PathBuf, to: PathBuf },
    #[error(transparent)]
    Store(#[from] OpenError),
    #[error(transparent)]
    Voter(#[from] chunkcast_voter::OpenError),
}

impl ServerError {
    fn io_error(&self) -> Option<&io::Error> {
        match self {
            ServerError::Folder { error, .. }
            | ServerError::Store(OpenError::Io(error))
            | ServerError::Voter(chunkcast_voter::OpenError::Io(error)) => Some(error),
            _ => None,
        }
    }

    fn is_permission_denied(&self) -> bool {
        self.io_error().is_some_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
    }

    fn is_shortage(&self) -> bool {
        self.io_error().is_some_and(chunkcast_disk::is_shortage)
    }
}

type OpenDisk = dyn Fn(&Path) -> io::Result<Arc<dyn Disk>> + Send + Sync;
type Opened = ((Store, Recovered), Option<Site>);

/// What the thread that keeps the seat waits for.
enum Event {
    /// The core repeats it, so while the flag says that one is waiting, no other is sent.
    TakeSeat(SeatId, ClusterMap, Arc<AtomicBool>),
    LeaveSeatBelow(SeatId),
    StopVoterBelow(SeatId),
    FoundSuccessor {
        map: ClusterMap,
        from_table: bool,
        doubting: Doubting,
    },
    VoterFailed(SeatId, String),
    Stop,
}

/// What the calling thread of [`run`] waits for.
enum Phase {
    Started(Running),
    Ending(Result<(), ServerError>),
}

struct Running {
    core: Handle<JobDone>,
    metrics: Option<TcpListener>,
    events: mpsc::Sender<Event>,
    /// Each closes when its thread has ended.
    seat_ended: mpsc::Receiver<()>,
    core_ended: mpsc::Receiver<()>,
}

impl Running {
    fn stop(self) {
        drop(self.events.send(Event::Stop));
        let _ = self.seat_ended.recv_timeout(WAIT_FOR_VOTER);
        self.core.stop();
        let deadline = Instant::now() + WAIT_FOR_DISKS_AT_STOP;
        let hangs = |ended: &mpsc::Receiver<()>| {
            let left = deadline.saturating_duration_since(Instant::now());
            ended.recv_timeout(left) == Err(RecvTimeoutError::Timeout)
        };
        if [self.seat_ended, self.core_ended].iter().any(hangs) {
            tracing::error!("stopping without a disk that does not answer");
            // The kernel keeps the process, and all that it has open, until that disk answers.
            if let Some(listener) = self.metrics {
                let _ = rustix::net::shutdown(listener, rustix::net::Shutdown::Both);
            }
        }
    }
}

/// Prepares a server for the founding of a new cluster. Only the founding voters need it.
///
/// This is a step of its own because an empty folder may also be a lost disk, and a server that
/// took that for a founding would vote as if it had promised nothing.
pub fn init(file: &ServerFile) -> Result<(), ServerError> {
    let cluster = ClusterFile::load(&file.cluster)?.resolved()?;
    let wrong = |problem| ClusterFileError::Wrong { path: file.cluster.clone(), problem };
    cluster.check().map_err(wrong)?;
    let mounts = Mounts::of(file, cluster.id).with_system_disk(file.may_use_system_disk(&cluster));
    if let Some(bare) = file.data_folders().find(|it| mounts.needs_a_disk(&it.join(CHUNKS_FOLDER)))
    {
        return Err(ServerError::OnSystemDisk(bare.clone()));
    }
    let Some(seat) = cluster.seed_map().seats.into_iter().find(|it| it.server == file.id) else {
        return Ok(());
    };
    if exists(&file.data.join(CHUNKS_FOLDER))? {
        return Err(ServerError::NotNew(file.data.clone()));
    }
    let path = voter_folder(file)?;
    let disk = RealDisk::open(&path).map_err(|error| ServerError::Folder { path, error })?;
    let ClusterFile { id, multicast, servers, voters, .. } = cluster;
    let genesis = Genesis { cluster: id, multicast, servers, voters };
    Ok(chunkcast_voter::found(&disk, &genesis, seat.id)?)
}

/// Runs a server until `stop` gives a message. `open_disk` opens a folder, usually as a
/// [`RealDisk`]. Threads that wait for a disk are left behind, so the process should then end.
pub fn run(
    file: &ServerFile,
    open_disk: impl Fn(&Path) -> io::Result<Arc<dyn Disk>> + Send + Sync + 'static,
    stop: mpsc::Receiver<()>,
) -> Result<(), ServerError> {
    abort_on_panic();
    let (phases, phase) = mpsc::channel();
    let (file, starter) = (file.clone(), phases.clone());
    spawn("start", move || {
        let started = start(&file, Arc::new(open_disk), &starter);
        drop(starter.send(started.map_or_else(|error| Phase::Ending(Err(error)), Phase::Started)));
    })?;
    spawn("stop", move || {
        if stop.recv().is_ok() {
            drop(phases.send(Phase::Ending(Ok(()))));
        }
    })?;
    let mut running = None;
    loop {
        match phase.recv().expect("the core's thread reports its end") {
            Phase::Started(started) => running = Some(started),
            Phase::Ending(result) => {
                running.into_iter().for_each(Running::stop);
                return result;
            }
        }
    }
}

fn start(
    file: &ServerFile,
    open_disk: Arc<OpenDisk>,
    phases: &mpsc::Sender<Phase>,
) -> Result<Running, ServerError> {
    let cluster = ClusterFile::load(&file.cluster)?;
    let location = file.location(&cluster)?;
    let role = Role::Server(file.id);
    let credential =
        Credential::load(file.key.clone().unwrap_or_else(|| keys::path(&cluster.keys, role)))?;
    if credential.role() != role {
        return Err(ServerError::WrongKey { server: file.id, key: credential.role() });
    }
    // The supervisor tries again each second, and opening the disks is not cheap.
    address::check(location.addr)?;
    let (open_files, streams_max) = share_descriptors(file);
    chunkcast_disk::limit_files_of_each_table(open_files / 4);
    let voter_space = VoterSpace::default();
    let stores = open_stores(file, &cluster, &voter_space, open_files, &open_disk)?;
    let opened =
        (0..).zip(file.data_folders()).zip(&stores).filter_map(|((disk, folder), store)| {
            let ((_, found), _) = store.as_ref()?;
            let is_old = founding_of(found).is_some() && found.catalogue.position.is_none();
            Some((disk, folder.clone(), if is_old { Format::First } else { Format::Present }))
        });
    let opened = opened.collect();
    let own = credential.clone();
    let restrictions = SharedRestrictions::open(opened, own.verifier(), move |it| own.heed(it))?;
    let sites = stores.iter().map(|it| it.as_ref()?.1).collect();
    let stores = Vec::from_iter(stores.into_iter().map(|it| Some(it?.0)));
    let bound_to = stores.iter().flatten().filter_map(|(_, disk)| founding_of(disk)).max();
    let is_new = bound_to.is_none();
    let hard_disks = stores.iter().flatten().filter(|(_, it)| it.class == DiskClass::Hard).count();
    let (stores, recovered) = stores.into_iter().map(Option::unzip).unzip();
    let (listen, rack) = (Some(location.addr), Some(location.rack));
    let config = EndpointConfig { listen, datagrams: true, place: None, rack };
    let endpoint = Endpoint::bind(&cluster, &credential, config)?.with_streams_max(streams_max);

    let (events, inbox) = mpsc::channel();
    // Until its folder has been read, nobody may conclude that it has no seat.
    let state = SharedVoterState::default();
    state.set(VoterState::Failed);
    let host = SeatHost {
        cluster: cluster.clone(),
        credential: credential.clone(),
        location,
        folder: file.voter_folder(),
        parent: OnceLock::new(),
        streams_max,
        space: if file.voter_data.is_none() { voter_space } else { VoterSpace::default() },
        open_disk,
        events: events.clone(),
        trust_disk: file.trust_disk,
        note: NotePlace::new(file.note_folder(), cluster.id, file.id),
        vmclock: file.vmclock.clone().unwrap_or(generation::USUAL_DEVICE.into()),
        seat: None,
        lowest_seat: bound_to.map_or(SeatId(0), Founding::lowest_seat),
        is_unread: false,
        owes_a_stop: false,
        unfounded: None,
        voter: None,
        state: state.clone(),
        restrictions: restrictions.clone(),
    };
    let seat_ended = host_seat(file.clone(), host, inbox, phases.clone())?;
    warn_of_slips(file, &cluster, is_new && state.get() == VoterState::Absent);

    let config = file.config(location, credential.verifier(), endpoint.socket_bytes(), hard_disks);
    let config = ServerConfig { sites, ..config };
    let (assembler, now) = (chunkcast_store::assembler(), chunkcast_net::now());
    let core = ServerCore::new(config, cluster.named_map(), recovered, assembler, now);
    let driver = Driver::new(endpoint);
    let handle = driver.handle();
    let metrics = file.metrics.map(monitor::bind).transpose()?;
    let (metrics, listener) = metrics.unzip();
    let core = Monitored::start(file, listener, core, driver.handle(), state)?;
    let core = Guard::new(core, (file.id, Port::Server), credential.clone(), restrictions);
    let core_ended = serve(file, driver, core, stores, events.clone(), phases.clone())?;
    let phases = phases.clone();
    spawn("address", move || {
        drop(phases.send(Phase::Ending(Err(address::await_loss(location.addr).into()))));
    })?;
    tracing::info!(server = %file.id, addr = %location.addr, "serving");
    Ok(Running { core: handle, metrics, events, seat_ended, core_ended })
}

/// Starts the one thread that looks at the voter's folder, and waits a little for the voter to run.
fn host_seat(
    file: ServerFile,
    mut host: SeatHost,
    inbox: mpsc::Receiver<Event>,
    phases: mpsc::Sender<Phase>,
) -> Result<mpsc::Receiver<()>, ServerError> {
    let (report, resumed) = mpsc::sync_channel(0);
    let ended = spawn_watched("seat", move || {
        let checked = wait_for_voters_disk(&file, host.cluster.id);
        let checked = checked.and_then(|()| voter_folder(&file)).map(|folder| {
            make_private(&folder);
            make_private(&folder.with_file_name(seat::REMOVED_FOLDER));
            let outcome = host.resume();
            host.report(outcome);
        });
        let is_in_order = checked.is_ok();
        if let Err(mpsc::SendError(late @ Err(_))) = report.send(checked) {
            drop(phases.send(Phase::Ending(late)));
        }
        if is_in_order {
            keep_seat(&mut host, &inbox);
            host.hand_over();
            host.halt();
        }
    })?;
    resumed.recv_timeout(WAIT_FOR_VOTER).unwrap_or_else(|_| {
        tracing::warn!("the voter is slow to open its folder; the server goes on meanwhile");
        Ok(())
    })?;
    Ok(ended)
}

/// Raises the limit on open files, and sets aside what the folders need of it. The server's port and
/// the voter's each get half of the rest. Returns the share of one folder, and that of one port.
fn share_descriptors(file: &ServerFile) -> (usize, usize) {
    let folders = file.more_data.len() + 2;
    let for_files = FILES_PER_FOLDER * folders;
    let wanted = for_files + 2 * STREAMS_MAX;
    let limit = chunkcast_sys::allow_open_files(wanted as u64).min(wanted as u64) as usize;
    let for_files = for_files.min(limit * 3 / 4);
    let streams_max = (limit - for_files) / 2;
    if limit < wanted {
        tracing::warn!(
            "the limit of {limit} open files leaves each port {streams_max} streams; raise it to \
             {wanted}, as with LimitNOFILE"
        );
    }
    (for_files / folders, streams_max)
}

/// A disk that is not mounted yet would pass for one with no seat, until the next start.
fn wait_for_voters_disk(file: &ServerFile, cluster: ClusterId) -> Result<(), ServerError> {
    if file.voter_data.is_none() {
        return Ok(());
    }
    let (mounts, folder) = (Mounts::of_voter(file, cluster), file.voter_folder());
    mounts.wait_if_absent(&folder)?;
    mounts.remember(&[folder])
}

/// A log that `voter_data` has left behind would look like a lost disk, and cost the server its seat.
fn voter_folder(file: &ServerFile) -> Result<PathBuf, ServerError> {
    let (usual, configured) = (file.data.join(VOTER_FOLDER), file.voter_folder());
    // A first disk that has failed or hangs is no reason to stop a voter that has its own.
    match exists(&configured) {
        Ok(false) if usual.is_dir() => {
            Err(ServerError::VoterNotMoved { from: usual, to: configured })
        }
        Err(error) if usual.is_dir() => Err(error),
        _ => Ok(configured),
    }
}

/// A disk that hangs, is not mounted or cannot be read is left out, so long as another opens. A mistake
/// in the configuration is never taken for that: it would start the rebuilding of a whole disk.
fn open_stores(
    file: &ServerFile,
    cluster: &ClusterFile,
    voter_space: &VoterSpace,
    open_files: usize,
    open_disk: &Arc<OpenDisk>,
) -> Result<Vec<Option<Opened>>, ServerError> {
    let mounts = Mounts::of(file, cluster.id).with_system_disk(file.may_use_system_disk(cluster));
    let opener = |(folder, neighbours): (&PathBuf, Neighbours)| {
        let mounts = mounts.clone();
        let (path, open_disk) = (folder.join(CHUNKS_FOLDER), open_disk.clone());
        let mut config = StoreConfig { open_files, neighbours, ..file.store_config(cluster) };
        if *folder == file.data {
            config.voter_space = voter_space.clone();
        }
        (config.pulse.clone(), move || {
            let was_overruled = mounts.wait_for(&path)?;
            make_private(&path);
            let disk = locks::outwait_ended_holder(&path, || open_disk(&path));
            let disk = disk.map_err(|error| ServerError::Folder { path: path.clone(), error })?;
            let neighbours = config.neighbours.clone();
            let (store, recovered) = Store::open(disk, config)?;
            let about = path
                .metadata()
                .map_err(|error| ServerError::Folder { path: path.clone(), error })?;
            neighbours.set_file_system(about.dev());
            let site = mounts.site_of_opened(&path, recovered.identity.session > 0, was_overruled);
            Ok(((store, recovered), site))
        })
    };
    let folders = || file.data_folders();
    let openers = folders().zip(Neighbours::of(folders().count())).map(opener);
    let opened = opening::open_side_by_side(openers.collect(), HUNG_AFTER)?;
    let (mut stores, mut trouble) = (Vec::new(), None);
    for (folder, opened) in folders().zip(opened) {
        let hung = || ServerError::Folder { path: folder.clone(), error: stopped_answering() };
        match opened.unwrap_or_else(|| Err(hung())) {
            Ok(store) => stores.push(Some(store)),
            Err(error) if is_failed_disk(&error) => {
                tracing::error!(folder = %folder.display(), "{error}");
                stores.push(None);
                trouble = Some(error);
            }
            Err(error) => return Err(error),
        }
    }
    check_one_lineage(file, &stores)?;
    let opened = folders().zip(&stores).filter(|(_, store)| store.is_some());
    mounts.remember(&Vec::from_iter(opened.map(|(folder, _)| folder.join(CHUNKS_FOLDER))))?;
    trouble.filter(|_| stores.iter().all(Option::is_none)).map_or(Ok(stores), Err)
}

fn stopped_answering() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "its disk does not answer, or is not mounted")
}

/// A server answers to one log, which must not get to decide about another log's disk.
fn check_one_lineage(file: &ServerFile, stores: &[Option<Opened>]) -> Result<(), ServerError> {
    let disks = file.data_folders().zip(stores);
    let bound: Vec<_> =
        disks.filter_map(|(path, it)| Some((path, founding_of(&it.as_ref()?.0.1)?))).collect();
    let Some(&(path, newest)) = bound.iter().max_by_key(|(_, founding)| founding) else {
        return Ok(());
    };
    match bound.iter().find(|&&(_, founding)| !newest.continues(Some(founding))) {
        Some(&(other, _)) => Err(ServerError::MixedFoundings(path.clone(), other.clone())),
        None => Ok(()),
    }
}

fn is_failed_disk(error: &ServerError) -> bool {
    use io::ErrorKind::{PermissionDenied, ResourceBusy};
    match error {
        _ if error.is_shortage() => false,
        ServerError::Folder { error, .. } => {
            !matches!(error.kind(), PermissionDenied | ResourceBusy)
        }
        ServerError::Store(error) => matches!(error, OpenError::Damaged(_) | OpenError::Io(_)),
        _ => false,
    }
}

fn serve(
    file: &ServerFile,
    driver: Driver<JobDone>,
    core: Guard<Monitored>,
    stores: Vec<Option<Store>>,
    events: mpsc::Sender<Event>,
    phases: mpsc::Sender<Phase>,
) -> Result<mpsc::Receiver<()>, ServerError> {
    let start = |store| {
        let handle = driver.handle();
        Workers::spawn(store, move |tag, result| {
            handle.send(JobDone { tag, result });
        })
    };
    let workers = stores.into_iter().map(|store| store.map(start).transpose());
    let workers = workers.collect::<io::Result<Vec<_>>>().map_err(ServerError::Thread)?;
    let folders = Vec::from_iter(file.data_folders().cloned());
    spawn_watched("server", move || {
        let is_waiting = Arc::new(AtomicBool::new(false));
        let tell = |event| drop(events.send(event));
        let (handle, mut refused) = (driver.handle(), BTreeSet::new());
        let mut on_effect = |effect, jobs: &mut [Vec<_>]| match effect {
            ServerEffect::Job { tag, disk, job: Job::Measure } if refused.contains(&disk) => {
                let why = "the log remembers a mount that is missing".into();
                handle.send(JobDone { tag, result: Err(Failure::Failed(why)) });
            }
            ServerEffect::Job { tag, disk, job } => jobs[usize::from(disk)].push((tag, job)),
            ServerEffect::TakeSeat { .. } if is_waiting.swap(true, Relaxed) => {}
            ServerEffect::TakeSeat { seat, map } => {
                tell(Event::TakeSeat(seat, map, is_waiting.clone()))
            }
            ServerEffect::FoundSuccessor { map, from_table, doubting } => {
                tell(Event::FoundSuccessor { map, from_table, doubting })
            }
            ServerEffect::StopVoterBelow(seat) => tell(Event::StopVoterBelow(seat)),
            ServerEffect::LeaveSeatBelow(seat) => tell(Event::LeaveSeatBelow(seat)),
            ServerEffect::Unsupported(why) => drop(phases.send(Phase::Ending(Err(why.into())))),
            ServerEffect::NotMounted { disk, earlier } => {
                let Some(folder) = folders.get(usize::from(disk)).cloned() else { return };
                let noted = mounts::note_refusal(&folder.join(CHUNKS_FOLDER), &earlier);
                refused.insert(disk);
                match noted {
                    // The next start would be refused too, and the other disks would never serve.
                    Err(error) if refused.len() < workers.iter().flatten().count() => {
                        tracing::error!("{error}");
                    }
                    noted => {
                        let error = ServerError::NotMounted { folder, is_noted: noted.is_ok() };
                        drop(phases.send(Phase::Ending(Err(error))));
                    }
                }
            }
        };
        let mut jobs = vec![Vec::new(); workers.len()];
        let result = driver.run_in_batches(core, |effects| {
            effects.for_each(|effect| on_effect(effect, &mut jobs));
            for (jobs, workers) in jobs.iter_mut().zip(&workers).filter(|it| !it.0.is_empty()) {
                let workers = workers.as_ref().expect("the core knows which disks opened");
                workers.submit_all(jobs.drain(..));
            }
        });
        drop(phases.send(Phase::Ending(result.map(drop).map_err(ServerError::Net))));
        // Side by side, so that a disk that hangs keeps no other locked.
        std::thread::scope(|scope| {
            for workers in workers {
                drop(std::thread::Builder::new().spawn_scoped(scope, || drop(workers)));
            }
        });
    })
}

/// Returns when the server is to stop. Trouble with the seat never stops it: it stores chunks all
/// the same, and the leader gives the seat to another.
fn keep_seat(host: &mut SeatHost, inbox: &mpsc::Receiver<Event>) {
    let mut retry_at = Instant::now() + RETRY_VOTER_EVERY;
    loop {
        let event = match host.is_stalled() {
            true => inbox.recv_timeout(retry_at.saturating_duration_since(Instant::now())).ok(),
            false => inbox.recv().ok(),
        };
        match event {
            Some(Event::Stop) => return,
            Some(Event::FoundSuccessor { map, from_table, doubting }) => {
                let founded = host.succeed(map, from_table, doubting);
                host.report(founded);
            }
            Some(Event::StopVoterBelow(seat)) => host.stop_below(seat),
            Some(Event::TakeSeat(seat, map, is_waiting)) => {
                let taken = host.take(seat, &map);
                is_waiting.store(false, Relaxed);
                host.report(taken);
            }
            Some(Event::LeaveSeatBelow(seat)) if host.may_hold_seat_below(seat) => {
                tracing::info!("the log has removed this server's seat");
                let left = host.leave();
                host.report(left);
            }
            Some(Event::VoterFailed(seat, reason)) if host.seat == Some(seat) => {
                tracing::error!("the voter has stopped, and will be tried again: {reason}");
                host.on_voter_failed();
                retry_at = Instant::now() + RETRY_VOTER_EVERY;
            }
            Some(_) => {}
            None if host.owes_a_stop => {
                host.stop_below(host.lowest_seat);
                retry_at = Instant::now() + RETRY_VOTER_EVERY;
            }
            None => {
                let resumed = host.resume();
                host.report(resumed);
                retry_at = Instant::now() + RETRY_VOTER_EVERY;
            }
        }
    }
}

/// New folders are private from the start. One that cannot be opened is reported where it is needed.
fn make_private(path: &Path) {
    if let Ok(folder) = OpenFolder::open(path)
        && let Err(error) = folder.make_private()
    {
        let path = path.display();
        tracing::warn!(
            "other accounts may be able to read {path}: {error}; run `chmod -R go= {path}`"
        );
    }
}

/// Unlike [`Path::exists`], this does not take a folder that may not be entered for an absent one.
fn exists(path: &Path) -> Result<bool, ServerError> {
    path.try_exists().map_err(|error| ServerError::Folder { path: path.into(), error })
}

/// Two slips of a cluster's first day that would otherwise look like a broken network.
fn warn_of_slips(file: &ServerFile, cluster: &ClusterFile, is_blank: bool) {
    if is_blank && cluster.voters.contains(&file.id) {
        tracing::warn!(
            "this founding voter has an empty folder. If its disk was replaced, all is well. If the \
             cluster is new and has never stored anything, stop the server, move {} aside, run \
             `chunkcast init`, and start it again",
            file.data.display()
        );
    }
    if let Some(why) = cluster.unknown_hosts().next() {
        tracing::warn!(
            count = cluster.unknown_hosts().count(),
            "some host names are not known: {why}"
        );
    }
    if let Some((to, mtu)) = cluster.narrow_route() {
        tracing::error!(
            "the route to {} takes packets of {mtu} bytes, not {}, so large writes will stall. Raise \
             the MTU of every port on the way, or set mtu = {mtu} in cluster.toml everywhere",
            to.ip(),
            cluster.mtu
        );
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>, ServerError> {
    std::thread::Builder::new().name(name.into()).spawn(work).map_err(ServerError::Thread)
}

/// The channel closes when `work` has ended, and has dropped all that it owns.
fn spawn_watched(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> Result<mpsc::Receiver<()>, ServerError> {
    let (running, ended) = mpsc::channel();
    spawn(name, move || {
        work();
        drop(running);
    })?;
    Ok(ended)
}

/// The cluster copes with a dead server far better than with one that has lost a thread.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
