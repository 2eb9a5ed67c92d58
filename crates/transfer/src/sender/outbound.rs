//! One transfer: a write's bytes on their way to one address, be that a group, a trio, a single server or
//! the first of a [`Chain`].

use std::ops::RangeInclusive;
use std::time::Duration;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::timeouts::{QUIET_FOR_DISK, TRANSFER_KEEPALIVE};
use chunkcast_wire::{
    Addr, Burst, Control, Duty, Hops, Nack, NetOut, Offer, PieceSet, REPLICAS, Seen, ServerId,
    Stamp, Time, TransferId,
};

use super::batcher::BASE_BATCH_BYTES;
use super::chain::Chain;
use super::flight::Flight;
use super::member::{Member, Step};
use super::payload::Payload;
use super::peers::Peers;
use super::repairs::Repairs;
use super::shared::Shared;
use crate::{CROWDED_LOAD, LEAST_BURST_BYTES, MAX_IP_BYTES, to_kb_s};

/// What goes unasked: one burst at the pace last granted, within these bounds.
const PREFIX_BYTES: (f64, f64) = (16_384.0, 65_536.0);
/// A burst is this long at its pace, since each costs a system call and a timer.
const BURST_SECONDS: f64 = 0.001;
/// A small window shows a queue, to which long bursts would add.
const LEAST_BURSTS_PER_WINDOW: f64 = 8.0;

/// Why an offer is sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Occasion {
    /// We have waited long enough for news, and have none to give.
    Repeat,
    /// We have run out of things to send, so a lost tail would not show otherwise.
    Marker,
    /// Duties have changed, or an offer that has news is also overdue.
    Poll,
}

pub struct Outbound {
    pub id: TransferId,
    pub to: Addr,
    pub members: Vec<Member>,
    /// Several members behind one server's address are a chain, in their order.
    chain: Option<Chain>,
    /// Every piece below this has been sent once.
    pub sent: u32,
    pub pieces: u32,
    /// When the last new piece left.
    pub sent_all_at: Option<Time>,
    repairs: Repairs,
    /// How many repairs have gone by multicast.
    pub group_repairs: u32,
    /// All of it goes unasked, and members stay quiet unless something goes wrong.
    small: bool,
    serial: u32,
    /// How many servers have been offered it and not released.
    told: usize,
    /// When it was opened, or last waited for its turn.
    pub began_at: Time,
    offered_at: Time,
    data_stamp: Stamp,
    last_burst_at: Time,
    /// Polls since data last left.
    polls: u32,
    /// Whether it has ever been overdue.
    was_overdue: bool,
    /// Spares have been dropped from it, and will learn so from the next offer.
    spares_dismissed: bool,
    owed: Option<Occasion>,
    /// Since when no new piece has had credit.
    pub blocked_since: Option<Time>,
}

