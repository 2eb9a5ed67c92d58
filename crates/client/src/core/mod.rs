//! A client's protocol, with no I/O. [`Client`](crate::Client) and the simulator drive it.

mod call;
mod calls;
mod fallback;
mod foreign;
mod fullness;
mod holds;
mod log_check;
mod put;
mod question;
mod read;
mod reporter;
mod retired_runs;
mod retry_line;
mod roll_call;
mod standing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ahash::HashMap;
use bytes::Bytes;
use chunkcast_links::{Attachment, Fetcher, Heard, Quorum};
use chunkcast_transfer::{Sender, SenderConfig, SenderCounters, SenderEvent};
use chunkcast_wire::{
    ChunkId, ClusterMap, Control, Core, Grant, Holding, Message, NetOut, OtherRelease, Outbox,
    Record, Refusal, Reply, RetirementVerifier, ServerId, Source, StreamEvent, StreamId, Time,
    Trust, Wait, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use self::call::*;
use self::calls::{Calls, Open};
use self::fallback::{FallbackLookup, Looked};
use self::foreign::ForeignServers;
use self::fullness::Fullness;
use self::holds::OwnHolds;
use self::log_check::LogCheck;
use self::put::Put;
use self::question::QuestionTask;
use self::read::Read;
use self::reporter::Reporter;
use self::retired_runs::RetiredRuns;
use self::retry_line::RetryLine;
use self::roll_call::Experience;
use self::standing::Standing;
use crate::Error;

/// How often all calls are looked at, for deadlines and for what the attachment says.
const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// A series asks the voters on behalf of frames that have waited longer than this. Those have a write's
/// promise, so late proofs put off such a question's refusal no longer than a write's.
const HAS_WAITED_LONG: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct ClientConfig {
    pub sender: SenderConfig,
    /// What the client's key says. Servers ignore the offers of a key that may not write.
    pub may_write: bool,
}

/// The owner bounds the number of open calls.
pub struct ClientCore {
    may_write: bool,
    standing: Standing,
    attachment: Attachment,
    sender: Sender,
    fetcher: Fetcher,
    fallback: FallbackLookup,
    log_check: LogCheck,
    foreign: ForeignServers,
    experience: Experience,
    retry_line: RetryLine,
    fullness: Fullness,
    retired_runs: RetiredRuns,
    holds: OwnHolds,
    reporter: Reporter,
    /// The calls to which the voter owes a reply, and from when on.
    asked_of_voter: BTreeMap<u64, Time>,
    rng: SmallRng,
    calls: Calls,
    /// The deadlines of the calls that wait for their turn, by token and in order.
    waiting: BTreeMap<u64, Time>,
    waiting_until: BTreeSet<(Time, u64)>,
    /// How many of the calls are writes.
    open_writes: usize,
    review_at: Time,
    polled_at: Time,
    /// When bytes last came on a stream, or the client's own stall ended.
    heard_at: Time,
    /// The route and map version at the last review.
    reviewed: (u64, u64),
    route_since: Time,
    had_leader: bool,
}

#[allow(clippy::large_enum_variant, reason = "an open call boxes its whole task")]
enum Task {
    Put(Put),
    Read(Read),
    QuestionTask(QuestionTask),
}

/// What a task knows when it is advanced.
#[derive(Clone, Copy)]
struct Turn {
    now: Time,
    token: u64,
    started_at: Time,
    deadline: Time,
    majority_lost: bool,
    /// Bytes have lately come on some stream. If none have, load does not explain the silence.
    hears: bool,
    /// The cluster has been wholly full for as long as a write should wait for room.
    stayed_full: bool,
}

/// What a task may use when it is advanced.
struct Context<'a> {
    attachment: &'a Attachment,
    sender: &'a mut Sender,
    fetcher: &'a mut Fetcher,
    fallback: &'a mut FallbackLookup,
    log_check: &'a mut LogCheck,
    foreign: &'a mut ForeignServers,
    experience: &'a mut Experience,
    retry_line: &'a mut RetryLine,
    asked_of_voter: &'a mut BTreeMap<u64, Time>,
    rng: &'a mut SmallRng,
    net: &'a mut NetOut,
}

