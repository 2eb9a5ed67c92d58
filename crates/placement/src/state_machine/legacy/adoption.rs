//! How those successors made records of reported copies.

use std::io;

use chunkcast_wire::{ChunkId, ClaimKind, Outcome};

use super::withhold;
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::state_machine::opening::Edition;
use crate::{Entry, Notice, Records, StateMachine};

impl StateMachine {
    /// Whether every disk has reported its marked copies, and none is lost or was in an earlier log.
    pub(crate) fn has_every_mark(&self) -> bool {
        self.custody.recovery.is_some()
            && self.servers_owing_marks().next().is_none()
            && !self.has_losses()
            && !self.follows_losses()
    }

    /// Settles a [`ClaimKind::Inherited`] on an ID that has no record, or only that of a `gap`.
    pub(crate) fn adopt_by_earlier_rules(
        &mut self,
        (id, gap): (ChunkId, Option<Entry>),
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let ClaimKind::Inherited { marked, .. } = kind else { unreachable!("the caller checked") };
        if self.custody.recovery.is_none() {
            return Ok(Outcome::Expired);
        }
        let (name, has_earlier_rules) =
            ((&id, gap.is_some()), self.edition < Edition::WithholdsDoubts);
        let weighed = match marked {
            Some(_) if self.edition == Edition::First => Ok(Evidence::Enough),
            Some(_) => Ok(Evidence::Lone),
            None if has_earlier_rules => {
                self.weigh_unmarked_by_earlier_rules(name, &claim, records)?
            }
            None => self.weigh_unmarked(name, &claim, records)?.ok_or(Outcome::Pending),
        };
        let evidence = match weighed {
            Ok(evidence) => evidence,
            Err(outcome) => return Ok(outcome),
        };
        let Some(entry) = self.reported_entry(claim, kind, evidence) else {
            return Ok(Outcome::Pending);
        };
        if has_earlier_rules && marked.is_none() && gap.is_none() {
            self.count_unmarked(&id, claim.content.1);
        }
        let entry = self.record_report((&id, gap), entry, records, notices)?;
        if !has_earlier_rules {
            self.adoptions.newest = self.counters.commits;
        }
        if evidence == Evidence::Unmarked {
            let condition = entry.condition(self.map());
            notices.push(Notice::Changed { id: id.clone(), condition, entry });
            return Ok(withhold((id, entry), claim, kind, records));
        }
        Ok(self.revise(id, entry, claim, kind, records, notices))
    }
}
