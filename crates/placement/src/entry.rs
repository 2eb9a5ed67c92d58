//! What is kept for each committed chunk, and how healthy it is.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut};

use chunkcast_wire::{
    Chunk, ChunkId, ClusterMap, CommitTime, Digest, Outcome, Placement, REPLICAS, Record,
    Retirable, Retirement, ServerId, Session,
};
use serde::{Deserialize, Serialize};

use crate::{Notice, SignatureHash, Totals, signature_hash};

/// A record without its ID. Encoded, it takes about 47 bytes, and 6 more for its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub digest: Digest,
    pub size: u32,
    pub placement: Placement,
    /// Bit `i` is set while holder `i` says that its copy is damaged. The two highest bits are the
    /// [`Evidence`].
    pub(crate) damaged: u8,
    /// Set by [`RecordStore`](crate::RecordStore), and never read by the rule. In a row it follows
    /// the other fields if there is one, so rows from before times were kept are still valid.
    #[serde(skip)]
    pub committed_at: Option<CommitTime>,
}

/// On whose word a record names its bytes. Only a successor log makes records on less than enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    Enough = 0,
    /// On that of its first holder alone.
    Lone = 1,
    /// Its first two holders have reported different bytes, and it names neither's.
    Disputed = 2,
}

const EVIDENCE_SHIFT: u32 = 6;
const DAMAGE_BITS: u8 = (1 << EVIDENCE_SHIFT) - 1;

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

impl Entry {
    pub fn record(&self, id: ChunkId) -> Record {
        let chunk = Chunk { id, digest: self.digest, size: self.size };
        Record { committed_at: self.committed_at, ..Record::new(chunk, self.placement) }
    }

    pub(crate) fn has_damage(&self) -> bool {
        self.damaged & DAMAGE_BITS != 0
    }

    pub(crate) fn evidence(&self) -> Evidence {
        match self.damaged >> EVIDENCE_SHIFT {
            0 => Evidence::Enough,
            1 => Evidence::Lone,
            _ => Evidence::Disputed,
        }
    }

    pub(crate) fn with_evidence(self, evidence: Evidence) -> Entry {
        Entry { damaged: self.damaged & DAMAGE_BITS | (evidence as u8) << EVIDENCE_SHIFT, ..self }
    }

    /// Judged from the map each time, so that a fence rewrites no record.
    pub fn standings(&self, map: &ClusterMap) -> [CopyHealth; REPLICAS] {
        std::array::from_fn(|place| {
            let holder = self.placement.holders[place];
            match map.members.get(&holder.server) {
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
        let standings = self.standings(map);
        match standings.iter().filter(|copy_health| copy_health.is_sound()).count() {
            REPLICAS if standings.contains(&CopyHealth::Draining) => Condition::ToMove,
            REPLICAS => Condition::Settled,
            sound => Condition::Short(sound as u8),
        }
    }

    /// Whether all three copies are sound.
    pub fn is_whole(&self, map: &ClusterMap) -> bool {
        !matches!(self.condition(map), Condition::Short(_))
    }
}

/// A claim that is owed a [receipt](chunkcast_wire::Receipt).
pub struct Confirmed {
    pub server: ServerId,
    pub session: Session,
    pub number: u64,
    pub chunk: Chunk,
}

impl Confirmed {
    pub fn is_told_by(&self, notice: &Notice) -> bool {
        matches!(*notice, Notice::Outcome { server, session, number, outcome: Outcome::Holder { .. } }
            if (server, session, number) == (self.server, self.session, self.number))
    }
}

/// Where the rule keeps its entries.
pub trait Records {
    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>>;
    /// Adds the entry of an ID that has none.
    fn insert(&mut self, id: ChunkId, entry: Entry) -> io::Result<()>;
    /// Replaces an entry by one of the same size.
    fn update(&mut self, id: ChunkId, entry: Entry);
    /// Replaces an entry of `old_size` by one of any size.
    fn replace(&mut self, id: ChunkId, old_size: u32, entry: Entry) -> io::Result<()>;
    /// How much retiring this would remove. It takes no longer for a large run.
    fn totals(&self, target: &Retirable) -> io::Result<Totals>;
    /// Removes the entries of what is about to be retired, and returns their totals. Listings lose
    /// them at once. Lookups may still find them for a while, so ask [`Self::is_retired`] first.
    fn remove(&mut self, target: &Retirable) -> io::Result<Totals>;
    /// The first `limit` records with this prefix that sort after `after`, and whether more follow.
    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)>;
    /// The ID is the log's commit of this number. Numbers come in order, from 0.
    fn announce(&mut self, _number: u64, _id: ChunkId) {}
    /// The claim has made its server a holder of bytes that will not change, so a voter may sign for
    /// them. These come in the order of the claims' outcomes.
    fn confirm(&mut self, _claim: Confirmed) {}
    /// Numbers come in order, from 0. With none, the name is retired but servers are not told.
    fn add_retirement(&mut self, number: Option<u64>, retirement: &Retirement);
    /// The newest signature under which exactly this [name](Retirable::name) was retired, if any.
    fn signature_of(&self, name: &str) -> io::Result<Option<SignatureHash>>;

    /// Whether the ID is retired, by itself or with any run that it belongs to.
    fn is_retired(&self, id: &str) -> io::Result<bool> {
        for name in Retirable::names_covering(id) {
            if self.signature_of(name)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Records in memory alone, for tests and models of the rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryRecords {
    entries: BTreeMap<ChunkId, Entry>,
    retired: BTreeMap<String, SignatureHash>,
}

impl Deref for MemoryRecords {
    type Target = BTreeMap<ChunkId, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl DerefMut for MemoryRecords {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.entries
    }
}

impl Records for MemoryRecords {
    fn add_retirement(&mut self, _number: Option<u64>, retirement: &Retirement) {
        self.retired.insert(retirement.target.name().into(), signature_hash(retirement));
    }

    fn signature_of(&self, name: &str) -> io::Result<Option<SignatureHash>> {
        Ok(self.retired.get(name).copied())
    }

    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>> {
        Ok(BTreeMap::get(self, id).copied())
    }

    fn insert(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        assert!(self.entries.insert(id, entry).is_none(), "an ID is committed once");
        Ok(())
    }

    fn update(&mut self, id: ChunkId, entry: Entry) {
        assert!(self.entries.insert(id, entry).is_some(), "only a committed ID is updated");
    }

    fn replace(&mut self, id: ChunkId, _old_size: u32, entry: Entry) -> io::Result<()> {
        self.update(id, entry);
        Ok(())
    }

    fn totals(&self, target: &Retirable) -> io::Result<Totals> {
        let mut totals = Totals::default();
        for (_, entry) in self.iter().filter(|(id, _)| target.covers(id.as_str())) {
            totals += Totals::of_chunk(entry.size);
        }
        Ok(totals)
    }

    fn remove(&mut self, target: &Retirable) -> io::Result<Totals> {
        let removed = self.totals(target)?;
        self.retain(|id, _| !target.covers(id.as_str()));
        Ok(removed)
    }

    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        let mut found =
            self.iter().filter(|(id, _)| Some(*id) > after && id.as_str().starts_with(prefix));
        let page = found.by_ref().take(limit).map(|(id, entry)| entry.record(id.clone())).collect();
        Ok((page, found.next().is_some()))
    }
}
