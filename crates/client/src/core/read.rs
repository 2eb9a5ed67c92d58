//! One `get` or `locate`.
//!
//! A read asks a voter, whose answer has a majority's word. Without a leader it falls back on what
//! single nodes know: first the table of the voter that it is attached to, and then the servers
//! themselves. Each of those can say that a chunk is committed, but none that there is no such chunk.

use bytes::Bytes;
use chunkcast_links::Fetched;
use chunkcast_wire::{ChunkId, Message, Record, Refusal, Reply, Request, Time, timeouts};

use super::fallback::SearchId;
use super::question::Question;
use super::{Answer, Ending, Located, Means, Turn, Unverified};
use crate::Error;

/// Without a majority, a read gives up on a placement after this many fetches from all its holders.
const MAX_UNCONFIRMED_FETCHES: u32 = 2;

pub struct Read {
    pub id: ChunkId,
    wants_bytes: bool,
    started_at: Time,
    question: Question,
    /// The newest record that a single node has told of, and how often it has been fetched.
    unconfirmed: Option<(Record, u32)>,
    fallback: Fallback,
    /// Why the last attempt failed, if it did.
    refusal: Option<Refusal>,
    state: State,
}

enum State {
    Locating,
    Confirmed(Option<Record>),
    Retired,
    Fetching,
    Fetched(Record, Bytes),
}

#[derive(Clone, Copy)]
enum Fallback {
    NotNeeded,
    /// The servers are asked at this time, or as soon as the majority is lost.
    AskingVoter {
        until: Time,
    },
    AskingServers {
        search: SearchId,
        since: Time,
    },
}

impl Read {
    pub fn new(now: Time, id: ChunkId, wants_bytes: bool) -> Read {
        Read {
            question: Question::new(Request::Locate(id.clone())),
            id,
            wants_bytes,
            started_at: now,
            unconfirmed: None,
            fallback: Fallback::NotNeeded,
            refusal: None,
            state: State::Locating,
        }
    }

    /// The search among the servers, if one was started. It must be finished with the read.
    pub fn search(&self) -> Option<SearchId> {
        match self.fallback {
            Fallback::AskingServers { search, .. } => Some(search),
            _ => None,
        }
    }

    /// Takes a voter's reply.
    pub fn on_reply(&mut self, reply: Reply) {
        match (&self.state, reply) {
            (State::Locating, Reply::Located(record)) => self.state = State::Confirmed(record),
            (_, Reply::Retired) => self.state = State::Retired,
            (_, Reply::Unconfirmed(records)) => {
                records.into_iter().for_each(|record| self.on_unconfirmed(record));
            }
            (_, reply) => {
                if let Reply::Refused(refusal) = reply {
                    self.refusal = Some(refusal);
                }
                self.question.repeat();
            }
        }
    }

    pub fn on_unconfirmed(&mut self, record: Record) {
        let known = self.unconfirmed.as_ref().map(|(record, _)| record.placement.generation);
        if record.chunk.id == self.id && Some(record.placement.generation) > known {
            self.unconfirmed = Some((record, 0));
        }
    }

    pub fn on_fetched(&mut self, Fetched { record, bytes, busy, .. }: Fetched) {
        if let Some(bytes) = bytes {
            self.state = State::Fetched(record, bytes);
            return;
        }
        self.state = State::Locating;
        self.refusal = Some(if busy { Refusal::Busy } else { Refusal::Unavailable });
        self.question.repeat();
    }

