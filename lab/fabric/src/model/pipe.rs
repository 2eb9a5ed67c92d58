//! Streams, as TCP makes them look: lossless and ordered, but taking their share of every link.
//!
//! A pipe is one direction of a stream. Only counts of bytes travel, so order needs no care: a
//! write arrives once as many bytes have arrived as were written up to its end.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::relay::Place;
use chunkcast_wire::timeouts::STREAM_PROGRESS;

use super::topology::{HostIndex, SPINE, SwitchIndex};
use super::{Arrival, Class, Event, Fabric, TOGETHER_NS};

const TCP_IP_BYTES: u64 = 52;
const SEGMENT_BYTES_MAX: u64 = 256 << 10;
/// A pipe keeps a round trip and this much more of its slowest link under way.
const WINDOW_SLACK_NS: u64 = 2_000_000;
const WINDOW_BYTES_MAX: u64 = 4 << 20;
/// How long a segment that found no room waits, as if it had been dropped and sent again.
const RETRY: Duration = Duration::from_millis(1);
/// On a lossy link: how soon Linux sends a lost segment again, and if that is lost too, its first timeout.
const FAST_RETRANSMIT: Duration = Duration::from_millis(10);
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUTS: u32 = 6;
/// A stall of so many timeouts is a [`Silence`]. Two of them in a row outlast a proof of a majority.
const SILENT_TIMEOUTS: usize = 2;
const MAX_SILENCES: usize = 1 << 16;

/// A stream that a lossy link has stopped for 0.6 s or more. Its ends cannot tell that from a cut.
#[derive(Clone, Debug)]
pub struct Silence {
    pub ends: [Place; 2],
    pub during: std::ops::Range<Time>,
}

/// Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PipeId(u64);

/// Offsets into the stream: `written >= sent >= received >= delivered`.
pub(super) struct Pipe<S> {
    from: HostIndex,
    to: HostIndex,
    class: Class,
    written: u64,
    sent: u64,
    /// Ahead of `delivered` only while a fault blocks the pipe.
    received: u64,
    delivered: u64,
    /// When the last [`Arrival`] was, or the write that ended an idle spell, and `delivered` then.
    reported: (Time, u64),
    /// Until then it waits for a segment that a lossy link has dropped.
    stalled_until: Time,
    /// With the offset at which each ends.
    writes: VecDeque<(u64, S)>,
    /// Set for a bulk pipe if the fabric has `greedy_streams`.
    reno: Option<Reno>,
}

/// A window that grows until a queue overflows, and then halves (RFC 5681).
struct Reno {
    window: u64,
    /// It doubles in each round trip until the first loss.
    in_slow_start: bool,
    /// Losses count as one until the stream has arrived up to this offset.
    recovers_at: u64,
}

impl Reno {
    fn new(mtu: u64) -> Reno {
        Reno { window: 10 * mtu, in_slow_start: true, recovers_at: 0 }
    }

    fn on_arrived(&mut self, bytes: u64, mtu: u64) {
        let growth = if self.in_slow_start { bytes } else { (mtu * bytes).div_ceil(self.window) };
        self.window = (self.window + growth).min(WINDOW_BYTES_MAX);
    }

