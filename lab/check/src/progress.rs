//! Writers that nothing stood in the way of, and that still got nowhere.
//!
//! Overload may slow writes down without limit, so no single write has a deadline. What is never
//! allowed is a long silence: a writer waits, could write, and has no write settled at all. Nor may
//! one call be left waiting for long while later ones that are as large come and go.

use std::collections::{BTreeMap, BTreeSet};

use crate::faults::Faults;
use crate::frames::LostPacks;
use crate::outages::Outages;
use crate::space::Fullness;
use crate::story::{Span, Timed};
use crate::violation::seconds;
use crate::{Findings, History, Host, Nanos, Outcome, Rule, SECOND};

/// The longest silence allowed, unless a writer's link is so slow that its usual write is longer.
const PATIENCE: Nanos = 4 * SECOND;
const USUAL_WRITES: Nanos = 3;
/// How many places in a silence are tried for a stretch that no fault excuses.
const MAX_STRETCHES: Nanos = 1000;
/// A call starves if so many later ones, each begun after the last had ended, pass it while it waits
/// for twice the longest silence.
const OVERTAKERS: usize = 8;

pub(crate) fn check(
    history: &History,
    faults: &Faults,
    outages: &Outages,
    fullness: &Fullness,
    lost_packs: &LostPacks,
    found: &mut Findings,
) {
    let mut by_host = BTreeMap::<Host, Vec<Timed>>::new();
    for op in history.ops.iter().map(|op| Timed::new(op, history)) {
        // A frame cannot be compared with a pack of which every copy is destroyed.
        let is_blocked = lost_packs.may_block(&op);
        if op.sent().is_some() && !matches!(op.outcome, Outcome::Failed(_)) && !is_blocked {
            by_host.entry(op.host).or_default().push(op);
        }
    }
    for (host, mut puts) in by_host {
        let patience = patience(&puts).saturating_add(puts[0].error.saturating_mul(2));
        // The causes, if every stretch of this length in which `is_wrong` holds has one.
        let excuses = |wait: Span, length: Nanos, is_wrong: &dyn Fn(Span) -> bool| {
            let last_start = wait.to.saturating_sub(length);
            let step = (last_start.saturating_sub(wait.from) / MAX_STRETCHES).max(SECOND / 10);
            let starts = (wait.from..=last_start).rev().step_by(step as usize);
            let stretches = starts.map(|from| Span { from, to: from + length });
            let excuse = |stretch| {
                faults.obstacle_to_writing(outages, host, stretch).or_else(|| {
                    let healthy = faults.healthy(outages, host, stretch);
                    fullness.during(stretch, &healthy, &history.room)
                })
            };
            let wrong = stretches.filter(|&it| wait.contains(it) && is_wrong(it));
            wrong.map(excuse).collect::<Option<BTreeSet<_>>>()
        };
        puts.sort_by_key(|op| op.return_ns);
        let long = patience.saturating_mul(2);
        for op in puts.iter().filter(|op| op.return_ns.saturating_sub(op.invoke_ns) >= long) {
            let wait = Span { from: op.invoke_ns, to: op.return_ns };
            let is_overtaken = |stretch| overtakers(op, &puts, stretch) >= OVERTAKERS;
            match excuses(wait, long, &is_overtaken) {
                Some(causes) => causes.into_iter().for_each(|cause| found.excuse(cause)),
                None => found.add(Rule::NoWriteStarves, &op.id, || op.to_string()),
            }
        }
        for (silence, ended) in silences(puts) {
            if let Some(causes) = excuses(silence, patience, &|_| true) {
                causes.into_iter().for_each(|cause| found.excuse(cause));
            } else {
                let rule = if ended { Rule::MajorityWrites } else { Rule::WritesSettle };
                let (from, to) = (seconds(silence.from), seconds(silence.to));
                let detail = || format!("waited from {from:.3} to {to:.3} s with no write settled");
                found.add(rule, &host.to_string(), detail);
            }
        }
    }
}

/// How many writes at least as large as `waiting` were acknowledged within `stretch`, one after
/// another. `puts` is in the order of their ends.
fn overtakers(waiting: &Timed, puts: &[Timed], stretch: Span) -> usize {
    let size = |op: &Timed| op.sent().map(|content| content.size);
    let ended = &puts[puts.partition_point(|op| op.return_ns < stretch.from)..];
    let (mut count, mut since) = (0, stretch.from);
    for op in ended.iter().take_while(|op| op.return_ns <= stretch.to) {
        let is_acked = matches!(op.outcome, Outcome::Acked(_));
        if is_acked && op.invoke_ns > since && size(op) >= size(waiting) {
            (count, since) = (count + 1, op.return_ns);
        }
    }
    count
}

fn patience(puts: &[Timed]) -> Nanos {
    let settled = puts.iter().filter(|op| op.outcome.settles());
    let mut waits: Vec<Nanos> =
        settled.map(|op| op.return_ns.saturating_sub(op.invoke_ns)).collect();
    waits.sort_unstable();
    // The lower quartile: the silences themselves must not make the usual write look long.
    let usual = waits.get(waits.len() / 4).filter(|_| waits.len() >= 4).copied().unwrap_or(0);
    PATIENCE.max(usual.saturating_mul(USUAL_WRITES))
}

/// The times with a write waiting and none settled, and whether a settled write ended each.
fn silences(mut puts: Vec<Timed>) -> Vec<(Span, bool)> {
    puts.sort_by(|a, b| (&a.id, a.due_ns, a.invoke_ns).cmp(&(&b.id, b.due_ns, b.invoke_ns)));
    let mut changes: Vec<(Nanos, i64, bool)> = Vec::new();
    for attempts in puts.chunk_by(|a, b| a.id == b.id && a.due_ns == b.due_ns) {
        let (first, last) = (attempts[0], attempts[attempts.len() - 1]);
        changes.push((first.invoke_ns, 1, false));
        changes.push((last.return_ns, -1, last.outcome.settles()));
    }
    changes.sort_unstable();
    let (mut silences, mut waiting, mut since) = (Vec::new(), 0, 0);
    for (at, change, settled) in changes {
        let ends_silence = settled || waiting + change == 0;
        if waiting > 0 && ends_silence && at - since >= PATIENCE {
            silences.push((Span { from: since, to: at }, settled));
        }
        if waiting == 0 || settled {
            since = at;
        }
        waiting += change;
    }
    silences
}
