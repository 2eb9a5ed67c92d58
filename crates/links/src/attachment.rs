//! Staying attached to one voter that has a leader, and knowing whether a majority is in reach.
//!
//! # Changing voters
//!
//! A node uses one voter, and keeps an idle stream to each of the others. When its voter is silent
//! or has had no leader for long, it pings the others one at a time and moves to the first that has
//! a leader. A false alarm therefore costs a ping, and a voter that dies or stalls causes no
//! handshakes, however many nodes were using it. Each node has its own order of preference, so they
//! spread evenly over the remaining voters, and return to their first choice once it is well.
//!
//! A voter behind a slow link is never silent. So while its pongs come late, the node pings one other
//! on each heartbeat, and moves to any that is far quicker. If all are slow, it stays.

mod link;
mod long_waits;
mod majority;
mod maps;
mod releases;
mod restores;
mod search;
mod slowest_pong;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{
    Addr, ClusterMap, FailureDetector, LeaderStatus, Location, Message, NetOut, Role, ServerId,
    StreamEvent, StreamId, Time, Trust, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::link::{Connection, VoterLink};
use self::long_waits::LongWaits;
pub use self::majority::Quorum;
use self::majority::{MajorityWatch, Proof};
use self::restores::Restores;
use self::search::Search;
use self::slowest_pong::SlowestPong;
use crate::map_seeker::{MapSeeker, crowd_factor};

/// Another voter must answer this many times as quickly to be worth sending everything again.
const FAR_QUICKER: u32 = 8;

/// A node's tie to the log, and the map that comes over it.
pub struct Attachment {
    map: ClusterMap,
    map_changed: bool,
    trust: Option<Trust>,
    /// The last map of a server that is no voter, if it claims to be newer than `map`.
    gossip: Option<ClusterMap>,
    /// The voters that such maps have named and shown voter certificates for, and where they are said to be.
    rumoured: BTreeMap<ServerId, Addr>,
    /// Where the cluster file puts the servers. The map cannot change while the voters have no leader.
    configured: BTreeMap<ServerId, Location>,
    own_server: Option<ServerId>,
    spread: usize,
    /// One for each voter, of the map or rumoured, the most preferred first.
    links: Vec<VoterLink>,
    /// The stream to the voter in use.
    current: Option<StreamId>,
    /// The stream, term and count of losses under which the log was last usable.
    last_route: Option<(StreamId, u64, u32)>,
    route_changes: u64,
    /// Watches the gaps between outcomes or replies while the owner waits for some.
    answers: FailureDetector,
    slowest_pong: SlowestPong,
    /// Since when the voter in use has been missing, silent or without a leader.
    leaderless_since: Option<Time>,
    search: Search,
    restores: Restores,
    long_waits: LongWaits,
    /// The place of the voter that was last compared with a slow one in use, and when.
    compared: (usize, Time),
    majority: MajorityWatch,
    polled_at: Time,
    /// When the owner was asked to poll again.
    wake_at: Time,
    /// The voters at whose addresses a handshake was refused.
    refusers: BTreeSet<ServerId>,
    /// Some node of the cluster has accepted this node's key.
    accepted: bool,
    seeker: MapSeeker,
    rng: SmallRng,
}

/// What became of a stream event.
pub enum Heard {
    Handled,
    /// A voter said something that is for the attachment's owner.
    FromVoter(Message),
    /// The stream is somebody else's.
    Other(StreamEvent),
}

fn locations(map: &ClusterMap) -> BTreeMap<ServerId, Location> {
    map.members.values().map(|it| (it.location.server, it.location)).collect()
}

impl Attachment {
    /// `spread` sets the order of preference among the voters, so it should differ between nodes. A
    /// server that votes prefers itself, because the two then fail together.
    pub fn new(map: ClusterMap, own_server: Option<ServerId>, spread: usize, now: Time) -> Self {
        let mut attachment = Attachment {
            configured: locations(&map),
            map,
            map_changed: true,
            trust: None,
            gossip: None,
            rumoured: BTreeMap::new(),
            own_server,
            spread,
            links: Vec::new(),
            current: None,
            last_route: None,
            route_changes: 0,
            answers: FailureDetector::new(timeouts::ANSWER_GAP),
            slowest_pong: SlowestPong::default(),
            leaderless_since: Some(now),
            search: Search::default(),
            restores: Restores::default(),
            long_waits: LongWaits::default(),
            compared: (0, Time::ZERO),
            majority: MajorityWatch::new(now),
            polled_at: now,
            wake_at: Time::NEVER,
            refusers: BTreeSet::new(),
            accepted: false,
            seeker: MapSeeker::new(spread),
            rng: SmallRng::seed_from_u64(spread as u64 ^ now.0),
        };
        attachment.follow_seats(now, &mut NetOut::default());
        attachment
    }

