//! The one check that every stream passes before it reaches the server's core or the voter's.
//!
//! It turns away keys that are revoked or have expired, and requests outside a key's prefixes. It also
//! takes [restrictions](Restrictions) from admins, and spreads them over the streams between servers
//! and voters. On streams, the core behind it checks only roles. Its datagrams leave through [`Cookies`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use chunkcast_net::Credential;
use chunkcast_wire::{
    CatalogueSynced, Control, Core, Destination, DiskNumber, Grant, KeyFingerprint, Lapse,
    MAX_PAGE_RESTRICTIONS, Message, NetOut, Outbox, Pieces, Refusal, Rekeying, Reply, Request,
    RestrictionGossip, Restrictions, Role, ServerId, SignedRestriction, Source, StreamEvent,
    StreamId, StreamOp, Time, TransferId,
};

use super::cookies::Cookies;
use super::restrictions::SharedRestrictions;

/// How often the keys of open streams are compared with the calendar. A stream that was turned away is
/// closed after as long, by when it has been told why.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_SAVE_EVERY: Duration = Duration::from_millis(5);
/// The most orders that wait for the disk.
const MAX_UNSAVED: usize = 1024;

/// The time since 1970. Nothing but the expiry of keys rests on it.
fn calendar() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A core reads no clock and no file.
pub trait Guarded: Core {
    /// Called before any event, after each change, and a few times a second.
    fn on_restrictions(&mut self, calendar: Duration, restrictions: Arc<Restrictions>);

    /// An admin's order is not confirmed until each disk that works has it.
    fn is_disk_working(&self, _disk: DiskNumber) -> bool {
        true
    }

    /// Whether it is a voter of a log that a dismissed admin has founded. Clients know of no
    /// dismissals and would believe it, so it is left with no stream.
    fn is_usurper(&self, _restrictions: &Arc<Restrictions>) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Port {
    Server,
    Voter,
}

pub struct Guard<C> {
    core: C,
    me: (ServerId, Port),
    credential: Credential,
    shared: SharedRestrictions,
    /// As of `version`.
    restrictions: Arc<Restrictions>,
    version: u64,
    /// The streams that are up, as far as the core knows.
    peers: BTreeMap<StreamId, Peer>,
    turned_away: BTreeMap<StreamId, Time>,
    /// Requests by stream and number, each with the version that must be saved before it is answered.
    unsaved: Vec<(StreamId, u64, u64)>,
    review_at: Time,
    is_usurper: bool,
    /// Some peer may have a `synced`.
    has_synced: bool,
    cookies: Cookies,
}

struct Peer {
    role: Role,
    key: KeyFingerprint,
    grant: Option<Box<Grant>>,
    /// Only between a voter and any server.
    pass: Option<Pass>,
    /// Which datagram key a client has.
    claim: Option<Rekeying>,
    /// The core's last [`Message::Synced`] for this voter, while it is held back.
    synced: Option<CatalogueSynced>,
}

/// Fetching the restrictions that a peer has and this process lacks, from the first place to the last.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Idle,
    UnderWay,
    /// The sets have changed since it began, so another follows.
    Outdated,
}

impl Pass {
    fn begin(&mut self, stream: StreamId, own: &Restrictions, net: &mut NetOut) {
        if *self == Pass::Idle {
            net.send(stream, Message::Restrictions(own.ask_from(0)));
            *self = Pass::UnderWay;
        } else {
            *self = Pass::Outdated;
        }
    }
}

impl Peer {
    fn renew_key(&self, stream: StreamId, own: &Credential, all: &Restrictions, net: &mut NetOut) {
        let answer = |claim| own.answer_claim(all, (self.role, self.key), claim);
        if let Some(renewed) = self.claim.as_ref().and_then(answer)
            && self.lapse(all, calendar()).is_none()
        {
            net.send(stream, Message::Rekeying(renewed));
        }
    }

    fn lapse(&self, restrictions: &Restrictions, calendar: Duration) -> Option<Lapse> {
        match &self.grant {
            _ if matches!(self.role, Role::Server(_)) => None,
            _ if restrictions.revokes_fingerprint(self.key) => Some(Lapse::Revoked),
            Some(grant) if grant.has_expired(calendar) => Some(Lapse::Expired),
            _ => None,
        }
    }
}

