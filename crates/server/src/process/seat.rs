//! Running a voter inside the server's process, for as long as the server has a seat.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use chunkcast_disk::{Disk, OpenFolder, is_shortage, is_unreadable};
use chunkcast_net::{ClusterFile, Credential, Driver, Endpoint, EndpointConfig, Handle, Relieved};
use chunkcast_store::VoterSpace;
use chunkcast_voter::{
    BootNote, OpenError, VoterConfig, VoterCore, VoterEffect, VoterInput, WORKERS, Work,
    YIELDING_WORKERS, has_damaged_table, holds_up_commits, is_damage,
};
use chunkcast_wire::timeouts::HAND_OVER_AT_STOP;
use chunkcast_wire::{ClusterMap, Doubting, Location, SeatId, StoppedVoter, VoterState};

use super::generation::{Generation, Watched};
use super::guard::{Guard, Port};
use super::locks::outwait_ended_holder;
use super::note::NotePlace;
use super::restrictions::SharedRestrictions;
use super::stamp::StampedNote;
use super::{Event, OpenDisk, ServerError, VOTER_FOLDER, exists, spawn};

/// Beside the voter's folder: that of the seat which was left last.
pub const REMOVED_FOLDER: &str = "voter.removed";

/// The voter's folder and, while it runs, its threads. The server reaches its own voter over the
/// network like any other, so neither one's load or failure stalls the other.
pub struct SeatHost {
    pub cluster: ClusterFile,
    pub credential: Credential,
    pub location: Location,
    pub folder: PathBuf,
    /// What `folder` lay in at the start. One that is mounted there later may hold another seat.
    pub parent: OnceLock<OpenFolder>,
    pub streams_max: usize,
    /// Read by the chunk store on the same disk, if there is one.
    pub space: VoterSpace,
    pub open_disk: Arc<OpenDisk>,
    pub events: mpsc::Sender<Event>,
    pub trust_disk: bool,
    pub note: NotePlace,
    pub vmclock: PathBuf,
    pub seat: Option<SeatId>,
    /// The server has promised to obey no log that has lower seats, so it runs no such voter.
    pub lowest_seat: SeatId,
    /// A shortage has kept the folder from being read, so it may hold any seat.
    pub is_unread: bool,
    /// A shortage has kept [`Self::stop_below`] from reading the folder, and a promise waits for that.
    pub owes_a_stop: bool,
    /// The first map and the doubts of a successor that could not be founded yet, as on a full disk.
    pub unfounded: Option<(ClusterMap, Doubting)>,
    pub voter: Option<Voter>,
    pub state: SharedVoterState,
    pub restrictions: SharedRestrictions,
}

/// How the voter is, for the server's core.
#[derive(Clone, Default)]
pub struct SharedVoterState(Arc<Mutex<VoterNews>>);

#[derive(Default)]
pub struct VoterNews {
    state: VoterState,
    /// The answer to a [`SeatHost::stop_below`], until the core takes it.
    pub stopped: Option<(SeatId, StoppedVoter)>,
}

impl SharedVoterState {
    pub fn lock(&self) -> MutexGuard<'_, VoterNews> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get(&self) -> VoterState {
        self.lock().state
    }

    pub fn set(&self, state: VoterState) {
        self.lock().state = state;
    }
}

pub struct Voter {
    handle: Handle<VoterInput>,
    threads: Vec<JoinHandle<()>>,
}

/// The folder that the voter's own lies in, or will.
fn open_parent(folder: &Path) -> io::Result<OpenFolder> {
    let parent = folder.parent().expect("the voter's folder lies in a data folder");
    if !parent.is_dir() {
        fs::create_dir_all(parent)?;
    }
    OpenFolder::open(parent)
}

/// Whether the folder's contents are lost, as opposed to out of reach for want of room or a lock.
fn is_damaged(error: &ServerError) -> bool {
    matches!(error, ServerError::Voter(OpenError::Damaged(_)))
        || error.io_error().is_some_and(|it| is_damage(it) || is_unreadable(it))
}

