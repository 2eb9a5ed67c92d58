//! When a cluster of limited disks may have been too full to take writes.

use crate::excuse::Cause;
use crate::faults::REPLICAS;
use crate::story::{Span, Story};
use crate::{History, Nanos, Room, SECOND};

/// A retired run's space can be written again after this long.
const REUSE_WITHIN: Nanos = 10 * SECOND;
/// A cluster may be full once the chunks' copies take this share of all disks. The rest allows for
/// reserves, indexes, spare copies, and servers that are away.
const USABLE_SHARE: f64 = 0.5;
const BLOCK_BYTES: u64 = 4096;

/// Gathers when each chunk may have begun and ceased to take space.
pub(crate) struct Space {
    usable_bytes: Option<i64>,
    changes: Vec<(Nanos, i64)>,
}

/// The times in which the cluster may have been full, in order.
pub(crate) struct Fullness(Vec<Span>);

impl Space {
    pub fn new(history: &History) -> Space {
        let usable =
            |each: u64| (each as f64 * f64::from(history.header.servers) * USABLE_SHARE) as i64;
        Space { usable_bytes: history.header.disk_bytes.map(usable), changes: Vec::new() }
    }

    pub fn add(&mut self, story: &Story) {
        let largest = story.ops.iter().filter_map(|op| Some(op.sent()?.size)).max();
        let (Some(_), Some(size)) = (self.usable_bytes, largest) else { return };
        let bytes = (u64::from(size) + 1).next_multiple_of(BLOCK_BYTES) as i64 * REPLICAS as i64;
        self.changes.push((story.first_sent, bytes));
        if story.retirement.happened() {
            let freed = story.retirement.done.saturating_add(REUSE_WITHIN);
            self.changes.push((freed.max(story.first_sent), -bytes));
        }
    }

    pub fn into_fullness(mut self) -> Fullness {
        self.changes.sort_unstable();
        let (mut used, mut spans) = (0, Vec::<Span>::new());
        for (at, change) in self.changes {
            used += change;
            let full = self.usable_bytes.is_some_and(|usable| used >= usable);
            match spans.last_mut().filter(|span| span.to == Nanos::MAX) {
                Some(open) if !full => open.to = at,
                None if full => spans.push(Span { from: at, to: Nanos::MAX }),
                _ => {}
            }
        }
        Fullness(spans)
    }
}

impl Fullness {
    /// The estimate counts for nothing if three of the `healthy` servers are known to have had room.
    pub fn during(&self, span: Span, healthy: &[u16], room: &[Room]) -> Option<Cause> {
        let full = self.0.iter().find(|full| full.overlaps(span))?;
        let throughout = |it: &&Room| Span { from: it.from_ns, to: it.to_ns }.contains(span);
        let with_room = room.iter().filter(throughout).filter(|it| healthy.contains(&it.server));
        (with_room.count() < REPLICAS)
            .then_some(Cause::FullDisks { from: full.from, until: full.to })
    }
}
