//! The rule of a successor log, while it learns from the servers what the lost log had committed.
//!
//! Every acknowledged chunk had copies on three servers. So once fewer than three servers have yet
//! to report, each acknowledged chunk has been reported or has lost a copy with a disk. Until then,
//! an ID with no record may be one that only the missing servers hold: it is not called
//! `not-found`, and no other bytes may take it.
//!
//! The same count keeps two logs from being live. A server that has reported never hears the old
//! log again, and the old log can commit nothing with fewer than three servers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use chunkcast_wire::{
    ChunkId, ClaimKind, ClusterMap, Founding, Holder, Outcome, Placement, REPLICAS, RecoveryStage,
    RecoveryStatus, RecoveryStep, ServerId,
};
use serde::{Deserialize, Serialize};

use super::custody::Custody;
use super::{Counters, Ledger, tell};
use crate::pending::PendingClaim;
use crate::{Entry, Notice, Records};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Recovery {
    stage: RecoveryStage,
    /// The servers that have not finished reporting, unless they were declared lost.
    owing: BTreeMap<ServerId, Owes>,
    /// Those of them that are in touch. However few they are, the log waits for them.
    awaited: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Owes {
    UnmarkedCopies,
    AllCopies,
}

impl Recovery {
    fn servers_owing(&self, at_least: Owes) -> impl Iterator<Item = &ServerId> {
        self.owing.iter().filter(move |(_, owes)| **owes >= at_least).map(|(server, _)| server)
    }

    fn awaits(&self, at_least: Owes) -> bool {
        self.servers_owing(at_least).any(|server| self.awaited.contains(server))
    }

    fn has_heard_enough_of(&self, at_least: Owes) -> bool {
        !self.awaits(at_least) && self.servers_owing(at_least).count() < REPLICAS
    }

    /// Before the servers in touch have reported, every chunk looks short of copies.
    fn allows_healing(&self) -> bool {
        match self.stage {
            RecoveryStage::InheritingRetirements => false,
            RecoveryStage::AdoptingCommitted => !self.awaits(Owes::AllCopies),
            RecoveryStage::AdoptingUnmarked => !self.awaits(Owes::UnmarkedCopies),
            RecoveryStage::Complete => true,
        }
    }

    pub fn status(&self) -> RecoveryStatus {
        let (reporting, unheard) = self.owing.keys().partition(|it| self.awaited.contains(it));
        RecoveryStatus { stage: self.stage, reporting, unheard }
    }
}

impl Ledger {
    /// The state before the first entry of the successor whose first map is `seed`. It keeps this
    /// ledger's records and retirements, and trusts nothing that it says about the servers.
    pub fn into_successor(mut self, seed: ClusterMap, records: &mut impl Records) -> Ledger {
        let founding = seed.founding.expect("a successor's map names it");
        // A voter that was upgraded, and never had a leader since, has retirements to number.
        self.set_founding(founding, records);
        let owing = seed.members.keys().map(|&server| (server, Owes::AllCopies)).collect();
        let stage = RecoveryStage::InheritingRetirements;
        let recovery = Some(Recovery { stage, owing, awaited: BTreeSet::new() });
        let Counters { chunks, bytes, .. } = self.counters;
        let mut successor = Ledger {
            counters: Counters {
                commits: founding.cursor_base(),
                chunks,
                bytes,
                ..Counters::default()
            },
            ever_flagged: true,
            custody: Custody { retirements: self.retirements(), recovery, ..Custody::default() },
            ..Ledger::found(seed)
        };
        // Servers have the seed as version 1, and the groups may just have been planned anew.
        successor.atlas.set_founding(founding);
        successor
    }

    /// A log that `init` made has nothing to recover.
    pub fn recovery_stage(&self) -> RecoveryStage {
        self.custody.recovery.as_ref().map_or(RecoveryStage::Complete, |recovery| recovery.stage)
    }

    pub fn allows_healing(&self) -> bool {
        self.custody.recovery.as_ref().is_none_or(Recovery::allows_healing)
    }

    /// Whether [`Command::Reported`](crate::Command::Reported) would tell the log anything.
    pub fn lacks_report(&self, server: ServerId, complete: bool) -> bool {
        let owes = self.custody.recovery.as_ref().and_then(|recovery| recovery.owing.get(&server));
        owes.is_some_and(|&owes| complete || owes == Owes::AllCopies)
    }

    pub fn has_taken_step(&self, step: &RecoveryStep) -> bool {
        match step {
            RecoveryStep::Adopt { .. } => {
                self.recovery_stage() > RecoveryStage::InheritingRetirements
            }
            RecoveryStep::DeclareLost(servers) => {
                !servers.iter().any(|&it| self.lacks_report(it, true) || self.is_foreign(it))
            }
        }
    }

    /// The placement of an inherited record, as this log gives it out. The old log may have given
    /// out later generations than the one that was inherited, and all of those are below this one.
    pub fn current_placement(&self, placement: Placement) -> Placement {
        Placement { generation: placement.generation.max(self.counter_base()), ..placement }
    }

    pub(super) fn counter_base(&self) -> u32 {
        self.founding().map_or(0, Founding::counter_base)
    }

    pub(super) fn take_step(&mut self, step: RecoveryStep) {
        if let RecoveryStep::DeclareLost(servers) = &step {
            self.custody.foreign.retain(|server| !servers.contains(server));
        }
        self.change_recovery(|recovery| match step {
            RecoveryStep::Adopt { heard } => {
                recovery.stage = recovery.stage.max(RecoveryStage::AdoptingCommitted);
                recovery.awaited.extend(heard);
            }
            RecoveryStep::DeclareLost(servers) => {
                recovery.owing.retain(|server, _| !servers.contains(server));
            }
        });
    }

    pub(super) fn on_reported(&mut self, server: ServerId, complete: bool) {
        self.change_recovery(|recovery| match recovery.owing.get_mut(&server) {
            Some(owes) if !complete => *owes = Owes::UnmarkedCopies,
            _ => drop(recovery.owing.remove(&server)),
        });
    }

    /// A server is waited for from its registration until it is fenced.
    pub(super) fn set_in_touch(&mut self, server: ServerId, in_touch: bool) {
        self.change_recovery(|recovery| match in_touch {
            true => drop(recovery.awaited.insert(server)),
            false => drop(recovery.awaited.remove(&server)),
        });
    }

    fn change_recovery(&mut self, change: impl FnOnce(&mut Recovery)) {
        use RecoveryStage::{AdoptingCommitted, AdoptingUnmarked, Complete};
        let Some(recovery) = &mut self.custody.recovery else { return };
        let allowed_healing = recovery.allows_healing();
        change(recovery);
        recovery.awaited.retain(|server| recovery.owing.contains_key(server));
        if recovery.stage == AdoptingCommitted && recovery.has_heard_enough_of(Owes::AllCopies) {
            recovery.stage = AdoptingUnmarked;
        }
        if recovery.stage == AdoptingUnmarked && recovery.has_heard_enough_of(Owes::UnmarkedCopies)
        {
            recovery.stage = Complete;
        }
        self.upheavals += u64::from(recovery.allows_healing() != allowed_healing);
    }

    /// Settles a [`ClaimKind::Inherited`] on an ID that has no record.
    pub(super) fn adopt(
        &mut self,
        id: ChunkId,
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let ClaimKind::Inherited { marked, .. } = kind else { unreachable!("the caller checked") };
        let Some(recovery) = &self.custody.recovery else { return Ok(Outcome::Expired) };
        if marked.is_none() && recovery.stage < RecoveryStage::AdoptingUnmarked {
            return Ok(Outcome::Pending);
        }
        // A record always names three servers. With no incarnation a place counts as lost, and
        // goes to its own server when that reports, or else to a rebuilt copy.
        let likely = [claim.holder.server].into_iter().chain(marked.into_iter().flatten());
        let mut holders: Vec<Holder> = Vec::new();
        for server in likely.chain(self.map().members.keys().copied()) {
            if holders.len() == REPLICAS {
                break;
            } else if holders.iter().all(|holder| holder.server != server) {
                holders.push(Holder { server, incarnation: 0 });
            }
        }
        let Ok(holders) = holders.try_into() else { return Ok(Outcome::Pending) };
        // Only a server that returns late can meet the claims of a new write. That is repeated.
        let overtaken = self.pending.take_id(&id);
        notices.extend(overtaken.iter().map(|claim| tell(claim, Outcome::Expired)));
        let (digest, size) = claim.content;
        let placement = Placement { generation: self.counter_base(), holders };
        let entry = Entry { digest, size, placement, damaged: 0, committed_at: None };
        self.insert(id.clone(), entry, records)?;
        Ok(self.revise(id, entry, claim.holder, kind, records, notices))
    }
}

#[cfg(test)]
mod tests;
