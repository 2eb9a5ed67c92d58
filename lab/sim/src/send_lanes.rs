//! The threads that send a fast writer's data, by the rules of the real ones in
//! `crates/net/src/datagram/lanes.rs`.
//!
//! They take the cost of the bytes off the event loop. They also let one transfer's packets overtake
//! another's, which the protocol must bear.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_wire::send_lanes::{
    FULL_BYTES, MAX_LAG, MAX_LANES, MIN_HANDED_BYTES, REFILL_INTERVAL,
};
use chunkcast_wire::{Body, Control, NetOut, Time, TransferId, Transmit};

use crate::costs::Bill;
use crate::process::{Due, Pid};
use crate::world::World;

pub struct SendLanes(Vec<Lane>);

#[derive(Default)]
struct Lane {
    /// With the time at which each was queued.
    jobs: VecDeque<(Time, Transmit)>,
    /// Whether a worker is sending the first job.
    is_sending: bool,
}

impl Lane {
    fn bytes(&self) -> usize {
        self.jobs.iter().map(|(_, transmit)| data_bytes(transmit)).sum()
    }

    fn transfers(&self) -> impl Iterator<Item = TransferId> {
        self.jobs.iter().filter_map(|(_, transmit)| ordered_transfer(transmit))
    }
}

impl SendLanes {
    /// A machine whose processors are free has no use for lanes, and counts as having no cores.
    pub fn new(cores: usize) -> SendLanes {
        SendLanes((0..MAX_LANES.min(cores.saturating_sub(1))).map(|_| Lane::default()).collect())
    }

    /// Takes out of a turn's `transmits` those that lanes will send.
    pub fn take_from(&mut self, now: Time, transmits: &mut Vec<Transmit>) {
        let mut totals = BTreeMap::<TransferId, usize>::new();
        for transmit in transmits.iter() {
            if let Some(transfer) = ordered_transfer(transmit) {
                *totals.entry(transfer).or_default() += data_bytes(transmit);
            }
        }
        for (transfer, bytes) in totals {
            let lanes = 0..self.0.len();
            let holder = lanes.clone().find(|&n| self.0[n].transfers().any(|it| it == transfer));
            let with_room =
                lanes.filter(|&n| bytes >= MIN_HANDED_BYTES && self.0[n].bytes() < FULL_BYTES);
            if let Some(n) = holder.or_else(|| with_room.min_by_key(|&n| self.0[n].bytes())) {
                let own = transmits.extract_if(.., |it| ordered_transfer(it) == Some(transfer));
                self.0[n].jobs.extend(own.map(|transmit| (now, transmit)));
            }
        }
    }

    /// The transfers whose lanes are full.
    pub fn backlogged(&self) -> Vec<TransferId> {
        let full = self.0.iter().filter(|lane| lane.bytes() >= FULL_BYTES);
        let mut transfers: Vec<_> = full.flat_map(Lane::transfers).collect();
        transfers.dedup();
        transfers
    }

    /// Whether the event loop must wait for a lane.
    pub fn lag(&self, now: Time) -> bool {
        self.0
            .iter()
            .filter_map(|lane| lane.jobs.front())
            .any(|&(queued, _)| now - queued > MAX_LAG)
    }

    pub fn next_poll(&self, polled_at: Time, wanted: Time) -> Time {
        let is_busy = self.0.iter().any(|lane| !lane.jobs.is_empty());
        if is_busy && wanted > polled_at { polled_at + REFILL_INTERVAL } else { wanted }
    }
}

fn ordered_transfer(transmit: &Transmit) -> Option<TransferId> {
    match &transmit.body {
        Body::Burst(burst) => Some(burst.transfer),
        Body::Control(Control::Offer(offer)) => Some(offer.transfer),
        Body::Control(_) => None,
    }
}

fn data_bytes(transmit: &Transmit) -> usize {
    match &transmit.body {
        Body::Burst(burst) => burst.payload.len(),
        Body::Control(_) => 0,
    }
}

impl World {
    /// Has each idle lane of the process start on its first job. Those of a paused process wait.
    pub fn start_send_lanes(&mut self, pid: Pid) {
        for n in 0..MAX_LANES {
            let Some(process) = self.process_mut(pid).filter(|it| it.frozen.is_none()) else {
                return;
            };
            let Some(lane) = process.send_lanes.0.get_mut(n) else { return };
            let Some((_, transmit)) = lane.jobs.front().filter(|_| !lane.is_sending) else {
                continue;
            };
            let mut bill = Bill::default();
            bill.add_transmit(transmit);
            lane.is_sending = true;
            self.start_worker(pid, &bill, Some((Duration::ZERO, Due::Sent(n))));
        }
    }

    pub fn finish_sending(&mut self, pid: Pid, lane: usize) {
        let now = self.now;
        let Some(process) = self.process_mut(pid) else { return };
        let lane = &mut process.send_lanes.0[lane];
        let (queued, transmit) = lane.jobs.pop_front().expect("a worker was sending it");
        lane.is_sending = false;
        let mut net = NetOut::default();
        net.transmits.push(transmit);
        self.network.flush(now, pid, &mut net, now - queued);
        self.start_send_lanes(pid);
    }
}
