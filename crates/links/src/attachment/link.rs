//! One node's connection to one voter.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{
    FailureDetector, LeaderStatus, Message, NetOut, ServerId, StreamId, Time, TimeoutBounds,
    timeouts,
};

use super::majority::Proof;

/// Ages are rounded, and two clocks drift apart. So a voter's proof is surely a new one only if it is
/// newer than the last by this much, plus this part of the time between the pings.
const NEWER_PROOF: (Duration, u32) = (Duration::from_millis(10), 8);

/// A voter that owes this many pongs is sent no further heartbeats. Even a writer's take 2 s to
/// reach it, by when no pong would be of use as a proof.
const MAX_UNANSWERED_PINGS: usize = 20;

/// On a new stream: one each for TCP, TLS and the request.
pub const ROUND_TRIPS_TO_FIRST_ANSWER: u32 = 3;

/// A voter of the map, whether or not a stream to it is open.
pub struct VoterLink {
    pub voter: ServerId,
    pub connection: Option<Connection>,
    /// When to open a stream, or to ping the open one, although the voter is not needed.
    pub upkeep_at: Time,
    /// When that was last done.
    pub upkeep_pinged_at: Time,
    /// Streams opened since the voter last answered.
    pub failed_dials: u32,
    /// Until then it is known to run, and to have no room for our stream.
    pub full_until: Time,
    /// At its last handshake it had other keys of this cluster.
    pub has_other_keys: bool,
    /// Or it shared no version with this build.
    pub other_release: Option<chunkcast_wire::OtherRelease>,
    /// It was left in the midst of a message, and no long one has come whole from any voter since.
    pub was_left_in_a_message: bool,
    /// It has left a request unanswered, and until then is no better for being the first choice.
    pub avoided_until: Time,
}

impl VoterLink {
    pub fn new(voter: ServerId, upkeep_at: Time) -> VoterLink {
        VoterLink {
            voter,
            connection: None,
            upkeep_at,
            upkeep_pinged_at: Time::NEVER,
            failed_dials: 0,
            was_left_in_a_message: false,
            has_other_keys: false,
            other_release: None,
            full_until: Time::ZERO,
            avoided_until: Time::ZERO,
        }
    }
}

pub struct Connection {
    pub stream: StreamId,
    /// The voter's last word, once it has spoken.
    pub status: Option<LeaderStatus>,
    pub pinged_at: Time,
    /// It has announced a leader, and is pinged at the next poll for proof of that.
    pub wants_ping: bool,
    /// When each unanswered ping left, oldest first. Pongs come in the same order.
    pings: VecDeque<Time>,
    /// What the last two pongs took.
    delays: [Duration; 2],
    /// What a pong has taken lately, not counting the handshake. It rises at once and falls slowly.
    pub round_trip: Duration,
    detector: FailureDetector,
    /// A shorter silence that makes it a suspect, until it next answers.
    hurried: Option<Duration>,
    /// When the ping left that last drew a proof, and the latest date that the proof can have had.
    last_proof: Option<(Time, Time)>,
    /// When the last ping left that the voter answered while its own proof was recent.
    pub vouched_at: Option<Time>,
    /// When the last bytes came of a message that is not whole yet.
    pub arriving_at: Option<Time>,
}

impl Connection {
    /// `crowd_factor` stretches the shortest silence that makes the voter a suspect.
    pub fn new(stream: StreamId, crowd_factor: u32) -> Connection {
        let TimeoutBounds { min, initial, max } = timeouts::PING;
        let bounds = TimeoutBounds { min: min * crowd_factor, initial, max };
        Connection {
            stream,
            status: None,
            pinged_at: Time::ZERO,
            wants_ping: false,
            pings: VecDeque::new(),
            delays: Default::default(),
            round_trip: Duration::ZERO,
            detector: FailureDetector::new(bounds),
            hurried: None,
            last_proof: None,
            vouched_at: None,
            arriving_at: None,
        }
    }

