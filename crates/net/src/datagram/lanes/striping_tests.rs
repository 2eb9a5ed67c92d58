//! A machine that runs tests is too busy to stripe, and the simulator never does. So these name the load.

use std::ops::Range;

use chunkcast_wire::frame::{Header, Kind, SealerId};
use chunkcast_wire::{
    Addr, Burst, Chunk, Content, Control, Core, Hops, KeyId, NetOut, Offer, Outbox, Pieces, Source,
    Stamp, StreamEvent, StreamId, TransferId,
};

use super::*;
use crate::datagram::intake::Intake;
use crate::datagram::seal::Sealer;
use crate::datagram::sockets::Sockets;
use crate::keys::{DatagramKeys, Secret};

const MASTER: Secret = Secret([1; 32]);
const LANES: u64 = 6;
const PIECE_BYTES: u16 = 100;
const PATIENCE: Duration = Duration::from_secs(60);

struct Writer {
    lanes: Lanes,
    sealer: Sealer,
    key: KeyId,
    to: Addr,
    /// All that it sends arrives here, whomever it is for.
    hop: UdpSocket,
}

fn addr_of(socket: &UdpSocket) -> Addr {
    socket.local_addr().unwrap().to_string().parse().unwrap()
}

fn piece(index: u32) -> Vec<u8> {
    vec![index as u8; PIECE_BYTES.into()]
}

/// A burst for each piece.
fn bursts(indexes: Range<u32>, repair: bool) -> impl Iterator<Item = Body> {
    indexes.map(move |first_index| {
        let (transfer, stamp, payload) = (TransferId(0), Stamp(0), piece(first_index).into());
        let piece_bytes = PIECE_BYTES;
        Body::Burst(Burst {
            transfer,
            first_index,
            repair,
            stamp,
            piece_bytes,
            payload,
            hops: Hops::NONE,
        })
    })
}

fn offer(sent: u32) -> Body {
    Body::Control(Control::Offer(Offer {
        transfer: TransferId(0),
        serial: 2,
        chunks: vec![Chunk::of("run/0".parse().unwrap(), &[0; 10_000]).unwrap()],
        chunk_list: None,
        piece_bytes: PIECE_BYTES,
        duties: Vec::new(),
        sent,
        repaired: true,
        stamp: Stamp(0),
        data_stamp: Stamp(0),
        round_trip_us: 0,
        oldest_open: 0,
        age_ms: 0,
        usual_kb_s: 0,
        suspects: None,
        chained: false,
    }))
}

impl Writer {
    /// Transfer `n` has lane `n`, for as many as are `busy`. So even a few bytes go to a lane.
    fn new(busy: u64, key: KeyId, to: Addr) -> Writer {
        let mut lanes = Lanes::for_cores(LANES as usize + 1, None);
        (0..busy).for_each(|n| lanes.loads.0[n as usize].transfers.push(TransferId(n)));
        let hop = UdpSocket::bind("127.0.0.1:0").unwrap();
        hop.set_read_timeout(Some(PATIENCE)).unwrap();
        Writer { lanes, sealer: Sealer::new(DatagramKeys::master(MASTER)), key, to, hop }
    }

    fn number(&mut self, bodies: impl Iterator<Item = Body>) -> Jobs {
        let (to, key, hop) = (self.to, self.key, addr_of(&self.hop));
        let mut transmits = Vec::from_iter(bodies.map(|body| Transmit { to, key, body }));
        let number = |transmit| Packets::new(transmit, hop, hop, &mut self.sealer);
        self.lanes.take_from(&mut transmits, &self.hop, number)
    }

    fn lane(&mut self) -> &mut Lane {
        self.lanes.lanes[0].as_mut().unwrap()
    }

    /// How many threads may send the piece that starts at this byte.
    fn threads(&mut self, sent_bytes: u32, host_load: f64) -> usize {
        let index = sent_bytes / u32::from(PIECE_BYTES);
        let jobs = self.number(bursts(index..index + 1, false));
        self.lanes.start(jobs, || host_load);
        let threads = self.lane().shared.lock().queue.helpers + 1;
        assert!(self.lane().threads.len() >= threads);
        threads
    }

    fn next_datagram(&self) -> (Header, Vec<u8>) {
        let mut bytes = [0; 1000];
        let len = self.hop.recv(&mut bytes).unwrap();
        (Header::decode(&bytes[..len]).unwrap().0, bytes[..len].into())
    }
}

fn writer_with_busy_lanes(busy: u64) -> Writer {
    Writer::new(busy, KeyId::default(), Addr::new([127, 0, 0, 1].into(), 1))
}

