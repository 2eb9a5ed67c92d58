//! The threads that help an event loop to read data, by the rules of the real ones in
//! `crates/net/src/datagram/receiving_lanes.rs`.
//!
//! A lane takes a batch out of the socket, and holds a core for as long as that costs. The event loop finds
//! the batch at its next turn, and pays only for the gate and the core.

use std::time::Duration;

use chunkcast_fabric::Delivery;
use chunkcast_wire::receiving_lanes::{
    BYTES_WORTH_A_NAP, JOINABLE_RUNS_MAX, RUN_MAX, Roster, lanes_for, nap_of,
};
use chunkcast_wire::{Addr, Body, Stamp, Time, TransferId};

use crate::costs::Cost;
use crate::inbox::Batch;
use crate::network::Sent;
use crate::process::{Due, Pid, Process};
use crate::world::World;

pub struct ReceivingLanes {
    /// For each lane that is busy, the data that it has read since its last nap.
    lanes: Vec<Option<usize>>,
    pub roster: Roster,
    /// As in the real `Joiner`. It is empty between turns.
    joinable: Vec<Joinable>,
}

struct Joinable {
    from: Addr,
    transfer: TransferId,
    stamp: Stamp,
    pieces: std::ops::Range<u32>,
}

impl ReceivingLanes {
    pub fn new(cores: usize) -> ReceivingLanes {
        let lanes = vec![None; lanes_for(cores)];
        ReceivingLanes { lanes, roster: Roster::default(), joinable: Vec::new() }
    }

    pub fn are_busy(&self) -> bool {
        self.lanes.iter().any(Option::is_some)
    }

    pub fn longest_rest(&self) -> Option<Duration> {
        self.are_busy().then(|| self.roster.longest_rest())
    }

    /// Returns the lanes that the event loop calls after it has read this `batch`.
    pub fn call(&mut self, now: Time, batch: &Batch, has_left_data: bool) -> Vec<usize> {
        let all = batch
            .read_by_lanes
            .iter()
            .map(|it| &it.2)
            .chain(batch.datagrams.iter().map(|it| &it.1));
        let mut wants_another = self.roster.on_turn(now, all.map(data_bytes).sum(), has_left_data);
        let mut called = Vec::new();
        for (number, lane) in self.lanes.iter_mut().enumerate().filter(|(_, it)| it.is_none()) {
            if number < self.roster.standing || std::mem::take(&mut wants_another) {
                *lane = Some(0);
                called.push(number);
            }
        }
        called
    }

    /// Whether the real event loop would hand these datagrams to its core together with earlier ones.
    fn joins(&mut self, delivery: &Delivery<Sent>) -> bool {
        let from = delivery.run().from;
        let Body::Burst(burst) = &delivery.payload().transmit.body else {
            self.joinable.retain(|it| it.from != from);
            return false;
        };
        let (transfer, stamp, packets) = (burst.transfer, burst.stamp, &delivery.packets);
        let pieces = burst.first_index + packets.start..burst.first_index + packets.end;
        if let Some(last) =
            self.joinable.iter_mut().rfind(|it| (it.from, it.transfer) == (from, transfer))
            && (last.stamp, last.pieces.end) == (stamp, pieces.start)
            && last.pieces.len() + pieces.len() <= RUN_MAX
        {
            last.pieces.end = pieces.end;
            return true;
        }
        self.joinable.push(Joinable { from, transfer, stamp, pieces });
        if self.joinable.len() >= JOINABLE_RUNS_MAX {
            self.joinable.clear();
        }
        false
    }
}

fn data_bytes(delivery: &Delivery<Sent>) -> usize {
    let Body::Burst(burst) = &delivery.payload().transmit.body else { return 0 };
    burst.payload.len().min(delivery.packets.len() * usize::from(burst.piece_bytes))
}

impl Process {
    /// Hands the core a turn's datagrams. The data that lanes have read is paid for already, but for its serial
    /// part. The event loop pays the whole of each control datagram.
    pub fn on_batch(&mut self, now: Time, batch: &mut Batch) {
        let (mut serial, mut paid) = (0.0, self.bill.scaled(0.0));
        let [of_run, of_joined_run] = self.bill.serial_shares();
        for (arrived, read_at, delivery) in batch.read_by_lanes.drain(..) {
            let is_joined = self.receiving_lanes.joins(&delivery);
            if let Body::Control(_) = delivery.payload().transmit.body {
                self.on_datagrams(now, arrived..read_at, &delivery);
                continue;
            }
            serial += of_run + if is_joined { 0.0 } else { of_joined_run };
            std::mem::swap(&mut self.bill, &mut paid);
            self.on_datagrams(now, arrived..read_at, &delivery);
            std::mem::swap(&mut self.bill, &mut paid);
        }
        if serial > 0.0 {
            self.receiving_lanes.joinable.clear();
            self.bill.add_part(Cost::DatagramIn, serial);
        }
        for (arrived, delivery) in batch.datagrams.drain(..) {
            self.forwarding.on_read(self.clock.read(now), now - arrived, &delivery, &mut self.bill);
            self.on_datagrams(now, arrived..now, &delivery);
        }
    }
}

impl World {
    /// Has a busy lane read its next batch, nap or leave. Those of a paused process leave.
    pub fn run_receiving_lane(&mut self, pid: Pid, number: usize) {
        let Some(process) = &mut self.processes[pid.0] else { return };
        let stands_by = number < process.receiving_lanes.roster.standing;
        let lane = &mut process.receiving_lanes.lanes[number];
        *lane = lane.filter(|_| process.frozen.is_none());
        let Some(since_nap) = lane else { return };
        let (mut bill, mut runs, mut has_read) = (self.processors.new_bill(), 0, false);
        for (arrived, _, delivery) in process.inbox.read_for_lane(self.now) {
            has_read = true;
            let Body::Burst(_) = delivery.payload().transmit.body else { continue };
            let bytes = data_bytes(delivery);
            (runs, *since_nap) = (runs + 1, *since_nap + bytes);
            bill.add(Cost::Packet, delivery.packets.len());
            bill.add(Cost::DataByteIn, bytes);
            let (now, in_socket) = (process.clock.read(self.now), self.now - *arrived);
            process.forwarding.on_read(now, in_socket, delivery, &mut bill);
        }
        let [of_run, of_joined_run] = bill.serial_shares();
        let own_part = 1.0 - of_run - of_joined_run;
        bill.add_part(Cost::DatagramIn, own_part * f64::from(runs));
        if has_read {
            let read = Due::Read { lane: number, machine: process.machine };
            self.start_worker(pid, &bill, Some((Duration::ZERO, read)));
        } else if std::mem::take(since_nap) >= BYTES_WORTH_A_NAP || stands_by {
            bill.add(Cost::WakeUp, 1);
            self.start_worker(pid, &bill, Some((nap_of(number), Due::Napped { lane: number })));
        } else {
            *lane = None;
        }
    }
}
