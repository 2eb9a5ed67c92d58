//! Who must answer and who must refuse, given the faults.

use crate::faults::{Blow, Faults, REPLICAS};
use crate::story::{Span, Story, Timed};
use crate::{Call, FaultKind, Findings, History, Host, Nanos, Outcome, Rule, SECOND};

const REFUSE_WITHIN: Nanos = 2 * SECOND;
/// How long a server may take to report back once its fault is undone.
const RETURN_WITHIN: Nanos = SECOND;

pub(crate) fn check(story: &Story, history: &History, faults: &Faults, found: &mut Findings) {
    let acks = story.ops.iter().filter(|op| matches!(op.outcome, Outcome::Acked(_)));
    let first_ack = acks.min_by_key(|op| op.outer().to);
    for op in &story.ops {
        for cut in faults.cutting_off(op.host) {
            if let Some(rule) = minority_breach(op, cut, story, faults) {
                found.add(rule, story.id, || format!("{} on the minority's side", op.op));
            }
        }
        let is_put = matches!(op.call, Call::Put(_));
        if op.outcome != Outcome::Unavailable && (is_put || op.outcome != Outcome::NoMajority) {
            continue;
        }
        let ack = first_ack.filter(|ack| op.call == Call::Get && ack.outer().to < op.outer().from);
        if let Some(holder) = ack.and_then(|ack| holder_in_reach(op, ack, story, faults)) {
            let detail = || format!("{}, with server:{holder} in reach", op.op);
            found.add(Rule::HolderServes, story.id, detail);
        } else if !is_excused(op, story, history, faults) {
            found.add(Rule::UnavailableHasCause, story.id, || op.to_string());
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

/// A holder that was connected at the acknowledgement, surely has its copy still, and that nothing
/// kept from the reader.
fn holder_in_reach(read: &Timed, ack: &Timed, story: &Story, faults: &Faults) -> Option<u16> {
    let since_ack = Span { from: ack.outer().from, to: read.outer().to };
    ack.placement()?.holders.iter().copied().find(|&number| {
        let holder = Host::Server(number);
        let disconnects = |blow: &Blow| {
            blow.disturbs(holder) || blow.disturbs(ack.host) || blow.disturbs_a_voter()
        };
        let hides = |blow: &Blow| match blow.fault.kind {
            FaultKind::Partition => blow.aims_at(holder) != blow.aims_at(read.host),
            FaultKind::DiskFull | FaultKind::BitRot => false,
            _ => blow.aims_at(holder) || blow.aims_at(read.host),
        };
        let replaced = story.placements.iter().any(|later| {
            ack.placement().is_some_and(|acked| later.generation > acked.generation)
                && !later.holders.contains(&number)
        });
        let released =
            replaced && faults.felt(since_ack).any(|blow| may_release(blow, holder, read, faults));
        !released
            && read.outer().to < story.retirement.asked
            && !faults.felt(ack.outer()).any(disconnects)
            && !faults.felt(read.outer()).any(hides)
            && !faults.harmed(number, story, read.outer().to)
            && !faults.felt(since_ack).any(|blow| may_have_freed(blow, holder, read, faults))
    })
}

/// The copies of a drained server, and even those that an old disk kept, are rebuilt elsewhere. It
/// frees them afterwards, but only on the word of a majority.
fn may_release(blow: &Blow, holder: Host, read: &Timed, faults: &Faults) -> bool {
    let rolled_back = blow.fault.kind == FaultKind::Rollback && blow.aims_at(holder);
    let afterwards = Span { from: blow.held().to, to: read.outer().to };
    (rolled_back || blow.fault.drained.contains(&holder))
        && afterwards.from <= afterwards.to
        && !faults.cutting_off(holder).any(|cut| cut.held().contains(afterwards))
}

/// A server that stays away has its copies rebuilt elsewhere, and frees them once it is back.
fn may_have_freed(blow: &Blow, holder: Host, read: &Timed, faults: &Faults) -> bool {
    let Span { to: end, .. } = blow.held();
    let away = end.saturating_add(blow.fault.slack_ns).saturating_sub(blow.fault.start_ns);
    let is_back = end <= read.outer().to || !blow.is_partition();
    let fenced = away.saturating_add(RETURN_WITHIN) >= faults.repair_after;
    blow.disturbs(holder) && is_back && fenced
}

/// With no majority, or no good copy in reach, `unavailable` is the only honest answer.
fn is_excused(op: &Timed, story: &Story, history: &History, faults: &Faults) -> bool {
    let span = op.outer();
    if !faults.could_write(op.host, span) || faults.felt(span).any(Blow::disturbs_a_voter) {
        return true;
    }
    let out_of_reach = |server: u16| {
        faults.felt(span).any(|blow| blow.disturbs(Host::Server(server)))
            || faults.harmed(server, story, span.to)
    };
    // Such a holder may have been replaced, in a generation that nobody saw.
    let was_away = |server: u16| {
        let before = Span { from: story.first_sent, to: span.to };
        faults.felt(before).any(|blow| blow.disturbs(Host::Server(server)))
    };
    let doubtful = |&holder: &u16| out_of_reach(holder) || was_away(holder);
    let hit = history.faults.iter().flat_map(|fault| &fault.targets).filter_map(|at| at.server());
    let servers = 0..hit.max().unwrap_or(0).saturating_add(1).max(history.header.servers);
    op.call == Call::Get
        && servers.filter(|&server| out_of_reach(server)).count() >= REPLICAS
        && (story.placements.is_empty()
            || story.placements.iter().any(|placement| placement.holders.iter().all(doubtful)))
}
