//! What a write does about the judge's findings: it names other keepers, narrows, or starts afresh.

use chunkcast_wire::timeouts::{LATE_KEEPER_AVOIDED, SPARE_LIFE, WRITE_STALL};
use chunkcast_wire::{NetOut, Placement, REPLICAS, Refusal, ServerId, Time, Verdict};

use super::{STRIKES_FOR_UNICAST, Write};
use crate::CROWDED_LOAD;
use crate::sender::judge::{Fault, note_waits};
use crate::sender::member::{Member, Step};
use crate::sender::outbound::Outbound;
use crate::sender::shared::Shared;

/// Bounds the copies that one write can cost.
const MAX_OUTBOUNDS: usize = 12;
/// A disk that needs longer than so many doublings of its first wait is hung.
const MAX_DISK_DOUBLINGS: u32 = 3;

impl Write {
    /// Acts on all that has changed or timed out. Returns when to review again. If no transfers are left,
    /// the write goes back to the queue.
    pub fn review(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) -> Time {
        let judged = self.judge_members(now, shared, net);
        let Some(mut wake) = judged.and_then(|at| Some(at.min(self.mend(now, shared, net)?)))
        else {
            self.close(now, shared, net);
            return Time::NEVER;
        };
        self.close_outbounds(now, shared, net, |outbound| outbound.members.is_empty());
        for outbound in &mut self.outbounds {
            wake = wake.min(outbound.keep_in_touch(now, &self.payload, shared, net));
        }
        if self.outbounds.is_empty() {
            self.leave_window(shared);
        }
        wake
    }

