//! What is kept for each committed chunk, and how healthy it is.

use chunkcast_wire::{
    Chunk, ChunkId, ClusterMap, CommitTime, Digest, Holder, Member, Placement, REPLICAS, Record,
    RecoveryStage, ServerId, WITHHELD_DIGEST,
};
use serde::{Deserialize, Serialize};

/// A record without its ID. Encoded, it takes about 47 bytes, and 6 more for its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub digest: Digest,
    pub size: u32,
    pub placement: Placement,
    /// Bit `i` is set while holder `i` says that its copy is damaged. The two highest bits are the
    /// [`Evidence`], and [`UNCOUNTED_BIT`] keeps withheld bytes out of all totals.
    pub(crate) damaged: u8,
    /// Set by [`RecordStore`](crate::RecordStore), and never read by the rule. In a row it follows
    /// the other fields if there is one, so rows from before times were kept are still valid.
    #[serde(skip)]
    pub committed_at: Option<CommitTime>,
    /// Every voter's feed has its commit. Likewise set by the store alone. In a row it is
    /// [`IN_FEED_BIT`] of `damaged`.
    #[serde(skip)]
    pub(crate) is_in_feed: bool,
}

/// On whose word a record names its bytes. Only a successor log makes records on less than enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    Enough = 0,
    /// On that of its first holder alone.
    Lone = 1,
    /// Its first two holders have reported different bytes, and it names neither's.
    Disputed = 2,
    /// Only copies with no mark have these bytes, and they may be those of a refused write.
    Unmarked = 3,
}

/// Whether a server that is not declared lost may yet report a marked copy to a shut successor.
pub(crate) fn awaits_witnesses(stage: RecoveryStage) -> bool {
    stage < RecoveryStage::AdoptingUnmarked
}

pub(crate) const IN_FEED_BIT: u8 = 1 << 5;
const UNCOUNTED_BIT: u8 = 1 << 4;
const EVIDENCE_SHIFT: u32 = 6;
pub(crate) const DAMAGE_BITS: u8 = (1 << EVIDENCE_SHIFT) - 1;

/// How far one holder's copy can be counted on, from worst to best. The worst is replaced first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyHealth {
    /// Damaged, or on a disk that has since been wiped or rolled back.
    Lost,
    /// Its server is away, and may yet return with it.
    Fenced,
    Draining,
    Settled,
}

impl CopyHealth {
    pub fn is_sound(self) -> bool {
        self >= CopyHealth::Draining
    }
}

/// What a chunk needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It has only this many sound copies.
    Short(u8),
    /// It is whole, but a holder is draining.
    ToMove,
    Settled,
}

pub fn count_distinct<T: PartialEq>(racks: [T; REPLICAS]) -> usize {
    (0..REPLICAS).filter(|&place| !racks[..place].contains(&racks[place])).count()
}

impl Entry {
    pub(crate) fn new(digest: Digest, size: u32, placement: Placement) -> Entry {
        Entry { digest, size, placement, damaged: 0, committed_at: None, is_in_feed: false }
    }

    /// That of a withheld ID names no bytes and no copy.
    pub fn record(&self, id: ChunkId) -> Record {
        if self.is_withheld() {
            let holders = self.placement.holders.map(|it| Holder { incarnation: 0, ..it });
            let chunk = Chunk { id, digest: WITHHELD_DIGEST, size: 0 };
            return Record::new(chunk, Placement { holders, ..self.placement });
        }
        let chunk = Chunk { id, digest: self.digest, size: self.size };
        Record { committed_at: self.committed_at, ..Record::new(chunk, self.placement) }
    }

    pub fn is_withheld(&self) -> bool {
        self.evidence() == Evidence::Unmarked
    }

    pub(crate) fn is_unsettled(&self, stage: RecoveryStage) -> bool {
        match self.evidence() {
            Evidence::Enough => false,
            Evidence::Lone => awaits_witnesses(stage),
            Evidence::Disputed | Evidence::Unmarked => true,
        }
    }

    pub(crate) fn lone_witness(&self, stage: RecoveryStage) -> Option<ServerId> {
        let is_awaited = self.evidence() == Evidence::Lone && awaits_witnesses(stage);
        is_awaited.then_some(self.placement.holders[0].server)
    }

    pub(crate) fn without_damaged_copies(mut self) -> Entry {
        for (place, holder) in self.placement.holders.iter_mut().enumerate() {
            if self.damaged & (1 << place) != 0 {
                holder.incarnation = 0;
            }
        }
        self
    }

    pub(crate) fn has_damage(&self) -> bool {
        self.damaged & DAMAGE_BITS != 0
    }

    pub(crate) fn evidence(&self) -> Evidence {
        match self.damaged >> EVIDENCE_SHIFT {
            0 => Evidence::Enough,
            1 => Evidence::Lone,
            2 => Evidence::Disputed,
            _ => Evidence::Unmarked,
        }
    }

    pub(crate) fn with_evidence(self, evidence: Evidence) -> Entry {
        let damage = self.damaged & DAMAGE_BITS & !UNCOUNTED_BIT;
        Entry { damaged: damage | (evidence as u8) << EVIDENCE_SHIFT, ..self }
    }

    /// It stays so until its evidence changes.
    pub(crate) fn uncounted(self) -> Entry {
        Entry { damaged: self.damaged | UNCOUNTED_BIT, ..self }
    }

    /// What it adds to the totals of its runs, and so takes of their quotas.
    pub(crate) fn counted_size(&self) -> u32 {
        if self.damaged & UNCOUNTED_BIT == 0 { self.size } else { 0 }
    }

    /// Judged from the map each time, so that a fence rewrites no record.
    pub fn standings(&self, map: &ClusterMap) -> [CopyHealth; REPLICAS] {
        self.standings_among(self.members(map))
    }

    fn members<'a>(&self, map: &'a ClusterMap) -> [Option<&'a Member>; REPLICAS] {
        self.placement.servers().map(|server| map.members.get(&server))
    }

    fn standings_among(&self, members: [Option<&Member>; REPLICAS]) -> [CopyHealth; REPLICAS] {
        std::array::from_fn(|place| {
            let holder = self.placement.holders[place];
            match members[place] {
                _ if self.damaged & (1 << place) != 0 => CopyHealth::Lost,
                Some(member) if !member.incarnations.contains(holder.incarnation) => {
                    CopyHealth::Lost
                }
                Some(member) if member.fenced => CopyHealth::Fenced,
                Some(member) if member.draining => CopyHealth::Draining,
                Some(_) => CopyHealth::Settled,
                None => CopyHealth::Lost,
            }
        })
    }

    pub fn condition(&self, map: &ClusterMap) -> Condition {
        self.condition_and_racks(map).0
    }

    /// How many racks its holders are in.
    pub fn racks(&self, map: &ClusterMap) -> usize {
        self.condition_and_racks(map).1
    }

    #[inline]
    pub(crate) fn condition_and_racks(&self, map: &ClusterMap) -> (Condition, usize) {
        let members = self.members(map);
        let standings = self.standings_among(members);
        let condition = match standings.iter().filter(|copy_health| copy_health.is_sound()).count()
        {
            REPLICAS if standings.contains(&CopyHealth::Draining) => Condition::ToMove,
            REPLICAS => Condition::Settled,
            sound => Condition::Short(sound as u8),
        };
        (condition, count_distinct(members.map(|it| it.map(|member| member.location.rack))))
    }

    /// Whether all three copies are sound.
    pub fn is_whole(&self, map: &ClusterMap) -> bool {
        !matches!(self.condition(map), Condition::Short(_))
    }
}
