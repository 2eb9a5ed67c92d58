//! The cluster's map: its servers, their multicast groups, and who votes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{
    Addr, CANDIDATES, Founding, Incarnation, Incarnations, Losses, REPLICAS, ServerId, ServerMap,
    VoterCertificate,
};

const LAST_MULTICAST: Ipv4Addr = Ipv4Addr::new(239, 255, 255, 255);
/// Four for each [`GroupId`]. Three are its own, and the fourth ones are a pool for trios.
const GROUP_ADDRESSES: u32 = 4 << u16::BITS;
/// Groups get as many trios as fit in so many addresses. With halves alone, a dead or slow server idles
/// the ports of its partners too.
const ADDRESS_BUDGET: usize = 1000;
/// The ways to split a group into two trios, in the order in which they get addresses. Each has a bit
/// for the places of the trio that has the first member.
const SPLITS: [u16; 10] = [
    0b000_111, 0b011_001, 0b010_101, 0b001_011, 0b100_011, 0b001_101, 0b110_001, 0b010_011,
    0b100_101, 0b101_001,
];

/// Where a server is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Location {
    pub server: ServerId,
    pub rack: u16,
    /// For datagrams and for reads.
    pub addr: Addr,
}

impl Location {
    /// Where the server listens while it votes: the next port.
    pub fn voter_addr(&self) -> Addr {
        Addr::new(*self.addr.ip(), self.addr.port().wrapping_add(1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub location: Location,
    /// Empty until the server first registers.
    pub incarnations: Incarnations,
    /// Away for too long: its copies do not count, and are being rebuilt elsewhere.
    pub fenced: bool,
    /// Being emptied on purpose: its copies count, but it takes no new ones.
    pub draining: bool,
}

impl Member {
    /// A voter's folder is on its server's first disk.
    pub fn could_vote(&self) -> bool {
        self.incarnations.first() != 0 && !self.draining
    }

    pub fn unregistered(location: Location) -> Member {
        Member { location, incarnations: Incarnations::default(), fenced: false, draining: false }
    }

    pub fn takes_writes(&self) -> bool {
        !self.fenced && !self.draining
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

/// Which of a group's members an address reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subgroup {
    All,
    /// Members 0 to 2.
    FirstHalf,
    /// Members 3 to 5.
    SecondHalf,
}

/// Three members of a group, and the address that reaches only them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trio {
    pub addr: Addr,
    pub members: [ServerId; REPLICAS],
}

/// Up to six candidates, in as many racks as the cluster allows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    pub members: Vec<ServerId>,
}

/// A voter's name in the log. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeatId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub id: SeatId,
    pub server: ServerId,
    /// Set while the seat is new and does not vote yet: the incarnation that may start it on an
    /// empty folder.
    pub joining: Option<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Raised by every change. 0 is a map that has not come from the log.
    pub version: u64,
    /// The first multicast address. Each group takes the next four.
    pub multicast: Addr,
    pub members: ServerMap<Member>,
    pub groups: BTreeMap<GroupId, Group>,
    pub seats: Vec<Seat>,
    /// The log whose versions these are. `None` until the node has heard from one.
    pub founding: Option<Founding>,
    /// For every server that the log has seated, but for the founders of a log that `init` made.
    pub voter_certificates: Vec<VoterCertificate>,
    /// Servers without which a successor log has opened, and that have not reported since. The names
    /// that only they know to be retired have been free. This outlasts the log, as every server saves it.
    pub outlived: BTreeSet<ServerId>,
    /// Too few servers remembered the lost log for `members` to be taken as the list of all servers.
    /// A successor's first map says so, because a `recover` that is repeated can no longer tell.
    pub count_is_in_doubt: bool,
    pub losses: Losses,
}

/// What changed between two versions of the map. From version 0, that is everything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    pub since: u64,
    pub version: u64,
    pub members: Vec<Member>,
    /// A group with no members is gone.
    pub groups: Vec<(GroupId, Group)>,
    pub seats: Vec<Seat>,
    pub founding: Option<Founding>,
    /// All of them, or none if they have not changed.
    pub voter_certificates: Vec<VoterCertificate>,
    pub outlived: BTreeSet<ServerId>,
    pub count_is_in_doubt: bool,
    pub losses: Losses,
}

