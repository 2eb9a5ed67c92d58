//! One write, from its start to its acknowledgement.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{Chunk, Holding, Refusal, ServerId, Time, Verdict};

use super::roll_call::RollCall;
use super::{Answer, Ending, Means, Turn};
use crate::Error;

/// The log learns of a lost disk only when its server registers, and until then repeats its verdict.
const START_OVER_EVERY: Duration = Duration::from_millis(200);

pub struct Put {
    pub chunk: Chunk,
    bytes: Bytes,
    state: State,
    refusal: Option<Refusal>,
    may_start_at: Time,
}

enum State {
    /// Not handed to the sender yet, for want of a map.
    New,
    Sending,
    Placed(RollCall),
    /// A holder named by the verdict has lost its disk since. A new attempt makes up for it.
    StartOver,
    Conflict,
    Retired,
}

impl Put {
    pub fn new(chunk: Chunk, bytes: Bytes) -> Put {
        Put { chunk, bytes, state: State::New, refusal: None, may_start_at: Time::ZERO }
    }

    /// Whether only the sender's news, the deadline or a lost majority can move it on.
    pub fn is_sending(&self) -> bool {
        matches!(self.state, State::Sending)
    }

    pub fn on_refused(&mut self, refusal: Refusal) {
        self.refusal = Some(refusal);
    }

    pub fn on_verdict(&mut self, now: Time, by: ServerId, verdict: Verdict) {
        match (&self.state, verdict) {
            (State::Sending, Verdict::Conflict) => self.state = State::Conflict,
            (State::Sending, Verdict::Retired) => self.state = State::Retired,
            (State::Sending, Verdict::Placed(placement)) => {
                self.state = State::Placed(RollCall::new(now, placement));
            }
            _ => {}
        }
        if let (State::Placed(call), Verdict::Placed(placement) | Verdict::Short(placement)) =
            (&mut self.state, verdict)
            && placement.names(by)
        {
            call.tick_off(by);
        }
    }

    pub fn on_answer(&mut self, server: ServerId, holding: &Holding) {
        let State::Placed(call) = &mut self.state else { return };
        match holding {
            Holding::Expecting => call.keep_waiting_for(server),
            Holding::Nothing if call.placement().names(server) => self.state = State::StartOver,
            _ => call.tick_off(server),
        }
    }

    pub fn advance(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let Turn { now, token, .. } = *turn;
        match &mut self.state {
            State::Conflict => return Ending::Now(Err(Error::Conflict)),
            State::Retired => return Ending::Now(Err(Error::Retired)),
            // The chunk is committed, so no deadline fails the write any more.
            State::Placed(call) => {
                for server in call.take_due(now) {
                    means.ask(now, server, &self.chunk.id);
                }
                return match call.is_over(now) {
                    true => Ending::Now(Ok(Answer::Placed(call.placement()))),
                    false => Ending::NotBefore(call.ask_at()),
                };
            }
            State::New if means.attachment.map().version == 0 => {}
            State::StartOver if now < self.may_start_at => {}
            State::New | State::StartOver => {
                self.may_start_at = now + START_OVER_EVERY;
                means.sender.finish(now, token, means.net);
                means.sender.start(now, token, self.chunk.clone(), self.bytes.clone());
                self.state = State::Sending;
            }
            State::Sending => {}
        }
        let error = match self.refusal {
            _ if turn.majority_lost => Error::NoMajority,
            _ if now < turn.deadline => return Ending::NotBefore(Time::NEVER),
            Some(Refusal::Busy) => Error::Busy,
            Some(Refusal::NoSpace) => Error::NoSpace,
            Some(Refusal::NoMajority) => Error::NoMajority,
            _ if means.attachment.route().is_none() => Error::NoMajority,
            _ => Error::Unavailable,
        };
        Ending::Now(Err(error))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ChunkId, Holder, Placement};

    use super::*;

    #[test]
    fn a_write_is_never_acknowledged_with_a_holder_that_says_it_has_no_copy() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let placed = Verdict::Placed(Placement { generation: 1, holders });
        let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap();
        let mut put = Put::new(chunk, Bytes::new());
        for _ in 0..3 {
            put.state = State::Sending;
            put.on_verdict(Time::ZERO, ServerId(0), placed);
            put.on_verdict(Time::ZERO, ServerId(1), placed);
            put.on_answer(ServerId(2), &Holding::Nothing);
            assert!(matches!(put.state, State::StartOver));
        }
    }
}
