//! Staying attached to one voter that has a leader.

use std::time::Duration;

use chunkcast_wire::{
    ClusterMap, MapUpdate, Message, NetOut, Pulse, Role, ServerId, StreamEvent, StreamId, Time,
};

use crate::map_seeker::{MapSeeker, slowdown};
use crate::patience::Patience;

const PING_WHILE_IDLE: Duration = Duration::from_millis(400);
const PING_WHILE_WAITING: Duration = Duration::from_millis(30);
/// The least time for which a ping goes unanswered before the voter's word of a leader is doubted.
const PATIENCE_MIN: Duration = Duration::from_millis(60);
const PATIENCE_MAX: Duration = Duration::from_millis(400);
/// Longer than an election, so that one does not make every node dial every voter.
const LEADERLESS_PATIENCE: Duration = Duration::from_millis(600);
/// How long the voter in use has to learn of a leader that another has announced.
const OWN_VOTER_GRACE: Duration = Duration::from_millis(60);
/// Longer than a voter can be wrong about a leader, after a freeze or a held-up heartbeat.
const PROBATION: Duration = Duration::from_millis(500);
/// While searching, one more voter is dialled this often.
const DIAL_EVERY: Duration = Duration::from_millis(100);
/// Until so many lines are open, the next follows sooner: any two voters may be frozen at once.
const PROMPT_LINES: usize = 3;
/// A silent stream is dialled anew, because TCP backs off for longer than a cut may last.
const REDIAL_AFTER: Duration = Duration::from_millis(1000);
/// After this long with no leader, the map's voters may all have been replaced.
const DOUBT_MAP_AFTER: Duration = Duration::from_millis(800);
/// A file names only the founders, so it is doubted soon enough to find their successors before
/// a first call gives up on the majority.
const DOUBT_FILE_AFTER: Duration = Duration::from_millis(150);

/// A node's tie to the log: one stream to one voter, and the map that comes over it.
///
/// When that voter is silent or has no leader, the others are dialled one by one *without* hanging
/// up, and the first that has a leader is kept. A false alarm therefore costs one handshake.
pub struct Attachment {
    map: ClusterMap,
    map_changed: bool,
    /// At most one for each seat.
    lines: Vec<Line>,
    current: Option<StreamId>,
    route_changes: u64,
    own_server: Option<ServerId>,
    next_seat: usize,
    /// Seats to skip after each attachment, so that a failed voter's guests do not all go to one.
    skip: usize,
    /// Streams closed on us since a voter last had a leader.
    refusals: usize,
    dial_at: Time,
    round_trip: Duration,
    patience: Patience,
    leader_seen_at: Time,
    /// Since when a leader has been vouched for again, after a long time with none.
    on_probation_since: Option<Time>,
    denied: bool,
    seeker: MapSeeker,
}

