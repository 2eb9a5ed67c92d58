use chunkcast_wire::{Chunk, ChunkId, Holder, Placement, Role, StreamOp};

use super::*;
use crate::tests::{map_of, ms};

fn started() -> Fetcher {
    started_on(5)
}

fn started_on(size: u32) -> Fetcher {
    let chunk = Chunk { size, ..Chunk::of(ChunkId::new("run/1").unwrap(), b"frame").unwrap() };
    let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
    let mut fetcher = Fetcher::new(1);
    fetcher.start(7, Record::new(chunk, Placement { generation: 1, holders }), None);
    fetcher
}

fn asked(fetcher: &mut Fetcher, now: Time, net: &mut NetOut) -> Option<(StreamId, u64)> {
    fetcher.poll(now, &map_of(6), net);
    net.stream_ops.drain(..).find_map(|op| match op {
        (stream, StreamOp::Send(Message::Request { number, .. })) => Some((stream, number)),
        _ => None,
    })
}

fn reply(number: u64, reply: Reply) -> StreamEvent {
    StreamEvent::Message(Message::Reply { number, reply })
}

#[test]
fn many_large_fetches_take_turns_and_are_not_hedged_for_waiting_on_each_other() {
    let (mut fetcher, net) = (Fetcher::new(1), &mut NetOut::default());
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap();
    for token in 0..64 {
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(3 * token + n), incarnation: 1 });
        let (chunk, placement) =
            (Chunk { size: 4 << 20, ..chunk.clone() }, Placement { generation: 1, holders });
        fetcher.start(token.into(), Record::new(chunk, placement), None);
    }
    let mut requests_by = |at| {
        fetcher.poll(ms(at), &map_of(192), net);
        fetcher.requests_sent
    };
    assert_eq!([0, 400].map(&mut requests_by), [16, 16]);
    assert!(requests_by(700) >= 32, "silent holders must hold nothing up");
}

#[test]
fn one_readers_fetches_of_a_hot_chunk_spread_over_its_holders() {
    for at_once in [1, 2, 16] {
        let (mut fetcher, net) = (started(), &mut NetOut::default());
        let record = fetcher.remove(7, None).unwrap().0;
        fetcher.stalled.clear();
        let (mut served, mut open) = (BTreeMap::<StreamId, u32>::new(), VecDeque::new());
        for token in 0..600 {
            fetcher.start(token, record.clone(), None);
            open.push_back(asked(&mut fetcher, ms(token), net).unwrap());
            if open.len() == at_once {
                let (stream, number) = open.pop_front().unwrap();
                *served.entry(stream).or_default() += 1;
                let bytes = Reply::Bytes("frame".into());
                fetcher.on_stream(ms(token), stream, reply(number, bytes));
            }
        }
        assert!(served.values().all(|&reads| reads < 250), "{at_once}: {served:?}");
    }
}

#[test]
fn a_silent_holder_is_hedged_once_and_may_still_win() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    let (first, number) = asked(&mut fetcher, ms(0), net).unwrap();
    assert_eq!(asked(&mut fetcher, ms(30), net), None);
    assert!(asked(&mut fetcher, ms(50), net).is_some_and(|(second, _)| second != first));
    assert_eq!(asked(&mut fetcher, ms(70), net), None);
    fetcher.on_stream(ms(75), first, reply(number, Reply::Bytes("frame".into())));
    assert_eq!(fetcher.next_fetched().unwrap().bytes.unwrap(), "frame");
}

#[test]
fn a_holder_that_accepts_a_new_stream_may_take_seconds_to_reply() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    let (slow, number) = asked(&mut fetcher, ms(0), net).unwrap();
    let up = StreamEvent::up_with_usual_key(chunkcast_wire::Role::Server(ServerId(0)));
    fetcher.on_stream(ms(300), slow, up);
    (300..3000).step_by(10).for_each(|now| _ = asked(&mut fetcher, ms(now), net));
    fetcher.on_stream(ms(3000), slow, reply(number, Reply::Bytes("frame".into())));
    assert!(fetcher.next_fetched().unwrap().bytes.is_some());
}

