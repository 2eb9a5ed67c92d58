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
//!
//! # Whose map counts
//!
//! Only a voter's, and a successor's only if an admin has signed for it. The map of any other server
//! is gossip. It says where to look, for voters whose voter certificates it shows and for chunks in a
//! minority, and is forgotten as soon as there is a leader.

mod link;
mod majority;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{
    Addr, ClusterMap, FailureDetector, LeaderStatus, MapUpdate, Message, NetOut, Role, ServerId,
    StreamEvent, StreamId, Time, Trust, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::link::{Connection, VoterLink};
pub use self::majority::Quorum;
use self::majority::{MajorityWatch, Proof};
use crate::map_seeker::{MapSeeker, crowd_factor};

/// Servers of the largest clusters wait at most this many times as long as a client to replace a
/// silent stream or to open a spare one.
const MAX_DIAL_STRETCH: u32 = 4;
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
    /// Since when the voter in use has been missing, silent or without a leader.
    leaderless_since: Option<Time>,
    search: Search,
    /// The place of the voter that was last compared with a slow one in use, and when.
    compared: (usize, Time),
    majority: MajorityWatch,
    /// When the owner was asked to poll again.
    wake_at: Time,
    /// The voters at whose addresses a handshake was refused.
    refusers: BTreeSet<ServerId>,
    /// Some node of the cluster has accepted this node's key.
    accepted: bool,
    seeker: MapSeeker,
    rng: SmallRng,
}

/// The progress of asking the other voters, while the one in use is of no use.
#[derive(Default)]
struct Search {
    /// The number of steps taken, which also picks the next voter.
    steps: usize,
    next_step_at: Time,
    /// When a silent stream was last replaced.
    replaced_at: Time,
}

/// What became of a stream event.
pub enum Heard {
    Handled,
    /// A voter said something that is for the attachment's owner.
    FromVoter(Message),
    /// The stream is somebody else's.
    Other(StreamEvent),
}

impl Attachment {
    /// `spread` sets the order of preference among the voters, so it should differ between nodes. A
    /// server that votes prefers itself, because the two then fail together.
    pub fn new(map: ClusterMap, own_server: Option<ServerId>, spread: usize, now: Time) -> Self {
        let mut attachment = Attachment {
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
            leaderless_since: Some(now),
            search: Search::default(),
            compared: (0, Time::ZERO),
            majority: MajorityWatch::new(now),
            wake_at: Time::NEVER,
            refusers: BTreeSet::new(),
            accepted: false,
            seeker: MapSeeker::new(spread),
            rng: SmallRng::seed_from_u64(spread as u64 ^ now.0),
        };
        attachment.follow_seats(now, &mut NetOut::default());
        attachment
    }

    /// Without this no voter certificate can be checked, so the node hears only the voters of its own map, and
    /// follows no successor.
    pub fn with_trust(self, trust: Trust) -> Self {
        Attachment { trust: Some(trust), ..self }
    }

    pub fn trust(&self) -> Option<&Trust> {
        self.trust.as_ref()
    }

    /// Takes a map from an admin.
    pub fn offer_map(&mut self, now: Time, update: MapUpdate, net: &mut NetOut) {
        self.apply(now, update, None, net);
    }

    /// Takes a map that a server has sent unasked, if that server is one of its voters.
    pub fn on_announced(&mut self, now: Time, from: ServerId, update: MapUpdate, net: &mut NetOut) {
        if self.voters_by(&update).contains(&from) {
            self.apply(now, update, None, net);
        }
    }

    /// Whether this map is of the node's log, or of a successor that an admin has ordered.
    pub fn may_follow(&self, update: &MapUpdate) -> bool {
        let is_ordered =
            |trust: &Trust| trust.is_ordered(update.founding, &update.voter_certificates);
        self.map.is_continued_by(update)
            && (self.map.founding.is_none_or(|own| Some(own) == update.founding)
                || self.trust.as_ref().is_some_and(is_ordered))
    }

