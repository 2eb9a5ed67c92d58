//! One connection to a detector: when it is dead, and when it can be left.
//!
//! A detector drops what it has queued for a connection that ends. So silence alone never ends one,
//! since the network may only be cut, and a receiver leaves at a moment when nothing is queued.
//! The receiver knows that from the answer to a ping, which comes behind all that was sent.

use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};

/// The longest that the shell waits, for bytes or for room, before it calls [`Link::handle`].
pub const POLL_EVERY: Duration = Duration::from_millis(50);
/// TCP's probes draw the reset of a detector that has lost power.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_IS_LOST_AFTER: Duration = Duration::from_millis(1500);
/// A forwarder answers TCP's probes itself, but passes a ping on.
const PING_AFTER: Duration = Duration::from_secs(2);
/// A detector's heartbeats wait behind its messages, so a receiver that is behind answers unasked.
const SHOW_LIFE_EVERY: Duration = Duration::from_millis(200);
/// A sender that has closed its socket answers any byte with a reset, and drops what it has not sent.
/// So one that has shown no heartbeat gets no sign of life, unless its first may be stuck behind its
/// messages: the receiver has read nothing for a while, and was last caught up early in the connection.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const FIRST_HEARTBEAT_WITHIN: Duration = Duration::from_secs(60);
/// TCP doubles its wait each time that it sends in vain, up to this.
const LONGEST_RETRANSMISSION_WAIT: Duration = Duration::from_secs(120);
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(5);
/// A connection is dead if it stays silent while the detector answers so many knocks in a row.
const KNOCKS: u64 = 5;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(30);
/// The bounds of the silence that counts as a pause of the stream. Neither is a usual frame time.
const SHORTEST_PAUSE: Duration = Duration::from_millis(350);
const LONGEST_PAUSE: Duration = Duration::from_millis(3500);
/// By then TCP has sent again whatever was lost in a cut that ended before the first probe.
const SHORTEST_PAUSE_WITHOUT_PING: Duration = Duration::from_millis(1800);
/// A stream that has kept the receiver waiting this long for each of [`SLOW_MESSAGES`] messages has
/// nothing queued just after one.
const SLOW_GAP: Duration = POLL_EVERY;
const SLOW_MESSAGES: u32 = 4;
/// If the receiver has stalled or a burst has begun, more comes within this time.
pub const QUEUE_SHOWS_WITHIN: Duration = Duration::from_millis(15);
/// A later answer to a ping may have been held up by a cut, with messages behind it.
const PROMPT_ANSWER: Duration = SHORTEST_PAUSE;

/// What the shell knows at the moment of an [`Input`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    pub now: Time,
    /// How long TCP has heard nothing from its peer, not even the answer to a probe.
    pub unheard: Duration,
    pub is_to_leave: bool,
    /// The receiver must leave even if the stream has not paused.
    pub is_overdue: bool,
    /// The receiver has had the series that it was to take.
    pub has_enough: bool,
    /// How many proofs that the detector still has this connection have been asked for.
    pub proofs_asked: u64,
}

