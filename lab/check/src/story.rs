//! All that a history says about one ID.

use std::ops::Deref;

use crate::retirement::{Retirement, Retirements};
use crate::{Call, Content, DiskCopy, History, Nanos, Op, Outcome, Placement, Record, Unsynced};

/// A stretch of the conductor's time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub from: Nanos,
    pub to: Nanos,
}

impl Span {
    pub fn overlaps(self, other: Span) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    pub fn contains(self, inner: Span) -> bool {
        self.from <= inner.from && inner.to <= self.to
    }
}

/// An operation, with what its host's clock leaves in doubt.
#[derive(Clone, Copy)]
pub(crate) struct Timed<'a> {
    pub op: &'a Op,
    pub error: Nanos,
}

impl Deref for Timed<'_> {
    type Target = Op;

    fn deref(&self) -> &Op {
        self.op
    }
}

impl<'a> Timed<'a> {
    pub fn new(op: &'a Op, history: &History) -> Timed<'a> {
        Timed { op, error: history.clock_error_ns.get(&op.host).copied().unwrap_or(0) }
    }

    /// It surely happened within this.
    pub fn outer(&self) -> Span {
        let from = self.invoke_ns.saturating_sub(self.error);
        Span { from, to: self.return_ns.saturating_add(self.error) }
    }

    /// It was surely open during this, which may be empty.
    pub fn inner(&self) -> Span {
        let from = self.invoke_ns.saturating_add(self.error);
        Span { from, to: self.return_ns.saturating_sub(self.error) }
    }

    /// The bytes that it handed to a client, which may therefore be committed.
    pub fn sent(&self) -> Option<Content> {
        match self.call {
            Call::Put(content) if self.outcome != Outcome::Unsent => Some(content),
            _ => None,
        }
    }

    /// The content that its answer says is committed.
    pub fn witnessed(&self) -> Option<Content> {
        match self.outcome {
            Outcome::Acked(_) => self.sent(),
            Outcome::Read(content) | Outcome::Located { content, .. } => Some(content),
            _ => None,
        }
    }

    pub fn placement(&self) -> Option<&'a Placement> {
        match &self.op.outcome {
            Outcome::Acked(placement) | Outcome::Located { placement, .. } => Some(placement),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Story<'a> {
    pub id: &'a str,
    pub ops: Vec<Timed<'a>>,
    pub records: Vec<&'a Record>,
    pub copies: Vec<&'a DiskCopy>,
    pub unsynced: Vec<&'a Unsynced>,
    /// Every distinct placement that anybody saw, oldest first.
    pub placements: Vec<&'a Placement>,
    /// No copy is older than this.
    pub first_sent: Nanos,
    pub retirement: Retirement,
    runs_are_series: bool,
}

impl Story<'_> {
    pub fn is_frame(&self) -> bool {
        self.runs_are_series && crate::frame_of(self.id).is_some()
    }

    pub fn holds_series(&self) -> bool {
        self.runs_are_series && crate::holds_series(self.id)
    }
}

enum Item<'a> {
    Op(&'a Op),
    Record(&'a Record),
    Copy(&'a DiskCopy),
    Unsynced(&'a Unsynced),
}

pub(crate) fn for_each<'a>(
    history: &'a History,
    retirements: &Retirements,
    mut judge: impl FnMut(&Story<'a>),
) {
    let mut items: Vec<(&str, Item)> =
        history.ops.iter().map(|op| (&*op.id, Item::Op(op))).collect();
    items.extend(history.unsynced.iter().map(|seen| (&*seen.id, Item::Unsynced(seen))));
    if let Some(audit) = &history.audit {
        items.extend(audit.records.iter().map(|record| (&*record.id, Item::Record(record))));
        items.extend(audit.copies.iter().map(|copy| (&*copy.id, Item::Copy(copy))));
    }
    items.sort_by_key(|&(id, _)| id);
    for of_id in items.chunk_by(|a, b| a.0 == b.0) {
        let mut story = Story { id: of_id[0].0, ..Story::default() };
        for (_, item) in of_id {
            match *item {
                Item::Op(op) => story.ops.push(Timed::new(op, history)),
                Item::Record(record) => story.records.push(record),
                Item::Copy(copy) => story.copies.push(copy),
                Item::Unsynced(seen) => story.unsynced.push(seen),
            }
        }
        story.placements.extend(story.ops.iter().filter_map(Timed::placement));
        story.placements.extend(story.records.iter().map(|record| &record.placement));
        story.placements.sort_by_key(|placement| (placement.generation, &placement.holders));
        story.placements.dedup();
        let puts = story.ops.iter().filter(|op| op.sent().is_some());
        story.first_sent = puts.map(|op| op.outer().from).min().unwrap_or(0);
        story.retirement = retirements.of(story.id);
        story.runs_are_series = history.header.series.is_some();
        judge(&story);
    }
}
