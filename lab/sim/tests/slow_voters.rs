//! A majority that is only slow is never called `no-majority`.

use chunkcast_sim::{Transport, run};
use chunkcast_workload::Workload;

/// Three voters' links fall to 2 Mb/s behind deep buffers. Writers' offers have the same priority
/// there as the voters' own streams, and repeats of them could fill those links several times over.
const SLOW_VOTERS: &str = r#"
duration_s = 6
drain_s = 20
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 4096, delay_us = 100, loss = 0.01, mtu = 1500 }
writers = { count = 8, chunks_per_s = 400, sizes = [[1, 0.06], [3000, 0.6], [20000, 0.3], [150001, 0.04]] }
fault = [{ at_s = 1, for_s = 5, kind = "slow_link", target = "voters:3", factor = 0.02 }]"#;

fn keeps_its_majority(settings: &[&str]) {
    let check = |servers: u16, seed: u64| {
        let mut settings = Vec::from_iter(settings.iter().map(|&setting| String::from(setting)));
        settings.extend([format!("cluster.servers={servers}"), format!("seed={seed}")]);
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        let broken = (report.violations, report.refused_no_majority, report.unsettled);
        assert_eq!(broken, (0, 0, 0), "with {settings:?}: {report}");
    };
    std::thread::scope(|scope| {
        for servers in [5, 8] {
            scope.spawn(move || (1..=3).for_each(|seed| check(servers, seed)));
        }
    });
}

#[test]
fn repeated_offers_do_not_bury_the_proofs_of_a_slow_majority() {
    keeps_its_majority(&[]);
}

#[test]
fn dozens_of_writers_do_not_bury_the_proofs_of_a_slow_majority() {
    keeps_its_majority(&["writers.count=64"]);
}

#[test]
fn offers_of_full_batches_do_not_bury_the_proofs_of_a_slow_majority() {
    keeps_its_majority(&["writers={count=4, chunks_per_s=1500, sizes=[[1000, 1]]}"]);
}

#[test]
fn three_sound_voters_lose_few_frames_although_the_leader_is_one_of_two_slow_ones() {
    let lost_with = |seed| {
        let target = r#"fault.0.target="leader,non_leaders:1""#;
        let settings = ["cluster.servers=8".into(), target.into(), format!("seed={seed}")];
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "with seed {seed}");
        report.frames_lost
    };
    let lost: u64 = (1..=3).map(lost_with).sum();
    assert!(lost < 200, "{lost} of 7,200 frames were lost behind a slow leader");
}

/// The old leader is slow to hear that it should give way, and the first seat would stand first.
#[test]
fn the_lead_passes_over_a_second_slow_voter() {
    for seed in 1..=6 {
        let target = r#"fault.0.target="leader,server:0""#;
        let settings = ["cluster.servers=8".into(), target.into(), format!("seed={seed}")];
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!((report.violations, report.elections), (0, Some(1)), "seed {seed}: {report}");
    }
}

#[test]
fn no_frame_is_lost_although_the_leader_is_one_of_two_slow_ones() {
    for seed in 1..=24 {
        let target = r#"fault.0.target="leader,non_leaders:1""#;
        let settings = ["cluster.servers=8".into(), target.into(), format!("seed={seed}")];
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let lost = run(&workload, Transport::Multicast).unwrap().0.frames_lost;
        assert!(lost == 0, "seed {seed}: {lost} frames were lost");
    }
}

#[test]
fn a_leader_that_loses_packets_gives_way_and_no_write_waits_long() {
    let text = r#"
duration_s = 6
cluster = { servers = 8, repair_after_s = 600 }
writers = { count = 3, chunks_per_s = 200, sizes = [[8000, 1]] }
fault = [{ at_s = 2, kind = "lossy_link", target = "leader", factor = 0.7, one_way = true }]"#;
    for seed in 1..=6 {
        let workload = Workload::parse(text, &[format!("seed={seed}")]).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        let figures = (report.violations, report.frames_lost, report.elections);
        assert!(figures == (0, 0, Some(1)) && report.ack_ms.unwrap().p50 < 20.0, "{report}");
    }
}

/// Only the leader's link has a queue then, as it carries the most.
#[test]
fn a_leader_keeps_the_lead_if_all_voters_are_as_slow() {
    for (seed, factor) in [(1, 0.04), (2, 0.1)] {
        let slow = [r#"fault.0.target="voters:5""#.into(), format!("fault.0.factor={factor}")];
        let settings = [slow, ["cluster.servers=8".into(), format!("seed={seed}")]].concat();
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(
            (report.violations, report.elections),
            (0, Some(0)),
            "with {settings:?}: {report}"
        );
    }
}

/// Two voters restart behind the others. Every leader is then killed before it can bring them up to
/// date, so they stay behind for 20 s. They can vote all the same, and do.
const NO_LEADER_LASTS: &str = r#"
duration_s = 24
drain_s = 25
cluster = { servers = 6, repair_after_s = 1 }
fabric = { delay_us = 2000, jitter_us = 2000 }
writers = { count = 2, chunks_per_s = 2.5, sizes = [[3000, 1]] }
readers = { count = 2, reads_per_s = 16, absent_share = 0.5 }
fault = [
    { at_s = 0.5, for_s = 1.6, every_s = 1.7, kind = "disk_full", target = "voters:2" },
    { at_s = 1.93, for_s = 2.5, kind = "kill", target = "voters:2" },
    { at_s = 2.28, for_s = 0.3, kind = "kill", target = "all" },
    { at_s = 2.67, for_s = 0.002, every_s = 0.202, kind = "kill", target = "leader" },
]"#;

#[test]
fn a_majority_whose_leaders_all_die_at_once_is_busy_and_not_lost() {
    for seed in 1..=4 {
        let workload = Workload::parse(NO_LEADER_LASTS, &[format!("seed={seed}")]).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "with seed {seed}");
    }
}

