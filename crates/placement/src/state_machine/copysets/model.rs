//! An exhaustive search of [`Copysets`] itself, on six servers.
//!
//! The log is backed up at any moment, and goes on. Any three servers claim a chunk, the map changes,
//! the copysets are renewed, and any server says that it has saved any earlier position. If a chunk is
//! placed after the backup, the backup must wait for those who know of a later entry, if all are silent.
//! So it must if a retirement is acknowledged. A backup may end in entries that the log then drops.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::*;

const SERVERS: u16 = 6;

/// In the second, a server has joined and taken a seat, another is in a new rack, and a group is replaced.
fn layout(is_second: bool) -> Layout {
    let (racks, groups, voters): (&[u16], [&[u16]; 2], _) = match is_second {
        false => (&[0, 1, 2, 0, 0], [&[0, 1, 2], &[1, 2, 3, 4]], [0, 1, 3, 4]),
        true => (&[0, 1, 2, 0, 1, 0], [&[0, 1, 2], &[2, 3, 4, 5]], [0, 1, 4, 5]),
    };
    let place = |(server, &rack): (u16, &u16)| {
        let groups = (0..).zip(groups).filter(|(_, members)| members.contains(&server));
        (ServerId(server), Place { rack, groups: groups.map(|(id, _)| GroupId(id)).collect() })
    };
    Layout { servers: (0..).zip(racks).map(place).collect(), voters: voters.map(ServerId).into() }
}

fn sets() -> impl Iterator<Item = BTreeSet<ServerId>> {
    let set = |bits: u32| (0..SERVERS).filter(|n| bits >> n & 1 == 1).map(ServerId).collect();
    (0..1 << SERVERS).map(set)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// Whatever the copysets are, the roll call does without one rack.
    ExcusesAnyRack,
    RollCallIgnoresProposal,
    RollCallIgnoresCurrent,
    RollCallExcusesVoters,
    NobodySavesChanges,
    OldSavesCount,
    RollCallIgnoresFormer,
    NobodySavesRetirements,
}

#[derive(Clone, Default, Hash)]
struct World {
    copysets: Copysets,
    /// Only proposals are numbered.
    index: u64,
    has_second_layout: bool,
    backup: Option<Backup>,
    /// The servers that have saved a position which the backup lacks.
    knowing: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Hash)]
struct Backup {
    index: u64,
    retirements: u64,
    /// A bit for each of the [`sets`] that its roll call would wait for.
    awaited: u64,
}

impl Backup {
    fn waits(&self, silent: &BTreeSet<ServerId>) -> bool {
        self.awaited >> silent.iter().map(|it| 1 << it.0).sum::<u32>() & 1 == 1
    }
}

/// What a backup of this state waits for, with each tail of up to two uncommitted changes.
fn backups(world: &World, triples: &[[ServerId; REPLICAS]], flaw: Option<Flaw>) -> BTreeSet<u64> {
    let (mut states, layout) =
        (HashSet::from([world.copysets.clone()]), layout(world.has_second_layout));
    for index in [world.index + 1, world.index + 2] {
        for state in states.clone() {
            let mut step = |change: &dyn Fn(&mut Copysets)| {
                let mut after = state.clone();
                change(&mut after);
                after.forget(world.index);
                states.insert(after);
            };
            for holders in triples {
                step(&|it| _ = it.admit(index, holders, || Some(layout.clone())));
            }
            step(&|it| it.renew(index, layout.clone(), false));
            step(&|it| it.renew(index, layout.clone(), true));
            // Servers hear only of committed positions.
            step(&|it| (0..SERVERS).for_each(|n| it.on_saved(index, ServerId(n), world.index)));
        }
    }
    let awaited = |it| sets().zip(0..).map(|(set, n)| u64::from(waits(it, &set, flaw)) << n).sum();
    states.iter().map(awaited).collect()
}

fn waits(backup: &Copysets, silent: &BTreeSet<ServerId>, flaw: Option<Flaw>) -> bool {
    let Some(newest) = backup.newest() else { return backup.could_hide_a_commit(silent) };
    let rack = |server| newest.layout.servers.get(server).map(|it| it.rack);
    match flaw {
        Some(Flaw::ExcusesAnyRack) if silent.iter().all(|it| rack(it) == Some(0)) => false,
        Some(Flaw::RollCallIgnoresProposal) => is_quorum(&backup.current, silent),
        Some(Flaw::RollCallIgnoresFormer) => {
            Copysets { former: Vec::new(), ..backup.clone() }.could_hide_a_commit(silent)
        }
        Some(Flaw::RollCallIgnoresCurrent) => newest.is_quorum(silent),
        Some(Flaw::RollCallExcusesVoters) => {
            let mut backup = backup.clone();
            backup.current.iter_mut().for_each(|it| it.layout.voters.clear());
            backup.could_hide_a_commit(silent)
        }
        _ => backup.could_hide_a_commit(silent),
    }
}

