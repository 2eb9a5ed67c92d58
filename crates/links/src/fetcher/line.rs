//! One stream to a holder, and what is owed on it.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{Location, NetOut, ServerId, StreamId, Time, timeouts};

use super::TELLING_REPLY_BYTES;

/// A holder, and which of the streams to it.
pub type LineId = (ServerId, u8);

/// The line that a holder's first request opens. Further ones get requests only once they are up.
pub const FIRST: u8 = 0;
/// The line by which small replies pass large ones.
pub const BYPASS: u8 = u8::MAX;

pub fn lines_to(
    lines: &BTreeMap<LineId, Line>,
    server: ServerId,
) -> impl Iterator<Item = (u8, &Line)> {
    lines.range((server, FIRST)..=(server, u8::MAX)).map(|(&(_, index), line)| (index, line))
}

#[derive(Clone, Copy)]
pub struct Owed {
    pub token: u64,
    pub size: u32,
    pub asked_at: Time,
}

pub struct Line {
    pub stream: StreamId,
    /// The unanswered requests, by number.
    pub requests: BTreeMap<u64, Owed>,
    /// The last reply, or the request that ended an idle spell.
    pub active_at: Time,
    /// When the unanswered ping left.
    pub pinged_at: Option<Time>,
    /// When the holder last completed a handshake or sent a message.
    pub heard_at: Option<Time>,
    /// When part of a reply last came.
    pub arriving_at: Time,
    /// Since when the unfinished reply has been coming, and its bytes so far.
    pub part: Option<(Time, u64)>,
    pub replied_at: Option<Time>,
    pub silent: bool,
    /// Of a first line: a bypass beside it was closed before its first reply.
    pub has_lost_bypass: bool,
}

impl Line {
    pub fn new(now: Time, stream: StreamId) -> Line {
        Line {
            stream,
            requests: BTreeMap::new(),
            active_at: now,
            pinged_at: None,
            heard_at: None,
            arriving_at: Time::ZERO,
            part: None,
            replied_at: None,
            silent: false,
            has_lost_bypass: false,
        }
    }

    /// A stream that falls silent may be caught in TCP's backoff, so it is replaced. But if the holder
    /// has accepted a new one and is still silent, it is slow, and yet another would only add to its work.
    pub fn stuck_after(&self, slow_starts: u32) -> Duration {
        match self.heard_at {
            Some(_) if self.replied_at.is_none() => timeouts::HOLDER_SLOW * (1 << slow_starts),
            _ => timeouts::HOLDER_STUCK,
        }
    }

    pub fn owed_bytes(&self) -> u64 {
        self.requests.values().map(|it| u64::from(it.size) + 1).sum()
    }

    pub fn arrived_bytes(&self) -> u64 {
        self.part.map_or(0, |(_, bytes)| bytes)
    }

    /// Each request, and the bytes of its reply that have yet to come. Replies come about in order.
    pub fn missing(&self) -> impl Iterator<Item = (Owed, u64)> {
        let mut arrived = self.arrived_bytes();
        let requests = self.requests.values();
        requests
            .map(move |&it| (it, u64::from(it.size).saturating_sub(std::mem::take(&mut arrived))))
    }

    /// The part of the reply for `token` that has come.
    pub fn part_of(&self, token: u64) -> f64 {
        let first = self.requests.values().next().filter(|it| it.token == token);
        first.map_or(0.0, |it| (self.arrived_bytes() as f64 / f64::from(it.size.max(1))).min(1.0))
    }

    /// Whether bytes of replies have come within `span`.
    pub fn has_moved_within(&self, now: Time, span: Duration) -> bool {
        let moved_at = self.part.map(|_| self.arriving_at).or(self.replied_at);
        moved_at.is_some_and(|at| now - at < span)
    }

    /// How long so many bytes would take, if the unfinished reply has shown its pace.
    pub fn time_for(&self, now: Time, bytes: u64) -> Option<Duration> {
        let (since, arrived) = self.part.filter(|it| now - it.0 >= timeouts::REPLY_PACE)?;
        Some((now - since).mul_f64(bytes as f64 / arrived.max(1) as f64))
    }

    /// Whether its replies keep coming, but far too slowly for what is asked of it.
    pub fn lags(&self, now: Time) -> bool {
        let is_old = |it: &Owed| now - it.asked_at >= timeouts::READ_WINDOW_DELAY;
        self.has_moved_within(now, timeouts::READ_WINDOW_DELAY)
            && (self.requests.values().next().is_some_and(is_old)
                || self.silent && self.time_for(now, 0).is_some())
    }

    pub fn owes_small_reply(&self) -> bool {
        self.requests.values().any(|it| it.size < TELLING_REPLY_BYTES)
    }

    pub fn owed_in_large_replies(&self) -> u64 {
        let sizes = self.requests.values().map(|it| it.size);
        sizes.filter(|&size| size >= TELLING_REPLY_BYTES).map(u64::from).sum()
    }
}

/// The least busy of a holder's first `streams` lines. If even that is busy, and none is in its
/// handshake, one more is opened for later requests.
pub fn choose_line(
    lines: &mut BTreeMap<LineId, Line>,
    now: Time,
    Location { server, addr, .. }: Location,
    streams: u8,
    net: &mut NetOut,
) -> LineId {
    lines.entry((server, FIRST)).or_insert_with(|| Line::new(now, net.open(addr)));
    let wanted = || lines_to(lines, server).take_while(|&(index, _)| index < streams);
    let usable = wanted().filter(|(index, line)| *index == FIRST || line.heard_at.is_some());
    let ranked = usable.map(|(index, line)| (line.silent, line.owed_bytes(), index));
    let (_, owed, best) = ranked.min().expect("there is a first line");
    if owed > 0
        && wanted().all(|(_, line)| line.heard_at.is_some())
        && let Some(index) = (FIRST..streams).find(|&index| !lines.contains_key(&(server, index)))
    {
        lines.insert((server, index), Line::new(now, net.open(addr)));
    }
    (server, best)
}
