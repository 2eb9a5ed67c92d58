//! What the faults of a run certainly did, and what they may have done.
//!
//! A rule that demands something of a minority uses the time in which a cut surely held. A rule
//! that looks for an excuse uses the time in which a fault may have been felt, recovery included.

use std::collections::BTreeSet;

use crate::excuse::Cause;
use crate::outages::{Outages, Severity};
use crate::story::{Span, Story, Timed};
use crate::{
    Fault, FaultKind, History, Host, MILLISECOND, Nanos, Outcome, Placement, ROLLBACK_NS, SECOND,
};

pub(crate) const REPLICAS: usize = 3;
pub(crate) const VOTERS: usize = 5;
pub(crate) const VOTERS_OF_LARGE_CLUSTER: usize = 7;

/// How many of so many seats vote, leaving out one that is being replaced.
pub(crate) fn lasting_seats(seats: usize) -> usize {
    if seats >= VOTERS_OF_LARGE_CLUSTER { VOTERS_OF_LARGE_CLUSTER } else { seats.min(VOTERS) }
}

/// How long a cluster may take to get over a fault that has been undone.
const RECOVERY: Nanos = 3 * SECOND;
/// How long a server may take to report back once its fault is undone.
const RETURN_WITHIN: Nanos = SECOND;
/// Destroyed copies must have been rebuilt once the cluster has had `repair_after` and this long
/// with no fault.
const HEAL_WITHIN: Nanos = 30 * SECOND;
/// A burst shorter than this is ordinary packet loss, and excuses nothing.
const MIN_OUTAGE: Nanos = 100 * MILLISECOND;

/// A fault that can excuse something.
pub(crate) struct Blow<'a> {
    pub fault: &'a Fault,
    /// Its place in [`History::faults`].
    pub number: usize,
    targets: BTreeSet<Host>,
    /// When it may have been in force.
    pub active: Span,
    /// The same, and the time that the cluster may take to get over it.
    pub felt: Span,
    /// Until when the copies that it destroyed may have been missing.
    healed_by: Nanos,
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

    /// A sixth or eighth seat is one that is being replaced, and either of the two may be the one that votes.
    fn surely_has_no_majority(&self, host: Host) -> bool {
        self.voters_beside(host) * 2 < lasting_seats(self.fault.voters.len())
    }
}

pub(crate) struct Faults<'a> {
    /// In the order of their starts.
    pub blows: Vec<Blow<'a>>,
    partitions: Vec<usize>,
    servers: u16,
    /// With those that were added.
    pub servers_ever: u16,
    pub repair_after: Nanos,
    /// The servers whose disks were read at the end.
    pub audited: &'a [u16],
}

impl<'a> Faults<'a> {
    pub fn new(history: &'a History) -> Faults<'a> {
        let mut blows = Vec::new();
        for (number, fault) in history.faults.iter().enumerate() {
            let undone = fault.end_ns.or(history.healed_ns).unwrap_or(Nanos::MAX);
            let brief = undone.saturating_sub(fault.start_ns) < MIN_OUTAGE;
            if fault.kind == FaultKind::AddServers || fault.kind == FaultKind::BurstLoss && brief {
                continue;
            }
            let active = Span { from: fault.start_ns, to: undone.saturating_add(fault.slack_ns) };
            let felt = Span { to: active.to.saturating_add(RECOVERY), ..active };
            let targets = fault.targets.iter().copied().collect();
            blows.push(Blow { fault, number, targets, active, felt, healed_by: Nanos::MAX });
        }
        blows.sort_by_key(|blow| blow.felt.from);
        let partitions = (0..blows.len()).filter(|&at| blows[at].is_partition()).collect();
        let (servers, repair_after) = (history.header.servers, history.header.repair_after_ns);
        for at in 0..blows.len() {
            blows[at].healed_by = healed_by(&blows[at], &blows, repair_after);
        }
        let struck = history.faults.iter().flat_map(|fault| &fault.targets);
        let counts = struck.filter_map(|host| Some(host.server()?.saturating_add(1)));
        let servers_ever = counts.fold(servers, u16::max);
        let audited = history.audit.as_ref().map_or(&[][..], |it| &it.servers);
        Faults { blows, partitions, servers, servers_ever, repair_after, audited }
    }

    pub fn felt(&self, span: Span) -> impl Iterator<Item = &Blow<'a>> + Clone {
        self.blows.iter().filter(move |blow| blow.felt.overlaps(span))
    }

