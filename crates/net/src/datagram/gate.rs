//! Of the datagrams whose seals are good, lets in each that is for this node, once.
//!
//! Within a flow, a [`Window`] of counts catches replays, with no clock. What a window cannot know
//! is what came before it was opened: before a restart, or before its sender was forgotten. That
//! moment is the *horizon*, and a flow takes only datagrams stamped after it. A sender whose stamps
//! look too old or too new is asked for its clock, so clocks need not agree.
//!
//! All times here are stamps, in microseconds.

use std::collections::HashMap;

use chunkcast_wire::frame::{Header, Kind, SealerId};
use chunkcast_wire::{Addr, KeyId};

use super::window::Window;

/// The most senders and flows remembered, together. Each takes up to about 2 KiB.
const ENTRIES_MAX: usize = 12_288;
const FORGET_AFTER: u64 = 300 * SECOND;
/// How far a datagram may fall behind its flow. One that is later counts as lost.
const BULK_SPAN: usize = 16_384;
const CONTROL_SPAN: usize = 2048;
/// A sender's lanes may lag behind each other. So the span of a flow of data doubles whenever it
/// passes in less than this time, up to a bound for the flow and a bound for all flows' growth.
const SPAN_TIME: u64 = SECOND / 10;
const GROWN_SPAN_MAX: usize = 1 << 20;
const GROWTH_MAX: usize = 64 << 20;
/// How far ahead a sender's clock may seem before it is asked.
const AHEAD_MAX: u64 = SECOND;
/// The pause between queries to one sender doubles from the first of these to the second.
const QUERY_PAUSES: (u64, u64) = (2000, SECOND);
/// Queries to all senders together, in a second.
const QUERIES_MAX: u32 = 2000;
const SECOND: u64 = 1_000_000;

/// A sealer's name and a stamp: for a query, whom it asks and zero; for an answer, who asked and when.
pub type ClockPayload = [u8; 16];

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    /// For the core. Bit `n` is set if the run's datagram `n` is; the others are replays.
    Fresh(u64),
    /// Not for the core. Send this to its sender.
    Reply(Header, ClockPayload),
    /// The gate's own business, or an echo of this node's multicast.
    Consumed,
    Bad,
    Misdirected,
    Replay,
}

pub struct Gate {
    addr: Addr,
    /// Sorted.
    joins: Vec<Addr>,
    /// By key as well, so that one client cannot move another's windows.
    peers: HashMap<(KeyId, SealerId), Peer>,
    entries: usize,
    /// By how many counts the flows' spans have grown together.
    growth: usize,
    /// Every datagram that was let in but is no longer remembered came before this.
    horizon: u64,
    swept: u64,
    /// A second, and the queries sent in it.
    queries: (u64, u32),
}

struct Peer {
    flows: Vec<Flow>,
    /// Added to its stamps, gives ours. Once it has answered a query, this errs toward the past.
    offset: i128,
    /// When it was first seen, or last let in.
    active: u64,
    next_query: u64,
    query_pause: u64,
    /// The stamps of our newest query that it answered, and of its newest that we answered.
    answered: (u64, u64),
}

struct Flow {
    to: Addr,
    bulk: bool,
    /// The horizon when the flow was opened, by the sender's clock.
    floor: i128,
    window: Window,
    /// The count and the stamp at which the window last began to pass its span.
    lap: (u64, u64),
}

impl Gate {
    /// `now` must be read after the socket at `addr` was bound, so its last owner is gone.
    pub fn new(addr: Addr, now: u64) -> Gate {
        let (joins, peers) = (Vec::new(), HashMap::new());
        Gate {
            addr,
            joins,
            peers,
            entries: 0,
            growth: 0,
            horizon: now,
            swept: now,
            queries: (0, 0),
        }
    }

    pub fn addr(&self) -> Addr {
        self.addr
    }

    /// The windows stay, so nothing that was let in before is let in again.
    pub fn set_addr(&mut self, addr: Addr) {
        self.addr = addr;
    }

    pub fn set_joins(&mut self, joins: &[Addr]) {
        self.joins = joins.into();
        self.joins.sort_unstable();
    }

    /// Takes a run of `datagrams` that have consecutive counts from `header`'s, or else one datagram
    /// with its `payload`. `me` is this node's own sealer.
    pub fn admit(
        &mut self,
        now: u64,
        me: SealerId,
        header: &Header,
        datagrams: usize,
        payload: &[u8],
    ) -> Admission {
        if header.sealer == me {
            return Admission::Consumed;
        }
        if self.entries >= ENTRIES_MAX || now >= self.swept + FORGET_AFTER {
            self.sweep(now);
        }
        let peer = self.peers.entry((header.key, header.sealer)).or_insert_with(|| {
            self.entries += 1;
            Peer::new(now)
        });
        let from = header.from.ip();
        let overreaches = header.kind.is_bulk() && !header.key.may_write();
        if overreaches || from.is_multicast() || from.is_broadcast() {
            return Admission::Bad;
        }
        if header.to != self.addr && self.joins.binary_search(&header.to).is_err() {
            return Admission::Misdirected;
        }
        let reply = |kind, stamp: u64| {
            let mut payload = ClockPayload::default();
            payload[..8].copy_from_slice(&header.sealer.0);
            payload[8..].copy_from_slice(&stamp.to_be_bytes());
            let reply = header.reply(kind, self.addr);
            Admission::Reply(reply, payload)
        };
        if matches!(header.kind, Kind::ClockQuery | Kind::ClockAnswer) {
            return match peer.on_clock(header, payload.strip_prefix(&me.0)) {
                None => Admission::Replay,
                Some(Kind::ClockQuery) => reply(Kind::ClockAnswer, header.stamp),
                Some(_) => Admission::Consumed,
            };
        }
        let flows = peer.flows.len();
        let new = peer.flow(now, self.horizon, header).map(|flow| {
            flow.follow_rate(header, &mut self.growth);
            flow.insert(header, datagrams)
        });
        self.entries += peer.flows.len() - flows;
        match new {
            Some(fresh @ 1..) => {
                peer.active = now;
                Admission::Fresh(fresh)
            }
            None if peer.may_query(now, &mut self.queries) => reply(Kind::ClockQuery, 0),
            Some(0) | None => Admission::Replay,
        }
    }

