//! What the stores of one server know of each other's space.

use std::sync::{Arc, Mutex};

use crate::lock;

/// One store's place among those that share a server's capacity, and perhaps a file system.
#[derive(Clone, Debug)]
pub struct Neighbours {
    all: Arc<Mutex<Vec<Neighbour>>>,
    own: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Neighbour {
    file_system: Option<u64>,
    usage: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// What the store cannot give back.
    pub kept_bytes: u64,
    /// What a voter beside it takes of the capacity, and keeps free on the file system.
    pub voter_bytes: u64,
    pub voter_reserve_bytes: u64,
}

/// What that leaves one store.
pub(crate) struct Share {
    /// An equal part of what the stores that are above it leave of the server's capacity.
    pub capacity_bytes: u64,
    /// What all stores leave of the server's capacity.
    pub unused_bytes: u64,
    /// These two are of the store's file system.
    pub stores: u64,
    pub voter_reserve_bytes: u64,
}

impl Neighbours {
    /// One for each of so many stores.
    pub fn of(stores: usize) -> Vec<Neighbours> {
        let all = Arc::new(Mutex::new(vec![Neighbour::default(); stores]));
        (0..stores).map(|own| Neighbours { all: all.clone(), own }).collect()
    }

    pub fn none() -> Neighbours {
        Neighbours::of(1).remove(0)
    }

    /// Stores that give the same device number divide its free space.
    pub fn set_file_system(&self, device: u64) {
        lock(&self.all)[self.own].file_system = Some(device);
    }

    /// `equal_bytes` is the server's capacity divided by the number of its stores.
    pub(crate) fn share(&self, usage: Usage, equal_bytes: u64) -> Share {
        let mut all = lock(&self.all);
        all[self.own].usage = usage;
        let total_bytes = equal_bytes.saturating_mul(all.len() as u64);
        let needs = all.iter().map(|it| it.usage.kept_bytes + it.usage.voter_bytes);
        let mut capacity_bytes = equal_bytes;
        loop {
            let above = needs.clone().filter(|&it| it > capacity_bytes);
            let others = (all.len() - above.clone().count()) as u64;
            match total_bytes.saturating_sub(above.sum()).checked_div(others) {
                Some(less) if less < capacity_bytes => capacity_bytes = less,
                _ => break,
            }
        }
        let file_system = all[self.own].file_system;
        let beside = all.iter().enumerate().filter(|&(number, it)| {
            number == self.own || file_system.is_some() && it.file_system == file_system
        });
        Share {
            capacity_bytes,
            unused_bytes: total_bytes
                .saturating_sub(all.iter().map(|it| it.usage.kept_bytes).sum()),
            stores: beside.clone().count() as u64,
            voter_reserve_bytes: beside.map(|(_, it)| it.usage.voter_reserve_bytes).sum(),
        }
    }
}
