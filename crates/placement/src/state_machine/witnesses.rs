//! Which bytes a successor takes for an ID that no surviving voter remembers.
//!
//! One server's marked copy must be enough, since it may be the last. But one server may also have a
//! stolen key. So a record that rests on one *witness* is shown to nobody, and not healed, until that
//! server shows a receipt for it, or every other has reported its marked copies or is declared lost.
//! If a second has other bytes, one of the two lies, so a third is honest and decides. With no third
//! the ID stays taken and unreadable, and both keep their copies.

use std::io;

use chunkcast_wire::{Chunk, ChunkId, ClaimKind, Digest, Outcome, ServerId};

use super::StateMachine;
use super::legacy::withhold;
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::{Entry, Notice, Records};

impl StateMachine {
    /// Whether the record's bytes may yet turn out to be made up, so that no client may see it.
    pub fn is_unsettled(&self, entry: &Entry) -> bool {
        entry.is_unsettled(self.recovery_stage())
    }

    /// The server whose receipt would settle this record, if it is unsettled and one could.
    pub fn lone_witness(&self, entry: &Entry) -> Option<ServerId> {
        entry.lone_witness(self.recovery_stage())
    }

    /// The key of any former voter can make a receipt, so the servers in touch have their say first.
    pub(super) fn on_proven(
        &mut self,
        Chunk { id, digest, size }: Chunk,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if self.allows_healing()
            && !records.is_freed(id.as_str())?
            && let Some(entry) = records.get(&id)?
            && (entry.digest, entry.size, entry.evidence()) == (digest, size, Evidence::Lone)
        {
            let condition = entry.condition(self.map());
            notices.push(Notice::Changed { id: id.clone(), condition, entry });
            records.update(id, entry.with_evidence(Evidence::Enough));
        }
        Ok(())
    }

    /// Settles a claim on an ID that has a record.
    pub(super) fn weigh(
        &mut self,
        (id, entry): (ChunkId, Entry),
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let (server, [first, second, _]) = (claim.holder.server, entry.placement.servers());
        let agrees = (entry.digest, entry.size) == claim.content;
        let testifies = kind.is_marked();
        let yields = match self.frees_no_name() {
            true => self.oldest_mark(server) < self.oldest_mark(first),
            false => self.is_outlived(server) && !self.is_outlived(first),
        };
        // Each recovery hears a dispute anew, since the liar may have been shut out meanwhile.
        let is_inherited = entry.placement.generation < self.first_generation();
        let revised = match entry.evidence() {
            Evidence::Enough => Some(entry),
            Evidence::Unmarked if testifies && self.owes_report(server) => {
                self.reported_entry(claim, kind, Evidence::Lone)
            }
            Evidence::Unmarked => return Ok(withhold((id, entry), claim, kind, records)),
            Evidence::Lone if server == first => Some(entry),
            // A liar can have had its bytes written to other servers, but not marked there.
            _ if !testifies && self.awaits_witnesses() => {
                let is_reported = matches!(kind, ClaimKind::Inherited { .. });
                return Ok(if is_reported { Outcome::Pending } else { Outcome::Expired });
            }
            Evidence::Lone if agrees => Some(entry.with_evidence(Evidence::Enough)),
            Evidence::Lone if self.awaits_witnesses() && !yields => {
                let nothing = (Digest([0; 32]), 0);
                self.first_entry(nothing, [first, server], Evidence::Disputed)
            }
            Evidence::Disputed if testifies && is_inherited => {
                self.reported_entry(claim, kind, Evidence::Lone)
            }
            Evidence::Disputed if testifies && server != first && server != second => {
                self.reported_entry(claim, kind, Evidence::Enough)
            }
            Evidence::Lone | Evidence::Disputed => Some(entry),
        };
        let Entry { committed_at, is_in_feed, .. } = entry;
        let revised = Entry { committed_at, is_in_feed, ..revised.unwrap_or(entry) };
        if revised != entry {
            self.replace(id.clone(), &entry, revised, records)?;
            let condition = revised.condition(self.map());
            notices.push(Notice::Changed { id: id.clone(), condition, entry: revised });
        }
        let is_disputed = revised.evidence() == Evidence::Disputed;
        Ok(match (revised.digest, revised.size) == claim.content && !is_disputed {
            true => self.revise(id, revised, claim, kind, records, notices),
            false if testifies && !is_disputed && (yields || !self.is_unsettled(&revised)) => {
                Outcome::Superseded
            }
            false => Outcome::Conflict,
        })
    }

    pub(super) fn replace(
        &mut self,
        id: ChunkId,
        old: &Entry,
        new: Entry,
        records: &mut impl Records,
    ) -> io::Result<()> {
        self.counters.bytes += u64::from(new.counted_size());
        self.counters.bytes -= u64::from(old.counted_size());
        records.replace(id, old.counted_size(), new)
    }
}
