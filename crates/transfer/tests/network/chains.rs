//! With no multicast, keepers pass each byte on, and none of them is relied on for that.

use chunkcast_fabric::{FabricConfig, Fault};
use chunkcast_transfer::Transport::{self, Fanout, Forward, Multicast};
use chunkcast_wire::MAX_CHUNK_BYTES;

use crate::outcome::Outcome;
use crate::seeds::for_each_seed;
use crate::setup::{Setup, links, ms};
use crate::world::World;

fn without_multicast(setup: Setup, transport: Transport) -> Setup {
    Setup { fabric: FabricConfig { multicast: false, ..setup.fabric }, transport, ..setup }
}

/// Two writers at a quarter of their links' rate, so that three copies fit too.
fn steady() -> Setup {
    let (fabric, sizes) = (links(10_000, 10_000, 4096, 100), vec![2_000_000]);
    Setup { fabric, sizes, writers: 2, chunks_per_s: 300.0, verdicts_awaited: 3, ..Setup::idle(12) }
}

/// Strikes one server after another, and mends each before the next.
fn strike(transport: Transport, fault: fn(&mut World, usize)) -> Outcome {
    let setup = Setup { verdicts_awaited: 1, ..steady() };
    let mut world = World::new(without_multicast(setup, transport));
    for server in 0..4 {
        world.run(ms(301));
        fault(&mut world, server);
        world.run(ms(400));
        if world.servers[server].dead {
            world.restart(server);
        }
    }
    world.finish()
}

/// `Outcome` checks the rate bound.
#[test]
fn a_writer_at_its_bound_sends_each_byte_once() {
    for_each_seed(|| {
        for (mtu, size) in [(1500, 256_000), (9000, 256_000), (9000, 4_000_000)] {
            let fabric = FabricConfig { mtu, ..links(500, 1000, 1024, 100) };
            let setup =
                Setup { fabric, sizes: vec![size], warmup: ms(500), ..Setup::writer_bound() };
            let outcome = without_multicast(setup, Forward).run(ms(1500));
            assert!(outcome.writer_bytes_per_byte() <= 1.1 && outcome.goodput_mb_s() > 215.0);
        }
    });
}

#[test]
fn a_writer_that_finds_no_multicast_falls_back_to_chains() {
    for_each_seed(|| {
        let outcome = without_multicast(steady(), Multicast).run(ms(2000));
        assert!(outcome.writer_bytes_per_byte() <= 1.1 && outcome.wait(0.5) < ms(15));
    });
}

#[test]
fn chunks_of_every_size_arrive_through_heavy_loss() {
    for_each_seed(|| {
        let (loss, reorder, duplicate) = (0.1, 0.1, 0.05);
        let fabric = FabricConfig { loss, reorder, duplicate, ..Setup::idle(0).fabric };
        let setup = Setup { fabric, sizes: vec![MAX_CHUNK_BYTES], ..Setup::idle(12) };
        let mut world = World::new(without_multicast(setup, Forward));
        for size in [0, 65_536, 65_537, 300_001, MAX_CHUNK_BYTES] {
            world.put(0, &format!("run/{size}"), size);
        }
        world.run(ms(10_000));
        assert_eq!(world.finish().acknowledged, 5);
    });
}

/// With three unicasts no server forwards, so the one that is struck is only a late keeper.
#[test]
fn a_forwarder_that_is_dead_frozen_or_slow_delays_a_write_no_more_than_a_late_keeper() {
    let faults: [fn(&mut World, usize); 3] = [
        |world, server| world.servers[server].dead = true,
        |world, server| world.freeze(server, ms(400)),
        |world, server| {
            let slow = Fault::SlowLink { targets: world.places([server]), factor: 0.01 };
            world.apply(slow, Some(ms(400)));
        },
    ];
    for_each_seed(|| {
        for fault in faults {
            let [chain, fanout] = [Forward, Fanout].map(|transport| strike(transport, fault));
            assert!(chain.wait(1.0) < fanout.wait(1.0) * 5 / 4 + ms(10));
            assert!(chain.writer_bytes_per_byte() <= 1.1);
        }
    });
}

