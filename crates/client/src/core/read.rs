//! One `get` or `locate`.
//!
//! A read asks a voter, whose answer has a majority's word. Without a leader it falls back on what
//! single nodes know: first the table of the voter that it is attached to, and then the other voters
//! and the servers themselves.
//!
//! Each of those can say that a chunk is committed, but none that there is no such chunk. One server
//! may have a stolen key and make up both a record and its bytes, so its word needs a second. In a
//! minority a voter's receipt will do. A copy that is older than receipts or than the keys lacks one
//! until its holder has earned it, and meanwhile cannot be read from that holder alone.

mod receipt;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_links::{Failure, Fetched};
use chunkcast_wire::{
    Archived, Chunk, ChunkId, Message, Placement, REPLICAS, Record, Refusal, Reply, Request,
    ServerId, Slice, StreamId, Time, Version, Wait, timeouts,
};

use self::receipt::ReceiptSearch;
use super::fallback::SearchId;
use super::question::Question;
use super::{Answer, Context, Ending, Located, Turn, Unverified, Wanted, unavailable};
use crate::Error;

/// Without a majority, a read gives up on a placement after this many fetches from all its holders.
const MAX_UNCONFIRMED_FETCHES: u32 = 2;

pub struct Read {
    pub id: ChunkId,
    /// Nothing for a `locate`.
    wanted: Option<Wanted>,
    needs_majority: bool,
    started_at: Time,
    question: Question,
    /// The records that single nodes have told of, and how often each has been fetched.
    /// An old one counts too: a holder that was cut off has been replaced, but still has its copy.
    unconfirmed: BTreeMap<Lead, (Record, u32)>,
    /// Those that holders have told of. These are in reach, so their records are tried first.
    told_by_holders: BTreeMap<ServerId, Record>,
    /// What each server has said, until it is believed.
    found: BTreeMap<ServerId, Record>,
    /// The chunk that a majority has located.
    located: Option<Chunk>,
    fallback: Fallback,
    /// The streams on which voters were asked what their own tables say.
    tables_asked: Vec<StreamId>,
    /// And those on which they were asked for an archive.
    archives_asked: Vec<StreamId>,
    /// Why the last attempt failed, if it did.
    refusal: Option<Refusal>,
    /// When the last fetch ended, if that was because a holder was busy.
    holder_busy_at: Option<Time>,
    has_failed_fetch: bool,
    /// The holders that could not serve the last fetch.
    unable: BTreeSet<ServerId>,
    pub receipt: ReceiptSearch,
    state: State,
}

/// A generation and its holders. Neither a receipt nor a second server vouches for those, so a false
/// list must not take the place of the true one.
type Lead = (u32, [ServerId; REPLICAS]);

fn lead(record: &Record) -> Lead {
    (record.placement.generation, record.placement.servers())
}

/// One server may name only holders that stay silent, so those that have told of the chunk are asked too.
fn with_holders_in_reach(record: &Record, told: &BTreeMap<ServerId, Record>) -> Record {
    let has_told = |server: &ServerId| told.get(server).is_some_and(|it| it.chunk == record.chunk);
    let unnamed = told.keys().filter(|it| has_told(it) && !record.placement.names(**it));
    let mut asked = record.clone();
    let unheard = asked.placement.holders.iter_mut().filter(|it| !has_told(&it.server));
    unheard.zip(unnamed).for_each(|(holder, &server)| holder.server = server);
    asked
}

enum State {
    Locating,
    Confirmed(Option<Record>),
    Retired,
    Doubtful,
    Evicted(Box<Archived>),
    /// By the word of one voter.
    KnownAsEvicted(Box<Archived>),
    Fetching(Lead),
    Fetched(Unverified),
    /// The fetcher has dropped it, since it had waited too long to meet its deadline.
    Shed,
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
    pub fn new(now: Time, id: ChunkId, wanted: Option<Wanted>) -> Read {
        Read {
            question: Question::new(Request::Locate(id.clone())),
            id,
            wanted,
            needs_majority: false,
            started_at: now,
            unconfirmed: BTreeMap::new(),
            told_by_holders: BTreeMap::new(),
            found: BTreeMap::new(),
            located: None,
            fallback: Fallback::NotNeeded,
            tables_asked: Vec::new(),
            archives_asked: Vec::new(),
            refusal: None,
            holder_busy_at: None,
            has_failed_fetch: false,
            unable: BTreeSet::new(),
            receipt: ReceiptSearch::default(),
            state: State::Locating,
        }
    }

    pub fn by_majority(now: Time, id: ChunkId) -> Read {
        Read { needs_majority: true, ..Read::new(now, id, None) }
    }

