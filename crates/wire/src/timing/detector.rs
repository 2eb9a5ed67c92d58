//! Telling a peer that has stopped from one that is slow or has nothing to say.

use std::time::Duration;

use super::{TimeoutBounds, TimeoutEstimator};
use crate::Time;

/// Suspects a peer that owes an answer and has given none for longer than is usual.
///
/// It measures the *silence* of the peer and not the age of a request. A peer with a long queue
/// keeps answering older requests, so it is never suspected however late each answer is. A peer
/// that owes nothing is never suspected either.
///
/// A suspicion may always be wrong. Act on it only in ways that are cheap when it is.
#[derive(Clone, Copy, Debug)]
pub struct FailureDetector {
    estimator: TimeoutEstimator,
    /// When the present silence began, if the peer owes an answer.
    silent_since: Option<Time>,
}

impl FailureDetector {
    pub const fn new(bounds: TimeoutBounds) -> FailureDetector {
        FailureDetector { estimator: TimeoutEstimator::new(bounds), silent_since: None }
    }

    /// The peer owes an answer from now on, unless it did already.
    pub fn expect(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }

    /// The peer has answered, which ends a silence and teaches the detector its length. If the peer
    /// owes more answers, call [`Self::expect`] again.
    pub fn on_answer(&mut self, now: Time) {
        if let Some(since) = self.silent_since.take() {
            self.estimator.on_sample(now - since);
        }
    }

    /// The peer has shown that it is alive, but still owes what it owed. Nothing is learnt.
    pub fn on_sign_of_life(&mut self, now: Time) {
        if let Some(since) = &mut self.silent_since {
            *since = now;
        }
    }

    /// The peer owes nothing any more, though it has not answered.
    pub fn cancel(&mut self) {
        self.silent_since = None;
    }

    /// Doubles the silence that is tolerated, until the next answer. Call after acting on a
    /// suspicion, for example by sending a probe, so that a long silence draws few probes.
    pub fn back_off(&mut self) {
        self.estimator.on_timeout();
    }

    /// For how long the peer has owed an answer and been silent.
    pub fn silence(&self, now: Time) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// When the silence will have lasted for `span`, or [`Time::NEVER`] if nothing is owed.
    pub fn silent_for_at(&self, span: Duration) -> Time {
        self.silent_since.map_or(Time::NEVER, |since| since + span)
    }

    /// The silence that is tolerated at present.
    pub fn timeout(&self) -> Duration {
        self.estimator.timeout()
    }

    /// When the peer becomes a suspect, or [`Time::NEVER`] if nothing is owed.
    pub fn suspect_at(&self) -> Time {
        self.silent_for_at(self.timeout())
    }

    pub fn is_suspect(&self, now: Time) -> bool {
        now >= self.suspect_at()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    fn detector() -> FailureDetector {
        let [min, initial, max] = [20, 40, 400].map(Duration::from_millis);
        FailureDetector::new(TimeoutBounds { min, initial, max })
    }

    #[test]
    fn only_a_peer_that_owes_an_answer_is_suspected() {
        let mut detector = detector();
        assert!(!detector.is_suspect(at(9000)));
        detector.expect(at(9000));
        detector.expect(at(9030));
        assert_eq!(detector.suspect_at(), at(9040));
        detector.on_answer(at(9100));
        assert!(!detector.is_suspect(at(99_000)));
    }

    #[test]
    fn a_peer_that_works_through_a_long_queue_is_not_suspected() {
        let mut detector = detector();
        detector.expect(at(0));
        for now in (10..5000).step_by(10).map(at) {
            assert!(!detector.is_suspect(now));
            detector.on_answer(now);
            detector.expect(now);
        }
        assert_eq!(detector.suspect_at(), at(4990 + 20));
    }

    #[test]
    fn a_false_alarm_puts_off_the_next() {
        let mut detector = detector();
        detector.expect(at(0));
        assert!(detector.is_suspect(at(80)));
        detector.on_answer(at(80));
        detector.expect(at(100));
        assert!(!detector.is_suspect(at(180)));
    }
}
