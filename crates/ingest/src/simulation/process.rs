//! One simulated receiver: the real cores and the real steps in the cluster, in a shell of models.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Mutex;
use std::task::{Context, Waker};
use std::time::Duration;

use chunkcast_client::{Bytes, Run};
use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};

use super::STEP;
use super::connection::{Connection, Frame, Reply};
use super::detector::{ModelDetector, Release};
use super::disk::{Fault, ModelDisk};
use super::ledger::{Broken, Ledger};
use super::store::{Dice, ModelCluster};
use crate::cores::lines::{Line, Lines, Step};
use crate::cores::link::{
    Action, Awaited, Input, Link, Moment, POLL_EVERY, PROBE_EVERY, QUEUE_SHOWS_WITHIN, Reach,
};
use crate::cores::{BLOCK_BYTES, Cores, Done, FAILED_POLL, Job, Limits, Settings, Write};
use crate::header::{Header, Kind};
use crate::judging::Round;
use crate::names::token;
use crate::seating::{self, Detector, Seating};
use crate::socket::PROOF_PATIENCE;
use crate::storing::Keeper;
use crate::taking::ANNOUNCE_PATIENCE;
use crate::verdict::Verdict;
use crate::{lock, note};

/// Memory holds 12 messages and 6 more, so that every bound is met often.
const LIMITS: Limits = Limits {
    live_bytes: 12 << 12,
    overflow_bytes: 6 << 12,
    resend_bytes: 4 << 12,
    least_message_bytes: 1 << 12,
    adds: 16,
};
const MAX_ARRIVALS: usize = 3;
/// What a kill may lose, and for how long after a trouble of its spool a receiver may lose more.
const KILL_WINDOW: Duration = Duration::from_millis(100);
const CATCHING_UP: Duration = FAILED_POLL.saturating_add(Duration::from_millis(700));
const READ_ON_FOR: Duration = Duration::from_secs(240);
const CHECK_EVERY: Duration = Duration::from_millis(100);

type Task = Pin<Box<dyn Future<Output = ()>>>;

/// What outlasts a receiver.
#[derive(Clone)]
pub struct Host {
    pub cluster: ModelCluster,
    pub disk: Rc<RefCell<ModelDisk>>,
    pub ledger: Rc<RefCell<Ledger>>,
    pub is_shared: bool,
    pub spool_bytes: u64,
}

/// What the receiver's tasks share.
struct Shared {
    host: Host,
    dice: Rc<Dice>,
    cores: Mutex<Cores>,
    keeper: Keeper<ModelCluster>,
    seating: Seating,
    proofs_asked: Cell<u64>,
    proofs: RefCell<BTreeMap<String, u64>>,
    /// The messages that have been accepted and not acknowledged, with their times and their series.
    unacknowledged: RefCell<BTreeMap<Bytes, (Time, Option<String>)>>,
    has_failed_to_read: Cell<bool>,
    is_stopping: Cell<bool>,
    has_given_last_verdicts: Cell<bool>,
}

enum Arrival {
    Message(Bytes, Time),
    Broken,
    /// The receiver has left a witness, in this boot of the detector.
    Left(u64),
}

struct Socket {
    line: Line,
    token: String,
    connection: Rc<RefCell<Connection>>,
    link: Link,
    waited: Duration,
    is_listening: bool,
    has_failed: bool,
    boot: u64,
}

pub struct Process {
    shared: Rc<Shared>,
    tasks: Vec<Task>,
    sockets: Vec<Socket>,
    lines: Lines,
    knock_at: Time,
    arrivals: VecDeque<(Line, Arrival)>,
    /// The message that has found no room.
    at_the_door: Option<(Write, Time)>,
    leave_by: Option<Time>,
    is_spool_open: bool,
    troubled_at: Time,
    pub stalled_steps: u64,
}