    /// Where servers are said to be. With no leader in reach that may be any server's word, so it is
    /// good only for finding bytes that are verified anyway.
    pub fn directory(&self) -> &ClusterMap {
        self.gossip.as_ref().unwrap_or(&self.map)
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The map, if it or the directory has changed since the last call.
    pub fn take_new_map(&mut self) -> Option<&ClusterMap> {
        std::mem::take(&mut self.map_changed).then_some(&self.map)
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
    /// be of another cluster, and have only inherited a voter's address.
    pub fn denied(&self) -> bool {
        let refusers = self.links.iter().filter(|link| self.refusers.contains(&link.voter));
        !self.accepted && refusers.count() > self.links.len() / 2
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
        match event {
            StreamEvent::Up { peer, .. } if peer != Role::Server(self.links[index].voter) => {
                self.disconnect(now, index, net);
            }
            StreamEvent::Up { .. } => {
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
            StreamEvent::Message(Message::StatusChanged(status)) => {
                self.on_status_changed(now, index, status);
            }
            // A voter sends its map before anything else, so nothing of another log is ever heard.
            StreamEvent::Message(Message::Map(update)) if !self.may_follow(&update) => {
                self.disconnect(now, index, net);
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
        connection.status = Some(status);
        let stream = connection.stream;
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
        let is_better = match status.leader_term {
            Some(_) if is_quicker || may_return => true,
            Some(_) => now >= self.search_from() || self.route().is_none(),
            // It will at least say at once when there is a leader again.
            None => in_use_is_silent,
        };
        if is_better && now < self.connection(index).late_at() {
            self.switch_to(now, index, net);
        }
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
            net.send(self.connection(old).stream, Message::Standby);
            self.links[old].upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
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
        self.review_route(now);
        for connection in self.links.iter_mut().filter_map(|link| link.connection.as_mut()) {
            if std::mem::take(&mut connection.wants_ping) && !connection.owes_pong() {
                connection.ask(now, Message::Ping, net);
            }
        }
        if self.leaderless_since.is_none() && self.gossip.take().is_some() {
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
            wake = wake.min(self.seeker.poll(now, &self.map, self.own_server, net));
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
        // While the voter answers pings and nothing else, the pings come ever more seldom.
        if self.answers.suspect_at() <= connection.pinged_at {
            self.answers.back_off();
        }
        connection.heartbeat_at(heartbeat).min(probe_at(connection, &self.answers))
    }

    /// From when other voters should be asked, as things stand.
    fn search_from(&self) -> Time {
        let Some(connection) = self.in_use() else { return Time::ZERO };
        let leaderless = self.leaderless_since.filter(|_| !connection.has_leader());
        let given_up_at = leaderless.map_or(Time::NEVER, |at| at + timeouts::LEADERLESS_VOTER);
        given_up_at.min(connection.suspect_at()).min(connection.late_at())
    }

    fn poll_search(&mut self, now: Time, net: &mut NetOut) -> Time {
        if now < self.search_from() || self.links.is_empty() {
            // A voter that has yet to answer proves nothing, and may be about to refuse.
            if self.in_use().is_some_and(|it| it.status.is_some()) {
                self.search = Search::default();
            }
            return Time::NEVER;
        }
        if now < self.search.next_step_at {
            return self.search.next_step_at;
        }
        let mut asked = None;
        for _ in 0..self.links.len() {
            let index = self.search.steps % self.links.len();
            self.search.steps += 1;
            if self.ask_in_search(now, index, net) {
                asked = self.links[index].connection.as_ref().map(Connection::timeout);
                break;
            }
        }
        // The first round waits only for silence, as any two voters may be frozen at once.
        let round = ((self.search.steps - 1) / self.links.len()) as u32;
        let pause = match asked {
            Some(timeout) if round == 0 => timeout,
            _ => timeouts::VOTER_SEARCH.stretched(self.crowd_factor()).pause(round, &mut self.rng),
        };
        self.search.next_step_at = now + pause;
        self.search.next_step_at
    }

    /// Returns whether there was anything to ask of this voter.
    fn ask_in_search(&mut self, now: Time, index: usize, net: &mut NetOut) -> bool {
        let mut connections = self.links.iter().filter_map(|link| link.connection.as_ref());
        let hears_some = connections.any(|it| it.status.is_some() && now < it.suspect_at());
        let stuck_after = match self.own_server {
            _ if self.majority.is_slow(now) => timeouts::STANDBY_STUCK,
            // A server with a seat may be the one that restarted voters wait to hear from.
            Some(own) if hears_some && self.map.seats.iter().all(|seat| seat.server != own) => {
                timeouts::STANDBY_STUCK
            }
            _ => timeouts::VOTER_STUCK * self.crowd_factor().min(MAX_DIAL_STRETCH),
        };
        // One at a time, so that each gets longer. A starved voter needs that for its handshakes.
        let silence = |link: &VoterLink| link.connection.as_ref().map(|it| it.silence(now));
        let own = silence(&self.links[index]);
        if own >= Some(stuck_after)
            && own == self.links.iter().filter_map(silence).max()
            && now - self.search.replaced_at >= stuck_after / 2
        {
            self.search.replaced_at = now;
            self.disconnect(now, index, net);
        }
        match &mut self.links[index].connection {
            None => self.connect(now, index, net),
            Some(connection) if connection.owes_pong() => false,
            Some(connection) if Some(connection.stream) == self.current => false,
            Some(connection) => {
                connection.ask(now, Message::Ping, net);
                true
            }
        }
    }

    /// Opens, pings and replaces the streams that are kept in reserve, at a leisurely pace.
    fn keep_up_standbys(&mut self, now: Time, net: &mut NetOut) -> Time {
        let mut wake = Time::NEVER;
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            match &mut link.connection {
                Some(connection) if Some(connection.stream) == self.current => continue,
                _ if now < link.upkeep_at => {}
                Some(connection) if connection.silence(now) >= timeouts::STANDBY_STUCK => {
                    self.disconnect(now, index, net);
                }
                connection => {
                    link.upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
                    link.upkeep_pinged_at = now;
                    match connection {
                        Some(connection) if connection.owes_pong() => {}
                        Some(connection) => connection.ask(now, Message::Ping, net),
                        None => _ = self.connect(now, index, net),
                    }
                }
            }
            wake = wake.min(self.links[index].upkeep_at);
        }
        wake
    }

    /// Opens a stream, and uses it at once if no other is in use. Returns whether it could.
    fn connect(&mut self, now: Time, index: usize, net: &mut NetOut) -> bool {
        let VoterLink { voter, failed_dials, .. } = self.links[index];
        let mapped = self.map.location(voter).map(|location| location.voter_addr());
        let rumoured = self.rumoured.get(&voter).copied();
        // The map may be old, and the rumour false.
        let addr = if failed_dials % 2 == 0 { rumoured.or(mapped) } else { mapped.or(rumoured) };
        let Some(addr) = addr else { return false };
        let mut connection = Connection::new(net.open(addr), self.crowd_factor());
        let (map_version, founding) = (self.map.version, self.map.founding);
        connection.ask(now, Message::Attach { map_version, founding }, net);
        if self.links.iter().all(|link| link.connection.is_none()) {
            self.current = Some(connection.stream);
        } else {
            net.send(connection.stream, Message::Standby);
        }
        let link = &mut self.links[index];
        link.connection = Some(connection);
        link.failed_dials = link.failed_dials.saturating_add(1);
        link.upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
        true
    }

    fn disconnect(&mut self, now: Time, index: usize, net: &mut NetOut) {
        let pause = self.standby_dial_pause(self.links[index].failed_dials);
        let link = &mut self.links[index];
        link.upkeep_at = now + pause;
        if let Some(Connection { stream, .. }) = link.connection.take() {
            net.close(stream);
            self.current.take_if(|current| *current == stream);
        }
    }

    fn standby_dial_pause(&mut self, failures: u32) -> Duration {
        let stretch = self.crowd_factor().min(MAX_DIAL_STRETCH);
        timeouts::STANDBY_DIAL.stretched(stretch).pause(failures, &mut self.rng)
    }

    /// Who may be taken for a voter of the update's log, by what the node knows and the update shows.
    fn voters_by(&self, update: &MapUpdate) -> BTreeSet<ServerId> {
        match &self.trust {
            Some(trust) => trust.voters(&self.map, update.founding, &update.voter_certificates),
            None => self.map.seats.iter().map(|seat| seat.server).collect(),
        }
    }

    fn on_sought(&mut self, now: Time, from: ServerId, update: MapUpdate, net: &mut NetOut) {
        if !self.map.is_behind(&update) || !self.may_follow(&update) {
            return;
        }
        let voters = self.voters_by(&update);
        if voters.contains(&from) {
            return self.apply(now, update, None, net);
        }
        let mut gossip = self.map.clone();
        gossip.apply(update);
        for (&server, &member) in &self.map.members {
            gossip.members.insert_if_absent(server, member);
        }
        let seated = gossip.seats.iter().filter(|seat| voters.contains(&seat.server));
        let locations = seated.filter_map(|seat| gossip.location(seat.server));
        self.rumoured.extend(locations.map(|at| (at.server, at.voter_addr())));
        (self.gossip, self.map_changed) = (Some(gossip), true);
        self.follow_seats(now, net);
    }

    /// `from` is the stream of the voter that brought the update, if a voter did.
    fn apply(&mut self, now: Time, update: MapUpdate, from: Option<StreamId>, net: &mut NetOut) {
        let founding = self.map.founding;
        if !self.may_follow(&update) || !self.map.apply(update) {
            return;
        }
        self.map_changed = true;
        self.gossip
            .take_if(|it| it.founding != self.map.founding || it.version <= self.map.version);
        if self.gossip.is_none() {
            self.rumoured.clear();
        }
        // Voters that have answered so far belong to the log that was just replaced.
        if founding.is_some() && self.map.founding != founding {
            let source = from.and_then(|stream| self.index_of(stream));
            for index in (0..self.links.len()).filter(|&index| Some(index) != source) {
                self.disconnect(now, index, net);
            }
        }
        self.follow_seats(now, net);
    }

    /// Makes `links` match the voters of the map, in this node's order of preference.
    fn follow_seats(&mut self, now: Time, net: &mut NetOut) {
        let mut voters: Vec<ServerId> = self.map.seats.iter().map(|seat| seat.server).collect();
        let is_new = |voter: &&ServerId| self.map.seats.iter().all(|seat| seat.server != **voter);
        voters.extend(self.rumoured.keys().filter(is_new));
        let count = voters.len();
        if count > 1 {
            let own = voters.iter().position(|&voter| Some(voter) == self.own_server);
            voters.rotate_left(own.unwrap_or(self.spread % count));
            // Nodes with the same first choice differ in their second.
            voters[1..].rotate_left(self.spread / count % (count - 1));
        }
        for index in 0..self.links.len() {
            if !voters.contains(&self.links[index].voter) {
                self.disconnect(now, index, net);
            }
        }
        let mut old = std::mem::take(&mut self.links);
        for voter in voters {
            let link = match old.iter().position(|link| link.voter == voter) {
                Some(place) => old.swap_remove(place),
                None => VoterLink::new(voter, now + self.standby_dial_pause(0)),
            };
            self.links.push(link);
        }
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
