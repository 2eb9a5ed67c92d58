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
        load_percent: 0,
        disk_us: 0,
    };
    let (progress, verdicts) = (Progress::Writing, Vec::new());
    let status =
        |transfer| TransferStatus { transfer, serial, progress, verdicts: verdicts.clone() };
    Some(Status { report, transfers: transfers.into_iter().map(status).collect() })
}

/// Writes to three servers, of which the first `alive` answer.
fn put(alive: u16) -> Error {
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
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), &bytes).unwrap();
    let (call, waited, timeout) =
        (Call::Put { chunk, bytes }, Duration::ZERO, Duration::from_secs(2));
    core.on_input(Time::ZERO, Command::Start { token: 1, call, waited, timeout }, out);
    let mut now = Time::ZERO;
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
                && let Some(status) = still_writing(server, question).filter(|_| server.0 < alive)
            {
                let from = Source { addr: to, key };
                core.on_control(now, from, Control::Status(status), &mut out.net);
            }
        }
    }
    out.effects.remove(0).result.unwrap_err()
}

#[test]
fn a_write_is_busy_while_three_keepers_answer_and_unavailable_when_one_is_missing() {
    assert_eq!((put(3), put(2)), (Error::Busy, Error::Unavailable));
}
