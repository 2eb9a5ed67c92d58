//! Batches of more chunks than one packet can name, or give verdicts on.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::{Receiver, ReceiverConfig, Sender, SenderConfig, SenderEvent, Transport};
use chunkcast_wire::*;

const CHUNKS: u64 = 5000;
const LEAST_MTU: usize = 1280;

#[derive(Default)]
struct Counts {
    kept: u64,
    verdicts: u64,
    refusals: u64,
    lists: u64,
}

fn source(port: u16) -> Source {
    Source { addr: Addr::new([127, 0, 0, 1].into(), port), key: KeyId::new(1, true) }
}

/// One writer and three servers, whose log gives each chunk another verdict. `passes` sees, and may
/// change, each control packet with its server's number.
fn write(mut passes: impl FnMut(u16, &mut Control) -> bool) -> Counts {
    let (transport, rate_limit_bits, writer) = (Transport::Fanout, None, source(9));
    let config =
        SenderConfig { transport, mtu: 1500, rate_limit_bits, share_transfers: true, seed: 1 };
    let (mut sender, servers) = (Sender::new(config), [0, 1, 2].map(ServerId));
    let locations = servers.map(|server| Location { server, rack: 0, addr: source(server.0).addr });
    sender.set_map(&ClusterMap::seed(source(99).addr, &locations, &[]));
    let mut receivers = servers.map(|me| {
        let (memory_bytes, socket_bytes) = (1 << 24, 1 << 24);
        let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: None, seed: 1 };
        Receiver::new(config, Box::new(|size| Box::new(vec![0; size])))
    });
    for token in 0..CHUNKS {
        let id = format!("run/{token}");
        let chunk = Chunk::of(id.parse().unwrap(), id.as_bytes()).unwrap();
        sender.start(Time::ZERO, token, chunk, Bytes::from(id));
    }
    let (mut counts, net) = (Counts::default(), &mut NetOut::default());
    let mut claims = vec![Vec::new(); CHUNKS as usize];
    let mut verdicts = vec![0; CHUNKS as usize];
    for now in (0..1000).map(|ms| Time::ZERO + Duration::from_millis(ms)) {
        sender.poll(now, net);
        for Transmit { to, body, .. } in net.transmits.drain(..) {
            let receiver = &mut receivers[usize::from(to.port())];
            match body {
                Body::Burst(burst) => {
                    burst.pieces().for_each(|it| receiver.on_data(now, writer, it))
                }
                Body::Control(mut control) => {
                    assert!(codec::encoded_len(&control) + DATA_OVERHEAD_BYTES <= LEAST_MTU);
                    let has_list =
                        matches!(control, Control::Offer(Offer { chunk_list: Some(_), .. }));
                    assert_eq!(codec::decode(&codec::encode(&control)).as_ref(), Ok(&control));
                    counts.lists += u64::from(has_list);
                    if passes(to.port(), &mut control) {
                        receiver.on_control(now, writer, control);
                    }
                }
            }
        }
        for server in 0..receivers.len() {
            while let Some(keep) = receivers[server].next_keep() {
                assert!(keep.chunk.matches(&keep.bytes));
                counts.kept += 1;
                let generation = keep.chunk.id.as_str()[4..].parse().unwrap();
                let holders = servers.map(|server| Holder { server, incarnation: u32::MAX });
                let stage = Stage::Decided(Verdict::Placed(Placement { generation, holders }));
                let claims = &mut claims[generation as usize];
                claims.push((server, keep.ticket));
                if claims.len() >= REPLICAS {
                    claims
                        .iter()
                        .for_each(|&(by, ticket)| receivers[by].report(now, ticket, stage));
                }
            }
        }
        for (server, receiver) in (0..).zip(&mut receivers) {
            let mut answers = NetOut::default();
            receiver.poll(now, &mut answers);
            for transmit in answers.transmits {
                let Body::Control(mut control) = transmit.body else { continue };
                assert!(codec::encoded_len(&control) + DATA_OVERHEAD_BYTES <= LEAST_MTU);
                if passes(server, &mut control) {
                    sender.on_control(now, source(server), control, net);
                }
            }
        }
        while let Some(event) = sender.next_event() {
            counts.verdicts += u64::from(matches!(event, SenderEvent::Decided { .. }));
            // A writer keeps fewer writes open than there are chunks here.
            if let SenderEvent::Decided { token, .. } = event {
                verdicts[token as usize] += 1;
                if verdicts[token as usize] == REPLICAS {
                    sender.finish(now, token, net);
                }
            }
            counts.refusals += u64::from(matches!(event, SenderEvent::Refused { .. }));
        }
    }
    assert!(counts.lists > 0, "no batch outgrew its offer");
    counts
}

#[test]
fn verdicts_that_were_lost_with_a_part_of_a_status_are_asked_for_again() {
    let mut lost = BTreeSet::new();
    let counts = write(|server, control| {
        let Control::Status(status) = control else { return true };
        let has_last_chunk =
            |it: &&TransferStatus| it.verdicts.iter().any(|it| it.1.span() == MAX_BATCH_CHUNKS);
        let lost_before = lost.len();
        lost.extend(status.transfers.iter().filter(has_last_chunk).map(|it| (server, it.transfer)));
        lost.len() == lost_before
    });
    assert!(!lost.is_empty());
    assert_eq!((counts.kept, counts.verdicts, counts.refusals), (3 * CHUNKS, 3 * CHUNKS, 0));
}

#[test]
fn nothing_is_kept_of_a_transfer_whose_list_makes_no_sense() {
    for shift in [1, 2, 45, 1000] {
        let counts = write(|_, control| {
            if let Control::Offer(Offer { chunk_list: Some(list), .. }) = control {
                let shift = shift.min(list.bytes - 1);
                *list =
                    ChunkList { start: list.start + u32::from(shift), bytes: list.bytes - shift };
            }
            true
        });
        // Its chunks then go alone, so any that had been kept before would count twice.
        assert!(counts.refusals > 0);
        assert_eq!((counts.kept, counts.verdicts), (3 * CHUNKS, 3 * CHUNKS));
    }
}