/// In each, `is_drained` says that no message is under way, and no byte of the next has come.
#[derive(Clone, Copy, Debug)]
pub enum Input {
    /// A read has given bytes.
    Bytes {
        waited: Duration,
    },
    /// A read has given nothing for [`POLL_EVERY`].
    Silence {
        waited: Duration,
    },
    /// Nothing is read, since the last message has found no room yet.
    Stalled,
    Message {
        ends_series: bool,
        is_drained: bool,
    },
    Command {
        command: Command,
        is_drained: bool,
    },
    /// Nothing came during an [`Action::Listen`].
    Quiet,
    Knocked {
        is_answered: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// A heartbeat of the detector, which the shell has answered.
    Ping,
    /// The answer to the ping of this number.
    Pong(u64),
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ping(u64),
    /// Send a pong that answers nothing, and so draws no answer.
    ShowLife,
    /// Wait [`QUEUE_SHOWS_WITHIN`] for a byte.
    Listen,
    /// Close the sending half. What the detector has sent already still comes.
    Leave {
        is_mid_stream: bool,
    },
    /// Ask on a new connection, which is dealt no message, whether the detector is there. A
    /// forwarder accepts any connection, so behind one only the detector's greeting is an answer.
    Knock {
        needs_greeting: bool,
    },
    InReach(bool),
    /// The detector had this connection at some time after so many proofs were asked for.
    Proved(u64),
    Fail(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    NoGreeting,
    OversizedMessageStops,
    OnlyNewConnectionsWork,
    NoCloseAfterLeaving,
}

/// What the next bytes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Awaited {
    #[default]
    Handshake,
    NextMessage,
    RestOfMessage,
    /// The message's length is more likely garbage than true, so it is not waited for.
    RestOfOversizedMessage,
}

#[derive(Default)]
pub struct Link {
    pub awaited: Awaited,
    /// The detector speaks ZMTP 3.1.
    pub answers_pings: bool,
    has_pinged: bool,
    has_left: bool,
    /// How long no byte has come. It counts timeouts, so time in which this process did not run is
    /// no part of it.
    silence: Duration,
    began_at: Time,
    heard_at: Time,
    sent_at: Time,
    /// When the first command was sent that the detector is not known to have had.
    unconfirmed_since: Option<Time>,
    caught_up_at: Time,
    ping: Option<Ping>,
    pings: u64,
    proofs_given: u64,
    /// For a detector that answers no ping: how many proofs had been asked for, and by when.
    proofs_due: Option<(u64, Time)>,
    /// `None` while the detector answers.
    search: Option<Search>,
    pace: Pace,
    /// When a cut began, and by when the detector's TCP will have repeated what it sent into that.
    cut: Option<(Time, Time)>,
    actions: Vec<Action>,
}

/// A ping that awaits its answer.
struct Ping {
    number: u64,
    sent_at: Time,
    proofs_asked: u64,
    /// The ping was sent in a pause in order to leave, and no message has come since.
    may_show_a_pause: bool,
}

/// The knocks for a detector that is out of reach.
#[derive(Default)]
struct Search {
    knock_at: Time,
    /// How many more must be answered, once the first has been.
    knocks_left: Option<u64>,
}

/// The gaps between messages.
#[derive(Default)]
struct Pace {
    /// How long the next message has been awaited. Commands do not end this wait.
    gap: Duration,
    last_gap: Duration,
    slow_messages: u32,
    is_between_series: bool,
    last_gap_between_series: Duration,
}

impl Pace {
    fn after_message(&mut self, ends_series: bool, is_drained: bool) {
        let gap = std::mem::take(&mut self.gap);
        self.last_gap = if is_drained { gap } else { Duration::ZERO };
        let more = self.slow_messages.saturating_add(1);
        self.slow_messages = if self.last_gap >= SLOW_GAP { more } else { 0 };
        if std::mem::replace(&mut self.is_between_series, ends_series) {
            self.last_gap_between_series = gap;
        }
    }

    fn pause(&self, has_enough: bool) -> Duration {
        // What is sent in the instant of leaving is lost, so that must be well before the next series.
        let is_early = self.is_between_series && self.last_gap_between_series >= SLOW_GAP * 3 / 2;
        match is_early && has_enough {
            true => SLOW_GAP,
            false => (self.last_gap * 3 / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE),
        }
    }