    /// Sends a message that the voter answers with a pong.
    pub fn ask(&mut self, now: Time, message: Message, net: &mut NetOut) {
        net.send(self.stream, message);
        self.pinged_at = now;
        self.pings.push_back(now);
        self.detector.expect(now);
    }

    /// Returns when the ping left that this pong answers.
    pub fn on_pong(&mut self, now: Time) -> Option<Time> {
        let sent_at = self.pings.pop_front()?;
        self.delays = [now - sent_at, self.delays[0]];
        self.round_trip = match self.status {
            None => (now - sent_at) / ROUND_TRIPS_TO_FIRST_ANSWER,
            Some(_) => (now - sent_at).max(self.round_trip * 7 / 8),
        };
        self.detector.on_answer(now);
        self.hurried = None;
        if self.owes_pong() {
            self.detector.expect(now);
        }
        Some(sent_at)
    }

    /// Dates the proof in a pong, which the voter had had for `age`. `came_at` is no later than `now`.
    pub fn proof(&mut self, now: Time, pinged_at: Time, came_at: Time, age: Duration) -> Proof {
        let before = |at: Time| Time(at.0.saturating_sub(age.as_nanos() as u64));
        let dated = before(pinged_at);
        // If the voter lacked it at the last ping, it was then still on its way from the other voters.
        let lacked_at =
            self.last_proof.replace((pinged_at, before(now))).filter(|&(at, latest)| {
                dated > latest + NEWER_PROOF.0 + (pinged_at - at) / NEWER_PROOF.1
            });
        let between_voters = lacked_at.map_or(Duration::ZERO, |(at, _)| at - dated);
        if age <= timeouts::STARVED_PROOF {
            self.vouched_at = Some(pinged_at);
        }
        Proof { dated, answered_at: None, came_at, delay: (came_at - pinged_at) + between_voters }
    }

    /// The voter has answered a claim or a request, or is in the midst of it, so it is alive and hears us.
    pub fn on_answer(&mut self, now: Time) {
        self.detector.on_sign_of_life(now);
        self.hurried = None;
    }

    /// Its answers to claims or requests are overdue, so the pong that it owes has only this long.
    pub fn hurry(&mut self, timeout: Option<Duration>) {
        self.hurried = timeout.filter(|_| self.owes_pong());
    }

    /// If pongs keep coming late, the least that they take.
    pub fn standing_delay(&self) -> Option<Duration> {
        self.delays.into_iter().min().filter(|&it| it >= timeouts::STANDING_DELAY)
    }

    pub fn owes_pong(&self) -> bool {
        !self.pings.is_empty()
    }

    pub fn has_leader(&self) -> bool {
        self.status.is_some_and(|status| status.leader_term.is_some())
    }

    /// Heartbeats do not wait for the last pong. Each pong is proof as of its ping, so on a slow
    /// path the proof would otherwise be up to two round trips old.
    pub fn heartbeat_at(&self, interval: Duration) -> Time {
        match self.pings.len() < MAX_UNANSWERED_PINGS {
            true => self.pinged_at + interval,
            // The voter would close a stream on which it hears nothing.
            false if self.arriving_at > Some(self.pinged_at) => {
                self.pinged_at + timeouts::STANDBY_PING.longest
            }
            false => Time::NEVER,
        }
    }

    /// When the voter will have been silent for unusually long, if it owes a pong.
    pub fn suspect_at(&self) -> Time {
        let hurried = self.hurried.map_or(Time::NEVER, |it| self.detector.silent_for_at(it));
        self.detector.suspect_at().min(hurried)
    }

    /// When a pong will be so late that other voters should vouch for the majority, even if this one
    /// is still sending older answers.
    pub fn late_at(&self) -> Time {
        self.pings.front().map_or(Time::NEVER, |&sent_at| sent_at + timeouts::LEADERLESS_VOTER)
    }

    pub fn silence(&self, now: Time) -> Duration {
        self.detector.silence(now)
    }

    pub fn timeout(&self) -> Duration {
        self.detector.timeout()
    }
}