struct Line {
    stream: StreamId,
    voter: ServerId,
    pulse: Option<Pulse>,
    heard_at: Time,
    /// When the unanswered `Attach` or `Ping` left.
    asked_at: Option<Time>,
    /// When to ping at the latest.
    ping_by: Time,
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
    /// `spread` picks the first voter, so it should differ between nodes. A server that votes
    /// prefers itself, because the two then fail together.
    pub fn new(map: ClusterMap, own_server: Option<ServerId>, spread: usize, now: Time) -> Self {
        let own_seat = map.seats.iter().position(|seat| Some(seat.server) == own_server);
        Attachment {
            next_seat: own_seat.unwrap_or(spread % map.seats.len().max(1)),
            skip: spread / map.seats.len().max(1),
            map,
            map_changed: true,
            lines: Vec::new(),
            current: None,
            route_changes: 0,
            own_server,
            refusals: 0,
            dial_at: now,
            round_trip: Duration::ZERO,
            patience: Patience::default(),
            leader_seen_at: now,
            on_probation_since: None,
            denied: false,
            seeker: MapSeeker::new(spread),
        }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The map, if it has changed since the last call.
    pub fn take_new_map(&mut self) -> Option<&ClusterMap> {
        std::mem::take(&mut self.map_changed).then_some(&self.map)
    }

    /// The stream to the voter in use, which may have no leader.
    pub fn stream(&self) -> Option<StreamId> {
        self.current
    }

    /// The voter's last word, or no leader if there is no voter.
    pub fn pulse(&self) -> Pulse {
        self.current_line().and_then(|line| line.pulse).unwrap_or_default()
    }

    /// The stream to the voter in use, if that has a leader.
    pub fn route(&self) -> Option<StreamId> {
        self.pulse().leader_term.and(self.current)
    }

    /// Rises whenever what was sent to the log may have been dropped, and should be sent again.
    pub fn route_changes(&self) -> u64 {
        self.route_changes
    }

    /// For how long no voter has vouched for a leader. Zero while one does.
    pub fn leaderless_for(&self, now: Time) -> Duration {
        match self.current_line() {
            Some(line) if self.route().is_some() && now < self.overdue_at(line) => Duration::ZERO,
            _ => now - self.leader_seen_at,
        }
    }

    /// Whether voters refuse this node's key.
    pub fn denied(&self) -> bool {
        self.denied
    }

    /// Names a server that is known to be in reach, in case a map is needed and no voter is.
    pub fn note_in_reach(&mut self, server: ServerId) {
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
            if let Some(update) = self.seeker.on_stream(now, stream, event, net) {
                self.apply(update, None, net);
            }
            return Heard::Handled;
        }
        let Some(index) = self.lines.iter().position(|line| line.stream == stream) else {
            return Heard::Other(event);
        };
        match event {
            StreamEvent::Up { peer } if peer != Role::Server(self.lines[index].voter) => {
                self.hang_up(net, |line| line.stream == stream);
            }
            StreamEvent::Up { .. } | StreamEvent::BytesSent(_) => {}
            StreamEvent::Closed { denied } => {
                self.denied |= denied;
                self.hang_up(net, |line| line.stream == stream);
                // A refusal is quick, so go on at once, but rest after each round.
                self.refusals += 1;
                if !self.refusals.is_multiple_of(self.map.seats.len()) {
                    self.dial_at = now;
                }
            }
            StreamEvent::Message(Message::Pulse(it)) => self.on_pulse(now, index, it, true, net),
            StreamEvent::Message(Message::NewPulse(it)) => {
                self.on_pulse(now, index, it, false, net)
            }
            // A voter sends its map before anything else, so nothing of another log is ever heard.
            StreamEvent::Message(Message::Map(update)) if !self.map.is_continued_by(&update) => {
                self.hang_up(net, |line| line.stream == stream);
            }
            StreamEvent::Message(Message::Map(update)) => self.apply(update, Some(stream), net),
            StreamEvent::Message(message) => return Heard::FromVoter(message),
        }
        Heard::Handled
    }

    fn on_answer(&mut self, now: Time, index: usize) {
        let line = &mut self.lines[index];
        line.heard_at = now;
        if let Some(asked_at) = line.asked_at.take() {
            self.round_trip = (self.round_trip * 7 + (now - asked_at).min(PATIENCE_MAX)) / 8;
            self.patience.on_waited(now, now - asked_at);
        }
        self.denied = false;
    }

    fn on_pulse(&mut self, now: Time, index: usize, pulse: Pulse, asked: bool, net: &mut NetOut) {
        let on_time = now < self.overdue_at(&self.lines[index]);
        if asked {
            self.on_answer(now, index);
        }
        let line = &mut self.lines[index];
        let stream = line.stream;
        let before = line.pulse.replace(pulse).map(|pulse| pulse.leader_term);
        let in_use = self.current == Some(stream);
        if !asked && !on_time {
            // Behind a one-way cut a voter is heard and hears nothing, so its leader is of no use.
            self.route_changes += u64::from(in_use);
            return;
        }
        if !asked && !in_use && self.current_line().is_some_and(|it| now < self.overdue_at(it)) {
            // After a long election everyone has a line to every voter. If all took the first to
            // bring the news, it would get the whole cluster. This one is asked again shortly.
            let line = &mut self.lines[index];
            line.ping_by = now + OWN_VOTER_GRACE;
            return;
        }
        // Word that a leader is gone shows that it led until just now, unless the word was held up.
        if pulse.leader_term.is_some() || (in_use && on_time && before.flatten().is_some()) {
            self.see_leader(now);
        }
        if in_use && (pulse.leader_term.is_none() || !on_time) {
            self.on_probation_since = None;
        }
        if pulse.leader_term.is_some() {
            if !in_use || before != Some(pulse.leader_term) {
                self.route_changes += 1;
            }
            if !in_use {
                self.on_moving(now);
            }
            (self.current, self.refusals) = (Some(stream), 0);
            self.hang_up(net, |line| line.stream != stream);
        } else if self.current.is_none() {
            self.route_changes += 1;
            self.current = Some(stream);
        }
    }

