//! One connection to a detector: what may be sent on it, and when it can be left.
//!
//! A detector drops what it has queued for a connection that ends. So silence never ends one, since
//! the network may only be cut, and a receiver leaves at a moment when nothing is queued. It knows
//! that from the answer to a ping, if nothing comes behind that.
//!
//! A sender that has closed its socket answers any byte with a reset, and drops what it has not sent.
//! So a receiver that is behind sends only signs of life, and only if the sender may have heartbeats.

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
/// How long the answer to a heartbeat waits for the receiver to catch up.
const ANSWER_WITHIN: Duration = POLL_EVERY;
/// A sender that has shown no heartbeat gets no sign of life, unless its first may be stuck behind its
/// messages: the receiver has read nothing for a while, and was last caught up early in the connection.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const FIRST_HEARTBEAT_WITHIN: Duration = Duration::from_secs(60);
/// ZeroMQ 4.0 and 4.1 keep commands as messages, and send nothing more once they have 1,000. Later
/// ones answer the handshake's ping within this many messages.
const DOUBTFUL_FOR: u64 = 500;
/// The socket may be empty by chance while the sender has more, but not after so many messages in a row.
const KEEPS_UP_AFTER: u32 = 4;
/// TCP doubles its wait each time that it sends in vain, up to this.
const LONGEST_RETRANSMISSION_WAIT: Duration = Duration::from_secs(120);
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(5);
/// Pings that get no answer for this long are not merely behind bytes that TCP has yet to repeat.
const MUTE_IS_LOST_AFTER: Duration = Duration::from_secs(300);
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
    /// The receiver is stopping, and a series of which it has had a message has not ended.
    pub awaits_an_end: bool,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// A heartbeat of the detector.
    Ping,
    /// The answer to the ping of this number.
    Pong(u64),
    /// An answer of ZeroMQ 4.2, which does not say to which ping.
    BarePong,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ping(u64),
    /// Send a pong, which answers the last heartbeat if that has had none. If the receiver
    /// `is_behind`, first read ahead, and send nothing if that shows the sender's close.
    ShowLife {
        is_behind: bool,
    },
    /// Wait [`QUEUE_SHOWS_WITHIN`] for a byte.
    Listen,
    /// Close the sending half. What the detector has sent already still comes.
    Leave {
        is_mid_stream: bool,
    },
    Reach(Reach),
    /// The detector had this connection at some time after so many proofs were asked for.
    Proved(u64),
    Fail(Failure),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Answers,
    /// TCP answers, and the detector does not. Its bytes may be stuck, or a forwarder may have lost it.
    Mute,
    /// The network is cut, or the connection is dead and no reset says so.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    NoGreeting,
    OversizedMessageStops,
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
    /// The detector speaks ZMTP 3.1, or has answered a ping by its number.
    pub answers_pings: bool,
    /// The user has said so.
    pub has_no_heartbeats: bool,
    /// It has ZeroMQ 4.2 or later.
    knows_commands: bool,
    /// The messages that have come and the commands that have gone, for [`DOUBTFUL_FOR`].
    exchanges: u64,
    has_pinged: bool,
    /// When the heartbeat was read that has had no answer.
    owes_answer_since: Option<Time>,
    /// After how many messages in a row the socket was empty.
    drained_in_a_row: u32,
    reach: Reach,
    handled_at: Time,
    has_left: bool,
    /// How long no byte has come. It counts timeouts, so time in which this process did not run is
    /// no part of it.
    silence: Duration,
    began_at: Time,
    heard_at: Time,
    sent_at: Time,
    caught_up_at: Time,
    ping: Option<Ping>,
    pings: u64,
    proofs_given: u64,
    /// For a detector that answers no ping: how many proofs had been asked for, and by when.
    proofs_due: Option<(u64, Time)>,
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
        let [began_at, handled_at, heard_at, sent_at, caught_up_at] = [now; 5];
        Link { began_at, handled_at, heard_at, sent_at, caught_up_at, ..Link::default() }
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
        self.follow_cuts(at, input);
        match input {
            Input::Bytes { .. } => {
                (self.silence, self.heard_at) = (Duration::ZERO, at.now);
                self.set_reach(Reach::Answers);
            }
            Input::Silence { .. } => self.bear_silence(at),
            Input::Stalled => {}
            Input::Message { ends_series, is_drained } => {
                self.after_message(at, ends_series, is_drained);
            }
            Input::Command { command, is_drained } => self.after_command(at, command, is_drained),
            Input::Quiet if self.answers_pings => self.send_ping(at, true),
            Input::Quiet if self.cut.is_none() => self.leave(false),
            Input::Quiet => {}
        }
        if !self.has_left && self.awaited != Awaited::Handshake {
            self.show_life(at, input);
            self.prove(at);
        }
        std::mem::take(&mut self.actions)
    }

    /// Time in which this process did not run counts as a cut, since its machine may have been paused.
    fn follow_cuts(&mut self, at: &Moment, input: Input) {
        let handled_at = self.handled_at;
        self.handled_at = handled_at.max(at.now);
        let unheard = at.unheard.max(at.now - handled_at);
        if unheard >= PROBE_IS_LOST_AFTER {
            // The detector's wait goes on doubling if it sends into a second cut.
            let heard_at = Time::ZERO + (at.now - (Time::ZERO + unheard));
            let began = self.cut.map_or(heard_at, |(began, _)| began);
            self.cut = Some((began, at.now + two_repeats(at.now - began) + PROBE_EVERY));
        } else {
            // Other bytes may have lain in the socket since before the cut.
            let is_fresh = matches!(input, Input::Bytes { .. })
                && (self.caught_up_at == handled_at || !self.silence.is_zero());
            self.cut.take_if(|(_, repeated_by)| is_fresh || *repeated_by <= at.now);
        }
    }

    fn after_message(&mut self, at: &Moment, ends_series: bool, is_drained: bool) {
        self.pace.after_message(ends_series, is_drained);
        self.ping.iter_mut().for_each(|ping| ping.may_show_a_pause = false);
        self.exchanges += 1;
        let more = self.drained_in_a_row.saturating_add(1);
        self.drained_in_a_row = if is_drained { more } else { 0 };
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
        self.knows_commands |= command != Command::Other;
        self.answers_pings |= matches!(command, Command::Pong(_));
        if command == Command::Ping {
            self.has_pinged = true;
            self.owes_answer_since.get_or_insert(at.now);
        }
        let answered = self.ping.take_if(|it| command == Command::Pong(it.number));
        // A socket that was closed lingers and answers while it has messages, but sends some with
        // each answer. It may have a successor by then, so it must give no proof.
        if let Some(ping) = answered.as_ref().filter(|_| is_drained) {
            self.give_proofs(ping.proofs_asked);
        }
        if !is_drained {
            return self.drained_in_a_row = 0;
        }
        (self.caught_up_at, self.drained_in_a_row) = (at.now, KEEPS_UP_AFTER);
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
            (self.caught_up_at, self.drained_in_a_row) = (at.now, KEEPS_UP_AFTER);
        }
        if self.has_left {
            // A cut may have kept the news from the detector, which then goes on sending.
            let awaits_close = (self.answers_pings || self.cut.is_some()) && !at.is_overdue;
            if silence >= LONGEST_PAUSE && !awaits_close {
                self.actions.push(Action::Fail(Failure::NoCloseAfterLeaving));
            }
            return;
        }
        match self.awaited {
            Awaited::Handshake if silence >= HANDSHAKE_PATIENCE && self.cut.is_none() => {
                return self.actions.push(Action::Fail(Failure::NoGreeting));
            }
            Awaited::RestOfOversizedMessage if silence >= LONGEST_PAUSE => {
                return self.actions.push(Action::Fail(Failure::OversizedMessageStops));
            }
            _ => self.leave_in_a_pause(at, if is_whole { self.pace.gap } else { silence }),
        }
        let may_ping =
            self.awaited != Awaited::Handshake && !planted(Flaw::ReceiverTrustsTcpProbes);
        let pings = may_ping && (self.answers_pings || self.knows_commands);
        // The answer to the handshake's ping may have died with a detector behind a forwarder.
        let asks_again = may_ping
            && self.exchanges < DOUBTFUL_FOR
            && at.now - self.sent_at >= HANDSHAKE_PATIENCE;
        if (pings || asks_again) && silence >= PING_AFTER && follows_a_probe(at) {
            self.send_ping(at, false);
        }
        let is_mute_for = |time| pings && silence >= PING_AFTER + PROBE_EVERY + time;
        self.set_reach(if at.unheard >= OUT_OF_REACH_AFTER || is_mute_for(MUTE_IS_LOST_AFTER) {
            Reach::Lost
        } else if is_mute_for(OUT_OF_REACH_AFTER) {
            Reach::Mute
        } else {
            Reach::Answers
        });
    }

    fn leave_in_a_pause(&mut self, at: &Moment, silence: Duration) {
        if silence < self.pace.pause(at.has_enough) || !at.is_to_leave {
            return;
        }
        match self.awaited {
            // ZeroMQ before 4.3.3 deals messages during the handshake too.
            Awaited::Handshake if at.is_overdue => self.leave(false),
            _ if at.is_overdue => self.leave(true),
            Awaited::NextMessage if self.answers_pings => self.send_ping(at, true),
            // TCP's probes pass where large packets do not, so they cannot show that a series has paused.
            _ if at.awaits_an_end => {}
            // Only TCP's probes can tell, and the detector must have had time to send again.
            _ => {
                let is_first_probe = silence < 2 * PROBE_EVERY;
                let recently = if is_first_probe { PROBE_EVERY } else { PROBE_EVERY / 4 };
                let is_whole = self.awaited == Awaited::NextMessage;
                let pause = if is_whole { SHORTEST_PAUSE_WITHOUT_PING } else { LONGEST_PAUSE };
                let can_ask = self.answers_pings && self.awaited != Awaited::Handshake;
                if !can_ask && at.unheard < recently && silence >= pause && self.cut.is_none() {
                    self.leave(false);
                }
            }
        }
    }

    fn set_reach(&mut self, reach: Reach) {
        if std::mem::replace(&mut self.reach, reach) != reach {
            self.actions.push(Action::Reach(reach));
        }
    }

    /// Whether the sender had nothing more for this connection just now.
    fn keeps_up(&self, at: &Moment) -> bool {
        self.caught_up_at == at.now && self.drained_in_a_row >= KEEPS_UP_AFTER
    }

    fn show_life(&mut self, at: &Moment, input: Input) {
        let is_silent = matches!(input, Input::Silence { .. });
        let is_behind = !is_silent && !self.keeps_up(at);
        let is_owed =
            self.owes_answer_since.is_some_and(|it| !is_behind || at.now - it >= ANSWER_WITHIN);
        let is_due = match is_silent {
            // A heartbeat may be stuck behind bytes that the network drops.
            true => {
                let idle_for = self.silence.min(at.now - self.sent_at);
                self.has_pinged && idle_for >= PROBE_EVERY / 2 && follows_a_probe(at)
            }
            false => at.now - self.caught_up_at.max(self.sent_at) >= SHOW_LIFE_EVERY,
        };
        let may_hide_a_heartbeat = !self.has_no_heartbeats
            && (self.answers_pings || self.knows_commands || self.exchanges < DOUBTFUL_FOR)
            && at.now - self.heard_at >= STUCK_AFTER
            && self.caught_up_at - self.began_at < FIRST_HEARTBEAT_WITHIN;
        let may_expect_it = (self.has_pinged || may_hide_a_heartbeat)
            && at.unheard < OUT_OF_REACH_AFTER
            && !planted(Flaw::StalledReceiverIsSilent);
        if is_owed || (is_due && may_expect_it) {
            (self.sent_at, self.owes_answer_since) = (at.now, None);
            self.exchanges += 1;
            self.actions.push(Action::ShowLife { is_behind });
        }
    }

    fn prove(&mut self, at: &Moment) {
        if at.proofs_asked <= self.proofs_given || !self.keeps_up(at) {
            return;
        }
        if self.answers_pings {
            return self.send_ping(at, false);
        }
        // TCP also hears the close of a detector that has restarted, which shows only once all before
        // it has been read. TCP's clock is coarse.
        let (asked, since) = *self.proofs_due.get_or_insert((at.proofs_asked, at.now));
        if self.cut.is_none() && at.unheard + QUEUE_SHOWS_WITHIN < at.now - since {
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
        // ZeroMQ may send a heartbeat in the place of an answer, and a forwarder finds that its
        // detector has gone only when it sends.
        self.ping.take_if(|it| at.now - it.sent_at >= PING_AFTER);
        if self.ping.is_none() && !self.has_left {
            (self.pings, self.sent_at) = (self.pings + 1, at.now);
            self.exchanges += 1;
            let (number, proofs_asked) = (self.pings, at.proofs_asked);
            self.ping = Some(Ping { number, sent_at: at.now, proofs_asked, may_show_a_pause });
            self.actions.push(Action::Ping(number));
        }
    }

    fn leave(&mut self, is_mid_stream: bool) {
        if !std::mem::replace(&mut self.has_left, true) {
            self.silence = Duration::ZERO;
            self.actions.push(Action::Leave { is_mid_stream });
        }
    }
}