enum Ending {
    Now(Result<Answer, Error>),
    /// Advance the task again at this time, or when something happens to it.
    NotBefore(Time),
}

/// The error for a call that the log has refused.
fn unavailable(attachment: &Attachment) -> Error {
    attachment.status().wait.map_or(Error::Unavailable, Error::Waiting)
}

/// The kind of `error` that says most, going by what the voters have told.
fn with_cause(error: Error, now: Time, attachment: &Attachment) -> Error {
    if let (Error::NoMajority | Error::Unavailable | Error::Busy, Some(release)) =
        (&error, attachment.other_release())
    {
        return Error::Waiting(Wait::OtherRelease(release));
    }
    match error {
        Error::NoMajority if attachment.awaiting_voter(now).is_some() => Error::AwaitingVoters,
        Error::NoMajority if attachment.status().in_minority => Error::RecoveryInMinority,
        Error::NoMajority | Error::Unavailable | Error::Busy if attachment.is_turned_away(now) => {
            Error::TooManyClients
        }
        error => error,
    }
}

impl Task {
    fn id(&self) -> Option<&ChunkId> {
        match self {
            Task::Put(put) => Some(&put.chunk.id),
            Task::Read(read) => Some(&read.id),
            Task::QuestionTask(_) => None,
        }
    }
}

impl ClientCore {
    pub fn new(config: ClientConfig, map: ClusterMap, now: Time) -> ClientCore {
        let seed = config.sender.seed;
        ClientCore {
            may_write: config.may_write,
            standing: Standing::default(),
            attachment: Attachment::new(map, None, seed as u16 as usize, now),
            sender: Sender::new(config.sender),
            fetcher: Fetcher::new(seed),
            fallback: FallbackLookup::new(seed),
            log_check: LogCheck::default(),
            foreign: ForeignServers::default(),
            experience: Experience::NONE,
            retry_line: RetryLine::default(),
            fullness: Fullness::default(),
            retired_runs: RetiredRuns::default(),
            holds: OwnHolds::new(seed),
            reporter: Reporter::new(seed),
            asked_of_voter: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
            calls: Calls::default(),
            waiting: BTreeMap::new(),
            waiting_until: BTreeSet::new(),
            open_writes: 0,
            review_at: now,
            polled_at: now,
            heard_at: now,
            reviewed: (0, 0),
            route_since: now,
            had_leader: false,
        }
    }

    /// Lets the client check voter certificates, and so follow voters that its first map does not name.
    pub fn with_verifier(self, verifier: RetirementVerifier) -> ClientCore {
        let trust = Trust::new(verifier, self.attachment.map());
        ClientCore { attachment: self.attachment.with_trust(trust), ..self }
    }

    /// Where to look for servers that are not where the map says.
    pub fn with_configured(self, configured: &ClusterMap) -> ClientCore {
        ClientCore { attachment: self.attachment.with_configured(configured), ..self }
    }

    /// What operators see this client called, while it writes.
    pub fn with_name(mut self, host: &str, pid: u32) -> ClientCore {
        self.reporter.set_name(host, pid);
        self
    }

    /// For a limited key: its limits, and the certificate that states them.
    pub fn with_grant(mut self, grant: Option<(Grant, Bytes)>) -> ClientCore {
        self.standing.grant = grant;
        self
    }

    pub fn counters(&self) -> SenderCounters {
        self.sender.counters()
    }

    fn awaits_voter(&self, now: Time) -> bool {
        self.asked_of_voter.values().any(|&at| at <= now) || self.log_check.is_waiting()
    }

    /// What was sent on an earlier route and is no longer needed will never be answered.
    fn note_oldest_question(&mut self, now: Time) {
        let sent = self.asked_of_voter.values().filter(|&&at| at >= self.route_since);
        if let Some(&oldest) = sent.min() {
            self.attachment.note_unanswered(now, oldest);
        }
    }

