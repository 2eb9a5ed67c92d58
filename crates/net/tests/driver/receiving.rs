//! A node that falls behind receives on two threads, and its core cannot tell.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use chunkcast_net::{Driver, Fabric};
use chunkcast_wire::*;

use crate::puppet::*;

const PIECE_BYTES: usize = 8000;
const PIECES_IN_BURST: u32 = 7;

/// Checks every piece, and is slow enough for the sockets to stay full.
struct SlowChecker {
    next_index: u32,
    latest: Time,
    last_thread: Option<ThreadId>,
    threads: HashSet<ThreadId>,
    /// Told each time that the other thread takes over.
    changed_thread: mpsc::Sender<()>,
}

impl SlowChecker {
    fn check_time(&mut self, now: Time) {
        assert!(now >= self.latest, "time went backwards");
        self.latest = now;
    }
}

impl Core for SlowChecker {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

    fn on_data(&mut self, now: Time, _: Source, pieces: &[Data<'_>], _: &mut NetOut) {
        self.check_time(now);
        for data in pieces {
            // A full socket drops pieces, but none may be overtaken.
            assert!(data.index >= self.next_index, "piece {} was overtaken", data.index);
            assert!(data.payload == payload_of(data.index));
            self.next_index = data.index + 1;
        }
        let thread = thread::current().id();
        self.threads.insert(thread);
        if self.last_thread.replace(thread) != Some(thread) {
            let _ = self.changed_thread.send(());
        }
        thread::sleep(Duration::from_millis(3));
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

#[test]
fn two_threads_deliver_in_the_order_of_arrival() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (endpoint, writer) = (cluster.server_endpoint(0), cluster.client(Role::Writer));
    let to = endpoint.addr().unwrap();
    let (driver, (changed_thread, changes)) = (Driver::new(endpoint), mpsc::channel());
    let (handle, threads) = (driver.handle(), HashSet::new());
    let core = SlowChecker {
        next_index: 0,
        latest: Time::ZERO,
        last_thread: None,
        threads,
        changed_thread,
    };
    let receiver = thread::spawn(move || driver.run(core, |()| {}));

    let (mut hand_overs, deadline) = (0, chunkcast_net::now() + PATIENCE);
    for first_index in (0..).step_by(4 * PIECES_IN_BURST as usize) {
        let bursts = [0, 1, 2, 3].map(|n| burst_from(first_index + n * PIECES_IN_BURST));
        writer.order(move |net| bursts.into_iter().for_each(|burst| net.burst(to, burst)));
        hand_overs += changes.try_iter().count();
        if hand_overs >= 100 || receiver.is_finished() {
            break;
        }
        assert!(chunkcast_net::now() < deadline, "no second thread helped");
    }
    handle.stop();
    assert_eq!(receiver.join().unwrap().unwrap().threads.len(), 2);
}
