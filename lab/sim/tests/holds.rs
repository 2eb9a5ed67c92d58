//! `tier` hears of every connected writer's hold, or knows that it may not have.

use std::ops::Range;

use chunkcast_sim::try_holds;

/// Returns how often only the wait for a complete answer has spared a run.
fn assert_seeds_pass(seeds: Range<u64>) -> u64 {
    let (mut protected, mut withheld) = (0, 0);
    for seed in seeds {
        let holding = try_holds(seed);
        assert!(holding.breaches.is_empty(), "seed {seed}: {:?}", holding.breaches);
        protected += holding.protected;
        withheld += holding.withheld;
    }
    assert!(protected > 100, "{protected}");
    withheld
}

#[test]
fn a_complete_answer_has_every_connected_writers_hold() {
    assert_seeds_pass(0..12);
}

#[test]
#[ignore = "takes minutes"]
fn it_has_in_many_more_seeds_where_an_incomplete_one_has_not() {
    assert!(assert_seeds_pass(12..200) > 0);
}
