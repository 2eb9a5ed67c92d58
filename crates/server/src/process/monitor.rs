//! Metrics and health checks over HTTP.
//!
//! The core's thread publishes a copy of its vitals a few times a second, and the HTTP thread reads
//! only that. So a scrape never waits for the core, nor the core for a scrape.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use chunkcast_net::{Handle, NetCounters};
use chunkcast_watch::{Response, Sheet};
use chunkcast_wire::{
    BeamlineVitals, Control, Core, Destination, DiskNumber, NetOut, Outbox, Pieces, Refusal,
    Restrictions, Source, StreamEvent, StreamId, Time, TransferId, Vitals,
};

use super::generation::{Generation, USUAL_DEVICE};
use super::guard::Guarded;
use super::seat::SharedVoterState;
use super::{ServerError, ServerFile, spawn};
use crate::{JobDone, ServerCore, ServerEffect};

const PIN_EVERY: Duration = Duration::from_millis(200);
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// The core runs four times a second even when idle, so after this long it is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(10);

type Board = Arc<Mutex<(Time, Vitals, Vec<BeamlineVitals>)>>;
/// The free bytes and the size of a file system, unless it cannot be measured.
type Measured = Arc<Mutex<Option<(u64, u64)>>>;

/// Two handles of one listener: to shut it down with, and to serve from.
pub fn bind(addr: SocketAddr) -> Result<(TcpListener, TcpListener), ServerError> {
    let bound = TcpListener::bind(addr).and_then(|it| Ok((it.try_clone()?, it)));
    bound.map_err(|error| ServerError::Metrics(addr, error))
}

/// The core, publishing its vitals and hearing what only the process knows.
pub struct Monitored {
    core: ServerCore,
    board: Board,
    pin_at: Time,
    voter: SharedVoterState,
    generation: Option<Generation>,
}

impl Monitored {
    /// Starts the HTTP thread, if there is a listener.
    pub fn start(
        file: &ServerFile,
        listener: Option<TcpListener>,
        core: ServerCore,
        driver: Handle<JobDone>,
        voter: SharedVoterState,
    ) -> Result<Monitored, ServerError> {
        let now = chunkcast_net::now();
        let board = Arc::new(Mutex::new((now, core.vitals(now), core.beamlines())));
        if let Some(listener) = listener {
            let folders = [&file.data].into_iter().chain(&file.more_data).cloned();
            let disks = folders.map(watch_space).collect::<Result<_, _>>()?;
            Monitor { board: board.clone(), driver, disks }.listen(listener)?;
        }
        let path = file.vmclock.clone().unwrap_or(USUAL_DEVICE.into());
        let generation =
            Generation::open(&path).map_err(|error| ServerError::Folder { path, error })?;
        Ok(Monitored { core, board, pin_at: now, voter, generation })
    }
}

impl Guarded for Monitored {
    fn on_restrictions(&mut self, calendar: Duration, restrictions: Arc<Restrictions>) {
        self.core.set_restrictions(calendar, restrictions);
    }

    fn is_disk_working(&self, disk: DiskNumber) -> bool {
        self.core.is_disk_working(disk)
    }
}

impl Core for Monitored {
    type Input = JobDone;
    type Effect = ServerEffect;

    fn on_input(&mut self, now: Time, done: JobDone, out: &mut Outbox<ServerEffect>) {
        self.core.on_input(now, done, out);
    }

    fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        out: &mut Outbox<ServerEffect>,
    ) {
        self.core.on_stream(now, stream, event, out);
    }

    fn on_control(&mut self, now: Time, from: Source, control: Control, net: &mut NetOut) {
        self.core.on_control(now, from, control, net);
    }

    fn on_data(&mut self, now: Time, from: Source, pieces: &Pieces<'_>) {
        self.core.on_data(now, from, pieces);
    }

    fn destination(&self, from: Source, transfer: TransferId) -> Option<Destination> {
        self.core.destination(from, transfer)
    }

    fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        self.core.on_arriving(now, stream, bytes);
    }

    fn on_leaving(&mut self, now: Time, stream: StreamId) {
        self.core.on_leaving(now, stream);
    }

    fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        self.core.on_receive_time(now, busy, host_load);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<ServerEffect>) -> Time {
        if Generation::take_change(&mut self.generation) {
            self.core.on_resumed();
        }
        let wake = self.core.poll(now, out);
        if now >= self.pin_at
            && let Ok(mut board) = self.board.try_lock()
        {
            if let Some((below, left)) = self.voter.lock().stopped.take() {
                self.core.on_voter_stopped(below, left);
            }
            self.core.set_voter_state(self.voter.get());
            *board = (now, self.core.vitals(now), self.core.beamlines());
            self.pin_at = now + PIN_EVERY;
        }
        wake
    }

    fn gather_for(&self) -> Duration {
        self.core.gather_for()
    }
}

struct Monitor {
    board: Board,
    driver: Handle<JobDone>,
    disks: Vec<Measured>,
}

/// Measures on a thread of its own, so that a disk that hangs holds up no health check.
fn watch_space(folder: PathBuf) -> Result<Measured, ServerError> {
    let measured = Measured::default();
    let shared = measured.clone();
    spawn("disk-space", move || {
        loop {
            let stats = rustix::fs::statvfs(&folder).ok();
            let space = stats.map(|it| (it.f_bavail * it.f_frsize, it.f_blocks * it.f_frsize));
            *shared.lock().unwrap_or_else(PoisonError::into_inner) = space;
            std::thread::sleep(MEASURE_EVERY);
        }
    })?;
    Ok(measured)
}

impl Monitor {
    fn listen(self, listener: TcpListener) -> Result<(), ServerError> {
        spawn("metrics", move || chunkcast_watch::serve(listener, |path| self.respond(path)))?;
        Ok(())
    }

    fn respond(&self, path: &str) -> Response {
        let (pinned, vitals, beamlines) =
            self.board.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let stuck = (chunkcast_net::now() - pinned > STUCK_AFTER).then_some("the core is stuck");
        let unready = stuck.or(match vitals.refusal {
            _ if vitals.recent.quickest_disk.is_some_and(|it| it.is_stalled()) => {
                Some("no disk finishes a write")
            }
            // Being busy is back-pressure at work, and passes in milliseconds.
            None | Some(Refusal::Busy) => None,
            Some(Refusal::NoMajority) => Some("not in touch with a majority of the voters"),
            Some(Refusal::NoSpace) if vitals.working_disks == 0 => Some("every disk has failed"),
            Some(Refusal::NoSpace) => Some("every disk is full; retire runs or add space"),
            Some(_) => Some("not registered with the log yet"),
        });
        match path {
            "/live" => Response::verdict(stuck),
            "/ready" => Response::verdict(unready),
            "/metrics" => {
                let mut sheet = Sheet::default();
                sheet.gauge("ready", "Whether /ready says so", unready.is_none());
                add_state(&mut sheet, &vitals);
                add_ingest(&mut sheet, &vitals);
                add_beamlines(&mut sheet, &beamlines);
                add_network(&mut sheet, self.driver.counters());
                self.add_disks(&mut sheet);
                sheet.finish()
            }
            _ => Response::not_found("/metrics, /live or /ready"),
        }
    }

    fn add_disks(&self, sheet: &mut Sheet) {
        sheet.gauge("disks_configured", "Data folders", self.disks.len() as u64);
        let latest = |it: &Measured| *it.lock().unwrap_or_else(PoisonError::into_inner);
        let stats = || (0..).zip(&self.disks).filter_map(|(disk, it)| Some((disk, latest(it)?)));
        let free = stats().map(|(disk, (free, _))| (disk, free));
        sheet.gauges("disk_free_bytes", "Free space; disk 0 is data, then more_data", "disk", free);
        let size = stats().map(|(disk, (_, size))| (disk, size));
        sheet.gauges("disk_size_bytes", "Size of the file system", "disk", size);
    }
}

