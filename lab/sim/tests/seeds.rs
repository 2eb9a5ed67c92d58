//! The simulator replays, the system passes it, and it catches flaws that are planted for it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use chunkcast_check::{Call, Outcome, Rule, SECOND, check};
use chunkcast_sim::{
    FIRST_HARD_SEED, FIRST_HEAVY_SEED, GREY_SEEDS, Hazards, Transport, draw, draw_hazards, run,
    run_with, transport_of, try_seed, try_seeds,
};
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_workload::Workload;

fn workload(name: &str, settings: &[&str]) -> Workload {
    let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let settings: Vec<String> = settings.iter().map(|&setting| setting.into()).collect();
    Workload::load(path.as_ref(), &settings).unwrap()
}

fn assert_seeds_pass(seeds: Range<u64>) {
    let failures = Mutex::new(Vec::new());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    try_seeds(seeds, threads, |seed, result| match result {
        Ok(report) if report.violations == 0 => {}
        Ok(report) => failures.lock().unwrap().push((seed, report.first_violations[0].to_string())),
        Err(crash) => failures.lock().unwrap().push((seed, crash)),
    });
    assert_eq!(failures.into_inner().unwrap(), [], "see one with `chunkcast sim --seed N`");
}

#[test]
fn drawn_seeds_keep_every_promise() {
    assert_seeds_pass(0..200);
}

#[test]
fn heavy_seeds_keep_every_promise() {
    assert_seeds_pass(FIRST_HEAVY_SEED..FIRST_HEAVY_SEED + 40);
}

#[test]
fn seeds_with_hard_disks_keep_every_promise() {
    assert_seeds_pass(FIRST_HARD_SEED..FIRST_HARD_SEED + 12);
}

#[test]
fn grey_seeds_keep_every_promise() {
    assert_seeds_pass(GREY_SEEDS.start..GREY_SEEDS.start + 40);
}

/// Only one heavy seed in a hundred draws both.
#[test]
fn heavy_seeds_with_overload_and_dozens_of_writers_keep_every_promise() {
    let has_both = |&seed: &u64| {
        let workload = draw(seed);
        workload.processors.slowdown > 1.0 && workload.writers.count >= 24
    };
    for seed in (FIRST_HEAVY_SEED..).filter(has_both).take(4) {
        assert_eq!(try_seed(seed).unwrap().first_violations, [], "seed {seed}");
    }
}

fn assert_each_seed_passes(seeds: &[u64]) {
    for &seed in seeds {
        if let Some(violation) = try_seed(seed).unwrap().first_violations.first() {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn a_chunk_that_is_first_seen_as_the_cluster_heals_is_read_back() {
    assert_each_seed_passes(&[22_001_164]);
}

#[test]
fn a_late_reply_of_a_returning_holder_has_no_read_shed() {
    assert_each_seed_passes(&[902_109, 908_458]);
}

#[test]
fn a_trial_of_multicast_that_nobody_answers_ends_at_once() {
    assert_each_seed_passes(&[901_070]);
}

#[test]
fn an_overloaded_reader_is_told_busy() {
    assert_each_seed_passes(&[12_000_945, 12_001_863, 12_007_062]);
}

#[test]
fn no_writer_waits_four_seconds_for_anothers_slow_link_or_a_keeper_that_crawls() {
    assert_each_seed_passes(&[12_000_580, 12_002_898]);
}

// Known issue: on about one heavy seed in 5,000, a writer has nothing settled for over 4 s.
#[test]
#[should_panic(expected = "majority-writes")]
fn no_writer_of_the_slowest_heavy_seeds_waits_four_seconds() {
    assert_each_seed_passes(&[12_003_929, 12_006_166]);
    // Any change of timing draws those two anew, so their workloads run with other seeds too.
    assert_redrawn_seeds_pass(
        (1..=64).rev().flat_map(|seed| [(12_006_166, seed), (12_003_929, seed)]),
    );
}

/// Each case is the seed that draws a workload, and the seed to run that with. They run side by side.
fn assert_redrawn_seeds_pass(cases: impl Iterator<Item = (u64, u64)> + Send) {
    let (cases, failure) = (Mutex::new(cases), OnceLock::new());
    let next = || cases.lock().unwrap().next().filter(|_| failure.get().is_none());
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while let Some((drawn, seed)) = next() {
                    let workload = Workload { seed, ..draw(drawn) };
                    let (report, _) =
                        run_with(&workload, transport_of(drawn), draw_hazards(drawn)).unwrap();
                    if let Some(violation) = report.first_violations.first() {
                        failure.get_or_init(|| format!("{drawn} with seed {seed}: {violation}"));
                    }
                }
            });
        }
    });
    assert_eq!(failure.get(), None);
}

