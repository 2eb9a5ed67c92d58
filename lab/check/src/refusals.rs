//! Every refusal, and every read that got no answer, needs a cause.
//!
//! A call is judged at its end. A fault that was over long before then is no excuse, because a
//! client keeps trying for as long as its call is open.

use crate::excuse::Cause;
use crate::faults::{Faults, REPLICAS};
use crate::frames::LostPacks;
use crate::outages::{Outages, RECONNECT_WITHIN, Severity};
use crate::overload::Overload;
use crate::story::{Span, Story, Timed};
use crate::{Call, Findings, History, Host, Nanos, Outcome, Placement, Rule, SECOND};

/// Slowness explains a call that ran out of time, and not one that failed sooner than this.
const SHORTEST_TIMEOUT: Nanos = SECOND;

pub(crate) struct Refusals<'a> {
    pub history: &'a History,
    pub faults: &'a Faults<'a>,
    pub outages: &'a Outages<'a>,
    pub overload: Overload,
}

impl Refusals<'_> {
    pub fn check(&self, story: &Story, lost_packs: &LostPacks, found: &mut Findings) {
        for op in story.ops.iter().filter(|op| !lost_packs.excuse(op)) {
            let is_read = matches!(op.call, Call::Get | Call::Locate);
            let end = Span { from: op.inner().to, to: op.outer().to };
            let overload = || self.overload.during(op.outer());
            let (rule, cause) = match op.outcome {
                Outcome::NoMajority => (
                    Rule::NoMajorityHasCause,
                    self.outages.of_majority(op.host, end, Severity::Down),
                ),
                Outcome::Unavailable if op.sent().is_some() => (
                    Rule::UnavailableHasCause,
                    self.faults.obstacle_to_writing(self.outages, op.host, end),
                ),
                Outcome::Unavailable => {
                    let timed_out = op.return_ns.saturating_sub(op.invoke_ns) >= SHORTEST_TIMEOUT;
                    let severity = if timed_out { Severity::DownOrSlow } else { Severity::Down };
                    let obstacle = self.obstacle(op, story, end, severity);
                    (Rule::UnavailableHasCause, obstacle.or_else(|| self.shut_log(op, story, end)))
                }
                Outcome::Busy if is_read => {
                    let fault = self.obstacle(op, story, end, Severity::DownOrSlow);
                    (Rule::ReadsAnswered, fault.or_else(overload))
                }
                Outcome::Open if is_read && self.was_cut_short(op) => continue,
                Outcome::Open | Outcome::Unsent if is_read => {
                    let timed_out = op.return_ns.saturating_sub(op.invoke_ns) >= SHORTEST_TIMEOUT;
                    let cause = match timed_out {
                        true => {
                            self.obstacle(op, story, end, Severity::DownOrSlow).or_else(overload)
                        }
                        // Only the death of its own client ends a call early.
                        false => self.outages.of_host(op.host, op.host, end, Severity::Down),
                    };
                    (Rule::ReadsAnswered, cause)
                }
                _ => continue,
            };
            match cause {
                Some(cause) => found.excuse(cause),
                // That says the same, and names the holder.
                None if rule == Rule::UnavailableHasCause
                    && found.has(Rule::HolderServes, story.id) => {}
                None => found.add(rule, story.id, || op.to_string()),
            }
        }
    }

    /// Whether the run ended before the call had been open for long enough to need an answer.
    fn was_cut_short(&self, op: &Timed) -> bool {
        self.history.header.calls_end_ns.is_none_or(|end| end <= op.return_ns)
            && op.return_ns.saturating_sub(op.invoke_ns) < RECONNECT_WITHIN
    }

    /// With no majority, or no good copy in reach, a call cannot be answered.
    fn obstacle(&self, op: &Timed, story: &Story, end: Span, severity: Severity) -> Option<Cause> {
        let no_copy = || (op.call == Call::Get).then(|| self.no_copy(op, story, end, severity))?;
        self.outages.of_majority(op.host, end, severity).or_else(no_copy)
    }

    /// A log that waits for the servers still tells of every chunk that it knows.
    fn shut_log(&self, op: &Timed, story: &Story, end: Span) -> Option<Cause> {
        let showed_a_commit = |other: &Timed| {
            (other.placement().is_some() || matches!(other.outcome, Outcome::Read(_)))
                && other.outer().to <= op.outer().from
        };
        self.outages.of_roll_call(end).filter(|_| !story.ops.iter().any(showed_a_commit))
    }

    fn no_copy(&self, op: &Timed, story: &Story, end: Span, severity: Severity) -> Option<Cause> {
        let out_of_reach = |server: u16| {
            let outage = self.outages.of_host(Host::Server(server), op.host, end, severity);
            outage.or_else(|| self.faults.missing_copy(server, story, end))
        };
        let all_out_of_reach = |placement: &Placement| {
            let causes: Option<Vec<Cause>> =
                placement.holders.iter().map(|&it| out_of_reach(it)).collect();
            causes?.into_iter().max()
        };
        if let Some(cause) = story.placements.iter().find_map(|it| all_out_of_reach(it)) {
            return Some(cause);
        }
        // The chunk may have a placement that nobody saw. The servers in it are then unknown, except
        // for those holders of a known placement that had no reason to be replaced.
        let since_write = Span { from: story.first_sent, to: end.to };
        let doubtful = |&holder: &u16| {
            out_of_reach(holder).is_some() || self.faults.may_have_replaced(holder, since_write)
        };
        let may_be_unseen = story.placements.is_empty()
            || story.placements.iter().any(|placement| placement.holders.iter().all(doubtful));
        if !may_be_unseen {
            return None;
        }
        let causes: Vec<Cause> = (0..self.faults.servers_ever).filter_map(out_of_reach).collect();
        (causes.len() >= REPLICAS).then(|| causes.into_iter().max())?
    }
}