#[test]
fn forwarders_that_stall_for_a_moment_draw_few_repairs_and_no_doubt() {
    for_each_seed(|| {
        let setup = Setup { stall: ms(20), chunks_per_s: 100.0, ..steady() };
        assert!(without_multicast(setup, Forward).run(ms(3000)).writer_bytes_per_byte() <= 1.1);
    });
}

#[test]
fn a_forwarder_that_loses_what_it_passes_on_comes_last() {
    for_each_seed(|| {
        for loss in [0.3, 1.0] {
            let mut world = World::new(without_multicast(steady(), Forward));
            world.servers[0].forwarding_loss = loss;
            world.run(ms(2000));
            assert!(world.servers[0].kept > 100, "it is still a keeper");
            let outcome = world.finish();
            assert!(outcome.wait(1.0) < ms(100) && outcome.writer_bytes_per_byte() <= 1.1);
        }
    });
}

/// As behind a firewall that lets only clients' datagrams through to servers.
#[test]
fn a_writer_sends_three_copies_while_no_server_passes_anything_on_and_then_one_again() {
    for_each_seed(|| {
        let mut world = World::new(without_multicast(steady(), Forward));
        let forwarded_share = |world: &mut World, span_ms| {
            let before = world.senders[0].counters();
            world.run(ms(span_ms));
            let after = world.senders[0].counters();
            (after.forwarded - before.forwarded) as f64 / (after.unicast - before.unicast) as f64
        };
        world.servers.iter_mut().for_each(|server| server.forwarding_loss = 1.0);
        world.run(ms(1000));
        assert!(forwarded_share(&mut world, 2000) < 0.05);
        world.servers.iter_mut().for_each(|server| server.forwarding_loss = 0.0);
        world.run(ms(3000));
        assert!(forwarded_share(&mut world, 500) > 0.95);
        assert!(world.finish().wait(1.0) < ms(500));
    });
}

/// So it seems whenever the buffer of the next port overflows.
#[test]
fn forwarders_that_each_fail_for_a_moment_draw_no_further_copies() {
    for_each_seed(|| {
        let mut world = World::new(without_multicast(steady(), Forward));
        for server in 0..12 {
            world.run(ms(100));
            world.servers[server].forwarding_loss = 1.0;
            world.run(ms(20));
            world.servers[server].forwarding_loss = 0.0;
        }
        world.run(ms(2000));
        assert!(world.finish().writer_bytes_per_byte() <= 1.1);
    });
}

#[test]
fn a_chain_enters_each_rack_once() {
    for_each_seed(|| {
        let fabric = FabricConfig { uplink_mbit: 1000, ..links(1000, 1000, 4096, 100) };
        let (sizes, warmup) = (vec![1_000_000], ms(500));
        let setup =
            Setup { fabric, sizes, warmup, racks: 2, writers: 4, in_flight: 4, ..Setup::idle(12) };
        assert!(without_multicast(setup, Forward).run(ms(2500)).goodput_mb_s() > 110.0);
    });
}

/// As between virtual machines. When this jitter was priced as a queue, the goodput was 100 MB/s, and now it is 150.
#[test]
fn spikes_of_delay_do_not_pass_for_a_queue() {
    for_each_seed(|| {
        let clean = links(3000, 2500, 32_768, 1000);
        let fabric = FabricConfig { jitter_us: 15_000, priority: false, ..clean };
        let setup = Setup { fabric, warmup: ms(3000), writers: 2, in_flight: 8, ..Setup::idle(6) };
        let goodput = without_multicast(setup, Forward).run(ms(6000)).goodput_mb_s();
        assert!(goodput > 120.0, "{goodput:.0} MB/s");
    });
}
