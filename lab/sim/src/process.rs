//! One running core, with its own clock, and the state of the thread that runs it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use chunkcast_client::core::ClientCore;
use chunkcast_fabric::Delivery;
use chunkcast_server::ServerCore;
use chunkcast_voter::VoterCore;
use chunkcast_wire::send_lanes::REFILL_INTERVAL;
use chunkcast_wire::{
    Body, Core, Crowd, Held, Message, NetOut, Outbox, Reply, Source, StreamEvent, StreamId,
    StreamOp, Time,
};
use chunkcast_workload::Host;

use crate::costs::{Bill, Cost, Node};
use crate::forwarding::Forwarding;
use crate::inbox::Inbox;
use crate::network::{Sent, message_bytes};
use crate::receiving_lanes::ReceivingLanes;
use crate::relief::Relief;
use crate::send_lanes::SendLanes;
use crate::stream_lanes::StreamLanes;

/// As in the real event loop, a thread naps between turns once so much data has come with no lull.
const DENSE_BYTES: usize = 256 << 10;
const LULL: Duration = Duration::from_micros(500);
const SHORTEST_NAP: Duration = Duration::from_micros(100);

const MILLION: u128 = 1_000_000;

/// Never used twice, so whatever was meant for a dead process finds nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pid(pub usize);

/// Something on a process's agenda.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    /// Give the process a turn, because it has had events.
    Wake,
    /// Give it a turn, if its core still wants that by now.
    Timer,
    /// The work of this worker of its disk is finished.
    Disk(usize),
    /// This sending lane has sent its first job, which frees a core of the machine.
    Sent {
        lane: usize,
        machine: usize,
    },
    /// This receiving lane has read a batch, which also frees a core.
    Read {
        lane: usize,
        machine: usize,
    },
    /// This receiving lane wakes.
    Napped {
        lane: usize,
    },
    /// The lane of this stream has finished its first message.
    Decrypted(StreamId),
    /// These two free a core of the machine, even if the process has ended meanwhile.
    TurnEnd {
        machine: usize,
    },
    SliceEnd {
        machine: usize,
    },
}

pub struct Running<C: Core> {
    pub core: C,
    pub out: Outbox<C::Effect>,
}

pub enum Program {
    Server(Box<Running<ServerCore>>),
    Voter(Box<Running<VoterCore>>),
    Client(Box<Running<ClientCore>>),
}

/// Runs the same code on whichever kind of core a program has.
macro_rules! with_core {
    ($program:expr, $core:ident, $out:ident => $body:expr) => {
        match $program {
            Program::Server(running) => with_core!(@ running, $core, $out => $body),
            Program::Voter(running) => with_core!(@ running, $core, $out => $body),
            Program::Client(running) => with_core!(@ running, $core, $out => $body),
        }
    };
    (@ $running:ident, $core:ident, $out:ident => $body:expr) => {{
        let Running { core: $core, out: $out } = &mut **$running;
        $body
    }};
}

pub fn running<C: Core>(core: C) -> Box<Running<C>> {
    Box::new(Running { core, out: Outbox::default() })
}

/// A process's clock, against the world's. No two agree, as no two real ones do.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub offset_ns: u64,
    pub drift_ppm: i64,
}

impl Clock {
    pub fn read(self, now: Time) -> Time {
        Time((u128::from(now.0) * self.pace() / MILLION) as u64 + self.offset_ns)
    }

    /// The first moment at which it reads `local`.
    fn world_time(self, local: Time) -> Time {
        if local == Time::NEVER {
            return local;
        }
        let run = u128::from(local.0.saturating_sub(self.offset_ns));
        Time((run * MILLION).div_ceil(self.pace()).try_into().unwrap_or(u64::MAX))
    }

