//! What must be there at the end: the read-back, the log's records and the disks.

use crate::faults::Faults;
use crate::frames::LostPacks;
use crate::story::{Story, Timed};
use crate::violation::seconds;
use crate::{Audit, Findings, History, Host, Outcome, Rule};

pub(crate) fn check(
    story: &Story,
    history: &History,
    faults: &Faults,
    lost_packs: &LostPacks,
    found: &mut Findings,
) {
    let witness = story.ops.iter().find(|op| op.witnessed().is_some());
    if let (Some(witness), Some(healed)) = (witness, history.healed_ns) {
        let mut tries =
            story.ops.iter().filter(|op| op.host == Host::Conductor && op.invoke_ns >= healed);
        // Other rules judge whether `retired` was the right one of these two answers.
        let read_back =
            tries.clone().any(|op| matches!(op.outcome, Outcome::Read(_) | Outcome::Retired));
        let is_hidden = || tries.clone().any(|op| lost_packs.excuse(op));
        if !read_back && !faults.destroyed(story) && !is_hidden() {
            found.add(Rule::Survives, story.id, || match tries.next_back() {
                Some(last) => format!("{} after {}", last.op, witness.op),
                None => format!("never read back after {}", witness.op),
            });
        }
    }
    // A put of other bytes replaces no holder.
    let winning_put =
        story.ops.iter().find(|op| matches!(op.outcome, Outcome::Acked(_))).map(|op| op.call);
    for seen in story.unsynced.iter().filter(|seen| seen.at_ns < story.retirement.asked) {
        // The acknowledgement may have been overtaken by a rebuilding that freed this copy.
        // If the server is a holder again later, that was in a generation that nobody saw.
        let later = story.placements.iter().filter(|it| it.generation > seen.generation);
        let replaced = (u64::from(seen.generation) + 1..).zip(later).any(|(next, placement)| {
            u64::from(placement.generation) > next || !placement.holders.contains(&seen.server)
        });
        let replaced_by_then = seen.committed.as_ref().is_some_and(|then| {
            then.generation > seen.generation && !then.holders.contains(&seen.server)
        });
        let replaced = replaced || replaced_by_then;
        let span = crate::story::Span { from: story.first_sent, to: seen.at_ns };
        let was_away = || faults.felt(span).any(|blow| blow.disturbs(Host::Server(seen.server)));
        // Or another put of the same chunk ran at the same time, found the server too slow, and
        // replaced it. Any answer can be overtaken on its way. A put that was refused may still take
        // effect at any later time. Nearly every retry follows one, so it counts only if the log had
        // replaced the holder by the time of the acknowledgement.
        let open_then = |op: &&Timed| {
            let this = story.ops.iter().filter(|it| it.return_ns == seen.at_ns);
            let began = this.map(|it| it.invoke_ns).min().unwrap_or(seen.at_ns);
            let was_refused =
                matches!(op.outcome, Outcome::NoMajority | Outcome::Unavailable | Outcome::Busy);
            Some(op.call) == winning_put
                && op.invoke_ns < seen.at_ns
                && (op.return_ns > began || was_refused && replaced_by_then)
        };
        let was_raced = || story.ops.iter().filter(open_then).count() > 1;
        if !(replaced && (was_away() || was_raced())
            || faults.harmed(seen.server, story, seen.at_ns))
        {
            found.add(Rule::SyncedWhenAcked, story.id, || {
                format!("server:{} lacked it at {:.6} s", seen.server, seconds(seen.at_ns))
            });
        }
    }
    let Some(audit) = history.audit.as_ref().filter(|_| !story.retirement.happened()) else {
        return;
    };
    if let Some(witness) = witness.filter(|_| story.records.is_empty() && !story.is_frame()) {
        let acked = story.ops.iter().any(|op| matches!(op.outcome, Outcome::Acked(_)));
        let rule = if acked { Rule::Survives } else { Rule::OnlyCommittedBytes };
        found.add(rule, story.id, || format!("the log has no record after {}", witness.op));
    }
    if !faults.destroyed(story) {
        disks_match_records(story, audit, found);
    }
}

fn disks_match_records(story: &Story, audit: &Audit, found: &mut Findings) {
    for record in &story.records {
        if let Some(newer) =
            story.placements.last().filter(|at| at.generation > record.placement.generation)
        {
            let detail = || format!("the log ends with {:?} after {newer:?}", record.placement);
            found.add(Rule::GenerationsAdvance, story.id, detail);
        }
        for &holder in &record.placement.holders {
            let mut copies = story.copies.iter().filter(|copy| copy.server == holder);
            let holds = copies.any(|copy| copy.good && copy.content == record.content);
            // Once disks are audited, a holder without one, a destroyed machine's, holds nothing.
            if !holds && !audit.servers.is_empty() {
                let detail =
                    || format!("server:{holder} has no good copy in {:?}", record.placement);
                found.add(Rule::HoldersHold, story.id, detail);
            }
        }
    }
    for copy in &story.copies {
        let named = story.records.iter().any(|record| {
            record.content == copy.content && record.placement.holders.contains(&copy.server)
        });
        if !named {
            let detail = || format!("server:{} still has {:?}", copy.server, copy.content);
            found.add(Rule::SurplusFreed, story.id, detail);
        }
    }
}

/// Says which of these checks the history has no evidence for.
pub(crate) fn unchecked(history: &History) -> Vec<String> {
    let no_read_back =
        "The history has no read-back, so it cannot show that acknowledged chunks survived.";
    let no_audit =
        "The history has no audit of the disks, so it cannot show missing or leaked copies.";
    let audited = history.audit.as_ref().is_some_and(|audit| !audit.servers.is_empty());
    let gaps = [(history.healed_ns.is_none(), no_read_back), (!audited, no_audit)];
    gaps.into_iter().filter(|&(missing, _)| missing).map(|(_, words)| words.into()).collect()
}
