//! The promises, and the record of one that was broken.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::excuse::Cause;
use crate::{Call, Excuse, History, Nanos, Op, SECOND, audit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    /// What was acknowledged or read is there at the end, unless faults destroyed all its copies.
    Survives,
    /// When a write is acknowledged, its holders have the bytes and the commit on synced disks.
    SyncedWhenAcked,
    /// A placement names three distinct servers.
    ThreeHolders,
    /// A write is not acknowledged with a holder that was down throughout, or for its last 2 s.
    HoldersLive,
    /// The same for a retry of a committed chunk.
    RetryHoldersLive,
    /// A write is not acknowledged with a copy that its holder has known for a second to be bad.
    NoKnownBadCopy,
    /// An ID has one content for ever.
    OneContent,
    /// Nobody is given bytes that nobody wrote.
    OnlyWrittenBytes,
    /// Nobody is given bytes that the log did not commit.
    OnlyCommittedBytes,
    /// `conflict` means that other bytes won.
    ConflictHasWinner,
    /// Once an ID is known to be committed, it is never `not-found`.
    StaysFound,
    /// `retired` is said only of a run that somebody retired.
    RetiredOnlyIfAsked,
    /// A retired run's IDs answer `retired` for ever: never `not-found`, and they take no write.
    StaysRetired,
    /// A generation has one set of holders.
    OnePlacement,
    /// A confirmed answer is at least as new as every answer before it.
    GenerationsAdvance,
    /// A minority gives no acknowledgement, no `not-found` and nothing as confirmed.
    MinorityDecidesNothing,
    /// A minority refuses writes with `no-majority`, within 2 s.
    MinorityRefuses,
    /// A holder in reach serves its chunk, on either side of a partition.
    HolderServes,
    /// `unavailable` needs a fault that explains it.
    UnavailableHasCause,
    /// `no-majority` is never said once a majority that is able to vote has been up, and connected
    /// to the client, for 2 s.
    NoMajorityHasCause,
    /// A read that is told `busy`, or gets no answer, needs a fault or an overload that explains it.
    ReadsAnswered,
    /// A call has one of the answers that it was promised.
    KnownAnswers,
    /// A writer with a majority and three healthy servers makes progress.
    MajorityWrites,
    /// Such a writer is left with no open write.
    WritesSettle,
    /// Nor does one of its calls wait on and on while later ones go through.
    NoWriteStarves,
    /// After healing, each holder in a committed record has a whole, good copy.
    HoldersHold,
    /// After healing, no other server keeps a copy.
    SurplusFreed,
    /// After healing, no server keeps a copy of a retired run's chunk.
    RetiredFreed,
    /// A writer stays within its rate bound.
    RateBound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub rule: Rule,
    /// A chunk's ID, or for the rules of progress and rate, a host.
    pub subject: String,
    pub detail: String,
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}: {}", self.rule, self.subject, self.detail)
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.call {
            Call::Put(content) => write!(f, "{}'s put of {:?}", self.host, content.digest)?,
            Call::Get => write!(f, "{}'s get", self.host)?,
            Call::Locate => write!(f, "{}'s locate", self.host)?,
            Call::Retire => write!(f, "{}'s retire", self.host)?,
        }
        let (from, to) = (seconds(self.invoke_ns), seconds(self.return_ns));
        write!(f, " ({from:.6} to {to:.6} s, {:?})", self.outcome)
    }
}

pub(crate) fn seconds(at: Nanos) -> f64 {
    at as f64 / SECOND as f64
}

/// All that the checker has to say of a history.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Judgement {
    /// Every broken promise, at most once for each rule and ID, in the order of the rules.
    pub violations: Vec<Violation>,
    pub excuses: Vec<Excuse>,
    /// The promises that this history cannot show to have held, in sentences.
    pub unchecked: Vec<String>,
}

/// Keeps the first violation of each rule for each subject, and counts what each cause excused.
#[derive(Default)]
pub(crate) struct Findings {
    violations: BTreeMap<(Rule, String), String>,
    excused: BTreeMap<Cause, u64>,
}

impl Findings {
    pub fn add(&mut self, rule: Rule, subject: &str, detail: impl FnOnce() -> String) {
        self.violations.entry((rule, subject.into())).or_insert_with(detail);
    }

    pub fn has(&self, rule: Rule, subject: &str) -> bool {
        self.violations.contains_key(&(rule, subject.into()))
    }

    pub fn excuse(&mut self, cause: Cause) {
        *self.excused.entry(cause).or_default() += 1;
    }

    pub fn into_judgement(self, history: &History) -> Judgement {
        let violation = |((rule, subject), detail)| Violation { rule, subject, detail };
        let excuse = |(cause, count): (Cause, u64)| cause.describe(history, count);
        Judgement {
            violations: self.violations.into_iter().map(violation).collect(),
            excuses: self.excused.into_iter().map(excuse).collect(),
            unchecked: audit::unchecked(history),
        }
    }
}
