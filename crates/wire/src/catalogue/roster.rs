//! The catalogue's members, and who of them has a vote.

use serde::{Deserialize, Serialize};

use crate::{DiskNumber, Incarnation, Location, ServerId, ServerMap};

/// A server draws it for each disk, which keeps it through restarts and recoveries until it is wiped.
/// It is 0 until the disk has saved a catalogue.
pub type DiskName = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedDisk {
    pub number: DiskNumber,
    pub name: DiskName,
    pub incarnation: Incarnation,
}

impl ListedDisk {
    /// What an order that gives the disk up calls it, from version 2 on.
    pub fn name_or_incarnation(&self) -> DiskName {
        if self.name == 0 { self.incarnation.into() } else { self.name }
    }

    /// Whether `disk` is this listed one. A disk that was listed with no name goes by its incarnation.
    pub fn is(&self, disk: &ListedDisk) -> bool {
        match self.name {
            0 => self.incarnation != 0 && self.incarnation == disk.incarnation,
            name => name == disk.name,
        }
    }
}

/// What the catalogue says of one server.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listing {
    pub location: Location,
    pub draining: bool,
    /// The disks that may take or hold copies.
    pub disks: Vec<ListedDisk>,
    /// The disks that have failed, were wiped, went back or were given up, and may have had a chunk's last
    /// copy. The leader strikes them off.
    pub missing: Vec<ListedDisk>,
    /// These disks are lost for ever, and are admitted only after they are wiped.
    pub barred: Vec<ListedDisk>,
    /// The server is draining and has given up its vote. It is encoded as the kind of [`Fact`](super::Fact).
    #[serde(skip)]
    pub is_relieved: bool,
}

impl Listing {
    pub fn empty(location: Location) -> Listing {
        let (disks, missing, barred) = Default::default();
        Listing { location, draining: false, disks, missing, barred, is_relieved: false }
    }

    pub fn is_elector(&self) -> bool {
        !self.disks.is_empty() && !self.is_relieved
    }

    /// Whether no disk of this server can hide a chunk.
    pub fn is_struck_off(&self) -> bool {
        self.disks.is_empty() && self.missing.is_empty()
    }

    /// Whether a server that shows these disks has all the listed ones. The log counts the word of a server
    /// that has any, so an election must have all.
    pub fn is_whole_with(&self, disks: &[ListedDisk]) -> bool {
        self.disks.iter().all(|listed| disks.iter().any(|disk| listed.is(disk)))
    }
}

/// The members as of one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster(ServerMap<Listing>);

impl Roster {
    pub fn list(&mut self, listing: Listing) {
        self.0.insert(listing.location.server, listing);
    }

    pub fn get(&self, server: ServerId) -> Option<&Listing> {
        self.0.get(&server)
    }

    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.0.values()
    }

    pub fn electors(&self) -> impl Iterator<Item = &Listing> {
        self.listings().filter(|it| it.is_elector())
    }

    /// Whether `votes` holds for more than half of the electors.
    pub fn has_majority(&self, votes: impl Fn(&Listing) -> bool) -> bool {
        2 * self.electors().filter(|it| votes(it)).count() > self.electors().count()
    }

    pub fn missing_disks(&self) -> impl Iterator<Item = (ServerId, DiskNumber)> {
        self.listings()
            .flat_map(|it| it.missing.iter().map(|disk| (it.location.server, disk.number)))
    }
}
