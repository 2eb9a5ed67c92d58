//! The streams on which this voter speaks to the others. Each voter opens its own.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{Addr, ClusterMap, NetOut, ServerId, StreamId, Time};

use crate::council::Council;

const PROBE_EVERY: Duration = Duration::from_millis(500);
/// A stream that a cut left in TCP's backoff is slower to recover than a new one is to open.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(50);
/// How long a stream to a server with no seat is kept after its last use.
const KEEP_UNUSED: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Link {
    stream: Option<StreamId>,
    up: bool,
    /// When to give the stream up, unless an echo comes first.
    deadline: Option<Time>,
    /// When to probe an open stream, or to dial a closed one.
    next: Time,
    used: Time,
}

pub(crate) struct Peers {
    me: ServerId,
    links: BTreeMap<ServerId, Link>,
    /// Addresses from `Hello`, which are newer than the map's.
    heard_at: BTreeMap<ServerId, Addr>,
}

impl Peers {
    pub fn new(me: ServerId) -> Peers {
        Peers { me, links: BTreeMap::new(), heard_at: BTreeMap::new() }
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.links.get(&server).is_some_and(|link| link.up)
    }

    /// Drops the message if there is no stream and it is too soon to dial again.
    pub fn send(
        &mut self,
        now: Time,
        to: ServerId,
        say: &Council,
        map: &ClusterMap,
        net: &mut NetOut,
    ) {
        if let Some(stream) = self.dial(now, to, map, net) {
            net.send(stream, say.message());
        }
    }

    fn dial(
        &mut self,
        now: Time,
        to: ServerId,
        map: &ClusterMap,
        net: &mut NetOut,
    ) -> Option<StreamId> {
        let link = self.links.entry(to).or_default();
        link.used = now;
        if link.stream.is_none() && now >= link.next {
            let listed = map.location(to).map(|location| location.voter_addr());
            let stream = net.open(self.heard_at.get(&to).copied().or(listed)?);
            if let Some(mine) = map.location(self.me) {
                net.send(stream, Council::Hello(mine.voter_addr()).message());
            }
            (link.stream, link.deadline) = (Some(stream), Some(now + CONNECT_WITHIN));
        }
        link.stream
    }

    pub fn on_hello(&mut self, from: ServerId, addr: Addr) {
        self.heard_at.insert(from, addr);
    }

    /// Whom the stream was opened to, if it is still in use.
    pub fn owner(&self, stream: StreamId) -> Option<ServerId> {
        self.links.iter().find(|(_, link)| link.stream == Some(stream)).map(|(server, _)| *server)
    }

    /// The handshake ended, or an echo came.
    pub fn on_answer(&mut self, now: Time, server: ServerId) {
        let link = self.links.entry(server).or_default();
        (link.up, link.deadline, link.next) = (true, None, now + PROBE_EVERY);
    }

    /// Returns whether the stream had been up.
    pub fn on_closed(&mut self, now: Time, server: ServerId) -> bool {
        let link = self.links.entry(server).or_default();
        let closed = Link { next: now + REDIAL_AFTER, used: link.used, ..Link::default() };
        let was_up = std::mem::replace(link, closed).up;
        if !was_up {
            self.heard_at.remove(&server);
        }
        was_up
    }

    /// Keeps a stream ready to each of `seats`, so that an election waits for no handshake.
    pub fn tick(&mut self, now: Time, seats: &[ServerId], map: &ClusterMap, net: &mut NetOut) {
        self.links.retain(|_, link| {
            let stuck = link.deadline.is_some_and(|deadline| now >= deadline);
            let keep = !stuck && now - link.used < KEEP_UNUSED;
            match link.stream {
                Some(stream) if !keep => net.close(stream),
                Some(stream) if link.deadline.is_none() && now >= link.next => {
                    net.send(stream, Council::Probe.message());
                    link.deadline = Some(now + STUCK_AFTER);
                }
                _ => {}
            }
            keep
        });
        for &server in seats {
            self.dial(now, server, map, net);
        }
    }
}
