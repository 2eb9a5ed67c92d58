//! What changes in a process's keys when a server's key is [withdrawn](Withdrawal): whom it refuses
//! on streams, and the secret of its datagrams.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use chunkcast_wire::{KeyFingerprint, KeyId, KeySecret, Rekeying, Restrictions, Role, Withdrawal};

use super::{Credential, Secret};
use crate::random::random;

/// A value that all threads of a process share, and that seldom changes.
#[derive(Debug, Default)]
pub(crate) struct Shared<T> {
    changes: AtomicU64,
    value: Mutex<T>,
}

impl<T> Shared<T> {
    fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the value has changed since the last call with this count.
    fn has_changed(&self, seen: &mut u64) -> bool {
        let changes = self.changes.load(SeqCst);
        std::mem::replace(seen, changes) != changes
    }
}

/// A client's own datagram key, or a server's master secret.
#[derive(Clone, Debug)]
pub(crate) struct DatagramKeys {
    /// A server has none.
    pub own: Option<KeyId>,
    issued: Secret,
    present: Arc<Shared<Secret>>,
    /// The withdrawals that a client knew of when its key last changed.
    renewed_under: Arc<Mutex<BTreeSet<Withdrawal>>>,
    seen: u64,
}

impl DatagramKeys {
    pub fn master(secret: Secret) -> DatagramKeys {
        let present = Arc::new(Shared { changes: 0.into(), value: secret.clone().into() });
        DatagramKeys { own: None, issued: secret, present, renewed_under: Arc::default(), seen: 0 }
    }

    pub fn client(id: KeyId, secret: Secret) -> DatagramKeys {
        DatagramKeys { own: Some(id), ..DatagramKeys::master(secret) }
    }

    pub fn client_key(&self, id: KeyId) -> Option<Secret> {
        let present = self.present.lock().clone();
        self.own.map_or_else(
            || Some(present.client_key(id)),
            |own| (own == id).then(|| present.clone()),
        )
    }

    /// Whether all that was derived from these keys before this call is outdated.
    pub fn take_renewal(&mut self) -> bool {
        self.present.has_changed(&mut self.seen)
    }

    fn renew(&self, secret: Secret) {
        let mut present = self.present.lock();
        if std::mem::replace(&mut *present, secret.clone()).0 != secret.0 {
            self.present.changes.fetch_add(1, SeqCst);
        }
    }

    /// It takes the secret of every withdrawal, so two that were made at once shut out both keys.
    fn master_under(&self, restrictions: &Restrictions) -> Secret {
        let secrets = restrictions.withdrawals().values();
        secrets.fold(self.issued.clone(), |master, it| master.derive("chunkcast 1 renewal", &it.0))
    }
}

fn proof(issued: &Secret, holder: KeyFingerprint) -> KeySecret {
    KeySecret(issued.derive("chunkcast 1 key claim", &holder.0.to_be_bytes()).0)
}

impl Credential {
    /// For a server, before any of its threads can pass on these restrictions.
    pub fn heed(&self, restrictions: &Restrictions) {
        self.shun(restrictions.withdrawals().keys().cloned());
        self.datagrams.renew(self.datagrams.master_under(restrictions));
    }

    /// From now on, no stream of this process carries a byte to or from these keys.
    pub fn shun(&self, withdrawals: impl IntoIterator<Item = Withdrawal>) {
        self.withdrawals.lock().extend(withdrawals);
        self.withdrawals.changes.fetch_add(1, SeqCst);
    }

    /// The servers' keys that this process knows to be withdrawn.
    pub fn shunned(&self) -> BTreeSet<KeyFingerprint> {
        self.withdrawals.lock().iter().flat_map(|it| &it.keys).copied().collect()
    }

    /// It looks only if something was withdrawn since the last call with `seen`, which starts at 0.
    pub(crate) fn has_come_to_shun(&self, key: KeyFingerprint, seen: &mut u64) -> bool {
        self.withdrawals.has_changed(seen) && withdraws(&self.withdrawals.lock(), key)
    }

    /// What a client says first on each stream.
    pub(crate) fn key_claim(&self) -> Option<Rekeying> {
        let proof = proof(&self.datagrams.issued, self.fingerprint);
        Some(Rekeying::Claim { key: self.datagrams.own?, proof })
    }