    /// For a node that begins with another map than that of its cluster file.
    pub fn with_configured(self, configured: &ClusterMap) -> Attachment {
        Attachment { configured: locations(configured), ..self }
    }

    /// The stream to the voter in use, which may have no leader.
    pub fn stream(&self) -> Option<StreamId> {
        self.current
    }

    /// The streams to all voters that have answered on them, whether in use or not.
    pub fn answering_streams(&self) -> impl Iterator<Item = StreamId> {
        let connections = self.links.iter().filter_map(|link| link.connection.as_ref());
        connections.filter(|it| it.status.is_some()).map(|it| it.stream)
    }

    /// The voter's last word, or no leader if there is no voter.
    pub fn status(&self) -> LeaderStatus {
        self.in_use().and_then(|connection| connection.status).unwrap_or_default()
    }

    /// The stream to the voter in use, if that has a leader.
    pub fn route(&self) -> Option<StreamId> {
        self.status().leader_term.and(self.current)
    }

    /// Rises whenever what was sent to the log may have been lost, and must be sent again. Until it
    /// does, all that was sent on [`Self::route`] will be answered.
    pub fn route_changes(&self) -> u64 {
        self.route_changes
    }

    /// For how long the voter in use has been missing, silent or without a leader.
    pub fn leaderless_for(&self, now: Time) -> Duration {
        self.leaderless_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether no majority of the voters has been in reach for so long that the caller should be
    /// told `no-majority`.
    pub fn majority_lost(&self, now: Time) -> bool {
        self.majority.is_lost(now)
    }

    /// What a write is told that was called at the start of `call`, and gives up at its end.
    pub fn quorum(&self, now: Time, call: Range<Time>) -> Quorum {
        self.majority.quorum(now, call)
    }

    /// Whether voters' answers, or this node's own host, have been very slow since about then. Others'
    /// silence then does not show that they are out of reach.
    pub fn is_strained_since(&self, since: Time) -> bool {
        self.majority.is_strained_since(since)
    }

    /// How long a sound server may take to answer on a new stream, if it is about as far as the voter.
    pub fn time_to_first_answer(&self) -> Duration {
        let round_trip = self.in_use().map_or(Duration::ZERO, |it| it.round_trip);
        round_trip * (link::ROUND_TRIPS_TO_FIRST_ANSWER + 1) + timeouts::HOLDER_SILENT
    }

    pub fn was_strained_within(&self, now: Time, span: Duration) -> bool {
        self.majority.strained_at().is_some_and(|at| now - at < span)
    }

    /// A server has answered a datagram. If it is a voter's, their queues are the same, and this may
    /// show them growing before any pong has come through.
    pub fn note_answer(&mut self, now: Time, server: ServerId, took: Duration) {
        let came_at = self.came_at(now);
        let delay = took.saturating_sub(now - came_at);
        if delay > timeouts::PING.max && self.links.iter().any(|link| link.voter == server) {
            self.majority.on_queue(came_at, delay);
        }
    }

    /// What has waited for a stalled node was not late.
    fn came_at(&self, now: Time) -> Time {
        now.min(self.wake_at + timeouts::OWN_STALL)
    }

    /// The date of the newest proof of a majority, for how long this node has stalled since, and when a
    /// healthy cluster would bring the next to a node that had not.
    pub fn newest_proof(&self, now: Time) -> Option<(Time, Duration, Time)> {
        let majority = &self.majority;
        let stalled = majority.stalled_since_proof();
        majority.has_proof().then(|| (majority.proven_at(), stalled, majority.proof_due_at(now)))
    }

    /// Whether a majority has been in reach so lately that no newer proof is missed yet.
    pub fn has_fresh_majority(&self, now: Time) -> bool {
        self.majority.is_fresh(now)
    }

    /// Whether a majority is in reach, but has no leader. A call that ends then is `busy`.
    pub fn awaits_election(&self, now: Time) -> bool {
        self.route().is_none() && self.majority.is_fresh(now)
    }

    /// The stream to a voter that says that the log waits for silent voters. The one in use may not
    /// know, if it is newer than the seats of those that wait.
    pub fn awaiting_voter(&self, now: Time) -> Option<StreamId> {
        let mut connections = self.links.iter().filter_map(|link| link.connection.as_ref());
        let says_so = |it: &&Connection| it.status.is_some_and(|status| status.awaits_voters);
        connections.find(|it| says_so(it) && now < it.suspect_at()).map(|it| it.stream)
    }

    /// A client calls this before each poll while it has a write open.
    pub fn note_writing(&mut self, now: Time) {
        self.majority.note_writing(now);
    }

    /// Whether there is a leader now, or a majority has been in reach since this node started. If
    /// not, a call that ends before [`Self::majority_lost`] has no ground for saying `busy`.
    pub fn has_seen_majority(&self) -> bool {
        self.majority.has_proof() || self.route().is_some()
    }

    /// Whether most voters refuse this node's key, and no node has accepted it. One that refuses may
    /// be of another cluster, and have only inherited a voter's address. Of those that have other keys of
    /// this very cluster, one is enough then, and most are even if the key used to be accepted.
    pub fn denied(&self) -> bool {
        let refusers = self.links.iter().filter(|link| self.refusers.contains(&link.voter));
        let with_other_keys = self.links.iter().filter(|link| link.has_other_keys).count();
        match self.accepted {
            true => with_other_keys > self.links.len() / 2,
            false => with_other_keys > 0 || refusers.count() > self.links.len() / 2,
        }
    }

    /// See [`chunkcast_wire::Core::on_other_keys`].
    pub fn on_other_keys(&mut self, stream: StreamId) {
        if let Some(index) = self.index_of(stream) {
            self.links[index].has_other_keys = true;
        }
    }

    /// Whether most voters are in reach, and this node lacks the log because they have no room for it.
    pub fn is_turned_away(&self, now: Time) -> bool {
        let is_full = |link: &&VoterLink| now < link.full_until;
        let answers = |it: &Connection| it.status.is_some() && now < it.suspect_at();
        let runs =
            |link: &&VoterLink| is_full(link) || link.connection.as_ref().is_some_and(answers);
        self.route().is_none()
            && self.links.iter().any(|link| is_full(&link))
            && self.links.iter().filter(runs).count() > self.links.len() / 2
    }

    /// Whether some node of the cluster has accepted this node's key.
    pub fn is_accepted(&self) -> bool {
        self.accepted
    }

    /// Names a server that is known to be in reach, in case a map is needed and no voter is.
    pub fn note_in_reach(&mut self, server: ServerId) {
        self.accepted = true;
        self.seeker.prefer(server);
    }

    pub fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) -> Heard {
        if self.seeker.owns(stream) {
            self.accepted |= matches!(event, StreamEvent::Message(_));
            if let Some((from, update)) = self.seeker.on_stream(now, stream, event, net) {
                self.on_sought(now, from, update, net);
            }
            return Heard::Handled;
        }
        let Some(index) = self.index_of(stream) else { return Heard::Other(event) };
        if let StreamEvent::Message(_) = event {
            self.on_whole_message(index);
        }
        match event {
            StreamEvent::Up { peer, .. } if peer != Role::Server(self.links[index].voter) => {
                self.disconnect(now, index, net);
            }
            StreamEvent::Up { .. } => {
                self.links[index].has_other_keys = false;
                self.links[index].other_release = None;
                let took = self.connection(index).silence(now);
                self.majority.on_delay(now, took);
            }
            StreamEvent::BytesSent(_) => {}
            StreamEvent::Closed { denied } => {
                self.refusers.extend(denied.then_some(self.links[index].voter));
                if self.current == Some(stream) && self.search.steps == 0 {
                    self.search.steps = index + 1;
                }
                self.disconnect(now, index, net);
                // A refusal is quick, so the first round of a search goes on at once.
                if self.search.steps < self.links.len() {
                    self.search.next_step_at = now;
                }
            }
            StreamEvent::Message(Message::Pong { status, majority_age_ms }) => {
                self.on_pong(now, index, status, majority_age_ms, net);
            }
            StreamEvent::Message(Message::TooManyStreams) => {
                self.accepted = true;
                self.links[index].full_until = now + timeouts::NO_ROOM_FOR_STREAM;
                return self.on_stream(now, stream, StreamEvent::Closed { denied: false }, net);
            }
            StreamEvent::Message(Message::StatusChanged(status)) => {
                self.on_status_changed(now, index, status);
            }
            // A voter sends its map before anything else, so nothing of another log is ever heard.
            StreamEvent::Message(Message::Map(update)) if !self.may_follow(&update) => {
                self.disconnect(now, index, net);
            }
            StreamEvent::Message(Message::Map(update))
                if self.restores.is_answered_by(stream, &update) =>
            {
                self.replace_map(now, stream, update, net)
            }
            StreamEvent::Message(Message::Map(update)) => {
                self.apply(now, update, Some(stream), net)
            }
            // A voter on standby may be out of date, and would send no correction. It says this again
            // when it is activated.
            StreamEvent::Message(Message::FullServers(_)) if self.current != Some(stream) => {}
            StreamEvent::Message(message) => {
                if matches!(message, Message::Outcomes { .. } | Message::Reply { .. }) {
                    self.connection(index).on_answer(now);
                    self.answers.on_answer(now);
                }
                return Heard::FromVoter(message);
            }
        }
        self.review_route(now);
        Heard::Handled
    }