impl ClusterMap {
    /// All that a configuration file knows: servers, and which of them voted at the founding.
    pub fn seed(multicast: Addr, servers: &[Location], voters: &[ServerId]) -> ClusterMap {
        ClusterMap {
            version: 0,
            multicast,
            members: servers.iter().map(|at| (at.server, Member::unregistered(*at))).collect(),
            groups: BTreeMap::new(),
            founding: None,
            voter_certificates: Vec::new(),
            outlived: BTreeSet::new(),
            count_is_in_doubt: false,
            losses: Losses::default(),
            seats: (1..)
                .zip(voters)
                .map(|(id, &server)| Seat { id: SeatId(id), server, joining: None })
                .collect(),
        }
    }

    /// Whether `update` comes from this map's log, or from a successor of that log.
    pub fn is_continued_by(&self, update: &MapUpdate) -> bool {
        update.founding.map_or(self.founding.is_none(), |it| it.continues(self.founding))
    }

    /// Whether `update` is newer and leaves no gap.
    pub fn is_behind(&self, update: &MapUpdate) -> bool {
        match update.founding == self.founding {
            true => update.since <= self.version && update.version > self.version,
            // The versions of two logs cannot be compared.
            false => update.since == 0 && self.is_continued_by(update),
        }
    }

    /// Applies `update` if it is newer and leaves no gap. Returns whether it did.
    ///
    /// It does not ask whose word the update is. [`Trust`](crate::Trust) does.
    pub fn apply(&mut self, update: MapUpdate) -> bool {
        if !self.is_behind(&update) {
            return false;
        }
        if update.since == 0 {
            self.members.clear();
            self.groups.clear();
        }
        self.members.extend(update.members.iter().map(|member| (member.location.server, *member)));
        self.groups.extend(update.groups);
        self.groups.retain(|_, group| !group.members.is_empty());
        if update.since == 0 || !update.voter_certificates.is_empty() {
            self.voter_certificates = update.voter_certificates;
        }
        self.outlived = update.outlived;
        self.count_is_in_doubt = update.count_is_in_doubt;
        self.losses = update.losses;
        self.seats = update.seats;
        self.founding = update.founding;
        self.version = update.version;
        true
    }

    /// The update that brings any older map to this one.
    pub fn whole(&self) -> MapUpdate {
        MapUpdate {
            since: 0,
            version: self.version,
            members: self.members.values().copied().collect(),
            groups: self.groups.iter().map(|(id, group)| (*id, group.clone())).collect(),
            seats: self.seats.clone(),
            founding: self.founding,
            voter_certificates: self.voter_certificates.clone(),
            outlived: self.outlived.clone(),
            count_is_in_doubt: self.count_is_in_doubt,
            losses: self.losses,
        }
    }

    pub fn location(&self, server: ServerId) -> Option<Location> {
        self.members.get(&server).map(|member| member.location)
    }

    pub fn group_addr(&self, group: GroupId, subgroup: Subgroup) -> Addr {
        self.multicast_addr(u32::from(group.0) * 4 + subgroup as u32)
    }

    fn multicast_addr(&self, offset: u32) -> Addr {
        let ip = self.multicast.ip().to_bits().wrapping_add(offset);
        // Past the end of the multicast range they go on from below the first, and so stay distinct.
        let ip = if ip > LAST_MULTICAST.to_bits() { ip - GROUP_ADDRESSES } else { ip };
        Addr::new(Ipv4Addr::from_bits(ip), self.multicast.port())
    }

    /// The trios of a group: its halves, and as far as the addresses last, the others that span as many
    /// racks as three of its members can.
    pub fn trios(&self, id: GroupId) -> Vec<Trio> {
        let Some(Group { members }) = self.groups.get(&id) else { return Vec::new() };
        let racks = |servers: &[ServerId]| {
            BTreeSet::from_iter(servers.iter().map(|&it| self.location(it).map(|at| at.rack))).len()
        };
        let splits = (ADDRESS_BUDGET / self.groups.len()).saturating_sub(1) / 2;
        let has_address = |places: u16| {
            SPLITS.iter().take(splits).any(|&it| it == places || it == places ^ 0b111_111)
        };
        let most_racks = racks(members).min(REPLICAS);
        let trio = |places: u16| {
            let addr = match places {
                0b000_111 => Some(self.group_addr(id, Subgroup::FirstHalf)),
                0b111_000 => Some(self.group_addr(id, Subgroup::SecondHalf)),
                _ if has_address(places) => None,
                _ => return None,
            };
            let chosen = (0..CANDIDATES).zip(members).filter(|(place, _)| places >> place & 1 == 1);
            let members: [ServerId; REPLICAS] =
                Vec::from_iter(chosen.map(|(_, &server)| server)).try_into().ok()?;
            // Groups whose IDs are 1,024 apart share these. A server ignores what is not offered to it.
            let pooled = self.multicast_addr(u32::from(id.0 << CANDIDATES | places) * 4 + 3);
            let addr = addr.or_else(|| (racks(&members) == most_racks).then_some(pooled))?;
            Some(Trio { addr, members })
        };
        (0..1 << members.len().min(CANDIDATES)).filter_map(trio).collect()
    }

