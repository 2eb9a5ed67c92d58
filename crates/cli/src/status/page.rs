//! `status --listen`: a page for people, and the whole cluster's metrics for Prometheus.
//!
//! One thread asks the leader and every server once a second, and probes as `status` does. Another
//! asks about beamlines, less often. Visitors see what they last found, so they add no load to the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use chunkcast_admin::status::space::ClusterSpace;
use chunkcast_admin::status::{Probed, bars_to_writes, custody, progress, state, to_json};
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_watch::{Response, Sheet};
use chunkcast_wire::{Healing, Ingest, Vitals};
use serde::Serialize;
use serde_json::{Value, json};

use super::beamlines::{Beamlines, Observer};
use super::pace_metrics::add_pace;
use super::probe;
use crate::connection::{Connection, listen};
use crate::examiner::{Examiner, Persistence, Target};
use crate::output;

const PAGE: &str = include_str!("page.html");
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// This takes a stream to each server.
const LOOK_AT_BEAMLINES_EVERY: Duration = Duration::from_secs(3);
const STATUS_PATIENCE: Duration = Duration::from_secs(3);
const BRISK: Persistence = Persistence { tries: 3, wait: Duration::from_millis(150) };
const SAMPLES_MAX: usize = 300;

/// What was last found.
#[derive(Default)]
struct View {
    status: Option<ClusterStatus>,
    /// Why the status is old or missing.
    trouble: Option<String>,
    probed: Probed,
    servers: BTreeMap<ServerId, (Vitals, Option<Rates>)>,
    history: VecDeque<Sample>,
    beamlines: Beamlines,
}

#[derive(Serialize)]
struct Sample {
    unix_s: f64,
    /// Unknown unless a leader answered this time and the last.
    committed_bytes_s: Option<f64>,
    chunks_s: Option<f64>,
    short_of_copies: Option<u64>,
    free_bytes: Option<u64>,
    /// Of any writer, from when it was handed a frame.
    longest_wait_ms: Option<f64>,
    #[serde(flatten)]
    rates: Rates,
}

#[derive(Serialize)]
struct Rates {
    kept_bytes_s: f64,
    nacks_s: f64,
    repair_percent: f64,
    stored_p50_ms: Option<f64>,
    decided_p50_ms: Option<f64>,
    decided_p99_ms: Option<f64>,
}

pub fn serve(connection: &Connection, addr: SocketAddr, shows_names: bool) -> Result<()> {
    // Before connecting, which may move this thread into a local cluster's network.
    let listener = listen(addr)?;
    let client = connection.connect(STATUS_PATIENCE)?;
    let file = connection.file()?;
    let mut examiner = Examiner::connect(connection, &file)?;
    output::line(format_args!("http://{}/", listener.local_addr()?))?;

    let view = Arc::new(Mutex::new(View::default()));
    let shown = view.clone();
    std::thread::spawn(move || {
        chunkcast_watch::serve(listener, |path| {
            shown.lock().unwrap_or_else(PoisonError::into_inner).respond(path)
        })
    });
    let (shown, asker) = (view.clone(), client.clone());
    std::thread::spawn(move || watch_beamlines(&asker, &shown));
    let (mut targets, mut last) = (Vec::new(), Instant::now());
    loop {
        let mut status = block_on(client.status());
        if let Err(error @ (Error::Denied | Error::Stopped)) = status {
            return Err(error.into());
        }
        let now = Instant::now();
        let mut probed = Probed::default();
        if let Ok(status) = &mut status {
            probed =
                probe((&mut examiner, &client), &file, status, now + STATUS_PATIENCE, shows_names);
            let all = status.servers.iter().map(|server| server.member.location);
            targets = all.map(Target::server).collect();
        }
        let vitals = examiner.ask(&targets, 0, BRISK).vitals;
        let seconds = (now - std::mem::replace(&mut last, now)).as_secs_f64();
        view.lock().unwrap_or_else(PoisonError::into_inner).update(status, probed, vitals, seconds);
        std::thread::sleep(LOOK_EVERY.saturating_sub(now.elapsed()));
    }
}

