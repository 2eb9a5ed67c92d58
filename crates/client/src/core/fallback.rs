//! Finding a chunk's holders by asking the servers themselves, when the log cannot be asked.
//!
//! Hundreds of reads that each polled 600 servers would flood a cluster just when it has to elect a
//! leader. So the traffic here is for each server and not for each read. The reads that are
//! searching form one list, and each server is taken through that list once, many IDs in a request
//! and one request at a time. Requests go on streams, so none is lost and none is repeated, and a
//! server that is slow is only asked more slowly.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_wire::{
    Backoff, ChunkId, ClusterMap, FailureDetector, MAX_LOOKUP_IDS, Message, NetOut, Record,
    Refusal, Reply, Request, Role, ServerId, StreamEvent, StreamId, Time, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

/// The most requests in one step. It sets the pace in a large cluster: 600 servers take 0.4 s.
const REQUESTS_PER_STEP: usize = 32;

/// A read's place in the list of searches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SearchId(u64);

pub struct FallbackLookup {
    searches: BTreeMap<SearchId, ChunkId>,
    next_search: SearchId,
    servers: BTreeMap<ServerId, Server>,
    by_stream: BTreeMap<StreamId, ServerId>,
    /// The order in which servers are visited, the next first.
    turns: VecDeque<ServerId>,
    /// Every server has answered for the searches below this, or is out of reach.
    exhausted_below: SearchId,
    next_step_at: Time,
    /// When the last search ended.
    idle_since: Time,
    rng: SmallRng,
}

struct Server {
    stream: Option<StreamId>,
    /// Who has answered at its address. A map that is gossip may give one server many names.
    peer: ServerId,
    /// It has answered for the searches below this, or has refused the connection since they began.
    answered_below: SearchId,
    /// The end of the searches that the open request covers.
    asked_below: Option<SearchId>,
    ask_at: Time,
    detector: FailureDetector,
    /// A silent stream is replaced at this time, in case TCP is backing off after a partition.
    redial_at: Time,
    redial: Backoff,
}

/// What became of a stream event.
pub enum Looked {
    /// The server holds these committed chunks.
    Found(ServerId, Vec<Record>),
    Handled,
    /// The stream is somebody else's.
    Other(StreamEvent),
}

