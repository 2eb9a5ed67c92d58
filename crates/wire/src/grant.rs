//! What a limited key may do. Its certificate states that, and servers and voters enforce it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, KeyFingerprint, KeyId, Request, Retirable, Run, RunStage};

/// It is stored in certificates, so its encoding must not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub key: KeyId,
    /// The name of [`KeyId::beamline`].
    pub beamline: String,
    /// The key works only within these runs. With none, it works everywhere. They are in order, and
    /// none lies in another.
    pub prefixes: Vec<Run>,
    /// Seconds since 1970.
    pub expires: Option<u64>,
}

/// Why a key that the cluster's authority has issued no longer works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lapse {
    Revoked,
    Expired,
}

impl Grant {
    /// Whether the key may use this ID, or every ID that has this prefix.
    pub fn covers(&self, id: &str) -> bool {
        self.prefixes.is_empty() || self.prefixes.iter().any(|run| id.starts_with(run.prefix()))
    }

    /// The key's prefixes that start with this one and are longer, in order.
    pub fn prefixes_within(&self, prefix: &str) -> Vec<&Run> {
        let is_within = |run: &&Run| run.prefix().starts_with(prefix) && run.prefix() != prefix;
        self.prefixes.iter().filter(is_within).collect()
    }

    /// Whether the key's holder may learn what is done with `other`.
    pub fn may_know_of(&self, other: KeyFingerprint) -> bool {
        self.prefixes.is_empty() || other == self.key.into()
    }

    /// `calendar` is the time since 1970.
    pub fn has_expired(&self, calendar: Duration) -> bool {
        self.expires.is_some_and(|at| calendar.as_secs() >= at)
    }

    /// Whether the key may ask this, as far as its prefixes go. The answer depends on nothing that is
    /// stored, so a refusal tells nothing either.
    ///
    /// A listing that is wider than one of the key's prefixes is narrowed to that.
    pub fn confine(&self, request: &mut Request) -> bool {
        match request {
            _ if self.prefixes.is_empty() => true,
            Request::Locate(id) | Request::KnownEviction(id) | Request::Suspect(id, _) => {
                self.covers(id.as_str())
            }
            Request::Read(chunk)
            | Request::ReadCommitted(chunk)
            | Request::Receipt(chunk)
            | Request::WhyBarred(chunk)
            | Request::Readmit { chunk, .. }
            | Request::ReadSlice { chunk, .. } => self.covers(chunk.id.as_str()),
            Request::Lookup(ids) => ids.iter().all(|id| self.covers(id.as_str())),
            Request::List { prefix, .. }
            | Request::Follow { prefix, .. }
            | Request::FollowWhenNew { prefix, .. }
            | Request::Quotas { prefix }
            | Request::Holds { prefix }
            | Request::HeldRuns { prefix, .. }
            | Request::Damaged { prefix, .. }
            | Request::Doubts { prefix, .. }
            | Request::ListKnown { prefix, .. }
            | Request::EvictedRun { prefix, .. }
            | Request::RetiredRuns { prefix, .. } => self.narrow(prefix),
            Request::RunState(run) | Request::ArchivedRun { within: run, .. } => {
                self.covers(run.prefix())
            }
            Request::FollowerGroup(request) => self.covers(request.prefix()),
            Request::Runs { within, .. } => {
                within.as_ref().is_some_and(|run| self.covers(run.prefix()))
            }
            // These tell of machines and of the whole cluster's counts, and name no run.
            Request::Map | Request::Versions | Request::Vitals | Request::HasReceipts(_) => true,
            // Their answers are confined.
            Request::Status | Request::Writers => true,
            Request::Retire(it) | Request::RetireEvenIfAbsent(it) => self.may_order(&it.target),
            Request::FindRetirable(target) => self.may_order(target),
            Request::Catalogue { .. }
            | Request::DrainAsOf { .. }
            | Request::Beamlines
            | Request::NoteArchive { .. }
            | Request::Scrub
            | Request::Discard
            | Request::Activate(_)
            | Request::Decide { .. }
            | Request::Recovery(_)
            | Request::Restrict(_)
            | Request::StandingOrders
            | Request::Restrictions => false,
        }
    }

    /// Leaves out what the key may not learn. Every field is named, so that a new one must be judged here.
    pub fn confine_status(&self, status: &mut ClusterStatus) {
        #[rustfmt::skip]
        let ClusterStatus {
            damaged_archives,
            // These tell of machines.
            leader: _, term: _, seats: _, wanted_seats: _, needs_every_voter: _,
            unknown_servers: _, absent_voters: _, awaited_voters: _, awaited_for: _,
            voters_short_of_space: _, log_is_full: _, servers: _, groups: _,
            // These count over the whole cluster, and name no run.
            chunks: _, bytes: _, commits: _, pending_claims: _, batches: _, leaders: _,
            healing: _, custody: _,
        } = status;
        let is_own = |run: &str| self.covers(run) || !self.prefixes_within(run).is_empty();
        damaged_archives.retain(|it| is_own(it.run.prefix()));
    }

    /// Whether an admin with these limits may sign this. Others follow the place of an archive with
    /// rights of their own, so only an admin of all runs may name one.
    pub fn may_order(&self, target: &Retirable) -> bool {
        let names_no_archive = matches!(target.stage(), RunStage::Sealed | RunStage::Retired);
        self.prefixes.is_empty() || (self.covers(target.name()) && names_no_archive)
    }

    /// Cuts a prefix down to what the key may see, or returns false.
    pub fn narrow(&self, prefix: &mut String) -> bool {
        if self.covers(prefix) {
            return true;
        }
        let [only] = self.prefixes_within(prefix)[..] else { return false };
        *prefix = only.prefix().into();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grant(prefixes: &[&str]) -> Grant {
        let prefixes = prefixes.iter().map(|it| it.parse().unwrap()).collect();
        Grant { key: KeyId::limited("mx", 1, true), beamline: "mx".into(), prefixes, expires: None }
    }

    #[test]
    fn a_prefix_covers_whole_names_only() {
        let grant = grant(&["mx1", "saxs/p7/"]);
        assert!(["mx1/", "mx1/0", "saxs/p7/a/0"].iter().all(|id| grant.covers(id)));
        assert!(!["", "mx1", "mx10/0", "saxs/0", "saxs/p70/0"].iter().any(|id| grant.covers(id)));
    }

    #[test]
    fn a_status_names_only_archives_that_hold_the_keys_runs() {
        let at = |run: &str| crate::ArchiveAt { run: run.parse().unwrap(), place: "/tape".into() };
        let damaged_archives = ["mx1", "mx1/p7/a", "mx1/p70", "saxs"].map(at).into();
        let mut status = ClusterStatus { damaged_archives, ..ClusterStatus::default() };
        grant(&["mx1/p7"]).confine_status(&mut status);
        assert_eq!(status.damaged_archives, ["mx1", "mx1/p7/a"].map(at));
    }

    #[test]
    fn a_wide_listing_is_narrowed_only_if_that_leaves_out_nothing_of_the_keys_own() {
        let grant = grant(&["mx1", "saxs/p7"]);
        let listed = |prefix: &str| {
            let mut prefix = prefix.to_owned();
            grant.narrow(&mut prefix).then_some(prefix)
        };
        assert_eq!(listed("mx1/a").as_deref(), Some("mx1/a"));
        assert_eq!(listed("mx").as_deref(), Some("mx1/"));
        assert_eq!(listed("saxs/").as_deref(), Some("saxs/p7/"));
        assert_eq!([listed(""), listed("mx2"), listed("mx10")], [None, None, None]);
    }
}