#[test]
fn a_holder_that_is_slow_over_its_first_reply_gets_longer_each_time() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    let record = fetcher.fetches.remove(&7).unwrap().record;
    let is_read = [0, 10_000].map(|began| {
        fetcher.start(7, record.clone(), None);
        fetcher.fetches.get_mut(&7).unwrap().untried.truncate(1);
        let (slow, number) = asked(&mut fetcher, ms(began), net).unwrap();
        let up = StreamEvent::up_with_usual_key(chunkcast_wire::Role::Server(ServerId(0)));
        fetcher.on_stream(ms(began), slow, up);
        (began..began + 8000).step_by(10).for_each(|now| _ = asked(&mut fetcher, ms(now), net));
        fetcher.on_stream(ms(began + 8000), slow, reply(number, Reply::Bytes("frame".into())));
        fetcher.next_fetched().unwrap().bytes.is_some()
    });
    assert_eq!(is_read, [false, true]);
}

#[test]
fn a_reply_may_take_any_time_while_its_bytes_keep_coming() {
    let is_read = [30_000, 120_000].map(|last_bytes_at| {
        let (mut fetcher, net) = (started_on(4 << 20), &mut NetOut::default());
        let (slow, number) = asked(&mut fetcher, ms(0), net).unwrap();
        for now in (0..120_000).step_by(100) {
            if now < last_bytes_at {
                fetcher.on_arriving(ms(now), slow, 3000);
            }
            asked(&mut fetcher, ms(now), net);
        }
        fetcher.on_stream(ms(120_000), slow, reply(number, Reply::Bytes("frame".into())));
        fetcher.next_fetched().unwrap().bytes.is_some()
    });
    assert_eq!(is_read, [false, true]);
}

#[test]
fn a_large_read_leaves_a_frozen_holder_soon_and_waits_for_a_live_one() {
    let (mut fetcher, net) = (started_on(64 << 20), &mut NetOut::default());
    asked(&mut fetcher, ms(0), net).unwrap();
    let (live, _) = asked(&mut fetcher, ms(40), net).unwrap();
    fetcher.on_stream(
        ms(41),
        live,
        StreamEvent::Message(Message::Pong { status: Default::default(), majority_age_ms: None }),
    );
    assert_eq!(asked(&mut fetcher, ms(500), net), None);
}

#[test]
fn holders_that_refused_are_asked_again_while_the_last_is_silent() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    for _ in 0..2 {
        let (stream, number) = asked(&mut fetcher, ms(0), net).unwrap();
        fetcher.on_stream(ms(0), stream, reply(number, Reply::Refused(Refusal::Unavailable)));
    }
    let (frozen, _) = asked(&mut fetcher, ms(0), net).unwrap();
    let (stream, number) = asked(&mut fetcher, ms(50), net).unwrap();
    assert_ne!(stream, frozen);
    fetcher.on_stream(ms(51), stream, reply(number, Reply::Bytes("frame".into())));
    assert_eq!(fetcher.next_fetched().unwrap().bytes.unwrap(), "frame");
}

#[test]
fn holders_whose_streams_broke_are_asked_again_while_the_last_hangs() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    for _ in 0..2 {
        let (stream, _) = asked(&mut fetcher, ms(0), net).unwrap();
        fetcher.on_stream(ms(0), stream, StreamEvent::Closed { denied: false });
    }
    let (hung, _) = asked(&mut fetcher, ms(0), net).unwrap();
    fetcher.on_stream(ms(0), hung, StreamEvent::up_with_usual_key(Role::Server(ServerId(0))));
    let goes_on = (0..5000)
        .step_by(10)
        .any(|now| asked(&mut fetcher, ms(now), net).is_some() || fetcher.next_fetched().is_some());
    assert!(goes_on, "the other holders were never asked again");
}

