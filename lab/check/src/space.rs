//! When a cluster of limited disks may have been too full to take writes.

use std::collections::BTreeMap;

use crate::excuse::Cause;
use crate::faults::REPLICAS;
use crate::story::{Span, Story};
use crate::{History, Nanos, Outcome, Room, SECOND};

/// A retired run's space can be written again after this long.
const REUSE_WITHIN: Nanos = 10 * SECOND;
/// A cluster may be full once the chunks' copies take this share of all disks. The rest allows for
/// reserves, indexes, spare copies, and servers that are away.
const USABLE_SHARE: f64 = 0.5;
const BLOCK_BYTES: u64 = 4096;
/// The same for one server, by [`bytes_of_a_copy`]. The rest allows for copies that it was not
/// acknowledged to hold.
const USABLE_SHARE_OF_ONE: f64 = 0.9;
/// A copy's header, padding and entry in the index.
const RECORD_BYTES: f64 = 256.0;
/// Even the smallest store has this many segments.
const SEGMENTS: f64 = 16.0;
/// However large the chunks, a server is not taken for full at much under three quarters of its disk.
const MAX_UNUSED_SHARE: f64 = 0.2;

/// Gathers when each chunk may have begun and ceased to take space.
pub(crate) struct Space {
    /// Of one server.
    disk_bytes: Option<f64>,
    servers: u16,
    changes: Vec<(Nanos, i64)>,
    /// The same for the copies that each server was acknowledged to hold.
    held: BTreeMap<u16, Vec<(Nanos, i64)>>,
}

/// The times in which the cluster, and each server, may have been full, in order.
pub(crate) struct Fullness {
    cluster: Vec<Span>,
    servers: BTreeMap<u16, Vec<Span>>,
}

impl Space {
    pub fn new(history: &History) -> Space {
        Space {
            disk_bytes: history.header.disk_bytes.map(|each| each as f64),
            servers: history.header.servers,
            changes: Vec::new(),
            held: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, story: &Story) {
        let largest = story.ops.iter().filter_map(|op| Some(op.sent()?.size)).max();
        let (Some(disk_bytes), Some(size)) = (self.disk_bytes, largest) else { return };
        let bytes = (u64::from(size) + 1).next_multiple_of(BLOCK_BYTES) as i64;
        let take = |changes: &mut Vec<(Nanos, i64)>, from: Nanos, bytes: i64| {
            changes.push((from, bytes));
            if story.retirement.happened() {
                let freed = story.retirement.done.saturating_add(REUSE_WITHIN);
                changes.push((freed.max(from), -bytes));
            }
        };
        take(&mut self.changes, story.first_sent, bytes * REPLICAS as i64);
        let acks = story.ops.iter().filter(|op| matches!(op.outcome, Outcome::Acked(_)));
        if let Some(ack) = acks.min_by_key(|op| op.return_ns) {
            let bytes = bytes_of_a_copy(size, disk_bytes);
            for &holder in ack.placement().iter().flat_map(|it| &it.holders) {
                take(self.held.entry(holder).or_default(), ack.return_ns, bytes);
            }
        }
    }

    pub fn into_fullness(self) -> Fullness {
        let each = self.disk_bytes.unwrap_or(0.0);
        let of_server =
            |(server, changes)| (server, times_above(each * USABLE_SHARE_OF_ONE, changes));
        Fullness {
            cluster: times_above(each * USABLE_SHARE * f64::from(self.servers), self.changes),
            servers: self.held.into_iter().map(of_server).collect(),
        }
    }
}

/// What a copy takes of its disk. None spans two segments, so about a quarter of one stays unused at
/// the end of each, after smaller ones have filled what they can.
fn bytes_of_a_copy(size: u32, disk_bytes: f64) -> i64 {
    let bytes = f64::from(size) + RECORD_BYTES;
    let unused = SEGMENTS * bytes / 4.0;
    (bytes * (1.0 + (unused / disk_bytes).min(MAX_UNUSED_SHARE))) as i64
}

fn times_above(usable_bytes: f64, mut changes: Vec<(Nanos, i64)>) -> Vec<Span> {
    changes.sort_unstable();
    let (mut used, mut spans) = (0, Vec::<Span>::new());
    for (at, change) in changes {
        used += change;
        let full = used >= usable_bytes as i64;
        match spans.last_mut().filter(|span| span.to == Nanos::MAX) {
            Some(open) if !full => open.to = at,
            None if full => spans.push(Span { from: at, to: Nanos::MAX }),
            _ => {}
        }
    }
    spans
}

impl Fullness {
    /// The estimate counts for nothing if three of the `healthy` servers are known to have had room.
    pub fn during(&self, span: Span, healthy: &[u16], room: &[Room]) -> Option<Cause> {
        let throughout = |it: &&Room| Span { from: it.from_ns, to: it.to_ns }.contains(span);
        let has_room = |server| room.iter().filter(throughout).any(|it| it.server == server);
        let overlap = |times: &[Span]| times.iter().copied().find(|full| full.overlaps(span));
        let without_room = healthy.iter().filter(|&&server| !has_room(server));
        if healthy.len() - without_room.clone().count() >= REPLICAS {
            return None;
        }
        // While many servers are away, the others fill long before the cluster as a whole. That
        // takes two witnesses for each: the record of its room, and the copies that it was given.
        let filled = || {
            let watched = without_room.filter(|&&server| room.iter().any(|it| it.server == server));
            let full = Vec::from_iter(watched.filter_map(|it| overlap(self.servers.get(it)?)));
            let too_few = healthy.len() - full.len() < REPLICAS;
            full.into_iter().max_by_key(|it| it.from).filter(|_| too_few)
        };
        let full = overlap(&self.cluster).or_else(filled)?;
        Some(Cause::FullDisks { from: full.from, until: full.to })
    }
}