    /// The partitions that surely left `host` without a majority.
    pub fn cutting_off(&self, host: Host) -> impl Iterator<Item = &Blow<'a>> {
        let partitions = self.partitions.iter().map(|&at| &self.blows[at]);
        partitions.filter(move |cut| host != Host::Conductor && cut.surely_has_no_majority(host))
    }

    /// The fault that may have left `host` without a majority, an open log or three healthy servers, at
    /// some moment in `span`.
    pub fn obstacle_to_writing(&self, outages: &Outages, host: Host, span: Span) -> Option<Cause> {
        let no_majority = outages.of_majority(host, span, Severity::DownOrSlow);
        no_majority.or_else(|| outages.of_roll_call(span)).or_else(|| {
            let outage =
                |server| outages.of_host(Host::Server(server), host, span, Severity::DownOrSlow);
            let too_few = self.healthy(outages, host, span).len() < REPLICAS;
            too_few.then(|| (0..self.servers).filter_map(outage).max())?
        })
    }

    /// The servers that `host` could surely work with throughout `span`.
    pub fn healthy(&self, outages: &Outages, host: Host, span: Span) -> Vec<u16> {
        let is_healthy = |&server: &u16| {
            outages.of_host(Host::Server(server), host, span, Severity::DownOrSlow).is_none()
        };
        (0..self.servers).filter(is_healthy).collect()
    }

    /// Whether the fault lasted for long enough that its targets may have been fenced.
    pub fn may_fence(&self, blow: &Blow) -> bool {
        let ended = blow.held().to.saturating_add(blow.fault.slack_ns);
        ended.saturating_sub(blow.fault.start_ns).saturating_add(RETURN_WITHIN) >= self.repair_after
    }

    /// Whether a fault during `span` may have had another server take over `holder`'s copies. Short
    /// absences count too, as several in a row may look like a long one.
    pub fn may_have_replaced(&self, holder: u16, span: Span) -> bool {
        let host = Host::Server(holder);
        self.felt(span).any(|blow| blow.disturbs(host) || blow.aims_at(host))
    }

    /// The fault that may have destroyed `server`'s copy, if it may still be missing during `span`.
    pub fn missing_copy(&self, server: u16, story: &Story, span: Span) -> Option<Cause> {
        let lost_for_good = self.destroyed(story);
        let until = |blow: &Blow| if lost_for_good { Nanos::MAX } else { blow.healed_by };
        let blow = self.harms(server, story, span.to).find(|blow| span.from <= until(blow))?;
        Some(Cause::Fault { number: blow.number, until: until(blow) })
    }

    /// Whether a fault may have destroyed `server`'s copy of the story's chunk by `until`.
    pub fn harmed(&self, server: u16, story: &Story, until: Nanos) -> bool {
        self.harms(server, story, until).next().is_some()
    }

    /// The same, and none may have done so later.
    pub fn last_harmed_by(&self, server: u16, story: &Story, until: Nanos) -> bool {
        self.harms(server, story, Nanos::MAX).last().is_some_and(|it| it.fault.start_ns <= until)
    }

    fn harms(&self, server: u16, story: &Story, until: Nanos) -> impl Iterator<Item = &Blow<'a>> {
        let stored_by = move || {
            let first = |op: &&crate::story::Timed| {
                op.placement().is_some_and(|at| at.generation == 1 && at.holders.contains(&server))
            };
            story.ops.iter().filter(first).map(|op| op.outer().to).min().unwrap_or(Nanos::MAX)
        };
        self.blows.iter().filter(move |blow| {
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
    ///
    /// A put that succeeds brings the bytes back. So what was destroyed before the last such put
    /// began is no excuse, unless a holder that the put relied on was destroyed later.
    pub fn destroyed(&self, story: &Story) -> bool {
        let acked = story.ops.iter().filter(|op| matches!(op.outcome, Outcome::Acked(_)));
        let last_put = acked.max_by_key(|op| op.outer().from);
        let began = last_put.map_or(0, |put| put.outer().from);
        let generation = last_put.and_then(Timed::placement).map_or(0, |it| it.generation);
        let struck_since = |&holder: &u16| {
            self.blows.iter().any(|blow| {
                blow.fault.kind.destroys()
                    && blow.aims_at(Host::Server(holder))
                    && began <= blow.held().from
            })
        };
        let mut relied_on = story.placements.iter().filter(|it| it.generation >= generation);
        story.placements.iter().any(|placement| self.lost_together(placement, story))
            && relied_on.any(|placement| placement.holders.iter().any(struck_since))
    }

    /// Whether `server` surely did not run, or was frozen, throughout `span`.
    pub fn was_down(&self, server: u16, span: Span) -> bool {
        let host = Host::Server(server);
        self.blows.iter().any(|blow| {
            (blow.fault.kind.stops() || blow.fault.kind == FaultKind::Pause)
                && blow.aims_at(host)
                // A simulated kill or power loss may come only at its end, after a time of disk errors.
                && !blow.fault.failing.contains(&host)
                && blow.held().contains(span)
        })
    }

    /// Whether what `server` said long before `span` may have reached `client` only during it.
    pub fn may_hold_back(&self, server: u16, client: Host, span: Span) -> bool {
        self.blows.iter().filter(|blow| blow.active.overlaps(span)).any(|blow| {
            match blow.fault.kind {
                FaultKind::Pause => blow.aims_at(client),
                FaultKind::SlowLink => blow.aims_at(client) || blow.aims_at(Host::Server(server)),
                _ => false,
            }
        })
    }

    /// Whether the last holder may have lost its copy before those of the others had been rebuilt.
    fn lost_together(&self, placement: &Placement, story: &Story) -> bool {
        let harms = |&holder: &u16| self.harms(holder, story, Nanos::MAX);
        placement.holders.iter().flat_map(harms).any(|last| {
            let unhealed = |blow: &Blow| {
                blow.active.from <= last.active.from && last.active.from <= blow.healed_by
            };
            placement.holders.iter().all(|holder| harms(holder).any(unhealed))
        })
    }
}

/// The end of the first calm after `blow` that is long enough for healing. Rot is different: it lies
/// still until something reads it, which may take days.
fn healed_by(blow: &Blow, all: &[Blow], repair_after: Nanos) -> Nanos {
    if !matches!(blow.fault.kind, FaultKind::Wipe | FaultKind::Rollback) {
        return Nanos::MAX;
    }
    let calm = repair_after.saturating_add(HEAL_WITHIN);
    let mut calm_from = blow.active.to;
    for other in all {
        if other.active.from > calm_from.saturating_add(calm) {
            break;
        }
        calm_from = calm_from.max(other.active.to);
    }
    calm_from.saturating_add(calm)
}
