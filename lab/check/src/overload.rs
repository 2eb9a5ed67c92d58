//! When the history itself shows that the cluster was behind with its work.

use crate::excuse::Cause;
use crate::story::{Span, Timed};
use crate::{Call, History, Host, MILLISECOND, Nanos, Op, Outcome};

/// A call that is still open this long after it was due shows a backlog.
const OVERDUE_AFTER: Nanos = 500 * MILLISECOND;

/// The times in which a call that was to become overdue was waiting. They are in order and disjoint.
pub(crate) struct Overload(Vec<Span>);

impl Overload {
    pub fn new(history: &History) -> Overload {
        // A read that failed is no evidence, or it would excuse itself.
        let is_evidence = |op: &&Op| {
            let answered = matches!(
                op.outcome,
                Outcome::Read(_) | Outcome::Located { .. } | Outcome::NotFound
            );
            (answered || matches!(op.call, Call::Put(_)))
                && op.host != Host::Conductor
                && op.return_ns.saturating_sub(op.due_ns) > OVERDUE_AFTER
        };
        let wait = |op| {
            let op = Timed::new(op, history);
            Span { from: op.due_ns.saturating_sub(op.error), to: op.outer().to }
        };
        let mut spans: Vec<Span> = history.ops.iter().filter(is_evidence).map(wait).collect();
        spans.sort_unstable_by_key(|span| span.from);
        spans.dedup_by(|next, merged| {
            let joins = next.from <= merged.to;
            if joins {
                merged.to = merged.to.max(next.to);
            }
            joins
        });
        Overload(spans)
    }

    pub fn during(&self, span: Span) -> Option<Cause> {
        let first = self.0.get(self.0.partition_point(|backlog| backlog.to < span.from))?;
        first.overlaps(span).then_some(Cause::Overload { from: first.from, until: first.to })
    }
}
