//! When a write stops relying on a keeper, going by the others, and when it starts afresh.

use chunkcast_wire::timeouts::{KEEPER_STARVED, KEEPER_STRAGGLING, WRITE_STALL};
use chunkcast_wire::{NetOut, REPLICAS, ServerId, Time};

use super::Write;
use crate::sender::member::{Member, Step};
use crate::sender::outbound::Outbound;
use crate::sender::peers::{CROWDED_LOAD, STRAGGLING_PORT};
use crate::sender::shared::Shared;

/// Chance seldom takes more of a keeper's bursts in a row.
const MOST_BURSTS_IN_VAIN: u32 = 8;
/// A disk that needs longer than so many doublings of its first wait is hung.
const MAX_DISK_DOUBLINGS: u32 = 3;

/// The writer's bound, or else what it has measured of its link, in bytes a second.
fn own_link_rate(now: Time, shared: &Shared) -> f64 {
    let bound = shared.token_bucket.rate();
    if bound.is_finite() { bound } else { shared.egress.link_rate(now) }
}

impl Write {
    /// Whether starting afresh is cheaper than mending, or all that is left to try.
    pub(super) fn is_hopeless(&mut self, now: Time, shared: &Shared) -> bool {
        if self.outbounds.iter().any(Outbound::has_credit) {
            self.progress_at = now;
        }
        // A late keeper that nobody has replaced would only get the same work again.
        let is_mended = self.members().filter(|member| member.counts()).count() >= REPLICAS;
        let is_needed = |it: &Member| it.counts() || (!is_mended && it.keep && it.is_in_touch());
        let is_decided = self.members().any(|member| member.verdict.is_some());
        let is_noting =
            |it: &Member| is_decided && it.late && matches!(it.step, Step::Stored | Step::Counted);
        let is_at_disk = |it: &Member| it.step == Step::Writing || is_noting(it);
        let writing = self.members().any(|member| is_at_disk(member) && is_needed(member));
        // Starting afresh gives a slow disk the same work anew, so it gets twice as long each time.
        let disk_stall = 6 * WRITE_STALL * (1 << self.disk_stalls.min(MAX_DISK_DOUBLINGS));
        if now - self.progress_at > if writing { disk_stall } else { WRITE_STALL } {
            self.disk_stalls += u32::from(writing);
            self.strikes += 1;
            return true;
        }
        let live = self.members().filter(|member| !member.silent).count();
        // Starting afresh wastes what the other ports have received, and mending costs our own link a
        // whole chunk for each member that is missing.
        let ports_are_scarcer =
            self.narrowed && live == REPLICAS - 1 && shared.peers.mean_load > CROWDED_LOAD;
        let parts = if ports_are_scarcer { 8 } else { 2 };
        let barely_begun = |outbound: &Outbound| {
            outbound.is_multicast() && outbound.sent * parts < outbound.pieces
        };
        self.members().all(|member| member.step == Step::Receiving)
            && (live == 0 || (live < REPLICAS && self.outbounds.iter().all(barely_begun)))
    }

    /// A stand-in is chosen on old reports, and its port may be slow too. Since it keeps gaining
    /// pieces, [`Write::mark_late`] would wait for it many times as long as the other keepers took.
    pub(super) fn mark_straggling_singles(&mut self, now: Time, shared: &mut Shared) {
        let whole = self.members().filter(|member| member.step > Step::Receiving);
        let most = whole.map(|member| shared.peers[member.server].capacity).fold(0.0, f64::max);
        for outbound in self.outbounds.iter_mut().skip(1) {
            let is_far_from_done = outbound.seconds_left(now) > KEEPER_STARVED.as_secs_f64();
            if let [member] = &mut outbound.members[..]
                && member.counts()
                && is_far_from_done
                && now - member.step_since >= KEEPER_STRAGGLING
                && shared.peers[member.server].capacity
                    < STRAGGLING_PORT * most.min(shared.token_bucket.rate())
            {
                member.late = true;
                shared.peers[member.server].on_late(now);
            }
        }
    }

