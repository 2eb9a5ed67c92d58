//! Upgrades under load and faults, with builds of two versions.

use chunkcast_sim::{UPGRADE_SEEDS, try_seed};
use chunkcast_wire::plant::{Flaw, plant};

fn violations(seed: u64) -> Vec<String> {
    try_seed(seed).unwrap().first_violations.iter().map(ToString::to_string).collect()
}

#[test]
fn upgrade_seeds_keep_every_promise() {
    for seed in UPGRADE_SEEDS.take(24) {
        assert_eq!(violations(seed), [""; 0], "see it with `chunkcast sim --seed {seed}`");
    }
}

/// The seeds are those that pass without the flaw.
fn is_caught(flaw: Flaw, by: &str) {
    plant(Some(flaw));
    let catches = |seed| {
        try_seed(seed)
            .is_ok_and(|it| it.first_violations.iter().any(|it| it.to_string().contains(by)))
    };
    assert!(UPGRADE_SEEDS.take(24).any(catches), "no seed caught {flaw:?}");
}

#[test]
fn a_build_that_writes_its_version_early_is_caught() {
    is_caught(Flaw::NewBuildWritesNewVersion, "cannot start: the cluster was upgraded");
}

#[test]
fn an_activation_that_leaves_a_server_behind_is_caught() {
    is_caught(Flaw::ActivationAwaitsNobody, "lacks the version that was activated");
}

#[test]
fn a_server_that_answers_old_clients_in_the_new_version_is_caught() {
    is_caught(Flaw::OldClientsGetNewAnswers, "writer:0");
}
