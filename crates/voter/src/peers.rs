//! The streams on which this voter speaks to the others. Each voter opens its own, one for each
//! [`Channel`], and only echoes come back on them.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_wire::{
    Addr, Backoff, ClusterMap, FailureDetector, Message, NetOut, ServerId, StreamId, Time, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::channel::Channel;
use crate::counts::{Boot, Count, OwnCounts};
use crate::voter_message::{LogIdentity, VoterMessage};

/// A probe follows every so many bytes, so that echoes keep coming while a slow link works through a
/// long queue. Such a stream is slow and not stuck, and replacing it would only lose the queue.
const BYTES_PER_PROBE: usize = 64 << 10;

struct Link {
    stream: Option<Stream>,
    redial: Backoff,
    redial_at: Time,
    failed_dials: u32,
    used_at: Time,
}

struct Stream {
    id: StreamId,
    opened_at: Time,
    up: bool,
    told: Option<LogIdentity>,
    count: Count,
    /// Those that are unanswered. The stream is given up before many gather.
    probes: VecDeque<Probe>,
    bytes_since_probe: usize,
    detector: FailureDetector,
}

struct Probe {
    sent_at: Time,
    /// The round trips that it told of.
    count: u64,
}

impl Stream {
    fn probe(&mut self, now: Time, net: &mut NetOut) {
        net.send(self.id, VoterMessage::Probe(self.count).message());
        self.bytes_since_probe = 0;
        self.probes.push_back(Probe { sent_at: now, count: self.count.round_trips });
        self.detector.expect(now);
    }

    fn is_stuck(&self, now: Time) -> bool {
        match self.up {
            true => self.detector.is_suspect(now),
            false => now - self.opened_at >= timeouts::PEER_CONNECT,
        }
    }
}

pub(crate) struct Peers {
    listen: Addr,
    pub counts: OwnCounts,
    /// It precedes all else that is said, so a resumed peer hears of that before it votes or follows.
    pub gossip: Vec<Boot>,
    pub log_identity: Option<LogIdentity>,
    links: BTreeMap<(ServerId, Channel), Link>,
    /// Addresses from `Hello`, which are newer than the map's.
    addresses: BTreeMap<ServerId, Addr>,
    /// Those that other voters have been greeted from. Two voters that have both moved know no other way.
    rumoured: BTreeMap<ServerId, Addr>,
    /// Those of the cluster file. The map cannot change until the voters have found each other.
    configured: BTreeMap<ServerId, Addr>,
    /// When the newest probe left that each peer has answered while it was able to vote.
    able_to_vote_at: BTreeMap<ServerId, Time>,
    rng: SmallRng,
}

