//! All that a simulated disk holds, and the faults that are switched on.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Counters;
use super::inode::Inode;

pub(super) type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 50;

/// Takes the name `from` away and gives the name `to`, atomically.
#[derive(Clone)]
pub(super) struct NameChange {
    pub inode: u64,
    pub from: Option<String>,
    pub to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode);
        }
    }
}

/// Shares its files and tables with its clones until one of them writes.
#[derive(Clone, Default)]
pub(super) struct Contents {
    pub inodes: BTreeMap<u64, Arc<Inode>>,
    pub names: BTreeMap<String, u64>,
    pub tables: BTreeMap<String, Arc<Rows>>,
    synced_names: BTreeMap<String, u64>,
    unsynced_names: Vec<NameChange>,
}

pub(super) struct State {
    pub contents: Contents,
    pub rng: SmallRng,
    pub counters: Counters,
    /// Counts process deaths. Handles of an earlier process fail.
    pub process: u64,
    pub handles: BTreeMap<u64, usize>,
    pub next_inode: u64,
    pub capacity_bytes: u64,
    pub powered: bool,
    pub operations_left: Option<u64>,
    /// When those have run out, only the process dies.
    pub power_stays: bool,
    pub error_chance: f64,
    pub fail_next_sync: bool,
    pub read_only: bool,
    pub punches_holes: bool,
    pub is_hard: bool,
    /// An inode and an offset in it.
    pub bad_sector: Option<(u64, u64)>,
}

impl State {
    pub fn new(seed: u64) -> State {
        State {
            contents: Contents::default(),
            rng: SmallRng::seed_from_u64(seed),
            counters: Counters::default(),
            process: 0,
            handles: BTreeMap::new(),
            next_inode: 0,
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            powered: true,
            operations_left: None,
            power_stays: false,
            error_chance: 0.0,
            fail_next_sync: false,
            read_only: false,
            punches_holes: true,
            is_hard: false,
            bad_sector: None,
        }
    }

    /// Fails unless `process` is running and the disk has power.
    pub fn check(&self, process: u64) -> io::Result<()> {
        match self.powered && process == self.process {
            true => Ok(()),
            false => Err(io::Error::other("the simulated machine went down")),
        }
    }

    pub fn check_writable(&self) -> io::Result<()> {
        if self.read_only { Err(io::ErrorKind::ReadOnlyFilesystem.into()) } else { Ok(()) }
    }

    /// Counts an operation that changes the disk, and cuts the power if its turn has come.
    pub fn begin_change(&mut self, process: u64) -> io::Result<()> {
        self.check(process)?;
        self.check_writable()?;
        self.counters.operations += 1;
        match &mut self.operations_left {
            Some(0) => {
                if self.power_stays {
                    self.end_process()
                } else {
                    self.cut_power(None)
                }
                self.powered = false;
            }
            Some(left) => *left -= 1,
            None => {}
        }
        self.check(process)
    }

    pub fn maybe_fail(&mut self) -> io::Result<()> {
        match self.error_chance > 0.0 && self.rng.random_bool(self.error_chance) {
            true => Err(io::Error::other("simulated I/O error")),
            false => Ok(()),
        }
    }

    pub fn begin_sync(&mut self) -> io::Result<()> {
        self.counters.syncs += 1;
        if std::mem::take(&mut self.fail_next_sync) {
            return Err(io::Error::other("simulated fsync failure"));
        }
        self.maybe_fail()
    }

    pub fn inode(&mut self, number: u64) -> &mut Inode {
        Arc::make_mut(self.contents.inodes.get_mut(&number).expect("a handle keeps its inode"))
    }

    pub fn used_bytes(&self) -> u64 {
        self.contents.inodes.values().map(|inode| inode.used_bytes()).sum()
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes())
    }

    pub fn need(&self, bytes: u64) -> io::Result<()> {
        match bytes == 0 || bytes <= self.free_bytes() {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    pub fn change_name(&mut self, change: NameChange) {
        change.apply(&mut self.contents.names);
        self.contents.unsynced_names.push(change);
    }

    pub fn sync_names(&mut self) {
        self.contents.unsynced_names.clear();
        self.contents.synced_names = self.contents.names.clone();
        self.drop_orphans();
    }

    /// Forgets files that no handle and no name, present or possible, leads to.
    pub fn drop_orphans(&mut self) {
        let Contents { inodes, synced_names, unsynced_names, .. } = &mut self.contents;
        let named: BTreeSet<u64> =
            synced_names.values().copied().chain(unsynced_names.iter().map(|c| c.inode)).collect();
        inodes.retain(|number, _| named.contains(number) || self.handles.contains_key(number));
    }

    pub fn end_process(&mut self) {
        self.process += 1;
        self.handles.clear();
        self.operations_left = None;
    }

    /// `luck` is the chance that each unsynced change survives; by default it is drawn.
    pub fn cut_power(&mut self, luck: Option<f64>) {
        self.end_process();
        let luck = luck.unwrap_or_else(|| [0.0, 0.0, 0.5, 0.9, 1.0][self.rng.random_range(0..5)]);
        let contents = &mut self.contents;
        for inode in contents.inodes.values_mut().filter(|inode| !inode.is_synced()) {
            Arc::make_mut(inode).tear(luck, &mut self.rng);
        }
        contents.names = contents.synced_names.clone();
        for change in &contents.unsynced_names {
            if self.rng.random_bool(luck) {
                change.apply(&mut contents.names);
            }
        }
        self.sync_names();
    }
}
