//! The last step of a write: hearing from the holders that they have the committed chunk.

use std::time::Duration;

use chunkcast_wire::timeouts::{HOLDER_CONFIRMATION, HOLDER_QUESTION_GAP};
use chunkcast_wire::{Holder, Placement, REPLICAS, ServerId, Time};

/// A holder is given up after this many questions in a row with no answer. Counting questions, not
/// time, keeps a pause of the writer itself from looking like the holder's silence.
const MAX_UNANSWERED: u8 = 8;

/// Waits for the holders of one placement, and gives up on those that stay silent.
pub struct RollCall {
    placement: Placement,
    /// For each holder still waited for, its unanswered questions.
    unanswered: [Option<u8>; REPLICAS],
    started_at: Time,
    ask_at: Time,
}

impl RollCall {
    /// The holders in `confirmed` have been heard already, and are not waited for.
    pub fn new(now: Time, placement: Placement, confirmed: &[Holder]) -> RollCall {
        let unanswered = placement.holders.map(|it| (!confirmed.contains(&it)).then_some(0));
        RollCall { placement, unanswered, started_at: now, ask_at: now + HOLDER_QUESTION_GAP }
    }

    pub fn placement(&self) -> Placement {
        self.placement
    }

    /// The holder has given its last word, and is not waited for any more.
    pub fn tick_off(&mut self, server: ServerId) {
        if let Some(slot) = self.slot(server) {
            *slot = None;
        }
    }

    /// The holder's last word is no longer enough, so it is asked and waited for afresh.
    pub fn ask_again(&mut self, server: ServerId) {
        if let Some(slot) = self.slot(server) {
            slot.get_or_insert(0);
        }
    }

    /// The holder is connected, and will have an answer soon.
    pub fn keep_waiting_for(&mut self, server: ServerId) {
        if let Some(Some(unanswered)) = self.slot(server) {
            *unanswered = 0;
        }
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.started_at + HOLDER_CONFIRMATION || self.unanswered.iter().all(Option::is_none)
    }

    pub fn ask_at(&self) -> Time {
        self.ask_at
    }

    /// The holders to ask now. Those that are `in_transfer` need no question, as the transfer's own
    /// polls cover them, so only a retry or a fault causes any. The gap between questions grows with
    /// the wait, so that an overloaded holder is asked some 30 times at most, however slow it is.
    /// It is at least the time that servers take to answer at present, or they would all seem silent.
    pub fn take_due(
        &mut self,
        now: Time,
        answer_time: Duration,
        in_transfer: impl Fn(ServerId) -> bool,
    ) -> Vec<ServerId> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ((now - self.started_at) / 8).max(HOLDER_QUESTION_GAP).max(answer_time);
        let mut due = Vec::new();
        for (server, slot) in self.placement.servers().into_iter().zip(&mut self.unanswered) {
            if slot.is_some() && !in_transfer(server) {
                *slot = slot.filter(|&count| count < MAX_UNANSWERED).map(|count| count + 1);
                due.extend(slot.and(Some(server)));
            }
        }
        due
    }

    fn slot(&mut self, server: ServerId) -> Option<&mut Option<u8>> {
        let index = self.placement.servers().iter().position(|&holder| holder == server)?;
        Some(&mut self.unanswered[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_holder_is_waited_for_and_a_silent_one_is_not() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let mut call = RollCall::new(Time::ZERO, Placement { generation: 1, holders }, &[]);
        call.tick_off(ServerId(0));
        assert_eq!(
            call.take_due(call.ask_at(), Duration::ZERO, |_| false),
            [ServerId(1), ServerId(2)]
        );
        for _ in 0..2 * MAX_UNANSWERED {
            call.keep_waiting_for(ServerId(1));
            call.take_due(call.ask_at(), Duration::ZERO, |_| false);
        }
        assert_eq!(call.take_due(call.ask_at(), Duration::ZERO, |_| false), [ServerId(1)]);
        assert!(!call.is_over(call.ask_at()));
        call.tick_off(ServerId(1));
        assert!(call.is_over(call.ask_at()));
    }

    #[test]
    fn a_holder_is_not_given_up_within_a_few_of_the_usual_times_to_answer() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let mut call = RollCall::new(Time::ZERO, Placement { generation: 1, holders }, &[]);
        let answer_time = Duration::from_millis(200);
        while call.ask_at() < Time::ZERO + 4 * answer_time {
            call.take_due(call.ask_at(), answer_time, |_| false);
            assert!(!call.is_over(call.ask_at()));
        }
    }
}