    fn on_voters_reply(&mut self, now: Time, number: u64, reply: Reply) {
        let is_open = |token| self.calls.contains(token);
        let Some(writes) = self.log_check.on_reply(now, (number, &reply), is_open) else {
            return self.on_reply(now, number, reply);
        };
        let records = if let Reply::Unconfirmed(records) = reply { records } else { Vec::new() };
        let found = HashMap::from_iter(records.iter().map(|record| (&record.chunk.id, record)));
        let may_have_a_rival = self.attachment.status().may_have_a_rival();
        for (token, id) in writes {
            if let Some(Task::Put(put)) = self.calls.stir(token) {
                put.on_looked_up(now, found.get(&id).copied());
                if may_have_a_rival {
                    put.distrust_reply();
                }
            }
        }
    }

    fn on_reply(&mut self, now: Time, token: u64, reply: Reply) {
        if !matches!(reply, Reply::Unconfirmed(_) | Reply::Receipt(_) | Reply::KnownEviction(_)) {
            self.asked_of_voter.remove(&token);
        }
        let may_have_a_rival = self.attachment.status().may_have_a_rival();
        match self.calls.stir(token) {
            Some(Task::Read(read)) => read.on_reply(reply),
            Some(Task::QuestionTask(question_task)) => question_task.on_reply(reply),
            Some(Task::Put(put)) => {
                let retired = (reply == Reply::Retired).then(|| put.chunk.id.clone());
                put.on_reply(now, reply);
                if may_have_a_rival {
                    put.distrust_reply();
                }
                retired.inspect(|id| self.end_writes_to_run_of(id));
            }
            None => {}
        }
    }

    /// A server has said that it holds these committed chunks.
    fn on_found(&mut self, server: ServerId, records: Vec<Record>) {
        self.attachment.note_in_reach(server);
        for record in records {
            let id = &record.chunk.id;
            for token in self.calls.about_ids(id, |it| it == id) {
                if let Some(Task::Read(read)) = self.calls.stir(token) {
                    read.on_found(server, record.clone());
                }
            }
        }
    }

    fn on_answer(&mut self, now: Time, id: ChunkId, server: ServerId, holding: Holding) {
        self.attachment.note_in_reach(server);
        self.sender.on_answered(server);
        for token in self.calls.about_ids(&id, |it| *it == id) {
            if let Some(Task::Put(put)) = self.calls.stir(token) {
                put.on_answer(now, server, &holding);
            }
        }
    }

    /// The log has said that `id` is retired, so no other write to its run can succeed either.
    fn end_writes_to_run_of(&mut self, id: &ChunkId) {
        let Some(run) = self.retired_runs.learn(id) else { return };
        let is_in_run = |id: &ChunkId| id.as_str().starts_with(run.prefix());
        for token in self.calls.about_ids(&run.first_id(), is_in_run) {
            if let Some(Task::Put(put)) = self.calls.stir(token) {
                put.on_retired();
            }
        }
    }

