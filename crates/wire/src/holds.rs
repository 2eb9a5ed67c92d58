//! The runs that connected clients are using, which `tier` must not seal.
//!
//! A client tells its holds on each of its streams to the voters, and a voter forgets them with the
//! stream. So nothing is stored, and a client that dies leaves nothing behind.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Grant, MAX_ID_BYTES, Run};

/// The most names that one client tells. At their greatest length they fill a part of one message.
pub const MAX_TOLD_HOLDS: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    pub fn add(&mut self, other: &Holds) {
        self.runs.extend(other.runs.iter().cloned());
        self.prefixes.extend(other.prefixes.iter().cloned());
    }

    /// Leaves at most `most` names, which protect all that these did.
    pub fn shorten(&mut self, most: usize) {
        if self.runs.len() + self.prefixes.len() <= most {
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

    /// Leaves out what lies beyond a key's limits.
    pub fn confine(&mut self, grant: &Grant) {
        self.runs.retain(|it| grant.covers(it.prefix()));
        for wide in Vec::from_iter(self.prefixes.extract_if(.., |it| !grant.covers(it))) {
            self.prefixes.extend(grant.prefixes_within(&wide).iter().map(|it| it.prefix().into()));
        }
    }

    /// Whether a client may tell this.
    pub fn is_valid(&self) -> bool {
        self.runs.len() + self.prefixes.len() <= MAX_TOLD_HOLDS
            && self.prefixes.iter().all(|it| it.len() <= MAX_ID_BYTES)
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
        holds.confine(&Grant { key, beamline: "mx".into(), prefixes, expires: None });
        assert!(holds.protects(&run("mx/p1/scan")));
        assert!(!holds.protects(&run("mx/p2")) && !holds.protects(&run("saxs")));
    }
}
