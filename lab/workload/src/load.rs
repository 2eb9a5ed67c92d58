//! What one writer, reader or operator does during a run, and its record of the answers.

mod operator;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use chunkcast_check::{Call, Content, Op, Outcome};
use chunkcast_wire::{ChunkId, SerialMap};

use self::operator::{Operator, Order};
use self::reader::{Read, Reader};
use self::writer::{Write, Writer};
use crate::{Host, Nanos, Payload, SECOND, Workload, nanos};

pub const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A call to make on the host's client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub token: u64,
    pub id: ChunkId,
    pub action: Action,
    /// By default a write's outlasts the drain, so a client gives up only when it is refused.
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Put(Payload),
    Get,
    Locate,
    /// The request's ID is the run's prefix.
    Retire,
}

/// One host's load. Call [`next`](Load::next) until it has nothing, after each
/// [`answer`](Load::answer) and at [`wake_at`](Load::wake_at), until [`is_done`](Load::is_done).
pub struct Load {
    host: Host,
    role: Role,
    drain_end: Nanos,
    /// How long a frame may wait before it is lost.
    buffer: Nanos,
    has_lost_frame: bool,
    write_timeout: Option<Duration>,
    read_timeout: Duration,
    tokens: u64,
    open: SerialMap<(Task, Nanos)>,
    answered: Vec<Answered>,
}

#[derive(Debug)]
enum Role {
    Writer(Writer),
    Reader(Reader),
    Operator(Operator),
    Idle,
}

#[derive(Clone, Debug)]
enum Task {
    Write(Write),
    Read(Read),
    Order(Order),
}

#[derive(Debug)]
struct Answered {
    task: Task,
    invoked: Nanos,
    returned: Nanos,
    /// The frames of a pack share theirs.
    outcome: Arc<Outcome>,
}

impl Task {
    fn parts(&self) -> (&ChunkId, Action, Nanos) {
        match self {
            Task::Write(write) => (&write.id, Action::Put(write.payload), write.due),
            Task::Read(read) => (&read.id, read.action, read.due),
            Task::Order(order) => (&order.id, order.action, order.due),
        }
    }
}

impl Load {
    pub fn new(workload: &Workload, host: Host) -> Load {
        let own = workload.beamline_of(host).map(|beamline| workload.like(beamline));
        let workload = own.as_ref().unwrap_or(workload);
        let role = match host {
            Host::Writer(number) => Role::Writer(Writer::new(workload, number)),
            Host::Reader(number) => Role::Reader(Reader::new(workload, number)),
            Host::Conductor if workload.runs.keep > 0 => Role::Operator(Operator::new(workload)),
            Host::Server(_) | Host::Conductor => Role::Idle,
        };
        Load {
            host,
            role,
            drain_end: workload.drain_end_ns(),
            buffer: nanos(workload.buffer_s),
            has_lost_frame: false,
            write_timeout: Some(Duration::from_nanos(nanos(workload.writers.timeout_s)))
                .filter(|it| !it.is_zero()),
            read_timeout: Duration::from_nanos(nanos(workload.readers.timeout_s)),
            tokens: 0,
            open: SerialMap::default(),
            answered: Vec::new(),
        }
    }

    /// Lets an open loop hand its client all that `buffer_s` holds, up to `most_bytes`, as a detector's
    /// program would. A client that sees only the front of its backlog cannot tell how far behind it is.
    pub fn holding_its_buffer(mut self, most_bytes: u64) -> Load {
        if let Role::Writer(writer) = &mut self.role {
            writer.hold_frames_of(self.buffer, most_bytes);
        }
        self
    }

    /// Whether the report is sure to count a lost frame of this host's.
    pub fn has_lost_frame(&self) -> bool {
        self.has_lost_frame
    }

    /// Ends the load early. The calls that were due before `now` are still made and waited for.
    pub fn stop_at(&mut self, now: Nanos) {
        let load_end = match &mut self.role {
            Role::Writer(writer) => &mut writer.load_end,
            Role::Reader(reader) => &mut reader.load_end,
            Role::Operator(operator) => &mut operator.load_end,
            Role::Idle => return,
        };
        *load_end = now.min(*load_end);
    }