/// TCP does not probe while bytes are on their way, and is slow to repeat those that are lost. So an
/// idle connection gets bytes only just after a probe that was answered.
fn follows_a_probe(at: &Moment) -> bool {
    at.unheard < 2 * POLL_EVERY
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
        assert_eq!(link.handle(&at(72), Input::Stalled), [Action::ShowLife { is_behind: true }]);
    }

    #[test]
    fn a_proof_is_asked_for_and_taken_only_when_the_sender_has_nothing_more() {
        let mut link =
            Link { awaited: Awaited::NextMessage, answers_pings: true, ..Link::default() };
        let at = Moment { proofs_asked: 1, ..Moment::default() };
        for is_drained in [false, true, false, true, true] {
            assert_eq!(link.handle(&at, Input::Message { ends_series: false, is_drained }), []);
        }
        let silence = Input::Silence { waited: POLL_EVERY };
        let pong =
            |number, is_drained| Input::Command { command: Command::Pong(number), is_drained };
        assert_eq!(link.handle(&at, silence), [Action::Ping(1)]);
        assert_eq!(link.handle(&at, pong(1, false)), []);
        assert_eq!(link.handle(&at, silence), [Action::Ping(2)]);
        assert_eq!(link.handle(&at, pong(2, true)), [Action::Proved(1)]);
    }

    #[test]
    fn a_stop_after_a_paused_machine_waits_until_the_detector_has_sent_again() {
        let mut link = Link { awaited: Awaited::NextMessage, ..Link::default() };
        let at = |polls| Moment {
            now: Time::ZERO + Duration::from_secs(56) + POLL_EVERY * polls,
            is_to_leave: true,
            ..Moment::default()
        };
        link.handle(&at(0), Input::Bytes { waited: Duration::ZERO });
        link.handle(&at(0), Input::Message { ends_series: false, is_drained: true });
        let leaves = |&polls: &u32| {
            let actions = link.handle(&at(polls), Input::Silence { waited: POLL_EVERY });
            actions.contains(&Action::Leave { is_mid_stream: false })
        };
        assert!((1..6000).find(leaves).is_some_and(|it| (POLL_EVERY * it).as_secs() > 56));
    }

    #[test]
    fn a_stop_without_pings_takes_no_silence_within_a_series_for_a_pause() {
        for awaits_an_end in [false, true] {
            let mut link = Link { awaited: Awaited::NextMessage, ..Link::default() };
            let leaves = |polls| {
                let now = Time::ZERO + POLL_EVERY * polls;
                let at = Moment { now, is_to_leave: true, awaits_an_end, ..Moment::default() };
                let actions = link.handle(&at, Input::Silence { waited: POLL_EVERY });
                actions.contains(&Action::Leave { is_mid_stream: false })
            };
            assert_eq!((0..4000).any(leaves), !awaits_an_end);
        }
    }

    fn signs_in_a_stall(mut link: Link, first: Input) -> u64 {
        link.awaited = Awaited::NextMessage;
        link.handle(&Moment::default(), first);
        let at = |it| Moment { now: Time::ZERO + POLL_EVERY * it, ..Moment::default() };
        (0..12_000).map(|it| link.handle(&at(it), Input::Stalled).len() as u64).sum()
    }

    #[test]
    fn a_stall_of_ten_minutes_shows_life_to_each_sender_as_far_as_it_needs_and_bears_it() {
        let message = Input::Message { ends_series: false, is_drained: false };
        assert!((1..1000).contains(&signs_in_a_stall(Link::default(), message)));
        for command in [Command::BarePong, Command::Pong(0)] {
            let answer = Input::Command { command, is_drained: false };
            assert!(signs_in_a_stall(Link::default(), answer) > 2900);
            let told = Link { has_no_heartbeats: true, ..Link::default() };
            assert_eq!(signs_in_a_stall(told, answer), 0);
        }
    }
}