impl Peers {
    pub fn new(listen: Addr, seed: u64) -> Peers {
        Peers {
            listen,
            counts: OwnCounts::new(seed),
            gossip: Vec::new(),
            log_identity: None,
            links: BTreeMap::new(),
            addresses: BTreeMap::new(),
            rumoured: BTreeMap::new(),
            configured: BTreeMap::new(),
            able_to_vote_at: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn with_configured(self, map: &ClusterMap) -> Peers {
        let locations = map.members.values().map(|member| member.location);
        Peers { configured: locations.map(|at| (at.server, at.voter_addr())).collect(), ..self }
    }

    pub fn is_up(&self, server: ServerId, channel: Channel) -> bool {
        self.stream(server, channel).is_some()
    }

    fn stream(&self, server: ServerId, channel: Channel) -> Option<&Stream> {
        self.links.get(&(server, channel))?.stream.as_ref().filter(|stream| stream.up)
    }

    /// A time at or after which the peer heard this voter, was heard by it, and was able to vote.
    pub fn able_to_vote_at(&self, server: ServerId) -> Option<Time> {
        self.able_to_vote_at.get(&server).copied()
    }

    /// Drops the message if there is no stream and it is too soon to dial again.
    pub fn send(
        &mut self,
        now: Time,
        to: ServerId,
        say: &VoterMessage,
        map: &ClusterMap,
        net: &mut NetOut,
    ) {
        let Some(stream) = self.dial(now, to, say.channel(), map, net) else { return };
        let message = say.message();
        if let Message::Voter(bytes) = &message {
            stream.bytes_since_probe += bytes.len();
        }
        net.send(stream.id, message);
        if stream.bytes_since_probe >= BYTES_PER_PROBE {
            stream.probe(now, net);
        }
    }

    fn dial(
        &mut self,
        now: Time,
        to: ServerId,
        channel: Channel,
        map: &ClusterMap,
        net: &mut NetOut,
    ) -> Option<&mut Stream> {
        let link = self.links.entry((to, channel)).or_insert(Link {
            stream: None,
            redial: Backoff::new(timeouts::PEER_REDIAL),
            redial_at: now,
            failed_dials: 0,
            used_at: now,
        });
        link.used_at = now;
        if link.stream.is_none() && now >= link.redial_at {
            let listed = map.location(to).map(|location| location.voter_addr());
            let [greeted, configured, rumoured] =
                [&self.addresses, &self.configured, &self.rumoured].map(|it| it.get(&to).copied());
            let mut known =
                Vec::from_iter([greeted, listed, configured, rumoured].into_iter().flatten());
            known.dedup();
            let id = net.open(known[(link.failed_dials as usize).checked_rem(known.len())?]);
            link.failed_dials = link.failed_dials.wrapping_add(1);
            if channel == Channel::Control {
                net.prioritize(id);
            }
            if let Some(founding) = map.founding.filter(|_| !map.voter_certificates.is_empty()) {
                net.send(
                    id,
                    VoterMessage::VoterCertificates(founding, map.voter_certificates.clone())
                        .message(),
                );
            }
            net.send(id, VoterMessage::Hello(self.listen, channel).message());
            link.stream = Some(Stream {
                id,
                opened_at: now,
                up: false,
                told: None,
                count: self.counts.get(to, channel),
                probes: VecDeque::new(),
                bytes_since_probe: 0,
                detector: FailureDetector::new(timeouts::PEER_STUCK),
            });
        }
        let stream = link.stream.as_mut()?;
        if let Some(log_identity) =
            self.log_identity.filter(|&it| stream.told.replace(it) != Some(it))
        {
            net.send(stream.id, VoterMessage::Belongs(log_identity, stream.count).message());
            net.send(stream.id, VoterMessage::Gossip(self.gossip.clone()).message());
        }
        Some(stream)
    }

    pub fn on_hello(&mut self, from: ServerId, addr: Addr) {
        self.addresses.insert(from, addr);
    }

    /// The peers in reach whose addresses the map has yet to learn.
    pub fn moved(&self, map: &ClusterMap) -> Vec<(ServerId, Addr)> {
        let has_moved = |&(server, addr): &(ServerId, Addr)| {
            map.location(server).is_some_and(|it| it.voter_addr() != addr)
                && self.is_up(server, Channel::Control)
        };
        self.addresses.iter().map(|(&server, &addr)| (server, addr)).filter(has_moved).collect()
    }

    pub fn on_moved(&mut self, moved: Vec<(ServerId, Addr)>, map: &ClusterMap) {
        self.rumoured.extend(moved.into_iter().filter(|it| map.location(it.0).is_some()));
    }

    /// Whom the stream was opened to, if it is still in use.
    pub fn owner(&self, id: StreamId) -> Option<(ServerId, Channel)> {
        let has_it = |link: &Link| link.stream.as_ref().is_some_and(|stream| stream.id == id);
        self.links.iter().find(|(_, link)| has_it(link)).map(|(&owner, _)| owner)
    }

    pub fn on_up(&mut self, now: Time, server: ServerId, channel: Channel) {
        if let Some(Link { stream: Some(stream), redial, failed_dials, .. }) =
            self.links.get_mut(&(server, channel))
        {
            stream.up = true;
            stream.detector.on_sign_of_life(now);
            redial.reset();
            *failed_dials = 0;
        }
    }

    pub fn on_echo(&mut self, now: Time, server: ServerId, channel: Channel, can_vote: bool) {
        let link = self.links.get_mut(&(server, channel));
        let Some(stream) = link.and_then(|link| link.stream.as_mut()) else { return };
        let Some(Probe { sent_at, count }) = stream.probes.pop_front() else { return };
        stream.count.round_trips = stream.count.round_trips.max(count + 1);
        stream.detector.on_answer(now);
        if !stream.probes.is_empty() {
            stream.detector.expect(now);
        }
        let count = stream.count;
        self.counts.set(server, count, |it| self.links.contains_key(&(it, Channel::Control)));
        if can_vote {
            let newest = self.able_to_vote_at.entry(server).or_default();
            *newest = sent_at.max(*newest);
        }
    }

    /// Returns whether the stream had been up.
    pub fn on_closed(&mut self, now: Time, server: ServerId, channel: Channel) -> bool {
        let Some(link) = self.links.get_mut(&(server, channel)) else { return false };
        link.redial_at = now + link.redial.next_pause(&mut self.rng);
        link.stream.take().is_some_and(|stream| stream.up)
    }

    /// Probes every stream, and keeps both channels open to each of `seats`, so that an election waits
    /// for no handshake. Returns the streams that it has given up.
    pub fn tick(
        &mut self,
        now: Time,
        seats: &[ServerId],
        map: &ClusterMap,
        net: &mut NetOut,
    ) -> Vec<(ServerId, Channel)> {
        let mut given_up = Vec::new();
        self.links.retain(|&(server, channel), link| {
            let wanted = seats.contains(&server) || now - link.used_at < timeouts::PEER_UNUSED;
            if let Some(stream) = link.stream.take_if(|stream| !wanted || stream.is_stuck(now)) {
                net.close(stream.id);
                given_up.push((server, channel));
            }
            wanted
        });
        self.able_to_vote_at.retain(|server, _| seats.contains(server));
        for &server in seats {
            self.dial(now, server, Channel::Control, map, net);
            self.dial(now, server, Channel::Bulk, map, net);
        }
        let gossip = VoterMessage::Gossip(self.gossip.clone()).message();
        for stream in self.links.values_mut().filter_map(|link| link.stream.as_mut()) {
            if stream.count.channel == Channel::Control {
                net.send(stream.id, gossip.clone());
            }
            stream.probe(now, net);
        }
        given_up
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chunkcast_wire::{Location, StreamOp};

    use super::*;

    const PEER: ServerId = ServerId(1);
    const OWN: Addr = Addr::new(std::net::Ipv4Addr::new(10, 8, 0, 1), 7001);

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    fn connected(net: &mut NetOut) -> (Peers, ClusterMap) {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let map = ClusterMap::seed(addr, &[Location { server: PEER, rack: 0, addr }], &[PEER]);
        let mut peers = Peers::new(OWN, 1);
        peers.tick(at(0), &[PEER], &map, net);
        for channel in [Channel::Control, Channel::Bulk] {
            peers.on_up(at(0), PEER, channel);
        }
        (peers, map)
    }

    #[test]
    fn a_peer_that_is_not_where_the_map_says_is_dialed_where_the_cluster_file_does() {
        let net = &mut NetOut::default();
        let (_, map) = connected(net);
        let moved = Location { server: PEER, rack: 0, addr: "10.9.0.1:7000".parse().unwrap() };
        let file = ClusterMap::seed(moved.addr, &[moved], &[PEER]);
        let mut peers = Peers::new(OWN, 1).with_configured(&file);
        (0..20).for_each(|second| drop(peers.tick(at(second * 1000), &[PEER], &map, net)));
        let mut ops = net.stream_ops.iter();
        assert!(
            ops.any(|(_, op)| matches!(op, StreamOp::Open(addr) if *addr == moved.voter_addr()))
        );
    }

    #[test]
    fn a_voter_greets_with_its_own_address_and_dials_every_one_that_it_has_heard_of() {
        let net = &mut NetOut::default();
        let (mut peers, map) = connected(net);
        let hello = VoterMessage::Hello(OWN, Channel::Control).message();
        assert!(
            net.stream_ops.iter().any(|(_, op)| matches!(op, StreamOp::Send(it) if *it == hello))
        );
        let [greeted, rumoured] = ["10.9.0.1:7001", "10.9.0.2:7001"].map(|it| it.parse().unwrap());
        peers.on_hello(PEER, greeted);
        assert_eq!(peers.moved(&map), [(PEER, greeted)]);
        peers.on_moved(vec![(PEER, rumoured)], &map);
        for second in 0..20 {
            net.stream_ops.retain(|_| second > 10);
            peers.on_closed(at(second * 1000), PEER, Channel::Control);
            peers.tick(at(second * 1000 + 500), &[PEER], &map, net);
        }
        for addr in [greeted, rumoured, map.location(PEER).unwrap().voter_addr()] {
            assert!(
                net.stream_ops
                    .iter()
                    .any(|(_, op)| matches!(op, StreamOp::Open(it) if *it == addr))
            );
        }
    }

    #[test]
    fn a_heartbeat_does_not_share_a_stream_with_commands() {
        let net = &mut NetOut::default();
        let (mut peers, map) = connected(net);
        net.stream_ops.clear();
        peers.send(at(1), PEER, &VoterMessage::Forward("claims".into()), &map, net);
        peers.send(
            at(1),
            PEER,
            &VoterMessage::Beacon { committed: 1, overloaded: false, full: false },
            &map,
            net,
        );
        let [(bulk, StreamOp::Send(_)), (control, StreamOp::Send(_))] = net.stream_ops[..] else {
            panic!("{:?}", net.stream_ops)
        };
        assert_ne!(bulk, control);
    }

    #[test]
    fn a_stream_that_works_through_a_long_queue_is_kept_and_a_silent_one_is_not() {
        let net = &mut NetOut::default();
        let (mut peers, map) = connected(net);
        let batch = VoterMessage::Forward(vec![0; BYTES_PER_PROBE].into());
        (0..100).for_each(|_| peers.send(at(0), PEER, &batch, &map, net));
        let mut given_up = Vec::new();
        for now in (200..10_000).step_by(200).map(at) {
            peers.on_echo(now, PEER, Channel::Bulk, true);
            given_up.extend(peers.tick(now, &[PEER], &map, net));
        }
        assert!(
            !given_up.is_empty()
                && given_up.iter().all(|&(_, channel)| channel == Channel::Control)
        );
        assert_eq!(peers.able_to_vote_at(PEER), Some(at(0)), "an echo is as old as its probe");
    }
}
