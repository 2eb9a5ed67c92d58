//! How a transfer keeps in touch with its members: when it makes another offer, and when it has them polled.

use std::time::Duration;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::timeouts::{QUIET_FOR_DISK, TRANSFER_KEEPALIVE};
use chunkcast_wire::{Control, Duty, NetOut, Offer, ServerId, Stamp, Time};

use super::Outbound;
use crate::sender::flight::Flight;
use crate::sender::member::{Member, Step};
use crate::sender::payload::Payload;
use crate::sender::shared::Shared;
use crate::to_kb_s;

/// Why an offer is sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Occasion {
    /// We have waited long enough for news, and have none to give.
    Repeat,
    /// We have run out of things to send, so a lost tail would not show otherwise.
    Marker,
    /// Duties have changed, or an offer that has news is also overdue.
    Poll,
}

impl Outbound {
    /// Polls, once in each `gap`, members that we had given up on but cannot replace.
    pub fn ask_the_silent(&mut self, now: Time, gap: Duration, shared: &Shared) {
        let gap = gap.max(self.least_gap(shared));
        if now - self.offered_at >= gap && self.members.iter().any(|member| member.silent) {
            self.owed = Some(self.overdue_occasion());
        }
    }

    fn overdue_occasion(&self) -> Occasion {
        let has_news = self.owed.is_some_and(|it| it > Occasion::Repeat) || self.spares_dismissed;
        if has_news { Occasion::Poll } else { Occasion::Repeat }
    }

    /// The members that lack data although no repair is queued. Multicast may not reach them.
    fn maybe_deaf(&self) -> Vec<ServerId> {
        let lacks_data = |it: &&Member| it.step == Step::Receiving && it.have < self.sent;
        let lacking = self.members.iter().filter(lacks_data).map(|member| member.server);
        lacking.filter(|_| self.repairs.is_empty()).collect()
    }

