//! Which members of one transfer are silent, deaf, throttled or too slow to set its pace.

use std::time::Duration;

use chunkcast_wire::timeouts::{LONGEST_PORT_QUEUE, MEMBER_DEAF};
use chunkcast_wire::{NetOut, REPLICAS, ServerId, Time};

use super::{Occasion, Outbound};
use crate::sender::member::{Member, Step};
use crate::sender::peers::{Peers, STRAGGLING_PORT};
use crate::sender::shared::Shared;

/// A few pieces may be lost again and again by chance.
const FEWEST_PIECES_JUDGED: u32 = 16;
/// A member that gets nothing for this part of the time is better served by unicast.
const MOST_STALLED: f64 = 0.4;
/// [`Member::held_up`] falls this many times as fast as it rises.
const FORGIVENESS: u32 = 2;

impl Outbound {
    /// Drops the members that go on answering, but get no data however often it is sent. Their NACKs
    /// would otherwise be served for ever. Returns whether there were any.
    pub fn dismiss_deaf(&mut self, now: Time, shared: &mut Shared) -> bool {
        // The last piece may be short enough to pass where the others do not.
        let short_tail = u32::from(self.pieces > 1 && self.sent == self.pieces);
        let before = self.members.len();
        self.members.retain_mut(|member| {
            let is_empty = member.step == Step::Receiving && member.have <= short_tail;
            if !is_empty || member.heard_at.is_none() || member.silent || self.sent == 0 {
                (member.empty_since, member.tested_by) = (None, None);
                return true;
            }
            let since = *member.empty_since.get_or_insert(now);
            let peer = &mut shared.peers[member.server];
            if self.last_burst_at < since + peer.longest_wait_for_data()
                || self.sent + self.resent
                    < FEWEST_PIECES_JUDGED / if peer.may_overflow() { 1 } else { 4 }
                || peer.is_catching_up(self.first_stamp, since)
                || shared.egress.is_queued(now, self.first_stamp)
            {
                return true;
            }
            // What it last said may be older than the last burst.
            let test = *member.tested_by.get_or_insert_with(|| {
                self.owed = Some(Occasion::Poll);
                self.serial + 1
            });
            if member.serial >= test {
                peer.on_deaf(now);
            }
            member.serial < test
        });
        let found = self.members.len() < before;
        if found {
            shared.egress.on_lost();
            self.owed = Some(Occasion::Poll);
        }
        found
    }

    /// Whether its repairs to all members come to more than so many further copies.
    pub fn repairs_exceed(&self, copies: u32) -> bool {
        self.resent_to_all > copies * self.sent.max(FEWEST_PIECES_JUDGED)
    }

    /// Whether a group's repairs have gone on for longer than one burst of loss explains.
    fn has_long_repaired_group(&self) -> bool {
        self.is_multicast()
            && self.first_repair_at.is_some_and(|at| self.last_burst_at >= at + MEMBER_DEAF)
    }

    /// Whether its repairs have made it cost more bytes than three unicasts would have.
    pub fn was_dearer_than_unicast(&self) -> bool {
        self.has_long_repaired_group() && self.repairs_exceed(REPLICAS as u32 - 1)
    }

    /// Whether the member has answered, and yet got nothing from the group, for over `part` of the time.
    fn has_stalled_at(&self, member: &Member, part: f64, peers: &Peers) -> bool {
        self.is_multicast()
            && member.flight.stalled > (self.last_burst_at - self.opened_at).mul_f64(part)
            && !peers[member.server].may_overflow()
    }

    fn is_cut_off_at(&self, member: &Member, peers: &Peers) -> bool {
        member.flight.stalled > peers[member.server].longest_wait_for_data()
            && self.has_stalled_at(member, MOST_STALLED, peers)
    }

    /// Whether the group's data has stopped now and then, as far as a writer that doubts it can tell.
    pub fn has_faltered(&self, peers: &Peers) -> bool {
        self.members.iter().filter(|it| self.has_stalled_at(it, MOST_STALLED / 4.0, peers)).count()
            > 1
    }

    /// Whether the member has cost more in repairs than three unicasts of what it has. A switch that
    /// throttles multicast does that.
    fn is_throttled_at(&self, member: &Member) -> bool {
        self.has_long_repaired_group()
            && self.resent > self.sent
            && member.step == Step::Receiving
            && member.have.max(FEWEST_PIECES_JUDGED) < self.resent / REPLICAS as u32
    }

    /// Whether the group as a whole is throttled. A trial of a group is given up sooner.
    pub fn is_throttled(&self, shared: &Shared) -> bool {
        let is_cut_off = self.members.iter().any(|it| self.is_cut_off_at(it, &shared.peers));
        let is_long_trial = shared.fallback.is_on() && self.has_long_repaired_group();
        let stalls = (is_cut_off || is_long_trial) && self.has_faltered(&shared.peers);
        (stalls && self.has_unsent())
            || (!self.members.is_empty() && self.members.iter().all(|it| self.is_throttled_at(it)))
    }

    /// Drops the keepers whose own ports throttle multicast. Other members must be getting the data,
    /// which shows that the throttle is not on the shared part of the path.
    pub fn dismiss_throttled(&mut self, now: Time, shared: &mut Shared) {
        let is_any_whole = self.members.iter().any(|it| it.step > Step::Receiving);
        while let Some(at) = self.members.iter().position(|it| {
            it.keep
                && it.step == Step::Receiving
                && ((is_any_whole && self.is_throttled_at(it))
                    || (self.is_cut_off_at(it, &shared.peers) && !self.has_faltered(&shared.peers)))
        }) {
            shared.peers[self.members.remove(at).server].on_deaf(now);
            self.owed = Some(Occasion::Poll);
        }
    }

