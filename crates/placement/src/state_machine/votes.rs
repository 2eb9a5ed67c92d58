//! Ending the votes of draining servers while they still run.
//!
//! The change needs most of the electors before it and after it. If it waited until the servers were
//! stopped, a change of half the hardware would leave too few.

use chunkcast_wire::{Listing, REPLICAS, ServerId, Version};

use super::StateMachine;
use crate::Records;

impl StateMachine {
    /// The next server whose vote the leader should end.
    pub(super) fn server_to_relieve(&self) -> Option<ServerId> {
        let draining = self.catalogue.roster().electors().filter(|it| it.draining);
        // The silent go first, since a majority is easier without them.
        let next = draining.map(|it| it.location.server).min_by_key(|&it| self.is_in_touch(it))?;
        self.listing_that_relieves(next).map(|_| next)
    }

    pub(super) fn relieve(&mut self, server: ServerId, records: &mut impl Records) {
        if let Some(listing) = self.listing_that_relieves(server) {
            self.append(listing.into(), records);
        }
    }

    /// An entry that cannot become firm holds up all later ones, so most of the other electors must be at work.
    fn listing_that_relieves(&self, server: ServerId) -> Option<Listing> {
        let catalogue = &self.catalogue;
        let old = catalogue.roster().get(server).filter(|it| it.draining && it.is_elector())?;
        let others = || catalogue.roster().electors().filter(|it| it.location.server != server);
        let is_at_work = |it: &&Listing| {
            self.is_in_touch(it.location.server) && catalogue.has_members(it, self.counter_base())
        };
        (self.firm_version() >= Some(Version::SECOND)
            && self.takes_entries()
            && catalogue.has_one_electorate()
            && others().count() >= REPLICAS
            && 2 * others().filter(is_at_work).count() > others().count())
        .then(|| Listing { is_relieved: true, ..old.clone() })
    }

    pub(crate) fn restore_reliefs(&mut self, reliefs: Vec<bool>) {
        self.catalogue.restore_reliefs(reliefs);
    }

    fn is_in_touch(&self, server: ServerId) -> bool {
        self.session(server).1 && self.silence(server).is_zero()
    }

    /// The first catalogue has no electorate before it, so there the draining servers never had a vote.
    pub(super) fn relieve_at_first(&self, listings: &mut [Listing]) {
        let others = listings.iter().filter(|it| it.is_elector() && !it.draining);
        if self.runs_version_2() && others.count() >= REPLICAS {
            listings.iter_mut().for_each(|it| it.is_relieved = it.draining);
        }
    }
}