    /// Sends an offer, or has members polled, if either is due. Returns when the transfer next needs a
    /// review.
    pub fn keep_in_touch(
        &mut self,
        now: Time,
        payload: &Payload,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> Time {
        if self.owed.is_none() && self.only_awaits_news() {
            return self.poll_overdue_members(now, payload, shared);
        }
        let due = (self.offer_due_at(payload, shared) <= now).then(|| self.overdue_occasion());
        self.was_overdue |= due.is_some();
        if let Some(occasion) = self.owed.take().max(due) {
            let poll = occasion != Occasion::Marker;
            self.polls += u32::from(poll);
            let has_unsent = self.has_unsent();
            // The members of a small transfer tell of a new share only if they are asked.
            // And if one member gets nothing, only the others' answers show whether they do.
            let asks_all =
                self.small || self.paced().any(|it| it.blocks() && it.flight.is_stalled());
            let paces = |member: &Member| member.blocks() || (asks_all && member.is_paced());
            let asked = self.members.iter().map(|member| {
                member.question.is_some()
                    || (poll && (member.is_awaited() || (has_unsent && paces(member))))
            });
            let offer = self.next_offer(now, asked.collect(), payload, shared);
            match occasion {
                Occasion::Repeat => {
                    let to = self.chain.is_none().then_some(self.to);
                    shared.repeat_offer(now, to, offer, &self.maybe_deaf(), net)
                }
                _ => self.tell(now, Control::Offer(offer), shared, net),
            }
        }
        self.offer_due_at(payload, shared)
    }

    /// Whether no member is known to need anything more of us. The transfer then sends no packets of
    /// its own, and is covered by the polls that the writer sends to each server.
    pub fn only_awaits_news(&self) -> bool {
        let unprompted = self.small && self.serial == 1;
        let has_all = |member: &Member| {
            !member.needs_offer
                && (member.step > Step::Receiving || (unprompted && member.heard_at.is_none()))
        };
        self.sent == self.pieces
            && self.repairs.is_empty()
            && !self.spares_dismissed
            && self.members.iter().filter(|member| member.is_polled()).all(has_all)
            && !planted(Flaw::NoWriteWindow)
    }

    /// Returns when the next member will be overdue.
    fn poll_overdue_members(&mut self, now: Time, payload: &Payload, shared: &mut Shared) -> Time {
        let mut wake = now + TRANSFER_KEEPALIVE;
        let mut repeats = false;
        let polled = || self.members.iter().filter(|member| member.is_polled());
        for member in polled() {
            let due_at = self.poll_due_at(member, payload, shared);
            if due_at > now {
                wake = wake.min(due_at);
                continue;
            }
            wake = wake.min(now + shared.timing.retry());
            self.was_overdue = true;
            repeats |= shared.servers_to_poll.insert(member.server) && member.question.is_some();
        }
        if repeats {
            // A member counts as silent only if others answer meanwhile, so they are asked too.
            shared.servers_to_poll.extend(polled().map(|member| member.server));
        }
        wake
    }

    /// A member that owes an answer is asked again after a round trip. One that has answered is asked
    /// again after half the time that the transfer has waited so far, but not for a verdict that is not
    /// due yet.
    fn poll_due_at(&self, member: &Member, payload: &Payload, shared: &Shared) -> Time {
        let sent_all_at = self.sent_all_at.expect("all is sent before news is awaited");
        let heard_at = member.heard_at.unwrap_or(Time::ZERO).max(self.offered_at).max(sent_all_at);
        let waited = heard_at - sent_all_at;
        let expected = shared.class(payload).settling() * 3 / 2 + shared.timing.retry();
        let usual = expected.saturating_sub(waited).max(waited / 2);
        let (from, wait) = match member.question {
            Some(question) => (question.asked_at, shared.retry_after(question.tries)),
            None if self.small && self.serial == 1 => {
                // That another member was overdue must not put off the first question to this one.
                let has_answered = self.was_overdue && member.heard_at.is_some();
                let further = if has_answered { shared.timing.patience() } else { Duration::ZERO };
                (heard_at, usual.max(further))
            }
            None if member.step >= Step::Stored => (heard_at, usual.max(shared.timing.patience())),
            None => (heard_at, (waited / 2).max(shared.timing.patience())),
        };
        from + wait.min(TRANSFER_KEEPALIVE)
    }

    fn offer_due_at(&self, payload: &Payload, shared: &Shared) -> Time {
        let retry = |backoff: u32| shared.timing.retry() * (1 << backoff.min(9));
        let live = || self.members.iter().filter(|member| !member.silent);
        let tries =
            live().filter_map(|member| member.question).map(|question| question.tries).min();
        let settling = shared.class(payload).settling();
        let (from, wait) = match (tries, self.window_overdue_at(), self.sent_all_at) {
            (Some(tries), ..) => (self.offered_at, shared.retry_after(tries)),
            (_, Some(at), _) => {
                (self.offered_at, (at - self.offered_at).max(retry(self.polls / 2)))
            }
            (_, _, Some(at)) if self.repairs.is_empty() && live().any(Member::is_awaited) => {
                let wait = if self.small && self.serial == 1 {
                    settling * 3 / 2 + retry(0)
                } else if live().any(|member| member.keep && member.step == Step::Receiving) {
                    let timed = live()
                        .filter(|it| it.keep)
                        .map(|it| &it.flight)
                        .filter(|it| it.round_trip.is_some());
                    let is_marked = self.small || self.offered_at >= at;
                    timed.map(Flight::timeout).fold(retry(self.polls / 3 + 1), Duration::max)
                        + if is_marked { Duration::ZERO } else { QUIET_FOR_DISK }
                } else {
                    ((self.offered_at - at) / 2).max(shared.timing.patience())
                };
                (self.offered_at.max(at), wait)
            }
            _ => (self.offered_at, TRANSFER_KEEPALIVE),
        };
        (from + wait.max(self.least_gap(shared))).min(self.offered_at + TRANSFER_KEEPALIVE)
    }

    /// The writer's timers follow its usual server. If every member that we wait for is far slower,
    /// asking at that pace would only add to what makes them slow.
    fn least_gap(&self, shared: &Shared) -> Duration {
        if planted(Flaw::NoWriteWindow) {
            return Duration::ZERO;
        }
        let awaited = self.members.iter().filter(|it| it.is_awaited() || it.question.is_some());
        2 * awaited.map(|member| shared.peers[member.server].round_trip).min().unwrap_or_default()
    }

    /// Notes that this transfer is part of a poll, and returns the servers of the poll that it is
    /// waiting for. One that still makes offers is only kept alive by the poll, and expects no answer.
    pub fn join_poll(&mut self, now: Time, polled: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        if !self.only_awaits_news() {
            return self.members.iter().map(|it| it.server).filter(|&it| polled(it)).collect();
        }
        let members = self.members.iter_mut().filter(|it| it.is_polled() && polled(it.server));
        let ask = |member: &mut Member| {
            member.on_asked(now, self.serial);
            member.server
        };
        members.map(ask).collect()
    }

    pub(super) fn next_offer(
        &mut self,
        now: Time,
        asked: Vec<bool>,
        payload: &Payload,
        shared: &Shared,
    ) -> Offer {
        self.serial += 1;
        self.offered_at = now;
        self.spares_dismissed = false;
        let duties = self.members.iter_mut().zip(asked).map(|(member, answer)| {
            if answer {
                member.on_asked(now, self.serial);
            }
            Duty { server: member.server, keep: member.keep, answer }
        });
        Offer {
            transfer: self.id,
            serial: self.serial,
            chunks: payload.chunks_for_offer(),
            chunk_list: payload.chunk_list,
            piece_bytes: shared.piece_bytes,
            duties: duties.collect(),
            sent: self.sent,
            repaired: self.repairs.is_empty(),
            stamp: Stamp::of(now),
            data_stamp: self.data_stamp,
            round_trip_us: shared.timing.round_trip().as_micros() as u32,
            oldest_open: shared.ids_back_to_oldest(self.id),
            age_ms: payload.first_tried_at.map_or(0, |at| (now - at).as_millis() as u32),
            usual_kb_s: to_kb_s(shared.peers.usual_share()),
            suspects: (!payload.suspects.is_empty()).then_some(payload.suspects),
            chained: self.chain.is_some(),
        }
    }
}