impl SeatHost {
    /// Starts the voter, if the folder holds a seat and it is not running.
    pub fn resume(&mut self) -> Result<(), ServerError> {
        if let Some((map, doubting)) = &self.unfounded {
            chunkcast_voter::succeed(&*self.open()?, self.cluster.id, map, doubting)?;
            self.unfounded = None;
        }
        let resumed = self.start_if_seated();
        self.is_unread = self.seat.is_none() && resumed.as_ref().is_err_and(|it| it.is_shortage());
        resumed
    }

    fn start_if_seated(&mut self) -> Result<(), ServerError> {
        // It is held from now on, even if there is no seat yet. An error shows where it is needed.
        drop(self.parent());
        if self.voter.is_some() || !exists(&self.folder)? {
            return Ok(());
        }
        let disk = self.open()?;
        self.seat = chunkcast_voter::seat_on(&*disk)?.or(self.seat);
        if let Some(seat) = self.seat.filter(|&it| it >= self.lowest_seat) {
            self.voter = Some(self.start(disk, seat)?);
            self.trust_disk = false;
        }
        Ok(())
    }

    /// Logs the outcome of starting or leaving a voter, and shows it in the server's vitals.
    pub fn report(&self, outcome: Result<(), ServerError>) {
        self.state.set(match outcome {
            Ok(()) if self.voter.is_some() => VoterState::Running,
            Ok(()) => VoterState::Absent,
            Err(error) if error.is_permission_denied() => {
                let folder = self.folder.display();
                tracing::error!(
                    "this server cannot vote: {error}. If another user ran `init`, give {folder} to \
                     this one with `chown -R`, and restart the server"
                );
                VoterState::Forbidden
            }
            Err(error) => {
                tracing::error!("this server cannot vote now: {error}");
                match error {
_ if is_damaged(&error) => VoterState::Damaged,
_ if error.is_shortage() => VoterState::InShortage,
_ => VoterState::Failed,
}
            }
        });
    }

    /// Whether there is a seat whose voter has failed or could not start.
    pub fn is_stalled(&self) -> bool {
        let is_unstarted = self.seat >= Some(self.lowest_seat) || self.unfounded.is_some();
        (is_unstarted || self.is_unread || self.owes_a_stop) && self.voter.is_none()
    }

    /// Whether the folder holds a lower seat, or one that is too damaged to tell.
    pub fn may_hold_seat_below(&self, seat: SeatId) -> bool {
        let held =
            self.seat.or(self.unfounded.as_ref().and_then(|it| Some(it.0.seats.first()?.id)));
        held.map_or(self.state.get() == VoterState::Damaged, |own| own < seat)
    }

    pub fn take(&mut self, seat: SeatId, map: &ClusterMap) -> Result<(), ServerError> {
        if self.is_unread {
            self.resume()?;
        }
        if self.seat >= Some(seat) {
            return Ok(());
        }
        self.leave()?;
        tracing::info!(seat = seat.0, "taking a seat on the log");
        chunkcast_voter::join(&*self.open()?, self.cluster.id, seat, map)?;
        self.resume()
    }

    /// Keeps the folder, since a successor may start from its table.
    pub fn stop_below(&mut self, seat: SeatId) {
        self.lowest_seat = self.lowest_seat.max(seat);
        let mut left = StoppedVoter::default();
        // A folder that has lost its seat may still have the only record of a run.
        let lacks_seat = self.seat.is_none() && exists(&self.folder).unwrap_or(true);
        let is_repeat = std::mem::take(&mut self.owes_a_stop);
        if self.may_hold_seat_below(seat) || self.is_unread || lacks_seat || is_repeat {
            self.halt();
            self.unfounded = None;
            let read = self.open().and_then(|disk| {
                chunkcast_voter::settle_table(&*disk).map_err(|error| OpenError::from(error).into())
            });
            self.owes_a_stop = read.as_ref().is_err_and(|it| it.is_shortage());
            self.report(read.map(|found| left = found));
        }
        if !self.owes_a_stop {
            self.state.lock().stopped = Some((seat, left));
        }
    }

