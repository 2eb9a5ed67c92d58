//! Receivers driven by hand: suppression in a large group, and what strangers can make them do.

use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::{
    Arrival, Receiver, ReceiverConfig, Sender, SenderConfig, SenderEvent, Transport, WriteOptions,
};
use chunkcast_wire::*;

const ONE_WAY: Duration = Duration::from_micros(50);
const PIECE: [u8; 1000] = [7; 1000];

fn source(port: u16, may_write: bool) -> Source {
    Source { addr: Addr::new([10, 0, 0, 1].into(), port), key: KeyId::new(1, may_write) }
}

fn receiver(me: u16, seed: u64) -> Receiver {
    let (me, memory_bytes, socket_bytes) = (ServerId(me), 1 << 20, 1 << 20);
    let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: None, seed };
    Receiver::new(config, Box::new(|size| Box::new(vec![0; size])))
}

fn offer(keepers: u16, pieces: usize) -> Offer {
    Offer {
        transfer: TransferId(1),
        serial: 1,
        chunks: vec![Chunk::of(ChunkId::new("run/1").unwrap(), &PIECE.repeat(pieces)).unwrap()],
        piece_bytes: PIECE.len() as u16,
        duties: (0..keepers)
            .map(|n| Duty { server: ServerId(n), keep: true, answer: true })
            .collect(),
        sent: 0,
        repaired: true,
        stamp: Stamp(0),
        data_stamp: Stamp(0),
        round_trip_us: 2 * ONE_WAY.as_micros() as u32,
        oldest_open: 0,
        age_ms: 0,
        usual_kb_s: u32::MAX,
        suspects: None,
        chunk_list: None,
        chained: false,
    }
}

fn piece(index: u32) -> Data<'static> {
    Data {
        transfer: TransferId(1),
        index,
        repair: false,
        stamp: Stamp(0),
        held: Default::default(),
        payload: &PIECE,
    }
}

/// The NACKs of 200 receivers that all lose pieces 1 to 8, with `pieces - 10` still to come.
fn nacks_of_200(seed: u64, pieces: usize) -> usize {
    let (writer, offer, mut net) = (source(1, true), offer(200, pieces), NetOut::default());
    let mut receivers: Vec<Receiver> =
        (0..200).map(|n| receiver(n, seed << 8 | u64::from(n))).collect();
    let mut first_due = Time::NEVER;
    for receiver in &mut receivers {
        receiver.on_control(Time::ZERO, writer, Control::Offer(offer.clone()));
        [0, 9].into_iter().for_each(|index| receiver.on_data(Time::ZERO, writer, piece(index)));
        first_due = first_due.min(receiver.poll(Time::ZERO, &mut net));
    }
    // The first NACK goes to the writer, and its echo comes back.
    let echoed = first_due + 2 * ONE_WAY;
    for receiver in &mut receivers {
        receiver.poll(echoed, &mut net);
        let echo = Control::Repairing { transfer: offer.transfer, pieces: PieceSet::of(1..9) };
        receiver.on_control(echoed, writer, echo);
        receiver.poll(echoed + Duration::from_secs(1), &mut net);
    }
    net.transmits.iter().filter(|sent| matches!(sent.body, Body::Control(Control::Nack(_)))).count()
}

#[test]
fn two_hundred_receivers_that_lose_the_same_packets_send_few_nacks() {
    for pieces in [10, 20] {
        let mean = (0..200).map(|seed| nacks_of_200(seed, pieces)).sum::<usize>() as f64 / 200.0;
        println!("{mean} NACKs");
        assert!((1.0..=5.0).contains(&mean));
    }
}

#[test]
fn a_repair_that_overtakes_a_chain_does_not_make_the_data_in_the_chain_seem_lost() {
    let (writer, mut receiver, mut net) = (source(1, true), receiver(1, 1), NetOut::default());
    let (first, at) = (Offer { chained: true, ..offer(2, 10) }, |us: u64| Time(us * 1000));
    let held = Held { forwarders: 1, ..Held::default() };
    receiver.on_control(at(0), writer, Control::Offer(first.clone()));
    receiver.on_data(at(0), writer, Data { held, ..piece(1) });
    receiver.poll(at(50), &mut net);
    receiver.on_control(at(50), writer, Control::Offer(Offer { serial: 2, sent: 10, ..first }));
    receiver.on_data(at(150), writer, Data { repair: true, stamp: Stamp(100), ..piece(0) });
    let mut asked_by = |us| {
        receiver.poll(at(us), &mut net);
        let nacks = net.transmits.iter().filter_map(|sent| match &sent.body {
            Body::Control(Control::Nack(nack)) => Some(nack.pieces.iter().count()),
            _ => None,
        });
        nacks.sum::<usize>()
    };
    assert_eq!(
        [250, 1000, 2000].map(&mut asked_by),
        [1, 1, 9],
        "the rest is asked for once it is overdue"
    );
}