/// New servers change the groups, so members of open transfers stop hearing the group's address.
const REGROUPING: &str = r#"
duration_s = 2
cluster.servers = 12
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 4096, delay_us = 2000, loss = 0.05, mtu = 1500 }
writers = { count = 1, chunks_per_s = 280, sizes = [[3000, 0.66], [20000, 0.3], [150001, 0.04]] }
fault = [{ at_s = 1.1, every_s = 0.2, kind = "add_servers", count = 2 }]"#;

#[test]
fn repeats_by_unicast_do_not_hide_that_a_member_has_left_its_group() {
    for seed in 1..=8 {
        let workload = Workload::parse(REGROUPING, &[format!("seed={seed}")]).unwrap();
        let (report, _) = run(&workload, Transport::Wide).unwrap();
        assert_eq!((report.violations, report.frames_lost), (0, 0), "with seed {seed}: {report}");
    }
}

/// The cluster is sound, and only the writer's own host stops now and then.
const STALLING_WRITER: &str = r#"
duration_s = 14
drain_s = 10
cluster.servers = 8
fabric = { writer_link_mbit = 2000, server_link_mbit = 2000 }
disk.fsync_us = 15000
writers = { count = 1, chunks_per_s = 80, sizes = [[200000, 1]] }
fault = [{ at_s = 2, for_s = 0.2, every_s = 1, kind = "pause", target = "writer:0" }]"#;

#[test]
fn a_writer_does_not_take_its_own_stalls_for_a_queue_at_the_voters() {
    for (seed, stall) in [(1, 0.2), (2, 0.2), (3, 0.1), (4, 0.35)] {
        let settings = [format!("seed={seed}"), format!("fault.0.for_s={stall}")];
        let workload = Workload::parse(STALLING_WRITER, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!((report.violations, report.frames_lost), (0, 0), "with {settings:?}: {report}");
    }
}

/// Each voter stalls for 150 ms in every 200 or so. Followers that run together have a quick path.
#[test]
fn a_leader_keeps_the_lead_if_all_voters_are_as_starved() {
    for seed in 1..=16 {
        let mut text = format!(
            "seed = {seed}\nduration_s = 12\ndrain_s = 20\ncluster.servers = 8\n\
             writers = {{ count = 1, chunks_per_s = 20, sizes = [[3000, 1]] }}\n"
        );
        for voter in 0..5 {
            for at_ms in (1000 + 37 * voter * seed % 200..11_000).step_by(190 + 3 * voter) {
                let at_s = at_ms as f64 / 1e3;
                let fault = format!("at_s = {at_s}\nfor_s = 0.15\ntarget = 'server:{voter}'");
                text += &format!("[[fault]]\nkind = 'pause'\n{fault}\n");
            }
        }
        let (report, _) = run(&Workload::parse(&text, &[]).unwrap(), Transport::Multicast).unwrap();
        assert_eq!(report.violations, 0, "with seed {seed}: {report}");
        assert_eq!(report.elections, Some(0), "equally starved voters held an election");
    }
}

/// The leader's link falls to 2 Mb/s for 8 s.
const SLOW_LINK: &str =
    r#"{ at_s = 2, for_s = 8, kind = "slow_link", target = "leader", factor = 0.02 }"#;
const MOSTLY_STOPPED: &str =
    r#"{ at_s = 2, for_s = 0.28, every_s = 0.3, kind = "pause", target = "leader" }"#;

/// Besides the leader's fault, each voter stalls for 110 ms at its own times.
fn assert_a_slow_leader_gives_way(leaders_fault: &str, period_ms: usize, seed: usize) {
    let mut faults = leaders_fault.to_owned();
    for voter in 0..5 {
        for at_ms in (1000 + 370 * seed * voter % period_ms..10_000).step_by(period_ms) {
            let (at_s, target) = (at_ms as f64 / 1000.0, format!("server:{voter}"));
            faults += &format!(
                r#", {{ at_s = {at_s}, for_s = 0.11, kind = "pause", target = "{target}" }}"#
            );
        }
    }
    let (head, _) = SLOW_VOTERS.split_once("fault =").unwrap();
    let settings = ["cluster.servers=8".into(), "duration_s=10".into(), format!("seed={seed}")];
    let workload = Workload::parse(&format!("{head}fault = [{faults}]"), &settings).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!(report.first_violations, [], "with seed {seed}");
    let gave_way = report.elections > Some(0) && report.frames_lost < 1000;
    assert!(gave_way, "a slow leader kept the lead with seed {seed}: {report}");
}

#[test]
fn a_slow_leader_gives_way_although_its_followers_stall_now_and_then() {
    (1..=2).for_each(|seed| assert_a_slow_leader_gives_way(SLOW_LINK, 1900, seed));
}

// Known issue: on some seeds it gives way too late for the writers to catch up, or not at all.
#[test]
#[should_panic(expected = "a slow leader kept the lead")]
fn a_slow_leader_gives_way_although_its_followers_stall_again_and_again() {
    // Any change of timing draws anew which seeds show it, so they run side by side until one does.
    for first in (1..=48).step_by(8) {
        let run =
            |seed| std::thread::spawn(move || assert_a_slow_leader_gives_way(SLOW_LINK, 300, seed));
        for run in Vec::from_iter((first..first + 8).map(run)) {
            run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
    }
}

#[test]
fn a_leader_that_is_stopped_most_of_the_time_gives_way() {
    (1..=8).for_each(|seed| assert_a_slow_leader_gives_way(MOSTLY_STOPPED, 1000, seed));
}
