//! The cluster's map, with enough of its history to send peers only what changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_wire::{
    ClusterMap, Founding, Group, GroupId, Losses, MapUpdate, Member, Seat, SeatId, ServerId,
    VoterCertificate,
};
use serde::{Deserialize, Serialize};

use crate::groups;

/// A peer that has missed more changes than this gets the whole map.
const MAX_REMEMBERED_CHANGES: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Change {
    Member(ServerId),
    Group(GroupId),
    VoterCertificates,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapHistory {
    map: ClusterMap,
    /// Every change after version `remembered_since`, with the version that it made.
    changes: VecDeque<(u64, Change)>,
    remembered_since: u64,
    next_group: u16,
    last_seat: SeatId,
}

impl MapHistory {
    pub(crate) fn found(seed: ClusterMap) -> MapHistory {
        let last_seat = seed.seats.iter().map(|seat| seat.id).max().unwrap_or(SeatId(0));
        let map = ClusterMap { version: 1, ..seed };
        let changes = VecDeque::new();
        let mut map_history =
            MapHistory { map, changes, remembered_since: 1, next_group: 0, last_seat };
        map_history.regroup();
        map_history.changes.clear();
        map_history
    }

    /// As an earlier format saved it. The changes are dropped, so peers get the whole map once.
    pub(crate) fn restore(map: ClusterMap, next_group: u16, last_seat: SeatId) -> MapHistory {
        let remembered_since = map.version;
        MapHistory { map, changes: VecDeque::new(), remembered_since, next_group, last_seat }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// A name that no seat has had.
    pub fn unused_seat(&self) -> SeatId {
        SeatId(self.last_seat.0 + 1)
    }

    /// What a peer with this version lacks, if anything.
    pub fn update_since(&self, since: u64) -> Option<MapUpdate> {
        if since >= self.map.version {
            return None;
        }
        if since < self.remembered_since {
            return Some(self.map.whole());
        }
        let recent = self.changes.iter().rev().take_while(|(version, _)| *version > since);
        let (mut members, mut groups, mut voter_certificates) =
            (Vec::new(), Vec::new(), Vec::new());
        for change in recent.map(|(_, change)| change.clone()).collect::<BTreeSet<_>>() {
            match change {
                Change::Member(server) => members.extend(self.map.members.get(&server)),
                Change::Group(id) => {
                    let gone = Group { members: Vec::new() };
                    groups.push((id, self.map.groups.get(&id).cloned().unwrap_or(gone)));
                }
                Change::VoterCertificates => {
                    voter_certificates.clone_from(&self.map.voter_certificates)
                }
            }
        }
        let (seats, founding) = (self.map.seats.clone(), self.map.founding);
        Some(MapUpdate {
            since,
            version: self.map.version,
            members,
            groups,
            seats,
            founding,
            voter_certificates,
            outlived: self.map.outlived.clone(),
            count_is_in_doubt: self.map.count_is_in_doubt,
            losses: self.map.losses,
        })
    }

    /// Gives the map a new version, whether or not this member has changed.
    pub(crate) fn touch_member(&mut self, server: ServerId) {
        self.map.version += 1;
        self.remember(Change::Member(server));
    }

    pub(crate) fn set_member(&mut self, member: Member) {
        let server = member.location.server;
        let old = self.map.members.insert(server, member);
        if old == Some(member) {
            return;
        }
        self.touch_member(server);
        // A fence leaves the groups alone: five of six members still do, and most servers return.
        let place = |member: Member| (member.location.rack, member.draining);
        if old.map(place) != Some(place(member)) {
            self.regroup();
        }
    }

    /// Voters that were upgraded at different log indexes remember different changes, so all start
    /// afresh here.
    pub(crate) fn set_founding(&mut self, founding: Founding) {
        self.map.founding = Some(founding);
        self.map.version += 1;
        self.changes.clear();
        self.remembered_since = self.map.version;
    }

    /// Format 3 counted a retirement as a change of the map, and replaying its entries must too.
    pub(crate) fn raise_version(&mut self) {
        self.map.version += 1;
    }

    pub(crate) fn set_outlived(&mut self, server: ServerId, is_outlived: bool) {
        let outlived = &mut self.map.outlived;
        let changed = if is_outlived { outlived.insert(server) } else { outlived.remove(&server) };
        self.map.version += u64::from(changed);
    }

    pub(crate) fn set_count_in_doubt(&mut self, doubt: bool) {
        self.map.version += u64::from(self.map.count_is_in_doubt != doubt);
        self.map.count_is_in_doubt = doubt;
    }

    pub(crate) fn add_losses(&mut self, more: Losses) {
        let losses = self.map.losses.and(more);
        self.map.version += u64::from(self.map.losses != losses);
        self.map.losses = losses;
    }

    pub(crate) fn set_seats(&mut self, seats: Vec<Seat>) {
        if seats != self.map.seats {
            self.last_seat = seats.iter().map(|seat| seat.id).fold(self.last_seat, SeatId::max);
            self.map.seats = seats;
            self.map.version += 1;
        }
    }

    /// It takes the place of an earlier one from the same signer, whose key may have been replaced.
    pub(crate) fn add_voter_certificate(&mut self, voter_certificate: VoterCertificate) {
        if !self.map.voter_certificates.contains(&voter_certificate) {
            self.map.voter_certificates.retain(|it| {
                (it.server, it.by) != (voter_certificate.server, voter_certificate.by)
            });
            self.map.voter_certificates.push(voter_certificate);
            self.map.version += 1;
            self.remember(Change::VoterCertificates);
        }
    }

    /// A group never changes under its ID, so peers with different maps cannot disagree about
    /// whom an address reaches.
    fn regroup(&mut self) {
        let serving = self.map.members.values().filter(|member| !member.draining);
        let racks: BTreeMap<_, _> =
            serving.map(|member| (member.location.server, member.location.rack)).collect();
        let plan = groups::plan(&self.map.groups, &racks);
        for group in plan.added {
            while self.map.groups.contains_key(&GroupId(self.next_group)) {
                self.next_group = self.next_group.wrapping_add(1);
            }
            let id = GroupId(self.next_group);
            self.next_group = self.next_group.wrapping_add(1);
            self.map.groups.insert(id, group);
            self.remember(Change::Group(id));
        }
        for id in plan.removed {
            self.map.groups.remove(&id);
            self.remember(Change::Group(id));
        }
    }

    fn remember(&mut self, change: Change) {
        self.changes.push_back((self.map.version, change));
        if self.changes.len() > MAX_REMEMBERED_CHANGES
            && let Some((version, _)) = self.changes.pop_front()
        {
            self.remembered_since = version;
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Location;

    use super::*;

    fn member(server: u16, incarnation: u32) -> Member {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let location = Location { server: ServerId(server), rack: server % 7, addr };
        let incarnations = chunkcast_wire::Incarnations::one(incarnation);
        Member { location, incarnations, fenced: false, draining: false }
    }

    fn founded(servers: u16) -> MapHistory {
        let servers: Vec<_> = (0..servers).map(|server| member(server, 0).location).collect();
        MapHistory::found(ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &servers, &[]))
    }

    #[test]
    fn an_update_brings_any_older_map_up_to_date() {
        let mut map_history = founded(8);
        let mut maps = vec![ClusterMap::seed(map_history.map.multicast, &[], &[])];
        for step in 0..900 {
            maps.push(map_history.map.clone());
            let draining = step % 3 == 0;
            map_history.set_member(Member { draining, ..member(step * 7 % 20, step.into()) });
        }
        assert!(map_history.remembered_since > 1, "some of the history was forgotten");
        for mut map in maps {
            if let Some(update) = map_history.update_since(map.version) {
                assert!(map.apply(update));
            }
            assert_eq!(map, map_history.map);
        }
    }

    #[test]
    fn a_fence_sends_one_member_and_no_group() {
        let mut map_history = founded(600);
        map_history.set_member(Member { fenced: true, ..member(5, 0) });
        let update = map_history.update_since(1).unwrap();
        assert_eq!((update.members.len(), update.groups.len()), (1, 0));
    }
}
