//! Answers that are wrong, whatever faults there were.

use std::collections::BTreeMap;

use crate::faults::{Faults, REPLICAS};
use crate::story::{Span, Story, Timed};
use crate::violation::seconds;
use crate::{Call, Content, Findings, KnownBad, Nanos, Outcome, Placement, Rule, SECOND};

/// No acknowledgement may rest on a holder's word that is older than this.
const HEARD_WITHIN: Nanos = 2 * SECOND;
/// A holder's word counts for half of this, and may have spent the rest on its way.
const CONFIRMED_WITHIN: Nanos = SECOND;

pub(crate) fn check(story: &Story, faults: &Faults, found: &mut Findings) {
    answers_fit_their_calls(story, found);
    placements_agree(story, found);
    acknowledgements_have_live_holders(story, faults, found);
    contents_agree(story, faults, found);
    nothing_goes_back(story.id, &story.ops, found);
    if story.ops.iter().any(|op| op.error > 0) {
        // However wrong a clock is, it orders its own host's operations.
        let mut ops: Vec<Timed> = story.ops.iter().map(|op| Timed { error: 0, ..*op }).collect();
        ops.sort_by_key(|op| op.host);
        for of_host in ops.chunk_by(|a, b| a.host == b.host) {
            nothing_goes_back(story.id, of_host, found);
        }
    }
}

fn answers_fit_their_calls(story: &Story, found: &mut Findings) {
    for op in &story.ops {
        let fits = match op.outcome {
            Outcome::Acked(_) | Outcome::Conflict => matches!(op.call, Call::Put(_)),
            Outcome::Read(_) => op.call == Call::Get,
            Outcome::Located { .. } => op.call == Call::Locate,
            Outcome::NotFound => !matches!(op.call, Call::Put(_)),
            Outcome::Failed(_) => false,
            _ => true,
        };
        if !fits {
            found.add(Rule::KnownAnswers, story.id, || op.to_string());
        }
    }
}

fn placements_agree(story: &Story, found: &mut Findings) {
    let set = |placement: &Placement| {
        let mut holders = placement.holders.clone();
        holders.sort_unstable();
        holders.dedup();
        holders
    };
    for placement in story.placements.iter().filter(|placement| set(placement).len() < REPLICAS) {
        found.add(Rule::ThreeHolders, story.id, || format!("{placement:?}"));
    }
    // Only an unconfirmed answer may give 0, which is no generation.
    let is_confirmed =
        |op: &&Timed| !matches!(op.outcome, Outcome::Located { confirmed: false, .. });
    let confirmed = story.ops.iter().filter(is_confirmed).filter_map(Timed::placement);
    let recorded = story.records.iter().map(|record| &record.placement);
    for placement in confirmed.chain(recorded).filter(|it| it.generation == 0) {
        found.add(Rule::OnePlacement, story.id, || format!("{placement:?} is confirmed"));
    }
    for pair in story.placements.windows(2) {
        let generation = pair[0].generation;
        if generation > 0 && generation == pair[1].generation && set(pair[0]) != set(pair[1]) {
            found.add(Rule::OnePlacement, story.id, || format!("{:?} and {:?}", pair[0], pair[1]));
        }
    }
}

/// A put must have heard from every holder after it began, and shortly before it ended.
fn acknowledgements_have_live_holders(story: &Story, faults: &Faults, found: &mut Findings) {
    let witnesses = story.ops.iter().filter(|op| op.witnessed().is_some());
    let Some(committed_by) = witnesses.map(|op| op.outer().to).min() else { return };
    for op in &story.ops {
        let Outcome::Acked(placement) = &op.outcome else { continue };
        let whole = op.outer();
        let from = op.inner().to.saturating_sub(HEARD_WITHIN).max(whole.from);
        let lately = Span { from, ..whole };
        let was_down = |&&holder: &&u16| {
            let span = if faults.may_hold_back(holder, op.host, lately) { whole } else { lately };
            faults.was_down(holder, span)
        };
        if let Some(holder) = placement.holders.iter().find(was_down) {
            let is_retry = committed_by < whole.from;
            let rule = if is_retry { Rule::RetryHoldersLive } else { Rule::HoldersLive };
            found.add(rule, story.id, || format!("{}, while server:{holder} was down", op.op));
        }
    }
}

pub(crate) fn acknowledgements_name_no_known_bad_copy(
    seen: &[KnownBad],
    faults: &Faults,
    found: &mut Findings,
) {
    for KnownBad { at_ns, id, writer, server, known_since_ns } in seen {
        let known = Span { from: *known_since_ns, to: *at_ns };
        if known.to - known.from > CONFIRMED_WITHIN
            && !faults.may_hold_back(*server, *writer, known)
        {
            let (from, to) = (seconds(known.from), seconds(known.to));
            found.add(Rule::NoKnownBadCopy, id, || {
                format!("acknowledged at {to:.6} s, and server:{server} knew from {from:.6} s")
            });
        }
    }
}

