//! What the faults of a run certainly did, and what they may have done.
//!
//! A rule that demands something of a minority uses the time in which a cut surely held. A rule
//! that looks for an excuse uses the time in which a fault may have been felt, recovery included.

use std::collections::BTreeSet;

use crate::story::{Span, Story};
use crate::{Fault, FaultKind, History, Host, MILLISECOND, Nanos, ROLLBACK_NS, SECOND};

pub(crate) const REPLICAS: usize = 3;
const VOTERS: usize = 5;

/// How long a cluster may take to get over a fault that has been undone.
const RECOVERY: Nanos = 3 * SECOND;
/// A burst shorter than this is ordinary packet loss, and excuses nothing.
const MIN_OUTAGE: Nanos = 100 * MILLISECOND;

/// A fault that can excuse something.
pub(crate) struct Blow<'a> {
    pub fault: &'a Fault,
    targets: BTreeSet<Host>,
    /// When it may have been felt.
    pub felt: Span,
}

impl Blow<'_> {
    pub fn is_partition(&self) -> bool {
        self.fault.kind == FaultKind::Partition
    }

    pub fn aims_at(&self, host: Host) -> bool {
        self.targets.contains(&host)
    }

    /// Whether it may keep `host` from working with the majority.
    pub fn disturbs(&self, host: Host) -> bool {
        match self.fault.kind {
            FaultKind::Partition => !self.surely_has_majority(host),
            FaultKind::BitRot => false,
            _ => self.aims_at(host),
        }
    }

    pub fn disturbs_a_voter(&self) -> bool {
        self.fault.voters.iter().any(|&voter| self.disturbs(Host::Server(voter)))
    }

    /// When it surely held.
    pub fn held(&self) -> Span {
        let from = self.fault.start_ns.saturating_add(self.fault.slack_ns);
        Span { from, to: self.fault.end_ns.unwrap_or(Nanos::MAX) }
    }

    fn voters_beside(&self, host: Host) -> usize {
        let beside = |&&voter: &&u16| self.aims_at(Host::Server(voter)) == self.aims_at(host);
        self.fault.voters.iter().filter(beside).count()
    }

    fn surely_has_majority(&self, host: Host) -> bool {
        self.voters_beside(host) * 2 > self.fault.voters.len()
    }

    /// A sixth seat is one that is being replaced, and either of the two may be the one that votes.
    fn surely_has_no_majority(&self, host: Host) -> bool {
        self.voters_beside(host) * 2 < self.fault.voters.len().min(VOTERS)
    }
}

pub(crate) struct Faults<'a> {
    /// In the order of their starts.
    pub blows: Vec<Blow<'a>>,
    partitions: Vec<usize>,
    servers: u16,
    pub repair_after: Nanos,
}

impl<'a> Faults<'a> {
    pub fn new(history: &'a History) -> Faults<'a> {
        let mut blows = Vec::new();
        for fault in &history.faults {
            let undone = fault.end_ns.or(history.healed_ns).unwrap_or(Nanos::MAX);
            let brief = undone.saturating_sub(fault.start_ns) < MIN_OUTAGE;
            if fault.kind == FaultKind::AddServers || fault.kind == FaultKind::BurstLoss && brief {
                continue;
            }
            let to = undone.saturating_add(fault.slack_ns).saturating_add(RECOVERY);
            let targets = fault.targets.iter().copied().collect();
            blows.push(Blow { fault, targets, felt: Span { from: fault.start_ns, to } });
        }
        blows.sort_by_key(|blow| blow.felt.from);
        let partitions = (0..blows.len()).filter(|&at| blows[at].is_partition()).collect();
        let (servers, repair_after) = (history.header.servers, history.header.repair_after_ns);
        Faults { blows, partitions, servers, repair_after }
    }

    pub fn felt(&self, span: Span) -> impl Iterator<Item = &Blow<'a>> + Clone {
        self.blows.iter().filter(move |blow| blow.felt.overlaps(span))
    }

    /// The partitions that surely left `host` without a majority.
    pub fn cutting_off(&self, host: Host) -> impl Iterator<Item = &Blow<'a>> {
        let partitions = self.partitions.iter().map(|&at| &self.blows[at]);
        partitions.filter(move |cut| host != Host::Conductor && cut.surely_has_no_majority(host))
    }

    /// Whether `host` surely had a majority and three healthy servers throughout `span`.
    pub fn could_write(&self, host: Host, span: Span) -> bool {
        let healthy = |host| !self.felt(span).any(|blow| blow.disturbs(host));
        let servers = (0..self.servers).filter(|&server| healthy(Host::Server(server)));
        healthy(host) && servers.take(REPLICAS).count() == REPLICAS && self.majority_stood(span)
    }

    pub fn may_lack_majority(&self, host: Host, span: Span) -> bool {
        !self.could_write(host, span) || self.felt(span).any(Blow::disturbs_a_voter)
    }

    /// A voter that restarts may not vote until most others are back, so it counts as disturbed for
    /// as long as one fault follows another without a calm between them.
    fn majority_stood(&self, span: Span) -> bool {
        let mut episode: Vec<&Blow> = Vec::new();
        let mut episode_end = 0;
        for blow in self.blows.iter().take_while(|blow| blow.felt.from <= span.to) {
            if episode_end < blow.felt.from.min(span.from) {
                episode.clear();
            }
            // A voter that lost its disk may have to be replaced.
            let replacing = if blow.fault.kind.destroys() { self.repair_after } else { 0 };
            episode_end = episode_end.max(blow.felt.to.saturating_add(replacing));
            episode.push(blow);
        }
        let voters: BTreeSet<u16> =
            episode.iter().flat_map(|blow| &blow.fault.voters).copied().collect();
        let disturbed =
            |&&voter: &&u16| episode.iter().any(|blow| blow.disturbs(Host::Server(voter)));
        let seats = episode.iter().map(|blow| blow.fault.voters.len()).min().unwrap_or(VOTERS);
        episode_end < span.from || voters.iter().filter(disturbed).count() * 2 < seats.min(VOTERS)
    }

    /// Whether a fault may have destroyed `server`'s copy of the story's chunk by `until`.
    pub fn harmed(&self, server: u16, story: &Story, until: Nanos) -> bool {
        let stored_by = || {
            let first = |op: &&crate::story::Timed| {
                op.placement().is_some_and(|at| at.generation == 1 && at.holders.contains(&server))
            };
            story.ops.iter().filter(first).map(|op| op.outer().to).min().unwrap_or(Nanos::MAX)
        };
        self.blows.iter().any(|blow| {
            let Fault { kind, start_ns, slack_ns, .. } = *blow.fault;
            let restored_to =
                start_ns.saturating_sub(ROLLBACK_NS + SECOND).saturating_sub(slack_ns);
            kind.destroys()
                && blow.aims_at(Host::Server(server))
                && start_ns <= until
                && story.first_sent <= blow.held().from
                && (kind != FaultKind::Rollback || stored_by() >= restored_to)
        })
    }

    /// Whether faults may have destroyed every copy, which is more than a chunk has to survive.
    pub fn destroyed(&self, story: &Story) -> bool {
        story.placements.iter().any(|placement| {
            placement.holders.iter().all(|&holder| self.harmed(holder, story, Nanos::MAX))
        })
    }
}