    fn on_pong(
        &mut self,
        now: Time,
        index: usize,
        status: LeaderStatus,
        majority_age_ms: Option<u32>,
        net: &mut NetOut,
    ) {
        let connection = self.connection(index);
        let prompt = now < connection.suspect_at();
        let Some(pinged_at) = connection.on_pong(now) else { return };
        let (stream, is_first) = (connection.stream, connection.status.replace(status).is_none());
        if !is_first {
            self.slowest_pong.on_pong(now, now - pinged_at);
        }
        self.accepted = true;
        self.links[index].failed_dials = 0;
        if let Some(age_ms) = majority_age_ms {
            let came_at = self.came_at(now);
            let age = Duration::from_millis(age_ms.into());
            let proof = self.connection(index).proof(now, pinged_at, came_at, age);
            self.majority.on_proof(Proof { answered_at: self.most_vouched_at(), ..proof });
        }
        self.majority.on_delay(now, now - pinged_at);
        let standing_delay = self.in_use().and_then(Connection::standing_delay);
        if self.current == Some(stream) {
            if standing_delay.is_some() {
                self.compare_another(now);
            }
            return;
        }
        let is_quicker = standing_delay.is_some_and(|it| (now - pinged_at) * FAR_QUICKER <= it);
        let in_use_is_silent = self.in_use().is_none_or(|it| now >= it.suspect_at());
        // Only a routine ping leads back to the first choice, and those are seconds apart.
        let may_return = index == 0 && prompt && self.links[0].upkeep_pinged_at == pinged_at;
        let may_return = may_return && self.connection(index).standing_delay().is_none();
        let may_return = may_return && now >= self.links[0].avoided_until;
        let is_better = match status.leader_term {
            _ if self.awaits_rest_of_message(now, index) => false,
            Some(_) if status.is_left_behind && self.route().is_some() && !in_use_is_silent => {
                false
            }
            Some(_) if is_quicker || may_return => true,
            Some(_) if self.would_crowd(now, now - pinged_at) && !in_use_is_silent => false,
            Some(_) if self.status().is_left_behind => true,
            Some(_) if self.has_overdue_request() && now >= self.links[index].avoided_until => true,
            Some(_) => now >= self.unfit_from() || self.route().is_none(),
            // It will at least say at once when there is a leader again.
            None => in_use_is_silent,
        };
        if is_better && now < self.connection(index).late_at() {
            self.switch_to(now, index, net);
        }
    }