impl FallbackLookup {
    pub fn new(seed: u64) -> FallbackLookup {
        FallbackLookup {
            searches: BTreeMap::new(),
            next_search: SearchId(0),
            servers: BTreeMap::new(),
            by_stream: BTreeMap::new(),
            turns: VecDeque::new(),
            exhausted_below: SearchId(0),
            next_step_at: Time::ZERO,
            idle_since: Time::ZERO,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn start(&mut self, id: ChunkId) -> SearchId {
        let search = self.next_search;
        self.next_search.0 += 1;
        self.searches.insert(search, id);
        search
    }

    pub fn finish(&mut self, now: Time, search: SearchId) {
        self.searches.remove(&search);
        self.idle_since = now;
    }

    /// Whether every server in reach has been asked for this search, and has answered.
    pub fn is_exhausted(&self, search: SearchId) -> bool {
        search < self.exhausted_below
    }

    pub fn on_arriving(&mut self, now: Time, stream: StreamId) {
        if let Some(server) = self.by_stream.get(&stream).and_then(|id| self.servers.get_mut(id)) {
            server.detector.on_sign_of_life(now);
        }
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) -> Looked {
        let Some(&id) = self.by_stream.get(&stream) else { return Looked::Other(event) };
        let server = self.servers.get_mut(&id).expect("it has a stream");
        match event {
            StreamEvent::Up { peer: Role::Server(peer), .. } => {
                server.peer = peer;
                server.detector.on_sign_of_life(now);
            }
            StreamEvent::Message(Message::Reply { reply, .. }) => {
                server.detector.on_answer(now);
                server.redial.reset();
                let records = match reply {
                    Reply::Unconfirmed(records) => Some(records),
                    Reply::Refused(Refusal::Unavailable) => Some(Vec::new()),
                    // After a refusal as busy, the same searches are asked about again.
                    _ => None,
                };
                if let (Some(end), Some(records)) = (server.asked_below.take(), records) {
                    server.answered_below = end;
                    return Looked::Found(server.peer, records);
                }
            }
            StreamEvent::Closed { .. } => {
                self.by_stream.remove(&stream);
                server.stream = None;
                server.asked_below = None;
                // The server stays silent in the detector's eyes until it answers on a new stream.
                let pause = timeouts::REQUEST_RETRY.pause(server.redial.failures(), &mut self.rng);
                server.ask_at = now + pause;
            }
            _ => {}
        }
        Looked::Handled
    }

    /// Returns when to call again.
    pub fn poll(&mut self, now: Time, map: &ClusterMap, net: &mut NetOut) -> Time {
        if self.searches.is_empty() {
            return self.close_if_idle(now, net);
        }
        if now < self.next_step_at {
            return self.next_step_at;
        }
        self.next_step_at = now + timeouts::LOOKUP_STEP;
        self.follow_map(map);
        let mut requests = 0;
        for _ in 0..self.turns.len() {
            if requests == REQUESTS_PER_STEP {
                break;
            }
            let server = self.turns[0];
            self.turns.rotate_left(1);
            requests += usize::from(self.ask(now, server, map, net));
        }
        let in_reach = self.servers.values().filter(|server| !server.detector.is_suspect(now));
        let answered_below = in_reach.map(|server| server.answered_below).min();
        self.exhausted_below = answered_below.unwrap_or(self.next_search);
        self.next_step_at
    }

    fn follow_map(&mut self, map: &ClusterMap) {
        if self.servers.len() == map.members.len() {
            return;
        }
        for &id in map.members.keys() {
            self.servers.entry(id).or_insert_with(|| {
                self.turns.push_back(id);
                Server {
                    stream: None,
                    peer: id,
                    answered_below: SearchId(0),
                    asked_below: None,
                    ask_at: Time::ZERO,
                    detector: FailureDetector::new(timeouts::LOOKUP_SILENT),
                    redial_at: Time::NEVER,
                    redial: Backoff::new(timeouts::LOOKUP_REDIAL),
                }
            });
        }
    }

    /// Returns whether it sent a request.
    fn ask(&mut self, now: Time, id: ServerId, map: &ClusterMap, net: &mut NetOut) -> bool {
        let server = self.servers.get_mut(&id).expect("it has a turn");
        if server.asked_below.is_some()
            && now >= server.redial_at
            && let Some(stream) = server.stream.take()
        {
            net.close(stream);
            self.by_stream.remove(&stream);
            server.asked_below = None;
        }
        if server.asked_below.is_some() || now < server.ask_at {
            return false;
        }
        let batch = self.searches.range(server.answered_below..).take(MAX_LOOKUP_IDS);
        let (searches, ids): (Vec<SearchId>, Vec<ChunkId>) =
            batch.map(|(&search, id)| (search, id.clone())).unzip();
        let Some(last) = searches.last() else { return false };
        server.detector.expect(now);
        let Some(location) = map.location(id) else { return false };
        let stream = *server.stream.get_or_insert_with(|| net.open(location.addr));
        self.by_stream.insert(stream, id);
        net.send(stream, Message::Request { number: 0, request: Request::Lookup(ids) });
        server.asked_below = Some(SearchId(last.0 + 1));
        server.ask_at = now + timeouts::LOOKUP_GAP;
        server.redial_at = now + server.redial.next_pause(&mut self.rng);
        true
    }

    fn close_if_idle(&mut self, now: Time, net: &mut NetOut) -> Time {
        if self.servers.is_empty() {
            return Time::NEVER;
        }
        let close_at = self.idle_since + timeouts::IDLE_LOOKUP_STREAM;
        if now < close_at {
            return close_at;
        }
        std::mem::take(&mut self.by_stream).into_keys().for_each(|stream| net.close(stream));
        self.servers.clear();
        self.turns.clear();
        Time::NEVER
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chunkcast_wire::{Addr, Location, StreamOp};

    use super::*;

    /// Starts `reads` searches in the first second, against servers that answer after `delay_ms`.
    /// Returns the number of requests and of IDs in them, and when the last search was exhausted.
    fn search(servers: u16, reads: u64, delay_ms: u64) -> (usize, usize, u64) {
        let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
        let at = |n| Location { server: ServerId(n), rack: n, addr: addr(n) };
        let map = ClusterMap::seed(addr(0), &Vec::from_iter((0..servers).map(at)), &[]);
        let (mut lookup, net) = (FallbackLookup::new(1), &mut NetOut::default());
        let (mut requests, mut ids_asked, mut owed) = (0, 0, VecDeque::new());
        for ms in 0..60_000 {
            let now = Time::ZERO + Duration::from_millis(ms);
            while lookup.next_search.0 < reads.min((ms + 1) * reads / 1000) {
                lookup.start(ChunkId::new("run/1").unwrap());
            }
            while let Some((_, stream)) = owed.pop_front_if(|(due, _)| *due <= ms) {
                let reply = Message::Reply { number: 0, reply: Reply::Unconfirmed(Vec::new()) };
                lookup.on_stream(now, stream, StreamEvent::Message(reply));
            }
            lookup.poll(now, &map, net);
            for (stream, op) in net.stream_ops.drain(..) {
                if let StreamOp::Send(Message::Request { request: Request::Lookup(ids), .. }) = op {
                    requests += 1;
                    ids_asked += ids.len();
                    owed.push_back((ms + delay_ms, stream));
                }
            }
            if lookup.is_exhausted(SearchId(reads - 1)) {
                return (requests, ids_asked, ms);
            }
        }
        panic!("the search never ended");
    }

    #[test]
    fn many_reads_ask_each_server_once_each_in_few_requests() {
        let (requests, ids, took_ms) = search(600, 200, 1);
        assert_eq!(ids, 600 * 200);
        assert!(requests <= 600 * 4 && took_ms < 1500, "{requests} requests, {took_ms} ms");
        assert!(search(36, 200, 1).0 <= 36 * 12);
    }

    #[test]
    fn a_slow_server_is_waited_for_and_a_silent_one_is_not() {
        let (requests, _, took_ms) = search(6, 1, 1500);
        assert!(requests == 6 && took_ms >= 999 + 1500, "{requests} requests, {took_ms} ms");
        assert!(search(6, 1, 100_000).2 <= 3100);
    }
}
