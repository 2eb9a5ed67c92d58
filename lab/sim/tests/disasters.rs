//! Recoveries keep the promises, and flaws that are planted in them are caught.

use std::ops::Range;

use chunkcast_sim::{Breach, FIRST_SEED_WITH_UPKEEP, try_disaster};
use chunkcast_wire::plant::{Flaw, plant};

fn assert_seeds_pass(seeds: Range<u64>) {
    let (mut successors, mut forced, mut orders) = (0, 0, 0);
    for seed in seeds {
        let disaster = try_disaster(seed).unwrap();
        assert_eq!(disaster.breaches, [], "see `chunkcast sim --disasters --seed {seed}`");
        successors += disaster.successors;
        forced += disaster.forced;
        orders += disaster.orders;
    }
    assert!(successors > forced && forced > 0 && orders > 0, "{successors}, {forced}, {orders}");
}

#[test]
fn the_first_disasters_keep_every_promise() {
    assert_seeds_pass(0..40);
}

#[test]
fn further_disasters_keep_every_promise() {
    assert_seeds_pass(40..80);
}

#[test]
fn disasters_among_drains_full_disks_and_upgrades_keep_every_promise() {
    assert_seeds_pass(FIRST_SEED_WITH_UPKEEP..FIRST_SEED_WITH_UPKEEP + 30);
}

#[test]
fn a_founder_that_loses_power_does_not_found_its_log_again() {
    assert_eq!(try_disaster(108_145).unwrap().breaches, []);
}

fn assert_is_caught(flaw: Flaw, is_its_breach: fn(&Breach) -> bool) {
    let breaks = |seed| try_disaster(seed).is_ok_and(|it| it.breaches.iter().any(is_its_breach));
    plant(Some(flaw));
    let first = if flaw == Flaw::OldMarksCount { FIRST_SEED_WITH_UPKEEP } else { 0 };
    let seed = (first..first + 400).find(|&seed| breaks(seed));
    plant(None);
    assert!(!breaks(seed.expect("some seed shows the flaw")), "{seed:?} fails without the flaw");
}

#[test]
fn an_order_that_waits_for_no_majority_is_undone() {
    assert_is_caught(Flaw::OrdersNeedNoMajority, |it| matches!(it, Breach::OrderUndone(_)));
}

#[test]
fn a_successor_with_the_shortest_catalogue_undoes_an_order() {
    assert_is_caught(Flaw::ShortestCatalogueWins, |it| matches!(it, Breach::OrderUndone(_)));
}

#[test]
fn a_chunk_is_denied_if_declared_losses_end_the_doubt() {
    assert_is_caught(Flaw::LostDisksEndDoubt, |it| matches!(it, Breach::NotFound(_)));
}

#[test]
fn an_id_gets_its_former_bytes_if_old_marks_count_at_once() {
    assert_is_caught(Flaw::OldMarksCount, |it| matches!(it, Breach::TwoContents(_)));
}
