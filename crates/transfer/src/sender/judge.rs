//! The one judge of whether a write should go on waiting for a member.
//!
//! Every test is relative. A member is judged against the other members, or against what a stand-in
//! would take. So what slows all servers, such as an election or the writer's own link, faults none,
//! and no timer doubles every write just when the cluster is weakest.

use std::time::Duration;

use chunkcast_wire::timeouts::{
    KEEPER_STARVED, KEEPER_STRAGGLING, LONGEST_PORT_QUEUE, MEMBER_DEAF,
};
use chunkcast_wire::{REPLICAS, Time};

use super::member::{Member, Step};
use super::outbound::Outbound;
use super::payload::Payload;
use super::peers::{LEAST_SECONDS, MARGIN, Peer};
use super::shared::{OWN_LOAD_AT_BOUND, Shared};
use crate::CROWDED_LOAD;

/// A member that gets nothing for this part of the time is better served by unicast.
const MOST_STALLED: f64 = 0.4;
/// Fewer pieces may be lost again and again by chance.
const FEWEST_PIECES_JUDGED: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It does not answer, while other servers do.
    Silent,
    /// It answers, but the data does not reach it.
    Deaf,
    /// By its own reports, the write would end far sooner without it.
    Slow,
    /// It has kept the write waiting far longer than the other members did.
    Late,
}

/// What the judge sees of a write.
pub struct Case<'a> {
    pub outbounds: &'a [Outbound],
    pub payload: &'a Payload,
    pub is_settled: bool,
    /// The factor on its patience.
    pub leniency: u32,
}

impl Case<'_> {
    fn members(&self) -> impl Iterator<Item = &Member> {
        self.outbounds.iter().flat_map(|outbound| &outbound.members)
    }
}

pub struct Judge<'a> {
    now: Time,
    write: Case<'a>,
    shared: &'a Shared,
    /// When a member that is sound now will be at fault, if nothing is heard until then.
    pub next_at: Time,
}

/// Starts and stops the clocks that the judge reads. Call before each judging.
pub fn note_waits(now: Time, outbounds: &mut [Outbound], shared: &Shared) {
    let capacity = |it: &Member| shared.peers[it.server].capacity.min(shared.token_bucket.rate());
    // A queue in front of our own link lowers the capacity of just the members that it has reached.
    let reached = outbounds.iter().flat_map(|it| &it.members).filter(|it| {
        it.flight.window.is_none()
            || ((it.step, it.have) > (Step::Receiving, 0) && !it.flight.has_timed_out())
    });
    let proven = |it: &Member| capacity(it).min(shared.peers[it.server].proven_capacity());
    let best = reached.map(proven).fold(0.0, f64::max);
    let members = outbounds.iter().flat_map(|it| &it.members);
    let with_room = members.filter(|it| shared.peers[it.server].load < CROWDED_LOAD);
    let (step, have) = with_room.map(|it| (it.step, it.have)).max().unwrap_or((Step::Receiving, 0));
    let is_far_behind = |it: &Member| {
        step > Step::Receiving || f64::from(have) > MARGIN * f64::from(it.have.max(1))
    };
    for outbound in outbounds {
        outbound.note_waits(now);
        // A copy of its own may wait behind our other writes.
        let had_chance = outbound.is_multicast() || outbound.sent == outbound.pieces;
        for member in &mut outbound.members {
            let straggles = MARGIN * capacity(member) < best;
            member.straggles_since = straggles.then(|| member.straggles_since.unwrap_or(now));
            let trails = member.keep
                && member.step == Step::Receiving
                && is_far_behind(member)
                && (had_chance || member.flight.has_timed_out());
            member.trails_since = trails.then(|| member.trails_since.unwrap_or(now));
        }
    }
}

