//! Founding the successor of an election that is won, and giving it its inheritance.

use std::collections::BTreeSet;

use chunkcast_wire::{
    ClusterMap, Doubting, MAX_PAGE_SITES, MAX_UNSETTLED_SCOPES, RecoveryRequest, RecoveryStep,
    Reply, Retirable, ServerId,
};

use super::asking::each;
use super::census::Census;
use super::election::Elected;
use super::log::Log;
use super::{Command, Failure};

impl Command {
    /// Returns once the successor has its own first entry, with the orders that were left out.
    pub(super) async fn found(
        &self,
        census: &Census,
        Elected { epoch, ballot, promises }: Elected,
        founder: ServerId,
        from_table: bool,
    ) -> Result<(Log, Vec<Retirable>), Failure> {
        self.asking.note(match from_table {
            true => {
                format!("The new log starts from the table of the surviving voter on {founder}.")
            }
            false => format!("The new log starts empty on {founder}, since no voter survives."),
        });
        let map = ClusterMap { members: ballot.members(census), ..census.seed.clone() };
        let mut map = map.for_successor(epoch, founder);
        map.voter_certificates.push(self.means.signer.voter_certificate(epoch, founder));
        let folders = promises.values().map(|it| &it.stopped);
        let unsettled = folders.flat_map(|it| it.unsettled.iter().take(MAX_UNSETTLED_SCOPES));
        let unsettled = BTreeSet::from_iter(unsettled.cloned()).into_iter().collect();
        let doubting = Box::new(Doubting { run_depth: self.plan.run_depth, unsettled });
        let succeed = |from_table| RecoveryRequest::Succeed {
            map: map.whole(),
            from_table,
            doubting: doubting.clone(),
        };
        // The founder goes first. If it fails, the other surviving voters still have their tables.
        let at = census.servers[&founder].location;
        if self.asking.insist(at, &succeed(from_table)).await != Ok(Reply::Done) {
            return Err(Failure::FounderFailed(founder));
        }
        let mut log = Log::await_founder(&self.asking, epoch, at).await?;

        let giving_up = (!ballot.is_majority()).then(|| self.giving_up(&ballot, epoch));
        // These can hide no chunk, so nobody need name them.
        let struck_off = ballot.roster.listings().filter(|it| it.is_struck_off());
        let struck_off = struck_off.map(|it| it.location.server);
        let struck_off = Vec::from_iter(struck_off.filter(|it| !promises.contains_key(it)));
        let (catalogue, unverified) = ballot.best.vouched_for(&census.trust);
        for page in catalogue.into_pages() {
            log.take(RecoveryStep::Inherit(page)).await?;
        }
        if let Some(request) = giving_up {
            log.ask(request).await?;
        }
        for page in census.sites.chunks(MAX_PAGE_SITES) {
            log.take(RecoveryStep::RecallSites(page.into())).await?;
        }
        let follow = succeed(false);
        let switches = promises.keys().map(async |&server| {
            // A founder that has since lost power may have forgotten the map, and would found the log anew.
            let at = census.servers[&server].location;
            (server == founder || self.asking.insist(at, &follow).await == Ok(Reply::Done))
                .then_some(server)
        });
        let heard = each(switches).await.into_iter().flatten().collect();
        log.take(RecoveryStep::Adopt { heard }).await?;
        log.take_in_steps(&struck_off, RecoveryStep::DeclareLost).await?;
        Ok((log, unverified))
    }
}
