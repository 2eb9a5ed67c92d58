//! Counting what the data path does, for operators and for healing. None of the counts affects what it does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chunkcast_transfer::Ticket;
use chunkcast_wire::{
    Beamline, BeamlineVitals, Body, Control, Grant, Ingest, MAX_COUNTED_BEAMLINES, OTHER_BEAMLINES,
    Refusal, SerialMap, Stage, Time, Transmit, Verdict,
};

use crate::core::copies::MAX_COPIES_IN_PROGRESS;

/// The writes that have been decided so far, and how long they took since they were offered.
#[derive(Clone, Copy, Default)]
pub struct WriteTimes {
    pub count: u64,
    pub total: Duration,
    pub any_under_way: bool,
}

#[derive(Default)]
pub struct Metrics {
    pub write_times: WriteTimes,
    pub ingest: Ingest,
    pub served_bytes: u64,
    /// When each undecided chunk was offered and complete, and whether it has been stored since. By ticket.
    open: SerialMap<(Range<Time>, bool, Beamline)>,
    named: BTreeMap<Beamline, BeamlineVitals>,
    others: BeamlineVitals,
}

impl Metrics {
    pub fn on_grant(&mut self, grant: &Grant) {
        if self.named.len() < MAX_COUNTED_BEAMLINES {
            self.named.entry(grant.key.beamline()).or_default().name.clone_from(&grant.beamline);
        }
    }

    pub fn of(&mut self, beamline: Beamline) -> &mut BeamlineVitals {
        self.named.get_mut(&beamline).unwrap_or(&mut self.others)
    }

    pub fn beamlines(&self) -> Vec<BeamlineVitals> {
        let others = BeamlineVitals { name: OTHER_BEAMLINES.into(), ..self.others };
        self.named.values().cloned().chain([others]).collect()
    }

    pub fn on_pieces(&mut self, count: u64, are_repairs: bool) {
        self.ingest.pieces += count;
        self.ingest.repairs += count * u64::from(are_repairs);
    }

    pub fn on_sent(&mut self, transmits: &[Transmit]) {
        let nacks =
            transmits.iter().filter(|it| matches!(it.body, Body::Control(Control::Nack(_))));
        self.ingest.nacks += nacks.count() as u64;
    }

    pub fn on_keep(&mut self, arrival: Range<Time>, ticket: Ticket, size: u32, beamline: Beamline) {
        let own = self.of(beamline);
        own.kept_chunks += 1;
        own.kept_bytes += u64::from(size);
        self.ingest.kept_bytes += u64::from(size);
        self.open.insert(ticket.0, (arrival, false, beamline));
        if self.open.len() > MAX_COPIES_IN_PROGRESS {
            self.open.pop_first();
        }
    }

    pub fn on_stage(&mut self, now: Time, ticket: Ticket, stage: Stage) {
        let Some(&mut (Range { start: offered_at, end: since }, ref mut stored, beamline)) =
            self.open.get_mut(ticket.0)
        else {
            return;
        };
        let wait = now - since;
        match stage {
            Stage::Stored | Stage::Counted if *stored => {}
            Stage::Stored | Stage::Counted => {
                *stored = true;
                self.ingest.until_stored.record(wait);
            }
            Stage::Decided(verdict) => {
                self.write_times.count += 1;
                self.write_times.total += now - offered_at;
                let own = self.of(beamline);
                own.until_decided.record(wait);
                own.refused += u64::from(verdict == Verdict::Barred);
                self.open.remove(ticket.0);
                self.ingest.until_decided.record(wait);
            }
            Stage::Failed(refusal) => {
                self.of(beamline).refused += u64::from(refusal == Refusal::Denied);
                self.open.remove(ticket.0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::KeyId;

    use super::*;

    #[test]
    fn beamlines_beyond_the_bound_are_counted_together() {
        let mut metrics = Metrics::default();
        for number in 0..MAX_COUNTED_BEAMLINES as u64 + 10 {
            let (beamline, prefixes) = (number.to_string(), Vec::new());
            let key = KeyId::limited(&beamline, 0, true);
            metrics.on_grant(&Grant { key, beamline, prefixes, expires: None });
            metrics.on_keep(Time::ZERO..Time::ZERO, Ticket(number), 1, key.beamline());
        }
        let kept = Vec::from_iter(metrics.beamlines().iter().map(|it| it.kept_bytes));
        assert_eq!(kept, [&[1; MAX_COUNTED_BEAMLINES][..], &[10]].concat());
    }
}