    fn pace(self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadState {
    Asleep,
    /// A [`Due::Wake`] is on the agenda.
    Waking,
    /// In a turn, or waiting for a core to begin one.
    Awake,
}

pub struct Process {
    pub host: Host,
    /// Whose cores it runs on.
    pub machine: usize,
    pub program: Program,
    pub clock: Clock,
    pub state: ThreadState,
    pub inbox: Inbox,
    /// Whether anything has happened since its last turn began.
    pub has_news: bool,
    /// Whether that turn left something in the inbox.
    pub has_backlog: bool,
    /// The work that its present or next turn must pay for.
    pub bill: Bill,
    /// What the present turn sends when it ends.
    pub outgoing: NetOut,
    pub forwarding: Forwarding,
    pub receiving_lanes: ReceivingLanes,
    pub relief: Relief,
    pub send_lanes: SendLanes,
    pub stream_lanes: StreamLanes,
    /// The processor time that the present turn needs beyond its present slice.
    pub turn_left: Duration,
    /// The processor time of all its turns.
    pub loop_time: Duration,
    pub loop_bill: Bill,
    pub last_turn_at: Time,
    /// What that turn spent on receiving datagrams.
    receive_time: Duration,
    /// Until then only a timer wakes it.
    pub nap_until: Time,
    /// When data last came, and how much has come since there was a lull.
    dense_data: (Time, usize),
    /// When the core wants to be polled, and the earliest timer that is on the agenda for it.
    pub wants_at: Time,
    pub timer_at: Time,
    /// While it is paused, the workers of its disk that have finished their work.
    pub frozen: Option<Vec<usize>>,
    /// Streams that the core has closed, of which it must hear no more.
    closed: BTreeSet<StreamId>,
}

impl Process {
    pub fn new(
        host: Host,
        machine: usize,
        cores: usize,
        program: Program,
        clock: Clock,
        bill: Bill,
    ) -> Process {
        Process {
            host,
            machine,
            program,
            clock,
            state: ThreadState::Asleep,
            inbox: Inbox::default(),
            has_news: false,
            has_backlog: false,
            loop_bill: bill.scaled(0.0),
            bill,
            outgoing: NetOut::default(),
            forwarding: Forwarding::default(),
            receiving_lanes: ReceivingLanes::new(cores),
            relief: Relief::default(),
            send_lanes: SendLanes::new(cores),
            stream_lanes: StreamLanes::new(),
            turn_left: Duration::ZERO,
            loop_time: Duration::ZERO,
            last_turn_at: Time::ZERO,
            receive_time: Duration::ZERO,
            nap_until: Time::ZERO,
            dense_data: (Time::ZERO, 0),
            wants_at: Time::NEVER,
            timer_at: Time::NEVER,
            frozen: None,
            closed: BTreeSet::new(),
        }
    }

    pub fn node(&self) -> Node {
        match (&self.program, self.host) {
            (Program::Server(_), _) => Node::Server,
            (Program::Voter(_), _) => Node::Voter,
            (Program::Client(_), Host::Writer(_)) => Node::Writer,
            (Program::Client(_), _) => Node::Reader,
        }
    }

    pub fn on_datagrams(&mut self, now: Time, in_socket: Range<Time>, delivery: &Delivery<Sent>) {
        let arrived = in_socket.start;
        let Sent { from, transmit, late } = delivery.payload();
        let from = Source { addr: *from, key: transmit.key };
        let local_now = self.clock.read(now);
        self.bill.add(Cost::DatagramIn, 1);
        let mut bytes = 0;
        with_core!(&mut self.program, core, out => match &transmit.body {
            Body::Control(control) => {
                tracing::trace!("from {}: {control:?}", from.addr);
                self.bill.add_control(control, delivery.run().bytes as usize);
                core.on_control(local_now, from, control.clone(), &mut out.net);
                for (transfer, onward) in out.net.onward.drain(..) {
                    self.forwarding.set(local_now, transfer, onward, &mut self.bill);
                }
            }
            Body::Burst(burst) => {
                let held = Held {
                    by_writer_us: late.as_micros().min(u16::MAX.into()) as u32,
                    in_socket_us: (now - arrived).as_micros() as u32,
                    after_read_us: (now - in_socket.end).as_micros() as u32,
                    forwarders: burst.hops.passed,
                    follows_gap: burst.hops.follows_gap && delivery.packets.start == 0,
                };
                let pieces = burst.part(delivery.packets.clone(), held);
                self.bill.add(Cost::Packet, pieces.indexes.len());
                bytes = pieces.bytes();
                core.on_data(local_now, from, &pieces);
            }
        });
        if bytes > 0 {
            self.bill.add(Cost::DataByteIn, bytes);
            let (last_at, so_far) = self.dense_data;
            self.dense_data = (now, if now - last_at > LULL { bytes } else { so_far + bytes });
        }
    }

    /// A simulated turn does all its work at its start, so the core hears of one turn's time at the
    /// next, when that time has passed.
    pub fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        let (now, busy) = (self.clock.read(now), std::mem::replace(&mut self.receive_time, busy));
        if !busy.is_zero() {
            self.receiving_lanes.roster.on_receive_time(busy, host_load);
            with_core!(&mut self.program, core, _out => core.on_receive_time(now, busy, host_load));
        }
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        if self.closed.contains(&stream) {
            return;
        }
        if matches!(event, StreamEvent::Up { .. }) {
            self.bill.add(Cost::Handshake, 1);
        }
        match &event {
            StreamEvent::Message(Message::Reply { reply: Reply::Bytes(bytes), .. }) => {
                tracing::debug!("{stream:?}: {} bytes of a chunk", bytes.len());
            }
            StreamEvent::Message(
                Message::Ping
                | Message::Pong { .. }
                | Message::StatusChanged(_)
                | Message::Voter(_),
            ) => {
                tracing::trace!("{stream:?}: {event:?}");
            }
            _ => tracing::debug!("{stream:?}: {event:?}"),
        }
        let now = self.clock.read(now);
        with_core!(&mut self.program, core, out => core.on_stream(now, stream, event, out));
    }

    pub fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        let now = self.clock.read(now);
        with_core!(&mut self.program, core, _out => core.on_arriving(now, stream, bytes));
    }

