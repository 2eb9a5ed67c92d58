//! The server's side of the rule that bytes leave a disk only on positive evidence.
//!
//! This joins the parts that decide who may have a copy deleted: the log that the disks are bound to, the
//! signed retirements, and the count of copies that nothing explains. `docs/internals/evidence.md` lists every
//! path by which a copy is deleted.

use chunkcast_store::Recovered;
use chunkcast_wire::timeouts::UNEXPLAINED_REPORT;
use chunkcast_wire::{Message, NetOut, RetirementVerifier, StreamId, Time};

use super::ServerCore;
use super::catalogue::CatalogueLink;
use super::high_water_mark::HighWaterMark;
use super::log_binding::LogBindings;
use super::purge::Purge;
use super::retirements::Retirements;
use super::scrubber::ScrubReason;

pub struct Custody {
    pub log_bindings: LogBindings,
    pub catalogue: CatalogueLink,
    pub high_water_mark: HighWaterMark,
    pub retirements: Retirements,
    pub purge: Purge,
    unexplained_report: UnexplainedReport,
}

impl Custody {
    pub fn new(disks: &[Option<Recovered>], verifier: RetirementVerifier, seed: u64) -> Custody {
        let log_bindings = LogBindings::new(disks, seed);
        Custody {
            high_water_mark: HighWaterMark::new(disks, log_bindings.founding()),
            retirements: Retirements::new(verifier, log_bindings.swept()),
            log_bindings,
            catalogue: CatalogueLink::default(),
            purge: Purge::default(),
            unexplained_report: UnexplainedReport::default(),
        }
    }
}

/// Telling the log how many unexplained copies the server keeps.
///
/// The count lives in memory, and the log remembers the last one across this server's restarts. So
/// a count of 0 is reported only after a walk that has claimed every copy, or after it was higher,
/// and no walk lowers it before its end.
#[derive(Default)]
struct UnexplainedReport {
    count_is_known: bool,
    send_at: Time,
}

impl ServerCore {
    /// Binds the disks to the log whose map the server has. The map only ever passes from no
    /// founding to one, or from a founding to its successor.
    pub(super) fn follow_founding(&mut self, now: Time) {
        if let Some(founding) = self.attachment.map().founding
            && Some(founding) != self.custody.log_bindings.founding()
            // A new disk waits for a log that has a leader: any peer may have given it the map.
            && (self.custody.log_bindings.founding().is_some() || self.attachment.route().is_some() || self.election.promised == Some(founding))
        {
            tracing::info!(%founding, "binding the disks to the log");
            self.custody.log_bindings.bind(founding);
            self.custody.catalogue = CatalogueLink::default();
            self.custody.retirements.start_over();
            self.custody.purge.start_over();
            self.custody.high_water_mark.start_over();
            self.session_manager.end_session();
            self.begin_report_if_owed();
        }
        if !self.custody.purge.has_outdated_jobs()
            && !self.custody.high_water_mark.holds_up_entries()
        {
            self.custody.log_bindings.poll(now, &mut self.jobs);
        }
    }

    /// Call only with a session. A deletion raises the disk's mark, which before registering could
    /// hide that the disk is an old copy.
    pub(super) fn carry_out_retirements(&mut self, now: Time) {
        let (copies, jobs) = (&mut self.copies, &mut self.jobs);
        self.custody.purge.poll(copies, jobs);
        if self.custody.high_water_mark.holds_up_entries() {
            return;
        }
        self.custody.retirements.poll(
            now,
            &self.custody.log_bindings,
            &self.custody.purge,
            copies,
            jobs,
        );
    }

    /// Call only with a session.
    pub(super) fn send_custody_messages(&mut self, now: Time, route: StreamId, net: &mut NetOut) {
        let unexplained = self.copies.unexplained.max(self.copies.unexplained_before);
        let copies = unexplained + self.custody.retirements.copies_kept();
        // A leader that has lost a report has lost the count that went with it.
        let is_repeated = copies > 0 && self.is_report_due(now);
        let report = &mut self.custody.unexplained_report;
        report.count_is_known |= copies > 0;
        if report.count_is_known && (now >= report.send_at || is_repeated) {
            report.send_at = now + UNEXPLAINED_REPORT;
            net.send(route, Message::Unexplained { copies });
        }
        // The count goes first, or for a moment the log would seem to know every copy here.
        self.send_report_progress(now, route, net);
    }

    pub(super) fn on_walk_finished(&mut self, scrub_reason: ScrubReason) {
        if scrub_reason == ScrubReason::Discard {
            self.custody.retirements.forget_unverified();
        }
        if let ScrubReason::Report { expiries } = scrub_reason {
            self.on_marked_copies_settled(expiries);
        }
        if scrub_reason.claims_every_copy() {
            self.copies.unexplained_before = 0;
            self.custody.unexplained_report =
                UnexplainedReport { count_is_known: true, send_at: Time::ZERO };
        }
    }
}
