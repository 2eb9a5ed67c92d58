//! No acknowledgement names a copy that its holder has found damaged.

use chunkcast_check::{Rule, check};
use chunkcast_sim::{Hazards, Transport, run_with};
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_workload::Workload;

/// Every write waits for seconds for one holder's note. Meanwhile the copies of the other two rot.
const ROT_BESIDE_A_SLOW_HOLDER: &str = r#"
duration_s = 6
drain_s = 60
cluster = { servers = 3, repair_after_s = 600 }
disk.fsync_us = 3000
writers = { count = 1, chunks_per_s = 40, sizes = [[1000, 1]] }
fault = [
    { at_s = 0.5, for_s = 20, kind = "slow_disk", target = "server:2", factor = 0.002 },
    { at_s = 4, kind = "bit_rot", target = "server:0" },
    { at_s = 5, kind = "bit_rot", target = "server:1" },
]"#;

#[test]
fn a_holder_that_vouches_for_a_damaged_copy_is_caught() {
    for seed in 1..=4 {
        let text = format!("seed = {seed}{ROT_BESIDE_A_SLOW_HOLDER}");
        let workload = Workload::parse(&text, &[]).unwrap();
        let hazards = Hazards { prompt_scrub: true, ..Hazards::default() };
        let violations = || check(&run_with(&workload, Transport::Fanout, hazards).unwrap().1);
        assert_eq!(violations(), [], "seed {seed}");
        plant(Some(Flaw::NoteVouchesForDamagedCopy));
        let planted = violations();
        plant(None);
        assert!(planted.iter().any(|it| it.rule == Rule::NoKnownBadCopy), "seed {seed}");
    }
}