    pub fn on_leaving(&mut self, now: Time, stream: StreamId) {
        let now = self.clock.read(now);
        with_core!(&mut self.program, core, _out => core.on_leaving(now, stream));
    }

    fn decisions(&self) -> u64 {
        let Program::Voter(voter) = &self.program else { return 0 };
        voter.core.commits()
    }

    /// Polls the core, and moves what it wants sent to `outgoing`.
    pub fn poll(&mut self, now: Time) {
        self.send_lanes.look();
        let decided = self.decisions();
        let wake = with_core!(&mut self.program, core, out => {
            out.net.backlog = self.send_lanes.loads.backlog();
            let wake = core.poll(self.clock.read(now), out);
            self.outgoing.transmits.append(&mut out.net.transmits);
            self.outgoing.stream_ops.append(&mut out.net.stream_ops);
            self.outgoing.joins = out.net.joins.take();
            self.outgoing.version = out.net.version;
            let until = |crowd| self.clock.world_time(out.net.gather_until.of(crowd));
            self.inbox.gather_until = Crowd::ALL.map(until);
            wake
        });
        self.bill.add(Cost::Decision, self.decisions().saturating_sub(decided) as usize);
        self.send_lanes.take_from(now, &mut self.outgoing.transmits, &mut self.bill);
        self.wants_at = self.send_lanes.loads.next_poll(now, self.clock.world_time(wake));
        self.wants_at = self.wants_at.min(self.inbox.gathered_due_at());
        let beside_lanes = self.receiving_lanes.longest_rest();
        self.wants_at = self.wants_at.min(beside_lanes.map_or(Time::NEVER, |rest| now + rest));
        self.outgoing.transmits.iter().for_each(|transmit| self.bill.add_transmit(transmit));
        let mut streams_written = BTreeSet::new();
        for (stream, op) in &self.outgoing.stream_ops {
            match op {
                StreamOp::Send(message) => {
                    streams_written.insert(stream);
                    self.bill.add_sent_message(message, message_bytes(message));
                }
                StreamOp::Close => _ = self.closed.insert(*stream),
                StreamOp::Prioritize => _ = self.inbox.prioritized.insert(*stream),
                StreamOp::Gather(crowd) => _ = self.inbox.crowds.insert(*stream, *crowd),
                StreamOp::Open(_) => {}
            }
        }
        self.bill.add(Cost::StreamWrite, streams_written.len());
    }

    /// How long the real event loop would now sleep where no packet can wake it.
    pub fn nap(&mut self, now: Time) -> Duration {
        let (last_at, bytes) = self.dense_data;
        let gathering = with_core!(&mut self.program, core, _out => core.gather_for());
        if last_at == self.last_turn_at && bytes >= DENSE_BYTES {
            let longest = self.receiving_lanes.longest_rest().unwrap_or(3 * SHORTEST_NAP);
            return gathering.clamp(SHORTEST_NAP, longest);
        }
        // Statuses wait for the refill, since the lanes have work until then.
        if self.send_lanes.loads.is_busy() && self.wants_at - now <= REFILL_INTERVAL {
            return REFILL_INTERVAL;
        }
        let left = gathering.saturating_sub(now - self.last_turn_at);
        if left >= SHORTEST_NAP { left } else { Duration::ZERO }
    }
}