#[test]
fn a_fetch_fails_when_all_three_holders_have_refused() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    for _ in 0..3 {
        let (stream, number) = asked(&mut fetcher, ms(0), net).unwrap();
        assert!(fetcher.next_fetched().is_none());
        fetcher.on_stream(ms(0), stream, reply(number, Reply::Refused(Refusal::Unavailable)));
    }
    assert_eq!(asked(&mut fetcher, ms(0), net), None);
    assert_eq!(fetcher.next_fetched().unwrap().bytes, None);
}

/// Holder 0 alone has a chunk of 4 MB, which a reader asks for over and over.
struct Flow {
    fetcher: Fetcher,
    net: NetOut,
    record: Record,
    now_ms: u64,
    /// The unanswered requests of each open stream.
    streams: BTreeMap<StreamId, VecDeque<u64>>,
    opened: usize,
    streams_allowed: usize,
    frozen: Option<StreamId>,
    fetched: usize,
}

impl Flow {
    fn new(at_once: u64) -> Flow {
        let mut fetcher = started_on(4_000_000);
        let mut record = fetcher.fetches[&7].record.clone();
        fetcher.cancel(7);
        record.placement.holders = [record.placement.holders[0]; 3];
        (0..at_once).for_each(|token| fetcher.start(token, record.clone(), None));
        let (net, streams, now_ms, opened, frozen, fetched) = Default::default();
        let streams_allowed = usize::MAX;
        Flow { fetcher, net, record, now_ms, streams, opened, streams_allowed, frozen, fetched }
    }

    /// Each stream gives a reply every `reply_ms`.
    fn run(&mut self, span_ms: u64, reply_ms: u64) {
        for _ in 0..span_ms {
            self.now_ms += 1;
            let now = ms(self.now_ms);
            self.fetcher.poll(now, &map_of(6), &mut self.net);
            for (stream, op) in std::mem::take(&mut self.net.stream_ops) {
                if let Some(event) = self.answer(stream, op) {
                    self.fetcher.on_stream(now, stream, event);
                }
            }
            for (&stream, requests) in &mut self.streams {
                let is_due = self.now_ms.is_multiple_of(reply_ms) && self.frozen != Some(stream);
                if let Some(number) = requests.pop_front_if(|_| is_due) {
                    self.fetcher.on_stream(now, stream, reply(number, Reply::Bytes("x".into())));
                }
            }
            while let Some(Fetched { token, bytes, .. }) = self.fetcher.next_fetched() {
                self.fetched += usize::from(bytes.is_some());
                self.fetcher.start(token, self.record.clone(), None);
            }
        }
    }

    fn answer(&mut self, stream: StreamId, op: StreamOp) -> Option<StreamEvent> {
        match op {
            StreamOp::Open(_) => {
                self.opened += 1;
                if self.streams.len() >= self.streams_allowed {
                    return Some(StreamEvent::Closed { denied: false });
                }
                self.streams.insert(stream, VecDeque::new());
                return Some(StreamEvent::up_with_usual_key(Role::Server(ServerId(0))));
            }
            StreamOp::Send(Message::Request { number, .. }) => {
                self.streams.get_mut(&stream).expect("it was refused").push_back(number)
            }
            StreamOp::Send(Message::Ping) if self.frozen != Some(stream) => {
                let pong = Message::Pong { status: Default::default(), majority_age_ms: None };
                return Some(StreamEvent::Message(pong));
            }
            StreamOp::Close => _ = self.streams.remove(&stream),
            _ => {}
        }
        None
    }

    fn owed_bytes(&self) -> u64 {
        self.streams.values().map(|requests| requests.len() as u64 * 4_000_000).sum()
    }
}

#[test]
fn streams_and_the_window_grow_with_the_rate_and_shrink_after_it() {
    let mut flow = Flow::new(256);
    flow.run(1001, 20);
    assert_eq!((flow.opened, flow.owed_bytes()), (1, 68_000_000), "at 200 MB/s");
    flow.run(1000, 4);
    assert_eq!((flow.opened, flow.streams.len()), (16, 16), "at 1 GB/s a stream");
    assert!((500e6..=541e6).contains(&(flow.owed_bytes() as f64)), "{}", flow.owed_bytes());
    flow.run(6000, 200);
    assert_eq!(flow.streams.len(), 1, "at 20 MB/s a stream");
}

