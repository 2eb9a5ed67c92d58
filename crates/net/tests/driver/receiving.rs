//! A node that falls behind receives on several threads, and its core cannot tell.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, ThreadId};
use std::time::Duration;

use chunkcast_net::{Driver, Fabric};
use chunkcast_wire::*;

use crate::puppet::*;

const PIECE_BYTES: usize = 8000;
const PIECES_IN_BURST: u32 = 7;

/// Checks every piece, and is slow enough for the sockets to stay full.
struct SlowMemory {
    /// What befalls a lane as it puts a run, and how many more times.
    mishap: fn(),
    mishaps_left: AtomicU32,
    /// The thread that put each piece.
    pieces: Mutex<HashMap<u32, ThreadId>>,
    /// They are counted, since a lane that panicked would only be replaced.
    wrong_pieces: AtomicU32,
}

impl SharedAssembly for SlowMemory {
    fn put_run(&self, offset: usize, pieces: &[&[u8]]) {
        let first = (offset / PIECE_BYTES) as u32;
        let is_lane = thread::current().name() == Some("receive");
        if is_lane && self.mishaps_left.fetch_update(SeqCst, SeqCst, |n| n.checked_sub(1)).is_ok() {
            (self.mishap)();
        }
        // Uneven, so that one thread overtakes another.
        thread::sleep(Duration::from_micros(500 + u64::from(first % 5) * 500));
        for (index, &piece) in (first..).zip(pieces) {
            self.wrong_pieces.fetch_add(u32::from(piece != payload_of(index)), SeqCst);
            self.pieces.lock().unwrap().insert(index, thread::current().id());
        }
    }
}

struct Checker {
    memory: Arc<SlowMemory>,
    next_index: u32,
    latest: Time,
    last_thread: Option<ThreadId>,
    /// Told each time that a run was put by another thread than the one before it.
    changed_thread: mpsc::Sender<()>,
}

impl Checker {
    fn check_time(&mut self, now: Time) {
        assert!(now >= self.latest, "time went backwards");
        self.latest = now;
    }
}

impl Core for Checker {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

    fn destination(&self, _: Source, _: TransferId) -> Option<Destination> {
        let (memory, size) = (Arc::<SlowMemory>::downgrade(&self.memory), PIECE_BYTES << 24);
        Some(Destination { id: DestinationId(1), size, piece_bytes: PIECE_BYTES, memory })
    }

    fn on_data(&mut self, now: Time, _: Source, run: &Pieces<'_>) {
        self.check_time(now);
        // A full socket drops pieces, but none may be overtaken.
        assert!(run.indexes.start >= self.next_index, "{:?} were overtaken", run.indexes);
        assert_eq!(run.bytes(), run.indexes.len() * PIECE_BYTES);
        self.next_index = run.indexes.end;
        if let Content::Carried(_) = run.content {
            return assert!(run.carried().all(|data| data.payload == payload_of(data.index)));
        }
        let put = self.memory.pieces.lock().unwrap();
        for thread in run.indexes.clone().map(|index| put[&index]) {
            if self.last_thread.replace(thread) != Some(thread) {
                let _ = self.changed_thread.send(());
            }
        }
    }

    fn poll(&mut self, now: Time, _: &mut Outbox<()>) -> Time {
        self.check_time(now);
        Time::NEVER
    }
}

fn payload_of(index: u32) -> Vec<u8> {
    index.to_be_bytes().repeat(PIECE_BYTES / 4)
}

fn burst_from(first_index: u32) -> Burst {
    let payload = (first_index..first_index + PIECES_IN_BURST).map(payload_of);
    let payload = payload.collect::<Vec<_>>().concat().into();
    Burst { first_index, piece_bytes: PIECE_BYTES as u16, payload, ..burst() }
}

fn offer() -> Control {
    Control::Offer(Offer {
        transfer: burst().transfer,
        serial: 1,
        chunks: Vec::new(),
        piece_bytes: PIECE_BYTES as u16,
        duties: Vec::new(),
        sent: 0,
        repaired: false,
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

#[test]
fn several_threads_place_pieces_and_the_core_hears_of_them_in_order() {
    receive_despite(0, || {});
}

#[test]
fn a_lane_that_stalls_is_not_overtaken() {
    receive_despite(3, || thread::sleep(Duration::from_millis(200)));
}

#[test]
fn lanes_that_die_are_replaced() {
    receive_despite(10, || panic!("this lane is meant to die"));
}

/// Goes on until a hundred runs after the last mishap have each come by another thread than the last.
fn receive_despite(mishaps: u32, mishap: fn()) {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (endpoint, writer) = (cluster.server_endpoint(0), cluster.client(Role::Writer));
    let to = endpoint.addr().unwrap();
    let (driver, (changed_thread, changes)) = (Driver::new(endpoint), mpsc::channel());
    let (pieces, wrong_pieces) = Default::default();
    let memory = SlowMemory { mishap, mishaps_left: mishaps.into(), pieces, wrong_pieces };
    let (handle, memory, latest) = (driver.handle(), Arc::new(memory), Time::ZERO);
    let core = Checker {
        memory: memory.clone(),
        next_index: 0,
        latest,
        last_thread: None,
        changed_thread,
    };
    let receiver = thread::spawn(move || driver.run(core, |()| {}));

    writer.order(move |net| net.control(to, KeyId::default(), offer()));
    let (mut hand_overs, deadline) = (0, chunkcast_net::now() + PATIENCE);
    for first_index in (0..).step_by(4 * PIECES_IN_BURST as usize) {
        let bursts = [0, 1, 2, 3].map(|n| burst_from(first_index + n * PIECES_IN_BURST));
        writer.order(move |net| bursts.into_iter().for_each(|burst| net.burst(to, burst)));
        hand_overs += changes.try_iter().count();
        if memory.mishaps_left.load(SeqCst) > 0 {
            hand_overs = 0;
        }
        if hand_overs >= 100 || receiver.is_finished() {
            break;
        }
        assert!(chunkcast_net::now() < deadline, "no lane helped");
    }
    handle.stop();
    receiver.join().unwrap().unwrap();
    let threads: HashSet<_> = memory.pieces.lock().unwrap().values().copied().collect();
    assert!(threads.len() > 1);
    assert_eq!(memory.wrong_pieces.load(SeqCst), 0);
}
