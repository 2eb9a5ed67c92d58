//! Counting what the server does, for operators. None of the counts affects what it does.

use std::collections::BTreeMap;

use chunkcast_transfer::Ticket;
use chunkcast_wire::{Body, Control, Data, Ingest, Stage, Time, Transmit, Vitals, VoterState};

use super::{MAX_COPIES_IN_PROGRESS, ServerCore};

#[derive(Default)]
pub struct Metrics {
    ingest: Ingest,
    pub served_bytes: u64,
    voter: Option<VoterState>,
    /// When each undecided chunk was complete, and whether it has been stored since.
    open: BTreeMap<Ticket, (Time, bool)>,
}

impl Metrics {
    pub fn on_data(&mut self, data: &Data<'_>) {
        self.ingest.pieces += 1;
        self.ingest.repairs += u64::from(data.repair);
    }

    pub fn on_sent(&mut self, transmits: &[Transmit]) {
        let nacks =
            transmits.iter().filter(|it| matches!(it.body, Body::Control(Control::Nack(_))));
        self.ingest.nacks += nacks.count() as u64;
    }

    pub fn on_keep(&mut self, now: Time, ticket: Ticket, size: u32) {
        self.ingest.kept_bytes += u64::from(size);
        self.open.insert(ticket, (now, false));
        if self.open.len() > MAX_COPIES_IN_PROGRESS {
            self.open.pop_first();
        }
    }

    pub fn on_stage(&mut self, now: Time, ticket: Ticket, stage: Stage) {
        let Some((since, stored)) = self.open.get_mut(&ticket) else { return };
        let wait = now - *since;
        match stage {
            Stage::Stored | Stage::Counted if *stored => {}
            Stage::Stored | Stage::Counted => {
                *stored = true;
                self.ingest.until_stored.record(wait);
            }
            Stage::Decided(_) => {
                self.open.remove(&ticket);
                self.ingest.until_decided.record(wait);
            }
            Stage::Failed(_) => _ = self.open.remove(&ticket),
        }
    }
}

impl ServerCore {
    /// The voter runs outside the core, so the process says how it is.
    pub fn set_voter_state(&mut self, state: VoterState) {
        self.metrics.voter = Some(state);
    }

    fn has_seat(&self) -> bool {
        self.attachment.map().seats.iter().any(|seat| seat.server == self.config.location.server)
    }

    /// Whether the map gives this server a seat, and its folder is known to hold none.
    pub(super) fn seat_is_empty(&self) -> bool {
        self.metrics.voter == Some(VoterState::Absent) && self.has_seat()
    }

    pub fn vitals(&self, now: Time) -> Vitals {
        let server = self.config.location.server;
        Vitals {
            server,
            session: self.session_manager.session(),
            refusal: self.refusal(now),
            catching_up: self.session_manager.expiries_to_make_good().is_some(),
            leader_term: self.attachment.status().leader_term,
            has_seat: self.has_seat(),
            voter: self.metrics.voter.unwrap_or_default(),
            knows_founding: self.log_bindings.founding().is_some(),
            space: self.disks.space(),
            working_disks: self.disks.working() as u64,
            socket_bytes: self.config.socket_bytes as u64,
            held_bytes: self.receiver.held_bytes() as u64,
            copies_in_progress: self.copies.len() as u64,
            damage_found: self.copies.damage_found,
            served_bytes: self.metrics.served_bytes,
            ingest: self.metrics.ingest,
        }
    }
}