    /// The multicast addresses that `server` listens to: each of its groups, its half of it, and its
    /// other trios.
    pub fn joins(&self, server: ServerId) -> Vec<Addr> {
        let mut joins = Vec::new();
        for (&id, group) in &self.groups {
            if let Some(place) = group.members.iter().position(|&member| member == server) {
                let half =
                    if place < REPLICAS { Subgroup::FirstHalf } else { Subgroup::SecondHalf };
                let half = self.group_addr(id, half);
                joins.extend([self.group_addr(id, Subgroup::All), half]);
                let trios = self.trios(id).into_iter().filter(|it| it.members.contains(&server));
                joins.extend(trios.map(|trio| trio.addr).filter(|&addr| addr != half));
            }
        }
        joins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update(since: u64, version: u64, members: &[u16]) -> MapUpdate {
        let group = Group { members: members.iter().copied().map(ServerId).collect() };
        let groups = vec![(GroupId(1), group)];
        let (members, seats, voter_certificates, outlived) = Default::default();
        MapUpdate {
            since,
            version,
            members,
            groups,
            seats,
            founding: None,
            voter_certificates,
            outlived,
            count_is_in_doubt: false,
            losses: Losses::default(),
        }
    }

    #[test]
    fn a_map_gives_way_to_a_successor_and_never_to_another_founding() {
        let mut map = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &[]);
        let first = Founding::first(1);
        let whole = |it, version| MapUpdate { founding: Some(it), ..update(0, version, &[0]) };
        assert!(map.apply(whole(first, 5)));
        assert!(!map.apply(whole(Founding::first(2), 9)));
        assert!(map.apply(whole(Founding { recoveries: 1, ..first }, 2)));
        assert!(!map.apply(whole(first, 9)));
    }

    /// A map in which each group has six consecutive servers.
    fn with_groups(count: u16, racks: u16) -> ClusterMap {
        let addr = "239.1.0.0:7000".parse().unwrap();
        let at = |n| Location { server: ServerId(n), rack: n % racks, addr };
        let mut map = ClusterMap::seed(addr, &Vec::from_iter((0..count + 5).map(at)), &[]);
        let group = |n| (GroupId(n), Group { members: (n..n + 6).map(ServerId).collect() });
        map.groups.extend((0..count).map(group));
        map
    }

    #[test]
    fn a_trios_address_reaches_its_members_alone_and_a_thousand_addresses_suffice() {
        for (groups, racks, trios) in
            [(3, 6, 20), (3, 3, 8), (47, 6, 20), (48, 6, 18), (60, 6, 14), (200, 6, 4), (300, 6, 2)]
        {
            let map = with_groups(groups, racks);
            let mut listeners = BTreeMap::<Addr, Vec<ServerId>>::new();
            for &server in map.members.keys() {
                map.joins(server)
                    .iter()
                    .for_each(|&to| listeners.entry(to).or_default().push(server));
            }
            assert!(listeners.len() <= 1000, "{} addresses", listeners.len());
            for &id in map.groups.keys() {
                assert_eq!(map.trios(id).len(), trios);
                map.trios(id)
                    .iter()
                    .for_each(|trio| assert_eq!(listeners[&trio.addr], trio.members));
            }
        }
    }

    #[test]
    fn updates_apply_in_order_and_without_gaps() {
        let mut map = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &[]);
        assert!(!map.apply(update(1, 2, &[0])));
        assert!(map.apply(update(0, 2, &[0, 1, 2, 3])));
        assert!(!map.apply(update(0, 1, &[9])));
        let joins = ["239.1.0.4:7000".parse().unwrap(), "239.1.0.6:7000".parse().unwrap()];
        assert_eq!(map.joins(ServerId(3))[..2], joins);
        assert!(map.apply(update(2, 3, &[])));
        assert!(map.groups.is_empty());
    }
}