    /// A server's answer to the claim of a client with this role and certificate, if it is due one.
    pub fn answer_claim(
        &self,
        restrictions: &Restrictions,
        (role, holder): (Role, KeyFingerprint),
        claim: &Rekeying,
    ) -> Option<Rekeying> {
        let (withdrawals, Rekeying::Claim { key, proof: given }) =
            (restrictions.withdrawals(), claim)
        else {
            return None;
        };
        // A thief of the master secret can prove any key, so the certificate bounds the claim.
        let fits = match holder.is_limited() {
            true => holder == (*key).into(),
            false => !key.is_limited() && key.may_write() == role.may_write(),
        };
        if withdrawals.is_empty() || !fits || restrictions.revokes_key(*key) {
            return None;
        }
        let expected = proof(&self.datagrams.issued.client_key(*key), holder);
        verify_slices_are_equal(&expected.0, &given.0).ok()?;
        let renewed = self.datagrams.master_under(restrictions).client_key(*key);
        Some(Rekeying::Renewed(withdrawals.keys().cloned().collect(), KeySecret(renewed.0)))
    }

    /// A client takes a key only from a server that knows of every withdrawal that it knows of, and is
    /// named in none. So a thief cannot turn it back.
    ///
    /// A key that lacks one may be known to a thief, even if the same servers' keys were withdrawn again. So if
    /// both its own and the server's do, it takes one that nobody knows, and its datagrams wait for a better.
    pub(crate) fn take_key(&self, from: KeyFingerprint, told: Vec<Withdrawal>, key: KeySecret) {
        let (told, mut known) = (BTreeSet::from_iter(told), self.withdrawals.lock());
        let verifier = self.verifier();
        if self.datagrams.own.is_none()
            || told.is_empty()
            || !told.difference(&known).all(|it| it.is_by_the_authority(&verifier))
        {
            return;
        }
        known.extend(told.iter().cloned());
        self.withdrawals.changes.fetch_add(1, SeqCst);
        if withdraws(&known, from) {
            return;
        }
        let mut last = self.datagrams.renewed_under.lock().unwrap_or_else(PoisonError::into_inner);
        if told == *known || *last != *known {
            self.datagrams.renew(Secret(if told == *known { key.0 } else { random() }));
            last.clone_from(&known);
        }
    }
}

