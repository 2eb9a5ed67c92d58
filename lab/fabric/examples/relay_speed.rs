//! What one relay delivers on loopback, and how well it keeps time. Takes about ten seconds.
//!
//! Arguments: threads (0), writers (8), bytes in a datagram (8972), datagrams in a run (7).
//! Each writer multicasts to six receivers of its own, and stays 32 runs ahead of the slowest.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use chunkcast_fabric::{Controller, FabricConfig, Relay, RelayFile};
use chunkcast_sys::{self as sys, Outgoing, RecvBatch};
use chunkcast_wire::frame::{Header, Kind};
use chunkcast_wire::relay::{Notice, Place, Preamble};
use chunkcast_wire::{Addr, ServerId};

const ANY_PORT: Addr = Addr::new(std::net::Ipv4Addr::LOCALHOST, 0);
const LOAD: Duration = Duration::from_secs(3);
const AHEAD_RUNS: u64 = 32;
const NAP: Duration = Duration::from_micros(100);

fn main() -> io::Result<()> {
    let argument = |n, default| std::env::args().nth(n).map_or(default, |n| n.parse().unwrap());
    let (threads, control) = (argument(1, 0), Some(ANY_PORT));
    let file = RelayFile { listen: ANY_PORT, control, threads, ..RelayFile::default() };
    throughput(&file, argument(2, 8) as u16, argument(3, 8972), argument(4, 7))?;
    [0, 1000].into_iter().try_for_each(|delay_us| lateness(&file, delay_us))?;
    streams(&file)
}

fn plug(relay: &Relay, place: Place, joins: &[Addr]) -> io::Result<(UdpSocket, Addr)> {
    let socket = UdpSocket::bind(ANY_PORT)?;
    sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_RCVBUF, 4 << 20)?;
    sys::set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1)?;
    socket.set_read_timeout(Some(LOAD))?;
    let hello = Notice::Hello { place, revision: 0, joins: joins.into() };
    socket.send_to(&hello.encode(), relay.addr())?;
    socket.recv(&mut [0; 64])?;
    let SocketAddr::V4(addr) = socket.local_addr()? else { unreachable!("bound to IPv4") };
    Ok((socket, addr))
}

fn run_of(from: Addr, to: Addr, segment: usize, packets: usize) -> Vec<u8> {
    let mut run = vec![0; segment * packets];
    for (index, datagram) in (0..).zip(run.chunks_mut(segment)) {
        let header = Header { index, ..Header::new(Kind::Data, to, from) }.encode();
        datagram[..header.len()].copy_from_slice(&header);
    }
    run
}

fn throughput(file: &RelayFile, writers: u16, segment: usize, packets: usize) -> io::Result<()> {
    let relay = Relay::start(file)?;
    let heard: Vec<[AtomicU64; 6]> = (0..writers).map(|_| Default::default()).collect();
    let end = Instant::now() + LOAD;
    thread::scope(|scope| {
        for (writer, heard) in (0..).zip(&heard) {
            let group = Addr::new([239, 0, 0, 1].into(), writer);
            for (rack, heard) in (0..).zip(heard) {
                let place = Place::Server { server: ServerId(writer * 6 + rack), rack };
                let socket = plug(&relay, place, &[group])?.0;
                scope.spawn(move || listen(&socket, heard, end));
            }
            let (socket, from) = plug(&relay, Place::Writer(writer), &[])?;
            let run = run_of(from, group, segment, packets);
            let message = [Outgoing { to: relay.addr(), bytes: 0..run.len(), segment, tos: 0 }];
            scope.spawn(move || {
                let mut sent = 0;
                while Instant::now() < end {
                    let slowest = heard.iter().map(|bytes| bytes.load(Relaxed)).min();
                    if sent - slowest.unwrap_or(0) >= AHEAD_RUNS * run.len() as u64 {
                        thread::sleep(NAP);
                    } else if sys::send_batch(&socket, &run, &message).is_ok() {
                        sent += run.len() as u64;
                    }
                }
            });
        }
        io::Result::Ok(())
    })?;
    let bytes: u64 = heard.iter().flatten().map(|bytes| bytes.load(Relaxed)).sum();
    let rate = bytes as f64 / LOAD.as_secs_f64();
    let drops = Controller::connect(relay.control_addr().as_slice())?.counters()?.total.host_drops;
    let datagrams = rate / segment as f64;
    println!("delivered {:.2} GB/s, {datagrams:.0} datagrams/s; {drops} host drops", rate / 1e9);
    Ok(())
}

fn listen(socket: &UdpSocket, heard: &AtomicU64, end: Instant) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    let mut batch = RecvBatch::new();
    while Instant::now() < end {
        sys::wait(socket, libc::POLLIN, Duration::from_millis(10))?;
        batch.receive(socket)?;
        heard.fetch_add(batch.messages().map(|run| run.bytes.len() as u64).sum(), Relaxed);
    }
    Ok(())
}

/// How much longer than `delay_us` a lone datagram takes, with the receiver's own waking.
fn lateness(file: &RelayFile, delay_us: u64) -> io::Result<()> {
    let fabric = FabricConfig { delay_us, ..FabricConfig::default() };
    let relay = Relay::start(&RelayFile { fabric, ..file.clone() })?;
    let (socket, addr) = plug(&relay, Place::Writer(0), &[])?;
    let mut datagram = run_of(addr, addr, 100, 1);
    let mut late = Vec::new();
    for _ in 0..1000 {
        let sent_at = Instant::now();
        socket.send_to(&datagram, relay.addr())?;
        socket.recv(&mut datagram)?;
        late.push(sent_at.elapsed() - Duration::from_micros(delay_us));
        thread::sleep(NAP);
    }
    late.sort();
    println!("with a delay of {delay_us} µs, late by p50 {:.0?}, p99 {:.0?}", late[500], late[990]);
    Ok(())
}

/// Plugs in 1,000 servers with two streams each, then reads from eight of them at once.
fn streams(file: &RelayFile) -> io::Result<()> {
    const READ_BYTES: u64 = 500_000_000;
    let (relay, started) = (Relay::start(file)?, Instant::now());
    let (mut nodes, mut pairs) = (Vec::new(), Vec::new());
    while nodes.len() < 1000 {
        let number = nodes.len() as u16;
        let (socket, to) = plug(&relay, Place::Server { server: ServerId(number), rack: 0 }, &[])?;
        let Ok(listener) = TcpListener::bind(to) else { continue };
        for _ in 0..2 {
            let mut caller = TcpStream::connect(relay.addr())?;
            caller.write_all(&Preamble { from: Place::Reader(0), to }.encode())?;
            pairs.push((caller, listener.accept()?.0));
        }
        nodes.push(socket);
    }
    let (opened, started) = (started.elapsed(), Instant::now());
    thread::scope(|scope| {
        for (mut caller, mut callee) in pairs.drain(..8) {
            let mut block = vec![0; READ_BYTES as usize / 1000];
            let source = block.clone();
            scope.spawn(move || (0..1000).for_each(|_| callee.write_all(&source).unwrap()));
            scope.spawn(move || (0..1000).for_each(|_| caller.read_exact(&mut block).unwrap()));
        }
    });
    let rate = 8.0 * READ_BYTES as f64 / started.elapsed().as_secs_f64();
    println!("opened 2000 streams in {opened:.2?}; eight carried {:.2} GB/s", rate / 1e9);
    Ok(())
}
