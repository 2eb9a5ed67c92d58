//! What the server shows of its state, to operators and to voters.

use chunkcast_wire::{BeamlineVitals, Grant, Release, Time, Vitals, VoterState};

use super::ServerCore;

impl ServerCore {
    /// The voter runs outside the core, so the process says how it is.
    pub fn set_voter_state(&mut self, state: VoterState) {
        self.voter_state = Some(state);
    }

    fn has_seat(&self) -> bool {
        self.attachment.map().seats.iter().any(|seat| seat.server == self.config.location.server)
    }

    /// Whether the map gives this server a seat, and its folder is known to hold none that can be read.
    pub(super) fn seat_is_empty(&self) -> bool {
        matches!(self.voter_state, Some(VoterState::Absent | VoterState::Damaged))
            && self.has_seat()
    }

    pub(super) fn voter_is_in_shortage(&self) -> bool {
        self.voter_state == Some(VoterState::InShortage)
    }

    pub fn beamlines(&self) -> Vec<BeamlineVitals> {
        self.data_path.beamlines()
    }

    pub fn vitals(&self, now: Time) -> Vitals {
        let server = self.config.location.server;
        Vitals {
            server,
            release: Release::own(),
            session: self.session_manager.session(),
            refusal: self.refusal(now),
            catching_up: self.session_manager.expiries_to_make_good().is_some(),
            leader_term: self.attachment.status().leader_term,
            has_seat: self.has_seat(),
            voter: self.voter_state.unwrap_or_default(),
            knows_founding: self.custody.log_bindings.founding().is_some(),
            space: self.disks.space(),
            working_disks: self.disks.working() as u64,
            failed_disks: (self.configured_disks - self.disks.working()) as u64,
            equipment: self.config.equipment,
            write_memory_bytes: self.config.write_memory_bytes() as u64,
            socket_bytes: self.config.socket_bytes as u64,
            held_bytes: self.data_path.held_bytes() as u64,
            copies_in_progress: self.copies.len() as u64,
            damage_found: self.copies.damage_found,
            scrub: self.healing.scrubber.advance(),
            served_bytes: self.data_path.served_bytes(),
            ingest: self.data_path.ingest(),
            recent: self.gauges.recent(now, self.ingest_class, |it| self.disks.is_working(it)),
        }
    }

    /// A limited key learns of no other.
    pub(super) fn vitals_for(&self, now: Time, asker: Option<&Grant>) -> Box<Vitals> {
        let mut vitals = Box::new(self.vitals(now));
        vitals.recent.confine(asker);
        vitals
    }
}