fn send_summary(stream: StreamId, own: &Restrictions, net: &mut NetOut) {
    if let summary @ 1.. = own.summary() {
        net.send(stream, Message::Restrictions(RestrictionGossip::Summary(summary)));
    }
}

impl<C: Guarded> Guard<C> {
    pub fn new(
        mut core: C,
        me: (ServerId, Port),
        credential: Credential,
        shared: SharedRestrictions,
    ) -> Guard<C> {
        let (version, restrictions) = (shared.version(), shared.current());
        core.on_restrictions(calendar(), restrictions.clone());
        let (peers, turned_away, unsaved, review_at) = Default::default();
        let is_usurper = core.is_usurper(&restrictions);
        Guard {
            core,
            me,
            credential,
            shared,
            restrictions,
            version,
            peers,
            turned_away,
            unsaved,
            review_at,
            is_usurper,
            has_synced: false,
            cookies: Cookies::new(chunkcast_net::random()),
        }
    }

    /// No event follows the core's own close, so the guard looks at what the core has asked for.
    fn with_core<T>(
        &mut self,
        out: &mut Outbox<C::Effect>,
        call: impl FnOnce(&mut C, &mut Outbox<C::Effect>) -> T,
    ) -> T {
        let earlier = out.net.stream_ops.len();
        let result = call(&mut self.core, out);
        for (stream, op) in out.net.stream_ops.iter_mut().skip(earlier) {
            match op {
                StreamOp::Close => drop(self.peers.remove(stream)),
                StreamOp::Send(Message::Reply { reply: Reply::Status(status), .. }) => {
                    let grant = self.peers.get(stream).and_then(|it| it.grant.as_ref());
                    grant.inspect(|it| it.confine_status(status));
                }
                _ => {}
            }
        }
        self.hold_back_synced(earlier, &mut out.net);
        result
    }

    /// By `Synced` a server comes to count toward a majority, and every majority must have each revocation.
    /// So it waits until this process has saved those of its voter.
    fn hold_back_synced(&mut self, earlier: usize, net: &mut NetOut) {
        let is_synced = |it: &mut (_, StreamOp)| matches!(it.1, StreamOp::Send(Message::Synced(_)));
        for (stream, op) in net.stream_ops.extract_if(earlier.., is_synced) {
            if let (Some(peer), StreamOp::Send(Message::Synced(it))) =
                (self.peers.get_mut(&stream), op)
            {
                (peer.synced, self.has_synced) = (Some(it), true);
            }
        }
        if self.has_synced && !self.shared.is_saving() {
            for (&stream, peer) in self.peers.iter_mut().filter(|it| it.1.pass == Some(Pass::Idle))
            {
                peer.synced.take().into_iter().for_each(|it| net.send(stream, Message::Synced(it)));
            }
            self.has_synced = self.peers.values().any(|it| it.synced.is_some());
        }
    }

    /// Returns whether the stream is let in.
    fn on_up(&mut self, now: Time, stream: StreamId, mut peer: Peer, net: &mut NetOut) -> bool {
        if self.is_usurper {
            self.turned_away.insert(stream, now);
            return false;
        }
        if let Some(lapse) = peer.lapse(&self.restrictions, calendar()) {
            self.turn_away(now, stream, lapse, net);
            return false;
        }
        // Tools that have a server's key call at a server's port too, and expect only their replies.
        let may_reach_a_voter = self.me.1 == Port::Voter || matches!(stream, StreamId::Opened(_));
        if matches!(peer.role, Role::Server(_)) && may_reach_a_voter {
            peer.pass = Some(Pass::Idle);
            send_summary(stream, &self.restrictions, net);
        }
        self.peers.insert(stream, peer);
        true
    }

    fn turn_away(&mut self, now: Time, stream: StreamId, lapse: Lapse, net: &mut NetOut) {
        net.send(stream, Message::KeyLapsed { at: self.me.0, lapse });
        self.turned_away.insert(stream, now + REVIEW_EVERY);
    }

