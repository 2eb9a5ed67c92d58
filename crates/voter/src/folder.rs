//! A voter's folder: the log's files, and the table of placements.
//!
//! There are two table names. An empty marker file says which is in use, and a snapshot is received
//! into the other, so renaming the marker installs it atomically.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use chunkcast_consensus::{self as consensus, OpenError};
use chunkcast_disk::{Access, Disk, Table};
use chunkcast_placement::{RecordStore, StateMachine};
use chunkcast_wire::{
    Addr, ClusterId, ClusterMap, Digest, Location, Record, SeatId, ServerId, codec,
};

const TABLE_MEMORY_BYTES: u64 = 512 << 20;

/// What the founding voters agree on beforehand. Each must be given the same.
#[derive(Clone, Debug)]
pub struct Genesis {
    pub cluster: ClusterId,
    pub multicast: Addr,
    pub servers: Vec<Location>,
    /// The first has seat 1, and so on.
    pub voters: Vec<ServerId>,
}

/// Prepares the folder of a founding voter. Never call it because a folder is found empty: a voter
/// that forgets what it promised can undo commits.
pub fn found(disk: &dyn Disk, genesis: &Genesis, seat: SeatId) -> Result<(), OpenError> {
    let map = ClusterMap::seed(genesis.multicast, &genesis.servers, &genesis.voters);
    let voters: Vec<_> = map.seats.iter().map(|seat| (seat.id, seat.server)).collect();
    format(disk, map)?;
    consensus::found(disk, genesis.cluster, seat, &voters)
}

/// Gives a founding voter that has never run records to begin with, best in order of ID. Each
/// founder must be given the same. It is how a benchmark gets a large log without a day's writing.
pub fn inherit(disk: &dyn Disk, records: impl Iterator<Item = Record>) -> io::Result<()> {
    RecordStore::new(Slot::A.open(disk)?).inherit(records)
}

/// Prepares the folder for a seat that `map` shows as joining. The map serves only to find the
/// other voters until the leader's snapshot arrives.
pub fn join(
    disk: &dyn Disk,
    cluster: ClusterId,
    seat: SeatId,
    map: &ClusterMap,
) -> Result<(), OpenError> {
    format(disk, map.clone())?;
    consensus::join(disk, cluster, seat)
}

/// Whether a voter has found rot in the folder's table.
pub fn has_damaged_table(disk: &dyn Disk) -> io::Result<bool> {
    Slot::in_use(disk)?.map_or(Ok(false), |slot| slot.is_damaged(disk))
}

/// The index of the table's last checkpoint, and a digest of all its rows. Voters agree on that at any one index.
pub fn table_digest(disk: &dyn Disk) -> io::Result<Option<(u64, Digest)>> {
    let Some(slot) = Slot::in_use(disk)? else { return Ok(None) };
    let (table, mut digest) = (slot.open(disk)?, Digest([0; 32]));
    table.scan(&[], &mut |key, row| {
        digest = Digest::of(&codec::encode(&(digest, key, row)));
        ControlFlow::Continue(())
    })?;
    Ok(RecordStore::new(table).saved_state_machine()?.map(|it| (it.index(), digest)))
}

/// The log's own files come last, so a folder that a crash left half made holds no seat.
pub(crate) fn format(disk: &dyn Disk, map: ClusterMap) -> Result<(), OpenError> {
    if consensus::seat_on(disk)?.is_some() {
        return Err(OpenError::Occupied);
    }
    if Slot::in_use(disk)? == Some(Slot::B) {
        disk.remove(Slot::B.marker())?;
    }
    let mut records = RecordStore::new(Slot::A.create(disk)?);
    let first = records.begin_checkpoint(&StateMachine::found(map)).expect("no other is open");
    first.write(Vec::new())?;
    disk.open(Slot::A.marker(), Access::Buffered)?.sync()?;
    Ok(disk.sync_names()?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slot {
    A,
    B,
}

impl Slot {
    pub fn in_use(disk: &dyn Disk) -> io::Result<Option<Slot>> {
        let names = disk.list()?;
        Ok([Slot::A, Slot::B]
            .into_iter()
            .find(|slot| names.iter().any(|name| name == slot.marker())))
    }

    pub fn other(self) -> Slot {
        if self == Slot::A { Slot::B } else { Slot::A }
    }

    pub fn open(self, disk: &dyn Disk) -> io::Result<Arc<dyn Table>> {
        disk.table(self.table(), TABLE_MEMORY_BYTES)
    }

    /// Opens the table empty, whatever it held.
    pub fn create(self, disk: &dyn Disk) -> io::Result<Arc<dyn Table>> {
        self.clear(disk)?;
        self.open(disk)
    }

    pub fn clear(self, disk: &dyn Disk) -> io::Result<()> {
        disk.remove_table(self.table())?;
        if disk.list()?.iter().any(|name| name == self.damage_marker()) {
            disk.remove(self.damage_marker())?;
        }
        disk.sync_names()
    }

    pub fn put_in_use(self, disk: &dyn Disk) -> io::Result<()> {
        disk.sync_names()?;
        disk.rename(self.other().marker(), self.marker())?;
        disk.sync_names()
    }

    pub fn is_damaged(self, disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| name == self.damage_marker()))
    }

    /// An empty file that says that rot was found in this table.
    pub fn damage_marker(self) -> &'static str {
        if self == Slot::A { "placements-a-damaged" } else { "placements-b-damaged" }
    }

    fn table(self) -> &'static str {
        if self == Slot::A { "placements-a" } else { "placements-b" }
    }

    fn marker(self) -> &'static str {
        if self == Slot::A { "use-placements-a" } else { "use-placements-b" }
    }
}
