//! Files, series, groups and `tier` keep their promises together, and planted flaws are caught.

use std::ops::Range;

use chunkcast_sim::{Wrong, try_layers};
use chunkcast_wire::plant::{Flaw, plant};

fn assert_seeds_pass(seeds: Range<u64>) {
    let (mut acknowledged, mut redeliveries) = (0, 0);
    for seed in seeds {
        let layers = try_layers(seed).unwrap();
        assert_eq!(layers.breaches, [], "see `chunkcast sim --layers --seed {seed}`");
        acknowledged += layers.acknowledged;
        redeliveries += layers.redeliveries;
    }
    assert!(acknowledged > 200 && redeliveries > 0, "{acknowledged}, {redeliveries}");
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_seeds_pass(0..12);
}

#[test]
fn further_seeds_keep_every_promise() {
    assert_seeds_pass(12..24);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..3 {
        assert_eq!(try_layers(seed).unwrap(), try_layers(seed).unwrap(), "seed {seed}");
    }
}

fn assert_is_caught(flaw: Flaw, is_its_breach: fn(&Wrong) -> bool) {
    let breaks = |seed| try_layers(seed).is_ok_and(|it| it.breaches.iter().any(is_its_breach));
    plant(Some(flaw));
    let seed = (0..100).find(|&seed| breaks(seed));
    plant(None);
    assert!(!breaks(seed.expect("some seed shows the flaw")), "{seed:?} fails without the flaw");
}

#[test]
fn a_tier_that_ignores_holds_seals_a_run_in_use() {
    assert_is_caught(Flaw::TierIgnoresHolds, |it| matches!(it, Wrong::SealedWhileHeld(_)));
}

#[test]
fn a_tier_that_trusts_calendars_seals_a_run_that_is_being_written() {
    assert_is_caught(Flaw::TierTrustsCalendars, |it| matches!(it, Wrong::SealedWhileHeld(_)));
}

#[test]
fn an_eviction_that_trusts_the_archive_loses_a_file() {
    assert_is_caught(Flaw::EvictionTrustsTheArchive, |it| matches!(it, Wrong::Unreadable(_)));
}

#[test]
fn a_worker_that_acknowledges_early_loses_an_item() {
    assert_is_caught(Flaw::WorkerAcksOnReading, |it| matches!(it, Wrong::Missed(_)));
}