    /// Whether a voter whose pong `took` so long is better left alone for now. When most voters are slow, the
    /// quick ones lose touch with the leader. If all their nodes moved, they would bury its last proofs.
    fn would_crowd(&self, now: Time, took: Duration) -> bool {
        let is_far_quicker = |it: &Connection| it.round_trip * FAR_QUICKER <= took;
        self.in_use().is_some_and(is_far_quicker)
            && self.was_strained_within(now, timeouts::SLOW_MAJORITY)
            && self.leaderless_for(now) < timeouts::STARVED_PROOF
    }

    /// Brings the routine ping of the next voter forward, unless that has yet to answer the last.
    fn compare_another(&mut self, now: Time) {
        let ((last, at), count) = (self.compared, self.links.len());
        let is_idle = |&index: &usize| match &self.links[index].connection {
            Some(it) => Some(it.stream) != self.current && !it.owes_pong(),
            None => self.links[index].failed_dials == 0,
        };
        let next = (1..=count).map(|step| (last + step) % count).find(is_idle);
        if let Some(index) = next.filter(|_| now - at >= timeouts::HEARTBEAT) {
            self.links[index].upkeep_at = now;
            self.compared = (index, now);
        }
    }

    /// The latest time at or after which most voters were asked, and vouched for a majority.
    fn most_vouched_at(&self) -> Option<Time> {
        let vouched_at = |link: &VoterLink| link.connection.as_ref()?.vouched_at;
        let mut times = Vec::from_iter(self.links.iter().map(vouched_at));
        times.sort_by(|a, b| b.cmp(a));
        *times.get(times.len() / 2)?
    }