#[test]
fn data_may_overtake_its_offer_and_replays_change_nothing() {
    let (writer, mut receiver, mut net) = (source(1, true), receiver(0, 1), NetOut::default());
    receiver.on_data(Time::ZERO, writer, piece(0));
    for _ in 0..3 {
        receiver.on_control(Time::ZERO, writer, Control::Offer(offer(1, 1)));
        receiver.poll(Time::ZERO, &mut net);
    }
    assert_eq!(receiver.next_keep().unwrap().bytes, PIECE[..]);
    receiver.on_control(Time::ZERO, writer, Control::Release(TransferId(1)));
    receiver.on_control(Time::ZERO, writer, Control::Offer(offer(1, 1)));
    receiver.on_data(Time::ZERO, writer, piece(0));
    assert!(receiver.next_keep().is_none());
    assert_eq!((receiver.poll(Time::ZERO, &mut net), net.transmits.len()), (Time::NEVER, 1));
}

#[test]
fn a_slow_disk_gets_no_long_queue_however_large_the_memory() {
    let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 30, 1 << 20);
    let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: None, seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let (writer, pieces) = (source(1, true), 4_000_000 / PIECE.len());
    let (offer, mut tickets) = (offer(1, pieces), Vec::new());
    // A chunk comes every two milliseconds, and the disk writes one in forty.
    for n in 1..=150 {
        let (now, transfer) = (Time(n * 2_000_000), TransferId(n));
        receiver.on_control(now, writer, Control::Offer(Offer { transfer, ..offer.clone() }));
        for index in 0..pieces as u32 {
            receiver.on_data(now, writer, Data { transfer, ..piece(index) });
        }
        tickets.extend(receiver.next_keep().map(|keep| keep.ticket));
        if n % 20 == 0 {
            receiver.report(now, tickets.remove(0), Stage::Stored);
        }
    }
    assert!((150 << 20..250 << 20).contains(&receiver.held_bytes()));
}

/// The load that a server reports after a second of 200 MB/s, which took a third of one of its idle cores.
fn load_percent_with_idle_cores(socket_bytes: usize) -> u8 {
    let (me, memory_bytes) = (ServerId(0), 1 << 20);
    let config =
        ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: Some(100 << 30), seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let (writer, end, mut net) = (source(1, true), Time(1_000_000_000), NetOut::default());
    for now in (0..=end.0).step_by(5000).map(Time) {
        receiver.on_data(now, writer, Data { stamp: Stamp::of(now), ..piece(0) });
        receiver.on_receive_time(now, Duration::from_nanos(1700), 0.1);
    }
    receiver.on_control(
        end,
        writer,
        Control::Offer(Offer { stamp: Stamp::of(end), ..offer(1, 2) }),
    );
    receiver.poll(end, &mut net);
    let load = |sent: &Transmit| match &sent.body {
        Body::Control(Control::Status(status)) => Some(status.report.load_percent),
        _ => None,
    };
    net.transmits.iter().find_map(load).unwrap()
}

#[test]
fn a_server_with_idle_cores_gives_up_spares_once_its_credit_outgrows_its_socket() {
    let loads = [1 << 20, 16 << 20].map(load_percent_with_idle_cores);
    assert!(loads[0] > 60 && loads[1] < 50, "{loads:?}");
}

/// Sends `pieces`, and returns the length of the prefix that the receiver then hands out.
fn prefix_after(receiver: &mut Receiver, pieces: std::ops::Range<u32>) -> Option<usize> {
    pieces.for_each(|index| receiver.on_data(Time::ZERO, source(1, true), piece(index)));
    match receiver.next_arrival()? {
        (_, Arrival::Prefix { bytes, .. }) => Some(bytes.len()),
        (_, Arrival::Abandoned) => panic!("the transfer is still open"),
    }
}