#[test]
fn loss_and_reordering_do_not_pass_for_congestion_on_the_heavy_seeds_that_showed_it() {
    assert_each_seed_passes(&[11_000_726, 12_002_512, 12_009_107, 12_009_350]);
}

// Known issue: on some seeds, dozens of writers that send six wide offer one port more than it carries
// in 4 s. They then wait that long with no loss too.
#[test]
#[should_panic(expected = "majority-writes")]
fn dozens_of_writers_on_a_lossy_path_wait_under_four_seconds() {
    const DRAWN: u64 = 11_000_726;
    assert_redrawn_seeds_pass([DRAWN].into_iter().chain(1..=24).map(|seed| (DRAWN, seed)));
}

// Known issue: see seed 16000500 in journal/bugs/transport/bug-slow-writers-on-heavy-seeds.md.
#[test]
#[should_panic(expected = "majority-writes")]
fn dozens_of_writers_with_large_chunks_on_slow_ports_wait_under_four_seconds() {
    const DRAWN: u64 = 16_000_500;
    for seed in [DRAWN].into_iter().chain(1..=24) {
        let workload = Workload { seed, ..draw(DRAWN) };
        let (report, _) = run_with(&workload, transport_of(DRAWN), draw_hazards(DRAWN)).unwrap();
        let mut violations = report.first_violations.iter();
        if let Some(violation) = violations.find(|it| it.rule == Rule::MajorityWrites) {
            panic!("seed {seed}: {violation}");
        }
    }
}

/// Drawn chunks are too small to be written while they arrive, so here some are made larger.
#[test]
fn drawn_seeds_keep_every_promise_with_chunks_that_are_written_while_they_arrive() {
    let seeds = std::env::var("CHUNKCAST_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut workload = draw(seed);
        workload.writers.sizes.push((1_200_000, 0.04));
        let (report, _) = run_with(&workload, transport_of(seed), draw_hazards(seed)).unwrap();
        assert_eq!(report.first_violations, [], "seed {seed}");
    }
}

#[test]
fn a_client_that_uses_a_new_learner_is_told_what_the_voters_wait_for() {
    for seed in [1331, 1834] {
        assert_eq!(try_seed(seed).unwrap().first_violations, [], "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..16 {
        let once = || run_with(&draw(seed), transport_of(seed), draw_hazards(seed)).unwrap();
        // Another thread has other hash seeds, so any order taken from a hash map would show.
        let elsewhere = std::thread::scope(|scope| scope.spawn(once).join().unwrap());
        assert!(once() == elsewhere, "seed {seed} ran in two ways");
    }
}

#[test]
fn draws_are_valid_workload_files_and_use_every_kind_of_fault() {
    let mut kinds = BTreeSet::new();
    for workload in (0..500).map(draw) {
        kinds.extend(workload.faults.iter().map(|fault| fault.kind.to_string()));
        assert_eq!(Workload::parse(&workload.to_toml(), &[]), Ok(workload));
    }
    assert_eq!(kinds.len(), 12);
}

#[test]
fn chaos_with_small_chunks_settles_every_write() {
    let chaos = workload("chaos", &["writers.sizes=[[2000, 1]]", "writers.chunks_per_s=20"]);
    let (report, history) = run(&chaos, Transport::Multicast).unwrap();
    assert_eq!(report.first_violations, []);
    assert_eq!((report.unsettled, report.acked), (0, report.offered));
    assert_eq!(history.faults.len(), chaos.faults.len());
}

#[test]
fn a_hollow_run_moves_every_packet_and_loses_no_frame() {
    let tenth =
        ["cluster.servers=60", "writers.count=8", "writers.chunks_per_s=1000", "duration_s=1"];
    let (report, _) = run(&workload("larkspur", &tenth), Transport::Multicast).unwrap();
    assert_eq!((report.notes.len(), report.violations, report.frames_lost), (1, 0, 0), "{report}");
    assert!((1.0..1.05).contains(&report.writer_bytes_per_byte.unwrap()), "{report}");
}

#[test]
fn a_log_on_starved_links_keeps_its_leader_and_its_rate() {
    let workload = workload("log-starved", &[]);
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.refused_no_majority), (0, 0), "{report}");
    assert_eq!((report.elections, report.acked), (Some(0), report.offered), "{report}");
    // The links are slow from 2 s to 12 s. A tick is 100 ms, and a chunk 100 bytes.
    for second in report.timeline[20..120].chunks(10) {
        let decisions: f64 = second.iter().map(|tick| tick.goodput_mb_s * 1e5 / 100.0).sum();
        assert!(decisions >= 1500.0, "{decisions} decisions from {} s", second[0].at_s);
    }
}

