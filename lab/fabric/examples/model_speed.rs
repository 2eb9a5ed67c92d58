//! How long the model takes over one second of Larkspur: 64 writers multicast 40 GB to groups of
//! six among 600 servers. The argument is how many packets are sent together (default 7).

use std::time::Instant;

use chunkcast_fabric::{Arrival, Fabric, FabricConfig, Run};
use chunkcast_wire::frame::Kind;
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, ServerId, Time, TransferId};

const PACKET_BYTES: u32 = 9000;
const PACKETS: u64 = 4_500_000;
const PACKETS_PER_CHUNK: u64 = 450;
const WRITERS: u64 = 64;
const GROUPS: u64 = 100;

fn addr(net: u8, number: u64) -> Addr {
    Addr::new([net, 0, (number >> 8) as u8, number as u8].into(), 7000)
}

fn main() {
    let together: u64 = std::env::args().nth(1).map_or(7, |n| n.parse().expect("a number"));
    let config = FabricConfig {
        writer_link_mbit: 10_000,
        server_link_mbit: 10_000,
        uplink_mbit: 200_000,
        buffer_kib: 8192,
        delay_us: 25,
        jitter_us: 5,
        loss: 0.00001,
        ..FabricConfig::default()
    };
    let mut fabric: Fabric<()> = Fabric::new(config, 1);
    for server in 0..GROUPS * 6 {
        let place = Place::Server { server: ServerId(server as u16), rack: server as u16 % 30 };
        fabric.plug(addr(10, server), place, &[addr(239, server / 6)]);
    }
    (0..WRITERS).for_each(|n| fabric.plug(addr(11, n), Place::Writer(n as u16), &[]));

    let (started, mut deliveries, mut packets) = (Instant::now(), 0, 0);
    for send in 0..PACKETS / together {
        let now = Time(send * together * 1_000_000_000 / PACKETS);
        let (writer, sent) = (send % WRITERS, send / WRITERS * together);
        let transfer = sent / PACKETS_PER_CHUNK * WRITERS + writer;
        let run = Run {
            from: addr(11, writer),
            to: addr(239, transfer % GROUPS),
            kind: Kind::Data,
            transfer: TransferId(transfer),
            first_index: (sent % PACKETS_PER_CHUNK) as u32,
            bytes: together as u32 * PACKET_BYTES,
            packet_bytes: PACKET_BYTES,
        };
        fabric.send(now, run, ());
        while let Some(Arrival::Datagrams(delivery)) = fabric.poll(now) {
            deliveries += 1;
            packets += delivery.packets.len();
        }
    }
    println!("{packets} packets in {deliveries} deliveries took {:.2?}", started.elapsed());
    println!("{:?}", fabric.counters().total);
}