impl<'a> Judge<'a> {
    pub fn new(now: Time, write: Case<'a>, shared: &'a Shared) -> Judge<'a> {
        Judge { now, write, shared, next_at: Time::NEVER }
    }

    /// What is newly wrong with `member` of `outbound`.
    pub fn fault_of(&mut self, outbound: &Outbound, member: &Member) -> Option<Fault> {
        if member.silent {
            None
        } else if self.is_silent(member) {
            Some(Fault::Silent)
        } else if self.write.is_settled {
            None
        } else if self.is_deaf(outbound, member) {
            Some(Fault::Deaf)
        } else if member.slow_at.is_some() {
            None
        } else if self.is_slow(outbound, member) {
            Some(Fault::Slow)
        } else {
            let deadline =
                self.credit_due_at(outbound, member).min(self.step_due_at(outbound, member));
            let deadline = deadline.min(self.data_due_at(outbound, member));
            let deadline = deadline.min(self.trailing_ends_at(outbound, member));
            if deadline > self.now {
                self.next_at = self.next_at.min(deadline);
            }
            (deadline <= self.now).then_some(Fault::Late)
        }
    }

    /// Whether the data has stopped now and then for most of a group, as under storm control.
    pub fn has_faltered(&self, outbound: &Outbound) -> bool {
        // Once groups have failed, one lost window is enough. A throttle may let just enough trickle through.
        let is_suspect = self.shared.fallback.is_on();
        let falters = |it: &&Member| {
            self.has_stalled(outbound, it, MOST_STALLED / MARGIN)
                || self.is_throttled(outbound, it)
                || (is_suspect && it.step == Step::Receiving && it.flight.has_timed_out())
        };
        let faltering = outbound.paced().filter(falters).count();
        outbound.is_multicast() && 2 * faltering > outbound.paced().count()
    }

    /// Whether a transfer has barely moved in a second, while other servers report far quicker ports than
    /// any of its own. No member is then slow beside another.
    pub fn crawls(&self, outbound: &Outbound) -> bool {
        let (now, peers) = (self.now, &self.shared.peers);
        if outbound.time_sending() < 2 * KEEPER_STRAGGLING
            || MARGIN * f64::from(outbound.sent) > f64::from(outbound.pieces)
        {
            return false;
        }
        let best = outbound.paced().map(|it| peers[it.server].capacity).fold(0.0, f64::max);
        let others = self.shared.router.servers.iter().map(|&server| &peers[server]);
        let is_quicker =
            |it: &&Peer| it.is_usable(now) && it.is_fresh(now) && it.share > MARGIN * MARGIN * best;
        others.filter(is_quicker).count() >= REPLICAS
    }

    /// Whether a chain would end sooner if it began afresh. A slow port there holds back all the members behind
    /// it, so that none is ever ahead, and there is no spare. We wait as long as a fresh start would take.
    pub fn is_chain_held_up(&self, outbound: &Outbound) -> bool {
        let (now, peers) = (self.now, &self.shared.peers);
        let sending = self.write.payload.total_bytes() as f64 / self.best_pace();
        let anew = 2.0 * sending + self.shared.timing.patience().as_secs_f64();
        let waited = (now - outbound.began_at).as_secs_f64();
        let capacity =
            |it: &Member| peers[it.server].capacity(now).min(self.shared.token_bucket.rate());
        let holds_up = |member: &Member| {
            let left = outbound.pieces.saturating_sub(member.have);
            let is_quicker = |other: &Member| capacity(other) > MARGIN * capacity(member);
            member.step == Step::Receiving
                && waited.min(waited * f64::from(left) / f64::from(member.have.max(1))) > anew
                && outbound.paced().filter(|it| it.server != member.server).all(is_quicker)
                && self.shared.router.servers.len() > REPLICAS
        };
        let is_late = |first: &Member| first.slow_at.is_some() && first.step == Step::Receiving;
        outbound.is_chain() && (is_late(&outbound.members[0]) || outbound.paced().any(holds_up))
    }

    fn is_silent(&self, member: &Member) -> bool {
        let Shared { peers, timing, .. } = self.shared;
        let Some(question) = member.question.filter(|it| timing.is_enough(it.tries)) else {
            return false;
        };
        let (peer, patience) = (&peers[member.server], self.shared.patience_with(member.server));
        // A slow server is asked one question at a time, so this one may never have left.
        let answers_others = peer.questions.is_slow() && peer.report_age(self.now) < patience;
        // Hundreds of writes wait for one hard disk. A stand-in takes cycles, so no hiccup is worth sending them again.
        let is_at_disk = member.step > Step::Receiving;
        let slack = if is_at_disk { peer.disk_class.cycle() / 2 } else { Duration::ZERO };
        !answers_others && peers.heard_at > question.since + patience * self.write.leniency + slack
    }

    fn is_deaf(&self, outbound: &Outbound, member: &Member) -> bool {
        let Shared { peers, fallback, .. } = self.shared;
        let stalled = member.flight.stalled;
        // There is no better way to it than unicast, and a stand-in would begin again on a path as lossy.
        // So the longer its pieces took to come, the longer a pause may last before they are thrown away.
        let pause = 2 * KEEPER_STARVED + (member.gained_at - outbound.began_at);
        let gains = member.have > 0 && self.now - member.gained_at < pause;
        // But loss multiplies along a chain, where a copy of its own is a better way.
        let is_lossy = stalled > KEEPER_STARVED || self.is_throttled(outbound, member);
        let has_better_way = outbound.is_multicast() || (outbound.is_chain() && is_lossy);
        if member.step > Step::Receiving || (gains && !has_better_way) {
            return false;
        }
        // Once groups have failed, one that is under way or on trial is given up sooner.
        (fallback.is_on() && self.has_faltered(outbound))
            || (stalled > peers[member.server].longest_wait_for_data()
                && self.has_stalled(outbound, member, MOST_STALLED))
            || (member.keep && self.is_throttled(outbound, member))
    }

    /// Whether the member still lacks data, though repairs to its group have cost more than unicast
    /// would. A token bucket lets a piece through every few milliseconds, so the member never stalls.
    /// Slow answers earn it no more time, since data that only waits in a queue draws no repairs.
    fn is_throttled(&self, outbound: &Outbound, member: &Member) -> bool {
        let peer = &self.shared.peers[member.server];
        member.step == Step::Receiving
            && outbound.group_repairs / REPLICAS as u32 > outbound.sent.max(FEWEST_PIECES_JUDGED)
            && outbound.time_sending() > MEMBER_DEAF
            && !peer.may_overflow()
    }

    /// Whether the member has answered and yet got nothing for over `part` of the time, with no crowd to
    /// explain that.
    fn has_stalled(&self, outbound: &Outbound, member: &Member, part: f64) -> bool {
        member.flight.stalled.as_secs_f64() > part * outbound.time_sending().as_secs_f64()
            && !self.shared.peers[member.server].may_overflow()
    }

    fn is_slow(&self, outbound: &Outbound, member: &Member) -> bool {
        let (now, peers) = (self.now, &self.shared.peers);
        if outbound.sent == outbound.pieces || member.step > Step::Receiving {
            return false;
        }
        let (peer, bytes) = (&peers[member.server], self.write.payload.total_bytes());
        if !member.keep {
            let keepers = outbound.paced().filter(|it| it.keep).map(|it| peers[it.server].share);
            let pace = keepers.fold(self.shared.token_bucket.rate(), f64::min);
            return outbound.paced().count() > REPLICAS && peer.cannot_keep_up(now, pace, bytes);
        }
        let pace = self.best_pace();
        let left = (outbound.pieces - outbound.sent) as usize * self.shared.packet_bytes();
        let seconds = |it: &Member| peers[it.server].seconds_to_store(now, left, pace);
        let (quick, is_full) = (seconds(member) / MARGIN, peer.load >= CROWDED_LOAD);
        let is_quick = |it: &&Member| {
            let other = &peers[it.server];
            let overruns_it = is_full && peer.cannot_keep_up(now, other.share.min(pace), bytes);
            it.slow_at.is_none() && other.is_fresh(now) && (overruns_it || seconds(it) < quick)
        };
        if (quick > LEAST_SECONDS || is_full)
            && outbound.paced().filter(is_quick).count() >= REPLICAS
        {
            return true;
        }
        // A trio has no other member to compare it with, so the usual port stands in.
        let usual = self.shared.usual_pace();
        if peer.has_slow_port(now, usual)
            && (is_full || left as f64 / peer.share > 2.0 * (bytes as f64 / usual + LEAST_SECONDS))
            && self.shared.cheap_second_try(self.now, self.write.payload).is_some()
        {
            return true;
        }
        // A stand-in from outside costs our link another copy, and a report may dip for a moment. So we
        // wait as long as the stand-in would take, and then only if more than that is left.
        let Some(since) = member.straggles_since else { return false };
        let anew = 2.0 * bytes as f64 / pace + MEMBER_DEAF.as_secs_f64();
        // At our own bound, the other writes lose as much time again.
        let is_bound = self.shared.token_bucket.load(now) >= OWN_LOAD_AT_BOUND;
        let anew = if is_bound { 2.0 * anew } else { anew };
        let is_stand_in = |&server| {
            peers[server].is_usable(now)
                && peers[server].capacity(now) > MARGIN * peer.capacity(now)
                && self.write.members().all(|it| it.server != server || !it.keep)
        };
        let waited = (now - since).as_secs_f64();
        let parts_left =
            f64::from(outbound.pieces - outbound.sent) / f64::from(outbound.sent.max(1));
        waited.min((left as f64 / peer.share).max(waited * parts_left)) > anew
            && self.shared.router.servers.iter().any(is_stand_in)
    }

    /// Whether a spare is worth promoting, and the seconds that it would then need.
    pub fn fitness_of(&self, spare: &Member) -> (bool, f64) {
        let (peer, pace) = (&self.shared.peers[spare.server], self.best_pace());
        let bytes = self.write.payload.total_bytes();
        let left = bytes.saturating_sub(spare.have as usize * usize::from(self.shared.piece_bytes));
        let is_quick =
            spare.straggles_since.is_none() || !peer.cannot_keep_up(self.now, pace, left);
        (is_quick && spare.slow_at.is_none(), peer.seconds_to_store(self.now, left, pace))
    }

    /// The pace that a stand-in might reach.
    fn best_pace(&self) -> f64 {
        let shares = self.write.members().map(|it| self.shared.peers[it.server].share);
        let best = shares.filter(|share| share.is_finite()).reduce(f64::max);
        best.unwrap_or(f64::INFINITY).min(self.shared.token_bucket.rate())
    }

    /// When a member is late whose full window holds back three others.
    fn credit_due_at(&self, outbound: &Outbound, member: &Member) -> Time {
        let Some(since) = outbound.blocked_since.filter(|_| member.blocks()) else {
            return Time::NEVER;
        };
        if member.flight.waits_its_turn()
            || outbound
                .paced()
                .filter(|it| !it.blocks() && (it.step, it.have) > (member.step, member.have))
                .count()
                < REPLICAS
        {
            return Time::NEVER;
        }
        // The keepers can go on without the spares at no cost to anybody.
        let keepers_wait = || outbound.paced().all(|it| !it.keep || !it.blocks());
        if keepers_wait()
            && self.shared.can_do_without_spares(self.now, self.write.payload)
            && self.shared.trio_of(outbound).is_some()
        {
            return since.max(member.step_since) + self.shared.timing.retry();
        }
        // Credit from a port that others have filled is late because our data queues there. Sending past
        // it would lengthen the queue, until every writer had left the port out.
        let is_crowded = self.shared.peers[member.server].is_crowded();
        let queue = if is_crowded { LONGEST_PORT_QUEUE } else { Duration::ZERO };
        // No stand-in would get past a queue in front of our own link either.
        let queue = queue.max(self.shared.peers.own_queue(self.now));
        let trip = member.flight.round_trip.unwrap_or_default();
        let allowed = self.shared.timing.patience() + 2 * trip + queue;
        since.max(member.step_since) + allowed * member.leniency()
    }

    /// When a keeper is late that alone has held the data back, for twice as long as a whole write takes.
    /// The other keepers' own times say nothing then, since they have gone at its pace.
    fn data_due_at(&self, outbound: &Outbound, member: &Member) -> Time {
        let Shared { peers, timing, .. } = self.shared;
        let others = || self.write.members().filter(|it| it.counts() && it.server != member.server);
        let waits = |it: &&Member| {
            let peer = &peers[it.server];
            // Where all ports are full, a stand-in would be no quicker.
            peer.load < CROWDED_LOAD
                && (it.step > Step::Receiving || peer.share > MARGIN * peers[member.server].share)
        };
        if !member.counts()
            || member.step > Step::Receiving
            || member.pardons > 0
            || others().filter(waits).count() < REPLICAS - 1
        {
            return Time::NEVER;
        }
        let Some(anew) = self.shared.cheap_second_try(self.now, self.write.payload) else {
            return Time::NEVER;
        };
        let others_done = others().filter(|it| it.step > Step::Receiving);
        let done_at = others_done.map(|it| outbound.began_at + it.took[0]).max();
        (outbound.began_at.max(member.step_since) + 2 * anew)
            .max(done_at.map_or(Time::ZERO, |at| at + timing.patience()))
    }

    /// When a keeper is late that stays far behind in a write that a stand-in would have in a moment. Reports
    /// and usual times play no part, since a link that has just slowed misleads the one and stretches the other.
    fn trailing_ends_at(&self, outbound: &Outbound, member: &Member) -> Time {
        let Some(since) = member.trails_since else { return Time::NEVER };
        let sending = self.write.payload.total_bytes() as f64 / self.best_pace();
        if MARGIN * sending > MEMBER_DEAF.as_secs_f64()
            || !member.counts()
            || member.pardons > 0
            || outbound.is_chain()
            || !self.shared.peers.own_queue(self.now).is_zero()
        {
            return Time::NEVER;
        }
        // The same link has often used up the hedges.
        let may_hedge = self.shared.class(self.write.payload).may_hedge();
        since.max(member.step_since) + if may_hedge { MEMBER_DEAF } else { KEEPER_STRAGGLING }
    }

    /// When a keeper is late that gets nothing, while the others wait for it with idle ports. It holds
    /// them at its own step, so none is ever a step ahead.
    fn starves_at(&self, member: &Member) -> Time {
        let waits = |it: &&Member| {
            it.keep
                && f64::from(it.have) > MARGIN * f64::from(member.have.max(1))
                && self.shared.peers[it.server].load < CROWDED_LOAD / MARGIN
        };
        match member.step == Step::Receiving
            && self.write.members().filter(waits).count() >= REPLICAS - 1
        {
            true => member.gained_at.max(member.step_since) + KEEPER_STARVED,
            false => Time::NEVER,
        }
    }

    /// When the last piece left, if `member` is the first of a chain.
    fn sent_all_through(&self, member: &Member) -> Option<Time> {
        let is_first = |it: &&Outbound| it.is_chain() && it.members[0].server == member.server;
        let chain = self.write.outbounds.iter().find(is_first)?;
        chain.sent_all_at
    }

    /// When a keeper is late with its present step.
    fn step_due_at(&self, outbound: &Outbound, member: &Member) -> Time {
        let is_queued =
            member.step == Step::Receiving && !self.shared.peers.own_queue(self.now).is_zero();
        if !member.counts() || (is_queued && self.write.outbounds.len() > 1) {
            return Time::NEVER;
        }
        let class = self.shared.class(self.write.payload);
        let ahead = || self.write.members().filter(|it| it.keep && it.step > member.step);
        let (allowed, may_hedge) = match ahead().map(|it| it.took[member.step as usize]).max() {
            Some(took) => {
                // Ports differ more than disks do, as they are shared with different writers.
                let factor = if member.step == Step::Receiving { 4 } else { 2 };
                let allowed = factor * took.max(class.settling()) + self.shared.timing.patience();
                (allowed, class.may_hedge())
            }
            // The disks of all its keepers may hang at once, while other servers' disks go on.
            None if member.step == Step::Writing => {
                let usual_end = member.step_since + 4 * class.settling();
                let others_go_on = self.shared.window.last_decided_at() > usual_end;
                (4 * class.settling() + KEEPER_STARVED, others_go_on || class.may_hedge())
            }
            // The claims of all its keepers may be held up too, while those of other servers pass.
            None if matches!(member.step, Step::Stored | Step::Counted) => {
                let is_overtaken = self.shared.window.has_decided_one_since(member.step_since);
                (4 * class.settling() + KEEPER_STARVED, is_overtaken || class.may_hedge())
            }
            // The data of a whole chain may wait at its first port.
            None if let Some(sent_all_at) = self.sent_all_through(member) => {
                let allowed = 4 * class.settling() + self.shared.timing.patience();
                let is_overtaken = self.shared.window.has_decided_one_since(sent_all_at);
                (sent_all_at - member.step_since + allowed, is_overtaken || class.may_hedge())
            }
            None => return self.starves_at(member),
        };
        // A stand-in that began later and was quick shows nothing about the time before it.
        let since =
            self.write.outbounds.iter().map(|it| it.began_at).fold(member.step_since, Time::max);
        let since = if member.step == Step::Receiving { since } else { member.step_since };
        let deadline = since + if may_hedge { allowed } else { 8 * allowed };
        // That may be many seconds, which is too long to wait for one that gets no further at all. But
        // one whose data waits behind our older writes has had no chance.
        let had_chance =
            member.flight.has_timed_out() || !self.write.outbounds.iter().any(Outbound::has_unsent);
        // The others' time at the log may have been an election, which is over.
        let most = match member.step >= Step::Stored && may_hedge {
            true => KEEPER_STARVED.min(MEMBER_DEAF + 4 * class.settling()),
            false => KEEPER_STARVED,
        };
        match ahead().map(|it| it.step_since).max() {
            Some(at) if had_chance || member.step > Step::Receiving => {
                // Its data may have left long before another keeper was heard to have it all.
                let left_at = outbound.sent_all_at.filter(|_| member.step == Step::Receiving);
                let at = at.min(left_at.unwrap_or(at));
                deadline.min(at.max(member.step_since).max(member.gained_at) + most)
            }
            _ => deadline,
        }
    }
}
