//! A reader behind a link that its streams share evenly, beside scripted servers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_client::Error;
use chunkcast_client::core::{Call, ClientConfig, ClientCore, Command, Finished};
use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::{
    Addr, Chunk, ChunkId, ClusterMap, Core, Holder, LeaderStatus, Location, Message, Outbox,
    Placement, Record, Refusal, Reply, Request, Role, ServerId, StreamEvent, StreamId, StreamOp,
    Time,
};

const SERVERS: u16 = 8;
const SMALL_BYTES: usize = 100;

fn ms(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

#[derive(Default)]
struct Stream {
    server: u16,
    /// With the bytes that have yet to come of each.
    events: VecDeque<(StreamEvent, usize)>,
    /// The number of each request for a page, and when the voter will have read it.
    pages: Vec<(u64, u64)>,
}

struct Rig {
    core: ClientCore,
    out: Outbox<Finished>,
    now: u64,
    calls: u64,
    streams: BTreeMap<StreamId, Stream>,
    bytes_per_ms: usize,
    /// Of a chunk, or of a page of a listing.
    reply_bytes: usize,
    page: Reply,
    /// How long each voter takes to read a page.
    page_ms: fn(u16) -> u64,
    has_room: fn(u16) -> bool,
    /// When each call ended, and its error.
    ended: Vec<(u64, Option<Error>)>,
}

impl Rig {
    fn new(kbit_per_s: usize, reply_bytes: usize) -> Rig {
        let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
        let servers =
            (0..SERVERS).map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
        let map =
            ClusterMap::seed(addr(9), &Vec::from_iter(servers), &[0, 1, 2, 3, 4].map(ServerId));
        let sender = SenderConfig {
            transport: Transport::Fanout,
            mtu: 1500,
            rate_limit_bits: None,
            share_transfers: true,
            seed: 0,
        };
        Rig {
            core: ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO),
            out: Outbox::default(),
            now: 0,
            calls: 0,
            streams: BTreeMap::new(),
            bytes_per_ms: kbit_per_s / 8,
            reply_bytes,
            page: Reply::Done,
            page_ms: |_| 0,
            has_room: |_| true,
            ended: Vec::new(),
        }
    }

    fn start(&mut self, call: Call, timeout_ms: u64) {
        self.calls += 1;
        let timeout = Duration::from_millis(timeout_ms);
        let command = Command::Start { token: self.calls, call, waited: Duration::ZERO, timeout };
        self.core.on_input(ms(self.now), command, &mut self.out);
    }

    fn get(&mut self, timeout_ms: u64) {
        self.start(Call::Get(ChunkId::new("run/1").unwrap()), timeout_ms);
    }

    fn list(mut self) -> Option<Error> {
        self.start(Call::AskVoter(Request::Runs { within: None, after: None }), 10_000);
        self.finish().1
    }

    fn finish(&mut self) -> (u64, Option<Error>) {
        while self.ended.len() < self.calls as usize {
            self.step();
        }
        self.ended.last().unwrap().clone()
    }

    fn step(&mut self) {
        self.now += 1;
        self.core.poll(ms(self.now), &mut self.out);
        self.ended.extend(self.out.effects.drain(..).map(|it| (self.now, it.result.err())));
        for (stream, op) in std::mem::take(&mut self.out.net.stream_ops) {
            self.serve(stream, op);
        }
        let sharing = self.streams.values().filter(|it| !it.events.is_empty()).count();
        for (&id, stream) in &mut self.streams {
            for (number, _) in stream.pages.extract_if(.., |it| it.1 <= self.now) {
                let reply = Message::Reply { number, reply: self.page.clone() };
                stream.events.push_back((StreamEvent::Message(reply), self.reply_bytes));
            }
            let mut share = self.bytes_per_ms / sharing.max(1);
            while let Some((event, bytes)) = stream.events.pop_front_if(|it| it.1 <= share) {
                share -= bytes;
                self.core.on_stream(ms(self.now), id, event, &mut self.out);
            }
            if let Some((_, missing)) = stream.events.front_mut() {
                *missing -= share;
                if *missing > SMALL_BYTES {
                    self.core.on_arriving(ms(self.now), id, share);
                }
            }
        }
    }

    fn serve(&mut self, id: StreamId, op: StreamOp) {
        let stream = self.streams.entry(id).or_default();
        let (message, bytes) = match op {
            StreamOp::Open(addr) => {
                stream.server = (addr.port() - 7000) / 2;
                let up = StreamEvent::up_with_usual_key(Role::Server(ServerId(stream.server)));
                stream.events.push_back((up, SMALL_BYTES));
                if (self.has_room)(stream.server) {
                    return;
                }
                (Message::TooManyStreams, SMALL_BYTES)
            }
            StreamOp::Close => return drop(self.streams.remove(&id)),
            _ if !(self.has_room)(stream.server) => return,
            StreamOp::Send(Message::Attach { .. } | Message::Activate | Message::Ping) => {
                let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
                (Message::Pong { status, majority_age_ms: Some(0) }, SMALL_BYTES)
            }
            StreamOp::Send(Message::Request { number, request: Request::Locate(id) }) => {
                let chunk = Chunk { size: self.reply_bytes as u32, ..Chunk::of(id, b"").unwrap() };
                let holders = [0, 1, 2].map(|n| Holder {
                    server: ServerId((number as u16 + n) % SERVERS),
                    incarnation: 1,
                });
                let record = Record::new(chunk, Placement { generation: 1, holders });
                (Message::Reply { number, reply: Reply::Located(Some(record)) }, SMALL_BYTES)
            }
            StreamOp::Send(Message::Request { number, request: Request::Read(_) }) => {
                (Message::Reply { number, reply: Reply::Bytes("x".into()) }, self.reply_bytes)
            }
            StreamOp::Send(Message::Request { number, request: Request::Runs { .. } }) => {
                return stream.pages.push((number, self.now + (self.page_ms)(stream.server)));
            }
            _ => return,
        };
        stream.events.push_back((StreamEvent::Message(message), bytes));
    }
}

