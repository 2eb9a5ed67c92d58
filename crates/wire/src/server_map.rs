//! An ordered map by server, for what is looked up for every chunk.

use std::collections::BTreeMap;
use std::iter::Zip;
use std::ops::Index;
use std::slice::{Iter, IterMut};
use std::{fmt, vec};

use serde::{Deserialize, Serialize, Serializer};

use crate::ServerId;

/// It is used and encoded as a `BTreeMap` is. Servers are nearly always numbered from 0 with few gaps,
/// so a lookup first tries the place that the number names. Inserting takes linear time.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "BTreeMap<ServerId, V>")]
pub struct ServerMap<V> {
    /// In order.
    keys: Vec<ServerId>,
    values: Vec<V>,
}

impl<V> ServerMap<V> {
    pub fn new() -> ServerMap<V> {
        ServerMap { keys: Vec::new(), values: Vec::new() }
    }

    /// The server's place, or else where that belongs.
    fn find(&self, server: &ServerId) -> Result<usize, usize> {
        let place = usize::from(server.0);
        if self.keys.get(place) == Some(server) {
            Ok(place)
        } else {
            self.keys.binary_search(server)
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn contains_key(&self, server: &ServerId) -> bool {
        self.find(server).is_ok()
    }

    pub fn get(&self, server: &ServerId) -> Option<&V> {
        self.find(server).ok().map(|place| &self.values[place])
    }

    pub fn get_mut(&mut self, server: &ServerId) -> Option<&mut V> {
        self.find(server).ok().map(|place| &mut self.values[place])
    }

    pub fn insert(&mut self, server: ServerId, value: V) -> Option<V> {
        match self.find(&server) {
            Ok(place) => Some(std::mem::replace(&mut self.values[place], value)),
            Err(place) => {
                self.keys.insert(place, server);
                self.values.insert(place, value);
                None
            }
        }
    }

    pub fn insert_if_absent(&mut self, server: ServerId, value: V) {
        if !self.contains_key(&server) {
            self.insert(server, value);
        }
    }

    pub fn remove(&mut self, server: &ServerId) -> Option<V> {
        let place = self.find(server).ok()?;
        self.keys.remove(place);
        Some(self.values.remove(place))
    }

    pub fn clear(&mut self) {
        *self = ServerMap::new();
    }

    pub fn last_key_value(&self) -> Option<(&ServerId, &V)> {
        self.iter().next_back()
    }

    pub fn keys(&self) -> Iter<'_, ServerId> {
        self.keys.iter()
    }

    pub fn values(&self) -> Iter<'_, V> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> IterMut<'_, V> {
        self.values.iter_mut()
    }

    pub fn iter(&self) -> Zip<Iter<'_, ServerId>, Iter<'_, V>> {
        self.keys.iter().zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> Zip<Iter<'_, ServerId>, IterMut<'_, V>> {
        self.keys.iter().zip(&mut self.values)
    }
}

impl<V> Default for ServerMap<V> {
    fn default() -> ServerMap<V> {
        ServerMap::new()
    }
}

impl<V> Index<&ServerId> for ServerMap<V> {
    type Output = V;

    fn index(&self, server: &ServerId) -> &V {
        self.get(server).expect("the server is in the map")
    }
}

impl<V> From<BTreeMap<ServerId, V>> for ServerMap<V> {
    fn from(map: BTreeMap<ServerId, V>) -> ServerMap<V> {
        let (keys, values) = map.into_iter().unzip();
        ServerMap { keys, values }
    }
}

impl<V> FromIterator<(ServerId, V)> for ServerMap<V> {
    fn from_iter<I: IntoIterator<Item = (ServerId, V)>>(pairs: I) -> ServerMap<V> {
        BTreeMap::from_iter(pairs).into()
    }
}

impl<V> Extend<(ServerId, V)> for ServerMap<V> {
    fn extend<I: IntoIterator<Item = (ServerId, V)>>(&mut self, pairs: I) {
        pairs.into_iter().for_each(|(server, value)| drop(self.insert(server, value)));
    }
}

impl<V> IntoIterator for ServerMap<V> {
    type Item = (ServerId, V);
    type IntoIter = Zip<vec::IntoIter<ServerId>, vec::IntoIter<V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.into_iter().zip(self.values)
    }
}

impl<'a, V> IntoIterator for &'a ServerMap<V> {
    type Item = (&'a ServerId, &'a V);
    type IntoIter = Zip<Iter<'a, ServerId>, Iter<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, V> IntoIterator for &'a mut ServerMap<V> {
    type Item = (&'a ServerId, &'a mut V);
    type IntoIter = Zip<Iter<'a, ServerId>, IterMut<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

impl<V: Serialize> Serialize for ServerMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self)
    }
}

impl<V: fmt::Debug> fmt::Debug for ServerMap<V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self).finish()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::codec;

    #[test]
    fn it_answers_and_is_encoded_as_a_tree_is() {
        let (mut map, mut tree, mut rng) =
            (ServerMap::new(), BTreeMap::new(), SmallRng::seed_from_u64(1));
        for value in 0..5000_u32 {
            let [changed, asked] = [(); 2].map(|()| ServerId(rng.random_range(0..12)));
            match rng.random_ratio(4, 5) {
                true => assert_eq!(map.insert(changed, value), tree.insert(changed, value)),
                false => assert_eq!(map.remove(&changed), tree.remove(&changed)),
            }
            assert_eq!(map.get(&asked), tree.get(&asked));
            assert_eq!(codec::encode(&map), codec::encode(&tree));
            assert_eq!(codec::decode(&codec::encode(&tree)).as_ref(), Ok(&map));
        }
    }
}
