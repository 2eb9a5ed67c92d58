//! What a client says when its handshakes are refused.

use std::time::Duration;

use chunkcast_client::Error;
use chunkcast_client::core::{Call, ClientConfig, ClientCore, Command};
use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::{
    Addr, Chunk, ChunkId, ClusterMap, Core, Location, Outbox, ServerId, StreamEvent, StreamOp, Time,
};

/// Of five voters, the first `refusers` refuse the key, and the others are down.
fn error_of(call: Call, refusers: u16, timeout: Duration) -> Error {
    let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
    let servers = [0, 1, 2, 3, 4].map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
    let sender = SenderConfig {
        transport: Transport::Fanout,
        mtu: 1500,
        rate_limit_bits: None,
        share_transfers: true,
        seed: 1,
    };
    let map = ClusterMap::seed(addr(9), &servers, &servers.map(|at| at.server));
    let mut core = ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO);
    let (out, mut now) = (&mut Outbox::default(), Time::ZERO);
    core.on_input(now, Command::Start { token: 1, call, waited: Duration::ZERO, timeout }, out);
    while out.effects.is_empty() {
        assert!(now - Time::ZERO < timeout + Duration::from_millis(100), "the call is overdue");
        now += Duration::from_millis(1);
        core.poll(now, out);
        for (stream, op) in std::mem::take(&mut out.net.stream_ops) {
            if let StreamOp::Open(to) = op {
                let denied = to.port() < addr(refusers).port();
                core.on_stream(now, stream, StreamEvent::Closed { denied }, out);
            }
        }
    }
    out.effects.remove(0).result.expect_err("nobody answers")
}

#[test]
fn a_key_that_most_voters_refuse_is_denied_however_short_the_timeout() {
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"frame").unwrap();
    for timeout in [300, 1000, 10_000].map(Duration::from_millis) {
        for refusers in 0..=5 {
            let put = Call::Put { chunk: chunk.clone(), bytes: "frame".into() };
            for call in [put, Call::Get(chunk.id.clone())] {
                let error = error_of(call, refusers, timeout);
                let is_denied = matches!(error, Error::Denied);
                assert_eq!(is_denied, refusers >= 3, "{error:?} from {refusers} in {timeout:?}");
            }
        }
    }
}