impl Detector for Shared {
    async fn answers_on(&self, token: &str) -> bool {
        let (asked, deadline) = (self.proofs_asked.get() + 1, self.dice.now() + PROOF_PATIENCE);
        self.proofs_asked.set(asked);
        let given = || self.proofs.borrow().get(token).copied();
        self.dice.until(|now| now >= deadline || given().is_none_or(|it| it >= asked)).await;
        given().is_some_and(|it| it >= asked)
    }
}

impl Shared {
    async fn carry_out(self: Rc<Self>, job: Job) {
        let cluster = &self.keeper.cluster;
        let done = match job {
            Job::Write(write) => {
                let written = self.keeper.store(&write.id, &write.message, 0).await;
                if written.error.is_none() {
                    self.unacknowledged.borrow_mut().remove(&write.message);
                }
                Done::Written(write, written)
            }
            Job::Seat(series) => {
                Done::Seated { seat: self.seating.seat(cluster, &*self, &series).await, series }
            }
            Job::NoteInCluster { series, id } => Done::NotedInCluster {
                outcome: note::put(cluster, id.clone(), &series).await,
                series,
                id,
            },
            job => {
                let (done, has_failed) =
                    ModelDisk::carry_out(&self.host.disk, &self.dice, job).await;
                if has_failed {
                    lock(&self.cores).spool_failed();
                    self.has_failed_to_read
                        .set(self.has_failed_to_read.get() || matches!(done, Done::Read { .. }));
                }
                done
            }
        };
        lock(&self.cores).finish(self.dice.now(), done);
    }

    async fn inherit_from_cluster(self: Rc<Self>) {
        let inherit =
            |series: &str, id| lock(&self.cores).inherit_from_cluster(self.dice.now(), series, id);
        while note::read_all(&self.keeper.cluster, &run(), inherit).await.is_err() {}
    }

    async fn judge(self: Rc<Self>) {
        while !self.has_given_last_verdicts.get() {
            let next = self.dice.now() + CHECK_EVERY;
            self.dice.until(|now| now >= next).await;
            let (cores, cluster, is_stopping) =
                (&self.cores, &self.keeper.cluster, self.is_stopping.get());
            let round =
                Round { cores, cluster, seating: &self.seating, detector: &*self, is_stopping };
            let outcome = round.run(|| self.dice.now(), |it| self.hear(&it, is_stopping)).await;
            let is_done =
                outcome.is_err() || lock(cores).has_judged_all() || lock(cores).is_resending();
            self.has_given_last_verdicts.set(is_stopping && is_done);
        }
    }

    fn hear(&self, verdict: &Verdict, is_stopping: bool) {
        let mut ledger = self.host.ledger.borrow_mut();
        ledger.check_verdict(verdict, &self.host.cluster.store.borrow());
        let is_its = |(message, it): (_, &(_, Option<String>))| {
            ledger.is_tracked(message) && it.1.as_ref() == Some(&verdict.series)
        };
        let may_be_early = is_stopping || self.has_failed_to_read.get();
        if !may_be_early && self.unacknowledged.borrow().iter().any(is_its) {
            ledger
                .report(Broken::FalseVerdict, format!("{verdict}, while more of it is on its way"));
        }
    }
}

impl Process {
    pub fn start(host: &Host) -> Process {
        let dice = host.cluster.dice.clone();
        let (is_shared, spool_bytes, seed) =
            (host.is_shared, host.spool_bytes, dice.below(u64::MAX));
        let settings = Settings { run: run(), is_shared, limits: LIMITS, spool_bytes, seed };
        let shared = Rc::new(Shared {
            host: host.clone(),
            cores: Mutex::new(Cores::new(dice.now(), settings)),
            keeper: Keeper::new(host.cluster.clone(), run()),
            seating: Seating::default(),
            proofs_asked: Cell::default(),
            proofs: RefCell::default(),
            unacknowledged: RefCell::default(),
            has_failed_to_read: Cell::default(),
            is_stopping: Cell::default(),
            has_given_last_verdicts: Cell::default(),
            dice: dice.clone(),
        });
        Process {
            tasks: vec![
                Box::pin(shared.clone().inherit_from_cluster()),
                Box::pin(shared.clone().judge()),
            ],
            shared,
            sockets: Vec::new(),
            lines: Lines::default(),
            knock_at: Time::ZERO,
            arrivals: VecDeque::new(),
            at_the_door: None,
            leave_by: None,
            is_spool_open: false,
            troubled_at: dice.now(),
            stalled_steps: 0,
        }
    }

