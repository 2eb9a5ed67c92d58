//! The cluster's space, as `status`, its page and `doctor` show it.

use std::fmt;

use chunkcast_wire::{ClusterStatus, REPLICAS, ServerId, Space};
use indicatif::{DecimalBytes, HumanDuration};
use serde_json::{Value, json};

/// Free space that may go unused is mentioned from this fraction of the capacity on.
const NOTABLE_SHARE: u64 = 100;

/// Sizes are of the disks, so they count each of a chunk's copies.
pub struct ClusterSpace {
    /// Its free bytes are only those that writes are sure to use.
    pub total: Space,
    /// The other free bytes. They lie on the two emptiest servers, and last only while a third has room.
    pub uncertain_bytes: u64,
    pub full: Vec<ServerId>,
    with_room: usize,
}

impl ClusterSpace {
    pub fn new(servers: impl Iterator<Item = (ServerId, Space)>) -> ClusterSpace {
        let servers = Vec::from_iter(servers);
        let full = servers.iter().filter(|(_, space)| space.is_full()).map(|(server, _)| *server);
        let full = Vec::from_iter(full);
        let sum: Space = servers.iter().map(|(_, space)| *space).sum();
        let free_bytes = usable(servers.iter().map(|(_, it)| it.free_bytes).collect());
        ClusterSpace {
            total: Space { free_bytes, ..sum },
            uncertain_bytes: sum.free_bytes - free_bytes,
            with_room: servers.len() - full.len(),
            full,
        }
    }

    /// Of the servers that are up and take new copies.
    pub fn of(status: &ClusterStatus) -> ClusterSpace {
        let serving = status.servers.iter().filter(|it| it.up && it.member.takes_writes());
        ClusterSpace::new(serving.filter_map(|it| Some((it.member.location.server, it.space?))))
    }

    /// Whether full disks leave too few servers for a chunk's copies.
    pub fn is_full(&self) -> bool {
        self.with_room < REPLICAS && !self.full.is_empty()
    }

    /// How much chunks can grow, counting each once.
    pub fn writable_bytes(&self) -> u64 {
        self.total.free_bytes / REPLICAS as u64
    }

    pub fn to_json(&self) -> Value {
        let mut json = space_json(self.total);
        json["writable_bytes"] = self.writable_bytes().into();
        json["uncertain_bytes"] = self.uncertain_bytes.into();
        json["full"] = self.is_full().into();
        json["full_servers"] = self.full.iter().map(ToString::to_string).collect();
        json
    }
}

/// How much of the servers' free space writes are sure to use. Writers choose by load and not by free
/// space, so the two emptiest servers may be left with theirs. Writes go on until all others are full,
/// and the third emptiest takes only one copy of each chunk.
fn usable(mut free_bytes: Vec<u64>) -> u64 {
    free_bytes.sort_unstable();
    free_bytes.truncate(free_bytes.len().saturating_sub(REPLICAS - 1));
    let all_others = free_bytes.iter().fold(0, |sum: u64, free| sum.saturating_add(*free));
    all_others.max(free_bytes.last().map_or(0, |third| third.saturating_mul(REPLICAS as u64)))
}

pub fn space_json(space: Space) -> Value {
    json!({
        "capacity_bytes": space.capacity_bytes,
        "free_bytes": space.free_bytes,
        "full": space.is_full(),
        "seconds_until_full": space.time_left().map(|left| left.as_secs()),
    })
}

impl fmt::Display for ClusterSpace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.with_room == 0 && self.full.is_empty() {
            return f.write_str("unknown");
        }
        let (free, capacity) = (self.total.free_bytes, self.total.capacity_bytes);
        write!(f, "{} free of {}", DecimalBytes(free), DecimalBytes(capacity))?;
        if free > 0 {
            write!(f, ", for {} of chunks", DecimalBytes(self.writable_bytes()))?;
        }
        if self.uncertain_bytes > capacity / NOTABLE_SHARE {
            let uncertain = DecimalBytes(self.uncertain_bytes);
            write!(f, "; {uncertain} more on two servers may go unused")?;
        }
        match self.full.len() {
            0 => {}
            1 => write!(f, "; {} is full", self.full[0])?,
            count => write!(f, "; {count} servers are full")?,
        }
        match self.total.time_left() {
            _ if self.is_full() => write!(f, ", so writes are refused"),
            Some(left) => write!(f, "; {} left at the present rate", HumanDuration(left)),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_that_no_server_has_reported_is_unknown() {
        assert_eq!(ClusterSpace::new([].into_iter()).to_string(), "unknown");
        let full = ClusterSpace::new([(ServerId(0), Space::default())].into_iter());
        assert!(full.to_string().starts_with("0 B free of 0 B; server:0 is full"), "{full}");
    }

    #[test]
    fn space_counts_only_while_three_servers_have_room() {
        for (free, usable_bytes) in [
            (&[][..], 0),
            (&[900, 900], 0),
            (&[900, 0, 0, 900], 0),
            (&[900, 50, 700], 150),
            (&[20, 20, 20, 20, 20, 20, 700, 700], 120),
            (&[20, 20, 700, 700, 700], 2100),
            (&[100; 3], 300),
            (&[100; 12], 1000),
            (&[u64::MAX; 4], u64::MAX),
        ] {
            assert_eq!(usable(free.to_vec()), usable_bytes, "{free:?}");
        }
    }
}
