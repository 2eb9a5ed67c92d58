//! The server's part in `chunkcast recover`: changing to a successor log, and reporting to it.
//!
//! A successor knows only what a surviving voter's table had, or nothing. So once its disks name
//! the successor, the server verifies and claims every copy, in a way that lets one claim make a
//! record. The copies that are marked committed come first. The others are claimed all along, but
//! the log leaves them pending until no marked rival can appear.

use std::collections::BTreeMap;

use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::timeouts::REPEAT_RECOVERY_PROGRESS;
use chunkcast_wire::{
    ChunkId, ClusterMap, DescribedDisk, Drains, Founding, Location, MAX_PAGE_COPIES, MAX_STRANGERS,
    MapUpdate, Member, Message, NetOut, Record, RecoveryReply, RecoveryRequest, Refusal, Reply,
    Run, ServerId, ServerSites, StreamId, Time,
};

use super::jobs::Purpose;
use super::run_search::RunSearch;
use super::scrubber::ScrubReason;
use super::{ServerCore, ServerEffect};

const MAX_OPEN_ADMIN_READS: usize = 16;
/// Further demands for receipts are dropped. The leader repeats them.
const MAX_OPEN_PROOFS: usize = 256;

#[derive(Default)]
pub struct Reporting {
    /// Whether a walk has settled every marked copy with the present log.
    marked_are_settled: bool,
    send_at: Time,
    open_admin_reads: usize,
    open_proofs: usize,
    has_refused_a_successor: bool,
    pub run_search: RunSearch,
    /// Every server that the cluster file or a map has named. A successor may lack some of them, if
    /// nobody who knew of them answered `recover`.
    known: BTreeMap<ServerId, Location>,
    /// The newest that any voter has given. They are saved with the map.
    sites: BTreeMap<ServerId, ServerSites>,
    /// The successor that has last shown these mounts for each server.
    confirmed_by: BTreeMap<ServerId, Founding>,
    drains: Drains,
    former_drains: Drains,
    /// For the shell.
    pub effect: Option<ServerEffect>,
}

