//! Which three servers may hold a chunk together, so that a roll call can do without the others.
//!
//! The holders of an acknowledged chunk know of its commit. If the silent servers include no
//! *copyset*, one holder of every lost commit has answered. So the log makes placements only on
//! copysets, and keeps those as few as its writers and its healing allow.
//!
//! A change of the copysets could be lost like any commit. So it is first only proposed, and takes
//! effect once its position is saved by servers that a roll call would not have done without. A
//! retirement has no holders, and is acknowledged only once such servers have saved its position.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{CANDIDATES, ClusterMap, GroupId, LogPosition, REPLICAS, ServerId, ServerMap};
use serde::{Deserialize, Serialize};

use super::{StateMachine, VOTERS_TO_OPEN};
use crate::account::Account;

/// With fewer, most sets of three share a group, and there is little to gain.
const MIN_SERVERS: usize = 2 * CANDIDATES;
/// Beyond so many changes between two of the leader's ticks, a roll call takes any three for a copyset.
const MAX_FORMER: usize = 8;

/// What the map said of the registered servers. A later map may be lost with the log's end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Layout {
    servers: ServerMap<Place>,
    voters: BTreeSet<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Place {
    rack: u16,
    groups: Vec<GroupId>,
}

/// What makes three servers a copyset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Shape {
    shares_a_group: bool,
    min_racks: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Family {
    layout: Layout,
    shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Proposal {
    family: Family,
    index: u64,
    saved_by: BTreeSet<ServerId>,
    has_deferred_claims: bool,
    /// How many the log had when this was proposed.
    retirements: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Copysets {
    /// `None` allows any three servers.
    current: Option<Family>,
    proposal: Option<Proposal>,
    /// What placements have needed since the last narrowing.
    needed: Shape,
    /// How many changes have taken effect for which claims were deferred.
    widenings: u64,
    /// What was current or proposed until these entries. A backup may end in entries that were never
    /// committed, and the history that went on without them still goes by these.
    former: Vec<(u64, Option<Family>)>,
    /// How many retirements the log has, and how many of them enough servers have saved.
    retirements: u64,
    witnessed_retirements: u64,
    /// The servers that have come to this roll call with empty or old stores.
    pub(super) forgetful: BTreeSet<ServerId>,
}

impl Default for Copysets {
    fn default() -> Copysets {
        Copysets {
            current: None,
            proposal: None,
            needed: Shape::NARROWEST,
            widenings: 0,
            former: Vec::new(),
            retirements: 0,
            witnessed_retirements: 0,
            forgetful: BTreeSet::new(),
        }
    }
}

impl Shape {
    const NARROWEST: Shape = Shape { shares_a_group: true, min_racks: REPLICAS };

    fn or(self, other: Shape) -> Shape {
        Shape {
            shares_a_group: self.shares_a_group && other.shares_a_group,
            min_racks: self.min_racks.min(other.min_racks),
        }
    }
}

impl Layout {
    fn of(map: &ClusterMap, accounts: &ServerMap<Account>) -> Layout {
        let registered = map.members.iter().filter(|(server, _)| accounts.contains_key(server));
        let mut servers: ServerMap<_> = registered
            .map(|(&server, it)| (server, Place { rack: it.location.rack, groups: Vec::new() }))
            .collect();
        for (&id, group) in &map.groups {
            for &member in &group.members {
                servers.get_mut(&member).into_iter().for_each(|place| place.groups.push(id));
            }
        }
        let voters = map.seats.iter().filter(|seat| seat.joining.is_none());
        Layout { servers, voters: voters.map(|seat| seat.server).collect() }
    }

    /// Three servers that are at least half of a rack stand for its voters, since a voter can outlive
    /// its server's store.
    fn voters_among(&self, servers: &BTreeSet<ServerId>) -> usize {
        let fill_rack_of = |place: &Place| {
            let rack = self.servers.iter().filter(|(_, it)| it.rack == place.rack);
            let present = rack.clone().filter(|(server, _)| servers.contains(server)).count();
            present >= REPLICAS && 2 * present >= rack.count()
        };
        let counts = |voter: &&ServerId| {
            servers.contains(voter) || self.servers.get(voter).is_some_and(fill_rack_of)
        };
        self.voters.iter().filter(counts).count()
    }

    fn shape_of(&self, [a, b, c]: &[ServerId; REPLICAS]) -> Option<Shape> {
        let (a, b, c) = (self.servers.get(a)?, self.servers.get(b)?, self.servers.get(c)?);
        let is_shared = |group| b.groups.contains(group) && c.groups.contains(group);
        let other_racks = [b.rack != a.rack, c.rack != a.rack && c.rack != b.rack];
        Some(Shape {
            shares_a_group: a.groups.iter().any(is_shared),
            min_racks: 1 + other_racks.into_iter().filter(|&it| it).count(),
        })
    }
}

impl Family {
    fn allows(&self, holders: &[ServerId; REPLICAS]) -> bool {
        self.layout.shape_of(holders).is_some_and(|it| self.shape.or(it) == self.shape)
    }

    /// Whether these include a copyset, or stand for three voters. Those count
    /// so that any side of a partition that has a leader can change the copysets.
    fn is_quorum(&self, servers: &BTreeSet<ServerId>) -> bool {
        let places = &self.layout.servers;
        let mut racks = BTreeMap::<Option<GroupId>, Vec<u16>>::new();
        for place in servers.iter().filter_map(|server| places.get(server)) {
            let mut count_in = |group| racks.entry(group).or_default().push(place.rack);
            match self.shape.shares_a_group {
                true => place.groups.iter().copied().map(Some).for_each(count_in),
                false => count_in(None),
            }
        }
        let has_copyset = |racks: &Vec<u16>| {
            racks.len() >= REPLICAS && BTreeSet::from_iter(racks).len() >= self.shape.min_racks
        };
        racks.values().any(has_copyset) || self.layout.voters_among(servers) >= REPLICAS
    }
}

/// With no family, any three servers are a copyset.
fn is_quorum(family: &Option<Family>, servers: &BTreeSet<ServerId>) -> bool {
    family.as_ref().map_or(servers.len() >= REPLICAS, |it| it.is_quorum(servers))
}

impl Copysets {
    /// Whether a history that went on from here could have acknowledged a chunk with only these
    /// servers knowing that it went on.
    pub(super) fn could_hide_a_commit(&self, servers: &BTreeSet<ServerId>) -> bool {
        is_quorum(&self.current, servers)
            || self.proposal.iter().any(|it| it.family.is_quorum(servers))
            || self.former.iter().any(|(_, family)| is_quorum(family, servers))
    }

    pub(super) fn are_kept(&self) -> bool {
        self.current.is_some()
    }

    /// Whether a record may name these now. If not, the claim is to be called pending.
    pub(super) fn admit_holders(
        &mut self,
        index: u64,
        holders: [ServerId; REPLICAS],
        map: &ClusterMap,
        accounts: &ServerMap<Account>,
    ) -> bool {
        self.admit(index, &holders, || {
            // A successor's record can have vacant places. No write is acknowledged with one.
            holders.iter().all(|it| accounts.contains_key(it)).then(|| Layout::of(map, accounts))
        })
    }

    fn newest(&self) -> Option<&Family> {
        self.proposal.as_ref().map(|it| &it.family).or(self.current.as_ref())
    }

    /// Whether these may hold a chunk now. If not, it proposes that they may.
    fn admit(
        &mut self,
        index: u64,
        holders: &[ServerId; REPLICAS],
        layout: impl FnOnce() -> Option<Layout>,
    ) -> bool {
        let Some(newest) = self.newest() else { return true };
        let (shape, needed) = (newest.shape, newest.layout.shape_of(holders));
        if let Some(needed) = needed.filter(|&it| shape.or(it) == shape) {
            self.needed = self.needed.or(needed);
        } else {
            let Some(layout) = layout() else { return true };
            self.needed = layout.shape_of(holders).into_iter().fold(self.needed, Shape::or);
            self.propose(index, Family { layout, shape: shape.or(self.needed) });
        }
        let Some(proposal) = &mut self.proposal else { return true };
        let is_allowed = self.current.as_ref().is_none_or(|it| it.allows(holders));
        proposal.has_deferred_claims |= !is_allowed;
        is_allowed
    }

    fn renew(&mut self, index: u64, layout: Layout, narrow: bool) {
        let shape = match self.newest() {
            Some(newest) if !narrow || self.proposal.is_some() => newest.shape,
            _ => std::mem::replace(&mut self.needed, Shape::NARROWEST),
        };
        let racks = BTreeSet::from_iter(layout.servers.values().map(|it| it.rack)).len();
        let family =
            Family { layout, shape: Shape { min_racks: shape.min_racks.min(racks), ..shape } };
        if self.newest() != Some(&family) {
            self.propose(index, family);
        }
    }

    fn propose(&mut self, index: u64, family: Family) {
        let has_deferred_claims = self.proposal.as_ref().is_some_and(|it| it.has_deferred_claims);
        let (saved_by, retirements) = (BTreeSet::new(), self.retirements);
        let proposal = Proposal { family, index, saved_by, has_deferred_claims, retirements };
        if let Some(replaced) = self.proposal.replace(proposal) {
            self.remember(index, Some(replaced.family));
        }
    }

    fn remember(&mut self, index: u64, family: Option<Family>) {
        if family != self.current {
            self.former.push((index, family));
        }
        if self.former.len() > MAX_FORMER {
            self.former = vec![(index, None)];
        }
    }

    fn forget(&mut self, through: u64) {
        self.former.retain(|(until, _)| *until > through);
    }

    /// Proposing the present copysets again has the servers save the position.
    fn witness(&mut self, index: u64, retirements: u64) {
        self.retirements = retirements;
        match &self.current {
            None => self.witnessed_retirements = retirements,
            Some(family) if self.witnessed_retirements < retirements && self.proposal.is_none() => {
                self.propose(index, family.clone())
            }
            Some(_) => {}
        }
    }

    fn on_saved(&mut self, index: u64, server: ServerId, saved: u64) {
        let Some(mut proposal) = self.proposal.take_if(|it| saved >= it.index) else { return };
        proposal.saved_by.insert(server);
        if is_quorum(&self.current, &proposal.saved_by) {
            self.adopt(index, proposal);
        } else {
            self.proposal = Some(proposal);
        }
    }

    fn adopt(&mut self, index: u64, proposal: Proposal) {
        let replaced = self.current.replace(proposal.family);
        self.remember(index, replaced);
        self.witnessed_retirements = self.witnessed_retirements.max(proposal.retirements);
        self.widenings += u64::from(proposal.has_deferred_claims);
    }
}

impl StateMachine {
    /// Whether [`Command::RenewCopysets`](crate::Command::RenewCopysets) would be heeded.
    pub fn keeps_copysets(&self) -> bool {
        let voters = self.map().seats.iter().filter(|seat| seat.joining.is_none());
        self.accounts.len() >= MIN_SERVERS
            && voters.count() >= VOTERS_TO_OPEN
            && self.takes_new_ids()
    }

    /// Whether a roll call would wait for any three servers, although the log could keep copysets.
    pub fn lacks_copysets(&self) -> bool {
        let Copysets { current, former, .. } = &self.copysets;
        (current.is_none() || former.iter().any(|(_, it)| it.is_none())) && self.keeps_copysets()
    }

    pub fn has_wide_copysets(&self) -> bool {
        self.copysets.newest().is_none_or(|it| it.shape != Shape::NARROWEST)
    }

    /// The entry whose position servers must save before the copysets change.
    pub fn index_to_save(&self) -> Option<u64> {
        self.copysets.proposal.as_ref().filter(|_| !self.is_in_doubt()).map(|it| it.index)
    }

    /// When this rises, claims that were called pending but not counted should be made again.
    pub fn widenings(&self) -> u64 {
        self.copysets.widenings + self.catalogue.repeats
    }

    /// Whether [`Command::ForgetCopysets`](crate::Command::ForgetCopysets) would be heeded.
    pub fn has_former_copysets(&self) -> bool {
        !self.copysets.former.is_empty() && !self.is_in_doubt()
    }

    /// How many retirements may be acknowledged, since a roll call would notice their loss.
    pub fn witnessed_retirements(&self) -> u64 {
        match self.copysets.are_kept() {
            true => self.copysets.witnessed_retirements,
            false => self.retirements(),
        }
    }

    pub(super) fn witness_retirements(&mut self) {
        self.copysets.witness(self.index, self.retirements());
    }

    pub(super) fn forget_copysets(&mut self, through: u64) {
        if self.has_former_copysets() {
            self.copysets.forget(through);
        }
    }

    pub(super) fn renew_copysets(&mut self, narrow: bool) {
        if self.keeps_copysets() {
            let layout = Layout::of(self.map(), &self.accounts);
            self.copysets.renew(self.index, layout, narrow);
        }
    }

    /// Whether [`Command::WaiveCopysetQuorum`](crate::Command::WaiveCopysetQuorum) would be heeded.
    pub fn can_waive_copyset_quorum(&self) -> bool {
        let proposal = self.copysets.proposal.as_ref();
        proposal.is_some_and(|it| is_quorum(&None, &it.saved_by)) && !self.is_in_doubt()
    }

    pub(super) fn waive_copyset_quorum(&mut self) {
        if self.can_waive_copyset_quorum()
            && let Some(proposal) = self.copysets.proposal.take()
        {
            self.copysets.adopt(self.index, proposal);
        }
    }

    /// A roll call goes by the copysets that it found, so they stay until it is over.
    pub(super) fn on_saved(&mut self, server: ServerId, position: LogPosition) {
        if Some(position.founding) == self.founding()
            && self.has_position(Some(position))
            && !self.is_in_doubt()
        {
            self.copysets.on_saved(self.index, server, position.index);
        }
    }
}

#[cfg(test)]
mod model;
