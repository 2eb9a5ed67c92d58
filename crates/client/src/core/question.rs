//! Requests that are repeated until they are answered.

use std::time::Duration;

use chunkcast_wire::{Message, Refusal, Reply, Request, ServerId, StreamId, Time};

use super::{Answer, Ending, Means, Turn};
use crate::Error;

const REPEAT_REFUSED_AFTER: Duration = Duration::from_millis(40);
const REPEAT_UNANSWERED_AFTER: Duration = Duration::from_millis(1500);

/// A request to a voter. Every repeat has the call's token for its number: whichever is answered,
/// it was sent after the call began, which is all that a fresh answer needs.
pub struct Question {
    request: Request,
    sent_by_route: Option<u64>,
    repeat_at: Time,
}

impl Question {
    pub fn new(request: Request) -> Question {
        Question { request, sent_by_route: None, repeat_at: Time::ZERO }
    }

    pub fn repeat_at(&mut self, at: Time) {
        self.repeat_at = at;
    }

    pub fn repeat_soon(&mut self, now: Time) {
        self.repeat_at = now + REPEAT_REFUSED_AFTER;
    }

    /// Sends the request on `stream` if it is due. Returns when it next will be.
    pub fn advance(&mut self, turn: &Turn, stream: Option<StreamId>, means: &mut Means) -> Time {
        let Some(stream) = stream else { return Time::NEVER };
        let route = Some(means.attachment.route_changes());
        if turn.now >= self.repeat_at || self.sent_by_route != route {
            let request = self.request.clone();
            means.net.send(stream, Message::Request { number: turn.token, request });
            (self.sent_by_route, self.repeat_at) = (route, turn.now + REPEAT_UNANSWERED_AFTER);
        }
        self.repeat_at
    }
}

/// A call that is one request and its reply: a listing, the status, an admin's order.
pub struct Errand {
    question: Question,
    /// With none, it goes to a voter.
    server: Option<ServerId>,
    pub own_stream: Option<StreamId>,
    reply: Option<Reply>,
    not_before: Time,
}

impl Errand {
    pub fn new(server: Option<ServerId>, request: Request) -> Errand {
        Errand {
            question: Question::new(request),
            server,
            own_stream: None,
            reply: None,
            not_before: Time::ZERO,
        }
    }

    pub fn not_before(self, not_before: Time) -> Errand {
        Errand { not_before, ..self }
    }

    pub fn on_reply(&mut self, now: Time, reply: Reply) {
        match reply {
            Reply::Refused(Refusal::Busy | Refusal::NoMajority | Refusal::Unavailable)
                if self.server.is_none() =>
            {
                self.question.repeat_soon(now);
            }
            reply => self.reply = Some(reply),
        }
    }

    pub fn advance(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        match self.reply.take() {
            Some(Reply::Refused(Refusal::Denied)) => Ending::Now(Err(Error::Denied)),
            Some(Reply::Refused(Refusal::UnknownServer)) => Ending::Now(Err(Error::UnknownServer)),
            Some(Reply::Refused(Refusal::NoSpace)) => Ending::Now(Err(Error::NoSpace)),
            Some(Reply::Refused(_)) => Ending::Now(Err(Error::Unavailable)),
            Some(reply) => Ending::Now(Ok(Answer::Reply(reply))),
            None if turn.now < self.not_before => Ending::NotBefore(self.not_before),
            None if turn.now >= turn.deadline => Ending::Now(Err(Error::Unavailable)),
            None => match self.server {
                Some(server) => self.ask_server(server, turn, means),
                None => self.ask_voter(turn, means),
            },
        }
    }

    fn ask_voter(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let stream = match means.attachment.route() {
            // A lone voter's view is just what an operator needs when there is no majority.
            None if turn.majority_lost && self.question.request == Request::Status => {
                means.attachment.stream()
            }
            route => route,
        };
        if stream.is_none() && turn.majority_lost {
            return Ending::Now(Err(Error::NoMajority));
        }
        Ending::NotBefore(self.question.advance(turn, stream, means))
    }

    fn ask_server(&mut self, server: ServerId, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let map = means.attachment.map();
        match map.location(server) {
            Some(location) if self.own_stream.is_none() => {
                let (stream, request) =
                    (means.net.open(location.addr), self.question.request.clone());
                means.net.send(stream, Message::Request { number: turn.token, request });
                self.own_stream = Some(stream);
            }
            None if map.version > 0 => return Ending::Now(Err(Error::UnknownServer)),
            _ => {}
        }
        Ending::NotBefore(Time::NEVER)
    }
}