#[test]
fn a_keeper_hands_out_complete_prefixes_and_then_the_whole_chunk() {
    let mut receiver = receiver(0, 1);
    receiver.on_control(Time::ZERO, source(1, true), Control::Offer(offer(1, 1100)));
    assert_eq!(prefix_after(&mut receiver, 0..300), Some(256 << 10));
    assert_eq!(prefix_after(&mut receiver, 301..800), None, "piece 300 is missing");
    assert_eq!(prefix_after(&mut receiver, 300..301), Some(768 << 10));
    assert_eq!(prefix_after(&mut receiver, 800..1100), None);
    assert!(receiver.next_keep().unwrap().arrival.is_some());
}

#[test]
fn a_promoted_spare_catches_up_and_a_released_transfer_is_abandoned() {
    let (writer, mut receiver) = (source(1, true), receiver(0, 1));
    let mut as_spare = offer(1, 1100);
    as_spare.duties[0].keep = false;
    receiver.on_control(Time::ZERO, writer, Control::Offer(as_spare));
    assert_eq!(prefix_after(&mut receiver, 0..600), None);
    receiver.on_control(Time::ZERO, writer, Control::Offer(Offer { serial: 2, ..offer(1, 1100) }));
    assert_eq!(prefix_after(&mut receiver, 0..0), Some(512 << 10));
    receiver.on_control(Time::ZERO, writer, Control::Release(TransferId(1)));
    assert!(matches!(receiver.next_arrival(), Some((_, Arrival::Abandoned))));
}

#[test]
fn readers_cannot_offer_and_writers_cannot_touch_each_others_transfers() {
    let (mut receiver, mut net) = (receiver(0, 1), NetOut::default());
    receiver.on_control(Time::ZERO, source(1, false), Control::Offer(offer(1, 0)));
    receiver.poll(Time::ZERO, &mut net);
    let Body::Control(Control::Status(status)) = &net.transmits[0].body else {
        panic!("no status")
    };
    assert_eq!(status.transfers[0].progress, Progress::Failed(Refusal::Denied));

    receiver.on_control(Time::ZERO, source(1, true), Control::Offer(offer(1, 1)));
    receiver.on_data(Time::ZERO, source(2, true), piece(0));
    receiver.on_control(Time::ZERO, source(2, true), Control::Release(TransferId(1)));
    assert!(receiver.next_keep().is_none());
    receiver.on_data(Time::ZERO, source(1, true), piece(0));
    assert!(receiver.next_keep().is_some());
}

/// Offers a chunk of `pieces` and sends none of it. Returns whether the receiver took the offer.
fn reserve(receiver: &mut Receiver, writer: Source, transfer: u64, pieces: usize) -> bool {
    let offer = Offer { transfer: TransferId(transfer), oldest_open: u32::MAX, ..offer(1, pieces) };
    let mut net = NetOut::default();
    receiver.on_control(Time::ZERO, writer, Control::Offer(offer));
    receiver.poll(Time::ZERO, &mut net);
    let to_writer = net.transmits.iter().filter(|transmit| transmit.to == writer.addr);
    let mut statuses = to_writer.flat_map(|transmit| match &transmit.body {
        Body::Control(Control::Status(status)) => &status.transfers[..],
        _ => &[],
    });
    let status = statuses.find(|status| status.transfer == TransferId(transfer)).unwrap();
    !matches!(status.progress, Progress::Failed(_))
}

#[test]
fn offers_with_no_data_cannot_crowd_out_another_writer() {
    let honest = source(1, true);
    let other_key = |port| Source { key: KeyId::new(2, true), ..source(port, true) };
    // Each is the attacker's address for its nth offer, and the pieces that it offers.
    let attacks: [(&dyn Fn(u16) -> Source, usize); 4] = [
        (&|_| source(2, true), 340),
        (&|n| source(2 + n, true), 340),
        (&|_| source(2, true), 10),
        (&|n| other_key(2 + n), 10),
    ];
    for (attacker, pieces) in attacks {
        let mut receiver = receiver(0, 1);
        for round in 0..3 {
            for n in 200 * round..200 * (round + 1) {
                reserve(&mut receiver, attacker(n), n.into(), pieces);
            }
            assert!(reserve(&mut receiver, honest, round.into(), 50), "{pieces} pieces");
            assert!(receiver.held_bytes() <= 1 << 20);
        }
    }
}