/// Control packets overtake the data in the writer's own queue, which thus looks lost.
const CRAWLING_WRITER: &str = r#"
duration_s = 4
drain_s = 25
cluster.servers = 12
fabric = { writer_link_mbit = 100, server_link_mbit = 100, delay_us = 100, mtu = 1500 }
writers = { count = 1, chunks_per_s = 100, sizes = [[20000, 1]] }
fault = [{ at_s = 1, for_s = 6, kind = "slow_link", target = "writer:0", factor = 0.02 }]"#;

#[test]
fn a_writer_whose_own_link_crawls_does_not_bury_it_in_repairs() {
    let workload = Workload::parse(CRAWLING_WRITER, &[]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
    assert!(report.writer_bytes_per_byte.unwrap() < 2.0, "{report}");
}

/// The first fault repeats, as only most of them hang. The last only records who has a seat by then.
const USELESS_VOTER: &str = r#"
duration_s = 70
cluster = { servers = 8, repair_after_s = 2 }
writers = { count = 1, chunks_per_s = 100, sizes = [[100, 1]] }
fault = [
    { at_s = 0.6, every_s = 2, kind = "KIND", target = "server:1" },
    { at_s = 69, for_s = 0.001, kind = "burst_loss", target = "server:7" },
]"#;

#[test]
fn a_voter_whose_disk_stays_full_or_hung_loses_its_seat() {
    for kind in ["disk_full", "slow_disk"] {
        let workload = Workload::parse(&USELESS_VOTER.replace("KIND", kind), &[]).unwrap();
        let hazards = Hazards { hung_disks: true, ..Hazards::default() };
        let (report, history) = run_with(&workload, Transport::Multicast, hazards).unwrap();
        assert_eq!(report.first_violations, []);
        let voters = &history.faults.last().unwrap().voters;
        assert!(voters.len() == 5 && !voters.contains(&1), "{kind}: {voters:?}");
    }
}

/// The log cannot commit without the old leader, and that needs a snapshot to come back.
const TWO_HUNG_DISKS_AND_A_VOTER_BEHIND: &str = r#"
duration_s = 4
drain_s = 12
cluster = { servers = 8, repair_after_s = 600 }
writers = { count = 1, chunks_per_s = 100, sizes = [[1000, 1]] }
fault = [
    { at_s = 0.5, for_s = 2.5, kind = "partition", target = "leader" },
    { at_s = 2.5, kind = "slow_disk", target = "leader,HUNG" },
]"#;

#[test]
fn a_leader_whose_disk_hangs_hands_over_when_the_majority_needs_a_snapshot() {
    for (seed, hung) in (1..=10).zip((0..5).cycle()) {
        let text = TWO_HUNG_DISKS_AND_A_VOTER_BEHIND.replace("HUNG", &format!("server:{hung}"));
        let workload = Workload::parse(&text, &[format!("seed={seed}")]);
        let hazards = Hazards { hung_disks: true, short_log: true, ..Hazards::default() };
        let (report, _) = run_with(&workload.unwrap(), Transport::Multicast, hazards).unwrap();
        assert_eq!((report.violations, report.unsettled), (0, 0), "with seed {seed}: {report}");
    }
}

/// Most of the seven servers that do not vote hang for most of the load.
const HUNG_KEEPERS: &str = r#"
duration_s = 8
cluster = { servers = 12, racks = 12 }
writers = { count = 8, chunks_per_s = 80, sizes = [[20000, 1]] }
fault = [{ at_s = 1, for_s = 7, kind = "slow_disk", target = "SERVERS" }]"#;

#[test]
fn a_write_whose_three_keepers_all_hang_turns_to_others() {
    let servers = Vec::from_iter((5..12).map(|number| format!("server:{number}")));
    let text = HUNG_KEEPERS.replace("SERVERS", &servers.join(","));
    for seed in 1..=5 {
        let workload = Workload::parse(&text, &[format!("seed={seed}")]).unwrap();
        let hazards = Hazards { hung_disks: true, ..Hazards::default() };
        let (report, _) = run_with(&workload, Transport::Multicast, hazards).unwrap();
        assert_eq!(report.first_violations, [], "with seed {seed}");
        assert!(
            report.ack_ms.as_ref().is_some_and(|it| it.max < 6000.0),
            "with seed {seed}: {report}"
        );
    }
}

const TWO_WIPES_THEN_A_POWER_CUT: &str = r#"
duration_s = 10
cluster = { servers = 7, repair_after_s = 2 }
writers = { count = 1, chunks_per_s = 50, sizes = [[1000, 1]] }
fault = [
    { at_s = 1, for_s = 0.5, kind = "wipe", target = "leader,voters:1" },
    { at_s = 7, for_s = 0.5, kind = "power_loss", target = "all" },
]"#;

#[test]
fn two_wiped_voters_are_replaced_in_time_for_a_power_cut() {
    let workload = Workload::parse(TWO_WIPES_THEN_A_POWER_CUT, &[]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
}

/// The leader is paused before it can notice that the third voter has restarted and cannot recover.
const A_LEADER_THAT_WAKES_WITHOUT_A_MAJORITY: &str = r#"
duration_s = 2
cluster.servers = 6
writers = { count = 1, chunks_per_s = 20, sizes = [[1000, 1]] }
fault = [
    { at_s = 1, for_s = 0.05, kind = "wipe", target = "WIPED" },
    { at_s = 1.06, for_s = 0.05, kind = "KIND", target = "KILLED" },
    { at_s = 1.15, kind = "pause", target = "all" },
]"#;

#[test]
fn a_leader_that_wakes_beside_two_wiped_voters_and_a_restarted_one_needs_no_operator() {
    // Whichever voter leads, two of these runs spare it.
    for (first, kind) in (0..5).flat_map(|first| [(first, "kill"), (first, "power_loss")]) {
        let [a, b, c] = [0, 1, 2].map(|offset| format!("server:{}", (first + offset) % 5));
        let text = A_LEADER_THAT_WAKES_WITHOUT_A_MAJORITY.replace("WIPED", &format!("{a},{b}"));
        let workload = Workload::parse(
            &text.replace("KILLED", &c).replace("KIND", kind),
            &[format!("cluster.copysets={}", kind == "power_loss")],
        )
        .unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "with {a} and {b} wiped");
    }
}

/// Runs drawn seeds with the flaw in place until one breaks one of `rules`.
fn is_caught(flaw: Flaw, rules: &[Rule]) {
    plant(Some(flaw));
    let caught = (0..400).find(|&seed| {
        let violations = try_seed(seed).map_or(Vec::new(), |report| report.first_violations);
        violations.iter().any(|violation| rules.contains(&violation.rule))
    });
    plant(None);
    let seed = caught.unwrap_or_else(|| panic!("no seed caught {flaw:?}"));
    println!("seed {seed} caught {flaw:?}");
    assert_eq!(try_seed(seed).unwrap().first_violations, [], "without the flaw");
}

#[test]
fn a_claim_before_fsync_is_caught() {
    is_caught(Flaw::ClaimBeforeFsync, &[Rule::SyncedWhenAcked]);
}

#[test]
fn a_copy_freed_on_a_local_timeout_is_caught() {
    is_caught(
        Flaw::FreeOnLocalTimeout,
        &[Rule::Survives, Rule::SyncedWhenAcked, Rule::HoldersHold],
    );
}

#[test]
fn not_found_from_a_lagging_voter_is_caught() {
    is_caught(Flaw::NotFoundFromLaggingVoter, &[Rule::StaysFound, Rule::MinorityDecidesNothing]);
}

/// Three voters commit while two lag. One of the three then forgets, and is left with those two.
const FORGETFUL_MAJORITY: &str = r#"
duration_s = 7
drain_s = 15
cluster.servers = 12
writers = { count = 1, chunks_per_s = 20, sizes = [[1000, 1]] }
readers = { count = 1, reads_per_s = 50, pick = "uniform" }
fault = [
    { at_s = 0.5, for_s = 2.5, kind = "partition", target = "server:3,server:4" },
    { at_s = 3, for_s = 0.1, kind = "rollback", target = "server:2" },
    { at_s = 3, for_s = 4, kind = "partition", target = "server:0,server:1" },
]"#;

#[test]
fn a_voter_that_votes_on_a_lost_or_old_disk_is_caught() {
    let workload = Workload::parse(FORGETFUL_MAJORITY, &[]).unwrap();
    let violations = || run(&workload, Transport::Multicast).unwrap().0.first_violations;
    assert_eq!(violations(), []);
    plant(Some(Flaw::WipedVoterVotes));
    assert!(violations().iter().any(|violation| violation.rule == Rule::Survives));
}

/// The same, but two of the three forget, and only the third is away.
const TWO_OLD_VOTERS: &str = r#"
duration_s = 7
drain_s = 15
cluster.servers = 12
writers = { count = 1, chunks_per_s = 20, sizes = [[1000, 1]] }
readers = { count = 1, reads_per_s = 50, pick = "uniform" }
fault = [
    { at_s = 0.5, for_s = 2.5, kind = "partition", target = "server:3,server:4" },
    { at_s = 3, for_s = 0.1, kind = "rollback", target = "server:1,server:2" },
    { at_s = 3, for_s = 4, kind = "partition", target = "server:0" },
]"#;

#[test]
fn two_old_disks_that_vouch_for_each_other_are_caught() {
    let workload = Workload::parse(TWO_OLD_VOTERS, &[]).unwrap();
    let violations = || run(&workload, Transport::Multicast).unwrap().0.first_violations;
    assert_eq!(violations(), []);
    plant(Some(Flaw::OldDisksVouchAfterGrace));
    assert!(violations().iter().any(|violation| violation.rule == Rule::Survives));
}

const TWO_DEAD_VOTERS_AND_A_RESTART: &str = r#"
duration_s = 20
cluster = { servers = 12, repair_after_s = 600 }
writers = { count = 2, chunks_per_s = 20, sizes = [[10000, 1]] }
fault = [
    { at_s = 1, kind = "power_loss", target = "server:0,server:1" },
    { at_s = 5, for_s = 0.1, kind = "kill", target = "server:2" },
]"#;

#[test]
fn writes_go_on_when_a_third_voter_restarts_and_a_stop_is_caught() {
    let workload = Workload::parse(TWO_DEAD_VOTERS_AND_A_RESTART, &[]).unwrap();
    let report = || run(&workload, Transport::Multicast).unwrap().0;
    let sound = report();
    assert_eq!((sound.violations, sound.acked), (0, sound.offered), "{sound}");
    plant(Some(Flaw::EveryRestartIsSuspect));
    assert!(report().first_violations.iter().any(|it| it.rule == Rule::NoMajorityHasCause));
}

/// The others must not wait for a voter that its server says is gone.
const A_WIPE_IN_A_POWER_CUT: &str = r#"
duration_s = 8
cluster = { servers = 7, repair_after_s = 600 }
writers = { count = 1, chunks_per_s = 50, sizes = [[1000, 1]] }
fault = [
    { at_s = 1, for_s = 0.5, kind = "power_loss", target = "all" },
    { at_s = 1, for_s = 0.5, kind = "wipe", target = "server:2" },
]"#;

#[test]
fn a_voters_disk_that_is_lost_in_a_power_cut_needs_no_operator() {
    let workload = Workload::parse(A_WIPE_IN_A_POWER_CUT, &[]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.acked), (0, report.offered), "{report}");
}

