//! What the sender of a datagram may do. Streams are the process's to guard, since the voter has them too.
//!
//! A datagram names only its key. If that is a limited one, the server asks once for its
//! certificate, and meanwhile holds back whatever names an ID. So it needs no list of keys and no log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chunkcast_wire::{
    ChunkId, Control, Grant, Holding, KeyId, NetOut, Refusal, Restrictions, Source, Time,
};

use super::ServerCore;

/// The most limited keys that are remembered. One that is forgotten is asked again.
const MAX_GRANTS: usize = 16_384;
/// The most datagrams that wait for certificates, in all and of one key. Others count as lost.
const MAX_HELD: usize = 1024;
const MAX_HELD_OF_KEY: usize = 64;
const HELD_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Rights {
    /// The time since 1970, as the process last told it.
    calendar: Duration,
    restrictions: Arc<Restrictions>,
    grants: BTreeMap<KeyId, Grant>,
    /// The keys of `grants`, the oldest first.
    learnt: VecDeque<KeyId>,
    held: VecDeque<(Time, Source, Control)>,
    /// Checking a certificate takes 0.1 ms, so a key may show only one false one in a tick.
    forgers: BTreeSet<KeyId>,
    /// A dismissed admin has founded the server's log, so no client may be shown its map.
    pub is_usurped: bool,
}

impl Rights {
    pub fn grant_of(&self, key: KeyId) -> Option<&Grant> {
        self.grants.get(&key)
    }

    /// Whether the key is still good, and may use all of these IDs.
    pub fn allows<'a>(&self, key: KeyId, ids: impl IntoIterator<Item = &'a ChunkId>) -> bool {
        let is_granted = |grant: &Grant| {
            !grant.has_expired(self.calendar) && ids.into_iter().all(|id| grant.covers(id.as_str()))
        };
        !self.restrictions.revokes_key(key)
            && (!key.is_limited() || self.grant_of(key).is_some_and(is_granted))
    }

    pub fn on_tick(&mut self, now: Time) {
        self.held.retain(|&(since, ..)| now - since < HELD_FOR);
        self.forgers.clear();
    }

    fn is_unknown(&self, key: KeyId) -> bool {
        key.is_limited() && !self.grants.contains_key(&key) && !self.restrictions.revokes_key(key)
    }

    fn hold(&mut self, now: Time, from: Source, control: Control) {
        let of_key = self.held.iter().filter(|(_, it, _)| it.key == from.key).count();
        if self.held.len() < MAX_HELD && of_key < MAX_HELD_OF_KEY {
            self.held.push_back((now, from, control));
        }
    }

    /// Returns what was held back for it.
    fn learn(&mut self, grant: Grant) -> VecDeque<(Time, Source, Control)> {
        let (key, waiting) = (grant.key, std::mem::take(&mut self.held));
        if self.learnt.len() >= MAX_GRANTS {
            self.learnt.pop_front().and_then(|oldest| self.grants.remove(&oldest));
        }
        self.learnt.push_back(key);
        self.grants.insert(key, grant);
        let own;
        (own, self.held) = waiting.into_iter().partition(|(_, from, _)| from.key == key);
        own
    }
}

impl ServerCore {
    /// A core reads no clock and no file, so the process says these a few times a second.
    pub fn set_restrictions(&mut self, calendar: Duration, restrictions: Arc<Restrictions>) {
        self.attachment.trust_mut().into_iter().for_each(|it| it.heed(restrictions.clone()));
        let is_usurped =
            self.attachment.trust().is_some_and(|it| it.is_usurped(self.attachment.map()));
        if !std::mem::replace(&mut self.rights.is_usurped, is_usurped) && is_usurped {
            tracing::error!(
                "a revoked admin's key has founded this server's log, which the others do not \
                 follow; see \"Revocation\" in docs/operate/beamlines.md"
            );
        }
        (self.rights.calendar, self.rights.restrictions) = (calendar, restrictions);
    }

    /// Passes on a control datagram if its key may say that, and otherwise answers it.
    pub(super) fn screen(&mut self, now: Time, from: Source, control: Control, net: &mut NetOut) {
        let rights = &mut self.rights;
        let is_allowed = match &control {
            Control::Certificate(certificate) => {
                return self.on_certificate(now, from.key, certificate, net);
            }
            Control::Offer(offer) => rights.allows(from.key, offer.chunks.iter().map(|it| &it.id)),
            Control::WriteDenied => false,
            Control::Ask(id) => rights.allows(from.key, [id]),
            Control::Verify(chunk) => rights.allows(from.key, [&chunk.id]),
            Control::Examine { .. } | Control::Bounce { .. } => rights.allows(from.key, []),
            // These concern the sender's own transfers, or a probe that a server has allowed.
            Control::Poll(_)
            | Control::Release(_)
            | Control::Repairing { .. }
            | Control::Bounced { .. } => rights.allows(from.key, []) || rights.is_unknown(from.key),
            Control::Answer { .. }
            | Control::Status(_)
            | Control::Nack(_)
            | Control::Examined { .. }
            | Control::ShowCertificate
            | Control::Cookie(_)
            | Control::CookieEcho(_)
            | Control::Translated(_)
            | Control::TranslatedEcho(_) => return,
        };
        match control {
            control if is_allowed => self.on_allowed_control(now, from, control, net),
            control if rights.is_unknown(from.key) => {
                rights.hold(now, from, control);
                net.control(from.addr, from.key, Control::ShowCertificate);
            }
            Control::Offer(offer) => self.data_path.refuse(from, &offer, Refusal::Denied),
            Control::WriteDenied => self.data_path.count_refusal(from),
            Control::Ask(id) => self.send_answer(from, id, Holding::Nothing, net),
            Control::Verify(chunk) => self.send_answer(from, chunk.id, Holding::Nothing, net),
            _ => {}
        }
    }

    /// A certificate is no secret. It counts because the datagram was sealed with the key that it names.
    fn on_certificate(&mut self, now: Time, key: KeyId, certificate: &[u8], net: &mut NetOut) {
        if !self.rights.is_unknown(key) || self.rights.forgers.contains(&key) {
            return;
        }
        let Some(grant) = self.config.verifier.grant_in(certificate).filter(|it| it.key == key)
        else {
            self.rights.forgers.insert(key);
            return;
        };
        self.data_path.on_grant(&grant);
        for (_, from, control) in self.rights.learn(grant) {
            self.screen(now, from, control, net);
        }
    }
}