#[test]
fn empty_transfers_cannot_crowd_out_another_writer() {
    let mut receiver = receiver(0, 1);
    let taken = (0..40_000).filter(|&n| reserve(&mut receiver, source(2, true), n, 0)).count();
    assert!(taken < 40_000, "the table of transfers is full");
    assert!(reserve(&mut receiver, source(1, true), 0, 50));
}

#[test]
fn a_chunk_that_waited_until_its_deadline_was_near_is_not_sent() {
    let at = |n| Location { server: ServerId(n), rack: n, addr: source(n, true).addr };
    let mut sender = Sender::new(SenderConfig {
        transport: Transport::Fanout,
        mtu: 1500,
        rate_limit_bits: None,
        share_transfers: false,
        seed: 1,
    });
    sender.set_map(&ClusterMap::seed(source(9, true).addr, &[at(0), at(1), at(2)], &[]));
    let millis = |count| Time::ZERO + Duration::from_millis(count);
    for (token, deadline) in [(1, millis(1001)), (2, millis(5000))] {
        let options = WriteOptions { deadline, suspects: Suspects::default() };
        sender.start_with(millis(0), token, offer(0, 0).chunks.remove(0), Bytes::new(), options);
    }
    sender.poll(millis(1000), &mut NetOut::default());
    assert_eq!(sender.next_event(), Some(SenderEvent::Shed { token: 1 }));
    assert_eq!((sender.next_event(), sender.counters().chunks), (None, 1));
}

#[test]
fn a_backlogged_transfer_gives_way_to_others() {
    let at = |n| Location { server: ServerId(n), rack: n, addr: source(n, true).addr };
    // The transfers that send data in the first poll of a write by three unicasts.
    let sending = |backlogged: &[TransferId]| {
        let mut sender = Sender::new(SenderConfig {
            transport: Transport::Fanout,
            mtu: 1500,
            rate_limit_bits: None,
            share_transfers: false,
            seed: 1,
        });
        sender.set_map(&ClusterMap::seed(source(9, true).addr, &[at(0), at(1), at(2)], &[]));
        sender.start(Time::ZERO, 1, offer(0, 1).chunks.remove(0), PIECE.to_vec().into());
        let mut net = NetOut::default();
        net.backlog.transfers =
            backlogged.iter().map(|&it| (it, chunkcast_wire::send_lanes::GRANT_BYTES)).collect();
        sender.poll(Time::ZERO, &mut net);
        let transfer = |transmit: Transmit| match transmit.body {
            Body::Burst(burst) => Some(burst.transfer),
            Body::Control(_) => None,
        };
        net.transmits.into_iter().filter_map(transfer).collect::<Vec<_>>()
    };
    let all = sending(&[]);
    assert_eq!(all.len(), 3);
    assert_eq!(sending(&all[..1]), all[1..]);
}

/// Random bytes seldom decode to a packet of an open transfer, so this damages real ones instead.
#[test]
fn fuzz_both_ends_with_damaged_packets() {
    bolero::check!().with_type::<Vec<(u8, u8, u8)>>().for_each(|damage| {
        let at = |n| Location { server: ServerId(n), rack: n, addr: source(n, true).addr };
        let map = ClusterMap::seed(source(9, true).addr, &[at(0), at(1), at(2)], &[]);
        let config = SenderConfig {
            transport: Transport::Multicast,
            mtu: 1500,
            rate_limit_bits: Some(1 << 30),
            share_transfers: true,
            seed: 1,
        };
        let (mut sender, mut net, mut now) = (Sender::new(config), NetOut::default(), Time::ZERO);
        let mut receivers = [0, 1, 2].map(|n| receiver(n, 1));
        let (writer, bytes) = (source(7, true), Bytes::from_static(&[0; 20_000]));
        sender.set_map(&map);
        sender.start(now, 1, Chunk { size: 20_000, ..offer(0, 0).chunks.remove(0) }, bytes);
        for &(wait, place, value) in damage {
            now += Duration::from_micros(u64::from(wait).pow(2));
            sender.poll(now, &mut net);
            receivers.iter_mut().for_each(|receiver| _ = receiver.poll(now, &mut net));
            for Transmit { to, body, .. } in std::mem::take(&mut net.transmits) {
                match (body, receivers.get_mut(usize::from(to.port()))) {
                    (Body::Burst(burst), Some(receiver)) => {
                        let kept =
                            burst.pieces().filter(|data| data.index % 4 != u32::from(value % 8));
                        kept.for_each(|data| receiver.on_data(now, writer, data));
                    }
                    (Body::Control(control), receiver) => {
                        let mut bytes = codec::encode(&control);
                        bytes
                            .get_mut(usize::from(place))
                            .into_iter()
                            .for_each(|byte| *byte = value);
                        match (codec::decode(&bytes), receiver) {
                            (Ok(control), Some(receiver)) => {
                                receiver.on_control(now, writer, control)
                            }
                            (Ok(control), None) => {
                                sender.on_control(now, writer, control, &mut net)
                            }
                            (Err(_), _) => {}
                        }
                    }
                    (Body::Burst(_), None) => {}
                }
            }
        }
    });
}

