//! Lets in each genuine datagram for this node once, and nothing else.
//!
//! Within a flow, a [`Window`] of counts catches replays, with no clock. What a window cannot know
//! is what came before it was opened: before a restart, or before its sender was forgotten. That
//! moment is the *horizon*, and a flow takes only datagrams stamped after it. A sender whose stamps
//! look too old or too new is asked for its clock, so clocks need not agree.
//!
//! All times here are stamps, in microseconds.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use chunkcast_wire::frame::{Header, Kind, SealerId};
use chunkcast_wire::{Addr, KeyId};

use super::seal::Subkey;
use super::window::Window;
use crate::keys::DatagramKeys;

/// The most senders and flows remembered, together. Each takes up to about 2 KiB.
const ENTRIES_MAX: usize = 12_288;
const FORGET_AFTER: u64 = 300 * SECOND;
/// How far a datagram may fall behind its flow. One that is later counts as lost.
const BULK_SPAN: usize = 16_384;
const CONTROL_SPAN: usize = 2048;
/// How far ahead a sender's clock may seem before it is asked.
const AHEAD_MAX: u64 = SECOND;
/// The pause between queries to one sender doubles from the first of these to the second.
const QUERY_PAUSES: (u64, u64) = (2000, SECOND);
/// Queries to all senders together, in a second.
const QUERIES_MAX: u32 = 2000;
const SECOND: u64 = 1_000_000;

/// A sealer's name and a stamp: for a query, whom it asks and zero; for an answer, who asked and when.
pub type ClockPayload = [u8; 20];

#[derive(Debug, PartialEq, Eq)]
pub enum Admission<'a> {
    /// For the core.
    Fresh(Header, &'a [u8]),
    /// Not for the core. Send this to its sender.
    Reply(Header, ClockPayload),
    /// The gate's own business, or an echo of this node's multicast.
    Consumed,
    Bad,
    Misdirected,
    Replay,
}

pub struct Gate {
    keys: DatagramKeys,
    addr: Addr,
    /// Sorted.
    joins: Vec<Addr>,
    /// By key as well, so that one client cannot move another's windows.
    peers: HashMap<(KeyId, SealerId), Peer>,
    entries: usize,
    /// Every datagram that was let in but is no longer remembered came before this.
    horizon: u64,
    swept: u64,
    /// A second, and the queries sent in it.
    queries: (u64, u32),
}

struct Peer {
    subkey: Subkey,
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
}

impl Gate {
    /// `now` must be read after the socket at `addr` was bound, so its last owner is gone.
    pub fn new(keys: DatagramKeys, addr: Addr, now: u64) -> Gate {
        let (joins, peers) = (Vec::new(), HashMap::new());
        Gate { keys, addr, joins, peers, entries: 0, horizon: now, swept: now, queries: (0, 0) }
    }

    /// The windows stay, so nothing that was let in before is let in again.
    pub fn set_addr(&mut self, addr: Addr) {
        self.addr = addr;
    }

    pub fn set_joins(&mut self, joins: &[Addr]) {
        self.joins = joins.into();
        self.joins.sort_unstable();
    }

    /// `me` is this node's own sealer.
    pub fn admit<'a>(&mut self, now: u64, me: SealerId, datagram: &'a [u8]) -> Admission<'a> {
        let Ok((header, payload)) = Header::decode(datagram) else { return Admission::Bad };
        if header.sealer == me {
            return Admission::Consumed;
        }
        if self.entries >= ENTRIES_MAX || now >= self.swept + FORGET_AFTER {
            self.sweep(now);
        }
        let peer = match self.peers.entry((header.key, header.sealer)) {
            Entry::Occupied(known) if known.get().subkey.verifies(&header, datagram) => {
                known.into_mut()
            }
            Entry::Occupied(_) => return Admission::Bad,
            Entry::Vacant(unknown) => match Subkey::derive(&self.keys, header.key, header.sealer) {
                Some(subkey) if subkey.verifies(&header, datagram) => {
                    self.entries += 1;
                    unknown.insert(Peer::new(subkey, now))
                }
                _ => return Admission::Bad,
            },
        };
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
            payload[..12].copy_from_slice(&header.sealer.0);
            payload[12..].copy_from_slice(&stamp.to_be_bytes());
            let reply = Header { key: header.key, ..Header::new(kind, header.from, self.addr) };
            Admission::Reply(reply, payload)
        };
        if matches!(header.kind, Kind::ClockQuery | Kind::ClockAnswer) {
            return match peer.on_clock(&header, payload.strip_prefix(&me.0)) {
                None => Admission::Replay,
                Some(Kind::ClockQuery) => reply(Kind::ClockAnswer, header.stamp),
                Some(_) => Admission::Consumed,
            };
        }
        let flows = peer.flows.len();
        let new = peer.flow(now, self.horizon, &header).map(|flow| flow.insert(&header));
        self.entries += peer.flows.len() - flows;
        match new {
            Some(true) => {
                peer.active = now;
                Admission::Fresh(header, payload)
            }
            None if peer.may_query(now, &mut self.queries) => reply(Kind::ClockQuery, 0),
            Some(false) | None => Admission::Replay,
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
    fn new(subkey: Subkey, now: u64) -> Peer {
        let (flows, query_pause) = (Vec::new(), QUERY_PAUSES.0);
        Peer { subkey, flows, offset: 0, active: now, next_query: 0, query_pause, answered: (0, 0) }
    }

    /// The datagram's flow. Only a stamp between the horizon and the present opens a new one.
    fn flow(&mut self, now: u64, horizon: u64, header: &Header) -> Option<&mut Flow> {
        let (to, bulk) = (header.to, header.kind.is_bulk());
        if let Some(known) = self.flows.iter().position(|flow| (flow.to, flow.bulk) == (to, bulk)) {
            return self.flows.get_mut(known);
        }
        let sent = i128::from(header.stamp) + self.offset;
        if sent < horizon.into() || sent > (now + AHEAD_MAX).into() {
            return None;
        }
        let window = Window::new(if bulk { BULK_SPAN } else { CONTROL_SPAN });
        self.flows.push(Flow { to, bulk, floor: i128::from(horizon) - self.offset, window });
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
    fn insert(&mut self, header: &Header) -> bool {
        i128::from(header.stamp) >= self.floor && self.window.insert(header.count)
    }
}

#[cfg(test)]
mod tests;
