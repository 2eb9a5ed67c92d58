//! The cluster's space, as `status`, its page and `doctor` show it.

use std::fmt;

use chunkcast_wire::{ClusterStatus, REPLICAS, ServerId, Space};
use indicatif::{DecimalBytes, HumanDuration};
use serde_json::{Value, json};

/// Sizes are of the disks, so they count each of a chunk's copies.
pub struct ClusterSpace {
    pub total: Space,
    pub full: Vec<ServerId>,
    with_room: usize,
}

impl ClusterSpace {
    pub fn new(servers: impl Iterator<Item = (ServerId, Space)>) -> ClusterSpace {
        let servers = Vec::from_iter(servers);
        let full = servers.iter().filter(|(_, space)| space.is_full()).map(|(server, _)| *server);
        let full = Vec::from_iter(full);
        let total = servers.iter().map(|(_, space)| *space).sum();
        ClusterSpace { total, with_room: servers.len() - full.len(), full }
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

    pub fn to_json(&self) -> Value {
        let mut json = space_json(self.total);
        json["full"] = self.is_full().into();
        json["full_servers"] = self.full.iter().map(ToString::to_string).collect();
        json
    }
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
        let (free, capacity) = (self.total.free_bytes, self.total.capacity_bytes);
        write!(f, "{} free of {}", DecimalBytes(free), DecimalBytes(capacity))?;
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
