//! A server's forwarding, by the rules of the real one in `crates/net/src/datagram/forwarding.rs`.
//!
//! The thread that reads a run passes it on, and pays as much as a writer does for a burst, although nothing is
//! sealed again. The run leaves when that thread's batch or turn ends. It leaves with another thread's if that ends
//! first, which stands for the order that the next server would restore.

use std::ops::Range;
use std::time::Duration;

use chunkcast_fabric::Delivery;
use chunkcast_wire::forwarding::{Onward, Passages, TransferKey};
use chunkcast_wire::{Body, Burst, Source, Time, Transmit};

use crate::costs::Bill;
use crate::network::Sent;
use crate::process::Pid;
use crate::world::World;

/// Its times are by the process's own clock.
#[derive(Default)]
pub struct Forwarding {
    passages: Passages<Arrived>,
    /// Each is as late as it was at that time.
    outgoing: Vec<(Time, Sent)>,
}

/// Some `packets` of a burst, and when they would have come if no host had held them up.
struct Arrived {
    burst: Burst,
    packets: Range<u32>,
    due: Time,
}

impl Forwarding {
    /// Takes any datagrams that a thread has read, after so long `in_socket`.
    pub fn on_read(
        &mut self,
        now: Time,
        in_socket: Duration,
        read: &Delivery<Sent>,
        bill: &mut Bill,
    ) {
        let Sent { from, transmit, late } = read.payload();
        if let Body::Burst(burst) = &transmit.body
            && burst.hops.left > 0
        {
            let due = Time(now.0.saturating_sub((in_socket + *late).as_nanos() as u64));
            let run = Arrived { burst: burst.clone(), packets: read.packets.clone(), due };
            self.pass(now, Source { addr: *from, key: transmit.key }, run, bill);
        }
    }

    pub fn set(&mut self, now: Time, key: TransferKey, onward: Option<Onward>, bill: &mut Bill) {
        let goes_on = onward.is_some();
        for run in self.passages.set(now, key, onward).into_iter().filter(|_| goes_on) {
            self.pass(now, key.0, run, bill);
        }
    }

    fn pass(&mut self, now: Time, from: Source, run: Arrived, bill: &mut Bill) {
        let key = (from, run.burst.transfer);
        let Some(passage) = self.passages.of(key) else {
            let bytes = run.packets.len() * usize::from(run.burst.piece_bytes);
            return self.passages.hold(now, key, bytes, run);
        };
        let late = passage.lateness(now, run.burst.stamp, run.burst.hops, now - run.due);
        for burst in passage.pass(&run.burst, run.packets) {
            let transmit = Transmit { to: passage.to, key: from.key, body: Body::Burst(burst) };
            bill.add_transmit(&transmit);
            self.outgoing.push((now, Sent { from: from.addr, transmit, late }));
        }
    }
}

impl World {
    /// Call when a thread of the process has finished with what it read.
    pub fn send_forwarded(&mut self, pid: Pid) {
        let Some(process) = &mut self.processes[pid.0] else { return };
        for (at, sent) in process.forwarding.outgoing.drain(..) {
            process.receiving_lanes.roster.on_forwarded(sent.transmit.wire_bytes());
            let late = sent.late + (process.clock.read(self.now) - at);
            self.network.forward(self.now, pid, Sent { late, ..sent });
        }
    }
}
