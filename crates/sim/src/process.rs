//! One running core, with its own clock, and what waits for it while it is frozen.

use std::collections::BTreeSet;

use chunkcast_client::core::ClientCore;
use chunkcast_fabric::Delivery;
use chunkcast_lab::Host;
use chunkcast_server::ServerCore;
use chunkcast_voter::VoterCore;
use chunkcast_wire::{
    Body, Core, Message, NetOut, Outbox, Reply, Source, StreamEvent, StreamId, StreamOp, Time,
    Transmit,
};

use crate::network::Incoming;

/// The receive buffer of every datagram socket.
pub const SOCKET_BYTES: usize = 4 << 20;

const MILLION: u128 = 1_000_000;

/// Never used twice, so whatever was meant for a dead process finds nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pid(pub usize);

/// Something on a process's agenda.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    /// Poll the core, because it has had events.
    Turn,
    /// Poll the core, if it still wants that by now.
    Timer,
    /// The work in this lane of its disk is finished.
    Disk(usize),
}

pub enum Event {
    Due(Due),
    Incoming(Incoming),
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

#[derive(Default)]
pub struct Frozen {
    pub events: Vec<Event>,
    datagram_bytes: usize,
}

impl Frozen {
    /// Keeps the event for later, unless it is datagrams that the socket has no room for.
    pub fn hold(&mut self, event: Event) {
        if let Event::Incoming(Incoming::Datagrams(delivery)) = &event {
            if self.datagram_bytes >= SOCKET_BYTES {
                return;
            }
            self.datagram_bytes += delivery.packets.len() * delivery.run().packet_bytes as usize;
        }
        self.events.push(event);
    }
}

pub struct Process {
    pub host: Host,
    pub program: Program,
    pub clock: Clock,
    pub turn_is_due: bool,
    /// When the core wants to be polled, and the earliest timer that is on the agenda for it.
    pub wants_at: Time,
    pub timer_at: Time,
    pub frozen: Option<Frozen>,
    /// Streams that the core has closed, of which it must hear no more.
    closed: BTreeSet<StreamId>,
}

impl Process {
    pub fn new(host: Host, program: Program, clock: Clock) -> Process {
        let (wants_at, timer_at, closed) = (Time::NEVER, Time::NEVER, BTreeSet::new());
        Process {
            host,
            program,
            clock,
            turn_is_due: false,
            wants_at,
            timer_at,
            frozen: None,
            closed,
        }
    }

    pub fn net(&mut self) -> &mut NetOut {
        with_core!(&mut self.program, _core, out => &mut out.net)
    }

    pub fn on_datagrams(&mut self, now: Time, delivery: &Delivery<Transmit>) {
        let (now, transmit) = (self.clock.read(now), delivery.payload());
        let from = Source { addr: delivery.run().from, key: transmit.key };
        with_core!(&mut self.program, core, out => match &transmit.body {
            Body::Control(control) => {
                tracing::trace!("from {}: {control:?}", from.addr);
                core.on_control(now, from, control.clone(), &mut out.net);
            }
            Body::Burst(burst) => {
                let (first, count) = (delivery.packets.start as usize, delivery.packets.len());
                for data in burst.pieces().skip(first).take(count) {
                    core.on_data(now, from, data, &mut out.net);
                }
            }
        });
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        if self.closed.contains(&stream) {
            return;
        }
        match &event {
            StreamEvent::Message(Message::Reply { reply: Reply::Bytes(bytes), .. }) => {
                tracing::debug!("{stream:?}: {} bytes of a chunk", bytes.len());
            }
            StreamEvent::Message(
                Message::Ping
                | Message::Pong { .. }
                | Message::StatusChanged(_)
                | Message::Council(_),
            ) => {
                tracing::trace!("{stream:?}: {event:?}");
            }
            _ => tracing::debug!("{stream:?}: {event:?}"),
        }
        let now = self.clock.read(now);
        with_core!(&mut self.program, core, out => core.on_stream(now, stream, event, out));
    }

    /// Returns when, by the world's clock, the core wants its next turn.
    pub fn poll(&mut self, now: Time) -> Time {
        let now = self.clock.read(now);
        let wake = with_core!(&mut self.program, core, out => {
            let wake = core.poll(now, out);
            let closes = out.net.stream_ops.iter().filter(|(_, op)| matches!(op, StreamOp::Close));
            self.closed.extend(closes.map(|&(stream, _)| stream));
            wake
        });
        self.clock.world_time(wake)
    }
}