/// The number of states, or the silent servers without which a backup opens and denies a chunk.
fn search(proposals: u64, flaw: Option<Flaw>) -> Result<usize, BTreeSet<ServerId>> {
    let triples: Vec<[ServerId; REPLICAS]> =
        sets().filter_map(|set| Vec::from_iter(set).try_into().ok()).collect();
    let (mut seen, mut open) = (HashSet::new(), vec![World::default()]);
    let mut known_backups = HashMap::new();
    while let Some(world) = open.pop() {
        let (mut next, index) = (Vec::new(), world.index + 1);
        let layout = || layout(world.has_second_layout);
        for holders in &triples {
            let mut after = world.clone();
            let is_placed = after.copysets.admit(index, holders, || Some(layout()))
                || flaw == Some(Flaw::NobodySavesChanges);
            if let Some(backup) = world.backup.filter(|_| is_placed) {
                let silent = world.knowing.iter().chain(holders).copied().collect();
                if !backup.waits(&silent) {
                    return Err(silent);
                }
            }
            next.push(after);
        }
        let acknowledged = match flaw {
            Some(Flaw::NobodySavesRetirements) => world.copysets.retirements,
            _ => world.copysets.witnessed_retirements,
        };
        // A roll call has always done without two servers, whatever they know.
        if let Some(backup) = world.backup.filter(|it| it.retirements < acknowledged)
            && let Some(silent) = sets().find(|it| {
                it.len() >= REPLICAS && it.is_superset(&world.knowing) && !backup.waits(it)
            })
        {
            return Err(silent);
        }
        let mut step = |change: &dyn Fn(&mut World)| {
            next.push(world.clone());
            change(next.last_mut().expect("it was just pushed"));
        };
        step(&|it| it.has_second_layout = true);
        step(&|it| it.copysets.renew(index, layout(), false));
        step(&|it| it.copysets.renew(index, layout(), true));
        step(&|it| it.copysets.witness(index, 1));
        if world.backup.is_none() {
            let (state, retirements) = (world.copysets.clone(), world.copysets.retirements);
            let key = (state.current, state.proposal.map(|it| it.family), state.needed);
            let known = known_backups.entry((key, world.has_second_layout));
            for &awaited in known.or_insert_with(|| backups(&world, &triples, flaw)).iter() {
                step(&|it| it.backup = Some(Backup { index: it.index, retirements, awaited }));
            }
        }
        for server in (0..SERVERS).map(ServerId) {
            // Only the newest proposal counts, so one older position stands for all.
            for saved in BTreeSet::from([0, world.index]) {
                let told = if flaw == Some(Flaw::OldSavesCount) { world.index } else { saved };
                let knows = world.backup.is_some_and(|it| saved > it.index);
                step(&|it| {
                    it.copysets.on_saved(index, server, told);
                    it.copysets.witness(index, it.copysets.retirements);
                    it.knowing.extend(knows.then_some(server));
                });
            }
        }
        for mut after in next {
            // The sooner it forgets, the less a backup waits for.
            after.copysets.forget(index);
            after.index = after.copysets.proposal.as_ref().map_or(after.index, |it| it.index);
            // Servers never forget, so a backup that waits for them now always will.
            if after.index <= proposals
                && seen.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(&after))
                && !after.backup.is_some_and(|it| it.waits(&after.knowing))
            {
                open.push(after);
            }
        }
    }
    Ok(seen.len())
}

#[test]
fn no_backup_opens_without_one_of_the_servers_that_know_of_a_lost_chunk() {
    let proposals = std::env::var("CHUNKCAST_PROPOSALS").map_or(3, |it| it.parse().unwrap());
    let states = search(proposals, None).unwrap();
    println!("{states} states");
    assert!(states > 10_000, "{states}");
}

#[test]
fn every_part_of_the_rule_is_needed() {
    use Flaw::*;
    for flaw in [
        ExcusesAnyRack,
        RollCallIgnoresProposal,
        RollCallIgnoresCurrent,
        RollCallExcusesVoters,
        NobodySavesChanges,
        OldSavesCount,
        RollCallIgnoresFormer,
        NobodySavesRetirements,
    ] {
        assert!((1..=3).any(|proposals| search(proposals, Some(flaw)).is_err()), "{flaw:?}");
    }
}

/// The search relies on this.
#[test]
fn more_silent_servers_never_end_a_wait() {
    for number in 0..4 * REPLICAS {
        let shape = Shape { shares_a_group: number & 1 == 1, min_racks: 1 + number / 4 };
        let family = Family { layout: layout(number & 2 == 2), shape };
        for few in sets().filter(|it| family.is_quorum(it)) {
            assert!(sets().all(|more| !more.is_superset(&few) || family.is_quorum(&more)));
        }
    }
}

/// Rack 0 of three is off with two voters, so no copyset is left. Server 1 votes, but its store hangs.
#[test]
fn two_racks_take_writes_although_one_of_their_three_voters_has_no_working_store() {
    let place = |n: u16| (ServerId(n), Place { rack: n % 3, groups: vec![GroupId(0)] });
    let layout =
        Layout { servers: (0..12).map(place).collect(), voters: (0..5).map(ServerId).collect() };
    let mut copysets = Copysets::default();
    copysets.renew(1, layout.clone(), true);
    (0..12).for_each(|server| copysets.on_saved(1, ServerId(server), 1));
    copysets.forget(1);
    for rack in 0..3 {
        assert!(!copysets.could_hide_a_commit(&(rack..12).step_by(3).map(ServerId).collect()));
    }

    let (holders, backup) = ([5, 7, 8].map(ServerId), copysets.clone());
    assert!(!copysets.admit(2, &holders, || Some(layout.clone())));
    let working = BTreeSet::from_iter((2..12).filter(|n| n % 3 != 0).map(ServerId));
    working.iter().for_each(|&server| copysets.on_saved(2, server, 2));
    assert!(copysets.admit(3, &holders, || Some(layout.clone())));
    assert!(backup.could_hide_a_commit(&working));
}
