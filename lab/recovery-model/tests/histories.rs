//! The design keeps the promises, and needs each of its rules.

use chunkcast_recovery_model::Case;

#[test]
fn the_design_breaks_no_promise() {
    for case in Case::designed() {
        let tally = case.search(2_000);
        assert!(!tally.breaks_a_promise(), "{case:?}: {tally:?}");
        assert!(tally.writes_in_new_runs > 100 && tally.writes_in_old_runs > 100, "{tally:?}");
    }
}

#[test]
fn a_promise_breaks_without_any_one_rule() {
    for case in Case::flawed() {
        assert!(case.search(100_000).breaks_a_promise(), "{case:?}");
    }
}
