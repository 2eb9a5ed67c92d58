//! A small put beside scripted servers, some of which answer and yet get no further.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::Error;
use chunkcast_client::core::{Call, ClientConfig, ClientCore, Command, Finished, Wanted};
use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::*;

const TIMEOUT_MS: u64 = 5000;

#[derive(Clone, Copy)]
enum Fault {
    /// The claims of the first three keepers get no further than this.
    ClaimsStopAt(Progress),
    /// The third keeper's claim counts, but it never hears the verdict.
    LastHolderHearsNothing,
}

/// The fault strikes only the put with token 0.
struct Rig {
    core: ClientCore,
    out: Outbox<Finished>,
    now_ms: u64,
    fault: Fault,
    /// Each chunk's keepers, in the order in which they got it.
    keepers: BTreeMap<ChunkId, Vec<ServerId>>,
    offers: BTreeMap<TransferId, Offer>,
    /// What the client reads in its next step.
    socket: Vec<(ServerId, Control)>,
    /// Servers from this number on are silent, and so is the voter if that is 0.
    running: u16,
    /// In datagrams and on streams.
    sent_bytes: usize,
}

fn addr(server: ServerId) -> Addr {
    Addr::new([127, 0, 0, 1].into(), 2 * server.0)
}

fn chunk(token: u64) -> Chunk {
    Chunk::of(ChunkId::new(&format!("run/{token}")).unwrap(), b"").unwrap()
}

impl Rig {
    fn new(fault: Fault) -> Rig {
        Rig::with_bound(fault, None)
    }

