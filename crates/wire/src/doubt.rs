//! The names that a successor log cannot vouch for, and an operator's decisions about them.
//! `docs/internals/placement.md` has the rules.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ChunkId, ClusterId, MAX_ID_BYTES, Retirable, RetirementVerifier, Role, Run};

/// A root is an ID's first folder, unless `recover --run-depth` says otherwise.
pub const DEFAULT_RUN_DEPTH: u8 = 1;
/// The most doubts in one [`Reply::Doubts`](crate::Reply::Doubts).
pub const MAX_PAGE_DOUBTS: usize = 512;

/// Which of the IDs that start with a prefix are meant. Each variant includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reach {
    /// The prefix is the whole ID.
    One,
    /// The IDs that have no slash after the prefix.
    Flat,
    Deep,
}

/// A set of IDs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scope<Text = String> {
    pub prefix: Text,
    pub reach: Reach,
}

impl<'a> Scope<&'a str> {
    pub fn one(id: &'a str) -> Self {
        Scope { prefix: id, reach: Reach::One }
    }

    pub fn under(prefix: &'a str) -> Self {
        Scope { prefix, reach: Reach::Deep }
    }

    /// The *root* of an ID is all that lies in its first `depth` folders. If it has fewer, its root is
    /// what lies directly in its own folder.
    pub fn root_of(id: &'a str, depth: u8) -> Self {
        let folders = Retirable::names_covering(id).filter(|it| it.len() > 1 && it.ends_with('/'));
        let (found, prefix) = (1..=depth).zip(folders).last().unwrap_or((0, ""));
        Scope { prefix, reach: if found == depth { Reach::Deep } else { Reach::Flat } }
    }

    pub fn contains(self, other: Scope<&str>) -> bool {
        let Some(rest) = other.prefix.strip_prefix(self.prefix) else { return false };
        // A slash at the very start of an ID ends no folder.
        let mut rest_of_name = rest.bytes().skip(usize::from(self.prefix.is_empty()));
        other.reach <= self.reach
            && match self.reach {
                Reach::One => rest.is_empty(),
                Reach::Flat => rest_of_name.all(|byte| byte != b'/'),
                Reach::Deep => true,
            }
    }

    /// The IDs that both have, if there can be any.
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let longer = if self.prefix.len() > other.prefix.len() { self } else { other };
        let shared = Scope { prefix: longer.prefix, reach: self.reach.min(other.reach) };
        (self.contains(shared) && other.contains(shared)).then_some(shared)
    }

    pub fn owned(self) -> Scope {
        Scope { prefix: self.prefix.into(), reach: self.reach }
    }
}

impl Copy for Scope<&str> {}

impl Scope {
    pub fn borrowed(&self) -> Scope<&str> {
        Scope { prefix: &self.prefix, reach: self.reach }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.reach, self.prefix.as_str()) {
            (Reach::Deep, "") => f.write_str("(all IDs)"),
            (Reach::Flat, "") => f.write_str("(the IDs in no folder)"),
            (Reach::Flat, prefix) => write!(f, "{prefix} (without inner folders)"),
            (_, prefix) => f.write_str(prefix),
        }
    }
}

/// A reason why some IDs with no record are not called `not-found`, and take no write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// The root is older than the recovery, and a disk that may have more of it has not reported.
    Root(Scope),
    /// The run had so many more chunks when it was sealed.
    ShortRun { run: Run, missing: u64 },
    /// The ID has only unmarked copies, which may be those of a refused write.
    Withheld(ChunkId),
}

impl Doubt {
    pub fn scope(&self) -> Scope<&str> {
        match self {
            Doubt::Root(root) => root.borrowed(),
            Doubt::ShortRun { run, .. } => Scope::under(run.prefix()),
            Doubt::Withheld(id) => Scope::one(id.as_str()),
        }
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.scope().owned().fmt(f)
    }
}

/// An operator gives up whatever is missing in a scope. Marks from earlier logs prove nothing there any more.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    pub scope: Scope,
    /// The scope takes no new ID until a later decision reopens it.
    pub closes: bool,
}

impl Decision {
    /// What an admin signs. No TLS handshake signs anything that begins this way.
    pub fn statement(&self, cluster: ClusterId) -> Vec<u8> {
        let Scope { prefix, reach } = &self.scope;
        let (order, reach) = (if self.closes { "adoption" } else { "reopening" }, *reach as u8);
        format!("chunkcast 1 {order}\ncluster {cluster}\n{reach} {prefix}").into_bytes()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignedDecision {
    pub decision: Decision,
    pub certificate: Bytes,
    pub signature: Bytes,
}

impl RetirementVerifier {
    /// Whether an admin of all runs has signed it.
    pub fn verify_decision(&self, signed: &SignedDecision) -> bool {
        let SignedDecision { decision, certificate, signature } = signed;
        decision.scope.prefix.len() <= MAX_ID_BYTES
            && self.is_by(Role::Admin, &decision.statement(self.cluster()), certificate, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_id_lies_in_its_own_root_and_in_no_other() {
        let ids = ["a", "/a", "/", "a/", "a/b", "a//b", "/a/b", "a/b/c", "a/b/c/d", "ab/c"];
        for depth in 0..4 {
            for (id, other) in ids.iter().flat_map(|id| ids.map(|other| (id, other))) {
                let root = Scope::root_of(id, depth);
                let has_same_root = root == Scope::root_of(other, depth);
                assert_eq!(root.contains(Scope::one(other)), has_same_root, "{root:?} {other}");
            }
        }
        assert_eq!(Scope::root_of("a/b/c", 1), Scope::under("a/"));
        assert_eq!(Scope::root_of("a/b", 2), Scope { prefix: "a/", reach: Reach::Flat });
    }

    #[test]
    fn a_prefix_shares_with_a_flat_root_only_what_lies_directly_in_it() {
        let (flat, run) = (Scope::root_of("frame", 1), Scope::under("run/"));
        let shared = Scope::under("run").shared_with(flat);
        assert_eq!(shared, Some(Scope { prefix: "run", reach: Reach::Flat }));
        assert_eq!(run.shared_with(flat), None);
        assert_eq!(Scope::under("run").shared_with(run), Some(run));
        assert_eq!(Scope::under("run/10").shared_with(Scope::one("run/1")), None);
    }
}