#[test]
fn two_voters_disks_that_are_lost_in_a_power_cut_need_no_operator() {
    let text = A_WIPE_IN_A_POWER_CUT.replace("server:2", "server:2,server:4");
    let workload = Workload::parse(&text, &["cluster.copysets=true".into()]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.acked), (0, report.offered), "{report}");
}

/// The three that stay off may be all that know of a commit, if the voters' disks are old.
const A_POWER_CUT_WITH_THREE_SERVERS_OFF: &str = r#"
duration_s = 26
cluster = { servers = 9, repair_after_s = 4, copysets = true }
writers = { count = 1, chunks_per_s = 10, sizes = [[1000, 1]] }
readers = { count = 1, reads_per_s = 20, pick = "uniform", absent_share = 0.2 }
fault = [
    { at_s = 1, for_s = 0.5, kind = "power_loss", target = "all" },
    { at_s = 1, for_s = 23, kind = "kill", target = "server:6" },
    { at_s = 1, kind = "kill", target = "server:7,server:8" },
]"#;

#[test]
fn after_a_power_cut_the_log_takes_and_denies_no_id_until_all_but_two_servers_are_back() {
    let workload = Workload::parse(A_POWER_CUT_WITH_THREE_SERVERS_OFF, &[]).unwrap();
    let (report, history) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.acked), (0, report.offered), "{report}");
    let shut = history.faults[0].end_ns.unwrap() + 3 * SECOND..history.faults[1].end_ns.unwrap();
    let ended = || history.ops.iter().filter(|op| shut.contains(&op.return_ns));
    assert_eq!(ended().find(|op| shut.contains(&op.due_ns) && op.outcome.settles()), None);
    assert!(ended().any(|op| op.outcome == Outcome::Unavailable));
    assert_eq!(ended().find(|op| op.outcome == Outcome::NotFound), None);
    assert!(ended().any(|op| matches!(op.outcome, Outcome::Read(_))));
}