/// What a keeper tells its writer, and after how many microseconds. It gets one piece in each, and the
/// chunk then reaches a further stage every `stage_us`. An end marker may follow the last piece.
fn told(pieces: u32, stage_us: u64, is_marked: bool) -> Vec<(u64, Progress)> {
    let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 20, 1 << 18);
    let link_bits = Some(100 << 30);
    let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits, seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let (writer, mut ticket, mut told) = (source(1, true), None, Vec::new());
    let mut stages = [Stage::Stored, Stage::Counted, Stage::Decided(Verdict::Conflict)].into_iter();
    receiver.on_control(Time::ZERO, writer, Control::Offer(offer(1, pieces as usize)));
    for us in 0..=u64::from(pieces) + 3 * stage_us {
        let (now, mut net) = (Time(us * 1000), NetOut::default());
        if (1..=u64::from(pieces)).contains(&us) {
            receiver.on_data(now, writer, Data { stamp: Stamp::of(now), ..piece(us as u32 - 1) });
            ticket = receiver.next_keep().map(|keep| keep.ticket);
        } else if is_marked && us == u64::from(pieces) + 1 {
            let mut marker = Offer { serial: 2, sent: pieces, ..offer(1, pieces as usize) };
            marker.duties[0].answer = false;
            receiver.on_control(now, writer, Control::Offer(marker));
        } else if let Some(ticket) = ticket.filter(|_| (us - u64::from(pieces)) % stage_us == 0) {
            receiver.report(now, ticket, stages.next().unwrap());
        }
        receiver.poll(now, &mut net);
        for sent in net.transmits {
            let Body::Control(Control::Status(status)) = sent.body else { continue };
            told.extend(status.transfers.iter().map(|it| (us, it.progress)));
        }
    }
    told
}

#[test]
fn a_chunk_that_fits_its_window_and_meets_a_quick_disk_takes_three_statuses() {
    let told = told(80, 100, true);
    assert!(matches!(told[0], (0, Progress::Receiving { window: 90_000..100_000, .. })));
    assert_eq!(told[1..], [(180, Progress::Stored), (380, Progress::Decided)]);
}

#[test]
fn a_writer_hears_of_a_window_that_it_needs_and_of_a_disk_that_lags() {
    let told = told(120, 1000, true);
    assert!(matches!(told[1], (45, Progress::Receiving { have: 45, .. })), "{told:?}");
    let steps = [(420, Progress::Writing), (1120, Progress::Stored), (3120, Progress::Decided)];
    assert_eq!(told[2..], steps);
}

#[test]
fn with_no_end_marker_only_a_far_slower_disk_is_told_of() {
    let steps = [(1080, Progress::Stored), (3080, Progress::Decided)];
    assert_eq!(told(80, 1000, false)[1..], steps);
    assert_eq!(told(80, 20_000, false)[1], (10_380, Progress::Writing));
}

#[test]
fn a_crowd_takes_turns_at_the_sockets_credit_and_no_window_is_tiny() {
    let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 30, 16 << 20);
    let config =
        ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: Some(400 << 30), seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let (offer, mut net) = (offer(1, 400), NetOut::default());
    for writer in 0..200 {
        receiver.on_control(Time::ZERO, source(writer, true), Control::Offer(offer.clone()));
    }
    receiver.poll(Time::ZERO, &mut net);
    let windows = net.transmits.iter().filter_map(|sent| match &sent.body {
        Body::Control(Control::Status(status)) => match status.transfers[0].progress {
            Progress::Receiving { window, .. } => Some(window).filter(|&it| it > 0),
            _ => None,
        },
        _ => None,
    });
    let windows = Vec::from_iter(windows);
    assert!(
        (32..50).contains(&windows.len()) && windows.iter().all(|&it| it >= 300_000),
        "{windows:?}"
    );
}