    /// The voter that is left may only have been slow, and then the next may be too.
    fn on_moving(&mut self, now: Time) {
        if let Some(asked_at) = self.current_line().and_then(|line| line.asked_at) {
            self.patience.on_waited(now, now - asked_at);
        }
        self.next_seat += self.skip;
    }

    /// A leader that returns is used at once, but ends the count of time without one only if it stays.
    fn see_leader(&mut self, now: Time) {
        let was_long_gone = now - self.leader_seen_at >= LEADERLESS_PATIENCE;
        if !was_long_gone || now - *self.on_probation_since.get_or_insert(now) >= PROBATION {
            (self.leader_seen_at, self.on_probation_since) = (now, None);
        }
    }

    /// `waiting` says that the owner expects something from the log, so silence matters at once.
    pub fn poll(&mut self, now: Time, waiting: bool, net: &mut NetOut) -> Time {
        self.hang_up(net, |line| line.asked_at.is_some_and(|at| now - at >= REDIAL_AFTER));
        let hurried = waiting && self.route().is_some();
        let ping_after = if hurried {
            (PING_WHILE_WAITING * self.slowdown()).min(PING_WHILE_IDLE)
        } else {
            PING_WHILE_IDLE
        };
        let mut wake = Time::NEVER;
        for line in &mut self.lines {
            let ping_at = line.ping_by.min(line.heard_at + ping_after);
            if line.asked_at.is_none() && now >= ping_at {
                net.send(line.stream, Message::Ping);
                (line.asked_at, line.ping_by) = (Some(now), Time::NEVER);
            }
            wake = wake.min(line.asked_at.map_or(ping_at, |at| at + REDIAL_AFTER));
        }
        let search_at = self.search_at().max(self.dial_at);
        if now >= search_at {
            self.dial(now, net);
        }
        let only_has_file = self.map.version == 0 && self.current.is_none();
        let doubt_after = if only_has_file { DOUBT_FILE_AFTER } else { DOUBT_MAP_AFTER };
        if self.leaderless_for(now) >= doubt_after * self.slowdown() {
            wake = wake.min(self.seeker.poll(now, &self.map, self.own_server, net));
        } else {
            self.seeker.stop(net);
        }
        wake.min(search_at.max(self.dial_at))
    }

    /// A server of a large cluster pings less and waits longer. When a voter is merely slow, all its
    /// guests dial at once, and their handshakes make the next one slow. Meanwhile writers get round
    /// a frozen voter by hedging to servers that are attached to others.
    fn slowdown(&self) -> u32 {
        slowdown(&self.map, self.own_server)
    }

    fn search_at(&self) -> Time {
        let Some(line) = self.current_line() else { return Time::ZERO };
        match self.route() {
            Some(_) => {
                let patience = (self.patience.span() * self.slowdown()).min(PATIENCE_MAX);
                line.asked_at.map_or(Time::NEVER, |at| at + patience)
            }
            None => self.overdue_at(line).min(self.leader_seen_at + LEADERLESS_PATIENCE),
        }
    }

    fn overdue_at(&self, line: &Line) -> Time {
        let patience = (self.round_trip * 4).clamp(PATIENCE_MIN, PATIENCE_MAX);
        line.asked_at.map_or(Time::NEVER, |at| at + patience)
    }