    /// Marks the members that are at fault. Returns when to judge again, or `None` if multicast fails.
    pub(super) fn judge_members(
        &mut self,
        now: Time,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> Option<Time> {
        note_waits(now, &mut self.outbounds, shared);
        let mut fell_silent = false;
        // One at a time, since each finding changes what the others are compared with.
        let wake = loop {
            let mut judge = self.judge(now, shared);
            let found = self.outbounds.iter().enumerate().find_map(|(number, outbound)| {
                let mut members = outbound.members.iter().enumerate();
                members.find_map(|(at, it)| Some((number, at, judge.fault_of(outbound, it)?)))
            });
            let Some((number, at, fault)) = found else { break judge.next_at };
            if fault == Fault::Deaf && judge.has_faltered(&self.outbounds[number]) {
                self.strikes += STRIKES_FOR_UNICAST;
                shared.fallback.on_data_lost(now, self.largest_piece(shared));
                return None;
            }
            let outbound = &mut self.outbounds[number];
            let is_sent = outbound.sent == outbound.pieces || outbound.members.len() <= REPLICAS;
            let member = &mut outbound.members[at];
            let server = member.server;
            match fault {
                Fault::Silent => {
                    (member.silent, fell_silent) = (true, true);
                    let asked_at = member.question.map_or(now, |it| it.since);
                    shared.peers.on_silent(now, server, asked_at);
                }
                Fault::Deaf => {
                    self.has_deaf_chain |= outbound.is_chain();
                    outbound.dismiss(server);
                    shared.peers.on_deaf(now, server);
                }
                Fault::Slow | Fault::Late => {
                    member.slow_at = Some(now);
                    let has_nothing = (member.step, member.have) == (Step::Receiving, 0);
                    if has_nothing && member.flight.has_timed_out() {
                        shared.peers.doubt_hearing(now, server);
                    }
                    // Until the last piece, a spare takes a keeper's place at no cost.
                    if member.keep && is_sent {
                        shared.class_mut(&self.payload).on_hedge();
                        shared.peers[server].on_late(now);
                    } else if fault == Fault::Slow {
                        shared.peers[server].overrun_at = Some(now);
                    }
                }
            }
        };
        // Groups are known to fail, and this trial has shown nothing else.
        if fell_silent
            && shared.fallback.has_no_groups()
            && self.outbounds.iter().all(Outbound::is_multicast)
            && self.members().all(|it| it.heard_at.is_none())
        {
            self.strikes += STRIKES_FOR_UNICAST;
            return None;
        }
        let is_short = fell_silent && self.members().filter(|it| !it.silent).count() < REPLICAS;
        if is_short {
            // So many seldom fail together, so the questions may have been lost.
            shared.timing.on_tries(u32::MAX);
            self.strikes += 1;
            if self.outbounds.iter().any(Outbound::is_multicast) {
                self.group_silent_at.get_or_insert(now);
            }
        }
        // Unless others answer meanwhile, it is as likely that we are the ones cut off.
        let nobody_answers = |member: &Member| {
            !member.silent
                && member.question.is_some_and(|it| shared.timing.is_enough(it.tries))
                && now - shared.peers.heard_at > shared.patience_with(member.server)
        };
        if is_short || self.members().any(nobody_answers) {
            shared.sweep(now, net);
        }
        Some(wake)
    }

    /// Replaces the keepers that no longer count. Returns when to try again, or `None` to start afresh.
    fn mend(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) -> Option<Time> {
        if self.settled {
            self.outbounds.iter_mut().for_each(Outbound::drop_repairs);
            return Some(Time::NEVER);
        }
        self.outbounds.iter_mut().for_each(|outbound| outbound.mend_chain(now, shared));
        if self.is_hopeless(now, shared) {
            return None;
        }
        self.note_short();
        if self.suspects_kept_by_log().any(|server| self.is_lost(now, server, shared)) {
            // The log keeps it only against this suspicion. The old transfers end too, as its
            // verdict on one of them would not protect it from the claims of the new ones.
            self.payload.suspects.1 = shared.new_suspicion();
            return None;
        }
        let mut wake = Time::NEVER;
        if !self.name_keepers(now, shared, net) {
            let gap = ((now - self.progress_at) / 4).max(shared.timing.patience());
            self.outbounds.iter_mut().for_each(|it| it.ask_the_silent(now, gap, shared));
            wake = now + gap;
        }
        let is_mended = self.members().filter(|member| member.counts()).count() >= REPLICAS;
        self.outbounds.iter_mut().for_each(|outbound| outbound.demote(is_mended));
        self.shed_spares(now, shared, net);
        self.dismiss_spares(now);
        if is_mended && self.outbounds.len() > 1 {
            self.outbounds.iter_mut().for_each(Outbound::dismiss_silent);
        }
        Some(wake)
    }

    /// Whether starting afresh is cheaper than mending, or all that is left to try.
    fn is_hopeless(&mut self, now: Time, shared: &Shared) -> bool {
        if self.outbounds.iter().any(Outbound::has_credit) {
            self.progress_at = now;
        }
        // A late keeper that nobody has replaced would only get the same work again.
        let is_mended = self.members().filter(|member| member.counts()).count() >= REPLICAS;
        let is_needed = |it: &Member| it.counts() || (!is_mended && it.keep && it.is_in_touch());
        let is_decided = self.members().any(|member| member.verdict.is_some());
        let is_noting = |it: &Member| {
            is_decided && it.slow_at.is_some() && matches!(it.step, Step::Stored | Step::Counted)
        };
        let is_at_disk = |it: &Member| it.step == Step::Writing || is_noting(it);
        let writing = self.members().any(|member| is_at_disk(member) && is_needed(member));
        // Starting afresh gives a slow disk the same work anew, so it gets twice as long each time.
        let disk_stall = 6 * WRITE_STALL * (1 << self.disk_stalls.min(MAX_DISK_DOUBLINGS));
        if now - self.progress_at > if writing { disk_stall } else { WRITE_STALL } {
            self.disk_stalls += u32::from(writing);
            self.strikes += 1;
            return true;
        }
        // Once only, since it may be our own link that crawls.
        let judge = self.judge(now, shared);
        let crawls = |it| judge.crawls(it) || judge.is_chain_held_up(it);
        if self.strikes == 0 && self.outbounds.iter().all(crawls) {
            self.strikes += 1;
            return true;
        }
        // The rest of a trio's data would flood the slow port.
        let is_left = |it: &Member| {
            let has_slow_port = || shared.peers[it.server].has_slow_port(now, shared.usual_pace());
            it.silent || (self.narrowed && it.slow_at.is_some() && has_slow_port())
        };
        let live = self.members().filter(|member| !is_left(member)).count();
        // Starting afresh wastes what the other ports have received, and mending costs our own link a
        // whole chunk for each member that is missing.
        let ports_are_scarcer =
            self.narrowed && live == REPLICAS - 1 && shared.peers.mean_load > CROWDED_LOAD;
        let parts = if ports_are_scarcer { 32 } else { 2 };
        let barely_begun =
            |outbound: &Outbound| outbound.is_shared() && outbound.sent * parts < outbound.pieces;
        self.members().all(|member| member.step == Step::Receiving)
            && (live == 0 || (live < REPLICAS && self.outbounds.iter().all(barely_begun)))
    }

    /// A transfer that went six wide on old reports, or on none, goes on to its keepers alone once the
    /// ports turn out to be full, or a spare cannot keep up. Sending past that one would flood its port.
    pub(super) fn shed_spares(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) {
        let ([outbound], false) = (&mut self.outbounds[..], self.narrowed) else { return };
        let is_crowded = |member: &&Member| {
            let peer = &shared.peers[member.server];
            member.is_paced()
                && member.heard_at.is_some()
                && f64::from(peer.transfers) > 1.0
                && shared.should_narrow(now, peer.load, peer.transfers.into(), peer.share)
        };
        let members = || outbound.members.iter();
        let has_slow_spare = members().any(|it| !it.keep && it.slow_at.is_some())
            && members().all(|it| !it.keep || it.counts())
            && shared.can_do_without_spares(now, &self.payload);
        if outbound.sent < outbound.pieces
            && (has_slow_spare || members().filter(is_crowded).count() >= REPLICAS)
            && let Some(to) = shared.trio_of(outbound)
        {
            outbound.narrow(now, to, shared, net);
            shared.notices.counters.narrowed += 1;
            self.narrowed = true;
        }
    }

    fn note_short(&mut self) {
        let short = self.members().filter_map(|member| match member.verdict {
            Some(Verdict::Short(placement)) => Some(placement),
            _ => None,
        });
        self.short = short.chain(self.short).max_by_key(|placement| placement.generation);
    }

    /// The transfer and the place in it of every member that `wanted` picks.
    fn places(&self, wanted: impl Fn(&Member) -> bool) -> Vec<(usize, usize)> {
        let mut places = Vec::new();
        for (outbound, Outbound { members, .. }) in self.outbounds.iter().enumerate() {
            places.extend(
                (0..members.len()).filter(|&at| wanted(&members[at])).map(|at| (outbound, at)),
            );
        }
        places
    }

    /// Promotes spares, or adds unicasts, until enough keepers count. Returns false if nobody is left.
    fn name_keepers(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) -> bool {
        // A committed chunk that is short of copies takes one new holder at a time.
        let (short, suspects) = (self.short, self.payload.suspects);
        let useful = |member: &Member| {
            short.is_none_or(|placement| {
                member.verdict.is_none()
                    && (!placement.names(member.server) || suspects.contains(member.server))
            })
        };
        let counted = self.members().filter(|member| member.counts() && useful(member)).count();
        for _ in counted..if short.is_some() { 1 } else { REPLICAS } {
            let spares = self.places(|member| {
                let willing =
                    shared.peers[member.server].refusal().is_none_or(|r| r == Refusal::Busy);
                !member.keep && !member.silent && willing && useful(member)
            });
            let judge = self.judge(now, shared);
            let ranked = spares.into_iter().map(|(outbound, at)| {
                let it = &self.outbounds[outbound].members[at];
                let (fit, seconds) = judge.fitness_of(it);
                ((!fit, it.pardons, it.question.is_some(), (seconds * 1e6) as u64), (outbound, at))
            });
            let (rank, spare) = ranked.min().unzip();
            let fit = rank.is_some_and(|(unfit, ..)| !unfit);
            if fit || !self.add_outsider(now, shared, net) {
                let Some((outbound, at)) = spare else { return false };
                self.outbounds[outbound].promote(now, at);
                shared.peers.on_chosen(&[self.outbounds[outbound].members[at].server]);
            }
            shared.notices.counters.hedges += 1;
            shared.wants_spares_until = now + LATE_KEEPER_AVOIDED;
        }
        true
    }

    fn add_outsider(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) -> bool {
        if shared.wait_for_log(now, net).is_some() {
            return false;
        }
        // A silent member that answers probes may be deaf to the group, so it is fit for unicast.
        let mut taken: Vec<ServerId> =
            self.members().filter(|m| !m.silent).map(|m| m.server).collect();
        let holders = self.short.iter().flat_map(Placement::servers);
        taken.extend(holders.filter(|&server| !self.payload.suspects.contains(server)));
        taken.retain(|&server| shared.peers.knows(server));
        let proven = self.strikes > 0;
        let suspect = self.suspects_kept_by_log().find(|&server| {
            !taken.contains(&server)
                && shared.peers.knows(server)
                && shared.peers[server].is_usable(now)
        });
        let found = suspect.or_else(|| {
            let singles =
                shared.choose(now, self.payload.total_bytes(), &[], net, |router, outlook| {
                    router.singles(1, &taken, proven, outlook)
                });
            singles.first().copied()
        });
        let (Some(server), true) = (found, self.outbounds.len() < MAX_OUTBOUNDS) else {
            return false;
        };
        self.outbounds
            .iter_mut()
            .for_each(|outbound| outbound.members.retain(|member| member.server != server));
        self.add_single(now, server, shared, net);
        true
    }

    /// The suspects that the log has left in place although another keeper offered to replace them.
    /// It does that for a suspect that has claimed its copy again, and this writer has not heard the
    /// verdict on that claim. Further outsiders would be turned away too, so the suspect is asked.
    fn suspects_kept_by_log(&self) -> impl Iterator<Item = ServerId> {
        let is_turned_away = |member: &Member| {
            matches!(member.verdict, Some(Verdict::Short(placement))
                if Some(placement) == self.short && !placement.names(member.server))
        };
        let placement = self.short.filter(|_| self.members().any(is_turned_away));
        let holders = placement.into_iter().flat_map(|placement| placement.servers());
        holders.filter(|&server| self.payload.suspects.contains(server))
    }

    /// Whether no verdict is to be expected of `server`, even if it is sent the chunk.
    fn is_lost(&self, now: Time, server: ServerId, shared: &Shared) -> bool {
        match self.members().find(|member| member.server == server && member.keep) {
            Some(keeper) => !keeper.counts(),
            None => !shared.peers.knows(server) || !shared.peers[server].is_usable(now),
        }
    }

    fn dismiss_spares(&mut self, now: Time) {
        if self.members().filter(|m| m.counts() && m.step >= Step::Stored).count() >= REPLICAS {
            let old = |outbound: &&mut Outbound| {
                outbound.sent_all_at.is_some_and(|at| now - at > SPARE_LIFE)
            };
            self.outbounds.iter_mut().filter(old).for_each(Outbound::dismiss_spares);
        }
    }
}
