//! Reporting the server's copies to a successor log.
//!
//! A successor knows only what a surviving voter's table had, or nothing. So once its disks name
//! the successor, the server verifies and claims every copy, in a way that lets one claim make a
//! record. The copies that are marked committed come first. The others are claimed all along, but
//! the log leaves them pending until no marked rival can appear.

use std::collections::BTreeMap;

use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::timeouts::REPEAT_RECOVERY_PROGRESS;
use chunkcast_wire::{
    ChunkId, Founding, Message, NetOut, Record, Run, ServerId, ServerSites, Session, StreamId, Time,
};

use super::ServerCore;
use super::jobs::Purpose;
use super::run_search::RunSearch;
use super::scrubber::ScrubReason;

/// Further demands for receipts are dropped. The leader repeats them.
const MAX_OPEN_PROOFS: usize = 256;

#[derive(Default)]
pub struct Reporting {
    /// The count of session expiries at the start of the last walk that has settled every marked copy with
    /// the present log, and the least that the log takes.
    settled_after: Option<u32>,
    owed_after: u32,
    send_at: Time,
    open_proofs: usize,
    pub run_search: RunSearch,
    /// The newest that any voter has given. They are saved with the map.
    sites: BTreeMap<ServerId, ServerSites>,
    /// The successor that has last shown these mounts for each server.
    confirmed_by: BTreeMap<ServerId, Founding>,
}

impl Reporting {
    fn marked_are_settled(&self) -> bool {
        self.settled_after >= Some(self.owed_after)
    }

    /// Returns whether any store lies elsewhere now. Sessions rise across recoveries too.
    pub fn remember_sites(&mut self, page: Vec<ServerSites>) -> bool {
        let mut has_news = false;
        for sites in page {
            let known = self.sites.get(&sites.server);
            if known.is_none_or(|it| it.session < sites.session) {
                has_news |= known.is_none_or(|it| it.by_disk != sites.by_disk);
                self.sites.insert(sites.server, sites);
            }
        }
        has_news
    }

    pub fn sites(&self) -> Vec<ServerSites> {
        self.sites.values().cloned().collect()
    }
}

impl ServerCore {
    pub(super) fn look_up_receipts(&mut self, ids: Vec<ChunkId>) {
        for id in ids.into_iter().take(MAX_OPEN_PROOFS - self.reporting.open_proofs) {
            self.reporting.open_proofs += 1;
            self.jobs.submit(Job::Lookup(id), Purpose::Proof);
        }
    }

    pub(super) fn on_receipt_found(&mut self, result: Result<Done, Failure>, net: &mut NetOut) {
        self.reporting.open_proofs -= 1;
        if let Ok(Done::Found(Some(Record { chunk, receipt: Some(receipt), .. }))) = result
            && let Some(route) = self.attachment.route()
        {
            net.send(route, Message::Proof(chunk, *receipt));
        }
    }

    /// Call when the server starts or changes to a log, before it claims anything there.
    pub(super) fn begin_report_if_owed(&mut self) {
        if self.custody.log_bindings.owes_report() {
            (self.reporting.settled_after, self.reporting.owed_after) = (None, 0);
            self.healing.scrubber.abandon_walk();
            self.copies.begin_report(&mut self.jobs);
        }
    }

    pub(super) fn owes_marked_copies(&self) -> bool {
        self.custody.log_bindings.owes_report() && !self.reporting.marked_are_settled()
    }

    /// The walk that the log is waiting for, if any.
    pub(super) fn report_scrub_reason(&self) -> Option<ScrubReason> {
        let is_due = self.owes_marked_copies() && self.is_listed();
        self.session_manager
            .expiries()
            .filter(|_| is_due)
            .map(|expiries| ScrubReason::Report { expiries })
    }

    pub(super) fn on_marked_copies_settled(&mut self, expiries: u32) {
        self.reporting.settled_after = Some(expiries);
    }

    /// If the server has reported before, the log knows its unmarked copies, so only the walk is repeated.
    pub(super) fn on_report_owed(&mut self, session: Session) {
        if self.session_manager.session() == Some(session)
            && let Some(expiries) = self.session_manager.expiries()
        {
            self.reporting.owed_after = expiries;
            self.custody.log_bindings.set_reported(false);
        }
    }

    /// Until its report is taken, the server keeps an earlier log's site that the successor's lacks
    /// the mount of. Nobody else may remember it.
    pub(super) fn on_sites(&mut self, mut page: Vec<ServerSites>) {
        if let Some(founding) = self.attachment.map().founding
            && (self.custody.log_bindings.owes_report()
                || self.custody.log_bindings.founding() != Some(founding))
        {
            let Reporting { sites, confirmed_by, .. } = &mut self.reporting;
            page.retain(|new| {
                let Some(own) = sites.get(&new.server) else { return true };
                let is_disputed = own.session <= founding.counter_base()
                    && new.by_disk.iter().flatten().any(|site| own.dispute(site));
                if is_disputed && new.session > 0 {
                    tracing::error!(
                        "{} seems to run without a disk that it had mounted, so the new log stays \
                         shut; run `chunkcast recover` again, which says what to do",
                        new.server
                    );
                }
                match own.by_disk == new.by_disk {
                    true => confirmed_by.insert(new.server, founding),
                    false => confirmed_by.remove(&new.server),
                };
                !is_disputed
            });
        }
        if self.reporting.remember_sites(page) {
            self.map_saver.on_sites_changed();
        }
    }

    fn unconfirmed_sites(&self) -> Vec<ServerSites> {
        let Reporting { sites, confirmed_by, .. } = &self.reporting;
        let Some(founding) = self.custody.log_bindings.founding() else { return Vec::new() };
        let earlier = sites.values().filter(|it| it.session <= founding.counter_base());
        earlier.filter(|it| confirmed_by.get(&it.server) != Some(&founding)).cloned().collect()
    }

    pub(super) fn is_report_due(&self, now: Time) -> bool {
        self.custody.log_bindings.owes_report()
            && self.reporting.marked_are_settled()
            && now >= self.reporting.send_at
    }

    pub(super) fn search_runs(&mut self, runs: Vec<Run>) {
        if self.custody.log_bindings.owes_report() && self.is_listed() {
            self.reporting.run_search.begin(
                self.session_manager.session(),
                self.custody.log_bindings.disks(),
                runs,
                &mut self.jobs,
            );
        }
    }

    pub(super) fn send_report_progress(&mut self, now: Time, route: StreamId, net: &mut NetOut) {
        if let Some(session) = self.session_manager.session()
            && let Some(runs) = self.reporting.run_search.take_lacked(session)
        {
            let sites = self.unconfirmed_sites();
            net.send(route, Message::LacksRuns { session, runs, sites });
        }
        if let Some(session) = self.session_manager.session()
            && self.is_report_due(now)
        {
            self.reporting.send_at = now + REPEAT_RECOVERY_PROGRESS;
            // The log must know of every rival before it adopts an unmarked copy.
            if self.copies.has_uncounted_inherited() {
                return;
            }
            let complete = !self.copies.has_unsettled_inherited();
            let sites = self.unconfirmed_sites();
            net.send(route, Message::Reported { session, complete, sites });
        }
    }

    pub(super) fn on_report_taken(&mut self) {
        if self.custody.log_bindings.owes_report() && self.reporting.marked_are_settled() {
            tracing::info!("every copy is reported to the successor log");
            self.custody.log_bindings.set_reported(true);
            self.copies.end_report();
        }
    }
}