    fn with_bound(fault: Fault, rate_limit_bits: Option<u64>) -> Rig {
        let sender = SenderConfig {
            transport: Transport::Fanout,
            mtu: 1500,
            rate_limit_bits,
            share_transfers: false,
            seed: 1,
        };
        let at = |n| Location { server: ServerId(n), rack: n, addr: addr(ServerId(n)) };
        let servers = Vec::from_iter((0..9).map(at));
        let mut map = ClusterMap::seed(addr(ServerId(99)), &servers, &[ServerId(0)]);
        map.version = 1;
        let core = ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO);
        let (out, keepers, offers, socket) = Default::default();
        Rig { core, out, now_ms: 0, fault, keepers, offers, socket, running: 9, sent_bytes: 0 }
    }

    fn now(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.now_ms)
    }

    fn put(&mut self, token: u64) {
        let call = Call::Put { chunk: chunk(token), bytes: Bytes::new() };
        let (waited, timeout) = (Duration::ZERO, Duration::from_millis(TIMEOUT_MS));
        let start = Command::Start { token, call, waited, timeout };
        self.core.on_input(self.now(), start, &mut self.out);
    }

    /// Returns the millisecond in which put 0 is acknowledged.
    fn finish(&mut self, beside_other_puts: bool) -> u64 {
        loop {
            if beside_other_puts && self.now_ms % 10 == 5 {
                self.put(self.now_ms);
            }
            self.step();
            if let Some(put) = self.out.effects.iter().find(|it| it.token == 0) {
                assert!(put.result.is_ok(), "{:?} after {} ms", put.result, self.now_ms);
                return self.now_ms;
            }
        }
    }

    fn step(&mut self) {
        self.now_ms += 1;
        let now = self.now();
        for (server, control) in std::mem::take(&mut self.socket) {
            let from = Source { addr: addr(server), key: KeyId::default() };
            self.core.on_control(now, from, control, &mut self.out.net);
        }
        self.core.poll(now, &mut self.out);
        for (stream, op) in std::mem::take(&mut self.out.net.stream_ops) {
            if let StreamOp::Send(message) = op
                && self.running > 0
            {
                self.sent_bytes += codec::encoded_len(&message);
                let answer = StreamEvent::Message(self.voters_answer(message));
                self.core.on_stream(now, stream, answer, &mut self.out);
            }
        }
        self.sent_bytes += self.out.net.transmits.iter().map(Transmit::wire_bytes).sum::<usize>();
        for Transmit { to, body, .. } in std::mem::take(&mut self.out.net.transmits) {
            let server = ServerId(to.port() / 2);
            if let Body::Control(control) = body
                && server.0 < self.running
                && let Some(answer) = self.servers_answer(server, control)
            {
                self.socket.push((server, answer));
            }
        }
        self.refresh_statuses();
    }

    /// Servers tell of a verdict unasked, so the statuses in the socket have the latest news.
    fn refresh_statuses(&mut self) {
        let mut socket = std::mem::take(&mut self.socket);
        for (server, control) in &mut socket {
            let Control::Status(status) = control else { continue };
            for it in &mut status.transfers {
                *it = self.status(*server, &self.offers[&it.transfer]);
            }
        }
        self.socket = socket;
    }

    fn record(&self, id: &ChunkId) -> Option<Record> {
        let is_held_up = matches!(self.fault, Fault::ClaimsStopAt(_)) && *id == chunk(0).id;
        let claims = self.keepers.get(id)?.get(if is_held_up { REPLICAS } else { 0 }..)?;
        let holders = claims.first_chunk()?.map(|server| Holder { server, incarnation: 1 });
        Some(Record::new(Chunk::of(id.clone(), b"").unwrap(), Placement { generation: 1, holders }))
    }

    fn stops_at(&self, server: ServerId, id: &ChunkId) -> Option<Progress> {
        let place = self.keepers[id].iter().position(|&it| it == server && *id == chunk(0).id)?;
        match self.fault {
            Fault::ClaimsStopAt(progress) => (place < REPLICAS).then_some(progress),
            Fault::LastHolderHearsNothing => (place == 2).then_some(Progress::Stored),
        }
    }

    /// A fourth keeper takes the place of a holder that hears nothing.
    fn current_record(&self, id: &ChunkId) -> Option<Record> {
        let mut record = self.record(id)?;
        if let (Fault::LastHolderHearsNothing, Some(&fourth)) =
            (self.fault, self.keepers[id].get(3))
        {
            (record.placement.generation, record.placement.holders[2].server) = (2, fourth);
        }
        Some(record)
    }

    fn voters_answer(&self, message: Message) -> Message {
        let Message::Request { number, request } = message else {
            let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
            return Message::Pong { status, majority_age_ms: Some(0) };
        };
        let reply = match request {
            Request::Lookup(ids) => {
                Reply::Unconfirmed(ids.iter().filter_map(|id| self.current_record(id)).collect())
            }
            Request::Locate(id) => Reply::Located(self.current_record(&id)),
            _ => Reply::Done,
        };
        Message::Reply { number, reply }
    }

    fn servers_answer(&mut self, server: ServerId, control: Control) -> Option<Control> {
        let (echo, transfers) = match control {
            Control::Poll(poll) => (Some(poll.stamp), poll.transfers),
            Control::Offer(offer) => {
                let keepers = self.keepers.entry(offer.chunks[0].id.clone()).or_default();
                keepers.extend((!keepers.contains(&server)).then_some(server));
                self.offers.insert(offer.transfer, offer.clone());
                // The first offer of a small transfer asks for no answer.
                ((offer.serial > 1).then_some(offer.stamp), vec![offer.transfer])
            }
            Control::Ask(id) | Control::Verify(Chunk { id, .. }) => {
                let holding = match self.stops_at(server, &id) {
                    Some(_) => Holding::Expecting,
                    None => Holding::Verified(chunk(0).digest),
                };
                return Some(Control::Answer { id, server, holding });
            }
            _ => return None,
        };
        let report = Report {
            server,
            echo,
            arrived: None,
            refusal: None,
            share_kb_s: u32::MAX,
            capacity_kb_s: u32::MAX,
            carried_kb_s: 0,
            load_percent: 0,
            transfers: 0,
            disk_us: 0,
            disk_class: Default::default(),
        };
        let transfers = transfers.iter().map(|it| self.status(server, &self.offers[it])).collect();
        Some(Control::Status(Status { report, transfers }))
    }

    fn status(&self, server: ServerId, offer: &Offer) -> TransferStatus {
        let id = &offer.chunks[0].id;
        let (progress, verdicts) = match (self.stops_at(server, id), self.current_record(id)) {
            (Some(progress), _) => (progress, Vec::new()),
            (None, None) => (Progress::Counted, Vec::new()),
            (None, Some(record)) => {
                let mut chunks = ChunkSet::default();
                chunks.insert(0);
                (Progress::Decided, vec![(Verdict::Found(record.placement), chunks)])
            }
        };
        TransferStatus { transfer: offer.transfer, serial: offer.serial, progress, verdicts }
    }
}

fn replaces_keepers_that_stop_at(progress: Progress) {
    for beside_other_puts in [false, true] {
        let mut rig = Rig::new(Fault::ClaimsStopAt(progress));
        rig.put(0);
        let took = rig.finish(beside_other_puts);
        assert!((1000..2000).contains(&took), "{took} ms");
    }
}

#[test]
fn three_keepers_whose_claims_do_not_reach_the_log_are_replaced() {
    replaces_keepers_that_stop_at(Progress::Stored);
}

#[test]
fn three_keepers_that_hear_no_more_of_their_claims_are_replaced() {
    replaces_keepers_that_stop_at(Progress::Counted);
}