#[test]
fn a_page_that_takes_the_link_most_of_the_timeout_arrives() {
    assert_eq!(Rig::new(800, 700_000).list(), None);
}

#[test]
fn a_page_that_is_too_long_for_the_timeout_or_is_refused_as_busy_is_busy() {
    assert_eq!(Rig::new(800, 2_000_000).list(), Some(Error::Busy));
    let refused = |why| Rig { page: Reply::Refused(why), ..Rig::new(800, SMALL_BYTES) }.list();
    assert_eq!(refused(Refusal::Busy), Some(Error::Busy));
    assert_eq!(refused(Refusal::Unavailable), Some(Error::Unavailable));
}

#[test]
fn a_listing_leaves_voters_whose_disks_hang() {
    let page_ms = |voter| if voter < 2 { 600_000 } else { 0 };
    assert_eq!(Rig { page_ms, ..Rig::new(100_000, 1000) }.list(), None);
}

#[test]
fn a_listing_ends_although_every_voter_is_slow_over_it() {
    assert_eq!(Rig { page_ms: |_| 4000, ..Rig::new(100_000, 1000) }.list(), None);
}

#[test]
fn a_client_for_which_no_voter_has_room_is_told_so() {
    let rig = |has_room| Rig { has_room, ..Rig::new(100_000, 1000) };
    assert_eq!(rig(|voter| voter == 4).list(), None);
    assert_eq!(rig(|_| false).list(), Some(Error::TooManyClients));
    let (mut rig, id) = (rig(|_| false), ChunkId::new("run/1").unwrap());
    rig.start(Call::Put { chunk: Chunk::of(id, b"x").unwrap(), bytes: "x".into() }, 10_000);
    assert_eq!(rig.finish().1, Some(Error::TooManyClients));
}

#[test]
fn a_lone_read_does_not_share_its_slow_link_with_its_own_hedges() {
    let mut rig = Rig::new(80_000, 60_000_000);
    rig.get(10_000);
    let (took_ms, error) = rig.finish();
    assert!(error.is_none() && took_ms < 7000, "{error:?} after {took_ms} ms");
}

#[test]
fn no_read_is_shed_if_the_link_carries_all_in_time() {
    for (kbit_per_s, bytes) in [(500_000, 4_000_000), (20_000, 1_000_000), (20_000, 100_000)] {
        let mut rig = Rig::new(kbit_per_s, bytes);
        (0..kbit_per_s / 8 * 7000 / bytes).for_each(|_| rig.get(10_000));
        rig.finish();
        let failed = rig.ended.iter().filter(|(_, error)| error.is_some()).count();
        assert_eq!(failed, 0, "of {} reads of {bytes} bytes", rig.calls);
    }
}

#[test]
fn an_overloaded_reader_goes_on_at_about_its_links_rate() {
    let cases = [
        (500_000, 4_000_000, 2, 10_000),
        (500_000, 4_000_000, 2, 700),
        (5_000_000, 4_000_000, 2, 2000),
        (50_000, 200_000, 2, 10_000),
        (2000, 1_000_000, 8, 10_000),
    ];
    for case @ (kbit_per_s, bytes, overload, timeout_ms) in cases {
        let mut rig = Rig::new(kbit_per_s, bytes);
        let room_in = |millis: u64| (kbit_per_s / 8) as u64 * millis / bytes as u64;
        while rig.now < 60_000 {
            if rig.calls < room_in(overload * rig.now) {
                rig.get(timeout_ms);
            }
            rig.step();
        }
        let good = rig.ended.iter().filter(|(at, error)| *at > 20_000 && error.is_none()).count();
        assert!(
            good as u64 >= room_in(40_000) * 8 / 10,
            "{good} of {} in {case:?}",
            room_in(40_000)
        );
        let untrue = rig.ended.iter().find(|(_, error)| !matches!(error, None | Some(Error::Busy)));
        assert_eq!(untrue, None, "in {case:?}");
    }
}

#[test]
fn a_large_read_has_no_smaller_ones_shed() {
    let mut rig = Rig::new(160_000, 60_000_000);
    // The reader learns its link's pace from these.
    for _ in 0..8 {
        rig.get(10_000);
        rig.finish();
    }
    rig.get(10_000);
    (0..500).for_each(|_| rig.step());
    rig.reply_bytes = 300_000;
    for _ in 0..20 {
        rig.get(2000);
        (0..200).for_each(|_| rig.step());
    }
    rig.finish();
    assert!(rig.ended.iter().all(|(_, error)| error.is_none()), "a read was shed");
}

#[test]
fn a_pause_has_no_read_shed_that_still_has_the_time() {
    let mut rig = Rig::new(1_000_000, 4_000_000);
    (0..48).for_each(|_| rig.get(10_000));
    (0..500).for_each(|_| rig.step());
    rig.now += 5000;
    // A process that wakes reads its sockets first.
    for (&stream, _) in rig.streams.iter().filter(|(_, it)| !it.events.is_empty()) {
        rig.core.on_arriving(ms(rig.now), stream, 1);
    }
    rig.finish();
    assert!(rig.ended.iter().all(|(_, error)| error.is_none()), "a read was shed");
}
