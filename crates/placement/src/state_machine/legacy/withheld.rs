//! Unmarked copies that a successor can neither adopt nor release.
//!
//! A copy with no mark may be the last of a committed chunk, or the bytes of a refused write. A marked
//! copy of its ID tells which. Without one, it is adopted only if nothing can have refused it: no seal, no
//! quota, no rival, and no chunk whose marks were on a disk that is lost. Otherwise the ID is *withheld*:
//! taken and unreadable, with every copy kept, until a marked copy turns up or an admin adopts it.

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::{ChunkId, ClaimKind, Digest, Outcome, RunStage};
use serde::{Deserialize, Serialize};

use crate::StateMachine;
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::{Entry, Notice, Records};

/// Any further ID counts as one with rivals.
const MAX_UNMARKED_IDS: usize = 65_536;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Adoptions {
    /// While servers report: the digest of each ID's unmarked copies, or `None` if they differ.
    pub(crate) unmarked: BTreeMap<ChunkId, Option<Digest>>,
    /// The cursor of the newest commit that an earlier log may have had too.
    pub(crate) newest: u64,
}

impl Adoptions {
    /// Returns whether all unmarked copies of the ID agree so far.
    fn note_unmarked(&mut self, id: &ChunkId, digest: Digest) -> bool {
        if self.unmarked.len() >= MAX_UNMARKED_IDS && !self.unmarked.contains_key(id) {
            return false;
        }
        let agreed = self.unmarked.entry(id.clone()).or_insert(Some(digest));
        agreed.take_if(|it| *it != digest);
        agreed.is_some()
    }
}

impl StateMachine {
    /// What an unmarked copy shows of an ID that has no record, or only that of a gap. `None` if it is
    /// too early to say.
    pub(crate) fn weigh_unmarked(
        &mut self,
        (id, is_gap): (&ChunkId, bool),
        claim: &PendingClaim,
        records: &mut impl Records,
    ) -> io::Result<Option<Evidence>> {
        let has_no_rival = self.adoptions.note_unmarked(id, claim.content.0);
        if self.awaits_marks_of(claim.holder.server) {
            return Ok(None);
        }
        // A gap is proof that some bytes were committed under the ID. A quota may have had less room then.
        let may_be_barred = !is_gap
            && (records.stage(id.as_str())? != RunStage::Open || self.quotas.have_ever_bound(id));
        let is_beyond_doubt = has_no_rival && !may_be_barred && self.has_every_mark();
        Ok(Some(if is_beyond_doubt { Evidence::Lone } else { Evidence::Unmarked }))
    }

    pub(crate) fn adopt_withheld(
        &mut self,
        ids: Vec<ChunkId>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        for id in ids {
            if !records.is_freed(id.as_str())?
                && let Some(withheld) = records.get(&id)?.filter(Entry::is_withheld)
            {
                let entry = withheld.with_evidence(Evidence::Enough);
                self.replace(id.clone(), &withheld, entry, records)?;
                for holder in entry.placement.holders.iter().filter(|it| it.incarnation != 0) {
                    self.demand_claim(holder.server, entry.record(id.clone()).chunk, notices);
                }
            }
        }
        Ok(())
    }
}

/// Settles a claim on a withheld ID. The record remembers who has its bytes, as damaged holders.
///
/// A server that restarts claims an unmarked copy as it does a new write. So no claim decides anything.
pub(crate) fn withhold(
    (id, mut entry): (ChunkId, Entry),
    claim: PendingClaim,
    kind: ClaimKind,
    records: &mut impl Records,
) -> Outcome {
    if kind.is_damaged() {
        return Outcome::Expired;
    }
    let holders = &mut entry.placement.holders;
    let own = holders.iter().position(|it| it.server == claim.holder.server);
    if (entry.digest, entry.size) == claim.content
        && let Some(place) = own.or_else(|| holders.iter().position(|it| it.incarnation == 0))
    {
        holders[place] = claim.holder;
        entry.damaged |= 1 << place;
        records.update(id, entry);
    }
    Outcome::Withheld
}
