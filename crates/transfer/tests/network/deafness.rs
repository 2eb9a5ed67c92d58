//! Multicast that does not arrive, and servers that hear offers but no data.

use std::time::Duration;

use chunkcast_fabric::FabricConfig;
use chunkcast_transfer::Transport::{Fanout, Multicast};
use chunkcast_transfer::{SenderCounters, Transport};
use chunkcast_wire::ServerId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::seeds::for_each_seed;
use crate::setup::{Setup, links, ms};
use crate::world::{World, addr};

/// What fits a packet of 1,500 bytes.
const SMALL_PIECE: usize = 1400;

/// Small chunks, and a few large ones among them.
fn mixed(servers: usize) -> Setup {
    let sizes = [vec![500; 499], vec![2_000_000]].concat();
    Setup { sizes, chunks_per_s: 1500.0, ..Setup::idle(servers) }
}

fn set_joins(world: &mut World, joined: bool) {
    for server in 0..world.setup.servers {
        let joins = if joined { world.map.joins(ServerId(server as u16)) } else { Vec::new() };
        world.fabric.plug(addr(server), world.place(server), &joins);
    }
}

/// Runs for `span_ms`, and returns the part of the writes that went to a group.
fn multicast_share(world: &mut World, span_ms: u64) -> f64 {
    let before = world.senders[0].counters();
    world.run(ms(span_ms));
    let SenderCounters { transfers, unicast, .. } = world.senders[0].counters();
    1.0 - (unicast - before.unicast) as f64 / (transfers - before.transfers) as f64
}

#[test]
fn a_writer_stays_with_unicast_while_multicast_is_lost_and_then_goes_back() {
    for_each_seed(|| {
        for servers in [8, 60] {
            let mut world = World::new(mixed(servers));
            world.run(ms(500));
            set_joins(&mut world, false);
            world.run(ms(1000));
            let share = multicast_share(&mut world, 4000);
            assert!(share < 0.01, "{share:.2} of the writes tried a group");
            set_joins(&mut world, true);
            world.run(ms(2000));
            assert!(multicast_share(&mut world, 500) > 0.99);
            assert!(world.finish().wait(1.0) < ms(1000));
        }
    });
}

#[test]
fn a_writer_turns_to_unicast_while_multicast_loses_large_packets() {
    for_each_seed(|| {
        for servers in [8, 60] {
            let mut world = World::new(mixed(servers));
            world.servers.iter_mut().for_each(|server| server.largest_piece.0 = SMALL_PIECE);
            world.run(ms(8000));
            assert!(world.longest_open() < ms(2000), "a write is stuck");
            world.servers.iter_mut().for_each(|server| server.largest_piece.0 = usize::MAX);
            world.run(ms(10_000));
            assert!(multicast_share(&mut world, 2000) > 0.99);
            assert!(world.finish().wait(1.0) < ms(2000));
        }
    });
}

/// From under a hundredth of the load to a quarter of it.
fn throttle_multicast(setup: Setup) {
    for quota in [2, 15, 60] {
        let mut world = World::new(Setup { chunks_per_s: 5.0, ..setup.clone() });
        world.run(ms(1000));
        world.servers.iter_mut().for_each(|server| server.multicast_quota = quota);
        for _ in 0..40 {
            world.run(ms(250));
            assert!(world.longest_open() < ms(2000), "a write is late at a quota of {quota}");
        }
        world.servers.iter_mut().for_each(|server| server.multicast_quota = usize::MAX);
        world.run(ms(10_000));
        assert!(multicast_share(&mut world, 2000) > 0.99);
        world.finish();
    }
}

#[test]
fn a_writer_turns_to_unicast_while_multicast_is_throttled() {
    for_each_seed(|| throttle_multicast(Setup::idle(8)));
}

/// On these seeds, such repairs once kept the writer on the group while the ports' limits collapsed.
#[test]
fn repairs_by_unicast_do_not_hide_that_multicast_is_throttled() {
    for seed in [28, 42, 75, 89, 92, 114] {
        throttle_multicast(Setup { seed, ..Setup::idle(8) });
    }
}

/// The data never stops for long, so no member stalls.
#[test]
fn a_writer_turns_to_unicast_while_multicast_only_trickles() {
    for_each_seed(|| {
        for gap_ms in [1, 3, 10] {
            let fabric = links(10_000, 10_000, 4096, 100);
            let mut world = World::new(Setup { fabric, chunks_per_s: 5.0, ..Setup::idle(8) });
            world.run(ms(1000));
            world.servers.iter_mut().for_each(|server| server.multicast_gap = ms(gap_ms));
            for _ in 0..24 {
                world.run(ms(250));
                assert!(world.longest_open() < ms(2000), "a write is late at a gap of {gap_ms} ms");
            }
            world.servers.iter_mut().for_each(|server| server.multicast_gap = ms(0));
            world.run(ms(10_000));
            assert!(multicast_share(&mut world, 2000) > 0.99);
            world.finish();
        }
    });
}

