//! Making one map from those that the servers describe, when any one of them may be a liar's.
//!
//! A voter's word counts, and so does that of two servers. What only one says counts where doubting
//! it could lose data and believing it cannot.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{ClusterMap, Founding, Location, MapUpdate, Member, ServerId};

/// One server's map.
pub struct Account<'a> {
    pub by: ServerId,
    pub is_voter: bool,
    pub map: &'a MapUpdate,
}

type Age = (Option<Founding>, u64);

pub fn age(map: &MapUpdate) -> Age {
    (map.founding, map.version)
}

/// The newest of these values that a voter or two servers give, each of which may give one. A liar
/// cannot make an old value new by agreeing with it, as the older of two maps dates it.
fn attested<'a, T: PartialEq>(
    said: impl Iterator<Item = (&'a Account<'a>, T)>,
) -> Option<(Age, T)> {
    let mut said = Vec::from_iter(said);
    said.sort_by_key(|(account, _)| std::cmp::Reverse(age(account.map)));
    let mut said_once = Vec::new();
    for (account, value) in said {
        if account.is_voter || said_once.contains(&value) {
            return Some((age(account.map), value));
        }
        said_once.push(value);
    }
    None
}

/// `seed` has the servers that are known to exist. Returns the map, and the further servers that
/// one account alone names, with the server that gives it.
pub fn merge(
    seed: ClusterMap,
    accounts: &[Account<'_>],
) -> (ClusterMap, BTreeMap<ServerId, (Location, ServerId)>) {
    let mut named = BTreeMap::<ServerId, BTreeMap<ServerId, (&Account, Member)>>::new();
    for account in accounts {
        for member in &account.map.members {
            named.entry(member.location.server).or_default().insert(account.by, (account, *member));
        }
    }
    let (mut map, mut rumoured) = (seed, BTreeMap::new());
    for (server, said) in named {
        let (account, any) = said.values().max_by_key(|it| age(it.0.map)).expect("one names it");
        let known = map.location(server);
        if known.is_none() && said.len() == 1 && !account.is_voter {
            rumoured.insert(server, (any.location, account.by));
            continue;
        }
        let own = said.get(&server).map(|(_, member)| member);
        let location = attested(said.values().map(|(by, it)| (*by, it.location)));
        let location = location.map(|it| it.1).or(known).unwrap_or(any.location);
        let of_logs = said.values().filter(|(by, _)| by.map.founding.is_some());
        let draining = attested(of_logs.map(|(by, it)| (*by, it.draining)));
        let draining = draining.map_or(own.is_some_and(|it| it.draining), |it| it.1);
        map.members.insert(server, Member { draining, ..Member::unregistered(location) });
    }

    let of_logs = || accounts.iter().filter(|it| it.map.founding.is_some());
    if let Some((_, seats)) = attested(of_logs().map(|it| (it, &it.map.seats))) {
        map.seats.clone_from(seats);
    }
    let doubts = of_logs().map(|it| (it, (&it.map.outlived, it.map.count_is_in_doubt)));
    let doubts = attested(doubts);
    if let Some((_, (outlived, count_is_in_doubt))) = doubts {
        (map.outlived, map.count_is_in_doubt) = (outlived.clone(), count_is_in_doubt);
    }
    // One server may be the last to know that a successor has opened without others.
    let is_news = |it: &&Account| {
        it.map.founding.is_some_and(|founding| founding.recoveries > 0)
            && doubts.is_none_or(|(since, _)| age(it.map) >= since)
    };
    for news in accounts.iter().filter(is_news) {
        let has_joined = |it: &&Account| {
            it.map.founding >= news.map.founding && !it.map.outlived.contains(&it.by)
        };
        let joined = BTreeSet::from_iter(accounts.iter().filter(has_joined).map(|it| it.by));
        let outlived = news.map.outlived.difference(&joined);
        map.outlived.extend(outlived.filter(|server| map.members.contains_key(server)));
        map.count_is_in_doubt |= news.map.count_is_in_doubt;
    }
    // To believe in a loss only withholds more. No log knows of a later one's.
    let is_possible = |it: &&Account| {
        it.map.founding.is_some_and(|log| it.map.losses.last_opened_in <= log.recoveries)
    };
    map.losses =
        accounts.iter().filter(is_possible).fold(map.losses, |all, it| all.and(it.map.losses));
    (map, rumoured)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIAR: usize = 4;

    fn location(server: u16) -> Location {
        Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
    }

    fn seed() -> ClusterMap {
        ClusterMap::seed(location(0).addr, &Vec::from_iter((0..6).map(location)), &[])
    }

    /// Servers 0 to 4 answer with a successor's map, in which 4 is draining and 5 is outlived.
    fn maps() -> Vec<MapUpdate> {
        let founding = Founding::first(1).successor(1);
        let mut map = MapUpdate { founding, version: 9, ..seed().whole() };
        map.members[LIAR].draining = true;
        map.outlived.insert(ServerId(5));
        vec![map; 5]
    }

    fn merged(maps: &[MapUpdate], voter: Option<u16>) -> (ClusterMap, Vec<ServerId>) {
        let account = |(n, map)| Account { by: ServerId(n), is_voter: Some(n) == voter, map };
        let (map, rumoured) = merge(seed(), &Vec::from_iter((0..).zip(maps).map(account)));
        (map, rumoured.into_keys().collect())
    }

    #[test]
    fn one_servers_map_changes_nothing_that_others_know_better() {
        let lies: [fn(&mut MapUpdate); 6] = [
            |map| map.members.iter_mut().for_each(|it| it.draining = !it.draining),
            |map| map.members.iter_mut().for_each(|it| it.location.rack = 77),
            |map| map.members.extend([Member::unregistered(location(99)); 2]),
            |map| map.outlived.clear(),
            |map| map.outlived.extend([0, 1, 2, 3, 99].map(ServerId)),
            |map| map.seats = ClusterMap::seed(location(0).addr, &[], &[ServerId(4)]).seats,
        ];
        for (number, lie) in lies.into_iter().enumerate() {
            let mut told = maps();
            told[LIAR].version = u64::MAX;
            lie(&mut told[LIAR]);
            assert_eq!(merged(&told, None).0, merged(&maps(), None).0, "lie {number}");
        }
    }

    #[test]
    fn a_liar_cannot_undo_its_drain_by_agreeing_with_an_old_map() {
        let mut maps = maps();
        for (server, version) in [(0, 8), (LIAR, u64::MAX)] {
            (maps[server].version, maps[server].members[LIAR].draining) = (version, false);
        }
        assert!(merged(&maps, None).0.members[&ServerId(4)].draining);
    }

    #[test]
    fn a_server_needs_a_voters_word_or_that_of_two() {
        let (mut maps, added) = (maps(), ServerId(9));
        maps[0].members.push(Member::unregistered(location(9)));
        assert_eq!(merged(&maps, None).1, [added]);
        assert!(merged(&maps, Some(0)).0.members.contains_key(&added));
        maps[1] = maps[0].clone();
        assert!(merged(&maps, None).0.members.contains_key(&added));
    }

    #[test]
    fn the_last_server_of_a_successor_is_believed_about_those_that_it_outlived() {
        let mut maps = maps();
        for old in &mut maps[1..] {
            (old.founding, old.outlived) = (Some(Founding::first(1)), BTreeSet::new());
        }
        maps[0].outlived.insert(ServerId(1));
        assert_eq!(merged(&maps, None).0.outlived, [1, 5].map(ServerId).into());
    }
}