#[test]
fn a_duplicate_claim_that_counts_is_caught() {
    is_caught(Flaw::DuplicateClaimCounts, &[Rule::ThreeHolders, Rule::HoldersHold]);
}

#[test]
fn bytes_served_before_commit_are_caught() {
    is_caught(
        Flaw::ServeBeforeCommit,
        &[Rule::OnlyCommittedBytes, Rule::OneContent, Rule::StaysFound],
    );
}

#[test]
fn a_retry_that_is_acknowledged_with_no_living_copy_is_caught() {
    is_caught(Flaw::RetryTrustsSilentHolders, &[Rule::Survives]);
}

/// With each seed, the workload keeps every promise, and breaks `rule` once the flaw is in place.
fn is_caught_in(workload: &str, transport: Transport, flaw: Flaw, rule: Rule) {
    let mut missed = Vec::new();
    for seed in 1..=4 {
        let workload = Workload::parse(&format!("seed = {seed}{workload}"), &[]).unwrap();
        let violations = || chunkcast_check::check(&run(&workload, transport).unwrap().1);
        assert_eq!(violations(), [], "seed {seed}");
        plant(Some(flaw));
        let planted = violations();
        plant(None);
        missed.extend(planted.iter().all(|violation| violation.rule != rule).then_some(seed));
    }
    assert_eq!(missed, [0; 0], "these seeds did not break {rule:?}");
}

