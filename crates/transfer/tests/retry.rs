//! A retry that replaces a holder, against scripted servers and a scripted log.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::{Sender, SenderConfig, SenderEvent, Transport, WriteOptions};
use chunkcast_wire::{
    Addr, Body, Chunk, ChunkId, ChunkSet, ClusterMap, Control, Holder, KeyId, Location, NetOut,
    Placement, Progress, Report, ServerId, Source, Status, Suspects, Suspicion, Time,
    TransferStatus, Verdict,
};

const SUSPECT: ServerId = ServerId(2);
const FIRST_SUSPICION: Suspicion = Suspicion(7);

fn addr(server: ServerId) -> Addr {
    Addr::new([127, 0, 0, 1].into(), 7000 + 2 * server.0)
}

fn placement(generation: u32, third: ServerId) -> Placement {
    let servers = [ServerId(0), ServerId(1), third];
    Placement { generation, holders: servers.map(|server| Holder { server, incarnation: 1 }) }
}

fn sender(servers: u16, seed: u64) -> Sender {
    let locations = Vec::from_iter((0..servers).map(ServerId).map(|server| Location {
        server,
        rack: 0,
        addr: addr(server),
    }));
    let (transport, rate_limit_bits) = (Transport::Fanout, None);
    let mut sender = Sender::new(SenderConfig {
        transport,
        mtu: 1500,
        rate_limit_bits,
        share_transfers: true,
        seed,
    });
    sender.set_map(&ClusterMap::seed(addr(ServerId(99)), &locations, &[]));
    sender
}

/// The suspect has claimed its copy again under the first suspicion, and the writer has missed the verdict.
/// Returns how long the retry takes and how many servers it sends the chunk to, if it ends within the
/// 10 s for which the log remembers the claim.
fn retry(servers: u16, seed: u64, suspect_lives: bool) -> Option<(Duration, usize)> {
    let mut sender = sender(servers, seed);
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap();
    let suspects = Suspects([None, None, Some(SUSPECT)], FIRST_SUSPICION);
    let options = WriteOptions { deadline: Time::NEVER, suspects };
    sender.start_with(Time::ZERO, 1, chunk, Bytes::new(), options);

    let (net, mut record) = (&mut NetOut::default(), placement(1, SUSPECT));
    let mut decided: Vec<(ServerId, TransferStatus)> = Vec::new();
    for elapsed in (0..10_000).map(Duration::from_millis) {
        let now = Time::ZERO + elapsed;
        sender.poll(now, net);
        for transmit in std::mem::take(&mut net.transmits) {
            let server = ServerId((transmit.to.port() - 7000) / 2);
            let echo = match transmit.body {
                _ if server == SUSPECT && !suspect_lives => continue,
                Body::Control(Control::Poll(poll)) => poll.stamp,
                Body::Control(Control::Offer(offer)) => {
                    let is_new_suspicion = offer.suspects.is_some_and(|it| it.1 != FIRST_SUSPICION);
                    if is_new_suspicion && record.names(SUSPECT) && !record.names(server) {
                        record = placement(2, server);
                    }
                    let mut chunks = ChunkSet::default();
                    chunks.insert(0);
                    let status = TransferStatus {
                        transfer: offer.transfer,
                        serial: offer.serial,
                        progress: Progress::Decided,
                        verdicts: vec![(Verdict::Found(record), chunks)],
                    };
                    decided.push((server, status));
                    offer.stamp
                }
                _ => continue,
            };
            let report = Report {
                server,
                echo: Some(echo),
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
            let own = decided.iter().filter(|(by, _)| *by == server);
            let status = Status { report, transfers: own.map(|(_, it)| it.clone()).collect() };
            let from = Source { addr: transmit.to, key: KeyId::default() };
            sender.on_control(now, from, Control::Status(status), net);
        }
        while let Some(event) = sender.next_event() {
            if let SenderEvent::Decided { verdict: Verdict::Found(placement), .. } = event {
                assert_eq!(placement.names(SUSPECT), suspect_lives);
                return Some((elapsed, decided.len()));
            }
        }
    }
    None
}

#[test]
fn a_retry_replaces_a_suspect_that_died_between_its_claim_and_its_verdict() {
    for servers in [4, 6, 30] {
        for seed in 1..=20 {
            let took = retry(servers, seed, false).map(|(took, _)| took);
            let is_prompt = took.is_some_and(|took| took < Duration::from_millis(200));
            assert!(is_prompt, "{took:?} with {servers} servers and seed {seed}");
        }
    }
}

#[test]
fn a_retry_turns_to_a_suspect_that_the_log_will_not_replace() {
    for seed in 1..=20 {
        let (took, sent) = retry(60, seed, true).expect("it ends");
        assert!(
            took < Duration::from_millis(200) && sent <= 7,
            "{took:?}, {sent} with seed {seed}"
        );
    }
}

#[test]
fn a_chunk_that_is_sent_again_to_replace_a_suspect_goes_before_those_that_are_waiting() {
    let (mut sender, net) = (sender(6, 1), &mut NetOut::default());
    let chunk = |token| Chunk::of(ChunkId::new(&format!("run/{token}")).unwrap(), b"").unwrap();
    (0..1000).for_each(|token| sender.start(Time::ZERO, token, chunk(token), Bytes::new()));
    let suspects = Suspects([None, None, Some(SUSPECT)], FIRST_SUSPICION);
    let options = WriteOptions { deadline: Time::NEVER, suspects };
    sender.start_with(Time::ZERO, 1000, chunk(1000), Bytes::new(), options);
    sender.poll(Time::ZERO, net);
    let first = &net.transmits[0].body;
    assert!(matches!(first, Body::Control(Control::Offer(offer)) if offer.chunks == [chunk(1000)]));
}