impl Outbound {
    /// Sends the first offer.
    pub fn open(
        now: Time,
        (id, to): (TransferId, Addr),
        (servers, keepers): (&[ServerId], &[ServerId]),
        payload: &Payload,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> Outbound {
        let peers = servers.iter().map(|&server| &shared.peers[server]);
        let pace = peers.map(|peer| if peer.is_fresh(now) { peer.share } else { 0.0 });
        let prefix = pace.fold(f64::INFINITY, f64::min) * BURST_SECONDS;
        let prefix = prefix.clamp(PREFIX_BYTES.0, PREFIX_BYTES.1) as u32;
        let piece_bytes = u32::from(shared.piece_bytes);
        let pieces = payload.size().div_ceil(piece_bytes);
        // Servers that were busy a moment ago are likely to refuse again, so they are asked first.
        let doubtful = servers.iter().any(|&server| shared.peers[server].refused_lately(now));
        // The chunks of a small batch would have gone unasked one by one. Asking for credit would cost the
        // batch a status from each member at each step, and so more than it saves, just when the
        // cluster is short of time. The members' shares still pace it.
        let is_batch = payload.chunks.len() > 1 && payload.total_bytes() <= BASE_BATCH_BYTES;
        let small = payload.size() <= prefix.max(piece_bytes) || (is_batch && !doubtful);
        let unasked_pieces = if doubtful { 0 } else { (prefix / piece_bytes).max(1) };
        let window = (!small).then_some(unasked_pieces as usize * shared.packet_bytes());
        let member =
            |server: &ServerId| Member::new(now, *server, keepers.contains(server), window);
        let mut outbound = Outbound {
            id,
            to,
            members: servers.iter().map(member).collect(),
            chain: (servers.len() > 1 && !to.ip().is_multicast()).then(|| Chain::new(servers)),
            sent: 0,
            pieces,
            sent_all_at: (pieces == 0).then_some(now),
            repairs: Repairs::default(),
            group_repairs: 0,
            small,
            serial: 0,
            told: servers.len(),
            began_at: now,
            offered_at: now,
            data_stamp: Stamp::of(now),
            last_burst_at: now,
            polls: 0,
            was_overdue: false,
            spares_dismissed: false,
            owed: None,
            blocked_since: None,
        };
        shared.peers.on_chosen(keepers);
        let asked =
            outbound.members.iter().map(|m| !small || !shared.peers[m.server].is_fresh(now));
        let offer = outbound.next_offer(now, asked.collect(), payload, shared);
        outbound.tell(now, Control::Offer(offer), shared, net);
        outbound
    }

    pub fn is_multicast(&self) -> bool {
        self.to.ip().is_multicast()
    }

    /// Whether one packet from us serves several members.
    pub fn is_shared(&self) -> bool {
        self.is_multicast() || self.chain.is_some()
    }

    /// Sends `control` to all members.
    pub fn tell(&self, now: Time, control: Control, shared: &mut Shared, net: &mut NetOut) {
        let Some(chain) = &self.chain else {
            return shared.token_bucket.control(now, self.to, control, net);
        };
        for server in chain.listeners() {
            shared.token_bucket.control(now, shared.peers[server].addr, control.clone(), net);
        }
    }

    /// Keeps the members of a chain from being fed by one that is at fault. Call after they have been judged.
    pub fn mend_chain(&mut self, now: Time, shared: &mut Shared) {
        let Some(chain) = &mut self.chain else { return };
        let Shared { peers, doubted_forwarders: doubted, .. } = shared;
        let is_crowded = |server: ServerId| peers[server].load >= CROWDED_LOAD;
        chain.judge_links(now, &self.members, self.sent, is_crowded, doubted);
        if self.sent < self.pieces && chain.mend(now, &mut self.members, self.sent, doubted) {
            self.owed = Some(Occasion::Poll);
        }
        self.to = self.members.first().map_or(self.to, |first| peers[first.server].addr);
    }

    /// Whether its first member feeds another.
    pub fn is_chain(&self) -> bool {
        self.chain.is_some() && self.members.len() > 1
    }

    /// The places in a chain of the members that get what is sent to one of them, or else to the first.
    fn reach(&self, only_to: Option<ServerId>) -> Option<RangeInclusive<usize>> {
        self.chain.as_ref()?;
        let first =
            self.members.iter().position(|it| only_to.is_none_or(|only| only == it.server))?;
        let last = self.members.iter().rposition(|it| it.is_paced() && it.step == Step::Receiving);
        Some(first..=last.unwrap_or(0).max(first))
    }

    /// Whether no member can still hold anything that is worth a release.
    ///
    /// One piece is cheaper to hold than six servers are to wake. But after any trouble some member may
    /// lack it, and would keep a share of its port for it. A member that has handed the bytes to its disk
    /// holds none.
    pub fn leaves_nothing_held(&self) -> bool {
        let has_handed_over = |member: &Member| member.step > Step::Receiving;
        (self.pieces <= 1 && self.serial == 1 && !self.was_overdue)
            || (self.members.len() == self.told && self.members.iter().all(has_handed_over))
    }

    pub fn was_quiet_and_polled(&self) -> bool {
        self.small && (self.serial > 1 || self.was_overdue)
    }

    /// Makes a spare a keeper.
    pub fn promote(&mut self, now: Time, at: usize) {
        let member = &mut self.members[at];
        (member.keep, member.step_since) = (true, now);
        member.pardons += u32::from(member.slow_at.take().is_some());
        (self.owed, self.polls) = (Some(Occasion::Poll), 0);
    }

    /// Makes spares of the keepers that are silent, and of the slow ones that hold a sound one back.
    pub fn demote(&mut self, is_mended: bool) {
        let holds_back =
            is_mended && self.members.iter().any(|it| it.counts() && it.step == Step::Receiving);
        for member in self.members.iter_mut().filter(|it| it.keep && it.step == Step::Receiving) {
            // A quiet keeper of a small transfer may well have stored it.
            let is_known = !self.small
                || self.sent < self.pieces
                || !member.silent && member.heard_at.is_some();
            if is_known && (member.silent || (holds_back && member.slow_at.is_some())) {
                (member.keep, self.owed) = (false, Some(Occasion::Poll));
            }
        }
    }

    /// Drops a member, which learns so from the next offer.
    pub fn dismiss(&mut self, server: ServerId) {
        self.members.retain(|member| member.server != server);
        self.owed = Some(Occasion::Poll);
    }

    /// Call before its members are judged.
    pub fn note_waits(&mut self, now: Time) {
        let waits_its_turn = self.paced().any(Member::waits_its_turn);
        if waits_its_turn {
            self.began_at = now;
        }
        let is_blocked = self.sent < self.pieces && !waits_its_turn && !self.has_credit();
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
    }

    pub fn time_sending(&self) -> Duration {
        self.last_burst_at - self.began_at
    }

    /// Goes on to the keepers' own address, and releases the spares.
    pub fn narrow(&mut self, now: Time, to: Addr, shared: &mut Shared, net: &mut NetOut) {
        self.to = to;
        for spare in self.members.extract_if(.., |member| !member.keep) {
            self.told -= 1;
            let addr = shared.peers[spare.server].addr;
            shared.token_bucket.control(now, addr, Control::Release(self.id), net);
        }
    }

    /// A write that is settled sends no more data. Repairs that stayed in the queue would make it
    /// seem busy, and put off the polls for verdicts that were lost.
    pub fn drop_repairs(&mut self) {
        self.repairs = Repairs::default();
    }

    pub fn dismiss_spares(&mut self) {
        // The few bytes of a small transfer are not worth an offer. They go when it expires.
        self.spares_dismissed |= !self.small && self.members.iter().any(|member| !member.keep);
        self.members.retain(|member| member.keep);
    }

    /// Drops the members that fell silent before they had the chunk. One that has been replaced would
    /// otherwise take up its old place when it woke, and use its port for a copy that nobody needs.
    pub fn dismiss_silent(&mut self) {
        self.members.retain(|member| !(member.silent && member.step == Step::Receiving));
    }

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

    pub fn paced(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_paced())
    }