// Known issue: see journal/bugs/storage/bug-large-chunks-take-every-write-lane.md.
#[test]
#[should_panic(expected = "a small chunk was refused")]
fn a_large_chunk_that_is_slow_on_the_disk_shuts_out_no_small_one() {
    let (mut receiver, later) = (receiver(0, 1), Time::ZERO + Duration::from_secs(1));
    receiver.on_control(Time::ZERO, source(1, true), Control::Offer(offer(1, 400)));
    (0..400).for_each(|index| receiver.on_data(Time::ZERO, source(1, true), piece(index)));
    assert!(receiver.next_keep().is_some());
    receiver.on_control(later, source(2, true), Control::Offer(offer(1, 1)));
    receiver.on_data(later, source(2, true), piece(0));
    assert!(receiver.next_keep().is_some(), "a small chunk was refused");
}

#[test]
fn a_crowd_that_starts_at_a_port_of_unknown_speed_is_not_left_to_pause() {
    let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 24, 1 << 24);
    let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: None, seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let (writers, mut net) = (Vec::from_iter((0..40).map(|n| source(n, true))), NetOut::default());
    for &writer in &writers {
        receiver.on_control(Time::ZERO, writer, Control::Offer(offer(1, 200)));
    }
    // Each sends its prefix, and none of those meets a queue.
    for (n, &writer) in (1..).zip(&writers) {
        let now = Time::ZERO + n * ONE_WAY;
        for index in 0..16 {
            receiver.on_data(now, writer, Data { stamp: Stamp::of(now), ..piece(index) });
        }
        receiver.poll(now, &mut net);
    }
    for writer in writers {
        let told = net.transmits.iter().rev().find_map(|sent| match &sent.body {
            Body::Control(Control::Status(it)) if sent.to == writer.addr => Some(it.report),
            _ => None,
        });
        let pause_ms = 16 * PIECE.len() as u32 / told.unwrap().share_kb_s;
        assert!(pause_ms <= 12, "{pause_ms}");
    }
}

#[test]
fn a_modest_beamlines_chunk_passes_all_that_the_disk_has_not_begun() {
    let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 30, 1 << 20);
    let config = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: None, seed: 1 };
    let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
    let of = |beamline| Source { key: KeyId::limited(beamline, 1, true), ..source(1, true) };
    let (mut transfers, mut at_disk) = (1.., Vec::new());
    let mut send = |writer: Source, pieces: usize| {
        let transfer = TransferId(transfers.next().unwrap());
        let offer = Offer { transfer, oldest_open: u32::MAX, ..offer(1, pieces) };
        receiver.on_control(Time::ZERO, writer, Control::Offer(offer));
        for index in 0..pieces as u32 {
            receiver.on_data(Time::ZERO, writer, Data { transfer, ..piece(index) });
        }
        at_disk.extend(std::iter::from_fn(|| receiver.next_keep()));
    };
    send(of("modest"), 1);
    (0..8).for_each(|_| send(of("greedy"), 3000));
    send(of("modest"), 1);
    assert_eq!(at_disk.len(), 2);
    receiver.report(Time(1000), at_disk[1].ticket, Stage::Stored);
    assert_eq!(receiver.next_keep().unwrap().key, of("modest").key);
}

#[test]
fn a_transfer_that_goes_far_slower_than_its_share_is_not_told_of_each_new_one() {
    let is_told = |age_ms: u64| {
        let (me, memory_bytes, socket_bytes) = (ServerId(0), 1 << 20, 1 << 20);
        let config =
            ReceiverConfig { me, memory_bytes, socket_bytes, link_bits: Some(1 << 30), seed: 1 };
        let mut receiver = Receiver::new(config, Box::new(|size| Box::new(vec![0; size])));
        let (writer, now, mut net) = (source(1, true), Time(age_ms * 1_000_000), NetOut::default());
        receiver.on_control(Time::ZERO, writer, Control::Offer(offer(1, 400)));
        receiver.poll(Time::ZERO, &mut NetOut::default());
        // A second writer halves the share, which moves the end by 3 ms.
        let stamp = Stamp::of(now);
        receiver.on_control(now, source(2, true), Control::Offer(Offer { stamp, ..offer(1, 400) }));
        receiver.on_data(now, writer, Data { stamp, ..piece(0) });
        receiver.poll(now, &mut net);
        net.transmits.iter().any(|sent| sent.to == writer.addr)
    };
    assert_eq!([1, 40].map(is_told), [true, false]);
}
