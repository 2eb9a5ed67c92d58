//! Hearing from a voter that a write is committed.
//!
//! The holders' word comes in datagrams, which any server's key can seal in any server's name. A
//! voter's comes on a stream. Its table holds only what is committed, so it needs no majority to say
//! so, and many writes share one question.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_links::Attachment;
use chunkcast_transfer::Sender;
use chunkcast_wire::{ChunkId, MAX_LOOKUP_IDS, Message, NetOut, Request, Time};

/// Calls are numbered from 0, and these requests from here.
const FIRST_NUMBER: u64 = 1 << 63;
/// While this many requests are open, a further one waits until it is full.
const MAX_SMALL_REQUESTS: usize = 4;

/// Each write is in at most one request, so the open calls bound it.
#[derive(Default)]
pub struct LogCheck {
    due: BTreeMap<u64, ChunkId>,
    /// The writes of each request that has no answer yet.
    open: BTreeMap<u64, Vec<(u64, ChunkId)>>,
    sent: u64,
    sent_at: Time,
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

    /// The writes that a reply is for, if it is for any.
    pub fn on_reply(&mut self, number: u64) -> Option<Vec<(u64, ChunkId)>> {
        self.open.remove(&number)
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
