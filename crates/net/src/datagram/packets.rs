//! The datagrams of one [`Transmit`], numbered and ready for any thread to seal and send.

use std::net::UdpSocket;
use std::ops::Range;

use chunkcast_wire::frame::{HEADER_BYTES, Header, Kind, SEAL_BYTES};
use chunkcast_wire::{Addr, Body, Burst, Hops, Source, Stamp, Transmit, Versioned};

use super::CONTROL_TOS;
use super::outflow::Outflow;
use super::seal::{Sealer, Subkey};
use crate::{NetCounters, clock, sys};

/// A burst of this size is worth a system call of its own. Smaller ones share a call.
const MIN_OWN_CALL_BYTES: usize = 32 << 10;
/// A chunk is seldom in the cache when it is sent, and the processor's own prefetching stops at
/// each page's end. So it is copied in steps, each of which asks for the bytes this far ahead.
const PREFETCH_DISTANCE: usize = 4096;
const PREFETCH_STEP: usize = 1536;

pub struct Packets {
    /// Where the socket sends them, which is a relay or else their destination.
    hop: Addr,
    /// The header of the first datagram. The others' headers count up from it.
    header: Header,
    subkey: Subkey,
    body: Body,
}

impl Packets {
    pub fn new(transmit: Transmit, from: Addr, hop: Addr, sealer: &mut Sealer) -> Packets {
        let Transmit { to, key, body } = transmit;
        let (kind, datagrams) = match &body {
            Body::Control(control) => (control.kind(), 1),
            Body::Burst(burst) => (Kind::of_data(burst.repair), piece_count(burst)),
        };
        let stamp = clock::stamp(clock::now());
        let hops = if let Body::Burst(burst) = &body { burst.hops } else { Hops::NONE };
        let version = sealer.versions.toward(Source { addr: to, key });
        let mut header = Header { version, key, stamp, hops, ..Header::new(kind, to, from) };
        let subkey = sealer.number(&mut header, datagrams as u64).clone();
        Packets { hop, header, subkey, body }
    }

    /// Sends the datagrams after all that `outflow` holds. Some may stay there until it is flushed.
    pub fn send(&self, outflow: &mut Outflow, socket: &UdpSocket, counters: &mut NetCounters) {
        self.send_as(self.header.kind, outflow, socket, counters);
    }

    /// Where they lie in their transfer, if they are data.
    pub fn offset(&self) -> Option<usize> {
        let Body::Burst(burst) = &self.body else { return None };
        Some(burst.first_index as usize * usize::from(burst.piece_bytes))
    }

    /// Whether they may overtake others of the kind, and be overtaken. Receivers allow a lead of only so many runs.
    pub fn may_be_striped(&self) -> bool {
        matches!(&self.body, Body::Burst(burst) if !burst.repair && !burst.is_long())
    }

    /// Sends new data that may overtake other pieces of its transfer.
    pub fn send_early(
        &self,
        outflow: &mut Outflow,
        socket: &UdpSocket,
        counters: &mut NetCounters,
    ) {
        assert!(self.may_be_striped());
        self.send_as(Kind::EarlyData, outflow, socket, counters);
    }

    fn send_as(
        &self,
        kind: Kind,
        outflow: &mut Outflow,
        socket: &UdpSocket,
        counters: &mut NetCounters,
    ) {
        match &self.body {
            Body::Control(control) => {
                let payload = control.encoded_in(self.header.version);
                outflow.make_room(HEADER_BYTES + payload.len() + SEAL_BYTES, socket, counters);
                let write = |out: &mut _| self.subkey.append(&self.header, &payload, out);
                outflow.push(self.hop, CONTROL_TOS, false, write);
            }
            Body::Burst(burst) => {
                for run in burst.runs() {
                    let count = self.header.count + u64::from(run.first_index - burst.first_index);
                    self.send_run(
                        Header { kind, count, ..self.header },
                        &run,
                        outflow,
                        socket,
                        counters,
                    );
                }
            }
        }
    }

    fn send_run(
        &self,
        first: Header,
        burst: &Burst,
        outflow: &mut Outflow,
        socket: &UdpSocket,
        counters: &mut NetCounters,
    ) {
        let steps = |range| burst.payload.parts(range).flat_map(|it| it.chunks(PREFETCH_STEP));
        let mut not_prefetched =
            steps(PREFETCH_DISTANCE.min(burst.payload.len())..burst.payload.len());
        for (header, piece) in headers(first, burst).zip(piece_ranges(burst)) {
            outflow.make_room(HEADER_BYTES + piece.len() + SEAL_BYTES, socket, counters);
            outflow.push(self.hop, 0, header.index != burst.first_index, |out| {
                let start = out.len();
                out.extend_from_slice(&header.encode());
                for step in steps(piece) {
                    sys::prefetch(not_prefetched.next().unwrap_or_default());
                    out.extend_from_slice(step);
                }
                self.subkey.finish(&header, out, start);
            });
        }
        if burst.payload.len() >= MIN_OWN_CALL_BYTES {
            outflow.send(socket, counters);
        }
    }
}

/// Each piece's header. It says how long after its stamp the piece is leaving, so
/// that receivers do not take a wait in this host for a queue in the network.
fn headers(first: Header, burst: &Burst) -> impl Iterator<Item = Header> {
    let late_us = Stamp::of(clock::now()).since(burst.stamp).clamp(0, u16::MAX.into()) as u16;
    let first = Header { transfer: burst.transfer, sent: burst.stamp, late_us, ..first };
    let numbers = (burst.first_index..).zip(first.count..).take(piece_count(burst));
    numbers.map(move |(index, count)| Header { index, count, ..first })
}

/// Where each piece lies in the payload.
fn piece_ranges(burst: &Burst) -> impl Iterator<Item = Range<usize>> {
    let (all, each) = (burst.payload.len(), usize::from(burst.piece_bytes));
    (0..all).step_by(each).map(move |start| start..all.min(start + each))
}

fn piece_count(burst: &Burst) -> usize {
    burst.payload.len().div_ceil(burst.piece_bytes.into())
}
