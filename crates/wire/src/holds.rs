//! The runs that connected clients are using, which `tier` must not seal.
//!
//! A client tells its holds, in [pages](HoldPage), to the voter that it uses. That voter puts them into
//! the log, and takes them out when the client has gone. The log [seals](crate::RunStep::SealIfUnused) a
//! run for `tier` only if it has no hold for it.
//!
//! In version 1, a client tells all its holds to every voter, which forgets them with the stream.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CommitTime, Grant, MAX_ID_BYTES, Run, RunSummary};

/// The most names that a client tells at once. At their greatest length they fill a part of one message.
pub const MAX_TOLD_HOLDS: usize = 128;
/// Of one client.
pub const MAX_HOLD_PAGES: u16 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holds {
    pub runs: BTreeSet<Run>,
    /// These stand for runs beyond a bound: any run that starts with one of them may be held.
    pub prefixes: BTreeSet<String>,
}

impl Holds {
    /// Whether sealing `run` would close a run that is held. A hold does not cover the runs within it.
    pub fn protects(&self, run: &Run) -> bool {
        let is_within = |name: &str| name.starts_with(run.prefix());
        self.runs.range::<Run, _>(run..).next().is_some_and(|it| is_within(it.prefix()))
            || self.prefixes.iter().any(|it| is_within(it) || run.prefix().starts_with(it))
    }

    pub fn count(&self) -> usize {
        self.runs.len() + self.prefixes.len()
    }

    /// Leaves out what concerns no run that starts with `prefix`.
    pub fn narrow(&mut self, prefix: &str) {
        self.runs.retain(|it| it.prefix().starts_with(prefix));
        self.prefixes.retain(|it| it.starts_with(prefix) || prefix.starts_with(it));
    }

    pub fn add(&mut self, other: &Holds) {
        self.runs.extend(other.runs.iter().cloned());
        self.prefixes.extend(other.prefixes.iter().cloned());
    }

    /// Leaves at most `most` names, which protect all that these did.
    pub fn shorten(&mut self, most: usize) {
        if self.count() <= most {
            return;
        }
        let mut merged = std::mem::take(&mut self.prefixes);
        while self.runs.len() >= most {
            merged.extend(self.runs.pop_last().map(String::from));
        }
        if let Some((first, last)) = merged.first().zip(merged.last()) {
            let shared = first.chars().zip(last.chars()).take_while(|(one, other)| one == other);
            self.prefixes.insert(shared.map(|it| it.0).collect());
        }
    }

    /// Leaves out what lies beyond a key's limits. That may make more names, and to shorten them again
    /// would undo it.
    fn confine(&mut self, grant: &Grant) {
        self.runs.retain(|it| grant.covers(it.prefix()));
        for wide in Vec::from_iter(self.prefixes.extract_if(.., |it| !grant.covers(it))) {
            self.prefixes.extend(grant.prefixes_within(&wide).iter().map(|it| it.prefix().into()));
        }
    }

    /// Returns whether a client may tell this, and confines it to the limits of its key.
    pub fn admit(&mut self, grant: Option<&Grant>) -> bool {
        let is_valid = self.count() <= MAX_TOLD_HOLDS
            && self.prefixes.iter().all(|it| it.len() <= MAX_ID_BYTES);
        grant.into_iter().for_each(|grant| self.confine(grant));
        is_valid
    }
}

/// Some of a client's holds. A name stays in its page for as long as it is held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldPage {
    /// Drawn at random.
    pub client: u64,
    pub number: u16,
    /// Rises whenever the page is told, to whichever voter.
    pub serial: u64,
    pub holds: Holds,
}

/// What shows that a run has been written to. No clock is read from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Activity {
    pub chunks: u64,
    pub bytes: u64,
    pub last_commit: Option<CommitTime>,
}

impl RunSummary {
    pub fn activity(&self) -> Activity {
        Activity { chunks: self.chunks, bytes: self.bytes, last_commit: self.last_commit }
    }
}

/// One voter's answer to [`Request::Holds`](crate::Request::Holds).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeardHolds {
    pub holds: Holds,
    /// For so long the voter has run with a leader, so that clients could reach it and would use it.
    pub listened_for: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyId;

    fn run(name: &str) -> Run {
        name.parse().unwrap()
    }

    fn holds(names: &[&str]) -> Holds {
        Holds { runs: names.iter().map(|it| run(it)).collect(), ..Holds::default() }
    }

    #[test]
    fn a_hold_protects_its_run_and_those_around_it() {
        let holds = holds(&["mx/p1", "mx/p1/scan7", "saxs0/a"]);
        assert!(["mx", "mx/p1", "mx/p1/scan7"].iter().all(|it| holds.protects(&run(it))));
        assert!(!["mx/p", "mx/p1/scan6", "saxs"].iter().any(|it| holds.protects(&run(it))));
    }

    #[test]
    fn shortened_holds_protect_no_less() {
        let names = ["a/1", "b/é1", "b/é2/x", "b/ê3", "c/1"];
        for (count, most) in (1..=5).flat_map(|count| (1..=5).map(move |most| (count, most))) {
            let mut short = holds(&names[..count]);
            short.shorten(most);
            assert!(short.runs.len() + short.prefixes.len() <= most);
            assert!(names[..count].iter().all(|it| short.protects(&run(it))));
        }
    }

    #[test]
    fn a_limited_key_holds_only_its_own_runs() {
        let (key, prefixes) = (KeyId::limited("mx", 1, true), vec![run("mx/p1")]);
        let mut holds = Holds { prefixes: [String::new()].into(), ..holds(&["saxs/a"]) };
        assert!(holds.admit(Some(&Grant { key, beamline: "mx".into(), prefixes, expires: None })));
        assert!(holds.protects(&run("mx/p1/scan")));
        assert!(!holds.protects(&run("mx/p2")) && !holds.protects(&run("saxs")));
    }
}