fn withdraws(withdrawals: &BTreeSet<Withdrawal>, key: KeyFingerprint) -> bool {
    withdrawals.iter().any(|it| it.keys.contains(&key))
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterId, ServerId, SignedRestriction};

    use super::*;
    use crate::keys::{self, Authority, Limits};

    struct Keys {
        authority: Authority,
        servers: [Credential; 3],
        folder: tempfile::TempDir,
    }

    impl Keys {
        fn new() -> Keys {
            let folder = tempfile::tempdir().unwrap();
            let authority = keys::create(&folder, ClusterId(7)).unwrap();
            let issue = |n| Credential::load(authority.issue(Role::Server(ServerId(n))).unwrap());
            Keys { servers: [0, 1, 2].map(|n| issue(n).unwrap()), authority, folder }
        }

        fn client(&self, role: Role) -> Credential {
            Credential::load(keys::path(&self.folder, role)).unwrap()
        }

        fn withdraw(&self, server: usize) -> SignedRestriction {
            self.authority.withdraw([self.servers[server].fingerprint].into()).unwrap()
        }
    }

    fn set_of<const N: usize>(orders: [&SignedRestriction; N]) -> Restrictions {
        let mut set = Restrictions::default();
        orders.into_iter().for_each(|it| set.add(it.clone()));
        set
    }

    fn meet(server: &Credential, set: &Restrictions, client: &Credential) {
        server.heed(set);
        let holder = (client.role(), client.fingerprint);
        let answer = server.answer_claim(set, holder, &client.key_claim().unwrap());
        let Some(Rekeying::Renewed(told, key)) = answer else { panic!("no key") };
        client.take_key(server.fingerprint, told, key);
    }

    fn agree(server: &Credential, client: &Credential) -> bool {
        let key = |it: &Credential| it.datagrams.client_key(client.key_id()).unwrap().0;
        key(server) == key(client)
    }

    #[test]
    fn two_withdrawals_at_once_shut_out_both_servers_whatever_their_order() {
        let keys = Keys::new();
        let ([honest, first, second], writer) = (&keys.servers, keys.client(Role::Writer));
        let (of_first, of_second) = (keys.withdraw(1), keys.withdraw(2));
        meet(first, &set_of([&of_second]), &writer);
        assert!(agree(first, &writer) && !agree(second, &writer));
        meet(honest, &set_of([&of_first, &of_second]), &writer);
        honest.heed(&set_of([&of_second, &of_first]));
        meet(second, &set_of([&of_first]), &writer);
        meet(first, &set_of([&of_second]), &writer);
        assert!(agree(honest, &writer) && !agree(first, &writer) && !agree(second, &writer));
        let shuns = |it: &Credential| writer.has_come_to_shun(it.fingerprint, &mut 0);
        assert_eq!(keys.servers.each_ref().map(shuns), [false, true, true]);
    }

    #[test]
    fn a_lost_withdrawal_that_is_sent_again_renews_the_key_and_no_lagging_server_undoes_it() {
        let keys = Keys::new();
        let ([lagging, honest, _], writer) = (&keys.servers, keys.client(Role::Writer));
        let [lost, repeated] = [2; 2].map(|server| keys.withdraw(server));
        meet(lagging, &set_of([&lost]), &writer);
        meet(honest, &set_of([&lost, &repeated]), &writer);
        for part in [&lost, &repeated] {
            meet(lagging, &set_of([part]), &writer);
            assert!(agree(honest, &writer) && !agree(lagging, &writer));
        }
    }

    /// A thief of two keys learns the secret of each first withdrawal through the other key.
    #[test]
    fn a_client_neither_takes_nor_keeps_a_key_that_lacks_a_withdrawal_which_it_knows() {
        let keys = Keys::new();
        let (server, [lost, second, repeated]) =
            (&keys.servers[0], [1, 2, 1].map(|server| keys.withdraw(server)));
        let (known_to_thief, safe) = (set_of([&lost, &second]), set_of([&second, &repeated]));
        for meetings in [[&safe, &known_to_thief], [&known_to_thief, &safe]] {
            let writer = keys.client(Role::Writer);
            meetings.into_iter().for_each(|set| meet(server, set, &writer));
            server.heed(&known_to_thief);
            assert!(!agree(server, &writer));
            meet(server, &set_of([&lost, &second, &repeated]), &writer);
            assert!(agree(server, &writer));
        }
    }

    #[test]
    fn a_client_takes_no_key_from_a_withdrawn_server_nor_with_a_false_withdrawal() {
        let keys = Keys::new();
        let ([honest, thief, _], writer) = (&keys.servers, keys.client(Role::Writer));
        let genuine = set_of([&keys.withdraw(1)]).withdrawals().keys().next().unwrap().clone();
        let forged = Withdrawal { keys: [honest.fingerprint].into(), ..genuine.clone() };
        for told in [vec![], vec![forged], vec![genuine]] {
            writer.take_key(thief.fingerprint, told, KeySecret::default());
            assert!(agree(honest, &writer) && !writer.has_come_to_shun(honest.fingerprint, &mut 0));
        }
    }

    #[test]
    fn a_client_gets_only_the_key_that_it_was_issued() {
        let keys = Keys::new();
        let limits = Limits { prefixes: vec!["mx".parse().unwrap()], ..Limits::default() };
        let limited = keys.authority.issue_limited(Role::Writer, "mx", limits).unwrap();
        let limited = Credential::load(limited).unwrap();
        let [reader, writer, admin] =
            [Role::Reader, Role::Writer, Role::Admin].map(|it| keys.client(it));
        let (server, set) = (&keys.servers[0], set_of([&keys.withdraw(1)]));
        let gets = |holder: &Credential, claim| {
            server.answer_claim(&set, (holder.role(), holder.fingerprint), &claim).is_some()
        };
        let with_stolen_master = |holder: &Credential, of: &Credential| {
            let proof = proof(&of.datagrams.issued, holder.fingerprint);
            gets(holder, Rekeying::Claim { key: of.key_id(), proof })
        };
        assert!([&reader, &writer, &limited].iter().all(|it| gets(it, it.key_claim().unwrap())));
        assert!(!gets(&writer, admin.key_claim().unwrap()));
        for (holder, of) in [(&reader, &writer), (&limited, &writer), (&writer, &limited)] {
            assert!(!with_stolen_master(holder, of));
        }
    }
}