fn watch_beamlines(client: &Client, view: &Mutex<View>) {
    let (mut observer, view) =
        (Observer::default(), || view.lock().unwrap_or_else(PoisonError::into_inner));
    loop {
        let servers = Vec::from_iter(view().servers.keys().copied());
        let pause = if servers.is_empty() { LOOK_EVERY } else { LOOK_AT_BEAMLINES_EVERY };
        let found = observer.look(client, servers);
        view().beamlines = found;
        std::thread::sleep(pause);
    }
}

impl Rates {
    fn of<'a>(changes: impl Iterator<Item = (&'a Ingest, &'a Ingest)>, seconds: f64) -> Rates {
        let mut sum = Ingest::default();
        // A server that has restarted counts from zero, and adds nothing this once.
        for (before, after) in changes.filter(|(before, after)| before.pieces <= after.pieces) {
            sum.kept_bytes += after.kept_bytes.saturating_sub(before.kept_bytes);
            sum.pieces += after.pieces - before.pieces;
            sum.repairs += after.repairs.saturating_sub(before.repairs);
            sum.nacks += after.nacks.saturating_sub(before.nacks);
            sum.until_stored.add_change(&before.until_stored, &after.until_stored);
            sum.until_decided.add_change(&before.until_decided, &after.until_decided);
        }
        Rates {
            kept_bytes_s: sum.kept_bytes as f64 / seconds,
            nacks_s: sum.nacks as f64 / seconds,
            repair_percent: 100.0 * sum.repairs as f64 / sum.pieces.max(1) as f64,
            stored_p50_ms: sum.until_stored.quantile_ms(0.5),
            decided_p50_ms: sum.until_decided.quantile_ms(0.5),
            decided_p99_ms: sum.until_decided.quantile_ms(0.99),
        }
    }
}

impl View {
    /// The status, if it is a leader's and fresh.
    fn current(&self) -> Option<&ClusterStatus> {
        self.status.as_ref().filter(|it| it.leader.is_some() && self.trouble.is_none())
    }

    fn update(
        &mut self,
        status: Result<ClusterStatus, Error>,
        probed: Probed,
        vitals: BTreeMap<ServerId, Vitals>,
        seconds: f64,
    ) {
        if probed.notes != self.probed.notes {
            probed.notes.iter().for_each(output::note);
        }
        self.probed = probed;
        let before = self.current().map(|it| (it.bytes, it.commits));
        self.trouble = status.as_ref().err().map(Error::to_string);
        self.status = status.ok().or(self.status.take());
        let old = std::mem::take(&mut self.servers);
        let growth = before.zip(self.current());
        let rate = |before: u64, after: u64| after.saturating_sub(before) as f64 / seconds;

        let change = |id| Some((&old.get(id)?.0.ingest, &vitals[id].ingest));
        let sample = Sample {
            unix_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            committed_bytes_s: growth.map(|((bytes, _), now)| rate(bytes, now.bytes)),
            chunks_s: growth.map(|((_, commits), now)| rate(commits, now.commits)),
            short_of_copies: self.current().map(|it| it.healing.short.iter().sum()),
            free_bytes: self.current().map(|it| ClusterSpace::of(it).total.free_bytes),
            longest_wait_ms: self.probed.pace.longest_wait().map(|it| it.as_secs_f64() * 1e3),
            rates: Rates::of(vitals.keys().filter_map(change), seconds),
        };
        for (id, &own) in &vitals {
            let rates = change(id).map(|change| Rates::of([change].into_iter(), seconds));
            self.servers.insert(*id, (own, rates));
        }
        if self.history.len() == SAMPLES_MAX {
            self.history.pop_front();
        }
        self.history.push_back(sample);
    }

    fn respond(&self, path: &str) -> Response {
        match path {
            "/" => Response::ok("text/html; charset=utf-8", PAGE),
            "/status.json" => Response::ok("application/json", self.to_json().to_string()),
            "/metrics" => self.metrics(),
            _ => Response::not_found("/, /status.json or /metrics"),
        }
    }