    /// A call that is due. It counts as made at `now`.
    pub fn next(&mut self, now: Nanos) -> Option<Request> {
        if now >= self.drain_end {
            return None;
        }
        let (task, timeout) = match &mut self.role {
            Role::Writer(writer) => (
                Task::Write(writer.next(now)?),
                self.write_timeout.unwrap_or(Duration::from_nanos(self.drain_end - now + SECOND)),
            ),
            Role::Reader(reader) => (Task::Read(reader.next(now)?), self.read_timeout),
            Role::Operator(operator) => (Task::Order(operator.next(now)?), READ_TIMEOUT),
            Role::Idle => return None,
        };
        self.tokens += 1;
        let (id, action, _) = task.parts();
        let request = Request { token: self.tokens, id: id.clone(), action, timeout };
        self.open.insert(self.tokens, (task, now));
        Some(request)
    }

    /// Records an answer. A write that it does not settle is sent again a little later.
    pub fn answer(&mut self, now: Nanos, token: u64, outcome: impl Into<Arc<Outcome>>) {
        let outcome = outcome.into();
        let Some((task, invoked)) = self.open.remove(token) else { return };
        match (&mut self.role, &task) {
            (Role::Writer(writer), Task::Write(write)) => {
                self.has_lost_frame |= now > write.due + self.buffer && !writer.has_twins();
                writer.answered(now, write, &outcome)
            }
            (Role::Reader(reader), Task::Read(read)) => reader.answered(read, &outcome),
            (Role::Operator(operator), Task::Order(order)) => {
                operator.answered(now, order, &outcome)
            }
            _ => unreachable!("a host has one role for life"),
        }
        self.answered.push(Answered { task, invoked, returned: now, outcome });
    }

    /// The host's client died, and will answer none of the open calls.
    pub fn abandon(&mut self, now: Nanos) {
        while let Some((token, _)) = self.open.first() {
            self.answer(now, token, Outcome::Open);
        }
    }

    /// When to call `next` and `is_done` again, if no answer comes first. It may have passed.
    pub fn wake_at(&self) -> Nanos {
        self.next_due().map_or(self.drain_end, |due| due.min(self.drain_end))
    }

    pub fn is_done(&self, now: Nanos) -> bool {
        now >= self.drain_end || self.open.is_empty() && self.next_due().is_none()
    }

    fn next_due(&self) -> Option<Nanos> {
        match &self.role {
            Role::Writer(writer) => writer.next_due(),
            Role::Reader(reader) => reader.next_due(),
            Role::Operator(operator) => operator.next_due(),
            Role::Idle => None,
        }
    }

    /// Those whose content [`Load::finish_with`] will ask for.
    pub fn payloads(&self) -> Vec<Payload> {
        let open = self.open.iter().map(|(_, (task, _))| task);
        let tasks = self.answered.iter().map(|it| &it.task).chain(open);
        let payloads = tasks.filter_map(|task| match task {
            Task::Write(write) => Some(write.payload),
            _ => None,
        });
        BTreeSet::from_iter(payloads).into_iter().collect()
    }

    /// The host's part of the history. Payloads are made and hashed again here, which keeps that
    /// work out of the measured time and owes nothing to the client's own hashing.
    pub fn finish(self, now: Nanos) -> Vec<Op> {
        self.finish_with(now, Payload::content)
    }

    /// Like [`Load::finish`], for a run that stood in for the bytes or has hashed them already.
    pub fn finish_with(mut self, now: Nanos, content: impl Fn(&Payload) -> Content) -> Vec<Op> {
        self.abandon(now);
        if let Role::Writer(writer) = self.role {
            self.answered.extend(writer.into_unsent(now).into_iter().map(|write| Answered {
                task: Task::Write(write),
                invoked: now,
                returned: now,
                outcome: Outcome::Unsent.into(),
            }));
        }
        let mut contents = HashMap::new();
        let op = |Answered { task, invoked, returned, outcome }| {
            let (id, action, due_ns) = task.parts();
            let outcome = Arc::unwrap_or_clone(outcome);
            let call = match action {
                Action::Put(Payload { size, .. }) if outcome == Outcome::Unsent => {
                    Call::Put(Content { digest: Default::default(), size })
                }
                Action::Put(payload) => {
                    Call::Put(*contents.entry(payload).or_insert_with(|| content(&payload)))
                }
                Action::Get => Call::Get,
                Action::Locate => Call::Locate,
                Action::Retire => Call::Retire,
            };
            let (host, id) = (self.host, id.to_string());
            Op { host, id, call, due_ns, invoke_ns: invoked, return_ns: returned, outcome }
        };
        self.answered.into_iter().map(op).collect()
    }
}