    /// Forgets idle senders, and the least active quarter if the table is full.
    fn sweep(&mut self, now: u64) {
        let mut cutoff = now.saturating_sub(FORGET_AFTER);
        if self.entries >= ENTRIES_MAX {
            let mut times: Vec<u64> = self.peers.values().map(|peer| peer.active).collect();
            let quarter = times.len() / 4;
            cutoff = cutoff.max(*times.select_nth_unstable(quarter).1);
        }
        for (_, peer) in self.peers.extract_if(|_, peer| peer.active <= cutoff) {
            self.entries -= 1 + peer.flows.len();
            self.growth -= peer.flows.iter().map(Flow::growth).sum::<usize>();
            if !peer.flows.is_empty() {
                // Its stamps may be ahead of ours, but a horizon near now would shut out everyone.
                let margin = AHEAD_MAX.min((now - peer.active) / 2);
                self.horizon = self.horizon.max(peer.active + margin + 1);
            }
        }
        self.swept = now;
    }
}

impl Peer {
    fn new(now: u64) -> Peer {
        let (flows, query_pause) = (Vec::new(), QUERY_PAUSES.0);
        Peer { flows, offset: 0, active: now, next_query: 0, query_pause, answered: (0, 0) }
    }

    /// The datagram's flow. Only a stamp between the horizon and the present opens a new one.
    fn flow(&mut self, now: u64, horizon: u64, header: &Header) -> Option<&mut Flow> {
        let (to, bulk) = (header.sealed().to, header.kind.is_bulk());
        if let Some(known) = self.flows.iter().position(|flow| (flow.to, flow.bulk) == (to, bulk)) {
            return self.flows.get_mut(known);
        }
        let sent = i128::from(header.stamp) + self.offset;
        if sent < horizon.into() || sent > (now + AHEAD_MAX).into() {
            return None;
        }
        let window = Window::new(if bulk { BULK_SPAN } else { CONTROL_SPAN });
        let (floor, lap) = (i128::from(horizon) - self.offset, (header.count, header.stamp));
        self.flows.push(Flow { to, bulk, floor, window, lap });
        self.flows.last_mut()
    }

    /// Takes a query or an answer that names this process and is newer than the last.
    fn on_clock(&mut self, header: &Header, after_my_name: Option<&[u8]>) -> Option<Kind> {
        let asked = u64::from_be_bytes(after_my_name?.try_into().ok()?);
        match header.kind {
            Kind::ClockQuery if header.stamp > self.answered.1 => self.answered.1 = header.stamp,
            Kind::ClockAnswer if asked > self.answered.0 => {
                self.answered.0 = asked;
                self.offset = i128::from(asked) - i128::from(header.stamp);
            }
            _ => return None,
        }
        Some(header.kind)
    }

    fn may_query(&mut self, now: u64, (second, sent): &mut (u64, u32)) -> bool {
        if now / SECOND != *second {
            (*second, *sent) = (now / SECOND, 0);
        }
        if now < self.next_query || *sent >= QUERIES_MAX {
            return false;
        }
        *sent += 1;
        self.next_query = now + self.query_pause;
        self.query_pause = QUERY_PAUSES.1.min(2 * self.query_pause);
        true
    }
}

impl Flow {
    /// Returns a bit for each datagram that is new.
    fn insert(&mut self, first: &Header, datagrams: usize) -> u64 {
        if i128::from(first.stamp) < self.floor {
            return 0;
        }
        (0..datagrams as u64).map(|n| u64::from(self.window.insert(first.count + n)) << n).sum()
    }

    fn follow_rate(&mut self, header: &Header, growth: &mut usize) {
        let span = self.window.span();
        // At half a span, so that the window grows before it has forgotten anything.
        if !self.bulk || header.count < self.lap.0 + span as u64 / 2 {
            return;
        }
        let is_fast = header.stamp < self.lap.1 + SPAN_TIME / 2;
        self.lap = (header.count, header.stamp);
        if is_fast && span < GROWN_SPAN_MAX && *growth + span <= GROWTH_MAX {
            self.window.double();
            *growth += span;
        }
    }

    fn growth(&self) -> usize {
        self.window.span().saturating_sub(BULK_SPAN)
    }
}

#[cfg(test)]
mod tests;
