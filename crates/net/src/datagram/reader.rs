//! The two stages of receiving: reading and authenticating a batch of datagrams, which needs the
//! sockets, and delivering it, which needs the core.

use std::io;
use std::ops::Range;
use std::time::SystemTime;

use chunkcast_wire::frame::{HEADER_BYTES, Header, Kind, SealerId};
use chunkcast_wire::relay::Notice;
use chunkcast_wire::{Addr, Control, Core, Data, Held, NetOut, Source, Time, codec};

use super::gate::{Admission, ClockPayload, Gate};
use super::sockets::Sockets;
use crate::sys::RecvBatch;
use crate::{NetCounters, clock};

/// The sockets, and all that is needed to tell which of their datagrams are for the core.
pub struct Reader {
    pub sockets: Sockets,
    pub gate: Gate,
    /// This node's own sealer, whose multicast comes back to it.
    pub me: SealerId,
    /// Only the fields about receiving are used.
    pub counters: NetCounters,
    /// Chunk bytes received so far.
    pub bulk_bytes: u64,
    /// What the event loop must handle itself. It takes them in every turn, so the turn's budget
    /// bounds them.
    pub asides: Vec<Aside>,
    behind_relay: bool,
    /// The socket that was read last. They take turns.
    last_read: usize,
}

/// A datagram that is not for the core.
pub enum Aside {
    /// The gate wants this sent.
    Reply(Header, ClockPayload),
    /// A relay at this address sent this.
    Notice(Addr, Notice),
}

/// Datagrams on their way from [`Reader::read`] to the core. The thread that read them delivers
/// them, so their bytes stay in one processor's cache.
#[derive(Default)]
pub struct Batch {
    raw: RecvBatch,
    admitted: Vec<Admitted>,
}

enum Admitted {
    Control(Source, Box<Control>),
    Piece(Piece),
}

struct Piece {
    header: Header,
    /// Where its payload is in [`RecvBatch::buffer`].
    payload: Range<usize>,
    arrived: Option<SystemTime>,
}

impl Reader {
    pub fn new(sockets: Sockets, gate: Gate, me: SealerId, behind_relay: bool) -> Reader {
        let (counters, asides) = (NetCounters::default(), Vec::new());
        Reader { sockets, gate, me, counters, bulk_bytes: 0, asides, behind_relay, last_read: 0 }
    }

    pub fn has_input(&self) -> bool {
        self.sockets.ports.iter().any(|port| port.readable)
    }

    /// Fills `batch` from the next socket that has input. Returns what the batch cost, in bytes, or
    /// nothing if no socket has any.
    pub fn read(&mut self, batch: &mut Batch) -> io::Result<Option<usize>> {
        let ports = &mut self.sockets.ports;
        let mut in_turn = (1..=ports.len()).map(|step| (self.last_read + step) % ports.len());
        let Some(next) = in_turn.find(|&n| ports[n].readable) else { return Ok(None) };
        self.last_read = next;
        let port = &mut ports[next];
        port.readable = batch.raw.receive(&port.socket)?;
        if let Some(drops) = batch.raw.drops {
            self.counters.socket_drops += u64::from(drops.wrapping_sub(port.drops));
            port.drops = drops;
        }
        let stamp = clock::stamp(clock::now());
        for message in batch.raw.messages() {
            let mut offset = message.offset;
            for datagram in message.datagrams() {
                if self.behind_relay && Notice::is_notice(datagram) {
                    let notice = Notice::decode(datagram).ok();
                    self.asides.extend(notice.map(|notice| Aside::Notice(message.from, notice)));
                } else {
                    batch.admitted.extend(self.admit(stamp, datagram, offset, message.arrived));
                }
                offset += datagram.len();
            }
        }
        Ok(Some(batch.raw.cost()))
    }

    fn admit(
        &mut self,
        stamp: u64,
        datagram: &[u8],
        offset: usize,
        arrived: Option<SystemTime>,
    ) -> Option<Admitted> {
        let counters = &mut self.counters;
        match self.gate.admit(stamp, self.me, datagram) {
            Admission::Fresh(header, payload) if header.kind.is_bulk() => {
                counters.datagrams_received += 1;
                self.bulk_bytes += payload.len() as u64;
                let payload = offset + HEADER_BYTES..offset + HEADER_BYTES + payload.len();
                return Some(Admitted::Piece(Piece { header, payload, arrived }));
            }
            Admission::Fresh(header, payload) => match codec::decode(payload) {
                Ok(control) => {
                    counters.datagrams_received += 1;
                    return Some(Admitted::Control(source_of(&header), control));
                }
                Err(_) => counters.bad_datagrams += 1,
            },
            Admission::Reply(header, payload) => {
                counters.clock_queries += u64::from(header.kind == Kind::ClockQuery);
                self.asides.push(Aside::Reply(header, payload));
            }
            Admission::Consumed => {}
            Admission::Bad => counters.bad_datagrams += 1,
            Admission::Misdirected => counters.misdirected += 1,
            Admission::Replay => counters.replays += 1,
        }
        None
    }
}

impl Batch {
    /// Hands the batch to `core`, which takes consecutive pieces of one transfer together.
    pub fn deliver(&mut self, now: Time, core: &mut impl Core, net: &mut NetOut) {
        let wall_clock = SystemTime::now();
        let mut admitted = self.admitted.drain(..).peekable();
        let mut run = Vec::new();
        while let Some(next) = admitted.next() {
            let piece = match next {
                Admitted::Control(from, control) => {
                    core.on_control(now, from, *control, net);
                    continue;
                }
                Admitted::Piece(piece) => piece,
            };
            run.push(piece.data(self.raw.buffer(), wall_clock));
            if !matches!(admitted.peek(), Some(Admitted::Piece(next)) if next.continues(&piece)) {
                core.on_data(now, source_of(&piece.header), &run, net);
                run.clear();
            }
        }
    }
}

impl Piece {
    fn continues(&self, earlier: &Piece) -> bool {
        self.header.transfer == earlier.header.transfer
            && source_of(&self.header) == source_of(&earlier.header)
    }

    fn data<'a>(&self, buffer: &'a [u8], wall_clock: SystemTime) -> Data<'a> {
        let Header { transfer, index, kind, sent, late_us, .. } = self.header;
        let waited = self.arrived.and_then(|at| wall_clock.duration_since(at).ok());
        let in_socket_us = waited.unwrap_or_default().as_micros() as u32;
        let held = Held { by_writer_us: late_us.into(), in_socket_us };
        let payload = &buffer[self.payload.clone()];
        Data { transfer, index, repair: kind == Kind::Repair, stamp: sent, held, payload }
    }
}

fn source_of(header: &Header) -> Source {
    Source { addr: header.from, key: header.key }
}
