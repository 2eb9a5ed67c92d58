//! What the servers' restrictions mean for a recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use chunkcast_client::{Client, Run};
use chunkcast_console::block_on;
use chunkcast_wire::{Location, Quota, Restrictions, Trust};

use super::census::ask_each;

pub struct StandingOrders {
    /// The authority has signed each, so one server's word is enough.
    pub dismissals: Arc<Restrictions>,
    void_quotas: BTreeMap<Run, Quota>,
}

impl StandingOrders {
    /// Only a successor can be a false log. With none, a server that does not answer is passed over.
    pub fn gather(
        client: &Client,
        servers: impl Iterator<Item = Location>,
        trust: &Trust,
        has_successor: bool,
    ) -> Result<StandingOrders> {
        let answers = ask_each(servers, |at| {
            let client = client.clone();
            async move { (at.server, client.standing_orders_at(at).await) }
        });
        let (mut dismissals, mut void_quotas) = (Restrictions::default(), BTreeMap::new());
        for (server, answer) in answers.into_iter().filter(|it| has_successor || it.1.is_ok()) {
            let (signed, quotas) = answer.with_context(|| {
                format!("cannot ask {server} for its revocations; repeat this, or stop it")
            })?;
            for dismissal in signed.into_iter().filter(|it| it.is_by_an_admin(trust.verifier())) {
                dismissals.add(dismissal);
            }
            for (run, quota) in quotas {
                let newest = void_quotas.entry(run).or_insert(quota);
                *newest = quota.max(*newest);
            }
        }
        Ok(StandingOrders { dismissals: dismissals.into(), void_quotas })
    }

    /// The quotas from before new keys that the log lacks. `None` is one that was removed.
    pub fn lost_quotas(&self, client: &Client) -> Result<Vec<(&Run, Option<u64>)>> {
        if self.void_quotas.is_empty() {
            return Ok(Vec::new());
        }
        let logged = block_on(client.quotas(""))?.into_iter().map(|it| (it.run, it.quota));
        let logged = BTreeMap::from_iter(logged);
        let is_lost = |(run, void): &(&Run, &Quota)| {
            logged.get(*run) < Some(void) && logged.get(*run).and_then(|it| it.bytes) != void.bytes
        };
        Ok(self.void_quotas.iter().filter(is_lost).map(|(run, it)| (run, it.bytes)).collect())
    }
}
