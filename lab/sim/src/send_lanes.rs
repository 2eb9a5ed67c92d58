//! The threads that send a fast writer's data, by the rules of the real ones in
//! `crates/net/src/datagram/lanes.rs`.
//!
//! They take the cost of the bytes off the event loop. They also let one transfer's packets overtake
//! another's, which the protocol must bear.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::send_lanes::{Load, Loads, MAX_LAG, ordered_transfer};
use chunkcast_wire::{Body, Time, Transmit};

use crate::costs::{Bill, Cost};
use crate::process::{Due, Pid};
use crate::world::World;

/// What the event loop spends on a burst that it hands to a lane, as a part of a [`Cost::LaneJob`].
/// journal/decisions/fast-hosts.md has the measurement.
const SERIAL_PART_OF_JOB: f64 = 0.25;

pub struct SendLanes {
    lanes: Vec<Lane>,
    pub loads: Loads,
}

#[derive(Default)]
struct Lane {
    /// With the time at which each was queued.
    jobs: VecDeque<(Time, Transmit)>,
    /// Whether a worker is sending the first job.
    is_sending: bool,
}

impl Lane {
    fn load(&self) -> Load {
        let transmits = || self.jobs.iter().map(|(_, transmit)| transmit);
        let mut transfers: Vec<_> = transmits().filter_map(ordered_transfer).collect();
        transfers.dedup();
        Load { transfers, wire_bytes: transmits().map(Transmit::wire_bytes).sum() }
    }
}

impl SendLanes {
    /// A machine whose processors are free has no use for lanes, and counts as having no cores.
    pub fn new(cores: usize) -> SendLanes {
        let loads = Loads::for_cores(cores);
        SendLanes { lanes: loads.0.iter().map(|_| Lane::default()).collect(), loads }
    }

    /// Notes what each lane still holds.
    pub fn look(&mut self) {
        if self.loads.is_busy() {
            self.loads = Loads(self.lanes.iter().map(Lane::load).collect());
        }
    }

    /// Takes out of a turn's `transmits` those that lanes will send, which the event loop pays for on its
    /// `bill`. The network carries long bursts as their runs.
    pub fn take_from(&mut self, now: Time, transmits: &mut Vec<Transmit>, bill: &mut Bill) {
        for grant in self.loads.share_out(transmits) {
            bill.add_part(Cost::LaneJob, SERIAL_PART_OF_JOB * grant.transmits.len() as f64);
            self.lanes[grant.lane]
                .jobs
                .extend(in_runs(grant.transmits).into_iter().map(|it| (now, it)));
        }
        *transmits = in_runs(std::mem::take(transmits));
    }

    /// Whether the event loop must wait for a lane.
    pub fn lag(&self, now: Time) -> bool {
        let mut oldest = self.lanes.iter().filter_map(|lane| lane.jobs.front());
        oldest.any(|&(queued, _)| now - queued > MAX_LAG)
    }
}

fn in_runs(transmits: Vec<Transmit>) -> Vec<Transmit> {
    let mut runs = Vec::with_capacity(transmits.len());
    for transmit in transmits {
        match &transmit.body {
            Body::Burst(burst) if burst.is_long() => {
                runs.extend(burst.runs().map(|it| Transmit { body: Body::Burst(it), ..transmit }));
            }
            _ => runs.push(transmit),
        }
    }
    runs
}

impl World {
    /// Has each idle lane of the process start on its first job. Those of a paused process wait.
    pub fn start_send_lanes(&mut self, pid: Pid) {
        let busy = self.process(pid).map(|it| &it.send_lanes).filter(|it| it.loads.is_busy());
        (0..busy.map_or(0, |it| it.lanes.len())).for_each(|lane| self.start_send_lane(pid, lane));
    }

    fn start_send_lane(&mut self, pid: Pid, number: usize) {
        let Some(process) = self.processes[pid.0].as_mut().filter(|it| it.frozen.is_none()) else {
            return;
        };
        let Some(lane) = process.send_lanes.lanes.get_mut(number) else { return };
        let Some((_, transmit)) = lane.jobs.front().filter(|_| !lane.is_sending) else { return };
        let mut bill = self.processors.new_bill();
        bill.add_transmit(transmit);
        bill.add(Cost::LaneJob, 1);
        lane.is_sending = true;
        let sent = Due::Sent { lane: number, machine: process.machine };
        self.start_worker(pid, &bill, Some((Duration::ZERO, sent)));
    }

    pub fn finish_sending(&mut self, pid: Pid, number: usize) {
        let now = self.now;
        let Some(process) = self.process_mut(pid) else { return };
        let lane = &mut process.send_lanes.lanes[number];
        let (queued, transmit) = lane.jobs.pop_front().expect("a worker was sending it");
        lane.is_sending = false;
        self.network.transmit(now, pid, transmit, now - queued);
        self.start_send_lane(pid, number);
    }
}
