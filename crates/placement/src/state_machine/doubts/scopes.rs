//! A map whose keys are sets of IDs.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use chunkcast_wire::{Reach, Scope};
use serde::{Deserialize, Serialize};

const REACHES: [Reach; 3] = [Reach::One, Reach::Flat, Reach::Deep];

/// It has one map of prefixes for each [`Reach`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ScopeMap<V>([BTreeMap<String, V>; 3]);

impl<V> Default for ScopeMap<V> {
    fn default() -> Self {
        ScopeMap(Default::default())
    }
}

impl<V> ScopeMap<V> {
    pub fn len(&self) -> usize {
        self.0.iter().map(BTreeMap::len).sum()
    }

    pub fn get(&self, scope: Scope<&str>) -> Option<&V> {
        self.0[scope.reach as usize].get(scope.prefix)
    }

    pub fn insert(&mut self, scope: Scope<&str>, value: V) {
        self.0[scope.reach as usize].insert(scope.prefix.into(), value);
    }

    pub fn remove(&mut self, scope: Scope<&str>) {
        self.0[scope.reach as usize].remove(scope.prefix);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Scope<&str>, &V)> {
        self.starting_with("")
    }

    /// The entries whose scopes contain all these IDs.
    pub fn around<'a>(
        &'a self,
        ids: Scope<&'a str>,
    ) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        self.prefixes_of(ids.prefix).filter(move |(scope, _)| scope.contains(ids))
    }

    /// The entries whose scopes have no other IDs.
    pub fn within<'a>(
        &'a self,
        ids: Scope<&'a str>,
    ) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        self.beneath(ids).filter(move |(scope, _)| ids.contains(*scope))
    }

    /// The entries whose scopes have any of these IDs.
    pub fn touching<'a>(
        &'a self,
        ids: Scope<&'a str>,
    ) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        let shorter = self.prefixes_of(ids.prefix).filter(move |it| it.0.prefix != ids.prefix);
        shorter.chain(self.beneath(ids)).filter(move |it| it.0.shared_with(ids).is_some())
    }

    pub fn take_within(&mut self, ids: Scope<&str>) -> ScopeMap<V> {
        let mut taken = ScopeMap::default();
        for Scope { prefix, reach } in Vec::from_iter(self.within(ids).map(|it| it.0.owned())) {
            taken.0[reach as usize].extend(self.0[reach as usize].remove_entry(&prefix));
        }
        taken
    }

    /// The entries whose prefixes are no shorter than that of `ids`, and could lead to any of them.
    fn beneath<'a>(&'a self, ids: Scope<&'a str>) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        let most = if ids.reach == Reach::One { 1 } else { usize::MAX };
        REACHES.into_iter().flat_map(move |reach| self.of_reach(reach, ids.prefix).take(most))
    }

    fn starting_with<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        self.beneath(Scope::under(prefix))
    }

    fn of_reach<'a>(
        &'a self,
        reach: Reach,
        start: &'a str,
    ) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        let later = self.0[reach as usize].range::<str, _>((Included(start), Unbounded));
        later
            .take_while(move |(prefix, _)| prefix.starts_with(start))
            .map(move |(prefix, value)| (Scope { prefix: prefix.as_str(), reach }, value))
    }

    /// The entries with whose prefixes `name` starts. Each step goes to the last key that could be one.
    fn prefixes_of<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (Scope<&'a str>, &'a V)> {
        REACHES.into_iter().zip(&self.0).flat_map(move |(reach, map)| {
            let mut longest = Some(name.len());
            std::iter::from_fn(move || {
                loop {
                    let start = &name[..name.floor_char_boundary(longest?)];
                    let (key, value) =
                        map.range::<str, _>((Unbounded, Included(start))).next_back()?;
                    if start.starts_with(key) {
                        longest = key.len().checked_sub(1);
                        return Some((Scope { prefix: key.as_str(), reach }, value));
                    }
                    longest =
                        Some(key.bytes().zip(start.bytes()).take_while(|it| it.0 == it.1).count());
                }
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_search_finds_what_a_look_at_every_key_does() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut draw = || {
            let letters =
                (0..rng.random_range(0..5)).map(|_| ['a', '/', 'é', 'è'][rng.random_range(0..4)]);
            Scope { prefix: String::from_iter(letters), reach: REACHES[rng.random_range(0..3)] }
        };
        for _ in 0..100 {
            let (keys, mut map) =
                (BTreeSet::from_iter((0..60).map(|_| draw())), ScopeMap::default());
            keys.iter().for_each(|key| map.insert(key.borrowed(), ()));
            for asked in (0..50).map(|_| draw()) {
                let ids = asked.borrowed();
                let all = |test: &dyn Fn(Scope<&str>) -> bool| {
                    Vec::from_iter(keys.iter().map(Scope::borrowed).filter(|it| test(*it)))
                };
                let sorted = |mut found: Vec<_>| {
                    found.sort();
                    found
                };
                assert_eq!(
                    sorted(map.around(ids).map(|it| it.0).collect()),
                    all(&|it| it.contains(ids))
                );
                assert_eq!(
                    sorted(map.within(ids).map(|it| it.0).collect()),
                    all(&|it| ids.contains(it))
                );
                assert_eq!(
                    sorted(map.touching(ids).map(|it| it.0).collect()),
                    all(&|it| it.shared_with(ids).is_some())
                );
            }
        }
    }
}
