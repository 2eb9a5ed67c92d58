//! What a write says when it runs out of time beside a working log.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::Error;
use chunkcast_client::core::{Call, ClientConfig, ClientCore, Command};
use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::{
    Addr, Body, Chunk, ChunkId, ClusterMap, Control, Core, Incarnations, LeaderStatus, Location,
    Message, Outbox, Progress, Report, ServerId, Source, Status, StreamEvent, StreamOp, Time,
    TransferStatus, Transmit,
};

const TIMEOUT: Duration = Duration::from_secs(2);

/// The status of a server whose disk never finishes.
fn still_writing(server: ServerId, question: Control) -> Option<Status> {
    let (stamp, serial, transfers) = match question {
        Control::Offer(offer) => (offer.stamp, offer.serial, vec![offer.transfer]),
        Control::Poll(poll) => (poll.stamp, 0, poll.transfers),
        _ => return None,
    };
    let report = Report {
        server,
        echo: Some(stamp),
        arrived: Some(stamp),
        refusal: None,
        share_kb_s: 100_000,
        capacity_kb_s: 100_000,
        carried_kb_s: 0,
        load_percent: 0,
        transfers: 0,
        disk_us: 0,
        disk_class: Default::default(),
    };
    let (progress, verdicts) = (Progress::Writing, Vec::new());
    let status =
        |transfer| TransferStatus { transfer, serial, progress, verdicts: verdicts.clone() };
    Some(Status { report, transfers: transfers.into_iter().map(status).collect() })
}

/// Writes to three servers, of which the first `alive` answer. The second of two writes has only
/// `left` of its time when it gets its turn, after the first has ended. Returns their errors.
fn put_twice(alive: u16, left: Duration) -> [Error; 2] {
    let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
    let servers = [0, 1, 2].map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
    let mut map = ClusterMap::seed(addr(9), &servers, &[ServerId(0)]);
    map.version = 1;
    map.members.values_mut().for_each(|member| member.incarnations = Incarnations::one(1));
    let sender = SenderConfig {
        transport: Transport::Fanout,
        mtu: 1500,
        rate_limit_bits: None,
        share_transfers: true,
        seed: 1,
    };
    let mut core = ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO);
    let (out, bytes) = (&mut Outbox::default(), Bytes::from("frame"));
    let mut now = Time::ZERO;
    [(1, TIMEOUT), (2, left)].map(|(token, timeout)| {
        let chunk = Chunk::of(ChunkId::new(&format!("run/{token}")).unwrap(), &bytes).unwrap();
        let (call, waited) = (Call::Put { chunk, bytes: bytes.clone() }, TIMEOUT - timeout);
        core.on_input(now, Command::Start { token, call, waited, timeout }, out);
        while out.effects.is_empty() {
            now += Duration::from_millis(1);
            core.poll(now, out);
            for (stream, op) in std::mem::take(&mut out.net.stream_ops) {
                if let StreamOp::Send(_) = op {
                    let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
                    let pong = Message::Pong { status, majority_age_ms: Some(0) };
                    core.on_stream(now, stream, StreamEvent::Message(pong), out);
                }
            }
            for Transmit { to, key, body } in std::mem::take(&mut out.net.transmits) {
                let server = ServerId((to.port() - 7000) / 2);
                if let Body::Control(question) = body
                    && let Some(status) =
                        still_writing(server, question).filter(|_| server.0 < alive)
                {
                    let from = Source { addr: to, key };
                    core.on_control(now, from, Control::Status(status), &mut out.net);
                }
            }
        }
        out.effects.remove(0).result.unwrap_err()
    })
}

#[test]
fn a_write_is_busy_while_three_keepers_answer_and_unavailable_when_one_is_missing() {
    let put = |alive| put_twice(alive, TIMEOUT)[0].clone();
    assert_eq!((put(3), put(2)), (Error::Busy, Error::Unavailable));
}

#[test]
fn a_write_that_gets_its_turn_too_late_to_hear_from_any_keeper_is_busy_if_three_servers_answer() {
    for left in [1, 2].map(Duration::from_millis) {
        assert_eq!(put_twice(3, left)[1], Error::Busy);
    }
}
