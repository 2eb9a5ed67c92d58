//! What servers tell the log, and what the log decides.

use serde::{Deserialize, Serialize};

use crate::{
    Bar, Chunk, CommitTime, DiskNumber, Founding, Incarnation, Incarnations, Location, Mark,
    REPLICAS, Receipt, ServerId, Session, Site,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub server: ServerId,
    pub incarnation: Incarnation,
}

/// Who holds a committed chunk: always three distinct servers. One generation has one set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub generation: u32,
    pub holders: [Holder; REPLICAS],
}

impl Placement {
    /// That of a chunk which only an archive has. It follows all others, and names no real server.
    pub const EVICTED: Placement = Placement {
        generation: u32::MAX,
        holders: [Holder { server: ServerId(u16::MAX), incarnation: 0 }; REPLICAS],
    };

    /// The mark of a copy whose ID has been [given other bytes](Outcome::Superseded). It keeps the copy on
    /// its disk, and vouches for nothing.
    pub const SUPERSEDED: Placement = Placement { generation: 0, ..Placement::EVICTED };

    /// The mark of a copy that was rebuilt from these holders, until the log has judged it. It shows that
    /// the chunk is committed, and names no disk.
    pub fn provisional(self) -> Placement {
        Placement { holders: self.holders.map(|it| Holder { incarnation: 0, ..it }), ..self }
    }

    pub fn is_provisional(self) -> bool {
        self == self.provisional() && self.holders != Placement::EVICTED.holders
    }

    /// As a user is told them: an evicted chunk has none.
    pub fn real_servers(&self) -> Vec<ServerId> {
        if *self == Placement::EVICTED { Vec::new() } else { self.servers().into() }
    }

    pub fn servers(&self) -> [ServerId; REPLICAS] {
        self.holders.map(|holder| holder.server)
    }

    pub fn names(&self, server: ServerId) -> bool {
        self.servers().contains(&server)
    }

    /// As a user is given it without an open log's confirmation. A successor's generation becomes 0,
    /// which stands for none: that successor may never open, while the old log goes on with lower ones.
    pub fn unconfirmed(self) -> Placement {
        let generation = if self.is_of_a_successor() { 0 } else { self.generation };
        Placement { generation, ..self }
    }

    /// The count of recoveries of the log that made it.
    pub fn recoveries(self) -> u16 {
        Founding::recoveries_of(self.generation)
    }

    pub fn is_of_a_successor(self) -> bool {
        self.generation >= Founding { recoveries: 1, ..Founding::LEGACY }.counter_base()
    }
}

/// The holders in a committed record that did not confirm their copies to a writer that retried the
/// chunk. The writer names them in its offers, and the servers that store the chunk name them in
/// their claims, so that the log lets the fresh copies take their places. Any server could make that
/// up, so the writer names them to a voter first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Suspects(pub [Option<ServerId>; REPLICAS], pub Suspicion);

/// Tells one naming of suspects from another. A suspect that answers one may have died by the next.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Suspicion(pub u32);

impl Suspects {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.0.contains(&Some(server))
    }

    pub fn remove(&mut self, server: ServerId) {
        self.0 = self.0.map(|suspect| suspect.filter(|&suspect| suspect != server));
    }

    /// Whether `placement` still relies on one of them.
    pub fn any_in(&self, placement: &Placement) -> bool {
        placement.servers().into_iter().any(|server| self.contains(server))
    }
}

/// A committed chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub chunk: Chunk,
    pub placement: Placement,
    /// Only voters know it, and not of chunks that were committed before times were kept.
    pub committed_at: Option<CommitTime>,
    /// Only a holder has one, and not for a copy that it noted before there were receipts.
    pub receipt: Option<Box<Receipt>>,
}

impl Record {
    /// A record as a holder or a writer knows it, without its time.
    pub fn new(chunk: Chunk, placement: Placement) -> Record {
        Record { chunk, placement, committed_at: None, receipt: None }
    }
}

/// Asks the log for a new session. A server does so after each start, and when its session ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Registration {
    pub location: Location,
    /// Random, and the same in every repeat of this request, which therefore opens one session.
    pub nonce: u64,
    /// The session to be replaced, 0 for none. A late duplicate names an old one and is refused.
    pub replaces: Session,
    /// What each disk says of itself, by number; `None` for one that has failed.
    pub disks: Vec<Option<DiskState>>,
}