/// Two claims wait for a third. It comes long after one of the two servers has died.
const A_CLAIM_OUTLIVES_ITS_SERVER: &str = r#"
duration_s = 2
drain_s = 20
cluster = { servers = 3, repair_after_s = 600 }
fabric = { writer_link_mbit = 1000, server_link_mbit = 1000 }
writers = { count = 1, chunks_per_s = 1, sizes = [[4000000, 1]] }
fault = [
    { at_s = 0.2, for_s = 8, kind = "slow_link", target = "server:2", factor = 0.008 },
    { at_s = 1.9, for_s = 8, kind = "kill", target = "server:1" },
]"#;

#[test]
fn a_write_that_is_acknowledged_with_a_long_dead_holder_is_caught() {
    let flaw = Flaw::FirstAttemptTrustsSilentHolders;
    is_caught_in(A_CLAIM_OUTLIVES_ITS_SERVER, Transport::Fanout, flaw, Rule::HoldersLive);
}

/// Verdicts reach the writer's socket while it is paused. Two of their senders die before it wakes.
const HOLDERS_DIE_WHILE_THE_WRITER_IS_PAUSED: &str = r#"
duration_s = 2
drain_s = 15
cluster = { servers = 7, repair_after_s = 600 }
fabric.delay_us = 2000
writers = { count = 1, chunks_per_s = 500, sizes = [[1000, 1]] }
fault = [
    { at_s = 0.5, for_s = 3, kind = "pause", target = "writer:0" },
    { at_s = 1, for_s = 9, kind = "kill", target = "server:5,server:6" },
]"#;

#[test]
fn a_writer_that_wakes_does_not_count_the_verdicts_that_waited_for_it() {
    for seed in 1..=4 {
        let settings = [format!("seed={seed}")];
        let workload = Workload::parse(HOLDERS_DIE_WHILE_THE_WRITER_IS_PAUSED, &settings).unwrap();
        let (report, history) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
        let dead = history.faults[1].start_ns..history.faults[1].end_ns.unwrap();
        let wrong = history.ops.iter().filter(|op| dead.contains(&op.return_ns)).find(
            |op| matches!(&op.outcome, Outcome::Acked(it) if it.holders.iter().any(|&at| at >= 5)),
        );
        assert_eq!(wrong, None, "with seed {seed}");
    }
}