#[test]
fn a_reader_of_one_chunk_at_a_time_has_one_stream_at_any_rate() {
    let mut flow = Flow::new(1);
    flow.run(1000, 1);
    assert_eq!((flow.opened, flow.fetched), (1, 1000));
}

#[test]
fn a_holder_that_refuses_further_streams_is_seldom_asked_for_one_and_fails_no_read() {
    let mut flow = Flow { streams_allowed: 1, ..Flow::new(16) };
    flow.run(2000, 4);
    assert!(flow.fetched == 500 && (2..70).contains(&flow.opened), "{}", flow.opened);
}

#[test]
fn one_stream_that_stalls_is_replaced_while_the_others_to_its_holder_go_on() {
    let mut flow = Flow::new(48);
    flow.run(1000, 4);
    let (frozen, before) = (*flow.streams.keys().nth(3).unwrap(), flow.fetched);
    flow.frozen = Some(frozen);
    flow.run(2000, 4);
    assert!(flow.fetched - before >= 500 * 14, "{}", flow.fetched - before);
    assert!(!flow.streams.contains_key(&frozen) && flow.streams.len() == 16);
}

/// One holder owes 32 MB on a stream that is up, and a small chunk of its own is wanted next.
fn with_a_small_fetch_behind_a_large_one(net: &mut NetOut) -> (Fetcher, StreamId) {
    let mut fetcher = started_on(32_000_000);
    fetcher.fetches.get_mut(&7).unwrap().untried.truncate(1);
    let (large, _) = asked(&mut fetcher, ms(0), net).unwrap();
    fetcher.on_stream(ms(1), large, StreamEvent::up_with_usual_key(Role::Server(ServerId(0))));
    fetcher.start(8, started().fetches.remove(&7).unwrap().record, None);
    fetcher.fetches.get_mut(&8).unwrap().untried.truncate(1);
    (fetcher, large)
}

#[test]
fn a_small_fetch_does_not_wait_behind_large_replies() {
    let net = &mut NetOut::default();
    let (mut fetcher, large) = with_a_small_fetch_behind_a_large_one(net);
    let (small, number) = asked(&mut fetcher, ms(2), net).unwrap();
    assert_ne!(small, large);
    fetcher.on_stream(ms(3), small, reply(number, Reply::Bytes("frame".into())));
    assert_eq!(fetcher.next_fetched().unwrap().token, 8);
}

#[test]
fn a_small_fetch_takes_its_turn_at_a_holder_that_refuses_another_stream() {
    let net = &mut NetOut::default();
    let (mut fetcher, large) = with_a_small_fetch_behind_a_large_one(net);
    let (small, _) = asked(&mut fetcher, ms(2), net).unwrap();
    fetcher.on_stream(ms(3), small, StreamEvent::Closed { denied: false });
    assert_eq!(asked(&mut fetcher, ms(3), net).map(|it| it.0), Some(large));
}

#[test]
fn a_small_read_leaves_a_frozen_holder_while_the_others_send_large_replies() {
    let (mut fetcher, net) = (started_on(32_000_000), &mut NetOut::default());
    let large = fetcher.fetches[&7].record.clone();
    let busy = [7, 8].map(|token| {
        fetcher.cancel(token);
        fetcher.start(token, large.clone(), None);
        let (stream, _) = asked(&mut fetcher, ms(0), net).unwrap();
        let pong = Message::Pong { status: Default::default(), majority_age_ms: None };
        fetcher.on_stream(ms(0), stream, StreamEvent::Message(pong));
        stream
    });
    fetcher.start(9, started().fetches.remove(&7).unwrap().record, None);
    let (frozen, _) = asked(&mut fetcher, ms(0), net).unwrap();
    assert!(!busy.contains(&frozen));
    fetcher.on_stream(ms(0), frozen, StreamEvent::up_with_usual_key(Role::Server(ServerId(0))));
    let hedged_at = (0..10_000).step_by(10).find(|&now| {
        busy.iter().for_each(|&stream| fetcher.on_arriving(ms(now), stream, 30_000));
        asked(&mut fetcher, ms(now), net);
        fetcher.fetches[&9].untried.len() < 2
    });
    // The large replies may fill the reader's link, which is allowed for.
    assert!(hedged_at.unwrap() < 1000, "{hedged_at:?}");
}

