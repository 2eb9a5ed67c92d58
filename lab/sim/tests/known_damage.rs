//! No acknowledgement names a copy that its holder has found damaged.

use chunkcast_check::{Rule, check};
use chunkcast_sim::{Hazards, Transport, run_with};
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_workload::Workload;

/// Every write waits for seconds for one holder, and is sent again to replace it. Meanwhile the copies of
/// another holder rot, and the writer polls that one for its other writes.
const ROT_BESIDE_A_SLOW_HOLDER: &str = r#"
duration_s = 50
drain_s = 80
cluster = { servers = 4, repair_after_s = 600 }
disk.fsync_us = 3000
writers = { count = 1, chunks_per_s = 3, sizes = [[1000, 1]] }
fault = [
    { at_s = 0, for_s = 70, kind = "kill", target = "server:3" },
    { at_s = 2, for_s = 55, kind = "slow_disk", target = "server:2", factor = 0.003 },
    { at_s = 3, every_s = 0.2, kind = "bit_rot", target = "server:0" },
]"#;

fn broken_rules(seed: u64, flaw: Option<Flaw>) -> Vec<Rule> {
    let workload =
        Workload::parse(&format!("seed = {seed}{ROT_BESIDE_A_SLOW_HOLDER}"), &[]).unwrap();
    let hazards = Hazards { prompt_scrub: true, ..Hazards::default() };
    plant(flaw);
    let (_, history) = run_with(&workload, Transport::Fanout, hazards).unwrap();
    plant(None);
    check(&history).iter().map(|violation| violation.rule).collect()
}

#[test]
fn no_write_is_acknowledged_with_a_copy_that_its_holder_has_found_damaged() {
    for seed in 1..=4 {
        assert_eq!(broken_rules(seed, None), [], "seed {seed}");
    }
}

#[test]
fn a_verdict_that_outlives_its_copy_is_caught() {
    let flaw = Some(Flaw::VerdictOutlivesItsCopy);
    assert!((1..=4).any(|seed| broken_rules(seed, flaw).contains(&Rule::NoKnownBadCopy)));
}

#[test]
fn a_note_that_vouches_for_a_damaged_copy_is_caught() {
    let flaw = Some(Flaw::NoteVouchesForDamagedCopy);
    assert!((1..=4).any(|seed| broken_rules(seed, flaw).contains(&Rule::NoKnownBadCopy)));
}