    /// A client with open calls is polled every [`REVIEW_EVERY`], unless its process is paused.
    fn notice_stall(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.polled_at, now) < timeouts::CLIENT_STALLED {
            return;
        }
        self.heard_at = now;
        for (token, task) in self.calls.tasks() {
            if let Task::Put(put) = task
                && self.sender.is_open(token)
            {
                put.on_client_stalled(now);
            }
        }
    }

    fn take_news(&mut self, now: Time) {
        while let Some(event) = self.sender.next_event() {
            let (SenderEvent::Decided { token, .. }
            | SenderEvent::Refused { token, .. }
            | SenderEvent::Shed { token }) = event;
            let Some(Task::Put(put)) = self.calls.stir(token) else { continue };
            match event {
                SenderEvent::Decided { by, verdict, .. } => put.on_verdict(now, by, verdict),
                SenderEvent::Refused { refusal, .. } => put.on_refused(refusal),
                SenderEvent::Shed { .. } => put.on_shed(),
            }
        }
        while let Some((token, chunk)) = self.fetcher.next_unproven() {
            if let Some(Task::Read(read)) = self.calls.stir(token) {
                read.receipt.start(chunk);
            }
        }
        while let Some(fetched) = self.fetcher.next_fetched() {
            if let Some(Task::Read(read)) = self.calls.stir(fetched.token) {
                read.on_fetched(now, fetched);
            }
        }
    }

    fn end_overdue_waits(&mut self, now: Time, out: &mut Outbox<Finished>) {
        for (_, token) in self.waiting_until.extract_if(..=(now, u64::MAX), |_| true) {
            self.waiting.remove(&token);
            let error = if self.attachment.majority_lost(now) {
                Error::NoMajority
            } else if self.attachment.status().shut {
                unavailable(&self.attachment)
            } else {
                Error::Busy
            };
            let error = with_cause(error, now, &self.attachment);
            let (result, counters) = (Err(error), self.sender.counters());
            let founding = self.attachment.map().founding;
            out.effects.push(Finished { token, result, counters, founding });
        }
    }

    fn advance(&mut self, now: Time, token: u64, out: &mut Outbox<Finished>) {
        let Some(open) = self.calls.get_mut(token) else { return };
        let grace_ends_at = (open.called_at + timeouts::NEW_CALL_GRACE).min(open.deadline);
        // Such a write ends now, so it has no use for the grace.
        let is_shed = matches!(&*open.task, Task::Put(put) if put.is_shed());
        let quorum = match *open.task {
            _ if now < grace_ends_at && !is_shed => Quorum::Awaited,
            Task::Put(_) if self.attachment.status().in_minority => Quorum::Lost,
            Task::Put(_) => self.attachment.quorum(now, open.called_at..open.deadline),
            Task::QuestionTask(_) if open.started_at - open.called_at >= HAS_WAITED_LONG => {
                self.attachment.quorum(now, open.called_at..open.deadline)
            }
            _ if self.attachment.majority_lost(now) => Quorum::Lost,
            _ => Quorum::Awaited,
        };
        let majority_lost = quorum == Quorum::Lost;
        let turn = &Turn {
            now,
            token,
            started_at: open.started_at,
            deadline: open.deadline,
            majority_lost,
            hears: now - self.heard_at.max(open.started_at) < timeouts::NOTHING_ARRIVES,
            stayed_full: self.fullness.has_outlasted(open.started_at, now),
        };
        let (sender, fetcher, net) = (&mut self.sender, &mut self.fetcher, &mut out.net);
        let context = &mut Context {
            attachment: &self.attachment,
            sender,
            fetcher,
            fallback: &mut self.fallback,
            log_check: &mut self.log_check,
            foreign: &mut self.foreign,
            experience: &mut self.experience,
            retry_line: &mut self.retry_line,
            asked_of_voter: &mut self.asked_of_voter,
            rng: &mut self.rng,
            net,
        };
        let is_denied = self.standing.denies(open.task.id())
            || (majority_lost || now >= turn.deadline) && self.attachment.denied();
        if matches!(*open.task, Task::Put(_)) && (is_denied || !self.may_write) {
            for (to, word) in self.standing.report_denied_write(now, token, self.attachment.map()) {
                context.sender.tell(now, to, word, context.net);
            }
        }
        let ending = match &mut *open.task {
            Task::Put(put) if is_denied && put.was_sent() => Ending::Now(Err(Error::KeyLapsed)),
            _ if is_denied => Ending::Now(Err(Error::Denied)),
            Task::Put(_) if !self.may_write => Ending::Now(Err(Error::Denied)),
            Task::Put(put) => match put.advance(turn, context) {
                Ending::NotBefore(_) if quorum == Quorum::Slow => Ending::Now(Err(Error::Busy)),
                ending => ending,
            },
            Task::Read(read) => read.advance(turn, context),
            Task::QuestionTask(question_task) => question_task.advance(turn, context),
        };
        open.is_sending = matches!(&*open.task, Task::Put(put) if put.is_sending());
        match ending {
            Ending::NotBefore(at) if at > now && at <= now + REVIEW_EVERY => {
                self.calls.stir_at(at, token);
            }
            Ending::NotBefore(_) => {}
            Ending::Now(result) => {
                if let (Task::Put(put), Ok(_)) = (&*open.task, &result) {
                    self.holds.on_stored(&put.chunk.id);
                }
                match (open.as_write(), &result) {
                    // A series learns of other writers' packs by conflicts.
                    (None, _) | (_, Err(Error::Conflict)) => {}
                    (Some((at, bytes)), Ok(_)) => self.reporter.on_acknowledged(now - at, bytes),
                    (Some((at, _)), Err(_)) => self.reporter.on_failed(now - at),
                }
                let result = result.map_err(|error| with_cause(error, now, &self.attachment));
                self.end(now, token, &mut out.net);
                let (counters, founding) = (self.counters(), self.attachment.map().founding);
                out.effects.push(Finished { token, result, counters, founding });
            }
        }
    }

    fn cancel(&mut self, now: Time, token: u64, net: &mut NetOut) {
        if let Some((called_at, _)) = self.calls.get_mut(token).and_then(|it| it.as_write()) {
            self.reporter.on_failed(now - called_at);
        }
        self.end(now, token, net);
    }

    /// Polls the parts whose messages can wait for the rate bound. Returns when to call again.
    fn send_lesser_messages(&mut self, now: Time, net: &mut NetOut) -> Time {
        let holding = self.holds.poll(now, &self.attachment, net);
        let reporting = self.report_if_due(now, net);
        let looking = self.fallback.poll(now, self.attachment.directory(), net);
        let fetching = self.fetcher.poll(now, self.attachment.directory(), net);
        holding.min(reporting).min(looking).min(fetching)
    }

    fn report_if_due(&mut self, now: Time, net: &mut NetOut) -> Time {
        if now >= self.reporter.due_at() {
            let (open, is_waiting) = (self.calls.writes(), |it| self.waiting.contains_key(&it));
            let report = self.reporter.report(now, open, is_waiting, self.sender.counters());
            if let Some(stream) = self.attachment.stream().filter(|_| self.may_write) {
                net.send(stream, Message::WriterReport(Box::new(report)));
            }
        }
        self.reporter.due_at()
    }

    fn end(&mut self, now: Time, token: u64, net: &mut NetOut) {
        if let Some(deadline) = self.waiting.remove(&token) {
            self.waiting_until.remove(&(deadline, token));
        }
        let Some(task) = self.calls.end(token) else { return };
        self.asked_of_voter.remove(&token);
        match *task {
            Task::Put(_) => {
                self.open_writes -= 1;
                self.log_check.finish(token);
                self.foreign.finish(token);
                self.retry_line.leave(token);
                self.sender.finish(now, token, net);
            }
            Task::Read(read) => {
                self.fetcher.give_up(now, token);
                read.search().into_iter().for_each(|search| self.fallback.finish(now, search));
            }
            Task::QuestionTask(question_task) => {
                question_task.own_stream.into_iter().for_each(|it| net.close(it))
            }
        }
    }
}

