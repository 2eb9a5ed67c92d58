//! Keeping the seals and retirements whose signatures new keys have voided.
//!
//! A table would have kept them. With none, an order that most servers have archived has come from the
//! log. It is not signed anew, so it deletes no copy.

use std::collections::BTreeSet;

use anyhow::Result;
use chunkcast_client::{Client, RunStage, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{RecoveryRequest, RecoveryStep, Retirable, Retirement};

use super::{Inherited, MAX_PAGE_RETIREMENTS, spread_of, submit};
use crate::recover::census::Census;
use crate::recover::kept::{self, Kept};

impl Inherited {
    pub fn recall(
        &mut self,
        client: &Client,
        census: &Census,
        outlived: &[ServerId],
    ) -> Result<()> {
        if self.unverified.is_empty() {
            return Ok(());
        }
        // The names of forgotten evictions are free.
        let evictions = self.unverified.iter().filter(|it| it.stage() == RunStage::Evicted);
        let free = BTreeSet::from_iter(evictions.map(Retirable::name));
        let is_free = |name| Retirable::names_covering(name).any(|it| free.contains(it));
        let mut orders =
            spread_of(client, census, outlived, |it| self.unverified.contains(&it.target))?;
        let candidates = self.unverified.iter().filter(|it| match it.stage() {
            RunStage::Sealed => !is_free(it.name()),
            stage => stage == RunStage::Retired,
        });
        let candidates = BTreeSet::from_iter(candidates);
        orders.retain(|it, spread| spread.reaches_most && it.is_valid() && candidates.contains(it));

        // A server carries out a true retirement as soon as it has it. So a copy beside the order shows
        // that its signature was forged.
        let is_signed =
            |it: &Retirement| !it.signature.is_empty() && orders.contains_key(&it.target);
        let signed = spread_of(client, census, outlived, is_signed)?;
        let retired = orders.keys().filter(|it| it.stage().is_freed()).map(Retirable::first_id);
        let servers = census.servers.values().map(|it| it.location);
        for (id, copies) in kept::under(client, servers, retired.collect())? {
            for target in Retirable::names_covering(id.as_str()).filter_map(Retirable::from_name) {
                let refutes =
                    |copy: &Kept| signed.get(&target).is_some_and(|it| it.reaches(copy.server));
                if copies.iter().any(refutes) {
                    orders.remove(&target);
                }
            }
        }
        for page in Vec::from_iter(orders.into_keys()).chunks(MAX_PAGE_RETIREMENTS) {
            let step = RecoveryStep::RecallOrders(page.into());
            block_on(client.recovery(None, RecoveryRequest::Step(step)))?;
            // The log asks for no signature on those that it has now.
            submit(client, page.iter().cloned().map(Retirement::unsigned).collect(), self)?;
        }
        Ok(())
    }
}
