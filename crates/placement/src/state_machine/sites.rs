//! Remembering where each server's stores lie. A machine that boots without its disks may have nothing
//! left that says so, and the chunks that it then took would be hidden by the mounts.

use chunkcast_wire::{
    Admission, DiskNumber, MAX_DISKS, RecoveryStage, Registration, ServerId, ServerSites, Site,
};

use super::StateMachine;
use super::catalogue::CatalogueCommand;
use super::opening::{Edition, Opening};

impl StateMachine {
    /// Where each server's stores last lay, by disk.
    pub fn sites(&self) -> impl Iterator<Item = (ServerId, &[Option<Site>])> {
        self.sites.iter().map(|(&server, sites)| (server, &sites[..]))
    }

    /// The sites that a successor has for this server after hearing of these, if that changes them.
    /// Either its table or the servers may be out of date, so the site with the mount counts.
    pub(super) fn sites_with(&self, recalled: &ServerSites) -> Option<Vec<Option<Site>>> {
        let known = self.sites.get(&recalled.server).map_or(&[][..], Vec::as_slice);
        let mut sites = known.to_vec();
        sites.resize(known.len().max(recalled.by_disk.len().min(MAX_DISKS)), None);
        for (site, recalled) in sites.iter_mut().zip(&recalled.by_disk) {
            if recalled.is_some_and(|recalled| site.is_none_or(|it| it.lacks_mount_of(&recalled))) {
                *site = *recalled;
            }
        }
        Some(sites).filter(|it| it != known && self.session(recalled.server).0 == 0)
    }

    /// Whether this successor, which still needs reports, has taken a store that lacks a mount which a server recalls, and
    /// whose disk is not declared lost.
    pub fn has_admitted_without(&self, recalled: &ServerSites) -> bool {
        let server = recalled.server;
        let Some(opening) = self.opening_that_awaits(server) else { return false };
        let mut sites = (0..).zip(self.sites.get(&server).into_iter().flatten());
        self.session(server).0 > 0
            && sites.any(|(disk, site)| {
                site.is_some_and(|it| recalled.dispute(&it))
                    && !opening.lost_disks.contains(&(server, disk))
            })
    }

    /// Whether it may yet do so, since that server has not registered and `recover` did not know.
    pub fn may_admit_without(&self, recalled: &ServerSites) -> bool {
        self.opening_that_awaits(recalled.server).is_some() && self.sites_with(recalled).is_some()
    }

    /// A lost server or disk holds up no report. But what a witness recalls of its mounts is forgotten once
    /// that has reported, so the log must take this command first.
    pub fn distrust_for(&self, recalled: &ServerSites) -> Option<CatalogueCommand> {
        let server = recalled.server;
        let known = self.sites.get(&server).map_or(&[][..], Vec::as_slice);
        let disk = match self.sites_with(recalled) {
            Some(new) => (0..new.len()).find(|&it| known.get(it).copied().flatten() != new[it]),
            None => known.iter().position(|site| site.is_some_and(|it| recalled.dispute(&it))),
        };
        let disk = DiskNumber::try_from(disk?).ok()?;
        (self.frees_no_name()
            && !self.has_heard_every_disk()
            && self.listing_that_distrusts(server, disk).is_some())
        .then_some(CatalogueCommand::Distrust(server, disk))
    }

    fn opening_that_awaits(&self, server: ServerId) -> Option<&Opening> {
        // Doubt must not end on the word of a folder beneath a mount point.
        let is_shut = self.recovery_stage() != RecoveryStage::Complete
            || self.frees_no_name() && !self.has_heard_every_disk();
        let is_awaited = is_shut && self.map().members.contains_key(&server);
        self.opening.as_ref().filter(|it| is_awaited && !it.lost.contains(&server))
    }

    pub(super) fn register_at(
        &mut self,
        request: Registration,
        sites: &[Option<Site>],
    ) -> Admission {
        let server = request.location.server;
        // A disk that has failed takes no chunks, wherever it lies.
        let working = sites.iter().zip(&request.disks).map(|(site, state)| state.and(*site));
        let sites = Vec::from_iter(working.take(MAX_DISKS));
        let known = self.sites.get(&server).cloned().unwrap_or_default();
        let newest = self.session(server).0;
        let mut was_hidden = false;
        for ((disk, site), state) in (0..).zip(&sites).zip(&request.disks) {
            // A store that was moved has the newest session. One beneath a mount point has not.
            let was_in_use = state.is_some_and(|it| newest > 0 && it.mark.session >= newest);
            if let Some(site) = site.filter(|it| !it.is_vouched_for && !was_in_use)
                && let Some(&earlier) = known.iter().flatten().find(|it| site.lacks_mount_of(it))
            {
                return Admission::NotMounted { disk, earlier };
            }
            was_hidden |= site.zip(*state).is_some_and(|(site, state)| {
                (1..=self.counter_base()).contains(&state.mark.session)
                    && known.iter().flatten().any(|bare| bare.lacks_mount_of(&site))
            });
        }
        let admission = self.register(request);
        if matches!(admission, Admission::Welcome { .. }) {
            // A disk that is away keeps its site.
            let latest =
                |(disk, site): (usize, &Option<Site>)| site.or(*known.get(disk).unwrap_or(&None));
            let mut latest = Vec::from_iter(sites.iter().enumerate().map(latest));
            if self.edition >= Edition::WithholdsDoubts && self.lacks_a_disk(server) {
                latest.extend(known.iter().skip(sites.len()));
            }
            self.sites.insert(server, latest);
            // What was reported from the folder beneath it does not count for this disk.
            if was_hidden && self.opening_that_awaits(server).is_some() {
                self.demand_report(server);
            }
        }
        admission
    }
}