impl Reporting {
    pub fn remember<'a>(&mut self, members: impl Iterator<Item = &'a Member>) {
        self.known.extend(members.map(|member| (member.location.server, member.location)));
    }

    pub fn follow_drains(&mut self, map: &ClusterMap) {
        if (self.drains.log, self.drains.map_version) == (map.founding, map.version) {
            return;
        }
        let servers = map.members.values().filter(|it| it.draining).map(|it| it.location.server);
        let drains =
            Drains { log: map.founding, map_version: map.version, servers: servers.collect() };
        let earlier = std::mem::replace(&mut self.drains, drains);
        if earlier.log != map.founding {
            self.former_drains = earlier;
        }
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
    /// The sender is an admin. Returns the reply, unless it comes later.
    pub(super) fn on_recovery_request(
        &mut self,
        now: Time,
        (stream, number): (StreamId, u64),
        request: RecoveryRequest,
        net: &mut NetOut,
    ) -> Option<Reply> {
        Some(match request {
            // It could neither record a change of log nor claim anything.
            _ if self.disks.is_broken() => Reply::Refused(Refusal::Unavailable),
            RecoveryRequest::Describe => {
                let founding = self.custody.log_bindings.founding();
                let mut map = MapUpdate { founding, ..self.attachment.map().whole() };
                map.members.extend(self.strangers().map(Member::unregistered));
                let describe = |number| DescribedDisk {
                    number,
                    site: self.config.sites.get(usize::from(number)).copied().flatten(),
                    is_empty: self.session_manager.mark(number).session == 0,
                    has_served_a_successor: Founding::is_of_a_successor(
                        self.session_manager.mark(number).session,
                    ),
                };
                Reply::Recovery(RecoveryReply::Server {
                    map: Box::new(map),
                    disks: self.custody.log_bindings.disks().into_iter().map(describe).collect(),
                    known_sites: self.reporting.sites(),
                    former_drains: self.reporting.former_drains.clone(),
                })
            }
            RecoveryRequest::Succeed { map, from_table } => self.succeed(now, map, from_table, net),
            RecoveryRequest::ReadCatalogue { .. } | RecoveryRequest::ListCopies { .. }
                if self.reporting.open_admin_reads >= MAX_OPEN_ADMIN_READS =>
            {
                Reply::Refused(Refusal::Busy)
            }
            RecoveryRequest::ReadCatalogue { disk, offset } => {
                self.reporting.open_admin_reads += 1;
                let purpose = Purpose::Admin { stream, number };
                self.jobs.submit_to(Some(disk), Job::ReadCatalogue { offset }, purpose);
                return None;
            }
            RecoveryRequest::ListCopies { after } => {
                self.reporting.open_admin_reads += 1;
                let job = Job::List { after: Some(after), limit: MAX_PAGE_COPIES };
                self.jobs.submit(job, Purpose::Admin { stream, number });
                return None;
            }
            RecoveryRequest::Step(_)
            | RecoveryRequest::Certify(_)
            | RecoveryRequest::ExcuseVoters(_) => Reply::Refused(Refusal::Denied),
        })
    }

    fn succeed(
        &mut self,
        now: Time,
        update: MapUpdate,
        from_table: bool,
        net: &mut NetOut,
    ) -> Reply {
        let successor = update.founding.filter(|founding| founding.recoveries > 0);
        if successor.is_none() || !self.attachment.may_follow(&update) {
            return Reply::Refused(Refusal::Unavailable);
        }
        // Only the request that brings the news founds the log, so that a repeat never does again.
        if self.attachment.map().founding != successor {
            self.attachment.offer_map(now, update, net);
            let map = self.attachment.map();
            if map.founding == successor
                && matches!(map.seats[..], [seat] if seat.server == self.config.location.server)
            {
                let effect = ServerEffect::FoundSuccessor { map: map.clone(), from_table };
                self.reporting.effect = Some(effect);
            }
        }
        match self.custody.log_bindings.founding() == successor
            && self.custody.log_bindings.is_bound()
        {
            true => Reply::Done,
            false => Reply::Refused(Refusal::Busy),
        }
    }

    /// From another server. Only a successor's map is news that cannot wait to be asked for.
    pub(super) fn on_announced(
        &mut self,
        now: Time,
        from: ServerId,
        update: MapUpdate,
        net: &mut NetOut,
    ) {
        let map = self.attachment.map();
        let foundings = update.founding.zip(map.founding);
        let [announced_seat, own_seat] =
            [&update.seats, &map.seats].map(|seats| seats.iter().map(|seat| seat.id).max());
        if foundings.is_some_and(|(announced, own)| announced == own) && announced_seat > own_seat {
            self.attachment.on_announced(now, from, update, net);
        } else if foundings.is_some_and(|(announced, own)| announced.succeeds(own)) {
            let announced = update.founding;
            self.attachment.on_announced(now, from, update, net);
            if self.attachment.map().founding != announced
                && !std::mem::replace(&mut self.reporting.has_refused_a_successor, true)
            {
                tracing::error!(
                    "{from} has a newer log that no present admin has signed for, so this server \
                     does not join; if that is the cluster's log, run `chunkcast recover`"
                );
            }
        }
    }

    pub(super) fn on_read_for_admin(
        &mut self,
        (stream, number): (StreamId, u64),
        result: Result<Done, Failure>,
        net: &mut NetOut,
    ) {
        self.reporting.open_admin_reads -= 1;
        let reply = match result {
            Ok(Done::CataloguePage(page)) => Reply::Recovery(RecoveryReply::Catalogue(page)),
            Ok(Done::Listed(page)) => Reply::Recovery(RecoveryReply::Copies(
                page.into_iter().map(|copy| (copy.chunk, copy.noted)).collect(),
            )),
            _ => Reply::Refused(Refusal::Unavailable),
        };
        net.send(stream, Message::Reply { number, reply });
    }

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
            self.reporting.marked_are_settled = false;
            self.healing.scrubber.abandon_walk();
            self.copies.begin_report(&mut self.jobs);
        }
    }

    pub(super) fn owes_marked_copies(&self) -> bool {
        self.custody.log_bindings.owes_report() && !self.reporting.marked_are_settled
    }

    /// The walk that the log is waiting for, if any.
    pub(super) fn report_scrub_reason(&self) -> Option<ScrubReason> {
        let is_due = self.owes_marked_copies() && self.is_listed();
        self.session_manager
            .expiries()
            .filter(|_| is_due)
            .map(|expiries| ScrubReason::Report { expiries })
    }

    pub(super) fn on_marked_copies_settled(&mut self) {
        self.reporting.marked_are_settled = true;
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

    /// The servers that the successor has yet to be told of.
    pub(super) fn strangers(&self) -> impl Iterator<Item = Location> {
        let (members, owes) =
            (&self.attachment.map().members, self.custody.log_bindings.owes_report());
        let known = self.reporting.known.values().take_while(move |_| owes);
        known.filter(|at| !members.contains_key(&at.server)).copied()
    }

    pub(super) fn is_report_due(&self, now: Time) -> bool {
        let Reporting { marked_are_settled, send_at, .. } = self.reporting;
        self.custody.log_bindings.owes_report() && marked_are_settled && now >= send_at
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
            let strangers = self.strangers().take(MAX_STRANGERS).collect();
            let sites = self.unconfirmed_sites();
            net.send(route, Message::LacksRuns { session, runs, strangers, sites });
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
            let strangers = self.strangers().take(MAX_STRANGERS).collect();
            let sites = self.unconfirmed_sites();
            net.send(route, Message::Reported { session, complete, strangers, sites });
        }
    }

    pub(super) fn on_report_taken(&mut self) {
        if self.custody.log_bindings.owes_report() && self.reporting.marked_are_settled {
            tracing::info!("every copy is reported to the successor log");
            self.custody.log_bindings.set_reported();
            self.copies.end_report();
        }
    }
}