    /// The members whose windows we obey. Spares ask for no repairs, so they clock only new pieces.
    fn clocking(&self) -> impl Iterator<Item = &Member> {
        self.paced().filter(|member| member.keep || self.sent < self.pieces)
    }

    /// Whether a new piece may go, as far as the windows are concerned.
    pub fn has_credit(&self) -> bool {
        self.sent < self.pieces && self.has_unsent() && self.room() > 0
    }

    /// Whether data is still to be sent, with credit for it or not.
    pub fn has_unsent(&self) -> bool {
        (self.sent < self.pieces || !self.repairs.is_empty()) && self.paced().next().is_some()
    }

    /// The wire bytes that the windows of the pace set still let go.
    fn room(&self) -> usize {
        let room = self.clocking().map(Member::room).min();
        room.filter(|_| !planted(Flaw::NoRateControl)).unwrap_or(usize::MAX)
    }

    /// When to ask the members whose full windows hold data back.
    pub fn window_overdue_at(&self) -> Option<Time> {
        let overdue =
            self.clocking().filter(|it| it.blocks()).filter_map(|it| it.flight.overdue_at());
        overdue.min().filter(|_| self.has_unsent())
    }

    /// When the pace set next lets a burst go.
    pub fn next_burst_at(&self, peers: &Peers) -> Time {
        if !self.has_unsent() || self.room() == 0 {
            return Time::NEVER;
        }
        let at = self.paced().map(|member| peers[member.server].next_burst_at()).max();
        at.map_or(Time::NEVER, |at| if planted(Flaw::NoRateControl) { Time::ZERO } else { at })
    }