    pub fn stop(&mut self) {
        self.leave_by.get_or_insert(self.shared.dice.now() + READ_ON_FOR);
        lock(&self.shared.cores).lift_spools_bound();
    }

    pub fn has_ended(&self) -> bool {
        self.shared.has_given_last_verdicts.get() && lock(&self.shared.cores).is_tidy()
    }

    /// Whether the receiver is connected, is not stopping, and has sent all that it has.
    pub fn is_at_rest(&self) -> bool {
        let connections = || self.sockets.iter().map(|it| it.connection.borrow());
        let cores = lock(&self.shared.cores);
        connections().any(|it| it.is_ready && !it.is_gone)
            && connections().all(|it| it.is_empty())
            && (self.leave_by, cores.memory_bytes(), cores.is_resending()) == (None, 0, false)
            && self.arrivals.is_empty()
    }

    /// Excuses what the guide says that a kill or a power cut may lose, and nothing else.
    pub fn kill(self) {
        let Shared { host, dice, cores, unacknowledged, .. } = &*self.shared;
        let (mut ledger, now) = (host.ledger.borrow_mut(), dice.now());
        self.sockets.iter().for_each(|it| it.connection.borrow().excuse(&mut ledger));
        self.at_the_door.iter().for_each(|it| ledger.excuse(&it.0.message));
        for (_, arrival) in &self.arrivals {
            if let Arrival::Message(message, _) = arrival {
                ledger.excuse(message);
            }
        }
        let lag = lock(cores).lag(now);
        for (message, &(accepted_at, _)) in unacknowledged.borrow().iter() {
            if host.disk.borrow().has_synced(message) || !ledger.is_tracked(message) {
                continue;
            }
            if now - accepted_at <= KILL_WINDOW || now - self.troubled_at <= CATCHING_UP {
                ledger.excuse(message);
            } else {
                ledger
                    .mishaps
                    .insert(message.clone(), format!("killed after {:?}", now - accepted_at));
            }
            if now - accepted_at > lag {
                ledger.report(Broken::Lag, format!("the lag was {lag:?} with {message:?}"));
            }
        }
    }

    /// One step in which the machine is paused.
    pub fn sleep(&mut self) {
        self.troubled_at = self.shared.dice.now();
        self.sockets.iter().for_each(|it| it.connection.borrow_mut().hinder(self.troubled_at));
    }

    pub fn step(&mut self, detector: &mut ModelDetector) {
        let (shared, now) = (self.shared.clone(), self.shared.dice.now());
        let fault = shared.host.disk.borrow().fault_at(now);
        if !self.is_spool_open && !matches!(fault, Some(Fault::Hung | Fault::Dead)) {
            self.is_spool_open = true;
            lock(&shared.cores).inherit_spool(now, shared.host.disk.borrow_mut().open());
        }
        let is_full =
            lock(&shared.cores).spool_usage().bytes + BLOCK_BYTES > shared.host.spool_bytes;
        if fault.is_some() || is_full {
            self.troubled_at = now;
        }
        self.connect(detector);
        std::mem::take(&mut self.sockets).into_iter().for_each(|it| self.read(it, detector));
        self.take(detector);
        let mut cores = lock(&shared.cores);
        assert!(cores.memory_bytes() <= LIMITS.live_bytes + LIMITS.overflow_bytes);
        let has_left =
            self.leave_by.is_some() && self.sockets.is_empty() && self.arrivals.is_empty();
        shared.is_stopping.set(has_left && self.at_the_door.is_none() && cores.memory_bytes() == 0);
        let jobs = cores.advance(now);
        assert!(cores.next_deadline() > now, "nothing is left that is due");
        drop(cores);
        self.tasks
            .extend(jobs.into_iter().map(|it| Box::pin(shared.clone().carry_out(it)) as Task));
        self.tasks.retain_mut(|it| {
            it.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
        });
    }