/// Servers are cut off between their claims and the verdicts, each with a reader. The links are long
/// and the writers several, so that verdicts are nearly always on their way.
const A_HOLDER_IS_CUT_OFF_UNDER_LOAD: &str = r#"
duration_s = 4
cluster = { servers = 8, repair_after_s = 600 }
fabric.delay_us = 10000
writers = { count = 4, chunks_per_s = 500, sizes = [[1000, 1]] }
readers = { count = 3, reads_per_s = 900, pick = "uniform" }
fault = [
    { at_s = 0.6, for_s = 8, kind = "partition", target = "server:5,reader:0" },
    { at_s = 0.7, for_s = 8, kind = "partition", target = "server:6,reader:1" },
    { at_s = 0.8, for_s = 8, kind = "partition", target = "server:7,reader:2" },
]"#;

#[test]
fn an_acknowledged_chunk_that_its_holder_cannot_serve_is_caught() {
    let flaw = Flaw::FirstAttemptTrustsSilentHolders;
    is_caught_in(A_HOLDER_IS_CUT_OFF_UNDER_LOAD, Transport::Multicast, flaw, Rule::HolderServes);
}

/// Dozens of verdicts are on their way to the server when it is cut off. The writer dies then, so those
/// writes are never acknowledged, and the cut outlasts every pending claim.
const VERDICTS_THAT_NEVER_ARRIVE: &str = r#"
duration_s = 0.8
drain_s = 20
cluster = { servers = 6, repair_after_s = 600 }
fabric.delay_us = 10000
writers = { count = 1, chunks_per_s = 500, sizes = [[100, 1]] }
readers = { count = 1, reads_per_s = 5000, pick = "uniform" }
fault = [
    { at_s = 0.6, for_s = 12, kind = "partition", target = "server:5,reader:0" },
    { at_s = 0.6, for_s = 12, kind = "kill", target = "writer:0" },
]"#;

// Known issue: nobody on the reader's side can tell these chunks from ones that were never committed.
// See journal/bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md.
#[test]
#[should_panic(expected = "a minority refused a committed chunk that it holds")]
fn a_minority_serves_a_committed_chunk_although_nobody_there_has_heard_of_the_commit() {
    // With one seed in three, no verdict for that server is on its way at the cut.
    for seed in 1..=6 {
        let workload =
            Workload::parse(VERDICTS_THAT_NEVER_ARRIVE, &[format!("seed={seed}")]).unwrap();
        let (report, history) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, []);
        let records = history.audit.unwrap().records;
        let held = records.iter().filter(|it| it.placement.holders.contains(&5));
        let held = BTreeSet::from_iter(held.map(|record| &record.id));
        let refused = history.ops.iter().find(|op| {
            (op.call, &op.outcome) == (Call::Get, &Outcome::Unavailable) && held.contains(&op.id)
        });
        assert_eq!(refused, None, "a minority refused a committed chunk that it holds");
    }
}

/// Nine servers in ten are full, as the old ones are after a cluster has grown. The voters keep their room.
#[test]
fn no_frame_is_lost_while_a_tenth_of_the_servers_have_room() {
    let full = (5..150).filter(|server| server % 14 != 0).map(|server| format!("server:{server}"));
    let text = format!(
        r#"duration_s = 4
        cluster = {{ servers = 150, racks = 15 }}
        fabric = {{ writer_link_mbit = 25000, server_link_mbit = 25000 }}
        writers = {{ count = 1, chunks_per_s = 208 }}
        fault = [{{ at_s = 0.5, kind = "disk_full", target = "{}" }}]"#,
        Vec::from_iter(full).join(",")
    );
    let (report, _) = run(&Workload::parse(&text, &[]).unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.first_violations, report.frames_lost), (vec![], 0));
}

/// Every disk is full for a while, and the load tries again whenever it is told `busy`.
#[test]
fn a_full_cluster_refuses_early_but_a_moment_of_fullness_costs_no_frame() {
    let full_for = |seconds: f64, seed: u64| {
        let text = format!(
            r#"seed = {seed}
            duration_s = 8
            cluster.servers = 8
            writers = {{ count = 2, chunks_per_s = 40, sizes = [[100000, 1]] }}
            fault = [{{ at_s = 2, for_s = {seconds}, kind = "disk_full", target = "all" }}]"#
        );
        let report = run(&Workload::parse(&text, &[]).unwrap(), Transport::Multicast).unwrap().0;
        assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
        report
    };
    for seed in 1..=3 {
        let moment = full_for(1.2, seed);
        assert_eq!((moment.frames_lost, moment.refused_busy), (0, 0), "{moment}");
        // The writes' timeouts lie beyond the end of the load, so these refusals are early.
        let long = full_for(4.0, seed);
        assert!(long.refused_busy >= 40, "{long}");
    }
}

