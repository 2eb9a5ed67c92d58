//! A second thread that makes a busy writer's system calls, while the driver lays out the next batch.
//!
//! The driver still numbers every datagram, so no nonce can repeat, and batches reach the kernel in
//! that order, whichever thread takes them there. That thread seals the data, so a packet's lateness
//! includes its wait here.

use std::io;
use std::net::UdpSocket;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_wire::Time;

use super::outflow::{Batch, Outflow};
use crate::NetCounters;

/// A turn with more data than this shows that the driver is behind. A rate bound never releases so
/// much at once, so a bounded writer's packets meet no queue here in which they could bunch up.
const HEAVY_TURN_BYTES: usize = 256 << 10;
/// Batches handed over and not yet sent: about a turn's worth, for the thread to work on while the
/// driver waits for a core. Beyond it the driver waits, as it would for its own system call.
const BATCHES_OUT_MAX: usize = 16;
/// How soon the driver looks for receipts if nothing else wakes it, so that its counters catch up.
const RECEIPT_WAIT: Duration = Duration::from_millis(2);
const PANICKED: &str = "the thread that sends datagrams panicked";

#[derive(Default)]
pub struct Courier {
    /// Started by the first heavy turn. It sleeps while it has nothing to send.
    helper: Option<Helper>,
    heavy_turn: bool,
    /// Whether nothing of this turn has been handed over yet.
    new_turn: bool,
    batches_out: usize,
    empties: Vec<Batch>,
}

struct Helper {
    orders: Sender<Order>,
    receipts: Receiver<Receipt>,
    thread: JoinHandle<()>,
}

struct Order {
    batch: Batch,
    new_turn: bool,
}

struct Receipt {
    empty: Batch,
    offload: bool,
    counters: NetCounters,
}

impl Courier {
    pub fn start_turn(&mut self, bulk_bytes: usize, socket: &UdpSocket) {
        (self.heavy_turn, self.new_turn) = (bulk_bytes > HEAVY_TURN_BYTES, true);
        if self.heavy_turn && self.helper.is_none() {
            let complain = |error: &_| tracing::debug!(%error, "cannot start a thread for sending");
            self.helper = Helper::start(socket).inspect_err(complain).ok();
        }
    }

    /// When [`Courier::send`] should next be called, even with nothing to send.
    pub fn deadline(&self, now: Time) -> Time {
        if self.batches_out == 0 { Time::NEVER } else { now + RECEIPT_WAIT }
    }

    /// Empties `outflow`: on this thread, unless the turn is heavy or earlier batches still wait.
    pub fn send(&mut self, outflow: &mut Outflow, socket: &UdpSocket, counters: &mut NetCounters) {
        let Some(helper) = &self.helper else { return outflow.send(socket, counters) };
        while self.batches_out > 0 {
            let receipt = if self.batches_out == BATCHES_OUT_MAX && !outflow.is_empty() {
                helper.receipts.recv().expect(PANICKED)
            } else if let Ok(receipt) = helper.receipts.try_recv() {
                receipt
            } else {
                break;
            };
            self.batches_out -= 1;
            self.empties.push(receipt.empty);
            outflow.offload &= receipt.offload;
            counters.datagrams_sent += receipt.counters.datagrams_sent;
            counters.datagram_bytes_sent += receipt.counters.datagram_bytes_sent;
            counters.send_drops += receipt.counters.send_drops;
        }
        if outflow.is_empty() || self.batches_out == 0 && !self.heavy_turn {
            return outflow.send(socket, counters);
        }
        let mut batch = self.empties.pop().unwrap_or_default();
        outflow.swap(&mut batch);
        let new_turn = std::mem::take(&mut self.new_turn);
        helper.orders.send(Order { batch, new_turn }).expect(PANICKED);
        self.batches_out += 1;
    }
}

impl Helper {
    fn start(socket: &UdpSocket) -> io::Result<Helper> {
        let socket = socket.try_clone()?;
        let ((orders, inbox), (outbox, receipts)) = (mpsc::channel(), mpsc::channel());
        let thread = thread::Builder::new().name("net-send".into()).spawn(move || {
            let mut outflow = Outflow::new(&socket);
            for Order { mut batch, new_turn } in inbox {
                let mut counters = NetCounters::default();
                if new_turn {
                    outflow.start_turn();
                }
                outflow.swap(&mut batch);
                outflow.send(&socket, &mut counters);
                outflow.swap(&mut batch);
                let offload = outflow.offload;
                // Nobody listens once the driver has stopped.
                let _ = outbox.send(Receipt { empty: batch, offload, counters });
            }
        })?;
        Ok(Helper { orders, receipts, thread })
    }
}

impl Drop for Courier {
    /// Sends what waits, and closes the thread's handle on the socket.
    fn drop(&mut self) {
        if let Some(Helper { orders, thread, .. }) = self.helper.take() {
            drop(orders);
            // A thread that panicked has said so itself.
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a numbered datagram in each turn, and returns whether that took a thread.
    fn send_turns(bulk_bytes: impl Fn(u8) -> usize) -> bool {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let to = receiver.local_addr().unwrap().to_string().parse().unwrap();
        let (mut courier, mut outflow) = (Courier::default(), Outflow::new(&sender));
        let mut counters = NetCounters::default();
        for turn in 0..100 {
            courier.start_turn(bulk_bytes(turn), &sender);
            outflow.push(to, 0, false, |out| out.push(turn));
            courier.send(&mut outflow, &sender, &mut counters);
            assert!(courier.batches_out <= BATCHES_OUT_MAX);
            assert_eq!(counters.datagrams_sent + courier.batches_out as u64, u64::from(turn) + 1);
        }
        let helped = courier.helper.is_some();
        drop(courier);
        for turn in 0..100 {
            let mut datagram = [0];
            receiver.recv(&mut datagram).unwrap();
            assert_eq!(datagram, [turn]);
        }
        helped
    }

    #[test]
    fn order_holds_as_heavy_and_light_turns_alternate() {
        assert!(send_turns(|turn| usize::from(turn % 9 < 4) << 20));
    }

    #[test]
    fn light_turns_start_no_thread() {
        assert!(!send_turns(|_| HEAVY_TURN_BYTES));
    }
}
