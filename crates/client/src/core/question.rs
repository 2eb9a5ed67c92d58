//! Requests that are repeated until they are answered.

use std::time::Duration;

use chunkcast_links::Attachment;
use chunkcast_wire::{
    Addr, Backoff, Message, NetOut, OtherRelease, Refusal, Reply, Request, Role, ServerId,
    StreamId, Time, Wait, timeouts,
};

use super::{Answer, Context, Ending, Turn, unavailable};
use crate::Error;

/// Thousands of questions may wait for the rate bound, and must not all wake for each one that can go.
const LEAST_WAIT_FOR_TOKENS: Duration = Duration::from_millis(5);

/// A request to a voter. A voter answers every request, so it is repeated only after a refusal or a
/// change of route, and never because the answer is late.
///
/// Every repeat has the call's token for its number: whichever is answered, it was sent after the
/// call began, which is all that a fresh answer needs.
pub struct Question {
    request: Request,
    state: State,
    backoff: Backoff,
}

enum State {
    Due(Time),
    /// On this stream, when the attachment had counted this many changes of route.
    Sent(StreamId, u64),
    /// The answer was of no use, and the pause before the next attempt has yet to be drawn.
    Failed,
}

impl Question {
    pub fn new(request: Request) -> Question {
        let backoff = Backoff::new(timeouts::REQUEST_RETRY);
        Question { request, state: State::Due(Time::ZERO), backoff }
    }

    /// Has the request sent again after a pause.
    pub fn repeat(&mut self) {
        self.state = State::Failed;
    }

    pub fn repeat_at(&mut self, at: Time) {
        self.state = State::Due(at);
    }

    /// Sends the request on `stream` if it is due. Returns when it next will be.
    pub fn advance(
        &mut self,
        turn: &Turn,
        stream: Option<StreamId>,
        context: &mut Context,
    ) -> Time {
        if let State::Failed = self.state {
            self.state = State::Due(turn.now + self.backoff.next_pause(context.rng));
        }
        let Some(stream) = stream else { return Time::NEVER };
        let route_changes = context.attachment.route_changes();
        match self.state {
            State::Due(at) if turn.now < at => return at,
            State::Sent(by, changes) if (by, changes) == (stream, route_changes) => {}
            _ => {
                let request = self.request.clone();
                let message = Message::Request { number: turn.token, request };
                if let Err(at) = context.sender.pay_for_question(turn.now, &message) {
                    return at.max(turn.now + LEAST_WAIT_FOR_TOKENS);
                }
                context.net.send(stream, message);
                let owed_from = match self.request {
                    Request::FollowWhenNew { hold, .. } => turn.now + hold,
                    _ => turn.now,
                };
                context.asked_of_voter.insert(turn.token, owed_from);
                self.state = State::Sent(stream, route_changes);
            }
        }
        Time::NEVER
    }
}

/// A call that is one request and its reply: a listing, the status, an admin's order.
///
/// A retirement takes two steps. A request may be under way twice, and chunks may be committed between
/// the two. If one copy of an order were answered `not-found`, the other could still delete those
/// chunks. So the order is sent only once a question that changes nothing has found the run.
pub struct QuestionTask {
    question: Question,
    /// The retirement that is sent once its run has been found.
    held_order: Option<Request>,
    /// With none, it goes to a voter.
    server: Option<ServerId>,
    /// Overrides `server`.
    addr: Option<Addr>,
    pub own_stream: Option<StreamId>,
    /// The key is wrong, or else another cluster has inherited the address.
    pub handshake_refused: bool,
    pub other_release: Option<OtherRelease>,
    reply: Option<Reply>,
    /// The voter's last word, if that was to try again.
    refusal: Option<Refusal>,
    not_before: Time,
}

impl QuestionTask {
    pub fn new(server: Option<ServerId>, request: Request) -> QuestionTask {
        let (first, held_order) = match &request {
            Request::Retire(it) => (Request::FindRetirable(it.target.clone()), Some(request)),
            _ => (request, None),
        };
        QuestionTask {
            question: Question::new(first),
            held_order,
            server,
            addr: None,
            own_stream: None,
            handshake_refused: false,
            other_release: None,
            reply: None,
            refusal: None,
            not_before: Time::ZERO,
        }
    }

    pub fn not_before(self, not_before: Time) -> QuestionTask {
        QuestionTask { not_before, ..self }
    }

    pub fn at(self, addr: Addr) -> QuestionTask {
        QuestionTask { addr: Some(addr), ..self }
    }

    /// Call when its own stream is up. One server cannot answer for another.
    pub fn on_up(&mut self, peer: Role, net: &mut NetOut) {
        if self.server.is_some_and(|server| peer != Role::Server(server)) {
            self.own_stream.take().into_iter().for_each(|stream| net.close(stream));
            self.reply = Some(Reply::Refused(Refusal::Unavailable));
        }
    }

