//! Retired runs: their IDs answer `retired` for ever, and nothing of them stays on the disks.

use std::collections::HashMap;

use crate::outages::Outages;
use crate::story::{Story, Timed};
use crate::{Call, Findings, History, Nanos, Outcome, Rule};

/// What is known of the retirement of a run. `asked` and `done` are [`Nanos::MAX`] if they
/// never came.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Retirement {
    /// It cannot have taken effect before this.
    pub asked: Nanos,
    /// It had surely taken effect by this.
    pub done: Nanos,
    /// The start of the last order that was told that the run has no chunk.
    empty_at: Nanos,
}

impl Default for Retirement {
    fn default() -> Retirement {
        Retirement { asked: Nanos::MAX, done: Nanos::MAX, empty_at: 0 }
    }
}

impl Retirement {
    pub fn happened(self) -> bool {
        self.done != Nanos::MAX
    }
}

/// The runs that somebody tried to retire, by prefix.
pub(crate) struct Retirements<'a>(HashMap<&'a str, Retirement>);

impl<'a> Retirements<'a> {
    pub fn new(history: &'a History) -> Retirements<'a> {
        let mut runs = HashMap::<&str, Retirement>::new();
        for op in history.ops.iter().filter(|op| op.call == Call::Retire) {
            let run = runs.entry(&op.id).or_default();
            let began = Timed::new(op, history).outer().from;
            match op.outcome {
                Outcome::NotFound => run.empty_at = run.empty_at.max(began),
                _ => run.asked = run.asked.min(began),
            }
        }
        // The answer to the order itself may have been lost, so any `retired` counts as proof.
        for op in history.ops.iter().filter(|op| op.outcome == Outcome::Retired) {
            let returned = Timed::new(op, history).outer().to;
            // If runs are nested, only the innermost is surely covered by the one that was retired.
            let innermost = prefixes(&op.id).rfind(|prefix| runs.contains_key(prefix));
            if let Some(run) = innermost.and_then(|prefix| runs.get_mut(prefix))
                && run.asked <= returned
            {
                run.done = run.done.min(returned);
            }
        }
        Retirements(runs)
    }

    pub fn of(&self, id: &str) -> Retirement {
        let runs = prefixes(id).filter_map(|prefix| self.0.get(prefix));
        runs.fold(Retirement::default(), |earliest, run| Retirement {
            asked: earliest.asked.min(run.asked),
            done: earliest.done.min(run.done),
            empty_at: earliest.empty_at.max(run.empty_at),
        })
    }
}

/// The runs that an ID may belong to, outermost first.
fn prefixes(id: &str) -> impl DoubleEndedIterator<Item = &str> {
    id.match_indices('/').map(move |(slash, _)| &id[..=slash])
}

pub(crate) fn check(story: &Story, outages: &Outages, found: &mut Findings) {
    let Retirement { asked, done, empty_at } = story.retirement;
    for op in &story.ops {
        if op.witnessed().is_some() && op.outer().to < empty_at {
            found.add(Rule::StaysFound, story.id, || {
                format!("its run was not found after {}", op.op)
            });
        }
        if op.outcome == Outcome::Retired && op.outer().to < asked {
            found.add(Rule::RetiredOnlyIfAsked, story.id, || op.to_string());
        }
        let forgets_retirement = match op.outcome {
            _ if op.outer().from <= done => false,
            Outcome::NotFound | Outcome::Acked(_) | Outcome::Conflict => true,
            Outcome::Located { confirmed: true, .. } => true,
            // A holder that has not heard of the retirement may still answer a client that has no
            // majority to ask.
            Outcome::Read(_) | Outcome::Located { .. } => {
                !outages.may_have_lost_leader(op.host, op.outer())
            }
            _ => false,
        };
        if forgets_retirement {
            found.add(Rule::StaysRetired, story.id, || {
                format!("{} after its run was retired", op.op)
            });
        }
    }
    if story.retirement.happened() {
        if let Some(record) = story.records.first() {
            found.add(Rule::StaysRetired, story.id, || format!("the log still lists {record:?}"));
        }
        if let Some(copy) = story.copies.first() {
            found.add(Rule::RetiredFreed, story.id, || {
                format!("server:{} still has it", copy.server)
            });
        }
    }
}