/// The default is an empty disk's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskState {
    pub incarnation: Incarnation,
    pub mark: Mark,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Admission {
    Welcome {
        session: Session,
        incarnations: Box<Incarnations>,
        /// How often the log has stopped counting on this server's copies (a fence, a new
        /// incarnation). After each time, the server claims all that it has again.
        expiries: u32,
    },
    /// `replaces` was not the newest session. Ask again with this one.
    Outdated { newest: Session },
    /// This disk's store is not the one that was last in use, and [lacks the mount](Site::lacks_mount_of) of that.
    NotMounted { disk: DiskNumber, earlier: Site },
    /// This disk is empty, and a successor log waits for an admin to say that its chunks are lost.
    Empty { disk: DiskNumber },
    /// An admin has declared this disk lost for ever. Its server is admitted once it is wiped.
    Barred { disk: DiskNumber },
    /// The server's build does not support the log's version.
    Unsupported { active: crate::Version },
}

/// One server's claims for copies on one of its disks, in rising order of number.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claims {
    pub server: ServerId,
    pub session: Session,
    pub disk: DiskNumber,
    /// At least the mark at which each of these copies became durable.
    pub mark: Mark,
    pub claims: Vec<Claim>,
}

/// A server's word about its own copy of a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// A claim counts only if its number is above all that the log has seen in this session, so a
    /// late duplicate never does. To ask again, a server claims again under a new number.
    pub number: u64,
    pub chunk: Chunk,
    pub kind: ClaimKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClaimKind {
    /// "I have verified and fsynced it, and keep it until the log releases this claim."
    Holds,
    /// "My copy is damaged." It is `Pending` until the chunk is whole without this copy.
    Damaged,
    /// The same promise as `Holds`, for a copy that may also take the place of one of these holders.
    Replaces(Suspects),
    /// `Holds`, for a copy with no mark from before a recovery. Only old logs have it with `marked` or
    /// `damaged`, where it stands for `Marked`.
    Inherited { marked: Option<[ServerId; REPLICAS]>, damaged: bool },
    /// "I have no such copy." From a holder it means the same as `Damaged`. From a server whose
    /// copy was replaced, it confirms that the copy is durably freed.
    Absent,
    /// `Holds`, for a copy that was stored before this session. It commits nothing that a quota may have
    /// refused.
    Leftover,
    /// `Holds`, or `Damaged`, for a copy that the log with so many recoveries had committed with these
    /// holders. If its successor has no record of the ID, this one claim makes one.
    Marked { recoveries: u16, holders: [ServerId; REPLICAS], damaged: bool },
    /// `Holds`, for a copy that an earlier log has [given up](Outcome::Superseded). It ranks below every mark.
    Superseded,
}

impl ClaimKind {
    pub fn is_marked(self) -> bool {
        matches!(self, ClaimKind::Inherited { marked: Some(_), .. } | ClaimKind::Marked { .. })
    }

    /// Whether it is for a copy from before a recovery.
    pub fn is_report(self) -> bool {
        matches!(
            self,
            ClaimKind::Inherited { .. } | ClaimKind::Marked { .. } | ClaimKind::Superseded
        )
    }

    pub fn is_damaged(self) -> bool {
        use ClaimKind::{Absent, Damaged, Inherited, Marked};
        matches!(
            self,
            Damaged | Absent | Inherited { damaged: true, .. } | Marked { damaged: true, .. }
        )
    }
}

/// What the log made of one claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Counted, and the copy must stay. A `Holds` claim gets another outcome later.
    Pending,
    /// The server is a holder. `whole` if all three holders are unfenced and undamaged. `existing`
    /// if the chunk was committed before this claim came.
    Holder { placement: Placement, whole: bool, existing: bool },
    /// Released: three other sound holders have these bytes.
    Surplus { placement: Placement },
    /// Released: the ID is committed with other bytes.
    Conflict,
    /// Released: too few other claims came.
    Expired,
    /// Released: the chunk's run is retired.
    Retired,
    /// The copy must stay as it is: nothing shows yet whether it has its ID's bytes.
    Withheld,
    /// Released: the ID has no record, and may not get one.
    Barred(Bar),
    /// `Conflict` for a copy that a lost log had committed: its ID has other bytes.
    /// The copy stays but gives up its mark, so that no reader and no later successor prefers it.
    Superseded,
    /// The copy has no mark and gets no record, but may be a chunk's last. It stays for `salvage`, until it
    /// is discarded or retired. This needs version 2.
    GivenUp,
    /// `Pending`, because the run's eviction is not firm. Writers need not wait, since they can ask the archive.
    /// This needs version 2.
    Evicting,
}