    /// The most pieces in the next burst.
    pub fn burst_pieces(&self, shared: &Shared) -> u32 {
        let shares = self.paced().map(|member| shared.peers[member.server].share);
        let bytes = shares.fold(shared.token_bucket.rate(), f64::min) * BURST_SECONDS;
        let granting = self.clocking().filter(|member| member.heard_at.is_some());
        let window = granting.filter_map(|member| member.flight.window).min();
        // But at a fast pace a small window shows a shared socket, whose reader short bursts would tire.
        let of_window = window.unwrap_or(usize::MAX) as f64 / LEAST_BURSTS_PER_WINDOW;
        let bytes = bytes.min(of_window.max(bytes / 16.0));
        let piece_bytes = u32::from(shared.piece_bytes);
        let of_a_run = Burst::pieces_of_a_run(shared.piece_bytes);
        let runs = bytes.min(of_window).min(shared.long_burst_bytes as f64) as u32
            / (of_a_run * piece_bytes);
        let fitting = of_a_run * runs.max(1);
        let pieces = (bytes.max(LEAST_BURST_BYTES) as u32 / piece_bytes).min(fitting);
        let room = self.room().div_ceil(shared.packet_bytes());
        let pieces = pieces.min(room.try_into().unwrap_or(u32::MAX));
        pieces.min(self.pieces).max(1)
    }

    /// The wire bytes of the longest burst of any transfer.
    pub fn longest_burst(shared: &Shared) -> usize {
        (shared.token_bucket.rate() * BURST_SECONDS).min(MAX_IP_BYTES.into()) as usize
    }