    pub fn advance(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        match std::mem::replace(&mut self.state, State::Fetching) {
            State::Fetched(Record { chunk, .. }, bytes) => {
                Ending::Now(Ok(Answer::Fetched(Unverified { chunk, bytes })))
            }
            State::Retired => Ending::Now(Err(Error::Retired)),
            State::Confirmed(None) => Ending::Now(Err(Error::NotFound)),
            State::Confirmed(Some(record)) if !self.wants_bytes => {
                Ending::Now(Ok(Answer::Located(Located { record, confirmed: true })))
            }
            state if turn.now >= turn.deadline => {
                let has_leader = means.attachment.leaderless_for(turn.now).is_zero();
                let log_is_slow = matches!(state, State::Locating) && has_leader;
                let busy = self.refusal.map_or(log_is_slow, |it| it == Refusal::Busy);
                self.give_up(if busy && !turn.majority_lost {
                    Error::Busy
                } else {
                    Error::Unavailable
                })
            }
            State::Confirmed(Some(record)) => {
                means.fetcher.start(turn.token, record, None);
                Ending::NotBefore(Time::NEVER)
            }
            State::Locating => {
                self.state = State::Locating;
                self.locate(turn, means)
            }
            State::Fetching => {
                // The voter's table may be old, and its holders silent, so the search goes on.
                Ending::NotBefore(self.ask_servers_if_due(turn.now, means))
            }
        }
    }

    fn locate(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let now = turn.now;
        let repeat_at = self.question.advance(turn, means.attachment.route(), means);
        let needs_fallback = means.attachment.leaderless_for(now) >= timeouts::FALLBACK_LOOKUP
            || self.wants_bytes
                && self.refusal != Some(Refusal::Unavailable)
                && now - self.started_at >= timeouts::SLOW_LOCATE;
        if needs_fallback && matches!(self.fallback, Fallback::NotNeeded) {
            self.ask_voters_table(turn, means);
        }
        if !self.wants_bytes && self.unconfirmed.is_some() {
            return match turn.majority_lost {
                true => self.give_up(Error::Unavailable),
                false => Ending::NotBefore(repeat_at),
            };
        }
        let search_at = self.ask_servers_if_due(now, means);
        let searched_all = matches!(self.fallback, Fallback::AskingServers { search, since }
            if means.fallback.is_exhausted(search) && now - since >= timeouts::FALLBACK_LOOKUP);
        // A placement is tried as soon as it is known, and once more when the search has ended.
        let fetches_allowed = if searched_all { MAX_UNCONFIRMED_FETCHES } else { 1 };
        match &mut self.unconfirmed {
            Some((record, fetches)) if *fetches < fetches_allowed => {
                *fetches += 1;
                means.fetcher.start(turn.token, record.clone(), None);
                self.state = State::Fetching;
                Ending::NotBefore(Time::NEVER)
            }
            _ if searched_all && turn.majority_lost => self.give_up(Error::Unavailable),
            _ => Ending::NotBefore(repeat_at.min(search_at)),
        }
    }

    fn ask_voters_table(&mut self, turn: &Turn, means: &mut Means<'_>) {
        if let Some(stream) = means.attachment.stream() {
            let request = Request::Lookup(vec![self.id.clone()]);
            means.net.send(stream, Message::Request { number: turn.token, request });
        }
        let servers = means.attachment.map().members.len() as u32;
        self.fallback =
            Fallback::AskingVoter { until: turn.now + timeouts::LOOKUP_DELAY_PER_SERVER * servers };
    }

    /// Starts the search among the servers if its time has come. Returns when it will have.
    fn ask_servers_if_due(&mut self, now: Time, means: &mut Means<'_>) -> Time {
        let Fallback::AskingVoter { until } = self.fallback else { return Time::NEVER };
        if now < until && !means.attachment.majority_lost(now) {
            return until;
        }
        let search = means.fallback.start(self.id.clone());
        self.fallback = Fallback::AskingServers { search, since: now };
        Time::NEVER
    }

    fn give_up(&mut self, error: Error) -> Ending {
        let record = self.unconfirmed.take().filter(|_| !self.wants_bytes);
        let located = record.map(|(record, _)| Located { record, confirmed: false });
        Ending::Now(located.map(Answer::Located).ok_or(error))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Holder, Placement, ServerId};

    use super::*;

    #[test]
    fn the_record_of_another_id_is_no_answer() {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let chunk = Chunk::of(ChunkId::new("run/2").unwrap(), b"").unwrap();
        let record = Record::new(chunk, Placement { generation: 1, holders });
        let mut read = Read::new(Time::ZERO, ChunkId::new("run/1").unwrap(), true);
        read.on_unconfirmed(record);
        assert_eq!(read.unconfirmed, None);
    }
}
