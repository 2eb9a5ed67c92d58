//! Unmarked copies that a successor can neither adopt nor release.
//!
//! A copy with no mark may be the last of an acknowledged chunk, or the bytes of a refused write. A
//! marked copy of its ID tells which, but with three servers' disks gone, none may be left. The ID is
//! then *withheld*: taken and unreadable, with every copy kept, until a marked copy turns up or an
//! admin adopts it.

use std::collections::BTreeSet;
use std::io;

use chunkcast_wire::{Chunk, ChunkId, ClaimKind, Outcome, REPLICAS, ServerId};

use super::opening::Edition;
use super::{MAX_REPLACED_PER_SERVER, StateMachine};
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::{Entry, Notice, Records};

impl StateMachine {
    /// Whether enough is declared lost to have held every copy of a chunk.
    pub(super) fn may_have_lost_whole_chunks(&self) -> bool {
        let opening = self.opening.iter().filter(|_| self.edition >= Edition::PresumesNothing);
        let bereft =
            opening.flat_map(|it| it.lost.iter().chain(it.lost_disks.iter().map(|it| &it.0)));
        BTreeSet::from_iter(bereft).len() >= REPLICAS
    }

    pub(super) fn adopt_withheld(
        &mut self,
        ids: Vec<ChunkId>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        for id in ids {
            if !records.is_freed(id.as_str())?
                && let Some(entry) = records.get(&id)?.filter(Entry::is_withheld)
            {
                let entry = entry.with_evidence(Evidence::Enough);
                records.update(id.clone(), entry);
                for holder in entry.placement.holders.iter().filter(|it| it.incarnation != 0) {
                    self.demand_claim(holder.server, entry.record(id.clone()).chunk, notices);
                }
            }
        }
        Ok(())
    }

    /// The server is reminded as of a replaced copy. With no open session, it claims all again anyway.
    pub(super) fn demand_claim(
        &mut self,
        server: ServerId,
        chunk: Chunk,
        notices: &mut Vec<Notice>,
    ) {
        if self.replaced_copies(server).count() >= MAX_REPLACED_PER_SERVER {
            self.expiry(server, notices);
        } else if self.session(server).1 {
            self.replaced.entry(server).or_default().insert(chunk.clone());
            notices.push(Notice::Replaced { server, chunk });
        }
    }
}

/// Settles a claim on a withheld ID. The record remembers who has its bytes, as damaged holders.
///
/// A server that restarts claims an unmarked copy as it does a new write. So no claim decides anything.
pub(super) fn withhold(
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
