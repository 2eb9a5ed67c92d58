//! What a minority must refuse, and what a holder must serve even there.

use crate::faults::{Blow, Faults};
use crate::story::{Span, Story, Timed};
use crate::{Call, FaultKind, Findings, Host, Nanos, Outcome, Rule, SECOND};

const REFUSE_WITHIN: Nanos = 2 * SECOND;

pub(crate) fn check(story: &Story, faults: &Faults, found: &mut Findings) {
    let acks = story.ops.iter().filter(|op| matches!(op.outcome, Outcome::Acked(_)));
    let first_ack = acks.min_by_key(|op| op.outer().to);
    for op in &story.ops {
        for cut in faults.cutting_off(op.host) {
            if let Some(rule) = minority_breach(op, cut, story, faults) {
                found.add(rule, story.id, || format!("{} on the minority's side", op.op));
            }
        }
        // A frame's holder does not suffice, as only its whole chain shows which pack has decided it.
        // With a majority in reach, the rule that refusals need a cause demands an answer all the same.
        if story.is_frame() || !matches!(op.outcome, Outcome::Unavailable | Outcome::NoMajority) {
            continue;
        }
        let ack = first_ack.filter(|ack| op.call == Call::Get && ack.outer().to < op.outer().from);
        if let Some(holder) = ack.and_then(|ack| holder_in_reach(op, ack, story, faults)) {
            let detail = || format!("{}, with server:{holder} in reach", op.op);
            found.add(Rule::HolderServes, story.id, detail);
        }
    }
}

fn minority_breach(op: &Timed, cut: &Blow, story: &Story, faults: &Faults) -> Option<Rule> {
    let held = cut.held();
    let noticed = held.from.saturating_add(REFUSE_WITHIN);
    if held.contains(op.outer()) {
        // The majority may have decided an earlier write of these bytes just before the cut.
        let decided_before = || {
            let mut earlier = story.ops.iter().filter(|other| other.outer().from <= held.from);
            op.inner().to <= noticed && earlier.any(|other| other.sent() == op.sent())
        };
        match op.outcome {
            Outcome::Acked(_) if decided_before() => {}
            Outcome::Acked(_) | Outcome::NotFound | Outcome::Located { confirmed: true, .. } => {
                return Some(Rule::MinorityDecidesNothing);
            }
            Outcome::Unavailable | Outcome::Busy
                if op.sent().is_some() && op.outer().from > noticed =>
            {
                return Some(Rule::MinorityRefuses);
            }
            _ => {}
        }
    }
    let deadline = op.inner().from.saturating_add(REFUSE_WITHIN).max(noticed);
    let late = op.sent().is_some() && deadline < op.inner().to.min(held.to);
    let frozen = |blow: &Blow| {
        blow.aims_at(op.host) && (blow.fault.kind.stops() || blow.fault.kind == FaultKind::Pause)
    };
    (late && !faults.felt(op.outer()).any(frozen)).then_some(Rule::MinorityRefuses)
}

/// A holder of the acknowledgement that surely has its copy still, and that nothing kept from the
/// reader.
fn holder_in_reach(read: &Timed, ack: &Timed, story: &Story, faults: &Faults) -> Option<u16> {
    let since_ack = Span { from: ack.outer().from, to: read.outer().to };
    // A retired chunk leaves no record for the audit, so only a later call could show where it went.
    let mut later = story.ops.iter().filter(|op| op.outer().from > read.outer().to);
    let end_is_unknown = story.retirement.happened() && later.all(|op| op.placement().is_none());
    // A copy that a drain moved away may have been moved back since.
    let seen = || story.placements.iter().map(|it| it.generation);
    let has_unseen_move = (ack.placement()?.generation.saturating_add(1)
        ..seen().max().unwrap_or(0))
        .any(|generation| seen().all(|it| it != generation));
    ack.placement()?.holders.iter().copied().find(|&number| {
        let holder = Host::Server(number);
        let hides = |blow: &Blow| match blow.fault.kind {
            FaultKind::Partition => blow.aims_at(holder) != blow.aims_at(read.host),
            FaultKind::DiskFull | FaultKind::BitRot => false,
            _ => blow.aims_at(holder) || blow.aims_at(read.host),
        };
        let replaced = story.placements.iter().any(|later| {
            ack.placement().is_some_and(|acked| later.generation > acked.generation)
                && !later.holders.contains(&number)
        });
        let released = faults.felt(since_ack).any(|blow| {
            let may_have_moved =
                (end_is_unknown || has_unseen_move) && blow.fault.drained.contains(&holder);
            (replaced || may_have_moved) && may_release(blow, holder, read, faults)
        }) || replaced
            && a_retry_may_have_replaced(holder, ack, read, story, faults);
        !released
            && !was_lost_after_leaving(number, read, story, faults)
            && read.outer().to < story.retirement.asked
            && !faults.felt(read.outer()).any(hides)
            && !faults.harmed(number, story, read.outer().to)
            && !faults.felt(since_ack).any(|blow| may_have_freed(blow, holder, read, faults))
    })
}

/// Copies move with no fault too, to spread over racks and new servers. Such a move surely came
/// before the read if the chunk's last three holders had all lost their copies by then.
fn was_lost_after_leaving(holder: u16, read: &Timed, story: &Story, faults: &Faults) -> bool {
    let had_lost_it = |&it: &u16| {
        it != holder
            && faults.audited.contains(&it)
            && faults.last_harmed_by(it, story, read.outer().to)
    };
    story.copies.iter().all(|copy| !copy.good)
        && story.records.iter().any(|record| record.placement.holders.iter().all(had_lost_it))
}

/// The copies of a drained server or a failed disk, and even those that an old disk kept, are rebuilt elsewhere. It
/// frees them afterwards, but only on the word of a majority.
fn may_release(blow: &Blow, holder: Host, read: &Timed, faults: &Faults) -> bool {
    let rolled_back = blow.fault.kind == FaultKind::Rollback && blow.aims_at(holder);
    // A draining server frees each copy as soon as it has moved. An old disk must be running again.
    let from = if rolled_back { blow.held().to } else { blow.fault.start_ns };
    let afterwards = Span { from, to: read.outer().to };
    (rolled_back || blow.fault.drained.contains(&holder) || blow.fault.failing.contains(&holder))
        && afterwards.from <= afterwards.to
        && !faults.cutting_off(holder).any(|cut| cut.held().contains(afterwards))
}

/// A retry replaces a holder that a fault keeps from answering it. That holder frees its copy
/// afterwards, but only on the word of a majority. A put of other bytes replaces nobody.
fn a_retry_may_have_replaced(
    holder: Host,
    ack: &Timed,
    read: &Timed,
    story: &Story,
    faults: &Faults,
) -> bool {
    let puts = story.ops.iter().filter(|op| op.call == ack.call);
    puts.filter(|put| put.outer().from <= read.outer().to).any(|put| {
        let afterwards = Span { from: put.outer().from, to: read.outer().to };
        put.placement().is_none_or(|it| !it.holders.iter().any(|&at| Host::Server(at) == holder))
            && faults.felt(put.outer()).any(|blow| blow.disturbs(holder) || blow.disturbs(put.host))
            && !faults.cutting_off(holder).any(|cut| cut.held().contains(afterwards))
    })
}

/// A server that stays away has its copies rebuilt elsewhere, and frees them once it is back.
fn may_have_freed(blow: &Blow, holder: Host, read: &Timed, faults: &Faults) -> bool {
    let is_back = blow.held().to <= read.outer().to || !blow.is_partition();
    blow.disturbs(holder) && is_back && faults.may_fence(blow)
}