    fn connect(&mut self, detector: &mut ModelDetector) {
        let (shared, now) = (self.shared.clone(), self.shared.dice.now());
        if self.leave_by.is_some() || !self.arrivals.is_empty() || now < self.knock_at {
            return;
        }
        let connection = match self.lines.next_step() {
            Step::Connect => detector.accept(),
            Step::Knock => {
                self.lines.knocked(detector.is_in_reach() || detector.make.has_forwarder);
                self.knock_at = now + PROBE_EVERY;
                None
            }
            Step::Wait => None,
        };
        let Some(connection) = connection else { return };
        let token = token((now - Time::ZERO).as_secs(), shared.dice.below(1 << 32) as u32, "");
        let line = self.lines.add();
        lock(&shared.cores).turn_to(line);
        lock(&shared.cores).connect(token.clone(), detector.witness.take());
        shared.proofs.borrow_mut().insert(token.clone(), 0);
        let (mut link, is_recent) = (Link::new(now), detector.make.release == Release::V433);
        link.answers_pings = is_recent;
        let (is_announced, ready) =
            (Rc::new(Cell::new(!shared.host.is_shared)), Rc::downgrade(&connection));
        self.sockets.push(Socket {
            line,
            token: token.clone(),
            connection,
            link,
            waited: Duration::ZERO,
            is_listening: false,
            has_failed: false,
            boot: detector.boot,
        });
        let (dice, may_go) = (shared.dice.clone(), is_announced.clone());
        self.tasks.push(Box::pin(async move {
            dice.until(|it| may_go.get() || it >= now + ANNOUNCE_PATIENCE).await;
            if let Some(connection) = ready.upgrade() {
                let mut connection = connection.borrow_mut();
                connection.is_ready = true;
                connection.replies.extend((!is_recent).then_some(Reply::Ping(0)));
            }
        }));
        self.tasks.push(Box::pin(async move {
            while !is_announced.get() {
                let next = shared.dice.now() + CHECK_EVERY;
                is_announced
                    .set(seating::announce(&shared.keeper.cluster, "run", &token).await.is_ok());
                shared.dice.until(|now| now >= next).await;
            }
        }));
    }

    /// Does what the thread with the socket does in one step.
    fn read(&mut self, mut socket: Socket, detector: &ModelDetector) {
        if socket.connection.borrow().is_ready {
            socket.link.awaited = Awaited::NextMessage;
        }
        socket.waited += STEP;
        while self.arrivals.len() < MAX_ARRIVALS && !socket.has_failed {
            let Some(frame) = socket.connection.borrow_mut().wire.pop_front() else { break };
            let (waited, came_after) =
                (std::mem::take(&mut socket.waited), socket.link.caught_up_at());
            let is_drained = socket.connection.borrow().is_quiet();
            socket.is_listening = false;
            self.tell(&mut socket, Input::Bytes { waited });
            let input = match frame {
                Frame::Message(message) => {
                    let ends_series = Header::parse(&message).unwrap().kind == Kind::End;
                    self.arrivals.push_back((socket.line, Arrival::Message(message, came_after)));
                    Input::Message { ends_series, is_drained }
                }
                Frame::Command(command) => Input::Command { command, is_drained },
            };
            self.tell(&mut socket, input);
        }
        let is_empty = socket.connection.borrow().wire.is_empty();
        if socket.is_listening && is_empty && socket.waited >= QUEUE_SHOWS_WITHIN {
            socket.is_listening = false;
            self.tell(&mut socket, Input::Quiet);
        } else if socket.waited >= POLL_EVERY
            && (!is_empty || socket.connection.borrow().is_quiet())
        {
            let waited = std::mem::take(&mut socket.waited);
            let is_stalled = self.arrivals.len() >= MAX_ARRIVALS;
            self.tell(
                &mut socket,
                if is_stalled { Input::Stalled } else { Input::Silence { waited } },
            );
        }
        if socket.has_failed || (is_empty && socket.connection.borrow().is_reset) {
            if socket.link.has_left() {
                if detector.make.release == Release::V433 && self.leave_by.is_some() {
                    self.arrivals.push_back((socket.line, Arrival::Left(socket.boot)));
                }
                let ledger = &mut self.shared.host.ledger.borrow_mut();
                socket.connection.borrow_mut().close_for_leaver(&detector.make, ledger);
            }
            self.shared.proofs.borrow_mut().remove(&socket.token);
            let fate = format!(
                "closed at {:?}, left at {:?}",
                self.shared.dice.now(),
                socket.connection.borrow().left_at
            );
            let mut ledger = self.shared.host.ledger.borrow_mut();
            ledger
                .mishaps
                .extend(socket.connection.borrow().unread().map(|it| (it.clone(), fate.clone())));
            self.lines.remove(socket.line);
            self.arrivals.push_back((socket.line, Arrival::Broken));
        } else {
            self.sockets.push(socket);
        }
    }

