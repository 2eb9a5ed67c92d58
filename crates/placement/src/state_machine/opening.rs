//! What a new log must hear before it is *open*: before it calls an ID `not-found`, lists a run, or
//! takes bytes under an ID that it has no record of.
//!
//! A log that `init` made cannot know that it is the first. Any one server may have the last copy
//! of an earlier log's chunk, and would never register here. So it waits until every server of the
//! cluster file has registered or is declared lost. A successor waits for all too, as
//! [`recovery`](super::recovery) explains.

use std::collections::BTreeSet;

use chunkcast_wire::{
    Addr, ClusterMap, DiskNumber, Founding, Location, REPLICAS, RecoveryStage, ServerId, Wait,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{Command, MapHistory, Records};

/// The rules under which a log was founded. It keeps them, so that its entries replay as they ran.
/// The first two are stored as `false` and `true` were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Edition {
    First,
    /// A successor does not take one server's word for a chunk's bytes.
    CountsWitnesses,
    /// Only an admin gives up a listed server, an empty disk, or the doubt about an unmarked copy.
    PresumesNothing,
    /// A successor withholds the [gaps](super::legacy) in the chains of series.
    WithholdsGaps,
    /// A successor [withholds](super::legacy) each unmarked copy that it has cause to doubt, and frees none.
    WithholdsDoubts,
    /// A successor heeds [earlier losses](super::legacy). It dates no record that it adopts, and counts no
    /// bytes that it withholds.
    RemembersLosses,
    /// A successor [frees no name](super::doubts) unasked. Those of the earlier editions only [replay](super::legacy).
    FreesNoName,
}

/// A log from a release before this rule has none, and applies its entries as that release did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Opening {
    /// In a log that `init` made: the servers of the cluster file that have never registered, and
    /// are not declared lost.
    pub unheard: BTreeSet<ServerId>,
    /// Servers that an admin has declared lost, and that have not registered since.
    pub lost: BTreeSet<ServerId>,
    pub lost_disks: BTreeSet<(ServerId, DiskNumber)>,
    /// The configured disks without which a server that owes its report has last registered,
    /// unless they are declared lost.
    pub missing_disks: BTreeSet<(ServerId, DiskNumber)>,
    /// Where a successor's generations and cursors start.
    pub first_generation: u32,
    pub first_cursor: u64,
    /// Only old logs have these: the voters of the log that a successor replaced.
    pub former_voters: BTreeSet<ServerId>,
}

impl StateMachine {
    /// Whether bytes may be committed under an ID that has no record. Once the log is open, one or two
    /// foreign servers do not prevent it, or a machine from a test installation could stop all ingest.
    pub fn takes_new_ids(&self) -> bool {
        self.recovery_stage() == RecoveryStage::Complete
            && !self.may_not_be_first()
            && !self.is_in_doubt()
    }

    /// Why it calls no ID `not-found`, if it does not. A reason to refuse new IDs comes first.
    pub fn wait(&self) -> Option<Wait> {
        let reasons = [
            (self.history.went_back(), Wait::WentBack),
            (self.is_in_doubt(), Wait::RollCall),
            (self.recovery_stage() != RecoveryStage::Complete, Wait::Recovery),
            (!self.awaited_at_founding().is_empty(), Wait::Founding),
            (!self.custody.foreign.is_empty(), Wait::Foreign),
            (self.history.is_disputed(), Wait::WentBack),
        ];
        reasons.into_iter().find_map(|(holds, wait)| holds.then_some(wait))
    }

    /// The foreign servers whose IDs writers must leave alone. One that has ever registered here is
    /// not among them, so the key of a server in service gives a thief no say in which IDs are free.
    pub fn foreign_since_founding(&self) -> impl Iterator<Item = ServerId> {
        self.opening.iter().flat_map(|it| it.unheard.intersection(&self.custody.foreign)).copied()
    }

    pub(super) fn may_not_be_first(&self) -> bool {
        let absent = |it: &Opening| it.unheard.union(&self.custody.foreign).take(REPLICAS).count();
        let awaits_all = self.edition >= Edition::PresumesNothing;
        let is_shut = |it: &Opening| absent(it) == REPLICAS || awaits_all && !it.unheard.is_empty();
        self.opening.as_ref().is_some_and(is_shut)
    }

    /// The servers of the cluster file that have not been heard from, while they keep the log shut.
    pub(super) fn awaited_at_founding(&self) -> Vec<ServerId> {
        let opening = self.opening.iter().filter(|_| self.may_not_be_first());
        opening.flat_map(|it| it.unheard.difference(&self.custody.foreign)).copied().collect()
    }

    /// What a leader proposes, as one entry, to found the log.
    pub fn commands_to_found(&self, founding: Founding) -> [Command; 2] {
        let servers = self.map().members.values().map(|member| member.location).collect();
        [
            Command::Seed { multicast: self.map().multicast, servers },
            Command::FoundWithAll(founding),
        ]
    }

    fn is_unused(&self) -> bool {
        self.founding().is_none() && self.accounts.is_empty()
    }

    pub(super) fn reseed(&mut self, multicast: Addr, servers: &[Location]) {
        if self.is_unused() {
            let seats = self.map().seats.clone();
            self.map_history = MapHistory::found(ClusterMap {
                seats,
                ..ClusterMap::seed(multicast, servers, &[])
            });
        }
    }

    pub(super) fn found_anew(
        &mut self,
        founding: Founding,
        edition: Edition,
        records: &mut impl Records,
    ) {
        if self.is_unused() {
            let unheard = self.map().members.keys().copied().collect();
            self.opening = Some(Opening { unheard, ..Opening::default() });
            self.edition = edition;
        }
        self.set_founding(founding, records);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryRecords;

    #[test]
    fn founders_whose_files_differed_keep_one_table() {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let founder = |count| {
            let servers = (0..count).map(|it| Location { server: ServerId(it), rack: it, addr });
            let voters = [0, 1, 2].map(ServerId);
            StateMachine::found(ClusterMap::seed(addr, &Vec::from_iter(servers), &voters))
        };
        // A second leader's proposal may be committed too.
        let commands = [7, 6].map(|count| founder(count).commands_to_found(Founding::first(1)));
        let [one, other] = [6, 7].map(|count| {
            let (mut voter, mut records) = (founder(count), MemoryRecords::default());
            for (index, entry) in (1..).zip(commands.clone()) {
                voter.begin_entry(index, 1);
                for command in entry {
                    voter.apply(command, &mut records, &mut Vec::new()).unwrap();
                }
            }
            voter
        });
        assert_eq!(one.awaited_at_founding().len(), 7);
        assert_eq!(one, other);
    }
}