    /// Becomes the first voter of a successor log.
    pub fn succeed(
        &mut self,
        map: ClusterMap,
        from_table: bool,
        doubting: Doubting,
    ) -> Result<(), ServerError> {
        tracing::warn!(from_table, "founding a successor log, on an admin's order");
        if from_table {
            self.halt();
            self.seat = None;
        } else {
            self.leave()?;
        }
        self.unfounded = Some((map, doubting));
        self.resume()
    }

    pub fn leave(&mut self) -> Result<(), ServerError> {
        self.halt();
        (self.seat, self.unfounded, self.owes_a_stop) = (None, None, false);
        self.space.set(0, 0);
        self.note.erase();
        if !exists(&self.folder)? {
            return Ok(());
        }
        // Set aside, not deleted: the order to leave is one peer's word, and placements cannot be
        // replaced. It stays until the next seat is left, or an operator deletes it.
        let set_aside = |parent: &OpenFolder| {
            parent.remove_all(REMOVED_FOLDER)?;
            parent.rename(VOTER_FOLDER, REMOVED_FOLDER)
        };
        let moved = self.parent().and_then(set_aside);
        moved.map_err(|error| ServerError::Folder { path: self.folder.clone(), error })
    }

    pub fn hand_over(&self) {
        if let Some(voter) = &self.voter {
            voter.handle.send(VoterInput::HandOver);
            std::thread::sleep(HAND_OVER_AT_STOP);
        }
    }

