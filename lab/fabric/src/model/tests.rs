use chunkcast_wire::frame::Kind;
use chunkcast_wire::{ServerId, TransferId};

use super::*;
use crate::Tally;

const PACKET: u32 = 1000;
/// A packet takes 100 µs.
const MBIT: u64 = 80;
const GROUP: Addr = Addr::new(std::net::Ipv4Addr::new(239, 0, 0, 1), 7000);
const WRITER: u16 = 100;

/// Nodes 0 to 5 are servers in two racks and one group; 100 and 101 are writers.
fn place(node: u16) -> Place {
    match node.checked_sub(WRITER) {
        Some(writer) => Place::Writer(writer),
        None => Place::Server { server: ServerId(node), rack: node % 2 },
    }
}

fn addr(node: u16) -> Addr {
    Addr::new([10, 0, 0, 1].into(), node)
}

fn us(us: u64) -> Time {
    Time(us * 1000)
}

fn links() -> FabricConfig {
    FabricConfig { writer_link_mbit: MBIT, server_link_mbit: MBIT, mtu: PACKET, ..unlimited() }
}

fn unlimited() -> FabricConfig {
    FabricConfig::default()
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Heard {
    us: u64,
    node: u16,
    index: u32,
    corrupt: bool,
    marked: bool,
}

struct Bench {
    fabric: Fabric<(), u32>,
    /// When each write arrived, in µs, and which.
    written: Vec<(u64, u32)>,
}

impl Bench {
    fn new(config: FabricConfig) -> Bench {
        Bench::of(Fabric::new(config, 7))
    }

    fn of(mut fabric: Fabric<(), u32>) -> Bench {
        (0..6).for_each(|node| fabric.plug(addr(node), place(node), &[GROUP]));
        (WRITER..WRITER + 2).for_each(|node| fabric.plug(addr(node), place(node), &[]));
        Bench { fabric, written: Vec::new() }
    }

    fn send(&mut self, at_us: u64, from: u16, to: Addr, kind: Kind, packets: std::ops::Range<u32>) {
        let (from, transfer, bytes) = (addr(from), TransferId(1), packets.len() as u32 * PACKET);
        let first_index = packets.start;
        let run = Run { from, to, kind, transfer, first_index, bytes, packet_bytes: PACKET };
        self.fabric.send(us(at_us), run, ());
    }

    fn until(&mut self, end_us: u64) -> Vec<Heard> {
        let mut heard = Vec::new();
        while let now = self.fabric.next_at()
            && now <= us(end_us)
        {
            match self.fabric.poll(now) {
                Some(Arrival::Datagrams(got)) => heard.extend(got.packets.clone().map(|n| Heard {
                    us: now.0 / 1000,
                    node: got.to.port(),
                    index: got.run().first_index + n,
                    corrupt: got.flipped_bit.is_some(),
                    marked: got.marked,
                })),
                Some(Arrival::Written(_, item)) => self.written.push((now.0 / 1000, item)),
                Some(Arrival::Part(..)) | None => {}
            }
        }
        heard
    }

    fn finish(&mut self) -> Vec<Heard> {
        self.until(1_000_000_000)
    }

    fn total(&self) -> Tally {
        self.fabric.counters().total
    }

    fn reaches(&mut self, from: u16, to: u16) -> bool {
        self.send(0, from, addr(to), Kind::Control, 0..1);
        !self.finish().is_empty()
    }

    fn fault(&mut self, id: u64, nodes: &[u16], fault: impl Fn(Vec<Place>) -> Fault) {
        let fault = fault(nodes.iter().copied().map(place).collect());
        self.fabric.apply(Time::ZERO, FaultId(id), fault, None);
    }
}

fn at_node(heard: &[Heard], node: u16) -> Vec<Heard> {
    heard.iter().copied().filter(|heard| heard.node == node).collect()
}

fn last_us(heard: &[Heard]) -> u64 {
    heard.last().unwrap().us
}

#[test]
fn a_multicast_crosses_each_link_once() {
    let mut bench = Bench::new(FabricConfig { uplink_mbit: MBIT, delay_us: 50, ..links() });
    bench.send(0, WRITER, GROUP, Kind::Data, 0..100);
    let heard = bench.finish();
    assert_eq!(heard.len(), 600);
    // 10 ms on the first link, one pair of packets' time on each of two more, and the delay.
    assert_eq!(last_us(&heard), 10_000 + 2 * 200 + 50);
    assert_eq!(bench.total().writer_bytes, 100_000);
}

#[test]
fn a_member_reaches_the_others_in_every_rack_and_counts_once() {
    let mut bench = Bench::new(links());
    bench.send(0, 0, GROUP, Kind::Nack, 0..1);
    let mut nodes: Vec<_> = bench.finish().iter().map(|heard| heard.node).collect();
    nodes.sort();
    assert_eq!((nodes, bench.total().nack_packets), (vec![1, 2, 3, 4, 5], 1));
}

#[test]
fn joins_are_replaced_and_cannot_name_another_node() {
    let mut bench = Bench::new(unlimited());
    bench.fabric.plug(addr(0), place(0), &[addr(1)]);
    bench.fabric.unplug(addr(2));
    bench.send(0, WRITER, GROUP, Kind::Data, 0..1);
    bench.send(0, WRITER, addr(1), Kind::Data, 0..1);
    bench.send(0, 2, addr(1), Kind::Data, 0..1);
    let mut nodes: Vec<_> = bench.finish().iter().map(|heard| heard.node).collect();
    nodes.sort();
    assert_eq!(nodes, [1, 1, 3, 4, 5]);
}

#[test]
fn a_congested_port_drops_only_its_own_copies_and_lets_control_pass() {
    let mut bench = Bench::new(FabricConfig { buffer_kib: 64, ..links() });
    bench.send(0, WRITER, GROUP, Kind::Data, 0..200);
    bench.send(0, WRITER + 1, addr(0), Kind::Data, 0..200);
    let mut heard = bench.until(10_000);
    bench.send(10_000, 2, addr(0), Kind::Control, 999..1000);
    heard.extend(bench.finish());
    assert!((1..6).all(|node| at_node(&heard, node).len() == 200));
    // The link carries 200 packets while 400 come, and about half the buffer holds 32 more.
    assert!((225..=235).contains(&at_node(&heard, 0).len()));
    assert_eq!(bench.total().overflow_drops as usize, 401 - at_node(&heard, 0).len());
    assert!(heard.iter().any(|heard| heard.index == 999 && heard.us <= 10_300));
}

#[test]
fn an_uplink_is_shared_by_its_rack_and_spared_by_traffic_within() {
    let mut bench = Bench::new(FabricConfig { uplink_mbit: MBIT, ..unlimited() });
    bench.send(0, WRITER, addr(0), Kind::Data, 0..100);
    bench.send(0, 1, addr(2), Kind::Data, 0..100);
    bench.send(0, 0, addr(4), Kind::Data, 0..100);
    let heard = bench.finish();
    assert_eq!((last_us(&heard), last_us(&at_node(&heard, 4))), (20_000, 0));
}

#[test]
fn a_send_queue_is_large_but_bounded_and_the_mtu_holds() {
    let mut bench = Bench::new(links());
    bench.send(0, WRITER, addr(0), Kind::Data, 0..20_000);
    bench.fabric.send(us(0), Run::control(addr(1), addr(0), Kind::Control, 1000), ());
    assert_eq!(bench.finish().len(), 16_777);
    assert_eq!((bench.total().overflow_drops, bench.total().oversize_drops), (3223, 1));
}

#[test]
fn jitter_alone_reorders_nothing() {
    let mut bench = Bench::new(FabricConfig { jitter_us: 1000, ..links() });
    bench.send(0, WRITER, addr(0), Kind::Control, 0..1);
    bench.send(0, WRITER, addr(0), Kind::Data, 1..500);
    let heard = bench.finish();
    assert!(heard.iter().map(|heard| heard.index).eq(0..500));
    assert!(heard.windows(2).any(|pair| pair[1].us - pair[0].us > 500));
}

#[test]
fn chance_strikes_each_receiver_apart_at_the_set_rates_and_replays() {
    let run = || {
        let config = FabricConfig { loss: 0.1, duplicate: 0.05, corrupt: 0.02, ..links() };
        let mut bench = Bench::new(FabricConfig { reorder: 0.03, ..config });
        bench.send(0, WRITER, GROUP, Kind::Data, 0..10_000);
        (bench.finish(), bench.total())
    };
    let (heard, total) = run();
    assert_eq!((heard.clone(), total), run());
    let near = |count: usize, mean: f64| (count as f64 - mean).abs() < 4.0 * mean.sqrt();
    let (corrupt, sound): (Vec<Heard>, Vec<Heard>) =
        at_node(&heard, 0).into_iter().partition(|heard| heard.corrupt);
    let distinct: std::collections::BTreeSet<_> = sound.iter().map(|heard| heard.index).collect();
    let late = sound.windows(2).filter(|pair| pair[1].index < pair[0].index).count();
    assert!(near(corrupt.len(), 180.0) && near(10_000 - distinct.len(), 1180.0));
    assert!(near(sound.len() - distinct.len(), 441.0) && near(late, 265.0));
    assert!(near(total.injected_drops as usize, 6.0 * 1180.0));
    assert!(near((total.lost_bytes / 1000) as usize, 10_000.0 * (1.0 - 0.882f64.powi(6))));
}

#[test]
fn a_burst_loses_its_exact_time_and_counts_once_for_all_members() {
    let mut bench = Bench::new(links());
    let burst = Fault::BurstLoss { targets: (0..4).map(place).collect() };
    bench.send(0, WRITER, GROUP, Kind::Data, 0..200);
    for (id, start) in [(1, 3050), (2, 9050)] {
        bench.fabric.apply(us(start), FaultId(id), burst.clone(), Some(Duration::from_millis(2)));
    }
    let heard = bench.finish();
    assert_eq!((at_node(&heard, 0).len(), at_node(&heard, 5).len()), (160, 200));
    let total = bench.total();
    assert_eq!((total.injected_drops, total.lossy_transfers, total.lost_bytes), (160, 2, 40_000));
}

#[test]
fn partitions_add_up_and_end_one_by_one() {
    let mut bench = Bench::new(unlimited());
    bench.fault(1, &[0, 1], |targets| Fault::Partition { targets, one_way: false });
    bench.fault(2, &[2], |targets| Fault::Partition { targets, one_way: true });
    assert!(bench.reaches(0, 1) && bench.reaches(3, 4) && bench.reaches(3, 2));
    assert!(!bench.reaches(0, 3) && !bench.reaches(3, 0) && !bench.reaches(2, 3));
    bench.fabric.undo(Time::ZERO, FaultId(1));
    assert!(bench.reaches(0, 3) && !bench.reaches(2, 3));
    bench.fabric.heal(Time::ZERO);
    assert!(bench.reaches(2, 3));
}

#[test]
fn a_slow_link_without_a_limit_takes_a_share_of_the_nominal_rate() {
    let mut bench = Bench::new(unlimited());
    bench.fault(1, &[0], |targets| Fault::SlowLink { targets, factor: 0.008 });
    bench.send(0, WRITER, GROUP, Kind::Data, 0..100);
    bench.send(0, 0, addr(WRITER), Kind::Data, 0..100);
    let heard = bench.finish();
    assert_eq!([0, 1, WRITER].map(|node| last_us(&at_node(&heard, node))), [10_000, 0, 10_000]);
}

#[test]
fn what_a_link_has_queued_leaves_in_order_at_its_new_speed() {
    for (slow, from, to) in [(0, WRITER, 0), (0, 0, WRITER)] {
        let mut bench = Bench::new(links());
        bench.fault(1, &[slow], |targets| Fault::SlowLink { targets, factor: 0.01 });
        bench.send(0, from, addr(to), Kind::Data, 0..100);
        let mut heard = bench.until(105_000);
        assert_eq!(heard.len(), 10);
        bench.fabric.heal(us(105_000));
        heard.extend(bench.finish());
        assert!(heard.iter().map(|it| it.index).eq(0..100));
        assert!((113_900..114_200).contains(&last_us(&heard)), "{}", last_us(&heard));
    }
}

#[test]
fn one_of_two_models_has_half_of_each_switch_port() {
    let mut bench = Bench::of(Fabric::one_of(2, links(), 7));
    bench.send(0, WRITER, addr(0), Kind::Data, 0..100);
    assert_eq!(last_us(&bench.finish()), 20_200);
}

#[test]
fn streams_share_a_link_and_leave_room_in_the_buffer() {
    let mut bench = Bench::new(FabricConfig { buffer_kib: 32, ..links() });
    for server in 0..5 {
        let pipe = bench.fabric.open_pipe(place(server), place(WRITER), Class::Bulk);
        bench.fabric.write(us(0), pipe, 94_800, server.into());
    }
    bench.until(20_000);
    bench.send(20_000, 5, addr(WRITER), Kind::Data, 0..2);
    assert_eq!(bench.finish().len(), 2);
    assert_eq!(bench.written.len(), 5);
    assert!((50_200..53_000).contains(&bench.written[4].0), "{:?}", bench.written);
}

#[test]
fn a_stream_stalls_across_a_cut_and_resumes_in_order() {
    let mut bench = Bench::new(FabricConfig { loss: 0.5, jitter_us: 300, ..links() });
    let pipe = bench.fabric.open_pipe(place(0), place(1), Class::Urgent);
    bench.fault(1, &[0], |targets| Fault::Partition { targets, one_way: true });
    (0..50).for_each(|item| bench.fabric.write(us(0), pipe, item as usize * 100, item));
    bench.finish();
    assert_eq!((bench.written.len(), bench.fabric.pipe_backlog(pipe)), (0, 122_501));
    bench.fabric.heal(us(1_000_000));
    bench.finish();
    assert!(bench.written.iter().map(|&(_, item)| item).eq(0..50));
    assert_eq!(bench.fabric.pipe_backlog(pipe), 0);
}

#[test]
fn a_flow_keeps_to_one_of_the_parallel_uplinks_and_many_flows_use_them_all() {
    let parallel = || Bench::new(FabricConfig { uplink_mbit: 2 * MBIT, uplinks: 2, ..unlimited() });
    let mut bench = parallel();
    (0..100).for_each(|n| bench.send(0, WRITER, addr(0), Kind::Data, n..n + 1));
    assert_eq!(last_us(&bench.finish()), 10_000);

    let mut bench = parallel();
    for writer in WRITER..WRITER + 100 {
        bench.fabric.plug(addr(writer), place(writer), &[]);
        bench.send(0, writer, addr(0), Kind::Data, 0..1);
    }
    let last = last_us(&bench.finish());
    assert!((5000..6500).contains(&last), "{last}");
}

#[test]
fn data_is_marked_only_where_it_joins_a_long_queue() {
    let mut bench = Bench::new(FabricConfig { ecn_kib: 20, ..links() });
    bench.send(0, WRITER, GROUP, Kind::Data, 0..100);
    bench.send(0, WRITER + 1, addr(0), Kind::Data, 0..100);
    let heard = bench.finish();
    assert!(heard.iter().all(|heard| !heard.marked || heard.node == 0));
    // The queue grows by one packet for every two that join it.
    let first = at_node(&heard, 0).iter().position(|heard| heard.marked).unwrap();
    assert!((38..=44).contains(&first), "{first}");
}

#[test]
fn loss_of_data_spares_control_packets() {
    let mut bench = Bench::new(FabricConfig { data_loss: 1.0, ..links() });
    bench.send(0, WRITER, addr(0), Kind::Data, 0..10);
    assert!(bench.finish().is_empty() && bench.reaches(WRITER, 0));
}

#[test]
fn a_greedy_stream_builds_a_long_queue_that_only_priority_passes() {
    let wait_us = |greedy_streams, priority, kind| {
        let config =
            FabricConfig { server_link_mbit: MBIT, buffer_kib: 400, mtu: PACKET, ..unlimited() };
        let mut bench = Bench::new(FabricConfig { greedy_streams, priority, ..config });
        let pipe = bench.fabric.open_pipe(place(WRITER + 1), place(0), Class::Bulk);
        bench.fabric.write(us(0), pipe, 9_480_000, 0);
        bench.send(500_000, WRITER, addr(0), kind, 0..1);
        let heard = bench.finish();
        assert!((1_000_000..1_050_000).contains(&bench.written[0].0), "{:?}", bench.written);
        last_us(&heard) - 500_000
    };
    assert!(wait_us(false, true, Kind::Data) < 3000);
    assert!(wait_us(true, true, Kind::Data) > 9000);
    assert!(wait_us(true, true, Kind::Control) < 300);
    assert!(wait_us(true, false, Kind::Control) > 9000);
}