/// The client freezes for 2 s while the keepers' answers to its polls are on their way.
fn replaces_the_last_holder_after_a_freeze(beside_other_puts: bool) {
    let mut rig = Rig::new(Fault::ClaimsStopAt(Progress::Stored));
    rig.put(0);
    let is_echo = |it: &&(_, Control)| matches!(&it.1, Control::Status(it) if it.report.echo.is_some() && !it.transfers.is_empty());
    while rig.socket.iter().filter(is_echo).count() < REPLICAS {
        assert!(rig.now_ms < 200, "the keepers are polled together");
        rig.step();
    }
    rig.fault = Fault::LastHolderHearsNothing;
    rig.refresh_statuses();
    rig.now_ms += 2000;
    let took = rig.finish(beside_other_puts);
    assert!(took < 4500, "{took} ms");
}

#[test]
fn a_freeze_does_not_lengthen_a_lone_puts_wait_for_its_last_holder() {
    replaces_the_last_holder_after_a_freeze(false);
}

#[test]
fn a_freeze_does_not_lengthen_a_busy_writers_wait_for_a_last_holder() {
    replaces_the_last_holder_after_a_freeze(true);
}

#[test]
fn what_small_writes_ask_of_their_voter_counts_against_the_rate_bound() {
    [60, 125, 250, 1000].into_iter().for_each(small_calls_end_within_a_bound_of);
}

fn small_calls_end_within_a_bound_of(bytes_per_ms: usize) {
    let mut rig =
        Rig::with_bound(Fault::ClaimsStopAt(Progress::Stored), Some(8000 * bytes_per_ms as u64));
    for token in 1..=1000 {
        let id = ChunkId::new(&format!("run/{token:0200}")).unwrap();
        let call = match token % 2 {
            0 => Call::Locate(id),
            _ => Call::Put { chunk: Chunk::of(id, b"").unwrap(), bytes: Bytes::new() },
        };
        let (waited, timeout) = (Duration::ZERO, Duration::from_secs(60));
        rig.core.on_input(rig.now(), Command::Start { token, call, waited, timeout }, &mut rig.out);
    }
    while rig.out.effects.len() < 1000 {
        rig.step();
        assert!(rig.sent_bytes <= rig.now_ms as usize * bytes_per_ms + (64 << 10));
    }
    for Finished { token, result, .. } in rig.out.effects {
        assert_eq!(result.err(), (token % 2 == 0).then_some(Error::NotFound), "call {token}");
    }
}

#[test]
fn holds_and_requests_to_holders_count_against_the_rate_bound_and_leave_room_for_writes() {
    const BYTES_PER_MS: usize = 60;
    let mut rig =
        Rig::with_bound(Fault::ClaimsStopAt(Progress::Stored), Some(8000 * BYTES_PER_MS as u64));
    let holders = [0, 1, 2].map(|it| Holder { server: ServerId(it), incarnation: 1 });
    for token in 1..=300 {
        let run = Run::new(&format!("{token:0200}/")).unwrap();
        rig.core.on_input(rig.now(), Command::Hold(run), &mut rig.out);
        rig.put(token);
        let chunk = Chunk::of(ChunkId::new(&format!("{token:0200}")).unwrap(), b"").unwrap();
        let record = Record::new(chunk, Placement { generation: 1, holders });
        let call = Call::GetListed(Box::new(record), Wanted::ALL);
        let (waited, timeout) = (Duration::ZERO, Duration::from_millis(500));
        let read = Command::Start { token: 1000 + token, call, waited, timeout };
        rig.core.on_input(rig.now(), read, &mut rig.out);
        (0..50).for_each(|_| rig.step());
        assert!(rig.sent_bytes <= rig.now_ms as usize * BYTES_PER_MS + (64 << 10));
    }
    (0..TIMEOUT_MS).for_each(|_| rig.step());
    assert_eq!(rig.out.effects.iter().filter(|it| it.result.is_ok()).count(), 300);
}

/// Returns the errors of the calls that `start` makes, once only so many servers run.
fn errors_beside(running: u16, start: fn(&mut Rig, u64)) -> Vec<Option<Error>> {
    let mut rig = Rig { running, ..Rig::new(Fault::LastHolderHearsNothing) };
    while rig.out.effects.len() < 3 {
        if rig.now_ms.is_multiple_of(2000) {
            let token = 1 + rig.now_ms;
            start(&mut rig, token);
        }
        rig.step();
    }
    rig.out.effects.into_iter().map(|it| it.result.err()).collect()
}

#[test]
fn a_write_that_only_two_servers_answer_is_unavailable() {
    assert_eq!(errors_beside(2, Rig::put), vec![Some(Error::Unavailable); 3]);
}

#[test]
fn a_write_that_waits_for_memory_in_a_minority_says_no_majority() {
    let wait = |rig: &mut Rig, token| {
        let timeout = Duration::from_millis(TIMEOUT_MS);
        rig.core.on_input(
            rig.now(),
            Command::Wait { token, write_bytes: Some(1), timeout },
            &mut rig.out,
        );
    };
    assert_eq!(errors_beside(0, wait), vec![Some(Error::NoMajority); 3]);
    assert_eq!(errors_beside(9, wait), vec![Some(Error::Busy); 3]);
}
