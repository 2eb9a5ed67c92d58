//! The last step of a write: hearing from the holders that they know of the commit.

use std::time::Duration;

use chunkcast_wire::{Placement, REPLICAS, ServerId, Time};

/// Holders report by themselves. Only one that has not after this long is asked.
const ASK_EVERY: Duration = Duration::from_millis(15);
/// A holder is given up after this many questions in a row with no answer. Counting questions, not
/// time, keeps a pause of the writer itself from looking like the holder's silence.
const MAX_UNANSWERED: u8 = 8;
/// How long a holder that answers may take to note the verdict.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// The chunk is safe before this starts. The wait is so that any connected holder can serve it
/// after the acknowledgement, even if it is then cut off from every voter.
pub struct RollCall {
    placement: Placement,
    /// For each holder still waited for, its unanswered questions.
    unanswered: [Option<u8>; REPLICAS],
    ask_at: Time,
    ends_at: Time,
}

impl RollCall {
    pub fn new(now: Time, placement: Placement) -> RollCall {
        let unanswered = [Some(0); REPLICAS];
        RollCall { placement, unanswered, ask_at: now + ASK_EVERY, ends_at: now + WAIT_MAX }
    }

    pub fn placement(&self) -> Placement {
        self.placement
    }

    /// The holder has noted the verdict, or says that it cannot.
    pub fn tick_off(&mut self, server: ServerId) {
        if let Some(slot) = self.slot(server) {
            *slot = None;
        }
    }

    /// The holder is connected, and about to note the verdict.
    pub fn keep_waiting_for(&mut self, server: ServerId) {
        if let Some(Some(unanswered)) = self.slot(server) {
            *unanswered = 0;
        }
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.ends_at || self.unanswered.iter().all(Option::is_none)
    }

    pub fn ask_at(&self) -> Time {
        self.ask_at
    }

    /// The holders to ask now.
    pub fn take_due(&mut self, now: Time) -> Vec<ServerId> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASK_EVERY;
        for slot in &mut self.unanswered {
            *slot = slot.filter(|&count| count < MAX_UNANSWERED).map(|count| count + 1);
        }
        let holders = self.placement.servers().into_iter().zip(self.unanswered);
        holders.filter_map(|(server, slot)| slot.and(Some(server))).collect()
    }

    fn slot(&mut self, server: ServerId) -> Option<&mut Option<u8>> {
        let index = self.placement.servers().iter().position(|&holder| holder == server)?;
        Some(&mut self.unanswered[index])
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Holder;

    use super::*;

    #[test]
    fn a_slow_holder_is_waited_for_and_a_silent_one_is_not() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let mut call = RollCall::new(Time::ZERO, Placement { generation: 1, holders });
        call.tick_off(ServerId(0));
        assert_eq!(call.take_due(call.ask_at()), [ServerId(1), ServerId(2)]);
        for _ in 0..2 * MAX_UNANSWERED {
            call.keep_waiting_for(ServerId(1));
            call.take_due(call.ask_at());
        }
        assert_eq!(call.take_due(call.ask_at()), [ServerId(1)]);
        assert!(!call.is_over(call.ask_at()));
        call.tick_off(ServerId(1));
        assert!(call.is_over(call.ask_at()));
    }
}
