//! An admin's standing orders, which every server keeps.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{QuotaUse, Reply, Request, Restriction, ServerId, SignedRestriction};

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// The quotas that bound any ID with this prefix. One that was removed has no `bytes`.
    pub async fn quotas(&self, prefix: &str) -> Result<Vec<QuotaUse>, Error> {
        let Some(own) = self.own_prefixes(prefix) else { return self.ask_quotas(prefix).await };
        let mut all = BTreeMap::new();
        for run in own {
            all.extend(
                self.ask_quotas(run.prefix()).await?.into_iter().map(|it| (it.run.clone(), it)),
            );
        }
        Ok(all.into_values().collect())
    }

    async fn ask_quotas(&self, prefix: &str) -> Result<Vec<QuotaUse>, Error> {
        match self.reply_to(Call::AskVoter(Request::Quotas { prefix: prefix.into() })).await? {
            Reply::Quotas(quotas) => Ok(quotas),
            _ => Err(Error::Unavailable),
        }
    }

    /// Gives one server a restriction, and returns once that is on its disk. The server passes it on to
    /// its voter, and so to all others. Needs an admin's key.
    pub async fn restrict(&self, server: ServerId, restriction: Restriction) -> Result<(), Error> {
        self.pass_on(server, restriction.signed_by(self.credential())).await
    }

    /// The same for one that the authority has signed.
    pub async fn pass_on(&self, server: ServerId, signed: SignedRestriction) -> Result<(), Error> {
        // Its secret must not reach the key that it withdraws, at whatever address that answers.
        self.shun([&signed.restriction]);
        let request = Request::Restrict(Box::new(signed));
        self.reply_to(Call::AskServer(server, request)).await.map(drop)
    }

    /// From now on this client speaks to no server whose key the authority has withdrawn in one of these.
    /// Returns whether any such key was news.
    pub fn shun<'a>(&self, restrictions: impl IntoIterator<Item = &'a Restriction>) -> bool {
        let own = self.credential();
        let (known, verifier) = (own.shunned(), own.verifier());
        let mut withdrawals =
            BTreeSet::from_iter(restrictions.into_iter().filter_map(|it| match it {
                Restriction::Withdrawal(withdrawal, _) => Some(withdrawal.clone()),
                _ => None,
            }));
        withdrawals.retain(|it| it.is_by_the_authority(&verifier));
        own.shun(withdrawals);
        own.shunned() != known
    }

    /// The restrictions that one server has. Needs an admin's key.
    pub async fn restrictions(&self, server: ServerId) -> Result<Vec<Restriction>, Error> {
        match self.reply_to(Call::AskServer(server, Request::Restrictions)).await? {
            Reply::Restrictions(all) => Ok(all),
            _ => Err(Error::Unavailable),
        }
    }
}