    /// In a short gap, a slow answer would put the leaving off until the next message is due.
    /// Leaving takes two round trips, which may use half of the usual gap.
    fn prompt_answer(&self) -> Duration {
        if self.gap >= SHORTEST_PAUSE {
            PROMPT_ANSWER
        } else if self.is_between_series {
            QUEUE_SHOWS_WITHIN
        } else {
            (self.last_gap / 4).clamp(QUEUE_SHOWS_WITHIN, PROMPT_ANSWER)
        }
    }
}

impl Link {
    pub fn new(now: Time) -> Link {
        Link { began_at: now, heard_at: now, sent_at: now, caught_up_at: now, ..Link::default() }
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    pub fn proofs_given(&self) -> u64 {
        self.proofs_given
    }

    /// When the socket was last found empty between two messages. What is read now came after that.
    pub fn caught_up_at(&self) -> Time {
        self.caught_up_at
    }

    pub fn handle(&mut self, at: &Moment, input: Input) -> Vec<Action> {
        if let Input::Bytes { waited } | Input::Silence { waited } = input
            && self.awaited == Awaited::NextMessage
        {
            self.pace.gap += waited.min(POLL_EVERY * 5 / 4);
        }
        match input {
            Input::Bytes { .. } => {
                (self.silence, self.heard_at, self.cut) = (Duration::ZERO, at.now, None);
                self.actions.extend(self.search.take().map(|_| Action::InReach(true)));
            }
            Input::Silence { .. } => self.bear_silence(at),
            Input::Stalled => {}
            Input::Message { ends_series, is_drained } => {
                self.after_message(at, ends_series, is_drained);
            }
            Input::Command { command, is_drained } => self.after_command(at, command, is_drained),
            Input::Quiet if self.answers_pings => self.send_ping(at, true),
            Input::Quiet => self.leave(false),
            Input::Knocked { is_answered } => self.after_knock(at, is_answered),
        }
        if !self.has_left && self.awaited != Awaited::Handshake {
            self.show_life(at);
            self.prove(at);
        }
        std::mem::take(&mut self.actions)
    }

    fn after_message(&mut self, at: &Moment, ends_series: bool, is_drained: bool) {
        self.pace.after_message(ends_series, is_drained);
        self.ping.iter_mut().for_each(|ping| ping.may_show_a_pause = false);
        if is_drained {
            self.caught_up_at = at.now;
        }
        if at.is_overdue || (at.is_to_leave && planted(Flaw::ReceiverLeavesAtOnce)) {
            self.leave(at.is_overdue);
        } else if self.pace.slow_messages >= SLOW_MESSAGES && at.is_to_leave && !self.has_left {
            self.actions.push(Action::Listen);
        }
    }

    fn after_command(&mut self, at: &Moment, command: Command, is_drained: bool) {
        if command == Command::Ping {
            // The detector would have hung up if it had not had the earlier answers.
            (self.has_pinged, self.unconfirmed_since) = (true, None);
            self.note_sending(at);
        }
        let answered = self.ping.take_if(|it| command == Command::Pong(it.number));
        if let Some(ping) = &answered {
            self.unconfirmed_since = (self.sent_at > ping.sent_at).then_some(ping.sent_at);
            self.give_proofs(ping.proofs_asked);
        }
        if !is_drained {
            return;
        }
        self.caught_up_at = at.now;
        // ZeroMQ may send a heartbeat in the place of an answer.
        self.ping.take_if(|it| at.now - it.sent_at >= OUT_OF_REACH_AFTER);
        let prompt = self.pace.prompt_answer();
        if answered.is_some_and(|it| it.may_show_a_pause && at.now - it.sent_at < prompt) {
            self.leave(false);
        }
        self.leave_in_a_pause(at, self.pace.gap);
    }

    fn bear_silence(&mut self, at: &Moment) {
        self.silence += POLL_EVERY;
        let (silence, is_whole) = (self.silence, self.awaited == Awaited::NextMessage);
        if is_whole {
            self.caught_up_at = at.now;
        }
        if self.has_left {
            // A cut may have kept the news from the detector, which then goes on sending.
            let awaits_close = is_whole && self.answers_pings && !at.is_overdue;
            if silence >= LONGEST_PAUSE && !awaits_close {
                self.actions.push(Action::Fail(Failure::NoCloseAfterLeaving));
            }
            return;
        }
        self.cut.take_if(|(_, repeated_by)| *repeated_by <= at.now);
        if at.unheard >= PROBE_IS_LOST_AFTER {
            // The detector's wait goes on doubling if it sends into a second cut.
            let heard_at = Time::ZERO + (at.now - (Time::ZERO + at.unheard));
            let began = self.cut.map_or(heard_at, |(began, _)| began);
            self.cut = Some((began, at.now + two_repeats(at.now - began) + PROBE_EVERY));
        }
        match self.awaited {
            Awaited::Handshake if silence >= HANDSHAKE_PATIENCE => {
                return self.actions.push(Action::Fail(Failure::NoGreeting));
            }
            Awaited::RestOfOversizedMessage if silence >= LONGEST_PAUSE => {
                return self.actions.push(Action::Fail(Failure::OversizedMessageStops));
            }
            _ => self.leave_in_a_pause(at, if is_whole { self.pace.gap } else { silence }),
        }
        // TCP does not probe while a ping is on its way, and is slow to repeat one that is lost. So a
        // ping follows just after a probe that was answered.
        let is_due = silence >= PING_AFTER && at.unheard < 2 * POLL_EVERY;
        if is_due && self.answers_pings && !planted(Flaw::ReceiverTrustsTcpProbes) {
            self.send_ping(at, false);
        }
        self.check_reach(at);
    }

    fn leave_in_a_pause(&mut self, at: &Moment, silence: Duration) {
        if silence < self.pace.pause(at.has_enough) || !at.is_to_leave {
            return;
        }
        match self.awaited {
            Awaited::Handshake => self.leave(false),
            _ if at.is_overdue => self.leave(true),
            Awaited::NextMessage if self.answers_pings => self.send_ping(at, true),
            // Only TCP's probes can tell, and the detector must have had time to send again.
            _ => {
                let is_first_probe = silence < 2 * PROBE_EVERY;
                let recently = if is_first_probe { PROBE_EVERY } else { PROBE_EVERY / 4 };
                let is_whole = self.awaited == Awaited::NextMessage;
                let pause = if is_whole { SHORTEST_PAUSE_WITHOUT_PING } else { LONGEST_PAUSE };
                let is_heard = at.unheard < recently && self.ping.is_none();
                if is_heard && silence >= pause && self.cut.is_none() {
                    self.leave(false);
                }
            }
        }
    }

    /// No reset comes if a firewall has forgotten the connection, or the detector has a new address.
    fn check_reach(&mut self, at: &Moment) {
        let is_tcp_heard = at.unheard < OUT_OF_REACH_AFTER;
        let ping_waited = self.ping.as_ref().map(|it| self.silence.min(at.now - it.sent_at));
        if is_tcp_heard && ping_waited.is_none_or(|it| it < OUT_OF_REACH_AFTER) {
            return self.actions.extend(self.search.take().map(|_| Action::InReach(true)));
        }
        if self.search.is_none() {
            self.actions.push(Action::InReach(false));
        }
        let search = self.search.get_or_insert_default();
        if at.now >= search.knock_at {
            self.actions.push(match search.knocks_left {
                Some(0) => Action::Fail(Failure::OnlyNewConnectionsWork),
                _ => Action::Knock { needs_greeting: is_tcp_heard },
            });
        }
    }

    fn after_knock(&mut self, at: &Moment, is_answered: bool) {
        let since =
            self.unconfirmed_since.filter(|_| !planted(Flaw::ReceiverForgetsRetransmissions));
        let waited = since.map_or(Duration::ZERO, |it| at.now - it.min(self.heard_at));
        if let Some(search) = &mut self.search {
            let left = search.knocks_left.unwrap_or(KNOCKS + two_repeats(waited).as_secs());
            search.knocks_left = is_answered.then(|| left.saturating_sub(1));
            search.knock_at = at.now + PROBE_EVERY;
        }
    }

    fn show_life(&mut self, at: &Moment) {
        let is_due = at.now - self.caught_up_at.max(self.sent_at) >= SHOW_LIFE_EVERY;
        let may_hide_a_heartbeat = self.answers_pings
            && at.now - self.heard_at >= STUCK_AFTER
            && self.caught_up_at - self.began_at < FIRST_HEARTBEAT_WITHIN;
        let may_expect_it = self.has_pinged || may_hide_a_heartbeat;
        if is_due && may_expect_it && !planted(Flaw::StalledReceiverIsSilent) {
            self.note_sending(at);
            self.actions.push(Action::ShowLife);
        }
    }

    fn prove(&mut self, at: &Moment) {
        if at.proofs_asked <= self.proofs_given {
            return;
        }
        if self.answers_pings {
            return self.send_ping(at, false);
        }
        // TCP also hears the close of a detector that has restarted, which shows only once all before
        // it has been read. TCP's clock is coarse.
        let (asked, since) = *self.proofs_due.get_or_insert((at.proofs_asked, at.now));
        if self.caught_up_at == at.now && at.unheard + QUEUE_SHOWS_WITHIN < at.now - since {
            self.proofs_due = None;
            self.give_proofs(asked);
        }
    }

    fn give_proofs(&mut self, asked: u64) {
        if asked > self.proofs_given {
            self.proofs_given = asked;
            self.actions.push(Action::Proved(asked));
        }
    }

    fn send_ping(&mut self, at: &Moment, may_show_a_pause: bool) {
        if self.ping.is_none() && !self.has_left {
            self.pings += 1;
            self.note_sending(at);
            let (number, proofs_asked) = (self.pings, at.proofs_asked);
            self.ping = Some(Ping { number, sent_at: at.now, proofs_asked, may_show_a_pause });
            self.actions.push(Action::Ping(number));
        }
    }

    fn note_sending(&mut self, at: &Moment) {
        self.sent_at = at.now;
        self.unconfirmed_since.get_or_insert(at.now);
    }

    fn leave(&mut self, is_mid_stream: bool) {
        if !std::mem::replace(&mut self.has_left, true) {
            self.silence = Duration::ZERO;
            self.actions.push(Action::Leave { is_mid_stream });
        }
    }
}

/// How long TCP may take to repeat twice what it has sent in vain for so long. One repeat may fall
/// into a second cut that is too short to be seen.
fn two_repeats(waited: Duration) -> Duration {
    (3 * waited).min(2 * LONGEST_RETRANSMISSION_WAIT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_that_has_long_shown_no_heartbeat_gets_no_sign_of_life() {
        let mut link =
            Link { awaited: Awaited::NextMessage, answers_pings: true, ..Link::default() };
        let at = |it| Moment { now: Time::ZERO + Duration::from_secs(it), ..Moment::default() };
        link.handle(&at(60), Input::Message { ends_series: false, is_drained: true });
        assert_eq!(link.handle(&at(70), Input::Stalled), []);
        link.handle(&at(71), Input::Command { command: Command::Ping, is_drained: false });
        assert_eq!(link.handle(&at(72), Input::Stalled), [Action::ShowLife]);
    }

    #[test]
    fn a_sign_of_life_that_fell_into_a_cut_is_waited_for() {
        let mut link =
            Link { awaited: Awaited::NextMessage, answers_pings: true, ..Link::default() };
        let at = |seconds, unheard| Moment {
            now: Time::ZERO + Duration::from_secs(seconds),
            unheard: Duration::from_secs(unheard),
            ..Moment::default()
        };
        assert_eq!(link.handle(&at(1, 0), Input::Stalled), [Action::ShowLife]);
        link.handle(&at(2, 0), Input::Bytes { waited: Duration::ZERO });
        // The cut ends after 30 s, and TCP may repeat itself as long after that.
        let gives_up = |&second: &u64| {
            let moment = at(second, second - 2);
            let actions = link.handle(&moment, Input::Silence { waited: POLL_EVERY });
            link.handle(&moment, Input::Knocked { is_answered: second >= 32 });
            actions.contains(&Action::Fail(Failure::OnlyNewConnectionsWork))
        };
        assert!((3..300).find(gives_up).is_some_and(|second| second > 64));
    }
}