#[test]
fn readers_of_one_chunk_at_a_quarter_of_the_ingest_rate_cost_no_frame() {
    let workload = workload("hot-reads", &["duration_s=3", "warmup_s=1"]);
    let report = run(&workload, Transport::Multicast).unwrap().0;
    assert_eq!(
        (report.violations, report.frames_lost, report.reads_refused),
        (0, 0, 0),
        "{report}"
    );
}

/// They do until acknowledged copies have filled two of the other four servers.
#[test]
fn writes_go_on_beside_a_full_rack_after_other_disks_were_full_for_a_moment() {
    assert_each_seed_passes(&[6_007_069]);
}

/// A rack and two more servers are full for good, and each of the others for a moment.
const FULL_RACK: &str = r#"
duration_s = 16
drain_s = 8
cluster = { servers = 9, racks = 3, repair_after_s = 1 }
writers = { count = 1, chunks_per_s = 12.5, sizes = [[20000, 1]] }
fault = [
    { at_s = 0.5, kind = "disk_full", target = "rack:0,server:7,server:8" },
    { at_s = 2, for_s = 1, kind = "disk_full", target = "server:4" },
    { at_s = 2.5, for_s = 1, kind = "disk_full", target = "server:1,server:2,server:5" },
]"#;

#[test]
fn writes_beside_a_full_rack_stop_only_when_their_copies_have_filled_the_other_servers() {
    let acknowledged = |disk_gb: f64, seed: u64| {
        let settings = [format!("cluster.disk_gb={disk_gb}"), format!("seed={seed}")];
        let workload = Workload::parse(FULL_RACK, &settings).unwrap();
        let (report, history) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "with {settings:?}");
        let of_the_load = history.ops.iter().filter(|op| !op.id.starts_with("after/"));
        of_the_load.filter(|op| matches!(op.outcome, Outcome::Acked(_))).count()
    };
    for seed in 1..=3 {
        assert_eq!(acknowledged(0.01, seed), 200);
        // Four disks hold about 165 chunks. All nine would be half full only with 220.
        assert!((150..200).contains(&acknowledged(0.003, seed)));
    }
}

/// The checker is told of larger disks than the servers have, so they seem to stop too soon.
#[test]
fn servers_that_call_themselves_full_at_four_fifths_of_their_space_are_caught() {
    for (size, chunks_per_s) in [(20_000, 12.5), (150_001, 2.0)] {
        let load = format!("writers={{count=1, chunks_per_s={chunks_per_s}, sizes=[[{size}, 1]]}}");
        let settings = ["cluster.disk_gb=0.003".into(), load];
        let workload = Workload::parse(FULL_RACK, &settings).unwrap();
        let (report, mut history) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "with {settings:?}");
        history.header.disk_bytes = history.header.disk_bytes.map(|bytes| bytes * 5 / 4);
        let is_caught = check(&history).iter().any(|it| it.rule == Rule::WritesSettle);
        assert!(is_caught, "a false `full` was excused with {settings:?}");
    }
}

// Known issue: see journal/bugs/laboratory/bug-checker-demands-impossible-writes.md.
#[test]
#[should_panic(expected = "with no write settled")]
fn a_run_with_two_of_six_servers_paused_and_two_full_passes() {
    // Whether two servers fill up in time turns on any change of timing, so other seeds are tried too.
    const DRAWN: u64 = 4_004_514;
    for seed in [DRAWN].into_iter().chain(1..=64) {
        let workload = Workload { seed, ..draw(DRAWN) };
        let (report, _) = run_with(&workload, transport_of(DRAWN), draw_hazards(DRAWN)).unwrap();
        if let Some(violation) = report.first_violations.first() {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn a_run_with_a_voter_cut_off_no_server_free_and_two_wipes_passes() {
    assert_each_seed_passes(&[24_000_464]);
}

#[test]
fn a_run_with_one_of_four_voters_unseated_and_another_paused_passes() {
    assert_each_seed_passes(&[17_009_631]);
}
