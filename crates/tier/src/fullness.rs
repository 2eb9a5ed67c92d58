//! Judging from a status whether the cluster takes writes, and how much must leave it.

use chunkcast_client::ClusterStatus;
use chunkcast_wire::{REPLICAS, ServerStatus, Space};

fn members(status: &ClusterStatus) -> impl Iterator<Item = &ServerStatus> {
    status.servers.iter().filter(|it| !it.member.draining)
}

fn space_of(server: &ServerStatus) -> Option<Space> {
    server.space.filter(|_| server.up && !server.member.fenced)
}

/// `None` in an outage: the cluster takes no writes, and may only be short of servers.
pub fn is_full(status: &ClusterStatus) -> Option<bool> {
    let is_open = status.leader.is_some() && status.custody.history.awaited.is_empty();
    let are_full = are_full(&Vec::from_iter(members(status).map(space_of)));
    are_full.filter(|_| is_open).map(|it| it || status.log_is_full)
}

fn are_full(servers: &[Option<Space>]) -> Option<bool> {
    let heard = servers.iter().flatten().count();
    let full = servers.iter().flatten().filter(|it| it.is_full()).count();
    if heard - full >= REPLICAS {
        return Some(false);
    }
    (heard >= REPLICAS && servers.len() - full < REPLICAS).then_some(true)
}

/// How many bytes of chunks must go for the cluster to be no fuller than `share`. A server that is
/// away may be an empty one, and counts so until the cluster gives it up.
pub fn bytes_above(status: &ClusterStatus, share: f64) -> u64 {
    let heard = Vec::from_iter(members(status).filter_map(space_of));
    if heard.len() < REPLICAS {
        return 0;
    }
    let empty = Space { free_bytes: heard[0].capacity_bytes, ..heard[0] };
    let counted = members(status).filter(|it| !it.member.fenced);
    excess(counted.map(|it| space_of(it).unwrap_or(empty)), share).max(status.log_is_full.into())
}

/// A write needs room on three servers, so two empty ones among full ones do not help.
fn excess(servers: impl Iterator<Item = Space>, share: f64) -> u64 {
    let above =
        |it: Space| (it.capacity_bytes as f64 * (1.0 - share) - it.free_bytes as f64) as i64;
    let mut above = Vec::from_iter(servers.map(above));
    above.sort_unstable();
    let of_all = above.iter().fold(0, |sum: i64, it| sum.saturating_add(*it)) / REPLICAS as i64;
    of_all.max(above.get(REPLICAS - 1).copied().unwrap_or(0)).max(0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_that_are_away_do_not_make_a_cluster_full() {
        let space = |free_bytes| {
            Some(Space { capacity_bytes: 1 << 40, free_bytes, filling_bytes_per_s: 0 })
        };
        let (free, full) = (space(1 << 40), space(0));
        assert_eq!(are_full(&[free, free, None]), None);
        assert_eq!(are_full(&[None; 7]), None);
        assert_eq!(are_full(&[free, free, full, None]), None);
        assert_eq!(are_full(&[free, free, free, None]), Some(false));
        assert_eq!(are_full(&[free, full, full, None]), Some(true));
    }

    #[test]
    fn a_cluster_is_too_full_as_a_whole_or_if_no_three_servers_have_room() {
        let space = |free_bytes| Space { capacity_bytes: 1000, free_bytes, filling_bytes_per_s: 0 };
        for (free, expected) in [([600; 4], 0), ([200; 4], 400), ([1000, 1000, 100, 0], 400)] {
            assert_eq!(excess(free.into_iter().map(space), 0.5), expected);
        }
    }
}
