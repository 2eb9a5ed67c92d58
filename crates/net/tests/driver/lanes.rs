use std::collections::BTreeMap;

use chunkcast_net::Fabric;
use chunkcast_wire::{Burst, Control, Hops, Offer, Role, Stamp, TransferId};

use crate::puppet::*;

const PIECE_BYTES: usize = 1396;
const BURST_PIECES: u32 = 40;

/// Its stamp names its transfer, since the puppet reports only the stamp.
fn numbered_burst(transfer: u32, number: u32) -> Burst {
    Burst {
        transfer: TransferId(transfer.into()),
        first_index: number * BURST_PIECES,
        repair: false,
        stamp: Stamp(transfer),
        piece_bytes: PIECE_BYTES as u16,
        payload: pattern(BURST_PIECES as usize * PIECE_BYTES).into(),
        hops: Hops::NONE,
    }
}

fn end_marker(transfer: u32, sent: u32) -> Control {
    Control::Offer(Offer {
        transfer: TransferId(transfer.into()),
        serial: 1,
        chunks: Vec::new(),
        piece_bytes: PIECE_BYTES as u16,
        duties: Vec::new(),
        sent,
        repaired: true,
        stamp: Stamp(0),
        data_stamp: Stamp(0),
        round_trip_us: 0,
        oldest_open: 0,
        age_ms: 0,
        usual_kb_s: u32::MAX,
        suspects: None,
        chunk_list: None,
        chained: false,
    })
}

/// Each transfer starts with a turn that is large enough for a lane. Its last burst and its end marker
/// come in a later turn, which is small, and must not overtake the lane. The receiver's socket may
/// overflow, so the test asks for order and not for every piece.
#[test]
fn a_transfer_stays_in_order_when_other_threads_send_it() {
    const TRANSFERS: u32 = 6;
    const BURSTS: u32 = 24;
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, writer) = (cluster.server(0), cluster.client(Role::Writer));
    let to = server.addr;
    for transfer in 0..TRANSFERS {
        let bursts: Vec<Burst> = (0..BURSTS).map(|n| numbered_burst(transfer, n)).collect();
        let last = numbered_burst(transfer, BURSTS);
        let marker = end_marker(transfer, (BURSTS + 1) * BURST_PIECES);
        writer.order(move |net| bursts.into_iter().for_each(|burst| net.burst(to, burst)));
        writer.handle.send(Box::new(move |net| {
            net.burst(to, last);
            net.control(to, Default::default(), marker);
        }));
    }
    // Besides its pieces, each transfer had a marker, and `order` sent a datagram of its own.
    let datagrams = u64::from(TRANSFERS * ((BURSTS + 1) * BURST_PIECES + 2));
    eventually(|| writer.handle.counters().datagrams_sent == datagrams);

    let mut next_index: BTreeMap<u32, u32> = BTreeMap::new();
    let expected = numbered_burst(0, 0).payload.joined().to_vec();
    loop {
        // Any one of these may find the socket full.
        writer.handle.send(Box::new(move |net| net.control(to, Default::default(), ask("end"))));
        match server.hear() {
            Heard::Data { index, stamp, payload } => {
                let next = next_index.entry(stamp.0).or_default();
                assert!(index >= *next, "piece {index} of transfer {} came late", stamp.0);
                *next = index + 1;
                let offset = (index % BURST_PIECES) as usize * PIECE_BYTES;
                assert!(payload == expected[offset..offset + PIECE_BYTES]);
            }
            Heard::Control(_, Control::Offer(offer)) => {
                next_index.insert(offer.transfer.0 as u32, u32::MAX);
            }
            _ => break,
        }
    }
    let counters = server.handle.counters();
    assert!(!next_index.is_empty());
    assert_eq!((counters.bad_datagrams, counters.replays), (0, 0));
}