    fn dial(&mut self, now: Time, net: &mut NetOut) {
        // Lines are redialled after a second. If that is for want of time at the voters, hundreds
        // of servers must not keep up the pace.
        let in_vain = self.leaderless_for(now) >= REDIAL_AFTER;
        let slowdown = if in_vain { self.slowdown() } else { 1 };
        self.dial_at = now + DIAL_EVERY * slowdown;
        for _ in 0..self.map.seats.len() {
            let voter = self.map.seats[self.next_seat % self.map.seats.len()].server;
            self.next_seat += 1;
            let Some(location) = self.map.location(voter) else { continue };
            if self.lines.iter().all(|line| line.voter != voter) {
                let stream = net.open(location.voter_addr());
                let (map_version, founding) = (self.map.version, self.map.founding);
                net.send(stream, Message::Attach { map_version, founding });
                let (asked_at, ping_by) = (Some(now), Time::NEVER);
                self.lines.push(Line {
                    stream,
                    voter,
                    pulse: None,
                    heard_at: now,
                    asked_at,
                    ping_by,
                });
                let only_silence = self.refusals == 0
                    && self.lines.iter().all(|it| it.pulse.is_none_or(|p| p.leader_term.is_some()));
                if only_silence && slowdown == 1 && self.lines.len() < PROMPT_LINES {
                    self.dial_at = self.dial_at.min(now + self.patience.span());
                }
                return;
            }
        }
    }

    fn hang_up(&mut self, net: &mut NetOut, unwanted: impl Fn(&Line) -> bool) {
        for line in self.lines.extract_if(.., |line| unwanted(line)) {
            net.close(line.stream);
            self.current.take_if(|current| *current == line.stream);
        }
    }

    /// `from` is the line that brought the update, if one did.
    pub fn apply(&mut self, update: MapUpdate, from: Option<StreamId>, net: &mut NetOut) {
        let founding = self.map.founding;
        self.map_changed |= self.map.apply(update);
        // Voters that have answered so far belong to the log that was just replaced.
        if founding.is_some() && self.map.founding != founding {
            self.hang_up(net, |line| Some(line.stream) != from);
        }
    }