    /// It sends nothing, so that a server which has stopped polling in order to be fenced stays silent.
    fn on_status_changed(&mut self, now: Time, index: usize, new: LeaderStatus) {
        let proof_is_old = !self.majority.has_proof()
            || now - self.majority.proven_at() >= timeouts::LEADERLESS_VOTER;
        let connection = self.connection(index);
        connection.status = Some(new);
        // A leader is back after an outage, and only a pong can prove it.
        connection.wants_ping = proof_is_old && new.leader_term.is_some();
    }

    fn switch_to(&mut self, now: Time, index: usize, net: &mut NetOut) {
        if let Some(old) = self.current.and_then(|stream| self.index_of(stream)) {
            if self.connection(old).arriving_at.is_some() {
                // The rest would share our link with the next voter's copy.
                self.disconnect(now, old, net);
            } else {
                net.send(self.connection(old).stream, Message::Standby);
                self.links[old].upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
            }
        }
        // A voter sends no outcomes during `Standby`, so even a return to it is a new route.
        self.last_route = None;
        self.answers.cancel();
        let connection = self.connection(index);
        connection.ask(now, Message::Activate, net);
        self.current = Some(connection.stream);
    }

    /// Keeps `route_changes` and `leaderless_since` in step with the voter in use.
    fn review_route(&mut self, now: Time) {
        let status = self.status();
        if let (Some(stream), Some(term)) = (self.current, status.leader_term) {
            let route = Some((stream, term, status.losses));
            self.route_changes += u64::from(route != self.last_route);
            self.last_route = route;
        }
        if self.in_use().is_some_and(|it| it.has_leader() && now < it.suspect_at()) {
            self.leaderless_since = None;
        } else {
            self.leaderless_since.get_or_insert(now);
        }
    }