    pub fn halt(&mut self) {
        let Some(voter) = self.voter.take() else { return };
        voter.handle.stop();
        self.state.set(VoterState::Failed);
        // A thread that panics ends the process, so there is no result to look at.
        voter.threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    /// A voter may open a damaged table, and stop at every start when its log needs the bad row.
    /// After a power cut the others must not wait for it.
    pub fn on_voter_failed(&mut self) {
        self.halt();
        let has_rot = self.open().and_then(|disk| {
            has_damaged_table(&*disk).map_err(|error| OpenError::from(error).into())
        });
        if has_rot.unwrap_or_else(|error| is_damaged(&error)) {
            self.state.set(VoterState::Damaged);
        }
    }

    fn open(&self) -> Result<Arc<dyn Disk>, ServerError> {
        let open = || {
            self.parent()?;
            let disk = outwait_ended_holder(&self.folder, || (self.open_disk)(&self.folder))?;
            self.parent().and(Ok(disk))
        };
        open().map_err(|error| ServerError::Folder { path: self.folder.clone(), error })
    }

    /// Fails if the voter's path no longer leads through the folder that it did at the start.
    fn parent(&self) -> io::Result<&OpenFolder> {
        if self.parent.get().is_none() {
            drop(self.parent.set(open_parent(&self.folder)?));
        }
        let parent = self.parent.get().expect("it was just set");
        parent.check_in_place().and(Ok(parent))
    }

    /// A shortage passes, and is not worth the note.
    fn open_note(&self, generation: Option<u64>) -> Result<Option<Arc<dyn BootNote>>, ServerError> {
        match self.note.clone().in_generation(generation).open(&self.folder) {
            Ok(note) => Ok(Some(Arc::new(StampedNote::new(note, &self.folder)))),
            Err(error) if is_shortage(&error) => {
                Err(ServerError::Folder { path: self.folder.clone(), error })
            }
            Err(error) => {
                tracing::warn!(
                    "the voter cannot keep its note in /dev/shm ({error}), so after any restart it \
                     will wait for the other voters as it does after a power cut"
                );
                Ok(None)
            }
        }
    }

    fn start(&self, disk: Arc<dyn Disk>, seat: SeatId) -> Result<Voter, ServerError> {
        let generation = Generation::open(&self.vmclock)
            .map_err(|error| ServerError::Folder { path: self.vmclock.clone(), error })?;
        // A snapshot brings back this thread's random numbers too.
        let _ = rand::rng().reseed();
        let config = VoterConfig {
            seats: self.cluster.seats,
            cluster: self.cluster.id,
            me: self.location.server,
            listen: self.location.voter_addr(),
            verifier: self.credential.verifier(),
            signer: Arc::new(self.credential.clone()),
            configured: self.cluster.named_map(),
            seed: rand::random(),
            repair_after: Duration::from_secs_f64(self.cluster.repair_after_s),
            copysets: self.cluster.copysets,
            trust_disk: self.trust_disk,
            note: self.open_note(generation.as_ref().map(|it| it.counter))?,
        };
        let (core, voter_disk) = VoterCore::open(disk, config, chunkcast_net::now())?;
        let (listen, rack) = (Some(self.location.voter_addr()), Some(self.location.rack));
        let config = EndpointConfig { listen, rack, ..EndpointConfig::default() };
        let endpoint = Endpoint::bind(&self.cluster, &self.credential, config)?;
        let driver = Driver::new(endpoint.with_streams_max(self.streams_max));
        let handle = driver.handle();

        // The core bounds the work that it has out. A worker ends when the voter's thread does.
        let (mut workers, mut threads) = (Vec::new(), Vec::new());
        for number in 0..WORKERS {
            let (worker, queue) = mpsc::channel::<Work>();
            let (disk, handle) = (voter_disk.clone(), handle.clone());
            workers.push(worker);
            let yields = YIELDING_WORKERS.contains(&number);
            threads.push(spawn(if yields { "voter-reader" } else { "voter-disk" }, move || {
                if holds_up_commits(number) {
                    chunkcast_sys::raise_thread_priority();
                } else if yields {
                    chunkcast_sys::lower_thread_priority(10);
                }
                while let Some(work) = chunkcast_sys::receive_or_trim(&queue) {
                    handle.send(VoterInput::Worked(disk.run(work)));
                }
            })?);
        }
        let (events, space) = (self.events.clone(), self.space.clone());
        let inputs = handle.clone();
        let read_calendar = {
            let handle = handle.clone();
            move || handle.send(VoterInput::Calendar(UNIX_EPOCH.elapsed().unwrap_or_default()))
        };
        read_calendar();
        let me = (self.location.server, Port::Voter);
        let core = Guard::new(
            Watched(core, generation),
            me,
            self.credential.clone(),
            self.restrictions.clone(),
        );
        threads.push(spawn("voter", move || {
            // Every write in the cluster waits for this thread, and an election for its heartbeats.
            if !chunkcast_sys::raise_thread_priority() {
                tracing::info!(
                    "the voter runs at ordinary priority; LimitNICE=-10 would let it go first"
                );
            }
            let tell = |event| drop(events.send(event));
            let core = Relieved::new(core, inputs.clone());
            let result = driver.run(core, |effect| match effect {
                VoterEffect::Work(work) => drop(workers[work.worker()].send(work)),
                VoterEffect::Space { used_bytes, reserve_bytes } => {
                    space.set(used_bytes, reserve_bytes);
                    inputs.send(VoterInput::Quota(space.quota_bytes()));
                    // This comes about once a second, which suits for noticing that the clock was set.
                    read_calendar();
                }
                VoterEffect::Unseated => tell(Event::LeaveSeatBelow(SeatId(seat.0 + 1))),
                VoterEffect::Failed(reason) => tell(Event::VoterFailed(seat, reason)),
            });
            if let Err(error) = result {
                tell(Event::VoterFailed(seat, error.to_string()));
            }
        })?);
        Ok(Voter { handle, threads })
    }
}
