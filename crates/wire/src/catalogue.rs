//! The catalogue: the log's numbered list of members, orders and groups, which most servers keep.
//!
//! An entry is *firm* once most [electors](Roster) have synced it. Only then is it acknowledged, said or
//! obeyed, so every majority of the servers knows it. `docs/internals/catalogue.md` has the rules.

mod roster;
mod saved;

use serde::{Deserialize, Serialize};

pub use self::roster::*;
pub use self::saved::*;
use crate::{
    DiskNumber, FeedPosition, Founding, GroupName, Retirement, Run, Scope, ServerId, Session,
    SignedDecision, codec,
};

/// The most entries in one message.
pub const MAX_PAGE_ENTRIES: usize = 256;
/// A page ends with the entry that passes this, so that it fits in a client's 64 KiB.
const PAGE_BYTES: usize = 40 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogueEntry {
    /// The count of recoveries of the log that first took the entry. A successor keeps it.
    pub recoveries: u16,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fact {
    /// For the order that first seals a run, `chunks` is what the run has. For a retirement or an eviction
    /// within a sealed run, it is what that run's count loses, modulo 2^64. Orders of earlier releases
    /// have no count.
    Order { order: Retirement, chunks: Option<u64> },
    /// It replaces the server's earlier listing.
    Listing(Listing),
    /// The electorate is that of the listings before this entry. No earlier one has a say.
    Shrunk,
    /// A log's own first entry. A server saves a log's catalogue only when it has come this far.
    Begun {
        /// The count of recoveries of the log that wrote the first catalogue.
        upgraded_in: u16,
    },
    /// A group of followers is founded, or with `None` forgotten.
    Group(GroupName, Option<GroupFounding>),
    /// An operator has given up what a recovery could not find.
    Decision(SignedDecision),
    /// An admin has raised the cluster's version.
    Activated(crate::Version),
    /// `Listing`, of a server that [has no vote](Listing::is_relieved). This and the later ones need version 2.
    Relieved(Listing),
    /// The count of this run's seal no longer proves that the run has all its chunks.
    Uncounted(Run),
    /// An operator is about to decide on these IDs, so no missing disk keeps their old marks waiting.
    RivalsGivenUp(Scope),
    /// The next entry evicts this run, which has all its seal's count. So the archive has every chunk there
    /// that the log with so many recoveries, or a later one, has marked.
    EvictedWhole { run: Run, since: u16 },
}

impl From<Listing> for Fact {
    fn from(listing: Listing) -> Fact {
        match listing.is_relieved {
            true => Fact::Relieved(Listing { is_relieved: false, ..listing }),
            false => Fact::Listing(listing),
        }
    }
}

impl Fact {
    pub fn listing(&self) -> Option<Listing> {
        match self {
            Fact::Listing(listing) => Some(listing.clone()),
            Fact::Relieved(listing) => Some(Listing { is_relieved: true, ..listing.clone() }),
            _ => None,
        }
    }

    pub fn order(&self) -> Option<&Retirement> {
        if let Fact::Order { order, .. } = self { Some(order) } else { None }
    }
}

/// What outlasts a log of a group of followers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupFounding {
    /// The key, or the beamline, against whose share the group counts.
    pub founder: u64,
    /// The group has passed over the positions below this one.
    pub start: FeedPosition,
    pub has_awaited_series: bool,
}

/// How far a catalogue has come. Of two, the greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CataloguePosition {
    pub epoch: Founding,
    pub length: u64,
}

/// From a voter to a server: how the log's catalogue stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogueNews {
    pub position: CataloguePosition,
    /// The length with the log's own first entry.
    pub begun: u64,
    pub firm: u64,
    /// The least firm length that covers all firm changes of members. The disks save it at once.
    pub firm_members: u64,
    /// The server's session, if the entries of all its disks are firm.
    pub listed_in: Option<Session>,
}

/// From a server: all its working disks have so many entries of the log's catalogue.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogueSynced {
    pub session: Session,
    /// By the disks' numbers.
    pub names: Vec<DiskName>,
    pub length: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogueStatus {
    pub length: u64,
    pub firm: u64,
    /// The length with the log's own first entry, once it has that.
    pub begun: Option<u64>,
    /// Whether that entry and every change of members are firm.
    pub has_firm_members: bool,
    /// As of the last firm entry.
    pub electors: Vec<ServerId>,
    /// The electors that lack the first entry which is not firm.
    pub unsynced: Vec<ServerId>,
    /// Undrained servers with sessions whose disks are not firmly listed, or lack the last change of members.
    pub joining: Vec<ServerId>,
    pub missing_disks: Vec<(ServerId, DiskNumber)>,
    /// The disks that are lost for ever and not replaced.
    pub barred: Vec<(ServerId, ListedDisk)>,
}

impl CatalogueStatus {
    /// Whether the log's own first entry is firm.
    pub fn is_established(&self) -> bool {
        self.begun.is_some_and(|it| it <= self.firm)
    }
}

/// The entries that fit in one message.
pub fn fill_page<T: Serialize, E>(
    mut entries: impl Iterator<Item = Result<T, E>>,
) -> Result<Vec<T>, E> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while page.len() < MAX_PAGE_ENTRIES
        && bytes < PAGE_BYTES
        && let Some(entry) = entries.next().transpose()?
    {
        bytes += codec::encoded_len(&entry);
        page.push(entry);
    }
    Ok(page)
}
