//! The threads that receive datagrams into the model.

use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::time::{Duration, SystemTime};

use chunkcast_sys::{self as sys, RecvBatch};
use chunkcast_wire::frame::{Header, IP_UDP_BYTES};
use chunkcast_wire::relay::Notice;
use chunkcast_wire::{Addr, Time};
use socket2::{Domain, Socket, Type};

use super::hub::{Datagrams, Hub};
use crate::Run;

const SOCKET_BUFFER_BYTES: i32 = 32 << 20;
/// The most datagrams that every kernel takes as one message.
const RUN_PACKETS_MAX: usize = 64;
/// A stamp that seems older than this comes from a wall clock that was stepped.
const HOLDUP_MAX: Duration = Duration::from_secs(1);

/// One of several sockets on one port. The kernel keeps each node's datagrams on one of them.
pub fn bind(addr: Addr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?;
    socket.set_reuse_port(true)?;
    for (privileged, capped) in
        [(libc::SO_RCVBUFFORCE, libc::SO_RCVBUF), (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF)]
    {
        sys::set_option(&socket, libc::SOL_SOCKET, privileged, SOCKET_BUFFER_BYTES)
            .or_else(|_| sys::set_option(&socket, libc::SOL_SOCKET, capped, SOCKET_BUFFER_BYTES))?;
    }
    // Without these, datagrams come one by one, and count as sent when they are read.
    let _ = sys::set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1);
    let _ = sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1);
    socket.bind(&addr.into())?;
    Ok(socket.into())
}

pub fn receive(hub: &Hub, socket: &UdpSocket) -> io::Result<()> {
    let mut batch = RecvBatch::new();
    let mut runs: Vec<(Time, Run, Datagrams)> = Vec::new();
    let mut more = false;
    while !hub.is_stopping() {
        if !more {
            sys::wait(socket, libc::POLLIN, Duration::from_secs(3600))?;
        }
        more = match batch.receive(socket) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result?,
        };
        // Read together, as the wait for the model may be long.
        let (read_at, now) = (SystemTime::now(), hub.now());
        for message in batch.messages() {
            let holdup = message.arrived.and_then(|at| read_at.duration_since(at).ok());
            let holdup = holdup.filter(|&holdup| holdup < HOLDUP_MAX).unwrap_or_default();
            let sent_at = Time(now.0.saturating_sub(holdup.as_nanos() as u64));
            let mut rest = message.bytes;
            while !rest.is_empty() {
                let (run, bytes) = first_run(message.from, rest, message.segment);
                match run {
                    Some(run) => runs.push((sent_at, run, bytes.into())),
                    None => {
                        // A hello must not overtake what its node sent before it.
                        forward(hub, &mut runs);
                        greet(hub, socket, message.from, bytes);
                    }
                }
                rest = &rest[bytes.len()..];
            }
        }
        forward(hub, &mut runs);
    }
    Ok(())
}

fn forward(hub: &Hub, runs: &mut Vec<(Time, Run, Datagrams)>) {
    hub.with(|state, now| {
        for (sent_at, run, datagrams) in runs.drain(..) {
            state.roster.note_sender(run.from);
            state.fabric.send_late(now, sent_at, run, datagrams);
        }
    });
}

/// Takes the leading datagrams that belong together, or one that is not for forwarding. GRO joins
/// whatever one node sends in a row, whoever it is for.
fn first_run(from: Addr, bytes: &[u8], segment: usize) -> (Option<Run>, &[u8]) {
    let segment = segment.clamp(1, bytes.len());
    let datagrams = bytes.chunks(segment).take(RUN_PACKETS_MAX);
    let mut headers = datagrams.map(|datagram| Header::decode(datagram).ok().map(|(h, _)| h));
    let Some(Header { to, kind, transfer, index, .. }) = headers.next().flatten() else {
        return (None, &bytes[..segment]);
    };
    let follows = |(n, header): &(u32, Option<Header>)| {
        let next = (to, kind, transfer, index.wrapping_add(*n));
        header.is_some_and(|h| (h.to, h.kind, h.transfer, h.index) == next)
    };
    let packets = 1 + (1..).zip(headers).take_while(follows).count();
    let taken = &bytes[..bytes.len().min(packets * segment)];
    let bytes = (taken.len() + packets * IP_UDP_BYTES) as u32;
    let packet_bytes = (segment + IP_UDP_BYTES) as u32;
    (Some(Run { from, to, kind, transfer, first_index: index, bytes, packet_bytes }), taken)
}

fn greet(hub: &Hub, socket: &UdpSocket, from: Addr, datagram: &[u8]) {
    match Notice::decode(datagram) {
        Ok(Notice::Hello { place, revision, joins }) => {
            let admitted = hub.with(|state, now| {
                state.roster.hello(now, from, place).then(|| state.fabric.plug(from, place, &joins))
            });
            if admitted.is_some() {
                // The node repeats its hello if this is lost.
                let _ = socket.send_to(&Notice::Welcome { revision }.encode(), from);
            }
        }
        Ok(Notice::Welcome { .. }) => {}
        Err(error) => tracing::debug!(%from, "ignored a datagram: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::frame::{HEADER_BYTES, Kind};

    use super::*;

    const FROM: Addr = Addr::new(std::net::Ipv4Addr::LOCALHOST, 1);

    #[test]
    fn a_batch_is_divided_where_its_datagrams_part_ways() {
        let datagram = |port, index, size| {
            let to = Addr::new(*FROM.ip(), port);
            let header = Header { index, ..Header::new(Kind::Data, to, FROM) };
            [&header.encode()[..], &vec![0; size - HEADER_BYTES]].concat()
        };
        let batch = [datagram(2, 5, 200), datagram(3, 6, 200), datagram(3, 7, 150)].concat();
        assert_eq!(first_run(FROM, &batch, 200).1.len(), 200);
        let run = first_run(FROM, &batch[200..], 200).0.unwrap();
        assert_eq!((run.first_index, run.packets(), run.bytes), (6, 2, 350 + 56));
    }

    #[test]
    fn fuzz_runs_cover_their_bytes_exactly() {
        bolero::check!().with_type().for_each(|(tail, segment): &(Vec<u8>, u8)| {
            let header = Header::new(Kind::Data, FROM, FROM).encode();
            for bytes in [[tail, &header[..]].concat(), [&header[..], tail].concat()] {
                let (run, taken) = first_run(FROM, &bytes, usize::from(*segment));
                assert!(!taken.is_empty());
                if let Some(run) = run {
                    let headers = run.packets() as usize * IP_UDP_BYTES;
                    assert_eq!(run.bytes as usize, taken.len() + headers);
                }
            }
        });
    }
}