/// Busy hosts answer slowly, as those behind a very slow link do.
#[test]
fn slow_answers_do_not_hide_that_multicast_only_trickles() {
    for_each_seed(|| {
        let (fabric, sizes) = (links(10_000, 10_000, 4096, 100), vec![4_000_000]);
        let mut world = World::new(Setup { fabric, sizes, chunks_per_s: 2.0, ..Setup::idle(6) });
        world.run(ms(2000));
        for gap_ms in [[0; 100], [2; 100], [2; 100]].concat() {
            world.servers.iter_mut().for_each(|server| server.multicast_gap = ms(gap_ms));
            (0..6).for_each(|server| world.freeze(server, ms(10)));
            world.run(ms(20));
            assert!(world.longest_open() < ms(750));
        }
    });
}

/// The first `ports` servers of eight get only `quota` pieces by multicast in each tenth of a second.
fn assert_no_write_is_late(chunks_per_s: f64, ports: usize, quota: usize) {
    let mut world = World::new(Setup { chunks_per_s, ..Setup::idle(8) });
    world.run(ms(1000));
    world.servers[..ports].iter_mut().for_each(|server| server.multicast_quota = quota);
    for _ in 0..80 {
        world.run(ms(250));
        assert!(world.longest_open() < ms(2000), "a write is late at a quota of {quota}");
    }
}

#[test]
fn a_writer_stays_with_unicast_while_a_throttle_passes_one_write_and_not_the_load() {
    for_each_seed(|| {
        assert_no_write_is_late(5.0, 8, 120);
        assert_no_write_is_late(7.0, 8, 150);
    });
}

#[test]
fn a_writer_does_without_servers_whose_own_ports_throttle_multicast() {
    for_each_seed(|| [1, 3].into_iter().for_each(|ports| assert_no_write_is_late(5.0, ports, 15)));
}

#[test]
fn a_throttle_makes_no_write_late_although_three_copies_overfill_the_link() {
    for quota in [180, 240, 320] {
        assert_no_write_is_late(12.0, 8, quota);
    }
}

/// Three servers of eight have too small an MTU for 20 s, at 40% or 48% of the writer's bound.
fn route_around_deaf_servers(transport: Transport) {
    let setup = Setup { chunks_per_s: 5.0, ..Setup::idle(8) }.by(transport);
    let rate_limit_mbit = if transport == Fanout { 1000 } else { 400 };
    let mut world = World::new(Setup { rate_limit_mbit, ..setup });
    for server in &mut world.servers[5..] {
        server.largest_piece = (SMALL_PIECE, SMALL_PIECE);
    }
    world.run(ms(20_000));
    for server in &mut world.servers[5..] {
        server.largest_piece = (usize::MAX, usize::MAX);
    }
    world.run(ms(15_000));
    let kept_when_mended: u64 = world.servers[5..].iter().map(|server| server.kept).sum();
    let longest = world.finish().wait(1.0);
    assert!(longest < ms(2000), "a write took {longest:?}");
    assert!(kept_when_mended > 20);
}

#[test]
fn servers_that_hear_offers_but_no_data_are_routed_around_until_they_are_mended() {
    for_each_seed(|| route_around_deaf_servers(Multicast));
}

#[test]
fn fanout_routes_around_servers_that_hear_offers_but_no_data() {
    for_each_seed(|| route_around_deaf_servers(Fanout));
}

/// The wait of the slowest tenth, with three deaf servers among eight, while most hosts stall twice a second.
fn wait_among_deaf_servers_and_stalls(seed: u64) -> Duration {
    let (fabric, rate_limit_mbit) = (links(10_000, 10_000, 4096, 100), 400);
    let setup = Setup { seed, fabric, rate_limit_mbit, chunks_per_s: 5.0, ..Setup::idle(8) };
    let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), World::new(setup));
    for server in &mut world.servers[5..] {
        server.largest_piece = (SMALL_PIECE, SMALL_PIECE);
    }
    for _ in 0..40 {
        world.run(ms(rng.random_range(200..800)));
        let stall = ms(rng.random_range(100..200));
        (0..9).filter(|_| rng.random_bool(0.6)).for_each(|node| world.freeze(node, stall));
    }
    world.finish().wait(0.9)
}

/// Stalls slow the answers, so each meeting with a deaf server costs more.
#[test]
fn few_writes_meet_deaf_servers_while_the_hosts_stall() {
    let mean = (1..=12).map(wait_among_deaf_servers_and_stalls).sum::<Duration>() / 12;
    assert!(mean < ms(750), "the slowest tenth waited {mean:?}");
}

#[test]
fn a_large_write_ends_although_every_port_loses_most_data() {
    for_each_seed(|| {
        for (data_loss, servers) in [(0.7, 3), (0.7, 8), (0.8, 8)] {
            let fabric = FabricConfig { data_loss, ..links(1000, 1000, 4096, 100) };
            let mut world = World::new(Setup { fabric, in_flight: 1, ..Setup::idle(servers) });
            let ends = (0..60).any(|_| {
                world.run(ms(1000));
                world.servers.iter().map(|server| server.kept).sum::<u64>() >= 3
            });
            assert!(ends, "with {servers} servers and a loss of {data_loss}");
        }
    });
}