/// The earliest moments at which some bytes could have been sent, and committed.
#[derive(Clone, Copy)]
struct Earliest {
    sent: Nanos,
    committed: Nanos,
}

fn contents_agree(story: &Story, faults: &Faults, found: &mut Findings) {
    let mut written = BTreeMap::<Content, Earliest>::new();
    for (put, content) in story.ops.iter().filter_map(|op| Some((op, op.sent()?))) {
        let (sent, committed) = (put.outer().from, reaches_majority(put, faults));
        let known = written.entry(content).or_insert(Earliest { sent, committed });
        *known = Earliest { sent: known.sent.min(sent), committed: known.committed.min(committed) };
    }
    let mut witnesses = story.ops.iter().filter_map(|op| Some((op, op.witnessed()?)));
    for (op, content) in witnesses.clone() {
        match written.get(&content).filter(|earliest| earliest.sent <= op.outer().to) {
            None => found.add(Rule::OnlyWrittenBytes, story.id, || op.to_string()),
            Some(earliest) if earliest.committed > op.outer().to && op.sent().is_none() => {
                let detail =
                    || format!("{}, while only a minority can have had those bytes", op.op);
                found.add(Rule::OnlyCommittedBytes, story.id, detail);
            }
            Some(_) => {}
        }
    }
    let first = witnesses.next();
    if let Some((first, winner)) = first {
        if let Some((other, _)) = witnesses.find(|&(_, content)| content != winner) {
            found.add(Rule::OneContent, story.id, || format!("{} and {}", first.op, other.op));
        }
        for record in story.records.iter().filter(|record| record.content != winner) {
            found.add(Rule::OneContent, story.id, || format!("{} and {record:?}", first.op));
        }
    }
    let records = story.records.iter().filter(|_| !story.holds_series());
    for record in records.filter(|record| !written.contains_key(&record.content)) {
        found.add(Rule::OnlyWrittenBytes, story.id, || format!("{record:?}"));
    }
    let winner = first.map(|(_, content)| content).or(story.records.first().map(|at| at.content));
    for op in story.ops.iter().filter(|op| op.outcome == Outcome::Conflict) {
        let could_win = |(&rival, earliest): (&Content, &Earliest)| {
            Some(rival) != op.sent()
                && winner.is_none_or(|winner| winner == rival)
                && earliest.sent <= op.outer().to
        };
        if !written.iter().any(could_win) {
            found.add(Rule::ConflictHasWinner, story.id, || op.to_string());
        }
    }
}

/// A write that starts behind a cut which stops what its host sends is committed after it, if ever.
fn reaches_majority(put: &Timed, faults: &Faults) -> Nanos {
    let invoked = Span { from: put.outer().from, to: put.inner().from };
    let cuts = faults.cutting_off(put.host).filter(|cut| cut.held().contains(invoked));
    let muting = cuts.filter(|cut| !cut.fault.one_way || cut.aims_at(put.host));
    muting.map(|cut| cut.held().to).max().unwrap_or(invoked.from)
}

/// Each answer must know at least what every answer that ended before it began knew.
fn nothing_goes_back(id: &str, ops: &[Timed], found: &mut Findings) {
    let committed =
        ops.iter().filter(|op| op.witnessed().is_some() || op.outcome == Outcome::Conflict);
    let Some(first) = committed.min_by_key(|op| op.outer().to) else { return };
    let mut first_seen = BTreeMap::<u32, &Timed>::new();
    for (op, placement) in ops.iter().filter_map(|op| Some((op, op.placement()?))) {
        let earliest = first_seen.entry(placement.generation).or_insert(op);
        if op.outer().to < earliest.outer().to {
            *earliest = op;
        }
    }
    for op in ops {
        let precedes = |earlier: &&Timed| earlier.outer().to < op.outer().from;
        let (rule, earlier) = match &op.outcome {
            Outcome::NotFound => (Rule::StaysFound, Some(first).filter(precedes)),
            Outcome::Located { placement, confirmed: true, .. } => {
                let newer = first_seen.range(placement.generation..).skip(1);
                (Rule::GenerationsAdvance, newer.map(|(_, &seen)| seen).find(precedes))
            }
            _ => continue,
        };
        if let Some(earlier) = earlier {
            found.add(rule, id, || format!("{} after {}", op.op, earlier.op));
        }
    }
}
