use std::collections::BTreeSet;

use super::*;

#[derive(Default)]
struct Cluster {
    racks: BTreeMap<ServerId, u16>,
    groups: BTreeMap<GroupId, Group>,
    next: u16,
}

impl Cluster {
    fn of(racks: impl IntoIterator<Item = u16>) -> Cluster {
        let racks = (0..).map(ServerId).zip(racks).collect();
        let mut cluster = Cluster { racks, ..Cluster::default() };
        cluster.regroup();
        cluster
    }

    fn dealt(servers: u16, racks: u16) -> Cluster {
        Cluster::of((0..servers).map(|server| server % racks))
    }

    /// Returns how many groups are new.
    fn regroup(&mut self) -> usize {
        let Plan { removed, added } = plan(&self.groups, &self.racks);
        self.groups.retain(|id, _| !removed.contains(id));
        for group in &added {
            self.next += 1;
            self.groups.insert(GroupId(self.next), group.clone());
        }
        added.len()
    }

    fn racks_among(&self, members: &[ServerId]) -> usize {
        members.iter().map(|member| self.racks[member]).collect::<BTreeSet<_>>().len()
    }

    /// The least and the most groups in which a server takes one of the first `places`.
    fn loads(&self, places: usize) -> (usize, usize) {
        let mut loads: BTreeMap<_, _> = self.racks.keys().map(|server| (server, 0)).collect();
        for member in self.groups.values().flat_map(|group| group.members.iter().take(places)) {
            *loads.get_mut(member).unwrap() += 1;
        }
        (*loads.values().min().unwrap(), *loads.values().max().unwrap())
    }

    fn assert_well_spread(&self) {
        let racks = self.racks.values().collect::<BTreeSet<_>>().len();
        let shape = (self.racks.len(), racks);
        for Group { members } in self.groups.values() {
            assert_eq!(
                members.iter().collect::<BTreeSet<_>>().len(),
                self.racks.len().min(CANDIDATES)
            );
            if racks >= CANDIDATES {
                assert_eq!(self.racks_among(members), CANDIDATES, "{shape:?}");
            }
            if racks >= REPLICAS && members.len() == CANDIDATES {
                assert!(
                    members.chunks(REPLICAS).all(|half| self.racks_among(half) == REPLICAS),
                    "{shape:?}"
                );
            }
        }
        let (least, most) = self.loads(CANDIDATES);
        assert!(least >= 1 && most <= 5, "{shape:?}: {least} to {most}");
    }
}

#[test]
fn every_shape_is_covered_evenly_and_across_racks() {
    for servers in (3..50).chain([200, 600, 1001]) {
        for racks in [1, 2, 3, 4, 5, 6, 7, 10, 30] {
            let cluster = Cluster::dealt(servers, racks);
            assert_eq!(
                cluster.groups.len(),
                if servers < 6 { 1 } else { usize::from(servers / 2) }
            );
            cluster.assert_well_spread();
        }
    }
    assert!(Cluster::dealt(2, 2).groups.is_empty());
}

#[test]
fn at_full_size_servers_share_groups_and_halves_equally() {
    let cluster = Cluster::dealt(600, 30);
    assert_eq!(cluster.loads(CANDIDATES), (3, 3));
    assert_eq!(cluster.loads(REPLICAS), (1, 2));
}

#[test]
fn one_server_more_or_less_changes_few_groups() {
    for racks in [1, 3, 6, 7, 30] {
        let mut cluster = Cluster::dealt(60, racks);
        for server in 60..200 {
            cluster.racks.insert(ServerId(server), server % racks);
            assert!(cluster.regroup() <= 7, "adding {server} to {racks} racks");
            cluster.assert_well_spread();
        }
        for server in 0..140 {
            cluster.racks.remove(&ServerId(server));
            assert!(cluster.regroup() <= 7, "draining {server} from {racks} racks");
            cluster.assert_well_spread();
        }
        assert_eq!(cluster.regroup(), 0);
    }
}

#[test]
fn a_cluster_grows_from_nothing_and_shrinks_to_nothing() {
    let mut cluster = Cluster::default();
    for server in 0..20 {
        cluster.racks.insert(ServerId(server), server / 3);
        cluster.regroup();
        assert!(server < 2 || cluster.loads(CANDIDATES).0 >= 1);
    }
    while cluster.racks.pop_first().is_some() {
        cluster.regroup();
        assert!(cluster.racks.len() < 3 || cluster.loads(CANDIDATES).0 >= 1);
    }
    assert!(cluster.groups.is_empty());
}

#[test]
fn a_huge_rack_is_used_but_never_holds_a_whole_chunk() {
    let cluster = Cluster::of((0..60).map(|server| if server < 10 { 1 + server % 5 } else { 0 }));
    assert!(cluster.loads(CANDIDATES).0 >= 1);
    assert!(cluster.groups.values().all(|group| cluster.racks_among(&group.members) >= 5));
}