    fn tell(&mut self, socket: &mut Socket, input: Input) {
        let (shared, now) = (&self.shared, self.shared.dice.now());
        let moment = Moment {
            now,
            unheard: now - socket.connection.borrow().heard_at,
            is_to_leave: self.leave_by.is_some()
                || (self.lines.is_spare(socket.line) && lock(&shared.cores).needs_one_line()),
            is_overdue: self.leave_by.is_some_and(|it| it <= now),
            awaits_an_end: self.leave_by.is_some() && lock(&shared.cores).awaits_an_end(),
            has_enough: false,
            proofs_asked: shared.proofs_asked.get(),
        };
        for action in socket.link.handle(&moment, input) {
            let mut connection = socket.connection.borrow_mut();
            match action {
                Action::Ping(number) => connection.replies.push_back(Reply::Ping(number)),
                Action::ShowLife { .. } => connection.replies.push_back(Reply::Pong),
                Action::Listen => socket.is_listening = true,
                Action::Leave { is_mid_stream } => {
                    connection.left_at = (!is_mid_stream).then_some(now);
                    connection.replies.push_back(Reply::Close);
                    shared.proofs.borrow_mut().remove(&socket.token);
                }
                Action::Reach(reach) => {
                    self.lines.set(socket.line, reach);
                    socket.has_failed |= reach != Reach::Answers && planted(Flaw::ReceiverHangsUp);
                }
                Action::Proved(count) => {
                    let mut proofs = shared.proofs.borrow_mut();
                    proofs.get_mut(&socket.token).into_iter().for_each(|it| *it = count);
                }
                Action::Fail(_) => socket.has_failed = true,
            }
        }
    }

    /// Does what the thread that names messages does in one step.
    fn take(&mut self, detector: &mut ModelDetector) {
        let (mut cores, now) = (lock(&self.shared.cores), self.shared.dice.now());
        loop {
            if let Some((write, came_after)) = self.at_the_door.take() {
                if !cores.accept(now, &write, came_after) {
                    self.stalled_steps += 1;
                    return self.at_the_door = Some((write, came_after));
                }
                self.shared.unacknowledged.borrow_mut().insert(write.message, (now, write.series));
            }
            let Some((line, arrival)) = self.arrivals.pop_front() else { return };
            cores.turn_to(line);
            match arrival {
                Arrival::Message(message, came_after) => {
                    self.at_the_door = Some((cores.name(now, 0, message), came_after));
                }
                Arrival::Left(boot) => {
                    detector.witness = cores.handover().filter(|_| boot == detector.boot).cloned();
                }
                Arrival::Broken => cores.disconnect(now),
            }
        }
    }
}

fn run() -> Run {
    "run".parse().unwrap()
}
