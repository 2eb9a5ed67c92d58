//! The nodes that the kernel knows, by their numbers. It does no I/O.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use chunkcast_files::FileInfo;

pub const ROOT: u64 = 1;
const ORDERED_DIGITS: usize = 9;

/// Tells a node from all others, and from other versions of itself. It is the same on every host.
pub type Identity = u128;

pub fn identity(kind: &str, name: &str, version: &[u8]) -> Identity {
    xxhash_rust::xxh3::xxh3_128(&[kind.as_bytes(), b"\0", name.as_bytes(), b"\0", version].concat())
}

/// `cp` takes a folder's files in the order of their numbers, and only an order of names can be fetched
/// ahead. So the numbers of files whose names differ in their digits alone are in the order of those.
pub fn identity_of_file(file: &FileInfo) -> Identity {
    let id = file.id().as_str();
    identity("file", id, &file.digest.0) >> 64 << 64 | low_half_for_file(id)
}

/// All that a file's [`usual_number`] depends on.
pub fn low_half_for_file(id: &str) -> Identity {
    let (mut pattern, mut digits) = (id.as_bytes().to_vec(), Vec::new());
    for byte in pattern.iter_mut().rev().filter(|it| it.is_ascii_digit()).take(ORDERED_DIGITS) {
        digits.push(u64::from(std::mem::replace(byte, b'0') - b'0'));
    }
    let place = digits.iter().rev().fold(0, |sum, digit| sum * 10 + digit);
    xxhash_rust::xxh3::xxh3_64(&pattern).wrapping_add(place << 1).into()
}

/// The number that a node gets unless another has it, so that a node keeps it when it is forgotten.
pub fn usual_number(identity: Identity) -> u64 {
    (identity as u64 >> 1).max(ROOT + 1)
}

struct Known<T> {
    node: Arc<T>,
    identity: Identity,
    place: Place,
    /// The kernel's references.
    lookups: u64,
    /// When the kernel was last told of it, or asked to drop it.
    turn: u64,
    /// A program has made it its working folder.
    was_entered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub parent: u64,
    pub name: Box<str>,
    pub is_folder: bool,
}

pub struct Inodes<T> {
    root: Arc<T>,
    known: HashMap<u64, Known<T>>,
    turns: u64,
}

impl<T> Inodes<T> {
    pub fn new(root: T) -> Inodes<T> {
        Inodes { root: Arc::new(root), known: HashMap::new(), turns: 0 }
    }

    pub fn count(&self) -> usize {
        self.known.len()
    }

    pub fn get(&self, number: u64) -> Option<Arc<T>> {
        let node = self.known.get(&number).map(|it| &it.node);
        node.or((number == ROOT).then_some(&self.root)).cloned()
    }

    pub fn place(&self, number: u64) -> Option<&Place> {
        self.known.get(&number).map(|it| &it.place)
    }

    pub fn parent(&self, number: u64) -> u64 {
        self.known.get(&number).map_or(ROOT, |it| it.place.parent)
    }

    /// The node with this name in this folder, if it has the usual number of this identity.
    pub fn find(&self, identity: Identity, parent: u64, name: &str) -> Option<Arc<T>> {
        let known = self.known.get(&usual_number(identity))?;
        (known.place.parent == parent && *known.place.name == *name).then(|| known.node.clone())
    }

    /// For news of a node that leave its identity as it is.
    pub fn replace(&mut self, number: u64, node: Arc<T>) {
        match self.known.get_mut(&number) {
            Some(known) => known.node = node,
            None if number == ROOT => self.root = node,
            None => {}
        }
    }

    pub fn enter(&mut self, number: u64) {
        self.known.entry(number).and_modify(|it| it.was_entered = true);
    }

    /// Counts one reference, and returns the node's number.
    pub fn remember(&mut self, identity: Identity, node: Arc<T>, place: Place) -> u64 {
        let mut number = usual_number(identity);
        while self.known.get(&number).is_some_and(|it| it.identity != identity) {
            number = usual_number(self::identity("taken", "", &number.to_le_bytes()));
        }
        self.turns += 1;
        let (lookups, was_entered) =
            self.known.get(&number).map_or((1, false), |it| (it.lookups + 1, it.was_entered));
        let known = Known { node, identity, place, lookups, turn: self.turns, was_entered };
        self.known.insert(number, known);
        number
    }

    pub fn forget(&mut self, number: u64, lookups: u64) {
        if let Some(known) = self.known.get_mut(&number) {
            known.lookups = known.lookups.saturating_sub(lookups);
            if known.lookups == 0 {
                self.known.remove(&number);
            }
        }
    }

    /// The names that the kernel should drop, so that `kept` nodes remain. The oldest files go first. No
    /// folder goes before the names in it, since a program below it could no longer tell where it is.
    pub fn surplus(&mut self, kept: usize) -> Vec<Surplus> {
        let count = self.known.len().saturating_sub(kept);
        let parents: HashSet<_> = self.known.values().map(|it| it.place.parent).collect();
        let mut all = Vec::from_iter(self.known.iter_mut().filter(|it| !parents.contains(it.0)));
        all.sort_unstable_by_key(|(_, it)| (it.was_entered, it.place.is_folder, it.turn));
        let ask = |(&number, known): (&u64, &mut Known<T>)| {
            known.turn = self.turns;
            Surplus { number, place: known.place.clone(), was_entered: known.was_entered }
        };
        all.into_iter().take(count).map(ask).collect()
    }
}

pub struct Surplus {
    pub number: u64,
    pub place: Place,
    /// It may be a working folder, so only the kernel can tell whether it may go.
    pub was_entered: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(name: &str) -> Place {
        Place { parent: ROOT, name: name.into(), is_folder: name.ends_with('/') }
    }

    #[test]
    fn nodes_whose_numbers_collide_stay_apart_until_they_are_forgotten() {
        let mut inodes = Inodes::new("root");
        let one = inodes.remember(8, "one".into(), place("one"));
        let other = inodes.remember(8 + (1 << 64), "other".into(), place("other"));
        assert_eq!(inodes.remember(8, "one".into(), place("one")), one);
        inodes.forget(one, 1);
        assert_eq!([one, other].map(|it| *inodes.get(it).unwrap()), ["one", "other"]);
        inodes.forget(one, 1);
        assert_eq!((inodes.get(one), inodes.count()), (None, 1));
    }

    #[test]
    fn the_oldest_files_are_the_surplus() {
        let mut inodes = Inodes::new(());
        for name in ["a/", "b", "c", "d"] {
            inodes.remember(identity("", name, &[]), ().into(), place(name));
        }
        assert_eq!(
            Vec::from_iter(inodes.surplus(2).into_iter().map(|it| it.place)),
            ["b", "c"].map(place)
        );
    }

    #[test]
    fn no_folder_on_the_way_to_another_name_is_surplus() {
        let mut inodes = Inodes::new(());
        let mut add = |parent, name| {
            inodes.remember(identity("", name, &[]), ().into(), Place { parent, ..place(name) })
        };
        let visit = add(ROOT, "visit/");
        let [work, _] = ["work/", "other/"].map(|name| add(visit, name));
        inodes.enter(work);
        let surplus = inodes.surplus(0).into_iter().map(|it| (it.place.name, it.was_entered));
        assert_eq!(Vec::from_iter(surplus), [("other/".into(), false), ("work/".into(), true)]);
    }
}