impl Core for ClientCore {
    type Input = Command;
    type Effect = Finished;

    fn on_input(&mut self, now: Time, command: Command, out: &mut Outbox<Finished>) {
        let (token, call, waited, timeout) = match command {
            Command::Start { token, call, waited, timeout } => (token, call, waited, timeout),
            Command::Cancel { token } => return self.cancel(now, token, &mut out.net),
            Command::Hold(_) if !self.may_write => return,
            Command::Hold(run) => return self.holds.take(run),
            Command::Refused(id) => return self.holds.on_refused(now, &id),
            Command::Release(run) => return self.holds.release(&run),
            Command::Queued(queued) => return self.reporter.on_queued(now, queued),
            Command::Wait { token, write_bytes, timeout } => {
                write_bytes.inspect(|&bytes| self.reporter.on_waiting(token, bytes));
                self.waiting.insert(token, now + timeout);
                self.waiting_until.insert((now + timeout, token));
                return;
            }
        };
        let task = match call {
            Call::Put { chunk, bytes } => {
                self.reporter.on_begun(now, &chunk);
                let mut put = Put::new(chunk, bytes);
                if self.retired_runs.covers(&put.chunk.id) {
                    put.on_retired();
                }
                Task::Put(put)
            }
            Call::Confirm(record) => Task::Put(Put::confirming(now, *record)),
            Call::Get(id) => Task::Read(Read::new(now, id, Some(Wanted::ALL))),
            Call::GetPart(id, wanted) => Task::Read(Read::new(now, id, Some(wanted))),
            Call::GetListed(record, wanted) => Task::Read(Read::of_listed(now, *record, wanted)),
            Call::Locate(id) => Task::Read(Read::new(now, id, None)),
            Call::LocateByMajority(id) => Task::Read(Read::by_majority(now, id)),
            Call::AskVoter(request) => Task::QuestionTask(QuestionTask::new(None, request)),
            Call::AskVoterLater(pause, request) => {
                Task::QuestionTask(QuestionTask::new(None, request).not_before(now + pause))
            }
            Call::AskAt(addr, request) => {
                Task::QuestionTask(QuestionTask::new(None, request).at(addr))
            }
            Call::AskServerAt(server, addr, request) => {
                Task::QuestionTask(QuestionTask::new(Some(server), request).at(addr))
            }
            Call::AskServer(server, request) => {
                Task::QuestionTask(QuestionTask::new(Some(server), request))
            }
        };
        self.open_writes += usize::from(matches!(task, Task::Put(_)));
        let called_at = Time(now.0.saturating_sub(waited.as_nanos() as u64));
        self.calls.start(token, task, now, called_at, now + timeout);
    }

    fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        self.heard_at = now;
        self.attachment.on_arriving(now, stream);
        self.fetcher.on_arriving(now, stream, bytes);
        self.fallback.on_arriving(now, stream);
    }

    fn on_other_keys(&mut self, stream: StreamId) {
        self.attachment.on_other_keys(stream);
    }

    fn on_other_release(&mut self, stream: StreamId, release: OtherRelease) {
        self.attachment.on_other_release(stream, release);
        for (_, task) in self.calls.tasks() {
            if let Task::QuestionTask(it) = task
                && it.own_stream == Some(stream)
            {
                it.other_release = Some(release);
            }
        }
    }

    fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        out: &mut Outbox<Finished>,
    ) {
        if matches!(event, StreamEvent::Up { .. } | StreamEvent::Message(_)) {
            self.heard_at = now;
        }
        self.standing.on_stream(stream, &event, self.attachment.map());
        let event = match self.attachment.on_stream(now, stream, event, &mut out.net) {
            Heard::FromVoter(Message::Reply { number, reply }) => {
                return self.on_voters_reply(now, number, reply);
            }
            Heard::FromVoter(Message::FullServers(full)) => {
                return self.fullness.set_full_servers(full);
            }
            Heard::FromVoter(Message::KeyLapsed { at, lapse }) => {
                return self.standing.on_lapse(at, lapse, self.attachment.map());
            }
            Heard::Handled | Heard::FromVoter(_) => return,
            Heard::Other(event) => event,
        };
        if self.foreign.owns(stream) {
            let answered = self.foreign.on_stream(now, stream, event, &mut out.net);
            return answered.into_iter().for_each(|token| _ = self.calls.stir(token));
        }
        let Some(event) = self.fetcher.on_stream(now, stream, event) else { return };
        let event = match self.fallback.on_stream(now, stream, event) {
            Looked::Found(server, records) => return self.on_found(server, records),
            Looked::Handled => return,
            Looked::Other(event) => event,
        };
        let owns =
            |task: &Task| matches!(task, Task::QuestionTask(it) if it.own_stream == Some(stream));
        let Some((token, _)) = self.calls.tasks().find(|(_, task)| owns(task)) else {
            return;
        };
        match event {
            StreamEvent::Message(Message::Reply { reply, .. }) => self.on_reply(now, token, reply),
            StreamEvent::Message(Message::TooManyStreams) => {
                out.net.close(stream);
                self.on_reply(now, token, Reply::Refused(Refusal::Busy));
            }
            StreamEvent::Up { peer, .. } => {
                if let Some(Task::QuestionTask(question_task)) = self.calls.stir(token) {
                    question_task.on_up(peer, &mut out.net);
                }
            }
            StreamEvent::Closed { denied: true } => {
                if let Some(Task::QuestionTask(question_task)) = self.calls.stir(token) {
                    question_task.handshake_refused = true;
                }
            }
            StreamEvent::Closed { denied: false } => {
                self.on_reply(now, token, Reply::Refused(Refusal::Unavailable));
            }
            _ => {}
        }
    }

    fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        self.sender.on_receive_time(now, busy, host_load);
    }

    fn on_control(&mut self, now: Time, from: Source, control: Control, net: &mut NetOut) {
        match control {
            Control::Answer { id, server, holding } => self.on_answer(now, id, server, holding),
            Control::ShowCertificate => {
                if let Some(certificate) = self.standing.certificate() {
                    self.sender.tell_at(now, from.addr, certificate, net);
                }
            }
            Control::Status(status) if status.report.echo.is_some() => {
                let server = status.report.server;
                self.sender.on_control(now, from, Control::Status(status), net);
                self.attachment.note_answer(now, server, self.sender.answer_time(server));
            }
            control => self.sender.on_control(now, from, control, net),
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<Finished>) -> Time {
        self.notice_stall(now);
        if self.open_writes > 0 {
            self.attachment.note_writing(now);
        }
        let was_waiting = self.awaits_voter(now);
        let mut attachment = self.attachment.poll(now, was_waiting, &mut out.net);
        if let Some(map) = self.attachment.take_new_map() {
            self.sender.set_map(map);
            self.retired_runs.set_founding(map.founding);
        }
        out.net.version = out.net.version.max(self.attachment.status().version);
        self.foreign.follow(now, &self.attachment, &mut out.net);
        if let Some((dated, stalled, next_due_at)) = self.attachment.newest_proof(now) {
            self.sender.note_proof(now, dated, stalled, next_due_at);
        }
        let log_binding = (self.attachment.route_changes(), self.attachment.map().version);
        let has_leader = self.attachment.route().is_some();
        if has_leader && !self.had_leader {
            self.sender.on_majority_back(now);
        }
        self.had_leader = has_leader;
        self.fullness.set_voters_are_full(self.attachment.status().full);
        if let Some(full) = self.fullness.take_news(self.attachment.map()) {
            self.sender.set_full_servers(now, &full);
        }
        let is_review = now >= self.review_at || log_binding != self.reviewed;
        if log_binding.0 != self.reviewed.0 {
            self.route_since = now;
        }
        if is_review {
            (self.review_at, self.reviewed) = (now + REVIEW_EVERY, log_binding);
            self.fullness.review(now, self.attachment.map());
            // Thousands of writes may be queued, just when there is no time to advance them all.
            let is_outvoted = self.attachment.status().in_minority;
            let waits = |open: &Open| {
                !is_outvoted
                    && !self.standing.denies(None)
                    && self.attachment.quorum(now, open.called_at..open.deadline) == Quorum::Awaited
                    && now < open.deadline
                    && !self.fullness.has_outlasted(open.started_at, now)
                    && open.is_sending
            };
            self.calls.stir_where(|open| !waits(open));
        }
        self.take_news(now);
        for token in self.calls.take_due(now) {
            self.advance(now, token, out);
        }
        while let Some(token) = self.retry_line.next_turn() {
            self.advance(now, token, out);
        }
        self.end_overdue_waits(now, out);
        if is_review {
            self.note_oldest_question(now);
        }
        let checking = self.log_check.poll(now, &self.attachment, &mut self.sender, &mut out.net);
        self.foreign.poll(now, &self.attachment, &mut self.sender, &mut out.net);
        if !was_waiting && self.awaits_voter(now) {
            attachment = self.attachment.poll(now, true, &mut out.net);
        }
        let lesser_wait = self.sender.lesser_messages_wait(now);
        let lesser = lesser_wait.unwrap_or_else(|| self.send_lesser_messages(now, &mut out.net));
        let sending = self.sender.poll(now, &mut out.net);
        let passing = self.sender.pass_streams(now, &mut out.net);
        self.take_news(now);
        let review = if self.calls.is_empty() { Time::NEVER } else { self.review_at };
        let wait_ends = self.waiting_until.first().map_or(Time::NEVER, |&(at, _)| at);
        let calls = self.calls.next_due_at().min(wait_ends).max(now);
        attachment.min(sending).min(lesser).min(passing).min(checking).min(review).min(calls)
    }
}
