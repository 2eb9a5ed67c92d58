//! Counting what the data path does, for operators. None of the counts affects what it does.

use chunkcast_transfer::Ticket;
use chunkcast_wire::{Body, Control, Ingest, SerialMap, Stage, Time, Transmit};

use crate::core::copies::MAX_COPIES_IN_PROGRESS;

#[derive(Default)]
pub struct Metrics {
    pub ingest: Ingest,
    pub served_bytes: u64,
    /// When each undecided chunk was complete, and whether it has been stored since. By ticket.
    open: SerialMap<(Time, bool)>,
}

impl Metrics {
    pub fn on_pieces(&mut self, count: u64, are_repairs: bool) {
        self.ingest.pieces += count;
        self.ingest.repairs += count * u64::from(are_repairs);
    }

    pub fn on_sent(&mut self, transmits: &[Transmit]) {
        let nacks =
            transmits.iter().filter(|it| matches!(it.body, Body::Control(Control::Nack(_))));
        self.ingest.nacks += nacks.count() as u64;
    }

    pub fn on_keep(&mut self, now: Time, ticket: Ticket, size: u32) {
        self.ingest.kept_bytes += u64::from(size);
        self.open.insert(ticket.0, (now, false));
        if self.open.len() > MAX_COPIES_IN_PROGRESS {
            self.open.pop_first();
        }
    }

    pub fn on_stage(&mut self, now: Time, ticket: Ticket, stage: Stage) {
        let Some((since, stored)) = self.open.get_mut(ticket.0) else { return };
        let wait = now - *since;
        match stage {
            Stage::Stored | Stage::Counted if *stored => {}
            Stage::Stored | Stage::Counted => {
                *stored = true;
                self.ingest.until_stored.record(wait);
            }
            Stage::Decided(_) => {
                self.open.remove(ticket.0);
                self.ingest.until_decided.record(wait);
            }
            Stage::Failed(_) => _ = self.open.remove(ticket.0),
        }
    }
}