    /// Whether it went to a group before `at`, has needed repairs, and is whole at no member.
    pub fn is_ailing_since(&self, at: Time) -> bool {
        self.is_multicast()
            && self.opened_at < at
            && self.resent > 0
            && self.members.iter().all(|member| member.step == Step::Receiving)
    }

    /// Finds the members that are silent or too slow to wait for. Returns whether one has fallen silent.
    pub fn judge_members(&mut self, now: Time, shared: &mut Shared, net: &mut NetOut) -> bool {
        let mut fell_silent = false;
        for member in self.members.iter_mut().filter(|member| !member.silent) {
            let Some(question) =
                member.question.filter(|q| q.tries >= shared.budget.tries_for_silence())
            else {
                continue;
            };
            let patience = shared.patience_with(member.server);
            let peer = &shared.peers[member.server];
            // A slow server is asked one question at a time, so this one may never have left.
            if peer.questions.is_slow() && peer.report_age(now) < patience {
                continue;
            }
            // Unless others answer meanwhile, it is as likely that we are the ones cut off.
            if shared.peers.heard_at > question.since + patience {
                (member.silent, fell_silent) = (true, true);
                shared.peers[member.server].on_silent(now);
            } else if now - shared.peers.heard_at > patience {
                shared.sweep(now, net);
            }
        }
        if self.sent < self.pieces {
            self.leave_out_slow(now, shared);
            self.relieve_slow_disks(now, shared);
            self.leave_out_blockers(now, shared);
            self.time_hold_ups(now, shared);
        }
        if self.paced().count() < REPLICAS {
            // Other transfers may make up for one that starves, and then it must not hold this one back.
            let goes_on = self.paced().next().is_some();
            self.members.iter_mut().for_each(|it| it.lagging &= goes_on && it.starved_at.is_some());
        }
        for member in &mut self.members {
            // A quiet keeper of a small transfer may well have stored it.
            let is_known = !self.small || (member.lagging && member.heard_at.is_some());
            if member.keep && !member.is_paced() && member.step == Step::Receiving && is_known {
                (member.keep, self.owed) = (false, Some(Occasion::Poll));
            }
        }
        fell_silent
    }

    /// A member that leaves the pace set stays out: otherwise all six could end up with holes.
    fn leave_out(&mut self, unfit: impl Fn(&Member) -> bool) {
        let unfit = |member: &Member| !member.needed && unfit(member);
        if self.paced().filter(|member| !unfit(member)).count() >= REPLICAS {
            self.members.iter_mut().for_each(|member| member.lagging |= unfit(member));
        }
    }

    pub(super) fn leave_out_slow(&mut self, now: Time, shared: &Shared) {
        let paced: Vec<ServerId> = self.paced().map(|member| member.server).collect();
        let bytes = self.pieces as usize * usize::from(shared.piece_bytes);
        let slow = shared.peers.slow_among(now, &paced, shared.token_bucket.rate(), bytes);
        self.leave_out(|member| slow.contains(&member.server));
    }

    /// Keepers are chosen on old reports. Their answers to the offer bring new ones, and until the
    /// last piece a spare can take a keeper's place at no cost.
    fn relieve_slow_disks(&mut self, now: Time, shared: &Shared) {
        let paced: Vec<ServerId> = self.paced().map(|member| member.server).collect();
        let slow = shared.peers.slow_disks_among(now, &paced);
        for member in self.members.iter_mut().filter(|member| slow.contains(&member.server)) {
            if member.keep && !member.needed && member.step == Step::Receiving {
                (member.keep, self.owed) = (false, Some(Occasion::Poll));
            }
        }
    }

    /// Credit from a port that other writers have filled is late because our data queues there.
    /// Sending past that credit would lengthen the queue, until every writer had left the port out.
    /// So such a member is given the time of a queue as well.
    fn leave_out_blockers(&mut self, now: Time, shared: &Shared) {
        let patience = shared.timing.patience();
        if !self.has_credit() {
            let blocked_for = now - *self.blocked_since.get_or_insert(now);
            let allowed = |member: &Member| {
                let is_crowded = shared.peers[member.server].is_crowded();
                let trip = member.flight.round_trip.unwrap_or_default();
                patience + 2 * trip + if is_crowded { LONGEST_PORT_QUEUE } else { Duration::ZERO }
            };
            self.leave_out(|member| member.blocks() && blocked_for >= allowed(member));
        }
        if self.has_credit() {
            self.blocked_since = None;
        }
    }

    /// A member holds the others up if its port is far slower than another's, or if its credit is used up
    /// while another has most of the data that it still awaits. A queue on our own side does neither.
    fn time_hold_ups(&mut self, now: Time, shared: &Shared) {
        let passed = now - std::mem::replace(&mut self.judged_at, now);
        let most = self.paced().map(|it| shared.peers[it.server].capacity).fold(0.0, f64::max);
        let furthest = self.paced().map(|member| member.have).max().unwrap_or(0);
        for member in &mut self.members {
            member.held_up = match member.holds_up {
                true => member.held_up + passed,
                false => member.held_up.saturating_sub(FORGIVENESS * passed),
            };
            let peer = &shared.peers[member.server];
            let blocks = member.blocks()
                && furthest.saturating_sub(member.have) > self.sent.saturating_sub(furthest)
                && !peer.is_crowded();
            let straggles = peer.capacity < STRAGGLING_PORT * most.min(shared.token_bucket.rate());
            member.holds_up = member.is_paced() && (blocks || straggles);
        }
    }

    /// How long the pieces that were never sent would take at its pace so far.
    pub fn seconds_left(&self, now: Time) -> f64 {
        let left = f64::from(self.pieces - self.sent);
        (now - self.opened_at).as_secs_f64() * left / f64::from(self.sent.max(1))
    }
}
