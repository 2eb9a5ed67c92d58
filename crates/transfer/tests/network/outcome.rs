//! The figures of one run, which `--nocapture` prints.

use std::time::Duration;

use chunkcast_fabric::{Counters, Tally};
use chunkcast_transfer::Sender;
use chunkcast_wire::{Refusal, Time};

use crate::setup::Setup;

#[derive(Default)]
pub struct Outcome {
    pub load_ended: Time,
    pub offered_bytes: u64,
    pub disk_bytes: u64,
    pub control_packets: u64,
    pub most_held_bytes: usize,
    pub refusals: Vec<Refusal>,
    pub tally: Tally,
    pub rate_over_bound: f64,
    pub narrowed_share: f64,
    pub unicast_share: f64,
    pub hedges: u64,
    pub acknowledged: u64,
    warm_at: Time,
    bound_bits: Option<u64>,
    waits: Vec<Duration>,
    bytes_by_writer: Vec<f64>,
}

impl Outcome {
    pub fn new(setup: &Setup) -> Outcome {
        let (warm_at, bound_bits) = (Time::ZERO + setup.warmup, setup.bound_bits());
        Outcome {
            warm_at,
            bound_bits,
            bytes_by_writer: vec![0.0; setup.writers],
            ..Default::default()
        }
    }

    pub fn on_acknowledged(
        &mut self,
        now: Time,
        writer: usize,
        due: Time,
        size: usize,
        loading: bool,
    ) {
        self.acknowledged += 1;
        if due >= self.warm_at {
            self.waits.push(now - due);
        }
        if now >= self.warm_at && loading {
            self.bytes_by_writer[writer] += size as f64;
        }
    }

    pub fn close(&mut self, counters: &Counters, senders: &[Sender]) {
        self.waits.sort();
        self.tally = counters.total;
        let peak = counters.writers.values().map(|writer| writer.peak_bytes).max().unwrap_or(0);
        let allowed = self.bound_bits.map_or(f64::INFINITY, |bits| bits as f64 / 80.0 + 262_144.0);
        self.rate_over_bound = peak as f64 / allowed;
        let sum = |of: fn(&Sender) -> u64| senders.iter().map(of).sum::<u64>();
        let transfers = sum(|sender| sender.counters().transfers) as f64;
        self.narrowed_share = sum(|sender| sender.counters().narrowed) as f64 / transfers;
        self.unicast_share = sum(|sender| sender.counters().unicast) as f64 / transfers;
        self.hedges = sum(|sender| sender.counters().hedges);
        self.print();
        assert!(self.rate_over_bound <= 1.0);
    }

    pub fn goodput_mb_s(&self) -> f64 {
        self.bytes_by_writer.iter().sum::<f64>()
            / (self.load_ended - self.warm_at).as_secs_f64()
            / 1e6
    }

    pub fn wait(&self, quantile: f64) -> Duration {
        let at = (self.waits.len().saturating_sub(1) as f64 * quantile) as usize;
        self.waits.get(at).copied().unwrap_or_default()
    }

    pub fn writer_bytes_per_byte(&self) -> f64 {
        self.tally.writer_bytes as f64 / self.offered_bytes as f64
    }

    pub fn disk_bytes_per_byte(&self) -> f64 {
        self.disk_bytes as f64 / self.offered_bytes as f64
    }

    pub fn repair_share(&self) -> f64 {
        self.tally.repair_bytes as f64 / self.tally.writer_bytes as f64
    }

    pub fn nacks_per_lossy_transfer(&self) -> f64 {
        self.tally.nack_packets as f64 / self.tally.lossy_transfers as f64
    }

    pub fn controls_per_write(&self) -> f64 {
        self.control_packets as f64 / self.acknowledged as f64
    }

    pub fn jain_index(&self) -> f64 {
        let (shares, count) = (self.bytes_by_writer.iter(), self.bytes_by_writer.len() as f64);
        shares.clone().sum::<f64>().powi(2) / (count * shares.map(|x| x * x).sum::<f64>())
    }

    fn print(&self) {
        let [p50, p99, most] = [0.5, 0.99, 1.0].map(|quantile| self.wait(quantile));
        print!("seed {}: ", crate::seeds::current());
        print!("{:.1} MB/s, wait {p50:.1?}/{p99:.1?}/{most:.1?}, ", self.goodput_mb_s());
        print!(
            "sent {:.3}, disk {:.3}, ",
            self.writer_bytes_per_byte(),
            self.disk_bytes_per_byte()
        );
        print!("repair {:.3}, narrowed {:.2}, ", self.repair_share(), self.narrowed_share);
        print!("Jain {:.2}, controls {:.1}, ", self.jain_index(), self.controls_per_write());
        print!("hedges {}/{}, refusals {}, ", self.hedges, self.acknowledged, self.refusals.len());
        let Tally { nack_packets, lossy_transfers, injected_drops, overflow_drops, .. } =
            self.tally;
        let repair_per_lost = self.tally.repair_bytes as f64 / self.tally.lost_bytes as f64;
        print!("NACKs {nack_packets}/{lossy_transfers}, repair/lost {repair_per_lost:.2}, ");
        println!("drops {injected_drops}+{overflow_drops}, over bound {:.2}", self.rate_over_bound);
    }
}