    /// A majority has given this record, some time ago.
    pub fn of_listed(now: Time, record: Record, wanted: Wanted) -> Read {
        let read = Read::new(now, record.chunk.id.clone(), Some(wanted));
        if record.placement == Placement::EVICTED {
            return read;
        }
        Read { located: Some(record.chunk.clone()), state: State::Confirmed(Some(record)), ..read }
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
            (State::Locating, Reply::Located(record)) => self.on_located(record),
            (&State::Fetching((generation, _)), Reply::Located(Some(record)))
                if record.placement.generation > generation =>
            {
                self.on_located(Some(record));
            }
            (State::Locating, Reply::Refused(Refusal::Doubtful)) => self.state = State::Doubtful,
            (_, Reply::Receipt(receipt)) => self.receipt.on_reply(receipt),
            (_, Reply::Retired) => self.state = State::Retired,
            (_, Reply::Evicted(archived)) => self.state = State::Evicted(archived),
            (State::Locating | State::Fetching(_), Reply::KnownEviction(Some(archived))) => {
                self.state = State::KnownAsEvicted(archived)
            }
            (_, Reply::KnownEviction(_)) => {}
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

    fn on_located(&mut self, record: Option<Record>) {
        self.located = record.as_ref().map(|it| it.chunk.clone());
        self.state = State::Confirmed(record);
        // It is sent again only if the fetch goes wrong.
        self.question.repeat();
    }

    pub fn on_found(&mut self, server: ServerId, record: Record) {
        self.found.insert(server, record);
    }

    fn review_found(&mut self, has_majority: bool, context: &Context<'_>) {
        let (trust, map) = (context.attachment.trust(), context.attachment.map());
        for server in Vec::from_iter(self.found.keys().copied()) {
            // A receipt shows only that the ID once had these bytes, so a majority's word comes first.
            let counts = !has_majority && self.located.is_none();
            let receipt = self.found.get_mut(&server).and_then(|it| it.receipt.take_if(|_| counts));
            let chunk = &self.found[&server].chunk;
            let others = self.found.iter().filter(|(other, _)| **other != server).map(|it| it.1);
            let believed = self.unconfirmed.values().map(|(record, _)| record);
            let mut others = others.chain(believed).map(|it| &it.chunk).chain(&self.located);
            let receipt =
                receipt.filter(|it| trust.is_some_and(|by| by.is_committed(map, chunk, it)));
            if others.any(|it| it == chunk) || receipt.is_some() {
                self.receipt.on_found(receipt);
                let record = self.found.remove(&server).expect("it was just seen");
                self.told_by_holders.insert(server, record.clone());
                self.on_unconfirmed(record);
            }
        }
    }

    fn on_unconfirmed(&mut self, record: Record) {
        let lead = lead(&record);
        if record.chunk.id != self.id || self.unconfirmed.contains_key(&lead) {
            return;
        }
        self.unconfirmed.insert(lead, (record, 0));
        // The holders that are being asked may all be out of reach. They can still answer.
        if matches!(self.state, State::Fetching(asked) if asked != lead) {
            self.state = State::Locating;
        }
    }

    pub fn on_fetched(&mut self, now: Time, fetched: Fetched) {
        let Fetched { record: Record { chunk, .. }, bytes, holder, failure, unable, .. } = fetched;
        if let (Some(bytes), Some(holder), Some(wanted)) = (bytes, holder, &self.wanted) {
            let range = wanted.range.clone();
            self.state = State::Fetched(Unverified { chunk, holder, range, bytes });
            return;
        }
        self.state = if failure == Some(Failure::Shed) { State::Shed } else { State::Locating };
        let busy = failure == Some(Failure::Busy);
        self.has_failed_fetch = true;
        self.unable = unable;
        self.holder_busy_at = busy.then_some(now);
        self.refusal = Some(if busy { Refusal::Busy } else { Refusal::Unavailable });
        self.question.repeat();
    }

    pub fn advance(&mut self, turn: &Turn, context: &mut Context<'_>) -> Ending {
        let has_leader = context.attachment.leaderless_for(turn.now).is_zero();
        let has_majority = has_leader || context.attachment.awaits_election(turn.now);
        let is_cut_off =
            context.attachment.majority_lost(turn.now) || context.attachment.status().in_minority;
        self.review_found(has_majority && !is_cut_off, context);
        if context.attachment.majority_lost(turn.now) {
            self.ask_every_voters_table(turn, context);
        }
        self.receipt.advance(turn, context);
        match std::mem::replace(&mut self.state, State::Locating) {
            State::Fetched(unverified) => Ending::Now(Ok(Answer::Fetched(unverified))),
            State::Shed => Ending::Now(Err(Error::Busy)),
            State::Doubtful => Ending::Now(Err(Error::Waiting(Wait::Doubt))),
            State::Retired => Ending::Now(Err(Error::Retired)),
            State::Evicted(it) => Ending::Now(Ok(Answer::Reply(Reply::Evicted(it)))),
            State::KnownAsEvicted(it) => {
                Ending::Now(Ok(Answer::Reply(Reply::KnownEviction(Some(it)))))
            }
            State::Confirmed(None) => Ending::Now(Err(Error::NotFound)),
            State::Confirmed(Some(record)) if self.wanted.is_none() => {
                Ending::Now(Ok(Answer::Located(match context.attachment.status().shut {
                    true => Located::unconfirmed(record),
                    false => Located { record, confirmed: true },
                })))
            }
            _ if self.needs_majority && turn.majority_lost => Ending::Now(Err(Error::NoMajority)),
            state if turn.now >= turn.deadline => {
                let log_is_slow = matches!(state, State::Locating) && has_majority;
                let busy = match self.refusal {
                    None | Some(Refusal::NoMajority) => log_is_slow,
                    Some(refusal) => refusal == Refusal::Busy,
                };
                let busy = busy || self.is_too_soon_for_holders(&state, turn, context);
                let busy = (busy && !turn.majority_lost) || self.has_busy_holder(turn, context);
                self.give_up(if turn.hears && (busy || self.is_strained(turn, context)) {
                    Error::Busy
                } else if self.located.is_none() {
                    unavailable(context.attachment)
                } else {
                    Error::Unavailable
                })
            }
            State::Confirmed(Some(record)) => {
                self.state = State::Fetching(lead(&record));
                self.fetch(record, turn, context);
                Ending::NotBefore(Time::NEVER)
            }
            State::Locating => self.locate(turn, context),
            state @ State::Fetching(_) => {
                self.state = state;
                // The chunk may have been moved or retired, and a silent holder would never say so.
                let repeat_at = match context.fetcher.is_placement_in_doubt(turn.token) {
                    true => self.question.advance(turn, context.attachment.route(), context),
                    false => Time::NEVER,
                };
                // The voter's table may be old, and its holders silent, so the search goes on.
                Ending::NotBefore(repeat_at.min(self.ask_servers_if_due(turn.now, context)))
            }
        }
    }

    fn locate(&mut self, turn: &Turn, context: &mut Context<'_>) -> Ending {
        let now = turn.now;
        let repeat_at = self.question.advance(turn, context.attachment.route(), context);
        // A successor in a minority keeps back a lone copy with no receipt, which its holder still serves.
        let may_know_more =
            self.refusal != Some(Refusal::Unavailable) || context.attachment.status().in_minority;
        let needs_fallback = context.attachment.leaderless_for(now) >= timeouts::FALLBACK_LOOKUP
            || self.wanted.is_some()
                && may_know_more
                && now - self.started_at >= timeouts::SLOW_LOCATE;
        if needs_fallback && matches!(self.fallback, Fallback::NotNeeded) {
            self.ask_voters_table(turn, context);
        }
        if self.wanted.is_none() && !self.unconfirmed.is_empty() {
            return match turn.majority_lost {
                true => self.give_up(Error::Unavailable),
                false => Ending::NotBefore(repeat_at),
            };
        }
        let search_at = self.ask_servers_if_due(now, context);
        let searched_all = matches!(self.fallback, Fallback::AskingServers { search, since }
            if context.fallback.is_exhausted(search) && now - since >= timeouts::FALLBACK_LOOKUP);
        // A placement is tried as soon as it is known, and once more when the search has ended.
        let fetches_allowed = if searched_all { MAX_UNCONFIRMED_FETCHES } else { 1 };
        let is_told =
            |it: &Record| self.told_by_holders.values().any(|told| lead(told) == lead(it));
        match self
            .unconfirmed
            .values_mut()
            .rev()
            .min_by_key(|(it, fetches)| (*fetches, !is_told(it)))
        {
            Some((record, fetches)) if *fetches < fetches_allowed => {
                *fetches += 1;
                let asked = match is_told(record) {
                    true => with_holders_in_reach(record, &self.told_by_holders),
                    false => record.clone(),
                };
                self.state = State::Fetching(lead(record));
                self.fetch(asked, turn, context);
                Ending::NotBefore(Time::NEVER)
            }
            _ if searched_all && turn.majority_lost => {
                let busy = self.is_strained(turn, context) || self.has_busy_holder(turn, context);
                self.give_up(if turn.hears && busy { Error::Busy } else { Error::Unavailable })
            }
            _ => Ending::NotBefore(repeat_at.min(search_at)),
        }
    }

    fn fetch(&self, record: Record, turn: &Turn, context: &mut Context<'_>) {
        let Some(Wanted { range, distrusted }) = &self.wanted else { return };
        let slice = Slice::covering(&record.chunk, range);
        context.fetcher.start_slice(turn.token, record, slice, distrusted.clone(), turn.deadline);
        context.fetcher.recall(turn.token, self.unable.clone());
    }

    /// Whether some holder has not yet had the time to answer, so that its silence shows nothing.
    /// Only the first fetch counts, or a dead holder would be excused whenever it is asked again.
    fn is_too_soon_for_holders(&self, state: &State, turn: &Turn, context: &Context<'_>) -> bool {
        let span = context.attachment.time_to_first_answer();
        !self.has_failed_fetch
            && (matches!(state, State::Confirmed(_))
                || context.fetcher.has_just_asked(turn.now, turn.token, span))
    }

    /// Strain excuses silence for no longer than a holder's own sign of life does.
    fn is_strained(&self, turn: &Turn, context: &Context<'_>) -> bool {
        context.fetcher.is_link_full(turn.now) && self.unable.len() < REPLICAS
            || context.attachment.is_strained_since(self.started_at)
                && context.attachment.was_strained_within(turn.now, timeouts::HOLDER_SLOW)
    }

    /// Whether only load keeps the bytes from us, be that a holder's or our own. That needs no majority.
    /// But whatever cut us off from one came before its next proof was due, and may have taken the
    /// holders too, so older signs of them count for nothing.
    fn has_busy_holder(&self, turn: &Turn, context: &Context<'_>) -> bool {
        let proof = context.attachment.newest_proof(turn.now).filter(|_| turn.majority_lost);
        let since = proof.map_or(Time::ZERO, |(_, _, next_due_at)| next_due_at);
        self.holder_busy_at.is_some_and(|at| at >= since && turn.now - at < timeouts::HOLDER_SLOW)
            || context.fetcher.is_only_slow(turn.now, turn.token, since)
    }

    fn ask_voters_table(&mut self, turn: &Turn, context: &mut Context<'_>) {
        if let Some(stream) = context.attachment.stream() {
            self.ask_table(stream, turn, context);
        }
        let servers = context.attachment.directory().members.len() as u32;
        self.fallback =
            Fallback::AskingVoter { until: turn.now + timeouts::LOOKUP_DELAY_PER_SERVER * servers };
    }

    /// In a minority, any one voter may be the only node that has heard of the commit.
    fn ask_every_voters_table(&mut self, turn: &Turn, context: &mut Context<'_>) {
        let attachment = context.attachment;
        for stream in attachment.answering_streams() {
            if self.ask_table(stream, turn, context) | self.ask_for_archive(stream, turn, context)
                && let Fallback::AskingServers { since, .. } = &mut self.fallback
            {
                // The search must not end before this voter has had time to answer.
                *since = turn.now;
            }
        }
    }

    /// Returns whether it has asked now.
    fn ask_for_archive(
        &mut self,
        stream: StreamId,
        turn: &Turn,
        context: &mut Context<'_>,
    ) -> bool {
        let is_due = !self.needs_majority
            && context.net.version >= Version::SECOND
            && !self.archives_asked.contains(&stream);
        if is_due {
            self.archives_asked.push(stream);
            let request = Request::KnownEviction(self.id.clone());
            context.net.send(stream, Message::Request { number: turn.token, request });
        }
        is_due
    }

    /// Returns false if it has been asked already.
    fn ask_table(&mut self, stream: StreamId, turn: &Turn, context: &mut Context<'_>) -> bool {
        if self.tables_asked.contains(&stream) {
            return false;
        }
        self.tables_asked.push(stream);
        let request = Request::Lookup(vec![self.id.clone()]);
        context.net.send(stream, Message::Request { number: turn.token, request });
        true
    }

    /// Starts the search among the servers if its time has come. Returns when it will have.
    fn ask_servers_if_due(&mut self, now: Time, context: &mut Context<'_>) -> Time {
        let Fallback::AskingVoter { until } = self.fallback else { return Time::NEVER };
        // Voters that answer late may share their processors with the servers, which a search would starve further.
        let is_strained = context.attachment.was_strained_within(now, timeouts::SLOW_MAJORITY);
        let until = if is_strained { until + timeouts::SLOW_MAJORITY } else { until };
        if now < until && !context.attachment.majority_lost(now) {
            return until;
        }
        let search = context.fallback.start(self.id.clone());
        self.fallback = Fallback::AskingServers { search, since: now };
        Time::NEVER
    }

    fn give_up(&mut self, error: Error) -> Ending {
        let newest = self.unconfirmed.pop_last().filter(|_| self.wanted.is_none());
        let located = newest.map(|(_, (record, _))| Located::unconfirmed(record));
        Ending::Now(located.map(Answer::Located).ok_or(error))
    }
}