    /// `waiting` says that the owner expects an answer from the voter, so silence matters at once.
    pub fn poll(&mut self, now: Time, waiting: bool, net: &mut NetOut) -> Time {
        self.majority.on_polled(now, self.wake_at);
        self.polled_at = now;
        self.review_route(now);
        for connection in self.links.iter_mut().filter_map(|link| link.connection.as_mut()) {
            if std::mem::take(&mut connection.wants_ping) && !connection.owes_pong() {
                connection.ask(now, Message::Ping, net);
            }
        }
        self.watch_for_restore(now, net);
        if self.leaderless_since.is_none()
            && !self.restores.doubts_map()
            && (self.gossip.take().is_some() || !self.rumoured.is_empty())
        {
            self.rumoured.clear();
            self.map_changed = true;
            self.follow_seats(now, net);
        }
        let mut wake = self.poll_search(now, net);
        wake = wake.min(self.ping_voter_in_use(now, waiting, net));
        wake = wake.min(self.keep_up_standbys(now, net));
        if self.search_from() > now {
            wake = wake.min(self.search_from());
        }
        let only_has_file =
            self.map.version == 0 && self.in_use().is_none_or(|it| it.status.is_none());
        let doubt_after =
            if only_has_file { timeouts::DOUBT_CLUSTER_FILE } else { timeouts::DOUBT_MAP };
        // Voters that show a majority have not been replaced, and handshakes would only slow them.
        let has_voters = self.majority.is_fresh(now) || self.majority.is_slow(now);
        if self.leaderless_for(now) >= doubt_after * self.crowd_factor() && !has_voters {
            let known = (&self.map, &self.configured);
            wake = wake.min(self.seeker.poll(now, known, self.own_server, net));
        } else {
            self.seeker.stop(net);
        }
        self.wake_at = wake.max(now);
        wake
    }

    fn ping_voter_in_use(&mut self, now: Time, waiting: bool, net: &mut NetOut) -> Time {
        if waiting && self.route().is_some() {
            self.answers.expect(now);
        } else {
            self.answers.cancel();
        }
        let Some(index) = self.current.and_then(|stream| self.index_of(stream)) else {
            return Time::NEVER;
        };
        let connection = self.links[index].connection.as_mut().expect("it is in use");
        let heartbeat = self.majority.heartbeat(now);
        let probe_at = |connection: &Connection, answers: &FailureDetector| {
            let is_new = !connection.owes_pong() && answers.suspect_at() > connection.pinged_at;
            if is_new { answers.suspect_at() } else { Time::NEVER }
        };
        if now >= connection.heartbeat_at(heartbeat).min(probe_at(connection, &self.answers)) {
            connection.ask(now, Message::Ping, net);
        }
        if self.answers.is_suspect(now) {
            connection.hurry(self.slowest_pong.timeout());
        }
        // While the voter answers pings and nothing else, the pings come ever more seldom.
        if self.answers.suspect_at() <= connection.pinged_at {
            self.answers.back_off();
        }
        connection.heartbeat_at(heartbeat).min(probe_at(connection, &self.answers))
    }

    fn crowd_factor(&self) -> u32 {
        crowd_factor(&self.map, self.own_server)
    }

    fn index_of(&self, stream: StreamId) -> Option<usize> {
        let has_it = |it: &Connection| it.stream == stream;
        self.links.iter().position(|link| link.connection.as_ref().is_some_and(has_it))
    }

    fn connection(&mut self, index: usize) -> &mut Connection {
        self.links[index].connection.as_mut().expect("the link was found by its stream")
    }

    fn in_use(&self) -> Option<&Connection> {
        self.links[self.index_of(self.current?)?].connection.as_ref()
    }
}

#[cfg(test)]
mod tests;