    /// A keeper with a slow port holds its whole group to that pace, so it never seems late beside the
    /// others. Replaces such keepers, if spares or servers outside the group can stand in.
    pub(super) fn replace_straggling_keepers(
        &mut self,
        now: Time,
        shared: &mut Shared,
        net: &mut NetOut,
    ) {
        let Some(outbound) =
            self.outbounds.first().filter(|outbound| outbound.sent < outbound.pieces)
        else {
            return;
        };
        let straggles = |member: &&Member| member.held_up >= KEEPER_STRAGGLING;
        let paced = || outbound.members.iter().filter(|member| member.is_paced());
        if !paced().any(|member| straggles(&member)) {
            return;
        }
        let sound = || paced().filter(|it| !straggles(it)).map(|it| &shared.peers[it.server]);
        let Some(most) = sound().map(|peer| peer.capacity).reduce(f64::max) else { return };
        let missing = REPLICAS.saturating_sub(sound().count());
        let is_stand_in = |&&server: &&ServerId| {
            let peer = &shared.peers[server];
            peer.is_usable(now)
                && peer.capacity >= STRAGGLING_PORT * most.min(shared.token_bucket.rate())
                && self.members().all(|member| member.server != server)
        };
        // Each stand-in from outside costs our own link a whole chunk. If that link is the bottleneck,
        // some servers report its rate as their own capacity, and the others report no limit.
        let pace = sound().map(|peer| peer.share).fold(own_link_rate(now, shared), f64::min);
        let seconds_anew = (missing + 1) as f64 * self.payload.total_bytes() as f64 / pace;
        if outbound.seconds_left(now) <= seconds_anew
            || shared.router.servers.iter().filter(is_stand_in).count() < missing
        {
            return;
        }
        let unfit =
            outbound.members.iter().filter(|it| straggles(it) || (it.lagging && missing > 0));
        for server in Vec::from_iter(unfit.map(|member| member.server)) {
            self.outbounds[0].do_without(now, server);
            shared.peers[server].on_late(now);
        }
        self.outbounds[0].judge_members(now, shared, net);
    }

    /// Marks a keeper that is late *compared with another*, or whose disk takes far longer than whole
    /// writes usually do. What slows all servers, such as a shared disk or an election, marks none.
    /// Returns when the next one would be late.
    pub(super) fn mark_late(&mut self, now: Time, shared: &mut Shared) -> Time {
        let mut wake = Time::NEVER;
        for (outbound, at) in self.places(Member::counts) {
            let member = &self.outbounds[outbound].members[at];
            let is_ahead = |other: &&Member| other.keep && other.step > member.step;
            let ahead = self.members().filter(is_ahead);
            let class = shared.class(&self.payload);
            // Ports differ more than disks do, as they are shared with different writers.
            let factor = if member.step == Step::Receiving { 4 } else { 2 };
            let (allowed, may_hedge) = match ahead.map(|it| it.took[member.step as usize]).max() {
                Some(took) => (
                    factor * took.max(class.settling()) + shared.timing.patience(),
                    class.may_hedge(),
                ),
                // The disks of all its keepers may hang at once, while other servers' disks go on.
                None if member.step == Step::Writing => {
                    let usual_end = member.step_since + 4 * class.settling();
                    let others_go_on = shared.window.last_decided_at() > usual_end;
                    (4 * class.settling() + KEEPER_STARVED, others_go_on || class.may_hedge())
                }
                None => continue,
            };
            let deadline = member.step_since + if may_hedge { allowed } else { 8 * allowed };
            // The allowance grows with how long the others took, and may be many seconds. A disk
            // that hangs must not be waited for that long once they are done.
            let others_done_at = self.members().filter(is_ahead).map(|it| it.step_since).max();
            let deadline = match others_done_at.filter(|_| member.step > Step::Receiving) {
                Some(at) => deadline.min(at.max(member.step_since) + KEEPER_STARVED),
                None => deadline,
            };
            if deadline <= now {
                shared.peers[member.server].on_late(now);
                self.outbounds[outbound].members[at].late = true;
                shared.class_mut(&self.payload).on_hedge();
            } else {
                wake = wake.min(deadline);
            }
        }
        wake
    }

    /// Marks the keepers that are behind another member and have long gained no piece. This applies
    /// even to one that was promoted for want of a better.
    pub(super) fn mark_starved(&mut self, now: Time) {
        // One whose data waits its turn behind our older writes has had no chance.
        let has_unsent = self.has_unsent();
        let Some(best) = self.members().map(|member| (member.step, member.have)).max() else {
            return;
        };
        for member in self.outbounds.iter_mut().flat_map(|outbound| &mut outbound.members) {
            let judged = member.starved_at.is_some_and(|at| at >= member.step_since);
            if member.keep
                && !member.silent
                && !judged
                && member.step == Step::Receiving
                && (member.step, member.have) < best
                && now - member.step_since.max(member.gained_at) >= KEEPER_STARVED
                && (!has_unsent || member.bursts_in_vain > MOST_BURSTS_IN_VAIN)
            {
                (member.late, member.lagging, member.needed) = (true, true, false);
                member.starved_at = Some(now);
            }
        }
    }
}
