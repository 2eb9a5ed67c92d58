//! A backlog must be cheap: the window of writes, polls by server, and batches of small chunks.

use chunkcast_fabric::{FabricConfig, Fault};
use chunkcast_transfer::Hold;
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_wire::{ServerId, Time};

use crate::seeds::for_each_seed;
use crate::setup::{Setup, links, ms};
use crate::world::World;

/// Starts `backlog` writes while the log decides nothing. Returns the control packets that all nodes
/// send from 0.1 to 2 s, after checking that every write ends once the log is back.
fn packets_while_the_log_is_away(backlog: usize, share_transfers: bool) -> u64 {
    let mut world = World::new(Setup { share_transfers, ..Setup::idle(12) });
    world.servers.iter_mut().for_each(|server| server.log_from = Time::ZERO + ms(2000));
    (0..backlog).for_each(|n| world.put(0, &format!("run/{n}"), 1000));
    world.run(ms(100));
    let before = world.outcome.control_packets;
    world.run(ms(1900));
    let packets = world.outcome.control_packets - before;
    world.run(ms(1500));
    assert_eq!(world.open_writes(), 0);
    packets
}

#[test]
fn a_write_that_waits_sends_nothing() {
    for_each_seed(|| {
        for share_transfers in [true, false] {
            let packets = packets_while_the_log_is_away(4000, share_transfers);
            assert!(packets < 500, "{packets}");
        }
    });
}

#[test]
fn without_the_window_a_backlog_makes_traffic() {
    plant(Some(Flaw::NoWriteWindow));
    assert!(packets_while_the_log_is_away(4000, true) > 50_000);
}

#[test]
fn a_backlog_of_small_chunks_shares_its_transfers() {
    for_each_seed(|| {
        let mut world = World::new(Setup::idle(12));
        // The longest IDs leave room for four chunks in an offer, and the world checks that it fits.
        (0..2000).for_each(|n| world.put(0, &format!("run/{n}"), n * 7 % 9000));
        (0..200).for_each(|n| world.put(0, &format!("{n:0256}"), n));
        let outcome = world.finish();
        assert_eq!(outcome.acknowledged, 2200);
        assert!(outcome.controls_per_write() < 2.0 && outcome.disk_bytes_per_byte() < 3.1);
    });
}

#[test]
fn a_backlog_makes_each_small_chunk_cheaper() {
    for_each_seed(|| {
        let mut world = World::new(Setup::idle(12));
        (0..4000).for_each(|n| world.put(0, &format!("run/{n}"), 8000));
        let outcome = world.finish();
        assert_eq!(outcome.acknowledged, 4000);
        // A batch of 25 costs little more than the five control packets of a lone chunk.
        assert!(outcome.controls_per_write() < 0.5, "{}", outcome.controls_per_write());
    });
}

/// Chunks that each ask for credit, on three quick servers.
fn lone_large_chunks(loss: f64) -> Setup {
    let fabric = FabricConfig { loss, ..links(25_000, 25_000, 8192, 20) };
    let (sizes, warmup) = (vec![300_000], ms(200));
    let setup = Setup { fabric, sizes, warmup, chunks_per_s: 1000.0, ..Setup::idle(3) };
    Setup { share_transfers: false, links_known: true, verdicts_awaited: 3, ..setup }
}

#[test]
fn a_write_on_a_clean_path_takes_one_offer_and_three_statuses_of_each_keeper() {
    for_each_seed(|| {
        let outcome = lone_large_chunks(0.0).run(ms(2000));
        assert!(outcome.controls_per_write() < 10.5, "{}", outcome.controls_per_write());
    });
}

#[test]
fn a_lost_tail_is_soon_repaired_where_loss_is_too_rare_for_end_markers() {
    for_each_seed(|| {
        let outcome = lone_large_chunks(0.0002).run(ms(8000));
        assert!(outcome.controls_per_write() < 11.0, "{}", outcome.controls_per_write());
        assert!(outcome.wait(1.0) < ms(60), "{:?}", outcome.wait(1.0));
    });
}

#[test]
fn a_small_chunk_passes_large_ones_that_wait_for_slow_ports() {
    for_each_seed(|| {
        let mut world = World::new(Setup::idle(6));
        world.apply(Fault::SlowLink { targets: world.places(0..6), factor: 0.02 }, None);
        (0..8).for_each(|n| world.put(0, &format!("run/{n}"), 4_000_000));
        world.run(ms(300));
        world.put(0, "run/small", 20_000);
        world.run(ms(300));
        assert_eq!(world.open_writes(), 8);
    });
}

#[test]
fn a_writer_can_say_why_its_writes_wait() {
    let slow_ports = |world: &mut World| {
        world.apply(Fault::SlowLink { targets: world.places(0..6), factor: 0.02 }, None)
    };
    let holds = [Hold::OwnLink, Hold::Network, Hold::Disks, Hold::Log, Hold::Servers];
    let causes: [fn(&mut World); 5] = [
        |_| {},
        slow_ports,
        |world| world.servers.iter_mut().for_each(|server| server.disk_speed = 0.003),
        |world| world.servers.iter_mut().for_each(|server| server.log_from = Time::ZERO + ms(4000)),
        |world| {
            let full = Some(chunkcast_wire::Refusal::NoSpace);
            world.servers.iter_mut().for_each(|server| server.receiver.set_refusal(full));
        },
    ];
    for (hold, cause) in holds.into_iter().zip(causes) {
        let mut world = World::new(Setup::idle(6));
        cause(&mut world);
        (0..400).for_each(|n| world.put(0, &format!("run/{n}"), 1_000_000));
        world.run(ms(2000));
        let counters = world.senders[0].counters();
        assert!(counters.held_by(hold) > ms(1000), "{hold:?}: {counters:?}");
    }
}

#[test]
fn a_lone_small_chunk_waits_for_no_other() {
    let [shared, alone] = [true, false].map(|share_transfers| {
        let setup = Setup { share_transfers, in_flight: 1, sizes: vec![8000], ..Setup::idle(12) };
        setup.run(ms(500)).wait(1.0)
    });
    assert_eq!(shared, alone);
}

#[test]
fn a_chunk_that_is_short_of_copies_leaves_its_batch_and_gets_them() {
    for_each_seed(|| {
        let mut world = World::new(Setup::idle(6));
        world.put(0, "run/old", 1000);
        world.run(ms(100));
        let lost: Vec<ServerId> = world.holders("run/old")[..2].to_vec();
        world.unsound.extend(&lost);
        lost.iter().for_each(|server| world.servers[usize::from(server.0)].dead = true);
        for id in ["run/before", "run/old", "run/after"] {
            world.put(0, id, 1000);
        }
        world.run(ms(500));
        assert_eq!(world.open_writes(), 0);
        assert!(!world.holders("run/old").iter().any(|holder| lost.contains(holder)));
    });
}

#[test]
fn a_disk_that_hangs_is_not_waited_for_because_the_others_were_slow() {
    for_each_seed(|| {
        let mut world = World::new(Setup { share_transfers: false, ..Setup::idle(6) });
        // Every disk takes about a second for its chunks, and the first takes minutes.
        world.servers.iter_mut().for_each(|server| server.disk_speed = 0.003);
        world.servers[0].disk_speed = 0.000_003;
        (0..8).for_each(|n| world.put(0, &format!("run/{n}"), 1_000_000));
        world.run(ms(4500));
        assert_eq!(world.open_writes(), 0);
    });
}
