//! One transfer: a write's bytes on their way to one address, be that a group, a trio, a single server or
//! the first of a [`Chain`]. This file has its state and its members.

mod bursts;
mod nacks;
mod offers;

use std::time::Duration;

use chunkcast_wire::{Addr, Control, NetOut, ServerId, Stamp, Time, TransferId};

use self::offers::Occasion;
use super::batcher::BASE_BATCH_BYTES;
use super::chain::Chain;
use super::member::{Member, Step};
use super::payload::Payload;
use super::repairs::Repairs;
use super::shared::Shared;
use crate::CROWDED_LOAD;

/// What goes unasked: one burst at the pace last granted, within these bounds.
const PREFIX_BYTES: (f64, f64) = (16_384.0, 65_536.0);
/// A burst is this long at its pace, since each costs a system call and a timer.
const BURST_SECONDS: f64 = 0.001;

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
    /// How many repairs have gone by multicast, or into a chain.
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
            chain: (servers.len() > 1 && !to.ip().is_multicast()).then(|| Chain::new(now, servers)),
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
        if pieces > 1 {
            keepers.iter().for_each(|&keeper| shared.peers.on_tried(now, keeper));
        }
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

    pub fn paced(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_paced())
    }

    fn address(&self, only_to: Option<ServerId>, shared: &Shared) -> Addr {
        only_to.map_or(self.to, |server| shared.peers[server].addr)
    }
}