#[test]
fn a_slow_reply_that_is_long_past_does_not_keep_a_read_with_a_frozen_holder() {
    let (mut fetcher, net) = (started(), &mut NetOut::default());
    let (slow, number) = asked(&mut fetcher, ms(0), net).unwrap();
    fetcher.on_stream(ms(900), slow, reply(number, Reply::Bytes("frame".into())));
    let record = fetcher.next_fetched().unwrap().record;
    fetcher.start(8, record, None);
    asked(&mut fetcher, ms(10_000), net).unwrap();
    assert!(asked(&mut fetcher, ms(10_050), net).is_some());
}

/// Reads 5 MB over a link that its streams share equally, and gives the millisecond in which that ends.
/// `pace` gives the bytes per millisecond of the link and of a stream, which it knows by its place
/// among all that were asked. For 100 ms a closed stream's bytes are still on the link.
fn read_over_a_link(timeout_ms: u64, pace: impl Fn(u64, usize) -> (usize, usize)) -> Option<u64> {
    const SIZE: usize = 5_000_000;
    let (mut fetcher, net) = (started_on(SIZE as u32), &mut NetOut::default());
    fetcher.fetches.get_mut(&7).unwrap().deadline = ms(timeout_ms);
    let (mut replies, mut closed_at) = (Vec::new(), BTreeMap::new());
    for now in (0..timeout_ms).step_by(10) {
        fetcher.poll(ms(now), &map_of(6), net);
        for (stream, op) in net.stream_ops.drain(..) {
            match op {
                StreamOp::Send(Message::Request { number, .. }) => {
                    replies.push((stream, number, 0))
                }
                StreamOp::Close => drop(closed_at.insert(stream, now)),
                _ => {}
            }
        }
        let is_sending = |stream| closed_at.get(&stream).is_none_or(|at| now < at + 100);
        let sharing = replies.iter().filter(|it| is_sending(it.0)).count().max(1);
        for (place, (stream, number, arrived)) in replies.iter_mut().enumerate() {
            let (link, own) = pace(now, place);
            let bytes = 10 * own.min(link / sharing);
            fetcher.on_arriving(ms(now), *stream, bytes);
            *arrived += bytes;
            if *arrived >= SIZE && !closed_at.contains_key(stream) {
                fetcher.on_stream(ms(now), *stream, reply(*number, Reply::Bytes("frame".into())));
                return fetcher.next_fetched().unwrap().bytes.map(|_| now);
            }
        }
    }
    None
}

#[test]
fn a_read_that_needs_nearly_all_its_time_has_the_link_to_itself() {
    // The bytes alone take 20 s.
    assert!(read_over_a_link(21_500, |_, _| (250, usize::MAX)).is_some());
}

#[test]
fn a_holder_that_was_ahead_and_will_miss_the_deadline_is_left_for_one_that_it_outran() {
    for (slows_at, crawl) in [(3000, 20), (3000, 160), (15_000, 20), (19_000, 5)] {
        let pace = |now, place| match now < slows_at {
            true => (250, usize::MAX),
            false => (100_000, if place == 0 { crawl } else { usize::MAX }),
        };
        let ended_at = read_over_a_link(25_000, pace);
        assert!(ended_at.is_some_and(|at| at < slows_at + 5000), "{slows_at} {crawl} {ended_at:?}");
    }
}