    fn current_line(&self) -> Option<&Line> {
        self.lines.iter().find(|line| Some(line.stream) == self.current)
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::StreamOp;

    use super::*;
    use crate::tests::{map_of, ms};

    fn opened(net: &mut NetOut) -> Vec<StreamId> {
        let opens = net.stream_ops.drain(..).filter(|(_, op)| matches!(op, StreamOp::Open(_)));
        opens.map(|(stream, _)| stream).collect()
    }

    fn pulse(leader_term: Option<u64>) -> StreamEvent {
        StreamEvent::Message(Message::Pulse(Pulse { leader_term, overloaded: false }))
    }

    fn attached(net: &mut NetOut) -> (Attachment, StreamId) {
        let mut attachment = Attachment::new(map_of(6), None, 0, ms(0));
        attachment.poll(ms(0), false, net);
        let stream = opened(net)[0];
        attachment.on_stream(ms(1), stream, pulse(Some(1)), net);
        (attachment, stream)
    }

    #[test]
    fn a_silent_voter_is_left_only_for_one_that_has_a_leader() {
        let net = &mut NetOut::default();
        let (mut attachment, first) = attached(net);
        attachment.poll(ms(100), true, net);
        assert_eq!(opened(net), []);
        attachment.poll(ms(170), true, net);
        let second = opened(net)[0];
        attachment.on_stream(ms(171), second, pulse(None), net);
        assert_eq!(attachment.route(), Some(first));
        assert_eq!(attachment.leaderless_for(ms(171)), Duration::from_millis(170));

        let changes = attachment.route_changes();
        attachment.on_stream(ms(172), second, pulse(Some(2)), net);
        assert_eq!(attachment.route(), Some(second));
        assert!(attachment.route_changes() > changes);
        assert_eq!(net.stream_ops, [(first, StreamOp::Close)]);
    }

    #[test]
    fn two_frozen_voters_in_a_row_are_passed_in_under_100_ms() {
        let net = &mut NetOut::default();
        let (mut attachment, _) = attached(net);
        let dials = (500..600).filter(|&at| {
            attachment.poll(ms(at), true, net);
            !opened(net).is_empty()
        });
        assert_eq!(dials.count(), 2);
    }

    #[test]
    fn dead_voters_are_not_dialled_in_a_tight_loop_beside_a_live_one() {
        for live in 0..5 {
            let net = &mut NetOut::default();
            let mut attachment = Attachment::new(map_of(6), None, live, ms(0));
            attachment.poll(ms(0), false, net);
            attachment.on_stream(ms(1), opened(net)[0], pulse(None), net);
            let mut refused = || {
                attachment.poll(ms(700), false, net);
                let closed = StreamEvent::Closed { denied: false };
                opened(net).pop().map(|stream| attachment.on_stream(ms(700), stream, closed, net))
            };
            assert_eq!((0..100).map_while(|_| refused()).count(), 5);
        }
    }

    #[test]
    fn a_new_client_soon_asks_servers_when_the_founders_are_dead_or_silent() {
        for refused in [false, true] {
            let (net, map) = (&mut NetOut::default(), map_of(6));
            let survivor = StreamOp::Open(map.location(ServerId(5)).unwrap().addr);
            let mut attachment = Attachment::new(map, None, 5, ms(0));
            let asks_survivor = |now| {
                attachment.poll(now, true, net);
                let found = net.stream_ops.iter().any(|(_, op)| *op == survivor);
                for stream in opened(net).into_iter().filter(|_| refused) {
                    attachment.on_stream(now, stream, StreamEvent::Closed { denied: false }, net);
                }
                found
            };
            assert!((0..500).map(ms).any(asks_survivor));
        }
    }

    #[test]
    fn late_word_of_a_lost_leader_does_not_restart_the_wait_for_one() {
        let net = &mut NetOut::default();
        let (mut attachment, stream) = attached(net);
        attachment.poll(ms(31), true, net);
        attachment.on_stream(ms(901), stream, pulse(None), net);
        assert_eq!(attachment.leaderless_for(ms(901)), Duration::from_millis(900));
    }

    #[test]
    fn news_of_a_leader_from_a_voter_that_does_not_answer_counts_for_nothing() {
        let net = &mut NetOut::default();
        let (mut attachment, stream) = attached(net);
        attachment.poll(ms(31), true, net);
        let news = Message::NewPulse(Pulse { leader_term: Some(2), overloaded: false });
        attachment.on_stream(ms(901), stream, StreamEvent::Message(news), net);
        assert_eq!(attachment.leaderless_for(ms(901)), Duration::from_millis(900));
    }

    #[test]
    fn a_leader_that_returns_only_for_a_moment_does_not_restart_the_wait() {
        let leaderless_after = |stays_ms: u64| {
            let net = &mut NetOut::default();
            let (mut attachment, stream) = attached(net);
            attachment.on_stream(ms(2), stream, pulse(None), net);
            attachment.on_stream(ms(1002), stream, pulse(Some(1)), net);
            assert_eq!(attachment.leaderless_for(ms(1002)), Duration::ZERO);
            attachment.on_stream(ms(1002 + stays_ms), stream, pulse(None), net);
            attachment.leaderless_for(ms(1002 + stays_ms)).as_millis()
        };
        assert_eq!([leaderless_after(400), leaderless_after(500)], [1400, 0]);
    }

    #[test]
    fn an_election_dials_nobody_but_changes_the_route() {
        let net = &mut NetOut::default();
        let (mut attachment, stream) = attached(net);
        let changes = attachment.route_changes();
        attachment.on_stream(ms(300), stream, pulse(None), net);
        attachment.poll(ms(690), true, net);
        assert_eq!((attachment.route(), opened(net)), (None, vec![]));
        attachment.on_stream(ms(695), stream, pulse(Some(2)), net);
        assert_eq!(attachment.route_changes(), changes + 1);
    }
}