    /// Sends repairs if any wait, else new pieces. Returns whether it has run out of both, or has
    /// filled a window.
    pub fn send_burst(
        &mut self,
        now: Time,
        payload: &Payload,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> bool {
        let (most, stamp) = (self.burst_pieces(shared), Stamp::of(now));
        (self.data_stamp, self.last_burst_at) = (stamp, now);
        let repair = !self.repairs.is_empty();
        let only_to = self.repairs.next_only_to();
        let run = self.repairs.next_run(most, stamp);
        let run = run.unwrap_or_else(|| self.sent..self.pieces.min(self.sent + most));
        let (transfer, piece_bytes) = (self.id, shared.piece_bytes);
        let offset = |piece| payload.total_bytes().min(piece as usize * usize::from(piece_bytes));
        let payload = payload.bytes.slice(offset(run.start)..offset(run.end));
        if repair {
            shared.notices.counters.repair_bytes += payload.len() as u64;
            if self.is_multicast() && only_to.is_none() {
                self.group_repairs = self.group_repairs.saturating_add(run.end - run.start);
            }
        } else {
            (self.sent, self.blocked_since) = (run.end, None);
            self.sent_all_at = (self.sent == self.pieces).then_some(now);
            shared.chunks_sent += usize::from(self.sent == self.pieces);
        }
        let reach = self.reach(only_to);
        let hops = Hops::of(reach.as_ref().map_or(0, |it| (it.end() - it.start()) as u8));
        let burst =
            Burst { transfer, first_index: run.start, repair, stamp, piece_bytes, payload, hops };
        let wire_bytes = shared.token_bucket.burst(now, self.address(only_to, shared), burst, net);
        shared.repair_rate.on_burst(wire_bytes, repair);
        let hears = |(at, it): &(usize, &mut Member)| {
            let is_fed = reach.as_ref().is_some_and(|reach| reach.contains(at));
            it.is_paced() && (is_fed || only_to.is_none_or(|only| only == it.server))
        };
        for (_, member) in self.members.iter_mut().enumerate().filter(hears) {
            shared.peers[member.server].on_burst(shared.due, wire_bytes);
            if member.step == Step::Receiving && (member.keep || !repair) {
                if repair {
                    // Only the first copy of a small transfer goes unasked.
                    member
                        .flight
                        .window
                        .get_or_insert(PREFIX_BYTES.0.min(4.0 * wire_bytes as f64) as usize);
                }
                member.flight.on_burst(now, Seen { stamp, piece: run.start }, wire_bytes);
            }
        }
        self.polls = 0;
        let may_lose_tail = !self.small && !shared.repair_rate.is_negligible();
        if !self.has_unsent() && (repair || may_lose_tail) {
            self.owed = self.owed.max(Some(Occasion::Marker));
        }
        !self.has_unsent() || self.room() == 0
    }

    pub fn on_nack(
        &mut self,
        now: Time,
        from: Addr,
        nack: &Nack,
        shared: &mut Shared,
        net: &mut NetOut,
    ) {
        if shared.peers.is_still_queued(now, nack.settled) {
            return;
        }
        let asker = self.members.iter().position(|it| shared.peers[it.server].addr == from);
        if let Some(chain) = &mut self.chain {
            // A feeder that has stalled holds the pieces still. If it is given up, the asker asks again.
            let has_stalled = |it: &Member| {
                it.counts() && it.question.is_some_and(|it| now - it.since > shared.timing.retry())
            };
            let Some(asker) = asker.filter(|&at| !self.members[..at].iter().any(has_stalled))
            else {
                return;
            };
            let servers = Vec::from_iter(self.members.iter().map(|member| member.server));
            chain.on_nack(servers[asker], nack.pieces.iter().count() as u32);
            let pieces = self.repairs.on_nack_in_chain(nack, self.sent, &servers, asker);
            return self.echo(now, pieces, Some(servers[asker]), shared, net);
        }
        // Unicast repairs must not hide a group that gets next to nothing.
        let lacks_few = nack.pieces.iter().count() * 2 < self.sent as usize;
        let is_outage = !lacks_few && nack.pieces.bits.contains(&u8::MAX);
        let only_to = asker
            .filter(|_| self.is_multicast() && nack.alone && !is_outage)
            .map(|asker| self.members[asker].server);
        let racks =
            || self.members.iter().filter(|it| it.keep).map(|it| shared.peers[it.server].rack);
        let share_a_rack =
            racks().enumerate().any(|(at, rack)| racks().take(at).any(|it| it == rack));
        self.repairs.stay_apart = lacks_few
            && self.members.len() <= REPLICAS
            && !share_a_rack
            && shared.token_bucket.load(now) < CROWDED_LOAD;
        let pieces = self.repairs.on_nack(nack, self.sent, only_to);
        self.echo(now, pieces, only_to, shared, net);
    }

    /// Says which `pieces` a NACK has added to the repairs.
    fn echo(
        &self,
        now: Time,
        pieces: PieceSet,
        only_to: Option<ServerId>,
        shared: &mut Shared,
        net: &mut NetOut,
    ) {
        if !pieces.bits.is_empty() {
            let echo = Control::Repairing { transfer: self.id, pieces };
            shared.token_bucket.control(now, self.address(only_to, shared), echo, net);
        }
    }

    fn address(&self, only_to: Option<ServerId>, shared: &Shared) -> Addr {
        only_to.map_or(self.to, |server| shared.peers[server].addr)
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

    fn next_offer(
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