    /// Returns whether the message is for the core.
    fn on_message(&mut self, stream: StreamId, message: &mut Message, net: &mut NetOut) -> bool {
        let Some(peer) = self.peers.get_mut(&stream) else { return false };
        let (number, request) = match message {
            Message::Request { number, request } => (*number, request),
            Message::Restrictions(gossip) if matches!(peer.role, Role::Server(_)) => {
                self.on_gossip(stream, gossip, net);
                return false;
            }
            Message::Rekeying(claim) => {
                if peer.claim.replace(claim.clone()).is_none() {
                    peer.renew_key(stream, &self.credential, &self.restrictions, net);
                }
                return false;
            }
            Message::Holds(holds) => return holds.admit(peer.grant.as_deref()),
            Message::HoldPage(page) => return page.holds.admit(peer.grant.as_deref()),
            // A successor announces itself, and may not know that its admin is dismissed.
            Message::Map(_) if matches!(peer.role, Role::Server(_)) && peer.pass.is_none() => {
                self.peers.entry(stream).and_modify(|it| it.pass = Some(Pass::Idle));
                send_summary(stream, &self.restrictions, net);
                return true;
            }
            _ => return true,
        };
        let is_granted = peer.grant.as_ref().is_none_or(|grant| grant.confine(request));
        let reply = match request {
            _ if !is_granted => Some(Reply::Refused(Refusal::Denied)),
            Request::Restrict(_) | Request::Restrictions | Request::StandingOrders
                if peer.role != Role::Admin =>
            {
                Some(Reply::Refused(Refusal::Denied))
            }
            Request::Restrict(signed) => self.restrict(stream, number, signed),
            Request::Restrictions => {
                let all = self.shared.current();
                Some(Reply::Restrictions(
                    all.iter().map(|it| it.restriction.without_secret()).collect(),
                ))
            }
            Request::StandingOrders => Some(Reply::StandingOrders {
                dismissals: self.shared.current().dismissals().cloned().collect(),
                void_quotas: self.shared.void_quotas(),
            }),
            _ => return true,
        };
        reply.into_iter().for_each(|reply| net.send(stream, Message::Reply { number, reply }));
        false
    }

    /// The reply, unless it must wait for the disk.
    fn restrict(&mut self, stream: StreamId, number: u64, it: &SignedRestriction) -> Option<Reply> {
        let refusal = if !self.shared.current().has_room_for(&it.restriction) {
            Refusal::NoSpace
        } else if !self.shared.add(vec![it.clone()]) {
            Refusal::Denied
        } else if self.unsaved.len() >= MAX_UNSAVED {
            Refusal::Busy
        } else {
            tracing::info!(restriction = ?it.restriction, "an admin's order");
            self.unsaved.push((stream, number, self.shared.version()));
            return None;
        };
        Some(Reply::Refused(refusal))
    }

    fn on_gossip(&mut self, stream: StreamId, gossip: &mut RestrictionGossip, net: &mut NetOut) {
        let Some(Peer { pass: Some(pass), .. }) = self.peers.get_mut(&stream) else { return };
        let mut send = |gossip| net.send(stream, Message::Restrictions(gossip));
        match gossip {
            RestrictionGossip::Summary(theirs) if *theirs != self.shared.current().summary() => {
                pass.begin(stream, &self.shared.current(), net)
            }
            RestrictionGossip::Has(range, has) => {
                send(self.shared.current().missing_from(range, has))
            }
            RestrictionGossip::Missing(page, next) if page.len() <= MAX_PAGE_RESTRICTIONS => {
                // A peer with a forged restriction gets no further page checked.
                let are_genuine = self.shared.add(std::mem::take(page));
                match next.filter(|_| are_genuine) {
                    Some(next) => send(self.shared.current().ask_from(next)),
                    None if std::mem::replace(pass, Pass::Idle) == Pass::Outdated => {
                        pass.begin(stream, &self.shared.current(), net)
                    }
                    None => {}
                }
            }
            _ => {}
        }
    }