fn add_state(sheet: &mut Sheet, vitals: &Vitals) {
    let reasons = [
        ("busy", Refusal::Busy),
        ("no-majority", Refusal::NoMajority),
        ("no-space", Refusal::NoSpace),
        ("unavailable", Refusal::Unavailable),
    ];
    let refusing = reasons.map(|(name, reason)| (name, (vitals.refusal == Some(reason)).into()));
    sheet.gauges("refusing", "Whether new writes are refused", "reason", refusing);
    sheet.gauge("catching_up", "Whether it is claiming its copies again", vitals.catching_up);
    sheet.gauge("voter", "Whether it has a seat on the log", vitals.has_seat);
    sheet.gauge("leader_term", "The leader's term, or 0", vitals.leader_term.unwrap_or(0));
    sheet.gauge("disks_working", "Disks in use", vitals.working_disks);
    if let Some(space) = vitals.space {
        sheet.gauge("capacity_bytes", "The space that chunks may take", space.capacity_bytes);
        sheet.gauge("free_bytes", "The space left for chunks; 0 is full", space.free_bytes);
        if let Some(left) = space.time_left() {
            sheet.gauge("seconds_until_full", "At the present rate, if filling", left.as_secs());
        }
    }
    sheet.gauge("socket_buffer_bytes", "The receive buffer", vitals.socket_bytes);
    sheet.gauge("held_bytes", "Memory in chunks on their way in", vitals.held_bytes);
    sheet.gauge("copies_in_progress", "Waiting for disk or log", vitals.copies_in_progress);
    sheet.counter("damaged_copies", "Copies that failed their check", vitals.damage_found);
    sheet.counter("served_bytes", "Chunk bytes read by clients and servers", vitals.served_bytes);
}

fn add_ingest(sheet: &mut Sheet, Vitals { ingest, .. }: &Vitals) {
    sheet.counter("kept_bytes", "Chunk bytes received in full, to be stored", ingest.kept_bytes);
    sheet.counter("pieces", "Data packets received", ingest.pieces);
    sheet.counter("repairs", "Data packets received that were sent again", ingest.repairs);
    sheet.counter("nacks", "Requests for lost packets", ingest.nacks);
    sheet.histogram("stored_seconds", "From last packet to fsynced.", ingest.until_stored);
    sheet.histogram("decided_seconds", "From last packet to verdict noted.", ingest.until_decided);
}

fn add_beamlines(sheet: &mut Sheet, beamlines: &[BeamlineVitals]) {
    let mut add = |name, help, of: fn(&BeamlineVitals) -> u64| {
        sheet.counters(name, help, "beamline", beamlines.iter().map(|it| (&it.name, of(it))));
    };
    add("beamline_kept_chunks", "Chunks received in full, to be stored", |it| it.kept_chunks);
    add("beamline_kept_bytes", "Their bytes", |it| it.kept_bytes);
    add("beamline_served_bytes", "Chunk bytes read", |it| it.served_bytes);
    add("beamline_refused", "Writes that a key, a seal or a quota did not allow", |it| it.refused);
    let waits = beamlines.iter().map(|it| (it.name.clone(), it.until_decided));
    sheet.histograms("beamline_decided_seconds", "From last packet to verdict.", "beamline", waits);
}

fn add_network(sheet: &mut Sheet, net: NetCounters) {
    sheet.counter("datagrams_received", "Genuine datagrams", net.datagrams_received);
    sheet.counter("datagrams_sent", "Datagrams sent", net.datagrams_sent);
    sheet.counter("socket_drops", "Dropped by the kernel for a full buffer", net.socket_drops);
    sheet.counter("send_drops", "Datagrams that could not be sent", net.send_drops);
    sheet.counter("bad_datagrams", "Corrupted, forged or of another version", net.bad_datagrams);
    sheet.counter("replayed_datagrams", "Seen before, or too old to tell", net.replays);
    sheet.counter("streams_denied", "Connections ended over a key", net.streams_denied);
}
