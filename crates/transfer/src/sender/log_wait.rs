//! Waiting while the servers refuse writes for the log's sake.
//!
//! A server that is busy with its own disk is best replaced by another. But there is one log, so when
//! that is behind, every server refuses, and each refusal has cost a copy of the chunk. So a writer
//! that hears only this sends no data. It asks one server now and then, until one takes writes.

use std::time::Duration;

use chunkcast_wire::{NetOut, REPLICAS, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::shared::Shared;

/// One slow voter holds up only its own servers, so a few reports of it prove nothing.
const REPORTS_IN_A_ROW: usize = REPLICAS;
/// Servers are asked this far apart, and up to twice as far.
const ASKING_GAP: Duration = Duration::from_millis(10);
/// With no such report for this long, the writer tries its writes again.
const REPORT_LIFE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LogWait {
    reports_in_a_row: usize,
    reported_at: Time,
    ask_at: Time,
}

impl LogWait {
    pub fn on_report(&mut self, now: Time, log_is_behind: bool) {
        let earlier = if now - self.reported_at < REPORT_LIFE { self.reports_in_a_row } else { 0 };
        self.reports_in_a_row = if log_is_behind { earlier + 1 } else { 0 };
        self.reported_at = now;
    }
}

impl Shared {
    /// If no data may go to a further server for now, returns when to call again.
    pub fn wait_for_log(&mut self, now: Time, net: &mut NetOut) -> Option<Time> {
        let LogWait { reports_in_a_row, reported_at, ask_at } = self.log_wait;
        if reports_in_a_row < REPORTS_IN_A_ROW || now - reported_at >= REPORT_LIFE {
            return None;
        }
        if now >= ask_at {
            let servers = self.router.servers.iter().copied();
            let willing = servers.filter(|&it| self.peers[it].is_only_busy());
            if let Some(server) = willing.choose(&mut self.rng) {
                self.probe(now, server, net);
            }
            self.log_wait.ask_at = now + ASKING_GAP.mul_f64(self.rng.random_range(1.0..2.0));
        }
        Some(self.log_wait.ask_at)
    }
}