    fn on_loss(&mut self, received: u64, sent: u64, mtu: u64) {
        if received >= self.recovers_at {
            let window = (self.window / 2).max(2 * mtu);
            *self = Reno { window, in_slow_start: false, recovers_at: sent };
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Segment {
    pipe: PipeId,
    pub from: HostIndex,
    pub to: HostIndex,
    class: Class,
    bytes: u64,
    wire_bytes: u64,
}

impl<P, S> Fabric<P, S> {
    pub fn open_pipe(&mut self, from: Place, to: Place, class: Class) -> PipeId {
        let (from, to) = (self.topology.host(from), self.topology.host(to));
        let writes = VecDeque::new();
        let is_greedy = self.config.greedy_streams && class == Class::Bulk;
        let reno = is_greedy.then(|| Reno::new(self.config.mtu.into()));
        let pipe = Pipe {
            from,
            to,
            class,
            written: 0,
            sent: 0,
            received: 0,
            delivered: 0,
            reported: (self.now, 0),
            stalled_until: Time::ZERO,
            writes,
            reno,
        };
        self.pipes_opened += 1;
        self.pipes.insert(PipeId(self.pipes_opened), pipe);
        PipeId(self.pipes_opened)
    }

    /// Forgets the pipe with all that is under way in it. To close in order, write a last item.
    pub fn close_pipe(&mut self, pipe: PipeId) {
        self.pipes.remove(&pipe);
    }

    /// `item` arrives after `bytes` more bytes, or one if that is 0. The caller bounds
    /// [`Fabric::pipe_backlog`]. A closed pipe takes nothing.
    pub fn write(&mut self, now: Time, id: PipeId, bytes: usize, item: S) {
        self.advance(now);
        let Some(pipe) = self.pipes.get_mut(&id) else { return };
        if pipe.writes.is_empty() {
            pipe.reported.0 = self.now;
        }
        pipe.written += bytes.max(1) as u64;
        pipe.writes.push_back((pipe.written, item));
        self.fill_window(id);
    }

    /// The bytes written that have not arrived.
    pub fn pipe_backlog(&self, pipe: PipeId) -> u64 {
        self.pipes.get(&pipe).map_or(0, |pipe| pipe.written - pipe.delivered)
    }

    fn fill_window(&mut self, id: PipeId) {
        let Some(pipe) = self.pipes.get_mut(&id).filter(|pipe| pipe.sent < pipe.written) else {
            return;
        };
        let mtu = u64::from(self.config.mtu);
        let pace = self.topology.bottleneck(pipe.from, pipe.to);
        let segment_max = pace.bytes_in(TOGETHER_NS).clamp(mtu, SEGMENT_BYTES_MAX) - TCP_IP_BYTES;
        let round_trip_ns = 2000 * (self.config.delay_us + self.config.jitter_us);
        let window =
            pace.bytes_in(round_trip_ns + WINDOW_SLACK_NS).clamp(4 * mtu, WINDOW_BYTES_MAX);
        let window = pipe.reno.as_ref().map_or(window, |reno| reno.window);
        let host = &mut self.topology.hosts[pipe.from];
        while pipe.sent < pipe.written && pipe.sent - pipe.delivered < window {
            let bytes = segment_max.min(pipe.written - pipe.sent);
            let wire_bytes = bytes + bytes.div_ceil(mtu - TCP_IP_BYTES) * TCP_IP_BYTES;
            pipe.sent += bytes;
            if let Place::Writer(writer) = host.place {
                self.meter.writer_streamed(self.now, writer, wire_bytes);
            }
            let (from, to, class) = (pipe.from, pipe.to, pipe.class);
            let segment = Segment { pipe: id, from, to, class, bytes, wire_bytes };
            if pipe.from == pipe.to {
                self.agenda.schedule(self.now, Event::SegmentAtHost(segment));
            } else {
                let at = host.nic.transmit(self.now, pipe.class, wire_bytes, mtu);
                self.agenda.schedule(at, Event::SegmentAtSwitch(host.switch, segment));
            }
        }
    }

    pub(super) fn forward_segment(&mut self, at_switch: SwitchIndex, segment: Segment) {
        let Segment { pipe: PipeId(flow), to, wire_bytes, .. } = segment;
        let (class, mtu) = (self.queue_for(segment.class), self.config.mtu.into());
        let host = &self.topology.hosts[to];
        let (port, next) = match at_switch {
            switch if switch == host.switch => (host.port, None),
            SPINE => (self.topology.port_down(host.switch, flow), Some(host.switch)),
            rack => (self.topology.port_up(rack, flow), Some(SPINE)),
        };
        let switch = &mut self.topology.switches[at_switch];
        let queued = switch.ports[port].backlog(self.now, class);
        // A pipe with a fixed window stops where the queue could still double, as TCP would on average.
        // A greedy one takes any room, and so do the few bytes of a voter's that have lost their priority.
        let takes_any_room =
            class != segment.class || (class == Class::Bulk && self.config.greedy_streams);
        let wanted = if takes_any_room { wire_bytes } else { queued + wire_bytes };
        if queued > 0 && switch.room(self.now, port, class, wanted) < wanted {
            if let Some(pipe) = self.pipes.get_mut(&segment.pipe) {
                if let Some(reno) = &mut pipe.reno {
                    reno.on_loss(pipe.received, pipe.sent, mtu);
                }
                self.agenda.schedule(self.now + RETRY, Event::SegmentAtSwitch(at_switch, segment));
            }
            return;
        }
        let at = switch.transmit(self.now, port, class, wire_bytes, mtu);
        match next {
            Some(switch) => self.agenda.schedule(at, Event::SegmentAtSwitch(switch, segment)),
            None => {
                let at = self.arrival_time(to, class, at);
                self.agenda.schedule(at, Event::SegmentAtHost(segment));
            }
        }
    }

    pub(super) fn receive_segment(&mut self, segment: Segment) {
        if let Some(pipe) = self.pipes.get_mut(&segment.pipe) {
            // A window that is not in use does not grow (RFC 7661).
            if let Some(reno) = pipe.reno.as_mut().filter(|_| pipe.sent < pipe.written) {
                reno.on_arrived(segment.bytes, self.config.mtu.into());
            }
            pipe.received += segment.bytes;
            self.stall_if_lost(segment);
            self.deliver_received(segment.pipe);
        }
    }

    /// A stalled stream sends nothing, so the segments behind a lost one are not drawn.
    fn stall_if_lost(&mut self, segment: Segment) {
        let loss = self.link_loss(segment.from, segment.to);
        let packets = segment.bytes.div_ceil(u64::from(self.config.mtu)) as i32;
        if loss == 0.0
            || self.now < self.pipes[&segment.pipe].stalled_until
            || !self.chance(1.0 - (1.0 - loss).powi(packets))
        {
            return;
        }
        let timeouts = (0..MAX_TIMEOUTS).take_while(|_| self.chance(loss)).count();
        let until = self.now + FAST_RETRANSMIT + FIRST_TIMEOUT * ((1 << timeouts) - 1);
        if timeouts >= SILENT_TIMEOUTS && self.silences.len() < MAX_SILENCES {
            let ends = [segment.from, segment.to].map(|host| self.topology.hosts[host].place);
            self.silences.push(Silence { ends, during: self.now..until });
        }
        self.pipes.entry(segment.pipe).and_modify(|pipe| pipe.stalled_until = until);
        self.agenda.schedule(until, Event::SegmentAtHost(Segment { bytes: 0, ..segment }));
    }

    pub fn silences(&self) -> &[Silence] {
        &self.silences
    }

    pub(super) fn resume_pipes(&mut self) {
        let stalled = self.pipes.iter().filter(|(_, pipe)| pipe.received > pipe.delivered);
        for id in stalled.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.deliver_received(id);
        }
    }

    fn deliver_received(&mut self, id: PipeId) {
        let is_stopped =
            |it: &Pipe<S>| self.now < it.stalled_until || self.blocker(it.from, it.to).is_some();
        if self.pipes.get(&id).is_some_and(is_stopped) {
            return;
        }
        let Some(pipe) = self.pipes.get_mut(&id) else { return };
        pipe.delivered = pipe.received;
        while let Some((_, item)) = pipe.writes.pop_front_if(|(end, _)| *end <= pipe.delivered) {
            self.arrived.push_back(Arrival::Written(id, item));
            pipe.reported = (self.now, pipe.delivered);
        }
        if self.now - pipe.reported.0 >= STREAM_PROGRESS {
            self.arrived.push_back(Arrival::Part(id, (pipe.delivered - pipe.reported.1) as usize));
            pipe.reported = (self.now, pipe.delivered);
        }
        self.fill_window(id);
    }
}
