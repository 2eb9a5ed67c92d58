//! One `get` or `locate`.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{ChunkId, Holding, Record, Reply, Request, ServerId, Time};

use super::canvass::{Canvass, ROUND_EVERY};
use super::question::Question;
use super::{Answer, Ending, Located, Means, Turn, Unverified};
use crate::Error;

/// With no leader for this long, servers are asked directly. An election is shorter.
const CANVASS_AFTER: Duration = Duration::from_millis(700);
/// When no holder served the chunk, its placement is looked up again after a growing pause.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const MAX_PAUSE: Duration = Duration::from_millis(320);

/// A read asks a voter, whose answer has a majority's word. Without a majority it canvasses the
/// servers, each of which can say that it holds a committed chunk, but never that there is none.
pub struct Read {
    pub id: ChunkId,
    wants_bytes: bool,
    question: Question,
    /// The newest record that a holder has told of.
    hearsay: Option<Record>,
    canvass: Canvass,
    canvass_at: Time,
    pause: Duration,
    state: State,
}

enum State {
    Locating,
    Confirmed(Option<Record>),
    Retired,
    Fetching,
    Fetched(Record, Bytes),
}

impl Read {
    pub fn new(id: ChunkId, wants_bytes: bool) -> Read {
        Read {
            question: Question::new(Request::Locate(id.clone())),
            id,
            wants_bytes,
            hearsay: None,
            canvass: Canvass::default(),
            canvass_at: Time::ZERO,
            pause: FIRST_PAUSE,
            state: State::Locating,
        }
    }

    pub fn on_reply(&mut self, now: Time, reply: Reply) {
        match (&self.state, reply) {
            (State::Locating, Reply::Located(record)) => self.state = State::Confirmed(record),
            (_, Reply::Retired) => self.state = State::Retired,
            _ => self.question.repeat_soon(now),
        }
    }

    pub fn on_answer(&mut self, server: ServerId, holding: &Holding) {
        if let Holding::Nothing = holding {
            self.canvass.rule_out(server);
        }
        let known = self.hearsay.as_ref().map(|record| record.placement.generation);
        if let Holding::Noted(record) = holding
            && record.chunk.id == self.id
            && Some(record.placement.generation) > known
        {
            self.hearsay = Some(record.clone());
        }
    }

    pub fn on_fetched(&mut self, now: Time, record: Record, bytes: Option<Bytes>) {
        if let Some(bytes) = bytes {
            self.state = State::Fetched(record, bytes);
            return;
        }
        (self.state, self.hearsay) = (State::Locating, None);
        self.question.repeat_at(now + self.pause);
        self.pause = (self.pause * 2).min(MAX_PAUSE);
    }

    pub fn advance(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let record = match std::mem::replace(&mut self.state, State::Fetching) {
            State::Fetched(Record { chunk, .. }, bytes) => {
                return Ending::Now(Ok(Answer::Fetched(Unverified { chunk, bytes })));
            }
            State::Retired => return Ending::Now(Err(Error::Retired)),
            State::Confirmed(None) => return Ending::Now(Err(Error::NotFound)),
            State::Confirmed(Some(record)) if !self.wants_bytes => {
                return Ending::Now(Ok(Answer::Located(Located { record, confirmed: true })));
            }
            _ if turn.now >= turn.deadline => return self.give_up(),
            State::Confirmed(record) => record,
            State::Locating if self.wants_bytes && self.hearsay.is_some() => self.hearsay.take(),
            State::Locating => {
                self.state = State::Locating;
                return self.locate(turn, means);
            }
            State::Fetching => None,
        };
        if let Some(record) = record {
            means.fetcher.start(turn.token, record, None);
        }
        Ending::NotBefore(Time::NEVER)
    }

    fn locate(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let now = turn.now;
        let repeat_at = self.question.advance(turn, means.attachment.route(), means);
        if means.attachment.leaderless_for(now) < CANVASS_AFTER {
            return Ending::NotBefore(repeat_at);
        }
        if now >= self.canvass_at {
            if turn.majority_lost && (self.canvass.is_exhausted() || self.hearsay.is_some()) {
                return self.give_up();
            }
            self.canvass_at = now + ROUND_EVERY;
            let likely = means.sender.likely_holders(&self.id);
            let all = means.attachment.map().members.keys().copied();
            let servers = self.canvass.round(now, likely, all, means.sweeps);
            servers.into_iter().for_each(|server| means.ask(now, server, &self.id));
        }
        Ending::NotBefore(repeat_at.min(self.canvass_at))
    }

    fn give_up(&mut self) -> Ending {
        let record = self.hearsay.take().filter(|_| !self.wants_bytes);
        let located = record.map(|record| Answer::Located(Located { record, confirmed: false }));
        Ending::Now(located.ok_or(Error::Unavailable))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Holder, Placement};

    use super::*;

    #[test]
    fn the_record_of_another_id_is_no_answer() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let chunk = Chunk::of(ChunkId::new("run/2").unwrap(), b"").unwrap();
        let record = Record { chunk, placement: Placement { generation: 1, holders } };
        let mut read = Read::new(ChunkId::new("run/1").unwrap(), true);
        read.on_answer(ServerId(0), &Holding::Noted(record));
        assert_eq!(read.hearsay, None);
    }
}
