//! Remembering where each server's stores lie. A machine that boots without its disks may have nothing
//! left that says so, and the chunks that it then took would be hidden by the mounts.

use chunkcast_wire::{Admission, MAX_DISKS, Registration, Site};

use super::Ledger;

impl Ledger {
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
        for ((disk, site), state) in (0..).zip(&sites).zip(&request.disks) {
            // A store that was moved has the newest session. One beneath a mount point has not.
            let was_in_use = state.is_some_and(|it| newest > 0 && it.mark.session >= newest);
            if let Some(site) = site.filter(|it| !it.is_vouched_for && !was_in_use)
                && let Some(&earlier) = known.iter().flatten().find(|it| site.lacks_mount_of(it))
            {
                return Admission::NotMounted { disk, earlier };
            }
        }
        let admission = self.register(request);
        if matches!(admission, Admission::Welcome { .. }) {
            // A disk that is away keeps its site.
            let latest =
                |(disk, site): (usize, &Option<Site>)| site.or(*known.get(disk).unwrap_or(&None));
            self.sites.insert(server, sites.iter().enumerate().map(latest).collect());
        }
        admission
    }
}
