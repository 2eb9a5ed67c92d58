//! What a voter owes its servers for their claims, and when that leaves.
//!
//! A message costs far more than an outcome in it. So the servers take turns at a bounded rate of
//! messages, and the more of them there are, the more each message carries.

use std::collections::VecDeque;
use std::time::Duration;

use ahash::HashMap;
use chunkcast_wire::timeouts::CLAIM_MESSAGE_GAP;
use chunkcast_wire::{Chunk, LogPosition, Outcome, ServerId, Session, Time};

/// A voter that has rested may send this long's worth of messages at once.
const BURST: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Owed {
    /// These leave first.
    pub positions: Vec<LogPosition>,
    /// Then the receipts for these, each with the number of its claim.
    pub held: Vec<(u64, Chunk)>,
    pub outcomes: Option<(Session, Vec<(u64, Outcome)>)>,
}

#[derive(Default)]
pub(crate) struct Mail {
    /// It is never iterated, so its order cannot change a run.
    owed: HashMap<ServerId, Owed>,
    /// The same servers, the longest waiting first.
    line: VecDeque<ServerId>,
    /// The messages so far would have taken until then at the full rate.
    sent_until: Time,
}

impl Mail {
    pub fn to(&mut self, server: ServerId) -> &mut Owed {
        self.owed.entry(server).or_insert_with(|| {
            self.line.push_back(server);
            Owed::default()
        })
    }

    /// Out of turn, for when another message must follow it.
    pub fn take(&mut self, server: ServerId) -> Option<(ServerId, Owed)> {
        self.owed.get_mut(&server).map(|owed| (server, std::mem::take(owed)))
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(ServerId, Owed)> {
        let mut due = Vec::new();
        self.sent_until = self.sent_until.max(now);
        while let Some(server) = self.line.pop_front_if(|_| self.sent_until < now + BURST) {
            self.sent_until += CLAIM_MESSAGE_GAP;
            due.extend(self.owed.remove_entry(&server));
        }
        due
    }

    /// Call after [`Self::take_due`]. Half a burst gathers first, since each needs a signature.
    pub fn wake_at(&self, now: Time) -> Time {
        if self.line.is_empty() { Time::NEVER } else { now + BURST / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_servers_never_wait_and_many_take_turns_at_the_bounded_rate() {
        for (servers, expected) in [(8, 1000..1001), (120, 125..144)] {
            let (mut mail, mut messages) = (Mail::default(), vec![0; servers]);
            for millis in 0..1000 {
                (0..servers as u16).for_each(|server| _ = mail.to(ServerId(server)));
                for (server, _) in mail.take_due(Time::ZERO + Duration::from_millis(millis)) {
                    messages[usize::from(server.0)] += 1;
                }
            }
            assert!(messages.iter().all(|count| expected.contains(count)), "{messages:?}");
        }
    }
}