    fn review(&mut self, now: Time, out: &mut Outbox<C::Effect>) {
        self.review_at = now + REVIEW_EVERY;
        for (stream, _) in self.turned_away.extract_if(.., |_, at| *at <= now) {
            out.net.close(stream);
        }
        let calendar = calendar();
        self.core.on_restrictions(calendar, self.restrictions.clone());
        self.is_usurper = self.core.is_usurper(&self.restrictions);
        while self.is_usurper
            && let Some((stream, _)) = self.peers.pop_first()
        {
            let closed = StreamEvent::Closed { denied: true };
            self.with_core(out, |core, out| core.on_stream(now, stream, closed, out));
            out.net.close(stream);
        }
        let lapse_of =
            |(&id, peer): (_, &Peer)| Some((id, peer.lapse(&self.restrictions, calendar)?));
        for (stream, lapse) in Vec::from_iter(self.peers.iter().filter_map(lapse_of)) {
            self.peers.remove(&stream);
            let closed = StreamEvent::Closed { denied: true };
            self.with_core(out, |core, out| core.on_stream(now, stream, closed, out));
            // A close would drop the word that follows.
            out.net.stream_ops.retain(|(it, _)| *it != stream);
            self.turn_away(now, stream, lapse, &mut out.net);
        }
    }
}

impl<C: Guarded> Core for Guard<C> {
    type Input = C::Input;
    type Effect = C::Effect;

    fn on_input(&mut self, now: Time, input: C::Input, out: &mut Outbox<C::Effect>) {
        self.with_core(out, |core, out| core.on_input(now, input, out));
    }

    fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        mut event: StreamEvent,
        out: &mut Outbox<C::Effect>,
    ) {
        let is_for_core = match &mut event {
            StreamEvent::Up { peer, key, grant } => {
                let peer = Peer {
                    role: *peer,
                    key: *key,
                    grant: grant.clone(),
                    pass: None,
                    claim: None,
                    synced: None,
                };
                self.on_up(now, stream, peer, &mut out.net)
            }
            StreamEvent::Message(message) => self.on_message(stream, message, &mut out.net),
            StreamEvent::BytesSent(_) => self.peers.contains_key(&stream),
            StreamEvent::Closed { .. } => {
                self.peers.remove(&stream);
                self.turned_away.remove(&stream).is_none()
            }
        };
        if is_for_core {
            self.with_core(out, |core, out| core.on_stream(now, stream, event, out));
        }
    }

    fn on_control(&mut self, now: Time, from: Source, control: Control, net: &mut NetOut) {
        self.cookies.on_control(now, from, &control, &mut net.transmits);
        self.core.on_control(now, from, control, net);
    }

    fn on_data(&mut self, now: Time, from: Source, pieces: &Pieces<'_>) {
        self.core.on_data(now, from, pieces);
    }

    fn destination(&self, from: Source, transfer: TransferId) -> Option<Destination> {
        self.core.destination(from, transfer)
    }

    fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        self.core.on_receive_time(now, busy, host_load);
    }

    fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        self.core.on_arriving(now, stream, bytes);
    }

    fn on_leaving(&mut self, now: Time, stream: StreamId) {
        self.core.on_leaving(now, stream);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<C::Effect>) -> Time {
        let version = self.shared.version();
        if std::mem::replace(&mut self.version, version) != version {
            let dismissed = self.restrictions.dismissals().count();
            let withdrawn = self.restrictions.withdrawals().len();
            (self.restrictions, self.review_at) = (self.shared.current(), now);
            // An order that is void now may have kept out a good one, which no peer offers again.
            let may_lack_some = self.restrictions.dismissals().count() > dismissed;
            for (&stream, peer) in &mut self.peers {
                if self.restrictions.withdrawals().len() > withdrawn {
                    peer.renew_key(stream, &self.credential, &self.restrictions, &mut out.net);
                }
                let Some(pass) = &mut peer.pass else { continue };
                send_summary(stream, &self.restrictions, &mut out.net);
                if may_lack_some {
                    pass.begin(stream, &self.restrictions, &mut out.net);
                }
            }
        }
        if now >= self.review_at {
            self.review(now, out);
        }
        let is_saved = |version| self.shared.is_saved(version, |it| self.core.is_disk_working(it));
        for (stream, number, _) in self.unsaved.extract_if(.., |it| is_saved(it.2)) {
            out.net.send(stream, Message::Reply { number, reply: Reply::Done });
        }
        let wake = self.with_core(out, |core, out| core.poll(now, out)).min(self.review_at);
        self.cookies.screen(now, &mut out.net.transmits);
        let awaits_save = !self.unsaved.is_empty() || self.has_synced;
        if awaits_save { wake.min(now + LOOK_FOR_SAVE_EVERY) } else { wake }
    }

    fn gather_for(&self) -> Duration {
        self.core.gather_for()
    }
}

#[cfg(test)]
mod tests;