#[test]
fn a_longer_transfer_is_striped_on_a_busier_machine() {
    let mut writer = writer_with_busy_lanes(1);
    let threads = [0, 4_000_000, 6_000_000, 60_000_000]
        .map(|sent| [0.2, 0.45, 0.7, 0.95].map(|load| writer.threads(sent, load)));
    assert_eq!(threads, [[3, 1, 1, 1], [3, 1, 1, 1], [3, 3, 1, 1], [3, 3, 3, 1]]);
}

#[test]
fn busy_lanes_have_no_more_threads_than_there_are_lanes() {
    let threads = [1, 2, 3, 4, LANES].map(|busy| writer_with_busy_lanes(busy).threads(0, 0.0));
    assert_eq!(threads, [3, 3, 2, 1, 1]);
}

#[test]
fn a_repair_stops_striping_for_a_while() {
    let (mut writer, before) = (writer_with_busy_lanes(1), now());
    let jobs = writer.number(bursts(0..1, true));
    writer.lanes.start(jobs, || 0.0);
    assert!(writer.lanes.unstriped_until >= before + UNSTRIPED_AFTER_REPAIR);
    let threads = [Time::NEVER, now()].map(|until| {
        writer.lanes.unstriped_until = until;
        writer.threads(0, 0.0)
    });
    assert_eq!(threads, [1, 3]);
}

#[derive(Default)]
struct Server {
    bytes: Vec<u8>,
    bytes_before_offer: Option<usize>,
}

impl Core for Server {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

    fn on_data(&mut self, _: Time, _: Source, pieces: &Pieces<'_>) {
        let Content::Carried(bytes) = pieces.content else { panic!("it named no destination") };
        self.bytes.extend(bytes);
    }

    fn on_control(&mut self, _: Time, _: Source, _: Control, _: &mut NetOut) {
        self.bytes_before_offer = Some(self.bytes.len());
    }

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

#[test]
fn a_stalled_thread_and_a_loss_near_the_end_leave_all_else_in_order() {
    const PIECES: u32 = 60;
    for key in [KeyId::new(1, true), KeyId::limited("mx", 1, true)] {
        let poll = mio::Poll::new().unwrap();
        let sockets = Sockets::bind("127.0.0.1:0".parse().unwrap(), poll.registry()).unwrap();
        let to = addr_of(sockets.own());
        let (mut intake, mut writer) = (
            Intake::new(sockets, &DatagramKeys::master(MASTER), to, None).unwrap(),
            Writer::new(1, key, to),
        );

        // This thread takes the first turn, and stalls until the others can get no further.
        let mut jobs = writer.number(bursts(0..PIECES, false).chain([offer(PIECES)]));
        let (job, shared) = (jobs.0.remove(0).1, writer.lane().shared.clone());
        writer.lane().add_thread().unwrap();
        let mut state = shared.lock();
        state.queue.helpers = 2;
        state.queue.add(job);
        let stalled = shared.begin(state).unwrap();
        let mut datagrams = Vec::from_iter((1..LEAD_BURSTS).map(|_| writer.next_datagram()));
        assert!(datagrams.iter().all(|(header, _)| header.kind == Kind::EarlyData));
        let (outflow, counters) = (&mut Outflow::new(&writer.hop), &mut NetCounters::default());
        stalled.job.packets[0].1.send(outflow, &writer.hop, counters);
        outflow.send(&writer.hop, counters);
        shared.lock().queue.finish(&stalled);
        shared.work_added.notify_all();
        datagrams.extend((datagrams.len()..=PIECES as usize).map(|_| writer.next_datagram()));
        assert_eq!(datagrams.last().unwrap().0.kind, Kind::Control);

        // Only marked pieces follow the first gap, so nothing but the offer proves it.
        let survives = |index: &u32| *index != 9 && *index < LEAD_BURSTS as u32;
        for (_, bytes) in datagrams.iter().filter(|(header, _)| survives(&header.index)) {
            writer.hop.send_to(bytes, to).unwrap();
        }
        let (mut server, deadline) = (Server::default(), now() + PATIENCE);
        while server.bytes_before_offer.is_none() && now() < deadline {
            intake.on_ready(0);
            let net = &mut NetOut::default();
            intake.receive(SealerId::default(), &mut server, net, counters).unwrap();
        }
        let expected = Vec::from_iter((0..PIECES).filter(survives).flat_map(piece));
        assert_eq!(server.bytes_before_offer, Some(expected.len()));
        assert!(server.bytes == expected);
    }
}
