//! What the checker let pass, and why.

use std::fmt;

use serde::Serialize;

use crate::violation::seconds;
use crate::{History, Nanos};

const MAX_TARGETS_NAMED: usize = 4;

/// Why an answer that is otherwise a violation was allowed, and until when that reason holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// `number` is the fault's place in [`History::faults`].
    Fault {
        number: usize,
        until: Nanos,
    },
    /// Other calls were overdue at the time.
    Overload {
        from: Nanos,
        until: Nanos,
    },
    FullDisks {
        from: Nanos,
        until: Nanos,
    },
}

/// One reason for which refusals, missing answers or stalls were allowed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Excuse {
    pub cause: String,
    /// It excuses nothing after this. `None` if the run ended first.
    pub until_s: Option<f64>,
    /// How many calls and stalls it excused.
    pub count: u64,
}

impl Cause {
    pub fn describe(self, history: &History, count: u64) -> Excuse {
        let (what, from, until) = match self {
            Cause::Overload { from, until } => ("overload".into(), from, until),
            Cause::FullDisks { from, until } => {
                ("disks that may have been full".into(), from, until)
            }
            Cause::Fault { number, until } => {
                let fault = &history.faults[number];
                let targets = match fault.targets.len() {
                    ..=MAX_TARGETS_NAMED => {
                        Vec::from_iter(fault.targets.iter().map(|it| it.to_string())).join(", ")
                    }
                    many => format!("{many} hosts"),
                };
                (format!("{} of {targets}", fault.kind), fault.start_ns, until)
            }
        };
        let until_s = (until < Nanos::MAX).then(|| seconds(until));
        Excuse { cause: format!("{what} at {:.3} s", seconds(from)), until_s, count }
    }
}

impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} refusals or stalls by {}", self.count, self.cause)?;
        match self.until_s {
            Some(until_s) => write!(f, ", which counts until {until_s:.3} s"),
            None => write!(f, ", which the cluster may never have got over"),
        }
    }
}