    fn to_json(&self) -> Value {
        let describe = |(id, (vitals, rates)): (&ServerId, &(Vitals, Option<Rates>))| {
            let Vitals { refusal, catching_up, damage_found, .. } = vitals;
            let described = json!({
                "refusal": refusal,
                "catching_up": catching_up,
                "damage_found": damage_found,
                "rates": rates,
            });
            (id.to_string(), described)
        };
        let (beamlines, quotas) = self.beamlines.to_json();
        json!({
            "beamlines": beamlines,
            "quotas": quotas,
            "pace": self.probed.pace.to_json(),
            "status": self.status.as_ref().map(|it| to_json(it, &self.probed)),
            "trouble": self.trouble,
            "vitals": self.servers.iter().map(describe).collect::<serde_json::Map<_, _>>(),
            "history": self.history,
        })
    }

    /// Without a leader's word there are no counts, so that old ones cannot pass for good news.
    fn metrics(&self) -> Response {
        let mut sheet = Sheet::default();
        sheet.gauge("cluster_has_leader", "Whether a leader answers", self.current().is_some());
        add_pace(&mut sheet, &self.probed.pace);
        let Some(status) = self.current() else { return sheet.finish() };
        let Healing { surveyed, short, to_move, rebuilt, balance, .. } = status.healing;
        let count = |name| {
            (name, status.servers.iter().filter(|it| state(status, it) == name).count() as _)
        };
        let states = ["up", "draining", "down", "fenced"].map(count);
        sheet.gauges("cluster_servers", "Servers by state", "state", states);
        let bars = bars_to_writes(status).map(|(state, holds)| (state, holds.into()));
        sheet.gauges("cluster_refusing", "Whether this state refuses writes", "state", bars);
        let doubts = custody::doubts(&status.custody);
        sheet.gauge("cluster_doubts", "Runs and IDs that a recovery has left in doubt", doubts);
        let faults = self.probed.network_faults.len() as u64;
        sheet.gauge("cluster_network_faults", "Probes that fail: large packets, multicast", faults);
        let absent = status.absent_voters.len() as u64;
        sheet.gauge("cluster_absent_voters", "Voters that are silent or behind", absent);
        sheet.counter("cluster_leaders", "Leaders that the log has had", status.leaders);
        sheet.gauge("cluster_chunks", "Committed chunks", status.chunks);
        sheet.gauge("cluster_bytes", "Their size, counting one copy", status.bytes);
        let space = ClusterSpace::of(status);
        sheet.gauge("cluster_full", "Whether too few servers have room to write", space.is_full());
        sheet.gauge("cluster_full_servers", "Servers with no room", space.full.len() as u64);
        sheet.gauge("cluster_capacity_bytes", "Space for copies", space.total.capacity_bytes);
        sheet.gauge(
            "cluster_free_bytes",
            "The part that writes are sure to get",
            space.total.free_bytes,
        );
        sheet.gauge(
            "cluster_uncertain_bytes",
            "Free too, but may go unused",
            space.uncertain_bytes,
        );
        let failed = self.probed.failed_disks.total();
        sheet.gauge("cluster_failed_disks", "Disks out of use, on servers that run", failed);
        if let Some(left) = space.total.time_left() {
            let help = "At the present rate, if filling";
            sheet.gauge("cluster_seconds_until_full", help, left.as_secs());
        }
        sheet.gauge("cluster_pending_claims", "Claims that wait for others", status.pending_claims);
        sheet.gauges("cluster_short_chunks", "Chunks by copies left", "copies", (0..).zip(short));
        sheet.gauge("cluster_surveyed", "Whether short chunks are all counted", surveyed);
        sheet.gauge("cluster_chunks_to_move", "Chunks on draining servers", to_move);
        let crowded = (1..).zip([balance.in_one_rack, balance.in_two_racks]);
        sheet.gauges("cluster_crowded_chunks", "Chunks in too few racks", "racks", crowded);
        let to_level = balance.bytes_to_level;
        sheet.gauge(
            "cluster_bytes_to_level",
            "To move from full servers to emptier ones",
            to_level,
        );
        let jobs = progress::jobs(status, &self.probed).into_iter();
        let times = jobs.filter_map(|job| Some((job.name, job.advance?.seconds_left?)));
        sheet.gauges("cluster_seconds_left", "Of each job that advances", "job", times);
        sheet.counter("cluster_rebuilt_copies", "Copies rebuilt or moved", rebuilt);
        self.beamlines.add_to(&mut sheet);
        sheet.finish()
    }
}