    pub fn on_reply(&mut self, reply: Reply) {
        match reply {
            Reply::Refused(
                refusal @ (Refusal::Busy | Refusal::NoMajority | Refusal::Unavailable),
            ) if self.server.is_none() && self.addr.is_none() => {
                self.refusal = Some(refusal);
                self.question.repeat();
            }
            Reply::Retirable => {
                if let Some(order) = self.held_order.take() {
                    self.question = Question::new(order);
                }
            }
            // This answers an earlier copy of the question. The order may be under way by now.
            Reply::Located(None) if matches!(self.question.request, Request::Retire(_)) => {}
            reply => self.reply = Some(reply),
        }
    }

    pub fn advance(&mut self, turn: &Turn, context: &mut Context<'_>) -> Ending {
        if let Some(release) = self.other_release.filter(|_| self.addr.is_none()) {
            return Ending::Now(Err(Error::Waiting(Wait::OtherRelease(release))));
        }
        if self.handshake_refused {
            let refusal = match context.attachment.is_accepted() {
                true => Refusal::Unavailable,
                false if turn.majority_lost || turn.now >= turn.deadline => Refusal::Denied,
                false => return Ending::NotBefore(turn.now + timeouts::FETCH_CHECK),
            };
            self.reply = Some(Reply::Refused(refusal));
        }
        match self.reply.take() {
            Some(Reply::Refused(Refusal::Denied)) => Ending::Now(Err(Error::Denied)),
            Some(reply) if self.addr.is_some() => Ending::Now(Ok(Answer::Reply(reply))),
            Some(Reply::Refused(Refusal::UnknownServer)) => Ending::Now(Err(Error::UnknownServer)),
            Some(Reply::Refused(Refusal::NoSpace)) => Ending::Now(Err(Error::NoSpace)),
            Some(Reply::Refused(Refusal::Doubtful)) => {
                Ending::Now(Err(Error::Waiting(Wait::Doubt)))
            }
            Some(Reply::Refused(Refusal::Busy)) => Ending::Now(Err(Error::Busy)),
            Some(Reply::Refused(_)) => Ending::Now(Err(Error::Unavailable)),
            Some(reply) => Ending::Now(Ok(Answer::Reply(reply))),
            None if turn.now < self.not_before => Ending::NotBefore(self.not_before),
            None if turn.now >= turn.deadline => {
                let is_for_log = self.server.is_none() && self.addr.is_none();
                Ending::Now(Err(match is_for_log {
                    true if self.is_log_only_slow(turn.now, context.attachment) => Error::Busy,
                    true => unavailable(context.attachment),
                    false => Error::Unavailable,
                }))
            }
            None => match (self.addr, self.server) {
                (Some(addr), _) => self.ask_at(addr, turn, context),
                (None, Some(server)) => self.ask_server(server, turn, context),
                (None, None) => self.ask_voter(turn, context),
            },
        }
    }

    fn is_log_only_slow(&self, now: Time, attachment: &Attachment) -> bool {
        let answers = attachment.leaderless_for(now).is_zero()
            || attachment.has_fresh_majority(now)
            || attachment.is_receiving(now);
        attachment.awaits_election(now) || answers && self.refusal != Some(Refusal::Unavailable)
    }

    fn ask_voter(&mut self, turn: &Turn, context: &mut Context<'_>) -> Ending {
        let stream = match context.attachment.route() {
            // A lone voter's view is just what an operator needs when there is no majority.
            None if turn.majority_lost && self.question.request == Request::Status => {
                context.attachment.awaiting_voter(turn.now).or(context.attachment.stream())
            }
            route => route,
        };
        if stream.is_none() && turn.majority_lost {
            return Ending::Now(Err(Error::NoMajority));
        }
        Ending::NotBefore(self.question.advance(turn, stream, context))
    }

    fn ask_server(&mut self, server: ServerId, turn: &Turn, context: &mut Context<'_>) -> Ending {
        let own = context.attachment.map();
        let map = if own.version > 0 { own } else { context.attachment.directory() };
        match map.location(server) {
            Some(location) => self.ask_at(location.addr, turn, context),
            None if map.version > 0 => Ending::Now(Err(Error::UnknownServer)),
            None => Ending::NotBefore(Time::NEVER),
        }
    }

    fn ask_at(&mut self, addr: Addr, turn: &Turn, context: &mut Context<'_>) -> Ending {
        if self.own_stream.is_none() {
            let (stream, request) = (context.net.open(addr), self.question.request.clone());
            context.net.send(stream, Message::Request { number: turn.token, request });
            self.own_stream = Some(stream);
        }
        Ending::NotBefore(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterId, Retirable, SimulatedAdmin};

    use super::*;

    #[test]
    fn not_found_is_the_answer_only_while_the_order_to_retire_has_not_been_sent() {
        let target = Retirable::Run("run/".parse().unwrap());
        let order = Request::Retire(SimulatedAdmin.retire(ClusterId(1), target.clone()));
        let mut question_task = QuestionTask::new(None, order.clone());
        assert_eq!(question_task.question.request, Request::FindRetirable(target));
        question_task.on_reply(Reply::Retirable);
        question_task.on_reply(Reply::Located(None));
        assert_eq!((&question_task.question.request, &question_task.reply), (&order, &None));

        let mut question_task = QuestionTask::new(None, order);
        question_task.on_reply(Reply::Located(None));
        assert_eq!(question_task.reply, Some(Reply::Located(None)));
    }
}
