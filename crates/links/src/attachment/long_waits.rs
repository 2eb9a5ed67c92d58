//! Answers that are long in coming, from a voter that is evidently running.
//!
//! A move has everything sent again. If the cause is the node's own link, or slows all voters, a node
//! that always moved would never get an answer. So each move makes it more patient.

use chunkcast_wire::{StreamId, Time, timeouts};

use super::Attachment;

const MAX_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub(super) struct LongWaits {
    /// The route on which a request was last overdue, and when.
    overdue: Option<(u64, Time)>,
    /// On how many routes in a row one was.
    overdue_routes: u32,
}

impl Attachment {
    /// See [`chunkcast_wire::Core::on_arriving`].
    pub fn on_arriving(&mut self, now: Time, stream: StreamId) {
        self.seeker.on_arriving(now, stream);
        if let Some(index) = self.index_of(stream) {
            let connection = self.connection(index);
            connection.arriving_at = Some(now);
            connection.on_answer(now);
        }
    }

    pub(super) fn on_whole_message(&mut self, index: usize) {
        let connection = self.connection(index);
        // A map comes before the first pong, and before what was asked again.
        let was_long = connection.arriving_at.take().is_some() && connection.status.is_some();
        if was_long && Some(connection.stream) == self.current {
            self.links.iter_mut().for_each(|link| link.was_left_in_a_message = false);
        }
    }

    /// Whether a message is arriving that the voter at `index` would send no sooner: it was slow over
    /// one itself, or most voters have been. Pongs wait behind it, so others vouch for the majority.
    pub(super) fn awaits_rest_of_message(&self, now: Time, index: usize) -> bool {
        let left = self.links.iter().filter(|link| link.was_left_in_a_message).count();
        (self.links[index].was_left_in_a_message || left >= self.links.len() / 2)
            && self.is_receiving(now)
    }

    /// Whether a message from the voter in use is in the midst of arriving.
    pub fn is_receiving(&self, now: Time) -> bool {
        let arriving_at = self.in_use().and_then(|it| it.arriving_at);
        arriving_at.is_some_and(|at| now - at < timeouts::NOTHING_ARRIVES)
    }

    /// Call often while a request is open that was sent on the present route at `sent_at`. A voter whose
    /// disk hangs answers all but those that need it.
    pub fn note_unanswered(&mut self, now: Time, sent_at: Time) {
        let Some(index) = self.route().and_then(|stream| self.index_of(stream)) else { return };
        if self.is_receiving(now) {
            return;
        }
        let waits = &mut self.long_waits;
        if waits.overdue.take_if(|it| now - it.1 >= timeouts::UNANSWERING_VOTER_AVOIDED).is_some() {
            waits.overdue_routes = 0;
        }
        if waits.overdue.is_none_or(|(route, _)| route != self.route_changes) {
            if now - sent_at < timeouts::REQUEST_UNANSWERED * (1 << waits.overdue_routes) {
                return;
            }
            waits.overdue_routes = MAX_DOUBLINGS.min(waits.overdue_routes + 1);
        }
        waits.overdue = Some((self.route_changes, now));
        self.links[index].avoided_until = now + timeouts::UNANSWERING_VOTER_AVOIDED;
    }

    /// Whether a request is overdue on the present route.
    pub(super) fn has_overdue_request(&self) -> bool {
        self.long_waits.overdue.is_some_and(|(route, at)| {
            route == self.route_changes && self.polled_at - at < timeouts::HEARTBEAT
        })
    }
}
