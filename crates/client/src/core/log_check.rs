//! Hearing from a voter that a write is committed.
//!
//! The holders' word comes in datagrams, which any server's key can seal in any server's name. A
//! voter's comes on a stream. Its table holds only what is committed, so it needs no majority to say
//! so, and many writes share one question.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_links::Attachment;
use chunkcast_transfer::Sender;
use chunkcast_wire::{ChunkId, MAX_LOOKUP_IDS, Message, NetOut, Refusal, Reply, Request, Time};

/// Calls are numbered from 0, and these requests from here.
const FIRST_NUMBER: u64 = 1 << 63;
/// While this many requests are open, a further one waits until it is full.
const MAX_SMALL_REQUESTS: usize = 4;
const PAUSE_WHEN_BUSY: Duration = Duration::from_millis(25);

/// Each write is in at most one request, so the open calls bound it.
#[derive(Default)]
pub struct LogCheck {
    due: BTreeMap<u64, ChunkId>,
    /// The writes of each request that has no answer yet.
    open: BTreeMap<u64, Vec<(u64, ChunkId)>>,
    sent: u64,
    sent_at: Time,
    paused_until: Time,
    route_changes: u64,
}

impl LogCheck {
    pub fn start(&mut self, token: u64, id: ChunkId) {
        self.due.insert(token, id);
    }

    pub fn finish(&mut self, token: u64) {
        self.due.remove(&token);
    }

    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty()
    }

    /// The writes that a reply answers, if it is to a check.
    ///
    /// A voter that is behind runs out of room for checks. If each write then asked by itself, the voter
    /// would never catch up. So those that are still open are checked again, after a pause.
    pub fn on_reply(
        &mut self,
        now: Time,
        (number, reply): (u64, &Reply),
        is_open: impl Fn(u64) -> bool,
    ) -> Option<Vec<(u64, ChunkId)>> {
        let mut writes = self.open.remove(&number)?;
        if let Reply::Refused(Refusal::Busy) = reply {
            self.due.extend(writes.drain(..).filter(|&(token, _)| is_open(token)));
            self.paused_until = now + PAUSE_WHEN_BUSY;
        }
        Some(writes)
    }

    /// Returns when the rate bound or the voter's gap lets more be sent, if any must wait for that.
    pub fn poll(
        &mut self,
        now: Time,
        attachment: &Attachment,
        sender: &mut Sender,
        net: &mut NetOut,
    ) -> Time {
        let Some(route) = attachment.route() else { return Time::NEVER };
        if self.route_changes != attachment.route_changes() {
            self.route_changes = attachment.route_changes();
            self.due.extend(std::mem::take(&mut self.open).into_values().flatten());
        }
        while self.due.len() >= MAX_LOOKUP_IDS
            || (!self.due.is_empty() && self.open.len() < MAX_SMALL_REQUESTS)
        {
            if now < self.paused_until {
                return self.paused_until;
            }
            let gap = Duration::from_millis(attachment.status().check_gap_ms.into());
            if now < self.sent_at + gap && self.due.len() < MAX_LOOKUP_IDS {
                return self.sent_at + gap;
            }
            let request =
                Request::Lookup(self.due.values().take(MAX_LOOKUP_IDS).cloned().collect());
            let number = FIRST_NUMBER + self.sent;
            let message = Message::Request { number, request };
            if let Err(at) = sender.pay_for(now, &message) {
                return at;
            }
            let first_left = self.due.keys().nth(MAX_LOOKUP_IDS).copied();
            let left = first_left.map(|token| self.due.split_off(&token)).unwrap_or_default();
            let writes = Vec::from_iter(std::mem::replace(&mut self.due, left));
            (self.sent, self.sent_at) = (self.sent + 1, now);
            net.send(route, message);
            self.open.insert(number, writes);
        }
        Time::NEVER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_open_writes_of_a_check_that_finds_the_voter_busy_share_the_next() {
        let writes = Vec::from_iter((0..3).map(|token| (token, ChunkId::new("run/0").unwrap())));
        let after = |refusal| {
            let mut check = LogCheck::default();
            check.open.insert(FIRST_NUMBER, writes.clone());
            let reply = (FIRST_NUMBER, &Reply::Refused(refusal));
            let alone = check.on_reply(Time::ZERO, reply, |token| token != 1).unwrap();
            (alone.len(), Vec::from_iter(check.due.into_keys()), check.paused_until > Time::ZERO)
        };
        assert_eq!(after(Refusal::Busy), (0, vec![0, 2], true));
        assert_eq!(after(Refusal::Unavailable), (3, vec![], false));
    }
}
